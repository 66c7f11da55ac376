//! How much of its allowance a proposer may put at risk.
//!
//! There is one rule: never risk what is needed to finish. The safest route spreads seeds evenly over
//! entries of which a third lie, and costs 1.65 times a large block. The allowance is about 2.3 times
//! the block. The difference is the *margin*, and it bounds both places in which seeds can be wasted.
//!
//! - **The uplink**, if its estimate is too high. Seeds that are lost or unacknowledged use up the
//!   margin, and what is left of it sets the pace. So once seeds are being lost, acknowledgements set
//!   the rate, and the estimate does not. Until a round trip has passed, an uplink that has just carried other blocks
//!   is taken to carry as much again. So a far proposer under load does not wait for its acknowledgements.
//! - **The entries**, which may lose or withhold seeds. No third of them may have more than the margin
//!   at risk. So a proposer that is fast, or in doubt, spreads its seeds evenly and need not wait.
//!
//! A short block cannot wait for news, and risks more than its margin. The [window](super::window) bounds all of that, so that an
//! outage still leaves enough to finish. A lost margin is then *renewed* by a smaller one.
//!
//! The margin grows with time, so a proposer slows down and does not stop. Amounts are wire bytes, and
//! rates are bytes a second.

use std::time::Duration;

use swell_codec::Layout;

use super::Tuning;
use super::entries::{Fates, loss_share};
use super::window::Window;
use crate::bucket::Bucket;
use crate::egress::{WINDOW, allowance_bytes};
use crate::overlay::CostModel;
use crate::tunable::millis;
use crate::wire::{FRAMING_BYTES, PieceId};
use crate::{Time, bounded};

/// One entry in this many may lie.
const ONE_LIAR_IN: f64 = 3.0;
/// What the safest route costs, as a multiple of what a receiver needs.
const SAFEST: f64 = ONE_LIAR_IN / (ONE_LIAR_IN - 1.0);
/// Where the entries are the whole set, no more than a third of them can lie. What is left when those have wasted
/// their limits then goes to honest ones, and so many times the need is enough.
const AFTER_LIARS: f64 = 1.2;
/// Liars never get more than this many times k chunks, so that the block can be finished with chunks that have not gone.
const MOST_WASTED: f64 = 0.9;
/// With this many times the need on their way, stragglers hold nobody up.
const ENOUGH: f64 = 1.2;
/// This many times the need does not leave at the opening pace. A blob has no window, so this is all that keeps an outage from spending it.
const KEPT_BACK: f64 = 1.08;
/// A block that loses this share of its seeds is not healthy.
const HEAVY_LOSS: f64 = 0.25;
/// A margin that is lost is followed by one of this share. An uplink that keeps losing seeds thus costs two thirds of a margin more in all.
const RENEWED: f64 = 0.4;
/// By this time the first acknowledgements have come from anywhere in the world.
const ROUND_TRIP: Duration = Duration::from_millis(300);
/// The margin may leave this many times faster than the slowest receivers take it. While their
/// downlinks are not known, acknowledgements say how fast that is.
const MAX_LEAD: f64 = 2.0;
/// Seeds need not slow down below this many times the rate that the uplink has just carried. Relaying takes a tenth of it or more.
const CARRIED_GAIN: f64 = 10.0;
/// Until receivers' downlinks are known, the slowest are taken to need no longer than this for a block.
const USUAL_BLOCK_S: f64 = 1.4;
/// What is free is reckoned again this often. The pace may be saved up for twice as long.
const STEP: Duration = Duration::from_millis(4);
/// On a fast local network, a budget that holds seeds back is reckoned again this soon.
const LOCAL_STEP: Duration = Duration::from_micros(200);
/// What a packet has beside its piece's bytes and its framing.
const PIECE_FIELDS_BYTES: usize = 12;

