//! Every reply to a client's question means what it says (Q1 to Q7).
//!
//! A negative reply is about its node alone. So none is wrong merely because the block exists elsewhere: it is wrong
//! if that node had the block, or could not have caught up, or if the network was calm for long enough to bring it.

mod holdings;
mod network;

use std::collections::{BTreeMap, BTreeSet};

use self::holdings::Holdings;
use super::{Verdict, expiry};
use crate::facts::{Facts, GRACE_S};
use crate::history::{Answer, Digest, Event, List, Question, Reply, Signed};
use crate::plan::{Condition, Slots};

/// In a calm network, a ready node has a block's header this long after its certificate.
const LISTED_S: f64 = 5.0;
/// A client that waits this long has let a node outside the set read its peers' lists, and gather a certificate.
const AMPLE_TIMEOUT_S: f64 = 5.0;

/// One question to an honest node, and what came back.
struct Call<'a> {
    node: usize,
    question: Question,
    asked_s: f64,
    timeout_s: f64,
    was_ready: bool,
    replies: Vec<(f64, &'a Reply)>,
}

impl Call<'_> {
    /// True if only the whole block answers it, and not its header.
    fn needs_block(&self) -> bool {
        matches!(self.question, Question::Block { .. } | Question::StreamEnd { .. })
    }
}

/// One reply, with its call.
#[derive(Clone, Copy)]
struct Said<'a> {
    call: &'a Call<'a>,
    t_s: f64,
    reply: &'a Reply,
}

impl Said<'_> {
    fn example(self, fault: &str) -> String {
        let (Call { node, question, .. }, Self { t_s, reply, .. }) = (self.call, self);
        format!("validator {node} {fault} at {t_s:.2} s: {reply:?} for {question:?}")
    }

    /// True if the reply says that its node lacks this block's header, or for a get the block.
    fn denies(self, block: Signed) -> bool {
        self.call.question.covers(block)
            && match self.reply {
                Reply::Missing | Reply::Expired | Reply::Withdrawn => true,
                Reply::SlotBlocks(list) => !list.blocks.contains(&block),
                Reply::Header { block: given, .. } => given.slot < block.slot,
                _ => false,
            }
    }
}

/// The verdicts that a history has put to the test.
pub(super) fn all(facts: &Facts) -> impl Iterator<Item = Verdict> + use<> {
    let mut once = Verdict::new("Q1", "every question is answered once, by its deadline");
    let calls = calls(facts, &mut once);
    calls.iter().for_each(|call| answered_once(facts, call, &mut once));
    let said = calls
        .iter()
        .flat_map(|call| call.replies.iter().map(move |&(t_s, reply)| Said { call, t_s, reply }));
    let said = Vec::from_iter(said);
    let holdings = Holdings::new(facts, &said);
    let verdicts = [
        once,
        true_to_the_chain(facts, &holdings, &said),
        omits_nothing_held(&holdings, &said),
        lists_certified_blocks(facts, &holdings, &said),
        expires_only_named_slots(facts, &said),
        abandons_only_withdrawn_streams(facts, &said),
        misses_only_when_caught_up(facts, &said),
    ];
    verdicts.into_iter().filter(|verdict| verdict.cases > 0)
}

fn calls<'a>(facts: &Facts<'a>, once: &mut Verdict) -> Vec<Call<'a>> {
    let mut calls = BTreeMap::new();
    for record in facts.history.records.iter().filter(|it| facts.honest.get(it.node) == Some(&true))
    {
        let (node, t_s) = (record.node, record.t_s);
        match record.event {
            Event::Query { id, question, timeout_s, was_ready } => {
                let call = Call {
                    node,
                    question,
                    asked_s: t_s,
                    timeout_s,
                    was_ready,
                    replies: Vec::new(),
                };
                calls.insert((node, id), call);
            }
            Event::Reply { id, ref reply } => match calls.get_mut(&(node, id)) {
                Some(call) => call.replies.push((t_s, reply)),
                None => once.case(false, || {
                    format!("validator {node} replied unasked at {t_s:.2} s: {reply:?}")
                }),
            },
            _ => {}
        }
    }
    calls.into_values().collect()
}

