//! Transfers of which less than everything comes unasked.
//!
//! By the time that its Stop arrives, a fast link has taken a round trip's worth too much. That is more than the parity
//! that a recipe leaves. So a block with such a recipe, and that recipe, have a *limit*: the proposer seeds a little more
//! than most receivers need, and each provider relays its lane's share of that.
//!
//! A receiver for which that is too little says More, and its providers go on as for a plain block.
//! If many say so, the proposer goes on too. So a node with an empty cache needs no mode of its own.
//!
//! The limit of every other transfer is its [`Quota`]. Its receivers ask for their deficits, and say More only to the proposer.

use std::time::Duration;

use tracing::debug;

use super::draft::Draft;
use super::{State, Transfer};
use crate::cx::Cx;
use crate::transfers::env::Env;
use crate::transfers::quota::{self, LinkQuotas, Quota};
use crate::tunable::{millis, tunable};
use crate::wire::Message;
use crate::{Incident, IndexSet, PeerId, Time};

tunable! {
    /// A limit is this share more than is needed, since nodes disagree a little about the lanes' shares.
    margin = 0.08;
    /// A blob's is larger by this many times the usual loss, since a chunk may be lost on each of three
    /// hops. A blob that waits for resends is confirmed late, and holds up the slot's next ones.
    per_loss = 3.0;
    /// Where a client waits, it is this share more again, so that few wait for a lost packet.
    spare = 0.3;
    /// That is so many chunks at most, which cost a slow link 25 ms.
    max_spare = 200.0;
    /// The same for the slices that are under way when their stream ends, so that few wait for the farthest lanes.
    last_spare = 0.3;
    /// Those are the slices that began within this time.
    last_slices_ms = 200.0;
    /// A receiver says More when nothing has come for this long.
    dry_ms = 150.0;
    /// The same before the first chunk, whose path is longer than that of the header.
    first_dry_ms = 600.0;
    /// The proposer goes on when this share of its random sample have said More. Fewer can be
    /// supplied by the rest.
    askers = 0.25;
}

/// If seeds have stopped at their limit for this long and the transfer has not spread, more follow.
pub(super) const PATIENCE: Duration = Duration::from_millis(1000);
/// The limit then rises by one part in this many of k.
const RAISE_PART: u32 = 4;
/// With fewer lanes, the providers do not have enough for a node that needs all k chunks.
const MIN_LANES: usize = 3;

/// Beyond this loss a margin costs too much of the proposer's cap.
const MAX_LOSS: f64 = 0.08;

impl Tuning {
    pub fn with_loss(self, loss: f64) -> Self {
        Self { margin: self.margin + self.per_loss * loss.min(MAX_LOSS), ..self }
    }
}

pub(super) struct Limit {
    tuning: Tuning,
    /// How many chunks come unasked.
    chunks: u32,
    /// How many of those all lanes together relay. A quota has more seeds than that.
    relays: f64,
    /// Whether this node has said More.
    has_asked: bool,
    /// The peers of its random sample that have said More, if this node is the proposer.
    askers: IndexSet,
    /// Since when they have been enough to lift it, if that waits for the slot's blobs.
    short_since: Option<Time>,
    /// True if it is a quota, which the limit of a recipe replaces.
    is_quota: bool,
}

/// Chunks beyond a slice's quotas.
pub(in crate::transfers) struct Spares {
    seeds: f64,
    pub relays: f64,
}

impl Limit {
    fn new(chunks: u32, tuning: Tuning) -> Self {
        let (askers, relays) = (IndexSet::EMPTY, f64::from(chunks));
        Self {
            tuning,
            chunks,
            relays,
            has_asked: false,
            askers,
            short_since: None,
            is_quota: false,
        }
    }
}

impl Transfer {
    /// Limits a live transfer of which most receivers `need` so many chunks.
    pub fn limit_to(&mut self, need: u32, tuning: Tuning) {
        let is_open = self.limit.as_ref().is_none_or(|limit| limit.is_quota);
        let Some(live) = self.live.as_mut().filter(|_| is_open) else { return };
        live.link_quotas = None;
        let need = f64::from(need.min(self.held.layout().k()));
        let spare = tuning.spare * need;
        let chunks = (need * (1.0 + tuning.margin) + spare.min(tuning.max_spare)).ceil();
        self.feeds.limit_relays((chunks * live.share).ceil() as u32);
        let chunks = chunks as u32;
        match &mut self.state {
            State::Publishing(seeder) => {
                seeder.limit_to(chunks);
                seeder.set_needed(need as u32);
            }
            State::Fetching(fetcher) => fetcher.set_quota(self.started_at, None, &self.held),
            _ => {}
        }
        self.limit = Some(Limit::new(chunks, tuning));
    }

