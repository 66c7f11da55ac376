//! The slots that a chain has told: the last of them, and the jumps that a restart may yet undo.
//!
//! The file is one frame, overwritten in place. A node that cannot read it doubts every slot, and an old
//! copy has younger jumps and an earlier slot, from which the next is a jump again. So it need not be on
//! the disk before anything else. Only a slot that has gone back is synced, since an old copy has a later one.
//! If that fails, the file is deleted, or else an empty one says that it is stale.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use swell_protocol::Slot;

use crate::disk::{Disk, PAGE_BYTES, is_gone};
use crate::frame::Seal;
use crate::{Store, locked};

const NAME: &str = "slots";
const STALE: &str = "stale.slots";
/// The last word of the file. `1192605` skips it, and drops it as soon as it runs.
const RELEASE: u64 = 1;

/// What a node has been told of the slots.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Course {
    /// The last slot that was told.
    pub slot: Slot,
    /// Validator sets before this slot may have been deleted without a mark. Only an earlier release
    /// notes that here: otherwise it is `Slot::MAX`.
    pub unmarked: Slot,
    /// Oldest first.
    pub jumps: Vec<Jump>,
}

/// A long step of the slot, which may have been a mistake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Jump {
    /// The node's running time since.
    pub age: Duration,
    /// The slot before it.
    pub from: Slot,
    /// The slots whose files stay. There may be none.
    pub kept: RangeInclusive<Slot>,
}

impl Store {
    /// The slot before which an early release may have deleted sets without a mark, if the disk can say.
    /// The oldest that is left begins at `first_set`, and it deleted none that followed its own slot.
    pub fn unmarked(&self, first_set: Slot) -> Option<Slot> {
        let is_guard_read = self.guard.is_open();
        let headers = self.inventory().into_iter().map(|held| held.header);
        let signed = headers.filter(|header| !header.is_stand_in(&self.owner.0));
        let mut reached =
            signed.map(|header| header.slot).rev().take(1).chain(self.guard.last_slot());
        if reached.any(|slot| slot >= first_set) {
            Some(first_set)
        } else {
            is_guard_read.then_some(0)
        }
    }
}

/// Whether an earlier release was the last to write the file. It then has two words, and four for each jump.
pub(crate) fn is_foreign(disk: &dyn Disk, seal: &Seal) -> bool {
    let read = disk.open(NAME).and_then(|file| seal.read(&*file, NAME, 0));
    read.ok().flatten().is_some_and(|payload| payload.len() / 8 % 4 == 2)
}

#[derive(Default)]
pub(crate) struct CourseFile {
    /// What is to be written. This lock is never held across I/O.
    due: Mutex<Option<Course>>,
    /// The last slot that the disk may have.
    last: Mutex<Slot>,
}

impl CourseFile {
    pub fn read(&self, disk: &dyn Disk, seal: &Seal) -> Option<Course> {
        if disk.list().is_ok_and(|names| names.iter().any(|name| name == STALE)) {
            *locked(&self.last) = Slot::MAX;
            return None;
        }
        let read = disk.open(NAME).and_then(|file| seal.read(&*file, NAME, 0));
        if read.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            *locked(&self.last) = Slot::MAX;
        }
        let payload = read.ok()??;
        let (head, jumps) = payload.as_chunks().0.split_first_chunk()?;
        let [slot, unmarked] = head.map(u64::from_le_bytes);
        let jump = |words: &[[u8; 8]; 4]| {
            let [ms, from, first, last] = words.map(u64::from_le_bytes);
            Jump { age: Duration::from_millis(ms), from, kept: first..=last }
        };
        let jumps = jumps.as_chunks().0.iter().map(jump).collect();
        let mut last = locked(&self.last);
        *last = slot.max(*last);
        Some(Course { slot, unmarked, jumps })
    }

    pub fn set(&self, course: Course) {
        *locked(&self.due) = Some(course);
    }

    /// What fails is left for the next call.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let mut last = locked(&self.last);
        let Some(course) = locked(&self.due).take() else { return Ok(()) };
        let jumps = course.jumps.iter().flat_map(|Jump { age, from, kept }| {
            [age.as_millis() as u64, *from, *kept.start(), *kept.end()]
        });
        let words = [course.slot, course.unmarked].into_iter().chain(jumps).chain([RELEASE]);
        let payload = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        // Only a whole page mends a bad sector.
        let mut page = seal.frame(NAME, 0, &payload);
        page.resize(page.len().next_multiple_of(PAGE_BYTES), 0);
        let goes_back = course.slot < *last;
        let written = disk.create(NAME).and_then(|file| {
            file.write_at(0, &page)?;
            if goes_back { file.sync().and_then(|()| disk.sync_names()) } else { Ok(()) }
        });
        if goes_back && written.is_err() {
            let is_gone = disk.remove(NAME).map_or_else(|it| is_gone(&it), |()| true);
            let mark = if is_gone { Ok(()) } else { disk.create(STALE).map(drop) };
            mark.and_then(|()| disk.sync_names()).ok();
        } else if goes_back {
            disk.remove(STALE).ok();
        }
        *last = if written.is_ok() { course.slot } else { course.slot.max(*last) };
        written.inspect_err(|_| _ = locked(&self.due).get_or_insert(course))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;

    use swell_protocol::{ChainId, SecretKey};

    use super::*;
    use crate::{Directory, Options};

    /// Whether a late round is free after the loss of the guard, if `slots` has so many jumps.
    fn is_free(jumps: usize, has_gone_back: bool) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let (chain, key) = (ChainId::named("test"), SecretKey::from_bytes([1; 32]));
        let options = Options { rounds: 100, doubted_slots: 800, ..Options::default() };
        let disk = || Arc::new(Directory::new(folder.path()).unwrap());
        let open = || Store::open(disk(), &chain, &key, options).unwrap();
        let jump = Jump { age: Duration::ZERO, from: 0, kept: 0..=0 };
        let course = Course { slot: 0, unmarked: 0, jumps: vec![jump; jumps] };
        let store = open();
        store.reserve(20).unwrap();
        store.note_course(course.clone());
        store.write_course();
        drop(store);
        if has_gone_back {
            let frame = Seal::new(&chain, &key).frame(NAME, 0, &vec![0; 16 + 32 * jumps]);
            fs::write(folder.path().join(NAME), frame).unwrap();
        }
        fs::remove_file(folder.path().join("guard")).unwrap();
        let store = open();
        assert_eq!(store.course(), Some(course));
        assert!(store.reserve(0).is_err());
        store.reserve(30).is_ok()
    }

    #[test]
    fn a_lost_guard_frees_no_round_once_an_earlier_release_has_written_the_told_slots() {
        for jumps in 0..3 {
            assert_eq!([false, true].map(|it| is_free(jumps, it)), [true, false]);
        }
    }
}
