//! The part of an encoding that can be done while a block's originals still arrive.
//!
//! Every parity chunk depends on the whole block. But the first of the [three passes](crate::code::encoding), and the
//! hashes of the originals, need only one band at a time. They are nearly half of the work.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use rayon::ThreadPool;

use crate::{
    Encoded, Layout,
    buffer::Buffer,
    code::shape::BAND_CHUNKS,
    encoded::{Chunks, hash_run},
    hash::Hash,
    loan::{Lender, Part},
};

/// How many chunks make a task, if so many are left. Waking the pool is dear, so tasks are long, until the last ones
/// must end soon.
pub(crate) fn task_chunks(left: usize) -> usize {
    (left / 3 / BAND_CHUNKS).clamp(3, 16) * BAND_CHUNKS
}

/// A block's first pass, as tasks on a pool that take its originals in order.
pub(crate) struct FirstPass {
    pub(crate) layout: Layout,
    pool: Arc<ThreadPool>,
    originals: Lender,
    parity: Lender,
    /// The memory for the originals of the next task.
    pub(crate) filling: Part,
    /// How many originals have been given to tasks.
    begun: usize,
    outcome: Arc<Mutex<Outcome>>,
}

/// What the tasks share. The last to let go of it passes on the leaves, so no thread has to wait.
struct Outcome {
    leaves: Vec<Hash>,
    then: Option<Box<dyn FnOnce(Vec<Hash>) + Send>>,
}

impl Drop for Outcome {
    fn drop(&mut self) {
        if let Some(then) = self.then.take() {
            then(std::mem::take(&mut self.leaves));
        }
    }
}

/// A whole block, whose encoding has begun.
pub struct Written {
    layout: Layout,
    originals: Bytes,
    parity: Buffer,
    leaves: Vec<Hash>,
}

impl FirstPass {
    pub(crate) fn new(layout: Layout, pool: Arc<ThreadPool>) -> Self {
        let [mut originals, parity] = [layout; 2].map(Chunks::half).map(Lender::new);
        let filling = originals.lend(task_chunks(layout.k() as usize) * layout.chunk_bytes());
        let leaves = vec![Hash::default(); layout.n() as usize];
        let outcome = Arc::new(Mutex::new(Outcome { leaves, then: None }));
        Self { layout, pool, originals, parity, filling, begun: 0, outcome }
    }

    /// The originals of the next task. There are none after the last.
    pub(crate) fn next_task(&self) -> Range<usize> {
        let k = self.layout.k() as usize;
        self.begun..k.min(self.begun + task_chunks(k - self.begun))
    }

    /// Starts the next task. Its originals are in [`filling`](Self::filling).
    pub(crate) fn start_task(&mut self) {
        let (k, chunk_bytes) = (self.layout.k() as usize, self.layout.chunk_bytes());
        let (indexes, outcome) = (self.next_task(), self.outcome.clone());
        let next = self.originals.lend(task_chunks(k - indexes.end) * chunk_bytes);
        let (originals, shape) = (std::mem::replace(&mut self.filling, next), self.layout.shape());
        let mut parity = self.parity.lend(originals.len());
        self.begun = indexes.end;
        self.pool.spawn_fifo(move || {
            let mut leaves = vec![Hash::default(); indexes.len()];
            let chunks = Vec::from_iter(originals.chunks(chunk_bytes).take(indexes.len()));
            shape.begin_encoding(
                indexes.start,
                &chunks,
                &mut parity,
                &mut leaves,
                |first, run, leaves| {
                    hash_run(first, run, leaves, &[]);
                },
            );
            drop((originals, parity));
            outcome.lock().unwrap_or_else(PoisonError::into_inner).leaves[indexes]
                .copy_from_slice(&leaves);
        });
    }

    /// Gives the block to `then` once its tasks, which have all been started, are over. That may be on this thread.
    pub(crate) fn end(self, then: impl FnOnce(Written) + Send + 'static) {
        let Self { layout, originals, parity, filling, outcome, .. } = self;
        drop(filling);
        outcome.lock().unwrap_or_else(PoisonError::into_inner).then =
            Some(Box::new(move |leaves| {
                let [originals, parity] =
                    [originals, parity].map(|it| it.reclaim().expect("the tasks have ended"));
                let originals =
                    originals.freeze().slice(..layout.k() as usize * layout.chunk_bytes());
                then(Written { layout, originals, parity, leaves });
            }));
    }
}

impl Written {
    /// The block's bytes.
    pub fn block(&self) -> Bytes {
        self.originals.slice(..self.layout.block_bytes() as usize)
    }

    /// Gives what [`encode`](crate::encode) would, on the current rayon pool.
    pub fn encode(self) -> Encoded {
        let block = self.block();
        let Self { layout, originals, mut parity, mut leaves } = self;
        layout.shape().end_encoding(&mut parity, &mut leaves[layout.k() as usize..]);
        let tail = parity.freeze().slice(..originals.len());
        Encoded::commit(layout, block, Chunks { head: originals, tail }, leaves)
    }
}
