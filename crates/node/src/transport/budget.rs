//! The two kinds of limit from which the transport's rules are made.
//!
//! A [`Budget`] is a token bucket that belongs to one key, one address or one class of addresses.
//! The [`Cap`] is shared by all of them. It is what the protocol can still afford while this node's
//! upload is capped, and the protocol learns of our bytes only after they have left. So the
//! transport asks the cap before it sends, and what matters least must leave the most behind.

use std::time::Duration;

use swell_protocol::Time;

/// The protocol gives what it can afford as a number of handshakes of this many bytes.
const HANDSHAKE_BYTES: usize = 6500;

/// How fast a [`Budget`] fills, and how many tokens it holds.
#[derive(Clone, Copy)]
pub struct Rate {
    interval: Duration,
    burst: u32,
}

impl Rate {
    pub const fn per_second(tokens: u32, burst: u32) -> Self {
        Self::every(Duration::from_nanos(1_000_000_000 / tokens as u64), burst)
    }

    pub const fn every(interval: Duration, burst: u32) -> Self {
        Self { interval, burst }
    }

    /// The rate that this many have together.
    pub fn times(self, factor: u32) -> Self {
        Self { interval: self.interval / factor, burst: self.burst * factor }
    }

    fn time_to_earn(self, tokens: usize) -> Duration {
        self.interval.saturating_mul(tokens.try_into().unwrap_or(u32::MAX))
    }
}

/// A token bucket, which starts full. There is one for each address, so it does not store its rate.
#[derive(Clone, Copy, Default)]
pub struct Budget {
    full_at: Time,
}

impl Budget {
    /// Takes one token, if there is one.
    pub fn spend(&mut self, now: Time, rate: Rate) -> bool {
        self.spend_many(now, rate, 1)
    }

    /// Takes all of these tokens, or none.
    pub fn spend_many(&mut self, now: Time, rate: Rate, tokens: usize) -> bool {
        let full_at = self.full_at.max(now) + rate.time_to_earn(tokens);
        let affordable = full_at - now <= rate.interval * rate.burst;
        if affordable {
            self.full_at = full_at;
        }
        affordable
    }

    /// Adds tokens, as far as there is room.
    pub fn add(&mut self, rate: Rate, tokens: usize) {
        let earned = rate.time_to_earn(tokens);
        self.full_at = Time::ZERO + (self.full_at - Time::ZERO).saturating_sub(earned);
    }

    pub fn is_full(self, now: Time) -> bool {
        self.full_at <= now
    }
}

/// How much some bytes matter while the upload is capped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Whatever a peer or a stranger can ask for again and again.
    Low,
    /// QUIC's frames in a datagram that also holds one of the protocol's packets.
    Medium,
    /// Our own dials, and the first few that come from each address in the roster.
    High,
}

impl Priority {
    /// What must be left of the cap afterwards. A proposer affords three handshakes at most, so with
    /// a larger reserve no validator behind a NAT could ever reach it.
    fn reserve_bytes(self) -> usize {
        match self {
            Self::Low => 2 * HANDSHAKE_BYTES,
            Self::Medium => HANDSHAKE_BYTES,
            // For the few bytes of QUIC's that go with each packet, and cannot be withheld.
            Self::High => 1000,
        }
    }
}

/// What the transport may still send beyond the protocol's packets.
#[derive(Default)]
pub struct Cap {
    /// It is `None` while the upload is not capped.
    left_bytes: Option<usize>,
}

impl Cap {
    /// The protocol affords so many handshakes, but has yet to hear of `unreported_bytes`.
    pub fn new(handshakes: Option<usize>, unreported_bytes: usize) -> Self {
        let bytes = handshakes.map(|handshakes| handshakes.saturating_mul(HANDSHAKE_BYTES));
        Self { left_bytes: bytes.map(|bytes| bytes.saturating_sub(unreported_bytes)) }
    }

    pub fn affords(&self, bytes: usize, priority: Priority) -> bool {
        self.left_bytes.is_none_or(|left| left >= bytes + priority.reserve_bytes())
    }

    /// Takes these bytes, if they are affordable.
    pub fn spend(&mut self, bytes: usize, priority: Priority) -> bool {
        let affordable = self.affords(bytes, priority);
        if affordable && let Some(left) = &mut self.left_bytes {
            *left -= bytes;
        }
        affordable
    }
}
