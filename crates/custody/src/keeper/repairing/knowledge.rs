//! The one rule for whether this node has every header that its peers have.
//!
//! A *gap* is a time in which a header can have passed the node by: before its start, and in a pause, a partition or
//! a leap of its slot. A *check* reads the lists of a quorum, each begun after the check itself. The node knows the
//! headers once a check that began after its last gap has ended. Readiness, a root's latest header, a slot's list
//! and a stream's end all wait for that.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_types::quorum::{self, Weight};
use swell_types::seam::Command;
use swell_types::wire::repair::Sequel;
use swell_types::{Epoch, PeerId, Slot, Time};

use super::{DIAL_PATIENCE_AFTER_LOSS, LIST_PATIENCE, PAUSE, Repairing, Round};
use crate::cx::{Cx, Env, LINGER};
use crate::keeper::Keeper;
use crate::links;

/// After this long without a tick, the node has yet to read what its peers have sent meanwhile.
const STALL: Duration = Duration::from_secs(1);
/// A check begins so many passes at each tick: usually, and under the proposer's cap.
const PASSES_PER_TICK: [usize; 2] = [32, 8];
/// Nodes that start together have found each other within this time.
const LINKING_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
struct Check {
    since: Time,
    /// By then, no node that is in step with this one could sign for a slot before this.
    first_open: Slot,
}

#[derive(Clone, Debug, Default)]
pub struct Knowledge {
    /// When the last gap ended: of any kind, of more than a leap of the slot, and of more than a stall.
    gap_at: Time,
    stall_at: Time,
    outage_at: Time,
    partitioned_since: Option<Time>,
    /// The first slot of each retained set. A set is *lost* since some time if this node was cut off when it ended, or was
    /// never in touch with it. A quorum of the next set may have lost it too.
    sets: BTreeMap<Slot, Option<Time>>,
    running: Option<Check>,
    ended: Option<Check>,
    passes_in_tick: usize,
    /// The position among the candidates of the next one that a check dials.
    next_stranger: usize,
    /// Since when each follower has waited for this node's own check.
    followers: BTreeMap<PeerId, Time>,
}

impl Knowledge {
    /// Nothing that was read before now counts, not even for readiness.
    pub fn on_outage(&mut self, now: Time) {
        (self.gap_at, self.outage_at, self.running, self.ended) = (now, now, None, None);
    }

    pub fn on_leap(&mut self, now: Time) {
        self.gap_at = now;
    }

    pub fn on_tick(&mut self, now: Time, elapsed: Duration) {
        self.passes_in_tick = 0;
        if elapsed >= STALL {
            (self.gap_at, self.stall_at) = (now, now);
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.followers.remove(&peer);
    }

    /// True if a check has ended since the last outage. Readiness needs no more, or a chain that keeps leaping would withhold it.
    pub fn has_checked(&self) -> bool {
        self.ended.is_some()
    }

    fn has_checked_since(&self, at: Time) -> bool {
        self.ended.is_some_and(|check| check.since >= at)
    }

    fn lost_at(&self, cx: &Env, set: &Epoch) -> Option<Time> {
        let at_first = || set.find(&cx.members.key()).is_none().then_some(Time::ZERO);
        self.sets.get(&set.first_slot()).copied().unwrap_or_else(at_first)
    }

    fn begin_check(&mut self, cx: &Env) {
        self.running.get_or_insert(Check { since: cx.now, first_open: first_open(cx) });
    }
}

/// The first slot for which a peer may still sign. It may be a leeway behind this node, and sign almost a leeway late.
fn first_open(cx: &Env) -> Slot {
    let calendar = cx.members.calendar();
    calendar.before(cx.members.slot(), 2 * calendar.leeway - 1)
}

/// True if a validator cannot count on links that reach a quorum, and relies on peers that have them.
fn relies_on_links(cx: &Env) -> bool {
    cx.members.is_outside()
        || (cx.members.is_out_of_reach() && !quorum::is_large(cx.quorum.epoch()))
}

impl Repairing {
    /// True if the lists that were begun at `since` or later have every header that a quorum has.
    pub fn has_lists(&self, cx: &Env, since: Time) -> bool {
        let (epoch, read) = (cx.quorum.epoch(), self.blocks.completed());
        let is_read = |peer| read.get(&peer).is_some_and(|&at| at >= since);
        let Some(&first_at) = read.values().filter(|&&at| at >= since).min() else {
            return !cx.is_follower()
                && cx.quorum.candidates().is_empty()
                && cx.live_peers().next().is_none();
        };
        if cx.is_follower() {
            // One honest upstream is enough, so one that never ends its list must not hold up the follower.
            let first_at = self.first_list_at.filter(|&at| at >= since).unwrap_or(first_at);
            return cx.live_peers().all(is_read) || cx.now - first_at >= LIST_PATIENCE;
        }
        let members = cx.live_peers().filter(|&peer| epoch.validator(peer).is_some());
        let sure = members.clone().filter(|&it| is_read(it) && self.blocks.is_sure(it)).count();
        cx.reaches_quorum(epoch, is_read)
            || (relies_on_links(cx) && 2 * sure >= members.count().max(1))
    }

