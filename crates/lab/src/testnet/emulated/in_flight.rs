//! The datagrams that a receiver has read, and that are still on their way to its downlink.
//!
//! A burst's datagrams are due in order, so they are merged as sorted lists: only the first of each is in the heap.
//! Their bytes lie in [`Pages`] until they are delivered, and all that moves between queues is their place there.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use super::STAMP_BYTES;
use crate::links::{HEADER_BYTES, Packet};

/// Half a second at 4 Gbps. Beyond it datagrams are dropped, and counted against the host.
const MAX_DATAGRAMS: usize = 160_000;
/// A page takes further bursts while it has room for them.
const PAGE_BYTES: usize = 1 << 17;
/// So many empty pages keep their memory.
const SPARE_PAGES: usize = 8;

/// Where some bytes lie in the [`Pages`].
#[derive(Clone, Copy, Default)]
pub struct Place {
    page: u32,
    start: u32,
    len: u32,
}

impl Place {
    pub fn len(self) -> usize {
        self.len as usize
    }

    /// Takes up to so many bytes off its front.
    pub fn split_off(&mut self, bytes: usize) -> Self {
        let front = Self { len: self.len.min(bytes as u32), ..*self };
        (self.start, self.len) = (self.start + front.len, self.len - front.len);
        front
    }
}

/// Memory that is used again as soon as all of a page's bytes have been released.
#[derive(Default)]
pub struct Pages {
    /// Each with the count of its bytes that are still in use.
    pages: Vec<(Vec<u8>, usize)>,
    open: usize,
    /// The other pages that are empty. The last was emptied last.
    empty: Vec<usize>,
}

impl Pages {
    pub fn store(&mut self, bytes: &[u8]) -> Place {
        if self.pages.get(self.open).is_none_or(|it| it.0.len() + bytes.len() > PAGE_BYTES) {
            self.open = self.empty.pop().unwrap_or(self.pages.len());
            self.pages.resize_with(self.pages.len().max(self.open + 1), Default::default);
            self.pages[self.open].0.reserve_exact(PAGE_BYTES);
        }
        let (page, used_bytes) = &mut self.pages[self.open];
        let start = page.len() as u32;
        page.extend_from_slice(bytes);
        *used_bytes += bytes.len();
        Place { page: self.open as u32, start, len: bytes.len() as u32 }
    }

    pub fn get(&self, place: Place) -> &[u8] {
        &self.pages[place.page as usize].0[place.start as usize..][..place.len()]
    }

    /// Takes the stamp off the front of a datagram, and gives its departure.
    pub fn take_stamp(&mut self, datagram: &mut Place) -> Option<Duration> {
        let stamp = datagram.split_off(STAMP_BYTES);
        let nanos = self.get(stamp).try_into().ok().map(u64::from_le_bytes);
        self.release(stamp);
        nanos.map(Duration::from_nanos)
    }

    pub fn release(&mut self, place: Place) {
        let at = place.page as usize;
        let (page, used_bytes) = &mut self.pages[at];
        *used_bytes -= place.len();
        if *used_bytes > 0 || place.len == 0 {
            return;
        }
        page.clear();
        if at != self.open {
            self.empty.push(at);
            if let Some(&coldest) = self.empty.iter().rev().nth(SPARE_PAGES) {
                self.pages[coldest].0 = Vec::new();
            }
        }
    }
}

/// A received datagram that is not yet due.
#[derive(Clone, Copy)]
pub struct Held {
    pub due: Duration,
    pub sender: usize,
    /// The bottleneck that it is on its way to, if it has one still to pass.
    pub bottleneck: Option<usize>,
    pub bytes: Place,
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
    pub stamped: Place,
    pub segment_bytes: usize,
    pub delay: Duration,
}

/// The greatest is the earliest, and then the one that was read first.
struct Flight {
    first: Held,
    number: u64,
    rest: Rest,
}

impl Ord for Flight {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.first.due, other.number).cmp(&(self.first.due, self.number))
    }
}

impl PartialOrd for Flight {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Flight {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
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
        self.flights.push(Flight { first, number: self.pushed, rest });
    }

    /// The datagram that is due first.
    pub fn peek(&self) -> Option<&Held> {
        self.flights.peek().map(|flight| &flight.first)
    }

    pub fn pop_due(&mut self, now: Duration, pages: &mut Pages) -> Option<Held> {
        let mut flight = self.flights.peek_mut().filter(|flight| flight.first.due <= now)?;
        self.datagrams -= 1;
        if flight.rest.stamped.len() == 0 {
            return Some(PeekMut::pop(flight).first);
        }
        let Flight { first, rest, .. } = &mut *flight;
        let mut bytes = rest.stamped.split_off(rest.segment_bytes);
        let due = pages.take_stamp(&mut bytes).map_or(now, |departure| departure + rest.delay);
        Some(std::mem::replace(first, Held { due, bytes, ..*first }))
    }
}
