//! Dealing validators into lanes.
//!
//! Every node computes the same deal from the roster and the epoch's seed. Lanes get about equal
//! total uplink, so that they can carry equal shares of a block. Each region is spread evenly over
//! the lanes, so that everyone finds a provider nearby and a region's outage kills no lane.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use swell_codec::Layout;

use super::{BYTES_PER_MBIT, PeerId, Validator};
use crate::IndexSet;

/// More lanes mean more links for every node, and a thinner trickle on each.
const USUAL_LANES: usize = 16;
/// Beyond a thousand validators there are more all the same, or entries would have too many mates.
const MAX_LANES: usize = 32;
/// A lane with fewer members is too easily lost whole.
const MIN_MEMBERS: usize = 4;
/// Only this many members of a lane link to all its other members, so that a node's links stop
/// growing with the network.
const MAX_CORE: usize = 40;
/// A declared uplink counts for no more than this many times the median: it may be a lie.
const MAX_WEIGHT: u64 = 8;

/// The validators of each lane. Group `g` of every block belongs to lane `g mod count`.
#[derive(Clone, Debug)]
pub struct Lanes {
    /// Each lane's members, core first.
    members: Vec<Vec<PeerId>>,
    /// By [`PeerId`].
    seats: Vec<Option<Seat>>,
}

/// Where one validator stands.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seat {
    pub lane: usize,
    /// Whether it links to every lane-mate, and so can be an entry.
    pub core: bool,
    /// The number of its region's label.
    pub region: usize,
    /// The uplink that it is credited with, in bytes a second.
    pub uplink: f64,
    /// Its declared downlink, in bytes a second.
    pub downlink: f64,
}

impl Lanes {
    pub(super) fn deal(validators: &[(PeerId, &Validator)], seed: &[u8; 32]) -> Self {
        let count = lane_count(validators.len());
        let bytes_per_s = |mbps: f64| (mbps * BYTES_PER_MBIT) as u64;
        let mut declared: Vec<u64> =
            validators.iter().map(|v| bytes_per_s(v.1.assumed_up_mbps())).collect();
        declared.sort_unstable();
        let cap = declared[declared.len() / 2] * MAX_WEIGHT;
        let weight = |validator: &Validator| bytes_per_s(validator.assumed_up_mbps()).min(cap);

        // Fastest first, so that the slow ones even out what is left. The seed breaks ties.
        let mut order = validators.to_vec();
        order.sort_by_cached_key(|(_, validator)| {
            let lot = *blake3::keyed_hash(seed, &validator.key.0).as_bytes();
            (validator.address.is_none(), Reverse(weight(validator)), lot)
        });

        let peers = validators.iter().map(|(peer, _)| peer.index() + 1).max().unwrap_or(0);
        let mut lanes = Self { members: vec![vec![]; count], seats: vec![None; peers] };
        let mut uplinks = vec![0; count];
        let mut regions = BTreeMap::new();
        for (peer, validator) in order {
            let next = regions.len();
            let (region, locals) =
                regions.entry(&validator.region).or_insert_with(|| (next, vec![0; count]));
            // Members come before uplink, or a large claim would buy a lane all to oneself.
            let is_manned = |lane: usize| lanes.members[lane].len() >= MIN_MEMBERS;
            let lane =
                (0..count).min_by_key(|&l| (locals[l], is_manned(l), uplinks[l])).unwrap_or(0);
            locals[lane] += 1;
            uplinks[lane] += weight(validator);
            lanes.seats[peer.index()] = Some(Seat {
                lane,
                // Two validators with no address can never link, and those with one come first.
                core: lanes.members[lane].len() < MAX_CORE && validator.address.is_some(),
                region: *region,
                uplink: weight(validator) as f64,
                downlink: bytes_per_s(validator.assumed_down_mbps()) as f64,
            });
            lanes.members[lane].push(peer);
        }
        lanes
    }

    /// How many lanes there are.
    pub fn count(&self) -> usize {
        self.members.len()
    }

    /// The validators of one lane.
    pub fn members(&self, lane: usize) -> &[PeerId] {
        &self.members[lane]
    }

    /// A validator's lane.
    pub fn lane_of(&self, peer: PeerId) -> Option<usize> {
        self.seat(peer).map(|seat| seat.lane)
    }

    /// The lane that carries, and keeps, a group of chunks.
    pub fn lane_of_group(&self, group: u32) -> usize {
        group as usize % self.count()
    }

    /// The chunks of a block that a lane carries.
    pub fn chunks(&self, lane: usize, layout: Layout) -> IndexSet {
        let mut chunks = IndexSet::default();
        for group in (lane as u32..layout.groups()).step_by(self.count()) {
            chunks.insert_run(layout.chunks_of(group));
        }
        chunks
    }

    /// The chunks that a lane keeps: those it carries. Where there are only two lanes, the smaller
    /// keeps a few of the other's too, so that either can rebuild the block alone.
    pub fn custody(&self, lane: usize, layout: Layout) -> IndexSet {
        let mut chunks = self.chunks(lane, layout);
        if self.count() == 2 {
            let short = layout.k().saturating_sub(chunks.len()) as usize;
            chunks.add_all(&self.chunks(1 - lane, layout).iter().take(short).collect());
        }
        chunks
    }

    pub(crate) fn seat(&self, peer: PeerId) -> Option<&Seat> {
        self.seats.get(peer.index())?.as_ref()
    }
}

fn lane_count(validators: usize) -> usize {
    let rounded_root = (4 * validators).isqrt().div_ceil(2);
    let lanes = rounded_root.min(USUAL_LANES.max(rounded_root / 2));
    lanes.min(validators / MIN_MEMBERS).clamp(1, MAX_LANES)
}
