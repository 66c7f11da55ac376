//! Which blocks are in memory, and for how long.
//!
//! Memory has five uses, and a less important one cannot take room from a more important one. A live block
//! always gets room. Old blocks that this node fetches have [`places`] in half of the memory, and keep them.
//! Blobs of items have a third, and [`loans`] a half. Chunks that are read for peers have a small cache.
//!
//! A verdict goes to custody as soon as it is reached, so any finished block can leave memory.

mod loans;
mod places;
mod table;

use std::cmp::Reverse;
use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Root;
use tracing::debug;

use self::places::Progress;
pub(crate) use self::places::{Applicant, Place, Places};
use self::table::Table;
use super::FLOWING;
use super::env::Env;
use super::feeds::{self, Quotas};
use super::transfer::Transfer;
use crate::cx::Cx;
use crate::explain::Step;
use crate::label::Label;
use crate::seam::Report;
use crate::signal::Alias;
use crate::{BlockId, Dropped, PeerId, Slot, Time};

/// The most blocks of each use. Slots of 100 ms have 40 live blocks.
const MAX_BLOCKS: usize = 128;
/// Each further proposer of a slot adds room for so many live blocks that are not over, and as many slices.
const BLOCKS_PER_PROPOSER: usize = 64;
/// Blocks of up to this length may exceed the limits for a moment, by 8 MB in all at most.
const SMALL_BLOCK_BYTES: u64 = 32_000;
/// All blocks together may take this many times the largest: three, with their parity.
const BLOCKS_OF_MEMORY: u64 = 6;
/// A chain of small blocks still gets this much.
const MIN_BYTES: u64 = 16 << 20;
/// While memory has more than this, blocks of at least the second length leave as soon as they are delivered.
const AMPLE_BYTES: u64 = 64_000_000;
const LONG_BLOCK_BYTES: u64 = 4_000_000;
/// The cache for askers is one part in this many of all.
const CACHE_PART: u64 = 6;
/// A block stays live for at least this long, which is twice its deadline.
pub(super) const LIVE_FOR: Duration = Duration::from_secs(4);
/// A live block that gains nothing is given up after this long: over twice its proposer's cap.
pub(super) const LIVE_GIVE_UP: Duration = Duration::from_secs(15);
/// A block in a backlog stays live for up to this long. As an old block it would wait for all later ones.
pub(super) const MAX_QUEUED: Duration = Duration::from_secs(30);
/// An old block that gains nothing, or that nobody uses, leaves after this long.
pub(super) const IDLE: Duration = Duration::from_millis(1500);
/// Askers keep a finished block in memory for no longer than this, which is twice as long as it can be live.
const MAX_STAY: Duration = Duration::from_secs(60);
/// An overdue fetch is given this long, in which its rescue has tried every holder.
const OVERDUE_IDLE: Duration = Duration::from_secs(6);
/// While other fetches wait for its place, an old block that gets nowhere keeps it for this long.
const FETCH_TURN: Duration = Duration::from_secs(4);

/// Why a block is in memory, in order of importance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Use {
    Serve,
    Loan,
    Fetch,
    Items,
    Live,
}

fn use_of(transfer: &Transfer) -> Use {
    match transfer {
        _ if transfer.label().is_items() => Use::Items,
        _ if transfer.borrower().is_some() => Use::Loan,
        _ if transfer.is_live() => Use::Live,
        _ if transfer.is_serving() => Use::Serve,
        _ => Use::Fetch,
    }
}

/// Whether askers have kept a finished block in memory for too long. Custody can serve it, through the small cache.
fn has_overstayed(transfer: &Transfer, now: Time, env: &Env) -> bool {
    transfer.age(now) > MAX_STAY
        && use_of(transfer) == Use::Fetch
        && transfer.held().has_verdict()
        && env.stock.chunks(transfer.id().root).len() >= transfer.held().layout().k()
}

/// Whether a live block is asked for only by peers that connected after its deadline. They are catching up, and
/// must not hold up the next block.
fn serves_only_latecomers(transfer: &Transfer, now: Time, env: &Env) -> bool {
    let deadline = now.before(transfer.age(now)) + super::scheduler::DEADLINE;
    transfer.is_live()
        && transfer.is_in_the_way(now, env)
        && !(transfer.is_spreading() || transfer.is_rationing())
        && transfer.askers().next().is_some()
        && transfer.askers().all(|peer| env.peers.links.is_newer(peer, deadline))
}

