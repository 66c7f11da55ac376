//! Which files the segments are: making one, and noticing those that
//! have been deleted, replaced or added behind our back.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use swell_codec::Root;
use swell_protocol::IndexSet;

use super::{Custody, Tail, Writer, segment_name, segment_number};
use crate::disk::{File, PAGE_BYTES, is_away, is_gone};
use crate::error::Fault;
use crate::index::{Known, Part};
use crate::mutex::locked;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    Deleted,
    /// It is another file, has another length, or is on a volume that is away.
    Replaced,
}

impl Writer {
    /// Gives no new segment a number that these names show to have been used.
    pub(super) fn on_listed(&mut self, names: &[String]) {
        let used = names.iter().filter_map(|name| segment_number(name)).map(|number| number + 1);
        self.next_segment = used.fold(self.next_segment, u64::max);
    }

    fn take_number(&mut self) -> u64 {
        self.next_segment += 1;
        self.next_segment - 1
    }
}

impl Custody {
    /// Makes an empty segment, and syncs its name.
    pub(super) fn start_segment(&self, writer: &mut Writer) -> io::Result<Tail> {
        let mut number = writer.take_number();
        while let Ok(Some(_)) = self.disk.stat(&segment_name(number)) {
            number = writer.take_number();
        }
        let file = self.disk.create(&segment_name(number))?.into();
        let tail = Tail { number, file, bytes: 0, first: Default::default(), is_borrowed: false };
        self.disk.sync_names().inspect_err(|error| self.undo(&tail, error))?;
        Ok(tail)
    }

    /// The newest segment, if it is open and synced, and there is no descriptor for a new one.
    pub(super) fn borrow_segment(&self, cause: &io::Error) -> Option<Tail> {
        if Fault::from(io::Error::from_raw_os_error(cause.raw_os_error()?)) != Fault::NoDescriptors
        {
            return None;
        }
        let (number, file, bytes) = self.index().segments.newest_if_sound()?;
        let bytes = bytes.next_multiple_of(PAGE_BYTES as u64);
        Some(Tail { number, file, bytes, first: Default::default(), is_borrowed: true })
    }

    /// Whether some segment's name no longer leads to the file that the index describes. It waits for no save.
    pub fn has_changed(&self) -> bool {
        let known = self.index().segments.known();
        known.iter().any(|known| self.change_of(known).is_some())
    }

    /// The synced chunks of a root, but for those whose segments' names lead to no file, or to another.
    pub fn in_place(&self, root: Root) -> IndexSet {
        let mut known = self.index().segments.known();
        let parts = self.index().get(root).map(|entry| entry.parts.clone()).unwrap_or_default();
        known.retain(|known| parts.iter().any(|part| part.segment == known.number));
        // A save may lengthen a file meanwhile, and a compaction may move the chunks.
        known.retain(|it| self.change_of(&Known { bytes: 0..=u64::MAX, ..*it }).is_some());
        let in_place = |part: &Part| match known.iter().any(|gone| gone.number == part.segment) {
            true => IndexSet::EMPTY,
            false => part.synced(),
        };
        self.index().get(root).map(|entry| entry.chunks(in_place)).unwrap_or_default()
    }

    fn change_of(&self, known: &Known) -> Option<Change> {
        match self.disk.stat(&segment_name(known.number)) {
            Ok(stat) => {
                let (stat, id) = stat.zip(known.id)?;
                (stat.id != id || !known.bytes.contains(&stat.bytes)).then_some(Change::Replaced)
            }
            Err(error) if is_gone(&error) => Some(Change::Deleted),
            // One that has not been opened claims nothing, and is being tried already.
            Err(error) => known.id.filter(|_| is_away(&error)).map(|_| Change::Replaced),
        }
    }

    /// Forgets whatever was in segments that have changed, and says whether any was replaced. The next
    /// survey reads what is in their place, and if the directory `is_ours`, any other segment that is new.
    pub fn review(&self, is_ours: bool) -> io::Result<bool> {
        let mut writer = locked(&self.writer);
        let names = self.disk.list().or_else(|e| if is_gone(&e) { Ok(Vec::new()) } else { Err(e) });
        names.iter().for_each(|names| writer.on_listed(names));
        let numbers =
            |names: &Vec<String>| names.iter().filter_map(|it| segment_number(it)).collect();
        let mut listed: Option<BTreeSet<u64>> = names.as_ref().ok().map(numbers);
        let (mut deleted, mut replaced) = (BTreeSet::new(), BTreeSet::new());
        let known = self.index().segments.known();
        for known in known {
            let is_listed = listed.as_mut().is_none_or(|listed| listed.remove(&known.number));
            match if is_listed { self.change_of(&known) } else { Some(Change::Deleted) } {
                Some(Change::Deleted) => deleted.insert(known.number),
                Some(Change::Replaced) => replaced.insert(known.number),
                None => false,
            };
        }
        writer.tail.take_if(|it| deleted.contains(&it.number) || replaced.contains(&it.number));
        let new = listed.into_iter().flatten().filter(|_| is_ours);
        let unsurveyed = replaced.iter().copied().chain(new).collect();
        let files = self.index().replace_segments(&deleted, &unsurveyed);
        drop(files);
        names.map(|_| !replaced.is_empty())
    }

    /// Opens a segment again after an error, in case only its descriptor has died.
    pub(super) fn reopen(&self, number: u64) {
        if self.index().segments.file(number).is_some()
            && let Ok(file) = self.disk.open(&segment_name(number))
        {
            let old: Option<Arc<dyn File>> = self.index().segments.swap_file(number, file.into());
            drop(old);
        }
    }
}
