//! Simplex's views and leaders, as Swell's slots and proposers.

use std::fmt;
use std::sync::Arc;

use commonware_consensus::simplex::elector::{Elector, Scheduled};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme;
use swell_node::{Schedule, Slot, Turns};

/// The slots of one Simplex epoch. Views begin again with each epoch, and slots never do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slots {
    /// The epoch.
    pub epoch: Epoch,
    /// The slot of its view 0. It must be later than every slot that an earlier epoch has used.
    pub first: Slot,
}

impl Slots {
    /// The first epoch, in which each view is the slot of the same number.
    pub fn genesis() -> Self {
        Self { epoch: Epoch::zero(), first: 0 }
    }

    /// A view's slot.
    pub fn of(self, view: View) -> Slot {
        self.first.saturating_add(view.get())
    }
}

/// An elector's leaders, as the schedule of a Swell validator set.
pub struct Leaders(Box<dyn Fn(Slot) -> Option<usize> + Send + Sync>);

impl Leaders {
    /// The turns for a roster that is in the order of the elector's participants. The elector must know its
    /// leaders in advance, as `RoundRobin` does.
    pub fn turns<S: Scheme>(
        elector: impl Elector<S, Mode = Scheduled> + Sync,
        slots: Slots,
    ) -> Turns {
        Turns::Computed(Arc::new(Self(Box::new(move |slot| {
            let round = Round::new(slots.epoch, View::new(slot.checked_sub(slots.first)?));
            Some(elector.elect(round, ()).get() as usize)
        }))))
    }
}

impl Schedule for Leaders {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.0(slot)
    }
}

impl fmt::Debug for Leaders {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Leaders")
    }
}
