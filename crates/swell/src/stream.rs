//! `swell read`, and the source of `swell publish --stream`.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use swell_node::{PublicKey, PublishError, Slot, StreamEnd};

use crate::client::{CUT_SHORT, Client, Reply, Target, refusal};
use crate::get::{INVALID, MISSING};

/// A block that is read while it is sent.
pub struct Source {
    input: Box<dyn Read>,
    read_bytes: u64,
    max_bytes: u64,
    /// Why the input was given up, which says more than the broken request.
    failure: Option<anyhow::Error>,
}

impl Source {
    pub fn open(path: &Path, max_bytes: u64) -> io::Result<Self> {
        // Standard input may be a socket, which cannot be opened by its name.
        let input: Box<dyn Read> =
            if path == "/dev/stdin" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
        Ok(Self { input, read_bytes: 0, max_bytes, failure: None })
    }

    /// Sends the block. A refusal may be tried again only if nothing has been read, so any other is an error.
    pub fn post(&mut self, client: &Client, path: &str) -> Result<Reply> {
        match (client.post_from(path, self), self.failure.take()) {
            (_, Some(failure)) => Err(failure.context("the stream is abandoned")),
            (Ok(Err(problem)), None) if self.read_bytes > 0 => Err(refusal(problem)),
            (reply, None) => reply,
        }
    }
}

impl Read for Source {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.input.read(buffer);
        self.read_bytes += *read.as_ref().unwrap_or(&0) as u64;
        let (bytes, max) = (self.read_bytes, self.max_bytes);
        self.failure = Some(match read {
            Ok(count) if bytes <= max => return Ok(count),
            Ok(_) => anyhow!(PublishError::TooLarge { bytes, max }),
            Err(error) => anyhow!(error).context("cannot read the block"),
        });
        Err(io::ErrorKind::InvalidInput.into())
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "Writes the block to standard output, and then its root to standard error. \
    Exits with 3 if the block is abandoned, missing or expired, and with 4 if it is invalid. \
    What it has written is then no block."
)]
pub struct Args {
    /// The block's slot, which may be yet to begin
    slot: Slot,
    /// Its proposer's key, if the slot has several
    #[arg(long, value_name = "KEY")]
    proposer: Option<PublicKey>,
    /// How long to wait for each slice
    #[arg(long, default_value_t = 60_000, value_name = "MS")]
    timeout_ms: u64,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { slot, timeout_ms, .. } = args;
    let mut out = io::stdout().lock();
    ensure!(!out.is_terminal(), "a block is not for a terminal; send it to a pipe or a file");
    let client = Client::new(args.target, Duration::from_millis(timeout_ms))?;
    let proposer = args.proposer.map(|key| format!("&proposer={key}")).unwrap_or_default();
    let mut answer =
        client.open(&format!("/v1/slots/{slot}/stream?timeout_ms={timeout_ms}{proposer}"))?;
    loop {
        let mut length = [0; 4];
        answer.read_exact(&mut length).context(CUT_SHORT)?;
        let length = u32::from_be_bytes(length).into();
        if length == 0 {
            break;
        }
        let mut slice = Vec::new();
        answer.by_ref().take(length).read_to_end(&mut slice).context(CUT_SHORT)?;
        ensure!(slice.len() as u64 == length, CUT_SHORT);
        out.write_all(&slice)?;
        out.flush()?;
    }
    let end: serde_json::Value = serde_json::from_reader(answer).context(CUT_SHORT)?;
    let (code, words) = match serde_json::from_value(end.clone()).context(CUT_SHORT)? {
        StreamEnd::Available { root, .. } => (0, root.to_string()),
        StreamEnd::Invalid { root } => (INVALID, format!("invalid: no block has the root {root}")),
        StreamEnd::Abandoned { reason } => (MISSING, format!("abandoned: {reason}")),
        StreamEnd::Missing => (
            MISSING,
            "missing: the block has not arrived at this node; ask again later, or ask another"
                .into(),
        ),
        StreamEnd::Timeout => {
            let advice = end["message"].as_str().unwrap_or("check the slot, or wait longer");
            bail!("nothing came for {timeout_ms} ms; {advice}")
        }
        StreamEnd::Expired => (MISSING, "expired: the slot is past retention".into()),
    };
    note!("{words}");
    Ok(code.into())
}
