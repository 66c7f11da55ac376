//! Answering a peer's Sync.
//!
//! An answer waits in the link's queue in front of announcements, so it is short however many rounds
//! a height has had. What it leaves out comes with later answers.
//!
//! A block may be here under a stand-in, because its signed header could not be judged. That header is
//! kept *aside*, on disk too, for its signer may lose its own disk. So a stand-in with none aside hides
//! nothing, unless the disk has lost them. No header goes because its slot seems old, since the slot may
//! have leapt in error. One that goes for lack of room leaves a note, which concerns its signer alone.
//!
//! Whatever an answer leaves out of the asker's own headers, its [trace](super::traces) covers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::Rng;

use super::{MAX_OWN, SPAN};
use crate::catalog::{Catalog, Checked, Record};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, Header, IndexSet, Output, PeerId, PublicKey, Slot};

/// The tag of the optional message that comes before Synced, if the answerer may have seen a header of
/// the asker's and can no longer show it.
pub(crate) const UNSURE: u8 = 129;
/// Its bytes, if a part of the disk is unread. That header may then be of any slot.
pub(super) const UNREAD: &[u8] = &[2];

/// An answer has so many headers of heights' last slots, the newest: over a retention of 100.
pub(super) const MAX_LAST: usize = 112;
/// It also has so many other headers of the heights that are lacked. With the asker's own, all fit in
/// what a link takes at once.
pub(super) const MAX_OTHERS: usize = 21;
/// Of the asker's own headers, it has so many that are beyond the live slots, since a clock had leapt.
const MAX_OWN_AHEAD: usize = 7;
/// So many headers of each validator are kept aside, the newest.
const MAX_ASIDE: usize = 16;
/// So many stand-ins are remembered that may hide a header.
const MAX_HIDING: usize = 64;
/// The disk takes so many headers, and notes of so many signers whose headers it lacks.
const MAX_SAVED: usize = 1024;
const MAX_NOTES: usize = 4096;
/// A merge looks at so many places in validator sets, the newest first, so that it holds nothing up.
const MAX_CLEARED: usize = 1 << 16;
/// A note with this name is about every signer.
const ANYBODY: u64 = 0;

/// What a node keeps on its disk of the signed headers behind its stand-ins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Aside {
    /// Each signer's newest.
    pub headers: Vec<Header>,
    /// The last slot of any that were left out, by the first eight bytes of their signer's key. Zero
    /// stands for every signer.
    pub dropped: BTreeMap<u64, Slot>,
    /// For these signers, the note about every signer counts only as far as this slot. They were validators when
    /// it was made, so it is known whether it took a note of theirs. Any may be left out.
    pub cleared: BTreeMap<u64, Slot>,
}

impl From<Vec<Header>> for Aside {
    fn from(headers: Vec<Header>) -> Self {
        Self { headers, ..Self::default() }
    }
}

/// As in [`Aside`].
#[derive(Clone, Default)]
struct Notes {
    dropped: BTreeMap<u64, Slot>,
    cleared: BTreeMap<u64, Slot>,
}

impl Notes {
    fn add(&mut self, name: u64, slot: Slot) {
        self.dropped.entry(name).and_modify(|last| *last = slot.max(*last)).or_insert(slot);
    }

    fn add_all(&mut self, other: &Self) {
        let names = self.cleared.keys().chain(other.cleared.keys());
        let last = |&name| Some((name, self.merged(name).max(other.merged(name))?));
        self.cleared = names.filter_map(last).collect();
        other.dropped.iter().for_each(|(&name, &slot)| self.add(name, slot));
    }

    /// No note of this name that has been merged was for a later slot.
    fn merged(&self, name: u64) -> Option<Slot> {
        self.cleared.get(&name).or(self.dropped.get(&ANYBODY)).copied()
    }

    /// No header of this name that has been left out was for a later slot.
    fn last(&self, name: u64) -> Option<Slot> {
        self.dropped.get(&name).copied().max(self.merged(name))
    }

