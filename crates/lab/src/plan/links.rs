//! The queues of validators' links, and the bottlenecks that they share.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::{Link, Plan, millis, stream};
use crate::scenario::{self, QueueKind};

/// The delay that fq_codel aims for by default.
const CODEL_TARGET: Duration = Duration::from_millis(5);

/// What a link does with traffic above its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Queue {
    /// Queues this much of its rate, and drops the rest.
    DropTail(Duration),
    /// Passes a burst of this much of its rate at once, and drops the rest.
    Policer(Duration),
    /// Gives each peer a queue of its own, and drops from those that stay long.
    FqCodel {
        /// The delay that it aims for.
        target: Duration,
    },
}

impl Queue {
    /// The same queue in a run that is this many times slower.
    pub fn stretched(self, stretch: f64) -> Self {
        match self {
            Self::DropTail(depth) => Self::DropTail(depth.mul_f64(stretch)),
            Self::Policer(burst) => Self::Policer(burst.mul_f64(stretch)),
            Self::FqCodel { target } => Self::FqCodel { target: target.mul_f64(stretch) },
        }
    }
}

/// The queues of one validator's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Queues {
    /// On its uplink.
    pub up: Queue,
    /// On its downlink.
    pub down: Queue,
}

/// A cap that several validators share. Its queue is the network's usual one.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Bottleneck {
    /// Its wire rate, in bits a second.
    pub bps: u64,
    /// The packets that pass through it.
    pub carries: Carries,
}

/// The packets that pass through a bottleneck. The variants are in the order in which a packet
/// meets them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Carries {
    /// All that these validators send, even to each other.
    From(Vec<usize>),
    /// All that goes from one region to another.
    Between {
        /// An index into [`Network::regions`](super::Network::regions).
        from: usize,
        /// Another.
        to: usize,
    },
    /// All that is sent to these validators, even by each other.
    To(Vec<usize>),
}

/// One validator's queues, if there are any kinds to draw from.
pub(super) fn draw_queues(
    kinds: &[QueueKind],
    per_direction: bool,
    rng: &mut impl Rng,
) -> Option<Queues> {
    let mut draw = || {
        Some(match *kinds.choose(rng)? {
            QueueKind::DropTailMs(ms) => Queue::DropTail(millis(ms.log_uniform(rng))),
            QueueKind::PolicerMs(ms) => Queue::Policer(millis(ms.log_uniform(rng))),
            QueueKind::FqCodel => Queue::FqCodel { target: CODEL_TARGET },
        })
    };
    let up = draw()?;
    Some(Queues { up, down: if per_direction { draw()? } else { up } })
}

/// The bottlenecks of a plan whose validators have been drawn.
pub(super) fn draw_bottlenecks(network: &scenario::Network, plan: &Plan) -> Vec<Bottleneck> {
    let mut bottlenecks = Vec::new();
    let mut free: Vec<_> = (0..plan.validators.len()).collect();
    let mut rng = stream(plan.seed, "sites");
    for sites in &network.sites {
        let count = (sites.share * plan.validators.len() as f64 / sites.size as f64).round();
        for _ in 0..(count as usize).max(1) {
            free.shuffle(&mut rng);
            let Some(members) = take_neighbours(&mut free, sites.size, plan) else { break };
            let share_of_sum = |share: f64, rate: fn(Link) -> u64| {
                let sum: u64 = members.iter().map(|&v| rate(plan.validators[v].link)).sum();
                (share * sum as f64).round() as u64
            };
            bottlenecks.extend(sites.uplink.map(|share| Bottleneck {
                bps: share_of_sum(share, |link| link.up_bps),
                carries: Carries::From(members.clone()),
            }));
            bottlenecks.extend(sites.downlink.map(|share| Bottleneck {
                bps: share_of_sum(share, |link| link.down_bps),
                carries: Carries::To(members.clone()),
            }));
        }
    }
    for path in &network.thin_paths {
        let [a, b] = path.between.each_ref().map(|name| {
            let known = plan.network.regions.iter().position(|region| region == name);
            known.expect("validation found the region")
        });
        for (from, to) in [(a, b), (b, a)] {
            let bps = (path.mbps * 1e6).round() as u64;
            bottlenecks.push(Bottleneck { bps, carries: Carries::Between { from, to } });
        }
    }
    bottlenecks.sort_by(|a, b| a.carries.cmp(&b.carries));
    bottlenecks
}

/// Takes `size` validators of one region, or if no region has so many left, the nearest others.
fn take_neighbours(free: &mut Vec<usize>, size: usize, plan: &Plan) -> Option<Vec<usize>> {
    let region = |validator: usize| plan.validators[validator].region;
    let has_enough =
        |&&v: &&usize| free.iter().filter(|&&w| region(w) == region(v)).count() >= size;
    let home = region(*free.iter().find(has_enough).or(free.first())?);
    free.sort_by_key(|&v| (region(v) != home, plan.network.one_way[home][region(v)]));
    let mut members: Vec<_> = free.drain(..size.min(free.len())).collect();
    members.sort_unstable();
    Some(members)
}
