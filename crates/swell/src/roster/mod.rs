//! `swell roster`: making and changing a roster, for a network that keeps it in a file.
//!
//! A change never touches an epoch that exists, since nodes may have acted on it. It adds one.

mod change;
mod entry;
mod stakes;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use swell_node::config::random_bytes;
use swell_node::{EpochFile, RosterFile, ValidatorSet, unix_ms};
use swell_protocol::{Config, Entries, ProposersPerSlot, Slot};

pub use self::entry::Entry;
use self::stakes::Stakes;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Start a network from its validators' entries; slot 0 begins now
    New {
        /// The roster to write
        roster: PathBuf,
        /// Entries, as `swell join` writes them
        #[arg(required = true, value_name = "ENTRY")]
        entries: Vec<PathBuf>,
        /// The first epoch's last slot; nodes then sign nothing after it until they have the next epoch
        #[arg(long, value_name = "SLOT")]
        last_slot: Option<Slot>,
        #[command(flatten)]
        stakes: Stakes,
        #[command(flatten)]
        chain: Chain,
    },
    /// Add an epoch in which validators join, leave or change their entries
    Change(change::Args),
}

/// What is settled when a network is made.
#[derive(clap::Args)]
pub struct Chain {
    /// The chain's name
    #[arg(long, default_value = "local")]
    chain: String,
    /// How long a slot lasts
    #[arg(long, default_value_t = 6000, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    slot_ms: u64,
    /// The chain begins each slot, and not the clock; --slot-ms is then an estimate
    #[arg(long)]
    told_slots: bool,
    /// The chain names each slot's proposer, and there is no schedule
    #[arg(long)]
    told_proposers: bool,
    /// How many validators may publish in one slot
    #[arg(long, default_value = "1", value_name = "N|all")]
    proposers_per_slot: ProposersPerSlot,
    /// Each proposer holds so many slots in a row [default: 1]
    #[arg(long, value_name = "N", conflicts_with_all = ["told_proposers", "rounds_per_height"])]
    slots_per_turn: Option<NonZeroU64>,
    /// The proposers, as positions among the validators from 0; the list repeats [default: drawn by stake]
    #[arg(long, value_name = "LIST", value_delimiter = ',', conflicts_with_all = ["told_proposers", "rounds_per_height"])]
    schedule: Option<Vec<usize>>,
    /// Round R of height H is slot H*N+R; the chain then tells both slots and proposers
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1 << 24))]
    rounds_per_height: Option<u64>,
    /// For how many slots a block is kept [default: ten minutes' worth, and 100 at least]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(Config::RETENTIONS))]
    retained_slots: Option<u64>,
    /// The longest block
    #[arg(long, default_value_t = 32_000_000, value_name = "BYTES", value_parser = clap::value_parser!(u64).range(..=swell_codec::MAX_BLOCK_BYTES))]
    max_block_bytes: u64,
    /// Anybody may follow, and every node serves strangers unless it sets --other-followers
    #[arg(long)]
    public: bool,
}

impl Chain {
    /// The roster of a network that begins now.
    pub fn roster(&self, validators: Entries) -> Result<RosterFile> {
        swell_node::config::check_chain_name(&self.chain)?;
        let has_rounds = self.rounds_per_height.is_some();
        let epoch = EpochFile {
            first_slot: 0,
            last_slot: None,
            seed: random_bytes(),
            schedule: self.schedule.clone(),
            slots_per_turn: self.slots_per_turn,
            proposers_per_slot: self.proposers_per_slot,
            told_proposers: self.told_proposers || has_rounds,
            validators,
        };
        ValidatorSet::try_from(epoch.clone())?;
        Ok(RosterFile {
            chain: self.chain.clone(),
            genesis_unix_ms: (!self.told_slots && !has_rounds).then(unix_ms),
            slot_ms: self.slot_ms,
            rounds_per_height: self.rounds_per_height.and_then(NonZeroU64::new),
            retained_slots: self.retained_slots,
            max_block_bytes: self.max_block_bytes,
            public: self.public,
            epochs: vec![epoch],
        })
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args {
        Args::New { roster: path, entries, last_slot, stakes, chain } => {
            ensure!(!path.exists(), "{} exists; use swell roster change", path.display());
            let entries: Vec<_> =
                entries.iter().map(|it| Entry::read(it)).collect::<Result<_>>()?;
            let mut validators =
                Entries::from(Vec::from_iter(entries.iter().map(Entry::for_roster)));
            entries.iter().try_for_each(|entry| entry.check_among(&validators))?;
            stakes.apply(&mut validators, &entries)?;
            let mut roster = chain.roster(validators)?;
            roster.epochs[0].last_slot = last_slot;
            save(&roster, &path)?;
        }
        Args::Change(args) => change::run(args)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Writes a roster, if nodes will take its newest epoch.
fn save(roster: &RosterFile, path: &Path) -> Result<()> {
    let newest @ EpochFile { first_slot, validators, .. } = &roster.epochs[roster.epochs.len() - 1];
    ValidatorSet::try_from(newest.clone())?.check_entries()?;
    roster.save(path)?;
    let keyless = validators.bls_keys().filter(Option::is_none).count();
    if (1..validators.len()).contains(&keyless) {
        note!(
            "{keyless} of the entries lack a `bls` field, so this epoch has no aggregate certificates; see `swell bls-key`."
        );
    }
    let (count, fingerprint) = (validators.len(), roster.fingerprint());
    say!("Roster {fingerprint} has {count} validators from slot {first_slot} on.")?;
    say!("Copy {} to every validator. One that is running needs a SIGHUP.", path.display())?;
    Ok(())
}

/// The slot that this host's clock gives, on a network that follows the clock.
pub fn slot_now(roster: &RosterFile) -> Option<Slot> {
    Some(unix_ms().saturating_sub(roster.genesis_unix_ms?) / roster.slot_ms)
}
