//! The retained blocks that a follower has missed, because it was away or had no room for them.
//!
//! It goes over the retained heights again and again. An upstream is asked for the headers of those that
//! have none, and a header with no block is a gap. So nothing depends on how the block came to be missed.
//!
//! Where heights have rounds, one header does not show that the others have come. A height that may have
//! been half heard is *doubted*, and each upstream is asked for it until that one has said that it has listed all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use swell_codec::Root;

use crate::wire::Message;
use crate::{BlockId, Calendar, IndexSet, Slot, Time};

/// So many heights are looked at together. A question about them fits a packet.
pub(crate) const WINDOW: u64 = 4096;
/// The tag of the optional message by which an upstream says that it has listed all from this slot on.
/// With no slot it comes before an answer, and says that the upstream may lack headers itself.
pub(crate) const LISTED: u8 = 148;
/// The time between two looks, unless the last has brought headers.
const PAUSE: Duration = Duration::from_secs(2);
/// An upstream that brings headers is asked again at once, but for no longer than this. It may be a liar.
const TURN: Duration = Duration::from_secs(10);
/// An upstream is not asked about a height again for this long after it has listed that.
const MEMORY: Duration = Duration::from_secs(60);
/// The same until all have been listed, which can take three minutes where none can be admitted.
const FIRST_MEMORY: Duration = Duration::from_secs(600);
/// A gap is tried again after this long, and after twice as long each time, up to the second.
const RETRY: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(64));

struct Gap {
    /// The latest that has its root.
    slot: Slot,
    try_at: Time,
    /// Zero until it has been tried.
    pause: Duration,
}

const _: () = assert!(super::Follower::MAX_UPSTREAMS <= u16::BITS as usize);

#[derive(Default)]
pub(super) struct Gaps {
    by_root: BTreeMap<Root, Gap>,
    /// The upstream that was asked last, and how many windows back from the live slots.
    upstream: usize,
    window: u64,
    look_at: Time,
    turn_ends_at: Time,
    has_news: bool,
    /// The heights that each upstream has listed since `forgotten_at`.
    listed: BTreeSet<(u64, usize)>,
    forgotten_at: Time,
    /// The upstreams that have listed while they lacked headers themselves.
    partial: BTreeSet<usize>,
    /// Those of them that have said so, and have not only lost their link.
    lacking: BTreeSet<usize>,
    /// How many turns in a row each has ended with neither news nor the word that it has listed all.
    silences: [u8; super::Follower::MAX_UPSTREAMS],
    /// The doubted heights, with a bit for each upstream that has yet to list all.
    doubted: BTreeMap<u64, u16>,
    /// Its height when it was last in step and in touch, and whether it has been so since.
    steady_at: u64,
    is_steady: bool,
    /// The last height that may have begun before its last absence ended.
    missed_until: u64,
    /// The retained heights of which a listed header was not admitted.
    refused: BTreeSet<u64>,
    /// The slots of the last look, until the upstream has listed them all.
    open: Option<RangeInclusive<Slot>>,
    /// What the upstream will send then. A late answer to an earlier question may have the same first slot.
    awaited: Vec<u8>,
    /// All headers from this slot on have been listed, since the follower last may have missed any.
    complete_from: Option<Slot>,
    /// Whether that was all of them at the last look.
    was_complete: bool,
}

impl Gaps {
    /// The upstream to ask and the slots to look at, if it is time. Live slots are left out, unless
    /// it may have missed their announcements.
    pub fn next_look(
        &mut self,
        now: Time,
        (calendar, slot): (Calendar, Slot),
        answering: &[usize],
    ) -> Option<(usize, RangeInclusive<Slot>)> {
        let (oldest, is_complete) = (calendar.oldest(slot), self.is_complete(calendar, slot));
        self.was_complete = is_complete;
        let live = if is_complete { *calendar.live(slot).start() } else { slot };
        let has_news = std::mem::take(&mut self.has_news);
        if !has_news || now >= self.turn_ends_at {
            let first = answering.first().filter(|_| has_news || now >= self.look_at)?;
            self.turn_ends_at = now + TURN;
            let next = answering.iter().find(|&&it| it > self.upstream);
            self.window += u64::from(next.is_none());
            self.upstream = *next.unwrap_or(first);
        }
        if calendar.before(live, self.window * WINDOW) <= oldest {
            self.window = 0;
        }
        let memory = if is_complete { MEMORY } else { FIRST_MEMORY };
        if now - self.forgotten_at >= memory && self.window == 0 {
            // A long list must not begin again for ever.
            let mut listed = std::mem::take(&mut self.listed);
            listed
                .retain(|&(height, by)| self.doubts(height, by) && !self.refused.contains(&height));
            (self.listed, self.forgotten_at) = (listed, now);
        }
        self.look_at = now + PAUSE;
        self.by_root.retain(|_, gap| gap.slot >= oldest);
        self.refused = self.refused.split_off(&calendar.height(oldest));
        self.doubted = self.doubted.split_off(&calendar.height(oldest));
        let end = match self.complete_from {
            _ if is_complete => calendar.before(live, self.window * WINDOW),
            from => from.unwrap_or(calendar.after(slot, has_rounds(calendar).into())),
        };
        let first = calendar.before(end, WINDOW).max(oldest);
        self.open = (first < end).then(|| first..=end - 1);
        self.complete_from = self.complete_from.or(self.open.is_none().then_some(first));
        self.open.clone().map(|slots| (self.upstream, slots))
    }

