//! A log of small records, as frames in numbered files.
//!
//! To replace all records, a new file is written and synced, and then the older ones are deleted. A power
//! cut in between leaves both sets. A reader finds frames by their magic number, so damage costs only its frame.

use std::collections::BTreeSet;
use std::io;

use swell_protocol::wire::{Field, List};

use crate::disk::{Disk, remove_if_there};
use crate::frame::{MAGIC, Seal};

/// About a page.
const FRAME_RECORDS: usize = 40;

type Frame<R> = List<R, FRAME_RECORDS>;

/// What one kind of log holds.
pub(crate) trait Record: Field + Clone {
    /// The end of its files' names.
    const SUFFIX: &str;
    /// The rest of a longer file is ignored.
    const MAX_FILE_BYTES: u64;
}

pub(crate) struct FrameLog<R> {
    /// The files that have been read or written. No other is deleted.
    known: BTreeSet<u64>,
    /// Records that have yet to be written.
    due: Vec<R>,
    /// True if they replace all earlier records.
    is_all: bool,
}

impl<R> Default for FrameLog<R> {
    fn default() -> Self {
        Self { known: BTreeSet::new(), due: Vec::new(), is_all: false }
    }
}

impl<R: Record> FrameLog<R> {
    /// The records in the files that have not been read yet, oldest first, and why any file is still unread.
    pub fn read(&mut self, disk: &dyn Disk, seal: &Seal) -> (Vec<R>, Option<String>) {
        let (mut records, mut trouble) = (Vec::new(), None);
        let listed = numbers::<R>(disk)
            .inspect_err(|error| trouble = Some(format!("the directory: {error}")));
        for number in &listed.unwrap_or_default() - &self.known {
            match read_file(disk, seal, &file_name::<R>(number), &mut records) {
                Ok(()) => _ = self.known.insert(number),
                Err(error) => trouble = Some(format!("{}: {error}", file_name::<R>(number))),
            }
        }
        (records, trouble)
    }

    /// Has the next [`read`](Self::read) give every file.
    pub fn forget_files(&mut self) {
        self.known.clear();
    }

    pub fn has_files(&self) -> bool {
        !self.known.is_empty()
    }

    /// With `is_all`, the records replace all earlier ones.
    pub fn add(&mut self, records: Vec<R>, is_all: bool) {
        if is_all {
            (self.due, self.is_all) = (records, true);
        } else {
            self.due.extend(records);
        }
    }

    /// The records that have yet to be written.
    pub fn due(&self) -> &[R] {
        &self.due
    }

    pub fn is_due(&self) -> bool {
        self.is_all || !self.due.is_empty()
    }

    /// Writes and syncs what was added, and gives that. After a failure it is still due.
    pub fn flush(&mut self, disk: &dyn Disk, seal: &Seal) -> io::Result<Vec<R>> {
        if !self.is_due() {
            return Ok(Vec::new());
        }
        let number = match self.known.last() {
            Some(&last) if !self.is_all => last,
            _ => numbers::<R>(disk)?.last().map_or(0, |last| last.wrapping_add(1)),
        };
        let name = file_name::<R>(number);
        let file = disk.create(&name)?;
        let (start, mut bytes) = (file.bytes()?, Vec::new());
        for records in self.due.chunks(FRAME_RECORDS) {
            let frame: Frame<R> = List(records.to_vec());
            bytes.extend(seal.frame(&name, start + bytes.len() as u64, &frame.encoded()));
        }
        let written = file.write_at(start, &bytes).and_then(|()| file.sync());
        if self.known.contains(&number) {
            written.inspect_err(|_| _ = file.truncate(start))?;
        } else {
            written.and_then(|()| disk.sync_names()).inspect_err(|_| _ = disk.remove(&name))?;
        }
        self.known.insert(number);
        if std::mem::take(&mut self.is_all) {
            self.known
                .retain(|&it| it == number || remove_if_there(disk, &file_name::<R>(it)).is_err());
        }
        Ok(std::mem::take(&mut self.due))
    }
}

fn read_file<R: Record>(
    disk: &dyn Disk,
    seal: &Seal,
    name: &str,
    out: &mut Vec<R>,
) -> io::Result<()> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.bytes()?.min(R::MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes)?;
    let mut end = 0;
    for (at, _) in bytes.windows(MAGIC.len()).enumerate().filter(|(_, window)| window == MAGIC) {
        if at >= end
            && let Some(payload) = seal.read(&*file, name, at as u64)?
        {
            end = at + Seal::framed_bytes(payload.len());
            out.extend(Frame::<R>::decoded(&payload).into_iter().flat_map(|frame| frame.0));
        }
    }
    Ok(())
}

fn file_name<R: Record>(number: u64) -> String {
    format!("{number}{}", R::SUFFIX)
}

fn numbers<R: Record>(disk: &dyn Disk) -> io::Result<BTreeSet<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_suffix(R::SUFFIX)?.parse().ok()).collect())
}
