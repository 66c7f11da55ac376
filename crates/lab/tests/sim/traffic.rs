//! The summary counts each byte for one block, however closely the blocks follow each other,
//! and a thin downlink is not spent on moving lanes.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::Incident;

use crate::harness::{plan, run};

#[test]
fn short_slots_do_not_multiply_the_traffic_of_a_block() {
    let summary = |slot_s: f64| {
        let blocks = "[blocks]\ncount = 8\nsize_mb = 0.2";
        run(plan(12, &format!("[node]\nslot_s = {slot_s}\n{blocks}"))).summary
    };
    let apart = summary(6.0);
    let close = summary(0.6);
    // A long slot also bears more of the idle links' upkeep, so a short one may come out cheaper.
    let down = close.download_mean.unwrap();
    assert!((1.0..1.25 * apart.download_mean.unwrap()).contains(&down), "{down} down");
    let up = close.upload_mean.unwrap();
    assert!((0.8..1.25 * apart.upload_mean.unwrap()).contains(&up), "{up} up");
}

#[test]
fn a_validator_whose_own_downlink_is_full_does_not_move_lane_after_lane() {
    let text = "warm_up_s = 24
        network = { regions = 'world' }
        blocks = { count = 2, size_mb = 2, slowest_proposers = 0 }
        [validators]
        count = 100
        classes = [{ name = 'thin', share = 0.05, mbps = 3.2 }, { name = 'rest', mbps = 50 }]";
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    let moves = run(plan).total(|counters| counters.incidents.get(Incident::LaneMoved));
    // Five thin validators get two blocks. If each move caused the next, all 16 lanes would move.
    assert!(moves < 5 * 2 * 14, "{moves} moves");
}
