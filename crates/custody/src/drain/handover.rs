//! Drains this node: offers its debts to peers, and says when its disk may be wiped.
//!
//! A debt ends when it has expired by the peers' slots, or when this disk has nothing of its block. Until then it
//! needs the confirmations of linked peers with over a third of the stake, in a set of which this node is sure.
//! Validators that it cannot dial confirm [through relays](super::relayed).

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use swell_codec::Root;
use swell_types::seam::Command;
use swell_types::wire::repair::{Body, Letter, confirmation};
use swell_types::{
    Claim, ClaimKey, DiskError, IndexSet, Offence, PeerId, Signature, Slot, Term, Time, quorum,
};

use super::challenges::read_for_challenger;
use super::debts::{Debt, Debts, NO_TERM, Nonce};
use super::offers::{Offers, are_enough};
use super::relayed::Life;
use crate::DiskJob;
use crate::chain::{had_left_by, is_term_over, last_slot_kept, may_lack_set, validator_key};
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::ledger::{Entry, Left};
use crate::repair::Repairer;
use crate::view::Poll;

/// A process has linked to the peers that are up within this time of its start.
const LINKING_TIME: Duration = Duration::from_secs(3);

/// What the disk has of this node's wish to drain or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Flag {
    #[default]
    Synced,
    /// So many writes are under way.
    Writing(u32),
    Failed,
}

#[derive(Clone, Debug, Default)]
pub struct Handover {
    pub debts: Debts,
    offers: Offers,
    tally: Tally,
    flag: Flag,
    started_at: Time,
    /// True if the round of lists cannot end, and the drain has nothing more to learn from it.
    skips_round: bool,
    /// True once this process has ended a round.
    has_listed: bool,
    /// A process on standby can read no lists. What else its key has confirmed is its twin's to keep.
    pub is_standby: bool,
    /// The slot that each validator has named in its last refusal of this key. A leaver hears no other.
    refusals: BTreeMap<PeerId, Slot>,
    /// The last live slot at the time when this process first had a latest set without its key.
    learnt_leaving: Option<Slot>,
}

/// The rule by which the debts were last counted.
#[derive(Clone, Debug, Default, PartialEq)]
struct Tally {
    /// The fingerprint of the set in force, if this node was sure of it.
    set: Option<u64>,
    /// The confirmers that could not be reached.
    silent: IndexSet,
}

impl Tally {
    fn suffice(&self, cx: &Cx, confirmers: &IndexSet) -> bool {
        self.set == Some(cx.quorum.epoch().fingerprint())
            && are_enough(cx, &confirmers.difference(&self.silent))
    }
}

/// True if all of a root's claims are of blocks that this node fetched after it had left the set. A set can be given late,
/// so this key may have confirmed any block up to the slot in which it `learnt` that it leaves.
fn is_fetched_after_leaving(cx: &Cx, entry: &Entry, learnt: Slot) -> bool {
    entry.claims().all(|claim| {
        let slot = match claim {
            Claim::Fetched { header, slot } => header.map(|it| it.slot).or(*slot),
            _ => claim.signed().map(|header| header.slot),
        };
        slot.is_some_and(|slot| slot > learnt && had_left_by(cx, slot))
    })
}

fn cannot_catch_up(cx: &Cx) -> bool {
    cx.view.is_behind(cx.members) || cx.view.rosters.outvoted_on_settings
}

/// The fingerprint of the set in force, if this node is sure of it. Each confirmer vouches for its own set, so only a
/// peer that names another makes a quorum necessary. The chain of a node that drains may have stopped, and its
/// settings may be the next to change, so it need not have caught up.
fn sure_set(cx: &Cx) -> Option<u64> {
    let view = &cx.view;
    let is_excused = cannot_catch_up(cx);
    let is_upheld = view.is_sure_of_set(cx.members) || (is_excused && !view.is_partitioned);
    (!may_lack_set(cx) && (view.rosters.differing == 0 || is_upheld))
        .then(|| cx.quorum.epoch().fingerprint())
}

impl Handover {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn set_draining(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        repairer: &Repairer,
        is_draining: bool,
    ) {
        if is_draining != self.debts.is_on() {
            self.switch_drain(cx, holdings, is_draining);
            self.write_flag(cx);
        }
        self.review_debts(cx, holdings, repairer);
    }

    fn switch_drain(&mut self, cx: &mut Cx, holdings: &Holdings, is_draining: bool) {
        self.debts = Debts::new(cx.now, is_draining.then(|| cx.rng.random()));
        self.offers.restart(cx.now);
        (self.tally, self.skips_round, self.is_standby, self.refusals) = Default::default();
        cx.env.is_draining = is_draining;
        let confirmed = holdings.ledger.entries().filter(|entry| !entry.is_bare());
        confirmed.for_each(|entry| self.debts.add(cx.now, entry.commitment.root()));
    }

    fn write_flag(&mut self, cx: &mut Cx) {
        let earlier = if let Flag::Writing(writes) = self.flag { writes } else { 0 };
        self.flag = Flag::Writing(earlier + 1);
        cx.disk(DiskJob::Draining(self.debts.is_on()));
    }

