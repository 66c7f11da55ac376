//! `swell drain`: waiting until a validator's disk may be wiped.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use swell_node::DrainStatus;
use ureq::http::Method;

use crate::client::{Client, Reply, Target, refusal};

const PATH: &str = "/v1/drain";
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 once the disk may be wiped. At the timeout it exits with 1, and prints the \
                  roots that are not yet confirmed elsewhere. The validator goes on draining until --cancel, \
                  even after a restart."
)]
pub struct Args {
    /// How long to wait
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    timeout: u32,
    /// End the drain, so that the validator confirms blocks again
    #[arg(long, conflicts_with = "timeout")]
    cancel: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (client, began) = (Client::new(args.target, Duration::ZERO)?, Instant::now());
    let out = &mut io::stdout().lock();
    if args.cancel {
        status_of(client.delete(PATH)?)?;
        writeln!(out, "the validator is not draining; do not wipe its disk")?;
        return Ok(ExitCode::SUCCESS);
    }
    let left = || Duration::from_secs(args.timeout.into()).saturating_sub(began.elapsed());
    let mut status = status_of(client.ask_within(Method::POST, PATH, left())?)?;
    while !status.safe_to_wipe {
        ensure!(status.draining, "the drain has been cancelled; do not wipe the disk");
        if left().is_zero() {
            status.roots.iter().try_for_each(|root| writeln!(out, "{root}"))?;
            bail!(swell_node::Error::NotDrained(status.roots));
        }
        std::thread::sleep(POLL);
        status = status_of(client.ask_within(Method::GET, PATH, left())?)?;
    }
    writeln!(out, "safe to wipe: all that this validator has confirmed is confirmed elsewhere")?;
    Ok(ExitCode::SUCCESS)
}

fn status_of(reply: Reply) -> Result<DrainStatus> {
    serde_json::from_slice(&reply.map_err(refusal)?)
        .context("cannot read the validator's answer; use the release of swell that it runs")
}
