//! What the rest of custody, and clients, may ask.

use swell_codec::Root;
use swell_types::{BlockStatus, CustodyStatus, Header, Membership, Slot, Time};

use super::Custodian;
use crate::Promise;
use crate::cx::Env;
use crate::expiry::Terms;
use crate::holdings::{Facts, Listing};
use crate::repair::Unjudged;
use crate::view::View;

impl Custodian {
    /// What the ledger knows of a root.
    pub fn facts(&self, root: Root, members: &Membership) -> Facts {
        self.holdings.facts(root, members)
    }

    /// A root's acknowledged chunks. `None` means "ask again".
    pub fn listing(
        &self,
        now: Time,
        root: Root,
        view: &View,
        members: &Membership,
    ) -> Option<Listing> {
        let is_unconfirmed = self.handover.debts.is_unconfirmed(root);
        let listing = self.holdings.listing(now, root, is_unconfirmed, view, members)?;
        // A node serves what it holds with no help from peers, so it waits for their lists only if it knows of a lack.
        let is_short = listing.chunks.is_empty() || self.holdings.lacks_owed_chunks(root);
        let may_have_lost = listing.is_complete && is_short && self.may_have_lost(now, root);
        Some(Listing { may_have_lost, ..listing })
    }

    /// True if this node has lost chunks of a root that it still owes, or may have confirmed some with an earlier disk.
    /// No client is told meanwhile that the node lacks them.
    pub fn may_have_lost(&self, now: Time, root: Root) -> bool {
        let attendance = &self.repairer.attendance;
        // A process that was only cut off has all that it has confirmed. A root with no claim may be of any slot.
        let slot = self.holdings.ledger.get(root).map_or(Some(Slot::MAX), |it| it.latest_slot());
        let is_earlier =
            attendance.recovery.is_on || slot.is_none_or(|it| !attendance.has_run_for(it));
        let is_refilling = self.repairer.may_lack_blocks(&self.holdings);
        self.holdings.has_lost(now, root)
            || self.holdings.has_lost_archived(root)
            || self.pins.apart.may_have(root)
            || (is_earlier && is_refilling && self.repairer.may_have_lost(&self.holdings, root))
    }

    /// True from the start of a pause or a cut until this node has read what it has missed, and has its part of this root.
    pub fn may_have_missed(&self, now: Time, root: Root, view: &View) -> bool {
        view.is_partitioned
            || self.is_paused(now)
            || self.repairer.may_have_lost(&self.holdings, root)
    }

    /// True if a root is owed for a slot in which another process may have had this node's key.
    pub(crate) fn is_of_earlier_process(&self, now: Time, root: Root) -> bool {
        let entry = self.holdings.ledger.get(root).filter(|_| self.holdings.owes(now, root));
        let slot = entry.and_then(|entry| entry.latest_slot());
        slot.is_some_and(|slot| !self.repairer.attendance.has_run_for(slot))
    }

    /// The retained blocks, newest first: all, or those of one root or slot. `sent_bytes` is left at zero.
    pub fn blocks(
        &self,
        root: Option<Root>,
        slot: Option<Slot>,
        most: usize,
        members: &Membership,
    ) -> Vec<(Option<Header>, BlockStatus)> {
        self.holdings.blocks(root, slot, most, members)
    }

