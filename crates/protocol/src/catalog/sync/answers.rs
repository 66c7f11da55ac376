//! Answering a peer's Sync.
//!
//! An answer waits in the link's queue in front of announcements, so it is short however many rounds
//! a height has had. What it leaves out comes with later answers.
//!
//! A block may be here under a stand-in, because its signed header could not be judged. That header is
//! kept *aside*, on disk too, for its signer may lose its own disk. So a stand-in with none aside hides
//! nothing, unless the disk has lost them. No header goes because its slot seems old, since the slot may
//! have leapt in error. One that goes for lack of room leaves a note, which concerns its signer alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;

use super::{MAX_OWN, SPAN};
use crate::bucket::Bucket;
use crate::catalog::{Catalog, Record};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, ChainId, Header, IndexSet, Output, PeerId, PublicKey, Slot, Time};

/// The tag of the optional message that comes before Synced, if the answerer may have seen a header of
/// the asker's and can no longer show it.
pub(crate) const UNSURE: u8 = 129;

/// An answer has the last header of so many heights, the newest: over a retention of 100.
pub(super) const MAX_LAST: usize = 112;
/// It also has so many other headers of the heights that are lacked. With the asker's own, all fit in
/// what a link takes at once.
pub(super) const MAX_OTHERS: usize = 21;
/// Of the asker's own headers, it has so many that are beyond the live slots, since a clock had leapt.
const MAX_OWN_AHEAD: usize = 7;
/// So many headers of each validator are kept aside, the newest.
const MAX_ASIDE: usize = 16;
/// So many are checked for that each second, beside those that cause a stand-in.
const ASIDE_CHECKS_PER_S: f64 = 100.0;
/// So many stand-ins are remembered that may hide a header.
const MAX_HIDING: usize = 64;
/// The disk takes so many headers, and notes of so many signers whose headers it lacks.
const MAX_SAVED: usize = 1024;
const MAX_NOTES: usize = 4096;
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
}

impl From<Vec<Header>> for Aside {
    fn from(headers: Vec<Header>) -> Self {
        Self { headers, dropped: BTreeMap::new() }
    }
}

pub(crate) struct Answers {
    /// The links that have had their own headers. They cannot have forgotten those since.
    told_own: BTreeSet<PeerId>,
    /// Signed headers that the catalog could not judge, though it has their blocks under stand-ins.
    aside: BTreeMap<PublicKey, BTreeMap<Slot, Header>>,
    /// As in [`Aside`], for those that are not even here.
    dropped: BTreeMap<u64, Slot>,
    /// Whether either has changed since the disk's list was made.
    has_changed: bool,
    /// Headers before this slot are of no use to a peer, unless the slot goes back.
    oldest: Slot,
    checks: Bucket,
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
}

impl Answers {
    /// `saved` is what the disk has of [`Output::SetAside`].
    pub fn new(saved: Option<Aside>) -> Self {
        let mut answers = Self {
            told_own: BTreeSet::new(),
            aside: BTreeMap::new(),
            dropped: BTreeMap::new(),
            has_changed: true,
            oldest: 0,
            checks: Bucket::new(ASIDE_CHECKS_PER_S, Duration::from_secs(1)),
            has_forgotten: true,
            hiding: BTreeSet::new(),
            is_unread: false,
            may_have_old_list: saved.is_none(),
            saved: None,
        };
        answers.on_read(saved);
        answers
    }

    /// Keeps a header for its signer's sake, who may lose its disk. `is_first` says that it has just
    /// caused the stand-in, which happens once for a root.
    pub fn set_aside(
        &mut self,
        now: Time,
        (header, is_first): (Header, bool),
        chain: &ChainId,
        members: &Membership,
    ) {
        let kept = self.aside.get(&header.proposer);
        // Its signer may be of a set that this node has yet to be given.
        if !(is_first || is_validator(&header.proposer, members))
            || kept.is_some_and(|kept| kept.contains_key(&header.slot))
            || !(is_first || self.checks.try_spend(now, 1))
            || !header.is_signed_by(chain, &header.proposer)
        {
            return;
        }
        self.keep(header);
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
        let list = if may_lack { None } else { self.list(first_in_question(members)) };
        if list != self.saved || (self.may_have_old_list && !self.aside.is_empty()) {
            self.may_have_old_list = false;
            self.saved.clone_from(&list);
            cx.output(Output::SetAside(list));
        }
    }

    /// Those from `first` on come first, and signers take turns, so that liars mostly crowd out their own.
    /// There is no list if it would put every signer in doubt for as long as a liar chose.
    fn list(&self, first: Slot) -> Option<Aside> {
        let ranked = self.aside.values().flat_map(|kept| kept.values().rev().enumerate());
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_by_key(|&(nth, it)| (it.slot < first, nth, Reverse(it.slot)));
        let mut dropped = self.dropped.clone();
        for (_, header) in ranked.drain(MAX_SAVED.min(ranked.len())..) {
            note(&mut dropped, name_of(&header.proposer), header.slot);
        }
        let mut headers = Vec::from_iter(ranked.into_iter().map(|(_, header)| *header));
        headers.sort_by_key(|it| (it.proposer, it.slot));
        merge_oldest(&mut dropped)
            .is_none_or(|last| last < first)
            .then_some(Aside { headers, dropped })
    }

