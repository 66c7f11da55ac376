//! Custody on a working disk, and on one that says that it is not.

use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;
use std::{io, thread};

use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_lab::plan::DiskFault;
use swell_protocol::{ChainId, Config, Header, IndexSet, SecretKey};
use swell_store::{Directory, Disk, Fault, File, Lock, OpenError, Options, Store};

use crate::{Block, chain, files, key, open};

#[test]
fn saves_add_up_and_come_back_from_a_real_directory() {
    let path = tempfile::tempdir().unwrap();
    let open = || {
        let disk = Arc::new(Directory::new(path.path().join("a/b")).unwrap());
        Store::open(disk, &chain(), &key(), Options::default())
    };
    // In order of slot. The fourth has a short last group, and the fifth takes several writes.
    let blocks = [0, 1, 5_000, 1_000_001, 4_000_000].map(|len| Block::new(len as u64, len));
    let kept = |block: &Block| {
        let n = block.header.commitment.layout().n();
        (0..n).filter(move |index| index % 3 == 0 || *index == n - 1)
    };
    let store = open().unwrap();
    for block in &blocks {
        store.save(&block.header, block.pieces(kept(block).take(9))).unwrap();
        store.save(&block.header, block.pieces(kept(block).skip(5))).unwrap();
    }
    assert!(matches!(open(), Err(OpenError::InUse)));
    drop(store);

    let store = open().unwrap();
    assert_eq!(store.inventory().len(), blocks.len());
    for (block, held) in blocks.iter().zip(store.inventory()) {
        assert_eq!((held.header, &held.chunks), (block.header, &kept(block).collect()));
        assert_eq!(store.indexes(block.root()), held.chunks);
        assert_eq!(block.load(&store), block.pieces(kept(block)));
        for index in 0..block.header.commitment.layout().n() {
            let expected = held.chunks.contains(index).then(|| block.encoded.chunk(index));
            assert_eq!(store.chunk(block.root(), index).unwrap(), expected);
        }
        assert_eq!(store.chunk(block.root(), u32::MAX).unwrap(), None);
    }
}

#[test]
fn a_directory_refuses_another_chain_key_or_format() {
    let disk = MemoryDisk::default();
    drop(open(&disk));
    let open = |chain, key| Store::open(Arc::new(disk.clone()), &chain, &key, Options::default());
    assert!(matches!(open(ChainId::named("other"), key()), Err(OpenError::OtherChain)));
    let refused = open(chain(), SecretKey::from_bytes([2; 32]));
    assert!(matches!(refused, Err(OpenError::OtherKey(owner)) if owner == key().public()));

    // The identity of a future format, framed as docs/storage.md says.
    let payload = 99u32.to_le_bytes();
    let tag = blake3::keyed_hash(&[0; 32], &[&b"identity\0"[..], &[0; 8], &payload].concat());
    let frame = [&b"swl1"[..], &4u32.to_le_bytes(), &payload, tag.as_bytes()].concat();
    disk.open("identity").unwrap().write_at(0, &frame).unwrap();
    assert!(matches!(open(chain(), key()), Err(OpenError::Version { found: 99 })));
}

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
        assert_eq!(store.inventory().len() as u64, slot.min(100) + 1);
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
fn a_block_that_is_spared_is_served_and_keeps_only_its_own_segment() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    let blocks = [1, 2, 40].map(|slot| Block::new(slot, 3_000));
    blocks.iter().for_each(|block| store.save(&block.header, block.pieces(0..8)).unwrap());
    store.expire_except(200, [blocks[0].header.id()]);
    store.prune_expired();
    let served = blocks.each_ref().map(|block| store.chunk(block.root(), 0).unwrap().is_some());
    assert_eq!((served, files(&disk, ".custody").len()), ([true, false, false], 1));
    store.expire(200);
    store.prune_expired();
    assert_eq!(files(&disk, ".custody"), [""; 0]);
}

/// A block that a client waits for outlasts a leap of the slot, and is spared by name only once it has a lease.
#[test]
fn a_block_that_is_saved_after_its_slot_has_expired_is_served_until_the_next_expiry() {
    let disk = MemoryDisk::default();
    let (store, block) = (open(&disk), Block::new(1, 3_000));
    store.expire(200);
    store.save(&block.header, block.pieces(0..8)).unwrap();
    assert_eq!(store.indexes_by_slot(block.root()), [(1, (0..8).into())]);
    store.prune_expired();
    assert!(store.chunk(block.root(), 0).unwrap().is_some());
    store.expire(200);
    store.prune_expired();
    assert_eq!(files(&disk, ".custody"), [""; 0]);
}

