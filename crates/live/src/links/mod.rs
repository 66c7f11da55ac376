//! The connections to peers: when to dial, when to close, and which peers are alive.
//!
//! This part owns one [`Link`] for each connection, and their timers. Other parts say which peers
//! they have a use for, and a link closes when neither end has one. It raises
//! [`Signal::LinkDown`] and [`Signal::Lost`]. The tables have one entry for each validator at most.

mod control;
mod cpu_windows;
mod inbound;
mod link;
#[cfg(test)]
mod link_tests;
mod messages;
mod outbound;
mod packets;
mod redials;
mod requests;
mod windows;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use tracing::debug;

pub(crate) use self::link::Link;
pub(crate) use self::requests::Requests;
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::repair::Repair;
use crate::signal::{Shipment, Signal};
use crate::wire::Message;
use crate::{IndexSet, Output, PeerId, Time, scaled};

/// Links are kept for times that follow the slot's length, within these bounds. Shorter times would
/// cost more in handshakes than they save, and the transport ends a link that is idle for 30 s.
const MIN_SLOT: Duration = Duration::from_secs(6);
const MAX_SLOT: Duration = Duration::from_secs(15);
/// A new link is kept for this long, in which either end can say that it has a use for it.
const FIRST_LINGER: Duration = Duration::from_secs(2);
/// A link that was dialled for a question lasts at least until that question has been sent.
const SCOUT_LINGER: Duration = Duration::from_millis(300);
/// A link on which nothing has been heard for this long is probed. NATs forget a flow after 30 s.
const HEARTBEAT: Duration = Duration::from_secs(12);
/// Housekeeping also probes this many of the links that have been quiet longest. A sample is
/// enough to notice the failures that matter, which are those of many peers at once.
const SAMPLED_LINKS: usize = 2;
/// A link that was heard from more lately than this is not sampled.
const SAMPLE_AFTER: Duration = Duration::from_secs(1);
/// When one link falls silent all are probed, but no more often than this.
const PROBE_ALL_GAP: Duration = Duration::from_millis(2500);
/// Dialling backs off from the first of these to the second. A dead peer then costs one
/// handshake in several seconds, and one that returns is found again soon.
const FIRST_REDIAL: Duration = Duration::from_millis(500);
const MAX_REDIAL: Duration = Duration::from_secs(4);
/// The most handshakes that this node has under way: enough to reach a lane in one go.
const MAX_DIALS: usize = 96;
/// A search for a root may have so many more. A dial to a dead node lasts 2 s, and 200 may go each second.
const MAX_SCOUTS: usize = 400;
/// The work that a peer may ask for each second, in the units of [`Message::price`], and for how
/// long it may save that up. An honest peer that catches up on 100 slots uses about half.
const REQUESTS_PER_S: f64 = 200.0;
const REQUEST_BURST: Duration = Duration::from_secs(2);
/// On a fast local network, fewer keys than this may together ask for as much as so many.
const LOCAL_KEYS: usize = 32;
/// A set with many lanes has more keys than this.
const MANY_KEYS: usize = 1100;
/// While this many messages wait to go to a peer, its further requests are not taken.
const MAX_BACKLOG: usize = 64;
/// Nor while their sets take so much. The rest of the queue has room for the answers to one window.
const MAX_BACKLOG_BYTES: usize = control::MAX_QUEUED_BYTES / 2;
/// A search for holders has only what this node's other messages leave of three quarters of the peer's limit, and
/// of half its burst. So the peer has room for the next of those, and for what is sent again.
const SPARE: (f64, Duration) = (0.75 * REQUESTS_PER_S, Duration::from_secs(1));
/// What is remembered of dialling a validator, whether it is connected or not.
#[derive(Default)]
struct Dial {
    is_under_way: bool,
    is_scout: bool,
    failures: u32,
    /// How many of those were dials that failed while other peers answered.
    own_failures: u32,
    retry_at: Time,
    needed_until: Time,
}