    /// The disk's list has been read, and whatever the disk was given meanwhile is not on it.
    pub fn on_read(&mut self, old: Option<Aside>) {
        if let Some(Aside { headers, dropped }) = &old {
            self.has_forgotten = false;
            self.hiding.clear();
            self.told_own.clear();
            headers.iter().for_each(|&header| self.keep(header));
            dropped.iter().for_each(|(&name, &slot)| note(&mut self.dropped, name, slot));
        }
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
        let is_noted = |name| self.dropped.get(name).is_some_and(|&last| last >= first);
        kept.is_some_and(|kept| kept.range(first..).count() >= MAX_ASIDE)
            || [name_of(key), ANYBODY].iter().any(is_noted)
    }

    /// Drops what strangers have signed, once its stand-in has gone. They may be validators of the slots
    /// that a false jump has passed.
    pub fn prune(&mut self, oldest: Slot, catalog: &Catalog, members: &Membership) {
        self.oldest = oldest;
        let first = first_in_question(members);
        for (key, kept) in self.aside.iter_mut().filter(|(key, _)| !is_validator(key, members)) {
            for (slot, _) in kept.extract_if(.., |_, it| !catalog.has_stand_in(it.id().root)) {
                self.has_changed = true;
                if slot < first {
                    note(&mut self.dropped, name_of(key), slot);
                }
            }
        }
        self.aside.retain(|_, kept| !kept.is_empty());
        merge_oldest(&mut self.dropped);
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
        if let Some(key) = members.key_of(peer).filter(|_| own && self.told_own.insert(peer)) {
            headers.extend(catalog.signed_by(key, 0..=last).rev().take(MAX_OWN).map(by_id));
            let ahead = ahead(key).take(MAX_OWN_AHEAD);
            let aside = self.aside.get(&key).into_iter().flat_map(|it| it.range(self.oldest..));
            headers.extend(ahead.chain(aside.map(|(_, header)| *header)).map(by_id));
        }
        // It may be this node that is behind, and then the headers that it leaves out are those that matter.
        let lacks =
            |key| self.has_dropped(&key, members) || ahead(key).nth(MAX_OWN_AHEAD).is_some();
        let is_unsure = || self.may_hide(first_in_question(members), catalog);
        if own && (self.is_unread || is_unsure() || members.key_of(peer).is_some_and(lacks)) {
            cx.send(peer, Message::Optional(UNSURE, Bytes::new()));
        }
        for batch in Vec::from_iter(headers.into_values()).chunks(Message::MAX_BATCH) {
            cx.send(peer, Message::Headers(batch.to_vec()));
        }
        let has_blocks = catalog.iter().next().is_some();
        cx.send(peer, Message::Synced { slot: members.slot(), has_blocks });
    }

    pub fn check_invariants(&self, peers: &Peers) {
        assert!(self.told_own.iter().all(|&peer| peers.links.get(peer).is_some()));
        assert!(self.aside.values().all(|kept| kept.len() <= MAX_ASIDE));
    }
}

/// Nobody can find a key with another's name.
fn name_of(key: &PublicKey) -> u64 {
    u64::from_le_bytes(key.0.as_chunks().0[0]).max(ANYBODY + 1)
}

fn note(dropped: &mut BTreeMap<u64, Slot>, name: u64, slot: Slot) {
    dropped.entry(name).and_modify(|last| *last = slot.max(*last)).or_insert(slot);
}

/// If there are too many notes, makes one of the oldest, and gives the last slot of those.
fn merge_oldest(dropped: &mut BTreeMap<u64, Slot>) -> Option<Slot> {
    let excess = dropped.len().checked_sub(MAX_NOTES + 1)?;
    let last = *Vec::from_iter(dropped.values().copied()).select_nth_unstable(excess + 1).1;
    dropped.retain(|_, slot| *slot > last);
    note(dropped, ANYBODY, last);
    Some(last)
}

fn is_validator(key: &PublicKey, members: &Membership) -> bool {
    members.epochs().iter().any(|epoch| epoch.find(key).is_some())
}

/// A peer takes this node's word only if it is within the leeway, and signs only within the leeway of that.
fn first_in_question(members: &Membership) -> Slot {
    members.calendar().before(members.slot(), 2 * members.leeway())
}

fn by_id(header: Header) -> (BlockId, Header) {
    (header.id(), header)
}

/// The last header of each of the newest heights that are lacked, and a run of the others. That begins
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
    let last = heights.iter().rev().take(MAX_LAST).map(|&(_, last)| by_id(last));
    let mut headers = BTreeMap::from_iter(last);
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
        let (mut dropped, slot_of) = (BTreeMap::new(), |name: u64| name * 7919 % 5003);
        for name in 1..5000 {
            note(&mut dropped, name, slot_of(name));
            merge_oldest(&mut dropped);
            assert!(dropped.len() <= MAX_NOTES);
        }
        let last = |name| dropped.get(&name).copied().unwrap_or(dropped[&ANYBODY]);
        assert!((1..5000).all(|name| last(name) >= slot_of(name)) && last(ANYBODY) < 1000);
    }
}
