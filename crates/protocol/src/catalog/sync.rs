//! Comparing lists of slots with peers, to learn of blocks that were missed.
//!
//! Every node asks a random peer now and then. A node that has just started asks several, and also
//! for every header that it signed itself: its disk may have forgotten some. It signs nothing until
//! they have answered. The answers also show whether this node's slot is far behind its peers'.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Catalog;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{Config, Header, IndexSet, PeerId, Slot, Time};

/// How often a peer is asked: four times in a slot of 6 s.
const SYNC_GAP: Duration = Duration::from_millis(1500);
/// One question covers this many heights. Where more are retained, every second question is for the
/// newest, and the others go through the rest.
const SPAN: u64 = 256;
/// A starting node is sent this many of its own headers, the newest. It can sign for no older slot.
const MAX_OWN: usize = 256;
/// A starting node may sign once this many peers that know of blocks have answered, since one may lie.
const INFORMED_ANSWERS: usize = 3;
/// It may also sign after this many answers of any kind. Peers that know of no block may have lost
/// their disks too.
const ANY_ANSWERS: usize = 16;
/// After this long, one answer is enough. With none it signs nothing, since no peer would get the block.
/// While no peer knows of any block, the wait begins again with each answer: links come slowly when many
/// nodes start at once, and the peer that remembers may be the last.
const PATIENCE: Duration = Duration::from_secs(3);
/// A header that reaches anybody reaches everybody within this long.
const HEADER_TIME: Duration = Duration::from_secs(1);
/// How many peers' slots are remembered. The node is behind if over three quarters of them are
/// ahead, which a third of liars bring about in 0.3% of samples.
const SLOT_SAMPLE: usize = 8;

pub(crate) struct Sync {
    started_at: Time,
    /// The peers whose answer is awaited. There is one for each link at most.
    asked: BTreeSet<PeerId>,
    /// The peers that have answered since the start, until there are enough.
    answered: BTreeSet<PeerId>,
    /// How many of those knew of a block.
    informed: usize,
    answered_at: Time,
    is_synced: bool,
    asked_at: Time,
    ask_at: Time,
    /// How many questions there have been since it was synced.
    questions: u64,
    /// The current slots of the last peers that answered.
    peer_slots: VecDeque<(PeerId, Slot)>,
}

