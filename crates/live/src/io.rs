//! What the live path exchanges with its driver.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{Commitment, Encoded, Pieces, Root, Verdict};
use swell_types::wire::{Packet, Run};
use swell_types::{
    AnyCertificate, BlobHeader, BlockId, Header, LinkRates, PeerId, PublicKey, Recipe, Slice, Slot,
    Threshold,
};

/// When the bytes that wait in a stream are cut into a slice. A later variant overrides an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cut {
    /// When they are many, or have waited for a while.
    WhenDue,
    /// As soon as the stream may have another slice.
    Soon,
    /// At once or never, since the block is about to be published.
    Last,
    /// Never. Readers are told that there will be no block.
    Abandon,
    /// Never, since the stream has ended.
    Never,
}

/// Who has been let in as a follower.
#[derive(Clone, Copy, Debug)]
pub struct Newcomer {
    /// The key that it has proved.
    pub key: PublicKey,
    /// Where it has proved that.
    pub address: SocketAddr,
    /// On which terms.
    pub welcome: Welcome,
}

/// The terms on which a follower is let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Welcome {
    /// The operator has named its key.
    Listed,
    /// It has one of the places for strangers.
    Open,
    /// Nearly all of those are taken. It may ask for seats and referrals, and then it or another stranger must go.
    Brief,
}

/// Something that has happened in the transport, the codec or a proposer's client.
#[derive(Clone, Debug)]
pub enum Input {
    /// An authenticated connection is up, whoever dialled. It replaces any earlier one, whose
    /// packets must not be delivered after this.
    Connected {
        /// Who is at the other end.
        peer: PeerId,
        /// The longest packet that the path carries whole. Longer ones may still be sent.
        packet_bytes: usize,
        /// The highest of [`VERSIONS`](crate::wire::VERSIONS) that the peer speaks too.
        version: u8,
    },
    /// Says who has this follower's connection. It comes just before that is [`Connected`](Self::Connected).
    Newcomer(PeerId, Newcomer),
    /// The operator has changed [`Config::serves_strangers`](crate::Config::serves_strangers).
    ServesStrangers(bool),
    /// A connection ended, or a dial failed. Every [`Output::Dial`] ends in this or in `Connected`
    /// within a few seconds. It need not follow an [`Output::Close`].
    Disconnected(PeerId),
    /// A packet arrived.
    Packet(PeerId, Packet),
    /// Several packets arrived, which the transport has coalesced.
    Run(PeerId, Run),
    /// An authenticated peer sent bytes that are not a packet.
    Malformed(PeerId),
    /// The transport sent more than the [`Packet::wire_bytes`] of our packets.
    Overhead {
        /// The peer whose connection needed them, for fragments, acknowledgements or longer headers.
        /// It is `None` for handshakes and for replies to strangers.
        peer: Option<PeerId>,
        /// How many more bytes, with Ethernet, IP and UDP headers.
        wire_bytes: usize,
    },
    /// The socket's receive buffer has been over half full.
    BufferFilling {
        /// How many full packets it holds.
        room_packets: usize,
    },
    /// The share of the time, since the last such input, in which the node wanted all the CPU that it can get.
    /// A driver that measures this tells it about ten times a second.
    CpuLoad(f64),
    /// A client has begun to publish a block, which is yet to be encoded. The cap on this node's
    /// upload counts from now.
    Publishing {
        /// The block's slot.
        slot: Slot,
        /// The block's length.
        block_bytes: u64,
    },
    /// Send this block out. The driver has checked that the slot may be signed, and has made sure on
    /// disk that it will never give another block for this slot. Repeating it is harmless, and
    /// repeats [`Dispersed`](crate::Event::Dispersed) if that has happened.
    Publish(Slot, Arc<Encoded>),
    /// A client still waits for the certificate of this block of the node's own. The search for
    /// receipts ends 30 s after the last such word, or the last [`Publish`](Self::Publish).
    Awaited(BlockId),
    /// A client wants a certificate for the block of this checked header. The search ends 3 s after the last such word.
    WantCertificate(Box<Header>, Threshold),
    /// The answer to [`Output::Bls`].
    Bls(Box<crate::bls::Done>),
    /// What the driver knows of the block that it is about to publish. It comes just before
    /// [`Publish`](Self::Publish), if there is a recipe or items went ahead.
    Hint {
        /// The block's slot.
        slot: Slot,
        /// The block's root.
        root: Root,
        /// Its recipe, if that will make it faster.
        recipe: Option<Recipe>,
        /// The length of the items that went ahead and are not in it. They count into its cap.
        unused_bytes: u64,
    },
    /// The driver has taken items of this length for a slot, and none of them before. It has had
    /// [`may_send_ahead`](crate::Live::may_send_ahead) agree, and keeps them until it is asked to [pack](Output::Pack) them.
    /// With no length, it is only about to take a slot's first.
    Waiting {
        /// The slot whose block may have them.
        slot: Slot,
        /// Their length.
        item_bytes: u64,
    },
    /// The answer to [`Output::Pack`]. Only these items may be named in the slot's recipe.
    Ahead {
        /// The slot whose block may have them.
        slot: Slot,
        /// The items, packed and encoded.
        blob: Arc<Encoded>,
        /// Their own length.
        item_bytes: u64,
    },
    /// The driver has taken bytes for one of this node's streams, and keeps them until the stream ends. It has
    /// checked that the slot may be signed, and has made sure on disk that no later process will sign it.
    Written {
        /// The slot whose block begins with them.
        slot: Slot,
        /// The length of all that it has taken so far.
        bytes: u64,
        /// When they should go.
        cut: Cut,
    },
    /// The answer to [`Output::Cut`]: the slice, packed and encoded.
    Slice(Slot, Slice, Arc<Encoded>),
    /// The answer to [`Output::Items`] or [`Output::Slice`]: the driver has kept what this blob holds.
    Kept(BlockId),
    /// The answer to [`Output::Recipe`]: how many parity chunks the draft needs, or `None` if the
    /// recipe is of no use. It may come again with a lower number, when more items have arrived.
    Drafted(BlockId, Option<u32>),
    /// The answer to [`Output::Mend`]: the block, if the draft gave its root. A draft is only a
    /// guess, so this cannot say that a block is invalid. One that needs no parity may come unasked.
    Assembled(BlockId, Option<Arc<Encoded>>),
    /// The answer to [`Output::Rebuild`].
    Rebuilt(BlockId, Verdict),
    /// For tests: multiplies the estimates of the link, as if it had been measured that wrongly.
    Falsify {
        /// The uplink's factor, which is above zero.
        up: f64,
        /// The downlink's.
        down: f64,
    },
}

