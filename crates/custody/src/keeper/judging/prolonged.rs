//! Keeps each listed block for as long as an honest peer owes it, even if this node's retention is shorter.
//!
//! An emptied node cannot know under which retention it has confirmed a block. So every listed term states one, and
//! it is part of the block's digest: peers go on listing the block until this node keeps it as long.
//!
//! A liar's term would fill the disk and hold up a drain. So a term counts only if peers that cannot all be liars
//! have stated terms, of any blocks, that end no sooner. A follower also takes one upstream's word, in a bounded room.

use std::cmp::Reverse;
use std::time::Duration;

use swell_types::quorum::Weight;
use swell_types::{Claim, Header, IndexSet, PeerId, PublicKey, Slot, Term};

use crate::cx::Cx;
use crate::keeper::Keeper;
use crate::keeper::supplies::weight;
use crate::ledger::Left;

/// A prolonged term may have only slots left. Its header is judged as if it had this much time.
const NOMINAL_TIME: Duration = Duration::from_secs(10);

/// A term that outlasts this node's retention, and that it believes.
#[derive(Clone, Copy)]
pub(in crate::keeper) struct LongerTerm {
    left: Left,
    /// The upstream on whose word alone it rests.
    trusted: Option<PublicKey>,
}

impl LongerTerm {
    /// The time for which the block counts as owed when its header is judged.
    pub fn time(self) -> Duration {
        self.left.time.max(NOMINAL_TIME)
    }
}

/// True if these peers cannot all be liars, or are those on whom this node must rely.
fn are_credible(cx: &Cx, slot: Slot, peers: &IndexSet) -> bool {
    if cx.is_follower() {
        return peers.len() as usize == cx.config.upstreams.len();
    }
    let then = cx.members.epoch_of(slot).map(|set| Weight::of(set, peers.iter().map(PeerId)));
    cx.quorum.includes_honest(peers)
        || then.is_some_and(Weight::includes_honest)
        || cx.quorum.weight(peers).without(cx.quorum.epoch(), cx.members.me()).is_supermajority()
}

impl Keeper {
    /// Notes a peer's term for a block. Gives it if it is believed, and longer than the one that the ledger has.
    pub(in crate::keeper) fn longer_term(
        &mut self,
        cx: &Cx,
        peer: PeerId,
        header: &Header,
        term: Term,
    ) -> Option<LongerTerm> {
        let (left, block) = (Some(Left::of(term)).filter(|it| it.is_stated())?, header.id());
        let (slot, until) = (self.ledger.retention.owed_slot(term)?, cx.now + left.time);
        let latest = self.on_trust.stated_ends.entry(peer).or_default();
        *latest = (latest.0.max(slot), latest.1.max(until));
        let has_slots = slot >= cx.members.calendar().oldest_for_clients(cx.frontier());
        let mut leases = self.ledger.get(block.root).into_iter().flat_map(|it| it.leases_of(block));
        if leases.any(|it| it.is_prolonged && it.owed_slot() >= Some(slot))
            || (!has_slots && left.time < super::LEAST_LEFT)
        {
            return None;
        }
        drop(leases);
        let believed = match self.credible_time(cx, header.slot, slot) {
            Some(time) => {
                LongerTerm { left: Left { time: time.min(left.time), ..left }, trusted: None }
            }
            None => {
                let key = *cx.config.upstreams.get(peer.index())?;
                let has_room = self.has_room_on_trust(cx, key, block.root);
                has_room.then_some(LongerTerm { left, trusted: Some(key) })?
            }
        };
        if has_slots {
            self.ledger.tombstones.reopen(block.root);
        }
        Some(believed).filter(|it| has_slots || it.left.time >= super::LEAST_LEFT)
    }

    /// The longest time that credible peers have stated, if their terms reach as far as the retention of `owed_slot`.
    fn credible_time(&self, cx: &Cx, slot: Slot, owed_slot: Slot) -> Option<Duration> {
        let ends = self.on_trust.stated_ends.iter().filter(|(_, end)| end.0 >= owed_slot);
        let mut ends = Vec::from_iter(ends.map(|(peer, end)| (Reverse(end.1), peer.0)));
        ends.sort_unstable();
        let too_few = ends.partition_point(|last| {
            let peers = ends.iter().take_while(|&it| it <= last).map(|it| it.1);
            !are_credible(cx, slot, &peers.collect())
        });
        ends.get(too_few).map(|&(Reverse(until), _)| until - cx.now)
    }

    /// Gives a block its longer term, if the ledger has taken the header.
    pub(in crate::keeper) fn prolong(&mut self, cx: &mut Cx, header: Header, term: LongerTerm) {
        let (block, left_ms) = (header.id(), term.left.to_ms());
        let entry = self.ledger.get(block.root);
        let Some(entry) = entry.filter(|it| it.leases_of(block).next().is_some()) else { return };
        let is_accepted = entry.accepted(block).is_some();
        let is_header_only = entry.leases_of(block).all(|lease| lease.is_header_only);
        if let Some(key) = term.trusted {
            self.take_on_trust(cx, key, block.root, weight(cx, header.commitment));
        }
        if is_header_only {
            let claim = Claim::Copied { header, left_ms, is_accepted };
            self.ledger.claim_header(cx.now, header.commitment, claim);
        } else {
            self.claim_copy(cx, header, left_ms, is_accepted);
        }
    }
}
