//! The slots for which this voter may lack marks that its key has taken: its *gap*.
//!
//! Two quorums may share only one voter. If that voter has a new disk, an old one or a second host, it would give one slot
//! to two processes. So a vote counts for no slot of its voter's gap.
//!
//! **Finding a gap.** Peers remember the last process to which they have granted this node's key. If that is no process of
//! this disk, another disk has voted since. The node judges their words whenever it gets its key.
//!
//! **Ending it.** The gap is open until no other host of the key can be voting. It then ends a leeway after the current
//! slot, since no earlier claim reaches further. The chain passes that by itself, and a [refill](super::refill) ends it sooner.
//!
//! **Before the judgement** a vote is marked as unchecked, and not held back. A claimant that has no sign of another disk of
//! its own key counts it, so neither a launch nor a restart waits.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::wire::claims::{GapRecord, Mark, Unchecked};
use swell_types::wire::grants::{Offer, ProcessId, Rival, Terms};
use swell_types::{PeerId, Slot};

use super::alibi::Alibi;
use crate::grants::taken;

/// The end of a gap that is open.
pub(crate) const OPEN: Slot = Slot::MAX;

#[derive(Clone, Debug, Default)]
pub(crate) struct Gap {
    extent: Extent,
    phase: Phase,
    /// True while another host of this key may be voting.
    has_rival_host: bool,
    /// What each peer has said of the key's last holder, since this process last had the key.
    reports: BTreeMap<PeerId, LastHolder>,
    /// Whose reports of no other disk count. It is of use until the gap first opens, or the key is lost.
    pub alibi: Alibi,
    /// Each peer's latest grant, and those that have been judged. A peer repeats one until it hears that this process has won.
    offers: BTreeMap<PeerId, Offer>,
    judged: BTreeMap<PeerId, Offer>,
    /// The other disk's process that each peer has last named, and those that were named before the last judgement.
    named: BTreeMap<PeerId, ProcessId>,
    accounted: BTreeSet<ProcessId>,
    /// True if the disk had never voted when this process started.
    began_new: bool,
    /// True once anything has suggested that another disk has had this key.
    may_follow_other: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Extent {
    #[default]
    None,
    /// The disk is new. It has no gap only if it is its key's first.
    Undecided,
    Open,
    /// All that can be signed while the chain is in this slot, and all before.
    Until(Slot),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    /// The disk has been read, and peers have yet to say whether it is the key's latest.
    Unchecked,
    #[default]
    WithoutKey,
    WithKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum LastHolder {
    /// A process of this disk, or none.
    Own,
    /// Another disk's process, which has stopped or has been replaced at its address.
    Ended,
    MayRun,
}

/// What the rest of the signer knows of this process.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Facts {
    pub has_key: bool,
    /// True once the inquiry is over.
    pub has_evidence: bool,
    /// True if the key has signed something, a block or a release, that only another disk can have made.
    pub is_other_disk_proven: bool,
    /// True if the disk is new, and peers have seen blocks.
    pub is_late: bool,
    pub has_met_twin: bool,
    /// True if an honest peer is among the [witnesses of a new holder](Gap::witnesses_of_new_holder).
    pub has_had_new_holder: bool,
    /// The last slot in which a claim can have been made so far, once this node's slot can be trusted.
    pub last_claimed_in: Option<Slot>,
}

impl Gap {
    /// The disk has no record of any vote.
    pub fn on_new_disk(&mut self) {
        (self.extent, self.phase, self.began_new) = (Extent::Undecided, Phase::Unchecked, true);
    }

    /// Takes what a used disk has stored.
    pub fn on_read(&mut self, record: Option<GapRecord>, has_met_twin: bool) {
        self.extent = match record {
            None => Extent::None,
            Some(GapRecord::Undecided) => Extent::Undecided,
            Some(GapRecord::Open | GapRecord::Contested) => Extent::Open,
            Some(GapRecord::Until(slot)) => Extent::Until(slot),
        };
        self.has_rival_host = has_met_twin || record == Some(GapRecord::Contested);
        self.phase = Phase::Unchecked;
    }

