//! How many chunks of a plain block come unasked.
//!
//! Where links have room, every lane is pushed until its receiver says Stop. The fastest lanes then make the block,
//! and a round trip of data is wasted. Under load no link can afford that. So each provider relays a *quota*: its
//! lane's share of just over k chunks. The proposer seeds a little more. A receiver that is left short asks for
//! exactly its [deficit](super::fetcher).
//!
//! Each node works out the quota by itself, from the headers that it has seen. The margin over k rises with the room
//! on the slowest links and with the loss. A wrong margin costs bytes or a round trip, and never a block.

use std::time::Duration;

use crate::Time;
use crate::tunable::{millis, tunable};

tunable! {
    /// The margin is what fills this share of the slowest links.
    fill = 0.7;
    /// The least margin of all that a receiver is sent. Nodes disagree a little about the lanes' shares.
    margin = 0.05;
    /// That margin rises by this many times the usual loss, so that few receivers wait for a lost packet.
    per_loss = 1.0;
    /// The least margin of seeds. A provider that has more than its quota need not wait for its farthest entry.
    seed_margin = 0.3;
    /// That of items. Nobody waits for them yet, and they must leave their block most of its allowance.
    item_seed_margin = 0.1;
    /// That margin rises by this many times the usual loss, since a chunk or its proof may be lost on two hops.
    seeds_per_loss = 3.0;
    /// While withholders are about, they are taken to waste this share of the seeds.
    withheld = 0.2;
    /// The slowest links are *full* if they would need this share of their time for blocks that are seeded whole.
    full = 1.2;
    /// The margin of a long block that began on an idle network, once another has queued behind it.
    followed_margin = 0.08;
    /// The load is averaged over this long, or over a slot if that is longer.
    averaging_ms = 1000.0, at least 1.0;
    /// A lane that brings nothing for this long is written off, and other providers are asked for the deficit.
    quiet_ms = 80.0;
    /// Once most lanes are done, the others may be quiet for no longer than this, however long the block is.
    ending_quiet_ms = 160.0;
    /// A lane that flows slowly is raced, or has its quota cut, only once the block has flowed for this long. Lanes come
    /// in bursts and over paths of different lengths, so their rates say nothing sooner.
    rate_span_ms = 400.0, at least 1.0;
    /// Streams spend more than plain blocks only as far as that fills this share of the slowest links.
    stream_fill = 0.8;
    /// The fixed costs of slices may take this share of those links at any load, so that long streams go on.
    least_slice_share = 0.01, at least 0.001;
}

/// The wire bytes for each byte of a block, with its proofs, framing and control.
pub(crate) const WIRE_COST: f64 = 1.11;
/// With fewer lanes, seeds have only a part of their margin.
const MANY_LANES: usize = 4;
/// A downlink has a quota of its own if it is this many times slower than most slow ones, once so many blocks have come in a row.
const SLOW_LINK: f64 = 1.1;
const LASTING_BLOCKS: u32 = 4;
/// The mean load is taken over so many slots, since one block of uneven size says little of the next.
const MEAN_SLOTS: u32 = 6;
/// A block is far longer than another by this factor.
const EXCEPTION: u32 = 4;
/// A block has this many times k chunks.
pub(super) const ALL_CHUNKS: f64 = 2.0;

impl Tuning {
    /// The multiple of k that must be seeded, if a chunk may be lost on two hops.
    fn needed_seeds(self, loss: f64) -> f64 {
        1.0 + self.margin + 2.0 * loss
    }

    /// A receiver gets all the seeds of its own lane, so their margin costs the more the fewer lanes there are.
    fn seed_margin_for(self, lanes: usize) -> f64 {
        let for_latency = (self.seed_margin - self.margin) * lanes.min(MANY_LANES) as f64;
        self.margin + for_latency / MANY_LANES as f64
    }
}

/// A block's quotas, as multiples of k. Each is absent if there is room for all chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Quota {
    pub relays: Option<f64>,
    pub seeds: Option<f64>,
    /// So many seeds are enough unless something goes wrong. Otherwise all are needed.
    pub needed_seeds: Option<f64>,
}

impl Quota {
    /// That of a recipe which takes the place of its block, on links that have room: what is needed when a third of the
    /// lanes fail. A very fast link would take all n chunks before its Stop arrived, and undo what the recipe has saved.
    pub const OF_LONE_RECIPE: Self =
        Self { relays: Some(1.6), seeds: None, needed_seeds: Some(1.1) };

