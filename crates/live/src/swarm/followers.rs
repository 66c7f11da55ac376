//! Where followers meet the swarm: those that this node serves, and the engine of a node that is one.
//!
//! A follower's inputs turn off here, before any other part sees them. Only the upload's ledger hears
//! of its connection, since every byte must be paid for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::{Root, Verdict};

use super::{Hearsay, INQUIRY, Swarm};
use crate::catalog::{Record, Refusal};
use crate::cx::Cx;
use crate::egress::Pace;
use crate::explain::{self, Origin};
use crate::follower::{LISTED, WINDOW, all_listed};
use crate::recovery::Reach;
use crate::serving::Source;
use crate::transfers::{Env, Verified};
use crate::wire::{Message, Packet};
use crate::{BlockId, FollowerId, Header, IndexSet, Input, Offence, Output, PeerId, Purpose};
use crate::{Slot, Time, UpstreamStatus};

/// A follower that connects hears of so many live blocks at most, the newest. With the shortest slots
/// there are 61, and with rounds there could be more than its link's queue holds.
const MAX_GREETING: usize = 64;

/// An answer to a follower's Sync ends with the height at which it has so many headers, or at the second number.
const MAX_LISTED: (usize, usize) = (4 * Message::MAX_BATCH, 16 * Message::MAX_BATCH);

/// At each look for gaps a follower reads so many repeated blocks from its disk, which has so long for them.
const TWINS_READ: (usize, Duration) = (8, Duration::from_secs(2));

/// A follower remembers so many listed headers whose rounds have no name. They are listed again every minute.
const MAX_UNNAMED: usize = 16_384;

/// Serving followers.
impl Swarm {
    /// Takes an input that comes from a follower, and gives back any other.
    pub(super) fn divert(&mut self, input: Input) -> Option<Input> {
        let (Input::Connected { peer, .. }
        | Input::Disconnected(peer)
        | Input::Packet(peer, _)
        | Input::Malformed(peer)) = input
        else {
            return Some(input);
        };
        let Some(id) = FollowerId::of(peer) else { return Some(input) };
        self.egress.set_provoker(Some(peer));
        match input {
            Input::Connected { packet_bytes, .. } => {
                self.serving.on_connected(self.cx.now, id, packet_bytes);
                self.serving.send(id, self.agreement.message());
                self.forget_inquiries(id);
                self.greet(id);
                self.serving.send(id, self.word_on_slot());
                let live = self.catalog.in_slots(self.peers.members.live_slots());
                let live = live.filter(|record| self.is_live(record)).map(|r| r.header.id());
                let newest = Vec::from_iter(live.rev().take(MAX_GREETING));
                newest.into_iter().rev().for_each(|block| self.announce_to(id, block));
            }
            Input::Packet(_, packet) => {
                self.cx.counters.received_bytes.add(Purpose::Follower, packet.wire_bytes());
                for message in self.serving.on_packet(&mut self.cx, id, packet) {
                    self.on_follower_message(id, message);
                }
            }
            _ => {
                if let Input::Malformed(_) = input {
                    self.cx.counters.offences.add(Offence::Malformed, 1);
                    self.cx.output(Output::Close(peer));
                }
                self.serving.on_disconnected(id);
                self.egress.on_link_down(peer);
            }
        }
        self.egress.set_provoker(None);
        None
    }

    fn on_follower_message(&mut self, id: FollowerId, message: Message) {
        match message {
            Message::Follow(block, stripe) => {
                self.catalog.give_alias(block);
                if let Some(record) = self.catalog.unexpired(block) {
                    let is_live = self.is_live(record);
                    let (now, alias) = (self.cx.now, record.alias);
                    let is_capped =
                        self.egress.caps(now, alias) || now < self.egress.shut_until(alias);
                    self.serving.on_follow(&mut self.cx, id, (record, is_live), stripe, is_capped);
                }
            }
            Message::Stop(block) => self.serving.on_stop(id, block.root),
            Message::Optional(INQUIRY, bytes) => self.on_inquiry(id, &bytes),
            Message::Find(root) => self.on_followers_find(id, root),
            Message::Sync { first, known, .. } if self.serving.may_list(self.cx.now, id) => {
                self.list_for_follower(id, first, &known)
            }
            _ => {}
        }
    }

