//! A block's header, and a slot's list. Both are answered at once, unless the node must first read its peers' lists.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::{BlockStatus, Reason, Slot};

use super::{Cx, Step, Term};
use crate::knowledge::Knowledge;
use crate::{BlockName, Reply, SlotBlock, SlotBlocks};

/// A node that hears a quorum has this long to end its doubts. That takes a round trip after a stall or a leap of its slot.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) fn header(cx: &Cx, name: BlockName, term: Term) -> Step {
    match cx.known.header(name, term.asked_at) {
        Ok(Some(header)) => Step::Reply(Reply::Header(Box::new(header))),
        Ok(None) => Step::Reply(Reply::Missing),
        Err(reason) => wait_or_refuse(cx.known, reason, term),
    }
}

pub(super) fn slot_blocks(cx: &Cx, slot: Slot, term: Term) -> Step {
    let (known, list) = (cx.known, list(cx.known, slot));
    let may_lack = known.may_lack_header(Some(slot), term.asked_at);
    match may_lack {
        Err(reason) if !(list.knows_all_proposers && list.unheard.is_empty()) => {
            wait_or_refuse(known, reason, term)
        }
        _ if known.may_have_lost_header(slot) => Step::Reply(Reply::Retry(Reason::Unreadable)),
        _ if known.is_slot_expired(slot) => Step::Reply(Reply::Expired),
        // Peers have a coming set for this slot, so its proposers will be known once this node is given that.
        _ if slot > known.members().slot() && known.members().is_in_unknown_set(slot) => {
            Step::Reply(Reply::Retry(Reason::LacksSet))
        }
        // The list would leave out a block that this node has, and that only the slot's set can judge.
        _ if known.may_lack_set(slot) && known.custody.custodian().has_unaccepted_block(slot) => {
            Step::Reply(Reply::Retry(Reason::LacksSet))
        }
        _ => Step::Reply(Reply::SlotBlocks(Box::new(list))),
    }
}

/// Waits if the doubt is likely to end soon. A node that hears of blocks only from lists may wait for a silent peer's.
fn wait_or_refuse(known: Knowledge, reason: Reason, term: Term) -> Step {
    let is_passing =
        matches!(reason, Reason::ReadingLists | Reason::Paused | Reason::UnjudgedHeader);
    let deadline = match known.needs_lists(term.asked_at) {
        true => term.deadline,
        false if is_passing && known.has_quorum() => term.deadline.min(term.asked_at + PATIENCE),
        false => known.now,
    };
    match known.now < deadline {
        true => Step::AwaitLists(Term { deadline, ..term }.next_look(known.now)),
        false => Step::Reply(Reply::Retry(reason)),
    }
}

fn list(known: Knowledge, slot: Slot) -> SlotBlocks {
    let describe = |row: BlockStatus| SlotBlock {
        proposer: row.id().proposer,
        root: row.root,
        block_bytes: row.block_bytes,
        state: row.state,
        equivocated: false,
    };
    let members = known.members();
    let mut blocks = Vec::from_iter(known.blocks(slot).into_iter().map(describe));
    for own in blocks.chunk_by_mut(|a, b| a.proposer == b.proposer).filter(|own| own.len() > 1) {
        own.iter_mut().for_each(|block| block.equivocated = true);
    }
    let heard = BTreeSet::from_iter(blocks.iter().map(|block| block.proposer));
    let proposers = if known.may_lack_set(slot) { Vec::new() } else { members.proposers(slot) };
    let unheard = proposers.iter().copied().filter(|key| !heard.contains(key)).collect();
    let knows_all_proposers = !proposers.is_empty() && !members.is_untold(slot);
    SlotBlocks { slot, proposers, knows_all_proposers, blocks, unheard }
}
