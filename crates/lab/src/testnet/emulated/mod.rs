//! An emulated link, in the place of a node's socket.
//!
//! There is no relay: each process emulates its own two caps. The sender asks its uplink when a
//! datagram would have left, writes that time in front of it and sends it at once, so a burst stays
//! one system call and needs no timer. The receiver adds the path's delay, holds datagrams until
//! they arrive, offers them to its downlink in order of arrival, and holds them again until their
//! last bit is in. The caps run on those computed times, not on when a process happened to wake, so
//! a busy host can make a packet late, but never early, and never changes what a queue drops.
//!
//! A datagram for another machine has no room for a stamp, and the clock there is not ours. So it
//! really waits for its departure, leaves unchanged, and its delay counts from when it is read.

use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use swell_node::{Burst, Route, Socket, UdpSocket};

use super::Links;
use super::board::{Board, Count, monotonic};
use super::setup::Setup;
use crate::links::{Cap, Downlink, Fate, HEADER_BYTES, MAX_DATAGRAM_BYTES, jittered};
use crate::plan::Network;

/// The departure, in nanoseconds of the machine's monotonic clock.
const STAMP_BYTES: usize = 8;
/// A stamped burst must still fit one UDP send.
const MAX_SEGMENTS: usize = 65_507 / (MAX_DATAGRAM_BYTES + STAMP_BYTES);
/// Half a second at 4 Gbps. Beyond it datagrams are dropped, and counted against the host.
const MAX_IN_FLIGHT: usize = 160_000;
/// As many as the kernel's socket might hand over at once.
const DELIVERY_BATCH: usize = 128;
/// Datagrams for another machine that depart this close together wait for each other.
const RUN_SPAN: Duration = Duration::from_micros(500);

/// A validator's link. On kernel links it adds only the delay, which not every kernel can.
pub struct Emulated {
    socket: UdpSocket,
    index: usize,
    first_port: u16,
    stretch: f64,
    board: Arc<Board>,
    paths: Vec<Path>,
    jitter: Duration,
    caps: Option<(Cap, Downlink)>,
    rng: ChaCha8Rng,
    /// A burst with its stamps, kept for its allocation.
    stamped: Vec<u8>,
    /// For other machines, in order of departure. The uplink's queue bounds it.
    departing: VecDeque<Departing>,
    in_flight: BinaryHeap<Held>,
    reads: u64,
    /// Behind the downlink's cap, whose queue bounds it.
    queued: VecDeque<Held>,
    last_arrival: Duration,
}

/// The way between this validator and another.
struct Path {
    delay: Duration,
    stamped: bool,
}

struct Departing {
    due: Duration,
    route: Route,
    bytes: Vec<u8>,
    segment_bytes: usize,
}

/// A received datagram that is not yet due. The greatest is the earliest.
struct Held {
    due: Duration,
    read: u64,
    sender: usize,
    route: Route,
    bytes: BytesMut,
}

impl Ord for Held {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.due, other.read).cmp(&(self.due, self.read))
    }
}

impl PartialOrd for Held {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Held {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Held {}

impl Emulated {
    /// Puts validator `index`'s link in front of its socket.
    pub fn new(socket: UdpSocket, setup: &Setup, index: usize, board: Arc<Board>) -> Self {
        let (plan, stretch) = (&setup.plan, setup.stretch);
        let emulates_caps = setup.links == Links::Emulated;
        let path = |peer| Path {
            delay: plan.delay(peer, index).mul_f64(stretch),
            stamped: emulates_caps && setup.is_local(peer),
        };
        let network =
            Network { queue: plan.network.queue.mul_f64(stretch), ..plan.network.clone() };
        let link = board.condition(index).link.scaled(1.0 / stretch);
        let uplink = Cap::new(link.up_bps, network.queue);
        let downlink = Downlink::new(link.down_bps, &network);
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        rng.set_stream(index as u64);
        Self {
            socket,
            index,
            first_port: setup.port(0),
            stretch,
            board,
            paths: (0..plan.validators.len()).map(path).collect(),
            jitter: network.jitter.mul_f64(stretch),
            caps: emulates_caps.then_some((uplink, downlink)),
            rng,
            stamped: Vec::new(),
            departing: VecDeque::new(),
            in_flight: BinaryHeap::new(),
            reads: 0,
            queued: VecDeque::new(),
            last_arrival: Duration::ZERO,
        }
    }

