//! `swell roster`: making and changing a roster, for a network that keeps it in a file.
//!
//! A change never touches an epoch that exists, since nodes may have acted on it. It adds one.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use swell_node::config::random_bytes;
use swell_node::{EpochFile, Error, MAX_FUTURE_EPOCHS, RosterFile, ValidatorSet, unix_ms};
use swell_protocol::{Config, Slot, Validator};

/// Ten minutes of 6 s slots, for the new file to reach every validator.
const NOTICE_SLOTS: Slot = 100;

/// Fewer hex digits than this could match the wrong key after a slip of the hand.
const MIN_KEY_DIGITS: usize = 8;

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
        chain: Chain,
    },
    /// Add an epoch in which validators join, leave or change their entries
    Change {
        /// The roster to change
        roster: PathBuf,
        /// An entry to add, or to replace the one with the same key
        #[arg(long, value_name = "ENTRY")]
        add: Vec<PathBuf>,
        /// A validator that leaves: its key, or the first digits of it that doctor and status print
        #[arg(long, value_name = "KEY")]
        remove: Vec<String>,
        /// The epoch's first slot; given alone, it deals the lanes afresh [default: 100 slots from now, or after the last_slot before it]
        #[arg(long, value_name = "SLOT")]
        at_slot: Option<Slot>,
        /// The epoch's last slot; nodes then sign nothing after it until they have the next epoch
        #[arg(long, value_name = "SLOT")]
        last_slot: Option<Slot>,
    },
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
    /// Round R of height H is slot H*N+R; the chain then tells both slots and proposers
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1 << 24))]
    rounds_per_height: Option<u64>,
    /// For how many slots a block is kept [default: ten minutes' worth, and 100 at least]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(Config::RETENTIONS))]
    retained_slots: Option<u64>,
    /// The longest block
    #[arg(long, default_value_t = 32_000_000, value_name = "BYTES", value_parser = clap::value_parser!(u64).range(..=swell_codec::MAX_BLOCK_BYTES))]
    max_block_bytes: u64,
}

