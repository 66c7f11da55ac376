//! The race for a troubled lane: other members are asked what they hold, tried beside the source, and kept if they outrun it.

use std::time::Duration;

use tracing::debug;

use super::{Challenger, Lane, LaneMonitor, Mark, NOISE, Showing, View};
use crate::cx::Cx;
use crate::explain::{Step, Trouble};
use crate::repair::Repair;
use crate::signal::{Demand, Signal};
use crate::transfers::downlink::REQUEST_LIFE;
use crate::transfers::verified::Verified;
use crate::wire::Message;
use crate::{Incident, IndexSet, PeerId, Time};

/// A lagging lane's contacts are asked this often, which is a usual round trip.
pub(super) const QUERY_GAP: Duration = Duration::from_millis(150);
/// So many contacts are asked at once. With a third lying, all three lie once in 27 times.
pub(super) const QUERIED_MEMBERS: usize = 3;
/// A lane that brings nothing while others flow dials this many members if it has fewer to ask. The next may fail too.
pub(super) const SPARES: usize = 2;
/// Among many lanes it first asks so many times. Each has few chunks and is often late for everybody, and
/// thousands of dials would swamp its members.
const PATIENT_QUERIES: u32 = 2;
/// A challenger that has claimed chunks begins to send them within a round trip and this long.
pub(super) const ANSWER_TIME: Duration = Duration::from_millis(50);
/// A member that was left may be tried once more, since a liar can outrun it for a moment.
const MAX_TRIES: usize = 2;
/// A challenger wins when it has brought more new chunks than the source, beyond the noise, and loses when
/// it has brought so many fewer. Its first chunks may be those that the source sent while it was being asked.
const LOSING_LEAD: i32 = -8;

impl LaneMonitor {
    /// Asks other contacts in a troubled lane what they hold: all of them now and then, and a new one
    /// at once. It looks for more if there are too few.
    pub(super) fn query(&mut self, cx: &mut Cx, at: usize, trouble: Trouble, view: &View) {
        if !cx.repair.allows(cx.now, Repair::Race) {
            return;
        }
        // Unless other lanes flow, the proposer may be dead, and everybody would dial ahead in every lane.
        let (brought, owed) = self.account(at, cx.now.before(self.grace), |it| it.shown, view);
        let is_outrun = brought + self.noise < self.tuning.lagging * owed;
        let lane = &mut self.lanes[at];
        let is_due = cx.now >= lane.query_at;
        if is_due {
            lane.queried.clear();
        }
        let provider = view.overlay.provider(at).filter(|&peer| view.peers.links.answers(peer));
        let alternatives = view.overlay.alternatives(cx.now, at, &view.peers).chain(provider);
        let (mut untried, tried): (Vec<_>, Vec<_>) = alternatives
            .filter(|&peer| lane.may_try(peer))
            .partition(|&peer| lane.tries(peer) == 0);
        // Liars that send a little would otherwise take turns, and keep all others from being asked.
        untried.truncate(QUERIED_MEMBERS);
        for &peer in untried.iter().chain(tried.first()) {
            if !lane.queried.contains(&peer) {
                lane.queried.push(peer);
                cx.repair.spend(cx.now, Repair::Race, 1);
                cx.send(peer, Message::Query(self.block));
            }
        }
        if !is_due {
            return;
        }
        let is_patient =
            view.overlay.contacts().has_many_lanes() && lane.attempts < PATIENT_QUERIES;
        let is_short = match trouble {
            Trouble::Withheld if is_outrun && !is_patient => untried.len() < SPARES,
            Trouble::Withheld | Trouble::Slow => untried.is_empty(),
            Trouble::NoSource => untried.len() < SPARES || lane.attempts > 0,
        };
        let count = lane.left.len() + lane.senders().count() + 1 + QUERIED_MEMBERS;
        for _ in (0..SPARES).filter(|_| is_short) {
            cx.raise(Signal::NeedContacts { epoch: self.epoch.first_slot(), lane: at, count });
        }
        lane.attempts += 1;
        lane.query_at = cx.now + QUERY_GAP * lane.attempts.div_ceil(3) + cx.repair.patience();
    }

    /// A member has said what it holds.
    pub fn on_holding(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        theirs: &IndexSet,
        held: &Verified,
        view: &View,
    ) {
        let Some(at) = self.epoch.lanes().lane_of(peer) else { return };
        let lane = &mut self.lanes[at];
        if lane.trouble.is_some() && lane.queried.contains(&peer) && Some(peer) != self.proposer {
            let own = self.epoch.lanes().chunks(at, held.layout());
            lane.claims.retain(|&(other, _)| other != peer);
            lane.claims.push_back((peer, theirs.intersection(&own)));
            self.challenge(cx, at, held, view);
        }
    }

