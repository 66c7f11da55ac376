//! This node's own subscriptions: one provider in each other lane.
//!
//! Nobody coordinates them. Each subscriber moves to a cheaper provider when it sees one. A move is
//! conditional ("take me unless you have more than so many already"), so many that act on the
//! same old news cannot overshoot. The old subscription is kept until the new one stands.
//!
//! In a [flood](Contacts::is_lane_flooded) only attackers would look cheap. Claims of load then count for
//! nothing, and the cheapest provider is the one at which this node has the highest priority.

use std::time::Duration;

use rand::Rng;
use tracing::debug;

use super::View;
use super::contacts::Contacts;
use crate::cx::Cx;
use crate::signal::{Demand, Service, Signal};
use crate::wire::Message;
use crate::{Incident, PeerId, Time, bounded};

/// How long an answer to `Subscribe` is awaited: a few times the way round the world.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many refusals in a row, a lane without a provider insists.
const MAX_REFUSALS: u32 = 4;
/// In a subscription flood, what each step down this node's order costs. It is well worth moving for.
const PRIORITY_STEP_MS: f64 = 100.0;
/// The limit of a `Subscribe` that insists.
pub(super) const INSIST: u16 = u16::MAX;

#[derive(Clone, Default)]
struct Subscription {
    provider: Option<PeerId>,
    /// When that provider accepted.
    since: Time,
    asked: Option<(PeerId, Time)>,
    refusals: u32,
}

/// A member as a provider. The first field outweighs the second.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Price {
    /// It has lately failed, or has stopped answering.
    is_suspect: bool,
    ms: f64,
}

pub(super) struct Providers {
    lanes: Vec<Subscription>,
}

impl Providers {
    pub fn new(lanes: usize) -> Self {
        Self { lanes: vec![Subscription::default(); lanes] }
    }

    pub fn get(&self, lane: usize) -> Option<PeerId> {
        self.lanes[lane].provider
    }

