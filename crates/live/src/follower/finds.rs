//! Which of custody's orders a follower asks its upstreams for next.
//!
//! An upstream feeds only a few blocks at a time, and live ones need most of those places. So old blocks
//! are asked for as earlier ones finish: clients' and relays' first, and then those for repair. Among equals, the root
//! that was asked for longest ago goes first, so that roots which nobody has cannot hold up the others. But a question can
//! be lost, and so can the block that it began. So a few questions are *recalls*, by which a root regains its place.
//! Roots also become known in any order. So a client's root needs no free place if a later one has taken its turn.
//!
//! Each upstream has its own places and its own record of questions. So a liar that fills its places holds up no other.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;

use super::arrival::Arrival;
use super::upstream::Upstream;
use super::{Follower, LATE, Reason, STALLED};
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::seam::{Fetch, Priority};
use crate::serving::MAX_FEEDS;
use crate::wire::Message;
use crate::wire::relay::Small;
use crate::{PeerId, Time};

/// Old blocks are asked for until so many are under way, which leaves room for live ones.
pub(super) const MAX_OLD: usize = MAX_FEEDS / 2;
/// So many of them may be for repair.
pub(super) const MAX_REPAIRS: usize = MAX_OLD / 2;
/// So many roots at a time may pass later ones without a place. The second keeps the upstream busy between them.
const MAX_PASSING: usize = 2;
/// A question holds a place for this long. A client's root is then asked for again.
const ANSWER_TIME: Duration = Duration::from_millis(250);
/// A root for repair is asked for again after this long, and then after twice as long each time, up to 32 s.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 4;
/// The roots that are asked for in a second. Each costs three messages, of the 200 that an upstream takes.
const ROOTS_PER_S: f64 = 40.0;
/// So many sources are asked for old blocks while no named upstream answers.
const OTHER_KEEPERS: usize = 3;
/// News that could free a place is acted on no more often than this.
const PASS_GAP: Duration = Duration::from_millis(10);

/// When the orders were last gone through, and when they next are.
pub(super) struct Finds {
    passed_at: Time,
    pub due_at: Time,
}

impl Finds {
    pub fn new() -> Self {
        Self { passed_at: Time::ZERO, due_at: Time::NEVER }
    }

    pub fn wake(&mut self) {
        self.due_at = self.due_at.min(self.passed_at + PASS_GAP);
    }
}

/// The questions for roots that one upstream has been sent.
pub(super) struct Questions {
    /// When each ordered root was last asked for, and how often it has been since it was last on offer.
    asked: BTreeMap<Root, (Time, u32)>,
    recalled_at: Time,
    budget: Bucket,
}

impl Questions {
    pub fn new() -> Self {
        let budget = Bucket::new(ROOTS_PER_S, ANSWER_TIME);
        Self { asked: BTreeMap::new(), recalled_at: Time::ZERO, budget }
    }

    /// True if a root that has been asked for may regain its place. Its wait doubles with each question in vain.
    fn may_recall(&self, now: Time, root: Root) -> bool {
        let has_rested = |&(at, count): &(Time, u32)| {
            now - at >= ANSWER_TIME.saturating_mul(2_u32.saturating_pow(count))
        };
        now - self.recalled_at >= ANSWER_TIME && self.asked.get(&root).is_some_and(has_rested)
    }

    /// True if this block needs no question now. One that gains slowly does, since a liar may be dripping it.
    fn is_coming(&self, now: Time, arrival: &Arrival) -> bool {
        let asked_at = self.asked.get(&arrival.id.root).map_or(Time::ZERO, |&(at, _)| at);
        let late_at = arrival.began_at.max(asked_at) + LATE;
        arrival.is_gathered() || now < late_at.min(arrival.gained_at + STALLED)
    }

    /// A repair does not back off once an upstream `has_offered` its root.
    fn is_due(&self, now: Time, fetch: &Fetch, has_offered: bool) -> bool {
        self.asked.get(&fetch.commitment.root()).is_none_or(|&(at, count)| match fetch.priority {
            Priority::Repair if has_offered => now - at >= LATE,
            Priority::Repair => now - at >= FIRST_RETRY * (1 << (count - 1).min(MAX_DOUBLINGS)),
            _ => now - at >= ANSWER_TIME,
        })
    }
}

