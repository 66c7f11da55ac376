//! Agreeing on a wire version, and writing and reading packets in it.
//!
//! A node offers one ALPN name for each version that it speaks, highest first, and TLS picks the
//! first that both ends have. Last comes a name with version 0, which nobody speaks. Two nodes of
//! one chain therefore always finish the handshake, and can tell their operators exactly what is
//! wrong. Only another chain fails it.
//!
//! A dial's name also says which [`Kind`] of link it wants, so that both ends agree on that before a
//! message is sent. Earlier releases know only the plain names, and the key then decides.

use std::ops::RangeInclusive;

use bytes::{Bytes, BytesMut};
use swell_protocol::ChainId;
use swell_protocol::wire::{Malformed, Packet};

const PREFIX: &[u8] = b"swell";

/// The version in the name that two nodes agree on if they have no other in common.
const NONE_IN_COMMON: u8 = 0;

/// What the node that dials is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Validator = b'v' as isize,
    Follower = b'f' as isize,
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Validator, Self::Follower];

    /// The kind in the name that a handshake chose from our [`offers`], unless that is a plain one.
    pub fn chosen(name: &[u8]) -> Option<Self> {
        let &byte = name.get(PREFIX.len() + 1 + size_of::<ChainId>())?;
        Self::ALL.into_iter().find(|&kind| kind as u8 == byte)
    }
}

/// The ALPN names to offer for links of these kinds, in order of preference.
pub fn offers(chain: &ChainId, versions: RangeInclusive<u8>, kinds: &[Kind]) -> Vec<Vec<u8>> {
    let plain = |version| [PREFIX, &[version], &chain.0].concat();
    let names = |version| {
        let of_kinds = kinds.iter().map(move |&kind| [plain(version), vec![kind as u8]].concat());
        of_kinds.chain([plain(version)])
    };
    versions.rev().flat_map(names).chain([plain(NONE_IN_COMMON)]).collect()
}

/// The wire version of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version(pub u8);

impl Version {
    /// The version in the name that a handshake chose from our [`offers`], if there is one.
    pub fn chosen(name: &[u8]) -> Option<Self> {
        let &version = name.strip_prefix(PREFIX)?.first()?;
        (version != NONE_IN_COMMON).then_some(Self(version))
    }

    pub fn encode(self, packet: &Packet, buffer: &mut BytesMut) {
        match self.0 {
            3 => packet.encode(buffer),
            other => unreachable!("wire version {other} was offered, but has no encoder"),
        }
    }

    pub fn decode(self, bytes: Bytes) -> Result<Packet, Malformed> {
        match self.0 {
            3 => Packet::decode(bytes),
            other => unreachable!("wire version {other} was offered, but has no decoder"),
        }
    }
}
