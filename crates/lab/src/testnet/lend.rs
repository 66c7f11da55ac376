//! Lends a scenario's kernel links to other programs, so that they can be compared with Swell.
//!
//! The links are built by the code behind `swell testnet --links kernel`, from the same plan. The
//! first line printed gives the plan, each host's address and namespace, and the hub's namespace.
//! Each line of input is then answered with every host's wire bytes so far, sent and received.
//! The links go when the input ends and nothing runs in them any more.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;

use super::kernel::{Fabric, address};
use crate::plan::{Overrides, Plan};
use crate::scenario::Scenario;

/// Build a scenario's kernel links, without validators, and hold them until the input ends.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario. Its caps and loss apply; its delays and events do not.
    pub scenario: PathBuf,
    /// Plan this many blocks, not the scenario's number.
    #[arg(long, value_name = "N")]
    pub blocks: Option<usize>,
    /// Use this seed, not the scenario's.
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
}

/// Runs `swell lend-links`.
pub fn run(args: Args) -> Result<ExitCode> {
    let overrides = Overrides { seed: args.seed, blocks: args.blocks };
    let plan = Plan::resolve(&Scenario::load(&args.scenario)?, overrides)?;
    let fabric = Fabric::build(&plan, 1.0)?;
    let addresses: Vec<_> = (0..plan.validators.len()).map(address).collect();
    let namespaces = fabric.namespaces();
    let hub = fabric.hub();
    let lent =
        json!({ "plan": plan, "addresses": addresses, "namespaces": namespaces, "hub": hub });
    println!("{lent}");
    for line in std::io::stdin().lines() {
        line?;
        println!("{}", json!(fabric.traffic()?));
    }
    Ok(ExitCode::SUCCESS)
}
