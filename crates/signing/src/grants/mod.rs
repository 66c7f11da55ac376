//! The right to sign: a process has it only while a quorum has synced its grant of the key to that process.
//!
//! Every answer on a link is a grant, unless [`Terms`] precede it. A validator grants a key to one process at a time,
//! and tells each which slots the earlier ones may have signed: see [`taken`]. Two quorums share a validator,
//! so no slot is open to two processes.
//!
//! A grant names no last slot, so that no block waits for one. It is a *lease* instead, which every packet on its link
//! renews. A lease is measured by the holder's own clock, so [`pause`] covers a holder whose clocks stood still.

mod anchors;
pub(crate) mod claimant;
pub(crate) mod grantor;
pub(crate) mod lineage;
pub(crate) mod pause;
mod refusals;
mod sampled;
pub(crate) mod taken;
mod tenure;
pub(crate) mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::membership::Turn;
use swell_types::seam::{Command, Links};
use swell_types::wire::grants::{Claim, Intent, Offer, Rival, Taken, Terms, TwinMark};
use swell_types::wire::signing::{Signing, Testimony};
use swell_types::{GuardMode, Membership, PeerId, Slot, Time, quorum};

use self::anchors::{ANCHORS, Anchors};
use self::claimant::Claimant;
use self::lineage::Disk;
use self::pause::Confirmations;
use self::refusals::Refusals;
use self::sampled::Sampled;
use self::voters::{FEW_VOTERS, Rivalry, Voters};
use crate::Cx;
use crate::slots::{is_false, is_guessed, signable};

/// A grant lasts for this long after the last packet on its link. An idle link has one in 12 s.
pub const LEASE: Duration = Duration::from_secs(20);
/// A key goes to another process this long after its holder's link has ended. The difference covers delays and drift.
pub const REVOCATION: Duration = Duration::from_secs(22);
/// A validator that has granted nothing is asked again after this long.
const RETRY: Duration = Duration::from_millis(500);
/// A voter with no link is dialled this often, and a link to one is kept for this long after each tick.
const DIAL_GAP: Duration = Duration::from_secs(3);
const DIALS_PER_TICK: usize = 16;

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
    /// What the claimant's past has taken.
    floor: Taken,
    /// True if no sample may stand in for the voters, since this disk knows of a twin.
    needs_voters: bool,
    pub rivalry: Rivalry,
    /// True if the last holder has handed the key to this process by name, and the voters have yet to hear that it has won.
    pub is_successor: bool,
    pub sampled: Sampled,
    pub refusals: Refusals,
    confirmations: Confirmations,
    anchors: Anchors,
    /// When each validator was last asked or dialled.
    tried_at: BTreeMap<PeerId, Time>,
}

#[derive(Clone, Copy, Debug)]
struct Held {
    offer: Offer,
    /// True until the validator has heard that this process has won.
    is_contested: bool,
    lease_end: Time,
    /// The slots after this one have been given back.
    last_slot: Slot,
    /// True while the link lasts on which the lease began.
    is_renewed: bool,
    /// When a validator that knew of no other holder first granted the key. It may have lost its disk, so a holder
    /// of which others know may have its lease. Absent once that is over.
    blank_since: Option<Time>,
}

impl Grants {
    pub fn new(nonce: [u8; 16]) -> Self {
        Self { nonce, ..Self::default() }
    }

    /// True if this process has the right to sign in the set of `slot`, though perhaps only later slots.
    pub fn are_held(&self, now: Time, slot: Slot, members: &Membership) -> bool {
        let is_sampled = self.is_sampled(slot, members);
        !(is_sampled && (self.sampled.is_revoking(now) || self.is_guarded(members)))
            && ((is_sampled && self.sampled.has_lease(now))
                || self.is_quorum(slot, members, |_, it| now < it.lease_end))
    }

    /// True if the only grant is from a peer that knows of no earlier holder, while another could have granted the key too.
    pub fn leave_room_for_twin(&self, members: &Membership) -> bool {
        let voters = self.voters.get(&members.current_epoch().first_slot());
        let mut blank = self.held.iter().filter(|it| it.1.offer == Offer::default());
        self.held.len() == 1 && blank.any(|(&peer, _)| voters.is_some_and(|it| it.is_too_few(peer)))
    }

    /// True if this peer's grant has a lease.
    pub fn is_granted_by(&self, peer: PeerId, now: Time) -> bool {
        self.held.get(&peer).is_some_and(|it| now < it.lease_end)
    }

