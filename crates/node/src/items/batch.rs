//! Items as a client hands them over: each is a big-endian `u32` length and that many bytes.
//!
//! They stay in that form until they are worked on, so a million short items cost no more than their
//! bytes, and the network thread walks through a blob's worth at most.

use bytes::{Buf, Bytes};

/// The longest item. It fits in one blob, whatever it is packed with.
pub const MAX_ITEM_BYTES: usize = 1 << 20;
/// A batch is cut off at this length, which takes about a millisecond to hash and to index.
const BATCH_BYTES: usize = 256 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

/// Why a list of items is refused. None of its items has been taken.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadItems {
    /// The bytes end within an item, or within its length.
    #[error(
        "item {0} (counting from 0) is cut short; give each item as a big-endian 4-byte length \
         and then that many bytes"
    )]
    CutShort(usize),
    /// An item is longer than [`MAX_ITEM_BYTES`].
    #[error(
        "item {index} (counting from 0) has {bytes} bytes, and {MAX_ITEM_BYTES} is the most; \
         give it in parts, or leave it to the block"
    )]
    TooLarge {
        /// Its place in the list.
        index: usize,
        /// Its length.
        bytes: usize,
    },
}

/// A few well-formed items.
#[derive(Clone, Debug)]
pub struct Batch(Bytes);

impl Batch {
    /// Checks the body of a request, and cuts it into batches without copying it.
    pub fn parse(mut body: Bytes) -> Result<Vec<Self>, BadItems> {
        let (mut batches, mut end) = (Vec::new(), 0);
        for index in 0.. {
            if end > 0 && (end >= BATCH_BYTES || end == body.len()) {
                batches.push(Self(body.split_to(std::mem::take(&mut end))));
            }
            if body.is_empty() {
                break;
            }
            let bytes = (&body[end..]).try_get_u32().or(Err(BadItems::CutShort(index)))? as usize;
            if bytes > MAX_ITEM_BYTES {
                return Err(BadItems::TooLarge { index, bytes });
            }
            end += LENGTH_BYTES + bytes;
            if end > body.len() {
                return Err(BadItems::CutShort(index));
            }
        }
        Ok(batches)
    }

    /// The body of a request for these items.
    pub fn body(items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Bytes, BadItems> {
        let mut body = Vec::new();
        for (index, item) in items.into_iter().enumerate() {
            let bytes = item.as_ref().len();
            if bytes > MAX_ITEM_BYTES {
                return Err(BadItems::TooLarge { index, bytes });
            }
            body.extend_from_slice(&(bytes as u32).to_be_bytes());
            body.extend_from_slice(item.as_ref());
        }
        Ok(body.into())
    }

    /// Its items.
    pub fn items(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let bytes = rest.try_get_u32().ok()?;
            rest.split_off(..bytes as usize)
        })
    }

    /// The length of its items, and of their lengths.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn batches_have_the_items_in_order(sizes in prop::collection::vec(0..150_000usize, 0..9)) {
            let items: Vec<_> = sizes.iter().map(|&size| vec![size as u8; size]).collect();
            let batches = Batch::parse(Batch::body(&items).unwrap()).unwrap();
            prop_assert!(batches.iter().flat_map(Batch::items).eq(items.iter().map(Vec::as_slice)));
            prop_assert!(batches.iter().all(|batch| batch.bytes() < BATCH_BYTES + 150_004));
        }
    }

    #[test]
    fn an_error_names_the_item() {
        let body = Batch::body([&b"first"[..], b"", b"third"]).unwrap();
        for (end, index) in [(1, 0), (8, 0), (12, 1), (14, 2), (body.len() - 1, 2)] {
            assert_eq!(Batch::parse(body.slice(..end)).unwrap_err(), BadItems::CutShort(index));
        }
        let (index, bytes) = (3, MAX_ITEM_BYTES + 1);
        let long = [&body[..], &(bytes as u32).to_be_bytes()].concat();
        assert_eq!(Batch::parse(long.into()).unwrap_err(), BadItems::TooLarge { index, bytes });
        assert_eq!(Batch::body([vec![0; bytes]]), Err(BadItems::TooLarge { index: 0, bytes }));
        assert!(Batch::parse(Batch::body([vec![0; MAX_ITEM_BYTES]]).unwrap()).is_ok());
    }
}
