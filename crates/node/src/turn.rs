//! The order in which a node tells its engine things and does what the engine asks.
//!
//! Nothing here does I/O or reads a clock. The network thread runs it over QUIC, threads and a disk,
//! and the simulator runs the same code over its models of those.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, PublishError, Slot, Time, live};

/// The engine must be polled after so many packets, or its acknowledgements fall behind.
pub(crate) const MAX_BATCH_INPUTS: usize = 128;
/// On crowded cores a turn takes in this many times more before it sends, so that it sends fewer and longer bursts.
pub(crate) const CROWDED_BATCHES: usize = 4;

/// The inputs since the engine was last polled.
#[derive(Default)]
struct Batch {
    packets: usize,
    /// These are counted only on crowded cores. A batch has 512 peers at most.
    by_peer: BTreeMap<PeerId, usize>,
}

impl Batch {
    /// Counts an input, and says whether it ends the batch. Each link has acknowledgements of its own, so a long batch
    /// does no harm while no peer has more than [`MAX_BATCH_INPUTS`] in it.
    fn is_ended_by(&mut self, input: &Input, is_crowded: bool) -> bool {
        let (peer, packets) = match input {
            Input::Live(live::Input::Run(peer, run)) => (Some(*peer), run.chunks().len()),
            Input::Live(live::Input::Packet(peer, _)) => (Some(*peer), 1),
            _ => (None, 1),
        };
        self.packets += packets;
        if !is_crowded {
            return self.packets >= MAX_BATCH_INPUTS;
        }
        let of_peer = peer.map_or(0, |peer| {
            let count = self.by_peer.entry(peer).or_default();
            *count += packets;
            *count
        });
        of_peer >= MAX_BATCH_INPUTS || self.packets >= CROWDED_BATCHES * MAX_BATCH_INPUTS
    }
}

/// An engine, and all that surrounds it.
pub trait Host {
    /// The engine, and the time to give it.
    fn engine(&mut self) -> (&mut dyn Engine, Time);

    /// Brings that time up to date.
    fn read_clock(&mut self);

    /// Lets the transport have only so many handshakes under way, if there is a limit.
    fn limit_handshakes(&mut self, affordable: Option<usize>);

    /// Has the transport read its socket, and says whether it left anything there.
    fn receive(&mut self) -> bool;

    /// The next thing that the transport has received or noticed.
    fn poll_input(&mut self) -> Option<Input>;

    /// True while the host keeps waiting for a core, so that saving CPU saves more time than forwarding early does.
    fn are_cores_crowded(&self) -> bool {
        false
    }

    /// How many packets it takes before its next [`flush`](Self::flush).
    fn send_room(&self) -> usize {
        usize::MAX
    }

    /// Gives the transport a packet.
    fn send(&mut self, peer: PeerId, packet: Packet);

    /// Has the transport send all that it has.
    fn flush(&mut self);

    /// The next [`Overhead`](live::Input::Overhead) for what the transport has sent by itself.
    fn poll_overhead(&mut self) -> Option<Input>;

    /// Does, or starts, what the engine asks. If that cannot even be started, it gives the answer.
    fn obey(&mut self, output: Output) -> Option<Input>;
}

/// Tells the engine something, and does what it asks in return.
pub fn handle(host: &mut impl Host, input: Input) {
    tell(host, input);
    take_outputs(host);
}

/// Takes in what has arrived and sends what is ready. Says whether more may be waiting, in the
/// socket or in the engine.
pub fn exchange(host: &mut impl Host) -> bool {
    receive(host) | respond(host)
}

/// The first half of an [`exchange`]. Says whether more may be waiting in the socket.
pub(crate) fn receive(host: &mut impl Host) -> bool {
    limit_handshakes(host);
    host.receive()
}

/// Its second half. Says whether more may be waiting in the engine.
pub(crate) fn respond(host: &mut impl Host) -> bool {
    let (mut batch, is_crowded) = (Batch::default(), host.are_cores_crowded());
    loop {
        while let Some(input) = host.poll_input() {
            let is_last = batch.is_ended_by(&input, is_crowded);
            handle(host, input);
            if is_last {
                batch = Batch::default();
                transmit(host);
            }
        }
        let is_unsent = transmit(host);
        // Sending can end a connection, which the engine must hear of before it sleeps.
        let Some(input) = host.poll_input() else { return is_unsent };
        handle(host, input);
    }
}

/// Asks whether a block may be published. The cap on the upload counts from the first time that the
/// answer is yes, or that it soon may be. It will not soon be at a node whose dials that cap would hold up.
pub fn may_publish(
    host: &mut impl Host,
    slot: Slot,
    block_bytes: u64,
    root: Option<Root>,
) -> Result<(), PublishError> {
    // The process may have been paused, which the engine must know before it lets anything be signed.
    transmit(host);
    let swarm = host.engine().0.swarm();
    let answer = swarm.may_publish(swarm.now(), slot, block_bytes, root);
    if answer.is_ok() || (answer == Err(PublishError::CatchingUp) && !swarm.must_dial_to_sign()) {
        handle(host, Input::Live(live::Input::Publishing { slot, block_bytes }));
    }
    answer
}

/// Lets the engine send and save its last words, before the connections are closed.
pub fn stop(host: &mut impl Host) {
    handle(host, Input::Stopping);
    transmit(host);
}

/// Sends what is ready, and says whether the engine may have more.
fn transmit(host: &mut impl Host) -> bool {
    host.read_clock();
    let mut room = host.send_room();
    while room > 0
        && let (engine, now) = host.engine()
        && let Some((peer, packet)) = engine.poll_transmit(now)
    {
        host.send(peer, packet);
        room -= 1;
    }
    take_outputs(host);
    limit_handshakes(host);
    host.flush();
    report_overhead(host);
    room == 0
}

pub(crate) fn report_overhead(host: &mut impl Host) {
    while let Some(overhead) = host.poll_overhead() {
        tell(host, overhead);
    }
}

fn take_outputs(host: &mut impl Host) {
    while let Some(output) = host.engine().0.poll_output() {
        if let Some(refusal) = host.obey(output) {
            tell(host, refusal);
        }
    }
}

pub(crate) fn limit_handshakes(host: &mut impl Host) {
    let affordable = host.engine().0.swarm().live().affordable_handshakes();
    host.limit_handshakes(affordable);
}

fn tell(host: &mut impl Host, input: Input) {
    let (engine, now) = host.engine();
    match input {
        Input::Live(live::Input::Run(peer, run)) => engine.handle_run(now, peer, run),
        input => engine.handle(now, input),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_longer_on_crowded_cores_but_has_no_more_of_one_peer() {
        let length = |peers: u32, is_crowded| {
            let packet = |peer| live::Input::Packet(PeerId(peer), Packet::default()).into();
            let (mut batch, mut inputs) = (Batch::default(), (0..peers).cycle().map(packet));
            1 + inputs.position(|input| batch.is_ended_by(&input, is_crowded)).unwrap()
        };
        assert_eq!([length(1, false), length(16, false), length(1, true)], [MAX_BATCH_INPUTS; 3]);
        assert_eq!(length(16, true), CROWDED_BATCHES * MAX_BATCH_INPUTS);
    }
}
