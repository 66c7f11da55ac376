//! A follower's sources, and the steps that keep them good: the [tree](super::tree) picks among those that are connected, the
//! [scout](super::scout) brings new ones, and those that are of no use are let go.

use std::net::SocketAddr;
use std::time::Duration;

use tracing::debug;

use super::role::Duty;
use super::scout::Scout;
use super::subscriptions::Subscriptions;
use super::tree::{Tree, delay_ms};
use super::upstream::{Origin, Upstream};
use crate::cx::Cx;
use crate::wire::relay::{Mark, Path, Referral, Relay, Role, Stripes, mark_of};
use crate::{Config, Dropped, Membership, Output, PeerId, PublicKey, Time};

/// The most sources beyond the named ones: seventeen taps, the trials, and the places that have just been left.
const MAX_FOUND: usize = 96;
/// A source that has no tap and owes nothing is let go after this long. That is time for an offer and a move.
const TRIAL: Duration = Duration::from_millis(1500);
/// A dial ends within this long, even if the driver says nothing.
const DIAL_TIME: Duration = Duration::from_secs(10);
/// In a network that is not public, other validators are tried only after no named upstream has been live for this long.
const ORPHANED: Duration = Duration::from_secs(5);
/// A source that has no seat could never make up for its misses, so they are halved this often.
const FORGIVING: Duration = Duration::from_secs(15);

pub(super) struct Wiring {
    key: PublicKey,
    mark: Mark,
    is_public: bool,
    duty: Duty,
    tree: Tree,
    scout: Scout,
    /// When a named upstream was last live.
    named_at: Time,
    forgive_at: Time,
    /// The validator whose blocks a deputy carries.
    pub sponsor: Option<PublicKey>,
    /// The first grant's ceiling for a new source.
    ceiling: Option<f64>,
}

impl Wiring {
    pub fn new(now: Time, config: &Config) -> Self {
        let key = config.key.public();
        Self {
            key,
            mark: mark_of(&key),
            is_public: config.is_public,
            duty: Duty::new(config.serves_strangers),
            tree: Tree::new(mark_of(&key)),
            scout: Scout::new(),
            named_at: now,
            forgive_at: now + FORGIVING,
            sponsor: None,
            ceiling: config.max_down.map(|rate| rate / f64::from(Stripes::COUNT)),
        }
    }

    /// True if it has a seat at a source that the operator has not named.
    pub fn has_found(&self, sources: &[Upstream]) -> bool {
        sources.iter().any(|it| !it.is_named() && self.tree.working(it).seats() > 0)
    }

    /// True if it can have one validator's blocks from others without a deputy.
    pub fn has_others(&self, sources: &[Upstream]) -> bool {
        self.is_public || self.has_found(sources)
    }

    pub fn role(&self) -> Role {
        self.tree.role()
    }

    /// What this node relays, and how it gets that.
    pub fn supply(&self, sources: &[Upstream]) -> (Stripes, Path) {
        self.tree.supply(sources)
    }

    /// The sources at which this node has seats.
    pub fn seated<'a>(&'a self, sources: &'a [Upstream]) -> impl Iterator<Item = &'a Upstream> {
        sources.iter().filter(|it| self.tree.working(it).seats() > 0)
    }

