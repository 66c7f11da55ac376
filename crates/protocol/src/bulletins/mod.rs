//! Lets a follower be ready though its named upstreams have no place for it.
//!
//! Custody believes only the named upstreams: where the chain stands, and which blocks it has had. An entry point cannot tell
//! that to ten thousand followers one by one. So it signs the same once, as *bulletins* ([`scribe`]): a *head* each second, and
//! numbered *pages* with the changes to its list of blocks. Strangers pass them down the trees ([`log`]). While a follower has
//! a recent head and all its pages, a [`stand_in`] answers custody in that upstream's name.
//!
//! A stranger can withhold a bulletin, which ends readiness as a cut does. It cannot change one, leave out a page, or pass
//! off an old head as new, provided that the author's clock and the reader's agree within [`SKEW`].

mod log;
mod scribe;
mod stand_in;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_types::seam::{Link, Links, Report};
use swell_types::wire::bulletins::{Body, Bulletin, Bulletins as Message, MAX_AUTHORS};
use swell_types::wire::{Control, Field, List, MAX_PACKET_BYTES};
use swell_types::{Config, FollowerId, Membership, PeerId, PublicKey, Time};

use self::log::{Fit, Log, Sent};
use self::scribe::{HEARTBEAT, Scribe};
use self::stand_in::{Fresh, StandIn};
use crate::custody::Custody;
use crate::relay::{Child, Cost, Node, PATIENCE, Precedence, Relay, WallClock};

/// The most by which an author's clock may be ahead of a reader's.
const SKEW: Duration = Duration::from_secs(1);
/// An older head counts for nothing. That is time to replace a source that has stopped passing them on.
const SILENCE: Duration = Duration::from_secs(6);
/// Bulletins are wanted until an upstream's link has lasted this long, since an entry point lets strangers in for brief visits.
const SETTLED: Duration = Duration::from_secs(10);
/// A node goes on writing for this long after the last child has left. Otherwise a child could have it begin again and again.
const WRITING_TIME: Duration = Duration::from_secs(60);
/// A log may have four pages for each retained slot, and so many more, since a chain can outrun its slots or have many
/// proposers. The logs that are only passed on share one such room.
const SPARE_PAGES: usize = 16_384;
/// Each of those may have so many spare pages whatever the others have.
const LEAST_SPARE_PAGES: usize = 512;
/// A bulletin must fit a packet when it is passed on, whatever else that has. A page has up to 3 kB.
const MAX_BULLETIN_BYTES: usize = MAX_PACKET_BYTES / 2;

/// Another node, whose bulletins this one wants.
#[derive(Default)]
struct Author {
    log: Log,
    /// How far its clock is ahead of this node's, if it has shown that on a link of its own.
    lead_ms: i64,
    /// When the log's complete head became that.
    came_at: Time,
}

impl Author {
    /// How long ago its clock showed this time, in milliseconds, if this node's shows `now_ms`.
    fn age_ms(&self, now_ms: u64, time_ms: u64) -> i128 {
        i128::from(now_ms) + i128::from(self.lead_ms) - i128::from(time_ms)
    }

    fn is_within(&self, now_ms: u64, time_ms: u64, most: Duration) -> bool {
        let (least, most) = (-(SKEW.as_millis() as i128), most.as_millis() as i128);
        (least..most).contains(&self.age_ms(now_ms, time_ms))
    }