    /// Whether a header that it lacks is one that an upstream lacks too.
    pub fn is_complete(&self, calendar: Calendar, slot: Slot) -> bool {
        self.complete_from.is_some_and(|from| from <= calendar.oldest(slot))
    }

    /// It is out of step or out of touch, or its slot has leapt.
    pub fn on_missed(&mut self) {
        if self.complete_from.take().is_some() {
            self.look_at = Time::ZERO;
        }
        (self.open, self.is_steady) = (None, false);
    }

    /// It is neither. An absence that has just ended may have begun or ended between two rounds of a height.
    /// The upstreams may be a leeway further, so each height up to there is listed as it begins.
    pub fn on_steady(&mut self, calendar: Calendar, slot: Slot) {
        let height = calendar.height(slot);
        let was = std::mem::replace(&mut self.steady_at, height).min(height);
        let has_missed = !std::mem::replace(&mut self.is_steady, true);
        if has_missed {
            self.missed_until = height.saturating_add(calendar.leeway);
        }
        if has_rounds(calendar) && (has_missed || (was < height && was < self.missed_until)) {
            let first = if has_missed { was.saturating_sub(calendar.leeway + 1) } else { was + 1 };
            let first = first.max(calendar.height(calendar.oldest(slot)));
            (first..=height).for_each(|it| self.list_again(it));
            (self.complete_from, self.open, self.look_at) = (None, None, Time::ZERO);
        }
    }

    /// A header of this height has come and has not been admitted. It may be once the chain has said more.
    pub fn on_refused(&mut self, height: u64) {
        self.refused.insert(height);
    }

    /// The chain has said whose these heights are. Headers that were refused for them must be listed again.
    pub fn on_scheduled(&mut self, heights: RangeInclusive<u64>) {
        for height in Vec::from_iter(self.refused.extract_if(heights, |_| true)) {
            self.list_again(height);
            self.on_missed();
        }
    }

    fn doubts(&self, height: u64, upstream: usize) -> bool {
        self.doubted.get(&height).is_some_and(|bits| bits >> upstream & 1 != 0)
    }

    fn list_again(&mut self, height: u64) {
        self.doubted.insert(height, u16::MAX);
        self.listed.extract_if((height, 0)..=(height, usize::MAX), |_| true).for_each(drop);
    }

    /// What an upstream has listed so far may have been only a part of each height.
    pub fn on_partial(&mut self, upstream: usize) {
        self.partial.insert(upstream);
    }

    pub fn lacks_headers(&self, upstream: usize) -> bool {
        self.lacking.contains(&upstream)
    }

    /// The upstream that was asked last, if it has had its time and has listed nothing new.
    pub fn silent(&self, now: Time) -> Option<(usize, Slot)> {
        let open = self.open.as_ref().filter(|_| now >= self.look_at && !self.has_news)?;
        Some((self.upstream, *open.start()))
    }

    pub fn on_silence(&mut self, upstream: usize) {
        self.silences[upstream] = self.silences[upstream].saturating_add(1);
    }

    /// Whether an upstream seems unable to end its list. It may be cut off, or wait for this node's.
    pub fn is_mute(&self, upstream: usize) -> bool {
        self.silences[upstream] >= 2
    }

    /// Takes an upstream's word under the tag [`LISTED`].
    pub fn on_word(&mut self, calendar: Calendar, upstream: usize, bytes: &[u8]) {
        match bytes.first_chunk().copied().map(Slot::from_le_bytes) {
            None => {
                self.lacking.insert(upstream);
                self.on_partial(upstream)
            }
            Some(first) if self.awaited.starts_with(bytes) => {
                self.on_all_listed(calendar, upstream, first)
            }
            Some(_) => {}
        }
    }

    /// An upstream has no more headers for the question that began with this slot.
    pub fn on_all_listed(&mut self, calendar: Calendar, upstream: usize, first: Slot) {
        let is_answer = |open: &mut RangeInclusive<Slot>| *open.start() == first;
        let Some(open) = self.open.take_if(|it| upstream == self.upstream && is_answer(it)) else {
            return;
        };
        self.silences[upstream] = 0;
        self.lacking.remove(&upstream);
        if self.partial.remove(&upstream) {
            self.listed.retain(|&(_, by)| by != upstream);
            self.has_news = true;
            return;
        }
        let heights = calendar.height(first)..=calendar.height(*open.end());
        self.doubted.range_mut(heights).for_each(|(_, bits)| *bits &= !(1 << upstream));
        if self.complete_from.is_none_or(|from| from == open.end() + 1) {
            (self.complete_from, self.has_news) = (Some(first), true);
        }
    }

