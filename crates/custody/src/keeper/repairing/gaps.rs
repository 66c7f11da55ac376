//! Tells [`CatchUp`] of each gap, and tells clients and peers how far this node has caught up.

use std::time::Duration;

use swell_types::wire::repair::{Coverage, Sequel};
use swell_types::{PeerId, Time};

use super::{PAUSE, Repairing, Round};
use crate::catch_up::{CatchUp, Gap, STALL};
use crate::cx::{Cx, Env};
use crate::keeper::Keeper;
use crate::links;

/// Nodes that start together have found each other within this time.
const LINKING_TIME: Duration = Duration::from_secs(10);

impl Repairing {
    pub(super) fn on_gap(&mut self, cx: &Env, gap: Gap) {
        self.catch_up.on_gap(cx.now, gap);
        if !matches!(gap, Gap::Brief) {
            self.attendance.on_return(cx);
        }
    }

    /// True if this node hears of new blocks only from lists. It is outside a live set, or so is each upstream that it can go by.
    fn is_outside(&self, cx: &Env) -> bool {
        if !cx.is_follower() {
            // Peers may be in any live slot.
            let (members, live) = (cx.members, cx.members.live_slots());
            let mut sets =
                [live.start(), live.end()].into_iter().filter_map(|&it| members.epoch_of(it));
            return members.is_outside() || sets.any(|set| set.find(&members.key()).is_none());
        }
        let is_outside = |peer: PeerId| {
            let number = cx.config.upstreams.get(peer.index()).and_then(|key| cx.members.find(key));
            number.is_some_and(|it| cx.members.current_epoch().validator(it).is_none())
                || self.blocks.coverage(peer, Time::ZERO).is_some_and(|list| list.is_outside)
        };
        cx.live_peers().any(is_outside)
            && cx.live_peers().all(|peer| is_outside(peer) || !self.blocks.is_caught_up(peer))
    }

    /// True if readiness waits for the blocks that this peer is listing.
    pub fn awaits_list(&self, cx: &Env, peer: PeerId) -> bool {
        let read_at = self.blocks.completed().get(&peer).copied();
        if self.round == Round::Listing {
            return read_at < Some(self.catch_up.last(Gap::Outage))
                || CatchUp::wants_better_list(cx, &self.blocks, peer);
        }
        // The first peers return before the partition is over.
        self.partitioned_since.is_some_and(|at| cx.now - at >= PAUSE && read_at < Some(at))
    }

    /// True if this round has read as many lists as a check needs.
    pub fn has_lists(&self, cx: &Env) -> bool {
        self.catch_up.has_lists(cx, &self.blocks, Time::ZERO)
    }

    /// True if this node has read a quorum's lists since its start, and since it was last paused or cut off.
    pub fn is_in_touch(&self, cx: &Env) -> bool {
        let is_alone = cx.members.me().is_some() && cx.quorum.candidates().is_empty();
        (is_alone && self.live_links == 0)
            || (self.round == Round::Complete
                && self.catch_up.has_read_since(Gap::Pause)
                && !cx.may_miss_blocks()
                && cx.now - self.ticked_at < STALL)
    }
}

impl Keeper {
    /// True if the process has been paused, and has yet to notice.
    pub fn is_paused(&self, now: Time) -> bool {
        now - self.repairing.ticked_at >= PAUSE
    }

    /// False from a pause of the process until a quorum has been heard again.
    pub(crate) fn is_awake(&self, now: Time) -> bool {
        let catch_up = &self.repairing.catch_up;
        now - self.repairing.ticked_at < STALL
            && (catch_up.last(Gap::Pause) == Time::ZERO || catch_up.has_read_since(Gap::Pause))
    }

    /// True if this node has missed no header, unless its slot has just leapt.
    pub(crate) fn is_in_touch(&self, cx: &Env) -> bool {
        self.repairing.is_in_touch(cx)
    }

