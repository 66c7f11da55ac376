//! Passes packets to and from each link, and keeps its timer set.

use std::cmp::Reverse;

use tracing::debug;

use super::{Link, Links, MAX_BACKLOG, MAX_BACKLOG_BYTES, arm, report_lost};
use crate::capacity::{Intake, Sample};
use crate::cx::Cx;
use crate::signal::Signal;
use crate::wire::{Ack, Message, Packet, Piece, Run, Stamp};
use crate::{Dropped, Incident, PeerId, Time};

impl Links {
    pub fn probe(&mut self, now: Time, peer: PeerId) {
        self.with_link(peer, |link| link.probe(now));
    }

    pub fn probe_now(&mut self, now: Time, peer: PeerId) {
        self.with_link(peer, |link| link.probe_now(now));
    }

    /// Takes in an acknowledgement, and says what it shows of the uplink.
    pub fn on_ack(&mut self, cx: &mut Cx, peer: PeerId, ack: &Ack) -> Option<Sample> {
        let mut lost = Vec::new();
        let sample = self.with_link(peer, |link| {
            let was_full = link.is_window_full();
            let sample = link.acknowledged(cx.now, ack, &mut lost);
            if was_full && !link.is_window_full() {
                cx.raise(Signal::WindowOpen(peer));
            }
            sample
        });
        cx.counters.incidents.add(Incident::PacketLost, lost.len());
        report_lost(cx, peer, lost);
        sample.flatten()
    }

    /// Takes in a stamped packet. Returns what it shows of the downlink, and the messages whose
    /// turn has come. `None` means that it is declined: it is not acknowledged, and will come again.
    pub fn on_stamped(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        stamp: Stamp,
        wire_bytes: usize,
        messages: Vec<(u16, Message)>,
    ) -> Option<(Sample, Vec<Message>)> {
        let session = self.sessions.get_mut(&peer)?;
        if stamp.urgent || !messages.is_empty() {
            let price: usize = messages.iter().map(|(_, message)| message.price()).sum();
            let price = (price, session.link.price_of(&messages));
            let is_background = messages.iter().any(|(_, it)| matches!(it, Message::Control(_)));
            let backlog =
                if is_background { session.link.backlog() } else { session.link.live_backlog() };
            // Declining spares this link's queue nothing if no answer is due, and it keeps back Stops and headers.
            let is_harmless = session.link.waits_for_cpu(cx.now)
                && messages.iter().all(|(_, it)| needs_no_answer(it));
            // A peer that declines our messages may be waiting for us to take its own.
            let is_backed_up = !messages.is_empty()
                && !is_harmless
                && (backlog >= MAX_BACKLOG * (1 + self.extra_scale)
                    || session.link.backlog_bytes() >= MAX_BACKLOG_BYTES)
                && session.link.unanswered_probes() == 0;
            if is_backed_up
                || !self.requests.take_with_repeats(cx.now, peer, &mut session.requests, price)
            {
                cx.count_drop(Dropped::FloodMessage);
                return None;
            }
        }
        // The packet may pay for its acknowledgement.
        session.held_until = Time::ZERO;
        let taken = session.link.receive(cx.now, stamp, wire_bytes, messages);
        if taken.is_none() {
            cx.count_drop(Dropped::EarlyMessage);
        }
        arm(&mut self.timers, peer, session);
        taken
    }

    /// Tells the peer of its grant at once, if the one that it has is out of date.
    pub fn review_grant(&mut self, now: Time, peer: PeerId, grant: f64) {
        self.with_link(peer, |link| link.review_grant(now, grant));
    }

    /// Puts a piece in a packet, if the peer is connected. `intake` is for an acknowledgement beside it.
    pub fn carry(
        &mut self,
        cx: &Cx,
        peer: PeerId,
        piece: Piece,
        intake: impl FnOnce() -> Intake,
    ) -> Option<Packet> {
        self.with_link(peer, |link| {
            let packet = link.carry(cx.now, piece, intake);
            link.set_link_bytes(cx.counters.sent_bytes.total());
            packet
        })
    }

