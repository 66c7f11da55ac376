//! One validator's process: a Swell node, a Simplex engine, and the application between them.
//!
//! Each has an Ed25519 key of its own. Blocks cross the emulated links. Votes, of some
//! 150 bytes, and the mempool's gossip go over the engine's own TCP connections, which are not capped
//! or delayed.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::elector::{Config as _, RoundRobin, RoundRobinElector};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{ChaCha20Poly1305, Sha256, Signer};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager};
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{Handle, Quota, Runner, Supervisor, tokio as runtime};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::{Map, Set};
use commonware_utils::{NZDuration, NZU16, NZU32, NZUsize};
use nix::sys::signal::Signal;
use swell_lab::chain::Chain;
use swell_lab::testnet::wiring::Wiring;
use swell_node::{Builder, Node, Roster, SecretKey, ValidatorSet};
use swell_simplex::{Adapter, Archive, Leaders, Slots};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::application::Application;
use crate::block::GENESIS;
use crate::crooked::{Crooked, Proposer};
use crate::epochs::{self, Epochs};
use crate::ledger::{self, Log};
use crate::mempool::Mempool;

const CHAIN: &str = "swell example chain";

/// How long a leader has to propose, and its block to be notarised, on top of the block time. Both
/// leave room for a machine on which all the validators share two cores.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
const VIEW_TIMEOUT: Duration = Duration::from_secs(12);

type Elector = RoundRobin<Sha256>;

#[derive(clap::Args)]
pub struct Args {
    dir: PathBuf,
    index: usize,
    parent: i32,
    #[arg(long)]
    crooked: bool,
    #[arg(long)]
    plain: bool,
}

/// Where a validator keeps everything.
pub fn home(dir: &Path, index: usize) -> PathBuf {
    dir.join(index.to_string())
}

/// Its [`Log`].
pub fn log_file(dir: &Path, index: usize) -> PathBuf {
    home(dir, index).join("log.jsonl")
}

/// The plan's validators, in the order in which Simplex numbers them: by key.
pub fn in_turn(wiring: &Wiring) -> Vec<usize> {
    let mut order: Vec<_> = (0..wiring.plan().validators.len()).collect();
    order.sort_by_cached_key(|&index| signer(wiring, index).public_key());
    order
}

fn signer(wiring: &Wiring, index: usize) -> PrivateKey {
    let seed = blake3::derive_key(CHAIN, &wiring.plan().validators[index].key_seed);
    PrivateKey::decode(Bytes::copy_from_slice(&seed)).expect("any 32 bytes are a key")
}

/// Runs until it is killed, or its parent ends.
pub fn run(args: Args) -> Result<()> {
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(nix::unistd::getppid().as_raw() == args.parent, "the demonstration has ended");
    let logs = tracing_subscriber::fmt().with_writer(std::io::stderr);
    logs.with_ansi(false).with_max_level(tracing::Level::WARN).init();

    let wiring = Wiring::open(&args.dir)?;
    let keys = (0..wiring.plan().validators.len()).map(|v| signer(&wiring, v).public_key());
    let participants = Set::from_iter_dedup(keys);
    let (log, entries) = Log::open(&log_file(&args.dir, args.index))?;
    let archive = Archive::open(home(&args.dir, args.index).join("blocks"))?;
    let last = ledger::last_finalised(&entries);
    let (node, epochs) = start_swell(&args, &wiring, &participants)?;
    let (tip, tips) = watch::channel(last);
    let application = Application {
        node: node.clone(),
        epochs,
        mempool: Mempool::new((!args.plain).then(|| node.clone()), wiring.plan().max_block_bytes()),
        block_time: wiring.plan().slot_length(),
        proposed_at: watch::Sender::new(Instant::now()),
        log: log.clone(),
        tip,
    };
    let config = runtime::Config::new()
        .with_storage_directory(home(&args.dir, args.index).join("simplex"))
        .with_catch_panics(false);
    runtime::Runner::new(config).start(async |context| {
        let mempool = application.mempool.clone();
        let honest = Adapter::new(node.clone(), archive.clone(), Slots::genesis(), application);
        let proposer =
            Proposer { honest, crooked: args.crooked.then(|| (archive.clone(), log.clone())) };
        let simplex = start_simplex(context, &wiring, args.index, participants, mempool, proposer)?;
        tokio::select! {
            result = archive.clone().serve(node.clone()) => bail!("the node stopped: {result:?}"),
            result = ledger::follow(node, archive, log, last, tips) => result,
            _ = simplex => bail!("the consensus engine stopped"),
        }
    })
}

