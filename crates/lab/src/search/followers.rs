//! Gives a scenario followers: one tier or two, with faults of their own, and some of them hostile.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{draw_adversary, draw_fault};
use super::parts::{SLOT_S, event, some};
use crate::plan::{Overrides, Plan};
use crate::scenario::{Adversary, Class, Effect, Followers, Group, Scenario};

/// What a follower may take beyond a validator's deadline, and the time for its bytes.
const HOP_S: f64 = 1.0;

fn followers(count: usize) -> Group {
    Group { followers: true, ..some(count) }
}

/// Adds them to a scenario that has been drawn. One that `is_calm` gets no faults and no liars.
pub(super) fn add(scenario: &mut Scenario, is_calm: bool) {
    // A stream of its own leaves the rest of the seed's scenario as it would have been.
    let rng = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(3);
    let usual = scenario.validators.classes.iter().find(|class| class.name == "usual");
    let classes = vec![Class { mbps: usual.and_then(|class| class.mbps), ..Class::default() }];
    let near = rng.random_range(1..=6);
    let upstreams = some(rng.random_range(1..=scenario.validators.count.min(4)));
    let mut tiers = vec![(near, upstreams)];
    if rng.random_bool(0.4) {
        tiers.push((rng.random_range(1..=3), followers(rng.random_range(1..=near.min(4)))));
    }
    let count: usize = tiers.iter().map(|(count, _)| count).sum();
    let tier = |(count, from)| Followers { count, classes: classes.clone(), upstreams: vec![from] };
    scenario.followers = tiers.into_iter().map(tier).collect();
    // They may all depend on the slowest uplink.
    let bytes_s = Plan::resolve(scenario, Overrides::default()).map_or(0.0, |plan| {
        let slowest_bps = plan.validators.iter().map(|node| node.link.up_bps).min().unwrap_or(1);
        let bytes = count * plan.blocks.iter().map(|block| block.size_bytes).max().unwrap_or(0);
        8.0 * bytes as f64 / slowest_bps as f64
    });
    scenario.expect.follower_deadline_s = scenario.expect.deadline_s + HOP_S + bytes_s;
    if is_calm {
        return;
    }

    // Liars that serve validators well and followers badly are never found out by the former.
    for adversary in scenario.adversaries.iter_mut().filter(|_| rng.random_bool(0.3)) {
        adversary.against = Some(followers(count));
    }
    if count > 1 && rng.random_bool(0.4) {
        let who = followers(rng.random_range(1..count));
        scenario.adversaries.push(Adversary { who, against: None, ..draw_adversary(1, 2, rng) });
    }
    let last_slot = scenario.blocks.list.iter().map(|block| block.slot).max().unwrap_or(0);
    let healed_s = last_slot as f64 * SLOT_S;
    for _ in 0..rng.random_range(0..=2) {
        let mut fault = draw_fault(count, healed_s, rng);
        fault.who.followers = true;
        scenario.events.push(fault);
    }
    if rng.random() {
        let fetch = Effect::Fetch { blocks: 3, skew: 1.0 };
        scenario.events.push(event(fetch, followers(count), healed_s + 1.0));
    }
}