    /// What the disk must store.
    pub fn record(&self) -> Option<GapRecord> {
        match self.extent {
            Extent::None => None,
            Extent::Undecided => Some(GapRecord::Undecided),
            Extent::Open if self.has_rival_host => Some(GapRecord::Contested),
            Extent::Open => Some(GapRecord::Open),
            Extent::Until(slot) => Some(GapRecord::Until(slot)),
        }
    }

    /// Another disk votes for this key, or has done so.
    pub fn open(&mut self) {
        (self.extent, self.may_follow_other) = (Extent::Open, true);
        self.alibi = Alibi::default();
    }

    /// Takes a peer's answer to this process's request for its own key. `is_own` knows this disk's processes. A disk that
    /// `is_copy` is a rival of its original to every peer, so only a named process tells it anything.
    pub fn on_terms(
        &mut self,
        peer: PeerId,
        terms: Terms,
        is_copy: bool,
        is_own: impl Fn(ProcessId) -> bool,
    ) {
        let (is_other, rival) = match terms {
            Terms::Held { process, .. } => (!is_own(process), Rival::Lease),
            Terms::Granted { offer } if self.judged.get(&peer) == Some(&offer) => {
                (false, Rival::None)
            }
            Terms::Granted { offer } => {
                self.offers.insert(peer, offer);
                let has_had_other = offer.rival != Rival::None && !is_copy;
                let is_other = offer.predecessor.is_some_and(|it| !is_own(it.process));
                (is_other || has_had_other, taken::rival(&offer))
            }
            Terms::Unsaved | Terms::Unclaimed | Terms::InDoubt | Terms::Guarded => return,
        };
        let holder = match rival {
            _ if !is_other => LastHolder::Own,
            Rival::Lease => LastHolder::MayRun,
            _ => LastHolder::Ended,
        };
        let process = match terms {
            Terms::Held { process, .. } => Some(process),
            Terms::Granted { offer } => offer.predecessor.map(|it| it.process),
            _ => None,
        };
        self.named.extend(process.filter(|&it| !is_own(it)).map(|it| (peer, it)));
        self.may_follow_other |= is_other;
        let report = self.reports.entry(peer).or_insert(holder);
        *report = holder.max(*report);
    }

    /// The peers that have named a new holder since the last judgement. With a shared guard, a twin can have the key for less
    /// time than this process's grants last.
    pub fn witnesses_of_new_holder(&self) -> impl Iterator<Item = PeerId> {
        let named = self.named.iter().filter(|_| self.phase == Phase::WithKey);
        named.filter(|it| !self.accounted.contains(it.1)).map(|it| *it.0)
    }

    /// True if at least half of the reports say so much, without the denials of peers that abstain. One liar among three
    /// thus opens no gap at a plain restart.
    fn is_reported(&self, least: LastHolder, abstains: impl Fn(PeerId) -> bool) -> bool {
        let count = self.reports.values().filter(|&&it| it >= least).count();
        let denials = self.reports.iter().filter(|it| *it.1 < least && !abstains(*it.0));
        count > 0 && count >= denials.count()
    }

    fn is_other_disk_reported(&self) -> bool {
        self.is_reported(LastHolder::Ended, |it| self.alibi.abstains(it))
    }

    fn has_any_report(&self) -> bool {
        self.reports.values().any(|&it| it != LastHolder::Own)
    }

