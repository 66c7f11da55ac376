//! Has a follower fetch the certificates of the headers that it cannot judge.
//!
//! A follower that was not told a slot's proposer accepts a header once all its upstreams list it, since all but one may
//! lie. While one is down, that slot would have no list. A certificate shows as much, whoever brings it: validators with
//! over a third of the stake have accepted the header.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::{BlockId, Header, Time};

/// The unjudged headers are gone through this often.
const PASS_GAP: Duration = Duration::from_secs(1);
/// The chain and the other upstreams have the first of these to settle a header. The wait then doubles after each request
/// in vain, up to the second, since a block may have no certificate.
const WAIT: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(32));
/// The most requests in one pass. An upstream gathers 400 certificates a second for all its followers.
const MAX_REQUESTS: usize = 32;

#[derive(Default)]
pub(crate) struct Vouching {
    /// For each unjudged header, when it is next asked for and the wait before that.
    waits: BTreeMap<BlockId, (Time, Duration)>,
    due_at: Time,
}

impl Vouching {
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.due_at
    }

    /// Takes all the `unjudged` headers, and gives those whose certificates to ask for now. The newest go first.
    pub fn choose(&mut self, now: Time, mut unjudged: Vec<Header>) -> Vec<Header> {
        self.due_at = now + PASS_GAP;
        let wait = |id| self.waits.get(&id).copied().unwrap_or((now + WAIT.0, WAIT.0));
        self.waits = unjudged.iter().map(|it| (it.id(), wait(it.id()))).collect();
        unjudged.retain(|it| now >= self.waits[&it.id()].0);
        // Headers that have no certificate must not keep the others waiting.
        unjudged.sort_by_cached_key(|it| (self.waits[&it.id()].1, std::cmp::Reverse(it.slot)));
        unjudged.truncate(MAX_REQUESTS);
        for header in &unjudged {
            self.waits.entry(header.id()).and_modify(|(at, wait)| {
                *wait = WAIT.1.min(2 * *wait);
                *at = now + *wait;
            });
        }
        unjudged
    }

    pub fn awaits(&self, block: BlockId) -> bool {
        self.waits.contains_key(&block)
    }
}
