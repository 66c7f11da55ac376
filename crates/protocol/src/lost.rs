//! The blocks that a node has had, and of which damage may have left custody no trace.
//!
//! Custody knows of a loss only while some claim of the block can be read. A validator then learns of the block from its
//! peers' lists. An archive outlasts those, so it goes by its inventory and the feed's log, which are other files.

use std::collections::BTreeSet;
use std::sync::Arc;

use swell_codec::Root;
use swell_types::{BlockId, Slot};

/// The blocks that those files name, whose terms last, and that the disk lacks. It is cheap to clone and compare.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LostBlocks {
    /// The files have yet to be read, so any block may be among them.
    Unread,
    /// Those that have headers, and the roots of all.
    Known(Arc<(BTreeSet<BlockId>, BTreeSet<Root>)>),
}

impl Default for LostBlocks {
    fn default() -> Self {
        Self::Known(Arc::default())
    }
}

impl FromIterator<BlockId> for LostBlocks {
    fn from_iter<I: IntoIterator<Item = BlockId>>(blocks: I) -> Self {
        Self::new(blocks, [])
    }
}

impl LostBlocks {
    /// These blocks, and these further roots, which belong to no slot's list.
    pub fn new(
        blocks: impl IntoIterator<Item = BlockId>,
        roots: impl IntoIterator<Item = Root>,
    ) -> Self {
        let blocks = BTreeSet::from_iter(blocks);
        let roots = blocks.iter().map(|it| it.root).chain(roots).collect();
        Self::Known(Arc::new((blocks, roots)))
    }

    pub(crate) fn may_have_root(&self, root: Root) -> bool {
        match self {
            Self::Unread => true,
            Self::Known(known) => known.1.contains(&root),
        }
    }

    /// True if one of them may be of this slot, and pass the test.
    pub(crate) fn may_have_in(&self, slot: Slot, test: impl Fn(&BlockId) -> bool) -> bool {
        match self {
            Self::Unread => true,
            Self::Known(known) => known.0.range(BlockId::in_slots(slot..=slot)).any(test),
        }
    }
}
