//! How much work the network thread has, which decides what it passes on and how long it lets packets gather.
//!
//! It is *busy* while it runs for much of the time. Other threads then take what they can, at some cost in all. It is
//! *short of CPU* while it seldom gets to sleep, also because it waits for a core. Only fewer turns help then.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The load is that of a span this long, which has a few blocks of a chain that is fast enough to cause any.
const SPAN: Duration = Duration::from_millis(200);
/// The thread becomes busy at the second of these shares of a core. Help then halves its work, so that lasts down to the first.
const BUSY: [f64; 2] = [0.2, 0.45];
/// Between these shares of the time in which it runs or waits for a core, it gets ever shorter of CPU.
const SHORTAGE: [f64; 2] = [0.3, 0.6];

pub struct Load {
    /// When the present span began, and how long the thread had run by then.
    began: (Instant, Duration),
    /// How long it has slept in this span, by its own wish.
    slept: Duration,
    is_busy: bool,
    shortage: f64,
}

fn run_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Load {
    /// That of the calling thread.
    pub fn new(now: Instant) -> Self {
        Self { began: (now, run_time()), slept: Duration::ZERO, is_busy: false, shortage: 0.0 }
    }

    pub fn on_slept(&mut self, span: Duration) {
        self.slept += span;
    }

    /// Ends the span, if that is due.
    pub fn review(&mut self, now: Instant) {
        if now - self.began.0 >= SPAN {
            self.end_span(now, run_time());
        }
    }

    fn end_span(&mut self, now: Instant, run_time: Duration) {
        let (began_at, had_run) = std::mem::replace(&mut self.began, (now, run_time));
        let share = |span: Duration| span.div_duration_f64(now - began_at);
        self.is_busy = share(run_time.saturating_sub(had_run)) > BUSY[usize::from(!self.is_busy)];
        let (awake, [low, high]) = (1.0 - share(std::mem::take(&mut self.slept)), SHORTAGE);
        self.shortage = ((awake - low) / (high - low)).clamp(0.0, 1.0);
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// From 0, for a thread with time to spare, to 1.
    pub fn shortage(&self) -> f64 {
        self.shortage
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets a span pass in which the thread runs, and waits for a core, for these shares of the time.
    fn pass(load: &mut Load, runs: f64, waits: f64) -> (bool, f64) {
        load.on_slept(SPAN.mul_f64(1.0 - runs - waits));
        load.end_span(load.began.0 + SPAN, load.began.1 + SPAN.mul_f64(runs));
        (load.is_busy(), load.shortage())
    }

    #[test]
    fn a_thread_that_waits_for_a_core_is_short_of_cpu_and_gains_nothing_from_help() {
        let load = &mut Load::new(Instant::now());
        assert_eq!(pass(load, 0.1, 0.0), (false, 0.0));
        assert_eq!(pass(load, 0.1, 0.8), (false, 1.0));
        let (_, shortage) = pass(load, 0.1, SHORTAGE[0].midpoint(SHORTAGE[1]) - 0.1);
        assert!((shortage - 0.5).abs() < 0.01);
    }

    #[test]
    fn a_thread_keeps_its_help_though_that_has_halved_its_work() {
        let (load, [_, high]) = (&mut Load::new(Instant::now()), BUSY);
        let shares = [0.9, 1.1, 0.55, 0.3, 0.9].map(|part| part * high);
        assert_eq!(shares.map(|runs| pass(load, runs, 0.0).0), [false, true, true, false, false]);
    }
}
