//! Loans: blocks that are in memory only for a peer's sake. [`memory`](super::memory) has their room.

use std::sync::Arc;

use swell_codec::{Encoded, Root, Verdict};

use super::{Env, Transfers};
use crate::catalog::Record;
use crate::cx::Cx;
use crate::signal::{Alias, Goal};
use crate::{BlockId, PeerId, Time};

impl Transfers {
    /// Serves a block for a while , if these askers have room.
    pub fn lend(
        &mut self,
        cx: &mut Cx,
        record: &Record,
        block: Arc<Encoded>,
        askers: &[PeerId],
        env: &Env,
    ) {
        if let Some(transfer) = self.memory.open_loan(cx, record.named(), askers, env) {
            transfer.on_verdict(cx, &Verdict::Available(block), env);
        }
    }

    /// Starts to fetch a block as a loan, if its holders offer more and the asker has room. Says whether it did.
    pub fn carry(&mut self, cx: &mut Cx, record: &Record, asker: PeerId, env: &Env) -> bool {
        let id = record.id();
        let held = self.chunks(id).cloned().unwrap_or_default();
        if env.holders.get(id.root).is_none_or(|lookup| lookup.offered().is_subset(&held)) {
            return false;
        }
        let transfer = match self.is_lent(id) {
            true => self.memory.get_mut(id),
            false => self.memory.open_loan(cx, record.named(), &[asker], env),
        };
        transfer.map(|it| it.fetch(cx, Goal::Block, self.tuning.fetcher, env)).is_some()
    }

    /// True if this block is being fetched as a loan.
    pub fn is_relaying(&self, id: BlockId) -> bool {
        self.is_lent(id) && self.is_under_way(id, false)
    }

    fn is_lent(&self, id: BlockId) -> bool {
        self.memory.get(id).is_some_and(|transfer| transfer.borrower().is_some())
    }

    /// A follower has been sent a piece of this block, so if it is on loan it is not idle.
    pub fn renew_loan(&mut self, now: Time, alias: Alias) {
        if let Some(transfer) = self.memory.by_alias_mut(alias) {
            transfer.renew_loan(now);
        }
    }

    /// This node needs the root itself, so a loan of it becomes a transfer like any other.
    pub fn end_loan(&mut self, root: Root) {
        self.memory.of_root_mut(root).for_each(|transfer| transfer.set_borrower(None));
    }
}
