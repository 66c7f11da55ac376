//! The contract between the protocol and whatever drives it.
//!
//! A driver loops: hand over what has happened, take packets until there are none, take outputs
//! until there are none, sleep until the deadline or the next input. Packets are pulled, so a
//! driver that is behind sends late but never drops. Slow work (coding, disks, handshakes) is asked
//! for by an [`Output`] and reported by an [`Input`], so it never holds up relaying.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::{Chunk, Commitment, Encoded, Evidence, Pieces, Root, Verdict};

use crate::wire::Packet;
use crate::{
    BlockId, Certificate, Epoch, Header, IndexSet, LinkRates, Offence, PeerId, PublicKey, Receipt,
    Recipe, Slot, Swarm, Time,
};

/// A [`Swarm`], a [`Follower`](crate::Follower), or something wrapped around one.
///
/// A [`PeerId`] names a connection here, which may be a [follower's](crate::FollowerId::connection).
pub trait Engine: Send {
    /// Tells it what has happened. `now` never goes backwards, across all methods.
    fn handle(&mut self, now: Time, input: Input);

    /// Runs the timers that are due, and gives the next packet to send now.
    ///
    /// Call it until it gives `None`: after every batch of inputs (of 128 packets at most, or
    /// acknowledgements fall behind), and at the [`deadline`](Self::deadline). Consecutive packets
    /// tend to be for one peer and of one size, so that they can leave in one system call.
    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)>;

    /// The next thing to do or report. Drain it after [`poll_transmit`](Self::poll_transmit).
    fn poll_output(&mut self) -> Option<Output>;

    /// When to poll again if nothing happens. A few milliseconds late costs no throughput.
    fn deadline(&self) -> Time;

    /// For questions that change nothing.
    fn swarm(&self) -> &Swarm;
}