pub(super) struct Budget {
    tuning: Tuning,
    layout: Layout,
    started_at: Time,
    pace: f64,
    slow_downlink: Option<f64>,
    allowance: f64,
    margin: f64,
    /// What a third of the entries may have beyond the margin.
    entries_bonus: f64,
    /// The rate that the uplink was seen to carry just before the block.
    carried: f64,
    /// A healthy block must not wait for news, so this much is risked in the uplink even if the margin is
    /// less. Entries get only the margin, or liars could have all of a short block.
    before_news: f64,
    /// The share of seeds that have been lost, of those whose fate is known.
    loss: f64,
    spent: f64,
    renewal: Option<Renewal>,
    window: Window,
    /// What the block has of its allowance. A blob has no allowance of its own, and so the window does not bound it.
    available: Option<f64>,
    /// True while any acknowledgement of a later packet would raise the limit.
    awaits_news: bool,
    /// What may have been spent, and when that is next reckoned.
    limit: f64,
    review_at: Time,
    bucket: Bucket,
    /// The pace is saved up for this much longer, so that the uplink's queue is full again after a stall of the host.
    stall: Duration,
}

/// The margin that replaces a lost one, once the uplink is shown to work again.
#[derive(Clone, Copy)]
struct Renewal {
    at: Time,
    margin: f64,
    /// What the limit has gained by all renewals.
    added: f64,
    /// How many chunks had passed the uplink by then.
    passed: u32,
}

pub(super) fn piece_bytes(layout: Layout, id: PieceId) -> usize {
    let is_proof = matches!(id, PieceId::Proof(_));
    FRAMING_BYTES
        + PIECE_FIELDS_BYTES
        + if is_proof { layout.proof_bytes() } else { layout.chunk_bytes() }
}

/// What a chunk costs, with its share of a proof.
pub(crate) fn chunk_cost(layout: Layout) -> f64 {
    let proof = piece_bytes(layout, PieceId::Proof(0)) as f64 / f64::from(layout.group_size());
    piece_bytes(layout, PieceId::Chunk(0)) as f64 + proof
}

impl Budget {
    pub fn new(
        now: Time,
        layout: Layout,
        is_block: bool,
        network: &CostModel,
        tuning: Tuning,
    ) -> Self {
        let CostModel { pace, slow_downlink, .. } = *network;
        let need = f64::from(layout.k()) * chunk_cost(layout);
        let allowance = allowance_bytes(layout.block_bytes()) as f64;
        let before_news = pace * millis(tuning.monitor_ms).as_secs_f64();
        Self {
            tuning,
            layout,
            started_at: now,
            pace,
            slow_downlink,
            allowance,
            margin: allowance - SAFEST * need,
            before_news: before_news.min(ENOUGH * need).min(allowance - KEPT_BACK * need),
            entries_bonus: 0.0,
            carried: 0.0,
            loss: 0.0,
            spent: 0.0,
            renewal: None,
            window: Window::default(),
            available: is_block.then_some(allowance),
            awaits_news: false,
            limit: 0.0,
            review_at: now,
            stall: Duration::ZERO,
            bucket: Bucket::new(pace, 2 * STEP),
        }
    }

    /// Items have `left` only so much of the allowance. Those that are confirmed need not go again.
    ///
    /// A stream is paid for on trust, so what is left may not cover the safest route. The entries can then still hold it, if it is spread evenly.
    pub fn after_items(&mut self, left: f64, confirmed_bytes: f64) {
        self.available = self.available.and(Some(left));
        let to_go = (1.0 - confirmed_bytes / self.layout.block_bytes() as f64).max(0.0);
        let safest = to_go * (self.allowance - self.margin);
        let margin = (left - safest).max(left.min(safest / SAFEST) / ONE_LIAR_IN);
        self.entries_bonus = if margin < self.margin { 0.0 } else { self.entries_bonus };
        self.margin = bounded(margin, chunk_cost(self.layout).min(self.margin), self.margin);
    }

    /// Every validator is an entry, so chance cannot have given liars more than a third of them.
    pub fn count_on_whole_set(&mut self) {
        self.entries_bonus =
            (SAFEST - AFTER_LIARS) * f64::from(self.layout.k()) * chunk_cost(self.layout);
    }