    /// If there are too many, makes one of the oldest. It is about every signer, so it takes none from `first` on.
    /// The slot may have leapt in error, so for each validator it is no later than it need be.
    fn merge_oldest(&mut self, first: Slot, validators: impl Iterator<Item = u64>) {
        let Some(excess) = self.dropped.len().checked_sub(MAX_NOTES + 1) else { return };
        let mut slots = Vec::from_iter(self.dropped.values().copied());
        let enough = *slots.select_nth_unstable(excess + 1).1;
        let is_merged = |slot: &Slot| *slot <= enough && *slot < first;
        let Some(last) = slots.into_iter().filter(is_merged).max() else { return };
        let own = |name| self.dropped.get(&name).copied().filter(is_merged);
        let clear = |name| (name, self.merged(name).max(own(name)).unwrap_or(0));
        self.cleared = validators.take(MAX_CLEARED).map(clear).collect();
        self.dropped.retain(|_, slot| !is_merged(slot));
        self.add(ANYBODY, last);
    }
}

pub(crate) struct Answers {
    /// The links that have had their own headers, in which slot, and whether this node was unsure of
    /// them. They cannot have forgotten those since.
    told_own: BTreeMap<PeerId, (Slot, bool)>,
    /// Signed headers that the catalog could not judge, though it has their blocks under stand-ins.
    aside: BTreeMap<PublicKey, BTreeMap<Slot, Header>>,
    /// For those that are not even here.
    notes: Notes,
    /// Whether either has changed since the disk's list was made.
    has_changed: bool,
    /// Headers before this slot are of no use to a peer, unless the slot goes back.
    oldest: Slot,
    /// Whether the disk lacked those of the last process.
    has_forgotten: bool,
    /// If so, the newest stand-ins that were found there, which may hide a proposer's header.
    hiding: BTreeSet<BlockId>,
    /// Whether the disk may have blocks that it has not let this node read.
    is_unread: bool,
    /// What the disk was last given.
    saved: Option<Aside>,
    /// Whether it has been given nothing yet, and may have a list that could not be read.
    may_have_old_list: bool,
    /// Whether it was given one before that was read. It has then marked the old one as out of date.
    is_marked: bool,
}

impl Answers {
    /// `saved` is what the disk has of [`Output::SetAside`].
    pub fn new(saved: Option<Aside>) -> Self {
        let mut answers = Self {
            told_own: BTreeMap::new(),
            aside: BTreeMap::new(),
            notes: Notes::default(),
            has_changed: true,
            oldest: 0,
            has_forgotten: true,
            hiding: BTreeSet::new(),
            is_unread: false,
            may_have_old_list: saved.is_none(),
            is_marked: false,
            saved: None,
        };
        answers.on_read(saved);
        answers.is_marked = false;
        answers
    }

    /// Keeps a header for its signer's sake, who may lose its disk.
    pub fn set_aside(&mut self, header: Checked<Header>) {
        if !self.has_aside(&header) {
            self.keep(*header);
        }
    }

    pub fn has_aside(&self, header: &Header) -> bool {
        self.aside.get(&header.proposer).is_some_and(|kept| kept.contains_key(&header.slot))
    }

    fn keep(&mut self, header: Header) {
        let kept = self.aside.entry(header.proposer).or_default();
        kept.entry(header.slot).or_insert(header);
        if kept.len() > MAX_ASIDE {
            kept.pop_first();
        }
        self.has_changed = true;
    }

    /// Gives the disk the headers, if they have changed.
    pub fn save(&mut self, cx: &mut Cx, catalog: &Catalog, members: &Membership) {
        if catalog.stand_ins.is_empty() {
            return;
        }
        // A stand-in that seems old counts too, since the slot may have leapt in error.
        let may_lack = (self.has_forgotten && self.is_unread) || self.may_hide(0, catalog);
        if !(may_lack || self.has_changed) {
            return;
        }
        self.has_changed = may_lack;
        let list = if may_lack { None } else { self.list(members) };
        let is_marked = std::mem::take(&mut self.is_marked);
        if is_marked || list != self.saved || (self.may_have_old_list && !self.aside.is_empty()) {
            self.may_have_old_list = false;
            self.saved.clone_from(&list);
            cx.output(Output::SetAside(list));
        }
    }

