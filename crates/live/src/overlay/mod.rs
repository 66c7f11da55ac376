//! The standing routes of a block: whom this node links to, subscribes to and provides for.
//!
//! This part owns one [`Overlay`] for each epoch. It keeps the routes ready for the next block, and
//! never waits for a pause: a block that is under way keeps the routes with which it began. It reads
//! a [`View`] of other parts, and raises signals to dial, to send and to grant.

mod advice;
mod contacts;
mod cost;
mod need;
mod providers;
mod subscribers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::advice::Advice;
pub(crate) use self::contacts::Contacts;
pub(crate) use self::cost::{CostModel, Tuning};
use self::providers::Providers;
use self::subscribers::Subscribers;
use crate::cx::Cx;
use crate::links::Links;
use crate::membership::Turn;
use crate::scores::Scores;
use crate::signal::{Demand, Signal};
use crate::wire::{Load, Message};
use crate::{Epoch, LinkRates, PeerId, Slot, Time};

/// Of two standing contacts, the one with the lower key dials. The other tries too after this
/// long, which is most of a handshake's timeout, in case the first cannot reach it.
const DIAL_PATIENCE: Duration = Duration::from_millis(1500);
/// Over so many validators that start together visit each other for this long. Meanwhile a coming proposer,
/// which has the most links, leaves the last draw of each lane until its turn is next.
const CROWDED_START: (usize, Duration) = (256, Duration::from_secs(10));
/// A proposer leaves out the last draw of each lane if it would otherwise have more links than this. Peers
/// add up to 60 while a block spreads, or as they visit a hub.
/// Attackers that dial in can cost it that one draw, and no more.
const MAX_PLANNED_LINKS: usize = 340;
/// The [limit on links](Overlay::link_limit) is at least the first of these. It leaves the second for providers,
/// their standbys, and the peers that have picked this node.
const LINK_LIMIT: (usize, usize) = (360, 140);
/// A contact that was heard from this lately needs no probe before a block.
const JUST_HEARD: Duration = Duration::from_millis(100);
/// The links that a node keeps to the members of an epoch that it is not in.
const OUTSIDER_LINKS: usize = 4;

/// All that this part knows of the others.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    /// This node, if any roster has it.
    pub me: Option<PeerId>,
    /// What it claims of its own link, which is no more than its CPU carries.
    pub rates: LinkRates,
    /// The capacity of that uplink itself.
    pub uplink: f64,
    pub links: &'a Links,
    pub scores: &'a Scores,
}

impl View<'_> {
    /// Whether a dial to this member of `epoch` would go out now.
    pub fn can_dial(&self, now: Time, epoch: &Epoch, peer: PeerId) -> bool {
        self.links.may_dial(now, peer) && self.is_reachable(now, epoch, peer)
    }

    /// Whether it is another member, has an address, and is not banned.
    pub fn is_reachable(&self, now: Time, epoch: &Epoch, peer: PeerId) -> bool {
        Some(peer) != self.me
            && epoch.validator(peer).is_some_and(|validator| validator.address.is_some())
            && !self.scores.is_banned(now, peer)
    }
}

pub(crate) struct Overlays {
    tuning: Tuning,
    /// One for each epoch that [`Membership`](crate::membership::Membership) has, oldest first.
    overlays: Vec<Overlay>,
    /// Each peer's last report for an epoch that this node has yet to be told of.
    early_loads: BTreeMap<PeerId, Load>,
    /// Until when the network counts as [overloaded](advice).
    overloaded_until: Time,
}

/// One epoch's routes.
pub(crate) struct Overlay {
    contacts: Contacts,
    providers: Providers,
    subscribers: Subscribers,
    created_at: Time,
}

