//! A validator's client: it asks for roots until it has a verdict, and keeps the record.
//!
//! The protocol decides how every get ends. In a scenario with `queries_per_s`, a get is one query, as at a real node.
//! In others the client holds the search open itself, and asks only at the timeout. A query renews its search every
//! second, and those wake-ups would change the times of every scenario with a fixed seed.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_protocol::{BlockQuery, IndexSet, Input, Query, QueryId, Reason, Reply, Slot, custody};

use super::Stage;
use super::arrivals::Arrivals;
use super::asker::Asker;
use super::clock::Clock;
use crate::history::{self, Answer, Event, Record};
use crate::plan::Plan;

#[derive(Clone, Copy, PartialEq)]
enum Call {
    /// None is open.
    Idle,
    /// The client keeps the node's search open until this time, and then asks how the get ends.
    Searching(Duration),
    Waiting(QueryId),
    /// The node has answered, and the bytes are on their way.
    Receiving,
}

struct Wish {
    call: Call,
    /// The slot that each call names.
    slot: Option<Slot>,
    /// When the block leaves custody, after which asking is pointless.
    expires: Duration,
    /// True if the search that the client holds open began before the node had caught up.
    began_early: bool,
}

/// A get that has yet to have its reply.
struct Get {
    root: Root,
    /// The end of the search that has already been begun for the next get.
    next_until: Option<Duration>,
    /// The query did not see the get begin. A whole one says to ask again if that was before its node had caught up.
    began_early: bool,
}

pub(super) struct Client {
    me: usize,
    wishes: BTreeMap<Root, Wish>,
    gets: BTreeMap<QueryId, Get>,
    gets_begun: u64,
    pub asker: Asker,
    /// Everything that the node has ever acknowledged, for audits.
    pub acknowledged: BTreeMap<Root, IndexSet>,
    pub records: Vec<Record>,
    /// Present while the first block spreads.
    pub arrivals: Option<Arrivals>,
}

impl Client {
    pub fn new(stage: &Stage, me: usize) -> Self {
        Self {
            me,
            wishes: BTreeMap::new(),
            gets: BTreeMap::new(),
            gets_begun: 0,
            asker: Asker::new(stage, me),
            acknowledged: BTreeMap::new(),
            records: Vec::new(),
            arrivals: None,
        }
    }

    pub fn record(&mut self, now: Duration, event: Event) {
        self.records.push(Record { t_s: now.as_secs_f64(), node: self.me, event });
    }

    pub fn wish(&mut self, root: Root, slot: Option<Slot>, expires: Duration) {
        self.wishes
            .entry(root)
            .or_insert(Wish { call: Call::Idle, slot, expires, began_early: false })
            .expires = expires;
    }

    pub fn is_asking_for(&self, root: Root) -> bool {
        self.wishes.contains_key(&root)
    }

    /// Begins a get for each root that has none open, unless it has left custody, and asks for the end of those
    /// that have timed out. It gives what the node must be told.
    pub fn ask(
        &mut self,
        now: Duration,
        plan: &Plan,
        clock: Clock,
        is_caught_up: bool,
    ) -> Vec<Input> {
        if self.deadline().is_none_or(|deadline| deadline > now) {
            return Vec::new();
        }
        self.wishes.retain(|_, wish| wish.call != Call::Idle || now < wish.expires);
        let (mut inputs, mut begun, until) = (Vec::new(), Vec::new(), now + plan.get_timeout());
        for (&root, wish) in &mut self.wishes {
            let (query_until, searches) = match wish.call {
                Call::Idle if plan.node.queries_per_s.is_some() => (Some(until), false),
                Call::Idle => (None, true),
                // The next get's search follows with no gap.
                Call::Searching(end) if end <= now => (Some(now), now < wish.expires),
                _ => continue,
            };
            begun.extend((wish.call == Call::Idle).then_some(root));
            let began_early = std::mem::replace(&mut wish.began_early, searches && !is_caught_up);
            wish.call = Call::Searching(until);
            if let Some(deadline) = query_until.map(|it| clock.read(it)) {
                let (id, query) = (QueryId(self.gets_begun), BlockQuery::new(root, wish.slot));
                self.gets_begun += 1;
                self.gets
                    .insert(id, Get { root, next_until: searches.then_some(until), began_early });
                wish.call = Call::Waiting(id);
                inputs.push(Input::Query { id, query: Query::Block(query), deadline });
            }
            if searches {
                inputs.push(custody::Input::Fetch(root, clock.read(until)).into());
                inputs.push(custody::Input::Asked(root, wish.slot).into());
            }
        }
        begun.into_iter().for_each(|root| self.record_start(now, root, until));
        inputs
    }

