//! `swell roster change`: who is in the next epoch, in what order they propose, and when it begins.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use humantime::{format_duration, format_rfc3339_seconds};
use swell_node::config::{lock_file, random_bytes};
use swell_node::{EpochFile, Error, MAX_FUTURE_EPOCHS, RosterFile, unix_ms};
use swell_protocol::{Entries, ProposersPerSlot, PublicKey, Slot, Validator};

use super::{Entry, Stakes, save, slot_now};

/// By default the new file has the longer of these to reach every validator.
const NOTICE: Duration = Duration::from_mins(10);
const NOTICE_SLOTS: Slot = 100;

/// Fewer hex digits than this could match the wrong key after a slip of the hand.
const MIN_KEY_DIGITS: usize = 8;

/// RFC 3339 can write no time from the year 10000 on.
const LAST_UNIX_MS: u64 = 253_402_300_799_999;

#[derive(clap::Args)]
pub struct Args {
    /// The roster to change
    roster: PathBuf,
    /// An entry to add, or to replace the one with the same key
    #[arg(long, value_name = "ENTRY")]
    add: Vec<PathBuf>,
    /// A validator that leaves: its key, or the first digits of it that doctor and status print
    #[arg(long, value_name = "KEY")]
    remove: Vec<String>,
    #[command(flatten)]
    stakes: Stakes,
    /// Begin the epoch after this long, such as 90s, 30min or 24h [default: ten minutes or 100 slots, whichever is longer, or after the last_slot before it]
    #[arg(long = "in", value_name = "TIME", value_parser = humantime::parse_duration)]
    notice: Option<Duration>,
    /// Begin it with this slot instead; either, given alone, deals the lanes afresh
    #[arg(long, value_name = "SLOT", conflicts_with = "notice")]
    at_slot: Option<Slot>,
    /// The epoch's last slot; nodes then sign nothing after it until they have the next epoch
    #[arg(long, value_name = "SLOT")]
    last_slot: Option<Slot>,
    /// The proposers, as positions among the new epoch's validators from 0 [default: as before]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    schedule: Option<Vec<usize>>,
    /// Drop the schedule, and draw proposers by stake
    #[arg(long, conflicts_with = "schedule")]
    by_stake: bool,
    /// Each proposer holds so many slots in a row [default: as before]
    #[arg(long, value_name = "N")]
    slots_per_turn: Option<NonZeroU64>,
    /// How many validators may publish in one slot [default: as before]
    #[arg(long, value_name = "N|all")]
    proposers_per_slot: Option<ProposersPerSlot>,
}

pub fn run(args: Args) -> Result<()> {
    // Of two changes at once, the second must be made to what the first has written.
    let _lock = lock_file(&args.roster)?;
    let mut roster = RosterFile::load(&args.roster)?;
    let last = roster.epochs[roster.epochs.len() - 1].clone();
    let validators = args.validators(&last.validators)?;
    let changed = EpochFile {
        schedule: args.schedule(&last, &validators)?,
        slots_per_turn: args.slots_per_turn.or(last.slots_per_turn),
        proposers_per_slot: args.proposers_per_slot.unwrap_or(last.proposers_per_slot),
        validators,
        ..last.clone()
    };
    let has_time = args.notice.is_some() || args.at_slot.is_some();
    let deals_afresh = has_time && args.add.is_empty() && args.remove.is_empty();
    // A network halts after an epoch's last slot unless another epoch follows.
    let moves_the_end = args.last_slot.or(last.last_slot).is_some();
    if changed == last && !deals_afresh && !moves_the_end {
        say!("Nothing changes, so {} is left as it was.", args.roster.display())?;
        return Ok(());
    }
    let first_slot = args.first_slot(&roster, &last)?;
    let (last_slot, seed) = (args.last_slot, random_bytes());
    roster.epochs.push(EpochFile { first_slot, last_slot, seed, ..changed });
    save(&roster, &args.roster)?;

    say!("{}", beginning(&roster, first_slot))?;
    if let Some(end) = last.last_slot.filter(|end| end + 1 < first_slot) {
        say!("No slot after {end} has validators until then.")?;
    }
    if !args.remove.is_empty() {
        say!(
            "Keep those that leave running for the retention: no joiner takes over their \
             custody. If a joiner has the address of one, restart that on another port."
        )?;
    }
    Ok(())
}

