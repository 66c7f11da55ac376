//! The span in which a block's traffic is counted.

use std::time::Duration;

use crate::history::TRAFFIC_WINDOW_S;
use crate::plan::Block;

/// A block's traffic window.
pub struct Window {
    pub block: usize,
    pub opened: Counts,
    /// The counts at its end, once that has come.
    pub closed: Option<Counts>,
}

/// The meters at one instant.
pub struct Counts {
    /// Each validator's egress and ingress.
    pub traffic: Vec<(u64, u64)>,
    /// What the block's proposer itself says that it has sent.
    pub proposer_bytes: u64,
    /// The part of that which belongs to no block.
    pub rootless_bytes: u64,
}

/// When a block's window ends.
pub fn window_end(block: &Block) -> Duration {
    block.at + Duration::from_secs_f64(TRAFFIC_WINDOW_S)
}
