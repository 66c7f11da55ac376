//! Links that old blocks, or small ones, keep busy. A live block must find them empty.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::summary::Summary;

use crate::harness::{plan, run};

fn shipped(text: &str) -> Summary {
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    run(plan).holds(&["P2a", "P2c"]).summary
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_proposer_that_serves_old_blocks_does_not_wait_behind_them() {
    let text = include_str!("../../../../scenarios/links/old-blocks-fill-the-uplink.toml");
    assert!(shipped(text).worst_block_s.unwrap() < 1.7);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_node_that_catches_up_and_overrates_its_downlink_drains_its_queue() {
    let text = include_str!("../../../../scenarios/links/catch-up-behind-a-deep-queue.toml");
    assert!(shipped(text).p99_s.unwrap() < 1.3);
}

/// This guards one seed and shows no more. Of seeds 0 to 11, seven miss this limit and four break P2a,
/// so a change that only draws other random numbers can turn it red. See `journal/checking-the-checks.md`.
#[test]
fn small_blocks_wait_for_a_large_one() {
    let largest = |small_mb| {
        let rest = format!(
            "[node]\nslot_s = 0.25\n[blocks]\ncount = 16\nsize_mb = {small_mb}\n\
             list = [{{ slot = 4, size_mb = 2 }}]"
        );
        run(plan(40, &rest)).holds(&["P2a"]).summary.largest_p99_s.unwrap()
    };
    let [alone, among] = [0.001, 0.1].map(largest);
    assert!(among < alone + 0.25, "{among} s against {alone}");
}
