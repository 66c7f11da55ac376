//! One validator's machine: links, a disk and a client that last, and a process that may not.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_codec::Root;
use swell_protocol::{Counters, Engine, Input, Slot, Swarm, Time, custody, live};

use super::client::Client;
use super::clock::Clock;
use super::cpu::Cpu;
use super::disk::Disk;
use super::items::Items;
use super::post::{Bag, Post};
use super::process::{Parts, Process, Running};
use super::transport::Transport;
use super::wire::{Wire, tick_at, time_of};
use super::{Stage, trace};
use crate::adversary::{self, Probe};
use crate::history::{Event, Found};
use crate::naming;
use crate::plan::{Action, DiskState, Slots};

/// What a true wall clock shows at the start of a run.
const UNIX_ORIGIN_MS: u64 = 1_800_000_000_000;

/// In a large run, probes check one chunk in this many. The nodes themselves check every one.
const PROBE_ONE_IN: u32 = 16;

/// The protocol's counters, by family and name.
pub(super) type Totals = BTreeMap<(&'static str, &'static str), u64>;

/// Wire bytes for each block, and with no root for each slot's items.
pub(super) type Spent = BTreeMap<(Slot, Option<Root>), u64>;

pub(super) struct Machine {
    me: usize,
    rng: ChaCha8Rng,
    pub wire: Wire,
    pub disk: Disk,
    pub client: Client,
    pub process: Option<Process>,
    pub probe: Probe,
    /// A proposer that misleads has a second one, between its node and the lab's lies.
    inner_probe: Option<Probe>,
    /// True if its last process ended before it was ready on a damaged disk.
    was_repairing: bool,
    /// What its dead processes had counted.
    retired: Totals,
    retired_blocks: Spent,
    /// The next tick at which its process has something to do.
    wakes: u64,
}

impl Machine {
    pub fn new(stage: &Stage, me: usize) -> Self {
        let plan = &stage.plan;
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        rng.set_stream(me as u64);
        let mut own = plan.blocks.iter().filter(|block| block.proposer == me);
        let misleads = own.any(|block| block.conduct.misleading().is_some());
        Self {
            me,
            wire: Wire::new(plan, me, ChaCha8Rng::from_rng(&mut rng)),
            rng,
            disk: Disk::new(stage),
            client: Client::new(stage, me),
            process: None,
            probe: Probe::new(if stage.is_exact { 1 } else { PROBE_ONE_IN }),
            inner_probe: misleads.then(|| Probe::new(PROBE_ONE_IN)),
            was_repairing: false,
            retired: Totals::new(),
            retired_blocks: BTreeMap::new(),
            wakes: u64::MAX,
        }
    }

    pub fn index(&self) -> usize {
        self.me
    }

    /// The next tick at which its process or its links have something to do, arrivals aside.
    pub fn next_tick(&self) -> u64 {
        self.wakes.min(self.wire.wakes)
    }

    /// Takes in this tick's arrivals, which are in order, and does whatever is due.
    pub fn step(&mut self, stage: &Stage, tick: u64, arrivals: &mut Bag, post: &mut Post) {
        self.wire.admit(stage, tick, arrivals, post);
        self.run_process(stage, tick, post);
        self.wire.end_tick(stage, tick, post);
    }

    fn run_process(&mut self, stage: &Stage, tick: u64, post: &mut Post) {
        let (now, is_woken) = (time_of(tick), self.wakes <= tick);
        self.wakes = u64::MAX;
        let Some(mut node) = self.responsive(stage, now, post) else { return };
        let mut deadline = if is_woken { now } else { node.process.deadline(&node.parts) };
        if deadline <= now {
            node.turn();
            deadline = node.process.deadline(&node.parts);
        }
        self.wakes = tick_at(deadline).max(tick + 1);
    }

