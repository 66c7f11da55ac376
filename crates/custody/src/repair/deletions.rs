//! How far blocks have been deleted, here and at honest peers.
//!
//! A deletion shows that a slot was past both its slots and its time. That stays true after the retention is raised,
//! and after a restart has made every node forget how old the slot is.
//!
//! A chain that has leapt far ahead and comes back looks like one that replays, though the slots between have had no blocks.
//! A node that was in step with its peers right up to the leap knows that, so it notes the [`Leap`].

use std::collections::BTreeSet;

use swell_types::quorum::Weight;
use swell_types::{RETAINED_SLOTS, Slot, Time, quorum};

use crate::catch_up::PAUSE;
use crate::chain::is_slot_guessed;
use crate::cx::{Cx, Env};
use crate::passes::Passes;
use crate::view::MAX_LEAD_RETENTIONS;
use crate::{DiskJob, Leap};

#[derive(Clone, Copy, Debug, Default)]
pub struct Deletions {
    /// Earlier slots have been deleted by an earlier process on this disk, or by an honest peer.
    pub on_disk: Slot,
    /// A quorum without this node has deleted no slot from this one on, so its own deletions prove nothing there.
    kept_from: Option<Slot>,
    /// All of a follower's upstreams have deleted earlier slots.
    upstream: Slot,
    /// The last leap that an earlier process has seen.
    pub leap: Option<Leap>,
    /// The last time at which this node was in step with its peers, and its slot then.
    in_step: Option<(Time, Slot)>,
}

/// The first slot that is too far from `slot` for the chain to have run there.
fn far_from(cx: &Env, slot: Slot) -> Slot {
    let calendar = cx.members.calendar();
    calendar.after(slot, MAX_LEAD_RETENTIONS * calendar.retained())
}

impl Deletions {
    /// Earlier slots have been deleted, perhaps under a shorter retention.
    pub fn before(&self, cx: &Env) -> Slot {
        self.here(cx).max(self.upstream)
    }

    /// Like [`before`](Self::before), without the deletion of a block of a false slot, which says nothing of the true
    /// ones. This disk has `reached` a slot. An upstream leaves such a deletion out of what it tells its followers, since
    /// one that returns while the chain replays cannot know how far that had come.
    pub fn true_before(&self, cx: &Env, reached: Slot) -> Slot {
        let (calendar, own) = (cx.members.calendar(), cx.members.slot());
        let reached = own.max(reached).max(cx.view.reached);
        let last_true =
            calendar.before(reached, RETAINED_SLOTS).max(calendar.after(own, calendar.retained()));
        let here = Some(self.here(cx)).filter(|&it| it <= last_true);
        let may_replay = !cx.members.follows_clock();
        here.max(Some(self.upstream).filter(|&it| it <= last_true || may_replay)).unwrap_or(0)
    }

    fn here(&self, cx: &Env) -> Slot {
        let leap = self.leap.filter(|it| far_from(cx, cx.frontier()) <= it.to);
        let limits = self.kept_from.into_iter().chain(leap.map(|it| it.deleted_before));
        limits.fold(self.on_disk, Slot::min)
    }

    /// The node is in step. No block can have come and gone in the slots that it has passed within a moment.
    fn note_leap(&mut self, cx: &mut Cx) {
        let slot = cx.members.slot();
        let is_told = !cx.members.follows_clock() && !is_slot_guessed(cx);
        let is_in_step = is_told && cx.view.is_caught_up(cx.members);
        if let Some((at, last)) = self.in_step.filter(|_| is_told)
            && cx.now - at < PAUSE
            && slot >= far_from(cx, last)
        {
            cx.disk(DiskJob::Leapt(*cx.members.live_slots().start()));
            self.in_step = None;
        } else if is_in_step {
            self.in_step = Some((cx.now, slot));
        }
    }

    /// A validator stores what an honest peer has deleted, since all the disks that did so may be replaced.
    pub fn on_lists(&mut self, cx: &mut Cx, lists: &Passes) {
        self.note_leap(cx);
        let deleted = lists.since(Time::ZERO).map(|(peer, list)| (peer, list.deleted_before));
        if cx.is_follower() {
            self.upstream = deleted.map(|it| it.1).min().unwrap_or(0);
            return;
        }
        // A peer that names no slot has a new disk, or still has the shorter retention.
        let (epoch, deleted) = (cx.quorum.epoch(), Vec::from_iter(deleted.filter(|it| it.1 > 0)));
        let is_kept_from = |slot: &Slot| {
            Weight::of(epoch, deleted.iter().filter(|it| it.1 <= *slot).map(|it| it.0)).is_quorum()
        };
        self.kept_from =
            BTreeSet::from_iter(deleted.iter().map(|it| it.1)).into_iter().find(is_kept_from);
        let honest = quorum::honest_max(epoch, deleted).unwrap_or(0);
        if honest > self.on_disk {
            self.on_disk = honest;
            cx.disk(DiskJob::DeletedBefore(honest));
        }
    }
}
