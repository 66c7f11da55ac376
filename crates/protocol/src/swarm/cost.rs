//! One yardstick for choosing a provider or an entry: the delay that it would add, in milliseconds.
//!
//! Distance and load trade against each other. Where uplink is plentiful the nearest member wins;
//! where it is scarce, a few per cent of overload outweigh an ocean, and load evens out.

use crate::Epoch;

/// What a member with its fair load costs. Load counts by its square, so upload follows capacity.
const FAIR_LOAD_MS: f64 = 60.0;
/// Beyond this share of its uplink a member cannot make up for a hiccup...
const COMFORTABLE: f64 = 0.75;
/// ...and the square of the excess costs this much.
const OVERLOAD_MS: f64 = 1500.0;

/// The facts about a roster that costs depend on.
#[derive(Clone, Copy)]
pub(super) struct Yardstick {
    pub mean_uplink: f64,
    /// The rate at which a block must flow for the slowest validators not to wait.
    pub pace: f64,
}

impl Yardstick {
    pub fn of(epoch: &Epoch) -> Self {
        let lanes = epoch.lanes();
        let members = (0..lanes.count()).flat_map(|lane| lanes.members(lane));
        let seats: Vec<_> = members.filter_map(|&peer| lanes.seat(peer)).collect();
        let mean_uplink = seats.iter().map(|seat| seat.uplink).sum::<f64>() / seats.len() as f64;
        let mut downlinks: Vec<f64> = seats.iter().map(|seat| seat.downlink).collect();
        let (_, slow, _) = downlinks.select_nth_unstable_by(seats.len() / 10, f64::total_cmp);
        Self { mean_uplink, pace: slow.min(mean_uplink) }
    }

    /// How scarce uplink is: 1 where every validator must upload flat out, less where there is slack.
    pub fn tightness(&self) -> f64 {
        (self.pace / self.mean_uplink).powi(2)
    }

    /// For a member that must upload `blocks` times the block's size, at `uplink` bytes a second.
    pub fn load_ms(&self, blocks: f64, uplink: f64) -> f64 {
        let busy_per_byte = blocks / uplink.max(1.0);
        let overload = (busy_per_byte * self.pace - COMFORTABLE).max(0.0);
        FAIR_LOAD_MS * (busy_per_byte * self.mean_uplink).powi(2) + OVERLOAD_MS * overload.powi(2)
    }
}