    /// True if any voter has yet to hear that this process has won.
    pub fn is_contested(&self) -> bool {
        self.held.values().any(|it| it.is_contested)
    }

    /// True if over a third of the stake that has answered says that the key has a shared guard.
    pub fn is_guarded(&self, members: &Membership) -> bool {
        self.refusals.say_guarded(self.held.keys().copied(), members)
    }

    /// True if these peers could make up a quorum of the current set.
    pub fn could_be_quorum(&self, peers: &BTreeSet<PeerId>, members: &Membership) -> bool {
        let (epoch, is_among) = (members.current_epoch(), |peer| peers.contains(&peer));
        match self.voters.get(&epoch.first_slot()) {
            Some(voters) if !self.is_sampled(members.slot(), members) => {
                voters.is_majority(is_among) || voters.has_two_thirds(is_among)
            }
            _ => !(peers.is_empty() || self.sampled.is_partitioned),
        }
    }

    /// True if the current set's grants [are held](Self::are_held), or this process has no use for them yet.
    pub fn suffice(&self, now: Time, members: &Membership) -> bool {
        let (slot, epoch) = (members.slot(), members.current_epoch());
        let is_unasked = self.is_sampled(slot, members)
            && !self.voters.contains_key(&epoch.first_slot())
            && !self.sampled.is_revoking(now)
            && !self.is_guarded(members);
        let is_outside = epoch.find(&members.key()).is_none();
        is_unasked || is_outside || self.are_held(now, slot, members)
    }

    /// True if no other process can have signed `slot`. `are_all_heard` says that every witness of its set has answered.
    pub fn leave_free(&self, slot: Slot, are_all_heard: bool, members: &Membership) -> bool {
        let is_free = |taken| !taken::covers(taken, slot, are_all_heard, members);
        if !is_free(self.floor) || (are_all_heard && !is_free(self.lost())) {
            return false;
        } else if self.is_sampled(slot, members) {
            return is_free(self.sampled.taken());
        }
        self.agree(slot, members, is_free)
    }

    /// True if the set of `slot` is small, and every voter has left that slot free.
    pub fn all_free(&self, slot: Slot, members: &Membership) -> bool {
        let is_free = |it: &Held| !taken::covers(taken::of(&it.offer, false), slot, false, members);
        let voters = members.epoch_of(slot).and_then(|it| self.voters.get(&it.first_slot()));
        let voters = voters.filter(|it| !it.are_of_large_set());
        voters.is_some_and(|it| it.peers().all(|it| self.held.get(&it).is_some_and(is_free)))
    }

    /// What any voter says of a holder that has ended with its disk. One alone may have seen its stream.
    fn lost(&self) -> Taken {
        let last = self.held.values().filter_map(|it| it.offer.predecessor);
        let guesses = last.filter(|it| it.rival == Rival::Replaced).map(|it| it.guess);
        guesses.fold(Taken::default(), taken::union)
    }

    /// True if what a quorum's grants withhold passes the test.
    fn agree(&self, slot: Slot, members: &Membership, test: impl Fn(Taken) -> bool) -> bool {
        [false, true].into_iter().any(|is_sealed| {
            let test = |_, it: &Held| test(taken::of(&it.offer, is_sealed));
            self.is_quorum(slot, members, test) && (!is_sealed || self.seal(slot, members, test))
        })
    }

    /// True if no quorum is left without the grants that pass the test.
    fn seal(&self, slot: Slot, members: &Membership, test: impl Fn(PeerId, &Held) -> bool) -> bool {
        let has_passed = |peer| self.held.get(&peer).is_some_and(|it| test(peer, it));
        let voters = members.epoch_of(slot).and_then(|it| self.voters.get(&it.first_slot()));
        voters.is_some_and(|it| it.leaves_no_quorum(has_passed))
    }

    /// True if enough voters, or in a large set an anchor, have confirmed `slot`.
    pub fn is_confirmed(&self, slot: Slot, members: &Membership) -> bool {
        let voters = members.epoch_of(slot).and_then(|it| self.voters.get(&it.first_slot()));
        if members.follows_clock() {
            return true;
        } else if self.is_sampled(slot, members) {
            return self.held.keys().any(|&it| self.confirmations.reach(it, slot, members));
        }
        let Some(voters) = voters else { return true };
        let confirms = |peer, it: &Held| {
            self.confirmations.reach(peer, slot, members)
                && !taken::covers(taken::of(&it.offer, true), slot, true, members)
        };
        let has_confirmed = |peer| self.held.get(&peer).is_some_and(|it| confirms(peer, it));
        self.is_quorum(slot, members, confirms) || !voters.can_revoke(|peer| !has_confirmed(peer))
    }

