//! The records of other validators' pins: a log of frames, in numbered files.
//!
//! To replace all records, a new file is written and synced, and then the older ones are deleted. A power
//! cut in between leaves both sets. A reader finds frames by their magic number, so damage costs only its frame.
//!
//! A follower has a second such log outside the data directory, for its own records that no upstream keeps.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use swell_protocol::custody::APART;
use swell_protocol::wire::{Field, List};
use swell_protocol::{PinRecord, PublicKey};

use crate::disk::{Directory, Disk, remove_if_there};
use crate::frame::{MAGIC, Seal};

const SUFFIX: &str = ".pins";
/// About a page.
const FRAME_RECORDS: usize = 40;
/// The rest of a longer file is ignored. This holds over two million records.
const MAX_FILE_BYTES: u64 = 256 << 20;

/// A pin's owner, and its record.
pub(crate) type Record = (PublicKey, PinRecord);
type Frame = List<Record, FRAME_RECORDS>;

/// Records that have yet to be written.
#[derive(Default)]
struct Update {
    records: Vec<Record>,
    /// True if they replace all earlier records.
    is_all: bool,
}

/// Both logs.
#[derive(Default)]
pub(crate) struct PinLogs {
    main: PinLog,
    /// The log of the records whose owner is [`APART`], and its folder, which is made for the first of them.
    apart: Option<(PinLog, PathBuf)>,
    /// True if a supply waits for the next sync of that log.
    is_apart_awaited: bool,
}

impl PinLogs {
    pub fn keep_apart(&mut self, folder: PathBuf) {
        self.apart = Some((PinLog::default(), folder));
    }

    /// The records in the files that have not been read yet, oldest first, and why any file is still unread.
    pub fn read(&mut self, disk: &dyn Disk, seal: &Seal) -> (Vec<Record>, Option<String>) {
        let (mut records, mut trouble) = self.main.read(disk, seal);
        if let Some((log, folder)) = self.apart.as_mut().filter(|it| it.1.is_dir())
            && let Ok(disk) = Directory::new(&*folder)
        {
            let (apart, cause) = log.read(&disk, seal);
            records.extend(apart);
            trouble = trouble.or(cause.map(|it| format!("{}: {it}", folder.display())));
        }
        (records, trouble)
    }

    /// The data directory has been replaced.
    pub fn forget_files(&mut self) {
        self.main.known.clear();
    }

    pub fn add(&mut self, records: Vec<Record>, is_all: bool) {
        let (apart, main): (Vec<_>, _) = records.into_iter().partition(|it| it.0 == APART);
        self.main.add(main, is_all);
        if let Some((log, _)) = &mut self.apart
            && !(apart.is_empty() && log.known.is_empty())
        {
            self.is_apart_awaited |= !is_all && !apart.is_empty();
            log.add(apart, is_all);
        }
    }

