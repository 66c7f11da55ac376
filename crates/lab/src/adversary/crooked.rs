//! Proposers that lie: chunks that encode no block, and several blocks for one slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{Encoded, Layout, encode};
use swell_protocol::wire::{Hop, Message, Piece, PieceId};
use swell_protocol::{Header, PeerId};

use super::role::{FIRST_OWN_ALIAS, Role};
use super::tap::Tap;
use crate::plan::{Block, Conduct, Flaw};

/// What the proposer of a block signs and sends as this variant. It follows from the plan alone, so
/// a harness knows every root beforehand.
pub fn encoding(block: &Block, variant: u32) -> Encoded {
    let honest = encoded(block.bytes(variant));
    let Conduct::Inconsistent(flaw) = block.conduct else { return honest };

    let layout = honest.commitment().layout();
    let (k, n) = (layout.k() as usize, layout.n() as usize);
    let mut length = layout.block_bytes();
    let mut chunks = chunks_of(&honest);
    match flaw {
        Flaw::OneBadChunk => spoil(&mut chunks[block.seed as usize % k]),
        Flaw::BadParity => spoil(&mut chunks[k + block.seed as usize % k]),
        Flaw::Spliced => {
            let other = chunks_of(&full_of_ones(layout));
            (1..n).step_by(2).for_each(|index| chunks[index] = other[index].clone());
        }
        // Both are true codewords, with something other than zeros beyond the stated length.
        Flaw::FalseLength | Flaw::DirtyPadding => {
            let room = k * layout.chunk_bytes();
            let mut padded = honest.block().to_vec();
            padded.resize(room, 0);
            let fits = |length| Layout::of(length).is_ok_and(|other| same_shape(other, layout));
            if (flaw == Flaw::FalseLength && length > 0 && fits(length - 1))
                || length == room as u64
            {
                length -= 1;
            }
            padded[if flaw == Flaw::FalseLength { length as usize } else { room - 1 }] |= 1;
            chunks = chunks_of(&encoded(padded));
        }
    }
    Encoded::commit_unchecked(length, chunks).expect("a plan's blocks are not too large")
}

fn encoded(bytes: Vec<u8>) -> Encoded {
    encode(bytes.into()).expect("a plan's blocks are not too large")
}

fn same_shape(a: Layout, b: Layout) -> bool {
    (a.k(), a.chunk_bytes()) == (b.k(), b.chunk_bytes())
}

fn full_of_ones(layout: Layout) -> Encoded {
    encoded(vec![0xff; layout.k() as usize * layout.chunk_bytes()])
}

fn chunks_of(encoded: &Encoded) -> Vec<Bytes> {
    let n = encoded.commitment().layout().n();
    (0..n).map(|index| encoded.chunk(index).bytes().clone()).collect()
}

/// Flips one bit.
pub(super) fn spoil(bytes: &mut Bytes) {
    let mut copy = bytes.to_vec();
    copy.iter_mut().take(1).for_each(|byte| *byte ^= 1);
    *bytes = copy.into();
}

/// The further roots of one slot. The swarm inside publishes the first root; these are announced to
/// every peer, seeded group by group into the lanes, and served to whoever asks.
pub(super) struct Equivocation {
    variants: Vec<(Header, Arc<Encoded>)>,
    /// The next group to seed, counted across all variants.
    seeded: usize,
}

impl Equivocation {
    pub fn new(role: &Role, block: &Block) -> Self {
        let variant = |variant| {
            let encoded = Arc::new(encoding(block, variant));
            (Header::sign(&role.chain.id, &role.key, block.slot, encoded.commitment()), encoded)
        };
        Self { variants: (1..block.variants()).map(variant).collect(), seeded: 0 }
    }

    /// Each peer hears of the roots in an order of its own, so that peers keep different ones.
    pub fn announce(&self, peer: PeerId, tap: &mut Tap) {
        let count = self.variants.len();
        for place in (0..count).map(|turn| (turn + peer.index()) % count) {
            let header = Box::new(self.variants[place].0);
            tap.say(vec![Message::Announce(self.alias(place), header)]);
        }
    }