    /// Those that are in question come first, and signers take turns, so that liars mostly crowd out their own.
    /// There is no list if it would put every signer in doubt for as long as a liar chose.
    fn list(&self, members: &Membership) -> Option<Aside> {
        let first = first_in_question(members);
        let ranked = self.aside.values().flat_map(|kept| kept.values().rev().enumerate());
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_by_key(|&(nth, it)| (it.slot < first, nth, Reverse(it.slot)));
        let mut notes = self.notes.clone();
        for (_, header) in ranked.drain(MAX_SAVED.min(ranked.len())..) {
            notes.add(name_of(&header.proposer), header.slot);
        }
        let mut headers = Vec::from_iter(ranked.into_iter().map(|(_, header)| *header));
        headers.sort_by_key(|it| (it.proposer, it.slot));
        notes.merge_oldest(first, members.held_keys().map(name_of));
        let Notes { dropped, cleared } = notes;
        (dropped.len() <= MAX_NOTES).then_some(Aside { headers, dropped, cleared })
    }

    /// The disk's list has been read, and whatever the disk was given meanwhile is not on it.
    pub fn on_read(&mut self, old: Option<Aside>) {
        if let Some(Aside { headers, dropped, cleared }) = &old {
            self.has_forgotten = false;
            self.hiding.clear();
            self.told_own.clear();
            headers.iter().for_each(|&header| self.keep(header));
            self.notes.add_all(&Notes { dropped: dropped.clone(), cleared: cleared.clone() });
        }
        self.is_marked = old.is_some() && !self.may_have_old_list;
        (self.saved, self.has_changed) = (old, true);
    }

    /// What has been read meanwhile may include headers that were asked for.
    pub fn on_unread(&mut self, is_unread: bool) {
        if std::mem::replace(&mut self.is_unread, is_unread) && !is_unread {
            self.told_own.clear();
        }
    }

    /// A stand-in has been found on the disk.
    pub fn on_restored(&mut self, block: BlockId) {
        self.hiding.extend(self.has_forgotten.then_some(block));
        if self.hiding.len() > MAX_HIDING {
            self.hiding.pop_first();
        }
    }

    /// Whether a slot from `first` on has such a stand-in. A header for its root shows nothing, since anybody can sign one.
    fn may_hide(&self, first: Slot, catalog: &Catalog) -> bool {
        let is_hidden = |id: &BlockId| catalog.get(*id).is_some_and(|record| record.is_stand_in);
        self.hiding.iter().filter(|id| id.slot >= first).any(is_hidden)
    }

    /// Whether it may have dropped a recent header of this key's.
    fn has_dropped(&self, key: &PublicKey, members: &Membership) -> bool {
        let (kept, first) = (self.aside.get(key), first_in_question(members));
        kept.is_some_and(|kept| kept.range(first..).count() >= MAX_ASIDE)
            || self.notes.last(name_of(key)).is_some_and(|last| last >= first)
    }

    /// Drops what strangers have signed, once its stand-in has gone. They may be validators of the slots
    /// that a false jump has passed.
    pub fn prune(&mut self, oldest: Slot, catalog: &Catalog, members: &Membership) {
        self.oldest = oldest;
        let first = first_in_question(members);
        for (key, kept) in self.aside.iter_mut().filter(|(key, _)| !members.is_validator(key)) {
            for (slot, _) in kept.extract_if(.., |_, it| !catalog.has_stand_in(it.id().root)) {
                self.has_changed = true;
                if slot < first {
                    self.notes.add(name_of(key), slot);
                }
            }
        }
        self.aside.retain(|_, kept| !kept.is_empty());
        self.notes.merge_oldest(first, members.held_keys().map(name_of));
    }

    /// This node has learnt of headers that a link may have asked for already.
    pub fn tell_again(&mut self) {
        self.told_own.clear();
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.told_own.remove(&peer);
    }

