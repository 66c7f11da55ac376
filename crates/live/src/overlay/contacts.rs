//! The members of each lane that this node relies on, in one epoch.
//!
//! A *contact* is a peer that the epoch's seed or this node picked. Providers, entries and monitors
//! are contacts, so a peer gains none of those roles by dialling in. In a small network everybody
//! is a contact.
//!
//! Most contacts are picked for being near or idle, which an attacker can arrange to seem. The
//! proposer's *random sample* is drawn by lot instead, so attackers have only their share of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::View;
use super::cost::{CostModel, Tuning, quantile};
use super::need::Need;
use crate::cx::Cx;
use crate::links::Links;
use crate::network::Seat;
use crate::signal::Signal;
use crate::wire::Load;
use crate::{Epoch, PeerId, Time, bounded};

/// The one-way delay assumed for another region until a link to it has been measured.
const UNKNOWN_REGION_MS: f64 = 60.0;
/// Members whose distances differ by about this much are equally good to pick.
const SAME_DISTANCE_MS: f64 = 10.0;

/// A lane is believed to have between these shares of the median lane's uplink. Honest lanes differ
/// by less even in a storm, and its two or three contacts may all be liars.
const MIN_LANE: f64 = 0.25;
const MAX_LANE: f64 = 1.6;

/// The chance that housekeeping replaces the oldest of a lane's sample: once in about two minutes.
/// Attackers never restart, so in the end they would have every seat that only failure frees.
const RENEWAL_CHANCE: f64 = 1.0 / 500.0;

/// Up to so many lanes, a node tries so many more contacts in each at once, which is a region's members of a lane.
const FEW_LANES: usize = 16;
const MAX_TRIALS: usize = 4;
/// With more lanes, it tries none while it has this many links outside its own. Most nodes have about 125.
const MAX_LINKS_FOR_TRIALS: usize = 200;

/// Even the slowest member has room for this many subscribers.
pub(super) const MIN_ROOM: usize = 4;

struct Contact {
    peer: PeerId,
    /// When it is dropped, unless it is used again.
    until: Time,
    /// Until when it is in the sample.
    drawn_until: Time,
}

pub(crate) struct Contacts {
    epoch: Arc<Epoch>,
    me: Option<PeerId>,
    /// Whether this node keeps its uplink for a block of its own, and so carries nothing of its lane.
    pub(super) is_reserved: bool,
    /// True while a large set that started together may still be visiting each other, and measuring its links.
    pub(super) is_crowded: bool,
    /// This node's own backlog.
    pub(super) backlog_ms: u16,
    cost: CostModel,
    by_lane: Vec<Vec<Contact>>,
    /// The last report of each connected member.
    loads: FxHashMap<PeerId, Load>,
    /// The members that are believed beyond the usual cap, with their [deliveries](crate::scores::Scores::deliveries).
    earned: FxHashMap<PeerId, u32>,
    /// Each lane's live uplink.
    uplinks: Vec<f64>,
    /// Each lane's part of the live uplink, which is the part of a block that it should carry.
    shares: Vec<f64>,
    /// The mean one-way delay to each region, over the contacts there.
    region_ms: BTreeMap<usize, f64>,
    flooded_since: Option<Time>,
    /// The lanes whose members say that they are flooded, whatever our own lane sees.
    flooded_lanes: Vec<bool>,
}

