//! Gathers a sentry's datagrams into bursts, so that one system call sends many.

use std::time::Instant;

use super::format::{Header, MAX_HEADER_BYTES};
use crate::socket::{Burst, Route, Socket};

/// The kernel takes no longer burst.
const MAX_BURST_BYTES: usize = 65_000;

pub struct Outbox {
    socket: Box<dyn Socket>,
    /// Where the waiting datagrams go, and the length of each.
    burst: Option<(Route, usize)>,
    bytes: Vec<u8>,
    /// The datagrams that the socket has taken, and those that it has not.
    pub sent: u64,
    pub unsent: u64,
}

impl Outbox {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        Self { socket, burst: None, bytes: Vec::new(), sent: 0, unsent: 0 }
    }

    /// Queues a datagram, after its header if it has one.
    pub fn push(&mut self, now: Instant, route: Route, header: Option<Header>, datagram: &[u8]) {
        if self.bytes.len() + MAX_HEADER_BYTES + datagram.len() > MAX_BURST_BYTES {
            self.flush(now);
        }
        let start = self.bytes.len();
        header.inspect(|header| header.write(&mut self.bytes));
        self.bytes.extend_from_slice(datagram);
        let length = self.bytes.len() - start;
        // Only a burst's last datagram may be shorter than its first.
        let fits = |(to, each): (Route, usize)| {
            to == route
                && length <= each
                && start.is_multiple_of(each)
                && start / each < self.max_segments()
        };
        if !self.burst.is_some_and(fits) {
            self.send(now, start);
            self.burst = Some((route, length));
        }
    }

    pub fn flush(&mut self, now: Instant) {
        self.send(now, self.bytes.len());
    }

    fn max_segments(&self) -> usize {
        self.socket.max_segments()
    }

    /// Sends the burst that ends at `end`.
    fn send(&mut self, now: Instant, end: usize) {
        let Some((route, segment_bytes)) = self.burst.take() else { return };
        let burst = Burst { route, bytes: &self.bytes[..end], segment_bytes };
        let count =
            if self.socket.send(now, burst).is_ok() { &mut self.sent } else { &mut self.unsent };
        *count += end.div_ceil(segment_bytes) as u64;
        self.bytes.drain(..end);
    }
}
