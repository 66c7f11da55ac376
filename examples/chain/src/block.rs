//! A block: its view, its parent's root, and its transactions, each after its length.
//!
//! A root names bytes and nothing else. So the bytes must say which view and which parent they are
//! for, or a leader could propose an old block again.

use bytes::{Buf, BufMut, Bytes};
use swell_node::Root;

/// The parent of the first block.
pub const GENESIS: Root = Root::from_bytes([0; 32]);

/// Where a block belongs in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub view: u64,
    pub parent: Root,
}

impl Place {
    /// The block for this place.
    pub fn fill(self, transactions: &[Bytes]) -> Bytes {
        [&self.view.to_be_bytes()[..], self.parent.as_bytes(), &join(transactions)].concat().into()
    }

    /// The place that a block claims.
    pub fn of(mut block: &[u8]) -> Option<Self> {
        let view = block.try_get_u64().ok()?;
        Some(Self { view, parent: Root::from_bytes(*block.first_chunk()?) })
    }
}

/// A block's transactions, if it is well formed.
pub fn transactions(block: &Bytes) -> Option<Vec<Bytes>> {
    split(block.slice_ref(block.get(size_of::<u64>() + size_of::<Root>()..)?))
}

pub fn join(transactions: &[Bytes]) -> Bytes {
    let mut list = Vec::new();
    for transaction in transactions {
        list.put_u32(transaction.len() as u32);
        list.put_slice(transaction);
    }
    list.into()
}

pub fn split(mut list: Bytes) -> Option<Vec<Bytes>> {
    let mut transactions = Vec::new();
    while list.has_remaining() {
        let length = list.try_get_u32().ok().filter(|&length| length as usize <= list.len())?;
        transactions.push(list.split_to(length as usize));
    }
    Some(transactions)
}
