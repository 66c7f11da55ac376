//! What must allow a signature besides the data directory's guard: a second file beside the key, or a shared guard.
//!
//! Each only adds refusals. A block whose header this key is known to have signed needs neither, since the signer then
//! allows no other root.

mod settings;
mod shared;
mod status;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};

use swell_codec::Root;
use swell_guard::GuardFault;
use swell_protocol::{GuardMode, Slot, Swarm};
use swell_store::{GuardError, SecondGuard, Store};

pub use self::settings::{GuardInit, GuardSettings, GuardSetupError, Network};
pub use self::shared::{Claimant, SharedLink, hash_block};
pub use self::status::{GuardKind, Role, SigningStatus};
use crate::driver::crew::Crew;
use crate::reserver::Step;

/// More jobs for the second file than this run on their callers' threads.
const MAX_SECOND_JOBS: usize = 4;

/// A running node's guards.
pub struct Guards {
    kind: GuardKind,
    second: Option<Arc<SecondGuard>>,
    /// The second file's thread, from its first use on. Starting one for each block took longer than a fast disk's sync.
    second_crew: OnceLock<Option<Crew>>,
    pub shared: Option<SharedLink>,
    /// True while the log has said that this spare will not take over by itself.
    has_warned: AtomicBool,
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

    /// Syncs in both files that `slot` may be signed, as a stream if `is_stream`.
    pub fn reserve(&self, store: &Store, slot: Slot, is_stream: bool) -> Result<(), GuardError> {
        let first = || {
            store.reserve(slot)?;
            if is_stream { store.guard().begin_stream(slot) } else { Ok(()) }
        };
        self.in_both(first, move |second| second.reserve(slot))
    }

    /// Binds a reserved slot to `root` in both files.
    pub fn record(&self, store: &Store, slot: Slot, root: Root) -> Result<(), GuardError> {
        match &self.second {
            Some(second) => second.record_with(store.guard(), slot, root),
            None => store.guard().record(slot, root),
        }
    }

    /// Does a step of the reserver's, which so learns the time of the slower file.
    pub fn prepare(&self, store: &Store, step: Step) -> Result<(), GuardError> {
        let first = store.guard();
        match step {
            Step::Probe => self.in_both(|| Ok(first.probe()?), |second| Ok(second.probe()?)),
            Step::Reserve(slot) => {
                self.in_both(|| first.reserve_early(slot), move |second| second.reserve_early(slot))
            }
        }
    }

    /// Frees the slots that were only reserved early. If this fails, the next process loses that turn.
    pub fn release_early(&self, store: &Store) {
        self.in_both(|| Ok(store.guard().release_early()?), |it| Ok(it.release_early()?)).ok();
    }

    /// Runs the two at once, so that a block waits for one sync. With no thread to spare, they take turns.
    fn in_both(
        &self,
        on_first: impl FnOnce() -> Result<(), GuardError>,
        on_second: impl Fn(&SecondGuard) -> Result<(), GuardError> + Copy + Send + 'static,
    ) -> Result<(), GuardError> {
        let Some(second) = &self.second else { return on_first() };
        let crew = || Crew::new("second", 1, 0, MAX_SECOND_JOBS).ok();
        let ((done, outcome), lent) = (mpsc::channel(), second.clone());
        let job = move || _ = done.send(on_second(&lent));
        // A job that the crew refuses is dropped, and so ends the wait for its outcome.
        if let Some(crew) = self.second_crew.get_or_init(crew) {
            crew.spawn(job);
        } else {
            drop(job);
        }
        on_first().and(outcome.recv().unwrap_or_else(|_| on_second(second)))
    }

    /// True if one of them would refuse any new block for `slot`. It never waits.
    pub fn is_used(&self, slot: Slot) -> bool {
        self.second.as_ref().is_some_and(|second| second.is_used(slot))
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
