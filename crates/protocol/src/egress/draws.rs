//! What peers draw of this node's own blocks, for as long as those are kept.
//!
//! The cap's window ends, because a proposer may be the last to hold its block. That must not let an asker
//! draw the block without end. So a peer is refused when three things hold together: the root has had its whole
//! allowance, that peer has been sent enough to rebuild it, and others are known to hold it.
//!
//! A peer that has not had so much is always served. It may be honest, and reach nobody else.
//! Where the others that are known may all be liars, its portion grows, ever more slowly, so that no block is stranded.

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::{WINDOW, allowance_bytes};
use crate::overlay::Contacts;
use crate::wire::Hop;
use crate::{IndexSet, PeerId, Time};

/// So many times its length rebuilds a block, with its proofs and framing, though a fifth is lost.
const PORTION: f64 = 1.4;
/// The shortest blocks cost more than that, since no chunk is empty and no group is without its proof.
const LEAST_PORTION_BYTES: f64 = 64_000.0;

#[derive(Default)]
struct Drawn {
    published_at: Time,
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
    pub fn on_publish(&mut self, now: Time, root: Root, block_bytes: u64) {
        self.roots.insert(root, Drawn { published_at: now, block_bytes, ..Drawn::default() });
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

    pub fn forget(&mut self, root: Root) {
        self.roots.remove(&root);
    }

    /// Whether a peer must get this root from others.
    pub fn refuses(&self, now: Time, root: Root, peer: PeerId, contacts: &Contacts) -> bool {
        self.roots.get(&root).is_some_and(|drawn| {
            let portion = PORTION * drawn.block_bytes as f64 + LEAST_PORTION_BYTES;
            let had = drawn.by_peer.get(&peer).map_or(0.0, |&bytes| bytes as f64 / portion);
            drawn.in_all >= allowance_bytes(drawn.block_bytes)
                && had >= 1.0
                && drawn.portions(now, peer, contacts).is_some_and(|most| had >= most)
        })
    }
}

impl Drawn {
    /// How many portions an asker may have, if enough others hold the block for there to be a limit.
    ///
    /// Holders with over a third of all stake include an honest one. A large network's proposer is not linked to
    /// so many, and goes by half of its contacts' stake. That proves nothing, since liars may be all the contacts
    /// that are left. So the asker then has one more portion whenever the block's age doubles.
    fn portions(&self, now: Time, asker: PeerId, contacts: &Contacts) -> Option<f64> {
        let stake = |peer| u128::from(contacts.epoch().stake(peer));
        let all = || (0..contacts.lane_count()).flat_map(|lane| contacts.of_lane(lane));
        let holders = all().filter(|&peer| peer != asker && self.holders.contains(peer.0));
        let held: u128 = holders.map(stake).sum();
        if 3 * held > contacts.epoch().total_stake() {
            return Some(1.0);
        }
        let windows = (now - self.published_at).as_nanos() / WINDOW.as_nanos();
        let doublings = windows.max(1).ilog2();
        (!contacts.is_full_mesh() && 2 * held > all().map(stake).sum())
            .then_some(f64::from(1 + doublings))
    }
}
