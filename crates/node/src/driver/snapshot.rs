//! Gathers a [`Status`] from the driver's parts.

use swell_protocol::Reason;

use super::Driver;
use crate::prints::Settings;
use crate::status::{Cause, Counters, Counts, ItemsStatus, Status, StoreStatus, SwarmStatus};

/// The status stays small however much is lacking.
const MAX_LISTED_ROOTS: usize = 256;

impl Status {
    pub(crate) fn of(driver: &mut Driver, max_block_bytes: u64, settings: Settings) -> Self {
        let readiness = driver.readiness();
        let (swarm, store) = (driver.swarm(), driver.store());
        let (counters, usage) = (swarm.counters(), store.usage());
        let next_turn = driver.next_turn();
        let until_turn = driver.timetable.as_ref().zip(next_turn).map(|(t, slot)| t.until(slot));
        let (connections, narrow_paths) = driver.transport.connections();
        let fault = store.health().err().map(|fault| fault.to_string());
        let fault = fault.or_else(|| driver.fault_of_sets());
        let mut status = SwarmStatus { ready: readiness.is_ok(), ..swarm.status() };
        let epochs = swarm.live().members().epochs();
        for peer in &mut status.peers {
            let id = epochs.iter().find_map(|epoch| epoch.find(&peer.key));
            peer.remote.address = id.and_then(|id| driver.transport.address_of(id));
        }
        for (nth, upstream) in (0..).zip(&mut status.upstreams) {
            upstream.remote.address = driver.transport.address_of(swell_protocol::PeerId(nth));
        }
        Self {
            swarm: status,
            not_ready: readiness.err().map(Cause::from),
            next_turn,
            next_turn_in_ms: until_turn.map(|span| span.as_millis() as u64),
            max_block_bytes,
            roster: settings.prints(driver.addresses.prints()),
            connections,
            narrow_paths,
            paths: driver.transport.path_status(driver.now.time),
            sentries: driver.transport.sentries().map(|it| it.status()).unwrap_or_default(),
            unobtainable_roots: swarm.unobtainable().into_iter().take(MAX_LISTED_ROOTS).collect(),
            signing: driver.guards.status(swarm),
            addresses: swarm.directory().status(),
            store: StoreStatus {
                fault: fault.or_else(|| {
                    swarm.is_disk_slow(driver.now.time).then(|| Reason::DiskSlow.to_string())
                }),
                saving_bytes: swarm.saving_bytes(),
                custody_blocks: usage.custody_blocks,
                custody_bytes: usage.custody_bytes,
                archive_blocks: usage.whole_blocks,
                archive_bytes: 0,
                damaged_chunks: usage.damaged_chunks,
                failed_saves: usage.failed_saves,
                failed_reads: usage.failed_reads,
                unarchived: 0,
            },
            items: ItemsStatus {
                cache: driver.items.stock.usage(),
                work: driver.items.planner.tally(),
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
