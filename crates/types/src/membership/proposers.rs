//! Who may publish in a slot: by its validator set's schedule, or by the chain's word.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::{LOOKAHEAD, Membership};
use crate::config::SHORTEST_SLOT_MS;
use crate::{Epoch, IndexSet, PeerId, ProposerError, PublicKey, Slot};

/// The most proposers that are remembered: ten rounds for each of 100 ms heights in ten minutes. Then the
/// oldest makes way, if its slot is past. Its block is kept, and can be fetched as one of a missed round can.
const MAX_TOLD: usize = 1 << 16;

/// Limits grow no further than for 3,200 blocks a second.
const MAX_SCALE: usize = 128;

/// The proposers that the chain has named.
#[derive(Clone, Debug, Default)]
pub(super) struct Names {
    /// Each slot's keys, oldest first. A late validator set can make some of them void.
    keys: BTreeMap<Slot, Vec<PublicKey>>,
    count: usize,
}

impl Names {
    fn of(&self, slot: Slot) -> &[PublicKey] {
        self.keys.get(&slot).map_or(&[], Vec::as_slice)
    }

    fn replace(&mut self, slot: Slot, keys: Vec<PublicKey>) {
        self.count += keys.len();
        self.count -= self.keys.insert(slot, keys).map_or(0, |old| old.len());
    }

    pub fn prune(&mut self, oldest: Slot) {
        let old = self.keys.extract_if(..oldest, |_, _| true);
        self.count -= old.map(|(_, keys)| keys.len()).sum::<usize>();
    }

    pub fn check_invariants(&self) {
        assert!(self.count <= MAX_TOLD);
    }
}

impl Membership {
    /// Whether the chain may name this proposer. It cannot take a name back.
    pub fn may_name(&self, slot: Slot, key: PublicKey) -> Result<(), ProposerError> {
        if slot < self.oldest_slot() { Ok(()) } else { self.check_name(slot, key) }
    }

    fn check_name(&self, slot: Slot, key: PublicKey) -> Result<(), ProposerError> {
        let epoch = self.epoch_of(slot);
        let is_stranger = epoch.is_none_or(|epoch| epoch.find(&key).is_none());
        let has_room =
            || self.told.count < MAX_TOLD || self.named(0..=Slot::MAX).next() < Some(self.slot);
        match self.has_slot(slot, &key) {
            Some(true) => Ok(()),
            _ if epoch.is_some_and(|epoch| !epoch.is_told()) => Err(ProposerError::Scheduled(slot)),
            Some(false) if !self.is_untold(slot) => Err(ProposerError::Taken(slot)),
            _ if is_stranger => Err(ProposerError::Stranger(slot)),
            _ if !has_room() => Err(ProposerError::TooMany),
            _ => Ok(()),
        }
    }

    /// Takes the chain's word on a proposer, and says whether that is news.
    pub fn name(&mut self, slot: Slot, key: PublicKey) -> bool {
        let reached = if self.has_seen_slot_begin { self.slot } else { self.earliest_slot };
        let is_news = slot >= self.calendar.oldest(reached)
            && self.has_slot(slot, &key).is_none()
            && self.check_name(slot, key).is_ok();
        if is_news {
            let oldest = self.named(0..=Slot::MAX).next();
            if let Some(oldest) = oldest.filter(|_| self.told.count >= MAX_TOLD) {
                self.told.prune(oldest + 1);
            }
            self.told.replace(slot, self.valid_names(slot).chain([key]).collect());
            self.far_turn.take();
        }
        is_news
    }

    /// The named proposers of a slot that its validator set allows.
    fn valid_names(&self, slot: Slot) -> impl Iterator<Item = PublicKey> {
        let epoch = self.epoch_of(slot).filter(|epoch| epoch.is_told() && self.covers(epoch, slot));
        epoch.into_iter().flat_map(move |epoch| {
            let valid = self.told.of(slot).iter().filter(move |key| epoch.may_propose(slot, key));
            valid.copied().take(epoch.max_proposers())
        })
    }

    /// The epoch of `slot`, if its schedule may be asked about that slot. Peers and clients can name any slot,
    /// and a chain's own code may hang or panic on one that is far off.
    pub fn schedule_of(&self, slot: Slot) -> Option<&Arc<Epoch>> {
        self.epoch_of(slot).filter(|epoch| self.may_ask(epoch, slot))
    }

    fn may_ask(&self, epoch: &Epoch, slot: Slot) -> bool {
        let last = || self.slot.saturating_add(LOOKAHEAD).max(*self.live_slots().end());
        epoch.answers_any_slot()
            || (self.held_from.min(self.oldest_slot())..=last()).contains(&slot)
    }

