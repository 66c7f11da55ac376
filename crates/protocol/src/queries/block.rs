//! A get: it keeps custody looking for a root until the verdict comes, and says at its deadline why none has.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Absence, Answer, Reason, Time};

use super::{Cx, Order, Step};
use crate::{BlockQuery, QueryLimit, Reply, custody};

/// Custody looks for a root for this long after a get last asked it to. It is the time in which a block is due, so
/// a client that keeps asking leaves no gap.
const FETCH_LEASE: Duration = Duration::from_secs(2);
/// A query renews its lease when half of it is over.
pub(super) const RENEWAL: Duration = FETCH_LEASE.checked_div(2).unwrap();

/// The most unannounced roots that are searched for at once: over twice a backlog of 100 slots.
pub(super) const MAX_SEARCHES: usize = 256;

/// The unannounced roots that custody is looking for, and when each lease ends. Each costs peers some work.
#[derive(Default)]
pub(super) struct Searches {
    leases: BTreeMap<Root, Time>,
    /// No lease ends before this time.
    next_end: Time,
}

impl Searches {
    /// Begins or prolongs a lease, if there is room for it.
    fn lease(&mut self, now: Time, root: Root) -> bool {
        if now >= self.next_end {
            self.leases.retain(|_, until| now < *until);
            self.next_end = self.leases.values().copied().min().unwrap_or(now + FETCH_LEASE);
        }
        let has_room = self.leases.len() < MAX_SEARCHES || self.leases.contains_key(&root);
        if has_room {
            self.leases.insert(root, now + FETCH_LEASE);
        }
        has_room
    }
}

pub(super) struct Get {
    query: BlockQuery,
    began: Time,
    deadline: Time,
    /// Why the node had not caught up at the start. It may have done so just before the deadline, with no time to look.
    doubt: Option<Reason>,
    /// False while there has been no room to search for the root. A block that arrives by itself is still given.
    was_sought: bool,
    renew_at: Time,
}

impl Get {
    pub fn begin(cx: &mut Cx, query: BlockQuery, deadline: Time) -> Self {
        let known = cx.known;
        let doubt = (!known.is_caught_up()).then(|| known.cause_of_doubt());
        let (began, renew_at) = (known.now, known.now);
        let mut get = Self { query, began, deadline, doubt, was_sought: false, renew_at };
        get.renew(cx);
        let oldest = known.members().oldest_slot();
        let slot = query.slot.filter(|&slot| query.is_trusted || slot < oldest);
        cx.orders.push_back(Order::Custody(custody::Input::Asked(query.root, slot)));
        get
    }

    pub fn root(&self) -> Root {
        self.query.root
    }

    fn renew(&mut self, cx: &mut Cx) {
        let (known, root) = (cx.known, self.query.root);
        if known.custody.commitment(root, known.members()).is_some()
            || cx.searches.lease(known.now, root)
        {
            self.was_sought = true;
            cx.orders
                .push_back(Order::Custody(custody::Input::Fetch(root, known.now + FETCH_LEASE)));
        }
        self.renew_at = known.now + RENEWAL;
    }

    pub fn look(&mut self, cx: &mut Cx) -> Step {
        let (known, BlockQuery { root, slot, grace, evidence_patience, .. }) =
            (cx.known, self.query);
        let now = known.now;
        let recall_at = evidence_patience
            .map_or(Time::NEVER, |it| (self.began + it).min(self.deadline + grace / 2));
        if now >= recall_at
            && known.custody.custodian().facts(root, known.members()).is_valid == Some(false)
        {
            return Step::Reply(Reply::Verdict(root, Answer::Invalid(None)));
        }
        let or_recall = |until: Time| if now < recall_at { until.min(recall_at) } else { until };
        if now < self.deadline {
            if now >= self.renew_at {
                self.renew(cx);
            }
            return Step::Wait(or_recall(self.renew_at.min(self.deadline)));
        }
        Step::Reply(match (known.absence(root, slot), self.doubt) {
            (Err(Reason::Unreadable), _) if now < self.deadline + grace => {
                return Step::Wait(or_recall(self.deadline + grace));
            }
            // A short get is worth the round trip in which a node reads its peers' lists.
            (Err(Reason::ReadingLists), None) if now < self.began + grace => {
                return Step::AwaitLists(self.began + grace);
            }
            (Ok(Absence::Expired), _) if self.was_sought => Reply::Expired,
            (Err(reason), _) | (_, Some(reason)) => Reply::Retry(reason),
            (Ok(Absence::TooLarge(bytes)), _) => Reply::TooLarge(bytes),
            _ if self.was_sought => Reply::Missing,
            _ => Reply::Busy(QueryLimit::Searches),
        })
    }
}
