//! The queries that have yet to get their reply.
//!
//! Each kind of query is a small state machine with one method, `look`, which replies or says what it waits for.
//! A query is looked at again only when
//!
//! - its own timer runs out;
//! - there is news of its [subject](Subject): a verdict, a header, a withdrawal or a certificate; or
//! - it waits for the peers' lists, and those have been read. Lists that do for one question do for all earlier ones,
//!   so only the oldest such query is tested.
//!
//! The work for one input therefore does not grow with the number of pending queries.
//!
//! Every query gets exactly one reply unless it is cancelled: by its deadline, or for a get within its grace.

mod block;
mod certificate;
mod headers;
mod stream;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Event, Membership, Slot, Time};

use self::block::{Get, Searches};
use self::certificate::Gathering;
pub(crate) use self::certificate::certifying_set;
use self::stream::{Reading, Withdrawals};
use crate::knowledge::Knowledge;
use crate::{BlockName, Output, Query, QueryId, QueryLimit, Reply, custody, live};

/// Far more than a chain needs, and about a megabyte.
pub const MAX_QUERIES: usize = 4096;

/// A query that waits for something of which no news comes looks again after half of its age, within these bounds.
const LOOK_GAP: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));

/// What the swarm must do for the queries.
#[derive(Debug)]
pub(crate) enum Order {
    Custody(custody::Input),
    Live(live::Input),
    Reply(QueryId, Reply),
}

/// What a query may use while it is looked at.
struct Cx<'a> {
    known: Knowledge<'a>,
    searches: &'a mut Searches,
    withdrawals: &'a Withdrawals,
    orders: &'a mut VecDeque<Order>,
}

/// The time that a query has.
#[derive(Clone, Copy, Debug)]
struct Term {
    asked_at: Time,
    deadline: Time,
}

impl Term {
    /// When to look again for a change that brings no news.
    fn next_look(self, now: Time) -> Time {
        self.deadline.min(now + ((now - self.asked_at) / 2).clamp(LOOK_GAP.0, LOOK_GAP.1))
    }
}

/// The outcome of a look.
enum Step {
    Reply(Reply),
    /// Look again at this time, or at news of the subject.
    Wait(Time),
    /// As `Wait`, and also once the peers' lists have been read.
    AwaitLists(Time),
}

/// That of which news wakes a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Root(Root),
    Slot(Slot),
}

enum State {
    Block(Get),
    Header(BlockName),
    SlotBlocks(Slot),
    StreamEnd(Reading),
    Certificate(Gathering),
    ValidatorSet(Slot),
}

impl State {
    fn look(&mut self, cx: &mut Cx, term: Term) -> Step {
        match self {
            Self::Block(get) => get.look(cx),
            Self::Header(name) => headers::header(cx, *name, term),
            Self::SlotBlocks(slot) => headers::slot_blocks(cx, *slot, term),
            Self::StreamEnd(reading) => reading.look(cx, term),
            Self::Certificate(gathering) => gathering.look(cx, term),
            Self::ValidatorSet(slot) => certificate::validator_set(cx, *slot, term),
        }
    }

    fn subject(&self) -> Subject {
        match self {
            Self::Block(get) => Subject::Root(get.root()),
            Self::Header(name) => Subject::Root(name.root()),
            Self::StreamEnd(reading) => reading.subject(),
            Self::Certificate(gathering) => Subject::Root(gathering.root()),
            Self::SlotBlocks(slot) | Self::ValidatorSet(slot) => Subject::Slot(*slot),
        }
    }
}

struct Pending {
    state: State,
    term: Term,
    look_at: Time,
}

/// All pending queries.
#[derive(Default)]
pub(crate) struct Queries {
    pending: BTreeMap<QueryId, Pending>,
    timers: BTreeSet<(Time, QueryId)>,
    subjects: BTreeSet<(Subject, QueryId)>,
    /// Those that wait for lists, by when they were asked.
    awaiting_lists: BTreeSet<(Time, QueryId)>,
    lists_asked_at: Option<Time>,
    searches: Searches,
    withdrawals: Withdrawals,
    orders: VecDeque<Order>,
}

impl Queries {
    pub fn begin(&mut self, known: Knowledge, id: QueryId, query: Query, deadline: Time) {
        self.remove(id);
        let term = Term { asked_at: known.now, deadline };
        let is_full = self.pending.len() >= places_for(known, query);
        let cx = &mut self.cx(known);
        let state = match query {
            // These take no place if they can be answered at once.
            Query::Header(name) => State::Header(name),
            Query::SlotBlocks(slot) => State::SlotBlocks(slot),
            Query::ValidatorSet(slot) => State::ValidatorSet(slot),
            Query::Timings(..) => unreachable!("the swarm gives it to the polls"),
            _ if is_full => return self.reply(id, Reply::Busy(QueryLimit::Pending)),
            Query::StreamEnd(query) => State::StreamEnd(Reading::new(query)),
            Query::Certificate(name, threshold) => {
                State::Certificate(Gathering::new(name, threshold))
            }
            Query::Block(query) => {
                // Custody must have heard of the get before it is judged.
                let state = State::Block(Get::begin(cx, query, deadline));
                return self.insert(id, Pending { state, term, look_at: known.now });
            }
        };
        self.look(known, id, Pending { state, term, look_at: known.now });
        if is_full && self.remove(id).is_some() {
            self.reply(id, Reply::Busy(QueryLimit::Pending));
        }
    }

    /// Forgets a query. What it has asked of peers ends within seconds.
    pub fn cancel(&mut self, id: QueryId) {
        self.remove(id);
    }

