//! The order in which a node tells its engine things and does what the engine asks.
//!
//! Nothing here does I/O or reads a clock. The network thread runs it over QUIC, threads and a disk,
//! and the simulator runs the same code over its models of those.

use swell_codec::Root;
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, PublishError, Slot, Time, live};

/// The engine must be polled after so many packets, or its acknowledgements fall behind.
pub(crate) const MAX_BATCH_INPUTS: usize = 128;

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
    let mut batch = 0;
    loop {
        while let Some(input) = host.poll_input() {
            batch += match &input {
                Input::Live(live::Input::Run(_, run)) => run.chunks().len(),
                _ => 1,
            };
            handle(host, input);
            if batch >= MAX_BATCH_INPUTS {
                batch = 0;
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
