//! Choosing the lane and the entry for the next burst.
//!
//! Cost decides, and liars can seem cheap. Where everybody is a contact they are a third of the entries
//! at most, so an even spread is safe whatever anybody claims. There first bursts go by lot, and an entry
//! wins more than its even share by having its seeds confirmed, not by what it says.
//!
//! A *short* block has gone before any seed can be confirmed, and has time to go again. So it goes to the entries that
//! pass it on soonest, as far as the [budget](super::budget) lets each have seeds at risk.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::deliveries::one_way;
use super::{ORPHAN_AFTER, Seeder, copy_time};
use crate::links::Link;
use crate::overlay::{Contacts, CostModel};
use crate::peers::Peers;
use crate::tunable::millis;
use crate::{PeerId, Time};

/// An entry that offers no uplink keeps it for a block of its own, and is taken to spare this share of
/// the pace. At a higher price any liar would be preferred to it.
const SPARED_PACE: f64 = 0.5;
/// An entry answers a probe, or reports its first seed, at once, which takes a round trip and this long.
const REPORT_TIME: Duration = Duration::from_millis(8);
/// One entry in so many counts as one of the nearest.
const NEAREST_PART: usize = 5;
/// Lanes that have had their part wait this long for the entries of the others to be ready.
const LANE_PATIENCE: Duration = Duration::from_millis(20);
/// With so many lanes, one that liars fill can claim about half of the block, or more.
const FEW_LANES: RangeInclusive<usize> = 2..=3;
/// A slow proposer sends k chunks in this long.
const SLOW_BLOCK_TIME: Duration = Duration::from_millis(1280);
/// A block that is still being seeded after this long has no time for a far entry.
const PRESSED_AFTER: Duration = Duration::from_millis(1500);
/// Its last seeds are those within one part in so many of the k-th.
const LAST_PART: u32 = 7;
/// Doubt counts for this share then. A near entry soon has many seeds that are only on their way.
const LAST_DOUBT: f64 = 0.125;
/// In a full mesh, an entry that connected during a block or this shortly before has been away, and may not yet
/// reach its lane. Once monitors have spoken for the others, those are preferred.
const JOINING: Duration = Duration::from_secs(1);
/// Where uplink is scarcer than this, near entries have no room for more than their share of those seeds.
const MAX_SCARCITY: f64 = 0.5;

/// How far an entry is relied on. Among those that are ready, the best tier is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Good,
    /// It may be dead, or not yet linked to its lane.
    Doubtful,
    /// It has failed this node lately, or is outside the core and cannot reach all of its lane.
    Poor,
}

/// An entry that can take a burst of a short block.
struct Offer {
    peer: PeerId,
    cost_ms: f64,
    /// How many more chunks it may have at risk.
    room: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Burst {
    pub lane: usize,
    pub entry: PeerId,
    pub chunks_left: u32,
    /// How long its pieces take to the entry.
    pub way: Duration,
}

impl Burst {
    pub fn new(lane: usize, entry: PeerId, chunks_left: u32, peers: &Peers) -> Self {
        let way = peers.links.get(entry).map(one_way).unwrap_or_default();
        Self { lane, entry, chunks_left, way }
    }
}

impl Seeder {
    /// No entry needs more than k chunks.
    fn is_ready(&self, now: Time, peer: PeerId, peers: &Peers) -> bool {
        let ready_at = peers.links.get(peer).and_then(|link| link.ready_at());
        ready_at.is_some_and(|at| at <= now)
            && peers.links.answers(peer)
            && self.is_usable(peer, peers)
            && self.entries.count(peer) < self.layout.k()
    }

    /// The part of the seeds that a lane should get.
    pub(super) fn share(&self, lane: usize, contacts: &Contacts) -> f64 {
        if contacts.is_flooded() { 1.0 / self.lanes.len() as f64 } else { contacts.share(lane) }
    }

