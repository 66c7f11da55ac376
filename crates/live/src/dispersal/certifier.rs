//! The proposer's side: asking for the receipts for one block, and making its certificate.
//!
//! Over a third of the stake is enough, since that includes one honest validator. But a block with
//! a single honest holder spreads slowly, so the proposer waits a little for half of the stake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tracing::debug;

use super::{Asker, counts, is_old, is_valid, receipt_of};
use crate::Time;
use crate::cx::Cx;
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::quorum::Weight;
use crate::seam::Report;
use crate::signal::Signal;
use crate::wire::SignedReceipt;
use crate::{
    Binding, Certificate, ChainId, Epoch, Event, Header, IndexSet, Offence, PeerId, PublicKey,
};

/// Collectors are asked once half of the contacts have signed, or else when the block is due.
const DUE: Duration = Duration::from_secs(2);
/// After this long, a third of the stake will do. That leaves slack within the promised 5 s.
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Certifier {
    header: Header,
    started_at: Time,
    /// When a client last showed that it wants the certificate.
    pub wanted_at: Time,
    /// Whether the slot is still this node's, and the others have enough stake for a certificate.
    is_possible: bool,
    /// Whether the slot is still this node's, and there are others to have its block.
    is_owed: bool,
    /// One for each validator at most.
    receipts: BTreeMap<PublicKey, SignedReceipt>,
    /// Their signers, but for those that have named a later validator set than this node has for the slot.
    signers: IndexSet,
    asker: Asker,
    /// Whether [`Signal::Spread`] has been raised.
    has_spread: bool,
    certificate: Option<Arc<Certificate>>,
}

impl Certifier {
    pub fn new(now: Time, header: Header, peers: &Peers) -> Self {
        let epoch = peers.members.epoch_of(header.slot).expect("a proposer has an epoch");
        let me = peers.members.me().filter(|_| peers.members.is_my_slot(header.slot));
        Self {
            header,
            started_at: now,
            wanted_at: now,
            is_possible: me.is_some_and(|me| Certificate::is_obtainable(epoch, me)),
            is_owed: me.is_some() && epoch.roster().validators().len() > 1,
            receipts: BTreeMap::new(),
            signers: IndexSet::default(),
            asker: Asker::new(if is_old(&header, peers) { now } else { now + DUE }),
            has_spread: false,
            certificate: None,
        }
    }

    /// Forgets all that was concluded from the stakes, and keeps the receipts.
    pub fn start_again(&mut self, now: Time, peers: &Peers) {
        let old = std::mem::replace(self, Self::new(now, self.header, peers));
        self.receipts = old.receipts;
        if let Some(epoch) = peers.members.epoch_of(self.header.slot) {
            let counted = self.receipts.values().filter(|receipt| counts(receipt, epoch));
            self.signers =
                counted.filter_map(|receipt| Some(epoch.find(&receipt.signer)?.0)).collect();
        }
        (self.started_at, self.asker.ask_at) = (old.started_at, old.asker.ask_at);
        self.wanted_at = old.wanted_at;
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.started_at
    }

    /// Whether the proposer should stay up: until it has a certificate or, if there can be none, until
    /// the block has spread.
    pub fn is_needed(&self) -> bool {
        self.certificate.is_none() && (self.is_possible || (self.is_owed && !self.has_spread))
    }

    /// Whether no other validator is to get the block from this one.
    pub fn is_alone(&self) -> bool {
        !self.is_owed
    }

    pub fn has_spread(&self) -> bool {
        self.has_spread
    }

    /// Whether it is time to ask for receipts.
    pub fn is_due(&self, now: Time) -> bool {
        self.certificate.is_none() && now >= self.asker.ask_at
    }

    /// Reports the certificate, if there is one.
    fn report(&self, cx: &mut Cx) {
        if let Some(certificate) = &self.certificate {
            cx.report(Report::Certified(certificate.clone()));
            cx.emit(Event::Dispersed(certificate.clone()));
        }
    }

