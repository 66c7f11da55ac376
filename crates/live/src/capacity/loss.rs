//! Tells random loss from an overload.
//!
//! Both lower the pace, since at first they look the same. But a link that drops its excess delivers as much
//! when it is offered less, so its loss falls with the rate. Loss that stays the same share has another cause,
//! and says nothing about the link's rate.

use super::meter::LossCounts;

/// The pace and the traffic must both have changed by this factor for their loss to be compared.
const STEP: f64 = 1.15;
/// The earlier rate needs this many packets.
const MIN_PACKETS: f64 = 100.0;
/// The later one needs this many readings, since its first covers the change of pace.
const MIN_READINGS: u32 = 2;

/// One or more readings that lost more than usual, and met no queue. Rates are in bytes a second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lossy {
    /// What the link might have been offered.
    pub pace: f64,
    /// What it was offered.
    pub offered: f64,
    pub counts: LossCounts,
}

/// The readings at about one pace.
#[derive(Clone, Copy)]
struct Level {
    sum: Lossy,
    readings: u32,
}

impl Level {
    fn add(level: &mut Option<Self>, lossy: Lossy) {
        let empty = Lossy { offered: 0.0, counts: LossCounts::default(), ..lossy };
        let Self { sum, readings } = level.get_or_insert(Self { sum: empty, readings: 0 });
        sum.offered += lossy.offered;
        sum.counts.add(lossy.counts);
        *readings += 1;
    }

    fn offered(&self) -> f64 {
        self.sum.offered / f64::from(self.readings)
    }

    fn passed(&self) -> f64 {
        1.0 - self.sum.counts.loss()
    }
}

/// Compares the loss at one pace with the loss at the next.
#[derive(Default)]
pub(super) struct LossTest {
    earlier: Option<Level>,
    later: Option<Level>,
    /// The highest pace since the loss began.
    first_pace: f64,
}

impl LossTest {
    /// If the loss has proved to be random, this returns its counts and the pace at which it began.
    pub fn observe(&mut self, lossy: Lossy) -> Option<(LossCounts, f64)> {
        let is_first = self.first_pace == 0.0;
        self.first_pace = self.first_pace.max(lossy.pace);
        // The loss began somewhere within this reading.
        if is_first {
            return None;
        }
        let Some(earlier) = self.earlier.filter(|it| apart(it.sum.pace, lossy.pace) > STEP.ln())
        else {
            Level::add(&mut self.earlier, lossy);
            return None;
        };
        Level::add(&mut self.later, lossy);
        let later = self.later.filter(|it| it.readings >= MIN_READINGS)?;
        let step = apart(earlier.offered(), later.offered());
        if step < STEP.ln() {
            return None;
        }
        // The share that an overloaded link passes would have changed by all of that step. If it has changed by
        // more, the link has slowed again, or was a policer with a burst to spend.
        if earlier.sum.counts.sent < MIN_PACKETS
            || apart(earlier.passed(), later.passed()) > step / 2.0
        {
            (self.earlier, self.later) = (Some(later), None);
            return None;
        }
        let mut counts = earlier.sum.counts;
        counts.add(later.sum.counts);
        Some((counts, std::mem::take(self).first_pace))
    }
}

/// The logarithm of the greater over the lesser.
fn apart(a: f64, b: f64) -> f64 {
    (a / b).ln().abs()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace that is restored, if any, after two readings at each of these paces and losses.
    fn restored(levels: &[(f64, f64)]) -> Option<f64> {
        let mut test = LossTest::default();
        let mut readings = levels.iter().flat_map(|&level| [level; MIN_READINGS as usize]);
        let verdict = readings.find_map(|(pace, loss)| {
            let counts = LossCounts { sent: 200.0, lost: 200.0 * loss };
            test.observe(Lossy { pace, offered: pace, counts })
        });
        verdict.map(|(_, pace)| pace)
    }

    #[test]
    fn loss_is_random_only_if_it_is_the_same_at_another_pace() {
        assert_eq!(restored(&[(10.0, 0.2), (8.0, 0.22)]), Some(10.0));
        assert_eq!(restored(&[(5.0, 0.5), (10.0, 0.5)]), Some(10.0));
        assert_eq!(restored(&[(10.0, 0.2), (10.0, 0.2)]), None);
        // Links that carry 4, and one that slows again.
        assert_eq!(restored(&[(10.0, 0.6), (5.0, 0.2), (8.0, 0.5)]), None);
        assert_eq!(restored(&[(10.0, 0.4), (6.0, 0.8)]), None);
    }
}
