//! Reading and writing the small files beside custody: slots, ages, rates, tombstones, pins and the witness record.
//!
//! A file that cannot be read is a fault, is not overwritten, and is read again. A write that fails is a fault too,
//! and stays due. Only the ages, the rates, the proposers and the address records may be lost, since that costs no promise.

use std::io;
use std::path::PathBuf;

use swell_protocol::custody::{Admitting, DiskNews};
use swell_protocol::wire::addresses::KnownRecord;
use swell_protocol::{ClaimKey, LinkRates, PublicKey, Slot, Span};

use super::Store;
use crate::archive::ArchiveMark;
use crate::error::Fault;
use crate::mutex::locked;
use crate::pins::ApartLog;
use crate::slots::Slots;
use crate::{addresses, admitting, ages, proposers, rates};

/// What this process would have those files say. Its lock is never held across I/O.
#[derive(Default)]
pub(crate) struct Hints {
    pub slots: Slots,
    /// What the file has, once it has been read.
    written_slots: Option<Slots>,
    /// What the synced note of admission has.
    synced_admitting: Admitting,
    /// The note that the directory's earlier format stands for, if it had none.
    pub implied_admitting: Admitting,
    /// The highest slot in the file, until the protocol has been told of it.
    pub unreported_slot: Slot,
    /// Rates that have yet to be written.
    rates: Option<LinkRates>,
    proposers: proposers::Names,
    /// Address records that have yet to be written.
    addresses: Option<Vec<KnownRecord>>,
    /// The synced state of the drain mark.
    pub is_draining: bool,
    pub archive: ArchiveMark,
}

/// None of the first five touches the disk. The next run of [`Queue::Write`](crate::Queue::Write) does.
impl Store {
    /// Takes the spans of an [`Output::Witnessed`](swell_protocol::Output::Witnessed).
    pub fn witness(&self, spans: Vec<Span>) {
        self.witness.set(spans);
    }

    /// Takes the retention to keep with each claim that is saved from now on.
    pub fn set_promise(&self, promise: swell_protocol::custody::Promise) {
        locked(&self.ages).set_promise(promise);
    }

    /// Takes the link's rates, for the next process.
    pub fn remember(&self, rates: LinkRates) {
        locked(&self.hints).rates = Some(rates);
    }

    /// Takes the slot that the chain has told.
    pub fn note_told(&self, slot: Slot) {
        locked(&self.hints).slots.told = Some(slot);
    }

    /// Takes the keys of claims that have ended.
    pub(crate) fn note_deleted(&self, keys: &[ClaimKey]) {
        let slots = &mut locked(&self.hints).slots;
        for key in keys {
            if let ClaimKey::Published(slot, _) = key {
                slots.on_deleted(slot.saturating_add(1));
            }
        }
    }

    /// The last slot that this or an earlier process was told, as far as that is on record.
    pub fn told(&self) -> Option<Slot> {
        locked(&self.hints).slots.told
    }

    /// True if the drain mark is synced. It does not touch the disk.
    pub fn is_draining(&self) -> bool {
        locked(&self.hints).is_draining
    }

    /// The rates that were last written, unless they are damaged or implausible.
    pub fn remembered(&self) -> Option<LinkRates> {
        rates::read(&*self.disk, &self.seal)
    }

    /// Takes a proposer that the chain has named, for the next process. It does not touch the disk.
    pub fn note_proposer(&self, slot: Slot, key: PublicKey) {
        locked(&self.hints).proposers.add(slot, key);
    }

    /// The proposers that were last written, unless their file is damaged.
    pub fn recalled_proposers(&self) -> Vec<(Slot, PublicKey)> {
        proposers::read(&*self.disk, &self.seal)
    }

    /// Takes all the address records that the node knows, for the next process. It does not touch the disk.
    pub fn note_addresses(&self, records: Vec<KnownRecord>) {
        locked(&self.hints).addresses = Some(records);
    }

    /// The address records that were last written, unless both their files are damaged.
    pub fn recalled_addresses(&self) -> Vec<KnownRecord> {
        addresses::read(&*self.disk, &self.seal)
    }

