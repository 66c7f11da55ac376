//! A block's payload: its transactions, each after its length.

use bytes::{Buf, BufMut, Bytes};
use swell_node::Root;

/// The parent of the first block.
pub const GENESIS: Root = Root::from_bytes([0; 32]);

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