impl Overlays {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            overlays: Vec::new(),
            early_loads: BTreeMap::new(),
            overloaded_until: Time::ZERO,
        }
    }

    /// The overlay of an epoch that the membership still has.
    pub fn of(&self, epoch: &Epoch) -> &Overlay {
        let overlay = self.overlays.iter().find(|o| o.first_slot() == epoch.first_slot());
        overlay.expect("every epoch in use has an overlay")
    }

    /// Whether a peer is a contact in this epoch or a later one, and so did not merely dial in. A node
    /// outside the roster has only those to go by.
    pub fn is_chosen(&self, peer: PeerId, from: &Epoch) -> bool {
        let mut overlays = self.overlays.iter().filter(|o| o.first_slot() >= from.first_slot());
        self.of(from).contacts.my_lane().is_none() || overlays.any(|o| o.contacts.contains(peer))
    }

    /// Whether a peer subscribes to this node in any epoch.
    pub fn is_subscriber(&self, peer: PeerId) -> bool {
        self.overlays.iter().any(|overlay| overlay.subscribers.contains(peer))
    }

    /// The overlay of the epoch that a peer or a signal names, if it is known.
    fn named(&mut self, first_slot: Slot) -> Option<&mut Overlay> {
        self.overlays.iter_mut().find(|overlay| overlay.first_slot() == first_slot)
    }

    pub fn add(&mut self, cx: &mut Cx, epoch: Arc<Epoch>, view: &View) {
        let first_slot = epoch.first_slot();
        let mut contacts = Contacts::new(epoch, self.tuning, view);
        for (peer, load) in self.early_loads.extract_if(.., |_, load| load.epoch == first_slot) {
            contacts.on_load(peer, load);
        }
        let overlay = Overlay {
            providers: Providers::new(contacts.lane_count()),
            subscribers: Subscribers::default(),
            contacts,
            created_at: cx.now,
        };
        let place = self.overlays.partition_point(|it| it.first_slot() < first_slot);
        self.overlays.insert(place, overlay);
    }

    /// Forgets the epochs that the membership has forgotten. An epoch is named by its first slot.
    pub fn prune(&mut self, is_known: impl Fn(Slot) -> bool) {
        self.overlays.retain(|overlay| is_known(overlay.first_slot()));
    }

    /// Reports to a peer that has connected, or has found a use for its link.
    pub fn report_to(
        &self,
        cx: &mut Cx,
        peer: PeerId,
        is_active: impl Fn(Slot) -> bool,
        view: &View,
    ) {
        for overlay in self.overlays.iter().filter(|o| is_active(o.first_slot())) {
            cx.send(peer, Message::Load(overlay.subscribers.load(&overlay.contacts, view)));
        }
    }

    /// Takes this node's backlog, for its next reports.
    pub fn set_backlog(&mut self, backlog: Duration, is_behind: bool) {
        let backlog_ms = u16::try_from(backlog.as_millis()).unwrap_or(u16::MAX);
        let backlog_ms = backlog_ms & !1 | u16::from(is_behind);
        self.overlays.iter_mut().for_each(|overlay| overlay.contacts.backlog_ms = backlog_ms);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.early_loads.remove(&peer);
        for overlay in &mut self.overlays {
            overlay.contacts.on_link_down(peer);
            overlay.providers.on_link_down(peer);
            overlay.subscribers.remove(peer);
        }
    }

    pub fn on_load(&mut self, peer: PeerId, load: Load) {
        match self.named(load.epoch) {
            Some(overlay) => overlay.contacts.on_load(peer, load),
            None => _ = self.early_loads.insert(peer, load),
        }
    }

    pub fn on_subscribe(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        epoch: Slot,
        limit: u16,
        view: &View,
    ) {
        match self.named(epoch) {
            Some(overlay) => {
                overlay.subscribers.on_subscribe(cx, peer, limit, &overlay.contacts, view)
            }
            None => cx.send(peer, Message::Subscribed { epoch, accepted: false }),
        }
    }

    pub fn on_subscribed(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        epoch: Slot,
        accepted: bool,
        view: &View,
    ) {
        if let Some(overlay) = self.named(epoch) {
            overlay.providers.on_answer(cx, peer, accepted, &mut overlay.contacts, view);
        }
    }

    pub fn on_unsubscribe(&mut self, peer: PeerId, epoch: Slot) {
        if let Some(overlay) = self.named(epoch) {
            overlay.subscribers.remove(peer);
        }
    }

    /// This node's block is being encoded, so its contacts are asked for a sign of life. Seeds then go
    /// to those that have answered, and are not spent on finding out who has died.
    pub fn on_publishing(&self, cx: &mut Cx, links: &Links) {
        let now = cx.now;
        let is_unheard =
            |&peer: &PeerId| links.get(peer).is_some_and(|link| now - link.heard_at() > JUST_HEARD);
        for overlay in &self.overlays {
            for peer in overlay.contacts.all_live(links).filter(is_unheard) {
                cx.raise(Signal::Probe(peer));
            }
        }
    }

    /// Picks one more contact in a lane, unless it has `count`.
    pub fn widen(&mut self, cx: &mut Cx, epoch: Slot, lane: usize, count: usize, view: &View) {
        if let Some(overlay) = self.named(epoch) {
            overlay.contacts.widen(cx, lane, count, view);
        }
    }

    /// Housekeeping. `turn` says how soon this node proposes in an epoch, if that is active.
    /// So many `takers` draw on a live block here, as subscribers or by name.
    pub fn tend(
        &mut self,
        cx: &mut Cx,
        turn: impl Fn(Slot) -> Option<Turn>,
        takers: usize,
        view: &View,
    ) {
        let mut epochs = self.overlays.iter().rev().map(|it| it.contacts.epoch());
        let mine =
            epochs.find_map(|it| Some((it.first_slot(), it.validator(view.me?)?.address.clone())));
        for overlay in &mut self.overlays {
            let epoch = overlay.contacts.epoch();
            // A leaver whose address another has taken has moved, and nobody dials one that has lost all its links.
            let is_hidden = || {
                mine.as_ref().is_some_and(|(last, address)| {
                    let is_taken =
                        || epoch.roster().validators().iter().any(|it| it.address == *address);
                    let is_alone = view.links.live().next().is_none();
                    address.is_none() || (*last < epoch.first_slot() && (is_alone || is_taken()))
                })
            };
            match turn(overlay.first_slot()).map(|turn| (turn, is_hidden())) {
                Some((turn, is_hidden)) => overlay.tend(cx, turn, takers, is_hidden, view),
                None => overlay.providers.clear(cx, &overlay.contacts),
            }
        }
    }

    pub fn check_invariants(&self, epochs: &[Arc<Epoch>], view: &View) {
        for epoch in epochs {
            let overlay = self.of(epoch);
            overlay.contacts.check_invariants();
            overlay.providers.check_invariants(&overlay.contacts, view);
            overlay.subscribers.check_invariants(view);
        }
    }
}

