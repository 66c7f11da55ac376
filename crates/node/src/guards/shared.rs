//! A node's use of its shared guard, on a thread of its own: claims for its blocks, and a poll that keeps the lease.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use rayon::ThreadPool;
use rayon::prelude::*;
use swell_guard::{
    GuardFault, GuardId, GuardPoll, GuardRefusal, GuardState, LastSigned, SharedGuard, SlotClaim,
};
use swell_protocol::wire::Field;
use swell_protocol::{Enrolment, GuardLease, GuardNews, Input, Slot};
use swell_store::Store;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::driver::Driver;
use crate::driver::inbox::Mailer;
use crate::error::Error;
use crate::random::random_bytes;
use crate::unattended::{Io, spawn_runtime};

/// It adds to a takeover, and a lease outlasts several polls that fail.
const POLL_GAP: Duration = Duration::from_millis(250);
/// A claim or a poll ends after this long. It covers the election of a new leader in etcd.
const PATIENCE: Duration = Duration::from_secs(4);
/// A claim that has failed at once is repeated after this long.
const RETRY_GAP: Duration = Duration::from_millis(50);
/// A stop waits this long to give up the lease, which otherwise runs out.
const RELEASE_PATIENCE: Duration = Duration::from_millis(500);
/// Old claims are deleted this often at most.
const PRUNE_GAP: Duration = Duration::from_secs(10);
/// So many slots' offers are remembered, which is more than can be on time at once.
const MAX_OFFERS: usize = 1024;

/// A block is hashed in parts of this length, so that all coding threads can help.
const HASHED_PART_BYTES: usize = 256 << 10;

/// What stands for a block in the shared guard: the hash of its parts' hashes.
pub fn hash_block(coding: &ThreadPool, block: &[u8]) -> [u8; 32] {
    let parts = block.par_chunks(HASHED_PART_BYTES).map(|part| blake3::hash(part).into());
    let hashes: Vec<[u8; 32]> = coding.install(|| parts.collect());
    blake3::hash(hashes.as_flattened()).into()
}

type Value = [u8; 32];

/// What a slot is claimed for.
#[derive(Clone, Copy)]
pub enum Claimant {
    /// A stream that is about to send its first slice.
    Stream,
    /// The block with this [hash](hash_block).
    Block(Value),
}

#[derive(Default)]
struct Offer {
    mark: Option<Value>,
    block: Option<Value>,
}

/// The node's end of the guard's thread.
pub struct SharedLink {
    inner: Arc<Inner>,
    runtime: Handle,
    /// Disconnects when the thread has ended.
    ended: Mutex<mpsc::Receiver<()>>,
}

struct Inner {
    guard: Arc<dyn SharedGuard>,
    /// The outcome of the last poll, once there has been one.
    health: watch::Sender<Option<Result<(), GuardFault>>>,
    is_stopping: watch::Sender<bool>,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    floor: Slot,
    /// What each slot has been claimed for. A claim that has timed out may yet succeed.
    offers: BTreeMap<Slot, Offer>,
    /// The newest slot that the key is known to have signed, or that this process has claimed.
    last_signed: Option<Slot>,
    /// The first slot that this data directory has claimed, and from which record.
    first_claimed: Option<(GuardId, Slot)>,
    /// What the data directory says of that.
    first_noted: Option<(GuardId, Slot)>,
    /// The last enrolment that this process has made, and the last that it has stored.
    enrolment: Option<Enrolment>,
    stored_enrolment: Option<Enrolment>,
    /// The floor that the key's certified blocks allow.
    prunable: Slot,
}

impl SharedLink {
    pub fn start(guard: Arc<dyn SharedGuard>, store: &Store, mailer: Mailer) -> io::Result<Self> {
        let (first_noted, last_signed) = (store.first_guarded(), store.guard().last_recorded());
        let memory =
            Memory { first_claimed: first_noted, first_noted, last_signed, ..Memory::default() };
        let (health, is_stopping) = Default::default();
        let inner = Arc::new(Inner { guard, health, is_stopping, memory: memory.into() });
        let ((alive, ended), watcher) = (mpsc::channel(), inner.clone());
        let runtime = spawn_runtime("swell-guard", Io::With, async move {
            let mut is_stopping = watcher.is_stopping.subscribe();
            tokio::select! {
                () = watcher.watch(&mailer) => {}
                _ = is_stopping.wait_for(|it| *it) => {}
            }
            timeout(RELEASE_PATIENCE, watcher.guard.release()).await.ok();
            drop(alive);
        })?;
        Ok(Self { inner, runtime, ended: ended.into() })
    }

