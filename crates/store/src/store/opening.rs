//! Taking a directory into use: listing it, learning whose it is, and reading the guard.
//!
//! Only another's identity, or a lack of permission, stops a node. Any other step that fails is left
//! for the next attempt, and the store does meanwhile what the steps before it allow.

use std::io;

use swell_protocol::custody::DiskNews;

use super::Store;
use super::place::Locked;
use crate::disk::is_disks_fault;
use crate::error::{Fault, OpenError};
use crate::format::{FORMAT_VERSION, segment_number};
use crate::frame::Mark;
use crate::identity::Record;
use crate::manifest::Manifest;
use crate::mutex::locked;
use crate::{admitting, drain, format3, format5, guard, identity, retention, slots};

#[derive(Default)]
pub(crate) struct Opening {
    was_locked: bool,
    /// Whether a node has run here. Absent until the directory has been listed.
    is_used: Option<bool>,
    /// True if it had neither custody nor the note of slots, as after a first start that failed.
    is_blank: bool,
    /// Whether the identity has been read, or written.
    is_identified: bool,
    /// The identity, if it was lost or gave an earlier format. A later read may show a new one that is torn or not synced.
    outdated: Option<Record>,
    /// Whether a record with our seal has been found.
    has_our_seal: bool,
}

impl Store {
    /// Whether a node had run in this directory before it was opened, or may have.
    pub fn was_used(&self) -> bool {
        let opening = locked(&self.opening);
        let is_blank = opening.is_blank && self.guard.is_open() && self.guard.last_slot().is_none();
        opening.is_used != Some(false) && !is_blank
    }

    /// Why the directory has proved to be another's, if it was unread at the start. The node must stop.
    /// This does not touch the disk.
    pub fn take_refusal(&self) -> Option<OpenError> {
        locked(&self.health).refusal.take()
    }

    /// Does what is left to do again, and keeps what would have stopped the start.
    pub(crate) fn try_opening(&self) {
        let was_open = self.disk.is_open();
        if let Err(foreign) = self.go_on_opening()
            && !matches!(foreign, OpenError::Io(_))
        {
            locked(&self.health).refusal = Some(foreign);
        }
        if !was_open && self.disk.is_open() {
            self.migrate();
            self.read_notes();
        }
    }

    /// Does what is left to do, and notes in the store's health why that was not all.
    pub(crate) fn go_on_opening(&self) -> Result<(), OpenError> {
        let mut opening = locked(&self.opening);
        let mut step = "the data directory";
        let outcome = self.take_steps(&mut opening, &mut step);
        let (fault, outcome) = match outcome {
            Ok(()) => (None, Ok(())),
            Err(OpenError::Io(error)) if !opening.was_locked && !is_disks_fault(&error) => {
                (Some(Fault::Failed(error.to_string())), Err(error.into()))
            }
            Err(OpenError::Io(error)) => {
                let is_forbidden = error.kind() == io::ErrorKind::PermissionDenied;
                let (cause, refusal) = (format!("{step}: {error}"), io::Error::from(error.kind()));
                let fault = if opening.is_used == Some(false) || !opening.was_locked {
                    error.into()
                } else {
                    Fault::Unread(cause)
                };
                (Some(fault), if is_forbidden { Err(refusal.into()) } else { Ok(()) })
            }
            Err(foreign) => {
                self.disk.set_open(false);
                self.guard.close();
                (Some(Fault::Failed(foreign.to_string())), Err(foreign))
            }
        };
        let mut health = locked(&self.health);
        // A write that was refused for that reason has left it as its own, and no other may come.
        if let Some(past) = std::mem::replace(&mut health.unopened, fault)
            && health.unopened.is_none()
        {
            health.fault.take_if(|it| *it == past);
            health.unreserved.take_if(|it| *it == past);
        }
        outcome
    }

