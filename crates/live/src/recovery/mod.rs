//! Getting the blocks that did not come by themselves: those that clients ask for, and custody.
//!
//! This part owns the clients' requests and the list of gaps in custody. It has the holders of
//! those blocks sought, and starts a fetch only when the holders' claims are enough to finish it,
//! or are growing while it is overdue. Until then a block costs no memory and no timer. It raises [`Signal::Seek`] and
//! [`Signal::Fetch`]. None of this is a mode: a node that was away simply finds more to do.
//!
//! A root is fetched once, under the latest slot that it was signed for. Its other slots' custody
//! then comes from this node's own disk.

mod afar;
mod carriers;
mod errands;
mod gaps;
mod inventory;
mod owed;
mod prospects;
mod requests;
mod wanted;
mod watchers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::Root;
use tracing::debug;

pub(crate) use self::afar::Afar;
pub(crate) use self::errands::{CARRY, CARRYING, Errand, Errands, Reach, carrying};
use self::gaps::Gaps;
pub(crate) use self::inventory::{
    Holding, Inherited, Inventory, LIST, LIST_END, LISTED, Question, Stock,
};
pub(crate) use self::inventory::{LIST_VIA, LISTED_VIA, Via, answer_via, has_an_honest};
pub(crate) use self::owed::is_seen_to;
use self::owed::reachable_goal;
use self::prospects::Prospects;
use self::requests::Requests;
pub(crate) use self::requests::{CONFIRM, CONFIRMED};
pub(crate) use self::wanted::Wanted;
pub(crate) use self::watchers::{Watchers, servable};
use crate::catalog::{Catalog, Record};
use crate::cx::Cx;
use crate::signal::{Goal, Seek, Signal};
use crate::transfers::{Applicant, Env, OVERDUE, Place, Places, Transfers};
use crate::{Answer, BlockId, Header, Output, PeerId, Slot, Time};

/// News that could start a fetch is acted on no more often than this, since peers can cause it.
const PLAN_GAP: Duration = Duration::from_millis(10);
/// A block has left the lanes by this time, which is its deadline.
const MISSED_AFTER: Duration = Duration::from_secs(2);
/// A fetch that failed is tried again after this long, and twice as long each time.
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// The wait doubles so often at most: to 2 s while a client waits, and to a minute for custody.
const CLIENT_DOUBLINGS: u32 = 2;
const CUSTODY_DOUBLINGS: u32 = 7;
/// A link that offers a part is kept for this long after the last plan.
const PART_LINGER: Duration = Duration::from_secs(2);
/// A root may have been signed for thousands of slots. Beyond its gaps and what is in memory, a plan
/// or an answer looks at so many, the newest.
const TWINS_IN_VIEW: usize = 16;

#[derive(Clone, Copy, Default)]
struct Attempts {
    count: u32,
    /// Those that were not the holders' fault: each that made way for a client, and all before a save that failed.
    excused: u32,
    last_at: Time,
    /// The most chunks that were on offer when one began.
    offered: u32,
}

pub(crate) struct Recovery {
    requests: Requests,
    /// The blocks of which this node may lack something that it owes.
    gaps: Gaps,
    prospects: Prospects,
    /// The fetches so far of each block that is still wanted.
    attempts: BTreeMap<BlockId, Attempts>,
    is_waiting_for_room: bool,
    planned_at: Time,
    plan_at: Time,
}

impl Recovery {
    pub fn new() -> Self {
        Self {
            requests: Requests::new(),
            gaps: Gaps::default(),
            prospects: Prospects::default(),
            attempts: BTreeMap::new(),
            is_waiting_for_room: false,
            planned_at: Time::ZERO,
            plan_at: Time::NEVER,
        }
    }

    pub fn is_requested(&self, root: Root) -> bool {
        self.requests.since(root).is_some()
    }

    pub fn requested_since(&self, root: Root) -> Option<Time> {
        self.requests.since(root)
    }

    /// Since when a whole round of the links, and this one, have been asked for a root that a client waits for.
    pub fn asked_at(&self, root: Root, peer: PeerId, link: &crate::links::Link) -> Option<Time> {
        self.requests.asked_at(root, peer, link)
    }

