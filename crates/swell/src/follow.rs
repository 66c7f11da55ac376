//! `swell follow`: every block of a running node, in order. It goes on where it was if the connection breaks.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use swell_node::http::FeedLine;
use swell_node::http::model::Problem;
use swell_node::{Cursor, FeedBlock, FeedGap, FeedOutage};

use crate::client::{CUT_SHORT, Client, Target, refusal};

const BAD_CURSOR: u8 = 3;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Far longer than any line that has no block in it.
const MAX_LINE_BYTES: u64 = 64 << 10;

#[derive(clap::Args)]
#[command(
    after_help = "Prints a line for each block: its slot, proposer, root, length and cursor, and `late` if it is out of order. \
    Gaps are named on standard error. If the node restarts, this waits for it, and gives no block twice. \
    Exits with 3 if the cursor is too old, or is of another node or disk."
)]
pub struct Args {
    /// Leave out the blocks of earlier slots [default: the oldest that the node has]
    #[arg(long, value_name = "SLOT")]
    from_slot: Option<u64>,
    /// Go on after the block with this cursor
    #[arg(long, value_name = "CURSOR", value_parser = |text: &str| text.trim().parse::<Cursor>())]
    after: Option<Cursor>,
    /// Exit after the blocks that the node has now
    #[arg(long)]
    once: bool,
    /// Write each block to SLOT-ROOT in this folder, before its line is printed
    #[arg(long, short, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Print the node's lines as JSON, gaps too, without the blocks' bytes
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

/// Why one connection has ended.
enum Ending {
    Complete,
    Refused(Problem),
    Broken(anyhow::Error),
}

/// The reading of one feed, over any number of connections.
struct Reading {
    from_slot: Option<u64>,
    after: Option<Cursor>,
    is_following: bool,
    out: Option<PathBuf>,
    is_json: bool,
    /// How many connections have brought a first line.
    starts: u64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { from_slot, after, once, out, json: is_json, target } = args;
    let client = Client::new(target, Duration::ZERO)?;
    if let Some(folder) = &out {
        std::fs::create_dir_all(folder)
            .with_context(|| format!("cannot make {}; choose another --out", folder.display()))?;
    }
    let mut reading = Reading { from_slot, after, is_following: !once, out, is_json, starts: 0 };
    let mut noted_at = 0;
    loop {
        let error = match reading.connect(&client)? {
            Ending::Complete => return Ok(ExitCode::SUCCESS),
            Ending::Refused(problem) if problem.error.starts_with("cursor_") => {
                note!("{}: {}", problem.error, problem.message);
                return Ok(BAD_CURSOR.into());
            }
            Ending::Refused(problem)
                if matches!(&*problem.error, "unauthorized" | "left_set")
                    || (once && problem.error != "stopped") =>
            {
                return Err(refusal(problem));
            }
            Ending::Refused(problem) => refusal(problem),
            Ending::Broken(error) => error,
        };
        if reading.starts == 0 {
            return Err(error);
        } else if std::mem::replace(&mut noted_at, reading.starts) != reading.starts {
            note!("trying again: {error:#}");
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

impl Reading {
    /// Reads for as long as one connection lasts. An error is this command's own, such as a full disk.
    fn connect(&mut self, client: &Client) -> Result<Ending> {
        let form = if self.out.is_some() { "raw" } else { "none" };
        let (slot, follow) = (self.from_slot.unwrap_or(0), u8::from(self.is_following));
        let after = self.after.map(|cursor| format!("&after={cursor}")).unwrap_or_default();
        let path = format!("/v1/blocks?bytes={form}&from_slot={slot}&follow={follow}{after}");
        let mut answer = match client.try_open(&path) {
            Ok(Ok(answer)) => BufReader::new(answer),
            Ok(Err(problem)) => return Ok(Ending::Refused(problem)),
            Err(error) => return Ok(Ending::Broken(error)),
        };
        loop {
            let line = match self.receive(&mut answer) {
                Ok(FeedLine::Error(problem)) => return Ok(Ending::Refused(problem)),
                Ok(line) => line,
                Err(error) => return Ok(Ending::Broken(error)),
            };
            self.show(&line)?;
            match line {
                FeedLine::End { .. } => return Ok(Ending::Complete),
                FeedLine::Start { .. } => self.starts += 1,
                _ => {}
            }
            self.after = line.cursor();
        }
    }

    fn receive(&self, answer: &mut impl BufRead) -> Result<FeedLine> {
        let mut text = Vec::new();
        answer.take(MAX_LINE_BYTES).read_until(b'\n', &mut text).context(CUT_SHORT)?;
        ensure!(text.ends_with(b"\n"), CUT_SHORT);
        let mut line = serde_json::from_slice(&text).map_err(|_| {
            anyhow!("cannot read the node's feed; use the release of swell that it runs")
        })?;
        if let (FeedLine::Block(block), Some(_)) = (&mut line, &self.out) {
            let mut bytes =
                Vec::with_capacity(block.block_bytes.min(swell_codec::MAX_BLOCK_BYTES) as usize);
            answer.take(block.block_bytes).read_to_end(&mut bytes).context(CUT_SHORT)?;
            ensure!(bytes.len() as u64 == block.block_bytes, CUT_SHORT);
            block.bytes = bytes.into();
        }
        Ok(line)
    }

    fn show(&self, line: &FeedLine) -> Result<()> {
        if let (FeedLine::Block(block), Some(folder)) = (line, &self.out) {
            let path = folder.join(format!("{}-{}", block.slot, block.root));
            crate::output::write_whole(&path, &block.bytes).with_context(|| {
                format!("cannot write {}; choose another --out", path.display())
            })?;
        }
        let text = match line {
            FeedLine::Start { .. } if self.starts > 0 => return Ok(()),
            FeedLine::Idle { .. } => return Ok(()),
            _ if self.is_json => serde_json::to_string(line)?,
            FeedLine::Block(FeedBlock {
                slot, proposer, root, block_bytes, late, cursor, ..
            }) => {
                let mark = if *late { " late" } else { "" };
                format!("{slot} {proposer} {root} {block_bytes} {cursor}{mark}")
            }
            _ => {
                self.remark(line).inspect(|remark| note!("{remark}"));
                return Ok(());
            }
        };
        // One write, so that a kill leaves no half line.
        Ok(io::stdout().lock().write_all((text + "\n").as_bytes())?)
    }

    fn remark(&self, line: &FeedLine) -> Option<String> {
        match line {
            FeedLine::Start { oldest_slot, .. } if self.after.is_none() => {
                Some(format!("the oldest slot is {oldest_slot}"))
            }
            FeedLine::Gap(FeedGap { slot, root, reason, .. }) => {
                Some(format!("gap: the block {root} of slot {slot} is {reason:?}").to_lowercase())
            }
            FeedLine::Outage(FeedOutage { first_slot, last_slot, .. }) => {
                Some(format!("outage: the node may have missed slots {first_slot} to {last_slot}"))
            }
            _ => None,
        }
    }
}
