//! Pulls blocks from a process on standby, one at a time from each.
//!
//! Each request is for one *window* of chunks. Nothing else controls congestion on these connections. So a pull has
//! one more request under way after each window that came whole, and only one after a loss.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Pieces, Proof};
use swell_types::wire::Spare;
use swell_types::{IndexSet, PeerId, Term, Time};

use super::{REMEMBERED_ASKS, send};
use crate::cx::Cx;
use crate::keeper::{Keeper, validator_key};
use crate::ledger::plain;

/// One request is for so many bytes at most, which fit a connection's buffers.
const WINDOW_BYTES: usize = 128 << 10;
/// So many requests may be under way. That moves 16 MB in 5 s over a round trip of 250 ms.
pub(super) const MAX_WINDOWS: usize = 8;
/// So many blocks are pulled at once, each from another key.
const MAX_PULLS: usize = 4;
/// A request is repeated after this much silence. A pull ends once it has gained less than a window in its patience.
pub(super) const WANT_AGAIN: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) fn window(commitment: Commitment) -> usize {
    WINDOW_BYTES / commitment.layout().chunk_bytes().max(swell_codec::PACKET_CHUNK_BYTES)
}

#[derive(Clone, Debug)]
struct Pull {
    commitment: Commitment,
    term: Term,
    proofs: BTreeMap<u32, Proof>,
    chunks: Vec<Chunk>,
    missing: IndexSet,
    /// The requests under way, oldest first, and how many there may be.
    wanted: VecDeque<IndexSet>,
    depth: usize,
    again_at: Time,
    ends_at: Time,
}

impl Pull {
    fn new(now: Time, commitment: Commitment, term: Term) -> Self {
        let (proofs, chunks, wanted, again_at) = Default::default();
        let (missing, ends_at) = ((0..commitment.layout().k()).into(), now + PATIENCE);
        Self { commitment, term, proofs, chunks, missing, wanted, depth: 1, again_at, ends_at }
    }

    fn want(&mut self, cx: &mut Cx, peer: PeerId) {
        self.again_at = cx.now + WANT_AGAIN;
        while self.wanted.len() < self.depth {
            let due = self.wanted.iter().fold(self.missing.clone(), |due, it| due.difference(it));
            let chunks = IndexSet::from_iter(due.iter().take(window(self.commitment)));
            if chunks.is_empty() {
                return;
            }
            self.wanted.push_back(chunks.clone());
            send(cx, Some(peer), Spare::Want { root: self.commitment.root(), chunks });
        }
    }

    fn on_chunk(&mut self, cx: &mut Cx, peer: PeerId, index: u32, checked: Option<Chunk>) {
        if let Some(chunk) = checked {
            self.missing.remove(index);
            self.chunks.push(chunk);
            if self.chunks.len().is_multiple_of(window(self.commitment)) {
                self.ends_at = cx.now + PATIENCE;
            }
        }
        // Answers come in order, so a chunk ends all earlier requests, and the last one of a request ends that too.
        let Some(nth) = self.wanted.iter().position(|it| it.contains(index)) else { return };
        let ended = nth + usize::from(index + 1 == self.wanted[nth].end());
        for request in self.wanted.drain(..ended) {
            let is_whole = request.first_common(&self.missing).is_none();
            self.depth = if is_whole { MAX_WINDOWS.min(self.depth + 1) } else { 1 };
        }
        self.want(cx, peer);
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pulls {
    running: BTreeMap<PeerId, Pull>,
    /// The blocks that each standby has offered during its running pull.
    next: BTreeMap<PeerId, VecDeque<(Commitment, Term)>>,
}

impl Keeper {
    pub(super) fn tick_pulls(&mut self, cx: &mut Cx) {
        let Pulls { running, next } = &mut self.spares.pulls;
        running.retain(|_, pull| cx.now < pull.ends_at);
        next.retain(|peer, _| running.contains_key(peer));
        for (&peer, pull) in running {
            if cx.now >= pull.again_at {
                (pull.wanted, pull.depth) = (VecDeque::new(), 1);
                pull.want(cx, peer);
            }
        }
    }

    pub(super) fn on_has(&mut self, cx: &mut Cx, peer: PeerId, commitment: Commitment, term: Term) {
        let Pulls { running, next } = &mut self.spares.pulls;
        if self.spares.asked.contains(&commitment.root())
            && (running.len() < MAX_PULLS || running.contains_key(&peer))
            && commitment.layout().block_bytes() <= cx.config.max_block_bytes
        {
            let next = next.entry(peer).or_default();
            if next.len() < REMEMBERED_ASKS && next.iter().all(|it| it.0 != commitment) {
                next.push_back((commitment, term));
            }
            self.begin_pull(cx, peer);
        }
    }

    fn begin_pull(&mut self, cx: &mut Cx, peer: PeerId) {
        while !self.spares.pulls.running.contains_key(&peer)
            && let Some(next) = self.spares.pulls.next.get_mut(&peer)
            && let Some((commitment, term)) = next.pop_front()
        {
            if self.lacks_block(commitment.root()) {
                let pull = Pull::new(cx.now, commitment, term);
                self.spares.pulls.running.entry(peer).or_insert(pull).want(cx, peer);
            }
        }
    }

    /// A proof or a chunk has come.
    pub(super) fn on_pulled(&mut self, cx: &mut Cx, peer: PeerId, message: Spare) {
        let running = &mut self.spares.pulls.running;
        let Some(pull) = running.get_mut(&peer) else { return };
        match message {
            Spare::Proof { group, bytes } => {
                let proof = pull.commitment.check_proof(group, bytes);
                pull.proofs.extend(proof.map(|proof| (group, proof)));
            }
            Spare::Chunk { index, bytes } if pull.missing.contains(index) => {
                let proof = pull.proofs.get(&pull.commitment.layout().group_of(index));
                let checked = proof.and_then(|proof| proof.check_chunk(index, bytes).ok());
                pull.on_chunk(cx, peer, index, checked);
            }
            _ => {}
        }
        if pull.missing.is_empty()
            && let Some(Pull { commitment, term, chunks, .. }) = running.remove(&peer)
        {
            if let Some(key) = validator_key(cx, peer)
                && self.lacks_block(commitment.root())
                && self.adopt_offered(cx, key, commitment, plain(term))
            {
                self.on_chunks(cx, commitment, &Pieces::from_iter(chunks));
            }
            self.begin_pull(cx, peer);
        }
    }
}
