//! A real directory that is moved, replaced or restored under an open store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{fs, io};

use swell_codec::Root;
use swell_lab::disk::MemoryDisk;
use swell_protocol::{IndexSet, SecretKey};
use swell_store::{Directory, Disk, Fault, File, Lock, OpenError, Options};

use crate::{Block, Store, chain, key, open};

struct Site {
    folder: tempfile::TempDir,
    store: Store,
    /// The first is in the backup, and the second is not.
    blocks: [Block; 2],
}

fn open_at(path: &Path, key: &SecretKey) -> Result<Store, OpenError> {
    Store::open(Arc::new(Directory::new(path)?), &chain(), key, Options::default())
}

fn save(store: &Store, block: &Block) -> Result<(), Fault> {
    store.save(&block.header, block.pieces(0..32))
}

fn sign(store: &Store, slot: u64, byte: u8) -> bool {
    let root = Root::from_bytes([byte; 32]);
    store.reserve(slot).and_then(|()| store.guard().record(slot, root)).is_ok()
}

/// Overwrites files in place, or first deletes them.
fn copy(from: &Path, to: &Path, unlinks: bool) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if unlinks {
            fs::remove_file(to.join(file.file_name())).ok();
        }
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

fn contents(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let files = fs::read_dir(path).unwrap().map(|file| file.unwrap().path());
    let mut files = Vec::from_iter(files.map(|path| (path.clone(), fs::read(path).unwrap())));
    files.sort();
    files
}

impl Site {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let store = open_at(&folder.path().join("data"), &key()).unwrap();
        let site = Self { folder, store, blocks: [1, 2].map(|slot| Block::new(slot, 3000)) };
        save(&site.store, &site.blocks[0]).unwrap();
        copy(&site.at("data"), &site.at("backup"), false);
        save(&site.store, &site.blocks[1]).unwrap();
        assert!(sign(&site.store, 2, 1));
        site
    }

    fn at(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn swap_in(&self, name: &str) {
        fs::rename(self.at("data"), self.at("old")).unwrap();
        fs::rename(self.at(name), self.at("data")).unwrap();
    }

    fn restart(self) -> Self {
        let (path, Self { folder, store, blocks }) = (self.at("data"), self);
        drop(store);
        Self { folder, store: open_at(&path, &key()).unwrap(), blocks }
    }

    fn counts(&self) -> [u32; 2] {
        self.blocks.each_ref().map(|block| self.store.indexes(block.root()).len())
    }
}

const RESTORES: [fn(&Site); 4] = [
    |site| site.swap_in("backup"),
    |site| {
        fs::remove_dir_all(site.at("data")).unwrap();
        std::os::unix::fs::symlink(site.at("backup"), site.at("data")).unwrap();
    },
    |site| copy(&site.at("backup"), &site.at("data"), true),
    |site| copy(&site.at("backup"), &site.at("data"), false),
];

#[test]
fn after_a_restore_only_what_is_at_the_path_is_claimed_and_it_is_locked_and_guarded() {
    for restore in RESTORES {
        let site = Site::new();
        assert!(!site.store.check());
        restore(&site);
        assert!(site.store.check() && !site.store.check());
        assert_eq!((site.counts(), site.store.health()), ([32, 0], Ok(())));
        let mut lost = site.store.heard().lost.clone();
        lost.retain(|(_, chunks)| !chunks.is_empty());
        assert_eq!(lost, [(site.blocks[1].root(), IndexSet::from(0..32))]);
        assert!(matches!(open_at(&site.at("data"), &key()), Err(OpenError::InUse)));
        save(&site.store, &site.blocks[1]).unwrap();
        let site = site.restart();
        assert_eq!(site.counts(), [32, 32]);
        assert!(!sign(&site.store, 2, 9));
    }
}

