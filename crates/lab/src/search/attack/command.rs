//! `swell attack`. Each run is a process of its own, so that one which aborts is a find.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::log::Log;
use super::{Arena, Find, Outcome, Search, Trial};
use crate::plan::{Overrides, Plan};
use crate::scenario::Scenario;

/// So many of the best strategies of each earlier build are tried again.
const INHERITED: usize = 8;
/// Progress is printed this often.
const PROGRESS: Duration = Duration::from_secs(60);

/// Searches for the attack that delays a network's blocks most
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The network to attack. Its own attackers, if it has any, are the first strategy to be tried
    scenario: PathBuf,
    /// The attackers' greatest share of the keys and of the stake
    #[arg(long, default_value = "1/3", value_parser = parse_share)]
    share: f64,
    /// Their greatest share of the keys, if that is different
    #[arg(long, value_parser = parse_share)]
    keys: Option<f64>,
    /// How long to search. With 0, it only reports on the runs in --out
    #[arg(long, default_value_t = 10.0)]
    minutes: f64,
    /// How many blocks each run has
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    blocks: u16,
    /// Also start from the attackers of these scenarios
    #[arg(long, num_args = 1.., value_name = "SCENARIO")]
    from: Vec<PathBuf>,
    /// Never use these, such as fills-lanes, turns, withhold or lie:queue-ms
    #[arg(long, value_delimiter = ',', value_name = "NAME")]
    without: Vec<String>,
    /// How many different finds to write
    #[arg(long, default_value_t = 3)]
    finds: usize,
    /// On how many fresh seeds each of them is tested
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// How many runs to make at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Where to keep every run, and the finds. A search goes on from the runs that are there
    /// [default: runs/NAME-attack]
    #[arg(long)]
    out: Option<PathBuf>,
}

fn parse_share(text: &str) -> Result<f64, String> {
    let (part, whole) = text.split_once('/').unwrap_or((text, "1"));
    let share = part.parse().ok().zip(whole.parse().ok()).map(|(a, b): (f64, f64)| a / b);
    share.ok_or_else(|| "write a share such as 0.1 or 1/3".into())
}

