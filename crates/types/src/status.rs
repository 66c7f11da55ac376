//! A snapshot of a node, for its operator.

use serde::{Deserialize, Serialize};
use swell_codec::Root;

use crate::{Confidence, PublicKey, Slot};

/// What a node knows and is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// This validator.
    pub key: PublicKey,
    /// The current slot.
    pub slot: Slot,
    /// The first slot of the current epoch.
    pub epoch: Slot,
    /// The size of the current roster.
    pub validators: usize,
    /// The next epoch, if the node has been given one.
    #[serde(default)]
    pub next_epoch: Option<NextEpoch>,
    /// How its peers' validator sets compare with its own.
    #[serde(default)]
    pub peer_rosters: RosterStatus,
    /// This validator's lane, if it is in the current roster.
    pub lane: Option<usize>,
    /// Whether it has caught up with its peers, has providers for at least half of the lanes, is not
    /// [outvoted](RosterStatus::outvoted), has a disk that keeps up, and is not [refilling](CustodyStatus::refilling) it.
    /// A follower needs only the disk, and one upstream that answers.
    pub ready: bool,
    /// The custody that it lacks.
    #[serde(default)]
    pub custody: CustodyStatus,
    /// True once a drain has ended: all that this node has confirmed is confirmed elsewhere, or has expired.
    #[serde(default)]
    pub safe_to_wipe: bool,
    /// True if another process runs with this key, and this one has yielded to it.
    #[serde(default)]
    pub standby: bool,
    /// How many peers take its lane from it.
    pub subscribers: usize,
    /// The rate that it believes its uplink to carry.
    pub up_mbps: f64,
    /// What that rests on.
    #[serde(default)]
    pub up_confidence: Confidence,
    /// The rate that it believes its downlink to carry.
    pub down_mbps: f64,
    /// What that rests on.
    #[serde(default)]
    pub down_confidence: Confidence,
    /// True if another flow, such as a TCP upload, keeps a queue in front of the uplink.
    #[serde(default)]
    pub up_shared: bool,
    /// The share of the last slot in which it wanted all the CPU that it can get.
    #[serde(default)]
    pub cpu_load: f64,
    /// What its CPU carries, if that is less than its link does. It tells its peers no higher rate.
    #[serde(default)]
    pub cpu_limit_mbps: Option<f64>,
    /// The length of the block that the network can take in a slot now. A chain that keeps to it builds no backlog.
    #[serde(default)]
    pub advised_block_bytes: u64,
    /// How long over a third of the stake needs for the blocks that are queued for it, in seconds.
    #[serde(default)]
    pub backlog_s: f64,
    /// The share of its own downlink that live blocks have lately needed. Over 1, the link is too slow for the chain.
    #[serde(default)]
    pub downlink_load: f64,
    /// True while it leaves out whole blocks for that reason. It fetches them when it has room, or a client asks.
    #[serde(default)]
    pub leaves_out_blocks: bool,
    /// Where it gets each lane.
    pub lanes: Vec<LaneStatus>,
    /// Its links.
    pub peers: Vec<PeerStatus>,
    /// The blocks of the retained slots, oldest first.
    pub blocks: Vec<BlockStatus>,
    /// The retained slots for which it has sent or passed on items, oldest first.
    #[serde(default)]
    pub ahead: Vec<AheadStatus>,
    /// How many followers it is serving.
    #[serde(default)]
    pub followers: usize,
    /// How many stripes of each block it can push to followers at the recent peak load.
    #[serde(default)]
    pub seats: u32,
    /// How many of those nobody has. If all relays have none, followers that join must wait for their blocks.
    #[serde(default)]
    pub free_seats: u32,
    /// The nodes at which a follower has seats: upstreams, other validators and relays.
    #[serde(default)]
    pub sources: Vec<UpstreamStatus>,
    /// Whom it follows. A validator follows nobody.
    #[serde(default)]
    pub upstreams: Vec<UpstreamStatus>,
}

/// What a validator owes to custody, and does not have on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustodyStatus {
    /// Whether it is still learning of the retained blocks or fetching them, after a start or a loss. It is not ready then.
    pub refilling: bool,
    /// The blocks of which something is still to be fetched.
    pub to_fetch: usize,
    /// The blocks of which no peer gives what it lacks. They are sought all the same.
    pub unobtainable: usize,
    /// True while the node is being drained. It then serves, is not ready, and confirms nothing.
    #[serde(default)]
    pub draining: bool,
    /// While it is drained, the roots that are not yet confirmed elsewhere.
    #[serde(default)]
    pub to_hand_over: usize,
}

