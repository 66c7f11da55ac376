//! A budget for something that any peer can provoke, with a bound on the total.
//!
//! Each peer has a small part of its own, which nobody else can use up and which dialling again does
//! not refill. Beyond that, all draw on one common part. So a modest peer is always served, a busy one
//! is served unless there is an attack, and attackers get little however many keys they have.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::bucket::Bucket;
use crate::{PeerId, Time};

/// A token bucket for each peer, and one that all peers share.
pub struct Shares {
    /// The rate and the depth of a peer's own part.
    each: (f64, Duration),
    /// One for each validator and each follower's seat at most.
    own: FxHashMap<PeerId, Bucket>,
    /// What all peers draw on beyond their own parts.
    pub common: Bucket,
}

impl Shares {
    /// Takes the rate and the depth of each peer's part, and then of the common part.
    pub fn new(each: (f64, Duration), (rate, depth): (f64, Duration)) -> Self {
        Self { each, own: FxHashMap::default(), common: Bucket::new(rate, depth) }
    }

    /// Gives each peer's own part another rate.
    pub fn set_each(&mut self, rate: f64) {
        self.each.0 = rate;
        self.own.values_mut().for_each(|own| own.set_rate(rate));
    }

    /// True if the peer could spend something now.
    pub fn allows(&self, now: Time, peer: PeerId) -> bool {
        self.common.free_at() <= now || self.own.get(&peer).is_none_or(|own| own.free_at() <= now)
    }

    /// Takes `units` from the peer's own part or else from the common one, and says whether either had any.
    pub fn try_spend(&mut self, now: Time, peer: PeerId, units: usize) -> bool {
        let own = self.own.entry(peer).or_insert_with(|| Bucket::new(self.each.0, self.each.1));
        own.try_spend(now, units) || self.common.try_spend(now, units)
    }

    /// The same for work that has been done. If neither part has any, the debt is the peer's.
    pub fn spend(&mut self, now: Time, peer: PeerId, units: usize) {
        if !self.try_spend(now, peer, units) {
            self.own.entry(peer).and_modify(|own| own.spend(now, units));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn greedy_peers_share_the_common_part_and_leave_a_modest_one_its_own() {
        let mut shares = Shares::new((1.0, ms(2000)), (100.0, ms(1000)));
        let mut spent = 0;
        for now in (0..1000).map(|step| START + ms(10 * step)) {
            for peer in (1..=50).map(PeerId) {
                let is_allowed = shares.allows(now, peer);
                assert_eq!(shares.try_spend(now, peer, 1), is_allowed);
                spent += usize::from(is_allowed);
            }
            assert!(shares.allows(now, PeerId(0)));
        }
        assert!((1650..=1750).contains(&spent), "{spent}");
    }
}
