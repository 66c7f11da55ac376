//! The choice of the orders that start next.
//!
//! Clients come first, by their [`Rank`]. Repair follows, newest first, since those blocks are owed for longest.
//! One plan starts one [`Batch`] of transfers from peers, since the downlink's window shows whether it has room for more only
//! after those have asked for their chunks. Orders for relays need no place among these: they are loans.

use std::cmp::Reverse;
use std::time::Duration;

use swell_codec::Root;
use tracing::debug;

use super::batch::Batch;
use super::goal::{is_block_reachable, reachable_goal};
use super::{Fetches, Order};
use crate::cx::Cx;
use crate::seam::{Goal, Priority};
use crate::signal::{Seek, Signal};
use crate::timing::OVERDUE;
use crate::transfers::{Applicant, Env, Place, Places, Rank, Transfers};
use crate::{BlockId, IndexSet, PeerId, Slot, Time};

/// A fetch that failed is tried again after this long, and twice as long each time.
pub(super) const FIRST_RETRY: Duration = Duration::from_millis(500);
/// The wait doubles so often at most: to 2 s while a client waits, and to a minute for repair.
pub(super) const CLIENT_DOUBLINGS: u32 = 2;
pub(super) const REPAIR_DOUBLINGS: u32 = 7;
/// A link that offers a part is kept for this long after the last plan.
const PART_LINGER: Duration = Duration::from_secs(2);

impl Fetches {
    /// Has the holders of every ordered root sought, and starts the transfers that can finish.
    pub fn plan(&mut self, cx: &mut Cx, transfers: &Transfers, env: &Env) {
        self.planned_at = cx.now;
        self.plan_at = Time::NEVER;
        (self.is_waiting_for_room, self.next) = (false, None);
        self.orders.values_mut().for_each(|order| order.is_queued = false);
        let wanted = self.orders.values().filter(|it| it.since().is_some()).map(Order::slot);
        self.expiry.review(cx.now, &env.peers.members, &Vec::from_iter(wanted));
        let waiting = self.waiting(transfers, env);
        if waiting.is_empty() {
            return;
        }
        take_turns(cx, waiting.iter().copied().filter(|&root| self.is_requested(root)), env);

        let mut may_start = transfers.has_window_to_fetch();
        let mut may_rescue = transfers.has_window_for_overdue();
        let mut may_read = true;
        let mut batch = None;
        let mut places = transfers.places(cx.now, |root| self.is_requested(root));
        for root in waiting {
            let order = &self.orders[&root];
            if order.since().is_some() && env.stock.can_rebuild(root) && order.attempts.count == 0 {
                if may_read && self.try_start(cx, root, Goal::Block, &mut places, env) {
                    may_read = false;
                } else {
                    self.queue(root);
                }
                continue;
            }
            // One that must wait looks for holders meanwhile, or the first holder would get its whole window.
            let holders = if may_start { 0 } else { transfers.holders_sought() };
            let Some(goal) = order.pursue(cx, holders, env) else { continue };
            let commitment = order.fetch.commitment;
            let has_window = may_start
                || (may_rescue && self.is_overdue(cx.now, root))
                || batch.as_ref().is_some_and(|it: &Batch| it.has_room(commitment, env));
            if !has_window && order.since().is_some() {
                self.next.get_or_insert(root);
            }
            if has_window && self.try_start(cx, root, goal, &mut places, env) {
                if may_start {
                    let is_coming = |&root: &Root| !transfers.unfinished(root).is_empty();
                    batch = Some(Batch::new(self.orders.keys().copied().filter(is_coming), env));
                }
                batch.iter_mut().for_each(|batch| batch.add(commitment, env));
                (may_start, may_rescue) = (false, false);
            } else {
                self.queue(root);
            }
        }
    }