    /// Asks the voters to confirm their grants, if a turn needs that. With few voters, a slot counts as a turn until its
    /// proposers are named, so that no block waits for the answers.
    pub fn ask_to_confirm(&mut self, cx: &mut Cx) {
        let members = cx.members;
        if members.follows_clock() {
            return;
        }
        let is_sampled = self.is_sampled(members.slot(), members);
        let has_few = !is_sampled && self.held.len() <= FEW_VOTERS;
        let is_turn = |slot| members.is_my_slot(slot) || (has_few && members.is_untold(slot));
        let is_wanted = signable(members).any(|it| is_turn(it) && !self.is_confirmed(it, members));
        let mut room = if is_sampled { ANCHORS } else { usize::MAX };
        let linked = cx.linked;
        let is_in_doubt = |peer| linked.contains(&peer) && self.refusals.is_in_doubt(peer);
        for (&peer, _) in self.held.iter().filter(|(peer, it)| it.is_renewed || is_in_doubt(**peer))
        {
            if (is_wanted && room > 0) || (is_sampled && self.confirmations.lacks_clock(peer)) {
                // An anchor that has yet to answer may be down, so the next tick asks others.
                room = room.saturating_sub(self.confirmations.ask(cx, peer).into());
            }
        }
    }

    /// Takes a voter's confirmation, and says whether it was asked for. An anchor whose clock shows a pause is an anchor no longer.
    pub fn on_confirmed(&mut self, cx: &Cx, peer: PeerId, slot: Slot, millis: u64) -> bool {
        let is_steady = self.confirmations.on_answer(cx.now, peer, slot, millis);
        if is_steady == Some(false) && self.is_sampled(slot, cx.members) {
            self.confirmations.forget(peer);
            self.on_withdrawn(peer);
        }
        is_steady.is_some()
    }

    /// True once, when a process in a large set with told slots has lost its last anchor. Its grants are then void.
    pub fn is_adrift(&mut self, members: &Membership) -> bool {
        let has_any = self.held.values().any(|it| it.is_renewed);
        let is_adrift = self.anchors.are_lost(has_any)
            && !members.follows_clock()
            && self.is_sampled(members.slot(), members);
        if is_adrift {
            self.forfeit();
        }
        is_adrift
    }

    /// True if a process with another disk and address has had the key since this disk's last process. One
    /// validator's word is enough if that process had a twin. A new disk that follows a clean stop is only a new disk.
    pub fn follow_twin(&self, claimant: &Claimant, members: &Membership) -> bool {
        let harmless =
            if claimant.lineage.disk == Disk::Proven { Rival::Replaced } else { Rival::Stopped };
        let contested = || self.held.iter().filter(|(_, it)| it.is_contested);
        let elsewhere = contested().filter(|(_, it)| {
            taken::rival(&it.offer) > harmless
                && taken::covers(taken::of(&it.offer, true), members.slot(), true, members)
        });
        (claimant.twin != TwinMark::None && contested().next().is_some())
            || quorum::Weight::of(members.current_epoch(), elsewhere.map(|it| *it.0))
                .includes_honest()
    }

    /// True if a sample stands in for the voters of the set of `slot`.
    pub fn is_sampled(&self, slot: Slot, members: &Membership) -> bool {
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
        let passed =
            |peer| self.held.get(&peer).filter(|it| slot <= it.last_slot && test(peer, it));
        let rival = |peer| passed(peer).map(|it| taken::rival(&it.offer));
        let is_settled = |peer| rival(peer).is_some_and(|it| it <= Rival::Replaced);
        let has_passed = |peer| passed(peer).is_some_and(|it| it.blank_since.is_none());
        // Only one process can be so named, so it needs no more than an heir does.
        let is_handed_over = |peer| rival(peer).is_some_and(|it| it <= Rival::Stopped);
        voters.is_majority(is_settled)
            || (self.is_successor && voters.is_majority(is_handed_over))
            || (self.rivalry != Rivalry::SilentTwin && voters.has_two_thirds(is_settled))
            || voters.can_revoke(|peer| rival(peer).is_some_and(|it| it != Rival::Lease))
            || (voters.can_revoke(has_passed)
                && (self.rivalry == Rivalry::Promoted || voters.leaves_no_quorum(has_passed)))
    }

