//! A real node, alone, through random histories of slots, false jumps, restarts and faults of its disk.
//!
//! The model knows the true time and the true slot. Nothing that the node has acknowledged may be gone
//! while it is owed by those, and no slot may be signed twice. A seed fixes the history. The node's threads
//! still race, and what is checked must hold however they do. `SWELL_MODEL_SEEDS=100..5000` runs others.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_lab::plan::DiskFault;
use swell_node::{
    Builder, Clock, Error, Event, Events, Node, Root, Roster, Slot, Validator, ValidatorSet,
};
use swell_store::{Disk, File, Lock};
use tokio::time::{sleep, timeout};

/// So long that the real time which a history takes is lost in it.
const SLOT_MS: u64 = 600_000;
const RETAINED: u64 = 100;
const RETENTION_MS: u64 = RETAINED * SLOT_MS;
const FIRST: Slot = 1000;
const FAR: i64 = 1_000_000;
const MAX_BLOCK_BYTES: usize = 4000;
const STEPS: usize = 120;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Slots {
    Clock,
    /// They are told, and the retention is the default: its slots, or ten minutes if that is more.
    Told,
    /// They are told, and the chain has set the retention.
    Counted,
}

/// It cannot open the files whose names end so.
#[derive(Debug)]
struct Unread(FaultyDisk, Arc<Mutex<Option<&'static str>>>);

impl Disk for Unread {
    fn lock(&self) -> io::Result<Lock> {
        self.0.lock()
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let is_refused = self.1.lock().unwrap().is_some_and(|end| name.ends_with(end));
        if is_refused { Err(io::Error::other("input/output error")) } else { self.0.open(name) }
    }
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.create(name)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }
}

/// A block is owed through this slot, and until this time.
#[derive(Clone, Copy, Debug)]
struct Owed {
    root: Root,
    through: Slot,
    until_ms: u64,
}

struct Model {
    rng: ChaCha8Rng,
    slots: Slots,
    clock: Clock,
    genesis_ms: u64,
    medium: MemoryDisk,
    disk: FaultyDisk,
    unread: Arc<Mutex<Option<&'static str>>>,
    unread_odds: f64,
    is_failing: bool,
    node: Option<Node>,
    events: Option<Events>,
    now_ms: u64,
    slot: Slot,
    /// By how many slots the clock or the chain is wrong, and since when it has been ahead.
    error: i64,
    ahead_since_ms: Option<u64>,
    /// Whether this process has been told a slot.
    is_told: bool,
    blocks: Vec<Vec<u8>>,
    /// Published for these slots, and not yet acknowledged.
    saving: Vec<(Slot, Owed)>,
    owed: Vec<Owed>,
    signed: BTreeMap<Slot, Root>,
    /// The first slots of the sets, and how many of them are confirmed, and have been given to this process.
    sets: Vec<Slot>,
    confirmed: usize,
    given: usize,
    history: Vec<String>,
}

fn set(first_slot: Slot) -> ValidatorSet {
    let (key, rate) = (crate::key().public(), Some(100.0));
    let validator =
        Validator { key, address: None, stake: 1, up_mbps: rate, down_mbps: rate, region: None };
    ValidatorSet::new(first_slot, Roster::new(vec![validator]).unwrap(), [1; 32])
}

