//! Getting the guards' permission to sign a block. Each wait has an end, and its error names what was waited for.

use std::io;
use std::time::Duration;

use swell_codec::Root;
use swell_guard::GuardFault;
use swell_protocol::Slot;
use swell_store::{GuardError, Store};
use tokio::time::{Instant, timeout};

use super::Node;
use super::jobs::permit;
use super::publish::shows_slot_ended;
use crate::error::Error;
use crate::guards::{Claimant, DISK_PATIENCE, Guards};

/// A wait this long is what has made a block miss its slot.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// One block's dealings with the guards.
pub(super) struct Permission<'a> {
    node: &'a Node,
    slot: Slot,
    /// True if the key is known to have signed the slot. The signer then allows only that root, and only the data
    /// directory's guard is asked.
    is_signed: bool,
    /// The error for the last long wait.
    delay: std::sync::Mutex<Option<Error>>,
}

impl<'a> Permission<'a> {
    pub fn new(node: &'a Node, slot: Slot, is_signed: bool) -> Self {
        Self { node, slot, is_signed, delay: None.into() }
    }

    /// Syncs that the slot may be signed, as a stream if `is_stream`.
    pub async fn reserve(&self, is_stream: bool) -> Result<(), Error> {
        let (slot, is_signed) = (self.slot, self.is_signed);
        self.on_disk(move |guards, store| match is_signed && !is_stream {
            true => store.reserve(slot),
            false => guards.files.reserve(store, slot, is_stream),
        })
        .await
    }

    /// Has the shared guard give the slot to a block or a stream, if there is such a guard.
    pub async fn claim(
        &self,
        claimant: impl Future<Output = Option<Claimant>>,
    ) -> Result<(), Error> {
        let shared = self.node.0.guards.shared.as_ref().filter(|_| !self.is_signed);
        let Some(shared) = shared else { return Ok(()) };
        let (claimant, began) = (claimant.await.ok_or(Error::Stopped)?, Instant::now());
        shared.claim(self.slot, claimant).await?;
        self.note_wait(began, |took| Error::SharedGuard(GuardFault::Unreachable(took).into()));
        Ok(())
    }

    /// Binds the slot to `root` on the disk. The slot must have been reserved and claimed.
    pub async fn record(&self, root: Root) -> Result<(), Error> {
        let (slot, is_signed) = (self.slot, self.is_signed);
        self.on_disk(move |guards, store| {
            guards.shared.iter().for_each(|shared| shared.note_first_claim(store));
            if is_signed {
                store.guard().record(slot, root)
            } else {
                guards.files.record(store, slot, root)
            }
        })
        .await
    }

    /// If the slot has ended during a long wait, gives the error for that wait.
    pub fn explain<T>(self, outcome: Result<T, Error>) -> Result<T, Error> {
        match (outcome, self.delay.into_inner().ok().flatten()) {
            (Err(error), Some(delay)) if shows_slot_ended(&error) => Err(delay),
            (outcome, _) => outcome,
        }
    }

    /// The job goes on after a timeout, and keeps its permit. Whatever it then writes only refuses more.
    async fn on_disk(
        &self,
        work: impl FnOnce(&Guards, &Store) -> Result<(), GuardError> + Send + 'static,
    ) -> Result<(), Error> {
        let (node, guards, began) = (self.node, self.node.0.guards.clone(), Instant::now());
        let job = async {
            let permit = permit(&node.0.jobs.guarding).await;
            node.on_disk(&permit, move |store| work(&guards, store)).await
        };
        let slow = |cause| Error::Guard(io::Error::new(io::ErrorKind::TimedOut, cause).into());
        let frozen = || format!("the disk has not synced it in {} s", DISK_PATIENCE.as_secs());
        timeout(DISK_PATIENCE, job).await.map_err(|_| slow(frozen()))???;
        self.note_wait(began, slow);
        Ok(())
    }

    fn note_wait(&self, began: Instant, error: impl FnOnce(String) -> Error) {
        let waited = began.elapsed();
        if let Some(mut delay) = self.delay.lock().ok().filter(|_| waited >= LONG_WAIT) {
            *delay = Some(error(format!("it took {waited:.1?}, and slot {} has ended", self.slot)));
        }
    }
}
