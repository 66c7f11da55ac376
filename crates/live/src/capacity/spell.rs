//! Tells a spell of random loss from an overload.
//!
//! Both lower the estimate, since at first they look the same. But an overload's loss ends once the link is
//! offered less. Loss that lasts, with no queue, has another cause, and says nothing about the link's rate.

use std::time::Duration;

use super::meter::LossCounts;
use super::{STANDING_QUEUE, Sample};
use crate::Time;

/// Loss is judged over this many packets at least. A loss of 30% then passes for none once in a hundred times.
const WINDOW_PACKETS: f64 = 40.0;
/// Loss that lasts this long is a spell. By then an estimate has had time to fall three times.
const SHORTEST: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Spell {
    window: LossCounts,
    /// The estimate as that window began.
    rate: f64,
    /// When the first and the last window of heavy loss ended, and the estimate before them.
    loss: Option<(Time, Time, f64)>,
}

impl Spell {
    pub fn observe(&mut self, sample: Sample) {
        let lost = f64::from(sample.lost);
        self.window.add(LossCounts { sent: f64::from(sample.arrived) + lost, lost });
    }

    /// Takes in the present estimate and queue. If a spell has just ended, returns the estimate before it.
    pub fn review(
        &mut self,
        now: Time,
        (rate, queue): (f64, Duration),
        is_heavy: impl Fn(f64) -> bool,
    ) -> Option<f64> {
        if self.window.sent < WINDOW_PACKETS {
            return None;
        }
        let before = std::mem::replace(&mut self.rate, rate).max(rate);
        let is_lossy = is_heavy(std::mem::take(&mut self.window).loss());
        let loss = self.loss.take().filter(|_| queue <= STANDING_QUEUE);
        if is_lossy {
            let (began_at, _, before) = loss.unwrap_or((now, now, before));
            self.loss = Some((began_at, now, before));
            return None;
        }
        loss.filter(|&(began_at, seen_at, _)| seen_at - began_at >= SHORTEST).map(|it| it.2)
    }
}
