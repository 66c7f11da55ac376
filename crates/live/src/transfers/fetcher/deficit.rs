//! Repair of a block that comes by [quotas](crate::transfers::quota): the receiver asks for exactly its deficit.
//!
//! Each lane owes its share of the quota. A lane that falls quiet is *written off*, and one that is slow counts only for
//! what it will bring in time. If the rest leave the block short of k, providers that have delivered are asked
//! for the difference. So a dead, slow or lying provider costs one short round trip, and no chunk comes twice.
//!
//! The nearest provider is asked for all of it. But it may be short for the same reason, so in a short block the others
//! are asked for an equal part each, which they have from the margin of the seeds. In a long block there is time to
//! be exact, and what is asked of one lane is called off at another.
//!
//! A queue is not a fault. No lane is quiet while earlier blocks fill the link.

use std::time::Duration;

use tracing::debug;

use super::lanes::{LaneMonitor, View};
use crate::cx::Cx;
use crate::signal::{Service, Signal};
use crate::transfers::quota::Tuning;
use crate::transfers::verified::Verified;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{Incident, PeerId, Time, scaled, seconds};

/// A request has so many chunks more than the deficit, since providers round their shares differently.
const SPARE_CHUNKS: u32 = 2;
/// Lanes may be quiet for one part in so many of the time that the block takes on the slowest links.
const QUIET_PART: u32 = 5;
/// A lane shows its rate once it has flowed for this share of that time.
const RATE_SHARE: f64 = 0.6;
/// A lane is done when it owes at most one part in so many. Nodes disagree by about that much on its share.
const DONE_PART: u32 = 16;
/// A provider withholds if it has sent no piece of any block for this long, while other lanes made a whole one.
const SILENCE: Duration = Duration::from_millis(300);
/// Where more than this share of packets is lost, both copies of a header sometimes are.
const LOSSY: f64 = 0.01;
/// The other lanes soon make up for one mute lane in so many. So few may also be late by chance.
const MUTE_PART: usize = 4;
/// So many lanes show that a block is being relayed. One alone may be this node's own, which has a hop less.
const WITNESS_LANES: usize = 2;

/// What each lane still owes of one block.
pub(super) struct Deficit {
    tuning: Tuning,
    /// The chunks that all lanes together send unasked.
    quota: f64,
    lanes: Vec<Account>,
    started_at: Time,
    /// When the block's header came, or earlier blocks last filled the link.
    unblocked_at: Time,
    /// Since when the block has flowed with no earlier one in its way, and when half of it was in.
    flowing_since: Option<Time>,
    half_at: Option<Time>,
    has_told_proposer: bool,
    /// When it may ask again, since the last request has had its time.
    ask_at: Time,
    /// How much longer than usual live blocks take. The lanes' queues then differ by a part of that.
    lag: Duration,
}

#[derive(Clone, Copy, Default)]
struct Account {
    received: u32,
    /// How many of those had come when the block began to flow freely.
    earlier: u32,
    /// The chunks that were asked for beyond its quota, less those that were called off.
    extra: i32,
    /// When it last brought a chunk, or could first answer a request for more.
    due_at: Time,
    /// When its first chunk came after the block began to flow freely.
    flowing_since: Option<Time>,
    is_written_off: bool,
}

impl Deficit {
    pub fn new(now: Time, quota: f64, received: impl Iterator<Item = u32>, tuning: Tuning) -> Self {
        let lanes = Vec::from_iter(received.map(|received| Account {
            received,
            earlier: received,
            ..Account::default()
        }));
        Self {
            tuning,
            quota,
            lanes,
            started_at: now,
            unblocked_at: now,
            flowing_since: None,
            half_at: None,
            has_told_proposer: false,
            ask_at: now,
            lag: Duration::ZERO,
        }
    }

    pub fn set_lag(&mut self, lag: Duration) {
        self.lag = lag;
    }

    pub fn lag(&self) -> Duration {
        self.lag
    }

    pub fn on_chunk(&mut self, now: Time, lane: usize) {
        self.flowing_since.get_or_insert(now);
        let account = &mut self.lanes[lane];
        account.received += 1;
        account.flowing_since.get_or_insert(now);
        account.due_at = account.due_at.max(now);
    }

