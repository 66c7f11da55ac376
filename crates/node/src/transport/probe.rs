//! Asking who is at an address, without disturbing anyone.
//!
//! A node shows and proves its key before it asks for the dialler's. So a probe dials from a socket
//! of its own, reads that much, and hangs up. The node never sees a key: it logs nothing, and its
//! connection to the validator on whose behalf we ask stays as it is.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection, DatagramEvent, Event};
use swell_protocol::{ChainId, PublicKey, SecretKey};

use super::DONE;
use super::handshake::is_mismatch;
use super::quic::{self, QuicSettings};
use crate::random::random_bytes;
use crate::socket::Route;

/// As long as a node waits for its own dials.
const PATIENCE: Duration = Duration::from_secs(2);

/// How often QUIC's timers are looked at.
const STEP: Duration = Duration::from_millis(50);

/// A dial that is repeated five times, asked for proof and finished takes less than half of these.
/// Whoever answers could otherwise draw any number.
const MAX_DATAGRAMS: usize = 32;

/// What answered a [`probe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probed {
    /// A node of this chain and a wire version of ours, which proved that it holds this key.
    Node(PublicKey, Duration),
    /// A node of this chain, which speaks none of our wire versions.
    OtherVersion,
    /// A node of another chain, or some other QUIC server.
    Foreign,
    /// The host said that nothing listens on the port.
    Closed,
    /// Nothing came back.
    Silent,
}

/// Finds out who is at `address`, and how long it takes to answer. It blocks for 2 s at most.
pub fn probe(chain: &ChainId, address: SocketAddr) -> io::Result<Probed> {
    match handshake(chain, address) {
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Ok(Probed::Closed),
        outcome => outcome,
    }
}

fn handshake(chain: &ChainId, address: SocketAddr) -> io::Result<Probed> {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(address)?;
    socket.set_read_timeout(Some(STEP))?;

    let settings = QuicSettings::new(chain, &SecretKey::from_bytes(random_bytes()));
    let (mut endpoint, start) = (settings.endpoint(), Instant::now());
    let now = Instant::now;
    let (_, mut connection) =
        (endpoint.connect(now(), settings.client(address), address)).map_err(io::Error::other)?;
    let (mut datagram, mut left) = ([0; 2048], MAX_DATAGRAMS);
    while start.elapsed() < PATIENCE {
        connection.handle_timeout(now());
        transmit(&socket, &mut connection, &mut left)?;
        let bytes = match socket.recv(&mut datagram) {
            Ok(bytes) => datagram[..bytes].into(),
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Err(error),
            Err(_) => continue,
        };
        let event = endpoint.handle(
            now(),
            Route { remote: address, local_ip: None },
            bytes,
            &mut Vec::new(),
        );
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            connection.handle_event(event);
        }
        while let Some(event) = connection.poll() {
            match event {
                Event::Connected => {
                    let (key, took) = (quic::peer_key(&connection), start.elapsed());
                    connection.close(now(), DONE.into(), Bytes::new());
                    transmit(&socket, &mut connection, &mut left)?;
                    if quic::kind(&connection).is_none() {
                        return Ok(Probed::OtherVersion);
                    }
                    return Ok(key.map_or(Probed::Foreign, |key| Probed::Node(key, took)));
                }
                Event::ConnectionLost { reason } if is_mismatch(&reason) => {
                    return Ok(Probed::Foreign);
                }
                Event::ConnectionLost { reason } => return Err(io::Error::other(reason)),
                _ => {}
            }
        }
    }
    Ok(Probed::Silent)
}

fn transmit(socket: &UdpSocket, connection: &mut Connection, left: &mut usize) -> io::Result<()> {
    let mut buffer = Vec::new();
    while *left > 0
        && let Some(transmit) = connection.poll_transmit(Instant::now(), 1, &mut buffer)
    {
        *left -= 1;
        socket.send(&buffer[..transmit.size])?;
        buffer.clear();
    }
    Ok(())
}
