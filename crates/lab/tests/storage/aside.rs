//! The headers that were set aside come back whole, or not at all.

use std::sync::Arc;

use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced, flip_bit};
use swell_lab::plan::DiskFault;
use swell_protocol::Header;
use swell_store::Disk;

use crate::{Block, chain, files, key, open};

#[test]
fn custody_that_outlasts_a_power_cut_never_has_an_older_list_of_headers() {
    let [old, new] = [1, 2].map(|slot| Block::new(slot, 1000));
    let mut is_whole = false;
    for (changes, seed) in (0..30).flat_map(|changes| (0..4).map(move |seed| (changes, seed))) {
        let medium = MemoryDisk::default();
        let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed));
        let store = open(&disk);
        store.set_aside(Some(vec![old.header].into()));
        store.sync_aside();
        disk.cut_power_after(changes);
        store.set_aside(Some(vec![old.header, new.header].into()));
        is_whole = store.save(&new.header, new.pieces(0..1)).is_ok();
        drop((store, disk));
        let store = open(&medium);
        if !store.inventory().is_empty() {
            assert_eq!(store.aside(), Some(vec![old.header, new.header].into()), "{changes}");
        }
    }
    assert!(is_whole);
}

#[test]
fn a_list_that_is_damaged_or_could_not_be_replaced_is_none() {
    let (medium, block) = (MemoryDisk::default(), Block::new(1, 1000));
    let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Kept);
    let store = open(&disk);
    let set = |headers| {
        store.set_aside(headers);
        store.sync_aside();
        store.aside()
    };
    assert_eq!(
        [store.aside(), set(Some(vec![].into())), set(None)],
        [None, Some(vec![].into()), None]
    );
    assert_eq!(set(Some(vec![block.header].into())), Some(vec![block.header].into()));
    flip_bit(&medium, "aside", 400).unwrap();
    assert_eq!([store.aside(), set(Some(vec![].into()))], [None, Some(vec![].into())]);
    disk.set_fault(Some(DiskFault::FailedSync));
    assert_eq!(set(Some(vec![block.header].into())), None);
    disk.set_fault(None);
    store.save(&block.header, block.pieces(0..1)).unwrap();
    assert_eq!(store.aside(), Some(vec![block.header].into()));
}

#[test]
fn the_longest_list_comes_back_with_its_notes() {
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 1000));
    let dropped = (0..4096).map(|name| (name, u64::MAX - name)).collect();
    let list = Some(swell_protocol::Aside {
        headers: vec![block.header; 1024],
        dropped,
        ..Default::default()
    });
    let store = open(&disk);
    store.set_aside(list.clone());
    store.sync_aside();
    assert!(store.aside() == list);
}

#[test]
fn the_cleared_signers_come_back_as_far_as_they_fit_and_no_note_is_lost_for_them() {
    let (store, block) = (open(&MemoryDisk::default()), Block::new(1, 1000));
    for (headers, least) in [(1, 10_000), (1024, 2500)] {
        let list = swell_protocol::Aside {
            headers: vec![block.header; headers],
            dropped: (0..4096).map(|name| (name, u64::MAX - name)).collect(),
            cleared: (1..=10_000).map(|name| (name, name)).collect(),
        };
        store.set_aside(Some(list.clone()));
        store.sync_aside();
        let read = store.aside().unwrap();
        assert!(read.headers == list.headers && read.dropped == list.dropped);
        assert!(read.cleared.len() >= least, "{}", read.cleared.len());
        assert!(read.cleared.iter().all(|(name, slot)| name == slot));
    }
}

#[test]
fn a_list_is_out_of_date_once_an_earlier_release_has_fetched_a_block() {
    let [old, new] = [1, 2].map(|slot| Block::new(slot, 1000));
    let (commitment, list) = (new.header.commitment, Some(vec![old.header].into()));
    let (stand_in, k) =
        (Header::stand_in(&chain(), &key(), 2, commitment), commitment.layout().k());
    for (is_earlier, chunks, is_whole) in
        [(false, k + 1, true), (true, k, true), (true, k + 1, false)]
    {
        let disk = MemoryDisk::default();
        let store = open(&disk);
        store.set_aside(list.clone());
        store.save(&old.header, old.pieces(0..1)).unwrap();
        drop(store);
        let mark = files(&disk, ".next").remove(0);
        open(&disk).save(&stand_in, new.pieces(0..chunks)).unwrap();
        if is_earlier {
            disk.remove(&files(&disk, ".next")[0]).unwrap();
            disk.create(&mark).unwrap();
        }
        for _ in 0..2 {
            let store = open(&disk);
            assert_eq!(store.resume_aside(), list.clone().filter(|_| is_whole));
            store.save(&old.header, old.pieces(1..2)).unwrap();
        }
    }
}