fn answered_once(facts: &Facts, call: &Call, verdict: &mut Verdict) {
    let due_s = call.asked_s + call.timeout_s + GRACE_S;
    let is_owed = due_s <= facts.end_s
        && facts.lives[call.node].during(call.asked_s, due_s).all(Condition::is_up);
    let is_right = match call.replies[..] {
        [] if !is_owed => return,
        [(t_s, _)] => t_s <= due_s || !is_owed,
        _ => false,
    };
    verdict.case(is_right, || {
        let Call { node, question, replies, .. } = call;
        format!("validator {node} gave {replies:?} for {question:?}, which was due at {due_s:.2} s")
    });
}

fn true_to_the_chain(facts: &Facts, holdings: &Holdings, said: &[Said]) -> Verdict {
    let mut verdict = Verdict::new("Q2", "headers, lists, verdicts and certificates are true");
    for &said in said {
        let question = said.call.question;
        let is_real =
            |block: &Signed| question.covers(*block) && holdings.may_be_signed(facts, *block);
        let is_true = match (question, said.reply) {
            (Question::Header { .. }, Reply::Header { block, verifies }) => {
                *verifies && is_real(block)
            }
            (Question::SlotBlocks { slot }, Reply::SlotBlocks(list)) => {
                list.blocks.iter().all(is_real) && names_every_proposer(facts, said, slot, list)
            }
            (
                Question::Certificate { two_thirds: asked, .. },
                Reply::Certificate { block, two_thirds, error },
            ) => error.is_none() && *two_thirds >= asked && is_real(block),
            (Question::Block { root: asked, .. }, &Reply::Verdict { root, answer }) => {
                root == asked && is_verdict(facts, root, answer)
            }
            (Question::StreamEnd { slot, proposer }, &Reply::Verdict { root, answer }) => {
                is_real(&Signed { slot, proposer, root }) && is_verdict(facts, root, answer)
            }
            (_, Reply::Missing | Reply::Expired | Reply::Withdrawn | Reply::Declined { .. }) => {
                continue;
            }
            _ => false,
        };
        verdict.case(is_true, || said.example("gave a false reply"));
    }
    verdict
}

fn is_verdict(facts: &Facts, root: Digest, answer: Answer) -> bool {
    match (facts.roots.get(&root).and_then(|it| it.origin), answer) {
        (Some(origin), Answer::Available { digest, .. }) => {
            origin.consistent && digest == origin.digest
        }
        (Some(origin), Answer::Invalid) => !origin.consistent,
        _ => false,
    }
}

/// A list names its slot's proposers, by a set that the node has been given, and each has a block or is `unheard`.
fn names_every_proposer(facts: &Facts, said: Said, slot: u64, list: &List) -> bool {
    let plan = facts.plan;
    let set = |validators: &[usize]| BTreeSet::from_iter(validators.iter().copied());
    let (named, heard) =
        (set(&list.proposers), BTreeSet::from_iter(list.blocks.iter().map(|it| it.proposer)));
    let is_schedule = |epoch| {
        let scheduled = network::proposers(plan, epoch, slot);
        if list.knows_all_proposers { named == scheduled } else { named.is_subset(&scheduled) }
    };
    // The proposers of a slot are unknown only until the chain names them, and once their set has expired.
    let may_be_unknown = plan.node.slots == Slots::Rounds
        || plan.node.turn_notice_s.is_some()
        || expiry::has_expired(facts, slot, said.t_s);
    let told = |t_s: f64| {
        plan.epochs_told(said.call.node, std::time::Duration::from_secs_f64(t_s.max(0.0))) - 1
    };
    let epochs = told(said.call.asked_s - GRACE_S)..=told(said.t_s);
    set(&list.unheard) == &named - &heard
        && (list.knows_all_proposers || may_be_unknown)
        && epochs.map(|told| told.min(plan.epoch_at(slot))).any(is_schedule)
}

