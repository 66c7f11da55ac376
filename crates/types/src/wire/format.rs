//! The order of a packet's fields.

use std::sync::Arc;

use bytes::{BufMut, Bytes};

use super::primitives::{Count, Field, Into, Sink, get, take};
use super::relay::Relay;
use super::run::ChunkHeader;
use super::{Ack, Hop, Load, MAX_PACKET_BYTES, Malformed, Message, Packet, Piece, PieceId, Stamp};
use super::{Certify, Control, Deputy};

// The first byte says what follows. Bits 4 and 5 give a piece's hop, or are zero if there is none.
const STAMPED: u8 = 1;
const URGENT: u8 = 1 << 1;
const ACK: u8 = 1 << 2;
/// Messages or sections follow, after one byte that has the count of each.
const MESSAGES: u8 = 1 << 3;
const SECTIONS_SHIFT: u8 = 5;
const HOP_SHIFT: u8 = 4;
const PROOF: u8 = 1 << 6;
/// In a packet without a piece, the same bit says that the rest is padding.
const PADDED: u8 = PROOF;
const RESERVED: u8 = 1 << 7;

static ZEROS: [u8; MAX_PACKET_BYTES] = [0; MAX_PACKET_BYTES];

impl Packet {
    /// No packet carries more messages, which bounds the work that one can cause.
    pub const MAX_MESSAGES: usize = 16;

    /// The most sections that the packet's count has room for.
    pub const MAX_SECTIONS: usize = (u8::MAX >> SECTIONS_SHIFT) as usize;

    /// Appends the packet's bytes to `buffer`.
    pub fn encode(&self, buffer: &mut impl BufMut) {
        self.write(&mut Into(buffer));
    }

    /// How many bytes [`encode`](Self::encode) appends.
    pub fn encoded_len(&self) -> usize {
        let mut count = Count(0);
        self.write(&mut count);
        count.0
    }

    fn write(&self, sink: &mut impl Sink) {
        let flag = |present: bool, bit: u8| if present { bit } else { 0 };
        let piece = self.piece.as_ref();
        let counts = self.messages.len() as u8 | (self.sections.len() as u8) << SECTIONS_SHIFT;
        let flags = flag(self.stamp.is_some(), STAMPED)
            | flag(self.stamp.is_some_and(|stamp| stamp.urgent), URGENT)
            | flag(self.ack.is_some(), ACK)
            | flag(counts > 0, MESSAGES)
            | piece.map_or(0, |piece| (piece.hop as u8 + 1) << HOP_SHIFT)
            | flag(piece.is_some_and(|piece| matches!(piece.id, PieceId::Proof(_))), PROOF)
            | flag(piece.is_none() && self.padding > 0, PADDED);
        sink.put(&flags);
        if let Some(stamp) = &self.stamp {
            sink.put(&stamp.number).put(&stamp.ticks);
        }
        if let Some(ack) = &self.ack {
            sink.put(ack);
        }
        if counts > 0 {
            sink.put(&counts);
            for (number, message) in &self.messages {
                sink.put(number).put_sized(message);
            }
            self.sections.iter().for_each(|section| section.write(sink));
        }
        if let Some(Piece { alias, id: PieceId::Proof(at) | PieceId::Chunk(at), bytes, .. }) = piece
        {
            sink.put(alias).put(at).raw(bytes);
        } else {
            sink.raw(&ZEROS[..usize::from(self.padding).min(ZEROS.len())]);
        }
    }

    /// True if a datagram says that it has messages or sections. Without any, a packet takes no more memory than its bytes.
    pub fn has_messages(datagram: &[u8]) -> bool {
        datagram.first().is_some_and(|flags| flags & MESSAGES != 0)
    }

    /// True if a datagram says that it has a proof, and no messages.
    pub fn has_only_proof(datagram: &[u8]) -> bool {
        datagram.first().is_some_and(|flags| flags & (PROOF | MESSAGES) == PROOF)
    }

    /// Parses a datagram that has only a chunk, and asks for no prompt acknowledgement. The piece's bytes are given apart.
    pub(super) fn decode_bare_chunk(datagram: &[u8]) -> Option<(ChunkHeader, &[u8])> {
        let ([flags, fields @ ..], bytes) = datagram.split_first_chunk::<9>()?;
        let is_bare = flags & !(3 << HOP_SHIFT) == STAMPED && datagram.len() <= MAX_PACKET_BYTES;
        let hop = hop_of(*flags).filter(|_| is_bare)?;
        let [number, ticks, alias, index] =
            std::array::from_fn(|nth| u16::from_be_bytes(fields.as_chunks().0[nth]));
        let stamp = Stamp { number, ticks, urgent: false };
        Some((ChunkHeader { stamp, alias, index, hop }, bytes))
    }

