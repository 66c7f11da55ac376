//! The records that keepers have returned to this node, of pins whose slots do not show that they are in force.
//!
//! A keeper can replay any record that it was ever given. Each therefore counts once, and readiness waits for one
//! keeper's only for a limited time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::{PinRecord, PublicKey, Time};

/// So many of one keeper's records are remembered. It is as many as a ledger has claims.
const MAX_REMEMBERED: usize = 1 << 18;
/// An honest keeper returns all its records within this time from the first, and this much more for each.
const PATIENCE: Duration = Duration::from_secs(30);
const PATIENCE_PER_RECORD: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default)]
pub struct Returns {
    /// When each keeper's first record was taken, and the tags of all.
    keepers: BTreeMap<PublicKey, (Time, BTreeSet<[u8; 16]>)>,
}

impl Returns {
    pub fn is_new(&self, keeper: PublicKey, record: &PinRecord) -> bool {
        let tags = self.keepers.get(&keeper).map(|(_, tags)| tags);
        tags.is_none_or(|tags| tags.len() < MAX_REMEMBERED && !tags.contains(&record.tag))
    }

    /// Notes a record that has been taken, and says whether readiness should wait for it.
    pub fn add(&mut self, now: Time, keeper: PublicKey, record: &PinRecord) -> bool {
        let (first_at, tags) = self.keepers.entry(keeper).or_insert((now, BTreeSet::new()));
        tags.insert(record.tag);
        now - *first_at < PATIENCE + PATIENCE_PER_RECORD * tags.len() as u32
    }
}