    /// Takes the `rate` that the uplink has just carried, unless seeds have gone.
    pub fn note_carried(&mut self, rate: f64) {
        if self.spent == 0.0 {
            self.carried = rate;
        }
    }

    pub fn expect_stalls(&mut self, stall: Duration) {
        self.stall = stall;
    }

    pub fn is_losing(&self) -> bool {
        self.loss >= HEAVY_LOSS
    }

    /// True if pieces now go only from the spare bytes that control has left unused.
    pub fn is_spent(&self) -> bool {
        self.spent >= self.allowance
    }

    /// There is bad news already, so no more than the margin is risked.
    pub fn beware(&mut self) {
        self.before_news = 0.0;
    }

    /// The least rate at which to try the uplink. A slower proposer would hold up every receiver.
    /// Liars can talk it down, so it is never less than would meet the deadline.
    pub fn least_rate(&self) -> f64 {
        let in_time =
            self.layout.block_bytes() as f64 / millis(self.tuning.longest_ms).as_secs_f64();
        let slowest = in_time.max(self.allowance / WINDOW.as_secs_f64());
        let affordable = self.margin / millis(self.tuning.monitor_ms).as_secs_f64();
        let unknown = self.pace.max(self.layout.block_bytes() as f64 / USUAL_BLOCK_S);
        let receivers = self.slow_downlink.map_or(unknown, |slow| slow.min(self.pace));
        (self.tuning.least_pace * receivers).min(affordable).max(slowest)
    }

    /// Each window of time brings a new margin, since the cap lasts for only one.
    fn growth(&self, now: Time) -> f64 {
        1.0 + (now - self.started_at).div_duration_f64(WINDOW)
    }

    /// When to ask again, unless the next piece may go now. What entries lose by themselves counts
    /// against their own limits, and does not slow the seeds of the others. Receivers `need` so many chunks.
    pub fn ready_at(&mut self, now: Time, need: u32, fates: impl FnOnce() -> Fates) -> Time {
        if now >= self.review_at {
            self.review_at = now + STEP;
            self.review(now, need, &fates());
        }
        self.paced_at().min(self.review_at)
    }

    fn review(&mut self, now: Time, need: u32, fates: &Fates) {
        let (cost, age) = (chunk_cost(self.layout), now - self.started_at);
        self.window.on_delivered(fates.delivered_until);
        self.loss = loss_share(fates.arrived, fates.lost);
        let health = (1.0 - self.loss / HEAVY_LOSS).max(0.0);
        let at_once = self.margin.max(self.before_news);
        let acknowledged = fates.arrived * cost;
        let freed = self.tuning.ack_gain * acknowledged + fates.lost_by_entries * cost;
        let earned = self.margin * self.growth(now) + freed + (at_once - self.margin) * health;
        let limit = self.renew(now, earned, fates);
        let room = match self.available {
            Some(available) if age < WINDOW => {
                cost * self.window.room(need.into(), (available - self.spent) / cost, fates)
            }
            _ => f64::INFINITY,
        };

        // Bursts would overflow the router, and leave the link idle in between.
        let free = limit - self.spent;
        let free = if self.is_losing() { free.min(room) } else { free }.max(cost);
        let taken = acknowledged / age.max(STEP).as_secs_f64();
        let pace = self.slow_downlink.map_or(self.pace.max(taken), |_| self.pace);
        let per_s = (1.0 / ROUND_TRIP.as_secs_f64()).max(MAX_LEAD * pace / at_once);
        let steady = health * (CARRIED_GAIN * self.carried).min(self.tuning.loaded_lead * pace);
        self.bucket.correct_rate(now, steady.max(per_s * free));

        let presumed = health * self.carried * age.min(ROUND_TRIP).as_secs_f64();
        let limit = limit + (presumed - freed).max(0.0);
        self.limit = limit.min(self.spent + room);
        self.awaits_news = self.is_losing() || self.renewal.is_some() || self.limit < limit;
    }