    /// `is_only_host` is asked whether the key's other hosts are known not to vote.
    pub fn review(&mut self, facts: Facts, is_only_host: impl FnOnce() -> bool) {
        // Once it has the key, the key's blocks and the chain's say nothing of earlier disks.
        self.may_follow_other |= self.began_new
            && self.phase != Phase::WithKey
            && (facts.is_late || facts.is_other_disk_proven);
        match self.phase {
            Phase::WithKey if !facts.has_key => {
                (self.phase, self.may_follow_other) = (Phase::WithoutKey, true);
                self.judged.append(&mut self.offers);
                self.reports.clear();
                self.alibi = Alibi::default();
            }
            // The report that decides, or the claim of a peer that abstains, may come after the judgement.
            Phase::WithKey
                if facts.has_had_new_holder
                    || (self.alibi.is_weakened() && self.is_other_disk_reported()) =>
            {
                self.open();
                self.judge(facts);
            }
            Phase::WithKey => {}
            _ if !facts.has_evidence => {}
            _ if facts.has_key => self.judge(facts),
            Phase::Unchecked if self.extent != Extent::Undecided => self.phase = Phase::WithoutKey,
            _ => {}
        }
        if self.has_rival_host && is_only_host() {
            self.has_rival_host = false;
        }
        if self.extent == Extent::Open
            && self.phase == Phase::WithKey
            && !self.has_rival_host
            && let Some(slot) = facts.last_claimed_in
        {
            self.extent = Extent::Until(slot);
        }
    }

    /// This process has just got its key.
    fn judge(&mut self, facts: Facts) {
        let is_new = self.extent == Extent::Undecided;
        if self.is_other_disk_reported()
            || (self.phase == Phase::Unchecked && facts.is_other_disk_proven)
            || (is_new && facts.is_late && self.has_any_report())
        {
            self.open();
        } else if is_new {
            self.extent = Extent::None;
        }
        // Nobody abstains here. A rival host keeps the gap open, and one liar must not do that.
        self.has_rival_host |=
            facts.has_met_twin || self.is_reported(LastHolder::MayRun, |_| false);
        self.accounted = self.named.values().copied().collect();
        self.phase = Phase::WithKey;
    }

    /// True if the disk has lost marks, and the gap has no end yet.
    pub fn is_open(&self) -> bool {
        self.extent == Extent::Open
    }

    /// True if the gap has an end.
    pub fn is_closed(&self) -> bool {
        self.end().is_some_and(|it| it != OPEN)
    }

    /// Moves the end of a closed gap back.
    pub fn shorten(&mut self, last: Option<Slot>) {
        if let Extent::Until(slot) = self.extent {
            self.extent = last.map_or(Extent::None, |it| Extent::Until(it.min(slot)));
        }
    }

    /// The slot in which the last lost claim can have been made, if any is lost.
    pub fn end(&self) -> Option<Slot> {
        match self.extent {
            _ if self.has_rival_host => Some(OPEN),
            _ if self.phase != Phase::WithKey && self.has_any_report() => Some(OPEN),
            Extent::None | Extent::Undecided => None,
            Extent::Open => Some(OPEN),
            Extent::Until(slot) => Some(slot),
        }
    }

    /// Why the [end](Self::end) may yet turn out to be later.
    pub fn unchecked(&self) -> Option<Unchecked> {
        let kind = match self.extent {
            Extent::Undecided => Unchecked::NewDisk,
            _ => Unchecked::UsedDisk,
        };
        (self.phase == Phase::Unchecked).then_some(kind)
    }

    /// True while this process has its key, and counts as no voter until it is promoted or more peers answer.
    pub fn awaits_promotion(&self) -> bool {
        self.phase == Phase::WithKey && self.has_rival_host
    }

    /// The rivals of a vote that this process must heed as a claimant, if it may count the vote at all. A key's first process,
    /// which has never lost the key, passes over a closed gap.
    pub fn weigh(&self, rivals: &[Mark], unchecked: Option<Unchecked>) -> Option<Vec<Mark>> {
        let is_first = self.may_count(Unchecked::NewDisk);
        let binds = |it: &Mark| !is_first || it.process != Mark::FORGOTTEN || it.early_in == OPEN;
        let counts = unchecked.is_none_or(|it| self.may_count(it));
        counts.then(|| rivals.iter().copied().filter(binds).collect())
    }

    /// True if what the sender of such a vote has lost can only be this disk's marks.
    fn may_count(&self, vote: Unchecked) -> bool {
        !self.may_follow_other && (self.began_new || vote == Unchecked::UsedDisk)
    }
}