    fn send_at(&mut self, now: Duration, burst: Burst<'_>) -> io::Result<()> {
        let Some((uplink, _)) = &mut self.caps else {
            return self.socket.send(Instant::now(), burst);
        };
        let Burst { route, segment_bytes, .. } = burst;
        let peer = validator_at(route.remote, self.first_port, &self.paths)
            .ok_or(io::ErrorKind::HostUnreachable)?;
        follow_rate(uplink, self.board.condition(self.index).link.up_bps, self.stretch);
        self.stamped.clear();
        let mut run_began = None;
        for datagram in burst.bytes.chunks(segment_bytes) {
            let wire_bytes = datagram.len() + HEADER_BYTES;
            if datagram.len() > MAX_DATAGRAM_BYTES {
                continue;
            }
            let Some(due) = uplink.offer(now, wire_bytes) else {
                self.board.add(self.index, Count::UplinkDrops, 1);
                continue;
            };
            self.board.add(self.index, Count::Sent, 1);
            self.board.add(self.index, Count::EgressBytes, wire_bytes);
            if self.paths[peer].stamped {
                self.stamped.extend((due.as_nanos() as u64).to_le_bytes());
                self.stamped.extend_from_slice(datagram);
            } else if let Some(run) = self.departing.back_mut()
                && run_began.is_some_and(|began| due - began <= RUN_SPAN)
            {
                run.due = due;
                run.bytes.extend_from_slice(datagram);
            } else {
                run_began = Some(due);
                let bytes = datagram.to_vec();
                self.departing.push_back(Departing { due, route, bytes, segment_bytes });
            }
        }
        if !self.stamped.is_empty() {
            let segment_bytes = segment_bytes + STAMP_BYTES;
            let burst = Burst { route, bytes: &self.stamped, segment_bytes };
            transmit(&mut self.socket, burst, &self.board, self.index);
        }
        Ok(())
    }

    fn flush_at(&mut self, now: Duration) {
        while let Some(run) = self.departing.pop_front_if(|run| run.due <= now) {
            let Departing { route, segment_bytes, .. } = run;
            let burst = Burst { route, bytes: &run.bytes, segment_bytes };
            transmit(&mut self.socket, burst, &self.board, self.index);
        }
    }

    /// Takes a batch from the kernel and puts it in flight. Says whether the kernel has more.
    fn read(&mut self, clock: impl Fn() -> Duration) -> bool {
        self.socket.receive_bursts(|burst| {
            let route = burst.route;
            let Some(sender) = validator_at(route.remote, self.first_port, &self.paths) else {
                return;
            };
            let path = &self.paths[sender];
            for datagram in burst.bytes.chunks(burst.segment_bytes) {
                let (departure, bytes) = match datagram.split_first_chunk() {
                    Some((stamp, bytes)) if path.stamped => {
                        (Duration::from_nanos(u64::from_le_bytes(*stamp)), bytes)
                    }
                    _ => (clock(), datagram),
                };
                if self.in_flight.len() == MAX_IN_FLIGHT {
                    self.board.add(self.index, Count::HostDrops, 1);
                    continue;
                }
                let due = departure + jittered(path.delay, self.jitter, &mut self.rng);
                self.reads += 1;
                self.in_flight.push(Held {
                    due,
                    read: self.reads,
                    sender,
                    route,
                    bytes: bytes.into(),
                });
            }
        })
    }

