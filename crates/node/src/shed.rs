//! Counts of the clients' work that the node refused or cut short, by the limit that it met.
//!
//! The handle and the HTTP servers enforce their limits on their callers' threads, so the counts
//! are atomic, and clones share them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Counts by name.
pub type Counts = BTreeMap<String, u64>;

macro_rules! reasons {
    ($($(#[$doc:meta])* $variant:ident => $name:literal,)*) => {
        /// Why a client was refused or cut off.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Shed {
            $($(#[$doc])* $variant,)*
        }

        const NAMES: &[&str] = &[$($name),*];
    };
}

reasons! {
    /// A connection that had not shown the token was closed to make room for a newer one.
    Stranger => "stranger",
    /// A connection that had shown it was closed likewise.
    Connection => "connection",
    /// The system could not accept a connection.
    Accept => "accept",
    /// A connection sent no complete request in time.
    Idle => "idle",
    /// A request's body did not arrive in time.
    SlowUpload => "slow_upload",
    /// A client stopped reading its answer.
    SlowReader => "slow_reader",
    /// The memory for requests' bodies was used up.
    UploadMemory => "upload_memory",
    /// The memory for blocks on their way to clients was used up.
    DownloadMemory => "download_memory",
    /// Too many event streams were open.
    EventStream => "event_stream",
    /// Too many readers of blocks' streams, or of the feed, were open.
    StreamReader => "stream_reader",
    /// A get ended while too many other unannounced roots were being searched for.
    Search => "search",
    /// The network thread did not answer a get in time.
    Unresponsive => "unresponsive",
    /// The disk did not give back in time what it holds.
    Unreadable => "unreadable",
}

#[derive(Clone, Debug, Default)]
pub struct ShedCounts(Arc<[AtomicU64; NAMES.len()]>);

impl ShedCounts {
    pub fn count(&self, reason: Shed) {
        self.0[reason as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub fn by_name(&self) -> Counts {
        let counts = self.0.iter().map(|count| count.load(Ordering::Relaxed));
        NAMES.iter().map(|name| name.to_string()).zip(counts).collect()
    }
}
