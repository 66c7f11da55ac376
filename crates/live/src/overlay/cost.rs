//! One measure for choosing a provider or an entry: the delay that it would add, in milliseconds.
//!
//! Distance and load trade against each other. Where uplink is plentiful the nearest member wins.
//! Where it is scarce, a few per cent of overload outweigh an ocean, and load evens out.

use crate::tunable::tunable;
use crate::wire::Load;
use crate::{LinkRates, bounded};

tunable! {
    /// What a member with its fair load costs. Load counts by its square, so upload follows capacity.
    fair_load_ms = 60.0;
    /// Beyond this share of its uplink, a member cannot make up for a short stall.
    comfortable_load = 0.75;
    /// What the square of the load beyond `comfortable_load` costs.
    overload_ms = 1500.0;
    /// A member is taken to have at least this share of its fair load, whatever it claims. So a
    /// liar that says it is idle gains little, and neither does one that everybody avoids.
    usual_load = 0.7;
    /// What a member costs that has yet to deliver, while withholders are about. Otherwise a liar's
    /// successor would be the next that claims to be idle.
    unproven_ms = 200.0;
    /// What a member costs whose downlink is among the slowest. Its lane's pieces wait there behind all the others'.
    queue_ms = 35.0;
    /// A subscription moves only if that gains this much.
    worth_moving_ms = 8.0;
    /// Contacts kept in each lane: a provider, and others to fall back on.
    contacts = 2.0, at least 1.0;
    /// More are tried while the provider has over this many times its fair load.
    search_load = 1.6;
    /// A proposer links to about this many entries. In a smaller network everybody links to everybody.
    entries = 128.0, at least 1.0;
    /// It draws this share of them by lot. Its providers and their standbys make up the rest.
    sample_share = 0.875;
    /// It draws more if each entry would otherwise have to copy more than this many blocks to its
    /// lane-mates, which happens beyond about 4,000 validators.
    max_copies = 1.4, at least 0.01;
    /// If a turn can come without warning, so many of those stand in each lane at all times. Of
    /// fewer, attackers too often have all, or enough to outvote the rest.
    standing_sample = 3.0;
    /// With more than this many times its fair load, a provider serves by priority.
    max_load = 3.0;
    /// A lane is flooded if it seems to have this many subscriptions for each validator.
    flooded = 1.6;
    /// In a subscription flood, this many of the first members in our order of each lane are kept as contacts.
    flood_contacts = 3.0;
    /// In a subscription flood, a member whose uplink is less than this many times the pace is taken to have
    /// room only for the highest priority.
    flood_uplink = 3.0;
    /// A lane-mate is granted this many times its lane's share, since it may be the only entry.
    mate_share = 1.25;
    /// All the lane-mates that may be entries together are granted no more than this many downlinks.
    all_mates_share = 1.0;
    /// In a small network, a lane's uplink counts for no more than this many times the pace for each member.
    ample_uplink = 1.25, at least 0.1;
    /// Where uplink is short, a member's deliveries can double its believed uplink so many times.
    earned_doublings = 5.0;
}

/// At first a claim of uplink counts for no more than this many times the median link, in its faster direction. Where most
/// uplinks are thinner than their downlinks, a cap by uplinks alone would leave too little to fill those.
const MAX_CLAIM: f64 = 4.0;
/// Uplink is short if its capped mean is under this share of the slowest downlinks. Estimates of equal links differ by less.
const SHORT_UPLINK: f64 = 0.8;
/// The pace is that of the slowest downlinks but for this share. The slowest of all may be liars.
const SLOW_SHARE: f64 = 0.1;
/// A third of liars can make the pace seem as low as they like, but it is taken to be at least this
/// share of the mean uplink.
const MIN_PACE: f64 = 0.2;
/// Uplinks are lopsided if one is this many times the median.
const LOPSIDED: f64 = 16.0;

/// The facts about a network that costs depend on.
#[derive(Clone, Copy)]
pub(crate) struct CostModel {
    pub tuning: Tuning,
    /// The most uplink that a member is believed to have before it has delivered. Rates are in bytes a second.
    pub max_uplink: f64,
    /// How often deliveries can double that. Never, if the capped uplinks can fill the slowest downlinks: believing more would
    /// then gain nothing, and a liar could earn a larger part of the block to withhold.
    pub doublings: u32,
    pub mean_uplink: f64,
    /// The rate at which a block must flow for the slowest validators not to wait.
    pub pace: f64,
    /// What the slowest validators say of their downlinks, once most are known. Liars can lower it, but
    /// hardly raise it.
    pub slow_downlink: Option<f64>,
    /// The most that the pace can be, however fast the downlinks are that are not known.
    pub max_pace: f64,
    /// True if some member claims far more uplink than most have. A lane with no such member can then be far slower than the network.
    pub is_lopsided: bool,
}

