//! Learning of every retained block, so that a node knows what custody it lacks.
//!
//! An answer to Sync is short, and covers one span of heights. So three peers are asked about each span, the newest
//! first, and again for as long as that brings news. The links share the spans, since each takes few questions.

mod unnamed;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use self::unnamed::{Unnamed, is_unnamed, open_heights};
use super::answers::MAX_OTHERS;
use super::{ANY_ANSWERS, INFORMED_ANSWERS, SPAN, Sync, count_others};
use super::{known_from, with_lacked_rounds};
use crate::catalog::Catalog;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{ChainId, Epoch, Header, IndexSet, PeerId, Slot, Time};

/// A peer that leaves a question open for this long is not waited for.
const PATIENCE: Duration = Duration::from_secs(3);
/// Answers are counted for cells of so many heights. A question covers two, or one if it is not aligned.
const CELL: u64 = SPAN / 2;
/// So many questions are open at once, which is how many have their answers' signatures checked freely.
const MAX_OPEN: usize = 4;
/// A node with no link to an earlier set waits so long for one of its validators, and dials so many at once.
const LEAVERS_TIME: Duration = Duration::from_secs(5);
const LEAVERS_DIALLED: usize = 4;
/// No answer lists more slots than this.
const MAX_LISTED: usize = 1024;

#[derive(Default)]
pub(crate) struct Survey {
    /// The peers that have shown all that they have of each cell.
    told: BTreeMap<u64, BTreeSet<PeerId>>,
    /// The peers that know of no block.
    blank: BTreeSet<PeerId>,
    /// There is one for each validator at most.
    questions: BTreeMap<PeerId, Question>,
    unnamed: Unnamed,
    /// The heights whose earlier rounds each peer has listed. An answer has room for few, so it is not asked again.
    walked: BTreeMap<PeerId, BTreeSet<u64>>,
    /// Earlier slots are known already.
    floor: Slot,
    began_at: Option<Time>,
}

struct Question {
    at: Time,
    /// The cells that its answer settles. There are none once it has brought news.
    cells: Vec<u64>,
    /// The slots that it asks about, and that were over.
    past: std::ops::Range<Slot>,
    /// Those of them that its answer has listed, and whether that has this node's own headers too.
    listed: BTreeSet<Slot>,
    has_own: bool,
}

impl Default for Question {
    fn default() -> Self {
        Self {
            at: Time::ZERO,
            cells: Vec::new(),
            past: 0..0,
            listed: BTreeSet::new(),
            has_own: false,
        }
    }
}

impl Survey {
    /// A survey of the slots from this one on.
    pub fn from_slot(floor: Slot) -> Self {
        Self { floor, ..Self::default() }
    }

    /// What has been told of the slots from this one on no longer counts.
    pub fn forget_from(&mut self, slot: Slot, members: &Membership) {
        let height = members.calendar().height(slot);
        self.floor = self.floor.min(slot);
        self.told.split_off(&(height / CELL));
        self.walked.values_mut().for_each(|heights| _ = heights.split_off(&height));
        self.questions.values_mut().for_each(|it| it.cells.retain(|&cell| cell < height / CELL));
    }

    /// The heights, counted from that of `first`, that this peer need not be asked about.
    fn unwanted_of(
        &self,
        peer: PeerId,
        first: Slot,
        sync: &Sync,
        catalog: &Catalog,
        members: &Membership,
    ) -> IndexSet {
        let (mut known, height) =
            (unwanted(first, sync, catalog, members), members.calendar().height(first));
        let walked =
            self.walked.get(&peer).into_iter().flat_map(|it| it.range(height..height + SPAN));
        walked.for_each(|walked| _ = known.insert((walked - height) as u32));
        known
    }

    /// A Sync has gone to this peer, whichever part has asked it.
    pub fn on_question(
        &mut self,
        now: Time,
        peer: PeerId,
        (first, known): (Slot, &IndexSet),
        (sync, catalog): (&Sync, &Catalog),
        members: &Membership,
    ) {
        let asked = members.calendar().until(first, SPAN - 1);
        let is_open = known.is_subset(&self.unwanted_of(peer, first, sync, catalog, members));
        let is_covered = |&cell: &u64| {
            let slots = slots_of(cell, members);
            is_open && asked.contains(slots.start()) && asked.contains(slots.end())
        };
        let cells = self.cells(members).filter(is_covered).collect();
        let past = first..members.slot().min(asked.end().saturating_add(1));
        let has_own = sync.asked.get(&peer) == Some(&true);
        self.questions
            .insert(peer, Question { at: now, cells, past, listed: BTreeSet::new(), has_own });
    }

    /// A header is new. If it is of a past slot, the answer that brought it may have left others out. Those
    /// of live slots come all the time, and show nothing.
    pub fn on_header(&mut self, slot: Slot, members: &Membership) {
        if members.live_slots().contains(&slot) {
            return;
        }
        let spoilt = self.questions.values_mut().filter(|question| question.past.contains(&slot));
        spoilt.for_each(|question| question.cells.clear());
    }

