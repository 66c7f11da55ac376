//! The budget for all that no block pays for: upkeep, answers to peers, and handshakes.
//!
//! It is one token bucket, so any span of time costs at most its burst plus its rate. The more a
//! peer has lately been sent, the fuller the bucket must be before it is sent more. Greedy peers can
//! therefore share the rate among themselves, and never take the tokens that a modest one needs.
//!
//! While this node's upload is capped the rate is low, and handshakes are limited too. A process
//! that may have published just before it started begins with an empty bucket, so that it and
//! the process before it keep the bound together. Its disk may have forgotten the block, so that cap
//! is lifted early only when peers say that there was none.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::allowance::{OVERHEAD_BURST, WINDOW, overhead_rate};
use crate::{PeerId, Time};

/// Outside the cap, overhead may take this share of the uplink while a live block flows.
const BUSY_SHARE: f64 = 0.02;
/// Between blocks it may take this share, which lets a node that was away catch up on headers.
const IDLE_SHARE: f64 = 0.25;
/// A peer's packet needs this many tokens in the bucket for each byte that it was lately sent. So a
/// peer that has had one header still passes when the bucket is nearly empty.
const TOKENS_PER_BYTE: f64 = 16.0;
/// The tokens that a peer needs if this node did not choose it, and the most that any peer needs.
const UNASKED_LEVEL: f64 = OVERHEAD_BURST / 2.0;
const MAX_LEVEL: f64 = OVERHEAD_BURST * 0.75;
/// A packet less than this still affords three handshakes while a block is going out.
const BRIM_LEVEL: f64 = UNASKED_LEVEL + 3.0 * HANDSHAKE_BYTES + 1600.0;
/// Up to this many further tokens break ties in favour of the peer that has been sent less. Otherwise
/// the peer with the lowest number would win every time.
const TURN_TOKENS: f64 = 1000.0;
/// What a handshake costs if the other end does not answer, which is the worst case.
const HANDSHAKE_BYTES: f64 = 6500.0;

struct Cap {
    rate: f64,
    until: Time,
    /// Whether its block cannot be signed until more peers have answered.
    needs_links: bool,
}

pub(super) struct Overhead {
    /// The tokens at `counted_at`, in bytes. Below zero is debt.
    tokens: f64,
    counted_at: Time,
    uncapped_rate: f64,
    cap: Option<Cap>,
    /// When the cap ends for a block that was perhaps published before the restart.
    restart_cap: Option<Time>,
    /// The rate while the cap of a block with items is in force.
    items_cap: Option<f64>,
    /// All that the bucket has gained. No span of time costs more than the burst and its gains.
    gained: f64,
    /// The bytes sent to each peer since `forgotten_at`. There is one entry for each validator at most.
    used: FxHashMap<PeerId, usize>,
    forgotten_at: Time,
}

impl Overhead {
    pub fn new(now: Time) -> Self {
        Self {
            tokens: OVERHEAD_BURST,
            counted_at: now,
            uncapped_rate: overhead_rate(0),
            cap: None,
            restart_cap: None,
            items_cap: None,
            gained: 0.0,
            used: FxHashMap::default(),
            forgotten_at: now,
        }
    }

    pub fn rate(&self) -> f64 {
        let restart = self.restart_cap.map(|_| overhead_rate(0));
        let caps = [self.cap.as_ref().map(|cap| cap.rate), restart, self.items_cap];
        caps.into_iter().flatten().reduce(f64::min).unwrap_or(self.uncapped_rate)
    }

    fn tokens_at(&self, now: Time) -> f64 {
        (self.tokens + self.rate() * (now - self.counted_at).as_secs_f64()).min(OVERHEAD_BURST)
    }

    /// Brings the count up to date. This must come before any change of rate.
    fn refill(&mut self, now: Time) {
        let tokens = self.tokens_at(now);
        self.gained += tokens - std::mem::replace(&mut self.tokens, tokens);
        self.counted_at = now;
    }

    pub fn update(&mut self, now: Time, uplink: f64, is_block_flowing: bool) {
        self.refill(now);
        let share = if is_block_flowing { BUSY_SHARE } else { IDLE_SHARE };
        self.uncapped_rate = (share * uplink).max(overhead_rate(0));
        self.cap.take_if(|cap| now >= cap.until);
        self.restart_cap.take_if(|until| now >= *until);
        if now - self.forgotten_at >= WINDOW {
            self.used.clear();
            self.forgotten_at = now;
        }
    }

