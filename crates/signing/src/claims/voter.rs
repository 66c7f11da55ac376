//! A voter's marks of other keys. It takes every claim, and tells the claimant whose marks were on those slots.
//!
//! Marks are runs, and never a floor, so a claim under a wrong clock takes no slot of the present. The marks that the
//! voter may have [lost](super::gap) are named too, as one rival.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::wire::List;
use swell_types::wire::claims::{GapRecord, MAX_MARKS, Mark, MarkTable, Unchecked};
use swell_types::wire::grants::{Claim, GrantFile, MAX_GRANTS, ProcessId, TwinMark};
use swell_types::wire::signing::Signing;
use swell_types::{Config, Membership, PeerId, PublicKey, Slot, Time};

use super::alibi::Alibi;
use super::gap::{Gap, OPEN};
use super::presumed::Presumed;
use super::refill::Refill;
use super::{covers, is_past, overlap};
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
    /// The processes whose marks each link's claimant inherits. A copy may bring such marks after it has said so.
    heirs: BTreeMap<PeerId, Vec<ProcessId>>,
    pub presumed: Presumed,
    pub gap: Gap,
    refill: Refill,
}

#[derive(Clone, Debug)]
struct Ballot {
    key: PublicKey,
    mark: Mark,
    trusts_guard: bool,
    /// The marks that were there before this one, and the state of the gap then. Absent until the claim is taken.
    verdict: Option<(Vec<Mark>, Option<Unchecked>)>,
}

impl Voter {
    /// Takes what the disk has at this process's start.
    pub fn on_start(&mut self, file: Option<&GrantFile>, config: &Config) {
        let Some(file) = file else { return self.gap.on_new_disk() };
        self.gap.on_read(GapRecord::of(&file.marks.0), file.twin == TwinMark::Met);
        self.gap.alibi = Alibi::of(file, config);
        if file.processes.0.first().is_none_or(|it| it.directory.is_none()) {
            return;
        } else if file.is_copy(config) {
            return self.gap.open();
        }
        self.presumed = Presumed::of(file);
    }

    pub fn on_claim(
        &mut self,
        peer: PeerId,
        key: PublicKey,
        mark: Mark,
        heir_of: &[ProcessId],
        trusts_guard: bool,
    ) {
        if !heir_of.is_empty() {
            self.heirs.insert(peer, heir_of.to_vec());
        }
        self.ballots.insert(peer, Ballot { key, mark, trusts_guard, verdict: None });
    }

