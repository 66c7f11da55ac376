//! Watching the lanes of a live block, and moving one that does not flow.
//!
//! A lane is judged against the other lanes, so a slow proposer or a slow downlink blames nobody.
//! When one lags, its other members are asked what they hold. If they are no further, the trouble is
//! upstream and moving would not help. If one is, the lane moves to it for this block.

use std::collections::VecDeque;
use std::time::Duration;

use super::TICK;
use super::overlay::Overlay;
use super::peers::Peers;
use super::stock::Stock;
use crate::wire::Message;
use crate::{BlockId, Incident, IndexSet, PeerId, Time};

/// A provider that has not been heard from this long into a block is probed.
const PROBE_AFTER: Duration = Duration::from_millis(50);
/// A lane is compared with where the others were this long ago, since paths differ in length.
const GRACE: Duration = Duration::from_millis(100);
/// This is added where uplink is scarce, because a move there overloads somebody else.
const SCARCE_GRACE: Duration = Duration::from_millis(150);
/// It lags if it has brought less than this much of that.
const LAGGING: f64 = 0.6;
/// A source that brought less than this much was not merely slow.
const WITHHOLDING: f64 = 0.25;
/// Differences of fewer chunks than this are noise.
const NOISE: f64 = 2.0;
/// How often a lagging lane's members are asked, and how many of them.
const QUERY_GAP: Duration = Duration::from_millis(150);
const QUERIED_MEMBERS: usize = 3;
/// How long a new source's larger grant lasts, with which it catches up.
const CATCH_UP: Duration = Duration::from_secs(2);
/// A lane is judged on what it brought in the last two or three of these.
const STRETCH: Duration = Duration::from_millis(200);
/// Our own lane is complained of if this share of it has been skipped, or if it lags like another.
const HOLES: f64 = 0.15;
const MAX_COMPLAINTS: u32 = 6;
/// The most sources that a lane keeps track of.
const MAX_SOURCES: usize = 32;
/// How many ticks of the lanes' progress are remembered.
const HISTORY: usize = 32;

pub(super) struct Watch {
    block: BlockId,
    proposer: PeerId,
    started_at: Time,
    grace: Duration,
    stretch_ends_at: Time,
    /// How far our own lane reached at each of the last ticks.
    own_reach: VecDeque<u32>,
    lanes: Vec<Lane>,
    /// How far a healthy lane had come at each tick, scaled to the whole block.
    history: VecDeque<(Time, f64)>,
}

#[derive(Default)]
struct Lane {
    source: Option<PeerId>,
    /// Whether any source has sent anything.
    delivering: bool,
    count: u32,
    /// When the present source took over.
    moved: Mark,
    /// At the ends of the last stretches, oldest first.
    marks: [Mark; 3],
    trouble: Option<Trouble>,
    query_at: Time,
    /// The members that were last asked. A volunteer is most likely a liar.
    queried: Vec<PeerId>,
    rounds: u32,
    /// Earlier sources, and whether each seemed to withhold.
    left: Vec<(PeerId, bool)>,
}

/// A lane's count at some moment, and how far a healthy lane had come by then.
#[derive(Clone, Copy, Default)]
struct Mark {
    count: u32,
    healthy: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    NoSource,
    Slow,
    Withheld,
}

impl Watch {
    pub fn new(now: Time, block: BlockId, proposer: PeerId, overlay: &Overlay) -> Self {
        let lane = |lane| Lane {
            source: overlay.provider(lane).filter(|&provider| provider != proposer),
            ..Lane::default()
        };
        let lanes = (0..overlay.contacts.lane_count()).map(lane).collect();
        let (stretch_ends_at, history) = (now + STRETCH, VecDeque::new());
        Self {
            block,
            proposer,
            started_at: now,
            grace: GRACE + SCARCE_GRACE.mul_f64(overlay.contacts.yardstick.tightness()),
            stretch_ends_at,
            own_reach: VecDeque::new(),
            lanes,
            history,
        }
    }

    pub fn sources(&self) -> impl Iterator<Item = PeerId> {
        self.lanes.iter().filter_map(|lane| lane.source)
    }

    pub fn received(&mut self, lane: usize) {
        self.lanes[lane].count += 1;
    }

    /// Forgets how the lanes have done so far, since the block was waiting behind another.
    pub fn start_afresh(&mut self) {
        self.history.clear();
        for lane in &mut self.lanes {
            (lane.count, lane.moved, lane.marks, lane.trouble) = Default::default();
        }
    }