struct Entry {
    /// True if the scheduler must look at it.
    is_changed: bool,
    is_reported_late: bool,
    /// What its last fetch by name was given, and how much it held when that was last looked at.
    place: Option<Place>,
    counted_bytes: u64,
    transfer: Box<Transfer>,
}

impl Entry {
    fn new(transfer: Box<Transfer>) -> Self {
        Self { is_changed: false, is_reported_late: false, place: None, counted_bytes: 0, transfer }
    }

    /// Whether it is a long live block that has its verdict, as have all the peers that this node feeds.
    fn is_long_and_delivered(&self) -> bool {
        let transfer = &self.transfer;
        transfer.held().layout().block_bytes() >= LONG_BLOCK_BYTES
            && use_of(transfer) == Use::Live
            && transfer.label().is_block()
            && transfer.held().has_verdict()
            && transfer.is_idle()
            && !(transfer.is_owed() || transfer.is_spreading() || transfer.is_rationing())
            && !transfer.may_stand_in()
    }

    /// Whether it is a block that has its verdict and is saved, and that nobody is drawing on.
    fn is_spent(&self, now: Time) -> bool {
        let transfer = &self.transfer;
        let idle = now - transfer.used_at();
        idle > FLOWING
            && matches!(use_of(transfer), Use::Live | Use::Fetch)
            && transfer.label().is_block()
            && transfer.held().has_verdict()
            && !(transfer.is_own() || transfer.is_rationing())
            && (idle > IDLE || !transfer.is_owed())
    }
}

pub(super) struct Memory {
    max_bytes: u64,
    max_count: usize,
    max_block_bytes: u64,
    tuning: feeds::Tuning,
    /// In the order of their coming.
    entries: Table,
    /// The quotas of the blocks that have lately left. There is one for each block of the catalog at most.
    quotas: FxHashMap<BlockId, Quotas>,
    progress: Progress,
    /// How many blocks have been opened since room was last made.
    unchecked: usize,
}

impl Memory {
    pub fn new(max_block_bytes: u64, tuning: feeds::Tuning) -> Self {
        let max_bytes = max_block_bytes.saturating_mul(BLOCKS_OF_MEMORY).max(MIN_BYTES);
        Self {
            max_bytes,
            max_count: MAX_BLOCKS,
            max_block_bytes,
            tuning,
            entries: Table::default(),
            quotas: FxHashMap::default(),
            progress: Progress::default(),
            unchecked: 0,
        }
    }