    /// True if most contacts seek this root too, and one peer at most claims all of it. That peer may lie, or else
    /// its uplink is shared by all of them.
    pub fn is_scarce(&self, now: Time, root: Root, env: &Env) -> bool {
        env.holders.get(root).is_none_or(|it| it.whole_holders().nth(1).is_none())
            && self.orders.get(&root).is_some_and(|order| order.is_shared(now, env))
    }

    /// The roots that no transfer is bringing, in the order in which they may start.
    fn waiting(&self, transfers: &Transfers, env: &Env) -> Vec<Root> {
        let is_coming = |it: &Order| transfers.is_root_under_way(it.root(), it.since().is_some());
        let is_on_offer = |root| {
            env.holders.is_catching_up()
                || env.holders.get(root).is_some_and(|it| !it.offered().is_empty())
        };
        let own =
            self.orders.values().filter(|it| !matches!(it.fetch.priority, Priority::Relay(_)));
        let mut waiting = Vec::from_iter(own.filter(|order| !is_coming(order)));
        waiting.sort_by_cached_key(|order| {
            let (root, since, attempts) = (order.root(), order.since(), order.attempts);
            // Repair has few questions to spend, and roots that nobody has must not take them all.
            let lookup = env.holders.get(root).filter(|_| since.is_none());
            let waves = match lookup {
                Some(lookup) if lookup.has_unasked_lead(env.peers) => None,
                _ => Some(lookup.map_or(0, |lookup| lookup.waves() / 2)),
            };
            let (is_remote, slot) =
                (!env.stock.can_rebuild(root), order.fetch.header.map(|it| it.slot));
            let rank = match self.rank_to_start(order) {
                // Until a root is on offer, its rank decides only when it is sought. The newest is likeliest to have a holder.
                Rank::Client { asked_at, slot } if !is_on_offer(root) => {
                    Rank::Client { asked_at, slot: Slot::MAX - slot }
                }
                rank => rank,
            };
            (since.is_none(), is_remote, rank, waves, attempts.count, Reverse(slot))
        });
        waiting.into_iter().map(Order::root).collect()
    }

    fn queue(&mut self, root: Root) {
        self.is_waiting_for_room = true;
        self.orders.entry(root).and_modify(|order| order.is_queued = true);
    }

    /// Starts a transfer if memory has a place for it. Returns false if it must wait.
    fn try_start(
        &mut self,
        cx: &mut Cx,
        root: Root,
        goal: Goal,
        places: &mut Places,
        env: &Env,
    ) -> bool {
        let order = self.orders.get_mut(&root).expect("only orders are planned");
        let applicant = Applicant {
            root,
            place: Place::new(order.fetch.commitment, &goal, env),
            is_for_client: order.since().is_some(),
            attempts: order.attempts.count,
        };
        let Some(leaving) = places.apply(&applicant, env) else { return false };
        leaving.into_iter().for_each(|id| cx.raise(Signal::MakeWay(id)));
        let attempts = &mut order.attempts;
        attempts.count += 1;
        attempts.previous_at = std::mem::replace(&mut attempts.last_at, cx.now);
        debug!(?root, is_whole = goal == Goal::Block, attempts.count, "a fetch starts");
        cx.raise(Signal::Fetch(root, goal));
        self.wake();
        true
    }
}