    /// True if so many have given a list that rests on a quorum's that one of them is honest.
    pub fn has_sure_lists(&self, cx: &Env) -> bool {
        let fresh = self.blocks.completed().iter().filter(|it| *it.1 >= self.knowledge.outage_at);
        let sure = fresh.map(|it| *it.0).filter(|&peer| self.blocks.is_sure(peer));
        Weight::of(cx.quorum.epoch(), sure).includes_honest()
    }

    /// True if the set of slot `from`, or a later one, is lost. A node that relies on its links takes their word for that.
    fn has_lost_set(&self, cx: &Env, from: Slot) -> bool {
        let first = cx.members.epoch_of(from).map_or(0, |set| set.first_slot());
        let past = first..cx.members.current_epoch().first_slot();
        let mut sets = cx.members.epochs().iter().filter(|it| past.contains(&it.first_slot()));
        if cx.is_follower() || relies_on_links(cx) {
            return sets.next().is_some()
                && !self.blocks.ended_with(Sequel::End).any(|it| cx.is_live(it));
        }
        sets.any(|set| self.knowledge.lost_at(cx, set).is_some())
    }

    /// True if readiness waits for the blocks that this peer is listing.
    pub fn awaits_list(&self, cx: &Env, peer: PeerId) -> bool {
        let read_at = self.blocks.completed().get(&peer).copied();
        if self.round == Round::Listing {
            return read_at < Some(self.knowledge.outage_at)
                || (relies_on_links(cx) && !self.blocks.is_sure(peer));
        }
        // The first peers return before the partition is over.
        self.knowledge
            .partitioned_since
            .is_some_and(|at| cx.now - at >= PAUSE && read_at < Some(at))
    }
}

impl Keeper {
    /// True if the process has been paused, and has yet to notice.
    pub fn is_paused(&self, now: Time) -> bool {
        now - self.repairing.ticked_at >= PAUSE
    }

    /// False from a pause of the process until a quorum has been heard again.
    pub(crate) fn is_awake(&self, now: Time) -> bool {
        let knowledge = &self.repairing.knowledge;
        now - self.repairing.ticked_at < STALL
            && (knowledge.stall_at == Time::ZERO || knowledge.has_checked_since(knowledge.stall_at))
    }

    /// True if this node has missed no header, unless its slot has just leapt.
    pub(crate) fn is_in_touch(&self, cx: &Env) -> bool {
        let state = &self.repairing;
        let is_alone = cx.members.me().is_some() && cx.quorum.candidates().is_empty();
        (is_alone && state.live_links == 0)
            || (state.round == Round::Complete
                && state.knowledge.has_checked_since(state.knowledge.stall_at)
                && !cx.view.is_partitioned
                && cx.now - state.ticked_at < STALL)
    }

