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
//!
//! Several threads can use one link, as they can a real socket. Each half has a lock, which is not held while a
//! thread is in the kernel to send, or works on what it has received.

mod bell;
mod in_flight;
mod inbound;
mod nat;
mod outbound;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use swell_node::{BufferUse, Burst, Received, Route, SOCKET_BUFFER_BYTES, Socket, UdpSocket};

use self::bell::Bell;
use self::inbound::{Delivery, Inbound};
use self::nat::Nat;
use self::outbound::{Outbound, Parcel, Tray};
use super::board::{Board, Count, monotonic};
use super::setup::Setup;
use crate::links::{MAX_DATAGRAM_BYTES, MAX_WIRE_BYTES};
use crate::plan::Link;

/// The departure, in nanoseconds of the machine's monotonic clock.
const STAMP_BYTES: usize = 8;
/// A stamped burst must still fit one UDP send.
const MAX_SEGMENTS: usize = 65_507 / (MAX_DATAGRAM_BYTES + STAMP_BYTES);

/// One thread's handle to a validator's link.
pub struct Emulated {
    socket: Box<dyn Socket>,
    shared: Arc<Shared>,
    tray: Tray,
    delivery: Delivery,
    /// When this thread's last sleep was to end, until it next reads.
    sleeps_until: Option<Duration>,
}

