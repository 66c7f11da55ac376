//! A voter's marks of other keys. It takes every claim, and tells the claimant whose marks were on those slots.
//!
//! Marks are runs, and never a floor, so a claim under a wrong clock takes no slot of the present.

use std::collections::BTreeMap;

use swell_types::wire::List;
use swell_types::wire::claims::{MAX_MARKS, Mark, MarkTable};
use swell_types::wire::grants::{Claim, MAX_GRANTS, ProcessId};
use swell_types::wire::signing::Signing;
use swell_types::{Membership, PeerId, PublicKey, Slot};

use super::{covers, overlap};
use crate::Cx;
use crate::slots::is_false;

/// The owner of a mark that stands for those of several processes. Nobody inherits it.
const SEVERAL: ProcessId = [0; 8];
/// A link may cause so many writes in each tick and slot. A further claim waits, so that no liar keeps the disk busy.
const MAX_WRITES: u8 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Voter {
    /// Each key's marks, in the order of their first slots.
    marks: BTreeMap<PublicKey, Vec<Mark>>,
    /// Each link's unanswered claim.
    ballots: BTreeMap<PeerId, Ballot>,
    /// How many of each link's claims have been taken in this tick, and in which slot.
    writes: BTreeMap<PeerId, (Slot, u8)>,
}

#[derive(Clone, Debug)]
struct Ballot {
    key: PublicKey,
    mark: Mark,
    heir_of: Vec<ProcessId>,
    trusts_guard: bool,
    /// The marks that were there before this one. Absent until the claim is taken.
    rivals: Option<Vec<Mark>>,
}

impl Voter {
    pub fn on_claim(
        &mut self,
        peer: PeerId,
        key: PublicKey,
        mark: Mark,
        heir_of: &[ProcessId],
        trusts_guard: bool,
    ) {
        let ballot = Ballot { key, mark, heir_of: heir_of.to_vec(), trusts_guard, rivals: None };
        self.ballots.insert(peer, ballot);
    }

    /// Gives a process the marks of its disk's earlier ones, and says whether there were any. A disk remembers only a few
    /// processes, so marks must pass even to one that ends before it claims a slot.
    pub fn pass_to_heir(&mut self, key: &PublicKey, claim: &Claim) -> bool {
        let mut has_passed = false;
        for mark in self.marks.get_mut(key).into_iter().flatten() {
            if claim.ancestors.0.iter().any(|it| it.0 == mark.process) {
                (mark.process, has_passed) = (claim.holder.process, true);
            }
        }
        has_passed
    }

    /// A release leaves out what was signed in false slots, so nobody may inherit the marks of those.
    pub fn on_release(&mut self, key: &PublicKey, present: Slot, members: &Membership) {
        let marks = self.marks.get_mut(key).into_iter().flatten();
        marks.filter(|it| is_false(it.first, present, members)).for_each(|it| it.process = SEVERAL);
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, peer: PeerId) {
        self.ballots.remove(&peer);
    }

    pub fn on_tick(&mut self) {
        self.writes.clear();
    }

    /// Takes the claims that wait, and gives the keys whose marks must be synced.
    pub fn take_claims(&mut self, members: &Membership) -> Vec<PublicKey> {
        let mut changed = Vec::new();
        for (&peer, ballot) in self.ballots.iter_mut().filter(|(_, it)| it.rivals.is_none()) {
            let writes = self.writes.entry(peer).or_default();
            if writes.0 != members.slot() {
                *writes = (members.slot(), 0);
            }
            let has_room = self.marks.len() < MAX_GRANTS || self.marks.contains_key(&ballot.key);
            if writes.1 == MAX_WRITES || !has_room {
                continue;
            }
            writes.1 += 1;
            let (marks, mark) = (self.marks.entry(ballot.key).or_default(), ballot.mark);
            let before = marks.clone();
            let guard = mark.second_guard.filter(|_| ballot.trusts_guard);
            let inherited = marks.iter_mut().filter(|it| {
                ballot.heir_of.contains(&it.process)
                    || (guard.is_some() && it.second_guard == guard)
            });
            inherited.for_each(|it| *it = Mark { first: it.first, early_in: it.early_in, ..mark });
            let is_rival = |it: &&Mark| it.process != mark.process && overlap(it, &mark, members);
            ballot.rivals = Some(marks.iter().filter(is_rival).copied().collect());
            add(marks, mark, members);
            if *marks != before {
                changed.push(ballot.key);
            }
        }
        changed
    }

    /// Answers the claims that have been taken, and whose keys' marks are `saved`.
    pub fn vote(&mut self, cx: &mut Cx, is_saved: impl Fn(&PublicKey) -> bool) {
        let is_due = |_: &PeerId, it: &mut Ballot| it.rivals.is_some() && is_saved(&it.key);
        for (peer, Ballot { mark, rivals, .. }) in self.ballots.extract_if(.., is_due) {
            cx.send(peer, Signing::Vote { mark, rivals: List(rivals.unwrap_or_default()) });
        }
    }

    /// Takes what a disk has. It may name a key twice, if its two files differ.
    pub fn on_read(&mut self, table: &MarkTable, members: &Membership) {
        for (key, stored) in &table.0 {
            if self.marks.len() < MAX_GRANTS || self.marks.contains_key(key) {
                let marks = self.marks.entry(*key).or_default();
                stored.0.iter().for_each(|&mark| add(marks, mark, members));
            }
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&PublicKey) -> bool) {
        self.marks.retain(|key, _| is_kept(key));
    }

    pub fn table(&self) -> MarkTable {
        List(self.marks.iter().map(|(&key, marks)| (key, List(marks.clone()))).collect())
    }
}

/// Adds a mark to a key's. No slot loses its mark: if there are too many, two neighbours become one that spans both.
fn add(marks: &mut Vec<Mark>, mut new: Mark, members: &Membership) {
    let present = new.early_in;
    let continues = |it: &Mark, new: &Mark| {
        it.process == new.process
            && (covers(it, new.first, members) || covers(new, it.first, members))
    };
    while let Some(at) = marks.iter().position(|it| continues(it, &new)) {
        new = span(marks.remove(at), new);
    }
    marks.insert(marks.partition_point(|it| it.first <= new.first), new);
    // The gap before false slots must stay open, even while those seem to be the present.
    let cost = |&at: &usize| {
        let both = span(marks[at - 1], marks[at]);
        let gap = marks[at].first.saturating_sub(marks[at - 1].early_in);
        let distance =
            both.first.saturating_sub(present).max(present.saturating_sub(both.early_in));
        (gap as f64 + 1.0) / (distance as f64 + 0.1)
    };
    if marks.len() > MAX_MARKS
        && let Some(at) = (1..marks.len()).min_by(|one, other| cost(one).total_cmp(&cost(other)))
    {
        marks[at - 1] = span(marks[at - 1], marks.remove(at));
    }
}

fn span(one: Mark, other: Mark) -> Mark {
    Mark {
        process: if one.process == other.process { one.process } else { SEVERAL },
        second_guard: one.second_guard.filter(|_| one.second_guard == other.second_guard),
        first: one.first.min(other.first),
        early_in: one.early_in.max(other.early_in),
    }
}