    /// True if this node has the headers that a quorum has, of slot `from` and later.
    pub(crate) fn knows_headers(&self, cx: &Env, from: Slot) -> bool {
        let state = &self.repairing;
        self.is_in_touch(cx)
            && !state.has_lost_set(cx, from)
            && (state.knowledge.has_checked_since(state.knowledge.gap_at)
                || state.has_lists(cx, Time::NEVER))
    }

    /// True if a check has begun, and ended, since the last proposer could sign for this slot. `passed_at` is when
    /// the slot's proposers had all said that they were beyond that.
    pub(crate) fn is_closed(&self, cx: &Env, slot: Slot, passed_at: Option<Time>) -> bool {
        let is_later =
            |check: Check| slot < check.first_open || passed_at.is_some_and(|at| check.since >= at);
        slot < *cx.members.live_slots().start()
            && self.repairing.knowledge.ended.is_some_and(is_later)
    }

    /// A client waits to hear that a slot has no further block.
    pub(crate) fn close(&mut self, cx: &mut Cx, slot: Slot, passed_at: Option<Time>) {
        let may_close = slot < first_open(cx) || passed_at.is_some();
        if (may_close && !self.is_closed(cx, slot, passed_at))
            || (cx.members.live_slots().contains(&slot) && self.doubts_slot(cx, slot, false))
        {
            self.check(cx);
        }
    }

    /// True if this node must check again for a client that has asked at this time. Outside the set, or behind a
    /// validator that is, it hears of blocks only from lists.
    pub(crate) fn needs_check(&self, cx: &Env, asked_at: Time) -> bool {
        let (upstreams, set) = (&cx.config.upstreams, cx.members.current_epoch());
        let is_outside = match cx.is_follower() {
            true => {
                upstreams.iter().all(|key| set.find(key).is_none())
                    && upstreams.iter().any(|key| cx.members.find(key).is_some())
            }
            false => cx.members.is_outside(),
        };
        is_outside && self.is_in_touch(cx) && !self.repairing.knowledge.has_checked_since(asked_at)
    }

    /// Begins a check, unless one is running.
    pub(crate) fn check(&mut self, cx: &mut Cx) {
        self.repairing.knowledge.begin_check(cx);
        self.run_check(cx);
    }

    /// What to tell a peer that has had all of this node's list of blocks.
    pub(in crate::keeper) fn end_of_list(&mut self, cx: &mut Cx, peer: PeerId) -> Sequel {
        let end = if self.repairing.has_lost_set(cx, 0) { Sequel::Recent } else { Sequel::End };
        if !links::is_follower(peer) {
            let is_sure =
                self.is_in_touch(cx) && !self.may_lack_blocks() && !cx.members.is_outside();
            return if is_sure { end } else { Sequel::Unsure };
        }
        if self.may_lack_blocks() {
            // A follower may have no other list to go by.
            return Sequel::Unread;
        }
        if cx.members.is_outside() && !cx.is_follower() && self.is_in_touch(cx) {
            // Outside the set, this node hears of blocks only from lists.
            let knowledge = &mut self.repairing.knowledge;
            let since = *knowledge.followers.entry(peer).or_insert(cx.now);
            if !knowledge.has_checked_since(since) {
                self.check(cx);
                return Sequel::Soon;
            }
        }
        self.repairing.knowledge.followers.remove(&peer);
        end
    }

    /// Notes the start or the end of a partition. It must follow every change of the view.
    pub(crate) fn follow_partition(&mut self, cx: &mut Cx) {
        let state = &mut self.repairing;
        match (state.knowledge.partitioned_since, cx.view.is_partitioned) {
            (None, true) => {
                state.knowledge.partitioned_since = Some(cx.now);
                let current = state.knowledge.sets.entry(cx.members.current_epoch().first_slot());
                current.and_modify(|lost_at| *lost_at = Some(cx.now));
                state.knowledge.on_outage(cx.now);
            }
            (Some(since), false) => {
                state.knowledge.partitioned_since = None;
                state.knowledge.on_outage(cx.now);
                let brief = if state.round == Round::Listing { LINKING_TIME } else { PAUSE };
                if cx.now - since >= brief {
                    self.begin_round(cx);
                }
                self.run_check(cx);
            }
            _ => {}
        }
    }

