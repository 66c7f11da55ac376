//! One validator's process: the production node, with the lab at its seams.
//!
//! The node's wall clock is set from the board, so that slot 0 lasts until the harness starts the
//! run, and slots follow the harness's clock on every machine, whatever the time of day there.

use std::cmp::Reverse;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use strum::IntoEnumIterator;
use swell_codec::Root;
use swell_node::Builder;
use swell_node::config::ConfigFile;
use swell_node::{Clock, unix_ms};
use swell_node::{Socket, UdpSocket};
use swell_protocol::wire::{Packet, Run};
use swell_protocol::{Engine, Input, Offence, Output, PeerId, Purpose, Slot, Swarm, Time, live};
use swell_store::Directory;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::board::{Board, Count, Reading};
use super::clock::RunClock;
use super::emulated::Emulated;
use super::setup::{GENESIS_UNIX_MS, Setup};
use super::window::{own_bytes, read_meters, window_end};
use super::{Links, kernel, noise};
use crate::adversary::{self, Census, Probe};
use crate::chain::Chain;
use crate::disk::{FaultyDisk, Unsynced};
use crate::history::{Event, Record};
use crate::naming;
use crate::plan::{Action, DiskFault, Plan};

/// How often the clock is set from the board.
const FOLLOW_EVERY: Duration = Duration::from_millis(250);
/// The same, for a validator whose disk is also to be made faulty at the right moment.
const FOLLOW_DISK_EVERY: Duration = Duration::from_millis(10);
/// The sample of validators that have a probe, and of their chunks that it checks.
const PROBE_AT_ONE_IN: usize = 8;
const PROBE_ONE_CHUNK_IN: u32 = 8;

/// Be one validator of a testnet. Only `swell testnet` starts this.
#[derive(Debug, clap::Args)]
pub struct Args {
    dir: PathBuf,
    index: usize,
    harness: i32,
    /// What to log, as for `swell run`. It is inherited from the harness's environment.
    #[arg(long, env = "SWELL_LOG", default_value = "warn")]
    log: Targets,
}

/// Runs a validator until it is told to stop, or the harness dies.
pub fn run(args: Args) -> Result<ExitCode> {
    // Otherwise it is listed as "exe", after the path that it was started by.
    prctl::set_name(c"swell")?;
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(nix::unistd::getppid().as_raw() == args.harness, "the harness has gone");
    let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    tracing_subscriber::registry().with(lines).with(args.log).init();
    let (builder, config) = assemble(Setup::load(&args.dir)?, args.index)?;
    swell_node::daemon::run(swell_node::daemon::Daemon::new()?, builder, &config, || {
        Ok(config.clone())
    })?;
    Ok(ExitCode::SUCCESS)
}

fn assemble(setup: Setup, index: usize) -> Result<(Builder, ConfigFile)> {
    let board = Arc::new(Board::open(&setup.board_file())?);
    let config = ConfigFile::load(&setup.config_file(index))?;
    let clock = Clock::stretched(setup.stretch);
    let run_clock = RunClock::new(board.clone(), setup.stretch);
    let disk = faulty_disk(&setup, index, run_clock.now())?;

    let mut builder = Builder::from_config(&config)?;
    builder = builder.socket(noise::wrap(link(&setup, index, &board)?, &setup, index));
    builder = builder.clock(clock.clone());
    if let Some(disk) = &disk {
        builder = builder.disk(Arc::new(disk.clone()));
    }
    let probe = probe(&setup.plan, index);
    let stretch = setup.stretch;
    let tracker =
        Tracker { board: board.clone(), index, stretch, clock, disk, probe: probe.clone() };
    tracker.follow();
    std::thread::Builder::new().name("board".into()).spawn(move || tracker.run())?;
    let wrap = move |engine: Box<dyn Engine>| {
        let plan = &setup.plan;
        let chain = Chain::of(plan);
        let mut engine = naming::to_lab(engine, (plan, &chain), index);
        if !plan.honest()[index] {
            engine = adversary::wrap(engine, plan, index, &chain);
        }
        if let Some(probe) = &probe {
            engine = probe.wrap(engine);
        }
        let sent = |purpose| (purpose, board.sent_bytes(index, purpose).load(Relaxed));
        let (earlier, bans) = (Purpose::iter().map(sent).collect(), setup.bans_file(index));
        let census = Census::default();
        let falsifications = falsifications(plan, index, run_clock.now());
        let (windows, clock) = (windows(plan, index, run_clock.now()), run_clock);
        let is_sending = false;
        let metered = Metered {
            engine,
            board,
            index,
            earlier,
            clock,
            bans,
            census,
            falsifications,
            windows,
            is_sending,
        };
        naming::from_lab(Box::new(metered), (plan, &chain), index)
    };
    Ok((builder.wrap_engine(|swarm| wrap(Box::new(swarm))), config))
}