    /// The quota of a blob. Blobs may fill the links, and their seeds are paid for as they go, so both are least.
    pub fn of_blob(loss: f64, lanes: usize, tuning: Tuning) -> Self {
        let times = |margin: f64| Some((1.0 + margin + tuning.per_loss * loss).min(ALL_CHUNKS));
        let own = (tuning.seed_margin_for(lanes) - tuning.margin) / (lanes.max(2) - 1) as f64;
        Self {
            relays: times((tuning.margin - own).max(0.0)),
            seeds: times(tuning.seed_margin_for(lanes)),
            needed_seeds: Some(tuning.needed_seeds(loss)),
        }
    }

    /// The quota on a fast local network. No lane is nearer than another there, so a surplus wins no race, and takes
    /// the CPU from the chunks that are needed. One lane needs no margin, and its receivers then decode nothing.
    pub fn when_local(conditions: &Conditions, tuning: Tuning) -> Self {
        let margin = if conditions.lanes == 1 { 0.0 } else { tuning.margin };
        let times =
            |per_loss: f64| Some((1.0 + margin + per_loss * conditions.loss).min(ALL_CHUNKS));
        Self {
            relays: times(tuning.per_loss),
            seeds: times(tuning.seeds_per_loss),
            ..Self::default()
        }
    }

    /// The quota of a block that was to be pushed until Stop, once another has queued behind it.
    pub fn when_followed(loss: f64, tuning: Tuning) -> Self {
        Self {
            relays: Some(1.0 + tuning.followed_margin + tuning.per_loss * loss),
            ..Self::default()
        }
    }
}

/// Gives the downlinks that cannot afford a block's common quota one of their own.
#[derive(Clone, Copy)]
pub(super) struct LinkQuotas {
    load: f64,
    pace: f64,
    common: Option<f64>,
    pub tuning: Tuning,
}

impl LinkQuotas {
    /// A receiver gets all the seeds of its own lane, so the fewer `lanes` there are, the more a lifted limit costs it.
    pub fn are_links_full(&self, lanes: usize) -> bool {
        self.load * (1.0 + (ALL_CHUNKS - 1.0) / lanes as f64) > self.tuning.full
    }

    /// The multiple of k for a downlink of this `rate`. While a node `is_behind`, every chunk of a margin delays
    /// a block that it waits for.
    pub fn of(&self, rate: Option<f64>, is_behind: bool) -> Option<f64> {
        let (slower, least) = (self.pace / rate.unwrap_or(self.pace), 1.0 + self.tuning.margin);
        let times = (self.tuning.fill / (self.load * slower)).max(least);
        if is_behind && (self.common.is_some() || times < ALL_CHUNKS) {
            return Some(least);
        }
        Some(times).filter(|&it| slower > SLOW_LINK && it < self.common.unwrap_or(ALL_CHUNKS))
    }
}

/// The room that the mean load leaves to streams. Half of it is for each of their two extra costs.
#[derive(Clone, Copy, Debug)]
pub(super) struct Headroom {
    /// The share of the slowest links for the fixed costs of slices.
    pub for_slices: f64,
    /// The spare chunks of a stream's last slices, as a share of its block.
    pub for_spares: f64,
}

/// What a node knows of the network as a block begins.
pub(super) struct Conditions {
    /// The time that the block, and others like it in its slot, take on the slowest links.
    pub slot_takes: Duration,
    pub slot: Duration,
    /// With several proposers, the load of the fullest recent slot. A short block says little of the others in its slot.
    pub peak_load: f64,
    pub lanes: usize,
    /// The share of packets that are lost.
    pub loss: f64,
    /// True if withholders have been seen lately. They may take seeds too.
    pub has_withholders: bool,
    pub is_backlogged: bool,
    /// True if the block is this node's own, and waits for the seeds of its last.
    pub is_uplink_behind: bool,
}

/// The share of the slowest links' time that live blocks have lately taken: an exponential moving average.
#[derive(Default)]
pub(super) struct LoadMeter {
    load: f64,
    counted_at: Time,
    /// How many blocks have come with no long pause between them.
    streak: u32,
    last_takes: Duration,
    /// The time that blocks have taken and the time that has passed, in seconds. Both decay exponentially.
    busy_s: f64,
    passed_s: f64,
}