/// Something that happened.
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
    /// A connection ended, or a dial failed. Every [`Output::Dial`] ends in this or in `Connected`
    /// within a few seconds. It need not follow an [`Output::Close`].
    Disconnected(PeerId),
    /// A packet arrived.
    Packet(PeerId, Packet),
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
    /// A slot has begun. Slots may be skipped. Going back means that a wrong clock or guess was put
    /// right. A clock's step back is ignored if it is so small that blocks would still be taken.
    Slot(Slot),
    /// The chain names a slot's proposer, where there is no schedule. It may come before the slot
    /// or after it. It is ignored unless [`Swarm::may_name_proposer`] agrees.
    Proposer(Slot, PublicKey),
    /// The validator set will change. It must come from [`Epoch::next`] of the newest epoch, and
    /// should be given a few slots ahead, so that its links are up in time.
    Epoch(Arc<Epoch>),
    /// A client has begun to publish a block, which is yet to be encoded. The cap on this node's
    /// upload counts from now.
    Publishing {
        /// The block's length.
        block_bytes: u64,
    },
    /// Send this block out. The driver has had [`Swarm::may_publish`] agree, and has made sure on
    /// disk that it will never give another block for this slot. Repeating it is harmless, and
    /// repeats [`Event::Dispersed`] if that has happened.
    Publish(Slot, Arc<Encoded>),
    /// A client still waits for the certificate of this block of the node's own. The search for
    /// receipts ends 30 s after the last such word, or the last [`Publish`](Self::Publish).
    Awaited(BlockId),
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
    /// [`Swarm::may_send_ahead`] agree, and keeps them until it is asked to [pack](Output::Pack) them.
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
    /// The answer to [`Output::Items`]: the cache has the items of this blob.
    Kept(BlockId),
    /// The answer to [`Output::Recipe`]: how many parity chunks the draft needs, or `None` if the
    /// recipe is of no use. It may come again with a lower number, when more items have arrived.
    Drafted(BlockId, Option<u32>),
    /// The answer to [`Output::Mend`]: the block, if the draft gave its root. A draft is only a
    /// guess, so this cannot say that a block is invalid. One that needs no parity may come unasked.
    Assembled(BlockId, Option<Arc<Encoded>>),
    /// After its first [`Fetch`](Self::Fetch): a client has begun to ask for this root, and may know its slot. If the node has the block, its answer
    /// holds for that slot's retention.
    Asked(Root, Option<Slot>),
    /// A client waits for this root until then. [`Output::Answer`] comes if there is a verdict;
    /// the driver keeps the timeout itself.
    Fetch(Root, Time),
    /// The answer to [`Output::Rebuild`].
    Rebuilt(BlockId, Verdict),
    /// The answer to [`Output::Save`]: whether all of it is now synced to disk.
    Saved(BlockId, Result<(), DiskError>),
    /// The answer to [`Output::Load`]. A chunk that is left out is damaged or gone. An error proves
    /// nothing about any chunk.
    Loaded(BlockId, Result<Pieces, DiskError>),
    /// These chunks were in custody, and have been found damaged or gone. They will be fetched again.
    Lost(BlockId, IndexSet),
    /// The driver has synced these chunks of a block that the chain handed it, under the header that
    /// [`Swarm::supplying`] gave. Peers can now fetch it by its root.
    Supplied(Box<Header>, IndexSet),
    /// The chain has handed over a block for which [`Swarm::stand_in`] has no room. If a peer wants it,
    /// it is served from memory for as long as that takes.
    Lent(Arc<Encoded>),
    /// For tests: multiplies the estimates of the link, as if it had been measured that wrongly.
    Falsify {
        /// The uplink's factor, which is above zero.
        up: f64,
        /// The downlink's.
        down: f64,
    },
    /// These chunks of a block that was [restored](Self::Restored) are in a file that could not be
    /// synced. They are served, and not signed for until they are saved or restored again.
    Unsynced(BlockId, IndexSet),
    /// Whether the disk may have retained blocks that could not be read, and so are not yet restored.
    Unread(bool),
    /// The disk has refused a block that the chain supplied.
    SupplyFailed,
    /// The answer to [`Output::Look`].
    Looked,
    /// What [`Config::set_aside`](crate::Config::set_aside) would have been, had the disk been read then.
    Aside(Option<crate::Aside>),
    /// The disk has been asked again for [`Config::traces`](crate::Config::traces).
    Traces {
        /// What it gave.
        spans: Vec<crate::Span>,
        /// Whether it may still have more.
        is_unread: bool,
    },
    /// A block of which the disk holds something: at start-up, before any connection, or else as soon
    /// as the disk lets it be read.
    Restored {
        /// The block.
        header: Box<Header>,
        /// The chunks that are in custody.
        chunks: IndexSet,
    },
    /// Straight after the blocks are [restored](Self::Restored): how long one has been kept. Without
    /// this it is kept as if it had just been saved.
    Aged {
        /// The block.
        block: BlockId,
        /// The sum of the [`Output::Age`]s since its last save, or less.
        age: Age,
        /// Whether it was saved under more than one header, of which one may be a stand-in.
        has_other_header: bool,
    },
}

/// For how long a node has been running, by measures that no wall clock and no peer can hurry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// By the monotonic clock.
    pub time: Duration,
    /// The heights that have begun, counted no faster than that time has passed.
    pub heights: u64,
}

impl std::ops::AddAssign for Age {
    fn add_assign(&mut self, more: Self) {
        self.time = self.time.saturating_add(more.time);
        self.heights = self.heights.saturating_add(more.heights);
    }
}

/// What the driver must do to keep a block that the chain hands over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Supplying {
    /// Save its first k chunks under this header, and give [`Input::Supplied`]. Until then no
    /// [`Output::Delete`] applies to that block.
    Save(Box<Header>),
    /// Refuse it, since too many such blocks are retained.
    NoRoom,
}

/// The disk did not do what it was asked. The driver logs the cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskError;

/// The chunks of one [`Output::Save`].
#[derive(Clone, Debug)]
pub enum ToSave {
    /// Chunks that were checked one by one.
    Pieces(Pieces),
    /// These chunks of a whole block, all below its `n`. They are written straight from its buffers.
    FromBlock(Arc<Encoded>, IndexSet),
}

impl ToSave {
    /// Which chunks these are.
    pub fn indexes(&self) -> IndexSet {
        match self {
            Self::Pieces(pieces) => pieces.chunks.iter().map(Chunk::index).collect(),
            Self::FromBlock(_, indexes) => indexes.clone(),
        }
    }
}

impl From<Pieces> for ToSave {
    fn from(pieces: Pieces) -> Self {
        Self::Pieces(pieces)
    }
}