/// What lasts as long as one connection.
struct Session {
    link: Link,
    requests: Bucket,
    /// What this node's messages leave of [`SPARE`], and how many questions were allowed at the latest time.
    spare: Bucket,
    allowed: (Time, usize),
    /// The time of its entry in the heap of timers.
    armed: Time,
    /// The upload budget holds its control packets back until then.
    held_until: Time,
    /// The aliases that have been announced on it, and those of them that have since been taken from
    /// blocks which the peer may still know.
    announced: IndexSet,
    stale: IndexSet,
    began_at: Time,
    is_ours: bool,
    we_keep: bool,
    they_keep: bool,
}

/// The scale of the limit on requests. A few keys on a fast local network can move hundreds of blocks a second.
fn request_scale(scale: usize, local_keys: Option<usize>) -> usize {
    local_keys.map_or(scale, |keys| scale.max(LOCAL_KEYS / keys.max(1)))
}

impl Session {
    fn set_scale(&mut self, scale: usize, local_keys: Option<usize>) {
        self.link.set_scale(scale);
        self.requests.set_rate(REQUESTS_PER_S * request_scale(scale, local_keys) as f64);
        self.spare.set_rate(SPARE.0 * scale as f64);
    }

    fn due(&self) -> Time {
        self.link.due().max(self.held_until)
    }
}

#[derive(Default)]
pub(crate) struct Links {
    /// The length of a slot, within [`MIN_SLOT`] and [`MAX_SLOT`].
    slot: Duration,
    sessions: FxHashMap<PeerId, Box<Session>>,
    /// The keys of `sessions`, in the order of connecting.
    linked: Vec<PeerId>,
    /// What waits to go on all of them, in bytes of memory.
    queued_bytes: usize,
    requests: Requests,
    /// The scale of the limits on messages, less one.
    extra_scale: usize,
    /// How many keys may have a link.
    keys: usize,
    is_fast_and_local: bool,
    dials: FxHashMap<PeerId, Dial>,
    dials_under_way: usize,
    /// How many of those are a search's.
    scouts: usize,
    /// A lower limit on dials under way, while this node's upload is capped.
    dial_limit: Option<usize>,
    /// Whether a client's search waits for dials, and so has one of those.
    is_searching: bool,
    /// The peers that wait to be [dialled again](redials), and whether a search wants each.
    redials: BTreeMap<PeerId, bool>,
    timers: BinaryHeap<Reverse<(Time, PeerId)>>,
    /// Whether a link has fallen silent since all were last probed.
    should_probe_all: bool,
    probe_all_after: Time,
}

/// Questions that other parts ask.
impl Links {
    pub fn get(&self, peer: PeerId) -> Option<&Link> {
        self.sessions.get(&peer).map(|session| &session.link)
    }

    /// How long a link is usually kept after its last use: over a slot, so that it serves the next.
    pub fn linger(&self) -> Duration {
        self.slot * 4 / 3
    }

    /// Every connected peer, silent or not.
    pub fn linked(&self) -> &[PeerId] {
        &self.linked
    }

    /// Every connected peer that answers.
    pub fn live(&self) -> impl Iterator<Item = PeerId> {
        self.linked.iter().copied().filter(|&peer| self.is_live(peer))
    }

    pub fn is_live(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(|link| link.silent_since().is_none())
    }

