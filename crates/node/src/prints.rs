//! Whether a running node goes by the roster that is on disk.
//!
//! A roster file's fingerprint says nothing of the node beside it, which may not have been told of a
//! change, or may remember an epoch that was later taken out of the file. So the node's status has
//! fingerprints of what it really uses, and a reload and the doctor compare those with the file.

use serde::{Deserialize, Serialize};
use swell_protocol::{ChainId, Slot};

use crate::{RosterFile, ValidatorSet};

/// Fingerprints of all that a node must agree on with its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct RosterPrints {
    /// Of the chain's name, the genesis time, the slots' length, rounds and retention, and the longest block.
    pub settings: String,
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
         retained_slots or max_block_bytes than the roster's; restart it, or put the old roster back"
    )]
    Settings,
    /// Only the file has an epoch that begins here.
    #[error(
        "the node lacks the roster's epoch of slot {0}; send it SIGHUP (systemctl reload swell)"
    )]
    Lacks(Slot),
    /// Both have one, and not the same.
    #[error("the node's epoch of slot {0} is not the roster's; restart it")]
    Differs(Slot),
    /// Only the node has one. That is as it should be if a chain gives the node its sets.
    #[error(
        "the node was given an epoch at slot {0} that the roster lacks; unless its chain gave it, \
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
    /// Finds the first way in which they differ from `roster`. Either may have dropped old epochs.
    pub fn compare(&self, roster: &RosterFile) -> Result<(), Mismatch> {
        let RosterFile { chain, genesis_unix_ms, slot_ms, max_block_bytes, epochs, .. } = roster;
        let rounds = roster.rounds_per_height.map_or(1, u64::from);
        let numbers = [*slot_ms, rounds, roster.retention(), *max_block_bytes];
        if self.settings != settings_print(&ChainId::named(chain), *genesis_unix_ms, numbers) {
            return Err(Mismatch::Settings);
        }
        let oldest_held = self.epochs.first().map_or(0, |held| held.first_slot);
        for epoch in epochs.iter().filter(|epoch| epoch.first_slot >= oldest_held) {
            let held = self.epochs.iter().find(|held| held.first_slot == epoch.first_slot);
            if held.ok_or(Mismatch::Lacks(epoch.first_slot))?.fingerprint
                != Some(fingerprint(epoch))
            {
                return Err(Mismatch::Differs(epoch.first_slot));
            }
        }
        let listed: Vec<_> = epochs.iter().map(|epoch| epoch.first_slot).collect();
        let mut held = self.epochs.iter().map(|held| held.first_slot);
        let extra = held.find(|slot| Some(slot) > listed.first() && !listed.contains(slot));
        extra.map_or(Ok(()), |slot| Err(Mismatch::Extra(slot)))
    }
}

/// The `numbers` are a slot's milliseconds, the rounds, the retained slots and the longest block.
pub(crate) fn settings_print(
    chain: &ChainId,
    genesis_unix_ms: Option<u64>,
    numbers: [u64; 4],
) -> String {
    fingerprint(&(chain.0, genesis_unix_ms, numbers))
}

/// Few enough digits to read aloud. They show mistakes, and are no proof against an enemy.
pub(crate) fn fingerprint(value: &impl Serialize) -> String {
    let canonical = serde_json::to_vec(value).expect("a roster is plain data");
    blake3::hash(&canonical).to_hex()[..12].into()
}
