//! Caches and recipes as their callers see them, honest and otherwise.

mod cache;
mod hostile;
mod paths;
mod workload;

use bytes::Bytes;
use swell_codec::{Draft, Encoded, Layout, Pieces};
use swell_recipe::{Assembly, Cache, Made, Options, Recipe};

use crate::workload::SLOT;

/// Links so slow that any recipe that saves bytes pays.
fn options() -> Options {
    Options { link_bytes_per_s: 1.0, ..Options::new([9; 16]) }
}

fn make(proposer: &Cache, block: &[u8]) -> Made {
    proposer.make(SLOT, block, &options()).recipe.expect("a recipe pays")
}

fn look_up(receiver: &Cache, made: &Made, block: &[u8]) -> Assembly {
    let recipe = Recipe::parse(made.bytes.clone(), Layout::of(block.len() as u64).unwrap());
    receiver.look_up(SLOT, &recipe.unwrap())
}

fn encode(block: &[u8]) -> Encoded {
    swell_codec::encode(Bytes::copy_from_slice(block)).unwrap()
}

/// What the draft gives with just the parity that it asks for.
fn finish(draft: Draft, sent: &Encoded) -> Option<Bytes> {
    let k = sent.commitment().layout().k();
    let parity: Pieces = (k..k + draft.need()).map(|index| sent.chunk(index)).collect();
    draft.finish(&sent.commitment(), parity).map(|encoded| encoded.block())
}

/// Checks that the receiver gets the block, and gives the parity that it needed.
fn deliver(receiver: &Cache, made: &Made, block: &[u8]) -> u32 {
    let assembly = look_up(receiver, made, block);
    let draft = assembly.draft().unwrap();
    assert_eq!(draft.need(), assembly.need());
    assert!(finish(draft, &encode(block)).is_some_and(|bytes| bytes == block));
    assembly.need()
}
