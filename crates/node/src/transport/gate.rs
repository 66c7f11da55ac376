//! Whose handshakes get our time.
//!
//! A handshake costs a third of a millisecond before we know who is asking. While few come, all are
//! taken at once. In a flood, a dialler must first echo a token to show that its address is real.
//! Addresses in the roster then draw on a budget of their own, so strangers cannot shut them out.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use swell_protocol::Time;

/// Handshakes under way, beyond which addresses must be proved.
const MAX_PENDING_UNPROVEN: usize = 128;

/// Handshakes under way, beyond which only the roster's addresses are served.
const MAX_PENDING_UNLISTED: usize = 192;

/// Handshakes under way in all. Each holds some 20 KB.
const MAX_PENDING: usize = 320;

/// A validator needs one, and another if it restarts meanwhile.
const MAX_PENDING_PER_ADDRESS: usize = 2;

/// Several validators may share one NAT.
const MAX_PENDING_PER_UNLISTED_HOST: usize = 8;

/// While the node's upload is capped, the last few handshakes are for the roster's proven addresses.
const KEPT_FOR_LISTED: usize = 4;

/// What to do with a first packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Accept,
    Retry,
    Ignore,
}

pub struct Gate {
    listed: HashSet<SocketAddr>,
    /// Where the handshakes that are under way come from.
    pending: Vec<SocketAddr>,
    /// A lower limit on those, while the node's upload is capped.
    affordable: Option<usize>,
    unproven: Budget,
    proven_unlisted: Budget,
    proven_listed: Budget,
    replies_unlisted: Budget,
    replies_listed: Budget,
}

impl Default for Gate {
    /// With every budget spent, handshakes take a tenth of a core, and replies under 1 Mbps.
    fn default() -> Self {
        Self {
            listed: HashSet::new(),
            pending: Vec::new(),
            affordable: None,
            unproven: Budget::new(50, 256),
            proven_unlisted: Budget::new(50, 64),
            proven_listed: Budget::new(200, 512),
            replies_unlisted: Budget::new(200, 64),
            replies_listed: Budget::new(400, 512),
        }
    }
}

impl Gate {
    pub fn set_listed(&mut self, listed: HashSet<SocketAddr>) {
        self.listed = listed;
    }

    pub fn set_affordable(&mut self, affordable: Option<usize>) {
        self.affordable = affordable;
    }

    /// `proven` says that the packet echoes our token. An accepted handshake must be `finished`.
    pub fn admit(&mut self, now: Time, remote: SocketAddr, proven: bool) -> Admission {
        let pending = self.pending.len();
        let is_known = proven && self.listed.contains(&remote);
        let from_address = self.pending.iter().filter(|&&other| other == remote).count();
        let accepted = if !self.can_afford(pending, is_known) {
            false
        } else if !proven {
            pending < MAX_PENDING_UNPROVEN && from_address == 0 && self.unproven.spend(now)
        } else if is_known {
            pending < MAX_PENDING
                && from_address < MAX_PENDING_PER_ADDRESS
                && self.proven_listed.spend(now)
        } else {
            let from_host = self.pending.iter().filter(|other| other.ip() == remote.ip()).count();
            pending < MAX_PENDING_UNLISTED
                && from_host < MAX_PENDING_PER_UNLISTED_HOST
                && self.proven_unlisted.spend(now)
        };
        if accepted {
            self.pending.push(remote);
            Admission::Accept
        } else if !proven && self.may_reply(now, remote) {
            Admission::Retry
        } else {
            Admission::Ignore
        }
    }

    pub fn finished(&mut self, remote: SocketAddr) {
        if let Some(at) = self.pending.iter().position(|&other| other == remote) {
            self.pending.swap_remove(at);
        }
    }

    /// Whether to spend uplink on an answer to someone with no connection.
    pub fn may_reply(&mut self, now: Time, remote: SocketAddr) -> bool {
        let listed = self.listed.contains(&remote);
        let affordable = self.can_afford(0, listed);
        let budget = if listed { &mut self.replies_listed } else { &mut self.replies_unlisted };
        affordable && budget.spend(now)
    }

    fn can_afford(&self, pending: usize, is_known: bool) -> bool {
        let kept = if is_known { 0 } else { KEPT_FOR_LISTED };
        self.affordable.is_none_or(|affordable| pending + kept < affordable)
    }
}

/// So many a second, and so many at once.
pub struct Budget {
    interval: Duration,
    burst: Duration,
    /// When everything spent so far will have been earned back.
    repaid: Time,
}

impl Budget {
    fn new(per_second: u32, burst: u32) -> Self {
        Self::every(Duration::from_secs(1) / per_second, burst)
    }

    pub fn every(interval: Duration, burst: u32) -> Self {
        Self { interval, burst: interval * burst, repaid: Time::ZERO }
    }

    pub fn spend(&mut self, now: Time) -> bool {
        let repaid = self.repaid.max(now) + self.interval;
        let affordable = repaid - now <= self.burst;
        if affordable {
            self.repaid = repaid;
        }
        affordable
    }
}
