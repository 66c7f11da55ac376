//! The standing routes of a block: whom this node links to, subscribes to and provides for.
//!
//! This part owns one [`Overlay`] for each epoch. It works between blocks, so that a block finds
//! its routes ready. It reads [`Peers`], and raises signals to dial, to send and to grant.

mod contacts;
mod cost;
mod providers;
mod subscribers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::contacts::Contacts;
pub(crate) use self::cost::{CostModel, Tuning};
use self::providers::Providers;
use self::subscribers::Subscribers;
use crate::cx::Cx;
use crate::links::LINGER;
use crate::membership::Turn;
use crate::peers::Peers;
use crate::signal::{Demand, Signal};
use crate::wire::{Load, Message};
use crate::{Epoch, PeerId, Slot, Time};

/// Of two standing contacts, the one with the lower key dials. The other tries too after this
/// long, which is most of a handshake's timeout, in case the first cannot reach it.
const DIAL_PATIENCE: Duration = Duration::from_millis(1500);
/// The links that a node keeps to the members of an epoch that it is not in.
const OUTSIDER_LINKS: usize = 4;

pub(crate) struct Overlays {
    tuning: Tuning,
    /// One for each epoch that [`Membership`](crate::membership::Membership) has, oldest first.
    overlays: Vec<Overlay>,
    /// Each peer's last report for an epoch that this node has yet to be told of.
    early_loads: BTreeMap<PeerId, Load>,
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
        Self { tuning, overlays: Vec::new(), early_loads: BTreeMap::new() }
    }

    /// The overlay of an epoch that the membership still has.
    pub fn of(&self, epoch: &Epoch) -> &Overlay {
        let overlay = self.overlays.iter().find(|o| o.first_slot() == epoch.first_slot());
        overlay.expect("every epoch in use has an overlay")
    }

    /// The overlay of the epoch that a peer or a signal names, if it is known.
    fn named(&mut self, first_slot: Slot) -> Option<&mut Overlay> {
        self.overlays.iter_mut().find(|overlay| overlay.first_slot() == first_slot)
    }

    pub fn add(&mut self, cx: &mut Cx, epoch: Arc<Epoch>, peers: &Peers) {
        let first_slot = epoch.first_slot();
        let mut contacts = Contacts::new(epoch, self.tuning, peers);
        for (peer, load) in self.early_loads.extract_if(.., |_, load| load.epoch == first_slot) {
            contacts.on_load(peer, load);
        }
        let overlay = Overlay {
            providers: Providers::new(contacts.lane_count()),
            subscribers: Subscribers::default(),
            contacts,
            created_at: cx.now,
        };
        self.overlays.push(overlay);
    }

    /// Forgets the epochs that the membership has forgotten.
    pub fn prune(&mut self, peers: &Peers) {
        self.overlays.retain(|overlay| peers.members.has_epoch(overlay.first_slot()));
    }

    pub fn on_link_up(&self, cx: &mut Cx, peer: PeerId, peers: &Peers) {
        for overlay in self.overlays.iter().filter(|o| peers.members.is_active(o.first_slot())) {
            cx.send(peer, Message::Load(overlay.subscribers.load(&overlay.contacts, peers)));
        }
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
        peers: &Peers,
    ) {
        match self.named(epoch) {
            Some(overlay) => {
                overlay.subscribers.on_subscribe(cx, peer, limit, &overlay.contacts, peers)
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
        peers: &Peers,
    ) {
        if let Some(overlay) = self.named(epoch) {
            overlay.providers.on_answer(cx, peer, accepted, &mut overlay.contacts, peers);
        }
    }

    pub fn on_unsubscribe(&mut self, peer: PeerId, epoch: Slot) {
        if let Some(overlay) = self.named(epoch) {
            overlay.subscribers.remove(peer);
        }
    }

    /// Picks one more contact in a lane, unless it has `count`.
    pub fn widen(&mut self, cx: &mut Cx, epoch: Slot, lane: usize, count: usize, peers: &Peers) {
        if let Some(overlay) = self.named(epoch) {
            overlay.contacts.widen(cx, lane, count, peers);
        }
    }

    /// One round of housekeeping. `turn` says how soon this node proposes in an epoch.
    pub fn tend(
        &mut self,
        cx: &mut Cx,
        is_quiet: bool,
        turn: impl Fn(Slot) -> Turn,
        peers: &Peers,
    ) {
        for overlay in &mut self.overlays {
            if peers.members.is_active(overlay.first_slot()) {
                overlay.tend(cx, is_quiet, turn(overlay.first_slot()), peers);
            } else {
                overlay.providers.clear(cx, &overlay.contacts);
            }
        }
    }

    pub fn check_invariants(&self, peers: &Peers) {
        for epoch in peers.members.epochs() {
            let overlay = self.of(epoch);
            overlay.contacts.check_invariants();
            overlay.providers.check_invariants(&overlay.contacts, peers);
            overlay.subscribers.check_invariants(peers);
        }
    }
}

impl Overlay {
    fn first_slot(&self) -> Slot {
        self.contacts.epoch().first_slot()
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }

    pub fn provider(&self, lane: usize) -> Option<PeerId> {
        self.providers.get(lane)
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
        peers: &Peers,
    ) -> impl Iterator<Item = PeerId> {
        self.providers.alternatives(now, lane, &self.contacts, peers)
    }

    /// Every subscriber.
    pub fn subscribers(&self) -> &[PeerId] {
        self.subscribers.all()
    }

    /// This node's place in a subscriber's order of our lane.
    pub fn place_of(&self, subscriber: PeerId) -> usize {
        self.contacts.place_of(subscriber)
    }

    /// How many subscribers can be served side by side. In a crowd, all are served by place.
    pub fn room(&self, peers: &Peers) -> usize {
        if self.contacts.is_crowded() { 0 } else { Subscribers::room(&self.contacts, peers) }
    }

    fn tend(&mut self, cx: &mut Cx, is_quiet: bool, turn: Turn, peers: &Peers) {
        self.contacts.survey(cx.now, peers);
        let room = Subscribers::room(&self.contacts, peers);
        self.contacts.judge_crowd(self.subscribers().len(), room, &peers.links);
        let Some(my_lane) = self.contacts.my_lane() else {
            // A node outside the epoch gets no live blocks, but its clients may still ask for any.
            return self.contacts.draw(cx, 0, if is_quiet { OUTSIDER_LINKS } else { 0 }, peers);
        };
        for lane in 0..self.contacts.lane_count() {
            if lane == my_lane || self.contacts.is_full_mesh() {
                // A dead lane-mate is always tried again. Others are tried again before our turn.
                let retries = is_quiet && (lane == my_lane || turn == Turn::Near);
                self.link_standing(cx, lane, retries, peers);
            } else if turn != Turn::Far {
                let Tuning { entries, panel_share, .. } = self.contacts.cost().tuning;
                let count = (entries * panel_share) as usize / self.contacts.lane_count();
                self.contacts.draw(cx, lane, if is_quiet { count } else { 0 }, peers);
            }
            if lane != my_lane {
                self.providers.tend(cx, lane, is_quiet, &mut self.contacts, peers);
            }
        }
        let mate_share = self.contacts.share(my_lane) * self.contacts.cost().tuning.mate_share;
        for mate in self.contacts.live(my_lane, &peers.links) {
            cx.raise(Signal::Grant(mate, Demand::Standing(mate_share)));
        }
        self.subscribers.report(cx, turn == Turn::Next, is_quiet, &self.contacts, peers);
    }

    /// Links to the contacts that the deal gives, and to those that seem down if it `retries`.
    fn link_standing(&self, cx: &mut Cx, lane: usize, retries: bool, peers: &Peers) {
        let epoch = self.contacts.epoch();
        let mine = peers.members.me().and_then(|me| epoch.validator(me));
        let is_patient = cx.now - self.created_at < DIAL_PATIENCE;
        for peer in self.contacts.of_lane(lane) {
            let waits = is_patient
                && mine
                    .zip(epoch.validator(peer))
                    .is_some_and(|(mine, theirs)| mine.address.is_some() && mine.key > theirs.key);
            let dials = !waits
                && peers.can_dial(cx.now, epoch, peer)
                && (retries || !peers.links.seems_down(peer));
            cx.raise(if dials {
                Signal::Connect(peer, LINGER)
            } else {
                Signal::Keep(peer, LINGER)
            });
        }
    }
}

#[cfg(test)]
mod tests;
