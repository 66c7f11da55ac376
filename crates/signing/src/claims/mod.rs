//! Gives each slot to one process: a process signs a slot only after most of its key's voters have synced its claim to it.
//!
//! A lease cannot bound what a host has signed while it was cut off, since its slots may be ahead of everybody's. So a
//! process *claims* the slots that it could sign, before it signs any of them. The claim is a [`Mark`]: a run of slots, and
//! the process's random name. A [voter](voter) syncs the mark, and then *votes*: it answers with the marks that other
//! processes have on those slots. A vote counts for the slots that have no such *rival*.
//!
//! **The invariant.** Two processes never both win a slot. Each key has one list of [voters](Voters::of_claims) in each set,
//! and two majorities of it share a voter. That voter has taken one of the two claims first, and names it to the other.
//! This reads no clock, and holds for a shared guard that has lost its records too. A voter that may have lost marks says
//! so, and its vote then counts for no slot of that [gap]. Neither does the vote of one that has a later set for the slot.
//!
//! A rival is no obstacle if the claimant refuses all that it has signed. That is so if it has run on this disk, whose guard
//! has its signatures, or has stopped and said in its release what it signed. The voter gives such marks to the claimant.
//! It also gives an empty data directory the marks of those that have used its second guard file. Any other directory may
//! be a backup that was restored together with that file.
//!
//! A slot can be signed one slot early, so the claim goes out a slot before a known turn, and no block waits for it.
//! A linked voter whose release lacks [`Feature::CLAIMS`] counts as a vote, and its grant is then the only check.

mod alibi;
mod dials;
pub(crate) mod gap;
mod presumed;
mod refill;
pub(crate) mod voter;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use swell_types::quorum::SMALL_SET;
use swell_types::seam::Links;
use swell_types::wire::claims::{MAX_MARKS, Mark};
use swell_types::wire::grants::{MAX_RELEASED, Past, ProcessId, Taken};
use swell_types::wire::signing::Signing;
use swell_types::wire::{Feature, List};
use swell_types::{Epoch, GuardMode, Membership, PeerId, Slot, Time};

use self::dials::Dials;
use self::gap::OPEN;
use crate::Cx;
use crate::grants::lineage::Disk;
use crate::grants::taken;
use crate::grants::voters::{FEW_VOTERS, Voters};
use crate::slots::{could_sign, is_guessed, signable};

/// A process keeps the votes of so many claims. A further one replaces the oldest.
const MAX_CLAIMS: usize = MAX_MARKS;
/// By the clock, slots are claimed this long before they can be signed. An early block then does not wait for votes, and a
/// short cut costs no turn.
const NOTICE: Duration = Duration::from_secs(2);
/// With many voters, claims to slots that may not be turns are this far apart, for each voter.
const GUESS_GAP: Duration = Duration::from_millis(15);
/// A proposer's cap leaves room for about so many handshakes in a second.
const FEW_DIALS: usize = 3;
/// Voters that are up have voted within this long, even if their disks hang.
const VOTING_TIME: Duration = Duration::from_millis(1500);
/// In these seconds of each cycle, a process that gets no votes leaves its shared guard's lease. A voter that has just started
/// ends its gap before them, and the lease ends and is taken within them.
const TWINS_TRY_S: Range<u64> = 8..16;
const STARVED_CYCLE: Duration = Duration::from_secs(40);
/// Voters copy each other's marks only if a key has at most so many. Among more, a few gaps leave a majority.
const MAX_COPYING_VOTERS: usize = 32;

/// True if `slot` is in the mark's run.
fn covers(mark: &Mark, slot: Slot, members: &Membership) -> bool {
    mark.first <= slot && could_sign(mark.early_in, slot, members)
}

/// True if two runs have a slot in common.
fn overlap(one: &Mark, other: &Mark, members: &Membership) -> bool {
    let start = one.first.max(other.first);
    let next_height = members.calendar().after(start, 1);
    [start, next_height]
        .into_iter()
        .any(|it| covers(one, it, members) && covers(other, it, members))
}

