//! Watching the lanes of a live block, and moving one that does not flow.
//!
//! A lane is judged against the other lanes and the network's pace, and only a better source blames it.
//! When one lags, other contacts in it are asked what they hold. If they are no further on, the
//! trouble is upstream and moving would not help. One that says it is further on is asked for the lane,
//! beside the source. The lane moves, for this block, only when that *challenger* has outrun the source.
//! So a claim can make this node try a member, and cannot make it leave one. Nor can it make the node
//! wait: once anybody has failed the lane, challengers are tried side by side. If the source stops altogether, the
//! next member is tried without being asked what it holds.

mod earnings;
mod race;
mod substitute;

use std::cmp::max_by;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use self::earnings::Earnings;
use super::deficit::Deficit;
use crate::capacity::Capacity;
use crate::cx::Cx;
use crate::explain::Trouble;
use crate::label::Label;
use crate::overlay::{self, Overlay};
use crate::signal::{Service, Signal};
use crate::transfers::verified::Verified;
use crate::tunable::{millis, tunable};
use crate::wire::Message;
use crate::{BlockId, Epoch, IndexSet, PeerId, Time};

tunable! {
    /// A provider that has not been heard from this long into a block is probed.
    probe_after_ms = 50.0;
    /// A lane is compared with where the others were this long ago, since paths differ in length.
    grace_ms = 100.0;
    /// This much grace is added where uplink is scarce, because a move there overloads somebody else.
    scarce_grace_ms = 150.0;
    /// A lane lags if it has brought less than this share of what the others have.
    lagging = 0.6;
    /// A source has stopped if it has sent no packet at all while the other lanes' pace would have brought so many chunks.
    missed_chunks = 8.0;
    /// A source that brought less than this share was not merely slow.
    withholding = 0.25;
    /// However slow the others are, a healthy lane flows at this share of the network's pace. Otherwise
    /// liars that had every lane could all be slow together.
    least_pace = 0.75;
    /// A new source is granted this many times its lane's share, with which it catches up.
    catch_up_share = 2.0;
    /// Until it has sent a piece that could be checked, it is granted only this many.
    trial_share = 0.4;
    /// All such members together are granted this share of the downlink at most.
    all_trials_share = 0.2;
    /// The time over which a whole block is judged to have stalled.
    stall_ms = 600.0;
    /// The same for a block that comes by quotas.
    loaded_stall_ms = 1500.0;
    /// The first such time is longer. Liars may have the seeds and the lanes at first, and moving
    /// lanes gets round them much sooner than asking by name does.
    first_stall_ms = 1200.0;
    /// What is asked for by name and has not come takes at most this long on the downlink.
    window_ms = 400.0;
    /// A holder is slow if a batch takes this long, plus a round trip. Others are then asked instead.
    slow_ms = 400.0;
    /// A fetch of a whole block looks for more holders until so many have it and are not slow.
    holders = 6.0;
}

/// Differences of fewer chunks than this are noise, or of less than this share of a short lane.
const NOISE: f64 = 2.0;
const NOISE_SHARE: f64 = 0.125;
/// One of many lanes must be behind by this many times the noise. Its entries take up to 200 ms to copy each chunk.
const MANY_LANES_NOISE: f64 = 1.5;
/// A lane is judged on what it brought in the last two or three of these, so a lie that begins late shows.
const INTERVAL: Duration = Duration::from_millis(200);
/// The most earlier sources that a lane keeps track of.
const MAX_SOURCES: usize = 32;
/// The lanes' progress is remembered for this long, which is more than any grace and path.
const MEMORY: Duration = Duration::from_millis(800);
/// A lane that has brought this share of its chunks has little more to bring, and does not lag.
const NEARLY_DONE: f64 = 0.8;
/// Lane-mates have larger grants than providers, so our own lane counts for this much as a yardstick.
const OWN_LANE_WEIGHT: f64 = 0.5;

/// All that a [`LaneMonitor`] knows of other parts.
pub(super) struct View<'a> {
    /// The overlay of the block's epoch.
    pub overlay: &'a Overlay,
    pub peers: overlay::View<'a>,
    pub capacity: &'a Capacity,
    pub is_downlink_full: bool,
    /// The bytes a second at which all of this transfer should come, or zero if it is not meant to.
    pub pace: f64,
}

