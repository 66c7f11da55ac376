//! One epoch's standing subscriptions, in both directions.
//!
//! Nobody coordinates them. Members tell their contacts how loaded they are, and each subscriber
//! moves to a cheaper provider when it sees one. A move is conditional ("take me unless you have
//! more than so many already"), so a crowd acting on the same old news cannot overshoot. Moves are
//! made between blocks, and the old subscription is kept until the new one stands.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;

use super::contacts::Contacts;
use super::feeds::Rank;
use super::peers::Peers;
use crate::wire::{Load, Message};
use crate::{Epoch, Incident, PeerId, Time};

/// A proposer wants about this many entries to choose from. In a smaller network everybody simply
/// stays linked to everybody.
const ENTRY_LINKS: usize = 128;
/// Links kept to each lane: a provider and one to fall back on.
const CONTACTS: usize = 2;
/// A move must gain this much.
const WORTH_MOVING_MS: f64 = 8.0;
/// A provider is replaced once it has been silent for this long.
const PROVIDER_PATIENCE: Duration = Duration::from_millis(600);
/// How long an answer to `Subscribe` is awaited.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// After this many refusals between two rounds, a lane without a provider stops being choosy.
const MAX_REFUSALS: u32 = 4;
/// The least time between two reports of load to every contact.
const REPORT_GAP: Duration = Duration::from_millis(450);
/// Subscribers beyond this many times a fair load are served only when the others have been.
const MAX_LOAD: f64 = 3.0;
/// Of two lane-mates the one with the lower key dials. The other tries too after this long, in case
/// the first cannot reach it.
const MATE_PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Clone, Default)]
struct Subscription {
    provider: Option<PeerId>,
    asked: Option<(PeerId, Time)>,
    refusals: u32,
}

/// What the rest of the node is doing.
#[derive(Clone, Copy)]
pub(super) struct Mood {
    /// No block is flowing, so there is bandwidth for housekeeping.
    pub quiet: bool,
    /// This node proposes within two slots.
    pub turn_is_near: bool,
    /// This node proposes next, and needs its whole uplink for that.
    pub turn_is_next: bool,
}

pub(super) struct Overlay {
    pub contacts: Contacts,
    subscriptions: Vec<Subscription>,
    /// In order of seniority.
    subscribers: Vec<PeerId>,
    resting: bool,
    reported: (Load, Time),
    created_at: Time,
    explored: usize,
}

