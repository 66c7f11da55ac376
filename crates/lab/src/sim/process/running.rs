//! One turn of a simulated process, and the calls of its client.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Encoded;
use swell_node::items::Hint;
use swell_node::turn::{self, Host};
use swell_protocol::custody::{self};
use swell_protocol::wire::{FRAMING_BYTES, Packet};
use swell_protocol::{
    BlockId, Engine, Input, Output, PeerId, PublishError, SignatureWork, Slot, Time, live,
};

use super::{CHECK_TURNS, Parts, Process};
use crate::chain::Chain;
use crate::history::Event;
use crate::plan::Slots;
use crate::sim::items::{self};
use crate::sim::{asker, cost};

/// A process at one instant, with its machine.
pub(in crate::sim) struct Running<'a> {
    pub process: &'a mut Process,
    pub parts: Parts<'a>,
    pub now: Duration,
}

impl Running<'_> {
    /// One turn of the network loop.
    pub fn turn(&mut self) {
        let now = self.now;
        let stage = self.parts.stage;
        self.parts.wire.prefetch(now);
        if let Some(cpu) = &mut self.process.cpu {
            let links = self.process.transport.connections();
            cpu.begin_turn(now, links, stage.conditions[self.process.me].cores);
        }
        let slot = stage.slot_at(self.process.me, now);
        let was = self.process.slot;
        let is_told =
            stage.plan.node.slots != Slots::Clock && self.process.told.replace(slot) != Some(slot);
        if slot != was || is_told {
            self.process.slot = slot;
            turn::handle(self, Input::Slot(slot));
            self.expire_streams();
        }
        if is_told {
            self.parts.disk.note_told(slot);
            for key in Chain::told_proposers(&stage.plan, slot) {
                turn::handle(self, Input::Proposer(slot, key));
            }
        }
        while let Some(job) = self.process.jobs.first_entry().filter(|job| job.key().0 <= now) {
            let job = job.remove();
            for input in self.process.finish(now, job, &mut self.parts) {
                turn::handle(self, input);
            }
        }
        let is_caught_up = self.process.engine.swarm().is_caught_up();
        for input in self.parts.client.ask(now, &stage.plan, self.process.clock, is_caught_up) {
            turn::handle(self, input);
        }
        let signatures = SignatureWork::during(|| _ = turn::exchange(self));
        if !self.process.transport.twin_frames.is_empty() {
            self.process.take_twin_frames(now, stage);
            turn::exchange(self);
        }
        self.ask_question();

        let process = &mut *self.process;
        process.start_work(now, stage);
        process.start_writes(now, stage);
        process.reserve_ahead(now, stage);
        process.record_state(now, &mut self.parts);
        let signing = cost::SIGN * signatures.made + cost::VERIFY * signatures.checked;
        process.network_free =
            now + cost::with_helpers(std::mem::take(&mut process.packet_cpu)) + signing;
        process.turns += 1;
        if process.turns.is_multiple_of(if stage.is_exact { CHECK_TURNS } else { 16 * CHECK_TURNS })
        {
            process.engine.swarm().check_invariants();
        }
        if let Some(cpu) = &mut process.cpu {
            let load = cpu.end_turn(now, signing);
            process.network_free = cpu.next_turn();
            load.into_iter().for_each(|it| turn::handle(self, live::Input::CpuLoad(it).into()));
        }
    }

    /// Puts the client's next question, if that is due, and records this turn's replies.
    fn ask_question(&mut self) {
        let (now, stage) = (self.now, self.parts.stage);
        if let Some((id, question, timeout)) = self.parts.client.asker.ask(now, stage) {
            let clock = self.process.clock;
            let was_ready = self.process.engine.swarm().readiness(clock.read(now)).is_ok();
            let timeout_s = timeout.as_secs_f64();
            self.parts
                .client
                .record(now, Event::Query { id: id.0, question, timeout_s, was_ready });
            let (query, deadline) = (asker::query(stage, question), clock.read(now + timeout));
            turn::handle(self, Input::Query { id, query, deadline });
            if stage.plan.node.queries_per_s.is_some() {
                turn::exchange(self);
            }
        }
        let client = &mut *self.parts.client;
        for (id, reply) in std::mem::take(&mut client.asker.replies) {
            let event = client.asker.note(now, stage, id, reply);
            client.record(now, event);
        }
    }

    /// Says goodbye to every peer.
    pub fn stop(&mut self) {
        turn::stop(self);
        self.process.transport.close_all();
        self.flush();
        while let Some(overhead) = self.poll_overhead() {
            self.process.tell(self.now, overhead);
        }
    }

    /// Takes a client's call for one of the plan's supplies.
    pub fn supply(&mut self, supply: usize, block: Arc<Encoded>) {
        self.process.supplying.insert(block.commitment().root(), supply);
        turn::handle(self, custody::Input::Supply(block, 0).into());
    }

    /// Takes a client's call of `ahead`.
    pub fn send_ahead(&mut self, slot: Slot, items: &[Bytes]) -> anyhow::Result<()> {
        let Process { items: own, engine, .. } = &mut *self.process;
        if let Some(input) = own.planner.ahead(engine.swarm(), slot, items::batches(items))? {
            turn::handle(self, input);
        }
        Ok(())
    }

    /// Takes a client's publish call as far as the encoding, and says how long its recipe takes. A
    /// refusal is left until the node is asked again, with the encoded block.
    pub fn prepare(&mut self, slot: Slot, block: &[u8]) -> (Hint, Duration) {
        if turn::may_publish(self, slot, block.len() as u64, None).is_ok() {
            self.process.items.planner.on_publishing(slot);
        }
        let rate = self.process.engine.swarm().live().slow_downlink();
        self.process.items.hint(self.parts.stage, slot, block, rate)
    }

    /// Hands an encoded block to the engine, if it agrees to publish it.
    pub fn publish(&mut self, slot: Slot, encoded: Arc<Encoded>, hint: Hint) -> anyhow::Result<()> {
        let (stage, commitment) = (self.parts.stage, encoded.commitment());
        self.process.items.planner.streams.outbound.admits(slot, Some(commitment.root()))?;
        let block_bytes = commitment.layout().block_bytes();
        if let Err(refusal @ PublishError::Backlogged { .. }) =
            turn::may_publish(self, slot, block_bytes, None)
            && self.process.engine.swarm().live().streamed_bytes(slot) == 0
        {
            return Err(refusal.into());
        }
        turn::may_publish(self, slot, block_bytes, Some(commitment.root()))?;
        self.process.items.planner.on_publishing(slot);
        self.parts.disk.guard(slot, commitment.root())?;
        if let Some(mut hint) = hint.into_input(slot, commitment.root()) {
            if let Input::Live(live::Input::Hint { recipe: Some(recipe), .. }) = &mut hint
                && !stage.is_exact
            {
                recipe.blob = stage.library.add_blob(recipe.blob.clone());
                let id = BlockId {
                    slot,
                    proposer: self.process.engine.swarm().key(),
                    root: commitment.root(),
                };
                if swell_recipe::slice::parse_end(&recipe.blob.block()).is_none() {
                    stage.library.recipes.add(stage, id, recipe.blob.block(), &encoded);
                }
            }
            turn::handle(self, hint);
        }
        if let Some(cpu) = &mut self.process.cpu {
            cpu.charge_block(self.now, block_bytes);
        }
        turn::handle(self, live::Input::Publish(slot, encoded).into());
        Ok(())
    }
}

