//! What happened in a run: the clients' calls and answers, and what the harness itself knows.
//!
//! Runners only record; they judge nothing. Who was live, which disks were damaged and which
//! roots are consistent all follow from the plan and the [`Event::Applied`] records. Blocks appear
//! as digests. Times are seconds on the harness's clock since the start of the plan's slot 0,
//! with any stretch divided out, and bytes are wire bytes.

mod queries;
mod run_dir;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use swell_protocol::Purpose;

use crate::plan::{Action, Plan};
pub use queries::{List, Question, Reply, Signed};
pub use run_dir::{Error, Recorder};

/// How long after the start of a publish its traffic is counted.
pub const TRAFFIC_WINDOW_S: f64 = 6.0;
/// What a node sends that it does not count against any one block. P4 counts it against each.
pub const ROOTLESS: [Purpose; 3] = [Purpose::Upkeep, Purpose::Transport, Purpose::Train];

/// A whole run.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    /// What was run, and how.
    pub run: Run,
    /// What happened, in order of time.
    pub records: Vec<Record>,
}

impl History {
    /// Puts records in order of time. Those of the same instant keep their order.
    /// A block that was cut to the advice gets its true length in the plan.
    pub fn new(mut run: Run, mut records: Vec<Record>) -> Self {
        records.sort_by(|a, b| a.t_s.total_cmp(&b.t_s));
        for record in &records {
            if let Event::Advised { block, size_bytes } = record.event
                && let Some(planned) = run.plan.blocks.get_mut(block)
            {
                planned.size_bytes = planned.size_bytes.min(size_bytes);
            }
        }
        Self { run, records }
    }
}

/// What was run, and how. It is the same on every machine that shares the run.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Run {
    /// What ran it.
    pub runner: Runner,
    /// How many times slower than real time it ran; 1 if it was not stretched.
    pub stretch: f64,
    /// How many machines each wrote a part of the history.
    pub parts: usize,
    /// What was run.
    pub plan: Plan,
}

/// What ran a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Runner {
    /// Real processes on emulated links.
    Testnet,
    /// Real processes on the kernel's links.
    KernelTestnet,
    /// The simulator.
    Simulator,
}

/// A root, or the digest of a block's bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Deserialize, Serialize)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    /// The digest by which a history names these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl From<swell_codec::Root> for Digest {
    fn from(root: swell_codec::Root) -> Self {
        Self(*root.as_bytes())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Record {
    /// When.
    pub t_s: f64,
    /// The validator that it is about; or, if it is about a machine, the part's number.
    pub node: usize,
    /// What.
    #[serde(flatten)]
    pub event: Event,
}

/// What the delay line of kernel links did. Its times are real, however the run is stretched.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct Delayed {
    /// How many packets it passed on.
    pub packets: u64,
    /// How many it had no room for, which is loss outside the plan.
    pub dropped: u64,
    /// How much longer than its delay the median packet was held.
    pub late_p50_ms: f64,
    /// The same for the 99th percentile.
    pub late_p99_ms: f64,
    /// The same for the latest packet, up to 100.
    pub late_max_ms: f64,
    /// How long after its turn in the receiver's queue the 99th percentile was passed on.
    pub after_turn_p99_ms: f64,
    /// The CPU time of its threads, which also run the receivers' network stacks.
    pub cpu_s: f64,
    /// Whether it dropped packets, or was late enough to show in the times.
    pub fell_behind: bool,
}