#[test]
fn a_save_or_a_supply_notices_a_restore_by_itself() {
    for restore in RESTORES {
        let site = Site::new();
        restore(&site);
        save(&site.store, &Block::new(3, 3000)).unwrap();
        assert!(
            site.store.held(site.blocks[1].root()).chunks.is_empty(),
            "the loss is not reported"
        );
        assert_eq!(site.counts()[1], 0);

        let site = Site::new();
        restore(&site);
        site.store.supply(2, &site.blocks[1].encoded).unwrap();
        assert_eq!(site.restart().counts(), [32, 32]);
    }
}

/// A store whose heights have 100 rounds. It has signed round 20 of the first, and then lost its guard.
fn with_rounds_and_a_lost_guard(path: &Path) -> Store {
    assert!(sign(&with_rounds(path), 20, 1));
    fs::remove_file(path.join("guard")).unwrap();
    with_rounds(path)
}

fn with_rounds(path: &Path) -> Store {
    let options = Options { rounds: 100, doubted_slots: 800, ..Options::default() };
    Store::open(Arc::new(Directory::new(path).unwrap()), &chain(), &key(), options).unwrap()
}

#[test]
fn a_directory_that_replaces_a_draining_one_gets_the_mark() {
    for restore in RESTORES {
        let site = Site::new();
        site.store.perform(swell_protocol::custody::DiskJob::Draining(true));
        restore(&site);
        site.store.inspect();
        assert_eq!(site.restart().store.heard().draining, Some(Ok(true)));
    }
}

#[test]
fn a_guard_that_is_lost_again_under_the_store_leaves_the_free_rounds_free() {
    let losses: [fn(&Path); 3] = [
        |path| fs::remove_file(path.join("guard")).unwrap(),
        |path| fs::remove_dir_all(path).unwrap(),
        |path| {
            fs::copy(path.join("guard"), path.join("copy")).unwrap();
            fs::rename(path.join("copy"), path.join("guard")).unwrap();
        },
    ];
    for (lose, has_had_turn) in losses.iter().flat_map(|it| [(it, false), (it, true)]) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("data");
        let store = with_rounds_and_a_lost_guard(&path);
        assert!(!(has_had_turn && sign(&store, 0, 2)));
        lose(&path);
        assert!(!sign(&store, 0, 2));
        drop(store);
        let store = with_rounds(&path);
        assert_eq!([20, 21, 100].map(|slot| sign(&store, slot, 2)), [false, true, false]);
    }
}

#[test]
fn what_a_directory_that_turns_up_has_signed_is_refused_even_by_a_guard_in_doubt() {
    for (has_had_turn, has_rounds) in [(false, false), (false, true), (true, false), (true, true)] {
        let folder = tempfile::tempdir().unwrap();
        let [path, late] = ["data", "late"].map(|name| folder.path().join(name));
        let other = with_rounds(&late);
        assert!((30..90).chain([5000]).all(|slot| sign(&other, slot, 1)));
        drop(other);
        if !has_rounds {
            fs::remove_file(late.join("rounds")).unwrap();
        }
        let store = with_rounds_and_a_lost_guard(&path);
        assert!(!(has_had_turn && sign(&store, 0, 2)));
        fs::remove_dir_all(&path).unwrap();
        fs::rename(late, &path).unwrap();
        assert!((0..90).chain([5000]).all(|slot| !sign(&store, slot, 2)));
    }
}

#[test]
#[should_panic(expected = "the height never passes")]
fn known_issue_c26_a_lost_guard_leaves_a_round_of_a_height_that_has_only_eight() {
    let disk = MemoryDisk::default();
    let options = Options { rounds: 8, doubted_slots: 64, ..Options::default() };
    let open = || Store::open(Arc::new(disk.clone()), &chain(), &key(), options).unwrap();
    assert!(sign(&open(), 1, 1));
    disk.remove("guard").unwrap();
    let store = open();
    assert!((8..16).any(|slot| sign(&store, slot, 1)), "the height never passes");
}

#[test]
fn a_supply_into_a_deleted_directory_writes_the_whole_block() {
    let site = Site::new();
    fs::remove_dir_all(site.at("data")).unwrap();
    site.store.supply(2, &site.blocks[1].encoded).unwrap();
    assert_eq!(site.restart().counts(), [0, 32]);
}

