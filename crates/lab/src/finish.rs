//! How every run ends, and all that `swell check` does: check the history, print the figures, and
//! write them beside it.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;

use crate::check::{self, Verdicts};
use crate::facts::Facts;
use crate::history::History;
use crate::report;
use crate::summary::{self, Summary};

/// Check a recorded run against each promise, and write its report again.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The directory that a run printed, or one that holds every machine's part of it.
    pub run_dir: PathBuf,
    /// What is printed.
    #[command(flatten)]
    pub shown: Shown,
}

/// What is printed of a run, beside its figures and a line for each promise.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Shown {
    /// List every check behind the promises, and not only those that failed.
    #[arg(long)]
    pub detail: bool,
    /// End with the summary as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

/// Runs `swell check`.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let history = History::load(&args.run_dir)?;
    history.run.plan.check_files()?;
    Ok(finish(&history, &args.run_dir, args.shown)?.exit_code())
}

/// What a run came to.
#[derive(Debug)]
pub struct Outcome {
    /// The verdict on each promise.
    pub verdicts: Verdicts,
    /// The figures.
    pub summary: Summary,
}

impl Outcome {
    /// Success only if the run reached its end and broke no promise.
    pub fn exit_code(&self) -> ExitCode {
        let passed = self.verdicts.complete && !self.verdicts.broken();
        if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

/// Checks a history, prints the result, and writes `summary.json`, `pairs.csv` and `report.html`
/// into `run_dir`.
pub fn finish(history: &History, run_dir: &Path, shown: Shown) -> anyhow::Result<Outcome> {
    let facts = Facts::of(history);
    let verdicts = check::judge(&facts);
    let summary = Summary::from_facts(&facts, &verdicts);

    let mut out = io::stdout().lock();
    writeln!(out, "\n{summary}\n{}", verdicts.by_promise(shown.detail))?;
    let write = || {
        fs::create_dir_all(run_dir)?;
        fs::write(run_dir.join("summary.json"), serde_json::to_vec_pretty(&summary)?)?;
        let pairs = File::create(run_dir.join("pairs.csv"))?;
        summary::write_pairs(&facts, &mut BufWriter::new(pairs))?;
        fs::write(run_dir.join("report.html"), report::render(&facts, &verdicts, &summary)?)?;
        anyhow::Ok(())
    };
    write().with_context(|| format!("cannot write the results into {}", run_dir.display()))?;

    writeln!(out, "{}. Report: {}", verdicts.conclusion(), run_dir.join("report.html").display())?;
    if shown.json {
        writeln!(out, "{}", serde_json::to_string(&summary)?)?;
    }
    Ok(Outcome { verdicts, summary })
}
