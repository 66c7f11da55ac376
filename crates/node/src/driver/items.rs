//! Running the [`Planner`]'s work on threads, and sharing the cache with the handle.
//!
//! The cache has one lock, which is fair, and which neither the network thread nor a thread of the
//! coding pool ever waits for. Only a recipe or a draft holds it for more than a few milliseconds.

use std::io;
use std::sync::{Arc, PoisonError};

use rayon::ThreadPool;
use swell_protocol::{AheadError, Config, Slot};
use tokio::sync::{Mutex, MutexGuard, watch};

use super::Driver;
use super::crew::Crew;
use super::inbox::Mailer;
use crate::items::{Batch, Done, Draft, Planner, Stock, Usage, Work};

/// The cache, and its usage as of the last time that it was unlocked.
pub struct SharedStock {
    stock: Mutex<Stock>,
    usage: std::sync::Mutex<Usage>,
}

/// The right to use the cache. It can be sent to another thread.
pub struct Locked<'a>(MutexGuard<'a, Stock>, &'a SharedStock);

impl SharedStock {
    /// Blocks until the cache is free.
    pub fn lock(&self) -> Locked<'_> {
        Locked(self.stock.blocking_lock(), self)
    }

    pub fn usage(&self) -> Usage {
        *self.usage.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Locked<'_> {
    /// Uses the cache, and unlocks it.
    pub fn with<T>(mut self, work: impl FnOnce(&mut Stock) -> T) -> T {
        let result = work(&mut self.0);
        *self.1.usage.lock().unwrap_or_else(PoisonError::into_inner) = self.0.usage();
        result
    }
}

pub struct Items {
    pub planner: Planner<Draft>,
    pub stock: Arc<SharedStock>,
    /// Whether this node compresses its slices.
    pub compresses: bool,
    /// Wakes the readers and writers of streams. Its value is the planner's count of changes.
    pub changes: watch::Sender<u64>,
    /// The planner gives it one job at a time.
    crew: Arc<Crew>,
    coding: Arc<ThreadPool>,
    mailer: Mailer,
}

impl Items {
    pub fn new(
        config: &Config,
        stock: Stock,
        coding: Arc<ThreadPool>,
        mailer: Mailer,
    ) -> io::Result<Self> {
        let planner = Planner::new(config).with_room(stock.room_ahead());
        let (compresses, changes) = (stock.compresses(), watch::Sender::default());
        let stock = SharedStock { usage: stock.usage().into(), stock: stock.into() };
        let crew = Arc::new(Crew::new("items", 1, 5, usize::MAX)?);
        Ok(Self { planner, stock: Arc::new(stock), compresses, changes, crew, coding, mailer })
    }

    fn start(&self, work: Work<Draft>) {
        let (stock, coding, mailer) =
            (self.stock.clone(), self.coding.clone(), self.mailer.clone());
        let report = move |done| mailer.send_blocking(|driver| driver.finish_work(done));
        match work {
            Work::Mend(header, draft, parity) => {
                let crew = self.crew.clone();
                self.coding.spawn_fifo(move || {
                    let (done, used) = Stock::mend(&header, draft, parity);
                    report(done);
                    if let Some(used) = used {
                        crew.spawn(move || stock.lock().with(|stock| stock.record(&used)));
                    }
                });
            }
            Work::Stream(work) => self.coding.spawn_fifo(move || report(Done::Stream(work.run()))),
            // A client waits for these, so they get every thread.
            Work::Draft(..) | Work::Refill(..) => {
                self.crew.spawn(move || {
                    report(stock.lock().with(|stock| coding.install(|| stock.work(work))));
                });
            }
            _ => _ = self.crew.spawn(move || report(stock.lock().with(|stock| stock.work(work)))),
        }
    }
}

impl Driver {
    pub fn send_ahead(&mut self, slot: Slot, items: Vec<Batch>) -> Result<(), AheadError> {
        // A client that reads the same wall clock may be a moment ahead of our chores.
        self.chores();
        let swarm = self.swarm();
        if self.lacks_set(slot) || (!swarm.is_proposer(slot) && swarm.may_lack_turns(swarm.now())) {
            return Err(AheadError::LacksSet(slot));
        }
        if let Some(input) = self.items.planner.ahead(self.engine.swarm(), slot, items)? {
            self.handle(input);
        }
        self.start_work();
        Ok(())
    }

    pub(super) fn start_work(&mut self) {
        while let Some(work) = self.items.planner.poll(self.engine.swarm()) {
            self.items.start(work);
        }
        self.wake_readers();
    }

    fn finish_work(&mut self, done: Done<Draft>) {
        if let Some(input) = self.items.planner.on_done(self.engine.swarm(), done) {
            self.handle(input);
        }
        self.start_work();
    }
}
