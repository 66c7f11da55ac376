//! A running node says why a block was late, and that its roster is not its peers'.

use std::fs;

use crate::common::{Network, Running, eventually};
use rustix::process::Signal;
use swell_node::explain::{Explanation, Origin};
use swell_node::timings::{NetworkTimings, Outcome};

#[test]
fn a_late_block_is_logged_and_explained_by_its_root_or_its_slot() {
    let network = Network::init(4, "");
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
    network.set_ceilings(3..4, 2.0);
    let log = network.path("log");
    let _slow = Running::logging_to(&log, &mut network.command("run @3"));
    let others = network.start(0..3);
    network.succeeds("status --wait-ready 60 @3");
    network.fails("explain @3", "no block yet");

    // These bytes take 4 s at that ceiling.
    let block = Vec::from_iter((0..31_250).flat_map(|_| swell_node::config::random_bytes()));
    fs::write(network.path("block"), block).unwrap();
    let root = network.succeeds("publish block --wait --timeout-ms 60000 @0");
    network.succeeds(&format!("get {root} --out copy --timeout-ms 60000 @3"));
    eventually("the log", || fs::read_to_string(&log).unwrap().contains("a block came late"));

    let json = network.succeeds(&format!("explain --json {root} @3"));
    let [it]: [Explanation; 1] = serde_json::from_str(&json).unwrap();
    assert_eq!((it.origin, it.block.proposer), (Origin::Live, Some(network.status(0).swarm.key)));
    assert!(it.lanes[0].chunks + it.by_name.chunks >= it.k, "{json}");
    let outcome = format!("available {:.0} ms after its header", it.block.verdict_ms.unwrap());
    for name in [&root, &root[..12], &it.block.slot.unwrap().to_string(), ""] {
        let text = network.succeeds(&format!("explain {name} @3"));
        assert!([&root, &outcome, "bound by"].iter().all(|part| text.contains(part)), "{text}");
    }
    assert!(network.succeeds(&format!("explain {root} @0")).contains("outcome   certified"));
    network.fails("explain 999999 @3", "no header for that slot");
    network.fails(&format!("explain {} @3", "ab".repeat(32)), "no retained block");

    // A loaded host can hold up an answer, or a link.
    let ask = |root: &str| {
        let json = network.succeeds(&format!("explain --network --json {root} @0"));
        let [poll]: [NetworkTimings; 1] = serde_json::from_str(&json).unwrap();
        poll
    };
    let outcomes = |root: &str| Vec::from_iter(ask(root).peers.iter().map(|it| it.outcome));
    let (slow, ms) = (network.status(3).swarm.key, it.block.verdict_ms.unwrap());
    eventually("the proposer learns the slow node's time and bound", || {
        let poll = ask(&root);
        assert_eq!((poll.other_validators, poll.own.outcome), (3, Outcome::Done));
        assert!(poll.peers.is_sorted_by_key(|it| (it.outcome, std::cmp::Reverse(it.ms))));
        let said = poll.peers.iter().find(|it| it.key == slow && it.outcome == Outcome::Done);
        said.inspect(|said| {
            assert!((f64::from(said.ms.unwrap()) - ms).abs() <= 1.0, "{said:?}, and {ms} there");
            assert_eq!(said.bound, it.bound);
        })
        .is_some()
    });
    let text = network.succeeds(&format!("explain --network {root} @0"));
    assert!(text.contains(&format!("{slow:.12}")) && text.contains("(this node)"), "{text}");
    eventually("nobody knows another root", || outcomes(&"ab".repeat(32)) == [Outcome::Unheard; 3]);
    others[1].signal(Signal::STOP);
    let after_a_stop = outcomes(&root);
    others[1].signal(Signal::CONT);
    assert!(
        after_a_stop.iter().filter(|&&it| it != Outcome::NoAnswer).count() <= 2,
        "{after_a_stop:?}"
    );
}

#[test]
fn a_node_that_is_left_on_an_old_roster_is_warned_and_then_unready_until_it_reloads() {
    let network = Network::init(4, "--told-slots");
    let running = network.start(0..4);
    network.succeeds("roster change net/roster.toml --at-slot 5");
    running[..3].iter().for_each(|node| node.signal(Signal::HUP));
    let doctor =
        |node| String::from_utf8(network.output(&format!("doctor @{node}")).stdout).unwrap();
    eventually("a warning", || doctor(3).contains("3 of 3 peers have a coming epoch"));
    assert!(network.succeeds("status @0").contains("next epoch 4 validators from slot 5"));
    assert!(network.status(3).swarm.ready);

    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
    let (agent, url) =
        (agent.new_agent(), |node, path| format!("http://127.0.0.1:{}{path}", network.port + node));
    for node in 0..4 {
        let token =
            fs::read_to_string(network.path(format!("net/validator-{node}/token"))).unwrap();
        let begin = agent.post(url(node, "/v1/slots/5"));
        begin.header("Authorization", format!("Bearer {}", token.trim())).send_empty().unwrap();
    }
    let readiness =
        || agent.get(url(3, "/readyz")).call().unwrap().body_mut().read_to_string().unwrap();
    eventually("readiness says so", || readiness().contains("roster differs"));
    eventually("all are heard", || {
        doctor(3).contains("FAIL  roster   3 of 3 peers, with 75% of all stake")
    });
    eventually("the others know", || {
        doctor(0).contains("WARN  roster   1 of 3 peers, with 25% of all stake")
    });
    network.succeeds("status --wait-ready 60 @0");

    running[3].signal(Signal::HUP);
    network.succeeds("status --wait-ready 60 @3");
    eventually("agreement", || doctor(0).contains("all 3 peers go by the same validator set"));
}
