//! Who has asked this node for which keys' signed statements, and whom it has asked in turn. Tips and bulletins each have one.
//!
//! A key's statements are asked of that key, if it is linked. Otherwise a follower asks two of its sources, and moves on
//! while any key is silent. A validator asks only the key itself and dials nobody, and it gives other validators only
//! its own statements. So a stranger's wishes cost the validators one hop, on links that they have anyway.
//!
//! Nothing is queued for a child. It gets what it lacks of each key whenever its link has room.
//! While the upload is scarce, children get it by the [`Precedence`] that suits the statements.
//!
//! **Invariant.** All that a relay sends to a validator is paid from the followers' share of upkeep or from what is unused,
//! and takes a small part of that link's window and of its allowance. So followers' wishes hold up no validator's message.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use swell_types::bucket::Bucket;
use swell_types::seam::{Link, Links};
use swell_types::{Config, FollowerId, Membership, PeerId, PublicKey, Time};

/// Tips and bulletins each take so much of the 200 requests a second that a link allows.
const PRICE_PER_S: f64 = 80.0;
/// On a link between validators, each takes only so much.
const VALIDATORS_PRICE_PER_S: f64 = 25.0;
const BURST: Duration = Duration::from_millis(250);
/// A child whose allowance is used up is looked at again after this long.
const RETRY: Duration = Duration::from_millis(25);
/// A link with this many messages waiting is sent nothing.
const MAX_BACKLOG: usize = 32;
/// A link between validators is sent nothing once half of its window for background messages is in use.
const VALIDATORS_MAX_BACKLOG: usize = 12;
/// The part of the spare upkeep that one relay may take, since tips and bulletins each have one.
const SHARE: f64 = 0.5;
/// With nothing to spare, a relay still gets so many bytes a second: one short message in a few seconds.
const LEAST_RATE: f64 = 100.0;
/// What a message takes in a packet of its own, beyond its length.
const PACKET_BYTES: usize = 80;
/// The statements of keys that are not linked come through so many sources.
const RELAYS: usize = 2;
/// While a key is silent, one of those is replaced this often. One that is still bringing a log stays.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// A source that has sent a forgery is not listened to for this long.
const DISTRUST: Duration = Duration::from_secs(10);

/// A reading of the wall clock that differs by less changes nothing, so that the times of tips seldom go back.
const CLOCK_SLACK: Duration = Duration::from_secs(1);

/// The node that a relay is a part of, at one moment.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub members: &'a Membership,
}

impl Node<'_> {
    fn is_follower(&self) -> bool {
        !self.config.upstreams.is_empty()
    }

    /// The link on which a key itself would be asked.
    pub fn link_to(&self, key: &PublicKey) -> Option<PeerId> {
        let named = self.config.upstreams.iter().position(|it| it == key);
        if self.is_follower() { named.map(|at| PeerId(at as u32)) } else { self.members.find(key) }
    }
}

/// This node's wall clock, by which signed statements are dated. It runs on from its last reading.
#[derive(Clone, Copy)]
pub struct WallClock {
    read_unix_ms: u64,
    read_at: Time,
}

impl WallClock {
    pub fn new(config: &Config, now: Time) -> Self {
        Self { read_unix_ms: config.started_unix_ms, read_at: now }
    }

    pub fn unix_ms(self, now: Time) -> u64 {
        self.read_unix_ms.saturating_add((now - self.read_at).as_millis() as u64)
    }

    /// Takes a new reading if the clock has been set, or the machine paused. Returns true if so.
    pub fn correct(&mut self, now: Time, unix_ms: u64) -> bool {
        let is_off = self.lead_ms(now, unix_ms).unsigned_abs() > CLOCK_SLACK.as_millis();
        if is_off {
            *self = Self { read_unix_ms: unix_ms, read_at: now };
        }
        is_off
    }

    /// How far another clock's time is ahead of this one's.
    pub fn lead_ms(self, now: Time, time_ms: u64) -> i128 {
        i128::from(time_ms) - i128::from(self.unix_ms(now))
    }
}

/// Which child goes first when not all can be served.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    /// Each statement replaces the last, so a child that gets only some of them is still served.
    ByTurns,
    /// A log is of use only whole, and children that shared too little would all fall behind. The one whose request is
    /// oldest goes first. It can take no more than the log, since a new request puts it last.
    BySeniority,
}

pub struct Child<Sent> {
    /// Each key that it wants, and what it has been sent of that.
    pub wanted: BTreeMap<PublicKey, Sent>,
    allowance: Bucket,
    is_clogged: bool,
    asked_at: Time,
    /// Its keys take turns from this one on.
    pub next: PublicKey,
}

impl<Sent> Child<Sent> {
    pub fn in_turn(&self) -> impl Iterator<Item = (&PublicKey, &Sent)> {
        self.wanted.range(self.next..).chain(self.wanted.range(..self.next))
    }
}

