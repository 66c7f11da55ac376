//! Draining: having other validators confirm all that this node holds, so that its disk may be wiped.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_protocol::custody;
use tokio::time::{Instant, sleep};

use super::disk::DISK_PATIENCE;
use super::{Node, READY_POLL};
use crate::clock::MAX_TIMEOUT;
use crate::driver::Driver;
use crate::error::Error;

/// How often a call looks whether the drain mark has been synced.
const SYNC_POLL: Duration = Duration::from_millis(5);

/// How far a drain has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct DrainStatus {
    /// True from the start of a drain until it is cancelled, even across restarts.
    pub draining: bool,
    /// True if all that this node has confirmed is confirmed elsewhere, or has expired.
    pub safe_to_wipe: bool,
    /// The roots that the drain still waits for.
    #[cfg_attr(feature = "http", schema(value_type = Vec<String>))]
    pub roots: Vec<Root>,
}

impl Node {
    /// Begins a drain, and waits until the node's disk may be wiped.
    ///
    /// A draining node serves what it has, is not ready, and confirms nothing new. That lasts until
    /// [`cancel_drain`](Self::cancel_drain), even after a restart, and after the timeout, which gives [`Error::NotDrained`].
    pub async fn drain(&self, timeout: Duration) -> Result<(), Error> {
        let deadline = Instant::now() + timeout.min(MAX_TIMEOUT);
        self.set_draining(true).await?;
        loop {
            let status = self.drain_status().await?;
            if status.safe_to_wipe {
                return Ok(());
            } else if !status.draining || Instant::now() >= deadline {
                return Err(Error::NotDrained(status.roots));
            }
            tokio::time::sleep_until(deadline.min(Instant::now() + READY_POLL)).await;
        }
    }

    /// Ends a drain, so that the node confirms blocks again. Its disk may then no longer be wiped.
    pub async fn cancel_drain(&self) -> Result<(), Error> {
        self.set_draining(false).await
    }

    /// How far a drain has come.
    pub async fn drain_status(&self) -> Result<DrainStatus, Error> {
        self.ask(|driver| DrainStatus {
            draining: driver.swarm().is_draining(),
            safe_to_wipe: driver.swarm().is_safe_to_wipe(),
            roots: driver.swarm().to_hand_over(),
        })
        .await
    }

    /// Returns once the disk has the new state.
    pub(crate) async fn set_draining(&self, is_draining: bool) -> Result<(), Error> {
        if is_draining && self.ask(|driver| driver.swarm().is_archive()).await? {
            return Err(Error::ArchiveNotDrained);
        }
        let begin = move |driver: &mut Driver| {
            driver.take_disk_news();
            driver.handle(custody::Input::Drain(is_draining));
            driver.failed_drain_marks
        };
        let (failures, deadline) = (self.ask(begin).await?, Instant::now() + DISK_PATIENCE);
        let is_synced = move |driver: &mut Driver| {
            let states = [driver.store().is_draining(), driver.swarm().is_draining()];
            match states == [is_draining; 2] {
                false if driver.failed_drain_marks > failures => {
                    Err(Error::NotSaved(driver.disk_fault()))
                }
                false if Instant::now() > deadline => Err(driver
                    .store()
                    .health()
                    .map_or_else(Error::NotSaved, |()| Error::DiskStalled)),
                is_synced => Ok(is_synced),
            }
        };
        while !self.ask(is_synced).await?? {
            sleep(SYNC_POLL).await;
        }
        Ok(())
    }
}
