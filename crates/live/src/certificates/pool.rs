//! The shares that have come for one block, and the choice of those to add up.
//!
//! Aggregates that have a signer in common cannot be added. So each covers one lane, and each lane's heaviest is
//! taken first. A liar can then displace an honest collector's aggregate only with one that has more stake.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::job::Part;
use crate::{Aggregate, Epoch, IndexSet, PeerId};

/// A lane, a sender and, for a share that it has forwarded, the signer's position.
type Key = (usize, PeerId, Option<u32>);

#[derive(Default)]
pub(super) struct Pool {
    /// Each sender's heaviest aggregate for each lane, with its stake.
    parts: BTreeMap<Key, (u128, Aggregate)>,
}

/// The validators at these positions of the roster.
pub(super) fn peers_at<'a>(
    epoch: &'a Epoch,
    positions: &'a IndexSet,
) -> impl Iterator<Item = PeerId> + 'a {
    positions.iter().filter_map(|at| epoch.find(&epoch.roster().validators().get(at as usize)?.key))
}

/// The lane of all of an aggregate's signers, if they have one.
pub(super) fn lane_of(aggregate: &Aggregate, epoch: &Epoch) -> Option<usize> {
    let mut lanes = peers_at(epoch, &aggregate.signers).map(|peer| epoch.lanes().lane_of(peer));
    let first = lanes.next()?;
    first.filter(|_| lanes.all(|lane| lane == first))
}

impl Pool {
    /// Returns true if the aggregate is of this validator set, and has more signers than its sender has shown before.
    pub fn add(&mut self, epoch: &Epoch, lane: usize, (sender, aggregate): Part) -> bool {
        self.insert(epoch, (lane, sender, None), aggregate)
    }

    /// Adds one of the many single shares that a forwarder may send for a lane.
    pub fn add_single(&mut self, epoch: &Epoch, lane: usize, (sender, share): Part) -> bool {
        let signer = share.signers.iter().next();
        self.insert(epoch, (lane, sender, signer), share)
    }

    fn insert(&mut self, epoch: &Epoch, key: Key, aggregate: Aggregate) -> bool {
        let stake = peers_at(epoch, &aggregate.signers).map(|it| u128::from(epoch.stake(it))).sum();
        let is_news = aggregate.set == epoch.fingerprint()
            && aggregate.signers.end() as usize <= epoch.roster().validators().len()
            && self.parts.get(&key).is_none_or(|(old, _)| *old < stake);
        if is_news {
            self.parts.insert(key, (stake, aggregate));
        }
        is_news
    }

    pub fn remove(&mut self, liars: &[PeerId]) {
        self.parts.retain(|(_, sender, _), _| !liars.contains(sender));
    }

    /// Parts with distinct signers, from the lanes that pass a test, and all their signers.
    pub fn select(
        &self,
        is_wanted: impl Fn(usize) -> bool,
    ) -> (Vec<(PeerId, &Aggregate)>, IndexSet) {
        let mut parts =
            Vec::from_iter(self.parts.iter().filter(|((lane, ..), _)| is_wanted(*lane)));
        parts.sort_by_key(|(_, (stake, _))| Reverse(*stake));
        let (mut chosen, mut signers) = (Vec::new(), IndexSet::EMPTY);
        for (&(_, sender, _), (_, aggregate)) in parts {
            if signers.first_common(&aggregate.signers).is_none() {
                signers.add_all(&aggregate.signers);
                chosen.push((sender, aggregate));
            }
        }
        (chosen, signers)
    }
}

/// Copies parts for a job.
pub(super) fn owned(parts: Vec<(PeerId, &Aggregate)>) -> Vec<Part> {
    parts.into_iter().map(|(sender, aggregate)| (sender, aggregate.clone())).collect()
}
