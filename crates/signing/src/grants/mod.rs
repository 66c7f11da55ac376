//! The right to sign: a process has it only while a quorum has synced its grant of the key to that process.
//!
//! Every answer on a link is a grant, unless [`Terms`] precede it. A validator grants a key to one process at a time,
//! and tells each which slots the earlier ones may have signed: see [`grantor`]. Two quorums share a validator,
//! so no slot is open to two processes.
//!
//! A grant names no last slot, so that no block waits for one. It is a *lease* instead, which every packet on its link
//! renews. A process that has met a twin gives its lease up, and goes by [`votes`] for single slots.

pub(crate) mod authority;
pub(crate) mod claimant;
pub(crate) mod grantor;
mod sampled;
mod taken;
pub(crate) mod voters;
pub(crate) mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::membership::Turn;
use swell_types::seam::{Command, Links};
use swell_types::wire::grants::{Rival, Taken, Terms};
use swell_types::wire::signing::{Signing, Testimony};
use swell_types::{Membership, PeerId, Slot, Time, quorum};

use self::authority::{Authority, Support};
use self::sampled::Sampled;
use self::voters::Voters;
use self::votes::{VOTE_NONCE, Votes};
use crate::Cx;
use crate::slots::near_turns;

/// A grant lasts for this long after the last packet on its link. An idle link has one in 12 s.
pub const LEASE: Duration = Duration::from_secs(20);
/// A key goes to another process this long after its holder's link has ended. The difference covers delays and drift.
pub const REVOCATION: Duration = Duration::from_secs(22);
/// A validator that has granted nothing is asked again after this long.
const RETRY: Duration = Duration::from_millis(500);
/// With up to so many voters, all are asked. It then takes more than one lost disk to hide a holder.
const FEW_VOTERS: usize = 16;
/// A voter with no link is dialled this often, and a link to one is kept for this long after each tick.
const DIAL_GAP: Duration = Duration::from_secs(3);
const DIALS_PER_TICK: usize = 16;
/// A process that lacks its votes claims its key for the first of these times, then gives way for the second, and so on.
/// A takeover fits the second. The first ends a tie, in which each process has the links to some voters.
const CLAIMING: Duration = Duration::from_secs(6);
const GIVING_WAY: Duration = Duration::from_secs(18);

/// The grants that this process has been given.
#[derive(Clone, Debug, Default)]
pub(crate) struct Grants {
    /// The voters of each set that has live slots or comes next, by its first slot. A large set has none until they are needed.
    voters: BTreeMap<Slot, Voters>,
    /// Each validator's latest grant. One whose lease is over stays for as long as a quorum's leases have no gap.
    held: BTreeMap<PeerId, Held>,
    /// The terms of each link's next answer.
    terms: BTreeMap<PeerId, Terms>,
    /// Only an answer with this nonce begins a lease. Any other may have waited out a pause.
    nonce: [u8; 16],
    needs_votes: bool,
    /// True if this process or the last has had a twin.
    needs_voters: bool,
    votes: Votes,
    pub sampled: Sampled,
    pub support: Support,
    /// A claim that came at this time waits until this process has heard its own voters again.
    pub doubted_since: Option<Time>,
    /// Since when this process has needed votes, and has not had them.
    short_since: Option<Time>,
    /// When each validator was last asked or dialled.
    tried_at: BTreeMap<PeerId, Time>,
}

#[derive(Clone, Copy, Debug)]
struct Held {
    taken: Taken,
    rival: Rival,
    lease_end: Time,
    /// True while the link lasts on which the lease began.
    is_renewed: bool,
}

impl Grants {
    pub fn new(nonce: [u8; 16]) -> Self {
        Self { nonce, ..Self::default() }
    }

    /// True if this process has the right to sign in the set of `slot`, though perhaps only later slots.
    pub fn are_held(&self, now: Time, slot: Slot, members: &Membership) -> bool {
        if self.needs_votes {
            return self.is_quorum(slot, members, |peer, _| self.votes.has(peer));
        }
        let is_sampled = self.is_sampled(slot, members);
        !(is_sampled && self.sampled.is_revoking(now))
            && ((is_sampled && self.sampled.has_lease(now))
                || self.is_quorum(slot, members, |_, it| now < it.lease_end))
    }