    /// Answers a peer's [`Message::Sync`].
    pub fn on_sync(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (first, known, own): (Slot, &IndexSet, bool),
        catalog: &Catalog,
        peers: &Peers,
    ) {
        let members = &peers.members;
        let mut headers = lacked(cx, first, known, catalog, members);
        let last = *members.live_slots().end();
        let ahead = |key| catalog.signed_by(key, last.saturating_add(1)..=Slot::MAX);
        // It may be this node that is behind, and then the headers that it leaves out are those that matter.
        let lacks =
            |key| self.has_dropped(&key, members) || ahead(key).nth(MAX_OWN_AHEAD).is_some();
        let may_hide = || self.may_hide(first_in_question(members), catalog);
        let is_unread = self.is_unread || catalog.traces.is_unread;
        let is_unsure = own && (is_unread || may_hide() || members.key_of(peer).is_some_and(lacks));
        // While it was unsure, or in a slot that was too late, it may have left some out.
        let is_stale = |&(slot, was_unsure)| slot > members.slot() || (was_unsure && !is_unsure);
        let is_due = own && self.told_own.get(&peer).is_none_or(is_stale);
        if let Some(key) = members.key_of(peer).filter(|_| is_due) {
            self.told_own.insert(peer, (members.slot(), is_unsure));
            catalog.traces.message(&key).into_iter().for_each(|trace| cx.send(peer, trace));
            headers.extend(catalog.signed_by(key, 0..=last).rev().take(MAX_OWN).map(by_id));
            let ahead = ahead(key).take(MAX_OWN_AHEAD);
            let aside = self.aside.get(&key).into_iter().flat_map(|it| it.range(self.oldest..));
            headers.extend(ahead.chain(aside.map(|(_, header)| *header)).map(by_id));
        }
        if is_unsure {
            let why = if is_unread { UNREAD } else { &[] };
            cx.send(peer, Message::Optional(UNSURE, Bytes::from_static(why)));
        }
        for batch in Vec::from_iter(headers.into_values()).chunks(Message::MAX_BATCH) {
            cx.send(peer, Message::Headers(batch.to_vec()));
        }
        let has_blocks = catalog.iter().next().is_some();
        cx.send(peer, Message::Synced { slot: members.slot(), has_blocks });
    }

    pub fn check_invariants(&self, peers: &Peers) {
        assert!(self.told_own.keys().all(|&peer| peers.links.get(peer).is_some()));
        assert!(self.aside.values().all(|kept| kept.len() <= MAX_ASIDE));
    }
}

/// Nobody can find a key with another's name.
fn name_of(key: &PublicKey) -> u64 {
    u64::from_le_bytes(key.0.as_chunks().0[0]).max(ANYBODY + 1)
}

/// A peer takes this node's word only if it is within the leeway, and signs only within the leeway of that.
fn first_in_question(members: &Membership) -> Slot {
    members.calendar().before(members.slot(), 2 * members.leeway())
}

fn by_id(header: Header) -> (BlockId, Header) {
    (header.id(), header)
}

