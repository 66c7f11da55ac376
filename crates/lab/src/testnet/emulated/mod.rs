//! An emulated link, in the place of a node's socket.
//!
//! There is no relay: each process emulates its own two caps. The sender asks its uplink when a
//! datagram would have left, writes that time in front of it and sends it at once, so a burst stays
//! one system call and needs no timer. The receiver adds the path's delay, holds datagrams until
//! they arrive, offers them to its downlink in order of arrival, and holds them again until their
//! last bit is in. The caps run on those computed times, not on when a process happened to wake, so
//! a busy host can make a packet late, but never early, and never changes what a queue drops.
//!
//! There are two exceptions. An uplink with fq_codel cannot know a departure in advance, so it keeps
//! each datagram until it starts to send it. And the queue of a shared bottleneck is a word on the
//! board, which each receiver charges for its own datagrams as they reach that bottleneck. Receivers
//! do so in the order in which they wake, so there a busy host can change which datagram is dropped.
//!
//! A datagram for another machine has no room for a stamp, and the clock there is not ours. So it
//! really waits for its departure, leaves unchanged, and its delay counts from when it is read.

mod in_flight;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use swell_node::{Burst, Route, Socket, UdpSocket};

use self::in_flight::{Held, InFlight, Rest};
use super::board::{Board, Count, monotonic};
use super::setup::Setup;
use crate::links::{
    Cap, Downlink, Fate, HEADER_BYTES, MAX_DATAGRAM_BYTES, Packet, Routes, Shaper, jittered,
};
use crate::plan::{Bottleneck, Link, Loss};

/// The departure, in nanoseconds of the machine's monotonic clock.
const STAMP_BYTES: usize = 8;
/// A stamped burst must still fit one UDP send.
const MAX_SEGMENTS: usize = 65_507 / (MAX_DATAGRAM_BYTES + STAMP_BYTES);
/// As many as the kernel's socket might hand over at once.
const DELIVERY_BATCH: usize = 128;
/// Datagrams for another machine that depart this close together wait for each other.
const RUN_SPAN: Duration = Duration::from_micros(500);

/// A validator's link.
pub struct Emulated {
    socket: UdpSocket,
    index: usize,
    first_port: u16,
    stretch: f64,
    board: Arc<Board>,
    paths: Vec<Path>,
    jitter: Duration,
    uplink: Shaper<Outgoing>,
    downlink: Downlink<Held>,
    routes: Routes,
    /// The rule of each shared bottleneck. Its queue is on the board.
    bottlenecks: Vec<Cap>,
    rng: ChaCha8Rng,
    /// A burst with its stamps, kept for its allocation.
    stamped: Vec<u8>,
    /// For other machines, in order of departure. The uplink's queue bounds it.
    departing: VecDeque<Departing>,
    in_flight: InFlight,
    /// Behind the downlink's cap, whose queue bounds it.
    queued: VecDeque<Held>,
    last_arrival: Duration,
}

/// The way between this validator and another.
struct Path {
    delay: Duration,
    stamped: bool,
}

/// A datagram that waits in the uplink.
struct Outgoing {
    peer: usize,
    route: Route,
    bytes: Vec<u8>,
}

impl Packet for Outgoing {
    fn wire_bytes(&self) -> usize {
        self.bytes.len() + HEADER_BYTES
    }
}

struct Departing {
    due: Duration,
    route: Route,
    bytes: Vec<u8>,
    segment_bytes: usize,
}

