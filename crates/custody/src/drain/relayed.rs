//! Carries a drain to the validators that it cannot dial, in signed messages that a common peer relays.
//!
//! No link shows that such a confirmer has gone. So the drainer keeps asking it, and counts its confirmations only while
//! fresh answers name the same *life*: one process, with no loss from its disk. A relay can only drop or repeat
//! messages, so each goes by a random one. No block travels this way: it is offered once a linked peer has it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_codec::Root;
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{Body, Letter, Repair};
use swell_types::{Dropped, PeerId, Signature, Term, Time};

use super::debts::Nonce;
use crate::chain::validator_key;
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};

/// A confirmer is asked again once its last answer is this old, and then after each further gap.
const ASK_AFTER: Duration = Duration::from_secs(2);
const ASK_GAP: Duration = Duration::from_millis(500);
/// An answer counts for this long from its question.
const FRESH: Duration = Duration::from_secs(5);
/// A drainer that has sent nothing for this long is forgotten.
const SILENCE: Duration = Duration::from_secs(20);
/// A relay passes on so many messages from one validator to another in a tick.
const MESSAGES_PER_TICK: u8 = 6;

pub fn sign_relayed(cx: &Cx, to: PeerId, nonce: Nonce, stamp: u64, body: Body) -> Option<Repair> {
    let letter = Letter { from: cx.members.key(), to: validator_key(cx, to)?, nonce, stamp, body };
    let signature = cx.config.key.sign(&letter.signed_bytes(&cx.config.chain));
    Some(Repair::Relayed { letter: Box::new(letter), signature })
}

/// A random link that is likely to reach this validator.
pub fn relay_to(cx: &mut Cx, peer: PeerId) -> Option<PeerId> {
    let relay = cx.relays_to(peer).choose(cx.rng)?.peer;
    cx.command(Command::Keep(relay, LINGER));
    Some(relay)
}

/// Signs a message for a validator that has no link, and gives it with the link that is to relay it.
pub fn address(cx: &mut Cx, to: PeerId, nonce: Nonce, body: Body) -> Option<(PeerId, Repair)> {
    let relay = relay_to(cx, to)?;
    Some((relay, sign_relayed(cx, to, nonce, cx.now.as_nanos(), body)?))
}

/// What a drainer knows of a validator that it writes to.
#[derive(Clone, Copy, Debug, Default)]
struct Confirmer {
    asked_at: Option<Time>,
    /// The time of the last question that it has answered, and its life then.
    answer: Option<(Time, u64)>,
}

/// The drainer's side: the confirmers that it reaches through relays.
#[derive(Clone, Debug, Default)]
pub struct RelayedConfirmers(BTreeMap<PeerId, Confirmer>);

/// Whether a confirmer's answer is of the same life as its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Same,
    /// Its earlier confirmations no longer count.
    New,
}

impl RelayedConfirmers {
    /// True if this validator has a live link, or has just answered through a relay.
    pub fn reaches(&self, cx: &Cx, peer: PeerId) -> bool {
        match self.0.get(&peer) {
            Some(confirmer) => confirmer.answer.is_some_and(|(at, _)| cx.now - at < FRESH),
            None => cx.is_live(peer),
        }
    }

    /// Forgets a validator, and says whether it was known.
    pub fn remove(&mut self, peer: PeerId) -> bool {
        self.0.remove(&peer).is_some()
    }

    /// Asks a validator that has no link whether it is up, if that is due.
    pub fn ask(&mut self, cx: &mut Cx, peer: PeerId, nonce: Option<Nonce>) {
        let confirmer = self.0.entry(peer).or_default();
        if confirmer.answer.is_none_or(|(at, _)| cx.now - at >= ASK_AFTER)
            && confirmer.asked_at.is_none_or(|at| cx.now - at >= ASK_GAP)
            && let Some((nonce, relay)) = nonce.zip(relay_to(cx, peer))
            && let Some(message) = sign_relayed(
                cx,
                peer,
                nonce,
                cx.now.as_nanos(),
                Body::Offer { blocks: List(Vec::new()) },
            )
            && cx.request(relay, message)
        {
            confirmer.asked_at = Some(cx.now);
        }
    }

