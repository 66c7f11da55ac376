//! Substitutes: members that relay their lane's quota of one block, in the place of a provider that cannot.
//!
//! Quotas leave no lane to spare, and a deficit shows only at the end of a block. But a receiver often knows at the header
//! that a provider will send nothing: it is the proposer, does not answer, or has lately withheld.

use std::time::Duration;

use rand::Rng;
use tracing::debug;

use super::{LaneMonitor, Showing, View};
use crate::cx::Cx;
use crate::signal::{Demand, Signal};
use crate::transfers::downlink::REQUEST_LIFE;
use crate::{PeerId, Time, seconds};

/// A provider may have had a block's header this long before its subscriber, and so before a subscription of that age.
const HEADER_LEAD: Duration = Duration::from_millis(300);
/// All subscribers of a provider lose it together. Chance spreads them, by up to this many times the time that each
/// other member's uplink takes for the block.
const SPREAD: f64 = 3.0;

impl LaneMonitor {
    /// Gives each lane that has no working source a substitute. Returns the members that must be asked for the block:
    /// those, and the providers that are too new to be sure of.
    pub fn substitute(&mut self, cx: &mut Cx, block_bytes: u64, view: &View) -> Vec<PeerId> {
        let (now, contacts, mut asked) = (cx.now, view.overlay.contacts(), Vec::new());
        for at in 0..self.lanes.len() {
            let lane = &mut self.lanes[at];
            if lane.is_delivering || lane.stand_in.is_some() || contacts.my_lane() == Some(at) {
                continue;
            }
            if lane.senders().any(|it| works(now, it, view)) {
                let is_new = self.started_at < view.overlay.subscribed_at(at) + HEADER_LEAD;
                if is_new && lane.asked_at.is_none() {
                    lane.asked_at = Some(now);
                    asked.extend(lane.source);
                }
                continue;
            }
            let Some(peer) = self.next_member(cx, at, block_bytes, view) else { continue };
            let lane = &mut self.lanes[at];
            debug!(block = ?self.block, lane = at, source = ?lane.source, ?peer, "a lane has a substitute");
            if let Some(old) = lane.source.replace(peer) {
                lane.dismiss(cx, self.block, old, Showing::Blameless);
            }
            lane.asked_at = Some(now);
            cx.raise(Signal::Grant(peer, Demand::Request(view.share(at), now + REQUEST_LIFE)));
            asked.push(peer);
        }
        asked
    }

    /// The member that would soonest send a lane, of those that work and have not been tried.
    pub(super) fn next_member(
        &self,
        cx: &mut Cx,
        at: usize,
        block_bytes: u64,
        view: &View,
    ) -> Option<PeerId> {
        let (now, lane) = (cx.now, &self.lanes[at]);
        let others = view.overlay.alternatives(now, at, &view.peers);
        let others =
            view.overlay.provider(at).into_iter().chain(others).filter(|&it| works(now, it, view));
        let untried = others
            .filter(|&it| ![self.proposer, lane.source].contains(&Some(it)) && lane.tries(it) == 0);
        untried.min_by_key(|&peer| {
            let busy_s = block_bytes as f64 / view.overlay.contacts().uplink(peer).max(1.0);
            view.answer_time(peer) + seconds(busy_s * cx.rng.random_range(0.0..SPREAD))
        })
    }

    /// When a lane's first chunks can come, if its source had to be asked for them.
    pub fn answer_due_at(&self, lane: usize, view: &View) -> Time {
        let lane = &self.lanes[lane];
        lane.asked_at.zip(lane.source).map_or(Time::ZERO, |(at, peer)| at + view.answer_time(peer))
    }
}

fn works(now: Time, peer: PeerId, view: &View) -> bool {
    view.peers.links.answers(peer) && !view.peers.scores.is_avoided(now, peer)
}
