//! What a node says of a block that it cannot give. Gets, headers, evidence and events all ask here.
//!
//! *Missing* and *expired* each need their evidence, and anything else is "ask again".
//!
//! - *Expired*: every slot that the root is known to have is past retention, and nobody is sending or
//!   offering enough of it. Either the client has named the slot, and the promised time is over too, or else the
//!   peers have been asked for the root since the get began, and none knows of a later slot. The same bytes may be published again at any time.
//! - *Missing*: the node has caught up, nothing of its own holds the block up, and it has never had it. Or only an
//!   earlier process had it, and its slot is retained all the same: the retention was raised, or the bytes have come again.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;

use super::Swarm;
use super::refill::Refill;
use crate::catalog::{Passes, Record};
use crate::{Absence, BlockId, Epoch, Event, Slot, Time};

/// Peers that were asked for a root have had the time to answer after this long, and two round trips.
const ANSWER_TIME: Duration = Duration::from_millis(150);
/// They are asked again at least this often, so one that has not been heard for longer is cut off.
const FRESH_FOR: Duration = Duration::from_secs(5);
/// Links may have been silent for this long before they count as lost.
const UNNOTICED: Duration = Duration::from_secs(10);
/// A node that is not told its chain's slot within this long of a cut has found that it is behind, and surveys.
const TOLD_WITHIN: Duration = Duration::from_secs(15);

/// The last time that a validator was [cut off](Swarm::is_cut_off).
#[derive(Default)]
pub(super) struct Cut {
    /// The first and the last slot whose headers it may have missed, and until when more of those may come.
    first: Slot,
    last: Slot,
    ends_at: Time,
    /// Until when a leap of the slot adds to them.
    open_until: Time,
    /// The time of the last housekeeping, and the first live slot then.
    reviewed: Option<(Time, Slot)>,
}

impl Swarm {
    /// What to tell a client that has waited for a block in vain. `slot` is the block's if that is
    /// known, and the chain has certainly `reached` a slot of which the current one may be a guess.
    pub fn absence(&self, root: Root, slot: Option<Slot>, reached: Slot) -> Absence {
        self.absence_since(root, slot, reached, Time::ZERO)
    }

    /// The same for a get that began at this time. What peers said before then is no evidence.
    pub fn absence_since(
        &self,
        root: Root,
        slot: Option<Slot>,
        reached: Slot,
        since: Time,
    ) -> Absence {
        self.absence_after(root, slot, reached, since..self.cx.now)
    }

    /// The same for one that has waited until now. An idle swarm has not seen the last of that time pass.
    pub fn absence_after(
        &self,
        root: Root,
        slot: Option<Slot>,
        reached: Slot,
        wait: Range<Time>,
    ) -> Absence {
        let reached = reached.min(self.slot());
        let may_speak = self.is_caught_up() || slot.is_some_and(|it| self.is_past_for_peers(it));
        let is_old = self.is_old(root, slot, reached);
        let is_decoding = |id: BlockId| id.root == root && self.transfers.is_decoding(id);
        let is_here = !self.lacks(root)
            || self.transfers.ids().any(is_decoding)
            || self.heard.gathered.contains(&root);
        if is_here || self.custody.is_unread() || (self.has_verdict(root) && !is_old) {
            Absence::Held
        } else if !may_speak || self.is_held_up(root) {
            Absence::CatchingUp
        } else if is_old && self.has_no_later_slot(root, slot, reached, wait) {
            Absence::Expired
        } else if is_old || self.catalog.has_deleted_since_start(root) || self.has_left() {
            Absence::CatchingUp
        } else {
            Absence::Missing
        }
    }

    /// Whether a follower may say *expired* of a block that it has once had, or whose `slot` it was given.
    pub(super) fn may_call_expired(&self, root: Root, slot: Option<Slot>, since: Time) -> bool {
        self.is_caught_up()
            && self.lacks(root)
            && !self.custody.is_unread()
            && !self.is_held_up(root)
            && self.are_slots_past(root, slot, self.slot())
            && self.has_no_later_slot(root, slot, self.slot(), since..self.cx.now)
    }

