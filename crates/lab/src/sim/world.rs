//! The harness: it plays the plan, and runs the machines tick by tick in between.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use swell_codec::{Encoded, Root};
use swell_node::items::Hint;
use swell_protocol::live::Cut;
use swell_protocol::{BlockId, IndexSet, PublishError, Purpose, RETAINED_SLOTS};

use super::arrivals::Arrivals;
use super::cores::Cores;
use super::machine::{Machine, Totals};
use super::roll::Roll;
use super::streams::Writer;
use super::ticker::Ticker;
use super::wire::{TICK, Traffic, tick_at, time_of};
use super::{Stage, cost};
use crate::adversary::{self, Checked};
use crate::chain::Chain;
use crate::history::{self, Digest, Event, ROOTLESS, Record, Signed, TRAFFIC_WINDOW_S};
use crate::plan::{Action, Conduct, DiskState, Step};

/// A node hashes the whole roster as it starts, so a large set starts on several threads, with so many for each at least.
const STARTS_PER_THREAD: usize = 256;
/// A node that has only just started says to try again in a moment. The block's clock runs on.
const PUBLISH_RETRY: Duration = Duration::from_millis(100);
/// No node drafts a block that is older than this, or than three slots.
const KEEP_RECIPES: Duration = Duration::from_secs(18);
/// How often chunks of an inconsistent block are recorded, once its proposer has ended.
const REACH_GAP: Duration = Duration::from_millis(100);
/// How often the operator looks at the node whose disk is being replaced.
const ROLL_GAP: Duration = Duration::from_millis(100);
/// How often all disks are surveyed, in a plan that tests durability.
const SURVEY_GAP: Duration = Duration::from_secs(2);

enum Task {
    Apply(Step),
    /// Clients tell their nodes of the items that have arrived in one of a block's rounds.
    Round(usize, usize),
    /// A client writes its stream up to this length.
    Write(usize, usize),
    /// A client begins its publish call, or finishes its stream.
    Begin(usize),
    /// The node has the bytes, and has encoded them.
    Publish(usize, Vec<(Arc<Encoded>, Digest)>, Hint),
    /// A block's traffic window ends.
    Close(usize, Vec<Reading>),
    /// Records the chunks of an inconsistent block that have come since its proposer ended.
    Reach(Root),
    /// The operator looks at the node whose disk is being replaced.
    Roll,
    /// Records how many chunks of each root are on honest validators' disks.
    Survey,
}

/// One machine's meters.
pub(super) struct Reading {
    pub traffic: Traffic,
    /// Empty unless the machine proposes the block, or the run is diagnosed. Thousands of windows can be open at once.
    pub totals: Totals,
    lab_bytes: i64,
}

/// A block whose traffic window has just ended.
pub(super) struct Window<'a> {
    pub stage: &'a Stage,
    pub machines: &'a [Machine],
    pub block: usize,
    pub roots: &'a [Root],
    /// The meters as it began.
    pub before: &'a [Reading],
    /// Since when each validator has been live, if it is.
    pub live_since: &'a [Option<Duration>],
}

pub(super) struct World {
    stage: Stage,
    pub machines: Vec<Machine>,
    ticker: Ticker,
    live_since: Vec<Option<Duration>>,
    /// The roots of each block's variants, once they are signed.
    roots: Vec<Vec<Root>>,
    /// For each block, whether its traffic window has begun.
    is_open: Vec<bool>,
    /// The root of each supply, once its call has begun.
    supplied: BTreeMap<usize, Root>,
    /// The clients that are writing a block.
    writers: BTreeMap<usize, Writer>,
    roll: Roll,
    agenda: BTreeMap<(u64, usize), Task>,
    tasks_added: usize,
}

