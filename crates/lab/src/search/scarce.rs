//! Draws a network in which a node has more links than a lookup keeps claims, and a block that one node is left with.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scenario::Scenario;

/// What the liars may do once the block is scarce. Each seed takes some of these.
const TACTICS: [&str; 8] = [
    "do = 'false-holdings'",
    "do = { drip = 0.05 }",
    "do = 'withhold'",
    "do = 'leech'",
    "do = 'dial', on = { group = 'keeper' }",
    "do = { flood = { ask = 'old-chunk', count = 4, every_ms = 100 } }, on = { group = 'keeper' }",
    "do = { hang-up = { every_ms = 1300 } }, except = 'keeper'",
    "do = { hang-up = { every_ms = 700 } }, on = { group = 'keeper' }",
];

pub(super) fn scenario(seed: u64) -> Scenario {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let count: usize = rng.random_range(70..=160);
    let slowest = rng.random_range(4.0..20.0);
    let fastest = slowest * rng.random_range(1.0..8.0);
    // The block takes the slowest link up to 1.6 s, as one that is on time may.
    let size_mb = f64::min(slowest / 8.0 * rng.random_range(0.02..1.6), 1.0);
    let (regions, loss) = (["none", "world"][rng.random_range(0..2)], rng.random_range(0.0..0.05));
    let liars = if rng.random() { rng.random_range(1..=(count - 1) / 3) } else { 0 };
    let down = if rng.random() { rng.random_range(1..=count * 3 / 10) } else { 1 };
    let askers = [1, rng.random_range(2..count / 3), count - 1 - liars - down];
    let askers = askers[rng.random_range(0..askers.len())];
    // The others have forgotten the block by the time that its keeper is heard again.
    let (away, for_s) =
        (["kill", "black-hole"][rng.random_range(0..2)], rng.random_range(3.0..12.0));
    let asks_at_s = rng.random_range(6.5..8.0 + for_s);
    let mut text = format!(
        "name = 'seed-{seed}'
         seed = {seed}
         tail_s = 34
         expect = {{ deadline_s = 12 }}
         network = {{ regions = '{regions}', loss = {{ rate = {loss:?} }} }}
         blocks = {{ list = [{{ slot = 0, size_mb = {size_mb:?} }}] }}
         [validators]
         count = {count}
         classes = [{{ name = 'slow', share = 0.25, mbps = {slowest:?} }}, {{ mbps = [{slowest:?}, {fastest:?}] }}]
         [groups]
         keeper = {{ class = 'slow', count = 1 }}
         others = {{ except = 'keeper' }}
         others-lying = {{ group = 'others', count = {liars} }}
         others-true = {{ group = 'others', except = 'others-lying' }}
         others-true-down = {{ group = 'others-true', count = {down} }}
         up = {{ group = 'others-true', except = 'others-true-down' }}
         [[events]]
         at_s = 5
         do = 'kill'
         who = {{ group = 'others-true-down' }}
         [[events]]
         at_s = 5
         for_s = 1
         do = 'kill'
         disk = 'emptied'
         who = {{ group = 'others', except = 'others-true-down' }}
         [[events]]
         at_s = 5
         for_s = {for_s:?}
         do = '{away}'
         who = {{ group = 'keeper' }}
         [[events]]
         at_s = {asks_at_s:?}
         do = {{ fetch-slots = {{ from = 0, to = 0 }} }}
         who = {{ group = 'up', count = {askers} }}\n"
    );
    if liars > 0 {
        let kinds = rng.random_range(1..=5);
        let tactics =
            TACTICS.choose_multiple(rng, kinds).map(|it| format!("{{ {it}, from_s = 5 }}"));
        let tactics = Vec::from_iter(tactics).join(", ");
        text +=
            &format!("[[adversaries]]\nwho = {{ group = 'others-lying' }}\ntactics = [{tactics}]");
    }
    Scenario::parse(&text).expect("the draw is a scenario")
}
