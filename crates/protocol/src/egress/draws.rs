//! What peers draw of this node's own blocks, for as long as those are kept.
//!
//! The cap's window ends, because a proposer may be the last to hold its block. That must not let an asker
//! draw the block without end. So a peer is refused when three things hold together: the root has had its whole
//! allowance, that peer has been sent enough to rebuild it, and others are known to hold it.
//!
//! A peer that has not had so much is always served. It may be honest, and reach nobody else.

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::allowance_bytes;
use crate::overlay::Contacts;
use crate::wire::Hop;
use crate::{IndexSet, PeerId};

/// So many times its length rebuilds a block, with its proofs and framing, though a fifth is lost.
const PORTION: f64 = 1.4;
/// The shortest blocks cost more than that, since no chunk is empty and no group is without its proof.
const LEAST_PORTION_BYTES: f64 = 64_000.0;

#[derive(Default)]
struct Drawn {
    block_bytes: u64,
    in_all: usize,
    /// One for each validator at most.
    by_peer: FxHashMap<PeerId, usize>,
    /// The peers that have signed for it, and have kept their links since, and so their disks.
    holders: IndexSet,
}

#[derive(Default)]
pub(crate) struct Draws {
    /// One for each root of the catalog at most.
    roots: FxHashMap<Root, Drawn>,
}

impl Draws {
    pub fn on_publish(&mut self, root: Root, block_bytes: u64) {
        self.roots.insert(root, Drawn { block_bytes, ..Drawn::default() });
    }

    /// Seeds do not count against their entry, which did not ask for them and may not have kept them.
    pub fn on_piece(&mut self, root: Root, peer: PeerId, hop: Hop, bytes: usize) {
        if let Some(drawn) = self.roots.get_mut(&root) {
            drawn.in_all += bytes;
            *drawn.by_peer.entry(peer).or_default() += if hop == Hop::Seed { 0 } else { bytes };
        }
    }

    pub fn on_signed(&mut self, root: Root, peer: PeerId) {
        self.roots.entry(root).and_modify(|drawn| _ = drawn.holders.insert(peer.0));
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.roots.values_mut().for_each(|drawn| _ = drawn.holders.remove(peer.0));
    }

    pub fn prune(&mut self, is_known: impl Fn(Root) -> bool) {
        self.roots.retain(|&root, _| is_known(root));
    }

    /// Whether a peer must get this root from others.
    pub fn refuses(&self, root: Root, peer: PeerId, contacts: &Contacts) -> bool {
        self.roots.get(&root).is_some_and(|drawn| {
            let portion = PORTION * drawn.block_bytes as f64 + LEAST_PORTION_BYTES;
            drawn.in_all >= allowance_bytes(drawn.block_bytes)
                && drawn.by_peer.get(&peer).is_some_and(|&bytes| bytes as f64 >= portion)
                && drawn.is_held_beside(peer, contacts)
        })
    }
}

impl Drawn {
    /// Whether an honest validator other than the asker holds it. The holders have over a third of the stake
    /// of the whole network or, where that is too large to be linked to, half of that of the contacts.
    fn is_held_beside(&self, asker: PeerId, contacts: &Contacts) -> bool {
        let stake = |peer| u128::from(contacts.epoch().stake(peer));
        let all = || (0..contacts.lane_count()).flat_map(|lane| contacts.of_lane(lane));
        let holders = all().filter(|&peer| peer != asker && self.holders.contains(peer.0));
        let held: u128 = holders.map(stake).sum();
        3 * held > contacts.epoch().total_stake()
            || (!contacts.is_full_mesh() && 2 * held > all().map(stake).sum())
    }
}
