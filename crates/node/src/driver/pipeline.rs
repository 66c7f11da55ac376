//! Turns in which the protocol and the transport work at the same time.
//!
//! Under a heavy load, a helper thread has the transport send the packets of the last turn and receive those of the
//! next. Meanwhile this thread gives the protocol the packets that the last turn received. Whatever else either has to
//! tell the other waits until both are done. journal/data-path.md has the measurements.

use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, Time};

use super::Driver;
use crate::clock::Clock;
use crate::transport::Inputs;
use crate::turn::{self, Host, MAX_BATCH_INPUTS};

/// Where there are helpers, a turn receives about this many packets at most, and sends as many. Each hop of a chunk
/// takes three turns, so longer ones would cost time, and shorter ones cost more wake-ups.
pub const TURN_PACKETS: usize = 1536;

/// The next turn is pipelined if this one has moved so many packets, or has left a quarter as many.
const HEAVY_PACKETS: usize = 512;

/// The protocol's half of a pipelined turn.
struct Detached<'a> {
    engine: &'a mut dyn Engine,
    clock: &'a Clock,
    now: Time,
    inputs: Inputs,
    outgoing: Vec<(PeerId, Packet)>,
    outputs: Vec<Output>,
}

impl Driver {
    /// Exchanges packets, in a pipelined turn if the load is heavy. Says whether more work is waiting.
    pub(super) fn exchange(&mut self) -> bool {
        let before = self.datagrams();
        let more = if self.is_heavy && self.may_pipeline() {
            self.exchange_pipelined()
        } else {
            self.release_outgoing();
            turn::exchange(self)
        };
        self.engine.on_flushed(&self.outgoing);
        let left = self.outgoing.len() + self.transport.waiting_inputs();
        let moved = (self.datagrams() - before) as usize;
        self.is_heavy = self.helpers.count() > 0 && moved.max(4 * left) >= HEAVY_PACKETS;
        more || left > 0 || self.is_heavy
    }

    fn may_pipeline(&self) -> bool {
        self.transport.has_only_packets()
            && !self.swarm().is_standby()
            && self.swarm().live().safe_packets() >= 2 * MAX_BATCH_INPUTS
    }

    /// Gives the transport the packets of the last pipelined turn, which must go before any later one.
    pub(super) fn release_outgoing(&mut self) {
        self.outgoing.drain(..).for_each(|(peer, packet)| self.transport.send(peer, packet));
    }

    fn exchange_pipelined(&mut self) -> bool {
        turn::limit_handshakes(self);
        self.transport.set_standby(self.now, false);
        let Self { engine, transport, clock, outgoing, now, .. } = self;
        let mut protocol = Detached {
            engine: &mut **engine,
            clock,
            now: now.time,
            inputs: transport.take_packets(),
            outgoing: Vec::with_capacity(TURN_PACKETS),
            outputs: Vec::new(),
        };
        let (mut is_unread, mut is_unsent) = (false, false);
        let transport_half = || {
            outgoing.drain(..).for_each(|(peer, packet)| transport.send(peer, packet));
            is_unread = transport.read(*now, TURN_PACKETS);
            transport.flush(*now);
        };
        self.helpers.beside(transport_half, || is_unsent = turn::exchange(&mut protocol));

        let Detached { outgoing, outputs, .. } = protocol;
        self.outgoing = outgoing;
        self.read_clock();
        turn::report_overhead(self);
        for output in outputs {
            if let Some(answer) = self.obey(output) {
                self.handle(answer);
            }
        }
        is_unread || is_unsent
    }
}

impl Host for Detached<'_> {
    fn engine(&mut self) -> (&mut dyn Engine, Time) {
        (self.engine, self.now)
    }

    fn read_clock(&mut self) {
        self.now = self.clock.now().time;
    }

    fn limit_handshakes(&mut self, _affordable: Option<usize>) {}

    fn receive(&mut self) -> bool {
        false
    }

    fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front().map(Input::Live)
    }

    fn send_room(&self) -> usize {
        // Acknowledgements come first, so they find room even when the turn has its fill of pieces.
        let room = TURN_PACKETS.saturating_sub(self.outgoing.len()).max(MAX_BATCH_INPUTS);
        room.min(self.engine.swarm().live().safe_packets())
    }

    fn send(&mut self, peer: PeerId, packet: Packet) {
        self.outgoing.push((peer, packet));
    }

    fn flush(&mut self) {}

    fn poll_overhead(&mut self) -> Option<Input> {
        None
    }

    fn obey(&mut self, output: Output) -> Option<Input> {
        self.outputs.push(output);
        None
    }
}