    pub fn has_quota(&self) -> bool {
        self.awaits_quota() || self.limit.as_ref().is_some_and(|limit| limit.is_quota)
    }

    /// The most that a slice's quotas may rise by, if it is among the last of a stream that ends now.
    pub fn last_spares(&self, now: Time) -> Option<Spares> {
        let is_last = |it: &&Limit| now - self.started_at < millis(it.tuning.last_slices_ms);
        let limit = self.limit.as_ref().filter(is_last)?;
        let seeds = limit.tuning.last_spare * f64::from(self.held.layout().k());
        let seeds = seeds.min(limit.tuning.max_spare).floor();
        Some(Spares { seeds, relays: f64::from(limit.chunks) + seeds - limit.relays })
    }

    /// Gives a slice this `share` of its [last spares](Self::last_spares). A client now waits for it.
    pub fn hurry(&mut self, now: Time, share: f64) {
        let (Some(spares), Some(limit), Some(live)) =
            (self.last_spares(now), &mut self.limit, &self.live)
        else {
            return;
        };
        let seeds = (share * spares.seeds) as u32;
        limit.chunks += seeds;
        limit.relays += share * spares.relays;
        self.feeds.limit_relays((limit.relays * live.share).ceil() as u32);
        if let State::Publishing(seeder) = &mut self.state {
            seeder.add_spares(seeds);
        }
    }

    /// Limits a plain live block, or a slice.
    pub fn limit_to_quota(&mut self, quota: Quota, tunings: (quota::Tuning, Tuning)) {
        let Some(live) = self.live.as_ref().filter(|_| self.limit.is_none()) else { return };
        let Some(relays) = quota.relays else { return };
        let k = f64::from(self.held.layout().k());
        self.feeds.limit_relays((relays * k * live.share).ceil() as u32);
        let seeds = quota.seeds.map_or(self.held.layout().n(), |times| (times * k).ceil() as u32);
        match &mut self.state {
            State::Publishing(seeder) => {
                seeder.limit_lanes_to(seeds);
                seeder.set_needed(quota.needed_seeds.map_or(seeds, |times| (times * k) as u32));
            }
            State::Fetching(fetcher) => {
                fetcher.set_quota(self.started_at, Some((relays * k, tunings.0)), &self.held)
            }
            _ => {}
        }
        self.limit =
            Some(Limit { is_quota: true, relays: relays * k, ..Limit::new(seeds, tunings.1) });
    }

    /// Limits a plain live block on the links that cannot afford its common quota.
    pub fn limit_links(&mut self, quotas: LinkQuotas, env: &Env) {
        let is_open = self.limit.as_ref().is_none_or(|limit| limit.is_quota);
        let Some(live) = self.live.as_mut().filter(|_| is_open) else { return };
        live.link_quotas = Some(quotas);
        let is_behind = env.overlays.of(&live.epoch).contacts().is_behind();
        if let State::Fetching(fetcher) = &mut self.state
            && let Some(times) = quotas.of(Some(env.peers.capacity.downlink()), is_behind)
        {
            let chunks = times * f64::from(self.held.layout().k());
            let chunks = self.limit.as_ref().map_or(chunks, |limit| limit.relays.min(chunks));
            fetcher.set_quota(self.started_at, Some((chunks, quotas.tuning)), &self.held);
        }
        for peer in Vec::from_iter(self.feeds.peers()) {
            self.limit_feed(peer, env);
        }
    }

    /// Gives a peer's feed the quota of its link, if that has one. A lane-mate with fewer copies must wait for its
    /// slowest entry or ask other lanes, so only one that is behind has fewer.
    pub(super) fn limit_feed(&mut self, peer: PeerId, env: &Env) {
        let Some(live) = self.live.as_ref().filter(|_| !self.is_whole()) else { return };
        let (contacts, layout) = (env.overlays.of(&live.epoch).contacts(), self.held.layout());
        let (rate, is_behind) =
            (contacts.claimed_downlink(peer), contacts.claims_to_be_behind(peer));
        let Some(times) = live.link_quotas.and_then(|it| it.of(rate, is_behind)) else { return };
        let (chunks, lanes) =
            ((times * f64::from(layout.k()) * live.share).ceil(), live.epoch.lanes());
        if lanes.lane_of(peer) != Some(live.my_lane) {
            self.feeds.limit_relays_to(peer, chunks as u32);
        } else if is_behind
            && lanes.count() > 1
            && let Some(end) = lanes.chunks(live.my_lane, layout).iter().nth(chunks as usize)
        {
            self.feeds.limit_copies_to(peer, end);
        }
    }

