//! A failure at every single call that a start, a signature, a save and a prune make to the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};

use swell_codec::Root;
use swell_lab::disk::{self, FaultyDisk, MemoryDisk, Unsynced};
use swell_lab::plan::DiskFault;
use swell_protocol::custody::DiskJob;
use swell_protocol::{ClaimKey, IndexSet, LinkRates, SecretKey, Slot};
use swell_store::{Disk, File, Lock, OpenError, Options};

use crate::{Block, Store, chain, files, key, open};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    /// Also listing, opening, and asking for a length.
    Read,
    /// Also making, cutting and deleting.
    Write,
    Sync,
    /// Whatever needs a new descriptor.
    Open,
    Lock,
}

const ANY: &[Call] = &[Call::Read, Call::Write, Call::Sync];

/// Which calls fail.
#[derive(Debug, Default)]
struct Script {
    kinds: &'static [Call],
    /// Only those for files whose names end so.
    suffix: &'static str,
    /// Their numbers.
    failing: Range<usize>,
    count: usize,
    /// A page that can be neither read nor partly written, until it is written whole.
    bad_page: Option<(&'static str, u64)>,
    /// The error's number, unless it is a plain failure.
    errno: Option<i32>,
    interlude: Option<Interlude>,
}

/// What other threads do while a call waits for the disk.
struct Interlude(Box<dyn FnOnce() + Send>);

impl std::fmt::Debug for Interlude {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an interlude")
    }
}

/// A page cache over a disk that follows a script. A write that fails is half done.
#[derive(Clone, Debug)]
pub struct Failing(FaultyDisk, Arc<Mutex<Script>>);

#[derive(Debug)]
struct Handle(Box<dyn File>, String, Failing);

impl Failing {
    /// A boot of the machine. What is not synced goes with it.
    pub fn over(below: &MemoryDisk) -> Self {
        Self(FaultyDisk::new(Arc::new(below.clone()), Unsynced::Lost), Arc::default())
    }

    pub fn fail(&self, kinds: &'static [Call], suffix: &'static str, failing: Range<usize>) {
        *self.1.lock().unwrap() = Script { kinds, suffix, failing, ..Script::default() };
    }

    pub fn fail_with(&self, errno: i32) {
        self.1.lock().unwrap().errno = Some(errno);
    }

    pub fn before_next_call(&self, work: impl FnOnce() + Send + 'static) {
        self.1.lock().unwrap().interlude = Some(Interlude(Box::new(work)));
    }

    /// Ends the failures, and says whether there were any.
    pub fn recover(&self) -> bool {
        let script = std::mem::take(&mut *self.1.lock().unwrap());
        script.count > script.failing.start
    }

    fn call(&self, kind: Call, name: &str) -> io::Result<()> {
        let interlude = self.1.lock().unwrap().interlude.take();
        interlude.into_iter().for_each(|it| it.0());
        let mut script = self.1.lock().unwrap();
        let counts = script.kinds.contains(&kind) && name.ends_with(script.suffix);
        let fails = counts && script.failing.contains(&script.count);
        script.count += usize::from(counts);
        let error = script.errno.map(io::Error::from_raw_os_error);
        if fails {
            Err(error.unwrap_or_else(|| io::Error::other("input/output error")))
        } else {
            Ok(())
        }
    }

    fn handle(&self, name: &str, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(Handle(file, name.into(), self.clone()))
    }
}

impl Disk for Failing {
    fn lock(&self) -> io::Result<Lock> {
        self.call(Call::Lock, "").and_then(|()| self.0.lock())
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.call(Call::Read, "").and_then(|()| self.0.list())
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.call(Call::Open, name)?;
        self.call(Call::Read, name)?;
        Ok(self.handle(name, self.0.open(name)?))
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.call(Call::Open, name)?;
        self.call(Call::Write, name)?;
        Ok(self.handle(name, self.0.create(name)?))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.call(Call::Write, name).and_then(|()| self.0.remove(name))
    }
    fn sync_names(&self) -> io::Result<()> {
        self.call(Call::Sync, "").and_then(|()| self.0.sync_names())
    }
}

impl Handle {
    fn touch(&self, offset: u64, bytes: usize, is_write: bool) -> io::Result<()> {
        let (bad_page, end) = (&mut self.2.1.lock().unwrap().bad_page, offset + bytes as u64);
        match *bad_page {
            Some((name, at)) if name != self.1 || end <= at || at + 4096 <= offset => {}
            Some((_, at)) if is_write && offset <= at && at + 4096 <= end => *bad_page = None,
            Some(_) => return Err(io::Error::other("a bad sector")),
            None => {}
        }
        Ok(())
    }
}

