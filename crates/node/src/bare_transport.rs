//! The transport without a node around it, for the stand-in peers of `bench/cpu/peers`.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;

use swell_protocol::live::Input;
use swell_protocol::wire::Packet;
use swell_protocol::{ChainId, Epoch, PeerId, PublicKey, SecretKey};

use crate::clock::Clock;
use crate::socket::Socket;
use crate::transport::{Kind, Transport};

/// One validator's connections. All work is done on the caller's thread.
pub struct BareTransport {
    transport: Transport,
    clock: Clock,
}

impl BareTransport {
    /// A transport that admits the validators of this epoch.
    pub fn new(
        chain: &ChainId,
        key: &SecretKey,
        epoch: Arc<Epoch>,
        socket: Box<dyn Socket>,
    ) -> Self {
        let mut transport = Transport::new(chain, key, Kind::Validator, socket);
        transport.admit(vec![epoch], HashSet::new());
        Self { transport, clock: Clock::default() }
    }

    /// Connects, unless that is done or under way.
    pub fn dial(&mut self, peer: PeerId, key: PublicKey, address: SocketAddr) {
        self.transport.dial(peer, key, address);
    }

    /// Reads the socket, and gives the packets and the changes of connections that have come.
    pub fn receive(&mut self) -> impl Iterator<Item = Input> {
        self.transport.receive(self.clock.now(), usize::MAX);
        std::iter::from_fn(|| self.transport.poll_input())
    }

    /// Sends these packets, and runs the timers that are due.
    pub fn send(&mut self, peer: PeerId, packets: impl IntoIterator<Item = Packet>) {
        let now = self.clock.now();
        packets.into_iter().for_each(|packet| self.transport.send(peer, packet));
        self.transport.flush(now);
        self.transport.socket().flush(now.real);
    }
}