impl Follower {
    /// A root has a new order, which does not wait out the back-off of an earlier one.
    pub fn on_order(&mut self, root: Root) {
        self.upstreams.iter_mut().for_each(|it| _ = it.questions.asked.remove(&root));
        self.wake();
    }

    /// The sources that are asked for old blocks: the named ones that answer, or else a few others.
    pub fn keepers(&self) -> Vec<PeerId> {
        let named = Vec::from_iter(self.named().iter().filter(|it| it.answers()).map(|it| it.peer));
        let others = self.seated().filter(|it| it.answers()).take(OTHER_KEEPERS).map(|it| it.peer);
        if named.is_empty() { others.collect() } else { named }
    }

    /// The sources that are asked for certificates, which prove themselves: the named ones, and two others while none of those
    /// answers. A relay takes the parents of its own stripe, so that a request climbs one tree and does not flood them all.
    pub fn certifiers(&self) -> Vec<PeerId> {
        let is_alone = !self.named().iter().any(Upstream::answers);
        let mut others = Vec::from_iter(self.seated().filter(|it| is_alone && !it.is_named()));
        others.sort_by_key(|it| (!it.is_validator, it.small() != Small::Whole));
        self.named().iter().chain(others.into_iter().take(2)).map(|it| it.peer).collect()
    }

    /// Asks each of the [`keepers`](Self::keepers) for the `lacking` roots whose turn has come there.
    pub fn find(&mut self, cx: &Cx, lacking: BTreeMap<Root, &Fetch>) {
        (self.finds.passed_at, self.finds.due_at) = (cx.now, Time::NEVER);
        for upstream in &mut self.upstreams {
            upstream.questions.asked.retain(|root, _| lacking.contains_key(root));
        }
        for peer in self.keepers().into_iter().filter(|_| !lacking.is_empty()) {
            let upstream = &mut self.upstreams[peer.index()];
            restore_order(cx, upstream, &lacking, &self.arrivals);
            let due_at = find_at(cx.now, upstream, &lacking, &self.arrivals);
            self.finds.due_at = self.finds.due_at.min(due_at);
        }
    }
}

/// Moves back the late old blocks, if a more urgent one waits behind them at this upstream.
fn restore_order(
    cx: &Cx,
    upstream: &mut Upstream,
    lacking: &BTreeMap<Root, &Fetch>,
    arrivals: &[Arrival],
) {
    let now = cx.now;
    let waits = |root: &Root| {
        let arrival = arrivals.iter().find(|it| it.id.root == *root && now - it.began_at > LATE);
        arrival.is_some_and(|it| it.reason == Reason::Ordered && !it.is_gathered())
    };
    let waiting = upstream.asks.owed_in_order().filter(waits);
    let mut line = Vec::from_iter(waiting.filter_map(|it| Some((lacking.get(&it)?.priority, it))));
    let mut rest = line.clone().into_iter();
    line.sort_by_key(|&(priority, _)| priority);
    let in_order = line.iter().take_while(|&&it| rest.any(|other| other == it)).count();
    // Only an upstream that is sending has a queue.
    let is_busy = now - upstream.served_at() < STALLED;
    if is_busy && upstream.questions.budget.free_at() <= now && in_order < line.len() {
        upstream.questions.budget.spend(now, line.len() - in_order);
        for &(_, root) in &line[in_order..] {
            let arrival = arrivals.iter().find(|it| it.id.root == root);
            arrival.into_iter().for_each(|it| upstream.put_last(cx, root, &it.held));
        }
    }
}

