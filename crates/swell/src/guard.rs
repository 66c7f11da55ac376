//! `swell guard init`, which binds a key to its etcd, and `swell promote`, which makes a spare active.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use swell_node::status::SigningStatus;
use swell_node::{Builder, GuardInit, GuardSetting, Slot};
use ureq::http::Method;

use crate::client::{Client, Target, refusal};
use crate::run::Settings;

/// A spare waits a few seconds for its twin's silence.
const PROMOTION_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Bind a validator's key to its etcd, by a new id there and beside the key
    #[command(
        after_help = "Run it once for a key, on one host, and copy the id file to the key's other hosts. Run it \
                      again after etcd is restored from a backup, before any node reaches etcd."
    )]
    Init {
        /// The etcd, as for --guard [default: the config's]
        #[arg(value_name = "ETCD")]
        etcd: Option<GuardSetting>,
        /// The first slot that the key may sign. It must be above every slot that the key may have signed [default: above
        /// the slot that the clock or the data directory shows]
        #[arg(long, value_name = "SLOT")]
        floor: Option<Slot>,
        #[command(flatten)]
        settings: Settings,
    },
}

#[derive(clap::Args)]
#[command(
    after_help = "Be sure that the key's active node has ended for good. This one signs once its peers have granted it \
                  the key, which takes up to 22 s; `swell status --wait-ready 30` waits for that."
)]
pub struct Promote {
    #[command(flatten)]
    target: Target,
}

pub fn run(Args::Init { etcd, floor, settings }: Args) -> Result<ExitCode> {
    let mut config = settings.load()?;
    config.guard = etcd.or(config.guard);
    ensure!(config.upstreams.is_empty(), "a follower signs no block, and needs no guard");
    let GuardInit { id_file, floor, has_replaced } =
        Builder::from_config(&config)?.init_guard(floor)?;
    say!("The key is bound to its guard, and may sign from slot {floor} on.")?;
    say!("Copy {} to every host that has this key.", id_file.display())?;
    if has_replaced {
        say!("It replaces an earlier id, and nodes sign nothing until they have the new file.")?;
    }
    let guard = config.guard.unwrap_or_default();
    say!("Its nodes now start only with guard = \"{guard}\". Restart any that runs without it.")?;
    Ok(ExitCode::SUCCESS)
}

pub fn promote(Promote { target }: Promote) -> Result<ExitCode> {
    let client = Client::new(target, Duration::ZERO)?;
    let reply = client.ask_within(Method::POST, "/v1/promote", PROMOTION_PATIENCE)?;
    let _: SigningStatus = serde_json::from_slice(&reply.map_err(refusal)?)
        .context("cannot read the validator's answer; use the release of swell that it runs")?;
    say!("this node is the key's active one, and signs once its peers have granted it the key")?;
    Ok(ExitCode::SUCCESS)
}
