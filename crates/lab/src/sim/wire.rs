//! Datagrams on their way: through the sender's cap, across the world, through the receiver's.
//!
//! Machines wake only at whole ticks, and a datagram always arrives after the tick that sent it.
//! So within a tick no machine can affect another, and they may all run at once. Each takes its
//! arrivals in order of time and sender, so the order in which threads posted them leaves no trace.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rand_chacha::ChaCha8Rng;

use super::Stage;
use super::transport::Frame;
use crate::links::{Cap, Downlink, Fate, jittered};
use crate::plan::{Link, Plan};

/// How often a busy node's network thread wakes.
pub(super) const TICK: Duration = Duration::from_millis(2);
/// What a socket holds for a process that is not reading it: about 4 MB.
const SOCKET_DATAGRAMS: usize = 2800;

/// The first tick that is not before `time`.
pub(super) fn tick_at(time: Duration) -> u64 {
    u64::try_from(time.as_nanos()).map_or(u64::MAX, |ns| ns.div_ceil(TICK.as_nanos() as u64))
}

/// When a tick is.
pub(super) fn time_of(tick: u64) -> Duration {
    Duration::from_nanos(tick * TICK.as_nanos() as u64)
}

/// One datagram.
pub(super) struct Flight {
    /// When it reaches the receiver's cap; once past that, when it is in the socket.
    arrives: Duration,
    pub from: u32,
    wire_bytes: u32,
    pub frame: Frame,
}

/// The datagrams that are crossing the network to one machine, by the tick that will see them.
pub(super) struct Mailbox {
    flights: Mutex<BTreeMap<u64, Vec<Flight>>>,
    /// The first of those ticks, so that finding who is due takes no lock.
    first_tick: AtomicU64,
}

impl Mailbox {
    pub fn new() -> Self {
        Self { flights: Mutex::default(), first_tick: AtomicU64::new(u64::MAX) }
    }

    pub fn first_tick(&self) -> u64 {
        self.first_tick.load(Relaxed)
    }

    fn post(&self, batch: impl Iterator<Item = Flight>) {
        let mut flights = self.flights.lock().expect("nothing panics under this lock");
        for flight in batch {
            flights.entry(tick_at(flight.arrives)).or_default().push(flight);
        }
        self.note_first(&flights);
    }

    fn take(&self, tick: u64) -> Vec<Flight> {
        if self.first_tick() > tick {
            return Vec::new();
        }
        let mut flights = self.flights.lock().expect("nothing panics under this lock");
        let due = flights.pop_first().map(|(_, due)| due).unwrap_or_default();
        self.note_first(&flights);
        due
    }

    fn note_first(&self, flights: &BTreeMap<u64, Vec<Flight>>) {
        self.first_tick.store(flights.keys().next().copied().unwrap_or(u64::MAX), Relaxed);
    }
}

/// What one machine's links have carried and dropped.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traffic {
    pub egress_bytes: u64,
    pub ingress_bytes: u64,
    pub datagrams: u64,
    pub uplink_overflows: u64,
    pub uplink_overflow_bytes: u64,
    pub downlink_overflows: u64,
}

/// One machine's two links and its socket.
pub(super) struct Wire {
    me: usize,
    uplink: Cap,
    downlink: Downlink,
    rng: ChaCha8Rng,
    /// Consecutive datagrams for one machine, which are posted under one lock.
    batch: (usize, Vec<Flight>),
    /// What the downlink has accepted, in order of arrival.
    socket: VecDeque<Flight>,
    pub traffic: Traffic,
}

impl Wire {
    pub fn new(plan: &Plan, me: usize, rng: ChaCha8Rng) -> Self {
        let link = plan.validators[me].link;
        Self {
            me,
            uplink: Cap::new(link.up_bps, plan.network.queue),
            downlink: Downlink::new(link.down_bps, &plan.network),
            rng,
            batch: (me, Vec::new()),
            socket: VecDeque::new(),
            traffic: Traffic::default(),
        }
    }

    pub fn set_link(&mut self, link: Link) {
        self.uplink.set_rate(link.up_bps);
        self.downlink.cap.set_rate(link.down_bps);
    }

    /// Sends a datagram. It is not on its way until [`flush`](Self::flush).
    pub fn send(&mut self, stage: &Stage, now: Duration, to: usize, bytes: usize, frame: Frame) {
        let Some(departs) = self.uplink.offer(now, bytes) else {
            self.traffic.uplink_overflows += 1;
            self.traffic.uplink_overflow_bytes += bytes as u64;
            return;
        };
        self.traffic.egress_bytes += bytes as u64;
        self.traffic.datagrams += 1;
        if self.batch.0 != to {
            self.flush(stage);
            self.batch.0 = to;
        }
        let plan = &stage.plan;
        let arrives =
            departs + jittered(plan.delay(self.me, to), plan.network.jitter, &mut self.rng);
        self.batch.1.push(Flight {
            arrives,
            from: self.me as u32,
            wire_bytes: bytes as u32,
            frame,
        });
    }

    pub fn flush(&mut self, stage: &Stage) {
        if !self.batch.1.is_empty() {
            stage.mailboxes[self.batch.0].post(self.batch.1.drain(..));
        }
    }

    /// Puts this tick's arrivals through loss and the downlink. It must run at every tick that has
    /// any, whether or not a process is there to read them.
    pub fn admit(&mut self, stage: &Stage, tick: u64) {
        let mut arrivals = stage.mailboxes[self.me].take(tick);
        // Stable, so that one sender's datagrams keep their order if jitter makes them tie.
        arrivals.sort_by_key(|flight| (flight.arrives, flight.from));
        let here = &stage.conditions[self.me];
        for mut flight in arrivals {
            if !stage.conditions[flight.from as usize].reaches(here) {
                continue;
            }
            match self.downlink.offer(flight.arrives, flight.wire_bytes as usize, &mut self.rng) {
                Fate::Delivered(arrives) => {
                    flight.arrives = arrives;
                    self.traffic.ingress_bytes += u64::from(flight.wire_bytes);
                    let full = here.paused && self.socket.len() >= SOCKET_DATAGRAMS;
                    if here.running && !full {
                        self.socket.push_back(flight);
                    }
                }
                Fate::Overflowed => self.traffic.downlink_overflows += 1,
                Fate::Lost => {}
            }
        }
    }

    /// The next datagram that has wholly arrived.
    pub fn receive(&mut self, now: Duration) -> Option<Flight> {
        self.socket.pop_front_if(|flight| flight.arrives <= now)
    }

    pub fn next_arrival(&self) -> Option<Duration> {
        self.socket.front().map(|flight| flight.arrives)
    }

    /// What happens to a socket when its process dies.
    pub fn close_socket(&mut self) {
        self.socket.clear();
    }
}
