//! Has a drainer show that it holds a block, before its word keeps that block for a further retention.
//!
//! A chain may supply the same bytes again and again, so an honest key can offer one root for ever. So can a liar
//! that only wants to fill this disk. One that has the bytes could upload them anew, so it gains nothing here.
//! Both ends read a few chunks that the drainer could not foresee, and the drainer sends their hash.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use swell_codec::{Pieces, Root};
use swell_types::wire::repair::{Body, Repair};
use swell_types::{IndexSet, PeerId, PublicKey};

use super::debts::Nonce;
use super::relayed::{Routes, relay_to, sign_relayed};
use crate::chain::validator_key;
use crate::cx::Cx;
use crate::holdings::{Holdings, Reader};

const CHUNKS_PER_CHALLENGE: usize = 8;

/// The key is a part of it, so that no peer can have another answer in its place.
fn digest(holder: PublicKey, pieces: &Pieces) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("swell 1 challenge");
    hasher.update(&holder.0);
    pieces.chunks.iter().for_each(|chunk| _ = hasher.update(chunk.bytes()));
    hasher.finalize().into()
}

/// A question to a drainer, which is repeated with each of its offers until it is answered.
#[derive(Clone, Debug)]
pub struct Challenge {
    chunks: IndexSet,
    /// Absent while this node reads those chunks.
    digest: Option<[u8; 32]>,
}

/// The open questions to one drainer.
#[derive(Clone, Debug, Default)]
pub struct Challenges(BTreeMap<Root, Challenge>);

impl Challenges {
    pub fn ask(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        routes: &Routes,
        peer: PeerId,
        root: Root,
    ) {
        let Some(entry) = holdings.ledger.get(root) else { return };
        match self.0.get(&root).cloned() {
            Some(Challenge { digest: None, .. }) => {}
            Some(Challenge { chunks, .. }) if cx.link(peer).is_some() => {
                cx.request(peer, Repair::Challenge { root, chunks });
            }
            Some(Challenge { chunks, .. }) => {
                routes.answer(cx, peer, Body::Challenge { root, chunks })
            }
            None if !entry.is_block_among(entry.held()) => {}
            None => {
                let chunks = IndexSet::from_iter(
                    (0..entry.k()).choose_multiple(cx.rng, CHUNKS_PER_CHALLENGE),
                );
                self.0.insert(root, Challenge { chunks: chunks.clone(), digest: None });
                holdings.reads.begin(cx, root, chunks, Reader::Challenger(peer));
            }
        }
    }

    /// The disk has read the chunks of this node's own question.
    pub fn on_question_read(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        routes: &Routes,
        peer: PeerId,
        root: Root,
        pieces: &Pieces,
    ) {
        let Some(key) = validator_key(cx, peer) else { return };
        let read = IndexSet::from_iter(pieces.chunks.iter().map(|chunk| chunk.index()));
        if self.0.remove(&root).is_some_and(|it| it.chunks == read) {
            self.0.insert(root, Challenge { chunks: read, digest: Some(digest(key, pieces)) });
            self.ask(cx, holdings, routes, peer, root);
        }
    }

    /// Takes an answer, and says whether it is right.
    pub fn on_shown(&mut self, root: Root, digest: [u8; 32]) -> bool {
        let is_right = self.0.get(&root).is_some_and(|it| it.digest == Some(digest));
        if is_right {
            self.forget(root);
        }
        is_right
    }

    pub fn forget(&mut self, root: Root) {
        self.0.remove(&root);
    }
}

/// At a drainer: has the disk read the chunks of a peer's question about a debt.
pub fn read_for_challenger(
    cx: &mut Cx,
    holdings: &mut Holdings,
    peer: PeerId,
    root: Root,
    chunks: &IndexSet,
) {
    if validator_key(cx, peer).is_some()
        && chunks.len() as usize <= CHUNKS_PER_CHALLENGE
        && holdings.ledger.get(root).is_some_and(|entry| chunks.is_subset(&entry.readable()))
        && !holdings
            .reads
            .is_reading(root, |it| matches!(it, Reader::Challenged(by) if *by == peer))
    {
        holdings.reads.begin(cx, root, chunks.clone(), Reader::Challenged(peer));
    }
}

/// At a drainer: the disk has read the chunks of a peer's question.
pub fn answer_challenger(
    cx: &mut Cx,
    nonce: Option<Nonce>,
    peer: PeerId,
    root: Root,
    pieces: &Pieces,
) {
    let digest = digest(cx.members.key(), pieces);
    if cx.link(peer).is_some() {
        cx.answer(peer, Repair::Shown { root, digest });
    } else if let Some((nonce, relay)) = nonce.zip(relay_to(cx, peer))
        && let Some(message) =
            sign_relayed(cx, peer, nonce, cx.now.as_nanos(), Body::Shown { root, digest })
    {
        cx.answer(relay, message);
    }
}
