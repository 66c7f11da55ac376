//! The signed headers of blocks that are kept under stand-ins, so that their signers can be reminded of them.
//!
//! The file is one frame, overwritten in place and synced before the next save. If it is intact it has
//! all of them or says whose it lacks, so it is deleted if it cannot be written. Without it the node cannot tell whose blocks
//! its stand-ins are, and says so. A file that could not be read is left as it is, and marked instead.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use swell_protocol::{Aside, Header};

use crate::disk::{Disk, File};
use crate::frame::{MAX_PAYLOAD_BYTES, Seal};
use crate::locked;

pub(crate) const NAME: &str = "aside";
/// An empty file, which says that the other lacks some headers.
const MARK: &str = "aside.partial";
const NOTE_BYTES: usize = 17;

#[derive(Default)]
pub(crate) struct AsideFile {
    state: Mutex<State>,
    /// It is held across a sync, which the other must not be. It says whether this process made the mark.
    writing: Mutex<bool>,
    /// Whether the last flush could neither write, delete nor mark the file.
    has_failed: AtomicBool,
}

#[derive(Default)]
struct State {
    /// What has yet to be written.
    due: Option<Option<Aside>>,
    /// What was last given.
    last: Option<Option<Aside>>,
    /// While it is there, what is due lacks the file's headers.
    old: Option<Old>,
}

/// A file that could not be read when it was asked for.
enum Old {
    Unread(String),
    Read(Option<Aside>),
    Taken,
}

impl AsideFile {
    pub fn read(&self, disk: &dyn Disk, seal: &Seal) -> Option<Aside> {
        read(disk, seal, false).unwrap_or_else(|error| {
            locked(&self.state).old = Some(Old::Unread(format!("{NAME}: {error}")));
            None
        })
    }

    /// Whether there is certainly neither a file nor a mark.
    pub fn is_absent(&self, disk: &dyn Disk) -> bool {
        [NAME, MARK].into_iter().all(|name| matches!(open(disk, name), Ok(None)))
    }

    /// The file may lack some headers, so no start must take it for whole. If the mark cannot be made, nor can
    /// a segment, and the next start finds the same.
    pub fn disown(&self, disk: &dyn Disk) {
        mark(disk, &mut false).ok();
    }

    /// Why the file is unread, if it is.
    pub fn trouble(&self) -> Option<String> {
        let Some(Old::Unread(cause)) = &locked(&self.state).old else { return None };
        Some(cause.clone())
    }

    pub fn retry(&self, disk: &dyn Disk, seal: &Seal) {
        // A bad sector must not hold up a save, so this takes no lock across the read.
        if self.trouble().is_some() {
            let has_marked = *locked(&self.writing);
            if let Ok(headers) = read(disk, seal, has_marked)
                && has_marked == *locked(&self.writing)
            {
                locked(&self.state).old = Some(Old::Read(headers));
            }
        }
    }

    /// What a retry has read, once. The next list must have those headers too.
    pub fn take(&self) -> Option<Option<Aside>> {
        let old = &mut locked(&self.state).old;
        let Some(Old::Read(headers)) = old.take_if(|it| matches!(it, Old::Read(_))) else {
            return None;
        };
        *old = Some(Old::Taken);
        Some(headers)
    }

    pub fn set(&self, headers: Option<Aside>) {
        let mut state = locked(&self.state);
        state.old.take_if(|it| matches!(it, Old::Taken));
        (state.last, state.due) = (Some(headers.clone()), Some(headers));
    }

    /// The directory is another, whose file may be old, or have headers that this process has not seen.
    pub fn renew(&self, disk: &dyn Disk, seal: &Seal) {
        let found = read(disk, seal, false);
        let mut state = locked(&self.state);
        let known = state.last.clone().flatten().unwrap_or_default();
        let has_news = |it: &Aside| {
            it.headers.iter().any(|header| !known.headers.contains(header))
                || it.dropped.iter().any(|(name, slot)| known.dropped.get(name) < Some(slot))
        };
        match found {
            Ok(Some(list)) if has_news(&list) => state.old = Some(Old::Read(Some(list))),
            Ok(_) => {}
            Err(error) => state.old = Some(Old::Unread(format!("{NAME}: {error}"))),
        }
        state.due = state.last.clone();
    }

