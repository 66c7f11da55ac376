//! Where each validator has signed, in little room and for good.
//!
//! A signer that loses its disk must not sign a slot again. Its peers show it its headers, but they
//! prune old ones, refuse some, and send only so many. So every header that is checked, taken or not,
//! also goes into its signer's *trace*: a few *spans* that between them cover every slot that it is known
//! to have signed. A span is its first and its last header, so nobody can invent one.
//!
//! With a span too many, the two are joined whose gap is least for its distance from the current slot. So the gap
//! before a false future stays, and the signer keeps its turns until it is really there. A wrong slot here loses no header.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::bucket::Bucket;
use crate::catalog::{Catalog, Checked};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::wire::Message;
use crate::{BlockId, Header, Output, PublicKey, Slot, Time};

/// The first and the last header of some that one key has signed. It may have signed any slot between them.
pub type Span = [Header; 2];

/// The tag of the optional message that has the asker's trace, before the Synced that answers `own`.
pub(crate) const SPANS: u8 = 140;
/// A trace has so many spans at most: one for the past, and the rest for false futures.
pub(crate) const MAX_SPANS: usize = 4;
/// So many keys have a trace though they are in no set that is held. They may be of a set that has
/// yet to be given, or that a false jump has passed.
const MAX_STRANGERS: usize = 256;
/// So many headers may be on the disk in custody alone.
const MAX_UNSAVED: usize = 1024;
/// The disk is given the traces no more often than this for each hundred signers.
const SAVE_GAP: Duration = Duration::from_secs(1);
/// As many again may be written at once for the headers behind stand-ins, and that is saved up for so long.
const HURRIED: (f64, Duration) = (1.0, Duration::from_secs(16));

pub(crate) struct Traces {
    /// Each signer's spans are in order, and do not overlap.
    spans: BTreeMap<PublicKey, Vec<Span>>,
    /// The blocks that have changed them since the disk was given them.
    unsaved: BTreeSet<BlockId>,
    /// The earliest slot of a header that has come since, and that the disk's spans may not cover.
    first_unsaved: Option<Slot>,
    save_at: Time,
    hurried: Bucket,
    /// Whether the disk may have more.
    pub is_unread: bool,
}

impl Traces {
    /// `saved` is what the disk has of [`Output::Traces`].
    pub fn new(saved: &[Span], is_unread: bool) -> Self {
        let hurried = Bucket::new(HURRIED.0, HURRIED.1);
        let mut traces = Self {
            spans: BTreeMap::new(),
            unsaved: BTreeSet::new(),
            first_unsaved: None,
            save_at: Time::ZERO,
            hurried,
            is_unread,
        };
        saved.iter().for_each(|&span| traces.insert(span, 0));
        traces
    }

    /// Takes what the disk has given late, and says whether any of it is news.
    pub fn on_read(&mut self, spans: &[Span], is_unread: bool, current: Slot) -> bool {
        let before = self.spans.clone();
        spans.iter().for_each(|&span| self.insert(span, current));
        self.is_unread = is_unread;
        self.spans != before
    }

