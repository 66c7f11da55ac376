//! Dealing validators into lanes.
//!
//! Every node computes the same deal from the roster and the epoch's seed. Lanes get equal numbers of
//! members. Each region is spread evenly over them, so that everyone finds a provider nearby and a
//! region's outage kills no lane. Nothing that a validator declares decides its lane, or puts it in
//! the core.

use swell_codec::Layout;

use super::{PeerId, Validator};
use crate::IndexSet;

/// More lanes mean more links for every node, and a thinner trickle on each.
const USUAL_LANES: usize = 16;
/// Beyond a thousand validators there are more all the same, or entries would have too many mates.
const MAX_LANES: usize = 32;
/// A lane with fewer members is too easily lost whole.
const MIN_MEMBERS: usize = 4;
/// Beside a whole block, a node keeps at most one parity chunk for so many originals. With the
/// proofs, that is under 1.3 times the block.
const ORIGINALS_PER_KEPT_PARITY: u32 = 5;
/// If that would be fewer chunks than the first of these, the limit is the second: 270 kB, or many pages of a disk.
/// With its proofs, so short a block takes over 1.3 times its length in any case.
const SHORT_BLOCK_PARITY: [u32; 2] = [128, 192];
/// A lone validator has no peer to repair from, so its limit is never below 2 MB.
const MIN_LONE_PARITY: u32 = 1536;

/// Only this many members of a lane link to all its other members, so that a node's links stop
/// growing with the network.
const MAX_CORE: usize = 40;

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
pub struct Seat {
    /// The validator's lane.
    pub lane: usize,
    /// Whether it links to every lane-mate, and so can be an entry.
    pub core: bool,
    /// A number that it shares with the validators of its region.
    pub region: usize,
    /// An odd number that the seed gave it.
    lot: u64,
}

impl Lanes {
    pub(super) fn deal(validators: &[(PeerId, &Validator)], seed: &[u8; 32]) -> Self {
        let count = lane_count(validators.len());
        let lot = |bytes: &[u8]| *blake3::keyed_hash(seed, bytes).as_bytes();
        // Dealing in turn, region after region, spreads each of them. Validators with no address
        // come last, so that every lane gets some that can be dialled.
        let mut order: Vec<_> = (validators.iter())
            .map(|&(peer, validator)| {
                let region = lot(validator.region.as_deref().unwrap_or_default().as_bytes());
                (validator.address.is_none(), region, lot(&validator.key.0), peer)
            })
            .collect();
        order.sort_unstable();
        let mut regions: Vec<_> = order.iter().map(|&(_, region, ..)| region).collect();
        regions.sort_unstable();
        regions.dedup();

        let peers = validators.iter().map(|(peer, _)| peer.index() + 1).max().unwrap_or(0);
        let mut lanes = Self { members: vec![vec![]; count], seats: vec![None; peers] };
        for lane in 0..count {
            let mut members: Vec<_> = order.iter().skip(lane).step_by(count).collect();
            members.sort_unstable_by_key(|&&(is_hidden, _, key, _)| (is_hidden, key));
            for (position, &(is_hidden, region, key, peer)) in members.into_iter().enumerate() {
                // Two validators with no address can never link.
                let core = position < MAX_CORE && !is_hidden;
                let region = regions.partition_point(|&other| other < region);
                // The first bytes have ordered the deal, so these are the last.
                let lot = u64::from_le_bytes(*key.last_chunk().expect("a hash is longer")) | 1;
                lanes.seats[peer.index()] = Some(Seat { lane, core, region, lot });
                lanes.members[lane].push(peer);
            }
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
    #[inline]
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

    /// The chunks that a member of a lane keeps once it has the whole block: the block itself, and
    /// the first of the lane's parity, which mends damage.
    pub fn whole_custody(&self, lane: usize, layout: Layout) -> IndexSet {
        let is_lone = self.count() == 1 && self.members[0].len() == 1;
        let mut left = match layout.k() / ORIGINALS_PER_KEPT_PARITY {
            share if is_lone => share.max(MIN_LONE_PARITY),
            share if share < SHORT_BLOCK_PARITY[0] => SHORT_BLOCK_PARITY[1],
            share => share,
        };
        let mut chunks = IndexSet::from(0..layout.k());
        let parity = self.chunks(lane, layout).difference(&chunks);
        for run in parity.runs() {
            let kept = left.min(run.end - run.start);
            if kept == 0 {
                break;
            }
            chunks.insert_run(run.start..run.start + kept);
            left -= kept;
        }
        chunks
    }

    /// The chunks that a lane keeps of a block with no verdict: those it carries. Where there are only
    /// two lanes, the smaller keeps a few of the other's too, so that either can rebuild the block
    /// alone. A lone lane carries all, and keeps its [whole custody](Self::whole_custody).
    pub fn custody(&self, lane: usize, layout: Layout) -> IndexSet {
        if self.count() == 1 {
            return self.whole_custody(lane, layout);
        }
        let mut chunks = self.chunks(lane, layout);
        if self.count() == 2 {
            let short = layout.k().saturating_sub(chunks.len()) as usize;
            chunks.add_all(&self.chunks(1 - lane, layout).iter().take(short).collect());
        }
        chunks
    }

    /// A lane's members, in an order that the seed has shuffled for this subscriber alone.
    pub fn order(&self, subscriber: PeerId, lane: usize) -> Vec<PeerId> {
        let mut members = self.members[lane].clone();
        members.sort_unstable_by_key(|&member| self.draw(subscriber, member));
        members
    }

    /// How many members come before a provider in a subscriber's [order](Self::order), so zero is
    /// the highest. Each validator has a high priority at only a few providers, however many it subscribes to.
    pub fn priority(&self, subscriber: PeerId, provider: PeerId) -> usize {
        let Some((_, lane)) = self.seat(subscriber).zip(self.lane_of(provider)) else {
            return usize::MAX;
        };
        let own = self.draw(subscriber, provider);
        self.members[lane].iter().filter(|&&member| self.draw(subscriber, member) < own).count()
    }

    /// A number for each pair, by multiplicative hashing.
    fn draw(&self, subscriber: PeerId, member: PeerId) -> u64 {
        let seats = self.seat(subscriber).zip(self.seat(member));
        seats.map_or(u64::MAX, |(subscriber, member)| subscriber.lot.wrapping_mul(member.lot))
    }

    /// A validator's place in the deal.
    #[inline]
    pub fn seat(&self, peer: PeerId) -> Option<&Seat> {
        self.seats.get(peer.index())?.as_ref()
    }
}

fn lane_count(validators: usize) -> usize {
    let rounded_root = (4 * validators).isqrt().div_ceil(2);
    let lanes = rounded_root.min(USUAL_LANES.max(rounded_root / 2));
    lanes.min(validators / MIN_MEMBERS).clamp(1, MAX_LANES)
}