impl Overlay {
    /// Notes for the operator that a block travels these lanes.
    pub fn record_lanes(&self, cx: &mut Cx, id: crate::BlockId) {
        let providers = (0..self.contacts.lane_count()).map(|lane| self.provider(lane));
        cx.records.on_live(id, providers, self.contacts.my_lane());
    }

    fn first_slot(&self) -> Slot {
        self.contacts.epoch().first_slot()
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }

    pub fn provider(&self, lane: usize) -> Option<PeerId> {
        self.providers.get(lane)
    }

    /// When a lane's provider accepted the subscription.
    pub fn subscribed_at(&self, lane: usize) -> Time {
        self.providers.since(lane)
    }

    /// Whether at least half of the lanes have a provider, or are this node's own.
    pub fn has_most_providers(&self) -> bool {
        let lanes = self.contacts.lane_count();
        2 * (1 + (0..lanes).filter_map(|lane| self.provider(lane)).count()) >= lanes
    }

    /// The contacts that could take over a lane, cheapest first.
    pub fn alternatives(
        &self,
        now: Time,
        lane: usize,
        view: &View,
    ) -> impl Iterator<Item = PeerId> + use<> {
        self.providers.alternatives(now, lane, &self.contacts, view)
    }

    /// Among many lanes, the number of links beyond which a new one may displace another. It has room for
    /// a whole lane and a whole sample.
    pub fn link_limit(&self) -> Option<usize> {
        let limit = LINK_LIMIT.0.max(self.planned_links() + LINK_LIMIT.1);
        self.contacts.has_many_lanes().then_some(limit)
    }

