//! Whose turn it is.

use std::fmt::Debug;
use std::num::{NonZeroU16, NonZeroU64};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Roster;
use crate::Slot;

/// How many validators may publish a block in one slot. In files it is a number, or `"all"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub enum ProposersPerSlot {
    /// At most this many, which is [`MAX_COUNT`](Self::MAX_COUNT) at most.
    Count(NonZeroU16),
    /// Every validator. Where the chain names the proposers, it may name any number.
    All,
}

impl ProposersPerSlot {
    /// The default.
    pub const ONE: Self = Self::Count(NonZeroU16::MIN);
    /// The largest count. A slot's proposers are drawn again for each header that is judged.
    pub const MAX_COUNT: u16 = 256;
    const ADVICE: &str = "proposers_per_slot must be a number from 1 to 256, or \"all\"";

    /// This many, unless the number is zero or above [`MAX_COUNT`](Self::MAX_COUNT).
    pub fn new(count: u16) -> Option<Self> {
        NonZeroU16::new(count).filter(|_| count <= Self::MAX_COUNT).map(Self::Count)
    }

    /// True for the default.
    pub fn is_one(&self) -> bool {
        *self == Self::ONE
    }
}

impl Default for ProposersPerSlot {
    fn default() -> Self {
        Self::ONE
    }
}

impl FromStr for ProposersPerSlot {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map_or_else(|_| Written::Word(text.into()), Written::Count).try_into()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "proposers_per_slot must be a number from 1 to 256, or \"all\"")]
enum Written {
    Count(u16),
    Word(String),
}

impl From<ProposersPerSlot> for Written {
    fn from(proposers: ProposersPerSlot) -> Self {
        match proposers {
            ProposersPerSlot::Count(count) => Self::Count(count.get()),
            ProposersPerSlot::All => Self::Word("all".into()),
        }
    }
}

impl TryFrom<Written> for ProposersPerSlot {
    type Error = &'static str;

    fn try_from(written: Written) -> Result<Self, Self::Error> {
        match written {
            Written::Count(count) => Self::new(count),
            Written::Word(word) => (word == "all").then_some(Self::All),
        }
        .ok_or(Self::ADVICE)
    }
}

/// Names each slot's proposers. Every node must get the same answers.
///
/// Nodes ask up to two slots ahead, so that a proposer can meet its entries before its turn. A node
/// that is asked for its status looks further for its next turn: up to 10,000 slots, once in a slot.
pub trait Schedule: Debug + Send + Sync {
    /// The first proposer's position in the roster, or `None` if the slot has none, or none yet.
    fn proposer(&self, slot: Slot) -> Option<usize>;

    /// The positions of all the slot's proposers, in a set that has `count` for each slot. Give all of them or
    /// none. A position may repeat, and those beyond the first `count` are ignored.
    fn proposers(&self, slot: Slot, count: usize) -> Vec<usize> {
        self.proposer(slot).into_iter().take(count).collect()
    }

    /// Whether the chain names each proposer instead, by [`Input::Proposer`](crate::Input::Proposer).
    fn is_told(&self) -> bool {
        false
    }

    /// True if it answers quickly for any slot at all. Otherwise it is asked only about the retained
    /// slots and the next 10,000, whatever slot a peer or a client names.
    fn answers_any_slot(&self) -> bool {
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

/// The default schedule: each slot's proposers are drawn in proportion to stake, without replacement.
#[derive(Clone, Debug)]
pub struct StakeWeighted {
    seed: [u8; 32],
    /// Validator `i` has the tickets from `running_stake[i]` up to `running_stake[i + 1]`.
    running_stake: Vec<u128>,
}

impl StakeWeighted {
    /// The schedule that `seed` gives for `roster`.
    pub fn new(roster: &Roster, seed: [u8; 32]) -> Self {
        let sums = roster.validators().iter().scan(0, |sum, validator| {
            *sum += u128::from(validator.stake);
            Some(*sum)
        });
        Self { seed, running_stake: std::iter::once(0).chain(sums).collect() }
    }
}

impl Schedule for StakeWeighted {
    fn answers_any_slot(&self) -> bool {
        true
    }

    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.proposers(slot, 1).pop()
    }

    fn proposers(&self, slot: Slot, count: usize) -> Vec<usize> {
        let mut hasher = blake3::Hasher::new_derive_key("swell 1 schedule");
        let mut draws = hasher.update(&self.seed).update(&slot.to_be_bytes()).finalize_xof();
        let sums = &self.running_stake;
        let stake = |position: usize| sums[position + 1] - sums[position];
        let (mut drawn, mut sorted, mut left) = (Vec::new(), Vec::new(), sums[sums.len() - 1]);
        while drawn.len() < count && left > 0 {
            let mut draw = [0; 16];
            draws.fill(&mut draw);
            // The ticket is drawn among those that are left, and then steps over those of earlier winners.
            let mut ticket = u128::from_be_bytes(draw) % left;
            for &winner in &sorted {
                ticket += if sums[winner] <= ticket { stake(winner) } else { 0 };
            }
            let winner = sums.partition_point(|&sum| sum <= ticket) - 1;
            sorted.insert(sorted.partition_point(|&other| other < winner), winner);
            drawn.push(winner);
            left -= stake(winner);
        }
        drawn
    }
}

/// A written-out schedule, which repeats for ever. With `n` proposers in a slot, slot `s` belongs to the `n`
/// entries from number `s * n` on.
#[derive(Clone, Debug)]
pub struct Listed(pub Vec<usize>);

impl Schedule for Listed {
    fn answers_any_slot(&self) -> bool {
        true
    }

    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.proposers(slot, 1).pop()
    }

    fn proposers(&self, slot: Slot, count: usize) -> Vec<usize> {
        let first = (u128::from(slot) * count as u128).checked_rem(self.0.len() as u128);
        let entry = |nth| Some(self.0[(first? as usize + nth) % self.0.len()]);
        (0..count).filter_map(entry).collect()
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
    fn answers_any_slot(&self) -> bool {
        self.turns.answers_any_slot()
    }

    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.turns.proposer(slot / self.slots)
    }

    fn proposers(&self, slot: Slot, count: usize) -> Vec<usize> {
        self.turns.proposers(slot / self.slots, count)
    }

    fn listed(&self) -> &[usize] {
        self.turns.listed()
    }

    fn slots_per_turn(&self) -> NonZeroU64 {
        self.slots
    }
}

/// No schedule: the chain tells each node of each slot's proposers.
#[derive(Clone, Copy, Debug)]
pub struct Told;

impl Schedule for Told {
    fn answers_any_slot(&self) -> bool {
        true
    }

    fn proposer(&self, _: Slot) -> Option<usize> {
        None
    }

    fn is_told(&self) -> bool {
        true
    }
}
