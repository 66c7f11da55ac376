//! How far the chain is known to have come, as opposed to the slot that this node has been told.

use std::time::Duration;

use super::Sync;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::{PeerId, Slot, Time};

/// A peer's word on the slot backs the node's own for this long: two questions, and the leeway.
const BACKED_FOR: Duration = Duration::from_secs(3);

/// What some of a node's links amount to.
pub(crate) struct Backing {
    /// The validators that are not among them, other than this node, hold a third of the stake at most.
    pub are_most: bool,
    /// Liars could not be all of them.
    pub has_honest: bool,
}

impl Sync {
    /// The latest slot that this node's chain has told, or that an honest peer has reached.
    pub fn frontier(&self, members: &Membership) -> Slot {
        members.slot().max(self.proven_slot.unwrap_or(0))
    }

    /// Whether peers have lately shown that the chain is not beyond the [frontier](Self::frontier). A
    /// node whose last validator set has expired, or that is alone in its own, has nobody to ask.
    pub fn is_frontier_backed(&self, now: Time, peers: &Peers) -> bool {
        let members = &peers.members;
        let last = *members.calendar().live(self.frontier(members)).end();
        let word = |peer| self.witnesses.words.get(&peer);
        let is_recent =
            |peer| word(peer).is_some_and(|it| it.slot <= last && now - it.at < BACKED_FOR);
        let has_left = members
            .me()
            .is_some_and(|me| members.epochs().iter().all(|epoch| epoch.validator(me).is_none()));
        let agreeing = self.weigh_links(|peer| word(peer).is_some_and(|it| it.slot <= last), peers);
        let is_backed = (agreeing.are_most || agreeing.has_honest)
            && (self.has_heard_enough(members) || self.is_behind(peers))
            && peers.links.live().any(is_recent);
        let is_alone =
            self.weigh_links(|_| false, peers).are_most && peers.links.live().next().is_none();
        is_backed || ((has_left || is_alone) && !members.is_out_of_step())
    }

    /// Weighs the live links that `count`. Where a node is linked to only some validators, since the
    /// network is large or it is not one of them, those are taken for a sample.
    pub fn weigh_links(&self, counts: impl Fn(PeerId) -> bool, peers: &Peers) -> Backing {
        let (epoch, links) = (peers.members.current_epoch(), &peers.links);
        let counted = Vec::from_iter(links.live().filter(|&peer| counts(peer)));
        let stake_of = |peer| epoch.validator(peer).map(|it| u128::from(it.stake));
        let own = peers.members.me().and_then(stake_of).filter(|_| self.witnesses.is_mesh(epoch));
        let (theirs, own, all) = match own {
            Some(own) => (counted.into_iter().filter_map(stake_of).sum(), own, epoch.total_stake()),
            None => (counted.len() as u128, 0, links.linked().len().max(1) as u128),
        };
        Backing { are_most: 3 * (theirs + own) >= 2 * all, has_honest: 3 * theirs > all }
    }
}