    pub fn of(&self, key: &PublicKey) -> &[Span] {
        self.spans.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn covers(&self, header: &Header) -> bool {
        let has_it = |[first, last]: &Span| (first.slot..=last.slot).contains(&header.slot);
        self.of(&header.proposer).iter().any(has_it)
    }

    pub fn add(&mut self, header: Checked<Header>, current: Slot) {
        if !self.covers(&header) {
            self.insert([*header; 2], current);
            self.unsaved.insert(header.id());
        }
        // What covers it may be a gap that an unsaved header has closed.
        if !self.unsaved.is_empty() {
            self.first_unsaved = Some(header.slot.min(self.first_unsaved.unwrap_or(Slot::MAX)));
        }
    }

    /// All of them, if those on the disk may lack a header of a slot before this one.
    pub fn unsaved_before(&self, slot: Slot) -> Option<Vec<Span>> {
        self.first_unsaved.is_some_and(|first| first < slot).then(|| self.all())
    }

    fn all(&self) -> Vec<Span> {
        self.spans.values().flatten().copied().collect()
    }

    fn insert(&mut self, [mut first, mut last]: Span, current: Slot) {
        let spans = self.spans.entry(first.proposer).or_default();
        let (from, to) = (first.slot, last.slot);
        for [a, b] in spans.extract_if(.., |[a, b]| a.slot <= to && from <= b.slot) {
            first = std::cmp::min_by_key(first, a, |it| it.slot);
            last = std::cmp::max_by_key(last, b, |it| it.slot);
        }
        spans.insert(spans.partition_point(|span| span[0].slot < first.slot), [first, last]);
        if spans.len() > MAX_SPANS {
            let cost = |at: usize| {
                let (end, next) = (spans[at - 1][1].slot, spans[at][0].slot);
                (next - end) as f64 / current.abs_diff(current.clamp(end, next)) as f64
            };
            let at = (1..=MAX_SPANS).min_by(|&a, &b| cost(a).total_cmp(&cost(b))).expect("some");
            spans[at - 1][1] = spans.remove(at)[1];
        }
    }

    /// The same for a header whose block is about to be saved under a stand-in. The disk has it first, unless many come.
    pub fn add_hidden(&mut self, cx: &mut Cx, header: Checked<Header>, members: &Membership) {
        self.add(header, members.slot());
        if !self.unsaved.is_empty() && self.hurried.try_spend(cx.now, self.weight() as usize) {
            self.save(cx, members);
        }
    }

    /// What it takes to write them all, in [`SAVE_GAP`]s.
    fn weight(&self) -> u32 {
        1 + (self.spans.len() / 100) as u32
    }

    fn save(&mut self, cx: &mut Cx, members: &Membership) {
        self.prune(members);
        self.unsaved.clear();
        self.first_unsaved = None;
        self.save_at = cx.now + SAVE_GAP * self.weight();
        cx.output(Output::Traces(self.all()));
    }

    /// Makes room among the strangers. Those whose last header is oldest go first.
    fn prune(&mut self, members: &Membership) {
        let validators = BTreeSet::from_iter(members.held_keys());
        let strangers = self.spans.iter().filter(|(key, _)| !validators.contains(key));
        let mut strangers =
            Vec::from_iter(strangers.map(|(&key, it)| (it[it.len() - 1][1].slot, key)));
        strangers.sort_unstable();
        for (_, key) in strangers.iter().rev().skip(MAX_STRANGERS) {
            self.spans.remove(key);
        }
    }

    /// The message that shows a signer its trace, if it has one.
    pub fn message(&self, key: &PublicKey) -> Option<Message> {
        Some(Message::Optional(SPANS, spans_to_bytes(self.spans.get(key)?).into()))
    }
}

/// Spans as they are on the wire and on disk: each header after its length.
pub fn spans_to_bytes(spans: &[Span]) -> Vec<u8> {
    let headers = spans.as_flattened().iter().map(Header::to_bytes);
    headers.flat_map(|header| [vec![header.len() as u8], header]).flatten().collect()
}

/// The reverse, as far as the bytes make sense. It checks no signature.
pub fn spans_from_bytes(mut bytes: &[u8]) -> impl Iterator<Item = Span> {
    let mut next = move || {
        let (&len, rest) = bytes.split_first()?;
        let header = rest.get(..len.into())?;
        bytes = &rest[header.len()..];
        Header::from_bytes(header).ok()
    };
    std::iter::from_fn(move || Some([next()?, next()?]))
}

impl Catalog {
    /// Gives the disk the traces, once they have a header that a restart might not find in custody:
    /// one that was refused or has gone, or that is a quarter of the way to expiring.
    pub fn save_traces(&mut self, cx: &mut Cx, members: &Membership) {
        if cx.now < self.traces.save_at {
            return;
        }
        let calendar = members.calendar();
        let recent = calendar.before(members.slot(), calendar.retained() / 4);
        let is_safe = |id: &BlockId| {
            id.slot >= recent && self.records.get(id).is_some_and(|it| !it.is_stand_in)
        };
        let unsaved = &self.traces.unsaved;
        let is_due = unsaved.len() > MAX_UNSAVED || !unsaved.iter().all(is_safe);
        self.traces.save_at = cx.now + SAVE_GAP;
        if is_due {
            self.traces.save(cx, members);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    /// `current` gives the slot in which a header of each is seen.
    fn traced(slots: impl IntoIterator<Item = Slot>, current: impl Fn(Slot) -> Slot) -> Traces {
        let mut traces = Traces::new(&[], false);
        for header in slots.into_iter().map(|slot| header_by(PROPOSER, slot, 9, 0)) {
            traces.add(Checked::header(header, &config(ME).chain).unwrap(), current(header.slot));
        }
        traces
    }

    fn covers(traces: &Traces, slot: Slot) -> bool {
        traces.covers(&Header { slot, ..header_by(PROPOSER, 0, 9, 0) })
    }

    #[test]
    fn a_few_spans_cover_every_slot_in_whatever_order_it_came_and_outlast_the_wire_and_the_disk() {
        let slots = Vec::from_iter((0..300).map(|nth| nth * 7919 % 1009).chain([Slot::MAX]));
        let (traces, signer) = (traced(slots.clone(), |_| 500), key(PROPOSER).public());
        assert!(slots.iter().all(|&slot| covers(&traces, slot)));
        let Some(Message::Optional(SPANS, bytes)) = traces.message(&signer) else { panic!() };
        let read = Vec::from_iter(spans_from_bytes(&bytes));
        assert_eq!(read, traces.of(&signer));
        let twice = Traces::new(&read.repeat(2), false);
        assert_eq!(twice.of(&signer), traces.of(&signer));
    }

    #[test]
    fn a_leap_stays_a_gap_whatever_gaps_the_past_had() {
        let past = (0..5).flat_map(|run| 10_000 * run..10_000 * run + 50).chain(90_000..90_200);
        for leap in [130, 1 << 40] {
            let future = (0..32).map(|turn| 90_200 + leap + 4 * turn);
            let traces = traced(past.clone().chain(future).chain(90_200..90_220), |slot| slot);
            assert!((90_220..90_330).all(|slot| !covers(&traces, slot)));
        }
    }

    #[test]
    fn so_does_a_second_leap_that_is_nearer_whether_or_not_this_node_leapt_too() {
        let slots = [0, 4, 8, 86_400, 86_404, 86_408, 12, 16, 3600, 20, 24, 28, 32];
        for traces in [traced(slots, |slot| slot), traced(slots, |slot| slot.min(32))] {
            assert!([33, 3599, 3601, 86_399].iter().all(|&slot| !covers(&traces, slot)));
        }
    }
}