    fn record_start(&mut self, now: Duration, root: Root, until: Duration) {
        let timeout_s = until.saturating_sub(now).as_secs_f64();
        self.record(now, Event::GetStart { root: root.into(), timeout_s });
    }

    pub fn deadline(&self) -> Option<Duration> {
        let due = |wish: &Wish| match wish.call {
            Call::Idle => Some(Duration::ZERO),
            Call::Searching(until) => Some(until),
            Call::Waiting(_) | Call::Receiving => None,
        };
        self.wishes.values().filter_map(due).min()
    }

    /// Takes a reply. It gives back a verdict for which a get still waits, since that takes time to hand over.
    pub fn on_reply(
        &mut self,
        now: Duration,
        id: QueryId,
        reply: Reply,
    ) -> Option<(Root, swell_protocol::Answer)> {
        let Some(Get { root: asked, next_until, began_early }) = self.gets.remove(&id) else {
            self.asker.replies.push((id, reply));
            return None;
        };
        let wish = self.wishes.get_mut(&asked).filter(|wish| wish.call == Call::Waiting(id))?;
        let root = asked.into();
        let ending = match reply {
            Reply::Verdict(_, answer) => return Some((asked, answer)),
            Reply::Missing if began_early => Event::GetRefused { root, is_catching_up: true },
            Reply::Missing => Event::GetEnd { root, answer: Answer::Missing },
            Reply::Expired => Event::GetExpired { root },
            other => {
                let is_catching_up =
                    matches!(other, Reply::Retry(reason) if reason != Reason::Unreadable);
                Event::GetRefused { root, is_catching_up }
            }
        };
        wish.call = next_until.map_or(Call::Idle, Call::Searching);
        self.record(now, ending);
        next_until.into_iter().for_each(|until| self.record_start(now, asked, until));
        None
    }

    /// The node has a verdict. Says whether a call was waiting for it.
    pub fn begin_receiving(&mut self, root: Root) -> bool {
        let waiting = |wish: &&mut Wish| matches!(wish.call, Call::Searching(_) | Call::Waiting(_));
        self.wishes.get_mut(&root).filter(waiting).map(|wish| wish.call = Call::Receiving).is_some()
    }

    pub fn received(&mut self, now: Duration, root: Root, answer: Answer) {
        self.wishes.remove(&root);
        self.record(now, Event::GetEnd { root: root.into(), answer });
    }

    pub fn acknowledge(&mut self, now: Duration, root: Root, chunks: &IndexSet) {
        self.acknowledged.entry(root).or_default().add_all(chunks);
        let indexes = history::ranges(chunks.iter());
        self.record(now, Event::CustodyAck { root: root.into(), indexes });
    }

    /// Abandons every get. The node is not told, and may go on looking until they time out.
    pub fn give_up(&mut self) {
        self.wishes.clear();
    }

    /// The node has died, and every open call with it.
    pub fn break_off(&mut self) {
        self.wishes.values_mut().for_each(|wish| wish.call = Call::Idle);
        self.gets.clear();
        self.asker.break_off();
    }
}