    /// The next burst: for the lane that is furthest behind its share and has an entry ready.
    pub(super) fn choose(&self, now: Time, contacts: &Contacts, peers: &Peers) -> Option<Burst> {
        let fed = |lane: usize| {
            f64::from(2 * self.lanes[lane].spent + self.burst_chunks) / self.share(lane, contacts)
        };
        let mut lanes: Vec<_> =
            (0..self.lanes.len()).filter(|&at| !self.lanes[at].is_empty()).collect();
        let left = |lane: usize| {
            let part = (f64::from(self.limit) * self.share(lane, contacts)).ceil() as u32;
            if self.is_by_lane { part.saturating_sub(self.lanes[lane].sent) } else { u32::MAX }
        };
        // A lane takes more than its part only in the place of one that has no entry.
        let is_served = |lane| contacts.live(lane, &peers.links).next().is_some();
        if self.is_by_lane && lanes.iter().any(|&lane| left(lane) > 0 && is_served(lane)) {
            lanes.retain(|&lane| left(lane) > 0 || now - self.last_seed_at >= LANE_PATIENCE);
        }
        lanes.sort_by(|&a, &b| fed(a).total_cmp(&fed(b)));
        let burst = lanes.iter().find_map(|&lane| {
            let entry = self.best_entry(now, lane, contacts, peers)?;
            // A group's burst has room for lost chunks too, and ends with the group.
            let chunks_left = if self.is_by_group { 2 } else { 1 } * self.burst_chunks;
            let chunks_left =
                if left(lane) > 0 { chunks_left.min(left(lane)) } else { chunks_left };
            Some(Burst::new(lane, entry, chunks_left, peers))
        });
        burst.or_else(|| {
            // What is left belongs to dead lanes. Any contact may take it, for the others to fetch.
            let is_dead =
                |&lane: &usize| !contacts.of_lane(lane).any(|peer| self.is_usable(peer, peers));
            if now - self.started_at < ORPHAN_AFTER || !lanes.iter().all(is_dead) {
                return None;
            }
            let ready =
                contacts.all_live(&peers.links).filter(|&peer| self.is_ready(now, peer, peers));
            let entry = ready.min_by_key(|&peer| self.entries.count(peer))?;
            Some(Burst::new(*lanes.first()?, entry, self.layout.group_size(), peers))
        })
    }

