//! How far this disk has followed the chain, and whether it may hold more than could be read.

use std::time::Duration;

use swell_types::{Claim, Slot, Time};

use crate::DiskJob;
use crate::cx::Cx;
use crate::ledger::Retention;
use crate::view::MAX_LEAD_RETENTIONS;

/// An unread file may hide custody for two retentions, and for this long at least.
const UNREAD_MATTERS: Duration = Duration::from_secs(1200);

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
        self.is_read || matches!(unread, Unread::No)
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
        if !matches!(unread, Unread::No) {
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
#[derive(Clone, Copy, Debug)]
pub enum Unread {
    No,
    /// The slot is the first that was no guess.
    Since(Time, Option<Slot>),
    /// Whatever the unread files have has expired.
    Outlived,
}

impl Unread {
    pub fn on_news(&mut self, now: Time, is_unread: bool) {
        *self = match *self {
            _ if !is_unread => Self::No,
            Self::No => Self::Since(now, None),
            unchanged => unchanged,
        };
    }

    /// Stops minding the unread files once all that they can hold has expired.
    pub fn outlive(&mut self, cx: &Cx, reached: Reached, retention: &Retention) {
        let Self::Since(since, first) = self else { return };
        let (calendar, slot) = (cx.members.calendar(), cx.members.slot());
        let first = *first.get_or_insert(slot.max(reached.slot));
        if cx.now - *since >= UNREAD_MATTERS.max(2 * retention.kept())
            && (cx.config.slots_follow_clock || slot >= calendar.after(first, 2 * calendar.kept()))
        {
            *self = Self::Outlived;
        }
    }
}