impl Host for Running<'_> {
    fn engine(&mut self) -> (&mut dyn Engine, Time) {
        (&mut *self.process.engine, self.process.clock.read(self.now))
    }

    /// Virtual time stands still during a turn.
    fn read_clock(&mut self) {}

    fn limit_handshakes(&mut self, affordable: Option<usize>) {
        self.process.transport.affordable_handshakes = affordable;
    }

    /// On a slow link, datagrams are taken from the socket only as their inputs are needed, which saves copying them.
    fn receive(&mut self) -> bool {
        let Process { transport, engine, cpu, .. } = &mut *self.process;
        transport.run_timers(self.now);
        let read_datagrams = self.parts.stage.plan.network.read_datagrams;
        let joins_runs =
            read_datagrams.is_some() || engine.swarm().live().downlink() >= live::FAST_LINK;
        if joins_runs || cpu.is_some() {
            let most = cpu.as_ref().map_or(usize::MAX, |cpu| cpu.affordable_reads(self.now));
            let flights = std::iter::from_fn(|| self.parts.wire.receive(self.now)).take(most);
            let mut count = 0;
            for flight in flights {
                transport.receive(self.now, flight.from.into(), flight.frame);
                count += 1;
            }
            cpu.iter_mut().for_each(|cpu| cpu.charge_reads(self.now, count));
        }
        if joins_runs {
            transport.coalesce(read_datagrams);
        }
        false
    }

    fn poll_input(&mut self) -> Option<Input> {
        let transport = &mut self.process.transport;
        while transport.inputs.is_empty() && self.process.cpu.is_none() {
            let flight = self.parts.wire.receive(self.now)?;
            transport.receive(self.now, flight.from.into(), flight.frame);
        }
        let input = transport.inputs.pop_front()?;
        match (&mut self.process.cpu, &input) {
            (Some(cpu), live::Input::Packet(_, packet)) => cpu.charge_messages(self.now, packet),
            (Some(cpu), live::Input::Connected { .. }) => cpu.charge_handshake(self.now),
            _ => {}
        }
        let (from, hop, count, each) = match &input {
            live::Input::Packet(from, packet) => {
                (from, packet.piece.as_ref().map(|it| it.hop), 1, packet.encoded_len())
            }
            live::Input::Run(from, run) => (
                from,
                Some(run.head().hop),
                run.chunks().len(),
                run.wire_bytes_each() - FRAMING_BYTES,
            ),
            _ => return Some(input.into()),
        };
        if let Some((arrivals, hop)) = self.parts.client.arrivals.as_mut().zip(hop) {
            (0..count).for_each(|_| arrivals.note(self.now, *from, hop));
        }
        self.process.packet_cpu += cost::RECEIVE.of(each) * count as u32;
        Some(input.into())
    }

    fn send(&mut self, peer: PeerId, packet: Packet) {
        let length = packet.encoded_len();
        self.process.packet_cpu += cost::SEND.of(length);
        self.process.cpu.iter_mut().for_each(|cpu| cpu.charge_messages(self.now, &packet));
        self.process.transport.send(peer, packet, length);
    }

    fn flush(&mut self) {
        if let Some(cpu) = &mut self.process.cpu {
            cpu.charge_sends(self.now, &self.process.transport.outgoing);
        }
        for datagram in self.process.transport.outgoing.drain(..) {
            self.parts.wire.send(self.parts.stage, self.now, datagram, self.parts.post);
        }
    }

    fn poll_overhead(&mut self) -> Option<Input> {
        let (peer, wire_bytes) = self.process.transport.overhead_bytes.pop_first()?;
        Some(live::Input::Overhead { peer, wire_bytes }.into())
    }

    fn obey(&mut self, output: Output) -> Option<Input> {
        let answer = self.process.items.planner.on_output(self.process.engine.swarm(), &output);
        self.process.obey(self.now, output, &mut self.parts);
        answer
    }
}
