//! The slices of a streamed block, and the recipe that ends a stream.
//!
//! A slice's signed header gives its length. Its blob is the bytes themselves, or if it is shorter than
//! that, one zstd frame of them. `docs/commitment.md` specifies both formats.

use bytes::Bytes;
use swell_codec::{Draft, Holes, Layout};

use crate::Malformed;
use crate::column::{Column, compressed};

/// Stands where another recipe has its random salt.
const END_MAGIC: &[u8; 16] = b"swell stream end";

/// The blob that carries these bytes.
pub fn pack(bytes: Bytes, may_compress: bool) -> Bytes {
    may_compress.then(|| compressed(&bytes)).flatten().map_or(bytes, Bytes::from)
}

/// The `len` bytes that a peer's blob carries.
pub fn unpack(blob: Bytes, len: usize) -> Result<Bytes, Malformed> {
    if blob.len() == len {
        return Ok(blob);
    }
    Ok(Column { len, stored: &blob }.unpack()?.into_owned().into())
}

/// The recipe of a block whose first `streamed` bytes have gone as slices.
pub fn end(streamed: u64) -> Bytes {
    [&END_MAGIC[..], &streamed.to_be_bytes()].concat().into()
}

/// The length that has gone as slices, if this recipe is the [`end`] of a stream.
pub fn parse_end(recipe: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(recipe.strip_prefix(END_MAGIC)?.try_into().ok()?))
}

/// The slices that lie within a block, each with its offset. They are in order, and do not overlap.
#[derive(Clone, Debug)]
pub struct Slices {
    layout: Layout,
    parts: Vec<(usize, Bytes)>,
}

impl Slices {
    /// Takes slices in the order of their offsets. Any that overlaps the one before or the block's end is left out.
    pub fn new(layout: Layout, slices: impl IntoIterator<Item = (u64, Bytes)>) -> Self {
        let (mut parts, mut end) = (Vec::new(), 0);
        for (offset, bytes) in slices {
            let next = offset.saturating_add(bytes.len() as u64);
            if offset >= end && next <= layout.block_bytes() {
                parts.push((offset as usize, bytes));
                end = next;
            }
        }
        Self { layout, parts }
    }

    /// Each slice, with its offset.
    pub fn parts(&self) -> &[(usize, Bytes)] {
        &self.parts
    }

    /// The parts of the block that no slice covers.
    pub fn holes(&self) -> Holes {
        let (mut holes, mut end) = (Holes::new(self.layout), 0);
        for (offset, bytes) in &self.parts {
            holes.add(end..*offset);
            end = offset + bytes.len();
        }
        holes.add(end..self.layout.block_bytes() as usize);
        holes
    }

    /// Joins them.
    pub fn draft(&self) -> Draft {
        let Ok(draft) = Draft::new(self.holes(), |block| {
            for (offset, bytes) in &self.parts {
                block[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Ok::<_, std::convert::Infallible>(())
        });
        draft
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 48,
            rng_seed: prop::test_runner::RngSeed::Fixed(52),
            ..ProptestConfig::default()
        })]

        #[test]
        fn any_slices_and_enough_parity_give_the_plain_block(
            cuts in prop::collection::vec((1..30_000usize, any::<bool>(), 1..=255u8), 0..8),
        ) {
            let (mut block, mut kept) = (Vec::new(), Vec::new());
            for (len, is_kept, period) in cuts {
                let bytes = Bytes::from_iter((0..len).map(|at| (at % usize::from(period)) as u8));
                let unpacked = unpack(pack(bytes.clone(), true), len).unwrap();
                kept.extend(is_kept.then_some((block.len() as u64, unpacked)));
                block.extend(bytes);
            }
            let plain = swell_codec::encode(block.into()).unwrap();
            let (commitment, k) = (plain.commitment(), plain.commitment().layout().k());
            let draft = Slices::new(commitment.layout(), kept).draft();
            let parity = (k..k + draft.need()).map(|index| plain.chunk(index)).collect();
            prop_assert_eq!(draft.finish(&commitment, parity).unwrap().block(), plain.block());
        }
    }

    #[test]
    fn a_blob_unpacks_only_to_its_signed_length() {
        let blob = pack(vec![7; 100_000].into(), true);
        assert!(blob.len() < 100);
        assert!(unpack(blob.clone(), 99_999).is_err() && unpack(blob.clone(), 100_001).is_err());
        assert!(unpack(blob.slice(1..), 100_000).is_err());
    }

    #[test]
    fn slices_that_overlap_or_pass_the_end_are_left_out() {
        let slices = [(0, 4), (3, 2), (4, 4), (8, 3), (u64::MAX, 1)];
        let slices = slices.map(|(offset, len)| (offset, Bytes::from(vec![1; len])));
        let slices = Slices::new(Layout::of(10).unwrap(), slices);
        assert_eq!(Vec::from_iter(slices.parts().iter().map(|it| it.0)), [0, 4]);
    }
}