/// This process's claims, and the votes for them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Claims {
    /// The voters of each active set that has this key, by its first slot.
    voters: BTreeMap<Slot, Voters>,
    /// Oldest first.
    claims: Vec<Claim>,
    /// A slot that was won under this process's last name, and that its release has withheld from all others.
    kept: Option<Slot>,
    /// Each link's unanswered claim. A link has one at a time, however fast the chain is.
    asked: BTreeMap<PeerId, Mark>,
    /// Of how many processes each link has been told that this one inherits their marks.
    introduced: BTreeMap<PeerId, usize>,
    /// The live links to validators whose release cannot vote.
    exempt: BTreeSet<PeerId>,
    /// The validator sets that a peer has named, and that this node then lacked. They outlast the link, as its votes do.
    lacked_sets: BTreeMap<PeerId, Vec<(Slot, u64)>>,
    /// What the last processes that have given up the key may have signed, by their own word.
    released: Vec<(ProcessId, Taken)>,
    claimed_at: Option<Time>,
    has_had_quorum: bool,
    /// Since when this process's turns have lacked a quorum beside voters whose gaps are open.
    starved_since: Option<Time>,
    dials: Dials,
}

#[derive(Clone, Debug)]
struct Claim {
    mark: Mark,
    made_at: Time,
    /// The rivals that each voter has named.
    votes: BTreeMap<PeerId, Vec<Mark>>,
    /// The voters that are asked again, since their gaps may have ended.
    repeats: BTreeSet<PeerId>,
}

impl Claims {
    /// True if most voters have given `slot` to this process.
    pub fn has_won(&self, slot: Slot, past: &Past, members: &Membership) -> bool {
        self.kept == Some(slot)
            || self.is_quorum(slot, members, |it| self.vote(it, slot, past, members) == Some(true))
    }

    /// True if so many voters have given `slot` to another process that the rest are no quorum.
    pub fn has_lost(&self, slot: Slot, past: &Past, members: &Membership) -> bool {
        self.kept != Some(slot)
            && self.claim_of(slot, members).is_some()
            && !self
                .is_quorum(slot, members, |it| self.vote(it, slot, past, members) != Some(false))
    }

    /// True if a claim to `slot` lacks a quorum's answers, and that is not just the round trip of a running process.
    pub fn awaits_voters(&self, now: Time, slot: Slot, members: &Membership) -> bool {
        let is_first = !self.has_had_quorum && self.claim_of(slot, members).is_some();
        let lacks_votes =
            (is_first && !self.is_answered(slot, members)) || self.is_overdue(now, slot, members);
        lacks_votes && (members.follows_clock() || !self.lacks_only_time(slot, members))
    }

    /// True if a quorum has answered, and will count once the chain has passed its gaps. A chain that tells its slots may be
    /// waiting for this node to be ready first. That includes telling the first slot, without which no open gap closes.
    fn lacks_only_time(&self, slot: Slot, members: &Membership) -> bool {
        let claims = || self.claims.iter().filter(|it| covers(&it.mark, slot, members));
        let will_end = |it: &Vec<Mark>| is_guessed(members) || !it.contains(&Mark::forgotten(OPEN));
        self.is_quorum(slot, members, |peer| {
            let mut votes = claims().filter_map(|it| it.votes.get(&peer));
            self.exempt.contains(&peer) || votes.any(will_end)
        })
    }

    /// True if `slot` has begun, and too few voters have answered its claim in the time that they need.
    pub fn is_overdue(&self, now: Time, slot: Slot, members: &Membership) -> bool {
        slot == members.slot()
            && self.kept != Some(slot)
            && self.claim_of(slot, members).is_some_and(|it| now - it.made_at > VOTING_TIME)
            && !self.is_answered(slot, members)
    }

