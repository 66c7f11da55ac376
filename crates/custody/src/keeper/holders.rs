//! Decides when a block that waits for a full or slow disk may leave memory.
//!
//! This node has called the block available, or is about to. So the block goes only once an honest validator has
//! synced it: the holders need over a third of the stake, as the signers of a certificate do. A node that cannot
//! link to so much needs half of the peers that it has chosen. A healthy disk never waits for any of this.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use swell_codec::Root;
use swell_types::quorum::{self, Weight};
use swell_types::wire::repair::Repair;
use swell_types::{FollowerId, PeerId, Slot};

use super::Keeper;
use crate::cx::Cx;

/// When room runs short, so many peers are asked in each tick about so many blocks. That is half of the
/// largest small set.
const PEERS_CHECKED: usize = 64;
const BLOCKS_CHECKED: usize = 8;

/// The peers whose word counts, if that does not go by stake.
fn chosen_peers(cx: &Cx) -> Option<Vec<PeerId>> {
    let is_large = quorum::is_large(cx.quorum.epoch());
    match cx.members.me().filter(|_| !cx.is_follower()) {
        Some(_) if is_large => Some(cx.contacts().collect()),
        Some(me) if !cx.members.is_hidden(me) => None,
        _ => Some(cx.live_peers().collect()),
    }
}

fn are_enough(cx: &Cx, holders: &BTreeSet<PeerId>) -> bool {
    let epoch = cx.quorum.epoch();
    let weight = Weight::of(epoch, holders.iter().copied());
    let lacks = |peer: &PeerId| !holders.contains(peer) && Some(*peer) != cx.members.me();
    weight.includes_honest()
        || match chosen_peers(cx) {
            Some(peers) => 2 * peers.iter().filter(|it| !lacks(it)).count() >= peers.len().max(1),
            // The others may not have a third between them.
            None => !Weight::of(epoch, quorum::validators(epoch).filter(lacks)).exceeds(weight),
        }
}

impl Keeper {
    pub(super) fn seek_holders(&mut self, cx: &mut Cx) {
        let (buffer, roots) = (&self.saving.buffer, self.saving.buffer.unbacked());
        let peers = chosen_peers(cx).unwrap_or_else(|| cx.live_peers().collect());
        let (newest, older) = roots.split_at(roots.len().min(BLOCKS_CHECKED / 2));
        let older = older.iter().choose_multiple(cx.rng, BLOCKS_CHECKED / 2);
        for &root in newest.iter().chain(older) {
            let silent = peers.iter().filter(|&&peer| !buffer.is_holder(root, peer));
            for &peer in silent.choose_multiple(cx.rng, PEERS_CHECKED) {
                cx.request(peer, Repair::Check { root });
            }
        }
    }

    pub(super) fn on_holds(&mut self, cx: &mut Cx, peer: PeerId, root: Root, seen: Option<Slot>) {
        if FollowerId::of(peer).is_none() {
            seen.inspect(|&slot| self.count_holder(cx, peer, root, slot));
            self.saving.buffer.on_holder(root, peer, |holders| are_enough(cx, holders));
            self.release_verdicts(cx);
        }
    }
}