    /// Puts each piece in a packet for `queue`, and gives their wire bytes. This node has sent `link_bytes` before them.
    pub fn carry_run(
        &mut self,
        now: Time,
        peer: PeerId,
        pieces: impl Iterator<Item = Piece>,
        link_bytes: u64,
        mut queue: impl FnMut(Packet),
    ) -> usize {
        let mut sum = 0;
        self.with_link(peer, |link| {
            for piece in pieces {
                let (packet, wire_bytes) = link.carry_bare(now, piece);
                link.set_link_bytes(link_bytes + sum as u64);
                sum += wire_bytes;
                queue(packet);
            }
        });
        sum
    }

    /// Takes in a connected peer's run, and returns what it shows of the downlink.
    pub fn on_run(&mut self, now: Time, peer: PeerId, run: &Run) -> Sample {
        let session = self.sessions.get_mut(&peer).expect("the peer is connected");
        // The packets may pay for their acknowledgement.
        session.held_until = Time::ZERO;
        let sample = session.link.receive_run(now, run);
        arm(&mut self.timers, peer, session);
        sample
    }

    /// A packet of padding, if the peer is connected and answers.
    pub fn pad(&mut self, cx: &Cx, peer: PeerId, urgent: bool) -> Option<Packet> {
        self.with_link(peer, |link| {
            let packet = link.pad(cx.now, urgent)?;
            link.set_link_bytes(cx.counters.sent_bytes.total());
            Some(packet)
        })?
    }

    /// The next acknowledgement, probe or packet of messages that is due on any link.
    ///
    /// `allowed_at` is given a peer, its link and whether this node has a use for it, and says when the
    /// upload budget next allows that link's packet. Until then a bare acknowledgement goes, if a block has
    /// `paid` for it. Otherwise attackers could hold up the cuts of their own grants.
    pub fn poll_control(
        &mut self,
        cx: &mut Cx,
        intake: impl Fn(PeerId) -> Intake,
        allowed_at: impl Fn(PeerId, &Link, bool) -> Time,
        paid: impl Fn(PeerId) -> usize,
    ) -> Option<(PeerId, Packet)> {
        let now = cx.now;
        while self.deadline() <= now || self.is_next_timer_stale() {
            let Reverse((due, peer)) = self.timers.pop()?;
            let is_needed = self.is_needed(now, peer);
            let Some(session) = self.sessions.get_mut(&peer).filter(|s| s.armed == due) else {
                continue;
            };
            session.armed = Time::NEVER;
            session.held_until = allowed_at(peer, &session.link, is_needed);
            let mut packet = None;
            if session.due() <= now {
                let was_silent = session.link.silent_since().is_some();
                let mut lost = Vec::new();
                packet = session.link.poll(now, intake(peer), &mut lost);
                if packet.as_ref().is_some_and(|packet| packet.stamp.is_some()) {
                    session.link.set_link_bytes(cx.counters.sent_bytes.total());
                }
                report_lost(cx, peer, lost);
                if !was_silent && session.link.silent_since().is_some() {
                    debug!(?peer, "a link fell silent");
                    cx.count(Incident::PeerSilent);
                    self.should_probe_all = true;
                }
            } else if session.link.due() <= now {
                cx.count(Incident::ControlHeld);
                packet = session.link.bare_ack(now, intake(peer), paid(peer));
            }
            arm(&mut self.timers, peer, session);
            if let Some(packet) = packet {
                return Some((peer, packet));
            }
        }
        None
    }

    /// Whether the next timer has been overtaken by an answer, and would wake the node for nothing.
    fn is_next_timer_stale(&self) -> bool {
        self.timers.peek().is_some_and(|&Reverse((due, peer))| {
            self.sessions
                .get(&peer)
                .is_none_or(|session| session.armed != due || session.due() > due)
        })
    }
}

/// True for the messages that only tell their receiver something.
fn needs_no_answer(message: &Message) -> bool {
    use Message::*;
    matches!(
        message,
        Announce(..)
            | Stop(_)
            | Extra(..)
            | More(_)
            | Reserve(..)
            | Holding(..)
            | Load(_)
            | Subscribed { .. }
            | Unsubscribe(_)
            | Window(_)
            | CpuWindow(_)
    )
}
