//! The *credit* of one published block: 2.4 wire bytes for each of its bytes.
//!
//! The credit pays for the block's pieces and for the control about it. Promise 4 also counts the *upkeep*
//! of the first 6 s, which is all traffic that is about no block. So the credit has three parts:
//!
//! | part | pays for | size |
//! |---|---|---|
//! | the *allowance* | pieces alone, until the block has spread | 2.35 times a large block; every piece once takes 2.18 |
//! | the *spare* bytes | anything | [`BURST`] at first, and all that the other parts release |
//! | the rest | nothing yet | it is released at [`release_rate`], so a proposer is never silenced |
//!
//! Bytes only move between the parts, so their sum never exceeds the credit.

use std::time::Duration;

use super::FRAGMENT_PART;
use super::tokens::Tokens;
use crate::cx::Cx;
use crate::{Dropped, Time};

/// A credit binds for this long: the promised 6 s, and some slack for clocks.
pub(crate) const WINDOW: Duration = Duration::from_millis(6200);
/// What a published byte earns: 1.2 x n/k, where n = 2k.
pub(super) const CREDIT_PER_BYTE: f64 = 2.4;
/// Headers and handshakes do not shrink with the block. So an empty block earns [`FIXED_COSTS_BYTES`],
/// and that extra fades to nothing at this length. The credit never falls as the block grows, so a
/// lower bound on the length gives a lower bound on the credit.
const SMALL_BLOCK_BYTES: f64 = 1_000_000.0;
const FIXED_COSTS_BYTES: f64 = 256_000.0;
/// The control that may go at once: a short message on each of 200 links, and a few handshakes.
pub(super) const BURST: f64 = 44_000.0;
/// Left unspent for the last packet, and for what the transport has already promised to send.
const SLACK_BYTES: f64 = 8_000.0;
/// One part in this many of the block is left unspent too, for what the transport reports late.
const SLACK_PART: f64 = 200.0;
/// Any time will do that ends a batch, in which the driver does not read its clock.
const BATCH_GAP: Duration = Duration::from_millis(1);

/// The bytes a second that become spare. With the burst, they come to two thirds of
/// [`FIXED_COSTS_BYTES`] plus 3% of the block.
pub(super) fn release_rate(block_bytes: u64) -> f64 {
    21_000.0 + block_bytes as f64 / 200.0
}

fn credit_bytes(block_bytes: u64) -> f64 {
    let fixed = FIXED_COSTS_BYTES * (1.0 - block_bytes as f64 / SMALL_BLOCK_BYTES).max(0.0);
    CREDIT_PER_BYTE * block_bytes as f64 + fixed
}

/// The wire bytes that are reserved for the pieces of a block of this length.
pub(crate) fn allowance_bytes(block_bytes: u64) -> usize {
    let credit = credit_bytes(block_bytes);
    let control = BURST + release_rate(block_bytes) * WINDOW.as_secs_f64();
    (credit - control - SLACK_BYTES - block_bytes as f64 / SLACK_PART) as usize
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// The allowance is reserved for pieces.
    Spreading,
    /// The block has spread, and the rest of the allowance has become spare.
    Spread,
    /// An earlier process published the block, and may have spent everything.
    Forfeited,
}

pub(super) struct Credit {
    stage: Stage,
    allowance: usize,
    /// What the pieces have cost, whichever part has paid.
    piece_bytes: usize,
    spare: Tokens,
    ends_at: Time,
    /// When the last piece was paid for, and the cost of all pieces of that instant.
    batch: (Time, usize),
    /// The whole credit, less all that was sent while it binds. It only serves to check the parts above.
    balance: f64,
    /// That balance when this node last chose to send. The transport may have added to the bytes since.
    chosen_balance: f64,
}

impl Credit {
    /// The credit of a block that is published at `start`. Upkeep has left `spare_bytes` of the burst.
    pub fn new(now: Time, start: Time, block_bytes: u64, spare_bytes: f64) -> Self {
        Self {
            stage: Stage::Spreading,
            allowance: allowance_bytes(block_bytes),
            piece_bytes: 0,
            spare: Tokens::new(now, spare_bytes, release_rate(block_bytes), f64::INFINITY),
            ends_at: start + WINDOW,
            batch: (Time::ZERO, 0),
            balance: credit_bytes(block_bytes) - (BURST - spare_bytes),
            chosen_balance: 0.0,
        }
    }

