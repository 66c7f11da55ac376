//! The proposer's cap must hold, and must go on the block. A small block's is mostly its fixed
//! 256 kB, which anything else can use up.

use swell_lab::history::Answer;
use swell_lab::plan::{Action, DiskState, Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::wire::Packet;
use swell_protocol::{PeerId, Purpose};

use crate::harness::{Meddler, add_step, plan, run, run_meddled};

const SMALL_BLOCK: &str = "[blocks]\nlist = [{ slot = 0, proposer = 0, size_mb = 0.007 }]";

/// Search seed 1000136, cut down: it linked to everybody again, with no ledger.
#[test]
fn a_proposer_that_restarts_rejoins_within_its_cap() {
    let mut plan = plan(120, SMALL_BLOCK);
    add_step(&mut plan, 0.3, 0, Action::Kill);
    add_step(&mut plan, 1.0, 0, Action::Restart(DiskState::Kept));
    let outcome = run(plan).holds(&["P4"]);
    assert!(outcome.remains[&0].status.peers.len() > 100, "it has all its links back in the end");
}

#[test]
fn so_does_one_that_comes_back_several_short_slots_later() {
    let mut plan = plan(120, &format!("[node]\nslot_s = 1\n{SMALL_BLOCK}"));
    add_step(&mut plan, 0.3, 0, Action::Kill);
    add_step(&mut plan, 4.1, 0, Action::Restart(DiskState::Kept));
    run(plan).holds(&["P4"]);
}

#[test]
fn handshakes_cannot_take_a_proposer_over_its_cap() {
    let flood = "[[adversaries]]\nwho = { list = [1, 2, 3] }\ndo = ['stranger-handshakes']";
    run(plan(12, &format!("{SMALL_BLOCK}\n{flood}"))).holds(&["P2a", "P4"]);
}

/// With these seeds, the entries that were tried after the first liars lied too.
#[test]
fn a_fast_proposer_does_not_spend_its_cap_on_one_liar_after_another() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/faults/withhold.toml"));
    for seed in [10, 65] {
        let overrides = Overrides { seed: Some(seed), blocks: None };
        run(Plan::resolve(scenario.as_ref().unwrap(), overrides).unwrap()).holds(&["P2a", "P5c"]);
    }
}

/// Each block sends its header to dozens of entries. Those of the later blocks in a window once
/// counted against the first.
#[test]
fn one_proposer_keeps_the_cap_of_each_of_many_blocks_in_a_window() {
    let blocks: Vec<_> =
        (0..48).map(|slot| format!("{{ slot = {slot}, proposer = 0, size_mb = 0.1 }}")).collect();
    let rest = format!("[node]\nslot_s = 0.125\n[blocks]\nlist = [{}]", blocks.join(", "));
    run(plan(48, &rest)).holds(&["P2a", "P4"]);
}

/// Loses all that passes between validator 1 and anybody but validator 0.
struct CutsOff(usize);

impl Meddler for CutsOff {
    fn packet(&mut self, to: PeerId, packet: Packet) -> Vec<Packet> {
        let ends = [self.0, to.index()];
        Vec::from_iter(Some(packet).filter(|_| !ends.contains(&1) || ends.contains(&0)))
    }
}

#[test]
fn a_validator_that_reaches_only_the_proposer_has_the_block_after_each_loss_of_its_disk() {
    let block = "[blocks]\nlist = [{ slot = 0, proposer = 0, size_mb = 2 }]";
    let mut plan = plan(7, &format!("loss = {{ rate = 0.05 }}\n{block}"));
    // The first four come so fast that they use up all that it may draw at once.
    for at_s in [15.0, 19.0, 23.0, 27.0, 40.0] {
        add_step(&mut plan, at_s, 1, Action::Kill);
        add_step(&mut plan, at_s + 0.1, 1, Action::Restart(DiskState::Emptied));
        add_step(&mut plan, at_s + 0.4, 1, Action::Fetch { block: 0 });
    }
    let answers = run_meddled(plan, CutsOff).answers(1, 0);
    let had = answers.iter().filter(|(_, answer)| matches!(answer, Answer::Available { .. }));
    let had = Vec::from_iter(had.map(|&(at_s, _)| at_s));
    for asked_s in [27.4, 40.4] {
        assert!(had.iter().any(|&it| asked_s < it && it < asked_s + 12.0), "{had:?}");
    }
}

/// Nobody lies, and the last so many validators have slow downlinks. The `rest` is more of the scenario.
fn keeps_the_cap_among(count: usize, (slow, slow_mbps): (usize, f64), rest: &str) {
    let validators = (0..count).map(|index| {
        let down_mbps = if index < count - slow { 50.0 } else { slow_mbps };
        let region = ["london", "virginia", "frankfurt"][index % 3];
        format!("{{ up_mbps = 50, down_mbps = {down_mbps}, region = '{region}' }}")
    });
    let text = format!(
        "validators.list = [{}]
         network.regions = 'world'
         blocks.list = [{{ slot = 0, proposer = 0, size_mb = 2 }}]
         {rest}",
        Vec::from_iter(validators).join(", ")
    );
    let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
    let outcome = run(plan);
    let sent = &outcome.remains[&0].counters.sent_bytes;
    let purposes = [Purpose::Seed, Purpose::Proof, Purpose::Repair, Purpose::Resend];
    let times = purposes.map(|it| sent.get(it)).iter().sum::<u64>() as f64 / 2e6;
    assert!(times <= 2.4, "the proposer passes its cap: {times:.2} times the block");
}

/// 19 of 60 validators need 10 s for the block. Every router has one of these `queues`.
fn keeps_the_cap_among_slow_validators(queues: &str) {
    keeps_the_cap_among(60, (19, 1.6), &format!("tail_s = 24\nnetwork.queues = [{queues}]"));
}

#[test]
fn slow_validators_do_not_take_the_proposer_past_its_cap() {
    keeps_the_cap_among_slow_validators("");
}

#[test]
fn nor_do_they_where_routers_keep_flows_apart() {
    keeps_the_cap_among_slow_validators("'fq-codel'");
}

#[test]
fn nor_do_they_behind_policers() {
    keeps_the_cap_among_slow_validators("{ policer-ms = [10.0, 500.0] }");
}

/// The allowance is nearly spent when they come back. Their new links have never been without a queue.
#[test]
fn slow_validators_that_lose_their_disks_do_not_pass_the_cap_by_their_bursts() {
    let who = format!("who = {{ list = {:?} }}", Vec::from_iter(20..40));
    let rest = format!(
        "seed = 105
         tail_s = 45
         events = [
             {{ at_s = 20, do = 'kill', {who}, for_s = 0.5, disk = 'emptied' }},
             {{ at_s = 21, do = {{ fetch-slots = {{ from = 0, to = 1 }} }}, {who} }},
         ]"
    );
    keeps_the_cap_among(40, (20, 2.5), &rest);
}

/// They have known their links to be far faster, and no queue shows that those are full.
#[test]
#[should_panic(expected = "the proposer passes its cap")]
fn known_issue_n_trace5_validators_whose_downlinks_have_fallen_pass_the_cap_by_their_bursts() {
    let who = format!("who = {{ list = {:?} }}", Vec::from_iter(41..60));
    let rest = format!(
        "tail_s = 24
         network.queues = ['fq-codel']
         events = [{{ at_s = -1, do = {{ scale-downlink = 0.032 }}, {who} }}]"
    );
    keeps_the_cap_among(60, (0, 50.0), &rest);
}
