//! Where each validator has signed, so that one that has lost its disk can be told after a restart here.
//!
//! Two files take turns, so a crash in a write leaves the other. Each is a row of frames, overwritten in
//! place. Every span that was ever written stays true, so a start takes all that it finds in both.
//! A file that could not be read is a fault, and is not written until it has been.

use std::io;
use std::sync::Mutex;

use swell_protocol::{Input, Span, spans_from_bytes, spans_to_bytes};

use crate::disk::Disk;
use crate::frame::Seal;
use crate::locked;

const NAMES: [&str; 2] = ["traces.0", "traces.1"];
/// A frame begins at each multiple of this, and so many spans fit it.
const FRAME_BYTES: usize = crate::disk::PAGE_BYTES;
const FRAME_SPANS: usize = 12;

#[derive(Default)]
pub(crate) struct TraceFiles {
    state: Mutex<State>,
    /// The files that may be written, the next one first. It is held across a sync, which the other must not be.
    turns: Mutex<Vec<&'static str>>,
}

#[derive(Default)]
struct State {
    /// What was last given, and whether it has yet to be written.
    last: Option<Vec<Span>>,
    is_due: bool,
    has_failed: bool,
    /// What was read late, and whether it has been taken. It is written too, until a later list has it.
    found: Vec<Span>,
    is_news: bool,
    /// Why a file is unread.
    trouble: Option<String>,
}

impl TraceFiles {
    pub fn read(&self, disk: &dyn Disk, seal: &Seal) -> Vec<Span> {
        let (mut spans, mut trouble) = (Vec::new(), None);
        let mut is_read = |name: &&str| {
            let outcome = read(disk, seal, name, &mut spans);
            outcome.inspect_err(|error| trouble = Some(format!("{name}: {error}"))).is_ok()
        };
        let readable = NAMES.into_iter().filter(&mut is_read).collect();
        *locked(&self.turns) = readable;
        locked(&self.state).trouble = trouble;
        spans
    }

    /// Reads the files under a running node: they were unread, or the directory may be another.
    pub fn read_again(&self, disk: &dyn Disk, seal: &Seal) {
        // Nothing is written until what is found is among it.
        locked(&self.turns).clear();
        let late = Self::default();
        let spans = late.read(disk, seal);
        let mut state = locked(&self.state);
        state.found.extend(spans);
        state.found.sort_by_key(|span| (span[0].proposer, span.map(|it| it.slot)));
        state.found.dedup();
        (state.is_news, state.is_due) = (true, state.last.is_some());
        state.trouble = locked(&late.state).trouble.take();
        drop(state);
        *locked(&self.turns) = std::mem::take(&mut locked(&late.turns));
    }

    pub fn trouble(&self) -> Option<String> {
        locked(&self.state).trouble.clone()
    }

    /// Whether the last write failed.
    pub fn has_failed(&self) -> bool {
        locked(&self.state).has_failed
    }

    /// What has been read again, once.
    pub fn take(&self) -> Option<Input> {
        let mut state = locked(&self.state);
        let is_unread = state.trouble.is_some();
        std::mem::take(&mut state.is_news)
            .then(|| Input::Traces { spans: state.found.clone(), is_unread })
    }

    pub fn set(&self, spans: Vec<Span>) {
        let mut state = locked(&self.state);
        (state.last, state.is_due) = (Some(spans), true);
        if !state.is_news {
            state.found.clear();
        }
    }

    /// Writes what is due. If that fails it stays due, for the same file.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let (mut turns, mut state) = (locked(&self.turns), locked(&self.state));
        let Some(name) = turns.first().filter(|_| state.is_due) else { return Ok(()) };
        let spans = [state.last.as_deref().unwrap_or_default(), &state.found].concat();
        state.is_due = false;
        drop(state);
        let outcome = write(disk, seal, name, &spans).inspect(|()| turns.rotate_left(1));
        let mut state = locked(&self.state);
        state.has_failed = outcome.is_err();
        state.is_due |= outcome.is_err();
        outcome
    }
}

fn read(disk: &dyn Disk, seal: &Seal, name: &str, spans: &mut Vec<Span>) -> io::Result<()> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        file => file?,
    };
    for at in (0..file.bytes()?).step_by(FRAME_BYTES) {
        spans.extend(spans_from_bytes(&seal.read(&*file, name, at)?.unwrap_or_default()));
    }
    Ok(())
}

fn write(disk: &dyn Disk, seal: &Seal, name: &str, spans: &[Span]) -> io::Result<()> {
    let mut bytes = Vec::new();
    for spans in spans.chunks(FRAME_SPANS) {
        bytes.resize(bytes.len().next_multiple_of(FRAME_BYTES), 0);
        bytes.extend(seal.frame(name, bytes.len() as u64, &spans_to_bytes(spans)));
    }
    let file = disk.create(name)?;
    let is_new = file.bytes()? == 0;
    file.write_at(0, &bytes)?;
    file.truncate(bytes.len() as u64)?;
    file.sync()?;
    if is_new { disk.sync_names() } else { Ok(()) }
}
