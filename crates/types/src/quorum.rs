//! Every stake threshold. Liars hold a third of the stake at most.

use crate::{Epoch, PeerId};

/// Some validators' part of an epoch's stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Weight {
    stake: u128,
    total: u128,
}

impl Weight {
    /// The stake of these peers, which must be distinct. Peers outside the epoch have none.
    pub fn of(epoch: &Epoch, peers: impl IntoIterator<Item = PeerId>) -> Self {
        let stake = peers.into_iter().map(|peer| u128::from(epoch.stake(peer))).sum();
        Self { stake, total: epoch.total_stake() }
    }

    /// True for over a third of the stake, which includes an honest validator.
    pub fn includes_honest(self) -> bool {
        3 * self.stake > self.total
    }

    /// True for over half of the stake.
    pub fn is_majority(self) -> bool {
        2 * self.stake > self.total
    }

    /// True for two thirds of the stake or more, which includes a signer of every certificate.
    pub fn is_quorum(self) -> bool {
        3 * self.stake >= 2 * self.total
    }
}
