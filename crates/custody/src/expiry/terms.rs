//! Says whether a term is over. Every answer asks here.
//!
//! A term ends when its time is over, and the chain has passed its slots. The node's own slot shows that only as far
//! as [peers support it](crate::view::View::supported). Peers' slots show it even while the node's own stands still,
//! but nothing is deleted by them alone.

use swell_types::{RETAINED_SLOTS, Slot};

use super::Expiry;
use crate::answer::Horizon;
use crate::chain::{is_slot_guessed, proven_slot};
use crate::cx::Env;
use crate::holdings::Holdings;

/// What an answer needs in order to call a block or a slot expired.
pub struct Terms<'a> {
    pub holdings: &'a Holdings,
    pub expiry: &'a Expiry,
    /// Earlier slots have been deleted, here or at an honest peer.
    pub deleted_before: Slot,
    /// True if this node has read a quorum's lists since it was last paused or cut off.
    pub is_in_touch: bool,
}

impl Terms<'_> {
    /// How far slots are past their two terms. `is_owed` says that the ledger owes the block in question, so that no
    /// earlier deletion counts.
    pub fn horizon(&self, cx: &Env, is_owed: bool) -> Horizon {
        let is_caught_up = cx.view.is_caught_up(cx.members);
        let own = if is_caught_up { self.holdings.ledger.retention.confirmed() } else { 0 };
        let (calendar, slot) = (cx.members.calendar(), own.max(proven_slot(cx)));
        // Until the chain has told a slot, nothing shows that it replays.
        let is_untold = is_caught_up && is_slot_guessed(cx);
        let reached = if is_untold { slot.max(self.holdings.reached.slot()) } else { slot };
        // A longer retention alone brings no deleted block back. A chain that replays sees no slot expire early.
        // Peers may have had a longer retention than this disk, which only their lists show.
        let counts = |&deleted: &Slot| {
            !is_owed && deleted <= calendar.before(reached, RETAINED_SLOTS) && self.is_in_touch
        };
        let deleted = Some(self.deleted_before).filter(counts).unwrap_or(0);
        Horizon {
            retained_from: calendar.oldest_for_clients(slot).max(deleted),
            aged: cx.view.aged.max(deleted),
        }
    }

    /// True if a chain that replays has passed a slot again whose blocks have been deleted. They do not come back.
    fn is_deleted_and_replayed(&self, cx: &Env, slot: Slot) -> bool {
        let reached = self.holdings.reached.slot().max(cx.view.reached);
        let expired = cx.members.calendar().before(reached, RETAINED_SLOTS);
        !cx.members.follows_clock()
            && cx.members.slot() < reached
            && slot < self.deleted_before.min(cx.members.slot())
            && self.deleted_before <= expired
    }

    /// True if a slot is past its slots and its time, and so is every longer term that one of its blocks has.
    pub fn is_slot_expired(&self, cx: &Env, slot: Slot) -> bool {
        let claims = self.holdings.ledger.in_slots(slot..slot.saturating_add(1)).map(|(_, it)| it);
        let owed = claims.filter(|it| {
            it.claim.signed().is_some() && it.is_promised(cx.now, &self.holdings.ledger.retention)
        });
        let is_prolonged = owed.map(|it| it.is_prolonged).max();
        let is_owed = is_prolonged.is_some();
        let horizon = self.horizon(cx, is_owed);
        if self.holdings.ledger.is_archived(slot) {
            false
        } else if !is_owed && self.is_deleted_and_replayed(cx, slot) {
            true
        } else if !horizon.is_past(slot) || is_prolonged == Some(true) {
            false
        } else {
            // A node that was stopped owes its blocks for longer than peers list the slot's others.
            !is_owed || slot < self.holdings.aged_slot(cx.now) || !self.expiry.has_seen_begin(slot)
        }
    }
}