    pub fn id(&self) -> GuardId {
        self.inner.guard.id()
    }

    pub fn floor(&self) -> Slot {
        self.inner.memory().floor
    }

    /// Why the last poll has failed, if it has.
    pub fn fault(&self) -> Option<GuardFault> {
        self.inner.health.borrow().clone()?.err()
    }

    /// Has the guard give `slot` to a block, or to a stream.
    pub async fn claim(&self, slot: Slot, claimant: Claimant) -> Result<(), Error> {
        let inner = self.inner.clone();
        let claim = self.runtime.spawn(async move { inner.claim(slot, claimant).await });
        Ok(claim.await.map_err(|_| Error::Stopped)??)
    }

    /// Notes the first claim in the data directory. If that fails, the next call tries again.
    pub fn note_first_claim(&self, store: &Store) {
        let memory = self.inner.memory();
        let unnoted = memory.first_claimed.filter(|&it| Some(it) != memory.first_noted);
        drop(memory);
        if unnoted.is_some_and(|(id, slot)| store.note_first_guarded(id, slot).is_ok()) {
            self.inner.memory().first_noted = unnoted;
        }
    }

    pub fn on_enrolled(&self, enrolment: Enrolment) {
        self.inner.memory().enrolment = Some(enrolment);
    }

    /// Peers have certified a block of this key's, and nothing below `oldest` was retained in its slot. So one wrong
    /// clock cannot raise the floor above the present.
    pub fn on_certified(&self, oldest: Slot) {
        self.inner.memory().prunable = oldest;
    }

    /// Gives up the lease, and waits a moment for that.
    pub fn stop(&self) {
        self.inner.is_stopping.send_replace(true);
        let ended = self.ended.lock().unwrap_or_else(PoisonError::into_inner);
        ended.recv_timeout(RELEASE_PATIENCE).ok();
    }
}

impl Inner {
    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for a guard that is out of reach, since nothing should be offered that may then hang in doubt.
    async fn check(&self, slot: Slot, deadline: Instant) -> Result<(), GuardRefusal> {
        let mut health = self.health.subscribe();
        let has_answered =
            |it: &Option<_>| !matches!(it, None | Some(Err(GuardFault::Unreachable(_))));
        // Half of the time is left for the claim.
        timeout_at(deadline - PATIENCE / 2, health.wait_for(has_answered)).await.ok();
        health.borrow().clone().unwrap_or_else(|| Err(no_answer()))?;
        let floor = self.memory().floor;
        if slot < floor { Err(GuardRefusal::BelowFloor { slot, floor }) } else { Ok(()) }
    }

    async fn claim(&self, slot: Slot, claimant: Claimant) -> Result<(), GuardRefusal> {
        let deadline = Instant::now() + PATIENCE;
        self.check(slot, deadline).await?;
        let (block, replaces) = self.memory().offer(slot, claimant)?;
        let (id, mut fault) = (self.guard.id(), no_answer());
        let claim = SlotClaim { slot, block, replaces, last_signed: self.memory().last_signed(id) };
        while Instant::now() < deadline
            && let Ok(outcome) = timeout_at(deadline, self.guard.claim(claim)).await
        {
            match outcome {
                Ok(()) => {
                    self.memory().on_claimed(id, slot);
                    return Ok(());
                }
                Err(GuardRefusal::Fault(cause @ GuardFault::Unreachable(_))) => fault = cause,
                Err(refusal) => {
                    // The block that has the slot may yet be published here.
                    if refusal == GuardRefusal::Taken(slot) {
                        self.memory().offers.remove(&slot);
                    }
                    return Err(refusal);
                }
            }
            sleep(RETRY_GAP).await;
        }
        Err(fault.into())
    }