impl View<'_> {
    pub fn share(&self, lane: usize) -> f64 {
        self.overlay.contacts().share(lane)
    }

    /// How long a peer takes to answer a request while blocks flow.
    pub fn answer_time(&self, peer: PeerId) -> Duration {
        let contacts = self.overlay.contacts();
        let queue_ms = contacts.cost().queue_ms(contacts.claimed_downlink(peer));
        millis(2.0 * contacts.one_way_ms(peer, self.peers.links) + queue_ms)
    }
}

pub(super) struct LaneMonitor {
    tuning: Tuning,
    pub block: BlockId,
    epoch: Arc<Epoch>,
    proposer: Option<PeerId>,
    started_at: Time,
    grace: Duration,
    noise: f64,
    pub is_items: bool,
    interval_ends_at: Time,
    lanes: Vec<Lane>,
    history: VecDeque<Progress>,
    racing: Racing,
    earnings: Earnings,
}

/// The troubled lanes that may have challengers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Racing {
    All,
    WithoutSource,
    None,
}

/// How far the block had come at one tick.
#[derive(Clone, Copy, Default)]
struct Progress {
    at: Time,
    /// The count of a lane that flows, scaled to the whole block.
    shown: f64,
    /// The least that the network's pace should have brought. It begins below zero, by the grace.
    paced: f64,
}

impl Progress {
    fn healthy(self) -> f64 {
        self.shown.max(self.paced)
    }
}

#[derive(Default)]
struct Lane {
    source: Option<PeerId>,
    /// Whether any source has sent anything.
    is_delivering: bool,
    /// Whether its source has been seen to stop, and has relayed nothing since.
    has_stopped: bool,
    has_moved: bool,
    /// The member that sends it unasked while its source sends nothing: the provider that was left as the block began.
    stand_in: Option<PeerId>,
    /// When its source was asked for this block in particular.
    asked_at: Option<Time>,
    /// Oldest first. Each is a contact in the lane. A silent one costs nothing, and may be honest and busy.
    challengers: Vec<Challenger>,
    count: u32,
    /// If the block has a quota, the chunks that the lane is to bring, and those of them that have not come.
    owed: Option<(u32, u32)>,
    /// When the present source took over.
    moved: Mark,
    /// At the ends of the last intervals, oldest first.
    marks: [Mark; 3],
    trouble: Option<Trouble>,
    query_at: Time,
    /// The members that were last asked. A volunteer is most likely a liar.
    queried: Vec<PeerId>,
    attempts: u32,
    /// What those members have said that they hold, until it is acted on.
    claims: VecDeque<(PeerId, IndexSet)>,
    /// The members that have been told to stop, and how each did.
    left: Vec<(PeerId, Showing)>,
}

/// A member that has been asked for a lane beside its source.
struct Challenger {
    peer: PeerId,
    /// When others may be tried instead, if it has not won.
    late_at: Time,
    /// Whether it claimed chunks that this node lacks, and so owes an answer.
    has_claimed: bool,
    /// Its new chunks less the source's, from its first piece on.
    lead: Option<i32>,
}

/// How a member did before it was told to stop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Showing {
    /// It was slow or needless, or has stopped answering.
    Blameless,
    /// It stopped in the middle of the block, and still answered. An honest member may have been busy.
    Stopped,
    /// It brought next to nothing, which may have been the fault of the lane's entries.
    Poor,
    /// It answered, and sent nothing that it claimed or that another had. It is not asked again.
    Silent,
}

/// A lane's count at some moment, and how far the block had come by then.
#[derive(Clone, Copy, Default)]
struct Mark {
    count: u32,
    progress: Progress,
}

impl LaneMonitor {
    pub fn new(now: Time, label: impl Into<Label>, overlay: &Overlay, tuning: Tuning) -> Self {
        let label = label.into();
        let contacts = overlay.contacts();
        let proposer = label.proposer().and_then(|key| contacts.epoch().find(&key));
        let lane_chunks = f64::from(label.commitment().layout().n()) / contacts.lane_count() as f64;
        let lane = |lane| Lane {
            source: overlay.provider(lane).filter(|&provider| Some(provider) != proposer),
            ..Lane::default()
        };
        Self {
            tuning,
            block: label.id(),
            epoch: contacts.epoch().clone(),
            proposer,
            started_at: now,
            grace: millis(tuning.grace_ms + tuning.scarce_grace_ms * contacts.cost().scarcity()),
            noise: NOISE.min(NOISE_SHARE * lane_chunks),
            is_items: label.is_items(),
            interval_ends_at: now + INTERVAL,
            lanes: (0..contacts.lane_count()).map(lane).collect(),
            history: VecDeque::new(),
            racing: Racing::All,
            earnings: Earnings::of(contacts),
        }
    }

