//! Checking what peers send: a commitment checks proofs, and a proof checks chunks.
//!
//! A [`Proof`] or a [`Chunk`] can be made only by checking it or by encoding a block, so code that
//! forwards, stores or decodes these types cannot be handed unchecked bytes. Each remembers the root
//! that it was checked against, so it cannot be mistaken for part of another block either.

use std::{fmt, sync::Arc};

use bytes::Bytes;

#[cfg(feature = "pinning")]
use crate::pinned::Pinned;
use crate::{
    Hashed, Layout, Root, TooLarge,
    hash::{self, Hash},
    tree::{self, Tree},
};

/// Why a proof or a chunk was refused. Nothing that an honest peer sends is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// The block has no such group, or the group has no such chunk.
    #[error("its index is out of range")]
    Index,
    /// It is longer or shorter than the layout says.
    #[error("it has the wrong length")]
    Length,
    /// It is not what the root commits to.
    #[error("it does not match the root")]
    Hash,
}

/// What a root stands for: a block's length and the top of the Merkle tree over its chunks.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Commitment {
    root: Root,
    layout: Layout,
    tree: Hash,
}

impl Commitment {
    /// The commitment to a block of `len` bytes whose tree has the top `tree`.
    pub fn new(len: u64, tree: [u8; 32]) -> Result<Self, TooLarge> {
        Ok(Self::with_layout(Layout::of(len)?, tree))
    }

    pub(crate) fn with_layout(layout: Layout, tree: Hash) -> Self {
        Self { root: hash::root(layout, &tree), layout, tree }
    }

    /// The block's name, which binds the length, the layout and the tree.
    pub fn root(&self) -> Root {
        self.root
    }

    /// The shape of the block's encoding.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The top of the Merkle tree.
    pub fn tree(&self) -> [u8; 32] {
        self.tree
    }

    /// Checks that `bytes` are the leaf hashes of `group` followed by its path to the top.
    pub fn check_proof(&self, group: u32, bytes: Bytes) -> Result<Proof, Rejected> {
        self.check_shape(group, &bytes)?;
        #[cfg(feature = "pinning")]
        if let pinned @ Some(_) = Pinned::with_proof(self.root, group, &bytes) {
            let Self { root, layout, .. } = *self;
            return Ok(Proof(Arc::new(CheckedProof { root, layout, group, bytes, pinned })));
        }
        let (leaves, path) = bytes.as_chunks().0.split_at(self.layout.chunks_of(group).len());
        if tree::climb(group, leaves, path) != self.tree {
            return Err(Rejected::Hash);
        }
        Ok(self.trust(group, bytes))
    }

    /// Does as [`check_proof`](Self::check_proof), without hashing again if [`Hashed::proof`] has found the top.
    pub fn check_hashed_proof(&self, group: u32, hashed: Hashed) -> Result<Proof, Rejected> {
        self.check_shape(group, &hashed.bytes)?;
        match hashed.leads_to(group, self.layout.chunks_of(group).len(), self.tree) {
            true => Ok(self.trust(group, hashed.bytes)),
            false => self.check_proof(group, hashed.bytes),
        }
    }

    fn check_shape(&self, group: u32, bytes: &[u8]) -> Result<(), Rejected> {
        if group >= self.layout.groups() {
            return Err(Rejected::Index);
        }
        if bytes.len() != self.layout.proof_bytes_of(group) {
            return Err(Rejected::Length);
        }
        Ok(())
    }

    /// The commitment to a tree that this node built, and all its proofs.
    pub(crate) fn with_proofs(layout: Layout, tree: &Tree) -> (Self, Vec<Proof>) {
        let this = Self::with_layout(layout, tree.top());
        (this, (0..).zip(tree.proofs()).map(|(group, bytes)| this.trust(group, bytes)).collect())
    }

    pub(crate) fn trust(&self, group: u32, bytes: Bytes) -> Proof {
        Proof(Arc::new(CheckedProof {
            #[cfg(feature = "pinning")]
            pinned: None,
            root: self.root,
            layout: self.layout,
            group,
            bytes,
        }))
    }
}

impl fmt::Debug for Commitment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Commitment({:.12}, {} bytes)", self.root, self.layout.block_bytes())
    }
}

/// One group's leaf hashes and path, known to lead to a root. Cloning it copies a pointer.
#[derive(Clone, PartialEq, Eq)]
pub struct Proof(Arc<CheckedProof>);

struct CheckedProof {
    root: Root,
    layout: Layout,
    group: u32,
    bytes: Bytes,
    #[cfg(feature = "pinning")]
    pinned: Option<Pinned>,
}

/// A root has only one proof for each group.
impl PartialEq for CheckedProof {
    fn eq(&self, other: &Self) -> bool {
        self.group == other.group && self.root == other.root
    }
}

impl Eq for CheckedProof {}

impl Proof {
    /// The root that this proof leads to.
    pub fn root(&self) -> Root {
        self.0.root
    }

    /// The group whose chunks this proof checks.
    pub fn group(&self) -> u32 {
        self.0.group
    }

    /// The proof as it is sent and stored.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Checks, with one hash, that `bytes` are chunk `index` of the block.
    pub fn check_chunk(&self, index: u32, bytes: Bytes) -> Result<Chunk, Rejected> {
        self.check_shape(index, &bytes)?;
        #[cfg(feature = "pinning")]
        if self.0.pinned.is_some_and(|pinned| pinned.has_chunk(self.0.layout, index, &bytes)) {
            return Ok(self.trust(index, bytes));
        }
        self.check_hashed(index, Hashed::chunk(bytes))
    }

