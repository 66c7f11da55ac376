//! Getting custody back after a start, or after the disk has lost it.
//!
//! An operator who is told that a node is ready may empty the next node's disk. So a node is not ready until it
//! has learnt of every retained block, and has what it owes of each that anybody can give. That is asked once:
//! a gap that opens later, which any proposer can bring about, is filled in the background.
//!
//! It learns of them in two ways. Its peers list what they owe, in the [inventory](crate::recovery::Inventory).
//! And a [survey](Survey) brings the headers of the retained slots, also from peers of an earlier release.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_codec::Root;

use super::Swarm;
use crate::catalog::{Lease, Record, Survey};
use crate::recovery::{
    Holding, Inherited, Inventory, LIST_VIA, LISTED_VIA, Question, Stock, Via, answer_via,
    is_seen_to,
};
use crate::signal::Signal;
use crate::transfers::Env;
use crate::{BlockId, CustodyStatus, Dropped, Header, Output, PeerId, Slot, Time};

/// The disk is told of a new slot no more often than this.
const NOTE_GAP: Duration = Duration::from_secs(1);
/// A peer that has restarted lists a copy that it had taken with that copy's own lease. So a node that has kept its disk
/// saves a block again only for this much more of a lease, or nodes that restart in turn would renew each other's copies.
const RESTARTS_SLACK: f64 = 0.5;

/// What the disk is told of its custody, for the next start.
#[derive(Default)]
pub(super) struct Note {
    /// The slot in which it last had all, and when that was.
    last: Option<(Slot, Time)>,
    /// The blocks that lack chunks which it has had. Only this process knows of them.
    lost: BTreeSet<BlockId>,
    /// Until when peers may owe what it had, if it has been emptied.
    emptied: Option<Lease>,
    /// The last slot that this process has signed.
    pub signed: Option<Slot>,
}

pub(super) enum Refill {
    Surveying(Survey),
    /// It waits for the blocks as far as this slot.
    Fetching(Slot),
    Done,
}

impl Refill {
    pub fn new() -> Self {
        Self::Surveying(Survey::default())
    }

    pub fn survey(&mut self) -> Option<&mut Survey> {
        if let Self::Surveying(survey) = self { Some(survey) } else { None }
    }
}

impl Swarm {
    /// Whether it has yet to get back the custody that it lacked when it started, or has lost since.
    pub fn is_refilling(&self) -> bool {
        !self.is_follower() && !matches!(self.refill, Refill::Done)
    }

    pub(super) fn custody_status(&self) -> CustodyStatus {
        if self.is_follower() {
            return CustodyStatus::default();
        }
        let is_live = |&id: &BlockId| self.transfers.live_alias(id).is_some();
        let (to_fetch, unobtainable) =
            self.recovery.count_gaps(self.transfers.ids().filter(is_live));
        let is_gap = |root| self.is_refilling() || self.recovery.lacks(root, &self.catalog);
        let to_fetch = to_fetch + self.inventory.count_waiting(self.cx.now, is_gap);
        CustodyStatus { refilling: self.is_refilling(), to_fetch, unobtainable }
    }

    pub(super) fn review_refill(&mut self) {
        self.seek_afar();
        self.advance_refill();
        self.review_note();
    }

