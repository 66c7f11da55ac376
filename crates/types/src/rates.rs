//! What surrounds the measuring of a node's own link: the rates, how sure it is of them, when they
//! are worth keeping for its next start, and the operator's ceiling on the downlink. How they are
//! measured is the business of `capacity` alone.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bucket::Bucket;
use crate::{BYTES_PER_MBIT, Time};

/// An estimate moves with every block. Once in this long is often enough for a restart.
const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// A change by less than this factor is within what the next process finds out in its first block.
const MIN_CHANGE: f64 = 1.1;
/// Grants fall to zero when arrivals are this far ahead of the ceiling. Peers hear of a grant a
/// round trip late, so a shorter lead would stop and start them.
const MAX_LEAD: Duration = Duration::from_millis(300);
/// What arrives beyond this lead is forgiven, so that a flood does not hold grants down long after it.
const MAX_DEBT: Duration = Duration::from_secs(1);

/// The rates of a node's access link, in bytes a second on the wire.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkRates {
    /// From this node to its peers.
    pub up: f64,
    /// From its peers to this node.
    pub down: f64,
}

impl LinkRates {
    /// From 0.1 Mbps, on which a node barely keeps its links up, to 1 Tbps.
    pub const PLAUSIBLE: RangeInclusive<f64> = 0.1 * BYTES_PER_MBIT..=1e6 * BYTES_PER_MBIT;

    /// What an operator may set as a ceiling. Control is never held back, and would fill a lower one.
    pub const CEILINGS: RangeInclusive<f64> = BYTES_PER_MBIT..=*Self::PLAUSIBLE.end();

    /// Whether both are rates that a validator's link could have.
    pub fn is_plausible(&self) -> bool {
        Self::PLAUSIBLE.contains(&self.up) && Self::PLAUSIBLE.contains(&self.down)
    }

    fn differs_from(&self, other: &Self) -> bool {
        let differ = |a: f64, b: f64| a.max(b) > MIN_CHANGE * a.min(b);
        differ(self.up, other.up) || differ(self.down, other.down)
    }
}

/// What the estimate of one direction of the link rests on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Confidence {
    /// Nothing yet.
    #[default]
    Guess,
    /// An earlier process measured it, and this one has not.
    Remembered,
    /// The link has carried this much without filling, and may carry more.
    AtLeast,
    /// The link has been full at this rate.
    Measured,
    /// The operator allows no more.
    Ceiling,
}

impl Confidence {
    /// Every value, from the least sure to the most.
    pub const ALL: [Self; 5] =
        [Self::Guess, Self::Remembered, Self::AtLeast, Self::Measured, Self::Ceiling];
}

/// Holds arrivals to the operator's ceiling on the downlink.
///
/// Grants add up to more than the estimate, since some always go unused, and a real queue brings
/// them down. Below the link's true rate none forms. So arrivals are counted against the ceiling,
/// and every grant shrinks as they run ahead of it.
pub struct DownlinkCeiling(Option<Bucket>);

impl DownlinkCeiling {
    /// A ceiling of so many bytes a second, or none.
    pub fn new(rate: Option<f64>) -> Self {
        Self(rate.map(|rate| Bucket::new(rate, Duration::ZERO)))
    }

    /// Counts a packet against the ceiling.
    pub fn on_arrival(&mut self, now: Time, wire_bytes: usize) {
        if let Some(bucket) = self.0.as_mut().filter(|bucket| bucket.free_at() - now < MAX_DEBT) {
            bucket.spend(now, wire_bytes);
        }
    }

    /// The part of each grant that may be given now.
    pub fn scale(&self, now: Time) -> f64 {
        let lead = self.0.as_ref().map_or(Duration::ZERO, |bucket| bucket.free_at() - now);
        1.0 - lead.div_duration_f64(MAX_LEAD).min(1.0)
    }
}

/// Decides when the driver is asked to keep the estimates.
pub struct Reminder {
    kept: Option<LinkRates>,
    next_at: Time,
}

impl Reminder {
    /// Begins with the rates that the disk has.
    pub fn new(now: Time, kept: Option<LinkRates>) -> Self {
        Self { kept, next_at: now }
    }

    /// The rates, if this process has learnt something that the disk does not know.
    pub fn review(
        &mut self,
        now: Time,
        rates: LinkRates,
        confidences: [Confidence; 2],
    ) -> Option<LinkRates> {
        // A guess that was kept would pass for a measurement.
        let is_learnt =
            !confidences.contains(&Confidence::Guess) && confidences != [Confidence::Remembered; 2];
        let is_news = self.kept.is_none_or(|kept| kept.differs_from(&rates));
        if now < self.next_at || !is_learnt || !is_news {
            return None;
        }
        self.next_at = now + MIN_INTERVAL;
        self.kept = Some(rates);
        self.kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_learnt_and_new_is_kept_and_not_too_often() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let rates = |up| LinkRates { up, down: 1e7 };
        let learnt = [Confidence::Measured, Confidence::Remembered];
        let mut reminder = Reminder::new(at(0), Some(rates(1e6)));
        for unsure in [[Confidence::Guess, Confidence::Measured], [Confidence::Remembered; 2]] {
            assert_eq!(reminder.review(at(1), rates(2e6), unsure), None);
        }
        assert_eq!(reminder.review(at(1), rates(1.05e6), learnt), None);
        assert_eq!(reminder.review(at(1), rates(2e6), learnt), Some(rates(2e6)));
        assert_eq!(reminder.review(at(2), rates(1e6), learnt), None);
        assert_eq!(reminder.review(at(6), rates(1e6), learnt), Some(rates(1e6)));
        assert_eq!(reminder.review(at(60), rates(1e6), learnt), None);
    }
}
