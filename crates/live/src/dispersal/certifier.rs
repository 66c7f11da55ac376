//! The proposer's side: asking for the receipts for one block, and making its certificate.
//!
//! Over a third of the stake is enough, since that includes one honest validator. But a block with
//! a single honest holder spreads slowly, so the proposer waits a little for half of the stake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tracing::debug;

use super::{is_old, is_valid, receipt_of};
use crate::Time;
use crate::cx::Cx;
use crate::overlay::{Contacts, Overlays};
use crate::peers::Peers;
use crate::quorum::Weight;
use crate::seam::Report;
use crate::signal::Signal;
use crate::wire::{Message, SignedReceipt};
use crate::{
    Binding, Certificate, ChainId, Epoch, Event, Header, IndexSet, Offence, PeerId, PublicKey,
};

/// Collectors are asked once half of the contacts have signed, or else when the block is due.
const DUE: Duration = Duration::from_secs(2);
/// The time between attempts, in which a receipt can go twice round the world. Each attempt asks
/// twice as many new collectors as the one before, up to 16 in a lane.
const RETRY: Duration = Duration::from_millis(750);
const MAX_DOUBLINGS: u32 = 4;
/// A peer that did not know the block has dropped the request. So each attempt also asks again this
/// many of those that were asked before, which takes a fifth of the proposer's overhead.
const REPEATS: usize = 32;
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
    /// The contacts that were asked for their own receipts, and those that were asked to collect.
    asked: IndexSet,
    collectors: IndexSet,
    /// Those that have lately been sent the header, since the block no longer flows.
    reminded: IndexSet,
    /// How often it has asked for receipts, and when it next will.
    attempts: u32,
    ask_at: Time,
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
            asked: IndexSet::default(),
            collectors: IndexSet::default(),
            reminded: IndexSet::default(),
            attempts: 0,
            ask_at: if is_old(&header, peers) { now } else { now + DUE },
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
        (self.started_at, self.ask_at) = (old.started_at, old.ask_at);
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
        self.certificate.is_none() && now >= self.ask_at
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
        self.asked.remove(peer.0);
        self.collectors.remove(peer.0);
        self.reminded.remove(peer.0);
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

    /// Acts on the receipts so far. They are weighed afresh each time, since the epoch may change.
    pub fn review(&mut self, cx: &mut Cx, overlays: &Overlays, peers: &Peers) {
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
        if is_enough
            && peers.members.trusts_stakes(epoch)
            && peers.members.has_set(self.header.slot)
        {
            self.certify(cx, epoch);
        } else if cx.now >= self.ask_at || (self.attempts == 0 && 2 * signed > live.len()) {
            self.ask(cx, contacts, peers);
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

    /// Asks more collectors in each lane that has members out of reach. From the second attempt on,
    /// it also asks the contacts themselves, which may have signed while they were not linked.
    fn ask(&mut self, cx: &mut Cx, contacts: &Contacts, peers: &Peers) {
        // A peer may have had no time to check the header, or not yet have been told whose slot it is.
        if self.attempts < 2 || self.attempts.is_multiple_of(2) {
            self.reminded = IndexSet::default();
        }
        let links = &peers.links;
        let is_owing = |peer: &PeerId| {
            self.collectors.contains(peer.0)
                || (self.asked.contains(peer.0) && !self.signers.contains(peer.0))
        };
        let owing = links.live().filter(|peer| self.attempts > 1 && is_owing(peer));
        for peer in owing.choose_multiple(&mut cx.rng, REPEATS) {
            self.request(cx, peer, peers);
        }
        let signers = self.signers.clone();
        let is_out_of_reach = |peer: PeerId| {
            !signers.contains(peer.0) && !links.is_live(peer) && Some(peer) != peers.members.me()
        };
        let (epoch, lanes) = (contacts.epoch(), 0..contacts.lane_count());
        let is_hidden = |peer| epoch.validator(peer).is_some_and(|it| it.address.is_none());
        // Any lane's collector may be the only one that is linked to such a validator.
        let is_all_short = lanes.clone().any(|lane| {
            (self.attempts > 1 || contacts.live(lane, links).next().is_none())
                && epoch
                    .lanes()
                    .members(lane)
                    .iter()
                    .any(|&it| is_hidden(it) && is_out_of_reach(it))
        });
        for lane in lanes {
            let is_short =
                is_all_short || epoch.lanes().members(lane).iter().any(|&it| is_out_of_reach(it));
            let fresh = contacts.live(lane, links).filter(|peer| !self.collectors.contains(peer.0));
            let count = if is_short { 1 << self.attempts.min(MAX_DOUBLINGS) } else { 0 };
            for peer in fresh.choose_multiple(&mut cx.rng, count) {
                self.collectors.insert(peer.0);
                self.asked.insert(peer.0);
                self.request(cx, peer, peers);
            }
            if is_short && self.attempts > 0 {
                let epoch = epoch.first_slot();
                cx.raise(Signal::NeedContacts { epoch, lane, count: 2 * count });
            }
        }
        let is_again = self.attempts > 0;
        for peer in links.live().filter(|_| is_again) {
            if !self.signers.contains(peer.0) && self.asked.insert(peer.0) {
                self.request(cx, peer, peers);
            }
        }
        self.attempts += 1;
        self.ask_at = cx.now + RETRY;
    }

    fn request(&mut self, cx: &mut Cx, peer: PeerId, peers: &Peers) {
        let is_late = is_old(&self.header, peers) || self.age(cx.now) >= PATIENCE;
        if is_late && self.reminded.insert(peer.0) {
            cx.send(peer, Message::Headers(vec![self.header]));
        }
        let (block, lane) = (self.header.id(), self.collectors.contains(peer.0));
        cx.send(peer, Message::WantReceipts { block, lane });
    }
}

/// False if the receipt's signer has a later validator set, or one in which receipts sign something else.
fn counts(receipt: &SignedReceipt, epoch: &Epoch) -> bool {
    !epoch.yields_to(receipt.set) && receipt.binding == Binding::of(epoch)
}

fn stake_of(epoch: &Epoch, key: &PublicKey) -> u64 {
    epoch.find(key).map_or(0, |peer| epoch.stake(peer))
}

#[cfg(test)]
mod tests;
