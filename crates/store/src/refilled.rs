//! The note that this very directory has had all of its custody, and in which slot it last had.
//!
//! Without it a node takes itself for emptied, which is always safe. So it holds only while the directory is as its last
//! process left it. It has its own inode and the time of that inode's last change, which nothing that copies or restores it
//! can keep, and the number of batches in each segment. A directory that has been moved since may be an earlier one.
//! Only a snapshot brings a note that holds, with that time's slot.

use std::io;
use std::sync::Mutex;

use swell_protocol::Slot;

use crate::disk::is_gone;
use crate::{Disk, Store, locked};

const NAME: &str = "refilled";
/// So many segments fit a frame. They are the newest.
const MAX_LISTED: usize = 8000;
/// The write that notes the file's time changes that, by no more than so many nanoseconds. Or else it is made again.
const MAX_DRIFT: u64 = 100_000_000;

#[derive(Default)]
pub(crate) struct Note {
    /// Its slot, unless there should be none.
    slot: Mutex<Option<Slot>>,
    /// What the file has, unless it is known to have gone. The lock is held across a write.
    written: Mutex<Option<Vec<u64>>>,
    /// When the directory was last moved, as far as that showed at the start.
    moved_at: Option<u64>,
}

impl Note {
    pub fn new(disk: &dyn Disk) -> Self {
        Self { moved_at: disk.moved_at().map(in_nanos), ..Self::default() }
    }
}

fn in_nanos((seconds, nanos): (i64, i64)) -> u64 {
    seconds.wrapping_mul(1_000_000_000).wrapping_add(nanos) as u64
}

impl Store {
    /// The slot of the note, if that was left here and nothing has gone since. Otherwise the note is deleted.
    pub fn resume_refilled(&self) -> Option<Slot> {
        let slot = self.read_refilled();
        self.set_refilled(slot);
        if !matches!(self.disk.stat(NAME), Ok(None)) {
            *locked(&self.note.written) = Some(Vec::new());
        }
        if slot.is_none() {
            self.write_refilled();
        }
        slot
    }

    /// Takes the slot of an [`Output::Refilled`](swell_protocol::Output::Refilled), or none for an
    /// [`Output::Depleted`](swell_protocol::Output::Depleted). It never waits.
    pub fn set_refilled(&self, slot: Option<Slot>) {
        *locked(&self.note.slot) = slot;
    }

    /// Brings the note up to date. Only its deletion is synced.
    pub fn write_refilled(&self) {
        if let Err(error) = self.flush_refilled() {
            tracing::debug!(%error, "the note of the refill was not kept");
        }
    }

    fn flush_refilled(&self) -> io::Result<()> {
        let mut written = locked(&self.note.written);
        let batches = self.custody.index().batches();
        let Some(slot) = *locked(&self.note.slot) else {
            if written.is_some() {
                let removed = self.disk.remove(NAME).and_then(|()| self.disk.sync_names());
                removed.or_else(|error| if is_gone(&error) { Ok(()) } else { Err(error) })?;
                *written = None;
            }
            return Ok(());
        };
        // A disk that cannot tell a file from its copy has no note.
        let Some(batches) = batches.filter(|_| matches!(self.disk.stat("."), Ok(Some(_)))) else {
            return Ok(());
        };
        let counts = batches.into_iter().rev().take(MAX_LISTED).flat_map(<[u64; 2]>::from);
        let words = Vec::from_iter([slot].into_iter().chain(counts));
        if written.as_ref() == Some(&words) {
            return Ok(());
        }
        *written = Some(Vec::new());
        let file = self.disk.create(NAME)?;
        let write = |mark: [u64; 2]| {
            let payload = Vec::from_iter(mark.iter().chain(&words).flat_map(|it| it.to_le_bytes()));
            file.write_at(0, &self.seal.frame(NAME, 0, &payload))
        };
        write([0; 2])?;
        let mark = self.mark().unwrap_or_default();
        write(mark)?;
        if self.has_mark(mark) {
            *written = Some(words);
        }
        Ok(())
    }

