//! The search over seeds: each draws a small network, its blocks and its faults, runs them in the
//! simulator with nothing stood in for but QUIC, and checks every promise.
//!
//! A seed that fails can be written out as an ordinary scenario, for `swell sim` to replay. The search
//! for attacks, which looks for slowness, is in [`attack`].

pub mod attack;
mod chain;
mod custody;
mod draw;
mod followers;
mod items;
mod links;
mod parts;
mod queries;
mod scarce;

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use crate::check::{Status, Verdicts, check};
use crate::plan::{Overrides, Plan};
use crate::sim::Simulation;
pub use draw::scenario;

thread_local! {
    /// The seed that this thread is running, so that a panic can name it.
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs many small random scenarios in virtual time, and checks every promise in each
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The seeds to try, as FIRST..END, without END. From 1000000 on, networks are larger. From
    /// 2000000 on they are small again, and all have epochs, lagging members or odd clients. From
    /// 4000000 on, their links are of every kind instead. From 5000000 on, blocks are made of items.
    /// From 6000000 on, rates are misjudged. From 7000000 on, there are followers. The million
    /// from 8000000 on have 70 to 160 validators, and a block that only one is left with. The
    /// million from 10000000 on have supplies, drains and replaced disks. Add 100000000 to any seed,
    /// and its clients also ask for blocks, headers, lists, ends of streams and certificates at random
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Print this seed's scenario, for `swell sim`, and run nothing
    #[arg(long, value_name = "SEED")]
    dump: Option<u64>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let bounds = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    bounds.ok_or_else(|| "write the seeds as two numbers, such as 0..1000".into())
}

/// The `swell search` command.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(seed) = args.dump {
        print!("{}", toml::to_string(&scenario(seed))?);
        return Ok(ExitCode::SUCCESS);
    }
    let usual_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let Some(seed) = RUNNING.get() else { return usual_hook(panic) };
        eprintln!("seed {seed} {}", panic.to_string().replace('\n', " "));
        if cfg!(panic = "abort") {
            eprintln!("This build stops at a panic. A build without --release goes on.");
        }
    }));
    let started = Instant::now();
    let threads = args.threads.unwrap_or_else(rayon::current_num_threads);
    let findings = search(args.seeds, threads, |seed, verdicts| {
        for broken in verdicts.predicates.iter().filter(|v| v.status() == Status::Broken) {
            let example = broken.examples.first().map_or("", String::as_str);
            println!("seed {seed}: {} broken, {}: {example}", broken.id, broken.tally());
        }
    });
    println!("\n{} seeds in {:.0} s", findings.ran, started.elapsed().as_secs_f64());
    for (id, seeds) in &findings.exercised {
        println!("  {id:<4} was put to the test by {seeds}");
    }
    let Some(seed) = findings.failed.first() else {
        println!("No promise was broken.");
        return Ok(ExitCode::SUCCESS);
    };
    println!("{} seeds BROKE a promise. To replay the first:", findings.failed.len());
    println!("  swell search --dump {seed} > seed.toml && swell sim seed.toml --diagnose");
    Ok(ExitCode::FAILURE)
}

/// What a search came to.
#[derive(Debug, Default)]
pub struct Findings {
    /// How many seeds were run. The rest drew faults that left nobody to propose.
    pub ran: u64,
    /// The seeds that broke a promise, in order.
    pub failed: Vec<u64>,
    /// For each predicate, how many seeds put it to the test.
    pub exercised: BTreeMap<&'static str, u64>,
}

/// Runs these seeds, and shows `report` each one that fails. A seed that panics has broken "Up".
pub fn search(
    seeds: Range<u64>,
    threads: usize,
    report: impl Fn(u64, &Verdicts) + Sync,
) -> Findings {
    let try_seed = |seed| {
        let plan = Plan::resolve(&scenario(seed), Overrides::default()).ok()?;
        Some(check(&Simulation::new(plan).run()))
    };
    search_with(seeds, threads, try_seed, report)
}

fn search_with(
    seeds: Range<u64>,
    threads: usize,
    try_seed: impl Fn(u64) -> Option<Verdicts> + Sync,
    report: impl Fn(u64, &Verdicts) + Sync,
) -> Findings {
    let (next, findings) = (AtomicU64::new(seeds.start), Mutex::new(Findings::default()));
    let work = || {
        let claimed = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in claimed.take_while(|&seed| seed < seeds.end) {
            RUNNING.set(Some(seed));
            // Seeds share nothing, so a panic leaves nothing half done for the next.
            let tried = catch_unwind(AssertUnwindSafe(|| try_seed(seed)));
            let tried = tried.unwrap_or_else(|panic| Some(Verdicts::of_panic(message_of(&*panic))));
            let Some(verdicts) = tried else { continue };
            let mut findings = findings.lock().expect("nothing panics under this lock");
            findings.ran += 1;
            for verdict in &verdicts.predicates {
                *findings.exercised.entry(verdict.id).or_default() += u64::from(verdict.cases > 0);
            }
            if verdicts.broken() {
                findings.failed.push(seed);
                report(seed, &verdicts);
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads.max(1) {
            // A pool of one keeps each seed's coding on its own thread.
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build();
            scope.spawn(|| pool.expect("a thread can be started").install(work));
        }
    });
    let mut findings = findings.into_inner().expect("nothing panics under this lock");
    findings.failed.sort_unstable();
    findings
}

fn message_of(panic: &(dyn Any + Send)) -> String {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(panic.downcast_ref::<&str>().copied());
    format!("it panicked: {}", message.unwrap_or("no reason was given"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_fails_its_own_seed_and_no_other() {
        let try_seed = |seed| {
            assert!(seed != 1, "seed {seed} is unlucky");
            Some(Verdicts { complete: true, predicates: Vec::new() })
        };
        let report = |_, verdicts: &Verdicts| assert!(verdicts.to_string().contains("is unlucky"));
        let findings = search_with(0..3, 1, try_seed, report);
        assert_eq!(findings.ran, 3);
        assert_eq!(findings.failed, [1]);
    }
}
