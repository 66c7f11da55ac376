//! Validator sets: as a chain gives them, and as they are written in files and requests.

use std::num::NonZeroU64;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, de};
use swell_protocol::{
    BadEntry, Calendar, Consecutive, Entries, Epoch, Listed, ProposersPerSlot, Roster, RosterError,
    Schedule, Slot, StakeWeighted, Told, Validator,
};

/// A node takes so many sets ahead of their time. A chain knows its next, or perhaps the next few.
pub const MAX_FUTURE_EPOCHS: usize = 16;

/// The last slot that a node will begin. Adding a window of slots to it cannot overflow.
pub const MAX_SLOT: Slot = i64::MAX as Slot;

/// Ten times the size that Swell is designed for.
pub(crate) const MAX_VALIDATORS: usize = 10_000;

/// A turn for every slot of two months, at 6 s a slot. A written set then still fits its file.
const MAX_TURNS: usize = 1_000_000;

/// Who validates from some slot on, and in what order they propose.
#[derive(Clone, Debug)]
pub struct ValidatorSet {
    /// The slot at which the set takes over.
    pub first_slot: Slot,
    /// The set's last slot, if it names one. See [`ending_with`](Self::ending_with).
    pub last_slot: Option<Slot>,
    /// The validators.
    pub roster: Roster,
    /// Deals the lanes. Nobody should be able to choose it.
    pub seed: [u8; 32],
    /// Whose turn each slot is.
    pub turns: Turns,
    /// How many slots a turn lasts. See [`with_slots_per_turn`](Self::with_slots_per_turn).
    pub slots_per_turn: NonZeroU64,
    /// How many validators may publish in one slot.
    pub proposers_per_slot: ProposersPerSlot,
}

/// How each slot's proposers are chosen.
#[derive(Clone, Debug)]
pub enum Turns {
    /// Drawn from the set's seed, in proportion to stake. No validator is drawn twice for one slot.
    ByStake,
    /// Positions in the roster: each slot takes the next entry for each of its proposers, and the list repeats.
    Listed(Vec<usize>),
    /// By the chain's own code. That cannot be written to disk, so a restarted node must be given
    /// such a set again.
    Computed(Arc<dyn Schedule>),
    /// By the chain's word to each node, for each slot: [`set_proposer`](crate::Node::set_proposer).
    Told,
}

impl ValidatorSet {
    /// A set whose proposers are drawn by stake.
    pub fn new(first_slot: Slot, roster: Roster, seed: [u8; 32]) -> Self {
        let (turns, slots_per_turn) = (Turns::ByStake, NonZeroU64::MIN);
        let proposers_per_slot = ProposersPerSlot::ONE;
        Self {
            first_slot,
            last_slot: None,
            roster,
            seed,
            turns,
            slots_per_turn,
            proposers_per_slot,
        }
    }

    /// The same set, with several proposers in each slot. Each of them may publish one block there.
    #[must_use]
    pub fn with_proposers_per_slot(self, proposers_per_slot: ProposersPerSlot) -> Self {
        Self { proposers_per_slot, ..self }
    }

    /// The same set, in which each proposer holds so many slots in a row. A turn begins at each multiple of
    /// that number. The turns must be drawn by stake or listed.
    #[must_use]
    pub fn with_slots_per_turn(self, slots_per_turn: NonZeroU64) -> Self {
        Self { slots_per_turn, ..self }
    }

    /// Checks each [entry](Validator::check), as a node does before it takes a new set.
    pub fn check_entries(&self) -> Result<(), BadEpoch> {
        self.roster.validators().iter().enumerate().try_for_each(|(position, entry)| {
            let first_slot = self.first_slot;
            entry.check().map_err(|fault| BadEpoch::Entry { first_slot, position, fault })
        })
    }

    /// The same set, with a last slot. No other set may begin within it, and the node signs, certifies and
    /// expires nothing after it until it is given the next. A node that has missed a set then cannot act on old stakes.
    #[must_use]
    pub fn ending_with(self, last_slot: Slot) -> Self {
        Self { last_slot: Some(last_slot), ..self }
    }

