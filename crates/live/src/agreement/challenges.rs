//! The word of validators that have no address, for a node that has a set which they lack.
//!
//! A [pledge](super::pledges) will not do for that: a validator that lacked a set may have it by now, and a liar could
//! keep its old word. So the node sends a *challenge*, of its set's first slot and a random number, to each link that
//! differs or is outvoted. That puts it to its own links that have no address and lack the set, and passes their signed
//! answers back. An answer counts as a pledge does, but only until the node has drawn two more numbers.
//!
//! Settings are asked for in the same way, under a tag of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use rand::Rng;
use rand::seq::IteratorRandom;
use swell_codec::Root;

use super::pledges::MAX_BROUGHT;
use crate::cx::Cx;
use crate::dispersal::{Names, SetName};
use crate::membership::Membership;
use crate::wire::Message;
use crate::{BlockId, Config, PeerId, Slot, Time};

/// The tag of its optional message, and of the answers.
pub(crate) const CHALLENGE: u8 = 156;
/// And of those about settings. Where an answer names a set, these have the longest block and the settings' fingerprint.
pub(crate) const SETTINGS: u8 = 157;
/// A node draws a new number this often. A link puts one challenge at each housekeeping, so 20 in this time.
const RENEWAL: Duration = Duration::from_secs(5);
/// And one link's no more often than this, since each costs many messages.
const GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Challenge {
    tag: u8,
    slot: Slot,
    number: u64,
}

/// A link's last challenge.
struct Errand {
    challenge: Challenge,
    is_due: bool,
    free_at: Time,
    /// Those that lacked the set when it was last put, and those whose answers have yet to be passed back.
    lackers: BTreeSet<PeerId>,
    awaited: BTreeSet<PeerId>,
}

#[derive(Default)]
pub(super) struct Challenges {
    tag: u8,
    /// This node's last two, the newer first, and the links that have been sent that.
    own: [Option<Challenge>; 2],
    renew_at: Time,
    asked: BTreeSet<PeerId>,
    /// The answers that each link has brought, by signer, and which challenge each was to.
    brought: BTreeMap<PeerId, BTreeMap<PeerId, (BlockId, SetName)>>,
    errands: BTreeMap<PeerId, Errand>,
}

impl Challenges {
    pub fn new(tag: u8) -> Self {
        Self { tag, ..Self::default() }
    }

    /// This node's own sets have changed.
    pub fn start_again(&mut self) {
        *self = Self { errands: std::mem::take(&mut self.errands), ..Self::new(self.tag) };
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asked.remove(&peer);
        self.brought.remove(&peer);
        self.errands.remove(&peer);
    }

    /// The peer may have the set now, and whoever was told otherwise must hear so.
    pub fn on_rosters(&mut self, peer: PeerId) {
        self.errands.values_mut().for_each(|it| it.is_due |= it.lackers.contains(&peer));
    }

    /// Challenges these links, and says whether an answer has grown too old.
    pub fn tend(&mut self, cx: &mut Cx, links: &[PeerId], slot: Slot) -> bool {
        let is_due = cx.now >= self.renew_at;
        let may_expire = is_due && !self.brought.is_empty();
        if is_due {
            self.own = [None, self.own[0]];
            self.asked.clear();
            let kept = self.own[1].map(Challenge::block);
            self.brought
                .values_mut()
                .for_each(|it| it.retain(|_, (block, _)| Some(*block) == kept));
            self.brought.retain(|_, it| !it.is_empty());
        }
        for &link in links.iter().filter(|&&link| self.asked.insert(link)) {
            let own = self.own[0].get_or_insert_with(|| {
                self.renew_at = cx.now + RENEWAL;
                Challenge { tag: self.tag, slot, number: cx.rng.random() }
            });
            cx.send(link, own.message(true));
        }
        may_expire
    }

