//! Pieces that overtook the header or the proof that they are checked against.
//!
//! They have been acknowledged, so they must not be dropped lightly. When there is no room, the
//! packet is not acknowledged in the first place, and its sender will send it again.
//!
//! Those of an early header are *deferred* for as long as that is held, even once it is refused. If all nodes are told of a
//! round a moment after its proposer, they may be all that it can send. They have a room of their own, and hold up no others.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::PACKET_CHUNK_BYTES;

use super::{Env, Transfers};
use crate::cx::Cx;
use crate::signal::Alias;
use crate::wire::{Message, Piece};
use crate::{Dropped, PeerId, Time};

/// One peer may have this much waiting: a round trip's worth of a fast lane.
const PEER_BYTES: usize = 512 << 10;
/// Once all peers together have this much, the waiting room is crowded.
const CROWDED_BYTES: usize = 4 << 20;
/// Both grow so that the room holds what the downlink brings while a lost header is sent again, up to so many times.
const RESEND_S: f64 = 0.15;
const MAX_GROWTH: usize = 8;
/// In a crowded room each peer may still have half a group, so that no peer can take another's room.
const CROWDED_PEER_BYTES: usize = 24 << 10;
/// The room for deferred pieces is crowded only with this much: an entry's share of a large block among five.
const DEFERRED_BYTES: usize = 8 << 20;
/// An honest sender supplies what is missing within a few round trips.
const EXPIRY: Duration = Duration::from_secs(2);
/// Usually the proof is only a little behind, on a path of its own.
pub(super) const PROOF_PATIENCE: Duration = Duration::from_millis(25);

/// What a piece waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Awaited {
    /// The `Announce` that gives this peer's alias its meaning.
    Header(PeerId, Alias),
    /// A proof, named by our alias for its block and by its group.
    Proof(Alias, u16),
}

struct Queue {
    pieces: Vec<(PeerId, Piece)>,
    since: Time,
    asked_at: Time,
}

#[derive(Default)]
pub(super) struct Waiting {
    queues: BTreeMap<Awaited, Queue>,
    bytes: usize,
    peer_bytes: BTreeMap<PeerId, usize>,
    /// The rate of this node's downlink at the last tick, in bytes a second.
    downlink: f64,
}

/// The memory that a piece takes. Even a short one keeps a whole receive buffer from being freed.
fn weight(piece: &Piece) -> usize {
    piece.bytes.len().max(PACKET_CHUNK_BYTES)
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn has_room(&self, peer: PeerId) -> bool {
        let growth = ((self.downlink * RESEND_S) as usize / CROWDED_BYTES).clamp(1, MAX_GROWTH);
        let is_crowded = self.bytes >= growth * CROWDED_BYTES;
        let limit = if is_crowded { CROWDED_PEER_BYTES } else { growth * PEER_BYTES };
        self.peer_bytes.get(&peer).is_none_or(|&bytes| bytes < limit)
    }

    pub fn add(&mut self, now: Time, awaited: Awaited, peer: PeerId, piece: Piece) {
        self.bytes += weight(&piece);
        *self.peer_bytes.entry(peer).or_default() += weight(&piece);
        let queue = Queue { pieces: Vec::new(), since: now, asked_at: now };
        self.queues.entry(awaited).or_insert(queue).pieces.push((peer, piece));
    }

    /// Takes out the pieces that waited for this.
    pub fn release(&mut self, awaited: Awaited) -> Vec<(PeerId, Piece)> {
        let pieces = self.queues.remove(&awaited).map(|queue| queue.pieces).unwrap_or_default();
        for (peer, piece) in &pieces {
            self.bytes -= weight(piece);
            let left = self.peer_bytes.remove(peer).map_or(0, |bytes| bytes - weight(piece));
            if left > 0 {
                self.peer_bytes.insert(*peer, left);
            }
        }
        pieces
    }

    /// Lets go of the chunks of a block that has its verdict.
    pub fn discard(&mut self, alias: Alias) {
        let queues = self.queues.range(Awaited::Proof(alias, 0)..=Awaited::Proof(alias, u16::MAX));
        for awaited in queues.map(|(awaited, _)| *awaited).collect::<Vec<_>>() {
            self.release(awaited);
        }
    }

    /// Drops what has waited too long or `is_void`, and returns how many pieces that was.
    pub fn expire(&mut self, now: Time, is_void: impl Fn(Awaited) -> bool) -> usize {
        let old = self.queues.iter().filter(|(key, q)| now - q.since > EXPIRY || is_void(**key));
        let old: Vec<Awaited> = old.map(|(awaited, _)| *awaited).collect();
        old.into_iter().map(|awaited| self.release(awaited).len()).sum()
    }

    /// The proofs that are overdue, as (sender of a chunk, our alias, group). Each is given again
    /// after the same `patience`.
    pub fn overdue_proofs(
        &mut self,
        now: Time,
        patience: impl Fn(PeerId) -> Duration,
    ) -> Vec<(PeerId, Alias, u16)> {
        let overdue = self.queues.iter_mut().filter_map(|(awaited, queue)| {
            let (&Awaited::Proof(alias, group), &(peer, _)) = (awaited, queue.pieces.last()?)
            else {
                return None;
            };
            (now - queue.asked_at > patience(peer)).then(|| {
                queue.asked_at = now;
                (peer, alias, group)
            })
        });
        overdue.collect()
    }

    /// This proof could not be asked for, so it is given again at once.
    fn keep_overdue(&mut self, alias: Alias, group: u16) {
        self.queues.entry(Awaited::Proof(alias, group)).and_modify(|it| it.asked_at = it.since);
    }

    pub fn check_invariants(&self) {
        let pieces = self.queues.values().flat_map(|queue| &queue.pieces);
        assert_eq!(self.bytes, pieces.map(|(_, piece)| weight(piece)).sum::<usize>());
        assert_eq!(self.bytes, self.peer_bytes.values().sum::<usize>());
    }
}

