//! Each proposer's share of the links, by Zhang's Virtual Clock algorithm.
//!
//! A proposer's *clock* advances by the time that its bytes take at its equal share of the slowest links. Its blocks
//! queue by that clock, so one that publishes more than its share queues behind itself.
//!
//! A slot's blocks reach each node in another order. If providers served them in those orders, every block would end
//! with the last, and its lanes would seem to stall. So where a slot has several proposers, all its blocks count as
//! having come with the first. They then go by their lengths and roots, which are the same everywhere.
//!
//! A sender can order only what it sends itself. While it has nothing else for a peer, it would send a flood at its full
//! grant, and take that peer's downlink from the other senders. So all senders together send blocks *in excess* no faster
//! than the other blocks leave room for.
//!
//! Honest traffic is uneven, and nobody must suffer for using links that the others left idle. So that limit is strict only
//! at a downlink that cannot carry all blocks. And as in weighted fair queueing, all clocks start afresh whenever the
//! *backlog* that the blocks leave on the slowest links is gone.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::memory::LIVE_GIVE_UP;
use super::quota::ALL_CHUNKS;
use super::scheduler::pace;
use super::{Env, FLOWING};
use crate::bucket::Bucket;
use crate::timing::OVERDUE;
use crate::{BlockId, Membership, PeerId, PublicKey, Slot, Time, scaled, seconds};

/// A proposer is *in excess* while its clock is ahead by over so many slots, and a trip round the world.
const SAVED_SLOTS: u32 = 2;
/// A block of over so many shares of its slot is in excess whatever the clock, which also runs between a proposer's turns.
const MAX_SHARES: f64 = 1.5;
/// A downlink is *overloaded* if all blocks, with their [`HEADROOM`], need over so many times its rate: on average, or in one slot.
const MAX_LOAD: f64 = 1.3;
const MAX_SLOT_LOAD: f64 = 2.0;
/// Blocks in excess fill a downlink up to this share.
const EXCESS_FILL: f64 = 0.8;
/// They may take the first of these shares in any case, or the second if it is overloaded. Honest ones come in bursts,
/// and would pile up under a lower limit.
const USUAL_EXCESS: f64 = 0.6;
const LEAST_EXCESS: f64 = 0.1;
/// If a greater share of the blocks is in excess, some are honest, and the links are too slow or not yet measured.
const MAX_FLOOD_SHARE: f64 = 0.45;
/// Blocks are taken to need this many times their bytes, which allows for their margins.
const HEADROOM: f64 = 1.2;
/// A short block's proofs and messages cost as much again as its bytes, up to so many.
const BLOCK_OVERHEAD: f64 = 20_000.0;
/// Their rate is averaged over this long, or over two slots.
const AVERAGING: Duration = Duration::from_secs(1);
/// The share of the peak load that is left after each slot.
const PEAK_DECAY: f64 = 0.9;
/// A peer's room for blocks in excess is saved up for this long.
const EXCESS_CREDIT: Duration = Duration::from_millis(25);

/// Where a proposer's next block or slice queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    /// If true, it goes after those of all proposers that keep to their shares.
    pub is_excess: bool,
    /// The lowest goes first.
    pub place: Time,
    /// True if it is in excess while most others are not.
    pub is_flood: bool,
}

/// A rate in bytes a second: an exponential moving average, or that of the current slot if it is higher.
#[derive(Default)]
struct Rate {
    average: f64,
    counted_at: Time,
    /// The slot in which bytes last came, and all that came in it.
    slot: (Slot, f64),
}

impl Rate {
    fn average_at(&self, now: Time, members: &Membership) -> f64 {
        self.average * (-(now - self.counted_at).div_duration_f64(averaging(members))).exp()
    }

    fn slot_bytes(&self, members: &Membership) -> f64 {
        if self.slot.0 == members.slot() { self.slot.1 } else { 0.0 }
    }

    fn at(&self, now: Time, members: &Membership) -> f64 {
        let of_slot = self.slot_bytes(members) / members.slot_duration().as_secs_f64();
        self.average_at(now, members).max(of_slot)
    }

    fn add(&mut self, at: Time, bytes: f64, members: &Membership) {
        let counted_at = at.max(self.counted_at);
        let average =
            self.average_at(counted_at, members) + bytes / averaging(members).as_secs_f64();
        *self =
            Self { average, counted_at, slot: (members.slot(), self.slot_bytes(members) + bytes) };
    }
}

#[derive(Default)]
pub(super) struct Shares {
    /// The clock of each proposer that has lately published.
    clocks: FxHashMap<PublicKey, Time>,
    /// Whether each of the last blocks was in excess, with the newest in the lowest bit, and how many are recorded.
    history: (u64, u32),
    /// When the backlog will be gone.
    drained_at: Time,
    /// The greatest backlog of late, as a share of a slot.
    pub peak_load: f64,
    /// For each live slot, when its first block came, and the rate of the slowest links then.
    slots: BTreeMap<Slot, (Time, f64)>,
    /// The rates of the blocks that are not in excess, and of all.
    fair_rate: Rate,
    total_rate: Rate,
    /// What each peer may be sent of blocks in excess. There is one entry for each validator at most.
    excess: FxHashMap<PeerId, Bucket>,
}

impl Shares {
    /// How long the slowest links still need for all blocks so far.
    pub fn backlog(&self, now: Time) -> Duration {
        self.drained_at - now
    }

