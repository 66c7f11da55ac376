//! Which past slots a node can still hear of. A reader of all blocks must be told of every other slot that it passes.
//!
//! An answer says *expired* only if that is certain. Here the doubt runs the other way: a slot counts as retained only
//! if peers still list all its blocks, whatever retention they have had meanwhile.

use swell_types::{Membership, Slot, Time, quorum};

use super::Custody;
use crate::catch_up::Gap;

/// How far a node's past reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retained {
    /// Peers list every block from this slot on. It goes by their slot where that is ahead of this node's.
    pub oldest: Slot,
    /// Peers keep the blocks of earlier slots only for their time, and nobody knows exactly which have had that.
    pub outrun_before: Slot,
    /// Peers have deleted blocks of earlier slots. That is beyond `oldest` only while the chain replays.
    pub deleted_before: Slot,
    /// Like `oldest`, by a slot that a peer is known to be in. A false slot of this node's raises it only while no peer is linked.
    pub expired_before: Slot,
    /// This node deletes no block from this slot on. An archive's is far earlier than `oldest`.
    pub deletable_before: Slot,
    /// The first live slot, by a slot that peers support. Earlier ones get no more headers on the live path.
    pub first_live: Slot,
    /// When the last time ended in which a header could pass this node by.
    pub gap_ended_at: Time,
}

impl Custody {
    /// How far this node's past reaches now.
    pub fn retained(&self, now: Time, members: &Membership) -> Retained {
        let (custodian, view, calendar) = (self.custodian(), self.view(), members.calendar());
        let env = &self.env(now, members);
        let (own, retention) = (members.slot(), &custodian.holdings.ledger.retention);
        let supported = own.min(retention.confirmed().max(view.latest));
        let deleted = custodian.repairer.deletions.true_before(env, custodian.reached());
        // Only a chain that tells its slots can outrun their time.
        let aged = match self.config.retained_for() {
            Some(_) if !members.follows_clock() => view.aged,
            _ => Slot::MAX,
        };
        let oldest_in = |slot| {
            let first_live = *calendar.live(slot).start();
            calendar.oldest_for_clients(slot).min(aged).max(deleted.min(first_live))
        };
        // With no peer to ask, only the chain and the running time show that slots expire. By the clock, a validator
        // works out where its peers are, but a spare may never have heard one.
        let is_unheard = env.live_peers().next().is_none() && !quorum::is_own(members);
        let unheard = match members.follows_clock() {
            _ if !is_unheard => 0,
            true if self.config.upstreams.is_empty() && !custodian.is_standby() => 0,
            true => Slot::MAX,
            false => custodian.holdings.aged_slot(now),
        };
        let archived_from =
            retention.archive.is_on().then(|| retention.archive.oldest_for_clients());
        Retained {
            oldest: oldest_in(view.latest.clamp(own, *members.live_slots().end().max(&own))),
            outrun_before: calendar.oldest_for_clients(supported),
            deleted_before: deleted,
            expired_before: oldest_in(own.min(view.latest))
                .max(calendar.oldest_for_clients(own).min(unheard)),
            deletable_before: archived_from.into_iter().fold(oldest_in(supported), Slot::min),
            first_live: *calendar.live(supported).start(),
            gap_ended_at: custodian.repairer.last_gap(Gap::Brief),
        }
    }
}
