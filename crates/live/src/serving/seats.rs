//! Who has a standing claim on this node's uplink.
//!
//! A *seat* is the right to be pushed the first part of one stripe of every block. A whole stripe takes two, and only its
//! relays get them. There are as many as the uplink carries at the recent peak load.
//!
//! When none is free, a higher [`Rank`] displaces a lower one. Otherwise leaves would fill the top of each tree, and leave
//! no room for the relays that make more seats. Among equals the incumbent stays. Keys are free and relaying cannot be
//! proved, so strangers of one subnet share one claim, and nobody has a reputation.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use super::load::Load;
use crate::wire::relay::{Offer, Path, Role, Share, Stripes, Subscription};
use crate::{FollowerId, Newcomer, PublicKey, Time, Welcome};

/// The most seats of a validator and of a relay, and the share of its uplink that they may take.
const OF_VALIDATOR: (u32, f64) = (32, 0.5);
const OF_RELAY: (u32, f64) = (64, 0.8);
/// Any source has room for one relay, or a tree could have no root.
const LEAST_SEATS: u32 = 2;
/// A child is told of a change in its delay of at least this much, and no more often than this.
const NEWS: (u32, Duration) = (6, Duration::from_millis(750));
/// A child with no seat is told no more often than this.
const IDLE_NEWS: Duration = Duration::from_secs(8);
/// A [brief](Welcome::Brief) visit lasts this long: time for an offer, a subscription and referrals.
const VISIT: Duration = Duration::from_secs(2);
/// With so many visitors, others are probably being turned away. A visit then lasts only this long, which is the longest round
/// trip and the visitor's next housekeeping.
pub(super) const RUSH: (usize, Duration) = (16, Duration::from_millis(600));

/// What this node has to pass on.
#[derive(Clone, Default)]
pub(crate) struct Supply {
    pub stripes: Stripes,
    pub path: Path,
    pub is_validator: bool,
    /// What its uplink carries, in bytes a second.
    pub uplink: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_listed: bool,
    is_relay: bool,
}

/// What has been agreed with one child.
pub(super) struct Claim {
    /// A guest has none, and nor has a follower whose driver names nobody.
    pub newcomer: Option<Newcomer>,
    pub subscription: Subscription,
    granted: Stripes,
    /// The stripe that it has been advised to relay.
    advice: Option<u8>,
    since: Time,
    offer: Offer,
    offered_at: Time,
}

impl Claim {
    fn seated(&self) -> Share {
        self.subscription.seated.within(self.granted)
    }

    fn welcome(&self) -> Welcome {
        self.newcomer.map_or(Welcome::Listed, |it| it.welcome)
    }

    fn rank(&self, stripe: u8) -> Rank {
        let is_relay = self.subscription.seated.whole.has(stripe);
        Rank { is_listed: self.welcome() == Welcome::Listed, is_relay }
    }

    /// The subnet whose strangers share one claim. Addresses that are not public have none.
    fn subnet(&self) -> Option<u64> {
        let stranger = self.newcomer.filter(|it| it.welcome != Welcome::Listed);
        stranger.and_then(|it| subnet(it.address, (24, 48)))
    }
}

/// The first so many bits of a public IPv4 or IPv6 address.
pub(crate) fn subnet(address: SocketAddr, (v4_bits, v6_bits): (u32, u32)) -> Option<u64> {
    let address = SocketAddr::new(address.ip().to_canonical(), address.port());
    crate::Scope::of(address).filter(|&scope| scope == crate::Scope::Public)?;
    Some(match address {
        SocketAddr::V4(it) => u64::from(it.ip().to_bits() >> (32 - v4_bits)),
        SocketAddr::V6(it) => (it.ip().to_bits() >> (128 - v6_bits)) as u64,
    })
}

pub(super) struct Seats {
    /// One for each child.
    claims: BTreeMap<FollowerId, Claim>,
    /// The children that have seats. They are few, so a subscription costs no pass over all the others.
    seated: BTreeSet<FollowerId>,
    /// The children whose subscriptions or seats have changed since the last offers.
    changed: BTreeSet<FollowerId>,
    pub supply: Supply,
    pub load: Load,
    /// The operator's bound on all that followers get, in bytes a second.
    ceiling: f64,
    /// Among stripes that are equally scarce, the advice goes round from this one.
    next_advice: u8,
}

/// Questions.
impl Seats {
    pub fn claim(&self, id: FollowerId) -> Option<&Claim> {
        self.claims.get(&id)
    }

    pub fn claims(&self) -> impl Iterator<Item = (FollowerId, &Claim)> {
        self.claims.iter().map(|(&id, claim)| (id, claim))
    }

    fn seated(&self) -> impl Iterator<Item = (FollowerId, &Claim)> {
        self.seated.iter().filter_map(|&id| Some((id, self.claim(id)?)))
    }

    /// What a child is pushed of this proposer's block, and whether it relays some of that.
    pub fn share(&self, id: FollowerId, proposer: &PublicKey) -> (Share, bool) {
        self.claim(id).map_or_else(Default::default, |it| {
            (it.subscription.share(it.granted, proposer), !it.seated().whole.is_empty())
        })
    }