    pub fn epoch(&self) -> &Epoch {
        &self.epoch
    }

    pub fn proposer(&self) -> Option<PeerId> {
        self.proposer
    }

    /// A lane's source, unless the lane has moved to a member that sends only what is named.
    pub fn provider(&self, lane: usize) -> Option<PeerId> {
        self.lanes[lane].source.filter(|_| !self.lanes[lane].has_moved)
    }

    /// Notes how much of its quota each lane has yet to bring. A race takes two round trips and a request for the
    /// deficit one, so a young block races only a lane that has no source, and only until it can ask.
    pub fn follow_quota(&mut self, now: Time, deficit: &Deficit, view: &View) {
        self.racing = match (deficit.shows_rates(now), deficit.can_repair()) {
            (true, _) => Racing::All,
            (false, false) => Racing::WithoutSource,
            (false, true) => Racing::None,
        };
        for (at, lane) in self.lanes.iter_mut().enumerate() {
            lane.owed = Some(deficit.owed(at, view.share(at)));
        }
    }

    pub fn sources(&self) -> impl Iterator<Item = PeerId> {
        self.lanes.iter().flat_map(Lane::senders)
    }

    /// What is granted to those senders that have no standing share, or need more than that. A claim
    /// earns a small share, of a small whole, and only until the answer is due.
    pub fn shares(&self, now: Time, overlay: &Overlay) -> Vec<(PeerId, f64)> {
        let Tuning { catch_up_share, trial_share, all_trials_share, .. } = self.tuning;
        let (mut shares, mut trials) = (Vec::new(), Vec::new());
        for (at, lane) in self.lanes.iter().enumerate() {
            let share = overlay.contacts().share(at);
            let source =
                lane.source.filter(|&it| lane.has_moved || overlay.provider(at) != Some(it));
            let times = if lane.has_moved { catch_up_share } else { 1.0 };
            shares.extend(source.map(|peer| (peer, times * share)));
            shares.extend(lane.stand_in.filter(|_| !lane.is_delivering).map(|peer| (peer, share)));
            for it in &lane.challengers {
                if it.lead.is_some() {
                    shares.push((it.peer, catch_up_share * share));
                } else if !it.is_overdue(now) {
                    trials.push((it.peer, trial_share * share));
                }
            }
        }
        let scale = (all_trials_share / trials.iter().map(|(_, it)| it).sum::<f64>()).min(1.0);
        shares.extend(trials.into_iter().map(|(peer, share)| (peer, scale * share)));
        shares
    }

    /// A new chunk of a lane has come.
    pub fn on_chunk(&mut self, peer: PeerId, lane: usize) {
        self.earnings.on_chunk(peer);
        let lane = &mut self.lanes[lane];
        lane.count += 1;
        for challenger in &mut lane.challengers {
            let gain = i32::from(peer == challenger.peer) - i32::from(Some(peer) == lane.source);
            challenger.lead = challenger.lead.map(|lead| lead + gain);
        }
    }

    /// Forgets how the lanes have done so far, since the block was waiting behind another.
    pub fn reset(&mut self) {
        self.history.clear();
        for lane in &mut self.lanes {
            lane.count = 0;
            lane.moved = Mark::default();
            lane.marks = Default::default();
            lane.challengers.iter_mut().for_each(|challenger| challenger.has_claimed = false);
            lane.trouble = None;
        }
    }

    /// A subscription that moved just as the block began can leave two members sending one lane.
    /// The second is stopped once the first is seen to deliver.
    pub fn on_relayed(&mut self, cx: &mut Cx, peer: PeerId, lane: usize) {
        let lane = &mut self.lanes[lane];
        if lane.source == Some(peer) {
            (lane.is_delivering, lane.has_stopped) = (true, false);
        } else if let Some(challenger) = lane.challengers.iter_mut().find(|c| c.peer == peer) {
            challenger.lead.get_or_insert(0);
        } else if let Some((_, showing)) = lane.left.iter_mut().rfind(|(old, _)| *old == peer) {
            if *showing == Showing::Silent {
                *showing = Showing::Blameless;
            }
        } else if lane.is_delivering && lane.left.len() < MAX_SOURCES {
            lane.dismiss(cx, self.block, peer, Showing::Blameless);
        } else if lane.source.is_some() {
            lane.stand_in.get_or_insert(peer);
        }
    }

