//! Whose turn it is.

use std::fmt::Debug;
use std::num::NonZeroU64;

use super::Roster;
use crate::Slot;

/// Names each slot's proposer. Every node must get the same answers.
///
/// Nodes ask up to two slots ahead, so that a proposer can meet its entries before its turn. A node
/// that is asked for its status looks further for its next turn: up to 10,000 slots, once in a slot.
pub trait Schedule: Debug + Send + Sync {
    /// The proposer's position in the roster, or `None` if the slot has none, or none yet.
    fn proposer(&self, slot: Slot) -> Option<usize>;

    /// Whether the chain names each proposer instead, by [`Input::Proposer`](crate::Input::Proposer).
    fn is_told(&self) -> bool {
        false
    }

    /// The turns, if they are written out, so that nodes can compare them. Code cannot be compared.
    fn listed(&self) -> &[usize] {
        &[]
    }

    /// How many slots in a row each proposer holds, so that nodes can compare that too.
    fn slots_per_turn(&self) -> NonZeroU64 {
        NonZeroU64::MIN
    }
}

/// The default schedule: an independent draw for each slot, in proportion to stake.
#[derive(Clone, Debug)]
pub struct StakeWeighted {
    seed: [u8; 32],
    running_stake: Vec<u128>,
}

impl StakeWeighted {
    /// The schedule that `seed` gives for `roster`.
    pub fn new(roster: &Roster, seed: [u8; 32]) -> Self {
        let running_stake = roster.validators().iter().scan(0, |sum, validator| {
            *sum += u128::from(validator.stake);
            Some(*sum)
        });
        Self { seed, running_stake: running_stake.collect() }
    }
}

impl Schedule for StakeWeighted {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        let mut hasher = blake3::Hasher::new_derive_key("swell 1 schedule");
        let hash = hasher.update(&self.seed).update(&slot.to_be_bytes()).finalize();
        let draw = u128::from_be_bytes(*hash.as_bytes().first_chunk()?);
        let ticket = draw % self.running_stake.last()?;
        Some(self.running_stake.partition_point(|&sum| sum <= ticket))
    }
}

/// A written-out schedule: slot `s` belongs to entry `s` of the list, which repeats for ever.
#[derive(Clone, Debug)]
pub struct Listed(pub Vec<usize>);

impl Schedule for Listed {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        Some(self.0[slot.checked_rem(self.0.len() as u64)? as usize])
    }

    fn listed(&self) -> &[usize] {
        &self.0
    }
}

/// A schedule in which each turn lasts several slots: slot `s` goes to the proposer of turn `s / slots`.
#[derive(Clone, Debug)]
pub struct Consecutive<S> {
    /// Names the proposer of each turn.
    pub turns: S,
    /// The slots in a turn.
    pub slots: NonZeroU64,
}

impl<S: Schedule> Schedule for Consecutive<S> {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.turns.proposer(slot / self.slots)
    }

    fn listed(&self) -> &[usize] {
        self.turns.listed()
    }

    fn slots_per_turn(&self) -> NonZeroU64 {
        self.slots
    }
}

/// No schedule: the chain tells each node of each slot's proposer.
#[derive(Clone, Copy, Debug)]
pub struct Told;

impl Schedule for Told {
    fn proposer(&self, _: Slot) -> Option<usize> {
        None
    }

    fn is_told(&self) -> bool {
        true
    }
}
