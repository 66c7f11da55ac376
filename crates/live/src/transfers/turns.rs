//! Whose turn it is at the disk, among the peers that ask for old blocks.
//!
//! Turns go by peer. So a peer gains nothing by asking for many blocks, for single chunks or on a new link.

use rustc_hash::FxHashMap;

use super::env::Env;
use super::transfer::Transfer;
use super::{FLOWING, Transfers};
use crate::PeerId;
use crate::cx::Cx;

/// The most reads under way for askers, times the [scale](crate::Membership::scale). A client's read waits behind them.
pub(super) const MAX_READS: usize = 4;

/// When each peer last had a turn. There is one entry for each validator at most, and it outlasts the link.
#[derive(Default)]
pub(super) struct Turns {
    turns: u64,
    last: FxHashMap<PeerId, u64>,
}

impl Turns {
    /// Gives a turn to the peer that has waited longest, for the first thing that it waits for.
    fn next<T>(&mut self, waiting: impl Iterator<Item = (T, PeerId)>) -> Option<(T, PeerId)> {
        let next = waiting.min_by_key(|(_, peer)| self.last.get(peer).copied())?;
        self.turns += 1;
        self.last.insert(next.1, self.turns);
        Some(next)
    }
}

impl Transfers {
    /// Starts the reads that askers wait for, and says whether there are any. Reading keeps just
    /// ahead of sending, so asking costs the disk no more than it costs the uplink.
    pub(super) fn read_for_askers(&mut self, cx: &mut Cx, env: &Env) -> bool {
        let is_loading = |transfer: &Transfer| env.stock.is_reading(transfer.id().root);
        let mut reads = self.memory.iter().filter(|t| t.is_serving() && is_loading(t)).count();
        let (mut waiting, mut is_sending) = (Vec::new(), false);
        let max_reads = MAX_READS * cx.scale;
        for transfer in self.memory.iter_mut_from(self.ticks).filter(|t| t.has_read()) {
            if reads < max_reads && !is_loading(transfer) && !transfer.held().has_verdict() {
                let alias = transfer.alias();
                waiting.extend(transfer.review_askers(cx, env).into_iter().map(|p| (alias, p)));
            }
            is_sending |= cx.now - transfer.used_at() < FLOWING;
        }
        while reads < max_reads
            && let Some((alias, _)) = self.turns.next(waiting.iter().copied())
        {
            waiting.retain(|&(other, _)| other != alias);
            let transfer = self.memory.by_alias_mut(alias).expect("it has just been listed");
            reads += usize::from(transfer.read_for_askers(cx, env));
        }
        reads > 0 || is_sending
    }
}
