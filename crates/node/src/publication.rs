//! What a publish gives back.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Commitment, Root};
use swell_protocol::{Certificate, Epoch, PublicKey};
use tokio::sync::oneshot;

use crate::clock::MAX_TIMEOUT;
use crate::error::Error;

/// A block on its way out. Dropping this does not stop it.
#[derive(Debug)]
pub struct Publication {
    /// The block's root, length and layout.
    pub commitment: Commitment,
    /// The validator set of its slot, against which its certificate is checked. A set that is given
    /// later, and begins no later than that slot, takes its place.
    pub epoch: Arc<Epoch>,
    /// The length of the block that the network could take in a slot when this one was published.
    pub advised_block_bytes: u64,
    pub(crate) proposer: PublicKey,
    pub(crate) certificate: oneshot::Receiver<Arc<Certificate>>,
}

impl Publication {
    /// The block's root.
    pub fn root(&self) -> Root {
        self.commitment.root()
    }

    /// Waits until the others can rebuild the block without this node, and gives the proof. That
    /// takes over a third of the stake, so it fails at once if the others do not have so much.
    pub async fn dispersed(self, timeout: Duration) -> Result<Arc<Certificate>, Error> {
        if let Some(me) = self.epoch.find(&self.proposer)
            && !Certificate::is_obtainable(&self.epoch, me)
        {
            let total = self.epoch.total_stake();
            let others = total - u128::from(self.epoch.stake(me));
            return Err(Error::CannotDisperse { others, total });
        }
        let certificate = tokio::time::timeout(timeout.min(MAX_TIMEOUT), self.certificate).await;
        certificate.map_err(|_| Error::NotDispersed)?.map_err(|_| Error::Stopped)
    }
}
