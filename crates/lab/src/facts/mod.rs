//! A history, indexed: who was live when, and what each node said about each root.
//!
//! The checker, the summary and the report all read a run through this module, so they share one
//! meaning of "live", "pair" and "floor". It looks only at honest nodes' words, because every
//! promise is about honest nodes.

mod backlog;
mod floor;
pub(crate) mod followers;
mod life;
mod pairs;
mod supplies;
mod traffic;
mod upload;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::OnceLock;

use swell_protocol::RETAINED_SLOTS;

use crate::history::{Answer, Digest, Event, History, Record, TRAFFIC_WINDOW_S};
use crate::plan::{Action, Conduct, Plan};
pub(crate) use life::Life;
pub(crate) use pairs::{Delivery, LIVE_AFTER_S, LIVE_BEFORE_S, Pair, floor_deadline_s};
pub(crate) use supplies::Supplied;
pub(crate) use upload::Attribution;

/// How long after its timeout a `get` may return.
pub(crate) const GRACE_S: f64 = 0.5;
/// A node that was new, cut off or out of step has caught up this long afterwards.
pub(crate) const CATCH_UP_S: f64 = 12.0;
/// A client that asks again within this long of an answer has kept asking.
pub(crate) const PAUSE_S: f64 = 1.0;

pub(crate) struct Facts<'a> {
    pub history: &'a History,
    pub plan: &'a Plan,
    pub honest: Vec<bool>,
    /// Whether every machine reached the end.
    pub complete: bool,
    /// Nothing is demanded of the time after this.
    pub end_s: f64,
    /// By validator.
    pub lives: Vec<Life>,
    /// By block.
    pub publishes: Vec<Publish>,
    /// By block.
    pub deliveries: Vec<Delivery>,
    pub roots: BTreeMap<Digest, RootFacts<'a>>,
    /// By block: the next block that went out.
    next_sent: Vec<Option<usize>>,
    /// When each backlog ended, once that has been asked.
    backlog_ends_s: OnceLock<Vec<f64>>,
}

/// What the harness saw of one block's publishing.
#[derive(Default)]
pub(crate) struct Publish {
    /// When it began; if it never did, when it should have.
    pub start_s: f64,
    /// When its traffic is counted: from its first items, or from then.
    pub window: Range<f64>,
    pub dispersed_s: Option<f64>,
    /// When its proposer's node first took items to send ahead.
    pub ahead_s: Option<f64>,
    /// The length of those that it took, and that are not in the block.
    pub unused_bytes: u64,
    pub error: Option<String>,
    /// When its proposer last refused it with `catching_up`.
    pub refused_s: Option<f64>,
    /// The root of its first variant.
    pub root: Option<Digest>,
    /// Egress and ingress in its window, by validator.
    pub traffic: HashMap<usize, (u64, u64)>,
    /// Total egress and ingress when its window opened, by validator.
    pub traffic_before: HashMap<usize, (u64, u64)>,
    /// The proposer's own counts: for this root, and for everything else.
    pub counters: Option<(u64, u64)>,
    /// The part of its count for this root that belongs to no root.
    pub upkeep_bytes: u64,
}

/// Where a root came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// The latest block with this root: the same bytes may be published twice.
    pub block: usize,
    pub variant: u32,
    pub n: u32,
    pub k: u32,
    pub digest: Digest,
    pub consistent: bool,
}

#[derive(Default)]
pub(crate) struct RootFacts<'a> {
    /// `None` if nobody published it.
    pub origin: Option<Origin>,
    /// `None` unless the plan has a client supply it.
    pub supplied: Option<Supplied>,
    /// By honest validator.
    pub dialogues: BTreeMap<usize, Dialogue<'a>>,
}

