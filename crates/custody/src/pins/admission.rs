//! Says whether validators will admit this node for a block's whole retention, so that they can fetch it here.
//!
//! That takes a set which has this node, and does not expire sooner. A node that lacks the set in force, as while its
//! chain replays, asks its peers whether it is a member.
//!
//! A leaver may owe pins for longer than the present retention, so a set is admitted for the retention under which it
//! was in force. Each disk notes its retention, and so a start with a lower one knows through which slots earlier pins
//! can last. A keeper's records can show later ones. The leaver's own word cannot count, so validators tell each other
//! of these slots, and new disks store what an honest one has told them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::repair::{Repair, Slots};
use swell_types::{Config, IndexSet, PeerId, Slot, Time, quorum};

use super::records::Records;
use crate::chain::{is_admitted_for, lacks_set_of, lasting_from, validator_key};
use crate::cx::Cx;
use crate::ledger::Retention;
use crate::{Admitting, DiskJob, Promise, SupplyError};

/// An answer is for the last live slot, so it outlasts this pause.
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Admission {
    /// The slot in whose set each linked peer has last said that it has this node.
    member_in: BTreeMap<PeerId, Slot>,
    ask_at: Time,
    /// The slots through which pins from a longer retention last, by each peer's word.
    prolonged: BTreeMap<PeerId, Slots>,
    /// Those slots by an honest peer's word, or by this disk's.
    vouched: Slots,
    /// What the disk has, once it has said so.
    stored: Option<Admitting>,
    witness_at: Time,
    /// This node's own word, as every link has been told it.
    told: Slots,
}

impl Admission {
    /// The disk has given the note of an earlier process, which had `reached` this slot.
    pub fn on_stored(&mut self, cx: &Cx, stored: Admitting, reached: Slot) {
        let calendar = cx.members.calendar();
        self.vouched = self.vouched.join(stored.prolonged);
        if stored.heights > calendar.kept() {
            // A disk that has lost its slot was no further than the chain is now.
            let reached = if reached > 0 { reached } else { cx.members.slot() };
            let end = calendar.after(reached, stored.heights + calendar.leeway + 1);
            let start = calendar.before(reached, stored.heights);
            self.vouched = self.vouched.join(Slots { start, end });
        }
        self.stored = Some(stored);
    }

    /// The disk has a claim of this slot from a longer retention, so other validators may have such claims too.
    pub fn on_longer_promise(&mut self, cx: &Cx, slot: Slot, promise: Promise) {
        let calendar = cx.members.calendar();
        let longest = calendar.span(Config::RETENTIONS.end() + calendar.leeway);
        let slots = if promise.may_be_longer { longest } else { promise.slots };
        if slots > calendar.span(calendar.kept()) {
            let end = calendar.after(slot.saturating_add(slots), 1);
            self.vouched = self.vouched.join(Slots { start: slot, end });
        }
    }

    /// The slots through which claims from a longer retention last, by this disk's word or an honest peer's.
    pub fn vouched(&self) -> Slots {
        self.vouched
    }

    fn store(&mut self, cx: &mut Cx) {
        let note = Admitting { heights: cx.members.calendar().kept(), prolonged: self.vouched };
        if self.stored.as_mut().is_some_and(|stored| std::mem::replace(stored, note) != note) {
            cx.disk(DiskJob::Admitting(note));
        }
    }

    /// Why a pin that counts from this slot would be out of the validators' reach, or might be.
    pub fn check(&self, cx: &Cx, slot: Slot) -> Result<(), SupplyError> {
        let members = cx.members;
        // After a restart its sets may be gone, and only its signing record tells a leaver from a joiner.
        let was_validator = members.me().is_some() || cx.config.last_recorded.is_some();
        let lacks_sets = members.me().is_some()
            && members.epoch_of(slot).is_some()
            && [slot, lasting_from(cx, slot)].into_iter().all(|slot| lacks_set_of(cx, slot));
        let latest = slot.max(cx.frontier());
        match () {
            _ if cx.is_follower() || self.is_member_at_peers(cx, lasting_from(cx, latest)) => {
                Ok(())
            }
            _ if was_validator && !is_admitted_for(cx, latest) => Err(SupplyError::LeftSet),
            _ if lacks_sets => Err(SupplyError::LacksSet),
            _ => Ok(()),
        }
    }