impl LoadMeter {
    /// Counts a block that `takes` so long.
    pub fn add(&mut self, now: Time, takes: Duration, slot: Duration, tuning: Tuning) {
        (self.busy_s, self.passed_s) = self.decayed(now - self.counted_at, slot, tuning);
        self.busy_s += takes.as_secs_f64();
        let span = millis(tuning.averaging_ms).max(slot);
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        let kept = (1.0 - elapsed.div_duration_f64(span)).max(0.0);
        self.streak = if elapsed < 2 * span { self.streak.saturating_add(1) } else { 1 };
        self.load = kept * self.load + takes.div_duration_f64(span);
    }

    /// Counts a block that `takes` so long on the slowest links, and says whether it is an *exception*: the first for a while
    /// and long, or far longer than the last on links that have room. That has no quota, so that the fastest lanes make it.
    pub fn count(&mut self, now: Time, takes: Duration, slot: Duration, tuning: Tuning) -> bool {
        let (load, last) =
            (self.load(now, slot, tuning), std::mem::replace(&mut self.last_takes, takes));
        let stands_out = load > 0.0 && load < tuning.fill / ALL_CHUNKS && takes > EXCEPTION * last;
        self.add(now, if stands_out { last } else { takes }, slot, tuning);
        (load == 0.0 && takes > slot.min(millis(tuning.rate_span_ms))) || stands_out
    }

    /// The busy time and the passed time after a `pause` with no block. The first block stands for one slot.
    fn decayed(&self, pause: Duration, slot: Duration, tuning: Tuning) -> (f64, f64) {
        if self.streak == 0 {
            return (0.0, slot.as_secs_f64());
        }
        let span = millis(tuning.averaging_ms).max(MEAN_SLOTS * slot);
        let kept = span.div_duration_f64(span + pause);
        (kept * self.busy_s, kept * self.passed_s + pause.min(span).as_secs_f64())
    }

    /// The load over the last several slots.
    pub fn mean(&self, now: Time, slot: Duration, tuning: Tuning) -> f64 {
        // The block that is being written is not counted yet, so neither is its slot.
        let pause = (now - self.counted_at).saturating_sub(slot);
        let (busy_s, passed_s) = self.decayed(pause, slot, tuning);
        busy_s / passed_s
    }

    /// What streams may spend beyond the cost of plain blocks. There is no bound while links have room for all chunks.
    pub fn headroom(&self, now: Time, slot: Duration, tuning: Tuning) -> Option<Headroom> {
        let load = self.mean(now, slot, tuning);
        let half = (tuning.stream_fill - load).max(0.0) / 2.0;
        (load > tuning.fill / ALL_CHUNKS).then(|| Headroom {
            for_slices: half.max(tuning.least_slice_share),
            for_spares: half / load,
        })
    }

    pub fn has_lasted(&self) -> bool {
        self.streak >= LASTING_BLOCKS
    }

    /// The load, unless blocks have stopped coming.
    pub fn load(&self, now: Time, slot: Duration, tuning: Tuning) -> f64 {
        let span = millis(tuning.averaging_ms).max(slot);
        if now - self.counted_at < 2 * span { self.load } else { 0.0 }
    }

    /// The quotas of single downlinks, beside the `common` one for links of this `pace`. Only lasting load has any.
    pub fn link_quotas(&self, pace: f64, common: Quota, tuning: Tuning) -> Option<LinkQuotas> {
        let common = common.relays;
        self.has_lasted().then_some(LinkQuotas { load: self.load, pace, common, tuning })
    }