    /// Those of them that this node's children may try too. Only its operator knows where a named follower is.
    pub fn referrals<'a>(&'a self, sources: &'a [Upstream]) -> impl Iterator<Item = Referral> {
        self.seated(sources).filter_map(|source| {
            let address = match source.origin {
                _ if source.is_validator => None,
                Origin::Found(address) => Some(address?),
                _ => return None,
            };
            let (offer, rtt_ms) = (source.offer()?, source.rtt()?.as_millis() as u16);
            let (stripes, delay_ms) = (offer.stripes, delay_ms(offer) as u16);
            Some(Referral { key: source.key, address, stripes, delay_ms, rtt_ms })
        })
    }

    pub fn set_serves_strangers(&mut self, serves_strangers: bool) {
        if serves_strangers == matches!(self.duty, Duty::Closed) {
            self.duty = Duty::new(serves_strangers);
        }
    }

    /// A follower has connected to this node.
    pub fn on_newcomer(&mut self, cx: &mut Cx, sources: &mut [Upstream], key: PublicKey) {
        if !self.scout.has_dialled(cx.now, &key) && sources.iter().all(|it| !it.is(&key)) {
            self.duty.on_reached(cx.now);
            self.review(cx, sources, false);
        }
    }

    /// Takes a source's message about the trees.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        sources: &mut Vec<Upstream>,
        (from, message): (PeerId, Relay),
        members: &Membership,
    ) {
        let source = &mut sources[from.index()];
        match message {
            Relay::Pushing { alias, stripes, count } => {
                source.asks.on_pushing(cx, alias, stripes, count)
            }
            _ if source.origin == Origin::Deputy => {}
            Relay::Offer { offer } => {
                let is_first = source.on_offer(offer);
                source.used_at = if is_first { cx.now } else { source.used_at };
                self.review(cx, sources, is_first);
            }
            Relay::Referrals { referrals } if std::mem::take(&mut source.owes_referrals) => {
                // A validator is dialled only by the roster, and so only as often as validators are.
                let is_fit = |it: &&Referral| {
                    it.key != self.key && it.address.is_none() == members.is_validator(&it.key)
                };
                for referral in referrals.0.iter().filter(is_fit) {
                    self.scout.on_referral(cx, referral, source.rtt().unwrap_or_default());
                }
            }
            Relay::DialBack { key, address } => {
                let is_new = key != self.key && sources.iter().all(|it| !it.is(&key));
                if is_new
                    && !members.is_validator(&key)
                    && self.scout.may_dial_back(cx, key, address)
                {
                    self.open(cx, sources, key, Origin::Found(Some(address)));
                }
            }
            _ => cx.count_drop(Dropped::Request),
        }
    }

    /// Brings the taps up to date with the sources' links and offers, and the subscriptions with the taps.
    pub fn review(&mut self, cx: &mut Cx, sources: &mut [Upstream], may_improve: bool) {
        self.tree.set_role(cx.now, self.duty.role(), sources);
        for peer in self.tree.settle(cx.now, sources) {
            let (source, role) = (sources[peer.index()].key, self.tree.role());
            debug!(?peer, ?source, ?role, seated = ?self.tree.seated(peer), "a source has given a seat");
            self.scout.on_gain(&sources[peer.index()]);
        }
        self.tree.choose(cx, sources, may_improve);
        let subscriptions = Subscriptions::draw_up(&self.tree, sources, self.mark, self.sponsor);
        for (source, subscription) in sources.iter_mut().zip(subscriptions) {
            let is_needed = (subscription.seated | subscription.unseated).seats() > 0;
            source.used_at = if is_needed { cx.now } else { source.used_at };
            source.subscribe(subscription, self.tree.awaits_subscription(source));
        }
    }

    pub fn tend(&mut self, cx: &mut Cx, sources: &mut Vec<Upstream>, members: &Membership) {
        let now = cx.now;
        if sources.iter().any(|it| it.is_named() && it.is_live()) {
            self.named_at = now;
        }
        let forgives = now >= self.forgive_at;
        self.forgive_at = if forgives { now + FORGIVING } else { self.forgive_at };
        for source in sources.iter_mut() {
            source.is_validator = members.is_validator(&source.key);
            let is_tested = self.tree.seated(source.peer).seats() > 0;
            source.misses /= if forgives && !is_tested { 2 } else { 1 };
        }
        self.duty.tend(cx, sources);
        self.review(cx, sources, true);
        for source in sources.iter_mut().filter(|it| matches!(it.origin, Origin::Found(_))) {
            let patience = match source.offer() {
                _ if source.is_dialling() => DIAL_TIME,
                _ if !source.is_live() => Duration::ZERO,
                // What it has begun to push still comes.
                Some(_) if source.pace(now) == 0.0 => TRIAL,
                _ => 3 * TRIAL,
            };
            if now - source.used_at >= patience {
                self.scout.on_parting(cx, source);
                vacate(cx, source);
            }
        }
        let costs = self.tree.costs(sources);
        self.scout.ask(cx, sources, &costs);
        let roster = (self.is_public || now - self.named_at >= ORPHANED).then_some(members);
        for (key, address) in self.scout.choose(cx, sources, costs, roster) {
            self.open(cx, sources, key, Origin::Found(address));
        }
    }

    /// Dials a new source, if there is a place for it.
    pub fn open(&self, cx: &mut Cx, sources: &mut Vec<Upstream>, key: PublicKey, origin: Origin) {
        let is_free = |it: &Upstream| it.origin == Origin::Vacant && cx.now >= it.dial_at;
        let place = sources.iter().position(is_free).unwrap_or(sources.len());
        if sources[..place].iter().filter(|it| !it.is_named()).count() >= MAX_FOUND {
            return cx.count_drop(Dropped::Request);
        }
        let address: Option<SocketAddr> =
            if let Origin::Found(address) = origin { address } else { None };
        let mut source = Upstream::new(PeerId(place as u32), key, origin, self.ceiling);
        (source.is_validator, source.used_at) = (address.is_none(), cx.now);
        source.misses = self.scout.misses_of(&key);
        cx.output(Output::Assign(source.peer, Some((key, address))));
        source.dial(cx);
        sources.splice(place..sources.len().min(place + 1), [source]);
    }
}

/// Lets a source go that is not named.
pub(super) fn vacate(cx: &mut Cx, source: &mut Upstream) {
    source.banned_until = Time::ZERO;
    source.close(cx);
    source.origin = Origin::Vacant;
    cx.output(Output::Assign(source.peer, None));
}
