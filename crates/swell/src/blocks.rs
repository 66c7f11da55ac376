//! `swell blocks`: the blocks of a slot that a running node has heard of.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use swell_node::{SlotBlock, SlotBlocks};

use crate::client::{Client, Target, refusal};

#[derive(clap::Args)]
#[command(
    after_help = "Prints a line for each block that this node has heard of: its root, its proposer and its length. \
    The other proposers are named on standard error. They may have blocks at other nodes."
)]
pub struct Args {
    /// The slot
    slot: u64,
    /// Print the validator's whole answer, with the slot's proposers and each block's state
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = Client::new(args.target, Duration::ZERO)?;
    let answer = client.get(&format!("/v1/slots/{}/blocks", args.slot))?.map_err(refusal)?;
    let list: SlotBlocks = serde_json::from_slice(&answer)
        .context("cannot read the validator's answer; use the release of swell that it runs")?;
    let out = &mut io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&list)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    for SlotBlock { root, proposer, block_bytes, equivocated, .. } in list.blocks {
        let mark = if equivocated { " equivocated" } else { "" };
        writeln!(out, "{root} {proposer} {block_bytes}{mark}")?;
    }
    list.unheard.iter().for_each(|proposer| note!("unheard: {proposer}"));
    match (list.knows_all_proposers, list.proposers.is_empty()) {
        (true, _) => {}
        (false, true) => note!("this node knows no proposer of the slot"),
        (false, false) => note!("the chain may name more proposers of the slot"),
    }
    Ok(ExitCode::SUCCESS)
}