    /// True if the current set's grants [are held](Self::are_held), or this process has no use for them yet.
    pub fn suffice(&self, now: Time, members: &Membership) -> bool {
        let (slot, epoch) = (members.slot(), members.current_epoch());
        let is_unasked = self.is_sampled(slot, members)
            && !self.voters.contains_key(&epoch.first_slot())
            && !self.sampled.is_revoking(now);
        let is_outside = !self.needs_votes && epoch.find(&members.key()).is_none();
        is_unasked || is_outside || self.are_held(now, slot, members)
    }

    /// True if no other process can have signed `slot`. `are_all_heard` says that every witness of its set has answered.
    pub fn leave_free(&self, slot: Slot, are_all_heard: bool, members: &Membership) -> bool {
        let is_free = |taken| !taken::covers(taken, slot, are_all_heard, members);
        if self.is_sampled(slot, members) {
            return is_free(self.sampled.taken());
        }
        self.is_quorum(slot, members, |peer, it| {
            is_free(it.taken) && (!self.needs_votes || self.votes.will_give(peer, slot, members))
        })
    }

    /// True if this process has the votes for a [free](Self::leave_free) slot, or needs none.
    pub fn has_votes(&self, slot: Slot, members: &Membership) -> bool {
        !self.needs_votes
            || self.is_quorum(slot, members, |peer, it| {
                !taken::covers(it.taken, slot, true, members)
                    && self.votes.gives(peer, slot, members)
            })
    }

    /// True if a process with another disk and socket has had the key since this disk's last process. One
    /// validator's word is enough if that process `had_twin`.
    pub fn follow_twin(&self, had_twin: bool, members: &Membership) -> bool {
        let contested = || self.held.iter().filter(|(_, it)| it.rival != Rival::None);
        let elsewhere = contested().filter(|(_, it)| {
            it.rival != Rival::Replaced && taken::covers(it.taken, members.slot(), true, members)
        });
        (had_twin && contested().next().is_some())
            || quorum::Weight::of(members.current_epoch(), elsewhere.map(|it| *it.0))
                .includes_honest()
    }

    /// True while this process lets its twin try for the votes that it lacks itself.
    pub fn gives_way(&self, now: Time) -> bool {
        let period = (CLAIMING + GIVING_WAY).as_secs();
        self.short_since.is_some_and(|since| (now - since).as_secs() % period >= CLAIMING.as_secs())
    }

    /// What this process may do for other keys that have twins.
    pub fn authority(&self, now: Time, is_spare: bool, members: &Membership) -> Authority {
        let voters = self.voters.get(&members.current_epoch().first_slot());
        match self.needs_voters {
            true => self.support.authority(now, is_spare, voters),
            false => Authority::Full,
        }
    }

    fn is_sampled(&self, slot: Slot, members: &Membership) -> bool {
        !self.needs_voters
            && quorum::is_large(members.epoch_of(slot).unwrap_or(members.current_epoch()))
    }

    /// True if the grants that pass the test are a quorum of the set of `slot`. Those with a rival count only if they
    /// leave no quorum for an earlier holder.
    fn is_quorum(
        &self,
        slot: Slot,
        members: &Membership,
        test: impl Fn(PeerId, &Held) -> bool,
    ) -> bool {
        let epoch = members.epoch_of(slot).unwrap_or(members.current_epoch());
        let Some(voters) = self.voters.get(&epoch.first_slot()) else {
            return members.count_others(epoch) == 0;
        };
        let passed = |peer| self.held.get(&peer).filter(|it| test(peer, it));
        let is_settled = |peer| passed(peer).is_some_and(|it| it.rival <= Rival::Replaced);
        let has_passed = |peer| passed(peer).is_some();
        voters.is_majority(is_settled)
            || (!self.needs_votes && voters.has_two_thirds(is_settled))
            || voters.can_revoke(|peer| passed(peer).is_some_and(|it| it.rival != Rival::Lease))
            || (voters.can_revoke(has_passed) && voters.leaves_no_quorum(has_passed))
    }

