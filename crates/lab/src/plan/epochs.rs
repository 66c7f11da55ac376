//! The validator sets of a plan: who is in each, when each node learns of it, and whose turn a slot
//! seems to be to a node that has not.
//!
//! [`Plan::schedule`] is the final word on every slot. An earlier epoch's schedule also reaches into
//! the slots of later ones, and may give them to others.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Block, Plan};

/// One validator set.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default)]
pub struct Epoch {
    /// The slot at which it takes over.
    pub first_slot: u64,
    /// When the first node may be told of it.
    pub announced_at: Duration,
    /// When each validator is told of it. If this is empty, all are told at `announced_at`.
    pub told_at: Vec<Duration>,
    /// Its validators, in order. Newcomers come after all who have been in an earlier set.
    pub members: Vec<usize>,
    /// Whether it deals its lanes with the seed of the epoch before.
    pub same_seed: bool,
    /// Whether the earlier schedules gave its slots to others.
    pub new_schedule: bool,
}

impl Epoch {
    /// When a validator is told of it.
    pub fn told(&self, validator: usize) -> Duration {
        self.told_at.get(validator).copied().unwrap_or(self.announced_at)
    }

    /// Whether a validator is in it.
    pub fn has(&self, validator: usize) -> bool {
        self.members.binary_search(&validator).is_ok()
    }

    /// The member that comes after this validator, going round.
    pub(super) fn member_after(&self, validator: usize) -> usize {
        let next = self.members.partition_point(|&member| member <= validator);
        self.members[next % self.members.len()]
    }
}

impl Plan {
    /// The index of the epoch that a slot is in, once every epoch is known.
    pub fn epoch_at(&self, slot: u64) -> usize {
        self.epochs.partition_point(|epoch| epoch.first_slot <= slot) - 1
    }

    /// The index of the epoch whose schedule gives a block to its proposer.
    pub fn epoch_of(&self, block: &Block) -> usize {
        self.epoch_at(block.slot) - usize::from(block.superseded)
    }

    /// The validators of a slot, in order.
    pub fn members(&self, slot: u64) -> &[usize] {
        &self.epochs[self.epoch_at(slot)].members
    }

    /// Whether a validator is in a slot's set.
    pub fn is_member(&self, validator: usize, slot: u64) -> bool {
        self.epochs[self.epoch_at(slot)].has(validator)
    }

    /// The validators whose clients ask for a block as soon as it is published, in order.
    pub fn audience(&self, block: &Block) -> &[usize] {
        &self.epochs[self.epoch_of(block)].members
    }

    /// How many of the epochs a validator has been told of by this time.
    pub fn epochs_told(&self, validator: usize, now: Duration) -> usize {
        self.epochs.partition_point(|epoch| epoch.told(validator) <= now)
    }

    /// The positions of a slot's proposers in [`Plan::schedule`].
    pub fn turns(&self, slot: u64) -> Range<usize> {
        slot as usize * self.proposers_per_slot..(slot as usize + 1) * self.proposers_per_slot
    }

    /// The position of a block's proposer in [`Plan::schedule`].
    pub fn turn_of(&self, block: &Block) -> usize {
        self.turns(block.slot).start + block.seat
    }

    /// True if the validator sets give every slot to all their members, and so need no schedule.
    pub fn everybody_proposes(&self) -> bool {
        self.proposers_per_slot > 1 && self.proposers_per_slot == self.validator_count()
    }

    /// Whom one epoch's schedule names for a turn, which may lie beyond that epoch's end.
    pub fn proposer_under(&self, epoch: usize, turn: usize) -> usize {
        let (own, slot) = (&self.epochs[epoch], (turn / self.proposers_per_slot) as u64);
        let rightful = self.schedule[turn];
        let later = self.epochs[epoch + 1..].iter();
        if later.take_while(|later| later.first_slot <= slot).any(|later| later.new_schedule) {
            let mut blocks = self.blocks.iter();
            let signed =
                blocks.find(|block| self.turn_of(block) == turn && self.epoch_of(block) == epoch);
            signed.map_or_else(|| own.member_after(rightful), |block| block.proposer)
        } else if own.has(rightful) {
            rightful
        } else {
            own.members[0]
        }
    }

    /// From when a validator can be expected to get a block, if ever. It must know the block's epoch.
    /// A newcomer must also be known to its peers, or they would refuse its connections.
    pub fn owed_from(&self, validator: usize, block: &Block) -> Option<Duration> {
        let epoch = self.epoch_of(block);
        if !self.epochs[epoch..].iter().any(|epoch| epoch.has(validator)) {
            return None;
        }
        let joined = self.epochs.iter().find(|epoch| epoch.has(validator))?;
        let admitted = joined.told_at.iter().copied().fold(joined.announced_at, Duration::max);
        Some(admitted.max(self.epochs[epoch].told(validator)))
    }
}