    /// Notes who relayed a piece. A subscription that moved just as the block began can leave two
    /// members sending one lane; the second is stopped once the first is seen to deliver.
    pub fn relayed_by(&mut self, peer: PeerId, at: usize, peers: &mut Peers) {
        let lane = &mut self.lanes[at];
        if lane.source == Some(peer) {
            lane.delivering = true;
        } else if lane.delivering && !lane.has_tried(peer) && lane.left.len() < MAX_SOURCES {
            lane.left.push((peer, false));
            peers.send(peer, Message::Stop(self.block));
        }
    }

    /// How far a healthy lane had come at `time`, scaled to the whole block.
    fn healthy_at(&self, time: Time) -> f64 {
        self.history.iter().rev().find(|(at, _)| *at <= time).map_or(0.0, |&(_, healthy)| healthy)
    }

    pub fn tick(&mut self, stock: &Stock, overlay: &Overlay, peers: &mut Peers) {
        let (now, contacts) = (peers.now, &overlay.contacts);
        let scaled =
            self.lanes.iter().zip(0..).map(|(l, at)| f64::from(l.count) / contacts.share(at));
        let mut scaled: Vec<f64> = scaled.collect();
        let healthy = *scaled.select_nth_unstable_by(self.lanes.len() * 2 / 3, f64::total_cmp).1;
        // Checked chunks cannot be faked, so even one lane that flows shows that the block does.
        let healthy = scaled.iter().fold(healthy, |healthy, lane| healthy.max(lane / 2.0));
        if self.history.len() == HISTORY {
            self.history.pop_front();
        }
        self.history.push_back((now, healthy));
        if now >= self.stretch_ends_at {
            self.stretch_ends_at = now + STRETCH;
            for lane in &mut self.lanes {
                lane.marks = [lane.marks[1], lane.marks[2], Mark { count: lane.count, healthy }];
            }
        }
        if let Some(own) = contacts.my_lane() {
            self.complain(own, stock, overlay, peers);
        }

        for at in (0..self.lanes.len()).filter(|&at| Some(at) != contacts.my_lane()) {
            self.lanes[at].trouble = self.diagnose(at, stock, overlay, peers);
            let lane = &mut self.lanes[at];
            if lane.trouble.is_none() || now < lane.query_at {
                continue;
            }
            let untried = |peer: &PeerId| !lane.has_tried(*peer);
            let members = overlay.candidates(at, peers).into_iter().map(|(_, peer)| peer);
            let members: Vec<_> = members.filter(untried).take(QUERIED_MEMBERS).collect();
            members.iter().for_each(|&peer| peers.send(peer, Message::Query(self.block.root)));
            if members.is_empty() || (lane.rounds > 0 && lane.trouble == Some(Trouble::NoSource)) {
                contacts.widen(at, lane.left.len() + 2 + QUERIED_MEMBERS, false, peers);
            }
            lane.queried = members;
            lane.rounds += 1;
            lane.query_at = now + QUERY_GAP * lane.rounds.div_ceil(3);
        }
    }

    /// Tells the proposer, if we are linked to it, that our own lane has holes or lags.
    fn complain(&mut self, own: usize, stock: &Stock, overlay: &Overlay, peers: &mut Peers) {
        if !peers.is_live(self.proposer) || self.lanes[own].rounds >= MAX_COMPLAINTS {
            return;
        }
        let chunks = overlay.epoch().lanes().chunks(own, stock.layout());
        let held = chunks.shared_with(stock.chunks());
        self.own_reach.push_back(held.end());
        let aged = self.own_reach.len() as u128 * TICK.as_millis() > self.grace.as_millis();
        let reach = if aged { self.own_reach.pop_front().unwrap_or(0) } else { 0 };
        let passed = chunks.shared_with(&(0..reach).into());
        let holes = f64::from(passed.without(&held).len());
        let (brought, owed) = self.account(own, peers.now.before(self.grace), overlay);
        let lane = &mut self.lanes[own];
        if peers.now >= lane.query_at
            && (holes > NOISE.max(HOLES * f64::from(passed.len()))
                || brought + NOISE < LAGGING * owed)
        {
            (lane.rounds, lane.query_at) = (lane.rounds + 1, peers.now + QUERY_GAP);
            peers.send(self.proposer, Message::Holding(self.block, held));
        }
    }

