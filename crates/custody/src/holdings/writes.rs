//! The saves that are under way, and what their outcomes say of the disk's health.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root};
use swell_types::{Claim, IndexSet, PeerId, Slot, Time};

const MAX_WRITES: usize = 256;
/// A disk that has had no pause for this long gets no old blocks beside the live ones.
const BUSY_AFTER: Duration = Duration::from_secs(1);
/// A disk that has had no pause for this long is not keeping up. A certificate is due by then.
const SLOW_AFTER: Duration = Duration::from_secs(5);
/// A save that ends this quickly counts as a pause, since nothing has piled up before it.
const PROMPT: Duration = Duration::from_millis(250);
/// A disk is failing once it has refused every save for this long, including a retry.
const FAILING_AFTER: Duration = Duration::from_secs(1);
/// The pause between retries.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A failure is forgotten if no save has been tried for this long.
const FAILURE_LASTS: Duration = Duration::from_secs(30);

/// A block that the chain supplies, and the peers that want it.
#[derive(Clone, Debug)]
pub struct Supply {
    pub block: Arc<Encoded>,
    /// The chain has reached this slot, whatever it has told its nodes.
    pub slot: Slot,
    pub askers: Vec<PeerId>,
}

/// One save that is under way.
#[derive(Clone, Debug)]
pub struct Write {
    pub root: Root,
    pub began_at: Time,
    pub claims: Vec<Claim>,
    pub chunks: IndexSet,
    /// The memory that it holds.
    pub bytes: u64,
    pub supply: Option<Supply>,
}

#[derive(Clone, Copy, Debug)]
struct Failure {
    first_at: Time,
    last_at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Writes {
    all: BTreeMap<u64, Write>,
    next_id: u64,
    room_bytes: u64,
    busy_since: Time,
    /// Set while the latest save has failed.
    failure: Option<Failure>,
}

impl Writes {
    pub fn new(room_bytes: u64) -> Self {
        Self { room_bytes, ..Self::default() }
    }

    pub fn has(&self, root: Root) -> bool {
        self.all.values().any(|write| write.root == root)
    }

    pub fn bytes(&self) -> u64 {
        self.all.values().map(|write| write.bytes).sum()
    }

    pub fn has_room(&self) -> bool {
        self.all.len() < MAX_WRITES && self.bytes() < self.room_bytes
    }

    /// Notes a save, and gives its id.
    pub fn begin(&mut self, now: Time, write: Write) -> u64 {
        if self.all.is_empty() {
            self.busy_since = now;
        }
        self.next_id += 1;
        self.all.insert(self.next_id, write);
        self.next_id
    }

    pub fn end(&mut self, now: Time, id: u64, is_synced: bool) -> Option<Write> {
        let write = self.all.remove(&id)?;
        if now - write.began_at < PROMPT {
            self.busy_since = now;
        }
        let first_at = self.recent_failure(now).map_or(now, |failure| failure.first_at);
        self.failure = (!is_synced).then_some(Failure { first_at, last_at: now });
        Some(write)
    }

    fn recent_failure(&self, now: Time) -> Option<Failure> {
        self.failure.filter(|failure| now - failure.last_at < FAILURE_LASTS)
    }

    /// True if the latest save has failed.
    pub fn has_failed(&self, now: Time) -> bool {
        self.recent_failure(now).is_some()
    }

    pub fn is_retry_due(&self, now: Time) -> bool {
        self.all.is_empty() && self.failure.is_some_and(|it| now - it.last_at >= RETRY_AFTER)
    }

    pub fn is_failing(&self, now: Time) -> bool {
        self.recent_failure(now).is_some_and(|Failure { first_at, last_at }| {
            last_at - first_at >= RETRY_AFTER && now - first_at > FAILING_AFTER
        })
    }

    fn has_had_no_pause(&self, now: Time, span: Duration) -> bool {
        !self.all.is_empty() && now - self.busy_since > span
    }

    pub fn is_lagging(&self, now: Time) -> bool {
        self.has_had_no_pause(now, PROMPT)
    }

    pub fn is_busy(&self, now: Time) -> bool {
        self.has_had_no_pause(now, BUSY_AFTER)
    }

    pub fn is_slow(&self, now: Time) -> bool {
        self.has_had_no_pause(now, SLOW_AFTER)
    }
}
