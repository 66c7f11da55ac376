//! Keeping room in the catalog, however many rounds a chain has and however long it retains them.
//!
//! Two things can run out. *Aliases* are needed only by blocks that move, so when most are taken, the
//! records that have had theirs longest give them back, and get another when they next move.
//! *Bare* records, of which the disk has nothing, cost a liar only a signature each. When there are
//! too many, the oldest go, and their slots' headers are from then on taken only for a client.
//!
//! A record with custody is never dropped, and is bounded by the disk. Neither remedy waits for a slot
//! to expire, so a chain that has halted is not kept from going on.

use std::cmp::Reverse;
use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Catalog, Record};
use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::membership::{Membership, NEAR_ROUNDS};
use crate::signal::Alias;
use crate::{BlockId, Dropped, Slot};

/// The alias of a record that has none at present. No piece or announcement carries it.
pub(crate) const NO_ALIAS: Alias = 0;
/// With so many aliases taken, some are given back. The rest are used before any of those is again.
const MAX_ALIASED: usize = 56_000;
/// So many bare records are kept: two roots for each slot of the longest retention, and more.
const MAX_BARE: usize = 48_000;
/// Room is made for so many at a time.
const BATCH: usize = 4096;
/// So many blocks a second go live in rounds that are not near, and that is saved up for so long. Liars
/// may have had hundreds of those rounds, and each block is announced on every link that takes it.
const FAR_ROUNDS: (f64, Duration) = (2.0, Duration::from_secs(4));
/// The least ceiling on memory that leaves these limits as they are.
const FULL_BYTES: u64 = 16 << 20;

pub(super) struct Room {
    max_aliased: usize,
    max_bare: usize,
    batch: usize,
    /// How many aliases have been given since room was last made.
    given: usize,
    /// Whether aliases have ever run short. Until then every record has one.
    pub has_run_short: bool,
    /// How many records have been added since the bare ones were last counted.
    pub added: usize,
    /// Bare records of earlier slots have been dropped.
    crowded_before: Slot,
    far_rounds: Bucket,
}

impl Record {
    /// Whether its slot lets it travel the lanes, and be announced to followers.
    pub fn may_flow(&self, members: &Membership) -> bool {
        members.live_slots().contains(&self.header.slot)
            && (!self.is_one_too_many || members.is_near(self.header.slot, NEAR_ROUNDS))
    }
}

impl Room {
    /// A low ceiling on memory lowers the limits, so that tests and fuzzers meet them with few blocks.
    pub fn new(ceiling: Option<NonZeroU64>) -> Self {
        let bytes = ceiling.map_or(FULL_BYTES, |bytes| bytes.get().min(FULL_BYTES));
        let [max_aliased, max_bare, batch] = [MAX_ALIASED, MAX_BARE, BATCH]
            .map(|limit| (limit as u64 * bytes).div_ceil(FULL_BYTES) as usize);
        let far_rounds = Bucket::new(FAR_ROUNDS.0, FAR_ROUNDS.1);
        Self {
            max_aliased,
            max_bare,
            batch,
            given: 0,
            has_run_short: false,
            added: 0,
            crowded_before: 0,
            far_rounds,
        }
    }

    /// Whether a new header of this slot is within the limit on rounds that are live and not near.
    pub fn lets_flow(&mut self, cx: &mut Cx, slot: Slot, members: &Membership) -> bool {
        let is_far = members.live_slots().contains(&slot) && !members.is_near(slot, NEAR_ROUNDS);
        let is_within = !is_far || self.far_rounds.try_spend(cx.now, 1);
        cx.counters.dropped.add(Dropped::FarRound, usize::from(!is_within));
        is_within
    }
}

impl Catalog {
    /// The next alias that nothing has, if there is one. When the counter wraps, an old alias can still
    /// be in use: a clock that leapt may have admitted a block of a slot far ahead, which does not expire.
    pub(super) fn take_alias(&mut self, id: BlockId) -> Alias {
        self.room.given += 1;
        self.room.has_run_short |= self.ids.len() + 1 >= self.room.max_aliased;
        let mut in_turn = (1..=Alias::MAX).map(|step| self.last_alias.wrapping_add(step));
        let free = in_turn.find(|&alias| alias != NO_ALIAS && self.id_of(alias).is_none());
        if let Some(alias) = free {
            self.last_alias = alias;
            self.ids.insert(alias, id);
        }
        free.unwrap_or(NO_ALIAS)
    }

