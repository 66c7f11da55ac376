//! A follower's place in the sixteen trees: which source has which stripe.
//!
//! Each stripe has one *tap*, which is a seat at some source. A relay takes its own stripe whole and has a second tap for it,
//! under another validator if it can, so that its children notice neither a proposer nor a dead parent.
//!
//! A source's *cost* is when its stripe would have arrived: the delays along its path, and the longest time that any node on
//! it needs to serve its children. A tap moves to a cheaper source, and leaves the old one only once the new one has agreed.
//! Relays are served first and so see shorter queues, which draws them to the top. Nothing proves a path. A source that lies
//! about it misses blocks, and each miss raises its cost.

use std::time::Duration;

use super::upstream::{Origin, Upstream};
use crate::cx::Cx;
use crate::serving::subnet;
use crate::wire::List;
use crate::wire::relay::{MAX_PATH, Mark, Offer, Path, Role, Share, Stripes};
use crate::{PeerId, Time};

/// The taps of the stripes, and a relay's second.
const TAPS: usize = Stripes::COUNT as usize + 1;
/// A relay's delay in checking and batching, in milliseconds like all costs.
const HOP_MS: f64 = 3.0;
/// A tap moves for a gain of this much, and of this share of its cost.
const LEAST_GAIN: (f64, f64) = (5.0, 0.03);
/// The cost of a tap with no source, and of a source that has lost its own.
pub(super) const UNFED_MS: f64 = 5000.0;
const ORPHAN_MS: f64 = 2000.0;
/// What each miss in a row adds after the first, which any source that is a little slower than the others may have.
const MISS_MS: f64 = 40.0;
/// After so many, its stripe is made up for elsewhere.
pub(super) const FAILING_MISSES: u32 = 3;
/// Two sources under one validator fail together whenever that one proposes.
const SAME_ROOT_MS: f64 = 150.0;
/// Stripes from one validator too fail together. A tap costs this much times the square of the others there.
const CROWDING_MS: f64 = 5.0;
/// The most taps at relays of one IPv4 /16 or IPv6 /32.
const MAX_OF_SUBNET: usize = 2;
/// A request for a seat is given up after this long, and one that was refused is not repeated for as long.
const PATIENCE: Duration = Duration::from_secs(2);

/// A seat that has been asked for in the subscription with this number.
#[derive(Clone, Copy)]
struct Seat {
    peer: PeerId,
    number: u32,
    asked_at: Time,
}

#[derive(Clone, Copy, Default)]
struct Tap {
    seat: Option<Seat>,
    /// The seat that it is moving to, and the most seats that may be served beside that.
    next: Option<(Seat, u8)>,
}

pub(super) struct Tree {
    mark: Mark,
    role: Role,
    taps: [Tap; TAPS],
}

/// How long a source needs to serve so many seats.
fn queue_ms(offer: &Offer, seats: u32) -> f64 {
    f64::from(seats) * f64::from(offer.seat_us) / 1e3
}

/// When a source has served a new leaf, by its offer.
pub(super) fn delay_ms(offer: &Offer) -> f64 {
    let queue_ms = queue_ms(offer, u32::from(offer.taken) + 1).max(offer.path.queue_ms.into());
    f64::from(offer.path.delay_ms) + queue_ms
}

/// What its misses add to a source's cost.
pub(super) fn penalty_ms(misses: u32) -> f64 {
    MISS_MS * f64::from(misses.saturating_sub(1))
}

/// Questions.
impl Tree {
    pub fn role(&self) -> Role {
        self.role
    }

