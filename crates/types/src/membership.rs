//! Who is a validator, whose turn it is, and what time it is in slots.
//!
//! This part owns the epochs, the current slot, and the proposers that the chain has named. An epoch
//! may be announced at any time, even after its first slot, so the answers here can change. Whoever
//! must not see them change, such as a block in flight, keeps its own reference to an [`Epoch`].

mod calendar;
mod missed;
mod proposers;
mod trust;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use swell_codec::Layout;

pub use self::calendar::Calendar;
use self::missed::MissedSets;
use self::proposers::Names;
use crate::seam::Standing;
use crate::{Config, Content, Epoch, IndexSet, Lanes, PeerId, PublicKey};
use crate::{Slot, Time, Validator};

/// So many epochs stay in memory after their slots have expired, beside those whose blocks are still owed.
pub const MAX_EXPIRED_SETS: usize = 256;
/// The epochs that a fast chain has outrun may have so many validators in all, which take about 250 bytes each. They
/// are never more than the longest retention can have.
const MAX_OUTRUN_SEATS: usize = 1 << 20;
/// So many of the slots that began last are remembered.
const RECENT_SLOTS: usize = 8;
/// Nodes that are in step are taken to be so many rounds apart at most.
pub const NEAR_ROUNDS: u64 = 16;
/// A chain may decide the proposers of this many slots, from the current one on, at any moment.
const NEAR_SLOTS: Slot = 3;
/// How far ahead the next turn is looked for. One of 1,000 equal validators has no turn in so many
/// slots once in 20,000 times, and drawing them all takes about one tick of the network thread. With several
/// proposers in a slot, as many draws cover fewer slots.
const LOOKAHEAD: Slot = 10_000;
/// Two slots of this length give a proposer the time to draw its whole sample.
const AMPLE_SLOT: Duration = Duration::from_millis(1500);

/// How soon this node proposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn {
    /// It does not propose within two slots.
    Far,
    /// Its turn could come with too little warning to draw a whole sample.
    Unknown,
    /// It proposes within two slots, and should link to its entries.
    Near,
    /// It proposes next, and needs its whole uplink for that.
    Next,
}

/// One node's knowledge of the validator sets, the proposers and the current slot.
#[derive(Clone, Debug)]
pub struct Membership {
    key: PublicKey,
    /// Absent until this node is in a roster.
    me: Option<PeerId>,
    /// The epochs that have retained or future slots, oldest first. There is at least one.
    epochs: Vec<Arc<Epoch>>,
    /// The proposers of the epochs that have no schedule.
    told: Names,
    missed: MissedSets,
    slot: Slot,
    /// The slots that began last, from the current one back.
    recent: VecDeque<Slot>,
    /// Epochs do not expire from this slot on, since its block is still owed to their validators.
    outrun: Option<Slot>,
    /// The first slot of which a longer retention than the present one still owes a block.
    prolonged: Option<Slot>,
    /// The first slot of which this node may have a block.
    held_from: Slot,
    slot_began_at: Time,
    has_seen_slot_begin: bool,
    /// Until one has begun, the chain may yet tell this slot, or any later one.
    earliest_slot: Slot,
    slot_duration: Duration,
    calendar: Calendar,
    least_step_back: Slot,
    slots_follow_clock: bool,
    standing: Standing,
    /// Peers have named this node's validator sets from the first of these slots to the second.
    named: Option<[Slot; 2]>,
    /// This node's first turn beyond the near slots, once it has been looked for in this slot.
    far_turn: OnceLock<Option<Slot>>,
}

impl Membership {
    /// That of a node which starts at `now`, during `slot`, with one epoch.
    pub fn new(now: Time, config: &Config, epoch: Arc<Epoch>, slot: Slot) -> Self {
        let key = config.key.public();
        Self {
            key,
            me: epoch.find(&key),
            epochs: vec![epoch],
            told: Names::default(),
            missed: MissedSets::default(),
            slot,
            recent: [slot].into(),
            outrun: None,
            prolonged: None,
            held_from: Slot::MAX,
            slot_began_at: now,
            has_seen_slot_begin: false,
            earliest_slot: config.earliest_slot.unwrap_or(slot).min(slot),
            slot_duration: config.slot_duration,
            calendar: config.calendar(),
            least_step_back: if config.slots_follow_clock { config.leeway() } else { 1 },
            slots_follow_clock: config.slots_follow_clock,
            standing: Standing::default(),
            named: None,
            far_turn: OnceLock::new(),
        }
    }