/// Something for the driver to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Connect to this peer, at an address that the epochs give it.
    Dial(PeerId),
    /// Close the connection to this peer.
    Close(PeerId),
    /// Run [`swell_codec::rebuild`] on these k chunks, and answer with [`Input::Rebuilt`]. They are
    /// of a block or of a blob.
    Rebuild(BlockId, Commitment, Pieces),
    /// Make a blob of at most this length from the slot's waiting items, and answer with [`Input::Ahead`].
    Pack(Slot, usize),
    /// The proposer of this blob's slot has sent these packed items ahead. They are unchecked. Answer with
    /// [`Input::Kept`] if the cache takes them.
    Items(BlockId, Bytes),
    /// This block's proposer has sent its recipe, which is unchecked. Make a draft from it, and
    /// answer with [`Input::Drafted`]. The draft is of no use after the root's [`Answer`](Self::Answer).
    Recipe(Box<Header>, Bytes),
    /// Fill the draft's holes from these parity chunks, and answer with [`Input::Assembled`].
    Mend(BlockId, Pieces),
    /// Add these to custody, sync, and answer with [`Input::Saved`]. There is at most one at a time
    /// for each block, and those under way hold at most five times the largest block.
    Save(Box<Header>, ToSave),
    /// Read these chunks of a block back from custody, and answer with [`Input::Loaded`].
    Load(BlockId, IndexSet),
    /// Let in no validators of the epochs that end before this slot, but keep their sets: if the clock
    /// is put right, an earlier slot follows.
    Expire(Slot),
    /// Delete the validator sets that end before this slot.
    Prune(Slot),
    /// Delete old custody. This takes the place of any earlier one that has not been carried out.
    Delete {
        /// The first slot that is kept.
        before: Slot,
        /// The earlier blocks that are kept too, and are still served.
        spared: Vec<BlockId>,
    },
    /// Stop serving these blocks, whose slots have not expired. A [`Delete`](Self::Delete) follows,
    /// which frees their space.
    Discard(Vec<BlockId>),
    /// Blocks with these roots are being deleted. Keep the last [so many](crate::REMEMBERED_ROOTS) for the next
    /// [`Config::deleted`](crate::Config::deleted). That needs no sync.
    Deleted(Vec<Root>),
    /// The disk lacks nothing that this node has lost. Note that, and the current slot, for the next
    /// [`Config::has_kept_disk`](crate::Config::has_kept_disk), so that no copy has the note. That needs no sync.
    Refilled,
    /// It does, so take that note back for good.
    Depleted,
    /// See that the files of custody are still there. Report any that are not with [`Input::Lost`], and then answer
    /// with [`Input::Looked`]. One look is under way at a time.
    Look,
    /// The blocks that were on disk at the last of these, and have not been saved since, are older by
    /// this much. Keep their ages for [`Input::Aged`]. That needs no sync. It comes once a second at most.
    Age(Age),
    /// Keep these rates on disk, for the next [`Config::remembered`](crate::Config::remembered).
    /// They need no sync. It comes every few seconds at most.
    Remember(LinkRates),
    /// Keep these headers on disk, for the next [`Config::set_aside`](crate::Config::set_aside), and sync
    /// them before any later save. With `None`, or if that fails, the earlier ones must not come back.
    SetAside(Option<crate::Aside>),
    /// Keep these on disk, for the next [`Config::traces`](crate::Config::traces). They cover all that
    /// came before. It comes twice a second at most, on average.
    Traces(Vec<crate::Span>),
    /// The verdict on a root, for whichever clients are waiting. It also comes unasked.
    Answer(Root, Answer),
    /// Something to tell the chain.
    Event(Event),
}

/// A verdict, as a client wants it.
#[derive(Clone, Debug)]
pub enum Answer {
    /// These bytes re-encode to the root.
    Available(Bytes),
    /// No bytes do. The evidence is absent if it has left memory and is not on disk.
    Invalid(Option<Arc<Evidence>>),
}

impl From<&Verdict> for Answer {
    fn from(verdict: &Verdict) -> Self {
        match verdict {
            Verdict::Available(encoded) => Self::Available(encoded.block()),
            Verdict::Invalid(evidence) => Self::Invalid(Some(evidence.clone())),
        }
    }
}

