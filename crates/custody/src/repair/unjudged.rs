//! Headers that have arrived, and that this node can neither accept nor refuse yet. They get "ask again".
//!
//! | this node | it accepts the header when | it refuses it when |
//! |---|---|---|
//! | was not told whose slot it is | the chain names the signer, or over a third of the stake lists it | the chain names another |
//! | finds the block too large or too old | over a third of the stake lists it | it has read the lists, and they have too few |
//!
//! A follower never refuses by lists, since its one honest upstream may be the one that has the header. It accepts a header
//! that its upstreams list, or whose certificate it has fetched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Claim, Header, Slot, Time};

use crate::catch_up::CatchUp;
use crate::cx::Env;
use crate::headers::{Candidate, Candidates, LEAST_LEFT};
use crate::ledger::Ledger;
use crate::passes::Passes;

/// Once a quorum's lists have come, the other links have until this long after the header to list it too.
const STRAGGLER_TIME: Duration = Duration::from_secs(2);

/// What a header waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Awaits {
    Chain,
    Lists,
}

/// A view of the headers that are unjudged now.
pub struct Unjudged<'a> {
    pub cx: &'a Env<'a>,
    pub candidates: &'a Candidates,
    pub ledger: &'a Ledger,
    pub catch_up: &'a CatchUp,
    pub lists: &'a Passes,
}

