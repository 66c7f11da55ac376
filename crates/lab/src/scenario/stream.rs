//! `[blocks.stream]`: blocks that are sent while they are written.

use serde::{Deserialize, Serialize};

/// How a block's bytes reach its proposer.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    /// They come evenly over this time, and the last at the moment of publishing.
    pub over_s: f64,
}

/// What a proposer does with the slice that is in the middle of its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum SliceLie {
    /// It signs other bytes for the same place too, and gives those to half of its peers.
    Equivocate,
    /// It sends other bytes than the block has there.
    False,
    /// Its chunks encode no slice.
    Spoil,
    /// It announces the slice, and sends no piece of it.
    Withhold,
}
