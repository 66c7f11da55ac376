//! The values that pass between the protocol and the store.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Encoded, Pieces};

use crate::{Claim, Header, IndexSet};

/// The first and the last of some headers that one key has signed. It may have signed any slot between them.
pub type Span = [Header; 2];

/// One addition to a root's entry on disk.
#[derive(Clone, Debug)]
pub struct Save {
    /// Identifies this save in its answer.
    pub id: u64,
    /// The root's commitment.
    pub commitment: Commitment,
    /// Each replaces the stored claim with the same [key](Claim::key), and its age starts at zero.
    pub claims: Vec<Claim>,
    /// Chunks that must be on disk afterwards. There may be none.
    pub chunks: ToSave,
}

/// All that the disk has of one root.
#[derive(Clone, Debug)]
pub struct Restored {
    /// The root's commitment.
    pub commitment: Commitment,
    /// Each claim, with a lower bound on the node's running time since it was saved. Several can have one key,
    /// if the last does not [cover](Claim::covers) the others or is not synced.
    pub claims: Vec<(Claim, Duration)>,
    /// The chunks that are synced.
    pub chunks: IndexSet,
    /// Chunks in a file that could not be synced. They are served, and never acknowledged.
    pub unsynced: IndexSet,
}

/// The disk did not do what it was asked. The driver logs the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskError;

/// The chunks of one [`Save`].
#[derive(Clone, Debug)]
pub enum ToSave {
    /// Chunks that were checked one by one.
    Pieces(Pieces),
    /// These chunks of a whole block, all below its `n`. They are written straight from its buffers.
    FromBlock(Arc<Encoded>, IndexSet),
}

impl ToSave {
    /// Which chunks these are.
    pub fn indexes(&self) -> IndexSet {
        match self {
            Self::Pieces(pieces) => pieces.chunks.iter().map(Chunk::index).collect(),
            Self::FromBlock(_, indexes) => indexes.clone(),
        }
    }
}

impl From<Pieces> for ToSave {
    fn from(pieces: Pieces) -> Self {
        Self::Pieces(pieces)
    }
}
