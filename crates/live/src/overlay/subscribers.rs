//! The peers that take this node's lane from it, and the reports of load by which they choose it.

use std::collections::VecDeque;
use std::time::Duration;

use super::View;
use super::contacts::Contacts;
use super::providers::INSIST;
use crate::cx::Cx;
use crate::repair::Repair;
use crate::wire::{Load, Message};
use crate::{IndexSet, PeerId, Time};

/// The least time between two reports to every link. Every second housekeeping can send one.
const REPORT_GAP: Duration = Duration::from_millis(450);
/// The changes that are worth a report, in per cent: each is about what would move a subscriber.
const SUBSCRIBERS_STEP: u64 = 4;
const UPLINK_STEP: u64 = 5;
const DOWNLINK_STEP: u64 = 25;
const LANE_STEP: u64 = 7;
/// A change of the backlog that is worth a report.
const BACKLOG_STEP_MS: u16 = 250;
/// Honest subscribers take this long to learn of a flood, and to move to where their priority is high.
const NOTICE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Subscribers {
    /// Each with the time since which it has subscribed. There is one for each link at most.
    peers: Vec<(PeerId, Time)>,
    /// Whether this node offers no uplink, because it is about to propose.
    is_reserved: bool,
    reported: Load,
    reported_at: Time,
    /// The links that a tight budget has yet to let hear of the last change, in turn. There is one entry for each at most.
    untold: VecDeque<PeerId>,
}

impl Subscribers {
    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.peers.iter().any(|&(other, _)| other == peer)
    }

    /// Every subscriber and the priority with which it is served, the highest first.
    ///
    /// While there is room and no flood, all are equal. Otherwise the seed decides. But a flood can
    /// begin just before a block, so those who were here before it stay first until they could have moved.
    pub fn in_order(&self, now: Time, contacts: &Contacts, view: &View) -> Vec<(usize, PeerId)> {
        let room = contacts.my_room(view);
        let flooded_for = contacts.flooded_since().map(|since| now - since);
        let is_calm = flooded_for.is_none() && self.peers.len() <= room;
        let is_senior = |since: Time| now - since > NOTICE;
        let seniors = self.peers.iter().filter(|&&(_, since)| is_senior(since)).count();
        let spares_seniors = seniors <= room && flooded_for.is_none_or(|age| age < NOTICE);
        let served = |&(peer, since): &(PeerId, Time)| {
            let is_first = is_calm || (spares_seniors && is_senior(since));
            (if is_first { 0 } else { contacts.priority_of(peer) }, peer)
        };
        let mut order: Vec<_> = self.peers.iter().map(served).collect();
        order.sort_by_key(|&(priority, _)| priority);
        order
    }

    pub fn load(&self, contacts: &Contacts, view: &View) -> Load {
        let epoch = contacts.epoch();
        let Some(seat) = contacts.my_seat() else {
            return Load { epoch: epoch.first_slot(), ..Load::default() };
        };
        let uplink = if self.is_reserved { 0.0 } else { view.rates.up };
        let mates = contacts.live(seat.lane, view.links);
        let mut lane_uplink = contacts.cost().believed(uplink, u32::MAX)
            + mates.map(|mate| contacts.uplink(mate)).sum::<f64>();
        if !seat.core {
            // A member outside the core sees only the core, and takes the rest to fare alike.
            let members = epoch.lanes().members(seat.lane).len();
            lane_uplink *= members as f64 / (contacts.of_lane(seat.lane).count() + 1) as f64;
        }
        // A subscriber that offers no uplink proposes the next block, and will take none of it.
        let takes_blocks =
            |&&(peer, _): &&(PeerId, Time)| view.links.is_live(peer) && contacts.uplink(peer) > 0.0;
        Load {
            epoch: epoch.first_slot(),
            subscribers: self.peers.iter().filter(takes_blocks).count() as u16,
            uplink_kb_per_s: (uplink / 1e3) as u32,
            downlink_kb_per_s: (view.rates.down / 1e3) as u32,
            lane_kb_per_s: (lane_uplink / 1e3) as u32,
            backlog_ms: contacts.backlog_ms,
        }
    }

    pub fn on_subscribe(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        limit: u16,
        contacts: &Contacts,
        view: &View,
    ) {
        self.remove(peer);
        let count = self.load(contacts, view).subscribers;
        let has_room = count <= limit && usize::from(count) < contacts.my_room(view);
        let lanes = contacts.my_lane().zip(contacts.epoch().lanes().lane_of(peer));
        let accepted = lanes.is_some_and(|(mine, theirs)| mine != theirs)
            && (limit == INSIST || (has_room && !self.is_reserved));
        if accepted {
            self.peers.push((peer, cx.now));
        }
        cx.send(peer, Message::Load(self.load(contacts, view)));
        cx.send(peer, Message::Subscribed { epoch: contacts.epoch().first_slot(), accepted });
    }

    pub fn remove(&mut self, peer: PeerId) {
        self.peers.retain(|&(other, _)| other != peer);
    }

    /// Tells of this node's load, if it has changed, to the peers that have a use for their link.
    /// The others have not picked this node for anything.
    ///
    /// That the uplink `is_reserved` is told at once, and to all. It sends the subscribers away, frees
    /// a place at each provider, and the acknowledgements show which entries are alive. Nothing more is
    /// told until that ends, since the uplink is the block's.
    pub fn report(&mut self, cx: &mut Cx, is_reserved: bool, contacts: &Contacts, view: &View) {
        let is_urgent = is_reserved && !self.is_reserved;
        self.is_reserved = is_reserved;
        if !is_urgent && (is_reserved || cx.now - self.reported_at < REPORT_GAP) {
            return;
        }
        let load = self.load(contacts, view);
        let old = self.reported;
        let differs = |new: u32, old: u32, percent: u64| {
            u64::from(new.abs_diff(old)) * 100 > u64::from(old) * percent
        };
        if is_urgent
            || differs(load.subscribers.into(), old.subscribers.into(), SUBSCRIBERS_STEP)
            || differs(load.uplink_kb_per_s, old.uplink_kb_per_s, UPLINK_STEP)
            || differs(load.downlink_kb_per_s, old.downlink_kb_per_s, DOWNLINK_STEP)
            || differs(load.lane_kb_per_s, old.lane_kb_per_s, LANE_STEP)
            || load.backlog_ms.abs_diff(old.backlog_ms) > BACKLOG_STEP_MS
            || load.is_behind() != old.is_behind()
            || (load.backlog_ms == 0 && old.backlog_ms > 0)
        {
            self.reported = load;
            self.reported_at = cx.now;
            let is_for_all = is_urgent || old.uplink_kb_per_s == 0;
            let peers = view.links.live().filter(|&it| is_for_all || view.links.is_kept_by(it));
            if is_for_all {
                self.untold.clear();
                return peers.for_each(|peer| cx.send(peer, Message::Load(load)));
            }
            self.untold.retain(|&peer| view.links.is_live(peer));
            let waiting = IndexSet::from_iter(self.untold.iter().map(|peer| peer.0));
            self.untold.extend(peers.filter(|peer| !waiting.contains(peer.0)));
        }
        while let Some(peer) = self.untold.pop_front_if(|_| cx.repair.take(cx.now, Repair::Report))
        {
            cx.send(peer, Message::Load(load));
        }
    }

    pub fn check_invariants(&self, view: &View) {
        assert!(self.peers.len() <= view.links.linked().len());
        assert!(self.peers.iter().all(|&(peer, _)| view.links.get(peer).is_some()));
    }
}

#[cfg(test)]
mod tests;