    /// Parses a whole datagram. A piece's bytes are a slice of it, not a copy.
    pub fn decode(mut datagram: Bytes) -> Result<Self, Malformed> {
        let input = &mut datagram;
        let too_long = input.len() > MAX_PACKET_BYTES;
        let flags: u8 = get(input)?;
        let has = |bit: u8| flags & bit != 0;
        let hop = hop_of(flags);
        let needs_stamp = has(URGENT) || has(PADDED) || hop.is_some();
        if too_long || has(RESERVED) || (needs_stamp && !has(STAMPED)) {
            return Err(Malformed);
        }

        let mut packet = Self::default();
        if has(STAMPED) {
            packet.stamp =
                Some(Stamp { number: get(input)?, ticks: get(input)?, urgent: has(URGENT) });
        }
        if has(ACK) {
            packet.ack = Some(get(input)?);
        }
        if has(MESSAGES) {
            let counts: u8 = get(input)?;
            let messages = usize::from(counts % (1 << SECTIONS_SHIFT));
            if counts == 0 || messages > Self::MAX_MESSAGES {
                return Err(Malformed);
            }
            for _ in 0..messages {
                let (number, mut body): (u16, Bytes) = get(input)?;
                // What is left of the body are fields that a later release has added.
                packet.messages.push((number, get(&mut body)?));
            }
            let sections = (0..counts >> SECTIONS_SHIFT).map(|_| get(input));
            packet.sections = sections.collect::<Result<_, _>>()?;
        }
        let may_lack_stamp =
            matches!(packet.messages[..], [] | [(0, Message::Holding(..) | Message::Unknown(_))]);
        if !has(STAMPED) && !may_lack_stamp {
            return Err(Malformed);
        }
        if let Some(hop) = hop {
            let (alias, at) = (get(input)?, get(input)?);
            let id = if has(PROOF) { PieceId::Proof(at) } else { PieceId::Chunk(at) };
            packet.piece = Some(Piece { alias, id, hop, bytes: datagram, hashed: None });
        } else if has(PADDED) == input.is_empty() || input[..] != ZEROS[..input.len()] {
            return Err(Malformed);
        } else {
            packet.padding = input.len() as u16;
        }
        Ok(packet)
    }
}

fn hop_of(flags: u8) -> Option<Hop> {
    [None, Some(Hop::Seed), Some(Hop::Copy), Some(Hop::Relay)][usize::from(flags >> HOP_SHIFT & 3)]
}

impl Ack {
    /// The most bytes that [`earlier`](Self::earlier) may have.
    pub const MAX_EARLIER_BYTES: usize = 32;
}

impl Field for Ack {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.newest).put(&self.held_ticks).put(&self.queue_ms).put(&self.grant_kb_per_s);
        sink.put(&(self.earlier.len() as u8)).raw(&self.earlier);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (newest, held_ticks, queue_ms) = (get(input)?, get(input)?, get(input)?);
        let grant_kb_per_s = get(input)?;
        let len = usize::from(get::<u8>(input)?);
        if len > Self::MAX_EARLIER_BYTES {
            return Err(Malformed);
        }
        Ok(Self { newest, held_ticks, queue_ms, grant_kb_per_s, earlier: take(input, len)?.into() })
    }
}

impl Message {
    /// The bytes that it adds to a packet, with its number and its length.
    pub fn encoded_len(&self) -> usize {
        Count(2).put_sized(self).0
    }
}

