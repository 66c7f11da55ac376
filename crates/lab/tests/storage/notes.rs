//! The small files: ages, tombstones, slots, the drain mark and peers' pins.

use std::sync::Arc;

use swell_codec::Root;
use swell_lab::disk::{self, FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::custody::DiskJob;
use swell_protocol::{PinRecord, PublicKey, Term};
use swell_store::Disk;

use crate::{Block, Store, files, key, open};

#[test]
fn ages_add_up_across_restarts_and_are_never_more_than_the_time_since_a_save() {
    let (disk, blocks) = (MemoryDisk::default(), [1, 2].map(|slot| Block::new(slot, 3_000)));
    let ages = || {
        let store = open(&disk);
        blocks.each_ref().map(|block| store.held(block.root()).ages_s()[0])
    };
    for block in &blocks {
        let store = open(&disk);
        store.pass(1);
        store.save(&block.header, block.pieces(0..8)).unwrap();
        store.pass(3);
    }
    assert_eq!(ages(), [7, 3]);

    // A save that the file has not heard of.
    let store = open(&disk);
    store.save(&blocks[0].header, blocks[0].pieces(8..9)).unwrap();
    store.pass(3);
    store.save(&blocks[0].header, blocks[0].pieces(9..10)).unwrap();
    drop(store);
    assert_eq!(ages(), [0, 6]);

    disk.open("ages").unwrap().write_at(9, &[0xff; 20]).unwrap();
    assert_eq!(ages(), [0, 0]);
    open(&disk).pass(5);
    assert_eq!(ages(), [5, 5]);
}

#[test]
fn a_block_that_is_saved_again_after_its_deletion_does_not_get_its_old_age() {
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 3_000));
    let store = open(&disk);
    store.save(&block.header, block.pieces(0..8)).unwrap();
    store.pass(1000);
    store.prune(2);
    drop(store);
    open(&disk).save(&block.header, block.pieces(0..8)).unwrap();
    assert_eq!(open(&disk).held(block.root()).ages_s(), [0]);
}

#[test]
fn the_last_roots_that_were_deleted_come_back_in_order() {
    let root = |number: u32| Root::from_bytes(number.to_le_bytes().repeat(8).try_into().unwrap());
    let (disk, roots) = (MemoryDisk::default(), Vec::from_iter((0..(1 << 15) + 10).map(root)));
    for (deleted, kept) in [(0..0, 0..0), (0..5, 0..5), (5..roots.len(), 10..roots.len())] {
        let store = open(&disk);
        roots[deleted].iter().for_each(|&root| _ = store.queue(DiskJob::Delete(root, Vec::new())));
        store.write();
        drop(store);
        assert!(open(&disk).heard().tombstones == roots[kept]);
    }
}

#[test]
fn the_told_and_the_reached_slot_come_back() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    assert_eq!((store.told(), store.heard().reached), (None, 0));
    store.note_told(5);
    store.perform(DiskJob::Reached(90));
    drop(store);
    let store = open(&disk);
    assert_eq!((store.told(), store.heard().reached), (Some(5), 90));
}

#[test]
fn an_emptied_disk_says_so_until_it_has_recovered() {
    let disk = MemoryDisk::default();
    for slot in [Some(7), None] {
        open(&disk).perform(DiskJob::Emptied(slot));
        assert_eq!(open(&disk).heard().emptied_in, slot);
    }
}

#[test]
fn the_next_process_learns_of_the_deletions_before_a_leap() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    store.note_told(5);
    store.perform(DiskJob::Leapt(9000));
    [7, 9100].into_iter().for_each(|slot| store.perform(DiskJob::DeletedBefore(slot)));
    drop(store);
    let store = open(&disk);
    let leap = store.heard().leap.unwrap();
    assert_eq!((leap.to, leap.deleted_before, store.deleted_before()), (9000, 7, 9100));
    assert_eq!(store.told(), Some(5));
}

#[test]
fn the_next_process_learns_which_former_validators_to_admit() {
    let disk = MemoryDisk::default();
    let prolonged = swell_protocol::wire::repair::Slots { start: 3, end: 2000 };
    let note = swell_protocol::custody::Admitting { heights: 104, prolonged };
    open(&disk).perform(DiskJob::Admitting(note));
    open(&disk).perform(DiskJob::Reached(90));
    assert_eq!(open(&disk).heard().admitting, note);
}

/// Cuts the power after each change that `work` makes to `before`. Gives `check` its result and the next start.
fn cut_everywhere<T>(
    before: &MemoryDisk,
    work: impl Fn(&Store) -> T,
    check: impl Fn(T, bool, &Store),
) {
    for changes in 0.. {
        let mut is_finished = false;
        for unsynced in (0..12).map(Unsynced::Torn).chain([Unsynced::Lost]) {
            let below = disk::snapshot(before).unwrap();
            let disk = FaultyDisk::new(Arc::new(below.clone()), unsynced);
            let store = open(&disk);
            disk.cut_power_after(changes);
            let result = work(&store);
            is_finished = disk.has_power();
            drop((store, disk));
            check(result, is_finished, &open(&below));
        }
        if is_finished {
            return;
        }
    }
}

#[test]
fn a_drain_and_its_end_outlast_a_power_cut_once_they_are_answered() {
    let disk = MemoryDisk::default();
    for is_draining in [true, false] {
        let work = |store: &Store| {
            store.perform(DiskJob::Draining(is_draining));
            store.heard().draining
        };
        cut_everywhere(&disk, work, |answer, is_finished, store| {
            assert!(!is_finished || answer == Some(Ok(is_draining)));
            assert!(answer.unwrap().is_err() || store.heard().draining == answer);
        });
        work(&open(&disk));
    }
}

fn pins(slots: std::ops::Range<u64>) -> Vec<(PublicKey, PinRecord)> {
    let (owner, commitment) = (key().public(), Block::new(0, 10).header.commitment);
    let term = |slot| Term { slot: Some(slot), left_ms: 1 };
    slots.map(|slot| (owner, PinRecord { commitment, tag: [7; 16], term: term(slot) })).collect()
}

#[test]
fn a_power_cut_while_pins_are_replaced_leaves_all_the_old_or_all_the_new() {
    let disk = MemoryDisk::default();
    let give = |store: &Store, slots, is_all| {
        store.queue(DiskJob::Pins { records: pins(slots), is_all });
        store.pass(1);
    };
    give(&open(&disk), 0..70, false);
    give(&open(&disk), 70..100, false);
    cut_everywhere(
        &disk,
        |store| give(store, 100..200, true),
        |(), is_finished, store| {
            let found = store.heard().pins.clone();
            assert!(
                found.ends_with(&pins(100..200))
                    || (!is_finished && found.starts_with(&pins(0..100)))
            );
        },
    );
    give(&open(&disk), 100..200, true);
    assert!(open(&disk).heard().pins == pins(100..200));
    disk::flip_bit(&disk, &files(&disk, ".pins")[0], 40).unwrap();
    assert!(open(&disk).heard().pins == pins(140..200), "damage costs only its frame");
}

#[test]
fn pins_outlast_a_power_cut_once_they_are_answered() {
    let work = |store: &Store| {
        store.perform(DiskJob::Pins { records: pins(0..70), is_all: false });
        store.heard().are_pins_saved
    };
    cut_everywhere(&MemoryDisk::default(), work, |are_saved, is_finished, store| {
        assert!(are_saved || !is_finished);
        assert!(!are_saved || store.heard().pins == pins(0..70));
    });
}