    /// True if the current slot's votes may need more new links than a proposer's cap allows in a moment.
    pub fn needs_many_dials(&self, linked: &BTreeSet<PeerId>, members: &Membership) -> bool {
        let Some(voters) = self.voters.get(&members.current_epoch().first_slot()) else {
            return false;
        };
        let slot = members.slot();
        voters.peers().count() > 2 * FEW_DIALS
            && !self.is_quorum(slot, members, |it| linked.contains(&it))
            && !self.is_answered(slot, members)
    }

    fn claim_of(&self, slot: Slot, members: &Membership) -> Option<&Claim> {
        self.claims.iter().find(|it| covers(&it.mark, slot, members))
    }

    fn is_answered(&self, slot: Slot, members: &Membership) -> bool {
        let past = Past::default();
        self.is_quorum(slot, members, |it| self.vote(it, slot, &past, members).is_some())
    }

    /// Whether a voter has given `slot` to this process, if it has answered.
    fn vote(&self, peer: PeerId, slot: Slot, past: &Past, members: &Membership) -> Option<bool> {
        let is_known = |rival: &Mark| {
            let of_past = past.released.0.iter().map(|&process| (process, past.taken));
            (self.released.iter().copied().chain(of_past))
                .any(|it| it.0 == rival.process && !taken::covers(it.1, slot, false, members))
        };
        let is_free =
            |rivals: &Vec<Mark>| rivals.iter().all(|it| !covers(it, slot, members) || is_known(it));
        let claims = self.claims.iter().filter(|it| covers(&it.mark, slot, members));
        let votes = claims.filter_map(|it| it.votes.get(&peer));
        let vote = votes.filter(|it| !is_in_gap(it, slot, members)).map(is_free).max();
        let vote = vote.or(self.exempt.contains(&peer).then_some(true));
        vote.filter(|_| !self.has_other_set(peer, slot, members))
    }

    fn is_quorum(&self, slot: Slot, members: &Membership, test: impl Fn(PeerId) -> bool) -> bool {
        let Some(epoch) = members.epoch_of(slot) else { return false };
        match self.voters.get(&epoch.first_slot()).filter(|it| it.are_of(epoch)) {
            Some(voters) => voters.is_majority(&test) || voters.has_two_thirds(&test),
            None => members.count_others(epoch) == 0,
        }
    }

    /// The slots that should be claimed by now, and are not. A slot counts as a turn until its proposers are named, so
    /// that no block waits for the votes. Only a fast chain with many voters cannot afford that.
    pub fn unclaimed_turns(&self, cx: &Cx) -> Vec<Slot> {
        let (members, horizon) = (cx.members, horizon(cx));
        let count = members.count_others(members.current_epoch()).min(SMALL_SET);
        let may_guess = count <= FEW_VOTERS
            || self.claimed_at.is_none_or(|at| cx.now - at >= GUESS_GAP * count as u32);
        let is_turn = |slot| members.is_my_slot(slot) || (may_guess && members.is_untold(slot));
        // Each claim costs every voter a sync. So where slots are short, the next is made only when half of the last is
        // left, or by the clock only the notice.
        let ahead = if horizon > members.slot() { 1 } else { (members.leeway() / 2).max(1) };
        let last = *members.calendar().until(horizon, ahead).end();
        let soon = (1..=ahead).map(|it| members.calendar().after(horizon, it));
        // Far rounds are too many to claim. Each waits until it is told, or published.
        let is_near = |&slot: &Slot| slot <= last && could_sign(horizon, slot, members);
        let slots = signable(members).chain(soon).filter(is_near);
        slots.filter(|&it| self.claim_of(it, members).is_none() && is_turn(it)).collect()
    }