impl Chain {
    /// The roster of a network that begins now.
    pub fn roster(&self, validators: Vec<Validator>) -> Result<RosterFile> {
        let has_rounds = self.rounds_per_height.is_some();
        Ok(RosterFile {
            chain: self.chain.clone(),
            genesis_unix_ms: (!self.told_slots && !has_rounds).then(unix_ms),
            slot_ms: self.slot_ms,
            rounds_per_height: self.rounds_per_height.and_then(NonZeroU64::new),
            retained_slots: self.retained_slots,
            max_block_bytes: self.max_block_bytes,
            epochs: vec![epoch(0, self.told_proposers || has_rounds, validators)?],
        })
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let _lock;
    let (path, roster) = match args {
        Args::New { roster: path, entries, last_slot, chain } => {
            ensure!(!path.exists(), "{} exists; use swell roster change", path.display());
            let validators = entries.iter().map(|entry| read_entry(entry));
            let validators: Vec<_> = validators.collect::<Result<_>>()?;
            validators.iter().try_for_each(|entry| check_address(entry, &validators))?;
            let mut roster = chain.roster(validators)?;
            roster.epochs[0].last_slot = last_slot;
            (path, roster)
        }
        Args::Change { roster: path, add, remove, at_slot, last_slot } => {
            // Of two changes at once, the second must be made to what the first has written.
            _lock = swell_node::config::lock_file(&path)?;
            let mut roster = RosterFile::load(&path)?;
            let EpochFile { validators: current, last_slot: end, .. } =
                &roster.epochs[roster.epochs.len() - 1];
            let validators = changed(current, &add, &remove)?;
            let deals_afresh =
                at_slot.or(last_slot).or(*end).is_some() && add.is_empty() && remove.is_empty();
            if validators == *current && !deals_afresh {
                println!("Nothing changes, so {} is left as it was.", path.display());
                return Ok(ExitCode::SUCCESS);
            }
            if !remove.is_empty() {
                println!(
                    "Keep those that leave running for the retention: no joiner takes over their \
                     custody. If a joiner has the address of one, restart that on another port."
                );
            }
            let epoch = EpochFile { last_slot, ..next_epoch(&roster, validators, at_slot)? };
            roster.epochs.push(epoch);
            (path, roster)
        }
    };
    let newest @ EpochFile { first_slot, validators, .. } = &roster.epochs[roster.epochs.len() - 1];
    ValidatorSet::try_from(newest.clone())?;
    roster.save(&path)?;
    let (count, fingerprint) = (validators.len(), roster.fingerprint());
    println!("Roster {fingerprint} has {count} validators from slot {first_slot} on.");
    println!("Copy {} to every validator. One that is running needs a SIGHUP.", path.display());
    Ok(ExitCode::SUCCESS)
}

/// The slot that this host's clock gives, on a network that follows the clock.
pub fn slot_now(roster: &RosterFile) -> Option<Slot> {
    Some(unix_ms().saturating_sub(roster.genesis_unix_ms?) / roster.slot_ms)
}

fn next_epoch(
    roster: &RosterFile,
    validators: Vec<Validator>,
    at_slot: Option<Slot>,
) -> Result<EpochFile> {
    let (last, now) = (&roster.epochs[roster.epochs.len() - 1], slot_now(roster));
    // Nobody has acted on the slots after an epoch's last, even if they are past.
    let taken = last.last_slot.unwrap_or(last.first_slot.max(now.unwrap_or(0)));
    let with_notice = now.map(|now| (now + NOTICE_SLOTS).max(taken + 1));
    let first_slot = (at_slot.or(last.last_slot.map(|end| end + 1)).or(with_notice))
        .context("this chain advances its own slots; give --at-slot")?;
    ensure!(first_slot > taken, "slot {first_slot} is too early; give one after {taken}");
    if let Some(now) = now {
        let waiting = roster.epochs.iter().filter(|epoch| epoch.first_slot > now).count();
        ensure!(waiting < MAX_FUTURE_EPOCHS, Error::TooManyEpochs);
    }

    if last.schedule.is_some() {
        eprintln!(
            "The new epoch draws proposers by stake. To list them, give it a `schedule` too."
        );
    }
    epoch(first_slot, last.told_proposers, validators)
}

fn changed(current: &[Validator], add: &[PathBuf], remove: &[String]) -> Result<Vec<Validator>> {
    let mut validators = current.to_vec();
    for key in remove {
        validators.remove(position_of(key, &validators)?);
    }
    let added: Vec<_> = add.iter().map(|path| read_entry(path)).collect::<Result<_>>()?;
    for entry in &added {
        match validators.iter_mut().find(|validator| validator.key == entry.key) {
            Some(old) => old.clone_from(entry),
            None => validators.push(entry.clone()),
        }
    }
    // Only new entries are checked, so that one old mistake does not stop every later change.
    added.iter().try_for_each(|entry| check_address(entry, &validators))?;
    Ok(validators)
}

/// Finds the one validator whose key begins with these hex digits.
fn position_of(digits: &str, validators: &[Validator]) -> Result<usize> {
    ensure!(digits.len() >= MIN_KEY_DIGITS, "give at least {MIN_KEY_DIGITS} digits of a key");
    let digits = digits.to_ascii_lowercase();
    let begins_so = |&at: &usize| validators[at].key.to_string().starts_with(&digits);
    match Vec::from_iter((0..validators.len()).filter(begins_so))[..] {
        [at] => Ok(at),
        [] => bail!("{digits} is not in the newest epoch"),
        _ => bail!("several keys begin with {digits}; give the whole key"),
    }
}

/// Refuses an address at which nobody could reach the validator.
///
/// A node accepts such a roster, since one validator's mistake must not stop a chain. Here there is
/// still a person to tell.
fn check_address(entry: &Validator, validators: &[Validator]) -> Result<()> {
    let Validator { key, address: Some(address), .. } = entry else { return Ok(()) };
    let socket = address.parse::<SocketAddr>().ok();
    ensure!(
        socket.is_none_or(|socket| !socket.ip().is_unspecified()),
        "validator {key:.12} has the address {address}, which is only for listening; \
         give the one that others dial"
    );
    let is_same = |other: &str| {
        other.eq_ignore_ascii_case(address) || (socket.is_some() && other.parse().ok() == socket)
    };
    let mut others = validators.iter().filter(|other| other.key != *key);
    if let Some(other) = others.find(|other| other.address.as_deref().is_some_and(is_same)) {
        bail!(
            "validators {key:.12} and {:.12} both have the address {address}; give each its own",
            other.key
        );
    }
    Ok(())
}

fn epoch(first_slot: Slot, told_proposers: bool, validators: Vec<Validator>) -> Result<EpochFile> {
    let epoch = EpochFile {
        first_slot,
        last_slot: None,
        seed: random_bytes(),
        schedule: None,
        told_proposers,
        validators,
    };
    ValidatorSet::try_from(epoch.clone())?;
    Ok(epoch)
}

fn read_entry(path: &Path) -> Result<Validator> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read {}; check the path", path.display()))?;
    // The parser's error quotes the file, which may be a key that was given by mistake.
    toml::from_str(&text).map_err(|error| {
        let (path, problem) = (path.display(), error.message());
        anyhow::anyhow!("{path}: {problem}; give an entry.toml as swell join writes it")
    })
}
