//! Items, and the body in which a chain hands them over.

use std::fmt;
use std::sync::Arc;

/// A shorter item is accepted and ignored: a reference to it would save next to nothing.
pub const MIN_ITEM_BYTES: usize = 16;

/// The longest item. It bounds what one false lead can cost the finder.
pub const MAX_ITEM_BYTES: usize = 8 << 20;

const LENGTH_BYTES: usize = 4;

/// The first half of an item's BLAKE3 hash. A collision could only make a draft fail.
pub(crate) type Digest = [u8; 16];

/// Some bytes that may turn up in a block. Clones share them, and their digest is computed once.
#[derive(Clone)]
pub struct Item {
    digest: Digest,
    bytes: Arc<[u8]>,
}

impl Item {
    /// Hashes and copies the bytes. A view would keep a whole request in memory for one item's sake.
    pub fn new(bytes: &[u8]) -> Self {
        let digest = *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer");
        Self { digest, bytes: bytes.into() }
    }

    /// Its bytes.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// What tells it from every other item.
    pub fn digest(&self) -> &[u8; 16] {
        &self.digest
    }

    /// Whether a recipe may refer to it.
    pub(crate) fn is_usable(&self) -> bool {
        (MIN_ITEM_BYTES..=MAX_ITEM_BYTES).contains(&self.bytes.len())
    }
}

impl fmt::Debug for Item {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Item({:032x}, {} bytes)", u128::from_be_bytes(self.digest), self.bytes.len())
    }
}

/// Why a body of items was refused. Items are counted from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBody {
    /// It ends in the middle of a length or of an item.
    #[error(
        "the body ends inside item {item}, which begins at byte {at}; \
         each item must be a big-endian u32 length and that many bytes"
    )]
    CutShort {
        /// Which item.
        item: usize,
        /// Where its length begins.
        at: usize,
    },
    /// An item is too long.
    #[error(
        "item {item} has a length of {bytes}, but the limit is {max}; split it, or leave it out"
    )]
    TooLarge {
        /// Which item.
        item: usize,
        /// Its length.
        bytes: usize,
        /// The limit.
        max: usize,
    },
}

/// The items of a body, in which each is a big-endian `u32` length and that many bytes.
///
/// None may be longer than `max_bytes`, or than [`MAX_ITEM_BYTES`]. Those that are shorter than
/// [`MIN_ITEM_BYTES`] are left out, so the result is never much larger than the body.
pub fn split_items(body: &[u8], max_bytes: usize) -> Result<Vec<Item>, BadBody> {
    let (max, mut rest, mut items) = (max_bytes.min(MAX_ITEM_BYTES), body, Vec::new());
    for item in 0.. {
        if rest.is_empty() {
            break;
        }
        let cut_short = BadBody::CutShort { item, at: body.len() - rest.len() };
        let (length, after) = rest.split_first_chunk::<LENGTH_BYTES>().ok_or(cut_short)?;
        let bytes = u32::from_be_bytes(*length) as usize;
        if bytes > max {
            return Err(BadBody::TooLarge { item, bytes, max });
        }
        let content;
        (content, rest) = after.split_at_checked(bytes).ok_or(cut_short)?;
        if bytes >= MIN_ITEM_BYTES {
            items.push(Item::new(content));
        }
    }
    Ok(items)
}

/// The body that [`split_items`] reads.
///
/// # Panics
/// If an item's length does not fit a `u32`.
pub fn join_items(items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut body = Vec::new();
    for item in items {
        let length = u32::try_from(item.as_ref().len()).expect("an item is under 4 GiB");
        body.extend(length.to_be_bytes());
        body.extend_from_slice(item.as_ref());
    }
    body
}

impl AsRef<[u8]> for Item {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