    /// Caps the rate for a window, for a block of this length. Of caps that overlap, the lower holds.
    pub fn cap(&mut self, now: Time, block_bytes: u64) {
        self.refill(now);
        let earlier = self.cap.as_ref().map_or(f64::INFINITY, |cap| cap.rate);
        let rate = overhead_rate(block_bytes).min(earlier);
        self.cap = Some(Cap { rate, until: now + WINDOW, needs_links: false });
    }

    /// The tokens that the bucket lacks for a modest peer after this long, as far as only a block's cap keeps them back.
    pub fn shortfall(&self, now: Time, span: Duration) -> usize {
        if self.restart_cap.is_some() || self.items_cap.is_some() {
            return 0;
        }
        let withheld = (self.uncapped_rate - self.rate()) * span.as_secs_f64();
        withheld.min(MAX_LEVEL - self.tokens_at(now)) as usize
    }

    /// Takes in tokens that have been paid for otherwise.
    pub fn credit(&mut self, bytes: usize) {
        self.tokens += bytes as f64;
    }

    pub fn on_needs_links(&mut self) {
        self.cap.iter_mut().for_each(|cap| cap.needs_links = true);
    }

    /// Puts the cap of a restart in force until the given time, or lifts it.
    pub fn set_restart_cap(&mut self, now: Time, until: Option<Time>) {
        self.refill(now);
        if self.restart_cap.is_none() && until.is_some() {
            self.tokens = self.tokens.min(0.0);
        }
        self.restart_cap = until;
    }

    pub fn set_items_cap(&mut self, now: Time, rate: Option<f64>) {
        self.refill(now);
        self.items_cap = rate;
    }

    pub fn gained(&mut self, now: Time) -> f64 {
        self.refill(now);
        self.gained
    }

    pub fn is_capped(&self) -> bool {
        self.cap.is_some() || self.restart_cap.is_some() || self.items_cap.is_some()
    }

    pub fn allowed_at(&self, peer: PeerId, is_needed: bool) -> Time {
        let used = self.used.get(&peer).map_or(0.0, |&bytes| bytes as f64);
        let floor = if is_needed { 0.0 } else { UNASKED_LEVEL };
        let turn = TURN_TOKENS * used / (used + OVERHEAD_BURST);
        self.reaches((floor + used * TOKENS_PER_BYTE).min(MAX_LEVEL) + turn)
    }

    /// When the bucket has more than even the greediest peer needs.
    pub fn surplus_at(&self) -> Time {
        self.reaches((MAX_LEVEL + OVERHEAD_BURST) / 2.0)
    }

    /// When it is all but full. A piece for a follower then leaves enough for the handshake of another,
    /// which comes last of all if that has no name.
    pub fn brim_at(&self) -> Time {
        self.reaches(BRIM_LEVEL)
    }

    fn reaches(&self, level: f64) -> Time {
        let lacking = level - self.tokens;
        if lacking <= 0.0 {
            return Time::ZERO;
        }
        self.counted_at + Duration::from_secs_f64(lacking / self.rate())
    }

    pub fn affordable_handshakes(&self, now: Time) -> Option<usize> {
        // While a block is going out, its control comes before handshakes.
        let is_going_out = self.cap.as_ref().is_some_and(|cap| !cap.needs_links);
        let reserve = if is_going_out { UNASKED_LEVEL } else { 0.0 };
        self.is_capped().then(|| ((self.tokens_at(now) - reserve) / HANDSHAKE_BYTES) as usize)
    }

    pub fn charge(&mut self, now: Time, peer: Option<PeerId>, bytes: usize) {
        self.refill(now);
        self.tokens -= bytes as f64;
        if let Some(peer) = peer {
            *self.used.entry(peer).or_default() += bytes;
        }
    }

    /// Outside the cap the transport has limits of its own, and its handshakes must not hold up control.
    pub fn charge_transport(&mut self, now: Time, peer: Option<PeerId>, bytes: usize) {
        if self.is_capped() {
            self.charge(now, peer, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{PACKET_BYTES, START};

    #[test]
    fn pieces_for_followers_leave_enough_for_the_last_handshake_in_line() {
        let (mut overhead, mut now) = (Overhead::new(START), START);
        overhead.cap(now, 1 << 20);
        for _ in 0..100 {
            now = now.max(overhead.brim_at());
            overhead.charge(now, None, PACKET_BYTES);
            assert!(overhead.affordable_handshakes(now) >= Some(3));
        }
    }
}