    fn fresh(&self, now: Time, now_ms: u64) -> Option<Fresh<'_>> {
        let (head, time_ms) = self.log.complete()?;
        let age_ms = self.age_ms(now_ms, time_ms) + SKEW.as_millis() as i128;
        let signed_after = now.before(Duration::from_millis(age_ms.try_into().ok()?));
        let (listing, came_at) = (self.log.listing()?, self.came_at);
        let fresh = Fresh { head, time_ms, listing, signed_after, came_at };
        self.is_within(now_ms, time_ms, SILENCE).then_some(fresh)
    }

    fn fit(&self, now_ms: u64, bulletin: &Bulletin, is_direct: bool, most_pages: usize) -> Fit {
        let is_recent = |time_ms| self.is_within(now_ms, time_ms, SILENCE);
        match bulletin.body {
            Body::Head { .. } => {
                let known = self.log.latest_ms().filter(|&it| is_recent(it));
                let is_news =
                    (is_direct || is_recent(bulletin.time_ms)) && known < Some(bulletin.time_ms);
                if is_news { Fit::News } else { Fit::Useless }
            }
            Body::Page { .. } if self.log.size() >= most_pages => Fit::Useless,
            Body::Page { number, .. } => self.log.fit_of_page(bulletin.log, number),
        }
    }

    fn put(&mut self, (now, now_ms): (Time, u64), bulletin: Bulletin, is_direct: bool) {
        if is_direct && matches!(bulletin.body, Body::Head { .. }) {
            // Nobody has held this head back, so it was signed within one heartbeat.
            let least = bulletin.time_ms.wrapping_sub(now_ms) as i64;
            self.lead_ms =
                self.lead_ms.clamp(least, least.saturating_add(HEARTBEAT.as_millis() as i64));
        }
        let before = self.log.complete().map(|it| it.1);
        self.log.put(bulletin);
        if self.log.complete().map(|it| it.1) != before {
            self.came_at = now;
        }
    }
}

/// One named upstream.
#[derive(Default)]
struct Named {
    is_linked: bool,
    wanted_until: Time,
    stand_in: Option<StandIn>,
}

/// A part of the [`Swarm`](crate::Swarm), between the live path and custody. It is public for its fuzzer.
#[doc(hidden)]
pub struct Bulletins {
    config: Config,
    clock: WallClock,
    relay: Relay<Sent>,
    authors: BTreeMap<PublicKey, Author>,
    scribe: Option<Scribe>,
    /// Upstream `i` is `PeerId(i)`.
    named: Vec<Named>,
    /// For custody, and for links.
    reports: VecDeque<Report>,
    messages: VecDeque<(PeerId, Message)>,
    /// When there may be something to answer or to send.
    due_at: Time,
}

impl Bulletins {
    pub fn new(config: Config, now: Time) -> Self {
        Self {
            clock: WallClock::new(&config, now),
            relay: Relay::new(MAX_AUTHORS, Precedence::BySeniority),
            authors: BTreeMap::new(),
            scribe: None,
            named: config.upstreams.iter().map(|_| Named::default()).collect(),
            reports: VecDeque::new(),
            messages: VecDeque::new(),
            due_at: Time::NEVER,
            config,
        }
    }

    fn is_fresh(&self, now: Time, peer: PeerId) -> bool {
        let author = self.authors.get(&self.config.upstreams[peer.index()]);
        author.is_some_and(|it| it.fresh(now, self.clock.unix_ms(now)).is_some())
    }

    /// True if bulletins take the place of some named upstream's link.
    pub fn stand_in(&self) -> bool {
        self.named.iter().any(|it| it.stand_in.is_some())
    }

    /// Takes a report of the live path, and passes it on to custody as if each stand-in were a link.
    pub fn on_report(
        &mut self,
        now: Time,
        members: &Membership,
        custody: &mut Custody,
        report: &Report,
    ) {
        match *report {
            Report::LinkUp(peer) if peer.index() < self.named.len() => {
                let named = &mut self.named[peer.index()];
                (named.is_linked, named.stand_in) = (true, None);
            }
            Report::LinkDown(peer) => {
                self.relay.on_link_down(peer);
                if peer.index() < self.named.len() {
                    let stand_in = self.is_fresh(now, peer).then(|| StandIn::new(peer));
                    let named = &mut self.named[peer.index()];
                    (named.is_linked, named.stand_in) = (false, stand_in);
                    if named.stand_in.is_some() {
                        return self.due_at = now;
                    }
                }
            }
            Report::Tick(ref links) => {
                self.on_tick(now, members, custody, links);
                if let Some(links) = self.with_stand_ins(now, members, custody, links) {
                    return custody.on_report(now, members, &Report::Tick(links));
                }
            }
            Report::Message(peer, ref control) => {
                if let Control::Bulletins { message } = &**control {
                    return self.on_message(now, members, peer, message);
                }
            }
            _ => {}
        }
        custody.on_report(now, members, report);
    }