    /// The most seats, and the bytes a second that they may take.
    fn budget(&self) -> (u32, f64) {
        let (most, share) = if self.supply.is_validator { OF_VALIDATOR } else { OF_RELAY };
        (most, self.ceiling.min(share * self.supply.uplink))
    }

    pub fn count(&self) -> u32 {
        let (most, rate) = self.budget();
        match self.supply.stripes.is_empty() {
            true => 0,
            false => self.load.seats_for(rate).clamp(LEAST_SEATS, most),
        }
    }

    pub fn taken(&self) -> u32 {
        self.seated().map(|it| it.1.seated().seats()).sum()
    }

    fn relays_of(&self, stripes: Stripes) -> u32 {
        self.seated().map(|it| (it.1.seated().whole & stripes).len()).sum()
    }

    /// What all children are told.
    pub fn common_offer(&self) -> Offer {
        Offer {
            stripes: self.supply.stripes,
            path: self.supply.path.clone(),
            seats: self.count() as u8,
            taken: self.taken() as u8,
            taken_by_relays: 2 * self.relays_of(Stripes::ALL) as u8,
            seat_us: (1e6 * self.load.seat_bytes() / self.budget().1.max(1.0)) as u32,
            ..Offer::default()
        }
    }
}

/// Changes.
impl Seats {
    pub fn new(now: Time, slot: Duration, ceiling: Option<f64>) -> Self {
        Self {
            claims: BTreeMap::new(),
            seated: BTreeSet::new(),
            changed: BTreeSet::new(),
            supply: Supply::default(),
            load: Load::new(now, slot),
            ceiling: ceiling.unwrap_or(f64::INFINITY),
            next_advice: 0,
        }
    }

    pub fn add(&mut self, now: Time, id: FollowerId, newcomer: Option<Newcomer>) {
        let (subscription, granted, advice, offer) = Default::default();
        let claim =
            Claim { newcomer, subscription, granted, advice, since: now, offer, offered_at: now };
        self.claims.insert(id, claim);
    }

    pub fn remove(&mut self, id: FollowerId) {
        self.claims.remove(&id);
        self.seated.remove(&id);
        self.changed.remove(&id);
    }

    fn set_granted(&mut self, id: FollowerId, change: impl FnOnce(Stripes) -> Stripes) {
        let Some(claim) = self.claims.get_mut(&id) else { return };
        claim.granted = change(claim.granted);
        match claim.granted.is_empty() {
            true => self.seated.remove(&id),
            false => self.seated.insert(id),
        };
        self.changed.insert(id);
    }

    /// Takes a child's subscription. It keeps the seats that it has, and gets the others that it asks for if it can.
    pub fn subscribe(&mut self, id: FollowerId, mut subscription: Subscription) {
        let Some(mut claim) = self.claims.remove(&id) else { return };
        let relayed = match subscription.role {
            Role::Relay { stripe } => Stripes::only(stripe),
            Role::Leaf | Role::Reachable => Stripes::NONE,
        };
        let Share { part, whole } = subscription.seated;
        subscription.seated = Share { part: part - whole, whole: whole & relayed };
        let (had, wants) = (claim.seated(), subscription.seated);
        let kept = (had.part & wants.part) | (had.whole & wants.whole);
        claim.advice = match subscription.role {
            Role::Reachable => claim.advice.or_else(|| Some(self.advise())),
            Role::Leaf | Role::Relay { .. } => None,
        };
        claim.subscription = subscription;
        let subnet = claim.subnet();
        let may_sit = subnet.is_none() || self.seated().all(|it| it.1.subnet() != subnet);
        let new = (wants.stripes() & self.supply.stripes) - kept;
        self.claims.insert(id, claim);
        self.set_granted(id, |_| kept);
        new.iter().filter(|_| may_sit).for_each(|stripe| self.grant(id, stripe));
    }

    /// The stripe that the fewest children relay, or are about to.
    fn advise(&mut self) -> u8 {
        let mut counts = BTreeMap::<u8, usize>::new();
        for claim in self.claims.values() {
            let stripe = match claim.subscription.role {
                Role::Relay { stripe } => Some(stripe),
                Role::Leaf | Role::Reachable => claim.advice,
            };
            stripe.into_iter().for_each(|it| *counts.entry(it).or_default() += 1);
        }
        let stripes = Stripes::ALL.iter().map(|step| (self.next_advice + step) % Stripes::COUNT);
        let scarce = stripes.min_by_key(|it| counts.get(it));
        let scarce = scarce.expect("there are 16");
        self.next_advice = (scarce + 1) % Stripes::COUNT;
        scarce
    }

    fn grant(&mut self, id: FollowerId, stripe: u8) {
        let claim = &self.claims[&id];
        let (rank, limit) = (claim.rank(stripe), u32::from(claim.subscription.limit));
        let price = 1 + u32::from(rank.is_relay);
        let beside = if rank.is_relay { 2 * self.relays_of(Stripes::ALL) } else { self.taken() };
        // A validator that gave all its seats to the relays of a few stripes would starve the other trees.
        let relays = |stripe| self.relays_of(Stripes::only(stripe));
        let yields = |theirs: Rank, of: u8| {
            theirs < rank || (theirs == rank && rank.is_relay && relays(of) > relays(stripe) + 1)
        };
        let excess = (self.taken() + price).saturating_sub(self.count());
        if beside + price <= limit
            && let Some(displaced) = self.lowest(excess, yields)
        {
            self.revoke(displaced);
            self.set_granted(id, |it| it | Stripes::only(stripe));
        }
    }