fn omits_nothing_held(holdings: &Holdings, said: &[Said]) -> Verdict {
    let mut verdict = Verdict::new("Q3", "no node omits or denies what it holds");
    for &said in said.iter().filter(|it| !matches!(it.reply, Reply::Declined { .. })) {
        for block in holdings.held(said) {
            verdict.case(!said.denies(block), || {
                said.example(&format!("held {block:?}, and denied it"))
            });
        }
    }
    verdict
}

fn lists_certified_blocks(facts: &Facts, holdings: &Holdings, said: &[Said]) -> Verdict {
    let mut verdict = Verdict::new("Q4", "in a calm network, ready nodes list certified blocks");
    for &said in said.iter().filter(|it| it.call.was_ready) {
        let Call { node, question, asked_s, timeout_s, .. } = *said.call;
        let needs_header_only = matches!(
            question,
            Question::Header { .. }
                | Question::SlotBlocks { .. }
                | Question::Certificate { two_thirds: false, .. }
        );
        let is_declined = matches!(said.reply, Reply::Declined { .. });
        if !needs_header_only || (is_declined && timeout_s < AMPLE_TIMEOUT_S) {
            continue;
        }
        for (index, block) in holdings.retained(said) {
            // A certified third root can be listed late, which docs/known-issues.md names.
            let is_due = facts.plan.blocks[index].variants() <= 2
                && facts.publishes[index].dispersed_s.is_some_and(|t_s| t_s + LISTED_S <= asked_s);
            if is_due && network::is_calm(facts, node, index, asked_s..said.t_s) {
                verdict.case(!is_declined && !said.denies(block), || {
                    said.example(&format!("was ready without block {index}"))
                });
            }
        }
    }
    verdict
}

fn expires_only_named_slots(facts: &Facts, said: &[Said]) -> Verdict {
    let mut verdict = Verdict::new("Q5", "only a named slot past its term is called expired");
    for &said in said.iter().filter(|it| *it.reply == Reply::Expired) {
        let is_past = said
            .call
            .question
            .slot()
            .is_some_and(|slot| expiry::has_expired(facts, slot, said.t_s));
        verdict.case(is_past, || said.example("said expired"));
    }
    verdict
}

fn abandons_only_withdrawn_streams(facts: &Facts, said: &[Said]) -> Verdict {
    let mut verdict = Verdict::new("Q6", "only a stream that its proposer gave up is abandoned");
    for &said in said.iter().filter(|it| *it.reply == Reply::Withdrawn) {
        let was_given_up =
            facts.plan.blocks.iter().zip(&facts.publishes).any(|(block, publish)| {
                said.call.question
                    == Question::StreamEnd { slot: block.slot, proposer: block.proposer }
                    && block.stream.is_some()
                    && publish.ahead_s.is_some_and(|opened_s| opened_s <= said.t_s)
                    && (publish.root.is_none() || !facts.honest[block.proposer])
            });
        verdict.case(was_given_up, || said.example("called a stream abandoned"));
    }
    verdict
}

fn misses_only_when_caught_up(facts: &Facts, said: &[Said]) -> Verdict {
    let mut verdict = Verdict::new("Q7", "only a node that has caught up says missing");
    let is_negative = |said: &&Said| match said.reply {
        Reply::SlotBlocks(list) => !list.unheard.is_empty() || !list.knows_all_proposers,
        reply => *reply == Reply::Missing,
    };
    for &said in said.iter().filter(is_negative) {
        let lag = network::lag(facts, said.call.node, said.t_s, said.call.needs_block());
        verdict.case(lag.is_none(), || said.example(lag.unwrap_or_default()));
    }
    for record in facts.history.records.iter().filter(|it| facts.honest.get(it.node) == Some(&true))
    {
        if let Event::GetEnd { root, answer: Answer::Missing } = record.event {
            let (node, t_s) = (record.node, record.t_s);
            let lag = network::lag(facts, node, t_s, true);
            verdict.case(lag.is_none(), || {
                let (lag, name) = (lag.unwrap_or_default(), facts.name(root));
                format!("validator {node} {lag} at {t_s:.2} s, and called {name} missing")
            });
        }
    }
    verdict
}
