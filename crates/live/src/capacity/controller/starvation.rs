//! What is believed of readings that were taken while this node was [starved](crate::capacity::cpu) of CPU.
//!
//! Their queue may be in this node's own socket, and not in front of the link. They still lower the pace, since a node that
//! cannot read its packets should not ask for more, and the link may really have slowed. But three rules bound the harm:
//!
//! - A queue with no loss does not cut the pace below the least rate that any CPU is taken to carry.
//! - The cut expires within seconds, and no train settles it.
//! - A link that has been found slower than that rate is probed again when the starvation has ended. It may never have
//!   shown more, and the next routine probe is minutes away.

use std::time::Duration;

use super::Controller;
use crate::Time;
use crate::capacity::cpu::LEAST_LIMIT;
use crate::capacity::cut::Ground;

/// The least time from the first recheck to the next. Trains themselves may starve a host, so it doubles each time, up to so often.
const RECHECK_GAP: Duration = Duration::from_secs(4);
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(super) struct Starvation {
    is_starved: bool,
    /// True if the link was last found full while this node was starved, and at a low rate.
    is_in_doubt: bool,
    /// How many rechecks there have been since a rate was last beyond doubt, and when the next may begin.
    rechecks: u32,
    recheck_at: Time,
}

impl Starvation {
    /// What a cut rests on, if it would otherwise have the `usual` ground.
    pub fn ground(&self, usual: Ground) -> Ground {
        if self.is_starved { Ground::Starved } else { usual }
    }

    /// The link has been found full at this rate, in bytes a second.
    pub fn on_full(&mut self, rate: f64) {
        self.is_in_doubt = self.is_starved && rate < LEAST_LIMIT;
        if !self.is_in_doubt {
            self.rechecks = 0;
        }
    }
}

impl Controller {
    pub fn set_starved(&mut self, is_starved: bool) {
        self.starvation.is_starved = is_starved;
    }

    pub(super) fn is_starved(&self) -> bool {
        self.starvation.is_starved
    }

    /// The least pace that an overload leaves, if the link `dropped` this share of its packets.
    pub(super) fn starved_floor(&self, dropped: f64) -> f64 {
        if self.is_starved() && dropped == 0.0 { LEAST_LIMIT.min(self.cut.shown()) } else { 0.0 }
    }

    /// Begins a probe if the pace is in doubt and the starvation has ended. Returns true if it does.
    pub fn begin_recheck(&mut self, now: Time) -> bool {
        let Starvation { is_starved, is_in_doubt, rechecks, recheck_at } = &mut self.starvation;
        if !*is_in_doubt || *is_starved || now < *recheck_at || self.probe.is_some() {
            return false;
        }
        *recheck_at = now + RECHECK_GAP * (1 << MAX_DOUBLINGS.min(*rechecks));
        (*is_in_doubt, *rechecks) = (false, rechecks.saturating_add(1));
        self.begin_search()
    }
}
