//! Slow work, kept off the network thread.
//!
//! Each kind has threads and a bounded queue of its own, so that none waits for another: a slow
//! sync does not delay a rebuild, nor a stampede of reads a sync. Threads that compute yield to the
//! network thread, and those that save or serve blocks yield to the rebuild.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::time::{Duration, Instant};

use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::{Deserialize, Serialize};
use swell_codec::{Commitment, Layout, Pieces};
use swell_protocol::{
    Age, Aside, BlockId, DiskError, Header, IndexSet, Input, LinkRates, Slot, ToSave,
};
use swell_store::{Course, Store};

use super::inbox::Mailer;

/// The protocol bounds the bytes that saves hold, and the other jobs hold none. So only a disk that
/// has stopped altogether fills these queues.
const MAX_DISK_JOBS: usize = 512;

/// A node that stops goes on with its queued jobs for this long. None has been confirmed to anybody.
const WIND_DOWN: Duration = Duration::from_secs(1);

/// Chores come every second, and more often when slots are short or the node publishes.
const RETRY_GAP: Duration = Duration::from_millis(500);

/// How often the store looks whether its files are still at their paths. Saves, supplies, listings and receipts
/// look for themselves.
const CHECK_GAP: Duration = Duration::from_millis(200);

/// A coding thread works in megabytes of cache, and on a busy host must fill them again after every
/// turn of another thread. This is long enough for its part of a 16 MB block.
#[cfg(target_os = "linux")]
const CODING_SLICE: Duration = Duration::from_millis(30);

/// Work that found its queue full, and clients that were turned away.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct QueueDrops {
    /// Saves, which then count as failed, and prunes, which the next one makes up for.
    pub custody: u64,
    /// Reads from the disk.
    pub load: u64,
    /// Rebuilds that had not begun when their block had to leave memory.
    #[serde(default)]
    pub rebuild: u64,
    /// Always zero: whole blocks are in custody, and there is no archive.
    pub archive: u64,
    /// Clients beyond the number that may wait at once.
    pub client: u64,
}

type Job = Box<dyn FnOnce() + Send>;

/// Some threads and their queue. Each thread finishes one job before it begins another.
///
/// They are a pool's, so that a job's parallel loops stay on them. But the queue is not the pool's: a
/// thread that waits for another pool runs its own pool's jobs meanwhile, under any lock that it holds.
pub struct Crew {
    queue: mpsc::Sender<Job>,
    jobs: Arc<AtomicUsize>,
    max_jobs: usize,
    dropped_at: Arc<OnceLock<Instant>>,
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.dropped_at.get_or_init(Instant::now);
    }
}

impl Crew {
    /// The threads end once it has been dropped, and its jobs are done or [`WIND_DOWN`] is over.
    pub fn new(name: &'static str, threads: usize, nice: i32, max_jobs: usize) -> io::Result<Self> {
        let (queue, waiting) = mpsc::channel::<Job>();
        let (waiting, jobs) = (Mutex::new(waiting), Arc::<AtomicUsize>::default());
        let dropped_at = Arc::<OnceLock<Instant>>::default();
        let (unfinished, ended_at) = (jobs.clone(), dropped_at.clone());
        pool(name, threads, nice)?.spawn_broadcast(move |_| {
            let next = || waiting.lock().ok()?.recv().ok();
            while let Some(job) = next() {
                if ended_at.get().is_none_or(|at| at.elapsed() < WIND_DOWN) {
                    job();
                }
                unfinished.fetch_sub(1, Ordering::Relaxed);
            }
        });
        Ok(Self { queue, jobs, max_jobs, dropped_at })
    }

    /// Queues a job, unless the queue is full.
    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) -> bool {
        if self.jobs.load(Ordering::Relaxed) >= self.max_jobs {
            return false;
        }
        self.jobs.fetch_add(1, Ordering::Relaxed);
        self.queue.send(Box::new(job)).is_ok()
    }
}

fn pool(name: &'static str, threads: usize, nice: i32) -> io::Result<ThreadPool> {
    ThreadPoolBuilder::new()
        .num_threads(threads)
        .thread_name(move |_| format!("swell-{name}"))
        .start_handler(move |_| lower_priority(nice))
        .build()
        .map_err(io::Error::other)
}

/// Only Linux gives each thread a priority of its own.
fn lower_priority(nice: i32) {
    if cfg!(target_os = "linux") && nice > 0 {
        rustix::process::nice(nice).ok();
    }
}

