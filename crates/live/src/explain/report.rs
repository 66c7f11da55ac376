//! Where a block's time went, and what bounded it, as far as one node can see.
//!
//! The phases are measured. The bound is inferred: it is the likeliest cause of the longest phase.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Layout;

use super::{Flow, Record, Records, STALL, Step};
use crate::{BYTES_PER_MBIT, BlockStatus, Confidence, IndexSet, PeerId, PublicKey, Time, scaled};

/// A link that carried this share of its estimate was full. Blocks fill theirs to about nine tenths.
const FULL: f64 = 0.75;
/// Stalls, or waits behind other blocks, bound a block if they took this share of its transfer.
const MUCH: f64 = 0.3;
/// Its providers bound it if one lane in this many had to move.
const MOVED_PART: usize = 4;
/// Three hops round the world take less than this.
const LONGEST_PATH: Duration = Duration::from_millis(600);
/// Receipts follow the last seed that was needed within this long. A block often spends its allowance
/// meanwhile, on parity that nobody turns out to need.
const RECEIPTS: Duration = Duration::from_secs(2);

/// One block's story at one node. Times are in milliseconds from the first sight of its header.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    /// Its slot, proposer, root, length and state.
    #[serde(flatten)]
    pub block: BlockStatus,
    /// How many chunks rebuild it.
    pub k: u32,
    /// How this node came by it.
    pub origin: Origin,
    /// How long after its slot began here the header came, if it came during that slot.
    pub into_slot_ms: Option<f64>,
    /// What bounded its time.
    pub bound: Bound,
    /// They follow each other. The last ends with the verdict, or at the proposer with the
    /// certificate. If neither has come, it ends now.
    pub phases: Vec<PhaseTime>,
    /// All that the link carried from the first chunk to the last: inwards, or at the proposer outwards.
    pub carried_mbps: Option<f64>,
    /// The estimate of that direction of the link, when the block began.
    pub link_mbps: f64,
    /// What that rested on.
    pub link_confidence: Confidence,
    /// The sum of the pauses of over 200 ms between its chunks.
    pub stalled_ms: f64,
    /// How long other blocks had the downlink before it.
    pub held_up_ms: f64,
    /// What each lane brought, its recipe's chunks included. At the proposer, what was seeded.
    pub lanes: Vec<LaneFlow>,
    /// This node's lane, whose chunks come from the proposer and from lane-mates.
    pub own_lane: Option<usize>,
    /// What was asked for by name.
    pub by_name: LaneFlow,
    /// What happened, in order.
    pub steps: Vec<TimedStep>,
    /// How many more steps found no room.
    pub unlisted_steps: u32,
}

/// How a node came by a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// It published it.
    Own,
    /// It heard of it in time to get it through the lanes.
    Live,
    /// It heard of it later, and went for its chunks.
    Fetched,
    /// It is a follower, and got it from its upstreams.
    Followed,
    /// It has only heard of it.
    Unasked,
    /// There is no record: the block came before the node started, or was supplied.
    Unknown,
}

/// A stretch of a block's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// From the header until the node began to fetch an old block.
    Unasked,
    /// Until the first chunk.
    FirstChunk,
    /// Until a recipe had come.
    Recipe,
    /// Making a draft from the recipe and the cache.
    Draft,
    /// Until there were enough chunks.
    Chunks,
    /// Decoding or mending, encoding again, and comparing roots.
    Rebuild,
    /// At the proposer, until the last seed before its certificate.
    Seeding,
    /// At the proposer, until the certificate.
    Receipts,
}

/// What bounded a block's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    /// This node's downlink was full.
    Downlink,
    /// The lanes flowed and the downlink had room: the proposer's uplink, or the relays'.
    Upstream,
    /// Many lanes had to move to other providers.
    Providers,
    /// Chunks stopped coming.
    Stall,
    /// Other blocks went first.
    OtherBlocks,
    /// The wait for the first chunk, which is mostly distance.
    Path,
    /// This node's CPU: the rebuild took longest, or the CPU was full for most of the time.
    Cpu,
    /// The holders that it asked by name.
    Holders,
    /// What a follower's upstreams had and could spare, or its own downlink, which it does not measure.
    Upstreams,
    /// This node's own disk, from which it was read.
    Disk,
    /// The proposer's uplink was full.
    Uplink,
    /// The proposer's uplink had room, and its entries took no more.
    Entries,
    /// The proposer's cap.
    Allowance,
    /// The others' links and disks, for whose receipts the proposer waited.
    Receipts,
    /// Nothing is known.
    Unknown,
}

/// How long a phase took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PhaseTime {
    /// Which.
    pub phase: Phase,
    /// Its length.
    pub ms: f64,
}

