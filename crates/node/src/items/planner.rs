//! Which work on items and drafts is done next. It does none itself, and reads no clock.
//!
//! Work that needs the cache is given out one piece at a time, in this order:
//!
//! 1. a draft, for the slot nearest to the current one, after any items of that slot;
//! 2. this node's own items, to be sent ahead;
//! 3. others' items, for the nearest slot first.
//!
//! Each piece is short, so no proposer's items or recipe hold up another's block for long. Finishing
//! a draft needs no cache, and waits for nothing. Neither does the work of [`streams`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swell_codec::{Encoded, Pieces};
use swell_protocol::MAX_ITEM_BLOBS;
use swell_protocol::{
    AheadError, BlockId, Config, Event, Header, Input, Output, Slot, Swarm, live,
};

use super::Batch;
use super::streams::{self, Streams, Taken};

/// So many drafts are kept for each proposer of a slot, within the memory of so many of the longest blocks.
/// The one farthest from the current slot makes way.
const MAX_DRAFTS: usize = 4;
/// How often a draft is looked at again for late items. A proposer could drip them.
const MAX_REFILLS: u32 = 4;
/// A client's items are hashed this much at a time, which takes a few milliseconds.
const MAX_QUEUE_BYTES: usize = 2 << 20;

/// Something for a worker to do. `D` is a draft.
#[derive(Debug)]
pub enum Work<D> {
    /// Queue those of these items that are new to the slot.
    Queue(Slot, Vec<Batch>),
    /// Make a blob of at most this length from the slot's queue.
    Pack(Slot, usize),
    /// Put the items of a proposer's blob in the cache.
    Unpack(Slot, Bytes),
    /// Drop the items that went ahead for this slot.
    Forget(Slot),
    /// Make a block's draft from its recipe.
    Draft(Box<Header>, Bytes),
    /// Fill a draft's holes with the items that have come since it was made.
    Refill(Box<Header>, D),
    /// Fill them from these parity chunks, and check the root. This needs no cache.
    Mend(Box<Header>, D, Pieces),
    /// Work on a stream, which needs none either.
    Stream(streams::Work),
}

/// What came of some [`Work`].
#[derive(Debug)]
pub enum Done<D> {
    /// The length of the items that were new.
    Queued(Slot, u64),
    /// The blob and the length of its items, unless the queue was empty.
    Packed(Slot, Option<(Arc<Encoded>, u64)>),
    /// Items were put in the cache, or dropped from it.
    Stored,
    /// The cache did not take a blob's items.
    Refused,
    /// A draft and the parity chunks that it needs, unless the recipe is of no use.
    Drafted(BlockId, Option<(D, u32)>),
    /// The block, if the draft gave its root.
    Mended(BlockId, Option<Arc<Encoded>>),
    /// What came of work on a stream.
    Stream(streams::Done),
}

/// What the planner has counted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct Tally {
    /// Bytes of this node's items that went ahead.
    pub sent_bytes: u64,
    /// Those that were taken and never sent, because their slot had its block first.
    pub unsent_bytes: u64,
    /// Others' blobs that were dropped unread, because too many were waiting.
    pub dropped_blobs: u64,
    /// Blocks that came from a draft.
    pub assembled_blocks: u64,
    /// Recipes that were malformed, or whose drafts did not give the root.
    pub false_recipes: u64,
    /// Drafts that made way for others.
    pub dropped_drafts: u64,
}

impl Tally {
    fn count_draft(&mut self, gave_its_root: bool) {
        self.assembled_blocks += u64::from(gave_its_root);
        self.false_recipes += u64::from(!gave_its_root);
    }
}

/// This node's items for one of its slots.
#[derive(Default)]
struct Outgoing {
    gathered: VecDeque<Batch>,
    gathered_bytes: u64,
    /// The batches that are being put into the cache.
    queuing: Vec<Batch>,
    /// The length of those that are in the cache, and of the part of them that is still to go.
    queued_bytes: u64,
    waiting_bytes: u64,
    /// The length of the blob that the engine has asked for.
    pack_bytes: Option<usize>,
    is_published: bool,
}

/// A proposer's blobs that wait to be read.
#[derive(Default)]
struct Incoming {
    blobs: VecDeque<(BlockId, Bytes)>,
    bytes: u64,
}

enum Stage<D> {
    Recipe(Bytes),
    Ready(D),
    /// A worker has the recipe or the draft.
    Away,
}

