//! The settings of a node that has yet to start.

mod archive;
mod checks;
mod guard;
mod start;

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use swell_protocol::wire::addresses::KnownRecord;
use swell_protocol::{BYTES_PER_MBIT, ChainId, Config, Engine, PublicKey, SecretKey, Slot, Swarm};
use swell_store::{Disk, Options};

use crate::clock::Clock;
use crate::config::{self, ConfigFile, RosterFile};
use crate::driver::sets::{Source, Terms};
use crate::followers::{Following, Upstream};
use crate::guards::GuardSettings;
use crate::items;
use crate::socket::Socket;
use crate::start_error::StartError;
use crate::validators::ValidatorSet;

/// A chunk makes three hops, so a tick adds some three times this to a block's time.
const DEFAULT_TICK: Duration = Duration::from_millis(2);

/// Coding gains little from more.
const DEFAULT_CODING_THREADS: usize = 8;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

type Wrapper = Box<dyn FnOnce(Swarm) -> Box<dyn Engine> + Send>;

/// The settings of a node that has yet to start.
#[must_use]
pub struct Builder {
    config: Config,
    chain_name: String,
    /// There is at least one.
    sets: Vec<ValidatorSet>,
    source: Source,
    /// True if the sets come from a file that lacks its end mark.
    may_be_cut: bool,
    listen: SocketAddr,
    advertised: Vec<String>,
    sentries: Vec<String>,
    data_dir: PathBuf,
    genesis_unix_ms: Option<u64>,
    slot: Option<Slot>,
    store: Options,
    items: items::Settings,
    coding_threads: usize,
    tick: Duration,
    clock: Clock,
    socket: Option<Box<dyn Socket>>,
    dscp: u8,
    disk: Option<Arc<dyn Disk>>,
    following: Following,
    guards: GuardSettings,
    /// One that is driven for as long as the node runs. It saves the node a thread.
    pub(crate) runtime: Option<tokio::runtime::Handle>,
    wrapper: Wrapper,
}

impl Builder {
    /// A node of the chain with this name, whose slots the chain advances.
    ///
    /// Its key need not be among the `validators` until a later set.
    pub fn new(
        chain: &str,
        key: SecretKey,
        validators: ValidatorSet,
        listen: SocketAddr,
        data_dir: impl Into<PathBuf>,
    ) -> Self {
        Self {
            config: Config::new(ChainId::named(chain), key, config::random_bytes()),
            chain_name: chain.into(),
            slot: None,
            sets: vec![validators],
            source: Source::Chain,
            may_be_cut: false,
            listen,
            advertised: Vec::new(),
            sentries: Vec::new(),
            data_dir: data_dir.into(),
            genesis_unix_ms: None,
            store: Options::default(),
            items: items::Settings::default(),
            coding_threads: cores().min(DEFAULT_CODING_THREADS),
            tick: DEFAULT_TICK,
            clock: Clock::default(),
            socket: None,
            dscp: 0,
            disk: None,
            runtime: None,
            following: Following::default(),
            guards: GuardSettings::default(),
            wrapper: Box::new(|swarm| Box::new(swarm)),
        }
    }

