//! The order in which packets are read and sent. A link's packets keep theirs, whichever way and thread they take.

use std::sync::Arc;

use quinn_proto::ConnectionHandle;
use swell_protocol::FollowerId;
use swell_protocol::live::Input;

use super::Transport;
use super::bypass::{self, Arrival, Opened, Opener};
use super::gauge::MIN_DATAGRAMS;
use super::helpers::BEHIND_PACKETS;
use crate::clock::Now;
use crate::socket::Received;
use crate::turn::CROWDED_BATCHES;

/// Reading so many bursts first lets the protocol see what has come before its timers judge a peer.
const BURSTS_PER_TURN: usize = 128;

impl Transport {
    /// Takes in what the socket has, up to about `limit` datagrams, and says whether more may be waiting.
    pub fn receive(&mut self, now: Now, limit: usize) -> bool {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let has_readers = self.helpers.read(now, &self.wire, &self.openers);
        let (more, datagrams) = match has_readers {
            true => (self.helpers.collect(limit, &mut arrivals), MIN_DATAGRAMS),
            false => self.read(now, limit, &mut arrivals),
        };
        if let Some(room_packets) = self.gauge.check(now.time, &**self.wire.socket(), datagrams) {
            self.inputs.push_back(Input::BufferFilling { room_packets });
        }
        self.has_received = !arrivals.is_empty() || !self.inputs.is_empty();
        for arrival in arrivals.drain(..) {
            match arrival {
                Arrival::Quic(route, datagram) => self.route(now, route, datagram),
                Arrival::Sealed(opener, opened) => self.on_opened(now, &opener, opened),
                Arrival::Stray => self.wire.counters().dropped.stray += 1,
            }
        }
        self.arrivals = arrivals;
        for nth in 0..self.active.len() {
            self.decrypt(now, self.active[nth]);
        }
        self.backlog_since = (more || has_readers).then(|| self.backlog_since.unwrap_or(now.time));
        more
    }

    /// False if the last [`receive`](Self::receive) has left nothing to tell the protocol, and nothing to send.
    pub fn has_received(&self) -> bool {
        self.has_received
    }

    /// Reads the socket on this thread. Says whether it may have more, and how many datagrams it had.
    fn read(&mut self, now: Now, limit: usize, arrivals: &mut Vec<Arrival>) -> (bool, usize) {
        let (mut more, mut bursts, mut datagrams) = (true, 0, 0);
        let batches = if self.helpers.are_cores_crowded { CROWDED_BATCHES } else { 1 };
        // The kernel merges up to 64 datagrams in a burst, so the longer read is only for those that came singly.
        let has_room = |bursts, datagrams| {
            bursts < BURSTS_PER_TURN || usize::max(bursts, datagrams) < batches * BURSTS_PER_TURN
        };
        while more && datagrams < limit && has_room(bursts, datagrams) {
            // A read of nothing but empty datagrams counts too.
            bursts += 1;
            more = self.wire.receive(now.real, |read| {
                bursts += read.len() - 1;
                datagrams += read.iter().map(Received::datagrams).sum::<usize>();
                bypass::open(&self.openers, read, arrivals);
            });
        }
        // Readers are of no use for QUIC's datagrams.
        let others = arrivals.iter().filter(|it| !matches!(it, Arrival::Sealed(..))).count();
        if 2 * others < datagrams {
            self.helpers.note_load(now.time, if more { BEHIND_PACKETS } else { datagrams });
        }
        (more, datagrams)
    }

    fn on_opened(&mut self, now: Now, opener: &Arc<Opener>, opened: Opened) {
        let handle = opener.handle;
        self.decrypt(now, handle);
        match self.sessions[handle.0].as_mut().filter(|session| session.has_opener(opener)) {
            Some(session) => {
                let may_answer = matches!(opened, Opened::Question | Opened::Unreadable(_));
                session.on_opened(now, &mut self.wire, &mut self.inputs, opened);
                if session.is_overdrawn {
                    self.cut_off(now, handle);
                } else if may_answer {
                    self.activate(handle);
                }
            }
            None => self.wire.counters().dropped.stray += 1,
        }
    }

    /// Takes in the QUIC datagrams that wait for a session.
    fn decrypt(&mut self, now: Now, handle: ConnectionHandle) {
        if let Some(session) = self.sessions[handle.0].as_mut().filter(|it| !it.arrivals.is_empty())
        {
            session.decrypt(now, &mut self.wire, &mut self.inputs);
            self.service(now, handle);
        }
    }

    /// Sends the protocol's packets that wait in the sessions, or has helpers do that.
    pub(super) fn send_outgoing(&mut self, now: Now) {
        let sessions = self.active.iter().filter_map(|handle| self.sessions[handle.0].as_ref());
        let packets = sessions.map(|session| session.outgoing.len()).sum();
        self.helpers.begin_sending(now.time, &self.wire, packets);
        for &handle in &self.active {
            let Some(session) = &mut self.sessions[handle.0] else { continue };
            let follows = session.bypass.as_ref().is_some_and(|bypass| bypass.outbox.is_busy());
            if let Some(mut batch) = session.send_outgoing(now, &mut self.wire) {
                // A follower may be far, even from a local network.
                batch.may_reorder =
                    self.is_fast_and_local && session.peer().and_then(FollowerId::of).is_none();
                self.helpers.send(now, &mut self.wire, (handle, batch), follows);
            }
        }
    }
}