    /// Says More, once, if what comes unasked is not going to be enough.
    pub(super) fn ask_if_short(&mut self, cx: &mut Cx, env: &Env) {
        let (Some(limit), Some(live), State::Fetching(fetcher)) =
            (&mut self.limit, &self.live, &mut self.state)
        else {
            return;
        };
        if limit.is_quota {
            return;
        }
        let is_short = match self.draft {
            Some(Draft::Needs(need)) => need > limit.chunks,
            draft => draft == Some(Draft::Useless),
        };
        let Tuning { dry_ms, first_dry_ms, .. } = limit.tuning;
        let has_begun = self.held.count() > 0 || matches!(self.draft, Some(Draft::Needs(_)));
        let is_dry =
            cx.now - self.gained_at > millis(if has_begun { dry_ms } else { first_dry_ms });
        if !(is_short || is_dry) || std::mem::replace(&mut limit.has_asked, true) {
            return;
        }
        debug!(block = ?self.label.id(), is_short, "more is asked for");
        cx.count(Incident::AskedForMore);
        let providers = env.overlays.of(&live.epoch);
        let providers = (0..live.epoch.lanes().count()).filter_map(|lane| providers.provider(lane));
        for peer in providers.filter(|&peer| Some(peer) != live.proposer).chain(live.proposer) {
            cx.send(peer, Message::More(self.label.id()));
        }
        if self.label.is_block() && live.epoch.lanes().count() < MIN_LANES {
            fetcher.leave_lanes(cx);
        }
    }

    pub fn on_more(&mut self, now: Time, peer: PeerId, env: &Env) {
        self.feeds.on_more(peer);
        let (Some(limit), Some(live), State::Publishing(seeder)) =
            (&mut self.limit, &self.live, &mut self.state)
        else {
            return;
        };
        let contacts = env.overlays.of(&live.epoch).contacts();
        let lanes = 0..contacts.lane_count();
        let sample = lanes.flat_map(|lane| contacts.sample(self.started_at, lane));
        let sample: Vec<_> = sample.filter(|&peer| env.peers.links.is_live(peer)).collect();
        if sample.contains(&peer) && !self.label.is_items() {
            limit.askers.insert(peer.0);
        }
        // On full links chunks wait in queues, so receivers say More though enough are on their way. More seeds would
        // only lengthen those queues. If seeds are truly short, the limit still rises once the block is overdue.
        let is_queued = live.link_quotas.is_some_and(|it| it.are_links_full(contacts.lane_count()))
            && !env.peers.scores.has_withholders(now);
        if f64::from(limit.askers.len()) > limit.tuning.askers * sample.len() as f64 && !is_queued {
            if seeder.is_lean() {
                limit.short_since.get_or_insert(now);
            } else {
                self.lift_limit();
            }
        }
    }

    /// Since when its limit has been too low for many, if it has yet to be lifted.
    pub fn short_since(&self) -> Option<Time> {
        self.limit.as_ref()?.short_since
    }

    pub fn lift_limit(&mut self) {
        self.limit.iter_mut().for_each(|limit| limit.short_since = None);
        if let State::Publishing(seeder) = &mut self.state {
            seeder.lift_limit();
        }
    }

    /// Whether it has seeds to send, now or if it does not spread without them.
    pub fn is_spreading(&self) -> bool {
        self.is_seeding()
            || matches!(&self.state, State::PublishingWhole(entries) if !entries.is_over())
            || matches!(&self.state, State::Publishing(seeder) if seeder.at_limit_since().is_some())
    }

    /// Seeds some more if those so far have not been enough, whatever the reason. A quota has been enough
    /// if only slow disks or full downlinks hold the receipts back.
    pub(super) fn raise_limit_if_overdue(&mut self, cx: &mut Cx, env: &Env) {
        let waited_until = self.queued_until.max(self.started_at + self.lag);
        if let (Some(limit), State::Publishing(seeder)) = (&mut self.limit, &mut self.state)
            && seeder
                .at_limit_since()
                .is_some_and(|since| cx.now - since.max(waited_until) > PATIENCE)
            && !(limit.is_quota && self.label.is_block() && seeder.is_only_queued(env))
        {
            debug!(block = ?self.label.id(), "a limit is raised");
            limit.chunks += self.held.layout().k() / RAISE_PART;
            seeder.limit_to(limit.chunks);
        }
    }
}
