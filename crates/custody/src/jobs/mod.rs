//! The work of repair: one job for each root of which something is owed and not held.
//!
//! A job ends only when nothing is missing or owed. Jobs that gain nothing take turns, so that blocks which
//! nobody has cannot starve the others. Readiness waits for a job only as long as there is reason to hope.

mod table;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::Root;
use swell_types::seam::{Fetch, Priority, Progress};
use swell_types::wire::lookup::Reply;
use swell_types::{IndexSet, PeerId, Time};

pub use self::table::Need;
use self::table::{Job, Phase, Table, Wait};
use crate::cx::Cx;

const MAX_FETCHES: usize = 128;
/// A tick looks at so many of the most urgent jobs, beside those of pins.
const MAX_CONSIDERED: usize = 4096;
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

impl Job {
    /// True if the job is only for a drain, which has stopped repeating its offer. Its disk may have died.
    fn is_withdrawn(&self, now: Time) -> bool {
        self.offerer().is_some() && self.need.header.is_none() && now - self.offered_at >= TURN
    }

    /// Offers come afresh in each turn and on each link, so readiness has most of its patience again.
    fn expect_offer(&mut self) {
        if self.wait == Wait::Awaited {
            self.stalled = self.stalled.min(PATIENCE / 4);
        }
    }
}

/// How many of the validators that may hold a block have been asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asked {
    /// Only those on this side of a partition. The silence of the others is no reason to give a block up.
    OneSide,
    /// The locator still waits for some.
    Some,
    All,
}

#[derive(Clone, Debug, Default)]
pub struct Jobs {
    all: Table,
    /// The roots that are being fetched, in the order in which they began.
    fetching: Vec<Root>,
    /// How much of its budget each lister has used.
    wasted: BTreeMap<PeerId, Duration>,
    /// The time since any awaited job last gained. Fetches share links, so none is given up while another gains.
    idle: Duration,
    /// The roots that were awaited or unobtainable, and have arrived. They count as before until they are synced.
    unsynced: BTreeMap<Root, Wait>,
    /// For each peer that has offered blocks, the fetches of those that have failed since one succeeded.
    failed_offers: BTreeMap<PeerId, u32>,
    /// True if a round was reading lists at the last [`want_listers`](Self::want_listers).
    was_listing: bool,
    dropped: Vec<Root>,
    /// The roots that peers owe, and that have no job since the ledger has not taken them.
    pub untaken: BTreeSet<Root>,
}

impl Jobs {
    /// Records what is missing of a root. A new job begins no earlier than `from`.
    pub fn set(&mut self, root: Root, need: Option<Need>, from: Time, is_saving: bool) {
        let waits = [self.unsynced.remove(&root), self.all.get(root).map(|job| job.wait)];
        let earlier =
            [Wait::Awaited, Wait::Unobtainable].into_iter().find(|&it| waits.contains(&Some(it)));
        self.unsynced.extend(earlier.filter(|_| is_saving).map(|wait| (root, wait)));
        match (need, self.all.get(root)) {
            (Some(need), Some(job)) if need == job.need => {}
            (Some(need), Some(_)) => _ = self.all.edit(root, |job| job.need = need),
            (Some(need), None) => {
                let wait = if earlier.is_some() { Wait::Awaited } else { Wait::Background };
                self.all.insert(root, Box::new(Job::new(need, wait, from)));
                self.dropped.extend(earlier.map(|_| root));
            }
            (None, Some(_)) => {
                self.all.remove(root);
                self.fetching.retain(|&other| other != root);
            }
            (None, None) => {}
        }
    }

    /// The roots that had arrived, and must be fetched again since the buffer had no room for them. Each is given once.
    pub fn take_dropped(&mut self) -> Vec<Root> {
        std::mem::take(&mut self.dropped)
    }

    fn unsynced(&self, wait: Wait) -> impl Iterator<Item = Root> {
        self.unsynced.iter().filter(move |it| *it.1 == wait).map(|it| *it.0)
    }