    /// Claims `slot`, and with it all that can be signed now. A round that the chain has yet to tell is claimed by itself.
    pub fn claim(&mut self, cx: &mut Cx, slot: Slot) {
        let (members, process) = (cx.members, cx.claimant.holder.process);
        if self.claim_of(slot, members).is_some() {
            return;
        }
        let second_guard = cx.config.second_guard;
        let window =
            Mark { process, second_guard, first: earliest(members), early_in: horizon(cx) };
        let mark = match covers(&window, slot, members) {
            true => window,
            false => Mark { first: slot, early_in: slot, ..window },
        };
        if self.claims.len() == MAX_CLAIMS {
            self.claims.remove(0);
        }
        self.claimed_at = Some(cx.now);
        let (votes, repeats) = Default::default();
        self.claims.push(Claim { mark, made_at: cx.now, votes, repeats });
        self.review(cx);
    }

    /// Takes in a change of the slot or the sets, and sends the claims that are due.
    pub fn review(&mut self, cx: &mut Cx) {
        let members = cx.members;
        let mut known = std::mem::take(&mut self.voters);
        for epoch in members.epochs().iter().filter(|it| members.is_active(it.first_slot())) {
            if epoch.find(&members.key()).is_some() {
                let voters = known.remove(&epoch.first_slot()).filter(|it| it.are_of(epoch));
                let voters = voters.unwrap_or_else(|| Voters::of_claims(&members.key(), epoch));
                self.voters.insert(epoch.first_slot(), voters);
            }
        }
        let (first, last) = (earliest(members), *members.live_slots().end());
        self.lacked_sets.retain(|&peer, _| members.admits(peer));
        self.claims.retain(|it| {
            it.mark.first <= last
                && (first <= it.mark.early_in || could_sign(it.mark.early_in, first, members))
        });
        if !self.claims.is_empty() {
            let linked = cx.linked;
            linked.iter().for_each(|&peer| self.ask(cx, peer));
        }
    }

    /// Sends a voter the newest claim for which its vote is lacking.
    fn ask(&mut self, cx: &mut Cx, peer: PeerId) {
        if self.asked.contains_key(&peer)
            || self.exempt.contains(&peer)
            || !self.voters.values().any(|it| it.may_count(peer))
        {
            return;
        }
        let first = earliest(cx.members);
        let is_replaced = |at: usize, old: &Mark| {
            let mut later = self.claims[at + 1..].iter().map(|it| it.mark);
            later.any(|it| it.first <= old.first.max(first) && it.early_in >= old.early_in)
        };
        let mut claims = self.claims.iter().enumerate().rev();
        let lacks = |it: &Claim| !it.votes.contains_key(&peer) || it.repeats.contains(&peer);
        let due = claims.find(|(at, it)| lacks(it) && !is_replaced(*at, &it.mark));
        let Some(mark) = due.map(|(_, it)| it.mark) else { return };
        let inherited = cx.claimant.inherited();
        let is_news = self.introduced.insert(peer, inherited.len()) != Some(inherited.len());
        let heir_of = List(if is_news { inherited } else { Vec::new() });
        self.asked.insert(peer, mark);
        let trusts_guard = cx.claimant.lineage.disk == Disk::Empty;
        cx.send(peer, Signing::ClaimSlots { mark, heir_of, trusts_guard });
    }

    /// Takes a vote, if it was asked for. One with no list of `rivals` cannot be counted yet.
    pub fn on_vote(&mut self, cx: &mut Cx, peer: PeerId, mark: &Mark, rivals: Option<&[Mark]>) {
        if self.asked.get(&peer) != Some(mark) {
            return;
        }
        self.asked.remove(&peer);
        if let Some(claim) = self.claims.iter_mut().find(|it| it.mark == *mark) {
            claim.repeats.remove(&peer);
            claim.votes.insert(peer, rivals.unwrap_or(&[Mark::forgotten(OPEN)]).to_vec());
            let slot = mark.early_in;
            self.has_had_quorum = self.has_had_quorum || self.is_answered(slot, cx.members);
        }
        self.ask(cx, peer);
    }

