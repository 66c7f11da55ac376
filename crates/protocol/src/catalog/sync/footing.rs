//! How far the chain is known to have come, as opposed to the slot that this node has been told.

use std::time::Duration;

use super::Sync;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::{Epoch, PeerId, Slot, Time};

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
        // A node that is behind hears of each later slot from one peer first, and that backs the last.
        let is_behind = self.is_behind(peers);
        let is_recent = |peer| {
            word(peer).is_some_and(|it| (is_behind || it.slot <= last) && now - it.at < BACKED_FOR)
        };
        let has_left = members
            .me()
            .is_some_and(|me| members.epochs().iter().all(|epoch| epoch.validator(me).is_none()));
        let agreeing = self.weigh_links(|peer| word(peer).is_some_and(|it| it.slot <= last), peers);
        let is_backed = (agreeing.are_most || agreeing.has_honest)
            && (self.has_heard_enough(members) || is_behind)
            && peers.links.live().any(is_recent);
        let is_alone =
            self.weigh_links(|_| false, peers).are_most && peers.links.live().next().is_none();
        is_backed || ((has_left || is_alone) && !members.is_out_of_step())
    }

    /// Weighs the live links that `count`, in the current epoch. A node outside it has only a sample.
    fn weigh_links(&self, counts: impl Fn(PeerId) -> bool, peers: &Peers) -> Backing {
        let epoch = peers.members.current_epoch();
        let is_member = peers.members.me().is_some_and(|me| epoch.validator(me).is_some());
        Backing::of(epoch, counts, is_member && self.witnesses.is_mesh(epoch), peers)
    }

    /// Whether the live links that `count` must have a signer of any certificate of this epoch.
    pub fn are_most(&self, epoch: &Epoch, counts: impl Fn(PeerId) -> bool, peers: &Peers) -> bool {
        Backing::of(epoch, counts, self.witnesses.is_mesh(epoch), peers).are_most
    }
}

impl Backing {
    /// Unless it is `by_stake`, the links to the epoch's validators are taken for a sample of them.
    fn of(epoch: &Epoch, counts: impl Fn(PeerId) -> bool, by_stake: bool, peers: &Peers) -> Self {
        let stake_of = |peer| epoch.validator(peer).map(|it| u128::from(it.stake));
        let counted = peers.links.live().filter(|&peer| counts(peer)).filter_map(stake_of);
        let (theirs, own, all) = if by_stake {
            (counted.sum(), peers.members.me().and_then(stake_of).unwrap_or(0), epoch.total_stake())
        } else {
            let linked = peers.links.linked().iter().filter_map(|&peer| stake_of(peer));
            (counted.count() as u128, 0, linked.count().max(1) as u128)
        };
        Self { are_most: 3 * (theirs + own) >= 2 * all, has_honest: 3 * theirs > all }
    }
}
