//! Answering a peer's Sync.
//!
//! An answer waits in the link's queue in front of announcements, so it is short however many rounds
//! a height has had. What it leaves out comes with later answers.
//!
//! A block may be here under a stand-in, because its signed header could not be judged. That header is
//! kept *aside*, on disk too, for its signer may lose its own disk. So a stand-in with none aside hides
//! nothing, unless the disk has lost them.

use std::cell::LazyCell;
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
/// The disk takes so many headers of recent slots. If there are more, it says that it lacks some.
const MAX_SAVED: usize = 1024;

pub(crate) struct Answers {
    /// The links that have had their own headers. They cannot have forgotten those since.
    told_own: BTreeSet<PeerId>,
    /// Signed headers that the catalog could not judge, though it has their blocks under stand-ins.
    aside: BTreeMap<PublicKey, BTreeMap<Slot, Header>>,
    checks: Bucket,
    /// Whether the disk lacked those of the last process.
    has_forgotten: bool,
    /// If so, the newest stand-ins that were found there, which may hide a proposer's header.
    hiding: BTreeSet<BlockId>,
    /// Whether the disk may have blocks that it has not let this node read.
    is_unread: bool,
    /// What the disk was last given.
    saved: Option<Vec<Header>>,
    /// Whether it has been given nothing yet, and may have a list that could not be read.
    may_have_old_list: bool,
}

impl Answers {
    /// `saved` is what the disk has of [`Output::SetAside`].
    pub fn new(saved: Option<Vec<Header>>) -> Self {
        let mut aside = BTreeMap::<_, BTreeMap<_, _>>::new();
        for &header in saved.iter().flatten() {
            let kept = aside.entry(header.proposer).or_default();
            kept.insert(header.slot, header);
            if kept.len() > MAX_ASIDE {
                kept.pop_first();
            }
        }
        Self {
            told_own: BTreeSet::new(),
            aside,
            checks: Bucket::new(ASIDE_CHECKS_PER_S, Duration::from_secs(1)),
            has_forgotten: saved.is_none(),
            hiding: BTreeSet::new(),
            is_unread: false,
            may_have_old_list: saved.is_none(),
            saved,
        }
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
        let kept = self.aside.entry(header.proposer).or_default();
        kept.insert(header.slot, header);
        if kept.len() > MAX_ASIDE {
            kept.pop_first();
        }
    }

    /// Gives the disk the headers of the slots that a witness's asker could yet sign, if those have changed.
    pub fn save(&mut self, cx: &mut Cx, catalog: &Catalog, members: &Membership) {
        if catalog.stand_ins.is_empty() {
            return;
        }
        let first = first_in_question(members);
        let recent = self.aside.values().flat_map(|kept| kept.range(first..).map(|(_, it)| *it));
        let recent = Vec::from_iter(recent.take(MAX_SAVED + 1));
        // A stand-in that seems old counts too, since the slot may have leapt in error.
        let may_lack = (self.has_forgotten && self.is_unread) || self.may_hide(0, catalog);
        let is_outdated = self.may_have_old_list && !recent.is_empty();
        let is_whole = recent.len() <= MAX_SAVED && !may_lack;
        let headers = is_whole.then(|| self.with_passed(recent, first));
        if headers != self.saved || is_outdated {
            self.may_have_old_list = false;
            self.saved.clone_from(&headers);
            cx.output(Output::SetAside(headers));
        }
    }

    /// Adds each signer's newest that the disk has from before `first`, as far as there is room. The slot may
    /// have leapt in error, and a restart undoes that.
    fn with_passed(&self, mut recent: Vec<Header>, first: Slot) -> Vec<Header> {
        let mut passed = Vec::from_iter(self.saved.iter().flatten().filter(|it| it.slot < first));
        passed.sort_by_key(|it| (it.proposer, Reverse(it.slot)));
        let by_signer = passed.chunk_by(|a, b| a.proposer == b.proposer);
        let mut passed =
            Vec::from_iter(by_signer.flat_map(|own| own.iter().take(MAX_ASIDE).copied()));
        passed.sort_by_key(|it| Reverse(it.slot));
        let room = MAX_SAVED - recent.len();
        recent.extend(passed.into_iter().take(room));
        recent.sort_by_key(|it| (it.proposer, it.slot));
        recent
    }

    /// The disk's list has been read late, and whatever the disk was given meanwhile is not on it.
    pub fn on_read(&mut self, old: Option<Vec<Header>>) {
        if old.is_some() {
            self.has_forgotten = false;
            self.hiding.clear();
            self.told_own.clear();
        }
        for &header in old.iter().flatten() {
            let kept = self.aside.entry(header.proposer).or_default();
            kept.entry(header.slot).or_insert(header);
            if kept.len() > MAX_ASIDE {
                kept.pop_first();
            }
        }
        self.saved = old;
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

    /// Whether a slot from `first` on has such a stand-in, and no header is kept aside for its root.
    fn may_hide(&self, first: Slot, catalog: &Catalog) -> bool {
        let aside = self.aside.values().flat_map(BTreeMap::values);
        let aside = LazyCell::new(|| BTreeSet::from_iter(aside.map(|header| header.id().root)));
        let is_hidden = |id: &BlockId| {
            catalog.get(*id).is_some_and(|record| record.is_stand_in) && !aside.contains(&id.root)
        };
        self.hiding.iter().filter(|id| id.slot >= first).any(is_hidden)
    }

    /// Whether it may have dropped a recent header of this key's, for newer ones.
    fn has_dropped(&self, key: &PublicKey, members: &Membership) -> bool {
        let kept = self.aside.get(key);
        kept.is_some_and(|kept| kept.range(first_in_question(members)..).count() >= MAX_ASIDE)
    }

    pub fn prune(&mut self, oldest: Slot, catalog: &Catalog, members: &Membership) {
        self.aside.retain(|key, kept| {
            let is_validator = is_validator(key, members);
            let is_of_use = |it: &Header| is_validator || catalog.has_stand_in(it.id().root);
            kept.retain(|&slot, header| slot >= oldest && is_of_use(header));
            !kept.is_empty()
        });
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
        if let Some(key) = members.key_of(peer).filter(|_| own && self.told_own.insert(peer)) {
            let last = *members.live_slots().end();
            let signed = |slots| catalog.signed_by(key, slots);
            headers.extend(signed(0..=last).rev().take(MAX_OWN).map(by_id));
            let ahead = signed(last.saturating_add(1)..=Slot::MAX).take(MAX_OWN_AHEAD);
            let aside = self.aside.get(&key).into_iter().flat_map(BTreeMap::values).copied();
            headers.extend(ahead.chain(aside).map(by_id));
        }
        let has_dropped = || members.key_of(peer).is_some_and(|it| self.has_dropped(&it, members));
        let is_unsure = || self.may_hide(first_in_question(members), catalog);
        if own && (self.is_unread || is_unsure() || has_dropped()) {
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
