//! Gives slots to the claims that have none from a signature.
//!
//! Where the chain tells the slots, a pin takes its slot from a quorum's poll. The whole quorum may lag, so that
//! slot is *provisional*: one validator that is ahead can delay it, or have the poll repeated. That validator may lie,
//! so its word stops counting once the chain has published enough blocks, which a chain that replays does not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{ClaimKey, Slot, Time};

use super::false_slots::NewBlocks;
use super::outbox::Outbox;
use crate::chain::{is_slot_guessed, slot_by_clock};
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::view::{MAX_LEAD_RETENTIONS, Poll, Testimony};

/// No pin has a later slot. The next stands for "no slot yet" in lists, and is in no range of slots.
pub const LAST_SLOT: Slot = Slot::MAX - 1;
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
pub struct Dating {
    started_at: Time,
    pub new_blocks: NewBlocks,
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

impl Dating {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    /// Gives an adopted claim the slot for which it waits on one validator's word. False if it still has none.
    pub fn date_adopted(&mut self, cx: &Cx, holdings: &mut Holdings, root: Root) -> bool {
        let lease = holdings.ledger.get(root).and_then(|entry| entry.lease(ClaimKey::Adopted));
        let Some(lease) = lease.filter(|it| it.claim.slot().is_none()) else { return true };
        let disputed = self.disputed.get(&(root, ClaimKey::Adopted));
        let slot = disputed.filter(|it| it.1 == lease.since).map(|it| it.0);
        if slot.is_some() {
            holdings.ledger.set_slot(cx.now, root, ClaimKey::Adopted, slot);
        }
        slot.is_some()
    }

    /// Gives a slot to each claim that peers have answered after. It is the highest that is known to have
    /// been reached, since this node and all its peers may be replaying. A leaver has only the poll `by_refusals`.
    pub fn give_slots(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        outbox: &mut Outbox,
        by_refusals: Option<Poll>,
    ) {
        if has_outrun(cx, std::mem::replace(&mut self.ticked, (cx.now, cx.members.slot()))) {
            self.hurried_at = cx.now;
        }
        self.new_blocks.count(cx, holdings);
        // A node that drains may never be told a slot again.
        let polled = cx.view.poll.filter(|_| !is_slot_guessed(cx) || cx.is_draining);
        let polled = by_refusals.or(polled);
        let polled = polled.filter(|_| holdings.reached.is_known(holdings.unread));
        let known = holdings.reached.highest().max(cx.frontier());
        let polled = polled.map(|poll| Poll { reached: poll.reached.max(known), ..poll });
        let by_clock = |reached| Poll { asked_at: cx.now, reached, lead: 0, claimed: 0 };
        let Some(poll) = slot_by_clock(cx).map(by_clock).or(polled) else { return };
        self.doubt_restored_pins(cx, holdings, known.max(cx.view.reached), poll.lead);
        // The retention of a block that is on its way to the disk counts from its custody event.
        let is_arriving =
            |root| holdings.is_buffered(root) && !holdings.writes().has_failed(cx.now);
        let undated = holdings.ledger.undated();
        let due = undated.map(|(entry, it)| (entry.commitment.root(), it.claim.key(), it.since));
        let due = due.filter(|&(root, _, since)| since <= poll.asked_at && !is_arriving(root));
        for (root, key, since) in Vec::from_iter(due) {
            let slot = poll.reached.max(self.possible_lead(cx, (root, key), since, poll));
            if slot > poll.reached && !cx.is_draining {
                self.disputed.insert((root, key), (slot, since));
                continue;
            }
            holdings.ledger.set_slot(cx.now, root, key, Some(slot));
            if poll.claimed > slot {
                self.disputed.insert((root, key), (poll.claimed, since));
            }
            if holdings.ledger.get(root).is_some_and(|entry| entry.held().is_empty()) {
                // No save will follow, and a record with no slot would come back as a new pin.
                outbox.record_pin(cx, holdings, root);
            }
            holdings.review(cx, root);
        }
    }

    /// The disk does not say who has missed a pin's poll. So a validator whose first answer is ahead of the `sure` slot
    /// has the poll repeated for each restored pin that may still be provisional.
    fn doubt_restored_pins(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        sure: Slot,
        lead: Slot,
    ) {
        let (calendar, claimed) = (cx.members.calendar(), &mut self.first_claimed);
        if std::mem::take(claimed).min(lead) <= *calendar.live(sure).end() {
            return;
        }
        let (mut heights, mut doubted) = (BTreeSet::new(), Vec::new());
        for (entry, lease) in holdings.ledger.in_slots(0..lead).rev() {
            heights.extend(lease.claim.header().map(|header| calendar.height(header.slot)));
            if heights.len() as u64 > calendar.retained() / 2 {
                break;
            } else if lease.claim.key() == ClaimKey::Pinned
                && lease.since <= self.started_at
                && lease.is_owed(cx.now, &holdings.ledger.retention)
            {
                doubted.push(entry.commitment.root());
            }
        }
        for root in doubted {
            holdings.ledger.set_slot(cx.now, root, ClaimKey::Pinned, None);
            holdings.review(cx, root);
        }
    }

