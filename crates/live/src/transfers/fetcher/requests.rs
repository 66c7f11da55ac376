//! Requests for chunks by name: which holder is asked for which chunks, and when it is late.

use std::cell::LazyCell;
use std::time::Duration;

use tracing::debug;

use super::{Fetcher, MIN_BATCH, Request, Window, peer_is_proposer};
use crate::cx::Cx;
use crate::egress::can_refer;
use crate::holders::HolderLookup;
use crate::repair::Repair;
use crate::signal::{Goal, Service, Signal};
use crate::transfers::env::Env;
use crate::transfers::verified::Verified;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{IndexSet, PeerId, Time};

/// A holder is late if it sends nothing for this long plus two round trips. It may have to read its disk.
pub(super) const SILENCE: Duration = Duration::from_millis(500);
/// A holder is also late if it takes this long over a batch, which is five windows.
pub(super) const BATCH_TIME: Duration = Duration::from_secs(2);
/// Live blocks excuse a holder for this long, which is a block's deadline. They may never pause.
pub(super) const MAX_EXCUSE: Duration = Duration::from_secs(2);
/// However tight the budget is, each fetch may ask one holder this often. A liar's decoy could otherwise take all of it.
pub(super) const LONGEST_PAUSE: Duration = Duration::from_millis(1500);

type Claims<'a> = Vec<(PeerId, &'a IndexSet)>;

impl Fetcher {
    /// True if the [budget](crate::repair) lets this fetch ask a holder now.
    pub fn may_request(&self, cx: &Cx) -> bool {
        cx.repair.allows(cx.now, Repair::Request) || cx.now - self.requested_at >= LONGEST_PAUSE
    }

    /// Asks a holder for chunks, at the budget's cost.
    pub(super) fn send_request(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        chunks: IndexSet,
        held: &Verified,
    ) {
        cx.repair.spend(cx.now, Repair::Request, 1);
        self.requested_at = cx.now;
        cx.send(peer, held.want(self.id(), chunks));
    }

    pub(super) fn check_deadlines(
        &mut self,
        cx: &mut Cx,
        held: &Verified,
        window: &mut Window,
        env: &Env,
    ) {
        // A rescue waits for nobody, so it can leave a busy holder its time.
        let is_yielding = window.is_yielding || self.is_rescued();
        let id = self.id();
        let slow_after = millis(self.tuning.slow_ms);
        self.requests.retain(|&peer, request| {
            request.chunks = request.chunks.difference(held.chunks());
            if request.chunks.is_empty() {
                cx.raise(Signal::Service(peer, Service::Delivered));
                return false;
            }
            let rtt =
                env.peers.links.get(peer).map_or(Duration::ZERO, |it| cx.repair.round_trip(it));
            request.is_trusted &= cx.now - request.asked_at <= slow_after + rtt;
            if is_yielding && cx.now - request.asked_at < MAX_EXCUSE {
                request.heard_at = cx.now;
                request.late_at = cx.now + BATCH_TIME;
            }
            let is_late = cx.now - request.heard_at > SILENCE + rtt * 2
                || cx.now > request.late_at + cx.repair.patience();
            if is_late {
                debug!(block = ?id, ?peer, "a holder is late");
                cx.send(peer, Message::Stop(id));
                // What is called off has cost the downlink nothing.
                window.tokens +=
                    f64::from(request.chunks.len()) * held.layout().chunk_bytes() as f64;
                // A holder that is sending other blocks is busy, which is no fault.
                let sent_at = env.peers.capacity.useful_at(peer).filter(|_| window.is_yielding);
                if sent_at.is_none_or(|at| cx.now - at > BATCH_TIME) {
                    cx.raise(Signal::Service(peer, Service::Late));
                }
                cx.raise(Signal::ClaimFailed(id, peer));
            }
            !is_late
        });
    }

