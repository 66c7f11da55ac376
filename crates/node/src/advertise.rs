//! The addresses that an operator has a node advertise.
//!
//! A record holds IP addresses only, so that no name server can turn a proven record against a victim. The node
//! therefore looks up its own names, and signs a new record when their addresses change.

use std::net::{SocketAddr, ToSocketAddrs};

use swell_protocol::wire::addresses::MAX_ADDRESSES;
use swell_protocol::{BadAddress, Scope, check_address};

/// Why a node cannot advertise what it was told to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAdvertisement {
    /// A record has no room for so many.
    #[error("`advertise` has {0} addresses; give {MAX_ADDRESSES} at most")]
    TooMany(usize),
    /// Nobody could dial one.
    #[error("the address {0:?} in `advertise` {1}")]
    Address(String, BadAddress),
    /// Peers would refuse to dial one.
    #[error("the address {0:?} in `advertise` is link-local or reserved; give one that peers dial")]
    Reserved(String),
}

/// Checks the form of each `host:port`. It looks no name up.
pub fn check(addresses: &[String]) -> Result<(), BadAdvertisement> {
    if addresses.len() > MAX_ADDRESSES {
        return Err(BadAdvertisement::TooMany(addresses.len()));
    }
    for address in addresses {
        check_address(address)
            .map_err(|fault| BadAdvertisement::Address(address.clone(), fault))?;
        if address.parse().is_ok_and(|address| Scope::of(address).is_none()) {
            return Err(BadAdvertisement::Reserved(address.clone()));
        }
    }
    Ok(())
}

/// What one `host:port` stands for in a record: for a name, its addresses in ascending order. It may block.
pub fn resolve(address: &str) -> Vec<SocketAddr> {
    if let Ok(address) = address.parse() {
        return vec![address];
    }
    // Many hosts give their own name a loopback address, which is of no use to a peer.
    let is_usable = |scope| scope != Scope::Loopback || address.starts_with("localhost:");
    let found = address.to_socket_addrs().into_iter().flatten();
    let mut found = Vec::from_iter(found.filter(|&it| Scope::of(it).is_some_and(is_usable)));
    found.sort();
    found.dedup();
    found
}

/// The addresses of a record, from those that each entry of `advertise` [stands for](resolve). An entry's lowest address
/// of each family comes before the further addresses of any, so that one name cannot crowd out the others.
pub(crate) fn choose<'a>(
    entries: impl Iterator<Item = &'a [SocketAddr]> + Clone,
) -> Vec<SocketAddr> {
    let of_families = |all: &'a [SocketAddr]| all.chunk_by(|a, b| a.is_ipv4() == b.is_ipv4());
    let lowest = entries.clone().flat_map(of_families).map(|family| &family[0]);
    let mut chosen = Vec::new();
    for &address in lowest.chain(entries.flatten()) {
        if chosen.len() < MAX_ADDRESSES && !chosen.contains(&address) {
            chosen.push(address);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_names_further_addresses_fill_the_room_that_the_entries_leave() {
        let list = |text: &str| Vec::from_iter(text.split(' ').map(|it| it.parse().unwrap()));
        let entries = [list("1.0.0.1:9 1.0.0.2:9 1.0.0.3:9 [2001:db8::1]:9"), list("2.0.0.1:9")];
        let chosen = choose(entries.iter().map(Vec::as_slice));
        assert_eq!(chosen, list("1.0.0.1:9 [2001:db8::1]:9 2.0.0.1:9 1.0.0.2:9"));
    }

    #[test]
    fn what_no_peer_would_dial_is_refused() {
        let check = |text: &str| check(&Vec::from_iter(text.split(',').map(String::from)));
        assert_eq!(check("192.0.2.1:9,[2001:db8::1]:9,host:9,127.0.0.1:9"), Ok(()));
        assert_eq!(check("a:1,b:1,c:1,d:1,e:1"), Err(BadAdvertisement::TooMany(5)));
        for (text, fault) in [("host", BadAddress::Port), ("0.0.0.0:9", BadAddress::Unspecified)] {
            assert_eq!(check(text), Err(BadAdvertisement::Address(text.into(), fault)));
        }
        assert_eq!(check("169.254.0.1:9"), Err(BadAdvertisement::Reserved("169.254.0.1:9".into())));
    }
}
