//! Followers. They come after the validators in [`Plan::validators`], and are in no epoch.

use rand::Rng;
use rand::seq::SliceRandom;

use super::events::Resolver;
use super::{Block, Plan, stream, validators};
use crate::scenario::{Error, Scenario};

impl Plan {
    /// Whether a node is a follower.
    pub fn is_follower(&self, node: usize) -> bool {
        !self.validators[node].upstreams.is_empty()
    }

    /// How many of the nodes are validators, in some epoch.
    pub fn validator_count(&self) -> usize {
        self.validators.partition_point(|node| node.upstreams.is_empty())
    }

    /// Every follower.
    pub fn followers(&self) -> std::ops::Range<usize> {
        self.validator_count()..self.validators.len()
    }

    /// Those that follow this node, in order.
    pub fn followers_of(&self, node: usize) -> impl Iterator<Item = usize> {
        self.followers().filter(move |&it| self.validators[it].upstreams.contains(&node))
    }

    /// Those of them that this node's operator lists. In a public network it lists none if they are too many.
    pub fn listed_at(&self, node: usize) -> Vec<usize> {
        let followers = Vec::from_iter(self.followers_of(node));
        let fit = !self.is_public() || followers.len() <= swell_node::MAX_FOLLOWERS;
        if fit && self.node.entry_places.is_none() { followers } else { Vec::new() }
    }

    /// How many places this node has for other followers, unless it has the default.
    pub fn open_places_at(&self, node: usize) -> Option<usize> {
        self.node.entry_places.filter(|_| self.followers_of(node).next().is_some()).map(usize::from)
    }

    /// Whether the roster lets anybody follow. With no followers it does not.
    pub fn is_public(&self) -> bool {
        self.node.public && !self.followers().is_empty()
    }

    /// The nodes whose clients ask for a block as soon as it is published.
    pub fn askers(&self, block: &Block) -> impl Iterator<Item = usize> + use<'_> {
        self.audience(block).iter().copied().chain(self.followers())
    }
}

/// Adds them, with draws of their own, so that the validators are as they would be without them.
pub(super) fn add(scenario: &Scenario, events: &Resolver, plan: &mut Plan) -> Result<(), Error> {
    let mut rng = stream(plan.seed, "followers");
    for (at, set) in scenario.followers.iter().enumerate() {
        let regions = scenario.network.regions.table();
        let mut nodes = validators::draw(scenario, &set.as_validators(), &regions, rng.random());
        for group in &set.upstreams {
            let choices = events.candidates(group, plan);
            // They are dealt like cards, so that all serve about as many.
            let mut deck = Vec::new();
            for node in &mut nodes {
                for _ in 0..group.count.unwrap_or(1) {
                    let is_new = |choice: &usize| !node.upstreams.contains(choice);
                    if !deck.iter().any(is_new) {
                        deck.clone_from(&choices);
                        deck.shuffle(&mut rng);
                    }
                    let Some(position) = deck.iter().rposition(is_new) else {
                        let field = format!("followers[{at}].upstreams");
                        return Err(Error::value(field, "has too few to choose from; widen it"));
                    };
                    node.upstreams.push(deck.remove(position));
                }
            }
        }
        nodes.iter_mut().for_each(|node| node.stake = 0);
        plan.validators.extend(nodes);
    }
    Ok(())
}