/// Something that happened. `block` is always an index into [`Plan::blocks`].
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Event {
    /// The proposer's client called `ahead` with `item_bytes`, of which the block will lack
    /// `unused_bytes`. The node took them, or refused with `error`. Opening a stream is recorded
    /// likewise: its `unused_bytes` are what a slow stream's cap counts beyond the block.
    Ahead { block: usize, item_bytes: u64, unused_bytes: u64, error: Option<String> },
    /// The proposer's client cut its block to `size_bytes`, as its node advised.
    Advised { block: usize, size_bytes: usize },
    /// The proposer's client began its publish call. Latency counts from here.
    PubStart { block: usize },
    /// The proposer signed `root` for that variant of the block, whose bytes have `digest`.
    PubRoot { block: usize, variant: u32, root: Digest, n: u32, k: u32, digest: Digest },
    /// The publish call said that the block is dispersed, or failed with `error`.
    PubDone { block: usize, error: Option<String> },
    /// The proposer said `catching_up`, and the simulator will try the publish again.
    PubRefused { block: usize },
    /// The call of an [`Action::Publish`] ended, and the node had `accepted` the bytes or not.
    ExtraPublish { block: usize, other_bytes: bool, accepted: bool },
    /// A client asked for a root.
    GetStart { root: Digest, timeout_s: f64 },
    /// A client had its answer, and any bytes, in hand. A call that broke off has no such record.
    GetEnd { root: Digest, answer: Answer },
    /// A node ended a get by saying that it was overloaded or catching up, which is neither a verdict nor "missing".
    GetRefused {
        root: Digest,
        #[serde(default)]
        is_catching_up: bool,
    },
    /// A node ended a get by saying that the block is past retention.
    GetExpired { root: Digest },
    /// A client put a `question` to its node, which `was_ready` then or not. Each of a node's has another `id`.
    Query { id: u64, question: Question, timeout_s: f64, was_ready: bool },
    /// The node replied to the question with this `id`.
    Reply { id: u64, reply: Reply },
    /// The node accepted a block's header. It is recorded only if the scenario has `queries_per_s`.
    Announced { slot: u64, root: Digest },
    /// The call for one of [`Plan::supplies`] ended: the node confirmed the block, or failed with `error`.
    Supplied { supply: usize, error: Option<String> },
    /// A node that restarted on an emptied, old or damaged disk said for the first time that it is
    /// ready. `stored` has the chunks that were then on its disk, by root.
    Ready { stored: BTreeMap<Digest, Vec<Range<u32>>> },
    /// A simulated follower has become ready, or has ceased to be. Each process begins unready.
    Readiness { is_ready: bool },
    /// A draining node said that its disk is safe to wipe.
    SafeToWipe,
    /// The node's disk has been replaced, and the node is ready. The procedure began at `started_s`.
    Replaced { started_s: f64 },
    /// A survey of all honest validators' disks found so many distinct `chunks` of each root.
    /// Only the simulator records it.
    Survey { chunks: BTreeMap<Digest, u32> },
    /// At the end of the run, the node stored so many `roots`, and its files had `disk_bytes`.
    /// Only the simulator records it.
    Stored { roots: usize, disk_bytes: u64 },
    /// A node gave a verdict other than in answer to a `get`, as in its stream of events.
    Report { root: Digest, answer: Answer },
    /// A node acknowledged custody of these chunks. Acknowledgements add up, and may repeat.
    CustodyAck { root: Digest, indexes: Vec<Range<u32>> },
    /// The proposer of an inconsistent root has ended, and these of its chunks have come to the node,
    /// whatever it did with them. Only the simulator records it: for every node then, and as more come.
    Reached { root: Digest, indexes: Vec<Range<u32>> },
    /// An audit that began at `started_s` read a chunk from the node alone.
    ChunkRead { root: Digest, index: u32, started_s: f64, found: Found },
    /// The harness did this to the node. Faults are recorded just before they are applied, and
    /// a restart once the node answers.
    Applied { action: Action },
    /// The node's process ended, or its code panicked, and the harness had not asked for it.
    Crashed { detail: String },
    /// What the node's shaper passed, from the first items that a block's proposer took to send
    /// ahead, or else from the start of its publish, until [`TRAFFIC_WINDOW_S`] after that start.
    /// `before` is its total egress and ingress when the window opened, which tells how far the
    /// windows of two blocks overlap.
    Traffic { block: usize, egress_bytes: u64, ingress_bytes: u64, before: Option<(u64, u64)> },
    /// The proposer's own count of its egress in that window, split into pieces of other roots
    /// and other slots' items, and all the rest. Control and handshakes belong to no root, and count against this one.
    ProposerBytes { block: usize, root_bytes: u64, other_bytes: u64 },
    /// The part of those `root_bytes` that belongs to no root. Each of the proposer's overlapping windows counts it.
    ProposerUpkeep { block: usize, bytes: u64 },
    /// Since its last such record, probes at the node's peers verified `checked` chunks that it
    /// sent, of which `bad` failed their proofs.
    Probe { checked: u64, bad: u64 },
    /// The `most` links that the node had at one time, in the whole run, and how many different
    /// `peers` one of its processes had a link to at most. Only the simulator counts those.
    Links {
        most: usize,
        #[serde(default)]
        peers: usize,
    },
    /// The node dropped validator `peer` for a time, for this `offence`.
    Banned { peer: usize, offence: String },
    /// When the node had its first chunk of a root, its k-th, and the verdict, where known.
    Timing {
        root: Digest,
        first_chunk_s: Option<f64>,
        k_chunks_s: Option<f64>,
        rebuilt_s: Option<f64>,
    },
    /// A sample of the pieces that came on each hop while a block spread: each has its sender, and the
    /// milliseconds since the publish began. Only the simulator records it, for the first block.
    Arrivals {
        block: usize,
        seeds: Vec<(usize, u32)>,
        copies: Vec<(usize, u32)>,
        relays: Vec<(usize, u32)>,
    },
    /// What the node has sent since its last such record, by purpose.
    Purposes { bytes: BTreeMap<String, u64> },
    /// The CPU time that the node has used since its last such record (the first covers nothing
    /// before the first publish), and the most memory that it has held.
    Usage { cpu_ms: f64, rss_bytes: u64 },
    /// What the node's process holds now, for seeing whether that grows in a long run.
    Footprint { slot: u64, rss_bytes: u64, open_files: usize, disk_bytes: u64 },
    /// The node reported two signed roots for one slot.
    Equivocation { slot: u64 },
    /// How many packets one machine's emulated links `sent` in the whole run, `lost` at random, and
    /// dropped from a full `uplink` or `downlink` queue; and how many the `host` itself dropped.
    Packets { sent: u64, lost: u64, uplink: u64, downlink: u64, host: u64 },
    /// How well the kernel's links kept the plan's delays.
    Delayed(Delayed),
    /// A sample of one machine: the share of its CPU in use, whether that distorts the timings,
    /// and a bound on its clock's error.
    Host { cpu_busy: f64, saturated: bool, clock_error_s: Option<f64> },
    /// One machine reached the end of the run. A part without this was cut short.
    End,
}

/// What a node said about a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// It returned bytes.
    Available {
        /// [`Digest::of`] those bytes.
        digest: Digest,
        /// Their length.
        size_bytes: usize,
    },
    /// The root commits to no block.
    Invalid,
    /// It cannot say yet.
    Missing,
}

/// What an audit got for a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Found {
    /// A chunk that the harness verified against the root, at that index.
    Valid,
    /// A chunk that did not verify.
    Bad,
    /// No chunk, even after retries.
    Nothing,
}

/// Chunk indexes as the ranges of an [`Event::CustodyAck`].
pub fn ranges(indexes: impl IntoIterator<Item = u32>) -> Vec<Range<u32>> {
    let mut ranges: Vec<Range<u32>> = Vec::new();
    for index in indexes {
        match ranges.last_mut() {
            Some(last) if last.end == index => last.end += 1,
            _ => ranges.push(index..index + 1),
        }
    }
    ranges
}