    /// The node that a config file describes. It reads the roster and the key.
    pub fn from_config(file: &ConfigFile) -> Result<Self, StartError> {
        let key = config::read_key(&file.key_file)?;
        let (roster, is_whole) = RosterFile::load_marked(&file.roster, config::read_text)?;
        // They may have been copied here a moment ago, and no custody can be read without them. A
        // file system that is read-only may refuse.
        for path in [&file.key_file, &file.roster, &file.token_file] {
            crate::files::sync(path).ok();
        }
        let mut sets = roster.epochs.into_iter().filter_map(|epoch| epoch.try_into().ok());
        let first = sets.next().expect("a roster that loads has an epoch");
        let mut builder = Self::new(&roster.chain, key, first, file.listen, &file.data_dir)
            .slot_duration(Duration::from_millis(roster.slot_ms))
            .max_block_bytes(roster.max_block_bytes);
        builder.sets.extend(sets);
        builder.source = Source::Roster;
        builder.may_be_cut = !is_whole;
        file.check_guard()?;
        builder.guards = GuardSettings::of(file)?;
        builder.genesis_unix_ms = roster.genesis_unix_ms;
        builder.config.rounds_per_height = roster.rounds_per_height.unwrap_or(NonZeroU64::MIN);
        builder.config.retained_slots = roster.retained_slots;
        for setting in file.ignored_settings() {
            tracing::warn!(setting, "this setting no longer has any effect; remove it");
        }
        builder.config.max_up = file.max_up_mbps.map(|mbps| mbps * BYTES_PER_MBIT);
        builder.dscp = file.dscp.unwrap_or(0);
        builder.config.max_down = file.max_down_mbps.map(|mbps| mbps * BYTES_PER_MBIT);
        if let Some(mb) = file.cache_mb {
            builder = builder.cache_bytes(u64::from(mb) * 1_000_000);
        }
        builder.config.trusts_upstreams = file.trust_upstreams.unwrap_or(false);
        builder.store.keep_slots = file.keep_slots;
        builder.items.compress = file.compress.unwrap_or(builder.items.compress);
        builder.coding_threads = file.coding_threads.unwrap_or(builder.coding_threads);
        builder.tick = file.tick_us.map_or(builder.tick, Duration::from_micros);
        builder.config.max_serve = file.serve_mbps.map(|mbps| mbps * BYTES_PER_MBIT);
        builder.following.other_followers = file.other_followers;
        Ok(builder
            .advertise(&file.advertise)
            .sentries(&file.sentries)
            .public(roster.public)
            .follow(file.upstreams.clone())
            .followers(file.followers.clone()))
    }

    /// Adds the validator set that follows. A node needs all those of the retained slots, and itself
    /// remembers every set that it has taken, here or through [`Node::set_validators`](crate::Node::set_validators).
    pub fn then(mut self, validators: ValidatorSet) -> Self {
        self.sets.push(validators);
        self
    }

    /// Where peers can dial this node: up to four `host:port`, best first. Peers learn of them within seconds, and
    /// prefer them to the roster's address. The node looks up any names itself, and again every few seconds.
    pub fn advertise(mut self, addresses: impl IntoIterator<Item = impl ToString>) -> Self {
        self.advertised.extend(addresses.into_iter().map(|it| it.to_string().trim().into()));
        self
    }

    /// Hides this node behind up to four [`Sentry`](crate::Sentry) hosts, each a `host:port`. It then sends only to
    /// them, and advertises their addresses unless it is given others.
    pub fn sentries(mut self, addresses: impl IntoIterator<Item = impl ToString>) -> Self {
        self.sentries.extend(addresses.into_iter().map(|it| it.to_string().trim().into()));
        self
    }

    /// Leaves slots to the clock, with slot 0 beginning at this time.
    pub fn genesis_unix_ms(mut self, genesis_unix_ms: u64) -> Self {
        self.genesis_unix_ms = Some(genesis_unix_ms);
        self
    }

    /// The slot that is under way, on a chain that advances slots itself. Without it, the node takes
    /// the slot of the newest block on its disk, until it is [told](crate::Node::advance_slot).
    pub fn slot(mut self, slot: Slot) -> Self {
        self.slot = Some(slot);
        self
    }

    /// How long a slot lasts, or usually lasts. The default is 6 s.
    pub fn slot_duration(mut self, slot_duration: Duration) -> Self {
        self.config.slot_duration = slot_duration;
        self
    }

