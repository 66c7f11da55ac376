//! Tests a history against each promise.
//!
//! A promise is a handful of predicates, and each predicate counts the cases in the history that
//! put it to the test. With none it is "not exercised", which is not a pass. The checker takes no
//! node's word: it recomputes roots with the reference encoder, and knows who was live from what
//! the harness did. `docs/scenarios.md` says how each predicate is read where the promise's words
//! leave room.

mod custody;
mod disks;
mod expiry;
mod followers;
mod load;
mod promises;
mod repair;
mod replies;
mod signing;
#[cfg(test)]
pub(crate) mod tests;
mod timing;
mod truth;
mod upload;

use std::fmt;

use serde::Serialize;

use crate::facts::Facts;
use crate::history::{Event, History};

/// Enough counter-examples to show a pattern, and few enough to read.
const MAX_EXAMPLES: usize = 5;

/// Tests every predicate.
pub fn check(history: &History) -> Verdicts {
    judge(&Facts::of(history))
}

pub(crate) fn judge(facts: &Facts) -> Verdicts {
    let repair = repair::Repair::new(facts);
    let [served, survives, never_bad] = custody::reads(facts);
    let mut predicates = vec![
        truth::reencodes(facts),
        truth::agrees(facts),
        truth::is_what_was_published(facts),
        timing::on_time(facts),
        timing::answers(facts),
        repair.missing_is_not_final(),
        repair.proposer_may_die(),
        timing::certified(facts),
        truth::inconsistent_is_never_available(facts),
        truth::consistent_is_never_invalid(facts),
        repair.everyone_finds_invalid(),
        repair.invalid_spreads(),
        truth::invalid_is_final(facts),
        upload::within_bound(facts),
        served,
        survives,
        never_bad,
        custody::acknowledged_in_time(facts),
        no_poison(facts),
        no_false_blame(facts),
        signing::only_in_turn(facts),
        no_crash(facts),
    ];
    let disks = disks::Disks::new(facts);
    let durability = [
        repair.supplies_are_served(&disks),
        disks.ready_nodes_have_custody(),
        disks.wipes_lose_nothing(),
        expiry::never_early(facts),
    ];
    // Most scenarios have nothing to do with these, and do not list them.
    let is_listed = facts.plan.tests_durability();
    predicates.extend(durability.into_iter().filter(|verdict| is_listed || verdict.cases > 0));
    predicates.extend(disks::replacements_end(facts));
    predicates.extend(disks::empty_in_the_end(facts));
    predicates.extend(few_links(facts));
    predicates.extend(timing::catches_up(facts));
    predicates.extend(load::within_limits(facts));
    predicates.extend(replies::all(facts));
    predicates.extend(followers::all(facts));
    Verdicts { complete: facts.complete, predicates }
}

/// The verdict on every predicate.
#[derive(Clone, Debug, Serialize)]
pub struct Verdicts {
    /// Whether every machine reached the end of the run.
    pub complete: bool,
    /// The predicates, in the order of the promises.
    pub predicates: Vec<Verdict>,
}

impl Verdicts {
    /// Whether any promise was broken.
    pub fn broken(&self) -> bool {
        self.violations() > 0
    }

    /// The verdicts on a run that a panic ended, and that left no history.
    pub(crate) fn of_panic(message: String) -> Self {
        let mut verdict = stays_up();
        verdict.case(false, || message);
        Self { complete: false, predicates: vec![verdict] }
    }

    /// The result, in a few words.
    pub fn conclusion(&self) -> &'static str {
        match (self.broken(), self.complete) {
            (true, _) => "A promise was broken",
            (false, false) => "The run was cut short",
            (false, true) => "No promise was broken",
        }
    }

    /// How many cases broke a promise.
    pub fn violations(&self) -> u64 {
        self.predicates.iter().map(|verdict| verdict.violations).sum()
    }

    /// The verdict on one predicate, such as "P2a".
    pub fn get(&self, id: &str) -> Option<&Verdict> {
        self.predicates.iter().find(|verdict| verdict.id == id)
    }
}

impl fmt::Display for Verdicts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.by_promise(true))
    }
}

/// The verdict on one predicate.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// Its name, such as "P2a".
    pub id: &'static str,
    /// What it says.
    pub claim: &'static str,
    /// How many cases put it to the test.
    pub cases: u64,
    /// How many of those broke it.
    pub violations: u64,
    /// How many more cases the history had too little to judge.
    pub unjudged: u64,
    /// The first few that broke it.
    pub examples: Vec<String>,
}

impl Verdict {
    fn new(id: &'static str, claim: &'static str) -> Self {
        Self { id, claim, cases: 0, violations: 0, unjudged: 0, examples: Vec::new() }
    }