    pub(crate) fn terms(&self, cx: &Env) -> Terms<'_> {
        let (deleted_before, is_in_touch) =
            (self.repairer.deletions.before(cx), self.repairer.is_in_touch(cx));
        Terms { holdings: &self.holdings, expiry: &self.expiry, deleted_before, is_in_touch }
    }

    pub(crate) fn unjudged<'a>(&'a self, cx: &'a Env) -> Unjudged<'a> {
        self.repairer.unjudged(cx, &self.holdings, &self.headers)
    }

    /// The retention for the disk to keep with each claim that this process saves.
    pub fn promise(&self) -> Promise {
        self.holdings.ledger.promise()
    }

    /// True if this node has accepted a header of one of these slots.
    pub fn has_header_in(&self, slots: std::ops::Range<Slot>) -> bool {
        self.holdings.ledger.in_slots(slots).any(|it| it.1.claim.header().is_some())
    }

    /// The highest slot that this disk has ever reached.
    pub fn reached(&self) -> Slot {
        self.holdings.reached.slot()
    }

    /// True if the disk may have custody that could not be read.
    pub fn is_unread(&self) -> bool {
        self.holdings.is_unread()
    }

    /// True if the process has been paused, and has yet to notice.
    pub fn is_paused(&self, now: Time) -> bool {
        self.repairer.is_paused(now)
    }

    /// True while a round of repair reads peers' lists.
    pub fn is_reading_lists(&self) -> bool {
        self.repairer.is_listing()
    }

    /// True if this key may have signed a slot on another disk, and the lists that would show it are still being read.
    pub fn may_lack_own_header(&self, slot: Slot) -> bool {
        let attendance = &self.repairer.attendance;
        attendance.recovery.is_on && slot < attendance.first_slot && self.is_reading_lists()
    }

    pub(super) fn is_refilling(&self) -> bool {
        self.repairer.may_lack_blocks(&self.holdings)
            || self.pins.outbox.is_awaited()
            || self.pins.apart.is_unread
    }

    pub(crate) fn is_standby(&self) -> bool {
        self.handover.is_standby
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.handover.debts.is_on()
    }

    /// True while all that this node has confirmed is freshly confirmed elsewhere, or has expired.
    pub fn is_safe_to_wipe(&self) -> bool {
        !self.is_archive() && self.handover.is_safe_to_wipe(&self.holdings, &self.repairer)
    }

    /// True if this node keeps blocks that have expired elsewhere, so that no peer can take them over.
    pub fn is_archive(&self) -> bool {
        self.holdings.ledger.is_archive()
    }

    /// The first slot whose validator set an archive needs. An unread file may have any slot's block.
    pub fn first_archived(&self) -> Option<Slot> {
        let is_unknown = self.is_archive() && self.holdings.is_unread();
        is_unknown.then_some(0).or_else(|| self.holdings.ledger.first_archived())
    }

    /// True if this node keeps a block of this slot whose header it has not accepted.
    pub fn has_unaccepted_block(&self, slot: Slot) -> bool {
        let ledger = &self.holdings.ledger;
        ledger.unaccepted(slot..slot.saturating_add(1)).map(Header::id).any(|block| {
            ledger.get(block.root).is_some_and(|it| !it.is_bare() && it.accepted(block).is_none())
        })
    }

    /// What is owed and not held, and how far a drain has come.
    pub fn status(&self) -> CustodyStatus {
        CustodyStatus {
            refilling: self.is_refilling(),
            to_fetch: self.holdings.jobs.to_fetch(),
            unobtainable: self.holdings.jobs.unobtainable().count(),
            draining: self.handover.debts.is_on(),
            to_hand_over: self.handover.debts.open().len(),
        }
    }

    /// True if an emptied node would not learn of some pin that this one has confirmed.
    pub fn has_unrecorded_pins(&self) -> bool {
        self.pins.outbox.current_keepers().next().is_some()
            && self.pins.outbox.has_unrecorded()
            && !self.is_safe_to_wipe()
    }

    /// The roots that a drain still waits for.
    pub fn to_hand_over(&self) -> Vec<Root> {
        self.handover.debts.open().collect()
    }

    /// The roots that readiness has stopped waiting for.
    pub fn unobtainable(&self) -> Vec<Root> {
        self.holdings.jobs.unobtainable().collect()
    }

    /// True if the disk has had no pause for 5 s.
    pub fn is_disk_slow(&self, now: Time) -> bool {
        self.holdings.writes().is_slow(now)
    }

    /// True if the disk has refused every save for a second.
    pub fn is_disk_failing(&self, now: Time) -> bool {
        self.holdings.writes().is_failing(now)
    }

    /// The memory that the saves under way hold.
    pub fn saving_bytes(&self) -> u64 {
        self.holdings.writes().bytes()
    }

    /// Panics if the parts disagree.
    pub fn check_invariants(&self) {
        self.holdings.check_invariants();
    }
}
