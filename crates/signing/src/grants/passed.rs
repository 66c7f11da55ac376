//! The slots for which a key has said that it has no block.
//!
//! One floor would do for a clock that is right, but slots that were passed in a false future would raise it above the present.

use swell_types::wire::grants::MAX_PASSED;
use swell_types::wire::repair::Slots;
use swell_types::{Membership, Slot};

use super::taken;
use crate::slots::is_false;

#[derive(Clone, Debug, Default)]
pub(crate) struct Passed {
    /// In order, and apart from each other. They may have more slots than were added.
    pub spans: Vec<Slots>,
    /// It rises with each change.
    pub version: u64,
}

impl Passed {
    pub fn contains(&self, slot: Slot) -> bool {
        self.spans.iter().any(|it| it.contains(slot))
    }

    /// Without room for another span, the two that are closest become one.
    pub fn add(&mut self, slots: Slots) {
        if slots.is_empty() || self.spans.iter().any(|&it| it.join(slots) == it) {
            return;
        }
        self.version += 1;
        let spans = &mut self.spans;
        spans.insert(spans.partition_point(|it| it.start < slots.start), slots);
        while let Some((gap, at)) =
            (1..spans.len()).map(|at| (spans[at].start.saturating_sub(spans[at - 1].end), at)).min()
            && (gap == 0 || spans.len() > MAX_PASSED)
        {
            let later = spans.remove(at);
            spans[at - 1] = spans[at - 1].join(later);
        }
    }

    /// The last of the slots, apart from false ones.
    pub fn last(&self, members: &Membership) -> Option<Slot> {
        let lasts = self.spans.iter().map(|it| it.end - 1);
        lasts.filter(|&it| !is_false(it, taken::present(members), members)).max()
    }
}