    /// For a chain that numbers its blocks by height and round. Round `r` of height `h` is then slot
    /// `h * rounds + r`, so give more than a height can take. A slot's duration, the retention and
    /// every other count of slots are then of heights. The sets' turns must be told or computed.
    pub fn rounds_per_height(mut self, rounds: NonZeroU64) -> Self {
        self.config.rounds_per_height = rounds;
        self
    }

    /// For how many slots every block is kept and served, on which all validators must agree. It is
    /// 100 at least, and 20,000 at most. The default is as many as last ten minutes.
    pub fn retained_slots(mut self, slots: u64) -> Self {
        self.config.retained_slots = Some(slots);
        self
    }

    /// The longest block, on which all validators must agree. The default is 32 MB.
    pub fn max_block_bytes(mut self, max_block_bytes: u64) -> Self {
        self.config.max_block_bytes = max_block_bytes.min(swell_codec::MAX_BLOCK_BYTES);
        self
    }

    /// The most that the node sends, with all headers, however much its uplink carries. It must be
    /// at least 1 Mbps. By default the node uses what it measures.
    pub fn max_up_mbps(mut self, mbps: f64) -> Self {
        self.config.max_up = Some(mbps * BYTES_PER_MBIT);
        self
    }

    /// The most that it lets its peers send to it, likewise.
    pub fn max_down_mbps(mut self, mbps: f64) -> Self {
        self.config.max_down = Some(mbps * BYTES_PER_MBIT);
        self
    }

    /// Marks all that the node sends with this Differentiated Services code point, from 0 to 63. A router of the
    /// operator's can then serve blocks before bulk transfers. The default is 0, since some networks drop or delay
    /// marked packets; set it where `swell doctor` finds the uplink shared (journal/capacity-and-pace.md).
    /// It needs Linux, and does not apply to a [socket](Self::socket) of the caller's.
    pub fn dscp(mut self, dscp: u8) -> Self {
        self.dscp = dscp;
        self
    }

    /// The most memory for items that are [known](crate::Node::known) or were sent [ahead](crate::Node::ahead).
    /// The default is 128 MB. A node with none gets every block all the same, but no sooner.
    pub fn cache_bytes(mut self, bytes: u64) -> Self {
        self.items.cache_bytes = bytes;
        self
    }

    /// Whether this node compresses its blocks, where that pays. By default it does. It takes
    /// what others have compressed either way.
    pub fn compress(mut self, compress: bool) -> Self {
        self.items.compress = compress;
        self
    }

    /// Makes it a follower: a node outside the roster, which gets every block from these upstreams
    /// and the nodes that they refer it to, and checks it as a validator does. One that works is enough. Each must
    /// [serve](Self::followers) this node's key or strangers, and may be a follower itself.
    ///
    /// Tell it of slots, proposers and validator sets as you would a validator, or have it
    /// [trust its upstreams](Self::trust_upstreams). It cannot publish.
    pub fn follow(mut self, upstreams: impl IntoIterator<Item = Upstream>) -> Self {
        self.following.upstreams.extend(upstreams);
        self
    }

    /// Lets a follower do without a chain. It takes slots, proposers and validator sets from the signed tips of most
    /// of its upstreams, or of validators with over a third of the stake. What its own chain tells it overrides them.
    ///
    /// It is off by default, since most of the upstreams could then together give it a false set, and blocks of their
    /// own making. Turn it on where no consensus client runs beside the follower. See journal/tips.md.
    pub fn trust_upstreams(mut self, trusts: bool) -> Self {
        self.config.trusts_upstreams = trusts;
        self
    }

    /// Has a follower keep, list and serve its blocks for so many slots, and keep those slots' validator sets.
    /// No peer is told, and any number will do. It keeps them for the network's retention in any case.
    ///
    /// The data directory remembers the number, so a start without this call deletes nothing. Only a lower number does.
    pub fn keep_slots(mut self, slots: u64) -> Self {
        self.store.keep_slots = Some(slots);
        self
    }

