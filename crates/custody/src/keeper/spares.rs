//! Gets blocks out of a process that is on standby.
//!
//! Its twin has the key's links, and may lack what this disk has confirmed. But it keeps connections to a few peers,
//! to hear its twin through. Such a peer asks it for each block that the peer lacks and that somebody looks for.
//! The peer pulls the block, takes over its term as in a drain, and then serves it in the usual way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Pieces, Proof, Root};
use swell_types::wire::Spare;
use swell_types::{IndexSet, PeerId, Term, Time};

use super::saving::Reader;
use super::{Keeper, validator_key};
use crate::Output;
use crate::cx::Cx;

/// One request is for so many bytes at most, which fit a connection's buffers.
const WINDOW_BYTES: usize = 128 << 10;
/// A process on standby answers so many requests of one peer in a tick.
const WINDOWS_PER_TICK: usize = 16;
/// Under a ceiling it may send this far ahead, which is one tick. Proofs and packets add to each byte of a chunk.
const BURST: Duration = Duration::from_millis(250);
const WIRE_BYTES_PER_BYTE: f64 = 1.2;
/// So many blocks are pulled at once, each from another key.
const MAX_PULLS: usize = 4;
/// A request is repeated after this long. A pull ends once it has gained less than a window in its patience.
const WANT_AGAIN: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(5);
/// So many of the roots that this node itself looks for are asked about in a tick.
const ASKS_PER_TICK: usize = 2;
/// An answer counts if it is about one of so many latest questions.
const REMEMBERED_ASKS: usize = 64;

#[derive(Clone, Debug)]
struct Pull {
    commitment: Commitment,
    term: Term,
    proofs: BTreeMap<u32, Proof>,
    chunks: Vec<Chunk>,
    missing: IndexSet,
    /// The end of the last request's chunks, and when it was sent.
    wanted: (u32, Time),
    ends_at: Time,
}

fn window(commitment: Commitment) -> usize {
    WINDOW_BYTES / commitment.layout().chunk_bytes().max(swell_codec::PACKET_CHUNK_BYTES)
}