    /// Checks that bytes which are already hashed are chunk `index` of the block.
    pub fn check_hashed(&self, index: u32, hashed: Hashed) -> Result<Chunk, Rejected> {
        self.compare(index, &hashed)?;
        Ok(self.trust(index, hashed.bytes))
    }

    /// Checks that all of these are chunks of the block, from the index `first` on.
    pub fn check_run(&self, first: u32, chunks: Arc<[Hashed]>) -> Result<Vec<Chunk>, Rejected> {
        let indexes = (first..=u32::MAX).take(chunks.len());
        indexes.clone().zip(&*chunks).try_for_each(|(index, it)| self.compare(index, it))?;
        let run = Arc::new(CheckedRun { first, chunks, proof: self.clone() });
        Ok(indexes.map(|index| Chunk { index, owner: Owner::Run(run.clone()) }).collect())
    }

    fn compare(&self, index: u32, hashed: &Hashed) -> Result<(), Rejected> {
        self.check_shape(index, &hashed.bytes)?;
        if hashed.has_leaf(self.leaf(index)) { Ok(()) } else { Err(Rejected::Hash) }
    }

    /// Those of these chunks that [`check_chunk`](Self::check_chunk) would accept. They are hashed
    /// side by side, which is several times faster.
    pub fn check_chunks(&self, chunks: Vec<(u32, Bytes)>) -> impl Iterator<Item = Chunk> {
        let (indexes, chunks): (Vec<_>, _) = chunks.into_iter().unzip();
        let hashed = indexes.into_iter().zip(Hashed::all(chunks));
        hashed.filter_map(|(index, hashed)| self.check_hashed(index, hashed).ok())
    }

    fn check_shape(&self, index: u32, bytes: &[u8]) -> Result<(), Rejected> {
        if !self.0.layout.chunks_of(self.0.group).contains(&index) {
            return Err(Rejected::Index);
        }
        if bytes.len() != self.0.layout.chunk_bytes() {
            return Err(Rejected::Length);
        }
        Ok(())
    }

    /// Wraps a chunk that this node has already hashed into this proof.
    pub(crate) fn trust(&self, index: u32, bytes: Bytes) -> Chunk {
        Chunk { index, owner: Owner::Alone(bytes, self.clone()) }
    }

    fn leaf(&self, index: u32) -> &Hash {
        &self.0.bytes.as_chunks().0[(index % self.0.layout.group_size()) as usize]
    }
}

impl fmt::Debug for Proof {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Proof({:.12}, group {})", self.root(), self.group())
    }
}

/// One chunk, known to belong to a root. Cloning it shares the bytes.
#[derive(Clone)]
pub struct Chunk {
    index: u32,
    owner: Owner,
}

/// What keeps a chunk's bytes and proof in memory.
#[derive(Clone)]
enum Owner {
    Alone(Bytes, Proof),
    /// One reference count serves for both, which halves the cost of cloning and dropping.
    Run(Arc<CheckedRun>),
}

struct CheckedRun {
    first: u32,
    chunks: Arc<[Hashed]>,
    proof: Proof,
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Self) -> bool {
        (self.index, self.proof(), self.bytes()) == (other.index, other.proof(), other.bytes())
    }
}

impl Eq for Chunk {}

impl Chunk {
    /// The chunk's place in the encoding, below `n`.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// The chunk as it is sent and stored.
    pub fn bytes(&self) -> &Bytes {
        match &self.owner {
            Owner::Alone(bytes, _) => bytes,
            Owner::Run(run) => &run.chunks[(self.index - run.first) as usize].bytes,
        }
    }

    /// The proof that checked this chunk.
    pub fn proof(&self) -> &Proof {
        match &self.owner {
            Owner::Alone(_, proof) => proof,
            Owner::Run(run) => &run.proof,
        }
    }

    /// The chunk's hash, which checking it has already paid for.
    pub(crate) fn leaf(&self) -> &Hash {
        self.proof().leaf(self.index)
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chunk({:.12}, index {})", self.proof().root(), self.index)
    }
}

/// Part of a block: checked chunks, with the proofs of their groups.
#[derive(Clone, Default, Debug, PartialEq, Eq)]
pub struct Pieces {
    /// The proofs, in any order.
    pub proofs: Vec<Proof>,
    /// The chunks, in any order.
    pub chunks: Vec<Chunk>,
}

/// Collects chunks in order of index, each once, with the proofs that checked them.
impl FromIterator<Chunk> for Pieces {
    fn from_iter<I: IntoIterator<Item = Chunk>>(chunks: I) -> Self {
        let mut chunks = Vec::from_iter(chunks);
        if !chunks.is_sorted_by(|a, b| a.index < b.index && a.proof().root() == b.proof().root()) {
            chunks.sort_by_key(|chunk| (chunk.proof().root(), chunk.index));
            chunks.dedup_by_key(|chunk| (chunk.proof().root(), chunk.index));
        }
        let groups = chunks.chunk_by(|a, b| a.proof() == b.proof());
        Self { proofs: groups.map(|group| group[0].proof().clone()).collect(), chunks }
    }
}

/// The distinct chunks of this root, in order.
pub(crate) fn distinct(commitment: &Commitment, mut chunks: Vec<Chunk>) -> Vec<Chunk> {
    chunks.retain(|chunk| chunk.proof().root() == commitment.root());
    chunks.sort_by_cached_key(Chunk::index);
    chunks.dedup_by_key(|chunk| chunk.index());
    chunks
}