    fn on_tick(&mut self, now: Time, members: &Membership, custody: &mut Custody, links: &Links) {
        let has_strangers = links.of_trees.iter().any(|it| FollowerId::of(it.peer).is_none());
        let mut own = BTreeSet::new();
        for ((named, key), at) in self.named.iter_mut().zip(&self.config.upstreams).zip(0..) {
            if self.config.is_public && has_strangers && !is_live(links, PeerId(at)) {
                named.wanted_until = now + SETTLED;
            }
            own.extend((now < named.wanted_until).then_some(*key));
        }
        if own.is_empty() && self.relay.is_idle() && self.scribe.is_none() {
            return self.authors.clear();
        }
        let (node, now_ms) = (Node { now, config: &self.config, members }, self.clock.unix_ms(now));
        let hears = |key: &PublicKey| {
            let is_prompt =
                |it: &Author| Some(it.is_within(now_ms, it.log.complete()?.1, PATIENCE));
            self.authors.get(key).and_then(is_prompt).unwrap_or(false)
        };
        let wishes = self.relay.on_tick(node, links, &own, hears);
        self.authors.retain(|key, _| wishes.keys.contains(key));
        for key in wishes.keys {
            let log = || {
                if self.config.upstreams.contains(&key) {
                    Log::with_listing(0)
                } else {
                    Log::default()
                }
            };
            self.authors.entry(key).or_insert_with(|| Author { log: log(), ..Author::default() });
        }
        for (peer, keys) in wishes.requests {
            let authors = keys.into_iter().map(|key| (key, self.authors[&key].log.bookmark()));
            self.messages.push_back((peer, Message::Want { authors: List(authors.collect()) }));
        }
        if self.relay.is_wanted(members.key()) {
            self.scribe.get_or_insert_with(|| Scribe::new(now, now_ms)).wanted_at = now;
        }
        self.scribe.take_if(|it| now - it.wanted_at > WRITING_TIME);
        self.scribe.iter_mut().for_each(|scribe| scribe.on_tick(node, now_ms, custody));
        self.due_at = now;
    }

    /// Begins and ends stand-ins, and gives the links that custody is to see, if those are others.
    fn with_stand_ins(
        &mut self,
        now: Time,
        members: &Membership,
        custody: &mut Custody,
        links: &Links,
    ) -> Option<Links> {
        let mut shown: Option<Links> = None;
        let peers = (0..self.named.len() as u32).map(PeerId);
        for peer in peers.clone() {
            let stands_in = !is_live(links, peer) && self.is_fresh(now, peer);
            let named = &mut self.named[peer.index()];
            if stands_in != named.stand_in.is_some() {
                named.stand_in = stands_in.then(|| StandIn::new(peer));
                if !named.is_linked {
                    let change = if stands_in { Report::LinkUp } else { Report::LinkDown };
                    custody.on_report(now, members, &change(peer));
                }
            }
            if stands_in {
                let shown = shown.get_or_insert_with(|| links.clone());
                shown.all.retain(|it| it.peer != peer);
                shown.all.push(Link {
                    peer,
                    is_live: true,
                    is_contact: true,
                    rtt: None,
                    backlog: 0,
                });
                shown.all.sort_unstable_by_key(|it| it.peer);
                shown.are_stand_ins = !peers.clone().any(|peer| is_live(links, peer));
            }
        }
        shown
    }

