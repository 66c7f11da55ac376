//! The proposer's side: asking for the receipts for one block, and making its certificate.
//!
//! Over a third of the stake is enough, since that includes one honest validator. But a block with
//! a single honest holder spreads slowly, so the proposer waits a little for half of the stake.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tracing::debug;

use super::{Names, SetName, first_k, is_old};
use crate::cx::Cx;
use crate::overlay::{Contacts, Overlays};
use crate::peers::Peers;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{Certificate, ChainId, Epoch, Event, Header, IndexSet, Offence, PeerId, PublicKey};
use crate::{Receipt, Signature, Time};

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
/// Each attempt dials so many signers whose receipts came with no name, and keeps their links for so long.
const DIALS: usize = 2;
const HEARING: Duration = Duration::from_secs(2);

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
    receipts: BTreeMap<PublicKey, Signature>,
    /// Their signers, but for those that may have a later set, by their own word or their collector's.
    signers: IndexSet,
    /// The latest set that each has named.
    names: BTreeMap<PeerId, SetName>,
    /// The sets of each link that has had a later one for this slot. That outlasts the link and the set.
    words: BTreeMap<PeerId, Vec<SetName>>,
    /// Those that are left out only because a collector has brought their receipts with no name.
    unnamed: IndexSet,
    /// The links that had gone on to a later set when their receipts came. An earlier release then names none.
    moved_on: IndexSet,
    /// The signers whose receipts a collector has brought, and they themselves have not.
    collected: IndexSet,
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
            names: BTreeMap::new(),
            words: peers.members.later_sets().clone(),
            unnamed: IndexSet::default(),
            moved_on: IndexSet::default(),
            collected: IndexSet::default(),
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
        (self.receipts, self.signers) = (old.receipts, old.signers);
        (self.names, self.unnamed) = (old.names, old.unnamed);
        (self.moved_on, self.collected) = (old.moved_on, old.collected);
        self.words.extend(old.words);
        if let Some(epoch) = peers.members.epoch_of(self.header.slot) {
            for signer in self.receipts.keys().filter_map(|key| epoch.find(key)) {
                if !self.unnamed.contains(signer.0) && !self.has_named_later(signer, epoch) {
                    self.signers.insert(signer.0);
                }
            }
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
            cx.report(Event::Dispersed(certificate.clone()));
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

    /// A word that says nothing of this slot takes back none that did.
    pub fn on_sets(&mut self, peer: PeerId, sets: &[SetName], peers: &Peers) {
        let (members, slot) = (&peers.members, self.header.slot);
        let Some((epoch, current)) = members.epoch_of(slot).zip(sets.first()) else { return };
        if current.0 > slot && self.disowns(peer, epoch, peers) && self.words.contains_key(&peer) {
            return;
        }
        match members.is_disowned_by(sets, epoch, slot) {
            true => self.words.insert(peer, sets.to_vec()),
            false => self.words.remove(&peer),
        };
    }

    fn disowns(&self, peer: PeerId, epoch: &Epoch, peers: &Peers) -> bool {
        let (members, slot) = (&peers.members, self.header.slot);
        members.disowns(peer, epoch, slot)
            || self.words.get(&peer).is_some_and(|sets| members.is_disowned_by(sets, epoch, slot))
    }

    /// Checks the names that are new. An honest collector has checked them too.
    pub fn on_names(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        names: &Names,
        chain: &ChainId,
        peers: &Peers,
    ) {
        let epoch = peers.members.epoch_of(self.header.slot);
        let Some(epoch) = epoch.filter(|_| self.certificate.is_none()) else { return };
        for signed in &names.signatures {
            let is_news = |it: &PeerId| self.names.get(it).is_none_or(|old| old.0 < names.set.0);
            let Some(signer) = epoch.find(&signed.0).filter(is_news) else { continue };
            if !names.is_valid(chain, signed) {
                return cx.raise(Signal::Offence(peer, Offence::BadReceipt));
            }
            self.names.insert(signer, names.set);
            let was_unnamed = self.unnamed.remove(signer.0);
            if epoch.yields_to(names.set) {
                self.signers.remove(signer.0);
            } else if was_unnamed {
                self.signers.insert(signer.0);
            }
        }
    }

    fn has_named_later(&self, signer: PeerId, epoch: &Epoch) -> bool {
        self.names.get(&signer).is_some_and(|&set| epoch.yields_to(set))
    }

    /// Checks the receipts that are new and still of use. An honest collector has checked them too.
    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        receipts: Vec<(PublicKey, Signature)>,
        chain: &ChainId,
        peers: &Peers,
    ) {
        let Some(epoch) = peers.members.epoch_of(self.header.slot) else { return };
        for (signer, signature) in receipts {
            let validator = epoch.find(&signer).filter(|_| signer != self.header.proposer);
            let Some(validator) = validator.filter(|v| !self.signers.contains(v.0)) else {
                continue;
            };
            // After the certificate, only a contact's own receipt is news: it shows the spread.
            if self.certificate.is_some() && (self.has_spread || validator != peer) {
                continue;
            }
            // A collector with a later set lies, or its lane-mates are likely to have that set too. What
            // it brings waits for the set, and is asked of other collectors as if it had not come.
            let must_wait = self.has_named_later(validator, epoch)
                || (validator != peer && peers.members.disowns(peer, epoch, self.header.slot));
            let is_checked = self.receipts.get(&signer) == Some(&signature);
            if !is_checked && !self.receipt(signer, signature).is_valid(chain, &self.header) {
                return cx.raise(Signal::Offence(peer, Offence::BadReceipt));
            }
            self.receipts.insert(signer, signature);
            if validator == peer {
                cx.raise(Signal::Signed(self.header.id(), peer));
                if peers.members.has_moved_on(peer, self.header.slot) {
                    self.moved_on.insert(peer.0);
                }
                self.collected.remove(peer.0);
            } else {
                self.collected.insert(validator.0);
            }
            // One with no address cannot be asked, and may be of an earlier release.
            let is_unnamed = validator != peer
                && !self.names.contains_key(&validator)
                && epoch.validator(validator).is_some_and(|it| it.address.is_some());
            if !must_wait && is_unnamed {
                self.unnamed.insert(validator.0);
            } else if !must_wait {
                self.unnamed.remove(validator.0);
                self.signers.insert(validator.0);
            }
        }
    }

    fn receipt(&self, signer: PublicKey, signature: Signature) -> Receipt {
        Receipt { signer, chunks: first_k(&self.header), signature }
    }

    /// Acts on the receipts so far. They are weighed afresh each time, since the epoch may change.
    pub fn review(&mut self, cx: &mut Cx, overlays: &Overlays, peers: &Peers) {
        let epoch = peers.members.epoch_of(self.header.slot);
        let is_over = self.certificate.is_some() && self.has_spread;
        let Some(epoch) = epoch.filter(|_| !is_over) else { return };
        let contacts = overlays.of(epoch).contacts();
        let live: Vec<_> = contacts.all_live(&peers.links).collect();
        self.review_unnamed(cx.now, &live, peers);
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
        // Early in an upgrade most collected receipts come with no name, and one liar would stop them all.
        let trusts_collectors = !self.collected.is_empty() && !are_most_recent(&live, peers);
        let stake = self.signed_stake(can_wait, trusts_collectors, epoch, peers);
        let needed = if can_wait { epoch.total_stake() / 2 } else { epoch.total_stake() / 3 };
        if stake > needed && peers.members.trusts_stakes(epoch) {
            self.certify(cx, epoch);
        } else if cx.now >= self.ask_at || (self.attempts == 0 && 2 * signed > live.len()) {
            self.ask(cx, contacts, peers);
        }
    }

    /// A signer that has neither named its set for this slot nor listed it may have had any. It does not count if
    /// anybody has had another. One that has moved on also waits until the other contacts have had their say.
    fn signed_stake(
        &self,
        can_wait: bool,
        trusts_collectors: bool,
        epoch: &Epoch,
        peers: &Peers,
    ) -> u128 {
        let (members, slot) = (&peers.members, self.header.slot);
        let is_disputed = LazyCell::new(|| {
            members.is_disputed(epoch, slot)
                || self.words.keys().any(|&peer| self.disowns(peer, epoch, peers))
                || self.names.values().any(|&set| epoch.yields_to(set))
        });
        let is_in_doubt = |peer: PeerId| {
            let has_listed = || peers.links.is_live(peer) && !members.has_moved_on(peer, slot);
            let is_hearsay = !trusts_collectors && self.collected.contains(peer.0);
            !self.names.contains_key(&peer)
                && ((self.moved_on.contains(peer.0) && (can_wait || *is_disputed))
                    || (is_hearsay && *is_disputed && !has_listed()))
        };
        let counts = |&peer: &PeerId| !self.disowns(peer, epoch, peers) && !is_in_doubt(peer);
        self.signers.iter().map(PeerId).filter(counts).map(|it| u128::from(epoch.stake(it))).sum()
    }

    /// Receipts count without names during an upgrade. So in the end do those of signers that cannot be
    /// dialled, since they or their only collector may be the last to be upgraded.
    fn review_unnamed(&mut self, now: Time, contacts: &[PeerId], peers: &Peers) {
        let is_upgrade = !self.unnamed.is_empty() && !are_most_recent(contacts, peers);
        let is_late = self.age(now) >= PATIENCE;
        let is_cut_off = |peer| match peers.links.get(peer) {
            Some(link) => link.silent_since().is_some(),
            None => peers.links.seems_down(peer),
        };
        let counts = |&peer: &u32| is_upgrade || (is_late && is_cut_off(PeerId(peer)));
        let counted = IndexSet::from_iter(self.unnamed.iter().filter(counts));
        self.signers.add_all(&counted);
        self.unnamed = self.unnamed.difference(&counted);
    }

    /// Whether over two thirds of these contacts have signed, both by count and by stake. Liars
    /// may have many keys, or a few rich ones.
    fn have_most_signed(&self, contacts: &[PeerId], epoch: &Epoch) -> bool {
        let weights: [&dyn Fn(PeerId) -> u128; 2] = [&|_| 1, &|peer| epoch.stake(peer).into()];
        weights.iter().all(|weight| {
            let signed = contacts.iter().filter(|peer| self.signers.contains(peer.0));
            3 * signed.map(|&peer| weight(peer)).sum::<u128>()
                > 2 * contacts.iter().map(|&peer| weight(peer)).sum::<u128>()
        })
    }

    fn certify(&mut self, cx: &mut Cx, epoch: &Epoch) {
        let counted = self.receipts.iter().filter(|(signer, _)| stake_of(epoch, signer) > 0);
        let receipts: Vec<_> =
            counted.map(|(&signer, &signature)| self.receipt(signer, signature)).collect();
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
        if self.attempts > 0 {
            self.dial_unnamed(cx, epoch, peers);
        }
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

    /// The last validators to be upgraded may be the richest. Over a link they tell their sets themselves.
    fn dial_unnamed(&self, cx: &mut Cx, epoch: &Epoch, peers: &Peers) {
        let (linked, mut open): (Vec<_>, Vec<_>) =
            self.unnamed.iter().map(PeerId).partition(|&peer| peers.links.is_live(peer));
        linked.into_iter().for_each(|peer| cx.raise(Signal::Keep(peer, HEARING)));
        open.retain(|&peer| peers.links.may_dial(cx.now, peer));
        open.sort_by_key(|&peer| Reverse(epoch.stake(peer)));
        open.into_iter().take(DIALS).for_each(|peer| cx.raise(Signal::Connect(peer, HEARING)));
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

/// Whether two thirds of this node and its contacts name their sets. Until then an upgrade may be under way,
/// and receipts count without names.
fn are_most_recent(contacts: &[PeerId], peers: &Peers) -> bool {
    let recent = contacts.iter().filter(|&&peer| peers.links.is_recent(peer)).count();
    3 * (recent + 1) >= 2 * (contacts.len() + 1)
}

fn stake_of(epoch: &Epoch, key: &PublicKey) -> u64 {
    epoch.find(key).map_or(0, |peer| epoch.stake(peer))
}

#[cfg(test)]
mod tests;
