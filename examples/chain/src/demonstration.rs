//! Starts a process for each validator, kills one and brings it back, and compares their logs.
//!
//! The story moves on as blocks are finalised, not by the clock, so it is the same on any machine.
//! It ends when the validator that was killed has caught up and led a block of its own, and a
//! crooked block has been put to the vote.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::testnet::wiring::Wiring;

use crate::ledger::{Entry, Log};
use crate::validator::{home, in_turn, log_file};

/// The validator that leads this view is crooked, and the one that leads that view is killed.
const CROOKED_VIEW: usize = 6;
const VICTIM_VIEW: usize = 2;
/// It is killed at this height, and misses so many blocks.
const KILL_HEIGHT: usize = 3;
const MISSED_BLOCKS: usize = 6;
/// A chain on which a validator finalises nothing for this long has failed.
const STALL: Duration = Duration::from_secs(120);
/// A story that is not over this many blocks after it should be will never be.
const SPARE_BLOCKS: usize = 200;
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A scenario that gives the validators, their links and the size of blocks [default: 16
    /// validators around the world, 60 to 240 Mbps, 3 MB].
    network: Option<PathBuf>,
    /// Go on until at least this many blocks of full size are finalised.
    #[arg(long, value_name = "N", default_value_t = 20)]
    blocks: usize,
    /// Tell Swell nothing of the mempool, to see what that is worth.
    #[arg(long)]
    plain: bool,
    /// Leave the validators' logs and data in this new directory.
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

/// A validator's process. Dropping it kills it.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

struct Network {
    dir: PathBuf,
    is_plain: bool,
    /// By view, modulo their number.
    leaders: Vec<usize>,
    /// By validator. One that has been killed has none.
    processes: Vec<Option<Process>>,
    /// The blocks that every running validator has finalised, and when the last was.
    chain: Vec<Entry>,
    grew_at: Instant,
}

pub fn run(args: Args) -> Result<()> {
    let scenario = match &args.network {
        Some(path) => Scenario::load(path)?,
        None => Scenario::parse(include_str!("../network.toml"))?,
    };
    let plan = Plan::resolve(&scenario, Overrides::default())?;
    let count = plan.validators.len();
    ensure!(count >= 7, "one crooked and one dead validator need 7 in all; add validators");
    let scratch = tempfile::tempdir()?;
    let dir = args.out.unwrap_or_else(|| scratch.path().join("chain"));
    fs::create_dir(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let wiring = Wiring::create(plan, &dir)?;
    let (leaders, processes) = (in_turn(&wiring), (0..count).map(|_| None).collect());
    let mut network = Network {
        dir,
        is_plain: args.plain,
        leaders,
        processes,
        chain: vec![],
        grew_at: Instant::now(),
    };
    let (victim, crooked) = (network.leader(VICTIM_VIEW), network.leader(CROOKED_VIEW));

    println!("Starting {count} validators. Validator {crooked} is crooked.");
    (0..count).try_for_each(|index| network.start(index))?;
    network.grow_until(|network| network.chain.len() >= KILL_HEIGHT)?;
    println!("Killing validator {victim}.");
    network.processes[victim] = None;
    let back_at = network.chain.len() + MISSED_BLOCKS;
    network.grow_until(|network| network.chain.len() >= back_at)?;
    println!("Restarting validator {victim}.");
    network.start(victim)?;
    let full = wiring.plan().max_block_bytes();
    let is_full = |entry: &Entry| matches!(*entry, Entry::Finalised { bytes, .. } if bytes >= full);
    let is_told = |network: &Network| {
        let is_victims = |entry: &Entry| network.leader(view_of(entry)) == victim;
        let rejects = |entry: &Entry| matches!(entry, Entry::Rejected { .. });
        network.chain.iter().filter(|entry| is_full(entry)).count() >= args.blocks
            && network.chain[back_at..].iter().any(is_victims)
            && network.entries().iter().any(rejects)
    };
    let limit = args.blocks + count + SPARE_BLOCKS;
    network.grow_until(|network| is_told(network) || network.chain.len() > limit)?;
    ensure!(
        is_told(&network),
        "too few blocks were full, validator {victim} led none, or no crooked one was rejected"
    );
    network.processes.clear();
    network.conclude(&wiring)
}

fn view_of(entry: &Entry) -> usize {
    let (Entry::Finalised { view, .. }
    | Entry::Advised { view, .. }
    | Entry::Proposed { view, .. }
    | Entry::Received { view, .. }
    | Entry::Rejected { view, .. }
    | Entry::Poisoned { view, .. }) = entry;
    *view as usize
}

fn finalised(dir: &Path, index: usize) -> Vec<Entry> {
    let mut entries = Log::read(&log_file(dir, index));
    entries.retain(|entry| matches!(entry, Entry::Finalised { .. }));
    entries
}

impl Network {
    fn leader(&self, view: usize) -> usize {
        self.leaders[view % self.leaders.len()]
    }

    fn start(&mut self, index: usize) -> Result<()> {
        let home = home(&self.dir, index);
        fs::create_dir_all(&home)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("validator").arg(&self.dir).arg(index.to_string());
        command.arg(std::process::id().to_string());
        command.args((index == self.leader(CROOKED_VIEW)).then_some("--crooked"));
        command.args(self.is_plain.then_some("--plain"));
        command.stderr(File::options().create(true).append(true).open(home.join("stderr"))?);
        self.processes[index] = Some(Process(command.spawn()?));
        Ok(())
    }

    /// Follows the logs. It fails if a validator ends, disagrees with another or stops finalising.
    fn grow_until(&mut self, done: impl Fn(&Self) -> bool) -> Result<()> {
        while !done(self) {
            std::thread::sleep(POLL);
            let mut chains = Vec::new();
            for (index, process) in self.processes.iter_mut().enumerate() {
                let Some(Process(child)) = process else { continue };
                if let Some(status) = child.try_wait()? {
                    let words = fs::read_to_string(home(&self.dir, index).join("stderr"))?;
                    bail!("validator {index} ended ({status}):\n{words}");
                }
                chains.push((index, finalised(&self.dir, index)));
            }
            chains.sort_by_key(|(_, chain)| chain.len());
            let (slowest, common) = &chains[0];
            if let Some((other, _)) = chains.iter().find(|(_, chain)| !chain.starts_with(common)) {
                bail!("validators {slowest} and {other} have finalised different blocks");
            }
            ensure!(self.grew_at.elapsed() < STALL, "validator {slowest} has stopped finalising");
            for entry in common.iter().skip(self.chain.len()) {
                self.grow(entry.clone(), chains.len());
            }
        }
        Ok(())
    }

    fn grow(&mut self, entry: Entry, validators: usize) {
        if let Entry::Finalised { view, root, bytes, .. } = &entry {
            println!(
                "block {:>3}  view {view:>3}  {}  {:.1} MB from {:<3} final at {validators}  +{:.2} s",
                self.chain.len() + 1,
                &root.to_string()[..12],
                *bytes as f64 / 1e6,
                self.leader(*view as usize),
                self.grew_at.elapsed().as_secs_f64(),
            );
        }
        self.chain.push(entry);
        self.grew_at = Instant::now();
    }

    /// All that every validator has logged.
    fn entries(&self) -> Vec<Entry> {
        (0..self.leaders.len()).flat_map(|index| Log::read(&log_file(&self.dir, index))).collect()
    }

    fn conclude(&self, wiring: &Wiring) -> Result<()> {
        let (count, entries) = (self.leaders.len(), self.entries());
        for entry in &entries {
            let Entry::Poisoned { view, root: bad } = *entry else { continue };
            let is_it = |e: &Entry| matches!(e, Entry::Finalised { root, .. } if *root == bad);
            ensure!(!entries.iter().any(is_it), "the crooked block of view {view} was finalised");
            let against = entries.iter().filter(|e| **e == Entry::Rejected { view, root: bad });
            println!("View {view}: {} validators found the block invalid.", against.count());
        }
        let received: u64 = (0..count).map(|index| wiring.ingress_bytes(index)).sum();
        println!(
            "All {count} validators finalised the same {} blocks, and no crooked one. \
             Each downloaded {:.1} MB on average.",
            self.chain.len(),
            received as f64 / count as f64 / 1e6,
        );
        let times = delivery_times(&entries);
        let within = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1];
        println!(
            "From publishing to a vote took {:.2} s at the median, and {:.2} s for nine in ten. {}",
            within(50),
            within(90),
            match self.is_plain {
                true => "Swell was told nothing of the mempool.",
                false => "Compare --plain.",
            },
        );
        Ok(())
    }
}

/// The seconds that each block took to each validator that voted on it, shortest first.
fn delivery_times(entries: &[Entry]) -> Vec<f64> {
    let proposals = entries.iter().filter_map(|entry| match *entry {
        Entry::Proposed { view, unix_ms } => Some((view, unix_ms)),
        _ => None,
    });
    let proposed_at = BTreeMap::from_iter(proposals);
    let times = entries.iter().filter_map(|entry| match entry {
        Entry::Received { view, unix_ms } => unix_ms.checked_sub(*proposed_at.get(view)?),
        _ => None,
    });
    let mut times = Vec::from_iter(times.map(|ms| ms as f64 / 1e3));
    times.sort_by(f64::total_cmp);
    times
}
