//! The witness record: where each validator has signed, so that one that has lost its disk can be told after a
//! restart here.
//!
//! Two files take turns, so a crash in a write leaves the other. Each is a row of frames, overwritten in
//! place. Every span that was ever written stays true, so a start takes all that it finds in both.
//! A file that could not be read is a fault, and is not written until it has been.
//!
//! An empty file `traces.gap.SLOT` says that the record may lack headers up to that slot: a twin was the witness
//! then, or a full disk had to delete them first. The slot is in the name, since a full disk has no room for content.

mod grants;

use std::io;
use std::sync::Mutex;

use swell_protocol::{Header, Input, Slot, Span};

use crate::disk::Disk;
use crate::format3;
use crate::frame::{Seal, items};
use crate::mutex::locked;

const NAMES: [&str; 2] = ["traces.0", "traces.1"];
const GAP_PREFIX: &str = "traces.gap.";
/// A frame begins at each multiple of this, and so many spans fit it.
const FRAME_BYTES: usize = crate::disk::PAGE_BYTES;
const FRAME_SPANS: usize = 12;

#[derive(Default)]
pub(crate) struct Witness {
    pub grants: grants::Grants,
    state: Mutex<State>,
    /// The files that may be written, the next one first. It is held across a sync, which `state` must not be.
    turns: Mutex<Vec<&'static str>>,
}

#[derive(Default)]
struct State {
    /// What the protocol last gave.
    given: Vec<Span>,
    /// What was read. It is written too, until the protocol has taken it and given its spans again.
    found: Vec<Span>,
    /// True until the protocol has taken `found`.
    is_news: bool,
    /// True if no file has these spans.
    is_due: bool,
    /// Why a file is unread.
    trouble: Option<String>,
    /// The last slot of a gap that was read, or that the protocol gave.
    missed: Option<Slot>,
    /// The last slot of a gap that ends when these spans are written.
    unwritten: Option<Slot>,
    /// The slots of the gaps that the disk has, in order.
    marked: Vec<Slot>,
}

impl Witness {
    /// Reads the files: at the start, after a failed read, or in a directory that has replaced ours.
    pub fn read(&self, disk: &dyn Disk, seal: &Seal) {
        self.grants.read(disk, seal);
        // Nothing is written until what is found is among it.
        locked(&self.turns).clear();
        let (mut spans, mut readable) = (Vec::new(), Vec::new());
        let mut trouble =
            format3::read_aside(disk, seal, &mut spans).err().map(|it| it.to_string());
        for name in NAMES {
            let first = spans.len();
            match read(disk, seal, name, &mut spans) {
                Ok(()) => readable.push((spans[first..].iter().map(|it| it[1].slot).max(), name)),
                Err(error) => trouble = Some(format!("{name}: {error}")),
            }
        }
        // The older file is overwritten first.
        readable.sort_unstable();
        let marked = read_gaps(disk).unwrap_or_else(|error| {
            trouble = Some(format!("{GAP_PREFIX}*: {error}"));
            Vec::new()
        });
        let mut state = locked(&self.state);
        (state.missed, state.marked) = (state.missed.max(marked.last().copied()), marked);
        state.found.extend(spans);
        state.found.sort_by_key(|span| (span[0].proposer, span.map(|it| it.slot)));
        state.found.dedup();
        (state.is_news, state.is_due, state.trouble) = (true, !state.given.is_empty(), trouble);
        drop(state);
        *locked(&self.turns) = readable.into_iter().map(|(_, name)| name).collect();
    }

    pub fn trouble(&self) -> Option<String> {
        self.grants.trouble().or_else(|| locked(&self.state).trouble.clone())
    }

    pub fn has_news(&self) -> bool {
        self.grants.has_news() || locked(&self.state).is_news
    }

    /// What has been read, once.
    pub fn take_news(&self) -> Vec<Input> {
        let grants = self.grants.take_news();
        let mut state = locked(&self.state);
        if !std::mem::take(&mut state.is_news) {
            return grants;
        }
        let read =
            Input::Witnessed { spans: state.found.clone(), is_unread: state.trouble.is_some() };
        state.missed.map(Input::Missed).into_iter().chain([read]).chain(grants).collect()
    }

