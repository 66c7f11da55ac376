//! The threads that use the disk: some for each of the store's [`Queue`]s, and three for chores.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_protocol::custody::DiskJob;
use swell_protocol::{Swarm, Time};
use swell_store::{Queue, Store};

use super::crew::{Crew, Latch};
use super::inbox::{Haste, Mailer};
use crate::clock::Now;
use crate::guards::Guards;
use crate::reserver::Reserver;

/// The store bounds its own queues. This only has to hold a job for each read that waits there.
const MAX_JOBS: usize = 1024;

/// A read can hang on a bad sector, and the other blocks must still be served. The protocol has one read for each root.
const READERS: usize = 4;

/// Chores come every second, and more often when slots are short or the node publishes.
const RETRY_GAP: Duration = Duration::from_millis(500);

/// How often the store looks whether its files are still at their paths. Saves, listings and receipts
/// look for themselves.
const CHECK_GAP: Duration = Duration::from_millis(200);

pub struct DiskThreads {
    store: Arc<Store>,
    mailer: Mailer,
    writer: Crew,
    reader: Crew,
    /// Receipts wait for this thread, so it does nothing else.
    looker: Crew,
    /// Made when the disk first refuses something. It may wait long for a bad sector, and holds up nobody.
    retrier: Option<Crew>,
    retried_at: Option<Instant>,
    sets: Crew,
    /// Made before this node's first turn.
    guard: Option<Crew>,
    pub reserver: Reserver,
    sets_tended_at: Instant,
    check_at: Instant,
    queued_write: Latch,
    queued_check: Latch,
    queued_inspection: Latch,
    queued_mending: Latch,
}

impl DiskThreads {
    pub fn new(store: Arc<Store>, mailer: Mailer) -> io::Result<Self> {
        Ok(Self {
            store,
            mailer,
            writer: Crew::new("custody", 1, 6, MAX_JOBS)?,
            reader: Crew::new("reader", READERS, 6, MAX_JOBS)?,
            looker: Crew::new("looker", 1, 0, MAX_JOBS)?,
            retrier: None,
            retried_at: None,
            sets: Crew::new("sets", 1, 6, 1)?,
            guard: None,
            reserver: Reserver::default(),
            sets_tended_at: Instant::now(),
            check_at: Instant::now(),
            queued_write: Latch::default(),
            queued_check: Latch::default(),
            queued_inspection: Latch::default(),
            queued_mending: Latch::default(),
        })
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// How long the present write has lasted. It grows without end on a frozen disk, which reports no error.
    pub fn write_time(&self) -> Duration {
        self.writer.busy_for()
    }

    /// How long the oldest read of a block that is under way has lasted.
    pub fn read_time(&self) -> Duration {
        self.reader.busy_for()
    }

    /// A job that does `work`, and then has the network thread take the store's news.
    fn job<W>(&self, haste: Haste, work: W) -> impl FnOnce() + Send + use<W>
    where
        W: FnOnce(&Store) + Send,
    {
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        move || {
            work(&store);
            if store.has_news() {
                mailer.send_with(haste, |driver| driver.take_disk_news());
            }
        }
    }

    /// Starts a job of the protocol's. Gives false if its queue was full, and it has failed.
    pub fn submit(&self, now: Time, job: DiskJob) -> bool {
        let Some(queue) = self.store.submit(now, job) else {
            self.mailer.send_blocking(|driver| driver.take_disk_news());
            return false;
        };
        let run = move |store: &Store| store.run(queue);
        match queue {
            Queue::Write => self.write(),
            Queue::Read => _ = self.reader.spawn(self.job(Haste::AtOnce, run)),
            Queue::Look => _ = self.looker.spawn(self.job(Haste::WithinTick, run)),
        }
        true
    }

    /// Has the store write all that it has been given.
    pub fn write(&self) {
        self.writer.spawn_once(
            &self.queued_write,
            self.job(Haste::WithinTick, |store| store.run(Queue::Write)),
        );
    }

    /// Reads again what is unread. If the last attempt is not over, the next call makes up for this one.
    pub fn retry(&mut self) {
        if self.retried_at.is_some_and(|at| at.elapsed() < RETRY_GAP) {
            return;
        }
        self.retried_at = Some(Instant::now());
        self.retrier = self.retrier.take().or_else(|| Crew::new("retrier", 1, 6, 1).ok());
        if let Some(retrier) = &self.retrier {
            retrier.spawn(self.job(Haste::WithinTick, Store::retry));
        }
    }

    /// Does the disk's work for the validator sets, unless the last is not over or was a moment ago.
    pub fn tend_sets(
        &mut self,
        is_urgent: bool,
        job: impl FnOnce(&Store, &Mailer) + Send + 'static,
    ) {
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        if (is_urgent || self.sets_tended_at.elapsed() >= RETRY_GAP)
            && self.sets.spawn(move || job(&store, &mailer))
        {
            self.sets_tended_at = Instant::now();
        }
    }

    /// Starts a job that reads one validator set, and says whether there was room for it.
    pub fn read_set(&mut self, job: impl FnOnce(&Store, &Mailer) + Send + 'static) -> bool {
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        self.sets.spawn(move || job(&store, &mailer))
    }

    /// Starts the reserver's next step, if one is due.
    pub fn reserve_ahead(&mut self, now: Time, swarm: &Swarm, guards: &Arc<Guards>) {
        let may_sign = |slot| swarm.may_reserve(now, slot);
        let step = self.reserver.poll(now, swarm.live().members(), may_sign);
        let retry = || guards.files.is_failing().then(|| self.reserver.retry(now)).flatten();
        let Some(step) = step.or_else(retry) else { return };
        let (store, guards, mailer) = (self.store.clone(), guards.clone(), self.mailer.clone());
        let job = move || {
            guards.files.prepare(&store, step).ok();
            mailer.send_blocking(|driver| driver.disk.reserver.on_done(driver.now.time));
        };
        self.guard = self.guard.take().or_else(|| Crew::new("guard", 1, 0, 2).ok());
        if !self.guard.as_ref().is_some_and(|crew| crew.spawn(job)) {
            self.reserver.on_done(now);
        }
    }

    /// If this fails, the next signature mends the guard.
    pub fn mend_guard(&self) {
        self.reader.spawn_once(
            &self.queued_mending,
            self.job(Haste::WithinTick, |store| _ = store.guard().mend()),
        );
    }

    /// Has the store [inspect](Store::inspect) its directory.
    pub fn inspect(&self) {
        self.writer
            .spawn_once(&self.queued_inspection, self.job(Haste::WithinTick, Store::inspect));
    }

    /// Has the store [check](Store::check) its files, if that is due.
    pub fn check(&mut self, now: Now) {
        if now.real >= self.check_at {
            self.check_at = now.real + CHECK_GAP;
            self.store.tick(now.time);
            self.writer.spawn_once(
                &self.queued_check,
                self.job(Haste::WithinTick, |store| _ = store.check()),
            );
        }
    }
}