    /// This process has been paused or cut off, and now asks with this nonce. A twin may have taken its links.
    pub fn on_absence(&mut self, nonce: [u8; 16]) {
        (self.nonce, self.support) = (nonce, Support::default());
        self.held.values_mut().for_each(|it| it.is_renewed = false);
        self.votes.are_contested |= self.needs_votes;
    }

    /// A twin may have signed any slot so far.
    pub fn forfeit(&mut self) {
        self.votes.forfeit();
        self.held.clear();
        self.support = Support::default();
        self.short_since = None;
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, peer: PeerId, members: &Membership) {
        self.held.entry(peer).and_modify(|it| it.is_renewed = false);
        self.votes.on_link(peer, members);
        self.support.on_link(peer);
        self.terms.remove(&peer);
        self.tried_at.remove(&peer);
    }

    pub fn on_terms(&mut self, now: Time, members: &Membership, peer: PeerId, terms: Terms) {
        self.terms.insert(peer, terms);
        self.sampled.on_terms(now, members, terms);
    }

    /// A peer has answered on its own link.
    pub fn on_answer(&mut self, now: Time, members: &Membership, peer: PeerId, said: &Testimony) {
        self.forget_lapsed(now, members);
        let terms = self.terms.remove(&peer).unwrap_or_default();
        self.support.on_answer(now, peer, terms);
        let Terms::Granted { taken, rival } = terms else { return };
        self.votes.on_answer(peer, said, members);
        if self.needs_votes || said.nonce == self.nonce {
            let held = Held { taken, rival, lease_end: now + LEASE, is_renewed: true };
            self.held.insert(peer, held);
        }
    }

    /// Without a quorum's leases another process may have had the key, which the old grants do not show.
    fn forget_lapsed(&mut self, now: Time, members: &Membership) {
        let is_leased = |_, it: &Held| now < it.lease_end;
        if !self.needs_votes
            && self.held.values().any(|it| it.lease_end <= now)
            && !self.voters.keys().all(|&slot| self.is_quorum(slot, members, is_leased))
        {
            self.held.retain(|_, it| now < it.lease_end);
        }
    }

    /// Takes in a change of the sets, or of what the claimant knows of twins.
    pub fn update_voters(&mut self, cx: &Cx) {
        let (now, members, key) = (cx.now, cx.members, cx.members.key());
        self.needs_votes = cx.claimant.needs_votes;
        self.needs_voters = cx.claimant.has_twin();
        let mut known = std::mem::take(&mut self.voters);
        for epoch in members.epochs().iter().filter(|it| members.is_active(it.first_slot())) {
            let first_slot = epoch.first_slot();
            let is_wanted = || {
                self.sampled.is_ending(now)
                    && (known.contains_key(&first_slot)
                        || members.turn(now, first_slot, |_| false) != Turn::Far)
            };
            if self.needs_voters
                || ((!quorum::is_large(epoch) || is_wanted()) && epoch.find(&key).is_some())
            {
                let voters = known.remove(&first_slot).unwrap_or_else(|| Voters::of(&key, epoch));
                self.voters.insert(first_slot, voters);
            }
        }
    }

    /// Asks the voters on new links, and those whose votes are too old for a turn that is not yet `signed`.
    pub fn ask_for_votes(&mut self, cx: &mut Cx, is_signed: impl Fn(Slot) -> bool) {
        if !self.needs_votes {
            return;
        }
        let (now, members) = (cx.now, cx.members);
        let has_use = near_turns(members).any(|slot| {
            votes::reaches(members.slot(), slot, members)
                && !is_signed(slot)
                && !self.has_votes(slot, members)
        });
        for peer in self.voters.values().flat_map(Voters::peers) {
            let is_due = self.votes.lacks(peer, has_use.then_some(members.slot()))
                && self.tried_at.get(&peer).is_none_or(|&at| now - at >= votes::gap(now, members));
            if cx.linked.contains(&peer) && (is_due || !cx.claimant.has_told(peer)) {
                self.tried_at.insert(peer, now);
                cx.ask(peer, VOTE_NONCE);
            }
        }
    }