impl Overlay {
    pub fn new(epoch: Arc<Epoch>, me: PeerId, peers: &mut Peers) -> Self {
        let contacts = Contacts::new(epoch, me);
        let mut overlay = Self {
            subscriptions: vec![Subscription::default(); contacts.lane_count()],
            contacts,
            subscribers: Vec::new(),
            resting: false,
            reported: (Load::default(), Time::ZERO),
            created_at: peers.now,
            explored: 0,
        };
        let linked = peers.linked().to_vec();
        linked.iter().for_each(|&peer| overlay.contacts.add(peer));
        // This also warns a peer that has yet to hear of the epoch.
        let load = overlay.load(peers);
        linked.into_iter().for_each(|peer| peers.send(peer, Message::Load(load)));
        overlay
    }

    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.contacts.epoch
    }

    pub fn provider(&self, lane: usize) -> Option<PeerId> {
        self.subscriptions[lane].provider
    }

    /// Every subscriber, with the rank that it is served at.
    pub fn subscribers(&self) -> impl Iterator<Item = (PeerId, Rank)> {
        let room = self.room();
        let rank = move |seniority| if seniority < room { Rank::Subscriber } else { Rank::Asker };
        self.subscribers.iter().zip(0..).map(move |(&peer, seniority)| (peer, rank(seniority)))
    }

    /// How many subscribers are served before all others.
    pub fn room(&self) -> usize {
        let contacts = &self.contacts;
        let Some(seat) = contacts.seat(contacts.me) else { return 0 };
        let fair = seat.uplink / contacts.yardstick.mean_uplink / contacts.share(seat.lane);
        (MAX_LOAD * fair) as usize + 4
    }

    fn load(&self, peers: &Peers) -> Load {
        let contacts = &self.contacts;
        let credited = contacts.uplink(contacts.me);
        let uplink = if self.resting { 0.0 } else { credited.min(peers.uplink.gauge.capacity()) };
        let mates = contacts.my_lane().into_iter().flat_map(|lane| contacts.live(lane, peers));
        let (mut lane_uplink, mut seen, mut unseen) = (uplink, credited, 0.0);
        mates.for_each(|mate| lane_uplink += contacts.uplink(mate));
        // A member outside the core sees only the core, and takes the rest to fare alike.
        if let Some(seat) = contacts.seat(contacts.me).filter(|seat| !seat.core) {
            let members = self.epoch().lanes().members(seat.lane).iter();
            for other in members.filter_map(|&mate| contacts.seat(mate)) {
                *(if other.core { &mut seen } else { &mut unseen }) += other.uplink;
            }
        }
        // A subscriber that is resting proposes the next block, and so will take none of it.
        let takes_blocks = |peer: &&PeerId| peers.is_live(**peer) && contacts.uplink(**peer) > 0.0;
        Load {
            epoch: self.epoch().first_slot(),
            subscribers: self.subscribers.iter().filter(takes_blocks).count() as u16,
            uplink_kb_per_s: (uplink / 1e3) as u32,
            lane_kb_per_s: (lane_uplink * (1.0 + unseen / seen.max(1.0)) / 1e3) as u32,
        }
    }

    pub fn linked(&mut self, peer: PeerId, peers: &mut Peers) {
        self.contacts.add(peer);
        peers.send(peer, Message::Load(self.load(peers)));
    }

    pub fn unlinked(&mut self, peer: PeerId) {
        self.contacts.remove(peer);
        self.subscribers.retain(|&other| other != peer);
        if let Some(lane) = self.epoch().lanes().lane_of(peer) {
            let subscription = &mut self.subscriptions[lane];
            subscription.provider.take_if(|provider| *provider == peer);
            subscription.asked.take_if(|(asked, _)| *asked == peer);
        }
    }

    pub fn on_subscribe(&mut self, peer: PeerId, limit: u16, peers: &mut Peers) {
        self.on_unsubscribe(peer);
        let (mine, theirs) = (self.contacts.my_lane(), self.epoch().lanes().lane_of(peer));
        let count = self.load(peers).subscribers;
        let welcome = count <= limit && !self.resting && usize::from(count) < self.room();
        let accepted = mine.zip(theirs).is_some_and(|(mine, theirs)| mine != theirs)
            && (welcome || limit == u16::MAX);
        if accepted {
            self.subscribers.push(peer);
        }
        peers.send(peer, Message::Load(self.load(peers)));
        peers.send(peer, Message::Subscribed { epoch: self.epoch().first_slot(), accepted });
    }

    pub fn on_unsubscribe(&mut self, peer: PeerId) {
        self.subscribers.retain(|&other| other != peer);
    }

    pub fn on_subscribed(&mut self, peer: PeerId, accepted: bool, peers: &mut Peers) {
        let epoch = self.epoch().first_slot();
        let Some(lane) = self.epoch().lanes().lane_of(peer) else { return };
        let subscription = &mut self.subscriptions[lane];
        if subscription.asked.take_if(|(asked, _)| *asked == peer).is_none() {
            return;
        }
        if !accepted {
            subscription.refusals += 1;
            if subscription.refusals <= MAX_REFUSALS && self.is_orphaned(lane, peers) {
                self.reconsider(lane, peers);
            }
        } else if let Some(old) = subscription.provider.replace(peer) {
            peers.count(Incident::ProviderChanged);
            peers.send(old, Message::Unsubscribe(epoch));
        }
    }

    /// Gives up every subscription, once the epoch is over.
    pub fn retire(&mut self) {
        self.subscriptions.fill(Subscription::default());
        self.subscribers.clear();
    }

    /// One round of housekeeping.
    pub fn tend(&mut self, mood: Mood, peers: &mut Peers) {
        self.contacts.survey(peers);
        let Some(my_lane) = self.contacts.my_lane() else { return };
        self.meet_mates(my_lane, mood, peers);
        // Each lane-mate's copies are a part of the lane, and one that flows alone needs some slack.
        for &mate in self.contacts.linked(my_lane) {
            if let Some(session) = peers.session_mut(mate) {
                session.lane_share = Some(self.contacts.share(my_lane) * 1.25);
            }
        }
        for lane in (0..self.subscriptions.len()).filter(|&lane| lane != my_lane) {
            self.tend_lane(lane, mood, peers);
        }
        self.meet_entries(mood, peers);
        if mood.quiet {
            self.explore(my_lane, peers);
        }
        self.subscribers.iter().for_each(|&peer| peers.keep(peer));
        self.report(mood, peers);
    }

    fn meet_mates(&self, lane: usize, mood: Mood, peers: &mut Peers) {
        let contacts = &self.contacts;
        let validator = |peer| self.epoch().validator(peer);
        let is_core = |peer| contacts.seat(peer).is_some_and(|seat| seat.core);
        let patient = peers.now - self.created_at < MATE_PATIENCE;
        for &mate in self.epoch().lanes().members(lane) {
            if mate == contacts.me || !(is_core(mate) || is_core(contacts.me)) {
                continue;
            }
            peers.keep(mate);
            let my_move =
                validator(contacts.me).zip(validator(mate)).is_some_and(|(mine, theirs)| {
                    !patient || mine.address.is_none() || mine.key < theirs.key
                });
            if my_move && (mood.quiet || !peers.seems_down(mate)) && contacts.can_dial(mate, peers)
            {
                peers.need(mate);
            }
        }
    }

    fn meet_entries(&self, mood: Mood, peers: &mut Peers) {
        let contacts = &self.contacts;
        let small = self.epoch().roster().validators().len() <= ENTRY_LINKS;
        if !small && !mood.turn_is_near {
            return;
        }
        let patient = peers.now - self.created_at < MATE_PATIENCE;
        for lane in 0..contacts.lane_count() {
            contacts.linked(lane).iter().for_each(|&peer| peers.keep(peer));
            if !mood.quiet {
                continue;
            }
            if !small {
                contacts.widen(lane, ENTRY_LINKS / contacts.lane_count(), true, peers);
                continue;
            }
            for &peer in self.epoch().lanes().members(lane) {
                // The other tries too after a while: the first may have seen it die, and given up.
                let my_move = (contacts.me < peer || !patient) && !peers.seems_down(peer);
                let soon = mood.turn_is_near && !mood.turn_is_next;
                if (my_move || soon) && contacts.can_dial(peer, peers) {
                    peers.need(peer);
                }
            }
        }
    }

    fn tend_lane(&mut self, lane: usize, mood: Mood, peers: &mut Peers) {
        let epoch = self.epoch().first_slot();
        let subscription = &mut self.subscriptions[lane];
        subscription.refusals = subscription.refusals.saturating_sub(1);
        let overdue = |(_, at): &mut (PeerId, Time)| peers.now - *at > ANSWER_PATIENCE;
        if let Some((peer, _)) = subscription.asked.take_if(overdue) {
            peers.send(peer, Message::Unsubscribe(epoch));
            subscription.refusals += 1;
            if peers.link(peer).is_some_and(|link| link.doubts() == 0) {
                peers.trust.blame(peers.now, peer);
            }
        }
        let orphaned = self.is_orphaned(lane, peers);
        if mood.quiet || orphaned {
            self.reconsider(lane, peers);
            self.contacts.widen(lane, CONTACTS + usize::from(orphaned), false, peers);
        }
        let provider = self.provider(lane);
        let standby = self.candidates(lane, peers).first().map(|&(_, peer)| peer);
        provider.into_iter().chain(standby).for_each(|peer| peers.keep(peer));
        if let Some(session) = provider.and_then(|peer| peers.session_mut(peer)) {
            session.lane_share = Some(self.contacts.share(lane));
        }
    }

    fn is_orphaned(&self, lane: usize, peers: &Peers) -> bool {
        self.provider(lane).is_none_or(|provider| {
            let silent = peers.link(provider).and_then(|link| link.silent_since());
            silent.is_some_and(|since| peers.now - since > PROVIDER_PATIENCE)
                || self.contacts.uplink(provider) == 0.0
        })
    }

    /// What a member would cost as a provider, with this many subscribers in all.
    fn cost_ms(&self, lane: usize, peer: PeerId, subscribers: u16, peers: &Peers) -> f64 {
        let contacts = &self.contacts;
        let blocks = f64::from(subscribers) * contacts.share(lane);
        contacts.one_way_ms(peer, peers)
            + contacts.yardstick.load_ms(blocks, contacts.uplink(peer))
            + peers.trust.risk_ms(peer)
    }

    /// The members that could take over a lane, cheapest first.
    pub fn candidates(&self, lane: usize, peers: &Peers) -> Vec<(f64, PeerId)> {
        let contacts = &self.contacts;
        let mut candidates: Vec<_> = (contacts.live(lane, peers))
            .filter(|&peer| Some(peer) != self.provider(lane) && contacts.uplink(peer) > 0.0)
            .map(|peer| {
                let subscribers = contacts.subscribers(peer).saturating_add(1);
                let doubts = peers.link(peer).map_or(0, |link| link.doubts().saturating_sub(1));
                (self.cost_ms(lane, peer, subscribers, peers) + 500.0 * f64::from(doubts), peer)
            })
            .collect();
        candidates.sort_by(|a, b| a.0.total_cmp(&b.0));
        candidates
    }

    fn provider_cost_ms(&self, lane: usize, peers: &Peers) -> f64 {
        let provider = self.provider(lane).filter(|_| !self.is_orphaned(lane, peers));
        provider.map_or(f64::INFINITY, |peer| {
            self.cost_ms(lane, peer, self.contacts.subscribers(peer), peers)
        })
    }

    /// Asks the cheapest member for the lane, if that is worth it.
    fn reconsider(&mut self, lane: usize, peers: &mut Peers) {
        let Subscription { asked: None, refusals, .. } = self.subscriptions[lane] else { return };
        let candidates = self.candidates(lane, peers);
        // After refusals, others get a chance: the cheapest may be lying about its room.
        let pick =
            (refusals.saturating_sub(MAX_REFUSALS) as usize).min(candidates.len().max(1) - 1);
        let Some(&(cost, peer)) = candidates.get(pick) else { return };
        let current = self.provider_cost_ms(lane, peers);
        if current.is_finite() {
            // A provider's subscribers all see the same load. Only a few of them should act on it.
            let gain = current - cost;
            if gain < WORTH_MOVING_MS || !peers.rng.random_bool((gain / current / 2.0).max(0.05)) {
                return;
            }
        }
        let next_best = candidates.get(pick + 1).map_or(f64::INFINITY, |next| next.0);
        let bar = next_best.min(current - WORTH_MOVING_MS);
        let known = self.contacts.subscribers(peer);
        let limit = if current.is_infinite() && (bar.is_infinite() || refusals >= MAX_REFUSALS) {
            u16::MAX
        } else {
            let acceptable = |&count: &u16| self.cost_ms(lane, peer, count + 1, peers) <= bar;
            (known..known.saturating_add(256)).take_while(acceptable).last().unwrap_or(known)
        };
        self.subscriptions[lane].asked = Some((peer, peers.now));
        peers.keep(peer);
        peers.send(peer, Message::Subscribe { epoch: self.epoch().first_slot(), limit });
    }

    /// Dials a stranger in one lane, if it looks better than the provider there.
    fn explore(&mut self, my_lane: usize, peers: &mut Peers) {
        self.explored += 1;
        let lane = self.explored % self.subscriptions.len();
        let current = self.provider_cost_ms(lane, peers);
        if lane == my_lane || current.is_infinite() {
            return;
        }
        let contacts = &self.contacts;
        let Some(peer) = contacts.stranger(lane, false, peers) else { return };
        let fair = contacts.yardstick.load_ms(1.0, contacts.yardstick.mean_uplink);
        let hope = contacts.one_way_ms(peer, peers) + fair + peers.trust.risk_ms(peer);
        if !peers.seems_down(peer) && hope + 4.0 * WORTH_MOVING_MS < current {
            peers.need(peer);
        }
    }

    /// Tells every contact of this node's load, when it has changed.
    fn report(&mut self, mood: Mood, peers: &mut Peers) {
        let rest_changed = std::mem::replace(&mut self.resting, mood.turn_is_next) != self.resting;
        let (load, (old, at)) = (self.load(peers), self.reported);
        let differs = |new: u32, old: u32, percent: u32| {
            u64::from(new.abs_diff(old)) * 100 > u64::from(old) * u64::from(percent)
        };
        let changed = differs(load.subscribers.into(), old.subscribers.into(), 4)
            || differs(load.uplink_kb_per_s, old.uplink_kb_per_s, 20)
            || differs(load.lane_kb_per_s, old.lane_kb_per_s, 7);
        // Sent to every contact, this also shows a proposer which of its entries are alive.
        let urgent = rest_changed && self.resting;
        if urgent || (changed && mood.quiet && peers.now - at >= REPORT_GAP) {
            self.reported = (load, peers.now);
            for peer in peers.live().collect::<Vec<_>>() {
                peers.send(peer, Message::Load(load));
            }
        }
    }
}
