//! A power cut after every single change that a workload makes to the disk.

use std::sync::{Arc, LazyLock};

use swell_codec::Root;
use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::{IndexSet, Slot, ToSave};
use swell_store::Options;

use crate::{Block, Store, chain, key, open};

static IDLE: LazyLock<Block> = LazyLock::new(|| Block::new(0, 0));

/// What the node has told the world.
#[derive(Default)]
struct Promises {
    /// A block's place in the workload, and a chunk's index.
    acknowledged: Vec<(usize, u32)>,
    signed: Vec<Slot>,
    idle_slots: Vec<Slot>,
    pruned_before: Slot,
}

/// Slots far enough apart to start new segments, and to prune old ones.
fn blocks() -> Vec<Block> {
    [1, 2, 30, 31, 60, 61].map(|slot| Block::new(slot, 100_000)).into()
}

/// Two lives of one process, between which the page cache survives.
fn work(disk: &FaultyDisk, blocks: &[Block]) -> Promises {
    let mut promises = Promises::default();
    for life in [0..3, 3..6] {
        let opened = Store::open(Arc::new(disk.clone()), &chain(), &key(), Options::default());
        let Ok(store) = opened else { break };
        for (at, block) in life.map(|at| (at, &blocks[at])) {
            let (slot, guard) = (block.header.slot, store.guard());
            if guard.reserve(slot).and_then(|()| guard.record(slot, block.root())).is_ok() {
                promises.signed.push(slot);
            }
            // These two share a sync, so either may be torn.
            let saves =
                [0..7, 90..99].map(|indexes| (block.queue(&store, indexes.clone()), indexes));
            store.write();
            for (_, indexes) in saves.into_iter().filter(|it| store.heard().saved[&it.0].is_ok()) {
                promises.acknowledged.extend(indexes.map(|index| (at, index)));
            }
            // One root is claimed in every slot, so its chunks are copied out of the first segment.
            let idle = Block::of(slot, IDLE.encoded.clone());
            promises
                .idle_slots
                .extend(store.save(&idle.header, idle.pieces(0..32)).ok().map(|()| slot));
            let whole = IndexSet::from(0..block.header.commitment.layout().k());
            let chunks = ToSave::FromBlock(block.encoded.clone(), whole.clone());
            if store.save(&block.header, chunks).is_ok() {
                promises.acknowledged.extend(whole.iter().map(|index| (at, index)));
            }
            promises.pruned_before = slot.saturating_sub(40);
            store.prune(promises.pruned_before);
        }
    }
    promises
}

/// The first promise that the restarted node breaks.
fn broken(store: &Store, blocks: &[Block], promises: &Promises) -> Option<String> {
    for block in blocks {
        let held = store.held(block.root());
        let stored = block.load(store);
        assert!(stored.chunks.iter().all(|c| *c == block.encoded.chunk(c.index())));
        if stored != block.pieces(held.chunks.iter()) {
            return Some(format!("slot {} claims chunks that it lacks", block.header.slot));
        }
    }
    for &(at, index) in &promises.acknowledged {
        let slot = blocks[at].header.slot;
        if slot >= promises.pruned_before
            && (store.chunk(blocks[at].root(), index).unwrap().is_none()
                || !store.held(blocks[at].root()).has_header(&blocks[at].header))
        {
            return Some(format!("lost chunk {index} of slot {slot}"));
        }
    }
    let idle = store.held(IDLE.root());
    for &slot in promises.idle_slots.iter().filter(|&&slot| slot >= promises.pruned_before) {
        let is_claimed = idle.claims.values().any(|(claim, _)| claim.slot() == Some(slot));
        if !is_claimed || IDLE.load(store) != IDLE.pieces(0..32) {
            return Some(format!("lost the empty block of slot {slot}"));
        }
    }
    let (guard, other) = (store.guard(), Root::from_bytes([9; 32]));
    let signs = |slot| guard.reserve(slot).and_then(|()| guard.record(slot, other)).is_ok();
    promises.signed.iter().find(|&&slot| signs(slot)).map(|slot| format!("signed {slot} twice"))
}

/// Every promise broken, over every moment for the cut and several ways to tear.
fn cut_everywhere(prepare: impl Fn(&FaultyDisk)) -> Vec<String> {
    let (blocks, mut found) = (blocks(), Vec::new());
    for changes in 0.. {
        let mut finished = false;
        let tears = (0..12).map(|seed| Unsynced::Torn(1_000 * seed + changes));
        for unsynced in tears.chain([Unsynced::Lost, Unsynced::Kept]) {
            let below = MemoryDisk::default();
            let disk = FaultyDisk::new(Arc::new(below.clone()), unsynced);
            prepare(&disk);
            disk.cut_power_after(changes);
            let promises = work(&disk, &blocks);
            finished = disk.has_power();

            let store = open(&below);
            let failure = broken(&store, &blocks, &promises);
            found.extend(failure.map(|what| format!("{what}: cut at {changes}, {unsynced:?}")));
            // Whatever was torn, the node can go on.
            let next = Block::new(200, 100);
            store.save(&next.header, next.pieces(20..24)).unwrap();
            assert!(store.guard().reserve(200).or_else(|_| store.guard().reserve(210)).is_ok());
            drop(store);
            assert_eq!(next.load(&open(&below)), next.pieces(20..24));
        }
        if finished {
            assert!(changes > 80, "the workload made only {changes} changes");
            break;
        }
    }
    found
}

#[test]
fn no_power_cut_breaks_a_promise() {
    assert_eq!(cut_everywhere(|_| ()), [""; 0]);
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    let found = cut_everywhere(FaultyDisk::plant_late_syncs);
    assert!(found.iter().any(|what| what.starts_with("lost chunk")), "{found:?}");
    assert!(found.iter().any(|what| what.starts_with("signed")), "{found:?}");
}

#[test]
fn what_a_restart_finds_in_the_page_cache_is_synced_before_it_is_claimed() {
    let below = MemoryDisk::default();
    let disk = FaultyDisk::new(Arc::new(below.clone()), Unsynced::Lost);
    let block = Block::new(1, 3_000);
    // A process that died between its write and its sync leaves this behind.
    let elsewhere = MemoryDisk::default();
    open(&elsewhere).save(&block.header, block.pieces(0..8)).unwrap();
    swell_lab::disk::copy(&elsewhere, &disk).unwrap();

    assert_eq!(open(&disk).indexes(block.root()).len(), 8);
    assert_eq!(block.load(&open(&below)), block.pieces(0..8));
}