    /// Answers a follower's Sync. The rest of a height that was too long for the last answer goes first.
    fn list_for_follower(&mut self, id: FollowerId, first: Slot, known: &IndexSet) {
        let calendar = self.calendar();
        let unknown = (0..WINDOW).rev().filter(|&ahead| !known.contains(ahead as u32));
        let mut heights =
            unknown.map(|ahead| calendar.until(calendar.after(first, ahead), 0)).peekable();
        let has_all = self.has_all_headers(heights.peek().map_or(first, |it| *it.start()));
        let rest = self.serving.replace_unlisted(id, None).map(|it| calendar.before(it, 0)..=it);
        let headers = self.headers_for_follower(rest.into_iter().chain(heights));
        self.serving.replace_unlisted(id, headers.get(MAX_LISTED.1 - 1).map(|it| it.slot));
        // One that has not caught up has said so already.
        if !has_all && (!headers.is_empty() || self.is_caught_up()) {
            self.serving.send(id, Message::Optional(LISTED, Bytes::new()));
        }
        for batch in headers.chunks(Message::MAX_BATCH) {
            self.serving.send(id, Message::Headers(batch.to_vec()));
        }
        if has_all && headers.len() < MAX_LISTED.0 {
            self.serving.send(id, Message::Optional(LISTED, all_listed(first, known).into()));
        }
    }

    /// Whether a follower may rely on its list up to this slot: it neither lags nor is cut off.
    pub(super) fn has_all_headers(&self, last: Slot) -> bool {
        self.knows_headers() && !self.is_cut_off() && last <= *self.peers.members.live_slots().end()
    }

    /// As many headers of these heights as one answer takes, the newest of each first.
    fn headers_for_follower(
        &self,
        heights: impl Iterator<Item = RangeInclusive<Slot>>,
    ) -> Vec<Header> {
        let (oldest, mut headers) = (self.calendar().oldest(self.slot()), Vec::new());
        for slots in heights {
            let records = self.catalog.in_slots(slots).rev();
            let records = records.filter(|it| it.is_for_all() && it.header.slot >= oldest);
            headers.extend(records.map(|it| it.header).take(MAX_LISTED.1 - headers.len()));
            if headers.len() >= MAX_LISTED.0 {
                break;
            }
        }
        headers
    }

    /// A follower asks for a root. If this node lacks the block, it asks its own peers or its chain.
    pub(super) fn on_followers_find(&mut self, id: FollowerId, root: Root) {
        self.seek_for_follower(id, root);
        self.announce_root_to(id, root);
    }

    fn seek_for_follower(&mut self, id: FollowerId, root: Root) {
        // The record of a loan that has just ended would pass for a header, and need no room.
        self.end_loans();
        // It may have been published again, and only this node's peers can say.
        let is_old = self.catalog.has_deleted(root) || self.inquiries.is_taken(root);
        if self.lacks(root)
            && let Some(until) = self.serving.may_search(self.cx.now, id, root)
        {
            // A validator would have been told of a block, but a follower that was away is not. A root
            // of which there is no record will take a stand-in's room on the disk, for as long as its
            // request stands, which is beyond `until`.
            let is_open = |other: &Root| *other != root && self.recovery.is_requested(*other);
            let others = self.serving.searched().filter(is_open).count() as u64;
            let may_seek = match self.is_follower() {
                true => self.catalog.has_room_to_pass_on(others, &self.peers.members),
                false => is_old && self.catalog.has_room_for_search(others, &self.peers.members),
            };
            let is_known =
                self.catalog.with_root(root).any(|it| !self.catalog.is_lent(it.header.id()));
            if is_known || may_seek {
                self.stop_carrying(root);
                self.recovery.on_request(&mut self.cx, root, until);
            } else if !self.is_follower() {
                self.errands.add(&mut self.cx, id.connection(), root, Reach::All);
            }
            // All followers together have one link's turn.
            self.wanted.on_find(&mut self.cx, FollowerId(0).connection(), root);
        }
    }