/// The new chunks of one lane.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneFlow {
    /// The member that this node was subscribed to when the block began.
    pub provider: Option<PublicKey>,
    /// How many there were.
    pub chunks: u32,
    /// When the first came.
    pub first_ms: Option<f64>,
    /// When the last did.
    pub last_ms: Option<f64>,
    /// The first four peers that sent any. At the proposer, the first four entries.
    pub peers: Vec<Share>,
}

/// One peer's part of a lane.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    /// The peer, unless its epoch has been forgotten.
    pub key: Option<PublicKey>,
    /// Its chunks.
    pub chunks: u32,
}

/// A step, and when it happened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimedStep {
    /// When.
    pub at_ms: f64,
    /// What. A peer is absent if its epoch has been forgotten.
    #[serde(flatten)]
    pub step: Step<Option<PublicKey>>,
}

fn ms(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

impl Records {
    pub fn explain(
        &self,
        now: Time,
        block: BlockStatus,
        key_of: impl Fn(PeerId) -> Option<PublicKey>,
    ) -> Explanation {
        let id = block.id();
        let blank = Record { origin: Origin::Unknown, ..Record::new(now, id, None) };
        let record = self.get(id).unwrap_or(&blank);
        let since = |at: Time| ms(at - record.seen_at);
        let flow = |flow: &Flow| LaneFlow {
            provider: flow.provider.and_then(&key_of),
            chunks: flow.chunks,
            first_ms: (flow.chunks > 0).then(|| since(flow.first_at)),
            last_ms: (flow.chunks > 0).then(|| since(flow.last_at)),
            peers: flow.peers.iter().map(|&(p, chunks)| Share { key: key_of(p), chunks }).collect(),
        };
        let step = |&(at, step): &(Time, Step<PeerId>)| TimedStep {
            at_ms: since(at),
            step: step.map(&key_of),
        };
        let phases = record.phases(now);
        Explanation {
            k: Layout::of(block.block_bytes).map_or(0, |layout| layout.k()),
            origin: record.origin,
            into_slot_ms: block.slot.and(record.into_slot).map(ms),
            block,
            bound: record.bound(now, &phases),
            phases: phases.iter().map(|&(phase, span)| PhaseTime { phase, ms: ms(span) }).collect(),
            carried_mbps: record.carried().map(|rate| rate / BYTES_PER_MBIT),
            link_mbps: record.link.0 / BYTES_PER_MBIT,
            link_confidence: record.link.1,
            stalled_ms: ms(record.stalled(now)),
            held_up_ms: ms(record.held_up),
            lanes: record.lanes.iter().map(flow).collect(),
            own_lane: record.own_lane,
            by_name: flow(&record.by_name),
            steps: record.steps.iter().map(step).collect(),
            unlisted_steps: record.unlisted_steps,
        }
    }
}

impl Record {
    fn at(&self, step: Step<PeerId>) -> Option<Time> {
        self.time_of(|known| *known == step)
    }

    fn phases(&self, now: Time) -> Vec<(Phase, Duration)> {
        let verdict = self.at(Step::Verdict);
        let mut drafts = self.steps.iter();
        let drafted = drafts.find(|(_, s)| matches!(s, Step::Drafted { .. } | Step::DraftFailed));
        let ends = match self.origin {
            Origin::Unasked | Origin::Unknown => return Vec::new(),
            Origin::Own => vec![
                (Phase::Seeding, Some(self.last.0.min(self.at(Step::Certified).unwrap_or(now)))),
                (Phase::Receipts, self.at(Step::Certified)),
            ],
            Origin::Live | Origin::Fetched | Origin::Followed => {
                let first = self.first.map(|(at, _)| at).or(self.at(Step::ReadFromDisk));
                let mut ends = vec![(Phase::FirstChunk, first)];
                if self.began_at > self.seen_at {
                    ends.insert(0, (Phase::Unasked, Some(self.began_at)));
                }
                if let Some(came) = self.at(Step::RecipeCame) {
                    let gathered = self.at(Step::Gathered);
                    let drafted = drafted.map(|&(at, _)| at).into_iter().chain(gathered).min();
                    ends.extend([(Phase::Recipe, Some(came)), (Phase::Draft, drafted)]);
                }
                // Chunks that come after a gathering may be needed after all, if a draft fails.
                let is_final = |&at: &Time| verdict.is_some() || at >= self.last.0;
                let gathered = self.at(Step::Gathered).filter(is_final);
                ends.extend([(Phase::Chunks, gathered), (Phase::Rebuild, verdict)]);
                ends
            }
        };
        let (mut phases, mut start) = (Vec::new(), self.seen_at);
        let cut_short = verdict.filter(|_| self.origin != Origin::Own).unwrap_or(now);
        for (phase, end) in ends {
            phases.push((phase, end.unwrap_or(cut_short) - start));
            let Some(end) = end else { break };
            start = start.max(end);
        }
        phases
    }

    /// Bytes a second.
    fn carried(&self) -> Option<f64> {
        let (first_at, first_bytes) = self.first.filter(|&(at, _)| at < self.last.0)?;
        Some((self.last.1 - first_bytes) as f64 / (self.last.0 - first_at).as_secs_f64())
    }

    /// The pauses so far, and the present one if chunks are still needed.
    fn stalled(&self, now: Time) -> Duration {
        let has_enough = self.has_verdict || self.at(Step::Gathered) >= Some(self.last.0);
        let gap = now - self.last.0;
        let is_stalled = self.first.is_some() && !has_enough && gap > STALL;
        self.stalled + if is_stalled { gap } else { Duration::ZERO }
    }

    /// An estimate is no limit if it only says "at least", or if the link carried far more.
    fn was_link_full(&self) -> bool {
        let (estimate, confidence) = self.link;
        let is_near = |rate| (FULL * estimate..estimate / FULL).contains(&rate);
        confidence != Confidence::AtLeast && self.carried().is_some_and(is_near)
    }

    fn moved_lanes(&self) -> usize {
        let lanes = self.steps.iter().filter_map(|(_, step)| match step {
            Step::LaneMoved { lane, .. } => Some(*lane as u32),
            _ => None,
        });
        IndexSet::from_iter(lanes).len() as usize
    }

    fn bound(&self, now: Time, phases: &[(Phase, Duration)]) -> Bound {
        let sum = |wanted: &[Phase]| -> Duration {
            phases.iter().filter(|(phase, _)| wanted.contains(phase)).map(|&(_, span)| span).sum()
        };
        let (wait, cpu) = (sum(&[Phase::FirstChunk]), sum(&[Phase::Draft, Phase::Rebuild]));
        let transfer = sum(&[Phase::Recipe, Phase::Chunks]);
        let is_much = |span: Duration| span > scaled(wait + transfer, MUCH);
        let by_lanes: u32 = self.lanes.iter().map(|lane| lane.chunks).sum();
        let certified = self.at(Step::Certified).unwrap_or(now);
        let was_capped = self.at(Step::AllowanceSpent).is_some_and(|at| certified - at > RECEIPTS);
        match self.origin {
            Origin::Unasked | Origin::Unknown => Bound::Unknown,
            Origin::Own if was_capped => Bound::Allowance,
            Origin::Own if sum(&[Phase::Receipts]) > sum(&[Phase::Seeding]) => Bound::Receipts,
            Origin::Own if self.was_link_full() => Bound::Uplink,
            Origin::Own => Bound::Entries,
            _ if self.first.is_none() && self.at(Step::Gathered).is_some() => Bound::Disk,
            _ if cpu > transfer.max(wait) || 2 * self.cpu_full > wait + transfer + cpu => {
                Bound::Cpu
            }
            Origin::Followed => Bound::Upstreams,
            _ if is_much(self.held_up) => Bound::OtherBlocks,
            Origin::Live if is_much(self.stalled(now)) => Bound::Stall,
            Origin::Live if wait > transfer.max(LONGEST_PATH) => Bound::Stall,
            _ if transfer > wait && self.was_link_full() => Bound::Downlink,
            Origin::Fetched => Bound::Holders,
            Origin::Live if self.by_name.chunks > by_lanes => Bound::Holders,
            Origin::Live if MOVED_PART * self.moved_lanes() >= self.lanes.len() => Bound::Providers,
            Origin::Live if wait > transfer => Bound::Path,
            Origin::Live => Bound::Upstream,
        }
    }
}

impl<Peer> Step<Peer> {
    fn map<Other>(self, name: impl Fn(Peer) -> Other) -> Step<Other> {
        match self {
            Self::LaneMoved { lane, trouble, to } => {
                Step::LaneMoved { lane, trouble, to: name(to) }
            }
            Self::HolderLate { peer } => Step::HolderLate { peer: name(peer) },
            Self::RecipeAnnounced { bytes, parity } => Step::RecipeAnnounced { bytes, parity },
            Self::Drafted { parity } => Step::Drafted { parity },
            Self::RecipeCame => Step::RecipeCame,
            Self::DraftFailed => Step::DraftFailed,
            Self::AskedForMore => Step::AskedForMore,
            Self::ByName => Step::ByName,
            Self::LeftMemory => Step::LeftMemory,
            Self::Missing => Step::Missing,
            Self::ReadFromDisk => Step::ReadFromDisk,
            Self::Gathered => Step::Gathered,
            Self::Verdict => Step::Verdict,
            Self::Saved => Step::Saved,
            Self::AllowanceSpent => Step::AllowanceSpent,
            Self::Spread => Step::Spread,
            Self::Certified => Step::Certified,
        }
    }
}
