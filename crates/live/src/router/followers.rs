//! Where the packets of this node's followers go, and where their pieces come from.
//!
//! A follower's inputs reach only [`serving`](crate::serving) and custody. The egress accounts also hear
//! of its connection, since every byte must be paid for.

use std::time::Duration;

use super::Live;
use super::streams::SliceSources;
use super::subjects::Subjects;
use crate::egress::{Egress, Pace};
use crate::label::Label;
use crate::links::Link;
use crate::seam::Report;
use crate::serving::{Source, Supply, is_guest};
use crate::signal::Alias;
use crate::wire::relay::{Path, Portion, Relay, Stripes, mark_of};
use crate::wire::{Deputy, List, Message, Packet};
use crate::{BlockId, Dropped, FollowerId, Input, Offence, Output, PeerId, Purpose, Time};

/// A follower that asks for headers first hears of so many live blocks at most, the newest. With the shortest slots
/// there are 61, and with rounds there could be more than its link's queue holds.
const MAX_GREETING: usize = 64;
/// A block is served as a live one for this long after its header has come, even once its slot has passed.
const STILL_LIVE: Duration = Duration::from_secs(10);

/// Says when the upload budget allows the next control packet on a follower's link.
fn control_gate(
    now: Time,
    egress: &Egress,
    subjects: Subjects,
) -> impl Fn(FollowerId, &Link) -> Time {
    move |id, link| {
        egress.control_allowed_at(now, &subjects.of_next(now, id.connection(), link), false)
    }
}

impl Live {
    pub(super) fn on_follower_input(&mut self, id: FollowerId, input: Input) {
        self.egress.set_provoker(Some(id.connection()));
        match input {
            // It was dismissed during its handshake.
            Input::Connected { .. }
                if is_guest(id) && self.serving.guests.sponsor_of(id).is_none() =>
            {
                self.cx.output(Output::Close(id.connection()))
            }
            Input::Connected { packet_bytes, .. } => {
                self.serving.on_connected(&mut self.cx, id, packet_bytes);
                self.serving.send(id, self.hello());
            }
            Input::Newcomer(_, newcomer) => {
                self.serving.on_newcomer(id, newcomer);
                self.follower.on_newcomer(&mut self.cx, newcomer.key);
            }
            Input::Packet(_, packet) => {
                self.cx.counters.received_bytes.add(Purpose::Follower, packet.wire_bytes());
                let messages = self.serving.on_packet(&mut self.cx, id, packet);
                self.note_subject(id.connection(), &messages);
                messages.into_iter().for_each(|message| self.on_follower_message(id, message));
            }
            Input::Malformed(_) => self.drop_follower(id, Offence::Malformed),
            _ => self.on_follower_gone(id),
        }
        self.egress.set_provoker(None);
    }

    pub(super) fn drop_follower(&mut self, id: FollowerId, offence: Offence) {
        self.cx.counters.offences.add(offence, 1);
        self.close_follower(id);
    }

    pub(super) fn close_follower(&mut self, id: FollowerId) {
        self.cx.output(Output::Close(id.connection()));
        self.on_follower_gone(id);
    }

    pub(super) fn on_follower_gone(&mut self, id: FollowerId) {
        self.end_referral(id);
        self.serving.on_disconnected(&mut self.cx, id);
        self.egress.on_link_down(id.connection());
    }

    fn on_follower_message(&mut self, id: FollowerId, message: Message) {
        match message {
            Message::Follow(block, _) if !self.is_for(id, block) => {
                self.cx.count_drop(Dropped::Request)
            }
            Message::Follow(block, portion) => self.on_follow(id, block, &portion),
            Message::Relay(message) => self.on_childs_relay(id, *message),
            Message::WantSlices(slot, key, offset) => {
                self.on_want_slices(id.connection(), slot, key, offset)
            }
            Message::Stop(block) => self.serving.on_stop(id, block.root),
            // This key takes this node for an upstream, and may find an open seat once it is no guest.
            _ if is_guest(id) => self.dismiss(|guest| guest.id == id),
            Message::Deputy(message) => match *message {
                Deputy::Wanted { guest } => self.on_deputy_wanted(id, guest),
                _ => self.cx.count_drop(Dropped::Request),
            },
            Message::WatchRoot(root) => self.offer_to(id, BlockId::of_root(root)),
            Message::Control(message) => {
                if !message.is_for_trees() {
                    self.serving.report_link(&mut self.cx, id);
                }
                self.cx.report(Report::Message(id.connection(), message));
            }
            message => self.on_certifying(id.connection(), &message),
        }
    }