    /// Whether this link has confirmed that its answer is complete.
    pub fn is_confirmed(&self, root: Root, peer: PeerId, since: Time) -> bool {
        self.requests.is_confirmed(root, peer, since)
    }

    pub fn on_needed(&mut self, at: Time, root: Root) {
        self.requests.on_needed(at, root);
    }

    pub fn confirming(&self) -> impl Iterator<Item = Root> {
        self.requests.confirming()
    }

    pub fn stale(&self, root: Option<Root>) -> Vec<Root> {
        self.requests.stale(root)
    }

    pub fn ask_anew(&mut self, cx: &mut Cx, stale: Vec<Root>) {
        self.requests.ask_anew(cx, stale);
    }

    pub fn on_slot_named(&mut self, root: Root, slot: Option<crate::Slot>) {
        self.requests.on_slot_named(root, slot);
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = (Root, Option<crate::Slot>)> {
        self.requests.unconfirmed()
    }

    pub fn confirm(&mut self, cx: &mut Cx, root: Root, peers: &crate::peers::Peers) {
        self.requests.confirm(cx, root, peers);
    }

    pub fn on_confirmed(&mut self, peer: PeerId, root: &[u8]) {
        if let Ok(root) = root.try_into() {
            self.requests.on_confirmed(peer, Root::from_bytes(root));
        }
    }

    pub fn requested(&self) -> impl Iterator<Item = Root> {
        self.requests.roots()
    }

    /// Whether a client has waited for this root for so long that its block must have passed by.
    pub fn is_missed(&self, now: Time, root: Root) -> bool {
        self.requests.since(root).is_some_and(|since| now - since > MISSED_AFTER)
    }

    /// Whether a client has waited for this root for so long that nothing may hold it back.
    pub fn is_overdue(&self, now: Time, root: Root) -> bool {
        self.requests.since(root).is_some_and(|since| now - since >= OVERDUE)
    }

    /// Whether strangers are being dialled for some root.
    pub fn is_dialling(&self, now: Time) -> bool {
        self.requests.is_dialling(now)
    }

    /// When [`plan`](Self::plan) is next due, apart from housekeeping.
    pub fn deadline(&self) -> Time {
        self.plan_at
    }

    /// Something has happened that may allow a fetch.
    pub fn wake(&mut self) {
        self.plan_at = self.plan_at.min(self.planned_at + PLAN_GAP);
    }

    /// Plans again if a fetch was waiting for room, and there may be some.
    pub fn on_tick(&mut self, transfers: &Transfers) {
        if self.is_waiting_for_room && transfers.has_window_to_fetch() {
            self.wake();
        }
    }

    /// The blocks that clients wait for: each root's newest, and any other that is `moving`.
    pub fn awaited(
        &self,
        moving: impl Iterator<Item = BlockId>,
        catalog: &Catalog,
    ) -> BTreeSet<BlockId> {
        let newest = self.requested().filter_map(|root| catalog.with_root(root).next());
        let newest = newest.map(|record| record.header.id());
        moving.filter(|id| self.is_requested(id.root)).chain(newest).collect()
    }

    pub fn on_request(&mut self, cx: &mut Cx, root: Root, until: Time) {
        if self.requests.add(cx, root, until) {
            self.wake();
        }
    }

    /// The request for this root is a client's, and not only a follower's.
    pub fn on_client(&mut self, root: Root) {
        self.requests.on_client(root);
    }

    pub fn has_client(&self, root: Root) -> bool {
        self.requests.has_client(root)
    }

    pub fn ask_at_once(&mut self, cx: &mut Cx, root: Root, peers: &crate::peers::Peers) {
        self.requests.ask_at_once(cx, root, peers);
    }

    /// A new link may lead to the part of the network that has the headers that clients wait for.
    pub fn on_link_up(&mut self, cx: &mut Cx, peer: PeerId, catalog: &Catalog) {
        self.requests.ask_newcomer(cx, peer, |root| catalog.with_root(root).next().is_none());
    }

    /// A peer looks for this root, so others that do have less need to look far.
    pub fn on_seeker(&mut self, peer: PeerId, root: Root) {
        self.requests.on_seeker(peer, root);
    }

    /// A peer asks for this root only on another's errand.
    pub fn on_carrier(&mut self, peer: PeerId, root: Root) {
        self.requests.on_carrier(peer, root);
    }

    /// Those that have a header of this root though it is over the limit, if a client waits.
    pub fn witnesses(&mut self, root: Root) -> Option<&mut crate::IndexSet> {
        self.requests.witnesses(root)
    }

    /// Gives clients a verdict.
    pub fn answer(&mut self, cx: &mut Cx, root: Root, answer: Answer) {
        self.requests.remove(root);
        cx.output(Output::Answer(root, answer));
        self.wake();
    }

    /// A block's custody should be looked at: it is new, or damaged, or has a new epoch.
    pub fn review_custody(&mut self, header: &Header) {
        self.gaps.insert(header.id(), header.proposer);
        self.attempts.remove(&header.id());
        self.prospects.forget(header.id());
        self.wake();
    }

    /// The disk has lost chunks that it had.
    pub fn on_loss(&mut self, now: Time) {
        self.prospects.on_loss(now);
    }

    pub fn on_save_failed(&mut self, id: BlockId) {
        self.attempts.entry(id).and_modify(|it| it.excused = it.count);
    }

    /// Whether some block as far as this slot lacks custody that a peer may yet give, and that cannot be spared.
    pub fn waits_for_custody(
        &self,
        last: Slot,
        has_lapsed: impl Fn(&Record) -> bool,
        inventory: &Inventory,
        env: &Env,
    ) -> bool {
        let hopeful = self.gaps.until(last).filter(|&id| !self.prospects.is_hopeless(id));
        let mut records = hopeful.filter_map(|id| env.catalog.unexpired(id));
        let is_spared = |id: BlockId| {
            env.custody.lost(id).is_empty() && inventory.can_spare(id.root, &env.peers.members)
        };
        records.any(|it| {
            !has_lapsed(it)
                && owed::is_open(it, env)
                && !owed::is_covered(it, env)
                && !is_spared(it.header.id())
        })
    }

    /// The gaps for which the links have nothing more.
    pub fn stuck(&self) -> impl Iterator<Item = BlockId> {
        self.prospects.stuck()
    }

    /// Whether a root's gap is hopeless, though a fetch has begun or it has been `tried` otherwise.
    pub fn has_failed_for_good(&self, root: Root, is_tried: bool, catalog: &Catalog) -> bool {
        let mut ids = catalog.with_root(root).take(TWINS_IN_VIEW).map(|it| it.header.id());
        ids.any(|id| {
            self.prospects.is_hopeless(id) && (is_tried || self.attempts.contains_key(&id))
        })
    }

    /// Whether a root has a gap.
    pub fn lacks(&self, root: Root, catalog: &Catalog) -> bool {
        catalog.with_root(root).take(TWINS_IN_VIEW).any(|it| self.gaps.contains(it.header.id()))
    }

    /// How many gaps are still to be fetched, but for the `live` blocks, and how many nobody can fill.
    pub fn count_gaps(&self, live: impl Iterator<Item = BlockId>) -> (usize, usize) {
        let live = live.filter(|&id| self.gaps.contains(id) && !self.prospects.is_hopeless(id));
        let hopeless = self.prospects.hopeless();
        (self.gaps.len().saturating_sub(hopeless + live.count()), hopeless)
    }

    /// Housekeeping: closes the gaps that are none, and judges those that are in view.
    pub fn tend_gaps(&mut self, cx: &mut Cx, inventory: &Inventory, env: &Env) {
        let open = |id| env.catalog.unexpired(id).filter(|record| owed::is_open(record, env));
        self.gaps.sift(|id| open(id).is_some());
        let fetches = |id| self.attempts.get(&id).map_or(0, |it| it.count - it.excused);
        let judged = BTreeSet::from_iter(self.gaps.viewed().chain(self.prospects.doubtful()));
        let in_view = judged.into_iter().filter_map(|id| Some((open(id)?, fetches(id))));
        self.prospects.tend(cx, in_view, |id| self.gaps.contains(id), inventory, env);
    }

    /// Seeks the holders of every block that is wanted, and starts the fetches that can finish.
    /// Clients come first, in order of asking, and then custody, newest first but for [`gaps`] that waste questions.
    pub fn plan(&mut self, cx: &mut Cx, catalog: &Catalog, transfers: &Transfers, env: &Env) {
        self.planned_at = cx.now;
        self.plan_at = Time::NEVER;
        self.is_waiting_for_room = false;
        let is_open = |record| owed::is_open(record, env);
        let waves = |id: BlockId| env.holders.get(id.root).map_or(0, |lookup| lookup.waves());
        let gaps = self.gaps.in_view(cx.now, |id| catalog.get(id).is_some_and(is_open), waves);
        let requests = &self.requests;
        self.attempts.retain(|&id, _| self.gaps.contains(id) || requests.since(id.root).is_some());

        let roots: BTreeSet<_> = gaps.iter().map(|id| id.root).chain(requests.roots()).collect();
        let newest = roots.iter().flat_map(|&root| catalog.with_root(root).take(TWINS_IN_VIEW));
        let moving = transfers.ids().filter(|id| roots.contains(&id.root));
        let others = gaps.iter().copied().chain(moving).filter_map(|id| catalog.unexpired(id));
        let records: BTreeMap<BlockId, &Record> =
            newest.chain(others).map(|r| (r.header.id(), r)).collect();
        let records = || records.iter().rev().map(|(&id, &record)| (id, record));
        // A live block gets its time. After that it may be a twin that nobody is sending.
        let is_relied_on =
            |id: BlockId| transfers.live_alias(id).is_none() || !self.is_missed(cx.now, id.root);
        // A twin that is over has a client's answer, but fills no gap in another slot.
        let is_coming = |id: BlockId| match self.is_requested(id.root) {
            true => transfers.is_under_way(id, true),
            false => transfers.is_under_way(id, false) && !transfers.has_verdict(id),
        };
        let coming = records().filter(|&(id, _)| is_coming(id) && is_relied_on(id));
        let mut taken: BTreeSet<Root> = coming.map(|(id, _)| id.root).collect();
        let mut wanted = Vec::new();
        for (id, record) in records() {
            let since = self.requests.since(id.root);
            let is_wanted = since.is_some() || self.gaps.contains(id);
            if is_wanted
                && !transfers.is_under_way(id, since.is_some())
                && !taken.contains(&id.root)
            {
                taken.extend(since.map(|_| id.root));
                let attempts = self.attempts.get(&id).copied().unwrap_or_default();
                // A client's fetch that has failed goes to the end of the line, and moves up as any other.
                let turn = since.map(|since| since.max(attempts.last_at));
                let is_remote = env.custody.held_of(id.root).len() < k_of(record);
                let wasted = match since {
                    Some(_) => 0,
                    None if self.prospects.is_hopeless(id) => u64::MAX,
                    None if self.prospects.is_stuck(id) && attempts.count == 0 => u64::MAX - 1,
                    None => self.gaps.wasted_on(id),
                };
                wanted.push(((since.is_none(), is_remote, wasted, turn, attempts.count), record));
            }
        }
        wanted.sort_by_key(|&(order, _)| order);
        let ids = wanted.iter().map(|(_, record)| record.header.id());
        take_turns(cx, ids.filter(|id| self.is_requested(id.root)), env);

        // Whether a fetch has a window shows only after the one before it has asked for its chunks.
        let mut may_start = transfers.has_window_to_fetch();
        let mut may_rescue = transfers.has_window_for_overdue();
        let mut may_read = true;
        let mut places = transfers.places(cx.now, |root| self.is_requested(root));
        for ((_, is_remote, _, turn, attempts), record) in wanted {
            let id = record.header.id();
            if turn.is_some() && !is_remote && attempts == 0 {
                may_read = may_read && !self.try_start(cx, record, Goal::Block, &mut places, env);
            } else if turn.is_some() && catalog.is_condemned(id.root) {
                self.answer(cx, id.root, Answer::Invalid(None));
            } else {
                // One that must wait looks for holders meanwhile, or the first would get its whole window.
                let holders = if may_start { 0 } else { transfers.holders_sought() };
                let Some(goal) = self.pursue(cx, record, holders, env) else { continue };
                let under_way = transfers.ids().filter(|&it| transfers.is_fetching(it));
                let is_held_up = turn.is_none() && self.prospects.waits_for_listers(id, under_way);
                if is_held_up || !(may_start || (may_rescue && self.is_overdue(cx.now, id.root))) {
                    self.is_waiting_for_room = true;
                } else if self.try_start(cx, record, goal, &mut places, env) {
                    (may_start, may_rescue) = (false, false);
                }
            }
        }
    }

    /// Has a block's holders sought, for a client so many at least, and gives the goal of a fetch that could start now.
    fn pursue(&self, cx: &mut Cx, record: &Record, holders: usize, env: &Env) -> Option<Goal> {
        let id = record.header.id();
        let is_urgent = self.is_requested(id.root);
        let attempts = self.attempts.get(&id).copied().unwrap_or_default();
        // Whoever claims the lane may withhold it. It follows from the block too, so every second try is for that.
        let has_failed = attempts.count > 0 && attempts.count.is_multiple_of(2);
        let whole = has_failed.then(|| reachable_goal(record, true, env)).flatten();
        let goal = whole.or_else(|| reachable_goal(record, is_urgent, env));
        // Custody can wait for the disk.
        let may_go = is_urgent || !(env.custody.is_busy(cx.now) || env.custody.is_in_doubt(cx.now));
        let found = env.holders.get(id.root).map_or(0, |lookup| lookup.whole_holders().count());
        let has_few = is_urgent && found < holders;
        // After a failure the claims are in doubt, so the lookup goes on.
        let is_short = may_go && (goal.is_none() || has_few || attempts.count > 0);
        cx.raise(Signal::Seek(id, Seek { is_urgent, is_short }));
        if goal.is_none() && self.is_overdue(cx.now, id.root) && !self.requests.is_shared(id.root) {
            keep_parts(cx, id.root, env);
        }
        let doublings = if is_urgent { CLIENT_DOUBLINGS } else { CUSTODY_DOUBLINGS };
        let is_due = attempts.count.checked_sub(1).is_none_or(|failures| {
            cx.now - attempts.last_at >= FIRST_RETRY * (1 << failures.min(doublings))
        });
        // If it waited until its links have all, the block would cross two slow links one after the other.
        let is_growing = env.holders.get(id.root).is_some_and(|lookup| lookup.is_growing(cx.now));
        // If all seek it and its parts lie far apart, nobody's links have enough until all take what there is.
        let is_scattered = self.requests.is_shared(id.root) && offered(id, env) > attempts.offered;
        let is_early = (is_growing || is_scattered) && self.is_overdue(cx.now, id.root);
        let early = is_early.then_some(Goal::Block);
        goal.or(early).filter(|_| may_go && is_due && !record.lacks_room)
    }

    /// Starts a fetch if it gets a place, and says whether it did.
    fn try_start(
        &mut self,
        cx: &mut Cx,
        record: &Record,
        goal: Goal,
        places: &mut Places,
        env: &Env,
    ) -> bool {
        let (id, place) = (record.header.id(), Place::new(&record.header, &goal, env));
        let attempts = self.attempts.get(&id).map_or(0, |attempts| attempts.count);
        let applicant =
            Applicant { id, place, is_for_client: self.is_requested(id.root), attempts };
        let Some(leaving) = places.apply(&applicant, env) else {
            self.is_waiting_for_room = true;
            return false;
        };
        for id in leaving {
            if applicant.is_for_client {
                self.attempts.entry(id).and_modify(|it| it.excused = it.count.min(it.excused + 1));
            }
            cx.raise(Signal::MakeWay(id));
        }
        let attempts = self.attempts.entry(id).or_default();
        attempts.count += 1;
        attempts.last_at = cx.now;
        attempts.offered = attempts.offered.max(offered(id, env));
        debug!(block = ?id, is_whole = goal == Goal::Block, attempts.count, "a fetch starts");
        cx.raise(Signal::Fetch(id, goal));
        self.wake();
        true
    }

    /// Starts to fetch a block that a peer waits for, if it can finish and nothing else waits. Says whether it did.
    pub fn fetch_for_peer(
        &mut self,
        cx: &mut Cx,
        record: &Record,
        transfers: &Transfers,
        env: &Env,
    ) -> bool {
        let may_go = transfers.has_window_to_fetch()
            && !(self.is_waiting_for_room || record.lacks_room)
            && !(env.custody.is_busy(cx.now) || env.custody.is_failing(cx.now));
        may_go && reachable_goal(record, true, env).is_some() && {
            let mut places = transfers.places(cx.now, |root| self.is_requested(root));
            self.try_start(cx, record, Goal::Block, &mut places, env)
        }
    }

    /// Housekeeping: ends old requests, and looks further for the roots that are getting nowhere.
    pub fn tend(&mut self, cx: &mut Cx, catalog: &Catalog, transfers: &Transfers, env: &Env) {
        // A follower asks only now and then. What has been begun for it must not make way in between.
        for id in transfers.ids().filter(|&id| transfers.is_under_way(id, true)) {
            self.requests.renew_for_follower(cx.now, id.root);
        }
        self.requests.expire(cx.now);
        self.plan(cx, catalog, transfers, env);
        let has_links = env.peers.links.live().next().is_some();
        let mut coming = BTreeSet::new();
        for record in self.requests.roots().filter_map(|root| catalog.with_root(root).next()) {
            let id = record.header.id();
            let is_untried =
                has_links && env.holders.get(id.root).is_none_or(|lookup| !lookup.is_exhausted());
            let has_hope = is_untried || reachable_goal(record, true, env).is_some();
            if has_hope && !self.has_failed(id) && !transfers.is_starved(id.root) {
                coming.insert(id.root);
            }
        }
        let is_link_busy = transfers.is_flowing(cx.now) || env.peers.capacity.is_downlink_full();
        self.requests.look_further(cx, &coming, is_link_busy, env);
    }

    fn has_failed(&self, id: BlockId) -> bool {
        self.attempts.get(&id).is_some_and(|attempts| attempts.count > 1)
    }

    pub fn check_invariants(&self) {
        self.requests.check_invariants();
    }
}

/// Lets the lookups that were passed over ask first. In order of asking alone, the roots that nobody has would
/// take every question, since a peer that does not answer is asked again and again.
fn take_turns(cx: &mut Cx, requested: impl Iterator<Item = BlockId>, env: &Env) {
    let place = |id: BlockId| Some((env.holders.get(id.root)?.place_in_line()?, id));
    for (_, id) in BTreeSet::from_iter(requested.filter_map(place)) {
        cx.raise(Signal::Seek(id, Seek { is_urgent: true, is_short: true }));
    }
}

/// A claim goes with its link, and a stranger's link is short. The rest may be at one that is dialled much later.
/// Only a lone asker keeps such links, or all would pile up at the few that hold something.
fn keep_parts(cx: &mut Cx, root: Root, env: &Env) {
    let mut covered = crate::IndexSet::EMPTY;
    for (peer, chunks) in env.holders.get(root).into_iter().flat_map(|lookup| lookup.claims()) {
        if !chunks.is_subset(&covered) {
            covered.add_all(chunks);
            cx.raise(Signal::Keep(peer, PART_LINGER));
        }
    }
}

/// How many chunks links claim that are not in this node's custody.
fn offered(id: BlockId, env: &Env) -> u32 {
    let lookup = env.holders.get(id.root);
    lookup.map_or(0, |it| it.offered().difference(&env.custody.held_of(id.root)).len())
}

fn k_of(record: &Record) -> u32 {
    record.header.commitment.layout().k()
}

#[cfg(test)]
mod tests;
