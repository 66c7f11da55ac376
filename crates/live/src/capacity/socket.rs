//! How much may wait in the socket of a host that is [short](super::cpu) of CPU.
//!
//! There is no limit until packets wait too long on full cores. The *room* then begins at what the node reads in the time
//! that they should wait. Senders seldom use all of their [shares](crate::links) of it, so the measured queue steers it
//! from there. It doubles at each report while the cores have time, and so ends with the shortage.

use std::time::Duration;

use super::cpu::Cpu;
use crate::Time;

/// On full cores, packets should wait this long. That keeps the cores busy between two acknowledgements.
const AIMED_QUEUE: Duration = Duration::from_millis(60);
/// A queue this long limits the senders at the first report of full cores. The mean load would take several more.
const URGENT_QUEUE: Duration = Duration::from_millis(250);
/// A node that reads this share of its downlink's rate is not held back by its cores, and the queue may well be the link's.
const LINK_SHARE: f64 = 0.5;
/// One report changes the room by a factor between these. Senders hear of a change only a round trip later.
const LEAST_STEP: f64 = 0.8;
const MOST_STEP: f64 = 2.0;
/// A room is no limit once it holds what the node reads in this long.
const LONGEST_QUEUE: Duration = Duration::from_secs(4);
/// The rate of reading is averaged over about this long.
const AVERAGING: Duration = Duration::from_millis(400);
/// A node may need this long after a shortage to take what its senders have kept back.
pub(crate) const BEHIND_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SocketRoom {
    /// When the last report came, and all the bytes that had been read by then.
    mark: (Time, u64),
    /// In bytes a second.
    read_rate: f64,
    /// The waits of the packets since then, and their number.
    waits: (Duration, u32),
    /// Their mean at the last report. The link's meter cannot tell it, since that forgets all that a stall has held up.
    queue: Duration,
    bytes: Option<f64>,
    /// When the cores were last full while there was a limit.
    limited_at: Option<Time>,
}

impl SocketRoom {
    pub fn bytes(&self) -> Option<f64> {
        self.bytes
    }

    /// How long ago full cores last limited the senders, if that was within [`BEHIND_FOR`].
    pub fn since_limited(&self, now: Time) -> Option<Duration> {
        self.limited_at.map(|at| now - at).filter(|&it| it < BEHIND_FOR)
    }

    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// So many packets have been read, after this wait.
    pub fn on_read(&mut self, packets: u32, wait: Duration) {
        self.waits = (
            self.waits.0.saturating_add(wait.saturating_mul(packets)),
            self.waits.1.saturating_add(packets),
        );
    }

    /// Takes in a report on the CPU, and all the bytes that have been read from a link of this rate.
    pub fn review(&mut self, now: Time, read_bytes: u64, cpu: &Cpu, link_rate: f64) {
        let (then, before) = self.mark;
        if now == then {
            return;
        }
        self.mark = (now, read_bytes);
        let latest = (read_bytes - before) as f64 / (now - then).as_secs_f64();
        let kept = (-(now - then).div_duration_f64(AVERAGING)).exp();
        self.read_rate = latest + kept * (self.read_rate - latest);
        let (waits, packets) = std::mem::take(&mut self.waits);
        self.queue = waits.checked_div(packets).unwrap_or(self.queue / 2);
        let is_cpu_short = (cpu.is_short() || (cpu.was_just_full() && self.queue > URGENT_QUEUE))
            && self.read_rate.max(latest) < LINK_SHARE * link_rate;
        let step = match is_cpu_short {
            true => AIMED_QUEUE.div_duration_f64(self.queue).sqrt().clamp(LEAST_STEP, MOST_STEP),
            false => MOST_STEP,
        };
        let [least, most] =
            [AIMED_QUEUE, LONGEST_QUEUE].map(|it| self.read_rate * it.as_secs_f64());
        let bytes = self.bytes.map(|it| least.max(it * step));
        self.bytes = if step < 1.0 { bytes.or(Some(least)) } else { bytes.filter(|&it| it < most) };
        if is_cpu_short && self.bytes.is_some() {
            self.limited_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// The room after each of these reports, which come every 100 ms at a node that reads 10 MB a second.
    fn rooms(reports: &[(usize, Duration, bool)]) -> Vec<Option<f64>> {
        rooms_behind(1e9, reports)
    }

    fn rooms_behind(link_rate: f64, reports: &[(usize, Duration, bool)]) -> Vec<Option<f64>> {
        let (mut room, mut nth) = (SocketRoom { mark: (START, 0), ..SocketRoom::default() }, 0);
        let mut cpu = Cpu::new();
        Vec::from_iter(reports.iter().map(|&(count, queue, is_cpu_short)| {
            for _ in 0..count {
                nth += 1;
                room.on_read(700, queue);
                let now = START + ms(100 * nth);
                cpu.observe(now, f64::from(u8::from(is_cpu_short)), 0, ms(100), 1e9);
                room.review(now, 1_000_000 * nth, &cpu, link_rate);
            }
            room.bytes().map(|it| (it / 1e4).round() * 1e4)
        }))
    }

    #[test]
    fn neither_full_cores_nor_a_queue_alone_limit_the_senders() {
        assert_eq!(rooms(&[(50, 9 * AIMED_QUEUE, false), (50, AIMED_QUEUE, true)]), [None, None]);
    }

    #[test]
    fn the_queue_of_a_link_that_is_nearly_full_is_not_blamed_on_busy_cores() {
        assert_eq!(rooms_behind(12.5e6, &[(50, 9 * AIMED_QUEUE, true)]), [None]);
    }

    #[test]
    fn only_a_very_long_queue_limits_them_at_the_first_report_of_full_cores() {
        let is_limited =
            |queue| rooms(&[(9, Duration::ZERO, false), (1, queue, true)])[1].is_some();
        assert_eq!([URGENT_QUEUE, 2 * URGENT_QUEUE].map(is_limited), [false, true]);
    }

    #[test]
    fn the_room_has_a_floor_and_ends_within_a_second_of_the_queue_or_of_the_shortage() {
        let full = (50, 9 * AIMED_QUEUE, true);
        let least = Some(10e6 * AIMED_QUEUE.as_secs_f64());
        let reports = [full, (8, Duration::ZERO, true), full, (9, 9 * AIMED_QUEUE, false)];
        assert_eq!(rooms(&reports), [least, None, least, None]);
    }
}
