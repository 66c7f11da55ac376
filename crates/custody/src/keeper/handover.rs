//! Drains this node: offers its debts to peers, and says when its disk may be wiped.
//!
//! A debt ends when it has expired by the peers' slots, or when this disk has nothing of its block. Until then it
//! needs the confirmations of linked peers with over a third of the stake, in a set of which this node is sure.
//! Validators that it cannot dial confirm [by letter](letters).

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use swell_codec::Root;
use swell_types::quorum;
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{Body, ROOTS_PER_MESSAGE, Repair, confirmation};
use swell_types::{ClaimKey, DiskError, IndexSet, Offence, PeerId, Signature, Slot, Term, Time};

use super::dating::pin_floor;
use super::expiry::is_term_over;
use super::repairing::Round;
use super::{Keeper, letters, validator_key};
use crate::DiskJob;
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};
use crate::drain::{Debt, Drain, NO_TERM, Nonce};
use crate::ledger::{Entry, Left};
use crate::view::Poll;

/// Blocks are first offered to just enough peers. More are asked each time this has passed: one, and one more for
/// each so many that it takes to be enough.
const WIDEN_EVERY: Duration = Duration::from_secs(1);
const PEERS_PER_SPARE: usize = 8;
/// Another peer is asked in place of one that has not linked this long after its first dial.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const OFFERS_PER_TICK: usize = 4;
/// Validators that cannot be dialled are asked only if the others are too few, or after so many widenings.
const STEPS_BEFORE_LETTERS: usize = 30;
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
pub(super) struct Handover {
    flag: Flag,
    /// The last tick at which no debt was open.
    settled_at: Time,
    /// When each peer that has no link was first dialled, and when last.
    dialled: BTreeMap<PeerId, (Time, Time)>,
    /// The fingerprint of the sure set, and the silent confirmers, by which the debts were last counted.
    counted_by: (Option<u64>, IndexSet),
    /// True if the round of lists cannot end, and the drain has nothing more to learn from it.
    skips_round: bool,
    /// True once this process has ended a round.
    has_listed: bool,
    /// A process on standby can read no lists. What else its key has confirmed is its twin's to keep.
    is_standby: bool,
    /// The slot that each validator has named in its last refusal of this key. A leaver hears no other.
    refusals: BTreeMap<PeerId, Slot>,
}

/// True if the set in force may be one that this node was not given.
pub(super) fn may_lack_set(cx: &Cx) -> bool {
    cx.view.rosters.outvoted || lacks_set_of(cx, cx.frontier())
}

