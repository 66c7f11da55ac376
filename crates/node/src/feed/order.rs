//! Decides when a block enters the feed, and whether it is late. It does no I/O.
//!
//! A block is *awaited* from its header on, and *ready* once it is on disk. Ready blocks go in slot order. One waits
//! a little for the awaited blocks of lower slots, which are then reported as gaps, and come late if they come.
//! A slot with a header that the node cannot judge is awaited likewise, and is reported as an outage. That names no
//! block, since the header may be out of turn.
//!
//! A node that is unsure of its headers holds all blocks back, since any slot may yet bring one. Once it has the headers,
//! the blocks that it has *missed* are waited for as long as such blocks keep coming, since it fetches them in no order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::custody::Lacking;
use swell_protocol::{BlockId, Slot};
use swell_store::{FeedEntry, FeedLog};

use super::coverage::Coverage;
use super::stragglers::Stragglers;
use super::{Chain, Report, Standing};

/// How long a block waits for those of lower slots. It is the time in which a block is due.
pub const HOLD: Duration = Duration::from_secs(2);
/// How long an awaited block that holds up no other may take, and how long catching up may stand still.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// A proposer's further roots for a slot are not fetched, as custody does not keep them either.
const FETCHED_ROOTS_PER_SLOT: usize = 2;

#[derive(Clone, Copy)]
struct Awaited {
    since: Instant,
    /// True if the block's time passed while the node was away.
    is_missed: bool,
}

/// A time in which the node may lack headers.
#[derive(Clone, Copy)]
struct Absence {
    since: Instant,
    /// When the slots that have expired in it are next reported.
    report_at: Instant,
}

pub struct Order {
    awaited: BTreeMap<BlockId, Awaited>,
    /// The slots that have a header which the node cannot judge, and that no outage covers yet.
    unjudged: BTreeMap<Slot, Instant>,
    /// Each with its length.
    ready: BTreeMap<BlockId, (Instant, u64)>,
    given: BTreeSet<BlockId>,
    /// The blocks that have been reported as gaps, and have not been given since.
    gaps: BTreeSet<BlockId>,
    outages: Vec<RangeInclusive<Slot>>,
    floor: Slot,
    /// The highest slot of which a block has been given.
    highest: Slot,
    chain: Chain,
    coverage: Coverage,
    stragglers: Stragglers,
    /// False until a thorough report has made up for the hints that came before this order.
    has_all_hints: bool,
    absence: Option<Absence>,
    /// When the node last had its headers.
    present_at: Option<Instant>,
    /// When the last absence that may have missed blocks ended, and in which slot.
    returned: Option<(Instant, Slot)>,
    /// When catching up last began or gained a block.
    progress_at: Instant,
    /// When custody last saved its part of a missed block.
    part_at: Instant,
    /// When a block last became ready, or was given.
    block_at: Instant,
}

impl Order {
    /// Goes on where `log` ends.
    pub fn new(now: Instant, log: &FeedLog) -> Self {
        let mut order = Self {
            awaited: BTreeMap::new(),
            unjudged: BTreeMap::new(),
            ready: BTreeMap::new(),
            given: BTreeSet::new(),
            gaps: BTreeSet::new(),
            outages: Vec::new(),
            floor: log.floor(),
            highest: log.floor().saturating_sub(1),
            chain: Chain::default(),
            coverage: Coverage::new(log.complete.clone()),
            stragglers: Stragglers::new(log.floor()),
            has_all_hints: false,
            absence: Some(Absence { since: now, report_at: now + PATIENCE }),
            present_at: None,
            returned: None,
            progress_at: now,
            part_at: now,
            block_at: now,
        };
        log.entries().for_each(|entry| order.note(entry));
        order
    }