#[test]
fn a_block_that_is_discarded_keeps_no_segment_and_takes_no_other_with_it() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    let blocks = [1000, 1001, 1002].map(|slot| Block::new(slot, 3_000));
    blocks.iter().for_each(|block| store.save(&block.header, block.pieces(0..8)).unwrap());
    let discard = |at: usize, before| {
        store.discard([blocks[at].header.id()]);
        store.prune(before);
        let served = blocks.each_ref().map(|block| store.chunk(block.root(), 0).unwrap().is_some());
        (served, files(&disk, ".custody").len())
    };
    assert_eq!(discard(2, 1001), ([false, true, false], 1));
    assert_eq!(discard(1, 0), ([false; 3], 0));
    store.save(&blocks[2].header, blocks[2].pieces(0..8)).unwrap();
    drop(store);
    assert!(open(&disk).chunk(blocks[2].root(), 0).unwrap().is_some());
}

#[test]
fn a_block_that_is_saved_again_after_its_deletion_does_not_get_its_old_age() {
    use swell_protocol::{Age, Input};
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 3_000));
    let store = open(&disk);
    store.save(&block.header, block.pieces(0..8)).unwrap();
    (0..3).for_each(|_| store.grow_older(Age { heights: 100, ..Age::default() }));
    store.prune(2);
    drop(store);
    open(&disk).save(&block.header, block.pieces(0..8)).unwrap();
    assert!(matches!(open(&disk).ages()[..], [Input::Aged { age, .. }] if age == Age::default()));
}

#[test]
fn ages_add_up_across_restarts_and_are_never_more_than_the_time_since_a_save() {
    use swell_protocol::{Age, Input};
    let disk = MemoryDisk::default();
    let step = Age { time: std::time::Duration::from_secs(1), heights: 2 };
    let ages = |store: &Store| {
        let age = |input| match input {
            Input::Aged { age, .. } => (age.time.as_secs(), age.heights),
            other => panic!("{other:?}"),
        };
        Vec::from_iter(store.ages().into_iter().map(age))
    };
    let [first, second] = [1, 2].map(|slot| Block::new(slot, 3_000));
    for block in [&first, &second] {
        let store = open(&disk);
        store.save(&block.header, block.pieces(0..8)).unwrap();
        (0..4).for_each(|_| store.grow_older(step));
    }
    assert_eq!(ages(&open(&disk)), [(7, 14), (3, 6)]);

    // A save that the file has not heard of, to a segment that it lists.
    let store = open(&disk);
    store.save(&first.header, first.pieces(8..9)).unwrap();
    (0..3).for_each(|_| store.grow_older(step));
    store.save(&first.header, first.pieces(9..10)).unwrap();
    drop(store);
    assert_eq!(ages(&open(&disk)), [(0, 0), (6, 12)]);

    disk.open("ages").unwrap().write_at(20, &[0xff]).unwrap();
    assert_eq!(ages(&open(&disk)), [(0, 0); 2]);
}

#[test]
fn the_same_bytes_in_two_slots_are_kept_for_the_later() {
    let store = open(&MemoryDisk::default());
    let early = Block::new(1, 3_000);
    let late = Block::of(60, early.encoded.clone());
    store.save(&early.header, early.pieces(0..8)).unwrap();
    store.save(&late.header, late.pieces(4..12)).unwrap();
    assert_eq!(store.indexes(early.root()), IndexSet::from(0..12));
    store.prune(2);
    assert_eq!(store.indexes(early.root()), IndexSet::from(4..12));
    assert_eq!(store.chunk(early.root(), 4).unwrap(), Some(early.encoded.chunk(4)));
}

#[test]
fn a_failing_disk_refuses_saves_says_so_and_then_recovers() {
    for fault in [DiskFault::Full, DiskFault::FailedSync] {
        let below = MemoryDisk::default();
        let disk = FaultyDisk::new(Arc::new(below.clone()), Unsynced::Lost);
        let [before, during, after] = [1, 2, 3].map(|slot| Block::new(slot, 3_000));
        let store = open(&disk);
        store.save(&before.header, before.pieces(0..8)).unwrap();
        disk.set_fault(Some(fault));
        for _ in 0..3 {
            let refusal = store.save(&during.header, during.pieces(0..8));
            assert!(refusal.is_err());
            assert_eq!(refusal == Err(Fault::Full), fault == DiskFault::Full);
            assert_eq!(store.health(), refusal);
        }
        assert_eq!(store.usage().failed_saves, 3);
        assert_eq!(files(&disk, ".custody").len(), 1, "failed attempts leave no files");

        // The process restarts with the disk still bad, and the page cache as it was.
        drop(store);
        let store = open(&disk);
        assert_eq!(before.load(&store), before.pieces(0..8));
        assert!(store.indexes(during.root()).is_empty(), "it claims what was never synced");
        assert!(store.save(&during.header, during.pieces(0..8)).is_err());
        disk.set_fault(None);
        store.save(&after.header, after.pieces(0..8)).unwrap();
        assert_eq!(store.health(), Ok(()));

        drop(store);
        let store = open(&below);
        for block in [before, after] {
            assert_eq!(block.load(&store), block.pieces(0..8));
        }
    }
}

