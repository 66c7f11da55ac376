//! What the harness measures for itself: bytes on the links, what each process uses, and whether
//! the machine kept up.
//!
//! Reading `/proc` for a thousand processes takes a while, so it is done once a slot, near its end,
//! when the slot's block has normally arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use strum::IntoEnumIterator;
use swell_codec::Root;
use swell_protocol::Purpose;

use super::board::Count;
use super::clock::Agreement;
use super::harness::{Harness, locked};
use super::node::{Node, Running};
use super::process::CpuTimes;
use super::window::{Counts, Window, counted_bytes, egress_at, own_bytes, read_meters, window_end};
use crate::history::Event;

/// Short enough to see the burst in which every node rebuilds at once, and long enough for the
/// kernel's 10 ms ticks to measure two cores.
const HOST_SAMPLE: Duration = Duration::from_millis(200);
/// Above this share of the CPU, processes are queueing for it.
const SATURATED: f64 = 0.9;
/// How far into each slot the processes are measured.
const METER_AT: f64 = 0.85;
/// Descriptors and disks are measured every so many slots.
const FOOTPRINT_EVERY_SLOTS: u64 = 5;

impl Harness {
    /// Every validator's egress and ingress so far.
    fn traffic(&self) -> Result<Vec<(u64, u64)>> {
        let count =
            |v| (self.board.count(v, Count::EgressBytes), self.board.count(v, Count::IngressBytes));
        match &self.fabric {
            Some(fabric) => fabric.traffic(),
            None => Ok((0..self.setup.plan.validators.len()).map(count).collect()),
        }
    }

    /// The meters now. Those of the proposer stop at the end of the block's window.
    fn counts(&self, block: usize) -> Result<Counts> {
        let proposer = self.setup.plan.blocks[block].proposer;
        // The present is read first. If there is no reading even after that, nothing later is in it.
        let present = read_meters(&self.board, proposer);
        let mut traffic = self.traffic()?;
        let reading = self.board.reading(block).unwrap_or(present);
        // The kernel's links count nothing on the board.
        traffic[proposer].0 = match self.fabric {
            Some(_) => egress_at(reading, (present, traffic[proposer].0)),
            None => reading.egress_bytes,
        };
        Ok(Counts {
            traffic,
            proposer_bytes: counted_bytes(reading),
            rootless_bytes: reading.rootless_bytes,
        })
    }

    /// Reads the meters for a block that may begin to send at this time. Windows that have ended are
    /// closed first, even if their own timers are late, so that none of its bytes fall into them.
    pub fn counts_at(&self, block: usize, at: Duration) -> Result<Counts> {
        for window in locked(&self.windows).iter_mut().filter(|window| window.closed.is_none()) {
            if window_end(&self.setup.plan.blocks[window.block]) <= at {
                window.closed = Some(self.counts(window.block)?);
            }
        }
        self.counts(block)
    }

    /// Counts for a block from these readings on, unless its window is open.
    pub fn open_window(&self, block: usize, opened: Counts) {
        let mut windows = locked(&self.windows);
        if windows.iter().all(|window| window.block != block) {
            windows.push(Window { block, opened, closed: None });
        }
    }

    /// Waits for the end of a block's window, and records what each link carried in it.
    pub async fn record_window(&self, block: usize, root: Root) -> Result<()> {
        let planned = &self.setup.plan.blocks[block];
        self.clock.until(window_end(planned)).await;
        let (opened, closed) = {
            let mut windows = locked(&self.windows);
            let window =
                windows.extract_if(.., |w| w.block == block).next().expect("it was opened");
            (window.opened, window.closed.map_or_else(|| self.counts(block), Ok)?)
        };
        let counted = closed.proposer_bytes.saturating_sub(opened.proposer_bytes);
        for index in self.setup.local() {
            let (before, after) = (opened.traffic[index], closed.traffic[index]);
            let (egress_bytes, ingress_bytes) =
                (after.0.saturating_sub(before.0), after.1 - before.1);
            let before = Some(before);
            self.record(index, Event::Traffic { block, egress_bytes, ingress_bytes, before });
        }
        if let Some(node) =
            self.node(planned.proposer).filter(|node| node.condition.borrow().is_up())
            && let Ok(status) = node.api.status().await
            && let Some(own_bytes) = (self.board.reading(block).and_then(|it| it.own_bytes))
                .or_else(|| own_bytes(&status.swarm, planned.slot, root))
        {
            let bytes = closed.rootless_bytes.saturating_sub(opened.rootless_bytes);
            self.record(node.index, Event::ProposerUpkeep { block, bytes });
            let root_bytes = own_bytes + bytes;
            let other_bytes = counted.saturating_sub(root_bytes);
            self.record(node.index, Event::ProposerBytes { block, root_bytes, other_bytes });
        }
        Ok(())
    }

    /// Samples the machine's CPU for ever. It counts as saturated only while clients are waiting
    /// for a block that could still be on time: then, and only then, it lengthens what is measured.
    pub async fn watch_host(&self, agreement: Option<&Agreement>) -> Result<()> {
        let plan = &self.setup.plan;
        let flight = Duration::from_secs_f64(2.0 * plan.expect.deadline_s);
        let in_flight = || {
            let now = self.clock.now();
            plan.blocks.iter().zip(&self.publications).any(|(block, publication)| {
                now < block.at + flight && publication.awaited.load(Relaxed) > 0
            })
        };
        let mut before = CpuTimes::now()?;
        loop {
            let was_in_flight = in_flight();
            tokio::time::sleep(self.clock.real(HOST_SAMPLE)).await;
            let after = CpuTimes::now()?;
            let cpu_busy = after.busy_since(std::mem::replace(&mut before, after));
            if was_in_flight || in_flight() {
                let clock_error = agreement.and_then(Agreement::error);
                let clock_error_s =
                    clock_error.map(|error| error.as_secs_f64() / self.setup.stretch);
                let saturated = cpu_busy >= SATURATED;
                self.record(self.setup.part, Event::Host { cpu_busy, saturated, clock_error_s });
            }
        }
    }