/// What a message costs.
#[derive(Clone, Copy)]
pub struct Cost {
    pub price: usize,
    pub bytes: usize,
}

#[derive(Default)]
struct Asked {
    keys: Vec<PublicKey>,
    /// True if the request must go again, though its keys are the same.
    is_due: bool,
    distrusted_until: Time,
    /// How many new parts of others' logs it has brought since the relays last moved.
    progress: usize,
}

/// What a relay wants after a tick.
pub struct Wishes {
    pub keys: BTreeSet<PublicKey>,
    /// The requests that have changed. Each replaces the last one to its peer.
    pub requests: Vec<(PeerId, Vec<PublicKey>)>,
}

pub struct Relay<Sent> {
    most_keys: usize,
    precedence: Precedence,
    children: BTreeMap<PeerId, Child<Sent>>,
    asked: BTreeMap<PeerId, Asked>,
    /// At a follower, the sources that answer.
    sources: Vec<PeerId>,
    /// The position of the first relay among them, and when that last moved.
    turn: (usize, Time),
    /// The relay that stayed at that move, since it had brought the most.
    kept: Option<PeerId>,
    /// The bytes that may go to validators.
    spare: Bucket,
    /// The child that was served last. The others come first next time.
    served: PeerId,
}

impl<Sent> Relay<Sent> {
    pub fn new(most_keys: usize, precedence: Precedence) -> Self {
        let (children, asked, sources, turn, kept) = Default::default();
        let (spare, served) = (Bucket::new(LEAST_RATE, RETRY), PeerId(0));
        Self { most_keys, precedence, children, asked, sources, turn, kept, spare, served }
    }

    pub fn is_idle(&self) -> bool {
        self.children.is_empty() && self.asked.is_empty()
    }

    pub fn has_children(&self) -> bool {
        !self.children.is_empty()
    }

    /// Has the children take turns at the `next` message that each lacks, as far as their links have room, and calls `send`
    /// for each that may go. Returns when those that must wait are to be looked at again.
    pub fn serve<Message>(
        &mut self,
        now: Time,
        next: impl Fn(&Child<Sent>) -> Option<(Message, Cost)>,
        mut send: impl FnMut(PeerId, &mut Child<Sent>, Message),
    ) -> Time {
        let (mut retry_at, last) = (Time::NEVER, self.served);
        let mut open = VecDeque::from_iter(self.children.iter_mut().filter(|it| !it.1.is_clogged));
        open.rotate_left(open.partition_point(|it| *it.0 <= last));
        if self.precedence == Precedence::BySeniority {
            open.make_contiguous().sort_by_key(|it| it.1.asked_at);
        }
        while let Some((peer, child)) = open.pop_front() {
            let Some((message, cost)) = next(child) else { continue };
            let is_validator = FollowerId::of(*peer).is_none();
            if (is_validator && self.spare.free_at() > now)
                || !child.allowance.try_spend(now, cost.price)
            {
                retry_at = now + RETRY;
                continue;
            }
            if is_validator {
                self.spare.spend(now, PACKET_BYTES + cost.bytes);
                self.served = *peer;
            }
            send(*peer, child, message);
            match self.precedence {
                Precedence::BySeniority if is_validator => open.push_front((peer, child)),
                _ => open.push_back((peer, child)),
            }
        }
        retry_at
    }

    pub fn is_wanted(&self, key: PublicKey) -> bool {
        self.children.values().any(|child| child.wanted.contains_key(&key))
    }

    pub fn sources(&self) -> &[PeerId] {
        &self.sources
    }

    pub fn has_asked(&self, now: Time, peer: PeerId, key: PublicKey) -> bool {
        let asked = self.asked.get(&peer).filter(|it| now >= it.distrusted_until);
        asked.is_some_and(|it| it.keys.contains(&key))
    }

    /// Repeats the request to a source at the next tick.
    pub fn ask_again(&mut self, peer: PeerId) {
        self.asked.entry(peer).and_modify(|it| it.is_due = true);
    }

    /// A relay has brought a new part of a log. Another would have to begin that log again.
    pub fn on_progress(&mut self, peer: PeerId) {
        self.asked.entry(peer).and_modify(|it| it.progress += 1);
    }

    pub fn on_forgery(&mut self, now: Time, peer: PeerId) {
        self.asked.entry(peer).and_modify(|it| it.distrusted_until = now + DISTRUST);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.children.remove(&peer);
        self.asked.remove(&peer);
        self.sources.retain(|&source| source != peer);
    }

    /// What a child has been sent of a key.
    pub fn sent(&self, peer: PeerId, key: &PublicKey) -> Option<&Sent> {
        self.children.get(&peer)?.wanted.get(key)
    }

