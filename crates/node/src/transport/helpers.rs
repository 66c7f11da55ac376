//! The threads that help the network thread. Each starts when it is first needed.
//!
//! A helper is a pool of one thread. In a larger pool every job wakes two more threads that find nothing to do, which
//! cost a quarter as much as the work. journal/data-path.md has the measurements.

use std::sync::{Arc, OnceLock};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// With more helpers than this, the protocol's own thread is the limit.
const MAX_HELPERS: usize = 3;

/// It holds `None` if the system had no thread to give.
type Helper = OnceLock<Option<ThreadPool>>;

/// The first helper runs the transport in a pipelined turn. The others take shards.
#[derive(Clone)]
pub struct Helpers(Arc<[Helper]>);

impl Helpers {
    /// The helpers for a host with so many cores. It has none on one core, and leaves half of any more for coding.
    pub fn for_cores(cores: usize) -> Self {
        Self((0..MAX_HELPERS.min(cores / 2)).map(|_| Helper::new()).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Runs `job` on the first helper, and meanwhile `here` on this thread.
    pub fn beside(&self, job: impl FnOnce() + Send, here: impl FnOnce()) {
        run(&self.0, &mut std::iter::once(job), here);
    }

    /// Runs each of `jobs` on another helper than the first, and meanwhile `here` on this thread.
    pub(super) fn share(
        &self,
        jobs: &mut impl Iterator<Item: FnOnce() + Send>,
        here: impl FnOnce(),
    ) {
        run(self.0.get(1..).unwrap_or_default(), jobs, here);
    }
}

/// A job for which there is no helper runs on this thread.
fn run(helpers: &[Helper], jobs: &mut impl Iterator<Item: FnOnce() + Send>, here: impl FnOnce()) {
    let Some(job) = jobs.next() else { return here() };
    let start = || {
        ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "swell-packets".into()).build().ok()
    };
    let Some(pool) = helpers.first().and_then(|helper| helper.get_or_init(start).as_ref()) else {
        job();
        return run(helpers, jobs, here);
    };
    // The network thread's subscriber never blocks, and the global one may.
    let log = tracing::dispatcher::get_default(Clone::clone);
    pool.in_place_scope(|scope| {
        scope.spawn(move |_| tracing::dispatcher::with_default(&log, job));
        run(&helpers[1..], jobs, here);
    });
}