    /// True if the peer's present connection began after this time.
    pub fn is_newer(&self, peer: PeerId, than: Time) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.began_at > than)
    }

    /// Whether the peer is connected, and has not missed a probe.
    pub fn answers(&self, peer: PeerId) -> bool {
        self.get(peer).is_some_and(|link| link.unanswered_probes() < 2)
    }

    /// Whether a connected peer says that it has a use for the link.
    pub fn is_kept_by(&self, peer: PeerId) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.they_keep)
    }

    /// Whether a peer is connected because this node dialled it.
    pub fn has_dialled(&self, peer: PeerId) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.is_ours)
    }

    /// What the messages that wait to go to a peer take in memory.
    pub fn backlog_bytes(&self, peer: PeerId) -> usize {
        self.get(peer).map_or(0, Link::backlog_bytes)
    }

    /// The least round trip to a connected peer.
    pub fn rtt(&self, peer: PeerId) -> Option<Duration> {
        self.get(peer)?.rtt()
    }

    /// The median of what these peers' round trips take beyond their least.
    pub fn queueing(&self, peers: impl Iterator<Item = PeerId>) -> Duration {
        let mut all = Vec::from_iter(peers.filter_map(|it| self.get(it)?.queueing()));
        let middle = all.len().checked_sub(1).map(|last| last / 2);
        middle.map_or(Duration::ZERO, |middle| *all.select_nth_unstable(middle).1)
    }

    pub fn is_dialling(&self, peer: PeerId) -> bool {
        self.dials.get(&peer).is_some_and(|dial| dial.is_under_way)
    }

    /// Whether the last dial to it failed, or its link died.
    pub fn seems_down(&self, peer: PeerId) -> bool {
        self.dials.get(&peer).is_some_and(|dial| dial.failures > 0)
    }

    /// From when it may be dialled again.
    pub fn retry_at(&self, peer: PeerId) -> Time {
        self.dials.get(&peer).map_or(Time::ZERO, |dial| dial.retry_at)
    }

    /// How many more dials could go out now.
    pub fn dial_room(&self) -> usize {
        let is_kept = self.is_searching && self.scouts == 0 && self.dial_limit > Some(1);
        self.free_dials().saturating_sub(is_kept.into())
    }

    fn free_dials(&self) -> usize {
        let room = MAX_DIALS - (self.dials_under_way - self.scouts);
        self.dial_limit.map_or(room, |most| room.min(most.saturating_sub(self.dials_under_way)))
    }

    /// How many more a search could send. While the upload is capped, the overlay keeps half of the room.
    pub fn scout_room(&self) -> usize {
        let room = MAX_SCOUTS - self.scouts;
        if self.dial_limit.is_some() { room.min(self.free_dials().div_ceil(2)) } else { room }
    }

    /// Whether it is unconnected, and a dial would go out now.
    pub fn may_dial(&self, now: Time, peer: PeerId) -> bool {
        self.dial_room() > 0 && self.is_dial_due(now, peer)
    }

    /// The same, whatever room there is.
    pub fn is_dial_due(&self, now: Time, peer: PeerId) -> bool {
        !self.sessions.contains_key(&peer)
            && self.dials.get(&peer).is_none_or(|dial| !dial.is_under_way && now >= dial.retry_at)
    }

    /// Whether this node has a use for a link to the peer.
    pub fn is_needed(&self, now: Time, peer: PeerId) -> bool {
        self.dials.get(&peer).is_some_and(|dial| now < dial.needed_until)
    }

    /// When [`poll_control`](Self::poll_control) may next have a packet.
    pub fn deadline(&self) -> Time {
        self.timers.peek().map_or(Time::NEVER, |&Reverse((due, _))| due)
    }
}

/// Opening and closing.
impl Links {
    pub fn new(slot: Duration) -> Self {
        Self { slot: slot.clamp(MIN_SLOT, MAX_SLOT), ..Self::default() }
    }

    /// So many keys may have a link, and the limits on messages have this [scale](crate::Membership::scale).
    pub fn set_keys(&mut self, keys: usize, scale: usize) {
        let local_keys = self.is_fast_and_local.then_some(keys);
        self.requests.set_keys(keys, request_scale(scale, local_keys));
        (self.keys, self.extra_scale) = (keys, scale - 1);
        self.sessions.values_mut().for_each(|session| session.set_scale(scale, local_keys));
    }

    pub fn set_fast_and_local(&mut self, is_so: bool) {
        if std::mem::replace(&mut self.is_fast_and_local, is_so) != is_so {
            self.set_keys(self.keys, 1 + self.extra_scale);
        }
    }

    pub fn limit_dials(&mut self, limit: Option<usize>) {
        self.dial_limit = limit;
    }

    pub fn set_searching(&mut self, is_searching: bool) {
        self.is_searching = is_searching;
    }

    pub fn keep(&mut self, now: Time, peer: PeerId, span: Duration) {
        let dial = self.dials.entry(peer).or_default();
        dial.needed_until = dial.needed_until.max(now + span);
    }

    pub fn connect(&mut self, cx: &mut Cx, peer: PeerId, span: Duration) {
        self.keep(cx.now, peer, span);
        self.request_dial(cx, peer, false);
    }

