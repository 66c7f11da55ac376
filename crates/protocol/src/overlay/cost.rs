//! One measure for choosing a provider or an entry: the delay that it would add, in milliseconds.
//!
//! Distance and load trade against each other. Where uplink is plentiful the nearest member wins.
//! Where it is scarce, a few per cent of overload outweigh an ocean, and load evens out.

use crate::Epoch;
use crate::tunable::tunable;

tunable! {
    /// What a member with its fair load costs. Load counts by its square, so upload follows capacity.
    fair_load_ms = 60.0;
    /// Beyond this share of its uplink, a member cannot make up for a short stall.
    comfortable_load = 0.75;
    /// What the square of the load beyond `comfortable_load` costs.
    overload_ms = 1500.0;
    /// A subscription moves only if that gains this much.
    worth_moving_ms = 8.0;
    /// Contacts kept in each lane: a provider, and others to fall back on.
    contacts = 2.0;
    /// A proposer links to about this many entries. In a smaller network everybody links to everybody.
    entries = 128.0;
    /// Subscribers beyond this many times a fair load are served after all others.
    max_load = 3.0;
    /// A lane-mate is granted this many times its lane's share, since it may be the only entry.
    mate_share = 1.25;
    /// The chance, in each round, of looking for a better provider than those that are linked.
    exploration = 1.0;
}

/// The facts about a network that costs depend on.
#[derive(Clone, Copy)]
pub(crate) struct CostModel {
    pub tuning: Tuning,
    /// In bytes a second.
    pub mean_uplink: f64,
    /// The rate at which a block must flow for the slowest validators not to wait.
    pub pace: f64,
}

impl CostModel {
    pub(super) fn of(epoch: &Epoch, tuning: Tuning) -> Self {
        let lanes = epoch.lanes();
        let members = (0..lanes.count()).flat_map(|lane| lanes.members(lane));
        let seats: Vec<_> = members.filter_map(|&peer| lanes.seat(peer)).collect();
        let mean_uplink = seats.iter().map(|seat| seat.uplink).sum::<f64>() / seats.len() as f64;
        let mut downlinks: Vec<f64> = seats.iter().map(|seat| seat.downlink).collect();
        let (_, slow, _) = downlinks.select_nth_unstable_by(seats.len() / 10, f64::total_cmp);
        Self { tuning, mean_uplink, pace: slow.min(mean_uplink) }
    }

    /// How scarce uplink is: 1 where every validator must upload flat out, less where there is slack.
    pub fn scarcity(&self) -> f64 {
        (self.pace / self.mean_uplink).powi(2)
    }

    /// For a member that must upload `blocks` times the block's size, at `uplink` bytes a second.
    pub fn load_ms(&self, blocks: f64, uplink: f64) -> f64 {
        let busy_per_byte = blocks / uplink.max(1.0);
        let overload = (busy_per_byte * self.pace - self.tuning.comfortable_load).max(0.0);
        self.tuning.fair_load_ms * (busy_per_byte * self.mean_uplink).powi(2)
            + self.tuning.overload_ms * overload.powi(2)
    }
}
