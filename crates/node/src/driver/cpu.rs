//! Measures how much of the CPU that this node can get it is asking for.
//!
//! The *load* is the greatest of three shares of the time:
//!
//! - the network thread was in a turn, which includes waits for a core or for a cgroup's quota in mid-turn;
//! - the scheduler counted that thread as running or runnable, which includes the wait after a wake-up;
//! - a rebuild waited for the coding pool.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// The protocol is told this often.
const PERIOD: Duration = Duration::from_millis(100);
/// A period that lasts this long had the process stopped, and says nothing of its load.
const PAUSE: Duration = Duration::from_secs(2);

/// The network thread's load, period by period.
pub struct CpuMeter {
    /// Absent if the kernel keeps no such counts.
    schedstat: Option<File>,
    /// When the period began, and the scheduler's count by then.
    began: (Instant, Duration),
    in_turns: Duration,
    rebuilds_waited: Duration,
    /// When the last turn ended, if a rebuild was waiting then.
    waiting_since: Option<Instant>,
}

impl CpuMeter {
    /// The meter of the calling thread.
    pub(crate) fn new(now: Instant) -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let began = (now, scheduled(schedstat.as_ref()).unwrap_or_default());
        Self { schedstat, began, ..Self::of_turns(now) }
    }

    /// A meter that does not ask the scheduler, for turns in virtual time.
    pub fn of_turns(now: Instant) -> Self {
        Self {
            began: (now, Duration::ZERO),
            schedstat: None,
            in_turns: Duration::ZERO,
            rebuilds_waited: Duration::ZERO,
            waiting_since: None,
        }
    }

    /// Counts a turn. If that ends a period, this returns the period's load, from 0 to 1.
    pub fn after_turn(&mut self, [start, end]: [Instant; 2], rebuild_waits: bool) -> Option<f64> {
        self.in_turns += end - start;
        let since = std::mem::replace(&mut self.waiting_since, rebuild_waits.then_some(end));
        // A rebuild that has begun meanwhile may have done so at once.
        self.rebuilds_waited +=
            since.filter(|_| rebuild_waits).map_or(Duration::ZERO, |it| end - it);
        let span = end - self.began.0;
        if span < PERIOD {
            return None;
        }
        let total = scheduled(self.schedstat.as_ref()).unwrap_or(self.began.1);
        let (_, before) = std::mem::replace(&mut self.began, (end, total));
        let busy = std::mem::take(&mut self.in_turns)
            .max(std::mem::take(&mut self.rebuilds_waited))
            .max(total.saturating_sub(before));
        (span < PAUSE).then(|| busy.div_duration_f64(span).min(1.0))
    }
}

/// How long the thread has run or waited for a core. The file begins with those two, in nanoseconds.
fn scheduled(schedstat: Option<&File>) -> Option<Duration> {
    let mut text = [0; 64];
    let length = schedstat?.read_at(&mut text, 0).ok()?;
    let counts = str::from_utf8(&text[..length]).ok()?.split(' ').take(2);
    counts.map(|count| count.parse().ok().map(Duration::from_nanos)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load of a period of ten turns, which take so long each.
    fn load(turn: Duration, gap: Duration, rebuild_waits: bool) -> Option<f64> {
        let now = Instant::now();
        let mut meter = CpuMeter::of_turns(now);
        let mut ends = (1..=10).map(|nth| now + nth * gap);
        ends.find_map(|end| meter.after_turn([end - turn, end], rebuild_waits))
    }

    #[test]
    fn the_load_is_the_share_of_turns_or_of_waiting_rebuilds_unless_the_process_was_stopped() {
        let gap = PERIOD / 10;
        assert_eq!(load(gap / 4, gap, false), Some(0.25));
        assert_eq!(load(gap / 4, gap, true), Some(0.9));
        assert_eq!(load(PAUSE, PAUSE, false), None);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn the_schedulers_count_grows_while_the_thread_works() {
        let meter = CpuMeter::new(Instant::now());
        let Some(before) = scheduled(meter.schedstat.as_ref()) else { return };
        while meter.began.0.elapsed() < PERIOD {}
        assert!(scheduled(meter.schedstat.as_ref()) > Some(before + PERIOD / 100));
    }
}
