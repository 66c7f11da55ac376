//! A stand-in's end of its link: stamps, acknowledgements, and messages that arrive once and in order.
//!
//! It keeps to the node's grant, and sends lost messages again. Loopback keeps the order, so a packet that has been overtaken is lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use swell_protocol::wire::{Ack, Message, Packet, Piece, Stamp, TICK};

/// The protocol's window of messages, which grows with the rate of blocks.
const WINDOW: usize = 32;
/// The messages of a packet take no more, unless there is only one.
const MESSAGE_BYTES: usize = 1300;
/// As a node does, it acknowledges so many packets at once, and fewer after the delay.
const ACK_EVERY: usize = 48;
const ACK_DELAY: Duration = Duration::from_millis(100);
/// A stand-in's downlink is never the limit.
const GRANT_KB_PER_S: u32 = 1_000_000;
/// The node acknowledges pieces within this long. After that and the link's patience, it is probed.
const NODES_ACK_DELAY: Duration = Duration::from_millis(250);
/// How much of the node's grant may be saved up for a burst.
const BURST: Duration = Duration::from_millis(10);

struct Outgoing {
    message: Message,
    /// The packet that last carried it, and when.
    sent: Option<(u16, Instant)>,
    is_delivered: bool,
}

pub struct Link {
    began: Instant,
    /// How long an unacknowledged message waits before it goes again.
    patience: Duration,
    window: usize,
    next_packet: u16,
    outgoing: VecDeque<Outgoing>,
    /// The number of the first of those.
    oldest: u16,
    /// In bytes a second, once the node has sent one.
    grant: Option<f64>,
    /// When the pieces that have left will have been paid for at that rate.
    paid_at: Instant,
    /// The pieces whose fate is not known, with their packets' numbers.
    flight: VecDeque<(u16, Piece)>,
    /// When it last sent a stamped packet.
    sent_at: Instant,
    pub lost: Vec<Piece>,
    expected: u16,
    early: BTreeMap<u16, Message>,
    /// The unwrapped numbers of the last packets that came, and when the newest did.
    arrived: (BTreeSet<u64>, Instant),
    unacknowledged: usize,
    ack_at: Option<Instant>,
    /// The packets that are ready to leave.
    pub packets: Vec<Packet>,
}

impl Link {
    pub fn new(now: Instant, round_trip: Duration, scale: usize) -> Self {
        Self {
            began: now,
            patience: 2 * round_trip + Duration::from_millis(100),
            window: WINDOW * scale,
            next_packet: 0,
            outgoing: VecDeque::new(),
            oldest: 0,
            grant: None,
            paid_at: now,
            flight: VecDeque::new(),
            sent_at: now,
            lost: Vec::new(),
            expected: 0,
            early: BTreeMap::new(),
            arrived: (BTreeSet::new(), now),
            unacknowledged: 0,
            ack_at: None,
            packets: Vec::new(),
        }
    }

    pub fn say(&mut self, message: Message) {
        self.outgoing.push_back(Outgoing { message, sent: None, is_delivered: false });
    }

    /// Takes in a packet, and gives the messages whose turn has come.
    pub fn receive(&mut self, now: Instant, packet: Packet) -> Vec<Message> {
        packet.ack.inspect(|ack| self.on_ack(ack));
        let Some(stamp) = packet.stamp else { return Vec::new() };
        let numbers = &mut self.arrived.0;
        let newest = numbers.last().copied().unwrap_or(1 << 16);
        let ahead = stamp.number.wrapping_sub(newest as u16) as i16;
        numbers.insert(newest.saturating_add_signed(ahead.into()));
        if numbers.len() > 8 * Ack::MAX_EARLIER_BYTES {
            numbers.pop_first();
        }
        self.arrived.1 = now;
        self.unacknowledged += 1;
        self.ack_at.get_or_insert(now + ACK_DELAY);
        if stamp.urgent {
            self.ack_at = Some(now);
        }
        if self.unacknowledged >= ACK_EVERY {
            self.acknowledge(now);
        }
        let is_new = |number: u16| usize::from(number.wrapping_sub(self.expected)) < self.window;
        self.early.extend(packet.messages.into_iter().filter(|it| is_new(it.0)));
        let next = || {
            let message = self.early.remove(&self.expected)?;
            self.expected = self.expected.wrapping_add(1);
            Some(message)
        };
        std::iter::from_fn(next).collect()
    }