    /// Adds an epoch in its place, unless one begins at the same slot, and says whether it did.
    pub fn add_epoch(&mut self, epoch: &Arc<Epoch>) -> bool {
        let place = self.epochs.binary_search_by_key(&epoch.first_slot(), |it| it.first_slot());
        let Err(place) = place else { return false };
        self.me = epoch.find(&self.key).or(self.me);
        self.epochs.insert(place, epoch.clone());
        self.far_turn.take();
        true
    }

    /// Moves to `slot`, and says whether it did. A clock's step back within the leeway is ignored.
    /// A chain's first word always counts, since the starting slot was only a guess.
    pub fn begin_slot(&mut self, now: Time, slot: Slot) -> bool {
        let is_first_word = !self.slots_follow_clock && !self.has_seen_slot_begin;
        let is_new = is_first_word || slot > self.slot || self.slot - slot >= self.least_step_back;
        if is_new {
            self.slot = slot;
            self.recent.truncate(RECENT_SLOTS - 1);
            self.recent.push_front(slot);
            self.slot_began_at = now;
            self.has_seen_slot_begin = true;
            self.far_turn.take();
        }
        is_new
    }

    /// Forgets the epochs that have no slot from `oldest` on, and the proposers before it.
    pub fn prune(&mut self, oldest: Slot) {
        self.told.prune(oldest);
        let floor = self.first_with_room();
        self.held_from = self.outrun.map_or(oldest, |outrun| outrun.min(oldest)).max(floor);
        self.epochs.drain(..self.position(self.held_from).unwrap_or(0));
        self.missed.prune(self.epochs[0].first_slot());
    }

    /// There is no room for the epochs before this slot.
    pub fn first_with_room(&self) -> Slot {
        let oldest = self.oldest_slot().min(self.prolonged.unwrap_or(Slot::MAX));
        let expired = self.position(oldest).unwrap_or(0);
        expired.checked_sub(MAX_EXPIRED_SETS).map_or(0, |at| self.epochs[at].first_slot())
    }

    /// The slot from which the epochs need more than the usual room, if blocks are owed from `outrun` on.
    /// That room is for admitting other validators and asking them for receipts, so a node that has none gets none.
    pub fn first_beyond_room(&self, outrun: Slot) -> Option<Slot> {
        let expired = self.position(self.oldest_slot()).filter(|&it| it >= MAX_EXPIRED_SETS)?;
        let seats = self.current_epoch().roster().validators().len();
        let room = (MAX_OUTRUN_SEATS / seats).min(*Config::RETENTIONS.end() as usize);
        let first = expired.checked_sub(room).map_or(0, |at| self.epochs[at].first_slot());
        self.epochs.iter().any(|epoch| self.count_others(epoch) > 0).then(|| outrun.max(first))
    }

    /// The last [`prune`](Self::prune) has kept the epochs that have a slot from this one on.
    pub fn held_from(&self) -> Slot {
        self.held_from
    }

    /// Gives the epochs from this slot on the room that they had under an earlier, longer retention.
    pub fn set_prolonged(&mut self, slot: Option<Slot>) {
        self.prolonged = slot;
    }

    /// The slot from which such a retention needs the epochs.
    pub fn prolonged(&self) -> Option<Slot> {
        self.prolonged
    }

    /// Keeps the epochs from this slot on, which a fast chain has left behind before its time.
    pub fn set_outrun(&mut self, slot: Option<Slot>) {
        self.outrun = slot.map(|slot| slot.max(self.first_with_room()));
    }

    /// The first slot whose epoch has not expired.
    pub fn oldest_with_epoch(&self) -> Slot {
        self.oldest_slot().min(self.outrun.unwrap_or(Slot::MAX))
    }

    /// This node's key.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// This node's number, once it has been in a roster.
    #[inline]
    pub fn me(&self) -> Option<PeerId> {
        self.me
    }

    /// This node as the current roster lists it, or else as the newest roster that has it does.
    pub fn my_entry(&self) -> Option<&Validator> {
        let mut epochs = std::iter::once(self.current_epoch()).chain(self.epochs.iter().rev());
        epochs.find_map(|epoch| epoch.validator(self.me?))
    }

    /// The current slot.
    #[inline]
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// How long a slot usually lasts.
    pub fn slot_duration(&self) -> Duration {
        self.slot_duration
    }

    /// How many heights a block may be early or late and still be live.
    pub fn leeway(&self) -> u64 {
        self.calendar.leeway
    }

    /// What measures the distance between slots.
    pub fn calendar(&self) -> Calendar {
        self.calendar
    }

    /// The first slot that has not expired.
    pub fn oldest_slot(&self) -> Slot {
        self.calendar.oldest(self.slot)
    }

