//! Keeping the store at its path: noticing that the directory has been deleted, moved, replaced, restored or
//! mounted again under the running node, and taking into use whatever is there now.
//!
//! A restart goes by the path, so nothing else counts. A file is known by its inode and its length, and not by its
//! name or an open descriptor. What has changed leaves the index, and is read afresh, as at a start.

use std::io;

use swell_codec::Root;
use swell_protocol::IndexSet;

use super::Store;
use crate::disk::{Disk, FileId, Lock, is_away, is_gone};
use crate::error::{Fault, OpenError};
use crate::identity::Record;
use crate::mutex::locked;
use crate::{drain, guard, identity};

/// The directory that this process has locked.
pub(crate) struct Locked {
    _lock: Lock,
    directory: Option<FileId>,
}

impl Locked {
    pub fn take(disk: &dyn Disk) -> Result<Self, OpenError> {
        let _lock = disk.lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => OpenError::InUse,
            _ => error.into(),
        })?;
        Ok(Self { _lock, directory: disk.stat(".").ok().flatten().map(|stat| stat.id) })
    }
}

/// Whether a name no longer leads to a file, or to the one that is `known`. Other errors prove nothing.
fn has_changed(disk: &dyn Disk, name: &str, known: Option<FileId>) -> bool {
    match disk.stat(name) {
        Ok(stat) => stat.zip(known).is_some_and(|(stat, known)| stat.id != known),
        Err(error) => is_gone(&error) || is_away(&error),
    }
}

impl Store {
    /// Sees that every file is still at its path, and says whether some is not. What they held is then
    /// [lost](Self::take_lost), but for what is [found](Self::take_found) in their place. While all is well it
    /// only asks for their inodes, so it may be called before every confirmation.
    pub fn check(&self) -> bool {
        let has_changed = self.notice_changes();
        // Somebody may be about to put a directory there, so none is made until there is something to write.
        let is_there = || matches!(self.disk.stat(identity::NAME), Ok(Some(_)));
        let is_back = self.disk.is_open() && !self.is_locked() && is_there();
        if has_changed || is_back {
            self.take_up(is_back);
        }
        has_changed || is_back
    }

    /// The same, but it also lists the directory, and makes it again if it has gone.
    pub fn inspect(&self) {
        // Files that have yet to be made are not missing.
        if !self.disk.is_open() {
            return;
        }
        let is_deleted = match self.disk.list() {
            Ok(names) => {
                let lacks = |name: &str| !names.iter().any(|listed| listed == name);
                lacks(identity::NAME) || (self.guard.is_open() && lacks(guard::NAME))
            }
            Err(error) => is_gone(&error),
        };
        if is_deleted || self.has_moved() {
            self.release_directory();
        }
        self.review_segments();
        self.take_up(true);
    }

    /// Drops from the index what is no longer at its path, and says whether there was any.
    pub(crate) fn notice_changes(&self) -> bool {
        if !self.disk.is_open() {
            return false;
        }
        let has_moved = self.has_moved();
        if has_moved {
            self.release_directory();
        }
        let has_changed = has_moved || self.custody.has_changed();
        if has_changed {
            self.review_segments();
        }
        has_changed
    }

    /// The [synced chunks](Self::indexes) of a root whose files are at their paths, whatever the last
    /// [check](Self::check) has found. It waits for no write.
    pub fn indexes_in_place(&self, root: Root) -> IndexSet {
        self.custody.in_place(root)
    }

    /// Whether the directory that is locked, or its guard, is no longer at its path.
    pub(crate) fn has_moved(&self) -> bool {
        let Some(directory) = locked(&self.lock).as_ref().map(|it| it.directory) else {
            return false;
        };
        let disk = &*self.disk;
        has_changed(disk, ".", directory)
            || self.guard.id().is_some_and(|id| {
                has_changed(disk, guard::NAME, Some(id)) || has_changed(disk, identity::NAME, None)
            })
    }

