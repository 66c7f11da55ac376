//! One QUIC connection, from its first packet to its last.
//!
//! Once both ends have finished the handshake, a session is *settled*, and QUIC's timers no longer
//! wake the node. They run only just after the session has sent something. By then any due
//! acknowledgement has ridden along on that packet and the probe timer has been set afresh, so
//! QUIC sends nothing of its own: no lone acknowledgements, and no probes after a lost tail.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use quinn_proto::Connection;
use swell_protocol::{PeerId, PublicKey, Time};

use super::path::{NARROW_BYTES, Path};
use super::quic::SlowClock;
use super::wire::{MAX_SEGMENTS, Wire};
use crate::clock::Now;

/// Long enough for five first packets, at 0, 0.33 and 1 s.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// A handshake that the other end has joined gets longer, since that end is alive.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

/// The protocol notices a dead peer much sooner. This only collects what it has forgotten.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// We dialled, and expect this key.
    Dialling(PeerId, PublicKey),
    /// Somebody at this address dialled us.
    Accepting(SocketAddr),
    /// Our dial has succeeded, but the peer may still lack our last handshake packet.
    Unconfirmed(PeerId),
    Settled(PeerId),
}

pub struct Session {
    pub connection: Connection,
    pub stage: Stage,
    pub path: Path,
    /// Whether it is on the list of sessions that may have something to send.
    pub listed: bool,
    clock: SlowClock,
    started: Time,
    heard: Option<Time>,
    /// Datagrams handed to QUIC since the last flush.
    queued: usize,
    /// The length of the last of those.
    last_bytes: usize,
    /// The UDP payload that the handshake agreed on.
    payload_bytes: u16,
}

impl Session {
    pub fn new(now: Time, clock: SlowClock, connection: Connection, stage: Stage) -> Self {
        Self {
            connection,
            stage,
            path: Path::new(NARROW_BYTES),
            listed: false,
            clock,
            started: now,
            heard: None,
            queued: 0,
            last_bytes: 0,
            payload_bytes: 0,
        }
    }

    /// The peer that the protocol believes this session to reach, or to be about to.
    pub fn peer(&self) -> Option<PeerId> {
        match self.stage {
            Stage::Dialling(peer, _) | Stage::Unconfirmed(peer) | Stage::Settled(peer) => {
                Some(peer)
            }
            Stage::Accepting(_) => None,
        }
    }

    /// Readies a finished handshake for packets, and gives the longest that it carries whole.
    pub fn open(&mut self) -> Option<usize> {
        let bytes =
            self.connection.datagrams().max_size().filter(|&bytes| bytes >= NARROW_BYTES)?;
        self.payload_bytes = self.connection.current_mtu();
        self.path = Path::new(bytes);
        Some(bytes)
    }

    pub fn remote(&self) -> SocketAddr {
        self.connection.remote_address()
    }

    pub fn heard(&mut self, now: Time) {
        self.heard = Some(now);
    }

    /// When to give up on it.
    pub fn expiry(&self) -> Time {
        match (self.stage, self.heard) {
            (Stage::Settled(_), heard) => heard.unwrap_or(self.started) + IDLE_TIMEOUT,
            (Stage::Dialling(..), None) => self.started + DIAL_TIMEOUT,
            _ => self.started + HANDSHAKE_TIMEOUT,
        }
    }

    /// When it needs attention if nothing arrives.
    pub fn deadline(&mut self) -> Time {
        let timer = match self.stage {
            Stage::Settled(_) => None,
            _ => self.connection.poll_timeout(),
        };
        timer.map_or(Time::NEVER, |timer| self.clock.time(timer)).min(self.expiry())
    }

    /// Queues a packet, whole or in fragments.
    pub fn send(&mut self, now: Now, wire: &mut Wire, packet: Bytes) {
        if self.connection.current_mtu() < self.payload_bytes {
            // quinn takes a run of random losses for a narrow path, and would never think again.
            self.connection.path_changed(self.clock.instant(now.time));
        }
        let limit = self.path.limit(now.time, packet.len());
        let longest = packet.len().min(limit);
        if packet.len() <= limit {
            self.queue(now, wire, packet);
        } else {
            wire.counters.split_packets += 1;
            for fragment in self.path.split(&packet, limit) {
                self.queue(now, wire, fragment);
            }
        }
        if let Some(question) = self.path.question(now.time, longest) {
            self.flush(now, wire);
            self.queue(now, wire, question);
            self.flush(now, wire);
        }
    }

    /// Tries the path with padding, if that is due.
    pub fn try_path(&mut self, now: Now, wire: &mut Wire, link_in_doubt: bool) {
        for datagram in self.path.trial(now.time, link_in_doubt).into_iter().flatten() {
            self.flush(now, wire);
            self.queue(now, wire, datagram);
        }
    }

    /// Queues one datagram.
    pub fn queue(&mut self, now: Now, wire: &mut Wire, datagram: Bytes) {
        // The protocol counts a datagram's framing for each packet, so two must not share one.
        if self.queued > 0 && self.last_bytes + datagram.len() < self.payload_bytes.into() {
            self.flush(now, wire);
        }
        self.last_bytes = datagram.len();
        if self.connection.datagrams().send(datagram, false).is_err() {
            wire.counters.dropped.unsendable += 1;
        }
        self.queued += 1;
        // On a narrow path, QUIC must not get the chance to pack two datagrams together.
        if self.queued >= MAX_SEGMENTS || self.path.is_narrow() {
            self.flush(now, wire);
        }
    }

    /// Sends what is queued, and then the reason for closing, unless nobody has ever answered.
    pub fn close(&mut self, now: Now, wire: &mut Wire, reason: u32) {
        let quic_now = self.clock.instant(now.time);
        if self.queued > 0 {
            wire.drain(now.real, quic_now, &mut self.connection);
        }
        if self.heard.is_some() {
            self.connection.close(quic_now, reason.into(), Bytes::new());
            wire.drain(now.real, quic_now, &mut self.connection);
        }
    }

    pub fn flush(&mut self, now: Now, wire: &mut Wire) {
        let quic_now = self.clock.instant(now.time);
        wire.drain(now.real, quic_now, &mut self.connection);
        let timers_run =
            std::mem::take(&mut self.queued) > 0 || !matches!(self.stage, Stage::Settled(_));
        if timers_run && self.connection.poll_timeout().is_some_and(|timer| timer <= quic_now) {
            self.connection.handle_timeout(quic_now);
            wire.drain(now.real, quic_now, &mut self.connection);
        }
    }
}