/// Asks that this thread, when it has a core, keep it for [`CODING_SLICE`]. Its share of the core is
/// the same, and a thread with the usual slice may still interrupt it. Linux heeds this from 6.12 on.
#[cfg_attr(target_os = "linux", expect(unsafe_code, reason = "no crate of ours wraps this call"))]
fn lengthen_slice() {
    #[cfg(target_os = "linux")]
    if let Ok(sched_nice) = rustix::process::getpriority_process(None) {
        const KEEP_POLICY: u64 = 0x08;
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: KEEP_POLICY,
            sched_nice,
            sched_priority: 0,
            sched_runtime: CODING_SLICE.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads the struct, which states its own size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

/// The rebuilds that have not begun, oldest first. Each holds a block's chunks.
#[derive(Clone, Default)]
struct Rebuilds(Arc<Mutex<VecDeque<(BlockId, Commitment, Pieces)>>>);

impl Rebuilds {
    fn queue(&self) -> MutexGuard<'_, VecDeque<(BlockId, Commitment, Pieces)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A block goes before any blob, whose name is never its root.
    fn take_next(&self) -> Option<(BlockId, Commitment, Pieces)> {
        let mut queue = self.queue();
        let block = queue.iter().position(|(id, commitment, _)| id.root == commitment.root());
        queue.remove(block.unwrap_or(0))
    }
}

pub struct Workers {
    store: Arc<Store>,
    mailer: Mailer,
    coding: Arc<ThreadPool>,
    rebuilds: Rebuilds,
    custody: Crew,
    reader: Crew,
    /// Receipts wait for it, so it does nothing else.
    looker: Crew,
    /// Made when the disk first refuses something. It may wait long for a bad sector, and holds up nobody.
    retrier: Option<Crew>,
    retried_at: Option<Instant>,
    sets: Crew,
    sets_tended_at: Instant,
    is_course_queued: Arc<AtomicBool>,
    check_at: Instant,
    is_check_queued: Arc<AtomicBool>,
    /// The block that the chain is handing over. The protocol hears of it only after its save.
    pub supplying: Option<BlockId>,
    pub dropped: QueueDrops,
}

impl Workers {
    pub fn new(store: Arc<Store>, mailer: Mailer, coding_threads: usize) -> io::Result<Self> {
        let coding = Arc::new(pool("coding", coding_threads, 3)?);
        coding.broadcast(|_| lengthen_slice());
        coding.spawn_fifo(warm_up);
        Ok(Self {
            store,
            mailer,
            coding,
            rebuilds: Rebuilds::default(),
            custody: Crew::new("custody", 1, 6, MAX_DISK_JOBS)?,
            reader: Crew::new("reader", 1, 6, MAX_DISK_JOBS)?,
            retrier: None,
            retried_at: None,
            // The next look may be asked for before the job of the last has returned.
            looker: Crew::new("looker", 1, 0, 2)?,
            sets: Crew::new("sets", 1, 6, 1)?,
            sets_tended_at: Instant::now(),
            is_course_queued: Arc::default(),
            check_at: Instant::now(),
            is_check_queued: Arc::default(),
            supplying: None,
            dropped: QueueDrops::default(),
        })
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    pub fn coding_pool(&self) -> Arc<ThreadPool> {
        self.coding.clone()
    }

    /// Gets memory ready for a block that is on its way, or that this node is about to publish.
    pub fn prepare(&self, layouts: Vec<Layout>) {
        self.coding.spawn_fifo(move || swell_codec::prepare(&layouts));
    }

    /// Queues a rebuild, and drops those that are no longer awaited. The protocol bounds the blocks
    /// that it waits for, so a starved pool holds no more chunks than the protocol does.
    pub fn rebuild(
        &mut self,
        block: BlockId,
        commitment: Commitment,
        pieces: Pieces,
        is_awaited: impl Fn(BlockId) -> bool,
    ) {
        let mut queue = self.rebuilds.queue();
        let before = queue.len();
        queue.retain(|&(earlier, ..)| earlier != block && is_awaited(earlier));
        self.dropped.rebuild += (before - queue.len()) as u64;
        queue.push_back((block, commitment, pieces));
        drop(queue);

        let (rebuilds, mailer) = (self.rebuilds.clone(), self.mailer.clone());
        self.coding.spawn_fifo(move || {
            let Some((block, commitment, pieces)) = rebuilds.take_next() else { return };
            match swell_codec::rebuild(&commitment, pieces) {
                Ok(verdict) => report(&mailer, Input::Rebuilt(block, verdict)),
                Err(error) => tracing::error!(?block, %error, "a rebuild was asked for too early"),
            }
        });
    }

    /// Gives the answer at once if the job could not be queued.
    pub fn save(&mut self, header: Box<Header>, chunks: ToSave) -> Option<Input> {
        let (store, mailer, block) = (self.store.clone(), self.mailer.clone(), header.id());
        let full = !self.custody.spawn(move || {
            let saved = store.keep(&header, chunks).or(Err(DiskError));
            report(&mailer, Input::Saved(block, saved));
        });
        self.dropped.custody += u64::from(full);
        full.then_some(Input::Saved(block, Err(DiskError)))
    }

    /// Gives the answer at once if the job could not be queued.
    pub fn load(&mut self, block: BlockId, chunks: IndexSet) -> Option<Input> {
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        let full = !self.reader.spawn(move || {
            let read = store.load(block, &chunks).or(Err(DiskError));
            report(&mailer, Input::Loaded(block, read));
        });
        self.dropped.load += u64::from(full);
        full.then_some(Input::Loaded(block, Err(DiskError)))
    }

    /// Reads again what is unread. If the last attempt is not over, the next call makes up for this one.
    pub fn retry(&mut self) {
        if self.retried_at.is_some_and(|at| at.elapsed() < RETRY_GAP) {
            return;
        }
        self.retried_at = Some(Instant::now());
        self.retrier = self.retrier.take().or_else(|| Crew::new("retrier", 1, 6, 1).ok());
        let Some(retrier) = &self.retrier else { return };
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        retrier.spawn(move || {
            store.retry();
            mailer.send_blocking(|driver| driver.report_losses());
        });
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

    /// If the queue is full, or this fails, the next signature mends the guard.
    pub fn mend_guard(&mut self) {
        let store = self.store.clone();
        self.dropped.load += u64::from(!self.reader.spawn(move || _ = store.guard().mend()));
    }

    /// If the queue is full, the next slot's inspection makes up for this one.
    pub fn inspect(&mut self) {
        let store = self.store.clone();
        self.dropped.custody += u64::from(!self.custody.spawn(move || store.inspect()));
    }

    /// Has the store [check](Store::check) its files, if that is due. It takes one place in the queue at most.
    pub fn check(&mut self, now: Instant) {
        if now < self.check_at || self.is_check_queued.swap(true, Ordering::SeqCst) {
            return;
        }
        self.check_at = now + CHECK_GAP;
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        let is_queued = self.is_check_queued.clone();
        let check = move || {
            if store.check() {
                mailer.send_blocking(|driver| driver.report_losses());
            }
            is_queued.store(false, Ordering::SeqCst);
        };
        if !self.custody.spawn(check) {
            self.is_check_queued.store(false, Ordering::SeqCst);
        }
    }

    /// Does what [`Output::Look`](swell_protocol::Output::Look) asks.
    pub fn look(&mut self) {
        let (store, mailer) = (self.store.clone(), self.mailer.clone());
        self.looker.spawn(move || {
            store.check();
            mailer.send_blocking(|driver| {
                driver.report_losses();
                driver.handle(Input::Looked);
            });
        });
    }

    /// If the queue is full, the next save writes them.
    pub fn set_aside(&mut self, headers: Option<Aside>) {
        self.store.set_aside(headers);
        let store = self.store.clone();
        self.dropped.custody += u64::from(!self.custody.spawn(move || store.sync_aside()));
    }

    /// If the queue is full, the next traces make up for these.
    pub fn keep_traces(&mut self, spans: Vec<swell_protocol::Span>) {
        self.store.set_traces(spans);
        let store = self.store.clone();
        self.dropped.custody += u64::from(!self.custody.spawn(move || store.write_traces()));
    }

    /// It takes one place in the queue at most. If there is none, the next call makes up for this one.
    pub fn note_course(&mut self, course: Course) {
        self.store.note_course(course);
        if self.is_course_queued.swap(true, Ordering::SeqCst) {
            return;
        }
        let (store, is_queued) = (self.store.clone(), self.is_course_queued.clone());
        let write = move || {
            is_queued.store(false, Ordering::SeqCst);
            store.write_course();
        };
        if !self.custody.spawn(write) {
            self.is_course_queued.store(false, Ordering::SeqCst);
            self.dropped.custody += 1;
        }
    }

    /// If the queue is full, the next process starts from older rates, and soon corrects them.
    pub fn remember(&mut self, rates: LinkRates) {
        let store = self.store.clone();
        self.dropped.custody += u64::from(!self.custody.spawn(move || store.remember(rates)));
    }

    /// If the queue is full, the note is written with the next one, or with the ages.
    pub fn note_refilled(&mut self, slot: Option<Slot>) {
        let store = self.store.clone();
        store.set_refilled(slot);
        self.dropped.custody += u64::from(!self.custody.spawn(move || store.write_refilled()));
    }

    /// If the queue is full, the next process keeps custody for that much longer.
    pub fn grow_older(&mut self, more: Age) {
        let (store, job) = (self.store.clone(), self.store.growing_older(more));
        self.dropped.custody += u64::from(!self.custody.spawn(move || job(&store)));
    }

    /// If the queue is full, the next process does not know that it once had these blocks.
    pub fn note_deleted(&mut self, roots: Vec<swell_codec::Root>) {
        let store = self.store.clone();
        self.dropped.custody += u64::from(!self.custody.spawn(move || store.note_deleted(&roots)));
    }

    pub fn discard(&self, blocks: Vec<BlockId>) {
        self.store.discard(blocks.into_iter().filter(|&block| Some(block) != self.supplying));
    }

    /// Files that have one of the `kept` slots stay, though their blocks are dropped.
    pub fn delete(&mut self, before: Slot, spared: Vec<BlockId>, kept: Vec<RangeInclusive<Slot>>) {
        self.store.keep_files(kept);
        self.store.expire_except(before, spared.into_iter().chain(self.supplying));
        let store = self.store.clone();
        let prune = move || store.prune_expired_after(|| store.write_traces());
        self.dropped.custody += u64::from(!self.custody.spawn(prune));
    }
}

/// The codec builds its tables on first use, which the first block must not wait for.
fn warm_up() {
    swell_codec::encode(vec![1].into()).ok();
}

fn report(mailer: &Mailer, input: Input) {
    mailer.send_blocking(|driver| {
        // A receipt covers all of a block's custody, so it must not come before news of a loss.
        driver.report_losses();
        driver.handle(input);
    });
}

#[cfg(test)]
mod tests {
    use swell_protocol::{ChainId, SecretKey};
    use swell_store::{Directory, Options};

    use super::*;
    use crate::driver::inbox;

    #[test]
    fn a_starved_pool_holds_only_the_chunks_of_blocks_that_are_awaited() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(Directory::new(folder.path()).unwrap());
        let key = SecretKey::from_bytes([1; 32]);
        let store = Store::open(disk, &ChainId::named("test"), &key, Options::default()).unwrap();
        let (mailer, mut inbox) = inbox::channel().unwrap();
        let mut workers = Workers::new(Arc::new(store), mailer, 1).unwrap();
        let (release, released) = std::sync::mpsc::channel::<()>();
        workers.coding.spawn_fifo(move || _ = released.recv());

        let encoded = swell_codec::encode("a block".into()).unwrap();
        let commitment = encoded.commitment();
        for slot in (0..20).chain([19]) {
            let pieces = (0..commitment.layout().k()).map(|index| encoded.chunk(index)).collect();
            let block = BlockId { slot, root: commitment.root() };
            workers.rebuild(block, commitment, pieces, |earlier| earlier.slot + 3 > slot);
        }
        assert_eq!(workers.dropped.rebuild, 18);
        drop(release);
        workers.coding.install(|| ());
        assert_eq!(std::iter::from_fn(|| inbox.next()).count(), 3);
    }

    #[test]
    fn a_crew_begins_no_job_while_another_waits_for_the_coding_pool() {
        let (crew, coding) = (Crew::new("test", 1, 0, 8).unwrap(), pool("test", 1, 0).unwrap());
        let (first, order) = mpsc::channel();
        let second = first.clone();
        crew.spawn(move || {
            coding.install(|| std::thread::sleep(Duration::from_millis(200)));
            first.send(1).unwrap();
        });
        crew.spawn(move || second.send(rayon::current_num_threads() + 1).unwrap());
        drop(crew);
        assert_eq!(Vec::from_iter(order), [1, 2]);
    }

    #[test]
    fn a_crew_that_is_dropped_does_not_work_through_the_backlog_of_a_slow_disk() {
        let (crew, (done, count)) = (Crew::new("test", 1, 0, 20).unwrap(), mpsc::channel());
        for done in std::iter::repeat_n(done, 20) {
            crew.spawn(move || {
                std::thread::sleep(WIND_DOWN / 2);
                done.send(()).unwrap();
            });
        }
        drop(crew);
        assert!(count.iter().count() < 20);
    }
}
