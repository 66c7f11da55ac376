//! The room that a peer's downlink has for transfers which a [debt](super::shares) has postponed, until they are due.
//!
//! A sender can order only what it sends itself. While it has nothing else for a peer, it would send a flood at its full
//! grant, and take that peer's downlink from the other senders. A [horizon](super::horizon) comes a round trip too late for
//! short blocks. So all senders together send what is not yet due no faster than the other blocks leave room for.
//! Each works that out from the same headers, and from the rate that the peer has reported.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Env;
use super::quota::ALL_CHUNKS;
use super::scheduler::pace;
use super::shares::Tuning;
use crate::bucket::Bucket;
use crate::{Membership, PeerId, Slot, Time};

/// A downlink is *overloaded* if all blocks, with their [`HEADROOM`], need over so many times its rate: on average, or in one slot.
const MAX_LOAD: f64 = 1.3;
const MAX_SLOT_LOAD: f64 = 2.0;
/// Postponed transfers may take this share of an overloaded downlink in any case.
const LEAST_SHARE: f64 = 0.1;
/// Blocks are taken to need this many times their bytes, which allows for their margins.
const HEADROOM: f64 = 1.2;
/// A short block's proofs and messages cost as much again as its bytes, up to so many.
const BLOCK_OVERHEAD: f64 = 20_000.0;
/// Their rate is averaged over this long, or over two slots.
const AVERAGING: Duration = Duration::from_secs(1);
/// A peer's room is saved up for this long.
const CREDIT: Duration = Duration::from_millis(25);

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
pub(super) struct Room {
    /// The rates of the blocks that are not postponed, and of all.
    fair_rate: Rate,
    total_rate: Rate,
    /// There is one for each link at most.
    buckets: FxHashMap<PeerId, Bucket>,
}

impl Room {
    /// Counts a transfer of so many `bytes`.
    pub fn count(&mut self, now: Time, bytes: f64, is_postponed: bool, members: &Membership) {
        let cost = HEADROOM * (bytes + bytes.min(BLOCK_OVERHEAD));
        self.total_rate.add(now, cost, members);
        if !is_postponed {
            self.fair_rate.add(now, cost, members);
        }
    }

    /// When a peer may next be sent a piece that is not yet due.
    pub fn free_at(&self, peer: PeerId) -> Time {
        self.buckets.get(&peer).map_or(Time::ZERO, Bucket::free_at)
    }

    /// So many bytes that are not yet due have gone to a peer.
    pub fn spend(&mut self, now: Time, peer: PeerId, bytes: usize, tuning: Tuning, env: &Env) {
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
        let room = match is_overloaded {
            true => (tuning.fill * downlink - fair - seeds).max(LEAST_SHARE * downlink),
            false => (tuning.fill * downlink - fair).max(tuning.usual_share * downlink),
        };
        let part = contacts.my_lane().map_or(1.0, |lane| {
            // Any number of a lane's members may be its entries.
            let is_mate = epoch.lanes().lane_of(peer) == Some(lane);
            let mates =
                epoch.lanes().members(lane).len().isqrt() * (1 + usize::from(is_overloaded));
            contacts.share(lane) / if is_mate { mates as f64 } else { 1.0 }
        });
        let rate = (part * room).max(1.0);
        let bucket = self.buckets.entry(peer).or_insert_with(|| Bucket::new(rate, CREDIT));
        bucket.set_rate(rate);
        bucket.spend(now, bytes);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.buckets.remove(&peer);
    }
}

fn averaging(members: &Membership) -> Duration {
    AVERAGING.max(2 * members.slot_duration())
}