    /// Whether it has learnt of its peers' headers, so that one which it lacks may be called missing.
    pub fn knows_headers(&self) -> bool {
        let is_listed = match self.is_follower() {
            true => self.heard.has_headers,
            false => {
                !matches!(self.refill, Refill::Surveying(_)) && self.cx.now >= self.cut.ends_at
            }
        };
        self.is_caught_up() && is_listed && !self.inventory.awaits_headers() && !self.has_left()
    }

    /// Whether it is a validator that has peers, and no link to any, or to so many that they can certify a block.
    pub(super) fn is_cut_off(&self) -> bool {
        !self.is_follower()
            && self.peers.members.current_epoch().roster().validators().len() > 1
            && (self.peers.links.live().next().is_none() || self.sync.lacks_links(&self.peers))
    }

    /// Housekeeping: a validator that is cut off misses headers, and gets them a few at a time afterwards.
    pub(super) fn review_cut(&mut self) {
        let (now, members) = (self.cx.now, &self.peers.members);
        let live = *members.live_slots().start();
        let (reviewed_at, was_live) = self.cut.reviewed.replace((now, live)).unwrap_or((now, live));
        // A process that was paused has missed as much, though its links may seem sound.
        let was_paused = now - reviewed_at >= UNNOTICED / 2
            && !self.is_follower()
            && members.current_epoch().roster().validators().len() > 1;
        let is_cut_off = (was_paused || self.is_cut_off()) && self.is_caught_up();
        let (calendar, last) = (members.calendar(), *members.live_slots().end());
        // A chain that tells the slots may do so only now. The slots that it leaps over are of the cut too.
        let has_leapt =
            now < self.cut.open_until && live > calendar.after(was_live, calendar.leeway);
        let goes_on = now < self.cut.ends_at;
        if is_cut_off {
            let unnoticed = UNNOTICED.div_duration_f64(members.slot_duration()) as u64;
            let has_links = self.peers.links.live().next().is_some();
            let first = if has_links { calendar.before(was_live.min(live), unnoticed) } else { 0 };
            self.cut.first = if goes_on { first.min(self.cut.first) } else { first };
            self.cut.open_until = now + TOLD_WITHIN;
        }
        if has_leapt || (is_cut_off && !goes_on) {
            self.sync.passes.begin_again();
        }
        // A clock may have gone back.
        self.cut.last = self.cut.last.min(last);
        if is_cut_off || has_leapt {
            self.cut.last = last;
            self.prolong_cut();
        }
        let is_awaited = !is_cut_off && now < self.cut.ends_at;
        self.sync.passes.focus_on(is_awaited.then_some(self.cut.first..=self.cut.last));
    }

    /// While headers of a cut's slots keep coming, there may be more.
    pub(super) fn on_header_after_cut(&mut self, slot: Slot) {
        if self.cx.now < self.cut.ends_at && slot <= self.cut.last {
            self.prolong_cut();
        }
    }

    fn prolong_cut(&mut self) {
        let slots = self.cut.first..=self.cut.last;
        self.cut.ends_at = self.cx.now + Passes::time_of_two(&slots, &self.peers.members);
    }

    /// Whether no validator lets it in any more, so that it hears of no block. Leavers may keep an outrun set
    /// in use among themselves for longer than the current set does.
    pub(super) fn has_left(&self) -> bool {
        let (members, links) = (&self.peers.members, &self.peers.links);
        // A dial that is refused can seem to succeed, but nothing is acknowledged.
        let is_current =
            |peer| members.current_epoch().validator(peer).is_some() && links.rtt(peer).is_some();
        let is_shut_out = members.has_only_outrun_epochs() && !links.live().any(is_current);
        !self.is_follower() && (members.has_left() || is_shut_out)
    }