    fn on_follow(&mut self, id: FollowerId, block: BlockId, portion: &Portion) {
        if let Some(blob) = self.catalog.blob(block) {
            if blob.is_slice()
                || blob.header.content().block().is_some_and(|it| self.is_compressed(it.id()))
            {
                let named = (&Label::Blob(blob.header.clone()), blob.alias);
                self.serving.on_follow(&mut self.cx, id, named, Some(blob.seen_at), portion);
            }
        } else if let Some(record) = self.catalog.get(block) {
            // The rest of a block that has come short must not wait behind all later ones.
            let is_live = record.may_flow(&self.peers.members)
                || (record.is_scheduled && self.cx.now - record.seen_at < STILL_LIVE);
            let (named, live_since) =
                ((&record.label, record.alias), is_live.then_some(record.seen_at));
            self.serving.on_follow(&mut self.cx, id, named, live_since, portion);
        } else {
            // The block's record has gone since it was announced. The root can still be served.
            self.offer_to(id, block);
        }
    }

    fn on_childs_relay(&mut self, id: FollowerId, message: Relay) {
        match message {
            Relay::Subscribe { subscription } => {
                if self.serving.on_subscribe(self.cx.now, id, subscription) {
                    self.greet(id);
                }
            }
            _ if is_guest(id) => {}
            Relay::WantReferrals { stripes } => self.serving.on_want_referrals(
                &mut self.cx,
                (id, stripes),
                self.follower.referrals(),
            ),
            Relay::WantDialBack => self.serving.on_want_dial_back(&mut self.cx, id),
            _ => self.cx.count_drop(Dropped::Request),
        }
    }

    /// Tells a follower of the live blocks and slices that came before its subscription.
    fn greet(&mut self, id: FollowerId) {
        let members = &self.peers.members;
        let live = self.catalog.in_slots(members.live_slots());
        let live = live.filter(|record| record.may_flow(members)).map(|record| record.id());
        let newest = Vec::from_iter(live.rev().take(MAX_GREETING));
        newest.into_iter().rev().for_each(|block| self.announce_to(id, block));
        self.greet_with_slices(id);
    }

    /// Announces a root under its latest slot, or under none, if this node has it or is fetching it.
    fn offer_to(&mut self, id: FollowerId, asked: BlockId) {
        let latest = self.catalog.with_root(asked.root).next().map(|record| record.id());
        if let Some(block) = latest.or_else(|| self.open_source(asked)) {
            self.announce_to(id, block);
        }
    }

    /// Pushes a live block that has just been admitted.
    pub(super) fn announce_to_followers(&mut self, block: BlockId) {
        if let Some(record) = self.catalog.get(block).filter(|it| it.may_flow(&self.peers.members))
        {
            self.push_to_followers(record.named());
        }
    }

    /// True if followers get this block as its recipe. A proposer's cap has nothing left for that.
    pub(super) fn is_compressed(&self, block: BlockId) -> bool {
        block.proposer != self.peers.members.key() && self.catalog.compression_of(block).is_some()
    }

    /// Announces a new block or blob to those that subscribe to it, and begins their feeds. This node's own are only
    /// announced: their cap is for the validators, and followers have others cover its stripes. So is a block whose recipe is pushed.
    pub(super) fn push_to_followers(&mut self, (label, alias): (Label, Alias)) {
        let block = label.id();
        let is_replaced = self.is_compressed(block);
        if !is_replaced {
            self.serving.on_block(self.cx.now, &label);
        }
        for id in Vec::from_iter(self.serving.ids()) {
            if self.is_for(id, block) && self.serving.is_subscribed(id, &block.proposer) {
                if block.proposer != self.peers.members.key()
                    && !is_replaced
                    && let Some(pushing) = self.serving.push(&self.cx, id, (&label, alias))
                {
                    self.send_about(id, alias, pushing);
                }
                self.send_about(id, alias, label.announcement(alias));
            }
        }
    }

    fn announce_to(&mut self, id: FollowerId, block: BlockId) {
        if let Some(record) = self.catalog.get(block).filter(|_| self.is_for(id, block)) {
            self.send_about(id, record.alias, record.label.announcement(record.alias));
        }
    }

    /// Sends a follower a message for which this block pays.
    pub(super) fn send_about(&mut self, id: FollowerId, block: Alias, message: Message) {
        self.egress.prepay(self.cx.now, id.connection(), block, message.wire_bytes());
        self.serving.send(id, message);
    }

