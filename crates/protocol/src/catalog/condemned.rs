//! The roots that have been found invalid. They are remembered beyond their records, since such a
//! verdict needs no chunks to be given again.

use std::collections::{BTreeSet, VecDeque};

use swell_codec::Root;

use super::{Catalog, Outcome};
use crate::BlockId;

/// So many are remembered, in a few megabytes: two days of 6 s slots in which every block is invalid.
const MAX_CONDEMNED: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Condemned {
    roots: BTreeSet<Root>,
    oldest_first: VecDeque<Root>,
}

impl Condemned {
    pub fn outcome_of(&self, root: Root) -> Option<Outcome> {
        self.roots.contains(&root).then_some(Outcome::Invalid)
    }

    pub fn insert(&mut self, root: Root) {
        if self.roots.insert(root) {
            self.oldest_first.push_back(root);
        }
        if self.roots.len() > MAX_CONDEMNED
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.roots.remove(&oldest);
        }
    }
}

impl Catalog {
    /// Whether the chain has been told this block's verdict, and so must not hear that it is missing.
    pub fn is_reported(&self, id: BlockId) -> bool {
        self.get(id).is_some_and(|record| record.is_reported)
    }

    /// Whether this root has been found invalid. It does not look at the root's slots.
    pub fn is_condemned(&self, root: Root) -> bool {
        self.condemned.roots.contains(&root)
    }

    /// The verdict that this process has reached on a root, under any header.
    pub fn outcome_of(&self, root: Root) -> Option<Outcome> {
        let condemned = self.condemned.outcome_of(root);
        condemned.or_else(|| self.with_root(root).find_map(|record| record.outcome))
    }
}