    /// Checks that a later set may begin at `first_slot`.
    pub(crate) fn check_successor(&self, first_slot: Slot) -> Result<(), BadEpoch> {
        match self.last_slot {
            Some(last_slot) if (self.first_slot + 1..=last_slot).contains(&first_slot) => {
                Err(BadEpoch::Overlap { first_slot, last_slot })
            }
            _ => Ok(()),
        }
    }

    /// The same set, with the chain's own schedule.
    #[must_use]
    pub fn taking(self, turns: Turns) -> Self {
        Self { turns, ..self }
    }

    /// Checks that nothing is too large, and that listed turns name validators.
    pub(crate) fn check(&self) -> Result<(), BadEpoch> {
        let validators = self.roster.validators();
        if self.first_slot > MAX_SLOT
            || validators.len() > MAX_VALIDATORS
            || !validators.iter().all(Validator::has_short_labels)
            || matches!(&self.turns, Turns::Listed(turns) if turns.len() > MAX_TURNS)
        {
            return Err(BadEpoch::TooLarge);
        }
        if self.last_slot.is_some_and(|last| !(self.first_slot..=MAX_SLOT).contains(&last)) {
            return Err(BadEpoch::LastSlot);
        }
        let is_listed = matches!(self.turns, Turns::Listed(_));
        match self.proposers_per_slot {
            ProposersPerSlot::All if is_listed => return Err(BadEpoch::EverybodyListed),
            ProposersPerSlot::Count(count) if count.get() > ProposersPerSlot::MAX_COUNT => {
                return Err(BadEpoch::TooLarge);
            }
            _ => {}
        }
        let last = validators.len() - 1;
        match &self.turns {
            Turns::Listed(turns) if turns.iter().max().is_none_or(|&position| position > last) => {
                Err(BadEpoch::Schedule(last))
            }
            Turns::Computed(_) | Turns::Told if self.slots_per_turn.get() > 1 => {
                Err(BadEpoch::SlotsPerTurn)
            }
            _ => Ok(()),
        }
    }

    /// Checks that the rounds which never begin have no proposer. One could fill the disks with them.
    pub(crate) fn check_rounds(&self, calendar: Calendar) -> Result<(), BadEpoch> {
        let has_every_slot = match self.turns {
            Turns::ByStake | Turns::Listed(_) => true,
            Turns::Computed(_) => self.proposers_per_slot == ProposersPerSlot::All,
            Turns::Told => false,
        };
        if has_every_slot && calendar.span(1) > 1 { Err(BadEpoch::Rounds) } else { Ok(()) }
    }

    /// How it is written, if it can be.
    pub(crate) fn written(&self) -> Option<EpochFile> {
        let schedule = match &self.turns {
            Turns::ByStake | Turns::Told => None,
            Turns::Listed(turns) => Some(turns.clone()),
            Turns::Computed(_) => return None,
        };
        let validators = Entries::from(&self.roster);
        let Self { first_slot, last_slot, seed, proposers_per_slot, .. } = *self;
        let told_proposers = matches!(self.turns, Turns::Told);
        let slots_per_turn = Some(self.slots_per_turn).filter(|slots| slots.get() > 1);
        Some(EpochFile {
            first_slot,
            last_slot,
            seed,
            schedule,
            slots_per_turn,
            told_proposers,
            proposers_per_slot,
            validators,
        })
    }

    /// A chain that knows nothing of BLS keys may repeat a roster's set without them.
    pub(crate) fn with_bls_keys_of(self, known: &Self) -> Self {
        let is_keyless = self.roster.bls_keys().next().is_none();
        match is_keyless && self.roster.validators() == known.roster.validators() {
            true => Self { roster: known.roster.clone(), ..self },
            false => self,
        }
    }

    /// Whether the two are the same, as far as can be told: code cannot be compared.
    pub(crate) fn matches(&self, other: &Self) -> bool {
        (self.first_slot, self.seed, &self.roster) == (other.first_slot, other.seed, &other.roster)
            && (self.last_slot, self.proposers_per_slot)
                == (other.last_slot, other.proposers_per_slot)
            && self.written() == other.written()
    }

