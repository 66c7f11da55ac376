//! The slots of which the feed's thread has been told every header.
//!
//! They begin with those that peers listed when the node had last caught up, and grow while nothing can have passed it
//! by. Whatever may have lost a header begins them anew, and [`coverage`](super::coverage) reports the slots between.

use std::ops::Range;

use swell_protocol::custody::Retained;
use swell_protocol::{Slot, Time};

use super::Standing;

#[derive(Clone, Copy)]
pub enum Hearing {
    Broken,
    Unbroken { first: Slot, gap_ended_at: Time },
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
        let Retained { oldest, first_live, gap_ended_at, .. } = retained;
        let first = match *self {
            Self::Unbroken { first, gap_ended_at: at } if at == gap_ended_at && !has_lost_hints => {
                first
            }
            _ => oldest,
        };
        *self = Self::Unbroken { first, gap_ended_at };
        (first <= first_live).then_some(first..first_live)
    }
}