/// The `swell attack` command. It fails if a find breaks a promise.
pub fn run(args: Args) -> Result<ExitCode> {
    let scenario = Scenario::load(&args.scenario)?;
    let keys = args.keys.unwrap_or(args.share);
    let arena = Arena::new(&scenario, args.blocks.into(), keys, args.share)?.without(args.without);
    let out = args.out.unwrap_or_else(|| format!("runs/{}-attack", scenario.name).into());
    let threads = args.threads.unwrap_or_else(rayon::current_num_threads).max(1);
    let session = Session::open(arena.clone(), &out)?;
    let others: Result<Vec<_>, _> = args.from.iter().map(|path| Scenario::load(path)).collect();
    for strategy in [scenario].iter().chain(&others?).filter_map(|other| arena.adapt(other)) {
        session.search.suggest(&strategy);
    }

    let span = Duration::try_from_secs_f64(60.0 * args.minutes).context("--minutes")?;
    let end = Instant::now() + span;
    on_threads(threads, || {
        while Instant::now() < end {
            session.note(&session.search.step(|scenario| session.simulate(scenario)))?;
        }
        Ok(())
    })?;

    let leaders = session.search.leaders(args.finds);
    let untried = leaders.iter().flat_map(|strategy| {
        session.search.untried(strategy, args.seeds).into_iter().map(move |seed| (strategy, seed))
    });
    let untried = Mutex::new(Vec::from_iter(untried));
    on_threads(threads, || {
        let next = || untried.lock().expect("nothing panics under this lock").pop();
        while let Some((strategy, seed)) = next() {
            let simulate = |scenario: &Scenario| session.simulate(scenario);
            session.note(&session.search.try_out(strategy.clone(), seed, simulate))?;
        }
        Ok(())
    })?;

    let mut finds: Vec<_> = leaders.iter().map(|strategy| session.search.find(strategy)).collect();
    finds.sort_by(|a, b| b.harm_s().total_cmp(&a.harm_s()));
    println!("\nThe worst finds, each on fresh seeds (simulated):");
    for (rank, find) in (1..).zip(&finds) {
        write_find(&arena, find, &out.join(format!("find-{rank}.toml")))?;
    }
    let mut runs = finds.iter().flat_map(|find| &find.runs);
    let is_broken = runs.any(|(_, run)| !run.broken.is_empty())
        || !session.books.lock().expect("nothing panics under this lock").broken.is_empty();
    Ok(if is_broken { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

fn on_threads(count: usize, work: impl Fn() -> Result<()> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|_| scope.spawn(&work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}

/// Writes a find as a scenario, with the seed on which it did the most harm.
fn write_find(arena: &Arena, find: &Find, path: &Path) -> Result<()> {
    let runs = find.runs.iter();
    let (seed, worst) =
        runs.clone().max_by(|a, b| a.1.worst_s().total_cmp(&b.1.worst_s())).context("no run")?;
    let mut blocks: Vec<_> = runs.clone().flat_map(|(_, run)| run.blocks_s.clone()).collect();
    blocks.sort_by(f64::total_cmp);
    let names = Vec::from_iter(find.strategy.names()).join(", ");
    let lost: u64 = runs.clone().map(|(_, run)| run.lost).sum();
    let broken: BTreeSet<_> = runs.flat_map(|(_, run)| &run.broken).collect();
    println!("\n{}: {} keys; {names}", path.display(), find.strategy.keys());
    println!(
        "  {} blocks of {} seeds: median {:.2} s, worst {:.2} s (seed {seed}), {lost} lost; broken: {broken:?}",
        blocks.len(),
        find.runs.len(),
        blocks.get(blocks.len() / 2).unwrap_or(&f64::NAN),
        worst.worst_s(),
    );
    let description = format!("Found by the search for attacks: {names}.");
    let scenario =
        Scenario { name: String::new(), description, ..arena.scenario(&find.strategy, *seed) };
    Ok(std::fs::write(path, scenario.to_toml())?)
}

/// One process's part in a search.
struct Session {
    search: Search,
    out: PathBuf,
    /// Holds a copy of this program, which may be rebuilt while the search runs.
    scratch: tempfile::TempDir,
    books: Mutex<Books>,
}

struct Books {
    log: Log,
    runs: u64,
    printed_at: Instant,
    /// The promises that have been broken, other than by lateness.
    broken: BTreeSet<String>,
}

impl Session {
    fn open(arena: Arena, out: &Path) -> Result<Self> {
        let process = RandomState::new().hash_one(std::process::id());
        let program = std::env::current_exe()?;
        let mut hasher = blake3::Hasher::new();
        hasher.update(&std::fs::read(&program)?).update(&serde_json::to_vec(&arena)?);
        let log = Log::open(out, hasher.finalize().to_hex()[..12].into(), process);
        let mut log = log.with_context(|| format!("cannot write to {}", out.display()))?;
        let scratch = tempfile::tempdir_in(out)?;
        std::fs::copy(program, scratch.path().join("swell"))?;

        let mut searches = BTreeMap::new();
        let (news, mut runs) = (log.news()?, 0);
        for (tag, trial) in news {
            runs += u64::from(tag == log.tag);
            searches
                .entry(tag)
                .or_insert_with(|| Search::new(arena.clone(), process))
                .record(trial);
        }
        let search = searches.remove(&log.tag).unwrap_or_else(|| Search::new(arena, process));
        searches.values().flat_map(|old| old.leaders(INHERITED)).for_each(|s| search.suggest(&s));
        println!("{} has {runs} runs of this program and network", out.display());
        let books = Books { log, runs, printed_at: Instant::now(), broken: BTreeSet::new() };
        Ok(Self { search, out: out.into(), scratch, books: Mutex::new(books) })
    }

    fn simulate(&self, scenario: &Scenario) -> Outcome {
        // For example, no attacker may be left to take a turn.
        if Plan::resolve(scenario, Overrides::default()).is_err() {
            return Outcome::default();
        }
        self.run_program(scenario).unwrap_or_else(|error| {
            eprintln!("a run failed: {error:#}");
            Outcome { broken: vec!["Up".into()], ..Outcome::default() }
        })
    }

    fn run_program(&self, scenario: &Scenario) -> Result<Outcome> {
        let folder = tempfile::tempdir_in(self.scratch.path())?;
        let file = folder.path().join("scenario.toml");
        std::fs::write(&file, scenario.to_toml())?;
        let mut command = Command::new(self.scratch.path().join("swell"));
        command.arg("sim").arg(file).arg("--json").arg("--out").arg(folder.path().join("run"));
        let done = command.env("RAYON_NUM_THREADS", "1").output()?;
        let last = done.stdout.trim_ascii_end().rsplit(|&byte| byte == b'\n').next();
        let summary = serde_json::from_slice(last.unwrap_or_default());
        let said = || format!("{}: {}", done.status, String::from_utf8_lossy(&done.stderr));
        Ok(Outcome::of(&summary.with_context(said)?))
    }

    /// Logs a run of this process, and takes in those of others.
    fn note(&self, own: &Trial) -> Result<()> {
        let books = &mut *self.books.lock().expect("nothing panics under this lock");
        books.log.append(own)?;
        books.runs += 1;
        for (_, trial) in books.log.news()?.into_iter().filter(|(tag, _)| *tag == books.log.tag) {
            books.runs += 1;
            self.search.with_race(|race, _| race.hear(trial));
        }
        // Such a run matters however little it delays, so it does not have to win the race.
        for id in own.outcome.broken.iter().filter(|id| !is_lateness(id)) {
            if books.broken.insert(id.clone()) {
                let path = self.out.join(format!("broke-{id}.toml"));
                std::fs::write(
                    &path,
                    self.search.arena.scenario(&own.strategy, own.seed).to_toml(),
                )?;
                println!("{id} was BROKEN: {}", path.display());
            }
        }
        if books.printed_at.elapsed() >= PROGRESS {
            books.printed_at = Instant::now();
            self.search.with_race(|race, _| {
                let Some(leader) = race.leaders().next() else { return };
                let harms: Vec<_> = leader.outcomes.values().map(Outcome::harm_s).collect();
                let (runs, seeds) = (books.runs, harms.len());
                let harm_s = harms.iter().sum::<f64>() / seeds as f64;
                let names = Vec::from_iter(leader.strategy.names()).join(", ");
                println!("{runs} runs; the leader has {harm_s:.2} s over {seeds} seeds: {names}");
            });
        }
        Ok(())
    }
}

/// Whether a block that is merely late breaks this promise.
fn is_lateness(id: &str) -> bool {
    ["P2a", "P2e", "P5c"].contains(&id)
}