    pub fn on_flag_synced(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        state: Result<bool, DiskError>,
    ) {
        let flag = &mut self.flag;
        match (*flag, state) {
            (Flag::Writing(writes @ 2..), _) => *flag = Flag::Writing(writes - 1),
            (Flag::Writing(_), Ok(_)) => *flag = Flag::Synced,
            (Flag::Writing(_), Err(_)) => *flag = Flag::Failed,
            // The directory says that an earlier process was draining.
            (_, Ok(true)) if !self.debts.is_on() => self.switch_drain(cx, holdings, true),
            _ => {}
        }
    }

    /// True while all that this node has confirmed is freshly confirmed elsewhere, or has expired. The disk may be
    /// an old copy, so only the peers' lists show all that this key has confirmed.
    pub fn is_safe_to_wipe(&self, holdings: &Holdings, repairer: &Repairer) -> bool {
        self.debts.is_on()
            && self.flag == Flag::Synced
            && self.debts.open().next().is_none()
            && !holdings.is_unread()
            && (!repairer.is_listing() || self.skips_round)
    }

    pub fn on_refused(&mut self, peer: PeerId, slot: Slot) {
        self.refusals.insert(peer, slot);
    }

    /// A slot that over a third of the stake has named in its refusals. This node's chain may have stopped before their set.
    fn refused_in(&self, cx: &Cx) -> Option<Slot> {
        let first = cx.quorum.epoch().first_slot();
        let sets = cx.members.epochs().iter().filter(|set| set.first_slot() >= first);
        let named = || self.refusals.iter().map(|(&peer, &slot)| (peer, slot));
        sets.filter_map(|set| quorum::honest_max(set, named())).max()
    }

    /// Nobody answers a leaver's polls, so in a drain the refusals stand in for one. They all came after the last supply.
    pub fn poll_by_refusals(&self, cx: &Cx, holdings: &Holdings) -> Option<Poll> {
        let asked_at = self.debts.nonce.and_then(|_| holdings.ledger.awaits_poll())?;
        let own = cx.members.has_left().then(|| cx.members.slot());
        let reached = self.refused_in(cx).or(own).filter(|_| !cx.is_follower())?;
        Some(Poll { asked_at, reached, lead: 0, claimed: 0 })
    }

    /// Stops waiting for the parts of blocks that repair has sought in vain, and that have been `lost` since a time.
    /// No peer could ever confirm such a block. A supplied block was confirmed whole, so the drain goes on naming it.
    pub fn waive_parts(&mut self, holdings: &Holdings, lost: impl Fn(Root, Time) -> bool) {
        let is_part = |it: &Entry| !it.may_be_whole() && it.lease(ClaimKey::Pinned).is_none();
        for root in holdings.jobs.stalled() {
            if self.debts.is_on()
                && holdings.ledger.get(root).is_some_and(is_part)
                && lost(root, self.debts.began_at)
            {
                self.debts.waive(root);
            }
        }
    }

    pub fn on_confirmer_gone(&mut self, cx: &Cx, peer: PeerId) {
        self.debts.on_link_down(peer, |peers| self.tally.suffice(cx, peers));
    }

    /// True if no quorum's lists can be read. They would only show blocks that this disk lacks, which a wipe cannot lose.
    fn may_skip_round(&self, cx: &Cx, repairer: &Repairer) -> bool {
        let has_read_enough = || {
            let is_read = |peer: &PeerId| repairer.has_read(*peer);
            cx.now - self.started_at >= LINKING_TIME
                && are_enough(cx, &cx.live_peers().filter(is_read).map(|peer| peer.0).collect())
        };
        !cx.is_follower()
            && (cx.view.has_left
                || cx.members.me().is_none()
                || self.is_standby
                || self.refused_in(cx).is_some()
                || (cx.view.is_partitioned && (self.has_listed || has_read_enough()))
                || (cannot_catch_up(cx) && repairer.has_lists(cx)))
    }

