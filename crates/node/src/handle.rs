//! The handle through which a chain uses its node.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rayon::ThreadPool;
use swell_codec::{Chunk, Commitment, Encoded, Evidence, Root, TooLarge};
use swell_protocol::{Answer, Certificate, Epoch, Header, IndexSet, PublishError, Slot};
use swell_store::{GuardError, Store};
use tokio::sync::{Semaphore, broadcast, oneshot, watch};
use tokio::time::timeout_at;

use crate::driver::Driver;
use crate::driver::inbox::Mailer;
use crate::metrics::SocketId;
use crate::{BadEpoch, Event, Events, MAX_FUTURE_EPOCHS, Status, ValidatorSet};

/// Even a caller who will not wait gives the network thread this long to look.
const MIN_PATIENCE: Duration = Duration::from_millis(300);
/// How long a publish waits for a node that is catching up, and how often it looks.
const CATCHING_UP: (Duration, Duration) = (Duration::from_secs(4), Duration::from_millis(10));

/// A longer timeout is cut to this. It is as long as a block is kept, at 6 s a slot.
const MAX_TIMEOUT: Duration = Duration::from_secs(600);

/// A wait without end renews its request this often, so that one that is dropped soon costs nothing.
const FETCH_LEASE: Duration = Duration::from_secs(2);

/// Readiness changes a few times a second at most.
const READY_POLL: Duration = Duration::from_millis(50);

/// Each holds three times its block in memory while it is encoded. Others wait their turn.
pub(crate) const MAX_PUBLISHING: usize = 2;

/// Why a call to a running node failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The protocol would not take the block.
    #[error(transparent)]
    Refused(#[from] PublishError),
    /// The disk could not rule out that another block was signed for the slot.
    #[error(transparent)]
    Guard(#[from] GuardError),
    /// Too few receipts came in time. The node goes on sending.
    #[error(
        "validators other than this one with over a third of the stake must hold the block, and \
         too few have signed for it so far, so this node is still needed; keep it running, check \
         its peers, and publish the same block again to go on waiting"
    )]
    NotDispersed,
    /// No certificate can exist for this validator's blocks. The node goes on sending.
    #[error(
        "the block is being sent, but cannot be certified: the other validators hold {others} of \
         the {total} stake, and more than a third is needed; publish without waiting for dispersal"
    )]
    CannotDisperse {
        /// The stake of all other validators.
        others: u128,
        /// The epoch's stake.
        total: u128,
    },
    /// The node's custody could not be read. What was asked for may well be there.
    #[error(
        "cannot read from the disk ({0}); try again, and check the disk and the descriptor limit"
    )]
    ReadFailed(std::io::Error),
    /// Slots were advanced by hand on a node that follows the clock.
    #[error("slots follow the clock here; remove the genesis time to let the chain advance them")]
    SlotsFollowClock,
    /// A validator set came out of order.
    #[error("another validator set already begins at slot {0}; give a later first slot")]
    EpochOrder(Slot),
    /// A validator set came too far ahead of its time.
    #[error(
        "a node takes {MAX_FUTURE_EPOCHS} future epochs at most; add more once some have begun"
    )]
    TooManyEpochs,
    /// A validator set is wrong in itself.
    #[error(transparent)]
    BadEpoch(#[from] BadEpoch),
    /// A validator set is in use, and is not on disk.
    #[error("a restart would lose this validator set ({0}); check the disk, and give it again")]
    EpochNotKept(std::io::Error),
    /// Too many calls are waiting.
    #[error("the node has too many requests waiting; try again in a moment")]
    Busy,
    /// The node has been shut down.
    #[error("the node has stopped; start it again")]
    Stopped,
}

impl From<TooLarge> for Error {
    fn from(TooLarge { bytes }: TooLarge) -> Self {
        PublishError::TooLarge { bytes, max: swell_codec::MAX_BLOCK_BYTES }.into()
    }
}

/// What became of a root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// These bytes re-encode to the root.
    Available(Bytes),
    /// No bytes do, and every honest node will say so. The evidence, which anyone can check
    /// offline, is there unless this node has had to let it go.
    Invalid(Option<Arc<Evidence>>),
    /// There was no verdict in time. There may be one later.
    Missing,
}

