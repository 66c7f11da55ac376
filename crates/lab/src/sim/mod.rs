//! The simulator: the production protocol, run packet by packet in virtual time.
//!
//! A plan and its seed give the same history on any machine and with any number of threads.
//! `docs/simulator.md` says exactly what is real and what is stood in for.
//!
//! | module | what it plays |
//! |---|---|
//! | `world`, `roll` | the harness: the plan's steps and blocks, and the operator who replaces disks |
//! | `ticker`, `post`, `cores` | time and the network: the machines that are due, the datagrams between them, and the threads that run them |
//! | `machine` | one validator: `wire`, `disk` and `client`, and a `process` while it is up |
//! | `bottlenecks`, `bulk` | the caps that several machines share, and TCP on one machine's link |
//! | `process` | the node around the engine, with `transport` for QUIC and `cost` and `cpu` for CPU time |
//! | `impostor` | the one liar that works on the transport's own frames |
//! | `items` | that node's cache and drafts |
//! | `library`, `recipes`, `sketch` | what stands in for rebuilds, for caches and for the store in a large run |
//! | `diagnose`, `trace`, `arrivals` | nothing: they show what a block, or a validator, is doing |

mod arrivals;
mod asker;
mod bottlenecks;
mod bulk;
mod client;
mod clock;
mod cores;
mod cost;
mod cpu;
mod diagnose;
mod disk;
mod impostor;
mod items;
mod library;
mod machine;
mod post;
mod process;
mod recipes;
mod roll;
mod sketch;
mod streams;
mod ticker;
mod trace;
mod transport;
mod wire;
mod world;

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use swell_protocol::{Engine, SignatureCache, Slot, Tuning};

use crate::chain::Chain;
use crate::finish::{Shown, finish};
use crate::history::{History, Run, Runner, Signed};
use crate::links::Routes;
use crate::plan::{Condition, Overrides, Plan, Slots, Workload};
use crate::scenario::Scenario;
use cores::Cores;
use library::Library;
use world::World;

/// A run is exact if its validators, between them, receive no more than this in any one slot.
const EXACT_BYTES: usize = 64_000_000;

/// Runs a scenario in virtual time, and checks the promises
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario file
    #[arg(required_unless_present = "tune")]
    scenario: Option<PathBuf>,
    /// How many blocks to publish, instead of the scenario's number
    #[arg(long)]
    blocks: Option<usize>,
    /// Settles every draw, instead of the scenario's seed
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    shown: Shown,
    /// For each block, show the slowest receivers and where the bytes went
    #[arg(long)]
    diagnose: bool,
    /// Print every message and piece that this validator sends or receives, and its decisions
    #[arg(long, value_name = "VALIDATOR")]
    trace: Option<usize>,
    /// Share no work between validators however large the run, at a great cost in time and memory
    #[arg(long)]
    exact: bool,
    /// Where to write the history and the report [default: runs/NAME-sim]
    #[arg(long)]
    out: Option<PathBuf>,
    /// Changes one of the protocol's tuning values. `--tune list` prints them all.
    #[arg(long, value_name = "NAME=VALUE")]
    tune: Vec<String>,
}

/// The `swell sim` command.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if args.tune == ["list"] {
        for (name, value) in Tuning::defaults() {
            println!("{name}={value}");
        }
        return Ok(ExitCode::SUCCESS);
    }
    restart_on_huge_pages();
    // As one of the pool, this thread takes back the work that a busy computer has not let the others begin.
    rayon::ThreadPoolBuilder::new().use_current_thread().build_global()?;
    let overrides = Overrides { seed: args.seed, blocks: args.blocks };
    let mut scenario = Scenario::load(&args.scenario.context("name a scenario")?)?;
    for change in &args.tune {
        let (name, value) = change.split_once('=').context("write --tune NAME=VALUE")?;
        let value = value.parse().with_context(|| format!("--tune {change} needs a number"))?;
        scenario.node.tuning.insert(name.to_owned(), value);
    }
    let plan = Plan::resolve(&scenario, overrides)?;
    let mut simulation = Simulation::new(plan);
    simulation.is_exact |= args.exact;
    simulation.traced = args.trace;
    simulation.is_diagnosed = args.diagnose;
    if args.trace.is_some() {
        trace::print_decisions();
    }
    let started = Instant::now();
    let history = simulation.watch(&mut |window| diagnose::print(&window));
    let (virtual_s, wall_s) = (history.run.plan.end.as_secs_f64(), started.elapsed().as_secs_f64());
    eprintln!("simulated {virtual_s:.0} s in {wall_s:.1} s");
    let run_dir = args.out.unwrap_or_else(|| format!("runs/{}-sim", history.run.plan.name).into());
    history.save(&run_dir)?;
    Ok(finish(&history, &run_dir, args.shown)?.exit_code())
}

/// A large run touches a gigabyte at random, and spends a sixth of its time on translating addresses
/// unless the heap has huge pages. It also frees packets faster than glibc's usual cache takes them.
/// glibc takes both settings only as a program starts. Another
/// allocator would do too, but would also be that of the testnet's nodes, which are this program.
fn restart_on_huge_pages() {
    const SETTINGS: &str = "GLIBC_TUNABLES";
    if cfg!(all(target_os = "linux", target_env = "gnu"))
        && std::env::var_os(SETTINGS).is_none()
        && let Ok(program) = std::env::current_exe()
    {
        let mut again = Command::new(program);
        again
            .args(std::env::args_os().skip(1))
            .env(SETTINGS, "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=4096");
        // It returns only if it fails, and then the run is merely slower.
        _ = again.exec();
    }
}

