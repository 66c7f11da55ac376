//! What peers have said, as every part reads it. The `view` part keeps it up to date.

use std::collections::BTreeMap;

use swell_types::seam::Report;
use swell_types::wire::Control;
use swell_types::wire::lookup::Lookup;
use swell_types::{IndexSet, Membership, PeerId, RosterStatus, Slot, Time, quorum};

/// A poll that a quorum has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Poll {
    /// Every answer is to a question that was sent at this time or later.
    pub asked_at: Time,
    /// No validator of the quorum has ever been beyond this slot. Liars can raise it only by a retention.
    pub reached: Slot,
    /// The highest slot that any peer says it has reached, within `MAX_LEAD_RETENTIONS`.
    pub(crate) lead: Slot,
    /// The highest slot that any peer says it has reached, however far off.
    pub claimed: Slot,
}

/// What follows from all that peers have said.
#[derive(Clone, Copy, Debug, Default)]
pub struct View {
    /// True if enough peers have answered, and they support this node's slot and validator set.
    pub(crate) is_supported: bool,
    /// True if this node reaches no peer, or no quorum. A follower is partitioned
    /// while no upstream knows all the retained headers.
    pub is_partitioned: bool,
    /// True if no validator behind NAT has ever linked to this process, though the roster has an address for it. So it is with a spare.
    pub(crate) is_unreached: bool,
    /// True if the chain has told this node a slot that is a jump beyond its peers'. It may take their blocks for expired.
    pub is_ahead: bool,
    /// True if this node's wall clock is beyond the live slots of an honest peer, and of more peers than are level with it.
    pub(crate) is_clock_ahead: bool,
    /// True at a follower that hears upstreams, if all of those have yet to reach its live slots.
    pub leads_upstreams: bool,
    /// True if no validator admits this node any more, so that it hears of no block.
    pub has_left: bool,
    /// A slot that an honest peer is in by now. This node is behind if that is beyond its live slots.
    pub(crate) latest: Slot,
    /// A slot that over a third of the stake is in, or has passed. Blocks may expire by it.
    pub proven: Slot,
    /// A slot that an honest peer has once reached. It is beyond the current one while the chain replays.
    pub(crate) reached: Slot,
    /// This node's own slot expires blocks only up to about this one.
    pub supported: Slot,
    /// At a follower, a slot that every upstream which may be right has reached. An archive deletes by it.
    pub agreed: Slot,
    /// The earliest slot that any peer may be in by now.
    pub least: Option<Slot>,
    /// Slots before this one have had the promised time. A young process learns that from its peers.
    pub aged: Slot,
    /// How the peers' validator sets and settings compare with this node's.
    pub rosters: RosterStatus,
    pub(crate) confirmed_epoch: Option<Slot>,
    /// True if a validator has named another set, and no quorum has named this node's.
    pub(crate) is_set_contested: bool,
    /// From this slot on, over a third of the stake has a validator set that this node was not given.
    pub unknown_set_from: Option<Slot>,
    /// The latest poll that a quorum (or a large set's sample, or a follower's upstream) has answered.
    pub poll: Option<Poll>,
}

impl View {
    /// True if enough peers have answered since the start, and this node is not behind, outvoted, or ahead by its clock.
    pub fn is_caught_up(&self, members: &Membership) -> bool {
        self.is_supported
            && !self.is_outvoted()
            && !self.is_behind(members)
            && !members.has_set_ended(members.slot())
    }

    /// True if validators with over a third of the stake, or all connected upstreams, are beyond the live slots.
    pub fn is_behind(&self, members: &Membership) -> bool {
        self.latest > *members.live_slots().end()
    }

    /// True if the peers that would know of a later validator set are within reach, and have this node's.
    /// Having caught up is less: it outlasts a partition, and a tie.
    pub fn is_sure_of_set(&self, members: &Membership) -> bool {
        self.is_caught_up(members) && !self.is_partitioned && !self.is_set_contested
    }

    pub(crate) fn is_outvoted(&self) -> bool {
        self.rosters.outvoted || self.rosters.outvoted_on_settings
    }
}

/// What each link has said of its own links.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    /// The fingerprint of the link's current set, and its live links.
    pub lists: BTreeMap<PeerId, (u64, IndexSet)>,
}

impl Reach {
    pub fn on_report(&mut self, members: &Membership, report: &Report) {
        match report {
            Report::LinkDown(peer) => _ = self.lists.remove(peer),
            Report::Message(peer, message) => {
                if let Control::Lookup { message: Lookup::Linked { set, positions } } = &**message
                    && let Some(epoch) = members.epochs().iter().find(|it| it.fingerprint() == *set)
                    && epoch.validator(*peer).is_some()
                {
                    let all = Vec::from_iter(quorum::validators(epoch));
                    let peers = positions.0.iter().filter_map(|&at| all.get(usize::from(at)));
                    self.lists.insert(*peer, (*set, peers.map(|it| it.0).collect()));
                }
            }
            _ => {}
        }
    }
}