impl File for Handle {
    fn bytes(&self) -> io::Result<u64> {
        self.2.call(Call::Read, &self.1).and_then(|()| self.0.bytes())
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.touch(offset, buffer.len(), false)?;
        self.2.call(Call::Read, &self.1).and_then(|()| self.0.read_at(offset, buffer))
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.touch(offset, bytes.len(), true)?;
        let outcome = self.2.call(Call::Write, &self.1);
        self.0.write_at(offset, &bytes[..bytes.len() / if outcome.is_ok() { 1 } else { 2 }])?;
        outcome
    }
    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.2.call(Call::Write, &self.1).and_then(|()| self.0.truncate(bytes))
    }
    fn sync(&self) -> io::Result<()> {
        let fails = self.2.call(Call::Sync, &self.1).is_err();
        self.2.0.set_fault(fails.then_some(DiskFault::FailedSync));
        let outcome = self.0.sync();
        self.2.0.set_fault(None);
        outcome
    }
    fn forget_cache(&self) {
        self.0.forget_cache();
    }
}

static PINNED: LazyLock<Block> = LazyLock::new(|| Block::new(0, 0));
const OTHER: Root = Root::from_bytes([9; 32]);

fn signs(store: &Store, slot: Slot, root: Root) -> bool {
    store.reserve(slot).and_then(|()| store.guard().record(slot, root)).is_ok()
}

/// What the node has told the world.
#[derive(Clone, Default)]
struct Promises {
    /// A block's place in the workload, and a chunk's index.
    chunks: BTreeSet<(usize, u32)>,
    signed: BTreeSet<Slot>,
    sets: BTreeSet<Slot>,
    is_pinned: bool,
    told: BTreeSet<Slot>,
    pruned_before: Slot,
    /// The seconds that the store has been told of, and for each slot those up to its last save.
    seconds: u64,
    saved_at: BTreeMap<Slot, u64>,
}

impl Promises {
    /// A receipt or a listing may cover whatever the store claims.
    fn take_claims(&mut self, store: &Store, blocks: &[Block]) {
        for (at, block) in blocks.iter().enumerate() {
            self.chunks.extend(store.indexes(block.root()).iter().map(|index| (at, index)));
        }
    }