impl Sync {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            asked: BTreeSet::new(),
            answered: BTreeSet::new(),
            informed: 0,
            answered_at: now,
            is_synced: false,
            asked_at: now,
            ask_at: now,
            questions: 0,
            peer_slots: VecDeque::new(),
        }
    }

    /// Whether enough peers have said what this node signed before it started.
    pub fn is_synced(&self) -> bool {
        self.is_synced
    }

    /// Whether this node may have published within `span` before it started, with its peers yet to
    /// say so. A chain that tells the slots may not yet have told the true one.
    pub fn may_have_published(
        &self,
        now: Time,
        span: Duration,
        config: &Config,
        peers: &Peers,
    ) -> bool {
        // Signing twice is worse than passing the cap, so only signing waits for a peer that remembers.
        let is_chain_new = self.informed == 0 && self.answered.len() >= INFORMED_ANSWERS;
        let is_settled = (self.is_synced || is_chain_new) && now - self.started_at >= HEADER_TIME;
        !is_settled && (!config.slots_follow_clock || peers.members.could_have_published(span))
    }

    /// Whether most peers are in a slot whose blocks this node would not yet take.
    pub fn is_behind(&self, peers: &Peers) -> bool {
        let last_live = *peers.members.live_slots().end();
        let ahead = self.peer_slots.iter().filter(|&&(_, slot)| slot > last_live).count();
        4 * ahead > 3 * self.peer_slots.len()
    }

    /// Asks as many peers as are due.
    pub fn tend(&mut self, cx: &mut Cx, catalog: &Catalog, peers: &Peers) {
        self.review(cx.now, peers);
        let count = if self.is_synced {
            usize::from(cx.now >= self.ask_at)
        } else if self.answered.len() > self.informed {
            ANY_ANSWERS - self.answered.len()
        } else {
            INFORMED_ANSWERS - self.informed
        };
        if count == 0 {
            return;
        }
        self.questions += u64::from(self.is_synced);
        let first = self.first_to_ask(&peers.members);
        let known = known_from(first, catalog, &peers.members);
        let is_new = |peer: &PeerId| !self.asked.contains(peer) && !self.answered.contains(peer);
        for peer in peers.links.live().filter(is_new).choose_multiple(&mut cx.rng, count) {
            self.asked.insert(peer);
            self.asked_at = cx.now;
            self.ask_at = cx.now + SYNC_GAP;
            cx.send(peer, Message::Sync { first, known: known.clone(), own: !self.is_synced });
        }
    }

    fn first_to_ask(&self, members: &Membership) -> Slot {
        let (calendar, last) = (members.calendar(), *members.live_slots().end());
        let older_spans = calendar.distance(members.oldest_slot(), last) / SPAN;
        let turn =
            (self.questions / 2).checked_rem(older_spans).filter(|_| self.questions % 2 == 1);
        let spans = 1 + turn.map_or(0, |turn| turn + 1);
        calendar.before(last, spans * SPAN - 1).max(members.oldest_slot())
    }

    /// Whether `slot` is past retention for most peers. They may lie, so this is only for a client's advice.
    pub fn has_expired(&self, slot: Slot, members: &Membership) -> bool {
        let calendar = members.calendar();
        let is_past = |&&(_, theirs): &&(_, Slot)| slot < calendar.oldest_for_clients(theirs);
        4 * self.peer_slots.iter().filter(is_past).count() > 3 * self.peer_slots.len()
    }

    /// The peer's `slot` is left out if it could have got itself asked by dialling in.
    pub fn on_synced(
        &mut self,
        now: Time,
        peer: PeerId,
        slot: Option<Slot>,
        has_blocks: bool,
        peers: &Peers,
    ) {
        if !self.asked.remove(&peer) {
            return;
        }
        if let Some(slot) = slot {
            self.peer_slots.retain(|&(other, _)| other != peer);
            self.peer_slots.truncate(SLOT_SAMPLE - 1);
            self.peer_slots.push_front((peer, slot));
        }
        self.answered.insert(peer);
        self.answered_at = now;
        self.informed += usize::from(has_blocks);
        self.review(now, peers);
    }

    /// A peer relays a block, so its own slot is about that block's. If that is ahead of ours, the
    /// next peer is asked sooner.
    pub fn on_announce(&mut self, peer: PeerId, slot: Slot, peers: &Peers) {
        if slot > *peers.members.live_slots().end() {
            self.ask_at = self.ask_at.min(self.asked_at + SYNC_GAP / 3);
            for (_, known) in self.peer_slots.iter_mut().filter(|(other, _)| *other == peer) {
                *known = slot.max(*known);
            }
        }
    }

    /// Decides whether enough peers have answered.
    fn review(&mut self, now: Time, peers: &Peers) {
        let rosters = peers.members.epochs().iter().map(|epoch| epoch.roster().validators().len());
        let others = rosters.max().unwrap_or(1) - 1;
        let since = if self.informed == 0 { self.answered_at } else { self.started_at };
        self.is_synced |= self.informed >= INFORMED_ANSWERS
            || self.answered.len() >= others.min(ANY_ANSWERS)
            || (now - since > PATIENCE && !self.answered.is_empty());
        if self.is_synced {
            self.answered.clear();
        }
    }

    /// A question on a connection that has ended went with it.
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asked.remove(&peer);
    }

    /// Answers a peer's [`Message::Sync`].
    pub fn answer(
        cx: &mut Cx,
        peer: PeerId,
        (first, known, own): (Slot, &IndexSet, bool),
        catalog: &Catalog,
        peers: &Peers,
    ) {
        let calendar = peers.members.calendar();
        let is_lacked =
            |header: &Header| !known.contains(calendar.distance(first, header.slot) as u32);
        let asked = catalog.in_slots(calendar.until(first, SPAN - 1));
        let lacked = asked.filter(|record| record.is_for_all() && is_lacked(&record.header));
        let mut headers: Vec<Header> = lacked.map(|record| record.header).collect();
        if let Some(key) = peers.members.key_of(peer).filter(|_| own) {
            let all = catalog.in_slots(0..=Slot::MAX).map(|record| record.header);
            headers.extend(all.rev().filter(|header| header.proposer == key).take(MAX_OWN));
            headers.sort_by_key(Header::id);
            headers.dedup();
        }
        for batch in headers.chunks(Message::MAX_BATCH) {
            cx.send(peer, Message::Headers(batch.to_vec()));
        }
        let has_blocks = catalog.iter().next().is_some();
        cx.send(peer, Message::Synced { slot: peers.members.slot(), has_blocks });
    }

    pub fn check_invariants(&self, peers: &Peers) {
        assert!(self.asked.iter().all(|&peer| peers.links.get(peer).is_some()));
        assert!(self.answered.len() < ANY_ANSWERS && self.peer_slots.len() <= SLOT_SAMPLE);
    }
}

/// The heights, counted from that of `first`, for which this node wants no header: it has one, or
/// could not judge one.
fn known_from(first: Slot, catalog: &Catalog, members: &Membership) -> IndexSet {
    let calendar = members.calendar();
    let is_known = |&offset: &u64| {
        let round = members.last_round(calendar.height(first).saturating_add(offset));
        round.is_none_or(|slot| catalog.blocks_of(slot).next().is_some())
    };
    (0..SPAN).filter(is_known).map(|offset| offset as u32).collect()
}

#[cfg(test)]
mod tests;
