//! Tells [`CatchUp`] of each gap, and tells clients and peers how far this node has caught up.

use std::ops::Range;
use std::time::Duration;

use swell_types::wire::repair::{Coverage, Sequel};
use swell_types::{PeerId, Slot, Time};

use super::unjudged::Unjudged;
use super::{Repairer, Round};
use crate::catch_up::{CatchUp, Gap, PAUSE, STALL};
use crate::cx::{Cx, Env};
use crate::headers::Headers;
use crate::holdings::Holdings;
use crate::links;

/// Nodes that start together have found each other within this time.
const LINKING_TIME: Duration = Duration::from_secs(10);

impl Repairer {
    pub fn on_gap(&mut self, cx: &Env, gap: Gap) {
        self.catch_up.on_gap(cx.now, gap);
        if !matches!(gap, Gap::Brief) {
            self.attendance.on_return(cx);
        }
    }

    /// When the last gap of this kind ended.
    pub fn last_gap(&self, gap: Gap) -> Time {
        self.catch_up.last(gap)
    }

    /// True if readiness waits for the blocks that this peer is listing.
    pub fn awaits_list(&self, cx: &Env, peer: PeerId) -> bool {
        let read_at = self.lists.blocks.completed().get(&peer).copied();
        if self.round == Round::Listing {
            return read_at < Some(self.catch_up.last(Gap::Outage))
                || CatchUp::wants_better_list(cx, &self.lists.blocks, peer);
        }
        // The first peers return before the partition is over.
        self.partitioned_since.is_some_and(|at| cx.now - at >= PAUSE && read_at < Some(at))
    }

