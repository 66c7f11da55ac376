//! The handle through which a chain uses its node.
//!
//! A call that is dropped soon costs nothing: a get renews its own lease on the search, and nothing
//! else does. Work that blocks runs on the caller's runtime, a few jobs of each kind at a time. A call
//! that takes a permit for that is [unattended](crate::unattended), so one that is not polled holds nobody up.

mod certificates;
mod chain;
mod drain;
mod error;
mod items;
mod reader;
mod slots;
mod writer;

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rayon::ThreadPool;
use swell_codec::{Chunk, Commitment, Encoded, Evidence, Root};
use swell_protocol::explain::Explanation;
use swell_protocol::{
    Absence, Answer, Certificate, Epoch, Header, IndexSet, PublicKey, PublishError, Slot,
};
use swell_store::Store;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::timeout_at;

pub use self::certificates::Verified;
pub use self::drain::DrainStatus;
pub use self::error::Error;
pub use self::reader::{Abandonment, StreamEnd, StreamPart, StreamReader};
pub use self::slots::{SlotBlock, SlotBlocks};
pub use self::writer::StreamWriter;
use crate::driver::inbox::Mailer;
use crate::driver::{Driver, FETCH_LEASE, SharedStock};
use crate::items::Hint;
#[cfg(feature = "metrics")]
use crate::metrics::SocketId;
use crate::shed::{Shed, ShedCounts};
use crate::{EventId, Events, Status};

/// After a get's timeout, the network thread has this long to confirm that the block is missing, and
/// the disk this long to give back one that it holds. A get is promised to end within 0.5 s.
const GRACE: Duration = Duration::from_millis(300);
/// So much of that goes to nearby peers, if their word is needed to call a block expired.
const PEERS_TIME: Duration = Duration::from_millis(220);

/// A get of a root that is known to be invalid waits so long for the disk to give back the evidence.
const EVIDENCE_PATIENCE: Duration = Duration::from_secs(2);

/// How long a publish waits for a node that is catching up, and how often it looks.
const CATCHING_UP: (Duration, Duration) = (Duration::from_secs(4), Duration::from_millis(10));

/// A longer timeout is cut to these ten years, so that no deadline overflows.
const MAX_TIMEOUT: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// A get renews its lease when half of it is over.
const RENEWAL: Duration = FETCH_LEASE.checked_div(2).unwrap();

/// A wait without end pauses this long when the node is overloaded.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A disk that takes longer than this to give back one chunk has stopped working.
const READ_PATIENCE: Duration = Duration::from_secs(10);

/// Readiness changes a few times a second at most.
const READY_POLL: Duration = Duration::from_millis(50);

/// Each holds three times its block in memory while it is encoded. Others wait their turn.
const MAX_PUBLISHING: usize = 2;

/// Reads of single chunks, at once. They are short, and more would compete with custody for the disk.
const MAX_READING: usize = 4;

/// All blocking jobs at once: those above, and one each to take in known items, to supply a block,
/// to save a validator set, to check the files, to check what a stream's reader has had and to gather metrics.
pub(crate) const MAX_BLOCKING_JOBS: usize = MAX_PUBLISHING + MAX_READING + 6;

/// Permits for each kind of blocking job, so that no kind waits for threads that another has taken.
/// A job cannot be cancelled, so it keeps its permit even if its caller has gone.
pub(crate) struct BlockingJobs {
    publishing: Arc<Semaphore>,
    reading: Arc<Semaphore>,
    caching: Arc<Semaphore>,
    comparing: Arc<Semaphore>,
    supplying: Arc<Semaphore>,
    saving_epoch: Arc<Semaphore>,
    checking: Arc<Semaphore>,
    gathering_metrics: Arc<Semaphore>,
}

impl Default for BlockingJobs {
    fn default() -> Self {
        let permits = |count| Arc::new(Semaphore::new(count));
        Self {
            publishing: permits(MAX_PUBLISHING),
            reading: permits(MAX_READING),
            caching: permits(1),
            comparing: permits(1),
            supplying: permits(1),
            saving_epoch: permits(1),
            checking: permits(1),
            gathering_metrics: permits(1),
        }
    }
}

type Permit = Arc<OwnedSemaphorePermit>;

/// Only for work that is [unattended](Node::unattended).
async fn permit(kind: &Arc<Semaphore>) -> Permit {
    Arc::new(kind.clone().acquire_owned().await.expect("these semaphores are never closed"))
}

