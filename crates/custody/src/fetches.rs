//! Merges the fetches that clients, relays and repair want into one standing order for each root.

use std::collections::{BTreeMap, BTreeSet};

use swell_codec::{Commitment, Root};
use swell_types::seam::{Command, Fetch, Goal, Priority};

use crate::cx::Cx;
use crate::holdings::Facts;
use crate::search::{Query, Search};

/// This many blocks are fetched for one peer at a time, and this many for all peers.
const MAX_RELAYED_PER_PEER: usize = 8;
const MAX_RELAYED: usize = 128;

/// The orders that are brought up to date.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Review {
    All,
    /// Those of relays and of repair, which wait for places. Clients' orders do not, and there can be thousands.
    Queued,
}

#[derive(Clone, Debug, Default)]
pub struct Fetches {
    /// The orders that the live path has.
    standing: BTreeMap<Root, Fetch>,
    /// What repair last wanted.
    repairs: BTreeMap<Root, Fetch>,
    /// The roots that have had their verdict since the last tick. Repair may want them until they are saved.
    decided: BTreeSet<Root>,
}

impl Fetches {
    /// Takes repair's wants. Returns every root whose order may have to change, the most urgent first.
    pub fn set_repairs(&mut self, wants: Vec<Fetch>, search: &Search, review: Review) -> Vec<Root> {
        let is_due = |priority| review == Review::All || !matches!(priority, Priority::Client(_));
        let queries = search.iter().filter(|(_, query)| query.priority().is_none_or(is_due));
        let standing = self.standing.iter().filter(|(_, fetch)| is_due(fetch.priority));
        let mut sought = Vec::from_iter(queries.map(|(root, query)| (query.began_at, root)));
        sought.sort_unstable();
        let wanted = wants.iter().map(|fetch| fetch.commitment.root());
        let all = sought.into_iter().map(|it| it.1).chain(wanted).chain(standing.map(|it| *it.0));
        let mut seen = BTreeSet::new();
        let roots = all.filter(|&root| seen.insert(root)).collect();
        self.repairs = wants.into_iter().map(|fetch| (fetch.commitment.root(), fetch)).collect();
        roots
    }

    /// The commitment of a root that repair wants.
    pub fn repaired(&self, root: Root) -> Option<Commitment> {
        self.repairs.get(&root).map(|fetch| fetch.commitment)
    }

    pub fn is_ordered(&self, root: Root) -> bool {
        self.standing.contains_key(&root)
    }

    pub fn on_tick(&mut self) {
        self.decided.clear();
    }

    /// A verdict ends the root's order. Returns its priority, if it had one.
    pub fn on_verdict(&mut self, root: Root) -> Option<Priority> {
        self.decided.insert(root);
        self.standing.remove(&root).map(|fetch| fetch.priority)
    }

    /// Brings one root's order up to date. `sought` is its search, with what the ledger knows of it.
    pub fn update(&mut self, cx: &mut Cx, root: Root, sought: Option<(&Query, &Facts)>) {
        let repair = self.repairs.get(&root).filter(|_| !self.decided.contains(&root));
        let whole = sought.and_then(|(query, facts)| self.whole_block(cx, root, query, facts));
        let Some(mut fetch) = whole.or_else(|| repair.cloned()) else {
            if self.standing.remove(&root).is_some() {
                cx.command(Command::Cancel(root));
            }
            return;
        };
        let listers = repair.into_iter().flat_map(|repair| repair.holders.iter().copied());
        let found = sought.into_iter().flat_map(|(query, _)| query.holders(cx));
        let mut seen = BTreeSet::new();
        fetch.holders = found.chain(listers).filter(|&peer| seen.insert(peer)).collect();
        if self.standing.get(&root) != Some(&fetch) {
            self.standing.insert(root, fetch.clone());
            cx.command(Command::Fetch(Box::new(fetch)));
        }
    }

    /// The fetch for a client or a peer. A peer's begins only once a holder is known, so that roots which
    /// nobody has do not take its places.
    fn whole_block(&self, cx: &Cx, root: Root, query: &Query, facts: &Facts) -> Option<Fetch> {
        let (priority, (commitment, is_allowed)) = (query.priority()?, query.commitment?);
        let others = self.standing.iter().filter(|it| *it.0 != root).map(|it| it.1.priority);
        let relayed = others.filter(|other| matches!(other, Priority::Relay(_)));
        // An offer that has brought nothing so far may be a slow holder's. It yields to newer offers.
        let places = MAX_RELAYED_PER_PEER / if query.is_coming(cx) { 1 } else { 2 };
        let may_begin = query.client.is_some()
            || (query.is_offered(cx)
                && relayed.clone().count() < MAX_RELAYED
                && relayed.filter(|&other| other == priority).count() < places);
        let header = facts.header.or(query.header);
        let fetch = Fetch { commitment, header, goal: Goal::Block, holders: Vec::new(), priority };
        (is_allowed && may_begin).then_some(fetch)
    }
}