    /// Renews the leases, and asks for the grants that are lacking. A process that `is_active` says that it has won.
    pub fn on_tick(&mut self, cx: &mut Cx, links: &Links, is_active: bool) {
        let (now, members) = (cx.now, cx.members);
        self.forget_lapsed(now, members);
        if self.needs_voters {
            self.support.on_tick(now, links);
        }
        let mut renewed = BTreeSet::new();
        for link in links.all.iter().filter(|link| link.is_live) {
            if let Some(held) = self.held.get_mut(&link.peer).filter(|it| it.is_renewed) {
                let heard_at = links.heard_at(link.peer).unwrap_or(now);
                held.lease_end = held.lease_end.max(heard_at + LEASE);
                renewed.extend(Some(link.peer).filter(|_| !self.voters.is_empty()));
            }
        }
        let is_short = self.needs_votes && !self.are_held(now, members.slot(), members);
        self.votes.are_contested |= self.needs_votes && !is_short;
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        self.ask_for_grants(cx, &renewed, is_active);
        self.keep_links(cx, links);
    }

    fn ask_for_grants(&mut self, cx: &mut Cx, renewed: &BTreeSet<PeerId>, is_active: bool) {
        let (now, members, linked) = (cx.now, cx.members, cx.linked);
        let mut due = BTreeMap::new();
        for (&slot, voters) in &self.voters {
            let has_quorum = self.is_quorum(slot, members, |peer, _| renewed.contains(&peer));
            let wants_all = voters.peers().count() <= FEW_VOTERS
                || !voters.leaves_no_quorum(|peer| renewed.contains(&peer));
            for &peer in linked.iter().filter(|&&peer| voters.is_in_set(peer)) {
                let held = self.held.get(&peer).filter(|it| it.is_renewed);
                let has_won =
                    is_active && has_quorum && held.is_some_and(|it| it.rival != Rival::None);
                let is_lacking = match held {
                    Some(it) => taken::corrected(it.taken, members) != it.taken,
                    None => !has_quorum || (wants_all && voters.includes(peer)),
                };
                let is_unheard = self.needs_voters
                    && voters.includes(peer)
                    && !self.support.has_heard(peer, self.doubted_since.unwrap_or(Time::ZERO));
                if has_won || is_lacking || is_unheard {
                    *due.entry(peer).or_default() |= has_won;
                }
            }
        }
        for (peer, has_won) in due {
            let tried_at = self.tried_at.get(&peer).copied();
            if !cx.claimant.awaits(peer) && tried_at.is_none_or(|at| now - at >= RETRY) {
                // The validator's own slot may be behind when it revokes the last holder's grant.
                if has_won || tried_at.is_some() {
                    let claim = cx.claimant.claim(peer, members.slot(), has_won);
                    cx.send(peer, Signing::Claim { claim });
                }
                self.tried_at.insert(peer, now);
                cx.ask(peer, self.nonce);
            }
        }
    }

    /// Keeps a link to each voter. In a small set the live path does that soon enough, unless a takeover waits.
    fn keep_links(&mut self, cx: &mut Cx, links: &Links) {
        let mut absent = Vec::new();
        let sought = self.voters.values().filter(|it| self.needs_voters || it.are_of_large_set());
        for peer in sought.flat_map(Voters::peers) {
            let tried_at = self.tried_at.get(&peer).copied();
            if cx.linked.contains(&peer) {
                cx.command(Command::Keep(peer, DIAL_GAP));
            } else if tried_at.is_none_or(|at| cx.now - at >= DIAL_GAP) {
                absent.push((tried_at, peer));
            }
        }
        absent.sort_unstable();
        absent.dedup();
        for (_, peer) in absent.into_iter().take(DIALS_PER_TICK.min(links.dial_budget)) {
            self.tried_at.insert(peer, cx.now);
            cx.command(Command::Dial(peer, DIAL_GAP));
        }
    }
}
