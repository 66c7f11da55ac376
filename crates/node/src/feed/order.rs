//! Decides when a block enters the feed, and whether it is late. It does no I/O.
//!
//! A block is *awaited* from its header on, and *ready* once it is on disk. Ready blocks go in slot order. One waits
//! a little for the awaited blocks of lower slots, which are then reported as gaps, and come late if they come.
//! A slot with a header that the node cannot judge is awaited likewise, and is reported as an outage. That names no
//! block, since the header may be out of turn.
//! A node that catches up holds all back for as long as old blocks keep coming, since it fetches them in no order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::custody::Lacking;
use swell_protocol::{BlockId, Slot};
use swell_store::{FeedEntry, FeedLog};

use super::Chain;

/// How long a block waits for those of lower slots. It is the time in which a block is due.
pub const HOLD: Duration = Duration::from_secs(2);
/// How long an awaited block that holds up no other may take, and how long catching up may stand still.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// A node that has not said where it stands for this long has been paused.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Pace {
    InStep,
    /// The node was last seen to get an old block, or began to catch up, at this time.
    CatchingUp(Instant),
}

pub struct Order {
    awaited: BTreeMap<BlockId, Instant>,
    /// The slots that have a header which the node cannot judge, and that no outage covers yet.
    unjudged: BTreeMap<Slot, Instant>,
    /// Each with its length.
    ready: BTreeMap<BlockId, (Instant, u64)>,
    given: BTreeSet<BlockId>,
    gaps: BTreeSet<BlockId>,
    outages: Vec<RangeInclusive<Slot>>,
    floor: Slot,
    /// The highest slot of which a block has been given.
    highest: Slot,
    chain: Chain,
    chain_at: Instant,
    pace: Pace,
    watched: Option<Slot>,
    outage: Option<FeedEntry>,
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
            chain_at: now,
            pace: Pace::CatchingUp(now),
            watched: log.watched,
            outage: None,
        };
        log.entries().for_each(|entry| order.note(entry));
        order
    }

    pub fn on_chain(&mut self, now: Instant, chain: Chain) {
        let was_away = matches!(self.pace, Pace::CatchingUp(_)) || now - self.chain_at > PAUSE;
        (self.chain, self.chain_at) = (chain, now);
        if chain.is_catching_up {
            // A new log's readers are told this oldest slot, so it must account for those that expire meanwhile.
            self.watched.get_or_insert(chain.oldest);
            if let Pace::InStep = self.pace {
                self.pace = Pace::CatchingUp(now);
            }
            return;
        }
        self.pace = Pace::InStep;
        if let Some(first) = self.watched.filter(|&first| was_away && first < chain.oldest) {
            self.outage = Some(FeedEntry::Outage { first, last: chain.oldest - 1 });
        }
        let unsettled = self.awaited.keys().take(1).chain(self.ready.keys().take(1));
        let first_open = unsettled
            .map(|block| block.slot)
            .chain(self.unjudged.keys().take(1).copied())
            .fold(chain.first_live, Slot::min);
        self.watched = Some(first_open.max(chain.oldest));
    }

    pub fn on_header(&mut self, now: Instant, block: BlockId) {
        if !self.has_passed(block)
            && !self.gaps.contains(&block)
            && !self.ready.contains_key(&block)
            && !self.awaited.contains_key(&block)
        {
            self.awaited.insert(block, now);
            self.unjudged.remove(&block.slot);
        }
    }

    /// Takes a report of what the node lacks from the slot `oldest` on. A slot that has expired unjudged stays so.
    pub fn on_lacking(&mut self, now: Instant, oldest: Slot, lacking: Lacking) {
        let Lacking { blocks, mut unjudged } = lacking;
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
        if self.awaited.remove(&block).is_none() {
            self.unjudged.remove(&block.slot);
        }
        if let Pace::CatchingUp(at) = &mut self.pace
            && block.slot < self.chain.first_live
            && now < *at + PATIENCE
        {
            *at = now;
        }
        self.ready.insert(block, (now, bytes));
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
        let Chain { oldest, first_live, last_live, .. } = self.chain;
        let is_live = matches!(self.pace, Pace::InStep) && (first_live..=last_live).contains(&slot);
        let far =
            last_live.saturating_add((last_live - oldest).max(swell_protocol::RETAINED_SLOTS));
        is_live && (slot < self.floor || self.highest > far)
    }

    /// The slot before which the log will lack nothing, once [`next`](Self::next) has given all that it has.
    pub fn watched(&self) -> Option<Slot> {
        self.watched
    }

    /// When the oldest block that has yet to be given or reported became known.
    pub fn unsettled_since(&self) -> Option<Instant> {
        let awaited = self.awaited.range(..self.first_early()).map(|it| it.1);
        awaited.chain(self.unjudged.values()).copied().chain(self.held_since()).min()
    }

    /// When the oldest block that is ready and has yet to be given became so.
    pub fn held_since(&self) -> Option<Instant> {
        self.ready.range(..self.first_early()).map(|it| it.1.0).min()
    }

    /// The next entry for the log, or else the time at which there may be one.
    pub fn next(&mut self, now: Instant) -> Result<FeedEntry, Option<Instant>> {
        if let Some(outage) = self.outage.take() {
            self.note(outage);
            return Ok(outage);
        }
        if let Pace::CatchingUp(at) = self.pace
            && now < at + PATIENCE
        {
            return Err(Some(at + PATIENCE));
        }
        let ready = self.ready.range(..self.first_early()).next();
        let entry = match (self.first_lacking(), ready) {
            (lacking, Some((&block, &(_, bytes))))
                if self.is_late(block) || lacking.is_none_or(|it| it.0 >= block.slot) =>
            {
                FeedEntry::Block { block, bytes, is_late: self.is_late(block) }
            }
            (Some((slot, since, block)), _) => {
                let held = self.held_since().map(|it| it + HOLD);
                let due = held.into_iter().fold(since + PATIENCE, Instant::min);
                if now < due {
                    return Err(Some(due));
                }
                block.map_or_else(|| self.outage_from(slot), FeedEntry::Gap)
            }
            (None, _) => return Err(None),
        };
        self.note(entry);
        Ok(entry)
    }

    /// The lowest slot that is waited for, since when, and the awaited block unless the slot is unjudged.
    fn first_lacking(&self) -> Option<(Slot, Instant, Option<BlockId>)> {
        let awaited = self.awaited.range(..self.first_early()).take(1);
        let awaited = awaited.map(|(&block, &since)| (block.slot, since, Some(block)));
        let unjudged = self.unjudged.iter().take(1).map(|(&slot, &since)| (slot, since, None));
        awaited.chain(unjudged).min_by_key(|it| it.0)
    }

    /// One outage for all unjudged slots up to the next known block, so that a liar's many headers make few entries.
    fn outage_from(&self, first: Slot) -> FeedEntry {
        let later = first_of(first.saturating_add(1), [0; 32])..;
        let next = [
            self.given.range(later.clone()).next(),
            self.ready.range(later.clone()).next().map(|it| it.0),
            self.awaited.range(later).next().map(|it| it.0),
        ];
        let end = next.into_iter().flatten().map(|it| it.slot).min().unwrap_or(Slot::MAX);
        let last = self.unjudged.range(first..end).next_back().map_or(first, |it| *it.0);
        FeedEntry::Outage { first, last }
    }

    fn note(&mut self, entry: FeedEntry) {
        match entry {
            FeedEntry::Block { block, .. } => {
                self.ready.remove(&block);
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
        let rival = self.given.range(first_of(block.slot, block.proposer.0)..).next();
        block.slot < self.highest
            || self.gaps.contains(&block)
            || rival.is_some_and(|it| (it.slot, it.proposer) == (block.slot, block.proposer))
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
mod tests;