    /// Syncs the mark of a follower's term, with zero if there is no other. If that fails, later writes try again.
    pub fn mark_archive(&self) {
        locked(&self.hints).archive.ensure();
        log("archive", self.write_archive_mark());
    }

    /// The protocol must hear of a directory's term before it hears of any of its blocks.
    pub(crate) fn read_archive_mark(&self, names: &[String]) {
        let mut hints = locked(&self.hints);
        hints.archive.on_listed(names);
        let slots = hints.archive.slots().filter(|&slots| slots > 0);
        drop(hints);
        slots.into_iter().for_each(|slots| self.announce(DiskNews::Archived(slots)));
    }

    fn write_archive_mark(&self) -> io::Result<()> {
        let before = locked(&self.hints).archive;
        let after = before.write(&*self.disk)?;
        let mark = &mut locked(&self.hints).archive;
        if *mark == before {
            *mark = after;
        }
        Ok(())
    }

    /// Reads a directory that has come into use, and merges it with what this process knows.
    pub(crate) fn read_notes(&self) {
        let (disk, seal) = (&*self.disk, &self.seal);
        let clocks = ages::read(disk, seal).unwrap_or_default();
        locked(&self.ages).merge(clocks);
        self.read_history(|_| true);
        locked(&self.pins).main.forget_files();
        self.read_pins();
        self.witness.read(disk, seal);
    }

    /// Reads the slots and the tombstones, if they are `wanted`.
    pub(crate) fn read_history(&self, wanted: impl Fn(&str) -> bool) {
        type Read = fn(&Store) -> io::Result<()>;
        let files: [(_, Read); 2] =
            [("slots", Self::read_slots), ("deleted", Self::read_tombstones)];
        for (name, read) in files.into_iter().filter(|(name, _)| wanted(name)) {
            let outcome = read(self);
            let unread = &mut locked(&self.health).unread_history;
            match outcome {
                Ok(()) => unread.remove(name),
                Err(error) => unread.insert(name, format!("{name}: {error}")),
            };
        }
    }

    fn read_slots(&self) -> io::Result<()> {
        let found = Slots::read(&*self.disk, &self.seal)
            .and_then(|slots| Ok((slots, admitting::read(&*self.disk, &self.seal)?)));
        let mut hints = locked(&self.hints);
        hints.written_slots = found.as_ref().ok().map(|it| it.0);
        let (mut found, synced) = found?;
        hints.synced_admitting = synced;
        let notes = [synced, std::mem::take(&mut hints.implied_admitting)];
        found.admitting = notes.into_iter().fold(found.admitting, admitting::join);
        let reached = hints.slots.reached.max(found.reached);
        let deleted_before = hints.slots.deleted_before.max(found.deleted_before);
        let emptied_in = hints.slots.emptied_in.or(found.emptied_in);
        let told = hints.slots.told.or(found.told);
        // A directory that has replaced this process's may lack its deletions.
        let leap = hints.slots.leap.or(found.leap.filter(|_| hints.slots.deleted_before == 0));
        hints.slots = Slots { told, deleted_before, reached, emptied_in, leap, ..found };
        hints.unreported_slot = reached;
        drop(hints);
        self.announce(DiskNews::Reached(reached));
        self.announce(DiskNews::Admitting(found.admitting));
        if let Some(slot) = found.emptied_in {
            self.announce(DiskNews::Emptied(slot));
        }
        leap.into_iter().for_each(|leap| self.announce(DiskNews::Leapt(leap)));
        if deleted_before > 0 {
            self.announce(DiskNews::DeletedBefore(deleted_before));
        }
        Ok(())
    }

    fn read_tombstones(&self) -> io::Result<()> {
        let tombstones = locked(&self.tombstones).read(&*self.disk)?;
        self.custody.index().on_tombstones(&tombstones);
        self.announce(DiskNews::Tombstones(tombstones));
        Ok(())
    }

    /// Names a folder outside the data directory for a follower's own records, and those that earlier processes may have
    /// used. It reads them all.
    pub fn keep_pins_apart(&self, folder: PathBuf, earlier: Vec<PathBuf>) {
        locked(&self.pins).apart = Some(ApartLog::new(folder, earlier));
        self.read_pins();
    }