    pub fn scout(&mut self, cx: &mut Cx, peer: PeerId, span: Duration) {
        self.keep(cx.now, peer, span);
        self.request_dial(cx, peer, true);
    }

    /// The gate of every dial that this node can do without: true if the [budget](crate::repair) lets it go on to
    /// [`connect`](Self::connect) or [`scout`](Self::scout). Only a dial that is due is paid for.
    pub fn pass_gate(&self, cx: &mut Cx, peer: PeerId, kind: Repair) -> bool {
        !self.is_dial_due(cx.now, peer) || cx.repair.take(cx.now, kind)
    }

    /// Starts a session. Any earlier one must have been [ended](Self::end_session).
    pub fn on_connected(&mut self, now: Time, peer: PeerId, packet_bytes: usize) {
        let is_scout = self.dials.get(&peer).is_some_and(|dial| dial.is_scout);
        let is_ours = self.is_dialling(peer);
        let dial = self.end_dial(peer);
        (dial.failures, dial.own_failures) = (0, 0);
        self.keep(now, peer, if is_scout { SCOUT_LINGER } else { FIRST_LINGER });
        let mut session = Session {
            link: Link::new(now, packet_bytes),
            requests: Bucket::new(REQUESTS_PER_S, REQUEST_BURST),
            spare: Bucket::new(SPARE.0, SPARE.1),
            allowed: (now, 0),
            armed: Time::NEVER,
            held_until: Time::ZERO,
            announced: IndexSet::EMPTY,
            stale: IndexSet::EMPTY,
            began_at: now,
            is_ours,
            we_keep: true,
            they_keep: true,
        };
        session.set_scale(1 + self.extra_scale, self.is_fast_and_local.then_some(self.keys));
        let earlier = self.sessions.insert(peer, Box::new(session));
        assert!(earlier.is_none(), "two sessions with one peer");
        self.linked.push(peer);
    }

    /// A connection was lost, or a dial failed. A link that neither end needed is no failure. In a very
    /// large set, nor is a working link that one end did not need, since a proposer may have displaced it.
    pub fn on_disconnected(&mut self, cx: &mut Cx, peer: PeerId) {
        let was_idle =
            self.sessions.get(&peer).is_some_and(|it| match (it.we_keep, it.they_keep) {
                (false, false) => true,
                (true, true) => false,
                _ => self.keys > MANY_KEYS && it.link.silent_since().is_none(),
            });
        let is_own = self.is_dialling(peer) && self.linked.iter().any(|&it| self.answers(it));
        self.end_session(cx, peer);
        let dial = self.end_dial(peer);
        dial.own_failures += u32::from(is_own);
        let wait = (FIRST_REDIAL * (1 << dial.failures.min(8))).min(MAX_REDIAL);
        dial.retry_at = cx.now + scaled(wait, cx.rng.random_range(0.75..1.25));
        dial.failures += u32::from(!was_idle);
    }

    pub fn close(&mut self, cx: &mut Cx, peer: PeerId) {
        cx.output(Output::Close(peer));
        self.on_disconnected(cx, peer);
    }

    /// Closes a link that another dial would not mend soon.
    pub fn refuse(&mut self, cx: &mut Cx, peer: PeerId) {
        self.close(cx, peer);
        self.dials.entry(peer).or_default().retry_at = cx.now + MAX_REDIAL;
    }

    pub fn end_session(&mut self, cx: &mut Cx, peer: PeerId) {
        if let Some(mut session) = self.sessions.remove(&peer) {
            self.linked.retain(|&other| other != peer);
            self.queued_bytes -= session.link.backlog_bytes();
            report_lost(cx, peer, session.link.abandon());
            cx.raise(Signal::LinkDown(peer));
        }
    }

    fn end_dial(&mut self, peer: PeerId) -> &mut Dial {
        let dial = self.dials.entry(peer).or_default();
        self.dials_under_way -= usize::from(std::mem::take(&mut dial.is_under_way));
        self.scouts -= usize::from(std::mem::take(&mut dial.is_scout));
        dial
    }

