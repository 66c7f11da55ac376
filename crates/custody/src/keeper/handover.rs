//! Both sides of a drain: offering what this node has confirmed, and taking over what a peer offers.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use swell_codec::{Commitment, Root};
use swell_types::quorum::{self, Weight};
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{ROOTS_PER_MESSAGE, Repair, confirmation};
use swell_types::{
    Claim, ClaimKey, DiskError, IndexSet, Offence, PeerId, PublicKey, Signature, Term, Time,
};

use super::repairing::LINGER;
use super::saving::AfterLook;
use super::{Keeper, is_follower, is_live, validator_key};
use crate::cx::Cx;
use crate::drain::{Drain, Nonce};
use crate::ledger::{Lease, Ledger};
use crate::view::View;
use crate::{DiskJob, Output};

/// Blocks are first offered to just enough peers. One more is asked each time this has passed.
const WIDEN_EVERY: Duration = Duration::from_secs(1);
const OFFERS_PER_TICK: usize = 4;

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
pub(super) struct Draining {
    drain: Option<Drain>,
    flag: Flag,
    /// The nonce of each peer's latest drain, and when its first offer came.
    offers: BTreeMap<PublicKey, (Nonce, Time)>,
}

impl Draining {
    pub fn is_on(&self) -> bool {
        self.drain.is_some()
    }

    /// A root must be handed over, if a drain is on.
    pub fn add(&mut self, now: Time, root: Root) {
        self.drain.iter_mut().for_each(|drain| drain.add(now, root));
    }

    /// True if the node has had this root only since its drain began, and so has not confirmed it.
    pub fn is_unconfirmed(&self, root: Root) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.added_at(root).is_none())
    }

    pub fn open(&self) -> impl Iterator<Item = Root> {
        self.drain.iter().flat_map(Drain::open)
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.drain.iter_mut().for_each(|drain| drain.on_link_down(peer));
    }
}

/// What is left of the promises that were made for a root until `added_at`.
fn promised(now: Time, ledger: &Ledger, root: Root, added_at: Time) -> Option<Term> {
    let counts = |lease: &Lease| lease.since <= added_at || lease.signed().is_none();
    ledger.get(root)?.term(now, &ledger.retention, counts)
}

impl Keeper {
    pub(crate) fn set_draining(&mut self, cx: &mut Cx, is_draining: bool) {
        if is_draining != self.draining.is_on() {
            self.switch_drain(cx, is_draining);
            self.write_flag(cx);
        }
    }

    fn switch_drain(&mut self, cx: &mut Cx, is_draining: bool) {
        self.draining.drain = is_draining.then(|| Drain::new(cx.now, cx.rng.random()));
        let confirmed = self.ledger.entries().filter(|entry| !entry.is_bare());
        for root in confirmed.map(|entry| entry.commitment.root()).chain(self.jobs.awaited()) {
            self.draining.add(cx.now, root);
        }
    }

    fn write_flag(&mut self, cx: &mut Cx) {
        let earlier = if let Flag::Writing(writes) = self.draining.flag { writes } else { 0 };
        self.draining.flag = Flag::Writing(earlier + 1);
        cx.outputs.push_back(Output::Disk(DiskJob::Draining(self.draining.is_on())));
    }

    pub(super) fn on_draining_synced(&mut self, cx: &mut Cx, state: Result<bool, DiskError>) {
        match (self.draining.flag, state) {
            (Flag::Writing(writes @ 2..), _) => self.draining.flag = Flag::Writing(writes - 1),
            (Flag::Writing(_), Ok(_)) => self.draining.flag = Flag::Synced,
            (Flag::Writing(_), Err(_)) => self.draining.flag = Flag::Failed,
            // The directory says that an earlier process was draining.
            (_, Ok(true)) if !self.draining.is_on() => self.switch_drain(cx, true),
            _ => {}
        }
    }

    /// True once all that this node has confirmed is freshly confirmed elsewhere, or has expired.
    pub fn is_safe_to_wipe(&self) -> bool {
        self.draining.is_on()
            && self.draining.flag == Flag::Synced
            && self.draining.open().next().is_none()
            && !self.is_unread()
            && !self.is_refilling()
    }

