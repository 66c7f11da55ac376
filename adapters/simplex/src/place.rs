//! The start of every block: its slot, and its parent's root.

use bytes::{Buf, Bytes};
use swell_node::{Root, Slot};

/// Where a block belongs in the chain.
///
/// A root names bytes and nothing else. So the bytes must say which slot and which parent they are
/// for, or a leader could propose an old block again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The slot of the block's view.
    pub slot: Slot,
    /// The root of the block before it.
    pub parent: Root,
}

impl Place {
    /// The block that has this place and this payload.
    pub fn block(self, payload: &[u8]) -> Bytes {
        [&self.slot.to_be_bytes()[..], self.parent.as_bytes(), payload].concat().into()
    }

    /// The place that a block claims, and its payload.
    pub fn split(mut block: Bytes) -> Option<(Self, Bytes)> {
        let (slot, mut parent) = (block.try_get_u64().ok()?, [0; 32]);
        block.try_copy_to_slice(&mut parent).ok()?;
        Some((Self { slot, parent: Root::from_bytes(parent) }, block))
    }
}
