//! Beginning a rebuild while its chunks still arrive.
//!
//! That pays only if a node gets all of a block's originals, as it does on a fast local network. If it does not,
//! the early work is dropped. Nothing depends on this but time.

use std::sync::{Arc, mpsc};

use rayon::ThreadPool;
use swell_codec::Rebuilder;
use swell_protocol::live::Live;
use swell_protocol::{BlockId, Header};

/// A shorter block is rebuilt in about a millisecond.
const MIN_EARLY_BYTES: u64 = 2 << 20;
/// Each early rebuild takes twice its block's memory, so there are only so many.
const MAX_EARLY: usize = 2;

#[derive(Default)]
pub struct EarlyRebuilds {
    blocks: Vec<(Header, Stage)>,
    /// An early rebuild holds a clone until the pool has done its work, so a starved pool gets no more of them.
    permits: Arc<()>,
}

enum Stage {
    /// No memory is taken for a header alone.
    Announced,
    /// The pool is finding its memory.
    Preparing(mpsc::Receiver<Early>),
    Begun(Box<Early>),
}

pub struct Early {
    pub rebuilder: Rebuilder,
    pub permit: Arc<()>,
}

impl EarlyRebuilds {
    pub fn on_announced(&mut self, header: &Header) {
        let is_long = header.commitment.layout().block_bytes() >= MIN_EARLY_BYTES;
        if is_long && self.blocks.len() < MAX_EARLY {
            self.blocks.push((*header, Stage::Announced));
        }
    }

    /// Gives the pool the originals that have come since the last call.
    pub fn advance(&mut self, live: &Live, pool: &Arc<ThreadPool>) {
        let is_of_use = |id| pool.current_num_threads() > 1 && live.expects_originals(id);
        for (_, stage) in self.blocks.extract_if(.., |(header, _)| !is_of_use(header.id())) {
            if let Stage::Begun(early) = stage {
                pool.spawn_fifo(move || drop(early));
            }
        }
        for (header, stage) in &mut self.blocks {
            let held = |indexes| live.chunk_range(header.id(), indexes);
            match stage {
                Stage::Announced if Arc::strong_count(&self.permits) > MAX_EARLY => {}
                Stage::Announced if held(0..1).is_none() => {}
                Stage::Announced => {
                    let (commitment, permit) = (header.commitment, self.permits.clone());
                    let ((ready, early), coding) = (mpsc::channel(), pool.clone());
                    pool.spawn_fifo(move || {
                        _ = ready
                            .send(Early { rebuilder: Rebuilder::new(commitment, coding), permit });
                    });
                    *stage = Stage::Preparing(early);
                }
                Stage::Preparing(early) => {
                    if let Ok(early) = early.try_recv() {
                        *stage = Stage::Begun(Box::new(early));
                    }
                }
                Stage::Begun(early) => early.rebuilder.advance(held),
            }
        }
    }

    /// A block's early rebuild, if that has begun.
    pub fn take(&mut self, block: BlockId) -> Option<Early> {
        let at = self.blocks.iter().position(|(header, _)| header.id() == block)?;
        match self.blocks.remove(at).1 {
            Stage::Announced => None,
            Stage::Preparing(early) => early.try_recv().ok(),
            Stage::Begun(early) => Some(*early),
        }
    }
}
