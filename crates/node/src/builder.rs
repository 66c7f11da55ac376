//! Putting a node together.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use swell_protocol::custody::{self, DiskNews};
use swell_protocol::{
    BYTES_PER_MBIT, Calendar, ChainId, Config, Engine, Epoch, Input, LinkRates, PublicKey,
    SecretKey, Slot, Swarm, Tuning,
};
use swell_store::{Disk, OpenError, Options, Store};
use tokio::sync::watch;

use crate::clock::Timetable;
use crate::config::{self, ConfigFile, FileError, RosterFile};
use crate::driver::sets::{Sets, Source, Terms};
use crate::driver::{
    AddressBook, Clients, DiskThreads, Driver, Items, Preparation, Workers, inbox,
};
use crate::followers::Following;
use crate::handle::{BlockingJobs, Shared, StoreRef};
use crate::items::{self, Stock};
use crate::prints::Settings;
use crate::transport::{Helpers, Transport};
use crate::{BadFollowing, Clock, MAX_SLOT, Node, Socket, UdpSocket, Upstream, ValidatorSet};

/// A chunk makes three hops, so a tick adds some three times this to a block's time.
const DEFAULT_TICK: Duration = Duration::from_millis(2);

/// Coding gains little from more.
const DEFAULT_CODING_THREADS: usize = 4;

/// Slots are counted in milliseconds, and no chain waits over a day for a block.
const SLOT_DURATIONS: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_hours(24);

/// Far more rounds than any height takes. Slot numbers then last for 2^39 heights.
const ROUNDS: RangeInclusive<u64> = 1..=1 << 24;

/// With a longer tick, no block could be on time.
const TICKS: RangeInclusive<Duration> = Duration::ZERO..=Duration::from_secs(1);

/// More coding threads than any host has cores for are a mistake.
const CODING_THREADS: RangeInclusive<usize> = 0..=1024;

/// Far beyond any useful rehearsal, and far within what the clock's arithmetic can take.
const STRETCHES: RangeInclusive<f64> = 0.001..=1000.0;