/// The inputs that are yet to falsify a validator's estimates, with their times, the next one last.
fn falsifications(plan: &Plan, index: usize, now: Duration) -> Vec<(Duration, Input)> {
    let steps = plan.steps.iter().rev().filter(|step| step.validator == index && step.at >= now);
    let inputs = steps.filter_map(|step| match step.action {
        Action::Falsify { up, down } => {
            Some((step.at, Input::Live(live::Input::Falsify { up, down })))
        }
        _ => None,
    });
    inputs.collect()
}

/// The window of one of this validator's own blocks.
struct Window {
    block: usize,
    slot: Slot,
    /// It is known once this process has published the block.
    root: Option<Root>,
    end: Duration,
}

/// The windows of a validator's blocks that have yet to end, the next one last.
fn windows(plan: &Plan, index: usize, now: Duration) -> Vec<Window> {
    let own = plan.blocks.iter().enumerate().filter(|(_, it)| it.proposer == index);
    let all =
        own.map(|(block, it)| Window { block, slot: it.slot, root: None, end: window_end(it) });
    let mut windows = Vec::from_iter(all.filter(|window| window.end > now));
    windows.sort_by_key(|window| Reverse(window.end));
    windows
}

/// Among liars every chunk is probed. Otherwise a sample is, so as to spend no CPU that would show.
fn probe(plan: &Plan, index: usize) -> Option<Probe> {
    if plan.honest().contains(&false) {
        return Some(Probe::new(1));
    }
    index.is_multiple_of(PROBE_AT_ONE_IN).then(|| Probe::new(PROBE_ONE_CHUNK_IN))
}

fn link(setup: &Setup, index: usize, board: &Arc<Board>) -> Result<Box<dyn Socket>> {
    let address = setup.listen(index);
    let bind = || UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"));
    Ok(match setup.links {
        Links::Emulated => {
            Box::new(Emulated::new(bind()?, setup, index, board.clone()).with_bell(setup))
        }
        // A socket stays in the namespace in which it was made, wherever its process is.
        Links::Kernel => Box::new(kernel::within(&File::open(&setup.namespaces[index])?, bind)?),
    })
}

/// The disk of a validator that the plan has something in store for. Others get the real one.
fn faulty_disk(setup: &Setup, index: usize, now: Duration) -> Result<Option<FaultyDisk>> {
    let steps = || setup.plan.steps.iter().filter(|step| step.validator == index);
    let loses_power = steps().any(|step| step.at >= now && step.action == Action::PowerLoss);
    if !loses_power && !steps().any(|step| matches!(step.action, Action::SetDiskFault(_))) {
        return Ok(None);
    }
    let seed = setup.plan.seed ^ (index as u64) << 32 ^ now.as_secs();
    let unsynced = if loses_power { Unsynced::Torn(seed) } else { Unsynced::Kept };
    Ok(Some(FaultyDisk::new(Arc::new(Directory::new(setup.data_dir(index))?), unsynced)))
}

/// Keeps the node's clock and disk as the board says, and tells it what the probe has found.
struct Tracker {
    board: Arc<Board>,
    index: usize,
    stretch: f64,
    clock: Clock,
    disk: Option<FaultyDisk>,
    probe: Option<Probe>,
}

impl Tracker {
    fn run(self) {
        loop {
            std::thread::sleep(if self.disk.is_some() { FOLLOW_DISK_EVERY } else { FOLLOW_EVERY });
            self.follow();
        }
    }

