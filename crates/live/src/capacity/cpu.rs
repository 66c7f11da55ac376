//! The CPU as a part of the link.
//!
//! A host whose cores are full carries no more, however fast its link is. So once the traffic keeps them busy, the
//! node claims only the rate that would use [`AIMED_LOAD`] of them. The chain's advice and its peers' quotas follow
//! that claim. The node itself is not slowed by it, since a burst may well use all of a core.
//!
//! The limit is the traffic, scaled by the load. That is wrong for a light load, which is mostly fixed costs and
//! waits for a core. So only a heavy load sets the limit, and it expires otherwise.
//!
//! A node is *short* of CPU while its load of the last moments is above that aim. Packets then wait in its socket, so
//! a late answer says nothing of the peer, and every further question delays the answers. Other parts ask only here.
//!
//! Packets are timed when they are read. While a node is *starved* of CPU, its own delays therefore look like a link's queue.

use std::time::Duration;

use super::STANDING_QUEUE;
use super::burst::Grain;
use crate::{BYTES_PER_MBIT, Time};

const AIMED_LOAD: f64 = 0.75;
/// A load sets the limit from here on. A chain that heeds its advice stays a little above this.
const HEAVY_LOAD: f64 = 0.5;
/// The load is averaged over a slot, so that one block's burst sets no limit, and over this long at least.
const LEAST_SPAN: Duration = Duration::from_millis(400);
/// No limit is lower, in bytes a second. A host that is busy with less than half of this is busy with other work.
pub(super) const LEAST_LIMIT: f64 = 40.0 * BYTES_PER_MBIT;
/// Under a light load the limit doubles in this many spans, until it exceeds the link.
const DOUBLING_SPANS: f64 = 4.0;
/// A node counts as starved for this long after a heavy load or a late timer. By then the packets that it held up have been read.
const STARVED_FOR: Duration = Duration::from_millis(1500);
/// Spare packets are *costly* from this load on, and for so long afterwards. Leaving them out lowers the load, and so do
/// the driver's longer ticks, so a shorter memory would bring them back with every other block.
const COSTLY: (f64, Duration) = (AIMED_LOAD, Duration::from_secs(8));
/// Optional work shrinks from [`HEAVY_LOAD`] on, and has this share of its budget left at [`FULL_LOAD`]. The floor keeps
/// the defences against liars working on a host that is always busy.
pub(crate) const LEAST_SHARE: f64 = 1.0 / 16.0;
const FULL_LOAD: f64 = 0.9;
/// While blocks queue for full cores, the limit has this floor instead. The chain must learn what is really carried.
const LEAST_BACKLOGGED_LIMIT: f64 = BYTES_PER_MBIT;

/// Rates are in bytes a second.
pub(super) struct Cpu {
    /// When the last report came, and all the bytes that had been sent and received by then.
    mark: Option<(Time, u64)>,
    /// The mean load over a slot and over [`LEAST_SPAN`], and the last that was reported.
    load: f64,
    recent_load: f64,
    last_load: f64,
    /// The mean of the two directions.
    traffic: f64,
    limit: f64,
    starved_until: Time,
    /// True while live blocks are queued for this node.
    is_backlogged: bool,
    costly_until: Time,
}

impl Cpu {
    pub fn new() -> Self {
        Self {
            mark: None,
            load: 0.0,
            recent_load: 0.0,
            last_load: 0.0,
            traffic: 0.0,
            limit: f64::INFINITY,
            starved_until: Time::ZERO,
            is_backlogged: false,
            costly_until: Time::ZERO,
        }
    }

    pub fn load(&self) -> f64 {
        self.load
    }

    pub fn is_short(&self) -> bool {
        self.recent_load > AIMED_LOAD
    }

    pub fn was_just_full(&self) -> bool {
        self.last_load > AIMED_LOAD
    }

    /// The share of its budget that optional work may use, from 1 down to [`LEAST_SHARE`].
    pub fn share(&self) -> f64 {
        ((FULL_LOAD - self.recent_load) / (FULL_LOAD - HEAVY_LOAD)).clamp(LEAST_SHARE, 1.0)
    }

    pub fn set_backlogged(&mut self, is_backlogged: bool) {
        self.is_backlogged = is_backlogged;
    }

    /// How finely real traffic can be timed. A driver that reports its load has a clock that moves within a turn.
    pub fn grain(&self) -> Grain {
        if self.mark.is_some() { Grain::FINE } else { Grain::COARSE }
    }

    pub fn limit(&self) -> f64 {
        self.limit
    }

    pub fn is_costly(&self, now: Time) -> bool {
        now < self.costly_until
    }

    pub fn is_starved(&self, now: Time) -> bool {
        now < self.starved_until
    }

    /// A timer has run with this `lateness`. That tells of the CPU only if the driver has one to report on.
    pub fn on_timer(&mut self, now: Time, lateness: Duration) {
        if self.mark.is_some() && lateness > STANDING_QUEUE {
            self.starved_until = now + STARVED_FOR;
        }
    }

