//! Carrying out the protocol's [`DiskJob`]s.
//!
//! A driver [submits](Store::submit) a job, which never blocks, and then has some thread [run](Store::run)
//! the job's queue. The answers wait in order until the driver [takes](Store::take_news) them. The node gives each
//! queue a thread, and the simulator runs them in virtual time.

use std::collections::{BTreeMap, VecDeque};

use swell_codec::Root;
use swell_protocol::custody::{DiskJob, DiskNews, Leap};
use swell_protocol::{ClaimKey, DiskError, IndexSet, Save, Time};

use super::Store;
use crate::ages::Stamp;
use crate::custody::{Addition, Position};
use crate::error::Fault;
use crate::index::Part;
use crate::mutex::locked;
use crate::{drain, pins};

/// The protocol bounds its saves and its reads, so only a disk that has stopped altogether fills a queue.
const MAX_READS: usize = 512;
const MAX_WRITES: usize = 1 << 18;
/// Planning to free space walks the whole index. A larger index is walked only once a second.
const SMALL_INDEX: usize = 2048;

/// A queue of jobs. None waits for another, so each can have its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// All that changes the disk. One run does all of it in order, and its saves share one sync.
    Write,
    /// Reads of chunks. One run does one.
    Read,
    /// The check that the files are still at their paths, which receipts wait for.
    Look,
}

#[derive(Default)]
pub(crate) struct Jobs {
    writes: Vec<Write>,
    reads: VecDeque<(Root, IndexSet)>,
    /// True if a [`DiskJob::Age`] has come since the last run of the writes.
    has_ticked: bool,
}

enum Write {
    Save(Box<Save>, Stamp),
    Delete { root: Root, keys: Vec<ClaimKey>, reports_seen: u64 },
    Draining(bool),
    Pins { records: Vec<pins::Record>, is_all: bool },
}

impl Store {
    /// Starts or advances the clock by which claims age. [`submit`](Self::submit) does so too.
    pub fn tick(&self, now: Time) {
        locked(&self.ages).tick(now);
    }

    /// Takes a job, and says which queue to [run](Self::run). If that queue is full, it gives `None`, and the
    /// job's failure is in the [news](Self::take_news). It does not touch the disk.
    pub fn submit(&self, now: Time, job: DiskJob) -> Option<Queue> {
        let stamp = locked(&self.ages).tick(now);
        let reports_seen = self.reports_taken();
        let mut jobs = locked(&self.jobs);
        let write = match job {
            DiskJob::Look => return Some(Queue::Look),
            DiskJob::Load(root, _) if jobs.reads.len() >= MAX_READS => {
                self.post(|_| DiskNews::Loaded(root, Err(DiskError)));
                return None;
            }
            DiskJob::Load(root, chunks) => {
                jobs.reads.push_back((root, chunks));
                return Some(Queue::Read);
            }
            DiskJob::Age(_) => {
                jobs.has_ticked = true;
                return Some(Queue::Write);
            }
            DiskJob::DeletedBefore(slot) => {
                locked(&self.hints).slots.on_deleted(slot);
                return Some(Queue::Write);
            }
            DiskJob::Leapt(to) => {
                let slots = &mut locked(&self.hints).slots;
                slots.leap = Some(Leap { to, deleted_before: slots.deleted_before });
                return Some(Queue::Write);
            }
            DiskJob::Emptied(slot) => {
                locked(&self.hints).slots.emptied_in = slot;
                return Some(Queue::Write);
            }
            DiskJob::Admitting(note) => {
                locked(&self.hints).slots.admitting = note;
                return Some(Queue::Write);
            }
            DiskJob::Reached(slot) => {
                let mut hints = locked(&self.hints);
                hints.slots.reached = slot.max(hints.unreported_slot);
                return Some(Queue::Write);
            }
            DiskJob::Save(save) => Write::Save(save, stamp),
            DiskJob::Delete(root, keys) => Write::Delete { root, keys, reports_seen },
            DiskJob::Draining(is_draining) => Write::Draining(is_draining),
            DiskJob::Pins { records, is_all } => {
                jobs.writes
                    .retain(|write| !(is_all && matches!(write, Write::Pins { is_all: true, .. })));
                Write::Pins { records, is_all }
            }
        };
        if jobs.writes.len() < MAX_WRITES {
            jobs.writes.push(write);
            return Some(Queue::Write);
        }
        match write {
            Write::Save(save, _) => self.post(|_| DiskNews::Saved(save.id, Err(DiskError))),
            Write::Pins { is_all: false, .. } => self.announce(DiskNews::PinsSaved(Err(DiskError))),
            Write::Draining(_) => self.post(|_| DiskNews::Draining(Err(DiskError))),
            Write::Delete { .. } | Write::Pins { .. } => {}
        }
        None
    }

    /// Does the work of a queue. It blocks.
    pub fn run(&self, queue: Queue) {
        match queue {
            Queue::Write => self.run_writes(),
            Queue::Read => {
                let Some((root, chunks)) = locked(&self.jobs).reads.pop_front() else { return };
                let pieces = self.load(root, &chunks).or(Err(DiskError));
                self.post(|_| DiskNews::Loaded(root, pieces));
            }
            Queue::Look => {
                self.check();
                self.post(|_| DiskNews::Looked);
            }
        }
    }

