use super::*;
use crate::fixture::assert_near;

/// The model of a node with 1,000 kB/s each way, whose contacts claim these uplinks and downlinks.
fn model(claims: &[(u32, u32)]) -> CostModel {
    after_deliveries(0, claims)
}

fn after_deliveries(deliveries: u32, claims: &[(u32, u32)]) -> CostModel {
    let load = |&(uplink_kb_per_s, downlink_kb_per_s): &(u32, u32)| {
        (Load { uplink_kb_per_s, downlink_kb_per_s, ..Load::default() }, deliveries)
    };
    CostModel::of(Tuning::default(), LinkRates { up: 1e6, down: 1e6 }, claims.iter().map(load))
}

#[test]
fn a_claim_is_capped_by_the_median_link_in_its_faster_direction() {
    let cap = |link| model(&[link, link, link, (u32::MAX, u32::MAX)]).believed(1e12, 0);
    assert_eq!([cap((1000, 5000)), cap((5000, 1000))], [MAX_CLAIM * 5e6; 2]);
}

#[test]
fn deliveries_double_a_believed_uplink_up_to_its_claim_and_only_where_uplink_is_short() {
    let mut claims = vec![(100, 1000); 8];
    claims.push((20_000, 1000));
    let believed = [0, 1, 2, 3].map(|deliveries| model(&claims).believed(2e7, deliveries));
    assert_eq!(believed, [4e6, 8e6, 16e6, 2e7]);
    assert_near(after_deliveries(1, &claims).mean_uplink, 9.8e5);
    let most = MAX_CLAIM * 1e6 * Tuning::default().earned_doublings.exp2();
    assert_near(model(&claims).believed(1e12, u32::MAX), most);

    claims[..8].fill((1000, 1000));
    assert_near(after_deliveries(3, &claims).believed(2e7, 3), MAX_CLAIM * 1e6);
}

#[test]
fn the_mean_uplink_leaves_out_proposers_and_is_moved_little_by_a_huge_claim() {
    assert_near(model(&[(3000, 1000), (0, 1000)]).mean_uplink, 2e6);
    assert_near(
        model(&[(1000, 1000), (u32::MAX, 1000)]).mean_uplink,
        (2.0 + MAX_CLAIM) * 1e6 / 3.0,
    );
}

#[test]
fn the_pace_is_that_of_slow_downlinks_within_bounds_that_liars_cannot_move() {
    let pace = |slow: usize, downlink| {
        let mut claims = vec![(1000, downlink); slow];
        claims.resize(99, (1000, 9000));
        model(&claims).pace
    };
    let few = (SLOW_SHARE * 100.0) as usize;
    assert_eq!([pace(0, 0), pace(few - 1, 500), pace(few + 1, 500)], [1e6, 1e6, 5e5]);
    assert_near(pace(33, 1), MIN_PACE * 1e6);
    assert_near(model(&[(1000, 500)]).scarcity(), 0.25);
}

#[test]
fn downlinks_that_are_not_known_hold_the_pace_down_only_while_they_are_half_or_more() {
    assert_near(model(&[(1000, 0), (1000, 500)]).pace, 5e5);
    assert_near(model(&[(1000, 0), (1000, 0), (1000, u32::MAX)]).pace, MIN_PACE * 1e6);
}

#[test]
fn load_costs_by_its_square_and_far_more_where_the_member_would_be_overloaded() {
    let Tuning { fair_load_ms, overload_ms, comfortable_load, usual_load, .. } = Tuning::default();
    let plentiful = model(&[(1000, 250)]);
    assert_near(plentiful.load_ms(1.0, 1e6), fair_load_ms);
    assert_near(plentiful.load_ms(6.0, 3e6), 4.0 * fair_load_ms);
    let extra_ms = model(&[]).load_ms(2.0, 1e6) - plentiful.load_ms(2.0, 1e6);
    assert_near(extra_ms, overload_ms * (2.0 - comfortable_load).powi(2));
    assert!(plentiful.load_ms(1.0, 0.0).is_finite());
    assert_near(plentiful.relayed(0.0, 3e6), 3.0 * usual_load);
    assert_near(plentiful.relayed(9.0, 3e6), 9.0);
}

#[test]
fn a_slow_downlink_bounds_the_likely_pace_though_most_others_are_not_known() {
    assert_near(model(&[(1000, 0), (1000, 0), (1000, 0), (1000, 500)]).likely_pace(), 5e5);
    assert_near(model(&[(1000, 0), (1000, 0), (1000, 0), (1000, 9000)]).likely_pace(), 1e6);
}
