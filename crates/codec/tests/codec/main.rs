//! The codec as its callers see it, honest and otherwise.

mod checking;
mod draft;
mod early;
mod encoder;
mod evidence;
mod golden;
mod layout;
mod verdict;

use bytes::Bytes;
use proptest::prelude::*;
use rand::{RngCore, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use swell_codec::{Commitment, Encoded, Layout, PACKET_CHUNK_BYTES, Pieces};

/// Lengths within a byte of a change of shape, and any others up to 300 KB.
fn awkward_len() -> impl Strategy<Value = usize> {
    let edge = prop_oneof![
        Just(0),
        (1..=22usize).prop_map(|columns| 32 * 64 * columns),
        (32..200usize).prop_map(|k| k * PACKET_CHUNK_BYTES),
        (5..=10u32).prop_map(|bits| PACKET_CHUNK_BYTES << bits),
    ];
    let near_edge = (edge, -1..=1isize).prop_map(|(len, by)| len.saturating_add_signed(by));
    prop_oneof![near_edge, 0..300_000usize]
}

fn random_block(len: usize, seed: u64) -> Bytes {
    let mut block = vec![0; len];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut block);
    block.into()
}

fn all_chunks(encoded: &Encoded) -> Vec<Bytes> {
    (0..encoded.commitment().layout().n()).map(|i| encoded.chunk(i).bytes().clone()).collect()
}

fn flip_bit(bytes: &[u8], bit: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    let byte = bit / 8 % bytes.len();
    bytes[byte] ^= 1 << (bit % 8);
    bytes.into()
}

/// Ways to hold exactly `k` chunks: the originals, the parity, all but one of either, scattered
/// chunks, and scattered groups.
fn subsets(layout: Layout, seed: u64) -> Vec<Vec<u32>> {
    let (k, mut rng) = (layout.k(), ChaCha8Rng::seed_from_u64(seed));
    let mut chunks = Vec::from_iter(0..layout.n());
    chunks.shuffle(&mut rng);
    let mut groups = Vec::from_iter(0..layout.groups());
    groups.shuffle(&mut rng);
    let by_group = groups.into_iter().flat_map(|group| layout.chunks_of(group));
    let mut subsets = Vec::from([0, k, 1, k - 1].map(|start| Vec::from_iter(start..start + k)));
    subsets.extend([chunks[..k as usize].to_vec(), by_group.take(k as usize).collect()]);
    subsets
}

/// These chunks as a receiver would have them: as bare bytes, checked from the length and tree.
fn receive(sent: &Encoded, indexes: &[u32]) -> Pieces {
    let layout = sent.commitment().layout();
    let commitment = Commitment::new(layout.block_bytes(), sent.commitment().tree()).unwrap();
    let check_proof = |group| commitment.check_proof(group, sent.proof(group).bytes().clone());
    let proofs = Vec::from_iter((0..layout.groups()).map(|group| check_proof(group).unwrap()));
    let chunks = Vec::from_iter(indexes.iter().map(|&index| {
        let proof = &proofs[layout.group_of(index) as usize];
        proof.check_chunk(index, sent.chunk(index).bytes().clone()).unwrap()
    }));
    Pieces { proofs, chunks }
}