impl World {
    pub fn new(stage: Stage, cores: Cores) -> Self {
        stage.name_turns(Duration::ZERO);
        let plan = stage.plan.clone();
        let count = plan.validators.len();
        let start = |me| {
            let mut machine = Machine::new(&stage, me);
            machine.start(&stage, Duration::ZERO, DiskState::Kept);
            machine
        };
        let machines: Vec<_> =
            (0..count).into_par_iter().with_min_len(STARTS_PER_THREAD).map(start).collect();
        let mut world = Self {
            ticker: Ticker::new(&stage, &machines, cores),
            machines,
            live_since: vec![Some(Duration::ZERO); count],
            roots: vec![Vec::new(); plan.blocks.len()],
            is_open: vec![false; plan.blocks.len()],
            supplied: BTreeMap::new(),
            writers: BTreeMap::new(),
            roll: Roll::default(),
            agenda: BTreeMap::new(),
            tasks_added: 0,
            stage,
        };
        for &step in &plan.steps {
            world.schedule(step.at, Task::Apply(step));
        }
        for (index, block) in plan.blocks.iter().enumerate() {
            for (round, at) in block.rounds().into_iter().enumerate() {
                world.schedule(at, Task::Round(index, round));
            }
            for (at, bytes) in block.writes().into_iter().filter(|(at, _)| *at < block.at) {
                world.schedule(at, Task::Write(index, bytes.end));
            }
            world.schedule(block.at, Task::Begin(index));
        }
        if plan.tests_durability() {
            world.schedule(Duration::ZERO, Task::Survey);
        }
        world
    }

    /// Runs the plan to its end, and shows `watch` each block as its window closes.
    pub fn run(&mut self, watch: &mut dyn FnMut(Window)) {
        let end = tick_at(self.stage.plan.end);
        let mut tick = 0;
        while tick <= end {
            self.stage.name_turns(time_of(tick));
            let has_tasks = self.agenda.keys().next().is_some_and(|key| key.0 <= tick);
            while let Some(task) = self.agenda.first_entry().filter(|task| task.key().0 <= tick) {
                let task = task.remove();
                self.perform(time_of(tick), task, watch);
            }
            if has_tasks {
                self.ticker.review(&self.machines);
            }
            for validator in self.ticker.run(&self.stage, &mut self.machines, tick) {
                self.apply(time_of(tick), validator, Action::Kill);
                self.ticker.review(&self.machines);
            }
            let next_task = self.agenda.keys().next().map_or(u64::MAX, |key| key.0);
            tick = self.ticker.next_tick().min(next_task);
        }
    }

    /// Everything that was recorded.
    pub fn records(&mut self) -> Vec<Record> {
        let end = self.stage.plan.end;
        let mut probed = vec![Checked::default(); self.machines.len()];
        for machine in &self.machines {
            for (sender, Checked { checked, bad }) in machine.probe.take() {
                probed[sender].checked += checked;
                probed[sender].bad += bad;
            }
        }
        for (machine, Checked { checked, bad }) in self.machines.iter_mut().zip(probed) {
            machine.client.record(end, Event::Probe { checked, bad });
            machine.client.record(
                end,
                Event::Links {
                    most: machine.probe.most_links(),
                    peers: machine.probe.most_peers(),
                },
            );
            if self.stage.plan.expect.empty_disk_kb.is_some() && machine.process.is_some() {
                let (roots, disk_bytes) = (machine.disk.stored().len(), machine.disk.bytes());
                machine.client.record(end, Event::Stored { roots, disk_bytes });
            }
            let sent = machine.totals().into_iter().filter(|((family, _), _)| *family == "sent");
            let bytes = sent.map(|((_, name), bytes)| (name.to_owned(), bytes)).collect();
            machine.client.record(end, Event::Purposes { bytes });
        }
        let records = self.machines.iter_mut().flat_map(|machine| machine.client.records.drain(..));
        let mut records: Vec<_> = records.collect();
        let t_s = records.iter().map(|record| record.t_s).fold(end.as_secs_f64(), f64::max);
        records.push(Record { t_s, node: 0, event: Event::End });
        records
    }

    fn schedule(&mut self, at: Duration, task: Task) {
        self.tasks_added += 1;
        self.agenda.insert((tick_at(at), self.tasks_added), task);
    }

    fn perform(&mut self, now: Duration, task: Task, watch: &mut dyn FnMut(Window)) {
        match task {
            Task::Apply(Step { validator, action, .. }) => self.apply(now, validator, action),
            Task::Round(block, round) => self.round(now, block, round),
            Task::Write(block, end) => self.write(now, block, end, Cut::WhenDue),
            Task::Begin(block) => self.begin(now, block),
            Task::Publish(block, variants, hint) => self.publish(now, block, variants, hint),
            Task::Reach(root) => self.record_reach(now, root, false),
            Task::Roll => self.roll(now),
            Task::Survey => {
                self.survey(now);
                self.schedule(now + SURVEY_GAP, Task::Survey);
            }
            Task::Close(block, before) => {
                self.close(now, block, &before);
                let Self { stage, machines, live_since, .. } = &*self;
                let (roots, before) = (&self.roots[block], &before);
                watch(Window { stage, machines, block, roots, before, live_since });
            }
        }
    }

