//! The key's word that it has no block for some slots. That is a signature for each of them, so it has the same rule:
//! this process must have had the right to sign the slot, and the disk must have synced that it never will.

use std::collections::{BTreeMap, VecDeque};

use swell_types::wire::repair::Slots;
use swell_types::{Membership, Slot, Time};

use super::{Signer, State, cx};
use crate::slots::is_guessed;
use crate::{Cx, Output};

/// So many runs of slots are remembered, and so many requests wait for the disk. A further one is dropped.
const MAX_RUNS: usize = 64;
const MAX_WAITING: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct Passing {
    /// The slots that this process has had the right to sign, oldest first. No other process can have had it.
    runs: VecDeque<Slots>,
    /// The slots that wait for the disk, by the first of them, each with the version that has them.
    waiting: BTreeMap<Slot, (Slots, u64)>,
}

impl Signer {
    /// Gives up these past slots for good, as far as they were this process's. [`Output::Passed`] follows for those.
    pub fn pass(&mut self, now: Time, members: &Membership, slots: Slots) {
        let Passing { runs, waiting } = &mut self.passing;
        if !matches!(self.state, State::Inquiring(_)) {
        } else if let Some(run) = runs.iter().find(|it| it.contains(slots.start)) {
            let (slots, passed) =
                (Slots { end: slots.end.min(run.end), ..slots }, &mut self.claimant.passed);
            if waiting.len() < MAX_WAITING && !waiting.contains_key(&slots.start) {
                passed.add(slots);
                waiting.insert(slots.start, (slots, passed.version));
                self.witness.grantor.save(cx!(self, now, members));
                self.release_passed();
            }
        } else if self.config.unrecorded.contains(&slots.start)
            && !self.claimant.is_copy
            && self.grants.follow_no_other(now, slots.start, members)
        {
            // An earlier process has had the right, and the guard refuses the slot.
            self.outputs.push_back(Output::Passed(Slots::only(slots.start)));
        }
    }

    /// Answers the requests that the disk has synced.
    pub(super) fn release_passed(&mut self) {
        let synced = self.witness.grantor.synced_passed;
        let done = self.passing.waiting.extract_if(.., |_, it| Some(it.1) <= synced);
        self.outputs.extend(done.map(|(_, (slots, _))| Output::Passed(slots)));
    }

    /// Notes the right to the current slot, and to those that have gone by since the last that was noted.
    pub(super) fn note_right(&mut self, now: Time, members: &Membership) {
        let (slot, calendar) = (members.slot(), members.calendar());
        let (end, runs) = (slot.saturating_add(1), &mut self.passing.runs);
        // The slot may have gone back.
        runs.retain(|it| it.start < end);
        runs.back_mut().into_iter().for_each(|it| it.end = it.end.min(end));
        let last_end = runs.back().map_or(0, |it| it.end);
        let Some(inquiry) = self.inquiry(now) else { return };
        if last_end == end || is_guessed(members) || !self.is_in_step(members, slot) {
            return;
        }
        let has_right =
            |it| self.is_free(now, inquiry, members, it) && self.grants.has_votes(it, members);
        // Of the slots after a free one, others can have had only the first rounds of the next heights.
        let begins_run =
            |&it: &Slot| [slot, it, calendar.after(it, 1).min(slot)].into_iter().all(has_right);
        let starts = [last_end, members.current_epoch().first_slot().clamp(last_end, slot), slot];
        let Some(start) = starts.into_iter().find(begins_run) else { return };
        let runs = &mut self.passing.runs;
        match runs.back_mut().filter(|it| it.end == start) {
            Some(run) => run.end = end,
            None => runs.push_back(Slots { start, end }),
        }
        runs.drain(..runs.len().saturating_sub(MAX_RUNS));
    }
}