    fn owed<'a>(&self, blocks: &'a [Block]) -> impl Iterator<Item = (&'a Block, u32)> {
        let chunks = self.chunks.iter().map(move |&(at, index)| (&blocks[at], index));
        chunks.filter(|(block, _)| block.header.slot >= self.pruned_before)
    }

    fn work(&mut self, store: &Store, blocks: &[Block], places: Range<usize>) {
        self.take_claims(store, blocks);
        for block in &blocks[places] {
            let slot = block.header.slot;
            self.signed.extend(signs(store, slot, block.root()).then_some(slot));
            store.guard().mend().ok();
            store.witness(vec![[block.header; 2]]);
            // Its claim is renewed, so its chunks are copied out of the first segment.
            self.is_pinned |=
                store.supply(slot, &PINNED.encoded).is_ok() && slot + 45 >= blocks[4].header.slot;
            for indexes in [0..5, 40..43] {
                if store.save(&block.header, block.pieces(indexes)).is_ok() {
                    self.saved_at.insert(slot, self.seconds);
                }
                self.take_claims(store, blocks);
                self.seconds += 1;
                store.pass(1);
            }
            // Every set is given twice, as a chain does after an error, and so is the first.
            for slot in [slot, slot, blocks[0].header.slot] {
                let kept = store.epochs().keep(slot, &[slot as u8; 100], 0);
                self.sets.extend(kept.is_ok().then_some(slot));
            }
            // A gap is marked, and a set is deleted when it has expired.
            let marks = swell_store::Marks {
                deleted: Some([1, 2]),
                given: [2].into(),
                taken: [(3, 7)].into(),
                withdrawn: [(3, 8)].into(),
                are_merged: true,
            };
            store.epochs().mark(&marks).ok();
            store.epochs().keep(0, b"expired", 1).ok();
            store.epochs().keep(3, b"the next", 1).ok();
            store.remember(LinkRates { up: 1e6, down: 1e6 });
            // The slot jumps, and goes back.
            for slot in [slot + 1000, slot] {
                store.note_told(slot);
                store.write();
                self.told.insert(slot);
            }
            self.pruned_before = slot.saturating_sub(45);
            store.prune(self.pruned_before);
            store.pass(0);
            store.inspect();
        }
    }

    /// What must hold while the disk fails.
    fn assert_nothing_is_denied(&self, store: &Store, blocks: &[Block]) {
        for (block, index) in self.owed(blocks) {
            let chunk = store.chunk(block.root(), index);
            assert!(!matches!(chunk, Ok(None)), "a chunk of {:?} is called missing", block.id());
            let root = block.root();
            assert!(
                store.may_have_more(root) || store.indexes(root).contains(index),
                "a list is short"
            );
        }
        assert!(!self.is_pinned || !matches!(store.chunk(PINNED.root(), 0), Ok(None)));
        for block in blocks {
            let most = self.seconds - self.saved_at.get(&block.header.slot).unwrap_or(&0);
            let ages = store.held(block.root()).ages_s();
            assert!(ages.iter().all(|&age| age <= most), "{:?} has aged too fast", block.id());
        }
        assert!(store.told().is_none_or(|it| self.told.contains(&it)), "it was told no such slot");
        assert!(!self.signed.iter().any(|&slot| signs(store, slot, OTHER)), "it signs twice");
    }

    /// What must hold once it works.
    fn assert_kept(&self, store: &Store, blocks: &[Block]) {
        self.assert_nothing_is_denied(store, blocks);
        for (block, index) in self.owed(blocks) {
            let held = store.held(block.root());
            assert!(
                held.has_header(&block.header) && held.chunks.contains(index),
                "{:?}",
                block.id()
            );
            assert_eq!(store.chunk(block.root(), index).unwrap(), Some(block.encoded.chunk(index)));
        }
        let sets = store.epochs().after(0).unwrap();
        for &slot in &self.sets {
            let intact = (slot, swell_store::Kept::Intact(vec![slot as u8; 100]));
            assert!(sets.contains(&intact), "the set of slot {slot} is lost");
        }
    }
}

#[test]
fn the_told_slots_mend_their_bad_sector() {
    let disk = Failing::over(&MemoryDisk::default());
    for (slot, bad_page) in [(1, Some(("slots", 0))), (2, None)] {
        let store = open(&disk);
        store.note_told(slot);
        store.write();
        drop(store);
        assert_eq!(open(&disk).told(), Some(slot));
        disk.1.lock().unwrap().bad_page = bad_page;
    }
}

/// Slots far enough apart to start new segments, and to prune old ones.
fn blocks() -> Vec<Block> {
    [1, 30, 31, 50, 70].map(|slot| Block::new(slot, 3_000)).into()
}

/// Says which case a panic was in.
struct Case(String);

impl Drop for Case {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("with {}", self.0);
        }
    }
}

/// Fails each call in turn, alone or with those after it, in a life that follows `earlier` blocks.
/// Those may have left `damaged` pages, which a start or a signature mends.
fn fail_everywhere(kinds: &'static [Call], (earlier, damaged): (usize, &[(&str, u64)])) {
    let blocks = blocks();
    let (pristine, mut before) = (MemoryDisk::default(), Promises::default());
    if earlier > 0 {
        before.work(&open(&pristine), &blocks, 0..earlier);
    }
    for &(name, page) in damaged {
        pristine.open(name).unwrap().write_at(4096 * page, &[0xff; 100]).unwrap();
    }
    for first in 0.. {
        let mut has_failed = false;
        for (count, restarts) in [(1, false), (3, true), (1 << 30, false), (1 << 30, true)] {
            let _case = Case(format!("{count} of {kinds:?} from call {first}, {restarts}"));
            let (below, mut promises) = (disk::snapshot(&pristine).unwrap(), before.clone());
            let disk = Failing::over(&below);
            disk.fail(kinds, "", first..first + count);
            let mut store = open(&disk);
            promises.work(&store, &blocks, earlier..earlier + 2);
            promises.assert_nothing_is_denied(&store, &blocks);
            has_failed |= disk.recover();
            if restarts {
                drop(store);
                store = open(&disk);
            }
            store.retry();
            assert!(!store.has_unread());
            promises.take_claims(&store, &blocks);
            promises.assert_kept(&store, &blocks);
            assert!(signs(&store, 80, OTHER), "a passing failure has cost a turn");
            drop(store);
            promises.assert_kept(&open(&below), &blocks);
        }
        if !has_failed {
            return assert!(first > 15, "the workload made only {first} such calls");
        }
    }
}