    /// True for a while in each [`STARVED_CYCLE`], if the peers in reach are a quorum only with hosts that cannot vote, such as
    /// spares. A twin may have the hosts that can.
    pub fn should_let_twin_try(&self, now: Time) -> bool {
        let in_cycle = |since: Time| (now - since).as_secs() % STARVED_CYCLE.as_secs();
        self.starved_since.is_some_and(|it| TWINS_TRY_S.contains(&in_cycle(it)))
    }

    /// The linked validators whose release keeps no marks.
    pub fn exempt(&self) -> &BTreeSet<PeerId> {
        &self.exempt
    }

    /// A peer has named its validator sets, by their first slots and fingerprints.
    pub fn on_sets(&mut self, peer: PeerId, sets: &[(Slot, u64)], members: &Membership) {
        let is_held = |set: &(Slot, u64)| {
            members.epochs().iter().any(|it| (it.first_slot(), it.fingerprint()) == *set)
        };
        match Vec::from_iter(sets.iter().copied().filter(|it| !is_held(it))) {
            lacked if lacked.is_empty() => self.lacked_sets.remove(&peer),
            lacked => self.lacked_sets.insert(peer, lacked),
        };
    }

    /// True if a peer has a set for `slot` that this process lacks. A twin that has it asks other voters.
    fn has_other_set(&self, peer: PeerId, slot: Slot, members: &Membership) -> bool {
        self.lacked_sets.get(&peer).into_iter().flatten().any(|&(first_slot, print)| {
            members.epoch_of(slot).is_some_and(|own| {
                (own.first_slot()..=slot).contains(&first_slot) && print != own.fingerprint()
            })
        })
    }

    /// This process's own marks.
    pub fn marks(&self) -> Vec<Mark> {
        self.claims.iter().map(|it| it.mark).collect()
    }

    /// Drops these voters' votes from the claims that still lack a quorum. A voter that is out of reach may lose its disk, and
    /// copy the marks of peers that have yet to get the claim.
    fn drop_lone_votes(&mut self, is_gone: impl Fn(PeerId) -> bool, members: &Membership) {
        for at in 0..self.claims.len() {
            let Claim { mark, votes, .. } = &self.claims[at];
            if votes.keys().any(|&it| is_gone(it))
                && members.epoch_of(mark.early_in).is_some_and(|it| are_marks_copied(it, members))
                && !signable(members)
                    .any(|it| covers(mark, it, members) && self.is_answered(it, members))
            {
                self.claims[at].votes.retain(|&peer, _| !is_gone(peer));
            }
        }
    }

    /// Asks the voters again whose gaps may be all that keeps a turn from this process.
    fn repeat_claims(&mut self, cx: &mut Cx) {
        let (members, past) = (cx.members, &cx.claimant.past);
        let since = self.starved_since.take().unwrap_or(cx.now);
        let has_gap = |it: &Mark| it.process == Mark::FORGOTTEN;
        if !self.claims.iter().flat_map(|it| it.votes.values()).flatten().any(has_gap) {
            return;
        }
        let is_turn = |&slot: &Slot| members.is_my_slot(slot) || members.is_untold(slot);
        let turns = signable(members).filter(is_turn);
        for slot in Vec::from_iter(turns.filter(|&it| !self.has_won(it, past, members))) {
            for claim in self.claims.iter_mut().filter(|it| covers(&it.mark, slot, members)) {
                let in_gap = claim.votes.iter().filter(|it| is_in_gap(it.1, slot, members));
                for (&peer, rivals) in in_gap {
                    claim.repeats.insert(peer);
                    if rivals.contains(&Mark::forgotten(OPEN)) {
                        self.starved_since = Some(since);
                    }
                }
            }
        }
        let linked = cx.linked;
        linked.iter().for_each(|&peer| self.ask(cx, peer));
    }

    /// A link has begun or ended. A quorum's votes stay true.
    pub fn on_link(&mut self, cx: &mut Cx, peer: PeerId) {
        self.drop_lone_votes(|it| it == peer, cx.members);
        self.asked.remove(&peer);
        self.introduced.remove(&peer);
        self.exempt.remove(&peer);
        if cx.linked.contains(&peer) {
            self.ask(cx, peer);
        }
    }

