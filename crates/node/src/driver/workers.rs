//! The coding pool, which keeps encoding and rebuilding off the network thread.
//!
//! Its threads yield to the network thread, and those of the [disk](super::disk) yield to them.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
#[cfg(target_os = "linux")]
use std::time::Duration;
use std::time::Instant;

use rayon::ThreadPool;
use swell_codec::{Chunk, Commitment, Layout, Pieces, TooFew, Verdict};
use swell_protocol::BlockId;
use swell_protocol::live::{Input, Live};

use super::crew::{Crew, pool};
use super::early::{Early, EarlyRebuilds};
use super::inbox::Mailer;
use crate::status::QueueDrops;

/// A coding thread works in megabytes of cache, and on a busy host must fill them again after every
/// turn of another thread. This is long enough for its part of a 16 MB block.
#[cfg(target_os = "linux")]
const CODING_SLICE: Duration = Duration::from_millis(30);

/// A block up to this long is rebuilt in less time than it takes to wake another thread and be woken by it.
const SHORT_BYTES: u64 = 128_000;

/// So many chunks are freed in less time than it takes to wake a thread.
const FEW_CHUNKS: usize = 1024;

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

/// The coding for which memory is to be got ready.
pub struct Need {
    pub layouts: Vec<Layout>,
    /// True if the block may come from a recipe.
    pub may_draft: bool,
}

pub struct Workers {
    mailer: Mailer,
    coding: Arc<ThreadPool>,
    /// It rebuilds the blocks that need one thread, while it keeps up. A thread of the pool would spin after each.
    rebuilder: Crew,
    /// True while the network thread has time to rebuild short blocks.
    pub is_network_idle: bool,
    /// Those of the present turn.
    short: VecDeque<(BlockId, Commitment, Pieces)>,
    rebuilds: Rebuilds,
    pub early: EarlyRebuilds,
    pub dropped: QueueDrops,
}

impl Workers {
    pub fn new(mailer: Mailer, coding_threads: usize) -> io::Result<Self> {
        let coding = Arc::new(pool("coding", coding_threads, 3)?);
        coding.broadcast(|_| lengthen_slice());
        coding.spawn_fifo(warm_up);
        Ok(Self {
            mailer,
            coding,
            rebuilder: Crew::new("coding", 1, 3, 1)?,
            is_network_idle: false,
            short: VecDeque::new(),
            rebuilds: Rebuilds::default(),
            early: EarlyRebuilds::new(coding_threads),
            dropped: QueueDrops::default(),
        })
    }

    pub fn coding_pool(&self) -> Arc<ThreadPool> {
        self.coding.clone()
    }

    /// True if a rebuild has yet to begin.
    pub fn is_behind(&self) -> bool {
        !self.rebuilds.queue().is_empty()
    }

    /// Gets memory ready for a block that is on its way, or that this node is about to publish.
    pub fn prepare(&self, Need { layouts, may_draft }: Need) {
        let prepare = if may_draft { swell_codec::prepare_for_draft } else { swell_codec::prepare };
        match layouts.iter().any(swell_codec::needs_preparing) {
            true => self.coding.spawn_fifo(move || prepare(&layouts)),
            // This only ages the spare memory, which costs far less than waking the pool.
            false => prepare(&layouts),
        }
    }