    fn read_refilled(&self) -> Option<Slot> {
        let payload = self.seal.read(&*self.disk.open(NAME).ok()?, NAME, 0).ok()??;
        let words = Vec::from_iter(payload.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let (&[inode, time, slot], counts) = words.split_first_chunk()?;
        let found = self.custody.index().batches()?;
        let is_there = |[number, batches]: &[u64; 2]| found.get(number) >= Some(batches);
        let is_in_place = self.has_mark([inode, time]) && self.note.moved_at <= Some(time);
        (is_in_place && counts.as_chunks().0.iter().all(is_there)).then_some(slot)
    }

    fn has_mark(&self, [inode, time]: [u64; 2]) -> bool {
        self.mark().is_some_and(|[own, at]| own == inode && at.wrapping_sub(time) <= MAX_DRIFT)
    }

    /// The file's inode, and when that last changed, in nanoseconds.
    fn mark(&self) -> Option<[u64; 2]> {
        let stat = self.disk.stat(NAME).ok()??;
        Some([stat.id.1, in_nanos(stat.changed_at)])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::fs;
    use std::path::{Path, PathBuf};
    use std::sync::Arc;

    use swell_protocol::{ChainId, Header, SecretKey};

    use crate::{Directory, Options, Store};

    fn owner() -> (ChainId, SecretKey) {
        (ChainId::named("test"), SecretKey::from_bytes([1; 32]))
    }

    fn open(path: &Path) -> Store {
        let (disk, (chain, key)) = (Arc::new(Directory::new(path).unwrap()), owner());
        Store::open(disk, &chain, &key, Options::default()).unwrap()
    }

    fn note(store: Store) -> Store {
        store.set_refilled(Some(7));
        store.write_refilled();
        store
    }

    fn supply(store: &Store, byte: u8) {
        let (block, (chain, key)) = (swell_codec::encode(vec![byte; 99].into()).unwrap(), owner());
        let header = Header::stand_in(&chain, &key, 7, block.commitment());
        store.supply(&header, &Arc::new(block)).unwrap();
    }

    /// Lets the file system's clock go on.
    fn pause() {
        std::thread::sleep(std::time::Duration::from_nanos(2 * super::MAX_DRIFT));
    }

    fn files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
        let paths = fs::read_dir(path).unwrap().map(|file| file.unwrap().path());
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    #[test]
    fn the_note_outlasts_a_restart_and_no_copy_has_it() {
        let folder = tempfile::tempdir().unwrap();
        let [data, copy] = ["data", "copy"].map(|it| folder.path().join(it));
        assert_eq!(open(&data).resume_refilled(), None);
        note(open(&data));
        fs::create_dir(&copy).unwrap();
        for (path, bytes) in files(&data) {
            fs::write(copy.join(path.file_name().unwrap()), bytes).unwrap();
        }
        assert_eq!([data, copy].map(|path| open(&path).resume_refilled()), [Some(7), None]);
    }

    #[test]
    fn nor_does_a_directory_that_has_been_moved_back() {
        for moved in ["home", "home/data"] {
            let folder = tempfile::tempdir().unwrap();
            let [data, moved, aside] =
                ["home/data", moved, "aside"].map(|it| folder.path().join(it));
            note(open(&data));
            pause();
            fs::rename(&moved, &aside).unwrap();
            fs::rename(&aside, &moved).unwrap();
            assert!((0..2).all(|_| open(&data).resume_refilled().is_none()));
            note(open(&data));
            assert_eq!(open(&data).resume_refilled(), Some(7));
        }
    }

    #[test]
    fn nor_one_to_which_a_link_has_been_pointed_back() {
        let folder = tempfile::tempdir().unwrap();
        let (link, data) = (folder.path().join("home"), folder.path().join("home/data"));
        let point = || std::os::unix::fs::symlink(folder.path(), &link).unwrap();
        point();
        note(open(&data));
        assert_eq!(open(&data).resume_refilled(), Some(7));
        pause();
        fs::remove_file(&link).unwrap();
        point();
        assert_eq!(open(&data).resume_refilled(), None);
    }

    #[test]
    #[should_panic(expected = "it passes for a kept disk")]
    fn known_issue_n_shelf2_nor_one_whose_folder_has_been_moved_back_and_then_edited() {
        let folder = tempfile::tempdir().unwrap();
        let [home, data, aside] = ["home", "home/data", "aside"].map(|it| folder.path().join(it));
        note(open(&data));
        pause();
        fs::rename(&home, &aside).unwrap();
        fs::rename(&aside, &home).unwrap();
        fs::write(home.join("config.toml"), "").unwrap();
        assert_eq!(open(&data).resume_refilled(), None, "it passes for a kept disk");
    }

    #[test]
    fn nor_one_whose_link_leads_to_another_that_has_been_pointed_back() {
        let folder = tempfile::tempdir().unwrap();
        let [home, inner, data] = ["home", "inner", "home/data"].map(|it| folder.path().join(it));
        let point = || std::os::unix::fs::symlink(folder.path(), &inner).unwrap();
        point();
        std::os::unix::fs::symlink(&inner, home).unwrap();
        note(open(&data));
        pause();
        fs::remove_file(&inner).unwrap();
        point();
        assert_eq!(open(&data).resume_refilled(), None, "it passes for a kept disk");
    }

    /// A process that no shell has started sees its working directory only by the path that the link led to.
    #[test]
    #[should_panic(expected = "it passes for a kept disk")]
    fn known_issue_n_final2_nor_one_whose_link_was_followed_before_the_start() {
        let folder = tempfile::tempdir().unwrap();
        let [link, home] = ["link", "home"].map(|it| folder.path().join(it));
        note(open(&home.join("data")));
        pause();
        std::os::unix::fs::symlink(&home, &link).unwrap();
        let data = link.canonicalize().unwrap().join("data");
        assert_eq!(open(&data).resume_refilled(), None, "it passes for a kept disk");
    }

    #[test]
    fn nor_one_in_which_any_files_have_been_restored_unless_it_has_all_its_custody() {
        // Each bit of this says whether one of the files that have changed is put back.
        for choice in 1.. {
            let folder = tempfile::tempdir().unwrap();
            let store = note(open(folder.path()));
            supply(&store, 0);
            let mut backup = files(folder.path());
            supply(&store, 1);
            let bytes = store.usage().custody_bytes;
            drop(store);
            backup.retain(|path, old| fs::read(path).unwrap() != *old);
            if choice >> backup.len() > 0 {
                return assert!(choice >= 4, "the segment and the note have changed");
            }
            pause();
            for (_, (path, old)) in backup.iter().enumerate().filter(|it| choice >> it.0 & 1 > 0) {
                fs::write(path, old).unwrap();
            }
            let store = open(folder.path());
            assert!(store.resume_refilled().is_none() || store.usage().custody_bytes == bytes);
        }
    }

    #[test]
    fn nor_does_a_directory_whose_files_have_been_restored_in_place() {
        for sets_times in [true, false] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join(super::NAME);
            let store = note(open(folder.path()));
            let (backup, time) =
                (fs::read(&path).unwrap(), fs::metadata(&path).unwrap().modified());
            supply(&store, 0);
            drop(store);
            assert_ne!(fs::read(&path).unwrap(), backup, "a tool would leave it alone");
            pause();
            fs::remove_file(folder.path().join("000000000000.custody")).unwrap();
            fs::write(&path, backup).unwrap();
            if sets_times {
                fs::File::open(&path).unwrap().set_modified(time.unwrap()).unwrap();
            }
            // The node may restart before it has its custody.
            assert!((0..2).all(|_| open(folder.path()).resume_refilled().is_none()));
            note(open(folder.path()));
            assert_eq!(open(folder.path()).resume_refilled(), Some(7));
        }
    }

    #[test]
    fn nor_one_that_has_lost_a_segment_or_some_of_it() {
        let damages: [fn(&Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap(),
            |path| {
                fs::write(path, fs::read(path).map(|it| it[..it.len() / 2].to_vec()).unwrap())
                    .unwrap()
            },
        ];
        for damage in damages {
            let folder = tempfile::tempdir().unwrap();
            let store = note(open(folder.path()));
            (0..2).for_each(|byte| supply(&store, byte));
            drop(store);
            assert_eq!(open(folder.path()).resume_refilled(), Some(7));
            damage(&folder.path().join("000000000000.custody"));
            assert_eq!(open(folder.path()).resume_refilled(), None);
        }
    }

    #[test]
    fn it_outlasts_a_pruning_until_it_is_taken_back() {
        let folder = tempfile::tempdir().unwrap();
        let store = note(open(folder.path()));
        supply(&store, 0);
        store.prune(1000);
        drop(store);
        let store = open(folder.path());
        assert_eq!((store.usage().custody_bytes, store.resume_refilled()), (0, Some(7)));
        store.set_refilled(None);
        store.write_refilled();
        drop(store);
        assert_eq!(open(folder.path()).resume_refilled(), None);
    }
}
