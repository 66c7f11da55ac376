//! When a process that cannot sign gives its shared guard's lease to a twin.
//!
//! The lease chooses the process that has the key's links. One whose guard file or validator set stops every signature would keep
//! a sound spare from them. It cannot know that the spare is sound, so it only lets go, and takes a lease that stays free again.

use std::time::Duration;

use tokio::time::Instant;

/// A fault must last this long. A process that has just taken over needs a moment to get into step.
const PATIENCE: Duration = Duration::from_secs(3);
/// A twin that stands by takes a free lease within a second.
const ABSTENTION: Duration = Duration::from_secs(3);
/// If neither twin can sign, each takeover costs the key its receipts for a moment. So they are this far apart.
const REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Yielding {
    unfit_since: Option<Instant>,
    yielded_at: Option<Instant>,
}

impl Yielding {
    /// Says whether to give the lease up now. It is asked after each poll. A process `is_unfit` if it has the lease, cannot
    /// sign, and hears a twin stand by.
    pub fn is_due(&mut self, now: Instant, is_unfit: bool) -> bool {
        self.unfit_since = is_unfit.then(|| self.unfit_since.unwrap_or(now));
        let is_due = self.unfit_since.is_some_and(|since| now - since >= PATIENCE)
            && self.yielded_at.is_none_or(|at| now - at >= REST);
        if is_due {
            self.yielded_at = Some(now);
        }
        is_due
    }

    /// True while the lease is left to the twin.
    pub fn abstains(&self, now: Instant) -> bool {
        self.yielded_at.is_some_and(|at| now - at < ABSTENTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_fault_gives_the_lease_up_and_not_again_soon() {
        let (mut yielding, start) = (Yielding::default(), Instant::now());
        assert!(!yielding.is_due(start, true) && !yielding.is_due(start + PATIENCE, false));
        let (began, due) = (start + PATIENCE, start + 2 * PATIENCE);
        assert!(!yielding.is_due(began, true) && !yielding.abstains(began));
        assert!(yielding.is_due(due, true) && yielding.abstains(due));
        assert!(!yielding.abstains(due + ABSTENTION) && !yielding.is_due(due + REST / 2, true));
        assert!(yielding.is_due(due + REST, true));
    }
}