    fn take_steps(&self, opening: &mut Opening, step: &mut &str) -> Result<(), OpenError> {
        let (disk, (chain, key)) = (&*self.disk.inner, &self.owner);
        if !opening.was_locked {
            *locked(&self.lock) = Some(Locked::take(disk)?);
            opening.was_locked = true;
        }
        let is_used = match opening.is_used {
            Some(is_used) => is_used,
            None => {
                let names = disk.list()?;
                self.custody.discover(&names);
                self.custody.index().old_promise = retention::of_marks(&names);
                self.read_archive_mark(&names);
                let is_draining = names.iter().any(|name| name == drain::NAME);
                locked(&self.hints).is_draining = is_draining;
                self.announce(DiskNews::Draining(Ok(is_draining)));
                locked(&self.health).is_listed = true;
                opening.is_blank =
                    !names.iter().any(|it| it == slots::NOTE.name || segment_number(it).is_some());
                let is_sign =
                    |name: &String| name == identity::NAME || segment_number(name).is_some();
                *opening.is_used.insert(names.iter().any(is_sign))
            }
        };
        let mut unread = Ok(());
        // With its identity lost, another's files would read as empty, and be pruned.
        let check_seal = || match identity::resembles(disk, chain, key) {
            true => Ok(()),
            false => self.is_ours().map(drop),
        };
        if !opening.is_identified && !is_used {
            check_seal()?;
            // The guard comes first, so that a marked directory has always had one.
            self.guard.open(disk, false)?;
            identity::write(disk, chain, key)?;
        } else if !opening.is_identified {
            *step = identity::NAME;
            let record =
                match opening.outdated.map_or_else(|| identity::check(disk, chain, key), Ok) {
                    // The operator has deleted a file that could never be read.
                    Err(OpenError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                        Ok(Record::Lost)
                    }
                    record => record,
                };
            let mended = match record {
                Ok(Record::Intact) => Ok(()),
                Ok(record @ Record::Outdated(format)) => {
                    if opening.outdated.replace(record).is_none() {
                        tracing::info!("migrating the data directory to format {}", FORMAT_VERSION);
                    }
                    if format < format5::FORMAT_VERSION {
                        locked(&self.hints).implied_admitting = admitting::UNKNOWN;
                    }
                    // An earlier release would delete whatever is saved under its identity.
                    self.disk.set_open(false);
                    if format == format3::FORMAT_VERSION {
                        format3::delete_stale_rounds(disk, &self.seal)?;
                    }
                    identity::write(disk, chain, key)?;
                    Ok(())
                }
                Ok(Record::Damaged) => check_seal().map(|()| identity::write(disk, chain, key))?,
                Ok(Record::Lost) => {
                    if opening.outdated.is_none() {
                        check_seal()?;
                    }
                    opening.outdated = Some(Record::Lost);
                    match identity::write(disk, chain, key) {
                        Err(error) if !self.is_migrated() => return Err(error.into()),
                        written => written,
                    }
                }
                // What bears our seal shows whose directory this is.
                Err(OpenError::Io(error))
                    if opening.has_our_seal || (self.is_ours()? && self.is_migrated()) =>
                {
                    (opening.has_our_seal, unread) = (true, Err(error.into()));
                    Ok(())
                }
                Err(error) => return Err(error),
            };
            // The last process may have died with names unsynced. A failing disk does not stop us.
            if let Err(error) = mended.and_then(|()| disk.sync_names()) {
                tracing::warn!(%error, "cannot sync the data directory; check the disk");
            }
        }
        opening.is_identified = unread.is_ok();
        self.disk.set_open(true);
        self.guard.open(disk, is_used).inspect_err(|_| *step = guard::NAME)?;
        unread
    }

    /// True if a segment begins in the present format. None is written before the identity gives that format.
    fn is_migrated(&self) -> bool {
        let disk = &*self.disk.inner;
        let mut names = disk.list().unwrap_or_default();
        names.sort_unstable();
        names.iter().rev().filter(|name| segment_number(name).is_some()).any(|name| {
            let first = disk.open(name).and_then(|file| self.seal.read(&*file, name, 0));
            first.ok().flatten().is_some_and(|payload| Manifest::is_current(&payload))
        })
    }

    /// Whether the guard or any segment has our seal. If none has, one that is plainly another's is an
    /// error, and so is one that is unread.
    pub(crate) fn is_ours(&self) -> Result<bool, OpenError> {
        let (disk, mut mark) = (&*self.disk.inner, Mark::None);
        let mut names = disk.list()?;
        names.retain(|name| name == guard::NAME || segment_number(name).is_some());
        // The guard, and then the newest custody.
        names.sort_unstable_by(|a, b| b.cmp(a));
        for name in names {
            let found = disk.open(&name).and_then(|file| self.seal.mark(&*file, &name));
            mark = mark.or(match found.unwrap_or_else(Mark::Unread) {
                Mark::Unread(error) => {
                    Mark::Unread(io::Error::new(error.kind(), format!("{name}: {error}")))
                }
                found => found,
            });
            if let Mark::Ours = mark {
                break;
            }
        }
        match mark {
            Mark::None => Ok(false),
            Mark::Unread(error) => Err(error.into()),
            Mark::Anothers => Err(OpenError::OtherSeal),
            Mark::Ours => Ok(true),
        }
    }
}
