//! Whether a proposer has no block for a past slot, or only has not been heard.
//!
//! A quorum's lists show that a slot has no certified block yet. But a proposer that is cut off, or whose chain lags, can
//! still bring one. That is ruled out once it has named a slot that is too late to sign in, and its list has been read
//! since. A follower has both from an upstream.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::lookup::Lookup;
use swell_types::wire::repair::Slots;
use swell_types::{PeerId, PublicKey, Slot, Time, quorum};

use super::parts::Parts;
use crate::cx::{Cx, Env};
use crate::links;

/// A proposer has this long to answer. A reader of many slots must not fall behind, and *missing* is never wrong.
const PATIENCE: Duration = Duration::from_millis(1500);
/// It has a quarter of that if its slot is this old, since the reader is behind already.
const OLD: Duration = Duration::from_secs(30);
/// One that has stayed silent is not waited for again, unless nobody has asked about it for this long.
const SILENCE_MEMORY: Duration = Duration::from_secs(30);
/// Peers are asked about one proposer this often at most.
const ASK_GAP: Duration = Duration::from_millis(100);

/// The word of a proposer, or of an upstream, that the proposer can sign for no slot before some slot.
#[derive(Clone, Copy, Debug)]
struct Word {
    peer: PeerId,
    before: Slot,
    /// An upstream has no word of earlier slots than this.
    from: Option<Slot>,
    at: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Inquiry {
    /// The slot that has waited longest, and since when.
    oldest: (Slot, Time),
    asked_at: Time,
    sent_at: Option<Time>,
    /// It counts once its peer's list has been read.
    word: Option<Word>,
    /// This node has each of the proposer's headers before this slot.
    known_before: Slot,
    /// But not of those before this one, for which a twin of the process that has answered may have signed.
    known_from: Slot,
    is_silent: bool,
}

/// There is one inquiry for each admitted validator at most.
#[derive(Clone, Debug, Default)]
pub struct Closing(BTreeMap<PublicKey, Inquiry>);

/// True if this node and a validator would have a link if they could reach each other, and have none.
fn is_gone(cx: &Env, peer: PeerId) -> bool {
    let (members, set) = (cx.members, cx.members.current_epoch());
    let both_hidden = members.is_out_of_reach() && members.is_hidden(peer);
    let may_lack_link =
        quorum::is_large(set) || cx.is_follower() || members.is_outside() || both_hidden;
    !may_lack_link && set.validator(peer).is_some() && cx.link(peer).is_none()
}

impl Parts {
    fn known(&self, inquiry: &Inquiry) -> Slots {
        let known = Slots { start: inquiry.known_from, end: inquiry.known_before };
        let read =
            inquiry.word.and_then(|word| Some((word, self.keeper.list_of(word.peer, word.at)?)));
        read.map_or(known, |(word, list)| Slots {
            start: known.start.max(word.from.unwrap_or(list.twin_before)),
            end: known.end.max(word.before),
        })
    }

    /// True if this node has any header that a proposer will ever have for a slot, and false if the proposer is silent.
    pub fn has_heard_proposer(&self, cx: &Env, slot: Slot, key: PublicKey) -> Option<bool> {
        let Some(peer) = cx.members.find(&key) else {
            return Some(true);
        };
        let inquiry = self.closing.0.get(&key)?;
        let known = self.known(inquiry);
        if known.contains(slot) || cx.members.has_slot(slot, &key) == Some(false) {
            return Some(true);
        }
        (slot < known.start || is_gone(cx, peer) || inquiry.is_silent).then_some(false)
    }

    /// Takes the next step towards that answer.
    pub fn ask_proposer(&mut self, cx: &mut Cx, slot: Slot, key: PublicKey) {
        let (members, Some(peer)) = (cx.members, cx.members.find(&key)) else { return };
        let new = Inquiry { oldest: (slot, cx.now), ..Inquiry::default() };
        let mut it = self.closing.0.get(&key).copied().unwrap_or(new);
        let first_signable = |slot| members.calendar().before(slot, members.leeway() - 1);
        let idle = cx.now - it.asked_at;
        let Slots { start, end } = self.known(&it);
        (it.known_from, it.known_before, it.asked_at) = (start, end, cx.now);
        if key == members.key() {
            (it.known_from, it.known_before) =
                (self.keeper.twin_before(), first_signable(members.slot()));
        }
        it.word.take_if(|word| word.before <= it.known_before || cx.now - word.at >= PATIENCE);
        it.is_silent &= it.oldest.0 >= it.known_before;
        if it.oldest.0 < it.known_before || idle >= PATIENCE {
            it.oldest = (slot, cx.now);
        }
        let said = self.monitor.slot_of(peer).map(|(slot, at)| Word {
            peer,
            before: first_signable(slot),
            from: None,
            at,
        });
        it.word = it.word.or(said.filter(|word| word.before > slot.max(it.known_before)));
        let patience = if slot < members.first_slot_within(OLD) { PATIENCE / 4 } else { PATIENCE };
        it.is_silent = (it.is_silent && it.word.is_none()) || cx.now - it.oldest.1 >= patience;
        match it.word {
            _ if slot < it.known_before || key == members.key() => {}
            Some(word) => self.keeper.read_list(cx, word.peer, word.at),
            None if it.sent_at.is_some_and(|at| cx.now - at < ASK_GAP) => {}
            None if cx.is_follower() => {
                it.sent_at = Some(cx.now);
                for link in cx.sources().filter(|link| links::has_room(link)) {
                    cx.send(link.peer, Lookup::AskPassed { proposer: key, slot });
                }
            }
            None => {
                it.sent_at = Some(cx.now);
                self.monitor.poll(cx, peer);
            }
        }
        self.closing.0.insert(key, it);
    }

    pub fn on_ask_passed(&mut self, cx: &mut Cx, peer: PeerId, proposer: PublicKey, slot: Slot) {
        if links::is_follower(peer) && slot < *cx.members.live_slots().start() {
            self.ask_proposer(cx, slot, proposer);
            let slots = self.closing.0.get(&proposer).map_or(Slots::NONE, |it| self.known(it));
            if slot < slots.end && !cx.is_clogged(peer) {
                cx.send(peer, Lookup::Passed { proposer, slots });
            }
        }
    }
}

impl Closing {
    pub fn on_passed(&mut self, cx: &Env, peer: PeerId, proposer: PublicKey, slots: Slots) {
        let (from, before) = (Some(slots.start), slots.end);
        if let Some(it) =
            self.0.get_mut(&proposer).filter(|it| cx.is_follower() && before > it.known_before)
        {
            it.word.get_or_insert(Word { peer, before, from, at: cx.now });
        }
    }

    pub fn on_tick(&mut self, cx: &Env) {
        // A chain that replays opens its slots again.
        let last = *cx.members.live_slots().end();
        self.0.retain(|_, it| {
            cx.now - it.asked_at < SILENCE_MEMORY
                && (it.known_before <= last || cx.now - it.asked_at < PATIENCE)
        });
    }
}