    /// The chunks that a lane has brought lately, and those that it should have by `time`.
    fn account(&self, at: usize, time: Time, overlay: &Overlay) -> (f64, f64) {
        let Lane { count, marks: [mark, ..], .. } = self.lanes[at];
        let owed = (self.healthy_at(time) - mark.healthy) * overlay.contacts.share(at);
        (f64::from(count - mark.count), owed)
    }

    fn diagnose(
        &self,
        at: usize,
        stock: &Stock,
        overlay: &Overlay,
        peers: &mut Peers,
    ) -> Option<Trouble> {
        let (lane, now) = (&self.lanes[at], peers.now);
        let Some((source, link)) = lane.source.and_then(|peer| Some((peer, peers.link(peer)?)))
        else {
            return Some(Trouble::NoSource);
        };
        let unheard = link.heard_at() < self.started_at;
        if link.doubts() >= 3 || (unheard && link.doubts() >= 2) {
            return Some(Trouble::NoSource);
        }
        let since = now.before(self.grace + link.rtt().unwrap_or_default() / 2);
        let (brought, owed) = self.account(at, since, overlay);
        let left = f64::from(stock.layout().n()) / self.lanes.len() as f64 * 0.8;
        let lagging = brought + NOISE < LAGGING * owed && f64::from(lane.count) < left;
        let gone_quiet = now - link.heard_at() > self.grace;
        if (unheard && now - self.started_at >= PROBE_AFTER) || (lagging && gone_quiet) {
            peers.probe(source);
        }
        let withheld = brought < WITHHOLDING * owed && !unheard;
        lagging.then_some(if withheld { Trouble::Withheld } else { Trouble::Slow })
    }

    /// A member has said what it holds. Moves its lane to it, if that would help.
    pub fn on_holding(
        &mut self,
        peer: PeerId,
        held: &IndexSet,
        stock: &Stock,
        overlay: &Overlay,
        peers: &mut Peers,
    ) {
        let (now, layout, lanes) = (peers.now, stock.layout(), overlay.epoch().lanes());
        let Some(at) = lanes.lane_of(peer).filter(|&at| !self.lanes[at].has_tried(peer)) else {
            return;
        };
        let was_asked = self.lanes[at].queried.contains(&peer);
        let Some(trouble) = self.lanes[at].trouble.filter(|_| was_asked) else { return };
        let missing = lanes.chunks(at, layout).without(stock.chunks());
        let (healthy, share) = (self.healthy_at(now), overlay.contacts.share(at));
        let in_transit = (healthy - self.healthy_at(now.before(self.grace))) * share;
        let ahead = f64::from(missing.shared_with(held).len());
        if trouble != Trouble::NoSource && ahead < NOISE.max(in_transit) {
            return;
        }

        let lane = &mut self.lanes[at];
        if let Some(old) = lane.source.replace(peer) {
            let answers = peers.link(old).is_some_and(|link| link.doubts() < 2);
            lane.left.push((old, trouble == Trouble::Withheld && answers));
            peers.send(old, Message::Stop(self.block));
        }
        lane.moved = Mark { count: lane.count, healthy };
        lane.marks = [lane.moved; 3];
        (lane.trouble, lane.rounds, lane.query_at) = (None, 0, now);
        peers.count(Incident::LaneMoved);
        peers.keep(peer);
        if let Some(session) = peers.session_mut(peer) {
            (session.boost, session.boost_until) = (2.0 * share, now + CATCH_UP);
        }
        peers.send(peer, stock.want(self.block, missing));
    }

    /// Once the block is in: remembers who delivered, and who did not though somebody else could.
    pub fn judge(&self, overlay: &Overlay, peers: &mut Peers) {
        let healthy = self.healthy_at(peers.now.before(self.grace));
        for (lane, at) in self.lanes.iter().zip(0..) {
            let owed = (healthy - lane.moved.healthy) * overlay.contacts.share(at);
            let brought = f64::from(lane.count - lane.moved.count);
            if let Some(source) = lane.source.filter(|_| brought >= NOISE.max(LAGGING * owed)) {
                peers.trust.commend(peers.now, source);
                let withheld = lane.left.iter().filter(|(_, withheld)| *withheld);
                withheld.for_each(|&(peer, _)| peers.trust.blame(peers.now, peer));
            }
        }
    }
}

impl Lane {
    fn has_tried(&self, peer: PeerId) -> bool {
        self.source == Some(peer) || self.left.iter().any(|&(old, _)| old == peer)
    }
}
