//! The datagrams that a receiver has read, and that are still on their way to its downlink.
//!
//! A burst's datagrams are due in order, so they are merged as sorted lists: only the first of each is in the heap.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use swell_node::Route;

use crate::links::{HEADER_BYTES, Packet};

/// Half a second at 4 Gbps. Beyond it datagrams are dropped, and counted against the host.
const MAX_DATAGRAMS: usize = 160_000;

/// A received datagram that is not yet due.
pub struct Held {
    pub due: Duration,
    pub sender: usize,
    /// The bottleneck that it is on its way to, if it has one still to pass.
    pub bottleneck: Option<usize>,
    pub route: Route,
    pub bytes: BytesMut,
}

impl Packet for Held {
    fn wire_bytes(&self) -> usize {
        self.bytes.len() + HEADER_BYTES
    }
}

/// The datagrams that follow one in its burst.
#[derive(Default)]
pub struct Rest {
    /// Each begins with its departure, and is due `delay` after that.
    pub stamped: BytesMut,
    pub segment_bytes: usize,
    pub delay: Duration,
}

/// The greatest is the earliest, and then the one that was read first.
struct Flight {
    key: (Duration, u64),
    datagrams: Box<(Held, Rest)>,
}

impl Ord for Flight {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl PartialOrd for Flight {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Flight {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Flight {}

#[derive(Default)]
pub struct InFlight {
    flights: BinaryHeap<Flight>,
    pushed: u64,
    datagrams: usize,
}

impl InFlight {
    pub fn is_full(&self) -> bool {
        self.datagrams >= MAX_DATAGRAMS
    }

    pub fn push(&mut self, first: Held, rest: Rest) {
        self.pushed += 1;
        self.datagrams += 1 + rest.stamped.len().div_ceil(rest.segment_bytes.max(1));
        self.flights
            .push(Flight { key: (first.due, self.pushed), datagrams: Box::new((first, rest)) });
    }

    /// The datagram that is due first.
    pub fn peek(&self) -> Option<&Held> {
        self.flights.peek().map(|flight| &flight.datagrams.0)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<Held> {
        let mut flight = self.flights.peek_mut().filter(|flight| flight.key.0 <= now)?;
        self.datagrams -= 1;
        if flight.datagrams.1.stamped.is_empty() {
            return Some(PeekMut::pop(flight).datagrams.0);
        }
        let (first, rest) = &mut *flight.datagrams;
        let mut bytes = rest.stamped.split_to(rest.segment_bytes.min(rest.stamped.len()));
        let due =
            bytes.try_get_u64_le().map_or(now, |stamp| Duration::from_nanos(stamp) + rest.delay);
        let next = Held { due, bytes, ..*first };
        let held = std::mem::replace(first, next);
        flight.key.0 = due;
        Some(held)
    }
}
