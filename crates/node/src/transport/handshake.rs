//! How connections begin: dials, the answers to others' dials, and which of them are kept.
//!
//! There is one connection for each peer. A newer one replaces an older one, so a peer that has
//! restarted is back at once. When two dials cross, both ends keep the one from the lower key.
//!
//! Dials start a few at a time, and time that the thread spends waiting for a core earns none. A
//! network that starts all at once on too few cores therefore slows its own dialling, where it
//! would otherwise time out half-done handshakes and begin them again for ever.

use std::net::SocketAddr;
use std::time::Duration;

use quinn_proto::{ConnectionError, ConnectionHandle, Incoming, TransportErrorCode};
use swell_protocol::wire::VERSIONS;
use swell_protocol::{Input, PeerId, PublicKey};

use super::gate::Admission;
use super::session::Stage;
use super::{REPLACED, STRANGER, Transport, quic};
use crate::clock::Now;

/// So many dials start together, and then none for so long: 400 a second, or 4 Mbps.
const DIAL_BURST: (usize, Duration) = (4, Duration::from_millis(10));

/// The TLS alert for a peer that offers none of our protocols.
const NO_APPLICATION_PROTOCOL: u8 = 120;

/// A dial that has yet to start.
pub struct Dial {
    pub peer: PeerId,
    key: PublicKey,
    address: SocketAddr,
}

impl Transport {
    /// Connects, unless that is done or under way.
    pub fn dial(&mut self, peer: PeerId, key: PublicKey, address: SocketAddr) {
        if !self.by_peer.contains_key(&peer) && self.dials.iter().all(|dial| dial.peer != peer) {
            self.dials.push_back(Dial { peer, key, address });
        }
    }

    pub(super) fn start_dials(&mut self, now: Now) {
        if self.dials.is_empty() || now.time < self.next_dials {
            return;
        }
        self.next_dials = now.time + DIAL_BURST.1;
        for _ in 0..DIAL_BURST.0 {
            let Some(Dial { peer, key, address }) = self.dials.pop_front() else { return };
            let config = self.settings.client(address);
            match self.endpoint.connect(self.clock.instant(now.time), config, address, "swell") {
                Ok((handle, connection)) => {
                    self.by_peer.insert(peer, handle);
                    self.insert(now, handle, connection, Stage::Dialling(peer, key));
                }
                Err(error) => {
                    self.warn(now, address, &format!("cannot dial ({error}); check the roster"));
                    self.fail_dial(peer);
                }
            }
        }
    }

    /// Ends a dial that could not be started, unless the peer has connected meanwhile.
    pub fn fail_dial(&mut self, peer: PeerId) {
        if !self.by_peer.contains_key(&peer) {
            self.wire.counters.failed_dials += 1;
            self.inputs.push_back(Input::Disconnected(peer));
        }
    }

    pub(super) fn accept(&mut self, now: Now, incoming: Incoming) {
        let remote = incoming.remote_address();
        let buffer = &mut self.wire.buffer;
        match self.gate.admit(now.time, remote, incoming.remote_address_validated()) {
            Admission::Accept => {
                let config = Some(self.settings.server(remote));
                match self.endpoint.accept(incoming, self.clock.instant(now.time), buffer, config) {
                    Ok((handle, connection)) => {
                        self.insert(now, handle, connection, Stage::Accepting(remote));
                        self.service(now, handle);
                    }
                    Err(error) => {
                        self.gate.finished(remote);
                        if let Some(reply) = error.response {
                            self.wire.send(now.real, &reply);
                        }
                        self.explain(now, remote, &error.cause);
                    }
                }
            }
            Admission::Retry => match self.settings.retry(&mut self.endpoint, incoming, buffer) {
                Ok(reply) => {
                    self.wire.counters.retries += 1;
                    self.wire.send(now.real, &reply);
                }
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            },
            Admission::Ignore => {
                self.wire.counters.dropped.handshake_flood += 1;
                self.endpoint.ignore(incoming);
            }
        }
    }

    /// Decides whether a finished handshake becomes its peer's connection.
    pub(super) fn connected(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(session) = &mut self.sessions[handle.0] else { return };
        let key = quic::peer_key(&session.connection).filter(|&key| key != self.key);
        let (peer, complaint) = match session.stage {
            Stage::Dialling(peer, expected) => (
                (key == Some(expected)).then_some(peer),
                "the node there has another key than the roster gives; check its address",
            ),
            _ => (
                key.and_then(|key| self.epochs.iter().find_map(|epoch| epoch.find(&key))),
                "refused a key that is not in the roster; if it is a validator's, update the roster",
            ),
        };
        let (Some(peer), Some(packet_bytes)) = (peer, session.open()) else {
            let (remote, dialled) = (session.remote(), session.peer());
            self.wire.counters.dropped.stranger += 1;
            self.warn(now, remote, complaint);
            self.remove(now, handle, STRANGER);
            return dialled.into_iter().for_each(|peer| self.fail_dial(peer));
        };

        if let Some(&old) = self.by_peer.get(&peer).filter(|&&old| old != handle) {
            let crossed = self.sessions[old.0].as_ref().map(|old| old.stage);
            if crossed == Some(Stage::Unconfirmed(peer)) && Some(self.key) < key {
                return self.remove(now, handle, REPLACED);
            }
            self.remove(now, old, REPLACED);
        }
        let Some(session) = &mut self.sessions[handle.0] else { return };
        session.stage = match session.stage {
            Stage::Accepting(remote) => {
                self.gate.finished(remote);
                Stage::Settled(peer)
            }
            _ => Stage::Unconfirmed(peer),
        };
        self.by_peer.insert(peer, handle);
        self.dials.retain(|dial| dial.peer != peer);
        self.wire.counters.handshakes += 1;
        self.inputs.push_back(Input::Connected { peer, packet_bytes, version: *VERSIONS.end() });
    }

    /// Tells the operator of the failures that only an operator can mend.
    pub(super) fn explain(&mut self, now: Now, remote: SocketAddr, error: &ConnectionError) {
        if is_mismatch(error) {
            self.wire.counters.dropped.mismatch += 1;
            let complaint = format!(
                "the node there runs another chain, or a wire version other than our {VERSIONS:?}; \
                 compare the rosters' `chain`, and `swell --version`"
            );
            self.warn(now, remote, &complaint);
        } else if let ConnectionError::ApplicationClosed(close) = error
            && close.error_code == STRANGER.into()
        {
            self.warn(now, remote, "the node there does not know our key; compare the rosters");
        } else {
            tracing::debug!(%remote, %error, "a connection ended");
        }
    }

    fn warn(&mut self, now: Now, remote: SocketAddr, complaint: &str) {
        if self.warnings.spend(now.time) {
            tracing::warn!(%remote, "{complaint}");
        }
    }
}

/// Whether the two ends differ in chain or wire version.
pub fn is_mismatch(error: &ConnectionError) -> bool {
    let code = match error {
        ConnectionError::TransportError(error) => error.code,
        ConnectionError::ConnectionClosed(close) => close.error_code,
        _ => return false,
    };
    code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL)
}
