//! The NAT in front of a follower that is `behind_nat`. It filters, and translates no address.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::testnet::setup::Setup;

/// How long a peer may answer a datagram. It is Linux's default, and among the shortest in use.
const MAPPING_LIFE: Duration = Duration::from_secs(30);

/// Lets in only the peers that its node has lately sent to. Clones share the mappings.
#[derive(Clone)]
pub struct Nat {
    life: Duration,
    /// By peer, in nanoseconds of the monotonic clock.
    open_until: Arc<[AtomicU64]>,
}

impl Nat {
    /// The NAT of this node, if it has one. A validator `behind_nat` only lacks an address in the roster.
    pub fn of(setup: &Setup, index: usize) -> Option<Self> {
        let nodes = &setup.plan.validators;
        (setup.plan.is_follower(index) && nodes[index].behind_nat).then(|| Self {
            life: MAPPING_LIFE.mul_f64(setup.stretch),
            open_until: nodes.iter().map(|_| AtomicU64::new(0)).collect(),
        })
    }

    pub fn open(&self, now: Duration, peer: usize) {
        self.open_until[peer].store((now + self.life).as_nanos() as u64, Relaxed);
    }

    pub fn admits(&self, now: Duration, peer: usize) -> bool {
        now < Duration::from_nanos(self.open_until[peer].load(Relaxed))
    }
}
