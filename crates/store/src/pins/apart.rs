//! The log of a follower's own supplies, which must outlast its data directory.
//!
//! One folder is written, and it is made for the first record. Earlier processes may have had other settings, so their
//! folders are read too, and their records are copied. A record has its time left and not its end, so one that was read at
//! every start would never end. An earlier folder may be read-only, so the written folder gets a *mark* for what it has
//! copied: an empty file that is named after a hash of those records.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use swell_codec::Root;
use swell_protocol::wire::Field;

use super::Record;
use crate::disk::{Directory, Disk};
use crate::frame::Seal;
use crate::frame_log::FrameLog;

pub(crate) struct ApartLog {
    folder: PathBuf,
    log: FrameLog<Record>,
    /// The earlier folders that have yet to be read.
    earlier: Vec<PathBuf>,
    /// True if the last write has failed.
    is_failing: bool,
}

impl ApartLog {
    pub fn new(folder: PathBuf, earlier: Vec<PathBuf>) -> Self {
        Self { folder, log: FrameLog::default(), earlier, is_failing: false }
    }

    /// The records that have not been read yet, and why any are still unread.
    pub fn read(&mut self, seal: &Seal) -> (Vec<Record>, Option<String>) {
        let (mut records, mut trouble) = read_folder(&self.folder, &mut self.log, seal);
        for folder in std::mem::take(&mut self.earlier) {
            match read_folder(&folder, &mut FrameLog::default(), seal) {
                (found, None) => records.extend(self.copy(found, seal)),
                (_, cause) => {
                    trouble = trouble.or(cause);
                    self.earlier.push(folder);
                }
            }
        }
        (records, trouble)
    }

    /// Gives an earlier folder's records, unless an earlier process has copied them.
    fn copy(&mut self, records: Vec<Record>, seal: &Seal) -> Vec<Record> {
        let bytes = Vec::from_iter(records.iter().flat_map(Field::encoded));
        let mark = format!("{:.32}.copied", blake3::hash(&bytes).to_hex().as_str());
        if records.is_empty() || self.folder.join(&mark).exists() {
            return Vec::new();
        }
        self.log.add(records.clone(), false);
        // Without the mark, the next process copies them again.
        if !self.flush(seal).is_empty() {
            let mark = |disk: Directory| disk.create(&mark).and_then(|_| disk.sync_names());
            Directory::new(&self.folder).and_then(mark).ok();
        }
        records
    }

    /// With `is_all`, the records replace all earlier ones.
    pub fn add(&mut self, records: Vec<Record>, is_all: bool) {
        if !records.is_empty() || self.log.has_files() || self.log.is_due() {
            self.log.add(records, is_all);
        }
    }

    /// Writes and syncs what was added, and gives its roots. After a failure it is still due. That is no fault of the
    /// node's, since a supply needs this log only if no upstream keeps its record.
    pub fn flush(&mut self, seal: &Seal) -> Vec<Root> {
        if !self.log.is_due() {
            return Vec::new();
        }
        let synced = Directory::new(&self.folder).and_then(|disk| self.log.flush(&disk, seal));
        if let (false, Err(error)) =
            (std::mem::replace(&mut self.is_failing, synced.is_err()), &synced)
        {
            tracing::warn!(
                "cannot write to {} ({error}), so a supply fails unless an upstream keeps its record; check that disk, \
                 or set `guard_dir` to a folder that this node may write to",
                self.folder.display()
            );
        }
        synced.into_iter().flatten().map(|it| it.1.commitment.root()).collect()
    }
}

/// Only a folder that is known to be absent counts as empty.
fn read_folder(
    folder: &Path,
    log: &mut FrameLog<Record>,
    seal: &Seal,
) -> (Vec<Record>, Option<String>) {
    let is_absent =
        |it: &io::Error| [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&it.kind());
    let (records, trouble) = match folder.metadata().and_then(|_| Directory::new(folder)) {
        Ok(disk) => log.read(&disk, seal),
        Err(error) => (Vec::new(), (!is_absent(&error)).then(|| error.to_string())),
    };
    (records, trouble.map(|it| format!("{}: {it}", folder.display())))
}

#[cfg(test)]
mod tests {
    use swell_codec::Commitment;
    use swell_protocol::custody::APART;
    use swell_protocol::{PinRecord, Term};

    use super::*;

    fn record(byte: u8) -> Record {
        let commitment = Commitment::new(9, [byte; 32]).unwrap();
        (APART, PinRecord { commitment, tag: [0; 16], term: Term { slot: None, left_ms: 9 } })
    }

    #[test]
    fn a_record_counts_as_kept_only_once_its_folder_has_taken_it() {
        let (host, seal) = (tempfile::tempdir().unwrap(), &Seal::public());
        let guard = host.path().join("guard");
        let open = || ApartLog::new(guard.join("supplied"), Vec::new());
        std::fs::write(&guard, "no folder").unwrap();
        let mut log = open();
        assert_eq!(log.read(seal), (vec![], None));
        log.add(vec![record(1)], false);
        assert_eq!(log.flush(seal), []);
        std::fs::remove_file(&guard).unwrap();
        assert_eq!(log.flush(seal), [record(1).1.commitment.root()]);
        assert_eq!(open().read(seal), (vec![record(1)], None));
    }

    #[test]
    fn an_earlier_folders_records_are_copied_once_and_then_end() {
        let (host, seal) = (tempfile::tempdir().unwrap(), &Seal::public());
        let (old, new) = (host.path().join("old"), host.path().join("new"));
        let mut first = ApartLog::new(old.clone(), Vec::new());
        first.add(vec![record(1)], false);
        first.flush(seal);
        let open = || ApartLog::new(new.clone(), vec![old.clone()]);
        assert_eq!(open().read(seal), (vec![record(1)], None));
        assert_eq!(ApartLog::new(new.clone(), Vec::new()).read(seal).0, [record(1)]);

        let mut later = open();
        assert_eq!(later.read(seal).0, [record(1)]);
        later.add(Vec::new(), true);
        later.flush(seal);
        assert_eq!(open().read(seal), (vec![], None));

        first.add(vec![record(2)], true);
        first.flush(seal);
        assert_eq!(open().read(seal).0, [record(2)]);
    }
}
