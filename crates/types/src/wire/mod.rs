//! Packets, as values and as bytes. `docs/protocol.md` is the specification.
//!
//! A packet is one unreliable, authenticated datagram. It carries any of: a stamp that asks for an
//! acknowledgement, an acknowledgement, control messages, and one piece of a block. A chunk costs
//! nine bytes of framing, so that 1,408 bytes of it fit one packet even over IPv6.
//!
//! The wire can grow without a new version. Each message and section carries its length, so a receiver skips the kinds
//! and the last fields that it does not know. A change that both ends must have is a [`Feature`].

pub mod addresses;
pub mod bulletins;
mod certify;
pub mod claims;
mod control;
mod deputy;
mod derive;
mod format;
pub mod grants;
mod hello;
pub mod lookup;
mod primitives;
pub mod relay;
pub mod repair;
mod run;
pub mod signing;
mod spare;
pub mod timings;
pub mod tips;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::{Hashed, Root};

use crate::{
    Binding, BlobHeader, BlockId, ChainId, Header, IndexSet, PublicKey, SecretKey, Signature, Slot,
    Time,
};

pub use certify::Certify;
pub use control::Control;
pub use deputy::Deputy;
pub use derive::List;
pub(crate) use derive::{wire_enum, wire_struct};
pub use hello::{BuildName, Feature, Features, Hello};
pub use primitives::{Field, Malformed, Sink};
pub use run::{OpenRun, Run, RunDecoder};
pub use spare::Spare;

/// A node's short name for a block. Its pieces carry it on the wire.
pub type Alias = u16;

/// The wire versions that this build speaks. Each connection uses the highest that both ends do.
pub const VERSIONS: RangeInclusive<u8> = 5..=5;

/// No packet is longer. The longest chunk and the longest control message both fit.
pub const MAX_PACKET_BYTES: usize = 16 * 1024;

/// What Ethernet (14), IPv4 (20), UDP (8) and QUIC (24 or so) add to a packet.
pub const FRAMING_BYTES: usize = 66;

/// An unknown message costs more for each so many bytes. One that fits a datagram has the least price, which is never
/// more than the release that sends it has allowed for.
const UNKNOWN_BYTES_PER_UNIT: usize = 1500;

/// The unit of time on the wire.
pub const TICK: Duration = Duration::from_nanos(1 << 18);

/// An instant as it is written on the wire.
pub fn ticks(now: Time) -> u16 {
    (now.as_nanos() >> 18) as u16
}

/// One datagram. The top bit of its first byte is always clear, and free for the transport's use.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Packet {
    /// Present on every packet that must be acknowledged, so on all with a piece. Without it the only
    /// message can be a monitor's *report*: one `Holding` or unknown message, numbered 0, which is never sent again.
    pub stamp: Option<Stamp>,
    /// News of the packets that came the other way.
    pub ack: Option<Box<Ack>>,
    /// Control messages, each with its place in the link's order.
    pub messages: Vec<(u16, Message)>,
    /// What a later release says about this very packet.
    pub sections: Box<[Section]>,
    /// A chunk or a proof.
    pub piece: Option<Piece>,
    /// Bytes that mean nothing, and measure a link. A packet with a piece has none.
    pub padding: u16,
}

wire_struct! {
    /// A part of a packet that is neither ordered nor sent again. This release defines no kind, and skips them all.
    pub struct Section {
        /// What the bytes mean.
        pub kind: u8,
        /// They go after their length.
        pub bytes: Bytes,
    }
}

/// A packet's number and time of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// Counts up from zero on each connection, and wraps.
    pub number: u16,
    /// The sender's clock, in ticks of 2^18 ns; it wraps.
    pub ticks: u16,
    /// The sender is waiting for the acknowledgement, which should not be held back.
    pub urgent: bool,
}

/// Which packets arrived, and how fast more may come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// The newest packet that this reports on. It arrived.
    pub newest: u16,
    /// The ticks for which the receiver held this acknowledgement after `newest` arrived.
    pub held_ticks: u16,
    /// How much longer than their best the sender's packets have lately taken.
    pub queue_ms: u16,
    /// The rate at which the sender may send pieces, in kilobytes of wire a second.
    pub grant_kb_per_s: u32,
    /// Bit `i % 8` of byte `i / 8` is set if packet `newest - 1 - i` arrived. Older packets that
    /// were never reported count as lost. There are 32 bytes at most.
    pub earlier: Vec<u8>,
}

