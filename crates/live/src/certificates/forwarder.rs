//! A forwarder's side: asking the signers that a peer names, and passing on each one's own share or receipt.
//!
//! Collectors go by lanes, and their aggregates may overlap. So they miss signers where links do not follow the
//! block's lanes, as behind NAT or after a change of epoch. Single shares always add up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Context;
use super::job::{Part, Work};
use super::pool::peers_at;
use crate::cx::Cx;
use crate::dispersal::{counts, is_valid};
use crate::signal::Signal;
use crate::wire::{Certify, List, Message, SignedReceipt};
use crate::{Aggregate, BlockId, Dropped, Epoch, Header, IndexSet, Offence, PeerId, Time};

/// One request is answered for so many signers at most. Their receipts take a third of what a link may send in a second.
pub(super) const MAX_SIGNERS: usize = 30;
/// A signer that has not answered is asked again no sooner than this.
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// Checking a share costs as much as signing so many.
const CHECKING_COST: usize = 5;

/// One validator's word that it holds a block, in the form that its set has.
#[derive(Clone)]
pub(super) enum Signed {
    Share(Aggregate),
    Receipt(Box<SignedReceipt>),
}

/// Sends a peer some shares or receipts of a block.
pub(super) fn send<'a>(
    cx: &mut Cx,
    peer: PeerId,
    block: BlockId,
    all: impl IntoIterator<Item = &'a Signed>,
) {
    let mut receipts = Vec::new();
    for signed in all.into_iter().cloned() {
        match signed {
            Signed::Share(aggregate) => cx.send(peer, Certify::Shares { block, aggregate }.into()),
            Signed::Receipt(receipt) => receipts.push(*receipt),
        }
    }
    for page in receipts.chunks(Message::MAX_RECEIPTS) {
        cx.send(peer, Message::Receipts(block, List(page.to_vec())));
    }
}

/// Each table has one entry for each validator at most.
pub(super) struct Forwarder {
    header: Header,
    pub epoch: Arc<Epoch>,
    pub since: Time,
    /// The signers that each asker waits for.
    owed: BTreeMap<PeerId, IndexSet>,
    /// The signers that have not answered, and when each was last asked.
    asked: BTreeMap<PeerId, Time>,
    unchecked: Vec<Part>,
    checked: BTreeMap<PeerId, Signed>,
}

impl Forwarder {
    pub fn new(now: Time, header: Header, epoch: Arc<Epoch>) -> Self {
        let (owed, asked, unchecked, checked) = Default::default();
        Self { header, epoch, since: now, owed, asked, unchecked, checked }
    }

    /// A peer lacks the signers at these `positions`. Those that are linked are served, as far as it can `pay`.
    pub fn on_want(
        &mut self,
        cx: &mut Cx,
        asker: PeerId,
        positions: &IndexSet,
        mut pay: impl FnMut(usize) -> bool,
        at: &Context,
    ) {
        let (block, links) = (self.header.id(), &at.peers.links);
        let has_room = |&peer: &PeerId| links.is_live(peer) && !links.is_congested(peer);
        let linked = peers_at(&self.epoch, positions).filter(|&it| it != asker).filter(has_room);
        // Each message costs 1. The chain bounds the questions for the receipts of fresh blocks.
        let (asking, per_message) = match self.epoch.roster().can_aggregate() {
            true => (CHECKING_COST, 1),
            false => (usize::from(!at.is_fresh(cx.now, block)), Message::MAX_RECEIPTS),
        };
        for (nth, signer) in
            linked.choose_multiple(&mut cx.rng, MAX_SIGNERS).into_iter().enumerate()
        {
            let must_ask = !self.checked.contains_key(&signer)
                && self.asked.get(&signer).is_none_or(|&at| cx.now - at >= ASK_AGAIN);
            let cost = usize::from(nth % per_message == 0) + asking * usize::from(must_ask);
            if cost > 0 && !pay(cost) {
                cx.count_drop(Dropped::Request);
                break;
            }
            self.owed.entry(asker).or_default().insert(signer.0);
            if must_ask {
                self.asked.insert(signer, cx.now);
                cx.send(signer, Certify::WantShare { block, lane: false }.into());
            }
        }
        self.pass_on(cx);
    }

    /// Takes a validator's own share, if it was asked for.
    pub fn on_share(&mut self, (sender, share): &Part) {
        let is_own = share.signers.iter().map(|at| at as usize).eq(self.epoch.position(*sender));
        if is_own && share.set == self.epoch.fingerprint() && self.asked.remove(sender).is_some() {
            self.unchecked.push((*sender, share.clone()));
        }
    }

    /// Takes a validator's own receipt, if it was asked for. One that was meant for the proposer alone does not sign its set.
    pub fn on_receipt(&mut self, cx: &mut Cx, sender: PeerId, own: &SignedReceipt, at: &Context) {
        let is_of_use = self.epoch.find(&own.signer) == Some(sender)
            && own.set_signature.is_some()
            && counts(own, &self.epoch);
        if !is_of_use || self.asked.remove(&sender).is_none() {
            return;
        }
        let (chain, header) = (&at.config.chain, &self.header);
        if is_valid(own, header, chain) && own.has_signed_set(chain, header.id()) {
            self.checked.insert(sender, Signed::Receipt(Box::new(own.clone())));
        } else {
            cx.raise(Signal::Ban(sender, Offence::BadReceipt));
        }
    }

    /// Housekeeping. Passes on the receipts that have come, and has each new share checked.
    pub fn tend(&mut self, cx: &mut Cx, at: &Context) {
        self.pass_on(cx);
        if !self.unchecked.is_empty() {
            let work = Work::Forward(std::mem::take(&mut self.unchecked));
            at.start(cx, self.header.id(), &self.epoch, work);
        }
    }

    pub fn on_checked(&mut self, cx: &mut Cx, shares: Vec<Part>) {
        self.checked.extend(shares.into_iter().map(|(signer, it)| (signer, Signed::Share(it))));
        self.pass_on(cx);
    }

    fn pass_on(&mut self, cx: &mut Cx) {
        self.owed.retain(|&asker, owed| {
            let ready = self.checked.iter().filter(|(signer, _)| owed.remove(signer.0));
            send(cx, asker, self.header.id(), ready.map(|(_, signed)| signed));
            !owed.is_empty()
        });
    }
}