    /// The same, unless this node lacks a set that may be that slot's: an outrun one, or one that the chain has named.
    fn trusted_schedule(&self, slot: Slot) -> Option<&Arc<Epoch>> {
        let is_lacking = self.is_in_lacked_past(slot) || self.missed_named_set(slot).is_some();
        self.schedule_of(slot).filter(|_| !is_lacking)
    }

    /// The keys that may publish in `slot`, as far as they are known.
    pub fn proposers(&self, slot: Slot) -> Vec<PublicKey> {
        let scheduled = self.trusted_schedule(slot).map(|epoch| epoch.proposers(slot));
        scheduled.into_iter().flatten().chain(self.valid_names(slot)).collect()
    }

    /// Whether `key` may publish in `slot`. There is no answer while it may yet be named or scheduled.
    pub fn has_slot(&self, slot: Slot, key: &PublicKey) -> Option<bool> {
        let epoch = self.trusted_schedule(slot)?;
        if !epoch.is_told() {
            epoch.schedules(slot, key)
        } else if self.valid_names(slot).any(|named| named == *key) {
            Some(true)
        } else {
            (!self.is_untold(slot) || epoch.find(key).is_none()).then_some(false)
        }
    }

    /// True if `key` is known to be a proposer of `slot`.
    pub fn is_proposer(&self, slot: Slot, key: &PublicKey) -> bool {
        self.has_slot(slot, key) == Some(true)
    }

    /// True if this node is a proposer of `slot`.
    pub fn is_my_slot(&self, slot: Slot) -> bool {
        self.is_proposer(slot, &self.key)
    }

    /// True if the chain names the proposers of `slot`, and may still name one.
    pub fn is_untold(&self, slot: Slot) -> bool {
        self.epoch_of(slot).is_some_and(|epoch| {
            epoch.is_told() && self.valid_names(slot).count() < epoch.max_proposers()
        })
    }

    /// True if all the proposers of `slot` are known, and each passes a test.
    pub fn all_proposers(&self, slot: Slot, test: impl Fn(&PublicKey) -> bool) -> bool {
        let proposers = self.proposers(slot);
        !proposers.is_empty() && !self.is_untold(slot) && proposers.iter().all(test)
    }

    /// Those of these slots for which the chain has named a proposer.
    pub fn named(&self, slots: RangeInclusive<Slot>) -> impl DoubleEndedIterator<Item = Slot> {
        self.told.keys.range(slots).map(|(&slot, _)| slot)
    }

    /// The slot of a height that probably has its block: the last round that has begun, as far as
    /// this node knows. There is none if the chain has named no proposer for that height.
    pub fn last_round(&self, height: u64) -> Option<Slot> {
        let rounds = self.calendar.until(self.calendar.span(height), 0);
        let first = Some(*rounds.start()).filter(|&slot| !self.is_untold(slot));
        self.named(rounds).next_back().or(first)
    }

    /// Whether `key` had `slot` by the schedule of any epoch that began no later. It may have
    /// published before the next epoch was announced.
    pub fn was_proposer(&self, slot: Slot, key: PublicKey) -> bool {
        let mut begun = self
            .epochs
            .iter()
            .filter(|epoch| epoch.first_slot() <= slot && self.may_ask(epoch, slot));
        begun.any(|epoch| epoch.schedules(slot, &key) == Some(true))
            || self.told.of(slot).contains(&key)
    }

    /// Those who may send items now, or a block that is on time or a slot late.
    pub fn near_proposers(&self) -> impl Iterator<Item = PeerId> {
        let slots = self.open_slots().chain(self.slot.checked_sub(1));
        let peers = slots.flat_map(move |slot| {
            self.proposers(slot).into_iter().filter_map(move |key| self.epoch_of(slot)?.find(&key))
        });
        let mut seen = IndexSet::EMPTY;
        peers.filter(move |peer| seen.insert(peer.0))
    }

    /// True if the validator set of `slot` allows more than one proposer in it.
    pub fn has_several_proposers(&self, slot: Slot) -> bool {
        self.epoch_of(slot).is_some_and(|epoch| epoch.has_several_proposers())
    }

    /// The most proposers of one slot, in any validator set that is retained or announced.
    pub fn max_proposers(&self) -> usize {
        self.epochs().iter().map(|epoch| epoch.max_proposers()).fold(1, usize::max)
    }

    /// The most proposers that `slot` can have.
    pub fn proposers_per_slot(&self, slot: Slot) -> usize {
        self.epoch_of(slot).map_or(1, |epoch| epoch.max_proposers())
    }

    /// The factor for every limit on messages and tables that grows with the number of blocks. Those limits are
    /// stated for 25 blocks a second, so it is 1 for any chain with one proposer.
    pub fn scale(&self) -> usize {
        let slot_ms = self.slot_duration.as_millis().max(SHORTEST_SLOT_MS) as usize;
        (self.max_proposers() * 1000).div_ceil(25 * slot_ms).min(MAX_SCALE)
    }
}