    /// The chunks that a lane with this share of the block is to send, and those of them that have not come.
    pub fn owed(&self, lane: usize, share: f64) -> (u32, u32) {
        let Account { received, extra, .. } = self.lanes[lane];
        let owed = ((self.quota * share).ceil() as u32).saturating_add_signed(extra);
        (owed, owed.saturating_sub(received))
    }

    /// Earlier blocks fill the link, so no lane is late.
    pub fn on_queued(&mut self, now: Time) {
        self.unblocked_at = now;
        self.flowing_since = self.flowing_since.and(Some(now));
        self.half_at = self.half_at.and(Some(now));
        for account in &mut self.lanes {
            (account.earlier, account.flowing_since) = (account.received, None);
        }
    }

    /// True once the block has had the link for long enough to show which lanes are slow.
    pub fn shows_rates(&self, now: Time) -> bool {
        now - self.unblocked_at >= millis(self.tuning.rate_span_ms) + 2 * self.lag
    }

    /// True once half of the block is in, so that the lanes which have delivered can bring the rest.
    pub fn can_repair(&self) -> bool {
        self.half_at.is_some()
    }

    /// True unless a request for the deficit is quicker than a substitute.
    pub fn needs_substitutes(&self) -> bool {
        !self.can_repair() || self.are_many(self.lanes.iter().filter(|it| it.received == 0).count())
    }

    /// True if the other lanes cannot soon make up for so many `lanes`.
    fn are_many(&self, lanes: usize) -> bool {
        lanes > (self.lanes.len() / MUTE_PART).max(1)
    }

    /// Blames the providers that have sent nothing for long, while other lanes have brought most of their quotas.
    /// A few are left until the block is in, but a node with many would finish no block.
    pub fn blame_mute(&self, cx: &mut Cx, monitor: &LaneMonitor, view: &View) {
        let (now, lanes) = (cx.now, 0..self.lanes.len());
        let patience = SILENCE + self.lag;
        let delivered = lanes.clone().filter(|&it| self.has_delivered(it, view));
        // In a backlog a block is queued again and again. That does not excuse one who sends nothing of any block.
        let since = if self.lag.is_zero() { self.unblocked_at } else { self.started_at };
        if now - since <= patience || delivered.count() < WITNESS_LANES {
            return;
        }
        let due = lanes.filter(|&it| now - monitor.answer_due_at(it, view) > patience);
        let mute = due.filter_map(|lane| {
            let provider = monitor.provider(lane).filter(|&it| self.is_mute(now, lane, it, view));
            provider.filter(|&it| !view.peers.scores.is_avoided(now, it))
        });
        if self.are_many(mute.clone().count()) {
            mute.for_each(|peer| cx.raise(Signal::Service(peer, Service::Withheld)));
        }
    }

    fn has_delivered(&self, lane: usize, view: &View) -> bool {
        let (owed, left) = self.owed(lane, view.share(lane));
        2 * left < owed
    }

    /// True if a lane's provider answers, but has sent nothing of this block, and lately nothing of any.
    /// If no seeds came to this node's lane, the proposer may have sent none, and nobody is mute.
    fn is_mute(&self, now: Time, lane: usize, provider: PeerId, view: &View) -> bool {
        self.lanes[lane].received == 0
            && view.overlay.contacts().my_lane().is_some_and(|it| self.lanes[it].received > 0)
            && view.peers.links.answers(provider)
            && view.capacity.useful_at(provider).is_none_or(|at| now - at > SILENCE)
    }

