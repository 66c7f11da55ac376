//! The validators that decide between two processes with one key.
//!
//! Two groups that each have two thirds of the stake need share nobody but the key itself, and two secret
//! samples need share nobody at all. So each key has one list of *voters* in each set, which all its processes
//! work out alike. Two majorities of that list always share a voter.
//!
//! The voters are the other validators that have an address, since a spare can link only to those that it can
//! dial. If there are too many, some are chosen by priority sampling (Duffield, Lund and Thorup). That keeps
//! every group's expected share of the stake, and a set that changes little keeps most of its voters.

use std::cmp::Reverse;

use swell_types::{Epoch, PeerId, PublicKey, Validator, quorum};

/// A process with a twin keeps a link to each voter. With 30% of a large set's stake offline, one key in
/// about 1,500 lacks a majority of so many.
const MAX_VOTERS: usize = 64;

/// One key's voters in one validator set, with their weights.
#[derive(Clone, Debug)]
pub(crate) struct Voters(Vec<(PeerId, u128)>);

impl Voters {
    pub fn of(key: &PublicKey, epoch: &Epoch) -> Self {
        let all = Vec::from_iter(quorum::validators(epoch).zip(epoch.roster().validators()));
        let others = all.into_iter().filter(|(_, it)| it.key != *key);
        // Those with no stake or no address vote only where there is nobody else.
        let class = |it: &Validator| (it.stake > 0, it.address.is_some());
        let best = others.clone().map(|(_, it)| class(it)).max();
        let eligible = others.filter(|(_, it)| Some(class(it)) == best);
        let mut ranked = Vec::from_iter(eligible.map(|(peer, it)| {
            let stake = u128::from(it.stake.max(1));
            (Reverse(priority(key, &it.key, stake)), it.key, peer, stake)
        }));
        ranked.sort_unstable();
        let least = ranked.get(MAX_VOTERS).map_or(0, |&(Reverse(priority), ..)| priority);
        ranked.truncate(MAX_VOTERS);
        Self(ranked.into_iter().map(|(.., peer, stake)| (peer, stake.max(least))).collect())
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.0.iter().map(|&(peer, _)| peer)
    }

    /// True if these peers have over half of the weight, or if the key is its set's only validator.
    pub fn is_majority(&self, is_among: impl Fn(PeerId) -> bool) -> bool {
        let total: u128 = self.0.iter().map(|it| it.1).sum();
        let weight: u128 = self.0.iter().filter(|it| is_among(it.0)).map(|it| it.1).sum();
        2 * weight > total || self.0.is_empty()
    }
}

/// The stake, divided by a number between 0 and 1 that the two keys determine.
fn priority(key: &PublicKey, voter: &PublicKey, stake: u128) -> u128 {
    let hash = blake3::derive_key("swell 1 voters", [key.0, voter.0].as_flattened());
    let draw = u32::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"));
    (stake << 32) / (u128::from(draw) + 1)
}