    /// This process has been paused or cut off, and now asks with this nonce. A twin may have taken its links.
    pub fn on_absence(&mut self, nonce: [u8; 16]) {
        (self.nonce, self.anchors) = (nonce, Anchors::default());
        self.held.values_mut().for_each(|it| it.is_renewed = false);
    }

    /// So much time has passed that this process's clock has not counted. Packets may have waited that long, so only
    /// answers with a new nonce renew the leases.
    pub fn on_skipped(&mut self, cx: &mut Cx, skipped: Duration, nonce: [u8; 16]) {
        self.held.values_mut().for_each(|it| it.lease_end = it.lease_end.before(skipped));
        if !cx.linked.is_empty() {
            self.on_absence(nonce);
            self.tried_at.clear();
            self.ask_for_grants(cx, &BTreeSet::new(), false);
        }
    }

    /// A twin may have signed any slot so far.
    pub fn forfeit(&mut self) {
        self.held.clear();
    }

    /// A link has begun or ended.
    pub fn on_link(&mut self, peer: PeerId) {
        self.on_withdrawn(peer);
        self.terms.remove(&peer);
        self.tried_at.remove(&peer);
    }

    /// A voter's packets no longer renew its grant.
    pub fn on_withdrawn(&mut self, peer: PeerId) {
        self.held.entry(peer).and_modify(|it| it.is_renewed = false);
        self.confirmations.forget_link(peer);
    }

    pub fn on_terms(&mut self, cx: &Cx, peer: PeerId, mut terms: Terms) {
        self.sampled.on_terms(cx.now, cx.members, peer, terms);
        self.sampled.settle(&cx.claimant.past, cx.members);
        if let Terms::Granted { offer, .. } = &mut terms {
            taken::settle(offer, &cx.claimant.past, cx.members);
        }
        self.terms.insert(peer, terms);
    }

    /// This process has given its key back for all slots after this one.
    pub fn on_release(&mut self, now: Time, last_slot: Option<Slot>) {
        self.sampled.end_lease(now);
        match last_slot {
            Some(slot) => {
                self.held.values_mut().for_each(|it| it.last_slot = it.last_slot.min(slot))
            }
            None => self.held.clear(),
        }
    }

    /// A peer has answered on its own link. Gives the terms of that answer.
    pub fn on_answer(&mut self, cx: &mut Cx, peer: PeerId, said: &Testimony) -> Terms {
        let (now, members) = (cx.now, cx.members);
        self.forget_lapsed(now, members);
        let terms = self.terms.remove(&peer).unwrap_or_default();
        // A voter that was in doubt may have left a `Confirm` unanswered.
        if self.refusals.is_in_doubt(peer) {
            self.confirmations.forget_link(peer);
        }
        self.refusals.on_answer(peer, terms);
        match terms {
            Terms::Granted { offer } if said.nonce == self.nonce => {
                let rival = taken::rival(&offer);
                let is_contested = rival != Rival::None;
                let (lease_end, last_slot) = (now + LEASE, Slot::MAX);
                let since = self.held.get(&peer).map_or(Some(now), |it| it.blank_since);
                let blank_since = since.filter(|_| {
                    offer == Offer { rival, ..Offer::default() } && rival != Rival::Lease
                });
                let held = Held {
                    offer,
                    is_contested,
                    lease_end,
                    last_slot,
                    is_renewed: true,
                    blank_since,
                };
                self.held.insert(peer, held);
                if is_contested {
                    cx.claimant.shared.on_contested(now);
                }
            }
            // The voter has given the key to another process since its last grant to this one.
            Terms::Held { .. } | Terms::Guarded => _ = self.held.remove(&peer),
            _ => {}
        }
        terms
    }

    /// Without a quorum's leases another process may have had the key, which the old grants do not show.
    fn forget_lapsed(&mut self, now: Time, members: &Membership) {
        let is_leased = |_, it: &Held| now < it.lease_end;
        if self.held.values().any(|it| it.lease_end <= now)
            && !self.voters.keys().all(|&slot| self.is_quorum(slot, members, is_leased))
        {
            self.held.retain(|_, it| now < it.lease_end);
        }
    }

