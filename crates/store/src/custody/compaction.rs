//! Freeing space as the index [plans](crate::index::Index::plan) it. No other code deletes custody.

use std::collections::BTreeSet;
use std::sync::Arc;

use swell_codec::{Encoded, Pieces};
use swell_protocol::ToSave;

use super::{Addition, Custody, Position, segment_name};
use crate::batch::Batch;
use crate::disk::remove_if_there;
use crate::index::{Move, Part};
use crate::mutex::locked;

impl Custody {
    /// Deletes the segments that hold nothing live, if `may_delete` agrees. If it `may_copy`, it then copies
    /// some live batches out of sparse segments, which the next call deletes. No save may run meanwhile.
    pub fn free_space(&self, may_copy: bool, may_delete: impl FnOnce() -> bool) {
        let mut writer = locked(&self.writer);
        let plan = self.index().plan(writer.tail.as_ref().map(|tail| tail.number));
        if !plan.dead.is_empty() && may_delete() {
            writer.tail.take_if(|tail| plan.dead.contains(&tail.number));
            let gone = BTreeSet::from_iter(plan.dead.into_iter().filter(|&it| self.remove(it)));
            let files = self.index().remove_segments(&gone);
            drop(files);
        }
        let may_copy = may_copy && !writer.has_copy_failed;
        drop(writer);
        if may_copy {
            self.copy(plan.moves);
        }
    }

    /// Allows another compaction after one that failed. Each failure ends a segment, so this must be rare.
    pub fn allow_copying(&self) {
        locked(&self.writer).has_copy_failed = false;
    }

    fn remove(&self, number: u64) -> bool {
        let removed = remove_if_there(&*self.disk, &segment_name(number));
        if let Err(error) = &removed {
            tracing::warn!(number, %error, "cannot delete an old segment; check the disk");
        }
        removed.is_ok()
    }

    /// The block of a part that is packed and intact. Its copy is packed again.
    fn packed_block(&self, part: &Part) -> Option<Arc<Encoded>> {
        let Batch::Packed(batch) = &*part.batch else { return None };
        batch.read_block(&*self.open(part.segment).ok()?).ok()?
    }

    fn copy(&self, moves: Vec<Move>) {
        let read = |Move { commitment, claims, chunks, parts }| {
            let chunks = match parts.iter().find_map(|part| self.packed_block(part)) {
                Some(block) => ToSave::FromBlock(block, chunks),
                None => Pieces::from_iter(self.read(commitment.root(), chunks).ok()?).into(),
            };
            Some((Addition { commitment, claims, chunks }, (commitment.root(), parts)))
        };
        let (additions, moved): (Vec<_>, Vec<_>) = moves.into_iter().filter_map(read).unzip();
        if additions.is_empty() {
            return;
        }
        match self.append(additions, Position::default()) {
            Ok(()) => moved.iter().for_each(|(root, parts)| self.index().drop_parts(*root, parts)),
            Err(error) => {
                tracing::debug!(%error, "a sparse segment was not compacted");
                locked(&self.writer).has_copy_failed = true;
            }
        }
    }
}