    /// Requests what it is getting back and no link has, if a validator that it cannot link to may have that.
    fn seek_afar(&mut self) {
        let (now, members, links) = (self.cx.now, &self.peers.members, &self.peers.links);
        let is_afar =
            |peer| Some(peer) != members.me() && !links.is_live(peer) && members.is_hidden(peer);
        let is_recovering = self.is_refilling() || self.inventory.is_late();
        let is_sought = |id: &BlockId| is_recovering || self.note.lost.contains(id);
        let mut stuck = self.recovery.stuck().filter(is_sought).map(|id| id.root).peekable();
        let keys = members.key_count() as u32;
        let has_afar = stuck.peek().is_some()
            && members.is_out_of_reach()
            && (0..keys).map(PeerId).any(is_afar);
        let mut afar = std::mem::take(&mut self.afar);
        let is_lacked = |root| self.lacks(root) && self.recovery.lacks(root, &self.catalog);
        let is_coming = |root| {
            self.holders.get(root).is_some_and(|it| it.is_growing(now))
                || self
                    .transfers
                    .ids()
                    .any(|id| id.root == root && self.transfers.is_under_way(id, true))
        };
        let stuck = stuck.take_while(|_| has_afar).filter(|&it| is_lacked(it));
        let stuck = stuck.map(|root| (root, self.inventory.listers(root).any(is_afar)));
        let roots = afar.seek(now, stuck, is_lacked, is_coming);
        self.afar = afar;
        roots.into_iter().for_each(|root| self.recovery.on_request(&mut self.cx, root, now));
    }

    fn review_note(&mut self) {
        let (now, slot, members) = (self.cx.now, self.slot(), &self.peers.members);
        self.note.lost.retain(|&id| {
            !self.custody.can_rebuild(id) && !self.custody.lost(id).is_subset(self.custody.held(id))
        });
        if self.note.last.is_none_or(|(last, at)| last != slot && now - at >= NOTE_GAP)
            && self.note.lost.is_empty()
            && self.inventory.has_kept_disk()
            && matches!(self.refill, Refill::Done)
            && !self.sync.has_dark_epoch(members)
        {
            self.note.last = Some((slot, now));
            self.cx.output(Output::Refilled);
        }
    }

    fn advance_refill(&mut self) {
        if self.peers.members.is_out_of_step() {
            self.survey_from(*self.peers.members.live_slots().start());
            self.inventory.begin_again();
        }
        if !(self.is_refilling() || self.inventory.is_late()) || !self.is_caught_up() {
            return;
        }
        if let Some(survey) = self.refill.survey()
            && survey.tend(&mut self.cx, &mut self.sync, &self.catalog, &self.peers)
        {
            // A peer of an earlier release gives no other list.
            for (peer, header) in survey.left_over() {
                if !self.peers.links.is_recent(peer) {
                    let listed = (Holding::new(false, false, 1.0), header);
                    self.inventory.add(&mut self.cx, peer, listed, env!(self));
                }
            }
            self.refill = Refill::Fetching(self.slot());
        }
        // A greeting must not seem to have gone before a Sync that still waits to.
        self.route();
        let is_listed = self.inventory.ask(&mut self.cx, env!(self));
        if is_listed {
            let (now, env) = (self.cx.now, env!(self));
            let is_kept = |root, left| {
                let lasts = |it: &Record| {
                    let is_own =
                        self.config.has_kept_disk && it.is_stand_in && it.inherited.is_none();
                    let left = if is_own { left - RESTARTS_SLACK } else { left };
                    self.retention.lasts_as_stray(now, (it, left), &self.peers.members)
                };
                is_seen_to(root, lasts, env)
            };
            let has_failed = |root| {
                self.recovery.has_failed_for_good(
                    root,
                    self.afar.has_tried(now, root),
                    &self.catalog,
                )
            };
            let is_held_up = self.transfers.ids().any(|id| {
                self.recovery.has_client(id.root)
                    && self.transfers.is_under_way(id, true)
                    && self.transfers.live_alias(id).is_none()
                    && self.lacks(id.root)
            });
            let state = (now, !self.is_refilling(), is_held_up);
            let blocks = self.inventory.inherit(state, is_kept, has_failed, env);
            let has_vouched = blocks.iter().any(|it| matches!(it, Inherited::Vouched(..)));
            blocks.into_iter().for_each(|block| self.inherit(block));
            for header in self.inventory.take_laneless(env!(self)) {
                if self.catalog.owe_whole(header.id()) {
                    self.recovery.review_custody(&header);
                    self.wait_until(header.slot);
                }
            }
            self.route();
            // The disk hides a block of an expired slot until it is told that this is spared.
            if has_vouched {
                self.delete_old();
            }
        }
        let is_done = match self.refill {
            Refill::Surveying(_) => false,
            Refill::Fetching(last) => {
                let has_lapsed = |it: &Record| {
                    self.has_lapsed(it) || (it.is_stand_in && self.can_go_on(it.header.id().root))
                };
                (is_listed || self.inventory.is_late())
                    && !self.afar.is_awaited(self.cx.now, |root| !self.can_go_on(root))
                    && (!is_listed || self.inventory.is_inherited(self.cx.now))
                    && !self.recovery.waits_for_custody(
                        last,
                        has_lapsed,
                        &self.inventory,
                        env!(self),
                    )
            }
            Refill::Done => is_listed && self.inventory.is_inherited(self.cx.now),
        };
        if is_done {
            self.refill = Refill::Done;
            let is_lacked = |root| self.recovery.lacks(root, &self.catalog);
            if is_listed {
                let now = self.cx.now;
                let lease =
                    (!self.inventory.has_kept_disk()).then(|| self.retention.whole_lease(now));
                self.note.emptied = self.note.emptied.or(lease);
                let may_owe = self.note.emptied.is_some_and(|it| !self.retention.is_over(now, it));
                self.inventory.finish(now, may_owe, is_lacked, env!(self));
            }
        }
    }

