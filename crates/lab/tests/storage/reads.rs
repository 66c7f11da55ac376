//! Whole blocks, reads that fail, and what one block may cost the others.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use swell_lab::disk::MemoryDisk;
use swell_protocol::{IndexSet, ToSave};
use swell_store::{Disk, Fault, File, Lock, Options};

use crate::{Block, Store, chain, files, key, open};

/// Linux's numbers for an input/output error, and for a process with too many open files.
const EIO: i32 = 5;
const EMFILE: i32 = 24;

/// A disk that counts what is read, and can have a bad spot or no descriptors to give.
#[derive(Clone, Debug, Default)]
struct Watched<T>(T, Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    read_bytes: usize,
    bad_bytes: Range<u64>,
    is_out_of_descriptors: bool,
}

impl<T> Watched<T> {
    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.1.lock().unwrap()
    }

    fn descriptor(&self) -> io::Result<()> {
        match self.state().is_out_of_descriptors {
            true => Err(io::Error::from_raw_os_error(EMFILE)),
            false => Ok(()),
        }
    }
}

impl Disk for Watched<MemoryDisk> {
    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.descriptor().and_then(|()| self.0.list())
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.descriptor()?;
        Ok(Box::new(Watched(self.0.open(name)?, self.1.clone())))
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.descriptor()?;
        Ok(Box::new(Watched(self.0.create(name)?, self.1.clone())))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.descriptor()
    }
}

