//! Packets that are too long for a path: finding that out, splitting them and joining them again.
//!
//! A path is taken to carry 1,500 bytes from the first packet on. After a datagram longer than any
//! that is known to have arrived, the sender asks whether it did. Three noes in a row make the path
//! narrow, and packets are then split to fit the 1,280 bytes that every path carries. Now and then
//! one is still sent whole, so a wrong verdict does not last. Unlike QUIC's own discovery this needs
//! no prompt acknowledgements.
//!
//! Finding that out with a block's chunks makes the block late, so a new path may first be tried with
//! padding. What is narrow is nearly always one end's own link. So a node tries its paths only until
//! a few in a row have proved wide, or when the other end's trial has failed.
//!
//! A datagram whose first byte has its top bit clear is a whole packet. The others are:
//!
//! | bytes | meaning |
//! |---|---|
//! | `80 id:u32 index count bytes..` | fragment `index` of the `count` that make packet `id` |
//! | `81 length:u16` | has a datagram this long arrived just now? |
//! | `82 length:u16`, `83 length:u16` | no, yes |
//! | `84 zeros..` | padding |

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use swell_codec::PACKET_CHUNK_BYTES;
use swell_protocol::Time;
use swell_protocol::wire::{MAX_PACKET_BYTES, Malformed};

const FRAGMENT: u8 = 0x80;
const ASK: u8 = 0x81;
const NO: u8 = 0x82;
const YES: u8 = 0x83;
const PADDING: u8 = 0x84;
const FRAGMENT_HEADER_BYTES: usize = 7;

/// What fits in QUIC's smallest UDP payload, of 1,200 bytes.
pub const NARROW_BYTES: usize = 1168;

const MAX_FRAGMENTS: usize = MAX_PACKET_BYTES.div_ceil(NARROW_BYTES - FRAGMENT_HEADER_BYTES);

/// A packet's fragments are sent together, so only reordering leaves several packets unfinished.
const MAX_UNFINISHED: usize = 4;

/// At 5% loss, three noes are wrong about once in 8,000 paths.
const NOES_TO_NARROW: u8 = 3;

/// A question with no answer is asked again after this.
const ASK_AGAIN: Duration = Duration::from_millis(500);

/// A narrow path loses one packet this often, to find out whether it still is narrow.
const RETRY_WIDE: Duration = Duration::from_secs(2);

/// Routes change, so a yes is good for this long. Any datagram that might not fit is then asked about.
const YES_LASTS: Duration = Duration::from_secs(4);

/// A question follows its datagram at once, but may be overtaken. Arrivals count for one or two of these.
const JUST_NOW: Duration = Duration::from_secs(1);

/// The shortest packet that holds a full chunk.
const TRIAL_BYTES: usize = PACKET_CHUNK_BYTES + 9;

/// Enough for a verdict, though some questions are lost too.
const MAX_TRIALS: u8 = 2 * NOES_TO_NARROW;

/// After so many wide paths in a row, a node takes its own link to be wide.
const WIDE_TO_TRUST: u8 = 4;

/// What all paths together say about this node's own link.
#[derive(Default)]
pub struct LinkTrust {
    /// How many long datagrams in a row peers have said arrived.
    wide_in_a_row: u8,
}

impl LinkTrust {
    pub fn answered(&mut self, arrived: bool) {
        self.wide_in_a_row = if arrived { self.wide_in_a_row.saturating_add(1) } else { 0 };
    }

    pub fn is_in_doubt(&self) -> bool {
        self.wide_in_a_row < WIDE_TO_TRUST
    }
}

/// What a datagram turned out to be.
#[derive(Debug, PartialEq, Eq)]
pub enum Received {
    /// A whole packet, or the last missing part of one.
    Packet(Bytes),
    /// A question, to which this is the answer.
    Reply(Bytes),
    /// A fragment, for which an unfinished packet had to be given up.
    Displaced,
    /// The answer to our last question.
    Answer { arrived: bool },
    /// Something that needs nothing more.
    Noted,
}

/// Both directions of one connection's path.
pub struct Path {
    wide_bytes: usize,
    proven_bytes: usize,
    proven_until: Time,
    noes: u8,
    /// The length that was last refused.
    refused_bytes: usize,
    ask_after: Time,
    /// The length that we last asked about, until it is answered. No other answer counts.
    asked_bytes: Option<usize>,
    trials_left: u8,
    /// Whether a long datagram has been lost, in either direction.
    doubted: bool,
    /// Wide enough never to come round: two packets spliced would get an honest peer banned.
    next_id: u32,
    /// The longest datagram of late, and when it came.
    longest_heard: (usize, Time),
    unfinished: VecDeque<(u32, Vec<Option<Bytes>>)>,
}

impl Path {
    /// A path on which QUIC allows datagrams of `wide_bytes`, which is [`NARROW_BYTES`] or more.
    pub fn new(wide_bytes: usize) -> Self {
        Self {
            wide_bytes,
            proven_bytes: NARROW_BYTES,
            proven_until: Time::NEVER,
            noes: 0,
            refused_bytes: 0,
            ask_after: Time::ZERO,
            asked_bytes: None,
            trials_left: MAX_TRIALS,
            doubted: false,
            next_id: 0,
            longest_heard: (0, Time::ZERO),
            unfinished: VecDeque::new(),
        }
    }

    pub fn is_narrow(&self) -> bool {
        self.noes >= NOES_TO_NARROW
    }

