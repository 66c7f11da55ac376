//! Where the missing chunks of one block come from.
//!
//! Every missing chunk has a source and a deadline. For a live block the sources begin as the
//! subscriptions, and the deadline is the pace of the other lanes ([`lanes`]). Where those send only
//! a quota, the providers are asked for the [`deficit`]. If the whole block
//! stalls, or is old, chunks are [asked for by name](requests) from peers that claim them: only the deficit,
//! each chunk of one holder, a short window at a time. So exactly k chunks anywhere are enough.
//! A slow holder takes up no window, and once the window has no better use others are asked beside it.
//! A block that is overdue and still starved has a [`rescue`], which waits for nobody.
//! One that fills the estimate of the downlink, and would be late all the same, has a [`bypass`].
//! On a slow link that is its only way to the proposer: see [`sparing`].

mod bypass;
mod deficit;
mod lanes;
mod requests;
mod rescue;
mod sounding;
mod sparing;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tracing::debug;

use self::bypass::Bypass;
use self::deficit::Deficit;
use self::lanes::LaneMonitor;
pub(crate) use self::lanes::Tuning;
use self::rescue::Rescue;
use self::sparing::Sparing;
pub(crate) use self::sparing::is_slow_for;
use super::env::Env;
use super::quota;
use super::verified::Verified;
use crate::cx::Cx;
use crate::explain::Step;
use crate::holders::HolderLookup;
use crate::label::Label;
use crate::overlay::Overlay;
use crate::signal::{Goal, Seek, Service, Signal};
use crate::tunable::millis;
use crate::wire::Message;
use crate::{BlockId, Incident, IndexSet, PeerId, Time};

/// A live block has stalled if [`Tuning::stall_ms`] brings less than one part in this many of it.
const STALL_PART: u32 = 16;
/// With so few lanes, half of a block or all comes by a node's own, which cannot move. Only asking by name
/// gets round a liar there, so the time of a stall counts from the last gain, and not from the last check.
const FEW_LANES: usize = 2;
/// The least that is asked of a holder at once. It makes the request a small part of the cost.
const MIN_BATCH: u32 = 16;
/// Other holders of a past block have this long to link and answer, before its proposer is asked.
const PROPOSER_WAIT: Duration = Duration::from_secs(1);

/// What fetches may ask for by name. Each takes its part, and leaves the rest to the next.
pub(super) struct Window<'a> {
    /// How much may be on its way.
    pub bytes: usize,
    /// Whether a live block goes first at every holder, which excuses it for a while.
    pub is_yielding: bool,
    /// Whether chunks that a slow holder owes may be asked for again. Otherwise there is a better use
    /// for the window.
    pub may_hedge: bool,
    /// The holders that are slow with some block. They are asked for no more until they have sent it.
    pub slow: &'a IndexSet,
    /// The bytes that may be asked for at this tick. Each request takes from it, and it may end in debt.
    pub tokens: f64,
}

/// Chunks that were asked of one holder, and have not come.
struct Request {
    chunks: IndexSet,
    asked_at: Time,
    /// When the holder is late if it has not sent all, and when it last sent any.
    late_at: Time,
    heard_at: Time,
    /// Whether the holder had not failed lately, and has not been slow. Nothing waits for any other.
    is_trusted: bool,
}

pub(super) struct Fetcher {
    tuning: Tuning,
    label: Label,
    goal: Goal,
    /// Present while the subscriptions are the sources.
    lanes: Option<LaneMonitor>,
    /// Present if they send only a quota.
    quota: Option<Deficit>,
    /// When the next check for a stall is due, and the count of chunks at the last.
    check_at: Time,
    checked_count: u32,
    /// One for each link at most.
    requests: BTreeMap<PeerId, Request>,
    /// The holders that have taken back a part of their claim.
    retracted: IndexSet,
    /// Requests begin at this index, so that nodes with one holder get different chunks to trade.
    first_index: u32,
    /// Present while the block is overdue.
    rescue: Option<Rescue>,
    /// Present while it is overdue, or would be but for its lanes.
    bypass: Option<Bypass>,
    sparing: Sparing,
    /// When others have had their time to answer.
    others_heard_at: Time,
    /// True if the last tick gave the downlink to other blocks.
    is_paused: bool,
    /// When it began, or last asked for chunks by name.
    requested_at: Time,
}