#[test]
fn a_directory_that_turns_up_is_read_and_none_of_it_is_overwritten() {
    let (site, folder) = (Site::new().restart(), tempfile::tempdir().unwrap());
    let (late, path) = (site.at("data"), folder.path().join("data"));
    drop(site.store);
    let store = open_at(&path, &key()).unwrap();
    fs::remove_dir_all(&path).unwrap();
    fs::rename(late, &path).unwrap();
    let later = Block::new(3, 3000);
    save(&store, &later).or_else(|_| save(&store, &later)).unwrap();
    assert!(site.blocks.iter().all(|block| store.indexes(block.root()).len() == 32));
    assert!(!sign(&store, 2, 9));
    drop(store);
    assert_eq!(open_at(&path, &key()).unwrap().heard().ledger.len(), 3);
}

#[test]
fn so_is_a_backup_that_is_copied_over_a_younger_directory() {
    let (site, young) = (Site::new(), Block::new(3, 3000));
    let store = open_at(&site.at("young"), &key()).unwrap();
    save(&store, &young).unwrap();
    copy(&site.at("data"), &site.at("young"), false);
    assert!(store.check() && store.indexes(young.root()).is_empty());
    save(&store, &young).unwrap();
    drop(store);
    assert_eq!(open_at(&site.at("young"), &key()).unwrap().heard().ledger.len(), 3);
}

#[test]
fn another_keys_directory_that_takes_its_place_is_left_alone() {
    for has_identity in [true, false] {
        let site = Site::new();
        let other = open_at(&site.at("other"), &SecretKey::from_bytes([2; 32])).unwrap();
        save(&other, &site.blocks[0]).unwrap();
        drop(other);
        if !has_identity {
            fs::remove_file(site.at("other/identity")).unwrap();
        }
        site.swap_in("other");
        let before = contents(&site.at("data"));
        site.store.inspect();
        site.store.retry();
        site.store.prune(1000);
        assert!(save(&site.store, &site.blocks[1]).is_err() && !sign(&site.store, 5, 1));
        assert!(site.store.epochs().keep(7, b"a set", 0).is_err());
        assert!(site.counts() == [0, 0] && contents(&site.at("data")) == before);
    }
}

/// A disk whose open files die each time that it is attached again.
#[derive(Clone, Debug, Default)]
struct Remounted(MemoryDisk, Arc<AtomicU32>);

#[derive(Debug)]
struct Mortal(Box<dyn File>, u32, Arc<AtomicU32>);

impl Remounted {
    fn wrap(&self, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(Mortal(file, self.1.load(Ordering::SeqCst), self.1.clone()))
    }
}

impl Disk for Remounted {
    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.0.open(name)?))
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(self.wrap(self.0.create(name)?))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Mortal {
    fn file(&self) -> io::Result<&dyn File> {
        let is_alive = self.1 == self.2.load(Ordering::SeqCst);
        is_alive.then_some(&*self.0).ok_or_else(|| io::Error::other("input/output error"))
    }
}

impl File for Mortal {
    fn bytes(&self) -> io::Result<u64> {
        self.file()?.bytes()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file()?.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file()?.write_at(offset, bytes)
    }
    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.file()?.truncate(bytes)
    }
    fn sync(&self) -> io::Result<()> {
        self.file()?.sync()
    }
}

#[test]
fn a_file_whose_descriptor_has_died_is_opened_again() {
    let (disk, block) = (Remounted::default(), Block::new(1, 3000));
    let store = open(&disk);
    save(&store, &block).unwrap();
    disk.1.fetch_add(1, Ordering::SeqCst);
    assert!(store.chunk(block.root(), 0).is_err() && !sign(&store, 2, 1));
    store.retry();
    assert!(store.chunk(block.root(), 0).unwrap().is_some() && sign(&store, 2, 1));
    assert_eq!(store.health(), Ok(()));
}
