//! The slots in which this node may lack a header, and the one rule by which lists settle that.
//!
//! Each gap puts some slots in doubt. So does the end of a validator set, since a quorum of the next one can be cut off
//! from it and never notice. Only lists that were begun after the doubt count, and each says what it
//! [covers](Coverage). They *vouch* for a slot if they come from
//!
//! - a quorum of that slot's set, which includes a signer of each of its certificates, or
//! - over a third of the stake, if each of those peers has no doubt of the slot itself.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::quorum::{self, Weight};
use swell_types::wire::repair::{Coverage, Slots};
use swell_types::{Epoch, PeerId, Slot, Time};

use super::knowledge::first_open;
use crate::DiskJob;
use crate::cx::{Cx, Env};
use crate::keeper::Keeper;
use crate::keeper::expiry::is_slot_guessed;
use crate::repair::Candidate;

/// A node notices within this time that it has been cut off.
pub const NOTICE_TIME: Duration = Duration::from_secs(5);
/// With more doubts of one kind than this, the oldest two are merged.
const MAX_DOUBTS: usize = 6;
/// A large set's sample rules out a header if one in so many vouches for it at most, by number and by stake.
const RARE: usize = 24;

/// What an answer claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// A header that this node has is its root's latest. A peer's stake counts even if its disk is new, or one wiped
    /// node beside 30% offline would withhold every header and certificate.
    Latest,
    /// A root has no header, or a past slot has no other block.
    Denial,
}

impl Proof {
    const ALL: [Self; 2] = [Self::Latest, Self::Denial];
}

#[derive(Clone, Copy, Debug)]
pub struct Doubt {
    pub slots: Slots,
    /// Only lists that were begun at this time or later count.
    pub since: Time,
    /// A peer that is in an earlier slot than this has yet to share the doubt, so it must not settle it.
    arose_in: Slot,
    /// The earliest `since` of the doubts that this one joins.
    arose_at: Time,
}

