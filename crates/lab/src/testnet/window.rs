//! The span in which a block's traffic is counted.
//!
//! The harness may wake long after a window's end. So the proposer's process reads its own meters
//! before it sends anything later, and leaves them on the board.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use swell_codec::Root;
use swell_protocol::{Slot, Status};

use super::board::{Board, Count, Reading};
use crate::history::{ROOTLESS, TRAFFIC_WINDOW_S};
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

/// A validator's meters now, without its count for any one block.
pub fn read_meters(board: &Board, validator: usize) -> Reading {
    let sent = |purpose| board.sent_bytes(validator, purpose).load(Relaxed);
    Reading {
        egress_bytes: board.count(validator, Count::EgressBytes),
        counted_beyond_egress: board.count(validator, Count::CountedBeyondEgress),
        rootless_bytes: ROOTLESS.map(sent).iter().sum(),
        own_bytes: None,
    }
}

/// All that a validator says that it has sent.
pub fn counted_bytes(reading: Reading) -> u64 {
    reading.egress_bytes.wrapping_add(reading.counted_beyond_egress)
}

/// The kernel's count of a link's egress at the time of an earlier `reading`. The kernel can be asked only for the
/// `present`, so what the node has counted since is taken off. Bytes that the node has not counted all remain.
pub fn egress_at(reading: Reading, (present, kernel_bytes): (Reading, u64)) -> u64 {
    kernel_bytes.saturating_sub(counted_bytes(present).saturating_sub(counted_bytes(reading)))
}

/// What a proposer says that it has sent for one of its blocks, with the items that went ahead.
pub fn own_bytes(status: &Status, slot: Slot, root: Root) -> Option<u64> {
    let own = status.blocks.iter().find(|it| (it.slot, it.root) == (Some(slot), root))?;
    let ahead = status.ahead.iter().filter(|ahead| ahead.slot == slot);
    Some(own.sent_bytes + ahead.map(|ahead| ahead.own_bytes).sum::<u64>())
}

/// When a block's window ends.
pub fn window_end(block: &Block) -> Duration {
    block.at + Duration::from_secs_f64(TRAFFIC_WINDOW_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_look_at_the_kernel_counts_nothing_from_after_the_window_and_hides_nothing() {
        let counted = |counted_beyond_egress| Reading {
            egress_bytes: 0,
            counted_beyond_egress,
            rootless_bytes: 0,
            own_bytes: None,
        };
        assert_eq!(egress_at(counted(1000), (counted(2500), 2500)), 1000);
        assert_eq!(egress_at(counted(1000), (counted(2500), 2800)), 1300);
    }
}