    pub(super) fn tick_drain(&mut self, cx: &mut Cx) {
        if self.draining.flag == Flag::Failed {
            self.write_flag(cx);
        }
        let (now, ledger) = (cx.now, &self.ledger);
        let Some(drain) = &mut self.draining.drain else { return };
        drain.retain(|root, added_at| {
            let is_held = ledger.get(root).is_some_and(|entry| !entry.is_bare());
            // A follower confirms only supplies. Nobody takes those over, so they must expire.
            let is_pinned = ledger.get(root).is_some_and(|it| it.lease(ClaimKey::Pinned).is_some());
            (is_pinned || !is_follower(cx))
                && (is_held || !self.jobs.is_unawaited(root))
                && promised(now, ledger, root, added_at).is_some()
        });
        if drain.open().next().is_none() || is_follower(cx) {
            return;
        }
        let mut spare = (now - drain.began_at).div_duration_f64(WIDEN_EVERY) as usize;
        let (mut asked, mut dials) = (IndexSet::EMPTY, cx.links.dial_budget);
        for peer in self.repairing.quorum.candidates().to_vec().into_iter().take(quorum::SMALL_SET)
        {
            if self.are_enough(cx, &asked) {
                let Some(left) = spare.checked_sub(1) else { break };
                spare = left;
            }
            asked.insert(peer.0);
            if is_live(cx, peer) {
                cx.command(Command::Keep(peer, LINGER));
                self.offer(cx, peer);
            } else if dials > 0 {
                dials -= 1;
                cx.command(Command::Dial(peer, LINGER));
            }
        }
    }

    /// True if these peers cannot all be liars. A node with two thirds of the stake needs most of the rest.
    fn are_enough(&self, cx: &Cx, peers: &IndexSet) -> bool {
        let (quorum, me) = (&self.repairing.quorum, cx.members.me());
        let is_among = |peer: PeerId| peers.contains(peer.0);
        quorum.includes_honest(is_among)
            || (Weight::of(quorum.epoch(), me).is_quorum()
                && quorum.weight(is_among).without(quorum.epoch(), me).is_supermajority())
    }