    /// The number of links from which a node that is short of CPU has only a trickle of optional dials, at any size.
    pub fn link_ceiling(&self) -> usize {
        let contacts = self.contacts.cost().tuning.contacts as usize;
        self.planned_links() + contacts * self.contacts.lane_count()
    }

    /// The links to a whole lane and a whole sample.
    fn planned_links(&self) -> usize {
        let lanes = self.contacts.epoch().lanes();
        lanes.members(0).len() + self.full_sample_size() * (lanes.count() - 1)
    }

    /// Whether any contact of another lane is still kept as part of a sample.
    pub fn has_sample(&self, now: Time) -> bool {
        let mut others =
            (0..self.contacts.lane_count()).filter(|&it| Some(it) != self.contacts.my_lane());
        others.any(|lane| self.contacts.sample(now, lane).next().is_some())
    }

    /// How many subscribers there are.
    pub fn subscriber_count(&self) -> usize {
        self.subscribers.len()
    }

    /// Every subscriber and the priority with which it is served, the highest first.
    pub fn subscribers_in_order(&self, now: Time, view: &View) -> Vec<(usize, PeerId)> {
        self.subscribers.in_order(now, &self.contacts, view)
    }

    /// A subscriber's priority at this node. Zero is the highest.
    pub fn priority_of(&self, subscriber: PeerId) -> usize {
        self.contacts.priority_of(subscriber)
    }

    /// How many subscribers can be served side by side.
    pub fn room(&self, view: &View) -> usize {
        self.contacts.my_room(view)
    }

    /// A node that `is_hidden` has no address at which it is dialled. No link to it comes back unless it dials.
    fn tend(&mut self, cx: &mut Cx, turn: Turn, takers: usize, is_hidden: bool, view: &View) {
        self.contacts.is_reserved = turn == Turn::Next;
        self.contacts.is_crowded = cx.now - self.created_at < CROWDED_START.1
            && self.contacts.epoch().roster().validators().len() > CROWDED_START.0;
        self.contacts.survey(cx.now, view);
        self.contacts.judge_flood(cx.now, self.subscribers.len(), takers, view);
        let mut dials = view.links.dial_room();
        let Some(my_lane) = self.contacts.my_lane() else {
            // A node outside the epoch gets no live blocks, but its clients may still ask for any.
            self.contacts.draw(cx, 0, OUTSIDER_LINKS, &mut dials, view);
            return self.link_from_outside(cx, is_hidden, view);
        };
        let (mut retries, sample_size) = (Vec::new(), self.sample_size(cx.now, turn, view));
        for lane in 0..self.contacts.lane_count() {
            if lane == my_lane || self.contacts.is_full_mesh() {
                // A dead lane-mate is always tried again. Others are tried again before our turn.
                let is_retried = lane == my_lane || turn == Turn::Near || is_hidden;
                retries
                    .extend(self.link_standing(cx, lane, view).into_iter().filter(|_| is_retried));
            } else {
                self.contacts.draw(cx, lane, sample_size, &mut dials, view);
            }
            if lane != my_lane {
                self.providers.tend(cx, lane, &mut self.contacts, view);
            }
        }
        connect_in_turn(cx, retries, view);
        let tuning = self.contacts.cost().tuning;
        let mates = self.contacts.live(my_lane, view.links).count() as f64;
        let entries = mates.min(tuning.entries / self.contacts.lane_count() as f64);
        let mate_share = (self.contacts.share(my_lane) * tuning.mate_share)
            .min(tuning.all_mates_share / entries);
        for mate in self.contacts.live(my_lane, view.links) {
            cx.raise(Signal::Grant(mate, Demand::Standing(mate_share)));
        }
        self.subscribers.report(cx, turn == Turn::Next, &self.contacts, view);
    }

