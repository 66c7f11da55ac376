//! What must allow a signature besides the protocol: the guard files of this host, and any shared guard.
//!
//! Each only adds refusals. A block whose header this key is known to have signed needs only the data directory's file, since the signer then
//! allows no other root.

mod files;
#[cfg(feature = "etcd")]
pub mod floor;
mod places;
mod settings;
mod shared;
mod status;
mod yielding;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use swell_guard::GuardFault;
use swell_protocol::{GuardMode, Slot, Swarm};
use swell_store::Store;

pub use self::files::{DISK_PATIENCE, GuardFiles};
pub use self::settings::{GuardInit, GuardSettings, GuardSetupError, Network};
pub use self::shared::{Claimant, SharedLink, hash_block};
pub use self::status::{GuardKind, Role, SigningStatus};

/// A running node's guards.
pub struct Guards {
    kind: GuardKind,
    pub files: GuardFiles,
    pub shared: Option<SharedLink>,
    /// True while the log has said that this spare will not take over by itself.
    has_warned: AtomicBool,
    yielding: Mutex<yielding::Yielding>,
}

impl Guards {
    /// What the protocol must know of them.
    pub fn mode(&self) -> GuardMode {
        match (&self.shared, self.kind) {
            (Some(shared), _) => GuardMode::Shared(shared.id()),
            (None, GuardKind::Local) => GuardMode::Local,
            (None, _) => GuardMode::Peers,
        }
    }

    /// True if one of them would refuse any new block for `slot`. It never waits.
    pub fn is_used(&self, store: &Store, slot: Slot) -> bool {
        self.files.is_used(store, slot)
            || self.shared.as_ref().is_some_and(|shared| slot < shared.floor())
    }

    /// Why the shared guard cannot be used, if there is one.
    pub fn fault(&self) -> Option<GuardFault> {
        self.shared.as_ref()?.fault()
    }

    /// Logs that this process has become a spare that will not take over after a crash.
    pub fn warn_of_spare(&self, swarm: &Swarm) {
        let needs_promotion = self.needs_promotion(swarm);
        if needs_promotion && !self.has_warned.swap(true, Relaxed) {
            tracing::warn!(
                "this node is a spare with no shared guard, so it will not take over if the active node \
                 crashes; run `swell promote` then, or give the key a guard with `swell guard init`"
            );
        }
        self.has_warned.fetch_and(needs_promotion, Relaxed);
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