impl Transfers {
    pub fn can_defer(&self, peer: PeerId) -> bool {
        self.deferred.bytes < DEFERRED_BYTES
            || self.deferred.peer_bytes.get(&peer).is_none_or(|&bytes| bytes < CROWDED_PEER_BYTES)
    }

    /// Keeps a piece until its early header is taken.
    pub fn defer(&mut self, now: Time, peer: PeerId, piece: Piece) {
        self.deferred.add(now, Awaited::Header(peer, piece.alias), peer, piece);
    }

    /// The same for the pieces that have overtaken that header, as far as there is room.
    pub fn defer_waiting(&mut self, cx: &mut Cx, peer: PeerId, theirs: Alias) {
        for (_, piece) in self.waiting.release(Awaited::Header(peer, theirs)) {
            match self.can_defer(peer) {
                true => self.defer(cx.now, peer, piece),
                false => cx.count_drop(Dropped::UnwantedPiece),
            }
        }
    }

    /// Drops the deferred pieces of each peer's alias that `is_void`.
    pub fn drop_deferred(&mut self, cx: &mut Cx, is_void: impl Fn(PeerId, Alias) -> bool) {
        let is_void = |it: &Awaited| matches!(*it, Awaited::Header(peer, at) if is_void(peer, at));
        for awaited in Vec::from_iter(self.deferred.queues.keys().copied().filter(is_void)) {
            cx.counters.dropped.add(Dropped::UnwantedPiece, self.deferred.release(awaited).len());
        }
    }

    /// Asks for overdue proofs.
    pub(super) fn tend_waiting(&mut self, cx: &mut Cx, env: &Env) {
        self.waiting.downlink = env.peers.capacity.downlink();
        let expired = self.waiting.expire(cx.now, |_| false);
        cx.counters.dropped.add(Dropped::UncheckablePiece, expired);
        let rtt = |peer| env.peers.links.get(peer).and_then(|link| link.recent_rtt());
        let patience = |peer| PROOF_PATIENCE + rtt(peer).unwrap_or_default();
        for (peer, alias, group) in self.waiting.overdue_proofs(cx.now, patience) {
            if let Some(transfer) =
                self.memory.by_alias(alias).filter(|transfer| transfer.fetcher().is_some())
                && (transfer.is_live() || !env.peers.links.is_congested(peer))
            {
                // A question that has yet to arrive is not overdue. Repeats would hold it up ever longer.
                let question = Message::NeedProof(transfer.id(), group);
                match env.peers.links.get(peer).is_some_and(|link| link.has_queued(&question)) {
                    true => self.waiting.keep_overdue(alias, group),
                    false => cx.send(peer, question),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
