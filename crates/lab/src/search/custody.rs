//! Draws a network whose clients supply blocks, and whose operator drains nodes and replaces disks.

use std::fmt::Write;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::draw_fault;
use crate::scenario::Scenario;

/// What the liars may do. Each seed takes some of these.
const LIES: [&str; 13] = [
    "false-digests",
    "false-lists",
    "false-replies",
    "false-slots",
    "false-pins",
    "false-confirmations",
    "false-drain",
    "false-evidence",
    "false-twins",
    "false-roster",
    "false-holdings",
    "false-receipts",
    "withhold",
];
/// Every fault is over by this time, and every replacement of a disk has been asked for.
const HEALED_S: f64 = 24.0;
/// Then some clients fetch every supplied block.
const READ_BACK_S: f64 = 36.0;
/// With short slots, clients ask again at this time, when every term is over.
const EXPIRED_S: f64 = 100.0;

pub(super) fn scenario(seed: u64) -> Scenario {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let is_large = seed % 50 == 49;
    let count: usize =
        if is_large { rng.random_range(130..=160) } else { rng.random_range(3..=16) };
    let hidden = if rng.random_bool(0.3) { rng.random_range(0.1..0.45) } else { 0.0 };
    let liars = if rng.random_bool(0.4) { rng.random_range(0..=(count - 1) / 3) } else { 0 };
    let stake = if liars == 0 && rng.random_bool(0.3) { "{ zipf = 0.8 }" } else { "'equal'" };
    let regions = ["none", "world"][rng.random_range(0..2)];
    let loss = if rng.random() { rng.random_range(0.0..0.05) } else { 0.0 };
    let slots = ["clock", "clock", "chain", "rounds"][rng.random_range(0..4)];
    let (expires, names_slots) = (!is_large && rng.random_bool(0.3), rng.random::<bool>());
    let (slot_s, end_s) = if expires { (0.5, EXPIRED_S + 5.0) } else { (6.0, READ_BACK_S + 14.0) };
    let (blocks, size_mb) = (rng.random_range(2..=4), rng.random_range(0.001..0.06));
    let tail_s = end_s - f64::from(blocks - 1) * slot_s;
    let mut text = format!(
        "name = 'seed-{seed}'
         seed = {seed}
         tail_s = {tail_s:?}
         expect = {{ deadline_s = 12 }}
         network = {{ regions = '{regions}', loss = {{ rate = {loss:?} }} }}
         node = {{ slot_s = {slot_s:?}, slots = '{slots}', gets_name_slots = {names_slots} }}
         blocks = {{ count = {blocks}, size_mb = {size_mb:?} }}
         [validators]
         count = {count}
         stake = {stake}
         classes = [{{ share = {hidden:?}, mbps = 10, behind_nat = true }}, {{ mbps = [10, 60] }}]
         [groups]
         liars = {{ count = {liars} }}
         owners = {{ except = 'liars', count = {} }}\n",
        rng.random_range(1..=3),
    );
    let mut add = |at_s: f64, effect: &str, who: &str| {
        _ = writeln!(text, "[[events]]\nat_s = {at_s:?}\ndo = {effect}\nwho = {{ {who} }}");
    };
    let (owners, some) =
        ("group = 'owners'", |count: usize| format!("except = 'liars', count = {count}"));
    for _ in 0..rng.random_range(1..=2) {
        let (blocks, size_mb) = (rng.random_range(1..=4), rng.random_range(0.001..0.06));
        let shared: bool = rng.random();
        let supply = format!(
            "{{ supply = {{ blocks = {blocks}, size_mb = {size_mb:?}, shared = {shared} }} }}"
        );
        let at_s = rng.random_range(0.0..HEALED_S / 2.0);
        add(at_s, &supply, owners);
        if rng.random() {
            add(at_s + 1.0, "'fetch-supplies'", &some(rng.random_range(1..=2)));
        }
    }
    let always_drains = rng.random_bool(0.4);
    for _ in 0..rng.random_range(1..=3) {
        let drain = always_drains || rng.random_bool(0.2);
        let offline_s = if rng.random_bool(0.3) { rng.random_range(0.5..6.0) } else { 0.0 };
        let replace =
            format!("{{ replace-disk = {{ drain = {drain}, offline_s = {offline_s:?} }} }}");
        let who = if rng.random() { owners.into() } else { some(rng.random_range(1..=6)) };
        add(rng.random_range(2.0..HEALED_S), &replace, &who);
    }
    add(READ_BACK_S, "'fetch-supplies'", &some(rng.random_range(1..=3)));
    add(rng.random_range(READ_BACK_S..end_s - 5.0), "'ask-once'", &some(1));
    if expires {
        add(EXPIRED_S, "'ask-once'", &some(2));
    }
    if rng.random_bool(0.2) {
        add(rng.random_range(0.0..HEALED_S / 2.0), "'drain'", &some(rng.random_range(1..=2)));
        _ = writeln!(text, "for_s = {:?}", rng.random_range(0.1..HEALED_S / 2.0));
    }
    if liars > 0 {
        let kinds = rng.random_range(1..=6);
        let lies =
            Vec::from_iter(LIES.choose_multiple(rng, kinds).map(|it| format!("{{ do = '{it}' }}")));
        _ = writeln!(
            text,
            "[[adversaries]]\nwho = {{ group = 'liars' }}\ntactics = [{}]",
            lies.join(", ")
        );
    }
    let mut scenario = Scenario::parse(&text).expect("the draw is a scenario");
    for _ in 0..if rng.random() { rng.random_range(1..=3) } else { 0 } {
        scenario.events.push(draw_fault(count, HEALED_S, rng));
    }
    scenario
}
