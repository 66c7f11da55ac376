//! The debts of a drain: which roots this node must hand over, for what terms, and who has confirmed each.
//!
//! A debt keeps the term that its root had when it was added, so later claims neither hide nor prolong it. It is
//! *open* while too few of its confirmers count. A confirmation counts only if it signs this drain's nonce, and
//! only while its signer stays linked, since a peer that has gone may have lost its disk. One that loses a block
//! while it is linked takes its confirmation back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Claim, IndexSet, PeerId, Slot, Term, Time};

use crate::ledger::{Lease, Ledger, PINS, Retention, in_turn, plain};

/// After a pass through the open roots, a peer gets the next offer this much later.
const OFFER_AGAIN: Duration = Duration::from_millis(500);
/// That pause, for a peer that has confirmed too short a term. Each offer costs it a read.
const OFFER_AFTER_SHORTFALL: Duration = Duration::from_secs(5);
/// So many debts are checked in each tick, in turn, for whether they have ended.
const CHECKS_PER_TICK: usize = 2048;

/// Confirming a block for this term takes back an earlier confirmation.
pub const NO_TERM: Term = Term { slot: None, left_ms: 0 };

pub type Nonce = [u8; 16];

#[derive(Clone, Debug, Default)]
pub struct Debt {
    /// The debt lasts while this slot is retained, and until this running time. Neither ever falls.
    pub slot: Slot,
    pub until: Time,
    /// True while a pin of the root waits for its slot. The debt cannot end then, and is offered with no slot.
    pub is_undated: bool,
    /// True if the node has only a part of the block, and nobody can rebuild it.
    is_waived: bool,
    /// True while the term is over by the peers' slots. Those may be false, and fall again.
    is_over: bool,
    /// True if a longer retention has moved `slot` on from the claims' own, `claimed_slot`, or promises more time.
    is_prolonged: bool,
    claimed_slot: Slot,
    confirmers: IndexSet,
}

impl Debt {
    /// Lengthens the debt to cover a claim. Confirmations of a shorter term no longer count.
    fn cover(&mut self, now: Time, lease: &Lease) {
        let slot = lease.owed_slot();
        if slot > Some(self.slot) || lease.owed_until > self.until.max(now) {
            self.confirmers = IndexSet::EMPTY;
        }
        self.slot = self.slot.max(slot.unwrap_or(0));
        self.until = self.until.max(lease.owed_until);
        self.is_undated |= slot.is_none();
        self.is_prolonged |= lease.is_prolonged;
        self.claimed_slot = self.claimed_slot.max(lease.claim.slot().unwrap_or(0));
    }
}

#[derive(Clone, Debug, Default)]
pub struct Debts {
    /// Absent unless the node is draining.
    pub nonce: Option<Nonce>,
    pub began_at: Time,
    debts: BTreeMap<Root, Debt>,
    open: BTreeSet<Root>,
    /// The roots that have been added since the last [`review`](Self::review).
    added: BTreeSet<Root>,
    last_checked: Option<Root>,
    /// The peers that have confirmed anything on their present links.
    confirmers: IndexSet,
    /// The last root that was offered to each peer, and when the next offer is due.
    offered: BTreeMap<PeerId, (Option<Root>, Time)>,
}

impl Debts {
    pub fn new(now: Time, nonce: Option<Nonce>) -> Self {
        Self { nonce, began_at: now, ..Self::default() }
    }

    pub fn is_on(&self) -> bool {
        self.nonce.is_some()
    }

    /// Makes a debt of a root, if a drain is on. The next [`review`](Self::review) gives it its term.
    pub fn add(&mut self, now: Time, root: Root) {
        if self.is_on() {
            self.debts.entry(root).or_insert_with(|| Debt { until: now, ..Debt::default() });
            self.added.insert(root);
            self.open.insert(root);
        }
    }

    /// True if the node has had this root only since its drain began, and so has not confirmed it.
    pub fn is_unconfirmed(&self, root: Root) -> bool {
        self.is_on() && !self.debts.contains_key(&root)
    }

    /// What is left of a debt, once that is known.
    pub fn term(&self, now: Time, root: Root, retention: &Retention) -> Option<Term> {
        let debt = self.debts.get(&root).filter(|_| !self.added.contains(&root))?;
        let slot = (!debt.is_undated).then_some(debt.claimed_slot);
        let term = retention.stated(slot, debt.slot - debt.claimed_slot, debt.until - now);
        Some(if debt.is_prolonged { term } else { plain(term) })
    }