    fn running<'a>(
        &'a mut self,
        stage: &'a Stage,
        now: Duration,
        post: &'a mut Post,
    ) -> Option<Running<'a>> {
        let Self { process, wire, disk, client, .. } = self;
        Some(Running {
            process: process.as_mut()?,
            parts: Parts { stage, post, wire, disk, client },
            now,
        })
    }

    /// Its process, unless that is dead or paused.
    fn responsive<'a>(
        &'a mut self,
        stage: &'a Stage,
        now: Duration,
        post: &'a mut Post,
    ) -> Option<Running<'a>> {
        let is_up = stage.conditions[self.me].is_up();
        self.running(stage, now, post).filter(|_| is_up)
    }

    pub fn start(&mut self, stage: &Stage, now: Duration, disk: DiskState) {
        // No two clocks agree, on the time or on when a tick begins.
        let origin = Time::from_nanos(self.rng.random_range(0..1 << 40));
        let drift_ppm = stage.plan.validators[self.me].clock_drift_ppm.unwrap_or(0);
        let clock = Clock { origin, drift_ppm };
        let mut config = stage.chain.config(&stage.plan, self.me, self.rng.random());
        let loses_power = stage.plan.steps.iter().any(|step| {
            step.validator == self.me && step.at >= now && step.action == Action::PowerLoss
        });
        let time = clock.read(now);
        let restored = self.disk.boot(disk, loses_power, &config, time, &mut self.rng);
        config.remembered = self.disk.remembered();
        let ahead_ms = stage.conditions[self.me].clock_ahead_ms;
        config.started_unix_ms =
            (UNIX_ORIGIN_MS + now.as_millis() as u64).saturating_add_signed(ahead_ms);
        config.has_run = self.disk.was_used();
        // A key has one machine, whose processes follow each other.
        (config.socket, config.directory) = Default::default();
        config.last_signed = self.disk.last_signed();
        config.last_recorded = self.disk.last_recorded();
        // A node whose chain drives the slots guesses the slot from its disk, until it is told.
        let follows_clock = stage.plan.node.slots == Slots::Clock;
        let slot =
            if follows_clock { stage.slot_at(self.me, now) } else { self.disk.told().unwrap_or(0) };
        config.earliest_slot = (!follows_clock).then_some(0);
        let items = Items::new(stage, self.me, &config);
        let tuning =
            stage.plan.node.protocol_tuning().expect("a plan's scenario has been validated");
        let mut engine: Box<dyn Engine> =
            Box::new(Swarm::new(config, tuning, stage.chain.epochs[0].clone(), slot, time));
        engine = naming::to_simulator(engine, (&stage.plan, &stage.chain), self.me);
        if let Some(wrapper) = &stage.wrapper {
            engine = wrapper(self.me, engine);
        }
        if let Some(probe) = &self.inner_probe {
            engine = probe.wrap(engine);
        }
        engine = adversary::wrap(engine, &stage.plan, self.me, &stage.foreseen);
        engine = self.probe.wrap(engine);
        if stage.traced == Some(self.me) {
            engine = trace::wrap(engine, clock);
        }
        let mut transport = Transport::new(self.me, stage.is_exact, now);
        // Validators behind NAT have no address, and are never dialled.
        transport.is_behind_nat =
            stage.plan.is_follower(self.me) && stage.plan.validators[self.me].behind_nat;
        let mut process = Process::new(self.me, engine, transport, items, clock, slot);
        process.cpu = stage.plan.node.cpu.map(|prices| Cpu::new(prices, now));
        process.announce_epochs(now, stage);
        // Every validator has one address, and NAT shows its peers another than its own.
        let seen = |index: usize| [u8::from(stage.plan.validators[index].behind_nat); 4];
        for peer in (0..stage.plan.validators.len()).filter(|&it| !stage.plan.is_follower(it)) {
            let path = swell_protocol::wire::grants::Path { local: [0; 4], remote: seen(peer) };
            process
                .tell(now, swell_protocol::Input::Path(swell_protocol::PeerId(peer as u32), path));
        }
        restored.into_iter().for_each(|input| process.tell(now, input));
        process.is_repairing = disk != DiskState::Kept || self.was_repairing;
        process.feign_twins(now, stage);
        process.make_noise(now, 0, stage);
        self.process = Some(process);
        self.wakes = tick_at(now);
    }

    /// Carries out a step of the plan. The stage's conditions already show it.
    pub fn apply(&mut self, stage: &Stage, now: Duration, action: Action, post: &mut Post) {
        self.client.record(now, Event::Applied { action });
        self.wakes = tick_at(now);
        match action {
            Action::Stop => {
                if let Some(mut node) = self.running(stage, now, post) {
                    node.stop();
                }
                self.die();
            }
            Action::Kill | Action::PowerLoss => self.die(),
            Action::Restart(disk) if self.process.is_none() => self.start(stage, now, disk),
            Action::SnapshotDisk => self.disk.snapshot(),
            Action::AnnounceEpoch => {
                self.process.iter_mut().for_each(|process| process.announce_epochs(now, stage));
            }
            Action::SetLink(_) | Action::ScaleLink { .. } => {
                self.wire.set_link(stage.conditions[self.me].link);
            }
            Action::Falsify { up, down } => {
                self.process
                    .iter_mut()
                    .for_each(|it| it.tell(now, live::Input::Falsify { up, down }.into()));
            }
            Action::Drain(is_on) => {
                if let Some(node) = self.responsive(stage, now, post) {
                    node.process.tell(now, Input::Custody(custody::Input::Drain(is_on)));
                }
            }
            Action::GiveUp => self.client.give_up(),
            Action::FetchAbsent { roots } => {
                let roots = stage.plan.absent_roots(roots);
                roots.for_each(|root| self.client.wish(root, None, stage.plan.end));
            }
            Action::SetDiskFault(fault) => self.disk.set_fault(fault),
            Action::Audit { chunks_per_root } if stage.conditions[self.me].is_up() => {
                self.audit(now, chunks_per_root);
            }
            _ => {}
        }
    }

    fn die(&mut self) {
        (self.retired, self.retired_blocks) = (self.totals(), self.sent_by_block());
        self.was_repairing = self.process.take().map_or(self.was_repairing, |it| it.is_repairing);
        self.disk.halt();
        self.wire.close_socket();
        self.client.break_off();
    }

    /// Has the client ask for a root until it has a verdict.
    pub fn wish(&mut self, now: Duration, root: Root, slot: Option<Slot>, expires: Duration) {
        self.client.wish(root, slot, expires);
        self.wakes = tick_at(now);
    }

    /// Its process, for a client's call. The process has a turn afterwards.
    pub fn call<'a>(
        &'a mut self,
        stage: &'a Stage,
        now: Duration,
        post: &'a mut Post,
    ) -> anyhow::Result<Running<'a>> {
        self.wakes = tick_at(now);
        self.responsive(stage, now, post).context("the proposer is down")
    }

    fn audit(&mut self, now: Duration, chunks_per_root: usize) {
        for (root, acknowledged) in self.client.acknowledged.clone() {
            for index in acknowledged.iter().choose_multiple(&mut self.rng, chunks_per_root) {
                let found = self.disk.chunk(root, index).map_or(Found::Nothing, |chunk| {
                    let proof = chunk.proof();
                    let verifies = proof.check_chunk(index, chunk.bytes().clone()).is_ok();
                    if verifies && proof.root() == root { Found::Valid } else { Found::Bad }
                });
                let (root, started_s) = (root.into(), now.as_secs_f64());
                self.client.record(now, Event::ChunkRead { root, index, started_s, found });
            }
        }
    }

    /// The wire bytes that the lab has added to a misleader's packets, less those that it has cut out.
    pub fn lab_bytes(&self) -> i64 {
        let added = |inner: &Probe| self.probe.all_bytes() as i64 - inner.all_bytes() as i64;
        self.inner_probe.as_ref().map_or(0, added)
    }

    /// What all its processes have counted.
    pub fn totals(&self) -> Totals {
        let mut totals = self.retired.clone();
        if let Some(process) = &self.process {
            let Counters { sent_bytes, received_bytes, dropped, offences, incidents } =
                process.engine.swarm().counters();
            let mut add = |family, counts: &mut dyn Iterator<Item = (&'static str, u64)>| {
                counts.for_each(|(name, n)| *totals.entry((family, name)).or_default() += n);
            };
            add("sent", &mut sent_bytes.iter());
            add("received", &mut received_bytes.iter());
            add("dropped", &mut dropped.iter());
            add("offences", &mut offences.iter());
            add("incidents", &mut incidents.iter());
        }
        totals
    }

    /// The wire bytes that all its processes say they have spent on each block and slot.
    pub fn sent_by_block(&self) -> Spent {
        let mut sent = self.retired_blocks.clone();
        if let Some(swarm) = self.process.as_ref().map(|it| it.engine.swarm()) {
            let status = swarm.status();
            // With several proposers, a status lists only the last few slots.
            let members = swarm.live().members();
            let first_listed =
                status.blocks.iter().find_map(|it| it.slot).unwrap_or(members.slot());
            let first = members
                .first_slot_within(2 * Duration::from_secs_f64(crate::history::TRAFFIC_WINDOW_S));
            let older = (first..=first_listed)
                .filter(|&slot| members.has_several_proposers(slot) && members.is_my_slot(slot));
            let older = older
                .flat_map(|slot| swarm.slot_blocks(slot))
                .filter(|it| it.proposer == Some(swarm.key()));
            let all =
                BTreeMap::from_iter(older.chain(status.blocks).map(|block| (block.id(), block)));
            let blocks = all.values().filter_map(|b| Some(((b.slot?, Some(b.root)), b.sent_bytes)));
            let items = status.ahead.iter().map(|ahead| ((ahead.slot, None), ahead.own_bytes));
            blocks.chain(items).for_each(|(key, bytes)| *sent.entry(key).or_default() += bytes);
        }
        sent
    }
}