    fn run_writes(&self) {
        let _in_order = locked(&self.writing);
        let (writes, has_ticked) = {
            let mut jobs = locked(&self.jobs);
            (std::mem::take(&mut jobs.writes), std::mem::take(&mut jobs.has_ticked))
        };
        let (mut saves, mut deleted) = (Vec::<(Save, Stamp)>::new(), Vec::new());
        let mut appends = 0;
        for write in writes {
            match write {
                Write::Save(save, stamp) => saves.push((*save, stamp)),
                Write::Delete { root, keys, reports_seen } => {
                    // A deletion may overtake the saves of other roots.
                    if saves.iter().any(|(save, _)| save.commitment.root() == root) {
                        self.save_all(std::mem::take(&mut saves));
                    }
                    self.note_deleted(&keys);
                    let is_gone = self.delete_claims(root, &keys, reports_seen);
                    deleted.extend(is_gone.then_some(root));
                }
                Write::Draining(is_draining) => {
                    self.save_all(std::mem::take(&mut saves));
                    let outcome = self.write_drain_mark(is_draining).or(Err(DiskError));
                    self.post(|_| DiskNews::Draining(outcome.map(|()| is_draining)));
                }
                Write::Pins { records, is_all } => {
                    locked(&self.pins).add(records, is_all);
                    appends += usize::from(!is_all);
                }
            }
        }
        self.save_all(saves);
        for _ in 0..appends {
            self.announce(DiskNews::PinsSaved(self.write_pins().or(Err(DiskError))));
        }
        locked(&self.tombstones).add(&deleted);
        self.write_notes(has_ticked);
        self.free_space(has_ticked);
        if !deleted.is_empty() && locked(&self.health).unwritten.is_some() {
            // A full disk may have room now, and the next save would take it.
            self.write_notes(false);
        }
    }

    /// The stamp of the first save that no run has taken yet.
    pub(crate) fn oldest_waiting_save(&self) -> Option<Stamp> {
        locked(&self.jobs).writes.iter().find_map(|write| match write {
            Write::Save(_, stamp) => Some(*stamp),
            _ => None,
        })
    }

    /// A failure ends the use of that segment. The next saves try a new one, which owes nothing to
    /// the failed sync, so custody resumes by itself when the disk does.
    fn save_all(&self, saves: Vec<(Save, Stamp)>) {
        let Some(&(_, stamp)) = saves.first() else { return };
        let promised = Vec::from_iter(saves.iter().map(|(save, _)| {
            let keys = Vec::from_iter(save.claims.iter().map(|claim| claim.key()));
            (save.id, save.commitment.root(), save.chunks.indexes(), keys)
        }));
        let slot = saves.iter().flat_map(|(save, _)| &save.claims).filter_map(|it| it.slot()).max();
        let outcome = self.prepare_to_write().and_then(|()| {
            let mut added = BTreeMap::<Root, IndexSet>::new();
            let addition = |(Save { commitment, claims, chunks, .. }, stamp)| {
                let added = added.entry(commitment.root()).or_default();
                let chunks = self.custody.lacking(commitment.root(), chunks, added);
                added.add_all(&chunks.indexes());
                let claims = claims.into_iter().map(|claim| (claim, stamp)).collect();
                Addition { commitment, claims, chunks }
            };
            let additions = saves.into_iter().map(addition).collect();
            Ok(self.custody.append(additions, Position { slot, time: Some(stamp.time) })?)
        });
        locked(&self.ages).on_wait(stamp);
        self.on_saved(promised.len(), &outcome);
        for (id, root, chunks, keys) in promised {
            self.note_saved_items(root, chunks.is_empty().then_some(&keys));
            // A loss that another thread has noticed meanwhile is reported first, and must not be undone.
            self.post(|index| {
                let is_held = index.get(root).is_some_and(|entry| {
                    chunks.is_subset(&entry.chunks(Part::sound))
                        && keys.iter().all(|key| entry.claims.contains_key(key))
                });
                DiskNews::Saved(id, (outcome.is_ok() && is_held).then_some(()).ok_or(DiskError))
            });
        }
    }

    fn write_pins(&self) -> Result<(), Fault> {
        self.prepare_to_write()?;
        Ok(self.flush_pins()?)
    }

    fn write_drain_mark(&self, is_draining: bool) -> Result<(), Fault> {
        self.prepare_to_write()?;
        drain::write(&*self.disk, is_draining)?;
        locked(&self.hints).is_draining = is_draining;
        Ok(())
    }

    fn free_space(&self, has_ticked: bool) {
        if has_ticked {
            self.custody.allow_copying();
        }
        let index = self.custody.index();
        let is_due = index.may_have_garbage && (has_ticked || index.len() <= SMALL_INDEX);
        drop(index);
        if !is_due || self.notice_changes() || !self.disk.may_write() {
            return;
        }
        let fault = self.last_save_fault();
        // A segment may be the only record of its headers. But a full disk must be able to empty.
        let may_delete = || match self.witness.flush(&*self.disk, &self.seal) {
            Ok(()) => true,
            Err(error) => {
                let is_full = Fault::from(error) == Fault::Full || fault == Some(Fault::Full);
                if is_full {
                    self.witness.mark_unwritten(&*self.disk, self.reached());
                }
                is_full
            }
        };
        self.custody.free_space(fault.is_none(), may_delete);
    }
}