    /// Ends the leases that voters may have forgotten. If a quorum needs that, their holder may have signed until now.
    fn revoke_forgotten(&mut self, cx: &mut Cx) {
        let (now, members) = (cx.now, cx.members);
        let is_due = |since: &mut Time| now - *since >= REVOCATION;
        if self.held.values().all(|it| it.blank_since.is_none_or(|mut at| !is_due(&mut at))) {
            return;
        }
        let quorums = |it: &Self| {
            it.voters.keys().filter(|&&slot| it.is_quorum(slot, members, |_, _| true)).count()
        };
        let before = quorums(self);
        self.held.values_mut().for_each(|it| _ = it.blank_since.take_if(is_due));
        if quorums(self) > before {
            let past = &mut cx.claimant.past;
            past.taken.early_in = past.taken.early_in.max(Some(taken::present(members)));
            self.floor = past.taken;
        }
    }

    /// Decides whether a large set's witnesses are believed about earlier holders.
    pub fn weigh_witnesses(&mut self, is_disk_stale: bool, members: &Membership) {
        self.sampled.weigh(is_disk_stale, self.held.keys().copied(), members);
    }

    /// Takes in a change of the sets, or of what the claimant knows of twins and earlier holders.
    pub fn update_voters(&mut self, cx: &Cx) {
        let (now, members, key) = (cx.now, cx.members, cx.members.key());
        self.needs_voters = cx.claimant.twin != TwinMark::None
            && cx.config.guard_mode == GuardMode::Peers
            && cx.claimant.intent() != Intent::None;
        let past = &cx.claimant.past;
        self.floor = past.taken;
        self.held.values_mut().for_each(|it| taken::settle(&mut it.offer, past, members));
        self.sampled.settle(past, members);
        self.confirmations.on_chain(members);
        let mut known = std::mem::take(&mut self.voters);
        for epoch in members.epochs().iter().filter(|it| members.is_active(it.first_slot())) {
            let first_slot = epoch.first_slot();
            let is_wanted = || {
                self.sampled.is_ending(now)
                    && (known.contains_key(&first_slot)
                        || members.turn(now, first_slot, |_| false) != Turn::Far)
            };
            if (self.needs_voters || !quorum::is_large(epoch) || is_wanted())
                && epoch.find(&key).is_some()
            {
                let voters = known.remove(&first_slot).unwrap_or_else(|| Voters::of(&key, epoch));
                self.voters.insert(first_slot, voters);
            }
        }
    }

    /// Renews the leases, and asks for the grants that are lacking. A process that `is_active` says that it has won.
    pub fn on_tick(&mut self, cx: &mut Cx, links: &Links, is_active: bool) {
        let (now, members) = (cx.now, cx.members);
        self.forget_lapsed(now, members);
        self.revoke_forgotten(cx);
        let mut renewed = BTreeSet::new();
        for link in links.all.iter().filter(|link| link.is_live) {
            if let Some(held) = self.held.get_mut(&link.peer).filter(|it| it.is_renewed) {
                let heard_at = links.heard_at(link.peer).unwrap_or(now);
                held.lease_end = held.lease_end.max(heard_at + LEASE);
                renewed.extend(Some(link.peer).filter(|_| !self.voters.is_empty()));
            }
        }
        if cx.claimant.intent() == Intent::None {
            return;
        }
        self.ask_for_grants(cx, &renewed, is_active);
        self.keep_links(cx, links);
        let slot = members.slot();
        if !members.follows_clock() && self.is_sampled(slot, members) {
            let is_anchor = |peer| self.held.get(&peer).is_some_and(|it| it.is_renewed);
            if let Some(peer) =
                self.anchors.next(now, links, is_anchor, |it| self.tried_at.get(&it).copied())
            {
                self.tried_at.insert(peer, now);
                cx.ask(peer, self.nonce);
            }
        }
        if is_active
            && !members.follows_clock()
            && self.are_held(now, slot, members)
            && self.leave_free(slot, false, members)
            && self.is_confirmed(slot, members)
        {
            cx.claimant.on_holding(slot);
        }
    }

