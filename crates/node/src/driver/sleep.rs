//! When the network thread next wakes.
//!
//! Waking costs as much as dozens of packets do. So while traffic flows, the thread sleeps a whole *tick* between turns and
//! finds a batch waiting, as a network card moderates its interrupts. When it is idle, a packet wakes it at once.
//!
//! A turn begins with cold caches, so it costs much the same however few packets it has. The tick is therefore as long as
//! the moving blocks can afford. Once the thread takes a good part of a core, it grows to what the paths' delays hide,
//! and further as the thread gets short of CPU. It is longest on [crowded](super::crowding) cores.
//! journal/cpu-on-capped-links.md and journal/few-and-cheap-turns.md have the measurements.

use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::crowding::Crowding;
use super::inbox::Inbox;
use super::{CHORE_INTERVAL, CpuMeter, Driver};
use crate::clock::Now;
use crate::socket::SOCKET_BUFFER_BYTES;

/// On a fast link the tick is cut to the time in which this much can arrive: 128 packets.
const BATCH_BYTES: f64 = 190_000.0;
/// A long block or a shortage of CPU lengthens the tick by this factor at most.
const MAX_LENGTHENING: u32 = 3;
/// Between these demands on a core, the tick grows to one part in [`ROUND_TRIP_PARTS`] of the median round trip.
const WORTH_SAVING: [f64; 2] = [0.05, 0.1];
/// A block takes over two such round trips, and waits for three ticks at most: a twentieth of its time.
const ROUND_TRIP_PARTS: u32 = 24;
/// Between these demands, the thread gets ever shorter of CPU, and the tick grows to its longest on any path.
const SHORTAGE: [f64; 2] = [0.3, 0.6];
/// What can arrive in such a tick fills at most this share of the socket's buffer.
const BUFFER_SHARE: f64 = 0.25;
/// The longest tick while helpers work, or on a fast local network. It is about one read of a helper's.
const HELPED_TICK: Duration = Duration::from_micros(200);
/// A block waits for helpers and then for this thread. So each may take one part in so many of a tick.
const HELPED_PART: u32 = 2;

/// Chooses each tick.
pub struct Ticker {
    buffer_bytes: f64,
    /// How many datagrams have come and gone, and when the last did.
    traffic: (u64, Instant),
    tick: Duration,
    /// The tick that the thread's demand for CPU calls for.
    for_load: Duration,
    crowding: Crowding,
    /// The tick that crowded cores call for.
    for_crowding: Duration,
}

impl Ticker {
    pub fn new(driver: &Driver) -> Self {
        let buffer = driver.transport.socket().buffer_use();
        let buffer_bytes = buffer.map_or(SOCKET_BUFFER_BYTES, |it| it.limit_bytes) as f64;
        let (traffic, for_load) = ((0, driver.now.real), Duration::ZERO);
        let (crowding, for_crowding) = (Crowding::new(driver.now.real), Duration::ZERO);
        Self { buffer_bytes, traffic, tick: driver.tick, for_load, crowding, for_crowding }
    }

    /// True while the thread keeps waiting for a core.
    pub fn is_crowded(&self) -> bool {
        self.crowding.is_crowded()
    }

    /// Takes in the `demand` of the period that has just ended, and gives the load to tell the protocol.
    pub fn review(&mut self, driver: &Driver, cpu: &CpuMeter, demand: f64) -> f64 {
        let short = (MAX_LENGTHENING * driver.tick).mul_f64(cpu.demand_between(SHORTAGE));
        let worth = cpu.demand_between(WORTH_SAVING);
        let is_needed = worth > 0.0 || self.is_crowded();
        let round_trip = is_needed.then(|| driver.swarm().live().median_round_trip()).flatten();
        let round_trip = driver.clock.real(round_trip.unwrap_or_default());
        self.for_load = short.max((round_trip / ROUND_TRIP_PARTS).mul_f64(worth));
        let received_bytes = driver.transport.counters().received_bytes;
        self.crowding.review(Instant::now(), cpu.waiting(), received_bytes);
        self.for_crowding = self.crowding.tick(round_trip, BUFFER_SHARE * self.buffer_bytes);
        if self.gathers(driver) { self.crowding.load(demand, cpu.waiting()) } else { demand }
    }

    /// True if crowded cores call for a longer tick than any other cause may.
    fn gathers(&self, driver: &Driver) -> bool {
        self.for_crowding > MAX_LENGTHENING * driver.tick
    }

    /// The tick that follows a turn, if traffic flows.
    pub fn after_turn(&mut self, driver: &Driver) -> Option<Duration> {
        let (Now { real, time }, counters) = (driver.now, driver.transport.counters());
        let datagrams = counters.sent_datagrams + counters.received_datagrams;
        let is_flowing = datagrams > self.traffic.0
            && real
                < std::mem::replace(&mut self.traffic, (datagrams, real)).1
                    + 2 * self.tick.max(driver.tick);
        let is_helped = driver.transport.helpers.is_active();
        // Even sparse traffic gathers then. A pace allows only a few milliseconds of pieces in each turn, however long the tick.
        if self.gathers(driver)
            && real < self.traffic.1 + 2 * self.for_crowding
            && !(is_helped || driver.transport.is_buffer_tight(time))
            && !driver.swarm().live().is_pacing()
        {
            return Some(self.for_crowding);
        }
        if !is_helped && (!is_flowing || driver.transport.is_buffer_tight(time)) {
            self.tick = driver.tick;
            return None;
        }
        let shortest = driver.tick.min(HELPED_TICK);
        if driver.transport.is_fast_and_local || driver.transport.is_buffer_tight(time) {
            return Some(shortest);
        }
        let live = driver.swarm().live();
        let time_for =
            |bytes: f64| driver.clock.real(Duration::from_secs_f64(bytes / live.downlink()));
        let longest = time_for(BUFFER_SHARE * self.buffer_bytes).min(MAX_LENGTHENING * driver.tick);
        let lengthened = driver.clock.real(live.affordable_delay()).max(self.for_load);
        self.tick = driver.tick.min(time_for(BATCH_BYTES)).max(lengthened.min(longest));
        Some(if is_helped { shortest.max(self.tick / HELPED_PART) } else { self.tick })
    }
}

impl Driver {
    /// Sleeps until there is work. Only an urgent errand cuts a `tick` short.
    pub(super) fn sleep(&mut self, inbox: &Inbox, tick: Option<Duration>) {
        if !inbox.may_sleep(tick.is_some()) {
            return;
        }
        let Now { real, time } = self.now;
        let errands = PollFd::from_borrowed_fd(inbox.fd(), PollFlags::IN);
        let has_errand = if let Some(tick) = tick {
            wait([errands], real + tick)
        } else {
            let timer = real + self.clock.real((self.deadline() - time).min(CHORE_INTERVAL));
            let mut socket = self.transport.socket();
            let until = socket.sleep_until(timer.min(self.next_chores));
            wait([errands, PollFd::from_borrowed_fd(socket.fd(), PollFlags::IN)], until)
        };
        if has_errand {
            inbox.silence();
        }
    }
}

/// Waits for any of these descriptors, and says whether the first is ready. An interrupted wait is only a short one.
fn wait<const N: usize>(mut fds: [PollFd<'_>; N], until: Instant) -> bool {
    let most = until.saturating_duration_since(Instant::now());
    poll(&mut fds, Timespec::try_from(most).ok().as_ref()).ok();
    !fds[0].revents().is_empty()
}
