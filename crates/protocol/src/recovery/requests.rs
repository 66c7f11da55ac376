//! The roots that clients wait for, and the last resort for those that no link can supply.
//!
//! Such a root may be a slot's third, of which nobody has told us, or be held only by validators
//! that have left. So peers are asked for its headers, and strangers are dialled. Both have one
//! budget for all roots together, so the cost does not grow with their number.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use swell_codec::Root;

use crate::cx::Cx;
use crate::peers::Peers;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{Dropped, PeerId, Time};

/// As many as a driver lets clients wait for. A further request pushes out the one that ends first.
const MAX_REQUESTS: usize = 4096;
/// A client that gave up usually asks again, so its request stands for this much longer.
const LINGER: Duration = Duration::from_secs(1);
/// A root is first asked for after this long, since its header is usually on its way, and then
/// after twice as long each time, up to 4 s.
const FIRST_FIND: Duration = Duration::from_millis(250);
const MAX_FIND_DOUBLINGS: u32 = 4;
/// Each pass of housekeeping asks for this many roots, each of this many peers: about 16 kB a second.
const FINDS_PER_PASS: usize = 4;
const FIND_PEERS: usize = 8;
/// A new link is asked for this many roots, which fit in one packet.
const NEWCOMER_FINDS: usize = 16;
/// Once a root has been asked for this often, each pass also dials one stranger.
const FINDS_BEFORE_DIALLING: u32 = 2;
/// That link is kept for this long, unless it is of use. So a node has eight such at most, and as many
/// from others that are looking too.
const STRANGER_LINGER: Duration = Duration::from_secs(2);

struct Request {
    since: Time,
    until: Time,
    finds: u32,
    find_at: Time,
}

pub(super) struct Requests(BTreeMap<Root, Request>);

impl Requests {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Since when a client has waited for this root, if one does.
    pub fn since(&self, root: Root) -> Option<Time> {
        self.0.get(&root).map(|request| request.since)
    }

    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.0.keys().copied()
    }

    /// Adds or renews a request, and says whether it is new.
    pub fn add(&mut self, cx: &mut Cx, root: Root, until: Time) -> bool {
        let until = until + LINGER;
        if let Some(request) = self.0.get_mut(&root) {
            request.until = request.until.max(until);
            return false;
        }
        if self.0.len() >= MAX_REQUESTS
            && let Some((&first, _)) = self.0.iter().min_by_key(|(_, request)| request.until)
        {
            cx.count_drop(Dropped::Fetch);
            self.0.remove(&first);
        }
        self.0
            .insert(root, Request { since: cx.now, until, finds: 0, find_at: cx.now + FIRST_FIND });
        true
    }

    pub fn remove(&mut self, root: Root) {
        self.0.remove(&root);
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, request| now < request.until);
    }

    /// Housekeeping: looks for the roots that are not `coming`. The newest requests go first, so
    /// that a pile of hopeless ones does not hold them up.
    pub fn look_further(&mut self, cx: &mut Cx, coming: &BTreeSet<Root>, peers: &Peers) {
        let now = cx.now;
        let mut stuck: Vec<_> =
            self.0.iter_mut().filter(|(root, _)| !coming.contains(root)).collect();
        if stuck.iter().any(|(_, request)| request.finds >= FINDS_BEFORE_DIALLING) {
            dial_stranger(cx, peers);
        }
        stuck.retain(|(_, request)| now >= request.find_at);
        stuck.sort_by_key(|(_, request)| Reverse(request.since));
        for (&root, request) in stuck.into_iter().take(FINDS_PER_PASS) {
            request.finds += 1;
            request.find_at = now + FIRST_FIND * (1 << request.finds.min(MAX_FIND_DOUBLINGS));
            for peer in peers.links.live().choose_multiple(&mut cx.rng, FIND_PEERS) {
                cx.send(peer, Message::Find(root));
            }
        }
    }

    /// Asks a peer that has just connected for the roots that are overdue and `is_unknown`.
    pub fn ask_newcomer(&self, cx: &mut Cx, peer: PeerId, is_unknown: impl Fn(Root) -> bool) {
        let mut overdue: Vec<_> =
            self.0.iter().filter(|(_, r)| cx.now - r.since >= FIRST_FIND).collect();
        overdue.sort_by_key(|(_, request)| Reverse(request.since));
        let roots = overdue.into_iter().map(|(&root, _)| root);
        for root in roots.filter(|&root| is_unknown(root)).take(NEWCOMER_FINDS) {
            cx.send(peer, Message::Find(root));
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.0.len() <= MAX_REQUESTS);
    }
}

/// Dials a random validator of a random retained epoch.
fn dial_stranger(cx: &mut Cx, peers: &Peers) {
    let now = cx.now;
    let epoch = peers.members.epochs().choose(&mut cx.rng).expect("there is always an epoch");
    let members = (0..epoch.lanes().count()).flat_map(|lane| epoch.lanes().members(lane));
    let strangers: Vec<_> = members.filter(|&&peer| peers.can_dial(now, epoch, peer)).collect();
    if let Some(&&peer) = strangers.choose(&mut cx.rng) {
        cx.raise(Signal::Connect(peer, STRANGER_LINGER));
    }
}

#[cfg(test)]
mod tests;
