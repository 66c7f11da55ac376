//! Lends a scenario's kernel links to other programs, so that they can be compared with Swell.
//!
//! The links are built by the code behind `swell testnet --links kernel`, from the same plan. The
//! first line printed gives the plan, each host's address and namespace, and the hub's namespace.
//! Each line of input is then answered with every host's wire bytes so far, sent and received.
//! The line `"delay"` is answered instead with how well the delays were kept since it last was.
//! The links go when the input ends and nothing runs in them any more.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use serde_json::json;

use super::kernel::{Fabric, address};
use crate::plan::{Overrides, Plan};
use crate::scenario::Scenario;

/// Build a scenario's kernel links, without validators, and hold them until the input ends.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The scenario. Its caps, delays and loss apply; its events do not.
    pub scenario: PathBuf,
    /// Plan this many blocks, not the scenario's number.
    #[arg(long, value_name = "N")]
    pub blocks: Option<usize>,
    /// Use this seed, not the scenario's.
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// Divide the rates by this, and multiply the delays.
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub stretch: f64,
}

/// Runs `swell lend-links`.
pub fn run(args: Args) -> Result<ExitCode> {
    ensure!((1.0..=100.0).contains(&args.stretch), "--stretch must be from 1 to 100");
    let overrides = Overrides { seed: args.seed, blocks: args.blocks };
    let plan = Plan::resolve(&Scenario::load(&args.scenario)?, overrides)?;
    let fabric = Fabric::build(&plan, args.stretch)?;
    let addresses: Vec<_> = (0..plan.validators.len()).map(address).collect();
    let namespaces = fabric.namespaces();
    let hub = fabric.hub();
    let lent = json!({ "plan": plan, "stretch": args.stretch, "addresses": addresses, "namespaces": namespaces, "hub": hub });
    println!("{lent}");
    for line in std::io::stdin().lines() {
        let answer = match line?.as_str() {
            r#""delay""# => json!(fabric.take_delay_report()),
            _ => json!(fabric.traffic()?),
        };
        println!("{answer}");
    }
    Ok(ExitCode::SUCCESS)
}
