//! The call by which an operator makes a spare the key's active process.

use std::time::Duration;

use swell_protocol::{GuardNews, Input};
use tokio::time::{Instant, sleep};

use super::Node;
use crate::driver::Driver;
use crate::error::Error;
use crate::guards::{Role, SigningStatus};

/// How long a spare may take to notice that its twin has gone, and how often that is looked at.
const SILENCE: (Duration, Duration) = (Duration::from_secs(6), Duration::from_millis(50));

impl Node {
    /// Makes a spare active, after the key's active process has crashed. **Be sure that that one cannot come back.**
    ///
    /// The node then signs as a new host does, once its peers have granted it the key, which takes up to 22 s. It
    /// fails if the spare still hears the active process, or if that has the shared guard's lease. On an active
    /// node it says that the key has no other process any more. It fails on a follower.
    pub async fn promote(&self) -> Result<SigningStatus, Error> {
        if self.ask(|driver| driver.swarm().is_follower()).await? {
            return Err(Error::FollowerNotPromoted);
        }
        let promote = |driver: &mut Driver| {
            if !driver.swarm().hears_claimant() {
                driver.handle(Input::Guard(GuardNews::Promote));
            }
            driver.guards.status(driver.swarm())
        };
        let deadline = Instant::now() + SILENCE.0;
        loop {
            match self.ask(promote).await? {
                status if status.role == Role::Active => return Ok(status),
                _ if Instant::now() < deadline => sleep(SILENCE.1).await,
                _ => {
                    let fault = self.0.guards.fault();
                    return Err(
                        fault.map_or(Error::NotPromoted, |it| Error::SharedGuard(it.into()))
                    );
                }
            }
        }
    }
}
