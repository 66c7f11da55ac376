//! Whether a proposer has no block for a past slot, or only has not been heard.
//!
//! A quorum's lists show that a slot has no certified block yet. But a proposer that is cut off, or whose chain lags, can
//! still bring one. Only its own *word* rules that out: a signed range of slots that it has passed without a block.
//! The signer must first have given those slots up. Relays and upstreams pass the word on. They can withhold it, but cannot forge it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_types::seam::Command;
use swell_types::wire::lookup::{Lookup, Turn};
use swell_types::wire::repair::Slots;
use swell_types::{
    Checked, Dropped, Header, Membership, Offence, PeerId, PublicKey, Signature, Slot, Time, quorum,
};

use super::Custody;
use super::parts::Parts;
use crate::cx::{Cx, Env};
use crate::links;

/// A proposer has this long to answer. A reader of many slots must not fall behind, and *missing* is never wrong.
const PATIENCE: Duration = Duration::from_millis(1500);
/// One that has stayed silent before has this long, and two round trips.
const BRIEF_PATIENCE: Duration = Duration::from_millis(20);
/// Words and silences are remembered for this long.
const MEMORY: Duration = Duration::from_secs(30);
/// A question is sent this often at most.
const ASK_GAP: Duration = Duration::from_millis(100);
/// So many relays are asked at once.
const RELAYS: usize = 3;
/// A word covers so many slots at most, and so many words of each proposer are kept: one for each reader.
const SLOTS_PER_WORD: u64 = 64;
const MAX_WORDS: usize = 1024;
/// With so many open questions, a peer's next is answered with [`Turn::Unknown`].
const MAX_QUESTIONS: usize = 4096;

#[derive(Clone, Copy, Debug)]
struct Word {
    slots: Slots,
    signature: Signature,
    at: Time,
}

/// It is open for one [`PATIENCE`], and given up for another. That ends its way round a ring of followers.
#[derive(Clone, Debug, Default)]
struct Question {
    began_at: Time,
    sent_at: Option<Time>,
    /// The peers that have been asked, and have yet to answer.
    asked: BTreeSet<PeerId>,
    /// The peers that wait for the answer.
    askers: BTreeSet<PeerId>,
}

#[derive(Clone, Debug, Default)]
pub struct Closing {
    /// Each admitted validator's latest words, oldest first.
    words: BTreeMap<PublicKey, VecDeque<Word>>,
    /// When a question about each was last given up.
    silent: BTreeMap<PublicKey, Time>,
    questions: BTreeMap<(PublicKey, Slot), Question>,
    /// The slots that the signer has yet to be asked for.
    to_pass: VecDeque<Slots>,
}

impl Custody {
    /// Past slots in which the ledger has no block of this key, and which the signer should give up.
    pub fn poll_pass(&mut self) -> Option<Slots> {
        self.parts.closing.to_pass.pop_front()
    }

    /// The signer has given up these slots for good, and no other process can have signed them.
    pub fn on_given_up(&mut self, now: Time, members: &Membership, slots: Slots) {
        self.run(now, members, |parts, cx| parts.give_word(cx, slots));
    }
}

impl Closing {
    fn word(&self, key: PublicKey, slot: Slot) -> Option<&Word> {
        self.words.get(&key)?.iter().find(|word| word.slots.contains(slot))
    }

    fn keep(&mut self, key: PublicKey, word: Word) {
        let words = self.words.entry(key).or_default();
        words.push_back(word);
        words.drain(..words.len().saturating_sub(MAX_WORDS));
        self.silent.remove(&key);
    }

    pub fn on_tick(&mut self, cx: &Env) {
        self.questions.retain(|&(key, slot), it| {
            let age = cx.now - it.began_at;
            let mut words = self.words.get(&key).into_iter().flatten();
            if age >= PATIENCE && !it.asked.is_empty() && !words.any(|it| it.slots.contains(slot)) {
                self.silent.insert(key, cx.now);
            }
            age < 2 * PATIENCE
        });
        self.silent.retain(|_, at| cx.now - *at < MEMORY);
        // A chain that replays opens its slots again.
        let last = *cx.members.live_slots().end();
        self.words.retain(|_, words| {
            words
                .retain(|it| cx.now - it.at < if it.slots.end <= last { MEMORY } else { PATIENCE });
            !words.is_empty()
        });
    }
}

/// True if this node's slot is far beyond any that its peers have named.
fn has_jumped(cx: &Env) -> bool {
    let calendar = cx.members.calendar();
    cx.view.named < calendar.before(cx.members.slot(), calendar.retained() / 4)
        && !quorum::is_own(cx.members)
}