    /// Writes and syncs what was added. After a failure it is still due. A fault of the second log fails only the
    /// supplies that wait for it, since the node needs that log for nothing else.
    pub fn flush(&mut self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let is_awaited = std::mem::take(&mut self.is_apart_awaited);
        self.main.flush(disk, seal)?;
        let Some((log, folder)) = self.apart.as_mut().filter(|it| it.0.is_due()) else {
            return Ok(());
        };
        match Directory::new(&*folder).and_then(|disk| log.flush(&disk, seal)) {
            // Like a second guard file, it is done without where the operator has given it no place.
            Err(it)
                if [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem]
                    .contains(&it.kind()) =>
            {
                tracing::warn!(
                    "cannot write to {} ({it}), and no upstream keeps the records of this node's supplies, so an \
                     emptied data directory loses them; set `guard_dir` to a folder that this node may write to",
                    folder.display()
                );
                self.apart = None;
                Ok(())
            }
            Err(error) if is_awaited => {
                tracing::warn!(%error, "cannot record a supply in {}; check that disk", folder.display());
                Err(error)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Default)]
struct PinLog {
    /// The files that have been read or written. No other is deleted.
    known: BTreeSet<u64>,
    due: Update,
}

impl PinLog {
    fn read(&mut self, disk: &dyn Disk, seal: &Seal) -> (Vec<Record>, Option<String>) {
        let (mut records, mut trouble) = (Vec::new(), None);
        let listed = numbers(disk)
            .inspect_err(|error| trouble = Some(format!("the data directory: {error}")));
        for number in &listed.unwrap_or_default() - &self.known {
            match read_file(disk, seal, &name(number), &mut records) {
                Ok(()) => _ = self.known.insert(number),
                Err(error) => trouble = Some(format!("{}: {error}", name(number))),
            }
        }
        (records, trouble)
    }

    fn add(&mut self, records: Vec<Record>, is_all: bool) {
        if is_all {
            self.due = Update { records, is_all };
        } else {
            self.due.records.extend(records);
        }
    }

    fn is_due(&self) -> bool {
        self.due.is_all || !self.due.records.is_empty()
    }

    fn flush(&mut self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        if !self.is_due() {
            return Ok(());
        }
        let number = match self.known.last() {
            Some(&last) if !self.due.is_all => last,
            _ => numbers(disk)?.last().map_or(0, |last| last.wrapping_add(1)),
        };
        let (name, file) = (name(number), disk.create(&name(number))?);
        let (start, mut bytes) = (file.bytes()?, Vec::new());
        for records in self.due.records.chunks(FRAME_RECORDS) {
            let frame: Frame = List(records.to_vec());
            bytes.extend(seal.frame(&name, start + bytes.len() as u64, &frame.encoded()));
        }
        let written = file.write_at(start, &bytes).and_then(|()| file.sync());
        if self.known.contains(&number) {
            written.inspect_err(|_| _ = file.truncate(start))?;
        } else {
            written.and_then(|()| disk.sync_names()).inspect_err(|_| _ = disk.remove(&name))?;
        }
        self.known.insert(number);
        if std::mem::take(&mut self.due).is_all {
            self.known
                .retain(|&it| it == number || remove_if_there(disk, &self::name(it)).is_err());
        }
        Ok(())
    }
}

fn read_file(disk: &dyn Disk, seal: &Seal, name: &str, out: &mut Vec<Record>) -> io::Result<()> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.bytes()?.min(MAX_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes)?;
    let mut end = 0;
    for (at, _) in bytes.windows(MAGIC.len()).enumerate().filter(|(_, window)| window == MAGIC) {
        if at >= end
            && let Some(payload) = seal.read(&*file, name, at as u64)?
        {
            end = at + Seal::framed_bytes(payload.len());
            out.extend(Frame::decoded(&payload).into_iter().flat_map(|frame| frame.0));
        }
    }
    Ok(())
}

fn name(number: u64) -> String {
    format!("{number}{SUFFIX}")
}

fn numbers(disk: &dyn Disk) -> io::Result<BTreeSet<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()).collect())
}

#[cfg(test)]
mod tests {
    use swell_codec::Commitment;
    use swell_protocol::Term;

    use super::*;

    #[test]
    fn a_fault_of_the_second_log_fails_only_its_own_records_and_they_outlast_the_directory() {
        let (host, seal) = (tempfile::tempdir().unwrap(), &Seal::public());
        let disk = |name| Directory::new(host.path().join(name)).unwrap();
        let (commitment, term) =
            (Commitment::new(9, [1; 32]).unwrap(), Term { slot: None, left_ms: 9 });
        let record = PinRecord { commitment, tag: [0; 16], term };
        let (folder, mut logs) = (host.path().join("guard"), PinLogs::default());
        std::fs::write(&folder, "no folder").unwrap();
        logs.keep_apart(folder.join("supplied"));
        for owner in [APART, PublicKey([1; 32])] {
            logs.add(vec![(owner, record)], false);
            assert_eq!(logs.flush(&disk("data"), seal).is_err(), owner == APART);
        }
        std::fs::remove_file(&folder).unwrap();
        logs.flush(&disk("data"), seal).unwrap();
        let mut later = PinLogs::default();
        later.keep_apart(folder.join("supplied"));
        assert_eq!(later.read(&disk("emptied"), seal), (vec![(APART, record)], None));
    }
}
