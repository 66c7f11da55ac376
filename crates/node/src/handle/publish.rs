//! The call by which a proposer encodes, signs and sends its block.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::ThreadPool;
use swell_codec::{Encoded, Root, TooLarge};
use swell_protocol::{Hindrance, PublishError, Slot};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Node;
use super::jobs::{Permit, permit, run_blocking};
use super::permission::Permission;
use super::upload::{Block, Encode};
use crate::driver::{Driver, SharedStock};
use crate::error::Error;
use crate::guards::{Claimant, hash_block};
use crate::items::Hint;
use crate::publication::Publication;

/// How long a publish waits for a node that is catching up, and the longest pause between its looks.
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
            Ok((driver.swarm().live().slow_downlink(), driver.swarm().signed(slot).is_some()))
        };
        let (rate, is_signed) = self.once_caught_up(slot, begin).await?;
        self.unattended(async move |node| {
            let permission = Permission::new(&node, slot, is_signed);
            let encode = move |coding: &_, stock: &_, block, encode| {
                encode_with_recipe(coding, stock, slot, (block, encode), rate)
            };
            let (_permit, encoded, hint) =
                node.encode_permitted(&permission, block, encode).await?;
            let outcome = node.sign(&permission, slot, encoded, hint).await;
            permission.explain(outcome)
        })
        .await
    }

    /// Encodes a block while the guards reserve its slot and give it to this block. The permit stands for its memory.
    pub(super) async fn encode_permitted(
        &self,
        permission: &Permission<'_>,
        block: Block,
        encode: impl FnOnce(&ThreadPool, &SharedStock, Bytes, Encode) -> Encoding + Send + 'static,
    ) -> Result<(Permit, Encoded, Hint), Error> {
        let (coding, stock) = (self.0.coding.clone(), self.0.stock.clone());
        let (hashed, hash) = oneshot::channel();
        let needs_hash = self.0.guards.shared.is_some();
        let job = move || {
            let (block, job) = block.into_job();
            // It goes first, so that the guard answers while the block is encoded.
            if needs_hash {
                hashed.send(hash_block(&coding, &block)).ok();
            }
            encode(&coding, &stock, block, job)
        };
        let encoding = async {
            let permit = permit(&self.0.jobs.publishing).await;
            let (encoded, hint) = run_blocking(&permit, job).await??;
            Ok((permit, encoded, hint))
        };
        let claim = permission.claim(async { hash.await.ok().map(Claimant::Block) });
        Ok(tokio::try_join!(permission.reserve(false), claim, encoding)?.2)
    }

    /// Gives what a publish holds for as long as it runs.
    pub(super) fn begin_publishing(&self) -> Result<Arc<()>, Error> {
        let running = self.0.publishes.clone();
        let is_stopping = self.0.is_stopping.load(std::sync::atomic::Ordering::SeqCst);
        if is_stopping { Err(Error::Stopped) } else { Ok(running) }
    }

    /// Signs and sends a block that the guards have [permitted](Self::encode_permitted).
    pub(super) async fn sign(
        &self,
        permission: &Permission<'_>,
        slot: Slot,
        encoded: Encoded,
        hint: Hint,
    ) -> Result<Publication, Error> {
        let commitment = encoded.commitment();
        let bytes = commitment.layout().block_bytes();
        // Peers may remember a block that our disk does not, and then this one must leave no trace there.
        self.may_publish(slot, bytes, Some(commitment.root())).await?;
        permission.record(commitment.root()).await?;
        let encoded = Arc::new(encoded);
        self.once_caught_up(slot, move |driver| driver.publish(slot, encoded, hint)).await
    }

    pub(super) async fn may_publish(
        &self,
        slot: Slot,
        bytes: u64,
        root: Option<Root>,
    ) -> Result<(), Error> {
        self.once_caught_up(slot, move |driver| Ok(driver.may_publish(slot, bytes, root)?)).await
    }

    /// Runs a step of a publish on the network thread, and repeats it for a while if the node is catching up.
    ///
    /// If that takes too long, or the slot ends meanwhile, the error says what the node was waiting for.
    pub(super) async fn once_caught_up<T: Send + 'static>(
        &self,
        slot: Slot,
        step: impl FnOnce(&mut Driver) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let (patience, longest_pause) = CATCHING_UP;
        let (mut waited, mut looked_at) = (Duration::ZERO, Instant::now());
        let (mut is_first_look, mut cause_while_on_time) = (true, None);
        loop {
            let step = step.clone();
            let look = move |driver: &mut Driver| match step(driver) {
                Err(Error::Refused(PublishError::CatchingUp)) => {
                    Err(Wait::of(driver, slot, patience))
                }
                answer => Ok(answer),
            };
            let wait = match (self.ask(look).await?, cause_while_on_time.take()) {
                (Ok(Err(error)), Some(cause)) if shows_slot_ended(&error) => {
                    return Err(self.with_guards_fault(Error::Refused(cause)));
                }
                (Ok(answer), _) => return answer.map_err(|error| self.with_guards_fault(error)),
                // Only a repeat could still succeed, and the caller may have a later turn to use.
                (Err(wait), Some(cause)) if wait.is_too_late => {
                    return Err(self.with_guards_fault(Error::Refused(cause)));
                }
                (Err(wait), earlier) => {
                    cause_while_on_time = wait.is_on_time.then(|| wait.cause.clone()).or(earlier);
                    wait
                }
            };
            // What the node sends meanwhile would count towards the block's cap, so this call cannot succeed.
            if std::mem::take(&mut is_first_look) && wait.is_uncapped {
                tokio::time::sleep(wait.patience / 8).await;
                return Err(PublishError::CatchingUp.into());
            }
            waited += std::mem::replace(&mut looked_at, Instant::now()).elapsed().min(LONGEST_GAP);
            if waited >= wait.patience {
                return Err(self.with_guards_fault(wait.cause.into()));
            }
            // The shortest waits are for one round trip.
            tokio::time::sleep((waited / 8).min(longest_pause)).await;
        }
    }

    /// The protocol knows only that the shared guard cannot be used, and not why. That fault also goes before a lost
    /// turn, since it will cost every later one.
    fn with_guards_fault(&self, error: Error) -> Error {
        match (&error, self.0.guards.fault()) {
            (
                Error::Refused(PublishError::Hindered(
                    Hindrance::GuardUnreachable | Hindrance::TurnIsTaken,
                )),
                Some(fault),
            ) => Error::SharedGuard(fault.into()),
            _ => error,
        }
    }
}

