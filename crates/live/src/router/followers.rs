//! Where the packets of this node's followers go, and where their pieces come from.
//!
//! A follower's inputs reach only [`serving`](crate::serving) and custody. The egress accounts also hear
//! of its connection, since every byte must be paid for.

use super::Live;
use super::streams::SliceSources;
use super::subjects::Subjects;
use crate::egress::{Egress, Pace};
use crate::links::Link;
use crate::seam::Report;
use crate::serving::{Source, is_guest};
use crate::wire::{Deputy, Message, Packet};
use crate::{BlockId, Dropped, FollowerId, Input, Offence, Output, PeerId, Purpose, Time};

/// A follower that connects hears of so many live blocks at most, the newest. With the shortest slots
/// there are 61, and with rounds there could be more than its link's queue holds.
const MAX_GREETING: usize = 64;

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
                let members = &self.peers.members;
                let live = self.catalog.in_slots(members.live_slots());
                let live = live.filter(|record| record.may_flow(members)).map(|record| record.id());
                let newest = Vec::from_iter(live.rev().take(MAX_GREETING));
                newest.into_iter().rev().for_each(|block| self.announce_to(id, block));
                self.greet_with_slices(id);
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
            Message::Follow(blob, stripe) if self.catalog.blob(blob).is_some() => {
                if let Some(slice) = self.catalog.blob(blob).filter(|blob| blob.is_slice()) {
                    self.serving.on_follow_slice(&mut self.cx, id, slice, stripe);
                }
            }
            Message::Follow(block, stripe) => {
                // The block's record may have gone since it was announced. The root can still be served.
                let Some(record) = self.catalog.get(block) else { return self.offer_to(id, block) };
                let is_live = record.may_flow(&self.peers.members);
                let is_capped = self.egress.limits(self.cx.now, record.alias);
                self.serving.on_follow(&mut self.cx, id, (record, is_live), stripe, is_capped);
            }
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
            Message::Control(message) => self.cx.report(Report::Message(id.connection(), message)),
            message => self.on_certifying(id.connection(), &message),
        }
    }

    /// Announces a root under its latest slot, or under none, if this node has it or is fetching it.
    fn offer_to(&mut self, id: FollowerId, asked: BlockId) {
        let latest = self.catalog.with_root(asked.root).next().map(|record| record.id());
        if let Some(block) = latest.or_else(|| self.open_source(asked)) {
            self.announce_to(id, block);
        }
    }

    /// Tells every follower of a live block that has just been admitted.
    pub(super) fn announce_to_followers(&mut self, block: BlockId) {
        if self.catalog.get(block).is_some_and(|record| record.may_flow(&self.peers.members)) {
            Vec::from_iter(self.serving.ids())
                .into_iter()
                .for_each(|id| self.announce_to(id, block));
        }
    }

    fn announce_to(&mut self, id: FollowerId, block: BlockId) {
        let Some(record) = self.catalog.get(block).filter(|_| self.is_for(id, block)) else {
            return;
        };
        let message = record.label.announcement(record.alias);
        self.egress.prepay(self.cx.now, id.connection(), record.alias, message.wire_bytes());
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

    pub(super) fn tend_followers(&mut self) {
        for id in self.serving.tend(&mut self.cx) {
            self.on_follower_gone(id);
        }
        self.keep_deputies();
    }
}
