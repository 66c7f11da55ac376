//! Keeps each listed block for as long as an honest peer owes it, even if this node's retention is shorter.
//!
//! An emptied node cannot know under which retention it has confirmed a block. So every listed term states one, and
//! it is part of the block's digest: peers go on listing the block until this node keeps it as long.
//!
//! A liar's term would fill the disk and hold up a drain. So a term counts only if peers that cannot all be liars
//! have stated terms, of any blocks, that end no sooner. A follower also takes one upstream's word, in a bounded room.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::{Claim, Header, PeerId, PublicKey, Slot, Term, Time};

use super::Headers;
use super::judging::LEAST_LEFT;
use crate::catch_up::Attendance;
use crate::cx::Cx;
use crate::holdings::{Holdings, weight};
use crate::ledger::Left;

/// A prolonged term may have only slots left. Its header is judged as if it had this much time.
const NOMINAL_TIME: Duration = Duration::from_secs(10);

/// A term that outlasts this node's retention, and that it believes.
#[derive(Clone, Copy)]
pub struct LongerTerm {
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

/// The latest end, in slots and in time, of the terms from a longer retention that each peer has listed.
#[derive(Clone, Debug, Default)]
pub struct StatedEnds(BTreeMap<PeerId, (Slot, Time)>);

impl StatedEnds {
    /// The longest time that credible peers have stated, if their terms reach as far as the retention of `owed_slot`.
    fn longest_credible(&self, cx: &Cx, slot: Slot, owed_slot: Slot) -> Option<Duration> {
        let ends = self.0.iter().filter(|(_, end)| end.0 >= owed_slot);
        let mut ends = Vec::from_iter(ends.map(|(peer, end)| (Reverse(end.1), peer.0)));
        ends.sort_unstable();
        let too_few = ends.partition_point(|last| {
            let peers = ends.iter().take_while(|&it| it <= last).map(|it| it.1);
            !cx.authority().are_credible(cx, slot, &peers.collect())
        });
        ends.get(too_few).map(|&(Reverse(until), _)| until - cx.now)
    }
}

impl Headers {
    /// Notes a peer's term for a block. Gives it if it is believed, and longer than the one that the ledger has.
    pub fn longer_term(
        &mut self,
        cx: &Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        header: &Header,
        term: Term,
    ) -> Option<LongerTerm> {
        let (left, block) = (Some(Left::of(term)).filter(|it| it.is_stated())?, header.id());
        let (slot, until) = (holdings.ledger.retention.owed_slot(term)?, cx.now + left.time);
        let latest = self.stated_ends.0.entry(peer).or_default();
        *latest = (latest.0.max(slot), latest.1.max(until));
        let has_slots = slot >= cx.members.calendar().oldest_for_clients(cx.frontier());
        let mut leases =
            holdings.ledger.get(block.root).into_iter().flat_map(|it| it.leases_of(block));
        if leases.any(|it| it.is_prolonged && it.owed_slot() >= Some(slot))
            || (!has_slots && left.time < LEAST_LEFT)
        {
            return None;
        }
        drop(leases);
        let believed = match self.stated_ends.longest_credible(cx, header.slot, slot) {
            Some(time) => {
                LongerTerm { left: Left { time: time.min(left.time), ..left }, trusted: None }
            }
            None => {
                let key = *cx.config.upstreams.get(peer.index())?;
                let has_room = holdings.has_room_on_trust(cx, key, block.root);
                has_room.then_some(LongerTerm { left, trusted: Some(key) })?
            }
        };
        if has_slots {
            holdings.ledger.reopen(block.root);
        }
        Some(believed).filter(|it| has_slots || it.left.time >= LEAST_LEFT)
    }

    /// Gives a block its longer term, if the ledger has taken the header.
    pub fn prolong(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Header,
        term: LongerTerm,
    ) {
        let (block, left_ms) = (header.id(), term.left.to_ms());
        let entry = holdings.ledger.get(block.root);
        let Some(entry) = entry.filter(|it| it.leases_of(block).next().is_some()) else { return };
        let is_accepted = entry.accepted(block).is_some();
        let is_header_only = entry.leases_of(block).all(|lease| lease.is_header_only);
        if let Some(key) = term.trusted {
            holdings.take_on_trust(cx, key, block.root, weight(cx, header.commitment));
        }
        if is_header_only {
            let claim = Claim::Copied { header, left_ms, is_accepted };
            holdings.ledger.claim_header(cx.now, header.commitment, claim);
        } else {
            self.claim_copy(cx, holdings, attendance, header, left_ms, is_accepted);
        }
    }
}
