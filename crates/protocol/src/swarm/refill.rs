//! Getting custody back after a start, or after the disk has lost it.
//!
//! An operator who is told that a node is ready may empty the next node's disk. So a node is not ready until it
//! has learnt of every retained block, and has what it owes of each that anybody can give. That is asked once:
//! a gap that opens later, which any proposer can bring about, is filled in the background.

use super::Swarm;
use crate::catalog::Survey;
use crate::signal::Signal;
use crate::transfers::Env;
use crate::{BlockId, CustodyStatus, Header, PeerId, Slot};

pub(super) enum Refill {
    Surveying(Survey),
    /// It waits for the blocks as far as this slot.
    Fetching(Slot),
    Done,
}

impl Refill {
    pub fn new() -> Self {
        Self::Surveying(Survey::default())
    }

    pub fn survey(&mut self) -> Option<&mut Survey> {
        if let Self::Surveying(survey) = self { Some(survey) } else { None }
    }
}

impl Swarm {
    /// Whether it has yet to get back the custody that it lacked when it started, or has lost since.
    pub fn is_refilling(&self) -> bool {
        !self.is_follower() && !matches!(self.refill, Refill::Done)
    }

    pub(super) fn custody_status(&self) -> CustodyStatus {
        if self.is_follower() {
            return CustodyStatus::default();
        }
        let is_live = |&id: &BlockId| self.transfers.live_alias(id).is_some();
        let (to_fetch, unobtainable) =
            self.recovery.count_gaps(self.transfers.ids().filter(is_live));
        CustodyStatus { refilling: self.is_refilling(), to_fetch, unobtainable }
    }

    pub(super) fn review_refill(&mut self) {
        if self.peers.members.is_out_of_step() {
            self.survey_from(*self.peers.members.live_slots().start());
        }
        if !self.is_refilling() || !self.is_caught_up() {
            return;
        }
        if let Some(survey) = self.refill.survey()
            && survey.tend(&mut self.cx, &mut self.sync, &self.catalog, &self.peers)
        {
            self.refill = Refill::Fetching(self.slot());
        }
        if let Refill::Fetching(last) = self.refill
            && !self.recovery.waits_for_custody(last, env!(self))
        {
            self.refill = Refill::Done;
        }
    }

    /// A peer has listed a header. If its round has no name, enough peers' word may stand in for that.
    pub(super) fn on_listed(&mut self, peer: PeerId, header: Header) {
        let members = &self.peers.members;
        self.refill.survey().into_iter().for_each(|survey| survey.on_sent(peer, header.slot));
        if let Some(survey) = self.refill.survey()
            && self.catalog.get(header.id()).is_none()
            && survey.on_listed(peer, &header, &self.config.chain, members)
            && self.catalog.restore(self.cx.now, header, members).is_some()
        {
            self.cx.raise(Signal::Admitted(header.id()));
        }
    }

    /// The slot has moved on from this one. If it has leapt, what peers have told was of other slots.
    pub(super) fn refill_after(&mut self, was: Slot) {
        let has_leapt = !self.calendar().live(was).contains(&self.slot());
        if has_leapt && self.slot() < was {
            self.refill = Refill::new();
        } else if has_leapt && self.refill.survey().is_some() {
            self.survey_from(was);
        }
    }

    /// There may be blocks from this slot on that the node has not heard of.
    fn survey_from(&mut self, slot: Slot) {
        match self.refill.survey() {
            Some(survey) => survey.forget_from(slot, &self.peers.members),
            None => self.refill = Refill::Surveying(Survey::from_slot(slot)),
        }
    }

    /// The headers of this slot can now be judged. If it is over, there may be blocks that were not known.
    pub(super) fn refill_from(&mut self, slot: Slot) {
        if slot < *self.peers.members.live_slots().start() {
            self.survey_from(slot);
        }
    }

    /// Chunks have been lost. A block that has none left shows that a file or the directory has gone.
    pub(super) fn refill_if_gone(&mut self, id: BlockId) {
        if self.custody.held(id).is_empty() && self.refill.survey().is_none() {
            self.refill = Refill::Fetching(self.slot().max(id.slot));
        }
    }
}
