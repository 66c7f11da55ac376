//! `swell verify`: what a validator claims, checked with no network and no trust in it.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use swell_codec::{Evidence, Root};
use swell_node::RosterFile;
use swell_protocol::{Certificate, ChainId, Epoch, Header, Slot};

#[derive(clap::Subcommand)]
pub enum Args {
    /// That a block can be rebuilt without its proposer
    Certificate {
        /// From `swell publish --certificate`, or the API's answer to a publish
        file: PathBuf,
        /// The network's roster
        #[arg(long, env = "SWELL_ROSTER", value_name = "FILE")]
        roster: PathBuf,
    },
    /// That a root is the root of no block
    Evidence {
        /// From `swell get --evidence`
        file: PathBuf,
        /// Fail unless the evidence is against this root
        #[arg(long)]
        root: Option<Root>,
    },
    /// That a proposer signed two roots for one slot
    Equivocation {
        /// The data of an `equivocation` event
        file: PathBuf,
        /// The network's roster
        #[arg(long, env = "SWELL_ROSTER", value_name = "FILE")]
        roster: PathBuf,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args {
        Args::Certificate { file, roster } => {
            let certificate: Certificate = read_json(&file, "certificate")?;
            let Certificate { header, margin, receipts } = &certificate;
            let (chain, epoch) = network_at(&roster, header.slot)?;
            certificate.verify(&chain, &epoch)?;
            let (slot, root, signers) = (header.slot, header.id().root, receipts.len());
            let (signed, total) = (certificate.signed_stake(&epoch), epoch.total_stake());
            println!(
                "verified: {signers} validators can rebuild block {root} of slot {slot} \
                 without its proposer, even if {margin} of them fail; \
                 they hold {signed} of the {total} stake"
            );
        }
        Args::Evidence { file, root } => {
            let proven = Evidence::verify(read(&file)?)?.commitment().root();
            ensure!(root.is_none_or(|root| root == proven), "this evidence is against {proven}");
            println!("verified: {proven} is the root of no block");
        }
        Args::Equivocation { file, roster } => {
            let [one, other]: [Header; 2] = read_json(&file, "headers")?;
            let (slot, roots) = (one.slot, [one.id().root, other.id().root]);
            ensure!(
                other.slot == slot && roots[0] != roots[1],
                "these headers do not conflict: they must give one slot two roots"
            );
            let (chain, epoch) = network_at(&roster, slot)?;
            let proposer = Some(one.proposer)
                .filter(|key| epoch.may_propose(slot, key))
                .filter(|key| one.is_signed_by(&chain, key) && other.is_signed_by(&chain, key))
                .context("the slot's proposer did not sign both; is this the right roster?")?;
            println!(
                "verified: {proposer} signed both {} and {} for slot {slot}",
                roots[0], roots[1]
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn network_at(roster: &Path, slot: Slot) -> Result<(ChainId, Epoch)> {
    let roster = RosterFile::load(roster)?;
    let epoch = (roster.epoch_at(slot))
        .with_context(|| format!("the roster begins after slot {slot}; use an older one"))?;
    Ok((ChainId::named(&roster.chain), epoch))
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}; check the path", path.display()))
}

/// Reads a value that is either the whole file, or the file's `field`.
fn read_json<T: DeserializeOwned>(path: &Path, field: &str) -> Result<T> {
    serde_json::from_slice(&read(path)?)
        .and_then(|json: serde_json::Value| T::deserialize(json.get(field).unwrap_or(&json)))
        .with_context(|| format!("{} does not hold the {field} as Swell wrote it", path.display()))
}
