//! A block that very few hold comes within 12 s, in networks that are too large for all to be linked.
//!
//! These are the cases that a scenario cannot describe. `SWELL_VALIDATORS` and `SWELL_SEED` run them at
//! another size, such as 1,000, and on other draws.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use swell_codec::{Encoded, Layout, encode};
use swell_lab::chain::Chain;
use swell_lab::plan::{Action, DiskState, Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::{Answer, Engine, Event, Input, Output, Slot, Time, custody};

use crate::harness::{Meddler, add_step, run_meddled, run_on_lanes_only};

const LIMIT: Duration = Duration::from_secs(12);

/// A third that claims every block, drips it, asks for it, and keeps ending its links.
const LIARS: &str = "[[adversaries]]
    who = { share = 0.33 }
    tactics = [
        { do = 'false-holdings', from_s = 5 },
        { do = { drip = 0.05 }, from_s = 5 },
        { do = 'leech', from_s = 5 },
        { do = { hang-up = { every_ms = 1300 } }, from_s = 5 },
    ]";

fn setting<T: std::str::FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

fn plan(count: usize, rest: &str) -> Plan {
    let (count, seed) = (setting("SWELL_VALIDATORS").unwrap_or(count), setting("SWELL_SEED"));
    let text = format!(
        "validators = {{ count = {count}, classes = [{{ share = 0.25, mbps = 10 }}, {{ mbps = [10, 40] }}] }}
         network = {{ regions = 'world', loss = {{ rate = 0.02 }} }}
         expect = {{ deadline_s = 2.8 }}
         {rest}"
    );
    let scenario = Scenario { seed: seed.unwrap_or(0), ..Scenario::parse(&text).unwrap() };
    Plan::resolve(&scenario, Overrides::default()).unwrap()
}

/// One member of half of the lanes keeps its lane, and all other disks are lost.
fn exactly_k_chunks_are_enough(count: usize, liars: &str, does_everybody_ask: bool) {
    let mut plan = plan(count, &format!("blocks = {{ count = 1, size_mb = 0.180224 }}\n{liars}"));
    let (epoch, honest) = (Chain::of(&plan).epochs.remove(0), plan.honest());
    let layout = Layout::of(plan.blocks[0].size_bytes as u64).unwrap();
    let lanes = epoch.lanes();
    let chosen = |mask: u64| (0..lanes.count()).filter(move |lane| mask >> lane & 1 == 1);
    let kept = |mask| chosen(mask).map(|lane| lanes.custody(lane, layout).len()).sum::<u32>();
    let mask = (0..1 << lanes.count()).rfind(|&mask| kept(mask) == layout.k()).unwrap();
    let keeper = |lane| {
        let mut members = lanes.members(lane).iter().map(|peer| peer.index());
        members.rfind(|&it| honest[it] && it != plan.blocks[0].proposer).unwrap()
    };
    let keepers = Vec::from_iter(chosen(mask).map(keeper));
    let others = (0..honest.len()).filter(|it| honest[*it] && !keepers.contains(it));
    let askers = Vec::from_iter(others.take(if does_everybody_ask { usize::MAX } else { 1 }));
    for validator in 0..honest.len() {
        let disk = if keepers.contains(&validator) { DiskState::Kept } else { DiskState::Emptied };
        add_step(&mut plan, 5.0, validator, Action::PowerLoss);
        add_step(&mut plan, 6.0, validator, Action::Restart(disk));
    }
    askers.iter().for_each(|&it| add_step(&mut plan, 6.0, it, Action::Fetch { block: 0 }));
    let outcome = run_on_lanes_only(plan);
    let waits = askers.iter().map(|&it| outcome.held_at(it, 0).unwrap() - 6.0);
    let waits = waits.map(|wait| if wait > 0.0 { wait } else { f64::INFINITY });
    let wait_s = waits.fold(0.0, f64::max);
    println!("the last asker had it from {} keepers after {wait_s:.1} s", keepers.len());
    outcome.holds(&["P2c"]);
    assert!(wait_s < LIMIT.as_secs_f64());
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn one_asker_finds_k_scattered_chunks() {
    exactly_k_chunks_are_enough(250, "", false);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn one_asker_finds_k_scattered_chunks_among_liars() {
    exactly_k_chunks_are_enough(100, LIARS, false);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn everybody_finds_k_scattered_chunks() {
    exactly_k_chunks_are_enough(250, "", true);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn everybody_finds_k_scattered_chunks_among_liars() {
    exactly_k_chunks_are_enough(100, LIARS, true);
}

/// A chain that has a block of which no header was ever sent, or that wants one.
struct Archive {
    validator: usize,
    has: Option<Arc<Encoded>>,
    wants: Option<Arc<Encoded>>,
    asks_in: Slot,
    asked_at: Option<Time>,
    waits: Arc<Mutex<BTreeMap<usize, Duration>>>,
}

impl Meddler for Archive {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        swarm.handle(now, input);
        if let Some(block) = self.wants.as_ref().filter(|_| swarm.swarm().slot() >= self.asks_in)
            && self.asked_at.is_none()
        {
            self.asked_at = Some(now);
            swarm.handle(
                now,
                custody::Input::Fetch(block.commitment().root(), now + 2 * LIMIT).into(),
            );
        }
    }

    fn output(&mut self, now: Time, output: Output, swarm: &mut dyn Engine) -> Option<Output> {
        let is = |block: &Option<Arc<Encoded>>, root| {
            block.as_ref().is_some_and(|block| block.commitment().root() == root)
        };
        match output {
            Output::Event(Event::Wanted(root)) if is(&self.has, root) => {
                swarm.handle(now, custody::Input::Supply(self.has.clone()?, 0).into());
            }
            Output::Answer(root, _) if is(&self.wants, root) => {
                self.waits.lock().unwrap().entry(self.validator).or_insert(now - self.asked_at?);
            }
            // The plan does not know this block, so the checker cannot judge the supplier's answer.
            Output::Answer(root, answer) if is(&self.has, root) => {
                let bytes = self.has.as_ref()?.block();
                assert!(matches!(answer, Answer::Available(it) if it == bytes));
            }
            Output::Event(Event::Custody { block, .. })
                if is(&self.wants, block.root) || is(&self.has, block.root) => {}
            output => return Some(output),
        }
        None
    }
}

/// Three in ten are down. Each of `blocks` slow validators has a block, for which some others ask.
fn unannounced_roots_are_found(count: usize, liars: &str, blocks: usize, askers: usize) {
    let mut plan =
        plan(count, &format!("blocks = {{ count = 1, size_mb = 0.01 }}\ntail_s = 21\n{liars}"));
    let mut honest =
        Vec::from_iter((0..).zip(plan.honest()).filter_map(|(at, is)| is.then_some(at)));
    for validator in honest.split_off(honest.len() * 7 / 10) {
        add_step(&mut plan, 4.5, validator, Action::Kill);
    }
    honest.sort_by_key(|&it| plan.validators[it].link.up_bps);
    let block = |nth: usize| Arc::new(encode(vec![nth as u8; 1_000_000].into()).unwrap());
    let blocks = Vec::from_iter((0..blocks).map(block));
    let (holders, rest) = honest.split_at(blocks.len());
    let deal = |nodes: &[usize]| {
        BTreeMap::from_iter(nodes.iter().copied().zip(blocks.iter().cloned().cycle()))
    };
    let (has, wants) = (deal(holders), deal(&rest[..askers.min(rest.len())]));
    let (waits, asks_in, askers) =
        (Arc::<Mutex<BTreeMap<_, _>>>::default(), plan.first_slot + 1, wants.len());
    let shared = waits.clone();
    let outcome = run_meddled(plan, move |validator| Archive {
        validator,
        has: has.get(&validator).cloned(),
        wants: wants.get(&validator).cloned(),
        asks_in,
        asked_at: None,
        waits: shared.clone(),
    });
    let waits = waits.lock().unwrap();
    let in_time = waits.values().filter(|&&wait| wait < LIMIT).count();
    println!("{in_time} of {askers} in time; the last came after {:?}", waits.values().max());
    assert_eq!(in_time, askers);
    outcome.holds(&[]);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn an_unannounced_root_is_found_by_one_slow_asker() {
    unannounced_roots_are_found(250, "", 10, 10);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn an_unannounced_root_is_found_by_one_slow_asker_among_liars() {
    unannounced_roots_are_found(100, LIARS, 5, 5);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn an_unannounced_root_is_found_by_everybody() {
    unannounced_roots_are_found(100, "", 1, usize::MAX);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn an_unannounced_root_is_found_by_everybody_among_liars() {
    unannounced_roots_are_found(100, LIARS, 1, usize::MAX);
}