/// What became of a root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// These bytes re-encode to the root.
    Available(Bytes),
    /// No bytes do, and every honest node will say so. The evidence, which anyone can check
    /// offline, is there unless this node has had to let it go, or is slow to read it back.
    Invalid(Option<Arc<Evidence>>),
    /// There was no verdict in time. There may be one later. This is never said of a block that
    /// the node holds, or on which it has given a verdict since it started.
    Missing,
    /// The same, and the block is known to be past retention. It will come only if some validator
    /// happens to have it still, or its chain [supplies](Node::supply) it.
    Expired,
}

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

/// A running validator, or follower. Clones share it, and it stops when the last is dropped.
///
/// The node has threads of its own. Its methods need a Tokio runtime only for their timeouts and
/// blocking work. Any of them may be cancelled, or be kept and not polled.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub mailer: Mailer,
    pub store: StoreRef,
    pub coding: Arc<ThreadPool>,
    pub stock: Arc<SharedStock>,
    /// Each call of `publish` holds a clone for as long as it runs.
    pub publishes: Arc<()>,
    /// It is about to stop, and would sign a new block only to drop it.
    pub is_stopping: std::sync::atomic::AtomicBool,
    pub jobs: BlockingJobs,
    pub shed: ShedCounts,
    pub events: Events,
    /// Closes when the network thread has ended.
    pub running: watch::Receiver<()>,
    /// Why it has ended, if nobody asked it to.
    pub refusal: std::sync::Mutex<std::sync::mpsc::Receiver<crate::StartError>>,
    pub local_addr: SocketAddr,
    pub max_block_bytes: u64,
    pub settings: crate::prints::Settings,
}

/// The handle's way to the store. A node that stops waits for all who use that, so none may begin then.
#[derive(Clone)]
pub(crate) struct StoreRef(pub Weak<Store>, pub Mailer);

impl StoreRef {
    pub fn upgrade(&self) -> Option<Arc<Store>> {
        self.0.upgrade().filter(|_| !self.1.is_stopping())
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.mailer.stop();
    }
}

impl Node {
    /// Sends `block` to every validator, and returns as soon as its root is known.
    ///
    /// `slot` must be this validator's, and about now. Publishing the same bytes again is harmless, and
    /// is taken for as long as the block is retained, and among this node's last 48.
    /// Other bytes for the same slot are refused, even after a restart. Items that are
    /// [`known`](Self::known) or went [`ahead`](Self::ahead) are found in it, and do not travel again.
    pub async fn publish(&self, slot: Slot, block: impl Into<Bytes>) -> Result<Publication, Error> {
        let block = block.into();
        self.unattended(async move |node| node.sign_and_send(slot, block).await).await
    }

    async fn sign_and_send(&self, slot: Slot, block: Bytes) -> Result<Publication, Error> {
        let _running = self.begin_publishing()?;
        let bytes = block.len() as u64;
        self.may_publish(slot, bytes, None).await?;
        let permit = permit(&self.0.jobs.publishing).await;
        let (coding, stock) = (self.0.coding.clone(), self.0.stock.clone());
        let rate = self.ask(|driver| driver.swarm().live().slow_downlink()).await?;
        let encode =
            move |store: &Store| encode_and_reserve(&coding, &stock, store, slot, block, rate);
        let (encoded, hint) = self.on_disk(&permit, encode).await??;
        self.sign(&permit, slot, encoded, hint).await
    }

    /// Gives what a publish holds for as long as it runs.
    fn begin_publishing(&self) -> Result<Arc<()>, Error> {
        let running = self.0.publishes.clone();
        let is_stopping = self.0.is_stopping.load(std::sync::atomic::Ordering::SeqCst);
        if is_stopping { Err(Error::Stopped) } else { Ok(running) }
    }

