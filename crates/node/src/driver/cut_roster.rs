//! Notices a roster that was cut short after this node's own entry.
//!
//! Peers outvote a node whose roster lacks validators. But a node that is alone in its roster admits no peer, and without
//! its end mark such a file looks the same as a sole validator's. The validators that were cut off dial this node every
//! few seconds, though. So a node with such a roster and no block signs nothing until none has dialled for a while.

use std::time::{Duration, Instant};

use swell_protocol::PublicKey;

use super::Driver;
use crate::validators::ValidatorSet;

/// Longer than the gap between two dials to a validator that seems down.
const QUIET: Duration = Duration::from_secs(7);

#[derive(Clone, Copy)]
pub enum CutCheck {
    /// The process began to listen at this time.
    Listening(Instant),
    /// No stranger can raise the doubt again.
    Passed,
}

impl CutCheck {
    /// Listens only if these sets `may_be_cut`, and the last has no validator but this node.
    pub fn new(may_be_cut: bool, sets: &[ValidatorSet], key: PublicKey, now: Instant) -> Self {
        let is_alone = |set: &ValidatorSet| set.roster.validators().iter().all(|it| it.key == key);
        if may_be_cut && sets.last().is_some_and(is_alone) {
            Self::Listening(now)
        } else {
            Self::Passed
        }
    }

    /// True while the roster may be cut short. A key that it lacks has last dialled as a validator at `dialled_at`.
    fn is_in_doubt(&mut self, now: Instant, dialled_at: Option<Instant>) -> bool {
        let Self::Listening(since) = *self else { return false };
        if now >= dialled_at.unwrap_or(since) + QUIET {
            *self = Self::Passed;
        }
        matches!(self, Self::Listening(_))
    }
}

impl Driver {
    /// True while this node's roster may lack validators that it ought to have.
    pub fn may_have_cut_roster(&mut self) -> bool {
        self.cut_check.is_in_doubt(self.now.real, self.transport.unknown_validator_at)
    }
}

#[test]
fn the_doubt_lasts_while_validators_dial_and_never_returns() {
    let start = Instant::now();
    let mut check = CutCheck::Listening(start);
    assert!(check.is_in_doubt(start + QUIET / 2, None));
    assert!(check.is_in_doubt(start + 9 * QUIET, Some(start + 9 * QUIET)));
    assert!(!check.is_in_doubt(start + 10 * QUIET, Some(start + 9 * QUIET)));
    assert!(!check.is_in_doubt(start + 11 * QUIET, Some(start + 11 * QUIET)));
}