/// News for the chain.
#[derive(Clone, Debug)]
pub enum Event {
    /// A header, signed by its slot's proposer, was seen for the first time.
    Announced(Box<Header>, PublicKey),
    /// The block was rebuilt and checked, or published here.
    Available(BlockId, Timing),
    /// The block's encoding is inconsistent.
    Invalid(BlockId),
    /// A block has its verdict, and no proposer's header gives it a slot. It says whether it is valid.
    Verdict(Root, bool),
    /// Too few chunks have come in a slot's time. It may still become available.
    Missing(BlockId),
    /// Chunks are on disk. The receipt covers all that this node keeps of the block.
    Custody(BlockId, Box<Receipt>),
    /// This node's own block no longer needs it.
    Dispersed(Arc<Certificate>),
    /// A proposer signed both of these for one slot.
    Equivocation(Box<[Header; 2]>),
    /// A peer looks for this root, of which this node knows nothing. The chain may have its block.
    Wanted(Root),
    /// A peer is dropped for a time.
    Banned(PeerId, Offence),
}

/// Where a block's time went at this node, counted from the first sight of its header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// Until the first checked chunk.
    pub first_chunk: Duration,
    /// Until the k-th.
    pub last_chunk: Duration,
    /// Until the verdict.
    pub verdict: Duration,
}

/// Why this node will not publish a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    /// Somebody else's turn.
    #[error("slot {0} is not this validator's; publish at its proposer, or in a slot of our own")]
    OutOfTurn(Slot),
    /// Peers would not treat it as live.
    #[error("slot {slot} is too far from the current slot, {current}; publish during the slot")]
    WrongTime {
        /// The slot asked for.
        slot: Slot,
        /// The node's current slot.
        current: Slot,
    },
    /// Peers would not relay it.
    #[error("the block has {bytes} bytes, above the network's maximum of {max}; make it smaller")]
    TooLarge {
        /// The block's length.
        bytes: u64,
        /// The configured maximum.
        max: u64,
    },
    /// Signing it would be equivocation.
    #[error("slot {0} already has the block {1}; use a later slot for other bytes")]
    AlreadySigned(Slot, Root),
    /// It may have signed for this slot before it lost its disk, and too few peers have said; or they
    /// have shown that its slot or its validator set is out of date.
    #[error("this node has not yet caught up with enough peers; start more, or run `swell doctor`")]
    CatchingUp,
}

/// What a node can say of a block that it does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// It has not come, and may yet.
    Missing,
    /// It is past retention.
    Expired,
    /// It has the block, or has given its verdict, or its disk may have it. Ask again.
    Held,
    /// It has not caught up with its peers, or lacks the evidence for another answer. Ask again.
    CatchingUp,
}

/// Why this node will not take the chain's word on a slot's proposer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposerError {
    /// Its epoch has a schedule, which says otherwise.
    #[error("slot {0} has its proposer from a schedule; give a set whose proposers are told")]
    Scheduled(Slot),
    /// The key is not in its epoch's roster.
    #[error("that key is no validator in slot {0}; give the slot's validator set first")]
    Stranger(Slot),
    /// The chain has named another.
    #[error("slot {0} already has another proposer; use a later slot for another round")]
    Taken(Slot),
    /// The chain has named tens of thousands for slots that have yet to end.
    #[error("too many proposers are named; name only those of slots that are near")]
    TooMany,
}

/// Why this node will not send items ahead.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AheadError {
    /// Somebody else's turn.
    #[error("slot {0} is not this validator's; send items ahead only for a slot of our own")]
    OutOfTurn(Slot),
    /// Peers would not take them.
    #[error("slot {slot} is not the current slot, {current}, or one of the next two; wait for it")]
    WrongTime {
        /// The slot asked for.
        slot: Slot,
        /// The node's current slot.
        current: Slot,
    },
    /// The slot's turn may be another's.
    #[error("this node lacks the validator set of slot {0}; give it that set")]
    LacksSet(Slot),
    /// They could not be in the block.
    #[error("slot {0} already has its block; send these items ahead for a later slot")]
    Published(Slot),
    /// Peers would not take so many.
    #[error("no more than {max} bytes can go ahead for one slot; leave the rest to the block")]
    TooMuch {
        /// The network's longest block.
        max: u64,
    },
}
