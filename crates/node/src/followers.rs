//! Whom a node follows, and who may follow it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use swell_protocol::live::{Live, Newcomer, Welcome};
use swell_protocol::{BadAddress, BadKey, FollowerId, PeerId, PublicKey, check_address};

use crate::validators::ValidatorSet;

/// Every follower is looked at for each packet that any of them is sent. Serve more in tiers.
pub const MAX_FOLLOWERS: usize = 256;
/// In a public network a node has so many places for strangers, unless its operator gives a number. That is twice the most
/// seats, since followers try several sources for each that they keep.
const PUBLIC_PLACES: usize = 128;
/// In a public network, one in so many places for strangers is only for brief visits, so that a full node can still refer newcomers to others.
const BRIEF_PART: usize = 4;

/// A node that a follower gets its blocks from. It is written `KEY`, or `KEY@HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Upstream {
    /// The key that it must prove.
    pub key: PublicKey,
    /// Where it is reached. The default is its address in the roster, which only a validator has.
    pub address: Option<String>,
}

impl FromStr for Upstream {
    type Err = BadFollowing;

    fn from_str(text: &str) -> Result<Self, BadFollowing> {
        let text = text.trim();
        let (key, address) = text.split_once('@').map_or((text, None), |(k, at)| (k, Some(at)));
        address.map(check_address).transpose().map_err(|fault| match fault {
            BadAddress::Port => BadFollowing::Syntax,
            fault => BadFollowing::Address(fault),
        })?;
        let key = key.parse().map_err(BadFollowing::Key)?;
        check_key(&key)?;
        Ok(Self { key, address: address.map(Into::into) })
    }
}

impl fmt::Display for Upstream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.key)?;
        self.address.iter().try_for_each(|address| write!(f, "@{address}"))
    }
}

impl TryFrom<String> for Upstream {
    type Error = BadFollowing;

    fn try_from(text: String) -> Result<Self, BadFollowing> {
        text.parse()
    }
}

impl From<Upstream> for String {
    fn from(upstream: Upstream) -> Self {
        upstream.to_string()
    }
}

/// Why a node cannot follow, or be followed, as it was told to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFollowing {
    /// An upstream's address has no port.
    #[error("this is not an upstream; write KEY or KEY@HOST:PORT")]
    Syntax,
    /// An upstream does not begin with a key.
    #[error("an upstream is KEY or KEY@HOST:PORT, and {0}")]
    Key(BadKey),
    /// Nobody could dial an upstream's address.
    #[error("an upstream's address {0}")]
    Address(BadAddress),
    /// There are too many upstreams, or they are not all different nodes.
    #[error(
        "these upstreams will not do; name {} at most, each once, and not this node itself",
        Live::MAX_UPSTREAMS
    )]
    Upstreams,
    /// An upstream cannot be dialled until a validator set has it. A node only warns of that.
    #[error("the roster has no address for the upstream {0}; write it as KEY@HOST:PORT")]
    NoAddress(PublicKey),
    /// A set has the follower's own key.
    #[error(
        "this follower's key is a validator's; remove `upstreams`, and restart it as one, or if \
         that validator has left, follow with a new key and an empty data directory"
    )]
    InRoster,
    /// A validator was given a setting that only a follower has.
    #[error("{0} is for followers, and this node has no `upstreams`; remove it, or name some")]
    NoFollower(&'static str),
    /// A validator was given an archive's directory, whose old blocks it would delete.
    #[error(
        "the data directory is an archive of {0} slots, and this node has no `upstreams`; name some, or give up its old blocks with `keep_slots = 0`"
    )]
    Archive(u64),
    /// Nobody can have this key.
    #[error("{0} is no Ed25519 key; check its digits")]
    NoKey(PublicKey),
    /// There are too many followers.
    #[error("a node serves {MAX_FOLLOWERS} followers at most; let some of them follow others")]
    Followers,
}

/// What an operator has said about it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Following {
    pub upstreams: Vec<Upstream>,
    pub followers: Vec<PublicKey>,
    pub other_followers: Option<usize>,
}