impl Fetcher {
    /// A fetcher that asks for chunks by name.
    pub fn by_name(cx: &mut Cx, label: impl Into<Label>, goal: Goal, tuning: Tuning) -> Self {
        let label = label.into();
        let layout = label.commitment().layout();
        Self {
            tuning,
            label,
            goal,
            lanes: None,
            quota: None,
            check_at: cx.now + millis(tuning.first_stall_ms),
            checked_count: 0,
            requests: BTreeMap::new(),
            retracted: IndexSet::EMPTY,
            first_index: cx.rng.random_range(0..layout.groups() / 2) * layout.group_size(),
            rescue: None,
            bypass: None,
            sparing: Sparing::default(),
            others_heard_at: cx.now + PROPOSER_WAIT,
            is_paused: false,
            requested_at: cx.now,
        }
    }

    /// A fetcher that waits for the subscriptions.
    pub fn live(cx: &mut Cx, label: impl Into<Label>, overlay: &Overlay, tuning: Tuning) -> Self {
        let label = label.into();
        let lanes = Some(LaneMonitor::new(cx.now, label.clone(), overlay, tuning));
        Self { lanes, others_heard_at: cx.now, ..Self::by_name(cx, label, Goal::Block, tuning) }
    }

    fn id(&self) -> BlockId {
        self.label.id()
    }

    pub fn goal(&self) -> &Goal {
        &self.goal
    }

