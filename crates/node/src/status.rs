//! A snapshot of a running node: the protocol's own, and what only the driver knows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::driver::Driver;
use crate::{QueueDrops, RosterPrints, TransportCounters};

/// Counts by name.
pub type Counts = BTreeMap<String, u64>;

/// What a node knows and is doing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Its key, slot, readiness, lanes, peers and blocks.
    #[serde(flatten)]
    #[schema(value_type = Object)]
    pub swarm: swell_protocol::Status,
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
    /// The disk.
    pub store: StoreStatus,
    /// Totals since the start.
    pub counters: Counters,
}

/// The data directory's health and size.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoreStatus {
    /// Why the node is taking no custody, if it is not.
    pub fault: Option<String>,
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
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    /// Wire bytes sent, by purpose.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub sent_bytes: Counts,
    /// Wire bytes received, by purpose.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub received_bytes: Counts,
    /// What the protocol dropped, by cause.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub dropped: Counts,
    /// What got peers banned.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub offences: Counts,
    /// Losses, repairs and the like.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub incidents: Counts,
    /// What crossed the socket.
    pub transport: TransportCounters,
    /// What found a queue full.
    pub overflows: QueueDrops,
    /// Clients that were refused or cut off, by the limit that they met.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub shed: Counts,
}

impl Status {
    pub(crate) fn of(driver: &Driver, max_block_bytes: u64, settings: String) -> Self {
        let (swarm, store) = (driver.swarm(), driver.workers.store());
        let (counters, usage) = (swarm.counters(), store.usage());
        let next_turn = swarm.next_turn();
        let until_turn = driver.timetable.as_ref().zip(next_turn).map(|(t, slot)| t.until(slot));
        let (connections, narrow_paths) = driver.transport.connections();
        Self {
            swarm: swarm.status(),
            next_turn,
            next_turn_in_ms: until_turn.map(|span| span.as_millis() as u64),
            max_block_bytes,
            roster: RosterPrints { settings, epochs: driver.addresses.prints() },
            connections,
            narrow_paths,
            store: StoreStatus {
                fault: store.health().err().map(|fault| fault.to_string()),
                custody_blocks: usage.custody_blocks,
                custody_bytes: usage.custody_bytes,
                archive_blocks: usage.whole_blocks,
                archive_bytes: 0,
                damaged_chunks: usage.damaged_chunks,
                failed_saves: usage.failed_saves,
                failed_reads: usage.failed_reads,
                unarchived: 0,
            },
            counters: Counters {
                sent_bytes: counts(counters.sent_bytes.iter()),
                received_bytes: counts(counters.received_bytes.iter()),
                dropped: counts(counters.dropped.iter()),
                offences: counts(counters.offences.iter()),
                incidents: counts(counters.incidents.iter()),
                transport: driver.transport.counters(),
                overflows: driver.workers.dropped,
                shed: driver.clients.shed.by_name(),
            },
        }
    }
}

fn counts(tally: impl Iterator<Item = (&'static str, u64)>) -> Counts {
    tally.map(|(name, count)| (name.into(), count)).collect()
}