    /// Ends the check if it has its lists. Begins one if there has been a gap, and asks the links that it lacks.
    pub(in crate::keeper) fn run_check(&mut self, cx: &mut Cx) {
        let state = &mut self.repairing;
        // A check that ends may have begun before the last gap, and the next may need no list.
        for _ in 0..2 {
            if !state.knowledge.has_checked_since(state.knowledge.gap_at) {
                state.knowledge.begin_check(cx);
            }
            match state.knowledge.running {
                Some(check) if state.has_lists(cx, check.since) => {
                    (state.knowledge.running, state.knowledge.ended) = (None, Some(check));
                }
                _ => break,
            }
        }
        if let Some(Check { since, .. }) = state.knowledge.running.filter(|_| !state.is_behind) {
            let fresh = state.blocks.completed().values().copied().chain(state.first_list_at);
            state.first_list_at = fresh.filter(|&at| at >= since).min();
            let is_due = |&peer: &PeerId| {
                let is_unsure = relies_on_links(&cx.env) && !state.blocks.is_sure(peer);
                let is_stale =
                    |&at: &Time| at < since || (is_unsure && cx.env.now - at >= STALL / 2);
                state.blocks.progress(peer).is_none()
                    && state.blocks.completed().get(&peer).is_none_or(is_stale)
            };
            let most = PASSES_PER_TICK[usize::from(cx.links.is_capped)];
            let room = most.saturating_sub(state.knowledge.passes_in_tick);
            for peer in cx.live_peers().filter(is_due).choose_multiple(cx.rng, room) {
                state.blocks.begin(cx.now, peer, None);
                state.knowledge.passes_in_tick += 1;
            }
        }
        self.ask_for_lists(cx);
        self.review_lost_set(cx);
    }

    /// A lost set's headers are known again once its own quorum has been read, or peers that have not lost it.
    fn review_lost_set(&mut self, cx: &Cx) {
        if cx.view.is_partitioned || !self.repairing.knowledge.has_checked() {
            return;
        }
        let (state, current) = (&mut self.repairing, cx.members.current_epoch());
        let begun = cx.members.epochs().iter().filter(|it| it.first_slot() <= current.first_slot());
        let lost_at = |set: &Epoch| {
            let since = state.knowledge.lost_at(cx, set)?;
            let is_read = |peer| state.blocks.completed().get(&peer) >= Some(&since);
            let whole = state.blocks.ended_with(Sequel::End).filter(|&peer| is_read(peer));
            let is_found = set.first_slot() == current.first_slot()
                || cx.quorum.includes_honest(&whole.map(|peer| peer.0).collect())
                || cx.reaches_quorum(set, is_read);
            (!is_found).then_some(since)
        };
        state.knowledge.sets = begun.map(|set| (set.first_slot(), lost_at(set))).collect();
    }

    /// Dials one more validator at each tick, once the links have long failed to end a check.
    pub(super) fn widen_check(&mut self, cx: &mut Cx) {
        let Repairing { knowledge, blocks, round, is_behind, .. } = &mut self.repairing;
        let Some(Check { since, .. }) = knowledge.running else { return };
        if cx.now - since < DIAL_PATIENCE_AFTER_LOSS
            || (cx.view.is_partitioned && *round == Round::Complete)
            || cx.links.dial_budget == 0
            || cx.is_follower()
            || *is_behind
        {
            return;
        }
        let is_due = |&peer: &PeerId| {
            !cx.members.is_hidden(peer)
                && !cx.is_live(peer)
                && blocks.completed().get(&peer) < Some(&since)
        };
        let mut rest = cx.quorum.candidates().iter().enumerate().skip(knowledge.next_stranger);
        let next = rest.find(|it| is_due(it.1));
        knowledge.next_stranger = next.map_or(0, |it| it.0 + 1);
        if let Some((_, &peer)) = next {
            cx.command(Command::Dial(peer, LINGER));
        }
    }
}