    /// Writes and syncs the records that are due. Only the data directory's log can fail.
    pub(crate) fn flush_pins(&self) -> io::Result<()> {
        let mut pins = locked(&self.pins);
        let roots = pins.apart.as_mut().map(|it| it.flush(&self.seal)).unwrap_or_default();
        if !roots.is_empty() {
            self.announce(DiskNews::KeptApart(roots));
        }
        pins.main.flush(&*self.disk, &self.seal).map(drop)
    }

    pub(crate) fn read_pins(&self) {
        let mut pins = locked(&self.pins);
        let (mut records, trouble) = pins.main.read(&*self.disk, &self.seal);
        let (apart, cause) = pins.apart.as_mut().map(|it| it.read(&self.seal)).unwrap_or_default();
        drop(pins);
        records.extend(apart);
        let trouble = trouble.or(cause);
        self.announce(DiskNews::Pins(records));
        self.announce(DiskNews::PinsUnread(trouble.is_some()));
        locked(&self.health).unread_pins = trouble;
    }

    /// Writes what is due. The ages and new pins are written only when the clock `has_ticked`.
    pub(crate) fn write_notes(&self, has_ticked: bool) {
        if !self.disk.may_write() {
            return self.witness.grants.on_unwritable();
        }
        let (disk, seal) = (&*self.disk, &self.seal);
        let are_pins_due = has_ticked || locked(&self.health).unwritten.is_some();
        let names = locked(&self.hints).proposers.take_unwritten();
        if let Some(names) = names {
            log("proposers", proposers::write(disk, seal, names));
        }
        let witness = self.witness.flush(disk, seal);
        let tombstones = locked(&self.tombstones).flush(disk);
        let rates = locked(&self.hints).rates.take();
        if let Some(rates) = rates {
            log("rates", rates::write(disk, seal, rates));
        }
        let slots = self.write_slots();
        if has_ticked {
            log("ages", self.write_ages());
        }
        let pins = if are_pins_due { self.flush_pins() } else { Ok(()) };
        self.write_addresses();
        let outcomes = [
            ("traces", witness),
            ("deleted", tombstones),
            ("slots", slots),
            ("pins", pins),
            ("retention", self.mark_retention()),
            ("archive", self.write_archive_mark()),
        ];
        let fault = |(name, outcome): (_, io::Result<()>)| {
            let error = outcome.err()?;
            let cause = format!("{name}: {error}");
            // Custody goes on with no descriptors.
            (Fault::from(error) != Fault::NoDescriptors).then_some(Fault::Unwritten(cause))
        };
        locked(&self.health).unwritten = outcomes.into_iter().find_map(fault);
    }

    /// Records that the disk refuses stay due, unless newer ones have come.
    fn write_addresses(&self) {
        let Some(records) = locked(&self.hints).addresses.take() else { return };
        let outcome = addresses::write(&*self.disk, &self.seal, records.clone());
        if outcome.is_err() {
            locked(&self.hints).addresses.get_or_insert(records);
        }
        log("addresses", outcome);
    }

    fn write_slots(&self) -> io::Result<()> {
        let Hints { slots, written_slots, synced_admitting, .. } = *locked(&self.hints);
        if written_slots.is_some_and(|written| written != slots) {
            slots.write(&*self.disk, &self.seal)?;
            locked(&self.hints).written_slots.iter_mut().for_each(|written| *written = slots);
        }
        if written_slots.is_some() && synced_admitting != slots.admitting {
            admitting::write(&*self.disk, &self.seal, slots.admitting)?;
            locked(&self.hints).synced_admitting = slots.admitting;
        }
        Ok(())
    }

    fn write_ages(&self) -> io::Result<()> {
        let (runs, waiting) = (self.custody.index().segments.runs(), self.oldest_waiting_save());
        let mut ages = locked(&self.ages);
        runs.inspect(|runs| ages.retain(runs));
        waiting.inspect(|&stamp| ages.on_wait(stamp));
        let clocks = ages.clocks();
        drop(ages);
        ages::write(&*self.disk, &self.seal, clocks)
    }
}

fn log(file: &str, outcome: io::Result<()>) {
    if let Err(error) = outcome {
        tracing::debug!(file, %error, "a hint was not written");
    }
}