/// Questions that other parts ask.
impl Contacts {
    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.epoch
    }

    pub fn cost(&self) -> &CostModel {
        &self.cost
    }

    pub fn lane_count(&self) -> usize {
        self.by_lane.len()
    }

    /// True if there are so many lanes that one more contact in each must be weighed against the number of links.
    pub fn has_many_lanes(&self) -> bool {
        self.lane_count() > FEW_LANES
    }

    pub fn seat(&self, peer: PeerId) -> Option<&Seat> {
        self.epoch.lanes().seat(peer)
    }

    pub fn my_seat(&self) -> Option<&Seat> {
        self.seat(self.me?)
    }

    pub fn my_lane(&self) -> Option<usize> {
        self.my_seat().map(|seat| seat.lane)
    }

    pub fn is_core(&self, peer: PeerId) -> bool {
        self.seat(peer).is_some_and(|seat| seat.core)
    }

    /// Whether the network is so small that everybody links to everybody.
    pub fn is_full_mesh(&self) -> bool {
        self.epoch.roster().validators().len() as f64 <= self.cost.tuning.entries
    }

    /// Whether some validators subscribe to far more providers than they need. Honest members then
    /// all look overloaded, and serve by priority, so providers are chosen by priority too.
    pub fn is_flooded(&self) -> bool {
        self.flooded_since.is_some()
    }

    pub(super) fn flooded_since(&self) -> Option<Time> {
        self.flooded_since
    }

    /// Whether a lane's members serve by priority. Attackers may flood some lanes and not ours.
    pub(super) fn is_lane_flooded(&self, lane: usize) -> bool {
        self.is_flooded() || self.flooded_lanes[lane]
    }

    /// How many subscribers this node can serve side by side. A shortage of CPU does not lower that: the lower claim
    /// sends them away, and those that are not fed meanwhile would ask for the same chunks, at a higher cost.
    pub(super) fn my_room(&self, view: &View) -> usize {
        self.my_lane().map_or(0, |lane| self.room(lane, view.uplink))
    }

    /// The room of a member that `claims` this uplink. Its subscribers may have seen it earn more than this node has.
    fn room(&self, lane: usize, claims: f64) -> usize {
        let fair = self.cost.believed(claims, u32::MAX) / self.cost.mean_uplink / self.share(lane);
        (self.cost.tuning.max_load * fair) as usize + MIN_ROOM
    }

    /// A subscriber's priority at this node. Zero is the highest.
    pub fn priority_of(&self, subscriber: PeerId) -> usize {
        self.me.map_or(0, |me| self.epoch.lanes().priority(subscriber, me))
    }

    /// This node's priority at a provider.
    pub fn priority_at(&self, provider: PeerId) -> usize {
        self.me.map_or(0, |me| self.epoch.lanes().priority(me, provider))
    }

    /// The contacts in a lane, connected or not.
    pub fn of_lane(&self, lane: usize) -> impl Iterator<Item = PeerId> {
        self.by_lane[lane].iter().map(|contact| contact.peer)
    }

    /// The contacts in a lane that only chance has picked, connected or not.
    pub fn sample(&self, now: Time, lane: usize) -> impl Iterator<Item = PeerId> {
        let drawn = self.by_lane[lane].iter().filter(move |contact| now < contact.drawn_until);
        drawn.map(|contact| contact.peer)
    }

    /// The contacts in a lane that answer.
    pub fn live(&self, lane: usize, links: &Links) -> impl Iterator<Item = PeerId> {
        self.of_lane(lane).filter(|&peer| links.is_live(peer))
    }

    /// The contacts in every lane that answer.
    pub fn all_live(&self, links: &Links) -> impl Iterator<Item = PeerId> {
        (0..self.lane_count()).flat_map(|lane| self.live(lane, links))
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.seat(peer).is_some_and(|seat| self.of_lane(seat.lane).any(|other| other == peer))
    }

    /// A member's last report, or an empty one.
    pub(super) fn load_of(&self, peer: PeerId) -> Load {
        self.loads.get(&peer).copied().unwrap_or_default()
    }

    /// True if any connected member reports a backlog.
    pub(super) fn has_any_backlog(&self) -> bool {
        self.loads.values().any(|load| load.backlog_ms > 0)
    }

    /// How many subscribers a member says that it has.
    pub fn subscribers(&self, peer: PeerId) -> u16 {
        self.loads.get(&peer).map_or(0, |load| load.subscribers)
    }

    /// What a member has to offer, in bytes a second, as far as its claim is believed.
    pub fn uplink(&self, peer: PeerId) -> f64 {
        let Some(load) = self.loads.get(&peer) else { return self.cost.mean_uplink };
        self.cost.believed(claimed_uplink(load), self.earned.get(&peer).copied().unwrap_or(0))
    }

    /// The part of a block that a lane should carry.
    pub fn share(&self, lane: usize) -> f64 {
        self.shares[lane]
    }

    /// About how many members of a lane are alive.
    pub fn live_members(&self, lane: usize) -> f64 {
        (self.uplinks[lane] / self.cost.mean_uplink)
            .min(self.epoch.lanes().members(lane).len() as f64)
    }

    /// The distance to a member: measured, or else that of its region.
    pub fn one_way_ms(&self, peer: PeerId, links: &Links) -> f64 {
        if let Some(rtt) = links.rtt(peer) {
            return rtt.as_secs_f64() * 500.0;
        }
        let region = self.seat(peer).map(|seat| seat.region);
        let is_local = region == self.my_seat().map(|seat| seat.region);
        let measured = region.and_then(|region| self.region_ms.get(&region).copied());
        measured.unwrap_or(if is_local { 0.0 } else { UNKNOWN_REGION_MS })
    }
}

