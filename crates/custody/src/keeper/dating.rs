//! Gives slots to the claims that have none from a signature.
//!
//! Where the chain tells the slots, a pin takes its slot from a quorum's poll. The whole quorum may lag, so that
//! slot is *provisional*: one validator that is ahead can delay it, or have the poll repeated. That validator may lie,
//! so its word stops counting once the chain has published enough blocks, which a chain that replays does not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Claim, ClaimKey, Slot, Time};

use super::Keeper;
use super::expiry::is_slot_guessed;
use super::false_slots::NewBlocks;
use crate::cx::Cx;
use crate::ledger::{Entry, PINS};
use crate::view::{MAX_LEAD_RETENTIONS, Poll, Testimony};

/// No pin has a later slot. The next stands for "no slot yet" in lists, and is in no range of slots.
pub(super) const LAST_SLOT: Slot = Slot::MAX - 1;
/// Late answers have a pin's poll repeated this often at most. Each time costs two saves.
const MAX_REPEATS: u8 = 2;
/// A poll waits this long for a linked validator, so a shorter silence has missed none.
const LONG_SILENCE: Duration = Duration::from_secs(5);

/// A pin whose slot a single validator can still put in doubt.
#[derive(Clone, Copy, Debug)]
struct Provisional {
    /// The `since` of its lease. A new supply of the root has another.
    since: Time,
    /// The doubt ends at this count of live heights, or in this slot.
    last_live_height: u64,
    last_slot: Slot,
    /// The slot of its first poll.
    first_slot: Slot,
    repeats: u8,
    /// The highest [`Poll::lead`] so far. The validator that claimed it may have gone since.
    lead: Slot,
}