    pub fn on_want(&mut self, node: Node, peer: PeerId, mut wanted: BTreeMap<PublicKey, Sent>) {
        let is_child = FollowerId::of(peer).is_some();
        wanted.retain(|key, _| is_child || (!node.is_follower() && *key == node.members.key()));
        if wanted.is_empty() {
            self.children.remove(&peer);
            return;
        }
        let price_per_s = if is_child { PRICE_PER_S } else { VALIDATORS_PRICE_PER_S };
        let child = self.children.entry(peer).or_insert_with(|| Child {
            wanted: BTreeMap::new(),
            allowance: Bucket::new(price_per_s, BURST),
            is_clogged: false,
            asked_at: node.now,
            next: PublicKey([0; 32]),
        });
        (child.wanted, child.asked_at) = (wanted, node.now);
    }

    /// Brings the requests to sources up to date, for this node's `own` keys and its children's.
    pub fn on_tick(
        &mut self,
        node: Node,
        links: &Links,
        own: &BTreeSet<PublicKey>,
        hears: impl Fn(&PublicKey) -> bool,
    ) -> Wishes {
        let link = |peer| match links.all.binary_search_by_key(&peer, |it| it.peer) {
            Ok(at) => Some(links.all[at]),
            Err(_) => links.of_trees.iter().find(|it| it.peer == peer).copied(),
        };
        let is_validator = |peer| !node.is_follower() && FollowerId::of(peer).is_none();
        let has_room = |link: Link| {
            link.backlog
                < if is_validator(link.peer) { VALIDATORS_MAX_BACKLOG } else { MAX_BACKLOG }
        };
        self.spare.correct_rate(node.now, (SHARE * links.spare_rate).max(LEAST_RATE));
        self.asked.retain(|&peer, _| link(peer).is_some());
        self.children.retain(|&peer, child| {
            link(peer).inspect(|&link| child.is_clogged = !has_room(link)).is_some()
        });
        let all = links.all.iter().chain(&links.of_trees);
        let sources = all.filter(|it| node.is_follower() && it.is_live).map(|it| it.peer);
        self.sources = sources.filter(|&peer| FollowerId::of(peer).is_none()).collect();
        let direct = |key: &PublicKey| {
            node.link_to(key).filter(|&peer| link(peer).is_some_and(|it| it.is_live))
        };
        let keys = self.wanted(own, |key| {
            *key != node.members.key() && (node.is_follower() || direct(key).is_some())
        });

        if node.now - self.turn.1 >= PATIENCE {
            let has_silent = keys.iter().any(|key| direct(key).is_none() && !hears(key));
            let progress = self.asked.iter_mut().map(|(&peer, it)| (take(&mut it.progress), peer));
            let best = progress.max().filter(|it| it.0 > 0).map(|it| it.1);
            self.turn = (self.turn.0.wrapping_add(has_silent.into()), node.now);
            self.kept = if has_silent { best } else { self.kept };
        }
        let kept = self.kept.filter(|it| self.sources.contains(it));
        let others = Vec::from_iter(self.sources.iter().copied().filter(|&it| Some(it) != kept));
        let (last, first) = others.split_at(self.turn.0 % others.len().max(1));
        let relays = Vec::from_iter(kept.iter().chain(first).chain(last).take(RELAYS).copied());
        let mut wishes = BTreeMap::from_iter(self.asked.keys().map(|&peer| (peer, Vec::new())));
        for key in &keys {
            for peer in direct(key).map_or_else(|| relays.clone(), |peer| vec![peer]) {
                wishes.entry(peer).or_default().push(*key);
            }
        }
        let mut requests = Vec::new();
        for (peer, keys) in wishes {
            let asked = self.asked.entry(peer).or_default();
            let is_due = (asked.keys != keys || asked.is_due) && link(peer).is_some_and(has_room);
            if is_due && (!is_validator(peer) || self.spare.room(node.now, BURST) > 0) {
                if is_validator(peer) {
                    self.spare.spend(node.now, PACKET_BYTES + size_of_val(&keys[..]));
                }
                (asked.keys, asked.is_due) = (keys.clone(), false);
                requests.push((peer, keys));
            }
        }
        self.asked.retain(|_, it| !it.keys.is_empty());
        Wishes { keys, requests }
    }

    /// This node's own keys, and then its children's by turns, so that none can crowd out the others'.
    fn wanted(
        &self,
        own: &BTreeSet<PublicKey>,
        may_ask: impl Fn(&PublicKey) -> bool,
    ) -> BTreeSet<PublicKey> {
        let mut shares = BTreeMap::<PublicKey, f64>::new();
        for child in self.children.values() {
            for key in child.wanted.keys().filter(|key| may_ask(key) && !own.contains(key)) {
                *shares.entry(*key).or_default() += 1.0 / child.wanted.len() as f64;
            }
        }
        let mut shares = Vec::from_iter(shares);
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        own.iter().copied().chain(shares.into_iter().map(|it| it.0)).take(self.most_keys).collect()
    }
}

#[cfg(test)]
mod tests;