    /// Measures every process once a slot, until the end of the run.
    pub async fn meter(self: Arc<Self>) -> Result<()> {
        let plan = &self.setup.plan;
        let mut overflows = BTreeMap::new();
        let mut purposes = BTreeMap::new();
        for slot in 0.. {
            let at = (plan.slot_start(slot) + plan.slot_length().mul_f64(METER_AT)).min(plan.end);
            self.clock.until(at).await;
            for node in self.nodes() {
                self.notice_crash(node).await;
                if let Some(running) = &mut *node.running.lock().await {
                    self.record_usage(node.index, running);
                    if slot % FOOTPRINT_EVERY_SLOTS == 0 || at == plan.end {
                        self.record_footprint(node, running, slot);
                    }
                }
                if self.is_warming_up() || at == plan.end {
                    self.record_purposes(node.index, purposes.entry(node.index).or_default());
                }
            }
            // The delays of the warm-up are in no block's time.
            if let Some(fabric) = self.fabric.as_ref().filter(|_| self.is_warming_up()) {
                fabric.take_delay_report();
            }
            overflows.extend(self.socket_overflows()?);
            self.flush_history();
            if at == plan.end {
                break;
            }
        }
        self.record_probes();
        for index in self.setup.local() {
            let most = self.board.count(index, Count::MostLinks) as usize;
            self.record(index, Event::Links { most, peers: 0 });
        }
        self.record_drops(overflows.values().sum());
        Ok(())
    }

    fn is_warming_up(&self) -> bool {
        self.setup.plan.blocks.first().is_some_and(|first| self.clock.now() < first.at)
    }

    /// Records what a process has used since it was last measured.
    pub fn record_usage(&self, index: usize, running: &mut Running) {
        let Some(usage) = running.process.usage() else { return };
        let cpu = usage.cpu - std::mem::replace(&mut running.accounted_cpu, usage.cpu);
        if !self.is_warming_up() {
            let cpu_ms = cpu.as_secs_f64() * 1e3;
            self.record(index, Event::Usage { cpu_ms, rss_bytes: usage.peak_rss_bytes });
        }
    }

    fn record_footprint(&self, node: &Node, running: &Running, slot: u64) {
        let Some(usage) = running.process.usage() else { return };
        let files = fs::read_dir(self.setup.data_dir(node.index)).into_iter().flatten().flatten();
        let disk_bytes = files.flat_map(|file| file.metadata()).map(|m| m.blocks() * 512).sum();
        let (rss_bytes, open_files) = (usage.rss_bytes, running.process.open_files());
        self.record(node.index, Event::Footprint { slot, rss_bytes, open_files, disk_bytes });
    }

    fn record_purposes(&self, index: usize, accounted: &mut BTreeMap<&'static str, u64>) {
        let since = Purpose::iter().map(|purpose| {
            let (name, total) =
                (purpose.into(), self.board.sent_bytes(index, purpose).load(Relaxed));
            (String::from(name), total - accounted.insert(name, total).unwrap_or(0))
        });
        let bytes = since.filter(|(_, bytes)| *bytes > 0).collect();
        if !self.is_warming_up() {
            self.record(index, Event::Purposes { bytes });
        }
    }

    /// How often each validator's socket has had no room for what came, by the socket's inode.
    fn socket_overflows(&self) -> Result<Vec<(String, u64)>> {
        let table = match &self.fabric {
            Some(fabric) => fabric.udp_sockets()?,
            None => fs::read_to_string("/proc/net/udp")?,
        };
        let name = |index| match self.setup.listen(index) {
            SocketAddr::V4(address) => {
                format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port())
            }
            SocketAddr::V6(_) => unreachable!("hosts are resolved to IPv4"),
        };
        let ours: BTreeSet<_> = self.setup.local().map(name).collect();
        let socket = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, local, .., inode, _, _, drops] if ours.contains(local) => {
                Some((inode.to_owned(), drops.parse().ok()?))
            }
            _ => None,
        };
        Ok(table.lines().filter_map(socket).collect())
    }

    fn record_probes(&self) {
        for sender in 0..self.setup.plan.validators.len() {
            let count = |count| self.board.count(sender, count);
            if let checked @ 1.. = count(Count::Probed) {
                self.record(sender, Event::Probe { checked, bad: count(Count::Poisoned) });
            }
        }
    }

    fn record_drops(&self, overflows: u64) {
        let total = |count| self.setup.local().map(|v| self.board.count(v, count)).sum::<u64>();
        let host = overflows + total(Count::HostDrops);
        let (sent, lost) = (total(Count::Sent), total(Count::Lost));
        let (uplink, downlink) = (total(Count::UplinkDrops), total(Count::DownlinkDrops));
        self.record(self.setup.part, Event::Packets { sent, lost, uplink, downlink, host });
        if let Some(report) = self.fabric.as_ref().and_then(|fabric| fabric.take_delay_report()) {
            self.record(self.setup.part, Event::Delayed(report));
        }
        if self.fabric.is_none() {
            eprintln!(
                "Links: {sent} packets sent, {lost} lost at random; \
                 full queues dropped {uplink} going up and {downlink} coming down."
            );
        }
    }
}
