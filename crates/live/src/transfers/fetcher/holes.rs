//! The holes in this node's own lane, where it cannot reach one of its lane-mates.
//!
//! That mate's seeds are never copied here. With few lanes they are a large part of the block, and other lanes cannot
//! make up for them. A lane is seeded in order, so a chunk that later ones have passed for a round trip is a *hole*.
//! While the downlink has room, holes are asked of a mate that does deliver.

use std::collections::VecDeque;

use super::lanes::{LaneMonitor, View};
use crate::cx::Cx;
use crate::transfers::verified::Verified;
use crate::{IndexSet, PeerId, Time};

#[derive(Default)]
pub(super) struct Holes {
    /// How far the lane had come at each of the last ticks.
    reached: VecDeque<(Time, u32)>,
    /// The chunks below this index have come, or have been asked for.
    asked_to: u32,
    /// The mates that have brought new chunks of the lane.
    delivering: IndexSet,
}

impl Holes {
    pub fn on_chunk(&mut self, mate: PeerId) {
        self.delivering.insert(mate.0);
    }

    pub fn tick(&mut self, cx: &mut Cx, monitor: &LaneMonitor, held: &Verified, view: &View) {
        let (lanes, links) = (monitor.epoch().lanes(), view.peers.links);
        let Some(lane) = view.overlay.contacts().my_lane() else { return };
        let is_mate =
            |&peer: &PeerId| Some(peer) != monitor.proposer() && Some(peer) != view.peers.me;
        let mates = || lanes.members(lane).iter().copied().filter(is_mate);
        if view.is_downlink_full || mates().all(|peer| links.answers(peer)) {
            return;
        }
        let delivering = mates().filter(|&it| self.delivering.contains(it.0) && links.answers(it));
        let sources = Vec::from_iter(delivering.map(|peer| (view.answer_time(peer), peer)));
        let Some((&(_, nearest), &(longest, _))) = sources.iter().min().zip(sources.iter().max())
        else {
            return;
        };
        let chunks = lanes.chunks(lane, held.layout());
        self.reached.push_back((cx.now, chunks.intersection(held.chunks()).end()));
        let mut end = self.asked_to;
        while let Some((_, reached)) = self.reached.pop_front_if(|it| cx.now - it.0 > longest) {
            end = end.max(reached);
        }
        let passed = IndexSet::from(std::mem::replace(&mut self.asked_to, end)..end);
        let holes = chunks.intersection(&passed).difference(held.chunks());
        if !holes.is_empty() {
            cx.send(nearest, held.want(monitor.block, holes));
        }
    }
}
