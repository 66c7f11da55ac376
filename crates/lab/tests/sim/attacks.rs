//! Attacks that once broke a promise, at the smallest sizes that show them.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;

use crate::harness::{plan, run};

/// A shipped scenario, with fewer validators and smaller blocks. Speed is not what is tested.
fn shrunk(text: &str, validators: usize, size_mb: f64, seed: u64) -> Plan {
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.validators.count = validators;
    scenario.blocks.size_mb = size_mb;
    scenario.expect.deadline_s = 12.0;
    scenario.tail_s = Some(20.0);
    Plan::resolve(&scenario, Overrides { seed: Some(seed), blocks: None }).unwrap()
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_dispersed_block_survives_a_third_that_withhold_its_seeds_and_sign_falsely() {
    let text = include_str!("../../../../scenarios/attacks/false-certificate.toml");
    for seed in 0..3 {
        run(shrunk(text, 64, 0.3, seed)).holds(&["P2d"]).delivers_everything();
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_dispersed_block_survives_if_the_attackers_gave_it_to_just_one_honest_validator() {
    let text = include_str!("../../../../scenarios/attacks/one-honest-signer.toml");
    for seed in 0..3 {
        run(shrunk(text, 64, 0.3, seed)).holds(&["P2d"]).delivers_everything();
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn seeds_dripped_for_past_slots_leave_room_for_the_custody_of_honest_blocks() {
    let text = include_str!("../../../../scenarios/attacks/dripped-seeds.toml");
    let overrides = Overrides { seed: None, blocks: Some(4) };
    let outcome = run(Plan::resolve(&Scenario::parse(text).unwrap(), overrides).unwrap());
    let outcome = outcome.holds(&["P5", "P5c"]);
    assert!(outcome.summary.per_block.iter().all(|block| block.dispersed_s.is_some()));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn blocks_that_nobody_can_have_cost_a_bounded_number_of_links() {
    /// Half as many again as a node of this network has anyway, and a third of all that it could dial.
    const EXTRA_LINKS: f64 = 32.0;
    let mean_links = |conduct: &str| {
        let list = [0, 1].map(|slot| format!("{{ slot = {slot}, conduct = {conduct} }}")).join(",");
        let blocks = format!("[blocks]\ncount = 3\nsize_mb = 0.3\nlist = [{list}]");
        run(plan(160, &blocks)).holds(&["P2a"]).summary.links_mean.unwrap()
    };
    let calm = mean_links("'honest'");
    let troubled = mean_links("{ dies-after-s = 0.02 }");
    assert!(troubled <= calm + EXTRA_LINKS, "{troubled:.0} links, against {calm:.0} with no death");
}

/// The first two blocks of an attack that the search found, at its own size and deadline.
fn is_on_time(text: &str) {
    let overrides = Overrides { seed: None, blocks: Some(2) };
    run(Plan::resolve(&Scenario::parse(text).unwrap(), overrides).unwrap()).holds(&["P2a", "P2c"]);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn peers_that_keep_asking_for_a_live_block_do_not_delay_it() {
    is_on_time(include_str!("../../../../scenarios/attacks/found-live-block-flood.toml"));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn peers_that_send_what_nobody_wants_do_not_keep_the_grant_to_fill_a_downlink() {
    is_on_time(include_str!("../../../../scenarios/attacks/found-unasked-relays.toml"));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn peers_whose_pieces_cannot_be_checked_gain_no_new_grant_by_dialling_again() {
    is_on_time(include_str!("../../../../scenarios/attacks/found-uncheckable-pieces.toml"));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn liars_that_have_every_lane_cannot_all_be_slow_together() {
    is_on_time(include_str!("../../../../scenarios/attacks/all-lanes-slow.toml"));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_lane_of_a_few_chunks_is_moved_when_it_is_withheld() {
    is_on_time(include_str!("../../../../scenarios/attacks/captured-tiny-blocks.toml"));
}