/// Asks one upstream. Returns when it can be asked for more, if only its budget has ended the pass.
fn find_at(
    now: Time,
    upstream: &mut Upstream,
    lacking: &BTreeMap<Root, &Fetch>,
    arrivals: &[Arrival],
) -> Time {
    let arrival = |root| arrivals.iter().find(|it| it.id.root == root);
    let (questions, queued) = (&upstream.questions, Vec::from_iter(upstream.asks.queued()));
    let is_coming = |root: Root, fetch: &Fetch| match arrival(root) {
        Some(it) => questions.is_coming(now, it),
        None => fetch.priority == Priority::Repair && queued.contains(&root),
    };
    let due = lacking.iter().filter(|&(&root, it)| {
        questions.is_due(now, it, arrival(root).is_some()) && !is_coming(root, it)
    });
    let mut due = Vec::from_iter(due.map(|(&root, fetch)| {
        let asked_at = questions.asked.get(&root).map(|&(at, _)| at);
        let slot = fetch.header.map(|it| it.slot);
        (fetch.priority == Priority::Repair, asked_at, fetch.priority, slot, root)
    }));
    due.sort_unstable();
    let waiting = due.iter().enumerate().filter(|&(_, &(is_repair, asked_at, .., root))| {
        !is_repair
            && arrival(root).is_none()
            && (asked_at.is_none() || questions.may_recall(now, root))
    });
    let first = waiting.min_by_key(|&(_, &(_, _, priority, slot, _))| (priority, slot));
    let most_urgent = first.map(|(_, &(_, _, priority, _, root))| (priority, root));
    let recall = first.and_then(|(at, &(_, asked_at, .., root))| asked_at.and(Some((at, root))));
    recall.into_iter().for_each(|(at, _)| due[..=at].rotate_right(1));

    let open = questions.asked.iter().filter(|(_, (at, _))| now - *at < ANSWER_TIME);
    let open = Vec::from_iter(open.map(|(&root, _)| root).filter(|&it| arrival(it).is_none()));
    let placed =
        || arrivals.iter().filter(|it| it.is_gathered() || upstream.is_asked_for(it.id.root));
    let old = placed().filter(|it| it.reason == Reason::Ordered).count();
    let priority_of = |root: &Root| Some(lacking.get(root)?.priority);
    let fetched = placed().filter(|it| it.reason == Reason::Ordered && !it.is_gathered());
    let fetched = Vec::from_iter(fetched.filter_map(|it| priority_of(&it.id.root)));
    let passing = most_urgent.filter(|&(priority, _)| {
        let others = fetched.iter().copied().chain(open.iter().filter_map(priority_of));
        fetched.iter().any(|&it| it > priority && matches!(it, Priority::Client(_)))
            && others.filter(|&it| it <= priority).count() < MAX_PASSING
    });
    let open = open.len();
    // Live blocks must not keep every client out. One block at a time is enough, and more would push out earlier ones.
    let has_client = placed().any(|it| {
        it.reason == Reason::Ordered
            && it.is_gaining(now)
            && !it.is_gathered()
            && lacking.get(&it.id.root).is_some_and(|it| it.priority != Priority::Repair)
    });
    let free = MAX_OLD.saturating_sub(placed().count());
    let mut room = free.max(usize::from(!has_client)).saturating_sub(open);
    // An old block takes a part of the link from live ones, so repair waits while those are queued.
    let is_behind = now - upstream.served_at() < ANSWER_TIME
        && placed().any(|it| it.reason == Reason::Live && now - it.began_at > LATE);
    let mut repair_room = match is_behind {
        true => 0,
        false => MAX_REPAIRS.saturating_sub(old + open).max(usize::from(old == 0 && room == 0)),
    };
    for (is_repair, .., root) in due {
        let Questions { asked, recalled_at, budget } = &mut upstream.questions;
        if budget.free_at() > now {
            return budget.free_at().max(now + PASS_GAP);
        }
        let places = if is_repair { &mut repair_room } else { &mut room };
        match arrival(root) {
            Some(_) => {}
            None if *places == 0 && passing.is_none_or(|it| it.1 != root) => continue,
            None => *places = places.saturating_sub(1),
        }
        budget.spend(now, 1);
        let asked = asked.entry(root).or_insert((now, 0));
        let is_offered = !is_repair && arrival(root).is_some();
        *asked = (now, if is_offered { 1 } else { asked.1.saturating_add(1) });
        if recall.is_some_and(|(_, recalled)| recalled == root) {
            *recalled_at = now;
        }
        upstream.send(Message::WatchRoot(root));
    }
    Time::NEVER
}
