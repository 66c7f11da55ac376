//! A record of how each retained block came to this node, for its operator.
//!
//! It is like the counters: parts write to it through their context, and nothing in the
//! protocol reads it. A chunk costs it one lookup and a few additions. Most steps need no call of their
//! own, since it watches the signals and outputs go by. `report` makes an [`Explanation`] of a record.

mod report;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Root;

pub use self::report::{Bound, Explanation, LaneFlow, Origin, Phase, PhaseTime, Share, TimedStep};
use crate::seam::Report;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{BlobHeader, BlockId, Confidence, Content, Membership, Output, PeerId, Slot, Time};

/// The oldest records make way beyond this number: ten minutes of 100 ms slots with one proposer, and more.
const MAX_RECORDS: usize = 8192;
/// A proposer has two roots in a slot at most, unless a client asks for others. Further ones get no record.
const MAX_ROOTS: usize = 4;
/// From this load on, packets wait for the CPU.
const FULL_CPU: f64 = 0.9;
/// So many peers are named for each lane, and so many steps of repair listed. The rest are counted.
const MAX_PEERS: usize = 4;
const MAX_REPAIRS: usize = 32;
/// All steps together. Only a block that is fetched again and again has so many.
const MAX_STEPS: usize = 64;
/// A longer time without a chunk is a stall. It is over a usual round trip.
const STALL: Duration = Duration::from_millis(200);

/// Something that happened to a block at this node. A peer is a key, once it is in an [`Explanation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "step", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum Step<Peer> {
    /// It has a recipe of so many `bytes`, beside which most nodes need so many `parity` chunks.
    RecipeAnnounced { bytes: u64, parity: u32 },
    /// The recipe has come.
    RecipeCame,
    /// The draft from the recipe and the cache needs so many `parity` chunks.
    Drafted { parity: u32 },
    /// The recipe cannot give the block here, so k chunks are needed.
    DraftFailed,
    /// What came unasked was not enough.
    AskedForMore,
    /// A `lane` was asked of another member, `to`, because of its source's `trouble`.
    LaneMoved { lane: usize, trouble: Trouble, to: Peer },
    /// Chunks are asked for by name from now on.
    ByName,
    /// A `peer` did not send the chunks that it had claimed.
    HolderLate { peer: Peer },
    /// The block had to leave memory unfinished.
    LeftMemory,
    /// It was reported missing.
    Missing,
    /// Its chunks were read from this node's disk.
    ReadFromDisk,
    /// Enough has come to rebuild it.
    Gathered,
    /// It has its verdict.
    Verdict,
    /// The first of its chunks are synced to the disk.
    Saved,
    /// The proposer had spent its allowance, and had to wait.
    AllowanceSpent,
    /// Most of the proposer's contacts hold it.
    Spread,
    /// The proposer has its certificate.
    Certified,
}

/// What is wrong with a lane's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// There is none, or it does not answer.
    NoSource,
    /// It lags behind the other lanes.
    Slow,
    /// It answers, and sends almost nothing.
    Withheld,
}

impl<Peer> Step<Peer> {
    /// Whether it can happen many times, as often as peers like.
    fn is_repair(&self) -> bool {
        matches!(self, Self::LaneMoved { .. } | Self::HolderLate { .. })
    }
}

/// The chunks that came by one lane or by name, or that the proposer seeded into one lane.
#[derive(Clone, Default)]
struct Flow {
    provider: Option<PeerId>,
    chunks: u32,
    first_at: Time,
    last_at: Time,
    peers: Vec<(PeerId, u32)>,
}

impl Flow {
    fn add(&mut self, now: Time, peer: PeerId, count: u32) {
        if self.chunks == 0 {
            self.first_at = now;
        }
        self.chunks += count;
        self.last_at = now;
        if let Some((_, chunks)) = self.peers.iter_mut().find(|(known, _)| *known == peer) {
            *chunks += count;
        } else if self.peers.len() < MAX_PEERS {
            self.peers.push((peer, count));
        }
    }
}

struct Record {
    id: BlockId,
    recipe: Option<BlockId>,
    /// When its header was first seen, and how long after its slot began here, if it was that slot.
    seen_at: Time,
    into_slot: Option<Duration>,
    origin: Origin,
    /// When this node began to gather it, or to seed it.
    began_at: Time,
    own_lane: Option<usize>,
    lanes: Vec<Flow>,
    by_name: Flow,
    /// The first chunk and the last, with all the wire bytes that had crossed the link by then.
    first: Option<(Time, u64)>,
    last: (Time, u64),
    stalled: Duration,
    /// How long it has waited behind other blocks, and when it was last seen to.
    held_up: Duration,
    held_up_at: Time,
    /// How long the CPU was full while it travelled.
    cpu_full: Duration,
    /// The estimate of that direction of the link, when it began.
    link: (f64, Confidence),
    has_verdict: bool,
    steps: Vec<(Time, Step<PeerId>)>,
    unlisted_steps: u32,
}