impl Doubt {
    pub fn new(slots: Slots, since: Time) -> Self {
        Self { slots, since, arose_in: 0, arose_at: since }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Doubts {
    /// Those of each [`Proof`], oldest first.
    open: [Vec<Doubt>; 2],
    /// The first open slot at the last two marks. A gap that is noticed now has begun after the older one.
    marks: [Slot; 2],
    marked_at: Time,
    /// True if, at the last mark, this member's links could all have been liars.
    had_few_links: bool,
    /// The number of live links at the last tick.
    links: usize,
    /// The slot in which the last set has ended, or the later one in which its last slot has closed.
    set_ended_in: Slot,
    /// The slot in which this disk has begun empty. It is the last of all until the node has caught up.
    emptied_in: Option<Slot>,
    /// True if the disk only counts as emptied, since it is a copy or has stood by. Its network is not new.
    is_outdated: bool,
    /// True once the node has had no doubt, and every block.
    has_recovered: bool,
    /// The last [`DiskJob::Emptied`].
    noted: Option<Slot>,
}

impl Doubts {
    pub fn new(has_run: bool) -> Self {
        Self {
            open: Proof::ALL.map(|_| vec![Doubt::new(Slots::ALL, Time::ZERO)]),
            emptied_in: (!has_run).then_some(Slot::MAX),
            ..Self::default()
        }
    }

    fn add(&mut self, proof: Proof, doubt: Doubt) {
        let open = &mut self.open[proof as usize];
        open.push(doubt);
        if open.len() > MAX_DOUBTS {
            let oldest = open.remove(0);
            open[0].slots = open[0].slots.join(oldest.slots);
            open[0].since = open[0].since.max(oldest.since);
            open[0].arose_at = open[0].arose_at.min(oldest.arose_at);
            open[0].arose_in = open[0].arose_in.max(oldest.arose_in);
        }
    }

    /// Headers of slot `from` and later may have passed this node by.
    pub fn on_gap(&mut self, now: Time, from: Slot) {
        self.add(Proof::Latest, Doubt::new(Slots::onwards(from), now));
        self.add(Proof::Denial, Doubt::new(Slots::onwards(from.min(self.marks[0])), now));
    }

    /// A follower's check has ended. It shares the doubts of recent slots that all those lists have named.
    pub fn on_upstreams_read(&mut self, since: Time) {
        self.add(Proof::Denial, Doubt::new(Slots::onwards(self.marks[0]), since));
    }

    pub fn iter(&self) -> impl Iterator<Item = Doubt> {
        self.open.iter().flatten().copied()
    }

    pub fn touch(&self, proof: Proof, slots: Slots) -> bool {
        self.open[proof as usize].iter().any(|doubt| doubt.slots.meets(slots))
    }

    /// The slots from the first in doubt to the last.
    pub fn extent(&self, proof: Proof) -> Slots {
        self.open[proof as usize].iter().fold(Slots::NONE, |all, doubt| all.join(doubt.slots))
    }

    /// The value of [`Coverage::emptied_in`].
    pub fn emptied_in(&self) -> Option<Slot> {
        self.emptied_in.filter(|_| !self.has_recovered)
    }

    /// Doubts the last slots of a set that has ended: at once, since it may be switched off, and again when nobody can sign for them.
    pub fn follow_sets(&mut self, cx: &Env) {
        let (current, first) =
            (cx.members.current_epoch(), cx.members.current_epoch().first_slot());
        let arose_in =
            Some(closing_slot(cx)).filter(|&it| it <= cx.members.slot()).unwrap_or(first);
        if std::mem::replace(&mut self.set_ended_in, arose_in) == arose_in {
            return;
        }
        let slots = Slots { start: self.marks[0], end: first };
        let differs = |set: &Epoch| {
            set.total_stake() != current.total_stake()
                || quorum::validators(set).any(|peer| set.stake(peer) != current.stake(peer))
        };
        if sets(cx).any(|(set, own)| own.meets(slots) && differs(set)) {
            self.add(Proof::Denial, Doubt { arose_in, ..Doubt::new(slots, cx.now) });
        }
    }
}

/// The first slot in which nobody can sign for a slot before the current set.
pub fn closing_slot(cx: &Env) -> Slot {
    let (calendar, first) = (cx.members.calendar(), cx.members.current_epoch().first_slot());
    calendar.after(first.saturating_sub(1), 2 * calendar.leeway)
}

/// The retained sets that have begun, each with its slots, newest first.
pub fn sets<'a>(cx: &Env<'a>) -> impl Iterator<Item = (&'a Epoch, Slots)> + use<'a> {
    let last = cx.quorum.epoch().first_slot();
    let begun = cx.members.epochs().iter().rev().filter(move |set| set.first_slot() <= last);
    begun.scan(Slot::MAX, |end, set| {
        let start = set.first_slot();
        Some((&**set, Slots { start, end: std::mem::replace(end, start) }))
    })
}

/// True if the lists of a validator's links cannot vouch for a slot of a small current set.
pub fn has_few_links(cx: &Env) -> bool {
    let set = cx.quorum.epoch();
    !cx.is_follower()
        && !quorum::is_large(set)
        && !Weight::of(set, cx.live_peers()).includes_honest()
        && !cx.complete_quorum(set, cx.live_peers())
}

/// True if the disk that a validator had before it was emptied may have signed for a block of this slot.
fn may_have_signed(cx: &Env, emptied_in: Slot, slot: Slot) -> bool {
    slot < cx.members.calendar().after(emptied_in, cx.members.leeway())
}

impl Keeper {
    /// True if the lists that have been read since a doubt arose have every header of one of its slots.
    fn is_vouched_for(&self, cx: &Env, proof: Proof, doubt: Doubt, slot: Slot) -> bool {
        let (lists, me) = (&self.repairing.blocks, cx.members.me());
        let is_sure = |list: &Coverage| {
            let doubted = if proof == Proof::Latest { list.unheard } else { list.unproven };
            !doubted.contains(slot) && list.slot >= doubt.arose_in
        };
        let sure = || lists.since(doubt.since).filter(|it| is_sure(it.1)).map(|it| it.0);
        if cx.is_follower() {
            return sure().next().is_some();
        }
        let current = &**cx.quorum.epoch();
        let set = sets(cx).find(|it| it.1.contains(slot)).map_or(current, |it| it.0);
        if Weight::of(set, sure()).includes_honest()
            || cx.quorum.includes_honest(&sure().map(|peer| peer.0).collect())
        {
            return true;
        }
        if cx.members.is_outside() && quorum::is_large(current) {
            // Such a node links to one lane only.
            let links = cx.live_peers().filter(|&peer| current.validator(peer).is_some());
            if 2 * sure().count() >= links.count().max(1) {
                return true;
            }
        }
        let is_read = |peer| Some(peer) == me || lists.coverage(peer, doubt.since).is_some();
        if quorum::validators(set).all(|peer| set.stake(peer) == 0 || is_read(peer)) {
            return true;
        }
        // In a new network every disk is empty, and none has lost anything.
        let own = self.repairing.knowledge.doubts.emptied_in();
        let older =
            lists.since(doubt.since).filter(|it| it.1.emptied_in.is_none() && !is_sure(it.1));
        let has_past = own.is_none()
            || self.repairing.knowledge.doubts.is_outdated
            || Weight::of(set, older.map(|it| it.0)).includes_honest();
        let mut claims = self.ledger.in_slots(set.first_slot()..Slot::MAX);
        let first_block = claims.find_map(|(_, lease)| Some(lease.claim.signed()?.slot));
        let has_forgotten = |emptied_in: Slot| {
            proof == Proof::Denial
                && may_have_signed(cx, emptied_in, slot)
                && (has_past || first_block.is_some_and(|first| first < emptied_in))
        };
        let remembers = |peer| match lists.coverage(peer, doubt.since) {
            Some(list) => is_sure(list) || !list.emptied_in.is_some_and(has_forgotten),
            None => Some(peer) == me && !own.is_some_and(has_forgotten),
        };
        // A certificate needs a third besides its proposer, and a proposer that remembers would list its block.
        let rest = || quorum::validators(set).filter(|&peer| !remembers(peer));
        let proposer = rest().min_by_key(|&peer| set.stake(peer));
        let signers = Weight::of(set, rest().filter(|&peer| Some(peer) != proposer));
        cx.reached(set, remembers).is_quorum()
            || (!signers.includes_honest() && cx.reached(set, is_read).is_quorum())
    }

    /// True if so many lists since this time lack a header that it can have no certificate.
    /// Its proposer counts towards no certificate, so its list counts with those, unless it `may_have_slot`.
    pub(in crate::keeper) fn is_ruled_out(
        &self,
        cx: &Env,
        candidate: &Candidate,
        since: Time,
        may_have_slot: bool,
        proof: Proof,
    ) -> bool {
        let (slot, vouchers) = (candidate.header.slot, &candidate.vouchers);
        let proposer = cx.members.find(&candidate.header.proposer);
        let set = cx.members.epoch_of(slot).unwrap_or(cx.quorum.epoch());
        // Once a second validator has the header, it may be the last signer whose disk has not been replaced or restored.
        let is_seconded = proof == Proof::Denial
            && vouchers.iter().map(PeerId).any(|it| Some(it) != proposer && set.stake(it) > 0);
        let lacks_it = |peer: PeerId| {
            let list = self.repairing.blocks.coverage(peer, since);
            list.is_some_and(|list| {
                !list.emptied_in.is_some_and(|it| may_have_signed(cx, it, slot))
                    && (!is_seconded || list.signer_from.is_some_and(|first| slot >= first))
            }) && !vouchers.contains(peer.0)
        };
        let lacking = Weight::of(set, quorum::validators(set).filter(|&it| lacks_it(it)));
        let is_no_signer = |&it: &PeerId| {
            lacks_it(it)
                || (Some(it) == proposer
                    && !may_have_slot
                    && self.repairing.blocks.coverage(it, Time::ZERO).is_some())
        };
        let no_signers = || quorum::validators(set).filter(is_no_signer);
        let me = cx.members.me().filter(|_| !is_seconded || slot >= self.sole_signer_from());
        if Weight::of(set, no_signers().chain(me)).is_quorum() {
            // However much stake this node has, another disk may have signed with it.
            let emptied_in = self.repairing.knowledge.doubts.emptied_in;
            let is_emptied = emptied_in.is_some_and(|it| may_have_signed(cx, it, slot));
            let others = if is_emptied { lacking } else { Weight::of(set, no_signers()) };
            return (!is_emptied && self.has_watched(slot))
                || cx.members.count_others(set) == 0
                || others.without(set, cx.members.me()).is_majority();
        }
        if !quorum::is_large(set) {
            return false;
        }
        if vouchers.is_empty() {
            let links = cx.live_peers().filter(|&it| lacks_it(it)).count();
            let of_links = Weight::by_count(links, cx.live_peers().count().max(1));
            return cx.reaches_quorum(set, lacks_it)
                || (cx.members.is_outside() && of_links.is_quorum());
        }
        // A peer that was not told the proposer cannot speak for its links. But a third would show in the sample.
        let sample = || cx.quorum.candidates().iter().take(quorum::SMALL_SET);
        let ayes = sample().filter(|it| vouchers.contains(it.0)).count();
        cx.quorum.is_sample_carried(lacks_it)
            && RARE * ayes <= sample().filter(|&&it| lacks_it(it)).count()
            && RARE as f64 * Weight::of(set, vouchers.iter().map(PeerId)).share() <= 1.0
    }

    /// True if an earlier disk may have signed for a block that this node has not heard of.
    pub(crate) fn may_have_forgotten(&self, cx: &Env) -> bool {
        let own = cx.members.me().zip(self.repairing.knowledge.doubts.emptied_in());
        own.is_some_and(|(me, emptied_in)| self.doubts_lost_disk(cx, me, 0, emptied_in))
    }

    /// True if any validator's earlier disk may have signed for such a block, of a later slot than this.
    pub(crate) fn may_have_lost_later(&self, cx: &Env, slot: Slot) -> bool {
        let own = cx.members.me().zip(self.repairing.knowledge.doubts.emptied_in());
        let lists = self.repairing.blocks.since(Time::ZERO);
        let mut emptied = lists.filter_map(|(peer, it)| Some((peer, it.emptied_in?))).chain(own);
        emptied.any(|(peer, it)| self.doubts_lost_disk(cx, peer, slot.saturating_add(1), it))
    }

    /// True if a slot is in doubt, from `first` on, for which a validator may have signed before its disk was emptied.
    fn doubts_lost_disk(&self, cx: &Env, peer: PeerId, first: Slot, emptied_in: Slot) -> bool {
        let end = cx.members.calendar().after(emptied_in, cx.members.leeway());
        let mut own = sets(cx).filter(|(set, _)| set.validator(peer).is_some());
        own.any(|(_, it)| {
            let slots = Slots { start: it.start.max(first), end: it.end.min(end) };
            self.repairing.knowledge.doubts.touch(Proof::Denial, slots)
        })
    }

    /// True if a slot has been in doubt for so long that those who could vouch for it must be away.
    pub(crate) fn has_long_doubted(&self, now: Time, slot: Slot) -> bool {
        let mut doubts = self.repairing.knowledge.doubts.iter();
        doubts.any(|doubt| doubt.slots.contains(slot) && now - doubt.arose_at >= NOTICE_TIME)
    }

    /// Drops the slots that have expired or are vouched for from both ends of each doubt.
    pub(super) fn settle_doubts(&mut self, cx: &Env) {
        let expired_before = self.retained_from(cx, false).min(cx.view.aged);
        let floor = expired_before.min(cx.members.slot()).max(cx.members.epochs()[0].first_slot());
        for proof in Proof::ALL {
            let mut open =
                std::mem::take(&mut self.repairing.knowledge.doubts.open[proof as usize]);
            open.retain_mut(|doubt| {
                doubt.slots.start = doubt.slots.start.max(floor);
                doubt.slots = self.unsettled(cx, proof, *doubt);
                !doubt.slots.is_empty()
            });
            self.repairing.knowledge.doubts.open[proof as usize] = open;
        }
    }

    fn unsettled(&self, cx: &Env, proof: Proof, doubt: Doubt) -> Slots {
        // The answer is the same for all slots from one of these to the next.
        let lists = || self.repairing.blocks.since(doubt.since).map(|it| it.1);
        let doubted = lists().flat_map(|it| [it.unheard, it.unproven]);
        let emptied = lists().filter_map(|it| it.emptied_in);
        let emptied = emptied.chain(self.repairing.knowledge.doubts.emptied_in());
        let cuts = (doubted.chain(sets(cx).map(|it| it.1)).chain([doubt.slots]))
            .flat_map(|it| [it.start, it.end])
            .chain(emptied.map(|it| cx.members.calendar().after(it, cx.members.leeway())))
            .filter(|it| (doubt.slots.start..=doubt.slots.end).contains(it));
        let cuts = Vec::from_iter(BTreeSet::from_iter(cuts));
        let pieces = cuts.windows(2).map(|it| Slots { start: it[0], end: it[1] });
        let mut open = pieces.filter(|it| !self.is_vouched_for(cx, proof, doubt, it.start));
        open.next().unwrap_or_default().join(open.next_back().unwrap_or_default())
    }

    /// The slots since the last mark, if this member's few links may have hidden their blocks, and no lists rule that out yet.
    pub(super) fn unwatched(&self, cx: &Env) -> Option<Doubt> {
        let doubts = &self.repairing.knowledge.doubts;
        let doubt = Doubt::new(Slots::onwards(cx.frontier()), doubts.marked_at);
        let is_open = doubts.had_few_links
            && has_few_links(cx)
            && !self.is_vouched_for(cx, Proof::Latest, doubt, doubt.slots.start);
        is_open.then_some(doubt)
    }

    /// An earlier process began with an empty disk, and did not recover.
    pub(in crate::keeper) fn on_emptied_earlier(&mut self, slot: Slot) {
        let doubts = &mut self.repairing.knowledge.doubts;
        (doubts.emptied_in, doubts.noted, doubts.has_recovered) = (Some(slot), Some(slot), false);
        doubts.is_outdated |= slot == Slot::MAX;
    }

    /// Another disk may have signed with this key until now, so this one counts for no more than an emptied one.
    pub(crate) fn on_outdated(&mut self) {
        let doubts = &mut self.repairing.knowledge.doubts;
        (doubts.emptied_in, doubts.is_outdated, doubts.has_recovered) =
            (Some(Slot::MAX), true, false);
    }

    pub(super) fn tick_doubts(&mut self, cx: &mut Cx) {
        let is_in_step =
            cx.view.is_caught_up(cx.members) && !is_slot_guessed(cx) && !self.is_standby();
        let hears_blocks = self.is_in_touch(cx)
            && !cx.view.is_ahead
            && (cx.is_follower() || !cx.members.is_outside());
        let is_unwatched = self.unwatched(cx).is_some();
        let emptied_in = self.repairing.knowledge.doubts.emptied_in();
        let has_blocks = !self.may_lack_blocks()
            && !self.is_standby()
            && !emptied_in.is_some_and(|slot| self.lacks_header_before(cx, slot));
        let doubts = &mut self.repairing.knowledge.doubts;
        if is_in_step && doubts.emptied_in == Some(Slot::MAX) {
            doubts.emptied_in = Some(cx.frontier().max(cx.view.reached));
        }
        doubts.has_recovered |= has_blocks && doubts.iter().next().is_none();
        // A note with no slot tells the next process that this disk is outdated, or has never caught up.
        let emptied_in =
            doubts.emptied_in().map(|it| if doubts.is_outdated { Slot::MAX } else { it });
        if std::mem::replace(&mut doubts.noted, emptied_in) != emptied_in {
            cx.disk(DiskJob::Emptied(emptied_in));
        }
        doubts.marks = doubts.marks.map(|mark| mark.min(first_open(cx)));
        let has_few = has_few_links(cx) && !cx.members.is_outside();
        let links = cx.live_peers().count();
        // The link that has gone may have been the last honest one.
        if std::mem::replace(&mut doubts.links, links) > links && has_few && hears_blocks {
            doubts.on_gap(cx.now, cx.members.slot());
        }
        if is_in_step && hears_blocks && cx.now - doubts.marked_at >= NOTICE_TIME {
            if is_unwatched {
                doubts.on_gap(cx.now, cx.members.slot());
            }
            (doubts.marks, doubts.marked_at) = ([doubts.marks[1], first_open(cx)], cx.now);
            doubts.had_few_links = has_few_links(cx);
        }
    }
}
