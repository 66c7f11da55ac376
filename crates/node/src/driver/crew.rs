//! Worker threads with a bounded queue.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};
use std::time::{Duration, Instant};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A node that stops goes on with its queued jobs for this long. None has been confirmed to anybody.
const WIND_DOWN: Duration = Duration::from_secs(1);

/// True while a job of one kind waits in a queue.
pub type Latch = Arc<AtomicBool>;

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
    /// When each thread began its present job, if it has one.
    began_at: Arc<Mutex<Vec<Option<Instant>>>>,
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
        let began_at = Arc::new(Mutex::new(vec![None; threads]));
        let noted_at = began_at.clone();
        pool(name, threads, nice)?.spawn_broadcast(move |thread| {
            let next = || waiting.lock().ok()?.recv().ok();
            let note =
                |at| noted_at.lock().unwrap_or_else(PoisonError::into_inner)[thread.index()] = at;
            while let Some(job) = next() {
                if ended_at.get().is_none_or(|at| at.elapsed() < WIND_DOWN) {
                    note(Some(Instant::now()));
                    job();
                    note(None);
                }
                unfinished.fetch_sub(1, Ordering::Relaxed);
            }
        });
        Ok(Self { queue, jobs, max_jobs, dropped_at, began_at })
    }

    /// How long the oldest job that is under way has lasted.
    pub fn busy_for(&self) -> Duration {
        let began_at = self.began_at.lock().unwrap_or_else(PoisonError::into_inner);
        began_at.iter().flatten().min().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Queues a job, unless the queue is full.
    pub fn spawn(&self, job: impl FnOnce() + Send + 'static) -> bool {
        if self.jobs.load(Ordering::Relaxed) >= self.max_jobs {
            return false;
        }
        self.jobs.fetch_add(1, Ordering::Relaxed);
        self.queue.send(Box::new(job)).is_ok()
    }

    /// Queues a job, unless one with this latch has yet to begin.
    pub fn spawn_once(&self, latch: &Latch, job: impl FnOnce() + Send + 'static) {
        let queued = latch.clone();
        let job = move || {
            queued.store(false, Ordering::SeqCst);
            job();
        };
        if !latch.swap(true, Ordering::SeqCst) && !self.spawn(job) {
            latch.store(false, Ordering::SeqCst);
        }
    }
}

pub fn pool(name: &'static str, threads: usize, nice: i32) -> io::Result<ThreadPool> {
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

#[cfg(test)]
mod tests {
    use super::*;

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
