//! The four parts that most others read, gathered to be passed as one reference. None of the four
//! knows of this file, and neither does the overlay, which gets a narrower view.

use std::time::Duration;

use crate::capacity::Capacity;
use crate::cx::Cx;
use crate::explain::Origin;
use crate::links::Links;
use crate::membership::Membership;
use crate::scores::Scores;
use crate::{BlockId, Dropped, Epoch, PeerId, Time, overlay, scaled};

/// A packet goes twice if its loss would otherwise cost this long on average.
const WORTH_REPEATING: Duration = Duration::from_micros(700);
/// With less loss than this, the margin of a quota covers the few bursts that wait.
const NOTABLE_LOSS: f64 = 0.01;

/// What this node knows of its peers. Only the router ever has it mutably.
pub(crate) struct Peers {
    pub members: Membership,
    pub links: Links,
    pub scores: Scores,
    pub capacity: Capacity,
}

impl Peers {
    /// True if a header or a proof should go twice to this peer. A whole burst of chunks waits for one that is lost.
    pub fn is_worth_repeating(&self, peer: PeerId) -> bool {
        let loss = self.capacity.usual_loss();
        loss > NOTABLE_LOSS
            && self.links.rtt(peer).is_some_and(|rtt| scaled(rtt, loss) > WORTH_REPEATING)
    }

    pub fn for_overlay(&self) -> overlay::View<'_> {
        let (me, rates) = (self.members.me(), self.capacity.advertised());
        let uplink = self.capacity.rates().up;
        overlay::View { me, rates, uplink, links: &self.links, scores: &self.scores }
    }

    /// Opens a block's record for the operator, or says how a block that was only heard of is now being got.
    pub fn open_record(&self, cx: &mut Cx, id: BlockId, origin: Origin) {
        let capacity = &self.capacity;
        let link = match origin {
            Origin::Own => (capacity.uplink(), capacity.up_confidence()),
            _ => (capacity.downlink(), capacity.down_confidence()),
        };
        if !cx.records.open(cx.now, id, origin, link, &self.members) {
            cx.count_drop(Dropped::Explanation);
        }
    }

    /// Whether a search's dial to this member of `epoch` would go out now.
    pub fn can_dial(&self, now: Time, epoch: &Epoch, peer: PeerId) -> bool {
        self.links.scout_room() > 0
            && self.links.is_dial_due(now, peer)
            && self.for_overlay().is_reachable(now, epoch, peer)
    }
}