    /// Asks providers that have delivered for what the lanes will leave lacking.
    pub fn tick(&mut self, cx: &mut Cx, monitor: &LaneMonitor, held: &Verified, view: &View) {
        let (now, layout) = (cx.now, held.layout());
        if 2 * held.count() < layout.k() {
            return;
        }
        let deficit = layout.k().saturating_sub(held.count());
        let takes =
            layout.block_bytes() as f64 / view.overlay.contacts().cost().likely_pace().max(1.0);
        let most = if self.are_most_done(view) {
            millis(self.tuning.ending_quiet_ms)
        } else {
            Duration::MAX
        };
        let quiet = millis(self.tuning.quiet_ms)
            .max(((seconds(takes) + self.lag) / QUIET_PART).min(most))
            + view.capacity.downlink_delay();
        let is_long = seconds(takes) + self.lag >= millis(self.tuning.rate_span_ms)
            && self
                .flowing_since
                .is_some_and(|it| now - it >= millis(self.tuning.rate_span_ms) + self.lag);
        for (lane, account) in self.lanes.iter_mut().enumerate() {
            account.due_at =
                account.due_at.max(monitor.answer_due_at(lane, view).before(quiet / 2));
        }
        let mut expected = self.expected(now, deficit, (quiet, is_long), view);
        let Some(lacking @ 1..) = deficit.checked_sub(expected.iter().sum()) else { return };
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + quiet / 2;
        let providers = self.providers(monitor, view);
        let hedge = if is_long || view.overlay.contacts().is_behind() {
            0
        } else {
            lacking / providers.len().max(1) as u32 + SPARE_CHUNKS
        };
        let mut unasked = lacking + SPARE_CHUNKS;
        for &(lane, peer, rtt) in &providers {
            let (owed, left) = self.owed(lane, view.share(lane));
            let account = &mut self.lanes[lane];
            let all = monitor.epoch().lanes().chunks(lane, layout).len();
            let room = all.saturating_sub(owed.max(account.received));
            let count = unasked.max(hedge).min(room);
            // A provider that has rounded its share down never sends the last chunks that it seems to owe.
            let is_done = left <= SPARE_CHUNKS.max(owed / DONE_PART);
            if count > 0 && (!is_long || is_done || expected[lane] >= left) {
                debug!(block = ?monitor.block, lane, ?peer, count, "a deficit is asked for");
                cx.count(Incident::AskedForMore);
                cx.send(peer, Message::Extra(monitor.block, count as i16));
                // A lane that has brought more than its share is taken to have had a larger one.
                account.extra += (count + account.received.saturating_sub(owed)) as i32;
                account.due_at = now + rtt;
                expected[lane] += count;
                unasked = unasked.saturating_sub(count);
            }
        }
        if is_long {
            self.call_off(cx, lacking.saturating_sub(unasked), &expected, monitor, view);
        } else if let Some(proposer) = monitor.proposer()
            && self.lag.is_zero()
            && !std::mem::replace(&mut self.has_told_proposer, true)
        {
            cx.send(proposer, Message::More(monitor.block));
        }
    }

    /// In a backlog, calls off all that the lanes owe beyond the deficit, from those that owe most. A margin
    /// saves no time there, and every later block waits for it.
    pub fn trim(&mut self, cx: &mut Cx, monitor: &LaneMonitor, held: &Verified, view: &View) {
        let deficit = held.layout().k().saturating_sub(held.count());
        if self.lag.is_zero() || deficit > held.count() {
            return;
        }
        let left = |lane| self.owed(lane, view.share(lane)).1;
        let lanes = (0..self.lanes.len()).filter(|&it| !self.lanes[it].is_written_off);
        let provided = lanes.filter_map(|lane| Some((left(lane), lane, monitor.provider(lane)?)));
        // Each provider may have rounded its share down, and a long block can afford not to wait for that.
        let spare =
            SPARE_CHUNKS + (SPARE_CHUNKS * self.lanes.len() as u32).min(held.layout().k() / 100);
        let coming: u32 = provided.clone().map(|(left, ..)| left).sum();
        if let Some((left, lane, peer)) = provided.max()
            && let count = coming.saturating_sub(deficit + spare).min(left)
            && count > 2 * SPARE_CHUNKS
        {
            cx.send(peer, Message::Extra(monitor.block, -(count as i16)));
            self.lanes[lane].extra -= count as i32;
        }
    }

    /// Takes so many `chunks` from the quotas of the lanes that owe more than is `expected` of them.
    fn call_off(
        &mut self,
        cx: &mut Cx,
        mut chunks: u32,
        expected: &[u32],
        monitor: &LaneMonitor,
        view: &View,
    ) {
        for (lane, &expected) in expected.iter().enumerate() {
            let count = self.owed(lane, view.share(lane)).1.saturating_sub(expected).min(chunks);
            if let Some(peer) = monitor.provider(lane).filter(|_| count > 0) {
                cx.send(peer, Message::Extra(monitor.block, -(count as i16)));
                self.lanes[lane].extra -= count as i32;
                chunks -= count;
            }
        }
    }

