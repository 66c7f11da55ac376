//! For how long each segment has been kept since its last save, in the node's own running time.
//!
//! The file is one frame, overwritten in place and never synced. Whatever happens to it makes blocks
//! seem younger, and so keeps them for longer: an old copy has smaller ages, and a segment that it
//! does not list, or lists with other contents, has no age.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use swell_protocol::Age;

use crate::disk::Disk;
use crate::frame::Seal;

const NAME: &str = "ages";
/// So many fit a frame. They are the oldest, which are the next to go.
const MAX_LISTED: usize = 8000;

/// A segment's number, and what changes with each save to it.
pub(crate) type Contents = (u64, u64);

#[derive(Default)]
pub(crate) struct Ages(BTreeMap<Contents, Age>);

impl Ages {
    pub fn read(disk: &dyn Disk, seal: &Seal) -> Self {
        let payload = disk.open(NAME).ok().and_then(|file| seal.read(&*file, NAME, 0).ok()?);
        let payload = payload.unwrap_or_default();
        let entry = |words: &[[u8; 8]; 4]| {
            let [number, print, ms, heights] = words.map(u64::from_le_bytes);
            ((number, print), Age { time: Duration::from_millis(ms), heights })
        };
        Self(payload.as_chunks().0.as_chunks().0.iter().map(entry).collect())
    }

    /// The number after the last segment that is listed.
    pub fn end(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(&(number, _), _)| number.saturating_add(1))
    }

    pub fn of(&self, segment: Contents) -> Age {
        self.0.get(&segment).copied().unwrap_or_default()
    }

    /// Adds `more` to those of these segments that were the same at the last call.
    pub fn add(&mut self, more: Age, segments: Vec<Contents>) {
        self.0.values_mut().for_each(|age| *age += more);
        self.0 = segments.into_iter().map(|segment| (segment, self.of(segment))).collect();
    }

    pub fn write(&self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let words = self.0.iter().take(MAX_LISTED).flat_map(|(&(number, print), age)| {
            [number, print, age.time.as_millis() as u64, age.heights]
        });
        let payload = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        disk.create(NAME)?.write_at(0, &seal.frame(NAME, 0, &payload))
    }
}