    /// How many members of each other lane a proposer draws by lot.
    fn full_sample_size(&self) -> usize {
        let Tuning { entries, sample_share, max_copies, .. } = self.contacts.cost().tuning;
        let lanes = self.contacts.lane_count();
        // A lane's entries copy its share of the block to every member.
        let validators = self.contacts.epoch().roster().validators().len();
        let copies = validators as f64 / lanes.pow(2) as f64;
        ((entries * sample_share) as usize / lanes).max((copies / max_copies).ceil() as usize)
    }

    /// How many of those this node keeps now.
    fn sample_size(&self, now: Time, turn: Turn, view: &View) -> usize {
        let full = self.full_sample_size();
        let standing_sample = self.contacts.cost().tuning.standing_sample;
        match turn {
            Turn::Far => 0,
            // A standing sample doubles a node's links, so it is kept only where it may be needed.
            Turn::Unknown => full.min(standing_sample as usize),
            Turn::Near if self.contacts.is_crowded => full.saturating_sub(1),
            _ if self.lacks_links(now, full, view) => full.saturating_sub(1),
            Turn::Near | Turn::Next => full,
        }
    }

    /// True if a sample of this `size` in each of many lanes would take this node beyond [`MAX_PLANNED_LINKS`].
    /// A sample that is larger than the standing one is needed for copying, whatever it costs.
    fn lacks_links(&self, now: Time, size: usize, view: &View) -> bool {
        let lanes = self.contacts.lane_count();
        let sample = (0..lanes).flat_map(|lane| self.contacts.sample(now, lane));
        let drawn = sample.filter(|&peer| view.links.get(peer).is_some()).count();
        self.contacts.has_many_lanes()
            && size <= self.contacts.cost().tuning.standing_sample as usize
            && view.links.linked().len() - drawn + size * (lanes - 1) > MAX_PLANNED_LINKS
    }

    /// Links to the contacts that the deal gives. Gives those that seem down, and could be tried again.
    fn link_standing(&self, cx: &mut Cx, lane: usize, view: &View) -> Vec<PeerId> {
        let epoch = self.contacts.epoch();
        let mine = view.me.and_then(|me| epoch.validator(me));
        let is_patient = cx.now - self.created_at < DIAL_PATIENCE;
        let mut down = Vec::new();
        for peer in self.contacts.of_lane(lane) {
            let waits = is_patient
                && mine
                    .zip(epoch.validator(peer))
                    .is_some_and(|(mine, theirs)| mine.address.is_some() && mine.key > theirs.key);
            let has_room = view.links.dial_room() > 0 || view.links.must_queue(peer);
            let is_due = view.links.is_dial_due(cx.now, peer);
            let dials = !waits && has_room && is_due && view.is_reachable(cx.now, epoch, peer);
            let seems_down = view.links.seems_down(peer);
            let signal = if dials && !seems_down { Signal::Connect } else { Signal::Keep };
            cx.raise(signal(peer, view.links.linger()));
            down.extend((dials && seems_down).then_some(peer));
        }
        down
    }

    /// A validator that has left, and that nobody can dial, links to all members of a small epoch, and
    /// to the first lane's core in a large one. They may need its custody, or be sent for it.
    fn link_from_outside(&self, cx: &mut Cx, is_hidden: bool, view: &View) {
        let (epoch, now) = (self.contacts.epoch(), cx.now);
        let is_full_mesh = self.contacts.is_full_mesh();
        let lanes =
            (0..self.contacts.lane_count()).filter(|&it| is_hidden && (is_full_mesh || it == 0));
        let members = lanes.flat_map(|lane| epoch.lanes().members(lane)).copied();
        let members = members.filter(|&it| is_full_mesh || self.contacts.is_core(it));
        connect_in_turn(
            cx,
            members.filter(|&it| view.is_reachable(now, epoch, it)).collect(),
            view,
        );
    }
}

/// Dials first those that have waited longest. While dials are few, the same dead peers would take them all.
fn connect_in_turn(cx: &mut Cx, mut peers: Vec<PeerId>, view: &View) {
    peers.sort_by_key(|&peer| view.links.retry_at(peer));
    peers.into_iter().for_each(|peer| cx.raise(Signal::Connect(peer, view.links.linger())));
}

#[cfg(test)]
mod tests;
