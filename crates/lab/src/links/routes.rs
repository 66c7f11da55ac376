//! Which shared bottlenecks lie between two validators.
//!
//! A packet meets at most three, in this order: the uplink that its sender shares, the thin path
//! between the two regions, and the downlink that its receiver shares. The whole delay comes
//! between the second and the third. A plan lists its bottlenecks in the same order, so a packet
//! only ever goes on to one with a higher index.

use crate::plan::{Carries, Plan};

/// A plan's bottlenecks, by the validators that use them.
#[derive(Clone, Debug)]
pub struct Routes {
    ends: Vec<End>,
    /// From each region to each other.
    paths: Vec<Vec<Option<usize>>>,
}

#[derive(Clone, Copy, Debug)]
struct End {
    region: usize,
    uplink: Option<usize>,
    downlink: Option<usize>,
}

/// The next part of a packet's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    /// The bottleneck at which it ends, or `None` if it ends at the receiver's own link.
    pub bottleneck: Option<usize>,
    /// Whether the delay between the two validators falls on this part.
    pub is_delayed: bool,
}

impl Routes {
    /// The routes of a plan.
    pub fn new(plan: &Plan) -> Self {
        let regions = plan.network.regions.len();
        let ends = plan.validators.iter();
        let ends = ends.map(|v| End { region: v.region, uplink: None, downlink: None });
        let mut routes = Self { ends: ends.collect(), paths: vec![vec![None; regions]; regions] };
        for (index, bottleneck) in plan.network.bottlenecks.iter().enumerate() {
            match &bottleneck.carries {
                Carries::From(members) => {
                    members.iter().for_each(|&v| routes.ends[v].uplink = Some(index));
                }
                Carries::Between { from, to } => routes.paths[*from][*to] = Some(index),
                Carries::To(members) => {
                    members.iter().for_each(|&v| routes.ends[v].downlink = Some(index));
                }
            }
        }
        routes
    }

    /// Where a packet goes after the bottleneck `passed`, or with `None` after its sender's link.
    pub fn leg(&self, from: usize, to: usize, passed: Option<usize>) -> Leg {
        let (from, to) = (self.ends[from], self.ends[to]);
        let before_delay = [from.uplink, self.paths[from.region][to.region]];
        if let Some(bottleneck) = before_delay.into_iter().find(|&next| next > passed) {
            Leg { bottleneck, is_delayed: false }
        } else if passed.is_some() && passed == to.downlink {
            Leg { bottleneck: None, is_delayed: false }
        } else {
            Leg { bottleneck: to.downlink, is_delayed: true }
        }
    }
}
