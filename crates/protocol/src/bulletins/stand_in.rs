//! Answers custody from a named upstream's bulletins, as that upstream would on a link.
//!
//! **Invariant.** No answer seems newer than it is. A poll's age includes the head's, and a comparison is answered only from
//! a head that was signed after its pass began.

use std::collections::{BTreeSet, VecDeque};

use swell_types::seam::Report;
use swell_types::wire::bulletins::Head;
use swell_types::wire::lookup::Lookup;
use swell_types::wire::repair::{HEADERS_PER_PAGE, Items, Ranges, Repair, Sequel, Topic};
use swell_types::wire::{Control, List};
use swell_types::{BlockId, PeerId, Time};

use super::log::Listing;
use crate::custody::pages_of;
use crate::relay::Node;

/// A complete head that is recent enough to go by.
#[derive(Clone, Copy)]
pub struct Fresh<'a> {
    pub head: &'a Head,
    pub time_ms: u64,
    pub listing: &'a Listing,
    /// It was signed after this time of this node, and came at the second.
    pub signed_after: Time,
    pub came_at: Time,
}

pub struct StandIn {
    peer: PeerId,
    /// The time of the last head that custody has heard, and its notes.
    told: (Option<u64>, Vec<Lookup>),
    /// The nonce of a poll, and a comparison, that wait for their answers.
    poll: Option<u64>,
    comparison: Option<(u32, Ranges, u8)>,
}

impl StandIn {
    pub fn new(peer: PeerId) -> Self {
        Self { peer, told: Default::default(), poll: None, comparison: None }
    }

    /// Takes a message of custody's. Bulletins answer no others.
    pub fn on_question(&mut self, message: &Control) {
        match *message {
            Control::Lookup { message: Lookup::Poll { nonce, .. } } => self.poll = Some(nonce),
            Control::Repair {
                message: Repair::Compare { id, topic: Topic::Blocks, ref ranges, pages },
            } => self.comparison = Some((id, ranges.clone(), pages)),
            _ => {}
        }
    }

    /// Tells custody what is new, and answers what can be answered. Its pass through this list began at `reading_since`.
    pub fn answer(
        &mut self,
        node: Node,
        fresh: Fresh,
        reading_since: Option<Time>,
        reports: &mut VecDeque<Report>,
    ) {
        let Fresh { head, time_ms, listing, signed_after, came_at } = fresh;
        let mut say =
            |message: Control| reports.push_back(Report::Message(self.peer, message.into()));
        let is_new = self.told.0.replace(time_ms) != Some(time_ms);
        if is_new && self.told.1 != head.notes.0 {
            self.told.1.clone_from(&head.notes.0);
            head.notes.0.iter().for_each(|note| say(note.clone().into()));
        }
        if is_new || self.poll.is_some() {
            let (nonce, mut summary) = (self.poll.take(), head.summary.clone());
            let age_ms = (node.now - signed_after).as_millis() as u64 + 1;
            summary.poll = summary.poll.map(|(age, slot)| (age.saturating_add(age_ms), slot));
            if node.members.follows_clock() {
                let passed = (node.now - came_at).div_duration_f64(node.config.slot_duration);
                summary.slot = summary.slot.saturating_add(passed as u64);
            }
            say(Lookup::Summary { nonce, summary }.into());
        }
        let may_answer =
            head.end.coverage().is_some() && reading_since.is_none_or(|at| at <= signed_after);
        let Some((id, ranges, pages)) = self.comparison.take_if(|_| may_answer) else { return };
        let items = |blocks: &[BlockId]| {
            let entries = blocks.iter().filter_map(|block| listing.entries.get(block));
            let sets = BTreeSet::from_iter(entries.clone().map(|it| it.set));
            let headers = entries.map(|it| (it.header, it.state_at(time_ms).pack()));
            Items::Blocks { headers: List(headers.collect()), sets: List(Vec::from_iter(sets)) }
        };
        let differing = listing.digests.differing(id, &ranges);
        let pages = pages_of(differing, (pages.max(1).into(), HEADERS_PER_PAGE), items);
        for ((items, sequel), number) in pages.into_iter().zip(0..) {
            let sequel = if sequel == Sequel::End { head.end } else { sequel };
            say(Repair::Page { id, number, items, sequel }.into());
        }
    }
}
