//! Custody's standing orders for roots: for clients, for repair, and for peers that need a relay.
//!
//! This part has the holders of each root sought, and starts a transfer only when their claims are enough to finish it,
//! or are growing while a client's wait is overdue. Until then an order costs no memory for chunks and no timer.
//! A transfer that fails is tried again, with back-off, for as long as the order stands. [`plan`] decides
//! what starts next, and raises [`Signal::Seek`](crate::signal::Signal::Seek) and
//! [`Signal::Fetch`](crate::signal::Signal::Fetch). Custody bounds the number of orders.

mod batch;
mod expiry;
mod goal;
mod plan;

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;

use self::expiry::Expiry;
use crate::cx::Cx;
use crate::label::Label;
use crate::seam::{Fetch, Goal, Priority, Progress, Report};
use crate::timing::OVERDUE;
use crate::transfers::{Env, Rank, Transfers};
use crate::{IndexSet, PeerId, Slot, Time};

/// News that could start a fetch is acted on no more often than this, since peers can cause it.
const PLAN_GAP: Duration = Duration::from_millis(10);
/// A block has left the lanes by this time, which is its deadline.
const MISSED_AFTER: Duration = Duration::from_secs(2);

/// The transfers that have been started for one order.
#[derive(Clone, Copy, Default)]
struct Attempts {
    count: u32,
    last_at: Time,
    /// When the one before the last began.
    previous_at: Time,
    /// The most chunks that this node has had at once. Claims do not count, since they may be false.
    most_checked: u32,
}

struct Order {
    fetch: Fetch,
    attempts: Attempts,
    /// The peers that look for this root too, other than as relays.
    seekers: IndexSet,
    /// True if the last plan had no memory or no window for it.
    is_queued: bool,
    /// What custody was last told.
    reported: Progress,
}

impl Order {
    fn root(&self) -> Root {
        self.fetch.commitment.root()
    }

    /// Since when a client has waited, if the order is for one.
    fn since(&self) -> Option<Time> {
        match self.fetch.priority {
            Priority::Client(since) => Some(since),
            _ => None,
        }
    }

    /// Its position in the line, if the last of its attempts that failed began at this time. The root counts as asked
    /// for again then, or roots that liars claim and never send would stay at the front.
    fn rank(&self, failed_at: Time) -> Rank {
        let client = |at: Time| Rank::Client { asked_at: at.max(failed_at), slot: self.slot() };
        self.since().map_or(Rank::Unrequested, client)
    }

    /// A root with no header counts as the last to expire.
    fn slot(&self) -> Slot {
        self.fetch.header.map_or(Slot::MAX, |header| header.slot)
    }
}

pub(crate) struct Fetches {
    orders: BTreeMap<Root, Order>,
    is_waiting_for_room: bool,
    /// The first client's root that the last plan could have started but for the downlink.
    next: Option<Root>,
    expiry: Expiry,
    planned_at: Time,
    plan_at: Time,
}

/// Questions that other parts ask.
impl Fetches {
    pub fn get(&self, root: Root) -> Option<&Fetch> {
        self.orders.get(&root).map(|order| &order.fetch)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Fetch> {
        self.orders.values().map(|order| &order.fetch)
    }

    /// The label under which an ordered root moves if the catalog has no header for it.
    pub fn label(&self, root: Root) -> Option<Label> {
        self.get(root).map(|fetch| Label::of_root(fetch.commitment, fetch.header))
    }

    /// Since when a client has waited for this root.
    fn since(&self, root: Root) -> Option<Time> {
        self.orders.get(&root)?.since()
    }

    /// The position in the line of a root that is being fetched.
    pub fn rank(&self, root: Root) -> Rank {
        self.orders.get(&root).map_or(Rank::Unrequested, |it| it.rank(it.attempts.previous_at))
    }

    /// The position in the line of the first client's root that waits for the downlink.
    pub fn next(&self) -> Option<Rank> {
        self.orders.get(&self.next?).map(|order| self.rank_to_start(order))
    }

    fn rank_to_start(&self, order: &Order) -> Rank {
        order.rank(if self.is_doomed(order.root()) { Time::NEVER } else { order.attempts.last_at })
    }

    /// True if a client's root would [expire](expiry) before a fetch that began now had brought it.
    pub fn is_doomed(&self, root: Root) -> bool {
        let is_doomed = |it: &Order| it.since().is_some() && self.expiry.is_doomed(it.slot());
        self.orders.get(&root).is_some_and(is_doomed)
    }

    /// True if a client waits for this root.
    pub fn is_requested(&self, root: Root) -> bool {
        self.since(root).is_some()
    }

    /// True if a client has waited for this root for so long that its block must have left the lanes.
    pub fn is_missed(&self, now: Time, root: Root) -> bool {
        self.since(root).is_some_and(|since| now - since > MISSED_AFTER)
    }

    /// True if a client has waited for this root for so long that nothing may hold it back.
    pub fn is_overdue(&self, now: Time, root: Root) -> bool {
        self.since(root).is_some_and(|since| now - since >= OVERDUE)
    }

    /// When [`plan`](Self::plan) is next due, apart from housekeeping.
    pub fn deadline(&self) -> Time {
        self.plan_at
    }
}

impl Fetches {
    pub fn new() -> Self {
        Self {
            orders: BTreeMap::new(),
            is_waiting_for_room: false,
            next: None,
            expiry: Expiry::default(),
            planned_at: Time::ZERO,
            plan_at: Time::NEVER,
        }
    }