    fn apply(&mut self, now: Duration, validator: usize, action: Action) {
        let condition = &mut self.stage.conditions[validator];
        condition.apply(action);
        let since = &mut self.live_since[validator];
        *since = since.or(Some(now)).filter(|_| condition.is_live());
        self.machines[validator].apply(&self.stage, now, action, self.ticker.post());
        match action {
            Action::Fetch { block } => self.ask(now, validator, block),
            Action::Publish { block, other_bytes } => {
                self.publish_extra(now, validator, block, other_bytes);
            }
            Action::Stop | Action::Kill | Action::PowerLoss => self.on_exit(now, validator),
            Action::Supply { supply } => self.supply(now, validator, supply),
            Action::FetchSupply { supply } => {
                let plan = &self.stage.plan;
                if let Some(&root) =
                    self.supplied.get(&supply).filter(|_| self.stage.honest[validator])
                {
                    self.machines[validator].wish(now, root, None, plan.supply_expires(supply));
                }
            }
            Action::AskOnce if self.stage.honest[validator] => self.ask_once(now, validator),
            Action::ReplaceDisk(how) => {
                if self.roll.current().is_none() {
                    self.schedule(now, Task::Roll);
                }
                self.roll.add(validator, how);
            }
            _ => {}
        }
    }

    fn supply(&mut self, now: Duration, validator: usize, supply: usize) {
        let block = self.stage.library.add_blob(self.stage.plan.supplies[supply].encoded().into());
        self.supplied.insert(supply, block.commitment().root());
        if let Ok(mut node) = self.machines[validator].call(&self.stage, now, self.ticker.post()) {
            node.supply(supply, block);
        }
    }

    fn ask_once(&mut self, now: Duration, validator: usize) {
        let (plan, machine) = (&self.stage.plan, &mut self.machines[validator]);
        let published = plan.blocks.iter().zip(&self.roots).filter_map(|(block, roots)| {
            Some((*roots.get(block.variant_for(validator) as usize)?, plan.slot_to_name(block)))
        });
        for (root, slot) in published.chain(self.supplied.values().map(|&root| (root, None))) {
            if !machine.client.is_asking_for(root) {
                machine.wish(now, root, slot, now + plan.get_timeout());
            }
        }
    }

    fn roll(&mut self, now: Duration) {
        let Some(validator) = self.roll.current() else { return };
        let machine = &mut self.machines[validator];
        let is_up = self.stage.conditions[validator].is_up();
        let actions = is_up.then(|| self.roll.advance(now, &self.stage.plan, machine));
        for action in actions.unwrap_or_default() {
            self.apply(now, validator, action);
            if let Action::Restart(_) = action {
                self.survey(now);
            }
        }
        if self.roll.current().is_some() {
            self.schedule(now + ROLL_GAP, Task::Roll);
        }
    }

    fn survey(&mut self, now: Duration) {
        let mut found = BTreeMap::<Root, IndexSet>::new();
        let validators = &self.machines[..self.stage.plan.validator_count()];
        for machine in validators.iter().filter(|machine| self.stage.honest[machine.index()]) {
            for (root, chunks) in machine.disk.stored() {
                found.entry(root).or_default().add_all(&chunks);
            }
        }
        let chunks = found.into_iter().map(|(root, chunks)| (root.into(), chunks.len())).collect();
        self.machines[0].client.record(now, Event::Survey { chunks });
    }

    /// Records how far the inconsistent blocks of a proposer had got when it ended.
    fn on_exit(&mut self, now: Duration, proposer: usize) {
        let blocks = self.stage.plan.blocks.iter().zip(&self.roots);
        let own = blocks.filter(|(block, _)| {
            block.proposer == proposer && matches!(block.conduct, Conduct::Inconsistent(_))
        });
        for root in Vec::from_iter(own.filter_map(|(_, roots)| roots.first().copied())) {
            self.record_reach(now, root, true);
        }
    }