/// A node with no genesis time, so that the application advances its slots.
fn start_swell(
    args: &Args,
    wiring: &Wiring,
    participants: &Set<PublicKey>,
) -> Result<(Node, Epochs)> {
    let (plan, index) = (wiring.plan(), args.index);
    let entry = |v| Chain::validator(plan, v, wiring.address(v).to_string());
    let roster = Roster::new(in_turn(wiring).into_iter().map(entry).collect())?;
    let elector: RoundRobinElector<Scheme> = Elector::default().build(participants);
    let validators = ValidatorSet::new(0, roster, Chain::lane_seed(plan))
        .taking(Leaders::turns(elector, Slots::genesis()));
    let key = SecretKey::from_bytes(plan.validators[index].key_seed);
    let data_dir = home(&args.dir, index).join("swell");
    let first_set = epochs::set_of(&validators, 0);
    let mut builder = Builder::new(CHAIN, key, first_set, wiring.address(index), data_dir)
        .slot_duration(plan.slot_length())
        .socket(wiring.socket(index)?);
    if args.crooked {
        builder = builder.wrap_engine(|swarm| Box::new(Crooked::new(swarm)));
    }
    let node = builder.start()?;
    Ok((node.clone(), Epochs::new(node, validators)))
}

fn start_simplex(
    context: runtime::Context,
    wiring: &Wiring,
    index: usize,
    participants: Set<PublicKey>,
    mempool: Mempool,
    proposer: Proposer<Adapter<Application, Scheme>>,
) -> Result<Handle<()>> {
    let (me, block_time) = (signer(wiring, index), wiring.plan().slot_length());
    let handshake = Sake {
        signer: me.clone(),
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let mut p2p = lookup::Config::local(
        Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        CHAIN.as_bytes(),
        wiring.address(index),
        NZUsize!(participants.len()),
        1 << 20,
        NZUsize!(1024),
    );
    // Every validator listens on one loopback address, and dials from another.
    p2p.bypass_ip_check = true;
    let (mut network, mut oracle) = lookup::Network::new(context.child("network"), p2p);
    let peer = |v| (signer(wiring, v).public_key(), Address::from(wiring.address(v)));
    oracle.track(0, Map::from_iter_dedup((0..participants.len()).map(peer)));
    let [votes, certificates, repairs, gossip] =
        [0, 1, 2, 3].map(|channel| network.register(channel, Quota::per_second(NZU32!(128))));
    network.start();
    tokio::spawn(mempool.gossip(gossip, participants.len(), block_time));

    let config = simplex::Config {
        scheme: Scheme::signer(CHAIN.as_bytes(), participants, me).context("not a validator")?,
        elector: Elector::default(),
        blocker: oracle,
        relay: proposer.honest.clone(),
        reporter: proposer.honest.clone(),
        automaton: proposer,
        track_historical_votes: false,
        strategy: commonware_parallel::Sequential,
        partition: "votes".into(),
        mailbox_size: NZUsize!(1024),
        epoch: Epoch::zero(),
        floor: Floor::Genesis(Digest(*GENESIS.as_bytes())),
        replay_buffer: NZUsize!(1 << 20),
        write_buffer: NZUsize!(1 << 16),
        page_cache: CacheRef::new(NZU16!(4096), NZUsize!(256)),
        leader_timeout: block_time + LEADER_TIMEOUT,
        certification_timeout: block_time + VIEW_TIMEOUT,
        timeout_retry: LEADER_TIMEOUT,
        view_retention: ViewDelta::new(16),
        skip: SkipPolicy::Enabled {
            timeout: block_time + 2 * VIEW_TIMEOUT,
            budget: SkipBudget::Participants,
        },
        fetch_timeout: NZDuration!(Duration::from_secs(1)),
        fetch_retry_delay: Duration::from_millis(100),
        forward: ForwardPolicy::Disabled,
    };
    Ok(simplex::Engine::new(context.child("simplex"), config).start(votes, certificates, repairs))
}