    /// The taps that are in use, each with its stripe.
    fn in_use(&self) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (count, second) =
            if let Role::Relay { stripe } = self.role { (TAPS, stripe) } else { (TAPS - 1, 0) };
        (0..count).map(move |tap| (tap, if tap == TAPS - 1 { second } else { tap as u8 }))
    }

    fn is_whole(&self, stripe: u8) -> bool {
        self.role == Role::Relay { stripe }
    }

    fn share_of(&self, stripe: u8) -> Share {
        match self.is_whole(stripe) {
            true => Share { part: Stripes::NONE, whole: Stripes::only(stripe) },
            false => Share::part_of(Stripes::only(stripe)),
        }
    }

    fn sum(&self, peer: PeerId, seat: impl Fn(&Tap) -> Option<Seat>) -> Share {
        let its = self
            .in_use()
            .filter(|&(tap, _)| seat(&self.taps[tap]).is_some_and(|it| it.peer == peer));
        its.fold(Share::default(), |sum, (_, stripe)| sum | self.share_of(stripe))
    }

    /// What this node has seats for at a source.
    pub fn seated(&self, peer: PeerId) -> Share {
        self.sum(peer, |tap| tap.seat)
    }

    /// What it has asked a source for beyond that.
    pub fn asked(&self, peer: PeerId) -> Share {
        self.sum(peer, |tap| tap.next.map(|it| it.0))
    }

    /// The limit that goes with that request.
    pub fn limit(&self, peer: PeerId) -> u8 {
        let moves = self.taps.iter().filter_map(|tap| tap.next).filter(|it| it.0.peer == peer);
        moves.map(|it| it.1).max().unwrap_or(u8::MAX)
    }

    /// True if a seat has been asked for in the subscription that this source has yet to be sent.
    pub fn awaits_subscription(&self, source: &Upstream) -> bool {
        let mut seats =
            self.taps.iter().flat_map(|tap| [tap.seat, tap.next.map(|it| it.0)]).flatten();
        seats.any(|it| it.peer == source.peer && it.number == source.next_number())
    }

    /// Of what is [seated](Self::seated), what can be counted on.
    pub fn working(&self, source: &Upstream) -> Share {
        let has_path = source.offer().is_some_and(|offer| !offer.path.marks.0.is_empty());
        let works = has_path && source.misses < FAILING_MISSES;
        if works { self.seated(source.peer) } else { Share::default() }
    }

    /// The stripe and the present cost of each tap that is not moving.
    pub fn costs(&self, sources: &[Upstream]) -> Vec<(u8, f64)> {
        let resting = self.in_use().filter(|&(tap, _)| self.taps[tap].next.is_none());
        resting.map(|(tap, stripe)| (stripe, self.present_cost((tap, stripe), sources))).collect()
    }

    fn present_cost(&self, at: (usize, u8), sources: &[Upstream]) -> f64 {
        let source = self.taps[at.0].seat.map(|seat| &sources[seat.peer.index()]);
        source.and_then(|it| self.cost(at, it, sources)).unwrap_or(UNFED_MS)
    }

    /// The seats that a source would serve before or beside this tap, and the tap's own.
    fn load(&self, (tap, stripe): (usize, u8), source: &Upstream, offer: &Offer) -> u32 {
        let taken = if self.is_whole(stripe) { offer.taken_by_relays } else { offer.taken };
        let is_seated = self.taps[tap].seat.is_some_and(|it| it.peer == source.peer);
        let more = self.asked(source.peer) | self.share_of(stripe);
        u32::from(taken) + if is_seated { 0 } else { more.seats() }
    }

    /// A source's offer and round trip, if this stripe can come from there at all.
    fn terms<'a>(&self, stripe: u8, source: &'a Upstream) -> Option<(&'a Offer, Duration)> {
        let offer = source.offer().filter(|it| it.stripes.has(stripe))?;
        let marks = &offer.path.marks.0;
        let is_too_long = self.is_whole(stripe) && marks.len() >= MAX_PATH;
        Some((offer, source.rtt()?)).filter(|_| !marks.contains(&self.mark) && !is_too_long)
    }

    /// What a tap costs at a source, if it can be there at all.
    fn cost(&self, at: (usize, u8), source: &Upstream, sources: &[Upstream]) -> Option<f64> {
        let ((offer, rtt), (tap, stripe)) = (self.terms(at.1, source)?, at);
        let Path { marks: List(marks), delay_ms, queue_ms: before_ms } = &offer.path;
        let twin = self.in_use().find(|&other| other.1 == stripe && other.0 != tap);
        let twin = twin.and_then(|it| sources[self.taps[it.0].seat?.peer.index()].offer());
        let shares_root = twin.is_some_and(|it| it.path.marks.0.first() == marks.first());
        let others =
            (self.seated(source.peer) | self.asked(source.peer)).stripes() - Stripes::only(stripe);
        Some(
            f64::from(*delay_ms)
                + rtt.as_secs_f64() * 500.0
                + queue_ms(offer, self.load(at, source, offer)).max((*before_ms).into())
                + penalty_ms(source.misses)
                + CROWDING_MS * f64::from(others.len().pow(2))
                + if shares_root { SAME_ROOT_MS } else { 0.0 }
                + if marks.is_empty() { ORPHAN_MS } else { 0.0 },
        )
    }

    /// Whether a tap may move to a source, and the source is likely to agree.
    fn may_move(&self, now: Time, at: (usize, u8), to: &Upstream, sources: &[Upstream]) -> bool {
        let Some(offer) = to.offer().filter(|it| it.stripes.has(at.1)) else { return false };
        let (is_empty, is_whole) = (self.taps[at.0].seat.is_none(), self.is_whole(at.1));
        // A listed follower displaces strangers, and the relay of a stripe that a validator lacks displaces others.
        let may_displace = is_empty && (to.is_named() || (is_whole && to.is_validator));
        let has_room = may_displace || self.load(at, to, offer) <= offer.seats.into();
        if !has_room || now < to.refuses_until || offer.path.marks.0.is_empty() {
            return false;
        }
        let has = |peer| (self.seated(peer) | self.asked(peer)).stripes();
        let subnet_of = |it: &Upstream| match it.origin {
            Origin::Found(Some(address)) => subnet(address, (16, 32)),
            _ => None,
        };
        let neighbours = |subnet| {
            sources
                .iter()
                .filter(|it| subnet_of(it) == Some(subnet) && !has(it.peer).is_empty())
                .count()
        };
        (if to.is_validator { !has(to.peer).has(at.1) } else { has(to.peer).is_empty() })
            && subnet_of(to).is_none_or(|subnet| neighbours(subnet) < MAX_OF_SUBNET)
    }

    /// A relay's stripe, and how it gets that.
    pub fn supply(&self, sources: &[Upstream]) -> (Stripes, Path) {
        let Role::Relay { stripe } = self.role else { return Default::default() };
        let paths = self.in_use().filter(|it| it.1 == stripe).filter_map(|(tap, _)| {
            let source = &sources[self.taps[tap].seat?.peer.index()];
            let offer = source.offer().filter(|_| !self.working(source).whole.is_empty())?;
            let delay_ms =
                f64::from(offer.path.delay_ms) + source.rtt()?.as_secs_f64() * 500.0 + HOP_MS;
            let marks = offer.path.marks.0.iter().copied().take(MAX_PATH - 1).chain([self.mark]);
            let queue_ms =
                offer.path.queue_ms.max(queue_ms(offer, offer.taken_by_relays.into()) as u16);
            Some(Path { marks: List(marks.collect()), delay_ms: delay_ms as u16, queue_ms })
        });
        let best = paths.min_by_key(|path| u32::from(path.delay_ms) + u32::from(path.queue_ms));
        (Stripes::only(stripe), best.unwrap_or_default())
    }
}