const PASTS: [(usize, &[(&str, u64)]); 4] = [
    (0, &[]),
    (3, &[]),
    (3, &[("identity", 0), ("guard", 0), ("000000000001.custody", 0)]),
    (3, &[("identity", 0), ("identity", 1), ("guard", 4), ("ages", 0)]),
];

#[test]
fn no_failed_read_breaks_a_promise() {
    PASTS.into_iter().for_each(|earlier| fail_everywhere(&[Call::Read], earlier));
}

#[test]
fn no_failed_write_breaks_a_promise() {
    PASTS.into_iter().for_each(|earlier| fail_everywhere(&[Call::Write], earlier));
}

#[test]
fn no_failed_sync_breaks_a_promise() {
    PASTS.into_iter().for_each(|earlier| fail_everywhere(&[Call::Sync], earlier));
}

#[test]
fn no_disk_that_stops_altogether_breaks_a_promise() {
    PASTS.into_iter().for_each(|earlier| fail_everywhere(ANY, earlier));
}

/// A disk after three blocks, in two segments.
fn used() -> (MemoryDisk, Failing, Vec<Block>, Promises) {
    let (below, blocks, mut promises) = (MemoryDisk::default(), blocks(), Promises::default());
    promises.work(&open(&below), &blocks, 0..3);
    (below.clone(), Failing::over(&below), blocks, promises)
}

fn contents(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.bytes().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    files(disk, "").into_iter().map(read).collect()
}

#[test]
fn a_segment_that_cannot_be_opened_is_a_fault_and_is_kept_while_the_rest_goes_on() {
    let (below, disk, blocks, _) = used();
    disk.fail(&[Call::Read], "000000000000.custody", 0..usize::MAX);
    let store = open(&disk);
    assert!(store.health().unwrap_err().to_string().contains("000000000000.custody"));
    assert!(store.is_incomplete() && store.chunk(blocks[0].root(), 0).is_err());
    assert_eq!(blocks[1].load(&store), blocks[1].pieces((0..5).chain(40..43)));
    store.save(&blocks[3].header, blocks[3].pieces(0..8)).unwrap();
    store.retry();
    assert!(store.heard().is_unread && store.health().is_err());
    store.prune(1_000);
    assert_eq!(files(&disk, ".custody"), ["000000000000.custody"]);

    disk.recover();
    store.retry();
    // A block that is found late may still be owed, so it waits until it has been heard of.
    let key = ClaimKey::Published(1, key().public());
    store.perform(DiskJob::Delete(blocks[0].root(), vec![key]));
    store.queue(DiskJob::Delete(blocks[0].root(), vec![key]));
    assert!(store.held(blocks[0].root()).has_header(&blocks[0].header) && store.health().is_ok());
    store.write();
    assert!(store.chunk(blocks[0].root(), 0).unwrap().is_some() && !store.heard().is_unread);
    store.prune(1_000);
    disk.sync_names().unwrap();
    assert_eq!(files(&below, ".custody"), [""; 0]);
}

#[test]
fn a_bad_sector_anywhere_costs_only_what_it_held_and_no_turn() {
    for name in ["identity", "guard", "000000000001.custody"] {
        for at in (0..used().0.open(name).unwrap().bytes().unwrap()).step_by(4096) {
            let _case = Case(format!("a bad sector at {at} of {name}"));
            let (_, disk, blocks, promises) = used();
            disk.1.lock().unwrap().bad_page = Some((name, at));
            let store = open(&disk);
            promises.assert_nothing_is_denied(&store, &blocks);
            assert!((32..40).all(|slot| signs(&store, slot, OTHER)));
            assert!(!store.is_incomplete(), "either manifest is enough");
            store.save(&blocks[3].header, blocks[3].pieces(0..8)).unwrap();
        }
    }
}

#[test]
fn roots_that_were_unread_at_the_start_may_be_signed_again_once_they_are_read() {
    let (_, disk, blocks, _) = used();
    let (slot, root) = (blocks[2].header.slot, blocks[2].root());
    disk.1.lock().unwrap().bad_page = Some(("guard", 2 * 4096));
    let store = open(&disk);
    store.retry();
    assert!(!signs(&store, slot, root) && store.has_unread());
    disk.recover();
    store.retry();
    assert!(!signs(&store, slot, OTHER) && signs(&store, slot, root) && !store.has_unread());
}

