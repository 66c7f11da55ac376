//! How much CPU the network thread uses and asks for. That decides what it passes on, how long it lets packets gather,
//! and what rate the node claims.
//!
//! It is *busy* while it runs for much of the time. Other threads then take what they can, at some cost in all.
//! Its *demand* also counts waits for a core or for a cgroup's quota, and is the greatest of three shares of the time:
//!
//! - it was in a turn;
//! - the scheduler counted it as running or runnable, which includes the wait after a wake-up;
//! - a rebuild waited for the coding pool.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The demand is measured, and the protocol is told, this often.
const PERIOD: Duration = Duration::from_millis(100);
/// A period that lasts this long had the process stopped, and says nothing of its load.
const PAUSE: Duration = Duration::from_secs(2);
/// The thread's own decisions go by means over about this long, which has a few blocks of a fast chain.
const MEAN_SPAN: Duration = Duration::from_millis(200);
/// The thread becomes busy at the second of these shares of a core. Help then halves its work, so that lasts down to the first.
const BUSY: [f64; 2] = [0.2, 0.45];

/// A thread's totals since it began.
#[derive(Clone, Copy, Default)]
struct Totals {
    ran: Duration,
    ran_or_waited: Duration,
}

/// The network thread's use of the CPU, period by period.
pub struct CpuMeter {
    source: Source,
    /// When the period began, and the totals by then.
    began: (Instant, Totals),
    in_turns: Duration,
    rebuilds_waited: Duration,
    /// When the last turn ended, if a rebuild was waiting then.
    waiting_since: Option<Instant>,
    /// The mean share of the time in which the thread ran.
    running: f64,
    demand: f64,
    is_busy: bool,
}

/// Where the [`Totals`] come from.
enum Source {
    /// Nowhere, since the turns are in virtual time.
    Turns,
    /// The calling thread's clock, and its `schedstat` if the kernel keeps one.
    Thread(Option<File>),
}

impl CpuMeter {
    /// The meter of the calling thread.
    pub(crate) fn new(now: Instant) -> Self {
        let source = Source::Thread(File::open("/proc/thread-self/schedstat").ok());
        Self { began: (now, source.totals()), source, ..Self::of_turns(now) }
    }

    /// A meter that does not ask the scheduler, for turns in virtual time.
    pub fn of_turns(now: Instant) -> Self {
        Self {
            source: Source::Turns,
            began: (now, Totals::default()),
            in_turns: Duration::ZERO,
            rebuilds_waited: Duration::ZERO,
            waiting_since: None,
            running: 0.0,
            demand: 0.0,
            is_busy: false,
        }
    }

    /// Counts a turn. If that ends a period, this returns the period's demand, from 0 to 1.
    pub fn after_turn(&mut self, [start, end]: [Instant; 2], rebuild_waits: bool) -> Option<f64> {
        self.in_turns += end - start;
        let since = std::mem::replace(&mut self.waiting_since, rebuild_waits.then_some(end));
        // A rebuild that has begun meanwhile may have done so at once.
        self.rebuilds_waited +=
            since.filter(|_| rebuild_waits).map_or(Duration::ZERO, |it| end - it);
        let totals = (end - self.began.0 >= PERIOD).then(|| self.source.totals());
        self.end_period(end, totals?)
    }

