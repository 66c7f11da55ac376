//! When the network thread next wakes.
//!
//! Waking costs as much as dozens of packets do. So while traffic flows, the thread sleeps a whole *tick* between turns and
//! finds a batch waiting, as a network card moderates its interrupts. When it is idle, a packet wakes it at once.
//!
//! A turn begins with cold caches, so it costs much the same however few packets it has. The tick is therefore as long as
//! the moving blocks can afford, and grows as the thread gets short of CPU.
//! journal/cpu-on-capped-links.md and journal/few-and-cheap-turns.md have the measurements.

use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::inbox::Inbox;
use super::load::Load;
use super::{CHORE_INTERVAL, Driver};
use crate::clock::Now;
use crate::socket::SOCKET_BUFFER_BYTES;

/// On a fast link the tick is cut to the time in which this much can arrive: 128 packets.
const BATCH_BYTES: f64 = 190_000.0;
/// A long block or a shortage of CPU lengthens the tick by this factor at most.
const MAX_LENGTHENING: u32 = 3;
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
}

impl Ticker {
    pub fn new(driver: &Driver) -> Self {
        let buffer = driver.transport.socket().buffer_use();
        let buffer_bytes = buffer.map_or(SOCKET_BUFFER_BYTES, |it| it.limit_bytes) as f64;
        Self { buffer_bytes, traffic: (0, driver.now.real), tick: driver.tick }
    }

    /// The tick that follows a turn, if traffic flows.
    pub fn after_turn(&mut self, driver: &Driver, load: &Load) -> Option<Duration> {
        let (Now { real, time }, counters) = (driver.now, driver.transport.counters());
        let datagrams = counters.sent_datagrams + counters.received_datagrams;
        let is_flowing = datagrams > self.traffic.0
            && real
                < std::mem::replace(&mut self.traffic, (datagrams, real)).1
                    + 2 * self.tick.max(driver.tick);
        let is_helped = driver.transport.helpers.is_active();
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
        let lengthened =
            driver.clock.real(live.affordable_delay()).max(longest.mul_f64(load.shortage()));
        self.tick = driver.tick.min(time_for(BATCH_BYTES)).max(lengthened.min(longest));
        Some(if is_helped { shortest.max(self.tick / HELPED_PART) } else { self.tick })
    }
}

impl Driver {
    /// Sleeps until there is work. Only an errand cuts a `tick` short. Gives the time slept, without any beyond the end
    /// that it had asked for, which was spent waiting for a core.
    pub(super) fn sleep(&mut self, inbox: &Inbox, tick: Option<Duration>) -> Duration {
        let Now { real, time } = self.now;
        let errands = PollFd::from_borrowed_fd(inbox.fd(), PollFlags::IN);
        let (has_errand, slept) = if let Some(tick) = tick {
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
        slept
    }
}

/// Waits for any of these descriptors. Says whether the first is ready, and how long it has waited of the time `until`.
/// An interrupted wait is only a short one.
fn wait<const N: usize>(mut fds: [PollFd<'_>; N], until: Instant) -> (bool, Duration) {
    let began = Instant::now();
    let most = until.saturating_duration_since(began);
    poll(&mut fds, Timespec::try_from(most).ok().as_ref()).ok();
    (!fds[0].revents().is_empty(), began.elapsed().min(most))
}