    fn offer(&mut self, cx: &mut Cx, peer: PeerId) {
        let Some(drain) = &mut self.draining.drain else { return };
        for _ in 0..OFFERS_PER_TICK {
            if self.pacer.is_half_spent(peer) {
                return;
            }
            let roots = drain.next_offer(cx.now, peer, ROOTS_PER_MESSAGE).into_iter();
            let blocks = Vec::from_iter(roots.filter_map(|root| {
                let term = promised(cx.now, &self.ledger, root, drain.added_at(root)?)?;
                // A pin is offered once it has its slot.
                term.slot.and(Some((self.ledger.get(root)?.commitment, term)))
            }));
            if !blocks.is_empty() {
                self.pacer.send(
                    cx,
                    peer,
                    Repair::Offer { nonce: drain.nonce, blocks: List(blocks) },
                );
            }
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
        let Some(key) = validator_key(cx, peer) else { return };
        let Some(mut drain) = self.draining.drain.take_if(|it| it.nonce == nonce) else { return };
        let statement = confirmation(&cx.config.chain, cx.members.key(), nonce, blocks);
        if key.signed(&statement, signature) {
            for &(root, confirmed) in blocks {
                let owed =
                    drain.added_at(root).and_then(|at| promised(cx.now, &self.ledger, root, at));
                let is_covered = |owed: Term| {
                    owed.slot.is_some()
                        && confirmed.slot >= owed.slot
                        && confirmed.left_ms >= owed.left_ms
                };
                if owed.is_some_and(is_covered) {
                    drain.on_confirmed(root, peer, |peers| self.are_enough(cx, peers));
                }
            }
        } else {
            cx.command(Command::Ban(peer, Offence::BadReceipt));
        }
        self.draining.drain = Some(drain);
    }

    /// True if a claim keeps its root for a term that `drainer` has offered. A slot that the chain has not
    /// reached is covered by a claim which has taken its own slot since the offer.
    fn covers(&self, cx: &Cx, drainer: PublicKey, lease: &Lease, term: Term) -> bool {
        let (retention, first_offer) = (&self.ledger.retention, self.draining.offers.get(&drainer));
        let is_fresh = matches!(lease.claim, Claim::Adopted { from, .. } if from == drainer)
            && first_offer.is_some_and(|&(_, at)| at <= lease.since);
        // A claim is kept for a margin beyond its promise, which covers the moments between two nodes' saves.
        let left = Duration::from_millis(term.left_ms).min(retention.promised());
        let margin = retention.kept().saturating_sub(retention.promised());
        (is_fresh || lease.claim.slot().is_none_or(|own| term.slot.is_some_and(|slot| own >= slot)))
            && cx.now + left <= lease.kept_until.min(lease.owed_until + margin).max(cx.now)
    }

    pub(super) fn on_offer(
        &mut self,
        cx: &mut Cx,
        view: &View,
        peer: PeerId,
        nonce: Nonce,
        blocks: &[(Commitment, Term)],
    ) {
        let Some(key) = validator_key(cx, peer).filter(|_| self.may_confirm(cx)) else { return };
        if self.draining.offers.get(&key).is_none_or(|first| first.0 != nonce) {
            self.draining.offers.insert(key, (nonce, cx.now));
        }
        let mut room = self.jobs.room_for_offers(peer);
        for &(commitment, term) in blocks {
            let (root, entry) = (commitment.root(), self.ledger.get(commitment.root()));
            let is_covered =
                entry.is_some_and(|it| it.latest().any(|it| self.covers(cx, key, it, term)));
            let fits = entry.is_some()
                || (room > 0 && commitment.layout().block_bytes() <= cx.config.max_block_bytes);
            room -= usize::from(fits && entry.is_none());
            if !is_covered {
                if !fits || self.is_full(cx) || !self.take_on_trust(cx, key, root) {
                    continue;
                }
                let last_live = *cx.members.calendar().live(view.frontier(cx.members)).end();
                let slot = term.slot.filter(|&slot| slot <= last_live);
                self.adopt(
                    cx,
                    commitment,
                    key,
                    Term { slot: slot.or(Self::slot_by_clock(cx, view)), ..term },
                );
            }
            let is_short = self.servable(root).len() < commitment.layout().k();
            if let Some(entry) = self.ledger.get_mut(root).filter(|_| is_short) {
                let is_only_offered =
                    entry.is_bare() && entry.latest().all(|it| it.claim.key() == ClaimKey::Adopted);
                entry.is_verdict_due |= !entry.is_owed_whole();
                self.review(cx, root);
                if is_only_offered {
                    self.jobs.on_offered(root, peer);
                }
                self.jobs.on_listed(cx.now, root, peer, false);
            }
        }
        let mut kept = Vec::from_iter(blocks.iter().map(|&(block, term)| (block.root(), term)));
        kept.retain(|&block| self.can_confirm(cx, key, block));
        if !kept.is_empty() {
            self.after_look(cx, AfterLook::Confirmation(peer, nonce, kept));
        }
    }

    fn can_confirm(&self, cx: &Cx, drainer: PublicKey, (root, term): (Root, Term)) -> bool {
        self.ledger.get(root).is_some_and(|entry| {
            let mut synced = entry.latest().filter_map(|lease| entry.synced(lease.claim.key()));
            synced
                .any(|synced| synced.can_rebuild() && self.covers(cx, drainer, synced.lease, term))
        })
    }

    /// Signs for those of these blocks that the disk still has.
    pub(super) fn confirm(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        nonce: Nonce,
        mut blocks: Vec<(Root, Term)>,
    ) {
        let Some(key) = validator_key(cx, peer) else { return };
        blocks.retain(|&block| self.can_confirm(cx, key, block));
        if !blocks.is_empty() && !self.pacer.is_clogged(peer) {
            let signature =
                cx.config.key.sign(&confirmation(&cx.config.chain, key, nonce, &blocks));
            cx.send(peer, Repair::Confirm { nonce, blocks: List(blocks), signature });
        }
    }
}