    /// A block that the disk has not taken can leave memory while a follower waits for it, as for a cap to end.
    fn seek_what_is_followed(&mut self) {
        for (id, block) in Vec::from_iter(self.serving.unfinished()) {
            let is_due =
                |it: &Record| it.outcome.is_some() && !self.egress.caps(self.cx.now, it.alias);
            if self.catalog.get(block).is_some_and(is_due) && self.lacks(block.root) {
                self.seek_for_follower(id, block.root);
            }
        }
    }

    pub(super) fn announce_root_to(&mut self, id: FollowerId, root: Root) {
        let known = self.catalog.with_root(root).next().map(|record| record.header.id());
        known.into_iter().for_each(|block| self.announce_to(id, block));
    }

    fn is_live(&self, record: &Record) -> bool {
        record.is_for_all() && record.may_flow(&self.peers.members)
    }

    /// Tells every follower of a block that has just been admitted: at once, if it is live.
    pub(super) fn announce_to_followers(&mut self, block: BlockId) {
        let Some(record) = self.catalog.unexpired(block).filter(|it| it.is_for_all()) else {
            return;
        };
        if !self.is_live(record) {
            return self.serving.on_late_header(&mut self.cx, block);
        }
        Vec::from_iter(self.serving.ids()).into_iter().for_each(|id| self.announce_to(id, block));
    }

    fn announce_to(&mut self, id: FollowerId, block: BlockId) {
        let Some(record) = self.catalog.give_alias(block) else { return };
        let message = Message::Announce(record.alias, Box::new(record.header));
        // A block that is capped pays for nothing, and must not end the credit of an earlier one.
        if !self.egress.caps(self.cx.now, record.alias) {
            self.egress.credit(self.cx.now, id.connection(), record.alias, message.wire_bytes());
        }
        self.serving.send(id, message);
    }

