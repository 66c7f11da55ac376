//! What slow work costs in virtual time.
//!
//! These are constants, not timings of the run itself, so that a seed gives the same history on
//! every machine. `docs/simulator.md` says how each was measured.

use std::time::Duration;

use crate::plan::{Condition, DiskFault};

/// A fixed part, and a part for each byte.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cost {
    fixed_us: u64,
    us_per_mb: u64,
}

impl Cost {
    pub(super) fn of(self, bytes: usize) -> Duration {
        Duration::from_nanos(self.fixed_us * 1000 + self.us_per_mb * bytes as u64 / 1000)
    }
}

/// Encoding a block and committing to it.
pub(super) const ENCODE: Cost = Cost { fixed_us: 100, us_per_mb: 1000 };
/// Decoding k chunks, encoding again and comparing roots.
pub(super) const REBUILD: Cost = Cost { fixed_us: 100, us_per_mb: 1750 };
/// Seeing whether a block compresses, with no items to look for.
pub(super) const SAMPLE: Cost = Cost { fixed_us: 0, us_per_mb: 30 };
/// Looking for items in a block: in the bytes of known ones, of those that went ahead, and of none.
pub(super) const FIND_KNOWN: Cost = Cost { fixed_us: 0, us_per_mb: 1400 };
pub(super) const FIND_AHEAD: Cost = Cost { fixed_us: 0, us_per_mb: 700 };
pub(super) const FIND_NOTHING: Cost = Cost { fixed_us: 0, us_per_mb: 2400 };
/// Hashing, indexing and packing the items that a proposer sends ahead.
pub(super) const PACK: Cost = Cost { fixed_us: 50, us_per_mb: 2500 };
/// Putting a blob of those in a receiver's cache.
pub(super) const UNPACK: Cost = Cost { fixed_us: 20, us_per_mb: 250 };
/// Compressing, and expanding again, by the length of the compressed bytes.
pub(super) const COMPRESS: Cost = Cost { fixed_us: 0, us_per_mb: 6000 };
pub(super) const EXPAND: Cost = Cost { fixed_us: 0, us_per_mb: 550 };
/// Reading a recipe and putting the block together; and looking its ids up, if any items are known.
pub(super) const DRAFT: Cost = Cost { fixed_us: 100, us_per_mb: 350 };
pub(super) const LOOK_UP: Cost = Cost { fixed_us: 0, us_per_mb: 400 };
/// Filling a draft's holes from parity, encoding again and comparing roots.
pub(super) const MEND: Cost = Cost { fixed_us: 100, us_per_mb: 2000 };
/// Receiving a packet: its share of a system call, QUIC, hashing and the protocol.
pub(super) const RECEIVE: Cost = Cost { fixed_us: 1, us_per_mb: 1750 };
/// Choosing, encrypting and sending a packet.
pub(super) const SEND: Cost = Cost { fixed_us: 1, us_per_mb: 1050 };
/// Making an Ed25519 signature, and checking one.
pub(super) const SIGN: Duration = Duration::from_micros(20);
pub(super) const VERIFY: Duration = Duration::from_micros(50);
/// Moving a block between a node and its client, over HTTP on loopback.
pub(super) const HAND_OVER: Cost = Cost { fixed_us: 300, us_per_mb: 700 };
/// Appending to a file and syncing it.
const SAVE: Cost = Cost { fixed_us: 2000, us_per_mb: 2000 };
/// Reading chunks back and checking them.
pub(super) const LOAD: Cost = Cost { fixed_us: 300, us_per_mb: 2000 };
/// Signing a BLS share, and checking a sum of shares.
pub(super) const BLS_SIGN: Duration = Duration::from_micros(200);
pub(super) const BLS_CHECK: Duration = Duration::from_micros(2000);
/// How many syncs the signing guard takes, one after another, before a block may be signed.
pub(super) const GUARD_SYNCS: u32 = 1;

/// Writing so many bytes and syncing them, on a disk that may be slow.
pub(super) fn save(bytes: usize, condition: &Condition) -> Duration {
    match condition.disk_fault {
        Some(DiskFault::Slow(delay)) => SAVE.of(bytes) + delay,
        _ => SAVE.of(bytes),
    }
}

/// How long packets that take this much CPU hold up the network thread. Once it is behind, it has two helpers.
pub(super) fn with_helpers(cpu: Duration) -> Duration {
    const BEHIND: Duration = Duration::from_micros(750);
    cpu.min(BEHIND) + cpu.saturating_sub(BEHIND) / 3
}
