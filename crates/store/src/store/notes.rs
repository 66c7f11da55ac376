//! Reading and writing the small files beside custody: slots, ages, rates, tombstones, pins and the witness record.

use std::io;

use swell_codec::Root;
use swell_protocol::custody::DiskNews;
use swell_protocol::{LinkRates, Slot, Span};

use super::Store;
use crate::mutex::locked;
use crate::slots::Slots;
use crate::{ages, rates};

/// What this process would have those files say. Its lock is never held across I/O.
#[derive(Default)]
pub(crate) struct Hints {
    pub slots: Slots,
    /// What the file has.
    written_slots: Slots,
    /// Rates that have yet to be written.
    rates: Option<LinkRates>,
    /// The synced state of the drain mark.
    pub is_draining: bool,
}

/// None of the first four touches the disk. The next run of [`Queue::Write`](crate::Queue::Write) does.
impl Store {
    /// Takes the spans of an [`Output::Witnessed`](swell_protocol::Output::Witnessed).
    pub fn witness(&self, spans: Vec<Span>) {
        self.witness.set(spans);
    }

    /// Takes the link's rates, for the next process.
    pub fn remember(&self, rates: LinkRates) {
        locked(&self.hints).rates = Some(rates);
    }

    /// Takes the slot that the chain has told.
    pub fn note_told(&self, slot: Slot) {
        locked(&self.hints).slots.told = Some(slot);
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

    /// Reads a directory that has come into use, and merges it with what this process knows.
    pub(crate) fn read_notes(&self) {
        let (disk, seal) = (&*self.disk, &self.seal);
        for reading in ages::read(disk, seal) {
            locked(&self.ages).observe(reading);
        }
        let found = Slots::read(disk, seal);
        let mut hints = locked(&self.hints);
        let reached = hints.slots.reached.max(found.reached);
        hints.slots = Slots { told: hints.slots.told.or(found.told), reached };
        hints.written_slots = found;
        drop(hints);
        self.announce(DiskNews::Reached(reached));

        let tombstones = locked(&self.tombstones).read(disk).unwrap_or_default();
        self.custody.index().on_tombstones(&tombstones);
        self.announce(DiskNews::Tombstones(tombstones));
        locked(&self.pins).forget_files();
        self.read_pins();
        self.witness.read(disk, seal);
    }

    pub(crate) fn read_pins(&self) {
        let (records, trouble) = locked(&self.pins).read(&*self.disk, &self.seal);
        locked(&self.health).unread_pins = trouble;
        self.announce(DiskNews::Pins(records));
    }

    /// Writes what has changed. The ages and the pins are written only when the clock `has_ticked`.
    pub(crate) fn write_notes(&self, deleted: &[Root], has_ticked: bool) {
        if !self.disk.may_write() {
            return;
        }
        let (disk, seal) = (&*self.disk, &self.seal);
        log("witness record", self.witness.flush(disk, seal));
        if !deleted.is_empty() {
            log("tombstones", locked(&self.tombstones).add(disk, deleted));
        }
        let mut hints = locked(&self.hints);
        let (rates, slots, written) = (hints.rates.take(), hints.slots, hints.written_slots);
        drop(hints);
        if let Some(rates) = rates {
            log("rates", rates::write(disk, seal, rates));
        }
        if slots != written {
            log(
                "slots",
                slots.write(disk, seal).map(|()| locked(&self.hints).written_slots = slots),
            );
        }
        if has_ticked {
            let runs = self.custody.index().segments.runs();
            let mut ages = locked(&self.ages);
            runs.inspect(|runs| ages.retain(runs));
            let readings = ages.readings();
            drop(ages);
            log("ages", ages::write(disk, seal, readings));
            log("pins", locked(&self.pins).flush(disk, seal));
        }
    }
}

/// A failure is no fault of its own: a disk that fails shows in the next save.
fn log(file: &str, outcome: io::Result<()>) {
    if let Err(error) = outcome {
        tracing::debug!(file, %error, "a note was not written");
    }
}
