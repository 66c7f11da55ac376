//! One root for each slot, and no more refusals than that needs.

use std::sync::Arc;

use swell_codec::Root;
use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_lab::plan::DiskFault;
use swell_protocol::Slot;
use swell_store::GuardError::{self, AlreadySigned, Io, MayHaveSigned, NotReserved};
use swell_store::{Disk, Store};

use crate::open;

const A: Root = Root::from_bytes([1; 32]);
const B: Root = Root::from_bytes([2; 32]);

fn sign(store: &Store, slot: Slot, root: Root) -> Result<(), GuardError> {
    store.guard().reserve(slot)?;
    store.guard().record(slot, root)
}

#[test]
fn a_restart_allows_only_the_recorded_root() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    assert!(matches!(store.guard().record(5, A), Err(NotReserved(5))));
    sign(&store, 5, A).unwrap();
    sign(&store, 5, A).unwrap();
    assert!(matches!(sign(&store, 5, B), Err(AlreadySigned(5, A))));
    store.guard().reserve(6).unwrap();
    drop(store);

    let store = open(&disk);
    assert!(matches!(sign(&store, 5, B), Err(AlreadySigned(5, A))));
    sign(&store, 5, A).unwrap();
    assert!(matches!(sign(&store, 6, A), Err(MayHaveSigned(6))));
    assert!(matches!(store.guard().record(6, A), Err(MayHaveSigned(6))));
    sign(&store, 7, B).unwrap();
    sign(&store, 4, B).expect("a late block may follow a punctual one");
}

#[test]
fn slots_too_old_to_remember_are_refused() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    // Out of order, so that some reservations are the oldest as they are made.
    let slots = (0..300).map(|n| 2 * n).chain([505, 507, 600]);
    let signed: Vec<Slot> = slots.filter(|&slot| sign(&store, slot, A).is_ok()).collect();
    assert!(signed.len() > 300);
    assert!(signed.iter().all(|&slot| sign(&store, slot, B).is_err()));
    drop(store);
    let store = open(&disk);
    assert!(signed.iter().all(|&slot| sign(&store, slot, B).is_err()));
    sign(&store, 601, B).unwrap();
}

#[test]
fn turns_taken_in_a_false_future_lock_out_nothing_else() {
    let disk = MemoryDisk::default();
    let turns = |first: Slot| (0..100).map(move |turn| first + 3 * turn);
    // The clock leaps, and is put right with a restart.
    let store = open(&disk);
    turns(0).chain(turns(10_000)).for_each(|slot| sign(&store, slot, A).unwrap());
    drop(store);
    let store = open(&disk);
    turns(600).for_each(|slot| sign(&store, slot, A).unwrap());
    drop(store);

    let store = open(&disk);
    assert!([0, 600, 10_000].into_iter().flat_map(turns).all(|s| sign(&store, s, B).is_err()));
    [900, 9_999, 10_300].into_iter().for_each(|slot| sign(&store, slot, B).unwrap());
}

#[test]
fn it_works_on_a_full_disk_and_refuses_when_it_cannot_sync() {
    let below = MemoryDisk::default();
    let disk = FaultyDisk::new(Arc::new(below.clone()), Unsynced::Lost);
    let store = open(&disk);
    disk.set_fault(Some(DiskFault::Full));
    (0..100).for_each(|slot| sign(&store, slot, A).unwrap());
    disk.set_fault(Some(DiskFault::FailedSync));
    assert!(matches!(sign(&store, 100, A), Err(Io(_))));
    assert!(matches!(store.guard().record(100, A), Err(NotReserved(100))));
    disk.set_fault(None);
    sign(&store, 100, A).unwrap();
    drop(store);
    assert!(sign(&open(&below), 100, B).is_err());
}

#[test]
fn a_lost_guard_costs_a_turn_and_then_heals() {
    let disk = MemoryDisk::default();
    sign(&open(&disk), 22, A).unwrap();
    disk.remove("guard").unwrap();
    drop(open(&disk));

    let store = open(&disk);
    assert!((20..=28).all(|slot| matches!(sign(&store, slot, B), Err(MayHaveSigned(_)))));
    sign(&store, 29, B).unwrap();
    drop(store);
    let store = open(&disk);
    assert!(sign(&store, 22, B).is_err());
    sign(&store, 30, B).unwrap();
}

#[test]
#[should_panic(expected = "the turn is lost")]
fn known_issue_r8_a_lost_guard_costs_the_next_turn_however_late_that_comes() {
    let disk = MemoryDisk::default();
    sign(&open(&disk), 22, A).unwrap();
    disk.remove("guard").unwrap();
    sign(&open(&disk), 1_022, B).expect("the turn is lost");
}

#[test]
fn a_restart_after_the_skipped_turn_does_not_cost_another() {
    let disk = MemoryDisk::default();
    sign(&open(&disk), 22, A).unwrap();
    disk.remove("guard").unwrap();
    assert!(matches!(sign(&open(&disk), 20, B), Err(MayHaveSigned(20))));

    let store = open(&disk);
    assert!((0..=28).all(|slot| matches!(sign(&store, slot, B), Err(MayHaveSigned(_)))));
    sign(&store, 29, B).unwrap();
}