impl File for Watched<Box<dyn File>> {
    fn bytes(&self) -> io::Result<u64> {
        self.0.bytes()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state();
        state.read_bytes += buffer.len();
        if offset < state.bad_bytes.end && state.bad_bytes.start < offset + buffer.len() as u64 {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        self.0.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }
    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.0.truncate(bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn originals(block: &Block) -> IndexSet {
    (0..block.header.commitment.layout().k()).into()
}

fn whole(block: &Block) -> ToSave {
    ToSave::FromBlock(block.encoded.clone(), originals(block))
}

#[test]
fn a_save_from_a_long_block_writes_what_a_save_of_its_chunks_writes() {
    for len in [65_537, 90_112, 1_000_001] {
        let block = Block::new(1, len);
        let n = block.header.commitment.layout().n();
        let kept: IndexSet = (0..n).filter(|&i| i < n / 2 + 3 || i % 7 < 2 || i == n - 1).collect();
        let written = |chunks: ToSave| {
            let disk = MemoryDisk::default();
            let options = Options { run: 1, ..Options::default() };
            let store = Store::open(Arc::new(disk.clone()), &chain(), &key(), options);
            store.unwrap().save(&block.header, chunks).unwrap();
            assert_eq!(block.load(&open(&disk)), block.pieces(kept.iter()));
            let file = disk.open(&files(&disk, ".custody")[0]).unwrap();
            let mut bytes = vec![0; file.bytes().unwrap() as usize];
            file.read_at(0, &mut bytes).unwrap();
            bytes
        };
        let from_block = written(ToSave::FromBlock(block.encoded.clone(), kept.clone()));
        assert!(from_block == written(block.pieces(kept.iter()).into()), "{len} bytes");
    }
}

#[test]
fn a_load_reads_only_the_chunks_that_it_names() {
    let (disk, block) = (Watched::<MemoryDisk>::default(), Block::new(1, 2_000_000));
    let store = open(&disk);
    store.save(&block.header, whole(&block)).unwrap();
    assert_eq!(store.usage().whole_blocks, 1);
    disk.state().read_bytes = 0;
    let wanted = IndexSet::from_iter([3, 4, 5, 700, 1_400, 2_000]);
    assert_eq!(store.load(block.root(), &wanted).unwrap(), block.pieces([3, 4, 5, 700, 1_400]));
    assert!(disk.state().read_bytes < 12_000, "five chunks and three proofs");
}

#[test]
fn a_read_that_fails_is_an_error_until_the_chunk_has_been_saved_again() {
    let (disk, block) = (Watched::<MemoryDisk>::default(), Block::new(1, 100_000));
    let store = open(&disk);
    store.save(&block.header, whole(&block)).unwrap();
    disk.state().bad_bytes = 50_000..50_001;
    assert!(store.load(block.root(), &originals(&block)).is_err());
    let [(_, bad)] = &store.heard().lost.clone()[..] else {
        panic!("one block should be restored")
    };
    let [index] = bad.iter().collect::<Vec<_>>()[..] else { panic!("one byte is in one chunk") };

    let restarted = |store| {
        drop(store);
        open(&disk)
    };
    let store = restarted(store);
    assert_eq!(store.held(block.root()).chunks, originals(&block).difference(bad));
    assert!(store.chunk(block.root(), index).is_err());
    assert!(store.chunk(block.root(), index + 1).unwrap().is_some());
    // It may have been torn, or acknowledged.
    assert_eq!(store.indexes(block.root()), originals(&block).difference(bad));
    assert!(store.may_have_more(block.root()));
    assert_eq!((store.usage().failed_reads, store.usage().damaged_chunks), (1, 0));

    store.save(&block.header, block.pieces([index])).unwrap();
    assert!(!store.may_have_more(block.root()));
    assert_eq!(block.load(&store), block.pieces(originals(&block).iter()));
}

#[test]
fn a_disk_that_reads_again_has_lost_nothing() {
    let (disk, block) = (Watched::<MemoryDisk>::default(), Block::new(1, 100_000));
    let store = open(&disk);
    store.save(&block.header, whole(&block)).unwrap();
    disk.state().bad_bytes = 0..u64::MAX;
    assert!(store.load(block.root(), &originals(&block)).is_err());
    assert!(store.chunk(block.root(), 0).is_err());
    disk.state().bad_bytes = 0..0;
    assert_eq!(block.load(&store), block.pieces(originals(&block).iter()));
    assert!(store.heard().lost.iter().all(|(_, chunks)| chunks.is_empty()));
}

#[test]
fn custody_goes_on_when_the_process_has_no_descriptors() {
    let disk = Watched::<MemoryDisk>::default();
    let blocks = [1, 20, 40, 60].map(|slot| Block::new(slot, 3_000));
    open(&disk).save(&blocks[0].header, whole(&blocks[0])).unwrap();
    let store = open(&disk);
    store.save(&blocks[1].header, whole(&blocks[1])).unwrap();
    disk.state().is_out_of_descriptors = true;
    store.inspect();
    blocks[2..].iter().for_each(|block| store.save(&block.header, whole(block)).unwrap());
    assert!(blocks.iter().all(|block| block.load(&store) == block.pieces(0..32)));
    assert_eq!(store.health(), Ok(()));
}

#[test]
fn what_needs_a_descriptor_and_gets_none_says_so() {
    let disk = Watched::<MemoryDisk>::default();
    // Each life makes a segment, and these are more than are kept open.
    let blocks: Vec<_> = (0..72).map(|slot| Block::new(slot, 3_000)).collect();
    blocks.iter().for_each(|block| open(&disk).save(&block.header, whole(block)).unwrap());
    let store = open(&disk);
    disk.state().is_out_of_descriptors = true;
    assert!(store.chunk(blocks[0].root(), 0).is_err());
    assert!(store.load(blocks[0].root(), &originals(&blocks[0])).is_err());
    // A save needs one only if no segment is open.
    let empty = Watched::<MemoryDisk>::default();
    let new = open(&empty);
    empty.state().is_out_of_descriptors = true;
    assert_eq!(new.save(&blocks[0].header, whole(&blocks[0])), Err(Fault::NoDescriptors));
    assert_eq!(store.save(&blocks[1].header, whole(&blocks[1])), Ok(()));
    assert_eq!(store.heard().lost, []);
    disk.state().is_out_of_descriptors = false;
    assert!(store.chunk(blocks[0].root(), 0).unwrap().is_some());
}

#[test]
fn a_block_that_is_supplied_after_each_start_is_young_again_and_takes_little_more_room() {
    let (disk, block) = (MemoryDisk::default(), Block::new(0, 500_000));
    let is_young = || open(&disk).held(block.root()).ages_s().contains(&0);
    open(&disk).save(&block.header, whole(&block)).unwrap();
    let mut bytes = Vec::new();
    for _ in 0..50 {
        let store = open(&disk);
        store.pass(1);
        drop(store);
        assert!(!is_young());
        let store = open(&disk);
        store.supply(0, &block.encoded).unwrap();
        bytes.push(store.usage().custody_bytes);
        drop(store);
        assert!(is_young());
    }
    assert!(bytes[49] - bytes[14] < 35 * 20_000, "{bytes:?}");
    let store = open(&disk);
    assert!(store.held(block.root()).has_header(&block.header));
    assert_eq!(block.load(&store), block.pieces(originals(&block).iter()));
    let k = block.header.commitment.layout().k();
    assert_eq!(store.save(&block.header, block.pieces(k..k + 8)), Ok(()), "its lane has no room");
}

#[test]
fn a_supply_does_not_rely_on_chunks_that_have_rotted() {
    let (disk, block) = (MemoryDisk::default(), Block::new(0, 500_000));
    let k = block.header.commitment.layout().k();
    let store = open(&disk);
    store.save(&block.header, whole(&block)).unwrap();
    swell_lab::disk::flip_bit(&disk, &files(&disk, ".custody")[0], 8 * 250_000).unwrap();
    store.supply(0, &block.encoded).unwrap();
    drop(store);
    let loaded = open(&disk).load(block.root(), &originals(&block)).unwrap();
    assert!(loaded == block.pieces(0..k), "a chunk was damaged before it was acknowledged");
}

#[test]
fn a_renewal_that_succeeds_outlasts_a_power_cut_whatever_could_be_read() {
    use swell_lab::disk::{FaultyDisk, Unsynced, snapshot};

    let (full, block) = (MemoryDisk::default(), Block::new(0, 50_000));
    let k = block.header.commitment.layout().k();
    let store = open(&full);
    store.save(&block.header, block.pieces(0..k / 2)).unwrap();
    store.save(&block.header, block.pieces(k..2 * k)).unwrap();
    drop(store);
    let mut successes = 0;
    for (changes, seed) in (0..20).flat_map(|changes| (0..4).map(move |seed| (changes, seed))) {
        let medium = Watched(snapshot(&full).unwrap(), Arc::default());
        let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed));
        let store = open(&disk);
        medium.state().bad_bytes = 0..seed % 2 * 10_000;
        disk.cut_power_after(changes);
        let is_kept = store.supply(0, &block.encoded).is_ok();
        drop((store, disk));
        medium.state().bad_bytes = 0..0;
        if is_kept {
            successes += 1;
            let loaded = open(&medium).load(block.root(), &originals(&block)).unwrap();
            assert!(loaded == block.pieces(0..k), "{changes} changes, seed {seed}");
        }
    }
    assert!((1..80).contains(&successes));
}