    /// Takes an order, and returns the one that it replaces.
    pub fn insert(&mut self, fetch: Fetch) -> Option<Fetch> {
        self.wake();
        if let Some(order) = self.orders.get_mut(&fetch.commitment.root()) {
            return Some(std::mem::replace(&mut order.fetch, fetch));
        }
        let (attempts, seekers, is_queued, reported) = Default::default();
        self.orders.insert(
            fetch.commitment.root(),
            Order { fetch, attempts, seekers, is_queued, reported },
        );
        None
    }

    pub fn remove(&mut self, root: Root) {
        self.orders.remove(&root);
        self.wake();
    }

    /// A root has its verdict. A follower says when it `began` to fetch it, since no plan has started that.
    pub fn on_verdict(&mut self, now: Time, root: Root, began: Option<Time>) {
        if let Some(order) = self.orders.get(&root).filter(|it| it.since().is_some())
            && let Some(at) = began.or((order.attempts.count > 0).then_some(order.attempts.last_at))
        {
            self.expiry.on_fetched(now - at);
        }
        self.remove(root);
    }

    /// These chunks of a root are now stored. That ends an order which has brought them all.
    pub fn on_stored(&mut self, root: Root, stored: &IndexSet) {
        let is_met = |order: &Order| match &order.fetch.goal {
            Goal::Chunks(chunks) => order.attempts.count > 0 && chunks.is_subset(stored),
            Goal::Block => false,
        };
        match self.orders.get(&root) {
            Some(order) if is_met(order) => self.remove(root),
            Some(_) => self.wake(),
            None => {}
        }
    }

    /// A peer has asked for this root: for itself if it `is_seeker`, or else as a relay.
    pub fn on_asked(&mut self, peer: PeerId, root: Root, is_seeker: bool) {
        match self.orders.get_mut(&root) {
            Some(order) if is_seeker => _ = order.seekers.insert(peer.0),
            Some(order) => _ = order.seekers.remove(peer.0),
            None => {}
        }
    }

    /// Something has happened that may allow a fetch.
    pub fn wake(&mut self) {
        self.plan_at = self.plan_at.min(self.planned_at + PLAN_GAP);
    }

    /// Plans again if a fetch was waiting for room, and there may be some.
    pub fn on_tick(&mut self, now: Time, transfers: &Transfers) {
        let may_rescue = transfers.has_window_for_overdue()
            && self.next.is_some_and(|root| self.is_overdue(now, root));
        if may_rescue || (self.is_waiting_for_room && transfers.has_window_to_fetch()) {
            self.wake();
        }
    }

    /// Tells custody of each order whose progress has changed. `state` gives the chunks of a root that are
    /// in memory, and says whether its transfer waits for this node's own downlink.
    pub fn report_progress(
        &mut self,
        cx: &mut Cx,
        state: impl Fn(Root) -> (IndexSet, bool),
        env: &Env,
    ) {
        for (&root, order) in &mut self.orders {
            let (mut chunks, is_held_up) = state(root);
            chunks.add_all(env.stock.chunks(root));
            let checked = chunks.len();
            order.attempts.most_checked = order.attempts.most_checked.max(checked);
            let lookup = env.holders.get(root);
            lookup.into_iter().for_each(|lookup| chunks.add_all(lookup.offered()));
            let is_queued =
                order.is_queued || is_held_up || lookup.is_some_and(|it| it.is_held_up());
            let progress = Progress { checked, offered: chunks.len(), is_queued };
            if std::mem::replace(&mut order.reported, progress) != progress {
                cx.report(Report::Progress(root, progress));
            }
        }
    }
}

#[cfg(test)]
mod tests;