    pub fn on_chain(&mut self, now: Instant, chain: Chain, report: Option<Report>) {
        self.chain = chain;
        let heard = report.and_then(|Report { lacking, is_thorough, heard }| {
            self.on_lacking(now, lacking);
            self.has_all_hints |= is_thorough;
            heard.filter(|_| self.has_all_hints)
        });
        match (chain.standing.has_headers(), self.absence) {
            (false, None) => self.absence = Some(Absence { since: now, report_at: now + PATIENCE }),
            (true, Some(_)) if heard.is_some() => self.on_return(now),
            _ => {}
        }
        if self.absence.is_none() {
            self.present_at = Some(now);
        }
        // A log that has had no block and no reader has promised nothing, so a chain that begins at a high slot is no outage.
        let has_begun = self.coverage.covered().is_some() || !self.ready.is_empty();
        if let Some(heard) = heard.filter(|_| has_begun) {
            self.forget_false_slots();
            self.cover(now, self.first_listed(now, &heard)..heard.end);
            self.stragglers.on_heard(now, chain.retained);
        }
    }

    /// Where the heard slots surely begin. On a chain that outruns its slots, peers stop listing a block some time before
    /// they say that it has expired. After a long absence, only a listed header shows where their lists begin.
    fn first_listed(&self, now: Instant, heard: &Range<Slot>) -> Slot {
        let (retained, end) = (self.chain.retained, self.coverage.covered().map_or(0, |it| it.end));
        if heard.start == 0 || !self.stragglers.was_long_away((now, retained), end, heard.start + 1)
        {
            return heard.start;
        }
        let first = self.first_known(heard.start.max(end)).unwrap_or(Slot::MAX);
        first.min(retained.outrun_before).clamp(heard.start, heard.end)
    }

    /// The first slot, from this one on, of which the order has had a header.
    fn first_known(&self, slot: Slot) -> Option<Slot> {
        let later = first_of(slot, [0; 32])..;
        let next = [
            self.given.range(later.clone()).next(),
            self.gaps.range(later.clone()).next(),
            self.ready.range(later.clone()).next().map(|it| it.0),
            self.awaited.range(later).next().map(|it| it.0),
        ];
        next.into_iter().flatten().map(|it| it.slot).min()
    }

    /// Covers all slots before the end of `heard`. Those before its start have expired.
    fn cover(&mut self, now: Instant, heard: Range<Slot>) {
        self.begin();
        let is_filled = |slot| self.chain.has_one_proposer && self.first_known(slot) == Some(slot);
        let covered = self.coverage.covered().unwrap_or_default();
        let mut stragglers = self.stragglers;
        let doubted = stragglers.take((now, self.chain.retained), covered, heard.start, is_filled);
        self.stragglers = stragglers;
        self.coverage.cover(heard);
        doubted.into_iter().for_each(|slots| self.coverage.doubt(slots));
    }

    /// The node has its headers again. A brief doubt, as after a leap of the slot, has missed no block.
    fn on_return(&mut self, now: Instant) {
        self.absence = None;
        if self.present_at.is_none_or(|at| now - at >= HOLD) {
            // Where slots are short, those of the last seconds are still live, but their blocks have passed by.
            let was_away = self.present_at.is_some() || !self.given.is_empty();
            self.returned = was_away.then_some((now, self.chain.slot));
            let end = self.returned.map_or(self.chain.first_live, |(_, slot)| slot);
            let past = self.awaited.range_mut(..first_of(end, [0; 32]));
            past.for_each(|it| it.1.is_missed = true);
            (self.progress_at, self.part_at) = (now, now);
        }
    }

    /// Slots that have yet to begin were covered under a false slot, so their outages must be worked out again.
    fn forget_false_slots(&mut self) {
        let last_live = self.chain.last_live;
        let false_outages = self.outages.extract_if(.., |it| *it.end() > last_live);
        let first = false_outages.map(|it| *it.start()).fold(self.chain.retained.oldest, Slot::min);
        if self.coverage.covered().is_some_and(|it| it.end > last_live.saturating_add(1)) {
            self.coverage.retract(first);
        }
    }

