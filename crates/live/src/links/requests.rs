//! The bound on the work that all peers together may ask for.
//!
//! Each link has a rate limit, but a third of 1,000 keys have 333 of those, and a new one for each dial.
//! So messages are also charged to [`Shares`]. While few peers are busy, only the link's own limit binds.

use std::time::Duration;

use crate::bucket::Bucket;
use crate::shares::Shares;
use crate::{PeerId, Time};

/// The least that a key may spend in a second whatever others do, and for how long it may save that up. A
/// provider says less, even with ten blocks a second or with all the items that may go ahead.
const EACH: (f64, Duration) = (50.0, Duration::from_secs(4));
/// Fewer validators than this divide the parts of so many. One that catches up has fewer links to spread
/// its questions over, and its live blocks wait behind those that are declined.
const KEYS: f64 = 1000.0;
/// More than this is of no use: it pays for what a link's limit allows, and for the answers.
const MAX_EACH: f64 = 400.0;
/// What all share beyond that: as much as 25 links at their limits.
const COMMON: (f64, Duration) = (5000.0, Duration::from_secs(2));
/// Writing an answer takes time, so each so many of its bytes cost as much as a message.
const ANSWER_BYTES: usize = 512;

pub(crate) struct Requests(Shares);

impl Default for Requests {
    fn default() -> Self {
        Self(Shares::new(EACH, COMMON))
    }
}

impl Requests {
    /// So many keys may have a link. With a `scale` above 1, each may also send two messages for every further block.
    pub fn set_keys(&mut self, keys: usize, scale: usize) {
        let for_blocks = EACH.0 * (scale - 1) as f64;
        self.0.set_each((EACH.0 * KEYS / keys as f64).clamp(EACH.0, MAX_EACH) + for_blocks);
    }

    /// Whether a peer may send messages of this price, given its `link`'s limit. An urgent packet with
    /// none counts only there, since it may be a seed or a probe.
    pub fn take(&mut self, now: Time, peer: PeerId, link: &mut Bucket, price: usize) -> bool {
        self.take_with_repeats(now, peer, link, (price, price))
    }

    /// The same, where only the `new` part of the price counts on the link. Its sender cannot budget for repeats.
    pub fn take_with_repeats(
        &mut self,
        now: Time,
        peer: PeerId,
        link: &mut Bucket,
        (price, new): (usize, usize),
    ) -> bool {
        link.free_at() <= now
            && (price == 0 || self.0.try_spend(now, peer, price))
            && link.try_spend(now, new.max(1))
    }

    pub fn on_answered(&mut self, now: Time, peer: PeerId, bytes: usize) {
        if bytes >= ANSWER_BYTES {
            self.0.spend(now, peer, bytes / ANSWER_BYTES);
        }
    }
}
