//! Whether a train that seems to fill the link has found its rate.
//!
//! Only a plateau is a rate: a faster train must deliver no more. That goes without saying if the queue and the loss
//! began with this train. But another flow's queue, or random loss, makes a link look full at any rate. Where the
//! trains of a probe have met either from the start, the probe goes on: under loss until they stop gaining, and in a
//! queue until they have their fair share.

use std::time::Duration;

use super::STANDING_QUEUE;
use super::judge::Finding;
use super::meter::Reading;
use crate::scaled;

/// A full link that delivers this many times more to the next train has not shown its rate.
const ELASTIC: f64 = 1.15;
/// A shared queue gives a little over half to a flow that offers this many times what it gets. A flow that offers
/// more takes more than its share.
pub(super) const FAIR_OVERLOAD: f64 = 1.8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    /// The train means what it seems to.
    Stands,
    /// A faster train must tell. It is sized as if the link had carried this rate.
    Open { offered: f64 },
    /// A faster train has had a larger share of another flow's queue.
    Shared { is_fair: bool },
    /// A faster train has delivered more, so the loss of both is random.
    RandomLoss,
}

/// What the trains of one probe have shown.
#[derive(Default)]
pub(super) struct Plateau {
    /// How many more of them have met a queue that they cannot have made, than have met none.
    foreign_lead: i32,
    /// Whether one has lost no more than usual.
    has_passed: bool,
    /// What the last one delivered, if it seemed to fill the link.
    filled: Option<f64>,
}

impl Plateau {
    /// Judges a train that lasted for `span`, which is absent if this node's own traffic may have made the queue.
    /// The usual loss is unknown in a startup.
    pub fn review(
        &mut self,
        (reading, finding): (&Reading, &Finding),
        span: Option<Duration>,
        is_startup: bool,
        is_shared: bool,
    ) -> Verdict {
        let (is_fair, offered) =
            (finding.overload >= FAIR_OVERLOAD, finding.least * finding.overload);
        // A train that loses packets may have filled the queue before its part that is read.
        let excess = (reading.dispersion / (1.0 - reading.all.loss()) - 1.0).max(0.0);
        if reading.queue <= STANDING_QUEUE {
            self.foreign_lead -= 1;
        } else if span.is_some_and(|span| reading.queue > scaled(span, excess) + STANDING_QUEUE) {
            self.foreign_lead += 1;
        }
        let last = std::mem::replace(&mut self.filled, finding.is_full.then_some(finding.least));
        let has_gained = last.map(|last| finding.least > ELASTIC * last);
        let is_lossy = finding.dropped > 0.0 && !finding.has_queue;
        self.has_passed |= !is_lossy;
        if is_startup && !self.has_passed {
            self.has_passed = has_gained.is_some();
            match has_gained {
                None => Verdict::Open { offered },
                Some(true) => Verdict::RandomLoss,
                Some(false) => Verdict::Stands,
            }
        } else if !is_shared && self.foreign_lead <= 0 {
            Verdict::Stands
        } else if finding.is_full && has_gained == Some(true) {
            Verdict::Shared { is_fair }
        } else if is_fair && has_gained.is_some() {
            Verdict::Stands
        } else {
            Verdict::Open { offered: offered.min(FAIR_OVERLOAD * finding.least) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::ms;

    /// The verdicts on the trains of a startup: what each delivered, its overload, and its queue in ms.
    fn verdicts<const N: usize>(trains: [(f64, f64, u64); N]) -> [Verdict; N] {
        let mut plateau = Plateau::default();
        trains.map(|(least, overload, queue_ms)| {
            let has_queue = queue_ms > 0;
            let (dispersion, dropped) =
                if has_queue { (overload, 0.0) } else { (1.0, 1.0 - overload.recip()) };
            let reading = Reading { dispersion, queue: ms(queue_ms), ..Reading::default() };
            let is_full = overload > 1.0;
            let finding =
                Finding { least, overload, dropped, has_queue, is_full, ..Finding::default() };
            plateau.review((&reading, &finding), Some(ms(100)), true, false)
        })
    }

    #[test]
    fn a_queue_or_loss_that_begins_with_a_train_is_its_own() {
        for queue_ms in [0, 50] {
            assert_eq!(verdicts([(4.0, 1.0, 0), (5.0, 1.5, queue_ms)]), [Verdict::Stands; 2]);
        }
    }

    #[test]
    fn loss_from_the_start_is_random_if_a_faster_train_delivers_more() {
        let open = Verdict::Open { offered: 4.0 };
        assert_eq!(verdicts([(2.0, 2.0, 0), (4.0, 2.0, 0)]), [open, Verdict::RandomLoss]);
        assert_eq!(verdicts([(2.0, 2.0, 0), (2.0, 4.0, 0)]), [open, Verdict::Stands]);
    }

    #[test]
    fn in_another_flows_queue_trains_go_on_until_they_have_their_share() {
        let [first, second, third] = verdicts([(2.0, 1.25, 200), (3.3, 1.5, 200), (5.0, 2.0, 200)]);
        assert_eq!(first, Verdict::Open { offered: 2.5 });
        assert_eq!([second, third], [false, true].map(|is_fair| Verdict::Shared { is_fair }));
    }
}
