//! What peers have said of their slots and validator sets.

use swell_types::{Membership, Slot};

pub struct View {}

#[allow(unused_variables)]
impl View {
    /// True if enough peers have answered since the start, and this node is neither behind nor outvoted.
    pub fn is_caught_up(&self, members: &Membership) -> bool {
        todo!()
    }
    /// True if validators with over a third of the stake are beyond the live slots.
    pub fn is_behind(&self, members: &Membership) -> bool {
        todo!()
    }
    /// The later of this node's slot and the current slot of over a third of the stake.
    pub fn frontier(&self, members: &Membership) -> Slot {
        todo!()
    }
    /// The earliest current slot that any peer has lately named, or this node's own.
    pub fn least_slot(&self, members: &Membership) -> Slot {
        todo!()
    }
    /// The latest poll that a quorum (or a large set's sample, or a follower's upstream) has answered. Polls never stop.
    pub fn last_poll(&self) -> Option<Poll> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Poll {
    /// Every answer is to a question that was sent at this time or later.
    pub asked_at: swell_types::Time,
    /// The highest slot that over a third of the stake has ever reached.
    pub reached: Slot,
}