    /// Counts one case.
    fn case(&mut self, holds: bool, example: impl FnOnce() -> String) {
        self.cases += 1;
        self.violations += u64::from(!holds);
        if !holds && self.examples.len() < MAX_EXAMPLES {
            self.examples.push(example());
        }
    }

    /// Held, broken or not exercised.
    pub fn status(&self) -> Status {
        match (self.cases, self.violations) {
            (0, _) => Status::NotExercised,
            (_, 0) => Status::Held,
            _ => Status::Broken,
        }
    }

    /// The counts, in words.
    pub fn tally(&self) -> String {
        let cases = format!("{} case{}", self.cases, if self.cases == 1 { "" } else { "s" });
        let judged = match self.status() {
            Status::NotExercised => None,
            Status::Held => Some(cases),
            Status::Broken => Some(format!("{} of {cases}", self.violations)),
        };
        let unjudged = (self.unjudged > 0).then(|| format!("{} not judged", self.unjudged));
        judged.into_iter().chain(unjudged).collect::<Vec<_>>().join(", ")
    }
}

/// What a history shows of a predicate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It was tested, and always true.
    Held,
    /// It was false at least once.
    Broken,
    /// Nothing in the history tested it.
    NotExercised,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Held => "held",
            Self::Broken => "BROKEN",
            Self::NotExercised => "not exercised",
        })
    }
}

fn no_poison(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P6", "no honest node sends a chunk that fails its proof");
    for record in &facts.history.records {
        if let Event::Probe { checked, bad } = record.event
            && facts.honest[record.node]
        {
            if bad > 0 {
                verdict.case(false, || format!("validator {} sent {bad} bad chunks", record.node));
                verdict.violations += bad - 1;
                verdict.cases += bad - 1;
            }
            verdict.cases += checked.saturating_sub(bad);
        }
    }
    verdict
}

fn no_false_blame(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P6a", "no honest node bans an honest peer");
    for record in facts.honest_records() {
        if let Event::Banned { peer, offence } = &record.event {
            verdict.case(facts.honest.get(*peer) != Some(&true), || {
                format!("validator {} banned {peer} at {:.2} s: {offence}", record.node, record.t_s)
            });
        }
    }
    verdict
}

fn stays_up() -> Verdict {
    Verdict::new("Up", "no node stops unless the harness stops it")
}

/// `None` if the scenario sets no bound.
fn few_links(facts: &Facts) -> Option<Verdict> {
    let expect = &facts.plan.expect;
    let mut verdict =
        Verdict::new("Link", "honest nodes keep within the scenario's bound on links");
    if let Some((mean, bound)) = facts.mean_links().zip(expect.mean_links) {
        verdict.case(mean <= bound, || format!("the mean was {mean:.0} links, above {bound}"));
    }
    if let Some(bound) = expect.max_links {
        for (node, most) in facts.most_links() {
            verdict.case(most <= bound, || format!("validator {node} had {most} links"));
        }
    }
    if let Some(factor) = expect.emptied_links {
        emptied_nodes_have_few_links(facts, factor, &mut verdict);
    }
    (expect.max_links.is_some() || expect.mean_links.or(expect.emptied_links).is_some())
        .then_some(verdict)
}

/// Compares each validator that lost its disk with the 90th percentile of those that did not.
fn emptied_nodes_have_few_links(facts: &Facts, factor: f64, verdict: &mut Verdict) {
    let counts = facts.history.records.iter().filter_map(|record| match record.event {
        Event::Links { most, peers } => Some((record.node, [most, peers])),
        _ => None,
    });
    let (others, emptied): (Vec<_>, Vec<_>) = counts
        .filter(|&(node, _)| facts.honest[node] && !facts.plan.is_follower(node))
        .partition(|&(node, _)| facts.lives[node].damage.is_empty());
    for (nth, what) in ["links at once", "different peers"].into_iter().enumerate() {
        let mut usual = Vec::from_iter(others.iter().map(|(_, counts)| counts[nth]));
        usual.sort_unstable();
        let Some(&usual) = usual.get(usual.len() * 9 / 10) else { return };
        for (node, counts) in &emptied {
            verdict.case(counts[nth] as f64 <= factor * usual as f64, || {
                format!("validator {node} had {} {what}, where others had {usual}", counts[nth])
            });
        }
    }
}

fn no_crash(facts: &Facts) -> Verdict {
    let mut crashes = vec![None; facts.lives.len()];
    for record in &facts.history.records {
        if let Event::Crashed { detail } = &record.event {
            crashes[record.node].get_or_insert((record.t_s, detail));
        }
    }
    let mut verdict = stays_up();
    for (node, crash) in crashes.into_iter().enumerate() {
        match crash {
            Some((t_s, detail)) => {
                verdict.case(false, || format!("validator {node} crashed at {t_s:.2} s: {detail}"));
            }
            None => verdict.cases += u64::from(facts.end_s > 0.0),
        }
    }
    verdict
}