    /// Fixes the first slot of a new log. It takes in the disk's blocks, so the slots between those are reported.
    pub fn begin(&mut self) {
        let lowest = self.ready.keys().take(1).map(|block| block.slot);
        self.coverage.begin(lowest.fold(self.chain.retained.oldest, Slot::min));
    }

    pub fn on_header(&mut self, now: Instant, block: BlockId) {
        if !self.has_passed(block)
            && !self.gaps.contains(&block)
            && !self.ready.contains_key(&block)
            && !self.awaited.contains_key(&block)
        {
            let is_missed =
                self.chain.standing == Standing::Refilling && block.slot < self.chain.first_live;
            // Peers' lists end before the live slots, whose headers may follow.
            let is_missed = is_missed
                || self.returned.is_some_and(|(at, slot)| now < at + HOLD && block.slot < slot);
            self.awaited.insert(block, Awaited { since: now, is_missed });
            self.on_known(block);
        }
    }

    /// Custody has saved too few of a block's chunks to rebuild it.
    pub fn on_part(&mut self, now: Instant, block: BlockId) {
        self.on_header(now, block);
        if self.awaited.get(&block).is_some_and(|it| it.is_missed) {
            (self.progress_at, self.part_at) = (now, now);
        }
    }

    fn on_known(&mut self, block: BlockId) {
        self.unjudged.remove(&block.slot);
        if self.chain.has_one_proposer {
            self.coverage.on_filled(block.slot);
        }
    }

    /// Takes a report of what the node lacks of the retained slots. A slot that has expired unjudged stays so.
    fn on_lacking(&mut self, now: Instant, lacking: Lacking) {
        let (Lacking { blocks, mut unjudged }, oldest) = (lacking, self.chain.retained.oldest);
        blocks.into_iter().for_each(|block| self.on_header(now, block));
        self.unjudged.retain(|slot, _| *slot < oldest || unjudged.contains(slot));
        for outage in &self.outages {
            unjudged.extract_if(outage.clone(), |_| true).for_each(drop);
        }
        for slot in unjudged {
            self.unjudged.entry(slot).or_insert(now);
        }
    }

    pub fn on_ready(&mut self, now: Instant, block: BlockId, bytes: u64) {
        if self.has_passed(block) || self.ready.contains_key(&block) {
            return;
        }
        let awaited = self.awaited.remove(&block);
        if awaited.is_none() {
            self.on_known(block);
        }
        let is_progress = match self.absence {
            // The first block after a silence may be the first of a catch-up.
            Some(_) if now >= self.block_at + PATIENCE => true,
            Some(_) => block.slot < self.chain.first_live && now < self.unsure_until(),
            None => awaited.is_some_and(|it| it.is_missed),
        };
        if is_progress {
            self.progress_at = now;
        }
        self.block_at = now;
        self.ready.insert(block, (now, bytes));
    }

    /// The roots that must be fetched for the feed, in slot order. Custody's own part goes first, since readiness
    /// waits for that.
    pub fn wanted(&self, now: Instant, most: usize) -> Vec<Root> {
        if self.absence.is_some()
            || (self.chain.standing == Standing::Refilling && now < self.part_at + HOLD)
        {
            return Vec::new();
        }
        let retained = first_of(self.chain.retained.oldest, [0; 32])..;
        let is_needed = |block: &&BlockId| self.rivals(**block).count() < FETCHED_ROOTS_PER_SLOT;
        // No lane brings a block to a node outside the set. Such blocks are not missed, or each new one would count as catching up.
        let missed = self.awaited.range(retained.clone());
        let missed = missed.filter(|it| it.1.is_missed || self.chain.is_outside);
        let missed = missed.map(|it| it.0).filter(is_needed).take(most);
        let gaps = self.gaps.range(retained).filter(is_needed).take(most);
        let blocks = BTreeSet::from_iter(missed.chain(gaps));
        blocks.into_iter().take(most).map(|block| block.root).collect()
    }