    /// Whether the node may be ready without this stray, since it can hardly have had it.
    fn can_go_on(&self, root: Root) -> bool {
        self.inventory.is_from_before_joining(self.cx.now, root, &self.peers.members)
    }

    /// Makes a gap of a block that peers have listed, with a lease, so that it outlasts its slot.
    fn inherit(&mut self, block: Inherited) {
        let (now, members) = (self.cx.now, &self.peers.members);
        let is_awaited = match block {
            Inherited::Vouched(..) => true,
            Inherited::Stray(_, header, _) => {
                self.inventory.awaits_strays(now) && !self.can_go_on(header.id().root)
            }
        };
        let (id, left) = match block {
            Inherited::Stray(lister, header, left) => {
                // A copy that this process has taken has a whole lease, which outlasts all that it owed before.
                let newest = self.catalog.with_root(header.id().root).next();
                let taken = newest.filter(|it| it.is_stand_in && it.inherited.is_some());
                let id =
                    taken.map(|it| it.header.id()).unwrap_or_else(|| self.stand_in_for(header));
                // Few have it, so a search would be long.
                if let Some(record) = self.catalog.get(id) {
                    self.holders.ask_lead(&mut self.cx, lister, &record.header, &mut self.peers);
                }
                (id, left)
            }
            Inherited::Vouched(header, left) => {
                let is_known =
                    self.catalog.unexpired(header.id()).is_some_and(|it| !it.is_stand_in);
                let lasts = |it: &Record| self.retention.lasts(now, (it, left), members);
                // A stray has the bytes, but an emptied node is to have a signed header too.
                let has_header = self.inventory.has_kept_disk()
                    || self.catalog.with_root(header.id().root).any(|it| !it.is_stand_in);
                let is_needless = header.slot < members.oldest_slot()
                    && has_header
                    && is_seen_to(header.id().root, lasts, env!(self));
                // A peer may call a stand-in anything.
                if is_known
                    || is_needless
                    || !header.is_signed_by(&self.config.chain, &header.proposer)
                {
                    return;
                }
                self.catalog.restore(now, header, members);
                self.cx.raise(Signal::Admitted(header.id()));
                (header.id(), left)
            }
        };
        self.retention.inherit(now, id, left, &mut self.catalog);
        if is_awaited {
            self.wait_until(id.slot);
        }
    }

    /// The end of a page has come, or the answer to a greeting.
    pub(super) fn on_page_end(&mut self, peer: PeerId, bytes: &[u8]) {
        self.inventory.on_end(&mut self.cx, peer, bytes, env!(self));
        self.lease_judged();
        self.review_refill();
    }