    fn on_message(&mut self, now: Time, members: &Membership, peer: PeerId, message: &Message) {
        let (node, now_ms) = (Node { now, config: &self.config, members }, self.clock.unix_ms(now));
        match message {
            Message::Want { authors } => {
                // Keys are free, and each log takes memory.
                let is_known = |key: &PublicKey| {
                    *key == members.key()
                        || members.is_validator(key)
                        || node.link_to(key).is_some()
                };
                let known = authors.0.iter().filter(|it| is_known(&it.0));
                let wanted = known.map(|&(key, bookmark)| (key, Sent { head_ms: None, bookmark }));
                self.relay.on_want(node, peer, wanted.collect());
            }
            Message::Next { bulletin } => {
                let most_pages = self.most_pages(members, &bulletin.author);
                let author = self.authors.get_mut(&bulletin.author);
                let is_asked = self.relay.has_asked(now, peer, bulletin.author)
                    && bulletin.encoded().len() <= MAX_BULLETIN_BYTES;
                let Some(author) = author.filter(|_| is_asked) else { return };
                let is_direct = node.link_to(&bulletin.author) == Some(peer);
                match author.fit(now_ms, bulletin, is_direct, most_pages) {
                    Fit::News if bulletin.is_signed(&self.config.chain) => {
                        author.put((now, now_ms), (**bulletin).clone(), is_direct);
                        if !is_direct {
                            self.relay.on_progress(peer);
                        }
                    }
                    Fit::News => return self.relay.on_forgery(now, peer),
                    Fit::Early => return self.relay.ask_again(peer),
                    Fit::Useless => return,
                }
            }
        }
        self.due_at = now;
    }

    /// How long an author's log may grow here.
    fn most_pages(&self, members: &Membership, author: &PublicKey) -> usize {
        let is_passed_on = |key: &PublicKey| !self.config.upstreams.contains(key);
        let shares_room =
            |key: &PublicKey| key != author && is_passed_on(key) && is_passed_on(author);
        let others = self.authors.iter().filter(|it| shares_room(it.0));
        let spare = SPARE_PAGES.saturating_sub(others.map(|it| it.1.log.size()).sum());
        let usual = members.calendar().retained().saturating_mul(4) as usize;
        usual.saturating_add(spare.max(LEAST_SPARE_PAGES))
    }

    /// Takes a message of custody's, and returns false if it is for a link.
    pub fn intercept(&mut self, now: Time, peer: PeerId, message: &Control) -> bool {
        let stand_in = self.named.get_mut(peer.index()).and_then(|it| it.stand_in.as_mut());
        let Some(stand_in) = stand_in else { return false };
        stand_in.on_question(message);
        self.due_at = now;
        true
    }

    /// Answers and sends what is due. It is called once for each batch of inputs.
    pub fn run_timers(&mut self, now: Time, members: &Membership, custody: &Custody) {
        if now < self.due_at {
            return;
        }
        let (node, now_ms) = (Node { now, config: &self.config, members }, self.clock.unix_ms(now));
        for ((named, key), at) in self.named.iter_mut().zip(&self.config.upstreams).zip(0..) {
            let fresh = self.authors.get(key).and_then(|it| it.fresh(now, now_ms));
            if let Some((stand_in, fresh)) = named.stand_in.as_mut().zip(fresh) {
                stand_in.answer(node, fresh, custody.reading_since(PeerId(at)), &mut self.reports);
            }
        }
        let log_of = |key: &PublicKey| match *key == members.key() {
            true => self.scribe.as_ref().map(|it| &it.log),
            false => self.authors.get(key).map(|it| &it.log),
        };
        let next = |child: &Child<Sent>| {
            let bulletin = child.in_turn().find_map(|(key, sent)| log_of(key)?.next_for(sent))?;
            let message = Message::Next { bulletin: Box::new(bulletin.clone()) };
            let cost = Cost { price: message.price(), bytes: message.encoded().len() };
            Some(((bulletin, message), cost))
        };
        self.due_at = self.relay.serve(now, next, |peer, child, (bulletin, message)| {
            child.wanted.entry(bulletin.author).and_modify(|sent| sent.add(bulletin));
            // One long log must not keep the others' heads waiting.
            let after =
                child.in_turn().map(|it| *it.0).skip_while(|&it| it != bulletin.author).nth(1);
            child.next = after.unwrap_or(child.next);
            self.messages.push_back((peer, message));
        });
    }

    pub fn deadline(&self) -> Time {
        self.due_at
    }

    /// The next thing that a stand-in tells custody.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }

    pub fn poll_message(&mut self) -> Option<(PeerId, Message)> {
        self.messages.pop_front()
    }
}

fn is_live(links: &Links, peer: PeerId) -> bool {
    links.all.binary_search_by_key(&peer, |it| it.peer).is_ok_and(|at| links.all[at].is_live)
}

#[cfg(test)]
mod tests;
