//! The store shortens and deletes nothing because of a copy that is unread, unsynced or unchecked.

use std::sync::Arc;
use std::time::Duration;

use swell_lab::disk::{self, MemoryDisk};
use swell_protocol::custody::DiskJob;
use swell_protocol::{ClaimKey, SecretKey, Slot, Time};
use swell_store::{Directory, Disk, Options};

use crate::failures::{Call, Failing};
use crate::{Block, Store, chain, files, key, open};

const ALWAYS: std::ops::Range<usize> = 0..usize::MAX;
const EMFILE: i32 = 24;
const ENOSPC: i32 = 28;

fn pin_slot(store: &Store, block: &Block) -> Option<Slot> {
    store.held(block.root()).claims.get(&ClaimKey::Pinned)?.0.slot()
}

#[test]
fn a_wait_for_a_sync_is_no_part_of_an_age_after_a_restart() {
    let (disk, blocks) = (MemoryDisk::default(), [1, 2].map(|slot| Block::new(slot, 3_000)));
    let store = open(&disk);
    blocks[0].queue(&store, 0..8);
    store.pass(15);
    store.pass(3);
    store.save(&blocks[1].header, blocks[1].pieces(0..8)).unwrap();
    drop(store);
    assert_eq!(open(&disk).held(blocks[0].root()).ages_s(), [3]);
    disk.remove("ages").unwrap();
    assert_eq!(open(&disk).held(blocks[0].root()).ages_s(), [0]);
    open(&disk).pass(5);
    assert_eq!(blocks.map(|it| open(&disk).held(it.root()).ages_s()), [[5], [5]]);
}

#[test]
fn a_save_that_waits_behind_a_stalled_note_does_not_age_meanwhile() {
    let (below, block) = (MemoryDisk::default(), Block::new(1, 3_000));
    let disk = Failing::over(&below);
    let store = Arc::new(open(&disk));
    let (stalled, saved) = (store.clone(), block.clone());
    disk.before_next_call(move || {
        saved.queue(&stalled, 0..8);
        stalled.tick(Time::ZERO + Duration::from_secs(15));
    });
    store.note_told(1);
    store.pass(0);
    store.write();
    drop(store);
    assert_eq!(open(&disk).held(block.root()).ages_s(), [0]);
}

#[test]
fn chunks_that_were_copied_past_their_pin_stay_while_it_is_unread() {
    let (disk, block) = (Failing::over(&MemoryDisk::default()), Block::new(5, 3_000));
    let (store, large) = (open(&disk), Block::new(1, 300_000));
    store.supply(1, &large.encoded).unwrap();
    store.save(&block.header, block.pieces(0..32)).unwrap();
    store.supply(20, &Block::new(20, 3_000).encoded).unwrap();
    store.supply(90, &block.encoded).unwrap();
    drop(store);
    let store = open(&disk);
    store.heard().ledger.remove(&Block::new(20, 3_000).root());
    store.queue(DiskJob::Delete(Block::new(20, 3_000).root(), vec![ClaimKey::Pinned]));
    store.prune(2);
    store.write();
    drop(store);
    assert_eq!(files(&disk, ".custody"), ["000000000002.custody", "000000000003.custody"]);

    disk.fail(&[Call::Read], "2.custody", ALWAYS);
    let store = open(&disk);
    store.prune(50);
    disk.recover();
    store.retry();
    assert_eq!((pin_slot(&store, &block), block.load(&store).chunks.len()), (Some(90), 32));
}

#[test]
fn a_pin_that_is_not_synced_does_not_replace_one_that_is() {
    let (below, block) = (MemoryDisk::default(), Block::new(1, 3_000));
    let disk = Failing::over(&below);
    [1, 100, 110].into_iter().for_each(|slot| open(&disk).supply(slot, &block.encoded).unwrap());
    // The last save has deleted the pin of slot 100. Without its sync, it would not have.
    let earlier = MemoryDisk::default();
    [1, 100].into_iter().for_each(|slot| open(&earlier).supply(slot, &block.encoded).unwrap());
    copy_file(&earlier, &disk, "000000000001.custody");

    disk.fail(&[Call::Sync], "2.custody", ALWAYS);
    open(&disk).pass(1);
    disk.recover();
    disk.open("000000000002.custody").unwrap().truncate(0).unwrap();
    assert_eq!(pin_slot(&open(&disk), &block), Some(100));
}