    /// The highest slot that one validator has claimed for a pin, while the pin is provisional, and otherwise 0.
    fn possible_lead(&mut self, cx: &Cx, pin: (Root, ClaimKey), since: Time, poll: Poll) -> Slot {
        if cx.config.slots_follow_clock {
            return 0;
        }
        let (calendar, live_heights) = (cx.members.calendar(), self.new_blocks.live_heights);
        let new = Provisional {
            since,
            // Liars may publish during a replay, but they have only a third of the turns.
            last_live_height: live_heights + calendar.retained() / 2,
            last_slot: calendar.after(poll.reached, MAX_LEAD_RETENTIONS * calendar.retained()),
            first_slot: poll.reached,
            repeats: 0,
            lead: 0,
        };
        let doubt = self.provisional.entry(pin).or_insert(new);
        if doubt.since != since {
            *doubt = new;
        }
        doubt.lead = doubt.lead.max(poll.lead);
        if doubt.lasts(cx, live_heights) { doubt.lead } else { 0 }
    }

    /// Repeats the poll of each pin that got its slot without this validator's answer, if the validator is ahead.
    /// One that is level may have been ahead, if this node's chain has been catching up since.
    pub fn on_testimony(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        Testimony { silence, reached }: Testimony,
    ) {
        if silence.start == Time::ZERO {
            self.first_claimed = self.first_claimed.max(reached);
        }
        let known = holdings.reached.highest().max(cx.frontier());
        let Dating { provisional, new_blocks: NewBlocks { live_heights, .. }, hurried_at, .. } =
            self;
        let is_ahead = reached > *cx.members.calendar().live(known).end();
        if !is_ahead && *hurried_at <= silence.start {
            return self.allow_for_slow_catching_up(cx, holdings, silence, reached);
        }
        let mut repeated = Vec::new();
        for (&(root, key), doubt) in provisional {
            let was_missed = silence.start < doubt.since && doubt.since <= silence.end;
            if was_missed
                && doubt.repeats < MAX_REPEATS
                && doubt.lasts(cx, *live_heights)
                && let Some(lease) = holdings.ledger.get(root).and_then(|entry| entry.lease(key))
                && lease.claim.slot().is_some_and(|slot| slot < reached)
                && (is_ahead
                    || (doubt.since < *hurried_at
                        && lease.is_owed(cx.now, &holdings.ledger.retention)))
            {
                (doubt.since, doubt.repeats) = (cx.now, doubt.repeats + 1);
                repeated.push((root, key));
            }
        }
        for (root, key) in repeated {
            holdings.ledger.set_slot(cx.now, root, key, None);
            holdings.review(cx, root);
        }
    }

    /// A chain may also catch up at its usual pace, and then most of its heights have no new block. So a pin
    /// from before such a stretch counts from the slot of a validator that has missed its poll. That adds a
    /// retention at most. In a large set nearly all validators miss each poll, so it shows nothing.
    fn allow_for_slow_catching_up(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        silence: Range<Time>,
        reached: Slot,
    ) {
        if swell_types::quorum::is_large(cx.quorum.epoch())
            || silence.end - silence.start < LONG_SILENCE
        {
            return;
        }
        let (calendar, live_heights) = (cx.members.calendar(), self.new_blocks.live_heights);
        let missed = self.provisional.iter().filter(|&(&(root, key), doubt)| {
            let slot = holdings.ledger.get(root).and_then(|entry| entry.lease(key)?.claim.slot());
            let heights = calendar.distance(doubt.first_slot, reached);
            let blocks = live_heights + calendar.retained() / 2 - doubt.last_live_height;
            (silence.start < doubt.since && doubt.since <= silence.end)
                && slot.is_some_and(|slot| slot < reached)
                && (2 * blocks + calendar.leeway + 1..=calendar.kept()).contains(&heights)
        });
        for (root, key) in Vec::from_iter(missed.map(|(&pin, _)| pin)) {
            holdings.ledger.set_slot(cx.now, root, key, Some(reached));
            holdings.review(cx, root);
        }
    }

    /// A chain that comes to a disputed slot within the pin's life had been behind, so the pin takes that slot.
    pub fn settle_disputes(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        let settled = self.disputed.extract_if(.., |_, it| it.0 <= cx.members.slot());
        for ((root, key), (slot, since)) in Vec::from_iter(settled) {
            let lease = holdings.ledger.get(root).and_then(|entry| entry.lease(key));
            if lease.is_some_and(|it| it.since == since && it.claim.slot() < Some(slot)) {
                holdings.ledger.set_slot(cx.now, root, key, Some(slot));
                holdings.review(cx, root);
            }
        }
    }

    pub fn end_doubts(&mut self, cx: &Cx, holdings: &Holdings) {
        let Dating { disputed, provisional, new_blocks: NewBlocks { live_heights, .. }, .. } = self;
        let lease = |&(root, key): &_| holdings.ledger.get(root)?.lease(key);
        disputed.retain(|pin, _| lease(pin).is_some());
        provisional.retain(|pin, doubt| {
            lease(pin).is_some_and(|it| it.claim.slot().is_none() || doubt.lasts(cx, *live_heights))
        });
    }
}
