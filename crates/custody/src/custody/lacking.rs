//! The blocks that a node has heard of and cannot give. A reader of all blocks must be told of each.
//!
//! A header that is accepted on arrival raises an event. Every other header that a peer shows stays among the
//! candidates for minutes, whatever becomes of it. So whoever follows the events and asks each second misses none.

use std::collections::BTreeSet;

use swell_types::{BlockId, Header, Membership, Slot, Time};

use super::Custody;
use crate::headers::{Candidate, Fate};
use crate::ledger::Entry;

/// What a node has heard of and cannot give.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lacking {
    /// Blocks whose headers are accepted, and that are not on disk.
    pub blocks: Vec<BlockId>,
    /// The past, retained slots that have a header which is neither accepted nor refused.
    pub unjudged: BTreeSet<Slot>,
}

impl Custody {
    /// The headers of the blocks that this node keeps on too few peers' word, and that validators may still certify.
    pub fn unjudged_copies(&self, now: Time, members: &Membership) -> Vec<Header> {
        let env = &self.env(now, members);
        self.custodian()
            .unjudged(env)
            .copies(self.retained(now, members).oldest..members.slot())
            .collect()
    }

    /// What this node lacks. Unless `is_thorough`, it may leave out the blocks that have raised an event or are
    /// partly on disk. A thorough answer reads the whole ledger. `lacks_set` says whether a slot's validator set may be
    /// another than the one in use, by which a true header would seem to be out of turn.
    pub fn lacking(
        &self,
        now: Time,
        members: &Membership,
        is_thorough: bool,
        lacks_set: impl Fn(Slot) -> bool,
    ) -> Lacking {
        let env = &self.env(now, members);
        let unjudged = self.custodian().unjudged(env);
        let (ledger, candidates) = (unjudged.ledger, unjudged.candidates);
        let past = self.retained(now, members).oldest..members.slot();
        let is_lacking = |entry: &Entry, header: &Header| {
            entry.held().len() < entry.k()
                && entry.accepted(header.id()).is_some()
                && members.has_slot(header.slot, &header.proposer) != Some(false)
        };
        let shown = candidates
            .iter()
            .filter_map(|it| Some((ledger.get(it.header.id().root)?, &*it.header)));
        let claims = ledger.in_slots(if is_thorough { past.start..Slot::MAX } else { 0..0 });
        let claimed = claims.filter_map(|(entry, lease)| Some((entry, lease.claim.header()?)));
        let blocks = shown.chain(claimed).filter(|(entry, header)| is_lacking(entry, header));

        let has_no_set = |it: &&Candidate| {
            !it.vouchers.is_empty()
                && (members.schedule_of(it.header.slot).is_none() || lacks_set(it.header.slot))
                && ledger
                    .get(it.header.id().root)
                    .is_none_or(|entry| entry.accepted(it.header.id()).is_none())
        };
        let untaken = candidates.iter().filter(has_no_set).chain(candidates.with(Fate::NoRoom));
        let mut slots = unjudged.slots(past.clone());
        slots.extend(untaken.map(|it| it.header.slot).filter(|slot| past.contains(slot)));
        Lacking { blocks: blocks.map(|it| it.1.id()).collect(), unjudged: slots }
    }
}