fn copy_file(from: &dyn Disk, to: &dyn Disk, name: &str) {
    let (from, to) = (from.open(name).unwrap(), to.create(name).unwrap());
    let mut bytes = vec![0; from.bytes().unwrap() as usize];
    from.read_at(0, &mut bytes).unwrap();
    to.write_at(0, &bytes).and_then(|()| to.sync()).unwrap();
}

#[test]
fn a_longer_pin_that_is_read_late_stays_until_a_save_covers_it() {
    let (disk, block) = (Failing::over(&MemoryDisk::default()), Block::new(1, 3_000));
    [1, 80].into_iter().for_each(|slot| open(&disk).supply(slot, &block.encoded).unwrap());
    disk.fail(&[Call::Read], "1.custody", ALWAYS);
    let store = open(&disk);
    store.supply(2, &block.encoded).unwrap();
    disk.recover();
    store.retry();
    store.pass(1);
    drop(store);
    let store = open(&disk);
    store.pass(1);
    assert_eq!(files(&disk, "1.custody").len(), 1);
    store.supply(80, &block.encoded).unwrap();
    assert_eq!(files(&disk, "1.custody").len(), 0);
}

#[test]
fn a_compaction_keeps_the_good_copy_of_a_chunk_whose_other_copy_it_has_not_read() {
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 100_000));
    let (store, k) = (open(&disk), block.header.commitment.layout().k());
    store.supply(1, &block.encoded).unwrap();
    store.supply(1, &Block::new(2, 3_000).encoded).unwrap();
    disk::flip_bit(&disk, "000000000000.custody", 8 * 60_000).unwrap();
    store.supply(20, &block.encoded).unwrap();
    store.supply(20, &Block::new(3, 100_000).encoded).unwrap();
    store.supply(90, &block.encoded).unwrap();
    // A start checks only the newest 128 MiB.
    for byte in 0..9 {
        store
            .supply(90, &swell_codec::encode(vec![byte; 15 << 20].into()).unwrap().into())
            .unwrap();
    }
    drop(store);
    let store = open(&disk);
    store.prune(50);
    store.write();
    assert_eq!(files(&disk, "1.custody").len(), 0);
    assert_eq!(block.load(&store).chunks.len(), k as usize);
}

#[test]
fn unread_slots_are_a_fault_and_are_neither_overwritten_nor_forgotten() {
    let disk = Failing::over(&MemoryDisk::default());
    open(&disk).perform(DiskJob::Reached(300));
    disk.fail(&[Call::Read], "slots", ALWAYS);
    let store = open(&disk);
    store.perform(DiskJob::Reached(150));
    assert!(store.heard().is_unread && store.health().unwrap_err().to_string().contains("slots"));
    disk.recover();
    store.retry();
    // The protocol has not heard of slot 300 yet.
    store.perform(DiskJob::Reached(151));
    assert!(store.heard().reached == 300 && !store.heard().is_unread && store.health().is_ok());
    drop(store);
    assert_eq!(open(&disk).heard().reached, 300);
}

#[test]
fn tombstones_are_written_and_read_once_the_disk_allows() {
    let (disk, block) = (Failing::over(&MemoryDisk::default()), Block::new(1, 3_000));
    let store = open(&disk);
    store.supply(1, &block.encoded).unwrap();
    disk.fail(&[Call::Write], "deleted", ALWAYS);
    store.prune(2);
    assert!(store.health().is_err());
    disk.recover();
    store.pass(1);
    assert_eq!(store.health(), Ok(()));
    drop(store);

    disk.fail(&[Call::Read], "deleted", ALWAYS);
    let store = open(&disk);
    assert!(store.heard().is_unread && store.has_unread());
    disk.recover();
    store.retry();
    assert!(store.heard().tombstones == [block.root()] && !store.heard().is_unread);
}

#[test]
fn the_fault_of_a_failed_reservation_ends_when_the_disk_works_again() {
    let disk = Failing::over(&MemoryDisk::default());
    let store = open(&disk);
    disk.fail(&[Call::Sync], "guard", ALWAYS);
    assert!(store.reserve(1).is_err());
    store.retry();
    assert!(store.health().is_err() && store.has_unread());
    disk.recover();
    store.retry();
    assert_eq!(store.health(), Ok(()));
}

