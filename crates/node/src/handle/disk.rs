//! The handle's use of the disk. A frozen disk reports no error, and a job that has begun cannot be cancelled. So
//! the calls that wait for the disk give up by themselves, and leave their jobs to end when it thaws.

use std::sync::Arc;
use std::time::Duration;

use swell_store::Store;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use super::jobs::{Permit, permit, run_blocking};
use crate::error::Error;
use crate::shed::Shed;

/// A disk that takes longer than this over one job has stopped working.
pub(crate) const DISK_PATIENCE: Duration = Duration::from_secs(10);
/// A supply waits longer for one write. A busy disk can take 15 s over a sync, and a chain that is refused loses its vote.
pub(super) const SUPPLY_PATIENCE: Duration = Duration::from_secs(18);
const STEPS_COUNTED_EVERY: Duration = Duration::from_millis(500);

impl Node {
    /// Runs `work` on a blocking thread, which keeps the permit until it is over.
    pub(super) async fn on_disk<T: Send + 'static>(
        &self,
        permit: &Permit,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.on_disk_in_steps(permit, |_| 0, work).await
    }

    /// Runs `work` that may take many writes. Its patience begins afresh whenever the count of `steps` changes.
    pub(super) async fn on_disk_in_steps<T: Send + 'static>(
        &self,
        permit: &Permit,
        steps: fn(&Store) -> u64,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let count = || self.0.store.upgrade().map(|store| steps(&store));
        let stall = async {
            let (mut counted, mut since) = (None, Instant::now());
            while since.elapsed() < DISK_PATIENCE {
                sleep(STEPS_COUNTED_EVERY).await;
                let now = count();
                if counted.replace(now).is_some_and(|before| before != now) {
                    since = Instant::now();
                }
            }
        };
        let store = self.0.store.clone();
        let job = run_blocking(permit, move || Some(work(&*store.upgrade()?)));
        tokio::select! {
            biased;
            outcome = job => outcome?.ok_or(Error::Stopped),
            () = stall => Err(self.stalled()),
        }
    }

    /// Waits for a permit of this kind, and then for a read. Together they have [`DISK_PATIENCE`].
    pub(crate) async fn read_disk<T: Send + 'static>(
        &self,
        kind: &Arc<Semaphore>,
        read: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let kind = kind.clone();
        let reading =
            self.unattended(async move |node| node.on_disk(&permit(&kind).await, read).await);
        timeout(DISK_PATIENCE, reading).await.map_err(|_| self.stalled())?
    }

    /// Waits for a call that needs the node's own writes, however long it queues, while no write takes longer than `patience`.
    pub(super) async fn unless_disk_stalls<T>(
        &self,
        patience: Duration,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let stall = async {
            loop {
                let write_time = self.ask(|driver| driver.disk.write_time()).await?;
                match patience.checked_sub(write_time) {
                    Some(left) => sleep(left).await,
                    None => return Err(self.stalled()),
                }
            }
        };
        tokio::select! {
            biased;
            outcome = call => outcome,
            outcome = stall => outcome,
        }
    }

    fn stalled(&self) -> Error {
        self.shed(Shed::Unreadable, Error::DiskStalled)
    }
}