    pub fn since(&self, lane: usize) -> Time {
        self.lanes[lane].since
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        for subscription in &mut self.lanes {
            subscription.provider.take_if(|provider| *provider == peer);
            subscription.asked.take_if(|(asked, _)| *asked == peer);
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        accepted: bool,
        contacts: &mut Contacts,
        view: &View,
    ) {
        let Some(lane) = contacts.epoch().lanes().lane_of(peer) else { return };
        let subscription = &mut self.lanes[lane];
        if subscription.asked.take_if(|(asked, _)| *asked == peer).is_none() {
            return;
        }
        if accepted {
            subscription.since = cx.now;
            subscription.refusals = subscription.refusals.min(MAX_REFUSALS);
            cx.raise(Signal::Grant(peer, Demand::Standing(contacts.share(lane))));
            if let Some(old) = subscription.provider.replace(peer) {
                debug!(lane, ?old, new = ?peer, "a subscription moved");
                cx.count(Incident::ProviderChanged);
                cx.send(old, Message::Unsubscribe(contacts.epoch().first_slot()));
            }
            return;
        }
        subscription.refusals += 1;
        if subscription.refusals <= MAX_REFUSALS && self.working(lane, contacts, view).is_none() {
            self.reconsider(cx, lane, contacts, view);
        }
    }

    /// Ends every subscription.
    pub fn clear(&mut self, cx: &mut Cx, contacts: &Contacts) {
        for subscription in &mut self.lanes {
            let Subscription { provider, asked, .. } = std::mem::take(subscription);
            for peer in provider.into_iter().chain(asked.map(|(peer, _)| peer)) {
                cx.send(peer, Message::Unsubscribe(contacts.epoch().first_slot()));
            }
        }
    }

    /// Looks after one lane.
    pub fn tend(&mut self, cx: &mut Cx, lane: usize, contacts: &mut Contacts, view: &View) {
        let now = cx.now;
        let is_orphaned = self.working(lane, contacts, view).is_none();
        let subscription = &mut self.lanes[lane];
        // Refusals fade only with a provider, or one member that kept refusing would be asked for ever.
        subscription.refusals = subscription.refusals.saturating_sub((!is_orphaned).into());
        if let Some((peer, _)) = subscription.asked.take_if(|(_, at)| now - *at > ANSWER_TIMEOUT) {
            subscription.refusals += 1;
            cx.send(peer, Message::Unsubscribe(contacts.epoch().first_slot()));
            cx.raise(Signal::Service(peer, Service::Late));
        }
        let wanted = contacts.cost().tuning.contacts as usize;
        if contacts.is_lane_flooded(lane) {
            contacts.keep_first(cx, lane, contacts.flood_contacts(), view);
        }
        self.reconsider(cx, lane, contacts, view);
        let more = if is_orphaned {
            1
        } else {
            let searches = self.is_overloaded(lane, contacts) && contacts.has_room_for_trials(view);
            contacts.trials() * usize::from(searches)
        };
        contacts.widen_beyond_sample(cx, lane, wanted + more, view);
        for standby in self.alternatives(now, lane, contacts, view).take(wanted - 1) {
            contacts.keep_on_trial(cx, standby, view);
        }
        if let Some(provider) = self.get(lane) {
            contacts.keep(cx, provider, view);
            cx.raise(Signal::Grant(provider, Demand::Standing(contacts.share(lane))));
        }
    }

    /// The lane's provider, unless it is silent or is about to propose.
    fn working(&self, lane: usize, contacts: &Contacts, view: &View) -> Option<PeerId> {
        self.get(lane).filter(|&peer| view.links.is_live(peer) && contacts.uplink(peer) > 0.0)
    }

    /// Whether the lane's provider says that it has far more than its fair load. Contacts are picked
    /// for being near, so its standby may be no better off. In a flood all say so, and in a full
    /// mesh only the dead are left to find.
    fn is_overloaded(&self, lane: usize, contacts: &Contacts) -> bool {
        let cost = contacts.cost();
        let may_search = !contacts.is_lane_flooded(lane) && !contacts.is_full_mesh();
        self.get(lane).filter(|_| may_search).is_some_and(|peer| {
            let blocks = f64::from(contacts.subscribers(peer)) * contacts.share(lane);
            blocks > cost.tuning.search_load * contacts.uplink(peer) / cost.mean_uplink
        })
    }

    /// The contacts that could take over a lane, cheapest first.
    pub fn alternatives(
        &self,
        now: Time,
        lane: usize,
        contacts: &Contacts,
        view: &View,
    ) -> impl Iterator<Item = PeerId> + use<> {
        self.priced_alternatives(now, lane, contacts, view).into_iter().map(|(_, peer)| peer)
    }

    fn priced_alternatives(
        &self,
        now: Time,
        lane: usize,
        contacts: &Contacts,
        view: &View,
    ) -> Vec<(Price, PeerId)> {
        let others = contacts.live(lane, view.links).filter(|&peer| Some(peer) != self.get(lane));
        let mut priced: Vec<_> = (others.filter(|&peer| contacts.uplink(peer) > 0.0))
            .map(|peer| {
                let subscribers = contacts.subscribers(peer).saturating_add(1);
                (price(now, lane, peer, subscribers, contacts, view), peer)
            })
            .collect();
        priced
            .sort_by(|(a, _), (b, _)| a.is_suspect.cmp(&b.is_suspect).then(a.ms.total_cmp(&b.ms)));
        priced
    }

    fn current_price(
        &self,
        now: Time,
        lane: usize,
        contacts: &Contacts,
        view: &View,
    ) -> Option<Price> {
        let provider = self.working(lane, contacts, view)?;
        let price = price(now, lane, provider, contacts.subscribers(provider), contacts, view);
        // A provider that has missed one probe is given the time until it falls silent.
        Some(Price { is_suspect: view.scores.is_avoided(now, provider), ..price })
    }

    /// Asks the cheapest alternative for the lane, if that is worth it.
    fn reconsider(&mut self, cx: &mut Cx, lane: usize, contacts: &mut Contacts, view: &View) {
        let Subscription { asked: None, refusals, .. } = self.lanes[lane] else { return };
        let now = cx.now;
        let worth_moving_ms = contacts.cost().tuning.worth_moving_ms;
        let alternatives = self.priced_alternatives(now, lane, contacts, view);
        // After refusals, others get a chance: the cheapest may be lying about its room.
        let pick = refusals.saturating_sub(MAX_REFUSALS) as usize % alternatives.len().max(1);
        let Some(&(offer, peer)) = alternatives.get(pick) else { return };
        let current_ms = match self.current_price(now, lane, contacts, view) {
            Some(current) if offer.is_suspect && !current.is_suspect => return,
            Some(current) if offer.is_suspect == current.is_suspect => {
                // A provider's subscribers all see the same load. Only a few should act on it.
                let gain = current.ms - offer.ms;
                let chance = if contacts.is_lane_flooded(lane) {
                    1.0
                } else {
                    bounded(gain / current.ms / 2.0, 0.05, 1.0)
                };
                if gain < worth_moving_ms || !cx.rng.random_bool(chance) {
                    return;
                }
                current.ms
            }
            _ => f64::INFINITY,
        };
        let next_best = alternatives.get(pick + 1).filter(|(next, _)| !next.is_suspect);
        let bar_ms =
            next_best.map_or(f64::INFINITY, |(next, _)| next.ms).min(current_ms - worth_moving_ms);
        let limit = if contacts.is_lane_flooded(lane)
            || (current_ms.is_infinite() && (bar_ms.is_infinite() || refusals >= MAX_REFUSALS))
        {
            INSIST
        } else {
            let known = contacts.subscribers(peer).min(INSIST - 1);
            let is_acceptable =
                |&count: &u16| price(now, lane, peer, count + 1, contacts, view).ms <= bar_ms;
            (known..known.saturating_add(256)).take_while(is_acceptable).last().unwrap_or(known)
        };
        self.lanes[lane].asked = Some((peer, now));
        contacts.keep(cx, peer, view);
        cx.send(peer, Message::Subscribe { epoch: contacts.epoch().first_slot(), limit });
    }

    pub fn check_invariants(&self, contacts: &Contacts, view: &View) {
        for (lane, subscription) in self.lanes.iter().enumerate() {
            if let Some(provider) = subscription.provider {
                assert_eq!(contacts.epoch().lanes().lane_of(provider), Some(lane));
                assert_ne!(contacts.my_lane(), Some(lane));
                assert!(view.links.get(provider).is_some(), "a provider without a link");
            }
        }
    }
}

/// What a member would cost as a provider, with this many subscribers in all.
fn price(
    now: Time,
    lane: usize,
    peer: PeerId,
    subscribers: u16,
    contacts: &Contacts,
    view: &View,
) -> Price {
    let cost = contacts.cost();
    let uplink = contacts.uplink(peer);
    let ms = if contacts.is_lane_flooded(lane) {
        let slowness = (cost.tuning.flood_uplink * cost.pace / uplink.max(1.0)).max(1.0);
        PRIORITY_STEP_MS * (contacts.priority_at(peer) + 1) as f64 * slowness
    } else {
        let blocks = cost.relayed(f64::from(subscribers) * contacts.share(lane), uplink);
        contacts.one_way_ms(peer, view.links)
            + cost.load_ms(blocks, uplink)
            + cost.queue_ms(contacts.claimed_downlink(peer))
    };
    let ms = ms + if view.scores.is_doubted(now, peer) { cost.tuning.unproven_ms } else { 0.0 };
    Price { is_suspect: view.scores.is_avoided(now, peer) || !view.links.answers(peer), ms }
}

#[cfg(test)]
mod tests;