    pub fn set(&self, spans: Vec<Span>) {
        let mut state = locked(&self.state);
        (state.given, state.is_due) = (spans, true);
        if !state.is_news {
            state.found.clear();
        }
    }

    /// Has the next flush write all that is known.
    pub fn mark_due(&self) {
        locked(&self.state).is_due = true;
    }

    /// The protocol's spans may lack headers up to this slot. It can lower only a slot that it has been given.
    pub fn set_missed(&self, slot: Slot) {
        let mut state = locked(&self.state);
        state.missed = state.missed.filter(|_| state.is_news).max(Some(slot));
    }

    /// Headers up to this slot are about to be deleted, although a flush has failed. If the gap cannot be
    /// marked either, each later flush tries again.
    pub fn mark_unwritten(&self, disk: &dyn Disk, slot: Slot) {
        let (_writing, mut state) = (locked(&self.turns), locked(&self.state));
        state.unwritten = state.unwritten.max(Some(slot));
        drop(state);
        self.write_gap(disk).ok();
    }

    /// Writes and syncs what is due. If that fails it stays due, for the same file.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let grants = self.grants.flush(disk, seal);
        let mut turns = locked(&self.turns);
        self.write_spans(disk, seal, &mut turns).and(self.write_gap(disk)).and(grants)
    }

    /// The new mark is synced before the others go.
    fn write_gap(&self, disk: &dyn Disk) -> io::Result<()> {
        let state = locked(&self.state);
        let (gap, marked) = (state.missed.max(state.unwritten), state.marked.clone());
        drop(state);
        if let Some(slot) = gap.filter(|slot| !marked.contains(slot)) {
            disk.create(&format!("{GAP_PREFIX}{slot}"))?;
            disk.sync_names()?;
        }
        // A mark that stays is only more careful than need be.
        for slot in marked.into_iter().filter(|&slot| Some(slot) != gap) {
            disk.remove(&format!("{GAP_PREFIX}{slot}")).ok();
        }
        locked(&self.state).marked = Vec::from_iter(gap);
        Ok(())
    }

    fn write_spans(&self, disk: &dyn Disk, seal: &Seal, turns: &mut [&str]) -> io::Result<()> {
        let mut state = locked(&self.state);
        if !state.is_due {
            return Ok(());
        }
        let name = *turns.first().ok_or_else(|| io::Error::other("both files are unread"))?;
        let spans = [&state.given[..], &state.found].concat();
        state.is_due = false;
        drop(state);
        write(disk, seal, name, &spans).inspect_err(|_| self.mark_due())?;
        turns.rotate_left(1);
        locked(&self.state).unwritten = None;
        Ok(())
    }
}

fn read_gaps(disk: &dyn Disk) -> io::Result<Vec<Slot>> {
    let slot_of = |name: String| name.strip_prefix(GAP_PREFIX)?.parse().ok();
    let mut slots = Vec::from_iter(disk.list()?.into_iter().filter_map(slot_of));
    slots.sort_unstable();
    Ok(slots)
}

fn read(disk: &dyn Disk, seal: &Seal, name: &str, spans: &mut Vec<Span>) -> io::Result<()> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        file => file?,
    };
    for at in (0..file.bytes()?).step_by(FRAME_BYTES) {
        let payload = seal.read(&*file, name, at)?.unwrap_or_default();
        let headers = Vec::from_iter(items(&payload).map_while(|it| Header::from_bytes(it).ok()));
        spans.extend(headers.as_chunks().0);
    }
    Ok(())
}

fn write(disk: &dyn Disk, seal: &Seal, name: &str, spans: &[Span]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for spans in spans.chunks(FRAME_SPANS) {
        let headers = spans.as_flattened().iter().map(Header::to_bytes);
        let payload = Vec::from_iter(headers.flat_map(|it| [vec![it.len() as u8], it]).flatten());
        bytes.resize(bytes.len().next_multiple_of(FRAME_BYTES), 0);
        bytes.extend(seal.frame(name, bytes.len() as u64, &payload));
    }
    let file = disk.create(name)?;
    let is_new = file.bytes()? == 0;
    file.write_at(0, &bytes)?;
    file.truncate(bytes.len() as u64)?;
    file.sync()?;
    if is_new { disk.sync_names() } else { Ok(()) }
}