    /// Whether it has other keys, stakes, turns or another end than a set that was taken for the same slot. Addresses
    /// may be put right. So may the set of slot 0, which has taken over from none.
    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        let seats = |set: &Self| {
            let stakes = set.roster.validators().iter().map(|it| (it.key, it.stake));
            (Vec::from_iter(stakes), Vec::from_iter(set.roster.bls_keys()))
        };
        let turns = |set: &Self| {
            (
                set.proposers_per_slot,
                set.written().map(|it| (it.schedule, it.slots_per_turn, it.told_proposers)),
            )
        };
        self.first_slot > 0
            && (self.seed, self.last_slot, seats(self), turns(self))
                != (other.seed, other.last_slot, seats(other), turns(other))
    }

    /// Whether it is what remains of `whole` in a file that ends among its validators.
    pub(crate) fn is_cut_from(&self, whole: &Self) -> bool {
        let keys = |set: &Self| Vec::from_iter(set.roster.validators().iter().map(|it| it.key));
        let (some, all) = (keys(self), keys(whole));
        self.seed == whole.seed && some.len() < all.len() && all.starts_with(&some)
    }

    /// Whether it would be dealt into other lanes than a set that was taken for the same slot, so that peers would
    /// outvote this node. Regions and rates can do that, and so does an address that comes or goes.
    pub(crate) fn redeals(&self, other: &Self) -> bool {
        let print = |set: &Self| set.clone().into_epoch(None).fingerprint();
        print(self) != print(other)
    }

    /// The set with its lanes dealt, as the protocol takes it.
    pub fn into_epoch(self, previous: Option<&Epoch>) -> Epoch {
        let Self {
            first_slot,
            last_slot,
            roster,
            seed,
            turns,
            slots_per_turn: slots,
            proposers_per_slot,
        } = self;
        let schedule: Arc<dyn Schedule> = match turns {
            Turns::ByStake => {
                Arc::new(Consecutive { turns: StakeWeighted::new(&roster, seed), slots })
            }
            Turns::Listed(turns) => Arc::new(Consecutive { turns: Listed(turns), slots }),
            Turns::Computed(schedule) => schedule,
            Turns::Told => Arc::new(Told),
        };
        let epoch = match previous {
            Some(previous) => previous.next(first_slot, roster, seed, schedule),
            None => Epoch::first(first_slot, roster, seed, schedule),
        };
        last_slot
            .into_iter()
            .fold(epoch.with_proposers_per_slot(proposers_per_slot), Epoch::ending_with)
    }
}

/// A [`ValidatorSet`] as it is written, in the roster file or in a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct EpochFile {
    /// The slot at which the set takes over.
    pub first_slot: u64,
    /// The set's last slot. No other set may begin within it, and a node signs, certifies and expires
    /// nothing after it until it has the next. Without it, the set lasts until another begins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_slot: Option<u64>,
    /// Deals the lanes, and draws the default schedule. 32 bytes, in hex.
    #[serde(serialize_with = "hex::serialize", deserialize_with = "read_seed")]
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub seed: [u8; 32],
    /// Proposers, as positions in the list of validators: with `n` in a slot, slot `s` takes `n` entries from number
    /// `s * n` on, and the list repeats. Without it, proposers are drawn by stake.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<Vec<usize>>,
    /// Each proposer holds so many slots in a row, and slot `s` is in turn `s / slots_per_turn`. The default is 1.
    #[serde(default, skip_serializing_if = "is_one_slot")]
    #[cfg_attr(feature = "http", schema(value_type = Option<u64>, minimum = 1))]
    pub slots_per_turn: Option<NonZeroU64>,
    /// There is no schedule at all: the chain names each slot's proposer to each node.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub told_proposers: bool,
    /// How many validators may publish in one slot: a number up to 256, or `"all"`. The default is 1.
    #[serde(default, skip_serializing_if = "ProposersPerSlot::is_one")]
    #[cfg_attr(feature = "http", schema(value_type = Value, example = 16))]
    pub proposers_per_slot: ProposersPerSlot,
    /// Each with `key`, `address` and `stake`, and perhaps `region` and `bls`. Link rates are not needed.
    #[cfg_attr(feature = "http", schema(value_type = Vec<Object>))]
    pub validators: Entries,
}

