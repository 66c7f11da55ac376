//! One validator set, from the slot at which it takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Buf;

use super::{Lanes, ProposersPerSlot, PublicKey, Roster, Schedule, Validator};
use crate::Slot;

/// A node's own short name for a validator. It never goes on the wire.
///
/// In the first epoch it is the position in the roster. A validator keeps it from one epoch to the
/// next, and newcomers get the next free numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

impl PeerId {
    /// For indexing tables.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A driver's short name for a follower that it has let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FollowerId(pub u16);

impl FollowerId {
    /// Connections from this number on are followers'. No node knows of so many validators.
    const FIRST: u32 = 1 << 16;

    /// The name of its connection, in an engine's inputs and outputs.
    pub fn connection(self) -> PeerId {
        PeerId(Self::FIRST + u32::from(self.0))
    }

    /// The follower whose connection this is, if it is one's.
    #[inline]
    pub fn of(connection: PeerId) -> Option<Self> {
        u16::try_from(connection.0.checked_sub(Self::FIRST)?).ok().map(Self)
    }
}

/// A roster with its schedule and lanes. It lasts until the next epoch's first slot.
#[derive(Debug)]
pub struct Epoch {
    first_slot: Slot,
    last_slot: Option<Slot>,
    roster: Roster,
    schedule: Arc<dyn Schedule>,
    proposers_per_slot: ProposersPerSlot,
    lanes: Lanes,
    total_stake: u128,
    fingerprint: u64,
    /// Every key of this and of earlier epochs.
    ids: BTreeMap<PublicKey, PeerId>,
    /// Positions in the roster, by [`PeerId`].
    positions: Vec<Option<usize>>,
    /// The reverse of `positions`.
    peers: Vec<PeerId>,
    /// By [`PeerId`].
    stakes: Vec<u64>,
}

impl Epoch {
    /// The first epoch that a node knows of. `seed` deals the lanes.
    pub fn first(
        first_slot: Slot,
        roster: Roster,
        seed: [u8; 32],
        schedule: Arc<dyn Schedule>,
    ) -> Self {
        Self::new(BTreeMap::new(), first_slot, roster, seed, schedule)
    }

    /// Another epoch, in which the keys of this one and of those before it keep their [`PeerId`]s. Each
    /// of a node's epochs must be made from the one that was made last, even if it begins before that.
    pub fn next(
        &self,
        first_slot: Slot,
        roster: Roster,
        seed: [u8; 32],
        schedule: Arc<dyn Schedule>,
    ) -> Self {
        Self::new(self.ids.clone(), first_slot, roster, seed, schedule)
    }

    fn new(
        mut ids: BTreeMap<PublicKey, PeerId>,
        first_slot: Slot,
        roster: Roster,
        seed: [u8; 32],
        schedule: Arc<dyn Schedule>,
    ) -> Self {
        let mut named = Vec::new();
        for validator in roster.validators() {
            let next = PeerId(ids.len() as u32);
            named.push((*ids.entry(validator.key).or_insert(next), validator));
        }
        let mut positions = vec![None; ids.len()];
        let mut stakes = vec![0; ids.len()];
        for (position, (peer, validator)) in named.iter().enumerate() {
            positions[peer.index()] = Some(position);
            stakes[peer.index()] = validator.stake;
        }
        let peers = named.iter().map(|&(peer, _)| peer).collect();
        let lanes = Lanes::deal(&named, &seed);
        let total_stake = roster.validators().iter().map(|entry| u128::from(entry.stake)).sum();
        let mut hasher = blake3::Hasher::new_derive_key("swell 1 epoch");
        hasher.update(&first_slot.to_be_bytes()).update(&seed);
        for &(peer, validator) in &named {
            let lane = lanes.lane_of(peer).expect("every validator has a lane") as u8;
            hasher.update(&validator.key.0).update(&validator.stake.to_be_bytes());
            hasher.update(&[lane, validator.address.is_some().into()]);
        }
        for &position in schedule.listed() {
            hasher.update(&(position as u64).to_be_bytes());
        }
        if let slots @ 2.. = schedule.slots_per_turn().get() {
            hasher.update(b"slots").update(&slots.to_be_bytes());
        }
        for (_, bls) in roster.bls_keys().filter(|_| roster.can_aggregate()) {
            hasher.update(&bls.key);
        }
        let fingerprint = (&hasher.finalize().as_bytes()[..]).get_u64();
        Self {
            first_slot,
            last_slot: None,
            roster,
            schedule,
            proposers_per_slot: ProposersPerSlot::ONE,
            lanes,
            total_stake,
            fingerprint,
            ids,
            positions,
            peers,
            stakes,
        }
    }

    /// Ends this epoch with `last_slot`. Later slots have no validator set until one is given.
    pub fn ending_with(mut self, last_slot: Slot) -> Self {
        self.add_to_fingerprint("swell 1 last slot", &last_slot.to_be_bytes());
        self.last_slot = Some(last_slot);
        self
    }

    /// Gives each slot of this epoch so many proposers, in place of one.
    pub fn with_proposers_per_slot(mut self, proposers: ProposersPerSlot) -> Self {
        let count = match proposers {
            ProposersPerSlot::ONE => return self,
            ProposersPerSlot::Count(count) => count.get(),
            ProposersPerSlot::All => 0,
        };
        self.add_to_fingerprint("swell 1 proposers per slot", &count.to_be_bytes());
        self.proposers_per_slot = proposers;
        self
    }

