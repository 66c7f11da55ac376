//! `swell status`: a running validator at a glance.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use swell_node::Status;
use swell_protocol::{Confidence, CustodyStatus, NextEpoch, PeerStatus, Remote, RosterStatus};

use crate::client::{Client, Target};

/// A minute of slots.
const RECENT_BLOCKS: usize = 10;

const READY_POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as one JSON object
    #[arg(long)]
    json: bool,
    /// List every peer, with its address, build and features
    #[arg(long)]
    peers: bool,
    /// Wait this long for the validator to be ready, or to stand by for an active twin, and fail if it does not
    #[arg(long, value_name = "SECONDS")]
    wait_ready: Option<u32>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = Client::new(args.target, Duration::ZERO)?;
    let status = match args.wait_ready {
        Some(seconds) => await_ready(&client, Duration::from_secs(seconds.into()))?,
        None => client.status()?,
    };
    let out = &mut io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&status)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    summary(out, &status)?;
    if status.swarm.upstreams.is_empty() {
        lanes(out, &status)?
    } else {
        upstreams(out, &status)?
    }
    if args.peers {
        peers(out, &status.swarm.peers)?;
    }
    blocks(out, &status)?;
    Ok(ExitCode::SUCCESS)
}

fn await_ready(client: &Client, patience: Duration) -> Result<Status> {
    let start = Instant::now();
    loop {
        match client.status_within(patience.saturating_sub(start.elapsed())) {
            Ok(status) if status.swarm.ready || is_sound_spare(&status) => return Ok(status),
            _ if start.elapsed() < patience => std::thread::sleep(READY_POLL),
            Ok(status) => bail!("the validator is running but not ready: {}", cause(&status)),
            Err(error) => return Err(error),
        }
    }
}

/// A restarted node whose spare has taken over stands by, and will not become ready.
fn is_sound_spare(Status { signing, swarm, .. }: &Status) -> bool {
    signing.hears_active && signing.guard_fault.is_none() && !swarm.custody.draining
}

/// Why a node is not ready. One of an earlier release does not say.
pub fn cause(status: &Status) -> &str {
    status.not_ready.as_ref().map_or("if this lasts, run swell doctor", |it| &it.message)
}

fn summary(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let Status { swarm, store, .. } = status;
    let state = if swarm.ready { "ready".into() } else { format!("NOT READY; {}", cause(status)) };
    let is_follower = !swarm.upstreams.is_empty();
    writeln!(out, "{}  {}", if is_follower { "follower " } else { "validator" }, swarm.key)?;
    writeln!(out, "state      {state}")?;
    if swarm.standby {
        writeln!(
            out,
            "STANDBY    another node is running with this key, so this one signs nothing"
        )?;
    }
    if status.signing.needs_promotion {
        writeln!(
            out,
            "SPARE      with no shared guard, it takes over after a crash only by swell promote"
        )?;
    }
    for fault in status.signing.guard_fault.iter().chain(&status.signing.guard_warning) {
        writeln!(out, "GUARD      {fault}")?;
    }
    if swarm.safe_to_wipe {
        writeln!(out, "DRAINED    the disk may be wiped")?;
    } else if swarm.custody.draining {
        let blocks = swarm.custody.to_hand_over;
        writeln!(out, "DRAINING   {blocks} blocks to hand over; do not wipe the disk yet")?;
    }
    let turn = match (status.next_turn, status.next_turn_in_ms) {
        (None, _) => "no turn in sight".into(),
        (Some(slot), _) if slot <= swarm.slot => "its turn is now".into(),
        (Some(slot), None) => format!("its next turn is slot {slot}"),
        (Some(slot), Some(ms)) => {
            format!("its next turn is slot {slot}, in {} s", ms.div_ceil(1000))
        }
    };
    writeln!(out, "slot       {}; {turn}", swarm.slot)?;
    writeln!(out, "epoch      {} validators since slot {}", swarm.validators, swarm.epoch)?;
    if let Some(NextEpoch { first_slot, validators, is_member }) = swarm.next_epoch {
        let note = if is_member { "" } else { ", without this one" };
        writeln!(out, "next epoch {validators} validators from slot {first_slot}{note}")?;
    }
    let RosterStatus { heard, differing, other_next_epoch, .. } = swarm.peer_rosters;
    if differing + other_next_epoch > 0 {
        let counts = format!("{differing} have another now, and {other_next_epoch} more will");
        writeln!(out, "roster     of {heard} peers, {counts}; run swell doctor")?;
    }
    let silent = swarm.peers.iter().filter(|peer| peer.silent).count();
    let (linked, subscribers) = (swarm.peers.len(), swarm.subscribers);
    if !is_follower {
        writeln!(
            out,
            "peers      {linked} linked, {silent} silent, {subscribers} subscribed here"
        )?;
        writeln!(out, "link       {}", link(status))?;
        if let Some(mbps) = swarm.cpu_limit_mbps {
            writeln!(out, "CPU        short: it carries {mbps:.0} Mbps, less than the link")?;
        }
    }
    writeln!(out, "followers  {} served", swarm.followers)?;
    let wire = &status.counters.transport;
    writeln!(
        out,
        "traffic    {} sent, {} received",
        size(wire.sent_bytes),
        size(wire.received_bytes)
    )?;
    let (bytes, blocks) = (size(store.custody_bytes), store.custody_blocks);
    writeln!(out, "custody    {bytes} of {blocks} blocks, {} of them whole", store.archive_blocks)?;
    let CustodyStatus { to_fetch, unobtainable, .. } = swarm.custody;
    if to_fetch + unobtainable > 0 {
        writeln!(out, "lacking    {to_fetch} blocks to fetch, {unobtainable} that no peer gives")?;
    }
    for root in status.unobtainable_roots.iter().take(RECENT_BLOCKS) {
        writeln!(out, "           no peer gives {root}")?;
    }
    let cache = &status.items.cache;
    let (used, limit) = (size(cache.known_bytes + cache.ahead_bytes), size(cache.cache_bytes));
    let saved = [cache.known_saved_bytes, cache.ahead_saved_bytes, cache.compression_saved_bytes];
    let [known, ahead, compressed] = saved.map(size);
    writeln!(out, "cache      {used} of {limit}")?;
    writeln!(out, "saved      {known} known, {ahead} sent ahead, {compressed} by compression")?;
    store.fault.iter().try_for_each(|fault| writeln!(out, "DISK       {fault}"))
}

