//! The Merkle tree over a block's chunks.
//!
//! A group's leaves are hashed together in one step, since its proof carries them all anyway. Above
//! the groups the tree is binary and perfect, filled out with zero hashes, so that every path has
//! the same length and the group's number alone says which way each step goes.

use bytes::Bytes;

use crate::{
    Layout,
    hash::{self, HASH_BYTES, Hash},
};

/// The whole tree of one block.
pub(crate) struct Tree {
    layout: Layout,
    leaves: Vec<Hash>,
    /// In heap order: the top is node 1, node `i` has children `2i` and `2i + 1`, and the groups
    /// fill the second half.
    nodes: Vec<Hash>,
}

impl Tree {
    /// Builds the tree over all `n` leaf hashes.
    pub(crate) fn new(layout: Layout, leaves: Vec<Hash>) -> Self {
        let width = 1 << layout.path_len();
        let mut nodes = vec![[0; HASH_BYTES]; 2 * width];
        let groups = hash::groups(&leaves, layout.group_size() as usize);
        nodes[width..][..groups.len()].copy_from_slice(&groups);
        for level in (0..layout.path_len()).rev() {
            let (parents, children) = nodes[1 << level..4 << level].split_at_mut(1 << level);
            parents.copy_from_slice(&hash::inners(children));
        }
        Self { layout, leaves, nodes }
    }

    pub(crate) fn top(&self) -> Hash {
        self.nodes[1]
    }

    /// The bytes of every group's proof, in order, all sharing one allocation.
    pub(crate) fn proofs(&self) -> impl Iterator<Item = Bytes> {
        let layout = self.layout;
        let mut all = Vec::with_capacity(layout.groups() as usize * layout.proof_bytes());
        for (group, leaves) in self.leaves.chunks(layout.group_size() as usize).enumerate() {
            all.extend_from_slice(leaves.as_flattened());
            let node = self.nodes.len() / 2 + group;
            for level in 0..layout.path_len() {
                all.extend_from_slice(&self.nodes[(node >> level) ^ 1]);
            }
        }
        let mut all = Bytes::from(all);
        (0..layout.groups()).map(move |group| all.split_to(layout.proof_bytes_of(group)))
    }
}

/// The top of the tree in which `group` has these leaves and this path.
pub(crate) fn climb(group: u32, leaves: &[Hash], path: &[Hash]) -> Hash {
    path.iter().enumerate().fold(hash::group(leaves), |node, (level, sibling)| {
        if group >> level & 1 == 0 {
            hash::inner(&node, sibling)
        } else {
            hash::inner(sibling, &node)
        }
    })
}