    /// The log has dropped its entries of the slots before this one.
    pub fn on_floor(&mut self, floor: Slot) {
        let first = first_of(floor, [0; 32]);
        (self.given, self.gaps) = (self.given.split_off(&first), self.gaps.split_off(&first));
        self.outages.retain(|it| *it.end() >= floor);
        self.floor = floor;
    }

    /// True if a live header of this slot shows that the log was written under a false clock or slot.
    pub fn is_contradicted_by(&self, slot: Slot) -> bool {
        let Chain { retained, first_live, last_live, .. } = self.chain;
        let is_live = self.absence.is_none() && (first_live..=last_live).contains(&slot);
        let kept = last_live.saturating_sub(retained.oldest).max(swell_protocol::RETAINED_SLOTS);
        let far = last_live.saturating_add(kept);
        is_live && (slot < self.floor || self.highest > far)
    }

    /// The slots for which the log is complete, once [`next`](Self::next) has given all that it has.
    pub fn complete(&self) -> Option<Range<Slot>> {
        let Range { start, end } = self.coverage.covered()?;
        let unsettled = self.awaited.keys().take(1).chain(self.ready.keys().take(1));
        let unsettled =
            unsettled.map(|block| block.slot).chain(self.unjudged.keys().take(1).copied());
        Some(start..unsettled.fold(end, Slot::min).max(start))
    }

    /// When the oldest block that has yet to be given or reported became known.
    pub fn unsettled_since(&self) -> Option<Instant> {
        let awaited = self.awaited.range(..self.first_early()).map(|it| it.1.since);
        awaited.chain(self.unjudged.values().copied()).chain(self.held_since()).min()
    }

    /// When the oldest block that is ready and has yet to be given became so.
    pub fn held_since(&self) -> Option<Instant> {
        self.ready.range(..self.first_early()).map(|it| it.1.0).min()
    }

    /// The next entry for the log, or else the time at which there may be one.
    pub fn next(&mut self, now: Instant) -> Result<FeedEntry, Option<Instant>> {
        let entry = self.due(now);
        if let Some(absence) = &mut self.absence {
            // Whatever keeps the node from its headers may last, so the slots that expire meanwhile are reported: before
            // an entry leaps over them, and otherwise ever more rarely.
            let expired_before = self.chain.retained.expired_before;
            let is_leap = entry.is_ok() && self.highest < expired_before;
            let is_time = now >= absence.report_at;
            if is_time {
                absence.report_at = now + PATIENCE.max((now - absence.since) / 4);
            }
            // The disk's older blocks go first, and each is an entry that leaps.
            let end = entry.map_or(expired_before, |it| it.first_slot().min(expired_before));
            if is_leap || (is_time && self.coverage.covered().is_some()) {
                self.cover(now, end..end);
            }
        }
        let outage = self.coverage.take_outage().map(RangeInclusive::into_inner);
        let entry = outage.map_or(entry, |(first, last)| Ok(FeedEntry::Outage { first, last }))?;
        self.begin();
        self.note(entry);
        if let FeedEntry::Block { .. } = entry {
            self.block_at = now;
        }
        Ok(entry)
    }

