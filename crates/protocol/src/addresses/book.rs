//! The newest record of each other key, and the addresses in it that are proven.
//!
//! It keeps the records of validators and upstreams, and for a while those of followers that have had a link.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use swell_types::bucket::Bucket;
use swell_types::wire::addresses::{AddressRecord, KnownRecord};
use swell_types::{Checked, PublicKey, Time};

/// A key may change its record so many times a second, and save that up for so long. A further record waits.
const CHANGES: (f64, Duration) = (0.5, Duration::from_secs(6));
/// The least time between two saves.
const SAVE_GAP: Duration = Duration::from_millis(500);
/// The records that the node has no more use for go this often. A follower's thus outlasts a short absence.
const SWEEP_GAP: Duration = Duration::from_secs(60);
/// They go at once when so many keys are new since the last time, since strangers can make keys at will.
const SWEEP_GROWTH: usize = 1024;

struct Entry {
    known: KnownRecord,
    changes: Bucket,
}

#[derive(Default)]
pub(super) struct Book {
    entries: BTreeMap<PublicKey, Entry>,
    /// The newest record of each key that has changed its own too often.
    deferred: BTreeMap<PublicKey, Checked<AddressRecord>>,
    /// When the last sweep was, and how many records it left. There is none until the first tick.
    swept: Option<(Time, usize)>,
    is_unsaved: bool,
    save_after: Time,
}

impl Book {
    pub fn get(&self, key: &PublicKey) -> Option<&KnownRecord> {
        self.entries.get(key).map(|entry| &entry.known)
    }

    pub fn records(&self) -> impl Iterator<Item = &KnownRecord> {
        self.entries.values().map(|entry| &entry.known)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// A key's proven addresses, best first.
    pub fn proven(&self, key: &PublicKey) -> impl Iterator<Item = SocketAddr> {
        self.get(key).into_iter().flat_map(KnownRecord::proven)
    }

    /// The least number that a record of this key needs in order to be news.
    pub fn next_sequence(&self, key: &PublicKey) -> Option<u64> {
        let newest = self.deferred.get(key).map(|it| &**it).or(self.get(key).map(|it| &it.record));
        newest.map_or(Some(0), |record| record.sequence().checked_add(1))
    }

    pub fn is_news(&self, record: &AddressRecord) -> bool {
        self.next_sequence(&record.key()).is_some_and(|least| record.sequence() >= least)
    }

    pub fn restore(&mut self, known: KnownRecord) {
        if self.is_news(&known.record) {
            let changes = Bucket::new(CHANGES.0, CHANGES.1);
            self.entries.insert(known.record.key(), Entry { known, changes });
        }
    }

    /// Takes a record that [is news](Self::is_news). Returns false if it must wait.
    pub fn offer(&mut self, now: Time, record: Checked<AddressRecord>) -> bool {
        let key = record.key();
        let mut known = KnownRecord::new((*record).clone());
        if let Some(entry) = self.entries.get_mut(&key) {
            if !entry.changes.try_spend(now, 1) {
                self.deferred.insert(key, record);
                return false;
            }
            entry.known.proven().for_each(|address| _ = known.prove(address));
            entry.known = known;
            self.deferred.remove(&key);
        } else {
            self.restore(known);
        }
        self.is_unsaved = true;
        true
    }

    /// Takes the records that have waited for long enough, and gives their keys.
    pub fn take_deferred(&mut self, now: Time) -> BTreeSet<PublicKey> {
        let waiting = std::mem::take(&mut self.deferred).into_iter();
        waiting.filter_map(|(key, record)| self.offer(now, record).then_some(key)).collect()
    }

    /// Notes a handshake with a key. Returns true if its record lists the address.
    pub fn prove(&mut self, key: &PublicKey, address: SocketAddr) -> bool {
        let Some(Entry { known, .. }) = self.entries.get_mut(key) else { return false };
        self.is_unsaved |= known.prove(address);
        known.record.addresses().contains(&address)
    }

    /// True if it is time for a [`sweep`](Self::sweep). A chain has until the first to give its validator sets.
    pub fn is_sweep_due(&mut self, now: Time) -> bool {
        let (at, left) = self.swept.get_or_insert((now, self.entries.len()));
        let is_due = now - *at >= SWEEP_GAP || self.entries.len() >= *left + SWEEP_GROWTH;
        if is_due {
            *at = now;
        }
        is_due
    }

    pub fn sweep(&mut self, is_needed: impl Fn(&PublicKey) -> bool) {
        // Which of them are for the disk depends on the validator sets too.
        self.is_unsaved |= !self.entries.is_empty();
        self.entries.retain(|key, _| is_needed(key));
        self.deferred.retain(|key, _| is_needed(key));
        self.swept.iter_mut().for_each(|(_, left)| *left = self.entries.len());
    }

    /// A record that is kept elsewhere has changed, and is published with these.
    pub fn touch(&mut self) {
        self.is_unsaved = true;
    }

    /// True if the records have changed, and it is time to save them.
    pub fn take_change(&mut self, now: Time) -> bool {
        let is_due = self.is_unsaved && now >= self.save_after;
        if is_due {
            (self.is_unsaved, self.save_after) = (false, now + SAVE_GAP);
        }
        is_due
    }
}