    /// Whether a restart may find a list that could be neither written again nor deleted. No read can
    /// rule that out: it may fail, or show what is not synced.
    pub fn may_be_stale(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Writes what is due. If that fails it stays due.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) {
        let (mut has_marked, mut state) = (locked(&self.writing), locked(&self.state));
        let (Some(headers), must_stay) = (state.due.take(), state.old.is_some()) else { return };
        drop(state);
        if must_stay {
            let has_failed = mark(disk, &mut has_marked).is_err();
            self.has_failed.store(has_failed, Ordering::Relaxed);
            if has_failed {
                locked(&self.state).due.get_or_insert(headers);
            }
            return;
        }
        if headers.as_ref().is_some_and(|headers| write(disk, seal, headers).is_ok()) {
            // If it stays, the next process only doubts a list that is whole.
            disk.remove(MARK).ok();
            return self.has_failed.store(false, Ordering::Relaxed);
        }
        let has_failed = match disk.remove(NAME).map_err(|error| error.kind()) {
            // The last flush may have deleted it, with no sync.
            Err(io::ErrorKind::NotFound) => self.may_be_stale() && disk.sync_names().is_err(),
            removed => removed.is_err() || disk.sync_names().is_err(),
        };
        self.has_failed.store(has_failed, Ordering::Relaxed);
        if headers.is_some() || has_failed {
            locked(&self.state).due.get_or_insert(headers);
        }
    }
}

fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<Box<dyn File>>> {
    match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}

/// A process that `has_marked` the file still has the headers that it lacks.
fn read(disk: &dyn Disk, seal: &Seal, has_marked: bool) -> io::Result<Option<Aside>> {
    if !has_marked && open(disk, MARK)?.is_some() {
        return Ok(None);
    }
    let Some(file) = open(disk, NAME)? else { return Ok(None) };
    Ok(seal.read(&*file, NAME, 0)?.and_then(|payload| parse(&payload)))
}

fn parse(mut rest: &[u8]) -> Option<Aside> {
    let mut aside = Aside::default();
    while let Some((&bytes, after)) = rest.split_first() {
        let (entry, after) = after.split_at_checked(bytes.into())?;
        match entry.as_chunks() {
            (&[name, slot], []) => {
                let name = u64::from_le_bytes(name);
                // Those before the note about every signer are its exceptions.
                if name == 0 {
                    aside.cleared = std::mem::take(&mut aside.dropped);
                }
                aside.dropped.insert(name, u64::from_le_bytes(slot));
            }
            _ => aside.headers.push(Header::from_bytes(entry).ok()?),
        }
        rest = after;
    }
    Some(aside)
}

fn mark(disk: &dyn Disk, has_marked: &mut bool) -> io::Result<()> {
    *has_marked |= matches!(open(disk, MARK), Ok(None));
    disk.create(MARK)?;
    disk.sync_names()
}

fn write(disk: &dyn Disk, seal: &Seal, aside: &Aside) -> io::Result<()> {
    let mut payload = Vec::new();
    let headers = Vec::from_iter(aside.headers.iter().map(|header| header.to_bytes().to_vec()));
    let taken = headers.iter().map(|header| 1 + header.len()).sum::<usize>();
    let room =
        (MAX_PAYLOAD_BYTES.saturating_sub(taken) / NOTE_BYTES).saturating_sub(aside.dropped.len());
    let notes = aside.cleared.iter().take(room).chain(&aside.dropped);
    let notes = notes.map(|(a, b)| [a.to_le_bytes(), b.to_le_bytes()].concat());
    for entry in headers.into_iter().chain(notes) {
        payload.push(entry.len() as u8);
        payload.extend(entry);
    }
    let file = disk.create(NAME)?;
    file.write_at(0, &seal.frame(NAME, 0, &payload))?;
    file.sync()?;
    disk.sync_names()
}
