//! The four parts that nearly every other one reads, gathered to be passed as one reference.

use crate::capacity::Capacity;
use crate::links::Links;
use crate::membership::Membership;
use crate::scores::Scores;
use crate::{Epoch, PeerId, Time};

/// What this node knows of its peers. Only the router ever has it mutably.
pub(crate) struct Peers {
    pub members: Membership,
    pub links: Links,
    pub scores: Scores,
    pub capacity: Capacity,
}

impl Peers {
    /// Whether a dial to this member of `epoch` would go out now.
    pub fn can_dial(&self, now: Time, epoch: &Epoch, peer: PeerId) -> bool {
        Some(peer) != self.members.me()
            && epoch.validator(peer).is_some_and(|validator| validator.address.is_some())
            && self.links.may_dial(now, peer)
            && !self.scores.is_banned(now, peer)
    }
}
