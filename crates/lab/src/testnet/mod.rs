//! The testnet: a plan run on real processes, in real time.
//!
//! The *harness* is the process that the user starts. It lays out keys and configs (`setup`),
//! starts each validator as a process of its own (`validator`), applies the plan's faults
//! (`operator`), plays every client through the HTTP API (`client`), watches the machine (`meter`)
//! and writes down what happens. A validator is the production node, with the lab's link
//! (`emulated`, or `kernel`), disk and liar put in at its seams. The two sides share nothing but
//! HTTP and a few pages of memory (`board`).
//!
//! The harness's files form layers, and each calls only those before it: the data (`node`,
//! `publication`, `window`), what the tasks share (`harness`), the observers (`client`, `audit`,
//! `meter`), the `operator`, the `publisher`, and the `sequence` of a run.
//!
//! Several machines can share a run. Each resolves the same plan, runs its share of the validators
//! and writes its own part of the history; they exchange nothing but the time (`clock`).

mod api;
mod asker;
mod audit;
mod board;
mod client;
mod clock;
mod emulated;
mod harness;
mod kernel;
pub mod lend;
mod memory;
mod mempool;
mod meter;
mod node;
mod noise;
mod operator;
mod process;
mod publication;
mod publisher;
mod roll;
mod sequence;
mod setup;
mod streaming;
pub mod validator;
mod window;
pub mod wiring;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use swell_node::unix_ms;
use tokio::signal::unix::{SignalKind, signal};

use crate::finish::{Shown, finish};
use crate::history::History;
use crate::plan::{Action, Overrides, Plan};
use crate::scenario::Scenario;
use harness::Harness;
use kernel::Fabric;
use setup::{Setup, Tuning, Workspace};

/// A client's connections to one node, with room for a backlog of fetches.
const FILES_PER_VALIDATOR: u64 = 8;
/// How many slots a kept testnet takes turns for after its plan, before the schedule repeats.
const KEPT_SLOTS: usize = 10_000;

/// Run a scenario on real processes, one for each validator, and check the promises.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario. Without one, a short demonstration sized to this machine.
    pub scenario: Option<PathBuf>,
    /// Publish this many blocks, not the scenario's number.
    #[arg(long, value_name = "N")]
    pub blocks: Option<usize>,
    /// Use this seed, not the scenario's.
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// Who enforces the caps and loss, and counts the bytes.
    #[arg(long, value_enum, default_value_t)]
    pub links: Links,
    /// Run this many times slower, for a machine without the CPU. Results are scaled back.
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub stretch: f64,
    /// Leave the nodes up for your own clients after the run, until Ctrl-C.
    #[arg(long)]
    pub keep: bool,
    /// What is printed at the end.
    #[command(flatten)]
    pub shown: Shown,
    /// Where to write the history, logs and report [default: runs/NAME-TIME].
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Where the nodes keep their data during the run [default: the temporary directory].
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// The first port. Each validator takes one, and then each machine.
    #[arg(long, default_value_t = 12_000, value_parser = clap::value_parser!(u16).range(1..))]
    pub port: u16,
    /// Another build of swell. Each restart moves a validator to it, or back to this one.
    #[arg(long, value_name = "PROGRAM")]
    pub upgrade_to: Option<PathBuf>,
    /// Settings for every node.
    #[command(flatten)]
    pub tuning: Tuning,
    /// Share the run among these machines. Give all of them the same arguments but --index.
    #[arg(long, value_delimiter = ',', requires_all = ["index", "start_at"])]
    pub hosts: Vec<String>,
    /// This machine's place in --hosts, from 0.
    #[arg(long, requires = "hosts")]
    pub index: Option<usize>,
    /// When the run starts, in Unix seconds. Leave time for every machine to start its nodes.
    #[arg(long, value_name = "T", requires = "hosts")]
    pub start_at: Option<f64>,
}