struct Assembly<D> {
    header: Box<Header>,
    stage: Stage<D>,
    /// The parity chunks that the engine has been told of.
    need: Option<u32>,
    /// Whether items of its slot have come since the draft was last looked at.
    is_stale: bool,
    refills: u32,
    parity: Option<Pieces>,
}

/// One node's plans. After each call, [`poll`](Self::poll) it until it gives nothing.
pub struct Planner<D> {
    /// The blocks that travel in slices.
    pub streams: Streams,
    max_block_bytes: u64,
    max_ahead_bytes: u64,
    outgoing: BTreeMap<Slot, Outgoing>,
    incoming: BTreeMap<Slot, Incoming>,
    /// The slots for which the cache has items, and those of them whose block has come.
    stocked: BTreeSet<Slot>,
    finished: BTreeSet<Slot>,
    assemblies: BTreeMap<BlockId, Assembly<D>>,
    is_cache_in_use: bool,
    /// The blob that a worker is putting in the cache.
    unpacking: Option<BlockId>,
    tally: Tally,
}

impl<D> Planner<D> {
    /// For a node with these settings.
    pub fn new(config: &Config) -> Self {
        Self {
            streams: Streams::new(config),
            max_block_bytes: config.max_block_bytes,
            max_ahead_bytes: config.max_block_bytes,
            outgoing: BTreeMap::new(),
            incoming: BTreeMap::new(),
            stocked: BTreeSet::new(),
            finished: BTreeSet::new(),
            assemblies: BTreeMap::new(),
            is_cache_in_use: false,
            unpacking: None,
            tally: Tally::default(),
        }
    }

    /// Refuses a client's items beyond this many bytes for a slot, for which the cache has no room.
    pub fn with_room(self, bytes: u64) -> Self {
        Self { max_ahead_bytes: self.max_ahead_bytes.min(bytes), ..self }
    }

    /// Totals since the start.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Takes a client's items for one of this node's slots, all of them or none. The engine must be told of the
    /// first at once: a train could pass their cap before the cache has taken them.
    pub fn ahead(
        &mut self,
        swarm: &Swarm,
        slot: Slot,
        items: Vec<Batch>,
    ) -> Result<Option<Input>, AheadError> {
        swarm.may_send_ahead(slot, 0)?;
        let bytes: u64 = items.iter().map(|batch| batch.bytes() as u64).sum();
        let own = self.outgoing.entry(slot).or_default();
        if own.queued_bytes + own.gathered_bytes + bytes > self.max_ahead_bytes {
            return Err(AheadError::TooMuch { max: self.max_ahead_bytes });
        }
        let is_first = bytes > 0 && own.queued_bytes + own.gathered_bytes == 0;
        own.gathered.extend(items);
        own.gathered_bytes += bytes;
        Ok(is_first.then_some(Input::Live(live::Input::Waiting { slot, item_bytes: 0 })))
    }

    /// The items that have been taken for `slot`, and that the cache may not have yet.
    pub fn uncached(&self, slot: Slot) -> Vec<Batch> {
        let own = self.outgoing.get(&slot).into_iter();
        own.flat_map(|own| own.gathered.iter().chain(&own.queuing)).cloned().collect()
    }

    /// The slot's block is being made, so items that have not left would only be in its way.
    pub fn on_publishing(&mut self, slot: Slot) {
        if let Some(own) = self.outgoing.get_mut(&slot) {
            own.is_published = true;
        }
    }

    /// No block is being made. If the slot has none either, its `publish` failed or was cancelled.
    pub fn on_not_publishing(&mut self, swarm: &Swarm, slot: Slot) {
        if let Some(own) = self.outgoing.get_mut(&slot) {
            own.is_published &= swarm.may_send_ahead(slot, 0).is_err();
        }
    }

    /// Takes note of any output of the engine. It may have an answer for the engine at once.
    pub fn on_output(&mut self, swarm: &Swarm, output: &Output) -> Option<Input> {
        if let Taken::Yes(answer) = self.streams.on_output(swarm, output) {
            return answer;
        }
        match output {
            Output::Live(live::Output::Pack(slot, bytes)) => {
                self.outgoing.get_mut(slot)?.pack_bytes = Some(*bytes)
            }
            Output::Live(live::Output::Items(id, blob)) => self.on_items(*id, blob.clone()),
            Output::Live(live::Output::Recipe(header, recipe)) => {
                return self.on_recipe(swarm, header.clone(), recipe.clone());
            }
            Output::Live(live::Output::Mend(id, parity)) => match self.assemblies.get_mut(id) {
                Some(assembly) => assembly.parity = Some(parity.clone()),
                None => return Some(Input::Live(live::Input::Assembled(*id, None))),
            },
            Output::Answer(root, _) => self.assemblies.retain(|id, _| id.root != *root),
            Output::Event(Event::Available(id, timing)) if !timing.verdict.is_zero() => {
                self.incoming.remove(&id.slot);
                self.finished.extend(self.stocked.get(&id.slot));
            }
            _ => {}
        }
        None
    }

