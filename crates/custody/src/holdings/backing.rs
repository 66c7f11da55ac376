//! Decides when a block that waits for a full or slow disk may leave memory.
//!
//! This node has called the block available, or is about to. So the block goes only once an honest validator has
//! synced it: the holders need over a third of the stake, as the signers of a certificate do. A node that cannot
//! link to so much needs half of the peers that it has chosen. A healthy disk never waits for any of this.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use swell_codec::Root;
use swell_types::quorum::Weight;
use swell_types::wire::repair::Repair;
use swell_types::{PeerId, Slot, quorum};

use super::Holdings;
use crate::cx::Cx;

/// When room runs short, so many peers are asked in each tick about so many blocks. That is half of the
/// largest small set.
const PEERS_CHECKED: usize = 64;
const BLOCKS_CHECKED: usize = 8;

fn are_enough(cx: &Cx, holders: &BTreeSet<PeerId>) -> bool {
    let epoch = cx.quorum.epoch();
    let weight = Weight::of(epoch, holders.iter().copied());
    let lacks = |peer: &PeerId| !holders.contains(peer) && Some(*peer) != cx.members.me();
    weight.includes_honest()
        || match cx.authority().counted_holders(cx) {
            Some(peers) => 2 * peers.iter().filter(|it| !lacks(it)).count() >= peers.len().max(1),
            // The others may not have a third between them.
            None => !Weight::of(epoch, quorum::validators(epoch).filter(lacks)).exceeds(weight),
        }
}

impl Holdings {
    pub fn seek_holders(&mut self, cx: &mut Cx) {
        let (buffer, roots) = (&self.buffer, self.buffer.unbacked());
        let peers = cx.authority().counted_holders(cx).unwrap_or_else(|| cx.live_peers().collect());
        let (newest, older) = roots.split_at(roots.len().min(BLOCKS_CHECKED / 2));
        let older = older.iter().choose_multiple(cx.rng, BLOCKS_CHECKED / 2);
        for &root in newest.iter().chain(older) {
            let silent = peers.iter().filter(|&&peer| !buffer.is_holder(root, peer));
            for &peer in silent.choose_multiple(cx.rng, PEERS_CHECKED) {
                cx.request(peer, Repair::Check { root });
            }
        }
    }

    /// A validator says that it has synced a whole block.
    pub fn on_holder(&mut self, cx: &mut Cx, peer: PeerId, root: Root) {
        self.buffer.on_holder(root, peer, |holders| are_enough(cx, holders));
        self.release_verdicts(cx);
    }

    /// A peer may come back without its disk, so its copies no longer count.
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.buffer.on_link_down(peer);
    }

    /// A peer asks whether this node has a whole block. Its previous link was last live in the slot `seen_in`.
    pub fn on_check(&mut self, cx: &mut Cx, peer: PeerId, root: Root, seen_in: Option<Slot>) {
        let is_kept = self.ledger.get(root).is_some_and(|entry| {
            entry.held().len() >= entry.k() && entry.is_owed(cx.now, &self.ledger.retention)
        });
        if is_kept && !cx.is_draining {
            cx.answer(peer, Repair::Holds { root, seen_in });
        }
    }
}