    /// Charges a proposer for so many `bytes` of a block, where the slowest links have this `pace`.
    pub fn on_block(
        &mut self,
        now: Time,
        (id, bytes): (BlockId, f64),
        pace: f64,
        members: &Membership,
    ) -> Position {
        if !members.has_several_proposers(id.slot) {
            return self.charge(now, (id, bytes), pace, members);
        }
        let (first_at, pace) = *self.slots.entry(id.slot).or_insert((now, pace));
        // A block that is signed long after its slot must not pass all that have come since.
        let came_at = first_at.max(now.before(FLOWING));
        let mut position = self.charge(came_at, (id, bytes), pace, members);
        let [a, b, ..] = *id.root.as_bytes();
        position.place += Duration::from_nanos(u16::from_le_bytes([a, b]).into());
        position
    }

    /// Charges a proposer for so many `bytes` that came at this time.
    pub fn charge(
        &mut self,
        came_at: Time,
        (id, bytes): (BlockId, f64),
        pace: f64,
        members: &Membership,
    ) -> Position {
        let proposers = members.proposers_per_slot(id.slot).max(1) as u32;
        let takes = seconds(bytes / pace);
        if proposers > 1 {
            self.add_to_backlog(came_at, takes, members.slot_duration());
        }
        let clock = self.clocks.entry(id.proposer).or_default();
        let begins_at = came_at.max(*clock);
        *clock = (begins_at + takes * proposers).min(came_at + LIVE_GIVE_UP);
        let allowed = (SAVED_SLOTS * members.slot_duration() + FLOWING).min(LIVE_GIVE_UP / 2);
        let is_long = takes * proposers > scaled(members.slot_duration(), MAX_SHARES);
        let is_excess = proposers > 1 && (is_long || *clock - came_at > allowed);
        self.history =
            (self.history.0 << 1 | u64::from(is_excess), u64::BITS.min(self.history.1 + 1));
        let cost = HEADROOM * (bytes + bytes.min(BLOCK_OVERHEAD));
        self.total_rate.add(came_at, cost, members);
        if !is_excess {
            self.fair_rate.add(came_at, cost, members);
        }
        let is_flood = is_excess && self.is_flood();
        Position { is_excess, place: begins_at + takes * (proposers - 1), is_flood }
    }

    fn add_to_backlog(&mut self, came_at: Time, takes: Duration, slot: Duration) {
        if came_at >= self.drained_at {
            self.clocks.clear();
        }
        let backlog = (self.backlog(came_at) + takes).min(OVERDUE.max(SAVED_SLOTS * slot));
        self.drained_at = came_at + backlog;
        self.peak_load = self.peak_load.max(backlog.div_duration_f64(slot).min(1.0));
    }

    /// True if so few blocks are in excess that all of them may be liars'.
    fn is_flood(&self) -> bool {
        let (were_excess, count) = self.history;
        f64::from(were_excess.count_ones()) <= MAX_FLOOD_SHARE * f64::from(count)
    }

    pub fn has_room_for_excess(&self, now: Time, peer: PeerId) -> bool {
        self.excess.get(&peer).is_none_or(|bucket| bucket.free_at() <= now)
    }

    /// So many bytes of a block in excess have gone to a peer.
    pub fn on_excess(&mut self, now: Time, peer: PeerId, bytes: usize, env: &Env) {
        let members = &env.peers.members;
        let [fair, total] = [&self.fair_rate, &self.total_rate].map(|it| it.at(now, members));
        let epoch = members.current_epoch();
        let contacts = env.overlays.of(epoch).contacts();
        // A peer measures its uplink before its downlink.
        let uplink = Some(contacts.uplink(peer)).filter(|&it| it > 0.0).unwrap_or(f64::INFINITY);
        let downlink = contacts.claimed_downlink(peer).unwrap_or(uplink.min(pace(env))).max(1.0);
        // Every validator is an entry too, and the seeds of a flood keep to no limit.
        let seeds = ALL_CHUNKS * (total - fair) / epoch.roster().validators().len() as f64;
        let is_overloaded = total > MAX_SLOT_LOAD * downlink
            || self.total_rate.average_at(now, members) > MAX_LOAD * downlink;
        let is_flood = is_overloaded && self.is_flood();
        let free = EXCESS_FILL * downlink - if is_flood { fair + seeds } else { fair };
        let room = free.max(downlink * if is_overloaded { LEAST_EXCESS } else { USUAL_EXCESS });
        let part = contacts.my_lane().map_or(1.0, |lane| {
            // Any number of a lane's members may be its entries.
            let is_mate = epoch.lanes().lane_of(peer) == Some(lane);
            let mates = epoch.lanes().members(lane).len().isqrt() * if is_flood { 2 } else { 1 };
            let senders = if is_mate { mates } else { 1 };
            contacts.share(lane) / senders as f64
        });
        let rate = (part * room).max(1.0);
        let bucket = self.excess.entry(peer).or_insert_with(|| Bucket::new(rate, EXCESS_CREDIT));
        bucket.set_rate(rate);
        bucket.spend(now, bytes);
    }

    /// A slot has begun. Forgets the clocks that have run out, and the slots that are no longer live.
    pub fn on_slot(&mut self, now: Time, members: &Membership) {
        self.peak_load *= PEAK_DECAY;
        self.clocks.retain(|_, clock| *clock + FLOWING > now);
        self.slots.retain(|slot, _| members.live_slots().contains(slot));
    }
}

fn averaging(members: &Membership) -> Duration {
    AVERAGING.max(2 * members.slot_duration())
}
