//! Links that old blocks, or small ones, keep busy. A live block must find them empty.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::summary::Summary;

use crate::harness::run;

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

#[test]
#[ignore = "long: .ci/run runs it"]
fn small_blocks_wait_for_a_large_one() {
    let largest = |seed, small_mb| {
        let text = format!(
            "seed = {seed}
             validators = {{ count = 40, classes = [{{ name = 'all', mbps = [10, 40] }}] }}
             network = {{ regions = 'world' }}
             node = {{ slot_s = 0.25 }}
             blocks = {{ count = 16, size_mb = {small_mb}, list = [{{ slot = 4, size_mb = 2 }}] }}"
        );
        shipped(&text).largest_p99_s.unwrap()
    };
    for seed in 0..12 {
        let [alone, among] = [0.001, 0.1].map(|small_mb| largest(seed, small_mb));
        assert!(among < alone + 0.25, "seed {seed}: {among} s against {alone}");
    }
}