/// A block on its way out. Dropping this does not stop it.
#[derive(Debug)]
pub struct Publication {
    /// The block's root, length and layout.
    pub commitment: Commitment,
    /// The validator set of its slot, against which its certificate is checked.
    pub epoch: Arc<Epoch>,
    pub(crate) slot: Slot,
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
        if let Some(me) = self.epoch.proposer(self.slot)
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

/// A running validator. Clones share it, and it stops when the last is dropped.
///
/// The node has threads of its own. Its methods need a Tokio runtime only for their timeouts and
/// disk reads, and any of them may be cancelled.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub mailer: Mailer,
    /// Weak, so that a node that has stopped frees its data directory.
    pub store: Weak<Store>,
    pub coding: Arc<ThreadPool>,
    pub publishing: Arc<Semaphore>,
    pub events: broadcast::WeakSender<Event>,
    /// Closes when the network thread has ended.
    pub running: watch::Receiver<()>,
    pub local_addr: SocketAddr,
    pub max_block_bytes: u64,
    pub settings_print: String,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.mailer.stop();
    }
}

impl Node {
    /// Sends `block` to every validator, and returns as soon as its root is known.
    ///
    /// `slot` must be this validator's, and about now. Publishing the same bytes again is harmless.
    /// Other bytes for the same slot are refused, even after a restart.
    pub async fn publish(&self, slot: Slot, block: impl Into<Bytes>) -> Result<Publication, Error> {
        let block = block.into();
        let bytes = block.len() as u64;
        self.may_publish(slot, bytes, None).await?;
        let turn = self.0.publishing.clone().acquire_owned().await;
        let coding = self.0.coding.clone();
        let encode = move |store: &Store| {
            let _turn = turn;
            encode_and_reserve(&coding, store, slot, block)
        };
        let encoded = Arc::new(self.on_disk(encode).await??);
        let commitment = encoded.commitment();
        // Peers may remember a block that our disk does not, and then this one must leave no trace.
        self.may_publish(slot, bytes, Some(commitment.root())).await?;
        self.on_disk(move |store| store.guard().record(slot, commitment.root())).await??;
        self.ask(move |driver| driver.publish(slot, encoded)).await?
    }

    /// Asks the protocol, and gives it a moment if it is catching up.
    async fn may_publish(&self, slot: Slot, bytes: u64, root: Option<Root>) -> Result<(), Error> {
        let (patience, pause) = CATCHING_UP;
        let give_up_at = Instant::now() + patience;
        loop {
            match self.ask(move |driver| driver.may_publish(slot, bytes, root)).await? {
                Err(PublishError::CatchingUp) if Instant::now() < give_up_at => {
                    tokio::time::sleep(pause).await;
                }
                answer => return Ok(answer?),
            }
        }
    }

    /// Waits for the verdict on `root`, and fetches the block if it is not on its way.
    ///
    /// The root need not have been announced yet. Any block of the last 100 slots can be fetched.
    pub async fn get(&self, root: Root, timeout: Duration) -> Result<Outcome, Error> {
        let start = Instant::now();
        let deadline = start + timeout.min(MAX_TIMEOUT);
        let asked = self.ask(move |driver| driver.fetch(root, deadline));
        let Ok(answer) = timeout_at(deadline.max(start + MIN_PATIENCE).into(), asked).await else {
            return Ok(Outcome::Missing);
        };
        match timeout_at(deadline.into(), answer??).await {
            Ok(Ok(Answer::Available(bytes))) => Ok(Outcome::Available(bytes)),
            Ok(Ok(Answer::Invalid(evidence))) => Ok(Outcome::Invalid(evidence)),
            Ok(Err(_)) => Err(Error::Stopped),
            Err(_) => Ok(Outcome::Missing),
        }
    }

    /// Waits for the verdict on `root` for as long as that takes, as a vote does.
    ///
    /// Dropping the future ends the search for the block within a few seconds.
    pub async fn verdict(&self, root: Root) -> Result<Answer, Error> {
        loop {
            match self.get(root, FETCH_LEASE).await? {
                Outcome::Available(bytes) => return Ok(Answer::Available(bytes)),
                Outcome::Invalid(evidence) => return Ok(Answer::Invalid(evidence)),
                Outcome::Missing => {}
            }
        }
    }

    /// Waits until the node has caught up, and has providers for enough lanes. Before that it may
    /// refuse to publish.
    pub async fn ready(&self) -> Result<(), Error> {
        while !self.is_ready().await? {
            tokio::time::sleep(READY_POLL).await;
        }
        Ok(())
    }

    pub(crate) async fn is_ready(&self) -> Result<bool, Error> {
        self.ask(|driver| driver.swarm().is_ready()).await
    }