    /// The next entry for a header, or else the time at which there may be one.
    fn due(&self, now: Instant) -> Result<FeedEntry, Option<Instant>> {
        let ready = self.ready.range(..self.first_early()).next();
        // To hold a block back is in vain if it is late already, or is about to be deleted.
        let first_held = self.highest.max(self.chain.retained.deletable_before);
        let is_held = |block: &BlockId| block.slot >= first_held && now < self.unsure_until();
        if self.absence.is_some() && ready.is_none_or(|it| is_held(it.0)) {
            return Err(ready.map(|_| self.unsure_until()));
        }
        match (self.first_lacking(), ready) {
            (lacking, Some((&block, &(_, bytes))))
                if self.is_late(block) || lacking.is_none_or(|it| it.0 >= block.slot) =>
            {
                Ok(FeedEntry::Block { block, bytes, is_late: self.is_late(block) })
            }
            (Some((slot, Awaited { since, is_missed }, block)), _) => {
                let due = if is_missed && slot >= self.chain.retained.oldest {
                    since.max(self.progress_at) + PATIENCE
                } else if is_missed && ready.is_some_and(|it| it.0.slot < first_held) {
                    now
                } else {
                    let held = self.held_since().map(|it| it + HOLD);
                    held.into_iter().fold(since + PATIENCE, Instant::min)
                };
                if now < due {
                    return Err(Some(due));
                }
                Ok(block.map_or_else(|| self.outage_from(slot), FeedEntry::Gap))
            }
            (None, _) => Err(None),
        }
    }

    /// Until this time, a node that is unsure of its headers holds all blocks back.
    fn unsure_until(&self) -> Instant {
        self.absence.map_or(self.progress_at, |it| it.since.max(self.progress_at)) + PATIENCE
    }

    /// The lowest slot that is waited for, since when, and the awaited block unless the slot is unjudged.
    fn first_lacking(&self) -> Option<(Slot, Awaited, Option<BlockId>)> {
        let awaited = self.awaited.range(..self.first_early()).take(1);
        let awaited = awaited.map(|(&block, &wait)| (block.slot, wait, Some(block)));
        let is_missed = self.chain.standing == Standing::Refilling;
        let unjudged = self.unjudged.iter().take(1);
        let unjudged = unjudged.map(|(&slot, &since)| (slot, Awaited { since, is_missed }, None));
        awaited.chain(unjudged).min_by_key(|it| it.0)
    }

    /// One outage for all unjudged slots up to the next known block, so that a liar's many headers make few entries.
    fn outage_from(&self, first: Slot) -> FeedEntry {
        let end = self.first_known(first.saturating_add(1)).unwrap_or(Slot::MAX);
        let last = self.unjudged.range(first..end).next_back().map_or(first, |it| *it.0);
        FeedEntry::Outage { first, last }
    }

    fn note(&mut self, entry: FeedEntry) {
        match entry {
            FeedEntry::Block { block, .. } => {
                self.ready.remove(&block);
                self.gaps.remove(&block);
                self.given.insert(block);
                self.highest = self.highest.max(block.slot);
            }
            FeedEntry::Gap(block) => {
                self.awaited.remove(&block);
                self.gaps.insert(block);
            }
            FeedEntry::Outage { first, last } if first > last => {}
            FeedEntry::Outage { first, last } => {
                self.unjudged.extract_if(first..=last, |_, _| true).for_each(drop);
                self.outages.push(first..=last);
            }
        }
    }

    fn has_passed(&self, block: BlockId) -> bool {
        block.slot < self.floor || self.given.contains(&block)
    }

    fn is_late(&self, block: BlockId) -> bool {
        block.slot < self.highest
            || self.gaps.contains(&block)
            || self.rivals(block).next().is_some()
    }

    /// The blocks that have been given for this one's proposer and slot.
    fn rivals(&self, block: BlockId) -> impl Iterator<Item = &BlockId> {
        let later = self.given.range(first_of(block.slot, block.proposer.0)..);
        later.take_while(move |it| (it.slot, it.proposer) == (block.slot, block.proposer))
    }

    /// Blocks from this one on wait for their slots. They would make all others late.
    fn first_early(&self) -> BlockId {
        first_of(self.chain.last_live.saturating_add(1), [0; 32])
    }
}

/// The lowest name that a proposer's block can have in a slot.
fn first_of(slot: Slot, key: [u8; 32]) -> BlockId {
    BlockId { slot, proposer: swell_protocol::PublicKey(key), root: Root::from_bytes([0; 32]) }
}

#[cfg(test)]
mod properties;
#[cfg(test)]
mod tests;
