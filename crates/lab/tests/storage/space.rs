//! The disk empties: segments are deleted, and sparse ones are compacted.

use swell_lab::disk::MemoryDisk;
use swell_protocol::Config;

use crate::{Block, chain, files, key, open};

#[test]
fn pruning_keeps_a_hundred_slots_and_bounds_the_disk() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    let blocks: Vec<_> = (0..400).map(|slot| Block::new(slot, 3_000)).collect();
    let mut one_save = 0;
    for (slot, block) in (0u64..).zip(&blocks) {
        store.save(&block.header, block.pieces(0..8)).unwrap();
        store.prune(slot.saturating_sub(100));
        let oldest = &blocks[slot.saturating_sub(100) as usize];
        assert_eq!(oldest.load(&store), oldest.pieces(0..8));
        assert_eq!(store.usage().custody_blocks, slot.min(100) + 1);
        if slot == 0 {
            one_save = store.usage().custody_bytes;
        }
        assert!(disk.used_bytes() <= 120 * one_save, "slot {slot}");
    }
    assert_eq!(store.chunk(blocks[298].root(), 0).unwrap(), None);
    store.prune(1_000);
    assert_eq!(files(&disk, ".custody"), [""; 0]);
    store.save(&blocks[0].header, blocks[0].pieces(0..8)).unwrap();
    assert!(store.chunk(blocks[0].root(), 0).unwrap().is_some());
}

#[test]
fn a_block_of_a_false_future_keeps_no_other_on_the_disk() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    let [early, due] = [10_000, 5].map(|slot| Block::new(slot, 3_000));
    store.save(&early.header, early.pieces(0..8)).unwrap();
    let one_save = store.usage().custody_bytes;
    store.save(&due.header, due.pieces(0..8)).unwrap();
    store.prune(6);
    assert_eq!(store.usage().custody_bytes, one_save);
}

#[test]
fn the_disk_holds_117_slots_at_most_with_the_spare_heights_and_blocks_that_come_early() {
    let disk = MemoryDisk::default();
    let (store, mut one_save) = (open(&disk), 0);
    let config = Config { retained_slots: Some(100), ..Config::new(chain(), key(), [0; 32]) };
    for slot in 0..300 {
        let block = Block::new(slot + config.leeway(), 3_000);
        store.save(&block.header, block.pieces(0..8)).unwrap();
        one_save = if slot == 0 { store.usage().custody_bytes } else { one_save };
        assert!(store.usage().custody_bytes <= 117 * one_save, "slot {slot}");
        store.prune(config.calendar().oldest(slot));
    }
}

#[test]
fn a_root_is_kept_until_its_last_claim_is_deleted_and_its_chunks_are_written_once() {
    let disk = MemoryDisk::default();
    let (store, early) = (open(&disk), Block::new(1, 300_000));
    let late = Block::of(60, early.encoded.clone());
    store.save(&early.header, early.pieces(0..200)).unwrap();
    let one_save = store.usage().custody_bytes;
    store.save(&late.header, late.pieces(4..202)).unwrap();
    assert!(store.usage().custody_bytes < one_save + 20_000);
    store.prune(2);
    assert_eq!(early.load(&store), early.pieces(0..202));
    store.prune(61);
    assert_eq!((early.load(&store), files(&disk, ".custody").len()), (early.pieces([]), 0));
}

#[test]
fn blocks_that_expire_in_order_are_never_copied() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    for slot in 0..400 {
        let block = Block::new(slot, 1000 + slot as usize % 7 * 30_000);
        store.save(&block.header, block.pieces(0..block.header.commitment.layout().k())).unwrap();
        let bytes = store.usage().custody_bytes;
        store.prune(slot.saturating_sub(100));
        store.pass(6);
        assert!(store.usage().custody_bytes <= bytes, "slot {slot}");
    }
}

#[test]
fn pins_that_outlast_their_neighbours_keep_no_others_on_the_disk_and_keep_their_ages() {
    let disk = MemoryDisk::default();
    let (store, mut pinned) = (open(&disk), Vec::new());
    for slot in 0..300 {
        let (block, small) = (Block::new(slot, 50_000), Block::new(slot, 10));
        store.save(&block.header, block.pieces(0..8)).unwrap();
        if slot % 5 == 0 {
            let pin = crate::rig::pin(None);
            store.claim(small.header.commitment, pin, small.pieces(0..2).into()).unwrap();
            pinned.push(small);
        }
    }
    store.pass(50);
    let next = Block::new(1000, 10);
    store.save(&next.header, next.pieces(0..2)).unwrap();
    store.prune(1000);
    (0..2).for_each(|_| store.pass(1));
    drop(store);
    let store = open(&disk);
    // The newest of the old segments has not been overtaken.
    assert!(store.heard().ledger.len() <= pinned.len() + 9);
    for block in pinned {
        assert_eq!(
            (block.load(&store), store.held(block.root()).ages_s()),
            (block.pieces(0..2), vec![52])
        );
    }
}

#[test]
fn an_idle_chains_empty_block_keeps_nothing_else_for_ever() {
    let disk = MemoryDisk::default();
    let (store, empty, large) = (open(&disk), Block::new(0, 0), Block::new(1, 4_000_000));
    store.save(&large.header, large.pieces(0..2800)).unwrap();
    for slot in 2..1000 {
        let block = Block::of(slot, empty.encoded.clone());
        store.save(&block.header, block.pieces(0..32)).unwrap();
        store.prune(slot.saturating_sub(100));
        assert!(slot < 120 || disk.used_bytes() < 130 * 8192, "slot {slot}");
    }
    drop(store);
    assert_eq!(empty.load(&open(&disk)), empty.pieces(0..32));
}

#[test]
fn a_block_that_drips_is_merged_and_refuses_no_save() {
    let disk = MemoryDisk::default();
    let (store, block) = (open(&disk), Block::new(0, 500_000));
    (0..200).for_each(|index| store.save(&block.header, block.pieces([index])).unwrap());
    assert_eq!(block.load(&store), block.pieces(0..200));
    drop(store);
    let store = open(&disk);
    assert_eq!(block.load(&store), block.pieces(0..200));
    store.prune(1);
    assert_eq!(files(&disk, ".custody"), [""; 0]);
}

#[test]
fn a_claim_that_waits_for_a_slot_keeps_its_last_one_on_disk() {
    use swell_protocol::custody::{DiskNews, Input};
    let (disk, block) = (swell_lab::disk::MemoryDisk::default(), crate::Block::new(1, 100));
    let (from, commitment) = (crate::key().public(), block.header.commitment);
    crate::open(&disk).save(&block.header, block.pieces(0..32)).unwrap();
    for slot in [Some(150), None] {
        let (store, claim) =
            (crate::open(&disk), swell_protocol::Claim::Adopted { from, slot, left_ms: 0 });
        store.claim(commitment, claim, block.pieces(0..0).into()).unwrap();
        store.pass(1);
    }
    let store = swell_store::Store::open(
        std::sync::Arc::new(disk),
        &crate::chain(),
        &crate::key(),
        Default::default(),
    );
    let has_slot = |news: &swell_protocol::Input| match news {
        swell_protocol::Input::Custody(Input::Disk(DiskNews::Restored(entry))) => {
            entry.claims.iter().any(|(claim, _)| claim.slot() == Some(150))
        }
        _ => false,
    };
    assert!(store.unwrap().take_news().iter().any(has_slot));
}