    fn end_period(&mut self, now: Instant, totals: Totals) -> Option<f64> {
        let (began_at, before) = std::mem::replace(&mut self.began, (now, totals));
        let asked = std::mem::take(&mut self.in_turns)
            .max(std::mem::take(&mut self.rebuilds_waited))
            .max(totals.ran_or_waited.saturating_sub(before.ran_or_waited));
        let span = Some(now - began_at).filter(|&span| span < PAUSE)?;
        let share = |part: Duration| part.div_duration_f64(span).min(1.0);
        let weight = span.div_duration_f64(MEAN_SPAN).min(1.0);
        self.running += weight * (share(totals.ran.saturating_sub(before.ran)) - self.running);
        self.demand += weight * (share(asked) - self.demand);
        self.is_busy = self.running > BUSY[usize::from(!self.is_busy)];
        Some(share(asked))
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// The mean share of the time in which the thread's work has waited for a core.
    pub(crate) fn waiting(&self) -> f64 {
        (self.demand - self.running).max(0.0)
    }

    /// How far the mean demand has come from the first of these shares to the second, from 0 to 1.
    pub(crate) fn demand_between(&self, [low, high]: [f64; 2]) -> f64 {
        ((self.demand - low) / (high - low)).clamp(0.0, 1.0)
    }
}

impl Source {
    fn totals(&self) -> Totals {
        let Self::Thread(schedstat) = self else { return Totals::default() };
        let ran = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Totals { ran, ran_or_waited: ran + schedstat.as_ref().and_then(waited).unwrap_or_default() }
    }
}

/// How long a thread has waited for a core. That is the file's second number, in nanoseconds.
fn waited(schedstat: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let length = schedstat.read_at(&mut text, 0).ok()?;
    let count = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?;
    count.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The demand of a period of ten turns, which take so long each.
    fn demand(turn: Duration, gap: Duration, rebuild_waits: bool) -> Option<f64> {
        let now = Instant::now();
        let mut meter = CpuMeter::of_turns(now);
        let mut ends = (1..=10).map(|nth| now + nth * gap);
        ends.find_map(|end| meter.after_turn([end - turn, end], rebuild_waits))
    }

    /// Lets a span pass in which the thread runs, and waits for a core, for these shares of the time.
    fn pass(meter: &mut CpuMeter, runs: f64, waits: f64) -> (bool, f64) {
        let (at, Totals { ran, ran_or_waited }) = meter.began;
        let totals = Totals {
            ran: ran + MEAN_SPAN.mul_f64(runs),
            ran_or_waited: ran_or_waited + MEAN_SPAN.mul_f64(runs + waits),
        };
        meter.end_period(at + MEAN_SPAN, totals);
        (meter.is_busy(), meter.demand_between([0.3, 0.6]))
    }

    #[test]
    fn the_demand_is_the_share_of_turns_or_of_waiting_rebuilds_unless_the_process_was_stopped() {
        let gap = PERIOD / 10;
        assert_eq!(demand(gap / 4, gap, false), Some(0.25));
        assert_eq!(demand(gap / 4, gap, true), Some(0.9));
        assert_eq!(demand(PAUSE, PAUSE, false), None);
    }

    #[test]
    fn the_totals_grow_while_the_thread_works() {
        let meter = CpuMeter::new(Instant::now());
        let (before, read) = (meter.began.1, || meter.source.totals());
        while read().ran < before.ran + PERIOD / 10 {}
        assert!(read().ran_or_waited >= before.ran_or_waited + PERIOD / 10);
        assert!(!matches!(&meter.source, Source::Thread(Some(file)) if waited(file).is_none()));
    }

    #[test]
    fn a_thread_that_waits_for_a_core_asks_for_more_and_gains_nothing_from_help() {
        let meter = &mut CpuMeter::new(Instant::now());
        assert_eq!(pass(meter, 0.1, 0.0), (false, 0.0));
        assert_eq!(pass(meter, 0.1, 0.8), (false, 1.0));
        assert!((pass(meter, 0.1, 0.35).1 - 0.5).abs() < 0.01);
    }

    #[test]
    fn a_thread_keeps_its_help_though_that_has_halved_its_work() {
        let (meter, [_, high]) = (&mut CpuMeter::new(Instant::now()), BUSY);
        let shares = [0.9, 1.1, 0.55, 0.3, 0.9].map(|part| part * high);
        assert_eq!(shares.map(|runs| pass(meter, runs, 0.0).0), [false, true, true, false, false]);
    }
}