    fn follow(&self) {
        let condition = self.board.condition(self.index);
        let ahead_ms = (condition.clock_ahead_ms as f64 * self.stretch) as i64;
        let wanted_ms = GENESIS_UNIX_MS as i64 + self.board.clock().max(0) / 1_000_000 + ahead_ms;
        self.clock.set_skew_ms(wanted_ms - unix_ms() as i64);
        if let Some(disk) = &self.disk {
            disk.set_fault(condition.disk_fault.map(|fault| match fault {
                DiskFault::Slow(by) => DiskFault::Slow(by.mul_f64(self.stretch)),
                other => other,
            }));
        }
        for (sender, found) in self.probe.iter().flat_map(Probe::take) {
            self.board.add(sender, Count::Probed, found.checked as usize);
            self.board.add(sender, Count::Poisoned, found.bad as usize);
        }
    }
}

/// Passes on what the API does not give: an engine's own count of its bytes at every moment, whom
/// it bans, and the most links that it has had. It also falsifies estimates, which the API cannot.
struct Metered {
    engine: Box<dyn Engine>,
    board: Arc<Board>,
    index: usize,
    /// What this validator had sent in its earlier lives.
    earlier: Vec<(Purpose, u64)>,
    clock: RunClock,
    bans: PathBuf,
    census: Census,
    falsifications: Vec<(Duration, Input)>,
    windows: Vec<Window>,
    /// True within a batch of packets, which the engine counts before the link does.
    is_sending: bool,
}

impl Metered {
    fn close_windows(&mut self) {
        while let Some(ended) = self.windows.pop_if(|window| window.end <= self.clock.now()) {
            let mut status = self.engine.swarm().status();
            // With several proposers, a status lists only the last few slots.
            status.blocks.extend(self.engine.swarm().slot_blocks(ended.slot));
            let own_bytes = ended.root.and_then(|root| own_bytes(&status, ended.slot, root));
            let reading = Reading { own_bytes, ..read_meters(&self.board, self.index) };
            self.board.set_reading(ended.block, reading);
        }
    }

    fn note_ban(&self, peer: PeerId, offence: Offence) -> Result<()> {
        let event =
            Event::Banned { peer: naming::node_of(peer), offence: <&str>::from(offence).into() };
        let record = Record { t_s: self.clock.now().as_secs_f64(), node: self.index, event };
        let line = serde_json::to_string(&record)? + "\n";
        Ok(File::options()
            .create(true)
            .append(true)
            .open(&self.bans)?
            .write_all(line.as_bytes())?)
    }
}

impl Engine for Metered {
    fn handle(&mut self, now: Time, input: Input) {
        while let Some((_, due)) = self.falsifications.pop_if(|(at, _)| *at <= self.clock.now()) {
            self.engine.handle(now, due);
        }
        if let Some(links) = self.census.input(&input) {
            self.board.raise(self.index, Count::MostLinks, links);
        }
        if let Input::Live(live::Input::Publish(slot, block)) = &input {
            for window in self.windows.iter_mut().filter(|window| window.slot == *slot) {
                window.root = Some(block.commitment().root());
            }
        }
        self.engine.handle(now, input);
    }

    fn handle_run(&mut self, now: Time, peer: PeerId, run: Run) {
        self.engine.handle_run(now, peer, run);
    }

    fn on_flushed(&mut self) {
        let sent = &self.engine.swarm().counters().sent_bytes;
        let counted: u64 = self.earlier.iter().map(|&(of, bytes)| bytes + sent.get(of)).sum();
        let offered = [Count::EgressBytes, Count::UplinkDropBytes];
        let offered: u64 = offered.map(|count| self.board.count(self.index, count)).iter().sum();
        self.board.set(self.index, Count::CountedBeyondEgress, counted.wrapping_sub(offered));
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        if !self.is_sending {
            self.close_windows();
        }
        let next = self.engine.poll_transmit(now);
        self.is_sending = next.is_some();
        if next.is_none() {
            let sent = &self.engine.swarm().counters().sent_bytes;
            for &(purpose, earlier) in &self.earlier {
                self.board
                    .sent_bytes(self.index, purpose)
                    .store(earlier + sent.get(purpose), Relaxed);
            }
        }
        next
    }

    fn poll_output(&mut self) -> Option<Output> {
        let output = self.engine.poll_output().inspect(|output| self.census.output(output));
        if let Some(Output::Event(swell_protocol::Event::Banned(peer, offence))) = output {
            self.note_ban(peer, offence).expect("a run that lost a ban could pass wrongly");
        }
        output
    }

    fn deadline(&self) -> Time {
        self.engine.deadline()
    }

    fn swarm(&self) -> &Swarm {
        self.engine.swarm()
    }
}