/// One of a follower's upstreams.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpstreamStatus {
    /// The upstream.
    pub key: PublicKey,
    /// The smallest round trip to it, if it is connected and answers.
    pub rtt_ms: Option<f64>,
    /// Wire bytes of the pieces that it was the first to bring.
    pub useful_bytes: u64,
    /// Its build, features and address, if it is connected.
    #[serde(flatten)]
    pub remote: Remote,
}

/// An epoch that has yet to begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextEpoch {
    /// The slot at which it takes over.
    pub first_slot: Slot,
    /// The size of its roster.
    pub validators: usize,
    /// Whether this validator is in it.
    pub is_member: bool,
}

/// What other validators, or a follower's upstreams, say of their own validator sets. Any of them may lie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RosterStatus {
    /// How many have said which they go by.
    pub heard: usize,
    /// Those of them that go by another set now.
    pub differing: usize,
    /// Their share of all stake, from 0 to 1.
    pub differing_stake: f64,
    /// Whether they hold over a third of the stake, and more than those that agree. At a follower,
    /// which counts no stake, whether all of them differ.
    pub outvoted: bool,
    /// Those that go by the same set now, and will not: one of the two lacks a coming epoch.
    pub other_next_epoch: usize,
    /// Those with another length of slot, number of rounds, retention or longest block.
    pub other_settings: usize,
    /// Whether those outvote this node in the same way, leaving out any that only have a lower limit on blocks.
    #[serde(default)]
    pub outvoted_on_settings: bool,
}

/// The items that went ahead for one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AheadStatus {
    /// The slot.
    pub slot: Slot,
    /// Wire bytes that this node has sent for them: chunks, proofs and control.
    pub sent_bytes: u64,
    /// The part of those that was for its own items, before their block was published.
    #[serde(default)]
    pub own_bytes: u64,
}

/// One lane, as this node sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneStatus {
    /// How many members the roster gives it.
    pub members: usize,
    /// How many of them this node has a working link to.
    pub linked: usize,
    /// The member that it subscribes to. It has none in its own lane.
    pub provider: Option<PublicKey>,
}

/// One link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer.
    pub key: PublicKey,
    /// Its lane in the current epoch.
    pub lane: Option<usize>,
    /// The smallest round trip seen lately.
    pub rtt_ms: f64,
    /// Whether it has stopped answering.
    pub silent: bool,
    /// Its build, features and address.
    #[serde(flatten)]
    pub remote: Remote,
}

/// The other end of a link. Only the address has been checked.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Remote {
    /// What it calls its build, in 64 printable ASCII characters at most. It is absent until the peer has said.
    pub build: Option<String>,
    /// The features that it offers. One that this node does not know is named by its bit, as in `bit-12`.
    pub features: Vec<String>,
    /// Where its packets come from. Only a node's driver knows this.
    pub address: Option<std::net::SocketAddr>,
}

/// How far a block has come at this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockState {
    /// Its header is known.
    Announced,
    /// Its chunks are being gathered or rebuilt.
    Receiving,
    /// An earlier process left k chunks of it in custody. It is rebuilt when it is asked for.
    Archived,
    /// It re-encoded to its root.
    Available,
    /// It did not.
    Invalid,
}

/// One block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockStatus {
    /// Its slot. There is none if it was supplied, or fetched without its proposer's header.
    pub slot: Option<Slot>,
    /// The key that has signed its header, if it has a slot.
    #[serde(default)]
    pub proposer: Option<PublicKey>,
    /// Its root.
    pub root: Root,
    /// Its length.
    pub block_bytes: u64,
    /// How far it has come.
    pub state: BlockState,
    /// From the first sight of its header to the verdict.
    pub verdict_ms: Option<f64>,
    /// How many of its chunks this node has acknowledged.
    pub custody_chunks: u32,
    /// Wire bytes that this node has sent for it and its recipe: chunks, proofs and control.
    pub sent_bytes: u64,
}

impl BlockStatus {
    /// The block's name. Without a header it is that of its root.
    pub fn id(&self) -> crate::BlockId {
        let (signed, root) = (self.slot.zip(self.proposer), self.root);
        signed.map_or(crate::BlockId::of_root(root), |(slot, proposer)| crate::BlockId {
            slot,
            proposer,
            root,
        })
    }
}