    /// Signs and sends a block whose slot the guard has reserved.
    async fn sign(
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

    async fn may_publish(&self, slot: Slot, bytes: u64, root: Option<Root>) -> Result<(), Error> {
        self.once_caught_up(move |driver| Ok(driver.may_publish(slot, bytes, root)?)).await
    }

    /// Runs a step of a publish on the network thread, and repeats it for a while if the node is catching up.
    async fn once_caught_up<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Driver) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let (patience, pause) = CATCHING_UP;
        let began = tokio::time::Instant::now();
        loop {
            match self.ask(step.clone()).await? {
                Err(Error::Refused(PublishError::CatchingUp)) if began.elapsed() < patience => {
                    tokio::time::sleep(pause).await;
                }
                answer => return answer,
            }
        }
    }

    /// Waits for the verdict on `root`, and fetches the block if it is not on its way.
    ///
    /// The root need not have been announced yet. Any block of the retained slots can be fetched.
    /// A node that cannot tell in time, or has not caught up, gives a [transient](Error::is_transient)
    /// error instead of [`Outcome::Missing`]. Either comes at most 0.3 s after the timeout.
    pub async fn get(&self, root: Root, timeout: Duration) -> Result<Outcome, Error> {
        self.get_or_recall(root, None, timeout, EVIDENCE_PATIENCE).await
    }

    /// The same as [`get`](Self::get), where the chain knows the block's slot. The node can then tell
    /// that a block has [expired](Outcome::Expired), even if it has never seen it.
    pub async fn get_of_slot(
        &self,
        root: Root,
        slot: Slot,
        timeout: Duration,
    ) -> Result<Outcome, Error> {
        self.get_or_recall(root, Some(slot), timeout, EVIDENCE_PATIENCE).await
    }

    /// A get that waits no longer than `patience` for the evidence, if the root is known to be invalid.
    pub(crate) async fn get_or_recall(
        &self,
        root: Root,
        slot: Option<Slot>,
        timeout: Duration,
        patience: Duration,
    ) -> Result<Outcome, Error> {
        let recall = async {
            tokio::time::sleep(patience.min(timeout.saturating_add(GRACE / 2))).await;
            self.ask(move |driver| driver.swarm().is_invalid(root)).await
        };
        tokio::select! {
            biased;
            outcome = self.look_for(root, slot, timeout) => outcome,
            Ok(true) = recall => Ok(Outcome::Invalid(None)),
        }
    }

    pub(crate) async fn look_for(
        &self,
        root: Root,
        slot: Option<Slot>,
        timeout: Duration,
    ) -> Result<Outcome, Error> {
        let began = Instant::now();
        let deadline = began + timeout.min(MAX_TIMEOUT);
        let last_moment = (deadline + GRACE).into();
        let begin = self.ask(move |driver| {
            let is_caught_up = driver.swarm().is_caught_up();
            let (answer, is_sought) = (driver.await_verdict(root)?, driver.fetch(root));
            Ok::<_, Error>((answer, is_sought, is_caught_up, driver.on_asked(root, slot)))
        });
        let Ok(begun) = timeout_at(last_moment, begin).await else {
            return Err(self.shed(Shed::Unresponsive, Error::Unresponsive));
        };
        let (answer, was_sought, was_caught_up, since) = begun??;
        let mut is_held = false;
        let give_up = async {
            let was_sought = self.renew_lease(root, deadline).await || was_sought;
            let look = move |driver: &mut Driver| driver.absence(root, slot, since);
            let mut absence = self.ask(look).await?;
            if absence == Absence::CatchingUp && was_caught_up && timeout < PEERS_TIME {
                tokio::time::sleep_until((began + PEERS_TIME).into()).await;
                absence = self.ask(look).await?;
            }
            match absence {
                Absence::Held => {
                    is_held = true;
                    std::future::pending().await
                }
                Absence::Expired if was_sought => Ok(Outcome::Expired),
                Absence::CatchingUp => Err(Error::CatchingUp),
                // It may have caught up a moment ago, and had no time to look.
                _ if !was_caught_up => Err(Error::CatchingUp),
                _ if was_sought => Ok(Outcome::Missing),
                _ => Err(self.shed(Shed::Search, Error::Busy)),
            }
        };
        let outcome = async {
            tokio::select! {
                biased;
                answer = answer => match answer {
                    Ok(Answer::Available(bytes)) => Ok(Outcome::Available(bytes)),
                    Ok(Answer::Invalid(evidence)) => Ok(Outcome::Invalid(evidence)),
                    // The node has stopped, or this call was not polled and another needed its place.
                    Err(_) => self.ask(|_| Err(Error::Busy)).await?,
                },
                outcome = give_up => outcome,
            }
        };
        match timeout_at(last_moment, outcome).await {
            Ok(outcome) => outcome,
            Err(_) if is_held => Err(self.shed(Shed::Unreadable, Error::Unreadable)),
            Err(_) => Err(self.shed(Shed::Unresponsive, Error::Unresponsive)),
        }
    }

    /// Keeps the protocol looking for `root` until the deadline, and says whether it ever agreed to.
    async fn renew_lease(&self, root: Root, deadline: Instant) -> bool {
        let mut was_sought = false;
        while Instant::now() + RENEWAL < deadline {
            tokio::time::sleep(RENEWAL).await;
            was_sought |= self.ask(move |driver| driver.fetch(root)).await.unwrap_or(false);
        }
        tokio::time::sleep_until(deadline.into()).await;
        was_sought
    }

    fn shed(&self, reason: Shed, error: Error) -> Error {
        self.0.shed.count(reason);
        error
    }

    /// Waits for the verdict on `root` for as long as that takes, as a vote does.
    ///
    /// Dropping the future ends the search for the block within a few seconds.
    pub async fn verdict(&self, root: Root) -> Result<Answer, Error> {
        loop {
            match self.get(root, MAX_TIMEOUT).await {
                Ok(Outcome::Available(bytes)) => return Ok(Answer::Available(bytes)),
                Ok(Outcome::Invalid(evidence)) => return Ok(Answer::Invalid(evidence)),
                Ok(Outcome::Missing | Outcome::Expired) => {}
                Err(error) if error.is_transient() => tokio::time::sleep(RETRY_PAUSE).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Waits until the node has caught up, has providers for enough lanes, has its custody back, and has
    /// a disk that keeps up. Before that it may refuse to publish.
    pub async fn ready(&self) -> Result<(), Error> {
        while !self.is_ready().await? {
            tokio::time::sleep(READY_POLL).await;
        }
        Ok(())
    }

    pub(crate) async fn is_ready(&self) -> Result<bool, Error> {
        let is_ready = |driver: &mut Driver| {
            driver.take_disk_news();
            driver.is_ready()
        };
        // The directory may have just been emptied, and the next one may go as soon as this says yes.
        Ok(self.ask(is_ready).await?
            && self.check_files().await.is_ok()
            && self.ask(is_ready).await?)
    }

    /// What to tell the operator of a node that is not ready, if the cause is its roster, slot or disk.
    pub(crate) async fn cause_of_unreadiness(&self) -> Option<&'static str> {
        self.ask(|driver| driver.cause_of_unreadiness()).await.ok()?
    }

    /// Everything that happens from now on.
    pub fn events(&self) -> Events {
        self.0.events.fork(None)
    }

    /// The events after [`Events::last_id`]. If some are gone, [`Lagged`](crate::Event::Lagged) comes first.
    pub fn events_after(&self, id: EventId) -> Events {
        self.0.events.fork(Some(id))
    }

    /// The signed header of the latest retained block with this root. A block whose slot a later
    /// validator set gave to another key has none, though [`get`](Self::get) still finds it. While a
    /// part of the disk that may have one is unread, its slot's set is lacking, or the node has yet to learn
    /// of its peers' headers, it gives a [transient](Error::is_transient) error.
    pub async fn header(&self, root: Root) -> Result<Option<Header>, Error> {
        self.ask(move |driver| driver.header(root)).await?
    }

    /// The chunks of `root` that this node has synced to its disk. While a part of the disk that may
    /// have more is unread, it gives a [transient](Error::is_transient) error. It blocks for one turn of the network thread.
    pub fn custody(&self, root: Root) -> Result<IndexSet, Error> {
        let (reply, listing) = std::sync::mpsc::channel();
        self.0.mailer.send_blocking(move |driver| _ = reply.send(driver.listing(root)));
        let listing = listing.recv_timeout(GRACE);
        let store = self.0.store.upgrade().ok_or(Error::Stopped)?;
        match listing {
            _ if store.has_just_gone() => Ok(IndexSet::EMPTY),
            Ok(Ok((_, chunks))) => Ok(chunks),
            _ if store.may_have_more(root) => Err(Error::Unreadable),
            // The protocol cannot say whether the block has expired, so all that the disk has is listed.
            _ => Ok(store.indexes(root)),
        }
    }

    /// Whether the disk may have the block of `root`, or its evidence, and cannot say so now.
    #[cfg(feature = "http")]
    pub(crate) async fn may_hold(&self, root: Root) -> Result<bool, Error> {
        self.ask(move |driver| driver.may_hold(root)).await
    }

    /// Has the store see that its files are still at their paths.
    pub(crate) async fn check_files(&self) -> Result<(), Error> {
        let check =
            async { self.on_disk(&permit(&self.0.jobs.checking).await, Store::check).await };
        let checked = tokio::time::timeout(READ_PATIENCE, check).await;
        checked.map_err(|_| self.shed(Shed::Unreadable, Error::Unreadable))?.map(drop)
    }

    /// A chunk in custody, read from this node's disk and checked again, with its proof and the
    /// commitment that the proof leads to. A read that fails is an error, and never `None`.
    pub async fn chunk(
        &self,
        root: Root,
        index: u32,
    ) -> Result<Option<(Commitment, Chunk)>, Error> {
        let read = move |store: &Store| {
            // Its batch may leave the index during the read, to be scanned again.
            let before = store.commitment(root);
            let chunk = store.chunk(root, index).map_err(Error::ReadFailed)?;
            let commitment = before.or_else(|| store.commitment(root)).ok_or(Error::Unreadable);
            chunk.map(|chunk| Ok((commitment?, chunk))).transpose()
        };
        let reading = self.unattended(async move |node| {
            node.on_disk(&permit(&node.0.jobs.reading).await, read).await?
        });
        let chunk = tokio::time::timeout(READ_PATIENCE, reading).await;
        chunk.map_err(|_| self.shed(Shed::Unreadable, Error::Unreadable))?
    }

    /// What the node knows and is doing.
    pub async fn status(&self) -> Result<Status, Error> {
        let (max_block_bytes, settings) = (self.max_block_bytes(), self.0.settings);
        self.ask(move |driver| Status::of(driver, max_block_bytes, settings)).await
    }

    /// Where the time of a retained block went at this node, and why. It is empty if the root is not
    /// known, and has several, the newest first, if the same bytes were published in several slots.
    pub async fn explain(&self, root: Root) -> Result<Vec<Explanation>, Error> {
        self.ask(move |driver| driver.swarm().explain_root(root)).await
    }

    /// The same for a slot's blocks: one for each proposer, unless that has equivocated.
    pub async fn explain_slot(&self, slot: Slot) -> Result<Vec<Explanation>, Error> {
        self.ask(move |driver| driver.swarm().explain_slot(slot)).await
    }

    /// The node's metrics, in the text format that Prometheus scrapes.
    #[cfg(feature = "metrics")]
    pub async fn metrics(&self) -> Result<String, Error> {
        self.unattended(async |node| node.gather_metrics().await).await
    }

    #[cfg(feature = "metrics")]
    async fn gather_metrics(&self) -> Result<String, Error> {
        let permit = permit(&self.0.jobs.gathering_metrics).await;
        let (metrics, socket) = self
            .ask(|driver| {
                (driver.clients.metrics.clone(), SocketId::of(driver.transport.socket().fd()))
            })
            .await?;
        let status = self.status().await?;
        run_blocking(&permit, move || metrics.render(&status, socket)).await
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

    /// Why a node has [stopped](Self::stopped) by itself: its data directory was unread at the start, and
    /// has proved to be another's. Only the first call gets it.
    pub fn take_refusal(&self) -> Option<crate::StartError> {
        self.0.refusal.lock().ok()?.try_recv().ok()
    }

    /// Runs `question` on the network thread.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.0.mailer.ask(question).await.ok_or(Error::Stopped)
    }

    /// Runs `work` whether or not its caller is polled.
    pub(crate) async fn unattended<T, F>(&self, work: impl FnOnce(Node) -> F) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        crate::unattended::run(work(self.clone())).await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        permit: &Permit,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let store = self.0.store.clone();
        run_blocking(permit, move || Some(work(&*store.upgrade()?))).await?.ok_or(Error::Stopped)
    }
}

