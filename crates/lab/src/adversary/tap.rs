//! One link, tapped between an honest swarm and its peer.
//!
//! Packets and control messages are numbered, so a liar cannot simply add its own. The tap gives
//! both fresh numbers on the way out, and turns the peer's acknowledgements back into the swarm's
//! numbers. It repeats what the liar added until that is acknowledged too. Neither end sees a gap.

use std::collections::VecDeque;
use std::time::Duration;

use swell_codec::PACKET_CHUNK_BYTES;
use swell_protocol::wire::{Ack, Hop, Message, Packet, Piece, PieceId, Stamp};
use swell_protocol::{Slot, Time};

/// How many of the latest packets, and of the swarm's messages, keep their translation.
const REMEMBERED: usize = 4096;
/// How many added packets may be unacknowledged, and how many more may wait their turn.
const WINDOW: usize = 64;
const BACKLOG: usize = 4096;
/// How many added messages may be unacknowledged. A peer refuses those that are too far ahead.
const MESSAGE_WINDOW: usize = 24;
/// Longer than any round trip.
const REPEAT_AFTER: Duration = Duration::from_millis(500);
/// Junk is of the greatest length, and under an alias that is never announced.
static JUNK: [u8; PACKET_CHUNK_BYTES] = [0; _];
const JUNK_ALIAS: u16 = u16::MAX - 2;
const PACKET_BYTES: f64 = 1500.0;
/// A swarm saves up unused grant for this long.
const GRANT_CREDIT: Duration = Duration::from_millis(50);

/// What a packet carries, without its numbers.
pub(super) type Content = (Vec<Message>, Option<Piece>);

/// A packet of the liar's own that awaits its acknowledgement.
struct Added {
    number: u16,
    sent: Time,
    packet: Packet,
}

#[derive(Default)]
pub(super) struct Tap {
    next_packet: u16,
    next_message: u16,
    /// The swarm's number for each of the latest packets, newest first; `None` for the liar's own.
    packets: VecDeque<Option<u16>>,
    /// The swarm's number and ours for each of its latest messages, newest first.
    messages: VecDeque<(u16, u16)>,
    waiting: VecDeque<Content>,
    unacknowledged: VecDeque<Added>,
    /// A piece to send just once, how many numbers to skip before it, and its false time of sending.
    feint: Option<(Piece, u16, u16)>,
    /// The peer's last grant, and when what was sent under it has been paid for.
    grant_kb_per_s: u32,
    granted_at: Time,
    /// Junk that waits to go, just once.
    junk: usize,
    /// The epoch for which the liar has forced a subscription.
    pub forced_epoch: Option<Slot>,
}

impl Tap {
    /// Renumbers one of the swarm's packets.
    pub fn pass(&mut self, packet: &mut Packet) {
        let Some(stamp) = &mut packet.stamp else { return };
        stamp.number = self.number(Some(stamp.number));
        for (number, _) in &mut packet.messages {
            let mut later = self.messages.iter().take_while(|it| it.0 != number.wrapping_sub(1));
            let known = later.find(|(own, _)| own == number).map(|&(_, ours)| ours);
            *number = known.unwrap_or_else(|| {
                let ours = next(&mut self.next_message);
                self.messages.truncate(REMEMBERED - 1);
                self.messages.push_front((*number, ours));
                ours
            });
        }
    }

    /// Adds control messages. Like pieces, they are dropped if too much is waiting already.
    pub fn say(&mut self, messages: Vec<Message>) {
        if self.waiting.len() < BACKLOG {
            self.waiting.push_back((messages, None));
        }
    }

    pub fn give(&mut self, piece: Piece) {
        if self.waiting.len() < BACKLOG {
            self.waiting.push_back((Vec::new(), Some(piece)));
        }
    }

    /// Adds a piece that seems to have been long on its way, and to follow packets that were lost.
    pub fn feign(&mut self, now: Time, piece: Piece, skip: u16, late: Duration) {
        self.feint = Some((piece, skip, ticks(now).wrapping_sub(ticks(Time::ZERO + late))));
    }

    /// Adds as much junk as the peer's grant allows. Like a swarm, it takes a grant to be 1 kB/s at least.
    pub fn fill_grant(&mut self, now: Time) {
        let piece_s = PACKET_BYTES / (1e3 * f64::from(self.grant_kb_per_s.max(1)));
        self.granted_at = self.granted_at.max(now);
        self.junk = 0;
        while self.granted_at <= now + GRANT_CREDIT && self.junk < WINDOW {
            self.granted_at += Duration::from_secs_f64(piece_s);
            self.junk += 1;
        }
    }

