//! Both sides of a drain: offering what this node has confirmed, and taking over what a peer offers.

use std::time::Duration;

use rand::Rng;
use swell_codec::{Commitment, Root};
use swell_types::quorum;
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{ROOTS_PER_MESSAGE, Repair, confirmation};
use swell_types::{
    Claim, ClaimKey, DiskError, IndexSet, Offence, PeerId, PublicKey, Signature, Term, Time,
};

use super::saving::AfterLook;
use super::supplies::weight;
use super::{Keeper, validator_key};
use crate::DiskJob;
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};
use crate::drain::{Drain, Nonce};
use crate::ledger::{Entry, Lease};

/// Blocks are first offered to just enough peers. One more is asked each time this has passed.
const WIDEN_EVERY: Duration = Duration::from_secs(1);
const OFFERS_PER_TICK: usize = 4;

/// What the disk has of this node's wish to drain or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flag {
    Synced,
    /// So many writes are under way.
    Writing(u32),
    Failed,
}

/// True if these peers cannot all be liars. A node with two thirds of the stake needs most of the rest.
fn are_enough(cx: &Cx, peers: &IndexSet) -> bool {
    let of_rest = || cx.quorum.weight(peers).without(cx.quorum.epoch(), cx.members.me());
    cx.quorum.includes_honest(peers) || (quorum::is_own(cx.members) && of_rest().is_supermajority())
}

impl Keeper {
    pub(crate) fn set_draining(&mut self, cx: &mut Cx, is_draining: bool) {
        if is_draining != self.drain.is_on() {
            self.switch_drain(cx, is_draining);
            self.write_flag(cx);
        }
    }

    fn switch_drain(&mut self, cx: &mut Cx, is_draining: bool) {
        self.drain = Drain::new(cx.now, is_draining.then(|| cx.rng.random()));
        let confirmed = self.ledger.entries().filter(|entry| !entry.is_bare());
        for root in confirmed.map(|entry| entry.commitment.root()).chain(self.jobs.awaited()) {
            self.drain.add(cx.now, root);
        }
    }

    fn write_flag(&mut self, cx: &mut Cx) {
        let earlier = if let Flag::Writing(writes) = self.drain_flag { writes } else { 0 };
        self.drain_flag = Flag::Writing(earlier + 1);
        cx.disk(DiskJob::Draining(self.drain.is_on()));
    }

    pub(super) fn on_draining_synced(&mut self, cx: &mut Cx, state: Result<bool, DiskError>) {
        match (self.drain_flag, state) {
            (Flag::Writing(writes @ 2..), _) => self.drain_flag = Flag::Writing(writes - 1),
            (Flag::Writing(_), Ok(_)) => self.drain_flag = Flag::Synced,
            (Flag::Writing(_), Err(_)) => self.drain_flag = Flag::Failed,
            // The directory says that an earlier process was draining.
            (_, Ok(true)) if !self.drain.is_on() => self.switch_drain(cx, true),
            _ => {}
        }
    }

    /// True once all that this node has confirmed is freshly confirmed elsewhere, or has expired.
    pub fn is_safe_to_wipe(&self) -> bool {
        self.drain.is_on()
            && self.drain_flag == Flag::Synced
            && self.drain.open().next().is_none()
            && !self.is_unread()
            && !self.is_refilling()
    }

    /// Stops waiting for the parts of blocks that repair has sought in vain, and that have been `lost` since a time.
    /// No peer could ever confirm such a block.
    pub(crate) fn waive_parts(&mut self, lost: impl Fn(Root, Time) -> bool) {
        for root in self.jobs.stalled() {
            if self.drain.is_on()
                && self.ledger.get(root).is_some_and(|entry| !entry.may_be_whole())
                && lost(root, self.drain.began_at)
            {
                self.drain.close(root);
            }
        }
    }