/// Why a node did not start. Nothing was harmed.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A file is missing or wrong.
    #[error(transparent)]
    File(#[from] FileError),
    /// A setting has a value with which no node could run.
    #[error("the {setting} is out of range; give a value in {range}")]
    OutOfRange {
        /// Which setting.
        setting: &'static str,
        /// The values that it may have.
        range: String,
    },
    /// Rounds were asked for where slots follow the clock.
    #[error("a clock cannot begin rounds; remove the genesis time, or rounds_per_height")]
    RoundsByClock,
    /// A socket could not be bound.
    #[error(
        "cannot listen on {address} ({cause}); {}, or change `{setting}` in the config",
        bind_advice(cause)
    )]
    Bind {
        /// The address.
        address: SocketAddr,
        /// The config's name for it.
        setting: &'static str,
        /// What the system said.
        cause: io::Error,
    },
    /// The API would be open to the network.
    #[error(
        "the API at {0} would send its token in the clear; set `api` to a loopback address, and `api_tls` for other hosts"
    )]
    ApiNotLoopback(SocketAddr),
    /// HTTPS has no certificate, or no key.
    #[error("`api_tls` has no certificate; set both `tls_cert_file` and `tls_key_file`")]
    NoCertificate,
    /// The read-only token is the full one.
    #[error("the read-only token is the same as the full one; write another to `read_token_file`")]
    SameTokens,
    /// The data directory cannot be used.
    #[error("{}: {cause}", path.display())]
    Store {
        /// The directory.
        path: PathBuf,
        /// What is wrong with it.
        cause: OpenError,
    },
    /// The validator sets are wrong, out of order, or too many.
    #[error(transparent)]
    Epochs(#[from] crate::Error),
    /// The upstreams or the followers are wrong.
    #[error(transparent)]
    Following(#[from] BadFollowing),
    /// The system had no threads or descriptors to give.
    #[error("the system refused a thread or a descriptor ({0}); raise this process's limits")]
    System(#[from] io::Error),
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn bind_advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => "stop what is using it",
        io::ErrorKind::PermissionDenied => "allow this user ports below 1024",
        _ => "give this host that address (behind a router, listen on 0.0.0.0)",
    }
}

type Wrapper = Box<dyn FnOnce(Swarm) -> Box<dyn Engine> + Send>;

/// The settings of a node that has yet to start.
#[must_use]
pub struct Builder {
    config: Config,
    /// There is at least one.
    sets: Vec<ValidatorSet>,
    source: Source,
    listen: SocketAddr,
    data_dir: PathBuf,
    genesis_unix_ms: Option<u64>,
    slot: Option<Slot>,
    store: Options,
    items: items::Settings,
    coding_threads: usize,
    tick: Duration,
    clock: Clock,
    socket: Option<Box<dyn Socket>>,
    disk: Option<Arc<dyn Disk>>,
    following: Following,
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
            slot: None,
            sets: vec![validators],
            source: Source::Chain,
            listen,
            data_dir: data_dir.into(),
            genesis_unix_ms: None,
            store: Options::default(),
            items: items::Settings::default(),
            coding_threads: cores().min(DEFAULT_CODING_THREADS),
            tick: DEFAULT_TICK,
            clock: Clock::default(),
            socket: None,
            disk: None,
            following: Following::default(),
            wrapper: Box::new(|swarm| Box::new(swarm)),
        }
    }

    /// The node that a config file describes. It reads the roster and the key.
    pub fn from_config(file: &ConfigFile) -> Result<Self, StartError> {
        let key = config::read_key(&file.key_file)?;
        let roster = RosterFile::load(&file.roster)?;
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
        builder.genesis_unix_ms = roster.genesis_unix_ms;
        builder.config.rounds_per_height = roster.rounds_per_height.unwrap_or(NonZeroU64::MIN);
        builder.config.retained_slots = roster.retained_slots;
        for setting in file.ignored_settings() {
            tracing::warn!(setting, "this setting no longer has any effect; remove it");
        }
        builder.config.max_up = file.max_up_mbps.map(|mbps| mbps * BYTES_PER_MBIT);
        builder.config.max_down = file.max_down_mbps.map(|mbps| mbps * BYTES_PER_MBIT);
        if let Some(mb) = file.cache_mb {
            builder = builder.cache_bytes(u64::from(mb) * 1_000_000);
        }
        builder.items.compress = file.compress.unwrap_or(builder.items.compress);
        builder.coding_threads = file.coding_threads.unwrap_or(builder.coding_threads);
        builder.tick = file.tick_us.map_or(builder.tick, Duration::from_micros);
        Ok(builder
            .follow(file.upstreams.clone())
            .followers(file.followers.clone())
            .other_followers(file.other_followers.unwrap_or(0)))
    }

    /// Adds the validator set that follows. A node needs all those of the retained slots, and itself
    /// remembers every set that it has taken, here or through [`Node::set_validators`].
    pub fn then(mut self, validators: ValidatorSet) -> Self {
        self.sets.push(validators);
        self
    }

    /// Leaves slots to the clock, with slot 0 beginning at this time.
    pub fn genesis_unix_ms(mut self, genesis_unix_ms: u64) -> Self {
        self.genesis_unix_ms = Some(genesis_unix_ms);
        self
    }

    /// The slot that is under way, on a chain that advances slots itself. Without it, the node takes
    /// the slot of the newest block on its disk, until it is [told](Node::advance_slot).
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

    /// The most memory for items that are [known](Node::known) or were sent [ahead](Node::ahead).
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
    /// and checks it as a validator does. One that works is enough. Each must [serve](Self::followers)
    /// this node's key, and may be a follower itself.
    ///
    /// Tell it of slots, proposers and validator sets as you would a validator. It cannot publish.
    pub fn follow(mut self, upstreams: impl IntoIterator<Item = Upstream>) -> Self {
        self.following.upstreams.extend(upstreams);
        self
    }

    /// Serves the followers with these keys, from what live blocks leave of its uplink. By default a
    /// node serves none.
    pub fn followers(mut self, keys: impl IntoIterator<Item = PublicKey>) -> Self {
        self.following.followers.extend(keys);
        self
    }

    /// Also serves so many followers at a time whatever their keys, as they come.
    pub fn other_followers(mut self, count: usize) -> Self {
        self.following.other_followers = count;
        self
    }

    /// How many threads encode and rebuild. The default is one for each core, and four at most.
    pub fn coding_threads(mut self, threads: usize) -> Self {
        self.coding_threads = threads;
        self
    }

    /// How long the network thread sleeps between batches while traffic flows. Longer ticks save
    /// CPU and cost time. The default is 2 ms.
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

    /// Makes the checks with which [`start`](Self::start) begins. It touches neither disk nor network.
    pub fn check(&self) -> Result<(), StartError> {
        let config = &self.config;
        check_range("slot duration", config.slot_duration, SLOT_DURATIONS)?;
        check_range("slot", self.given_slot(), 0..=MAX_SLOT)?;
        check_range("tick", self.tick, TICKS)?;
        check_range("number of coding threads", self.coding_threads, CODING_THREADS)?;
        check_range("clock's stretch", self.clock.stretch(), STRETCHES)?;
        check_ceiling("max_up_mbps", config.max_up)?;
        check_ceiling("max_down_mbps", config.max_down)?;
        let retained = config.retained_slots.unwrap_or(config.calendar().retained());
        check_range("number of retained slots", retained, Config::RETENTIONS)?;
        check_range("number of rounds in a height", config.rounds_per_height.get(), ROUNDS)?;
        if config.rounds_per_height.get() > 1 && self.genesis_unix_ms.is_some() {
            return Err(StartError::RoundsByClock);
        }
        self.following.check(config.key.public())?;
        self.check_sets().map_err(|error| match error {
            crate::Error::BadFollowing(error) => error.into(),
            error => error.into(),
        })
    }

    /// They go in order, but one may be given again.
    fn check_sets(&self) -> Result<(), crate::Error> {
        let mut newest = None;
        for (place, set) in self.sets.iter().enumerate() {
            self.terms().check(set)?;
            if let Some(newest) = newest.filter(|&newest| set.first_slot <= newest)
                && !self.sets[..place].iter().any(|known| known.matches(set))
            {
                return Err(crate::Error::EpochOrder(newest));
            }
            self.sets[..place].iter().try_for_each(|it| it.check_successor(set.first_slot))?;
            newest = newest.max(Some(set.first_slot));
        }
        // An earlier set cannot be withdrawn, so a mistake in it must not keep a node from starting.
        let newest = self.sets.iter().max_by_key(|set| set.first_slot);
        Ok(newest.map_or(Ok(()), ValidatorSet::check_entries)?)
    }

    fn terms(&self) -> Terms {
        let follower = self.following.upstreams.first().map(|_| self.config.key.public());
        Terms { calendar: self.config.calendar(), follower }
    }

    fn given_slot(&self) -> Slot {
        self.slot.unwrap_or(self.sets[0].first_slot)
    }

    /// Opens the data directory and the socket, and starts the node's threads. It blocks briefly.
    pub fn start(self) -> Result<Node, StartError> {
        self.check()?;
        let (given_slot, terms) = (self.given_slot(), self.terms());
        let Self { mut config, clock, .. } = self;
        let calendar = config.calendar();
        config.slots_follow_clock = self.genesis_unix_ms.is_some();
        let store = open_store(self.disk, &self.data_dir, &config, self.store)
            .map_err(|cause| StartError::Store { path: self.data_dir.clone(), cause })?;
        config.remembered = store.remembered();
        config.has_run = store.was_used();
        config.upstreams = self.following.upstreams.iter().map(|it| it.key).collect();
        config.last_signed = store.guard().last_slot();
        let socket = self.socket.map_or_else(|| bind(self.listen), Ok)?;
        let (local_addr, max_block_bytes) = (socket.local_addr(), config.max_block_bytes);
        let settings = Settings::of(&config, self.genesis_unix_ms);
        let clients = Clients::new(calendar);

        let timetable = self
            .genesis_unix_ms
            .map(|genesis| Timetable::new(clock.clone(), genesis, config.slot_duration));
        let now = clock.now();
        store.tick(now.time);
        let restored = store.take_news();
        let held = signed_slots(&restored);
        let known = timetable.as_ref().map(Timetable::slot).or(self.slot);
        let slot = known.unwrap_or_else(|| guess_slot(calendar, given_slot, store.told(), &held));
        config.earliest_slot = timetable.is_none().then_some(given_slot);
        if let Some(slot) = self.slot.filter(|_| timetable.is_none()) {
            store.note_told(slot);
        }

        let (mailer, inbox) = inbox::channel()?;
        let mut sets = Sets::new(terms, &self.sets, self.source);
        let needed = held.into_iter();
        let in_use = sets.open(&store, self.sets, slot, needed);
        self.following.check_addresses(&in_use);
        let mut transport =
            Transport::new(&config.chain, &config.key, self.following.kind(), socket);
        let helpers = Helpers::for_cores(cores());
        transport.helpers = helpers.clone();
        transport.seats = self.following.seats();
        let mut addresses = list_epochs(in_use, slot, calendar, mailer.clone());
        addresses.upstreams = self.following.upstreams;
        addresses.brief(&mut transport);
        let epochs = addresses.epochs();

        let disk = DiskThreads::new(Arc::new(store), mailer.clone())?;
        let workers = Workers::new(mailer.clone(), self.coding_threads.max(1))?;
        let stock = Stock::new(self.items, max_block_bytes, config::random_bytes());
        let preparation = Preparation::new(&config);
        let items = Items::new(&config, stock, workers.coding_pool(), mailer.clone())?;

        if config.upstreams.is_empty() {
            check_place(&config, epochs);
        }
        let swarm = Swarm::new(config, Tuning::default(), epochs[0].clone(), slot, now.time);
        let mut engine = (self.wrapper)(swarm);
        let later = epochs[1..].iter().cloned().map(Input::Epoch);
        for input in later.chain(restored) {
            engine.handle(now.time, input);
        }
        let driver = Driver {
            engine,
            transport,
            helpers,
            is_heavy: false,
            outgoing: Vec::new(),
            addresses,
            sets,
            disk,
            workers,
            items,
            clients,
            tick: clock.real(self.tick),
            clock,
            first_slot: timetable.is_some().then_some(slot),
            timetable,
            chain_slot: given_slot,
            failed_drain_marks: 0,
            now,
            next_chores: now.real,
            preparation,
            refusal: None,
        };
        driver.fault_of_sets().inspect(|fault| tracing::warn!("{fault}"));
        let (alive, running) = watch::channel(());
        let (refused, refusal) = std::sync::mpsc::channel();
        let node = Node(Arc::new(Shared {
            store: StoreRef(Arc::downgrade(driver.disk.store()), mailer.clone()),
            mailer,
            coding: driver.workers.coding_pool(),
            stock: driver.items.stock.clone(),
            publishes: Arc::default(),
            is_stopping: false.into(),
            jobs: BlockingJobs::default(),
            shed: driver.clients.shed.clone(),
            events: driver.clients.events.reader(),
            running,
            refusal: refusal.into(),
            local_addr,
            max_block_bytes,
            settings,
        }));
        std::thread::Builder::new().name("swell-network".into()).spawn(move || {
            if let Err(cause) = driver.run(inbox) {
                let error = StartError::Store { path: self.data_dir, cause };
                tracing::error!("{error}");
                refused.send(error).ok();
            }
            drop(alive);
        })?;
        Ok(node)
    }
}

