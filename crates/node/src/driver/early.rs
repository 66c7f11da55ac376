//! Beginning a rebuild while its chunks still arrive.
//!
//! On a fast local network a node gets all of a block's originals in order, and encodes them as they come. Elsewhere
//! it must decode, and begins that when the rest of the chunks will take as long to come as its last early decoding took.
//! Each chunk that is left adds to the work, so it begins no sooner, and not at all while blocks come in quick succession.
//!
//! The coding pool does these *steps*, one at a time for each block, and the end of the rebuild does whatever they have not.
//! Nothing depends on this but time. See journal/decoding-before-the-last-chunk.md.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use swell_codec::{Chunk, Commitment, Rebuilder, Rebuilding};
use swell_protocol::BlockId;
use swell_protocol::live::Live;

/// A shorter block is decoded in about a millisecond.
const MIN_EARLY_BYTES: u64 = 1_000_000;
/// A shorter block is encoded in about a millisecond.
const MIN_ENCODED_BYTES: u64 = 2 << 20;
/// Each early rebuild takes twice its block's memory, so only so many have begun at a time.
const MAX_BEGUN: usize = 2;
/// Of the blocks that are arriving, the latest so many may begin.
const MAX_WATCHED: usize = 16;
/// A decoding begins early only if no other long block has gained a chunk for this long. Otherwise the cores may be
/// what limits the chain, and it costs up to a third more.
const QUIET: Duration = Duration::from_secs(1);
/// At most one in so many chunks is left when a decoding begins. More would cost most of what it saves.
const MIN_CHUNKS_PER_LATE: usize = 10;
/// So many late chunks cost next to nothing, and allow for a decoding that is slower than the last.
const FEW_LATE: usize = 32;
/// A decoding is begun only if one part in so many of it can be done before the last chunk.
const MIN_PART_HIDDEN: f64 = 3.0;
/// What the late chunks cost is rounded up to a power of two. Waiting for a decoding's last fifth is cheaper than doubling that.
const HIDDEN_SHARE: f64 = 0.8;
/// The seconds that an early decoding takes for each byte, until one has been timed: a core with AVX2.
const FIRST_PACE: f64 = 1.5e-9;

/// The blocks that are arriving.
pub trait Arrivals {
    /// The chunks of a block that still lacks some, in order of arrival.
    fn chunks(&self, block: BlockId) -> Option<&[Chunk]>;

    /// True if the block will probably be rebuilt from its originals alone.
    fn expects_originals(&self, block: BlockId) -> bool;

    /// These chunks, if all of them have come.
    fn range(&self, block: BlockId, indexes: Range<u32>) -> Option<Vec<Chunk>>;
}

impl Arrivals for Live {
    fn chunks(&self, block: BlockId) -> Option<&[Chunk]> {
        self.arrived_chunks(block)
    }

    fn expects_originals(&self, block: BlockId) -> bool {
        self.expects_originals(block)
    }

    fn range(&self, block: BlockId, indexes: Range<u32>) -> Option<Vec<Chunk>> {
        self.chunk_range(block, indexes)
    }
}

pub struct EarlyRebuilds {
    blocks: Vec<Watched>,
    /// When the last block that has had its `k` chunks gained one.
    gained_at: Option<Instant>,
    /// On one thread, an encoding that keeps up with a fast link would only hold that up.
    may_encode: bool,
    /// Each rebuild that has begun holds a clone until its verdict, so a starved pool gets no more of them.
    permits: Arc<()>,
    pace: Arc<Pace>,
}

/// The seconds that an early decoding takes for each byte of its block, with its waits for a core.
struct Pace(Mutex<f64>);

impl Pace {
    fn get(&self) -> f64 {
        *lock(&self.0)
    }

    /// One slow decoding, as in a pause of the process, at most quadruples it.
    fn learn(&self, sample: f64) {
        let mut pace = lock(&self.0);
        *pace = (*pace + sample.min(7.0 * *pace)) / 2.0;
    }
}

struct Watched {
    block: BlockId,
    commitment: Commitment,
    /// When its first chunks were seen, and how many those were.
    first: Option<(Instant, usize)>,
    /// Likewise for its latest.
    latest: Option<(Instant, usize)>,
    /// How many chunks came in the last turn that had any. The next may bring as many, so a step begins
    /// half of that late.
    batch: usize,
    /// True once the time to begin decoding has come, whether or not it began.
    is_decided: bool,
    /// True if it had just the first originals then, as from a lone peer. The rest will probably follow them.
    is_in_order: bool,
    early: Option<Early>,
}

/// A rebuild that has begun.
pub struct Early {
    pub rebuilder: Rebuilder,
    pub permit: Arc<()>,
}

impl Watched {
    fn note(&mut self, now: Instant, count: usize) {
        let known = self.latest.map_or(0, |(_, count)| count);
        if count > known {
            self.batch = count - known;
            self.first.get_or_insert((now, count));
            self.latest = Some((now, count));
        }
    }