/// What passed between one node and its client about one root, in order of time.
#[derive(Default)]
pub(crate) struct Dialogue<'a> {
    pub gets: Vec<Get>,
    pub reports: Vec<Report>,
    pub acks: Vec<(f64, &'a [Range<u32>])>,
    /// The calls that ended in "expired". Among `gets` and `reports` they count as "missing".
    pub expired: Vec<Range<f64>>,
    /// See [`Event::Reached`].
    pub reached: Vec<(f64, &'a [Range<u32>])>,
}

pub(crate) struct Get {
    pub start_s: f64,
    pub timeout_s: f64,
    pub end: Option<(f64, Answer)>,
    /// Whether that end was the node saying that it is overloaded.
    pub is_refused: bool,
    /// The refusal was `catching_up`.
    pub is_catching_up: bool,
}

pub(crate) struct Report {
    /// The earliest that the node can have decided on this answer.
    pub asked_s: f64,
    pub t_s: f64,
    pub answer: Answer,
}

/// A time in which a client kept asking for one root.
pub(crate) struct Wait {
    pub span: Range<f64>,
    /// Whether it ended in an answer other than "missing".
    pub answered: bool,
}

impl Dialogue<'_> {
    /// Joins the client's calls into the times in which it kept asking.
    pub fn waits(&self, end_s: f64) -> Vec<Wait> {
        let mut waits: Vec<Wait> = Vec::new();
        for get in &self.gets {
            let given_up_s = get.start_s + get.timeout_s + GRACE_S;
            let (until_s, answer) = get.end.unwrap_or((given_up_s, Answer::Missing));
            let (until_s, answered) = (until_s.min(end_s), answer != Answer::Missing);
            match waits.last_mut() {
                Some(wait) if !wait.answered && get.start_s <= wait.span.end + PAUSE_S => {
                    *wait = Wait { span: wait.span.start..until_s, answered };
                }
                _ => waits.push(Wait { span: get.start_s..until_s, answered }),
            }
        }
        waits
    }

    /// When the client first had the bytes, from this time on. An earlier slot may have had the same.
    pub fn first_available_s(&self, from_s: f64) -> Option<f64> {
        let mut reports = self.reports.iter().filter(|report| report.t_s >= from_s);
        reports.find(|report| matches!(report.answer, Answer::Available { .. })).map(|r| r.t_s)
    }
}

impl<'a> Facts<'a> {
    pub fn of(history: &'a History) -> Self {
        let plan = &history.run.plan;
        let mut lives: Vec<_> = plan.validators.iter().map(Life::new).collect();
        let mut ends = BTreeMap::new();
        for record in &history.records {
            match record.event {
                Event::Applied { action } => lives[record.node].apply(record.t_s, action),
                Event::End => drop(ends.insert(record.node, record.t_s)),
                _ => {}
            }
        }
        let last_s = history.records.last().map_or(0.0, |record| record.t_s);
        let planned = |at: f64| Publish { start_s: at, ..Publish::default() };
        let mut facts = Self {
            history,
            plan,
            honest: plan.honest(),
            complete: ends.len() >= history.run.parts,
            end_s: ends.into_values().fold(last_s, f64::min),
            lives,
            publishes: plan.blocks.iter().map(|block| planned(block.at.as_secs_f64())).collect(),
            deliveries: Vec::new(),
            roots: BTreeMap::new(),
            next_sent: Vec::new(),
            backlog_ends_s: OnceLock::new(),
        };
        let supplied = facts.add_supplies();
        history.records.iter().for_each(|record| facts.add(record, &supplied));
        for publish in &mut facts.publishes {
            let opens_s = publish.ahead_s.unwrap_or(publish.start_s).min(publish.start_s);
            publish.window = opens_s..publish.start_s + TRAFFIC_WINDOW_S;
        }
        facts.next_sent = facts.successors();
        facts.deliveries = (0..plan.blocks.len()).map(|block| facts.delivery(block)).collect();
        facts
    }

