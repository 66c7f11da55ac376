//! The unit that is cached and referred to: usually one transaction.

use std::fmt;
use std::sync::Arc;

/// A shorter item is accepted and ignored: a reference to it would save next to nothing.
pub const MIN_ITEM_BYTES: usize = 16;

/// The longest item. It bounds what one false lead can cost the finder.
pub const MAX_ITEM_BYTES: usize = 8 << 20;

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

impl AsRef<[u8]> for Item {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
