//! What the feed of blocks asks of custody. Nothing here touches the disk.

use swell_codec::Root;
use swell_protocol::{BlockId, ClaimKey, Header};

use super::Store;
use crate::feed::FeedFiles;
use crate::index::{Entry, Origin};

impl Store {
    /// The files of the feed's log. Only one may be in use at a time.
    pub fn feed_files(&self) -> FeedFiles {
        FeedFiles::new(self.disk.clone(), self.seal.clone())
    }

    /// The accepted headers of one root or of all, if they and enough chunks to rebuild their blocks are synced.
    pub fn whole_blocks(&self, root: Option<Root>) -> Vec<Header> {
        let index = self.custody.index();
        let entries = match root {
            Some(root) => Vec::from_iter(index.get(root)),
            None => index.kept().collect(),
        };
        let claims = entries.into_iter().filter(|it| it.is_whole()).flat_map(Entry::all_claims);
        let synced = claims.filter(|stored| stored.origin != Origin::Unsynced);
        synced.filter_map(|stored| stored.claim.header().copied()).collect()
    }

    /// True if custody has a claim with this block's header, or may have one that is unread.
    pub fn may_have_block(&self, block: BlockId) -> bool {
        let BlockId { slot, proposer, root } = block;
        let keys = [ClaimKey::Published(slot, proposer), ClaimKey::Copied(slot, proposer)];
        let has_claim = |entry: &Entry| keys.iter().any(|key| entry.claims.contains_key(key));
        self.is_incomplete() || self.custody.index().get(root).is_some_and(has_claim)
    }

    /// True if custody has deleted this block. Files that are out of reach do not show that, since they may return.
    pub fn has_deleted_block(&self, block: BlockId) -> bool {
        !self.may_have_block(block) && self.is_locked()
    }

    /// True if enough chunks of a root are synced to rebuild its block.
    pub fn is_whole(&self, root: Root) -> bool {
        self.custody.index().get(root).is_some_and(Entry::is_whole)
    }
}
