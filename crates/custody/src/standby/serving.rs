//! What a process on standby answers, within its upload ceiling.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_codec::{Pieces, Root};
use swell_types::wire::Field;
use swell_types::wire::repair::{HEADERS_PER_PAGE, Ranges};
use swell_types::wire::{List, Spare};
use swell_types::{IndexSet, PeerId, Term, Time};

use super::pulls::{MAX_WINDOWS, window};
use super::send;
use crate::cx::Cx;
use crate::holdings::{Holdings, Reader};
use crate::ledger::Blocks;

/// So many requests of one peer are answered in a tick, which is 32 MB a second. Requests for chunks wait for the next.
const REQUESTS_PER_TICK: usize = 64;
/// Under a ceiling the process may send this far ahead, which is one tick. Proofs and packets add to each byte.
const BURST: Duration = Duration::from_millis(250);
const WIRE_BYTES_PER_BYTE: f64 = 1.2;
/// Pages of headers may go further ahead, so that chunks do not crowd them out.
const LIST_BURST: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Serving {
    /// The peers whose requests are being read, and how many each has had answered in this tick.
    reading: BTreeSet<PeerId>,
    answered: BTreeMap<PeerId, usize>,
    /// The requests that wait, and when the upload ceiling has covered all earlier answers.
    wants: VecDeque<(PeerId, Root, IndexSet)>,
    paid_at: Time,
}

impl Serving {
    fn may_answer(&self, peer: PeerId) -> bool {
        self.answered.get(&peer).is_none_or(|&count| count < REQUESTS_PER_TICK)
    }

    fn pay(&mut self, cx: &Cx, peer: PeerId, bytes: usize) {
        *self.answered.entry(peer).or_default() += 1;
        if let Some(ceiling) = cx.config.max_up {
            let span = Duration::from_secs_f64(WIRE_BYTES_PER_BYTE * bytes as f64 / ceiling);
            self.paid_at = self.paid_at.max(cx.now) + span;
        }
    }

    fn next_want(&mut self, now: Time) -> Option<(PeerId, Root, IndexSet)> {
        let is_due = |peer| self.may_answer(peer) && !self.reading.contains(&peer);
        let nth = self.wants.iter().position(|want| is_due(want.0));
        self.wants.remove(nth.filter(|_| self.paid_at <= now + BURST)?)
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        self.answered.clear();
        self.serve_wants(cx, holdings);
    }

    pub fn on_ask(&self, cx: &mut Cx, holdings: &Holdings, peer: PeerId, root: Root) {
        if let Some(entry) = holdings.ledger.get(root)
            && entry.is_block_among(&entry.readable())
            && let Some(term) = entry.term(cx.now, &holdings.ledger.retention, |_| true)
        {
            // The peer keeps the block for the present retention at most.
            let term = Term { slot: holdings.ledger.retention.owed_slot(term), ..term };
            send(cx, Some(peer), Spare::Has { commitment: entry.commitment, term });
        }
    }

    pub fn on_compare(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        peer: PeerId,
        id: u32,
        ranges: &Ranges,
    ) {
        if self.may_answer(peer) && self.paid_at <= cx.now + LIST_BURST {
            let places = holdings.ledger.list(Blocks::Served).differing(id, ranges);
            let headers =
                places.filter_map(|place| holdings.item(cx, place)).take(HEADERS_PER_PAGE);
            let page = Spare::Page { after: ranges.after, headers: List(headers.collect()) };
            self.pay(cx, peer, page.encoded().len());
            send(cx, Some(peer), page);
        }
    }

    pub fn on_want(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        root: Root,
        wanted: &IndexSet,
    ) {
        let Some(entry) = holdings.ledger.get(root) else { return };
        let readable = entry.readable().intersection(wanted);
        let chunks = IndexSet::from_iter(readable.iter().take(window(entry.commitment)));
        // A request that is repeated keeps its place, and the peer has given up those after it.
        let (wants, mut is_repeated) = (&mut self.wants, false);
        wants.retain_mut(|want| {
            let stays = want.0 != peer || !is_repeated;
            if stays && want.0 == peer && (want.1 != root || want.2.first_common(&chunks).is_some())
            {
                (*want, is_repeated) = ((peer, root, chunks.clone()), true);
            }
            stays
        });
        if !is_repeated && wants.iter().filter(|want| want.0 == peer).count() < MAX_WINDOWS {
            wants.push_back((peer, root, chunks));
        }
        self.serve_wants(cx, holdings);
    }

    /// Begins the reads that the upload ceiling allows, in the order of their requests.
    fn serve_wants(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        while let Some((peer, root, chunks)) = self.next_want(cx.now) {
            let Some(entry) = holdings.ledger.get(root) else { continue };
            let chunks = entry.readable().intersection(&chunks);
            let bytes = chunks.len() as usize * entry.commitment.layout().chunk_bytes();
            self.pay(cx, peer, bytes);
            self.reading.insert(peer);
            holdings.reads.begin(cx, root, chunks, Reader::Relay(peer));
        }
    }

    pub fn on_wanted_read(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        pieces: &Pieces,
    ) {
        self.reading.remove(&peer);
        for proof in &pieces.proofs {
            let (group, bytes) = (proof.group(), proof.bytes().clone());
            send(cx, Some(peer), Spare::Proof { group, bytes });
        }
        for chunk in &pieces.chunks {
            let (index, bytes) = (chunk.index(), chunk.bytes().clone());
            send(cx, Some(peer), Spare::Chunk { index, bytes });
        }
        self.serve_wants(cx, holdings);
    }
}