    /// The stripes of the lowest and newest claims, as far as they have so many `seats`, if enough of them yield.
    fn lowest(
        &self,
        mut seats: u32,
        yields: impl Fn(Rank, u8) -> bool,
    ) -> Option<Vec<(FollowerId, u8)>> {
        let mut held = Vec::new();
        for (id, claim) in self.seated().filter(|_| seats > 0) {
            let stripes = claim.granted.iter().filter(|&it| yields(claim.rank(it), it));
            held.extend(stripes.map(|it| (claim.rank(it), std::cmp::Reverse(claim.since), id, it)));
        }
        held.sort_unstable();
        let mut chosen = Vec::new();
        for (rank, _, id, stripe) in held {
            if seats > 0 {
                seats = seats.saturating_sub(1 + u32::from(rank.is_relay));
                chosen.push((id, stripe));
            }
        }
        (seats == 0).then_some(chosen)
    }

    fn revoke(&mut self, stripes: Vec<(FollowerId, u8)>) {
        for (id, stripe) in stripes {
            self.set_granted(id, |it| it - Stripes::only(stripe));
        }
    }

    /// Takes back the seats that this supply and the present load no longer allow.
    pub fn resupply(&mut self, supply: Supply) {
        self.seated
            .clone()
            .into_iter()
            .for_each(|id| self.set_granted(id, |it| it & supply.stripes));
        self.supply = supply;
        let excess = self.taken().saturating_sub(self.count());
        self.revoke(self.lowest(excess, |_, _| true).unwrap_or_default());
    }

    /// The offers that are due. A child hears at once of what concerns its seats, and `is_routine` also of the delays.
    pub fn offers(&mut self, now: Time, is_routine: bool) -> Vec<(FollowerId, Offer)> {
        let common = self.common_offer();
        let figures = |it: &Offer| {
            let queue_ms = |seats: u8| u32::from(seats).saturating_mul(it.seat_us / 10) / 100;
            let (delay_ms, before_ms) = (it.path.delay_ms.into(), it.path.queue_ms.into());
            [delay_ms, before_ms, queue_ms(it.taken), queue_ms(it.taken_by_relays)]
        };
        let (mut offers, changed) = (Vec::new(), std::mem::take(&mut self.changed));
        let ids = if is_routine {
            self.claims.keys().copied().collect()
        } else {
            Vec::from_iter(changed)
        };
        for id in ids {
            let Some(claim) = self.claims.get_mut(&id).filter(|it| it.subscription.number > 0)
            else {
                continue;
            };
            let (number, granted, told) = (claim.subscription.number, claim.granted, &claim.offer);
            let has_moved = || {
                let mut pairs = figures(told).into_iter().zip(figures(&common));
                pairs.any(|(old, new)| old.abs_diff(new) >= NEWS.0)
                    || (told.taken < told.seats) != (common.taken < common.seats)
            };
            let is_rerouted =
                || (told.stripes, &told.path.marks) != (common.stripes, &common.path.marks);
            let gap = if granted.is_empty() { IDLE_NEWS } else { NEWS.1 };
            if (told.number, told.granted) != (number, granted)
                || (is_routine && is_rerouted())
                || (is_routine && now - claim.offered_at >= gap && has_moved())
            {
                let scarce = claim.advice;
                claim.offer = Offer { number, granted, scarce, ..common.clone() };
                claim.offered_at = now;
                offers.push((id, claim.offer.clone()));
            }
        }
        offers
    }

    /// Ends a brief visit that is over, and gives the stranger that must go: the visitor, unless it has found a seat.
    pub fn end_visit(&mut self, now: Time) -> Option<FollowerId> {
        let is_visitor = |it: &Claim| it.welcome() == Welcome::Brief;
        let is_rush = self.claims.values().filter(|it| is_visitor(it)).count() >= RUSH.0;
        let visit = if is_rush { RUSH.1 } else { VISIT };
        let is_over = |it: &Claim| is_visitor(it) && now - it.since >= visit;
        let (&visitor, claim) = self.claims.iter_mut().find(|(_, claim)| is_over(claim))?;
        claim.newcomer.iter_mut().for_each(|it| it.welcome = Welcome::Open);
        let seatless =
            self.claims().filter(|(_, it)| it.welcome() == Welcome::Open && it.granted.is_empty());
        Some(seatless.max_by_key(|&(id, it)| (id == visitor, it.since)).map_or(visitor, |it| it.0))
    }

    pub fn check_invariants(&self) {
        assert!(self.taken() <= OF_RELAY.0);
        let seated = self.claims().filter(|it| !it.1.granted.is_empty()).map(|it| it.0);
        assert!(seated.eq(self.seated.iter().copied()));
    }
}
