//! The records that a follower keeps of its own supplies, outside its data directory.
//!
//! Its upstreams may keep no records, be down when it returns, or have lost theirs. So it also files each record under
//! [`APART`], and the store syncs those in another folder. That alone does for a supply only while the follower hears an
//! upstream that will never be its keeper. The folder may be read at any time, and until then no root is denied.

use std::collections::BTreeSet;

use swell_codec::Root;
use swell_types::{PinRecord, PublicKey, Time};

use super::records::Records;

/// The owner of a follower's own records that must outlast its data directory. It is no key, and no follower's name.
pub const APART: PublicKey = PublicKey(*b"swell 1 kept apart from the disk");

#[derive(Clone, Debug, Default)]
pub struct Apart {
    /// True while the disk may have such records that could not be read.
    pub is_unread: bool,
    /// The roots whose records have been read, and whose pins the ledger may lack.
    unrestored: BTreeSet<Root>,
}

impl Apart {
    pub fn on_read(&mut self, records: &[(PublicKey, PinRecord)]) {
        let own = records.iter().filter(|it| it.0 == APART);
        self.unrestored.extend(own.map(|it| it.1.commitment.root()));
    }

    /// True if a root may have a pin that the ledger lacks.
    pub fn may_have(&self, root: Root) -> bool {
        self.is_unread || self.unrestored.contains(&root)
    }

    /// Takes the records whose pins are to be restored. Those that have ended are dropped.
    pub fn take(&mut self, now: Time, records: &Records) -> Vec<PinRecord> {
        let roots = std::mem::take(&mut self.unrestored);
        let list = records.list(APART).filter(|_| !roots.is_empty());
        let places =
            list.into_iter().flat_map(|it| it.items(0)).filter(|it| roots.contains(&it.root));
        places.filter_map(|it| records.get(now, APART, it.root)).collect()
    }

    /// A root's pin cannot be restored yet.
    pub fn put_back(&mut self, root: Root) {
        self.unrestored.insert(root);
    }
}
