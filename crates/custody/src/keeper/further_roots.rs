//! An equivocator's third root for a slot, and any after it.
//!
//! Such a root can have a certificate, so a validator gives and lists its header. But it has signed no receipt for the
//! block, and those who have will keep it. So it fetches the block only for a client or a drain.

use std::time::Duration;

use swell_codec::Root;
use swell_types::{Claim, Event, Header};

use super::Keeper;
use crate::cx::Cx;
use crate::ledger::{Blocks, Entry};

/// A proposer may put so many blocks on every disk for one slot. The second proves that it equivocates.
pub(super) const ROOTS_PER_SLOT: usize = 2;

impl Keeper {
    /// The other roots that this node has taken from a header's proposer for its slot.
    fn rivals(&self, header: &Header) -> impl Iterator<Item = &Entry> {
        let roots = self.ledger.headers_of(header.slot, header.proposer).into_iter();
        let rivals = roots.map(|it| it.id().root).filter(|&it| it != header.id().root);
        rivals.filter_map(|root| self.ledger.get(root))
    }

    pub(super) fn is_further_root(&self, header: &Header) -> bool {
        self.rivals(header).count() >= ROOTS_PER_SLOT
    }

    /// True if a header's block is a further one, which this key cannot have confirmed without a pin.
    /// A disk that lacks the slot's first two may be an old or emptied one, whose key took others.
    pub(super) fn may_skip(&self, cx: &Cx, header: &Header) -> bool {
        let was_stored = |rival: &&Entry| rival.saves() == 0 && !rival.held().is_empty();
        let has_record = || {
            !self.is_recovering()
                && self.rivals(header).filter(was_stored).count() >= ROOTS_PER_SLOT
        };
        !cx.is_follower()
            && self.ledger.get(header.id().root).is_none_or(Entry::is_header_only)
            && self.is_further_root(header)
            && !self.repairing.attendance.was_absent(header.slot)
            && (self.repairing.attendance.has_run_for(header.slot) || has_record())
    }

    /// True if this node has only a further root's header.
    pub(super) fn is_skipped(&self, root: Root) -> bool {
        self.ledger.get(root).filter(|entry| entry.is_header_only()).is_some_and(|entry| {
            entry.claims().filter_map(Claim::signed).any(|header| self.is_further_root(header))
        })
    }

    /// Keeps a header for as long as its listers owe the block.
    pub(super) fn skip(&mut self, cx: &mut Cx, header: Header, left: Duration) {
        let (block, left_ms) = (header.id(), left.as_millis() as u64);
        let claim = Claim::Copied { header, left_ms, is_accepted: true };
        self.ledger.claim_header(cx.now, header.commitment, claim);
        // This node's list vouches for all the headers of the slot.
        self.ledger.set_listed(block.root, Blocks::Served, true);
        if self.owes_verdicts(cx, header.slot) {
            self.ledger.get_mut(block.root).expect("it has just been claimed").announce(&header);
            cx.report(Event::Announced(Box::new(header), header.proposer));
            cx.report(Event::Skipped(block));
        }
    }
}
