//! Finds the blocks that the log names and the disk has lost, so that the node does not deny them.

use std::sync::{Arc, Mutex, PoisonError};

use swell_protocol::{BlockId, LostBlocks};
use swell_store::{FeedEntry, FeedLog, Store};

use super::Chain;
use super::trimmer::is_deleted;

/// The feed's thread keeps the list, and the network thread reads it.
#[derive(Clone)]
pub struct Losses {
    blocks: Vec<BlockId>,
    shown: Arc<Mutex<LostBlocks>>,
}

/// True if the disk may lack a block's bytes, or its header. Another slot or a supply may have the same bytes.
fn is_lacking(store: &Store, block: BlockId) -> bool {
    store.is_incomplete() || !store.is_whole(block.root) || !store.may_have_block(block)
}

impl Losses {
    pub fn new() -> Self {
        Self { blocks: Vec::new(), shown: Arc::new(LostBlocks::Unread.into()) }
    }

    pub fn get(&self) -> LostBlocks {
        self.shown.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes the log of earlier processes. Custody itself knows of all that is lost while it runs.
    pub fn find(&mut self, log: Option<&FeedLog>, store: &Store) {
        let lost = |entry| match entry {
            FeedEntry::Block { block, .. } if is_lacking(store, block) => Some(block),
            _ => None,
        };
        self.blocks = log.into_iter().flat_map(FeedLog::entries).filter_map(lost).collect();
        self.show();
    }

    /// Forgets the blocks that have come back, and those whose terms have ended.
    pub fn review(&mut self, store: &Store, chain: &Chain) {
        let count = self.blocks.len();
        self.blocks.retain(|&block| {
            is_lacking(store, block) && !is_deleted(block, chain, |it| store.has_deleted_block(it))
        });
        if self.blocks.len() < count {
            self.show();
        }
    }

    fn show(&self) {
        let lost = self.blocks.iter().copied().collect();
        *self.shown.lock().unwrap_or_else(PoisonError::into_inner) = lost;
    }
}