    /// Serves the followers with these keys, from what live blocks leave of its uplink. By default a
    /// node serves none.
    pub fn followers(mut self, keys: impl IntoIterator<Item = PublicKey>) -> Self {
        self.following.followers.extend(keys);
        self
    }

    /// Also serves so many followers at a time whatever their keys, as they come. The default is none,
    /// unless the network is [public](Self::public). A follower that serves any relays one stripe for the whole network.
    pub fn other_followers(mut self, count: usize) -> Self {
        self.following.other_followers = Some(count);
        self
    }

    /// Says that anybody may follow this network. Every node then serves strangers, unless it is given a number of
    /// [others](Self::other_followers), and a follower takes its blocks from whichever nodes are best placed.
    pub fn public(mut self, is_public: bool) -> Self {
        self.config.is_public = is_public;
        self
    }

    /// The most that it sends to all followers together, in Mbit/s on the wire. By default they may have all that
    /// validators leave of its uplink.
    pub fn serve_mbps(mut self, mbps: f64) -> Self {
        self.config.max_serve = Some(mbps * BYTES_PER_MBIT);
        self
    }

    /// What peers' operators see as this node's build, in 64 characters at most. The default is Swell's release.
    pub fn build_name(mut self, name: &str) -> Self {
        self.config.hello.build = swell_protocol::wire::BuildName::new(name);
        self
    }

    /// How many threads encode and rebuild. The default is one for each core, and eight at most.
    pub fn coding_threads(mut self, threads: usize) -> Self {
        self.coding_threads = threads;
        self
    }

    /// How long the network thread sleeps between batches while traffic flows. Longer ticks save
    /// CPU and cost time. The default is 2 ms. While only long blocks move, or while the thread is short
    /// of CPU, it sleeps up to three times as long. On cores that other work keeps full, it sleeps up to 40 ms.
    pub fn tick(mut self, tick: Duration) -> Self {
        self.tick = tick;
        self
    }

    /// Replaces the system's clocks.
    pub fn clock(mut self, clock: Clock) -> Self {
        self.clock = clock;
        self
    }

    /// Replaces the UDP socket.
    pub fn socket(mut self, socket: Box<dyn Socket>) -> Self {
        self.socket = Some(socket);
        self
    }

    /// Replaces the data directory.
    pub fn disk(mut self, disk: Arc<dyn Disk>) -> Self {
        self.disk = Some(disk);
        self
    }

    /// Puts something between the protocol and the world, to watch it or to change what it does.
    pub fn wrap_engine(
        mut self,
        wrapper: impl FnOnce(Swarm) -> Box<dyn Engine> + Send + 'static,
    ) -> Self {
        self.wrapper = Box::new(wrapper);
        self
    }

    /// The address records in the data directory. It takes no lock, so the node may be running.
    pub fn known_addresses(&self) -> Vec<KnownRecord> {
        self.read_directory(|disk, chain, key| Ok(swell_store::known_addresses(disk, chain, key)))
            .unwrap_or_default()
    }

    /// Reads something from the data directory, if there is one.
    fn read_directory<T: Default>(
        &self,
        read: impl FnOnce(&dyn Disk, &ChainId, &SecretKey) -> std::io::Result<T>,
    ) -> Result<T, StartError> {
        if !self.data_dir.is_dir() {
            return Ok(T::default());
        }
        swell_store::Directory::new(&self.data_dir)
            .and_then(|disk| read(&disk, &self.config.chain, &self.config.key))
            .map_err(|cause| StartError::Store { path: self.data_dir.clone(), cause: cause.into() })
    }

    fn terms(&self) -> Terms {
        let follower = self.following.upstreams.first().map(|_| self.config.key.public());
        Terms {
            calendar: self.config.calendar(),
            follower,
            is_trusting: self.config.trusts_upstreams,
        }
    }

    fn given_slot(&self) -> Slot {
        self.slot.unwrap_or(self.sets[0].first_slot)
    }
}
