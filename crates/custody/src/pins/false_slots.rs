//! Tells a slot that was told in error from one that a replaying chain has yet to come back to.
//!
//! Both leave a slot on record that is far beyond the present one. A false one would keep every later pin for
//! ever. The difference is that a replay has no new blocks, so only a whole retention of those proves a slot false.
//! A block that is read from a disk or fetched for a client is not new, and liars cannot give the proof alone.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::quorum::Weight;
use swell_types::{BlockId, Header, PeerId, Slot};

use super::records::Records;
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::view::MAX_LEAD_RETENTIONS;

/// So many new headers may wait to be counted. Others are left out, which only delays the proof.
const MAX_UNCOUNTED: usize = 4096;

/// The new blocks since a much later slot came on record.
#[derive(Clone, Debug, Default)]
pub struct NewBlocks {
    /// These count once they are accepted. The chain may name a proposer after its header has come.
    uncounted: BTreeMap<BlockId, Header>,
    /// The number of heights that have had one, and the last of them.
    heights: u64,
    last_height: u64,
    /// By how many those have lately outnumbered the heights with none.
    surplus: u64,
    proposers: BTreeSet<PeerId>,
    /// The number of heights that have had a new block while they were live. It never restarts.
    pub live_heights: u64,
}

impl NewBlocks {
    pub fn restart(&mut self) {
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

    /// The live path has brought a header. This must come before the ledger takes it.
    pub fn note_if_new(&mut self, cx: &Cx, holdings: &Holdings, header: &Header) {
        let (root, uncounted) = (header.commitment.root(), &mut self.uncounted);
        let is_known = holdings.ledger.get(root).is_some()
            || holdings.ledger.tombstones.get(root).is_some()
            || holdings.requests.contains_key(&root);
        let is_live = cx.members.live_slots().contains(&header.slot);
        if !is_known && is_live && !cx.config.slots_follow_clock && uncounted.len() < MAX_UNCOUNTED
        {
            uncounted.insert(header.id(), *header);
        }
    }

    pub fn count(&mut self, cx: &Cx, holdings: &Holdings) {
        for (block, header) in std::mem::take(&mut self.uncounted) {
            let is_accepted = holdings.is_accepted(&header);
            let height = cx.members.calendar().height(header.slot);
            if is_accepted && height > self.last_height {
                self.surplus = self.surplus.saturating_sub(height - self.last_height - 1) + 1;
                (self.heights, self.last_height) = (self.heights + 1, height);
                self.proposers.extend(cx.members.find(&header.proposer));
                self.live_heights += 1;
            } else if !is_accepted && cx.members.live_slots().contains(&header.slot) {
                self.uncounted.insert(block, header);
            }
        }
    }

    /// Once a slot is proven false, no new pin gets it. The pins that have it keep it, unless it is so far
    /// ahead that they would never end. Those get a whole retention from now.
    pub fn forget_false_slot(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        records: &mut Records,
    ) {
        let (calendar, slot) = (cx.members.calendar(), cx.members.slot());
        let beyond = calendar.after(slot, calendar.retained());
        let far = calendar.after(slot, MAX_LEAD_RETENTIONS * calendar.retained());
        let pins =
            holdings.ledger.in_slots(far..Slot::MAX).filter(|it| it.1.claim.signed().is_none());
        let pins = pins.chain(holdings.ledger.undated().filter(|it| it.1.floor >= far));
        let pins = Vec::from_iter(pins.map(|it| (it.0.commitment.root(), it.1.claim.key())));
        let has_far_records = records.latest_slot() >= far;
        if pins.is_empty() && !has_far_records && holdings.reached.highest() < beyond {
            self.restart();
        } else if self.are_proof(cx) {
            self.restart();
            holdings.reached.forget(cx);
            if has_far_records {
                records.limit_slots(beyond);
            }
            for (root, key) in pins {
                holdings.ledger.drop_false_slot(cx.now, root, key);
                holdings.review(cx, root);
            }
        }
    }
}
