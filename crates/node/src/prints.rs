//! Whether a running node goes by the roster that is on disk.
//!
//! A roster file's fingerprint says nothing of the node beside it, which may not have been told of a
//! change, or may remember an epoch that was later taken out of the file. So the node's status has
//! fingerprints of what it really uses, and a reload and the doctor compare those with the file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_protocol::{ChainId, Config, SecretKey, Slot};
use swell_store::{Directory, Kept};

use crate::config::{RosterFile, fingerprint};
use crate::kept_sets;
use crate::validators::{EpochFile, MAX_FUTURE_EPOCHS, ValidatorSet};

/// So many sets on either side of a slot are twice what a node takes ahead, and are quickly read.
const NEAR_SETS: usize = 2 * MAX_FUTURE_EPOCHS;

/// Fingerprints of all that a node must agree on with its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct RosterPrints {
    /// Of the chain's name, the genesis time, the slots' length, rounds and retention, and the longest block.
    pub settings: String,
    /// A retention that is set has no ten minutes, even if its number is the default's. Earlier releases do not say.
    #[serde(default)]
    pub retention_is_set: Option<bool>,
    /// Whether strangers may follow. Peers need not agree on it, so it is not in `settings`.
    #[serde(default)]
    pub public: bool,
    /// Of each validator set that it holds, oldest first.
    pub epochs: Vec<EpochPrint>,
}

/// The fingerprint of one validator set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct EpochPrint {
    /// The slot at which the set takes over.
    pub first_slot: u64,
    /// Absent if its turns are computed, since code has none.
    pub fingerprint: Option<String>,
}

/// How a node differs from a roster file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// They differ in something that only a start reads.
    #[error(
        "the node runs with another chain, genesis_unix_ms, slot_ms, rounds_per_height, \
         retained_slots, max_block_bytes or public than the roster's; restart it, or put the old roster back"
    )]
    Settings,
    /// Only the file has an epoch that begins here.
    #[error(
        "the node lacks the roster's epoch of slot {0}; send it SIGHUP (systemctl reload swell)"
    )]
    Lacks(Slot),
    /// Both have one, and not the same.
    #[error(
        "the node's epoch of slot {0} is not the roster's; if only addresses are replaced, restart it; \
         if regions or rates differ, or an address comes or goes, restart all nodes together; and else \
         put that epoch back, or stop it, delete {0}.epoch from its data directory, and start it"
    )]
    Differs(Slot),
    /// The data directory has one, and the file another with other keys, stakes or turns.
    #[error(
        "two validator sets conflict at slot {0}: the roster's is not the one that this node took \
         before, and it signs nothing in their slots; restart it with that one in its roster, or else \
         stop it, delete {0}.epoch from its data directory, and start it"
    )]
    Conflict(Slot),
    /// Only the node has one. That is as it should be if a chain gives the node its sets.
    #[error(
        "the node was given an epoch at slot {0} that the roster lacks; unless its chain or its upstreams gave it, \
         stop it, delete {0}.epoch from its data directory, and start it"
    )]
    Extra(Slot),
}

impl EpochPrint {
    pub(crate) fn of(set: &ValidatorSet) -> Self {
        Self { first_slot: set.first_slot, fingerprint: set.written().as_ref().map(fingerprint) }
    }
}

impl RosterPrints {
    /// Finds the worst way in which they differ from `roster`. Either may have dropped old epochs.
    pub fn compare(&self, roster: &RosterFile) -> Result<(), Mismatch> {
        let epochs = &roster.epochs;
        if self.settings != Settings::of_roster(roster).print()
            || self.public != roster.public
            || self.retention_is_set.is_some_and(|it| it != roster.retained_slots.is_some())
        {
            return Err(Mismatch::Settings);
        }
        let oldest_held = self.epochs.first().map_or(0, |held| held.first_slot);
        let mut lacked = None;
        for epoch in epochs.iter().filter(|epoch| epoch.first_slot >= oldest_held) {
            match self.epochs.iter().find(|held| held.first_slot == epoch.first_slot) {
                None => lacked = lacked.or(Some(epoch.first_slot)),
                Some(held) if held.fingerprint == Some(fingerprint(epoch)) => {}
                Some(_) => return Err(Mismatch::Differs(epoch.first_slot)),
            }
        }
        if let Some(first_slot) = lacked {
            return Err(Mismatch::Lacks(first_slot));
        }
        let listed: Vec<_> = epochs.iter().map(|epoch| epoch.first_slot).collect();
        let mut held = self.epochs.iter().map(|held| held.first_slot);
        let extra = held.find(|slot| Some(slot) > listed.first() && !listed.contains(slot));
        extra.map_or(Ok(()), |slot| Err(Mismatch::Extra(slot)))
    }
}

