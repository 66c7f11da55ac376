//! The machine: its clock, its disk and its socket buffers.

use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::num::NonZeroU64;
use std::path::Path;
use std::time::{Duration, Instant};

use swell_node::{ConfigFile, RosterFile, SOCKET_BUFFER_BYTES, Status, UdpSocket, unix_ms};
use swell_protocol::ProposersPerSlot;
use swell_protocol::{Calendar, ChainId, Slot};
use swell_store::Directory;

use super::Findings;
use crate::status::size;

/// A proposer that is late by more has lost a noticeable part of its slot.
const MAX_CLOCK_ERROR: Duration = Duration::from_millis(250);

/// Receipts wait for a sync, and a proposer that waits for dispersal waits for them.
const MAX_SYNC: Duration = Duration::from_millis(250);

/// About one lane of a full block.
const TRIAL_WRITE_BYTES: usize = 1 << 20;

pub fn check_clock(findings: &mut Findings, roster: Option<&RosterFile>, status: Option<&Status>) {
    const FIX: &str = "run an NTP client: timedatectl set-ntp true, or install chrony";
    let Some(roster) = roster else { return };
    let Some(genesis_ms) = roster.genesis_unix_ms else {
        return findings.ok("clock", "not used: the chain advances the slots");
    };
    if let Some(early_ms) = genesis_ms.checked_sub(unix_ms()) {
        let found = format!("by this clock, the network starts in {} s", early_ms / 1000);
        findings.warn("clock", found, format!("if it has started already, {FIX}"));
    }
    let early = status.and_then(|status| status.counters.dropped.get("future_header"));
    // A node with another validator set expects other proposers, and counts their headers as early.
    let is_explained = |status: &Status| status.swarm.peer_rosters.differing > 0;
    let early = early.filter(|_| !status.is_some_and(is_explained));
    if let Some(early) = early.filter(|&&count| count > 0) {
        let found = format!(
            "{early} headers were for slots that this clock had yet to reach, or from an unexpected proposer"
        );
        findings.warn("clock", found, format!("{FIX}; if it is right, a peer's is wrong"));
    }
    match clock_error() {
        Some(error) if error <= MAX_CLOCK_ERROR => {
            findings.ok("clock", format!("synchronised, to about {error:.0?}"));
        }
        Some(error) => findings.warn("clock", format!("it may be off by {error:.0?}"), FIX),
        None => findings.warn("clock", "nothing is known to keep it right", FIX),
    }
}

/// The kernel's estimate of its own error, if something is keeping it synchronised.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe crate of ours wraps adjtimex")]
fn clock_error() -> Option<Duration> {
    // SAFETY: `timex` is plain integers, for which zeros are valid. With `modes` zero the call
    // changes nothing, and writes only to the struct.
    let (state, timex) = unsafe {
        let mut timex: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut timex), timex)
    };
    let micros = u64::try_from(timex.esterror).ok()?;
    (state >= 0 && state != libc::TIME_ERROR).then(|| Duration::from_micros(micros))
}

#[cfg(not(target_os = "linux"))]
fn clock_error() -> Option<Duration> {
    None
}

