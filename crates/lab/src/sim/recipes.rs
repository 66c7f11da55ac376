//! The work on items and recipes that a large run shares.
//!
//! A thousand caches of 128 MB would not fit in memory. So each recipe is looked up once, in a cache
//! that has every item, and is assembled once. A node only notes in which rounds its client could
//! reach it, and which blobs it has had. From those the real recipe gives its parity need, and it gets
//! the block only if it presents so many distinct parity chunks. It never runs out of room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use swell_codec::{Encoded, Pieces};
use swell_node::items::{Done, Work};
use swell_protocol::{BlockId, Header, IndexSet, Slot};
use swell_recipe::{Assembly, Batch, BatchId, Cache, Item, Limits, Recipe};

use super::Stage;
use super::items::Draft;
use super::library::UNPOISONED;
use crate::chain::Chain;
use crate::plan::{Block, Workload};

const UNLIMITED: Limits = Limits { known_bytes: usize::MAX / 2, ahead_bytes: usize::MAX / 2 };

/// What one node would have in its cache.
#[derive(Default)]
pub(super) struct Holdings {
    /// For each of the plan's blocks, the rounds that it has heard.
    rounds: BTreeMap<usize, IndexSet>,
    batches: BTreeSet<(Slot, BatchId)>,
}

impl Holdings {
    pub fn hear(&mut self, block: usize, round: usize) {
        self.rounds.entry(block).or_default().insert(round as u32);
    }
}

/// A recipe, as a node that had every item would assemble it.
struct Assembled {
    assembly: Assembly,
    /// The block, if the draft gave its root.
    block: Option<Arc<Encoded>>,
    /// The block's number in the plan and its items, if it has any.
    workload: Option<(usize, Arc<Workload>)>,
    /// Each public item's place among those, by its digest.
    places: FxHashMap<[u8; 16], usize>,
}

/// A proposer adds to these before it sends anything, so no reader depends on the order of threads.
#[derive(Default)]
pub(super) struct Recipes {
    /// By the address of its blob, which is pinned.
    batches: RwLock<BTreeMap<(Slot, usize), Batch>>,
    assembled: RwLock<BTreeMap<BlockId, Assembled>>,
}

impl Recipes {
    pub fn add_items(&self, slot: Slot, blob: &Bytes) {
        let batch = Batch::unpack(blob, UNLIMITED.ahead_bytes).expect("a node packed it");
        self.batches.write().expect(UNPOISONED).insert((slot, blob.as_ptr().addr()), batch);
    }

    /// Assembles the recipe that a node has made for this block.
    pub fn add(&self, stage: &Stage, id: BlockId, recipe: Bytes, block: &Arc<Encoded>) {
        let slot = id.slot;
        let (commitment, mut cache) = (block.commitment(), Cache::new(UNLIMITED, [0; 32]));
        let mut workloads = stage.workloads.iter();
        let is_its = |it: &Block| {
            it.slot == slot && Chain::keys(&stage.plan, [it.proposer]) == [id.proposer]
        };
        let workload = workloads.rfind(|&(&index, _)| is_its(&stage.plan.blocks[index]));
        let items = workload.iter().flat_map(|(_, workload)| workload.items.iter().enumerate());
        let (places, public): (Vec<_>, Vec<_>) = items
            .filter(|(_, item)| item.is_public)
            .map(|(nth, item)| (nth, Item::new(&item.bytes)))
            .unzip();
        let places = public.iter().map(|item| *item.digest()).zip(places).collect();
        cache.add_known(public);
        for (_, batch) in self.batches.read().expect(UNPOISONED).range((slot, 0)..(slot + 1, 0)) {
            cache.add_batch(slot, batch.clone());
        }

        let recipe = Recipe::parse(recipe, commitment.layout()).expect("a node made it");
        let assembly = cache.look_up(slot, &recipe);
        let draft = assembly.draft().expect("a node made it");
        let k = commitment.layout().k();
        let parity = (k..k + draft.need()).map(|index| block.chunk(index)).collect();
        let block = draft.finish(&commitment, parity).map(|_| block.clone());
        let workload = workload.map(|(&index, workload)| (index, workload.clone()));
        let assembled = Assembled { assembly, block, workload, places };
        self.assembled.write().expect(UNPOISONED).insert(id, assembled);
    }

    /// Frees what is of earlier slots.
    pub fn prune(&self, before: Slot) {
        self.batches.write().expect(UNPOISONED).retain(|&(slot, _), _| slot >= before);
        self.assembled.write().expect(UNPOISONED).retain(|id, _| id.slot >= before);
    }

    /// Does a receiver's work.
    pub fn work(
        &self,
        stage: &Stage,
        me: usize,
        held: &mut Holdings,
        work: Work<Draft>,
    ) -> Done<Draft> {
        match work {
            Work::Queue(..) | Work::Pack(..) => unreachable!("a proposer has a cache of its own"),
            Work::Stream(_) => unreachable!("a stream needs no cache"),
            Work::Unpack(slot, blob) => {
                let batches = self.batches.read().expect(UNPOISONED);
                let batch = batches.get(&(slot, blob.as_ptr().addr()));
                held.batches.extend(batch.map(|batch| (slot, batch.id())));
                Done::Stored
            }
            Work::Forget(slot) => {
                held.batches.retain(|&(other, _)| other != slot);
                Done::Stored
            }
            Work::Draft(header, _) | Work::Refill(header, _) => {
                let need = self.need(stage, me, held, header.id());
                Done::Drafted(header.id(), need.map(|need| (Draft::Shared(need), need)))
            }
            Work::Mend(header, draft, parity) => {
                Done::Mended(header.id(), self.mend(&header, &draft, &parity))
            }
        }
    }

    fn need(&self, stage: &Stage, me: usize, held: &Holdings, id: BlockId) -> Option<u32> {
        let assembled = self.assembled.read().expect(UNPOISONED);
        let Assembled { assembly, workload, places, .. } = assembled.get(&id)?;
        let heard = workload
            .as_ref()
            .and_then(|(block, workload)| Some((held.rounds.get(block)?, workload)));
        let has_known = |item: &Item| {
            heard.is_some_and(|(rounds, workload)| {
                let round = workload.known_in(&stage.plan, me, places[item.digest()]);
                round.is_some_and(|round| rounds.contains(round as u32))
            })
        };
        Some(assembly.need_with(has_known, |batch| held.batches.contains(&(id.slot, batch))))
    }

    fn mend(&self, header: &Header, draft: &Draft, parity: &Pieces) -> Option<Arc<Encoded>> {
        let (id, k) = (header.id(), header.commitment.layout().k());
        let own = parity.chunks.iter().filter(|chunk| chunk.proof().root() == id.root);
        let distinct: IndexSet =
            own.map(|chunk| chunk.index()).filter(|&index| index >= k).collect();
        let block = self.assembled.read().expect(UNPOISONED).get(&id)?.block.clone();
        block.filter(|_| matches!(*draft, Draft::Shared(need) if distinct.len() >= need))
    }
}