    /// How many more chunks each lane will bring. In a long block, that is by about the time that the `deficit` takes
    /// at the present rate. In a short one whose other lanes are done, it is within the time that a lane may be quiet.
    fn expected(
        &mut self,
        now: Time,
        deficit: u32,
        (quiet, is_long): (Duration, bool),
        view: &View,
    ) -> Vec<u32> {
        let half_at = *self.half_at.get_or_insert(now);
        let span = now - self.flowing_since.unwrap_or(now);
        let gained: u32 = self.lanes.iter().map(|it| it.received - it.earlier).sum();
        let is_ending = (is_long || self.lag.is_zero()) && self.are_most_done(view);
        // The last lanes must not set the pace by which they are judged.
        let rest = if is_ending { 0.0 } else { f64::from(deficit) / f64::from(gained.max(1)) };
        let ahead = rest + quiet.div_duration_f64(span);
        let lanes = (0..self.lanes.len()).map(|lane| {
            let (_, left) = self.owed(lane, view.share(lane));
            let account = &mut self.lanes[lane];
            account.is_written_off = now - account.due_at.max(half_at) > quiet;
            let brought = f64::from(account.received - account.earlier);
            let flowed = account.flowing_since.map_or(Duration::ZERO, |it| now - it);
            match account.is_written_off {
                true => 0,
                false if is_long => {
                    left.min(((brought * ahead) as u32).saturating_add_signed(account.extra.max(0)))
                }
                false if is_ending && account.extra <= 0 && flowed > scaled(quiet, RATE_SHARE) => {
                    left.min((brought * quiet.div_duration_f64(flowed)) as u32)
                }
                false => left,
            }
        });
        lanes.collect()
    }

    /// True if most lanes have brought nearly all that they owe. The downlink then has room, and they have chunks to spare.
    pub fn are_most_done(&self, view: &View) -> bool {
        let owed = (0..self.lanes.len()).map(|lane| self.owed(lane, view.share(lane)));
        2 * owed.filter(|&(owed, left)| left <= owed / DONE_PART).count() > self.lanes.len()
    }

    /// The lanes that may be asked for more, each with its source and the round trip. Those that are furthest on
    /// come first, and among them the nearest.
    fn providers(&self, monitor: &LaneMonitor, view: &View) -> Vec<(usize, PeerId, Duration)> {
        let delivering = (0..self.lanes.len()).filter(|&lane| self.lanes[lane].received > 0);
        let mut providers = Vec::from_iter(delivering.filter_map(|lane| {
            let peer = monitor.provider(lane).filter(|&it| view.peers.links.answers(it))?;
            Some((lane, peer, view.answer_time(peer)))
        }));
        providers.sort_by_key(|&(lane, _, rtt)| {
            let (owed, left) = self.owed(lane, view.share(lane));
            (4 * left / owed.max(1), self.lanes[lane].extra > 0 && left > SPARE_CHUNKS, rtt)
        });
        providers
    }

    /// Once the block is in: a provider that has delivered is credited, and one that sent nothing is left.
    pub fn finish(&self, cx: &mut Cx, monitor: &LaneMonitor, view: &View) {
        for (lane, account) in self.lanes.iter().enumerate() {
            let Some(peer) = monitor.provider(lane) else { continue };
            if self.has_delivered(lane, view) {
                cx.raise(Signal::Service(peer, Service::Delivered));
            } else if account.is_written_off && self.is_mute(cx.now, lane, peer, view) {
                // Its pieces may have come without their header or their proofs. One false charge of
                // withholding makes this node seed a quarter more of its own blocks for a minute.
                let is_excused =
                    view.capacity.usual_loss() > LOSSY && view.capacity.is_in_debt(peer);
                let service = if is_excused { Service::Late } else { Service::Withheld };
                cx.raise(Signal::Service(peer, service));
            }
        }
    }
}

#[cfg(test)]
mod tests;