    fn on_ack(&mut self, ack: &Ack) {
        self.grant = Some(f64::from(ack.grant_kb_per_s.max(1)) * 1e3);
        let has_arrived = |number: u16| match usize::from(ack.newest.wrapping_sub(number)) {
            0 => true,
            back => {
                ack.earlier.get((back - 1) / 8).is_some_and(|it| it >> ((back - 1) % 8) & 1 == 1)
            }
        };
        let is_settled = |it: &mut (u16, Piece)| ack.newest.wrapping_sub(it.0) as i16 >= 0;
        while let Some((number, piece)) = self.flight.pop_front_if(is_settled) {
            self.lost.extend((!has_arrived(number)).then_some(piece));
        }
        for it in self.outgoing.iter_mut().take(self.window) {
            it.is_delivered |= it.sent.is_some_and(|(number, _)| has_arrived(number));
        }
        while self.outgoing.pop_front_if(|it| it.is_delivered).is_some() {
            self.oldest = self.oldest.wrapping_add(1);
        }
    }

    /// Makes the packets of the messages and the acknowledgement that are due.
    pub fn poll(&mut self, now: Instant) {
        while let Some(messages) = Some(self.due_messages(now)).filter(|it| !it.is_empty()) {
            self.push(now, Packet { messages, ..Packet::default() });
        }
        if !self.flight.is_empty() && now >= self.sent_at + NODES_ACK_DELAY + self.patience {
            self.push(now, Packet::default());
        }
        if self.ack_at.is_some_and(|at| at <= now) {
            self.acknowledge(now);
        }
    }

    fn due_messages(&mut self, now: Instant) -> Vec<(u16, Message)> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for (it, offset) in self.outgoing.iter_mut().take(self.window).zip(0..) {
            if it.is_delivered || it.sent.is_some_and(|(_, at)| now < at + self.patience) {
                continue;
            }
            bytes += it.message.encoded_len();
            if messages.len() == Packet::MAX_MESSAGES
                || (bytes > MESSAGE_BYTES && !messages.is_empty())
            {
                break;
            }
            it.sent = Some((self.next_packet, now));
            messages.push((self.oldest.wrapping_add(offset), it.message.clone()));
        }
        messages
    }

    fn acknowledge(&mut self, now: Instant) {
        let (numbers, newest_at) = &self.arrived;
        let Some(&newest) = numbers.last() else { return };
        let mut earlier = vec![0u8; Ack::MAX_EARLIER_BYTES];
        for back in numbers.iter().rev().skip(1).map(|number| (newest - number - 1) as usize) {
            earlier.get_mut(back / 8).into_iter().for_each(|byte| *byte |= 1 << (back % 8));
        }
        let held_ticks = (now - *newest_at).div_duration_f64(TICK) as u16;
        let (newest, grant_kb_per_s) = (newest as u16, GRANT_KB_PER_S);
        let ack = Ack { newest, held_ticks, queue_ms: 0, grant_kb_per_s, earlier };
        self.packets.push(Packet { ack: Some(Box::new(ack)), ..Packet::default() });
        (self.unacknowledged, self.ack_at) = (0, None);
    }

    /// True if the grant has room for more pieces.
    pub fn may_carry(&self, now: Instant) -> bool {
        self.grant.is_some() && self.paid_at <= now + BURST
    }

    pub fn carry(&mut self, now: Instant, piece: Piece) {
        self.flight.push_back((self.next_packet, piece.clone()));
        let packet = Packet { piece: Some(piece), ..Packet::default() };
        let seconds = packet.wire_bytes() as f64 / self.grant.unwrap_or(f64::INFINITY);
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(seconds);
        self.push(now, packet);
    }

    pub fn push(&mut self, now: Instant, mut packet: Packet) {
        let ticks = ((now - self.began).as_nanos() / TICK.as_nanos()) as u16;
        let urgent = packet.piece.is_none() && packet.padding == 0;
        self.sent_at = now;
        packet.stamp = Some(Stamp { number: self.next_packet, ticks, urgent });
        self.next_packet = self.next_packet.wrapping_add(1);
        self.packets.push(packet);
    }
}
