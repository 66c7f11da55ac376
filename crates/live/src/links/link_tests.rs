//! Two links talking over a path that loses, delays and reorders, in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Link;
use crate::Time;
use crate::capacity::Intake;
use crate::signal::Shipment;
use crate::wire::{Hop, Message, Packet, Piece, PieceId};

const MS: Duration = Duration::from_millis(1);
const INTAKE: Intake = Intake { grant: 1e8, own_queue: Duration::ZERO };

/// End 0 sends pieces and messages; end 1 receives them.
struct Pair {
    now: Time,
    ends: [Link; 2],
    /// By time of arrival and order of sending.
    path: BTreeMap<(Time, u64), (usize, Packet)>,
    loss: f64,
    jitter_ms: u32,
    rng: ChaCha8Rng,
    unsent: VecDeque<u16>,
    sent: u64,
    pieces: Vec<u16>,
    messages: Vec<Message>,
}

impl Pair {
    fn new(loss: f64, jitter_ms: u32) -> Self {
        Self {
            now: Time::ZERO,
            ends: [0, 1].map(|_| Link::new(Time::ZERO, 1440)),
            path: BTreeMap::new(),
            loss,
            jitter_ms,
            rng: ChaCha8Rng::seed_from_u64(1),
            unsent: VecDeque::new(),
            sent: 0,
            pieces: Vec::new(),
            messages: Vec::new(),
        }
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += MS;
            let (now, mut lost) = (self.now, Vec::new());
            while let Some(due) = self.path.first_entry().filter(|due| due.key().0 <= now) {
                let (to, packet) = due.remove();
                self.deliver(to, packet, &mut lost);
            }
            for from in 0..2 {
                while let Some(packet) = self.ends[from].poll(now, INTAKE, &mut lost) {
                    self.transmit(from, packet);
                }
            }
            self.unsent.extend(lost.iter().map(|shipment| shipment.alias));
            for _ in 0..2 {
                let ready = self.ends[0].ready_at().is_some_and(|at| at <= now);
                if let Some(alias) = self.unsent.pop_front_if(|_| ready) {
                    let (id, hop) = (PieceId::Chunk(0), Hop::Relay);
                    let piece = Piece { alias, id, hop, bytes: Bytes::new(), hashed: None };
                    let packet = self.ends[0].carry(now, piece, || INTAKE);
                    self.transmit(0, packet);
                }
            }
        }
    }

    fn transmit(&mut self, from: usize, packet: Packet) {
        self.sent += 1;
        if !self.rng.random_bool(self.loss) {
            let delay = MS * (20 + self.rng.random_range(0..=self.jitter_ms));
            self.path.insert((self.now + delay, self.sent), (1 - from, packet));
        }
    }

    fn deliver(&mut self, to: usize, packet: Packet, lost: &mut Vec<Shipment>) {
        let link = &mut self.ends[to];
        if let Some(ack) = &packet.ack {
            link.acknowledged(self.now, ack, lost);
        }
        let taken = packet.stamp.and_then(|s| link.receive(self.now, s, 1500, packet.messages));
        if let Some((_, messages)) = taken {
            self.messages.extend(messages);
            self.pieces.extend(packet.piece.map(|piece| piece.alias));
        }
    }

    fn distinct_pieces(&self) -> usize {
        self.pieces.iter().collect::<BTreeSet<_>>().len()
    }
}

#[test]
fn messages_come_once_and_in_order_whatever_the_path_does() {
    let mut pair = Pair::new(0.3, 40);
    let messages: Vec<_> = (0..400).map(Message::Unsubscribe).collect();
    assert!(messages.iter().all(|message| pair.ends[0].send(message.clone())));
    pair.run(Duration::from_secs(60));
    assert_eq!(pair.messages, messages);
}

#[test]
fn every_lost_piece_is_reported_and_hardly_any_other_even_as_numbers_wrap() {
    let mut pair = Pair::new(0.05, 0);
    pair.unsent.extend(0..=u16::MAX);
    pair.run(Duration::from_secs(40));
    assert_eq!(pair.distinct_pieces(), 1 << 16);
    assert!(pair.pieces.len() < (1 << 16) + 100, "{} arrived", pair.pieces.len());
}

#[test]
fn reordering_soon_stops_being_taken_for_loss() {
    let mut pair = Pair::new(0.0, 10);
    pair.unsent.extend(0..20_000);
    pair.run(Duration::from_secs(15));
    assert_eq!(pair.distinct_pieces(), 20_000);
    assert!(pair.pieces.len() < 20_500, "{} arrived", pair.pieces.len());
}

#[test]
fn a_dead_path_falls_silent_gives_back_its_pieces_and_resumes() {
    let mut pair = Pair::new(1.0, 0);
    pair.unsent.extend(0..50);
    pair.ends[0].send(Message::Keep(true));
    pair.run(Duration::from_secs(5));
    assert!(pair.ends[0].silent_since().is_some());
    assert_eq!(pair.unsent.len(), 50);

    pair.loss = 0.0;
    pair.run(Duration::from_secs(2));
    assert_eq!(pair.ends[0].silent_since(), None);
    assert_eq!((pair.pieces.len(), &pair.messages[..]), (50, &[Message::Keep(true)][..]));
}

#[test]
fn an_idle_link_sends_nothing() {
    let mut pair = Pair::new(0.0, 0);
    pair.ends[0].send(Message::Keep(true));
    pair.run(Duration::from_secs(10));
    assert_eq!(pair.sent, 2, "the message and its acknowledgement");
}
