//! What the live path tells custody and signing.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Commitment, Pieces, Root, Verdict};

use crate::wire::Control;
use crate::{BlockId, Certificate, Checked, Header, IndexSet, PeerId, Time, Timing};

/// Something that has happened on the live path.
#[derive(Clone, Debug)]
pub enum Report {
    /// A link is up: to a validator, a [follower](crate::FollowerId), or at a follower an upstream.
    LinkUp(PeerId),
    /// A link has ended, and messages that were queued on it are lost.
    LinkDown(PeerId),
    /// The state of all links. It comes every 250 ms, and is the timer of custody and signing.
    Tick(Links),
    /// A peer has sent a message. Its rate limit has been applied.
    Message(PeerId, Box<Control>),
    /// A header's signature has been checked, or this node has just signed it. It may repeat, and it
    /// may be of any slot and out of turn.
    Header(Box<Checked<Header>>),
    /// A slice of a stream has been checked, or this node has just signed it.
    Slice(BlockId),
    /// Checked chunks of a root with no verdict: this node's lane of an overdue live block, or what a
    /// fetch has brought when it reaches its goal, stalls or leaves memory.
    Chunks(Commitment, Pieces),
    /// A root has its verdict: it was published here, rebuilt, or found in memory for a new header or fetch.
    /// This ends the root's [`Fetch`](super::Fetch).
    Verdict(Commitment, Verdict, Timing),
    /// The state of a standing fetch has changed. It comes once a tick at most.
    Progress(Root, Progress),
    /// A live block has had its time, or has left memory, without a verdict.
    Late(BlockId),
    /// Asks for chunks that [`Stored`](super::Command::Stored) has offered. A root has one read at a time.
    Read(Root, IndexSet),
    /// A peer asks for this node's receipt.
    ReceiptWanted {
        /// The block.
        block: BlockId,
        /// True if the proposer has waited so long that this node should fetch the block in order to sign.
        is_overdue: bool,
    },
    /// This node's own block has its certificate.
    Certified(Arc<Certificate>),
}

/// A snapshot of a node's links.
#[derive(Clone, Debug, Default)]
pub struct Links {
    /// Every link, in the order of peers.
    pub all: Vec<Link>,
    /// The links of the followers' trees that are not among those. Only tips and bulletins are reported from them.
    pub of_trees: Vec<Link>,
    /// True if a follower hears its upstreams only by their bulletins, which answer no search.
    pub are_stand_ins: bool,
    /// How many more dials the uplink and the proposer's cap allow before the next tick.
    pub dial_budget: usize,
    /// What searches may do before the next tick, if the node is short of CPU.
    pub search_budget: Option<SearchBudget>,
    /// True while the proposer's cap leaves little room for messages.
    pub is_capped: bool,
    /// The bytes a second of upkeep that followers' wishes may take: their share, or all that this node leaves unused.
    pub spare_rate: f64,
    /// The roots that the lanes are still bringing.
    pub arriving: Vec<Root>,
    /// When the last packet came on each link to a validator, in the order of peers.
    pub heard: Vec<(PeerId, Time)>,
    /// The features of each link whose peer has said which it has, in the order of peers.
    pub features: Vec<(PeerId, crate::wire::Features)>,
}

impl Links {
    /// True if both ends of the link to this peer have offered the feature.
    pub fn has_feature(&self, peer: PeerId, feature: crate::wire::Feature) -> bool {
        let found = self.features.binary_search_by_key(&peer, |it| it.0);
        found.is_ok_and(|at| self.features[at].1.has(feature))
    }

    /// True if the link to this peer is known to go without the feature.
    pub fn lacks_feature(&self, peer: PeerId, feature: crate::wire::Feature) -> bool {
        let found = self.features.binary_search_by_key(&peer, |it| it.0);
        found.is_ok_and(|at| !self.features[at].1.has(feature))
    }

    /// When the last packet came from a linked validator.
    pub fn heard_at(&self, peer: PeerId) -> Option<Time> {
        self.heard.binary_search_by_key(&peer, |it| it.0).ok().map(|at| self.heard[at].1)
    }
}

/// The part of the budget for repair that is left to searches.
#[derive(Clone, Copy, Debug)]
pub struct SearchBudget {
    /// How many questions they may send.
    pub finds: usize,
    /// How many strangers they may dial.
    pub dials: usize,
    /// How many peers' lists a check may begin to read.
    pub lists: usize,
    /// How much longer than usual an answer takes.
    pub patience: Duration,
}

/// One link.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// The other end.
    pub peer: PeerId,
    /// False once the peer has stopped answering.
    pub is_live: bool,
    /// True if this node or the deal of lanes chose the peer. No peer becomes a contact by dialling in.
    pub is_contact: bool,
    /// The smallest recent round trip, once the peer has acknowledged something.
    pub rtt: Option<Duration>,
    /// The messages that wait to go to the peer. A link with 512 is closed.
    /// It is divided by the [scale](crate::Membership::scale), as the link's own limits grow with that.
    pub backlog: usize,
}

/// How far a fetch has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Distinct checked chunks in memory or on disk.
    pub checked: u32,
    /// Distinct chunks that are checked, or that a linked peer offers.
    pub offered: u32,
    /// True while the fetch waits for this node's own memory or downlink, and not for a peer.
    pub is_queued: bool,
}
