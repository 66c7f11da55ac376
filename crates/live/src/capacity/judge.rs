//! Says whether a [`Reading`] shows the link to be full, and what the link delivered.
//!
//! The model of a link is a rate and a usual share of random loss. A link that is offered more than
//! its rate is *full*: its queue grows, or it loses more than usual. What it delivers then is its
//! rate. What it delivers at any other time is a lower bound.

use std::time::Duration;

use super::meter::{LossCounts, Reading};
use super::{Direction, STANDING_QUEUE};

/// A link is full if packets leave it this many times further apart than they came.
const FULL_DISPERSION: f64 = 1.05;
/// It is also full if it loses this much more than usual, beyond what chance explains.
const FULL_LOSS: f64 = 0.02;
/// Excess loss of this share is far beyond any error in the usual loss.
const HEAVY_LOSS: f64 = 0.13;
/// The usual loss is taken over about this many packets, which gives 5% to within a seventh.
const LOSS_PACKETS: f64 = 1000.0;
/// It is roughly known after this many.
const KNOWN_PACKETS: f64 = 100.0;
/// Light traffic teaches no higher loss than this, and margins allow for no more.
pub(super) const MAX_LIGHT_LOSS: f64 = 0.35;
/// Nothing is known of a link that loses more than this.
const MAX_USUAL_LOSS: f64 = 0.8;
/// A queue that is shorter than this may be the senders' own bursts.
pub(super) const MIN_QUEUE: Duration = Duration::from_millis(10);

/// What a reading says about the link. Rates are in bytes a second.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Finding {
    /// What the link delivered by the word of all the paths. Only this counts as carried.
    pub least: f64,
    /// What it delivered by the word of the median path.
    pub median: f64,
    /// What it delivered by the word of the reference paths.
    pub most: f64,
    /// How many times more it was offered than it delivered, by their word.
    pub overload: f64,
    /// The share of packets that the link itself dropped, or zero if chance could explain them.
    pub dropped: f64,
    pub is_full: bool,
    pub has_queue: bool,
    /// Whether the median path met a standing queue, in either direction.
    pub is_congested: bool,
    /// Whether the median path met a standing queue or heavy loss, whatever the reference paths say.
    pub is_strained: bool,
}

pub(super) struct Judge {
    direction: Direction,
    usual: LossCounts,
    /// The most that the usual loss is taken to be.
    most: f64,
}

impl Judge {
    pub fn new(direction: Direction) -> Self {
        Self { direction, usual: LossCounts::default(), most: MAX_LIGHT_LOSS }
    }

    /// Takes in the loss of packets that passed while the link was not full.
    pub fn learn_loss(&mut self, counts: LossCounts) {
        self.usual.add(counts);
        let kept = (LOSS_PACKETS / self.usual.sent).min(1.0);
        self.usual = LossCounts { sent: self.usual.sent * kept, lost: self.usual.lost * kept };
    }

    /// This loss has proved to be random, so it replaces what was learnt before.
    pub fn relearn_loss(&mut self, counts: LossCounts) {
        self.usual = LossCounts::default();
        self.learn_loss(counts);
        self.most = counts.loss().clamp(MAX_LIGHT_LOSS, MAX_USUAL_LOSS);
    }

    /// True if these packets lost so much less than usual that a spell of loss must have ended.
    pub fn has_loss_ended(&self, counts: LossCounts) -> bool {
        let expected = self.usual_loss() * counts.sent;
        self.usual_loss() > HEAVY_LOSS
            && counts.lost < (expected / 3.0).min(expected - 4.0 * expected.sqrt())
    }

    pub fn usual_loss(&self) -> f64 {
        self.usual.loss().min(self.most)
    }

    /// The share of packets that is lost beyond the usual.
    fn excess(&self, loss: f64) -> f64 {
        ((loss - self.usual_loss()) / (1.0 - self.usual_loss())).max(0.0)
    }

    pub fn is_excessive(&self, loss: f64) -> bool {
        self.excess(loss) > 2.0 * FULL_LOSS
    }

    fn is_heavy(&self, loss: f64) -> bool {
        self.excess(loss) > HEAVY_LOSS
    }

    pub fn judge(&self, reading: &Reading) -> Finding {
        let usual = self.usual_loss();
        let excess = |loss| self.excess(loss);
        let beyond_chance = |counts: LossCounts| {
            // Both this loss and the usual one are only samples.
            let pooled = usual.midpoint(counts.loss()).max(FULL_LOSS);
            let weight = counts.sent.max(1.0).recip() + self.usual.sent.max(KNOWN_PACKETS).recip();
            let deviation = (pooled * weight).sqrt();
            Some(excess(counts.loss())).filter(|&excess| excess > FULL_LOSS + 2.0 * deviation)
        };
        let dropped = beyond_chance(reading.reference);
        let has_queue = reading.queue > MIN_QUEUE;
        let is_full = dropped.is_some() || (has_queue && reading.dispersion > FULL_DISPERSION);
        // Once the link is known to be full, all the paths say how much it dropped.
        let lost = beyond_chance(reading.fair()).filter(|_| is_full).or(dropped).unwrap_or(0.0);
        let dropped = dropped.unwrap_or(0.0);
        // A sender counts bytes before the link drops any, and a receiver counts them after.
        let delivered = |rate: f64, lost: f64| match self.direction {
            Direction::Up => rate * (1.0 - lost),
            Direction::Down => rate,
        };
        let most_lost = excess(reading.all.loss().max(reading.median_loss)).max(lost);
        Finding {
            least: delivered(reading.median_rate.min(reading.rate), most_lost),
            median: delivered(reading.median_rate, excess(reading.median_loss)),
            most: delivered(reading.rate, lost),
            overload: reading.dispersion / (1.0 - dropped),
            dropped,
            is_full,
            has_queue,
            is_congested: reading.median_queue.max(reading.round_trip_queue) > STANDING_QUEUE,
            is_strained: reading.median_queue > STANDING_QUEUE
                || self.is_heavy(reading.median_loss),
        }
    }
}
