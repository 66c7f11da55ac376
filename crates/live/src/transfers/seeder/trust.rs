//! Judging an entry by what monitors hold of its seeds.
//!
//! There is no verdict. An entry that withholds, is overloaded or has died is one whose seeds stay
//! unconfirmed, and it costs more the longer they do. What it claims only decides whether it is tried.

use std::cell::Cell;

use tracing::debug;

use super::entries::Seed;
use super::{Lane, Seeder, Tuning};
use crate::cx::Cx;
use crate::overlay::Contacts;
use crate::tunable::millis;
use crate::{Incident, PeerId, Time};

/// A seed that an entry alone has lost counts this many times. That is no doubt, but waste for certain.
const OWN_LOSS_WEIGHT: f64 = 4.0;

impl Seeder {
    /// What an entry's own losses add to the chunks that it has at risk.
    pub(super) fn penalty(&self, peer: PeerId) -> f64 {
        (OWN_LOSS_WEIGHT - 1.0) * self.entries.own_losses(peer)
    }

    /// How far a seed is unconfirmed, from 0 to 1.
    fn lacking(&self, now: Time, seed: &Seed, lane: usize) -> f64 {
        if self.monitors.has_spread(seed.index) {
            self.monitors.lacking_overall(seed.index)
        } else if now - seed.given_at < millis(self.tuning.monitor_ms) {
            self.monitors.lacking_in(lane, seed.index)
        } else {
            1.0
        }
    }

    /// Memoizes a `term` that depends only on a seed's time and holders. The seeds of a burst mostly share those.
    fn by_burst<T: Copy>(&self, term: impl Fn(&Seed) -> T) -> impl Fn(&Seed) -> T {
        let last = Cell::new(None);
        move |seed| {
            let key = (seed.given_at, self.monitors.holders(seed.index));
            match last.get() {
                Some((of, value)) if of == key => value,
                _ => {
                    let value = term(seed);
                    last.set(Some((key, value)));
                    value
                }
            }
        }
    }

    /// The chunks that an entry may have wasted. One that half of the monitors lack counts in full.
    /// One that a third lack counts for nothing, or silent liars would hold every honest entry at its limit.
    pub(super) fn at_risk(&self, now: Time, peer: PeerId, lane: usize) -> f64 {
        let risk = self.by_burst(|seed| match self.monitors.may_all_honest_hold(seed.index) {
            true => 0.0,
            false => (2.0 * self.lacking(now, seed, lane)).min(1.0),
        });
        let unconfirmed = self.entries.fold(now, peer, |sums| &sums.risk, |sum, it| sum + risk(it));
        self.entries.lost(peer) + self.penalty(peer) + unconfirmed
    }

    /// What an entry's unconfirmed seeds add to its cost. The time that all seeds need to be reported says
    /// nothing of any entry, and upsets the balance of load. So where uplink is scarce, waits count
    /// only as far as the lane has been confirmed.
    /// The monitors that lack one count by the cube of their share, so a slow or lying few add little.
    pub(super) fn doubt_ms(
        &self,
        now: Time,
        peer: PeerId,
        lane: usize,
        contacts: &Contacts,
    ) -> f64 {
        let Tuning { doubt_gain, doubt_prior_ms, earlier_doubt_ms, .. } = self.tuning;
        let overtaken = self.lanes[lane].confirmed_until + millis(self.tuning.overtaken_ms);
        let grace = millis(self.tuning.monitor_ms / 2.0 * contacts.cost().scarcity());
        let until = overtaken.clamp(now.before(grace), now);
        let wait_ms = self.by_burst(|seed| {
            self.lacking(now, seed, lane).powi(3) * (until - seed.given_at).as_secs_f64() * 1e3
        });
        let waits_ms =
            self.entries.fold(now, peer, |sums| &sums.waits_ms, |sum, it| sum + wait_ms(it));
        let lane_rate = contacts.cost().pace * self.share(lane, contacts);
        let prior = lane_rate * doubt_prior_ms / 1e3 / self.layout.chunk_bytes() as f64;
        let seeds = (prior + f64::from(self.entries.count(peer))).max(1.0);
        doubt_gain * waits_ms / seeds + earlier_doubt_ms * self.earlier.overdue(peer)
    }

    /// Whether most monitors have had any of its seeds.
    pub(super) fn is_proven(&self, now: Time, peer: PeerId, lane: usize) -> bool {
        let is_confirmed = self.by_burst(|seed| self.lacking(now, seed, lane) < 0.5);
        let add = |any, seed: &Seed| any || is_confirmed(seed);
        self.earlier.is_good(peer) || self.entries.fold(now, peer, |sums| &sums.is_proven, add)
    }

    /// How many of an entry's seeds spread in time, and how many were taken back.
    pub(super) fn spread_and_overdue(&self, peer: PeerId) -> (usize, usize) {
        let seeds = self.entries.seeds(peer).iter();
        let spread = seeds.clone().filter(|seed| self.spread_in_time(seed));
        (spread.count(), seeds.filter(|seed| seed.is_taken_back).count())
    }

    /// A chunk that was taken back may since have come through another entry.
    fn spread_in_time(&self, seed: &Seed) -> bool {
        !seed.is_taken_back && self.monitors.has_spread(seed.index)
    }

    /// Notes how far each lane's seeds have been confirmed, and takes back those that are overdue: they
    /// have not spread in time, although a later one has. They go to the back of their lane, since new
    /// chunks are as good and they may only be slow.
    pub(super) fn review_seeds(&mut self, cx: &mut Cx, contacts: &Contacts) {
        let spread = self.entries.latest(self.entries.peers(), |seed| self.spread_in_time(seed));
        for lane in 0..self.lanes.len() {
            let is_confirmed = |seed: &Seed| self.lacking(cx.now, seed, lane) < 0.5;
            let confirmed = self.entries.latest(contacts.of_lane(lane), is_confirmed);
            self.lanes[lane].confirmed_until = confirmed.max(spread).unwrap_or_default();
        }
        let wait = millis(self.tuning.monitor_ms);
        // If every chunk has gone and none has spread, liars may have them all.
        let is_spent = self.lanes.iter().all(Lane::is_empty);
        let Some(latest) = spread.max(is_spent.then(|| cx.now.before(2 * wait))) else { return };
        let before = latest.min(cx.now.before(wait));
        let is_overdue =
            |seed: &Seed| seed.given_at <= before && !self.monitors.has_spread(seed.index);
        for (peer, chunks) in self.entries.take_back(is_overdue) {
            debug!(block = ?self.block, ?peer, chunks = chunks.len(), "seeds are overdue");
            cx.count(Incident::EntryAbandoned);
            chunks.into_iter().for_each(|index| self.take_back(index, false));
        }
    }
}