    fn on_items(&mut self, id: BlockId, blob: Bytes) {
        let incoming = self.incoming.entry(id.slot).or_default();
        if incoming.bytes > self.max_block_bytes || incoming.blobs.len() >= MAX_ITEM_BLOBS {
            self.tally.dropped_blobs += 1;
        } else {
            incoming.bytes += blob.len() as u64;
            incoming.blobs.push_back((id, blob));
        }
    }

    fn on_recipe(&mut self, swarm: &Swarm, header: Box<Header>, recipe: Bytes) -> Option<Input> {
        let (id, stage) = (header.id(), Stage::Recipe(recipe));
        let assembly =
            Assembly { header, stage, need: None, is_stale: false, refills: 0, parity: None };
        self.assemblies.insert(id, assembly);
        let bytes = self.assemblies.values().map(|it| it.header.commitment.layout().block_bytes());
        let is_full = self.assemblies.len() > MAX_DRAFTS * swarm.live().members().max_proposers()
            || bytes.sum::<u64>() > self.max_block_bytes.saturating_mul(MAX_DRAFTS as u64);
        let farthest = self.assemblies.keys().max_by_key(|id| distance(swarm.slot(), id.slot));
        let id = *farthest.filter(|_| is_full)?;
        self.tally.dropped_drafts += 1;
        self.assemblies
            .remove(&id)?
            .need
            .is_none()
            .then_some(Input::Live(live::Input::Drafted(id, None)))
    }

    /// Takes the result of some work, and gives what the engine must be told of it.
    pub fn on_done(&mut self, swarm: &Swarm, done: Done<D>) -> Option<Input> {
        self.is_cache_in_use &= matches!(done, Done::Mended(..) | Done::Stream(_));
        match done {
            Done::Stream(done) => {
                if let streams::Done::Joined(_, block) = &done {
                    self.tally.count_draft(block.is_some());
                }
                self.streams.on_done(swarm, done)
            }
            Done::Queued(slot, item_bytes) => {
                let own = self.outgoing.get_mut(&slot)?;
                own.queuing.clear();
                own.queued_bytes += item_bytes;
                own.waiting_bytes += item_bytes;
                Some(Input::Live(live::Input::Waiting { slot, item_bytes }))
            }
            Done::Packed(slot, packed) => {
                let (blob, item_bytes) = packed?;
                let own = self.outgoing.get_mut(&slot)?;
                swarm.may_send_ahead(slot, 0).ok()?;
                // They go even if the block has begun meanwhile, since its recipe names them.
                own.waiting_bytes = own.waiting_bytes.saturating_sub(item_bytes);
                self.tally.sent_bytes += item_bytes;
                Some(Input::Live(live::Input::Ahead { slot, blob, item_bytes }))
            }
            Done::Stored => self.unpacking.take().map(|id| live::Input::Kept(id).into()),
            Done::Refused => self.unpacking.take().and(None),
            Done::Drafted(id, None) => {
                self.tally.false_recipes += 1;
                match self.assemblies.remove(&id)?.parity {
                    Some(_) => Some(Input::Live(live::Input::Assembled(id, None))),
                    None => Some(Input::Live(live::Input::Drafted(id, None))),
                }
            }
            Done::Drafted(id, Some((draft, need))) => {
                let assembly = self.assemblies.get_mut(&id)?;
                assembly.stage = Stage::Ready(draft);
                let is_news = assembly.need.replace(need).is_none_or(|earlier| need < earlier);
                if need == 0 {
                    assembly.parity.get_or_insert_default();
                }
                (is_news && assembly.parity.is_none())
                    .then_some(Input::Live(live::Input::Drafted(id, Some(need))))
            }
            Done::Mended(id, block) => {
                self.assemblies.remove(&id);
                self.tally.count_draft(block.is_some());
                Some(Input::Live(live::Input::Assembled(id, block)))
            }
        }
    }

