//! Agreeing on a wire version, and writing and reading packets in it.
//!
//! A node offers one ALPN name for each version that it speaks, highest first, and TLS picks the
//! first that both ends have. Last comes a name with version 0, which nobody speaks. Two nodes of
//! one chain therefore always finish the handshake, and can tell their operators exactly what is
//! wrong. Only another chain fails it.

use std::ops::RangeInclusive;

use bytes::{Bytes, BytesMut};
use swell_protocol::ChainId;
use swell_protocol::wire::{Malformed, Packet};

const PREFIX: &[u8] = b"swell";

/// The version in the name that two nodes agree on if they have no other in common.
const NONE_IN_COMMON: u8 = 0;

/// The ALPN names to offer, in order of preference.
pub fn offers(chain: &ChainId, versions: RangeInclusive<u8>) -> Vec<Vec<u8>> {
    let versions = versions.rev().chain([NONE_IN_COMMON]);
    versions.map(|version| [PREFIX, &[version], &chain.0].concat()).collect()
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
            2 => packet.encode(buffer),
            other => unreachable!("wire version {other} was offered, but has no encoder"),
        }
    }

    pub fn decode(self, bytes: Bytes) -> Result<Packet, Malformed> {
        match self.0 {
            2 => Packet::decode(bytes),
            other => unreachable!("wire version {other} was offered, but has no decoder"),
        }
    }
}