    /// Takes the answer to the question with this stamp. With `None`, it was not asked for, or is of an earlier life.
    pub fn on_answer(&mut self, now: Time, peer: PeerId, stamp: u64, life: u64) -> Option<Life> {
        let confirmer = self.0.get_mut(&peer)?;
        let at = Time::from_nanos(stamp).min(now);
        let (last_at, last_life) = confirmer.answer.unwrap_or((at, life));
        if life != last_life && at <= last_at {
            return None;
        }
        confirmer.answer = Some((at.max(last_at), life));
        Some(if life == last_life { Life::Same } else { Life::New })
    }
}

/// The way back to a drainer.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    relay: PeerId,
    nonce: Nonce,
    stamp: u64,
    heard_at: Time,
}

/// A confirmer's side: the drainers that reach it through relays.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    drainers: BTreeMap<PeerId, Route>,
    /// The number of times that this disk has lost something.
    pub losses: u64,
}

impl Routes {
    /// A relay has brought an offer.
    pub fn on_offer(&mut self, now: Time, drainer: PeerId, relay: PeerId, letter: &Letter) {
        let new = Route { relay, nonce: letter.nonce, stamp: letter.stamp, heard_at: now };
        let route = self.drainers.entry(drainer).or_insert(new);
        if route.nonce != new.nonce || route.stamp < new.stamp {
            *route = new;
        }
    }

    /// Forgets the drainers that have been silent for long, and gives them.
    pub fn expire(&mut self, now: Time) -> Vec<PeerId> {
        self.drainers.extract_if(.., |_, it| now - it.heard_at >= SILENCE).map(|it| it.0).collect()
    }

    /// The link on which a drainer's offers come.
    pub fn link_to(&self, cx: &Cx, drainer: PeerId) -> PeerId {
        let route = self.drainers.get(&drainer).filter(|_| cx.link(drainer).is_none());
        route.map_or(drainer, |route| route.relay)
    }

    /// Confirms blocks to a drainer that has no link.
    pub fn confirm(&self, cx: &mut Cx, drainer: PeerId, blocks: Vec<(Root, Term)>) {
        let process = blake3::derive_key("swell 1 life", &cx.config.seed);
        let life = u64::from_le_bytes(*process.first_chunk().expect("32 bytes")) ^ self.losses;
        self.answer(cx, drainer, Body::Confirm { life, blocks: List(blocks) });
    }

    pub fn answer(&self, cx: &mut Cx, drainer: PeerId, body: Body) {
        if let Some(&Route { relay, nonce, stamp, .. }) = self.drainers.get(&drainer)
            && let Some(letter) = sign_relayed(cx, drainer, nonce, stamp, body)
        {
            cx.answer(relay, letter);
        }
    }
}

/// A relay's side: the messages that it has passed on in this tick, by sender and receiver.
#[derive(Clone, Debug, Default)]
pub struct Forwarder(BTreeMap<(PeerId, PeerId), u8>);

impl Forwarder {
    pub fn on_tick(&mut self) {
        self.0.clear();
    }

    /// Forwards a message that is for another node. Gives the sender of one that is for this node, and is authentic.
    pub fn receive(
        &mut self,
        cx: &mut Cx,
        link: PeerId,
        letter: &Letter,
        signature: Signature,
    ) -> Option<PeerId> {
        let sender = validator_key(cx, link).and(cx.members.find(&letter.from))?;
        if letter.to != cx.members.key() {
            self.pass_on(cx, link, letter, signature);
            return None;
        }
        // A relay checks no signature, so it is not to blame for a false one.
        let is_signed = || letter.from.signed(&letter.signed_bytes(&cx.config.chain), &signature);
        (cx.link(sender).is_none() && is_signed()).then_some(sender)
    }

    /// Relayed messages leave a quarter of a link's budget to this node's own requests.
    fn pass_on(&mut self, cx: &mut Cx, link: PeerId, letter: &Letter, signature: Signature) {
        let Some(to) = cx.members.find(&letter.to).filter(|&to| cx.is_live(to)) else { return };
        let passed = self.0.entry((link, to)).or_default();
        if cx.members.key_of(link) != Some(letter.from)
            || *passed >= MESSAGES_PER_TICK
            || cx.budget(to) <= PRICE_PER_TICK * cx.scale() / 4
        {
            return cx.command(Command::Dropped(Dropped::Request));
        }
        *passed += 1;
        cx.request(to, Repair::Relayed { letter: Box::new(letter.clone()), signature });
    }
}
