//! QUIC's congestion controller, which here controls no congestion: the protocol does that.
//!
//! It bounds the packets that QUIC must remember, and shows the session what was acknowledged.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{Connection, RttEstimator};

use super::path::IDLE_AFTER;

/// QUIC remembers each packet until it is acknowledged. A peer this far behind is sent no more.
const MAX_UNACKNOWLEDGED: u64 = 1 << 15;

#[derive(Default)]
struct Counts {
    sent: AtomicU64,
    acknowledged: AtomicU64,
    longest_acknowledged_bytes: AtomicU64,
}

/// A connection that moves to a new address gets a new controller, so clones share their counts.
#[derive(Clone, Default)]
pub struct OpenWindow(Arc<Counts>);

impl OpenWindow {
    pub fn of(connection: &Connection) -> Self {
        let controller = connection.congestion_state().clone_box().into_any();
        *controller.downcast().expect("every connection is configured with this controller")
    }

    /// The number of the last packet that was sent.
    pub fn sent(&self) -> u64 {
        self.0.sent.load(Relaxed)
    }

    /// The highest packet number that the peer has acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.0.acknowledged.load(Relaxed)
    }

    /// The length of the longest packet that was acknowledged since the last call, or 0.
    pub fn take_longest_acknowledged(&self) -> usize {
        self.0.longest_acknowledged_bytes.swap(0, Relaxed) as usize
    }

    /// The bytes that the next packet's number takes (RFC 9000, A.2).
    pub fn packet_number_bytes(&self) -> usize {
        let range = 2 * (self.unacknowledged() + 1);
        range.ilog2() as usize / 8 + 1
    }

    fn unacknowledged(&self) -> u64 {
        self.sent().saturating_sub(self.acknowledged())
    }
}

impl Controller for OpenWindow {
    fn on_sent(&mut self, _now: Instant, _bytes: u64, last_packet_number: u64) {
        self.0.sent.store(last_packet_number, Relaxed);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _idle: bool, _: &RttEstimator) {
        // An idle peer acknowledges late, and the path's MTU may have fallen since.
        if now.saturating_duration_since(sent) < IDLE_AFTER {
            self.0.longest_acknowledged_bytes.fetch_max(bytes, Relaxed);
        }
    }

    fn on_end_acks(&mut self, _now: Instant, _in_flight: u64, _idle: bool, largest: Option<u64>) {
        self.0.acknowledged.fetch_max(largest.unwrap_or(0), Relaxed);
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _long: bool, _bytes: u64) {}

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        if self.unacknowledged() < MAX_UNACKNOWLEDGED { self.initial_window() } else { 1 }
    }

    /// Above 2^32, quinn does not pace. It does not promise that, so its version is pinned.
    fn initial_window(&self) -> u64 {
        1 << 33
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
