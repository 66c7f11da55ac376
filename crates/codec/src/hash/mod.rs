//! The four hashes of the commitment, each in its own domain.
//!
//! All are BLAKE3 in keyed mode, and the key names the domain. So a chunk, a group of leaves, an
//! inner node and a root can never be passed off as one another, even where their lengths agree.

#[cfg(feature = "batch-hashing")]
mod batch;

#[cfg(feature = "batch-hashing")]
use self::batch::keyed_hashes;
use crate::{Layout, Root};

pub(crate) const HASH_BYTES: usize = 32;

pub(crate) type Hash = [u8; HASH_BYTES];

const LEAF: &Hash = b"swell commitment v1: chunk leaf.";
const GROUP: &Hash = b"swell commitment v1: leaf group.";
const INNER: &Hash = b"swell commitment v1: inner node.";
const ROOT: &Hash = b"swell commitment v1: block root.";

pub(crate) fn leaf(chunk: &[u8]) -> Hash {
    blake3::keyed_hash(LEAF, chunk).into()
}

/// The [`leaf`] of each chunk. With `batch-hashing`, that is several times faster than one by one.
pub(crate) fn leaves(chunks: &[&[u8]]) -> Vec<Hash> {
    keyed_hashes(LEAF, chunks)
}

/// Writes the [`leaf`] of each chunk to the place that goes with it.
pub(crate) fn fill_leaves(chunks: Vec<(&[u8], &mut Hash)>) {
    let (chunks, places): (Vec<_>, Vec<_>) = chunks.into_iter().unzip();
    places.into_iter().zip(leaves(&chunks)).for_each(|(place, leaf)| *place = leaf);
}

/// The [`group`] of each run of `group_size` leaves.
pub(crate) fn groups(leaves: &[Hash], group_size: usize) -> Vec<Hash> {
    keyed_hashes(GROUP, &Vec::from_iter(leaves.chunks(group_size).map(<[_]>::as_flattened)))
}

/// The [`inner`] node above each pair of `children`.
pub(crate) fn inners(children: &[Hash]) -> Vec<Hash> {
    keyed_hashes(INNER, &Vec::from_iter(children.chunks(2).map(<[_]>::as_flattened)))
}

#[cfg(not(feature = "batch-hashing"))]
fn keyed_hashes(key: &Hash, inputs: &[&[u8]]) -> Vec<Hash> {
    inputs.iter().map(|input| blake3::keyed_hash(key, input).into()).collect()
}

pub(crate) fn group(leaves: &[Hash]) -> Hash {
    blake3::keyed_hash(GROUP, leaves.as_flattened()).into()
}

pub(crate) fn inner(left: &Hash, right: &Hash) -> Hash {
    blake3::keyed_hash(INNER, [*left, *right].as_flattened()).into()
}

pub(crate) fn root(layout: Layout, tree: &Hash) -> Root {
    let mut hasher = blake3::Hasher::new_keyed(ROOT);
    hasher.update(&layout.block_bytes().to_le_bytes());
    for field in [layout.k(), layout.n(), layout.chunk_bytes() as u32, layout.group_size()] {
        hasher.update(&field.to_le_bytes());
    }
    Root::from_bytes(hasher.update(tree).finalize().into())
}