impl Order {
    /// Has the root's holders sought, for a client so many at least. Returns the goal of a transfer that could start now.
    fn pursue(&self, cx: &mut Cx, holders: usize, env: &Env) -> Option<Goal> {
        let (root, attempts, is_urgent) = (self.root(), self.attempts, self.since().is_some());
        // Whoever claims the lane may withhold it. It follows from the block too, so every second try is for that.
        let has_failed = attempts.count > 0 && attempts.count.is_multiple_of(2);
        let whole = (has_failed && is_block_reachable(&self.fetch, env)).then_some(Goal::Block);
        let goal = whole.or_else(|| reachable_goal(&self.fetch, env));
        let found = env.holders.get(root).map_or(0, |lookup| lookup.whole_holders().count());
        let holders = env.holders.worth_finding(self.fetch.commitment.layout(), holders);
        // After a failure the claims are in doubt, so the lookup goes on.
        let is_short = goal.is_none() || (is_urgent && found < holders) || attempts.count > 0;
        cx.raise(Signal::Seek(BlockId::of_root(root), Seek { is_urgent, is_short }));
        let is_overdue = self.since().is_some_and(|since| cx.now - since >= OVERDUE);
        let goal =
            goal.or_else(|| (is_overdue && self.may_start_short(cx, env)).then_some(Goal::Block));
        let doublings = if is_urgent { CLIENT_DOUBLINGS } else { REPAIR_DOUBLINGS };
        let is_due = attempts.count.checked_sub(1).is_none_or(|failures| {
            cx.now - attempts.last_at >= FIRST_RETRY * (1 << failures.min(doublings))
        });
        goal.filter(|_| is_due)
    }

    /// True if an overdue order should take what is on offer, although that is under k chunks.
    fn may_start_short(&self, cx: &mut Cx, env: &Env) -> bool {
        let (root, is_shared) = (self.root(), self.is_shared(cx.now, env));
        if !is_shared {
            keep_parts(cx, root, env);
        }
        // If it waited until its links have all, the block would cross two slow links one after the other.
        let is_growing = env.holders.get(root).is_some_and(|lookup| lookup.is_growing(cx.now));
        // If all seek it and its parts lie far apart, nobody's links have enough until all take what there is.
        is_growing || (is_shared && self.is_more_on_offer(env))
    }

    /// True if the stored chunks and the links' claims come to more than this node has ever had.
    fn is_more_on_offer(&self, env: &Env) -> bool {
        let stored = env.stock.chunks(self.root());
        let new =
            env.holders.get(self.root()).map_or(0, |it| it.offered().difference(stored).len());
        new > self.attempts.most_checked.saturating_sub(stored.len())
    }

    /// True if most contacts look for the root too, in a network that has strangers. Liars can be most of the
    /// contacts by seeming near, so most of the random sample must look for it as well.
    fn is_shared(&self, now: Time, env: &Env) -> bool {
        let (links, members) = (&env.peers.links, &env.peers.members);
        let contacts = env.overlays.of(members.current_epoch()).contacts();
        let most_seek = |peers: Vec<PeerId>| {
            2 * peers.iter().filter(|peer| self.seekers.contains(peer.0)).count() > peers.len()
        };
        let drawn = (0..contacts.lane_count()).flat_map(|lane| contacts.sample(now, lane));
        !self.seekers.is_empty()
            && !contacts.is_full_mesh()
            && most_seek(contacts.all_live(links).collect())
            && most_seek(drawn.filter(|&peer| links.is_live(peer)).collect())
    }
}

/// Lets the lookups that were passed over ask first. In order of asking alone, the roots that nobody has would
/// take every question, since a peer that does not answer is asked again and again.
fn take_turns(cx: &mut Cx, requested: impl Iterator<Item = Root>, env: &Env) {
    let place = |root| Some((env.holders.get(root)?.place_in_line()?, root));
    let mut passed_over = Vec::from_iter(requested.filter_map(place));
    passed_over.sort_by_key(|&(place, _)| place);
    for (_, root) in passed_over {
        cx.raise(Signal::Seek(BlockId::of_root(root), Seek { is_urgent: true, is_short: true }));
    }
}

/// A claim goes with its link, and a stranger's link is short. The rest may be at one that is dialled much later.
/// Only a lone asker keeps such links, or all would pile up at the few that hold something.
fn keep_parts(cx: &mut Cx, root: Root, env: &Env) {
    let mut covered = IndexSet::EMPTY;
    for (peer, chunks) in env.holders.get(root).into_iter().flat_map(|lookup| lookup.claims()) {
        if !chunks.is_subset(&covered) {
            covered.add_all(chunks);
            cx.raise(Signal::Keep(peer, PART_LINGER));
        }
    }
}
