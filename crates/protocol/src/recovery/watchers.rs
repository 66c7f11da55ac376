//! The other side of a lookup: answering peers that look for a block, and telling them of more.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use swell_codec::Root;

use crate::catalog::{Catalog, Record};
use crate::custody::Custody;
use crate::cx::Cx;
use crate::egress::Egress;
use crate::transfers::Transfers;
use crate::wire::Message;
use crate::{IndexSet, PeerId, Time};

/// The most watchers of one block that are told in a pass. A list can take a few kilobytes.
const REPORTS_PER_PASS: usize = 16;

#[derive(Default)]
pub(crate) struct Watchers {
    /// The peers that watch each root, in turn, with the count of chunks that each was last told.
    /// There is one for each root of the catalog and each link at most.
    roots: BTreeMap<Root, VecDeque<(PeerId, u32)>>,
}

impl Watchers {
    /// Answers [`Message::Find`]. Any proposer can sign a root again and send nothing, so the slots
    /// of which most is held come first.
    pub fn on_find(cx: &mut Cx, peer: PeerId, root: Root, catalog: &Catalog, custody: &Custody) {
        let mut headers: Vec<_> = catalog.with_root(root).map(|record| record.header).collect();
        headers.sort_by_key(|header| Reverse(custody.held(header.id()).len()));
        headers.truncate(Message::MAX_BATCH);
        if !headers.is_empty() {
            cx.send(peer, Message::Headers(headers));
        }
    }

    /// Answers [`Message::Watch`] with what is `held`, and remembers the peer unless that is enough.
    pub fn on_watch(&mut self, cx: &mut Cx, peer: PeerId, record: &Record, held: IndexSet) {
        let id = record.header.id();
        let watchers = self.roots.entry(id.root).or_default();
        watchers.retain(|&(other, _)| other != peer);
        if held.len() < record.header.commitment.layout().k() {
            watchers.push_back((peer, held.len()));
        }
        cx.send(peer, Message::Holding(id, held));
    }

    /// A peer is being told of so few chunks because others are unread. It would not ask again.
    pub fn on_told_less(&mut self, peer: PeerId, root: Root, count: u32) {
        let watchers = self.roots.entry(root).or_default();
        watchers.retain(|&(other, _)| other != peer);
        watchers.push_back((peer, count));
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        for watchers in self.roots.values_mut() {
            watchers.retain(|&(other, _)| other != peer);
        }
    }

    /// Tells watchers of the roots of which more is `held` than they know.
    pub fn tend<'a>(&mut self, cx: &mut Cx, held: impl Fn(Root) -> Option<(&'a Record, IndexSet)>) {
        self.roots.retain(|&root, watchers| {
            let Some((record, held)) = held(root) else { return false };
            let count = held.len();
            for _ in 0..REPORTS_PER_PASS {
                let due = watchers.iter().position(|&(_, told)| told < count);
                let Some((peer, _)) = due.and_then(|at| watchers.remove(at)) else { break };
                cx.send(peer, Message::Holding(record.header.id(), held.clone()));
                if count < record.header.commitment.layout().k() {
                    watchers.push_back((peer, count));
                }
            }
            !watchers.is_empty()
        });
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