    pub(crate) fn is_locked(&self) -> bool {
        self.disk.is_locked()
    }

    /// Nothing is written until the directory has been locked again.
    pub(crate) fn release_directory(&self) {
        let mut lock = locked(&self.lock);
        if let Some(_released) = lock.take() {
            self.disk.set_locked(false);
            let is_away = self.disk.stat(".").is_err_and(|error| is_away(&error));
            let fault = if is_away { Fault::Away } else { Fault::Deleted };
            tracing::error!("{fault}");
            locked(&self.health).fault = Some(fault);
        }
    }

    pub(crate) fn review_segments(&self) {
        match self.custody.review(self.is_locked()) {
            // Whoever has put an old segment back may have done so with the guard.
            Ok(true) => self.release_directory(),
            Ok(false) => {}
            Err(error) if is_away(&error) => {}
            Err(error) => tracing::warn!(%error, "cannot list the data directory; check the disk"),
        }
    }

    /// Reads the segments that are new, after locking the directory if it `may_lock`.
    fn take_up(&self, may_lock: bool) {
        if may_lock && let Err(fault) = self.relock() {
            locked(&self.health).fault = Some(fault);
        }
        self.survey_new_segments();
    }

    /// Sees that the directory at the path is open and locked, and that the index describes its files.
    pub(crate) fn prepare_to_write(&self) -> Result<(), Fault> {
        if !self.disk.is_open() {
            self.try_opening();
        }
        self.notice_changes();
        let unopened = locked(&self.health).unopened.clone();
        unopened.filter(|_| !self.disk.is_open()).map_or_else(|| self.relock(), Err)?;
        self.survey_new_segments();
        Ok(())
    }

    fn survey_new_segments(&self) {
        if self.custody.index().segments.has_unsurveyed() {
            self.custody.survey();
        }
    }

    /// Locks the directory at the path, which is made if need be, unless it is another node's. It gets all that
    /// this process remembers and an older copy would lack.
    pub(crate) fn relock(&self) -> Result<(), Fault> {
        let mut lock = locked(&self.lock);
        // The first lock is a step of opening, and the gate is shut until then.
        if lock.is_some() || self.disk.is_locked() {
            return Ok(());
        }
        let (taken, was_there) = self.lock_again().map_err(|error| match error {
            OpenError::Io(error) if is_away(&error) => Fault::Away,
            OpenError::Io(error) => Fault::Failed(error.to_string()),
            refusal => Fault::Failed(refusal.to_string()),
        })?;
        *lock = Some(taken);
        self.disk.set_locked(true);
        drop(lock);
        self.migrate();
        self.read_notes();
        self.epochs.forget_damaged();
        // If it cannot be listed now, the next inspection does this.
        self.custody.review(true).ok();
        if was_there {
            let mut health = locked(&self.health);
            health.is_renewed = true;
            tracing::info!("a data directory is at its path again, and is being read");
            (health.fault, health.unreserved) = (None, None);
        }
        Ok(())
    }

    /// Also says whether a node had run in it.
    fn lock_again(&self) -> Result<(Locked, bool), OpenError> {
        let (disk, (chain, key)) = (&*self.disk.inner, &self.owner);
        let lock = Locked::take(disk)?;
        let names = disk.list()?;
        let was_there = names.iter().any(|name| name == identity::NAME);
        let is_intact = was_there
            && !matches!(identity::check(disk, chain, key)?, Record::Damaged | Record::Lost);
        if !is_intact && !identity::resembles(disk, chain, key) {
            self.is_ours()?;
        }
        self.read_archive_mark(&names);
        self.guard.rewrite(disk)?;
        let is_draining = locked(&self.hints).is_draining;
        drain::write(disk, is_draining)?;
        identity::write(disk, chain, key)?;
        Ok((lock, was_there))
    }

    /// Whether another directory has been locked since the last call, which may have validator sets of its own.
    pub fn take_renewal(&self) -> bool {
        std::mem::take(&mut locked(&self.health).is_renewed)
    }
}
