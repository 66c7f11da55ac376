//! Inputs that look nearly right.

use std::fs;

use serde_json::{Value, json};
use swell_node::PublicKey;

use crate::common::Network;

#[test]
fn a_certificate_passes_with_no_claim_that_nobody_signed() {
    let network = Network::init(3, "--slot-ms 3600000 --schedule 0");
    network.edit_roster(|roster| {
        roster.epochs[0].validators.iter_mut().for_each(|it| it.stake = 9_000_000_000_000_000_000);
    });
    let _running = network.start(0..3);
    fs::write(network.path("block"), "a block").unwrap();
    let answer = network.succeeds("publish block --json --wait --timeout-ms 60000 @0");
    let passes = |text: &str| {
        fs::write(network.path("answer"), text).unwrap();
        network.output("verify certificate answer --roster net/roster.toml").status.success()
    };
    let edited = answer.replace("27000000000000000000", "27000000000000000001");
    let mut certificate = serde_json::from_str::<Value>(&answer).unwrap()["certificate"].take();
    certificate["aggregate"] =
        json!({"set": "00".repeat(8), "signers": "07", "signature": "00".repeat(48)});
    let status = network.post(0, "/v1/certificates/verify", &certificate.to_string());
    assert_eq!((passes(&answer), passes(&edited), status), (true, false, 400));
}

#[test]
fn a_certificate_that_would_fill_the_memory_is_refused_as_it_is_decoded() {
    let network = Network::init(2, "--slot-ms 3600000 --schedule 0");
    let _running = network.start(0..2);
    fs::write(network.path("block"), "a block").unwrap();
    let answer = network.succeeds("publish block --json --wait --timeout-ms 60000 @0");
    let mut certificate = serde_json::from_str::<Value>(&answer).unwrap()["certificate"].take();
    certificate["receipts"][0]["chunks"] = json!([[65_535, 65_536]]);
    certificate["receipts"] = vec![certificate["receipts"][0].take(); 10_001].into();
    assert_eq!(network.post(0, "/v1/certificates/verify", &certificate.to_string()), 400);
}

#[test]
fn a_roster_takes_the_largest_stake_that_join_writes() {
    let network = Network::empty();
    network.succeeds(&format!("join --out a --behind-nat --consensus a --stake {}", u64::MAX));
    network.succeeds("roster new roster.toml a/entry.toml");
    let roster = fs::read_to_string(network.path("roster.toml")).unwrap();
    assert!(roster.contains(&format!("stake = {}", u64::MAX)));
}

#[test]
fn a_variable_within_a_path_is_refused() {
    for path in ["home/$USER/a", "home/a-${USER}"] {
        Network::empty().fails(&format!("join --behind-nat --out {path}"), "not expanded");
    }
}

#[test]
fn followers_and_upstreams_need_real_keys() {
    let key = (2..).map(|byte| PublicKey([byte; 32])).find(|it| !it.is_well_formed()).unwrap();
    let network = Network::init(1, "");
    network.fails(&format!("join --out a --follow {key}"), "no Ed25519 key");
    let _running = network.start(0..1);
    let followers = json!({"followers": [key], "other_followers": 0});
    assert_eq!(network.post(0, "/v1/followers", &followers.to_string()), 400);
}

#[test]
fn a_misspelt_log_level_is_refused() {
    Network::empty().fails("run @0 --log warning", "is no level");
}

#[test]
fn the_doctor_fails_a_data_directory_that_is_a_link_to_nowhere() {
    let network = Network::init(1, "");
    std::os::unix::fs::symlink("absent", network.path("net/validator-0/data")).unwrap();
    let output = network.output("doctor @0");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains("nowhere")
    );
}

#[test]
fn the_doctor_counts_the_space_of_every_proposer() {
    let options = "--retained-slots 100 --max-block-bytes 100000 --proposers-per-slot";
    let [one, all] = ["1", "all"].map(|count| {
        let said = Network::init(3, &format!("{options} {count}")).output("doctor @0").stdout;
        let said = String::from_utf8(said).unwrap();
        let (_, figure) = said.split_once("free, and about ").expect(&said);
        figure.split_once(" MB").unwrap().0.parse::<f64>().unwrap()
    });
    assert_eq!((all / one).round(), 3.0);
}

