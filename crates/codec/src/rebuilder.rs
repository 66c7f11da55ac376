//! A [`Rebuilding`] whose *steps* run on a pool, one at a time, for a thread that must never wait.
//!
//! No thread of the pool waits for a step either. It could be waiting for itself, since it runs other jobs in the middle of one.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rayon::ThreadPool;

use crate::{Chunk, Commitment, Rebuilding, TooFew, Verdict, early::task_chunks};

/// A rebuild that begins on a pool while its chunks still arrive. From its first step on, it takes twice the block's memory.
pub struct Rebuilder {
    pool: Arc<ThreadPool>,
    /// A step that is queued or running holds a clone.
    shared: Arc<Shared>,
    /// How many of the first originals have been given to steps.
    given: u32,
}

struct Shared {
    commitment: Commitment,
    stage: Mutex<Stage>,
}

type End = Box<dyn FnOnce(Option<Box<Rebuilding>>) + Send>;

enum Stage {
    /// No step is running. Before the first, nothing has been done.
    Resting(Option<Box<Rebuilding>>),
    /// A step has the work, and gives it to the end if that is waiting.
    Running(Option<End>),
    Ended,
}

impl Shared {
    fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn step(&self, work: impl FnOnce(&mut Rebuilding)) {
        let mut stage = self.stage();
        let Stage::Resting(begun) = &mut *stage else { return };
        let begun = begun.take();
        *stage = Stage::Running(None);
        drop(stage);

        let mut rebuilding = begun.unwrap_or_else(|| Box::new(Rebuilding::new(self.commitment)));
        work(&mut rebuilding);

        let mut stage = self.stage();
        match std::mem::replace(&mut *stage, Stage::Ended) {
            Stage::Running(Some(end)) => {
                drop(stage);
                end(Some(rebuilding));
            }
            _ => *stage = Stage::Resting(Some(rebuilding)),
        }
    }

    /// Gives `end` the work so far: at once, or when the step that is running is over. One that is only queued is cancelled.
    fn end(&self, end: impl FnOnce(Option<Box<Rebuilding>>) + Send + 'static) {
        let mut stage = self.stage();
        match std::mem::replace(&mut *stage, Stage::Ended) {
            Stage::Running(_) => *stage = Stage::Running(Some(Box::new(end))),
            Stage::Resting(begun) => {
                drop(stage);
                end(begun);
            }
            Stage::Ended => {}
        }
    }
}

impl Rebuilder {
    /// A rebuild of this block, whose work is done on `pool`.
    pub fn new(commitment: Commitment, pool: Arc<ThreadPool>) -> Self {
        let shared = Arc::new(Shared { commitment, stage: Mutex::new(Stage::Resting(None)) });
        Self { pool, shared, given: 0 }
    }

    /// True while a step is queued or running.
    pub fn is_busy(&self) -> bool {
        Arc::strong_count(&self.shared) > 1
    }

    /// Goes on for as long as `held` can give all the originals of the next range, in order, unless it is busy. That is of no
    /// use if any original is lacking in the end. It never waits.
    pub fn advance(&mut self, mut held: impl FnMut(Range<u32>) -> Option<Vec<Chunk>>) {
        let (k, mut chunks) = (self.shared.commitment.layout().k(), Vec::new());
        while self.given < k
            && !self.is_busy()
            && let end = k.min(self.given + task_chunks((k - self.given) as usize) as u32)
            && let Some(more) = held(self.given..end)
            && self.are_chunks(&more, self.given..end)
        {
            chunks.extend(more);
            self.given = end;
        }
        if !chunks.is_empty() {
            self.spawn(move |rebuilding| rebuilding.add_originals(&chunks));
        }
    }

    /// Has the pool do [`Rebuilding::begin_decoding`], and then call `done`. It must not be busy, and never waits.
    pub fn begin_decoding(&mut self, chunks: Vec<Chunk>, done: impl FnOnce() + Send + 'static) {
        self.spawn(move |rebuilding| {
            rebuilding.begin_decoding(&chunks);
            done();
        });
    }

    fn spawn(&self, work: impl FnOnce(&mut Rebuilding) + Send + 'static) {
        let shared = self.shared.clone();
        self.pool.spawn_fifo(move || shared.step(work));
    }

    fn are_chunks(&self, chunks: &[Chunk], indexes: Range<u32>) -> bool {
        chunks.iter().map(Chunk::index).eq(indexes)
            && chunks.iter().all(|chunk| chunk.proof().root() == self.shared.commitment.root())
    }

    /// Does as [`finish_from_any`](Self::finish_from_any), if `checked` are all the originals in order. Otherwise it
    /// gives them back.
    pub fn finish(
        self,
        checked: Vec<Chunk>,
        then: impl FnOnce(Verdict, Vec<Chunk>) + Send + 'static,
    ) -> Result<(), Vec<Chunk>> {
        if !self.are_chunks(&checked, 0..self.shared.commitment.layout().k()) {
            return Err(checked);
        }
        self.finish_from_any(checked, |verdict, checked| {
            then(verdict.expect("these are k chunks"), checked)
        });
        Ok(())
    }

    /// Has the pool give `then` what [`rebuild_from`](crate::rebuild_from) would, and the chunks that it leaves. It never waits.
    pub fn finish_from_any(
        self,
        mut checked: Vec<Chunk>,
        then: impl FnOnce(Result<Verdict, TooFew>, Vec<Chunk>) + Send + 'static,
    ) {
        let (pool, commitment) = (self.pool, self.shared.commitment);
        self.shared.end(move |begun| {
            pool.spawn_fifo(move || {
                let verdict = match begun {
                    Some(rebuilding) => rebuilding.finish(&mut checked),
                    None => crate::rebuild_from(&commitment, &mut checked),
                };
                then(verdict, checked);
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn the_end_follows_a_step_that_is_running_and_cancels_one_that_is_queued() {
        let commitment = crate::encode("a block".into()).unwrap().commitment();
        let new = || Shared { commitment, stage: Mutex::new(Stage::Resting(None)) };
        let (sender, has_begun) = mpsc::channel();
        let end = |shared: &Shared| {
            let sender = sender.clone();
            shared.end(move |begun| sender.send(begun.is_some()).unwrap());
        };
        let shared = new();
        shared.step(|_| {
            end(&shared);
            assert!(has_begun.try_recv().is_err());
        });
        assert_eq!(has_begun.try_recv(), Ok(true));

        let shared = new();
        end(&shared);
        assert_eq!(has_begun.try_recv(), Ok(false));
        shared.step(|_| unreachable!());
    }
}
