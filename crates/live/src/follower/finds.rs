//! Which of custody's orders a follower asks its upstreams for next.
//!
//! An upstream feeds only a few blocks at a time, and live ones need most of those places. So old blocks
//! are asked for as earlier ones finish: clients' and relays' first, and then those for repair. Among equals, the root
//! that was asked for longest ago goes first, so that roots which nobody has cannot hold up the others.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;

use super::{Follower, LATE, Reason, STALLED};
use crate::Time;
use crate::bucket::Bucket;
use crate::seam::{Fetch, Priority};
use crate::serving::MAX_FEEDS;

/// Old blocks are asked for until so many are under way, which leaves room for live ones.
pub(super) const MAX_OLD: usize = MAX_FEEDS / 2;
/// So many of them may be for repair.
pub(super) const MAX_REPAIRS: usize = MAX_OLD / 2;
/// A question holds a place for this long. A client's root is then asked for again.
const ANSWER_TIME: Duration = Duration::from_millis(250);
/// A root for repair is asked for again after this long, and then after twice as long each time, up to 32 s.
const FIRST_RETRY: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 4;
/// The roots that are asked for in a second. Each costs three messages, of the 200 that an upstream takes.
const ROOTS_PER_S: f64 = 40.0;
/// News that could free a place is acted on no more often than this.
const PASS_GAP: Duration = Duration::from_millis(10);

pub(super) struct Finds {
    /// When each ordered root was last asked for, and how often it has been.
    asked: BTreeMap<Root, (Time, u32)>,
    budget: Bucket,
    passed_at: Time,
    pub due_at: Time,
}

impl Finds {
    pub fn new() -> Self {
        let budget = Bucket::new(ROOTS_PER_S, ANSWER_TIME);
        Self { asked: BTreeMap::new(), budget, passed_at: Time::ZERO, due_at: Time::NEVER }
    }

    pub fn wake(&mut self) {
        self.due_at = self.due_at.min(self.passed_at + PASS_GAP);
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
        self.finds.asked.remove(&root);
        self.wake();
    }

    /// Asks the upstreams for those of the `lacking` roots whose turn has come.
    pub fn find(&mut self, now: Time, lacking: BTreeMap<Root, &Fetch>) {
        (self.finds.passed_at, self.finds.due_at) = (now, Time::NEVER);
        self.finds.asked.retain(|root, _| lacking.contains_key(root));
        if !self.has_source() {
            return;
        }
        let queued = Vec::from_iter(self.upstreams.iter().flat_map(|it| it.queued()));
        let is_coming = |root: Root, fetch: &Fetch| match self.arrival(root) {
            Some(it) => it.is_gathered() || now < it.find_at.min(it.gained_at + STALLED),
            None => fetch.priority == Priority::Repair && queued.contains(&root),
        };
        let due = lacking.iter().filter(|&(&root, it)| {
            self.finds.is_due(now, it, self.arrival(root).is_some()) && !is_coming(root, it)
        });
        let mut due = Vec::from_iter(due.map(|(&root, fetch)| {
            let asked_at = self.finds.asked.get(&root).map(|&(at, _)| at);
            (
                fetch.priority == Priority::Repair,
                asked_at,
                fetch.priority,
                fetch.header.map(|it| it.slot),
                root,
            )
        }));
        due.sort_unstable();

        let open = self.finds.asked.iter().filter(|(_, (at, _))| now - *at < ANSWER_TIME);
        let open = open.filter(|&(&root, _)| self.arrival(root).is_none()).count();
        let old = self.arrivals.iter().filter(|it| it.reason == Reason::Ordered).count();
        // Live blocks that wait for their proposer's cap must not keep every client out.
        let mut room = MAX_OLD.saturating_sub(self.arrivals.len()).max(1).saturating_sub(open);
        let mut repair_room =
            MAX_REPAIRS.saturating_sub(old + open).max(usize::from(old == 0 && room == 0));
        for (is_repair, .., root) in due {
            if self.finds.budget.free_at() > now {
                self.finds.due_at = self.finds.budget.free_at().max(now + PASS_GAP);
                break;
            }
            let places = if is_repair { &mut repair_room } else { &mut room };
            match self.arrivals.iter_mut().find(|it| it.id.root == root) {
                Some(arrival) => arrival.find_at = now + LATE,
                None if *places == 0 => continue,
                None => *places -= 1,
            }
            self.finds.budget.spend(now, 1);
            let asked = self.finds.asked.entry(root).or_insert((now, 0));
            *asked = (now, asked.1.saturating_add(1));
            self.upstreams.iter_mut().for_each(|upstream| upstream.find(root));
        }
    }
}
