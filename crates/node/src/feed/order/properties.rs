//! Seeded histories of one node's feed, under stops, cuts, lost hints, false slots, new logs and changed retentions.
//!
//! After each step, the log must have an entry for every block of the slots that it calls complete. An outage may name
//! only slots that peers had deleted, and a history with no fault has none.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::custody::Retained;
use swell_protocol::{PublicKey, Time};

use super::super::hearing::Hearing;
use super::super::trimmer::Trimmer;
use super::*;

const LEEWAY: Slot = 4;
const STEP: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    None,
    Stopped,
    /// Live blocks come, as under other settings, or none do. No list does.
    Unsure {
        gets_blocks: bool,
    },
    /// The node runs, and all its hints are lost.
    Frozen,
    /// It reads its peers' lists before it learns that its slot is false.
    FalseSlot,
    /// The process stands still, and has read the lists again before its next report.
    Paused,
}

struct World {
    draw: ChaCha8Rng,
    now: Instant,
    slot: Slot,
    retention: Slot,
    proposers: u8,
    /// Peers have deleted earlier slots.
    deleted_before: Slot,
    published: Vec<BlockId>,
    fault: Fault,
    gaps: u64,
    /// The node's accepted headers, each with true if its block is on disk.
    ledger: BTreeMap<BlockId, bool>,
    hearing: Hearing,
    needs_scan: bool,
    order: Order,
    trimmer: Trimmer,
    log: FeedLog,
    /// All entries that this log has had.
    said: Vec<FeedEntry>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (mut draw, now, log) =
            (ChaCha8Rng::seed_from_u64(seed), Instant::now(), FeedLog::new(1));
        Self {
            proposers: draw.random_range(1..=2),
            draw,
            now,
            slot: 0,
            retention: 100,
            deleted_before: 0,
            published: Vec::new(),
            fault: Fault::None,
            gaps: 0,
            ledger: BTreeMap::new(),
            hearing: Hearing::Broken,
            needs_scan: true,
            order: Order::new(now, &log),
            trimmer: Trimmer::default(),
            log,
            said: Vec::new(),
        }
    }

    fn chain(&self) -> Chain {
        let own = if self.fault == Fault::FalseSlot { 1_000_000 } else { self.slot };
        let oldest_in = |slot: Slot| slot.saturating_sub(self.retention).max(self.deleted_before);
        let retained = Retained {
            oldest: oldest_in(own),
            outrun_before: oldest_in(self.slot),
            deleted_before: self.deleted_before,
            expired_before: oldest_in(self.slot),
            deletable_before: oldest_in(self.slot),
            first_live: self.slot.saturating_sub(LEEWAY),
            gap_ended_at: Time::from_nanos(self.gaps),
        };
        let is_unsure = matches!(self.fault, Fault::Unsure { .. });
        Chain {
            retained,
            slot: own,
            first_live: own.saturating_sub(LEEWAY),
            last_live: own + LEEWAY,
            is_outside: false,
            has_one_proposer: self.proposers == 1,
            standing: if is_unsure { Standing::Unsure } else { Standing::InStep },
        }
    }

    /// Ends the present fault, and begins another.
    fn strike(&mut self, fault: Fault) {
        match std::mem::replace(&mut self.fault, fault) {
            Fault::None => {}
            Fault::Frozen => self.needs_scan = true,
            Fault::Unsure { .. } | Fault::Paused => self.gaps += 1,
            Fault::Stopped | Fault::FalseSlot => {
                if self.draw.random_bool(0.3) {
                    (self.log, self.said) = (FeedLog::new(self.draw.random()), Vec::new());
                }
                if self.draw.random_bool(0.3) {
                    self.retention = self.draw.random_range(100..400);
                }
                (self.order, self.trimmer) = (Order::new(self.now, &self.log), Trimmer::default());
                self.order.on_chain(
                    self.now,
                    Chain { standing: Standing::Unsure, ..self.chain() },
                    None,
                );
                (self.hearing, self.needs_scan) = (Hearing::Broken, true);
            }
        }
        self.gaps += u64::from(fault == Fault::FalseSlot);
    }

    fn step(&mut self) {
        self.now += STEP;
        let (first, count) = (self.slot + 1, self.draw.random_range(0..6));
        self.slot += count;
        self.deleted_before = self.deleted_before.max(self.slot.saturating_sub(self.retention));
        for slot in first..=self.slot {
            for proposer in (0..self.proposers).filter(|_| self.draw.random_bool(0.6)) {
                let (proposer, root) = (PublicKey([proposer; 32]), Root::from_bytes([1; 32]));
                self.published.push(BlockId { slot, proposer, root });
            }
        }
        let hears_from = match self.fault {
            Fault::Stopped | Fault::Paused => return,
            Fault::None | Fault::Frozen => self.deleted_before,
            Fault::Unsure { gets_blocks: true } => first,
            Fault::Unsure { .. } | Fault::FalseSlot => Slot::MAX,
        };
        let has_hints = self.fault != Fault::Frozen;
        for &block in self.published.iter().rev().take_while(|it| it.slot >= hears_from) {
            let is_whole = self.ledger.entry(block).or_default();
            if !*is_whole {
                *is_whole = self.draw.random_bool(0.7);
                match *is_whole {
                    true if has_hints => self.order.on_ready(self.now, block, 1),
                    false if has_hints => self.order.on_header(self.now, block),
                    _ => {}
                }
            }
        }
        if has_hints {
            self.report();
            self.enter();
        }
        self.ledger.retain(|block, _| block.slot + LEEWAY >= self.deleted_before);
    }

    fn report(&mut self) {
        let (chain, is_thorough) = (self.chain(), std::mem::take(&mut self.needs_scan));
        let mut lacking = Lacking::default();
        for (&block, &is_whole) in self.ledger.iter().filter(|_| is_thorough) {
            match is_whole {
                true => self.order.on_ready(self.now, block, 1),
                false => lacking.blocks.push(block),
            }
        }
        let heard = self.hearing.heard(chain.standing, chain.retained, is_thorough);
        self.order.on_chain(self.now, chain, Some(Report { lacking, is_thorough, heard }));
    }

    fn enter(&mut self) {
        while let Ok(entry) = self.order.next(self.now) {
            match entry {
                FeedEntry::Outage { last, .. } => assert!(last < self.deleted_before, "{entry:?}"),
                FeedEntry::Block { block, is_late, .. } => {
                    let mut given = self.said.iter().filter_map(block_of);
                    assert!(given.all(|it| it != block && (is_late || it.slot <= block.slot)));
                }
                FeedEntry::Gap(_) => {}
            }
            self.log.push(entry, 0);
            self.said.push(entry);
        }
        self.log.complete = self.order.complete();
        let has_deleted = |block| !self.ledger.contains_key(&block);
        if let Some((count, floor)) = self.trimmer.due(&self.log, &self.chain(), has_deleted) {
            self.log.drop_oldest(count, floor);
            self.order.on_floor(floor);
        }
    }

    fn assert_no_hole(&self) {
        let (mut named, mut outages) = (BTreeSet::new(), BTreeSet::new());
        for entry in &self.said {
            match *entry {
                FeedEntry::Block { block, .. } | FeedEntry::Gap(block) => _ = named.insert(block),
                FeedEntry::Outage { first, last } => outages.extend(first..=last),
            }
        }
        let complete = self.log.complete.clone().unwrap_or_default();
        for block in self.published.iter().filter(|it| complete.contains(&it.slot)) {
            assert!(
                named.contains(block) || outages.contains(&block.slot),
                "{block:?} has no line"
            );
        }
    }

    fn run(&mut self, fault: Fault, steps: usize) {
        self.strike(fault);
        (0..steps).for_each(|_| self.step());
        self.assert_no_hole();
    }

    /// The feed must get to the present, and give every retained block.
    fn assert_recovery(&mut self) {
        let slot = self.slot;
        self.run(Fault::None, 60);
        assert!(self.log.complete.as_ref().is_some_and(|it| it.end > slot));
        let given = BTreeSet::from_iter(self.said.iter().filter_map(block_of));
        let complete = self.deleted_before..self.log.complete.as_ref().unwrap().end;
        let mut held = self.ledger.iter().filter(|it| *it.1 && complete.contains(&it.0.slot));
        assert!(held.all(|it| given.contains(it.0)));
    }
}

