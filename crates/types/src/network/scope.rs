//! Which addresses a node may dial on a peer's word.
//!
//! An [address record](crate::wire::addresses) can name any address. A node that dialled them all could be made to
//! send packets into its own host or its operator's private network. So it dials an address that is not public only
//! if its own network is known to use such addresses.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::quorum::{self, Weight};
use crate::{Epoch, PeerId};

/// From where an address can be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// From the internet.
    Public,
    /// From one organisation's network: RFC 1918, carrier-grade NAT, and unique local IPv6.
    Private,
    /// From one host.
    Loopback,
}

impl Scope {
    /// An address has none if no peer can listen there: it is link-local, multicast or reserved, or has port 0.
    pub fn of(address: SocketAddr) -> Option<Self> {
        match address.ip() {
            _ if address.port() == 0 => None,
            IpAddr::V4(ip) => Self::of_v4(ip),
            IpAddr::V6(ip) => Self::of_v6(ip),
        }
    }

    fn of_v4(ip: Ipv4Addr) -> Option<Self> {
        match ip.octets() {
            [0 | 224.., ..] | [169, 254, ..] => None,
            [127, ..] => Some(Self::Loopback),
            [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..] => Some(Self::Private),
            _ if ip.is_private() => Some(Self::Private),
            _ => Some(Self::Public),
        }
    }

    fn of_v6(ip: Ipv6Addr) -> Option<Self> {
        // A gateway passes NAT64 and 6to4 packets on to the IPv4 address inside.
        let translated = |high: u16, low: u16| {
            let inner = Ipv4Addr::from_bits(u32::from(high) << 16 | u32::from(low));
            Self::of_v4(inner).filter(|&scope| scope == Self::Public)
        };
        match ip.segments() {
            _ if ip.is_loopback() => Some(Self::Loopback),
            [0x64, 0xff9b, 0, 0, 0, 0, high, low] | [0x2002, high, low, ..] => {
                translated(high, low)
            }
            [0x2000..0x4000, ..] => Some(Self::Public),
            [0xfc00..0xfe00, ..] => Some(Self::Private),
            _ => None,
        }
    }
}

/// The scopes in which a node dials addresses from records. By default that is only the public one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DialPolicy {
    private: bool,
    loopback: bool,
}

impl DialPolicy {
    /// Also allows the scope of an address that this node's operator has given: its own, or an upstream's.
    /// The address that it listens at does not count, since a public host often has a private one.
    pub fn with_own(mut self, address: SocketAddr) -> Self {
        self.private |= Scope::of(address) == Some(Scope::Private);
        self.loopback |= Scope::of(address) == Some(Scope::Loopback);
        self
    }

    /// Also allows the scopes of the roster's addresses. Each validator chooses its own entry, so a scope counts only
    /// if validators with over a third of the stake use it. `resolved` gives the address behind a name, if it is known.
    pub fn with_roster(
        mut self,
        epoch: &Epoch,
        resolved: impl Fn(PeerId) -> Option<SocketAddr>,
    ) -> Self {
        let scope_of = |peer| {
            let listed = epoch.validator(peer)?.address.as_ref()?;
            Scope::of(listed.parse().ok().or_else(|| resolved(peer))?)
        };
        let is_used = |scope| {
            let users = quorum::validators(epoch).filter(|&peer| scope_of(peer) == Some(scope));
            Weight::of(epoch, users).includes_honest()
        };
        self.private |= is_used(Scope::Private);
        self.loopback |= is_used(Scope::Loopback);
        self
    }

    /// True if the node may dial this address.
    pub fn allows(self, address: SocketAddr) -> bool {
        Scope::of(address).is_some_and(|scope| match scope {
            Scope::Public => true,
            Scope::Private => self.private,
            Scope::Loopback => self.loopback,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture;

    fn at(host: &str) -> SocketAddr {
        SocketAddr::new(host.parse().unwrap(), 7400)
    }

    #[test]
    fn each_address_has_its_scope() {
        for (scope, hosts) in [
            (Some(Scope::Public), "1.1.1.1 100.128.0.1 172.32.0.1 2a00::1 64:ff9b::1.1.1.1"),
            (Some(Scope::Private), "10.0.0.1 172.31.0.1 192.168.1.1 100.64.0.1 fd00::1"),
            (Some(Scope::Loopback), "127.0.0.1 127.9.9.9 ::1"),
            (None, "0.0.0.0 0.1.2.3 169.254.1.1 224.0.0.1 240.0.0.1 255.255.255.255"),
            (None, ":: fe80::1 fec0::1 ff02::1 ::ffff:1.1.1.1 ::ffff:127.0.0.1 ::1.1.1.1"),
            (None, "64:ff9b::127.0.0.1 64:ff9b::10.0.0.1 64:ff9b:1::1 2002:a00:1::1"),
        ] {
            hosts.split(' ').for_each(|host| assert_eq!(Scope::of(at(host)), scope, "{host}"));
        }
        assert_eq!(Scope::of("1.1.1.1:0".parse().unwrap()), None);
    }

    #[test]
    fn a_scope_is_allowed_by_the_operator_or_by_over_a_third_of_the_roster() {
        let allowed = |policy: DialPolicy| {
            ["1.1.1.1", "10.0.0.1", "127.0.0.1", "169.254.0.1"].map(|it| policy.allows(at(it)))
        };
        let of_roster = |hosts: [&str; 6]| {
            let mut validators = fixture::validators(0..6);
            for (validator, host) in validators.iter_mut().zip(hosts) {
                (validator.stake, validator.address) = (1, Some(format!("{host}:7400")));
            }
            let resolved = |_| Some(at("10.0.0.9"));
            allowed(DialPolicy::default().with_roster(&fixture::epoch(validators), resolved))
        };
        let own = |host| allowed(DialPolicy::default().with_own(at(host)));
        assert_eq!(own("2.2.2.2"), [true, false, false, false]);
        assert_eq!(own("192.168.0.1"), [true, true, false, false]);
        assert_eq!(own("::1"), [true, false, true, false]);
        let third = ["10.0.0.1", "10.0.0.2", "127.0.0.1", "127.0.0.2", "1.0.0.1", "1.0.0.2"];
        assert_eq!(of_roster(third), [true, false, false, false]);
        let more = ["10.0.0.1", "10.0.0.2", "name", "127.0.0.2", "1.0.0.1", "1.0.0.2"];
        assert_eq!(of_roster(more), [true, true, false, false]);
    }
}