    /// The next work to start. Its result must come back through [`on_done`](Self::on_done).
    pub fn poll(&mut self, swarm: &Swarm) -> Option<Work<D>> {
        let current = swarm.slot();
        self.expire(swarm);
        if let Some(work) = self.streams.poll(swarm) {
            return Some(Work::Stream(work));
        }
        if let Some(mend) = self.assemblies.values_mut().find_map(Assembly::mend) {
            return Some(mend);
        }
        if self.is_cache_in_use {
            return None;
        }
        let work = self.draft(current).or_else(|| self.forget(swarm)).or_else(|| self.send());
        let work = work.or_else(|| {
            let nearest = self.incoming.keys().min_by_key(|&&slot| distance(current, slot))?;
            self.unpack(*nearest)
        });
        self.is_cache_in_use = work.is_some();
        work
    }

    /// Drops what is of slots whose blocks no longer travel the lanes.
    fn expire(&mut self, swarm: &Swarm) {
        let (current, is_live) = (swarm.slot(), |slot| swarm.live().keeps_blobs_of(slot));
        self.assemblies.retain(|id, _| is_live(id.slot));
        self.incoming.retain(|&slot, _| is_live(slot));
        for (_, own) in self.outgoing.extract_if(.., |&slot, _| slot < current || !is_live(slot)) {
            self.tally.unsent_bytes += own.gathered_bytes + own.waiting_bytes;
        }
    }

    fn draft(&mut self, current: Slot) -> Option<Work<D>> {
        let due = self.assemblies.iter().filter(|(_, assembly)| match assembly.stage {
            Stage::Recipe(_) => true,
            Stage::Ready(_) => assembly.is_stale && assembly.refills < MAX_REFILLS,
            Stage::Away => false,
        });
        let id = *due.min_by_key(|(id, _)| distance(current, id.slot))?.0;
        if let Some(unpack) = self.unpack(id.slot) {
            return Some(unpack);
        }
        let assembly = self.assemblies.get_mut(&id)?;
        assembly.refills += u32::from(assembly.need.is_some());
        assembly.is_stale = false;
        match std::mem::replace(&mut assembly.stage, Stage::Away) {
            Stage::Recipe(recipe) => Some(Work::Draft(assembly.header.clone(), recipe)),
            Stage::Ready(draft) => Some(Work::Refill(assembly.header.clone(), draft)),
            Stage::Away => None,
        }
    }

    fn forget(&mut self, swarm: &Swarm) -> Option<Work<D>> {
        let is_over = |slot: &&Slot| !swarm.live().keeps_blobs_of(**slot);
        let slot = *self.finished.first().or(self.stocked.iter().find(is_over))?;
        self.finished.remove(&slot);
        self.stocked.remove(&slot);
        Some(Work::Forget(slot))
    }

    fn send(&mut self) -> Option<Work<D>> {
        let mut open = self.outgoing.iter_mut().filter(|(_, own)| !own.is_published);
        let (&slot, own) =
            open.find(|(_, own)| own.pack_bytes.is_some() || !own.gathered.is_empty())?;
        if let Some(bytes) = own.pack_bytes.take() {
            return Some(Work::Pack(slot, bytes));
        }
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = own.gathered.pop_front_if(|_| bytes < MAX_QUEUE_BYTES) {
            bytes += batch.bytes();
            batches.push(batch);
        }
        own.gathered_bytes -= bytes as u64;
        own.queuing.clone_from(&batches);
        self.stocked.insert(slot);
        Some(Work::Queue(slot, batches))
    }

    fn unpack(&mut self, slot: Slot) -> Option<Work<D>> {
        let incoming = self.incoming.get_mut(&slot)?;
        let (id, blob) = incoming.blobs.pop_front()?;
        self.unpacking = Some(id);
        incoming.bytes -= blob.len() as u64;
        if incoming.blobs.is_empty() {
            self.incoming.remove(&slot);
        }
        for (_, assembly) in self.assemblies.iter_mut().filter(|(id, _)| id.slot == slot) {
            assembly.is_stale = true;
        }
        self.stocked.insert(slot);
        Some(Work::Unpack(slot, blob))
    }
}

impl<D> Assembly<D> {
    fn mend(&mut self) -> Option<Work<D>> {
        let parity = self.parity.take_if(|_| matches!(self.stage, Stage::Ready(_)))?;
        match std::mem::replace(&mut self.stage, Stage::Away) {
            Stage::Ready(draft) => Some(Work::Mend(self.header.clone(), draft, parity)),
            _ => None,
        }
    }
}

/// Of two slots that are as far from the current one, the earlier comes first.
fn distance(current: Slot, slot: Slot) -> (Slot, Slot) {
    (slot.abs_diff(current), slot)
}

#[cfg(test)]
mod tests;