    /// The quota of the block that was counted last.
    ///
    /// Relays are limited from the second large block on, since a backlog takes long to drain. Seeds are limited only
    /// once the load has lasted, by which time withholders have shown themselves, or once they meet a queue.
    pub fn quota(&self, conditions: &Conditions, tuning: Tuning) -> Quota {
        let expected = conditions.slot_takes.div_duration_f64(conditions.slot);
        let load = self.load.max(conditions.peak_load);
        let affordable = |load: f64, margin: f64| {
            Some((tuning.fill / load).max(1.0 + margin)).filter(|&times| times < ALL_CHUNKS)
        };
        // In a backlog nobody waits for one packet, and losses come from full queues, which margins would only fill further.
        let loss = if conditions.is_backlogged { 0.0 } else { conditions.loss };
        let relay_margin = tuning.margin + tuning.per_loss * loss;
        let lanes = if conditions.is_backlogged { 1 } else { conditions.lanes };
        // In a backlog, busy providers pass for withholders.
        let is_wary = conditions.has_withholders && !conditions.is_backlogged;
        let passed_on = if is_wary { 1.0 - tuning.withheld } else { 1.0 };
        let seed_margin = tuning.seed_margin_for(lanes) + tuning.seeds_per_loss * loss;
        let cannot_wait = conditions.is_backlogged
            || (conditions.is_uplink_behind && conditions.lanes >= MANY_LANES);
        let seeds_load = if cannot_wait { load.max(expected) } else { load };
        let seeds = affordable(seeds_load, relay_margin)
            .map(|it| (it + seed_margin - relay_margin) / passed_on);
        // A receiver's own lane brings all of its seeds, so the other lanes need bring less.
        let own = (seed_margin - relay_margin) / (conditions.lanes.max(2) - 1) as f64;
        Quota {
            relays: affordable(load.max(expected), relay_margin).map(|it| (it - own).max(1.0)),
            seeds: seeds
                .filter(|&it| it < ALL_CHUNKS && (conditions.lanes >= MANY_LANES || !is_wary)),
            needed_seeds: Some(tuning.needed_seeds(loss) / passed_on),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// The quota after so many slots of 250 ms, whose blocks each take this long.
    fn quota(slots: u64, takes_ms: u64, loss: f64, has_withholders: bool) -> Quota {
        let (mut meter, tuning) = (LoadMeter::default(), Tuning::default());
        let (slot, slot_takes) = (ms(250), ms(takes_ms));
        (0..slots).for_each(|at| meter.add(START + ms(250 * at), slot_takes, slot, tuning));
        meter.quota(
            &Conditions {
                slot_takes,
                slot,
                peak_load: 0.0,
                lanes: 8,
                loss,
                has_withholders,
                is_backlogged: false,
                is_uplink_behind: false,
            },
            tuning,
        )
    }

    #[test]
    fn links_with_room_have_no_quota() {
        assert!(matches!(quota(20, 50, 0.0, false), Quota { relays: None, seeds: None, .. }));
    }

    #[test]
    fn the_margin_falls_with_the_room_and_rises_with_the_loss() {
        let relays = |takes_ms, loss| quota(20, takes_ms, loss, false).relays.unwrap();
        assert!(relays(125, 0.0) > relays(180, 0.0) + 0.2);
        assert!((1.0..1.06).contains(&relays(180, 0.0)));
        assert!(relays(180, 0.05) > relays(180, 0.0));
    }

    #[test]
    fn a_slow_link_has_a_quota_of_its_own_once_the_load_has_lasted() {
        let (mut meter, tuning) = (LoadMeter::default(), Tuning::default());
        let quotas = [0, 1, 2, 3].map(|at| {
            meter.add(START + ms(1000 * at), ms(250), ms(1000), tuning);
            [1.0, 4.0].map(|slower| {
                meter.link_quotas(slower, Quota::default(), tuning)?.of(Some(1.0), false)
            })
        });
        assert_eq!(quotas[2..], [[None, None], [None, Some(1.05)]]);
    }

    #[test]
    fn a_first_block_longer_than_its_slot_is_an_exception_and_so_is_a_long_one_among_short_ones() {
        let (mut meter, mut times) = (LoadMeter::default(), (0..).map(|at| START + ms(250 * at)));
        let are_exceptions = [20, 20, 1500, 20, 1500, 1500].map(|takes_ms| {
            meter.count(times.next().unwrap(), ms(takes_ms), ms(250), Tuning::default())
        });
        assert_eq!(are_exceptions, [false, false, true, false, true, false]);
        assert!(LoadMeter::default().count(START, ms(300), ms(250), Tuning::default()));
    }

    #[test]
    fn seeds_are_limited_only_under_lasting_load_and_outlast_a_third_of_known_withholders() {
        assert!(matches!(quota(1, 180, 0.0, false), Quota { relays: Some(_), seeds: None, .. }));
        let [calm, wary] = [false, true].map(|it| quota(20, 180, 0.0, it).seeds.unwrap());
        assert!(calm < 1.35 && wary * 2.0 / 3.0 > 1.05);
    }
}
