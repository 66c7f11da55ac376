//! The work of repair: one job for each root of which something is owed and not held.
//!
//! A job ends only when nothing is missing or owed. Jobs that gain nothing take turns, so that blocks which
//! nobody has cannot starve the others. Readiness waits for a job only as long as there is reason to hope.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeFrom;
use std::time::Duration;

use swell_codec::{Commitment, Root};
use swell_types::seam::{Fetch, Goal, Priority, Progress};
use swell_types::{Header, IndexSet, PeerId, Slot, Time};

use crate::cx::Cx;

const MAX_FETCHES: usize = 128;
const MAX_LISTERS: usize = 8;
/// So many offered blocks of one peer may wait for their fetch: before it has delivered one, and afterwards.
const OFFERS_PER_PEER: [usize; 2] = [4, 256];
/// A fetch that gains nothing for this long makes way for others, and then rests twice as long each time.
const TURN: Duration = Duration::from_secs(12);
const FIRST_REST: Duration = Duration::from_millis(500);
const MAX_REST_DOUBLINGS: u32 = 6;
/// Readiness waits this long for a block that no peer offers.
const PATIENCE: Duration = Duration::from_secs(12);
/// A search through relays, for a holder that cannot be dialled, takes this much longer for each validator.
const PATIENCE_PER_VALIDATOR: Duration = Duration::from_millis(100);
/// Readiness waits this long for a holder that is slow or out of reach. It is also each lister's budget:
/// the time for which none of the blocks that it has listed may gain a chunk.
pub const LONG_PATIENCE: Duration = Duration::from_secs(60);

/// What is missing of one root.
#[derive(Clone, Debug)]
pub struct Need {
    pub commitment: Commitment,
    /// With no header, the block is in no peer's list, and its holders must be sought.
    pub header: Option<Header>,
    pub goal: Goal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Resting { until: Time },
    Fetching { idle: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    /// Readiness does not depend on the job.
    Background,
    /// Only the drain of this peer depends on the job.
    Offered(PeerId),
    Awaited,
    /// The job has gained nothing within its patience.
    Unobtainable,
}

#[derive(Clone, Debug)]
struct Job {
    need: Need,
    phase: Phase,
    wait: Wait,
    listers: Vec<PeerId>,
    progress: Progress,
    /// The most checked chunks that any fetch has reached.
    best: u32,
    /// The time spent on fetching since the last gain.
    stalled: Duration,
    turns: u32,
    /// Once they have been asked, the peers that say they have the whole block.
    whole_at: Option<IndexSet>,
}

impl Job {
    /// True if readiness waits for a pin that only a relay could bring.
    fn awaits_relay(&self) -> bool {
        self.wait == Wait::Awaited && self.need.header.is_none() && self.listers.is_empty()
    }