/// A tag and then fields. A message has its input to itself, since one of an unknown kind takes all of that.
impl Field for Message {
    fn write(&self, sink: &mut impl Sink) {
        match self {
            Self::Keep(keep) => sink.put(&0u8).put(keep),
            Self::Load(Load {
                epoch,
                subscribers,
                uplink_kb_per_s,
                lane_kb_per_s,
                downlink_kb_per_s,
                backlog_ms,
            }) => sink
                .put(&1u8)
                .put(epoch)
                .put(subscribers)
                .put(uplink_kb_per_s)
                .put(lane_kb_per_s)
                .put(downlink_kb_per_s)
                .put(backlog_ms),
            Self::Subscribe { epoch, limit } => sink.put(&2u8).put(epoch).put(limit),
            Self::Subscribed { epoch, accepted } => sink.put(&3u8).put(epoch).put(accepted),
            Self::Unsubscribe(epoch) => sink.put(&4u8).put(epoch),
            Self::Announce(alias, header) => sink.put(&5u8).put(alias).put(header),
            Self::Stop(block) => sink.put(&6u8).put(block),
            Self::Want { block, proofs, chunks } => {
                sink.put(&7u8).put(block).put(proofs).put(chunks)
            }
            Self::NeedProof(block, group) => sink.put(&8u8).put(block).put(group),
            Self::Query(block) => sink.put(&9u8).put(block),
            Self::Holding(block, chunks) => sink.put(&10u8).put(block).put(chunks),
            Self::Whom(reach) => sink.put(&11u8).put(reach),
            Self::Reached(reach) => sink.put(&12u8).put(reach),
            Self::Receipts(block, receipts) => sink.put(&13u8).put(block).put(receipts),
            Self::WantReceipts { block, lane } => sink.put(&14u8).put(block).put(lane),
            Self::Headers(headers) => sink.put(&15u8).put(headers),
            Self::WatchRoot(root) => sink.put(&16u8).put(root),
            Self::Watch(header) => sink.put(&17u8).put(header),
            Self::Refuse(block) => sink.put(&18u8).put(block),
            Self::WantTrain { kb_per_s, wait_ms, span_ms } => {
                sink.put(&19u8).put(kb_per_s).put(wait_ms).put(span_ms)
            }
            Self::LimitTrains(kb_per_s) => sink.put(&20u8).put(kb_per_s),
            Self::Window(packets) => sink.put(&31u8).put(packets),
            Self::CpuWindow(packets) => sink.put(&45u8).put(packets),
            Self::AnnounceBlob(alias, header) => sink.put(&21u8).put(alias).put(&**header),
            Self::More(block) => sink.put(&22u8).put(block),
            Self::Follow(block, portion) => sink.put(&23u8).put(block).put(portion),
            Self::Relay(message) => sink.put(&44u8).put(message),
            Self::Reserve(block, is_reserved) => sink.put(&24u8).put(block).put(is_reserved),
            Self::Extra(block, chunks) => sink.put(&27u8).put(block).put(&chunks.cast_unsigned()),
            Self::AnnounceRoot(alias, root) => sink.put(&25u8).put(alias).put(root),
            Self::WantSlices(slot, key, offset) => sink.put(&28u8).put(slot).put(key).put(offset),
            Self::Relaying(root) => sink.put(&26u8).put(root),
            Self::Certify(message) => sink.put(&40u8).put(message),
            Self::Deputy(message) => sink.put(&41u8).put(message),
            Self::Control(control) => sink.put(&32u8).put(control),
            Self::Hello(hello) => sink.put(&33u8).put(hello),
            Self::Unknown(body) => return sink.raw(body),
            #[cfg(feature = "rehearsal")]
            Self::Rehearsal(is_agreed) => sink.put(&0xEEu8).put(is_agreed),
        };
        #[cfg(feature = "rehearsal")]
        if let Self::Load(_) = self {
            sink.put(&u64::MAX);
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let tag = get::<u8>(input)?;
        Ok(match tag {
            0 => Self::Keep(get(input)?),
            1 => Self::Load(Load {
                epoch: get(input)?,
                subscribers: get(input)?,
                uplink_kb_per_s: get(input)?,
                lane_kb_per_s: get(input)?,
                downlink_kb_per_s: get(input)?,
                backlog_ms: get(input)?,
            }),
            2 => Self::Subscribe { epoch: get(input)?, limit: get(input)? },
            3 => Self::Subscribed { epoch: get(input)?, accepted: get(input)? },
            4 => Self::Unsubscribe(get(input)?),
            5 => Self::Announce(get(input)?, get(input)?),
            6 => Self::Stop(get(input)?),
            7 => Self::Want { block: get(input)?, proofs: get(input)?, chunks: get(input)? },
            8 => Self::NeedProof(get(input)?, get(input)?),
            9 => Self::Query(get(input)?),
            10 => Self::Holding(get(input)?, get(input)?),
            11 => Self::Whom(get(input)?),
            12 => Self::Reached(get(input)?),
            13 => Self::Receipts(get(input)?, get(input)?),
            14 => Self::WantReceipts { block: get(input)?, lane: get(input)? },
            15 => Self::Headers(get(input)?),
            16 => Self::WatchRoot(get(input)?),
            17 => Self::Watch(get(input)?),
            18 => Self::Refuse(get(input)?),
            19 => Self::WantTrain {
                kb_per_s: get(input)?,
                wait_ms: get(input)?,
                span_ms: get(input)?,
            },
            20 => Self::LimitTrains(get(input)?),
            31 => Self::Window(get(input)?),
            45 => Self::CpuWindow(get(input)?),
            21 => Self::AnnounceBlob(get(input)?, Arc::new(get(input)?)),
            22 => Self::More(get(input)?),
            23 => Self::Follow(get(input)?, get(input)?),
            44 if Relay::is_known(input) => Self::Relay(get(input)?),
            24 => Self::Reserve(get(input)?, get(input)?),
            27 => Self::Extra(get(input)?, get::<u16>(input)?.cast_signed()),
            25 => Self::AnnounceRoot(get(input)?, get(input)?),
            26 => Self::Relaying(get(input)?),
            28 => Self::WantSlices(get(input)?, get(input)?, get(input)?),
            40 if Certify::is_known(input) => Self::Certify(get(input)?),
            41 if Deputy::is_known(input) => Self::Deputy(get(input)?),
            32 if Control::is_known(input) => Self::Control(get(input)?),
            33 => Self::Hello(get(input)?),
            #[cfg(feature = "rehearsal")]
            0xEE => Self::Rehearsal(get(input)?),
            _ => Self::Unknown([&[tag], &std::mem::take(input)[..]].concat().into()),
        })
    }
}

/// A count, and then that many items.
impl<T: Field> Field for Vec<T> {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&(self.len() as u8));
        for item in self {
            sink.put(item);
        }
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let count = usize::from(get::<u8>(input)?);
        if count > Message::MAX_BATCH {
            return Err(Malformed);
        }
        (0..count).map(|_| get(input)).collect()
    }
}
