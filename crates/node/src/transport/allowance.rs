//! What one key may make this node send and do, beyond the protocol's own packets.
//!
//! QUIC has many ways to ask for an answer, and we do not list them. Every datagram is measured as
//! it leaves. What it holds beyond the protocol's packets is paid for from the peer's allowance and
//! from the node's [`Cap`], and a datagram that cannot be paid for is dropped. To QUIC that is
//! ordinary loss, on that peer's connection alone.
//!
//! An [`Allowance`] belongs to a key, so a new connection does not renew it. Until the key is known,
//! a connection's [`Meter`] pays from a fixed sum for the handshake.

use swell_protocol::Time;

use super::budget::{Budget, Cap, Priority, Rate};
use super::wire::{self, Wire};
use crate::clock::Now;
use crate::socket::Route;

/// The burst pays for the MTU probes that show a path to be narrow, twice over. They take 6.3 kB.
const BYTES: Rate = Rate::per_second(500, 16_000);

/// Acknowledgements grow with traffic, so this many wire bytes of packets earn one byte more.
const TRAFFIC_PER_BYTE: usize = 32;

/// Frames that make work without bringing a datagram's worth of data. An honest peer sends a few
/// dozen on a new connection, and then a few a second.
const FRAMES: Rate = Rate::per_second(50, 512);

/// Each new connection makes the protocol introduce itself again. No honest peer needs more.
const CONNECTIONS: Rate = Rate::per_second(1, 8);

/// Enough for a dial that is repeated five times, asked for proof, and finished.
const HANDSHAKE_BYTES: usize = 10_000;

/// Enough for the confirmation, the connection identifiers and the acknowledgements of both.
const AFTER_HANDSHAKE_BYTES: usize = 600;

#[derive(Clone, Copy, Default)]
pub struct Allowance {
    bytes: Budget,
    frames: Budget,
    connections: Budget,
}

impl Allowance {
    /// Whether a connection that the peer has dialled may be kept.
    pub fn spend_connection(&mut self, now: Time) -> bool {
        self.connections.spend(now, CONNECTIONS)
    }

    /// Whether the peer may send so many frames that are not packets. If not, it is cut off.
    pub fn spend_frames(&mut self, now: Time, frames: usize) -> bool {
        self.frames.spend_many(now, FRAMES, frames)
    }

    /// Whether we may send the peer these bytes.
    fn spend_bytes(&mut self, now: Time, bytes: usize) -> bool {
        self.bytes.spend_many(now, BYTES, bytes)
    }

    /// Notes one of the protocol's packets, in either direction.
    pub fn earn(&mut self, wire_bytes: usize) {
        self.bytes.add(BYTES, wire_bytes / TRAFFIC_PER_BYTE);
    }

    /// Whether it is as good as new, and need not be remembered.
    pub fn is_full(&self, now: Time) -> bool {
        [self.bytes, self.frames, self.connections].iter().all(|budget| budget.is_full(now))
    }
}

/// Pays for one connection's overhead.
pub struct Meter {
    /// It is `None` until the peer has proved its key.
    pub allowance: Option<Allowance>,
    handshake_bytes: usize,
    handshake_priority: Priority,
}

impl Meter {
    pub fn new(handshake_priority: Priority) -> Self {
        Self { allowance: None, handshake_bytes: HANDSHAKE_BYTES, handshake_priority }
    }

    /// Gives up what the handshake has not needed.
    pub fn end_handshake(&mut self) {
        self.handshake_bytes = self.handshake_bytes.min(AFTER_HANDSHAKE_BYTES);
    }

    /// Pays from the handshake's sum, if that and the cap allow it.
    pub fn pay_for_handshake(&mut self, cap: &mut Cap, bytes: usize) -> bool {
        let paid = bytes <= self.handshake_bytes && cap.spend(bytes, self.handshake_priority);
        if paid {
            self.handshake_bytes -= bytes;
        }
        paid
    }

    /// Sends a [check](super::multipath) if it can be paid for, and says whether it could. A proposer needs those most.
    pub fn send_check(&mut self, now: Now, wire: &mut Wire, route: Route, check: &[u8]) -> bool {
        let bytes = check.len() + wire::framing_bytes(route.remote);
        let is_paid = self.pay(now.time, &mut wire.cap(), bytes, Priority::High);
        match is_paid {
            true => wire.send_own(now.real, route, check),
            false => wire.counters().dropped.unaffordable += 1,
        }
        is_paid
    }

    /// Pays from the peer's allowance, if that and the cap allow it.
    pub fn pay(&mut self, now: Time, cap: &mut Cap, bytes: usize, priority: Priority) -> bool {
        let Some(allowance) = &mut self.allowance else { return false };
        cap.affords(bytes, priority)
            && allowance.spend_bytes(now, bytes)
            && cap.spend(bytes, priority)
    }
}