    /// A peer has sent a header that is not known. Says whether it is of an unnamed round, and may now be taken.
    pub fn on_listed(
        &mut self,
        peer: PeerId,
        header: &Header,
        chain: &ChainId,
        members: &Membership,
    ) -> bool {
        let is_taken = self.questions.get(&peer).is_some_and(|it| it.past.contains(&header.slot))
            && is_unnamed(header.slot, members)
            && self.unnamed.on_listed(peer, header, members)
            && header.is_signed_by(chain, &header.proposer);
        if is_taken {
            self.unnamed.on_taken(header);
        }
        if is_taken && !members.live_slots().contains(&header.slot) {
            // The answers that had this header may have left others out.
            let cell = members.calendar().height(header.slot) / CELL;
            (cell.saturating_sub(1)..=cell + 1).for_each(|cell| _ = self.told.remove(&cell));
        }
        is_taken
    }

    /// The headers of unnamed rounds that too little of the stake has sent, each with one who has.
    pub fn left_over(&self) -> Vec<(PeerId, Header)> {
        self.unnamed.pending().collect()
    }

    /// A peer has sent a header of this slot, known or not.
    pub fn on_sent(&mut self, peer: PeerId, slot: Slot) {
        let has_room = |it: &&mut Question| it.past.contains(&slot) && it.listed.len() < MAX_LISTED;
        self.questions.get_mut(&peer).filter(has_room).map(|question| question.listed.insert(slot));
    }

    pub fn on_answer(&mut self, peer: PeerId, has_blocks: bool, members: &Membership) {
        let Question { mut cells, listed, has_own, .. } =
            self.questions.remove(&peer).unwrap_or_default();
        let heights = Vec::from_iter(listed.iter().map(|&slot| members.calendar().height(slot)));
        let earlier =
            Vec::from_iter(heights.windows(2).filter(|it| it[0] == it[1]).map(|it| it[0]));
        // An answer that is full of earlier rounds has left others out, by lot.
        if earlier.len() >= MAX_OTHERS / 2 {
            let walked = self.walked.entry(peer).or_default();
            let before = walked.len();
            walked.extend(earlier.into_iter().filter(|_| !has_own));
            if has_own || walked.len() > before {
                cells.clear();
            }
        }
        if has_blocks {
            self.blank.remove(&peer);
            cells.into_iter().for_each(|cell| _ = self.told.entry(cell).or_default().insert(peer));
        } else {
            self.blank.insert(peer);
        }
    }

    /// Asks the next questions, and says whether none is left.
    pub fn tend(&mut self, cx: &mut Cx, sync: &mut Sync, catalog: &Catalog, peers: &Peers) -> bool {
        let (members, now) = (&peers.members, cx.now);
        let began_at = *self.began_at.get_or_insert(now);
        let is_alone = count_others(members.current_epoch(), members) == 0;
        if self.blank.len() >= ANY_ANSWERS && self.told.is_empty() {
            return true;
        }
        // A question may be older than this survey, or have gone with its link.
        self.questions.retain(|peer, _| sync.asked.contains_key(peer));
        for &peer in sync.asked.keys() {
            self.questions.entry(peer).or_insert(Question { at: now, ..Question::default() });
        }
        let is_late =
            |peer: &PeerId| self.questions.get(peer).is_some_and(|it| now - it.at > PATIENCE);
        let willing = peers.links.live().filter(|it| !self.blank.contains(it) && !is_late(it));
        let willing = Vec::from_iter(willing);
        if willing.is_empty() {
            let is_told = self.cells(members).all(|cell| self.told.contains_key(&cell));
            if is_alone && !is_told {
                return now - began_at >= LEAVERS_TIME || !dial_leavers(cx, peers);
            }
            // The blocks that were told of may all have expired since.
            let are_all_blank = self.told.values().flatten().all(|it| self.blank.contains(it));
            return is_told || (are_all_blank && self.is_chain_blank(sync, members));
        }
        let open = Vec::from_iter(willing.iter().filter_map(|peer| self.questions.get(peer)));
        let mut coming = Vec::from_iter(open.iter().flat_map(|it| it.cells.iter().copied()));
        let mut room =
            MAX_OPEN.saturating_sub(open.iter().filter(|it| !it.past.is_empty()).count());
        let (mut is_done, is_any_late) = (true, self.questions.keys().any(is_late));
        let with_sets = |cell| sets_of(cell, members).map(move |epoch| (cell, epoch));
        for (cell, epoch) in self.cells(members).rev().flat_map(with_sets) {
            let (slots, told) = (slots_of(cell, members), self.told.get(&cell));
            // A validator that has joined since may not know the set of those slots.
            let was_there = |&peer: &PeerId| epoch.is_some_and(|it| it.validator(peer).is_some());
            let knows_all = !willing.iter().any(was_there);
            // Links are to the current set, so those that have left must be dialled.
            if knows_all && now - began_at < LEAVERS_TIME && dial_leavers(cx, peers) {
                is_done = false;
                continue;
            }
            let counts = |peer: &PeerId| knows_all || was_there(peer);
            let has_told = |peer: &PeerId| told.is_some_and(|told| told.contains(peer));
            let is_pending = sync.is_mesh(members) && self.unnamed.is_pending(slots);
            let untold = Vec::from_iter(
                willing.iter().copied().filter(|it| !has_told(it) && (is_pending || counts(it))),
            );
            // Any one peer may have been away, or may lie.
            let answers = told.map_or(0, |told| told.iter().filter(|it| counts(it)).count());
            let most =
                if is_pending { usize::MAX } else { INFORMED_ANSWERS.saturating_sub(answers) };
            let lacking = untold.len().min(most);
            is_done &= lacking == 0;
            // Where one is silent, many may be. A short question to each finds them all at once.
            if lacking > 0 && is_any_late {
                let unheard = untold.iter().filter(|it| !sync.witnesses.words.contains_key(it));
                unheard.for_each(|peer| _ = sync.late.insert(peer.0));
            }
            let due = lacking.saturating_sub(coming.iter().filter(|&&it| it == cell).count());
            let is_free = |peer: &PeerId| {
                !sync.asked.contains_key(peer) && peers.links.has_spare_room(now, *peer)
            };
            for peer in Vec::from_iter(untold.into_iter().filter(is_free).take(due.min(room))) {
                let first = *slots_of(cell.saturating_sub(1), members).start();
                let known = self.unwanted_of(peer, first, sync, catalog, members);
                sync.asked.insert(peer, false);
                cx.send(peer, Message::Sync { first, known, own: false });
                coming.extend(cell.checked_sub(1));
                room -= 1;
            }
        }
        is_done
    }