/// Both estimates, and what each rests on.
pub fn link(Status { swarm, .. }: &Status) -> String {
    let up = format!("{:.1} Mbps up ({})", swarm.up_mbps, basis(swarm.up_confidence));
    format!("{up}, {:.1} Mbps down ({})", swarm.down_mbps, basis(swarm.down_confidence))
}

pub fn basis(confidence: Confidence) -> &'static str {
    match confidence {
        Confidence::Guess => "a guess",
        Confidence::Remembered => "from its last run",
        Confidence::AtLeast => "or more",
        Confidence::Measured => "measured",
        Confidence::Ceiling => "its ceiling",
    }
}

fn lanes(out: &mut impl Write, status: &Status) -> io::Result<()> {
    writeln!(out, "\nlane  members  linked  provider")?;
    for (index, lane) in status.swarm.lanes.iter().enumerate() {
        let provider = match lane.provider {
            _ if status.swarm.lane == Some(index) => "(its own lane)".into(),
            Some(key) => format!("{key:.12}"),
            None => "none".into(),
        };
        writeln!(out, "{index:>4}  {:>7}  {:>6}  {provider}", lane.members, lane.linked)?;
    }
    Ok(())
}

fn upstreams(out: &mut impl Write, status: &Status) -> io::Result<()> {
    writeln!(out, "\nupstream      round trip    brought  {REMOTE_HEADING}")?;
    for upstream in &status.swarm.upstreams {
        let rtt = upstream.rtt_ms.map_or("no answer".into(), |ms| format!("{ms:.1} ms"));
        let (brought, remote) = (size(upstream.useful_bytes), describe(&upstream.remote));
        writeln!(out, "{:.12}  {rtt:>10}  {brought:>9}  {remote}", upstream.key)?;
    }
    Ok(())
}

fn peers(out: &mut impl Write, peers: &[PeerStatus]) -> io::Result<()> {
    writeln!(out, "\npeer          lane  round trip  {REMOTE_HEADING}")?;
    for PeerStatus { key, lane, rtt_ms, silent, remote } in peers {
        let lane = lane.map_or("-".into(), |lane| lane.to_string());
        let note = if *silent { "  silent" } else { "" };
        writeln!(out, "{key:.12}  {lane:>4}  {rtt_ms:>7.1} ms  {}{note}", describe(remote))?;
    }
    Ok(())
}

const REMOTE_HEADING: &str = "address                build                        features";

/// A peer's address, build and features.
fn describe(Remote { build, features, address }: &Remote) -> String {
    let address = address.map_or("-".into(), |it| it.to_string());
    let features = if features.is_empty() { "-".into() } else { features.join(",") };
    format!("{address:<21}  {:<27}  {features}", build.as_deref().unwrap_or("-"))
}

fn blocks(out: &mut impl Write, status: &Status) -> io::Result<()> {
    if status.swarm.blocks.is_empty() {
        return writeln!(out, "\nno blocks yet");
    }
    writeln!(out, "\n    slot  root               size  state          time  chunks kept")?;
    for block in status.swarm.blocks.iter().rev().take(RECENT_BLOCKS) {
        let state = format!("{:?}", block.state).to_lowercase();
        let time = match block.verdict_ms {
            Some(0.0) => "its own".into(),
            Some(ms) => format!("{ms:.0} ms"),
            None => "-".into(),
        };
        let slot = block.slot.map_or("?".to_string(), |slot| slot.to_string());
        let (root, kept) = (block.root, block.custody_chunks);
        let size = size(block.block_bytes);
        writeln!(out, "{slot:>8}  {root:.12}  {size:>9}  {state:<9}  {time:>8}  {kept:>11}")?;
    }
    Ok(())
}

pub fn size(bytes: u64) -> String {
    match bytes {
        ..1_000 => format!("{bytes} B"),
        1_000..1_000_000 => format!("{:.1} kB", bytes as f64 / 1e3),
        1_000_000..1_000_000_000 => format!("{:.1} MB", bytes as f64 / 1e6),
        _ => format!("{:.1} GB", bytes as f64 / 1e9),
    }
}