    /// Whether a root's latest header has lost its slot to a validator set that may not be the last word.
    /// Late sets come one by one, and the next may give the slot back. Or a follower has only one that it cannot judge.
    pub fn is_header_in_doubt(&self, root: Root) -> bool {
        let is_settled = self.is_caught_up() && self.cx.now >= self.sets_settle_at;
        let latest = self.catalog.with_root(root).find(|record| !record.is_stand_in);
        latest.map_or_else(|| self.awaits_name(root), |record| !is_settled && !record.is_scheduled)
    }

    /// A client has begun to wait. If only the peers' word is lacking for *expired*, they are asked at once.
    pub(super) fn seek_evidence(&mut self, root: Root, slot: Option<Slot>) {
        self.recovery.on_slot_named(root, slot);
        if !self.may_be_old(root, slot) || slot.is_some_and(|slot| slot < self.aged_slot()) {
            return;
        }
        if self.is_follower() {
            return self.inquiries.add(self.cx.now, (root, slot));
        }
        self.recovery.ask_at_once(&mut self.cx, root, &self.peers);
        self.recovery.confirm(&mut self.cx, root, &self.peers);
        self.recovery.on_needed(self.cx.now, root);
        self.ask_anew(Some(root));
    }

    /// No word makes a block expired that may be coming, and the questions would hold up its fetch.
    fn ask_anew(&mut self, root: Option<Root>) {
        let awaits_lead =
            |root| self.holders.get(root).is_some_and(|it| it.awaits_lead(self.cx.now));
        let mut stale = self.recovery.stale(root);
        stale.retain(|&root| !awaits_lead(root) && !self.is_coming(root));
        self.recovery.ask_anew(&mut self.cx, stale);
    }

    fn silent_since(&self, root: Root) -> Option<Time> {
        self.holders.get(root)?.silent_since()
    }

    fn may_be_old(&self, root: Root, slot: Option<Slot>) -> bool {
        self.is_old(root, slot, self.slot())
            || (self.inquiries.is_taken(root) && self.are_slots_past(root, slot, self.slot()))
    }

    /// Where a peer's silence would count as its word, it is asked to confirm that it has no more to say.
    pub(super) fn confirm_searches(&mut self) {
        for (root, slot) in Vec::from_iter(self.recovery.unconfirmed()) {
            if self.may_be_old(root, slot) || self.may_be_old(root, None) {
                self.recovery.confirm(&mut self.cx, root, &self.peers);
            }
        }
        for root in Vec::from_iter(self.recovery.confirming()) {
            if let Some(at) = self.silent_since(root) {
                self.recovery.on_needed(at, root);
            }
        }
        self.ask_anew(None);
        self.answer_inquiries();
    }

    /// Tells the chain that a block has not come in its time, unless a get would say anything else.
    pub(super) fn report_missing(&mut self, id: BlockId) {
        if self.absence(id.root, None, self.slot()) == Absence::Missing {
            self.cx.report(Event::Missing(id));
        }
    }

    /// Whether this node has reached a root's verdict, and still has a record of it.
    pub fn has_verdict(&self, root: Root) -> bool {
        self.catalog.outcome_of(root).is_some() || self.transfers.is_withheld(root)
    }

    /// Whether this node has found a root invalid since it started.
    pub fn is_condemned(&self, root: Root) -> bool {
        self.catalog.is_condemned(root)
    }

    /// Whether something within this node keeps the block from coming.
    fn is_held_up(&self, root: Root) -> bool {
        self.catalog.waiting_for_room(root).is_some()
    }

    /// Whether the root is known to have had a slot, and all that it is known to have had are past
    /// retention, for this node or for an honest peer. A stand-in's slot says only when it was asked for.
    pub(super) fn is_old(&self, root: Root, slot: Option<Slot>, reached: Slot) -> bool {
        let oldest = self.calendar().oldest_for_clients(reached);
        self.are_slots_past(root, slot, reached)
            && (slot.is_some() || self.catalog.has_had(root, oldest))
    }