/// Who makes the links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Deserialize, Serialize)]
pub enum Links {
    /// Each node's socket is wrapped in a model of its link. It needs no privileges.
    #[default]
    Emulated,
    /// Network namespaces, tbf and nftables. It needs root.
    Kernel,
}

impl Args {
    fn check(&self) -> Result<()> {
        ensure!((1.0..=100.0).contains(&self.stretch), "--stretch must be from 1 to 100");
        if let (Some(index), Some(start_at)) = (self.index, self.start_at) {
            let hosts = self.hosts.len();
            ensure!(index < hosts, "--index counts from 0, so it must be below {hosts}");
            ensure!(
                self.links == Links::Emulated,
                "kernel links stay on one machine; drop --links"
            );
            ensure!(
                start_at > unix_ms() as f64 / 1e3,
                "--start-at has passed; give every machine one later time, as from `date +%s -d +1min`"
            );
        }
        Ok(())
    }

    fn plan(&self, cores: usize) -> Result<Plan> {
        ensure!(
            self.scenario.is_some() || self.hosts.is_empty(),
            "the demonstration differs from one machine to the next; name a scenario"
        );
        let scenario = match &self.scenario {
            Some(path) => Scenario::load(path)?,
            None => Scenario::demonstration(cores),
        };
        let mut plan =
            Plan::resolve(&scenario, Overrides { seed: self.seed, blocks: self.blocks })?;
        ensure!(
            self.hosts.len() <= 1 || plan.network.bottlenecks.is_empty(),
            "a shared bottleneck cannot be emulated across machines; drop --hosts"
        );
        ensure!(
            plan.validators.iter().all(|v| v.bulk.is_none() && v.clock_drift_ppm.is_none()),
            "only the simulator has `bulk` and `clock_drift_ppm`; remove them, or use `swell sim`"
        );
        ensure!(
            !plan.steps.iter().any(|it| matches!(it.action, Action::SetSentLoss(_))),
            "only the simulator has the event `lose-sent`; remove it, or use `swell sim`"
        );
        ensure!(
            !plan.heeds_advice,
            "only the simulator has `blocks.heed_advice`; remove it, or use `swell sim`"
        );
        ensure!(
            plan.node.cpu.is_none(),
            "only the simulator has `node.cpu`; remove it, or use `swell sim`"
        );
        ensure!(
            plan.node.tuning.is_empty(),
            "only the simulator has `node.tuning`; remove it, or use `swell sim`"
        );
        ensure!(
            plan.node.turn_notice_s.is_none(),
            "only the simulator has `node.turn_notice_s`; remove it, or use `swell sim`"
        );
        ensure!(
            plan.expect.empty_disk_kb.is_none(),
            "only the simulator has `expect.empty_disk_kb`; remove it, or use `swell sim`"
        );
        ensure!(
            self.hosts.len() <= 1
                || !plan.steps.iter().any(|it| matches!(it.action, Action::ReplaceDisk(_))),
            "disks cannot be replaced one at a time across machines; drop --hosts"
        );
        if self.keep {
            plan.schedule.extend((0..plan.validators.len()).cycle().take(KEPT_SLOTS));
        }
        Ok(plan)
    }
}