#[derive(Default)]
pub(crate) struct Records {
    blocks: BTreeMap<BlockId, Box<Record>>,
    /// The keys of the records, by root.
    roots: BTreeSet<(Root, BlockId)>,
    /// When the load on the CPU was last told.
    cpu_told_at: Time,
}

impl Records {
    /// Counts the time since the last report against the blocks that are under way, if the CPU was full.
    pub fn on_cpu_load(&mut self, now: Time, load: f64) {
        let since = std::mem::replace(&mut self.cpu_told_at, now);
        if load >= FULL_CPU {
            for record in self.blocks.values_mut().filter(|record| !record.has_verdict) {
                record.cpu_full += now - since.max(record.began_at);
            }
        }
    }

    /// The latest block of a root that has a record.
    pub fn latest(&self, root: Root) -> Option<BlockId> {
        let (first, last) = BlockId::in_slots(0..=Slot::MAX).into_inner();
        self.roots.range((root, first)..=(root, last)).next_back().map(|&(_, id)| id)
    }

    /// What happens to a block that moves by its root alone is noted for that root's latest slot.
    fn resolve(&self, id: BlockId) -> Option<BlockId> {
        if id == BlockId::of_root(id.root) { self.latest(id.root) } else { Some(id) }
    }

    fn get(&self, id: BlockId) -> Option<&Record> {
        let id = self.resolve(id)?;
        self.blocks.get(&id).map(|record| &**record)
    }

    /// The record of a block, or of the block that has this recipe.
    fn get_mut(&mut self, id: BlockId) -> Option<&mut Record> {
        let id = self.resolve(id)?;
        let mut records = self.blocks.range_mut(id.same_turn()).map(|(_, record)| &mut **record);
        records.find(|record| record.id == id || record.recipe == Some(id))
    }

    /// Opens the record of a block that travels over this `link`. Says whether all records found room.
    pub fn open(
        &mut self,
        now: Time,
        id: BlockId,
        origin: Origin,
        link: (f64, Confidence),
        members: &Membership,
    ) -> bool {
        let id = self.resolve(id).unwrap_or(BlockId { slot: members.slot(), ..id });
        let is_first = !self.blocks.contains_key(&id);
        if is_first && self.blocks.range(id.same_turn()).count() >= MAX_ROOTS {
            return false;
        } else if is_first {
            let into_slot = members.time_into_slot(now).filter(|_| id.slot == members.slot());
            self.roots.insert((id.root, id));
            self.blocks.insert(id, Box::new(Record::new(now, id, into_slot)));
        }
        let record = self.get_mut(id).expect("it has just been added");
        if record.origin == Origin::Unasked && origin != Origin::Unasked && !record.has_verdict {
            (record.origin, record.began_at, record.first) = (origin, now, None);
            record.link = link;
        }
        let oldest = (self.blocks.len() > MAX_RECORDS).then(|| self.blocks.pop_first()).flatten();
        oldest.inspect(|&(id, _)| _ = self.roots.remove(&(id.root, id))).is_none()
    }

    /// The block travels lanes that have these `providers`.
    pub fn on_live(
        &mut self,
        id: BlockId,
        providers: impl Iterator<Item = Option<PeerId>>,
        own_lane: Option<usize>,
    ) {
        if let Some(record) = self.get_mut(id).filter(|record| record.lanes.is_empty()) {
            let providers = providers.map(|it| it.filter(|_| record.origin != Origin::Own));
            record.lanes = providers.map(|provider| Flow { provider, ..Flow::default() }).collect();
            record.own_lane = own_lane;
        }
    }

    pub fn on_blob(&mut self, now: Time, blob: &BlobHeader) {
        if let Content::Recipe { block, parity } = *blob.content()
            && let Some(record) = self.get_mut(block.id())
        {
            let bytes = blob.commitment().layout().block_bytes();
            record.recipe = Some(blob.id());
            record.note(now, Step::RecipeAnnounced { bytes, parity });
        }
    }

    /// A new chunk has come, by a `lane` or by name. `wire_bytes` is the total of the downlink.
    pub fn on_chunk(
        &mut self,
        now: Time,
        id: BlockId,
        from: (PeerId, Option<usize>),
        chunks: u32,
        wire_bytes: u64,
    ) {
        if let Some(record) =
            self.get_mut(id).filter(|it| it.origin != Origin::Own && !it.has_verdict)
        {
            record.count(now, from, chunks, wire_bytes);
        }
    }