    fn add(&mut self, record: &'a Record, supplied: &[Digest]) {
        let &Record { t_s, node, .. } = record;
        match record.event {
            Event::Ahead { block, unused_bytes, error: None, .. } => {
                self.publishes[block].ahead_s.get_or_insert(t_s);
                self.publishes[block].unused_bytes += unused_bytes;
            }
            Event::PubStart { block } => self.publishes[block].start_s = t_s,
            Event::PubRoot { block, variant, root, n, k, digest } => {
                self.publishes[block].root.get_or_insert(root);
                let consistent =
                    !matches!(self.plan.blocks[block].conduct, Conduct::Inconsistent(_));
                self.roots.entry(root).or_default().origin =
                    Some(Origin { block, variant, n, k, digest, consistent });
            }
            Event::PubRefused { block } => self.publishes[block].refused_s = Some(t_s),
            Event::PubDone { block, error: None } => self.publishes[block].dispersed_s = Some(t_s),
            Event::PubDone { block, ref error } => self.publishes[block].error.clone_from(error),
            Event::Traffic { block, egress_bytes, ingress_bytes, before } => {
                self.publishes[block].traffic_before.extend(before.map(|before| (node, before)));
                self.publishes[block].traffic.insert(node, (egress_bytes, ingress_bytes));
            }
            Event::ProposerUpkeep { block, bytes } => self.publishes[block].upkeep_bytes = bytes,
            Event::ProposerBytes { block, root_bytes, other_bytes } => {
                self.publishes[block].counters = Some((root_bytes, other_bytes));
            }
            Event::GetStart { root, timeout_s } if self.honest[node] => {
                let get = Get {
                    start_s: t_s,
                    timeout_s,
                    end: None,
                    is_refused: false,
                    is_catching_up: false,
                };
                self.dialogue(root, node).gets.push(get);
            }
            Event::GetEnd { root, answer } if self.honest[node] => {
                self.end_get(t_s, node, root, answer);
            }
            Event::GetExpired { root } if self.honest[node] => {
                let asked_s = self.end_get(t_s, node, root, Answer::Missing);
                self.dialogue(root, node).expired.push(asked_s..t_s);
            }
            Event::Supplied { supply, error: None } if self.honest[node] => {
                let root = self.roots.get_mut(&supplied[supply]);
                if let Some(supplied) = root.and_then(|root| root.supplied.as_mut()) {
                    supplied.confirmations.push((node, t_s));
                }
            }
            Event::GetRefused { root, is_catching_up } if self.honest[node] => {
                let open = self.dialogue(root, node).gets.iter_mut().rfind(|get| get.end.is_none());
                if let Some(get) = open {
                    get.end = Some((t_s, Answer::Missing));
                    get.is_refused = true;
                    get.is_catching_up = is_catching_up;
                }
            }
            Event::Applied { action: Action::GiveUp } => {
                // Calls of an earlier process ended with it.
                let born_s = self.lives[node].last_start_s(t_s);
                let dialogues = self.roots.values_mut().filter_map(|r| r.dialogues.get_mut(&node));
                let gets = dialogues.flat_map(|dialogue| &mut dialogue.gets);
                for get in gets.filter(|get| get.start_s >= born_s) {
                    get.end.get_or_insert((t_s, Answer::Missing));
                }
            }
            Event::Report { root, answer } if self.honest[node] => {
                self.dialogue(root, node).reports.push(Report { asked_s: t_s, t_s, answer });
            }
            Event::CustodyAck { root, ref indexes } if self.honest[node] => {
                self.dialogue(root, node).acks.push((t_s, indexes));
            }
            Event::Reached { root, ref indexes } if self.honest[node] => {
                self.dialogue(root, node).reached.push((t_s, indexes));
            }
            _ => {}
        }
    }

    /// Ends a call with this answer, and says when the call began.
    fn end_get(&mut self, t_s: f64, node: usize, root: Digest, answer: Answer) -> f64 {
        // An answer belongs to the oldest open call, but calls do not outlive a process.
        let born_s = self.lives[node].last_start_s(t_s);
        let dialogue = self.dialogue(root, node);
        let mut gets = dialogue.gets.iter_mut();
        let open = gets.find(|get| get.end.is_none() && get.start_s >= born_s);
        let asked_s = open.map_or(t_s, |get| {
            get.end = Some((t_s, answer));
            get.start_s
        });
        dialogue.reports.push(Report { asked_s, t_s, answer });
        asked_s
    }