    /// Adds the renewed margins to what is `earned`. A lost margin is renewed once the uplink has carried a packet after the last seed.
    /// A renewed margin is small, so seeds free it as soon as they have passed the uplink.
    fn renew(&mut self, now: Time, earned: f64, fates: &Fates) -> f64 {
        let passed = self.window.passed();
        let limit = self.renewal.map_or(earned, |renewal| {
            let unacknowledged = self.window.arriving(fates) - fates.arrived;
            let freed = unacknowledged.min(f64::from(passed - renewal.passed));
            earned + renewal.added + freed * chunk_cost(self.layout)
        });
        if !self.is_losing() || limit > self.spent || self.window.exposed(fates) > 0.0 {
            return limit;
        }
        let margin = RENEWED * self.renewal.map_or(self.margin, |renewal| renewal.margin);
        self.renewal =
            Some(Renewal { at: now, margin, added: self.spent + margin - earned, passed });
        self.spent + margin
    }

    /// When a lost margin was last renewed.
    pub fn renewed_at(&self) -> Option<Time> {
        self.renewal.map(|renewal| renewal.at)
    }

    /// True if the limit is reached, and news of any delivery would raise it.
    pub fn waits_for_news(&self) -> bool {
        self.awaits_news && self.spent >= self.limit
    }

    /// Brings the next review forward to when a local network has answered, and gives its time.
    pub fn hasten_review(&mut self, now: Time) -> Time {
        self.review_at = self.review_at.min(now + LOCAL_STEP);
        self.review_at
    }

    /// When the next piece may go, by the last review.
    pub fn paced_at(&self) -> Time {
        if self.spent < self.limit { self.bucket.free_at() } else { Time::NEVER }
    }

    /// A piece leaves, and is due at its entry at the given time.
    pub fn spend(&mut self, now: Time, id: PieceId, due_at: Time) {
        let bytes = piece_bytes(self.layout, id);
        self.spent += bytes as f64;
        if matches!(id, PieceId::Chunk(_)) {
            self.window.on_chunk(due_at);
        }
        self.bucket.spend(now.before(self.stall), bytes);
    }

    /// How many chunks the allowance has beyond k for each of two entries.
    pub fn spare(&self) -> f64 {
        self.allowance / chunk_cost(self.layout) - f64::from(self.layout.n())
    }

    /// True if a third of the entries can waste so much that the [nearest](Self::tiered_limit) may have all that is needed.
    pub fn is_ample(&self) -> bool {
        self.entries_bonus > 0.0 && self.wastable() > ENOUGH * f64::from(self.layout.k())
    }

    /// How many chunks the allowance has beyond the need.
    fn wastable(&self) -> f64 {
        self.allowance / chunk_cost(self.layout) - f64::from(self.layout.k())
    }

    /// The [`entry_limit`](Self::entry_limit) where a lane's `nearest` entries have a higher one than the rest. The rest can just
    /// carry the block if a third lie, and the nearest share what that third may waste beside.
    pub fn tiered_limit(
        &self,
        now: Time,
        share: f64,
        [nearest, entries]: [usize; 2],
        is_near: bool,
    ) -> f64 {
        let (nearest, entries) = (nearest as f64, entries.max(1) as f64);
        let far = SAFEST * f64::from(self.layout.k()) / entries;
        let near = (self.wastable() - (entries / ONE_LIAR_IN - nearest).max(0.0) * far) / nearest;
        share * self.growth(now) * if is_near { near } else { far }
    }

    /// True if the [limits](Self::tiered_limit) of so many nearest entries in each lane add up to k chunks.
    pub fn can_carry_block(&self, [nearest, entries]: [usize; 2]) -> bool {
        let each = self.tiered_limit(self.started_at, 1.0, [nearest, entries], true);
        each * nearest as f64 >= self.layout.k().into()
    }