    /// The block is published, perhaps again. Seeds that nobody needs would cost this node its grants,
    /// and so delay its next block.
    pub fn on_publish(&self, cx: &mut Cx) {
        self.report(cx);
        if self.has_spread {
            cx.raise(Signal::Spread(self.header.id()));
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asker.on_link_down(peer);
    }

    /// How many receipts it has.
    pub fn count(&self) -> usize {
        self.receipts.len()
    }

    pub fn is_collector(&self, peer: PeerId) -> bool {
        self.asker.is_collector(peer)
    }

    /// Checks the receipts that are new and still of use. An honest collector has checked them too.
    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        receipts: Vec<SignedReceipt>,
        chain: &ChainId,
        peers: &Peers,
    ) {
        let Some(epoch) = peers.members.epoch_of(self.header.slot) else { return };
        for receipt in receipts {
            let validator =
                epoch.find(&receipt.signer).filter(|_| receipt.signer != self.header.proposer);
            let Some(validator) = validator else { continue };
            let is_direct = validator == peer;
            // A signer can move on to a later set. A collector must not take that back with an older receipt.
            let is_news =
                self.receipts.get(&receipt.signer).is_none_or(|old| old.set.0 < receipt.set.0);
            // After the certificate, only a contact's own receipt is of use: it shows the spread.
            if !is_news || (self.certificate.is_some() && (self.has_spread || !is_direct)) {
                continue;
            }
            let is_checked = self.receipts.get(&receipt.signer).is_some_and(|old| {
                (old.signature, old.binding) == (receipt.signature, receipt.binding)
            });
            if !(is_checked || is_valid(&receipt, &self.header, chain))
                || !(is_direct || receipt.has_signed_set(chain, self.header.id()))
            {
                return cx.raise(Signal::Offence(peer, Offence::BadReceipt));
            }
            if is_direct {
                cx.raise(Signal::Signed(self.header.id(), peer));
            }
            match counts(&receipt, epoch) {
                true => self.signers.insert(validator.0),
                false => self.signers.remove(validator.0),
            };
            self.receipts.insert(receipt.signer, receipt);
        }
    }

    /// When it is next time to ask for receipts.
    pub fn ask_at(&self) -> Time {
        self.asker.ask_at
    }

    /// Acts on the receipts so far, and asks for more if that is due.
    pub fn review(&mut self, cx: &mut Cx, overlays: &Overlays, peers: &Peers) {
        self.weigh(cx, overlays, peers, true);
    }

    /// Acts on the receipts so far. They are weighed afresh each time, since the epoch may change.
    pub fn weigh(&mut self, cx: &mut Cx, overlays: &Overlays, peers: &Peers, may_ask: bool) {
        let epoch = peers.members.epoch_of(self.header.slot);
        let is_over = self.certificate.is_some() && self.has_spread;
        let Some(epoch) = epoch.filter(|_| !is_over) else { return };
        let contacts = overlays.of(epoch).contacts();
        let live: Vec<_> = contacts.all_live(&peers.links).collect();
        let signed = live.iter().filter(|peer| self.signers.contains(peer.0)).count();
        // A third can withhold their receipts, and would have seeds go on after the cap.
        let is_safe = self.certificate.is_some() && self.age(cx.now) >= PATIENCE;
        if !self.has_spread && (is_safe || self.have_most_signed(&live, epoch)) {
            self.has_spread = true;
            cx.raise(Signal::Spread(self.header.id()));
        }
        if self.certificate.is_some() || !peers.members.is_my_slot(self.header.slot) {
            return;
        }
        let can_wait = signed < live.len() && self.age(cx.now) < PATIENCE;
        let weight = Weight::of(epoch, self.signers.iter().map(PeerId));
        let is_enough = if can_wait { weight.is_majority() } else { weight.includes_honest() };
        if is_enough && peers.members.may_certify(epoch, self.header.slot) {
            self.certify(cx, epoch);
        } else if may_ask
            && (cx.now >= self.asker.ask_at
                || (self.asker.attempts == 0 && 2 * signed > live.len()))
        {
            let is_late = is_old(&self.header, peers) || self.age(cx.now) >= PATIENCE;
            for request in self.asker.choose(cx, &self.signers, contacts, peers) {
                self.asker.ask_for_receipts(cx, request, &self.header, is_late);
            }
        }
    }

    /// Whether over two thirds of these contacts have signed, both by count and by stake. Liars
    /// may have many keys, or a few rich ones.
    fn have_most_signed(&self, contacts: &[PeerId], epoch: &Epoch) -> bool {
        let signed =
            Vec::from_iter(contacts.iter().copied().filter(|peer| self.signers.contains(peer.0)));
        3 * signed.len() > 2 * contacts.len()
            && Weight::of(epoch, signed).is_most_of(Weight::of(epoch, contacts.iter().copied()))
    }

    fn certify(&mut self, cx: &mut Cx, epoch: &Epoch) {
        let counted = self.receipts.iter().filter(|(signer, signed)| {
            stake_of(epoch, signer) > 0 && signed.binding == Binding::of(epoch)
        });
        let receipts: Vec<_> =
            counted.map(|(_, signed)| receipt_of(signed, &self.header)).collect();
        debug!(block = ?self.header.id(), receipts = receipts.len(), "a block is dispersed");
        self.certificate = Some(Arc::new(Certificate::new(self.header, receipts)));
        self.report(cx);
    }
}

pub(super) fn stake_of(epoch: &Epoch, key: &PublicKey) -> u64 {
    epoch.find(key).map_or(0, |peer| epoch.stake(peer))
}

#[cfg(test)]
mod tests;