impl Input {
    /// The connection that this input came from, or whose state it gives.
    pub(crate) fn connection(&self) -> Option<PeerId> {
        match *self {
            Self::Connected { peer, .. }
            | Self::Newcomer(peer, _)
            | Self::Disconnected(peer)
            | Self::Packet(peer, _)
            | Self::Malformed(peer) => Some(peer),
            _ => None,
        }
    }
}

/// Something for the driver to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Connect to this peer, at an address that the epochs give it.
    Dial(PeerId),
    /// Close the connection to this peer.
    Close(PeerId),
    /// This connection now belongs to this key, or to none. A follower's connection lets that key in as a guest.
    /// Any other is a source that a follower has found. It is dialled at the address, if the driver's
    /// [policy](crate::DialPolicy) allows that, and with no address by the roster.
    Assign(PeerId, Option<(PublicKey, Option<SocketAddr>)>),
    /// Run [`swell_codec::rebuild`] on these k chunks, and answer with [`Input::Rebuilt`]. They are
    /// of a block or of a blob.
    Rebuild(BlockId, Commitment, Pieces),
    /// Make a blob of at most this length from the slot's waiting items, and answer with [`Input::Ahead`].
    Pack(Slot, usize),
    /// The proposer of this blob's slot has sent these packed items ahead. They are unchecked. Answer with
    /// [`Input::Kept`] if the cache takes them.
    Items(BlockId, Bytes),
    /// Make a blob of this part of the slot's stream, and answer with [`Input::Slice`].
    Cut(Slot, Slice),
    /// A slot's proposer, which may be this node, has signed this packed slice. It overlaps no earlier
    /// one of its stream. Answer with [`Input::Kept`] if it is taken.
    Slice(Arc<BlobHeader>, Bytes),
    /// This block's proposer has sent its recipe, which is unchecked. Make a draft from it, and
    /// answer with [`Input::Drafted`]. The draft is of no use after the root's verdict.
    Recipe(Box<Header>, Bytes),
    /// Fill the draft's holes from these parity chunks, and answer with [`Input::Assembled`].
    Mend(BlockId, Pieces),
    /// Run this job off the network thread, and answer with [`Input::Bls`].
    Bls(Box<crate::bls::Job>),
    /// The answer to [`Input::WantCertificate`] for this threshold.
    Certificate(Threshold, AnyCertificate),
    /// Keep these rates on disk, for the next [`Config::remembered`](crate::Config::remembered).
    /// They need no sync. It comes every few seconds at most.
    Remember(LinkRates),
}
