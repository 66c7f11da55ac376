//! The progress of a drain: which roots this node must hand over, and who has confirmed each.
//!
//! A confirmation counts only if it signs this drain's nonce. An earlier receipt would not do, since its
//! signer may have been wiped since.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{IndexSet, PeerId, Term, Time};

use crate::ledger::{Lease, Ledger, in_turn};

/// After a pass through the open roots, a peer gets the next offer this much later.
const OFFER_AGAIN: Duration = Duration::from_millis(500);
/// So many roots are checked in each tick, in turn, for whether they are still owed.
const CHECKS_PER_TICK: usize = 2048;

pub type Nonce = [u8; 16];

#[derive(Clone, Debug, Default)]
pub struct Drain {
    /// Absent unless the node is draining.
    pub nonce: Option<Nonce>,
    pub began_at: Time,
    /// With each root, the time up to which its claims count. The node confirms no later one.
    roots: BTreeMap<Root, Time>,
    /// The roots that too few peers have confirmed, with those peers.
    open: BTreeMap<Root, IndexSet>,
    last_checked: Option<Root>,
    /// The last root that was offered to each peer, and when the next offer is due.
    offered: BTreeMap<PeerId, (Option<Root>, Time)>,
}

impl Drain {
    pub fn new(now: Time, nonce: Option<Nonce>) -> Self {
        Self { nonce, began_at: now, ..Self::default() }
    }

    pub fn is_on(&self) -> bool {
        self.nonce.is_some()
    }

    /// Adds a root with all the claims that it has now, if a drain is on. Its earlier confirmations no longer count.
    pub fn add(&mut self, now: Time, root: Root) {
        if self.is_on() {
            self.roots.insert(root, now);
            self.open.insert(root, IndexSet::EMPTY);
        }
    }

    /// True if the node has had this root only since its drain began, and so has not confirmed it.
    pub fn is_unconfirmed(&self, root: Root) -> bool {
        self.is_on() && !self.roots.contains_key(&root)
    }

    /// What is left of the promises that were made for a root before it was added.
    pub fn promised(&self, now: Time, ledger: &Ledger, root: Root) -> Option<Term> {
        let &added_at = self.roots.get(&root)?;
        let counts = |lease: &Lease| lease.since <= added_at || lease.claim.signed().is_none();
        ledger.get(root)?.term(now, &ledger.retention, counts)
    }

    /// Forgets the roots whose promises are over, and those that fail a test.
    pub fn retain(&mut self, now: Time, ledger: &Ledger, is_owed: impl Fn(Root) -> bool) {
        for root in Vec::from_iter(in_turn(&self.roots, self.last_checked).take(CHECKS_PER_TICK)) {
            self.last_checked = Some(root);
            if !is_owed(root) || self.promised(now, ledger, root).is_none() {
                self.roots.remove(&root);
                self.open.remove(&root);
            }
        }
    }

    pub fn open(&self) -> impl ExactSizeIterator<Item = Root> {
        self.open.keys().copied()
    }

    /// The next roots to offer to a peer, `most` at most.
    pub fn next_offer(&mut self, now: Time, peer: PeerId, most: usize) -> Vec<Root> {
        let (after, due_at) = self.offered.entry(peer).or_default();
        if now < *due_at {
            return Vec::new();
        }
        let later = self.open.range(after.unwrap_or(Root::from_bytes([0; 32]))..);
        let lacking = later.filter_map(|(&root, peers)| {
            (!peers.contains(peer.0) && Some(root) != *after).then_some(root)
        });
        let roots = Vec::from_iter(lacking.take(most));
        match roots.get(most - 1) {
            Some(&last) => *after = Some(last),
            None => (*after, *due_at) = (None, now + OFFER_AGAIN),
        }
        roots
    }

    /// Counts a peer's checked confirmation of a root.
    pub fn on_confirmed(&mut self, root: Root, peer: PeerId, suffice: impl Fn(&IndexSet) -> bool) {
        if self.open.get_mut(&root).is_some_and(|peers| peers.insert(peer.0) && suffice(peers)) {
            self.close(root);
        }
    }

    /// Stops waiting for a root.
    pub fn close(&mut self, root: Root) {
        self.open.remove(&root);
    }

    /// A peer may come back with an empty disk, so it must confirm the open roots again.
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.offered.remove(&peer);
        self.open.values_mut().for_each(|peers| _ = peers.remove(peer.0));
    }
}