    /// Runs a job on the coding pool, and gives its outcome to the network thread.
    pub fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
        then: impl FnOnce(&mut super::Driver, T) + Send + 'static,
    ) {
        let mailer = self.mailer.clone();
        self.coding.spawn_fifo(move || {
            let outcome = job();
            mailer.send_blocking(move |driver| then(driver, outcome));
        });
    }

    /// Signs a share, or checks a sum of shares. The protocol has three such jobs at most for each block.
    pub fn run_bls(&self, job: swell_protocol::live::bls::Job) {
        self.run(move || Input::Bls(Box::new(job.run())), |driver, done| driver.handle(done));
    }

    /// Goes on with the rebuilds that have begun before their last chunks.
    pub fn rebuild_early(&mut self, now: Instant, live: &Live) {
        self.early.advance(now, &self.coding, live);
    }

    /// Rebuilds a short block on this thread, if one waits for that. It must follow the turn's sending: peers wait for
    /// this node's copies of the chunks that have just come.
    pub fn rebuild_here(&mut self) -> Option<Input> {
        std::iter::from_fn(|| self.short.pop_front()).find_map(|(block, commitment, mut pieces)| {
            Some(Input::Rebuilt(block, rebuild(block, &commitment, &mut pieces)?))
        })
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
        if let Some(Early { rebuilder, permit }) = self.early.take(block) {
            let mailer = self.mailer.clone();
            return rebuilder.finish_from_any(pieces.chunks, move |verdict, chunks| {
                drop(permit);
                if let Some(verdict) = unless_too_few(block, verdict) {
                    deliver(&mailer, block, verdict, chunks);
                }
            });
        }
        let layout = commitment.layout();
        if self.is_network_idle && layout.block_bytes() <= SHORT_BYTES {
            return self.short.push_back((block, commitment, pieces));
        }
        let mut queue = self.rebuilds.queue();
        let before = queue.len();
        queue.retain(|&(earlier, ..)| earlier != block && is_awaited(earlier));
        self.dropped.rebuild += (before - queue.len()) as u64;
        queue.push_back((block, commitment, pieces));
        drop(queue);

        let (rebuilds, mailer) = (self.rebuilds.clone(), self.mailer.clone());
        let job = move || {
            if let Some((block, commitment, mut pieces)) = rebuilds.take_next()
                && let Some(verdict) = rebuild(block, &commitment, &mut pieces)
            {
                deliver(&mailer, block, verdict, pieces.chunks);
            }
        };
        if !(swell_codec::is_serial(&layout) && self.rebuilder.spawn(job.clone())) {
            self.coding.spawn_fifo(job);
        }
    }
}

fn rebuild(block: BlockId, commitment: &Commitment, pieces: &mut Pieces) -> Option<Verdict> {
    unless_too_few(block, swell_codec::rebuild_from(commitment, &mut pieces.chunks))
}

fn unless_too_few(block: BlockId, verdict: Result<Verdict, TooFew>) -> Option<Verdict> {
    verdict
        .inspect_err(|error| tracing::error!(?block, %error, "a rebuild was asked for too early"))
        .ok()
}

/// Gives the protocol the verdict that these chunks have led to.
fn deliver(mailer: &Mailer, block: BlockId, verdict: Verdict, chunks: Vec<Chunk>) {
    mailer.send_blocking(move |driver| {
        driver.handle(Input::Rebuilt(block, verdict));
        // The protocol has let go of the chunks, so this frees them.
        if chunks.len() > FEW_CHUNKS {
            driver.workers.coding.spawn_fifo(move || drop(chunks));
        }
    });
}

/// The codec builds its tables on first use, which the first block must not wait for.
fn warm_up() {
    swell_codec::encode(vec![1].into()).ok();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::driver::inbox;

    #[test]
    fn a_starved_pool_holds_only_the_chunks_of_blocks_that_are_awaited() {
        let (mailer, mut inbox) = inbox::channel().unwrap();
        let mut workers = Workers::new(mailer, 1).unwrap();
        let (release, released) = std::sync::mpsc::channel::<()>();
        workers.coding.spawn_fifo(move || _ = released.recv());
        let (_never, stall) = std::sync::mpsc::channel::<()>();
        workers.rebuilder.spawn(move || _ = stall.recv());

        let encoded = swell_codec::encode("a block".into()).unwrap();
        let commitment = encoded.commitment();
        for slot in (0..20).chain([19]) {
            let pieces = (0..commitment.layout().k()).map(|index| encoded.chunk(index)).collect();
            let block = BlockId::unsigned(slot, commitment.root());
            workers.rebuild(block, commitment, pieces, |earlier| earlier.slot + 3 > slot);
        }
        assert_eq!(workers.dropped.rebuild, 18);
        drop(release);
        workers.coding.install(|| ());
        assert_eq!(std::iter::from_fn(|| inbox.next()).count(), 3);
    }
}
