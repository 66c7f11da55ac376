//! The proposer's cap, and the part of it that is for a block's pieces.
//!
//! Promise 4 caps the wire bytes of the first 6 s at 1.2 x (n/k) x the block. Overhead gets
//! [`OVERHEAD_BURST`] and [`overhead_rate`] of that, a little is slack, and the pieces get the rest.
//! Sending every piece once takes 2.18 times a large block, and that always fits.

use std::time::Duration;

use super::FRAGMENT_PART;
use crate::cx::Cx;
use crate::{Dropped, Time};

/// The cap applies to this long a time: the promised 6 s, and some slack for clocks.
pub(crate) const WINDOW: Duration = Duration::from_millis(6200);
/// The cap as a multiple of the block: 1.2 x n/k, where n = 2k.
pub(super) const CAP_IN_BLOCKS: f64 = 2.4;
/// Headers and handshakes do not shrink with the block. So the cap of an empty block is
/// [`FIXED_COSTS_BYTES`], and that extra fades to nothing at this length. The cap never falls as the
/// block grows, so a lower bound on the length gives a lower bound on the cap.
const SMALL_BLOCK_BYTES: f64 = 1_000_000.0;
const FIXED_COSTS_BYTES: f64 = 256_000.0;
/// The overhead that may go at once: a short message on each of 200 links, and a few handshakes.
pub(super) const OVERHEAD_BURST: f64 = 44_000.0;
/// Left unspent for the last packet, and for what the transport has already promised to send.
const SLACK_BYTES: f64 = 8_000.0;
/// One part in this many of the block is left unspent too, for what the transport reports late.
const SLACK_PART: f64 = 200.0;
/// Any time will do that ends a batch, in which the driver does not read its clock.
const BATCH_GAP: Duration = Duration::from_millis(1);

/// The overhead, in bytes a second, while a block of this length is capped. With the burst,
/// a window's overhead comes to two thirds of [`FIXED_COSTS_BYTES`] plus 3% of the block.
pub(super) fn overhead_rate(block_bytes: u64) -> f64 {
    21_000.0 + block_bytes as f64 / 200.0
}

/// The wire bytes that a block of this length may spend on pieces while it is capped.
pub(crate) fn allowance_bytes(block_bytes: u64) -> usize {
    let fixed = FIXED_COSTS_BYTES * (1.0 - block_bytes as f64 / SMALL_BLOCK_BYTES).max(0.0);
    let cap = CAP_IN_BLOCKS * block_bytes as f64 + fixed;
    let overhead = OVERHEAD_BURST + overhead_rate(block_bytes) * WINDOW.as_secs_f64();
    (cap - overhead - SLACK_BYTES - block_bytes as f64 / SLACK_PART) as usize
}

/// What a block has left of that. When the cap ends, the block is sent like anybody else's.
pub(super) struct Allowance {
    bytes: usize,
    spent: usize,
    ends_at: Time,
    /// When it last paid, and for how much at that instant.
    batch: (Time, usize),
}

impl Allowance {
    /// That of a block which is published at `start`.
    pub fn new(start: Time, block_bytes: u64) -> Self {
        Self { bytes: allowance_bytes(block_bytes), ..Self::closed(start + WINDOW) }
    }

    /// One that has nothing, since an earlier process may have spent it all.
    pub fn closed(until: Time) -> Self {
        Self { bytes: 0, spent: 0, ends_at: until, batch: (Time::ZERO, 0) }
    }

    /// One that never ends, and has nothing until it is [set](Self::set_bytes).
    pub fn once() -> Self {
        Self::closed(Time::NEVER)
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

    /// Counts what was spent before it was opened.
    pub fn take(&mut self, bytes: usize) {
        self.spent += bytes;
    }

    pub fn ends_at(&self) -> Time {
        self.ends_at
    }

    pub fn has_ended(&self, now: Time) -> bool {
        now >= self.ends_at
    }

    /// Whether it is that of a block which this process has published.
    pub fn is_published(&self) -> bool {
        self.bytes > 0 && self.ends_at != Time::NEVER
    }

    /// What it can lend to overhead, and still have a quarter left for repairs.
    pub fn lendable(&self) -> usize {
        (self.bytes - self.bytes / 4).saturating_sub(self.spent)
    }

    /// Whether it was closed while this process ran, and has ended less than a window ago.
    pub fn is_resumed(&self, started_at: Time, now: Time) -> bool {
        let was_closed = self.bytes == 0 && self.ends_at > started_at;
        was_closed && self.has_ended(now) && now - self.ends_at < WINDOW
    }

    /// When a piece may next be sent: at once, or else when the cap ends.
    pub fn allowed_at(&self) -> Time {
        if self.spent < self.bytes { Time::ZERO } else { self.ends_at }
    }

    /// The transport says what it has added to a batch only when that has left. If the rest may be
    /// needed for that, the batch ends, and the next waits until this time.
    pub fn next_batch_at(&self) -> Time {
        let (at, added) = (self.batch.0, self.batch.1 / FRAGMENT_PART);
        let is_at_risk = added > SLACK_BYTES as usize / 2 && self.spent + added >= self.bytes;
        if is_at_risk && self.is_published() && !self.has_ended(at) {
            at + BATCH_GAP
        } else {
            Time::ZERO
        }
    }

    /// The bytes that may yet be spent before the transport has reported what it added to any of them.
    pub fn safe_bytes(&self, now: Time) -> Option<usize> {
        let most = self.bytes / (FRAGMENT_PART + 1) * FRAGMENT_PART;
        (self.is_published() && !self.has_ended(now)).then(|| most.saturating_sub(self.spent))
    }

    pub fn spend(&mut self, cx: &mut Cx, bytes: usize) {
        if !self.has_ended(cx.now) && self.spent < self.bytes && self.spent + bytes >= self.bytes {
            tracing::debug!("a block's allowance is spent");
            cx.count_drop(Dropped::OverAllowance);
        }
        self.spent += bytes;
        self.batch = (cx.now, bytes + if self.batch.0 == cx.now { self.batch.1 } else { 0 });
    }
}
