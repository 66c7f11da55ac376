//! A history on disk: `run.json`, and one `history-N.jsonl` for each machine.
//!
//! Every machine writes the same `run.json` and its own part, so merging is no more than putting
//! the files in one directory. Reading also looks in subdirectories, so that directories copied
//! whole from several machines can simply sit side by side.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use super::{Event, History, Record, Run};

const RUN_FILE: &str = "run.json";
/// Deep enough for `RUN_DIR/MACHINE/OUTPUT/run.json`.
const SEARCH_DEPTH: usize = 3;
/// No correction of a machine's clock is this large by the end of a run.
const MAX_CORRECTION_S: f64 = 1.0;

/// Why a run directory could not be written or read.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct Error {
    path: PathBuf,
    problem: String,
}

impl Error {
    pub(crate) fn at(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Writes one machine's part of a history.
#[derive(Debug)]
pub struct Recorder {
    path: PathBuf,
    file: BufWriter<File>,
}

impl Recorder {
    /// Creates the directory if need be, and starts part number `part` in it.
    pub fn create(dir: &Path, run: &Run, part: usize) -> Result<Self, Error> {
        let path = dir.join(part_name(part));
        let create = || {
            fs::create_dir_all(dir)?;
            // Machines that share a directory must never see half of this file.
            let draft = dir.join(format!("{RUN_FILE}.{part}"));
            fs::write(&draft, serde_json::to_vec(run)?)?;
            fs::rename(draft, dir.join(RUN_FILE))?;
            File::create(&path)
        };
        let file = create().map_err(|error| Error::at(dir, error))?;
        Ok(Self { path, file: BufWriter::new(file) })
    }

    /// Appends a record. Records need not come in order of time.
    pub fn record(&mut self, record: &Record) -> Result<(), Error> {
        let written = serde_json::to_writer(&mut self.file, record).map_err(io::Error::from);
        written.and_then(|()| self.file.write_all(b"\n")).map_err(|e| Error::at(&self.path, e))
    }

    /// Writes out what is buffered.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.file.flush().map_err(|error| Error::at(&self.path, error))
    }
}

impl History {
    /// Writes the whole history as part 0 of a run directory.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let mut recorder = Recorder::create(dir, &self.run, 0)?;
        self.records.iter().try_for_each(|record| recorder.record(record))?;
        recorder.flush()
    }

    /// Reads a run directory, and merges its parts.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let mut dirs = Vec::new();
        find_runs(dir, SEARCH_DEPTH, &mut dirs).map_err(|error| Error::at(dir, error))?;
        let Some(first) = dirs.first() else {
            return Err(Error::at(dir, "has no run.json; give the directory that a run printed"));
        };
        let run = read_run(first)?;
        let mut parts = BTreeMap::new();
        for dir in &dirs {
            if dir != first && read_run(dir)? != run {
                let problem = format!("is not of the same run as {}", first.display());
                return Err(Error::at(dir, problem));
            }
            let paths = (0..run.parts).map(|part| (part, dir.join(part_name(part))));
            parts.extend(paths.filter(|(_, path)| path.exists()));
        }
        let mut records = Vec::new();
        for part in 0..run.parts {
            let Some(path) = parts.get(&part) else {
                let problem = format!("lacks {}; copy it from that machine", part_name(part));
                return Err(Error::at(dir, problem));
            };
            read_part(path, &run, &mut records)?;
        }
        Ok(Self::new(run, records))
    }
}

fn part_name(part: usize) -> String {
    format!("history-{part}.jsonl")
}

fn find_runs(dir: &Path, depth: usize, found: &mut Vec<PathBuf>) -> io::Result<()> {
    if dir.join(RUN_FILE).exists() {
        found.push(dir.to_owned());
    } else if depth > 0 {
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.is_dir() {
                find_runs(&path, depth - 1, found)?;
            }
        }
    }
    Ok(())
}

fn read_run(dir: &Path) -> Result<Run, Error> {
    let path = dir.join(RUN_FILE);
    let bytes = fs::read(&path).map_err(|error| Error::at(&path, error))?;
    serde_json::from_slice(&bytes).map_err(|error| Error::at(&path, error))
}

fn read_part(path: &Path, run: &Run, records: &mut Vec<Record>) -> Result<(), Error> {
    let file = File::open(path).map_err(|error| Error::at(path, error))?;
    let mut lines = BufReader::new(file).lines().enumerate().peekable();
    let end_s = run.plan.end.as_secs_f64();
    while let Some((index, line)) = lines.next() {
        let bad = |problem: String| Error::at(path, format!("line {}: {problem}", index + 1));
        match serde_json::from_str::<Record>(&line.map_err(|error| bad(error.to_string()))?) {
            // Nothing is demanded of the time after the first `End`, so this one would excuse the run.
            Ok(Record { t_s, event: Event::End, .. }) if t_s < end_s - MAX_CORRECTION_S => {
                return Err(bad(format!(
                    "ends at {t_s:.1} s of a run of {end_s:.1} s, so this machine's clock went back; \
                     run it again"
                )));
            }
            Ok(record) if record.fits(run) => records.push(record),
            Ok(_) => return Err(bad("names a validator or block that is not in the plan".into())),
            // A harness that was killed leaves half a line, and no `End` record.
            Err(error) if error.is_eof() && lines.peek().is_none() => {}
            Err(error) => return Err(bad(error.to_string())),
        }
    }
    Ok(())
}

impl Record {
    fn fits(&self, run: &Run) -> bool {
        use super::Event::*;
        match self.event {
            Host { .. } | Packets { .. } | End => self.node < run.parts,
            PubStart { block }
            | PubRoot { block, .. }
            | PubDone { block, .. }
            | PubRefused { block }
            | Traffic { block, .. }
            | ProposerUpkeep { block, .. }
            | ProposerBytes { block, .. } => {
                block < run.plan.blocks.len() && self.node < run.plan.validators.len()
            }
            _ => self.node < run.plan.validators.len(),
        }
    }
}