    /// Asks the members whose claims would help for a troubled lane, as far as it is open to them.
    pub(super) fn challenge(&mut self, cx: &mut Cx, at: usize, held: &Verified, view: &View) {
        let now = cx.now;
        let share = view.share(at);
        let healthy = self.progress_at(now).healthy();
        let in_transit = (healthy - self.progress_at(now.before(self.grace)).healthy()) * share;
        let lane = &mut self.lanes[at];
        while let Some(trouble) = lane.trouble.filter(|_| lane.is_open(now))
            && let Some((peer, theirs)) = lane.claims.pop_front()
        {
            let takes_any = trouble == Trouble::NoSource && lane.challengers.is_empty();
            let least = if takes_any { 0.0 } else { self.noise.max(in_transit) };
            let ahead = f64::from(theirs.difference(held.chunks()).len());
            let link = view.peers.links.get(peer).filter(|_| ahead >= least && lane.may_try(peer));
            let Some(link) = link else { continue };
            debug!(block = ?self.block, lane = at, ?trouble, source = ?lane.source, ?peer, "a member is tried");
            let late_at = now + link.recent_rtt().unwrap_or_default() + ANSWER_TIME;
            let has_claimed = ahead >= self.noise;
            lane.challengers.push(Challenger { peer, late_at, has_claimed, lead: None });
            lane.attempts = 0;
            lane.query_at = now;
            cx.raise(Signal::Keep(peer, view.peers.links.linger()));
            let demand = Demand::Request(self.tuning.trial_share * share, now + REQUEST_LIFE);
            cx.raise(Signal::Grant(peer, demand));
            let mut missing =
                self.epoch.lanes().chunks(at, held.layout()).difference(held.chunks());
            if let Some((_, left)) = lane.owed {
                let (claimed, rest) = (missing.intersection(&theirs), missing.difference(&theirs));
                let most = left.min(held.layout().k().saturating_sub(held.count()));
                missing = claimed
                    .iter()
                    .chain(rest.iter())
                    .take(most as usize + NOISE as usize)
                    .collect();
            }
            cx.repair.spend(now, Repair::Race, 1);
            cx.send(peer, held.want(self.block, missing));
        }
    }

    /// Tries the next member for a lane that has no source and no challenger. To wait for its claim would take a round trip.
    pub(super) fn try_next(&mut self, cx: &mut Cx, at: usize, held: &Verified, view: &View) {
        let lane = &self.lanes[at];
        if lane.trouble == Some(Trouble::NoSource)
            && lane.challengers.is_empty()
            && cx.repair.allows(cx.now, Repair::Race)
            && let Some(peer) = self.next_member(cx, at, held.layout().block_bytes(), view)
        {
            self.lanes[at].claims.push_back((peer, IndexSet::EMPTY));
            self.challenge(cx, at, held, view);
        }
    }

    /// Stops the challengers that a lane's source has outrun, or all but one that has outrun the source.
    pub(super) fn settle(&mut self, cx: &mut Cx, at: usize, view: &View) {
        let progress = self.progress_at(cx.now);
        let lane = &mut self.lanes[at];
        let best = lane.challengers.iter().max_by_key(|challenger| challenger.lead);
        let has_won = |best: &&Challenger| f64::from(best.lead.unwrap_or(0)) >= self.noise;
        let winner = best.filter(has_won).map(|best| best.peer);
        let is_over = |it: &mut Challenger| winner.is_some() || it.lead.unwrap_or(0) <= LOSING_LEAD;
        for over in Vec::from_iter(lane.challengers.extract_if(.., is_over)) {
            if Some(over.peer) != winner {
                lane.dismiss(cx, self.block, over.peer, over.showing(cx.now, view));
            }
        }
        let Some(peer) = winner else { return };
        debug!(block = ?self.block, lane = at, trouble = ?lane.trouble, from = ?lane.source, to = ?peer, "a lane moves");
        cx.count(Incident::LaneMoved);
        let trouble = lane.trouble.unwrap_or(Trouble::Slow);
        cx.note(self.block, Step::LaneMoved { lane: at, trouble, to: peer });
        if let Some(old) = lane.source.replace(peer) {
            let showing = match lane.trouble.filter(|_| view.peers.links.answers(old)) {
                Some(Trouble::Withheld) if lane.is_delivering => Showing::Poor,
                Some(Trouble::Withheld) => Showing::Silent,
                _ if lane.has_stopped && view.peers.links.answers(old) => Showing::Stopped,
                _ => Showing::Blameless,
            };
            lane.dismiss(cx, self.block, old, showing);
        }
        (lane.is_delivering, lane.has_moved, lane.has_stopped) = (true, true, false);
        lane.trouble = None;
        lane.moved = Mark { count: lane.count, progress };
        lane.marks = [lane.moved; 3];
    }
}

impl Lane {
    /// Whether another member may be tried now. Two honest ones would send the same chunks, so a lane
    /// whose source is dead or slow waits for its first challenger. No lane waits for a second.
    pub(super) fn is_open(&self, now: Time) -> bool {
        let is_racing = |c: &Challenger| c.lead.is_some() && now <= c.late_at + QUERY_GAP;
        let has_waited = self.challengers.first().is_none_or(|first| now > first.late_at);
        (has_waited || self.trouble == Some(Trouble::Withheld))
            && !self.challengers.iter().any(is_racing)
    }

    fn may_try(&self, peer: PeerId) -> bool {
        !self.senders().any(|sender| sender == peer)
            && !self.left.contains(&(peer, Showing::Silent))
            && self.tries(peer) < MAX_TRIES
    }

    /// How often a member has been told to stop.
    pub(super) fn tries(&self, peer: PeerId) -> usize {
        self.left.iter().filter(|&&(old, _)| old == peer).count()
    }
}
