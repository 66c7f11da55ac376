//! The work for each packet, which several threads share when there is much of it.
//!
//! An open session collects the datagrams that arrive for it and the packets that it is to send. Sessions then do
//! that work side by side, in one *shard* for each thread: they encrypt and send, decrypt, decode and hash. All
//! shards have finished before the transport goes on, so the rest of it never sees a second thread.

use quinn_proto::ConnectionHandle;

use super::Transport;
use super::inputs::Inputs;
use super::session::Session;
use super::wire::Wire;
use crate::clock::Now;

/// A shard has at least this many packets. They take some 200 µs, which is several times what waking a thread does.
const MIN_SHARD_PACKETS: usize = 160;

/// What one thread needs in order to work on sessions.
pub struct Shard {
    pub wire: Wire,
    inputs: Inputs,
}

impl Shard {
    pub fn new(wire: Wire) -> Self {
        Self { wire, inputs: Inputs::default() }
    }

    fn work(&mut self, now: Now, sessions: &mut [(ConnectionHandle, Box<Session>)]) {
        for (_, session) in sessions.iter_mut() {
            session.send_outgoing(now, &mut self.wire);
        }
        for (_, session) in sessions {
            session.take_arrivals(now, &mut self.wire, &mut self.inputs);
        }
        self.inputs.hash_chunks();
    }
}

impl Transport {
    /// Has every session send its packets and take in its datagrams.
    pub(super) fn work(&mut self, now: Now) {
        let mut busy = Vec::from_iter(self.active.iter().filter_map(|&handle| {
            Some((handle, self.sessions[handle.0].take_if(|session| session.backlog() > 0)?))
        }));
        let packets: usize = busy.iter().map(|(_, session)| session.backlog()).sum();
        let count = (packets / MIN_SHARD_PACKETS).min(self.helpers.count()).min(busy.len());
        while self.shards.len() < count {
            self.shards.push(Shard::new(self.wire.with_own_socket()));
        }
        if count > 1 {
            let mut parts = deal(busy, count);
            let mut jobs =
                self.shards.iter_mut().zip(&mut parts).map(|(it, part)| || it.work(now, part));
            let first = jobs.next().expect("there are several shards");
            self.helpers.share(&mut jobs, first);
            busy = parts.into_iter().flatten().collect();
        } else {
            self.shards[0].work(now, &mut busy);
        }
        self.shards.iter_mut().for_each(|shard| self.inputs.append(&mut shard.inputs));
        let handles = Vec::from_iter(busy.into_iter().map(|(handle, session)| {
            self.sessions[handle.0] = Some(session);
            handle
        }));
        handles.into_iter().for_each(|handle| self.service(now, handle));
    }
}

type Part = Vec<(ConnectionHandle, Box<Session>)>;

/// Divides sessions into `count` parts of about equal work: the busiest first, each to the lightest part.
fn deal(mut sessions: Part, count: usize) -> Vec<Part> {
    sessions.sort_by_key(|(_, session)| std::cmp::Reverse(session.backlog()));
    let mut parts = Vec::from_iter((0..count).map(|_| (0, Part::new())));
    for session in sessions {
        let (load, part) = parts.iter_mut().min_by_key(|(load, _)| *load).expect("there are parts");
        *load += session.1.backlog();
        part.push(session);
    }
    parts.into_iter().map(|(_, part)| part).collect()
}