    /// The next packet for a follower. It is asked for only when validators are owed none.
    /// `arriving` gives what this node has of a block, if it is a follower itself.
    pub(super) fn next_for_follower<'a>(
        &mut self,
        arriving: impl Fn(Root) -> Option<&'a Verified>,
    ) -> Option<(PeerId, Packet)> {
        let Self { cx, serving, egress, .. } = self;
        let now = cx.now;
        let allowed_at = |id, bytes| egress.follower_allowed_at(now, id, bytes);
        let own_queue = |id: FollowerId| self.peers.capacity.intake(now, id.connection()).own_queue;
        if let Some((id, packet)) = serving.next_control(now, allowed_at, own_queue) {
            egress.charge_control(cx, id.connection(), packet.wire_bytes());
            return Some((id.connection(), packet));
        }
        // A follower that asks under a slot that is shut has its turn at the allowance of the one that
        // is capped. Others would spend all of that before it had asked again.
        let payer = |id: BlockId| {
            let twin = egress.shut_by(now, id.root, self.catalog.get(id)?.alias);
            let twin = twin.and_then(|it| self.catalog.id_of(it)).filter(|it| it.root == id.root);
            self.catalog.get(twin.unwrap_or(id))
        };
        let source = |seat: FollowerId, id: BlockId| {
            let Some(record) = payer(id) else { return Source::Nothing };
            let id = record.header.id();
            // While a proposer's cap lasts, followers get only what validators have left of it.
            let is_reserved = egress.caps(now, record.alias)
                && (self.dispersal.is_needed_for(id)
                    || self.transfers.askers_wait(now, id)
                    || egress.open_to_followers_at(record.alias) > now);
            let k = record.header.commitment.layout().k();
            match self.transfers.held(id.root) {
                _ if is_reserved || now < egress.shut_until(record.alias) => Source::Nothing,
                _ if egress.draws.has_had_portion(now, id.root, seat.connection()) => {
                    Source::Nothing
                }
                Some(held) if held.has_verdict() => Source::Whole(held),
                _ if self.custody.held_of(id.root).len() >= k => Source::Disk,
                held => arriving(id.root).or(held).map_or(Source::Nothing, Source::Arriving),
            }
        };
        let next = serving.next_piece(now, egress.has_room(now, egress.lowest_pace(now)), source);
        let mut draw = None;
        if let Some((id, packet @ Packet { piece: Some(piece), .. })) = &next {
            let bytes = packet.wire_bytes();
            let payer = self.catalog.id_of(piece.alias).and_then(payer);
            let payer = payer.map_or(piece.alias, |record| record.alias);
            egress.on_paced(now, None, Pace::Scavenger);
            self.transfers.renew_loan(now, piece.alias);
            egress.charge_piece(cx, id.connection(), payer, Purpose::Follower, bytes);
            draw = Some((payer, (id.connection(), piece.hop), bytes));
        }
        if next.is_some() || serving.waits_for_disk() {
            self.wake();
        }
        if let Some((payer, to, bytes)) = draw {
            self.count_draw(payer, to, bytes);
        }
        next.map(|(id, packet)| (id.connection(), packet))
    }

    pub(super) fn next_for_follower_at(&self) -> Time {
        let allowed_at = |id, bytes| self.egress.follower_allowed_at(self.cx.now, id, bytes);
        let pace = self.egress.lowest_pace(self.cx.now);
        self.serving.deadline(self.egress.room_at(pace), allowed_at)
    }

    /// Starts reads for followers, if the disk has nothing else to do or they have waited for long enough.
    pub(super) fn read_for_follower(&mut self) {
        let now = self.cx.now;
        if self.serving.waits_for_disk()
            && (self.custody.is_idle()
                || (self.serving.is_read_due(now) && !self.custody.is_busy(now)))
        {
            for (block, chunks) in self.serving.next_reads(now, |root| self.custody.held_of(root)) {
                self.custody.load(&mut self.cx, block, chunks);
            }
        }
    }

    /// What tells a follower whether it is behind.
    fn word_on_slot(&self) -> Message {
        Message::Synced { slot: self.slot(), has_blocks: self.catalog.iter().next().is_some() }
    }

    pub(super) fn tend_followers(&mut self) {
        self.tell_standing();
        for (id, block) in self.serving.take_late(self.cx.now) {
            self.announce_to(id, block);
        }
        self.seek_what_is_followed();
        if self.serving.is_slot_news(self.cx.now, self.calendar().height(self.slot())) {
            self.serving.send_to_all(self.word_on_slot());
        }
        for id in self.serving.tend(&mut self.cx, |id| self.catalog.unexpired(id).is_some()) {
            self.egress.on_link_down(id.connection());
        }
    }
}

/// What a [`Follower`](crate::Follower) asks of the swarm that keeps its records. That has no peers.
impl Swarm {
    pub(crate) fn become_follower(&mut self, upstreams: Vec<UpstreamStatus>) {
        assert!(!upstreams.is_empty(), "a follower with nobody to follow");
        self.upstreams = upstreams;
        self.peers.links.limit_dials(Some(0));
    }

    /// With no peers, it cannot measure its own.
    pub(crate) fn set_uplink(&mut self, rate: f64) {
        self.peers.capacity.guess(Some(rate), None);
    }

    /// Takes what the upstreams say of their sets, and of the chain.
    pub(crate) fn compare(&mut self, rosters: impl Iterator<Item = Bytes>, words: Vec<Hearsay>) {
        self.agreement.on_upstreams(rosters);
        self.hear(words);
        self.review_step();
    }

