//! Pulls blocks from a process on standby, one at a time from each.
//!
//! Each request is for one *window* of chunks. Nothing else controls congestion on these connections. So a pull has
//! one more request under way after each window that came whole, and only one after a loss.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Pieces, Proof, Root};
use swell_types::wire::Spare;
use swell_types::{IndexSet, PeerId, Term, Time};

use super::send;
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::ledger::plain;

/// One request is for so many bytes at most, which fit a connection's buffers.
const WINDOW_BYTES: usize = 128 << 10;
/// So many requests may be under way. That moves 16 MB in 5 s over a round trip of 250 ms.
pub const MAX_WINDOWS: usize = 8;
/// So many blocks are pulled at once, each from another key.
const MAX_PULLS: usize = 4;
/// A request is repeated after this much silence. A pull ends once it has gained less than a window in its patience.
pub const WANT_AGAIN: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(5);

/// An answer counts if it is about one of so many latest questions.
const REMEMBERED_ASKS: usize = 256;

pub fn window(commitment: Commitment) -> usize {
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
pub struct Pulls {
    /// The roots that were last asked for, the latest first.
    asked: VecDeque<Root>,
    running: BTreeMap<PeerId, Pull>,
    /// The blocks that each standby has offered during its running pull.
    next: BTreeMap<PeerId, VecDeque<(Commitment, Term)>>,
}

/// A block that has been pulled whole, and the term for which the standby owes it.
pub struct Pulled {
    pub commitment: Commitment,
    pub term: Term,
    pub pieces: Pieces,
}

impl Pulls {
    /// Asks every process that stands by at this node, if there is any, for a block that this node lacks.
    pub fn ask(&mut self, cx: &mut Cx, root: Root) {
        let asked = &mut self.asked;
        asked.truncate(REMEMBERED_ASKS - 1);
        asked.push_front(root);
        send(cx, None, Spare::Ask { root });
    }

    pub fn on_tick(&mut self, cx: &mut Cx) {
        let Self { running, next, .. } = self;
        running.retain(|_, pull| cx.now < pull.ends_at);
        next.retain(|peer, _| running.contains_key(peer));
        for (&peer, pull) in running {
            if cx.now >= pull.again_at {
                (pull.wanted, pull.depth) = (VecDeque::new(), 1);
                pull.want(cx, peer);
            }
        }
    }

    pub fn on_has(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        peer: PeerId,
        commitment: Commitment,
        term: Term,
    ) {
        let Self { running, next, .. } = self;
        if self.asked.contains(&commitment.root())
            && (running.len() < MAX_PULLS || running.contains_key(&peer))
            && commitment.layout().block_bytes() <= cx.config.max_block_bytes
        {
            let next = next.entry(peer).or_default();
            if next.len() < REMEMBERED_ASKS && next.iter().all(|it| it.0 != commitment) {
                next.push_back((commitment, term));
            }
            self.begin_next(cx, holdings, peer);
        }
    }

    pub fn begin_next(&mut self, cx: &mut Cx, holdings: &Holdings, peer: PeerId) {
        while !self.running.contains_key(&peer)
            && let Some(next) = self.next.get_mut(&peer)
            && let Some((commitment, term)) = next.pop_front()
        {
            if holdings.lacks_block(commitment.root()) {
                let pull = Pull::new(cx.now, commitment, term);
                self.running.entry(peer).or_insert(pull).want(cx, peer);
            }
        }
    }

    /// A proof or a chunk has come. If it completes a block, [`begin_next`](Self::begin_next) must follow.
    pub fn on_pulled(&mut self, cx: &mut Cx, peer: PeerId, message: Spare) -> Option<Pulled> {
        let pull = self.running.get_mut(&peer)?;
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
        if !pull.missing.is_empty() {
            return None;
        }
        let Pull { commitment, term, chunks, .. } = self.running.remove(&peer)?;
        Some(Pulled { commitment, term: plain(term), pieces: Pieces::from_iter(chunks) })
    }
}