    /// A fast chain may outrun the slot of a listed block before that has been fetched.
    fn lease_judged(&mut self) {
        let is_told = !self.config.slots_follow_clock;
        for (id, left) in self.inventory.take_judged().into_iter().filter(|_| is_told) {
            self.retention.inherit(self.cx.now, id, left, &mut self.catalog);
        }
    }

    /// It is not ready without the blocks as far as this slot.
    fn wait_until(&mut self, slot: Slot) {
        match &mut self.refill {
            Refill::Surveying(_) => {}
            Refill::Fetching(last) => *last = slot.max(*last),
            Refill::Done => self.refill = Refill::Fetching(slot),
        }
    }

    /// A peer asks for a page of what this node owes, or first whether there is any.
    pub(super) fn on_list(&mut self, peer: PeerId, bytes: &[u8]) {
        let answer = match Question::read(bytes) {
            Some(page) => page.answer(self.catalog.records_from(page.from), |it| self.holding(it)),
            None if self.is_list_partial() => vec![Stock::Partial.message()],
            None if self.custody.is_empty() => vec![Stock::Empty.message()],
            None => vec![Stock::Whole.message()],
        };
        answer.into_iter().for_each(|message| self.cx.send(peer, message));
    }

    fn is_list_partial(&self) -> bool {
        self.custody.is_unread() || !self.note.lost.is_empty()
    }

    /// A link has brought a question or an answer of a list that a validator with no address gives.
    pub(super) fn on_via(&mut self, link: PeerId, tag: u8, bytes: &[u8]) {
        let (members, links) = (&self.peers.members, &self.peers.links);
        let find = |key| members.epochs().iter().find_map(|it| it.find(&key));
        match Via::read(bytes) {
            Some(Via::To(key, answer)) if tag == LISTED_VIA && key == members.key() => {
                self.inventory.on_canvassed(&mut self.cx, link, answer, &self.config.chain);
                self.review_refill();
            }
            Some(Via::To(key, body)) => {
                let may_pass = |&to: &PeerId| {
                    members.is_hidden(if tag == LIST_VIA { to } else { link })
                        && links.has_spare_room(self.cx.now, to)
                        && !links.is_congested(to)
                };
                match find(key).filter(may_pass).zip(members.key_of(link)) {
                    Some((to, from)) => self.cx.send(to, Via::From(from, body).message(tag)),
                    None => self.cx.count_drop(Dropped::Request),
                }
            }
            Some(Via::From(key, question)) if tag == LIST_VIA => {
                let (records, is_partial) =
                    (|from| self.catalog.records_from(from), self.is_list_partial());
                let answer =
                    answer_via(question, records, |it| self.holding(it), is_partial, &self.config);
                if let Some(answer) = answer {
                    self.cx.send(link, Via::To(key, &answer).message(LISTED_VIA));
                }
            }
            Some(Via::From(key, answer)) => {
                if let Some(peer) = find(key) {
                    let (chain, env) = (&self.config.chain, env!(self));
                    self.inventory.on_listed_via(&mut self.cx, (link, peer), answer, chain, env);
                    self.lease_judged();
                    self.review_refill();
                }
            }
            None => {}
        }
    }

    /// What to list of a block. Of a root's expired slots, the last stands for all.
    fn holding(&self, record: &Record) -> Holding {
        let id = record.header.id();
        let is_held =
            |it: &Record| !self.custody.held(it.header.id()).is_empty() && !self.has_lapsed(it);
        let is_last = || {
            let mut saved = self.custody.saved_as(id.root).filter_map(|it| self.catalog.get(it));
            saved.find(|it| is_held(it)).is_some_and(|it| it.header.slot == id.slot)
        };
        let is_retained = id.slot >= self.peers.members.oldest_slot();
        if !is_held(record) || !(is_retained || (is_last() && self.is_promised(id))) {
            return Holding::default();
        }
        let left = self.retention.part_left(self.cx.now, record, &self.peers.members);
        Holding::new(self.custody.can_rebuild(id), record.is_stand_in, left)
    }

