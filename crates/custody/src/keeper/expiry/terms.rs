//! Says whether a term is over. Every answer and every drain asks here.
//!
//! A term ends when its time is over, and the chain has passed its slots. The node's own slot shows that only as far
//! as [peers support it](crate::view::View::supported). Peers' slots show it even while the node's own stands still,
//! but nothing is deleted by them alone.

use swell_codec::Root;
use swell_types::{RETAINED_SLOTS, Slot, Time};

use crate::answer::Horizon;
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
    /// How far slots are past their two terms. `is_owed` says that the ledger owes the block in question, so that no
    /// earlier deletion counts.
    pub(crate) fn horizon(&self, cx: &Env, is_owed: bool) -> Horizon {
        let is_caught_up = cx.view.is_caught_up(cx.members);
        let own = if is_caught_up { self.ledger.retention.confirmed() } else { 0 };
        let (calendar, slot) = (cx.members.calendar(), own.max(proven_slot(cx)));
        // Until the chain has told a slot, nothing shows that it replays.
        let is_untold = is_caught_up && super::is_slot_guessed(cx);
        let reached = if is_untold { slot.max(self.expiry.reached) } else { slot };
        // A longer retention alone brings no deleted block back. A chain that replays sees no slot expire early.
        // Peers may have had a longer retention than this disk, which only their lists show.
        let counts = |&deleted: &Slot| {
            !is_owed && deleted <= calendar.before(reached, RETAINED_SLOTS) && self.is_in_touch(cx)
        };
        let deleted = Some(self.expiry.deletions.before()).filter(counts).unwrap_or(0);
        Horizon {
            retained_from: calendar.oldest_for_clients(slot).max(deleted),
            aged: cx.view.aged.max(deleted),
        }
    }

    /// True if a chain that replays has passed a slot again whose blocks have been deleted. They do not come back.
    fn is_deleted_and_replayed(&self, cx: &Env, slot: Slot) -> bool {
        let reached = self.expiry.reached.max(cx.view.reached);
        let expired = cx.members.calendar().before(reached, RETAINED_SLOTS);
        !cx.members.follows_clock()
            && cx.members.slot() < reached
            && slot < self.expiry.deletions.before().min(cx.members.slot())
            && self.expiry.deletions.before() <= expired
    }

    /// True if a claim on this root is in force.
    pub(crate) fn owes(&self, now: Time, root: Root) -> bool {
        self.ledger.get(root).is_some_and(|entry| entry.is_owed(now, &self.ledger.retention))
    }

    /// True if a slot is past its slots and its time, and so is every longer term that one of its blocks has.
    pub(crate) fn is_slot_expired(&self, cx: &Env, slot: Slot) -> bool {
        let claims = self.ledger.in_slots(slot..slot.saturating_add(1)).map(|(_, it)| it);
        let owed = claims
            .filter(|it| it.claim.signed().is_some() && it.is_owed(cx.now, &self.ledger.retention));
        let is_prolonged = owed.map(|it| it.is_prolonged).max();
        let is_owed = is_prolonged.is_some();
        let horizon = self.horizon(cx, is_owed);
        if !is_owed && self.is_deleted_and_replayed(cx, slot) {
            true
        } else if !horizon.is_past(slot) || is_prolonged == Some(true) {
            false
        } else {
            // A node that was stopped owes its blocks for longer than peers list the slot's others.
            !is_owed || slot < self.aged_slot(cx.now) || !self.has_seen_begin(slot)
        }
    }
}