    /// Takes in the `load` since the last report, and all the bytes that have crossed a link whose faster
    /// direction has this `rate`.
    pub fn observe(&mut self, now: Time, load: f64, bytes: u64, slot: Duration, rate: f64) {
        let Some((then, before)) = self.mark.replace((now, bytes)).filter(|it| it.0 < now) else {
            return;
        };
        if load >= HEAVY_LOAD {
            self.starved_until = now + STARVED_FOR;
        }
        self.last_load = load;
        let recent_weight = 1.0 - (-(now - then).div_duration_f64(LEAST_SPAN)).exp();
        self.recent_load += recent_weight * (load - self.recent_load);
        let spans = (now - then).div_duration_f64(slot.max(LEAST_SPAN));
        let weight = 1.0 - (-spans).exp();
        let traffic = bytes.saturating_sub(before) as f64 / 2.0 / (now - then).as_secs_f64();
        self.load += weight * (load - self.load);
        self.traffic += weight * (traffic - self.traffic);
        if self.load >= COSTLY.0 {
            self.costly_until = now + COSTLY.1;
        }
        let carried = self.traffic * AIMED_LOAD / self.load;
        if self.is_short() && self.is_backlogged {
            self.limit = carried.max(LEAST_BACKLOGGED_LIMIT);
        } else if self.load >= HEAVY_LOAD && self.traffic >= LEAST_LIMIT / 2.0 {
            self.limit = carried.max(LEAST_LIMIT);
        } else if self.limit < rate {
            self.limit = (self.limit * (spans / DOUBLING_SPANS).exp2()).max(LEAST_LIMIT);
        } else {
            self.limit = f64::INFINITY;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    const LINK: f64 = 1e9;

    /// Reports every 100 ms, each with the load and the bytes a second of its time.
    fn limit_after(slot_ms: u64, reports: u64, report: impl Fn(u64) -> (f64, f64)) -> f64 {
        let (mut cpu, mut bytes) = (Cpu::new(), 0);
        for nth in 0..reports {
            let (load, rate) = report(nth);
            bytes += (0.2 * rate) as u64;
            cpu.observe(START + ms(100 * nth), load, bytes, ms(slot_ms), LINK);
        }
        cpu.limit()
    }

    #[test]
    fn full_cores_limit_the_claim_within_half_a_second() {
        assert!((limit_after(200, 5, |_| (1.0, 40e6)) / 40e6 - AIMED_LOAD).abs() < 0.01);
    }

    #[test]
    fn a_light_load_a_burst_in_a_long_slot_and_a_host_that_is_busy_with_other_work_set_no_limit() {
        let burst = |nth| if nth % 60 < 15 { (1.0, 12e6) } else { (0.05, 0.0) };
        assert_eq!(limit_after(6000, 255, burst), f64::INFINITY);
        assert_eq!(limit_after(200, 100, |_| (0.3, 10e6)), f64::INFINITY);
        assert_eq!(limit_after(200, 100, |_| (1.0, 1e6)), f64::INFINITY);
    }

    #[test]
    fn a_shortage_begins_and_ends_with_the_load_whatever_the_slot_and_the_traffic() {
        for slot_ms in [100, 6000] {
            let (mut cpu, mut now) = (Cpu::new(), START);
            let mut after = |reports, load| {
                for _ in 0..reports {
                    now += ms(100);
                    cpu.observe(now, load, 0, ms(slot_ms), LINK);
                }
                (cpu.is_short(), cpu.share())
            };
            assert_eq!(after(20, HEAVY_LOAD), (false, 1.0));
            assert_eq!(after(8, 1.0), (true, LEAST_SHARE));
            assert_eq!(after(4, 0.1), (false, 1.0));
        }
    }

    #[test]
    fn full_cores_with_a_backlog_claim_what_they_carry_however_little_that_is() {
        let (mut cpu, mut reports) = (Cpu::new(), 0..);
        let mut limit_with = |is_backlogged| {
            cpu.set_backlogged(is_backlogged);
            for nth in reports.by_ref().take(if is_backlogged { 40 } else { 1 }) {
                cpu.observe(START + ms(100 * nth), 1.0, 200_000 * nth, ms(100), LINK);
            }
            cpu.limit()
        };
        assert!((limit_with(true) / 1e6 - AIMED_LOAD).abs() < 0.01);
        assert_eq!(limit_with(false), LEAST_LIMIT);
    }

    #[test]
    fn a_limit_has_a_floor_and_expires() {
        let spell = |nth| if nth < 20 { (1.0, 3e6) } else { (0.1, 3e6) };
        assert_eq!(limit_after(200, 20, spell), LEAST_LIMIT);
        assert_eq!(limit_after(200, 200, spell), f64::INFINITY);
    }
}
