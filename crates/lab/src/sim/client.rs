//! A validator's client: it asks for roots until it has a verdict, and keeps the record.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_protocol::{Absence, IndexSet, Slot, Swarm};

use super::arrivals::Arrivals;
use super::clock::Clock;
use crate::history::{self, Answer, Event, Record};

#[derive(Clone, Copy, PartialEq)]
enum Call {
    /// None is open.
    Idle,
    Waiting {
        until: Duration,
        was_caught_up: bool,
    },
    /// The node has answered, and the bytes are on their way.
    Receiving,
}

struct Wish {
    call: Call,
    /// The slot that each call names.
    slot: Option<Slot>,
    /// When the block leaves custody, after which asking is pointless.
    expires: Duration,
}

pub(super) struct Client {
    me: usize,
    wishes: BTreeMap<Root, Wish>,
    /// Everything that the node has ever acknowledged, for audits.
    pub acknowledged: BTreeMap<Root, IndexSet>,
    pub records: Vec<Record>,
    /// Present while the first block spreads.
    pub arrivals: Option<Arrivals>,
}

impl Client {
    pub fn new(me: usize) -> Self {
        Self {
            me,
            wishes: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            records: Vec::new(),
            arrivals: None,
        }
    }

    pub fn record(&mut self, now: Duration, event: Event) {
        self.records.push(Record { t_s: now.as_secs_f64(), node: self.me, event });
    }

    pub fn wish(&mut self, root: Root, slot: Option<Slot>, expires: Duration) {
        self.wishes.entry(root).or_insert(Wish { call: Call::Idle, slot, expires }).expires =
            expires;
    }

    pub fn is_asking_for(&self, root: Root) -> bool {
        self.wishes.contains_key(&root)
    }

    /// Ends the calls that have timed out, and gives the roots that are asked for afresh.
    /// A node says that a block is missing only if it had caught up when the call began.
    pub fn ask(
        &mut self,
        now: Duration,
        timeout: Duration,
        swarm: &Swarm,
        clock: Clock,
    ) -> Vec<(Root, Option<Slot>)> {
        if self.deadline().is_none_or(|deadline| deadline > now) {
            return Vec::new();
        }
        let (mut asked, is_caught_up) = (Vec::new(), swarm.is_caught_up());
        for (root, mut wish) in std::mem::take(&mut self.wishes) {
            if let Call::Waiting { until, was_caught_up } = wish.call
                && until <= now
            {
                let wait = clock.read(until - timeout)..clock.read(now);
                let ending = match swarm.absence(root, wish.slot, wait) {
                    Absence::Expired => Event::GetExpired { root: root.into() },
                    Absence::Missing | Absence::Held | Absence::TooLarge(_)
                        if was_caught_up && is_caught_up =>
                    {
                        Event::GetEnd { root: root.into(), answer: Answer::Missing }
                    }
                    _ => Event::GetRefused { root: root.into(), is_catching_up: true },
                };
                self.record(now, ending);
                wish.call = Call::Idle;
            }
            if wish.call == Call::Idle {
                if now >= wish.expires {
                    continue;
                }
                let timeout_s = timeout.as_secs_f64();
                self.record(now, Event::GetStart { root: root.into(), timeout_s });
                wish.call = Call::Waiting { until: now + timeout, was_caught_up: is_caught_up };
                asked.push((root, wish.slot));
            }
            self.wishes.insert(root, wish);
        }
        asked
    }

    pub fn deadline(&self) -> Option<Duration> {
        let due = |wish: &Wish| match wish.call {
            Call::Idle => Some(Duration::ZERO),
            Call::Waiting { until, .. } => Some(until),
            Call::Receiving => None,
        };
        self.wishes.values().filter_map(due).min()
    }

    /// The node has a verdict. Says whether a call was waiting for it.
    pub fn begin_receiving(&mut self, root: Root) -> bool {
        let waiting = |wish: &&mut Wish| matches!(wish.call, Call::Waiting { .. });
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

    /// Abandons every call. The node is not told, and may go on looking until they time out.
    pub fn give_up(&mut self) {
        self.wishes.clear();
    }

    /// The node has died, and every open call with it.
    pub fn break_off(&mut self) {
        self.wishes.values_mut().for_each(|wish| wish.call = Call::Idle);
    }
}