/// Whom to ask for a proposer's word. All nodes may want the same one, so it is not dialled.
fn sources(cx: &mut Cx, proposer: PeerId, may_relay: bool) -> Vec<PeerId> {
    if cx.is_follower() {
        cx.sources().filter(|link| links::has_room(link)).map(|link| link.peer).collect()
    } else if cx.link(proposer).is_some_and(links::has_room) {
        vec![proposer]
    } else if may_relay && Some(proposer) != cx.members.me() {
        cx.relays_to(proposer).into_iter().map(|link| link.peer).choose_multiple(cx.rng, RELAYS)
    } else {
        Vec::new()
    }
}

impl Parts {
    fn header_of(&self, cx: &Env, slot: Slot, key: PublicKey) -> Option<Header> {
        let blocks = self.keeper.blocks(None, Some(slot), usize::MAX, cx.members);
        blocks.into_iter().filter_map(|it| it.0).find(|header| header.proposer == key)
    }

    /// True if this node has any header that a proposer will ever have for a slot, and false if the proposer is silent.
    pub fn has_heard_proposer(&self, cx: &Env, slot: Slot, key: PublicKey) -> Option<bool> {
        let is_closed = self.keeper.is_closed(cx, slot, self.monitor.passed_at(cx.members, slot));
        if cx.members.find(&key).is_none() || cx.members.has_slot(slot, &key) == Some(false) {
            return is_closed.then_some(true);
        } else if self.header_of(cx, slot, key).is_some() {
            return Some(true);
        } else if let Some(word) = self.closing.word(key, slot) {
            // A proposer that lies may have a certified block all the same.
            return (is_closed || !self.keeper.may_have_missed(cx, word.at)).then_some(true);
        }
        let question = self.closing.questions.get(&(key, slot))?;
        let rtt = question.asked.iter().filter_map(|&peer| cx.link(peer)?.rtt).max();
        let patience = match self.closing.silent.contains_key(&key) {
            true => PATIENCE.min(BRIEF_PATIENCE + 2 * rtt.unwrap_or_default()),
            false => PATIENCE,
        };
        (question.asked.is_empty() || cx.now - question.began_at >= patience).then_some(false)
    }

    /// Takes the next step towards that answer.
    pub fn ask_proposer(&mut self, cx: &mut Cx, slot: Slot, key: PublicKey) {
        if self.has_heard_proposer(cx, slot, key) == Some(true) {
        } else if self.closing.word(key, slot).is_some() {
            self.keeper.check(cx);
        } else {
            self.ask(cx, None, key, slot);
        }
    }

    /// Seeks a proposer's word for a peer, or for this node.
    pub fn ask(&mut self, cx: &mut Cx, asker: Option<PeerId>, key: PublicKey, slot: Slot) {
        let Some(proposer) = cx.members.find(&key) else { return };
        let is_known = self.turn(cx, key, slot) != Turn::Unknown;
        let is_own = key == cx.members.key() && !is_known && self.may_give_word(cx, slot);
        // A peer's question shows that the slot has passed there too.
        let may_pass = is_own && (asker.is_some() || !has_jumped(cx));
        let unused = if may_pass { self.unused_from(cx, slot) } else { Slots::NONE };
        if asker.is_some() && is_own && unused.is_empty() {
            // The peer asks again.
            return;
        }
        let questions = &mut self.closing.questions;
        if asker.is_some() && questions.len() >= MAX_QUESTIONS {
            cx.command(Command::Dropped(Dropped::Request));
            return self.answer(cx, asker, key, slot);
        }
        let new = Question { began_at: cx.now, ..Question::default() };
        let it = questions.entry((key, slot)).or_insert(new);
        let is_given_up = asker.is_some() && cx.now - it.began_at >= PATIENCE;
        let is_due = !is_known && it.sent_at.is_none_or(|at| cx.now - at >= ASK_GAP);
        if is_due && !unused.is_empty() {
            it.sent_at = Some(cx.now);
            it.asked.insert(proposer);
            self.closing.to_pass.push_back(unused);
        } else if is_due && !is_given_up {
            // A validator's question is relayed once.
            for peer in sources(cx, proposer, asker.is_none_or(links::is_follower)) {
                it.sent_at = Some(cx.now);
                it.asked.insert(peer);
                cx.send(peer, Lookup::AskPassed { proposer: key, slot });
            }
        }
        if is_known || is_given_up || it.asked.is_empty() {
            self.answer(cx, asker, key, slot);
        } else {
            it.askers.extend(asker);
        }
    }

