//! A sample of the pieces that reach one machine during the first block, for the report's replay.

use std::time::Duration;

use swell_protocol::PeerId;
use swell_protocol::wire::Hop;

use crate::history::Event;

/// At least half so many of each hop are kept, if so many came. More would not be told apart.
const MAX_KEPT: usize = 64;

/// Every `2^halvings`-th arrival, so that it stays even however many come.
struct Thinned {
    number: u64,
    halvings: u32,
    /// Each with its number.
    kept: Vec<(u64, usize, u32)>,
}

/// By hop.
pub(super) struct Arrivals {
    since: Duration,
    hops: [Thinned; 3],
}

impl Arrivals {
    /// Each machine counts from a number of its own. Otherwise all would keep the same moments, and
    /// the replay would show waves that were never there.
    pub fn new(since: Duration, machine: usize) -> Self {
        let number = machine as u64 * 0x9e37_79b9;
        Self { since, hops: [(); 3].map(|()| Thinned { number, halvings: 0, kept: Vec::new() }) }
    }

    pub fn note(&mut self, now: Duration, from: PeerId, hop: Hop) {
        let Thinned { number, halvings, kept } = &mut self.hops[hop as usize];
        if number.is_multiple_of(1 << *halvings) {
            kept.push((
                *number,
                crate::naming::node_of(from),
                (now - self.since).as_millis() as u32,
            ));
        }
        *number += 1;
        if kept.len() > MAX_KEPT {
            *halvings += 1;
            kept.retain(|(number, ..)| number.is_multiple_of(1 << *halvings));
        }
    }

    pub fn into_event(self, block: usize) -> Event {
        let [seeds, copies, relays] =
            self.hops.map(|hop| hop.kept.into_iter().map(|(_, from, ms)| (from, ms)).collect());
        Event::Arrivals { block, seeds, copies, relays }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_is_even_from_the_first_piece_to_the_last_and_keeps_hops_apart() {
        let mut arrivals = Arrivals::new(Duration::from_secs(1), 0);
        arrivals.note(Duration::from_millis(1005), PeerId(7), Hop::Seed);
        for ms in 1000..2000 {
            arrivals.note(Duration::from_millis(ms), PeerId(3), Hop::Relay);
        }
        let relays = (0..1000).step_by(16).map(|ms| (3, ms)).collect();
        let expected = Event::Arrivals { block: 0, seeds: vec![(7, 5)], copies: vec![], relays };
        assert_eq!(arrivals.into_event(0), expected);
    }
}