impl Contacts {
    pub(super) fn new(epoch: Arc<Epoch>, tuning: Tuning, view: &View) -> Self {
        let count = epoch.lanes().count();
        let mut contacts = Self {
            cost: CostModel::of(tuning, view.rates, std::iter::empty()),
            by_lane: (0..count).map(|_| Vec::new()).collect(),
            loads: FxHashMap::default(),
            earned: FxHashMap::default(),
            uplinks: vec![0.0; count],
            shares: vec![1.0 / count as f64; count],
            region_ms: BTreeMap::new(),
            flooded_since: None,
            flooded_lanes: vec![false; count],
            epoch,
            me: view.me,
            is_reserved: false,
            is_crowded: false,
            backlog_ms: 0,
        };
        for lane in 0..count {
            let members = contacts.epoch.lanes().members(lane).iter().copied();
            let standing = members.filter(|&peer| contacts.is_standing(peer));
            contacts.by_lane[lane] = standing
                .map(|peer| Contact { peer, until: Time::NEVER, drawn_until: Time::NEVER })
                .collect();
        }
        contacts
    }

    /// Whether the deal itself makes this member a contact.
    fn is_standing(&self, peer: PeerId) -> bool {
        let is_mate = self
            .my_seat()
            .zip(self.seat(peer))
            .is_some_and(|(mine, theirs)| mine.lane == theirs.lane && (mine.core || theirs.core));
        Some(peer) != self.me && (is_mate || self.is_full_mesh())
    }

    pub(super) fn on_load(&mut self, peer: PeerId, load: Load) {
        if self.seat(peer).is_some() {
            self.loads.insert(peer, load);
        }
    }

    /// What a contact says that its downlink carries, in bytes a second.
    pub fn claimed_downlink(&self, peer: PeerId) -> Option<f64> {
        let claim = self.loads.get(&peer).map(|load| f64::from(load.downlink_kb_per_s) * 1e3);
        claim.filter(|&rate| rate > 0.0)
    }

    /// True if this node tells its contacts that it is [behind](Load::is_behind).
    pub fn is_behind(&self) -> bool {
        Load { backlog_ms: self.backlog_ms, ..Load::default() }.is_behind()
    }

    pub fn claims_to_be_behind(&self, peer: PeerId) -> bool {
        self.loads.get(&peer).is_some_and(Load::is_behind)
    }

    /// True if a contact says that live blocks are queued for it.
    pub fn claims_backlog(&self, peer: PeerId) -> bool {
        self.loads.get(&peer).is_some_and(|load| load.backlog_ms > 0)
    }

    pub(super) fn on_link_down(&mut self, peer: PeerId) {
        self.loads.remove(&peer);
    }

    /// Makes a member a contact, or keeps it as one, and links to it.
    pub(super) fn keep(&mut self, cx: &mut Cx, peer: PeerId, view: &View) {
        self.keep_for(cx, peer, view.links.linger(), None, view);
    }

    /// Keeps a member that may become a provider. Where fewer are tried at once, each is let go sooner.
    pub(super) fn keep_on_trial(&mut self, cx: &mut Cx, peer: PeerId, view: &View) {
        let linger = view.links.linger() * self.trials() as u32 / MAX_TRIALS as u32;
        self.keep_for(cx, peer, linger, None, view);
    }

    /// How many more members of a lane are tried at once for an overloaded provider. The lanes and their members
    /// both grow with the set, and so leave ever fewer links for that.
    pub(super) fn trials(&self) -> usize {
        (MAX_TRIALS * FEW_LANES.pow(2)).div_ceil(self.lane_count().pow(2)).min(MAX_TRIALS)
    }

    /// False if this node has too many links to try one more member in each of many lanes.
    pub(super) fn has_room_for_trials(&self, view: &View) -> bool {
        let mates = self.my_lane().map_or(0, |lane| self.by_lane[lane].len());
        !self.has_many_lanes() || view.links.linked().len() < mates + MAX_LINKS_FOR_TRIALS
    }

