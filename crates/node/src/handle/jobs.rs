//! Permits for the handle's blocking work.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::Error;

/// Each holds three times its block in memory while it is encoded. Others wait their turn.
const MAX_PUBLISHING: usize = 2;

/// Syncs of the signing guard, at once. One may be stuck, while another finds the directory replaced.
const MAX_GUARDING: usize = 2;

/// Reads of single chunks, at once. They are short, and more would compete with custody for the disk.
const MAX_READING: usize = 4;

/// Checks of certificates, at once. They need no disk, so they must not wait behind reads that hang.
const MAX_VERIFYING: usize = 4;

/// Blocks that are read and rebuilt for the feed's readers, at once.
pub(crate) const MAX_FEEDING: usize = 4;

/// All blocking jobs at once: those above, and one each to take in known items, to supply a block,
/// to save a validator set, to check the files, to check what a stream's reader has had and to gather metrics.
pub(crate) const MAX_BLOCKING_JOBS: usize =
    MAX_PUBLISHING + MAX_GUARDING + MAX_READING + MAX_VERIFYING + MAX_FEEDING + 6;

/// Permits for each kind of blocking job, so that no kind waits for threads that another has taken.
/// A job cannot be cancelled, so it keeps its permit even if its caller has gone.
pub(crate) struct BlockingJobs {
    pub publishing: Arc<Semaphore>,
    pub guarding: Arc<Semaphore>,
    pub uploading: Arc<Semaphore>,
    pub reading: Arc<Semaphore>,
    pub verifying: Arc<Semaphore>,
    pub feeding: Arc<Semaphore>,
    pub caching: Arc<Semaphore>,
    pub comparing: Arc<Semaphore>,
    pub supplying: Arc<Semaphore>,
    pub saving_epoch: Arc<Semaphore>,
    pub checking: Arc<Semaphore>,
    pub gathering_metrics: Arc<Semaphore>,
}

impl Default for BlockingJobs {
    fn default() -> Self {
        let permits = |count| Arc::new(Semaphore::new(count));
        Self {
            publishing: permits(MAX_PUBLISHING),
            guarding: permits(MAX_GUARDING),
            uploading: permits(1),
            reading: permits(MAX_READING),
            verifying: permits(MAX_VERIFYING),
            feeding: permits(MAX_FEEDING),
            caching: permits(1),
            comparing: permits(1),
            supplying: permits(1),
            saving_epoch: permits(1),
            checking: permits(1),
            gathering_metrics: permits(1),
        }
    }
}

pub type Permit = Arc<OwnedSemaphorePermit>;

/// Only for work that is [unattended](crate::unattended).
pub async fn permit(kind: &Arc<Semaphore>) -> Permit {
    Arc::new(kind.clone().acquire_owned().await.expect("these semaphores are never closed"))
}

pub async fn run_blocking<T: Send + 'static>(
    permit: &Permit,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    let permit = permit.clone();
    let job = move || {
        let _permit = permit;
        work()
    };
    tokio::task::spawn_blocking(job).await.map_err(|_| Error::Stopped)
}