async fn run_blocking<T: Send + 'static>(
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

/// Encodes the block and makes its recipe, while the disk notes that the slot is being signed.
fn encode_and_reserve(
    coding: &ThreadPool,
    stock: &SharedStock,
    store: &Store,
    slot: Slot,
    block: Bytes,
    link_bytes_per_s: f64,
) -> Result<(Encoded, Hint), Error> {
    let (mut encoded, mut hint) = (None, Hint::default());
    // With threads to spare, a recipe costs little time, so faster links are priced as 500 Mbps to save their bytes.
    let most = if coding.current_num_threads() > 1 { 62.5e6 } else { f64::INFINITY };
    let link_bytes_per_s = link_bytes_per_s.min(most);
    coding.in_place_scope(|scope| {
        scope.spawn(|_| encoded = Some(swell_codec::encode(block.clone())));
        let (stock, salt) = (stock.lock(), crate::config::random_bytes());
        let salt = *salt.first_chunk().expect("a salt is shorter than a key");
        let (block, hint) = (&block, &mut hint);
        scope.spawn(move |_| {
            *hint = stock.with(|stock| stock.hint(slot, block, salt, link_bytes_per_s))
        });
        store.reserve(slot)
    })?;
    Ok((encoded.expect("a scope waits for its work")?, hint))
}
