//! Whether this disk may lack blocks that its key has confirmed.
//!
//! That is so from a start on an empty or copied disk, or after standby, until the node has had every listed block.
//! Until then it does not tell a drainer that it lacks a block, since the drainer would give its own chunks up.

use swell_types::Slot;

use crate::DiskJob;
use crate::cx::Cx;

#[derive(Clone, Copy, Debug, Default)]
pub struct Recovery {
    pub is_on: bool,
    /// What the disk was last told, so that a restart does not end the recovery.
    is_noted: bool,
}

impl Recovery {
    pub fn new(has_run: bool) -> Self {
        Self { is_on: !has_run, is_noted: false }
    }

    pub fn on_tick(&mut self, cx: &mut Cx, has_all_blocks: bool) {
        self.is_on &= !has_all_blocks;
        if std::mem::replace(&mut self.is_noted, self.is_on) != self.is_on {
            cx.disk(DiskJob::Emptied(self.is_on.then_some(Slot::MAX)));
        }
    }

    /// An earlier process has left its note on the disk.
    pub fn on_note(&mut self) {
        (self.is_on, self.is_noted) = (true, true);
    }
}
