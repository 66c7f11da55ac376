//! What a process does with items and drafts: the node's own [`Planner`], and its own [`Stock`] too
//! unless it may use the [library's](super::recipes).
//!
//! Work is done as it begins, and the planner hears of it when its [`cost`] has passed.

use std::time::Duration;

use bytes::Bytes;
use swell_codec::Root;
use swell_node::items::{self, Batch, Done, Hint, Planner, Stock, Work};
use swell_protocol::{Config, Header, Input, Slot, live};

use super::recipes::Holdings;
use super::{Stage, cost};
use crate::plan::{Block, Workload};

/// A draft.
pub(super) enum Draft {
    Own(Box<items::Draft>),
    /// It has no bytes, and only knows how many parity chunks it needs.
    Shared(u32),
}

enum Cache {
    Own(Box<Stock>),
    Shared(Holdings),
}

pub(super) struct Items {
    me: usize,
    pub planner: Planner<Draft>,
    cache: Cache,
    /// Whether its client has ever called `known`.
    knows_any: bool,
}

impl Items {
    pub fn new(stage: &Stage, me: usize, config: &Config) -> Self {
        let (plan, planner) = (&stage.plan, Planner::new(config));
        // What a proposer has lately lacked decides how much parity it sends.
        let needs_own =
            |block: &Block| block.proposer == me || block.conduct.misleading().is_some();
        if !stage.is_exact && !plan.blocks.iter().any(needs_own) {
            let cache = Cache::Shared(Holdings::default());
            return Self { me, planner, cache, knows_any: false };
        }
        let seed = blake3::derive_key("swell lab cache", &plan.validators[me].key_seed);
        let stock = Stock::new(plan.node.item_settings(), config.max_block_bytes, seed);
        let planner = planner.with_room(stock.room_ahead());
        Self { me, planner, cache: Cache::Own(Box::new(stock)), knows_any: false }
    }

    /// Its client calls `known` in one of a block's rounds.
    pub fn hear(&mut self, stage: &Stage, block: usize, workload: &Workload, round: usize) {
        self.knows_any |= stage.plan.blocks[block].items.as_ref().is_some_and(|it| it.public > 0.0);
        match &mut self.cache {
            Cache::Own(stock) => {
                for batch in batches(&workload.known(&stage.plan, self.me, round)) {
                    stock.add_known(Stock::hash(&batch));
                }
            }
            Cache::Shared(holdings) => holdings.hear(block, round),
        }
    }

    /// The recipe of its own block, and how long that takes to make.
    pub fn hint(
        &self,
        stage: &Stage,
        slot: Slot,
        block: &[u8],
        link_bytes_per_s: f64,
    ) -> (Hint, Duration) {
        // Only a call that will be refused comes to a node that proposes nothing.
        let Cache::Own(stock) = &self.cache else { return Default::default() };
        let salt = blake3::hash(&[stage.plan.seed, slot].map(u64::to_le_bytes).concat());
        let salt = *salt.as_bytes().first_chunk().expect("it is shorter");
        let hint = stock.hint(slot, block, salt, link_bytes_per_s);
        let recipe_bytes = match hint.clone().into_input(slot, Root::from_bytes([0; 32])) {
            Some(Input::Live(live::Input::Hint { recipe: Some(recipe), .. })) => {
                Some(recipe.blob.block().len())
            }
            _ => None,
        };
        let write =
            |bytes| cost::ENCODE.of(bytes) + stage.if_packed(slot, cost::COMPRESS.of(bytes));
        let takes =
            self.search_cost(stage, slot, block.len()) + recipe_bytes.map_or(Duration::ZERO, write);
        (hint, takes)
    }

    /// How long it takes to find the items of its own block.
    fn search_cost(&self, stage: &Stage, slot: Slot, bytes: usize) -> Duration {
        let mut own = stage.plan.blocks.iter().filter(|block| block.proposer == self.me);
        let spec = own.find(|block| block.slot == slot).and_then(|block| block.items.as_ref());
        let (known, ahead) = spec.map_or((0.0, 0.0), |spec| {
            let in_time = (1.0 - spec.cut_off_ms.max(spec.every_ms) / 1e3 / spec.over_s).max(0.0);
            (spec.public, f64::from(spec.ahead) * (1.0 - spec.public) * in_time)
        });
        if !self.knows_any && ahead == 0.0 {
            return cost::SAMPLE.of(bytes);
        }
        let part = |share: f64| (share * bytes as f64) as usize;
        cost::FIND_KNOWN.of(part(known))
            + cost::FIND_AHEAD.of(part(ahead))
            + cost::FIND_NOTHING.of(part(1.0 - known - ahead))
    }