#[test]
fn so_may_they_if_a_new_slot_was_signed_meanwhile() {
    let (_, disk, blocks, _) = used();
    disk.1.lock().unwrap().bad_page = Some(("guard", 2 * 4096));
    let store = open(&disk);
    assert!(signs(&store, 100, OTHER));
    disk.recover();
    store.retry();
    let (slot, root) = (blocks[2].header.slot, blocks[2].root());
    assert!(signs(&store, slot, root), "the unread roots were overwritten");
}

#[test]
fn a_lost_guard_signs_nothing_until_it_has_read_its_roots() {
    let (below, disk, _, _) = used();
    for nth in [0, 1, 3, 4] {
        below.open("guard").unwrap().write_at(4096 * nth, &[0; 4096]).unwrap();
    }
    disk.1.lock().unwrap().bad_page = Some(("guard", 2 * 4096));
    let store = open(&disk);
    assert!([5, 30].iter().all(|&slot| !signs(&store, slot, OTHER)));
    disk.recover();
    store.retry();
    assert_eq!([5, 30, 100].map(|slot| signs(&store, slot, OTHER)), [false, false, true]);
}

#[test]
fn an_unread_guard_signs_nothing_and_is_not_overwritten() {
    let (below, disk, _, _) = used();
    let before = contents(&below);
    disk.fail(&[Call::Read], "guard", 0..usize::MAX);
    let store = open(&disk);
    assert!([5, 30, 100].iter().all(|&slot| !signs(&store, slot, OTHER)));
    assert!(contents(&below) == before && store.health().is_err());
    disk.recover();
    assert_eq!([5, 30, 100].map(|slot| signs(&store, slot, OTHER)), [true, false, true]);
    assert_eq!(store.health(), Ok(()));
}

