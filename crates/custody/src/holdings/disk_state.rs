//! How far this disk has followed the chain, and whether it may hold more than could be read.

use swell_types::{Claim, Slot};

use crate::DiskJob;
use crate::cx::Cx;
use crate::view::MAX_LEAD_RETENTIONS;

/// The highest slot that this disk has ever reached.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reached {
    /// By the disk's record.
    slot: Slot,
    /// By the stored claims.
    by_claims: Slot,
    /// True once the disk has given its record.
    is_read: bool,
}

impl Reached {
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The slot by the record or by the claims, whichever is later.
    pub fn highest(&self) -> Slot {
        self.slot.max(self.by_claims)
    }

    /// False while a later slot may be in a file that could not be read.
    pub fn is_known(&self, unread: Unread) -> bool {
        self.is_read || unread == Unread::No
    }

    fn set(&mut self, cx: &mut Cx, slot: Slot) {
        self.slot = slot;
        cx.disk(DiskJob::Reached(slot));
    }

    pub fn raise(&mut self, cx: &mut Cx, slot: Slot) {
        if slot > self.slot {
            self.set(cx, slot);
        }
    }

    /// Goes back to the current slot, since the later one is proven false.
    pub fn forget(&mut self, cx: &mut Cx) {
        self.by_claims = 0;
        self.set(cx, cx.members.slot());
    }

    /// The disk has read its record.
    pub fn on_read(&mut self, cx: &mut Cx, slot: Slot, unread: Unread) {
        (self.slot, self.is_read) = (self.slot.max(slot), true);
        if unread == Unread::Yes {
            // A lower slot may be on its way to the disk.
            self.set(cx, self.slot);
        }
    }

    /// The record is never synced, and claims are. So they make up for one that is lost or a little old.
    /// A claim that is far beyond it is of a slot that has been proven false.
    pub fn on_stored_claim(&mut self, cx: &Cx, claim: &Claim) {
        let (calendar, recorded) = (cx.members.calendar(), self.slot);
        let slot = match claim {
            Claim::Pinned { floor, .. } => *floor,
            _ => claim.header().map_or(0, |header| *calendar.live(header.slot).start()),
        };
        let last = calendar.after(recorded, MAX_LEAD_RETENTIONS * calendar.retained());
        if recorded == 0 || slot <= last {
            self.by_claims = self.by_claims.max(slot);
        }
    }
}

/// Whether the disk may have entries that could not be read.
///
/// Each claim's term is in the file that holds the claim, so no wait shows that an unread file has expired. Only the
/// disk ends this state: it reads the file, or finds that the operator has deleted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unread {
    No,
    Yes,
}

impl Unread {
    pub fn on_news(&mut self, is_unread: bool) {
        *self = if is_unread { Self::Yes } else { Self::No };
    }
}
