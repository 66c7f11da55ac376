//! `swell certificate`: any block's certificate, gathered by a running node.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use swell_codec::Root;
use swell_node::PublicKey;

use crate::client::{Client, Target, refusal};

#[derive(clap::Args)]
pub struct Args {
    /// The block's root, as `swell publish` printed it
    root: Root,
    /// Where to write it, for `swell verify certificate`
    #[arg(long, short, value_name = "FILE")]
    out: PathBuf,
    /// Wait for over two thirds of the stake, and not only for a third
    #[arg(long)]
    two_thirds: bool,
    /// Write the binary format, and not JSON
    #[arg(long)]
    binary: bool,
    /// The block's slot [default: the root's latest]
    #[arg(long)]
    slot: Option<u64>,
    /// Its proposer's key, if several have published this root in that slot
    #[arg(long, value_name = "KEY", requires = "slot")]
    proposer: Option<PublicKey>,
    /// How long to wait for it
    #[arg(long, default_value_t = 12_000, value_name = "MS")]
    timeout_ms: u64,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { root, out, timeout_ms, .. } = args;
    let options = [
        Some(format!("timeout_ms={timeout_ms}")),
        args.two_thirds.then(|| "threshold=two_thirds".into()),
        args.binary.then(|| "format=binary".into()),
        args.slot.map(|slot| format!("slot={slot}")),
        args.proposer.map(|key| format!("proposer={key}")),
    ];
    let query = Vec::from_iter(options.into_iter().flatten()).join("&");
    let client = Client::new(args.target, Duration::from_millis(timeout_ms))?;
    let certificate =
        client.get(&format!("/v1/blocks/{root}/certificate?{query}"))?.map_err(refusal)?;
    crate::output::write(&out, &certificate)
        .with_context(|| format!("cannot write {}; choose another --out", out.display()))?;
    Ok(ExitCode::SUCCESS)
}