    /// Takes every output of the swarm.
    pub fn observe(&mut self, output: &Output, members: &Membership) {
        match output {
            Output::Answer(root, answer) => {
                let reply = Reply::Verdict(*root, answer.clone());
                self.reply_to(*root, &reply, |it| {
                    matches!(it, State::Block(_) | State::StreamEnd(_))
                });
            }
            Output::Live(live::Output::Certificate(threshold, certificate)) => {
                let block = certificate.header().id();
                let is_sought = |it: &State| matches!(it, State::Certificate(it) if it.seeks(block, *threshold));
                self.reply_to(block.root, &Reply::Certificate(certificate.clone()), is_sought);
            }
            Output::Live(live::Output::Slice(header, _))
                if self.withdrawals.note(header, members.slot()) =>
            {
                self.wake(Subject::Slot(header.id().slot));
            }
            Output::Event(Event::Announced(header, _)) => {
                self.wake(Subject::Root(header.id().root));
                self.wake(Subject::Slot(header.slot));
            }
            _ => {}
        }
    }

    /// Wakes the queries for which the lists have been read, and has them read for the next.
    pub fn follow_lists(&mut self, known: Knowledge) {
        while let Some(&(asked_at, id)) = self.awaiting_lists.first() {
            if known.has_read_lists(asked_at).is_err() {
                if known.needs_lists(asked_at) {
                    self.read_lists(known.now);
                }
                return;
            }
            self.awaiting_lists.pop_first();
            self.look_soon(id);
        }
    }

    /// Looks at the queries that are due.
    pub fn run_timers(&mut self, known: Knowledge) {
        let due = self.timers.iter().take_while(|it| it.0 <= known.now);
        for id in Vec::from_iter(due.map(|it| it.1)) {
            if let Some(pending) = self.remove(id) {
                self.look(known, id, pending);
            }
        }
    }

    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |it| it.0)
    }

    pub fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    pub fn check_invariants(&self) {
        assert!(self.pending.len() <= MAX_QUERIES);
        assert_eq!([self.timers.len(), self.subjects.len()], [self.pending.len(); 2]);
        for (&id, pending) in &self.pending {
            assert!(self.timers.contains(&(pending.look_at, id)));
            assert!(self.subjects.contains(&(pending.state.subject(), id)));
        }
        assert!(self.awaiting_lists.iter().all(|it| self.pending.contains_key(&it.1)));
    }

    fn cx<'a>(&'a mut self, known: Knowledge<'a>) -> Cx<'a> {
        let Self { searches, withdrawals, orders, .. } = self;
        Cx { known, searches, withdrawals, orders }
    }

    fn look(&mut self, known: Knowledge, id: QueryId, mut pending: Pending) {
        pending.look_at = match pending.state.look(&mut self.cx(known), pending.term) {
            Step::Reply(reply) => return self.reply(id, reply),
            Step::Wait(until) => until,
            Step::AwaitLists(until) => {
                self.read_lists(known.now);
                // With the lists read, it waits for something else, and would be woken at once for ever.
                if known.has_read_lists(pending.term.asked_at).is_err() {
                    self.awaiting_lists.insert((pending.term.asked_at, id));
                }
                until
            }
        };
        self.insert(id, pending);
    }

    /// Has custody read the peers' lists, unless it is doing so. That also gets a doubtful header judged.
    fn read_lists(&mut self, now: Time) {
        if self.lists_asked_at.replace(now) != Some(now) {
            self.orders.push_back(Order::Custody(custody::Input::ReadLists));
        }
    }

    fn insert(&mut self, id: QueryId, pending: Pending) {
        self.timers.insert((pending.look_at, id));
        self.subjects.insert((pending.state.subject(), id));
        self.pending.insert(id, pending);
    }

    fn remove(&mut self, id: QueryId) -> Option<Pending> {
        let pending = self.pending.remove(&id)?;
        self.timers.remove(&(pending.look_at, id));
        self.subjects.remove(&(pending.state.subject(), id));
        self.awaiting_lists.remove(&(pending.term.asked_at, id));
        Some(pending)
    }

    fn reply(&mut self, id: QueryId, reply: Reply) {
        self.orders.push_back(Order::Reply(id, reply));
    }

    fn about(&self, subject: Subject) -> Vec<QueryId> {
        let range = (subject, QueryId(0))..=(subject, QueryId(u64::MAX));
        self.subjects.range(range).map(|it| it.1).collect()
    }

    fn reply_to(&mut self, root: Root, reply: &Reply, awaits: impl Fn(&State) -> bool) {
        for id in self.about(Subject::Root(root)) {
            if awaits(&self.pending[&id].state) {
                self.remove(id);
                self.reply(id, reply.clone());
            }
        }
    }

    fn wake(&mut self, subject: Subject) {
        self.about(subject).into_iter().for_each(|id| self.look_soon(id));
    }

    fn look_soon(&mut self, id: QueryId) {
        if let Some(pending) = self.pending.get_mut(&id) {
            self.timers.remove(&(std::mem::replace(&mut pending.look_at, Time::ZERO), id));
            self.timers.insert((Time::ZERO, id));
        }
    }
}

/// A query may wait only while fewer than this do. Anybody can make up roots, so places are kept for the queries that
/// will end soon: first for those of which the node has a header, and last for those of which it has the block.
fn places_for(known: Knowledge, query: Query) -> usize {
    let (members, custodian) = (known.members(), known.custody.custodian());
    let eighths = match query {
        Query::Block(crate::BlockQuery { root, .. })
        | Query::Certificate(BlockName::Latest(root) | BlockName::InSlot(root, ..), _) => {
            match known.custody.commitment(root, members) {
                Some(it) if custodian.facts(root, members).readable >= it.layout().k() => 8,
                Some(_) => 7,
                None => 6,
            }
        }
        _ => 7,
    };
    MAX_QUERIES * eighths / 8
}
