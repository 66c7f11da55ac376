//! The ledger's room for claims, and the claims that continue another node's promise.
//!
//! An equivocator's third root for a slot, and any after it, is a *further root*. Such a root can have a certificate,
//! so a validator gives and lists its header. But it has signed no receipt for the block, and those who have will
//! keep it. So it fetches the block only for a client or a drain.

use swell_codec::{Commitment, Root};
use swell_types::{Claim, ClaimKey, Header, PublicKey, Term};

use super::Holdings;
use crate::chain::slot_by_clock;
use crate::cx::Cx;
use crate::ledger::Entry;

/// With so many claims, and three for each block that a retention can have, the ledger takes only the headers of live slots.
const MAX_CLAIMS: usize = 1 << 18;

/// A proposer may put so many blocks on every disk for one slot. The second proves that it equivocates.
pub const ROOTS_PER_SLOT: usize = 2;

/// The room for supplied blocks: so many for each retained slot, and so many at most.
const SUPPLIED_PER_SLOT: u64 = 4;
pub const MAX_SUPPLIED: u64 = 4096;
/// So many small pins fill the room for one key's word.
const MAX_TRUSTED: u64 = 32_768;

/// The number of claims at which the ledger is full.
pub fn claim_room(cx: &Cx) -> usize {
    let heights = cx.members.calendar().kept();
    MAX_CLAIMS.max((heights as usize).saturating_mul(3 * cx.members.max_proposers()))
}

pub fn supplied_room(cx: &Cx) -> u64 {
    (SUPPLIED_PER_SLOT * cx.members.calendar().retained()).min(MAX_SUPPLIED)
}

/// The number of the largest blocks that are kept on one key's word. It is twice what a node takes on by itself.
fn trusted_room(cx: &Cx) -> u64 {
    2 * (supplied_room(cx) + cx.members.calendar().kept())
}

/// The bytes of that room which a pin takes. A roll of drains gathers many nodes' pins, so small ones take little.
pub fn weight(cx: &Cx, block: Commitment) -> u64 {
    block.layout().block_bytes().clamp(least_weight(cx), cx.config.max_block_bytes)
}

pub fn least_weight(cx: &Cx) -> u64 {
    cx.config.max_block_bytes.div_ceil((MAX_TRUSTED / trusted_room(cx)).max(1))
}

impl Holdings {
    pub fn is_accepted(&self, header: &Header) -> bool {
        let key = ClaimKey::Published(header.slot, header.proposer);
        self.ledger.get(header.commitment.root()).is_some_and(|entry| entry.lease(key).is_some())
    }

    pub fn is_full(&self, cx: &Cx) -> bool {
        self.ledger.used_room() >= claim_room(cx)
    }

    /// The other roots that this node has taken from a header's proposer for its slot.
    pub fn rivals(&self, header: &Header) -> impl Iterator<Item = &Entry> {
        let roots = self.ledger.headers_of(header.slot, header.proposer).into_iter();
        let rivals = roots.map(|it| it.id().root).filter(|&it| it != header.id().root);
        rivals.filter_map(|root| self.ledger.get(root))
    }

    pub fn is_further_root(&self, header: &Header) -> bool {
        self.rivals(header).count() >= ROOTS_PER_SLOT
    }

    /// True if this node has only a further root's header.
    pub fn is_skipped(&self, root: Root) -> bool {
        self.ledger.get(root).filter(|entry| entry.is_header_only()).is_some_and(|entry| {
            entry.claims().filter_map(Claim::signed).any(|header| self.is_further_root(header))
        })
    }

    pub fn has_room_on_trust(&self, cx: &Cx, key: PublicKey, root: Root) -> bool {
        self.trust.has_room(key, root, trusted_room(cx), 0, cx.config.max_block_bytes)
    }

    /// Takes room for a listed block whose signer may have had its slot, and says whether there was any. An archive
    /// keeps such blocks for its whole term, so their room grows by the largest block for each proposer and slot's time.
    /// A liar with one key can thus take as much of the disk as honest proposers could, and no faster.
    pub fn take_unjudged(&mut self, cx: &Cx, header: &Header) -> bool {
        let (key, root) = (header.proposer, header.id().root);
        let heights = self.ledger.retention.archive.heights_run(cx.now);
        let grown = heights.saturating_mul(cx.members.max_proposers() as u64);
        let largest = cx.config.max_block_bytes;
        let has_room = self.trust.has_room(key, root, trusted_room(cx), grown, largest);
        if has_room {
            self.trust.insert(key, root, weight(cx, header.commitment), (cx.now, cx.frontier()));
        }
        has_room
    }

    /// Takes so many bytes of room for a root that is kept on one key's word, and says whether there was any.
    pub fn take_on_trust(&mut self, cx: &Cx, key: PublicKey, root: Root, bytes: u64) -> bool {
        let has_room = self.has_room_on_trust(cx, key, root);
        if has_room {
            self.trust.insert(key, root, bytes, (cx.now, cx.frontier()));
        }
        has_room
    }

    /// Takes over a promise, without shortening one that was taken over before.
    pub fn adopt(&mut self, cx: &mut Cx, block: Commitment, from: PublicKey, term: Term) {
        let mut term = Term { slot: term.slot.or(slot_by_clock(cx)), ..term };
        let root = block.root();
        if let Some(earlier) = self.ledger.get(root).and_then(|it| it.lease(ClaimKey::Adopted)) {
            let retention = &self.ledger.retention;
            term = retention.longer(term, earlier.whole_term(cx.now, retention));
        }
        let Term { slot, left_ms } = term;
        self.ledger.claim(cx.now, block, Claim::Adopted { from, slot, left_ms });
        self.review(cx, root);
    }
}