    fn are_slots_past(&self, root: Root, slot: Option<Slot>, reached: Slot) -> bool {
        let signed = self.catalog.with_root(root).find(|record| !record.is_stand_in);
        let mut slots = (slot.into_iter())
            .chain(signed.map(|record| record.header.slot))
            .chain(self.catalog.debt(root).map(|debt| debt.slot));
        slots.all(|slot| self.is_past(slot, reached))
    }

    fn is_past(&self, slot: Slot, reached: Slot) -> bool {
        slot < self.calendar().oldest_for_clients(reached) || self.is_past_for_peers(slot)
    }

    /// Whether a slot is past retention for an honest peer, or according to all of a follower's upstreams.
    fn is_past_for_peers(&self, slot: Slot) -> bool {
        self.sync.has_expired(slot, &self.peers.members)
            || slot < self.calendar().oldest_for_clients(self.heard.proven)
    }

    /// Whether there is evidence that a root which [is old](Self::is_old) as far as is known really is so.
    fn has_no_later_slot(
        &self,
        root: Root,
        slot: Option<Slot>,
        reached: Slot,
        wait: Range<Time>,
    ) -> bool {
        let has_had_time = |slot| slot < self.aged_slot();
        // A peer has shown a header. Its holders have yet to answer, or it may be of a round that was missed.
        let is_open = |record: &Record| {
            let is_looked_up = self.holders.get(root).is_some_and(|it| it.is_settled(self.cx.now));
            record.shown_for.is_some_and(|slot| !self.is_past(slot, reached))
                || (record.is_stand_in && (self.is_follower() || !is_looked_up))
        };
        !self.is_coming(root)
            && (slot.is_some_and(has_had_time)
                || (self.is_sought(root, slot, wait) && !self.catalog.with_root(root).any(is_open)))
    }

    /// Whether what has come and what is on offer are enough for a verdict. Less may be passed to and fro
    /// for as long as anybody asks.
    fn is_coming(&self, root: Root) -> bool {
        let mut chunks = self.custody.held_of(root);
        self.transfers.held(root).inspect(|held| chunks.add_all(held.chunks()));
        self.holders.get(root).inspect(|lookup| chunks.add_all(lookup.offered()));
        self.commitment(root).is_some_and(|it| chunks.len() >= it.layout().k())
            || self.holders.get(root).is_some_and(|it| it.has_offer_in_doubt(self.cx.now))
            || self.heard.coming.contains(&root)
    }

    /// Whether so many have been asked for a root, and have had their say, that one of them has signed
    /// any certificate of it. A follower has only the word of an upstream that has done so.
    fn is_sought(&self, root: Root, slot: Option<Slot>, wait: Range<Time>) -> bool {
        if self.is_follower() {
            return self.inquiries.is_expired((root, slot), wait.start);
        }
        // Messages keep their order, so only a later confirmation shows that a lead's answer is not on its way.
        let since = self.silent_since(root).map_or(wait.start, |at| at.max(wait.start));
        let (now, links) = (wait.end, &self.peers.links);
        let has_spoken = |peer| {
            let Some(link) = links.get(peer) else { return false };
            self.recovery.asked_at(root, peer, link).is_some_and(|at| {
                (self.recovery.is_confirmed(root, peer, since) || links.is_of_earlier_release(peer))
                    && link.heard_at() > at.max(since).max(now.before(FRESH_FOR))
                    && link.rtt().is_some_and(|rtt| now - at >= ANSWER_TIME + 2 * rtt)
            })
        };
        let members = &self.peers.members;
        let are_most = |epoch: &Arc<Epoch>| self.sync.are_most(epoch, has_spoken, &self.peers);
        let begun = members.epochs().iter().filter(|epoch| epoch.first_slot() <= self.slot());
        // A young process deals with no set that ended before its start, though that may have been a moment ago.
        let mut sets = members.expired_since(self.aged_slot()).iter().chain(begun);
        sets.all(are_most) && slot.is_none_or(|slot| members.epoch_of(slot).is_some_and(are_most))
    }
}