    /// True if an honest peer has this node in the set of this slot or a later one. A node that links to only a part of
    /// its set goes by most of its links.
    fn is_member_at_peers(&self, cx: &Cx, slot: Slot) -> bool {
        let said = self.member_in.iter().filter(|(_, said)| **said >= slot);
        let peers = IndexSet::from_iter(said.map(|(peer, _)| peer.0));
        let has_few_links = quorum::is_large(cx.quorum.epoch()) || cx.members.is_out_of_reach();
        cx.quorum.includes_honest(&peers)
            || cx
                .quorum
                .weight(&peers)
                .without(cx.quorum.epoch(), cx.members.me())
                .is_supermajority()
            || (has_few_links && 2 * peers.len() as usize > cx.live_peers().count())
    }

    pub fn on_tick(&mut self, cx: &mut Cx, records: &mut Records, retention: &Retention) {
        self.member_in.retain(|&peer, _| cx.is_live(peer));
        self.tick_prolonged(cx, records, retention);
        if cx.now >= self.ask_at && !cx.is_follower() && lacks_set_of(cx, cx.frontier()) {
            let peers = Vec::from_iter(cx.live_peers());
            self.ask_at = cx.now + ASK_EVERY;
            peers.into_iter().for_each(|peer| _ = cx.request(peer, Repair::AskMember));
        }
    }

    /// The slots through which validators' pins from a longer retention last.
    pub fn prolonged_pins(
        &mut self,
        cx: &Cx,
        records: &mut Records,
        retention: &Retention,
    ) -> Slots {
        if self.vouched.end <= retention.confirmed() {
            self.vouched = Slots::NONE;
        }
        let Slots { start, end } = self.vouched;
        let longest = cx.members.calendar().before(cx.members.slot(), *Config::RETENTIONS.end());
        records.prolonged(retention).join(Slots { start: start.max(longest), end })
    }

    fn tick_prolonged(&mut self, cx: &mut Cx, records: &mut Records, retention: &Retention) {
        let slots = self.prolonged_pins(cx, records, retention);
        if !self.vouched.is_empty() && cx.now >= self.witness_at {
            self.witness_at = cx.now + ASK_EVERY;
            records.witness(cx.now, self.vouched, retention);
        }
        self.store(cx);
        // A word that reaches further than this one does no harm.
        if self.told.join(slots) != self.told || slots.is_empty() {
            self.told = slots;
            cx.links.all.iter().for_each(|link| self.tell_prolonged(cx, link.peer));
        }
    }

    /// A new link is told before any list, so a new disk knows before it is ready.
    pub fn tell_prolonged(&self, cx: &mut Cx, peer: PeerId) {
        let slots = self.told;
        if !slots.is_empty() && validator_key(cx, peer).is_some() {
            cx.send(peer, Repair::Prolonged { slots });
        }
    }

    /// A peer has named the slots through which pins last. Returns true if an honest one has now named some.
    pub fn on_prolonged(&mut self, cx: &mut Cx, peer: PeerId, slots: Slots) -> bool {
        if validator_key(cx, peer).is_none() || self.prolonged.insert(peer, slots) == Some(slots) {
            return false;
        }
        self.prolonged.retain(|&peer, _| cx.members.admits(peer));
        let (epoch, words) = (cx.quorum.epoch(), || self.prolonged.iter());
        let start = quorum::honest_max(epoch, words().map(|(&peer, it)| (peer, Reverse(it.start))));
        let end = quorum::honest_max(epoch, words().map(|(&peer, it)| (peer, it.end)));
        let Some((Reverse(start), end)) = start.zip(end) else { return false };
        self.vouched = self.vouched.join(Slots { start, end });
        self.store(cx);
        true
    }

    pub fn on_member(&mut self, cx: &Cx, peer: PeerId, slot: Slot) {
        self.member_in.extend(validator_key(cx, peer).map(|_| (peer, slot)));
    }

    pub fn on_ask_member(cx: &mut Cx, peer: PeerId) {
        let Some(key) = validator_key(cx, peer) else { return };
        let is_member = |&slot: &Slot| {
            !lacks_set_of(cx, slot)
                && cx.members.epoch_of(slot).is_some_and(|set| set.find(&key).is_some())
        };
        if let Some(slot) =
            [*cx.members.live_slots().end(), cx.members.slot()].into_iter().find(is_member)
        {
            cx.answer(peer, Repair::Member { slot });
        }
    }
}