/// Changes.
impl Tree {
    pub fn new(mark: Mark) -> Self {
        Self { mark, role: Role::Leaf, taps: Default::default() }
    }

    /// The stripes whose share changes keep their sources, if those agree.
    pub fn set_role(&mut self, now: Time, role: Role, sources: &[Upstream]) {
        let was = std::mem::replace(&mut self.role, role);
        for stripe in Stripes::ALL.iter().filter(|&it| {
            (was == Role::Relay { stripe: it }) != (role == Role::Relay { stripe: it })
        }) {
            self.taps[TAPS - 1] = Tap::default();
            let tap = &mut self.taps[usize::from(stripe)];
            let renewed = |Seat { peer, .. }| Seat {
                peer,
                number: sources[peer.index()].next_number(),
                asked_at: now,
            };
            *tap = Tap { seat: tap.seat.map(renewed), next: None };
        }
    }

    /// Takes in the sources' answers, and gives up the seats that are of no more use. Returns the sources that have gained a tap.
    pub fn settle(&mut self, now: Time, sources: &mut [Upstream]) -> Vec<PeerId> {
        let mut gained = Vec::new();
        for (tap, stripe) in self.in_use() {
            let answer = |seat: Seat, sources: &[Upstream]| match sources[seat.peer.index()].offer()
            {
                Some(offer) if offer.number >= seat.number => Some(offer.granted.has(stripe)),
                Some(_) if now - seat.asked_at < PATIENCE => None,
                _ => Some(false),
            };
            if let Some((next, _)) = self.taps[tap].next
                && let Some(is_granted) = answer(next, sources)
            {
                self.taps[tap].next = None;
                if is_granted {
                    self.taps[tap].seat = Some(next);
                    gained.push(next.peer);
                } else {
                    sources[next.peer.index()].refuses_until = now + PATIENCE;
                }
            }
            let is_lost = |seat: Seat| {
                answer(seat, sources) == Some(false)
                    || self.terms(stripe, &sources[seat.peer.index()]).is_none()
            };
            if self.taps[tap].seat.is_some_and(is_lost) {
                self.taps[tap].seat = None;
            }
        }
        gained
    }

