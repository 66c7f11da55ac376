//! The call by which a proposer encodes, signs and sends its block.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::ThreadPool;
use swell_codec::{Encoded, Root};
use swell_protocol::{PublishError, Slot};
use swell_store::Store;
use tokio::time::Instant;

use super::Node;
use super::jobs::{Permit, permit};
use super::upload::Block;
use crate::driver::{Driver, SharedStock};
use crate::error::Error;
use crate::items::Hint;
use crate::publication::Publication;

/// How long a publish waits for a node that is catching up, and how often it looks.
const CATCHING_UP: (Duration, Duration) = (Duration::from_secs(4), Duration::from_millis(10));
/// A longer gap between two looks counts as this long. A paused node could not catch up in that time,
/// and must ask its peers again after it.
const LONGEST_GAP: Duration = Duration::from_millis(50);

impl Node {
    /// Sends `block` to every validator, and returns as soon as its root is known.
    ///
    /// `slot` must be this validator's, and about now. Publishing the same bytes again is harmless, and
    /// is taken for as long as the block is retained, and among this node's last 48.
    /// Other bytes for the same slot are refused, even after a restart. Items that are
    /// [`known`](Self::known) or went [`ahead`](Self::ahead) are found in it, and do not travel again.
    pub async fn publish(&self, slot: Slot, block: impl Into<Bytes>) -> Result<Publication, Error> {
        self.publish_block(slot, Block::Bytes(block.into())).await
    }

    pub(crate) async fn publish_block(
        &self,
        slot: Slot,
        block: Block,
    ) -> Result<Publication, Error> {
        let _running = self.begin_publishing()?;
        let bytes = block.len() as u64;
        let begin = move |driver: &mut Driver| {
            driver.may_publish(slot, bytes, None)?;
            Ok(driver.swarm().live().slow_downlink())
        };
        let rate = self.once_caught_up(begin).await?;
        self.unattended(async move |node| node.sign_and_send(slot, block, rate).await).await
    }

    async fn sign_and_send(
        &self,
        slot: Slot,
        block: Block,
        rate: f64,
    ) -> Result<Publication, Error> {
        let permit = permit(&self.0.jobs.publishing).await;
        let (coding, stock) = (self.0.coding.clone(), self.0.stock.clone());
        let encode =
            move |store: &Store| encode_and_reserve(&coding, &stock, store, slot, block, rate);
        let (encoded, hint) = self.on_disk(&permit, encode).await??;
        self.sign(&permit, slot, encoded, hint).await
    }

    /// Gives what a publish holds for as long as it runs.
    pub(super) fn begin_publishing(&self) -> Result<Arc<()>, Error> {
        let running = self.0.publishes.clone();
        let is_stopping = self.0.is_stopping.load(std::sync::atomic::Ordering::SeqCst);
        if is_stopping { Err(Error::Stopped) } else { Ok(running) }
    }

    /// Signs and sends a block whose slot the guard has reserved.
    pub(super) async fn sign(
        &self,
        permit: &Permit,
        slot: Slot,
        encoded: Encoded,
        hint: Hint,
    ) -> Result<Publication, Error> {
        let commitment = encoded.commitment();
        let bytes = commitment.layout().block_bytes();
        // Peers may remember a block that our disk does not, and then this one must leave no trace.
        self.may_publish(slot, bytes, Some(commitment.root())).await?;
        self.on_disk(permit, move |store| store.guard().record(slot, commitment.root())).await??;
        let encoded = Arc::new(encoded);
        self.once_caught_up(move |driver| driver.publish(slot, encoded, hint)).await
    }

    pub(super) async fn may_publish(
        &self,
        slot: Slot,
        bytes: u64,
        root: Option<Root>,
    ) -> Result<(), Error> {
        self.once_caught_up(move |driver| Ok(driver.may_publish(slot, bytes, root)?)).await
    }

    /// Runs a step of a publish on the network thread, and repeats it for a while if the node is catching up.
    pub(super) async fn once_caught_up<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Driver) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let (patience, pause) = CATCHING_UP;
        let (mut waited, mut looked_at) = (Duration::ZERO, Instant::now());
        let mut is_first_look = true;
        loop {
            let step = step.clone();
            let look = move |driver: &mut Driver| {
                (step(driver), driver.swarm().must_dial_to_sign(), driver.clock.real(patience))
            };
            let (answer, is_uncapped, patience) = self.ask(look).await?;
            // What the node sends meanwhile would count towards the block's cap, so this call cannot succeed.
            if std::mem::take(&mut is_first_look)
                && is_uncapped
                && matches!(answer, Err(Error::Refused(PublishError::CatchingUp)))
            {
                tokio::time::sleep(patience / 8).await;
                return answer;
            }
            waited += std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(LONGEST_GAP);
            match answer {
                Err(Error::Refused(PublishError::CatchingUp)) if waited < patience => {
                    tokio::time::sleep(pause).await;
                }
                answer => return answer,
            }
        }
    }
}

/// Encodes the block and makes its recipe, while the disk notes that the slot is being signed.
pub(super) fn encode_and_reserve(
    coding: &ThreadPool,
    stock: &SharedStock,
    store: &Store,
    slot: Slot,
    block: Block,
    link_bytes_per_s: f64,
) -> Result<(Encoded, Hint), Error> {
    let (block, encode) = block.into_job();
    let (mut encoded, mut hint) = (None, Hint::default());
    // With threads to spare, a recipe costs little time, so faster links are priced as 500 Mbps to save their bytes.
    let most = if coding.current_num_threads() > 1 { 62.5e6 } else { f64::INFINITY };
    let link_bytes_per_s = link_bytes_per_s.min(most);
    coding.in_place_scope(|scope| {
        scope.spawn(|_| encoded = Some(encode()));
        let (stock, salt) = (stock.lock(), crate::random::random_bytes());
        let salt = *salt.first_chunk().expect("a salt is shorter than a key");
        let (block, hint) = (&block, &mut hint);
        scope.spawn(move |_| {
            *hint = stock.with(|stock| stock.hint(slot, block, salt, link_bytes_per_s))
        });
        store.reserve(slot)
    })?;
    Ok((encoded.expect("a scope waits for its work")?, hint))
}