    /// False if this process will never know that its key has no block for a slot.
    fn may_give_word(&self, cx: &Env, slot: Slot) -> bool {
        let from = self.keeper.sole_proposer_from(cx);
        (slot >= from && !self.keeper.absence().contains(slot))
            || from == Slot::MAX
            || self.keeper.has_broken_off(cx, slot)
    }

    /// The past slots from one on in which this key has no block, as far as this process can know that.
    fn unused_from(&self, cx: &Env, slot: Slot) -> Slots {
        let members = cx.members;
        let count = match slot >= self.keeper.sole_proposer_from(cx) {
            true => SLOTS_PER_WORD,
            false => self.keeper.has_broken_off(cx, slot).into(),
        };
        let first_signable = members.calendar().before(members.slot(), members.leeway() - 1);
        // This node's own slot may be false, so the word covers no further slot than peers have passed too.
        let passed = cx.view.proven.max(slot.saturating_add(1));
        let end = first_signable.min(slot.saturating_add(count)).min(passed);
        let slots = self.keeper.until_own_header(cx, Slots { start: slot, end });
        // A node whose slot is wrong may come back to this one.
        let is_in_step = cx.view.is_caught_up(members) && !cx.view.is_ahead;
        if is_in_step && self.keeper.is_in_touch(cx) { slots } else { Slots::NONE }
    }

    /// Signs that this key has no block in these slots, and tells those who wait.
    fn give_word(&mut self, cx: &mut Cx, slots: Slots) {
        let (key, slots) = (cx.members.key(), self.keeper.until_own_header(cx, slots));
        if slots.is_empty() {
            return;
        }
        let signature = cx.config.key.sign(&Turn::signed_bytes(&cx.config.chain, slots));
        self.closing.keep(key, Word { slots, signature, at: cx.now });
        let open = self.closing.questions.range((key, slots.start)..(key, slots.end));
        for slot in Vec::from_iter(open.map(|it| it.0.1)) {
            self.close_question(cx, key, slot);
        }
    }

    fn close_question(&mut self, cx: &mut Cx, key: PublicKey, slot: Slot) {
        if let Some(it) = self.closing.questions.get_mut(&(key, slot)) {
            it.asked.clear();
            let askers = std::mem::take(&mut it.askers);
            self.answer(cx, askers, key, slot);
        }
    }

    fn turn(&self, cx: &Env, key: PublicKey, slot: Slot) -> Turn {
        match (self.header_of(cx, slot, key), self.closing.word(key, slot)) {
            (Some(header), _) => Turn::Taken { header: Box::new(header) },
            (None, Some(&Word { slots, signature, .. })) => Turn::Unused { slots, signature },
            (None, None) => Turn::Unknown,
        }
    }

    fn answer(
        &self,
        cx: &mut Cx,
        askers: impl IntoIterator<Item = PeerId>,
        proposer: PublicKey,
        slot: Slot,
    ) {
        let turn = self.turn(cx, proposer, slot);
        for peer in askers {
            if !cx.is_clogged(peer) {
                cx.send(peer, Lookup::Passed { proposer, slot, turn: turn.clone() });
            }
        }
    }

    /// Each question is worth one signature check.
    pub fn on_passed(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        key: PublicKey,
        slot: Slot,
        turn: &Turn,
    ) {
        let question = self.closing.questions.get_mut(&(key, slot));
        if !question.is_some_and(|it| it.asked.remove(&peer)) {
            return;
        }
        match *turn {
            Turn::Taken { ref header } => match Checked::header(**header, &cx.config.chain) {
                Some(header) => self.keeper.on_header(cx, header),
                None => cx.command(Command::Ban(peer, Offence::BadHeader)),
            },
            Turn::Unused { slots, signature } if self.closing.word(key, slot).is_none() => {
                let bytes = Turn::signed_bytes(&cx.config.chain, slots);
                match slots.contains(slot) && key.signed(&bytes, &signature) {
                    true => self.closing.keep(key, Word { slots, signature, at: cx.now }),
                    false => cx.command(Command::Ban(peer, Offence::Malformed)),
                }
            }
            Turn::Unused { .. } | Turn::Unknown => {}
        }
        let is_known = self.turn(cx, key, slot) != Turn::Unknown;
        if is_known
            || self.closing.questions.get(&(key, slot)).is_some_and(|it| it.asked.is_empty())
        {
            self.close_question(cx, key, slot);
        }
    }
}
