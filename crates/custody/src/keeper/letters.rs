//! Carries a drain to the validators that it cannot dial, in signed letters that a common peer passes on.
//!
//! No link shows that such a confirmer has gone. So the drainer keeps asking it, and counts its confirmations only while
//! fresh answers name the same *life*: one process, with no loss from its disk. A relay can only drop or repeat
//! letters, so each goes by a random one. No block travels this way: it is offered once a linked peer has it.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_codec::Root;
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{Body, Letter, Repair};
use swell_types::{Dropped, PeerId, Signature, Term, Time};

use super::{Keeper, validator_key};
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};
use crate::drain::Nonce;

/// A confirmer is asked again once its last answer is this old, and then after each further gap.
const ASK_AFTER: Duration = Duration::from_secs(2);
const ASK_GAP: Duration = Duration::from_millis(500);
/// An answer counts for this long from its question.
const FRESH: Duration = Duration::from_secs(5);
/// A drainer that has sent no letter for this long is forgotten.
const SILENCE: Duration = Duration::from_secs(20);
/// A relay passes on so many letters from one validator to another in a tick.
const LETTERS_PER_TICK: u8 = 6;

/// What a drainer knows of a validator that it writes to.
#[derive(Clone, Copy, Debug, Default)]
struct Confirmer {
    asked_at: Option<Time>,
    /// The time of the last question that it has answered, and its life then.
    answer: Option<(Time, u64)>,
}

/// The way back to a drainer.
#[derive(Clone, Copy, Debug)]
struct Route {
    relay: PeerId,
    nonce: Nonce,
    stamp: u64,
    heard_at: Time,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Letters {
    confirmers: BTreeMap<PeerId, Confirmer>,
    drainers: BTreeMap<PeerId, Route>,
    /// The number of times that this disk has lost something.
    pub losses: u64,
    /// The letters that have been passed on in this tick, by sender and receiver.
    passed: BTreeMap<(PeerId, PeerId), u8>,
}

impl Letters {
    /// True if this validator has a live link, or has just answered a letter.
    pub fn reaches(&self, cx: &Cx, peer: PeerId) -> bool {
        match self.confirmers.get(&peer) {
            Some(confirmer) => confirmer.answer.is_some_and(|(at, _)| cx.now - at < FRESH),
            None => cx.is_live(peer),
        }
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
            && let Some(letter) = signed(cx, drainer, nonce, stamp, body)
        {
            cx.answer(relay, letter);
        }
    }
}

pub(super) fn signed(cx: &Cx, to: PeerId, nonce: Nonce, stamp: u64, body: Body) -> Option<Repair> {
    let letter = Letter { from: cx.members.key(), to: validator_key(cx, to)?, nonce, stamp, body };
    let signature = cx.config.key.sign(&letter.signed_bytes(&cx.config.chain));
    Some(Repair::Relayed { letter: Box::new(letter), signature })
}

/// A random link that is likely to reach this validator.
pub(super) fn relay_to(cx: &mut Cx, peer: PeerId) -> Option<PeerId> {
    let relay = cx.relays_to(peer).choose(cx.rng)?.peer;
    cx.command(Command::Keep(relay, LINGER));
    Some(relay)
}

impl Keeper {
    pub(super) fn tick_letters(&mut self, cx: &Cx) {
        self.letters.passed.clear();
        for (peer, _) in
            self.letters.drainers.extract_if(.., |_, it| cx.now - it.heard_at >= SILENCE)
        {
            if cx.link(peer).is_none() {
                self.takeovers.on_link_down(peer);
            }
        }
    }

    /// A new link may be to another process, so what its key has confirmed by letter no longer counts.
    pub(super) fn end_letters(&mut self, cx: &Cx, peer: PeerId) {
        if self.letters.confirmers.remove(&peer).is_some() {
            self.on_confirmer_gone(cx, peer);
        }
    }

    /// Asks a validator that has no link whether it is up, if that is due.
    pub(super) fn ask_by_letter(&mut self, cx: &mut Cx, peer: PeerId) {
        let confirmer = self.letters.confirmers.entry(peer).or_default();
        if confirmer.answer.is_none_or(|(at, _)| cx.now - at >= ASK_AFTER)
            && confirmer.asked_at.is_none_or(|at| cx.now - at >= ASK_GAP)
            && let Some((nonce, relay)) = self.drain.nonce.zip(relay_to(cx, peer))
            && let Some(letter) =
                signed(cx, peer, nonce, cx.now.as_nanos(), Body::Offer { blocks: List(Vec::new()) })
            && cx.request(relay, letter)
        {
            confirmer.asked_at = Some(cx.now);
        }
    }

    pub(super) fn on_letter(
        &mut self,
        cx: &mut Cx,
        link: PeerId,
        letter: &Letter,
        signature: Signature,
    ) {
        let Some(sender) = validator_key(cx, link).and(cx.members.find(&letter.from)) else {
            return;
        };
        if letter.to != cx.members.key() {
            return self.pass_on_letter(cx, link, letter, signature);
        }
        // A relay checks no signature, so it is not to blame for a false one.
        if cx.link(sender).is_some()
            || !letter.from.signed(&letter.signed_bytes(&cx.config.chain), &signature)
        {
            return;
        }
        let &Letter { nonce, stamp, .. } = letter;
        match &letter.body {
            Body::Offer { blocks } => {
                let new = Route { relay: link, nonce, stamp, heard_at: cx.now };
                let route = self.letters.drainers.entry(sender).or_insert(new);
                if route.nonce != nonce || route.stamp < stamp {
                    *route = new;
                }
                match blocks.0.is_empty() {
                    true => self.letters.confirm(cx, sender, Vec::new()),
                    false => self.on_offer(cx, sender, nonce, &blocks.0),
                }
            }
            &Body::Confirm { life, ref blocks } if self.drain.nonce == Some(nonce) => {
                let Some(confirmer) = self.letters.confirmers.get_mut(&sender) else { return };
                let at = Time::from_nanos(stamp).min(cx.now);
                let (last_at, last_life) = confirmer.answer.unwrap_or((at, life));
                if life != last_life && at <= last_at {
                    return;
                }
                confirmer.answer = Some((at.max(last_at), life));
                if life != last_life {
                    self.on_confirmer_gone(cx, sender);
                }
                self.count_confirmations(cx, sender, &blocks.0);
            }
            Body::Confirm { .. } => {}
            Body::Challenge { root, chunks } => self.on_challenge(cx, sender, *root, chunks),
            Body::Shown { root, digest } => self.on_shown(cx, sender, *root, *digest),
            Body::Part { root, chunks } => self.on_part(sender, nonce, *root, chunks),
        }
    }

    /// Letters leave a quarter of a link's budget to this node's own requests.
    fn pass_on_letter(&mut self, cx: &mut Cx, link: PeerId, letter: &Letter, signature: Signature) {
        let Some(to) = cx.members.find(&letter.to).filter(|&to| cx.is_live(to)) else { return };
        let passed = self.letters.passed.entry((link, to)).or_default();
        if cx.members.key_of(link) != Some(letter.from)
            || *passed >= LETTERS_PER_TICK
            || cx.budget(to) <= PRICE_PER_TICK * cx.scale() / 4
        {
            return cx.command(Command::Dropped(Dropped::Request));
        }
        *passed += 1;
        cx.request(to, Repair::Relayed { letter: Box::new(letter.clone()), signature });
    }
}
