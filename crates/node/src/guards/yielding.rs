//! When a process that cannot sign leaves its key to a spare.
//!
//! One process of a key has the links. If its guard file, its validator set or its address stops every signature, it would keep a sound spare
//! from them. So it gives up its shared guard's lease, or without such a guard hands the key over as a clean stop does.
//! It cannot know that the spare is sound. A spare that is not gives the key back in the same way.

use std::time::{Duration, Instant};

use swell_guard::GuardFault;
use swell_protocol::{GuardNews, Hindrance, Input, PublishError, Reason, Slot};

use crate::driver::Driver;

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
    /// When to say next that this node's votes do not count.
    warns_at: Option<Instant>,
    /// The last slot for which a block or a stream may have left this host. A chain may be waiting for the turn that a guard
    /// file has refused, so the spare must not be kept from that.
    last_sent: Option<Slot>,
    /// True if a drain has lasted since a standby. One that began later must go on here, where it can end.
    drains_since_standby: bool,
}

impl Yielding {
    /// Earlier processes may have signed up to `last_used`.
    pub fn new(last_used: Option<Slot>) -> Self {
        Self { last_sent: last_used, ..Self::default() }
    }

    /// Says whether to yield now. A process `is_unfit` if it cannot sign, and hears a twin stand by.
    fn is_due(&mut self, now: Instant, is_unfit: bool) -> bool {
        self.unfit_since = is_unfit.then(|| self.unfit_since.unwrap_or(now));
        let is_due = self.unfit_since.is_some_and(|since| now - since >= PATIENCE)
            && self.yielded_at.is_none_or(|at| now - at >= REST);
        if is_due {
            self.yielded_at = Some(now);
        }
        is_due
    }

    /// Says whether to warn now of a node that `withholds_votes`. Most do so only for a moment after a start.
    fn is_warning_due(&mut self, now: Instant, withholds_votes: bool) -> bool {
        let due = self.warns_at.unwrap_or(now + PATIENCE);
        self.warns_at = withholds_votes.then_some(if now < due { due } else { now + REST });
        withholds_votes && now >= due
    }

    /// True while a shared guard's lease is left to the twin.
    pub fn abstains(&self, now: Instant) -> bool {
        self.yielded_at.is_some_and(|at| now - at < ABSTENTION)
    }
}

impl Driver {
    /// Leaves the key to a spare, if that is due.
    pub fn tend_yielding(&mut self) {
        let (is_draining, is_standby) = (self.swarm().is_draining(), self.swarm().is_standby());
        let mut yielding = super::locked(&self.guards.yielding);
        yielding.drains_since_standby =
            is_draining && (is_standby || yielding.drains_since_standby);
        drop(yielding);
        let withholds_votes = self.swarm().withholds_votes();
        if super::locked(&self.guards.yielding).is_warning_due(self.now.real, withholds_votes) {
            tracing::warn!(
                "this node's votes count for no other validator, since another host of its key may be voting too; \
                 if that host is off, run swell promote here"
            );
        }
        let is_unfit = self.swarm().hears_spare() && self.cannot_sign();
        if super::locked(&self.guards.yielding).is_due(self.now.real, is_unfit) {
            tracing::warn!(
                "this node cannot sign, and leaves its key to the spare; see swell status"
            );
            let last_sent = super::locked(&self.guards.yielding).last_sent;
            self.handle(Input::Guard(GuardNews::Yield { last_sent }));
        }
    }

    /// Must come before a block's header or a stream's slice is signed.
    pub fn note_sending(&self, slot: Slot) {
        let mut yielding = super::locked(&self.guards.yielding);
        yielding.last_sent = yielding.last_sent.max(Some(slot));
    }

    /// Refuses a publish while the lease goes to the spare. Even a try would keep that from the slot.
    pub fn check_not_yielding(&self) -> Result<(), PublishError> {
        let abstains = super::locked(&self.guards.yielding).abstains(self.now.real);
        match abstains && self.guards.shared.is_some() {
            true => Err(PublishError::Hindered(Hindrance::LeaseElsewhere)),
            false => Ok(()),
        }
    }

    /// True if the roster's address for this key seems to be another host's. Two such processes can never link.
    fn is_out_of_reach(&self) -> bool {
        let members = self.swarm().live().members();
        let epoch = members.current_epoch();
        let own = epoch.find(&members.key()).and_then(|it| epoch.validator(it));
        own.is_some_and(|it| it.address.is_some())
            && !(self.transport.has_been_dialled || self.locator.advertises())
    }

    /// True if something stops every signature here, and may not stop a twin's.
    fn cannot_sign(&mut self) -> bool {
        use Reason::{Ahead, Behind, LacksSet, Outvoted, SetDisputed, SetEnded};
        let is_stopped = match self.readiness() {
            Err(Ahead | Behind | LacksSet | Outvoted | SetDisputed | SetEnded) => true,
            Err(Reason::NoQuorum | Reason::Signing(Hindrance::KeyIsContested)) => {
                self.is_out_of_reach()
            }
            _ => false,
        };
        is_stopped
            || super::locked(&self.guards.yielding).drains_since_standby
            || self.guards.files.is_failing()
            || matches!(self.guards.fault(), Some(GuardFault::Denied(_)))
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