/// True if this node has no set for a slot, or peers have a later one for it.
pub(super) fn lacks_set_of(cx: &Cx, slot: Slot) -> bool {
    !cx.members.has_set(slot)
        || cx.members.is_in_unknown_set(slot)
        || cx.view.unknown_set_from.is_some_and(|first| first <= slot)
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

/// The last slot in which this node's retention promises a block of `slot`.
pub(super) fn last_slot_kept(cx: &Cx, slot: Slot) -> Slot {
    let calendar = cx.members.calendar();
    *calendar.until(slot, calendar.retained()).end()
}

/// True if these peers cannot all be liars. A node with two thirds of the stake needs most of the rest.
fn are_enough(cx: &Cx, peers: &IndexSet) -> bool {
    let of_rest = || cx.quorum.weight(peers).without(cx.quorum.epoch(), cx.members.me());
    cx.quorum.includes_honest(peers) || (quorum::is_own(cx.members) && of_rest().is_supermajority())
}

impl Handover {
    /// A slot that over a third of the stake has named in its refusals. This node's chain may have stopped before their set.
    fn refused_in(&self, cx: &Cx) -> Option<Slot> {
        let first = cx.quorum.epoch().first_slot();
        let sets = cx.members.epochs().iter().filter(|set| set.first_slot() >= first);
        let named = || self.refusals.iter().map(|(&peer, &slot)| (peer, slot));
        sets.filter_map(|set| quorum::honest_max(set, named())).max()
    }

    fn suffice(&self, cx: &Cx, confirmers: &IndexSet) -> bool {
        let (set, silent) = &self.counted_by;
        *set == Some(cx.quorum.epoch().fingerprint())
            && are_enough(cx, &confirmers.difference(silent))
    }
}

impl Keeper {
    pub(crate) fn set_draining(&mut self, cx: &mut Cx, is_draining: bool) {
        if is_draining != self.drain.is_on() {
            self.switch_drain(cx, is_draining);
            self.write_flag(cx);
        }
        self.review_debts(cx);
    }

    fn switch_drain(&mut self, cx: &mut Cx, is_draining: bool) {
        self.drain = Drain::new(cx.now, is_draining.then(|| cx.rng.random()));
        let Handover { flag, has_listed, .. } = self.handover;
        self.handover = Handover { flag, has_listed, settled_at: cx.now, ..Handover::default() };
        let confirmed = self.ledger.entries().filter(|entry| !entry.is_bare());
        confirmed.for_each(|entry| self.drain.add(cx.now, entry.commitment.root()));
    }

    fn write_flag(&mut self, cx: &mut Cx) {
        let earlier = if let Flag::Writing(writes) = self.handover.flag { writes } else { 0 };
        self.handover.flag = Flag::Writing(earlier + 1);
        cx.disk(DiskJob::Draining(self.drain.is_on()));
    }

    pub(super) fn on_draining_synced(&mut self, cx: &mut Cx, state: Result<bool, DiskError>) {
        let flag = &mut self.handover.flag;
        match (*flag, state) {
            (Flag::Writing(writes @ 2..), _) => *flag = Flag::Writing(writes - 1),
            (Flag::Writing(_), Ok(_)) => *flag = Flag::Synced,
            (Flag::Writing(_), Err(_)) => *flag = Flag::Failed,
            // The directory says that an earlier process was draining.
            (_, Ok(true)) if !self.drain.is_on() => self.switch_drain(cx, true),
            _ => {}
        }
    }

    /// True while all that this node has confirmed is freshly confirmed elsewhere, or has expired. The disk may be
    /// an old copy, so only the peers' lists show all that this key has confirmed.
    pub fn is_safe_to_wipe(&self) -> bool {
        self.drain.is_on()
            && self.handover.flag == Flag::Synced
            && self.drain.open().next().is_none()
            && !self.is_unread()
            && (self.repairing.round != Round::Listing || self.handover.skips_round)
    }

    pub(super) fn is_standby(&self) -> bool {
        self.handover.is_standby
    }

    pub(crate) fn set_standby(&mut self, is_standby: bool) {
        self.handover.is_standby = is_standby;
    }

    pub(crate) fn on_refused(&mut self, peer: PeerId, slot: Slot) {
        self.handover.refusals.insert(peer, slot);
    }

    /// Nobody answers a leaver's polls, so in a drain the refusals stand in for one. They all came after the last supply.
    pub(super) fn poll_by_refusals(&self, cx: &Cx) -> Option<Poll> {
        let asked_at = self.drain.nonce.and_then(|_| self.awaits_poll())?;
        let own = cx.members.has_left().then(|| cx.members.slot());
        let reached = self.handover.refused_in(cx).or(own).filter(|_| !cx.is_follower())?;
        Some(Poll { asked_at, reached, lead: 0, claimed: 0 })
    }

    /// Stops waiting for the parts of blocks that repair has sought in vain, and that have been `lost` since a time.
    /// No peer could ever confirm such a block. A supplied block was confirmed whole, so the drain goes on naming it.
    pub(crate) fn waive_parts(&mut self, lost: impl Fn(Root, Time) -> bool) {
        let is_part = |it: &Entry| !it.may_be_whole() && it.lease(ClaimKey::Pinned).is_none();
        for root in self.jobs.stalled() {
            if self.drain.is_on()
                && self.ledger.get(root).is_some_and(is_part)
                && lost(root, self.drain.began_at)
            {
                self.drain.waive(root);
            }
        }
    }

    pub(super) fn on_confirmer_gone(&mut self, cx: &Cx, peer: PeerId) {
        self.drain.on_link_down(peer, |peers| self.handover.suffice(cx, peers));
    }

    /// True if no quorum's lists can be read. They would only show blocks that this disk lacks, which a wipe cannot lose.
    fn may_skip_round(&self, cx: &Cx) -> bool {
        let (state, lists) = (&self.handover, &self.repairing);
        let has_read_enough = || {
            let is_read = |peer: &PeerId| {
                lists.blocks.completed().contains_key(peer) && lists.pins.progress(*peer).is_none()
            };
            cx.now - self.expiry.started.0 >= LINKING_TIME
                && are_enough(cx, &cx.live_peers().filter(is_read).map(|peer| peer.0).collect())
        };
        !cx.is_follower()
            && (cx.view.has_left
                || cx.members.me().is_none()
                || state.is_standby
                || state.refused_in(cx).is_some()
                || (cx.view.is_partitioned && (state.has_listed || has_read_enough()))
                || (cannot_catch_up(cx) && lists.has_lists(cx)))
    }

    /// Brings the debts up to date with the ledger, the set and the links.
    fn review_debts(&mut self, cx: &Cx) {
        if !self.drain.is_on() {
            return;
        }
        // An earlier disk may have confirmed these.
        for root in self.jobs.awaited() {
            if self.drain.is_unconfirmed(root) {
                self.drain.add(cx.now, root);
            }
        }
        // A dial that is refused can seem to succeed, but it never has a round trip.
        self.handover.refusals.retain(|&peer, _| cx.link(peer).is_none_or(|it| it.rtt.is_none()));
        let refused_in = self.handover.refused_in(cx).filter(|_| !cx.is_follower());
        let first_retained = cx.members.calendar().oldest(refused_in.unwrap_or(0));
        self.handover.skips_round = self.may_skip_round(cx);
        let (ledger, state) = (&self.ledger, &mut self.handover);
        let silent = self.drain.confirmers().filter(|&peer| !self.letters.reaches(cx, peer));
        let counted_by = (sure_set(cx), silent.map(|peer| peer.0).collect());
        if state.counted_by != counted_by {
            state.counted_by = counted_by;
            self.drain.recount(|peers| state.suffice(cx, peers));
        }
        let are_over = |debt: &Debt| {
            is_term_over(cx, debt.slot, debt.until)
                || (cx.now >= debt.until && debt.slot < first_retained)
        };
        let have_ended = |root| {
            let is_on_disk = |entry: &Entry| !entry.readable().is_empty() || entry.has_unreadable();
            let is_held =
                ledger.get(root).is_some_and(is_on_disk) || self.saving.buffer.get(root).is_some();
            // A follower confirms only supplies. Nobody takes those over, so they must expire.
            let is_pinned = ledger.get(root).is_some_and(|it| it.lease(ClaimKey::Pinned).is_some());
            (cx.is_follower() && !is_pinned) || (!is_held && self.jobs.is_unawaited(root))
        };
        self.drain.review(cx.now, ledger, are_over, have_ended, |peers| state.suffice(cx, peers));
    }

    pub(super) fn tick_drain(&mut self, cx: &mut Cx) {
        self.handover.has_listed |= self.repairing.round != Round::Listing;
        if self.handover.flag == Flag::Failed {
            self.write_flag(cx);
        }
        self.review_debts(cx);
        for peer in Vec::from_iter(self.drain.confirmers()) {
            match cx.link(peer) {
                Some(_) => cx.command(Command::Keep(peer, LINGER)),
                None => self.ask_by_letter(cx, peer),
            }
        }
        if self.drain.open().next().is_none() || cx.is_follower() {
            self.handover.settled_at = cx.now;
            return;
        }
        let (linked, mut to_dial): (Vec<_>, Vec<_>) =
            self.peers_to_ask(cx).into_iter().partition(|&peer| cx.is_live(peer));
        for peer in linked {
            self.handover.dialled.remove(&peer);
            cx.command(Command::Keep(peer, LINGER));
            self.offer(cx, peer, peer);
        }
        let mut hidden = Vec::from_iter(to_dial.extract_if(.., |peer| cx.members.is_hidden(*peer)));
        // They share the relays' budgets.
        hidden.shuffle(cx.rng);
        for peer in hidden {
            if self.letters.reaches(cx, peer)
                && let Some(relay) = letters::relay_to(cx, peer)
            {
                self.offer(cx, relay, relay);
                self.offer(cx, peer, relay);
            }
            self.ask_by_letter(cx, peer);
        }
        // Those that are down must not use up the dials.
        to_dial.sort_by_key(|peer| self.handover.dialled.get(peer).map(|&(_, last)| last));
        for peer in to_dial.into_iter().take(cx.links.dial_budget) {
            self.handover.dialled.entry(peer).or_insert((cx.now, cx.now)).1 = cx.now;
            cx.command(Command::Dial(peer, LINGER));
        }
    }

    /// Enough peers that are linked or may soon be, some spare ones, and those before them that seem to be down.
    fn peers_to_ask(&self, cx: &Cx) -> Vec<PeerId> {
        let steps = (cx.now - self.handover.settled_at).div_duration_f64(WIDEN_EVERY) as usize;
        let (mut peers, mut hopeful, mut most) = (Vec::new(), IndexSet::EMPTY, None);
        let (in_reach, hidden): (Vec<_>, Vec<_>) = (cx.quorum.candidates().iter())
            .partition(|&&peer| cx.is_live(peer) || !cx.members.is_hidden(peer));
        let first_hidden = in_reach.len();
        let hidden = hidden.into_iter().filter(|&peer: &PeerId| cx.link(peer).is_none());
        for (nth, peer) in in_reach.into_iter().chain(hidden).enumerate() {
            if nth == first_hidden && most.is_some() && steps < STEPS_BEFORE_LETTERS {
                break;
            }
            peers.push(peer);
            let dialled = self.handover.dialled.get(&peer);
            if cx.is_live(peer) || dialled.is_none_or(|&(at, _)| cx.now - at < DIAL_PATIENCE) {
                hopeful.insert(peer.0);
                let count = hopeful.len() as usize;
                if most.is_none() && are_enough(cx, &hopeful) {
                    most = Some(count + steps * (1 + count / PEERS_PER_SPARE));
                }
                if most == Some(count) {
                    break;
                }
            }
        }
        peers
    }

    /// Offers debts to a peer, on its own link or a relay's.
    fn offer(&mut self, cx: &mut Cx, peer: PeerId, link: PeerId) {
        let Some(nonce) = self.drain.nonce else { return };
        for _ in 0..OFFERS_PER_TICK * cx.scale() {
            if cx.budget(link) <= PRICE_PER_TICK * cx.scale() / 2 {
                return;
            }
            let roots =
                self.drain.next_offer(cx.now, peer, link == peer, ROOTS_PER_MESSAGE).into_iter();
            let blocks = Vec::from_iter(roots.filter_map(|root| {
                Some((
                    self.ledger.get(root)?.commitment,
                    self.drain.term(cx.now, root, &self.ledger.retention)?,
                ))
            }));
            let (blocks, stamp) = (List(blocks), cx.now.as_nanos());
            let offer = match () {
                _ if blocks.0.is_empty() => None,
                _ if link == peer => Some(Repair::Offer { nonce, blocks }),
                _ => letters::signed(cx, peer, nonce, stamp, Body::Offer { blocks }),
            };
            offer.into_iter().for_each(|offer| _ = cx.request(link, offer));
        }
    }

    pub(super) fn on_confirm(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        nonce: Nonce,
        blocks: &[(Root, Term)],
        signature: &Signature,
    ) {
        let Some(key) = validator_key(cx, peer).filter(|_| self.drain.nonce == Some(nonce)) else {
            return;
        };
        if !key.signed(&confirmation(&cx.config.chain, cx.members.key(), nonce, blocks), signature)
        {
            return cx.command(Command::Ban(peer, Offence::BadReceipt));
        }
        self.count_confirmations(cx, peer, blocks);
    }

    /// Takes the terms that a peer has signed for this drain.
    pub(super) fn count_confirmations(&mut self, cx: &Cx, peer: PeerId, blocks: &[(Root, Term)]) {
        for &(root, kept) in blocks {
            if kept == NO_TERM {
                self.drain.on_retracted(root, peer, |peers| self.handover.suffice(cx, peers));
                continue;
            }
            let Some(owed) = self.drain.term(cx.now, root, &self.ledger.retention) else {
                continue;
            };
            let last_slot = Some(last_slot_kept(cx, owed.slot.unwrap_or(0)));
            let (has, needs) = (Left::of(kept), Left::of(owed));
            // An offer with no slot counts from the peer's own.
            let floor = self.ledger.get(root).map_or(0, pin_floor);
            let reached = cx.members.calendar().live(cx.view.reached.max(cx.view.proven));
            if (owed.slot.is_some() || floor <= *reached.end())
                && kept.slot >= last_slot
                && has.time >= needs.time
                && has.heights >= needs.heights
            {
                self.drain.on_confirmed(root, peer, |peers| self.handover.suffice(cx, peers));
            } else {
                self.drain.on_shortfall(cx.now, peer);
            }
        }
    }
}