impl Unjudged<'_> {
    /// True if a root has one, in any slot or in the one that is given.
    pub fn has_root(&self, root: Root, slot: Option<Slot>) -> bool {
        let candidates =
            self.candidates.of(root).filter(|it| slot.is_none_or(|slot| it.header.slot == slot));
        let claims = self.ledger.get(root).into_iter().flat_map(|entry| entry.claims());
        let mut kept =
            claims.filter_map(Claim::signed).filter(|it| slot.is_none_or(|slot| it.slot == slot));
        kept.any(|header| self.is_unnamed_copy(header))
            || self.has_any(candidates.filter_map(|it| Some((self.awaits(it)?, it.seen_at))))
    }

    /// Those of these slots that have one. Once the chain has named a proposer, the slot's list says so, and waits only
    /// for lists. Otherwise any validator could withhold the list of each slot that has room for a further proposer.
    pub fn slots(&self, among: Range<Slot>) -> BTreeSet<Slot> {
        let is_named = |slot| !self.cx.members.proposers(slot).is_empty();
        let copies = self.copies(among.clone()).filter(|it| !is_named(it.slot));
        let mut slots = BTreeSet::from_iter(copies.map(|it| it.slot));
        // Only a slot's first header that awaits lists counts, or a liar could show a new one in each list.
        let mut first_seen = BTreeMap::new();
        for candidate in self.candidates.iter().filter(|it| among.contains(&it.header.slot)) {
            let (slot, seen_at) = (candidate.header.slot, candidate.seen_at);
            match self.awaits(candidate) {
                Some(Awaits::Chain) if !is_named(slot) => _ = slots.insert(slot),
                Some(_) => {
                    let first = first_seen.entry(slot).or_insert(seen_at);
                    *first = seen_at.min(*first);
                }
                None => {}
            }
        }
        let mut by_time = Vec::from_iter(first_seen.into_iter().map(|(slot, at)| (at, slot)));
        by_time.sort_unstable();
        let refused = by_time.partition_point(|it| self.has_lists_since(it.0));
        slots.extend(by_time[refused..].iter().map(|it| it.1));
        slots
    }

    /// Those in these slots whose blocks the ledger keeps.
    pub fn copies(&self, among: Range<Slot>) -> impl Iterator<Item = Header> {
        self.ledger.unaccepted(among).copied().filter(|it| self.is_unnamed_copy(it))
    }

    /// When the latest came of those that pass a test, unless lists have settled them all.
    pub fn last_arrival(&self, test: impl Fn(&Candidate) -> bool) -> Option<Time> {
        let all = self.candidates.iter().filter(|it| test(it));
        let all = all.filter_map(|it| Some((self.awaits(it)?, it.seen_at)));
        let (least, last) = all.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))?;
        self.has_any([(least, last)].into_iter()).then_some(last)
    }

    /// True if the ledger keeps a block on too few peers' word. Unlike its candidate, that outlasts a restart.
    fn is_unnamed_copy(&self, header: &Header) -> bool {
        let (members, entry) = (self.cx.members, self.ledger.get(header.id().root));
        members.is_untold(header.slot)
            && header.slot <= *members.live_slots().end()
            && members.has_slot(header.slot, &header.proposer).is_none()
            && entry.is_some_and(|entry| {
                let mut leases = entry.leases_of(header.id());
                entry.accepted(header.id()).is_none()
                    && (leases.any(|it| it.is_owed(self.cx.now, &self.ledger.retention))
                        || (!entry.is_bare() && self.has_room_in_archive(header.slot)))
            })
    }

    /// True if an archive lists this slot, and has accepted fewer headers than the slot can have proposers. It forgets
    /// the chain's names with the network's retention, so only those headers show that another one is out of turn.
    fn has_room_in_archive(&self, slot: Slot) -> bool {
        let claims = self.ledger.in_slots(slot..slot.saturating_add(1));
        let signers = claims.filter_map(|(_, lease)| Some(lease.claim.header()?.proposer));
        self.ledger.is_archived(slot)
            && BTreeSet::from_iter(signers).len() < self.cx.members.proposers_per_slot(slot)
    }

    /// Only the first header that awaits lists counts, or a liar could show a new one in each list.
    fn has_any(&self, headers: impl Iterator<Item = (Awaits, Time)>) -> bool {
        let mut first = Time::NEVER;
        for (awaits, seen_at) in headers {
            match awaits {
                Awaits::Chain => return true,
                Awaits::Lists => first = first.min(seen_at),
            }
        }
        first < Time::NEVER && !self.has_lists_since(first)
    }

    fn has_lists_since(&self, since: Time) -> bool {
        let &Self { cx, catch_up, lists: blocks, .. } = self;
        let has_all_links = cx.live_peers().all(|peer| blocks.coverage(peer, since).is_some());
        cx.authority().can_refute()
            && catch_up.has_lists(cx, blocks, since)
            && (has_all_links || cx.now - since >= STRAGGLER_TIME)
    }

    fn awaits(&self, candidate: &Candidate) -> Option<Awaits> {
        let (cx, block, members) = (self.cx, candidate.header.id(), self.cx.members);
        let (entry, retention) = (self.ledger.get(block.root), &self.ledger.retention);
        let is_owed = retention.is_owed(cx.now, Some(block.slot), candidate.owed_until)
            || entry.is_some_and(|it| it.leases_of(block).any(|it| it.is_owed(cx.now, retention)));
        let is_accepted = entry.is_some_and(|entry| entry.accepted(block).is_some());
        if !is_owed || is_accepted || members.schedule_of(block.slot).is_none() {
            return None;
        }
        let is_listed = !candidate.vouchers.is_empty();
        let is_too_large =
            candidate.header.commitment.layout().block_bytes() > cx.config.max_block_bytes;
        // A fast chain leaves a slot behind while its block is still owed.
        let is_outrun = block.slot < members.oldest_slot()
            && cx.now + LEAST_LEFT <= candidate.owed_until
            && !self.ledger.has_seen_end(block);
        let is_early = block.slot > *members.live_slots().end();
        // A follower hears only from its polls that it is behind.
        let may_be_behind = is_early && cx.is_follower();
        match members.has_slot(block.slot, &block.proposer) {
            Some(false) => None,
            None if !is_early => Some(Awaits::Chain),
            _ => {
                (is_listed && (is_too_large || is_outrun || may_be_behind)).then_some(Awaits::Lists)
            }
        }
    }
}
