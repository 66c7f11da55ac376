//! The records of followers that a relay passes up to its upstreams.
//!
//! A follower that has lost its relay can ask only validators, and a relay of the second tier has a link to none. So records
//! climb the tree. Nobody above the signer's own upstream probes or dials such a record. It is only given to a lookup, and
//! whoever looks a key up has named that key as its upstream.

use std::collections::VecDeque;

use swell_types::wire::addresses::AddressRecord;

/// One link carries so many. Each link has its own room, so no follower can crowd out another's.
pub(super) const MAX_DESCENDANTS: usize = 64;

/// The latest records that have gone up one link. Both ends keep the same, so the sender knows what the receiver has dropped.
#[derive(Default)]
pub(super) struct Descendants(VecDeque<AddressRecord>);

impl Descendants {
    pub fn records(&self) -> impl Iterator<Item = &AddressRecord> {
        self.0.iter()
    }

    pub fn is_news(&self, record: &AddressRecord) -> bool {
        self.records().all(|it| it.key() != record.key() || it.sequence() < record.sequence())
    }

    /// Takes a checked record that [is news](Self::is_news).
    pub fn put(&mut self, record: AddressRecord) {
        self.0.retain(|it| it.key() != record.key());
        if self.0.len() == MAX_DESCENDANTS {
            self.0.pop_front();
        }
        self.0.push_back(record);
    }
}