/// A chunk or a proof, not yet checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The sender's name for the block on this link, from its [`Message::Announce`].
    pub alias: u16,
    /// Which piece.
    pub id: PieceId,
    /// Why it is sent.
    pub hop: Hop,
    /// Its content.
    pub bytes: Bytes,
    /// The same with its hash, if the receiver's transport has computed that. It is not on the wire.
    pub hashed: Option<Box<Hashed>>,
}

/// Names a piece within its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PieceId {
    /// The proof of this group.
    Proof(u16),
    /// The chunk with this index.
    Chunk(u16),
}

impl PieceId {
    /// So many consecutive pieces of this kind, of which this is the first.
    pub fn and_following(self, count: usize) -> impl Iterator<Item = Self> {
        let (Self::Proof(first) | Self::Chunk(first)) = self;
        (first..=u16::MAX).take(count).map(move |at| match self {
            Self::Proof(_) => Self::Proof(at),
            Self::Chunk(_) => Self::Chunk(at),
        })
    }
}

/// Which of a chunk's three hops a piece is making.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    /// From the proposer to an entry, which must copy it to its lane-mates.
    Seed,
    /// From an entry to a lane-mate.
    Copy,
    /// From a provider to a subscriber, or to anyone who asked for it.
    Relay,
}

/// A control message. Each is delivered once, in order, while the connection lasts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// Whether the sender has a use for this link. It closes when neither end has.
    Keep(bool),
    /// How busy the sender is as a provider.
    Load(Load),
    /// Send me your lane of every block of this epoch.
    Subscribe {
        /// The epoch's first slot.
        epoch: Slot,
        /// Refuse if you have more subscribers than this already.
        limit: u16,
    },
    /// The answer to `Subscribe`.
    Subscribed {
        /// The epoch's first slot.
        epoch: Slot,
        /// Whether the subscription stands.
        accepted: bool,
    },
    /// Ends the subscription for the epoch with this first slot.
    Unsubscribe(Slot),
    /// A block exists, and the sender's pieces of it will carry this alias.
    Announce(u16, Box<Header>),
    /// Announces a blob. Other messages name it as they name a block, by its [id](BlobHeader::id).
    AnnounceBlob(u16, Arc<BlobHeader>),
    /// The sender's pieces of this root will carry this alias. It answers a request for an old block.
    AnnounceRoot(u16, Root),
    /// What comes unasked of this block or blob is not enough for me. Send on until I say `Stop`.
    More(BlockId),
    /// Send me no more of this block, until I say `Want`.
    Stop(BlockId),
    /// Send me these pieces too, as you come to hold them.
    Want {
        /// The block.
        block: BlockId,
        /// The groups whose proofs are wanted.
        proofs: IndexSet,
        /// The chunks that are wanted.
        chunks: IndexSet,
    },
    /// I hold chunks of this group from you, but not its proof.
    NeedProof(BlockId, u16),
    /// I cannot accept this block's header, and have dropped the pieces that you sent.
    Refuse(BlockId),
    /// Which chunks of this block can you serve?
    Query(BlockId),
    /// Which chunks of this block can you serve? Tell me again whenever you have more. It also
    /// takes back an earlier `Refuse`, since the sender now has the header.
    Watch(Box<Header>),
    /// `Watch` for an old block, which needs no header. A follower is answered with an announcement.
    WatchRoot(Root),
    /// I can serve these chunks, whatever I said before. It is sent in four cases:
    ///
    /// - once, to answer `Query`;
    /// - to answer `Watch`, and again whenever there is more;
    /// - to an asker whose `Want` named chunks that the sender does not have;
    /// - unasked, to a proposer whose seeds have left holes in the sender's lane.
    Holding(BlockId, IndexSet),
    /// Proof of equivocation, or the header that a request for receipts is about:
    /// [`MAX_BATCH`](Self::MAX_BATCH) headers at most.
    Headers(Vec<Header>),
    /// Send me your receipt for the first k chunks, when you have synced them.
    WantReceipts {
        /// The block.
        block: BlockId,
        /// Also gather your lane-mates' receipts. Only the block's proposer may ask this.
        lane: bool,
    },
    /// Receipts for the first k chunks: the sender's own, or those that it has collected.
    Receipts(BlockId, List<SignedReceipt, { Message::MAX_RECEIPTS }>),
    /// From a proposer whose allowance is spent: these validators ask me for my block. Whom can you serve?
    Whom(Box<Reach>),
    /// The answer to `Whom`: I hold the block, and can serve these validators.
    Reached(Box<Reach>),
    /// I fetch this root for another node. Its proposer counts all such relays as one requester.
    Relaying(Root),
    /// Send me padding, so that I can measure my downlink.
    WantTrain {
        /// How fast, in kilobytes of wire a second.
        kb_per_s: u32,
        /// How long to wait first.
        wait_ms: u16,
        /// For how long.
        span_ms: u16,
    },
    /// Send me no train that is faster than this, in kilobytes of wire a second, unless I ask.
    LimitTrains(u32),
    /// For the next minute, my socket's buffer has room for only so many of your packets.
    Window(u16),
    /// My cores are full. For a short time, keep only so many of your packets waiting in my socket.
    CpuWindow(u16),
    /// From a follower, for an old block or a live one that has come short: send me this as you come to hold it.
    Follow(BlockId, Box<relay::Portion>),
    /// A message about the followers' relay trees.
    Relay(Box<relay::Relay>),
    /// Whether this block needs my whole downlink. While it does, send it first, and nothing that comes
    /// after it in the order of sending. This replaces any earlier reservation.
    Reserve(BlockId, bool),
    /// Send me so many more chunks of your lane of this block than your quota, or fewer if the number is negative.
    Extra(BlockId, i16),
    /// Announce the next few slices that you have of this slot's and proposer's stream, from this offset on.
    WantSlices(Slot, PublicKey, u32),
    /// A message about the certificate that a client wants.
    Certify(Box<Certify>),
    /// A message about who sends a follower its upstream's own blocks.
    Deputy(Box<Deputy>),
    /// A message for custody or signing. The live path delivers it unread.
    Control(Box<Control>),
    /// The first message on every link.
    Hello(Box<Hello>),
    /// The tags and fields of a message that only a later release knows. It is acknowledged, and has its place in the
    /// link's order, but no effect.
    Unknown(Box<[u8]>),
    /// Whether the sender sees [`Feature::REHEARSAL`] on this link.
    #[cfg(feature = "rehearsal")]
    Rehearsal(bool),
}

