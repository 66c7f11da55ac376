//! Back-pressure: how much the network can take, by its validators' reports of their links and backlogs.
//!
//! Each figure is the worst that over a third of the stake has reported, so it is one that an honest validator has
//! reported or exceeded. A third can therefore neither lower the advice nor have a block refused. The price is
//! that validators with under a third of the stake, however slow, do not lower it either.
//!
//! In a large set a node hears only its contacts. Those that chance has picked then stand for the set, and a figure needs
//! most of them, by stake and by number.
//!
//! While the backlog is long enough for refusals, the network is *overloaded*. Every uplink is then full, so whatever
//! waits for spare capacity waits until the overload ends. Blocks therefore stay live, and are sent strictly oldest first.

use std::cmp::Reverse;
use std::time::Duration;

use super::{Contacts, Overlays, View};
use crate::quorum::{self, Weight};
use crate::wire::Load;
use crate::{Epoch, PeerId, Time};

/// The share of a link that blocks are advised to take. It leaves room for proofs, margins and loss.
const ADVISED_LOAD: f64 = 0.75;
/// A backlog is to drain in this long, or in two slots.
const DRAINING: Duration = Duration::from_secs(2);
/// The advice is never less than this share of what an empty network could take.
const LEAST_SHARE: f64 = 0.05;
/// A block is refused if it would wait and travel for longer than this. The rest of the promised 12 s is for
/// reports to arrive, and for the slowest receivers.
const MAX_DELAY: Duration = Duration::from_millis(9500);
/// A block counts for this many times its bare bytes. Full links carry less than their rate, and the block
/// before it may not be in the reports yet.
const BLOCK_WEIGHT: f64 = 2.0;
/// In shorter slots than this, a block stands for all those of so long a time, since none of them is in the reports yet.
const UNREPORTED: Duration = Duration::from_secs(1);
/// Where blocks outrun the links, so many seconds of the backlog's growth are added to it. Reports trail by about
/// half of this, and the slowest receivers wait twice as long as most.
const GROWTH_SPAN_S: f64 = 7.0;
/// No block is refused for a shorter backlog, however long it is itself.
const LEAST_BACKLOG: Duration = Duration::from_secs(2);
/// An overload lasts this long after its last report. Refusals make the backlog come and go, while the links stay full.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(8);

/// The network's state, as far as a third cannot fake it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Advice {
    /// The rate of its links, in bytes a second.
    pub rate: f64,
    pub backlog: Duration,
}

impl Advice {
    /// The bytes that the network can take in a slot of this length.
    pub fn slot_bytes(&self, slot: Duration) -> u64 {
        let share = 1.0 - self.backlog.div_duration_f64(DRAINING.max(2 * slot));
        (ADVISED_LOAD * self.rate * slot.as_secs_f64() * share.max(LEAST_SHARE)) as u64
    }

    /// True if the backlog is so long that some blocks are refused.
    pub fn may_refuse(&self) -> bool {
        self.backlog > LEAST_BACKLOG
    }

    /// True if blocks of so many bytes in all, in one `slot`, would be too late behind the backlog.
    pub fn refuses(&self, slot_bytes: u64, slot: Duration) -> bool {
        let load = slot_bytes as f64 / self.rate / slot.as_secs_f64();
        let takes_s = load * slot.max(UNREPORTED).as_secs_f64();
        let growth_s = GROWTH_SPAN_S * (load - 1.0).max(0.0);
        let delay_s = self.backlog.as_secs_f64() + growth_s + BLOCK_WEIGHT * takes_s;
        self.may_refuse() && delay_s > MAX_DELAY.as_secs_f64()
    }
}

impl Overlays {
    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    /// Notes whether the reports of the current `epoch` show an overload.
    pub fn review_overload(&mut self, now: Time, epoch: &Epoch, view: &View) {
        let contacts = self.of(epoch).contacts();
        if contacts.has_any_backlog() && contacts.advice(now, view).may_refuse() {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
    }
}

impl Contacts {
    pub fn advice(&self, now: Time, view: &View) -> Advice {
        let drawn = (0..self.lane_count()).flat_map(|lane| self.sample(now, lane));
        let live = drawn.filter(|&peer| view.links.is_live(peer));
        let mut loads = Vec::from_iter(live.map(|peer| (peer, self.load_of(peer))));
        let [uplink_kb_per_s, downlink_kb_per_s] =
            [view.rates.up, view.rates.down].map(|rate| (rate / 1e3) as u32);
        let own = Load {
            uplink_kb_per_s,
            downlink_kb_per_s,
            backlog_ms: self.backlog_ms,
            ..Load::default()
        };
        loads.extend(view.me.map(|me| (me, own)));
        // A rate of zero is not known, or is kept for the validator's own block.
        let rate_of = |load: &Load| {
            let known =
                [load.uplink_kb_per_s, load.downlink_kb_per_s].into_iter().filter(|&it| it > 0);
            known.min().map(Reverse)
        };
        let rate = self.worst(&loads, rate_of).flatten();
        let backlog_ms = self.worst(&loads, |load| load.backlog_ms).unwrap_or(0);
        Advice {
            rate: rate.map_or(view.rates.up, |Reverse(kb_per_s)| f64::from(kb_per_s) * 1e3),
            backlog: Duration::from_millis(backlog_ms.into()),
        }
    }

    /// The greatest `figure` that enough of these validators have reported or exceeded.
    fn worst<T: Ord + Copy>(
        &self,
        loads: &[(PeerId, Load)],
        figure: impl Fn(&Load) -> T,
    ) -> Option<T> {
        let epoch = self.epoch();
        let mut figures = Vec::from_iter(loads.iter().map(|(peer, load)| (*peer, figure(load))));
        if !quorum::is_large(epoch) {
            return quorum::honest_max(epoch, figures);
        }
        figures.sort_unstable_by_key(|&(_, figure)| Reverse(figure));
        let weight = |some: &[(PeerId, T)]| Weight::of(epoch, some.iter().map(|&(peer, _)| peer));
        let is_most =
            |count: &usize| weight(&figures[..*count]).exceeds(weight(&figures[*count..]));
        let count = (figures.len() / 2 + 1..=figures.len()).find(is_most)?;
        Some(figures[count - 1].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::ms;

    fn with_backlog(backlog_ms: u64) -> Advice {
        Advice { rate: 1e6, backlog: ms(backlog_ms) }
    }

    #[test]
    fn the_advice_falls_with_the_backlog_and_never_to_nothing() {
        let advised = [0, 1000, 60_000].map(|it| with_backlog(it).slot_bytes(ms(1000)));
        assert_eq!(advised, [750_000, 375_000, 37_500]);
    }

    #[test]
    fn a_block_is_refused_only_behind_a_backlog_that_would_make_it_too_late() {
        assert!(!with_backlog(2000).refuses(60_000_000, ms(6000)));
        assert!(!with_backlog(3000).refuses(3_000_000, ms(6000)));
        assert!(with_backlog(3000).refuses(5_000_000, ms(6000)));
    }

    #[test]
    fn blocks_that_outrun_the_links_are_refused_sooner() {
        let refuses = |slot_ms| with_backlog(6000).refuses(1_000_000, ms(slot_ms));
        assert!(!refuses(1000) && refuses(500));
    }

    #[test]
    fn a_load_is_refused_as_soon_in_short_slots_as_in_slots_of_a_second() {
        for slot_ms in [50, 150, 1000] {
            let refuses = |it| with_backlog(it).refuses(1200 * slot_ms, ms(slot_ms));
            assert!(!refuses(5500) && refuses(6000), "{slot_ms}");
        }
    }
}