    /// Whether the peers that know of no block are enough to show that there is none. A few nodes that have lost their
    /// disks must not make each other ready.
    fn is_chain_blank(&self, sync: &Sync, members: &Membership) -> bool {
        let epoch = members.current_epoch();
        let blank = self.blank.iter().copied().chain(members.me());
        let stake: u128 = blank.map(|peer| u128::from(epoch.stake(peer))).sum();
        let are_many = 3 * (self.blank.len() + 1) > epoch.roster().validators().len();
        let are_enough = !sync.may_have_lost_disk || are_many || 3 * stake > epoch.total_stake();
        are_enough && !self.blank.is_empty()
    }

    /// The cells that have retained slots to ask about.
    fn cells(&self, members: &Membership) -> RangeInclusive<u64> {
        let cell = |slot| members.calendar().height(slot) / CELL;
        cell(members.oldest_slot().max(self.floor.min(members.slot())))..=cell(members.slot())
    }
}

/// Dials some validators of the earlier sets that have retained slots, and says whether there are any.
fn dial_leavers(cx: &mut Cx, peers: &Peers) -> bool {
    let (members, now) = (&peers.members, cx.now);
    let first = members.epoch_of(members.oldest_slot()).map_or(0, |it| it.first_slot());
    let earlier = first..members.current_epoch().first_slot();
    let mut has_any = false;
    for epoch in members.epochs().iter().filter(|it| earlier.contains(&it.first_slot())) {
        has_any |= count_others(epoch, members) > 0;
        let all = (0..epoch.lanes().count()).flat_map(|lane| epoch.lanes().members(lane));
        for &peer in all.filter(|&&peer| peers.can_dial(now, epoch, peer)).take(LEAVERS_DIALLED) {
            cx.raise(Signal::Scout(peer, LEAVERS_TIME));
        }
    }
    has_any
}

/// The sets of a cell's slots, each of which answers only for its own. The first may not be known.
fn sets_of(cell: u64, members: &Membership) -> impl Iterator<Item = Option<&Arc<Epoch>>> {
    let (first, last) = slots_of(cell, members).into_inner();
    let begins_within = move |it: &&Arc<Epoch>| first < it.first_slot() && it.first_slot() <= last;
    let later = members.epochs().iter().filter(begins_within);
    std::iter::once(members.epoch_of(first)).chain(later.map(Some))
}

/// Those slots of a cell.
fn slots_of(cell: u64, members: &Membership) -> RangeInclusive<Slot> {
    let all = members.calendar().until(members.calendar().span(cell * CELL), CELL - 1);
    members.oldest_slot().max(*all.start())..=members.slot().min(*all.end())
}

/// The heights, counted from that of `first`, of which no round that can be judged or vouched for lacks its header.
pub(super) fn unwanted(
    first: Slot,
    sync: &Sync,
    catalog: &Catalog,
    members: &Membership,
) -> IndexSet {
    let mut wanted = with_lacked_rounds(first, catalog, members);
    if sync.is_mesh(members) && members.epochs().iter().any(|epoch| epoch.is_told()) {
        wanted.add_all(&open_heights(first, catalog, members));
    }
    known_from(first, catalog, members).difference(&wanted)
}

impl Sync {
    fn is_mesh(&self, members: &Membership) -> bool {
        self.witnesses.is_mesh(members.current_epoch())
    }
}
