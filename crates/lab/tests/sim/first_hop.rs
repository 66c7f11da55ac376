//! Everybody waits for the proposer, so no mistake of its own, and no entry, may hold its block up.

use rayon::prelude::*;
use swell_lab::check::Status;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;

use crate::harness::{Outcome, run};

/// Validators on 12.5 Mbps that declare no rates. A block of 2 MB takes 1.28 s on their links.
fn run_slow(count: usize, rest: &str) -> Outcome {
    run_seed(
        &format!(
            "warm_up_s = 18
             validators = {{ count = {count}, classes = [{{ mbps = 12.5, share = 0.25, declared = false }}, {{ name = 'fast', mbps = [20, 60], declared = false }}] }}
             network.regions = 'world'
             {rest}"
        ),
        0,
    )
}

fn run_seed(text: &str, seed: u64) -> Outcome {
    let scenario = Scenario::parse(text).unwrap_or_else(|error| panic!("{error}"));
    run(Plan::resolve(&scenario, Overrides { seed: Some(seed), blocks: None }).unwrap())
}

#[test]
fn a_block_is_on_time_though_its_proposers_estimate_is_thirty_times_wrong() {
    [0.0333, 0.333, 3.0, 30.0].par_iter().for_each(|factor| {
        let rest = format!(
            "blocks = {{ count = 2, slowest_proposers = 1 }}
             events = [{{ every_proposer = 1, do = {{ falsify-uplink = {factor} }} }}]"
        );
        run_slow(24, &rest).holds(&["P2a", "P4"]);
    });
}

#[test]
fn a_proposer_whose_uplink_has_just_fallen_does_not_spend_its_allowance_on_its_own_queue() {
    let rest = "blocks = { count = 2, slowest_proposers = 1 }
        events = [{ at_s = -18, for_s = 17.5, do = { scale-uplink = 4 } }]";
    run_slow(24, rest).holds(&["P2a", "P4"]);
}

/// Where every link is fast, more goes out before the first acknowledgement.
#[test]
fn nor_does_one_that_has_fallen_far_below_all_others() {
    let text = include_str!("../../../../scenarios/links/uplink-falls.toml");
    let text = text.replace("mbps = 400", "mbps = 50").replace("size_mb = 16", "size_mb = 2");
    run_seed(&text, 1).holds(&["P2a", "P4"]);
}

#[test]
fn a_proposer_whose_uplink_has_recovered_is_not_believed_slow() {
    let rest = "blocks.list = [{ slot = 0, proposer = 1 }]
        events = [{ at_s = -18, for_s = 17.5, do = { scale-uplink = 0.04 }, who = { list = [1] } }]";
    run_slow(24, rest).holds(&["P2a", "P4"]);
}

#[test]
fn one_of_four_cannot_use_up_the_allowance_by_losing_or_withholding_seeds() {
    let loses = include_str!("../../../../scenarios/few/one-of-4-loses.toml");
    let withholds = include_str!("../../../../scenarios/few/one-of-4-withholds.toml");
    [(loses, 1), (loses, 2), (withholds, 0), (withholds, 1)].par_iter().for_each(|(text, seed)| {
        let text = text.replace("count = 20", "count = 3");
        run_seed(&text, *seed).holds(&["P2a", "P4", "P5c"]);
    });
}

#[test]
fn four_honest_validators_get_full_blocks_on_time() {
    let text = include_str!("../../../../scenarios/few-validators.toml");
    run_seed(&text.replace("count = 20", "count = 6"), 1).holds(&["P2a", "P4"]);
}

/// The README's example. At a guess of 100 Mbps its block would take 0.4 s.
#[test]
fn the_first_block_of_a_local_network_does_not_wait_for_its_links_to_be_measured() {
    let text = "
        warm_up_s = 2
        validators = { count = 4, classes = [{ mbps = 5000, declared = false }] }
        network.regions = 'none'
        node.slot_s = 1
        blocks = { count = 1, size_mb = 5 }
        expect.live_before_s = 0";
    let outcome = run_seed(text, 0).holds(&["P4"]);
    assert!(outcome.summary.p99_s.unwrap() < 0.2);
}

/// Resent seeds then often repeat held ones, and go on with a new one that the next read of the socket brings.
#[test]
fn heavy_loss_among_short_reads_aborts_no_node_and_costs_only_time() {
    let text = "validators = { count = 5, classes = [{ mbps = 100 }] }
        network = { loss = { rate = 0.25 }, read_datagrams = 2 }
        blocks = { count = 2, size_mb = 16 }";
    let outcome = run_seed(text, 0);
    let broken = outcome.verdicts.predicates.iter().filter(|it| it.status() == Status::Broken);
    assert!(broken.map(|it| &it.id).all(|&id| id == "P2a"), "{}", outcome.verdicts);
    assert!((1..5).all(|validator| outcome.held_at(validator, 0).is_some()));
    assert_eq!(
        outcome.total(|counters| counters.offences.get(swell_protocol::Offence::BadChunk)),
        0
    );
}
