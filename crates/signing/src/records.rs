//! The slots that each key has signed, kept for good in bounded space.
//!
//! Every checked header, accepted or not, goes into a few spans that cover all its signer's known slots.
//! A span is its first and its last header, so nobody can invent one.
//!
//! When a key has a span too many, the two are merged whose gap is smallest for its distance from the
//! current slot. The gap before slots that were signed under a wrong clock thus stays open, and the signer
//! keeps its turns until the chain gets there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::quorum::SMALL_SET;
use swell_types::wire::signing::MAX_SPANS;
use swell_types::{ClaimKey, Header, Membership, PublicKey, Slot, Span, Time};

/// Records are kept of this many keys that are in no set which this node holds. Their set may yet be given.
const MAX_STRANGERS: usize = 256;
/// A header that custody may not keep is written within this long, for each hundred keys.
const URGENT_SAVE: Duration = Duration::from_secs(1);
/// Any other header is on disk with its block, so its span can wait.
const LAZY_SAVE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub(crate) struct Records {
    /// Each key's spans are in order, and do not overlap.
    spans: BTreeMap<PublicKey, Vec<Span>>,
    unsaved: Option<Unsaved>,
}

/// What has changed since the disk was last given the spans.
#[derive(Clone, Copy, Debug)]
struct Unsaved {
    first_slot: Slot,
    save_at: Time,
}

impl Records {
    pub fn of(&self, key: &PublicKey) -> &[Span] {
        self.spans.get(key).map_or(&[], Vec::as_slice)
    }

    /// True if no other key has a record.
    pub fn has_only(&self, key: &PublicKey) -> bool {
        self.spans.keys().all(|it| it == key)
    }

    /// The last slot that any key is known to have signed.
    pub fn last_slot(&self) -> Option<Slot> {
        self.spans.values().filter_map(|it| it.last()).map(|[_, last]| last.slot).max()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Adds a header whose signature has been checked.
    pub fn add(&mut self, now: Time, members: &Membership, header: Header) {
        let covers = |[first, last]: &Span| (first.slot..=last.slot).contains(&header.slot);
        let is_news = !self.of(&header.proposer).iter().any(covers);
        if is_news {
            self.insert([header; 2], members.slot());
            self.unsaved.get_or_insert(Unsaved { first_slot: header.slot, save_at: Time::NEVER });
            let is_in_turn = members.live_slots().contains(&header.slot)
                && members.is_proposer(header.slot, &header.proposer);
            self.save_within(now, if is_in_turn { LAZY_SAVE } else { URGENT_SAVE });
        }
        // Even a covered slot may be covered only by a merge that the disk lacks.
        if let Some(unsaved) = &mut self.unsaved {
            unsaved.first_slot = unsaved.first_slot.min(header.slot);
        }
    }

    /// A block has not arrived, so custody may not have saved its header.
    pub fn on_late_block(&mut self, now: Time) {
        self.save_within(now, URGENT_SAVE);
    }

    /// A block is still on its way, and custody saves its header only with its chunks. A small record costs
    /// little beside such a block, and is written at once.
    pub fn on_arriving_block(&mut self, now: Time) {
        if self.spans.len() <= SMALL_SET {
            self.save_within(now, Duration::ZERO);
        }
    }

    /// All spans, if the disk lacks any.
    pub fn unsaved(&self) -> Option<Vec<Span>> {
        self.unsaved.map(|_| self.all())
    }

    fn save_within(&mut self, now: Time, delay: Duration) {
        if let Some(unsaved) = &mut self.unsaved {
            let hundreds = 1 + (self.spans.len() / 100) as u32;
            unsaved.save_at = unsaved.save_at.min(now + delay * hundreds);
        }
    }

    /// Adds a span, and schedules no write.
    pub fn insert(&mut self, [mut first, mut last]: Span, current: Slot) {
        let (from, to) = (first.slot, last.slot);
        if from > to {
            return;
        }
        let spans = self.spans.entry(first.proposer).or_default();
        for [a, b] in spans.extract_if(.., |[a, b]| a.slot <= to && from <= b.slot) {
            first = std::cmp::min_by_key(first, a, |it| it.slot);
            last = std::cmp::max_by_key(last, b, |it| it.slot);
        }
        spans.insert(spans.partition_point(|span| span[0].slot < first.slot), [first, last]);
        let cost = |at: &usize| {
            let (end, next) = (spans[at - 1][1].slot, spans[*at][0].slot);
            (next - end) as f64 / current.abs_diff(current.clamp(end, next)) as f64
        };
        if spans.len() > MAX_SPANS
            && let Some(at) = (1..spans.len()).min_by(|a, b| cost(a).total_cmp(&cost(b)))
        {
            spans[at - 1][1] = spans.remove(at)[1];
        }
    }

    /// All spans, if it is time to write them.
    pub fn take_due(&mut self, now: Time, members: &Membership) -> Option<Vec<Span>> {
        self.unsaved.take_if(|unsaved| unsaved.save_at <= now)?;
        self.evict_strangers(members);
        Some(self.all())
    }

    /// All spans, if those on the disk may lack a header of these claims.
    pub fn needed_to_delete(&mut self, claims: &[ClaimKey]) -> Option<Vec<Span>> {
        let unsaved = self.unsaved.as_mut()?;
        let may_lack = |claim: &ClaimKey| match claim {
            ClaimKey::Published(slot, _) => *slot >= unsaved.first_slot,
            ClaimKey::Pinned => false,
            _ => unsaved.first_slot < Slot::MAX,
        };
        claims.iter().any(may_lack).then(|| unsaved.first_slot = Slot::MAX)?;
        Some(self.all())
    }

    fn all(&self) -> Vec<Span> {
        self.spans.values().flatten().copied().collect()
    }

    /// The strangers whose last header is oldest go first.
    fn evict_strangers(&mut self, members: &Membership) {
        let validators = BTreeSet::from_iter(members.held_keys());
        let strangers = self.spans.iter().filter(|(key, _)| !validators.contains(key));
        let last_slot = |spans: &[Span]| spans.last().map(|[_, last]| last.slot);
        let mut strangers = Vec::from_iter(strangers.map(|(&key, it)| (last_slot(it), key)));
        strangers.sort_unstable();
        for (_, key) in strangers.iter().rev().skip(MAX_STRANGERS) {
            self.spans.remove(key);
        }
    }
}