impl CostModel {
    /// The model that this node's own link and its contacts' reports give. Each report comes with its sender's
    /// [deliveries](crate::scores::Scores::deliveries).
    pub(super) fn of(
        tuning: Tuning,
        own: LinkRates,
        loads: impl Iterator<Item = (Load, u32)>,
    ) -> Self {
        let mut claims = vec![(own.up, u32::MAX)];
        let mut downlinks = vec![own.down];
        for (load, deliveries) in loads.filter(|(load, _)| load.uplink_kb_per_s > 0) {
            claims.push((f64::from(load.uplink_kb_per_s) * 1e3, deliveries));
            downlinks.push(f64::from(load.downlink_kb_per_s) * 1e3);
        }
        let mut uplinks = Vec::from_iter(claims.iter().map(|&(claim, _)| claim));
        let median_uplink = quantile(&mut uplinks, 0.5);
        let max_uplink = MAX_CLAIM * median_uplink.max(quantile(&mut downlinks, 0.5));
        let is_lopsided = uplinks.iter().any(|&uplink| uplink > LOPSIDED * median_uplink);
        let count = uplinks.len() as f64;
        let capped = uplinks.iter().map(|uplink| uplink.min(max_uplink)).sum::<f64>() / count;
        // A downlink that is not yet known is given as zero. Until most are known, it may be any.
        downlinks.retain(|&downlink| downlink > 0.0);
        let is_known = 2 * downlinks.len() > uplinks.len();
        let slow_downlink = is_known.then(|| quantile(&mut downlinks, SLOW_SHARE));
        let is_ample = slow_downlink.is_some_and(|downlink| capped >= SHORT_UPLINK * downlink);
        let is_any_capped = uplinks.iter().any(|&uplink| uplink > max_uplink);
        let doublings = if is_ample || !is_any_capped { 0 } else { tuning.earned_doublings as u32 };
        let earned = |&(claim, deliveries): &(f64, u32)| {
            believed(claim, max_uplink, deliveries.min(doublings)) - claim.min(max_uplink)
        };
        let mean_uplink = capped + claims.iter().map(earned).sum::<f64>() / count;
        let pace = bounded(slow_downlink.unwrap_or(0.0), MIN_PACE * capped, mean_uplink);
        downlinks.resize(uplinks.len(), f64::INFINITY);
        let max_pace =
            bounded(quantile(&mut downlinks, SLOW_SHARE), MIN_PACE * capped, mean_uplink);
        Self {
            tuning,
            max_uplink,
            doublings,
            mean_uplink,
            pace,
            slow_downlink,
            max_pace,
            is_lopsided,
        }
    }

    /// The pace, or the most that it can be while too few downlinks are known to say. Under load only the slow ones
    /// may ever be measured.
    pub fn likely_pace(&self) -> f64 {
        if self.slow_downlink.is_some() { self.pace } else { self.max_pace }
    }

    /// How far a `claim` of uplink is believed of a member with so many timely `deliveries`.
    pub fn believed(&self, claim: f64, deliveries: u32) -> f64 {
        believed(claim, self.max_uplink, deliveries.min(self.doublings))
    }

    /// The blocks that a member uploads as a provider, if it `claims` so many.
    pub fn relayed(&self, claims: f64, uplink: f64) -> f64 {
        claims.max(self.tuning.usual_load * uplink / self.mean_uplink)
    }

    /// The wait in front of a member's `downlink` while blocks flow. It falls steeply as the link has room.
    pub fn queue_ms(&self, downlink: Option<f64>) -> f64 {
        let busy = downlink.map_or(1.0, |rate| (self.pace / rate).min(1.0));
        self.tuning.queue_ms * busy.powi(3) * (1.0 - self.scarcity())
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

fn believed(claim: f64, cap: f64, doublings: u32) -> f64 {
    claim.min(cap * 2f64.powi(doublings as i32))
}

/// The value below which this share of some values lies. Of two, the median is the greater.
pub(super) fn quantile(values: &mut [f64], share: f64) -> f64 {
    *values.select_nth_unstable_by((values.len() as f64 * share) as usize, f64::total_cmp).1
}

#[cfg(test)]
mod tests;
