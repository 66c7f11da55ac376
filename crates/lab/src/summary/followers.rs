//! The figures of a run's followers, which are in none of the others.

use serde::Serialize;

use super::{Sorted, ratio};
use crate::facts::Facts;
use crate::facts::followers::Followed;
use crate::history::Event;

/// How blocks reached the followers.
#[derive(Clone, Debug, Serialize)]
pub struct Followers {
    /// How many there were.
    pub count: usize,
    /// How many (follower, block) pairs the times are over.
    pub pairs: usize,
    /// The median time from the start of a publish until a follower's client held the bytes.
    pub p50_s: Option<f64>,
    /// The 99th percentile.
    pub p99_s: Option<f64>,
    /// The longest.
    pub max_s: Option<f64>,
    /// The share of the pairs whose follower was ready at the publish. Only a simulation shows it.
    pub ready_share: Option<f64>,
    /// What a follower took in for a block, on average, as a multiple of the block.
    pub download_mean: Option<f64>,
    /// What a follower sent for a block, likewise.
    pub upload_mean: Option<f64>,
    /// What the busiest follower sent for all blocks, as a multiple of them.
    pub upload_max: Option<f64>,
    /// What the busiest validator sent for the blocks of others, likewise. That includes what it sent to validators.
    pub validator_upload_max: Option<f64>,
}

impl Followers {
    pub(super) fn of(facts: &Facts) -> Option<Self> {
        let (count, pairs) = (facts.plan.followers().len(), facts.followed());
        let latencies: Sorted = pairs.iter().map(|pair| pair.latency_s).collect();
        let (mut received, mut sent, mut delivered) = (0.0, 0.0, 0.0);
        for pair in &pairs {
            if let Some(charged) = facts.charged(pair.block, pair.follower) {
                received += charged.ingress_bytes as f64;
                sent += charged.egress_bytes as f64;
                delivered += facts.plan.blocks[pair.block].size_bytes as f64;
            }
        }
        let upload = |node: usize| {
            let blocks = facts.plan.blocks.iter().enumerate().filter(|it| it.1.proposer != node);
            let charges = blocks.filter_map(|(at, it)| {
                Some((facts.charged(at, node)?.egress_bytes, it.size_bytes))
            });
            let (sent, size) =
                charges.fold((0.0, 0.0), |sum, it| (sum.0 + it.0 as f64, sum.1 + it.1 as f64));
            ratio(sent, size)
        };
        let busiest = |nodes: std::ops::Range<usize>| nodes.filter_map(upload).reduce(f64::max);
        (count > 0).then(|| Self {
            count,
            pairs: pairs.len(),
            p50_s: latencies.percentile(50),
            p99_s: latencies.percentile(99),
            max_s: latencies.percentile(100),
            ready_share: ready_share(facts, &pairs),
            download_mean: ratio(received, delivered),
            upload_mean: ratio(sent, delivered),
            upload_max: busiest(facts.plan.followers()),
            validator_upload_max: busiest(0..facts.plan.validator_count()),
        })
    }
}

fn ready_share(facts: &Facts, pairs: &[Followed]) -> Option<f64> {
    let mut changes = vec![Vec::new(); facts.lives.len()];
    for record in &facts.history.records {
        if let Event::Readiness { is_ready } = record.event {
            changes[record.node].push((record.t_s, is_ready));
        }
    }
    let was_ready = |pair: &&Followed| {
        let t_s = facts.publishes[pair.block].start_s;
        let started_s = facts.lives[pair.follower].last_start_s(t_s);
        let last = changes[pair.follower].iter().rfind(|it| (started_s..=t_s).contains(&it.0));
        last.is_some_and(|it| it.1)
    };
    let is_shown = changes.iter().any(|it| !it.is_empty());
    ratio(pairs.iter().filter(was_ready).count() as f64, pairs.len() as f64).filter(|_| is_shown)
}
