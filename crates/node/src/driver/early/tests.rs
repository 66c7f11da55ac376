use std::sync::{LazyLock, mpsc};

use swell_codec::{Encoded, Verdict};

use super::*;
use crate::driver::crew::pool;

/// A tenth of its chunks are 284, so 256 may be late.
static BLOCK: LazyLock<Encoded> = LazyLock::new(|| {
    swell_codec::encode(Vec::from_iter((0..4_000_000).map(|it| (it % 251) as u8)).into()).unwrap()
});

/// The same bytes arrive as the block of each slot.
struct Net {
    chunks: Vec<Chunk>,
    /// How many have come, for each slot that is arriving.
    counts: Vec<usize>,
    is_fast_and_local: bool,
}

impl Arrivals for Net {
    fn chunks(&self, block: BlockId) -> Option<&[Chunk]> {
        Some(&self.chunks[..*self.counts.get(block.slot as usize)?])
    }

    fn expects_originals(&self, _: BlockId) -> bool {
        self.is_fast_and_local
    }

    fn range(&self, block: BlockId, indexes: Range<u32>) -> Option<Vec<Chunk>> {
        self.chunks(block)?.get(indexes.start as usize..indexes.end as usize).map(Vec::from)
    }
}

struct Rig {
    early: EarlyRebuilds,
    pool: Arc<ThreadPool>,
    net: Net,
    now: Instant,
}

fn id(slot: u64) -> BlockId {
    BlockId::unsigned(slot, BLOCK.commitment().root())
}

impl Rig {
    /// The chunks of so many slots come in order, from the index `first` on.
    fn new(slots: u64, first: u32) -> Self {
        let chunks = (first..first + BLOCK.commitment().layout().k()).map(|it| BLOCK.chunk(it));
        let (net, mut early) = (
            Net { chunks: chunks.collect(), counts: Vec::new(), is_fast_and_local: false },
            EarlyRebuilds::new(2),
        );
        (0..slots).for_each(|slot| early.watch(id(slot), BLOCK.commitment()));
        Self { early, pool: pool("test", 1, 0).unwrap().into(), net, now: Instant::now() }
    }

    /// Does all steps that are due with so many chunks of each slot, and gives the slots that have begun.
    fn advance(&mut self, counts: &[usize]) -> Vec<u64> {
        self.net.counts = counts.into();
        for _ in 0..2 {
            self.early.advance(self.now, &self.pool, &self.net);
            // The pool's one thread does its jobs in order.
            self.pool.install(|| ());
        }
        let begun = self.early.blocks.iter().filter(|it| it.early.is_some());
        begun.map(|it| it.block.slot).collect()
    }

    /// How many chunks are left when the first slot begins, if those of so many slots come one in each `gap`.
    fn left_at_start(&mut self, slots: usize, gap: Duration) -> Option<usize> {
        let k = self.net.chunks.len();
        (1..k).find_map(|count| {
            self.now += gap;
            self.advance(&vec![count; slots]).contains(&0).then_some(k - count)
        })
    }

    fn assert_ends_well(&mut self, slot: u64) {
        let (sender, verdict) = mpsc::channel();
        let rebuilder = self.early.take(id(slot)).unwrap().rebuilder;
        rebuilder.finish_from_any(self.net.chunks.clone(), move |it, _| sender.send(it).unwrap());
        let verdict = verdict.recv().unwrap();
        assert!(matches!(verdict, Ok(Verdict::Available(it)) if it.block() == BLOCK.block()));
    }
}

/// The gap between chunks at which so many come during a decoding at the first pace.
fn gap_for(chunks: u32) -> Duration {
    Duration::from_secs_f64(FIRST_PACE * BLOCK.block().len() as f64) / chunks
}

#[test]
fn a_decoding_begins_as_late_as_will_hide_it() {
    for (meanwhile, left) in [(3, 32), (90, 128), (600, 256)] {
        let mut rig = Rig::new(1, 100);
        assert_eq!(rig.left_at_start(1, gap_for(meanwhile)), Some(left));
        rig.assert_ends_well(0);
    }
}

#[test]
fn no_decoding_begins_early_while_blocks_overlap_or_follow_closely_or_if_little_of_it_would_be_hidden()
 {
    assert_eq!(Rig::new(2, 100).left_at_start(2, gap_for(90)), None);
    assert_eq!(Rig::new(1, 100).left_at_start(1, gap_for(1000)), None);

    for (pause, left) in [(Duration::ZERO, None), (QUIET, Some(128))] {
        let mut rig = Rig::new(2, 100);
        rig.advance(&[0, 500]);
        rig.early.take(id(1));
        rig.now += pause;
        assert_eq!(rig.left_at_start(1, gap_for(90)), left);
    }
}

#[test]
fn a_block_that_has_stalled_holds_no_other_back() {
    let mut rig = Rig::new(2, 100);
    let k = rig.net.chunks.len();
    rig.advance(&[1, 500]);
    rig.now += QUIET;
    assert_eq!(rig.advance(&[k - 16, 500]), [0]);
}

#[test]
fn a_pace_from_a_time_of_shortage_is_forgotten() {
    let mut rig = Rig::new(0, 100);
    *lock(&rig.early.pace.0) = 100.0 * FIRST_PACE;
    let first_early = (0..8).position(|_| {
        rig.advance(&[]);
        rig.early.watch(id(0), BLOCK.commitment());
        rig.left_at_start(1, gap_for(90)).is_some()
    });
    assert_eq!(first_early, Some(4));
}

#[test]
fn originals_are_encoded_as_they_come_and_few_rebuilds_hold_memory() {
    let mut rig = Rig::new(4, 0);
    rig.net.is_fast_and_local = true;
    assert!(rig.advance(&[0; 4]).is_empty());
    assert_eq!(rig.advance(&[1; 4]), [0, 1]);
    assert_eq!(rig.advance(&[2000; 4]), [0, 1]);
    let waits_for_the_pool = rig.early.take(id(0));
    assert_eq!(rig.advance(&[2000; 4]), [1]);
    drop(waits_for_the_pool);
    assert_eq!(rig.advance(&[2000; 4]), [1, 2]);
    rig.assert_ends_well(2);
    rig.advance(&[]);
    assert_eq!(Arc::strong_count(&rig.early.permits), 1);
}

#[test]
fn originals_that_have_come_in_order_are_encoded_and_not_decoded() {
    let mut rig = Rig::new(1, 0);
    assert_eq!(rig.left_at_start(1, gap_for(90)), Some(128));
    assert_eq!(rig.early.pace.get(), FIRST_PACE, "no decoding has been timed");
    rig.assert_ends_well(0);
}
