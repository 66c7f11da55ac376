//! The ALPN names, by which two nodes agree on the chain, the wire version and the kind of link.
//!
//! A node's last name has version 0, which nobody speaks. Two nodes of one chain therefore always
//! finish the handshake, and can tell their operators that the versions differ. Only a node of
//! another chain fails the handshake.

use swell_protocol::ChainId;
use swell_protocol::wire::VERSIONS;

/// The wire version that this build speaks.
pub const VERSION: u8 = *VERSIONS.end();

const PREFIX: &[u8] = b"swell";

/// The version in the name that two nodes agree on if their own versions differ.
const NONE_IN_COMMON: u8 = 0;

/// What the node that dials is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Validator = b'v' as isize,
    Follower = b'f' as isize,
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Validator, Self::Follower];

    /// The kind in the name that a handshake chose from our [`offers`]. It is `None` if the peer
    /// speaks another wire version.
    pub fn chosen(name: &[u8]) -> Option<Self> {
        let &byte = name.get(PREFIX.len() + 1 + size_of::<ChainId>())?;
        Self::ALL.into_iter().find(|&kind| kind as u8 == byte)
    }
}

/// The ALPN names to offer for links of these kinds, in order of preference.
pub fn offers(chain: &ChainId, version: u8, kinds: &[Kind]) -> Vec<Vec<u8>> {
    let name = |version, kind: &[u8]| [PREFIX, &[version], &chain.0, kind].concat();
    let spoken = kinds.iter().map(|&kind| name(version, &[kind as u8]));
    spoken.chain([name(NONE_IN_COMMON, &[])]).collect()
}
