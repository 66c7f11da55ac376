//! What a crooked proposer signs: chunks that encode no block, or one of several blocks for a slot.

use bytes::Bytes;
use swell_codec::{Encoded, Layout, encode};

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

pub(super) fn encoded(bytes: Vec<u8>) -> Encoded {
    encode(bytes.into()).expect("a plan's blocks are not too large")
}

/// The same chunks with one wrong, which then encode nothing.
pub(super) fn spoiled(honest: &Encoded) -> Encoded {
    let mut chunks = chunks_of(honest);
    spoil(&mut chunks[0]);
    Encoded::commit_unchecked(honest.block().len() as u64, chunks).expect("it is no longer")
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
                    seat: 0,
                    superseded: false,
                    content: Default::default(),
                    items: None,
                    stream: None,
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
