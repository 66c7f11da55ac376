//! The datagrams between a sentry and its tenants. Their first bytes are `a0` to `bf`, which no peer's are.
//!
//! | first byte | then | from |
//! |---|---|---|
//! | `a0` and the flags of a [`Header`] | a peer's address and port, and its datagram | either |
//! | `b0` to `b6` | the fields of a [`Message`], in order. Bytes after those are skipped | |

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use swell_protocol::Signature;
use swell_protocol::wire::{Field, List, Malformed, Sink};

const DATA: u8 = 0xa0;
const IPV6: u8 = 1;
const SIDE: u8 = 2;
const STRANGER: u8 = 4;
const FLAGS: u8 = 0x0f;

const PING: u8 = 0xb0;
const CHALLENGE: u8 = 0xb1;
const PROOF: u8 = 0xb2;
const REFUSAL: u8 = 0xb3;
const PONG: u8 = 0xb4;
const LOOK_UP: u8 = 0xb5;
const FOUND: u8 = 0xb6;

/// The longest header: that of an IPv6 peer.
pub const MAX_HEADER_BYTES: usize = 19;
/// A name and its port fit in this.
pub const MAX_NAME_BYTES: usize = 260;
/// The most addresses of one name that a sentry passes on.
pub const MAX_FOUND: usize = 16;

/// What goes before a peer's datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub peer: SocketAddr,
    /// True if it passes the tenant's side port.
    pub is_side: bool,
    /// True if the tenant sends it to somebody who has proved no key. Any other datagram admits its peer.
    pub is_stranger: bool,
}

impl Header {
    /// Splits a wrapped datagram, which is never empty.
    pub fn split(datagram: &[u8]) -> Option<(Self, &[u8])> {
        let (&first, rest) = datagram.split_first().filter(|it| it.0 & !FLAGS == DATA)?;
        let (ip, rest) = match first & IPV6 {
            0 => rest.split_first_chunk::<4>().map(|(&ip, rest)| (IpAddr::from(ip), rest))?,
            _ => rest.split_first_chunk::<16>().map(|(&ip, rest)| (IpAddr::from(ip), rest))?,
        };
        let (&port, inner) = rest.split_first_chunk().filter(|it| !it.1.is_empty())?;
        let peer = SocketAddr::new(ip.to_canonical(), u16::from_be_bytes(port));
        Some((Self { peer, is_side: first & SIDE != 0, is_stranger: first & STRANGER != 0 }, inner))
    }

    pub fn write(self, buffer: &mut Vec<u8>) {
        let flags =
            [(self.peer.is_ipv6(), IPV6), (self.is_side, SIDE), (self.is_stranger, STRANGER)];
        buffer.push(flags.iter().filter(|it| it.0).fold(DATA, |first, it| first | it.1));
        match self.peer.ip() {
            IpAddr::V4(ip) => buffer.extend(ip.octets()),
            IpAddr::V6(ip) => buffer.extend(ip.octets()),
        }
        buffer.extend(self.peer.port().to_be_bytes());
    }
}

/// A sentry derives it from the tenant's address and the time, and so keeps no state for a challenge.
pub type Cookie = [u8; 16];
/// A tenant draws one for each ping, and the reply repeats it.
pub type Nonce = [u8; 8];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// A tenant is alive. The cookie is that of its last proof. No reply to a stranger is longer than this.
    Ping {
        nonce: Nonce,
        cookie: Cookie,
        is_standby: bool,
    },
    /// The sentry does not know the sender of that ping.
    Challenge {
        nonce: Nonce,
        cookie: Cookie,
    },
    /// The key's signature of a [`statement`].
    Proof {
        cookie: Cookie,
        sentry: SocketAddr,
        signature: Signature,
    },
    /// The proof with this cookie is by another key, or else for another address.
    Refusal {
        cookie: Cookie,
        has_key: bool,
    },
    /// The reply to a tenant's ping, and how many datagrams the sentry has forwarded and dropped.
    Pong {
        nonce: Nonce,
        has_port: bool,
        forwarded: u64,
        dropped: u64,
    },
    /// Asks for the addresses of a `host:port`, since a name server would see who asks.
    LookUp {
        name: List<u8, MAX_NAME_BYTES>,
    },
    Found {
        name: List<u8, MAX_NAME_BYTES>,
        addresses: List<SocketAddr, MAX_FOUND>,
    },
}

/// What a tenant signs. It names the sentry, so that one sentry cannot pass on another's challenge.
pub fn statement(cookie: &Cookie, sentry: SocketAddr) -> Vec<u8> {
    [&b"swell sentry\x00\x01"[..], cookie, &sentry.encoded()].concat()
}

impl Message {
    /// Reads a datagram. Most others are told from a message by their first byte.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let is_message = Self::is_known(datagram) && datagram.len() < 1000;
        Self::read(&mut is_message.then(|| Bytes::copy_from_slice(datagram))?).ok()
    }
}

impl Field for Message {
    fn write(&self, sink: &mut impl Sink) {
        match self {
            Self::Ping { nonce, cookie, is_standby } => {
                sink.put(&PING).put(nonce).put(cookie).put(is_standby)
            }
            Self::Challenge { nonce, cookie } => sink.put(&CHALLENGE).put(nonce).put(cookie),
            Self::Proof { cookie, sentry, signature } => {
                sink.put(&PROOF).put(cookie).put(sentry).put(signature)
            }
            Self::Refusal { cookie, has_key } => sink.put(&REFUSAL).put(cookie).put(has_key),
            Self::Pong { nonce, has_port, forwarded, dropped } => {
                sink.put(&PONG).put(nonce).put(has_port).put(forwarded).put(dropped)
            }
            Self::LookUp { name } => sink.put(&LOOK_UP).put(name),
            Self::Found { name, addresses } => sink.put(&FOUND).put(name).put(addresses),
        };
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        fn get<T: Field>(input: &mut Bytes) -> Result<T, Malformed> {
            T::read(input)
        }
        Ok(match get(input)? {
            PING => Self::Ping { nonce: get(input)?, cookie: get(input)?, is_standby: get(input)? },
            CHALLENGE => Self::Challenge { nonce: get(input)?, cookie: get(input)? },
            PROOF => {
                Self::Proof { cookie: get(input)?, sentry: get(input)?, signature: get(input)? }
            }
            REFUSAL => Self::Refusal { cookie: get(input)?, has_key: get(input)? },
            PONG => Self::Pong {
                nonce: get(input)?,
                has_port: get(input)?,
                forwarded: get(input)?,
                dropped: get(input)?,
            },
            LOOK_UP => Self::LookUp { name: get(input)? },
            FOUND => Self::Found { name: get(input)?, addresses: get(input)? },
            _ => return Err(Malformed),
        })
    }

    fn is_known(bytes: &[u8]) -> bool {
        matches!(bytes, [PING..=FOUND, ..])
    }
}
