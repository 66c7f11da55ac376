//! The summary counts each byte for one block, however closely the blocks follow each other.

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
