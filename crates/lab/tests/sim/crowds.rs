//! Followers of a public network, which know one validator and find the rest themselves.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::Purpose;

use crate::harness::{Outcome, plan, run};

const VALIDATORS: usize = 4;
const FOLLOWERS: usize = 40;

/// A quarter of the followers are behind NAT, and a quarter are of the class `odd`. Each block takes a link 0.04 s at most,
/// so the one validator that all name would need 1.6 s for them.
fn crowd(blocks: usize, rest: &str) -> Plan {
    let list = Vec::from_iter(
        (0..blocks).map(|slot| format!("{{ slot = {slot}, proposer = {} }}", slot % 3 + 1)),
    );
    plan(
        VALIDATORS,
        &format!(
            "[blocks]\nsize_mb = 0.05\nlist = [{}]\n[node]\nslot_s = 1
             [expect]\nfollower_deadline_s = 1.2
             [[followers]]\ncount = {FOLLOWERS}\nupstreams = [{{ list = [0] }}]
             classes = [
                 {{ name = 'home', share = 0.25, mbps = 10, behind_nat = true }},
                 {{ name = 'odd', share = 0.25, mbps = 10 }},
                 {{ mbps = 10 }},
             ]
             {rest}",
            list.join(", ")
        ),
    )
}

fn served(plan: Plan) -> Outcome {
    run(plan).holds(&["P1a", "P2a", "P4", "F1", "F3"])
}

#[test]
fn those_that_can_be_dialled_relay_and_carry_most_of_the_crowd() {
    let outcome = served(crowd(8, ""));
    let plan = &outcome.history.run.plan;
    let sent = |nodes: std::ops::Range<usize>| -> u64 {
        outcome.remains.range(nodes).map(|it| it.1.counters.sent_bytes.get(Purpose::Follower)).sum()
    };
    assert!(sent(plan.followers()) > 2 * sent(0..VALIDATORS));
    for (&node, remains) in outcome.remains.range(VALIDATORS..) {
        let is_relay = remains.status.seats > 0;
        assert_eq!(is_relay, !plan.validators[node].behind_nat, "follower {node}");
        assert!(remains.status.sources.len() >= 8, "follower {node}");
    }
    assert_eq!(outcome.summary.followers.unwrap().pairs, 8 * FOLLOWERS);
}

#[test]
fn relays_that_withhold_or_corrupt_are_replaced() {
    for lie in ["withhold", "corrupt-chunk"] {
        let liars =
            format!("[[adversaries]]\nwho = {{ followers = true, class = 'odd' }}\ndo = ['{lie}']");
        let outcome = served(crowd(14, &liars));
        let plan = &outcome.history.run.plan;
        let liars =
            swell_lab::chain::Chain::keys(plan, plan.followers().filter(|&it| !plan.honest()[it]));
        let honest = outcome.remains.range(VALIDATORS..).filter(|it| plan.honest()[*it.0]);
        let sources = Vec::from_iter(honest.flat_map(|it| &it.1.status.sources));
        let bad = sources.iter().filter(|it| liars.contains(&it.key)).count();
        assert!(bad * 12 < sources.len(), "{lie}: {bad} of {}", sources.len());
    }
}

#[test]
fn the_crowd_outlives_its_only_upstream_and_a_third_of_its_relays() {
    let kill = |who| format!("[[events]]\nat_s = 2.5\ndo = 'kill'\nwho = {who}\n");
    let outcome =
        served(crowd(8, &(kill("{ list = [0] }") + &kill("{ followers = true, class = 'odd' }"))));
    assert_eq!(outcome.summary.followers.unwrap().pairs, 8 * FOLLOWERS * 3 / 4);
}

fn shipped(name: &str) -> Outcome {
    let path = format!("{}/../../scenarios/followers/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
    run(Plan::resolve(&scenario, Overrides::default()).unwrap()).holds(&["P1a", "F1"])
}

#[test]
fn followers_are_ready_though_their_upstreams_have_no_place_for_them() {
    let outcome = shipped("a-crowd-with-no-places");
    let followers = outcome.history.run.plan.followers();
    assert!(outcome.remains[&0].status.followers <= 6);
    assert!(outcome.summary.followers.unwrap().ready_share > Some(0.95));
    // Those that were killed for good have left their last state.
    let ready = outcome.remains.range(followers).filter(|it| it.1.status.ready);
    assert!(ready.count() >= 45);
}

#[test]
fn followers_download_less_than_a_block_that_compresses() {
    let followers = shipped("a-crowd-and-compressed-blocks").summary.followers.unwrap();
    assert!(followers.download_mean.unwrap() < 0.4 * 1.7, "{followers:?}");
}
