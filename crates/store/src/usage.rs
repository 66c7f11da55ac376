//! What the store counts.

/// Sizes and counts, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Blocks of which something is in custody.
    pub custody_blocks: u64,
    /// The length of custody's files.
    pub custody_bytes: u64,
    /// Blocks of which k chunks or more are in custody.
    pub whole_blocks: u64,
    /// Chunks in custody that have failed their check since the start.
    pub damaged_chunks: u64,
    /// Saves that have failed since the start.
    pub failed_saves: u64,
    /// Reads that have failed since the start.
    pub failed_reads: u64,
}