    /// Gives new debts their terms. Of the others, it lets some follow their pins, which get their slots late, and
    /// notes those that `are_over`, and forgets those that `have_ended`.
    /// `suffice` says whether some confirmers are enough.
    pub fn review(
        &mut self,
        now: Time,
        ledger: &Ledger,
        are_over: impl Fn(&Debt) -> bool,
        have_ended: impl Fn(Root) -> bool,
        suffice: impl Fn(&IndexSet) -> bool,
    ) {
        let added = std::mem::take(&mut self.added);
        let due = Vec::from_iter(in_turn(&self.debts, self.last_checked).take(CHECKS_PER_TICK));
        self.last_checked = due.last().copied();
        for &root in added.iter().chain(due.iter().filter(|root| !added.contains(root))) {
            let Some(debt) = self.debts.get_mut(&root) else { continue };
            let (entry, is_added) = (ledger.get(root), added.contains(&root));
            let was_undated = std::mem::take(&mut debt.is_undated);
            debt.is_waived &= entry.is_some_and(|entry| !entry.may_be_whole());
            if let Some(entry) = entry {
                // An earlier header of the root may have a longer retention than the latest ones.
                let all = entry.claims().map(Claim::key).take_while(|_| is_added);
                let leases = all.chain(PINS).filter_map(|key| entry.lease(key));
                leases.for_each(|lease| debt.cover(now, lease));
            }
            if debt.is_undated && !was_undated {
                debt.confirmers = IndexSet::EMPTY;
            }
            let was_over = debt.is_over;
            debt.is_over = !debt.is_undated && are_over(debt);
            if entry.is_none() || have_ended(root) {
                self.debts.remove(&root);
                self.open.remove(&root);
            } else if debt.is_waived
                || debt.is_over
                || ((is_added || was_over) && suffice(&debt.confirmers))
            {
                self.open.remove(&root);
            } else if was_over || debt.confirmers.is_empty() {
                self.open.insert(root);
            }
        }
    }

    /// Stops waiting for a root, for as long as the node has only a part of it.
    pub fn waive(&mut self, root: Root) {
        if let Some(debt) = self.debts.get_mut(&root) {
            (debt.is_waived, debt.confirmers) = (true, IndexSet::EMPTY);
            self.open.remove(&root);
        }
    }

    pub fn open(&self) -> impl ExactSizeIterator<Item = Root> {
        self.open.iter().copied()
    }

    pub fn is_open(&self, root: Root) -> bool {
        self.open.contains(&root)
    }

    /// The peers that have had offers since their links last went.
    pub fn asked(&self) -> impl Iterator<Item = PeerId> {
        self.offered.keys().copied()
    }

    pub fn confirmers(&self) -> impl Iterator<Item = PeerId> {
        self.confirmers.iter().map(PeerId)
    }

    /// The next roots to offer to a peer, `most` at most. Unless it `is_linked`, it can fetch only those that others have.
    pub fn next_offer(
        &mut self,
        now: Time,
        peer: PeerId,
        is_linked: bool,
        most: usize,
    ) -> Vec<Root> {
        let (after, due_at) = self.offered.entry(peer).or_default();
        if now < *due_at {
            return Vec::new();
        }
        let later = self.open.range(after.unwrap_or(Root::from_bytes([0; 32]))..).copied();
        let lacking = later
            .filter(|root| !self.debts[root].confirmers.contains(peer.0) && Some(*root) != *after);
        let in_reach = lacking.filter(|root| is_linked || !self.debts[root].confirmers.is_empty());
        let roots = Vec::from_iter(in_reach.take(most));
        match roots.get(most - 1) {
            Some(&last) => *after = Some(last),
            None => (*after, *due_at) = (None, now + OFFER_AGAIN),
        }
        roots
    }

    /// Counts a peer's checked confirmation of a debt's whole term.
    pub fn on_confirmed(&mut self, root: Root, peer: PeerId, suffice: impl Fn(&IndexSet) -> bool) {
        let Some(debt) = self.debts.get_mut(&root) else { return };
        self.confirmers.insert(peer.0);
        if debt.confirmers.insert(peer.0) && suffice(&debt.confirmers) {
            self.open.remove(&root);
        }
    }

    /// A peer no longer has a block that it may have confirmed.
    pub fn on_retracted(&mut self, root: Root, peer: PeerId, suffice: impl Fn(&IndexSet) -> bool) {
        let Some(debt) = self.debts.get_mut(&root) else { return };
        if debt.confirmers.remove(peer.0) && !debt.is_over && !suffice(&debt.confirmers) {
            self.open.insert(root);
        }
    }

    /// A peer has confirmed less than is owed.
    pub fn on_shortfall(&mut self, now: Time, peer: PeerId) {
        self.offered.entry(peer).or_default().1 = now + OFFER_AFTER_SHORTFALL;
    }

    /// Works out afresh which debts are open, since the rule for which confirmers `suffice` has changed.
    pub fn recount(&mut self, suffice: impl Fn(&IndexSet) -> bool) {
        // Most debts have the same confirmers.
        let nobody = IndexSet::EMPTY;
        let mut last = (&nobody, false);
        self.open.clone_from(&self.added);
        for (&root, debt) in &self.debts {
            if *last.0 != debt.confirmers {
                last = (&debt.confirmers, suffice(&debt.confirmers));
            }
            self.open.extend((!last.1 && !debt.is_waived && !debt.is_over).then_some(root));
        }
    }

    /// A peer may come back with an empty disk, so it must confirm everything again.
    pub fn on_link_down(&mut self, peer: PeerId, suffice: impl Fn(&IndexSet) -> bool) {
        self.offered.remove(&peer);
        if self.confirmers.remove(peer.0) {
            self.debts.values_mut().for_each(|debt| _ = debt.confirmers.remove(peer.0));
            self.recount(suffice);
        }
    }
}