    /// Everything that happens from now on.
    pub fn events(&self) -> Events {
        Events(self.0.events.upgrade().map(|events| events.subscribe()))
    }

    /// The signed header of the latest retained block with this root.
    pub async fn header(&self, root: Root) -> Result<Option<Header>, Error> {
        self.ask(move |driver| driver.swarm().header(root)).await
    }

    /// The chunks of `root` that this node has synced to its disk.
    pub fn custody(&self, root: Root) -> Result<IndexSet, Error> {
        Ok(self.0.store.upgrade().ok_or(Error::Stopped)?.indexes(root))
    }

    /// A chunk in custody, read from this node's disk and checked again, with its proof and the
    /// commitment that the proof leads to. A read that fails is an error, and never `None`.
    pub async fn chunk(
        &self,
        root: Root,
        index: u32,
    ) -> Result<Option<(Commitment, Chunk)>, Error> {
        self.on_disk(move |store| {
            let chunk = store.chunk(root, index).map_err(Error::ReadFailed)?;
            Ok(store.header(root).map(|header| header.commitment).zip(chunk))
        })
        .await?
    }

    /// Announces the next validator set, best a few slots ahead so that its links are up in time.
    ///
    /// When this returns the set is on disk, unless its turns are [computed](crate::Turns::Computed).
    /// Giving the same set again is harmless.
    pub async fn set_validators(&self, set: ValidatorSet) -> Result<(), Error> {
        let written = set.written();
        let oldest = self.ask(move |driver| driver.set_validators(set)).await??;
        let Some(written) = written else { return Ok(()) };
        let keep = move |store: &Store| {
            store.epochs().keep(written.first_slot, &serde_json::to_vec(&written)?, oldest)
        };
        self.on_disk(keep).await?.map_err(Error::EpochNotKept)
    }

    /// Begins `slot`, on a node with no genesis time. Slots may be skipped; going back is ignored.
    pub async fn advance_slot(&self, slot: Slot) -> Result<(), Error> {
        self.ask(move |driver| match driver.timetable {
            Some(_) => Err(Error::SlotsFollowClock),
            None => {
                driver.begin_slot(slot);
                Ok(())
            }
        })
        .await?
    }

    /// What the node knows and is doing.
    pub async fn status(&self) -> Result<Status, Error> {
        let (max_block_bytes, settings) = (self.max_block_bytes(), self.0.settings_print.clone());
        self.ask(move |driver| Status::of(driver, max_block_bytes, settings)).await
    }

    /// The node's metrics, in the text format that Prometheus scrapes.
    pub async fn metrics(&self) -> Result<String, Error> {
        let (metrics, socket) = self
            .ask(|driver| (driver.clients.metrics.clone(), SocketId::of(driver.transport.fd())))
            .await?;
        let status = self.status().await?;
        let text = tokio::task::spawn_blocking(move || metrics.render(&status, socket)).await;
        text.map_err(|_| Error::Stopped)
    }

    /// Where its UDP socket is bound.
    pub fn local_addr(&self) -> SocketAddr {
        self.0.local_addr
    }

    /// The longest block that it takes.
    pub fn max_block_bytes(&self) -> u64 {
        self.0.max_block_bytes
    }

    /// Tells peers that this node is gone, and returns once its port and data directory are free.
    pub async fn shutdown(&self) {
        self.0.mailer.stop();
        self.stopped().await;
    }

    /// Returns once the node has stopped.
    pub async fn stopped(&self) {
        self.0.running.clone().changed().await.ok();
    }

    /// Runs `question` on the network thread.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, answer) = oneshot::channel();
        self.0.mailer.send(move |driver| _ = reply.send(question(driver))).await;
        answer.await.map_err(|_| Error::Stopped)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let store = self.0.store.clone();
        let done = tokio::task::spawn_blocking(move || Some(work(&*store.upgrade()?))).await;
        done.ok().flatten().ok_or(Error::Stopped)
    }
}

/// Encodes the block while the disk notes that the slot is being signed.
fn encode_and_reserve(
    coding: &ThreadPool,
    store: &Store,
    slot: Slot,
    block: Bytes,
) -> Result<Encoded, Error> {
    let mut encoded = None;
    coding.in_place_scope(|scope| {
        scope.spawn(|_| encoded = Some(swell_codec::encode(block)));
        store.reserve(slot)
    })?;
    Ok(encoded.expect("a scope waits for its work")?)
}
