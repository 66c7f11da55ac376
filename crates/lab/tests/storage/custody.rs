//! Custody on a working disk, and on one that says that it is not.

use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;
use std::{io, thread};

use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_lab::plan::DiskFault;
use swell_protocol::custody::DiskJob;
use swell_protocol::{ChainId, Claim, ClaimKey, SecretKey};
use swell_store::{Directory, Disk, Fault, File, Lock, OpenError, Options};

use crate::{Block, Store, chain, files, key, open};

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
    assert_eq!(store.heard().ledger.len(), blocks.len());
    for block in &blocks {
        let held = store.held(block.root());
        assert!(held.has_header(&block.header) && held.chunks == kept(block).collect());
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
fn the_saves_that_wait_share_one_sync() {
    let gate = Arc::new(Barrier::new(2));
    let store = Arc::new(open(&Gated(MemoryDisk::default(), gate.clone())));
    for block in (0..50).map(|slot| Block::new(slot, 3_000)) {
        block.queue(&store, 0..8);
        store.queue(DiskJob::Delete(swell_codec::Root::from_bytes([9; 32]), Vec::new()));
    }
    let (writer, (done, finished)) = (store.clone(), mpsc::channel());
    thread::spawn(move || {
        writer.write();
        done.send(())
    });
    gate.wait();
    assert!(store.heard().saved.is_empty(), "it answers before the sync");
    gate.wait();
    finished.recv_timeout(Duration::from_secs(60)).expect("it syncs again");
    assert_eq!(store.heard().saved.values().flatten().count(), 50);
}

#[test]
fn a_claim_replaces_the_one_with_its_key_and_a_deletion_follows_the_saves_before_it() {
    let (disk, block) = (MemoryDisk::default(), Block::new(5, 5_000));
    let store = open(&disk);
    store.supply(1, &block.encoded).unwrap();
    store.save(&block.header, block.pieces([])).unwrap();
    store.supply(2, &block.encoded).unwrap();
    drop(store);
    let store = open(&disk);
    let claims = Vec::from_iter(store.held(block.root()).claims.into_values().map(|it| it.0));
    assert_eq!(claims, [Claim::Published { header: block.header }, crate::rig::pin(Some(2))]);

    let delete =
        || store.queue(DiskJob::Delete(block.root(), vec![claims[0].key(), ClaimKey::Pinned]));
    block.queue(&store, 0..40);
    delete();
    store.write();
    assert!(store.indexes(block.root()).is_empty());
    delete();
    block.queue(&store, 0..40);
    store.write();
    drop(store);
    assert_eq!(block.load(&open(&disk)), block.pieces(0..40));
}
