//! `swell get`: a block's bytes, or the evidence against it.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use swell_codec::{Evidence, Root};

use crate::client::{Client, Target, refusal};

pub const MISSING: u8 = 3;
pub const INVALID: u8 = 4;

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 3 if the block is missing or has expired, and with 4 if it is invalid. \
                  With --evidence, 3 means that the node has none. \
                  A node that is busy or catching up cannot say: the status is then 1, so ask again."
)]
pub struct Args {
    /// The block's root, as `swell publish` printed it
    root: Root,
    /// Where to write it [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The block's slot, or a later one. Without it, a block that is past retention is missing and not expired
    #[arg(long)]
    slot: Option<u64>,
    /// How long to wait for it
    #[arg(long, default_value_t = 12_000, value_name = "MS")]
    timeout_ms: u64,
    /// Get the evidence that the root is invalid, for `swell verify evidence`
    #[arg(long)]
    evidence: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { root, timeout_ms, .. } = args;
    let client = Client::new(args.target, Duration::from_millis(timeout_ms))?;
    let part = if args.evidence { "/evidence" } else { "" };
    let slot = args.slot.map(|slot| format!("&slot={slot}")).unwrap_or_default();
    let bytes = match client
        .get_block(&format!("/v1/blocks/{root}{part}?timeout_ms={timeout_ms}{slot}"))?
    {
        Ok(bytes) => bytes,
        Err(problem) => {
            let code = match problem.error.as_str() {
                "missing" | "expired" => MISSING,
                "invalid" => INVALID,
                _ => return Err(refusal(problem)),
            };
            note!("{}: {}", problem.error, problem.message);
            return Ok(code.into());
        }
    };
    let commitment = match args.evidence {
        true => Evidence::verify(bytes.clone()).ok().map(|evidence| evidence.commitment()),
        false => swell_codec::encode(bytes.clone()).ok().map(|encoded| encoded.commitment()),
    };
    ensure!(
        commitment.is_some_and(|it| it.root() == root),
        "the answer is not of that root, so what gave it is not Swell; check the port"
    );
    match args.out {
        Some(path) => crate::output::write(&path, &bytes)
            .with_context(|| format!("cannot write {}; choose another --out", path.display()))?,
        None if std::io::stdout().is_terminal() && !is_short_text(&bytes) => {
            bail!("the block has {} bytes, not for a terminal; give --out FILE", bytes.len())
        }
        None => {
            // At exit the rest of the buffer would be written too, but its error would be lost.
            let mut out = std::io::stdout().lock();
            out.write_all(&bytes).and_then(|()| out.flush())?
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// A block is somebody else's bytes, and must not be able to drive the terminal.
fn is_short_text(bytes: &[u8]) -> bool {
    let is_plain = |text: &str| text.chars().all(|c| !c.is_control() || c == '\n' || c == '\t');
    bytes.len() <= 64 << 10 && std::str::from_utf8(bytes).is_ok_and(is_plain)
}
