//! What followers are owed, and when they got it.

use super::{Facts, LIVE_AFTER_S, LIVE_BEFORE_S};

/// One block at one follower.
pub(crate) struct Followed {
    pub follower: usize,
    pub block: usize,
    /// Infinite if the block never came.
    pub latency_s: f64,
}

impl Facts<'_> {
    /// Whether a node is honest and live throughout, and is a validator that `suits`, or has an
    /// upstream of which all this is true.
    pub fn is_supplied(
        &self,
        node: usize,
        (from_s, to_s): (f64, f64),
        suits: &impl Fn(usize) -> bool,
    ) -> bool {
        let mut upstreams = self.plan.validators[node].upstreams.iter();
        self.honest[node]
            && self.lives[node].live(from_s, to_s)
            && match self.plan.is_follower(node) {
                true => upstreams.any(|&it| self.is_supplied(it, (from_s, to_s), suits)),
                false => suits(node),
            }
    }

    /// The (follower, block) pairs that are timed: those with a way to a validator that is timed
    /// itself. The proposer is not one, since its cap may leave nothing for followers. In a public network every live and
    /// honest follower has a way, and otherwise only its upstreams give one.
    pub fn followed(&self) -> Vec<Followed> {
        let mut pairs = Vec::new();
        for (block, delivery) in self.deliveries.iter().enumerate() {
            let start_s = self.publishes[block].start_s;
            let span = (start_s - LIVE_BEFORE_S, start_s + LIVE_AFTER_S);
            let is_timed = |v| delivery.pairs.binary_search_by_key(&v, |it| it.validator).is_ok();
            let from_s = self.plan.blocks[block].at.as_secs_f64();
            let is_open = self.plan.is_public() && !delivery.pairs.is_empty();
            let has_way = |&it: &usize| match is_open {
                true => self.honest[it] && self.lives[it].live(span.0, span.1),
                false => self.is_supplied(it, span, &is_timed),
            };
            for follower in self.plan.followers().filter(has_way) {
                let dialogue = self.root_of(block).and_then(|root| root.dialogues.get(&follower));
                let held_s = dialogue.and_then(|dialogue| dialogue.first_available_s(from_s));
                let latency_s = held_s.map_or(f64::INFINITY, |t_s| (t_s - start_s).max(0.0));
                pairs.push(Followed { follower, block, latency_s });
            }
        }
        pairs
    }
}
