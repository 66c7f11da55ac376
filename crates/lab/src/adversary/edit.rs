//! What each behaviour does to the packets of the honest swarm inside an attacker.
//!
//! A piece that is withheld is cut out of its packet, and a message that is kept back is replaced by
//! a harmless one. The packet is sent all the same. The peer acknowledges it, so neither end sees
//! loss or silence, and the swarm never sends that content again.

use std::sync::Arc;

use rand::Rng;
use swell_codec::Commitment;
use swell_protocol::wire::relay::Portion;
use swell_protocol::wire::{Hop, Message, Packet, PieceId, Stamp};
use swell_protocol::{BlobHeader, BlockId, Header, IndexSet, Swarm};

use super::crooked::spoil;
use super::role::Role;
use super::{control, trees};
use crate::plan::Behaviour;
use crate::scenario::{Field, Part, Topic};

/// Stands in for a message that is kept back.
pub(super) const HARMLESS: Message = Message::Keep(true);

/// Edits a packet that a victim has sent, before the swarm sees it.
pub(super) fn incoming(behaviour: Behaviour, packet: &mut Packet) {
    match (behaviour, &mut packet.stamp) {
        // The swarm closes a link only when neither end has a use for it.
        (Behaviour::Dial, _) => mute(packet, |message| matches!(message, Message::Keep(_))),
        (Behaviour::AckEvery(nth), Some(stamp)) => stamp.urgent |= stamp.number.is_multiple_of(nth),
        _ => {}
    }
}

/// Edits a packet that the swarm is sending to a victim.
pub(super) fn outgoing(
    behaviour: Behaviour,
    packet: &mut Packet,
    role: &Role,
    swarm: &Swarm,
    rng: &mut impl Rng,
) {
    for (_, message) in &mut packet.messages {
        match (behaviour, message) {
            (Behaviour::CorruptHeader, Message::Announce(_, header)) => forge(header, rng),
            (Behaviour::CorruptHeader, Message::AnnounceBlob(_, header)) => forge_blob(header),
            (Behaviour::FalseHoldings, Message::Holding(block, chunks)) => {
                if let Some(commitment) = swarm.commitment(block.root) {
                    chunks.insert_run(0..commitment.layout().n());
                }
            }
            (Behaviour::Subscribe, message @ Message::Unsubscribe(_)) => *message = HARMLESS,
            (_, Message::Relay(message)) => trees::edit(behaviour, message, rng),
            (_, Message::Control(message)) => control::edit(behaviour, message, role, rng),
            _ => {}
        }
    }
    let is_chunk = packet.piece.as_ref().is_some_and(|piece| matches!(piece.id, PieceId::Chunk(_)));
    match (behaviour, &mut packet.piece) {
        (Behaviour::Withhold, piece) => *piece = None,
        (Behaviour::WithholdOnly(part), piece) => match part {
            Part::Proofs => _ = piece.take_if(|_| !is_chunk),
            Part::Copies => _ = piece.take_if(|piece| piece.hop == Hop::Copy),
            Part::Relays => _ = piece.take_if(|piece| piece.hop == Hop::Relay),
            Part::Padding => packet.padding = 0,
        },
        (Behaviour::Drip(share), piece) if is_chunk && rng.random::<f64>() >= share => {
            *piece = None;
        }
        (Behaviour::CorruptChunk, Some(piece)) if is_chunk => spoil(&mut piece.bytes),
        (Behaviour::CorruptProof, Some(piece)) if !is_chunk => spoil(&mut piece.bytes),
        // Its swarm's true reports would add to its testimony.
        (Behaviour::Testify { .. }, _) if packet.stamp.is_none() => packet.messages.clear(),
        (Behaviour::Mute(topic), _) => mute(packet, |message| topic_of(message) == Some(topic)),
        (Behaviour::Lie { field, times, plus }, _) => {
            lie(packet, field, |truth| truth * times + plus);
        }
        (Behaviour::ClaimLoss(share), _) => {
            for byte in packet.ack.iter_mut().flat_map(|ack| &mut ack.earlier) {
                (0..8).filter(|_| rng.random_bool(share)).for_each(|bit| *byte &= !(1 << bit));
            }
        }
        _ => {}
    }
}

/// Spoils the signature, or keeps it and puts it under another root.
pub(super) fn forge(header: &mut Header, rng: &mut impl Rng) {
    if rng.random() {
        header.signature.0[0] ^= 1;
    } else if let Ok(other) =
        Commitment::new(header.commitment.layout().block_bytes(), rng.random())
    {
        header.commitment = other;
    }
}

/// Spoils the signature. Only the wire can give a blob's header that nobody has signed.
pub(super) fn forge_blob(header: &mut Arc<BlobHeader>) {
    let (key, mut bytes) = (header.proposer().0, Vec::new());
    let stamp = Some(Stamp { number: 0, ticks: 0, urgent: false });
    let messages = vec![(0, Message::AnnounceBlob(0, header.clone()))];
    Packet { stamp, messages, ..Packet::default() }.encode(&mut bytes);
    let at = bytes.windows(key.len()).position(|bytes| bytes == key).expect("it names its signer");
    bytes[at + key.len()] ^= 1;
    match Packet::decode(bytes.into()).map(|mut packet| packet.messages.pop()) {
        Ok(Some((_, Message::AnnounceBlob(_, forged)))) => *header = forged,
        _ => unreachable!("a signature follows its key, and any bytes are one"),
    }
}

fn mute(packet: &mut Packet, is_muted: impl Fn(&Message) -> bool) {
    if packet.stamp.is_none() {
        packet.messages.retain(|(_, message)| !is_muted(message));
    }
    let muted = packet.messages.iter_mut().filter(|(_, message)| is_muted(message));
    muted.for_each(|(_, message)| *message = HARMLESS);
}