    fn has_lapsed(&self, record: &Record) -> bool {
        self.retention.has_lapsed(self.cx.now, record, &self.peers.members)
    }

    /// Some headers of a peer's list have come.
    pub(super) fn on_page(&mut self, peer: PeerId, bytes: &[u8]) {
        let listed = self.inventory.on_listed(&mut self.cx, peer, bytes);
        self.one_by_one(peer, listed, |swarm, (held, header)| {
            if !held.is_stand_in() {
                swarm.on_header(peer, header);
            }
            swarm.inventory.add(&mut swarm.cx, peer, (held, header), env!(swarm));
        });
        self.lease_judged();
    }

    /// A peer has listed a header. If its round has no name, enough peers' word may stand in for that.
    pub(super) fn on_listed(&mut self, peer: PeerId, header: Header) {
        let members = &self.peers.members;
        self.refill.survey().into_iter().for_each(|survey| survey.on_sent(peer, header.slot));
        if let Some(survey) = self.refill.survey()
            && self.catalog.get(header.id()).is_none()
            && survey.on_listed(peer, &header, &self.config.chain, members)
            && self.catalog.restore(self.cx.now, header, members).is_some()
        {
            self.cx.raise(Signal::Admitted(header.id()));
        }
    }

    /// The slot has moved on from this one, which may have been a guess. If it has leapt, what peers have told was
    /// of other slots. A chain may skip slots all the time, so a node that had the right peers to ask stays ready.
    pub(super) fn refill_after(&mut self, (was, was_guess): (Slot, bool)) {
        let has_leapt = !self.calendar().live(was).contains(&self.slot());
        let has_new_set = self.peers.members.current_epoch().first_slot() > was;
        if has_leapt && self.slot() < was {
            self.refill = Refill::new();
        } else if has_leapt && ((was_guess && !self.config.slots_follow_clock) || has_new_set) {
            self.survey_from(was);
            self.inventory.begin_again();
        } else if has_leapt && self.refill.survey().is_some() {
            self.survey_from(was);
        }
    }

    /// There may be blocks from this slot on that the node has not heard of.
    fn survey_from(&mut self, slot: Slot) {
        match self.refill.survey() {
            Some(survey) => survey.forget_from(slot, &self.peers.members),
            None => self.refill = Refill::Surveying(Survey::from_slot(slot)),
        }
    }

    /// The headers of this slot can now be judged. If it is over, there may be blocks that were not known.
    pub(super) fn refill_from(&mut self, slot: Slot) {
        if slot < *self.peers.members.live_slots().start() {
            self.survey_from(slot);
        }
    }

    /// A peer has shown that this node once signed this slot. If that was after all that its disk knows of, a snapshot
    /// has put the disk back, or the key is not new. It then refills as an emptied node does.
    pub(super) fn on_signed_before(&mut self, slot: Slot) {
        let known = self.config.has_kept_disk.then_some(self.config.refilled_in);
        let known = known.max(self.config.last_signed).max(self.note.signed);
        let is_trusted = self.config.has_kept_disk || self.config.is_key_new;
        if is_trusted && Some(slot) > known && !self.is_follower() {
            (self.config.has_kept_disk, self.config.is_key_new) = (false, false);
            (self.inventory, self.note.last) = (Inventory::new(&self.config), None);
            self.survey_from(*self.peers.members.live_slots().start());
            self.cx.output(Output::Depleted);
        }
    }

    /// Chunks have been lost. A block that has none left shows that a file or the directory has gone.
    pub(super) fn refill_if_gone(&mut self, id: BlockId) {
        if self.note.lost.is_empty() && !self.is_follower() {
            self.cx.output(Output::Depleted);
        }
        self.note.last = None;
        self.note.lost.insert(id);
        self.recovery.on_loss(self.cx.now);
        if self.custody.held(id).is_empty() && self.refill.survey().is_none() {
            self.refill = Refill::Fetching(self.slot().max(id.slot));
        }
    }
}