    fn progress_at(&self, time: Time) -> Progress {
        self.history.iter().rev().find(|progress| progress.at <= time).copied().unwrap_or_default()
    }

    pub fn tick(&mut self, cx: &mut Cx, held: &Verified, view: &View) {
        let contacts = view.overlay.contacts();
        let my_lane = contacts.my_lane().expect("only a member receives a block live");
        self.note_progress(cx.now, held, view);
        for at in (0..self.lanes.len()).filter(|&at| at != my_lane) {
            self.settle(cx, at, view);
            self.lanes[at].trouble = self.diagnose(cx, at, held, view).filter(|&trouble| {
                self.racing == Racing::All
                    || (self.racing == Racing::WithoutSource && trouble == Trouble::NoSource)
            });
            self.challenge(cx, at, held, view);
            match self.lanes[at].trouble {
                Some(trouble) if self.lanes[at].is_open(cx.now) => {
                    self.query(cx, at, trouble, view)
                }
                Some(_) => {}
                None => self.lanes[at].claims.clear(),
            }
            if self.lanes[at].has_stopped {
                self.try_next(cx, at, held, view);
            }
        }
    }

    fn note_progress(&mut self, now: Time, held: &Verified, view: &View) {
        let contacts = view.overlay.contacts();
        let scale = |(at, lane): (usize, &Lane)| {
            let weight = if contacts.my_lane() == Some(at) { OWN_LANE_WEIGHT } else { 1.0 };
            weight * f64::from(lane.count) / contacts.share(at)
        };
        let mut scaled: Vec<f64> = self.lanes.iter().enumerate().map(scale).collect();
        scaled.sort_by(f64::total_cmp);
        // Checked chunks cannot be faked, so even one lane that flows shows that the block does.
        let shown = scaled[scaled.len() * 2 / 3].max(scaled[scaled.len() - 1] / 2.0);
        let rate = self.tuning.least_pace * view.pace / held.layout().chunk_bytes() as f64;
        let most = held.layout().k();
        let paced = self.history.back().map_or(-rate * self.grace.as_secs_f64(), |last| {
            (last.paced + rate * (now - last.at).as_secs_f64()).min(most.into())
        });
        let progress = Progress { at: now, shown, paced };
        while self.history.pop_front_if(|progress| now - progress.at > MEMORY).is_some() {}
        self.history.push_back(progress);
        if now >= self.interval_ends_at {
            self.interval_ends_at = now + INTERVAL;
            for lane in &mut self.lanes {
                lane.marks = [lane.marks[1], lane.marks[2], Mark { count: lane.count, progress }];
            }
        }
    }

    /// The chunks that a lane has brought, and those that it should have by `time`, by this `measure`. They are counted
    /// over the last intervals or since its source took over, whichever looks worse.
    fn account(
        &self,
        at: usize,
        time: Time,
        measure: fn(Progress) -> f64,
        view: &View,
    ) -> (f64, f64) {
        let Lane { count, moved, marks: [recent, ..], .. } = self.lanes[at];
        let since = |mark: Mark| {
            let owed = (measure(self.progress_at(time)) - measure(mark.progress)) * view.share(at);
            (f64::from(count - mark.count), owed)
        };
        let shortfall = |(brought, owed): &(f64, f64)| self.tuning.lagging * owed - brought;
        max_by(since(recent), since(moved), |a, b| shortfall(a).total_cmp(&shortfall(b)))
    }

    /// Whether a source that was delivering has sent no packet at all since `heard_at`, while the other lanes have gone on.
    /// It has done well until then, so an average would show its death only much later. On a full downlink
    /// a second source would gain nothing, and honest ones pause while they serve other blocks.
    fn has_stopped(&self, now: Time, at: usize, heard_at: Time, view: &View) -> bool {
        let gained =
            self.progress_at(now.before(self.grace)).shown - self.progress_at(heard_at).shown;
        !view.is_downlink_full
            && self.lanes[at].is_delivering
            && gained * view.share(at) > self.tuning.missed_chunks
    }