    /// Takes the `blocks` of those `slots` that have a header, each with whether it is lacking. Gives the
    /// question for the upstream, if there is one.
    pub fn on_look(
        &mut self,
        calendar: Calendar,
        slots: &RangeInclusive<Slot>,
        blocks: &[(BlockId, bool)],
    ) -> Option<Message> {
        for &(BlockId { slot, root }, is_lacking) in blocks {
            let new = Gap { slot, try_at: Time::ZERO, pause: Duration::ZERO };
            match is_lacking {
                true => self.by_root.entry(root).or_insert(new).slot = slot,
                false => _ = self.by_root.remove(&root),
            }
        }
        let (first, last) = (calendar.height(*slots.start()), calendar.height(*slots.end()));
        let had = BTreeSet::from_iter(blocks.iter().map(|(id, _)| calendar.height(id.slot)));
        // An absence may have gone unnoticed, or have been the upstream's.
        for height in (first..=last).filter(|it| has_rounds(calendar) && !had.contains(it)) {
            let near = height.saturating_sub(1)..=height.saturating_add(1);
            self.doubted.extend(near.map(|it| (it, u16::MAX)));
        }
        let is_whole = |height: u64| {
            had.contains(&height)
                && !self.doubts(height, self.upstream)
                && !self.refused.contains(&height)
        };
        let is_known =
            |&it: &u64| it > last || is_whole(it) || self.listed.contains(&(it, self.upstream));
        let heights = first..first + WINDOW;
        let known: IndexSet = heights.filter(is_known).map(|it| (it - first) as u32).collect();
        // Only its own word shows that an upstream no longer lacks headers.
        let is_needed = self.lacks_headers(self.upstream) || !(first..=last).all(is_whole);
        self.awaited = all_listed(*slots.start(), &known);
        if !is_needed {
            self.on_all_listed(calendar, self.upstream, *slots.start());
        }
        // Nor does it say unasked that it has been cut off, and a chain that waits leaves no height empty.
        (is_needed || self.was_complete).then_some(Message::Sync {
            first: *slots.start(),
            known,
            own: false,
        })
    }

    /// An upstream has sent a header of this retained height.
    pub fn on_listed(&mut self, upstream: usize, height: u64, is_admitted: bool) {
        self.refused.extend((!is_admitted).then_some(height));
        self.has_news |=
            self.listed.insert((height, upstream)) && (is_admitted || !self.was_complete);
    }

    /// Whether this root is a gap that has been asked for.
    pub fn is_sought(&self, root: Root) -> bool {
        self.by_root.get(&root).is_some_and(|gap| !gap.pause.is_zero())
    }

    pub fn on_filled(&mut self, root: Root) {
        self.by_root.remove(&root);
    }

    /// So many gaps to ask for now. New ones go first, and among them those that expire first.
    pub fn take_due(
        &mut self,
        now: Time,
        count: usize,
        is_under_way: impl Fn(Root) -> bool,
    ) -> Vec<Root> {
        let due =
            self.by_root.iter_mut().filter(|(it, gap)| now >= gap.try_at && !is_under_way(**it));
        let mut due = Vec::from_iter(due);
        due.sort_unstable_by_key(|(_, gap)| (gap.try_at, gap.slot));
        let take = |(&root, gap): (&Root, &mut Gap)| {
            gap.pause = (2 * gap.pause).clamp(RETRY.0, RETRY.1);
            gap.try_at = now + gap.pause;
            root
        };
        due.into_iter().take(count).map(take).collect()
    }
}

/// What ends the last answer to this question.
pub(crate) fn all_listed(first: Slot, known: &IndexSet) -> Vec<u8> {
    let print = blake3::hash(&Vec::from_iter(known.iter().flat_map(u32::to_le_bytes)));
    [&first.to_le_bytes(), &print.as_bytes()[..8]].concat()
}

fn has_rounds(calendar: Calendar) -> bool {
    calendar.span(1) > 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn a_window_that_has_all_its_blocks_does_not_pass_for_a_cut_off_upstreams_word() {
        let (mut gaps, calendar) = (Gaps::default(), config(ME).calendar());
        let (_, slots) = gaps.next_look(START, (calendar, SLOT), &[0]).unwrap();
        let blocks =
            Vec::from_iter(slots.clone().map(|slot| (BlockId { slot, root: root(0) }, false)));
        gaps.on_word(calendar, 0, &[]);
        assert!(gaps.on_look(calendar, &slots, &blocks).is_some() && gaps.lacks_headers(0));
        gaps.on_word(calendar, 0, &slots.start().to_le_bytes());
        assert!(!gaps.lacks_headers(0));
    }
}