    /// The same for a seed that has left, and the uplink. A block can go both ways, and a record tells of the first.
    pub fn on_seed(
        &mut self,
        now: Time,
        id: BlockId,
        to: (PeerId, Option<usize>),
        chunks: u32,
        wire_bytes: u64,
    ) {
        if let Some(record) = self.get_mut(id).filter(|it| it.origin == Origin::Own) {
            record.count(now, to, chunks, wire_bytes);
        }
    }

    /// At this tick, another block has the downlink.
    pub fn on_held_up(&mut self, now: Time, id: BlockId) {
        if let Some(record) = self.get_mut(id).filter(|record| record.awaited() == Some(id)) {
            let gap = now - std::mem::replace(&mut record.held_up_at, now);
            record.held_up += if gap < STALL { gap } else { Duration::ZERO };
        }
    }

    pub fn note(&mut self, now: Time, id: BlockId, step: Step<PeerId>) {
        if let Some(record) = self.get_mut(id) {
            record.note(now, step);
        }
    }

    pub fn on_signal(&mut self, now: Time, signal: &Signal) {
        let (id, step) = match *signal {
            Signal::Send(_, Message::More(id) | Message::Extra(id, _)) => (id, Step::AskedForMore),
            Signal::ClaimFailed(id, peer) => (id, Step::HolderLate { peer }),
            // A recipe that has been gathered is only a step towards its block.
            Signal::Gathered(id, _) if self.get(id).is_some() => (id, Step::Gathered),
            Signal::Spread(id) => (id, Step::Spread),
            _ => return,
        };
        self.note(now, id, step);
    }

    pub fn on_output(&mut self, now: Time, output: &Output) {
        if let Output::Recipe(header, _) = output {
            self.note(now, header.id(), Step::RecipeCame);
        }
    }

    pub fn on_report(&mut self, now: Time, report: &Report) {
        match report {
            Report::Late(id) => self.note(now, *id, Step::Missing),
            Report::Certified(proof) => self.note(now, proof.header.id(), Step::Certified),
            _ => {}
        }
    }

    pub fn prune(&mut self, before: Slot) {
        let first_kept = *BlockId::in_slots(before..=before).start();
        for (id, _) in self.blocks.extract_if(..first_kept, |_, _| true) {
            self.roots.remove(&(id.root, id));
        }
    }
}

impl Record {
    fn new(now: Time, id: BlockId, into_slot: Option<Duration>) -> Self {
        Self {
            id,
            recipe: None,
            seen_at: now,
            into_slot,
            origin: Origin::Unasked,
            began_at: now,
            own_lane: None,
            lanes: Vec::new(),
            by_name: Flow::default(),
            first: None,
            last: (now, 0),
            stalled: Duration::ZERO,
            held_up: Duration::ZERO,
            held_up_at: Time::ZERO,
            cpu_full: Duration::ZERO,
            link: (0.0, Confidence::default()),
            has_verdict: false,
            steps: Vec::new(),
            unlisted_steps: 0,
        }
    }

    fn count(
        &mut self,
        now: Time,
        (peer, lane): (PeerId, Option<usize>),
        chunks: u32,
        wire_bytes: u64,
    ) {
        let gap = now - self.last.0;
        if self.first.is_some() && gap > STALL {
            self.stalled += gap;
        }
        self.last = (now, wire_bytes);
        self.first.get_or_insert(self.last);
        lane.and_then(|at| self.lanes.get_mut(at))
            .unwrap_or(&mut self.by_name)
            .add(now, peer, chunks);
    }

    /// What follows a receiver's verdict is of no interest, but for the save. Only repairs and the
    /// gathering that follows a failed draft are listed twice.
    fn note(&mut self, now: Time, step: Step<PeerId>) {
        let is_over = self.has_verdict && self.origin != Origin::Own && step != Step::Saved;
        let may_repeat = step.is_repair() || step == Step::Gathered;
        if is_over || (!may_repeat && self.time_of(|known| *known == step).is_some()) {
            return;
        }
        self.has_verdict |= step == Step::Verdict;
        let most = if step.is_repair() { MAX_REPAIRS } else { MAX_STEPS };
        if self.steps.len() < most || step == Step::Verdict {
            self.steps.push((now, step));
        } else {
            self.unlisted_steps += 1;
        }
    }

    /// What it needs next: its recipe, if that is on its way. It does not wait *behind* that.
    fn awaited(&self) -> Option<BlockId> {
        let recipe = self.recipe.filter(|_| self.time_of(|s| *s == Step::RecipeCame).is_none());
        (!self.has_verdict).then_some(recipe.unwrap_or(self.id))
    }

    /// When such a step last happened.
    fn time_of(&self, is_it: impl Fn(&Step<PeerId>) -> bool) -> Option<Time> {
        self.steps.iter().rfind(|(_, step)| is_it(step)).map(|&(at, _)| at)
    }
}