#[test]
fn saves_that_share_a_sync_write_the_same_chunks_once() {
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 300_000));
    let (store, k) = (open(&disk), block.header.commitment.layout().k());
    let ids = [0; 2].map(|_| block.queue(&store, 0..k));
    store.write();
    assert!(ids.iter().all(|id| store.heard().saved[id].is_ok()));
    assert!(store.usage().custody_bytes < 450_000);
}

#[test]
fn nothing_is_written_into_a_directory_that_has_just_taken_the_place_of_ours() {
    let folder = tempfile::tempdir().unwrap();
    let [ours, theirs, aside] = ["ours", "theirs", "aside"].map(|it| folder.path().join(it));
    let open = |path, key| {
        Store::open(Arc::new(Directory::new(path).unwrap()), &chain(), &key, Options::default())
    };
    drop(open(&theirs, SecretKey::from_bytes([2; 32])).unwrap());
    let store = open(&ours, key()).unwrap();
    std::fs::rename(&ours, aside).and_then(|()| std::fs::rename(&theirs, &ours)).unwrap();
    let before = files(&Directory::new(&ours).unwrap(), "");
    store.note_told(5);
    store.pass(1);
    assert_eq!(files(&Directory::new(&ours).unwrap(), ""), before);
}

#[test]
fn a_directory_for_which_the_disk_has_no_room_is_made_once_it_has() {
    let (disk, block) = (Failing::over(&MemoryDisk::default()), Block::new(1, 3_000));
    disk.fail(&[Call::Lock], "", ALWAYS);
    disk.fail_with(ENOSPC);
    let store = open(&disk);
    assert!(store.supply(1, &block.encoded).is_err() && store.reserve(1).is_err());
    assert_eq!((store.health(), files(&disk, "")), (Err(swell_store::Fault::Full), vec![]));
    disk.recover();
    store.retry();
    assert_eq!((store.health(), store.supply(1, &block.encoded)), (Ok(()), Ok(())));
    assert!(store.reserve(1).is_ok() && disk.lock().is_err());
}

#[test]
fn a_restarted_process_with_no_descriptors_saves_to_the_segment_that_it_has_open() {
    let (below, blocks) = (MemoryDisk::default(), [1, 2, 3].map(|slot| Block::new(slot, 3_000)));
    let disk = Failing::over(&below);
    open(&disk).supply(1, &blocks[0].encoded).unwrap();
    let store = open(&disk);
    disk.fail(&[Call::Open], "", ALWAYS);
    disk.fail_with(EMFILE);
    blocks[1..].iter().for_each(|block| store.supply(2, &block.encoded).unwrap());
    drop((store, disk));
    assert!(blocks.iter().all(|block| block.load(&open(&below)) == block.pieces(0..32)));
}

#[test]
fn a_compaction_that_does_not_fit_does_not_cost_each_later_save_a_segment() {
    let (disk, kept) = (MemoryDisk::default(), Block::new(5, 300_000));
    let store = open(&disk);
    store.supply(1, &Block::new(1, 900_000).encoded).unwrap();
    [5, 90].into_iter().for_each(|slot| store.supply(slot, &kept.encoded).unwrap());
    disk.set_capacity(disk.used_bytes() + 200_000);
    store.prune(50);
    (0..5).for_each(|it| store.supply(90, &Block::new(90 + it, 3_000).encoded).unwrap());
    assert_eq!(files(&disk, ".custody").len(), 3);
    disk.set_capacity(u64::MAX);
    (0..2).for_each(|_| store.pass(1));
    assert!(disk.used_bytes() < 600_000);
}

#[test]
fn a_claim_keeps_its_retention_though_it_is_saved_again_under_a_shorter_one() {
    use swell_protocol::custody::{DiskNews, Input, Promise};
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 3_000));
    let promise = |slots| Promise {
        slots,
        time: Duration::from_secs(slots),
        is_timed: slots > 100,
        may_be_longer: false,
    };
    for slots in [5000, 100] {
        let store = open(&disk);
        store.set_promise(promise(slots));
        store.supply(1, &block.encoded).unwrap();
    }
    let store = swell_store::Store::open(Arc::new(disk), &chain(), &key(), Options::default());
    assert!(store.unwrap().take_news().iter().any(|news| matches!(news,
        swell_protocol::Input::Custody(Input::Disk(DiskNews::Promised(_, claims)))
            if claims[0].1 == promise(5000))));
}
