//! The chunks that have been read from the disk for one follower's live blocks, or for its old ones.
//!
//! A block keeps the read until that is used up, or two blocks would take it from each other. Live and old blocks
//! are sent side by side, so each kind has a reader of its own.

use swell_codec::Root;

use super::feed::Feed;
use crate::transfers::Verified;

#[derive(Default)]
pub(super) struct Reader {
    /// The chunks that were last read.
    pub read: Option<(Root, Verified)>,
    /// The block of which it needs more from the disk.
    pub waits_for: Option<Root>,
}

impl Reader {
    pub fn chunks_of(&self, root: Root) -> Option<&Verified> {
        self.read.as_ref().filter(|(of, _)| *of == root).map(|(_, held)| held)
    }

    /// The feed that has yet to use up the read.
    pub fn owner<'a>(&self, feeds: &'a [Feed]) -> Option<&'a Feed> {
        let (root, held) = self.read.as_ref()?;
        let feed = feeds.iter().find(|feed| feed.id.root == *root)?;
        feed.next_chunk(held, true).map(|_| feed)
    }
}