impl Emulated {
    /// Puts validator `index`'s link in front of its socket.
    pub fn new(socket: UdpSocket, setup: &Setup, index: usize, board: Arc<Board>) -> Self {
        let (plan, stretch) = (&setup.plan, setup.stretch);
        let path = |peer| Path {
            delay: plan.delay(peer, index).mul_f64(stretch),
            stamped: setup.is_local(peer),
        };
        let network = &plan.network;
        let link = true_link(&board, index, stretch);
        let queues = plan.queues(index);
        let loss = plan.loss(index);
        let loss = Loss { burst_ms: loss.burst_ms.map(|ms| ms * stretch), ..loss };
        let uplink = Shaper::new(link.up_bps, queues.up.stretched(stretch));
        let downlink = Downlink::new(link.down_bps, queues.down.stretched(stretch), loss);
        let bottleneck = |shared: &Bottleneck| {
            Cap::new((shared.bps as f64 / stretch) as u64, network.queue.mul_f64(stretch))
        };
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
            uplink,
            downlink,
            routes: Routes::new(plan),
            bottlenecks: network.bottlenecks.iter().map(bottleneck).collect(),
            rng,
            stamped: Vec::new(),
            departing: VecDeque::new(),
            in_flight: InFlight::default(),
            queued: VecDeque::new(),
            last_arrival: Duration::ZERO,
        }
    }

    fn send_at(&mut self, now: Duration, burst: Burst<'_>) -> io::Result<()> {
        let route = burst.route;
        let peer = validator_at(route.remote, self.first_port, &self.paths)
            .ok_or(io::ErrorKind::HostUnreachable)?;
        self.uplink.set_rate(true_link(&self.board, self.index, self.stretch).up_bps);
        let datagrams = burst.bytes.chunks(burst.segment_bytes);
        let datagrams = datagrams.filter(|datagram| datagram.len() <= MAX_DATAGRAM_BYTES);
        match &mut self.uplink {
            Shaper::Fifo(cap) => {
                let mut offer = |datagram: &[u8]| cap.offer(now, datagram.len() + HEADER_BYTES);
                let departures: Vec<_> = datagrams.map(|bytes| (offer(bytes), bytes)).collect();
                self.depart(peer, route, burst.segment_bytes, &departures);
            }
            Shaper::Fair(queues) => {
                let mut settled = Vec::new();
                for datagram in datagrams {
                    let outgoing = Outgoing { peer, route, bytes: datagram.to_vec() };
                    queues.offer(now, peer, outgoing, |sent, fate| settled.push((sent, fate)));
                }
                queues.advance(now, |sent, fate| settled.push((sent, fate)));
                self.depart_each(settled);
            }
        }
        Ok(())
    }

    /// Sends datagrams of one burst, each with the time at which it leaves the uplink, if it does.
    fn depart(
        &mut self,
        peer: usize,
        route: Route,
        segment_bytes: usize,
        departures: &[(Option<Duration>, &[u8])],
    ) {
        self.stamped.clear();
        let (mut run_began, mut sent, mut egress_bytes) = (None, 0, 0);
        for &(due, datagram) in departures {
            let Some(due) = due else {
                self.board.add(self.index, Count::UplinkDrops, 1);
                self.board.add(self.index, Count::UplinkDropBytes, datagram.len() + HEADER_BYTES);
                continue;
            };
            sent += 1;
            egress_bytes += datagram.len() + HEADER_BYTES;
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
        self.board.add(self.index, Count::Sent, sent);
        self.board.add(self.index, Count::EgressBytes, egress_bytes);
        if !self.stamped.is_empty() {
            let segment_bytes = segment_bytes + STAMP_BYTES;
            let burst = Burst { route, bytes: &self.stamped, segment_bytes };
            transmit(&mut self.socket, burst, &self.board, self.index);
        }
    }

    /// Sends datagrams that have waited in the uplink, and no longer form bursts.
    fn depart_each(&mut self, settled: Vec<(Outgoing, Fate)>) {
        for (Outgoing { peer, route, bytes }, fate) in settled {
            let due = if let Fate::Delivered(due) = fate { Some(due) } else { None };
            self.depart(peer, route, bytes.len(), &[(due, &bytes)]);
        }
    }

    fn flush_at(&mut self, now: Duration) {
        let mut settled = Vec::new();
        self.uplink.advance(now, |sent, fate| settled.push((sent, fate)));
        self.depart_each(settled);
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
            let leg = self.routes.leg(sender, self.index, None);
            let delay = if leg.is_delayed { path.delay } else { Duration::ZERO };
            let segment_bytes = burst.segment_bytes;
            if self.in_flight.is_full() {
                let datagrams = burst.bytes.len().div_ceil(segment_bytes);
                return self.board.add(self.index, Count::HostDrops, datagrams);
            }
            let mut unread = BytesMut::from(burst.bytes);
            while !unread.is_empty() {
                let mut bytes = unread.split_to(segment_bytes.min(unread.len()));
                let stamp = path.stamped.then(|| bytes.try_get_u64_le().ok()).flatten();
                let departure = stamp.map_or_else(&clock, Duration::from_nanos);
                let due = departure + jittered(delay, self.jitter, &mut self.rng);
                let keeps_order = path.stamped && self.jitter.is_zero();
                let stamped = if keeps_order { unread.split() } else { BytesMut::new() };
                let first = Held { due, sender, bottleneck: leg.bottleneck, route, bytes };
                self.in_flight.push(first, Rest { stamped, segment_bytes, delay });
            }
        })
    }

    /// Passes what has arrived by `now` through bottlenecks, cuts, loss and the downlink's cap.
    fn land(&mut self, now: Duration) {
        let (board, index) = (&self.board, self.index);
        let own = board.condition(index);
        let mut ingress_bytes = 0;
        let mut settle = |held: Held, fate| match fate {
            Fate::Delivered(due) => {
                ingress_bytes += held.wire_bytes();
                self.queued.push_back(Held { due, ..held });
            }
            Fate::Lost => board.add(index, Count::Lost, 1),
            Fate::Overflowed => board.add(index, Count::DownlinkDrops, 1),
        };
        let downlink = &mut self.downlink;
        downlink.shaper.set_rate(own.link.scaled(1.0 / self.stretch).down_bps);
        while let Some(held) = self.in_flight.pop_due(now) {
            if let Some(shared) = held.bottleneck {
                let cap = &self.bottlenecks[shared];
                let charge = |paid_at| cap.charge(paid_at, held.due, now, held.wire_bytes());
                let Some(departure) = board.charge_bottleneck(shared, charge) else {
                    settle(held, Fate::Overflowed);
                    continue;
                };
                let leg = self.routes.leg(held.sender, index, Some(shared));
                let delay = self.paths[held.sender].delay;
                let due = if leg.is_delayed { departure + delay } else { departure };
                self.in_flight
                    .push(Held { due, bottleneck: leg.bottleneck, ..held }, Rest::default());
            } else if board.condition(held.sender).reaches(&own) {
                // A sender that was descheduled may have sent this after a later one had landed.
                self.last_arrival = self.last_arrival.max(held.due);
                downlink.offer(self.last_arrival, held.sender, held, &mut self.rng, &mut settle);
            }
        }
        downlink.advance(now, &mut self.rng, settle);
        board.add(index, Count::IngressBytes, ingress_bytes);
    }

    fn receive_at(
        &mut self,
        clock: impl Fn() -> Duration,
        deliver: &mut dyn FnMut(Route, BytesMut),
    ) -> bool {
        let now = clock();
        // What the kernel still has may be due before what we have, so nothing lands until then.
        let unread = self.read(clock);
        if !unread || self.in_flight.is_full() {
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
        let first = self.in_flight.peek();
        // Nothing can be delivered before its own bits have passed the cap.
        let landing = first.map(|held| held.due + self.downlink.shaper.time_for(held.wire_bytes()));
        let receiving = self.queued.front().map(|held| held.due).or(landing);
        // Others must see this receiver's share of a bottleneck when it is used, and not later.
        let sharing = first.filter(|_| !self.bottlenecks.is_empty()).map(|held| held.due);
        let (up, down) = (self.uplink.next_due(), self.downlink.shaper.next_due());
        let departing = self.departing.front().map(|run| run.due);
        [up, down, receiving, sharing, departing].into_iter().flatten().min()
    }
}

fn validator_at(address: SocketAddr, first_port: u16, paths: &[Path]) -> Option<usize> {
    address.port().checked_sub(first_port).map(usize::from).filter(|index| *index < paths.len())
}

/// A validator's rates at this moment, in real time.
fn true_link(board: &Board, index: usize, stretch: f64) -> Link {
    board.condition(index).link.scaled(1.0 / stretch)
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