pub fn check_disk(
    findings: &mut Findings,
    config: &ConfigFile,
    roster: Option<&RosterFile>,
    status: Option<&Status>,
) {
    let Ok(data_dir) = std::path::absolute(&config.data_dir) else { return };
    // With a slash at its end, a link's name would stand for its target.
    let data_dir = data_dir.components().as_path().to_owned();
    if let Some(link) = data_dir.ancestors().find(|it| it.is_symlink() && !it.exists()) {
        let found = format!("{} is a link that leads nowhere", link.display());
        return findings.fail("disk", found, "mount its volume, or change `data_dir`");
    }
    let folder = data_dir.ancestors().find(|folder| folder.exists()).unwrap_or(&data_dir);
    let (free, sync) = match try_disk(folder) {
        Ok(measured) => measured,
        Err(error) => {
            let found = format!("cannot write in {}: {error}", folder.display());
            let fix = "give the node's user this folder and some space, or change `data_dir`";
            return findings.fail("disk", found, fix);
        }
    };
    let before = findings.0.len();
    let key = swell_node::config::read_key(&config.key_file).ok();
    let (mut reusable, mut keep_slots) = (0, config.keep_slots);
    if let (Some((roster, key)), true) = (roster.zip(key), folder == data_dir) {
        let (chain, disk) = (ChainId::named(&roster.chain), Directory::new(&data_dir));
        if let Ok(disk) = &disk {
            reusable = swell_store::turnover_bytes(disk, &chain, &key, retention_span(roster));
            keep_slots = keep_slots.or(swell_store::kept_slots(disk).ok().flatten());
        }
        let check = |disk| swell_store::check(&disk, &chain, &key.public());
        findings.require("disk", disk.map_err(Into::into).and_then(check));
    }
    if let Some(fault) = status.and_then(|status| status.store.fault.as_ref()) {
        findings.require("disk", Err::<(), _>(fault));
    }
    let custody = roster.map_or(0, |it| custody_bytes(it, keep_slots.unwrap_or(0)));
    // Blocks from an earlier format or a longer retention stay beside the new ones.
    if free + reusable < custody {
        let more = size(custody - reusable);
        let found = format!("{} is free, and custody may need {more} more", size(free));
        findings.warn("disk", found, "free some space, or move `data_dir`");
    }
    if findings.0.len() == before {
        let need = roster.map(|_| format!(", and about {} is needed", size(custody)));
        let (free, need) = (size(free), need.unwrap_or_default());
        findings.ok("disk", format!("{free} is free{need}; a sync takes {sync:.0?}"));
    }
    if sync > MAX_SYNC {
        let found = format!("a write and a sync took {sync:.0?}, which delays receipts");
        findings.warn("disk", found, "move `data_dir` to a faster or less busy disk");
    }
}

/// The slot numbers for which a node with this roster keeps a new block.
fn retention_span(roster: &RosterFile) -> u64 {
    let rounds = roster.rounds_per_height.unwrap_or(NonZeroU64::MIN);
    let calendar = Calendar { rounds, leeway: 0, retained: roster.retention() };
    calendar.span(calendar.kept())
}

/// Every block on disk, if all are of the greatest size. A node keeps the block itself and its
/// lane's share of the parity, and proofs add 6%. Files are deleted up to 17% late.
fn custody_bytes(roster: &RosterFile, keep_slots: u64) -> u64 {
    let lanes = roster.epoch_at(Slot::MAX).map_or(1, |epoch| epoch.lanes().count());
    let chunk_bytes = roster.max_block_bytes + roster.max_block_bytes / lanes as u64;
    let slots = roster.retention().max(keep_slots).saturating_mul(116) / 100 + 1;
    let proposers = roster.epochs.iter().map(|epoch| {
        let validators = epoch.validators.len() as u64;
        match epoch.proposers_per_slot {
            ProposersPerSlot::All => validators,
            ProposersPerSlot::Count(count) => validators.min(count.get().into()),
        }
    });
    (slots.saturating_mul(chunk_bytes * 106) / 100).saturating_mul(proposers.max().unwrap_or(1))
}

/// The free space, and the time for a synced write to a file that has no name.
fn try_disk(folder: &Path) -> io::Result<(u64, Duration)> {
    let stats = rustix::fs::statvfs(folder)?;
    let (mut file, start) = (tempfile::tempfile_in(folder)?, Instant::now());
    file.write_all(&vec![1; TRIAL_WRITE_BYTES])?;
    file.sync_data()?;
    Ok((stats.f_bavail.saturating_mul(stats.f_frsize), start.elapsed()))
}

pub fn check_buffers(findings: &mut Findings) {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into());
    let granted = socket.and_then(|socket| socket.buffer_bytes());
    match granted {
        Ok(bytes) if bytes >= SOCKET_BUFFER_BYTES => {
            findings.ok("buffers", format!("{} each way", size(bytes as u64)));
        }
        Ok(bytes) => findings.warn(
            "buffers",
            format!("the kernel gives a socket {}, so bursts will be lost", size(bytes as u64)),
            format!(
                "sysctl -w net.core.rmem_max={0} net.core.wmem_max={0}, and restart the node",
                SOCKET_BUFFER_BYTES
            ),
        ),
        Err(error) => {
            let found = format!("cannot open a UDP socket: {error}");
            findings.fail("buffers", found, "bring up loopback, and let this user open sockets");
        }
    }
}