    /// A block is about to move, so its record needs an alias. It may have given its last one back.
    pub fn give_alias(&mut self, id: BlockId) -> Option<&Record> {
        if self.get(id)?.alias == NO_ALIAS {
            let alias = self.take_alias(id);
            self.records.get_mut(&id)?.alias = alias;
        }
        self.get(id).filter(|record| record.alias != NO_ALIAS)
    }

    /// Lowers the limits to one record, and leaves memory as it is.
    #[cfg(test)]
    pub fn cramp(&mut self) {
        self.room = Room::new(NonZeroU64::new(1));
    }

    /// Whether headers of this slot have made way, and so are not taken again unasked.
    pub(super) fn is_crowded_out(&self, slot: Slot, members: &Membership) -> bool {
        slot < self.room.crowded_before && !is_likely_final(slot, members)
    }

    /// Whether it is time to [make room](Self::make_room).
    pub fn is_crowded(&self) -> bool {
        self.lacks_aliases() || self.may_have_too_many_bare()
    }

    /// Whether so many aliases are taken that peers can have the rest go round in a second, by asking
    /// for old blocks.
    pub fn reuses_aliases_soon(&self) -> bool {
        self.ids.len() + 2 * self.room.batch >= self.room.max_aliased
    }

    fn lacks_aliases(&self) -> bool {
        self.ids.len() >= self.room.max_aliased && self.room.given >= self.room.batch.div_ceil(8)
    }

    /// Counting them looks at every record, so it is done the more seldom the more there are.
    fn may_have_too_many_bare(&self) -> bool {
        self.records.len() > self.room.max_bare
            && self.room.added >= self.room.batch.max(self.records.len() / 16)
    }

    /// Drops bare records and takes aliases back, but for those of blocks that are `in_use`. Returns
    /// the aliases that are now free, with the blocks that had them.
    pub fn make_room(
        &mut self,
        cx: &mut Cx,
        members: &Membership,
        is_in_use: impl Fn(&Record) -> bool,
        is_stored: impl Fn(BlockId) -> bool,
    ) -> FxHashMap<Alias, BlockId> {
        let mut freed = FxHashMap::default();
        if self.may_have_too_many_bare() {
            self.room.added = 0;
            let bare =
                self.records.iter().filter(|(id, it)| it.lease.is_none() && !is_stored(**id));
            let excess = bare.clone().count().saturating_sub(self.room.max_bare);
            let may_go = |(id, record): &(&BlockId, &Record)| {
                let is_owed = record.is_for_all()
                    && (record.header.proposer == members.key()
                        || is_likely_final(id.slot, members));
                !is_owed && !is_in_use(record)
            };
            for id in Vec::from_iter(bare.filter(may_go).take(excess).map(|(&id, _)| id)) {
                let record = self.remove(id).expect("it has just been listed");
                freed.insert(record.alias, id);
                self.room.crowded_before = self.room.crowded_before.max(id.slot.saturating_add(1));
                cx.count_drop(Dropped::BareHeader);
            }
        }
        if self.lacks_aliases() {
            self.room.given = 0;
            let mut oldest_first = Vec::from_iter(self.ids.keys().copied());
            oldest_first
                .sort_unstable_by_key(|&alias| Reverse(self.last_alias.wrapping_sub(alias)));
            for alias in oldest_first {
                if self.ids.len() + self.room.batch <= self.room.max_aliased {
                    break;
                }
                // A block pays for its recipe, by its alias.
                let id = self.id_of(alias).filter(|id| self.recipe_of(id.slot).is_none());
                let record = id.and_then(|id| self.records.get_mut(&id));
                if let Some(record) = record.filter(|record| !is_in_use(record)) {
                    record.alias = NO_ALIAS;
                    self.ids.remove(&alias);
                    freed.insert(alias, record.header.id());
                }
            }
        }
        freed
    }
}

/// Whether a slot's block may be its height's: the slot is near, or was the height's last round.
fn is_likely_final(slot: Slot, members: &Membership) -> bool {
    members.is_near(slot, NEAR_ROUNDS)
        || members.last_round(members.calendar().height(slot)) == Some(slot)
}
