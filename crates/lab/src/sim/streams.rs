//! Streams: the client that writes one, and the node's work on slices.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Encoded;
use swell_node::items::Hint;
use swell_node::items::streams::{self, Done, Tape, Work};
use swell_node::turn;
use swell_protocol::live::Cut;
use swell_protocol::{IndexSet, Slot};

use super::process::Running;
use super::{Stage, cost};

/// A client that writes a block.
pub(super) struct Writer {
    pub bytes: Bytes,
    /// Absent until the node has opened the stream. Until then the client keeps its bytes, and asks again.
    tape: Option<Tape>,
}

impl Writer {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, tape: None }
    }

    pub fn is_open(&self) -> bool {
        self.tape.is_some()
    }

    /// Gives the node all the bytes before `end` that it has not had.
    pub fn write(&mut self, node: &mut Running, slot: Slot, end: usize, cut: Cut) {
        self.tape = self.tape.take().or_else(|| node.open_stream(slot).ok());
        let Some(tape) = &self.tape else { return };
        let appended = tape.append(&self.bytes[tape.written() as usize..end]);
        let cut = if appended.is_ok() { cut } else { Cut::Abandon };
        let process = &mut *node.process;
        let outbound = &mut process.items.planner.streams.outbound;
        if let Some(input) = outbound.on_written(process.engine.swarm(), slot, tape, cut) {
            turn::handle(node, input);
        }
    }

    /// The hint with which the finished block is published.
    pub fn seal(&self, node: &mut Running, slot: Slot, block: &Encoded) -> anyhow::Result<Hint> {
        self.tape.iter().try_for_each(Tape::check)?;
        node.process.items.planner.streams.outbound.seal(slot, block.commitment().root());
        Ok(match node.process.engine.swarm().live().streamed_bytes(slot) {
            0 => node.prepare(slot, &self.bytes).0,
            streamed => streams::ending(block.commitment().layout(), streamed),
        })
    }
}

impl Running<'_> {
    fn open_stream(&mut self, slot: Slot) -> anyhow::Result<Tape> {
        turn::may_publish(self, slot, 0, None)?;
        self.parts.disk.reserve_unsigned(slot)?;
        let (process, may_compress) = (&mut *self.process, self.parts.stage.plan.node.compress);
        process.items.planner.on_publishing(slot);
        Ok(process.items.planner.streams.outbound.open(
            process.engine.swarm(),
            slot,
            may_compress,
        )?)
    }

    pub(super) fn expire_streams(&mut self) {
        let process = &mut *self.process;
        let refuses = |slot| self.parts.disk.refuses(slot);
        for input in process.items.planner.streams.outbound.expire(process.engine.swarm(), refuses)
        {
            turn::handle(self, input);
        }
    }
}

/// Does some work, and says how long it takes. A large run joins each block once, in its library.
pub(super) fn work(stage: &Stage, work: Work) -> (Done, Duration) {
    let takes = match &work {
        Work::Cut(slot, place, _) => {
            let bytes = place.bytes as usize;
            cost::DRAFT.of(bytes)
                + cost::ENCODE.of(bytes)
                + stage.if_packed(*slot, cost::COMPRESS.of(bytes))
        }
        Work::Unpack(_, blob) => cost::EXPAND.of(blob.len()),
        Work::Measure(..) => Duration::ZERO,
        Work::Join(header, slices, _) => {
            let bytes = header.commitment.layout().block_bytes() as usize;
            let coding = if slices.holes().need() == 0 { cost::ENCODE } else { cost::MEND };
            cost::DRAFT.of(bytes) + coding.of(bytes)
        }
    };
    let done = match work {
        Work::Join(header, slices, parity) if !stage.is_exact => {
            let k = header.commitment.layout().k();
            let given: IndexSet = parity.chunks.iter().map(|it| it.index()).collect();
            let is_enough = given.difference(&(0..k).into()).len() >= slices.holes().need();
            let is_joined = |block: &Arc<Encoded>| {
                let bytes = block.block();
                is_enough && slices.parts().iter().all(|(at, part)| bytes[*at..].starts_with(part))
            };
            let block = stage.library.shared_block(header.id().root).filter(is_joined);
            Done::Joined(header, block)
        }
        work => match work.run() {
            Done::Cut(slot, place, blob) => Done::Cut(slot, place, stage.library.add_blob(blob)),
            done => done,
        },
    };
    (done, takes)
}