    /// Whether all that was added has been sent at least once.
    pub fn is_drained(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The next of the liar's own packets.
    pub fn poll(&mut self, now: Time) -> Option<Packet> {
        if let Some((piece, skip, ticks)) = self.feint.take() {
            (0..skip).for_each(|_| _ = self.number(None));
            let stamp = Some(Stamp { number: self.number(None), ticks, urgent: false });
            return Some(Packet { stamp, piece: Some(piece), ..Packet::default() });
        }
        if self.junk > 0 {
            self.junk -= 1;
            let stamp = Some(Stamp { number: self.number(None), ticks: ticks(now), urgent: false });
            let (id, bytes) = (PieceId::Chunk(0), (&JUNK[..]).into());
            let piece = Some(Piece { alias: JUNK_ALIAS, id, hop: Hop::Relay, bytes, hashed: None });
            return Some(Packet { stamp, piece, ..Packet::default() });
        }
        let overdue = self.unacknowledged.pop_front_if(|added| now >= added.sent + REPEAT_AFTER);
        let mut packet = match overdue {
            Some(added) => added.packet,
            None if !self.is_drained() && self.unacknowledged.len() < WINDOW => {
                let unheard = self.unacknowledged.iter().map(|added| added.packet.messages.len());
                let room = MESSAGE_WINDOW.saturating_sub(unheard.sum());
                let (messages, piece) = self.waiting.pop_front_if(|next| next.0.len() <= room)?;
                let numbered = |message| (next(&mut self.next_message), message);
                Packet {
                    messages: messages.into_iter().map(numbered).collect(),
                    piece,
                    ..Packet::default()
                }
            }
            None => return None,
        };
        let number = self.number(None);
        packet.stamp = Some(Stamp { number, ticks: ticks(now), urgent: true });
        self.unacknowledged.push_back(Added { number, sent: now, packet: packet.clone() });
        Some(packet)
    }

    /// Takes in the peer's acknowledgement, and gives what it says of the swarm's own packets.
    pub fn acknowledge(&mut self, ack: &Ack) -> Option<Ack> {
        self.grant_kb_per_s = ack.grant_kb_per_s;
        let is_set = |bit: usize| ack.earlier.get(bit / 8).is_some_and(|b| b >> (bit % 8) & 1 == 1);
        let arrived = |back: usize| back == 0 || is_set(back - 1);
        self.unacknowledged.retain(|added| !arrived(ack.newest.wrapping_sub(added.number).into()));

        let newest = usize::from(self.next_packet.wrapping_sub(1).wrapping_sub(ack.newest));
        let backs = (0..=ack.earlier.len() * 8).filter(|&back| arrived(back));
        let mut own = backs.filter_map(|back| *self.packets.get(newest + back)?);
        let mut translated = Ack { newest: own.next()?, earlier: Vec::new(), ..*ack };
        for number in own {
            let bit = usize::from(translated.newest.wrapping_sub(number).wrapping_sub(1));
            if bit / 8 < Ack::MAX_EARLIER_BYTES {
                translated.earlier.resize(translated.earlier.len().max(bit / 8 + 1), 0);
                translated.earlier[bit / 8] |= 1 << (bit % 8);
            }
        }
        // Packets that did not arrive must still be reported on.
        translated.earlier.resize(translated.earlier.len().max(ack.earlier.len()), 0);
        Some(translated)
    }

    fn number(&mut self, own: Option<u16>) -> u16 {
        self.packets.truncate(REMEMBERED - 1);
        self.packets.push_front(own);
        next(&mut self.next_packet)
    }
}

fn ticks(time: Time) -> u16 {
    (time.as_nanos() >> 18) as u16
}

fn next(counter: &mut u16) -> u16 {
    std::mem::replace(counter, counter.wrapping_add(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamped(number: u16, messages: Vec<(u16, Message)>) -> Packet {
        let stamp = Some(Stamp { number, ticks: 0, urgent: false });
        Packet { stamp, messages, ..Packet::default() }
    }

    #[test]
    fn added_traffic_leaves_no_gap_at_either_end() {
        let mut tap = Tap::default();
        let mut first = stamped(0, vec![(0, Message::Unsubscribe(7))]);
        tap.pass(&mut first);
        tap.say(vec![Message::Keep(true)]);
        let added = tap.poll(Time::ZERO).unwrap();
        let mut second = stamped(1, vec![(0, Message::Unsubscribe(7)), (1, Message::Keep(false))]);
        tap.pass(&mut second);

        assert_eq!(added.messages, [(1, Message::Keep(true))]);
        assert_eq!(
            second,
            stamped(2, vec![(0, Message::Unsubscribe(7)), (2, Message::Keep(false))])
        );
        let all_three = Ack { newest: 2, earlier: vec![0b11], ..Ack::default() };
        let both = Ack { newest: 1, earlier: vec![0b1], ..Ack::default() };
        assert_eq!(tap.acknowledge(&all_three), Some(both));
        assert_eq!(tap.poll(Time::ZERO + REPEAT_AFTER), None);
    }

    #[test]
    fn an_added_message_is_repeated_under_its_own_number() {
        let mut tap = Tap::default();
        tap.say(vec![Message::Unsubscribe(7)]);
        let lost = tap.poll(Time::ZERO).unwrap();
        let again = tap.poll(Time::ZERO + REPEAT_AFTER).unwrap();
        assert_eq!(again.messages, lost.messages);
        assert_eq!(again.stamp.unwrap().number, 1);
    }
}
