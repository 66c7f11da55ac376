//! Has a drainer show that it holds a block, before its word keeps that block for a further retention.
//!
//! A chain may supply the same bytes again and again, so an honest key can offer one root for ever. So can a liar
//! that only wants to fill this disk. One that has the bytes could upload them anew, so it gains nothing here.
//! Both ends read a few chunks that the drainer could not foresee, and the drainer sends their hash.

use rand::seq::IteratorRandom;
use swell_codec::{Pieces, Root};
use swell_types::wire::repair::{Body, Repair};
use swell_types::{IndexSet, PeerId, PublicKey};

use super::saving::Reader;
use super::{Keeper, letters, validator_key};
use crate::cx::Cx;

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
pub(super) struct Challenge {
    chunks: IndexSet,
    /// Absent while this node reads those chunks.
    digest: Option<[u8; 32]>,
}

impl Keeper {
    pub(super) fn challenge(&mut self, cx: &mut Cx, peer: PeerId, root: Root) {
        let Some((entry, open)) = self.ledger.get(root).zip(self.takeovers.challenges(peer)) else {
            return;
        };
        match open.get(&root).cloned() {
            Some(Challenge { digest: None, .. }) => {}
            Some(Challenge { chunks, .. }) if cx.link(peer).is_some() => {
                cx.request(peer, Repair::Challenge { root, chunks });
            }
            Some(Challenge { chunks, .. }) => {
                self.letters.answer(cx, peer, Body::Challenge { root, chunks })
            }
            None if !entry.is_block_among(entry.held()) => {}
            None => {
                let chunks = IndexSet::from_iter(
                    (0..entry.k()).choose_multiple(cx.rng, CHUNKS_PER_CHALLENGE),
                );
                open.insert(root, Challenge { chunks: chunks.clone(), digest: None });
                self.read(cx, root, chunks, Reader::Challenger(peer));
            }
        }
    }

    /// The disk has read the chunks of this node's own question.
    pub(super) fn on_question_read(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        root: Root,
        pieces: &Pieces,
    ) {
        let Some((key, open)) = validator_key(cx, peer).zip(self.takeovers.challenges(peer)) else {
            return;
        };
        let read = IndexSet::from_iter(pieces.chunks.iter().map(|chunk| chunk.index()));
        if open.remove(&root).is_some_and(|it| it.chunks == read) {
            open.insert(root, Challenge { chunks: read, digest: Some(digest(key, pieces)) });
            self.challenge(cx, peer, root);
        }
    }

    pub(super) fn on_challenge(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        root: Root,
        chunks: &IndexSet,
    ) {
        if self.drain.term(cx.now, root, &self.ledger.retention).is_some()
            && validator_key(cx, peer).is_some()
            && chunks.len() as usize <= CHUNKS_PER_CHALLENGE
            && self.ledger.get(root).is_some_and(|entry| chunks.is_subset(&entry.readable()))
            && !self
                .saving
                .is_reading(root, |it| matches!(it, Reader::Challenged(by) if *by == peer))
        {
            self.read(cx, root, chunks.clone(), Reader::Challenged(peer));
        }
    }

    /// The disk has read the chunks of a peer's question.
    pub(super) fn on_answer_read(&self, cx: &mut Cx, peer: PeerId, root: Root, pieces: &Pieces) {
        let digest = digest(cx.members.key(), pieces);
        if cx.link(peer).is_some() {
            cx.answer(peer, Repair::Shown { root, digest });
        } else if let Some((nonce, relay)) = self.drain.nonce.zip(letters::relay_to(cx, peer))
            && let Some(letter) =
                letters::signed(cx, peer, nonce, cx.now.as_nanos(), Body::Shown { root, digest })
        {
            cx.answer(relay, letter);
        }
    }

    pub(super) fn on_shown(&mut self, cx: &Cx, peer: PeerId, root: Root, digest: [u8; 32]) {
        if let Some((key, open)) = validator_key(cx, peer).zip(self.takeovers.challenges(peer))
            && open.get(&root).is_some_and(|it| it.digest == Some(digest))
        {
            open.remove(&root);
            self.on_trust.renew(key, root, (cx.now, cx.frontier()));
        }
    }
}