    /// How many of the first members in this node's order of a flooded lane are kept. Until links have been
    /// measured, slow members have too many subscribers, which looks like a flood.
    pub(super) fn flood_contacts(&self) -> usize {
        if self.is_crowded && self.has_many_lanes() {
            1
        } else {
            self.cost.tuning.flood_contacts as usize
        }
    }

    fn keep_for(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        linger: Duration,
        need: Option<Need>,
        view: &View,
    ) {
        let lane = self.seat(peer).expect("only members are contacts").lane;
        let until = cx.now + linger;
        match self.by_lane[lane].iter_mut().find(|contact| contact.peer == peer) {
            Some(contact) => contact.until = contact.until.max(until),
            None => self.by_lane[lane].push(Contact { peer, until, drawn_until: Time::ZERO }),
        }
        let need = || need.unwrap_or_else(|| Need::in_lane(lane, self, view.links));
        let dials = view.can_dial(cx.now, &self.epoch, peer) && need().pass(cx, peer, view.links);
        let signal = if dials { Signal::Connect } else { Signal::Keep };
        cx.raise(signal(peer, linger));
    }

    /// Whether a member could serve as a contact now, or is being dialled.
    fn is_usable(&self, now: Time, peer: PeerId, view: &View) -> bool {
        let links = view.links;
        let is_coming = links.is_dialling(peer) && !links.seems_down(peer);
        let is_ready = links.is_live(peer) && self.uplink(peer) > 0.0;
        is_coming || (is_ready && !view.scores.is_avoided(now, peer))
    }

    /// Picks one more member, unless the lane has `enough` usable contacts.
    pub(super) fn widen(&mut self, cx: &mut Cx, lane: usize, enough: usize, view: &View) {
        if let Some(peer) = self.one_more(cx, lane, enough, view) {
            self.keep(cx, peer, view);
        }
    }

    fn one_more(&self, cx: &mut Cx, lane: usize, enough: usize, view: &View) -> Option<PeerId> {
        let usable = self.of_lane(lane).filter(|&peer| self.is_usable(cx.now, peer, view)).count();
        (usable < enough).then(|| self.stranger(cx, lane, view)).flatten()
    }

    /// Picks one more member on trial, beyond the standing sample, whose members are mostly too far to be providers.
    pub(super) fn widen_beyond_sample(
        &mut self,
        cx: &mut Cx,
        lane: usize,
        enough: usize,
        view: &View,
    ) {
        let sample = self.working_sample(cx.now, lane, view).count();
        let standing =
            if self.is_full_mesh() { 0 } else { self.cost.tuning.standing_sample as usize };
        if let Some(peer) = self.one_more(cx, lane, enough + sample.min(standing), view) {
            self.keep_on_trial(cx, peer, view);
        }
    }

    /// Keeps as contacts the first `count` members in this node's order of a lane, but for those that
    /// have failed.
    pub(super) fn keep_first(&mut self, cx: &mut Cx, lane: usize, count: usize, view: &View) {
        let now = cx.now;
        let mut first = self.me.map_or(Vec::new(), |me| self.epoch.lanes().order(me, lane));
        first.retain(|&peer| {
            self.is_usable(now, peer, view)
                || (view.can_dial(now, &self.epoch, peer) && !has_failed(now, peer, view))
        });
        for peer in first.into_iter().take(count) {
            self.keep(cx, peer, view);
        }
    }

    /// The members of a lane's sample that are linked or being dialled, and have not failed.
    fn working_sample(&self, now: Time, lane: usize, view: &View) -> impl Iterator<Item = PeerId> {
        self.sample(now, lane).filter(move |&peer| {
            (view.links.is_live(peer) || view.links.is_dialling(peer))
                && !has_failed(now, peer, view)
        })
    }

