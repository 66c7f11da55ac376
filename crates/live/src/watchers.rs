//! The other side of a lookup: answering peers that look for a root, and telling them when there is more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use swell_codec::Root;

use crate::cx::Cx;
use crate::repair::Repair;
use crate::wire::Message;
use crate::{BlockId, Dropped, IndexSet, PeerId};

/// The most watchers of one block that are told in a pass. A list can take a few kilobytes.
const REPORTS_PER_PASS: usize = 16;
/// A peer may watch so many roots: more than its repair has in view. Its oldest then makes way.
const MAX_WATCHED: usize = 512;
/// A pass looks at the roots that are in memory, and at so many others in turn.
const ROOTS_PER_PASS: usize = 512;

/// The chunks of a root that this node would send to a peer that asked now.
pub(crate) struct Offer {
    /// The block under which they are served.
    pub id: BlockId,
    pub chunks: IndexSet,
    /// True if they rebuild the block, so that a watcher needs no more news.
    pub is_enough: bool,
}

#[derive(Default)]
pub(crate) struct Watchers {
    /// The peers that watch each root, in turn, with the count of chunks that each was last told.
    roots: BTreeMap<Root, VecDeque<(PeerId, u32)>>,
    /// The last roots that each link has watched, oldest first. It is a watcher of no other.
    watched: BTreeMap<PeerId, VecDeque<Root>>,
    /// The root at which the next pass begins.
    next: Option<Root>,
}

impl Watchers {
    /// Answers a peer's question, and remembers the peer unless the offer is enough.
    pub fn on_watch(&mut self, cx: &mut Cx, peer: PeerId, offer: Offer) {
        if offer.is_enough {
            self.forget(peer, offer.id.root);
        } else {
            self.remember(cx, peer, offer.id.root, offer.chunks.len());
        }
        cx.send(peer, Message::Holding(offer.id, offer.chunks));
    }

    /// A peer has been `told` of too few chunks, and would not ask again.
    pub fn remember(&mut self, cx: &mut Cx, peer: PeerId, root: Root, told: u32) {
        self.forget(peer, root);
        self.roots.entry(root).or_default().push_back((peer, told));
        let watched = self.watched.entry(peer).or_default();
        watched.retain(|&other| other != root);
        watched.push_back(root);
        if watched.len() > MAX_WATCHED
            && let Some(oldest) = watched.pop_front()
        {
            cx.count_drop(Dropped::Watcher);
            self.forget(peer, oldest);
        }
    }

    fn forget(&mut self, peer: PeerId, root: Root) {
        let Some(watchers) = self.roots.get_mut(&root) else { return };
        watchers.retain(|&(other, _)| other != peer);
        if watchers.is_empty() {
            self.roots.remove(&root);
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        for root in self.watched.remove(&peer).unwrap_or_default() {
            self.forget(peer, root);
        }
    }

    /// Tells watchers of the roots of which more is on `offer` than they know. Those that are `moving` are
    /// the likeliest to have gained.
    pub fn tend(
        &mut self,
        cx: &mut Cx,
        moving: impl Iterator<Item = Root>,
        offer: impl Fn(Root) -> Offer,
    ) {
        let first = self.next.unwrap_or(Root::from_bytes([0; 32]));
        let mut in_turn = self.roots.range(first..).map(|(&root, _)| root);
        let roots: BTreeSet<_> = in_turn.by_ref().take(ROOTS_PER_PASS).chain(moving).collect();
        self.next = in_turn.next();
        for root in roots {
            let Some(mut watchers) = self.roots.remove(&root) else { continue };
            let Offer { id, chunks, is_enough } = offer(root);
            let count = chunks.len();
            for _ in 0..REPORTS_PER_PASS {
                let due = watchers.iter().position(|&(_, told)| told < count);
                let due = due.filter(|_| is_enough || cx.repair.take(cx.now, Repair::Progress));
                let Some((peer, _)) = due.and_then(|at| watchers.remove(at)) else { break };
                cx.send(peer, Message::Holding(id, chunks.clone()));
                if !is_enough {
                    watchers.push_back((peer, count));
                }
            }
            if !watchers.is_empty() {
                self.roots.insert(root, watchers);
            }
        }
    }

    pub fn check_invariants(&self, is_linked: impl Fn(PeerId) -> bool) {
        assert!(self.roots.values().flatten().all(|&(peer, _)| is_linked(peer)));
    }
}

#[cfg(test)]
mod tests;
