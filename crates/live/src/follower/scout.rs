//! Which nodes a follower could have as sources, and which of them it dials next.
//!
//! It knows the validators from the roster, and relays from its sources' referrals. A near source has chosen its own sources for
//! the same place, so near ones are asked. A referral proves nothing, and only a trial shows a candidate's cost.
//! Trials follow each other quickly while a stripe has no seat or they find better ones, and ever more slowly otherwise.
//!
//! A source can name any address. So all dials have one budget, a public host is dialled only so often, and a candidate
//! that was of no use rests for longer each time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::tree::{UNFED_MS, delay_ms, penalty_ms};
use super::upstream::Upstream;
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::serving::subnet;
use crate::wire::relay::{Referral, Relay, Stripes};
use crate::{Membership, PublicKey, Time};

/// The most candidates. A new one takes the place of one that is drawn by lot.
const MAX_CANDIDATES: usize = 256;
/// All dials in a second, and for how long they are saved up.
const DIALS: (f64, Duration) = (12.0, Duration::from_secs(2));
/// The most that one housekeeping begins.
const MAX_AT_ONCE: usize = 6;
/// The dials that sources may ask for in a second, to test their other children.
const DIAL_BACKS: (f64, Duration) = (1.0, Duration::from_secs(2));
/// A public host is dialled no more often than this, whatever keys it is said to have.
const HOST_GAP: Duration = Duration::from_secs(5);
/// A NAT lets a node in for about this long after it has been dialled.
const NAT_MEMORY: Duration = Duration::from_secs(300);
/// A candidate is tried if it seems to be this much better than a present source.
const LEAST_GAIN_MS: f64 = 10.0;
/// What each dial adds to the guess at a candidate that has never made an offer.
const UNANSWERED_MS: f64 = 500.0;
/// What is guessed of a validator that has not been tried.
const VALIDATOR_MS: f64 = 100.0;
/// So many validators are candidates at a time, if the roster has as many.
const VALIDATORS: usize = 4;

/// A wait that doubles with each attempt in vain beyond the `free` ones, up to `most`.
#[derive(Clone, Copy)]
struct Backoff {
    first: Duration,
    free: u32,
    most: Duration,
}

/// For one candidate, for trials, for trials of validators, and for referrals.
const REST: Backoff =
    Backoff { first: Duration::from_secs(3), free: 1, most: Duration::from_secs(300) };
const TRIALS: Backoff =
    Backoff { first: Duration::from_millis(200), free: 8, most: Duration::from_secs(8) };
const ROOTS: Backoff =
    Backoff { first: Duration::from_millis(200), free: 2, most: Duration::from_secs(60) };
const QUESTIONS: Backoff =
    Backoff { first: Duration::from_millis(400), free: 6, most: Duration::from_secs(8) };

#[derive(Clone, Copy, Default)]
struct Attempts {
    in_vain: u32,
    next_at: Time,
}

impl Attempts {
    /// Counts one as in vain until it proves otherwise. Followers that lose the same source must not stay in step.
    fn add(&mut self, cx: &mut Cx, Backoff { first, free, most }: Backoff) {
        self.in_vain = self.in_vain.saturating_add(1);
        let wait = most.min(first * (1 << self.in_vain.saturating_sub(free).min(16)));
        self.next_at = cx.now + crate::scaled(wait, cx.rng.random_range(0.7..1.3));
    }
}

#[derive(Clone, Default)]
struct Candidate {
    address: Option<SocketAddr>,
    stripes: Stripes,
    /// When it has served its children, and how long its packets take from there. The second is a guess until it is tried.
    delay_ms: f64,
    distance_ms: f64,
    is_measured: bool,
    misses: u32,
    dials: Attempts,
    dialled_at: Option<Time>,
}

impl Candidate {
    /// A referral can claim any delay. Without this, those that never answer would stay ahead of all true ones.
    fn doubt_ms(&self) -> f64 {
        if self.is_measured { 0.0 } else { UNANSWERED_MS * f64::from(self.dials.in_vain) }
    }
}

pub(super) struct Scout {
    candidates: BTreeMap<PublicKey, Candidate>,
    /// The public hosts that have lately been dialled, and when.
    hosts: Vec<(u64, Time)>,
    dials: Bucket,
    dial_backs: Bucket,
    trials: Attempts,
    roots: Attempts,
    questions: Attempts,
    /// How many taps had no source at the last housekeeping.
    unfed: usize,
}