    /// Fills the window, and says whether the trusted holders' claims fall short of the goal.
    ///
    /// A holder that has failed lately gets one small batch, and only if the others fall short.
    /// All such are asked side by side, or the last chunks would wait out every liar in turn.
    pub(super) fn ask(
        &mut self,
        cx: &mut Cx,
        lookup: &HolderLookup,
        held: &Verified,
        window: &mut Window,
        env: &Env,
    ) -> bool {
        let layout = held.layout();
        let mut open = match &self.goal {
            Goal::Block => IndexSet::from(0..layout.n()).difference(held.chunks()),
            Goal::Chunks(chunks) => chunks.difference(held.chunks()),
        };
        let (mut trusted, doubted) = self.rank(cx.now, lookup, env);
        let mut offered = IndexSet::default();
        let mut common = IndexSet::default();
        for (_, claim) in &trusted {
            offered.add_all(claim);
            if claim.len() < layout.k() {
                common.add_all(claim);
            }
        }
        let deficit = self.deficit(held);
        let is_short = offered.intersection(&open).len() < deficit;

        let mut in_flight = 0;
        let mut delayed = IndexSet::default();
        for request in self.requests.values() {
            if request.is_trusted {
                open = open.difference(&request.chunks);
                in_flight += request.chunks.len();
            } else {
                delayed.add_all(&request.chunks);
            }
        }
        common.add_all(&delayed);
        let mut needed = deficit;
        if !window.may_hedge {
            needed = deficit.saturating_sub(delayed.intersection(&open).len()).max(in_flight);
            open = open.difference(&delayed);
        }
        trusted.retain(|(peer, claim)| {
            let is_slow = window.slow.contains(peer.0)
                || self.requests.get(peer).is_some_and(|request| !request.is_trusted);
            !is_slow && claim.first_common(&open).is_some()
        });
        let sought = needed.min((window.bytes / layout.chunk_bytes()) as u32);
        // A tight budget asks fewer holders for more each.
        let most = cx.repair.room(cx.now, Repair::Request).unwrap_or(usize::MAX);
        let batch = sought.div_ceil(trusted.len().min(most).max(1) as u32).max(MIN_BATCH);
        let slot = self.label.slot();
        let duty = LazyCell::new(|| env.peers.members.duty(slot, layout));
        for (peer, claim) in trusted {
            let owed = self.requests.get(&peer).map_or(0, |request| request.chunks.len());
            let count = (batch.saturating_sub(owed)).min(sought.saturating_sub(in_flight));
            if owed <= batch / 2 && count > 0 && claim.first_common(&open).is_some() {
                let chunks = self.choose(claim.intersection(&open), &duty, &common, count);
                open = open.difference(&chunks);
                in_flight += chunks.len();
                self.request(cx, (peer, true), chunks, held, window, env);
            }
        }
        window.bytes = window.bytes.saturating_sub(in_flight as usize * layout.chunk_bytes());
        for (peer, claim) in doubted.into_iter().filter(|_| is_short) {
            let offer = claim.intersection(&open).difference(&offered);
            if !offer.is_empty() && !self.requests.contains_key(&peer) {
                let asked = self.requests.values().fold(IndexSet::EMPTY, |mut all, request| {
                    all.add_all(&request.chunks);
                    all
                });
                let count =
                    if peer_is_proposer(peer, &self.label, env) { batch } else { MIN_BATCH };
                let chunks = self.choose(offer, &IndexSet::EMPTY, &asked, count);
                self.request(cx, (peer, false), chunks, held, window, env);
            }
        }
        is_short
    }

    /// The trusted holders, nearest first, and the others. The proposer is always among the
    /// others, since its upload is capped.
    fn rank<'a>(&self, now: Time, lookup: &'a HolderLookup, env: &Env) -> (Claims<'a>, Claims<'a>) {
        let peers = env.peers;
        let mut claims: Vec<_> =
            lookup.claims().filter(|&(peer, _)| peers.links.is_live(peer)).collect();
        // Its claim may only be the first to have come, and in a large roster it cannot refer askers to others.
        if now < self.others_heard_at
            && self.label.slot() < peers.members.slot()
            && !can_refer(peers.members.current_epoch())
        {
            claims.retain(|&(peer, _)| !peer_is_proposer(peer, &self.label, env));
        }
        claims.sort_by_cached_key(|&(peer, _)| peers.links.rtt(peer).unwrap_or(Duration::MAX));
        claims.into_iter().partition(|&(peer, _)| {
            !peers.scores.is_avoided(now, peer) && !peer_is_proposer(peer, &self.label, env)
        })
    }

    /// Takes `count` chunks of an offer. Those that are not `common` come first, and among them
    /// this node's `duty`, which its subscribers and lane-mates can then have from it.
    pub(super) fn choose(
        &self,
        offer: IndexSet,
        duty: &IndexSet,
        common: &IndexSet,
        count: u32,
    ) -> IndexSet {
        let rare = offer.difference(common);
        let mut chosen = IndexSet::default();
        let mut left = count;
        for set in [&rare.intersection(duty), &rare, &offer] {
            let later = set.iter().filter(|&index| index >= self.first_index);
            for index in later.chain(set.iter().take_while(|&index| index < self.first_index)) {
                if left == 0 {
                    return chosen;
                }
                left -= u32::from(chosen.insert(index));
            }
        }
        chosen
    }

    pub(super) fn request(
        &mut self,
        cx: &mut Cx,
        (peer, is_trusted): (PeerId, bool),
        mut chunks: IndexSet,
        held: &Verified,
        window: &mut Window,
        env: &Env,
    ) {
        let is_old = self.label.slot() < *env.peers.members.live_slots().start();
        let must_wait = window.tokens <= 0.0
            || !self.may_request(cx)
            || (is_old && env.peers.links.is_congested(peer));
        if chunks.is_empty() || self.is_drawn_on(peer) || self.sparing.spares(peer) || must_wait {
            return;
        }
        let chunk_bytes = held.layout().chunk_bytes() as f64;
        let affordable = ((window.tokens / chunk_bytes) as u32).max(MIN_BATCH);
        if chunks.len() > affordable {
            chunks = chunks.iter().take(affordable as usize).collect();
        }
        window.tokens -= f64::from(chunks.len()) * chunk_bytes;
        let now = cx.now;
        let new = Request {
            chunks: IndexSet::EMPTY,
            asked_at: now,
            late_at: now,
            heard_at: now,
            is_trusted,
        };
        let request = self.requests.entry(peer).or_insert(new);
        request.chunks.add_all(&chunks);
        request.asked_at = now;
        request.late_at = now + BATCH_TIME;
        request.is_trusted = is_trusted;
        cx.raise(Signal::Keep(peer, env.peers.links.linger()));
        self.send_request(cx, peer, chunks, held);
    }
}
