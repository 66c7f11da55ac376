//! Sending trains: padding at a steady rate, for this node's own probe or because a peer asked.
//!
//! What peers ask for is paid from two allowances, the peer's own and one for all peers. Both are
//! counted in seconds of the uplink. There is one train, and one allowance, for each link at most,
//! and one train of this node's own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::burst::BURST_SPAN;
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::{Dropped, PeerId, Time, scaled, seconds};

/// What a packet of a train takes on the wire, about. It fits every path that QUIC runs on.
pub(crate) const PADDED_BYTES: usize = 1200;
/// No train is longer than a block would wait.
pub(super) const LONGEST_TRAIN: Duration = Duration::from_millis(500);
/// A train that is further behind than this, because the host stalled, skips what it missed.
const MAX_LAG: Duration = Duration::from_millis(10);
/// Acknowledgements of this node's own train are asked for this many times, since each has one delay.
const ACKS_PER_TRAIN: u32 = 10;
/// The share of the uplink that peers may ask for in the long run, in all and each.
const ALL_SHARE: f64 = 0.005;
const PEER_SHARE: f64 = ALL_SHARE / 16.0;
/// Both allowances save up for this long. That makes 10 s of the uplink, which is what a slow node
/// needs to serve its fast peers' first probes.
const SAVED_FOR: Duration = Duration::from_secs(2000);
/// Among many peers, which can do without this node's help, their trains take this much of the uplink in any minute.
/// With its own routine train that stays under a hundredth. Trains are exempt while a new network measures its links.
const MINUTE: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
const MINUTE_SHARE: f64 = 0.007;
const FIRST_PROBES: Duration = Duration::from_secs(30);

/// What peers' trains have taken lately.
struct LastMinute {
    counts_from: Time,
    /// Seconds of the uplink, with one entry for each second at most.
    costs: VecDeque<(Time, f64)>,
}

impl LastMinute {
    fn new(now: Time) -> Self {
        Self { counts_from: now + FIRST_PROBES, costs: VecDeque::new() }
    }

    /// Whether the minute has room for a train that takes so many seconds of the uplink.
    fn has_room(&mut self, now: Time, cost_s: f64) -> bool {
        self.costs.retain(|&(at, _)| now - at < MINUTE + 2 * SECOND);
        let spent: f64 = self.costs.iter().map(|&(_, cost_s)| cost_s).sum();
        now < self.counts_from || spent + cost_s <= MINUTE_SHARE * MINUTE.as_secs_f64()
    }

    fn count(&mut self, now: Time, cost_s: f64) {
        match self.costs.back_mut() {
            _ if now < self.counts_from => {}
            Some((at, sum)) if now - *at < SECOND => *sum += cost_s,
            _ => self.costs.push_back((now, cost_s)),
        }
    }
}

struct Train {
    /// It goes to each of these in turn.
    peers: Vec<PeerId>,
    next: usize,
    rate: f64,
    gap: Duration,
    /// When the next packet is due, and when it goes: at random within a gap after that. Otherwise a
    /// full queue could always drop the same peers' packets.
    due_at: Time,
    send_at: Time,
    until: Time,
    /// True if its packets do not wait until they are due.
    is_burst: bool,
    /// How often it asks for acknowledgements, and when it next does.
    ack_gap: Option<Duration>,
    ack_at: Time,
    is_round_urgent: bool,
}

impl Train {
    fn new(peers: Vec<PeerId>, rate: f64, start: Time, span: Duration) -> Self {
        Self {
            peers,
            next: 0,
            rate,
            gap: seconds(PADDED_BYTES as f64 / rate),
            due_at: start,
            send_at: start,
            until: start + span,
            is_burst: span <= BURST_SPAN,
            ack_gap: None,
            ack_at: start,
            is_round_urgent: false,
        }
    }

    /// What is left to send. Packets are whole, so this can be far more than the rate times the span.
    fn bytes(&self) -> f64 {
        let packets = (self.until - self.due_at).as_nanos().div_ceil(self.gap.as_nanos().max(1));
        packets as f64 * PADDED_BYTES as f64
    }