    fn gained_at(&self) -> Option<Instant> {
        self.latest.map(|(at, _)| at)
    }

    /// All chunks so far, if it is time to decode them.
    fn decoding(&mut self, arrivals: &impl Arrivals, pace: &Pace) -> Option<Vec<Chunk>> {
        let (layout, (first_at, first), (at, count)) =
            (self.commitment.layout(), self.first?, self.latest?);
        let k = layout.k() as usize;
        let (left, most) =
            (k.saturating_sub(count), Rebuilding::max_late(&layout).min(k / MIN_CHUNKS_PER_LATE));
        if self.is_decided || left > most || at == first_at {
            return None;
        }
        let rate = (count - first) as f64 / (at - first_at).as_secs_f64();
        let meanwhile = rate * pace.get() * layout.block_bytes() as f64;
        let hidden = (HIDDEN_SHARE * meanwhile) as usize + self.batch / 2;
        if left > hidden.max(FEW_LATE).min(most).next_power_of_two().min(1 << most.ilog2()) {
            return None;
        }
        let chunks = arrivals.chunks(self.block)?;
        self.is_decided = true;
        self.is_in_order = chunks.iter().all(|chunk| (chunk.index() as usize) < count);
        if self.is_in_order {
            return None;
        }
        if MIN_PART_HIDDEN * (left as f64) < meanwhile {
            // Otherwise a pace from a time of shortage would never be measured again.
            pace.learn(FIRST_PACE.min(pace.get()));
            return None;
        }
        Some(chunks.to_vec())
    }
}

impl EarlyRebuilds {
    pub fn new(coding_threads: usize) -> Self {
        let pace = Arc::new(Pace(Mutex::new(FIRST_PACE)));
        Self {
            blocks: Vec::new(),
            gained_at: None,
            may_encode: coding_threads > 1,
            permits: Arc::default(),
            pace,
        }
    }

    /// Watches a block that has begun to arrive, unless it is short.
    pub fn watch(&mut self, block: BlockId, commitment: Commitment) {
        let is_long = commitment.layout().block_bytes() >= MIN_EARLY_BYTES;
        if is_long && !self.blocks.iter().any(|it| it.block == block) {
            if self.blocks.len() >= MAX_WATCHED
                && let Some(oldest) = self.blocks.iter().position(|it| it.early.is_none())
            {
                self.blocks.remove(oldest);
            }
            self.blocks.push(Watched {
                block,
                commitment,
                first: None,
                latest: None,
                batch: 0,
                is_decided: false,
                is_in_order: false,
                early: None,
            });
        }
    }

    /// Gives `pool` the steps that are due.
    pub fn advance(&mut self, now: Instant, pool: &Arc<ThreadPool>, arrivals: &impl Arrivals) {
        let ended = self.blocks.extract_if(.., |it| {
            arrivals.chunks(it.block).map(|chunks| it.note(now, chunks.len())).is_none()
        });
        for early in ended.filter_map(|it| it.early) {
            // Giving its memory back may take a while.
            pool.spawn_fifo(move || drop(early));
        }
        let gains = self.blocks.iter().filter_map(Watched::gained_at).chain(self.gained_at);
        let is_alone = gains.filter(|&at| now - at < QUIET).count() == 1;
        for watched in &mut self.blocks {
            let has_no_permit = || Arc::strong_count(&self.permits) > MAX_BEGUN;
            if watched.early.as_ref().map_or_else(has_no_permit, |it| it.rebuilder.is_busy()) {
                continue;
            }
            let (block, commitment) = (watched.block, watched.commitment);
            let begin = || Early {
                rebuilder: Rebuilder::new(commitment, pool.clone()),
                permit: self.permits.clone(),
            };
            if watched.is_in_order || arrivals.expects_originals(block) {
                let is_long = commitment.layout().block_bytes() >= MIN_ENCODED_BYTES;
                if (self.may_encode || watched.is_in_order) && is_long && watched.first.is_some() {
                    let early = watched.early.get_or_insert_with(begin);
                    early.rebuilder.advance(|indexes| arrivals.range(block, indexes));
                }
            } else if is_alone && let Some(chunks) = watched.decoding(arrivals, &self.pace) {
                let (pace, queued_at, bytes) =
                    (self.pace.clone(), Instant::now(), commitment.layout().block_bytes());
                let done = move || pace.learn(queued_at.elapsed().as_secs_f64() / bytes as f64);
                watched.early.get_or_insert_with(begin).rebuilder.begin_decoding(chunks, done);
            }
        }
    }

    /// A block's early rebuild, if that has begun.
    pub fn take(&mut self, block: BlockId) -> Option<Early> {
        let at = self.blocks.iter().position(|it| it.block == block)?;
        let watched = self.blocks.remove(at);
        self.gained_at = self.gained_at.max(watched.gained_at());
        watched.early
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests;