    fn add_to_fingerprint(&mut self, context: &str, bytes: &[u8]) {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher.update(&self.fingerprint.to_be_bytes()).update(bytes);
        self.fingerprint = (&hasher.finalize().as_bytes()[..]).get_u64();
    }

    /// How many proposers each slot has.
    pub fn proposers_per_slot(&self) -> ProposersPerSlot {
        self.proposers_per_slot
    }

    /// True if a slot may have more than one proposer.
    pub fn has_several_proposers(&self) -> bool {
        !self.proposers_per_slot.is_one()
    }

    /// The most validators that can propose in one slot.
    pub fn max_proposers(&self) -> usize {
        let validators = self.roster.validators().len();
        match self.proposers_per_slot {
            ProposersPerSlot::Count(count) => validators.min(count.get().into()),
            ProposersPerSlot::All => validators,
        }
    }

    /// The last slot of this epoch, if its set names one.
    pub fn last_slot(&self) -> Option<Slot> {
        self.last_slot
    }

    /// True if this epoch names a last slot, and `slot` is later.
    pub fn ends_before(&self, slot: Slot) -> bool {
        self.last_slot.is_some_and(|last| last < slot)
    }

    /// The slot at which this epoch takes over. It also names the epoch on the wire.
    #[inline]
    pub fn first_slot(&self) -> Slot {
        self.first_slot
    }

    /// Of all that nodes must agree on. It leaves out addresses, which may differ with the caller.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// The validators.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The deal.
    #[inline]
    pub fn lanes(&self) -> &Lanes {
        &self.lanes
    }

    /// How many keys have a [`PeerId`], in this epoch and those that it was made from.
    pub fn key_count(&self) -> usize {
        self.ids.len()
    }

    /// The validator with this key, if it is in this epoch's roster.
    pub fn find(&self, key: &PublicKey) -> Option<PeerId> {
        self.ids.get(key).copied().filter(|&peer| self.validator(peer).is_some())
    }

    /// A peer's roster entry in this epoch.
    #[inline]
    pub fn validator(&self, peer: PeerId) -> Option<&Validator> {
        Some(&self.roster.validators()[self.position(peer)?])
    }

    /// A peer's position in this epoch's roster.
    #[inline]
    pub fn position(&self, peer: PeerId) -> Option<usize> {
        *self.positions.get(peer.index())?
    }

    /// A peer's stake in this epoch, which is zero if it is not in the roster.
    #[inline]
    pub fn stake(&self, peer: PeerId) -> u64 {
        self.stakes.get(peer.index()).copied().unwrap_or(0)
    }

    /// The validators, in the order of the roster.
    pub(crate) fn peers(&self) -> &[PeerId] {
        &self.peers
    }

    /// The stake of all validators together.
    pub fn total_stake(&self) -> u128 {
        self.total_stake
    }

    /// Whether it has no schedule, since the chain names each proposer.
    pub fn is_told(&self) -> bool {
        self.schedule.is_told()
    }

    /// False if the schedule is the chain's own code, which may decide a slot late.
    pub fn answers_any_slot(&self) -> bool {
        self.schedule.answers_any_slot()
    }

    /// Whether `key` has `slot`, as far as the roster shows. Without a schedule, any validator may.
    pub fn may_propose(&self, slot: Slot, key: &PublicKey) -> bool {
        self.schedules(slot, key) == Some(true)
            || (self.is_told() && !self.ends_before(slot) && self.find(key).is_some())
    }

    /// Whether the schedule gives `slot` to `key`. There is no answer if it names nobody for that slot.
    pub fn schedules(&self, slot: Slot, key: &PublicKey) -> Option<bool> {
        if self.is_everybodys(slot) {
            return Some(self.find(key).is_some());
        }
        self.listed_keys(slot).map(|proposer| proposer == *key).max()
    }

    /// The distinct keys that may publish in `slot`, by the schedule and in its order.
    pub fn proposers(&self, slot: Slot) -> Vec<PublicKey> {
        if self.is_everybodys(slot) {
            return self.roster.validators().iter().map(|validator| validator.key).collect();
        }
        let mut seen = BTreeSet::new();
        self.listed_keys(slot).filter(|&key| seen.insert(key)).collect()
    }

    /// The first of those who may publish in `slot`, by the schedule.
    pub fn proposer(&self, slot: Slot) -> Option<PeerId> {
        self.find(&self.proposer_key(slot)?)
    }

    /// The first key that may publish in `slot`, by the schedule.
    pub fn proposer_key(&self, slot: Slot) -> Option<PublicKey> {
        self.proposers(slot).first().copied()
    }

    fn is_everybodys(&self, slot: Slot) -> bool {
        self.proposers_per_slot == ProposersPerSlot::All
            && !self.is_told()
            && !self.ends_before(slot)
    }

    fn listed_keys(&self, slot: Slot) -> impl Iterator<Item = PublicKey> {
        let (positions, count) = match self.proposers_per_slot {
            ProposersPerSlot::Count(count) if !self.ends_before(slot) => {
                (self.schedule.proposers(slot, count.get().into()), count.get().into())
            }
            _ => (Vec::new(), 0),
        };
        let positions = positions.into_iter().take(count);
        positions.filter_map(|position| Some(self.roster.validators().get(position)?.key))
    }
}
