//! When a client writes which bytes of a streamed block.

use std::ops::Range;
use std::time::Duration;

use super::{Block, Plan};
use crate::history::Event;

/// A client writes this often.
const WRITE_GAP_S: f64 = 0.01;
/// A node publishes for the slots that are less than this far from its own, and for the next in any case.
const LEEWAY_S: f64 = 3.0;
const SHORTEST_SLOT_S: f64 = 0.1;
/// A stream's cap counts it as at least these bytes, and these more for each second that it is open.
const LEAST_BYTES: f64 = 64_000.0;
const LEAST_BYTES_PER_S: f64 = 100_000.0;

impl Block {
    /// When its proposer gets its first byte.
    pub fn begins_at(&self) -> Duration {
        self.at.saturating_sub(Duration::from_secs_f64(self.stream.map_or(0.0, |it| it.over_s)))
    }

    /// The time and the bytes of each write. The last is at the moment of publishing. A plain block has none.
    pub fn writes(&self) -> Vec<(Duration, Range<usize>)> {
        let Some(stream) = self.stream else { return Vec::new() };
        let count = (stream.over_s / WRITE_GAP_S).ceil().max(1.0) as usize;
        let write = |nth: usize| {
            let early_s = stream.over_s * (count - 1 - nth) as f64 / count as f64;
            let bytes = self.size_bytes * nth / count..self.size_bytes * (nth + 1) / count;
            (self.at.saturating_sub(Duration::from_secs_f64(early_s)), bytes)
        };
        (0..count).map(write).collect()
    }

    /// The record that its stream has been opened. `block` is its own index.
    pub fn opening(&self, block: usize) -> Event {
        let least = self.stream.map_or(0.0, |it| LEAST_BYTES + LEAST_BYTES_PER_S * it.over_s);
        let unused_bytes = (least as u64).saturating_sub(self.size_bytes as u64);
        Event::Ahead { block, item_bytes: self.size_bytes as u64, unused_bytes, error: None }
    }
}

impl Plan {
    /// The time from which a node whose slot is right takes a stream for this block's slot.
    pub fn earliest_stream(&self, block: &Block) -> Duration {
        self.slot_start(block.slot.saturating_sub(self.leeway() - 1))
            + Duration::from_secs_f64(WRITE_GAP_S)
    }

    /// A node signs only for a slot that is fewer than so many from its own.
    pub(crate) fn leeway(&self) -> u64 {
        (LEEWAY_S / self.node.slot_s.max(SHORTEST_SLOT_S)).max(2.0) as u64
    }
}
