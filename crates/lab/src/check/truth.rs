//! The predicates that nothing excuses: what a node says about a root is true (P1, P3a, b and e).

use super::Verdict;
use crate::facts::{Facts, Origin, Report, RootFacts};
use crate::history::{Answer, Digest};

/// Every report about a root, with the node that made it.
fn reports<'a>(root: &'a RootFacts) -> impl Iterator<Item = (usize, &'a Report)> {
    let dialogues = root.dialogues.iter();
    dialogues
        .flat_map(|(&node, dialogue)| dialogue.reports.iter().map(move |report| (node, report)))
}

/// The digest and length of the bytes in every "available" for a root.
fn returned(root: &RootFacts) -> impl Iterator<Item = (usize, (Digest, usize))> {
    reports(root).filter_map(|(node, report)| match report.answer {
        Answer::Available { digest, size_bytes } => Some((node, (digest, size_bytes))),
        _ => None,
    })
}

/// The bytes that encode to a root, if the harness made any that do. Barring a hash collision,
/// no others can.
fn preimage(facts: &Facts, root: Digest, origin: Origin) -> Option<(Digest, usize)> {
    let bytes = facts.plan.blocks[origin.block].bytes(origin.variant);
    let named = (Digest::of(&bytes), bytes.len());
    let encoded = swell_codec::encode(bytes.into()).ok()?;
    (Digest::from(encoded.commitment().root()) == root).then_some(named)
}

pub(super) fn reencodes(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P1a", "available bytes re-encode to their root");
    for (&root, said) in facts.roots.iter().filter(|(_, said)| returned(said).next().is_some()) {
        let right = said.origin.and_then(|origin| preimage(facts, root, origin));
        let right = right.or(said.supplied.as_ref().map(|supplied| supplied.bytes));
        for (node, bytes) in returned(said) {
            verdict.case(Some(bytes) == right, || {
                format!("validator {node} returned bytes that are not {}", facts.name(root))
            });
        }
    }
    verdict
}

pub(super) fn agrees(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P1b", "all nodes return the same bytes for a root");
    for (&root, said) in &facts.roots {
        let mut returned = returned(said);
        let Some((first_node, first)) = returned.next() else { continue };
        for (node, bytes) in returned {
            verdict.case(bytes == first, || {
                format!("validators {first_node} and {node} differ on {}", facts.name(root))
            });
        }
    }
    verdict
}

pub(super) fn is_what_was_published(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P1c", "those are the bytes that an honest proposer published");
    for (root, origin, said) in facts.published() {
        let published = (origin.digest, facts.plan.blocks[origin.block].size_bytes);
        for (node, bytes) in returned(said).filter(|_| facts.is_honest_block(origin.block)) {
            verdict.case(bytes == published, || {
                format!("validator {node} returned other bytes for {}", facts.name(root))
            });
        }
    }
    verdict
}

pub(super) fn inconsistent_is_never_available(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P3a", "an inconsistent encoding is never available");
    for (root, _, said) in facts.published().filter(|(_, origin, _)| !origin.consistent) {
        for (node, report) in reports(said) {
            verdict.case(!matches!(report.answer, Answer::Available { .. }), || {
                format!("validator {node} called {} available", facts.name(root))
            });
        }
    }
    verdict
}

pub(super) fn consistent_is_never_invalid(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P3b", "a consistent encoding is never invalid");
    for (root, _, said) in facts.published().filter(|(_, origin, _)| origin.consistent) {
        for (node, report) in reports(said) {
            verdict.case(report.answer != Answer::Invalid, || {
                format!("validator {node} called {} invalid", facts.name(root))
            });
        }
    }
    // Nobody can have evidence against a root that a client made up.
    for (&root, said) in facts.roots.iter().filter(|(_, said)| said.origin.is_none()) {
        for (node, dialogue) in &said.dialogues {
            for (_, answer) in dialogue.gets.iter().filter_map(|get| get.end) {
                verdict.case(answer != Answer::Invalid, || {
                    format!("validator {node} called {} invalid", facts.name(root))
                });
            }
        }
    }
    verdict
}

/// Whether a node's clock had leapt past the end of a block's retention while it was asked for it.
fn seems_expired(facts: &Facts, root: &RootFacts, node: usize, report: &Report) -> bool {
    let Some(origin) = root.origin else { return false };
    facts.lives[node].during(report.asked_s, report.t_s).any(|state| {
        let ahead_s = state.clock_ahead_ms as f64 / 1e3;
        ahead_s > 0.0 && report.t_s + ahead_s > facts.expiry_s(origin.block)
    })
}

pub(super) fn invalid_is_final(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P3e", "a node that said invalid says nothing else");
    for (&root, said) in &facts.roots {
        for (&node, dialogue) in &said.dialogues {
            let mut invalid_s = None;
            for report in &dialogue.reports {
                let born_s = facts.lives[node].last_start_s(report.t_s);
                invalid_s = invalid_s.filter(|&t_s| t_s >= born_s);
                if let Some(invalid_s) = invalid_s {
                    // A "missing" may have been on its way to the client already.
                    let crossed = report.answer == Answer::Missing && report.asked_s < invalid_s;
                    let forgotten = report.answer == Answer::Missing
                        && seems_expired(facts, said, node, report);
                    verdict.case(report.answer == Answer::Invalid || crossed || forgotten, || {
                        let (name, t_s) = (facts.name(root), report.t_s);
                        format!("validator {node} changed its verdict on {name} at {t_s:.2} s")
                    });
                } else if report.answer == Answer::Invalid {
                    invalid_s = Some(report.t_s);
                }
            }
        }
    }
    verdict
}
