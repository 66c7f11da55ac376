//! Says whether a term is over. Every answer and every drain asks here.
//!
//! A term ends when its time is over, and the chain has passed its slots. The node's own slot shows that only as far
//! as [peers support it](crate::view::View::supported). Peers' slots show it even while the node's own stands still,
//! but nothing is deleted by them alone.

use swell_codec::Root;
use swell_types::{RETAINED_SLOTS, Slot, Time};

use crate::cx::Env;
use crate::keeper::Keeper;

/// A slot that over a third of the stake has reached, and by which blocks may expire.
fn proven_slot(cx: &Env) -> Slot {
    let is_set_known_to_peers = cx.view.unknown_set_from.is_some();
    if is_set_known_to_peers { cx.view.proven } else { cx.members.expiry_slot(cx.view.proven) }
}

/// True if a promise with this slot and this end in running time has ended, whatever this node's own slot is.
pub fn is_term_over(cx: &Env, slot: Slot, until: Time) -> bool {
    cx.now >= until && slot < cx.members.calendar().oldest(proven_slot(cx))
}

impl Keeper {
    /// The first slot that clients are not told is past the retention, whatever the time.
    /// `is_owed` says that the ledger owes the block in question, so that no earlier deletion counts.
    pub(crate) fn retained_from(&self, cx: &Env, is_owed: bool) -> Slot {
        let is_caught_up = cx.view.is_caught_up(cx.members);
        let own = if is_caught_up { self.ledger.retention.confirmed() } else { 0 };
        let (calendar, slot) = (cx.members.calendar(), own.max(proven_slot(cx)));
        // Until the chain has told a slot, nothing shows that it replays.
        let is_untold = is_caught_up && super::is_slot_guessed(cx);
        let reached = if is_untold { slot.max(self.expiry.reached) } else { slot };
        // A longer retention alone brings no deleted block back. A chain that replays sees no slot expire early.
        let deleted = Some(self.deleted_before())
            .filter(|&it| !is_owed && it <= calendar.before(reached, RETAINED_SLOTS));
        calendar.oldest_for_clients(slot).max(deleted.unwrap_or(0))
    }

    /// True if a chain that replays has passed a slot again whose blocks have been deleted. They do not come back.
    fn is_deleted_and_replayed(&self, cx: &Env, slot: Slot) -> bool {
        let reached = self.expiry.reached.max(cx.view.reached);
        let expired = cx.members.calendar().before(reached, RETAINED_SLOTS);
        !cx.members.follows_clock()
            && cx.members.slot() < reached
            && slot < self.deleted_before().min(cx.members.slot())
            && self.deleted_before() <= expired
    }

    /// True if a claim on this root is in force.
    pub(crate) fn owes(&self, now: Time, root: Root) -> bool {
        self.ledger.get(root).is_some_and(|entry| entry.is_owed(now, &self.ledger.retention))
    }

    /// True if the term of every block of a slot is over. `knows_headers` says that the ledger lacks no header that peers owe.
    pub(crate) fn is_slot_expired(&self, cx: &Env, slot: Slot, knows_headers: bool) -> bool {
        let claims = self.ledger.in_slots(slot..slot.saturating_add(1)).map(|(_, it)| it);
        let owed = claims
            .filter(|it| it.claim.signed().is_some() && it.is_owed(cx.now, &self.ledger.retention));
        let is_prolonged = owed.map(|it| it.is_prolonged).max();
        let is_owed = is_prolonged.is_some();
        if !is_owed && self.is_deleted_and_replayed(cx, slot) {
            true
        } else if slot >= self.retained_from(cx, is_owed) || is_prolonged == Some(true) {
            false
        } else if is_owed {
            // A node that was stopped owes its blocks for longer than peers list the slot's others.
            slot < cx.view.aged && (slot < self.aged_slot(cx.now) || !self.has_seen_begin(slot))
        } else {
            // After all have restarted, nobody knows an earlier slot's age. It is young if its block would still be here.
            let would_be_kept = !cx.members.follows_clock()
                && self.was_listed(slot)
                && slot >= self.ledger.ended_before.max(self.deleted_before());
            slot < cx.view.aged || (knows_headers && !self.has_seen_begin(slot) && !would_be_kept)
        }
    }
}
