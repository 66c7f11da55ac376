//! The archive keeps to its budgets, and yields to custody.

use swell_codec::Verdict;
use swell_lab::disk::MemoryDisk;
use swell_protocol::Slot;
use swell_store::{Options, Store};

use crate::{Block, open_with};

/// Room for three of the tests' blocks, and for the evidence against one.
const OPTIONS: Options =
    Options { archive_bytes: 350_000, evidence_bytes: 200_000, reserve_bytes: 0, doubted_slots: 8 };

fn keep(store: &Store, block: Block) -> bool {
    store.archive(&block.header, &block.verdict())
}

fn good(slot: Slot) -> Block {
    Block::new(slot, 100_000)
}

fn bad(slot: Slot) -> Block {
    Block::inconsistent(slot, 100_000)
}

fn archived(store: &Store) -> Vec<Slot> {
    store.inventory().iter().filter(|held| held.archived).map(|held| held.header.slot).collect()
}

#[test]
fn the_oldest_blocks_go_first_and_never_push_evidence_out() {
    let disk = MemoryDisk::default();
    let store = open_with(&disk, OPTIONS);
    assert!(keep(&store, bad(1)) && keep(&store, bad(2)));
    assert!((4..10).all(|slot| keep(&store, good(slot))));
    assert!(!keep(&store, good(3)), "an old block pushed out a newer one");
    drop(store);

    let store = open_with(&disk, OPTIONS);
    assert_eq!(archived(&store), [2, 7, 8, 9]);
    assert!(matches!(store.load(bad(2).id(), true).verdict, Some(Verdict::Invalid(_))));
    assert!(store.load(good(9).id(), false).verdict.is_none());
    let verdict = store.load(good(9).id(), true).verdict;
    assert!(matches!(verdict, Some(Verdict::Available(e)) if e.block() == good(9).encoded.block()));
    store.prune(8);
    assert_eq!(archived(&store), [8, 9]);
}

#[test]
fn a_budget_of_zero_keeps_only_evidence() {
    let disk = MemoryDisk::default();
    assert!(keep(&open_with(&disk, OPTIONS), good(1)));
    let store = open_with(&disk, Options { archive_bytes: 0, ..OPTIONS });
    assert!(!keep(&store, good(2)) && keep(&store, bad(3)));
    assert_eq!((archived(&store), store.usage().unarchived), (vec![3], 1));
}

#[test]
fn it_leaves_the_reserve_free() {
    let disk = MemoryDisk::default();
    disk.set_capacity(500_000);
    let store = open_with(&disk, Options { reserve_bytes: 250_000, ..OPTIONS });
    assert!((1..6).all(|slot| keep(&store, good(slot))));
    assert_eq!(archived(&store), [4, 5]);
    assert!(disk.used_bytes() <= 250_000);
}

#[test]
fn a_full_disk_costs_the_archive_before_it_costs_custody() {
    let disk = MemoryDisk::default();
    let store = open_with(&disk, OPTIONS);
    assert!((1..4).all(|slot| keep(&store, good(slot))));
    disk.set_capacity(disk.used_bytes());
    let block = good(4);
    store.save(&block.header, &block.pieces(0..100)).unwrap();
    assert_eq!(archived(&store), [3]);
    assert_eq!(store.load(block.id(), false).custody, block.pieces(0..100));
}