    /// A ceiling below [`MIN_BYTES`] lowers the count in proportion, so that tests meet both limits.
    pub fn with_ceiling(self, bytes: Option<NonZeroU64>) -> Self {
        let max_bytes = bytes.map_or(self.max_bytes, |bytes| bytes.get().min(self.max_bytes));
        let max_count = (max_bytes.min(MIN_BYTES) * MAX_BLOCKS as u64).div_ceil(MIN_BYTES);
        Self { max_bytes, max_count: max_count as usize, ..self }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Transfer> {
        self.entries.iter().map(|entry| &*entry.transfer)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.iter_mut_from(0)
    }

    /// Every block, beginning at position `first` and going round.
    pub fn iter_mut_from(&mut self, first: usize) -> impl Iterator<Item = &mut Transfer> {
        let first = first % self.entries.len().max(1);
        let (early, late) = self.entries.touch_all().split_at_mut(first);
        late.iter_mut().chain(early).map(|entry| &mut *entry.transfer)
    }

    /// Changes the blocks that are `chosen`.
    pub fn change_where(
        &mut self,
        chosen: impl Fn(&Transfer) -> bool,
        mut change: impl FnMut(&mut Transfer),
    ) {
        for position in 0..self.entries.len() {
            if chosen(&self.entries[position].transfer) {
                change(&mut self.entries.touch(position).transfer);
            }
        }
    }

    /// The blocks that have been changed since the scheduler last looked.
    pub fn changed(&self) -> impl Iterator<Item = &Transfer> {
        self.entries.changed().iter().filter_map(|&alias| self.by_alias(alias))
    }

    pub fn unchanged(&self) -> impl Iterator<Item = &Transfer> {
        self.entries.iter().filter(|it| !it.is_changed).map(|it| &*it.transfer)
    }

    /// Shows `visit` each block that has been changed or removed. It then counts as unchanged.
    pub fn take_changed(&mut self, visit: impl FnMut(Alias, Option<&mut Transfer>)) {
        self.entries.take_changed(visit);
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn position(&self, alias: Alias) -> Option<usize> {
        self.entries.position(alias)
    }

    pub fn at_mut(&mut self, position: usize) -> &mut Transfer {
        &mut self.entries.touch(position).transfer
    }

    fn position_of(&self, id: BlockId) -> Option<usize> {
        self.entries.of_root(id.root).find(|&position| self.entries[position].transfer.id() == id)
    }

    pub fn get(&self, id: BlockId) -> Option<&Transfer> {
        Some(&self.entries[self.position_of(id)?].transfer)
    }

    pub fn get_mut(&mut self, id: BlockId) -> Option<&mut Transfer> {
        Some(&mut self.entries.touch(self.position_of(id)?).transfer)
    }

    pub fn of_root(&self, root: Root) -> impl Iterator<Item = &Transfer> {
        self.entries.of_root(root).map(|position| &*self.entries[position].transfer)
    }

    pub fn of_root_mut(&mut self, root: Root) -> impl Iterator<Item = &mut Transfer> {
        self.entries.touch_root(root).map(|entry| &mut *entry.transfer)
    }

    pub fn by_alias(&self, alias: Alias) -> Option<&Transfer> {
        Some(&self.entries[self.position(alias)?].transfer)
    }

    pub fn by_alias_mut(&mut self, alias: Alias) -> Option<&mut Transfer> {
        Some(&mut self.entries.touch(self.position(alias)?).transfer)
    }

    /// The block, which is opened for this `purpose`. Others of no greater use make way if need be.
    pub fn open(
        &mut self,
        cx: &mut Cx,
        named: (Label, Alias),
        purpose: Use,
        env: &Env,
    ) -> Option<&mut Transfer> {
        if self.by_alias(named.1).is_none() && !self.has_known_room(cx, &named.0, purpose) {
            if purpose == Use::Live {
                self.close_spent(cx, env);
            }
            while self.is_full(purpose, env) {
                let position = self.least_useful(purpose, env)?;
                self.close(cx, position, env);
            }
        }
        Some(&mut self.entry(cx.now, named)?.transfer)
    }

    /// Fetches keep their places, so only blocks that nobody needs make up for those.
    fn close_spent(&mut self, cx: &mut Cx, env: &Env) {
        let (mut count, mut position) = (self.count(Use::Live), 0);
        let mut bytes = self.iter().map(Transfer::bytes).sum::<u64>();
        while (count >= self.max_count || bytes >= self.max_bytes)
            && let Some(skipped) =
                self.entries[position..].iter().position(|it| it.is_spent(cx.now))
        {
            position += skipped;
            let spent = &self.entries[position];
            count -= usize::from(spent.place().is_none() && use_of(&spent.transfer) == Use::Live);
            bytes -= spent.transfer.bytes();
            self.close(cx, position, env);
        }
    }

    /// True if a live block may be opened without a look at all the others. Where blocks are many, room is made for
    /// several small ones at a time.
    fn has_known_room(&mut self, cx: &Cx, label: &Label, purpose: Use) -> bool {
        let is_small = label.commitment().layout().block_bytes() <= SMALL_BLOCK_BYTES;
        self.unchecked =
            if purpose == Use::Live && is_small { (self.unchecked + 1) % cx.scale } else { 0 };
        self.unchecked > 0
    }

    /// The same for a fetch that has been given a place.
    pub fn open_in(
        &mut self,
        now: Time,
        named: (Label, Alias),
        place: Place,
    ) -> Option<&mut Transfer> {
        let entry = self.entry(now, named)?;
        entry.place = Some(place);
        Some(&mut entry.transfer)
    }

    fn entry(&mut self, now: Time, (label, alias): (Label, Alias)) -> Option<&mut Entry> {
        if self.by_alias(alias).is_none() {
            let mut transfer = Box::new(Transfer::new(now, label, alias, self.tuning));
            *transfer.quotas() = self.quotas.remove(&transfer.id()).unwrap_or_default();
            return Some(self.entries.push(Entry::new(transfer)));
        }
        Some(self.entries.touch(self.position(alias)?))
    }

    /// The blocks that have no place , and so can be made to go, with their positions.
    fn movable(&self) -> impl Iterator<Item = (usize, &Transfer)> {
        let is_movable = |(_, it): &(_, &Entry)| it.place().is_none();
        self.entries.iter().enumerate().filter(is_movable).map(|(at, it)| (at, &*it.transfer))
    }

    fn count(&self, purpose: Use) -> usize {
        self.movable().filter(|(_, transfer)| use_of(transfer) == purpose).count()
    }

    fn has_too_many(&self, purpose: Use, env: &Env) -> bool {
        let others = if purpose >= Use::Items { super::scheduler::proposers(env) - 1 } else { 0 };
        self.count(purpose) >= self.max_count + others as usize * BLOCKS_PER_PROPOSER
    }

    fn is_full(&self, purpose: Use, env: &Env) -> bool {
        // A loan from before the limit was lowered may be larger than all the room, and would go for every live block.
        let is_beside = |it: &Transfer| {
            use_of(it) == Use::Loan && it.held().layout().block_bytes() > self.max_block_bytes
        };
        let counts = |it| use_of(it) == purpose || (purpose == Use::Live && !is_beside(it));
        let counted = self.movable().filter(|(_, it)| counts(it));
        let bytes = counted.map(|(_, transfer)| transfer.bytes()).sum::<u64>();
        self.has_too_many(purpose, env)
            || match purpose {
                Use::Serve => false,
                Use::Fetch | Use::Loan => bytes >= self.max_bytes / 2,
                Use::Items => bytes >= self.max_bytes / 3,
                Use::Live => bytes >= self.max_bytes,
            }
    }

    /// The position of the block that should make way for one of this `purpose`, if any should. Being
    /// in use is no excuse, or a leech could keep the room.
    fn least_useful(&self, purpose: Use, env: &Env) -> Option<usize> {
        // Where it is the number of live blocks that is too great, no other's going would help.
        let are_too_many = self.has_too_many(purpose, env);
        // Liars may have had hundreds of the live rounds, and can announce a block for each.
        let is_near = |it: &Transfer| env.peers.members.is_near(it.id().slot, 1);
        let is_stray = |it: &Transfer| it.fetcher().is_some() && !is_near(it);
        let may_go = |transfer: &Transfer| match purpose {
            Use::Live => !are_too_many || use_of(transfer) == purpose,
            _ => use_of(transfer) == purpose && !transfer.is_decoding(),
        };
        // A block makes way sooner the more blocks its askers want, so that they cannot push out a modest one's.
        let mut open: FxHashMap<PeerId, usize> = FxHashMap::default();
        for peer in self.iter().filter(|_| purpose == Use::Serve).flat_map(Transfer::askers) {
            *open.entry(peer).or_default() += 1;
        }
        let crowd = |transfer: &Transfer| {
            let counts = transfer.askers().filter_map(|peer| open.get(&peer).copied());
            Reverse(if open.is_empty() { 0 } else { counts.min().unwrap_or(usize::MAX) })
        };
        // The proposer that has the most blobs loses one, so that none can push out another's.
        let owner = |id: BlockId| match env.peers.members.has_several_proposers(id.slot) {
            true => (None, id.proposer),
            false => (Some(id.slot), id.proposer),
        };
        let items_of = |it: &Transfer| it.label().is_items().then(|| owner(it.id()));
        let mut blobs: FxHashMap<_, usize> = FxHashMap::default();
        self.iter().filter_map(items_of).for_each(|slot| *blobs.entry(slot).or_default() += 1);
        let is_awaited =
            |it: &Transfer| it.fetcher().is_some() || it.is_decoding() || it.is_seeding();
        // Likewise the proposer that has the most bytes on their way.
        let mut bytes: FxHashMap<PeerId, u64> = FxHashMap::default();
        for it in self.iter().filter(|it| is_awaited(it)) {
            it.proposer().into_iter().for_each(|by| *bytes.entry(by).or_default() += it.bytes());
        }
        let worth = |transfer: &Transfer| {
            let is_awaited = is_awaited(transfer);
            let share = transfer.proposer().filter(|_| is_awaited).map(|by| Reverse(bytes[&by]));
            let fellows = Reverse(items_of(transfer).map_or(0, |slot| blobs[&slot]));
            let kind = (use_of(transfer), !(transfer.is_live() && is_stray(transfer)));
            // A flood must not push out the blocks that subscribers are still being sent.
            let is_needed = is_awaited || transfer.is_owed();
            let is_in_share = transfer.ticket().is_none_or(|ticket| !ticket.is_in_debt());
            (
                kind,
                fellows,
                (is_needed, is_in_share),
                is_awaited,
                share,
                crowd(transfer),
                transfer.used_at(),
            )
        };
        let candidates = self.movable().filter(|(_, transfer)| may_go(transfer));
        candidates.min_by_key(|(_, transfer)| worth(transfer)).map(|(position, _)| position)
    }

    /// A block leaves, since a fetch needs its room.
    pub fn make_way(&mut self, cx: &mut Cx, id: BlockId, env: &Env) {
        if let Some(position) = self.position_of(id) {
            self.close(cx, position, env);
        }
    }

    fn close(&mut self, cx: &mut Cx, position: usize, env: &Env) {
        let Entry { mut transfer, is_reported_late, .. } = self.entries.remove(position);
        self.quotas.insert(transfer.id(), std::mem::take(transfer.quotas()));
        if transfer.fetcher().is_some() {
            debug!(block = ?transfer.id(), "an unfinished block leaves memory");
            cx.count_drop(Dropped::Transfer);
            cx.note(transfer.id(), Step::LeftMemory);
            transfer.stop_fetching(cx, env);
            if transfer.is_live() && transfer.label().is_block() && !is_reported_late {
                cx.report(Report::Late(transfer.id()));
            }
        }
    }

    /// Closes the blobs that are of no more use, and retires the blocks whose epoch is forgotten.
    pub fn prune(&mut self, cx: &mut Cx, outlasting: &[Slot], env: &Env) {
        let members = &env.peers.members;
        self.entries.remove_where(|transfer| match transfer.label() {
            Label::Block(_) | Label::Root(_) => false,
            Label::Blob(header) => {
                !(members.still_wants(header) || outlasting.contains(&header.id().slot))
                    || transfer.epoch().is_none_or(|epoch| !members.has_epoch(epoch.first_slot()))
            }
        });
        for transfer in self.iter_mut() {
            if transfer.epoch().is_some_and(|epoch| !members.has_epoch(epoch.first_slot())) {
                transfer.retire(cx);
            }
        }
    }

    /// Ends what has gone on for long enough. Each block is in one of these cases:
    ///
    /// - **Live and incomplete.** It is reported late after a slot's time. It stops being live
    ///   when newer blocks have left its slot behind and it is neither coming nor queued, or after [`LIVE_GIVE_UP`].
    /// - **Live and complete.** After [`LIVE_FOR`] it stops being live as soon as it is idle, and
    ///   after a slot's time in any case. A block that is still being seeded, or is queued for a peer, stays for longer.
    ///   So does any in an overload, since a peer may yet ask for it.
    /// - **A blob** leaves memory when it has been idle, and never becomes old. Until its block is signed it stays for
    ///   longer, since a peer that has stalled can get its bytes in no other way.
    /// - **Old.** A fetch that has stalled is stopped. The block leaves memory once it is idle,
    ///   unless it is being decoded. A finished one leaves after [`MAX_STAY`] even if it is in use.
    pub fn tend(&mut self, cx: &mut Cx, env: &Env) {
        let now = cx.now;
        let members = &env.peers.members;
        let live_for = members.slot_duration().max(LIVE_FOR);
        let downlink = env.peers.capacity.downlink();
        let newest = self
            .iter()
            .filter(|transfer| transfer.is_live())
            .map(|transfer| transfer.id().slot)
            .max();
        // A node that lags would otherwise share its downlink among ever more blocks, and finish none.
        let first_live = *members.calendar().live(newest.unwrap_or(0).min(members.slot())).start();
        self.entries.remove_where(|transfer| {
            let is_busy =
                transfer.fetcher().is_some() || transfer.is_decoding() || transfer.is_spreading();
            let label = transfer.label();
            let is_awaited = label.is_items() && env.catalog.awaits_block(label.id());
            let is_unconfirmed = transfer.seeder().is_some_and(|it| !it.is_stopped());
            let patience = match is_awaited {
                true if is_busy || is_unconfirmed => 2 * LIVE_GIVE_UP,
                true if label.is_slice() => Duration::MAX,
                true if !transfer.is_own() => LIVE_FOR,
                _ if is_busy => live_for,
                _ => IDLE,
            };
            !label.is_block() && now - transfer.used_at() > patience
        });
        let is_backlogged = self.iter().any(|it| it.is_owed() && now - it.used_at() < FLOWING);
        let is_overloaded = env.overlays.is_overloaded(now);
        let is_cpu_behind = env.peers.capacity.is_behind_for_cpu(now);
        let blocks = self.entries.touch_all().iter_mut().filter(|e| e.transfer.label().is_block());
        for Entry { transfer, is_reported_late, .. } in blocks {
            let patience = if transfer.is_overdue() { OVERDUE_IDLE } else { IDLE };
            let is_stalled = now - transfer.gained_at() > patience;
            if transfer.is_live() && transfer.fetcher().is_some() {
                let is_queued = transfer.may_outlast_slot() && (is_overloaded || !is_stalled);
                let is_coming = (is_queued || is_cpu_behind) && transfer.age(now) < MAX_QUEUED;
                let is_over = (transfer.id().slot < first_live && !is_coming)
                    || (is_stalled && transfer.age(now) > LIVE_GIVE_UP);
                if (is_over || transfer.age(now) > live_for)
                    && !std::mem::replace(is_reported_late, true)
                {
                    cx.report(Report::Late(transfer.id()));
                }
                if is_over {
                    transfer.retire(cx);
                }
            } else if Some(transfer.id().slot) < newest
                && !is_overloaded
                && serves_only_latecomers(transfer, now, env)
            {
                transfer.retire(cx);
            } else if transfer.is_live() {
                if !is_overloaded {
                    transfer.review_feeds(now);
                }
                // A proposer that was cut off goes on trying, since nobody else has its block.
                let stay = match transfer.is_spreading() {
                    true => 2 * LIVE_GIVE_UP,
                    false if is_overloaded => LIVE_GIVE_UP,
                    false => LIVE_FOR,
                };
                // Its feeds may be waiting behind earlier blocks.
                let is_owed = transfer.is_owed() && is_backlogged && transfer.age(now) < MAX_QUEUED;
                if !transfer.is_decoding()
                    && !is_owed
                    && transfer.age(now) > stay
                    && (now - transfer.used_at() > IDLE || transfer.age(now) > stay.max(live_for))
                {
                    transfer.retire(cx);
                }
            } else if is_stalled && !transfer.is_reading() {
                transfer.stop_fetching(cx, env);
            }
        }
        let idle = self.entries.remove_where(|transfer| {
            let is_needed =
                transfer.is_live() || transfer.fetcher().is_some() || transfer.is_decoding();
            let patience = if transfer.borrower().is_some() { loans::LOAN_IDLE } else { IDLE };
            !is_needed
                && (now - transfer.used_at() > patience || has_overstayed(transfer, now, env))
        });
        for Entry { mut transfer, .. } in idle {
            self.quotas.insert(transfer.id(), std::mem::take(transfer.quotas()));
        }
        self.quotas.retain(|_, quotas| quotas.is_in_force(now));
        self.shed_cache();
        self.shed_delivered(cx, env);
        self.measure_progress(now, downlink);
        // Live blocks become old without asking for room, and every tick goes through them all.
        while self.count(Use::Fetch) > self.max_count
            && let Some(position) = self.least_useful(Use::Fetch, env)
        {
            self.close(cx, position, env);
        }
    }

    /// Long blocks in short slots would fill all the room, long after anybody needs them. The disk serves latecomers.
    fn shed_delivered(&mut self, cx: &mut Cx, env: &Env) {
        while let Some(position) = self.entries.iter().position(Entry::is_long_and_delivered)
            && self.iter().map(Transfer::bytes).sum::<u64>()
                > AMPLE_BYTES.max(self.entries[position].transfer.bytes())
        {
            self.close(cx, position, env);
        }
    }

    fn shed_cache(&mut self) {
        let is_cached =
            |transfer: &Transfer| use_of(transfer) == Use::Serve && transfer.bytes() > 0;
        while self.iter().filter(|transfer| is_cached(transfer)).map(Transfer::bytes).sum::<u64>()
            > self.max_bytes / CACHE_PART
        {
            let coldest = self
                .iter_mut()
                .filter(|transfer| is_cached(transfer))
                .min_by_key(|transfer| transfer.used_at());
            coldest.expect("the cache is not empty").shed();
        }
    }

    pub fn check_invariants(&self) {
        self.entries.check_invariants();
    }
}

#[cfg(test)]
mod tests;
