//! A snapshot of a running node: the protocol's own, and what only the driver knows.

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_protocol::Reason;
pub use swell_protocol::addresses::{AddressEvents, AddressStatus};
pub use swell_protocol::{
    AheadStatus, BlockState, BlockStatus, CustodyStatus, LaneStatus, NextEpoch, PeerStatus, Remote,
    RosterStatus, Status as SwarmStatus, UpstreamStatus,
};

pub use crate::guards::{GuardKind, Role, SigningStatus};
pub use crate::items::{Tally, Usage};
pub use crate::prints::{EpochPrint, Mismatch, RosterPrints};
pub use crate::sentry::SentryStatus;
pub use crate::shed::Counts;
pub use crate::transport::{PathEvents, PathStatus, TransportCounters, TransportDrops};

/// What a node knows and is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct Status {
    /// Its key, slot, readiness, link rates with their confidence, lanes, peers and blocks.
    #[serde(flatten)]
    #[cfg_attr(feature = "http", schema(value_type = Object))]
    pub swarm: SwarmStatus,
    /// Why it is not ready. It is absent if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_ready: Option<Cause>,
    /// The next slot in which it may publish, if the schedule has one in sight.
    pub next_turn: Option<u64>,
    /// How long until that slot begins: zero if it has, and absent if the chain advances the slots.
    pub next_turn_in_ms: Option<u64>,
    /// The longest block that the network takes.
    pub max_block_bytes: u64,
    /// What it runs with, to compare with a roster file or another node.
    pub roster: RosterPrints,
    /// Connections that are up.
    pub connections: usize,
    /// Those of them whose path cannot carry a chunk in one piece.
    pub narrow_paths: usize,
    /// How those that have several paths stand.
    #[serde(default)]
    pub paths: PathStatus,
    /// The relays through which it sends, if it has any.
    #[serde(default)]
    pub sentries: Vec<SentryStatus>,
    /// Up to 256 of the roots that this node owes and no peer gives. Readiness does not wait for them, but repair goes on.
    #[serde(default)]
    #[cfg_attr(feature = "http", schema(value_type = Vec<String>))]
    pub unobtainable_roots: Vec<Root>,
    /// Who allows its signatures, and whether it is a spare.
    #[serde(default)]
    pub signing: SigningStatus,
    /// What it advertises, and the address records that it has of others.
    #[serde(default)]
    #[cfg_attr(feature = "http", schema(value_type = Object))]
    pub addresses: AddressStatus,
    /// The disk.
    pub store: StoreStatus,
    /// The cache of items, and what it has saved.
    #[serde(default)]
    pub items: ItemsStatus,
    /// Totals since the start.
    pub counters: Counters,
}

/// A [`Reason`] as the API gives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct Cause {
    /// A word for programs, such as `no_quorum`.
    pub reason: String,
    /// What is wrong and what to do, for people.
    pub message: String,
}

impl From<Reason> for Cause {
    fn from(reason: Reason) -> Self {
        Self { reason: reason.word().into(), message: reason.to_string() }
    }
}

/// The cache of items, and totals since the start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct ItemsStatus {
    /// What is in the cache, and what was found there.
    #[serde(flatten)]
    pub cache: Usage,
    /// What went ahead, and what came of recipes.
    #[serde(flatten)]
    pub work: Tally,
}

/// The data directory's health and size.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct StoreStatus {
    /// Why the node is taking no custody, or is falling behind with it.
    pub fault: Option<String>,
    /// The memory held by saves that the disk has not finished.
    #[serde(default)]
    pub saving_bytes: u64,
    /// Blocks of which something is in custody.
    pub custody_blocks: u64,
    /// The length of custody's files.
    pub custody_bytes: u64,
    /// Blocks of which enough is in custody to rebuild them, or to show that they are invalid.
    pub archive_blocks: u64,
    /// Always zero: whole blocks are counted in `custody_bytes`.
    pub archive_bytes: u64,
    /// Chunks in custody that have failed their check.
    pub damaged_chunks: u64,
    /// Saves that have failed.
    pub failed_saves: u64,
    /// Reads that have failed.
    pub failed_reads: u64,
    /// Always zero: a block that finds no room is counted in `failed_saves`.
    pub unarchived: u64,
}

/// Totals since the node started.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct Counters {
    /// Wire bytes sent, by purpose.
    #[cfg_attr(feature = "http", schema(value_type = BTreeMap<String, u64>))]
    pub sent_bytes: Counts,
    /// Wire bytes received, by purpose.
    #[cfg_attr(feature = "http", schema(value_type = BTreeMap<String, u64>))]
    pub received_bytes: Counts,
    /// What the protocol dropped, by cause.
    #[cfg_attr(feature = "http", schema(value_type = BTreeMap<String, u64>))]
    pub dropped: Counts,
    /// What got peers banned.
    #[cfg_attr(feature = "http", schema(value_type = BTreeMap<String, u64>))]
    pub offences: Counts,
    /// Losses, repairs and the like.
    #[cfg_attr(feature = "http", schema(value_type = BTreeMap<String, u64>))]
    pub incidents: Counts,
    /// What crossed the socket.
    pub transport: TransportCounters,
    /// What found a queue full.
    pub overflows: QueueDrops,
    /// Clients that were refused or cut off, by the limit that they met.
    #[serde(default)]
    #[cfg_attr(feature = "http", schema(value_type = BTreeMap<String, u64>))]
    pub shed: Counts,
}

/// Work that found its queue full, and clients that were turned away.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct QueueDrops {
    /// Saves, which then count as failed, and other writes.
    pub custody: u64,
    /// Reads from the disk.
    pub load: u64,
    /// Rebuilds that had not begun when their block had to leave memory.
    #[serde(default)]
    pub rebuild: u64,
    /// Always zero: whole blocks are in custody, and there is no archive.
    pub archive: u64,
    /// Clients beyond the number that may wait at once.
    pub client: u64,
}