    pub(crate) fn differs_from(&self, rosters: Bytes) -> bool {
        self.agreement.differs_from(rosters)
    }

    pub(crate) fn set_has_headers(&mut self, has_headers: bool) {
        self.heard.has_headers = has_headers;
    }

    pub(crate) fn set_coming(&mut self, roots: BTreeSet<Root>, gathered: Vec<Root>) {
        (self.heard.coming, self.heard.gathered) = (roots, gathered);
    }

    pub(crate) fn upstreams_mut(&mut self) -> &mut [UpstreamStatus] {
        &mut self.upstreams
    }

    pub(crate) fn cx(&mut self, now: Time) -> &mut Cx {
        self.cx.now = now;
        &mut self.cx
    }

    /// Takes in an upstream's header, and says whether its block is wanted: as live, by a client, or as a gap.
    pub(crate) fn judge(
        &mut self,
        upstream: PeerId,
        header: Header,
        is_gap: bool,
    ) -> Result<bool, Refusal> {
        let named = (header.id(), header.proposer);
        let judged = self.at_cost_of(upstream, named, |it| it.take_header(header, false));
        let root = header.id().root;
        self.route();
        self.adopt_twin(header.id());
        // A root binds its commitment, so any header will do for one that is known.
        let is_asked_for = (is_gap || self.recovery.is_requested(root))
            && self.commitment(root).is_some()
            && self.lacks(root);
        match judged {
            Err(refusal) if refusal == Refusal::Forged || !is_asked_for => Err(refusal),
            _ => Ok(is_asked_for || self.is_new(header.id())),
        }
    }

    /// An upstream has listed a header that cannot be judged. If its round has no name, it may well be true.
    pub(crate) fn on_unjudged(&mut self, id: BlockId) {
        if self.peers.members.is_untold(id.slot) {
            self.heard.unnamed.truncate(MAX_UNNAMED - 1);
            self.heard.unnamed.push_front(id);
        }
    }

    /// Whether an upstream has listed this root for a retained round that has yet to be named.
    pub(super) fn awaits_name(&self, root: Root) -> bool {
        let members = &self.peers.members;
        let is_open = |slot| slot >= members.oldest_slot() && members.is_untold(slot);
        self.heard.unnamed.iter().any(|id| id.root == root && is_open(id.slot))
    }

    /// Whether a block that was wanted when it was announced has neither come nor expired since.
    pub(crate) fn still_lacks(&self, id: BlockId) -> bool {
        let is_new = |it: &Record| self.is_live(it) && it.outcome.is_none();
        self.catalog.unexpired(id).is_some_and(|it| is_new(it) || self.lacks(id.root))
    }

    /// Whether a header was signed for its slot's block, and is not an upstream's stand-in.
    pub(crate) fn is_proposal(&self, header: &Header) -> bool {
        self.has_admitted(header) || !header.is_stand_in(&self.config.chain)
    }

    /// Whether a header's block has a record, and not only a stand-in.
    pub(crate) fn has_admitted(&self, header: &Header) -> bool {
        self.catalog.get(header.id()).is_some_and(|it| !it.is_stand_in)
    }

    fn is_new(&self, id: BlockId) -> bool {
        self.catalog.get(id).is_some_and(|record| self.is_live(record) && record.outcome.is_none())
    }

    /// Bytes that are proposed again while they are in memory need not come again. They would take a capped
    /// upstream's allowance from the followers that lack them.
    fn adopt_twin(&mut self, id: BlockId) {
        let block = self.transfers.held(id.root).and_then(Verified::whole).cloned();
        if let Some(block) = block.filter(|_| self.is_new(id)) {
            self.explain_arrival(id);
            self.adopt(id.root, &Verdict::Available(block));
        }
    }

    /// A block is no longer being gathered. The chain hears once that it is missing, unless the node has
    /// it or may have, or its slot is only that of an upstream's stand-in.
    pub(crate) fn on_given_up(&mut self, id: BlockId) {
        if self.catalog.call_missing(id) {
            self.report_missing(id);
        }
    }

