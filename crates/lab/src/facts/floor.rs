//! The physical floor of a block: a time that no protocol could beat on these links.
//!
//! The block's bits must leave the proposer, enter the receiver, and be sent once for each
//! validator by somebody. Each of those is limited by the validators' own links, at the rates that
//! they have from moment to moment, and by the bottlenecks that they share. A bottleneck counts
//! only as far as there is no way round it.

use std::collections::BTreeSet;

use super::Facts;
use crate::plan::{Carries, Link};

/// The floors of one block.
pub(super) struct Floors<'a> {
    facts: &'a Facts<'a>,
    /// In order.
    live: &'a [usize],
    /// The regions that have a live validator.
    regions: BTreeSet<usize>,
    proposer: usize,
    bits: f64,
    start_s: f64,
    /// The part of the floor that is the same for every receiver.
    supply_s: f64,
}

impl<'a> Floors<'a> {
    pub fn new(facts: &'a Facts<'a>, block: usize, live: &'a [usize]) -> Self {
        let plan = &facts.plan;
        let proposer = plan.blocks[block].proposer;
        let mut floors = Self {
            facts,
            live,
            regions: live.iter().map(|&v| plan.validators[v].region).collect(),
            proposer,
            bits: plan.blocks[block].size_bytes as f64 * 8.0,
            start_s: facts.publishes[block].start_s,
            supply_s: 0.0,
        };
        let mean_up_bps = |t_s| floors.uplinks_bps(live, t_s) / live.len().max(1) as f64;
        let proposer_s = floors.time_s(&[proposer], |t_s| floors.uplinks_bps(&[proposer], t_s));
        floors.supply_s = proposer_s.max(floors.time_s(live, mean_up_bps));
        floors
    }

    /// The floor for one receiver.
    pub fn of(&self, receiver: usize) -> f64 {
        let own_s = self.time_s(&[receiver], |t_s| self.link(receiver, t_s).down_bps as f64);
        let shared_bps = self.shared_downlink_bps(receiver).min(self.crossing_bps(receiver));
        self.supply_s.max(own_s).max(self.bits / shared_bps)
    }

    fn link(&self, validator: usize, t_s: f64) -> Link {
        self.facts.lives[validator].link(t_s, t_s)
    }

    /// How long the block takes at a rate that changes only when these validators' links do.
    fn time_s(&self, validators: &[usize], bps_at: impl Fn(f64) -> f64) -> f64 {
        let lives = validators.iter().map(|&v| &self.facts.lives[v]);
        let mut changes: Vec<_> = lives.flat_map(|life| life.rate_changes(self.start_s)).collect();
        changes.sort_by(f64::total_cmp);
        changes.dedup();
        let mut since_s = self.start_s;
        let mut bits = self.bits;
        for change_s in changes {
            let carried = bps_at(since_s) * (change_s - since_s);
            if carried >= bits {
                break;
            }
            bits -= carried;
            since_s = change_s;
        }
        since_s - self.start_s + bits / bps_at(since_s)
    }

    /// What these validators, given in order, can send between them.
    fn uplinks_bps(&self, validators: &[usize], t_s: f64) -> f64 {
        let up_bps = |&v: &usize| self.link(v, t_s).up_bps;
        let mut total: u64 = validators.iter().map(up_bps).sum();
        for bottleneck in &self.facts.plan.network.bottlenecks {
            if let Carries::From(members) = &bottleneck.carries {
                let behind = members.iter().filter(|v| validators.binary_search(v).is_ok());
                total -= behind.map(up_bps).sum::<u64>().saturating_sub(bottleneck.bps);
            }
        }
        total as f64
    }

    /// The receiver's even part of a shared downlink, which each live member's copy must pass.
    fn shared_downlink_bps(&self, receiver: usize) -> f64 {
        let receives = |&&v: &&usize| v != self.proposer && self.live.binary_search(&v).is_ok();
        let mut bottlenecks = self.facts.plan.network.bottlenecks.iter();
        let part = bottlenecks.find_map(|bottleneck| match &bottleneck.carries {
            Carries::To(members) if members.contains(&receiver) => {
                Some(bottleneck.bps as f64 / members.iter().filter(receives).count() as f64)
            }
            _ => None,
        });
        part.unwrap_or(f64::INFINITY)
    }

    /// The lesser of all paths out of the proposer's region and all paths into the receiver's.
    fn crossing_bps(&self, receiver: usize) -> f64 {
        let plan = &self.facts.plan;
        let [source, sink] = [self.proposer, receiver].map(|v| plan.validators[v].region);
        if source == sink {
            return f64::INFINITY;
        }
        let path_bps = |from, to| {
            let mut bottlenecks = plan.network.bottlenecks.iter();
            let thin = bottlenecks.find(|thin| thin.carries == Carries::Between { from, to });
            thin.map_or(f64::INFINITY, |thin| thin.bps as f64)
        };
        let others = |region| self.regions.iter().copied().filter(move |&other| other != region);
        let out_bps: f64 = others(source).map(|to| path_bps(source, to)).sum();
        let in_bps: f64 = others(sink).map(|from| path_bps(from, sink)).sum();
        // The proposer's own region may have no live validator left, if it died after publishing.
        out_bps.min(in_bps).max(path_bps(source, sink))
    }
}
