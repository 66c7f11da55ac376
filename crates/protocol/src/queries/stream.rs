//! The end of a stream. The driver hands out its slices, and this decides what follows the last.
//!
//! A reader waits for the proposer's header, and then gets that block as any client does. Only the proposer can end a
//! stream without one, by a signed withdrawal. If neither comes before the slot is over, the block is *missing*.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::{BlobHeader, PublicKey, Reason, Slot, Time};

use super::block::Get;
use super::{Cx, Step, Subject, Term};
use crate::{BlockQuery, Reply, StreamQuery};

/// A block is sought for this long: the time in which any retained block is promised.
const PATIENCE: Duration = Duration::from_secs(12);

/// Withdrawals are a few dozen bytes each, and only a live slot's proposers can sign one.
const MAX_WITHDRAWALS: usize = 4096;

/// The streams that their proposers have withdrawn.
#[derive(Default)]
pub(super) struct Withdrawals(BTreeSet<(Slot, PublicKey)>);

impl Withdrawals {
    /// Takes a slice's header, and says whether it is a withdrawal. The one farthest from the current slot makes way.
    pub fn note(&mut self, header: &BlobHeader, current: Slot) -> bool {
        let is_withdrawal = header.content().slice().is_some_and(|place| place.bytes == 0);
        if is_withdrawal
            && self.0.insert((header.id().slot, header.proposer()))
            && self.0.len() > MAX_WITHDRAWALS
        {
            let ends = self.0.first().into_iter().chain(self.0.last());
            let farthest = ends.max_by_key(|it| it.0.abs_diff(current)).copied();
            self.0.retain(|it| Some(*it) != farthest);
        }
        is_withdrawal
    }
}

pub(super) struct Reading {
    query: StreamQuery,
    phase: Phase,
}

enum Phase {
    /// The block may still be published, or this node may have missed that.
    Open,
    /// The slot has been over since this time, and no header has come.
    Over(Time),
    Getting(Get),
}

impl Reading {
    pub fn new(query: StreamQuery) -> Self {
        Self { query, phase: Phase::Open }
    }

    pub fn subject(&self) -> Subject {
        match &self.phase {
            Phase::Getting(get) => Subject::Root(get.root()),
            Phase::Open | Phase::Over(_) => Subject::Slot(self.query.slot),
        }
    }

    pub fn look(&mut self, cx: &mut Cx, term: Term) -> Step {
        let Phase::Getting(get) = &mut self.phase else { return self.await_header(cx, term) };
        match get.look(cx) {
            Step::Reply(Reply::Retry(_) | Reply::Busy(_) | Reply::TooLarge(_))
                if cx.known.now < term.deadline =>
            {
                self.phase = Phase::Open;
                Step::Wait(term.next_look(cx.known.now))
            }
            step => step,
        }
    }

    fn await_header(&mut self, cx: &mut Cx, term: Term) -> Step {
        let (known, StreamQuery { slot, proposer, has_slices }) = (cx.known, self.query);
        let (now, members) = (known.now, known.members());
        if proposer.is_none() && members.has_several_proposers(slot) {
            return Step::Reply(Reply::SeveralProposers);
        }
        // A restart forgets named proposers, and keeps their headers.
        let proposer = proposer.or_else(|| members.proposers(slot).pop());
        if let Some(header) = known.header_in(slot, None, proposer) {
            let query = BlockQuery::new(header.id().root, Some(slot));
            self.phase = Phase::Getting(Get::begin(cx, query, term.deadline.min(now + PATIENCE)));
            return Step::Wait(now);
        }
        if proposer.is_some_and(|key| cx.withdrawals.0.contains(&(slot, key))) {
            return Step::Reply(Reply::Withdrawn);
        }
        let is_live = slot >= *members.live_slots().start();
        if is_live && now < term.deadline {
            return Step::Wait(term.next_look(now));
        }
        // Slices, or a header that cannot be judged, show that there may be a block. A fast chain can leave its slot
        // before the header comes, or before it names the proposer.
        let may_be_late = match known.may_lack_header(Some(slot), term.asked_at) {
            Err(Reason::UnjudgedHeader) => true,
            Err(_) if now < term.deadline => return Step::AwaitLists(term.next_look(now)),
            Err(reason) => return Step::Reply(Reply::Retry(reason)),
            Ok(()) if known.is_slot_expired(slot) => return Step::Reply(Reply::Expired),
            Ok(()) => has_slices,
        };
        let since = if let Phase::Over(since) = self.phase { since } else { now };
        self.phase = Phase::Over(since);
        match may_be_late && now < term.deadline.min(since + PATIENCE) {
            true => Step::AwaitLists(term.next_look(now)),
            false => Step::Reply(Reply::Missing),
        }
    }
}