/// A disk on which the files whose names end so are another user's.
#[derive(Debug)]
struct Forbidding(MemoryDisk, &'static str);

impl Forbidding {
    fn allow(&self, name: &str) -> io::Result<&MemoryDisk> {
        if name.ends_with(self.1) {
            Err(io::ErrorKind::PermissionDenied.into())
        } else {
            Ok(&self.0)
        }
    }
}

impl Disk for Forbidding {
    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.allow(name)?.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.allow(name)?.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

#[test]
fn a_check_names_a_file_that_the_node_may_not_open() {
    let (below, ..) = used();
    let check =
        |end| swell_store::check(&Forbidding(below.clone(), end), &chain(), &key().public());
    for end in ["guard", ".custody"] {
        assert!(check(end).is_err_and(|error| error.to_string().contains(end)), "{end}");
    }
    assert!(check("notes.txt").is_ok());
}

#[test]
fn another_keys_directory_is_left_alone_while_its_identity_is_unread() {
    let (below, disk, blocks, _) = used();
    let (before, stranger) = (contents(&below), SecretKey::from_bytes([2; 32]));
    let open = || Store::open(Arc::new(disk.clone()), &chain(), &stranger, Options::default());
    disk.fail(&[Call::Read], "identity", 0..usize::MAX);
    assert!(matches!(open(), Err(OpenError::OtherSeal)), "the other files say whose it is");
    disk.fail(&[Call::Read], "", 1..usize::MAX);
    let store = open().unwrap();
    let checked = swell_store::check(&disk, &chain(), &stranger.public());
    assert!(matches!(checked, Err(OpenError::Io(_))));
    for _ in 0..2 {
        Promises::default().work(&store, &blocks, 3..5);
        store.prune(1_000);
        disk.recover();
        store.retry();
    }
    assert!(store.health().unwrap_err().to_string().contains(&key().public().to_string()));
    assert!(matches!(store.take_refusal(), Some(OpenError::OtherKey(_))));
    disk.sync_names().unwrap();
    assert!(contents(&below) == before);
}

#[test]
fn our_own_directory_is_known_by_its_seal_while_its_identity_is_unread() {
    let (_, disk, blocks, mut promises) = used();
    disk.fail(&[Call::Read], "identity", 0..usize::MAX);
    let store = open(&disk);
    promises.work(&store, &blocks, 3..4);
    assert!(promises.signed.contains(&50) && promises.chunks.contains(&(3, 0)));
    assert!(store.health().is_err());
}

#[test]
fn a_batch_whose_sync_fails_at_the_start_is_served_and_never_claimed() {
    let (below, block) = (MemoryDisk::default(), Block::new(1, 3_000));
    open(&below).save(&block.header, block.pieces(0..8)).unwrap();
    // A process that died between its write and its sync leaves this behind.
    let (name, written) = contents(&below).remove(0);
    below.open(&name).unwrap().truncate(0).unwrap();
    let disk = Failing::over(&below);
    disk.open(&name).unwrap().write_at(0, &written).unwrap();

    disk.fail(&[Call::Sync], ".custody", 0..1);
    let store = open(&disk);
    assert!(store.indexes(block.root()).is_empty() && store.health().is_err());
    let held = store.held(block.root());
    assert_eq!((held.chunks, held.unsynced), (IndexSet::EMPTY, (0..8).into()));
    assert_eq!(block.load(&store), block.pieces(0..8));
    // The next sync succeeds, with nothing to do.
    store.retry();
    assert!(store.indexes(block.root()).is_empty() && store.health().is_ok());
}

#[test]
fn chunks_that_are_read_at_last_are_reported_though_one_sector_stays_bad() {
    let (below, block) = (MemoryDisk::default(), Block::new(1, 2_000_000));
    let all = IndexSet::from(0..block.header.commitment.layout().k());
    let disk = Failing::over(&below);
    let store = open(&disk);
    store.save(&block.header, block.pieces(all.iter())).unwrap();
    disk.fail(&[Call::Read], "", 0..usize::MAX);
    assert!(store.load(block.root(), &all).is_err());
    assert_eq!(store.heard().lost, [(block.root(), all.clone())]);
    disk.recover();
    disk.1.lock().unwrap().bad_page = Some(("000000000000.custody", 409_600));
    store.retry();
    let lacking = all.difference(&store.held(block.root()).chunks);
    assert!((1..=5).contains(&lacking.len()) && store.health().is_err());
    store.save(&block.header, block.pieces(lacking.iter())).unwrap();
    assert_eq!(store.health(), Ok(()));
}

#[test]
fn a_set_whose_file_cannot_be_read_can_be_given_again() {
    let (_, disk, blocks, promises) = used();
    disk.fail(ANY, "30.epoch", 0..usize::MAX);
    let store = open(&disk);
    assert!(store.epochs().list().is_err());
    store.epochs().keep(30, &[30; 100], 0).unwrap();
    promises.assert_kept(&store, &blocks);
}

/// A disk with the sets of slots 20, 30 and 40, from which that of slot 10 was deleted.
fn with_a_deleted_set() -> MemoryDisk {
    let below = MemoryDisk::default();
    let store = open(&below);
    for slot in [10, 20, 30, 40] {
        store.epochs().keep(slot, b"a set", slot.min(20)).unwrap();
    }
    below
}

#[test]
fn a_late_refresh_brings_back_a_vanished_set_but_not_a_deleted_one() {
    let below = with_a_deleted_set();
    let store = open(&below);
    below.remove("30.epoch").unwrap();
    for slot in [10, 30] {
        store.epochs().refresh(slot, b"a set").unwrap();
    }
    assert_eq!(Vec::from_iter(store.epochs().first_slots().unwrap()), [20, 30, 40]);
}

/// Every set is there or marked, and the next deletion leaves one mark.
fn assert_deletions_are_marked(below: &MemoryDisk) {
    let store = open(below);
    let (sets, deleted) =
        (store.epochs().after(0).unwrap(), store.epochs().marks().unwrap().deleted);
    let [first, last] = deleted.expect("the mark is gone");
    assert!(first == 10 && last < 40, "{deleted:?}");
    for slot in [20, 30, 40] {
        assert!(slot <= last || sets.iter().any(|set| set.0 == slot), "{slot} left no mark");
    }
    store.epochs().keep(60, b"a set", 60).unwrap();
    assert_eq!(below.list().unwrap().iter().filter(|name| name.ends_with(".deleted")).count(), 1);
}

#[test]
fn no_failure_or_power_cut_deletes_a_set_without_a_mark() {
    for (first, count) in (0..20).flat_map(|first| [(first, 1), (first, 1 << 30)]) {
        let _case = Case(format!("{count} calls from call {first}"));
        let below = with_a_deleted_set();
        let disk = Failing::over(&below);
        let store = open(&disk);
        disk.fail(ANY, "", first..first + count);
        store.epochs().keep(50, b"a set", 40).ok();
        drop(store);
        assert_deletions_are_marked(&below);
    }
    for (changes, seed) in (0..14).flat_map(|changes| (0..20).map(move |seed| (changes, seed))) {
        let _case = Case(format!("a cut after {changes} changes, seed {seed}"));
        let below = with_a_deleted_set();
        let disk = FaultyDisk::new(Arc::new(below.clone()), Unsynced::Torn(seed));
        let store = open(&disk);
        disk.cut_power_after(changes);
        store.epochs().keep(50, b"a set", 40).ok();
        disk.cut_power_after(0);
        drop(store);
        assert_deletions_are_marked(&below);
    }
}

/// Ruins the roots, and the pages of the guard that `work` changes, as a power cut in it may.
fn tear_guard(below: &MemoryDisk, work: impl FnOnce()) {
    let page = |at| {
        let mut page = [0; 4096];
        below.open("guard").unwrap().read_at(at, &mut page).map(|()| page).unwrap()
    };
    let before = [0, 1, 2, 3, 4].map(|nth| (4096 * nth, page(4096 * nth)));
    work();
    for (at, _) in before.into_iter().filter(|&(at, was)| at == 8192 || page(at) != was) {
        below.open("guard").unwrap().write_at(at, &[0xff; 4096]).unwrap();
    }
}

/// The chain replays from far back, so doubting its next slots is no help.
fn signs_again(below: &MemoryDisk, slot: Slot) -> bool {
    let store = open(below);
    signs(&store, 20, OTHER);
    signs(&store, slot, OTHER)
}

#[test]
fn a_reservation_that_is_only_in_the_cache_does_not_put_the_last_real_one_at_risk() {
    for failed_syncs in [0..1, 0..2] {
        let (below, disk, blocks, _) = used();
        let store = open(&disk);
        assert!(signs(&store, 100, blocks[0].root()));
        disk.fail(&[Call::Sync], "guard", failed_syncs);
        store.reserve(101).unwrap_err();
        drop(store);
        let store = open(&disk);
        tear_guard(&below, move || store.reserve(102).unwrap());
        assert!(!signs_again(&below, 100));
    }
}

#[test]
fn failed_reads_do_not_have_the_last_reservation_overwritten_first() {
    for last in [100, 101] {
        let (below, disk, blocks, _) = used();
        let store = open(&disk);
        assert!((100..=last).all(|slot| signs(&store, slot, blocks[0].root())));
        disk.open("guard").unwrap().sync().unwrap();
        disk.fail(&[Call::Read], "guard", 0..usize::MAX);
        disk.0.cut_power_after(3);
        tear_guard(&below, move || _ = store.guard().mend());
        assert!(!signs_again(&below, last));
    }
}

#[test]
fn another_keys_directory_is_left_alone_though_its_identity_is_lost() {
    for is_deleted in [false, true] {
        let (below, _, blocks, promises) = used();
        below.open("identity").unwrap().write_at(0, &[0; 8192]).unwrap();
        if is_deleted {
            below.remove("identity").unwrap();
        }
        let (before, stranger) = (contents(&below), SecretKey::from_bytes([2; 32]));
        let store = Store::open(Arc::new(below.clone()), &chain(), &stranger, Options::default());
        assert!(store.is_err() && contents(&below) == before);
        promises.assert_kept(&open(&below), &blocks);
    }
}

#[test]
fn the_same_flip_in_every_page_does_not_make_our_directory_anothers() {
    for offset in 0..120 {
        let (below, ..) = used();
        for (name, mut bytes) in contents(&below) {
            bytes.iter_mut().skip(offset).step_by(4096).for_each(|byte| *byte ^= 1);
            below.open(&name).unwrap().write_at(0, &bytes).unwrap();
        }
        open(&below);
    }
}

#[test]
fn another_keys_directory_is_left_alone_whichever_files_are_lost_and_whichever_read_fails() {
    let stranger = SecretKey::from_bytes([2; 32]);
    for (lost, is_deleted) in [(1, false), (1, true), (2, false), (2, true)] {
        let (below, _, blocks, mut promises) = used();
        for name in &["identity", "guard"][..lost] {
            below.open(name).unwrap().write_at(0, &[0; 5 * 4096]).unwrap();
            if is_deleted {
                below.remove(name).unwrap();
            }
        }
        let before = contents(&below);
        for (first, count) in (0..100).flat_map(|first| [(first, 1), (first, 1 << 30)]) {
            let _case = Case(format!("{lost} lost, and {count} failed reads from {first}"));
            let disk = Failing::over(&below);
            disk.fail(&[Call::Read], "", first..first + count);
            let opened =
                Store::open(Arc::new(disk.clone()), &chain(), &stranger, Options::default());
            if let Ok(store) = opened {
                store.prune(1);
                disk.recover();
                store.retry();
                store.prune(1);
                assert!(store.take_refusal().is_some());
            }
            disk.sync_names().unwrap();
            assert!(contents(&below) == before, "the wrong key has changed the directory");
        }
        promises.signed.retain(|&slot| lost == 1 || slot == 31);
        promises.assert_kept(&open(&below), &blocks);
    }
}

#[test]
fn a_directory_with_custody_has_been_used_though_its_identity_and_guard_are_gone() {
    let (below, ..) = used();
    ["identity", "guard"].into_iter().for_each(|name| below.remove(name).unwrap());
    let store = open(&below);
    assert!(store.was_used() && !signs(&store, 31, OTHER) && signs(&store, 50, OTHER));
}

#[test]
fn an_unread_guard_is_not_forgotten_when_the_identity_is_deleted() {
    let (_, disk, ..) = used();
    disk.fail(&[Call::Read], "guard", 0..usize::MAX);
    let store = open(&disk);
    disk.recover();
    disk.remove("identity").unwrap();
    store.inspect();
    signs(&store, 2, OTHER);
    assert!(!signs(&store, 30, OTHER));
}

#[test]
fn a_batch_that_may_be_torn_is_not_claimed_until_it_has_been_read() {
    let (below, block) = (MemoryDisk::default(), Block::new(1, 100_000));
    open(&below).save(&block.header, block.pieces(0..30)).unwrap();
    let name = "000000000000.custody";
    below.open(name).unwrap().write_at(16_384, &[0; 4096]).unwrap();
    let disk = Failing::over(&below);
    disk.1.lock().unwrap().bad_page = Some((name, 16_384));
    let store = open(&disk);
    let claimed = store.indexes(block.root());
    assert!(store.may_have_more(block.root()));
    disk.recover();
    store.retry();
    assert_eq!(store.indexes(block.root()), claimed);
    assert!(!claimed.is_empty() && !store.may_have_more(block.root()));
}

#[test]
fn traces_that_are_unread_are_a_fault_and_a_write_of_them_that_fails_is_repeated() {
    let below = MemoryDisk::default();
    let (disk, blocks) = (Failing::over(&below), blocks());
    let [old, new] = [0, 1].map(|at| [blocks[at].header; 2]);
    let store = open(&disk);
    store.save(&blocks[0].header, blocks[0].pieces(0..8)).unwrap();
    disk.fail(&[Call::Write], "traces.0", 0..usize::MAX);
    store.witness(vec![old]);
    store.prune(1_000);
    assert_eq!(files(&disk, ".custody").len(), 1, "the only record of a header has gone");
    disk.recover();
    store.pass(1);
    assert_eq!(files(&disk, ".custody"), [""; 0]);
    drop(store);

    disk.fail(&[Call::Read], "traces.0", 0..usize::MAX);
    let store = open(&disk);
    assert!(store.heard().spans.is_empty());
    assert!(store.heard().has_unread_spans && store.health().is_err());
    store.witness(vec![new]);
    store.write();
    disk.recover();
    store.retry();
    assert!(store.heard().spans.contains(&old));
    assert!(!store.heard().has_unread_spans && store.health().is_ok());
    drop((store, disk));
    let found = open(&below).heard().spans.clone();
    assert!(found.contains(&old) && found.contains(&new));
}

#[test]
fn chunks_stay_while_the_file_with_their_latest_claim_is_unread() {
    let (disk, block) = (Failing::over(&MemoryDisk::default()), Block::new(1, 3_000));
    open(&disk).save(&block.header, block.pieces(0..32)).unwrap();
    open(&disk).supply(90, &block.encoded).unwrap();
    disk.fail(&[Call::Read], "1.custody", 0..usize::MAX);
    let store = open(&disk);
    store.prune(50);
    store.pass(1);
    assert!(store.chunk(block.root(), 0).is_err());
    disk.recover();
    store.retry();
    assert_eq!(
        (store.held(block.root()).chunks.len(), block.load(&store)),
        (32, block.pieces(0..32))
    );
}