/// True for the refusals that follow the end of a slot. A stream is abandoned then.
pub(super) fn shows_slot_ended(error: &Error) -> bool {
    matches!(error, Error::Refused(PublishError::WrongTime { .. } | PublishError::Streamed(_)))
}

/// What a publish knows of a node that is catching up.
struct Wait {
    /// The refusal to give if the wait is in vain.
    cause: PublishError,
    is_on_time: bool,
    /// True if the slot has passed, and the key is not known to have signed it.
    is_too_late: bool,
    /// True if the node must dial more peers than the block's cap would allow.
    is_uncapped: bool,
    /// In real time.
    patience: Duration,
}

impl Wait {
    fn of(driver: &Driver, slot: Slot, patience: Duration) -> Self {
        let swarm = driver.swarm();
        let hindrance = swarm.hindrance().filter(|&it| it != Hindrance::Asking);
        let is_on_time = swarm.live().members().is_time_for(slot);
        Self {
            cause: hindrance.map_or(PublishError::CatchingUp, PublishError::Hindered),
            is_on_time,
            is_too_late: !is_on_time && slot < swarm.slot() && swarm.signed(slot).is_none(),
            is_uncapped: swarm.must_dial_to_sign(),
            patience: driver.clock.real(patience),
        }
    }
}

/// A block's chunks and its recipe.
pub(super) type Encoding = Result<(Encoded, Hint), TooLarge>;

/// Encodes the block, and makes its recipe meanwhile.
pub(super) fn encode_with_recipe(
    coding: &ThreadPool,
    stock: &SharedStock,
    slot: Slot,
    (block, encode): (Bytes, Encode),
    link_bytes_per_s: f64,
) -> Encoding {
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
    });
    Ok((encoded.expect("a scope waits for its work")?, hint))
}
