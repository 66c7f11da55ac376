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
use std::collections::BTreeMap;
use std::sync::Arc;

use swell_types::{Epoch, PeerId, PublicKey, Validator, quorum};

/// A process that has met a twin keeps a link to each voter. With 30% of a large set's stake offline, one key in
/// about 1,500 lacks a majority of so many.
const MAX_VOTERS: usize = 64;
/// A large set's claims go to so many validators, whatever their stakes. With 30% offline at random, one key in about
/// 81,000 lacks a majority of them.
const DRAWN_VOTERS: usize = 96;
/// If so few validators have two thirds of a large set's stake, they can vote in the place of those that are drawn.
const RICH_VOTERS: usize = 32;
/// With up to so many voters, all are asked. It then takes more than one lost disk to hide a holder.
pub(crate) const FEW_VOTERS: usize = 16;
/// Blocks must flow with 30% of the validators offline, even if those hold most of the stake.
const PERCENT_OFFLINE: u128 = 30;
/// A quorum by number leaves a margin beyond those.
const PERCENT_BY_NUMBER: usize = 65;

/// Two thirds of the stake need not include most of a key's voters. So a new host cannot take the key while those that
/// are absent could make up two thirds with its holder. For a spare, that would make a promotion useless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Rivalry {
    #[default]
    None,
    /// This process has met a twin, which may have been promoted since. It needs most of its voters.
    SilentTwin,
    /// This process has been promoted, and has yet to win. It leaves no such majority to its twin.
    Promoted,
}

/// One key's voters in one validator set, with their weights.
#[derive(Clone, Debug)]
pub(crate) struct Voters {
    epoch: Arc<Epoch>,
    /// The validator that has the key.
    owner: Option<PeerId>,
    weights: BTreeMap<PeerId, u128>,
    are_sampled: bool,
}

impl Voters {
    /// The voters that grant the key.
    pub fn of(key: &PublicKey, epoch: &Arc<Epoch>) -> Self {
        let mut ranked = Vec::from_iter(eligible(key, epoch).map(|(peer, it)| {
            let stake = u128::from(it.stake.max(1));
            (Reverse(priority(key, &it.key, stake)), it.key, peer, stake)
        }));
        ranked.sort_unstable();
        let least = ranked.get(MAX_VOTERS).map_or(0, |&(Reverse(priority), ..)| priority);
        ranked.truncate(MAX_VOTERS);
        let weights = ranked.into_iter().map(|(.., peer, stake)| (peer, stake.max(least)));
        Self::new(key, epoch, weights.collect(), least > 0)
    }

    /// The voters that give the key's slots to its processes. In a small set these are all that are eligible. A large
    /// set's are counted by number, since the 30% that are offline may hold most of the stake.
    pub fn of_claims(key: &PublicKey, epoch: &Arc<Epoch>) -> Self {
        if !quorum::is_large(epoch) {
            let weights = eligible(key, epoch).map(|(peer, it)| (peer, it.stake.max(1).into()));
            return Self::new(key, epoch, weights.collect(), false);
        }
        let mut all = Vec::from_iter(eligible(key, epoch));
        all.sort_by_cached_key(|(_, it)| (Reverse(priority(key, &it.key, 1)), it.key));
        let mut weights = BTreeMap::from_iter(all.iter().take(DRAWN_VOTERS).map(|it| (it.0, 1)));
        // A key with an address may be dialled by rich validators that have none.
        let own = owner(key, epoch).and_then(|it| epoch.validator(it));
        if own.is_none_or(|it| it.address.is_some()) {
            let everybody = quorum::validators(epoch).zip(epoch.roster().validators());
            all = everybody.filter(|(_, it)| it.key != *key).collect();
        }
        all.sort_by_key(|(_, it)| (Reverse(it.stake), it.key));
        let mut rich = Vec::from_iter(all.iter().take(RICH_VOTERS).map(|it| it.0));
        let stakes = quorum::Weight::of(epoch, rich.iter().copied().chain(owner(key, epoch)));
        for peer in rich.drain(..).filter(|_| stakes.is_quorum()) {
            weights.entry(peer).or_insert(0);
        }
        Self::new(key, epoch, weights, true)
    }

    fn new(
        key: &PublicKey,
        epoch: &Arc<Epoch>,
        weights: BTreeMap<PeerId, u128>,
        are_sampled: bool,
    ) -> Self {
        Self { epoch: epoch.clone(), owner: owner(key, epoch), weights, are_sampled }
    }

    /// False once the chain has corrected the set.
    pub fn are_of(&self, epoch: &Arc<Epoch>) -> bool {
        Arc::ptr_eq(&self.epoch, epoch)
    }

    /// True if this peer's answer can be part of a quorum.
    pub fn may_count(&self, peer: PeerId) -> bool {
        self.includes(peer) || (!self.are_of_large_set() && self.is_in_set(peer))
    }

    /// The order in which to dial the voters. Those with the most stake go first.
    pub fn rank(&self, peer: PeerId) -> impl Ord + use<> {
        Reverse(self.epoch.stake(peer))
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.weights.keys().copied()
    }