    /// Chunks that were on their way come later, so it goes on looking.
    fn record_reach(&mut self, now: Duration, root: Root, is_first: bool) {
        for machine in &mut self.machines {
            let reached = machine.probe.take_reached(root);
            if let Some(reached) = reached.filter(|reached| is_first || !reached.is_empty()) {
                let (root, indexes) = (root.into(), history::ranges(reached));
                machine.client.record(now, Event::Reached { root, indexes });
            }
        }
        self.schedule(now + REACH_GAP, Task::Reach(root));
    }

    fn publish_extra(&mut self, now: Duration, validator: usize, block: usize, other_bytes: bool) {
        let planned = &self.stage.plan.blocks[block];
        let is_unsigned = validator == planned.proposer && self.roots[block].is_empty();
        if is_unsigned || !self.stage.conditions[validator].is_up() {
            return;
        }
        let encoded = swell_codec::encode(planned.extra_bytes(other_bytes).into());
        let encoded = Arc::new(encoded.expect("a plan's blocks are not too large"));
        let machine = &mut self.machines[validator];
        let node = machine.call(&self.stage, now, self.ticker.post());
        let accepted = node.is_ok_and(|mut node| {
            let (hint, _) = node.prepare(planned.slot, &encoded.block());
            node.publish(planned.slot, encoded, hint).is_ok()
        });
        machine.client.record(now, Event::ExtraPublish { block, other_bytes, accepted });
    }

    /// Begins a block's traffic window, unless it has begun.
    fn open(&mut self, block: usize) {
        if std::mem::replace(&mut self.is_open[block], true) {
            return;
        }
        let proposer = self.stage.plan.blocks[block].proposer;
        let is_counted = |machine: &Machine| self.stage.is_diagnosed || machine.index() == proposer;
        let read = |machine: &Machine| Reading {
            traffic: machine.wire.traffic,
            totals: if is_counted(machine) { machine.totals() } else { Totals::new() },
            lab_bytes: machine.lab_bytes(),
        };
        let before = self.machines.iter().map(read).collect();
        let begins = time_of(tick_at(self.stage.plan.blocks[block].at));
        self.schedule(
            begins + Duration::from_secs_f64(TRAFFIC_WINDOW_S),
            Task::Close(block, before),
        );
    }

    fn round(&mut self, now: Duration, block: usize, round: usize) {
        let planned = &self.stage.plan.blocks[block];
        let make = || Arc::new(planned.workload(0).expect("only a block of items has rounds"));
        let workload = self.stage.workloads.entry(block).or_insert_with(make).clone();
        let (stage, post) = (&self.stage, self.ticker.post());
        for machine in self.machines.iter_mut().filter(|it| stage.conditions[it.index()].is_up()) {
            machine.process.iter_mut().for_each(|it| it.items.hear(stage, block, &workload, round));
        }
        let (proposer, batch) = (&mut self.machines[planned.proposer], workload.ahead(round));
        if !batch.items.is_empty() {
            let node = proposer.call(stage, now, post);
            let outcome = node.and_then(|mut node| node.send_ahead(planned.slot, &batch.items));
            let is_taken = outcome.is_ok();
            proposer.client.record(now, batch.event(block, outcome));
            if is_taken {
                self.open(block);
            }
        }
    }

    fn write(&mut self, now: Duration, block: usize, end: usize, cut: Cut) {
        let planned = &self.stage.plan.blocks[block];
        let bytes = || planned.decoy().unwrap_or_else(|| planned.bytes(0).into());
        let writer = self.writers.entry(block).or_insert_with(|| Writer::new(bytes()));
        let (proposer, was_open) = (&mut self.machines[planned.proposer], writer.is_open());
        if let Ok(mut node) = proposer.call(&self.stage, now, self.ticker.post()) {
            writer.write(&mut node, planned.slot, end, cut);
        }
        if writer.is_open() && !was_open {
            proposer.client.record(now, planned.opening(block));
            self.open(block);
        }
    }