impl Message {
    /// The most headers in one message. So many fit in the smallest packet.
    pub const MAX_BATCH: usize = 7;
    /// The most receipts in one message, for the same reason.
    pub const MAX_RECEIPTS: usize = 6;
    /// The most slices that are announced in answer to one message.
    pub const MAX_SLICES: usize = 8;

    /// The block that this node is moving, if the message is part of that work. Answers to a peer's
    /// questions name none, since the peer chose to cause them.
    pub fn block(&self) -> Option<BlockId> {
        match self {
            Self::Announce(_, header) | Self::Watch(header) => Some(header.id()),
            Self::AnnounceBlob(_, header) => Some(header.id()),
            Self::Certify(message) => Some(message.block()),
            Self::AnnounceRoot(_, root) | Self::WatchRoot(root) => Some(BlockId::of_root(*root)),
            Self::Stop(block)
            | Self::More(block)
            | Self::Reserve(block, _)
            | Self::Extra(block, _)
            | Self::Want { block, .. }
            | Self::NeedProof(block, _)
            | Self::Query(block)
            | Self::WantReceipts { block, .. }
            | Self::Receipts(block, _) => Some(*block),
            _ => None,
        }
    }

    /// The most that the message costs on a link, in a packet of its own with an acknowledgement.
    pub fn wire_bytes(&self) -> usize {
        self.encoded_len() + FRAMING_BYTES + Ack::MAX_EARLIER_BYTES
    }

