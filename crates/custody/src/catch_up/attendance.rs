//! The slots in which only this process can have used its key.
//!
//! A restart looks the same as a restored backup, and a spare may sign while this process is cut off. So for other
//! slots the ledger does not show all that the key has confirmed, and repair must keep whatever peers list.

use std::ops::Range;

use swell_types::wire::repair::Slots;
use swell_types::{Config, Membership, Slot, Time};

use super::PAUSE;
use super::recovery::Recovery;
use crate::chain::is_slot_guessed;
use crate::cx::Env;

/// What is known of the time before this process.
#[derive(Clone, Copy, Debug)]
enum Start {
    /// The process has yet to catch up.
    Unknown,
    /// This slot was the last that had begun when it first caught up. It has yet to read its first lists.
    Reading(Slot),
    /// The disk and the chain were both new.
    First,
    /// An earlier process may have used the key up to this slot.
    After(Slot),
}

#[derive(Clone, Copy, Debug)]
pub struct Attendance {
    start: Start,
    /// From this slot on the node has been running and in step, so it owes each block a verdict event.
    pub first_slot: Slot,
    /// The first slot in which this process had caught up.
    pub in_step_from: Option<Slot>,
    /// True while no round is reading lists.
    pub has_listed: bool,
    pub recovery: Recovery,
    /// The slot in which the last outage has ended.
    returned_in: Slot,
    /// A twin that this process has met may have signed for earlier slots.
    twin_before: Slot,
    /// When this process last had a link, and its slot then.
    linked: Option<(Time, Slot)>,
    /// The slots that have begun while it had none, in which a twin may have come and gone. The last range has no end
    /// until the node has caught up again.
    absences: [Slots; 2],
}

impl Attendance {
    pub fn new(config: &Config, members: &Membership) -> Self {
        Self {
            start: Start::Unknown,
            first_slot: members.slot(),
            in_step_from: None,
            has_listed: false,
            recovery: Recovery::new(config.has_run),
            returned_in: 0,
            twin_before: 0,
            linked: None,
            absences: Default::default(),
        }
    }

    /// Finds out whether this is the key's first process. With `has_lists`, the node has read its peers' lists, and
    /// `has_headers` says whether it has seen any header of some slots.
    pub fn follow_start(
        &mut self,
        cx: &Env,
        has_lists: bool,
        has_headers: impl Fn(Range<Slot>) -> bool,
    ) {
        if !cx.view.is_caught_up(cx.members) || is_slot_guessed(cx) {
            return;
        }
        if let Start::Unknown = self.start {
            // A chain that replays has been further. One that has been over a retention further has made a false jump.
            let is_replay = !cx.members.follows_clock()
                && cx.members.calendar().oldest(cx.view.reached) <= cx.frontier();
            let reached = if is_replay { cx.view.reached } else { 0 };
            self.start = Start::Reading(cx.frontier().max(reached));
        }
        if let Start::Reading(slot) = self.start
            && has_lists
        {
            let is_new = !cx.config.has_run && cx.members.calendar().oldest(slot) == 0;
            self.start =
                if is_new && !has_headers(0..slot) { Start::First } else { Start::After(slot) };
        }
    }

    /// An outage or a pause has ended.
    pub fn on_return(&mut self, cx: &Env) {
        self.returned_in = cx.frontier();
    }

    /// Another process with this key may have been signing until now.
    pub fn on_twin(&mut self, cx: &Env) {
        self.twin_before = cx.members.calendar().after(cx.frontier(), cx.members.leeway());
    }

    /// `is_back` says that the node has caught up since its last absence.
    pub fn on_linked(&mut self, cx: &Env, is_back: bool) {
        let [past, last] = &mut self.absences;
        if let Some((at, slot)) = self.linked.replace((cx.now, cx.members.slot()))
            && cx.now - at >= PAUSE
            && matches!(self.start, Start::First | Start::After(_))
        {
            *last = last.join(Slots::onwards(slot.saturating_add(1)));
        } else if is_back && !last.is_empty() {
            let end = cx.members.calendar().after(cx.frontier(), cx.members.leeway());
            let earlier = if past.end > cx.members.oldest_slot() { *past } else { Slots::NONE };
            *past = earlier.join(Slots { end, ..std::mem::take(last) });
        }
    }

    /// True if this process was cut off or paused in a slot, so that a spare may have had its key.
    pub fn was_absent(&self, slot: Slot) -> bool {
        self.absences[0].join(self.absences[1]).contains(slot)
    }

    /// True if a slot began after this process had started, and after it last met a twin.
    pub fn has_run_for(&self, slot: Slot) -> bool {
        let first = match self.start {
            Start::First => 0,
            Start::After(slot) => slot.saturating_add(1),
            Start::Unknown | Start::Reading(_) => return false,
        };
        slot >= first.max(self.twin_before)
    }

    /// True if this process has also had no outage since a slot, in which a twin could have come and gone unseen.
    pub fn has_watched(&self, slot: Slot) -> bool {
        self.has_run_for(slot) && slot > self.returned_in
    }

    /// True if this node must raise a verdict event for each block of a slot, even if nobody asks.
    pub fn owes_verdicts(&self, cx: &Env, slot: Slot) -> bool {
        // A node that has once been in step still owes the verdicts of the slots in which it lagged.
        let first_due = self.in_step_from.map_or(self.first_slot, |it| it.min(self.first_slot));
        cx.authority().takes_part(cx, cx.members.epoch_of(slot)) && slot >= first_due
    }
}