    /// Brings the debts up to date with the ledger, the set and the links.
    fn review_debts(&mut self, cx: &Cx, holdings: &Holdings, repairer: &Repairer) {
        if !self.debts.is_on() {
            return;
        }
        // An earlier disk may have confirmed these.
        for root in holdings.jobs.awaited() {
            if self.debts.is_unconfirmed(root) {
                self.debts.add(cx.now, root);
            }
        }
        // A dial that is refused can seem to succeed, but it never has a round trip.
        self.refusals.retain(|&peer, _| cx.link(peer).is_none_or(|it| it.rtt.is_none()));
        let refused_in = self.refused_in(cx).filter(|_| !cx.is_follower());
        let first_retained = cx.members.calendar().oldest(refused_in.unwrap_or(0));
        self.skips_round = self.may_skip_round(cx, repairer);
        let ledger = &holdings.ledger;
        let silent = self.debts.confirmers().filter(|&peer| !self.offers.relayed.reaches(cx, peer));
        let tally = Tally { set: sure_set(cx), silent: silent.map(|peer| peer.0).collect() };
        if self.tally != tally {
            self.tally = tally;
            self.debts.recount(|peers| self.tally.suffice(cx, peers));
        }
        let are_over = |debt: &Debt| {
            is_term_over(cx, debt.slot, debt.until)
                || (cx.now >= debt.until && debt.slot < first_retained)
        };
        let left = self.learnt_leaving.filter(|_| cx.view.has_left || refused_in.is_some());
        let have_ended = |root| {
            let is_on_disk = |entry: &Entry| !entry.readable().is_empty() || entry.has_unreadable();
            let is_held = ledger.get(root).is_some_and(is_on_disk) || holdings.is_buffered(root);
            // A follower confirms only supplies. Nobody takes those over, so they must expire.
            let is_supply =
                |it: &Entry| it.lease(ClaimKey::Pinned).or(it.lease(ClaimKey::Adopted)).is_some();
            let is_pinned = ledger.get(root).is_some_and(is_supply);
            let is_unconfirmed = || {
                ledger
                    .get(root)
                    .zip(left)
                    .is_some_and(|it| is_fetched_after_leaving(cx, it.0, it.1))
            };
            (cx.is_follower() && !is_pinned)
                || is_unconfirmed()
                || (!is_held && holdings.jobs.is_unawaited(root))
        };
        self.debts
            .review(cx.now, ledger, are_over, have_ended, |peers| self.tally.suffice(cx, peers));
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &Holdings, repairer: &Repairer) {
        self.has_listed |= !repairer.is_listing();
        let is_leaving =
            cx.members.epochs().last().is_some_and(|it| it.find(&cx.members.key()).is_none());
        let last_live =
            *cx.members.calendar().live(cx.frontier().max(holdings.reached.highest())).end();
        self.learnt_leaving =
            (is_leaving && !holdings.is_unread()).then(|| self.learnt_leaving.unwrap_or(last_live));
        if self.flag == Flag::Failed {
            self.write_flag(cx);
        }
        self.review_debts(cx, holdings, repairer);
        self.offers.on_tick(cx, holdings, &mut self.debts);
        self.offers.name_parts(cx, holdings, &self.debts);
    }

    /// A new link may be to another process, so what its key has confirmed through relays no longer counts.
    pub fn on_link_up(&mut self, cx: &Cx, peer: PeerId) {
        if self.offers.relayed.remove(peer) {
            self.on_confirmer_gone(cx, peer);
        }
    }

    /// A peer wants to see that this node has a block that it keeps offering.
    pub fn on_challenge(
        &self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        root: Root,
        chunks: &IndexSet,
    ) {
        if self.debts.term(cx.now, root, &holdings.ledger.retention).is_some() {
            read_for_challenger(cx, holdings, peer, root, chunks);
        }
    }

    /// A relay has brought a confirmer's signed answer.
    pub fn on_relayed_confirm(
        &mut self,
        cx: &Cx,
        holdings: &Holdings,
        peer: PeerId,
        letter: &Letter,
    ) {
        if let Body::Confirm { life, blocks } = &letter.body
            && self.debts.nonce == Some(letter.nonce)
            && let Some(life) = self.offers.relayed.on_answer(cx.now, peer, letter.stamp, *life)
        {
            if life == Life::New {
                self.on_confirmer_gone(cx, peer);
            }
            self.count_confirmations(cx, holdings, peer, &blocks.0);
        }
    }

    pub fn on_confirm(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        peer: PeerId,
        nonce: Nonce,
        blocks: &[(Root, Term)],
        signature: &Signature,
    ) {
        let Some(key) = validator_key(cx, peer).filter(|_| self.debts.nonce == Some(nonce)) else {
            return;
        };
        if !key.signed(&confirmation(&cx.config.chain, cx.members.key(), nonce, blocks), signature)
        {
            return cx.command(Command::Ban(peer, Offence::BadReceipt));
        }
        self.count_confirmations(cx, holdings, peer, blocks);
    }

    /// Takes the terms that a peer has signed for this drain.
    fn count_confirmations(
        &mut self,
        cx: &Cx,
        holdings: &Holdings,
        peer: PeerId,
        blocks: &[(Root, Term)],
    ) {
        for &(root, kept) in blocks {
            if kept == NO_TERM {
                self.debts.on_retracted(root, peer, |peers| self.tally.suffice(cx, peers));
                continue;
            }
            let Some(owed) = self.debts.term(cx.now, root, &holdings.ledger.retention) else {
                continue;
            };
            let last_slot = Some(last_slot_kept(cx, owed.slot.unwrap_or(0)));
            let (has, needs) = (Left::of(kept), Left::of(owed));
            // An offer with no slot counts from the peer's own.
            let floor = holdings.ledger.get(root).map_or(0, Entry::pin_floor);
            let reached = cx.members.calendar().live(cx.view.reached.max(cx.view.proven));
            if (owed.slot.is_some() || floor <= *reached.end())
                && kept.slot >= last_slot
                && has.time >= needs.time
                && has.heights >= needs.heights
            {
                self.debts.on_confirmed(root, peer, |peers| self.tally.suffice(cx, peers));
            } else {
                self.debts.on_shortfall(cx.now, peer);
            }
        }
    }
}