    /// Seeds the next groups, for as long as the links are taking them.
    pub fn seed(&mut self, role: &Role, taps: &mut BTreeMap<PeerId, Tap>) {
        while let Some(place) = self.seeded.checked_rem(self.variants.len()) {
            let (group, encoded) =
                ((self.seeded / self.variants.len()) as u32, &self.variants[place].1);
            let layout = encoded.commitment().layout();
            let lanes = role.chain.epoch(self.variants[place].0.slot).lanes();
            if group >= layout.groups() {
                return;
            }
            let members = lanes.members(lanes.lane_of_group(group)).iter();
            let linked: Vec<_> = members.filter(|peer| taps.contains_key(peer)).collect();
            if let Some(tap) = linked.get(place % linked.len().max(1)).and_then(|p| taps.get_mut(p))
            {
                if !tap.is_drained() && self.seeded.is_multiple_of(lanes.count()) {
                    return;
                }
                self.give(place, Hop::Seed, [group], layout.chunks_of(group), tap);
            }
            self.seeded += 1;
        }
    }

    /// Serves a request for one of these roots.
    pub fn answer(&self, request: &Message, tap: &mut Tap) {
        for (place, (header, _)) in self.variants.iter().enumerate() {
            let layout = header.commitment.layout();
            match request {
                Message::Query(root) if *root == header.commitment.root() => tap.say(vec![
                    Message::Announce(self.alias(place), Box::new(*header)),
                    Message::Holding(header.id(), (0..layout.n()).collect()),
                ]),
                Message::Want { block, proofs, chunks } if *block == header.id() => {
                    let groups = proofs.iter().filter(|&group| group < layout.groups());
                    let chunks = chunks.iter().filter(|&index| index < layout.n());
                    self.give(place, Hop::Relay, groups, chunks, tap);
                }
                _ => {}
            }
        }
    }

    fn give(
        &self,
        place: usize,
        hop: Hop,
        groups: impl IntoIterator<Item = u32>,
        chunks: impl IntoIterator<Item = u32>,
        tap: &mut Tap,
    ) {
        let (alias, encoded) = (self.alias(place), &self.variants[place].1);
        for group in groups {
            let bytes = encoded.proof(group).bytes().clone();
            tap.give(Piece { alias, id: PieceId::Proof(group as u16), hop, bytes });
        }
        for index in chunks {
            let bytes = encoded.chunk(index).bytes().clone();
            tap.give(Piece { alias, id: PieceId::Chunk(index as u16), hop, bytes });
        }
    }

    fn alias(&self, place: usize) -> u16 {
        let slot = self.variants[place].0.slot as usize;
        FIRST_OWN_ALIAS | (slot * self.variants.len() + place) as u16
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use swell_codec::{Verdict, rebuild};

    use super::*;

    #[test]
    fn every_flaw_is_invalid_at_every_size_from_data_and_from_parity() {
        use Flaw::*;
        for flaw in [OneBadChunk, BadParity, Spliced, FalseLength, DirtyPadding] {
            for size_bytes in [0, 1, 2048, 2049, 45_056, 45_057, 100_000, 140_800] {
                let conduct = Conduct::Inconsistent(flaw);
                let block = Block {
                    superseded: false,
                    content: Default::default(),
                    slot: 1,
                    at: Duration::ZERO,
                    proposer: 0,
                    size_bytes,
                    conduct,
                    seed: 5,
                };
                let crooked = encoding(&block, 0);
                let k = crooked.commitment().layout().k();
                for indexes in [0..k, k..2 * k] {
                    let pieces = indexes.map(|index| crooked.chunk(index)).collect();
                    let verdict = rebuild(&crooked.commitment(), pieces).unwrap();
                    assert!(matches!(verdict, Verdict::Invalid(_)), "{flaw:?}, {size_bytes} bytes");
                }
            }
        }
    }
}
