//! The one record of how each peer has behaved.
//!
//! It holds only what this node has seen for itself. Nobody's word about a third party counts, so
//! liars cannot steer a node towards themselves or away from the honest. An offence is proven, and
//! earns a ban. Poor service cannot be proven, so it only makes a peer the last choice for a while.
//! The table has one entry for each validator at most.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tracing::debug;

use crate::signal::Service;
use crate::{PeerId, Time};

/// An offender is refused for this long, and twice as long each further time, up to half an hour.
const FIRST_BAN: Duration = Duration::from_secs(30);
const MAX_BAN_DOUBLINGS: u32 = 6;
/// A peer is avoided for 4 to the power of its strikes, in seconds: 4 s after one missed deadline,
/// a minute after withholding once, and 17 minutes at most.
const WITHHOLDING_STRIKES: u32 = 3;
const MAX_STRIKES: u32 = 5;
/// Each delivery can double the uplink that a peer is believed to have. No more are counted, so long service cannot hide a slow spell.
pub(crate) const MAX_DELIVERIES: u32 = 5;
/// Withholders are taken to be about for as long as one is avoided.
const WARY_FOR: Duration = Duration::from_secs(4u64.pow(WITHHOLDING_STRIKES));

#[derive(Default)]
struct Conduct {
    /// Each failure adds some, and each delivery takes one away.
    strikes: u32,
    struck_at: Time,
    /// How often it has delivered since it last failed, less the times that it was slow.
    deliveries: u32,
    bans: u32,
    banned_until: Time,
}

#[derive(Default)]
pub(crate) struct Scores {
    records: FxHashMap<PeerId, Conduct>,
    /// Until when withholders are taken to be about.
    wary_until: Time,
}

impl Scores {
    pub fn observe(&mut self, now: Time, peer: PeerId, service: Service) {
        let record = self.records.entry(peer).or_default();
        record.deliveries = match service {
            Service::Delivered => (record.deliveries + 1).min(MAX_DELIVERIES),
            Service::Slow => record.deliveries.saturating_sub(1),
            Service::Late | Service::Withheld => 0,
        };
        let strikes = match service {
            Service::Delivered => return record.strikes = record.strikes.saturating_sub(1),
            Service::Slow => return,
            Service::Late => 1,
            Service::Withheld => {
                self.wary_until = now + WARY_FOR;
                WITHHOLDING_STRIKES
            }
        };
        record.strikes = (record.strikes + strikes).min(MAX_STRIKES);
        record.struck_at = now;
        debug!(?peer, ?service, record.strikes, "a peer is avoided");
    }

    /// Bans a peer unless it is banned already, and says whether it did.
    pub fn ban(&mut self, now: Time, peer: PeerId) -> bool {
        if self.is_banned(now, peer) {
            return false;
        }
        let record = self.records.entry(peer).or_default();
        record.banned_until = now + FIRST_BAN * (1 << record.bans.min(MAX_BAN_DOUBLINGS));
        record.bans += 1;
        record.strikes = MAX_STRIKES;
        record.struck_at = now;
        true
    }

    pub fn is_banned(&self, now: Time, peer: PeerId) -> bool {
        self.records.get(&peer).is_some_and(|record| now < record.banned_until)
    }

    /// The strikes that count against a peer now. With any, it is used only if nobody else will do.
    pub fn strikes(&self, now: Time, peer: PeerId) -> u32 {
        let in_force = self.records.get(&peer).filter(|record| {
            now - record.struck_at < Duration::from_secs(4u64.pow(record.strikes))
        });
        in_force.map_or(0, |record| record.strikes)
    }

    pub fn is_avoided(&self, now: Time, peer: PeerId) -> bool {
        self.strikes(now, peer) > 0
    }

    /// True if a withholder has been seen lately.
    pub fn has_withholders(&self, now: Time) -> bool {
        now < self.wary_until
    }

    /// Whether it may well be another withholder: one has been seen lately, and this peer has yet to deliver.
    pub fn is_doubted(&self, now: Time, peer: PeerId) -> bool {
        self.has_withholders(now) && self.deliveries(peer) == 0
    }

    /// How often a peer's checked chunks have come in time since it last failed, less the times that it was slow.
    pub fn deliveries(&self, peer: PeerId) -> u32 {
        self.records.get(&peer).map_or(0, |record| record.deliveries)
    }

    pub fn check_invariants(&self) {
        assert!(self.records.values().all(|record| record.strikes <= MAX_STRIKES));
    }
}

#[cfg(test)]
mod tests;
