//! Clients ask every kind of question during faults, and the checker judges each reply. For each of its rules, a
//! forgery is planted around every swarm, and is caught in a run that is clean without it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use swell_lab::history::{self, Event, History};
use swell_lab::plan::Plan;
use swell_lab::search::search;
use swell_protocol::{
    Answer, AnyCertificate, Engine, Input, Output, Query, QueryId, Reason, Reply, Time, live,
};

use crate::harness::{Meddler, Outcome, plan, run, run_meddled};

const RULES: [&str; 7] = ["Q1", "Q2", "Q3", "Q4", "Q5", "Q6", "Q7"];

/// Plain and streamed blocks, a stream whose proposer dies, a long cut, a new disk, and slots that expire.
fn eventful() -> Plan {
    let rest = "[node]
        slot_s = 0.5
        queries_per_s = 30
        [expect]
        deadline_s = 12
        [blocks]
        size_mb = 0.02
        list = [
            { slot = 0, proposer = 0 },
            { slot = 4, proposer = 1, stream = { over_s = 1 } },
            { slot = 10, proposer = 2, size_mb = 0.5, stream = { over_s = 2 } },
            { slot = 112, proposer = 3 },
        ]
        [[events]]
        at_s = 4.9
        for_s = 2
        do = 'kill'
        who = { list = [2] }
        [[events]]
        at_s = 24
        for_s = 12
        do = 'partition'
        who = { list = [5] }
        [[events]]
        at_s = 40
        for_s = 1
        do = 'kill'
        disk = 'emptied'
        who = { list = [6] }";
    plan(7, rest)
}

/// Gives the replies that take the place of a true one.
type Forgery = fn(Query, Reply) -> Vec<Reply>;

struct Forger {
    forgery: Forgery,
    asked: BTreeMap<QueryId, Query>,
    forged: VecDeque<Output>,
}

impl Meddler for Forger {
    fn input(&mut self, now: Time, mut input: Input, swarm: &mut dyn Engine) {
        match &mut input {
            Input::Query { id, query, .. } => _ = self.asked.insert(*id, *query),
            // No scenario has a client that withdraws its stream. This one does so before its node dies.
            Input::Live(live::Input::Written { bytes: 250_000.., cut, .. }) => {
                *cut = live::Cut::Abandon
            }
            _ => {}
        }
        swarm.handle(now, input);
    }

    fn output(&mut self, _: Time, output: Output, _: &mut dyn Engine) -> Option<Output> {
        let Output::Reply { id, reply } = output else { return Some(output) };
        let replies = (self.forgery)(self.asked[&id], reply).into_iter();
        self.forged.extend(replies.map(|reply| Output::Reply { id, reply }));
        None
    }

    fn added_output(&mut self) -> Option<Output> {
        self.forged.pop_front()
    }
}

fn forged(forgery: Forgery) -> Outcome {
    run_meddled(eventful(), move |_| Forger {
        forgery,
        asked: BTreeMap::new(),
        forged: VecDeque::new(),
    })
}

/// Changes each reply in place.
macro_rules! edited {
    ($pattern:pat $(if $guard:expr)? => $edit:expr) => {
        forged(|query, mut reply| {
            match (query, &mut reply) {
                $pattern $(if $guard)? => $edit,
                _ => {}
            }
            vec![reply]
        })
    };
}

fn replies(history: &History) -> impl Iterator<Item = &history::Reply> {
    history.records.iter().filter_map(|record| match &record.event {
        Event::Reply { reply, .. } => Some(reply),
        _ => None,
    })
}

#[test]
fn every_kind_of_reply_is_given_during_faults_and_is_right() {
    let Outcome { history, .. } = forged(|_, reply| vec![reply]).holds(&RULES);
    let kind = |reply| format!("{reply:?}").split([' ', '(']).next().unwrap().to_owned();
    let kinds = Vec::from_iter(BTreeSet::from_iter(replies(&history).map(kind)));
    let all = [
        "Certificate",
        "Declined",
        "Expired",
        "Header",
        "Missing",
        "SlotBlocks",
        "Verdict",
        "Withdrawn",
    ];
    assert_eq!(kinds, all);
    let mut events = history.records.iter().map(|record| &record.event);
    assert!(events.any(|event| matches!(event, Event::Query { was_ready: false, .. })));
}

