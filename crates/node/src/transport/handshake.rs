//! How connections begin: dials, the answers to others' dials, and which of them are kept.
//!
//! There is one link for each peer. A newer connection from the same address replaces it, so a peer that has
//! restarted is back at once. One from another address waits, as [`twins`](super::twins) describes. When two
//! dials cross, both ends keep the one from the lower key.
//!
//! Dials start a few at a time, and time that the thread spends waiting for a core earns none. A
//! network that starts all at once on too few cores therefore slows its own dialling, where it
//! would otherwise time out half-done handshakes and begin them again for ever.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn_proto::{ConnectionError, ConnectionHandle, Incoming, TransportErrorCode};
use swell_protocol::live::Input;
use swell_protocol::{PeerId, PublicKey};

use super::allowance::Allowance;
use super::budget::Priority;
use super::gate::Admission;
use super::session::Stage;
use super::version::VERSION;
use super::{
    Kind, NO_COMMON_VERSION, OVER_ALLOWANCE, REPLACED, STANDBY, STRANGER, Transport, WARNINGS,
    lookup, quic,
};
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

    /// True if there are dials, and nothing but their pace holds them back.
    pub(super) fn may_dial(&self) -> bool {
        !self.dials.is_empty() && !self.twins.is_standby() && self.multipath.has_way_out()
    }

    pub(super) fn start_dials(&mut self, now: Now) {
        if !self.may_dial() || now.time < self.next_dials {
            return;
        }
        self.next_dials = now.time + DIAL_BURST.1;
        for _ in 0..DIAL_BURST.0 {
            let Some(Dial { peer, key, address }) = self.dials.pop_front() else { return };
            let (mut config, pass) = (self.settings.client(address), self.passes.make(key));
            config.initial_dst_cid_provider(Arc::new(move || pass));
            match self.endpoint.connect(self.clock.instant(now.time), config, address) {
                Ok((handle, connection)) => {
                    self.by_peer.insert(peer, handle);
                    self.insert(
                        now,
                        handle,
                        connection,
                        Stage::Dialling(peer, key),
                        Priority::High,
                    );
                    let local_ip = self.multipath.next_exit();
                    self.sessions[handle.0].iter_mut().for_each(|it| it.route.local_ip = local_ip);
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
            self.wire.counters().failed_dials += 1;
            self.unreached.insert(peer);
            self.inputs.push_back(Input::Disconnected(peer));
        }
    }

    /// True if a dial to the peer has failed, and no connection with it has been made since.
    pub fn has_failed_dial(&self, peer: PeerId) -> bool {
        self.unreached.contains(&peer)
    }

    /// The key of a peer's connection, and the address at which it proved that.
    pub fn handshake_of(&self, peer: PeerId) -> Option<(PublicKey, SocketAddr)> {
        let session = self.sessions[self.by_peer.get(&peer)?.0].as_ref()?;
        let is_open = matches!(session.stage, Stage::Unconfirmed(_) | Stage::Settled(_));
        Some((quic::peer_key(&session.connection).filter(|_| is_open)?, session.origin))
    }

    pub(super) fn accept(&mut self, now: Now, incoming: Incoming) {
        let remote = incoming.remote_address();
        let proven = incoming.remote_address_validated();
        let holder = self.passes.holder(incoming.orig_dst_cid());
        if self.twins.is_standby() && holder.is_some() {
            return self.endpoint.ignore(incoming);
        }
        let admission = self.gate.admit(now.time, remote, holder, proven, &self.wire.cap());
        let buffer = &mut self.wire.buffer;
        match admission {
            Admission::Accept(priority) => {
                let config = self.settings.server(remote);
                match self.endpoint.accept(self.clock.instant(now.time), incoming, config, buffer) {
                    Ok((handle, connection)) => {
                        self.insert(now, handle, connection, Stage::Accepting, priority);
                        self.service(now, handle);
                    }
                    Err(refusal) => {
                        self.gate.finished(remote);
                        if let Some(reply) = &refusal.reply {
                            self.wire.reply(now.real, reply, priority);
                        }
                        self.explain(now, remote, &refusal.cause);
                    }
                }
            }
            Admission::Retry(priority) => {
                if let Some(reply) = self.endpoint.retry(incoming, buffer)
                    && self.wire.reply(now.real, &reply, priority)
                {
                    self.wire.counters().retries += 1;
                }
            }
            Admission::Ignore => {
                self.wire.counters().dropped.handshake_flood += 1;
                self.endpoint.ignore(incoming);
            }
        }
    }

    /// Decides whether a finished handshake becomes its peer's connection.
    pub(super) fn connected(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(session) = &mut self.sessions[handle.0] else { return };
        let remote = session.remote();
        let Some(kind) = quic::kind(&session.connection) else {
            // The other end gets our last handshake packet, so that it can tell its operator too.
            session.flush(now, &mut self.wire);
            self.wire.counters().dropped.no_common_version += 1;
            let complaint = format!(
                "the node there speaks none of our wire versions (this node speaks only \
                 {VERSION}); compare `swell --version`, and upgrade the older node"
            );
            self.warn(now, remote, &complaint);
            return self.lose(now, handle, NO_COMMON_VERSION);
        };
        if let Some(answer) = self.records.answer(&session.connection) {
            session.close(now, &mut self.wire, lookup::ANSWERED, answer);
            return self.lose(now, handle, lookup::ANSWERED);
        }
        let was_accepted = session.stage == Stage::Accepting;
        let key = quic::peer_key(&session.connection).filter(|&key| key != self.key);
        let (peer, complaint) = match session.stage {
            Stage::Dialling(peer, expected) => (
                (key == Some(expected)).then_some(peer),
                "the node there has another key than the roster gives; check its address",
            ),
            _ => (
                key.and_then(|key| match kind {
                    Kind::Validator => self.epochs.iter().find_map(|epoch| epoch.find(&key)),
                    Kind::Follower => {
                        self.places.take(key, |seat| self.by_peer.contains_key(&seat))
                    }
                }),
                "refused a key that is not in the roster; if it is a validator's, update the \
                 roster, and if it is to follow this node, add it to `followers`",
            ),
        };
        let (Some(peer), Some(packet_bytes)) = (peer, session.packet_bytes()) else {
            self.wire.counters().dropped.stranger += 1;
            if was_accepted && key.is_some() && matches!(kind, Kind::Validator) {
                self.unknown_validator_at = Some(now.real);
            }
            if !(was_accepted && self.is_refusal_routine(kind)) {
                self.warn(now, remote, complaint);
            }
            return self.lose(now, handle, STRANGER);
        };
        if was_accepted && !self.allowance(peer).spend_connection(now.time) {
            // In a rush, many strangers have had this place, and none of them has dialled too often.
            return match self.is_refusal_routine(kind) {
                true => self.lose(now, handle, STRANGER),
                false => self.cut_off(now, handle),
            };
        }

        self.has_been_dialled |= was_accepted && matches!(kind, Kind::Validator);
        let old = self.by_peer.get(&peer).and_then(|old| self.sessions[old.0].as_ref());
        let has_crossed = old.is_some_and(|old| old.stage == Stage::Unconfirmed(peer));
        if self.twins.is_standby() {
            return self.remove(now, handle, STANDBY);
        } else if has_crossed && Some(self.key) < key {
            return self.remove(now, handle, REPLACED);
        }
        let allowance = *self.allowance(peer);
        let Some(session) = &mut self.sessions[handle.0] else { return };
        if was_accepted {
            self.gate.finished(session.origin);
        }
        session.open(now.time, handle, peer, packet_bytes, allowance);
        self.wire.counters().handshakes += 1;
        let is_contested = self.is_contested(handle, peer);
        self.open_paths(now, handle);
        match is_contested {
            true => self.hold(now, handle, peer),
            false => self.link(now, handle, peer),
        }
    }

    /// Makes an open connection its peer's link, in place of any other.
    pub(super) fn link(&mut self, now: Now, handle: ConnectionHandle, peer: PeerId) {
        if let Some(&old) = self.by_peer.get(&peer).filter(|&&old| old != handle) {
            self.remove(now, old, REPLACED);
        }
        let Some(session) = &mut self.sessions[handle.0] else { return };
        if let Some((own, left)) = session.allowance().zip(self.allowances.remove(&peer)) {
            *own = left;
        }
        session.is_announced = false;
        for &address in session.aliases.iter().chain([&session.origin]) {
            session.bypass.iter().for_each(|it| self.openers.insert(address, &it.opener));
        }
        let (packet_bytes, remote) = (session.frame_bytes, session.remote());
        self.by_peer.insert(peer, handle);
        self.dials.retain(|dial| dial.peer != peer);
        self.unreached.remove(&peer);
        self.note_path(handle, peer);
        self.offer_paths(now, handle);
        if let Some(newcomer) =
            self.places.newcomer(peer, remote, |it| self.by_peer.contains_key(&it))
        {
            self.inputs.push_back(Input::Newcomer(peer, newcomer));
        }
        self.inputs.push_back(Input::Connected { peer, packet_bytes, version: VERSION });
    }

    /// A peer's allowance, whether or not it has a connection.
    pub(super) fn allowance(&mut self, peer: PeerId) -> &mut Allowance {
        let session = self.by_peer.get(&peer).and_then(|handle| self.sessions[handle.0].as_mut());
        match session.and_then(|session| session.allowance()) {
            Some(allowance) => allowance,
            None => self.allowances.entry(peer).or_default(),
        }
    }

    /// Ends a connection whose key has gone over its allowance.
    pub(super) fn cut_off(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(remote) = self.sessions[handle.0].as_ref().map(|session| session.remote()) else {
            return;
        };
        self.wire.counters().dropped.cut_off += 1;
        self.warn(now, remote, "cut off a validator that dials or asks far too often");
        self.lose(now, handle, OVER_ALLOWANCE);
    }

    /// Tells the operator of the failures that only an operator can mend.
    pub(super) fn explain(&mut self, now: Now, remote: SocketAddr, error: &ConnectionError) {
        if is_mismatch(error) {
            self.wire.counters().dropped.mismatch += 1;
            self.warn(
                now,
                remote,
                "the node there runs another chain; compare the rosters' `chain`",
            );
        } else if let ConnectionError::ApplicationClosed(close) = error
            && close.error_code == STRANGER.into()
            && !self.is_refusal_routine(self.settings.kind)
        {
            self.warn(
                now,
                remote,
                "the node there does not know our key; compare the rosters, or if it is an \
                 upstream, ask its operator to add our key to `followers`",
            );
        } else {
            tracing::debug!(%remote, %error, "a connection ended");
        }
    }

    /// In a public network, full nodes turn followers away all the time, and those find other sources.
    fn is_refusal_routine(&self, dialler: Kind) -> bool {
        dialler == Kind::Follower && self.places.is_public()
    }

    fn warn(&mut self, now: Now, remote: SocketAddr, complaint: &str) {
        if self.warnings.spend(now.time, WARNINGS) {
            tracing::warn!(%remote, "{complaint}");
        }
    }
}

/// The slot that the other end has named, if it has refused our key.
pub fn refused_in(error: &ConnectionError) -> Option<swell_protocol::Slot> {
    match error {
        ConnectionError::ApplicationClosed(close) if close.error_code == STRANGER.into() => {
            str::from_utf8(&close.reason).ok()?.parse().ok()
        }
        _ => None,
    }
}

/// True if the other end has the right key, and is not its active process. That counts as a failed dial.
pub fn is_standby(error: &ConnectionError) -> bool {
    matches!(error, ConnectionError::ApplicationClosed(it) if it.error_code == STANDBY.into())
}

/// Whether the two ends are of different chains.
pub fn is_mismatch(error: &ConnectionError) -> bool {
    let code = match error {
        ConnectionError::TransportError(error) => error.code,
        ConnectionError::ConnectionClosed(close) => close.error_code,
        _ => return false,
    };
    code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL)
}
