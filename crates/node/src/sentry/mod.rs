//! Sentries: hosts that forward one node's datagrams, so that no peer learns its address.
//!
//! A sentry has no key, no disk and no part in the protocol. QUIC stays end to end, so it can only drop and delay. It
//! obeys a *tenant*: a process that has signed its challenge with the key. The tenant wraps each datagram in a header
//! that names the peer, which fits in the bytes that chunks leave of an MTU of 1,500.
//!
//! Peers tell a key's processes apart by their addresses. So one tenant has the sentry's own port, and each can have a
//! *side port* of its own. The sentry's port goes to another tenant only if its holder is silent or on standby.
//!
//! Each of a node's sentries is one end of its links' [paths](crate::transport), so a dead or flooded one is a failed path.
//!
//! | module | what it decides |
//! |---|---|
//! | `format` | what a tenant and its sentry say to each other |
//! | `server` | who is a tenant, and which has the sentry's port |
//! | `proofs` | whose proofs of the key are checked |
//! | `flows` | which peers' datagrams reach a tenant |
//! | `outbox` | which datagrams leave in one burst |
//! | `client` | which of a node's sentries answer |
//! | `tunnel` | how a node's datagrams are wrapped |

mod client;
mod flows;
mod format;
mod outbox;
mod proofs;
mod server;
#[cfg(test)]
mod tests;
mod tunnel;

pub(crate) use client::Sentries;
pub use client::SentryStatus;
pub use server::Sentry;
pub(crate) use tunnel::Exit;

use std::io;
use std::sync::Arc;

use swell_protocol::wire::addresses::MAX_ADDRESSES;
use swell_protocol::{BadAddress, SecretKey, check_address};

use crate::socket::Socket;

/// Why a node cannot use the sentries that it was given.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSentries {
    /// An address record has no room for so many.
    #[error("`sentries` has {0} addresses; give {MAX_ADDRESSES} at most")]
    TooMany(usize),
    /// The node could not send to one.
    #[error("the address {0:?} in `sentries` {1}")]
    Address(String, BadAddress),
    /// One is named twice.
    #[error("`sentries` has {0:?} twice; name each sentry once")]
    Repeated(String),
}

/// Checks the form of each `host:port`. It looks no name up.
pub(crate) fn check(addresses: &[String]) -> Result<(), BadSentries> {
    if addresses.len() > MAX_ADDRESSES {
        return Err(BadSentries::TooMany(addresses.len()));
    }
    for (nth, address) in addresses.iter().enumerate() {
        check_address(address).map_err(|fault| BadSentries::Address(address.clone(), fault))?;
        if addresses[..nth].contains(address) {
            return Err(BadSentries::Repeated(address.clone()));
        }
    }
    Ok(())
}

/// A socket, and the sentries through which it sends.
type Hidden = (Box<dyn Socket>, Option<Arc<Sentries>>);

/// Has a socket send only through these sentries, if there are any.
pub(crate) fn hide(
    socket: Box<dyn Socket>,
    names: &[String],
    key: &SecretKey,
) -> io::Result<Hidden> {
    if names.is_empty() {
        return Ok((socket, None));
    }
    let sentries = Sentries::new(names, key.clone(), socket.local_addr().is_ipv6())?;
    Ok((Box::new(tunnel::Tunnel::new(socket, sentries.clone())), Some(sentries)))
}