struct Shared {
    index: usize,
    first_port: u16,
    board: Arc<Board>,
    /// For each validator, how long after its departure a datagram needs nothing of that receiver.
    leads: Vec<Duration>,
    bell: Option<Bell>,
    nat: Option<Nat>,
    /// When a datagram is due that the bell has told of. The kernel may hand it over only later.
    expected: Mutex<Duration>,
    outbound: Mutex<Outbound>,
    inbound: Mutex<Inbound>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Emulated {
    /// Puts validator `index`'s link in front of its socket.
    pub fn new(socket: UdpSocket, setup: &Setup, index: usize, board: Arc<Board>) -> Self {
        let plan = &setup.plan;
        let lead = |peer| match plan.network.bottlenecks.is_empty() {
            true => plan.delay(index, peer).mul_f64(setup.stretch),
            false => Duration::ZERO,
        };
        let sender = socket.try_clone().expect("a new process has descriptors to spare");
        let nat = Nat::of(setup, index);
        let shared = Shared {
            index,
            first_port: setup.port(0),
            leads: (0..plan.validators.len()).map(lead).collect(),
            bell: None,
            expected: Duration::MAX.into(),
            outbound: Outbound::new(setup, index, board.clone()).into(),
            inbound: Inbound::new(socket, setup, index, board.clone(), nat.clone()).into(),
            nat,
            board,
        };
        Self::handle(sender, Arc::new(shared))
    }

    /// Gives a new link a [`Bell`]. Its user must then call [`Socket::sleep_until`] before each sleep on its descriptor,
    /// and all links of the network must have one.
    pub fn with_bell(mut self, setup: &Setup) -> Self {
        let shared = Arc::get_mut(&mut self.shared).expect("a new link has one handle");
        shared.bell = Bell::of(setup, shared.index, shared.board.clone());
        self
    }

    fn handle(socket: Box<dyn Socket>, shared: Arc<Shared>) -> Self {
        let (tray, delivery) = Default::default();
        Self { socket, shared, tray, delivery, sleeps_until: None }
    }

    fn send_at(&mut self, clock: impl Fn() -> Duration, burst: Burst<'_>) -> io::Result<()> {
        let peer =
            validator_at(burst.route.remote, self.shared.first_port, self.shared.leads.len())
                .ok_or(io::ErrorKind::HostUnreachable)?;
        if let Some(nat) = &self.shared.nat {
            nat.open(clock(), peer);
        }
        self.use_uplink(|outbound, tray| outbound.send(clock(), peer, burst, tray));
        Ok(())
    }

    fn flush_at(&mut self, clock: impl Fn() -> Duration) {
        self.use_uplink(|outbound, tray| outbound.advance(clock(), tray));
    }

    /// Has the uplink fill the tray, and gives that to the kernel.
    fn use_uplink(&mut self, fill: impl FnOnce(&mut Outbound, &mut Tray)) {
        let Shared { index, board, leads, bell, outbound, .. } = &*self.shared;
        let mut outbound = lock(outbound);
        fill(&mut outbound, &mut self.tray);
        let _turn = outbound.holds_back().then_some(outbound);
        let mut rest = &self.tray.bytes[..];
        for Parcel { peer, route, departure, bytes, segment_bytes } in self.tray.parcels.drain(..) {
            let burst = rest.split_off(..bytes).map(|bytes| Burst { route, bytes, segment_bytes });
            // A real link gives its user no error for a drop, so the node is not told of this one either.
            if burst.is_none_or(|burst| self.socket.send(Instant::now(), burst).is_err()) {
                board.add(*index, Count::HostDrops, bytes.div_ceil(segment_bytes));
            } else if let Some(bell) = bell {
                bell.announce(peer, departure + leads[peer], bytes);
            }
        }
        self.tray.bytes.clear();
    }

    fn receive_at(
        &mut self,
        clock: impl Fn() -> Duration,
        take: &mut dyn FnMut(&mut [Received<'_>]),
    ) -> bool {
        if let Some(bell) = &self.shared.bell {
            let (now, mut expected) = (clock(), lock(&self.shared.expected));
            if self.sleeps_until.take().is_some_and(|until| now < until) {
                bell.silence();
            }
            let due = [*expected, bell.on_reading()].into_iter().filter(|&due| due > now);
            *expected = due.min().unwrap_or(Duration::MAX);
        }
        let more = lock(&self.shared.inbound).receive(clock, &mut self.delivery);
        self.delivery.lend(take);
        more
    }

    fn due(&self) -> Option<Duration> {
        let receiving = lock(&self.shared.inbound).due();
        receiving.into_iter().chain(lock(&self.shared.outbound).due()).min()
    }

    /// When a sleep that is meant to last `until` this time must end.
    fn sleep_at(&mut self, until: Duration) -> Duration {
        let until = self.due().unwrap_or(until).min(until).min(*lock(&self.shared.expected));
        *self.sleeps_until.insert(self.shared.bell.as_ref().map_or(until, |bell| bell.arm(until)))
    }
}

fn validator_at(address: SocketAddr, first_port: u16, validators: usize) -> Option<usize> {
    address.port().checked_sub(first_port).map(usize::from).filter(|index| *index < validators)
}

/// A validator's rates at this moment, in real time.
fn true_link(board: &Board, index: usize, stretch: f64) -> Link {
    board.condition(index).link.scaled(1.0 / stretch)
}

// The node's `now` is from the start of its turn. Departures counted from that would be early.
impl Socket for Emulated {
    fn fd(&self) -> BorrowedFd<'_> {
        self.shared.bell.as_ref().map_or_else(|| self.socket.fd(), Bell::fd)
    }

    fn local_addr(&self) -> SocketAddr {
        self.socket.local_addr()
    }

    fn max_segments(&self) -> usize {
        self.socket.max_segments().min(MAX_SEGMENTS)
    }

    fn send(&mut self, _now: Instant, burst: Burst<'_>) -> io::Result<()> {
        self.send_at(monotonic, burst)
    }

    fn receive(&mut self, _now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool {
        self.receive_at(monotonic, &mut |bursts| {
            for burst in bursts {
                burst
                    .bytes
                    .chunks(burst.segment_bytes)
                    .for_each(|it| deliver(burst.route, it.into()));
            }
        })
    }

    fn receive_in_place(
        &mut self,
        _now: Instant,
        take: &mut dyn FnMut(&mut [Received<'_>]),
    ) -> bool {
        self.receive_at(monotonic, take)
    }

    fn try_clone(&self) -> Option<Box<dyn Socket>> {
        Some(Box::new(Self::handle(self.socket.try_clone()?, self.shared.clone())))
    }

    /// It is that of a host with the advised settings, but never overflows.
    fn buffer_use(&self) -> Option<BufferUse> {
        let (_, due) = lock(&self.shared.inbound).advance(monotonic);
        Some(BufferUse { used_bytes: due * MAX_WIRE_BYTES, limit_bytes: 2 * SOCKET_BUFFER_BYTES })
    }

    fn dropped_datagrams(&self) -> Option<u64> {
        self.socket.dropped_datagrams()
    }

    fn flush(&mut self, _now: Instant) {
        self.flush_at(monotonic);
    }

    fn next_due(&self) -> Option<Instant> {
        let wait = self.due()?.saturating_sub(monotonic());
        Some(Instant::now() + wait)
    }

    fn sleep_until(&mut self, until: Instant) -> Instant {
        let (now, real) = (monotonic(), Instant::now());
        real + self.sleep_at(now + until.saturating_duration_since(real)).saturating_sub(now)
    }
}

#[cfg(test)]
mod tests;
