//! Tells a slot that was told in error from one that a replaying chain has yet to come back to.
//!
//! Both leave a slot on record that is far beyond the present one. A false one would keep every later pin for
//! ever. The difference is that a replay has no new blocks, so only a whole retention of those proves a slot false.
//! A block that is read from a disk or fetched for a client is not new, and liars cannot give the proof alone.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::quorum::Weight;
use swell_types::{BlockId, Header, PeerId, Slot};

use super::Keeper;
use crate::cx::Cx;
use crate::view::MAX_LEAD_RETENTIONS;

/// So many new headers may wait to be counted. Others are left out, which only delays the proof.
const MAX_UNCOUNTED: usize = 4096;

/// The new blocks since a much later slot came on record.
#[derive(Clone, Debug, Default)]
pub(super) struct NewBlocks {
    /// These count once they are accepted. The chain may name a proposer after its header has come.
    uncounted: BTreeMap<BlockId, Header>,
    /// The number of heights that have had one, and the last of them.
    heights: u64,
    last_height: u64,
    /// By how many those have lately outnumbered the heights with none.
    surplus: u64,
    proposers: BTreeSet<PeerId>,
}

impl NewBlocks {
    fn restart(&mut self) {
        (self.heights, self.surplus) = (0, 0);
        self.proposers.clear();
    }

    /// Liars have neither most of the turns, nor over a third of the stake.
    fn are_proof(&self, cx: &Cx) -> bool {
        let (retained, epoch) = (cx.members.calendar().retained(), cx.members.current_epoch());
        let has_honest = || {
            cx.members.me().is_some_and(|me| self.proposers.contains(&me))
                || Weight::of(epoch, self.proposers.iter().copied()).includes_honest()
        };
        self.surplus >= retained || (self.heights >= retained && has_honest())
    }
}

impl Keeper {
    /// The live path has brought a header. This must come before the ledger takes it.
    pub(super) fn note_if_new(&mut self, cx: &Cx, header: &Header) {
        let (root, uncounted) = (header.commitment.root(), &mut self.dating.new_blocks.uncounted);
        let is_known = self.ledger.get(root).is_some()
            || self.ledger.tombstones.get(root).is_some()
            || self.requests.contains_key(&root);
        let is_live = cx.members.live_slots().contains(&header.slot);
        if !is_known && is_live && !cx.config.slots_follow_clock && uncounted.len() < MAX_UNCOUNTED
        {
            uncounted.insert(header.id(), *header);
        }
    }

    pub(super) fn count_new_blocks(&mut self, cx: &Cx) {
        for (block, header) in std::mem::take(&mut self.dating.new_blocks.uncounted) {
            let (is_accepted, new) = (self.is_accepted(&header), &mut self.dating.new_blocks);
            let height = cx.members.calendar().height(header.slot);
            if is_accepted && height > new.last_height {
                new.surplus = new.surplus.saturating_sub(height - new.last_height - 1) + 1;
                (new.heights, new.last_height) = (new.heights + 1, height);
                new.proposers.extend(cx.members.find(&header.proposer));
                self.dating.live_heights += 1;
            } else if !is_accepted && cx.members.live_slots().contains(&header.slot) {
                new.uncounted.insert(block, header);
            }
        }
    }

    /// Once a slot is proven false, no new pin gets it. The pins that have it keep it, unless it is so far
    /// ahead that they would never end. Those get a whole retention from now.
    pub(super) fn forget_false_slot(&mut self, cx: &mut Cx) {
        let (calendar, slot) = (cx.members.calendar(), cx.members.slot());
        let beyond = calendar.after(slot, calendar.retained());
        let far = calendar.after(slot, MAX_LEAD_RETENTIONS * calendar.retained());
        let pins = self.ledger.in_slots(far..Slot::MAX).filter(|it| it.1.claim.signed().is_none());
        let pins = pins.chain(self.ledger.undated().filter(|it| it.1.floor >= far));
        let pins = Vec::from_iter(pins.map(|it| (it.0.commitment.root(), it.1.claim.key())));
        let has_far_records = self.records.latest_slot() >= far;
        if pins.is_empty() && !has_far_records && self.highest_slot() < beyond {
            self.dating.new_blocks.restart();
        } else if self.dating.new_blocks.are_proof(cx) {
            self.dating.new_blocks.restart();
            self.dating.stored_slot = 0;
            self.set_reached(cx, slot);
            if has_far_records {
                self.records.limit_slots(beyond);
            }
            for (root, key) in pins {
                self.ledger.drop_false_slot(cx.now, root, key);
                self.review(cx, root);
            }
        }
    }
}