#[test]
fn items_that_went_ahead_before_take_no_room() {
    let network = Network::init(2, "--slot-ms 3600000 --schedule 0 --max-block-bytes 1000000");
    let _running = network.start(0..2);
    fs::write(network.path("one"), [1; 600_000]).unwrap();
    fs::write(network.path("other"), [2; 600_000]).unwrap();
    network.succeeds("ahead one --slot 1 @0");
    network.succeeds("ahead one --slot 1 @0");
    network.fails("ahead other --slot 1 @0", "1000000");
}

#[test]
fn a_variable_after_the_home_is_refused() {
    let network = Network::empty();
    let mut join = network.command("join --behind-nat --out ~/swell/$HOSTNAME");
    let said = join.env("HOME", network.path("")).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("not expanded"));
}

#[test]
fn a_new_folder_may_be_in_one_whose_name_has_a_dollar() {
    let network = Network::empty();
    fs::create_dir(network.path("vol$a")).unwrap();
    network.succeeds("join --behind-nat --out ./vol$a/new");
    network.succeeds("join --behind-nat --out ./$literal/new");
    network.fails("join --behind-nat --out ./vol$a/$USER", "not expanded");
}

#[test]
fn certificates_that_each_fill_the_memory_wait_for_their_set_side_by_side() {
    let network = Network::init(2, "--slot-ms 3600000 --schedule 0");
    let running = network.start(0..2);
    fs::write(network.path("block"), "a block").unwrap();
    let answer = network.succeeds("publish block --json --wait --timeout-ms 60000 @0");
    let mut certificate = serde_json::from_str::<Value>(&answer).unwrap()["certificate"].take();
    certificate["header"]["slot"] = json!(1_000_000_000);
    network.succeeds("roster change net/roster.toml --at-slot 5000");
    running[0].signal(rustix::process::Signal::HUP);
    let verify = |text: &str| network.post(1, "/v1/certificates/verify", text);
    crate::common::eventually("the doubt", || {
        let status = verify(&certificate.to_string());
        assert_ne!(status, 400, "{certificate}");
        status == 503
    });
    certificate["receipts"][0]["chunks"] = json!([[65_535, 65_536]]);
    certificate["receipts"] = vec![certificate["receipts"][0].take(); 5_001].into();
    let crafted = certificate.to_string();
    let mut ends = std::thread::scope(|scope| {
        let call = || {
            assert_eq!(verify(&crafted), 503);
            std::time::Instant::now()
        };
        [(); 5].map(|()| scope.spawn(call)).map(|it| it.join().unwrap())
    });
    ends.sort();
    // Each waits for 2 s. If they took turns at that, no two would end so close together.
    assert!(ends.windows(2).any(|it| (it[1] - it[0]).as_millis() < 1500), "{ends:?}");
}

#[test]
fn a_folder_with_a_dollar_inside_its_name_is_made_unless_that_is_a_variable() {
    let network = Network::empty();
    let mut join = network.command("join --behind-nat --out vol$a/new");
    assert!(!join.env("a", "1").output().unwrap().status.success());
    network.fails("join --behind-nat --out vol$USER/new", "not expanded");
    network.succeeds("join --behind-nat --out vol$a/new");
}

#[test]
fn a_guard_that_would_not_be_used_and_a_sentry_for_no_key_are_refused() {
    let network = Network::init(1, "");
    network.fails("run --guard-user swell @0", "`guard` is not set");
    let upstream = format!("{}@127.0.0.1:9", swell_node::SecretKey::from_bytes([1; 32]).public());
    network.succeeds(&format!("join --out follower --roster net/roster.toml --follow {upstream}"));
    network.fails("run --config follower/config.toml --guard local", "uses no guard");
    network.fails(
        &format!("sentry --listen 127.0.0.1:0 --for {}", "00".repeat(32)),
        "is no public key",
    );
}