    fn offerer(&self) -> Option<PeerId> {
        if let Wait::Offered(peer) = self.wait { Some(peer) } else { None }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Jobs {
    all: BTreeMap<Root, Job>,
    /// The roots that are being fetched, in the order in which they began.
    fetching: Vec<Root>,
    /// How much of its budget each lister has used.
    wasted: BTreeMap<PeerId, Duration>,
    /// The time since any awaited job last gained. Fetches share links, so none is given up while another gains.
    idle: Duration,
    /// Awaited roots that have arrived, and are not yet synced.
    unsynced: BTreeSet<Root>,
    /// For each peer that has offered blocks, the fetches of those that have failed since one succeeded.
    failed_offers: BTreeMap<PeerId, u32>,
    /// True if a relay has found a holder of an awaited pin. It sends nothing until it has the whole block.
    is_relay_fetching: bool,
}

impl Jobs {
    /// Records what is missing of a root. A new job begins no earlier than `from`.
    pub fn set(&mut self, root: Root, need: Option<Need>, from: Time, is_saving: bool) {
        let was_awaited = self.unsynced.remove(&root)
            || self.all.get(&root).is_some_and(|job| job.wait == Wait::Awaited);
        self.unsynced.extend((was_awaited && is_saving).then_some(root));
        match (need, self.all.get_mut(&root)) {
            (Some(need), Some(job)) => job.need = need,
            (Some(need), None) => {
                let job = Job {
                    need,
                    phase: Phase::Resting { until: from },
                    wait: if was_awaited { Wait::Awaited } else { Wait::Background },
                    listers: Vec::new(),
                    progress: Progress::default(),
                    best: 0,
                    stalled: Duration::ZERO,
                    turns: 0,
                    whole_at: None,
                };
                self.all.insert(root, job);
            }
            (None, Some(_)) => {
                self.all.remove(&root);
                self.fetching.retain(|&other| other != root);
            }
            (None, None) => {}
        }
    }

    /// Makes readiness wait for a root, unless it has proved unobtainable.
    pub fn wait_for(&mut self, root: Root) {
        if let Some(job) = self.all.get_mut(&root).filter(|job| job.wait != Wait::Unobtainable) {
            job.wait = Wait::Awaited;
        }
    }

    /// The disk has lost a root. What listers did after an earlier loss does not count against them.
    pub fn on_lost(&mut self, root: Root) {
        self.wasted.clear();
        self.wait_for(root);
    }

    /// A peer has listed a root. With `is_awaited`, readiness waits for it within that peer's budget.
    pub fn on_listed(&mut self, now: Time, root: Root, peer: PeerId, is_awaited: bool) {
        let has_budget = |peer: &PeerId| self.wasted.get(peer).is_none_or(|&it| it < LONG_PATIENCE);
        let Some(job) = self.all.get_mut(&root).filter(|_| has_budget(&peer)) else { return };
        job.listers.retain(has_budget);
        let is_new = !job.listers.contains(&peer)
            && (job.listers.len() < MAX_LISTERS || job.need.header.is_none());
        if is_new {
            job.listers.push(peer);
            job.stalled = Duration::ZERO;
            if job.turns > 0 && matches!(job.phase, Phase::Resting { .. }) {
                job.phase = Phase::Resting { until: now };
            }
        }
        if is_awaited && (is_new || matches!(job.wait, Wait::Background | Wait::Offered(_))) {
            (job.wait, job.stalled) = (Wait::Awaited, Duration::ZERO);
        }
    }

    /// A peer that drains has offered a root, which is owed for no other reason.
    pub fn on_offered(&mut self, root: Root, peer: PeerId) {
        let failures = |peer| self.failed_offers.get(&peer).copied().unwrap_or(0);
        let Some(job) = self.all.get_mut(&root) else { return };
        match job.wait {
            Wait::Offered(other) if failures(other) <= failures(peer) => {}
            Wait::Offered(_) | Wait::Background => job.wait = Wait::Offered(peer),
            Wait::Awaited | Wait::Unobtainable => {}
        }
    }

    /// How many more of a peer's offered blocks may get a job. False offers thus cost little memory.
    pub fn room_for_offers(&self, peer: PeerId) -> usize {
        let room = OFFERS_PER_PEER[usize::from(self.failed_offers.get(&peer) == Some(&0))];
        room.saturating_sub(self.with(Wait::Offered(peer)).count())
    }

    /// Gives the next awaited block of these slots whose holders have not been counted, and begins the count.
    pub fn begin_count(&mut self, slots: RangeFrom<Slot>) -> Option<Root> {
        let is_due = |job: &Job| {
            job.wait == Wait::Awaited
                && job.whole_at.is_none()
                && job.need.header.is_some_and(|header| slots.contains(&header.slot))
        };
        let (&root, job) = self.all.iter_mut().find(|(_, job)| is_due(job))?;
        job.whole_at = Some(IndexSet::EMPTY);
        Some(root)
    }

    /// Counts a peer that has a whole block. Readiness stops waiting for a block that has ample holders.
    pub fn on_holder(&mut self, root: Root, peer: PeerId, are_ample: impl Fn(&IndexSet) -> bool) {
        if let Some(job) = self.all.get_mut(&root)
            && let Some(holders) = &mut job.whole_at
            && holders.insert(peer.0)
            && are_ample(holders)
        {
            (job.wait, job.whole_at) = (Wait::Background, None);
        }
    }

    /// A peer is back, so the jobs that have waited for it rest no longer.
    pub fn on_link_up(&mut self, now: Time, peer: PeerId) {
        for job in self.all.values_mut() {
            let is_lister = job.listers.contains(&peer);
            match &mut job.phase {
                Phase::Fetching { idle } if is_lister && job.wait == Wait::Awaited => {
                    *idle = Duration::ZERO
                }
                Phase::Resting { until }
                    if job.turns > 0 && (is_lister || job.need.header.is_none()) =>
                {
                    *until = now
                }
                _ => {}
            }
        }
    }

    /// A relay says that it is fetching this root.
    pub fn on_relay_fetching(&mut self, root: Root) {
        self.is_relay_fetching |= self.all.get(&root).is_some_and(Job::awaits_relay);
    }

    pub fn on_progress(&mut self, root: Root, progress: Progress) {
        let Some(job) = self.all.get_mut(&root) else { return };
        job.progress = progress;
        if progress.checked > job.best {
            job.best = progress.checked;
            self.on_gain(root);
        }
    }

    /// A root has gained checked chunks.
    pub fn on_gain(&mut self, root: Root) {
        let Some(job) = self.all.get_mut(&root) else { return };
        job.stalled = Duration::ZERO;
        if let Phase::Fetching { idle } = &mut job.phase {
            *idle = Duration::ZERO;
        }
        if let Wait::Offered(peer) = job.wait {
            self.failed_offers.insert(peer, 0);
        } else if job.wait == Wait::Awaited {
            self.idle = Duration::ZERO;
            let is_credited = |peer: &PeerId| job.listers.contains(peer);
            self.wasted.retain(|peer, wasted| *wasted >= LONG_PATIENCE || !is_credited(peer));
        }
    }

    /// Charges `elapsed` to the fetches that wait for peers. Returns true if a lister has just used up its budget.
    /// A block with no header is given up only if the locator `has_asked_all`.
    pub fn charge(
        &mut self,
        cx: &Cx,
        elapsed: Duration,
        has_asked_all: bool,
        is_saving: impl Fn(Root) -> bool,
    ) -> bool {
        self.is_relay_fetching &= self.all.values().any(Job::awaits_relay);
        if self.all.is_empty() {
            return false;
        }
        let validators = cx.members.current_epoch().roster().validators().len() as u32;
        let is_live = |peer: &PeerId| cx.is_live(*peer);
        let may_give_up = |job: &Job| has_asked_all || job.need.header.is_some();
        let mut blamed = BTreeSet::new();
        self.idle += elapsed;
        self.fetching.retain(|&root| {
            let job = self.all.get_mut(&root).expect("a fetch has a job");
            let Phase::Fetching { mut idle } = job.phase else { return false };
            if job.progress.is_queued || is_saving(root) {
                return true;
            }
            idle += elapsed;
            job.phase = Phase::Fetching { idle };
            job.stalled += elapsed;
            let is_offered = job.progress.offered >= job.need.commitment.layout().k();
            let is_held = is_offered || job.need.header.is_none();
            let (turn, patience) = match job.need.header {
                // A slow holder may be busy with this node's other blocks, so only its budget counts.
                _ if is_held && job.wait == Wait::Awaited && !job.listers.is_empty() => {
                    (TURN, Duration::MAX)
                }
                _ if is_offered => (TURN, LONG_PATIENCE),
                _ if self.is_relay_fetching && job.awaits_relay() => (LONG_PATIENCE, LONG_PATIENCE),
                None if job.listers.is_empty() => {
                    [PATIENCE + PATIENCE_PER_VALIDATOR * validators; 2].into()
                }
                // Offers come afresh in each turn and on each link.
                _ if idle >= PATIENCE && job.listers.iter().all(is_live) => (TURN, PATIENCE),
                _ => (TURN, LONG_PATIENCE),
            };
            if job.wait == Wait::Awaited && self.idle >= PATIENCE / 4 {
                blamed.extend(&job.listers);
            }
            if job.stalled.min(self.idle) >= patience && job.offerer().is_none() && may_give_up(job)
            {
                job.wait = Wait::Unobtainable;
            }
            // A holder's disk may be slow, so each turn is longer than the last.
            if idle < turn.max(LONG_PATIENCE.min(TURN * (job.turns + 1))) {
                return true;
            }
            if let Wait::Offered(peer) = job.wait {
                *self.failed_offers.entry(peer).or_default() += 1;
            }
            let rest = FIRST_REST * (1 << job.turns.min(MAX_REST_DOUBLINGS));
            (job.phase, job.turns) = (Phase::Resting { until: cx.now + rest }, job.turns + 1);
            false
        });
        let mut has_run_out = false;
        for peer in blamed {
            let wasted = self.wasted.entry(peer).or_default();
            has_run_out |= *wasted < LONG_PATIENCE && *wasted + elapsed >= LONG_PATIENCE;
            *wasted += elapsed;
        }
        let mut roster = cx.members.epochs().iter().flat_map(|epoch| epoch.roster().validators());
        let needs_relays = roster.any(|it| it.address.is_none() && it.key != cx.members.key());
        let is_spent = |peer| self.wasted.get(peer).is_some_and(|&it| it >= LONG_PATIENCE);
        for job in self.all.values_mut().filter(|job| job.wait == Wait::Awaited && may_give_up(job))
        {
            let is_hopeless = match job.listers[..] {
                [] => job.need.header.is_none() && !needs_relays && job.best == 0,
                _ => job.listers.iter().all(is_spent),
            };
            if is_hopeless {
                job.wait = Wait::Unobtainable;
            }
        }
        has_run_out
    }

    /// Begins the fetches that are due: those with the fewest turns first, and then the newest.
    /// Offered blocks come last, and a peer has one place for them until it has delivered.
    pub fn start_fetches(&mut self, cx: &Cx, may_start: impl Fn(Root) -> bool) {
        if self.fetching.len() == MAX_FETCHES {
            return;
        }
        let mut offerers =
            Vec::from_iter(self.fetching.iter().filter_map(|root| self.all[root].offerer()));
        let failures = |peer| self.failed_offers.get(&peer).copied();
        let is_due = |(root, job): &(&Root, &mut Job)| {
            matches!(job.phase, Phase::Resting { until } if cx.now >= until)
                && !cx.links.arriving.contains(root)
                && may_start(**root)
        };
        let mut due = Vec::from_iter(self.all.iter_mut().filter(is_due));
        let slot = |job: &Job| job.need.header.map_or(Slot::MAX, |header| header.slot);
        due.sort_by_key(|(_, job)| {
            (
                job.offerer().map(failures),
                job.need.header.is_none() && job.listers.is_empty(),
                job.turns,
                Reverse(slot(job)),
            )
        });
        for (&root, job) in due {
            if self.fetching.len() == MAX_FETCHES {
                break;
            }
            if let Some(peer) = job.offerer() {
                let places = if failures(peer) == Some(0) { MAX_FETCHES / 4 } else { 1 };
                let taken = offerers.iter().filter(|&&other| other == peer).count();
                if taken >= places || offerers.len() >= MAX_FETCHES / 2 {
                    continue;
                }
                offerers.push(peer);
            }
            job.phase = Phase::Fetching { idle: Duration::ZERO };
            job.progress = Progress::default();
            self.fetching.push(root);
        }
    }

    /// The fetches that should run, each with `true` if its holders must be sought beyond the links.
    pub fn fetches(&self) -> impl Iterator<Item = (Fetch, bool)> {
        self.fetching.iter().map(|root| {
            let job = &self.all[root];
            let Need { commitment, header, goal } = job.need.clone();
            let is_short = job.progress.offered < commitment.layout().k();
            let is_beyond = is_short
                && job.offerer().is_none()
                && ((header.is_none() && job.listers.is_empty()) || job.stalled >= PATIENCE / 4);
            let holders = job.listers.clone();
            (Fetch { commitment, header, goal, holders, priority: Priority::Repair }, is_beyond)
        })
    }

    /// This node's own roots that have no header, and true if any of them still needs a holder.
    pub fn unlisted(&self) -> (Vec<Root>, bool) {
        let mut jobs =
            self.all.iter().filter(|(_, job)| job.need.header.is_none() && job.offerer().is_none());
        let roots = jobs.clone().map(|(&root, _)| root).collect();
        (roots, jobs.any(|(_, job)| job.listers.is_empty() || job.stalled >= PATIENCE / 4))
    }

    /// The peers that have listed the roots that are being fetched.
    pub fn holders(&self) -> BTreeSet<PeerId> {
        let jobs = self.fetching.iter().map(|root| &self.all[root]);
        jobs.flat_map(|job| job.listers.clone()).collect()
    }

    /// True if a root's job would gain by hearing who holds it.
    pub fn lacks_holders(&self, root: Root) -> bool {
        self.all.get(&root).is_some_and(|job| job.listers.is_empty() || job.turns > 0)
    }

    /// True if a root has a job that readiness does not wait for.
    pub fn is_unawaited(&self, root: Root) -> bool {
        self.all.get(&root).is_some_and(|job| job.wait != Wait::Awaited)
    }

    fn with(&self, wait: Wait) -> impl Iterator<Item = Root> {
        self.all.iter().filter(move |(_, job)| job.wait == wait).map(|(&root, _)| root)
    }

    pub fn awaited(&self) -> impl Iterator<Item = Root> {
        self.with(Wait::Awaited).chain(self.unsynced.iter().copied())
    }

    pub fn unobtainable(&self) -> impl Iterator<Item = Root> {
        self.with(Wait::Unobtainable)
    }

    /// The number of roots that are to be fetched. It leaves out live blocks that are still arriving.
    pub fn to_fetch(&self) -> usize {
        let has_begun = |job: &Job| !job.listers.is_empty() || !job.stalled.is_zero();
        let counts = |job: &&Job| match job.wait {
            Wait::Background => has_begun(job),
            wait => wait == Wait::Awaited,
        };
        self.all.values().filter(counts).count()
    }

    pub fn check_invariants(&self) {
        let is_fetching = |job: &&Job| matches!(job.phase, Phase::Fetching { .. });
        assert_eq!(self.all.values().filter(is_fetching).count(), self.fetching.len());
        assert!(self.fetching.len() <= MAX_FETCHES);
    }
}
