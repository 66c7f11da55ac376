//! Gathers a [`Status`] from the driver's parts.

use super::Driver;
use crate::prints::Settings;
use crate::status::{Counters, Counts, ItemsStatus, Status, StoreStatus, SwarmStatus};

/// The status stays small however much is lacking.
const MAX_LISTED_ROOTS: usize = 256;

/// What the status, the log and the readiness check say of a disk that does not keep up.
const SLOW_DISK: &str = "the disk is too slow, so this node's custody and its own blocks are \
    late; find what else uses the disk, or use a faster one";

/// What the log and the readiness check say of a disk that takes nothing.
const FAILING_DISK: &str = "the disk is full or failing, so this node keeps new blocks only in \
    memory, and signs no receipts; see swell status, and make room or replace the disk";

/// What they say of a disk that refuses a file.
const FAULTY_FILE: &str = "the disk has failed to read or write one of this node's files; swell \
    status names it, so make room, or check or replace the disk";

/// What they say of a node whose validator set is not its peers'.
const OUTVOTED: &str = "this node's roster differs from that of validators with over a third \
    of the stake, or of all its upstreams; fetch the network's roster and reload, or have the chain give its validator set";

/// What they say of a node whose settings are not its peers'.
const OTHER_SETTINGS: &str = "most of this node's peers have another slot_ms, rounds_per_height, \
    retained_slots or max_block_bytes; fetch the network's roster, and restart";

/// What they say of a node that was given two sets for its slot.
const DISPUTED: &str = "this node's roster conflicts with a validator set that it took before; \
    see swell status";

/// What they say of a node whose peers have left its slot behind.
const BEHIND: &str = "this node's slot is far behind its peers'; check its clock, or have its \
    chain tell it the slot";

/// What they say of a node that lacks custody which its peers have.
const REFILLING: &str = "this node is fetching the custody that it lacks; swell status shows how \
    much is left, and no other node's disk should be emptied until it is done";

/// What they say of a process that has yielded to another with its key.
const STANDBY: &str = "another node is running with this key, so this one stands by and signs nothing; \
    it takes over if that node stops, so stop one of them unless this is a spare";

/// What they say of a process that may not sign its coming turns.
const WITHHOLDING: &str = "another process with this key may have signed this node's coming turns; \
    it is ready once those have passed, and most of the other validators have granted it the key";

/// What they say of a node that is being drained.
const DRAINING: &str = "this node is draining, and confirms nothing new; wipe its disk once swell drain \
    succeeds, or run swell drain --cancel";

/// What they say of a node whose last validator set is over.
const SET_ENDED: &str = "this node's validator set has ended; give it the next one";

/// What they say of a node that knows of its slot's validator set, and does not have it.
const LACKS_SET: &str = "this node lacks the validator set of its slot; see swell status";

impl Driver {
    /// What to tell the operator of a node that is not ready, unless it only lacks peers.
    pub fn cause_of_unreadiness(&self) -> Option<&'static str> {
        let swarm = self.swarm();
        let causes = [
            (swarm.is_standby(), STANDBY),
            (swarm.is_draining(), DRAINING),
            (self.is_set_disputed(), DISPUTED),
            (self.has_set_ended(), SET_ENDED),
            (swarm.is_outvoted(), OUTVOTED),
            (self.lacks_set(swarm.slot()), LACKS_SET),
            (swarm.is_outvoted_on_settings(), OTHER_SETTINGS),
            (swarm.is_behind(), BEHIND),
            (swarm.is_disk_failing(), FAILING_DISK),
            (self.store().lasting_fault().is_some(), FAULTY_FILE),
            (swarm.is_disk_slow(), SLOW_DISK),
            (swarm.is_caught_up() && swarm.is_refilling(), REFILLING),
            (swarm.withholds_turns(), WITHHOLDING),
        ];
        causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause))
    }
}

impl Status {
    pub(crate) fn of(driver: &Driver, max_block_bytes: u64, settings: Settings) -> Self {
        let (swarm, store) = (driver.swarm(), driver.store());
        let (counters, usage) = (swarm.counters(), store.usage());
        let next_turn = driver.next_turn();
        let until_turn = driver.timetable.as_ref().zip(next_turn).map(|(t, slot)| t.until(slot));
        let (connections, narrow_paths) = driver.transport.connections();
        let fault = store.health().err().map(|fault| fault.to_string());
        let fault = fault.or_else(|| driver.fault_of_sets());
        Self {
            swarm: SwarmStatus { ready: driver.is_ready(), ..swarm.status() },
            next_turn,
            next_turn_in_ms: until_turn.map(|span| span.as_millis() as u64),
            max_block_bytes,
            roster: settings.prints(driver.addresses.prints()),
            connections,
            narrow_paths,
            unobtainable_roots: swarm.unobtainable().into_iter().take(MAX_LISTED_ROOTS).collect(),
            store: StoreStatus {
                fault: fault.or_else(|| swarm.is_disk_slow().then(|| SLOW_DISK.into())),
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