impl Args {
    fn validators(&self, current: &Entries) -> Result<Entries> {
        let mut validators = current.clone();
        for key in &self.remove {
            let position = position_of(key, &validators)?;
            validators.remove(position);
        }
        let added: Vec<_> = self.add.iter().map(|path| Entry::read(path)).collect::<Result<_>>()?;
        added.iter().for_each(|entry| validators.insert(entry.for_roster()));
        added.iter().try_for_each(|entry| entry.check_among(&validators))?;
        self.stakes.apply(&mut validators, &added)?;
        Ok(validators)
    }

    /// Unless a flag says otherwise, those who stay keep their turns, in the same order.
    fn schedule(&self, last: &EpochFile, validators: &[Validator]) -> Result<Option<Vec<usize>>> {
        let is_replaced = self.by_stake || self.schedule.is_some();
        let Some(turns) = last.schedule.as_ref().filter(|_| !is_replaced) else {
            return Ok(self.schedule.clone());
        };
        let position = |key, among: &[Validator]| among.iter().position(|it| it.key == key);
        let moved = Vec::from_iter(last.validators.iter().map(|it| position(it.key, validators)));
        let kept = Vec::from_iter(turns.iter().filter_map(|&turn| moved[turn]));
        ensure!(!kept.is_empty(), "nobody in the schedule stays; give --schedule or --by-stake");
        for (at, Validator { key, .. }) in validators.iter().enumerate() {
            if position(*key, &last.validators).is_none() {
                note!(
                    "The schedule is kept, so {key:.12} has no turn. Its position is {at}, for --schedule."
                );
            }
        }
        Ok(Some(kept))
    }

    fn first_slot(&self, roster: &RosterFile, last: &EpochFile) -> Result<Slot> {
        let now = slot_now(roster);
        // Nobody has acted on the slots after an epoch's last, even if they are past.
        let taken = last.last_slot.unwrap_or(last.first_slot.max(now.unwrap_or(0)));
        let first_slot = match (self.at_slot, self.notice, last.last_slot) {
            (Some(slot), ..) => Some(slot),
            (_, Some(notice), _) => slot_after(roster, notice),
            (.., Some(end)) => Some(end + 1),
            _ => slot_after(roster, NOTICE).max(now.map(|now| (now + NOTICE_SLOTS).max(taken + 1))),
        };
        let first_slot = first_slot.context("this chain advances its own slots; give --at-slot")?;
        ensure!(first_slot > taken, "slot {first_slot} is too early; give one after {taken}");
        if let Some(now) = now {
            let waiting = roster.epochs.iter().filter(|epoch| epoch.first_slot > now).count();
            ensure!(waiting < MAX_FUTURE_EPOCHS, Error::TooManyEpochs);
        }
        Ok(first_slot)
    }
}

/// The first slot that begins so long from now or later, on a network that follows the clock.
fn slot_after(roster: &RosterFile, notice: Duration) -> Option<Slot> {
    let then = unix_ms().saturating_add(notice.as_millis().try_into().unwrap_or(u64::MAX));
    Some(then.saturating_sub(roster.genesis_unix_ms?).div_ceil(roster.slot_ms))
}

fn beginning(roster: &RosterFile, first_slot: Slot) -> String {
    let Some(genesis) = roster.genesis_unix_ms else {
        return "The epoch begins when the chain reaches that slot.".into();
    };
    let at_ms = genesis.saturating_add(first_slot.saturating_mul(roster.slot_ms));
    if at_ms > LAST_UNIX_MS {
        return "The epoch begins after the year 9999.".into();
    }
    let at = format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at_ms));
    match at_ms.checked_sub(unix_ms()).map(|ms| Duration::from_secs(ms.div_ceil(1000))) {
        Some(left) => format!("The epoch begins at {at}, in {}.", format_duration(left)),
        None => format!("The epoch began at {at}."),
    }
}

/// Finds the one validator that has this key, or whose key begins with these hex digits.
fn position_of(key: &str, validators: &[Validator]) -> Result<usize> {
    let digits = match key.parse::<PublicKey>() {
        Ok(whole) => whole.to_string(),
        Err(_) => key.trim().trim_start_matches("0x").to_ascii_lowercase(),
    };
    ensure!(digits.len() >= MIN_KEY_DIGITS, "give at least {MIN_KEY_DIGITS} digits of a key");
    let begins_so = |&at: &usize| validators[at].key.to_string().starts_with(&digits);
    match Vec::from_iter((0..validators.len()).filter(begins_so))[..] {
        [at] => Ok(at),
        [] => bail!("{key} is not in the newest epoch"),
        _ => bail!("several keys begin with {digits}; give the whole key"),
    }
}