    fn diagnose(
        &mut self,
        cx: &mut Cx,
        at: usize,
        held: &Verified,
        view: &View,
    ) -> Option<Trouble> {
        let now = cx.now;
        let lane = &self.lanes[at];
        let Some((source, link)) =
            lane.source.and_then(|peer| Some((peer, view.peers.links.get(peer)?)))
        else {
            return Some(Trouble::NoSource);
        };
        let is_unheard = link.heard_at() < self.started_at;
        if link.unanswered_probes() >= if is_unheard { 2 } else { 3 } {
            return Some(Trouble::NoSource);
        }
        let then = now.before(self.grace + link.rtt().unwrap_or_default() / 2);
        let (brought, owed) = self.account(at, then, Progress::healthy, view);
        let most = NEARLY_DONE * f64::from(held.layout().n()) / self.lanes.len() as f64;
        let is_nearly_done = lane.owed.map_or(f64::from(lane.count) >= most, |(all, left)| {
            f64::from(all - left) >= NEARLY_DONE * f64::from(all)
        });
        let gain = if view.overlay.contacts().has_many_lanes() { MANY_LANES_NOISE } else { 1.0 };
        let is_lagging =
            brought + gain * self.noise < self.tuning.lagging * owed && !is_nearly_done;
        if !is_nearly_done && self.has_stopped(now, at, link.heard_at(), view) {
            cx.raise(Signal::Probe(source));
            self.lanes[at].has_stopped = true;
            return Some(Trouble::NoSource);
        }
        if (is_unheard && now - self.started_at >= millis(self.tuning.probe_after_ms))
            || (is_lagging && now - link.heard_at() > self.grace)
        {
            cx.raise(Signal::Probe(source));
        }
        let is_withheld = brought < self.tuning.withholding * owed && !is_unheard;
        // On a full downlink, what one lane gained the others would lose, and they would move in turn.
        let could_gain = is_withheld || !view.is_downlink_full;
        let trouble = if is_withheld { Trouble::Withheld } else { Trouble::Slow };
        (is_lagging && could_gain).then_some(trouble)
    }

    /// Once the block is in: says who delivered, and who did not though somebody else could. If no seeds
    /// came to our own lane, the proposer may have sent none, and nobody is blamed.
    pub fn finish(&self, cx: &mut Cx, view: &View) {
        let healthy = self.progress_at(cx.now.before(self.grace)).healthy();
        let is_seeded =
            view.overlay.contacts().my_lane().is_some_and(|at| self.lanes[at].count > 0);
        self.earnings.settle(cx, self.proposer, view);
        for (at, lane) in self.lanes.iter().enumerate() {
            let owed = (healthy - lane.moved.progress.healthy()) * view.share(at);
            let brought = f64::from(lane.count - lane.moved.count);
            let source =
                lane.source.filter(|_| brought >= self.noise.max(self.tuning.lagging * owed));
            if let Some(source) = source {
                cx.raise(Signal::Service(source, Service::Delivered));
            }
            let now = cx.now;
            let challengers = lane.challengers.iter().map(|c| (c.peer, c.showing(now, view)));
            for (peer, showing) in
                lane.left.iter().copied().chain(challengers).filter(|_| is_seeded)
            {
                let was_replaced = source.is_some_and(|source| source != peer);
                if showing == Showing::Silent || (showing == Showing::Poor && was_replaced) {
                    cx.raise(Signal::Service(peer, Service::Withheld));
                } else if showing == Showing::Stopped && was_replaced {
                    cx.raise(Signal::Service(peer, Service::Late));
                }
            }
        }
    }
}

impl Lane {
    /// The members that have been told to send.
    fn senders(&self) -> impl Iterator<Item = PeerId> {
        self.source.into_iter().chain(self.challengers.iter().map(|challenger| challenger.peer))
    }

    fn dismiss(&mut self, cx: &mut Cx, block: BlockId, peer: PeerId, showing: Showing) {
        self.left.push((peer, showing));
        cx.send(peer, Message::Stop(block));
    }
}

impl Challenger {
    fn is_overdue(&self, now: Time) -> bool {
        self.has_claimed && self.lead.is_none() && now > self.late_at
    }

    fn showing(&self, now: Time, view: &View) -> Showing {
        if self.is_overdue(now) && view.peers.links.answers(self.peer) {
            Showing::Silent
        } else {
            Showing::Blameless
        }
    }
}

#[cfg(test)]
mod tests;