    /// Asks for a seat for each tap that has none, a relay's own first. If it `may_improve`, it also moves the tap that gains most.
    pub fn choose(&mut self, cx: &Cx, sources: &[Upstream], may_improve: bool) {
        let mut taps = Vec::from_iter(self.in_use().filter(|it| self.taps[it.0].next.is_none()));
        // Followers that all began with the same stripe would leave the last ones to the worst sources.
        taps.sort_by_key(|&(_, stripe)| {
            (!self.is_whole(stripe), stripe.wrapping_add(self.mark[0]) % Stripes::COUNT)
        });
        let mut best_move: Option<(f64, (usize, u8), &Upstream)> = None;
        for at in taps {
            let is_empty = self.taps[at.0].seat.is_none();
            let open = sources
                .iter()
                .filter(|it| (is_empty || may_improve) && self.may_move(cx.now, at, it, sources));
            let costs = open.filter_map(|it| Some((self.cost(at, it, sources)?, it)));
            let Some((cost, source)) = costs.min_by(|a, b| a.0.total_cmp(&b.0)) else { continue };
            let gain = (1.0 - LEAST_GAIN.1) * self.present_cost(at, sources) - LEAST_GAIN.0 - cost;
            if is_empty {
                self.ask(cx.now, at, source, u8::MAX);
            } else if gain > best_move.map_or(0.0, |it| it.0) {
                best_move = Some((gain, at, source));
            }
        }
        // Many may have been told of the same room. Only those get it for whom half of the gain is left.
        if let Some((gain, at, source)) =
            best_move.filter(|it| self.may_move(cx.now, it.1, it.2, sources))
            && let Some(offer) = source.offer()
        {
            let limit =
                f64::from(self.load(at, source, offer)) + gain / 2.0 / queue_ms(offer, 1).max(0.1);
            self.ask(cx.now, at, source, limit as u8);
        }
    }

    fn ask(&mut self, now: Time, (tap, _): (usize, u8), source: &Upstream, limit: u8) {
        let seat = Seat { peer: source.peer, number: source.next_number(), asked_at: now };
        self.taps[tap].next = Some((seat, limit));
    }
}