    /// Puts one challenge to the links that `lack` its sender's set, or did. It is drawn, so that where many wait
    /// each bearer puts others.
    pub fn put_one(&mut self, cx: &mut Cx, lack: impl Fn(PeerId) -> Vec<PeerId>) {
        let due = self.errands.iter_mut().filter(|(_, it)| it.is_due && it.free_at <= cx.now);
        let Some((&asker, errand)) = due.choose(&mut cx.rng) else { return };
        let lackers = BTreeSet::from_iter(lack(asker));
        errand.awaited = &lackers | &errand.lackers;
        (errand.lackers, errand.is_due, errand.free_at) = (lackers, false, cx.now + GAP);
        errand.awaited.iter().for_each(|&peer| cx.send(peer, errand.challenge.message(false)));
    }

    /// Says whether it may have been an answer. What makes no sense, or does not hold, is skipped.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        bytes: Bytes,
        config: &Config,
        members: &Membership,
        own_word: impl Fn(Slot) -> Option<SetName>,
    ) -> bool {
        let challenge = Challenge::read(self.tag, &bytes);
        match challenge {
            Some((challenge, true)) => self.take_errand(cx.now, peer, challenge),
            Some((challenge, false)) => {
                if let Some(word) = own_word(challenge.slot) {
                    let answer = Names::sign_name(config, challenge.block(), word);
                    cx.send(peer, answer.message_with_tag(self.tag));
                }
            }
            None => {
                if let Some(answer) = Names::read(bytes) {
                    self.on_answer(cx, peer, answer, config, members);
                }
            }
        }
        challenge.is_none()
    }

    fn take_errand(&mut self, now: Time, peer: PeerId, challenge: Challenge) {
        let (lackers, awaited) = Default::default();
        let new = Errand { challenge, is_due: true, free_at: now, lackers, awaited };
        let errand = self.errands.entry(peer).or_insert(new);
        (errand.challenge, errand.is_due) = (challenge, true);
    }

    fn on_answer(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        answer: Names,
        config: &Config,
        members: &Membership,
    ) {
        let (epoch, block) = (members.current_epoch(), answer.block);
        let [signed] = &answer.signatures[..] else { return };
        let Some(signer) = epoch.find(&signed.0).filter(|&it| Some(it) != members.me()) else {
            return;
        };
        if !answer.is_valid(&config.chain, signed) {
            return;
        }
        if signer == peer {
            for (&asker, errand) in &mut self.errands {
                if errand.challenge.block() == block && errand.awaited.remove(&peer) {
                    cx.send(asker, answer.message_with_tag(self.tag));
                }
            }
        } else if self.own.iter().flatten().any(|it| it.block() == block) {
            let earlier = self.brought.values_mut().filter_map(|it| it.get_mut(&signer));
            earlier.for_each(|(_, word)| *word = answer.set);
            let brought = self.brought.entry(peer).or_default();
            if brought.len() < MAX_BROUGHT || brought.contains_key(&signer) {
                brought.insert(signer, (block, answer.set));
            }
        }
    }

    /// Each signer's last word on this slot, if a link that `stands` has brought one.
    pub fn words(&self, stands: impl Fn(PeerId) -> bool, slot: Slot) -> BTreeMap<PeerId, SetName> {
        let brought = self.brought.iter().filter(|(link, _)| stands(**link)).flat_map(|(_, it)| it);
        let of_slot = brought.filter(|(_, (block, _))| block.slot == slot);
        of_slot.map(|(&signer, &(_, word))| (signer, word)).collect()
    }
}

impl Challenge {
    /// An answer is the [name](Names) of the signer's set for this slot, and for a root that no block or pledge has.
    fn block(self) -> BlockId {
        let mut root = [self.tag; 32];
        root[24..].copy_from_slice(&self.number.to_be_bytes());
        BlockId { slot: self.slot, root: Root::from_bytes(root) }
    }

    fn message(self, is_for_others: bool) -> Message {
        let mut bytes = self.slot.to_be_bytes().to_vec();
        bytes.put_u64(self.number);
        bytes.put_u8(is_for_others.into());
        Message::Optional(self.tag, bytes.into())
    }

    fn read(tag: u8, mut bytes: &[u8]) -> Option<(Self, bool)> {
        let challenge =
            Self { tag, slot: bytes.try_get_u64().ok()?, number: bytes.try_get_u64().ok()? };
        let [is_for_others] = *bytes else { return None };
        Some((challenge, is_for_others != 0))
    }
}