    pub fn forfeited(ends_at: Time) -> Self {
        let empty = Self::new(Time::ZERO, Time::ZERO, 0, 0.0);
        Self { stage: Stage::Forfeited, allowance: 0, ends_at, ..empty }
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn ends_at(&self) -> Time {
        self.ends_at
    }

    pub fn binds(&self, now: Time) -> bool {
        now < self.ends_at
    }

    /// The spare bytes, while control and upkeep must be paid from them.
    pub fn spare(&self, now: Time) -> Option<Tokens> {
        (self.binds(now) && self.stage != Stage::Forfeited).then_some(self.spare)
    }

    /// What the pieces have left of the allowance.
    pub fn unused_allowance(&self) -> usize {
        self.allowance.saturating_sub(self.piece_bytes)
    }

    /// What is left of the allowance, once it has covered the debt of the spare bytes.
    pub fn free_allowance(&self, now: Time) -> usize {
        self.unused_allowance().saturating_sub(-self.spare.at(now) as usize)
    }

    fn reserved(&self) -> usize {
        if self.stage == Stage::Spreading { self.unused_allowance() } else { 0 }
    }

    /// What pieces may cost now, and still leave a burst for control.
    fn room(&self, now: Time) -> usize {
        self.reserved() + (self.spare.at(now) - BURST) as usize
    }

    /// When a piece may next be sent. The allowance must cover the debt of the spare bytes, which the transport runs up
    /// without asking. Beyond the allowance, a piece needs `level` spare bytes.
    pub fn piece_at(&self, level: f64) -> Time {
        match self.stage {
            Stage::Forfeited => self.ends_at,
            _ if self.reserved() > 0 => {
                self.spare.reaches(-(self.reserved() as f64)).min(self.ends_at)
            }
            _ => self.spare.reaches(level).min(self.ends_at),
        }
    }

    /// The transport says what it has added to a batch only when that has left. If the rest may be
    /// needed for that, the batch ends, and the next waits until this time.
    pub fn next_batch_at(&self) -> Time {
        let (at, added) = (self.batch.0, self.batch.1 / FRAGMENT_PART);
        let is_at_risk = added > SLACK_BYTES as usize / 2 && added >= self.room(at);
        if is_at_risk && self.binds(at) { at + BATCH_GAP } else { Time::ZERO }
    }

    /// Takes off what was spent before the block was published: `paid` from the allowance, and `debt`
    /// from the bytes that have yet to be released.
    pub fn deduct(&mut self, now: Time, paid: usize, debt: f64) {
        self.piece_bytes += paid;
        self.balance -= paid as f64 + debt;
        self.spare.set_rate(now, (self.spare.rate() - debt / WINDOW.as_secs_f64()).max(1.0));
    }

    pub fn on_spread(&mut self, now: Time) {
        if self.stage == Stage::Spreading {
            self.spare.add(now, self.reserved() as f64);
            self.stage = Stage::Spread;
        }
    }

    pub fn pay_for_piece(&mut self, cx: &mut Cx, bytes: usize) {
        if self.binds(cx.now) && (1..=bytes).contains(&self.unused_allowance()) {
            tracing::debug!("a block's allowance is spent");
            cx.count_drop(Dropped::OverAllowance);
        }
        self.spare.take(cx.now, bytes.saturating_sub(self.reserved()));
        self.piece_bytes += bytes;
        self.debit(cx.now, bytes);
        self.batch = (cx.now, bytes + if self.batch.0 == cx.now { self.batch.1 } else { 0 });
    }

    pub fn pay_for_control(&mut self, now: Time, bytes: usize) {
        self.spare.take(now, bytes);
        self.debit(now, bytes);
    }

    fn debit(&mut self, now: Time, bytes: usize) {
        if self.spare(now).is_some() {
            self.balance -= bytes as f64;
        }
    }

    /// This node has chosen to send a piece, and the credit has paid for it.
    pub fn on_piece_sent(&mut self) {
        self.chosen_balance = self.balance;
    }

    pub fn check_invariants(&self) {
        assert!(self.chosen_balance >= 0.0, "a piece has left beyond its block's credit");
    }
}
