//! The grants: to which process this validator has given each other's key, and which processes have run here.
//!
//! Two files have the same frame. They are overwritten in place, so a full disk does not matter, and one is synced
//! before the other is touched. No grant is given until both have it, so either file is enough.
//! The marks of claimed slots are a second frame, on the next page, which an earlier release does not read.

use std::io;
use std::sync::Mutex;

use swell_protocol::Input;
use swell_protocol::signing::GrantNews;
use swell_protocol::wire::Field;
use swell_protocol::wire::claims::MarkTable;
use swell_protocol::wire::grants::{Format5GrantFile, GrantFile};

use crate::disk::{Disk, PAGE_BYTES};
use crate::frame::{Note, Seal};
use crate::mutex::locked;

const NAMES: [&str; 2] = ["grants.0", "grants.1"];
const MARKS_LABEL: &str = "marks";

#[derive(Default)]
pub(crate) struct Grants {
    state: Mutex<State>,
    /// The file to write first, since it may be torn. This lock is held across syncs, which `state` must not be.
    first: Mutex<usize>,
}

#[derive(Default)]
struct State {
    /// What the protocol last gave.
    given: Option<GrantFile>,
    /// True if the files lack that, and if the protocol waits to hear that they have it.
    is_due: bool,
    is_awaited: bool,
    /// Why neither file has been read.
    trouble: Option<String>,
    /// What the protocol has yet to hear of the last read, and of the last write.
    found: Option<GrantNews>,
    saved: Option<GrantNews>,
}

fn note(name: &'static str) -> Note {
    Note { name, label: "grants of format 6", copies: 1 }
}

/// Reads one file, which format 5 may have written under its own label.
fn read(name: &'static str, disk: &dyn Disk, seal: &Seal) -> io::Result<Option<Box<GrantFile>>> {
    if let Some(mut file) = note(name).read::<Box<GrantFile>>(disk, seal)? {
        let marks = seal.read(&*disk.open(name)?, MARKS_LABEL, marks_offset(&file))?;
        file.marks.0 = marks.and_then(|it| MarkTable::decoded(&it).ok()).unwrap_or_default();
        return Ok(Some(file));
    }
    let old = Note { label: name, ..note(name) }.read::<Format5GrantFile>(disk, seal)?;
    Ok(old.map(|it| Box::new(it.into())))
}

fn marks_offset(file: &GrantFile) -> u64 {
    Seal::framed_bytes(file.encoded().len()).next_multiple_of(PAGE_BYTES) as u64
}

/// Writes and syncs one file.
fn write(name: &'static str, disk: &dyn Disk, seal: &Seal, file: &GrantFile) -> io::Result<()> {
    note(name).write(disk, seal, file)?;
    let (opened, at) = (disk.open(name)?, marks_offset(file));
    let mut pages = seal.frame(MARKS_LABEL, at, &file.marks.0.encoded());
    pages.resize(pages.len().next_multiple_of(PAGE_BYTES), 0);
    opened.write_at(at, &pages)?;
    opened.sync()
}

impl Grants {
    /// Reads the files: at the start, after a failed read, or in a directory that has replaced ours.
    pub fn read(&self, disk: &dyn Disk, seal: &Seal) {
        let mut first = locked(&self.first);
        let [one, other] = NAMES.map(|name| read(name, disk, seal));
        *first = usize::from(matches!(one, Ok(Some(_))));
        let mut state = locked(&self.state);
        state.is_due = state.given.is_some();
        let found = match (one, other) {
            // Either file's marks may be torn, while its grants are whole.
            (Ok(Some(mut file)), Ok(Some(other))) => {
                let (marks, others) = (&mut file.marks.0.0, other.marks.0.0);
                if *marks != others {
                    *first = usize::from(!marks.is_empty());
                    marks.extend(others);
                }
                Some(file)
            }
            (Ok(Some(file)), _) | (_, Ok(Some(file))) => Some(file),
            (Err(error), _) | (_, Err(error)) if !state.is_due => {
                state.trouble = Some(format!("grants: {error}"));
                state.found = Some(GrantNews::Unread);
                return;
            }
            _ => None,
        };
        (state.found, state.trouble) = (Some(GrantNews::Read(found)), None);
    }

    pub fn trouble(&self) -> Option<String> {
        locked(&self.state).trouble.clone()
    }

    pub fn has_news(&self) -> bool {
        let state = locked(&self.state);
        state.found.is_some() || state.saved.is_some()
    }

    pub fn take_news(&self) -> Vec<Input> {
        let mut state = locked(&self.state);
        [state.found.take(), state.saved.take()].into_iter().flatten().map(Input::Grants).collect()
    }

    pub fn set(&self, file: GrantFile) {
        let mut state = locked(&self.state);
        (state.given, state.is_due, state.is_awaited) = (Some(file), true, true);
    }

    /// The disk takes no write at present, so nothing that is due will be synced soon.
    pub fn on_unwritable(&self) {
        let mut state = locked(&self.state);
        if state.is_due && state.is_awaited {
            state.saved = Some(GrantNews::Failed);
        }
    }

    /// Writes and syncs what is due. If that fails it stays due.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let (mut first, mut state) = (locked(&self.first), locked(&self.state));
        let Some(file) = state.given.as_ref().filter(|_| state.is_due).cloned() else {
            return Ok(());
        };
        state.is_due = false;
        drop(state);
        let outcome = (0..NAMES.len()).try_for_each(|_| {
            write(NAMES[*first], disk, seal, &file)?;
            *first ^= 1;
            Ok(())
        });
        let outcome = outcome.and_then(|()| disk.sync_names());
        let mut state = locked(&self.state);
        state.is_due |= outcome.is_err();
        if outcome.is_err() && state.is_awaited {
            state.saved = Some(GrantNews::Failed);
        } else if !state.is_due && std::mem::take(&mut state.is_awaited) {
            state.saved = Some(GrantNews::Saved);
        }
        outcome
    }
}