    /// The next packet for a follower. It is asked for only when validators are owed none.
    pub(super) fn next_for_follower(&mut self) -> Option<(PeerId, Packet)> {
        let Self { cx, serving, egress, .. } = self;
        let now = cx.now;
        let subjects = Subjects { catalog: &self.catalog, stock: &self.stock };
        let allowed_at = control_gate(now, egress, subjects);
        let own_queue = |id: FollowerId| self.peers.capacity.intake(now, id.connection()).own_queue;
        if let Some((id, packet)) = serving.next_control(now, allowed_at, own_queue) {
            egress.charge_control(cx, &subjects.of_sent(id.connection(), &packet));
            return Some((id.connection(), packet));
        }
        // A follower may ask under any slot of a root, and the slot with the credit pays.
        let payer = |id: BlockId| {
            let credited = egress.credited_block(now, self.catalog.get(id)?.alias);
            self.catalog.get(credited.and_then(|it| self.catalog.id_of(it)).unwrap_or(id))
        };
        let (transfers, follower) = (&self.transfers, &self.follower);
        let slices =
            SliceSources { transfers, follower, streams: &self.streams, ahead: &self.ahead };
        let source = |seat: FollowerId, id: BlockId| {
            if let Some(blob) = self.catalog.blob(id) {
                let is_own = blob.header.proposer() == self.peers.members.key();
                return slices.of(id, is_own.then(|| egress.room_for_items(id.slot)));
            }
            let Some(record) = payer(id) else { return Source::Nothing };
            let id = record.id();
            // While a proposer's cap lasts, followers get only what validators have left of it.
            let is_reserved = egress.caps(now, record.alias)
                && (self.dispersal.is_needed_for(id)
                    || self.transfers.askers_wait(now, id)
                    || egress.open_to_followers_at(now, record.alias) > now);
            match self.transfers.held(id.root) {
                _ if is_reserved => Source::Nothing,
                _ if egress.draws.has_had_portion(now, id.root, seat.connection()) => {
                    Source::Nothing
                }
                Some(held) if held.has_verdict() => Source::Whole(held),
                _ if self.stock.can_rebuild(id.root) => Source::Disk,
                held => {
                    self.follower.held(id.root).or(held).map_or(Source::Nothing, Source::Arriving)
                }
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
        let (now, subjects) =
            (self.cx.now, Subjects { catalog: &self.catalog, stock: &self.stock });
        let room_at = self.egress.room_at(self.egress.lowest_pace(now));
        self.serving.deadline(now, room_at, control_gate(now, &self.egress, subjects))
    }

    /// Starts reads for followers, if no other is under way or they have waited for long enough.
    pub(super) fn read_for_follower(&mut self) {
        let now = self.cx.now;
        if self.serving.waits_for_disk() && (self.stock.is_idle() || self.serving.is_read_due(now))
        {
            for (block, chunks) in
                self.serving.next_reads(now, |root| self.stock.chunks(root).clone())
            {
                self.stock.read(&mut self.cx, block.root, &chunks);
            }
        }
    }

    /// What this node has for the trees. A validator has every stripe, about half a round trip after its peers propose.
    pub(super) fn supply(&self) -> Supply {
        let (links, uplink) = (&self.peers.links, self.peers.capacity.uplink());
        if self.is_follower() {
            let (stripes, path) = self.follower.supply();
            return Supply { stripes, path, is_validator: false, uplink };
        }
        let rtts = || links.linked().iter().filter_map(|&peer| links.rtt(peer));
        let delay = rtts().sum::<Duration>() / (2 * rtts().count().max(1) as u32);
        let marks = List(vec![mark_of(&self.peers.members.key())]);
        let path = Path { marks, delay_ms: delay.as_millis() as u16, queue_ms: 0 };
        // A joiner or a leaver is in no lane, and gets no live block.
        let members = &self.peers.members;
        match self.has_sources() && members.current_epoch().find(&members.key()).is_some() {
            true => Supply { stripes: Stripes::ALL, path, is_validator: true, uplink },
            false => Supply { is_validator: true, uplink, ..Supply::default() },
        }
    }

    pub(super) fn tend_followers(&mut self) {
        let supply = self.supply();
        for id in self.serving.tend(&mut self.cx, supply) {
            self.on_follower_gone(id);
        }
        self.keep_deputies();
    }
}
