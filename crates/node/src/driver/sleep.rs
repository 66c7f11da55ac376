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
/// A block waits for helpers and then for this thread, at both ends of a hop. So it can afford one part in so many of a tick.
const HELPED_PART: u32 = 4;
/// The thread's load is looked at this often.
const REVIEW_GAP: Duration = Duration::from_millis(200);
/// Between these shares of the time in which the thread runs or waits for a core, the tick grows to its longest.
const SHORTAGE: [f64; 2] = [0.3, 0.6];

/// Chooses each tick.
pub struct Ticker {
    buffer_bytes: f64,
    /// How many datagrams have come and gone, and when the last did.
    traffic: (u64, Instant),
    tick: Duration,
    reviewed_at: Instant,
    /// How long the thread has slept since then, by its own wish.
    slept: Duration,
    /// How short of CPU it was until then, from 0 to 1.
    shortage: f64,
}

impl Ticker {
    pub fn new(driver: &Driver) -> Self {
        let buffer = driver.transport.socket().buffer_use();
        let buffer_bytes = buffer.map_or(SOCKET_BUFFER_BYTES, |it| it.limit_bytes) as f64;
        Self {
            buffer_bytes,
            traffic: (0, driver.now.real),
            tick: driver.tick,
            reviewed_at: driver.now.real,
            slept: Duration::ZERO,
            shortage: 0.0,
        }
    }

    pub fn on_slept(&mut self, span: Duration) {
        self.slept += span;
    }

    /// The tick that follows a turn, if traffic flows.
    pub fn after_turn(&mut self, driver: &Driver) -> Option<Duration> {
        let (Now { real, time }, counters) = (driver.now, driver.transport.counters());
        let datagrams = counters.sent_datagrams + counters.received_datagrams;
        let is_flowing = datagrams > self.traffic.0
            && real
                < std::mem::replace(&mut self.traffic, (datagrams, real)).1
                    + 2 * self.tick.max(driver.tick);
        if real - self.reviewed_at >= REVIEW_GAP {
            let elapsed = real - std::mem::replace(&mut self.reviewed_at, real);
            self.shortage = shortage(std::mem::take(&mut self.slept), elapsed);
        }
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
            driver.clock.real(live.affordable_delay()).max(longest.mul_f64(self.shortage));
        self.tick = driver.tick.min(time_for(BATCH_BYTES)).max(lengthened.min(longest));
        Some(if is_helped { shortest.max(self.tick / HELPED_PART) } else { self.tick })
    }

    /// True if the thread has time for work that another thread could do.
    pub fn has_time(&self) -> bool {
        self.shortage == 0.0
    }
}

/// How short of CPU a thread is that has slept so long in a span, from 0 to 1.
fn shortage(slept: Duration, elapsed: Duration) -> f64 {
    let (busy, [low, high]) = (1.0 - slept.div_duration_f64(elapsed), SHORTAGE);
    ((busy - low) / (high - low)).clamp(0.0, 1.0)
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
            let deadline = self.engine.deadline().min(self.transport.deadline());
            let timer = real + self.clock.real((deadline - time).min(CHORE_INTERVAL));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_short_of_cpu_by_the_time_in_which_it_does_not_sleep() {
        let of = |busy: f64| shortage(REVIEW_GAP.mul_f64(1.0 - busy), REVIEW_GAP);
        let [low, high] = SHORTAGE;
        assert_eq!([0.0, low - 0.01, high + 0.01, 1.0].map(of), [0.0, 0.0, 1.0, 1.0]);
        assert!((of(low.midpoint(high)) - 0.5).abs() < 0.01);
    }
}