/// The slots of the accepted headers among the store's first news.
fn signed_slots(news: &[Input]) -> BTreeSet<Slot> {
    let claims = news.iter().flat_map(|input| match input {
        Input::Custody(custody::Input::Disk(DiskNews::Restored(entry))) => &entry.claims[..],
        _ => &[],
    });
    claims.filter_map(|(claim, _)| claim.header()).map(|header| header.slot).collect()
}

/// The slot in which to start until the chain tells one: that of the newest block on the disk.
fn guess_slot(
    calendar: Calendar,
    earliest: Slot,
    told: Option<Slot>,
    held: &BTreeSet<Slot>,
) -> Slot {
    // Blocks beyond the last slot that was told are of false slots, or later than that record.
    let last = told.map_or(Slot::MAX, |told| *calendar.live(told).end());
    let newest = held.range(..=last).next_back().copied().unwrap_or(0);
    // The newest block may have come before its slot, by the leeway at most.
    let likely = earliest.max(*calendar.live(newest).start());
    likely.max(newest.min(calendar.last_to_keep(likely)))
}

fn check_range<T: PartialOrd + std::fmt::Debug>(
    setting: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), StartError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(StartError::OutOfRange { setting, range: format!("{range:?}") })
}

fn check_ceiling(setting: &'static str, rate: Option<f64>) -> Result<(), StartError> {
    let range = LinkRates::CEILINGS;
    let mbps = range.start() / BYTES_PER_MBIT..=range.end() / BYTES_PER_MBIT;
    rate.map_or(Ok(()), |rate| check_range(setting, rate / BYTES_PER_MBIT, mbps))
}