    /// Makes readiness wait for a root, unless it has proved unobtainable.
    pub fn wait_for(&mut self, root: Root) {
        if self.all.get(root).is_some_and(|job| job.wait != Wait::Unobtainable) {
            self.all.edit(root, |job| job.wait = Wait::Awaited);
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
        if !has_budget(&peer) {
            return;
        }
        self.all.edit(root, |job| {
            job.listers.retain(has_budget);
            let is_new = !job.listers.contains(&peer)
                && (job.listers.len() < MAX_LISTERS || job.need.header.is_none());
            if is_new {
                job.listers.push(peer);
                // After a fruitless turn, each comparison finds another lister. Were each to restart the patience,
                // a block of which all peers have only a part would delay readiness by over half a minute.
                if job.wait != Wait::Awaited || job.turns == 0 || job.need.header.is_none() {
                    job.stalled = Duration::ZERO;
                }
                job.wake(now);
            }
            if is_awaited && (is_new || matches!(job.wait, Wait::Background | Wait::Offered(_))) {
                (job.wait, job.stalled, job.whole_at) = (Wait::Awaited, Duration::ZERO, None);
            }
        });
    }

    /// A peer that drains has offered a root. With `is_only_offered`, it is owed for no other reason.
    pub fn on_offered(&mut self, now: Time, root: Root, peer: PeerId, is_only_offered: bool) {
        let failures = |peer| self.failed_offers.get(&peer).copied().unwrap_or(0);
        self.all.edit(root, |job| {
            let is_for_peer = match job.wait {
                Wait::Offered(other) => {
                    other == peer || failures(peer) < failures(other) || job.is_withdrawn(now)
                }
                Wait::Background => is_only_offered,
                Wait::Awaited | Wait::Unobtainable => false,
            };
            if is_for_peer {
                (job.wait, job.offered_at) = (Wait::Offered(peer), now);
            }
        });
    }

    /// How many more of a peer's offered blocks may get a job. False offers thus cost little memory.
    /// Jobs that have failed or are withdrawn take no room, or they would keep out the blocks that it can give.
    pub fn room_for_offers(&self, now: Time, peer: PeerId) -> usize {
        let room = OFFERS_PER_PEER[usize::from(self.failed_offers.get(&peer) == Some(&0))];
        let jobs = self.all.with(Wait::Offered(peer)).filter_map(|root| self.all.get(root));
        room.saturating_sub(jobs.filter(|job| job.turns == 0 && !job.is_withdrawn(now)).count())
    }

    /// Gives the next awaited blocks whose holders have not been counted, and begins the counts.
    pub fn begin_counts(&mut self, most: usize) -> Vec<Root> {
        let is_due = |job: &Job| {
            job.wait == Wait::Awaited && job.whole_at.is_none() && job.need.header.is_some()
        };
        let due = self.most_urgent().filter(|(_, job)| is_due(job)).take(most);
        let roots = Vec::from_iter(due.map(|(root, _)| root));
        for &root in &roots {
            self.all.edit(root, |job| job.whole_at = Some(IndexSet::EMPTY));
        }
        roots
    }

    /// Counts a holder. With ample holders, the fetch makes way for those that readiness still waits for.
    pub fn on_holder(&mut self, root: Root, peer: PeerId, are_ample: impl Fn(&IndexSet) -> bool) {
        self.all.edit(root, |job| {
            if job.whole_at.as_mut().is_some_and(|it| it.insert(peer.0) && are_ample(it)) {
                (job.wait, job.phase) = (Wait::Background, Phase::Resting { until: Time::ZERO });
                self.fetching.retain(|&other| other != root);
            }
        });
    }

    /// A peer is back, so the jobs that have waited for it rest no longer.
    pub fn on_link_up(&mut self, now: Time, peer: PeerId) {
        let tried = self.all.iter().rev();
        let tried =
            tried.take_while(|(_, it)| it.turns > 0 || it.is_unlocated() || it.offerer().is_some());
        let rested = tried.filter(|(_, job)| job.turns > 0).map(|(root, _)| root);
        for root in Vec::from_iter(rested.chain(self.fetching.iter().copied())) {
            self.all.edit(root, |job| {
                let is_lister = job.listers.contains(&peer);
                if is_lister {
                    job.expect_offer();
                }
                if is_lister || job.need.header.is_none() {
                    job.wake(now);
                }
            });
        }
    }

    /// A peer has replied to a search for a root. One that named a pin may have lost or deleted it since.
    pub fn on_reply(&mut self, root: Root, peer: PeerId, reply: Reply) {
        if self.all.get(root).is_some_and(|job| job.need.header.is_none()) {
            self.all.edit(root, |job| match reply {
                Reply::Fetching => job.is_relayed = true,
                Reply::NotFound => job.listers.retain(|&lister| lister != peer),
                _ => {}
            });
        }
    }

    pub fn on_progress(&mut self, root: Root, progress: Progress) {
        let has_gained = self.all.get(root).is_some_and(|job| progress.checked > job.best);
        self.all.edit(root, |job| {
            (job.progress, job.best) = (progress, job.best.max(progress.checked))
        });
        if has_gained {
            self.on_gain(root);
        }
    }

    /// A root has gained checked chunks.
    pub fn on_gain(&mut self, root: Root) {
        self.all.edit(root, |job| {
            job.stalled = Duration::ZERO;
            if let Phase::Fetching { idle } = &mut job.phase {
                *idle = Duration::ZERO;
            }
        });
        let Some(job) = self.all.get(root) else { return };
        if let Wait::Offered(peer) = job.wait {
            self.failed_offers.insert(peer, 0);
        } else if job.wait == Wait::Awaited {
            self.idle = Duration::ZERO;
            let is_credited = |peer: &PeerId| job.listers.contains(peer);
            self.wasted.retain(|peer, wasted| *wasted >= LONG_PATIENCE || !is_credited(peer));
        }
    }

    /// Charges `elapsed` to the fetches that wait for peers. Returns true if a lister has just used up its budget.
    /// A block with no header is given up only once all validators have been `asked`.
    pub fn charge(
        &mut self,
        cx: &Cx,
        elapsed: Duration,
        asked: Asked,
        is_saving: impl Fn(Root) -> bool,
    ) -> bool {
        // A relay takes only a few questions at a time, so all pins wait while it fetches any.
        let is_relay_fetching = self.all.pins().any(|(_, it)| it.is_relayed && it.awaits_relay());
        if self.all.iter().next().is_none() {
            return false;
        }
        let validators = cx.members.current_epoch().roster().validators().len() as u32;
        let is_live = |peer: &PeerId| cx.is_live(*peer);
        let may_give_up = |job: &Job| asked == Asked::All || job.need.header.is_some();
        let mut blamed = BTreeSet::new();
        self.idle += elapsed;
        let mut goes_on = |root, job: &mut Job| {
            let Phase::Fetching { mut idle } = job.phase else { return false };
            if job.progress.is_queued || is_saving(root) {
                return true;
            }
            idle += elapsed;
            job.phase = Phase::Fetching { idle };
            job.stalled += elapsed;
            let is_offered = job.progress.offered >= job.need.commitment.layout().k();
            // A peer that has named a pin has all of it, unless its offer shows otherwise.
            let is_held = is_offered || (job.need.header.is_none() && job.progress.offered == 0);
            let (turn, patience) = match job.need.header {
                // A slow holder may be busy with this node's other blocks, so only its budget counts.
                _ if is_held && job.wait == Wait::Awaited && !job.listers.is_empty() => {
                    (TURN, Duration::MAX)
                }
                _ if is_offered => (TURN, LONG_PATIENCE),
                _ if is_relay_fetching && job.awaits_relay() => (LONG_PATIENCE, LONG_PATIENCE),
                None if job.listers.is_empty() => {
                    [PATIENCE + PATIENCE_PER_VALIDATOR * validators; 2].into()
                }
                _ if job.listers.iter().all(is_live) => (TURN, PATIENCE),
                _ => (TURN, LONG_PATIENCE),
            };
            let has_linked_listers = !job.listers.is_empty() && job.listers.iter().all(is_live);
            if asked == Asked::OneSide && !has_linked_listers {
                job.expect_offer();
            } else if job.wait == Wait::Awaited && self.idle >= PATIENCE / 4 {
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
            if is_offered && !job.listers.is_empty() {
                job.expect_offer();
            }
            let rest = FIRST_REST * (1 << job.turns.min(MAX_REST_DOUBLINGS));
            (job.phase, job.turns) = (Phase::Resting { until: cx.now + rest }, job.turns + 1);
            false
        };
        self.fetching.retain(|&root| self.all.edit(root, |job| goes_on(root, job)) == Some(true));
        let mut has_run_out = false;
        for peer in blamed {
            let wasted = self.wasted.entry(peer).or_default();
            has_run_out |= *wasted < LONG_PATIENCE && *wasted + elapsed >= LONG_PATIENCE;
            *wasted += elapsed;
        }
        // A follower asks no validator itself, so only its upstreams' searches can find a holder.
        let needs_relays = LazyCell::new(|| {
            let mut roster = cx.members.epochs().iter().flat_map(|it| it.roster().validators());
            cx.is_follower() || roster.any(|it| it.address.is_none() && it.key != cx.members.key())
        });
        let is_spent = |peer: &PeerId| self.wasted.get(peer).is_some_and(|&it| it >= LONG_PATIENCE);
        let is_hopeless = |job: &Job| match job.listers[..] {
            _ if job.wait != Wait::Awaited || !may_give_up(job) => false,
            [] => job.need.header.is_none() && !*needs_relays && job.best == 0,
            _ => job.listers.iter().all(is_spent),
        };
        let all = self.all.with(Wait::Awaited).take_while(|_| has_run_out);
        let suspects =
            all.chain(self.all.pins().map(|it| it.0)).chain(self.fetching.iter().copied());
        for root in Vec::from_iter(suspects.filter(|&it| self.all.get(it).is_some_and(is_hopeless)))
        {
            self.all.edit(root, |job| job.wait = Wait::Unobtainable);
        }
        has_run_out
    }

    /// Names a root as unobtainable if only this peer lists it. Its fetch goes on, and another lister has it awaited again.
    pub fn distrust(&mut self, root: Root, peer: PeerId) {
        self.all.edit(root, |job| {
            if job.wait == Wait::Awaited && job.listers == [peer] {
                job.wait = Wait::Unobtainable;
            }
        });
    }

    fn most_urgent(&self) -> impl Iterator<Item = (Root, &Job)> {
        self.all.iter().take(self.all.pins().len() + MAX_CONSIDERED)
    }

    fn running(&self) -> impl Iterator<Item = &Job> {
        self.fetching.iter().filter_map(|&root| self.all.get(root))
    }

    /// Begins the most urgent fetches that are due. A peer has one place for its offered blocks until it has delivered.
    pub fn start_fetches(&mut self, cx: &Cx, may_start: impl Fn(Root) -> bool) {
        if self.fetching.len() == MAX_FETCHES {
            return;
        }
        let mut offerers = Vec::from_iter(self.running().filter_map(Job::offerer));
        let failures = |peer| self.failed_offers.get(&peer).copied();
        let arriving = BTreeSet::from_iter(&cx.links.arriving);
        let is_awaiting = self.awaited().next().is_some();
        let due = self.most_urgent().filter(|(root, job)| {
            let makes_way = is_awaiting && job.wait == Wait::Background && job.whole_at.is_some();
            matches!(job.phase, Phase::Resting { until } if cx.now >= until)
                && !makes_way
                && !job.is_withdrawn(cx.now)
                && !arriving.contains(root)
                && may_start(*root)
        });
        let mut due = Vec::from_iter(due.map(|(root, job)| (root, job.offerer())));
        due.sort_by_key(|(_, offerer)| offerer.map(failures));
        for (root, offerer) in due {
            if self.fetching.len() == MAX_FETCHES {
                break;
            }
            if let Some(peer) = offerer {
                let places = if failures(peer) == Some(0) { MAX_FETCHES / 4 } else { 1 };
                let taken = offerers.iter().filter(|&&other| other == peer).count();
                if taken >= places || offerers.len() >= MAX_FETCHES / 2 {
                    continue;
                }
                offerers.push(peer);
            }
            self.all.edit(root, |job| {
                job.phase = Phase::Fetching { idle: Duration::ZERO };
                job.progress = Progress::default();
            });
            self.fetching.push(root);
        }
    }

    pub fn fetch_count(&self) -> usize {
        self.fetching.len()
    }

    /// The fetches that should run, each with `true` if its holders must be sought beyond the links.
    pub fn fetches(&self) -> impl Iterator<Item = (Fetch, bool)> {
        self.running().map(|job| {
            let Need { commitment, header, goal } = job.need.clone();
            let is_short = job.progress.offered < commitment.layout().k();
            let is_beyond = is_short
                && job.offerer().is_none()
                && (job.is_unlocated() || job.stalled >= PATIENCE / 4);
            let holders = job.listers.clone();
            (Fetch { commitment, header, goal, holders, priority: Priority::Repair }, is_beyond)
        })
    }

    /// The roots whose fetches have long gained nothing, and have too few chunks on offer.
    pub fn stalled(&self) -> impl Iterator<Item = Root> {
        let is_stalled = |job: &&Job| {
            matches!(job.phase, Phase::Fetching { idle } if idle >= PATIENCE / 2)
                && job.stalled >= PATIENCE
                && job.progress.offered < job.need.commitment.layout().k()
        };
        self.running().filter(is_stalled).map(|job| job.need.commitment.root())
    }

    /// This node's own roots that have no header, and true if any of them still needs a holder.
    pub fn unlisted(&self) -> (Vec<Root>, bool) {
        let needs_holder = |job: &Job| job.is_unlocated() || job.stalled >= PATIENCE / 4;
        (self.all.pins().map(|it| it.0).collect(), self.all.pins().any(|it| needs_holder(it.1)))
    }

    /// The peers that have listed the roots that are being fetched.
    pub fn holders(&self) -> BTreeSet<PeerId> {
        self.running().flat_map(|job| job.listers.clone()).collect()
    }

    /// The roots for which it may have changed whether this node wants to hear again who lists them, each with the answer.
    /// A round that `is_listing` must hear of every block that readiness does not wait for yet.
    pub fn want_listers(&mut self, is_listing: bool) -> Vec<(Root, bool)> {
        let mut roots = std::mem::take(&mut self.all.changed);
        if std::mem::replace(&mut self.was_listing, is_listing) != is_listing {
            roots.extend(self.all.iter().map(|(root, _)| root));
        }
        let wants = |job: &Job| match is_listing {
            true => job.wait != Wait::Awaited,
            false => job.listers.is_empty() || job.turns > 0,
        };
        roots.into_iter().map(|root| (root, self.all.get(root).is_some_and(wants))).collect()
    }

    /// True if a root has a job that readiness does not wait for.
    pub fn is_unawaited(&self, root: Root) -> bool {
        self.all.get(root).is_some_and(|job| job.wait != Wait::Awaited)
    }

    pub fn awaited(&self) -> impl Iterator<Item = Root> {
        self.all.with(Wait::Awaited).chain(self.unsynced(Wait::Awaited))
    }

    /// True if a peer has listed this root, and repair has not given it up.
    pub fn is_expected(&self, root: Root) -> bool {
        self.all
            .get(root)
            .is_some_and(|job| !job.listers.is_empty() && job.wait != Wait::Unobtainable)
    }

    /// True if readiness has stopped waiting for this root.
    pub fn is_given_up(&self, root: Root) -> bool {
        self.all.get(root).is_some_and(|job| job.wait == Wait::Unobtainable)
    }

    pub fn unobtainable(&self) -> impl Iterator<Item = Root> {
        let arrived = self.unsynced(Wait::Unobtainable).filter(|&it| self.all.get(it).is_none());
        self.all.with(Wait::Unobtainable).chain(arrived).chain(self.untaken.iter().copied())
    }

    /// The number of roots that are to be fetched. It leaves out live blocks that are still arriving.
    pub fn to_fetch(&self) -> usize {
        self.all.to_fetch()
    }

    pub fn check_invariants(&self) {
        let is_fetching = |job: &&Job| matches!(job.phase, Phase::Fetching { .. });
        assert_eq!(self.all.iter().map(|it| it.1).filter(is_fetching).count(), self.fetching.len());
        assert!(self.fetching.len() <= MAX_FETCHES);
    }
}
