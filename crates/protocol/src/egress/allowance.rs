//! The proposer's cap, and the part of it that is for a block's pieces.
//!
//! Promise 4 caps the wire bytes of the first 6 s at 1.2 x (n/k) x the block. Overhead gets
//! [`OVERHEAD_BURST`] and [`overhead_rate`] of that, a little is slack, and the pieces get the rest.
//! Sending every piece once takes 2.18 times a large block, and that always fits.

use std::time::Duration;

use crate::cx::Cx;
use crate::{Dropped, Time};

/// The cap applies to this long a time: the promised 6 s, and some slack for clocks.
pub(crate) const WINDOW: Duration = Duration::from_millis(6200);
/// The cap as a multiple of the block: 1.2 x n/k, where n = 2k.
pub(super) const CAP_IN_BLOCKS: f64 = 2.4;
/// Headers and handshakes do not shrink with the block. So the cap of a block below
/// [`SMALL_BLOCK_BYTES`] is raised by [`FIXED_COSTS_BYTES`].
const SMALL_BLOCK_BYTES: u64 = 2_000_000;
const FIXED_COSTS_BYTES: f64 = 256_000.0;
/// The overhead that may go at once: a short message on each of 200 links, and a few handshakes.
pub(super) const OVERHEAD_BURST: f64 = 44_000.0;
/// Left unspent for the last packet, and for what the transport has already promised to send.
const SLACK_BYTES: f64 = 8_000.0;
/// One part in this many of the block is left unspent too, for what the transport reports late.
const SLACK_PART: f64 = 200.0;

/// The overhead, in bytes a second, while a block of this length is capped. With the burst,
/// a window's overhead comes to two thirds of [`FIXED_COSTS_BYTES`] plus 3% of the block.
pub(super) fn overhead_rate(block_bytes: u64) -> f64 {
    21_000.0 + block_bytes as f64 / 200.0
}

/// The wire bytes that a block of this length may spend on pieces in each window.
pub(crate) fn allowance_bytes(block_bytes: u64) -> usize {
    let fixed = if block_bytes < SMALL_BLOCK_BYTES { FIXED_COSTS_BYTES } else { 0.0 };
    let cap = CAP_IN_BLOCKS * block_bytes as f64 + fixed;
    let overhead = OVERHEAD_BURST + overhead_rate(block_bytes) * WINDOW.as_secs_f64();
    (cap - overhead - SLACK_BYTES - block_bytes as f64 / SLACK_PART) as usize
}

/// What a block has left of that.
pub(super) struct Allowance {
    bytes: usize,
    spent: usize,
    renew_at: Time,
    has_begun: bool,
    /// What its first window has lost to the items that went ahead.
    taken: usize,
    /// It cannot be spent in less time than this.
    spread: Duration,
}

impl Allowance {
    /// An allowance whose first window begins at `start`. Until then nothing may be sent.
    pub fn new(start: Time, block_bytes: u64) -> Self {
        let bytes = allowance_bytes(block_bytes);
        Self { bytes, spent: bytes, renew_at: start, ..Self::once() }
    }

    /// An allowance that is never renewed, and has nothing until it is [set](Self::set_bytes).
    pub fn once() -> Self {
        Self {
            bytes: 0,
            spent: 0,
            renew_at: Time::NEVER,
            has_begun: false,
            taken: 0,
            spread: Duration::ZERO,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set_bytes(&mut self, bytes: usize) {
        self.bytes = bytes;
    }

    pub fn spent(&self) -> usize {
        self.spent
    }

    /// Takes this much off the first window.
    pub fn take(&mut self, bytes: usize) {
        self.taken += bytes;
    }

    /// For a block of an earlier process. No margin guards its pieces, and the uplink's estimate may be
    /// a guess. So it must not all be lost in the router before the first readings have corrected that.
    pub fn spread_out(&mut self) {
        self.spread = WINDOW / 3;
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// When a piece may next be sent: at once, or else when the next window begins.
    pub fn allowed_at(&self) -> Time {
        match self.spent as f64 / self.bytes as f64 {
            _ if self.spent >= self.bytes => self.renew_at,
            _ if self.spread.is_zero() => Time::ZERO,
            part => self.renew_at.before(WINDOW) + self.spread.mul_f64(part),
        }
    }

    /// A block that has still not got out when a window ends, after a partition say, gets a new
    /// allowance: a late block is better than a lost one.
    pub fn spend(&mut self, cx: &mut Cx, bytes: usize) {
        if cx.now >= self.renew_at {
            self.has_begun = true;
            self.spent = std::mem::take(&mut self.taken);
            self.renew_at = cx.now + WINDOW;
        }
        if self.spent < self.bytes && self.spent + bytes >= self.bytes {
            tracing::debug!("a block's allowance is spent");
            cx.count_drop(Dropped::OverAllowance);
        }
        self.spent += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::START;

    #[test]
    fn the_block_of_an_earlier_process_cannot_spend_its_allowance_at_once() {
        let mut allowance = Allowance::new(START, 1_000_000);
        allowance.spread_out();
        allowance.spend(&mut Cx::new(START, [0; 32]), allowance.bytes() / 2);
        assert!((WINDOW / 8..WINDOW / 2).contains(&(allowance.allowed_at() - START)));
    }
}
