//! Choosing the segments to delete, and the batches to copy so that more can be deleted.
//!
//! Segments usually expire whole and in order, and nothing is copied. But one long claim, such as a pin or
//! the empty block of an idle chain, must not keep a large file. So a segment that is at most half live is
//! compacted once a later one is in that state too, or once its chunks are claimed only from other segments.
//! A copy then frees at least as many bytes as it writes.
//!
//! Nothing is freed while an unread segment may have a claim on it.

use std::collections::{BTreeMap, BTreeSet};

use swell_codec::Commitment;
use swell_protocol::{Claim, IndexSet};

use super::{Entry, Index, Origin, Part, State};
use crate::ages::Stamp;

/// A root that has been saved in more parts than this is merged into one, which bounds the index.
pub(super) const MAX_PARTS: usize = 32;
/// Saves wait for a compaction, so one pass stops after about this much.
const COPY_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(crate) struct Plan {
    /// The segments that hold nothing live.
    pub dead: Vec<u64>,
    pub moves: Vec<Move>,
}

/// What to copy of one root into a new batch.
pub(crate) struct Move {
    pub commitment: Commitment,
    pub claims: Vec<(Claim, Stamp)>,
    pub chunks: IndexSet,
    /// The parts that the new batch replaces.
    pub parts: Vec<Part>,
}

#[derive(Clone, Copy, Default)]
struct Live {
    bytes: u64,
    has_claims: bool,
}

impl Index {
    /// `tail` is the segment that is being appended to.
    pub fn plan(&mut self, tail: Option<u64>) -> Plan {
        let (live, unscanned) = (self.live(), self.segments.last_unscanned());
        let (mut plan, mut sparse) = (Plan::default(), BTreeSet::new());
        let may_free = |number: u64| self.segments.0[&number].is_known_whole(number, unscanned);
        for (&number, segment) in self.segments.0.iter().rev().filter(|it| may_free(*it.0)) {
            let Live { bytes, has_claims } = live.get(&number).copied().unwrap_or_default();
            if bytes == 0 {
                plan.dead.push(number);
            } else if 2 * bytes > segment.bytes || Some(number) == tail {
                continue;
            } else if segment.state == State::Settled && (number < self.last_sparse || !has_claims)
            {
                sparse.insert(number);
            }
            self.last_sparse = self.last_sparse.max(number);
        }
        let mut bytes = 0;
        for next in self.kept().filter_map(|entry| entry.move_from(&sparse, may_free)) {
            bytes += next.parts.iter().map(|part| part.batch.bytes()).sum::<u64>();
            plan.moves.push(next);
            if bytes >= COPY_BYTES {
                break;
            }
        }
        self.may_have_garbage =
            unscanned.is_some() || !plan.dead.is_empty() || !plan.moves.is_empty();
        plan
    }

    fn live(&self) -> BTreeMap<u64, Live> {
        let mut live = BTreeMap::<u64, Live>::new();
        for entry in self.kept() {
            for part in &entry.parts {
                live.entry(part.segment).or_default().bytes += part.batch.bytes();
            }
            for stored in entry.all_claims() {
                let live = live.entry(stored.segment).or_default();
                *live = Live { bytes: live.bytes + stored.bytes, has_claims: true };
            }
        }
        live
    }
}

impl Entry {
    /// Gives nothing if a chunk that would have to move is unreadable: what is unread is never deleted.
    fn move_from(&self, sparse: &BTreeSet<u64>, may_free: impl Fn(u64) -> bool) -> Option<Move> {
        let may_move = |it: &Part| it.origin != Origin::Unsynced && may_free(it.segment);
        let merges = self.parts.len() > MAX_PARTS
            && self.parts.iter().filter(|it| may_move(it)).count() > MAX_PARTS;
        // A copy of a claim would replace the older ones that it does not cover.
        if (sparse.is_empty() && !merges) || !self.uncovered.is_empty() {
            return None;
        }
        let moves = |it: &Part| may_move(it) && (merges || sparse.contains(&it.segment));
        let parts = Vec::from_iter(self.parts.iter().filter(|part| moves(part)).cloned());
        let claims = self.claims.values().filter(|stored| sparse.contains(&stored.segment));
        let claims = Vec::from_iter(claims.map(|stored| (stored.claim.clone(), stored.stamp)));
        if parts.is_empty() && claims.is_empty() {
            return None;
        }
        // A copy in a part that stays may be damaged, and nobody has read it. So it counts for nothing.
        let chunks = self.chunks(|part| if moves(part) { part.present() } else { IndexSet::EMPTY });
        let is_readable = chunks.is_subset(&self.chunks(Part::sound));
        is_readable.then_some(Move { commitment: self.commitment, claims, chunks, parts })
    }
}