    /// Polls the guard and tells the protocol, until the node stops.
    async fn watch(&self, mailer: &Mailer) {
        let mut prune_at = Instant::now();
        let look =
            |driver: &mut Driver| (driver.swarm().wants_lease(), driver.swarm().last_signed());
        while let Some((wants_lease, signed)) = mailer.ask(look).await {
            let last_signed = {
                let mut memory = self.memory();
                memory.last_signed = memory.last_signed.max(signed);
                memory.last_signed(self.guard.id())
            };
            let state = timeout(PATIENCE, self.guard.poll(GuardPoll { wants_lease, last_signed }));
            let state = state.await.unwrap_or_else(|_| Err(no_answer()));
            self.report(&state, mailer);
            let (enrolment, is_new, prunable) = {
                let memory = self.memory();
                (memory.enrolment, memory.enrolment != memory.stored_enrolment, memory.prunable)
            };
            // Whatever fails here is tried again after a later poll.
            if let Ok(GuardState { enrolment: stored, floor, .. }) = state {
                // A record that has a new id has no enrolment, and the old one still holds.
                if let Some(it) = enrolment.filter(|_| is_new || stored.is_none()) {
                    if let Ok(Ok(())) = timeout(PATIENCE, self.guard.enrol(it.encoded())).await {
                        self.memory().stored_enrolment = enrolment;
                    }
                } else if prunable > floor && Instant::now() >= prune_at {
                    prune_at = Instant::now() + PRUNE_GAP;
                    timeout(PATIENCE, self.guard.prune(prunable)).await.ok();
                }
            }
            sleep(POLL_GAP).await;
        }
    }

    fn report(&self, state: &Result<GuardState, GuardFault>, mailer: &Mailer) {
        let (lease, enrolment) = match state {
            Ok(state) => {
                self.memory().floor = state.floor;
                let held = state.lease.map(|revision| GuardLease::Held { revision });
                let enrolment = state.enrolment.as_ref().and_then(|it| Enrolment::decoded(it).ok());
                (held.unwrap_or(GuardLease::Elsewhere), enrolment)
            }
            Err(_) => (GuardLease::Unreachable, None),
        };
        let last = self.health.send_replace(Some(state.clone().map(drop)));
        let kind = std::mem::discriminant::<GuardFault>;
        match (last.and_then(Result::err), state) {
            (Some(_), Ok(_)) => tracing::info!("the shared guard can be used again"),
            (last, Err(fault)) if last.as_ref().map(kind) != Some(kind(fault)) => {
                tracing::error!("{fault}");
            }
            _ => {}
        }
        mailer.send_blocking(move |driver| {
            let news = enrolment.map(GuardNews::Enrolled).into_iter();
            news.chain([GuardNews::Lease(lease)]).for_each(|it| driver.handle(Input::Guard(it)));
        });
    }
}

impl Memory {
    /// Gives the value to claim `slot` with, and the mark that it may replace.
    fn offer(
        &mut self,
        slot: Slot,
        claimant: Claimant,
    ) -> Result<(Value, Option<Value>), GuardRefusal> {
        if self.offers.len() >= MAX_OFFERS && !self.offers.contains_key(&slot) {
            self.offers.pop_first();
        }
        let Offer { mark, block } = self.offers.entry(slot).or_default();
        match claimant {
            Claimant::Stream if block.is_none() => {
                Ok((*mark.get_or_insert_with(random_bytes), None))
            }
            Claimant::Block(hash) if *block.get_or_insert(hash) == hash => Ok((hash, *mark)),
            _ => Err(GuardRefusal::Offered(slot)),
        }
    }

    fn on_claimed(&mut self, id: GuardId, slot: Slot) {
        self.last_signed = self.last_signed.max(Some(slot));
        self.first_claimed = self.first_claimed.filter(|it| it.0 == id).or(Some((id, slot)));
    }

    fn last_signed(&self, id: GuardId) -> Option<LastSigned> {
        let slot = self.last_signed?;
        let is_guarded = self.first_claimed.is_some_and(|first| first.0 == id && first.1 <= slot);
        Some(LastSigned { slot, is_guarded })
    }
}

fn no_answer() -> GuardFault {
    GuardFault::Unreachable("it has not answered in time".into())
}
