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
use swell_protocol::wire::addresses::AddressRecord;
use swell_protocol::{ChainId, PublicKey, SecretKey};

use super::endpoint::Endpoint;
use super::handshake::is_mismatch;
use super::quic::{self, QuicSettings};
use super::{DONE, lookup};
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
    Prober { chain: *chain, local_ip: Ipv6Addr::UNSPECIFIED.into() }.probe(address)
}

/// Makes handshakes on behalf of a node, from sockets of their own. Each call blocks for 2 s at most.
#[derive(Clone, Copy)]
pub struct Prober {
    pub chain: ChainId,
    /// Where the node listens. What cannot be reached from there is of no use to it.
    pub local_ip: IpAddr,
}

impl Prober {
    /// True if this key completes a handshake at the address.
    pub fn finds(self, key: PublicKey, address: SocketAddr) -> bool {
        matches!(self.probe(address), Ok(Probed::Node(found, _)) if found == key)
    }

    /// Asks the node with the key `asked` for the [record](super::lookup) of `subject`. It fails if that node is not there.
    pub fn look_up(
        self,
        asked: PublicKey,
        address: SocketAddr,
        subject: PublicKey,
    ) -> io::Result<Option<AddressRecord>> {
        let mut call = Call::dial(self, address, Some(&lookup::question(subject)))?;
        loop {
            match call.next_event()?.ok_or(ErrorKind::TimedOut)? {
                Event::Connected if quic::peer_key(&call.connection) != Some(asked) => {
                    call.hang_up()?;
                    return Err(ErrorKind::InvalidData.into());
                }
                Event::ConnectionLost { reason } => return Ok(lookup::record_in(&reason)),
                _ => {}
            }
        }
    }

    fn probe(self, address: SocketAddr) -> io::Result<Probed> {
        match self.identify(address) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Ok(Probed::Closed),
            outcome => outcome,
        }
    }

    fn identify(self, address: SocketAddr) -> io::Result<Probed> {
        let mut call = Call::dial(self, address, None)?;
        while let Some(event) = call.next_event()? {
            match event {
                Event::Connected => {
                    let (key, took) = (quic::peer_key(&call.connection), call.start.elapsed());
                    call.hang_up()?;
                    if quic::kind(&call.connection).is_none() {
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
        Ok(Probed::Silent)
    }
}

/// One connection, under a key that is made for it.
struct Call {
    socket: UdpSocket,
    route: Route,
    endpoint: Endpoint,
    connection: Connection,
    start: Instant,
    /// How many more datagrams it may send.
    left: usize,
}

impl Call {
    fn dial(prober: Prober, address: SocketAddr, name: Option<&str>) -> io::Result<Self> {
        let local_ip = match prober.local_ip.to_canonical() {
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) if address.is_ipv4() => Ipv4Addr::UNSPECIFIED.into(),
            ip => ip,
        };
        let socket = UdpSocket::bind((local_ip, 0))?;
        socket.connect(address)?;
        socket.set_read_timeout(Some(STEP))?;
        let settings = QuicSettings::new(&prober.chain, &SecretKey::from_bytes(random_bytes()));
        let (mut endpoint, config) = (settings.endpoint(), settings.client(address));
        let start = Instant::now();
        let dialled = match name {
            Some(name) => endpoint.connect_to_name(start, config, address, name),
            None => endpoint.connect(start, config, address),
        };
        let (_, connection) = dialled.map_err(io::Error::other)?;
        let route = Route { remote: address, local_ip: None };
        Ok(Self { socket, route, endpoint, connection, start, left: MAX_DATAGRAMS })
    }

    /// Nothing is sent between an event's cause and its return. There is none once the time is over.
    fn next_event(&mut self) -> io::Result<Option<Event>> {
        let mut datagram = [0; 2048];
        loop {
            let event = self.connection.poll();
            if event.is_some() || self.start.elapsed() >= PATIENCE {
                return Ok(event);
            }
            self.connection.handle_timeout(Instant::now());
            self.transmit()?;
            let bytes = match self.socket.recv(&mut datagram) {
                Ok(bytes) => datagram[..bytes].into(),
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Err(error),
                Err(_) => continue,
            };
            let event = self.endpoint.handle(Instant::now(), self.route, bytes, &mut Vec::new());
            if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                self.connection.handle_event(event);
            }
        }
    }

    fn hang_up(&mut self) -> io::Result<()> {
        self.connection.close(Instant::now(), DONE.into(), Bytes::new());
        self.transmit()
    }

    fn transmit(&mut self) -> io::Result<()> {
        let mut buffer = Vec::new();
        while self.left > 0
            && let Some(transmit) = self.connection.poll_transmit(Instant::now(), 1, &mut buffer)
        {
            self.left -= 1;
            self.socket.send(&buffer[..transmit.size])?;
            buffer.clear();
        }
        Ok(())
    }
}