impl Scout {
    pub fn new() -> Self {
        Self {
            candidates: BTreeMap::new(),
            hosts: Vec::new(),
            dials: Bucket::new(DIALS.0, DIALS.1),
            dial_backs: Bucket::new(DIAL_BACKS.0, DIAL_BACKS.1),
            trials: Attempts::default(),
            roots: Attempts::default(),
            questions: Attempts::default(),
            unfed: 0,
        }
    }

    pub fn has_dialled(&self, now: Time, key: &PublicKey) -> bool {
        self.candidates
            .get(key)
            .and_then(|it| it.dialled_at)
            .is_some_and(|at| now - at < NAT_MEMORY)
    }

    /// The blocks that a candidate had missed when it was last a source.
    pub fn misses_of(&self, key: &PublicKey) -> u32 {
        self.candidates.get(key).map_or(0, |it| it.misses)
    }

    fn entry(&mut self, cx: &mut Cx, key: PublicKey) -> &mut Candidate {
        if self.candidates.len() >= MAX_CANDIDATES && !self.candidates.contains_key(&key) {
            let loser = self.candidates.keys().copied().choose(&mut cx.rng);
            self.candidates.remove(&loser.expect("it is full"));
        }
        self.candidates.entry(key).or_default()
    }

    /// Takes a referral from a source that is `rtt` away.
    pub fn on_referral(&mut self, cx: &mut Cx, referral: &Referral, rtt: Duration) {
        let candidate = self.entry(cx, referral.key);
        if cx.now >= candidate.dials.next_at {
            (candidate.address, candidate.delay_ms) = (referral.address, referral.delay_ms.into());
        }
        candidate.stripes = referral.stripes;
        if !candidate.is_measured {
            // The nearest that it can be.
            candidate.distance_ms =
                (rtt.as_secs_f64() * 1e3 - f64::from(referral.rtt_ms)).abs() / 2.0;
        }
    }

    /// Whether to dial this node now, as a source has asked.
    pub fn may_dial_back(&mut self, cx: &mut Cx, key: PublicKey, address: SocketAddr) -> bool {
        let is_allowed =
            self.dial_backs.try_spend(cx.now, 1) && self.may_dial(cx.now, Some(address));
        if is_allowed {
            self.on_dial(cx, key, Some(address));
        }
        is_allowed
    }

    fn may_dial(&self, now: Time, address: Option<SocketAddr>) -> bool {
        let host = address.and_then(host_of);
        self.dials.free_at() <= now && self.hosts.iter().all(|it| Some(it.0) != host)
    }

    fn on_dial(&mut self, cx: &mut Cx, key: PublicKey, address: Option<SocketAddr>) {
        self.dials.spend(cx.now, 1);
        self.hosts.extend(address.and_then(host_of).map(|host| (host, cx.now)));
        let candidate = self.entry(cx, key);
        (candidate.address, candidate.dialled_at) = (address, Some(cx.now));
        candidate.dials.add(cx, REST);
    }

    /// A tap has moved to this source, so the search is worth its cost.
    pub fn on_gain(&mut self, source: &Upstream) {
        (self.trials, self.questions.in_vain) = (Attempts::default(), 0);
        if source.is_validator {
            self.roots = Attempts::default();
        }
        self.candidates.entry(source.key).and_modify(|it| it.dials.in_vain = 0);
    }

    /// Remembers what is known of a source that is being let go.
    pub fn on_parting(&mut self, cx: &mut Cx, source: &Upstream) {
        let now = cx.now;
        let candidate = self.entry(cx, source.key);
        (candidate.misses, candidate.dialled_at) = (source.misses, Some(now));
        candidate.dials.next_at =
            candidate.dials.next_at.max(source.banned_until).max(now + REST.first);
        if let Some((offer, rtt)) = source.offer().zip(source.rtt()) {
            (candidate.stripes, candidate.delay_ms) = (offer.stripes, delay_ms(offer));
            (candidate.distance_ms, candidate.is_measured) = (rtt.as_secs_f64() * 500.0, true);
        }
    }