    /// Passes what has arrived by `now` through cuts, loss and the downlink's cap.
    fn land(&mut self, now: Duration) {
        let own = self.board.condition(self.index);
        while self.in_flight.peek().is_some_and(|held| held.due <= now) {
            let held = self.in_flight.pop().expect("it was just seen");
            let Some((_, downlink)) = &mut self.caps else {
                self.queued.push_back(held);
                continue;
            };
            if !self.board.condition(held.sender).reaches(&own) {
                continue;
            }
            follow_rate(&mut downlink.cap, own.link.down_bps, self.stretch);
            // A sender that was descheduled may have sent this after a later one had landed.
            self.last_arrival = self.last_arrival.max(held.due);
            let wire_bytes = held.bytes.len() + HEADER_BYTES;
            match downlink.offer(self.last_arrival, wire_bytes, &mut self.rng) {
                Fate::Delivered(due) => {
                    self.board.add(self.index, Count::IngressBytes, wire_bytes);
                    self.queued.push_back(Held { due, ..held });
                }
                Fate::Lost => self.board.add(self.index, Count::Lost, 1),
                Fate::Overflowed => self.board.add(self.index, Count::DownlinkDrops, 1),
            }
        }
    }

    fn receive_at(
        &mut self,
        clock: impl Fn() -> Duration,
        deliver: &mut dyn FnMut(Route, BytesMut),
    ) -> bool {
        let now = clock();
        // What the kernel still has may be due before what we have, so nothing lands until then.
        let unread = self.read(clock);
        if !unread || self.in_flight.len() == MAX_IN_FLIGHT {
            self.land(now);
        }
        for _ in 0..DELIVERY_BATCH {
            let Some(held) = self.queued.pop_front_if(|held| held.due <= now) else {
                return unread;
            };
            deliver(held.route, held.bytes);
        }
        true
    }

    fn due(&self) -> Option<Duration> {
        // Nothing can be delivered before its own bits have passed the cap.
        let landing = self.in_flight.peek().map(|held| match &self.caps {
            Some((_, downlink)) => {
                held.due + downlink.cap.time_for(HEADER_BYTES + held.bytes.len())
            }
            None => held.due,
        });
        let receiving = self.queued.front().map(|held| held.due).or(landing);
        receiving.into_iter().chain(self.departing.front().map(|run| run.due)).min()
    }
}

fn validator_at(address: SocketAddr, first_port: u16, paths: &[Path]) -> Option<usize> {
    address.port().checked_sub(first_port).map(usize::from).filter(|index| *index < paths.len())
}

fn follow_rate(cap: &mut Cap, bps: u64, stretch: f64) {
    let bps = (bps as f64 / stretch) as u64;
    if cap.bps() != bps {
        cap.set_rate(bps);
    }
}

/// A real link gives its user no error for a drop, so the node is not told of this one either.
fn transmit(socket: &mut UdpSocket, burst: Burst<'_>, board: &Board, index: usize) {
    if socket.send(Instant::now(), burst).is_err() {
        board.add(index, Count::HostDrops, burst.bytes.len().div_ceil(burst.segment_bytes));
    }
}

// The node's `now` is from the start of its turn. Departures counted from that would be early.
impl Socket for Emulated {
    fn fd(&self) -> BorrowedFd<'_> {
        self.socket.fd()
    }

    fn local_addr(&self) -> SocketAddr {
        self.socket.local_addr()
    }

    fn max_segments(&self) -> usize {
        self.socket.max_segments().min(MAX_SEGMENTS)
    }

    fn send(&mut self, _now: Instant, burst: Burst<'_>) -> io::Result<()> {
        self.send_at(monotonic(), burst)
    }

    fn receive(&mut self, _now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool {
        self.receive_at(monotonic, deliver)
    }

    fn flush(&mut self, _now: Instant) {
        self.flush_at(monotonic());
    }

    fn next_due(&self) -> Option<Instant> {
        let wait = self.due()?.saturating_sub(monotonic());
        Some(Instant::now() + wait)
    }
}

#[cfg(test)]
mod tests;
