//! Whom a node follows, and who may follow it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use swell_protocol::live::Live;
use swell_protocol::{FollowerId, PeerId, PublicKey};

use crate::ValidatorSet;
use crate::transport::Kind;

/// Every follower is looked at for each packet that any of them is sent. Serve more in tiers.
const MAX_FOLLOWERS: usize = 256;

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
        let (key, address) = text.split_once('@').map_or((text, None), |(k, at)| (k, Some(at)));
        let has_port = |at: &str| at.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
        let key = key.parse().ok().filter(|_| address.is_none_or(has_port));
        Ok(Self { key: key.ok_or(BadFollowing::Syntax)?, address: address.map(Into::into) })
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
    /// The text names no upstream.
    #[error("this is not an upstream; write KEY or KEY@HOST:PORT, with 64 hexadecimal digits")]
    Syntax,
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
    /// There are too many followers.
    #[error("a node serves {MAX_FOLLOWERS} followers at most; let some of them follow others")]
    Followers,
}

/// What an operator has said about it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Following {
    pub upstreams: Vec<Upstream>,
    pub followers: Vec<PublicKey>,
    pub other_followers: usize,
}

impl Following {
    pub fn check(&self, key: PublicKey) -> Result<(), BadFollowing> {
        let keys = Vec::from_iter(self.upstreams.iter().map(|it| it.key).chain([key]));
        let is_repeated = |(at, key)| keys[..at].contains(key);
        if self.upstreams.len() > Live::MAX_UPSTREAMS || keys.iter().enumerate().any(is_repeated) {
            return Err(BadFollowing::Upstreams);
        }
        if self.followers.len().saturating_add(self.other_followers) > MAX_FOLLOWERS {
            return Err(BadFollowing::Followers);
        }
        Ok(())
    }

    /// Warns of upstreams that cannot be dialled. One is enough, and a later set may have the others.
    pub fn check_addresses(&self, sets: &[ValidatorSet]) {
        let validators = || sets.iter().flat_map(|set| set.roster.validators());
        let is_listed = |key| validators().any(|it| it.key == key && it.address.is_some());
        for lost in self.upstreams.iter().filter(|it| it.address.is_none() && !is_listed(it.key)) {
            tracing::warn!("{}", BadFollowing::NoAddress(lost.key));
        }
    }

    pub fn kind(&self) -> Kind {
        if self.upstreams.is_empty() { Kind::Validator } else { Kind::Follower }
    }

    pub fn seats(&self) -> Seats {
        let listed = self.followers.iter().copied().map(Some);
        let keys = listed.chain(std::iter::repeat_n(None, self.other_followers)).collect();
        Seats { keys, listed: self.followers.len() }
    }
}

/// The key that has each [`FollowerId`], or had it last. The listed ones come first, and keep theirs.
#[derive(Default)]
pub(crate) struct Seats {
    keys: Vec<Option<PublicKey>>,
    listed: usize,
}

impl Seats {
    /// The connection that a follower gets, if any. Nobody is pushed out for it.
    pub fn take(&mut self, key: PublicKey, is_taken: impl Fn(PeerId) -> bool) -> Option<PeerId> {
        let connection = |seat: usize| FollowerId(seat as u16).connection();
        let free = || (self.listed..self.keys.len()).find(|&seat| !is_taken(connection(seat)));
        let seat = self.keys.iter().position(|&it| it == Some(key)).or_else(free)?;
        self.keys[seat] = Some(key);
        Some(connection(seat))
    }

    /// Whether some are for keys that the operator has not named.
    pub fn are_open(&self) -> bool {
        self.keys.len() > self.listed
    }

    /// The keys that the operator has named.
    pub fn listed(&self) -> impl Iterator<Item = PublicKey> {
        self.keys[..self.listed].iter().flatten().copied()
    }
}