impl Model {
    fn new(seed: u64) -> Self {
        let medium = MemoryDisk::default();
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            slots: [Slots::Clock, Slots::Told, Slots::Counted, Slots::Counted][seed as usize % 4],
            clock: Clock::default(),
            genesis_ms: swell_node::unix_ms() - FIRST * SLOT_MS,
            disk: FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed)),
            medium,
            unread: Arc::default(),
            unread_odds: [0.0, 0.05, 0.3][seed as usize % 3],
            is_failing: false,
            node: None,
            events: None,
            now_ms: 0,
            slot: FIRST,
            error: 0,
            ahead_since_ms: None,
            is_told: false,
            blocks: Vec::new(),
            saving: Vec::new(),
            owed: Vec::new(),
            signed: BTreeMap::new(),
            sets: vec![0],
            confirmed: 1,
            given: 1,
            history: vec![format!("seed {seed}")],
        }
    }

    fn node(&self) -> &Node {
        self.node.as_ref().unwrap()
    }

    fn believed(&self) -> Slot {
        self.slot.saturating_add_signed(self.error)
    }

    fn log(&mut self, what: String) {
        let (time, slot, error) = (self.now_ms / SLOT_MS, self.slot, self.error);
        self.history.push(format!("time {time}, slot {slot}{error:+}: {what}"));
    }

    fn require(&self, holds: bool, what: impl FnOnce() -> String) {
        assert!(
            holds,
            "{}\n{:?}, {}: {}",
            self.history.join("\n"),
            self.slots,
            self.history[0],
            what()
        );
    }

    fn pass(&mut self, slots: u64, ms: u64) {
        self.clock.skip_ms(ms);
        (self.slot, self.now_ms) = (self.slot + slots, self.now_ms + ms);
    }

    /// A chain has so long to undo a jump.
    fn slots_to_undo(&self) -> u64 {
        let since = self.ahead_since_ms.filter(|_| self.slots != Slots::Clock);
        since.map_or(u64::MAX, |ms| (ms + RETENTION_MS).saturating_sub(self.now_ms + 1) / SLOT_MS)
    }

    /// Has the node learn the slot, and do what is due.
    async fn tell(&mut self) {
        if self.slots == Slots::Clock {
            // A publish has it read the clock, though it is refused.
            let refused = self.node().publish(0, vec![0; MAX_BLOCK_BYTES + 1]);
            timeout(Duration::from_millis(50), refused).await.ok();
        } else {
            self.node().advance_slot(self.believed()).await.unwrap();
        }
        self.is_told = true;
        self.on_heard();
        self.node().status().await.unwrap();
    }

    /// A jump is undone only once the node has heard the right slot.
    fn on_heard(&mut self) {
        self.ahead_since_ms.take_if(|_| self.error == 0);
    }

    async fn advance(&mut self) {
        let count = (*[1, 2, 5, 20, 45].choose(&mut self.rng).unwrap()).min(self.slots_to_undo());
        let paces = [SLOT_MS, SLOT_MS, SLOT_MS, SLOT_MS / 500, 3 * SLOT_MS];
        let is_steady = self.slots == Slots::Clock || self.error != 0;
        let ms = if is_steady { SLOT_MS } else { *paces.choose(&mut self.rng).unwrap() };
        self.log(format!("{count} slots of {ms} ms"));
        for _ in 0..count {
            self.pass(1, ms);
            self.tell().await;
        }
    }

    fn set_error(&mut self, error: i64) {
        self.ahead_since_ms = self.ahead_since_ms.or((error > 0).then_some(self.now_ms));
        self.error = error;
        self.clock.set_skew_ms(if self.slots == Slots::Clock { error * SLOT_MS as i64 } else { 0 });
    }

    /// Told slots go back only at a restart. A short step is no jump, and the chain is believed.
    fn draw_error(&mut self, may_go_back: bool) {
        let drawn = *[0, 0, 0, -500, -60, -8, 30, 90, 150, FAR].choose(&mut self.rng).unwrap();
        let is_jump = drawn > self.error.max(0) + RETAINED as i64 / 4;
        if may_go_back || is_jump || (drawn == 0 && self.error < 0) {
            self.set_error(drawn);
        }
    }

    async fn jump(&mut self) {
        self.draw_error(self.slots == Slots::Clock);
        self.log("the slot jumps".into());
        self.tell().await;
    }

    async fn restart(&mut self, must_undo: bool) {
        let is_cut = self.rng.random_bool(0.4) || !self.disk.has_power();
        if is_cut {
            self.disk.cut_power_after(0);
        }
        if let Some(node) = self.node.take() {
            node.shutdown().await;
        }
        if is_cut {
            let unsynced = Unsynced::Torn(self.rng.random());
            self.disk = FaultyDisk::new(Arc::new(self.medium.clone()), unsynced);
            self.is_failing = false;
        }
        let away = *[0, 0, 0, 1, 10, 40, 130].choose(&mut self.rng).unwrap();
        let away = away.min(self.slots_to_undo());
        self.pass(away, away * SLOT_MS);
        if must_undo {
            self.set_error(0);
        } else if self.rng.random_bool(0.6) {
            self.draw_error(true);
        }
        // The last is for the ages, the rates and the told slots.
        let unread = [".custody", "0.custody", "1.custody", ".epoch", "0.epoch", "5.epoch", "s"]
            .choose(&mut self.rng);
        let unread = unread.copied().filter(|_| self.rng.random_bool(self.unread_odds));
        *self.unread.lock().unwrap() = unread;
        let (is_given, tells) = (self.rng.random_bool(0.5), self.rng.random_bool(0.5));
        self.log(format!("start: cut {is_cut}, given {is_given}, told {tells}, unread {unread:?}"));
        let listen = ([127, 0, 0, 1], 0).into();
        let builder = Builder::new("test", crate::key(), set(0), listen, "unused")
            .disk(Arc::new(Unread(self.disk.clone(), self.unread.clone())))
            .clock(self.clock.clone())
            .slot_duration(Duration::from_millis(SLOT_MS))
            .max_block_bytes(MAX_BLOCK_BYTES as u64)
            .coding_threads(1);
        let builder = match self.slots {
            Slots::Clock => builder.genesis_unix_ms(self.genesis_ms),
            Slots::Told => builder,
            Slots::Counted => builder.retained_slots(RETAINED),
        };
        let builder = if is_given { builder.slot(self.believed()) } else { builder };
        self.node = Some(builder.start().unwrap());
        self.events = Some(self.node().events());
        (self.is_told, self.given) = (false, self.confirmed);
        self.saving.clear();
        if is_given {
            self.on_heard();
        }
        if tells {
            self.tell().await;
        }
    }

    fn draw_block(&mut self) -> Vec<u8> {
        if self.blocks.is_empty() || self.rng.random_bool(0.6) {
            self.blocks.push(self.rng.random::<[u8; 32]>().to_vec());
        }
        let back = *[1, 1, 2, 5].choose(&mut self.rng).unwrap();
        self.blocks[self.blocks.len().saturating_sub(back)].clone()
    }

    /// What is owed for a block that is taken now, in this slot. Told slots are the chain's word.
    fn owing(&self, root: Root, slot: Slot) -> Owed {
        let (slot, ms) = match self.slots {
            Slots::Clock => (self.slot, 0),
            Slots::Told => (slot.min(self.slot), 600_000),
            Slots::Counted => (slot.min(self.slot), 0),
        };
        Owed { root, through: slot + RETAINED, until_ms: self.now_ms + ms }
    }

    async fn publish(&mut self) {
        self.tell().await;
        let (slot, block) = (self.believed() + self.rng.random_range(0..2), self.draw_block());
        let waits = self.rng.random_bool(0.7) && !self.is_failing;
        let published = timeout(Duration::from_millis(300), self.node().publish(slot, block)).await;
        let root = published.map(|it| it.map(|it| it.root()));
        self.log(format!("publish for {slot}: {root:?}"));
        let Ok(Ok(root)) = root else { return };
        let first = *self.signed.entry(slot).or_insert(root);
        self.require(first == root, || format!("slot {slot} is signed twice"));
        self.saving.push((slot, self.owing(root, slot)));
        for _ in 0..if waits { 20 } else { 0 } {
            self.note_saves();
            if self.saving.iter().all(|it| it.0 != slot) {
                break;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    async fn supply(&mut self) {
        let block = self.draw_block();
        let supplied = self.node().supply(block).await;
        self.log(format!("supply: {supplied:?}"));
        let slot = if self.is_told { self.believed() } else { self.slot };
        self.owed.extend(supplied.ok().map(|root| self.owing(root, slot)));
    }

    /// After a restart, the chain gives again what was not confirmed.
    async fn give_set(&mut self) {
        let ahead = self.rng.random_range(1..5);
        if self.given == self.sets.len() {
            self.sets.push(self.slot.max(self.sets[self.given - 1]) / 5 * 5 + 5 * ahead);
        }
        let outcome = self.node().set_validators(set(self.sets[self.given])).await;
        self.log(format!("set of {}: {outcome:?}", self.sets[self.given]));
        match outcome {
            Ok(()) => (self.given, self.confirmed) = (self.given + 1, self.given + 1),
            Err(Error::EpochNotKept(_)) => self.given += 1,
            Err(_) => {}
        }
    }

    fn disturb_disk(&mut self) {
        let slow = DiskFault::Slow(Duration::from_millis(3));
        let faults = [None, None, Some(slow), Some(DiskFault::FailedSync), Some(DiskFault::Full)];
        let fault = *faults.choose(&mut self.rng).unwrap();
        self.log(format!("the disk: {fault:?}"));
        self.disk.set_fault(fault);
        self.is_failing = fault.is_some_and(|fault| fault != slow);
    }

    /// The power fails in the middle of something.
    async fn crash(&mut self) {
        let changes = self.rng.random_range(0..8);
        self.log(format!("the power fails after {changes} changes"));
        self.disk.cut_power_after(changes);
        self.is_failing = true;
        match self.rng.random_range(0..3) {
            0 => self.publish().await,
            1 => self.supply().await,
            _ => self.give_set().await,
        }
        self.note_saves();
        self.disk.cut_power_after(0);
        self.restart(false).await;
    }

    /// The disk reads again, and the node notices.
    async fn mend_reads(&mut self) {
        if self.unread.lock().unwrap().take().is_none() {
            return;
        }
        self.log("the disk reads again".into());
        for _ in 0..75 {
            let fault = self.node().status().await.unwrap().store.fault;
            if !fault.is_some_and(|fault| fault.contains("read")) {
                break;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    fn note_saves(&mut self) {
        let events = self.events.as_mut().unwrap();
        while let Some(Some(event)) = tokio::task::unconstrained(events.next()).now_or_never() {
            if let Event::Custody { receipt_slot: slot, root, .. } = event {
                let saved = self.saving.extract_if(.., |it| (it.0, it.1.root) == (slot, root));
                self.owed.extend(saved.map(|it| it.1));
            }
        }
    }

    async fn check(&mut self) {
        self.note_saves();
        // A chain's word expires a slot, until a restart undoes that.
        let is_expired = self.error > 0 && self.slots != Slots::Clock;
        for owed in &self.owed {
            if (self.slot <= owed.through && !is_expired) || self.now_ms + 60_000 < owed.until_ms {
                let is_gone = matches!(self.node().chunk(owed.root, 0).await, Ok(None));
                self.require(!is_gone, || format!("{owed:?} is gone"));
            }
        }
        let status = self.node().status().await.unwrap();
        if self.error == 0 && self.is_told && self.slots != Slots::Clock {
            let slot = status.swarm.slot;
            self.require(slot == self.slot, || format!("it stays in slot {slot}"));
        }
        let is_gone = |fault: String| fault.contains("was lost") || fault.contains("were deleted");
        let is_sure = status.store.fault.is_none_or(is_gone);
        if self.error == 0 && self.is_told && is_sure {
            let due = self.sets[..self.confirmed].iter().rfind(|&&first| first <= self.slot);
            let (due, used) = (*due.unwrap(), status.swarm.epoch);
            self.require(used >= due, || format!("it goes by the set of {used}, and not of {due}"));
        }
    }

    async fn run(mut self) {
        self.restart(true).await;
        // Each history leaves some kinds of step out and has many of others, which finds more than an even mix.
        let mut kinds = vec![0];
        for kind in 0..9 {
            kinds.extend([kind].repeat(*[0, 1, 2, 6].choose(&mut self.rng).unwrap()));
        }
        for _ in 0..STEPS {
            match *kinds.choose(&mut self.rng).unwrap() {
                _ if self.slots_to_undo() == 0 => self.restart(true).await,
                0 => self.advance().await,
                1 => self.publish().await,
                2 => self.supply().await,
                3 => self.give_set().await,
                4 => self.jump().await,
                5 => self.restart(false).await,
                6 => self.disturb_disk(),
                7 => self.crash().await,
                _ => self.mend_reads().await,
            }
            if self.rng.random_bool(0.3) {
                self.mend_reads().await;
            }
            self.check().await;
        }
        self.node().shutdown().await;
    }
}

#[test]
fn no_history_loses_what_is_owed_or_signs_a_slot_twice() {
    let seeds = std::env::var("SWELL_MODEL_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        runtime.block_on(Model::new(seed).run());
    }
}