    /// True if this node has read a quorum's lists since its last gap of any kind.
    pub(crate) fn knows_headers(&self, cx: &Env) -> bool {
        let Repairing { catch_up, blocks, .. } = &self.repairing;
        self.is_in_touch(cx)
            && (catch_up.has_read_since(Gap::Brief) || catch_up.has_lists(cx, blocks, Time::NEVER))
    }

    /// True if this node must read lists again for a client that has asked at this time.
    pub(crate) fn needs_check(&self, cx: &Env, asked_at: Time) -> bool {
        self.repairing.is_outside(cx)
            && self.is_in_touch(cx)
            && !self.repairing.catch_up.has_read_after(asked_at)
    }

    /// Reads the lists that a waiting client may need.
    pub(crate) fn read_lists(&mut self, cx: &mut Cx) {
        if self.repairing.is_outside(cx) {
            self.repairing.catch_up.begin(cx.now);
        }
        if let Some(seen_at) = self.unjudged(cx).last_arrival(|_| true) {
            self.repairing.catch_up.judge(cx.now, seen_at);
        }
        self.run_check(cx);
    }

    /// What to tell a peer that has had all of this node's list of blocks.
    pub(in crate::keeper) fn end_of_list(&mut self, cx: &mut Cx, peer: PeerId) -> Sequel {
        let (is_for_follower, members) = (links::is_follower(peer), cx.members);
        if is_for_follower && self.may_lack_blocks() {
            // A follower may have no other list to go by.
            return Sequel::Unread;
        }
        if is_for_follower {
            let since = self.repairing.catch_up.follower_waits(cx.now, peer);
            if self.needs_check(cx, since) {
                self.repairing.catch_up.begin(cx.now);
                self.run_check(cx);
                return Sequel::Soon;
            }
            self.repairing.catch_up.forget_follower(peer);
        }
        let deletions = &self.expiry.deletions;
        // Validators add up the stake behind each list, so give them only this disk's record of deletions.
        let deleted = if is_for_follower { deletions.before() } else { deletions.on_disk };
        let coverage = Coverage {
            is_caught_up: self.knows_headers(cx)
                && !self.may_lack_blocks()
                && !cx.view.is_behind(members)
                && (is_for_follower || !members.is_outside()),
            deleted_before: if deleted > members.oldest_slot() { deleted } else { 0 },
            is_outside: self.repairing.is_outside(cx),
        };
        if coverage == Coverage::FULL { Sequel::End } else { Sequel::Limited { coverage } }
    }

    /// Notes the start or the end of a partition. It must follow every change of the view.
    pub(crate) fn follow_partition(&mut self, cx: &mut Cx) {
        let state = &mut self.repairing;
        let (is_ahead, is_outside) = (cx.view.is_ahead, !cx.is_follower() && state.is_outside(cx));
        let is_level_again = std::mem::replace(&mut state.was_ahead, is_ahead) && !is_ahead;
        let has_joined = std::mem::replace(&mut state.was_outside, is_outside) && !is_outside;
        if is_level_again || has_joined {
            state.on_gap(cx, Gap::Brief);
        }
        match (state.partitioned_since, cx.view.is_partitioned) {
            (None, true) => {
                state.partitioned_since = Some(cx.now);
                state.on_gap(cx, Gap::Outage);
            }
            (Some(since), false) => {
                state.partitioned_since = None;
                state.on_gap(cx, Gap::Outage);
                let brief = if state.round == Round::Listing { LINKING_TIME } else { PAUSE };
                if cx.now - since >= brief {
                    self.begin_round(cx);
                }
                self.run_check(cx);
            }
            _ => {}
        }
    }

    /// Brings the check up to date, and asks the links whose lists it lacks.
    pub(in crate::keeper) fn run_check(&mut self, cx: &mut Cx) {
        self.follow_attendance(cx);
        let Repairing { catch_up, blocks, is_behind, .. } = &mut self.repairing;
        catch_up.review(cx, blocks);
        if !*is_behind {
            catch_up.read_links(cx, blocks);
            if catch_up.has_read_since(Gap::Outage) && !cx.may_miss_blocks() {
                self.expiry.deletions.on_lists(cx, blocks);
            }
        }
        self.ask_for_lists(cx);
    }
}