impl Provisional {
    fn lasts(&self, cx: &Cx, live_heights: u64) -> bool {
        live_heights <= self.last_live_height && cx.members.slot() <= self.last_slot
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Dating {
    /// The number of heights that have had a new block while they were live.
    pub live_heights: u64,
    pub new_blocks: NewBlocks,
    /// The highest slot that the stored claims show the chain to have reached.
    pub stored_slot: Slot,
    /// True once the disk has given its record of the highest slot.
    has_record: bool,
    pub is_disk_unread: bool,
    /// The pins in whose polls a peer has claimed a far later slot, each with that slot and the `since` of its lease.
    disputed: BTreeMap<(Root, ClaimKey), (Slot, Time)>,
    provisional: BTreeMap<(Root, ClaimKey), Provisional>,
    /// The highest slot that a validator has named in its first answer to this process, until a poll has weighed it.
    first_claimed: Slot,
    /// The time and the slot of the last tick.
    ticked: (Time, Slot),
    /// The last tick at which the slots had outrun their duration, as they do when the chain catches up.
    hurried_at: Time,
}

/// True if more slots have begun since an earlier time and slot than their duration explains.
fn has_outrun(cx: &Cx, (at, slot): (Time, Slot)) -> bool {
    let (calendar, slots) =
        (cx.members.calendar(), (cx.now - at).div_duration_f64(cx.config.slot_duration) as u64);
    cx.members.slot() > calendar.after(slot, slots + calendar.leeway)
}

/// The earliest slot from which a root's pins can count.
pub(super) fn pin_floor(entry: &Entry) -> Slot {
    PINS.into_iter().filter_map(|key| Some(entry.lease(key)?.floor)).max().unwrap_or(0)
}

impl Keeper {
    /// The slot of a new claim that has none from a signature. By the clock it needs no poll, since its
    /// running time alone covers the retention.
    pub(super) fn slot_by_clock(cx: &Cx) -> Option<Slot> {
        cx.config.slots_follow_clock.then(|| cx.frontier())
    }

    /// The highest slot that this disk has reached, by its record or by its claims.
    pub(super) fn highest_slot(&self) -> Slot {
        self.expiry.reached.max(self.dating.stored_slot)
    }

    /// The disk has read its record of the highest slot.
    pub(super) fn on_reached(&mut self, cx: &mut Cx, slot: Slot) {
        self.dating.has_record = true;
        if self.dating.is_disk_unread {
            // A lower slot may be on its way to the disk.
            self.set_reached(cx, self.expiry.reached.max(slot));
        }
        self.expiry.reached = self.expiry.reached.max(slot);
    }

    /// That record is never synced, and claims are. So they make up for one that is lost or a little old.
    /// A claim that is far beyond it is of a slot that has been proven false.
    pub(super) fn on_stored_claim(&mut self, cx: &Cx, claim: &Claim) {
        let (calendar, recorded) = (cx.members.calendar(), self.expiry.reached);
        let slot = match claim {
            Claim::Pinned { floor, .. } => *floor,
            _ => claim.header().map_or(0, |header| *calendar.live(header.slot).start()),
        };
        let last = calendar.after(recorded, MAX_LEAD_RETENTIONS * calendar.retained());
        if recorded == 0 || slot <= last {
            self.dating.stored_slot = self.dating.stored_slot.max(slot);
        }
    }

    /// The claim of a block that is supplied now, in the `named` slot or a later one.
    pub(super) fn new_pin(&self, cx: &Cx, root: Root, named: Slot) -> Claim {
        let slot = Self::slot_by_clock(cx);
        let floor = slot.unwrap_or(self.highest_slot().max(named.min(LAST_SLOT)));
        let mut pin = Claim::Pinned { slot, floor, takes_room: self.supplied.contains_key(&root) };
        let earlier = self.ledger.get(root).and_then(|entry| entry.lease(ClaimKey::Pinned));
        pin.raise_to(earlier.map_or(0, |lease| lease.floor));
        pin
    }

    /// Gives an adopted claim the slot for which it waits on one validator's word. False if it still has none.
    pub(super) fn date_adopted(&mut self, cx: &Cx, root: Root) -> bool {
        let lease = self.ledger.get(root).and_then(|entry| entry.lease(ClaimKey::Adopted));
        let Some(lease) = lease.filter(|it| it.claim.slot().is_none()) else { return true };
        let disputed = self.dating.disputed.get(&(root, ClaimKey::Adopted));
        let slot = disputed.filter(|it| it.1 == lease.since).map(|it| it.0);
        if slot.is_some() {
            self.ledger.set_slot(cx.now, root, ClaimKey::Adopted, slot);
        }
        slot.is_some()
    }

    /// While some claim has no slot, the time at or after which a poll must be asked to give it one.
    pub fn awaits_poll(&self) -> Option<Time> {
        self.ledger.undated().map(|(_, lease)| lease.since).min()
    }

    /// Gives a slot to each claim that peers have answered after. It is the highest that is known to have
    /// been reached, since this node and all its peers may be replaying.
    pub(super) fn give_slots(&mut self, cx: &mut Cx) {
        if has_outrun(cx, std::mem::replace(&mut self.dating.ticked, (cx.now, cx.members.slot()))) {
            self.dating.hurried_at = cx.now;
        }
        self.count_new_blocks(cx);
        // A node that drains may never be told a slot again.
        let polled = cx.view.poll.filter(|_| !is_slot_guessed(cx) || self.drain.is_on());
        let polled = self.poll_by_refusals(cx).or(polled);
        let polled = polled.filter(|_| self.dating.has_record || !self.dating.is_disk_unread);
        let known = self.highest_slot().max(cx.frontier());
        let polled = polled.map(|poll| Poll { reached: poll.reached.max(known), ..poll });
        let by_clock = |reached| Poll { asked_at: cx.now, reached, lead: 0, claimed: 0 };
        let Some(poll) = Self::slot_by_clock(cx).map(by_clock).or(polled) else { return };
        self.doubt_restored_pins(cx, known.max(cx.view.reached), poll.lead);
        // The retention of a block that is on its way to the disk counts from its custody event.
        let is_arriving =
            |root| self.saving.buffer.get(root).is_some() && !self.saving.writes.has_failed(cx.now);
        let undated = self.ledger.undated();
        let due = undated.map(|(entry, it)| (entry.commitment.root(), it.claim.key(), it.since));
        let due = due.filter(|&(root, _, since)| since <= poll.asked_at && !is_arriving(root));
        for (root, key, since) in Vec::from_iter(due) {
            let slot = poll.reached.max(self.possible_lead(cx, (root, key), since, poll));
            if slot > poll.reached && !self.drain.is_on() {
                self.dating.disputed.insert((root, key), (slot, since));
                continue;
            }
            self.ledger.set_slot(cx.now, root, key, Some(slot));
            if poll.claimed > slot {
                self.dating.disputed.insert((root, key), (poll.claimed, since));
            }
            if self.ledger.get(root).is_some_and(|entry| entry.held().is_empty()) {
                // No save will follow, and a record with no slot would come back as a new pin.
                self.record_pin(cx, root);
            }
            self.review(cx, root);
        }
    }

    /// The disk does not say who has missed a pin's poll. So a validator whose first answer is ahead of the `sure` slot
    /// has the poll repeated for each restored pin that may still be provisional.
    fn doubt_restored_pins(&mut self, cx: &mut Cx, sure: Slot, lead: Slot) {
        let (calendar, claimed) = (cx.members.calendar(), &mut self.dating.first_claimed);
        if std::mem::take(claimed).min(lead) <= *calendar.live(sure).end() {
            return;
        }
        let (mut heights, mut doubted) = (BTreeSet::new(), Vec::new());
        for (entry, lease) in self.ledger.in_slots(0..lead).rev() {
            heights.extend(lease.claim.header().map(|header| calendar.height(header.slot)));
            if heights.len() as u64 > calendar.retained() / 2 {
                break;
            } else if lease.claim.key() == ClaimKey::Pinned
                && lease.since <= self.expiry.started.0
                && lease.is_owed(cx.now, &self.ledger.retention)
            {
                doubted.push(entry.commitment.root());
            }
        }
        for root in doubted {
            self.ledger.set_slot(cx.now, root, ClaimKey::Pinned, None);
            self.review(cx, root);
        }
    }

    /// The highest slot that one validator has claimed for a pin, while the pin is provisional, and otherwise 0.
    fn possible_lead(&mut self, cx: &Cx, pin: (Root, ClaimKey), since: Time, poll: Poll) -> Slot {
        if cx.config.slots_follow_clock {
            return 0;
        }
        let (calendar, live_heights) = (cx.members.calendar(), self.dating.live_heights);
        let new = Provisional {
            since,
            // Liars may publish during a replay, but they have only a third of the turns.
            last_live_height: live_heights + calendar.retained() / 2,
            last_slot: calendar.after(poll.reached, MAX_LEAD_RETENTIONS * calendar.retained()),
            first_slot: poll.reached,
            repeats: 0,
            lead: 0,
        };
        let doubt = self.dating.provisional.entry(pin).or_insert(new);
        if doubt.since != since {
            *doubt = new;
        }
        doubt.lead = doubt.lead.max(poll.lead);
        if doubt.lasts(cx, live_heights) { doubt.lead } else { 0 }
    }

    /// Repeats the poll of each pin that got its slot without this validator's answer, if the validator is ahead.
    /// One that is level may have been ahead, if this node's chain has been catching up since.
    pub(crate) fn on_testimony(&mut self, cx: &mut Cx, Testimony { silence, reached }: Testimony) {
        if silence.start == Time::ZERO {
            self.dating.first_claimed = self.dating.first_claimed.max(reached);
        }
        let known = self.highest_slot().max(cx.frontier());
        let Dating { provisional, live_heights, hurried_at, .. } = &mut self.dating;
        let is_ahead = reached > *cx.members.calendar().live(known).end();
        if !is_ahead && *hurried_at <= silence.start {
            return self.allow_for_slow_catching_up(cx, silence, reached);
        }
        let mut repeated = Vec::new();
        for (&(root, key), doubt) in provisional {
            let was_missed = silence.start < doubt.since && doubt.since <= silence.end;
            if was_missed
                && doubt.repeats < MAX_REPEATS
                && doubt.lasts(cx, *live_heights)
                && let Some(lease) = self.ledger.get(root).and_then(|entry| entry.lease(key))
                && lease.claim.slot().is_some_and(|slot| slot < reached)
                && (is_ahead
                    || (doubt.since < *hurried_at && lease.is_owed(cx.now, &self.ledger.retention)))
            {
                (doubt.since, doubt.repeats) = (cx.now, doubt.repeats + 1);
                repeated.push((root, key));
            }
        }
        for (root, key) in repeated {
            self.ledger.set_slot(cx.now, root, key, None);
            self.review(cx, root);
        }
    }

    /// A chain may also catch up at its usual pace, and then most of its heights have no new block. So a pin
    /// from before such a stretch counts from the slot of a validator that has missed its poll. That adds a
    /// retention at most. In a large set nearly all validators miss each poll, so it shows nothing.
    fn allow_for_slow_catching_up(&mut self, cx: &mut Cx, silence: Range<Time>, reached: Slot) {
        if swell_types::quorum::is_large(cx.quorum.epoch())
            || silence.end - silence.start < LONG_SILENCE
        {
            return;
        }
        let (calendar, live_heights) = (cx.members.calendar(), self.dating.live_heights);
        let missed = self.dating.provisional.iter().filter(|&(&(root, key), doubt)| {
            let slot = self.ledger.get(root).and_then(|entry| entry.lease(key)?.claim.slot());
            let heights = calendar.distance(doubt.first_slot, reached);
            let blocks = live_heights + calendar.retained() / 2 - doubt.last_live_height;
            (silence.start < doubt.since && doubt.since <= silence.end)
                && slot.is_some_and(|slot| slot < reached)
                && (2 * blocks + calendar.leeway + 1..=calendar.kept()).contains(&heights)
        });
        for (root, key) in Vec::from_iter(missed.map(|(&pin, _)| pin)) {
            self.ledger.set_slot(cx.now, root, key, Some(reached));
            self.review(cx, root);
        }
    }

    /// A chain that comes to a disputed slot within the pin's life had been behind, so the pin takes that slot.
    pub(super) fn settle_disputes(&mut self, cx: &mut Cx) {
        let settled = self.dating.disputed.extract_if(.., |_, it| it.0 <= cx.members.slot());
        for ((root, key), (slot, since)) in Vec::from_iter(settled) {
            let lease = self.ledger.get(root).and_then(|entry| entry.lease(key));
            if lease.is_some_and(|it| it.since == since && it.claim.slot() < Some(slot)) {
                self.ledger.set_slot(cx.now, root, key, Some(slot));
                self.review(cx, root);
            }
        }
    }

    pub(super) fn end_doubts(&mut self, cx: &Cx) {
        let Dating { disputed, provisional, live_heights, .. } = &mut self.dating;
        let lease = |&(root, key): &_| self.ledger.get(root)?.lease(key);
        disputed.retain(|pin, _| lease(pin).is_some());
        provisional.retain(|pin, doubt| {
            lease(pin).is_some_and(|it| it.claim.slot().is_none() || doubt.lasts(cx, *live_heights))
        });
    }
}