type Wrapper = Box<dyn Fn(usize, Box<dyn Engine>) -> Box<dyn Engine> + Send + Sync>;

/// A run that is about to start.
pub struct Simulation {
    plan: Plan,
    is_exact: bool,
    wrapper: Option<Wrapper>,
    traced: Option<usize>,
    is_diagnosed: bool,
    cores: fn() -> Cores,
}

impl Simulation {
    /// A run of this plan, which is exact if it is small enough.
    pub fn new(plan: Plan) -> Self {
        let slot_bytes = plan.max_block_bytes() * plan.proposers_per_slot;
        let is_exact = plan.validators.len() * slot_bytes <= EXACT_BYTES;
        Self {
            plan,
            is_exact,
            wrapper: None,
            traced: None,
            is_diagnosed: false,
            cores: Cores::idle,
        }
    }

    /// Overrides the choice of whether every node parses, rebuilds and stores for itself.
    pub fn exact(self, is_exact: bool) -> Self {
        Self { is_exact, ..self }
    }

    /// Uses all the threads of the current pool, and not only those that have an idle core.
    pub fn on_all_threads(self) -> Self {
        Self { cores: Cores::all, ..self }
    }

    /// Has every process's swarm wrapped as it starts, so that a test can watch it or plant a bug.
    /// The wrapper is told the validator's index.
    pub fn wrapping(
        self,
        wrapper: impl Fn(usize, Box<dyn Engine>) -> Box<dyn Engine> + Send + Sync + 'static,
    ) -> Self {
        Self { wrapper: Some(Box::new(wrapper)), ..self }
    }

    /// Runs it to its end.
    pub fn run(self) -> History {
        self.watch(&mut |_| {})
    }

    fn watch(self, watch: &mut dyn FnMut(world::Window)) -> History {
        let Self { plan, is_exact, wrapper, traced, is_diagnosed, cores } = self;
        SignatureCache::turn_on();
        let last_named = Arc::new(AtomicU64::new(0));
        let stage = Stage {
            chain: Chain::known_until(&plan, &last_named),
            last_named,
            foreseen: Chain::of(&plan),
            conditions: plan.validators.iter().map(|v| Condition::new(v.link)).collect(),
            routes: Routes::new(&plan),
            library: Library::new(!is_exact),
            workloads: BTreeMap::new(),
            honest: plan.honest(),
            signed: Vec::new(),
            plan: Arc::new(plan.clone()),
            is_exact,
            wrapper,
            traced,
            is_diagnosed,
        };
        let mut world = World::new(stage, cores());
        world.run(watch);
        let run = Run { runner: Runner::Simulator, stretch: 1.0, parts: 1, plan };
        History::new(run, world.records())
    }
}

/// What all machines share. It does not change during a tick.
struct Stage {
    plan: Arc<Plan>,
    chain: Chain,
    /// The last slot whose proposer that chain has named.
    last_named: Arc<AtomicU64>,
    /// The chain with all its turns, as attackers know it.
    foreseen: Chain,
    conditions: Vec<Condition>,
    routes: Routes,
    library: Library,
    /// The items of each block that has rounds, from the first until its window closes.
    workloads: BTreeMap<usize, Arc<Workload>>,
    honest: Vec<bool>,
    /// The blocks that have been published, oldest first.
    signed: Vec<Signed>,
    /// Whether every node parses, rebuilds and stores for itself.
    is_exact: bool,
    wrapper: Option<Wrapper>,
    traced: Option<usize>,
    /// Whether each block's account needs every node's counters, and not only its proposer's.
    is_diagnosed: bool,
}

impl Stage {
    /// Has the chain name the proposers that are known by `now`.
    fn name_turns(&self, now: Duration) {
        let known_until = self.plan.node.turn_notice_s.map(|s| now + Duration::from_secs_f64(s));
        let slot_at =
            |time: Duration| (time.as_nanos() / self.plan.slot_length().as_nanos()) as Slot;
        self.last_named.store(known_until.map_or(Slot::MAX, slot_at), Relaxed);
    }

    /// The bottleneck that a datagram meets after the one `passed`, if any, and the delay until
    /// that or until its receiver.
    fn leg(&self, from: usize, to: usize, passed: Option<usize>) -> (Option<usize>, Duration) {
        let leg = self.routes.leg(from, to, passed);
        (leg.bottleneck, if leg.is_delayed { self.plan.delay(from, to) } else { Duration::ZERO })
    }

    /// The slot that a validator's clock shows, or that its chain has begun.
    fn slot_at(&self, validator: usize, now: Duration) -> Slot {
        if self.plan.node.slots != Slots::Clock {
            return self.conditions[validator].chain_slot;
        }
        let ahead_ns = i128::from(self.conditions[validator].clock_ahead_ms) * 1_000_000;
        let shown_ns = (now.as_nanos() as i128 + ahead_ns).max(0) as u128;
        (shown_ns / self.plan.slot_length().as_nanos()) as Slot
    }

    /// When a validator's clock will show this slot. A chain's slots come as steps of the plan.
    fn slot_start(&self, validator: usize, slot: Slot) -> Duration {
        if self.plan.node.slots != Slots::Clock {
            return Duration::MAX;
        }
        let ahead_ms = self.conditions[validator].clock_ahead_ms;
        let (start, skew) =
            (self.plan.slot_start(slot), Duration::from_millis(ahead_ms.unsigned_abs()));
        if ahead_ms > 0 { start.saturating_sub(skew) } else { start + skew }
    }
}