    /// All that this process must not sign by the current set's grants, unless another voter could still free some of it.
    pub fn withheld(&self, members: &Membership) -> Option<Taken> {
        let first_slot = members.current_epoch().first_slot();
        let by_peers = match self.voters.get(&first_slot) {
            _ if self.is_sampled(members.slot(), members) => self.sampled.taken(),
            Some(voters) if voters.peers().next().is_none() => Taken::default(),
            voters => self.least_taken(first_slot, voters?, members)?,
        };
        Some(taken::union(self.floor, by_peers))
    }

    /// The least that any quorum in the set of `first_slot` withholds. It binds this disk for good, so there is none
    /// while another voter's answer could free the current slot.
    fn least_taken(
        &self,
        first_slot: Slot,
        voters: &Voters,
        members: &Membership,
    ) -> Option<Taken> {
        let covers =
            |taken, are_all_heard| taken::covers(taken, members.slot(), are_all_heard, members);
        let rank = |taken| (covers(taken, true), covers(taken, false), taken::latest(taken));
        let least = [false, true].into_iter().filter_map(|is_sealed| {
            let of = |it: &Held| taken::of(&it.offer, is_sealed);
            let mut all = Vec::from_iter(self.held.values().map(of));
            all.sort_by_key(|&it| rank(it));
            let count = all.partition_point(|&most| {
                let test = |_, it: &Held| rank(of(it)) <= rank(most);
                !self.is_quorum(first_slot, members, test)
                    || (is_sealed && !self.seal(first_slot, members, test))
            });
            let most = rank(*all.get(count)?);
            all.into_iter().filter(|&it| rank(it) <= most).reduce(taken::union)
        });
        let least = least.min_by_key(|&it| rank(it))?;
        let least = if covers(least, false) { taken::union(least, self.lost()) } else { least };
        Some(least).filter(|&it| {
            taken::latest(it) <= Some(members.slot())
                && (!covers(it, false) || voters.peers().all(|it| self.held.contains_key(&it)))
        })
    }

    fn ask_for_grants(&mut self, cx: &mut Cx, renewed: &BTreeSet<PeerId>, is_active: bool) {
        let (now, members, linked) = (cx.now, cx.members, cx.linked);
        let mut due = BTreeMap::<_, (bool, bool)>::new();
        for (&slot, voters) in &self.voters {
            let has_quorum = self.is_quorum(slot, members, |peer, _| renewed.contains(&peer));
            let is_contested = is_active && has_quorum && self.is_contested();
            let won = is_contested.then(|| self.least_taken(slot, voters, members)).flatten();
            let past = &mut cx.claimant.past;
            past.taken = taken::union(past.taken, won.unwrap_or_default());
            self.floor = past.taken;
            let wants_all = voters.peers().count() <= FEW_VOTERS
                || !voters.leaves_no_quorum(|peer| renewed.contains(&peer));
            for &peer in linked.iter().filter(|&&peer| voters.is_in_set(peer)) {
                let held = self.held.get(&peer).filter(|it| it.is_renewed);
                let has_won = won.is_some() && held.is_some_and(|it| it.is_contested);
                let is_lacking = match held {
                    Some(it) => taken::latest(taken::of(&it.offer, false)).is_some_and(|latest| {
                        !is_guessed(members) && is_false(latest, members.slot(), members)
                    }),
                    None => !has_quorum || (wants_all && voters.includes(peer)),
                };
                if has_won || is_lacking {
                    let (won, quorum) = due.entry(peer).or_default();
                    (*won, *quorum) = (*won || has_won, *quorum || has_quorum);
                }
            }
        }
        for (peer, (has_won, has_quorum)) in due {
            let tried_at = self.tried_at.get(&peer).copied();
            if cx.claimant.awaits(peer) || tried_at.is_some_and(|at| now - at < RETRY) {
                continue;
            }
            // Each question has a claim, since the voter's own slot may be behind when it revokes the last holder's grant.
            let mut claim = cx.claimant.claim(peer, members);
            // A quorum's grants show that the key has left its guard, while this voter was away.
            if has_quorum && claim.intent == Intent::Unguarded && self.refusals.says_guarded(peer) {
                claim.intent = Intent::Promoted;
            }
            let is_renewal = self.is_granted_by(peer, now);
            cx.send(peer, Signing::Claim { claim: Claim { has_won, is_renewal, ..claim } });
            self.tried_at.insert(peer, now);
            cx.ask(peer, self.nonce);
        }
    }

    /// Keeps a link to each voter. In a small set the live path does that soon enough, unless a twin may have it.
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
