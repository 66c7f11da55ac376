//! The simulator's links really limit what they say, whichever kind they are.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;

use crate::harness::run;

/// When the last of twelve validators in two regions held a block of 4 Mbit from the first.
fn last_delivery_s(class: &str, network: &str) -> f64 {
    let text = format!(
        "validators = {{ count = 12, classes = [{{ mbps = 20, {class} }}] }}
         blocks.list = [{{ slot = 0, proposer = 0, size_mb = 0.5 }}]
         tail_s = 30
         [network]
         regions = [
             {{ name = 'a', share = 1, rtt_ms = [2, 20] }},
             {{ name = 'b', share = 1, rtt_ms = [20, 2] }},
         ]
         {network}"
    );
    let plan = Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap();
    let outcome = run(plan);
    (1..12).map(|validator| outcome.held_at(validator, 0).unwrap()).fold(0.0, f64::max)
}

#[test]
fn no_block_passes_a_shared_bottleneck_faster_than_its_rate() {
    let usual = "stake = 1";
    assert!(last_delivery_s(usual, "") < 1.0);
    // Eleven copies pass 24 Mbps, or one passes 2.
    let copies_s = 11.0 * 4.0 / 24.0;
    assert!(last_delivery_s(usual, "sites = [{ share = 1, size = 12, uplink = 0.1 }]") > copies_s);
    assert!(
        last_delivery_s(usual, "sites = [{ share = 1, size = 12, downlink = 0.1 }]") > copies_s
    );
    assert!(last_delivery_s(usual, "thin_paths = [{ between = ['a', 'b'], mbps = 2 }]") > 2.0);
}

#[test]
fn a_block_passes_every_kind_of_queue_no_faster_than_its_rate_and_burst() {
    let through = |queue| last_delivery_s("stake = 1", &format!("queues = [{queue}]"));
    assert!(through("{ drop-tail-ms = 5 }") > 0.2);
    assert!(through("'fq-codel'") > 0.2);
    assert!(through("{ policer-ms = 10 }") > 0.19);
}

#[test]
fn a_bulk_transfer_takes_its_part_of_the_link_in_either_direction() {
    let alone_s = last_delivery_s("stake = 1", "");
    for class in ["bulk = 'inbound'", "bulk = 'outbound'"] {
        assert!(last_delivery_s(class, "") > alone_s + 0.05, "{class}");
    }
}