impl Following {
    pub fn check(&self, key: PublicKey) -> Result<(), BadFollowing> {
        let keys = Vec::from_iter(self.upstreams.iter().map(|it| it.key).chain([key]));
        let is_repeated = |(at, key)| keys[..at].contains(key);
        if self.upstreams.len() > Live::MAX_UPSTREAMS || keys.iter().enumerate().any(is_repeated) {
            return Err(BadFollowing::Upstreams);
        }
        self.upstreams.iter().try_for_each(|it| check_key(&it.key))?;
        check_followers(&self.followers, self.other_followers.unwrap_or(0))
    }

    /// Warns of upstreams that cannot be dialled. One is enough, and a later set may have the others.
    pub fn check_addresses(&self, sets: &[ValidatorSet]) {
        let validators = || sets.iter().flat_map(|set| set.roster.validators());
        let is_listed = |key| validators().any(|it| it.key == key && it.address.is_some());
        for lost in self.upstreams.iter().filter(|it| it.address.is_none() && !is_listed(it.key)) {
            tracing::warn!("{}", BadFollowing::NoAddress(lost.key));
        }
    }

    pub fn places(&self, is_public: bool) -> Places {
        Places::new(&self.followers, self.other_followers, is_public)
    }
}

pub(crate) fn check_followers(listed: &[PublicKey], others: usize) -> Result<(), BadFollowing> {
    let fit = listed.len().saturating_add(others) <= MAX_FOLLOWERS;
    if fit { listed.iter().try_for_each(check_key) } else { Err(BadFollowing::Followers) }
}

fn check_key(key: &PublicKey) -> Result<(), BadFollowing> {
    if key.is_well_formed() { Ok(()) } else { Err(BadFollowing::NoKey(*key)) }
}

/// Who may have one [`FollowerId`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// Only this key, which the operator has named.
    Listed(PublicKey),
    /// Any key. This one has it, or had it last.
    Open(Option<PublicKey>),
    /// Nobody.
    Closed,
}

impl Place {
    fn key(self) -> Option<PublicKey> {
        match self {
            Self::Listed(key) | Self::Open(Some(key)) => Some(key),
            Self::Open(None) | Self::Closed => None,
        }
    }
}

/// Who may connect as a follower, by [`FollowerId`].
#[derive(Default)]
pub struct Places {
    is_public: bool,
    /// A stranger's visit is brief if more than so many have places.
    lasting: usize,
    /// The place that was last given to a stranger. They go round, since each has an allowance of connections.
    last_taken: usize,
    own: Vec<Place>,
    /// The guests that the protocol has admitted, by their connections.
    guests: BTreeMap<PeerId, PublicKey>,
}

fn connection(place: usize) -> PeerId {
    FollowerId(place as u16).connection()
}

impl Places {
    /// The places of a node that has no connection yet.
    pub fn new(listed: &[PublicKey], others: Option<usize>, is_public: bool) -> Self {
        let mut places = Self { is_public, ..Self::default() };
        places.assign(listed, others, |_| false);
        places
    }

    /// Makes a place for each `listed` key, and so many for `others`: by default none, unless the network is
    /// public. A follower that is connected keeps its
    /// place while there is room for it. Gives the connections of those that have lost theirs.
    pub fn assign(
        &mut self,
        listed: &[PublicKey],
        others: Option<usize>,
        is_taken: impl Fn(PeerId) -> bool,
    ) -> Vec<PeerId> {
        let room = if self.is_public { MAX_FOLLOWERS.saturating_sub(listed.len()) } else { 0 };
        let public = PUBLIC_PLACES.min(room);
        let mut others = others.unwrap_or(public);
        // A sole place stays a lasting one, or no stranger could stay at all.
        let brief = if self.is_public && others > 1 { others.div_ceil(BRIEF_PART) } else { 0 };
        self.lasting = others - brief;
        let (mut waiting, mut displaced) = (BTreeSet::from_iter(listed), Vec::new());
        for (at, place) in self.own.iter_mut().enumerate() {
            *place = match place.key() {
                Some(key) if waiting.remove(&key) => Place::Listed(key),
                Some(key) if others > 0 && is_taken(connection(at)) => {
                    others -= 1;
                    Place::Open(Some(key))
                }
                _ => {
                    displaced.push(connection(at));
                    Place::Closed
                }
            };
        }
        let open = std::iter::repeat_n(Place::Open(None), others);
        let mut new = waiting.into_iter().copied().map(Place::Listed).chain(open);
        for closed in self.own.iter_mut().filter(|place| **place == Place::Closed) {
            *closed = new.next().unwrap_or(Place::Closed);
        }
        self.own.extend(new);
        displaced
    }