    /// The slots whose blocks are relayed as they come.
    #[inline]
    pub fn live_slots(&self) -> RangeInclusive<Slot> {
        self.calendar.live(self.slot)
    }

    /// Whether a live slot is among the first `rounds` of its height, or within so many of one that
    /// has lately begun. A height may have any number of live slots, but few that are near. Without
    /// rounds, all are.
    pub fn is_near(&self, slot: Slot, rounds: u64) -> bool {
        self.live_slots().contains(&slot)
            && (slot - self.calendar.before(slot, 0) < rounds
                || self.recent.iter().any(|begun| begun.abs_diff(slot) <= rounds))
    }

    /// Whether such a blob of `slot` is kept. A block may have slices and one recipe. A sole proposer may also send items.
    pub fn has_use_for(&self, slot: Slot, blob: &Content) -> bool {
        match blob {
            Content::Items => self.is_near(slot, 1) && !self.has_several_proposers(slot),
            Content::Slice(_) => self.is_near(slot, 1),
            Content::Recipe { .. } => self.is_near(slot, NEAR_ROUNDS),
        }
    }

    /// Whether a blob that was taken is still of use. A late epoch can give its slot to another key.
    pub fn still_wants(&self, blob: &crate::BlobHeader) -> bool {
        let slot = blob.id().slot;
        self.has_use_for(slot, blob.content()) && self.is_proposer(slot, &blob.proposer())
    }

    /// Whether items may be sent ahead for `slot`: this one, the next round, or the first of a coming
    /// height. A cache has room for no more, so the proposers of other rounds could push these out.
    pub fn is_open_to_items(&self, slot: Slot) -> bool {
        self.open_slots().any(|open| open == slot)
    }

    fn open_slots(&self) -> impl Iterator<Item = Slot> {
        let firsts =
            (1..=crate::AHEAD_SLOTS).map(|heights| self.calendar.after(self.slot, heights));
        [self.slot, self.slot.saturating_add(1)].into_iter().chain(firsts)
    }

    /// Whether a block that is published now for `slot` is live at peers that are a slot apart.
    pub fn is_time_for(&self, slot: Slot) -> bool {
        self.calendar.distance(slot, self.slot) < self.leeway()
    }

    fn position(&self, slot: Slot) -> Option<usize> {
        self.epochs.iter().rposition(|epoch| epoch.first_slot() <= slot)
    }

    /// The epoch that `slot` is in, as far as is known.
    pub fn epoch_of(&self, slot: Slot) -> Option<&Arc<Epoch>> {
        Some(&self.epochs[self.position(slot)?])
    }

    /// True if this node has a validator set for `slot`. Without one it signs, certifies and expires nothing there.
    pub fn has_set(&self, slot: Slot) -> bool {
        self.epoch_of(slot).is_some_and(|epoch| self.covers(epoch, slot))
    }

    /// The slot by which blocks expire during `slot`: that one, or its set's last if there is no later set.
    pub fn expiry_slot(&self, slot: Slot) -> Slot {
        slot.min(self.epoch_of(slot).and_then(|epoch| self.end_of_set(epoch)).unwrap_or(slot))
    }

    /// The epoch of the current slot, or the first one if none has begun.
    pub fn current_epoch(&self) -> &Arc<Epoch> {
        self.epoch_of(self.slot).unwrap_or(&self.epochs[0])
    }

    /// The epochs that have not expired, oldest first.
    pub fn epochs(&self) -> &[Arc<Epoch>] {
        &self.epochs[self.position(self.oldest_with_epoch()).unwrap_or(0)..]
    }