    /// Does some work, and says how long it takes.
    pub fn work(&mut self, stage: &Stage, work: Work<Draft>) -> (Done<Draft>, Duration) {
        if let Work::Stream(work) = work {
            let (done, takes) = super::streams::work(stage, work);
            return (Done::Stream(done), takes);
        }
        let mut takes = cost_of(stage, &work, self.knows_any);
        let mut done = match &mut self.cache {
            Cache::Own(stock) => wrap(stock.work(unwrap(work))),
            Cache::Shared(holdings) => stage.library.recipes.work(stage, self.me, holdings, work),
        };
        match &mut done {
            Done::Packed(slot, Some((blob, _))) => {
                let bytes = blob.commitment().layout().block_bytes() as usize;
                takes += cost::ENCODE.of(bytes) + stage.if_packed(*slot, cost::COMPRESS.of(bytes));
                *blob = stage.library.add_items(*slot, blob.clone());
            }
            Done::Mended(_, Some(block)) => *block = stage.library.shared_copy(block.clone()),
            _ => {}
        }
        (done, takes)
    }
}

/// Items as a node takes them from its client.
pub(super) fn batches(items: &[Bytes]) -> Vec<Batch> {
    Batch::body(items).and_then(Batch::parse).expect("a workload's items are not too long")
}

impl Stage {
    /// This cost if the bytes of a slot's block compress, and otherwise none.
    pub(super) fn if_packed(&self, slot: Slot, cost: Duration) -> Duration {
        let mut blocks = self.plan.blocks.iter();
        cost * u32::from(blocks.any(|block| block.slot == slot && block.compresses()))
    }
}

fn cost_of(stage: &Stage, work: &Work<Draft>, knows_any: bool) -> Duration {
    let length = |header: &Header| header.commitment.layout().block_bytes() as usize;
    let draft = |bytes| cost::DRAFT.of(bytes) + cost::LOOK_UP.of(bytes) * u32::from(knows_any);
    let expand = |slot, bytes: &Bytes| stage.if_packed(slot, cost::EXPAND.of(bytes.len()));
    match work {
        Work::Queue(_, batches) => cost::PACK.of(batches.iter().map(Batch::bytes).sum()),
        Work::Unpack(slot, blob) => cost::UNPACK.of(blob.len()) + expand(*slot, blob),
        Work::Pack(..) | Work::Forget(_) | Work::Stream(_) => Duration::ZERO,
        Work::Draft(header, recipe) => draft(length(header)) + expand(header.slot, recipe),
        Work::Refill(header, _) => draft(length(header)),
        Work::Mend(header, _, parity) if parity.chunks.is_empty() => {
            cost::ENCODE.of(length(header))
        }
        Work::Mend(header, ..) => cost::MEND.of(length(header)),
    }
}

fn unwrap(work: Work<Draft>) -> Work<items::Draft> {
    let own = |draft| match draft {
        Draft::Own(draft) => *draft,
        Draft::Shared(_) => unreachable!("a node with a cache of its own makes its own drafts"),
    };
    match work {
        Work::Queue(slot, batches) => Work::Queue(slot, batches),
        Work::Pack(slot, bytes) => Work::Pack(slot, bytes),
        Work::Unpack(slot, blob) => Work::Unpack(slot, blob),
        Work::Forget(slot) => Work::Forget(slot),
        Work::Stream(work) => Work::Stream(work),
        Work::Draft(header, recipe) => Work::Draft(header, recipe),
        Work::Refill(header, draft) => Work::Refill(header, own(draft)),
        Work::Mend(header, draft, parity) => Work::Mend(header, own(draft), parity),
    }
}

fn wrap(done: Done<items::Draft>) -> Done<Draft> {
    match done {
        Done::Packed(slot, packed) => Done::Packed(slot, packed),
        Done::Queued(slot, bytes) => Done::Queued(slot, bytes),
        Done::Stored => Done::Stored,
        Done::Stream(done) => Done::Stream(done),
        Done::Refused => Done::Refused,
        Done::Drafted(id, made) => {
            Done::Drafted(id, made.map(|(draft, need)| (Draft::Own(Box::new(draft)), need)))
        }
        Done::Mended(id, block) => Done::Mended(id, block),
    }
}
