//! Where a verdict goes: to every transfer of its root, and then to custody.

use swell_codec::{Commitment, Root, Verdict};
use tracing::debug;

use super::Live;
use crate::catalog::{LEAST_TIME, Stage};
use crate::explain::Step;
use crate::label::Label;
use crate::seam::Report;
use crate::{BlockId, Timing};

impl Live {
    pub(super) fn on_rebuilt(&mut self, id: BlockId, verdict: &Verdict) {
        match self.catalog.blob(id) {
            Some(blob) => self.on_blob_rebuilt(&blob.header.clone(), verdict),
            // A blob that was forgotten meanwhile must not pass for a block. Its name is not its root.
            None if commitment_of(verdict).root() != id.root => {}
            None if self.is_follower() => self.adopt(verdict),
            None => self.on_verdict(id, verdict),
        }
    }

    /// Ends the transfer of this block, and those of its twins that are unfinished.
    pub(super) fn on_verdict(&mut self, id: BlockId, verdict: &Verdict) {
        let timing = self.finish(id, verdict);
        for twin in self.transfers.unfinished(id.root) {
            self.finish(twin, verdict);
        }
        self.report_verdict(verdict, timing);
        self.wake();
    }

    fn finish(&mut self, id: BlockId, verdict: &Verdict) -> Timing {
        self.transfers.on_verdict(&mut self.cx, id, verdict, env!(self));
        self.cx.note(id, Step::Verdict);
        let timing = self.catalog.on_verdict(self.cx.now, id);
        debug!(block = ?id, ?timing, "a block has its verdict");
        timing
    }

    pub(super) fn report_verdict(&mut self, verdict: &Verdict, timing: Timing) {
        let commitment = commitment_of(verdict);
        if self.fetches.is_requested(commitment.root()) {
            self.holders.on_found(self.cx.now, commitment.root());
        }
        let began = self.follower.ordered_at(commitment.root());
        self.fetches.on_verdict(self.cx.now, commitment.root(), began);
        self.follower.end(&self.cx, commitment.root());
        self.cx.report(Report::Verdict(commitment, verdict.clone(), timing));
    }

    /// A root has a new header or order. If memory has its verdict, nothing is fetched, read or rebuilt.
    /// Returns false if memory has none.
    pub(super) fn share_verdict(&mut self, root: Root) -> bool {
        let Some(verdict) = self.transfers.verdict(root) else { return false };
        match self.transfers.unfinished(root).pop() {
            _ if self.is_follower() => self.adopt(&verdict),
            Some(id) => self.on_verdict(id, &verdict),
            None => {
                self.report_verdict(&verdict, Timing { verdict: LEAST_TIME, ..Timing::default() })
            }
        }
        true
    }

    /// At a follower, puts a block into memory for its own followers, under each live slot that waits for it.
    fn adopt(&mut self, verdict: &Verdict) {
        let (commitment, members) = (commitment_of(verdict), &self.peers.members);
        let records = self.catalog.with_root(commitment.root()).filter(|record| {
            self.transfers.is_decoding(record.id())
                || (record.may_flow(members) && record.stage != Stage::HasVerdict)
        });
        let mut ids = Vec::from_iter(records.map(|record| record.id()));
        if ids.is_empty() && self.transfers.verdict(commitment.root()).is_some() {
            return self.on_verdict(BlockId::of_root(commitment.root()), verdict);
        } else if ids.is_empty() {
            ids.push(self.open_root(Label::of_root(commitment, None)));
        }
        for id in ids {
            // The verdict on an earlier one may have pushed this record out.
            let Some(record) = self.catalog.get(id) else { continue };
            self.transfers.make_room(&mut self.cx, record, env!(self));
            self.on_verdict(id, verdict);
        }
    }
}

fn commitment_of(verdict: &Verdict) -> Commitment {
    match verdict {
        Verdict::Available(block) => block.commitment(),
        Verdict::Invalid(evidence) => evidence.commitment(),
    }
}