    /// The validators of each epoch that is still held, expired or not. The newest epoch comes first.
    pub fn held_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.epochs.iter().rev().flat_map(|epoch| epoch.roster().validators()).map(|it| &it.key)
    }

    /// The epochs that are held and have expired, though they have a slot from this one on.
    pub fn expired_since(&self, slot: Slot) -> &[Arc<Epoch>] {
        let expired = &self.epochs[..self.epochs.len() - self.epochs().len()];
        &expired[self.position(slot).unwrap_or(0).min(expired.len())..]
    }

    /// Whether the epoch with this first slot is still held, expired or not.
    pub fn has_epoch(&self, first_slot: Slot) -> bool {
        self.epochs.binary_search_by_key(&first_slot, |epoch| epoch.first_slot()).is_ok()
    }

    /// Whether an epoch is still held that has no slot from this one on.
    pub fn has_epoch_before(&self, slot: Slot) -> bool {
        self.position(slot) > Some(0)
    }

    /// Whether an epoch needs subscriptions: it has live slots, or follows one that has.
    pub fn is_active(&self, first_slot: Slot) -> bool {
        let live = self.live_slots();
        let first = self.position(*live.start()).unwrap_or(0);
        let count = self.position(*live.end()).map_or(1, |last| last + 2 - first);
        self.epochs[first..].iter().take(count).any(|epoch| epoch.first_slot() == first_slot)
    }

    /// True if slots are read off a wall clock, and not told by the chain.
    pub fn follows_clock(&self) -> bool {
        self.slots_follow_clock
    }

    /// Whether this node has been in a set since it started, and the last of those has expired.
    pub fn has_left(&self) -> bool {
        self.me.is_some_and(|me| self.epochs().iter().all(|it| it.validator(me).is_none()))
    }

    /// Whether that would be so, but for the epochs that stay since the chain has outrun them.
    pub fn has_only_outrun_epochs(&self) -> bool {
        let retained = &self.epochs[self.position(self.oldest_slot()).unwrap_or(0)..];
        self.me.is_some_and(|me| retained.iter().all(|it| it.validator(me).is_none()))
    }

    /// Whether this peer may connect.
    pub fn admits(&self, peer: PeerId) -> bool {
        Some(peer) != self.me && self.epochs().iter().any(|epoch| epoch.validator(peer).is_some())
    }

    /// True if this peer may have no address now, so that it cannot be dialled. It may move at any time
    /// before a coming epoch, so its present entry counts as well as those.
    pub fn is_hidden(&self, peer: PeerId) -> bool {
        for epoch in self.epochs().iter().rev() {
            match epoch.validator(peer) {
                Some(entry) if entry.address.is_none() => return true,
                Some(_) if epoch.first_slot() <= self.slot => break,
                _ => {}
            }
        }
        false
    }

    /// Whether validators with no address cannot link to this node, since it has none either, or has left the set.
    pub fn is_out_of_reach(&self) -> bool {
        self.me.is_some_and(|me| self.is_hidden(me) || self.current_epoch().validator(me).is_none())
    }

    /// Whether this node is not in the current epoch.
    pub fn is_outside(&self) -> bool {
        self.me.is_none_or(|me| self.current_epoch().validator(me).is_none())
    }

    /// The admitted validator that has this key.
    pub fn find(&self, key: &PublicKey) -> Option<PeerId> {
        self.epochs().iter().find_map(|epoch| epoch.find(key))
    }

    /// The number of an epoch's validators other than this node.
    pub fn count_others(&self, epoch: &Epoch) -> usize {
        epoch.roster().validators().len() - usize::from(epoch.find(&self.key).is_some())
    }

    /// Whether a key is in an epoch that has not expired.
    pub fn is_validator(&self, key: &PublicKey) -> bool {
        self.find(key).is_some()
    }

    /// How many keys are validators of an epoch that is held.
    pub fn key_count(&self) -> usize {
        let mut peers = IndexSet::EMPTY;
        for epoch in self.epochs() {
            for peer in epoch.peers() {
                peers.insert(peer.0);
            }
        }
        peers.len() as usize
    }

    /// The key of a validator of any epoch that is held.
    pub fn key_of(&self, peer: PeerId) -> Option<PublicKey> {
        self.epochs.iter().find_map(|epoch| Some(epoch.validator(peer)?.key))
    }

    /// The chunks of a block of `slot` that this node's lane keeps. Outside the roster it has none.
    pub fn duty(&self, slot: Slot, layout: Layout) -> IndexSet {
        self.own_lane(slot).map(|(lanes, lane)| lanes.custody(lane, layout)).unwrap_or_default()
    }

    /// The chunks that take the place of its [duty](Self::duty) once this node has the whole block.
    pub fn whole_duty(&self, slot: Slot, layout: Layout) -> IndexSet {
        self.own_lane(slot)
            .map(|(lanes, lane)| lanes.whole_custody(lane, layout))
            .unwrap_or_default()
    }

    fn own_lane(&self, slot: Slot) -> Option<(&Lanes, usize)> {
        let lanes = self.epoch_of(slot)?.lanes();
        Some((lanes, lanes.lane_of(self.me?)?))
    }

    /// When a slot that is not over is expected to end.
    pub fn end_of(&self, slot: Slot) -> Time {
        let slots =
            self.calendar.distance(slot.max(self.slot), self.slot).min(LOOKAHEAD) as u32 + 1;
        self.slot_began_at + self.slot_duration * slots
    }

    /// How long ago the current slot began, unless that was before this node started.
    pub fn time_into_slot(&self, now: Time) -> Option<Duration> {
        self.has_seen_slot_begin.then(|| now - self.slot_began_at)
    }

    /// Whether the middle of the slot has passed, and at least `span` of it is left.
    pub fn is_between_blocks(&self, now: Time, span: Duration) -> bool {
        let elapsed = now - self.slot_began_at;
        elapsed >= self.slot_duration / 2 && elapsed + span <= self.slot_duration
    }

    /// Whether the chain tells the slots, and has let this one's time pass by a second.
    pub fn stands_still(&self, now: Time) -> bool {
        let due_in = self.slot_duration + Duration::from_secs(1);
        !self.slots_follow_clock && now - self.slot_began_at > due_in
    }

    /// Whether a slot is about to begin that the chain may give this node without notice. That is an
    /// eighth of a slot either side of when it is expected, so most of any slot is left for other things.
    pub fn may_be_named_soon(&self, now: Time) -> bool {
        (now - self.slot_began_at).abs_diff(self.slot_duration) <= self.slot_duration / 8
            && self.is_untold(self.calendar.after(self.slot, 1))
    }

    /// How soon this node proposes in one epoch, leaving out the slots that are already `used`.
    ///
    /// A turn is next from the middle of the slot before: that slot's block is over by then, and
    /// subscribers have time to move. A turn that is unused after half of its slot was skipped.
    pub fn turn(&self, now: Time, epoch: Slot, used: impl Fn(Slot) -> bool) -> Turn {
        let is_mine = |slot: Slot| {
            let is_in_epoch = self.epoch_of(slot).is_some_and(|of| of.first_slot() == epoch);
            is_in_epoch && self.is_my_slot(slot) && !used(slot)
        };
        let is_half_over = now - self.slot_began_at >= self.slot_duration / 2;
        let has_turn = |steps| self.calendar.following(self.slot, steps).into_iter().any(is_mine);
        let mut next = self.calendar.following(self.slot, 1).into_iter();
        let is_next_named = next.any(|slot| self.has_slot(slot, &self.key).is_some());
        // Several proposers cannot all stop relaying for their own blocks.
        if has_turn(is_half_over.into()) && !self.current_epoch().has_several_proposers() {
            Turn::Next
        } else if (0..NEAR_SLOTS).any(has_turn) {
            Turn::Near
        } else if self.slots_follow_clock && self.slot_duration >= AMPLE_SLOT && is_next_named {
            Turn::Far
        } else {
            Turn::Unknown
        }
    }

    /// This node's first slot, from the current one on, that is not `used`. Anyone who can ask for
    /// metrics can cause this call, so it looks far only once in a slot.
    pub fn next_turn(&self, used: impl Fn(Slot) -> bool) -> Option<Slot> {
        let near = self.slot.saturating_add(NEAR_SLOTS);
        let far = LOOKAHEAD / self.current_epoch().max_proposers() as Slot;
        let far = near.max(self.slot.saturating_add(far));
        let first_in = |from, to| (from..to).find(|&slot| self.is_my_slot(slot) && !used(slot));
        first_in(self.slot, near).or_else(|| {
            // The far turn may have been used since it was found.
            first_in((*self.far_turn.get_or_init(|| first_in(near, far)))?, far)
        })
    }

    /// Whether this node has a slot in which it could have published within the last `span`.
    pub fn could_have_published(&self, span: Duration) -> bool {
        // With rounds there are very many, and only within an epoch does the search end early.
        let first = self.first_slot_within(span).max(self.epochs[0].first_slot());
        let mut slots = first..self.calendar.after(self.slot, self.leeway());
        slots.any(|slot| self.was_proposer(slot, self.key) || self.is_untold(slot))
    }

    /// The first slot for which a block can have been published within the last `span`.
    pub fn first_slot_within(&self, span: Duration) -> Slot {
        self.first_slot_before(self.slot, span)
    }

    /// The same, as of any `slot`.
    pub fn first_slot_before(&self, slot: Slot, span: Duration) -> Slot {
        let slots = span.div_duration_f64(self.slot_duration).ceil().min(LOOKAHEAD as f64) as Slot;
        self.calendar.before(slot, slots + self.leeway() - 1)
    }

    /// Panics if the state is inconsistent.
    pub fn check_invariants(&self) {
        self.told.check_invariants();
        assert!(self.epochs.is_sorted_by(|a, b| a.first_slot() < b.first_slot()));
        assert!(self.epochs.iter().filter_map(|e| e.find(&self.key)).all(|me| Some(me) == self.me));
    }
}

#[cfg(test)]
mod tests;
