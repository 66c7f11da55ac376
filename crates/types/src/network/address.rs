//! The addresses that a peer can dial: an IP address or a DNS name (RFC 1123), and a port.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

/// Why nobody could dial an address. Each text follows the words "the address".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAddress {
    /// It has white space.
    #[error("has a space; remove that")]
    Space,
    /// It is a URL or a multiaddress.
    #[error("has a scheme or a path; write it as host:port alone")]
    Url,
    /// It begins with a node's identity, as CometBFT's peers do.
    #[error("has an identity before its @; write it as host:port alone")]
    Identity,
    /// It is an IPv6 address with no brackets or no port.
    #[error("is IPv6; write it as [address]:port")]
    Brackets,
    /// It has no port, several, or one out of range.
    #[error("needs one port from 1 to 65535; write it as host:port")]
    Port,
    /// It is `0.0.0.0` or `[::]`.
    #[error("is only for listening; give the one that others dial")]
    Unspecified,
    /// It is a multicast or broadcast address.
    #[error("is a multicast or broadcast address; give one host's")]
    Multicast,
    /// It is a link-local IPv6 address, or has a zone.
    #[error("has a meaning only on one link; give a global address with no %zone")]
    LinkLocal,
    /// It is an IPv4 address in IPv6's form, which a socket of IPv4 alone cannot dial.
    #[error("is IPv4 inside IPv6; write it as a.b.c.d:port")]
    Mapped,
    /// It ends in a number and is no IPv4 address. A resolver would read `010` as 8.
    #[error("is not IPv4; write four numbers from 0 to 255, with no leading zeros")]
    Numbers,
    /// It is no DNS name.
    #[error("is no host name; use ASCII letters, digits, hyphens and dots")]
    Name,
}

/// Checks the form of `host:port`. It looks no name up, so every node gets the same answer.
pub fn check_address(address: &str) -> Result<(), BadAddress> {
    let require = |holds: bool, fault| if holds { Ok(()) } else { Err(fault) };
    require(!address.contains(char::is_whitespace), BadAddress::Space)?;
    require(!address.contains('/'), BadAddress::Url)?;
    require(!address.contains('@'), BadAddress::Identity)?;
    require(!address.contains('%'), BadAddress::LinkLocal)?;
    if let Ok(socket) = address.parse::<SocketAddr>() {
        require(socket.port() > 0, BadAddress::Port)?;
        return check_ip(socket.ip());
    }
    let (host, port) = address.rsplit_once(':').ok_or(BadAddress::Port)?;
    let is_ipv6 = |text: &str| text.parse::<Ipv6Addr>().is_ok();
    require(!is_ipv6(address) && !is_ipv6(host), BadAddress::Brackets)?;
    let is_port = !port.starts_with('+') && port.parse::<u16>().is_ok_and(|port| port > 0);
    require(is_port, BadAddress::Port)?;
    require(!host.starts_with('['), BadAddress::Brackets)?;
    require(!host.contains(':'), BadAddress::Port)?;

    let name = host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase();
    // Container networks put underscores in their names.
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let is_label = |label: &str| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label.bytes().all(is_allowed)
            && label.trim_matches('-') == label
    };
    require(name.len() <= MAX_NAME_BYTES && name.split('.').all(is_label), BadAddress::Name)?;
    let last = name.rsplit('.').next().unwrap_or_default();
    let (digits, radix) = last.strip_prefix("0x").map_or((last, 10), |digits| (digits, 16));
    require(!digits.chars().all(|digit| digit.is_digit(radix)), BadAddress::Numbers)
}

fn check_ip(ip: IpAddr) -> Result<(), BadAddress> {
    match ip {
        _ if ip.is_unspecified() => Err(BadAddress::Unspecified),
        _ if ip.is_multicast() => Err(BadAddress::Multicast),
        IpAddr::V4(ip) if ip.is_broadcast() => Err(BadAddress::Multicast),
        IpAddr::V6(ip) if ip.is_unicast_link_local() => Err(BadAddress::LinkLocal),
        IpAddr::V6(ip) if ip.to_ipv4_mapped().is_some() => Err(BadAddress::Mapped),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::BadAddress::*;
    use super::*;

    #[test]
    fn addresses_and_names_are_taken() {
        for address in
            ["10.0.0.2:7400", "[2001:db8::1]:1", "Val-1.example.org.:65535", "net_v0_1:9", "3f:9"]
        {
            assert_eq!(check_address(address), Ok(()), "{address}");
        }
    }

    #[test]
    fn each_mistake_is_named() {
        let long = format!("{}.org:9", "a".repeat(64));
        for (fault, addresses) in [
            (Space, &[" 10.0.0.2:9", "host:9\n", "host:\u{a0}9"][..]),
            (Url, &["udp://host:9", "/ip4/10.0.0.2/udp/9", "host:9/"]),
            (Identity, &["abab@10.0.0.2:9"]),
            (Brackets, &["fd77::2", "fd77::2:7400", "1:2:3:4:5:6:7:8:9", "[host]:9"]),
            (
                Port,
                &["", "host", "host:", "host:0", "1.1.1.1:0", "host:+9", "1.1.1.1:9:9", "[::1]"],
            ),
            (Unspecified, &["0.0.0.0:9", "[::]:9"]),
            (Multicast, &["224.0.0.1:9", "255.255.255.255:9", "[ff02::1]:9"]),
            (LinkLocal, &["[fe80::1]:9", "[fe80::1%eth0]:9", "[fd77::1%2]:9"]),
            (Mapped, &["[::ffff:10.0.0.2]:9"]),
            (Numbers, &["10.077.0.2:9", "10.1:9", "10.0.0.256:9", "0X7f000001:9", "1.1.1.1.:9"]),
            (Name, &[":9", "a..b:9", "-a:9", "bücher.example:9", "a,b:9", "\"a\":9", &long]),
        ] {
            for address in addresses {
                assert_eq!(check_address(address), Err(fault), "{address:?}");
            }
        }
    }
}