impl Pull {
    fn want(&mut self, cx: &mut Cx, peer: PeerId) {
        let chunks = IndexSet::from_iter(self.missing.iter().take(window(self.commitment)));
        self.wanted = (chunks.end(), cx.now);
        send(cx, Some(peer), Spare::Want { root: self.commitment.root(), chunks });
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Spares {
    asked: VecDeque<Root>,
    own_asks: usize,
    pulls: BTreeMap<PeerId, Pull>,
    /// On standby: the peers whose requests are being read, and how many each has made in this tick.
    reading: BTreeSet<PeerId>,
    windows: BTreeMap<PeerId, usize>,
    /// Each peer's latest request that waits for the upload ceiling, and when that has covered all earlier ones.
    wants: VecDeque<(PeerId, Root, IndexSet)>,
    paid_at: Time,
}

fn send(cx: &mut Cx, to: Option<PeerId>, message: Spare) {
    cx.outputs.push_back(Output::Spare(to, Box::new(message)));
}

impl Keeper {
    fn lacks_block(&self, root: Root) -> bool {
        self.ledger.get(root).is_none_or(|entry| self.servable(root).len() < entry.k())
    }

    /// Asks every process that stands by at this node, if there is any, for a block that this node lacks.
    pub(crate) fn ask_spares(&mut self, cx: &mut Cx, root: Root) {
        let asked = &mut self.spares.asked;
        asked.truncate(REMEMBERED_ASKS - 1);
        asked.push_front(root);
        send(cx, None, Spare::Ask { root });
    }

    pub(super) fn tick_spares(&mut self, cx: &mut Cx) {
        self.spares.windows.clear();
        self.serve_wants(cx);
        self.spares.pulls.retain(|_, pull| cx.now < pull.ends_at);
        for (&peer, pull) in &mut self.spares.pulls {
            if cx.now - pull.wanted.1 >= WANT_AGAIN {
                pull.want(cx, peer);
            }
        }
        let waiting = self.requests.iter().filter(|(_, it)| cx.now - it.since >= WANT_AGAIN);
        let unoffered = self.jobs.fetches().filter(|(_, is_unoffered)| *is_unoffered);
        let sought = waiting.map(|it| *it.0).chain(unoffered.map(|it| it.0.commitment.root()));
        let sought = Vec::from_iter(sought.filter(|&root| self.lacks_block(root)));
        for _ in 0..ASKS_PER_TICK.min(sought.len()) {
            self.spares.own_asks = (self.spares.own_asks + 1) % sought.len();
            self.ask_spares(cx, sought[self.spares.own_asks]);
        }
    }

    /// A message has come on a connection that is set aside.
    pub(crate) fn on_spare(&mut self, cx: &mut Cx, peer: PeerId, message: Spare) {
        let pull = self.spares.pulls.get_mut(&peer);
        match (message, pull) {
            (Spare::Ask { root }, _) => {
                if let Some(entry) = self.ledger.get(root)
                    && entry.is_block_among(&entry.readable())
                    && let Some(term) = entry.term(cx.now, &self.ledger.retention, |_| true)
                {
                    send(cx, Some(peer), Spare::Has { commitment: entry.commitment, term });
                }
            }
            (Spare::Want { root, chunks }, _) => self.on_want(cx, peer, root, &chunks),
            (Spare::Has { commitment, term }, None) => self.begin_pull(cx, peer, commitment, term),
            (Spare::Proof { group, bytes }, Some(pull)) => {
                let proof = pull.commitment.check_proof(group, bytes);
                pull.proofs.extend(proof.map(|proof| (group, proof)));
            }
            (Spare::Chunk { index, bytes }, Some(pull)) if pull.missing.contains(index) => {
                let proof = pull.proofs.get(&pull.commitment.layout().group_of(index));
                if let Some(Ok(chunk)) = proof.map(|proof| proof.check_chunk(index, bytes)) {
                    pull.missing.remove(index);
                    pull.chunks.push(chunk);
                    if pull.chunks.len().is_multiple_of(window(pull.commitment)) {
                        pull.ends_at = cx.now + PATIENCE;
                    }
                }
                if pull.missing.is_empty() {
                    self.end_pull(cx, peer);
                } else if index + 1 == pull.wanted.0 {
                    pull.want(cx, peer);
                }
            }
            _ => {}
        }
    }

    fn begin_pull(&mut self, cx: &mut Cx, peer: PeerId, commitment: Commitment, term: Term) {
        if self.spares.asked.contains(&commitment.root())
            && self.lacks_block(commitment.root())
            && self.spares.pulls.len() < MAX_PULLS
            && commitment.layout().block_bytes() <= cx.config.max_block_bytes
        {
            let (proofs, chunks, wanted) = Default::default();
            let (missing, ends_at) = ((0..commitment.layout().k()).into(), cx.now + PATIENCE);
            let pull = Pull { commitment, term, proofs, chunks, missing, wanted, ends_at };
            self.spares.pulls.entry(peer).or_insert(pull).want(cx, peer);
        }
    }

    fn end_pull(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(Pull { commitment, term, chunks, .. }) = self.spares.pulls.remove(&peer)
            && let Some(key) = validator_key(cx, peer)
            && self.lacks_block(commitment.root())
            && self.adopt_offered(cx, key, commitment, term)
        {
            self.on_chunks(cx, commitment, &Pieces::from_iter(chunks));
        }
    }

    fn on_want(&mut self, cx: &mut Cx, peer: PeerId, root: Root, wanted: &IndexSet) {
        let Some(entry) = self.ledger.get(root) else { return };
        let windows = self.spares.windows.entry(peer).or_default();
        *windows += 1;
        if *windows <= WINDOWS_PER_TICK && !self.spares.reading.contains(&peer) {
            let readable = entry.readable().intersection(wanted);
            let chunks = readable.iter().take(window(entry.commitment)).collect();
            match self.spares.wants.iter_mut().find(|it| it.0 == peer) {
                Some(earlier) => *earlier = (peer, root, chunks),
                None => self.spares.wants.push_back((peer, root, chunks)),
            }
            self.serve_wants(cx);
        }
    }

    /// Begins the reads that the upload ceiling allows, in the order of their requests.
    fn serve_wants(&mut self, cx: &mut Cx) {
        while self.spares.paid_at <= cx.now + BURST
            && let Some((peer, root, chunks)) = self.spares.wants.pop_front()
        {
            let Some(entry) = self.ledger.get(root) else { continue };
            let chunks = entry.readable().intersection(&chunks);
            if let Some(ceiling) = cx.config.max_up {
                let bytes = chunks.len() as usize * entry.commitment.layout().chunk_bytes();
                let span = Duration::from_secs_f64(WIRE_BYTES_PER_BYTE * bytes as f64 / ceiling);
                self.spares.paid_at = self.spares.paid_at.max(cx.now) + span;
            }
            self.spares.reading.insert(peer);
            self.read(cx, root, chunks, Reader::Relay(peer));
        }
    }

    pub(super) fn on_wanted_read(&mut self, cx: &mut Cx, peer: PeerId, pieces: &Pieces) {
        self.spares.reading.remove(&peer);
        for proof in &pieces.proofs {
            send(
                cx,
                Some(peer),
                Spare::Proof { group: proof.group(), bytes: proof.bytes().clone() },
            );
        }
        for chunk in &pieces.chunks {
            send(
                cx,
                Some(peer),
                Spare::Chunk { index: chunk.index(), bytes: chunk.bytes().clone() },
            );
        }
    }
}