    /// Gives a process the marks of its disk's earlier ones, and says whether there were any. A disk remembers only a few
    /// processes, so marks must pass even to one that ends before it claims a slot.
    pub fn pass_to_heir(&mut self, key: &PublicKey, claim: &Claim) -> bool {
        let mut has_passed = false;
        let marks = self.marks.get_mut(key).into_iter().flatten();
        for mark in marks.chain(self.presumed.get_mut(key)) {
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
        self.heirs.remove(&peer);
    }

    pub fn on_tick(&mut self) {
        self.writes.clear();
    }

    /// Copies peers' marks while the gap has slots that can be signed. The `exempt` peers keep none.
    pub fn refill(&mut self, cx: &mut Cx, exempt: &BTreeSet<PeerId>) {
        let ends = self.gap.end();
        if !self.gap.is_closed() || self.gap.unchecked().is_some() || is_past(ends, cx.members) {
            self.refill = Refill::default();
            return;
        }
        self.gap.shorten(self.refill.review(cx, ends, exempt));
    }

    /// True if the disk is known to lack marks of slots that can still be signed.
    pub fn has_live_gap(&self, members: &Membership) -> bool {
        self.gap.is_open() || (self.gap.is_closed() && !is_past(self.gap.end(), members))
    }

    /// True for the moment in which the first copies come.
    pub fn is_refilling(&self, now: Time) -> bool {
        self.refill.is_under_way(now)
    }

    /// Why this voter may lack marks that it does not know of.
    fn unchecked(&self) -> Option<Unchecked> {
        self.gap.unchecked().or(self.presumed.is_pending().then_some(Unchecked::UsedDisk))
    }

    /// The end of the gap in a key's marks.
    fn gap_of(&self, key: &PublicKey) -> Option<Slot> {
        match self.gap.end() {
            Some(OPEN) => Some(OPEN),
            ends => self.refill.left(key, ends),
        }
    }

    /// A key's marks, with the one that is presumed.
    fn marks_of(&self, key: &PublicKey) -> Vec<Mark> {
        with(self.marks.get(key).cloned().unwrap_or_default(), self.presumed.get(key))
    }

    /// A key's marks, or those that are given `instead`, for a peer that has a gap.
    pub fn copy(&self, key: PublicKey, instead: Option<Vec<Mark>>) -> Signing {
        let marks = instead.unwrap_or_else(|| self.marks_of(&key));
        let gap = self.unchecked().map_or(self.gap_of(&key), |_| Some(OPEN));
        Signing::Marks { key, marks: List(marks), gap }
    }

    /// Takes a peer's marks of a key, and the end of that peer's own gap.
    pub fn on_copy(
        &mut self,
        cx: &Cx,
        peer: PeerId,
        key: PublicKey,
        copied: &[Mark],
        gap: Option<Slot>,
    ) {
        let Some(ends) = self.gap.end().filter(|_| self.gap.is_closed()) else { return };
        if self.refill.on_copy(cx.now, peer, key, gap) {
            let members = cx.members;
            let marks = self.marks.entry(key).or_default();
            for mark in copied.iter().filter(|it| covers(&Mark::forgotten(ends), it.first, members))
            {
                add(marks, Mark { early_in: mark.early_in.min(ends), ..*mark }, members);
            }
        }
    }

    /// Takes the claims that wait, and gives the keys whose marks must be synced.
    pub fn take_claims(&mut self, members: &Membership) -> Vec<PublicKey> {
        let mut changed = Vec::new();
        let mut ballots = std::mem::take(&mut self.ballots);
        for (&peer, ballot) in ballots.iter_mut().filter(|(_, it)| it.verdict.is_none()) {
            let forgotten = self.gap_of(&ballot.key).map(Mark::forgotten);
            let unchecked = self.unchecked();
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
            let heir_of = self.heirs.get(&peer).map_or(&[][..], Vec::as_slice);
            let all = marks.iter_mut().chain(self.presumed.get_mut(&ballot.key));
            let inherited = all.filter(|it| {
                heir_of.contains(&it.process) || (guard.is_some() && it.second_guard == guard)
            });
            inherited.for_each(|it| *it = Mark { first: it.first, early_in: it.early_in, ..mark });
            let is_rival = |it: &&Mark| it.process != mark.process && overlap(it, &mark, members);
            let rivals = marks.iter().filter(is_rival).copied().collect();
            let rivals = with(rivals, self.presumed.get(&ballot.key).filter(|it| is_rival(&it)));
            let rivals = with(rivals, forgotten.filter(|it| overlap(it, &mark, members)));
            ballot.verdict = Some((rivals, unchecked));
            add(marks, mark, members);
            if *marks != before {
                changed.push(ballot.key);
            }
        }
        self.ballots = ballots;
        changed
    }

    /// Answers the claims that have been taken, and whose keys' marks are `saved`.
    pub fn vote(&mut self, cx: &mut Cx, is_saved: impl Fn(&PublicKey) -> bool) {
        let is_due = |_: &PeerId, it: &mut Ballot| it.verdict.is_some() && is_saved(&it.key);
        for (peer, Ballot { mark, verdict, .. }) in self.ballots.extract_if(.., is_due) {
            let (rivals, unchecked) = verdict.unwrap_or_default();
            cx.send(peer, Signing::vote(mark, List(rivals), unchecked));
        }
    }

    /// Takes what a disk has. It may name a key twice, if its two files differ.
    pub fn on_read(&mut self, table: &MarkTable, members: &Membership) {
        for (key, stored) in table.0.iter().filter(|it| it.0 != GapRecord::KEY) {
            if self.marks.len() < MAX_GRANTS || self.marks.contains_key(key) {
                let marks = self.marks.entry(*key).or_default();
                stored.0.iter().for_each(|&mark| add(marks, mark, members));
            }
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&PublicKey) -> bool) {
        self.marks.retain(|key, _| is_kept(key));
        self.presumed.retain(is_kept);
    }

    pub fn table(&self) -> MarkTable {
        let gap = self.gap.record().map(|it| (GapRecord::KEY, List(vec![it.to_mark()])));
        let keys = BTreeSet::from_iter(self.marks.keys().chain(self.presumed.keys()));
        let marks = keys.into_iter().map(|key| (*key, List(self.marks_of(key))));
        List(gap.into_iter().chain(marks).take(MAX_GRANTS).collect())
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

/// Appends a mark as it is. If the list is full, its last two become one.
fn with(mut marks: Vec<Mark>, extra: Option<Mark>) -> Vec<Mark> {
    if extra.is_some() && marks.len() == MAX_MARKS {
        let last = marks.drain(MAX_MARKS - 2..).reduce(span);
        marks.extend(last);
    }
    marks.extend(extra);
    marks
}

fn span(one: Mark, other: Mark) -> Mark {
    Mark {
        process: if one.process == other.process { one.process } else { SEVERAL },
        second_guard: one.second_guard.filter(|_| one.second_guard == other.second_guard),
        first: one.first.min(other.first),
        early_in: one.early_in.max(other.early_in),
    }
}
