//! One real node among 150 played peers, which shows how much that node can carry.
//!
//! Real peers cannot load a node, since each costs as much CPU as it does. These peers speak the real wire, but only send
//! pieces that were encoded beforehand. Each rate gets a new node. It *carries* a rate if every block is delivered to its
//! client, relayed to each subscriber and receipted, and the p99 of the last of those is within 100 ms of the first rate's.

mod custody;
mod link;
mod network;
mod node;
mod peer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use swell_codec::Encoded;

use network::{Block, Network, PROPOSERS};
use node::Node;
use peer::Peer;

/// The peers' threads wake this often.
const TICK: Duration = Duration::from_millis(2);
/// What has not come so long after the last block is lost.
const TAIL: Duration = Duration::from_secs(5);
const ALLOWED_GROWTH_S: f64 = 0.1;
/// So many gets are open at a time.
const CLIENTS: usize = 32;

/// Finds the highest rate of blocks that one node carries
#[derive(Parser)]
struct Args {
    /// The rates to try, rising, in MB/s. The first should be a light load.
    #[arg(long, value_delimiter = ',', default_value = "20,40,80,120,160,240,320")]
    rates: Vec<f64>,
    /// The size of a block
    #[arg(long, default_value_t = 1000)]
    kb: usize,
    /// How long each rate lasts. The blocks take twice their size in memory.
    #[arg(long, default_value_t = 30.0)]
    seconds: f64,
    /// How long the node has to link to its peers and measure its links
    #[arg(long, default_value_t = 30.0)]
    warm_up_s: f64,
    /// The threads that play the peers
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Where the node's folder goes
    #[arg(long, default_value = ".")]
    data: PathBuf,
    /// The command for the node, without `run`; for example `taskset -c 0-7 target/release/swell`
    #[arg(required = true, last = true)]
    command: Vec<String>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let slot_ms = |rate: f64| ((PROPOSERS * args.kb) as f64 / rate).round().max(1.0) as u64;
    let count = |rate| PROPOSERS * (args.seconds * 1e3 / slot_ms(rate) as f64).ceil() as usize;
    let most = args.rates.iter().map(|&rate| count(rate)).max().unwrap_or(0);
    ensure!((1..=1 << 16).contains(&most), "a run has 1 to 65,536 blocks; change --seconds");
    let blocks = network::encode(most, args.kb * 1000)?;
    let (mut light_p99_s, mut capacity) = (None, 0.0);
    for &rate in &args.rates {
        print!("{rate} MB/s: ");
        let p99_s = run(&args, &blocks[..count(rate)], slot_ms(rate))?;
        if p99_s >= *light_p99_s.get_or_insert(p99_s) + ALLOWED_GROWTH_S {
            break;
        }
        capacity = rate;
    }
    println!("capacity: {capacity} MB/s");
    Ok(())
}

/// Runs one rate, prints its figures, and gives its p99. That is infinite if anything was lost.
fn run(args: &Args, blocks: &[Arc<Encoded>], slot_ms: u64) -> Result<f64> {
    let network = &Network::new(blocks, slot_ms, Duration::from_secs_f64(args.warm_up_s))?;
    let node = &Node::start(network, &args.command, &args.data)?;
    let first = network.blocks[0].at;
    let last = network.blocks[blocks.len() - 1].at;
    let (played, next_block) = (network.played(), &AtomicUsize::new(0));
    let cpu_s = thread::scope(|scope| -> Result<[f64; 2]> {
        let play = |nth| {
            let own = played.iter().skip(nth).step_by(args.threads);
            let mut peers = own.map(|&it| Peer::new(network, it)).collect::<Result<Vec<_>>>()?;
            while let Some(now) = Some(Instant::now()).filter(|&now| now < last + TAIL) {
                peers.iter_mut().try_for_each(Peer::step)?;
                thread::sleep(TICK.saturating_sub(now.elapsed()));
            }
            Ok(())
        };
        let mut threads =
            Vec::from_iter((0..args.threads).map(|nth| scope.spawn(move || play(nth))));
        let client = move || node.get_blocks(network, next_block, last + TAIL);
        threads.extend((0..CLIENTS).map(|_| scope.spawn(client)));
        let cpu_s_at = |time: Instant| -> Result<_> {
            thread::sleep(time.saturating_duration_since(Instant::now()));
            Ok([node::cpu_s(node.pid())?, node::cpu_s(std::process::id())?])
        };
        let (before, after) = (cpu_s_at(first)?, cpu_s_at(last)?);
        for thread in threads {
            thread.join().ok().context("a thread has panicked")??;
        }
        Ok([0, 1].map(|nth| after[nth] - before[nth]))
    })?;

    let relayed = |block: &Block| {
        let lanes = block.relayed.iter().enumerate().filter(|it| it.0 != network.lane);
        lanes.map(|(_, at)| at.get().copied()).collect::<Option<Vec<_>>>()?.into_iter().max()
    };
    let delivered = |block: &Block| block.delivered.get().copied();
    let receipted = |block: &Block| block.receipted.get().copied();
    let all = |it: &Block| Some(relayed(it)?.max(delivered(it)?).max(receipted(it)?));
    print!("{} blocks, {} peers;", blocks.len(), played.len());
    report("delivered", network, delivered);
    report("relayed", network, relayed);
    report("receipted", network, receipted);
    let p99_s = report("all", network, all);
    let megabytes = (blocks.len() * args.kb) as f64 / 1e3;
    let [node_ms, peers_ms] = cpu_s.map(|seconds| seconds * 1e3 / megabytes);
    println!(" CPU-ms a MB: the node {node_ms:.1}, its peers and client {peers_ms:.1}");
    Ok(p99_s)
}

/// Prints how long after their publishing the blocks reached a stage. It gives the p99, or infinity if one never did.
fn report(stage: &str, network: &Network, reached: impl Fn(&Block) -> Option<Instant>) -> f64 {
    let time = |it: &Block| reached(it).map_or(f64::INFINITY, |at| (at - it.at).as_secs_f64());
    let mut times = Vec::from_iter(network.blocks.iter().map(time));
    times.sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| times[(times.len() * percent).div_ceil(100) - 1]);
    let lost = times.iter().filter(|time| time.is_infinite()).count();
    print!(" {stage} p50 {p50:.3} p99 {p99:.3} lost {lost};");
    if lost == 0 { p99 } else { f64::INFINITY }
}
