//! The note that this very directory has had all of its custody, which tells an absence from a restored backup.
//!
//! The file is one frame, with the inode of `identity` and the time of its last change. No copy has those. A tool that
//! restores only the files that differ leaves those, but shows by setting the others' times back. The note is only
//! a hint: without it, a node waits for every block that it lacks, and not only for those that few others have.

use std::io;

use crate::{Disk, Store, identity};

const NAME: &str = "refilled";

impl Store {
    /// Does what [`Output::Refilled`](swell_protocol::Output::Refilled) asks. It is not synced.
    pub fn note_refilled(&self) {
        let Some(mark) = self.mark().filter(|_| self.is_claimed() && !self.is_refilled()) else {
            return;
        };
        let write = || -> io::Result<()> {
            self.disk.create(NAME)?.write_at(0, &self.seal.frame(NAME, 0, &mark))
        };
        if let Err(error) = write() {
            tracing::debug!(%error, "the end of the refill was not noted");
        }
    }

    /// Whether that has been noted here, and not in a directory of which this is a copy.
    pub fn is_refilled(&self) -> bool {
        let noted = || self.seal.read(&*self.disk.open(NAME).ok()?, NAME, 0).ok()?;
        self.mark().is_some_and(|mark| noted().is_some_and(|noted| noted[..] == mark[..]))
            && self.is_untouched() == Some(true)
    }

    /// Whether every file has only been written since the note was.
    fn is_untouched(&self) -> Option<bool> {
        let stat = |name: &str| self.disk.stat(name).ok().flatten();
        let noted_at = stat(NAME).filter(|it| it.changed_at == it.written_at)?.changed_at;
        let mut files = self.disk.list().ok()?.into_iter().filter_map(|name| stat(&name));
        Some(files.all(|it| it.changed_at == it.written_at || it.changed_at < noted_at))
    }

    fn mark(&self) -> Option<Vec<u8>> {
        let stat = self.disk.stat(identity::NAME).ok()??;
        let (seconds, nanos) = stat.changed_at;
        Some([stat.id.1.to_le_bytes(), seconds.to_le_bytes(), nanos.to_le_bytes()].concat())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;
    use std::sync::Arc;

    use swell_protocol::{ChainId, SecretKey};

    use crate::{Directory, Options, Store};

    fn open(path: &Path) -> Store {
        let (disk, key) = (Arc::new(Directory::new(path).unwrap()), SecretKey::from_bytes([1; 32]));
        Store::open(disk, &ChainId::named("test"), &key, Options::default()).unwrap()
    }

    #[test]
    fn the_note_outlasts_a_restart_and_a_new_name_and_no_copy_has_it() {
        let folder = tempfile::tempdir().unwrap();
        let [data, moved, copy] = ["data", "moved", "copy"].map(|it| folder.path().join(it));
        assert!(!open(&data).is_refilled());
        open(&data).note_refilled();
        fs::rename(&data, &moved).unwrap();
        fs::create_dir(&copy).unwrap();
        for file in fs::read_dir(&moved).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.join(file.file_name())).unwrap();
        }
        assert_eq!([moved, copy].map(|path| open(&path).is_refilled()), [true, false]);
    }

    #[test]
    fn nor_does_a_directory_in_which_one_file_has_been_restored() {
        let folder = tempfile::tempdir().unwrap();
        open(folder.path()).note_refilled();
        let guard = fs::File::open(folder.path().join(crate::guard::NAME)).unwrap();
        guard.set_modified(std::time::SystemTime::UNIX_EPOCH).unwrap();
        // The clock of a file system is coarse.
        std::thread::sleep(std::time::Duration::from_millis(50));
        let store = open(folder.path());
        assert!(!store.is_refilled());
        store.note_refilled();
        assert!(store.is_refilled());
    }
}