    /// Notes which peers cannot vote. A process that `may_claim` also links to the voters of a large set.
    pub fn on_tick(&mut self, cx: &mut Cx, links: &Links, may_claim: bool) {
        let members = cx.members;
        let live = links.all.iter().filter(|it| it.is_live && cx.linked.contains(&it.peer));
        let exempt = live.map(|it| it.peer).filter(|&it| links.lacks_feature(it, Feature::CLAIMS));
        self.exempt = exempt.collect();
        let is_silent = |peer| links.all.iter().any(|it| it.peer == peer && !it.is_live);
        self.drop_lone_votes(is_silent, members);
        match may_claim {
            true => self.repeat_claims(cx),
            false => self.starved_since = None,
        }
        if !may_claim || !self.voters.values().any(Voters::are_of_large_set) {
            return;
        }
        let is_lacking = |&slot: &Slot| {
            members.is_my_slot(slot)
                && self.claim_of(slot, members).is_some()
                && !self.is_answered(slot, members)
        };
        let lacking = signable(members).find(is_lacking).and_then(|it| members.epoch_of(it));
        self.dials.on_tick(cx, links, &self.voters, lacking.map(|it| it.first_slot()));
    }

    /// Another process has given up the key, and has signed only what is `taken`.
    pub fn on_rival_released(&mut self, process: ProcessId, taken: Taken) {
        self.released.retain(|it| it.0 != process);
        self.released.insert(0, (process, taken));
        self.released.truncate(MAX_RELEASED);
    }

    /// This process goes on under another name, and has given up its marks but for the slot that it has `kept`.
    pub fn on_release(&mut self, kept: Option<Slot>) {
        self.kept = kept;
        self.claims.clear();
        self.introduced.clear();
    }
}

/// True if the voters of this set [copy](refill) each other's marks.
fn are_marks_copied(epoch: &Epoch, members: &Membership) -> bool {
    members.count_others(epoch) <= MAX_COPYING_VOTERS
}

/// True if a voter that has named these rivals may have lost a mark of `slot`.
fn is_in_gap(rivals: &[Mark], slot: Slot, members: &Membership) -> bool {
    rivals.iter().any(|it| it.process == Mark::FORGOTTEN && covers(it, slot, members))
}

/// True if a gap that `ends` so has no slot that can still be signed.
fn is_past(ends: Option<Slot>, members: &Membership) -> bool {
    ends.is_none_or(|it| !could_sign(it, earliest(members), members))
}

/// The last slot for which a process can have made a claim by now, if the chain has reached `start` and that process is a
/// leeway ahead. It counts rounds, so that a chain with rounds can pass a gap without a new height.
pub(crate) fn last_claimed_in(now: Time, start: Slot, members: &Membership) -> Slot {
    start.max(noticed(now, members)).saturating_add(members.leeway())
}

/// The first slot that can still be signed.
fn earliest(members: &Membership) -> Slot {
    members.calendar().before(members.slot(), members.leeway() - 1)
}

/// The slot for which a claim is made: the current one, or by the clock the one that is [`NOTICE`] ahead. With a shared guard
/// nothing else keeps a successor waiting, so there a claim goes no further than it must.
fn horizon(cx: &Cx) -> Slot {
    match cx.config.guard_mode {
        GuardMode::Peers => noticed(cx.now, cx.members),
        _ => cx.members.slot(),
    }
}

/// The current slot, or by the clock the one that is [`NOTICE`] ahead.
fn noticed(now: Time, members: &Membership) -> Slot {
    if !members.follows_clock() {
        return members.slot();
    }
    let duration = members.slot_duration();
    let elapsed = members.time_into_slot(now).unwrap_or_default().min(duration);
    let heights = (elapsed + NOTICE).div_duration_f64(duration) as u64;
    members.calendar().following(members.slot(), heights.min(members.leeway() - 1))[1]
}
