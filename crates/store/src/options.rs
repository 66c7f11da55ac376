//! The store's settings.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

/// The store's settings. There is no budget: custody takes what it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// If the signing guard is lost, the next slot asked for and so many after it are refused. They
    /// must span all that the node may publish for at one moment.
    pub doubted_slots: u64,
    /// How many slot numbers the retention spans. It only sizes the files.
    pub retained_slots: u64,
    /// For how long those slots usually last. It only sizes the files too.
    pub retained_for: Duration,
    /// Tells this process from all others that use the directory. The default is random.
    pub run: u64,
    /// The slots of one height. With more than one, only [`Store::reserve`] may reserve a slot.
    pub rounds: u64,
    /// The slots for which a follower keeps its blocks, if the operator has said so. Otherwise the directory's mark stands.
    pub keep_slots: Option<u64>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            doubted_slots: 8,
            retained_slots: swell_protocol::RETAINED_SLOTS,
            retained_for: Duration::from_secs(600),
            run: RandomState::new().hash_one(()),
            rounds: 1,
            keep_slots: None,
        }
    }
}
