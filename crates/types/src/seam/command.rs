//! What custody and signing ask of the live path.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Commitment, Encoded, Pieces, Root};

use crate::wire::Control;
use crate::{
    Checked, DiskError, Dropped, Header, Incident, IndexSet, Offence, PeerId, Receipt, Slot, Time,
};

/// Something for the live path to do.
#[derive(Clone, Debug)]
pub enum Command {
    /// Send a message, once and in order, if the peer is linked.
    Send(PeerId, Box<Control>),
    /// Keep a link to this validator for this long. Dial if there is none, subject to back-off.
    Dial(PeerId, Duration),
    /// Dial a stranger for a search, if the node can afford that. Otherwise it is the same as [`Dial`](Self::Dial).
    Scout(PeerId, Duration),
    /// Keep the link to this peer for this long, if there is one.
    Keep(PeerId, Duration),
    /// The peer has done something that no honest peer does.
    Ban(PeerId, Offence),
    /// Count something that was dropped.
    Dropped(Dropped),
    /// Count an incident.
    Incident(Incident),
    /// A header has come from a peer's list or evidence, or from the disk. Its block goes live if its
    /// slot is, and a recent block of this node's own stays under the proposer's cap.
    Header {
        /// The header.
        header: Box<Checked<Header>>,
        /// For a header from the disk, the node's running time since it was saved.
        age: Option<Duration>,
    },
    /// These are all the chunks of a root that can now be read. An empty set withdraws the root.
    Stored(Commitment, IndexSet),
    /// The answer to [`Read`](super::Report::Read). A chunk that is left out is damaged or gone.
    Read(Root, Result<Pieces, DiskError>),
    /// Fetch a root until its verdict, its goal or [`Cancel`](Self::Cancel). It replaces the root's earlier fetch,
    /// and keeps that one's progress and holders.
    Fetch(Box<Fetch>),
    /// End the fetch of a root.
    Cancel(Root),
    /// Serve a block from memory to these peers, for as long as they draw on it.
    Lend(Arc<Encoded>, Vec<PeerId>),
    /// The header and the first k chunks are synced. Give this receipt to those who need it.
    Receipt(Box<(Header, Receipt)>),
    /// The node's standing among its peers has changed.
    Standing(Standing),
    /// So many peers have told this process what its key has signed.
    Evidence {
        /// The number of peers.
        answers: usize,
        /// True once no more are needed. Until then, dials go ahead of other overhead.
        is_complete: bool,
    },
}

/// A standing order to get a root's chunks: from this node's own disk first, and then from peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    /// The root's commitment. Custody has checked its length.
    pub commitment: Commitment,
    /// A header of the root, if one is known. It shows who keeps which lane, and whom to ask last.
    pub header: Option<Header>,
    /// What to get.
    pub goal: Goal,
    /// Linked peers that say they have the root. They are asked first.
    pub holders: Vec<PeerId>,
    /// Whom the fetch is for.
    pub priority: Priority,
}

/// What a fetch must bring.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Goal {
    /// Any k chunks.
    Block,
    /// These chunks. If no peer offers them, the whole block is fetched, since they follow from it.
    Chunks(IndexSet),
}

/// Whom a fetch is for. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A client that has waited since this time.
    Client(Time),
    /// A peer or follower that cannot reach the holder. The block is then served from memory, as a loan to it.
    Relay(PeerId),
    /// This node's custody.
    Repair,
}

/// What peers have shown of this node's slot and validator set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// True if validators with over a third of the stake are beyond this node's live slots.
    pub is_behind: bool,
    /// True if validators with over a third of the stake, and more than are level with this node, are before its live slots.
    /// Only a node whose slots follow its clock can be ahead in this way.
    pub is_clock_ahead: bool,
    /// True if so many validators use another set that one of them is honest.
    pub is_outvoted: bool,
    /// The first slot of an epoch that a quorum still uses, although this node is behind or outvoted.
    pub confirmed_epoch: Option<Slot>,
    /// From this slot on, an honest validator has a set that this node lacks.
    pub unknown_set_from: Option<Slot>,
    /// Where the first and the last begin of the past sets that an honest validator has, and this node lacks.
    pub missed_sets: Option<[Slot; 2]>,
    /// The same for the sets that have no retained slot, though a fast chain may still owe their blocks.
    pub lacked_past: Option<[Slot; 2]>,
    /// The first slot of such a set that has a validator who is in no later one.
    pub lacked_leavers: Option<Slot>,
    /// Where the first and the last begin of this node's own past sets that honest validators did not go by.
    pub contested_sets: Option<[Slot; 2]>,
    /// An honest validator has no room for the sets before this slot, so it cannot name those that this node lacks.
    pub unnamed_before: Slot,
    /// From this slot on, this node has all the past sets that an honest validator has named.
    pub shared_from: Option<Slot>,
    /// True while the peers that would know of another set are within reach, and have named this node's.
    pub is_set_named: bool,
}
