//! The slices of everybody's streams, from their arrival until their block has its verdict.
//!
//! Slices that cover a block are joined as soon as its header is known. If some are missing, the engine is told
//! how many parity chunks will fill the holes, as for any draft.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::Pieces;
use swell_protocol::{
    BlobHeader, BlockId, Config, Header, Input, PublicKey, Slice, Slot, Swarm, Time, live,
};
use swell_recipe::slice::Slices;

use super::Work;

/// All streams together keep this many times the largest block. The one farthest from the current slot makes way.
const BLOCKS_KEPT: u64 = 4;
/// The last slices are usually still on their way when the stream's end arrives. They are taken for lost
/// once nothing has come for this long.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
enum Stage {
    #[default]
    Collecting,
    /// A worker is measuring the holes that were left when so many bytes had come.
    Measuring(u64),
    /// The engine has been told of those.
    Measured(u64),
    Joining,
    Joined,
}

#[derive(Default)]
struct Arrival {
    slices: BTreeMap<u64, Bytes>,
    /// The length of those slices, and of all that are taken, including any that wait to be unpacked.
    unpacked_bytes: u64,
    taken_bytes: u64,
    /// The length of the slices that follow each other from the start.
    prefix_bytes: u64,
    gained_at: Time,
    is_abandoned: bool,
    header: Option<Header>,
    /// The length that has gone as slices, once the stream's end has come.
    streamed_bytes: Option<u64>,
    parity: Option<Pieces>,
    stage: Stage,
}

impl Arrival {
    fn is_of(&self, id: BlockId) -> bool {
        self.header.is_some_and(|header| header.id() == id)
    }

    fn next_work(&mut self, now: Time) -> Option<Work> {
        let header =
            self.header.filter(|_| matches!(self.stage, Stage::Collecting | Stage::Measured(_)))?;
        let layout = header.commitment.layout();
        let slices = || Slices::new(layout, self.slices.iter().map(|(at, it)| (*at, it.clone())));
        let is_whole = self.prefix_bytes > 0 && self.prefix_bytes == layout.block_bytes();
        if is_whole || self.parity.is_some() {
            let parity = self.parity.take().unwrap_or_default();
            self.stage = Stage::Joining;
            return Some(Work::Join(Box::new(header), slices(), parity));
        }
        let is_due = match self.stage {
            Stage::Measured(bytes) => self.unpacked_bytes > bytes,
            _ => self.prefix_bytes >= self.streamed_bytes? || now - self.gained_at > PATIENCE,
        };
        let work = is_due.then(|| Work::Measure(Box::new(header), slices()))?;
        self.stage = Stage::Measuring(self.unpacked_bytes);
        Some(work)
    }
}

/// The streams that are arriving.
pub struct Inbound {
    max_bytes: u64,
    /// One for each proposer of each live slot at most.
    all: BTreeMap<(Slot, PublicKey), Arrival>,
    /// Counts the changes that a reader could wait for.
    changes: u64,
}

/// What readers ask.
impl Inbound {
    /// The slice that follows the first `offset` bytes of a stream, unless that is withdrawn.
    pub fn slice_at(&self, slot: Slot, proposer: PublicKey, offset: u64) -> Option<Bytes> {
        let arrival = self.all.get(&(slot, proposer)).filter(|it| !it.is_abandoned)?;
        arrival.slices.get(&offset).cloned()
    }

    /// A number that grows whenever a slice or a header comes.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }
}

impl Inbound {
    pub(super) fn new(config: &Config) -> Self {
        Self { max_bytes: BLOCKS_KEPT * config.max_block_bytes, all: BTreeMap::new(), changes: 0 }
    }

