//! The pace of the searches' questions.
//!
//! Those questions share each link, and its peer's limit on messages, with live blocks. There may be any number of
//! searches, and one for a block that nobody holds never ends. So they take *turns*.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::bucket::Bucket;
use crate::{BlockId, PeerId, Time};

/// The messages that all turns may put on a link in a second, times the [scale](crate::Membership::scale), and for how
/// long that is saved up. It is half of what the peer takes.
const MESSAGES: (f64, Duration) = (100.0, Duration::from_millis(500));

/// Whether a search goes after its asker's others, and when it is due.
pub(super) type Place = (bool, Time);

pub(super) struct Turns {
    budget: Bucket,
    /// True if some search waits for a turn. No other may then take one before the next round.
    has_queue: bool,
}

impl Turns {
    pub fn new() -> Self {
        Self { budget: Bucket::new(MESSAGES.0, MESSAGES.1), has_queue: false }
    }

    /// Takes a turn for so many `messages` on each link, if one is free.
    pub fn take(&mut self, now: Time, messages: usize) -> bool {
        self.has_queue = self.has_queue || !self.budget.try_spend(now, messages);
        !self.has_queue
    }

    /// Begins a round, and gives its order. Each search comes with its place, and the follower that it is
    /// for. Everybody's first goes before anybody's second, so that many wishes gain nothing.
    pub fn begin_round(
        &mut self,
        scale: usize,
        mut searches: Vec<(Place, Option<PeerId>, BlockId)>,
    ) -> Vec<BlockId> {
        self.budget.set_rate(MESSAGES.0 * scale as f64);
        self.has_queue = false;
        searches.sort_unstable();
        let (mut counts, mut ranked) = (BTreeMap::new(), Vec::new());
        for ((_, due_at), follower, block) in searches {
            let rank = *counts.entry(follower).and_modify(|count| *count += 1).or_insert(0);
            ranked.push((rank, follower.is_some(), due_at, block));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., block)| block).collect()
    }
}