/// Runs `swell testnet`.
pub fn run(args: Args) -> Result<ExitCode> {
    args.check()?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let plan = args.plan(cores)?;
    let runtime = tokio::runtime::Runtime::new()?;
    // From here on an interruption is ours to handle, so that everything is cleared away.
    let mut interrupted = Box::pin(runtime.block_on(async { interruption() })?);

    let loopback = setup::own_loopback();
    let hosts: Vec<_> =
        args.hosts.iter().map(|host| setup::resolve(host)).collect::<Result<_>>()?;
    let share = plan.validators.len().div_ceil(hosts.len().max(1));
    process::raise_limits(FILES_PER_VALIDATOR * share as u64 + 64)?;
    let workspace = Workspace::create(&args.data.clone().unwrap_or_else(std::env::temp_dir))?;
    let fabric = (args.links == Links::Kernel).then(|| Fabric::build(&plan, args.stretch));
    let fabric = fabric.transpose()?;
    let out = args.out.clone().unwrap_or_else(|| default_out(&plan));
    let setup = Setup {
        stretch: args.stretch,
        links: args.links,
        hosts: if hosts.is_empty() { vec![loopback] } else { hosts },
        part: args.index.unwrap_or(0),
        loopback,
        first_port: args.port,
        namespaces: fabric.as_ref().map(Fabric::namespaces).unwrap_or_default(),
        upgrade_to: args.upgrade_to.clone(),
        dir: std::path::absolute(workspace.path())?,
        plan,
    };
    setup.check_ports()?;
    setup.save(args.tuning.suited_to(cores, share))?;

    let harness = Arc::new(Harness::new(setup, fabric, &out)?);
    list_nodes(&harness, &out)?;
    let completed = runtime.block_on(async {
        tokio::select! {
            ended = harness.run(args.start_at) => ended.map(|()| true),
            () = &mut interrupted => Ok(false),
        }
    });
    let keep = args.keep && matches!(completed, Ok(true));
    let closed = harness.close_history();
    if !keep {
        runtime.block_on(harness.kill_all());
    }
    let concluded = completed.and_then(|completed| {
        closed?;
        if keep {
            print_addresses(&harness.setup, &out);
        }
        conclude(&harness.setup, &out, args.shown, completed)
    });
    if keep && concluded.is_ok() {
        eprintln!("The nodes are still up. Ctrl-C stops them.");
        runtime.block_on(interrupted);
    }
    runtime.block_on(harness.kill_all());
    // No task may write to the workspace while it is removed.
    drop(runtime);
    harness.remove_empty_logs();
    concluded
}

fn interruption() -> Result<impl Future<Output = ()> + use<>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

fn default_out(plan: &Plan) -> PathBuf {
    Path::new("runs").join(format!("{}-{}", plan.name, unix_ms()))
}

fn conclude(setup: &Setup, out: &Path, shown: Shown, completed: bool) -> Result<ExitCode> {
    if setup.hosts.len() == 1 {
        return Ok(finish(&History::load(out)?, out, shown)?.exit_code());
    }
    println!(
        "This machine's part of the history is in {}. \
         Put every machine's in one directory, and run `swell check` on that.",
        out.display()
    );
    Ok(if completed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Says where the validators are, for clients and monitors other than ours.
fn list_nodes(harness: &Harness, out: &Path) -> Result<()> {
    let setup = &harness.setup;
    let describe = |index| {
        serde_json::json!({
            "index": index,
            "api": format!("http://{}", setup.api(index)),
            "token_file": setup.token_file(),
            "config": setup.config_file(index),
            "address": setup.address(index),
            "namespace": setup.namespaces.get(index),
            "hub": harness.fabric.as_ref().map(Fabric::hub),
        })
    };
    let nodes = serde_json::to_vec_pretty(&setup.local().map(describe).collect::<Vec<_>>())?;
    std::fs::write(nodes_file(setup, out), nodes).context("cannot list the nodes")
}

fn nodes_file(setup: &Setup, out: &Path) -> PathBuf {
    out.join(if setup.part == 0 {
        "nodes.json".into()
    } else {
        format!("nodes-{}.json", setup.part)
    })
}

fn print_addresses(setup: &Setup, out: &Path) {
    println!(
        "\nValidator I answers on port {} + I of {}; {} lists them all. Try:\n  \
         swell status --config {}\n  \
         curl -H \"Authorization: Bearer $(cat {})\" http://{}/v1/status",
        setup.first_port,
        setup.loopback,
        nodes_file(setup, out).display(),
        setup.config_file(setup.part).display(),
        setup.token_file().display(),
        setup.api(setup.part),
    );
}