    /// Makes room for a slice. Gives its place, unless it has no bytes or its own stream had to make way.
    pub(super) fn on_slice(&mut self, swarm: &Swarm, header: &BlobHeader) -> Option<Slice> {
        let (key, place) = ((header.id().slot, header.proposer()), header.content().slice()?);
        let arrival = self.all.entry(key).or_default();
        arrival.taken_bytes += u64::from(place.bytes);
        arrival.is_abandoned |= place.bytes == 0;
        self.changes += 1;
        while self.all.values().map(|it| it.taken_bytes).sum::<u64>() > self.max_bytes {
            let rank = |(key, it): (&(Slot, PublicKey), &Arrival)| {
                (it.taken_bytes > 0, key.0.abs_diff(swarm.slot()), it.taken_bytes, *key)
            };
            let (.., farthest) = self.all.iter().map(rank).max()?;
            self.all.remove(&farthest);
        }
        Some(place).filter(|_| place.bytes > 0 && self.all.contains_key(&key))
    }

    pub(super) fn on_unpacked(
        &mut self,
        swarm: &Swarm,
        header: &Arc<BlobHeader>,
        bytes: Bytes,
    ) -> Option<Input> {
        let arrival = self.all.get_mut(&(header.id().slot, header.proposer()))?;
        arrival.unpacked_bytes += bytes.len() as u64;
        arrival.slices.insert(header.content().slice()?.range().start, bytes);
        while let Some(next) = arrival.slices.get(&arrival.prefix_bytes) {
            arrival.prefix_bytes += next.len() as u64;
        }
        arrival.gained_at = swarm.now();
        self.changes += 1;
        Some(live::Input::Kept(header.id()).into())
    }

    pub(super) fn on_header(&mut self, swarm: &Swarm, header: &Header) {
        self.changes += 1;
        let key = (header.slot, header.proposer);
        if header.proposer == swarm.key() {
            self.all.remove(&key);
        } else if swarm.live().keeps_blobs_of(header.slot) {
            self.all.entry(key).or_default().header.get_or_insert(*header);
        }
    }

    /// A block's recipe says that it begins with slices. Only the first block of an equivocation gets them.
    pub(super) fn on_end(
        &mut self,
        swarm: &Swarm,
        header: &Header,
        streamed: u64,
    ) -> Option<Input> {
        match self.all.get_mut(&(header.slot, header.proposer)) {
            Some(arrival)
                if arrival.is_of(header.id()) && !matches!(arrival.stage, Stage::Joined) =>
            {
                (arrival.streamed_bytes, arrival.gained_at) = (Some(streamed), swarm.now());
                None
            }
            _ => Some(live::Input::Drafted(header.id(), None).into()),
        }
    }

    /// Takes the parity for a block's holes. Returns false if the block is not waiting for any here.
    pub(super) fn on_parity(&mut self, id: BlockId, parity: &Pieces) -> bool {
        let waits = |it: &&mut Arrival| {
            it.is_of(id) && it.streamed_bytes.is_some() && !matches!(it.stage, Stage::Joined)
        };
        self.all.values_mut().find(waits).map(|it| it.parity = Some(parity.clone())).is_some()
    }

    pub(super) fn on_measured(&mut self, header: &Header, need: u32) -> Option<Input> {
        let arrival = self.all.get_mut(&(header.slot, header.proposer))?;
        let Stage::Measuring(bytes) = arrival.stage else { return None };
        arrival.stage = Stage::Measured(bytes);
        arrival.parity.is_none().then_some(live::Input::Drafted(header.id(), Some(need)).into())
    }

    pub(super) fn on_joined(&mut self, header: &Header) {
        if let Some(arrival) = self.all.get_mut(&(header.slot, header.proposer)) {
            (arrival.stage, arrival.parity) = (Stage::Joined, None);
        }
    }

    /// Readers go on from the block itself.
    pub(super) fn on_verdict(&mut self, id: BlockId) {
        self.all.retain(|_, arrival| !arrival.is_of(id));
    }

    pub(super) fn poll(&mut self, swarm: &Swarm) -> Option<Work> {
        self.all.retain(|&(slot, _), _| swarm.live().keeps_blobs_of(slot));
        self.all.values_mut().find_map(|arrival| arrival.next_work(swarm.now()))
    }
}