    /// A link that was made for one question has served. It goes, unless it has found a longer use.
    pub fn release(&mut self, now: Time, peer: PeerId) {
        let is_new = self.sessions.get(&peer).is_some_and(|it| now - it.began_at < FIRST_LINGER);
        if let Some(dial) = self.dials.get_mut(&peer).filter(|_| is_new)
            && dial.needed_until <= now + FIRST_LINGER
        {
            dial.needed_until = now;
        }
    }

    /// Forgets the dials to validators that have left all sets.
    pub fn prune(&mut self, is_known: impl Fn(PeerId) -> bool) {
        self.dials.retain(|&peer, dial| dial.is_under_way || is_known(peer));
    }

    pub fn on_keep(&mut self, peer: PeerId, keep: bool) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.they_keep = keep;
        }
    }

    /// Dials again, probes quiet links, and closes the unneeded and those that have been silent for two slots.
    pub fn tend(&mut self, cx: &mut Cx) {
        let now = cx.now;
        self.redial(cx);
        self.probe_sample(now);
        for peer in self.linked.clone() {
            let keep = self.is_needed(now, peer);
            let session = self.sessions.get_mut(&peer).expect("a linked peer has a session");
            if session.link.silent_since().is_some_and(|since| now - since > 2 * self.slot) {
                debug!(?peer, "closing a silent link");
                self.close(cx, peer);
            } else if !keep && !session.we_keep && !session.they_keep {
                self.close(cx, peer);
            } else if keep != session.we_keep {
                session.we_keep = keep;
                self.send(cx, peer, Message::Keep(keep));
            } else if now - session.link.heard_at() >= HEARTBEAT {
                self.probe(now, peer);
            }
        }
    }

    fn probe_sample(&mut self, now: Time) {
        let mut quiet: Vec<_> = (self.linked.iter())
            .filter_map(|&peer| Some((self.get(peer)?, peer)))
            .filter(|(link, _)| link.unanswered_probes() == 0)
            .map(|(link, peer)| (link.heard_at(), peer))
            .collect();
        if self.should_probe_all && now >= self.probe_all_after {
            self.should_probe_all = false;
            self.probe_all_after = now + PROBE_ALL_GAP;
        } else {
            quiet.retain(|&(heard_at, _)| now - heard_at >= SAMPLE_AFTER);
            quiet.sort_unstable();
            quiet.truncate(SAMPLED_LINKS);
        }
        for (_, peer) in quiet {
            self.probe(now, peer);
        }
    }
}

impl Links {
    /// Changes a link, and sets its timer afterwards.
    fn with_link<T>(&mut self, peer: PeerId, change: impl FnOnce(&mut Link) -> T) -> Option<T> {
        let session = self.sessions.get_mut(&peer)?;
        self.queued_bytes -= session.link.backlog_bytes();
        let result = change(&mut session.link);
        self.queued_bytes += session.link.backlog_bytes();
        arm(&mut self.timers, peer, session);
        Some(result)
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.linked.len(), self.sessions.len());
        assert_eq!(self.dials_under_way, self.dials.values().filter(|d| d.is_under_way).count());
        assert!(self.dials_under_way - self.scouts <= MAX_DIALS && self.scouts <= MAX_SCOUTS);
        assert_eq!(self.scouts, self.dials.values().filter(|dial| dial.is_scout).count());
        assert!(self.dials.values().all(|dial| dial.is_under_way || !dial.is_scout));
        let queued = self.linked.iter().map(|&peer| self.backlog_bytes(peer));
        assert_eq!(self.queued_bytes, queued.sum::<usize>());
        for peer in &self.linked {
            let session = &self.sessions[peer];
            assert!(session.armed <= session.due(), "a link would miss its timer");
        }
    }
}

/// Makes sure that a link is polled when it is next due.
fn arm(timers: &mut BinaryHeap<Reverse<(Time, PeerId)>>, peer: PeerId, session: &mut Session) {
    let due = session.due();
    if due < session.armed {
        session.armed = due;
        timers.push(Reverse((due, peer)));
    }
}

fn report_lost(cx: &mut Cx, peer: PeerId, lost: impl IntoIterator<Item = Shipment>) {
    for shipment in lost {
        cx.raise(Signal::Lost(peer, shipment));
    }
}

#[cfg(test)]
mod tests;