fn bind(address: SocketAddr) -> Result<Box<dyn Socket>, StartError> {
    let refused = |cause| StartError::Bind { address, setting: "listen", cause };
    Ok(Box::new(UdpSocket::bind(address).map_err(refused)?))
}

fn list_epochs(
    mut sets: Vec<ValidatorSet>,
    slot: Slot,
    calendar: Calendar,
    mailer: inbox::Mailer,
) -> AddressBook {
    let mut addresses = AddressBook::new(sets.remove(0), mailer);
    sets.into_iter().for_each(|set| _ = addresses.insert(Arc::new(set)));
    addresses.expire(calendar.before(slot, calendar.retained()));
    addresses
}

/// Warns if the node has no place among the validators.
fn check_place(config: &Config, epochs: &[Arc<Epoch>]) {
    let key = config.key.public();
    if epochs.iter().all(|epoch| epoch.find(&key).is_none()) {
        tracing::warn!(%key, "this key is not in the roster; the node will wait until it is");
    }
}

fn open_store(
    disk: Option<Arc<dyn Disk>>,
    path: &std::path::Path,
    config: &Config,
    mut options: Options,
) -> Result<Store, OpenError> {
    // The next slot that is asked for may be as late as a signed one was early.
    let calendar = config.calendar();
    options.doubted_slots = calendar.span(options.doubted_slots.max(2 * (config.leeway() - 1)));
    options.rounds = config.rounds_per_height.get();
    options.retained_slots = calendar.span(calendar.retained());
    let disk = match disk {
        Some(disk) => disk,
        None => Arc::new(swell_store::Directory::new(path)?),
    };
    Store::open(disk, &config.chain, &config.key, options)
}
