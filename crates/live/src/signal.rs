//! What one part of the protocol can ask of another, or tell it.
//!
//! No part may change another. It raises a [`Signal`], and the router passes that on before the
//! next input is handled or the next packet is chosen.
//!
//! A signal is a request, and others may be passed on before it. So the part that takes one checks
//! for itself whether it can act, and never asserts what the part that raised it saw.

use std::time::Duration;

use swell_codec::Root;

pub(crate) use crate::seam::Goal;
pub(crate) use crate::wire::Alias;
use crate::wire::{Hop, Message, PieceId};
use crate::{BlockId, Checked, Header, IndexSet, Offence, PeerId, Slot, Time};

#[derive(Debug)]
pub(crate) enum Signal {
    /// Queue this message, if the peer is connected.
    Send(PeerId, Message),
    /// Queue this message for a validator, a follower or an upstream, if it is connected.
    Tell(PeerId, Message),
    /// A validator, a follower or an upstream did something that no honest node does.
    Ban(PeerId, Offence),
    /// Tell a proposer, once and with no acknowledgement, which chunks have come.
    Report(PeerId, BlockId, IndexSet),
    /// Ask the peer for a sign of life.
    Probe(PeerId),
    /// Ask the peer for an acknowledgement at once, even if a delayed one is awaited.
    ProbeNow(PeerId),
    /// Keep the link to this peer open for this long, if there is one.
    Keep(PeerId, Duration),
    /// Keep the link to this peer open for this long, and dial if there is none.
    Connect(PeerId, Duration),
    /// Connect to a stranger that may have a wanted root. Such dials have a limit of their own.
    Scout(PeerId, Duration),

    /// The link to this peer has ended.
    LinkDown(PeerId),
    /// An acknowledgement has made room in a link's window, which was full.
    WindowOpen(PeerId),
    /// A piece that was sent to this peer did not arrive.
    Lost(PeerId, Shipment),
    /// The peer did something that no honest peer does.
    Offence(PeerId, Offence),
    /// The peer delivered what it owed, or did not.
    Service(PeerId, Service),
    /// The peer should get a share of the downlink.
    Grant(PeerId, Demand),
    /// So many pieces that this peer sent have been checked, and were new and wanted of it.
    Useful(PeerId, usize),
    /// The peer's useless pieces may have been no fault of its own.
    Forgive(PeerId),
    /// The lane needs at least this many contacts.
    NeedContacts { epoch: Slot, lane: usize, count: usize },
    /// A header was admitted to the catalog, or became its slot's block.
    Admitted(BlockId),
    /// A proposer has signed both of these headers for one live slot.
    Equivocation(Box<[Header; 2]>),
    /// This node's key has signed a header that the catalog has not admitted.
    OwnHeader(Box<Checked<Header>>),
    /// These aliases are about to get new meanings, while peers may still know their old ones.
    AliasesReused(IndexSet),
    /// The k-th chunk of a block has come. The first came at this time.
    Gathered(BlockId, Time),
    /// A small block has come whole, and has this root.
    Whole(Root),
    /// The holders of this block are of interest.
    Seek(BlockId, Seek),
    /// The peer did not send the chunks of this block that it claims to hold.
    ClaimFailed(BlockId, PeerId),
    /// Let this old block leave memory, since a fetch needs its place.
    MakeWay(BlockId),
    /// Start to fetch a block that is not live.
    Fetch(Root, Goal),
    /// Read these chunks back from custody.
    Load(Root, IndexSet),
    /// Seeds are about to leave, and should be tried at this many bytes a second at least.
    Seeding(f64),
    /// Most contacts hold this node's own block, so further seeds would be wasted.
    Spread(BlockId),
    /// This node's own block has lately been seeded under another slot, so askers need its allowance more.
    Repeated(BlockId),
    /// A peer has itself sent its receipt for this node's block.
    Signed(BlockId, PeerId),
    /// So many of the bytes that this collector was lately sent no longer put its control behind others'.
    Favour(PeerId, usize),
    /// Most of those who were asked have this node's own blob, whose items have this length.
    Confirmed(BlockId, u64),
    /// This node alone has another's block, and is sending it in its proposer's place. That needs so many more bytes.
    StandingIn(BlockId, usize),
}

/// Enough to send a piece again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shipment {
    pub alias: Alias,
    pub id: PieceId,
    pub hop: Hop,
}

/// How a peer did, by this node's own observation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    /// It delivered what it owed.
    Delivered,
    /// It fell behind the other sources of a block, which costs it earned weight and nothing else.
    Slow,
    /// It missed a deadline, as an honest peer does when it is busy.
    Late,
    /// It answered, and sent almost nothing of a lane that another member could deliver.
    Withheld,
}

/// The share of the downlink that a peer should fill.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Demand {
    /// A provider's or a lane-mate's share, which housekeeping renews.
    Standing(f64),
    /// A share for pieces that were asked for, until the given time.
    Request(f64, Time),
    /// The same for an overdue block. Only this may be more than the downlink is believed to carry.
    Overdue(f64, Time),
    /// A share for a validator that may send seeds now, which is renewed likewise.
    Seeds,
}

/// Why the holders of a block are of interest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Seek {
    /// Whether the whole block is needed, and not only this node's lane of it.
    pub is_urgent: bool,
    /// Whether the holders that are known so far are too few.
    pub is_short: bool,
}
