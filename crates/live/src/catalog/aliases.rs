//! The allocation of aliases: the 16-bit names that pieces carry in place of a slot and a root.
//!
//! Aliases are given out in a cycle, so one is reused only long after peers have forgotten it. Peers can speed
//! the cycle up by asking for many old blocks. A piece could then overtake the announcement of its alias's
//! new meaning, fail its check, and get this node banned. [`Signal::AliasesReused`] has the links prevent that.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::cx::Cx;
use crate::signal::{Alias, Signal};
use crate::{BlockId, IndexSet, PublicKey, Time};

/// The cycle is timed in sectors of this many aliases.
const SECTOR: Alias = 4096;
const SECTORS: usize = (Alias::MAX / SECTOR) as usize + 1;
/// No peer uses the old meaning of an alias for this long. The busiest chain takes 30 minutes for a cycle.
const SAFE_CYCLE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Aliases {
    ids: FxHashMap<Alias, BlockId>,
    /// How many aliases each proposer's blocks and blobs have.
    counts: BTreeMap<PublicKey, usize>,
    last: Alias,
    /// When an alias of each sector was last freed.
    freed_at: [Option<Time>; SECTORS],
}

impl Aliases {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn count_of(&self, proposer: &PublicKey) -> usize {
        self.counts.get(proposer).copied().unwrap_or(0)
    }

    pub fn id_of(&self, alias: Alias) -> Option<BlockId> {
        self.ids.get(&alias).copied()
    }

    /// The next free alias. The catalog's limits leave thousands free.
    pub fn take(&mut self, cx: &mut Cx, id: BlockId) -> Alias {
        let mut in_turn = (1..=Alias::MAX).map(|step| self.last.wrapping_add(step));
        let alias = in_turn.find(|it| !self.ids.contains_key(it)).expect("the catalog is bounded");
        let sector = alias / SECTOR;
        let is_early =
            self.freed_at[usize::from(sector)].is_some_and(|at| cx.now - at < SAFE_CYCLE);
        if is_early && sector != self.last / SECTOR {
            let rest = alias..=sector * SECTOR + (SECTOR - 1);
            let free = rest.filter(|it| !self.ids.contains_key(it));
            cx.raise(Signal::AliasesReused(IndexSet::from_iter(free.map(u32::from))));
        }
        self.last = alias;
        self.ids.insert(alias, id);
        *self.counts.entry(id.proposer).or_default() += 1;
        alias
    }

    pub fn free(&mut self, now: Time, alias: Alias) {
        if let Some(BlockId { proposer, .. }) = self.ids.remove(&alias) {
            match self.count_of(&proposer) {
                1 => self.counts.remove(&proposer),
                count => self.counts.insert(proposer, count - 1),
            };
        }
        self.freed_at[usize::from(alias / SECTOR)] = Some(now);
    }
}