    /// Keeps the newest `size` members of a lane's sample. It draws one more if there are too few, and
    /// now and then in any case.
    ///
    /// A draw takes one of the `dials` that could go out now, even if the member is linked. Otherwise,
    /// while dials are scarce, only those who had dialled in could be drawn.
    pub(super) fn draw(
        &mut self,
        cx: &mut Cx,
        lane: usize,
        size: usize,
        dials: &mut usize,
        view: &View,
    ) {
        let now = cx.now;
        let mut sample: Vec<_> = self.working_sample(now, lane, view).collect();
        let has_place = self.sample(now, lane).count() < size;
        let need = if has_place { Need::Essential } else { Need::in_lane(lane, self, view.links) };
        let may_draw = *dials > 0 && need.is_affordable(cx);
        if may_draw && (sample.len() < size || cx.rng.random_bool(RENEWAL_CHANCE)) {
            let eligible = self.epoch.lanes().members(lane).iter().copied().filter(|&peer| {
                self.is_core(peer)
                    && !sample.contains(&peer)
                    && (view.links.is_live(peer) || view.can_dial(now, &self.epoch, peer))
                    && !has_failed(now, peer, view)
            });
            if let Some(peer) = eligible.choose(&mut cx.rng) {
                // It moves to the end if it was a contact, so the sample stays in the order of the draw.
                self.by_lane[lane].retain(|contact| contact.peer != peer);
                sample.push(peer);
                *dials -= 1;
            }
        }
        for &peer in &sample[sample.len().saturating_sub(size)..] {
            self.keep_for(cx, peer, view.links.linger(), Some(need), view);
            let contact = self.by_lane[lane].iter_mut().find(|contact| contact.peer == peer);
            let contact = contact.expect("it has just been kept");
            contact.drawn_until = contact.until;
        }
    }