    /// How many chunks may be at risk at one of so many `entries`, in a lane with this `share`.
    pub fn entry_limit(&self, now: Time, share: f64, entries: usize) -> f64 {
        let part = (ONE_LIAR_IN * share / entries.max(1) as f64).min(1.0);
        // A small block has a large margin, but has only n chunks for liars to take.
        let most = f64::from(self.layout.n()) / ONE_LIAR_IN;
        let [margin, bonus] =
            [self.margin, self.entries_bonus].map(|it| it / chunk_cost(self.layout));
        part * (margin.min(most) + bonus).min(MOST_WASTED * f64::from(self.layout.k()))
            * self.growth(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: f64 = 1e5;

    fn network(slow_downlink: Option<f64>) -> CostModel {
        CostModel {
            tuning: Default::default(),
            max_uplink: PACE,
            doublings: 0,
            mean_uplink: PACE,
            pace: PACE,
            max_pace: PACE,
            is_lopsided: false,
            slow_downlink,
        }
    }

    fn budget(slow_downlink: Option<f64>) -> Budget {
        let network = network(slow_downlink);
        Budget::new(Time::ZERO, Layout::of(4_000_000).unwrap(), true, &network, Tuning::default())
    }

    #[test]
    fn a_block_opens_fast_enough_for_usual_receivers_while_their_downlinks_are_not_known() {
        let least = Tuning::default().least_pace * (4e6 / USUAL_BLOCK_S);
        assert_eq!(budget(None).least_rate(), least);
        assert!(budget(Some(PACE)).least_rate() < least);
    }

    #[test]
    fn seeds_that_are_acknowledged_at_once_are_not_held_to_a_far_round_trip() {
        let (mut budget, mut now, mut sent) = (budget(None), Time::ZERO, 0);
        while sent < budget.layout.k() {
            now = now.max(budget.ready_at(now, budget.layout.k(), || Fates {
                arrived: sent.into(),
                ..Fates::default()
            }));
            budget.spend(now, PieceId::Chunk(0), now);
            sent += 1;
        }
        assert!(now < Time::ZERO + ROUND_TRIP / 2);
    }

    /// Sends what may go for so long, and gives the number of chunks. `fates` is told the time and all the chunks so far.
    fn send_for(
        budget: &mut Budget,
        now: &mut Time,
        span: Duration,
        fates: impl Fn(Time, f64) -> Fates,
    ) -> f64 {
        let sent = |budget: &Budget| {
            (budget.spent / piece_bytes(budget.layout, PieceId::Chunk(0)) as f64).round()
        };
        let (end, before) = (*now + span, sent(budget));
        while *now < end {
            let fates = fates(*now, sent(budget));
            match budget.ready_at(*now, budget.layout.k(), || fates) {
                at if at > *now => *now = at,
                _ => budget.spend(*now, PieceId::Chunk(0), *now),
            }
        }
        sent(budget) - before
    }

    /// A short block on an uplink that has just carried others.
    fn loaded_budget() -> Budget {
        let mut budget = budget(Some(PACE));
        (budget.pace, budget.before_news) = (2e7, 4e6);
        budget.note_carried(1e7);
        budget
    }

    #[test]
    fn an_uplink_that_has_just_carried_blocks_sends_a_quota_before_any_seed_is_acknowledged() {
        let sent_in_a_round_trip = |carried| {
            let (mut budget, mut now) = (loaded_budget(), Time::ZERO);
            budget.note_carried(carried);
            let near = |now: Time, _| Fates {
                delivered_until: now.before(ROUND_TRIP / 4),
                ..Fates::default()
            };
            send_for(&mut budget, &mut now, ROUND_TRIP, near) / f64::from(budget.layout.k())
        };
        assert!(sent_in_a_round_trip(0.0) < 1.0 && sent_in_a_round_trip(1e7) > 1.3);
    }

    #[test]
    fn no_outage_spends_what_is_needed_to_finish_however_long_it_lasts() {
        let (mut budget, mut now) = (loaded_budget(), Time::ZERO + STEP);
        let first = send_for(&mut budget, &mut now, ROUND_TRIP, |_, _| Fates::default());
        let given_up = |_, lost| Fates { lost, ..Fates::default() };
        let later = send_for(&mut budget, &mut now, WINDOW / 2, given_up);
        let k = f64::from(budget.layout.k());
        assert!(first > 0.8 * k && later == 0.0, "{first} and {later} chunks");
        assert!(budget.allowance - budget.spent > k * chunk_cost(budget.layout));
    }

    #[test]
    fn a_block_finishes_within_its_allowance_soon_after_an_outage() {
        let (mut budget, mut now) = (loaded_budget(), Time::ZERO + STEP);
        let lost = send_for(&mut budget, &mut now, ROUND_TRIP, |_, _| Fates::default());
        let mended = |now: Time, sent: f64| Fates {
            arrived: sent - lost,
            lost,
            delivered_until: now,
            ..Fates::default()
        };
        let mut arrived = 0.0;
        while arrived < budget.layout.k().into() {
            assert!(!budget.is_spent() && now < Time::ZERO + 3 * ROUND_TRIP, "{arrived} chunks");
            arrived += send_for(&mut budget, &mut now, STEP, mended);
        }
    }

    #[test]
    fn a_block_whose_uplink_keeps_losing_its_seeds_slows_down_and_does_not_stop() {
        // Where the losses are known only after a round trip, all that was presumed has gone by then.
        for (is_presumed, news_after, most_margins) in
            [(false, Duration::ZERO, 1.2), (true, Duration::ZERO, 1.2), (true, ROUND_TRIP, 2.7)]
        {
            let (mut budget, mut now) = (budget(Some(PACE)), Time::ZERO + STEP);
            budget.pace = 2e7;
            if is_presumed {
                budget.beware();
                budget.note_carried(1e7);
            }
            // No proofs are sent here.
            let margin = budget.margin / piece_bytes(budget.layout, PieceId::Chunk(0)) as f64;
            let lossy = |now: Time, sent| Fates {
                lost: if now < Time::ZERO + news_after { 0.0 } else { sent },
                delivered_until: now,
                ..Fates::default()
            };
            let first = send_for(&mut budget, &mut now, 3 * ROUND_TRIP, lossy);
            assert!(first > margin && first < most_margins * margin, "{first} chunks, of {margin}");
            let growth = (margin * ROUND_TRIP.div_duration_f64(WINDOW)).ceil();
            let second = send_for(&mut budget, &mut now, ROUND_TRIP, lossy);
            assert!(second > 0.0 && second <= growth, "{second} chunks, of {growth}");
        }
    }

    #[test]
    fn no_third_of_a_whole_set_can_waste_what_is_needed_to_finish() {
        for bytes in [1000, 50_000, 100_000, 300_000, 1_000_000, 16_000_000] {
            let (layout, network) = (Layout::of(bytes).unwrap(), network(None));
            let mut budget = Budget::new(Time::ZERO, layout, true, &network, Tuning::default());
            budget.count_on_whole_set();
            let limit = |nth| match budget.is_ample() {
                true => budget.tiered_limit(Time::ZERO, 1.0, [6, 30], nth < 6),
                false => budget.entry_limit(Time::ZERO, 1.0, 30),
            };
            let [wasted, honest] = [0..10, 10..30].map(|some| some.map(limit).sum::<f64>());
            assert!(wasted < budget.wastable() + 0.01, "{bytes}");
            assert!(honest > f64::from(layout.k()) - 0.01, "{bytes}");
        }
    }

    #[test]
    fn one_entry_of_ten_can_carry_a_lane_only_of_a_small_block() {
        let can_carry = [100_000, 1_000_000].map(|bytes| {
            let layout = Layout::of(bytes).unwrap();
            let budget = Budget::new(Time::ZERO, layout, true, &network(None), Tuning::default());
            budget.can_carry_block([1, 10])
        });
        assert_eq!(can_carry, [true, false]);
    }

    #[test]
    fn what_unconfirmed_items_have_cost_is_not_put_at_risk_again() {
        let at_risk = |spent: f64, confirmed_bytes| {
            let mut budget = budget(None);
            budget.after_items(budget.allowance - spent, confirmed_bytes);
            budget.entry_limit(Time::ZERO, 1.0, 1) * chunk_cost(budget.layout)
        };
        assert!((at_risk(0.0, 0.0) - at_risk(1.4e6, 0.0)) > 5e5);
        assert_eq!(at_risk(1.4e6, 1e6), at_risk(0.0, 0.0));
    }
}