    /// Gives a guest's connection to this key, or to none.
    pub fn assign_guest(&mut self, connection: PeerId, key: Option<PublicKey>) {
        self.guests.remove(&connection);
        self.guests.extend(key.map(|key| (connection, key)));
    }

    /// The connection that a follower gets, if any. Nobody is pushed out for it.
    pub fn take(&mut self, key: PublicKey, is_taken: impl Fn(PeerId) -> bool) -> Option<PeerId> {
        if let Some(own) = self.own.iter().position(|place| place.key() == Some(key)) {
            return Some(connection(own));
        }
        if let Some((&guest, _)) = self.guests.iter().find(|&(_, &guest)| guest == key) {
            return Some(guest);
        }
        let is_free =
            |&at: &usize| matches!(self.own[at], Place::Open(_)) && !is_taken(connection(at));
        let free = (self.last_taken + 1..self.own.len()).chain(0..self.own.len()).find(is_free)?;
        self.last_taken = free;
        self.own[free] = Place::Open(Some(key));
        Some(connection(free))
    }

    /// What the protocol is told of the follower that has just got this connection, from this address.
    pub fn newcomer(
        &self,
        peer: PeerId,
        address: SocketAddr,
        is_taken: impl Fn(PeerId) -> bool,
    ) -> Option<Newcomer> {
        let is_stranger = |&(at, place): &(usize, &Place)| {
            matches!(place, Place::Open(_)) && connection(at) != peer && is_taken(connection(at))
        };
        let is_full = || self.own.iter().enumerate().filter(is_stranger).count() >= self.lasting;
        let (key, welcome) = match self.own.get(usize::from(FollowerId::of(peer)?.0)) {
            Some(&Place::Listed(key)) => (key, Welcome::Listed),
            Some(place) => (place.key()?, if is_full() { Welcome::Brief } else { Welcome::Open }),
            None => (*self.guests.get(&peer)?, Welcome::Open),
        };
        Some(Newcomer { key, address, welcome })
    }

    /// Whether the network is public.
    pub fn is_public(&self) -> bool {
        self.is_public
    }

    /// Whether some are for keys that the operator has not named.
    pub fn are_open(&self) -> bool {
        self.own.iter().any(|place| matches!(place, Place::Open(_)))
    }

    /// The keys that the operator has named.
    pub fn listed(&self) -> impl Iterator<Item = PublicKey> {
        self.own
            .iter()
            .filter(|place| matches!(place, Place::Listed(_)))
            .filter_map(|place| place.key())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_public_node_keeps_some_of_any_number_of_places_for_brief_visits() {
        let lasting = |others, is_public| Places::new(&[], others, is_public).lasting;
        assert_eq!([1, 2, 8].map(|others| lasting(Some(others), true)), [1, 1, 6]);
        assert_eq!([lasting(None, true), lasting(Some(8), false)], [96, 8]);
    }

    #[test]
    fn a_new_list_displaces_only_those_for_whom_there_is_no_room() {
        let [a, b, c, d] = [1, 2, 3, 4].map(|byte| PublicKey([byte; 32]));
        let mut places = Places::default();
        places.assign(&[a, b], Some(1), |_| false);
        let [of_a, of_b, of_c] = [a, b, c].map(|key| places.take(key, |_| false).unwrap());
        assert_eq!(places.take(d, |_| true), None);

        // One is no longer listed and finds an open place, and a stranger is listed now.
        assert_eq!(places.assign(&[b, c], Some(1), |_| true), []);
        assert_eq!([a, b, c].map(|key| places.take(key, |_| true)), [of_a, of_b, of_c].map(Some));
        assert_eq!(places.assign(&[d, c, d], Some(0), |_| true), [of_a, of_b]);
        assert_eq!([a, b, d].map(|key| places.take(key, |_| false)), [None, None, Some(of_a)]);
        assert_eq!((places.own.len(), places.are_open()), (3, false));
    }
}