    /// A member of the lane that could become a live contact now. Those that have not failed come
    /// first, and among them the near ones, with some chance; in a flood, by priority. The core has
    /// no preference, or the uplinks of all other members would go unused.
    pub(super) fn stranger(&self, cx: &mut Cx, lane: usize, view: &View) -> Option<PeerId> {
        let now = cx.now;
        let members = self.epoch.lanes().members(lane).iter().copied();
        let may_dial = Need::in_lane(lane, self, view.links).is_affordable(cx);
        let strangers = members.filter(|&peer| {
            (may_dial && view.can_dial(now, &self.epoch, peer))
                || (view.links.is_live(peer) && !self.contains(peer))
        });
        let ranked = strangers.map(|peer| {
            let has_failed = has_failed(now, peer, view);
            if self.is_lane_flooded(lane) {
                return (has_failed, self.priority_at(peer) as f64, peer);
            }
            let draw = (-cx.rng.random::<f64>().ln()).ln() * SAME_DISTANCE_MS;
            (has_failed, self.one_way_ms(peer, view.links) + draw, peer)
        });
        ranked.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., peer)| peer)
    }

    /// Drops the contacts that are unused or gone, and brings shares and distances up to date.
    pub(super) fn survey(&mut self, now: Time, view: &View) {
        let links = view.links;
        for contacts in &mut self.by_lane {
            contacts.retain(|&Contact { peer, until, .. }| {
                let is_there = links.get(peer).is_some() || links.is_dialling(peer);
                until == Time::NEVER || (now < until && is_there)
            });
        }
        let lanes = 0..self.lane_count();
        let loads = self
            .all_live(links)
            .filter_map(|peer| Some((*self.loads.get(&peer)?, view.scores.deliveries(peer))));
        self.cost = CostModel::of(self.cost.tuning, view.rates, loads);
        let capped = self.loads.iter().filter(|(_, it)| claimed_uplink(it) > self.cost.max_uplink);
        self.earned = capped.map(|(&peer, _)| (peer, view.scores.deliveries(peer))).collect();
        self.uplinks = self.lane_uplinks(links);
        let alive = lanes.filter(|&lane| self.live(lane, links).next().is_some());
        let useful: Vec<_> = (0..self.lane_count()).map(|lane| self.useful(lane, links)).collect();
        let total: f64 = alive.map(|lane| useful[lane]).sum();
        self.shares = useful.iter().map(|uplink| uplink / total.max(*uplink)).collect();

        let mut sums: BTreeMap<usize, (f64, f64)> = BTreeMap::new();
        for peer in self.all_live(links) {
            if let Some((seat, rtt)) = self.seat(peer).zip(links.rtt(peer)) {
                let (total_ms, count) = sums.entry(seat.region).or_default();
                *total_ms += rtt.as_secs_f64() * 500.0;
                *count += 1.0;
            }
        }
        self.region_ms.extend(sums.into_iter().map(|(region, (sum, count))| (region, sum / count)));
    }

    /// The part of a lane's uplink that wins it a share. Where lanes are small, a few liars can claim most
    /// of the block for theirs, and leave that to its one or two honest members. So there, what a lane has
    /// beyond the need of the slowest receivers counts for nothing.
    fn useful(&self, lane: usize, links: &Links) -> f64 {
        if !self.is_full_mesh() {
            return self.uplinks[lane];
        }
        let carries = |&peer: &PeerId| links.answers(peer) && self.uplink(peer) > 0.0;
        let others = self.live(lane, links).filter(carries).count();
        let members =
            (others + usize::from(self.my_lane() == Some(lane) && !self.is_reserved)).max(1);
        self.uplinks[lane].min(members as f64 * self.cost.tuning.ample_uplink * self.cost.pace)
    }

    /// Judges whether the network is flooded. Most of our lane may be liars, so it is enough that this
    /// node itself has far too many `subscribers`. Another lane is flooded if half of its contacts say so,
    /// or if this node has far too many `takers`: those who ask it by name ask everybody.
    pub(super) fn judge_flood(
        &mut self,
        now: Time,
        subscribers: usize,
        takers: usize,
        view: &View,
    ) {
        let flooded = self.cost.tuning.flooded;
        let is_swamped = |subscribers: usize, room| {
            subscribers > room && subscribers as f64 > flooded * self.lane_count() as f64
        };
        let is_flooded = is_swamped(subscribers, self.my_room(view))
            || self.subscriptions_for_each(view.links) > flooded;
        let lanes = (0..self.lane_count()).map(|lane| {
            let heard = self
                .of_lane(lane)
                .filter(|&peer| self.is_usable(now, peer, view) && self.loads.contains_key(&peer));
            let votes = heard.map(|peer| {
                is_swamped(
                    self.subscribers(peer).into(),
                    self.room(lane, claimed_uplink(&self.load_of(peer))),
                )
            });
            let (ayes, all) =
                votes.fold((0, 0), |(ayes, all), aye| (ayes + usize::from(aye), all + 1));
            is_swamped(takers, self.my_room(view)) || (ayes > 0 && 2 * ayes >= all)
        });
        self.flooded_lanes = lanes.collect();
        self.flooded_since = is_flooded.then(|| self.flooded_since.unwrap_or(now));
    }

    /// About how many subscriptions our lane has for each validator, by the median of its claims.
    fn subscriptions_for_each(&self, links: &Links) -> f64 {
        let Some(lane) = self.my_lane() else { return 0.0 };
        let mut claims: Vec<_> =
            self.live(lane, links).map(|mate| f64::from(self.subscribers(mate))).collect();
        if claims.is_empty() {
            return 0.0;
        }
        let alive = (claims.len() + 1) as f64 / (self.by_lane[lane].len() + 1) as f64;
        alive * quantile(&mut claims, 0.5) / self.lane_count() as f64
    }

    /// For each lane, the median of its contacts' claims, so that one liar among three moves nothing.
    fn lane_uplinks(&self, links: &Links) -> Vec<f64> {
        let claimed = |lane| {
            let loads = self.live(lane, links).filter_map(|peer| self.loads.get(&peer));
            let mut claims: Vec<_> =
                loads.map(|load| f64::from(load.lane_kb_per_s) * 1e3).collect();
            (!claims.is_empty()).then(|| quantile(&mut claims, 0.5))
        };
        let claims: Vec<_> = (0..self.lane_count()).map(claimed).collect();
        let mut known: Vec<_> = claims.iter().flatten().copied().collect();
        let usual = if known.is_empty() { 0.0 } else { quantile(&mut known, 0.5) }
            .max(self.cost.mean_uplink);
        claims
            .iter()
            .map(|claim| bounded(claim.unwrap_or(usual), MIN_LANE * usual, MAX_LANE * usual))
            .collect()
    }

    pub(super) fn check_invariants(&self) {
        for lane in 0..self.lane_count() {
            let mut peers: Vec<_> = self.of_lane(lane).collect();
            peers.sort_unstable();
            assert!(peers.is_sorted_by(|a, b| a < b), "a contact is listed twice");
            assert!(peers.iter().all(|&peer| self.epoch.lanes().lane_of(peer) == Some(lane)));
            assert!(self.shares[lane] > 0.0 && self.shares[lane] <= 1.0);
        }
    }
}

fn claimed_uplink(load: &Load) -> f64 {
    f64::from(load.uplink_kb_per_s) * 1e3
}

fn has_failed(now: Time, peer: PeerId, view: &View) -> bool {
    view.links.seems_down(peer) || view.scores.is_avoided(now, peer)
}

#[cfg(test)]
mod tests;
