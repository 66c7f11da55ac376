//! The hand on each validator: it starts the process, and does to it what the plan's steps say.
//!
//! Each validator's steps run in order on a task of their own, so one that takes a while, such as
//! a restart, holds up no other validator's. Every machine follows every validator's steps on its
//! own board, because a receiver must know whether a sender elsewhere is cut off.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use nix::sys::signal::Signal;
use swell_store::Directory;

use super::harness::Harness;
use super::node::{Node, Running};
use super::process::Process;
use crate::disk;
use crate::history::Event;
use crate::plan::{Action, DiskState, Slots};

/// Even among a thousand others, a node that takes longer than this to answer is broken.
const START_WITHIN: Duration = Duration::from_secs(60);
/// A node that ignores a request to stop for this long is killed, and recorded as a crash.
const STOP_WITHIN: Duration = Duration::from_secs(10);
/// How many bits of each file a [`DiskState::BitFlipped`] disk has lost.
const FLIPPED_BITS: usize = 4;

impl Harness {
    /// Starts a validator's process, waits until it answers, and listens to its events.
    pub async fn start(self: &Arc<Self>, index: usize) -> Result<()> {
        let node = self.node(index).expect("only our own are started");
        let mut running = node.running.lock().await;
        if node.retired.load(Ordering::Relaxed) {
            return Ok(());
        }
        let is_upgraded = node.starts.fetch_add(1, Ordering::Relaxed) % 2 == 1;
        let program = self.setup.upgrade_to.as_deref().filter(|_| is_upgraded);
        let mut process = Process::spawn(program, &self.setup.dir, index, &self.log_file(index))
            .with_context(|| format!("cannot start validator {index}"))?;
        let began = Instant::now();
        let events = loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            if let Ok(Ok(events)) = tokio::time::timeout(START_WITHIN, node.api.events()).await {
                break events;
            } else if let Some(status) = process.exit_status() {
                bail!("validator {index} did not start ({status}): {}", self.last_words(index));
            } else if began.elapsed() > START_WITHIN {
                bail!("validator {index} did not answer within {START_WITHIN:?} of starting");
            }
        };
        *running = Some(Running { process, accounted_cpu: Duration::ZERO });
        tokio::spawn(self.clone().listen(index, events));
        Ok(())
    }

    /// Applies one validator's steps, each at its time.
    pub async fn operate(self: Arc<Self>, index: usize) -> Result<()> {
        let plan = &self.setup.plan;
        for step in plan.steps.iter().filter(|step| step.validator == index) {
            self.clock.until(step.at).await;
            match self.node(index) {
                Some(node) => self.apply(node, step.action).await?,
                None => self.post(index, step.action),
            }
            if let Action::ReplaceDisk(how) = step.action {
                tokio::spawn(self.clone().replace_disk(index, how));
            }
        }
        Ok(())
    }

    /// Records an action, and does it.
    pub async fn apply(self: &Arc<Self>, node: &Node, action: Action) -> Result<()> {
        let index = node.index;
        if let Action::Restart(disk) = action {
            if node.running.lock().await.is_some() {
                return Ok(());
            }
            self.on_disk(index, move |data, copy| prepare_disk(data, copy, disk, index)).await?;
            if disk != DiskState::Kept {
                *node.epochs_known.lock().await = 1;
            }
            if let Err(error) = self.start(index).await {
                self.record_crash(node, format!("{error:#}"));
                return Ok(());
            }
        }
        self.record(index, Event::Applied { action });
        self.post(index, action);
        node.condition.send_modify(|condition| condition.apply(action));
        match action {
            Action::Stop => self.end(node, Signal::SIGTERM).await,
            // A validator whose next fall is a power loss keeps unsynced writes in its own memory.
            Action::Kill | Action::PowerLoss => self.end(node, Signal::SIGKILL).await,
            Action::Pause => signal(node, Signal::SIGSTOP).await,
            Action::Resume => signal(node, Signal::SIGCONT).await,
            Action::SnapshotDisk => {
                self.on_disk(index, |data, copy| disk::copy(data, copy)).await?
            }
            Action::Fetch { block } => drop(tokio::spawn(self.clone().obtain(index, block))),
            Action::Audit { chunks_per_root } => {
                tokio::spawn(self.clone().audit(index, chunks_per_root));
            }
            Action::FetchAbsent { roots } => {
                for root in self.setup.plan.absent_roots(roots) {
                    tokio::spawn(self.clone().seek_absent(index, root));
                }
            }
            Action::Supply { supply } => drop(tokio::spawn(self.clone().supply(index, supply))),
            Action::FetchSupply { supply } => {
                tokio::spawn(self.clone().obtain_supply(index, supply));
            }
            Action::AskOnce => {
                let (plan, now) = (&self.setup.plan, self.clock.now());
                for block in (0..plan.blocks.len()).filter(|&block| plan.blocks[block].at < now) {
                    tokio::spawn(self.clone().obtain(index, block));
                }
                for supply in plan.supplies_before(now) {
                    tokio::spawn(self.clone().obtain_supply(index, supply));
                }
            }
            Action::Drain(is_on) => {
                if node.condition.borrow().is_up()
                    && let Err(error) = node.api.drain(is_on).await
                {
                    eprintln!("Validator {index} did not take a call of drain: {error:#}");
                }
            }
            Action::GiveUp => node.give_up.notify_waiters(),
            Action::Publish { block, other_bytes } => {
                tokio::spawn(self.clone().publish_extra(index, block, other_bytes));
            }
            Action::AnnounceEpoch => drop(tokio::spawn(self.clone().announce_epochs(index))),
            Action::BeginSlot(_) => drop(tokio::spawn(self.clone().announce_slot(index))),
            Action::Restart(_) => {
                tokio::spawn(self.clone().announce_epochs(index));
                tokio::spawn(self.clone().announce_slot(index));
            }
            Action::BlackHole
            | Action::Partition { .. }
            | Action::Heal
            | Action::ReplaceDisk(_)
            | Action::Lag
            | Action::CatchUp
            | Action::SetLink(_)
            | Action::ScaleLink { .. }
            | Action::SetSentLoss(_)
            | Action::SetCores(_)
            | Action::Falsify { .. }
            | Action::SetClockSkew { .. }
            | Action::SetDiskFault(_) => {}
        }
        Ok(())
    }

    /// Tells a node of the validator sets that it has missed. One that is down is told on its return.
    async fn announce_epochs(self: Arc<Self>, index: usize) {
        let Some(node) = self.node(index).filter(|node| node.condition.borrow().running) else {
            return;
        };
        let mut known = node.epochs_known.lock().await;
        while *known < self.setup.plan.epochs_told(index, self.clock.now()) {
            if let Err(error) = node.api.set_validators(&self.setup.epoch(*known)).await {
                return eprintln!("Validator {index} did not take a validator set: {error:#}");
            }
            *known += 1;
        }
    }

    /// Tells a node of the last slot that its chain has begun, if the chain drives the slots.
    async fn announce_slot(self: Arc<Self>, index: usize) {
        let Some(node) = self.node(index) else { return };
        let condition = *node.condition.borrow();
        if self.setup.plan.node.slots != Slots::Clock
            && condition.running
            && let Err(error) = node.api.begin_slot(&self.setup.plan, condition.chain_slot).await
        {
            eprintln!("Validator {index} did not begin a slot: {error:#}");
        }
    }

    /// Has a node's client publish for a block's slot, apart from that block's own publish call.
    async fn publish_extra(self: Arc<Self>, index: usize, block: usize, other_bytes: bool) {
        let planned = &self.setup.plan.blocks[block];
        let Some(node) = self.node(index).filter(|node| node.condition.borrow().is_up()) else {
            return;
        };
        if index != planned.proposer || self.publications[block].is_signed.load(Ordering::Relaxed) {
            let bytes = planned.extra_bytes(other_bytes).into();
            let accepted = node.api.sign(planned.slot, bytes).await.is_ok();
            self.record(index, Event::ExtraPublish { block, other_bytes, accepted });
        }
    }

    /// Puts an action's effect on the board, where the links, clocks and disks look for it.
    fn post(&self, index: usize, action: Action) {
        let before = self.board.condition(index);
        let mut after = before;
        after.apply(action);
        self.board.set_condition(index, &after);
        if self.board.condition(index) != before {
            self.changed.notify_one();
        }
    }

    async fn end(&self, node: &Node, with: Signal) {
        let mut slot = node.running.lock().await;
        let Some(mut running) = slot.take() else { return };
        self.record_usage(node.index, &mut running);
        let process = &mut running.process;
        let had_ended = process.exit_status().is_some();
        process.signal(with);
        // A frozen process cannot stop cleanly.
        process.signal(Signal::SIGCONT);
        let problem = match tokio::time::timeout(STOP_WITHIN, process.ended()).await {
            Ok(status) if had_ended || (with == Signal::SIGTERM && !status.success()) => {
                format!("{status}: {}", self.last_words(node.index))
            }
            Err(_) if with == Signal::SIGTERM => format!("it did not stop within {STOP_WITHIN:?}"),
            _ => return,
        };
        self.record_crash(node, problem);
    }

    /// Works on a validator's data directory and its snapshot, away from the clients' threads.
    async fn on_disk(
        &self,
        index: usize,
        work: impl FnOnce(&Directory, &Directory) -> std::io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let (data, copy) = (self.setup.data_dir(index), self.setup.home(index).join("snapshot"));
        let work = move || work(&Directory::new(data)?, &Directory::new(copy)?);
        let done = tokio::task::spawn_blocking(work).await?;
        done.with_context(|| format!("cannot change the disk of validator {index}"))
    }

    /// Kills every validator, and waits until all are gone.
    pub async fn kill_all(&self) {
        let kills = self.nodes().map(|node| async {
            node.retired.store(true, Ordering::Relaxed);
            node.condition.send_modify(|condition| condition.apply(Action::Kill));
            if let Some(mut running) = node.running.lock().await.take() {
                running.process.signal(Signal::SIGKILL);
                running.process.ended().await;
            }
        });
        join_all(kills).await;
    }
}

async fn signal(node: &Node, signal: Signal) {
    if let Some(running) = &mut *node.running.lock().await {
        running.process.signal(signal);
    }
}

fn prepare_disk(
    data: &Directory,
    snapshot: &Directory,
    state: DiskState,
    seed: usize,
) -> std::io::Result<()> {
    match state {
        DiskState::Kept => Ok(()),
        DiskState::Emptied => disk::wipe(data),
        DiskState::RolledBack => disk::copy(snapshot, data),
        DiskState::BitFlipped => disk::flip_bits(data, seed as u64, FLIPPED_BITS),
    }
}