    pub fn includes(&self, peer: PeerId) -> bool {
        self.weights.contains_key(&peer)
    }

    /// True for every validator of the set, voter or not.
    pub fn is_in_set(&self, peer: PeerId) -> bool {
        self.epoch.validator(peer).is_some()
    }

    pub fn are_of_large_set(&self) -> bool {
        quorum::is_large(&self.epoch)
    }

    /// True if these peers have over half of the weight, or if the key is its set's only validator.
    pub fn is_majority(&self, is_among: impl Fn(PeerId) -> bool) -> bool {
        2 * self.weight(is_among) > self.weight(|_| true) || self.weights.is_empty()
    }

    fn weight(&self, is_among: impl Fn(PeerId) -> bool) -> u128 {
        self.weights.iter().filter(|it| is_among(*it.0)).map(|it| it.1).sum()
    }

    /// True if these peers and the key have two thirds of the stake, or are about two thirds of the validators. The
    /// key needs somebody, whatever its own stake. If it has no address it cannot link to others with none, and counts them all.
    pub fn has_two_thirds(&self, is_among: impl Fn(PeerId) -> bool) -> bool {
        let is_asked = |&it: &PeerId| {
            Some(it) != self.owner && (!self.are_of_large_set() || self.includes(it))
        };
        let others = || quorum::validators(&self.epoch).filter(is_asked);
        let is_owner_hidden = self.owner.is_some_and(|it| self.is_hidden(it));
        let counts = |&it: &PeerId| is_among(it) || (is_owner_hidden && self.is_hidden(it));
        let counted = || others().filter(counts).chain(self.owner);
        others().any(&is_among)
            && (quorum::Weight::of(&self.epoch, counted()).is_quorum()
                || 100 * counted().count() >= PERCENT_BY_NUMBER * (others().count() + 1))
    }

    /// True if this peer is no majority, and the others that the key can link to are more than blocks must flow without:
    /// over 30% of the validators, both by number and by stake.
    pub fn is_too_few(&self, peer: PeerId) -> bool {
        let all = || quorum::validators(&self.epoch);
        let is_owner_hidden = self.owner.is_some_and(|it| self.is_hidden(it));
        let can_link = |it: PeerId| !(is_owner_hidden && self.is_hidden(it));
        let absent = || all().filter(|&it| Some(it) != self.owner && it != peer && can_link(it));
        let stake = |peer| u128::from(self.epoch.stake(peer));
        let is_many = |part: u128, whole: u128| 100 * part > PERCENT_OFFLINE * whole;
        !self.is_majority(|it| it == peer)
            && is_many(absent().count() as u128, all().count() as u128)
            && is_many(absent().map(stake).sum(), all().map(stake).sum())
    }

    fn is_hidden(&self, peer: PeerId) -> bool {
        !self.includes(peer) && self.epoch.validator(peer).is_some_and(|it| it.address.is_none())
    }

    /// True if these peers are all the voters, or a majority that leaves no two thirds for another process.
    pub fn leaves_no_quorum(&self, is_among: impl Fn(PeerId) -> bool) -> bool {
        self.peers().all(&is_among)
            || (self.is_majority(&is_among) && !self.has_two_thirds(|it| !is_among(it)))
    }

    /// True if these peers can take the key from its holder. They need over two thirds of the weight, counting the
    /// key's, so that a few liars cannot make up a majority for both. A sample has no such margin with 30% offline.
    pub fn can_revoke(&self, is_among: impl Fn(PeerId) -> bool) -> bool {
        let own = self.owner.map_or(0, |it| u128::from(self.epoch.stake(it)));
        let has_margin = 3 * (own + self.weight(&is_among)) > 2 * (own + self.weight(|_| true));
        (has_margin || self.are_sampled) && self.is_majority(is_among)
    }
}

fn owner(key: &PublicKey, epoch: &Epoch) -> Option<PeerId> {
    let mut all = quorum::validators(epoch).zip(epoch.roster().validators());
    all.find(|(_, it)| it.key == *key).map(|it| it.0)
}

/// The other validators of a set. Those with no stake or no address vote only where the key can link to nobody else.
fn eligible<'a>(
    key: &PublicKey,
    epoch: &'a Epoch,
) -> impl Iterator<Item = (PeerId, &'a Validator)> {
    let all = quorum::validators(epoch).zip(epoch.roster().validators());
    let others = Vec::from_iter(all.filter(|(_, it)| it.key != *key));
    let has_address = |it: &Validator| it.address.is_some();
    let is_public = owner(key, epoch).and_then(|it| epoch.validator(it)).is_none_or(has_address);
    let class = move |it: &Validator| (is_public || has_address(it), it.stake > 0, has_address(it));
    let best = others.iter().map(|(_, it)| class(it)).max();
    others.into_iter().filter(move |(_, it)| Some(class(it)) == best)
}

/// The stake, divided by a number between 0 and 1 that the two keys determine.
fn priority(key: &PublicKey, voter: &PublicKey, stake: u128) -> u128 {
    let hash = blake3::derive_key("swell 1 voters", [key.0, voter.0].as_flattened());
    let draw = u32::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"));
    (stake << 32) / (u128::from(draw) + 1)
}