    fn take(&mut self, cx: &mut Cx) -> (PeerId, bool) {
        if self.next == 0
            && let Some(ack_gap) = self.ack_gap
        {
            self.peers.shuffle(&mut cx.rng);
            let is_ending = self.due_at + self.gap * 2 * self.peers.len() as u32 >= self.until;
            self.is_round_urgent = is_ending || self.due_at >= self.ack_at;
            if self.is_round_urgent {
                self.ack_at = self.due_at + ack_gap;
            }
        }
        let peer = self.peers[self.next];
        self.next = (self.next + 1) % self.peers.len();
        self.due_at = self.due_at.max(cx.now.before(MAX_LAG)) + self.gap;
        if !self.is_burst {
            self.send_at = self.due_at + scaled(self.gap, cx.rng.random());
        }
        (peer, self.is_round_urgent)
    }
}

pub(super) struct Trains {
    /// By the peer that asked for it.
    running: BTreeMap<Option<PeerId>, Train>,
    /// In microseconds of the uplink. A peer's allowance outlives its link.
    allowances: BTreeMap<PeerId, Bucket>,
    allowance_of_all: Bucket,
    /// Absent among few peers.
    last_minute: Option<LastMinute>,
}

impl Trains {
    pub fn new() -> Self {
        Self {
            running: BTreeMap::new(),
            allowances: BTreeMap::new(),
            allowance_of_all: Bucket::new(ALL_SHARE * 1e6, SAVED_FOR),
            last_minute: None,
        }
    }

    /// Among many peers it keeps to a budget for each minute, from some time after it first has so many.
    pub fn set_many_peers(&mut self, now: Time, are_many: bool) {
        let minute = self.last_minute.take().unwrap_or_else(|| LastMinute::new(now));
        self.last_minute = are_many.then_some(minute);
    }

    /// Starts this node's own train, which is spread evenly over `peers`. It has the uplink to itself.
    pub fn start_own(&mut self, now: Time, peers: Vec<PeerId>, rate: f64, span: Duration) {
        self.stop();
        let ack_gap = Some(span / ACKS_PER_TRAIN);
        self.running.insert(None, Train { ack_gap, ..Train::new(peers, rate, now, span) });
    }

    /// Starts a train that a peer asked for, if its allowance affords it, at what other trains leave of
    /// the uplink. A peer that has `weight` times the usual share of this node's attention pays that many times less.
    pub fn start_asked(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (rate, wait, span): (f64, Duration, Duration),
        uplink: f64,
        weight: f64,
    ) {
        let others = self.running.iter().filter(|&(&asker, _)| asker != Some(peer));
        let rate = rate.min(uplink - others.map(|(_, train)| train.rate).sum::<f64>());
        if rate < PADDED_BYTES as f64 {
            return cx.count_drop(Dropped::Train);
        }
        let start = cx.now + wait.min(LONGEST_TRAIN);
        let train = Train::new(vec![peer], rate, start, span.min(LONGEST_TRAIN));
        let cost_us = train.bytes() / uplink * 1e6;
        // The buckets are read as if they had been filling since long before this process began.
        let now = cx.now + SAVED_FOR;
        let own = self.allowances.entry(peer);
        let own = own.or_insert_with(|| Bucket::new(PEER_SHARE * 1e6, SAVED_FOR));
        if self.running.contains_key(&None)
            || self.allowance_of_all.free_at() > now
            || self.last_minute.as_mut().is_some_and(|it| !it.has_room(cx.now, cost_us / 1e6))
            || !own.try_spend(now, (cost_us / weight) as usize + 1)
        {
            return cx.count_drop(Dropped::Train);
        }
        self.allowance_of_all.spend(now, cost_us as usize);
        self.last_minute.iter_mut().for_each(|it| it.count(cx.now, cost_us / 1e6));
        self.running.insert(Some(peer), train);
    }

    /// This node's own train, of so many seconds of the uplink, will be sent again. The minute has room for only
    /// one of its own, so the wasted one is paid from the peers' share.
    pub fn on_wasted(&mut self, now: Time, cost_s: f64) {
        self.last_minute.iter_mut().for_each(|it| it.count(now, cost_s));
    }

    pub fn stop(&mut self) {
        self.running.clear();
    }

    /// When the next packet is due.
    pub fn deadline(&self) -> Time {
        self.running.values().map(|train| train.send_at).min().unwrap_or(Time::NEVER)
    }

    /// The peer that is due a packet, and whether it should acknowledge that at once.
    pub fn next(&mut self, cx: &mut Cx) -> Option<(PeerId, bool)> {
        let now = cx.now;
        self.running.retain(|_, train| train.due_at.max(now.before(MAX_LAG)) < train.until);
        if now < self.deadline() {
            return None;
        }
        Some(self.running.values_mut().min_by_key(|train| train.send_at)?.take(cx))
    }
}

#[cfg(test)]
mod tests;