    pub(super) fn tick_drain(&mut self, cx: &mut Cx) {
        if self.drain_flag == Flag::Failed {
            self.write_flag(cx);
        }
        let (now, ledger) = (cx.now, &self.ledger);
        self.drain.retain(now, ledger, |root| {
            let is_on_disk = |entry: &Entry| !entry.readable().is_empty() || entry.has_unreadable();
            let is_held =
                ledger.get(root).is_some_and(is_on_disk) || self.saving.buffer.get(root).is_some();
            // A follower confirms only supplies. Nobody takes those over, so they must expire.
            let is_pinned = ledger.get(root).is_some_and(|it| it.lease(ClaimKey::Pinned).is_some());
            (is_pinned || !cx.is_follower()) && (is_held || !self.jobs.is_unawaited(root))
        });
        if self.drain.open().next().is_none() || cx.is_follower() {
            return;
        }
        let mut spare = (now - self.drain.began_at).div_duration_f64(WIDEN_EVERY) as usize;
        let (mut asked, mut dials) = (IndexSet::EMPTY, cx.links.dial_budget);
        for peer in cx.quorum.candidates().iter().copied().take(quorum::SMALL_SET) {
            if are_enough(cx, &asked) {
                let Some(left) = spare.checked_sub(1) else { break };
                spare = left;
            }
            asked.insert(peer.0);
            if cx.is_live(peer) {
                cx.command(Command::Keep(peer, LINGER));
                self.offer(cx, peer);
            } else if dials > 0 {
                dials -= 1;
                cx.command(Command::Dial(peer, LINGER));
            }
        }
    }

    fn offer(&mut self, cx: &mut Cx, peer: PeerId) {
        let Some(nonce) = self.drain.nonce else { return };
        for _ in 0..OFFERS_PER_TICK * cx.scale() {
            if cx.budget(peer) <= PRICE_PER_TICK * cx.scale() / 2 {
                return;
            }
            let roots = self.drain.next_offer(cx.now, peer, ROOTS_PER_MESSAGE).into_iter();
            let blocks = Vec::from_iter(roots.filter_map(|root| {
                let term = self.drain.promised(cx.now, &self.ledger, root)?;
                // A pin is offered once it has its slot.
                term.slot.and(Some((self.ledger.get(root)?.commitment, term)))
            }));
            if !blocks.is_empty() {
                cx.request(peer, Repair::Offer { nonce, blocks: List(blocks) });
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
        let Some(key) = validator_key(cx, peer).filter(|_| self.drain.nonce == Some(nonce)) else {
            return;
        };
        if !key.signed(&confirmation(&cx.config.chain, cx.members.key(), nonce, blocks), signature)
        {
            return cx.command(Command::Ban(peer, Offence::BadReceipt));
        }
        for &(root, confirmed) in blocks {
            let owed = self.drain.promised(cx.now, &self.ledger, root);
            if owed.is_some_and(|owed| {
                owed.slot.is_some()
                    && confirmed.slot >= owed.slot
                    && confirmed.left_ms >= owed.left_ms
            }) {
                self.drain.on_confirmed(root, peer, |peers| are_enough(cx, peers));
            }
        }
    }

    /// True if a claim keeps its root for a term that `drainer` has offered. A slot that the chain has not
    /// reached is covered by a claim which has taken its own slot since the offer.
    fn covers(&self, cx: &Cx, drainer: PublicKey, lease: &Lease, term: Term) -> bool {
        let (retention, first_offer) = (&self.ledger.retention, self.first_offers.get(&drainer));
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
        peer: PeerId,
        nonce: Nonce,
        blocks: &[(Commitment, Term)],
    ) {
        let Some(key) = validator_key(cx, peer).filter(|_| self.may_confirm(cx)) else { return };
        if self.first_offers.get(&key).is_none_or(|first| first.0 != nonce) {
            self.first_offers.insert(key, (nonce, cx.now));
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
                if !fits
                    || self.is_full(cx)
                    || !self.take_on_trust(cx, key, root, weight(cx, commitment))
                {
                    continue;
                }
                let last_live = *cx.members.calendar().live(cx.frontier()).end();
                let slot = term.slot.filter(|&slot| slot <= last_live);
                self.adopt(cx, commitment, key, Term { slot, ..term });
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
        if !blocks.is_empty() {
            let signature =
                cx.config.key.sign(&confirmation(&cx.config.chain, key, nonce, &blocks));
            cx.answer(peer, Repair::Confirm { nonce, blocks: List(blocks), signature });
        }
    }
}