    /// Opens the record that tells the operator where a block's time went.
    pub(crate) fn explain_arrival(&mut self, id: BlockId) {
        explain::open(&mut self.cx, id, Origin::Followed, &self.peers);
    }

    /// Whether neither memory nor the disk can give this root's verdict.
    pub(super) fn lacks(&self, root: Root) -> bool {
        let is_on_disk = |k| self.custody.held_of(root).len() >= k;
        !self.transfers.held(root).is_some_and(Verified::has_verdict)
            && !self.commitment(root).is_some_and(|it| is_on_disk(it.layout().k()))
    }

    /// The blocks that these slots' proposers have signed, each with whether this node lacks it.
    pub(crate) fn blocks_in(&self, slots: &RangeInclusive<Slot>) -> Vec<(BlockId, bool)> {
        // What a failing disk has not taken would be fetched again and again.
        let is_owed = |root| !(self.has_verdict(root) && self.custody.is_failing(self.cx.now));
        let is_lacking = |root| is_owed(root) && self.lacks(root) && !self.custody.is_unread();
        let mut roots = BTreeMap::new();
        let ids = self
            .catalog
            .in_slots(slots.clone())
            .filter(|it| it.is_for_all())
            .map(|it| it.header.id());
        ids.map(|id| (id, *roots.entry(id.root).or_insert_with(|| is_lacking(id.root)))).collect()
    }

    /// Reads the blocks of these slots whose bytes only the disk has, from an earlier process and for other slots.
    /// Their verdict is then reported, and they are owed and saved for these too.
    pub(crate) fn read_twins(&mut self, slots: &RangeInclusive<Slot>) {
        let unsaved = self.catalog.in_slots(slots.clone()).filter(|it| it.lease.is_none());
        let ids = unsaved.filter(|it| it.is_for_all()).map(|it| it.header.id());
        let ids = Vec::from_iter(ids.filter(|id| !self.lacks(id.root)));
        ids.iter().for_each(|&id| self.catalog.report_roots_verdict(&mut self.cx, id));
        // Only a root's newest slot is saved.
        let is_newest = |id: &BlockId| {
            self.catalog.with_root(id.root).next().is_some_and(|it| it.header.slot == id.slot)
        };
        let unread = ids
            .into_iter()
            .filter(is_newest)
            .map(|id| id.root)
            .filter(|&root| !self.has_verdict(root));
        let until = self.cx.now + TWINS_READ.1;
        for root in BTreeSet::from_iter(unread).into_iter().take(TWINS_READ.0) {
            self.recovery.on_request(&mut self.cx, root, until);
        }
    }

    /// The roots that clients wait for, and that must come from elsewhere.
    pub(crate) fn awaited(&self) -> impl Iterator<Item = Root> {
        self.recovery.requested().filter(|&root| self.lacks(root))
    }

    pub(crate) fn awaited_since(&self, root: Root) -> Option<Time> {
        self.recovery.requested_since(root)
    }

    /// Takes the verdict on a root that came from upstreams, reports it, and saves the block.
    pub(crate) fn adopt(&mut self, root: Root, verdict: &Verdict) {
        // It may be the answer to a rebuild from the disk, under an older header of that root.
        let awaits = |record: &Record| {
            self.transfers.is_decoding(record.header.id())
                || (self.is_live(record) && record.outcome.is_none())
        };
        let records = self.catalog.with_root(root).enumerate();
        let records = records.filter(|(age, record)| *age == 0 || awaits(record));
        for id in Vec::from_iter(records.map(|(_, record)| record.header.id())) {
            self.catalog.give_alias(id);
            let record = self.catalog.get(id).expect("it has just been listed");
            self.transfers.make_room(&mut self.cx, record, env!(self));
            self.on_verdict(id, verdict);
        }
        self.route();
    }
}
