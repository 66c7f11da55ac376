//! A block: its view, its parent's root, and filler where a real chain has transactions.
//!
//! A root names bytes and nothing else. So the bytes must say which view and which parent they are
//! for, or a leader could propose an old block again.

use bytes::{Buf, Bytes};
use swell_node::{Root, config};

/// The parent of the first block.
pub const GENESIS: Root = Root::from_bytes([0; 32]);

/// Where a block belongs in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub view: u64,
    pub parent: Root,
}

impl Place {
    /// A fresh block for this place, with so many random bytes in it.
    pub fn fill(self, filler_bytes: usize) -> Bytes {
        let mut block = [&self.view.to_be_bytes()[..], self.parent.as_bytes()].concat();
        let start = block.len();
        block.resize(start + filler_bytes, 0);
        blake3::Hasher::new_keyed(&config::random_bytes()).finalize_xof().fill(&mut block[start..]);
        block.into()
    }

    /// The place that a block claims.
    pub fn of(mut block: &[u8]) -> Option<Self> {
        let view = block.try_get_u64().ok()?;
        Some(Self { view, parent: Root::from_bytes(*block.first_chunk()?) })
    }
}