fn topic_of(message: &Message) -> Option<Topic> {
    match message {
        Message::Announce(..)
        | Message::AnnounceBlob(..)
        | Message::AnnounceRoot(..)
        | Message::Headers(_) => Some(Topic::Headers),
        Message::Holding(..) => Some(Topic::Holdings),
        Message::Receipts(..) => Some(Topic::Receipts),
        Message::Stop(_) | Message::Refuse(_) => Some(Topic::Stops),
        Message::Load(_) => Some(Topic::Loads),
        Message::Subscribed { .. } => Some(Topic::Answers),
        Message::Control(message) => control::topic_of(message),
        _ => None,
    }
}

/// Replaces a field wherever the packet has it. A value that is out of range becomes the nearest
/// that fits, except in the counters that wrap.
fn lie(packet: &mut Packet, field: Field, told: impl Fn(f64) -> f64) {
    let flag = |truth: &mut bool| *truth = told(f64::from(*truth)) >= 0.5;
    let short = |truth: &mut u16| *truth = told(f64::from(*truth)) as u16;
    let wrapping = |truth: &mut u16| *truth = told(f64::from(*truth)) as i64 as u16;
    let long = |truth: &mut u32| *truth = told(f64::from(*truth)) as u32;
    let slot = |truth: &mut u64| *truth = told(*truth as f64) as u64;
    let set = |truth: &mut IndexSet| {
        *truth = (0..(told(f64::from(truth.end())) as u32).min(IndexSet::LIMIT)).into();
    };
    match (field, &mut packet.stamp, &mut packet.ack, &mut packet.piece) {
        (Field::SentTicks, Some(stamp), ..) => wrapping(&mut stamp.ticks),
        (Field::Urgent, Some(stamp), ..) => flag(&mut stamp.urgent),
        (Field::Newest, _, Some(ack), _) => wrapping(&mut ack.newest),
        (Field::HeldTicks, _, Some(ack), _) => short(&mut ack.held_ticks),
        (Field::QueueMs, _, Some(ack), _) => short(&mut ack.queue_ms),
        (Field::GrantKbPerS, _, Some(ack), _) => long(&mut ack.grant_kb_per_s),
        (Field::Alias, .., Some(piece)) => short(&mut piece.alias),
        (Field::Index, .., Some(piece)) => {
            let (PieceId::Chunk(index) | PieceId::Proof(index)) = &mut piece.id;
            short(index);
        }
        (Field::Hop, .., Some(piece)) => {
            let hop = told(f64::from(piece.hop as u8)) as usize;
            piece.hop = [Hop::Seed, Hop::Copy, Hop::Relay][hop.min(2)];
        }
        _ => {}
    }
    for (_, message) in &mut packet.messages {
        match (field, message) {
            (Field::Subscribers, Message::Load(load)) => short(&mut load.subscribers),
            (Field::UplinkKbPerS, Message::Load(load)) => long(&mut load.uplink_kb_per_s),
            (Field::LaneKbPerS, Message::Load(load)) => long(&mut load.lane_kb_per_s),
            (Field::BacklogMs, Message::Load(load)) => short(&mut load.backlog_ms),
            (Field::ExtraChunks, Message::Extra(_, chunks)) => {
                *chunks = told(f64::from(*chunks)) as i16
            }
            (Field::DownlinkKbPerS, Message::Load(load)) => long(&mut load.downlink_kb_per_s),
            (
                Field::TrainKbPerS,
                Message::WantTrain { kb_per_s, .. } | Message::LimitTrains(kb_per_s),
            ) => long(kb_per_s),
            (Field::Limit, Message::Subscribe { limit, .. }) => short(limit),
            (Field::Accepted, Message::Subscribed { accepted, .. }) => flag(accepted),
            (Field::Keep, Message::Keep(keep)) => flag(keep),
            (Field::Index, Message::NeedProof(_, group)) => short(group),
            (Field::SetEnd, Message::Want { chunks, .. } | Message::Holding(_, chunks)) => {
                set(chunks);
            }
            (Field::SetEnd, Message::Follow(_, portion)) => *portion = Portion::all(),
            (Field::SetEnd, Message::Whom(reach) | Message::Reached(reach)) => {
                set(&mut reach.positions)
            }
            (Field::Slot, Message::Control(message)) => {
                control::slots_in(message).into_iter().for_each(slot)
            }
            (Field::Slot, message) => slot_in(message).into_iter().for_each(slot),
            _ => {}
        }
    }
}

fn slot_in(message: &mut Message) -> Option<&mut u64> {
    match message {
        Message::Load(load) => Some(&mut load.epoch),
        Message::Announce(_, header) | Message::Watch(header) => Some(&mut header.slot),
        Message::Headers(headers) => headers.first_mut().map(|header| &mut header.slot),
        Message::Subscribe { epoch: slot, .. }
        | Message::Subscribed { epoch: slot, .. }
        | Message::Unsubscribe(slot)
        | Message::Stop(BlockId { slot, .. })
        | Message::More(BlockId { slot, .. })
        | Message::Reserve(BlockId { slot, .. }, _)
        | Message::Extra(BlockId { slot, .. }, _)
        | Message::Follow(BlockId { slot, .. }, _)
        | Message::Want { block: BlockId { slot, .. }, .. }
        | Message::NeedProof(BlockId { slot, .. }, _)
        | Message::Holding(BlockId { slot, .. }, _)
        | Message::Refuse(BlockId { slot, .. })
        | Message::Query(BlockId { slot, .. })
        | Message::WantReceipts { block: BlockId { slot, .. }, .. }
        | Message::Receipts(BlockId { slot, .. }, _) => Some(slot),
        _ => None,
    }
}