    /// Housekeeping. Asks for referrals to better sources than those of the taps, which have these stripes and `costs`.
    pub fn ask(&mut self, cx: &mut Cx, sources: &mut [Upstream], costs: &[(u8, f64)]) {
        let unfed = costs.iter().filter(|it| it.1 >= UNFED_MS).count();
        if unfed > std::mem::replace(&mut self.unfed, unfed) {
            (self.trials, self.questions) = Default::default();
        }
        if cx.now < self.questions.next_at {
            return;
        }
        let able = sources.iter_mut().filter(|it| it.offer().is_some());
        let Some(source) =
            able.choose_multiple(&mut cx.rng, 2).into_iter().min_by_key(|it| it.rtt())
        else {
            return;
        };
        let mut worst = costs.to_vec();
        worst.sort_by(|a, b| b.1.total_cmp(&a.1));
        let stripes =
            worst.iter().take(unfed.max(Stripes::COUNT as usize / 2)).map(|it| it.0).collect();
        source.owes_referrals = true;
        source.send(Relay::WantReferrals { stripes }.into());
        self.questions.add(cx, QUESTIONS);
    }

    /// Housekeeping. The candidates to dial now. Validators are among them only if there is a `roster` to draw from.
    pub fn choose(
        &mut self,
        cx: &mut Cx,
        sources: &[Upstream],
        mut costs: Vec<(u8, f64)>,
        roster: Option<&Membership>,
    ) -> Vec<(PublicKey, Option<SocketAddr>)> {
        let (now, mut chosen) = (cx.now, Vec::new());
        self.hosts.retain(|it| now - it.1 < HOST_GAP);
        let dialling = sources.iter().filter(|it| it.is_dialling() && !it.is_named()).count();
        let count =
            self.unfed.clamp(1, MAX_AT_ONCE).min((2 * MAX_AT_ONCE).saturating_sub(dialling));
        if now < self.trials.next_at {
            return chosen;
        }
        let is_source = |key: &PublicKey| sources.iter().any(|it| it.is(key));
        roster.into_iter().for_each(|members| self.draw_validators(cx, members, is_source));
        for _ in 0..count {
            let may_try_validator = roster.is_some() && now >= self.roots.next_at;
            let open = self.candidates.iter().filter(|(key, it)| {
                now >= it.dials.next_at
                    && (it.address.is_some() || may_try_validator)
                    && !is_source(key)
                    && self.may_dial(now, it.address)
            });
            let gains = open.filter_map(|(&key, it)| {
                let taps = costs.iter().enumerate().filter(|(_, tap)| it.stripes.has(tap.0));
                let (tap, &(_, cost)) = taps.max_by(|a, b| a.1.1.total_cmp(&b.1.1))?;
                let guess = it.delay_ms + it.distance_ms + penalty_ms(it.misses) + it.doubt_ms();
                Some((cost - guess, tap, key, it.address))
            });
            let best = gains.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|it| it.0 > LEAST_GAIN_MS);
            let Some((_, tap, key, address)) = best else { break };
            costs.swap_remove(tap);
            self.on_dial(cx, key, address);
            if address.is_none() {
                // Without an offer it gets no referral, so validators are its only way in.
                let is_outside = sources.iter().all(|it| it.offer().is_none());
                let most = if is_outside { TRIALS.most } else { ROOTS.most };
                self.roots.add(cx, Backoff { most, ..ROOTS });
            }
            chosen.push((key, address));
        }
        if !chosen.is_empty() {
            self.trials.add(cx, TRIALS);
        }
        chosen
    }

    fn draw_validators(
        &mut self,
        cx: &mut Cx,
        members: &Membership,
        is_source: impl Fn(&PublicKey) -> bool,
    ) {
        let is_untried = |it: &&Candidate| it.address.is_none() && it.dialled_at.is_none();
        let untried = self.candidates.values().filter(is_untried).count();
        let validators = members.current_epoch().roster().validators();
        let drawn = validators.choose_multiple(&mut cx.rng, VALIDATORS.saturating_sub(untried));
        for key in Vec::from_iter(drawn.filter(|it| it.address.is_some()).map(|it| it.key)) {
            if !is_source(&key) && !self.candidates.contains_key(&key) {
                *self.entry(cx, key) = Candidate {
                    stripes: Stripes::ALL,
                    delay_ms: VALIDATOR_MS,
                    ..Candidate::default()
                };
            }
        }
    }
}

fn host_of(address: SocketAddr) -> Option<u64> {
    subnet(address, (32, 64))
}
