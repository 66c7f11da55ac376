//! Every stake threshold. Liars hold a third of the stake at most.
//!
//! [`Weight`] compares stake with a threshold. [`Quorum`] says whom to ask and when enough have
//! answered, also in a set that is too large for one node to hear two thirds of its stake.

mod sample;

use std::cmp::Reverse;
use std::sync::Arc;

use self::sample::Sample;
use crate::{Epoch, IndexSet, Membership, PeerId};

/// A node links to every validator of a set up to this size. A larger set is sampled.
pub const SMALL_SET: usize = 128;

/// True if the set has over [`SMALL_SET`] validators.
pub fn is_large(epoch: &Epoch) -> bool {
    epoch.roster().validators().len() > SMALL_SET
}

/// A node that starts draws about so many validators by stake and dials them: its sample, and the keepers of its pins.
const DRAWS_AT_START: f64 = 64.0;
/// In a set up to this size, a node can afford a link from every validator at once.
const SET_WITHOUT_HUBS: usize = 3 * SMALL_SET;

/// About how many validators draw this one when they start, beyond the [`SMALL_SET`] that any node can take at once.
pub fn excess_visitors(epoch: &Epoch, peer: PeerId) -> f64 {
    let count = epoch.roster().validators().len();
    let chance = 1.0 - (-DRAWS_AT_START * Weight::of(epoch, [peer]).share()).exp();
    if count > SET_WITHOUT_HUBS { (count as f64 * chance - SMALL_SET as f64).max(0.0) } else { 0.0 }
}

/// True for a *hub*: a validator with so much stake that it cannot keep a link with everybody who draws it.
pub fn is_hub(epoch: &Epoch, peer: PeerId) -> bool {
    excess_visitors(epoch, peer) > 0.0
}

/// True if this node alone holds two thirds of the current set's stake.
pub fn is_own(members: &Membership) -> bool {
    Weight::of(members.current_epoch(), members.me()).is_quorum()
}

/// The validators of an epoch, in the order of its roster.
pub fn validators(epoch: &Epoch) -> impl Iterator<Item = PeerId> + '_ {
    epoch.peers().iter().copied()
}

/// The greatest value that over a third of the stake has named or exceeded, so that liars cannot raise it.
/// The peers must be distinct.
pub fn honest_max<T: Ord + Copy>(
    epoch: &Epoch,
    values: impl IntoIterator<Item = (PeerId, T)>,
) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by_key(|&(_, value)| Reverse(value));
    let mut weight = Weight::of(epoch, []);
    values.into_iter().find_map(|(peer, value)| {
        weight.stake += u128::from(epoch.stake(peer));
        weight.includes_honest().then_some(value)
    })
}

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

    /// A stake that the caller has already summed.
    pub fn of_stake(epoch: &Epoch, stake: u128) -> Self {
        Self { stake, total: epoch.total_stake() }
    }

    /// A share by number, where a node's contacts stand for a large set.
    pub fn by_count(some: usize, all: usize) -> Self {
        Self { stake: some as u128, total: all as u128 }
    }

    /// The same stake as a share of all validators but `me`, which must not be among these.
    pub fn without(self, epoch: &Epoch, me: Option<PeerId>) -> Self {
        Self { total: self.total - Self::of(epoch, me).stake, ..self }
    }

    /// The share of the stake, from 0 to 1.
    pub fn share(self) -> f64 {
        self.stake as f64 / self.total as f64
    }

    /// True if this is more stake than `other`.
    pub fn exceeds(self, other: Self) -> bool {
        self.stake > other.stake
    }

    /// True for over two thirds of the stake.
    pub fn is_supermajority(self) -> bool {
        3 * self.stake > 2 * self.total
    }

    /// True for over a third of the stake, which includes an honest validator.
    pub fn includes_honest(self) -> bool {
        3 * self.stake > self.total
    }

    /// True for over two thirds of the stake of `all`, which includes these validators.
    pub fn is_most_of(self, all: Self) -> bool {
        3 * self.stake > 2 * all.stake
    }

    /// The least stake that [includes an honest validator](Self::includes_honest).
    pub fn least_honest(epoch: &Epoch) -> u128 {
        epoch.total_stake() / 3 + 1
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

/// One node's test of whether enough of an epoch's validators have answered. Make it once for each epoch.
#[derive(Clone, Debug)]
pub struct Quorum {
    epoch: Arc<Epoch>,
    /// Only a large set has a sample.
    sample: Option<Sample>,
    candidates: Arc<[PeerId]>,
}

impl Quorum {
    /// Draws a large set's sample from `secret`, which peers must not know. Parts of a node that pass
    /// the same secret get the same sample, and so need the same links.
    pub fn new(secret: &[u8; 32], epoch: &Arc<Epoch>, me: Option<PeerId>) -> Self {
        let sample = is_large(epoch).then(|| Sample::draw(secret, epoch, me));
        let mut by_stake = Vec::from_iter(validators(epoch));
        by_stake.sort_by_key(|&peer| Reverse(epoch.stake(peer)));
        let mut seen = IndexSet::from_iter(me.map(|me| me.0));
        let in_order = sample.iter().flat_map(Sample::draws).chain(by_stake);
        let candidates = in_order.filter(|&peer| seen.insert(peer.0)).collect();
        Self { epoch: epoch.clone(), sample, candidates }
    }

    /// The epoch whose stakes are used.
    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.epoch
    }

    /// Every other validator, in the order in which to ask them: a large set's sample first, then by
    /// falling stake. The first 24 of a sample are enough if all answer, and about 60 if 30% are offline.
    pub fn candidates(&self) -> &[PeerId] {
        &self.candidates
    }

    /// True if these validators hold two thirds of the stake. A sample proves over a third, and never two thirds:
    /// most samples are carried by 55%.
    pub fn is_met(&self, answered: &IndexSet) -> bool {
        self.weight(answered).is_quorum()
    }

    /// True if these validators cannot all be liars: they hold over a third of the stake, or carry a
    /// large set's sample.
    pub fn includes_honest(&self, peers: &IndexSet) -> bool {
        self.weight(peers).includes_honest() || self.is_sample_carried(|it| peers.contains(it.0))
    }

    /// The stake of these validators.
    pub fn weight(&self, peers: &IndexSet) -> Weight {
        Weight::of(&self.epoch, peers.iter().map(PeerId))
    }

    /// True if the set is large, and these validators carry its sample.
    pub fn is_sample_carried(&self, is_among: impl Fn(PeerId) -> bool) -> bool {
        self.sample.as_ref().is_some_and(|sample| sample.is_carried(is_among))
    }
}

#[cfg(test)]
mod tests;