fn block_of(entry: &FeedEntry) -> Option<BlockId> {
    if let FeedEntry::Block { block, .. } = entry { Some(*block) } else { None }
}

#[test]
fn no_sequence_of_faults_leaves_a_hole_or_a_false_outage() {
    let [deaf, unsure] = [false, true].map(|gets_blocks| Fault::Unsure { gets_blocks });
    let (stopped, frozen, calm) = (Fault::Stopped, Fault::Frozen, Fault::None);
    let faults =
        [calm, calm, stopped, stopped, deaf, unsure, frozen, Fault::FalseSlot, Fault::Paused];
    for seed in 0..200 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..12 {
            let fault = faults[world.draw.random_range(0..faults.len())];
            let steps = [1, 3, 10, 30, 70][world.draw.random_range(0..5)];
            world.run(fault, steps);
        }
        world.assert_recovery();
    }
}

#[test]
fn faults_that_are_shorter_than_the_retention_cause_no_outage() {
    let faults = [Fault::Unsure { gets_blocks: true }, Fault::Frozen, Fault::Paused];
    for seed in 0..20 {
        let mut world = World::new(seed);
        for fault in faults {
            world.run(Fault::None, 50);
            world.run(fault, 15);
        }
        world.assert_recovery();
        assert!(!world.said.iter().any(|it| matches!(it, FeedEntry::Outage { .. })), "seed {seed}");
    }
}
