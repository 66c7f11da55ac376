//! Where the chain's own store meets the swarm: the blocks that peers want of it.

use swell_codec::Root;

use super::Swarm;
use crate::Event;
use crate::catalog::Outcome;

impl Swarm {
    /// Whether a peer that looks for this root gains by the chain's copy. A header says nothing of
    /// that, since any proposer can sign any root and send none of it.
    pub(super) fn may_be_supplied(&self, root: Root) -> bool {
        self.lacks(root) && self.catalog.outcome_of(root) != Some(Outcome::Invalid)
    }

    pub(super) fn tend_wanted(&mut self) {
        for (peer, root) in self.wanted.take_due(self.cx.now) {
            if self.may_be_supplied(root) {
                self.wanted.on_reported(peer, root);
                self.cx.report(Event::Wanted(root));
            }
        }
    }
}
