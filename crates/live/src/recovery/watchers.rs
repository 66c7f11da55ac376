//! The other side of a lookup: answering peers that look for a block, and telling them of more.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use swell_codec::Root;

use super::TWINS_IN_VIEW;
use crate::catalog::{Catalog, Record};
use crate::custody::Custody;
use crate::cx::Cx;
use crate::egress::Egress;
use crate::transfers::Transfers;
use crate::wire::Message;
use crate::{Dropped, IndexSet, PeerId, Time};

/// The most watchers of one block that are told in a pass. A list can take a few kilobytes.
const REPORTS_PER_PASS: usize = 16;
/// A peer may watch so many roots: twice the gaps that it has in view. Its oldest then makes way.
const MAX_WATCHED: usize = 512;
/// A pass looks at the roots that are in memory, and at so many others in turn.
const ROOTS_PER_PASS: usize = 512;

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
    /// Answers [`Message::Find`]. Any proposer can sign a root again and send nothing, so the slots
    /// of which most is held come first.
    pub fn on_find(cx: &mut Cx, peer: PeerId, root: Root, catalog: &Catalog, custody: &Custody) {
        let saved =
            custody.saved_as(root).take(TWINS_IN_VIEW).filter_map(|id| catalog.unexpired(id));
        let records = catalog.with_root(root).take(TWINS_IN_VIEW).chain(saved);
        let mut headers: Vec<_> = records.map(|record| record.header).collect();
        headers.sort_by_key(|header| Reverse(header.slot));
        headers.dedup();
        headers.sort_by_key(|header| Reverse(custody.held(header.id()).len()));
        headers.truncate(Message::MAX_BATCH);
        if !headers.is_empty() {
            cx.send(peer, Message::Headers(headers));
        }
    }

    /// Answers [`Message::Watch`] with what is `held`, and remembers the peer unless that is enough.
    pub fn on_watch(&mut self, cx: &mut Cx, peer: PeerId, record: &Record, held: IndexSet) {
        let id = record.header.id();
        if held.len() < record.header.commitment.layout().k() {
            self.remember(cx, peer, id.root, held.len());
        } else {
            self.forget(peer, id.root);
        }
        cx.send(peer, Message::Holding(id, held));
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

    /// Tells watchers of the roots of which more is `held` than they know. Those that are `moving` are
    /// the likeliest to have gained.
    pub fn tend<'a>(
        &mut self,
        cx: &mut Cx,
        moving: impl Iterator<Item = Root>,
        held: impl Fn(Root) -> Option<(&'a Record, IndexSet)>,
    ) {
        let first = self.next.unwrap_or(Root::from_bytes([0; 32]));
        let mut in_turn = self.roots.range(first..).map(|(&root, _)| root);
        let roots: BTreeSet<_> = in_turn.by_ref().take(ROOTS_PER_PASS).chain(moving).collect();
        self.next = in_turn.next();
        for root in roots {
            let Some(mut watchers) = self.roots.remove(&root) else { continue };
            let Some((record, held)) = held(root) else { continue };
            let count = held.len();
            for _ in 0..REPORTS_PER_PASS {
                let due = watchers.iter().position(|&(_, told)| told < count);
                let Some((peer, _)) = due.and_then(|at| watchers.remove(at)) else { break };
                cx.send(peer, Message::Holding(record.header.id(), held.clone()));
                if count < record.header.commitment.layout().k() {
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

/// The chunks of a block that this node would send to a peer that asked now.
pub(crate) fn servable(
    now: Time,
    record: &Record,
    transfers: &Transfers,
    custody: &Custody,
    egress: &Egress,
) -> IndexSet {
    let id = record.header.id();
    if now < egress.allowed_at(record.alias) || transfers.askers_wait(now, id) {
        return IndexSet::EMPTY;
    }
    let mut held = custody.held_of(id.root);
    held.add_all(transfers.chunks(id).unwrap_or(&IndexSet::EMPTY));
    held
}

#[cfg(test)]
mod tests;
