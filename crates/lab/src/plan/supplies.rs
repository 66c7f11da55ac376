//! Blocks that a client supplies to its own node, and that nobody publishes.

use std::time::Duration;

use rand::RngCore;
use serde::{Deserialize, Serialize};
use swell_codec::Encoded;
use swell_protocol::RETAINED_SLOTS;

use super::{Action, Plan, stream};

/// A block that is supplied to one node or to several.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct Supply {
    /// When the first call starts.
    pub at: Duration,
    /// The block's length.
    pub size_bytes: usize,
    /// Settles its bytes.
    pub seed: u64,
}

impl Supply {
    /// The block.
    pub fn encoded(&self) -> Encoded {
        let mut bytes = vec![0; self.size_bytes];
        stream(self.seed, "supplied bytes").fill_bytes(&mut bytes);
        swell_codec::encode(bytes.into()).expect("a plan's blocks are not too large")
    }
}

impl Plan {
    /// The indexes of the supplies that start before this time.
    pub fn supplies_before(&self, at: Duration) -> impl Iterator<Item = usize> {
        (0..self.supplies.len()).filter(move |&supply| self.supplies[supply].at < at)
    }

    /// When clients stop asking for a supplied block.
    pub fn supply_expires(&self, supply: usize) -> Duration {
        self.slot_start(self.slot_at(self.supplies[supply].at) + RETAINED_SLOTS)
    }

    /// True if the plan has a supply, a drain or a replacement of a disk.
    pub fn tests_durability(&self) -> bool {
        self.steps.iter().any(|step| {
            matches!(step.action, Action::Supply { .. } | Action::Drain(_) | Action::ReplaceDisk(_))
        })
    }
}