    /// True if this round has read as many lists as a check needs.
    pub fn has_lists(&self, cx: &Env) -> bool {
        self.catch_up.has_lists(cx, &self.lists.blocks, Time::ZERO)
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

    /// True if the process has been paused, and has yet to notice.
    pub fn is_paused(&self, now: Time) -> bool {
        now - self.ticked_at >= PAUSE
    }

    /// False from a pause of the process until a quorum has been heard again.
    pub fn is_awake(&self, now: Time) -> bool {
        let catch_up = &self.catch_up;
        now - self.ticked_at < STALL
            && (catch_up.last(Gap::Pause) == Time::ZERO || catch_up.has_read_since(Gap::Pause))
    }

    /// True if this node has read a quorum's lists since its last gap of any kind.
    pub fn knows_headers(&self, cx: &Env) -> bool {
        let (catch_up, blocks) = (&self.catch_up, &self.lists.blocks);
        self.is_in_touch(cx)
            && (catch_up.has_read_since(Gap::Brief) || catch_up.has_lists(cx, blocks, Time::NEVER))
    }

    /// True if this node must read lists again for a client that has asked at this time.
    pub fn needs_check(&self, cx: &Env, asked_at: Time) -> bool {
        cx.authority().is_outside(cx, &self.lists.blocks)
            && self.is_in_touch(cx)
            && !self.catch_up.has_read_after(asked_at)
    }

    /// Reads the lists that a waiting client may need.
    pub fn read_lists(&mut self, cx: &mut Cx, holdings: &mut Holdings, headers: &Headers) {
        if cx.authority().is_outside(cx, &self.lists.blocks) {
            self.catch_up.begin(cx.now);
        }
        if let Some(seen_at) = self.unjudged(cx, holdings, headers).last_arrival(|_| true) {
            self.catch_up.judge(cx.now, seen_at);
        }
        self.run_check(cx, holdings, headers);
    }

    /// What to tell a peer that has had all of this node's list of blocks.
    pub fn end_of_list(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        headers: &Headers,
        peer: PeerId,
    ) -> Sequel {
        let (is_for_follower, members) = (links::is_follower(peer), cx.members);
        if is_for_follower && self.may_lack_blocks(holdings) {
            // A follower may have no other list to go by.
            return Sequel::Unread;
        }
        if is_for_follower {
            let since = self.catch_up.follower_waits(cx.now, peer);
            if self.needs_check(cx, since) {
                self.catch_up.begin(cx.now);
                self.run_check(cx, holdings, headers);
                return Sequel::Soon;
            }
            self.catch_up.forget_follower(peer);
        }
        let deletions = &self.deletions;
        // Validators add up the stake behind each list, so give them only this disk's record of deletions.
        let deleted = match is_for_follower {
            true => deletions.true_before(cx, holdings.reached.slot()),
            false => deletions.on_disk,
        };
        // Where a chain can outrun the time of its slots, the slot does not show what has been deleted.
        let may_outrun = !members.follows_clock() && cx.config.retained_for().is_some();
        let coverage = Coverage {
            is_caught_up: self.knows_headers(cx)
                && !self.may_lack_blocks(holdings)
                && !cx.view.is_behind(members)
                && (is_for_follower || !members.is_outside()),
            deleted_before: if may_outrun || deleted > members.oldest_slot() { deleted } else { 0 },
            is_outside: cx.authority().is_outside(cx, &self.lists.blocks),
        };
        if coverage == Coverage::FULL { Sequel::End } else { Sequel::Limited { coverage } }
    }

    /// Notes the start or the end of a partition. It must follow every change of the view.
    pub fn follow_partition(&mut self, cx: &mut Cx, holdings: &mut Holdings, headers: &Headers) {
        let (is_ahead, is_outside) = (
            cx.view.is_ahead,
            self.canvass.is_some() && cx.authority().is_outside(cx, &self.lists.blocks),
        );
        let is_level_again = std::mem::replace(&mut self.was_ahead, is_ahead) && !is_ahead;
        let has_joined = std::mem::replace(&mut self.was_outside, is_outside) && !is_outside;
        if is_level_again || has_joined {
            self.on_gap(cx, Gap::Brief);
        }
        match (self.partitioned_since, cx.view.is_partitioned) {
            (None, true) => {
                self.partitioned_since = Some(cx.now);
                self.on_gap(cx, Gap::Outage);
            }
            (Some(since), false) => {
                self.partitioned_since = None;
                self.on_gap(cx, Gap::Outage);
                let brief = if self.round == Round::Listing { LINKING_TIME } else { PAUSE };
                if cx.now - since >= brief {
                    self.begin_round(cx);
                }
                self.run_check(cx, holdings, headers);
            }
            _ => {}
        }
    }

    /// Brings the check up to date, and asks the links whose lists it lacks.
    pub fn run_check(&mut self, cx: &mut Cx, holdings: &mut Holdings, headers: &Headers) {
        self.follow_attendance(cx, holdings, headers);
        let (catch_up, blocks) = (&mut self.catch_up, &mut self.lists.blocks);
        catch_up.review(cx, blocks);
        if !self.is_behind {
            catch_up.read_links(cx, blocks);
            if catch_up.has_read_since(Gap::Outage) && !cx.may_miss_blocks() {
                self.deletions.on_lists(cx, blocks);
            }
        }
        self.ask_for_lists(cx, holdings);
    }

    fn follow_attendance(&mut self, cx: &Env, holdings: &Holdings, headers: &Headers) {
        let has_headers = |slots: Range<Slot>| {
            holdings.ledger.in_slots(slots.clone()).any(|it| it.1.claim.signed().is_some())
                || headers.candidates.iter().any(|it| slots.contains(&it.header.slot))
        };
        self.attendance.has_listed = !self.is_listing();
        self.attendance.follow_start(cx, !self.is_listing(), has_headers);
        if cx.live_peers().next().is_some() {
            let is_back = cx.view.is_caught_up(cx.members) && self.is_in_touch(cx);
            self.attendance.on_linked(cx, is_back);
        }
    }

    pub fn unjudged<'a>(
        &'a self,
        cx: &'a Env,
        holdings: &'a Holdings,
        headers: &'a Headers,
    ) -> Unjudged<'a> {
        let (candidates, ledger) = (&headers.candidates, &holdings.ledger);
        Unjudged { cx, candidates, ledger, catch_up: &self.catch_up, lists: &self.lists.blocks }
    }
}
