//! Where each validator has signed, so that one that has lost its disk can be told after a restart here.
//!
//! Two files take turns, so a crash in a write leaves the other. Each is a row of frames, overwritten in
//! place. Every span that was ever written stays true, so a start takes all that it finds in both.
//! A file that could not be read then is not written.

use std::io;
use std::sync::Mutex;

use swell_protocol::{Span, spans_from_bytes, spans_to_bytes};

use crate::disk::Disk;
use crate::frame::Seal;
use crate::locked;

const NAMES: [&str; 2] = ["traces.0", "traces.1"];
/// A frame begins at each multiple of this, and so many spans fit it.
const FRAME_BYTES: usize = crate::disk::PAGE_BYTES;
const FRAME_SPANS: usize = 12;

#[derive(Default)]
pub(crate) struct TraceFiles {
    /// What has yet to be written.
    due: Mutex<Option<Vec<Span>>>,
    /// What was last given.
    last: Mutex<Option<Vec<Span>>>,
    /// The files that may be written, the next one first. It is held across a sync.
    turns: Mutex<Vec<&'static str>>,
}

impl TraceFiles {
    pub fn read(&self, disk: &dyn Disk, seal: &Seal) -> Vec<Span> {
        let mut spans = Vec::new();
        let readable = NAMES.into_iter().filter(|name| read(disk, seal, name, &mut spans).is_ok());
        *locked(&self.turns) = readable.collect();
        spans
    }

    pub fn set(&self, spans: Vec<Span>) {
        *locked(&self.last) = Some(spans);
        self.renew();
    }

    /// Has the last be written, even if they have been: the directory may be another.
    pub fn renew(&self) {
        let last = locked(&self.last);
        locked(&self.due).clone_from(&last);
    }

    /// Writes what is due. If that fails, the same file is written next time.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let mut turns = locked(&self.turns);
        let Some((spans, name)) = locked(&self.due).take().zip(turns.first()) else {
            return Ok(());
        };
        write(disk, seal, name, &spans)?;
        turns.rotate_left(1);
        Ok(())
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