    fn best_entry(
        &self,
        now: Time,
        lane: usize,
        contacts: &Contacts,
        peers: &Peers,
    ) -> Option<PeerId> {
        let mut tiers: Vec<_> = (contacts.of_lane(lane))
            .filter(|&peer| self.is_usable(peer, peers) && peers.links.answers(peer))
            .map(|peer| (self.tier(now, peer, contacts, peers), peer))
            .collect();
        let fit = tiers.iter().filter(|&&(tier, _)| tier != Tier::Poor).count();
        let even_limit = self.entry_limit(now, lane, fit, contacts, peers);
        let nearest = self.lanes[lane].nearest.get_or_init(|| self.pick_nearest(&tiers, peers));
        let usual_limit = |peer| match nearest.len() {
            0 => even_limit,
            count => self.budget.tiered_limit(
                now,
                self.share(lane, contacts),
                [count, fit],
                nearest.contains(&peer),
            ),
        };
        let trusted_limit =
            self.tuning.trusted_share * self.share(lane, contacts) * f64::from(self.layout.k());
        let limit = |peer| match self.is_insured && self.earlier.is_good(peer) {
            true => usual_limit(peer).max(trusted_limit),
            false => usual_limit(peer),
        };
        let has_had_news = now - self.started_at >= millis(self.tuning.monitor_ms);
        let is_pair = self.lanes.len() == 1 && tiers.len() <= 2 && has_had_news;
        // Where a limit is less than a burst, chance decides who gets one, and nothing that they claim.
        tiers.sort_by_key(|&(_, peer)| self.lot(peer));
        let step = f64::from(self.burst_chunks) / tiers.len() as f64;
        let open = tiers.iter().copied().zip(0..).filter(|&((_, peer), nth)| {
            self.is_ready(now, peer, peers)
                && (has_had_news || !self.is_mute(now, peer, tiers.len(), peers))
                && self.at_risk(now, peer, lane) + f64::from(nth) * step < limit(peer)
        });
        let open: Vec<_> = open.map(|(entry, _)| entry).collect();
        if open.is_empty() && is_pair {
            return self.either(now, &tiers, peers);
        }
        let best = open.iter().map(|&(tier, _)| tier).min();
        if self.is_short {
            let open = open.iter().filter(|&&(tier, _)| Some(tier) == best);
            let offer = |&(_, peer): &(Tier, PeerId)| Offer {
                peer,
                cost_ms: self.cost_ms(now, peer, lane, contacts, peers),
                room: limit(peer) - self.at_risk(now, peer, lane),
            };
            return self.farthest_needed(open.map(offer).collect(), lane, contacts);
        }
        let by_lot = open.iter().find(|&&(tier, peer)| {
            self.goes_by_lot(peer, lane, contacts)
                && tier != Tier::Poor
                && (Some(tier) == best || !contacts.is_full_mesh())
                && self.entries.count(peer) == 0
                && self.is_drawn(peer, lane, contacts)
        });
        by_lot.map(|&(_, peer)| peer).or_else(|| {
            let cost_ms = |peer| self.cost_ms(now, peer, lane, contacts, peers);
            let costs = open.iter().map(|&(tier, peer)| (tier, cost_ms(peer), peer));
            costs.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., peer)| peer)
        })
    }

    /// The nearest fifth of a lane's `entries` or fewer, if a small block's budget can risk all that is needed on those. No piece
    /// then crosses an ocean and comes back, wherever the proposer is.
    fn pick_nearest(&self, entries: &[(Tier, PeerId)], peers: &Peers) -> Vec<PeerId> {
        let fit = entries.iter().filter(|&&(tier, _)| tier != Tier::Poor);
        let mut nearest = Vec::from_iter(fit.map(|&(_, peer)| peer));
        if nearest.len() < NEAREST_PART || !self.budget.is_ample() {
            return Vec::new();
        }
        nearest.sort_by_key(|&peer| peers.links.rtt(peer).unwrap_or(Duration::MAX));
        let (all, fifth) = (nearest.len(), (nearest.len() + NEAREST_PART / 2) / NEAREST_PART);
        let fewest = (1..fifth).find(|&count| self.budget.can_carry_block([count, all]));
        nearest.truncate(fewest.unwrap_or(fifth));
        nearest
    }

    /// Of the cheapest entries that have room for the rest of a lane's needed seeds, the dearest. The seeds with the
    /// longest way then leave first, as in Jackson's rule for a machine whose jobs have delivery times.
    fn farthest_needed(
        &self,
        mut offers: Vec<Offer>,
        lane: usize,
        contacts: &Contacts,
    ) -> Option<PeerId> {
        offers.sort_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms));
        let mut left =
            f64::from(self.needed) * self.share(lane, contacts) - f64::from(self.lanes[lane].sent);
        let last = offers.iter().find(|offer| {
            left -= offer.room;
            left <= 0.0
        });
        last.or(offers.last()).map(|offer| offer.peer)
    }

    /// How many chunks may be at risk at one of a lane's `fit` entries. In a small network all the liars
    /// may sit in one lane, and claim a large share for it. So no third of all the entries may have more
    /// than the margin, whatever their lanes.
    fn entry_limit(
        &self,
        now: Time,
        lane: usize,
        fit: usize,
        contacts: &Contacts,
        peers: &Peers,
    ) -> f64 {
        if !FEW_LANES.contains(&self.lanes.len()) || !contacts.is_full_mesh() {
            return self.budget.entry_limit(now, self.share(lane, contacts), fit);
        }
        let liars = (contacts.all_live(&peers.links).count() + 1) / 3;
        self.budget.entry_limit(now, 1.0, 3 * liars)
    }

    /// Whether an entry should have reported its first seed by now, as another has. One that lags takes
    /// seeds for a while before it refuses them all. With one lane it may be a third of the entries, and
    /// would use up the margin that is meant for a liar. If it is one of three `entries`, the other two may
    /// need k chunks each, so it gets half of what that leaves, or what a slow proposer would give it.
    /// One that has refused an earlier transfer of the slot gets a single burst.
    fn is_mute(&self, now: Time, peer: PeerId, entries: usize, peers: &Peers) -> bool {
        let due = peers.links.rtt(peer).unwrap_or_default() + REPORT_TIME;
        let is_late = || {
            self.entries.seeds(peer).first().is_some_and(|seed| now - seed.given_at > due)
                && self.entries.peers().any(|other| self.monitors.has_reported(other))
        };
        let part = (now - self.started_at).div_duration_f64(SLOW_BLOCK_TIME);
        let paced = part * f64::from(self.layout.k()) / 3.0;
        let is_ahead = f64::from(self.entries.count(peer)) > paced.max(self.budget.spare() / 2.0);
        let has_had_its_try = self.earlier.has_refused(peer) && self.entries.count(peer) > 0;
        let is_overdue = || (self.is_block && entries == 3 && is_ahead) || is_late();
        !self.monitors.has_reported(peer)
            && (has_had_its_try || (self.lanes.len() == 1 && is_overdue()))
    }

    /// The next of only two entries. Either can keep the other's seeds from being confirmed, so waiting
    /// brings no news. The safest route is then k chunks for each, and first for the one that has done better.
    /// The allowance may not quite do for both, so one that has never reported waits until the other has all.
    fn either(&self, now: Time, pair: &[(Tier, PeerId)], peers: &Peers) -> Option<PeerId> {
        let taken = |peer| self.entries.count(peer) + self.penalty(peer) as u32;
        let short = pair.iter().map(|&(_, peer)| peer).filter(|&it| taken(it) < self.layout.k());
        let has_reported = |peer| self.monitors.has_reported(peer);
        let is_any_heard = short.clone().any(has_reported);
        let open =
            short.filter(|&it| has_reported(it) == is_any_heard && self.is_ready(now, it, peers));
        open.max_by_key(|&peer| self.spread_and_overdue(peer).0)
    }

    /// An order of the entries that changes with each block.
    fn lot(&self, peer: PeerId) -> u64 {
        let root = self.block.root.as_bytes();
        let factor = u64::from_le_bytes(*root.first_chunk().expect("a hash is longer")) | 1;
        factor.wrapping_mul(u64::from(peer.0) + 1)
    }

    /// Whether a lane's next burst goes by lot. Those are its second, fourth and so on, since a slow
    /// first burst would leave downlinks idle. In a small network any later one does, if it is the
    /// entry's first. Not so if the entry keeps its uplink for a block of its own or has lost seeds, or
    /// if the slot's earlier transfers have shown who is good.
    fn goes_by_lot(&self, peer: PeerId, lane: usize, contacts: &Contacts) -> bool {
        let nth = self.lanes[lane].spent / self.burst_chunks;
        if contacts.is_full_mesh() {
            return self.tuning.samples > 0.0
                && nth > 0
                && contacts.uplink(peer) > 0.0
                && self.entries.lost(peer) == 0.0
                && self.earlier.is_empty();
        }
        nth % 2 == 1 && nth / 2 < self.tuning.samples as u32
    }

    /// The delay that one more burst through this entry would add.
    pub(super) fn cost_ms(
        &self,
        now: Time,
        peer: PeerId,
        lane: usize,
        contacts: &Contacts,
        peers: &Peers,
    ) -> f64 {
        let usual = contacts.cost();
        let cost = CostModel {
            pace: peers.capacity.uplink().max(self.least_rate()).min(usual.mean_uplink),
            ..*usual
        };
        let given = f64::from(self.entries.count(peer) + self.burst_chunks);
        let part = (given / f64::from(self.lanes[lane].sent + self.burst_chunks)).min(1.0);
        let copied = part * (contacts.live_members(lane) - 1.0).max(0.0) * contacts.share(lane);
        let claimed = f64::from(contacts.subscribers(peer)) * contacts.share(lane);
        let believed = if contacts.is_flooded() { 0.0 } else { claimed };
        let offered = Some(contacts.uplink(peer)).filter(|&uplink| uplink > 0.0);
        let offered = offered.unwrap_or(SPARED_PACE * usual.pace);
        let load = (believed * cost.mean_uplink / offered.max(1.0)).max(self.tuning.usual_load);
        let uplink = offered.min(self.tuning.max_uplink * cost.mean_uplink);
        let relayed = load * uplink / cost.mean_uplink;
        let each = copy_time(self.layout, &self.epoch, uplink);
        let idle_at = self.entries.fold(
            now,
            peer,
            |sums| &sums.idle_at,
            |at, seed| at.max(seed.given_at) + each,
        );
        let copying = (idle_at - now) + each * self.burst_chunks / 2;

        let (way_ms, copying_ms) =
            (contacts.one_way_ms(peer, &peers.links), copying.as_secs_f64() * 1e3);
        let is_final = self.is_at_last_seeds(now) && usual.scarcity() < MAX_SCARCITY;
        let faults_ms = self.doubt_ms(now, peer, lane, contacts)
            * if is_final { LAST_DOUBT } else { 1.0 }
            + self.tuning.loss_ms * self.entries.loss(peer).powi(2);
        if self.is_short || is_final {
            let queue_ms = usual.queue_ms(contacts.claimed_downlink(peer));
            return self.tuning.detour * way_ms + queue_ms + copying_ms + faults_ms;
        }
        way_ms
            + self.tuning.copy_gain * copying_ms
            + cost.load_ms(relayed + copied, uplink)
            + self.tuning.concentration_ms * part
            + faults_ms
            + if self.is_proven(now, peer, lane) {
                0.0
            } else {
                self.tuning.unproven_ms * (1.0 - usual.scarcity())
            }
            + if self.is_beyond_even(now, peer, lane, contacts, peers) {
                self.tuning.uneven_ms
            } else {
                0.0
            }
    }

    /// True around the k-th seed of a block that is close to its deadline. Every receiver waits for those seeds,
    /// so their paths count for more than the balance of load.
    fn is_at_last_seeds(&self, now: Time) -> bool {
        self.is_block
            && now - self.started_at > PRESSED_AFTER
            && self.placed().abs_diff(self.layout.k()) < self.layout.k() / LAST_PART
    }

    /// Whether an entry of a small network has more at risk than an even spread would have given it.
    /// Where earlier transfers have shown who is good, an even spread would only waste what is known.
    fn is_beyond_even(
        &self,
        now: Time,
        peer: PeerId,
        lane: usize,
        contacts: &Contacts,
        peers: &Peers,
    ) -> bool {
        let entries = || contacts.live(lane, &peers.links).count() as f64;
        contacts.is_full_mesh()
            && self.earlier.is_empty()
            && self.at_risk(now, peer, lane) * entries() > f64::from(self.lanes[lane].spent)
    }

    /// A short block cannot wait for far entries to answer a probe. It doubts only those whose answer is overdue.
    fn tier(&self, now: Time, peer: PeerId, contacts: &Contacts, peers: &Peers) -> Tier {
        let is_overdue = |link: &Link| {
            let waited = link.unacknowledged_since().map_or(Duration::MAX, |since| now - since);
            !self.is_short || link.rtt().is_none_or(|rtt| waited > rtt + REPORT_TIME)
        };
        let is_too_new = self.is_block
            && now - self.started_at > millis(self.tuning.monitor_ms)
            && contacts.is_full_mesh()
            && peers.links.is_newer(peer, self.started_at.before(JOINING));
        if peers.scores.is_avoided(now, peer) || !contacts.is_core(peer) {
            Tier::Poor
        } else if is_too_new
            || peers.links.get(peer).is_some_and(|it| it.unanswered_probes() > 0 && is_overdue(it))
        {
            Tier::Doubtful
        } else {
            Tier::Good
        }
    }
}