/// A disk whose custody syncs meet the test at a barrier as they start, and again to end.
#[derive(Clone, Debug)]
struct Gated<T>(T, Arc<Barrier>);

impl Disk for Gated<MemoryDisk> {
    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.open(name)
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.0.create(name)?;
        Ok(if name.ends_with(".custody") { Box::new(Gated(file, self.1.clone())) } else { file })
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

impl File for Gated<Box<dyn File>> {
    fn bytes(&self) -> io::Result<u64> {
        self.0.bytes()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }
    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.0.truncate(bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.1.wait();
        self.1.wait();
        Ok(())
    }
}

#[test]
fn nothing_but_a_save_waits_for_a_stuck_sync() {
    let disk = MemoryDisk::default();
    let [old, new] = [1, 2].map(|slot| Block::new(slot, 3_000));
    open(&disk).save(&old.header, old.pieces(0..8)).unwrap();
    let gate = Arc::new(Barrier::new(2));
    let store = open(&Gated(disk, gate.clone()));
    let (done, finished) = mpsc::sync_channel(1);
    thread::scope(|scope| {
        scope.spawn(|| store.save(&new.header, new.pieces(0..8)).unwrap());
        gate.wait();
        scope.spawn(|| {
            assert_eq!(old.load(&store), old.pieces(0..8));
            assert!(store.chunk(old.root(), 3).unwrap().is_some());
            assert!(store.indexes(new.root()).is_empty(), "it claims what is not yet synced");
            assert_eq!((store.health(), store.usage().custody_blocks), (Ok(()), 1));
            store.guard().reserve(3).unwrap();
            store.guard().record(3, old.root()).unwrap();
            done.send(()).unwrap();
        });
        let outcome = finished.recv_timeout(Duration::from_secs(60));
        gate.wait();
        outcome.expect("something waited for the sync");
    });
}

#[test]
fn a_save_of_no_chunks_gives_a_block_another_header() {
    let (disk, block) = (MemoryDisk::default(), Block::new(5, 5_000));
    let stand_in = swell_protocol::Header::stand_in(&chain(), &key(), 5, block.header.commitment);
    let store = open(&disk);
    store.save(&stand_in, block.pieces(0..8)).unwrap();
    store.save(&block.header, block.pieces([])).unwrap();
    store.save(&stand_in, block.pieces(8..9)).unwrap();
    drop(store);
    let store = open(&disk);
    let held = store.inventory().remove(0);
    assert_eq!((held.header, held.chunks), (block.header, (0..9).into()));
    assert_eq!(block.load(&store), block.pieces(0..9));
}

#[test]
fn blocks_that_outlast_their_slots_under_stand_ins_keep_no_others_on_the_disk() {
    let disk = MemoryDisk::default();
    let (store, mut spared) = (open(&disk), Vec::new());
    for slot in 0..300 {
        let (block, small) = (Block::new(slot, 50_000), Block::new(slot, 10));
        store.save(&block.header, block.pieces(0..8)).unwrap();
        if slot % 5 == 0 {
            let stand_in = Header::stand_in(&chain(), &key(), slot, small.header.commitment);
            store.save(&stand_in, small.pieces(0..1)).unwrap();
            // The proposer's header may come later, and the block keeps its lease.
            store.save(&small.header, small.pieces(1..2)).unwrap();
            spared.push(small);
        }
    }
    store.expire_except(1000, spared.iter().map(Block::id));
    store.prune_expired();
    drop(store);
    let store = open(&disk);
    assert_eq!(store.inventory().len(), spared.len());
    assert!(spared.iter().all(|block| block.load(&store) == block.pieces(0..2)));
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
fn the_last_roots_that_were_deleted_come_back_in_order() {
    let count = swell_protocol::REMEMBERED_ROOTS;
    let roots = Vec::from_iter((0..count as u32 + 10).map(|number| {
        swell_codec::Root::from_bytes(number.to_le_bytes().repeat(8).try_into().unwrap())
    }));
    let disk = MemoryDisk::default();
    assert_eq!(open(&disk).deleted(), []);
    open(&disk).note_deleted(&roots[..5]);
    assert_eq!(open(&disk).deleted(), roots[..5]);
    open(&disk).note_deleted(&roots[5..]);
    assert!(open(&disk).deleted() == roots[10..]);
}