    fn dialogue(&mut self, root: Digest, node: usize) -> &mut Dialogue<'a> {
        self.roots.entry(root).or_default().dialogues.entry(node).or_default()
    }

    /// Every root that was published, with where it came from.
    pub fn published(&self) -> impl Iterator<Item = (Digest, Origin, &RootFacts<'a>)> {
        self.roots.iter().filter_map(|(&root, facts)| Some((root, facts.origin?, facts)))
    }

    /// Leaves out the records of liars. A record about a machine has its number, which may be no node's.
    pub fn honest_records(&self) -> impl Iterator<Item = &'a Record> {
        self.history.records.iter().filter(|record| self.honest.get(record.node) == Some(&true))
    }

    /// What is known of a block's first root.
    pub fn root_of(&self, block: usize) -> Option<&RootFacts<'a>> {
        self.roots.get(&self.publishes[block].root?)
    }

    /// Whether the block's proposer followed the protocol in publishing it.
    pub fn is_honest_block(&self, block: usize) -> bool {
        let block = &self.plan.blocks[block];
        block.conduct.is_honest() && self.plan.validators[block.proposer].adversary.is_none()
    }

    /// From when a validator can be expected to get a block. It is infinite for an outsider.
    pub fn owed_from_s(&self, validator: usize, block: usize) -> f64 {
        let from = self.plan.owed_from(validator, &self.plan.blocks[block]);
        from.map_or(f64::INFINITY, |from| from.as_secs_f64())
    }

    /// Each honest validator, with the most links that it had at one time.
    pub fn most_links(&self) -> impl Iterator<Item = (usize, usize)> {
        self.history.records.iter().filter_map(|record| match record.event {
            Event::Links { most, .. }
                if self.honest[record.node] && !self.plan.is_follower(record.node) =>
            {
                Some((record.node, most))
            }
            _ => None,
        })
    }

    /// The mean of those numbers.
    pub fn mean_links(&self) -> Option<f64> {
        let count = self.most_links().count();
        let sum: usize = self.most_links().map(|(_, most)| most).sum();
        (count > 0).then(|| sum as f64 / count as f64)
    }

    /// Whether liars have more of the stake of a block's slot than a certificate withstands.
    pub fn liars_hold_over_a_third(&self, block: usize) -> bool {
        let members = self.plan.members(self.plan.blocks[block].slot);
        let stake = |&validator: &usize| u128::from(self.plan.validators[validator].stake);
        let lying: u128 = members.iter().filter(|&&v| !self.honest[v]).map(stake).sum();
        3 * lying > members.iter().map(stake).sum()
    }

    /// When a validator must serve a block and can be expected to fetch it. That needs no right
    /// clock, only one by which the block has begun and has not expired.
    pub fn in_touch(&self, validator: usize, block: usize) -> Vec<Range<f64>> {
        let begins_s = self.plan.slot_start(self.plan.blocks[block].slot).as_secs_f64();
        self.lives[validator].in_touch_with(begins_s..self.expiry_s(block))
    }

    /// The retention that the run's roster sets.
    pub fn retained_slots(&self) -> u64 {
        self.plan.node.retained_slots.unwrap_or(RETAINED_SLOTS)
    }

    /// When nodes may forget a block.
    pub fn expiry_s(&self, block: usize) -> f64 {
        let slot = self.plan.blocks[block].slot + self.retained_slots();
        self.plan.slot_start(slot).as_secs_f64()
    }

    /// How a counter-example names a root.
    pub fn name(&self, root: Digest) -> String {
        match self.roots.get(&root).map(|facts| (facts.origin, &facts.supplied)) {
            Some((Some(origin), _)) => format!("block {} (root {root:?})", origin.block),
            Some((_, Some(supplied))) => format!("supply {} (root {root:?})", supplied.supply),
            _ => format!("the unpublished root {root:?}"),
        }
    }
}
