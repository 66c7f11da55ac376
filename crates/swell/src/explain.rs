//! `swell explain`: where a block's time went at a running validator, and why.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use swell_codec::Root;
use swell_node::explain::{Bound, Explanation, LaneFlow, Origin, Phase, Step, Trouble};
use swell_node::timings::{NetworkTimings, NodeTiming, Outcome};
use swell_protocol::{BlockState, PublicKey, Slot};
use ureq::http::Method;

use crate::client::{Client, Target, refusal};
use crate::status::{basis, size};

/// The digits of a root that `swell status` prints. No slot is taken for so many of them.
const SHORT_ROOT: usize = 12;

/// The width of the bar that stands for a block's whole time.
const BAR: f64 = 40.0;

/// Longer than the node takes to give up on a poll of its peers.
const POLL_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// A slot, a root, or the first 12 digits of a root [default: the newest block]
    #[arg(value_name = "ROOT|SLOT")]
    block: Option<String>,
    /// Print everything, as a JSON array with one object for each block that fits
    #[arg(long)]
    json: bool,
    /// Ask the linked validators for the block's time and bound there, and list the worst first
    #[arg(long)]
    network: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = Client::new(args.target, Duration::ZERO)?;
    let path = path_of(&client, &args.block.unwrap_or_default().to_ascii_lowercase())?;
    let out = &mut io::stdout().lock();
    if args.network {
        let polls = ask_network(&client, &path)?;
        match args.json {
            true => writeln!(out, "{}", serde_json::to_string(&polls)?)?,
            false => polls.iter().try_for_each(|poll| network(out, poll))?,
        }
        return Ok(ExitCode::SUCCESS);
    }
    let json = client.get(&format!("/v1/{path}/explain"))?.map_err(refusal)?;
    if args.json {
        writeln!(out, "{}", String::from_utf8_lossy(&json))?;
        return Ok(ExitCode::SUCCESS);
    }
    let blocks: Vec<Explanation> = parse(&json)?;
    for (index, block) in blocks.iter().enumerate() {
        if index > 0 {
            writeln!(out, "\n---\n")?;
        }
        summary(out, block)?;
        phases(out, block)?;
        lanes(out, block)?;
        steps(out, block)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn parse<T: serde::de::DeserializeOwned>(json: &[u8]) -> Result<T> {
    serde_json::from_slice(json)
        .context("cannot read the validator's answer; use the release of swell that it runs")
}

/// One poll for each block that fits. Peers may know a root of which this node has never heard.
fn ask_network(client: &Client, path: &str) -> Result<Vec<NetworkTimings>> {
    let targets = match client.get(&format!("/v1/{path}/explain"))? {
        Ok(json) => Vec::from_iter(parse::<Vec<Explanation>>(&json)?.iter().map(|it| {
            let slot = it.block.slot.map(|slot| format!("?slot={slot}"));
            format!("/v1/blocks/{}/timings{}", it.block.root, slot.unwrap_or_default())
        })),
        Err(problem) if problem.error == "missing" && path.starts_with("blocks/") => {
            vec![format!("/v1/{path}/timings")]
        }
        Err(problem) => return Err(refusal(problem)),
    };
    let ask = |target: &String| {
        parse(&client.ask_within(Method::GET, target, POLL_PATIENCE)?.map_err(refusal)?)
    };
    targets.iter().map(ask).collect()
}

fn network(out: &mut impl Write, poll: &NetworkTimings) -> io::Result<()> {
    let slot = poll.slot.map(|slot| format!(" of slot {slot}")).unwrap_or_default();
    writeln!(out, "block     {}{slot}", poll.root)?;
    let (asked, others) = (poll.peers.len(), poll.other_validators);
    let why = match asked {
        0 if others > 0 => "; run this at a validator that has links",
        _ if asked < others => "; the rest have no link to this node",
        _ => "",
    };
    writeln!(out, "asked     {asked} of {others} other validators{why}")?;
    writeln!(out, "\nnode          outcome    ms after its header  bound")?;
    for it @ NodeTiming { key, outcome, ms, bound } in poll.peers.iter().chain([&poll.own]) {
        let outcome = match outcome {
            Outcome::NoAnswer => "NO ANSWER",
            Outcome::Unheard => "UNHEARD",
            Outcome::Waiting => "WAITING",
            Outcome::Done => "done",
            Outcome::Untimed => "untimed",
        };
        let ms = ms.map_or("-".into(), |ms| ms.to_string());
        let bound = serde_json::to_value(bound)?;
        let bound = bound.as_str().filter(|_| it.bound != Bound::Unknown).unwrap_or("-");
        let own = if *key == poll.own.key { "  (this node)" } else { "" };
        writeln!(out, "{key:.12}  {outcome:<9}  {ms:>19}  {bound}{own}")?;
    }
    writeln!(out)
}

fn path_of(client: &Client, name: &str) -> Result<String> {
    if let Ok(root) = name.parse::<Root>() {
        return Ok(format!("blocks/{root}"));
    }
    if name.is_empty() || name.len() >= SHORT_ROOT {
        let mut blocks = client.status()?.swarm.blocks.into_iter();
        if let Some(block) = blocks.rfind(|block| block.root.to_string().starts_with(name)) {
            return Ok(format!("blocks/{}", block.root));
        }
    }
    match name.parse::<Slot>() {
        Ok(slot) => Ok(format!("slots/{slot}")),
        Err(_) if name.is_empty() => bail!("this validator knows of no block yet"),
        Err(_) => bail!("no recent block's root begins with {name}; give a whole root, or a slot"),
    }
}

fn short(key: Option<PublicKey>) -> String {
    key.map_or("none".into(), |key| format!("{key:.12}"))
}

fn summary(out: &mut impl Write, it: &Explanation) -> io::Result<()> {
    let block = &it.block;
    writeln!(out, "block     {}", block.root)?;
    let slot = block.slot.map_or("unknown".to_string(), |slot| slot.to_string());
    writeln!(out, "slot      {slot}; {} in {} chunks", size(block.block_bytes), it.k)?;
    let own = if it.origin == Origin::Own { " (this validator)" } else { "" };
    let header = it.into_slot_ms.map(|ms| format!("; its header came {ms:.0} ms into the slot"));
    match it.block.proposer {
        Some(key) => writeln!(out, "proposer  {key:.12}{own}{}", header.unwrap_or_default())?,
        None => writeln!(out, "proposer  unknown: this node has the block without its header")?,
    }
    let ms: f64 = it.phases.iter().map(|phase| phase.ms).sum();
    let is_certified = it.steps.iter().any(|step| step.step == Step::Certified);
    let state = format!("{:?}", block.state).to_lowercase();
    let has_verdict = matches!(block.state, BlockState::Available | BlockState::Invalid);
    let outcome = match it.origin {
        Origin::Unknown => format!("{state}; it came before this node started, or was supplied"),
        Origin::Unasked => format!("{state}; it was heard of late, and no client has asked for it"),
        Origin::Own if is_certified => format!("certified {ms:.0} ms after its header"),
        Origin::Own => format!("NOT CERTIFIED {ms:.0} ms after its header"),
        Origin::Fetched => {
            let unasked = it.phases.first().filter(|first| first.phase == Phase::Unasked);
            let state = if has_verdict { &state } else { "NOT HERE" };
            format!("{state} {:.0} ms after it was asked for", ms - unasked.map_or(0.0, |it| it.ms))
        }
        _ if has_verdict => format!("{state} {ms:.0} ms after its header"),
        _ => format!("NOT HERE {ms:.0} ms after its header"),
    };
    writeln!(out, "outcome   {outcome}")?;
    if it.bound != Bound::Unknown {
        writeln!(out, "bound by  {}", bound(it))?;
    }
    if let Some(carried) = it.carried_mbps.filter(|_| it.origin != Origin::Followed) {
        let link = if it.origin == Origin::Own { "uplink  " } else { "downlink" };
        let (rate, basis) = (it.link_mbps, basis(it.link_confidence));
        writeln!(out, "{link}  carried {carried:.1} Mbps of {rate:.1} ({basis})")?;
    }
    Ok(())
}

fn bound(it: &Explanation) -> String {
    let text = match it.bound {
        Bound::Downlink => "this node's downlink, which was full",
        Bound::Upstream => "the proposer's uplink or the relays': this downlink had room for more",
        Bound::Providers => "this node's providers: many lanes had to move to others",
        Bound::Stall => {
            "a stall: chunks stopped coming, so the proposer failed or this node was cut off"
        }
        Bound::OtherBlocks => {
            return format!("other blocks, which had the downlink for {:.0} ms", it.held_up_ms);
        }
        Bound::Path => "the way of its first chunk, which is mostly distance",
        Bound::Cpu => "this node's CPU",
        Bound::Holders => "the holders that were asked for its chunks by name",
        Bound::Upstreams => "what its upstreams had and could spare, or this node's downlink",
        Bound::Disk => "this node's disk, from which it was read",
        Bound::Uplink => "this node's uplink, which was full",
        Bound::Entries => "its entries, which took seeds more slowly than this uplink sends",
        Bound::Allowance => "the cap on a proposer's upload, which loss or withholding had used up",
        Bound::Receipts => "the other validators' links and disks, for whose receipts it waited",
        Bound::Unknown => "nothing that is known",
    };
    text.into()
}

fn phases(out: &mut impl Write, it: &Explanation) -> io::Result<()> {
    let total: f64 = it.phases.iter().map(|phase| phase.ms).sum();
    if total == 0.0 {
        return Ok(());
    }
    writeln!(out, "\nphase                  time")?;
    let (column, mut start) = (|ms: f64| (BAR * ms / total).round() as usize, 0.0);
    for phase in &it.phases {
        let name = match phase.phase {
            Phase::Unasked => "not asked for",
            Phase::FirstChunk => "first chunk",
            Phase::Recipe => "recipe",
            Phase::Draft => "draft",
            Phase::Chunks => "other chunks",
            Phase::Rebuild => "rebuild and check",
            Phase::Seeding => "seeding",
            Phase::Receipts => "receipts",
        };
        let (from, to) = (column(start), column(start + phase.ms));
        let line =
            format!("{name:<17}  {:>5.0} ms  {:from$}{}", phase.ms, "", "#".repeat(to - from));
        writeln!(out, "{}", line.trim_end())?;
        start += phase.ms;
    }
    if it.stalled_ms > 0.0 {
        writeln!(out, "{:<17}  {:>5.0} ms", "(of that, stalls)", it.stalled_ms)?;
    }
    Ok(())
}

fn lanes(out: &mut impl Write, it: &Explanation) -> io::Result<()> {
    if it.lanes.is_empty() && it.by_name.chunks == 0 {
        return Ok(());
    }
    let way = if it.origin == Origin::Own { "to" } else { "from" };
    writeln!(out, "\nlane  provider      chunks  first ms  last ms  {way}")?;
    for (index, lane) in it.lanes.iter().enumerate() {
        let provider = match it.origin {
            Origin::Own => "-".into(),
            _ if it.own_lane == Some(index) => "(own lane)".into(),
            _ => short(lane.provider),
        };
        flow(out, &index.to_string(), &provider, lane)?;
    }
    if it.by_name.chunks > 0 {
        let source = if it.origin == Origin::Followed { "(upstreams)" } else { "(by name)" };
        flow(out, "-", source, &it.by_name)?;
    }
    Ok(())
}

fn flow(out: &mut impl Write, lane: &str, provider: &str, flow: &LaneFlow) -> io::Result<()> {
    let mut peers: Vec<_> =
        flow.peers.iter().map(|share| format!("{} {}", short(share.key), share.chunks)).collect();
    let others = flow.chunks - flow.peers.iter().map(|share| share.chunks).sum::<u32>();
    peers.extend((others > 0).then(|| format!("others {others}")));
    let [first, last] =
        [flow.first_ms, flow.last_ms].map(|ms| ms.map_or("-".into(), |ms| format!("{ms:.0}")));
    let (chunks, peers) = (flow.chunks, peers.join(", "));
    let line = format!("{lane:>4}  {provider:<12}  {chunks:>6}  {first:>8}  {last:>7}  {peers}");
    writeln!(out, "{}", line.trim_end())
}

fn steps(out: &mut impl Write, it: &Explanation) -> io::Result<()> {
    let is_own = it.origin == Origin::Own;
    let steps = it.steps.iter().filter(|step| !(is_own && step.step == Step::Verdict));
    for (index, step) in steps.enumerate() {
        if index == 0 {
            writeln!(out, "\n    ms  what happened")?;
        }
        writeln!(out, "{:>6.0}  {}", step.at_ms, words(step.step))?;
    }
    if it.unlisted_steps > 0 {
        writeln!(out, "        and {} more repairs", it.unlisted_steps)?;
    }
    Ok(())
}

fn words(step: Step<Option<PublicKey>>) -> String {
    match step {
        Step::RecipeAnnounced { bytes, parity } => {
            format!("it has a recipe of {}, and {parity} parity chunks go with that", size(bytes))
        }
        Step::RecipeCame => "the recipe has come".into(),
        Step::Drafted { parity } => {
            format!("with this node's cache, it needs {parity} parity chunks")
        }
        Step::DraftFailed => "the recipe is of no use here, so all its chunks are needed".into(),
        Step::AskedForMore => "too little came unasked, so more is asked for".into(),
        Step::LaneMoved { lane, trouble, to } => {
            let why = match trouble {
                Trouble::NoSource => "it has no source that answers",
                Trouble::Slow => "its source is slow",
                Trouble::Withheld => "its source sends almost nothing",
            };
            format!("lane {lane} moves to {}: {why}", short(to))
        }
        Step::ByName => "the lanes are not enough, so chunks are asked for by name".into(),
        Step::HolderLate { peer } => format!("{} has not sent what it claimed", short(peer)),
        Step::LeftMemory => "it leaves memory unfinished".into(),
        Step::Missing => "it is reported missing".into(),
        Step::ReadFromDisk => "chunks are read from the disk".into(),
        Step::Gathered => "enough has come".into(),
        Step::Verdict => "it has its verdict".into(),
        Step::Saved => "chunks of it are synced to the disk".into(),
        Step::AllowanceSpent => "the allowance for its upload is spent".into(),
        Step::Spread => "most contacts hold it, so seeding stops".into(),
        Step::Certified => "it has its certificate".into(),
    }
}
