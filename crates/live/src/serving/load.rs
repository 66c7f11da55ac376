//! What one seat costs its source, by the recent peak of the chain's traffic.

use std::time::Duration;

use crate::Time;

/// What the first part of a stripe takes on the wire, as a share of its block: a sixteenth, the margin, headers and proofs.
const SEAT_SHARE: f64 = 0.08;
/// The length of a usual block until the chain has shown it. Trees are built in the pauses, and must be fit for load.
const FIRST_BLOCK_BYTES: f64 = 500e3;
/// Even an empty block costs about this much in headers and proofs.
const LEAST_BLOCK_BYTES: f64 = 32e3;
/// What is left of the peak length after each shorter block, and of the peak rate after each quieter window.
const DECAY: (f64, f64) = (0.98, 0.9);
/// The rate is that of so many slots, or of this long if that is more.
const WINDOW: (u32, Duration) = (4, Duration::from_secs(4));

pub(super) struct Load {
    block_bytes: f64,
    /// In bytes a second.
    rate: f64,
    window: Duration,
    /// When the present window began, and the bytes of its blocks.
    counted: (Time, f64),
}

impl Load {
    pub fn new(now: Time, slot: Duration) -> Self {
        let window = WINDOW.1.max(slot.saturating_mul(WINDOW.0));
        Self { block_bytes: FIRST_BLOCK_BYTES, rate: 0.0, window, counted: (now, 0.0) }
    }

    pub fn on_block(&mut self, now: Time, block_bytes: u64) {
        let bytes = LEAST_BLOCK_BYTES.max(block_bytes as f64);
        self.block_bytes = bytes.max(DECAY.0 * self.block_bytes);
        if now - self.counted.0 >= self.window {
            (self.counted, self.rate) = ((now, 0.0), DECAY.1 * self.rate);
        }
        self.counted.1 += bytes;
        self.rate = self.rate.max(self.counted.1 / self.window.as_secs_f64());
    }

    /// What a seat is sent of a usual block.
    pub fn seat_bytes(&self) -> f64 {
        SEAT_SHARE * self.block_bytes
    }

    /// How many seats this many bytes a second can carry.
    pub fn seats_for(&self, rate: f64) -> u32 {
        (rate / (SEAT_SHARE * self.rate).max(1.0)) as u32
    }
}
