//! The state of the disk: its last fault, what is unread, and reading that again.

use std::collections::BTreeMap;

use super::Store;
use crate::error::{Fault, OpenError};
use crate::mutex::locked;
use crate::usage::Usage;

#[derive(Default)]
pub(crate) struct Health {
    /// Why the last save failed.
    pub fault: Option<Fault>,
    /// Why the directory is not yet wholly open.
    pub unopened: Option<Fault>,
    /// Why the directory never will be, until that is taken.
    pub refusal: Option<OpenError>,
    /// Why the last reservation was not written.
    pub unreserved: Option<Fault>,
    /// Why a file of pins is unread.
    pub unread_pins: Option<String>,
    /// Why a file of an archive's inventory is unread.
    pub unread_inventory: Option<String>,
    /// Why the slots or the tombstones are unread, by the name of their file.
    pub unread_history: BTreeMap<&'static str, String>,
    /// Why a small file that is due was not written.
    pub unwritten: Option<Fault>,
    pub is_listed: bool,
    /// True if a directory in which a node had run has been locked again, until that is taken.
    pub is_renewed: bool,
    /// True if the log says that something is unread.
    has_complained: bool,
    failed_saves: u64,
}

impl Health {
    /// True if the directory has been listed, and what it once had and reached has been read.
    pub fn knows_history(&self) -> bool {
        self.is_listed && self.unread_history.is_empty()
    }
}

impl Store {
    /// The outcome of the last save, or else the [lasting fault](Self::lasting_fault). It does not touch the disk.
    pub fn health(&self) -> Result<(), Fault> {
        self.last_save_fault().or_else(|| self.lasting_fault()).map_or(Ok(()), Err)
    }

    /// What the store has yet to lock, read, reserve or write. It keeps trying, so this ends when the disk
    /// works again. It does not touch the disk.
    pub fn lasting_fault(&self) -> Option<Fault> {
        let unread = self.unread();
        let health = locked(&self.health);
        let unlocked = health.fault.clone().filter(|_| !self.is_locked());
        unlocked.or(unread).or_else(|| health.unreserved.clone().or(health.unwritten.clone()))
    }

    /// Sizes and counts. It does not touch the disk.
    pub fn usage(&self) -> Usage {
        let failed_saves = locked(&self.health).failed_saves;
        Usage { failed_saves, ..self.custody.index().usage() }
    }

    /// Tries again whatever could not be opened, read or synced. It gives up early on a disk that
    /// still fails, and goes on from there when it is next called. What it finds is in the [news](Self::take_news).
    pub fn retry(&self) {
        self.try_opening();
        self.guard.retry();
        if locked(&self.health).unreserved.is_some() && self.disk.may_write() {
            self.guard.reopen(&*self.disk);
            if self.guard.probe().is_ok() {
                locked(&self.health).unreserved = None;
            }
        }
        self.read_history(|name| locked(&self.health).unread_history.contains_key(name));
        self.custody.survey();
        self.custody.reread();
        if self.witness.trouble().is_some() {
            self.witness.read(&*self.disk, &self.seal);
        }
        if locked(&self.health).unread_pins.is_some() {
            self.read_pins();
        }
        self.log_unread();
    }

    /// True if a [`retry`](Self::retry) has anything to do. It does not touch the disk.
    pub fn has_unread(&self) -> bool {
        let has_complained = locked(&self.health).has_complained;
        let is_unreserved = locked(&self.health).unreserved.is_some();
        has_complained
            || is_unreserved
            || self.guard.has_unread_roots()
            || self.unread().is_some()
            || self.is_incomplete()
    }

    /// True if the disk may have batches, tombstones or slots that have not been read. It does not touch the disk.
    pub fn is_incomplete(&self) -> bool {
        let knows_history = locked(&self.health).knows_history();
        !knows_history || self.custody.index().segments.last_unscanned().is_some()
    }

    fn unread(&self) -> Option<Fault> {
        let unopened = locked(&self.health).unopened.clone();
        let pins = locked(&self.health).unread_pins.clone();
        let history = locked(&self.health).unread_history.values().next().cloned();
        let inventory = locked(&self.health).unread_inventory.clone();
        let trouble = self.custody.index().trouble().or(pins).or(history).or(inventory);
        unopened.or_else(|| trouble.or_else(|| self.witness.trouble()).map(Fault::Unread))
    }

    pub(crate) fn log_unread(&self) {
        let unread = self.unread();
        let before = std::mem::replace(&mut locked(&self.health).has_complained, unread.is_some());
        match (before, unread) {
            (false, Some(fault)) => tracing::error!("{fault}"),
            (true, None) => tracing::info!("all that was unread has been read, or has gone"),
            _ => {}
        }
    }

    pub(crate) fn last_save_fault(&self) -> Option<Fault> {
        locked(&self.health).fault.clone()
    }

    /// Takes note of the outcome of so many saves that shared a sync.
    pub(crate) fn on_saved(&self, count: usize, outcome: &Result<(), Fault>) {
        if *outcome == Err(Fault::Deleted) {
            self.release_directory();
            self.review_segments();
        }
        let mut health = locked(&self.health);
        health.failed_saves += if outcome.is_err() { count as u64 } else { 0 };
        let before = std::mem::replace(&mut health.fault, outcome.clone().err());
        drop(health);
        match (before, outcome) {
            (None, Err(fault)) => tracing::error!("{fault}"),
            (Some(_), Ok(())) => {
                tracing::info!("the disk works again, and custody has resumed");
                // The small files are written next.
                locked(&self.health).unwritten = None;
                self.try_opening();
                self.custody.survey();
            }
            _ => {}
        }
    }
}