/// The last slot's headers of each of the newest heights that are lacked, and a run of the others. That begins
/// at `first` if it is a later round, and otherwise anywhere, so that all come in the end.
fn lacked(
    cx: &mut Cx,
    first: Slot,
    known: &IndexSet,
    catalog: &Catalog,
    members: &Membership,
) -> BTreeMap<BlockId, Header> {
    let calendar = members.calendar();
    let for_all = |from: Slot, to: Slot| {
        let records = catalog.in_slots(from..=to).filter(|record| record.is_for_all());
        records.map(|record: &Record| record.header)
    };
    let heights = (0..SPAN).filter(|&offset| !known.contains(offset as u32)).filter_map(|offset| {
        let rounds = calendar.until(calendar.after(first, offset).max(first), 0);
        let mut headers = for_all(*rounds.start(), *rounds.end());
        let last = headers.next_back()?;
        Some((headers.next().map_or(last.slot, |header| header.slot), last))
    });
    let mut heights = Vec::from_iter(heights);
    let mut headers = BTreeMap::new();
    for (_, last) in heights.iter().rev() {
        let rivals = Vec::from_iter(for_all(last.slot, last.slot).take(MAX_LAST).map(by_id));
        if headers.len() + rivals.len() > MAX_LAST {
            break;
        }
        headers.extend(rivals);
    }
    let Some(&(lowest, _)) = heights.first() else { return headers };
    let is_round = first > calendar.before(first, 0);
    let (at, pivot) = if is_round {
        (0, lowest)
    } else {
        let at = cx.rng.random_range(0..heights.len());
        (at, cx.rng.random_range(heights[at].0..=heights[at].1.slot))
    };
    heights.rotate_left(at);
    let (low, last) = heights[0];
    let later = heights[1..].iter().flat_map(|(low, last)| for_all(*low, last.slot));
    let run = for_all(pivot, last.slot).chain(later).chain(for_all(low, pivot));
    let most = headers.len() + MAX_OTHERS;
    for header in run {
        if headers.len() == most {
            break;
        }
        headers.insert(header.id(), header);
    }
    headers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_stay_few_and_cover_every_slot_that_was_noted() {
        let (mut notes, slot_of) = (Notes::default(), |name: u64| name * 7919 % 5003);
        for name in 1..5000 {
            notes.add(name, slot_of(name));
            notes.merge_oldest(Slot::MAX, std::iter::empty());
            assert!(notes.dropped.len() <= MAX_NOTES);
        }
        let last = |name| notes.last(name).unwrap();
        assert!((1..5000).all(|name| last(name) >= slot_of(name)) && last(ANYBODY) < 1000);
    }

    /// Validators come and go, slots leap, and a list is read late that has lost some who were cleared.
    #[test]
    fn no_signer_is_cleared_of_a_slot_that_was_noted() {
        use rand::SeedableRng;

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(12);
        let (mut both, mut truth) = <([Notes; 2], [BTreeMap<u64, Slot>; 2])>::default();
        for step in 0..300 {
            let side = rng.random_range(0..2);
            for _ in 0..1000 {
                let (name, slot) = (rng.random_range(1..20_000), rng.random_range(0..=step));
                both[side].add(name, slot);
                truth[side].entry(name).and_modify(|it| *it = slot.max(*it)).or_insert(slot);
            }
            let from = rng.random_range(1..500);
            both[side].merge_oldest(rng.random_range(0..=2 * step), from..from + 2000);
            if step % 7 == 0 {
                both[1].cleared.retain(|_, _| rng.random_bool(0.8));
                let (read, noted) = (std::mem::take(&mut both[1]), std::mem::take(&mut truth[1]));
                both[0].add_all(&read);
                for (name, slot) in noted {
                    truth[0].entry(name).and_modify(|it| *it = slot.max(*it)).or_insert(slot);
                }
            }
            for (notes, truth) in both.iter().zip(&truth) {
                assert!(truth.iter().all(|(&name, &slot)| notes.last(name) >= Some(slot)));
            }
        }
        assert!(both[0].cleared.values().any(|&slot| slot < both[0].dropped[&ANYBODY]));
    }

    /// There may be 256 sets of 10,000, and a merge runs on the network thread.
    #[test]
    fn a_merge_looks_at_few_validators_and_leaves_the_others_in_doubt() {
        let (mut notes, mut seen) = (Notes::default(), 0);
        (1..5000).for_each(|name| notes.add(name, 5));
        notes.merge_oldest(Slot::MAX, (10_000..1_000_000).inspect(|_| seen += 1));
        assert!(seen < 100_000, "{seen} were looked at");
        assert_eq!([10_000, 999_999].map(|name| notes.last(name)), [Some(0), Some(5)]);
    }

    #[test]
    fn no_note_is_lost_when_merges_pass_over_validators_that_earlier_ones_cleared() {
        use rand::SeedableRng;

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut both, mut truth) = (<[Notes; 2]>::default(), [BTreeMap::new(), BTreeMap::new()]);
        for round in 0..24 {
            let side = rng.random_range(0..2);
            for _ in 0..3000 {
                let (name, slot) = (rng.random_range(1..90_000), rng.random_range(0..100 + round));
                both[side].add(name, slot);
                truth[side].entry(name).and_modify(|it| *it = slot.max(*it)).or_insert(slot);
            }
            let from = rng.random_range(1..90_000);
            both[side].merge_oldest(rng.random_range(0..200), (from..90_000).chain(1..from));
            if round % 5 == 4 {
                let other = both[1 - side].clone();
                both[side].add_all(&other);
                for (name, slot) in truth[1 - side].clone() {
                    truth[side].entry(name).and_modify(|it| *it = slot.max(*it)).or_insert(slot);
                }
            }
            assert!(truth[side].iter().all(|(&name, &slot)| both[side].last(name) >= Some(slot)));
        }
        assert!(both.iter().all(|notes| !notes.cleared.is_empty()));
    }
}
