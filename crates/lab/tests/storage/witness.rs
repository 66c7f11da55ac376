//! The witness record outlasts a power cut in any write, and a directory that comes late.

use std::sync::Arc;

use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::Header;
use swell_protocol::signing::GrantNews;
use swell_protocol::wire::List;
use swell_protocol::wire::claims::{Apart, Mark};
use swell_protocol::wire::grants::{Ancestor, GrantFile};
use swell_store::Directory;

use crate::{Block, Store, chain, key, open};

#[test]
fn a_power_cut_in_a_write_leaves_the_traces_before_it() {
    let header = Block::new(1, 1000).header;
    let spans = |from| Vec::from_iter((from..from + 40).map(|slot| [Header { slot, ..header }; 2]));
    let mut is_whole = false;
    for (changes, seed) in (0..8).flat_map(|changes| (0..4).map(move |seed| (changes, seed))) {
        let medium = MemoryDisk::default();
        let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed));
        let store = open(&disk);
        assert!(store.heard().spans.is_empty());
        for from in [0, 1 << 50, 1 << 60] {
            if from == 1 << 60 {
                disk.cut_power_after(changes);
            }
            store.witness(spans(from));
            store.write();
        }
        drop((store, disk));
        let found = open(&medium).heard().spans.clone();
        let has = |from| spans(from).iter().all(|span| found.contains(span));
        assert!(has(1 << 50), "{changes}");
        is_whole = has(1 << 60);
    }
    assert!(is_whole);
}

#[test]
fn grants_that_were_called_saved_outlast_any_two_power_cuts() {
    let file = |number| GrantFile {
        processes: List(vec![Ancestor { process: [number; 8], directory: None }]),
        ..GrantFile::default()
    };
    for (cuts, seed) in (0..64).flat_map(|it| (0..4).map(move |seed| ([it / 8, it % 8], seed))) {
        let (medium, mut saved) = (MemoryDisk::default(), 0);
        for (number, changes) in (1..).zip([100, cuts[0], cuts[1], 100]) {
            let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed));
            let store = open(&disk);
            let Some(GrantNews::Read(found)) = store.heard().grants.take() else { panic!() };
            assert!(found.map_or(0, |it| it.processes.0[0].process[0]) >= saved, "{cuts:?}");
            disk.cut_power_after(changes);
            store.note_grants(file(number));
            store.write();
            if matches!(store.heard().grants, Some(GrantNews::Saved)) {
                saved = number;
            }
        }
        assert_eq!(saved, 4);
    }
}

#[test]
fn marks_that_were_called_saved_outlast_any_two_power_cuts() {
    let file = |slot| {
        let mark = Mark { process: [1; 8], second_guard: None, first: 0, early_in: slot };
        let marks = Apart(List(vec![(key().public(), List(vec![mark]))]));
        GrantFile { marks, ..GrantFile::default() }
    };
    for (cuts, seed) in (0..100).flat_map(|it| (0..4).map(move |seed| ([it / 10, it % 10], seed))) {
        let (medium, mut saved) = (MemoryDisk::default(), 0);
        for (slot, changes) in (1..).zip([100, cuts[0], cuts[1], 100]) {
            let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed));
            let store = open(&disk);
            let Some(GrantNews::Read(found)) = store.heard().grants.take() else { panic!() };
            let marks = found.into_iter().flat_map(|it| it.marks.0.0).flat_map(|it| it.1.0);
            assert!(marks.map(|it| it.early_in).max().unwrap_or(0) >= saved, "{cuts:?}");
            disk.cut_power_after(changes);
            store.note_grants(file(slot));
            store.write();
            if matches!(store.heard().grants, Some(GrantNews::Saved)) {
                saved = slot;
            }
        }
        assert_eq!(saved, 4);
    }
}

#[test]
fn a_directory_that_comes_late_keeps_its_traces_and_tells_them() {
    let folder = tempfile::tempdir().unwrap();
    let [path, volume, early] = ["data", "volume", "early"].map(|name| folder.path().join(name));
    let start = || {
        let disk = Arc::new(Directory::new(&path).unwrap());
        let store = Store::open(disk, &chain(), &key(), Default::default()).unwrap();
        let spans = store.heard().spans.clone();
        (spans, store)
    };
    let [old, new] = [1, 2].map(|slot| Block::new(slot, 1000).header);
    let (_, store) = start();
    store.witness(vec![[old; 2]]);
    store.write();
    drop(store);
    std::fs::rename(&path, &volume).unwrap();

    let (_, store) = start();
    store.witness(vec![[new; 2]]);
    std::fs::rename(&path, &early).unwrap();
    std::fs::rename(&volume, &path).unwrap();
    store.inspect();
    assert_eq!(store.heard().spans, [[old; 2]]);
    store.write();
    drop(store);
    let (found, _) = start();
    assert!(found.contains(&[old; 2]) && found.contains(&[new; 2]));
}

#[test]
fn a_full_disk_that_deletes_headers_before_their_traces_are_written_remembers_the_gap() {
    for has_room_again in [false, true] {
        let disk = MemoryDisk::default();
        let (store, block) = (open(&disk), Block::new(5, 100_000));
        store.supply(5, &block.encoded).unwrap();
        store.note_told(150);
        disk.set_capacity(0);
        store.witness(vec![[block.header; 2]]);
        let used_bytes = disk.used_bytes();
        store.prune(50);
        assert!(disk.used_bytes() < used_bytes, "a full disk must be able to empty");
        disk.set_capacity(u64::MAX);
        if has_room_again {
            store.write();
        }
        drop(store);
        let store = open(&disk);
        let heard = store.heard();
        let expected = if has_room_again { (1, None) } else { (0, Some(150)) };
        assert_eq!((heard.spans.len(), heard.missed), expected);
    }
}

#[test]
fn the_last_gap_that_the_protocol_names_outlasts_restarts() {
    let disk = MemoryDisk::default();
    for (slot, before) in [(7, None), (30, Some(7)), (9, Some(30)), (9, Some(9))] {
        let store = open(&disk);
        assert_eq!(store.heard().missed, before);
        store.note_missed(slot);
        store.write();
    }
}

#[test]
fn a_guard_that_is_copied_over_a_later_one_refuses_the_last_slots_of_that() {
    let folder = tempfile::tempdir().unwrap();
    let start = || {
        Store::open(
            Arc::new(Directory::new(folder.path()).unwrap()),
            &chain(),
            &key(),
            Default::default(),
        )
        .unwrap()
    };
    let store = start();
    store.reserve(5).unwrap();
    let backup = std::fs::read(folder.path().join("guard")).unwrap();
    [21, 20].into_iter().for_each(|slot| store.reserve(slot).unwrap());
    drop(store);
    std::fs::write(folder.path().join("guard"), backup).unwrap();
    for later in [22, 23] {
        let store = start();
        assert_eq!(store.guard().last_slot(), Some(later - 1));
        assert_eq!([20, 21, later].map(|slot| store.reserve(slot).is_ok()), [false, false, true]);
    }
}

#[test]
fn a_directory_that_was_only_opened_has_not_been_used() {
    let disk = MemoryDisk::default();
    drop(open(&disk));
    let store = open(&disk);
    assert!(!store.was_used());
    store.reserve(5).unwrap();
    drop(store);
    assert!(open(&disk).was_used());
}
