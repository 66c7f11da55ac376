//! Encoding a block while its bytes still arrive.
//!
//! Every parity chunk depends on the whole block. But the first of the [three passes](crate::code::bands), and the
//! hashes of the originals, need only one band at a time. They are nearly half of the work.

use std::sync::{Arc, mpsc};

use bytes::Bytes;
use rayon::ThreadPool;

use crate::{
    Encoded, Layout, TooLarge,
    buffer::Buffer,
    code::bands::{self, BAND_CHUNKS, Codeword},
    encoded::{Chunks, hash_run},
    hash::Hash,
    loan::{Lender, Part},
};

/// So many chunks make one task: few enough that the last ends soon, and enough to pay for waking a thread.
const TASK_CHUNKS: usize = 4 * BAND_CHUNKS;

/// Takes a block of known length in parts, and begins to encode each on a pool.
///
/// ```
/// # use std::sync::Arc;
/// let pool = Arc::new(rayon::ThreadPoolBuilder::new().num_threads(2).build()?);
/// let mut encoder = swell_codec::Encoder::new(7, pool)?;
/// encoder.write(b"a bl");
/// encoder.write(b"ock");
/// let encoded = encoder.end().ok_or("cut short")?.encode();
/// assert_eq!(encoded.commitment(), swell_codec::encode("a block".into())?.commitment());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Encoder {
    layout: Layout,
    pool: Arc<ThreadPool>,
    originals: Lender,
    parity: Lender,
    /// The originals of the next task.
    filling: Part,
    written_bytes: usize,
    /// Each task answers with the leaves of its chunks.
    tasks: Vec<mpsc::Receiver<Vec<Hash>>>,
}

/// A whole block, whose encoding has begun.
pub struct Written {
    layout: Layout,
    originals: Bytes,
    parity: Buffer,
    leaves: Vec<Hash>,
}

impl Encoder {
    /// An encoder for a block of `len` bytes.
    pub fn new(len: u64, pool: Arc<ThreadPool>) -> Result<Self, TooLarge> {
        let layout = Layout::of(len)?;
        let [mut originals, parity] = [layout; 2].map(Chunks::half).map(Lender::new);
        let filling = originals.lend(TASK_CHUNKS * layout.chunk_bytes());
        Ok(Self { layout, pool, originals, parity, filling, written_bytes: 0, tasks: Vec::new() })
    }

    /// Takes the block's next bytes, and says how many: fewer only beyond its length. It never waits.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        let taken = bytes.len().min(self.layout.block_bytes() as usize - self.written_bytes);
        self.append(&bytes[..taken]);
        taken
    }

    fn append(&mut self, mut bytes: &[u8]) {
        let task_bytes = TASK_CHUNKS * self.layout.chunk_bytes();
        while !bytes.is_empty() {
            let start = self.written_bytes % task_bytes;
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(task_bytes - start));
            self.filling[start..][..part.len()].copy_from_slice(part);
            self.written_bytes += part.len();
            if start + part.len() == task_bytes || self.written_bytes == self.padded_bytes() {
                self.start_task(start + part.len());
            }
        }
    }

    fn padded_bytes(&self) -> usize {
        self.layout.k() as usize * self.layout.chunk_bytes()
    }

    fn start_task(&mut self, len: usize) {
        let (k, chunk_bytes) = (self.layout.k() as usize, self.layout.chunk_bytes());
        let next = self.originals.lend(TASK_CHUNKS * chunk_bytes);
        let originals = std::mem::replace(&mut self.filling, next);
        let mut parity = self.parity.lend(TASK_CHUNKS * chunk_bytes);
        let (first, (answer, task)) = (self.tasks.len() * TASK_CHUNKS, mpsc::channel());
        self.tasks.push(task);
        self.pool.spawn_fifo(move || {
            let known = Vec::from_iter(originals[..len].chunks(chunk_bytes).map(Some));
            let mut leaves = vec![Hash::default(); known.len()];
            bands::begin_encoding(k, first, &known, &mut parity, &mut leaves, hash_all);
            drop((originals, parity));
            answer.send(leaves).ok();
        });
    }

    /// Waits for the work that has begun, so it must not be called on the pool. It gives nothing if
    /// some of the block's bytes have not been written.
    pub fn end(mut self) -> Option<Written> {
        if self.written_bytes < self.layout.block_bytes() as usize {
            return None;
        }
        let padded_bytes = self.padded_bytes();
        self.append(&vec![0; padded_bytes - self.written_bytes]);
        drop(self.filling);
        let answers = self.tasks.iter().map(|task| task.recv().expect("every task answers"));
        let leaves = answers.flatten().collect();
        let [originals, parity] =
            [self.originals, self.parity].map(|it| it.reclaim().expect("the tasks have ended"));
        let originals = originals.freeze().slice(..padded_bytes);
        Some(Written { layout: self.layout, originals, parity, leaves })
    }
}

impl std::io::Write for Encoder {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        Ok(self.write(bytes))
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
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
        let mut known = Vec::from_iter(originals.chunks(layout.chunk_bytes()).map(Some));
        known.resize(layout.n() as usize, None);
        leaves.resize(known.len(), Hash::default());
        Codeword { known: &known, originals: None, parity: &mut parity }
            .end_encoding(&mut leaves, hash_all);
        let tail = parity.freeze().slice(..originals.len());
        Encoded::commit(layout, block, Chunks { head: originals, tail }, leaves)
    }
}

fn hash_all(first: usize, run: &[&[u8]], leaves: &mut [Hash]) {
    hash_run(first, run, leaves, &[]);
}