    /// Roughly the packets or signature checks that the message can cost its receiver.
    pub fn price(&self) -> usize {
        match self {
            Self::Control(control) => control.price(),
            // The next piece makes the receiver announce the block again.
            Self::Refuse(_) | Self::Subscribe { .. } => 4,
            Self::Deputy(_) => 4,
            Self::Unknown(body) => 1 + body.len() / UNKNOWN_BYTES_PER_UNIT,
            Self::WantSlices(..) => Self::MAX_SLICES,
            Self::Query(_) | Self::Watch(_) | Self::WatchRoot(_) => 2,
            Self::Whom(_) | Self::Reached(_) => 2,
            Self::Headers(headers) => headers.len().max(1),
            Self::Receipts(_, List(receipts)) => {
                let checks = receipts.iter().map(|it| 1 + usize::from(it.set_signature.is_some()));
                checks.sum::<usize>().max(1)
            }
            _ => 1,
        }
    }
}

/// The first slot and the fingerprint of a validator set.
pub type SetName = (Slot, u64);

wire_struct! {
    /// A [`Receipt`](crate::Receipt) for a block's first k chunks, with its signer's validator set.
    ///
    /// A proposer that lacks a later set must not count the validators that have it, so each signer names its own.
    pub struct SignedReceipt {
        /// The validator that keeps the chunks.
        pub signer: PublicKey,
        /// The receipt's signature.
        pub signature: Signature,
        /// What the signature covers, which follows from `set`. The receiver may not have that set.
        pub binding: Binding,
        /// The validator set that the signer has for the block's slot.
        pub set: SetName,
        /// The signer's signature over the block and `set`, so that a collector cannot change the set.
        /// It is absent when the signer sends the receipt straight to the proposer.
        pub set_signature: Option<Signature>,
    }
}

impl SignedReceipt {
    /// A receipt that was signed in this validator set.
    pub fn new(receipt: &crate::Receipt, epoch: &crate::Epoch) -> Self {
        Self {
            signer: receipt.signer,
            signature: receipt.signature,
            binding: Binding::of(epoch),
            set: (epoch.first_slot(), epoch.fingerprint()),
            set_signature: None,
        }
    }

    /// Adds the signature that the receipt needs in order to pass through a collector.
    pub fn sign_set(&mut self, chain: &ChainId, key: &SecretKey, block: BlockId) {
        self.set_signature = Some(key.sign(&self.set_statement(chain, block)));
    }

    /// True if the signer has signed [`set`](Self::set) for this block.
    pub fn has_signed_set(&self, chain: &ChainId, block: BlockId) -> bool {
        self.set_signature
            .is_some_and(|it| self.signer.signed(&self.set_statement(chain, block), &it))
    }

    fn set_statement(&self, chain: &ChainId, block: BlockId) -> Vec<u8> {
        let set = [self.set.0, self.set.1].map(u64::to_be_bytes);
        [&chain.statement(b"swell set", block), set.as_flattened()].concat()
    }
}

wire_struct! {
    /// Some validators that ask for a root, or that a holder of the root can serve.
    pub struct Reach {
        /// The root.
        pub root: Root,
        /// The fingerprint of the validator set that `positions` refers to.
        pub fingerprint: u64,
        /// The validators' positions in that set's roster.
        pub positions: IndexSet,
    }
}

/// What a subscriber needs to know to choose among a lane's members, and a proposer among entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The epoch's first slot.
    pub epoch: Slot,
    /// How many live subscribers the sender has.
    pub subscribers: u16,
    /// The uplink that it has to offer, in kilobytes a second: what it has measured, or zero when it
    /// is about to propose.
    pub uplink_kb_per_s: u32,
    /// The same, summed over the live members of its lane.
    pub lane_kb_per_s: u32,
    /// What it has measured of its own downlink, in kilobytes a second.
    pub downlink_kb_per_s: u32,
    /// How long its downlink needs for the live blocks that are queued for it. The lowest bit is a [flag](Self::is_behind).
    pub backlog_ms: u16,
}

impl Load {
    /// True if the sender waits for old or late blocks under load, and so wants no margins.
    pub fn is_behind(&self) -> bool {
        self.backlog_ms & 1 == 1
    }
}

impl Packet {
    /// The bytes that it takes on a link, if it is not split.
    pub fn wire_bytes(&self) -> usize {
        self.encoded_len() + FRAMING_BYTES
    }
}

#[cfg(test)]
mod tests;