fn page(disk: &MemoryDisk, nth: u64) -> [u8; 4096] {
    let mut page = [0; 4096];
    disk.open("guard").unwrap().read_at(4096 * nth, &mut page).unwrap();
    page
}

/// The pages of reservations that one more reservation writes.
fn written_by(disk: &MemoryDisk, store: &Store, slot: Slot) -> Vec<u64> {
    let before = swell_lab::disk::snapshot(disk).unwrap();
    store.reserve(slot).unwrap();
    [0, 1, 3, 4].into_iter().filter(|&nth| page(disk, nth) != page(&before, nth)).collect()
}

#[test]
fn a_clean_stop_frees_only_the_early_reservations_that_nobody_has_used() {
    for steps in 0..=6 {
        let below = MemoryDisk::default();
        let disk = FaultyDisk::new(Arc::new(below.clone()), Unsynced::Lost);
        let store = open(&disk);
        (5..=8).for_each(|slot| store.guard().reserve_early(slot).unwrap());
        sign(&store, 5, A).unwrap();
        store.reserve(6).and_then(|()| store.guard().begin_stream(6)).unwrap();
        store.guard().reserve(7).unwrap();
        (5..=8).for_each(|slot| store.guard().reserve_early(slot).unwrap());
        assert!(matches!(store.guard().record(8, A), Err(NotReserved(8))));
        disk.cut_power_after(steps);
        assert_eq!(store.guard().release_early().is_ok(), steps == 6);
        drop(store);
        let store = open(&below);
        assert!((5..8).all(|slot| sign(&store, slot, B).is_err()));
        assert_eq!(sign(&store, 8, B).is_ok(), steps == 6);
    }
}

#[test]
fn a_reservation_syncs_once() {
    let disk = FaultyDisk::new(Arc::new(MemoryDisk::default()), Unsynced::Lost);
    for slot in 0..3 {
        disk.cut_power_after(u64::MAX);
        let store = open(&disk);
        // Two writes and a sync.
        disk.cut_power_after(3);
        store.reserve(slot).unwrap();
    }
}

#[test]
fn a_cut_that_ruins_all_that_was_being_written_forgets_no_signed_slot() {
    for restarts in 0..4 {
        let disk = MemoryDisk::default();
        (0..restarts).for_each(|slot| sign(&open(&disk), slot, A).unwrap());
        let store = open(&disk);
        sign(&store, 100, A).unwrap();
        let store = if restarts < 2 { store } else { (drop(store), open(&disk)).1 };
        for nth in written_by(&disk, &store, 101) {
            disk.open("guard").unwrap().write_at(4096 * nth, &[0xff; 4096]).unwrap();
        }
        drop(store);
        // The chain replays from far back, so doubting its next slots is no help.
        sign(&open(&disk), 20, B).ok();
        assert!(sign(&open(&disk), 100, B).is_err());
        sign(&open(&disk), 102, B).unwrap();
    }
}

#[test]
fn losing_either_or_both_copies_of_the_last_reservation_does_not_take_it_back() {
    for lost in [0..1, 1..2, 0..2] {
        let disk = MemoryDisk::default();
        let store = open(&disk);
        for &nth in &written_by(&disk, &store, 7)[lost] {
            disk.open("guard").unwrap().write_at(4096 * nth, &[0xff; 4096]).unwrap();
        }
        store.guard().record(7, A).unwrap();
        drop(store);
        assert!(sign(&open(&disk), 7, B).is_err());
    }
}

#[test]
fn rot_under_a_running_node_is_mended_after_its_next_signature() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    sign(&store, 7, A).unwrap();
    disk.open("guard").unwrap().write_at(0, &[0xff; 5 * 4096]).unwrap();
    sign(&store, 8, A).unwrap();
    store.guard().mend().unwrap();
    drop(store);
    let store = open(&disk);
    assert_eq!([9, 8, 7].map(|slot| sign(&store, slot, B).is_ok()), [true, false, false]);
}

#[test]
fn a_root_on_record_is_heeded_though_every_copy_of_its_reservation_is_lost() {
    let disk = MemoryDisk::default();
    sign(&open(&disk), 100, A).unwrap();
    for nth in [0, 1, 3, 4] {
        disk.open("guard").unwrap().write_at(4096 * nth, &[0xff; 4096]).unwrap();
    }
    sign(&open(&disk), 20, B).unwrap_err();
    assert!(sign(&open(&disk), 100, B).is_err());
}

#[test]
fn only_a_stream_that_has_signed_no_root_is_known_to_have_broken_off() {
    let medium = MemoryDisk::default();
    let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Lost);
    let store = open(&disk);
    (1..4).for_each(|slot| store.reserve(slot).unwrap());
    (1..3).for_each(|slot| store.guard().begin_stream(slot).unwrap());
    (2..4).for_each(|slot| store.guard().record(slot, A).unwrap());
    disk.cut_power_after(0);
    store.reserve(4).unwrap_err();
    drop((store, disk));
    assert_eq!(open(&medium).guard().unrecorded(), [1]);
}