/// The default is never written, so that a set has one fingerprint.
fn is_one_slot(slots: &Option<NonZeroU64>) -> bool {
    slots.is_none_or(|slots| slots.get() == 1)
}

fn read_seed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
    swell_protocol::decode_key(&String::deserialize(deserializer)?)
        .map_err(|_| de::Error::custom("this is not a seed; give 64 hexadecimal digits"))
}

/// What is wrong with a validator set.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEpoch {
    /// The list of validators is wrong.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// One entry is of no use.
    #[error("validator {position} of the set of slot {first_slot}: {fault}")]
    Entry {
        /// The set's first slot.
        first_slot: Slot,
        /// The entry's position in the set.
        position: usize,
        /// What is wrong with the entry.
        fault: BadEntry,
    },
    /// The chain names the proposers, so turns have no length.
    #[error("the chain names this set's proposers; remove slots_per_turn")]
    SlotsPerTurn,
    /// The schedule names nobody, or somebody who is not listed.
    #[error("the schedule is empty or names no validator; list positions from 0 to {0}")]
    Schedule(usize),
    /// It says both that proposers are listed, and that they are told.
    #[error("the set has both a schedule and told_proposers; remove one")]
    TwoSchedules,
    /// It lists proposers, although everybody is one.
    #[error("the set has a schedule, and proposers_per_slot is \"all\"; remove one")]
    EverybodyListed,
    /// It would give a proposer to rounds that never begin.
    #[error("with rounds_per_height, the chain must name the proposers; set told_proposers")]
    Rounds,
    /// Its last slot is before its first, or too large.
    #[error("last_slot is out of range; give one from first_slot on, and below 2^63")]
    LastSlot,
    /// One set begins within another.
    #[error(
        "one set begins at slot {first_slot}, within another whose last_slot is {last_slot}; \
         begin each set after the last slot of the one before"
    )]
    Overlap {
        /// The later set's first slot.
        first_slot: Slot,
        /// The earlier set's last slot.
        last_slot: Slot,
    },
    /// It is said to be in force before it begins.
    #[error(
        "a set that begins at slot {first_slot} is not in force in slot {slot}; name that slot's set"
    )]
    NotBegun {
        /// The set's first slot.
        first_slot: Slot,
        /// The slot that was to begin.
        slot: Slot,
    },
    /// Some part of it is beyond what a node takes.
    #[error(
        "the set is too large; give a first slot below 2^63, and at most {MAX_VALIDATORS} \
         validators, {MAX_TURNS} turns, 256 proposers in a slot, and {} bytes for an address or a region",
        Validator::MAX_LABEL_BYTES
    )]
    TooLarge,
}

impl TryFrom<EpochFile> for ValidatorSet {
    type Error = BadEpoch;

    fn try_from(file: EpochFile) -> Result<Self, BadEpoch> {
        // Each proof of possession takes a millisecond to check.
        if file.validators.len() > MAX_VALIDATORS {
            return Err(BadEpoch::TooLarge);
        }
        let turns = match (file.schedule, file.told_proposers) {
            (None, false) => Turns::ByStake,
            (None, true) => Turns::Told,
            (Some(turns), false) => Turns::Listed(turns),
            (Some(_), true) => return Err(BadEpoch::TwoSchedules),
        };
        let set = Self::new(file.first_slot, file.validators.try_into()?, file.seed).taking(turns);
        let slots_per_turn = file.slots_per_turn.unwrap_or(NonZeroU64::MIN);
        let set = Self {
            last_slot: file.last_slot,
            slots_per_turn,
            proposers_per_slot: file.proposers_per_slot,
            ..set
        };
        set.check()?;
        Ok(set)
    }
}