    /// The longest datagram to use now, for a packet of this length.
    pub fn limit(&self, now: Time, packet_bytes: usize) -> usize {
        let trial = now >= self.ask_after && packet_bytes >= self.refused_bytes;
        if self.is_narrow() && !trial { NARROW_BYTES } else { self.wide_bytes }
    }

    /// The fragments of a packet that is longer than `limit`.
    pub fn split(&mut self, packet: &[u8], limit: usize) -> Vec<Bytes> {
        self.next_id = self.next_id.wrapping_add(1);
        let parts = packet.chunks(limit - FRAGMENT_HEADER_BYTES);
        let count = parts.len() as u8;
        let id = self.next_id.to_be_bytes();
        let fragment = |(index, part)| [&[FRAGMENT][..], &id, &[index, count], part].concat();
        (0..count).zip(parts).map(fragment).map(Bytes::from).collect()
    }

    /// The question to send, in a UDP datagram of its own, after a datagram of this length.
    pub fn question(&mut self, now: Time, sent_bytes: usize) -> Option<Bytes> {
        if now < self.ask_after || sent_bytes <= NARROW_BYTES {
            return None;
        }
        (sent_bytes > self.proven_bytes || now >= self.proven_until).then(|| {
            self.ask_after = now + if self.is_narrow() { RETRY_WIDE } else { ASK_AGAIN };
            self.ask(sent_bytes)
        })
    }

    /// Padding and its question, if the path is untried and it, or this node's link, is in doubt.
    pub fn trial(&mut self, now: Time, link_in_doubt: bool) -> Option<[Bytes; 2]> {
        let wanted = self.trials_left > 0 && (link_in_doubt || self.doubted) && !self.is_narrow();
        (wanted && now >= self.ask_after).then(|| {
            self.trials_left -= 1;
            self.ask_after = now + ASK_AGAIN;
            let mut padding = vec![0; TRIAL_BYTES.min(self.wide_bytes)];
            padding[0] = PADDING;
            let question = self.ask(padding.len());
            [padding.into(), question]
        })
    }

    pub fn receive(&mut self, now: Time, datagram: Bytes) -> Result<Received, Malformed> {
        let (longest, heard) = self.longest_heard;
        if datagram.len() >= if now - heard < JUST_NOW { longest } else { NARROW_BYTES } {
            self.longest_heard = (datagram.len(), now);
        }
        match *datagram {
            [first, ..] if first < FRAGMENT => Ok(Received::Packet(datagram)),
            [FRAGMENT, a, b, c, d, index, count, ..] => {
                let id = u32::from_be_bytes([a, b, c, d]);
                // A slice would keep the socket's whole buffer alive for as long as the peer likes.
                let part = Bytes::copy_from_slice(&datagram[FRAGMENT_HEADER_BYTES..]);
                self.join(id, index.into(), count.into(), part)
            }
            [kind @ ASK..=YES, high, low] => {
                let bytes = usize::from(u16::from_be_bytes([high, low]));
                if kind == ASK {
                    let arrived = longest >= bytes && now - heard < 2 * JUST_NOW;
                    self.doubted |= !arrived;
                    return Ok(Received::Reply(frame(if arrived { YES } else { NO }, bytes)));
                }
                if self.asked_bytes.take_if(|asked| *asked == bytes).is_none() {
                    return Ok(Received::Noted);
                }
                self.answered(now, bytes, kind == YES);
                Ok(Received::Answer { arrived: kind == YES })
            }
            [PADDING, ..] => Ok(Received::Noted),
            _ => Err(Malformed),
        }
    }

    fn ask(&mut self, bytes: usize) -> Bytes {
        self.asked_bytes = Some(bytes);
        frame(ASK, bytes)
    }

    fn answered(&mut self, now: Time, bytes: usize, arrived: bool) {
        self.doubted |= !arrived;
        if arrived {
            self.trials_left = 0;
            self.proven_bytes = bytes;
            self.proven_until = now + YES_LASTS;
            if bytes >= self.refused_bytes {
                self.noes = 0;
            }
        } else {
            self.noes = self.noes.saturating_add(1);
            self.refused_bytes = bytes;
            self.proven_bytes = self.proven_bytes.min(bytes.saturating_sub(1));
        }
        self.ask_after = if self.is_narrow() { now + RETRY_WIDE } else { now };
    }

    fn join(
        &mut self,
        id: u32,
        index: usize,
        count: usize,
        part: Bytes,
    ) -> Result<Received, Malformed> {
        if index >= count || count > MAX_FRAGMENTS {
            return Err(Malformed);
        }
        let found = self.unfinished.iter().position(|(i, parts)| *i == id && parts.len() == count);
        let mut parts = match found.and_then(|at| self.unfinished.remove(at)) {
            Some((_, parts)) => parts,
            None => vec![None; count],
        };
        parts[index] = Some(part);
        if parts.iter().all(Option::is_some) {
            let length = parts.iter().flatten().map(Bytes::len).sum();
            let mut packet = BytesMut::with_capacity(length);
            parts.into_iter().flatten().for_each(|part| packet.put(part));
            return Ok(Received::Packet(packet.freeze()));
        }
        let displaced = self.unfinished.len() == MAX_UNFINISHED;
        if displaced {
            self.unfinished.pop_front();
        }
        self.unfinished.push_back((id, parts));
        Ok(if displaced { Received::Displaced } else { Received::Noted })
    }
}

fn frame(kind: u8, bytes: usize) -> Bytes {
    let [high, low] = (bytes as u16).to_be_bytes();
    Bytes::copy_from_slice(&[kind, high, low])
}