    /// A planned block, cut to its proposer's advice if the chain heeds that.
    fn advised(&mut self, now: Duration, index: usize) -> crate::plan::Block {
        let mut block = self.stage.plan.blocks[index].clone();
        let proposer = &mut self.machines[block.proposer];
        let is_plain = block.items.is_none() && block.stream.is_none();
        if self.stage.plan.heeds_advice && is_plain && self.stage.honest[block.proposer] {
            let node = proposer.call(&self.stage, now, self.ticker.post());
            let advised = node.map(|it| it.process.engine.swarm().live().advised_block_bytes());
            let size_bytes = block.size_bytes.min(advised.unwrap_or(u64::MAX) as usize);
            proposer.client.record(now, Event::Advised { block: index, size_bytes });
            block.size_bytes = size_bytes;
        }
        block
    }

    fn begin(&mut self, now: Duration, index: usize) {
        let block = self.advised(now, index);
        self.end_arrivals(now);
        if index == 0 {
            for machine in &mut self.machines {
                machine.client.arrivals = Some(Arrivals::new(now, machine.index()));
            }
        }
        let make = |variant| {
            let is_consistent = !matches!(block.conduct, Conduct::Inconsistent(_));
            self.stage.library.add(adversary::encoding(&block, variant).into(), is_consistent)
        };
        let variants: Vec<_> = (0..block.variants()).map(make).collect();
        if block.stream.is_some() {
            self.write(now, index, block.size_bytes, Cut::Last);
            self.writers.retain(|&other, writer| other != index || writer.is_open());
        }
        let proposer = &mut self.machines[block.proposer];
        proposer.client.record(now, Event::PubStart { block: index });
        if self.writers.contains_key(&index) {
            let takes = cost::HAND_OVER.of(0) + cost::ENCODE.of(block.size_bytes);
            return self.schedule(now + takes, Task::Publish(index, variants, Hint::default()));
        }
        let node = proposer.call(&self.stage, now, self.ticker.post());
        let reserved_at =
            node.as_ref().ok().and_then(|it| it.process.reserved_at.get(&block.slot).copied());
        let given = block.decoy().unwrap_or_else(|| variants[0].0.block());
        let prepared = node.map(|mut node| node.prepare(block.slot, &given));
        let (hint, recipe_takes) = prepared.unwrap_or_default();
        self.open(index);
        // The guard syncs while the block is encoded, unless it has begun to do so ahead of the turn.
        let guarding = cost::GUARD_SYNCS * cost::save(0, &self.stage.conditions[block.proposer]);
        let guarding = reserved_at.map_or(guarding, |at| at.saturating_sub(now));
        let encoding = cost::ENCODE.of(block.size_bytes) + recipe_takes;
        let takes = cost::HAND_OVER.of(block.size_bytes) + encoding.max(guarding);
        self.schedule(now + takes, Task::Publish(index, variants, hint));
    }

    fn publish(
        &mut self,
        now: Duration,
        block: usize,
        variants: Vec<(Arc<Encoded>, Digest)>,
        hint: Hint,
    ) {
        let plan = self.stage.plan.clone();
        let planned = &plan.blocks[block];
        let proposer = &mut self.machines[planned.proposer];
        let node = proposer.call(&self.stage, now, self.ticker.post());
        if node.as_ref().is_ok_and(|it| it.process.engine.swarm().live().is_cutting(planned.slot)) {
            return self.schedule(now + TICK, Task::Publish(block, variants, hint));
        }
        let mut hint = hint;
        let published = node.and_then(|mut node| {
            if let Some(writer) = self.writers.remove(&block) {
                hint = writer.seal(&mut node, planned.slot, &variants[0].0)?;
            }
            node.publish(planned.slot, variants[0].0.clone(), hint.clone())?;
            node.process.await_dispersal(now, planned.slot, block, &self.stage);
            Ok(())
        });
        if let Err(error) = published {
            if error.downcast_ref() == Some(&PublishError::CatchingUp) {
                proposer.client.record(now, Event::PubRefused { block });
                return self.schedule(now + PUBLISH_RETRY, Task::Publish(block, variants, hint));
            }
            let error = Some(error.to_string());
            return proposer.client.record(now, Event::PubDone { block, error });
        }
        for (variant, (encoded, digest)) in (0..).zip(&variants) {
            let (root, layout) = (encoded.commitment().root(), encoded.commitment().layout());
            self.roots[block].push(root);
            let (root, n, k, digest) = (root.into(), layout.n(), layout.k(), *digest);
            self.stage.signed.push(Signed { slot: planned.slot, proposer: planned.proposer, root });
            proposer.client.record(now, Event::PubRoot { block, variant, root, n, k, digest });
        }
        if matches!(planned.conduct, Conduct::Inconsistent(_)) {
            self.machines.iter().for_each(|machine| machine.probe.watch(self.roots[block][0]));
        }
        plan.askers(planned).for_each(|v| self.ask(now, v, block));
    }