    pub fn go_for_block(&mut self) {
        self.goal = Goal::Block;
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn follows_lanes(&self) -> bool {
        self.lanes.is_some()
    }

    pub fn set_overdue(&mut self, now: Time, is_overdue: bool, held: &Verified) {
        if is_overdue != self.is_overdue() {
            self.rescue = is_overdue.then(|| Rescue::new(now, held));
        }
    }

    /// Says whether a client has waited too long, whether or not the lanes are the sources.
    pub fn set_awaited(&mut self, cx: &mut Cx, is_awaited: bool, held: &Verified) {
        if is_awaited != self.bypass.is_some() {
            self.end_draw(cx);
            self.bypass = is_awaited.then(|| Bypass::new(cx.now, held));
        }
    }

    pub fn is_overdue(&self) -> bool {
        self.rescue.is_some()
    }

    pub fn has_backstop(&self) -> bool {
        self.rescue.as_ref().is_some_and(|rescue| !rescue.is_giving_way())
    }

    fn is_rescued(&self) -> bool {
        self.has_backstop() && self.rescue.as_ref().is_some_and(Rescue::has_begun)
    }

    pub fn give_way(&mut self, now: Time, is_asked_to: bool) {
        self.rescue.iter_mut().for_each(|rescue| rescue.give_way(now, is_asked_to));
    }

    /// Says how many chunks the lanes send unasked, unless they go on until Stop.
    pub fn set_quota(&mut self, since: Time, quota: Option<(f64, quota::Tuning)>, held: &Verified) {
        self.quota = quota.zip(self.lanes.as_ref()).map(|((chunks, tuning), monitor)| {
            let lanes = monitor.epoch().lanes();
            let received =
                |lane| lanes.chunks(lane, held.layout()).intersection(held.chunks()).len();
            Deficit::new(since, chunks, (0..lanes.count()).map(received), tuning)
        });
    }

    pub fn has_quota(&self) -> bool {
        self.quota.is_some()
    }

    /// The members that are to send their lanes' quotas in the place of providers that cannot. Late in a block it is
    /// quicker to ask for the deficit.
    pub fn find_substitutes(&mut self, cx: &mut Cx, env: &Env) -> Vec<PeerId> {
        let bytes = self.label.commitment().layout().block_bytes();
        let lanes = self
            .lanes
            .as_mut()
            .filter(|_| self.quota.as_ref().is_some_and(Deficit::needs_substitutes));
        lanes.map_or(Vec::new(), |lanes| lanes.substitute(cx, bytes, &view_for(lanes, env)))
    }

    /// Asks for what the quotas will leave lacking, unless the block `is_queued` behind earlier ones.
    pub fn ask_for_deficit(
        &mut self,
        cx: &mut Cx,
        (is_queued, lag): (bool, Duration),
        held: &Verified,
        env: &Env,
    ) {
        let Some((deficit, lanes)) = self.quota.as_mut().zip(self.lanes.as_mut()) else { return };
        let view = view_for(lanes, env);
        deficit.set_lag(lag);
        // Lanes that are done show that the queue has reached this block.
        match is_queued && !deficit.are_most_done(&view) {
            true => deficit.on_queued(cx.now),
            false => deficit.tick(cx, lanes, held, &view),
        }
        deficit.blame_mute(cx, lanes, &view);
        deficit.trim(cx, lanes, held, &view);
        lanes.follow_quota(cx.now, deficit, &view);
    }

    pub fn overdue_since(&self) -> Option<Time> {
        self.rescue.as_ref().map(|rescue| rescue.since)
    }

    /// Whether it is overdue, and hardly gains.
    pub fn is_starved(&self) -> bool {
        self.rescue.as_ref().is_some_and(Rescue::is_starved)
    }

    /// The holders that owe chunks, and how many of those are expected. A rescue expects few of a mere claim.
    pub fn expected(&self) -> impl Iterator<Item = (PeerId, u32)> {
        let rescue = self.rescue.as_ref().filter(|rescue| rescue.has_begun());
        let most = move |peer| rescue.map_or(u32::MAX, |rescue| 1 + rescue.credit(peer));
        self.requests().map(move |(peer, owed)| (peer, owed.min(most(peer))))
    }

    /// The peers that send chunks of an overdue block unasked, as its proposer may, and how many are expected.
    pub fn volunteers(&self) -> impl Iterator<Item = (PeerId, u32)> {
        let credits = self.rescue.iter().flat_map(Rescue::credits);
        credits.filter(|(peer, credit)| *credit > 0 && !self.requests.contains_key(peer))
    }

    /// How many more chunks are needed.
    pub fn deficit(&self, held: &Verified) -> u32 {
        match &self.goal {
            Goal::Block => held.layout().k().saturating_sub(held.count()),
            Goal::Chunks(chunks) => chunks.difference(held.chunks()).len(),
        }
    }

    /// The holders that owe chunks, and how many each.
    pub fn requests(&self) -> impl Iterator<Item = (PeerId, u32)> {
        self.requests.iter().map(|(&peer, request)| (peer, request.chunks.len()))
    }

    /// Whether this holder has been asked for chunks that are not `held`.
    pub fn is_owed(&self, peer: PeerId, held: &Verified) -> bool {
        self.requests.get(&peer).is_some_and(|request| !request.chunks.is_subset(held.chunks()))
    }

    /// The members that were asked for a lane and are not its provider, and the share of the downlink for each.
    pub fn lane_shares(&self, now: Time, env: &Env) -> impl Iterator<Item = (PeerId, f64)> {
        self.lanes.iter().flat_map(move |lanes| lanes.shares(now, env.overlays.of(lanes.epoch())))
    }

    /// The holders that owe chunks, and that nothing waits for.
    pub fn slow_holders(&self) -> impl Iterator<Item = PeerId> {
        self.requests.iter().filter(|(_, request)| !request.is_trusted).map(|(&peer, _)| peer)
    }

    /// Every peer that has been told to send.
    pub fn sources(&self) -> impl Iterator<Item = PeerId> {
        let lanes = self.lanes.iter().flat_map(LaneMonitor::sources);
        lanes
            .chain(self.requests.keys().copied())
            .chain(self.bypass.iter().flat_map(Bypass::source))
    }

    /// A member has relayed a piece of its own lane.
    pub fn on_relayed(&mut self, cx: &mut Cx, peer: PeerId, lane: usize) {
        if let Some(lanes) = &mut self.lanes {
            lanes.on_relayed(cx, peer, lane);
        }
    }

    /// A new chunk has come, which belongs to `lane` if the block is live.
    pub fn on_chunk(&mut self, now: Time, peer: PeerId, lane: Option<usize>) {
        if let Some((lanes, lane)) = self.lanes.as_mut().zip(lane) {
            lanes.on_chunk(peer, lane);
            self.quota.iter_mut().for_each(|deficit| deficit.on_chunk(now, lane));
        } else if let Some(request) = self.requests.get_mut(&peer) {
            request.heard_at = now;
        }
        self.rescue.iter_mut().for_each(|rescue| rescue.on_chunk(peer));
        self.bypass.iter_mut().for_each(|bypass| bypass.on_chunk(now, peer));
        self.sparing.on_chunk(peer);
    }

    /// A chunk has crossed the link, whether or not it is new or can be checked yet.
    pub fn on_arrival(&mut self, now: Time, peer: PeerId) {
        self.bypass.iter_mut().for_each(|bypass| bypass.on_arrival(now, peer));
    }

    pub fn on_holding(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        theirs: &IndexSet,
        held: &Verified,
        env: &Env,
    ) {
        if let Some(lanes) = &mut self.lanes {
            lanes.on_holding(cx, peer, theirs, held, &view_for(lanes, env));
        } else if let Some(request) = self.requests.get(&peer)
            && !request.chunks.is_subset(theirs)
        {
            // The holder takes its claim back. Others are asked at once, without the timeout.
            self.requests.remove(&peer);
            cx.send(peer, Message::Stop(self.id()));
            // An honest one does so once, when the block leaves its memory and only its disk has it.
            if theirs.len() < held.layout().k() || !self.retracted.insert(peer.0) {
                cx.raise(Signal::Service(peer, Service::Late));
            }
        }
    }

    /// A provider that was refused has stopped, and would otherwise be waited for. It is asked for its
    /// lane again. With only one lane, the senders were the entries, and no one of them has enough.
    pub fn on_refusal_ends(&mut self, cx: &mut Cx, peer: PeerId, held: &Verified) {
        let Some(monitor) = &self.lanes else { return };
        let lanes = monitor.epoch().lanes();
        if let Some(lane) = lanes.lane_of(peer).filter(|_| monitor.sources().any(|p| p == peer)) {
            let missing = lanes.chunks(lane, held.layout()).difference(held.chunks());
            cx.send(peer, held.want(self.id(), missing));
        } else if lanes.count() == 1 && self.label.is_block() {
            self.leave_lanes(cx);
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.requests.remove(&peer);
    }

    /// The goal is reached. Notes how the sources did.
    pub fn finish(&self, cx: &mut Cx, held: &Verified, env: &Env) {
        if let Some(lanes) = &self.lanes {
            let view = view_for(lanes, env);
            lanes.finish(cx, &view);
            self.quota.iter().for_each(|deficit| deficit.finish(cx, lanes, &view));
        }
        for (&peer, _) in self.requests.iter().filter(|(_, r)| r.chunks.is_subset(held.chunks())) {
            cx.raise(Signal::Service(peer, Service::Delivered));
        }
    }

    /// Calls off all requests and deadlines, since another block goes first.
    pub fn pause(&mut self, cx: &mut Cx) {
        self.is_paused = true;
        self.check_at = self.check_at.max(cx.now + self.stall_time());
        if let Some(lanes) = &mut self.lanes {
            lanes.reset();
        }
        self.end_draw(cx);
        for peer in std::mem::take(&mut self.requests).into_keys() {
            cx.send(peer, Message::Stop(self.id()));
        }
    }

    /// From now on chunks are asked for by name. What the subscriptions still bring is taken too.
    pub fn leave_lanes(&mut self, cx: &mut Cx) {
        if self.lanes.take().is_some() {
            debug!(block = ?self.id(), "a live block is now fetched by name");
            cx.count(Incident::Repair);
            cx.note(self.id(), Step::ByName);
        }
    }

    /// Checks the deadlines, and asks for more. The `window` is lowered by what is on its way.
    pub fn tick(&mut self, cx: &mut Cx, held: &Verified, window: &mut Window, env: &Env) {
        self.is_paused = false;
        let is_sought = self.may_ask_by_name(held, env);
        if self.follows_lanes()
            && is_sought
            && self.has_stalled(cx.now.before(cx.repair.patience()), held)
        {
            self.leave_lanes(cx);
        } else if !self.follows_lanes() && !is_sought {
            return;
        }
        self.keep_proposer(cx, env);
        self.tend_sparing(cx, held, env);
        self.tend_bypass(cx, held, window, env);
        if let Some(lanes) = &mut self.lanes {
            return lanes.tick(cx, held, &view_for(lanes, env));
        }
        let is_asking = !self.requests.is_empty();
        // A fetch that waits for the budget is not starved by its holders.
        let room = Window { bytes: if self.may_request(cx) { window.bytes } else { 0 }, ..*window };
        let room = if is_asking { &*window } else { &room };
        self.rescue.iter_mut().for_each(|it| it.review(cx.now, held, room, is_asking));
        self.check_deadlines(cx, held, window, env);
        let lookup = env.holders.get(self.id().root);
        let is_short = match lookup {
            Some(lookup) if self.is_rescued() => {
                self.ask_side_by_side(cx, lookup, held, window, env);
                self.is_starved()
            }
            _ => lookup.is_none_or(|lookup| self.ask(cx, lookup, held, window, env)),
        };
        let is_urgent = self.goal == Goal::Block && self.label.is_block();
        let whole = lookup.into_iter().flat_map(HolderLookup::whole_holders);
        let whole = whole.filter(|peer| !window.slow.contains(peer.0));
        let sought = env.holders.worth_finding(held.layout(), self.tuning.holders as usize);
        let is_short = is_short || (is_urgent && whole.count() < sought);
        cx.raise(Signal::Seek(self.id(), Seek { is_urgent, is_short }));
    }

    /// Once a blob's block is signed, the block's own chunks make up for what the lanes do not bring. Items of which the
    /// lanes have brought under half may have been given to one validator alone, which all would then ask.
    fn may_ask_by_name(&self, held: &Verified, env: &Env) -> bool {
        let has_one_lane = || env.peers.members.current_epoch().lanes().count() == 1;
        self.label.is_block()
            || (env.catalog.awaits_block(self.id())
                && (self.label.is_slice()
                    || 2 * held.count() >= held.layout().k()
                    || has_one_lane()))
    }

    /// Under load, requests by name add to the queues that make a block slow. So it stays on its lanes for longer.
    fn stall_time(&self) -> Duration {
        let loaded = |it: &Deficit| millis(self.tuning.loaded_stall_ms) + it.lag();
        self.quota.as_ref().map_or(millis(self.tuning.stall_ms), loaded)
    }

    /// Has the next tick check for a stall.
    pub fn check_for_stall(&mut self, now: Time) {
        self.check_at = self.check_at.min(now);
    }

    /// Whether the subscriptions have nearly stopped bringing chunks.
    fn has_stalled(&mut self, now: Time, held: &Verified) -> bool {
        let least = held.layout().k() / STALL_PART;
        if self.deficit(held) <= least && self.are_lanes_too_few(held) {
            return true;
        }
        let lanes = self.lanes.as_ref().map_or(0, |lanes| lanes.epoch().lanes().count());
        if lanes <= FEW_LANES && held.count() - self.checked_count >= least.max(1) {
            self.checked_count = held.count();
            self.check_at = self.check_at.max(now + millis(self.tuning.stall_ms));
        }
        if now < self.check_at {
            return false;
        }
        self.check_at = now + self.stall_time();
        let gained = held.count() - std::mem::replace(&mut self.checked_count, held.count());
        gained < least
    }

    /// Whether the lanes that have brought anything have under k chunks between them.
    fn are_lanes_too_few(&self, held: &Verified) -> bool {
        let Some(lanes) = self.lanes.as_ref().map(|it| it.epoch().lanes()) else { return false };
        let all = (0..lanes.count()).map(|lane| lanes.chunks(lane, held.layout()));
        let flowing = all.filter(|chunks| chunks.first_common(held.chunks()).is_some());
        held.count() > 0 && flowing.map(|chunks| chunks.len()).sum::<u32>() < held.layout().k()
    }

    pub fn check_invariants(&self, env: &Env) {
        assert!(self.requests.keys().all(|&peer| env.peers.links.get(peer).is_some()));
        assert!(self.lanes.is_none() || self.requests.is_empty());
    }
}

fn view_for<'a>(monitor: &LaneMonitor, env: &Env<'a>) -> lanes::View<'a> {
    let overlay = env.overlays.of(monitor.epoch());
    // Items wait behind blocks, and little is sent of a block that has a recipe.
    let recipe = env.catalog.recipe_of(monitor.block);
    let is_paced = !monitor.is_items && recipe.is_none_or(|recipe| recipe.id() == monitor.block);
    let pace = overlay.contacts().cost().pace.min(env.peers.capacity.downlink());
    lanes::View {
        overlay,
        pace: if is_paced { pace } else { 0.0 },
        peers: env.peers.for_overlay(),
        capacity: &env.peers.capacity,
        is_downlink_full: env.peers.capacity.is_downlink_full(),
    }
}

fn peer_is_proposer(peer: PeerId, label: &Label, env: &Env) -> bool {
    label.proposer().is_some_and(|key| env.peers.members.key_of(peer) == Some(key))
}

#[cfg(test)]
mod tests;
