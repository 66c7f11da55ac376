//! Draws the validator set.
//!
//! Classes and regions are dealt by quota and then shuffled, not drawn one by one, so that "a
//! quarter at 100 Mbps" is a quarter under every seed.

use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use swell_protocol::{Epoch, Listed, Roster};

use super::links::draw_queues;
use super::{Link, Plan, Validator, millis, stream, zipf};
use crate::chain::Chain;
use crate::scenario::{Amount, Declared, Region, Scenario, Stake, Validators};

/// The stake of an ordinary validator: large enough for skewed shares to stay whole numbers.
const UNIT_STAKE: f64 = 1e6;

pub(super) fn draw(
    scenario: &Scenario,
    set: &Validators,
    regions: &[Region],
    seed: u64,
) -> Vec<Validator> {
    let mut rng = stream(seed, "validators");
    let mut keys = stream(seed, "keys");
    let network = &scenario.network;
    let mut queues = stream(seed, "queues");
    let mut quirks = stream(seed, "quirks");
    let mut claims = stream(seed, "declared");
    let shares: Vec<_> = regions.iter().map(|region| region.share).collect();
    let places = deal(&shares, set.total(), &mut rng);
    let region = |name: &Option<String>, index: usize| {
        let named = regions.iter().position(|region| Some(&region.name) == name.as_ref());
        named.unwrap_or(places[index])
    };

    if !set.list.is_empty() {
        let listed = set.list.iter().enumerate().map(|(index, listed)| Validator {
            key_seed: keys.random(),
            stake: listed.stake.unwrap_or(1),
            class: listed.class.clone(),
            link: Link::from_mbps(listed.up_mbps, listed.down_mbps),
            declared: Some(Link::from_mbps(
                listed.declared_up_mbps.unwrap_or(listed.up_mbps),
                listed.declared_down_mbps.unwrap_or(listed.down_mbps),
            )),
            max_up_bps: None,
            max_down_bps: None,
            queues: draw_queues(&network.queues, network.queue_per_direction, &mut queues),
            loss: None,
            bulk: None,
            clock_drift_ppm: None,
            region: region(&listed.region, index),
            access: millis(listed.access_ms),
            behind_nat: false,
            adversary: None,
            upstreams: Vec::new(),
        });
        return listed.collect();
    }

    let given: f64 = set.classes.iter().filter_map(|class| class.share).sum();
    let open = set.classes.iter().filter(|class| class.share.is_none()).count();
    let rest = (1.0 - given).max(0.0) / open.max(1) as f64;
    let shares: Vec<_> = set.classes.iter().map(|class| class.share.unwrap_or(rest)).collect();
    let classes = deal(&shares, set.count, &mut rng);
    let mut ranks: Vec<_> = (0..set.count).collect();
    ranks.shuffle(&mut rng);
    let drawn = (0..set.count).map(|index| {
        let class = &set.classes[classes[index]];
        // One draw serves both directions, so a fast uplink comes with a fast downlink.
        let position: f64 = rng.random();
        let mbps = |rate: Option<Amount>| {
            rate.or(class.mbps).expect("validation found a rate").at(position)
        };
        let asymmetry = class.asymmetry.map_or(1.0, |factor| factor.log_uniform(&mut quirks));
        let link = Link::from_mbps(mbps(class.up_mbps) / asymmetry, mbps(class.down_mbps));
        let kinds = class.queues.as_ref().unwrap_or(&network.queues);
        let drift = class.clock_drift_ppm as i32;
        let weight = match set.stake {
            Stake::Equal => 1.0,
            Stake::Zipf(exponent) => zipf(ranks[index], exponent),
        };
        Validator {
            key_seed: keys.random(),
            stake: (UNIT_STAKE * weight * class.stake.unwrap_or(1.0)).ceil() as u64,
            class: class.name.clone(),
            link,
            declared: match class.declared {
                None | Some(Declared::Truly(true)) => Some(link),
                Some(Declared::Truly(false)) => None,
                Some(Declared::Times(factor)) => Some(link.scaled(factor.log_uniform(&mut claims))),
            },
            max_up_bps: class.max_up_mbps.map(|mbps| (mbps * 1e6) as u64),
            max_down_bps: class.max_down_mbps.map(|mbps| (mbps * 1e6) as u64),
            queues: draw_queues(kinds, network.queue_per_direction, &mut queues),
            loss: class.loss,
            bulk: class.bulk,
            clock_drift_ppm: (drift > 0).then(|| quirks.random_range(-drift..=drift)),
            region: region(&class.region, index),
            access: millis(class.access_ms.map_or(0.0, |ms| ms.at(quirks.random()))),
            behind_nat: class.behind_nat,
            adversary: None,
            upstreams: Vec::new(),
        }
    });
    drawn.collect()
}

/// Moves the members of each class that `fills_lanes` to its seats in the first deal. A seat follows
/// from a key and a region, so two validators with addresses change seats by changing those.
pub(super) fn fill_lanes(scenario: &Scenario, plan: &mut Plan) {
    for class in &scenario.validators.classes {
        let Some(share) = class.fills_lanes else { continue };
        let joining: usize = scenario.epochs.iter().map(|epoch| epoch.join).sum();
        let members = 0..plan.validators.len() - joining;
        let roster = members.clone().map(|v| Chain::validator(plan, v, "simulated:1".into()));
        let roster = Roster::new(roster.collect()).expect("a plan's validators are a set");
        let epoch = Epoch::first(0, roster, Chain::lane_seed(plan), Arc::new(Listed(vec![0])));
        let lanes = (0..epoch.lanes().count()).map(|lane| epoch.lanes().members(lane));
        let seats = lanes.flat_map(|lane| &lane[..(share * lane.len() as f64).ceil() as usize]);
        let seats = seats.map(|peer| peer.index()).filter(|&v| !plan.validators[v].behind_nat);
        let own: Vec<_> = members.filter(|&v| plan.validators[v].class == class.name).collect();
        let seats: Vec<_> = seats.take(own.len()).collect();
        let taken = seats.iter().filter(|v| !own.contains(v));
        for (&from, &to) in own.iter().filter(|v| !seats.contains(v)).zip(taken) {
            let [a, b] = plan.validators.get_disjoint_mut([from, to]).expect("they differ");
            std::mem::swap(&mut a.key_seed, &mut b.key_seed);
            std::mem::swap(&mut a.region, &mut b.region);
        }
    }
}

/// `count` indexes into `shares`, each appearing in proportion to its share, in random order.
fn deal(shares: &[f64], count: usize, rng: &mut impl Rng) -> Vec<usize> {
    let total: f64 = shares.iter().sum();
    let mut dealt = Vec::with_capacity(count);
    let mut so_far = 0.0;
    for (index, share) in shares.iter().enumerate() {
        so_far += share;
        dealt.resize((so_far / total * count as f64).round() as usize, index);
    }
    dealt.shuffle(rng);
    dealt
}
