//! The roots that peers look for and this node lacks. Its chain may have their blocks.
//!
//! Anybody can make up a root, and the chain looks in its store for each one. The chain therefore hears of
//! only a few roots a second, and the askers take turns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_codec::Root;
use swell_types::bucket::Bucket;

use swell_types::seam::Command;
use swell_types::{Dropped, Event, PeerId, Time};

use crate::cx::Cx;
use crate::links;

/// The chain hears of this many roots a second, and of this many at one tick.
const REPORTS_PER_SECOND: f64 = 16.0;
const REPORTS_PER_TICK: usize = 4;
/// This many roots are remembered for each link.
const MAX_ROOTS: usize = 256;
/// A question that is not repeated is forgotten after this long.
const MEMORY: Duration = Duration::from_secs(16);
/// This many reports are remembered until the chain answers them, which is four minutes of them at least.
const MAX_UNANSWERED: usize = 4096;
/// A stranger's link is kept for this long, in which the chain can answer, during its first few turns.
const ANSWER_TIME: Duration = Duration::from_secs(2);
const FIRST_TURNS: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Question {
    stamp: u64,
    /// Its place among the asker's questions.
    order: u64,
    asked_at: Time,
    reported_at: Option<Time>,
    /// True if it has been asked since the chain last heard of the root.
    is_due: bool,
}

#[derive(Clone, Debug, Default)]
struct Asker {
    questions: BTreeMap<Root, Question>,
    asked: u64,
    turns: u32,
}

impl Asker {
    /// Roots that the chain has not heard of go first, in the order of asking.
    fn next(&self) -> Option<Root> {
        let due = self.questions.iter().filter(|(_, question)| question.is_due);
        due.min_by_key(|(_, it)| (it.reported_at, it.order)).map(|(&root, _)| root)
    }
}

#[derive(Clone, Debug)]
pub struct Wanted {
    askers: BTreeMap<PeerId, Asker>,
    /// The asker after the one that had the last turn.
    next_asker: PeerId,
    budget: Bucket,
    /// Each report and its asker, oldest first. The chain may answer every one.
    unanswered: VecDeque<(Root, PeerId)>,
}

impl Default for Wanted {
    fn default() -> Self {
        let budget = Bucket::new(REPORTS_PER_SECOND, Duration::from_millis(250));
        Self { askers: BTreeMap::new(), next_asker: PeerId(0), budget, unanswered: VecDeque::new() }
    }
}

impl Wanted {
    pub fn on_find(&mut self, cx: &mut Cx, peer: PeerId, root: Root, stamp: u64) {
        let asker = self.askers.entry(peer).or_default();
        asker.asked += 1;
        let new = Question {
            stamp,
            order: asker.asked,
            asked_at: cx.now,
            reported_at: None,
            is_due: true,
        };
        let question = asker.questions.entry(root).or_insert(new);
        *question = Question { order: question.order, reported_at: question.reported_at, ..new };
        if asker.questions.len() > MAX_ROOTS
            && let Some((&stalest, _)) = asker.questions.iter().min_by_key(|(_, it)| it.asked_at)
        {
            asker.questions.remove(&stalest);
            cx.command(Command::Dropped(Dropped::Wanted));
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.askers.remove(&peer);
    }

    /// True if most contacts look for this root.
    pub fn is_common(&self, cx: &Cx, root: Root) -> bool {
        let seeks = |peer: &PeerId| {
            self.askers.get(peer).is_some_and(|it| it.questions.contains_key(&root))
        };
        cx.share_of_contacts(seeks).is_majority()
    }

    /// Tells the chain of the next roots that this node still `lacks`.
    pub fn on_tick(&mut self, cx: &mut Cx, lacks: impl Fn(Root) -> bool) {
        for (&peer, asker) in &mut self.askers {
            asker.questions.retain(|_, question| cx.now - question.asked_at < MEMORY);
            if asker.turns < FIRST_TURNS && !links::is_follower(peer) && asker.next().is_some() {
                cx.command(Command::Keep(peer, ANSWER_TIME));
            }
        }
        let mut reported = 0;
        while reported < REPORTS_PER_TICK
            && self.budget.free_at() <= cx.now
            && let Some((peer, root)) = self.take_turn(cx.now)
        {
            if lacks(root) {
                reported += 1;
                self.budget.spend(cx.now, 1);
                self.unanswered.drain(..(self.unanswered.len() + 1).saturating_sub(MAX_UNANSWERED));
                self.unanswered.push_back((root, peer));
                cx.report(Event::Wanted(root));
            }
        }
    }

    /// The next asker and its root. One report serves everybody who has asked for that root.
    fn take_turn(&mut self, now: Time) -> Option<(PeerId, Root)> {
        let mut in_turn =
            self.askers.range(self.next_asker..).chain(self.askers.range(..self.next_asker));
        let (peer, root) = in_turn.find_map(|(&peer, asker)| Some((peer, asker.next()?)))?;
        self.next_asker = PeerId(peer.0 + 1);
        for asker in self.askers.values_mut() {
            if let Some(question) = asker.questions.get_mut(&root) {
                (question.reported_at, question.is_due) = (Some(now), false);
                asker.turns = asker.turns.saturating_add(1);
            }
        }
        Some((peer, root))
    }

    /// The chain has supplied a block. If that answers a report, returns the peers that have asked for it.
    pub fn on_supplied(&mut self, root: Root) -> Vec<PeerId> {
        let position = self.unanswered.iter().position(|report| report.0 == root);
        let Some((_, first)) = position.and_then(|at| self.unanswered.remove(at)) else {
            return Vec::new();
        };
        let waiting = self.askers.iter().filter(|(_, it)| it.questions.contains_key(&root));
        [first].into_iter().chain(waiting.map(|it| *it.0).filter(|&peer| peer != first)).collect()
    }

    /// The chain has had to fetch this block itself, so it had no answer to the reports so far.
    pub fn on_fetched(&mut self, root: Root) {
        self.unanswered.retain(|report| report.0 != root);
    }

    /// The block is here. Returns each peer that waits for it, with the stamp of its question.
    pub fn take_askers(&mut self, root: Root) -> Vec<(PeerId, u64)> {
        let askers = self.askers.iter_mut();
        askers.filter_map(|(&peer, it)| Some((peer, it.questions.remove(&root)?.stamp))).collect()
    }
}