impl RosterFile {
    /// Adds the sets that a node has in its data directory, as far as they are near `slot`. Those that
    /// cannot be read are left out. It only reads, so the node may be running.
    pub fn merge_kept_sets(
        &mut self,
        data_dir: &Path,
        key: &SecretKey,
        slot: Slot,
    ) -> Result<(), Mismatch> {
        let Some(Ok(disk)) = data_dir.is_dir().then(|| Directory::new(data_dir)) else {
            return Ok(());
        };
        let epochs = swell_store::epochs(Arc::new(disk), &ChainId::named(&self.chain), key);
        let first_slots = epochs.first_slots().unwrap_or_default();
        let marks = epochs.marks().unwrap_or_default();
        let earlier = first_slots.range(..=slot).rev().take(NEAR_SETS);
        let later = first_slots.range(slot..).take(NEAR_SETS);
        let mut outcome = Ok(());
        for &first_slot in earlier.chain(later) {
            let Kept::Intact(kept) = kept_sets::read(&epochs, first_slot) else { continue };
            let conflicts = |own: &EpochFile| {
                ValidatorSet::try_from(own.clone()).is_ok_and(|own| own.conflicts_with(&kept))
            };
            match self.epochs.binary_search_by_key(&first_slot, |epoch| epoch.first_slot) {
                Ok(at) if marks.binds(first_slot) && conflicts(&self.epochs[at]) => {
                    outcome = outcome.and(Err(Mismatch::Conflict(first_slot)))
                }
                Ok(_) => {}
                Err(at) => _ = self.epochs.splice(at..at, kept.written()),
            }
        }
        outcome
    }
}

/// What only a start reads.
#[derive(Clone, Copy)]
pub(crate) struct Settings {
    chain: ChainId,
    genesis_unix_ms: Option<u64>,
    slot_ms: u64,
    rounds: u64,
    retained_slots: Option<u64>,
    max_block_bytes: u64,
    public: bool,
}

impl Settings {
    pub fn of(config: &Config, genesis_unix_ms: Option<u64>) -> Self {
        let Config { chain, retained_slots, max_block_bytes, is_public: public, .. } = *config;
        let (slot_ms, rounds) =
            (config.slot_duration.as_millis() as u64, config.rounds_per_height.get());
        Self { chain, genesis_unix_ms, slot_ms, rounds, retained_slots, max_block_bytes, public }
    }

    fn of_roster(roster: &RosterFile) -> Self {
        let RosterFile {
            genesis_unix_ms, slot_ms, retained_slots, max_block_bytes, public, ..
        } = *roster;
        let (chain, rounds) =
            (ChainId::named(&roster.chain), roster.rounds_per_height.map_or(1, u64::from));
        Self { chain, genesis_unix_ms, slot_ms, rounds, retained_slots, max_block_bytes, public }
    }

    fn print(&self) -> String {
        let retained = Config::retention(Duration::from_millis(self.slot_ms), self.retained_slots);
        let numbers = [self.slot_ms, self.rounds, retained, self.max_block_bytes];
        fingerprint(&(self.chain.0, self.genesis_unix_ms, numbers))
    }

    /// What a node with these settings and sets shows.
    pub fn prints(&self, epochs: Vec<EpochPrint>) -> RosterPrints {
        let retention_is_set = Some(self.retained_slots.is_some());
        RosterPrints { settings: self.print(), retention_is_set, public: self.public, epochs }
    }
}