    fn ask(&mut self, now: Duration, validator: usize, index: usize) {
        let plan = &self.stage.plan;
        let block = &plan.blocks[index];
        let root = self.roots[index].get(block.variant_for(validator) as usize);
        if let Some(&root) = root.filter(|_| self.stage.honest[validator]) {
            let expires = plan.slot_start(block.slot + RETAINED_SLOTS);
            self.machines[validator].wish(now, root, plan.slot_to_name(block), expires);
        }
    }

    /// Records the first block's sample. It ends as the next block begins, whose pieces look the same.
    fn end_arrivals(&mut self, now: Duration) {
        for client in self.machines.iter_mut().map(|machine| &mut machine.client) {
            if let Some(arrivals) = client.arrivals.take() {
                client.record(now, arrivals.into_event(0));
            }
        }
    }

    fn close(&mut self, now: Duration, block: usize, before: &[Reading]) {
        self.end_arrivals(now);
        self.stage.workloads.remove(&block);
        let over = now.saturating_sub(KEEP_RECIPES.max(3 * self.stage.plan.slot_length()));
        self.stage.library.recipes.prune(self.stage.plan.slot_at(over));
        for (machine, before) in self.machines.iter_mut().zip(before) {
            let egress_bytes = machine.wire.traffic.egress_bytes - before.traffic.egress_bytes;
            let ingress_bytes = machine.wire.traffic.ingress_bytes - before.traffic.ingress_bytes;
            let before = Some((before.traffic.egress_bytes, before.traffic.ingress_bytes));
            let event = Event::Traffic { block, egress_bytes, ingress_bytes, before };
            machine.client.record(now, event);
        }
        let proposer = self.stage.plan.blocks[block].proposer;
        let machine = &mut self.machines[proposer];
        let sent = |totals: &Totals| -> u64 {
            totals.iter().filter(|((family, _), _)| *family == "sent").map(|(_, n)| n).sum()
        };
        // The node counts what it hands to its link, and the shaper only what the link passes.
        let offered = machine.wire.traffic.offered_bytes - before[proposer].traffic.offered_bytes;
        let passed = machine.wire.traffic.egress_bytes - before[proposer].traffic.egress_bytes;
        let counted = sent(&machine.totals()) - sent(&before[proposer].totals);
        // What the lab sends or withholds for a misleader is of its other slots, and its node cannot know.
        let counted =
            counted.saturating_add_signed(machine.lab_bytes() - before[proposer].lab_bytes);
        let all_bytes = (counted + passed).saturating_sub(offered);
        let rootless = |totals: &Totals| -> u64 {
            let sent = |purpose: Purpose| totals.get(&("sent", purpose.into())).copied();
            ROOTLESS.into_iter().filter_map(sent).sum()
        };
        let (slot, spent) = (self.stage.plan.blocks[block].slot, machine.sent_by_block());
        let key = Chain::keys(&self.stage.plan, [proposer])[0];
        if let Some(id) =
            self.roots[block].first().map(|&root| BlockId { slot, proposer: key, root })
            && let Some(&claimed) = spent.get(&(slot, Some(id.root)))
        {
            let claimed = claimed + spent.get(&(slot, None)).unwrap_or(&0);
            // The node's word on which block a packet was for is not taken where the packet says.
            let seen = machine.probe.sent_for(id);
            let upkeep = rootless(&machine.totals()) - rootless(&before[proposer].totals);
            let root_bytes = claimed.max(seen.piece_bytes + seen.message_bytes) + upkeep;
            let other_bytes = all_bytes.saturating_sub(root_bytes);
            machine.client.record(now, Event::ProposerUpkeep { block, bytes: upkeep });
            machine.client.record(now, Event::ProposerBytes { block, root_bytes, other_bytes });
        }
    }
}
