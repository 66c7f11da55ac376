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
        // A deletion ahead of the chain stops counting once new blocks have proved its slot false.
        let stands = |it: Retained| {
            it.gap_ended_at == retained.gap_ended_at
                && it.deleted_before <= retained.deleted_before.max(retained.first_live)
        };
        let began = match *self {
            Self::Unbroken(it) if stands(it) && !has_lost_hints => it,
            _ => retained,
        };
        *self = Self::Unbroken(began);
        // A chain that replays passes slots again whose blocks no peer has.
        let end = retained.first_live;
        (began.oldest <= end).then(|| began.deleted_before.clamp(began.oldest, end)..end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_heard_again_once_a_deletion_ahead_has_proved_false() {
        let mut hearing = Hearing::Broken;
        let mut heard = |deleted_before| {
            let retained =
                Retained { oldest: 100, first_live: 200, deleted_before, ..Retained::default() };
            hearing.heard(Standing::InStep, retained, false)
        };
        assert_eq!((heard(1_000_000), heard(0)), (Some(200..200), Some(100..200)));
    }
}
