//! The slots of which the feed's thread has been told every header.
//!
//! They begin with those that peers listed when the node had last caught up, and grow while nothing can have passed it
//! by. Whatever may have lost a header begins them anew, and [`coverage`](super::coverage) reports the slots between.

use std::ops::Range;

use swell_protocol::Slot;
use swell_protocol::custody::Retained;

use super::Standing;

#[derive(Clone, Copy)]
pub enum Hearing {
    Broken,
    /// With what was retained when it began.
    Unbroken(Retained),
}

impl Hearing {
    /// The heard slots. There are none while the node is unsure of its headers, or peers do not support its slot.
    pub fn heard(
        &mut self,
        standing: Standing,
        retained: Retained,
        has_lost_hints: bool,
    ) -> Option<Range<Slot>> {
        if !standing.has_headers() {
            *self = Self::Broken;
            return None;
        }
        let began = match *self {
            Self::Unbroken(it) if it.gap_ended_at == retained.gap_ended_at && !has_lost_hints => it,
            _ => retained,
        };
        *self = Self::Unbroken(began);
        // A chain that replays passes slots again whose blocks no peer has.
        let end = retained.first_live;
        (began.oldest <= end).then(|| began.deleted_before.clamp(began.oldest, end)..end)
    }
}
