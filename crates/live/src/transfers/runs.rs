//! The chunks of a [run](Run), which come and go together.

use std::ops::Range;

use swell_codec::Chunk;

use super::{Checked, Env, Pick, Transfers, purpose_of};
use crate::catalog::Meaning;
use crate::cx::Cx;
use crate::signal::{Alias, Signal};
use crate::wire::{Hop, Piece, PieceId, Run};
use crate::{BlockId, PeerId, Purpose};

/// A run whose chunks are all good, and are all new or all held.
pub(crate) struct CheckedRun {
    alias: Alias,
    head: Piece,
    count: usize,
    new: Vec<Chunk>,
}

impl Transfers {
    /// True if a block is arriving by a single lane, which has brought no parity.
    pub fn expects_originals(&self, id: BlockId) -> bool {
        self.memory.get(id).is_some_and(|it| {
            it.fetcher().is_some()
                && it.epoch().is_some_and(|epoch| epoch.lanes().count() == 1)
                && it.held().chunks().end() <= it.held().layout().k()
        })
    }

    /// The chunks of a block that still lacks some, in order of arrival.
    pub fn arrived_chunks(&self, id: BlockId) -> Option<&[Chunk]> {
        self.memory.get(id).filter(|it| it.fetcher().is_some())?.held().in_order_of_arrival()
    }

    /// These chunks of a block, if all of them are in memory.
    pub fn chunk_range(&self, id: BlockId, indexes: Range<u32>) -> Option<Vec<Chunk>> {
        let held = self.memory.get(id)?.held();
        let has_all = indexes.clone().rev().all(|index| held.chunks().contains(index));
        has_all.then(|| indexes.map(|index| held.chunk(index)).collect())
    }

    /// Checks a run, if it is for one transfer alone and that takes pieces from anybody.
    pub fn check_run(&self, meaning: Meaning, run: &Run) -> Option<CheckedRun> {
        let Meaning::Block(alias) = meaning else { return None };
        let transfer = self.memory.by_alias(alias).filter(|it| !it.is_serving())?;
        if self.memory.of_root(transfer.id().root).nth(1).is_some() {
            return None;
        }
        let new = transfer.held().check_run(run)?;
        Some(CheckedRun { alias, head: run.head(), count: run.chunks().len(), new })
    }

    /// Takes in a run that has just been checked, and returns what its bytes are to be counted as.
    pub fn on_run(&mut self, cx: &mut Cx, peer: PeerId, run: CheckedRun, env: &Env) -> Purpose {
        let CheckedRun { alias, head, count, new } = run;
        let Some(transfer) = self.memory.by_alias_mut(alias) else { return Purpose::Surplus };
        let is_needed = transfer.fetcher().is_some();
        head.id.and_following(count).for_each(|id| transfer.on_arrival(cx.now, peer, id));
        let is_new = transfer.accept_run(cx, peer, (&head, count), new, env) == Checked::New;
        if is_new && transfer.is_wanted_of(peer, head.id) {
            cx.raise(Signal::Useful(peer, count));
        }
        if is_new && is_needed { purpose_of(&head) } else { Purpose::Surplus }
    }

    /// Up to `most` chunks that directly follow one which has just been picked, for the same peer.
    pub fn rest_of_run(
        &mut self,
        cx: &mut Cx,
        alias: Alias,
        after: Pick,
        most: usize,
        env: &Env,
    ) -> impl Iterator<Item = Piece> + use<'_> {
        let order = self.order(cx.now, env);
        let transfer = self.memory.by_alias_mut(alias).expect("it has just given a piece");
        let indexes = transfer.rest_of_run(cx, after, most);
        if after.hop != Hop::Seed && !indexes.is_empty() {
            self.scheduler.end_turn(after.peer);
            if order.is_postponed(transfer) {
                let bytes = indexes.len() * transfer.held().layout().chunk_bytes();
                self.postponed.spend(cx.now, after.peer, bytes, self.tuning.shares, env);
            }
        }
        indexes.map_while(move |index| {
            let id = PieceId::Chunk(index as u16);
            transfer.piece(id, after.hop)
        })
    }
}