#[test]
fn the_questions_of_a_scenario_that_asks_for_none_change_nothing() {
    /// Keeps every question but the gets from its swarm.
    struct Deaf;
    impl Meddler for Deaf {
        fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
            if !matches!(input, Input::Query { query: Query::Header(_) | Query::SlotBlocks(_), .. })
            {
                swarm.handle(now, input);
            }
        }
    }
    let mut plan = eventful();
    plan.node.queries_per_s = None;
    let (mut asked, deaf) =
        (run(plan.clone()).holds(&["Q1", "Q2", "Q3", "Q4"]), run_meddled(plan, |_| Deaf));
    asked.history.records.retain(|record| !matches!(record.event, Event::Reply { .. }));
    assert!(asked.history == deaf.history);
}

#[test]
fn a_lost_or_repeated_reply_is_caught() {
    forged(|query, reply| vec![reply; usize::from(!matches!(query, Query::Certificate(..)))])
        .breaks("Q1");
    forged(|query, reply| vec![reply; 1 + usize::from(matches!(query, Query::Block(_)))])
        .breaks("Q1");
}

#[test]
fn a_list_that_hides_an_unheard_proposer_is_caught() {
    edited!((_, Reply::SlotBlocks(list)) => list.unheard.clear()).breaks("Q2");
    edited!((_, Reply::SlotBlocks(list)) if list.blocks.is_empty() => (list.proposers, list.unheard) = Default::default())
        .breaks("Q2");
}

#[test]
fn a_false_header_or_verdict_is_caught() {
    edited!((_, Reply::Header(header)) => header.slot += 1).breaks("Q2");
    edited!((Query::StreamEnd(_), Reply::Verdict(_, answer)) => *answer = Answer::Invalid(None))
        .breaks("Q2");
}

#[test]
fn a_certificate_that_does_not_verify_is_caught() {
    edited!((_, Reply::Certificate(AnyCertificate::Receipts(it))) => Arc::make_mut(it).receipts.truncate(1)).breaks("Q2");
}

#[test]
fn omitting_what_a_node_holds_is_caught() {
    let omitted = edited!((_, Reply::SlotBlocks(list)) => {
        list.blocks.clear();
        list.unheard.clone_from(&list.proposers);
    });
    omitted.breaks("Q3");
    omitted.breaks("Q4");
    edited!((_, reply @ Reply::Header(_)) => *reply = Reply::Missing).breaks("Q3");
    edited!((_, reply @ Reply::Verdict(..)) => *reply = Reply::Missing).breaks("Q3");
}

#[test]
fn a_ready_node_that_only_says_to_ask_again_is_caught() {
    edited!((Query::SlotBlocks(_), reply) => *reply = Reply::Retry(Reason::ReadingLists))
        .breaks("Q4");
}

#[test]
fn expired_is_caught_without_a_named_slot_and_within_the_term() {
    edited!((Query::Block(get), reply @ Reply::Missing) if get.slot.is_none() => *reply = Reply::Expired).breaks("Q5");
    edited!((Query::StreamEnd(_), reply @ Reply::Missing) => *reply = Reply::Expired).breaks("Q5");
}

#[test]
fn abandoning_a_stream_that_was_not_withdrawn_is_caught() {
    edited!((Query::StreamEnd(_), reply @ Reply::Missing) => *reply = Reply::Withdrawn)
        .breaks("Q6");
}

#[test]
fn missing_at_a_node_that_is_cut_off_is_caught() {
    edited!((Query::Header(_), reply @ Reply::Retry(_)) => *reply = Reply::Missing).breaks("Q7");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn seeds_whose_clients_ask_everything_break_no_promise() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    for first in [100_000_000, 102_000_000, 107_000_000, 110_000_000] {
        let findings = search(first..first + 40, rayon::current_num_threads().min(8), report);
        assert_eq!(findings.failed, [0; 0]);
        assert!(["Q1", "Q2", "Q3", "Q4", "Q7"].iter().all(|id| findings.exercised[id] >= 10));
    }
}
