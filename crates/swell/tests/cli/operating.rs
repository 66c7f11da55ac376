//! An operator's life, on real processes: joining, finding faults, watching and restarting.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::common::{Network, Running, eventually};
use rustix::process::Signal;
use serde_json::Value;
use swell_node::Confidence;
use swell_protocol::BlockState;

fn block(number: usize, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251 + number) as u8).collect()
}

fn join(network: &Network, index: usize, host: Option<&str>) -> String {
    let port = network.port + index as u16;
    let place = match host {
        Some(host) => format!("--address {host}:{port}"),
        None => format!("--behind-nat --listen 0.0.0.0:{port}"),
    };
    network.succeeds(&format!("join --out net/validator-{index} --roster net/roster.toml {place}"));
    format!("net/validator-{index}/entry.toml")
}

/// The doctor's findings, one a line, as `level check: found; fix`.
fn doctor(network: &Network, options: &str) -> String {
    let output = network.output(&format!("doctor --json {options}"));
    let findings: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), findings.iter().all(|finding| finding["level"] != "fail"));
    let line = |finding: &Value| {
        assert_eq!(finding["level"] == "ok", finding["fix"].is_null());
        let [level, check, found, fix] =
            ["level", "check", "found", "fix"].map(|field| finding[field].as_str().unwrap_or(""));
        format!("{level} {check}: {found}; {fix}\n")
    };
    findings.iter().map(line).collect()
}

#[track_caller]
fn assert_says(text: &str, phrases: &[&str]) {
    phrases.iter().for_each(|phrase| assert!(text.contains(phrase), "no {phrase:?} in:\n{text}"));
}

fn http_status(port: u16, path: &str) -> Option<u16> {
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build();
    let response = agent.new_agent().get(format!("http://127.0.0.1:{port}{path}")).call();
    response.ok().map(|response| response.status().as_u16())
}

#[test]
fn operators_make_a_network_from_nothing_and_one_behind_nat_joins_it_later() {
    let network = Network::empty();
    let mut entries = vec![join(&network, 0, Some("localhost")), join(&network, 1, None)];
    entries.extend((2..8).map(|index| join(&network, index, Some("127.0.0.1"))));
    let key = network.path("net/validator-0/key");
    assert_eq!(fs::metadata(key).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!fs::read_to_string(network.path(&entries[0])).unwrap().contains("mbps"));
    let again = "join --out net/validator-0 --behind-nat --up-mbps 1 --down-mbps 1";
    network.fails(again, "never overwritten");
    network.fails("join --out new --address nowhere --up-mbps 1 --down-mbps 1", "host:port");
    network.succeeds(&format!("roster new net/roster.toml --slot-ms 500 {}", entries.join(" ")));
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
    let mut running = network.start(0..8);

    let entry = join(&network, 8, None);
    assert_says(&doctor(&network, "@8"), &["is not in the roster; have its entry.toml added"]);
    let change = format!("roster change net/roster.toml --add {entry} --at-slot");
    network.fails(&format!("{change} 0"), "too early");
    let first_slot = network.status(0).swarm.slot + 12;
    network.succeeds(&format!("{change} {first_slot}"));
    network.edit_roster(|roster| roster.epochs[1].schedule = Some(vec![0, 1, 8]));
    running.iter().for_each(|node| node.signal(Signal::HUP));
    running.extend(network.start(8..9));
    eventually("the new epoch", || network.status(0).swarm.validators == 9);

    // Nobody asks for these blocks, so the swarm itself must bring them.
    for proposer in [0, 1, 8] {
        fs::write(network.path("block"), block(proposer, 300_000)).unwrap();
        let root =
            network.succeeds(&format!("publish block --wait --timeout-ms 60000 @{proposer}"));
        for validator in 0..9 {
            eventually("delivery", || {
                let mut blocks = network.status(validator).swarm.blocks.into_iter();
                blocks.any(|b| b.root.to_string() == root && b.state == BlockState::Available)
            });
        }
    }
}

#[test]
fn the_doctor_names_each_fault_with_its_fix_and_disturbs_nobody() {
    let network = Network::init(4, "");
    let running = network.start(0..3);
    assert_says(
        &doctor(&network, "@0"),
        &[
            "ok node: running and ready",
            "ok peers: 2 of 3 answer",
            &format!("warn peers: nothing listens there: 127.0.0.1:{}", network.port + 3),
            "leads to this node",
            " clock: ",
            " disk: ",
            " buffers: ",
        ],
    );

    let path = network.path("net/roster.toml");
    let with_roster = |edit: &dyn Fn(&mut swell_node::RosterFile)| {
        let mut roster = swell_node::RosterFile::load(&path).unwrap();
        edit(&mut roster);
        roster.save(&network.path("other.toml")).unwrap();
        doctor(&network, "--roster other.toml @3")
    };
    let hole = UdpSocket::bind("127.0.0.1:0").unwrap();
    let findings = with_roster(&|roster| {
        let validators = &mut roster.epochs[0].validators;
        validators[0].address = validators[1].address.clone();
        validators[1].address = Some(hole.local_addr().unwrap().to_string());
        validators[2].address = Some("[::1]:9".into());
        validators[3].address = Some("127.0.0.2:9".into());
        roster.genesis_unix_ms = Some(swell_node::unix_ms() + 3_600_000);
    });
    assert_says(
        &findings,
        &[
            "fail peers: 0 of 3 answer",
            "another key than the roster's",
            "let UDP through the firewalls",
            "only IPv6, and `listen` is IPv4",
            "fail address: the roster says 127.0.0.2:9",
            "warn clock: by this clock, the network starts in",
        ],
    );
    let clash = format!("--data-dir net/validator-1/data --listen 127.0.0.1:{} @3", network.port);
    assert_says(&doctor(&network, &clash), &["belongs to validator", "or change `listen`"]);
    assert_says(&doctor(&network, "--data-dir net/roster.toml @3"), &["fail disk: cannot write"]);
    assert_says(&doctor(&network, "--config absent"), &["fail config: absent: cannot read it"]);
    fs::set_permissions(network.path("net/validator-3/key"), PermissionsExt::from_mode(0o644))
        .unwrap();
    assert_says(&doctor(&network, "@3"), &["fail key: ", "run chmod 600"]);

    for validator in 0..3 {
        assert_eq!(network.status(validator).counters.transport.dropped.stranger, 0);
    }
    for log in running.into_iter().map(Running::terminate) {
        assert!(log.lines().all(|line| line.contains("INFO")), "{log}");
    }
}

#[test]
fn a_node_of_another_chain_is_alive_but_not_ready_and_both_ends_say_why() {
    let network = Network::init(2, "");
    let roster = fs::read_to_string(network.path("net/roster.toml")).unwrap();
    fs::write(network.path("other.toml"), roster.replace("\"local\"", "\"other\"")).unwrap();
    let lines = ["run --log-json @0", "run --log-json --roster other.toml @1"];
    let running = lines.map(|line| Running::spawn(&mut network.command(line)));
    for (validator, port) in [(0, network.port), (1, network.port + 1)] {
        eventually("a start", || http_status(port, "/healthz") == Some(200));
        eventually("a refusal", || {
            network.status(validator).counters.transport.dropped.mismatch > 0
        });
    }
    // A node that hears from nobody stops waiting for news after 3 s. That must not make it ready.
    network.fails("status --wait-ready 4 @0", "running but not ready");
    assert_eq!(http_status(network.port, "/readyz"), Some(503));
    assert_says(&doctor(&network, "@0"), &["fail node: ", "another chain"]);
    for log in running.map(Running::terminate) {
        assert!(log.lines().all(|line| serde_json::from_str::<Value>(line).is_ok()), "{log}");
        assert_says(&log, &["the node there runs another chain"]);
    }
}

#[test]
fn the_doctor_sees_a_node_that_does_not_run_by_its_roster() {
    let network = Network::init(1, "");
    let path = network.path("net/roster.toml");
    let original = fs::read(&path).unwrap();
    let node = network.start(0..1).remove(0);
    network.succeeds("roster change net/roster.toml --at-slot 900");
    assert_says(&doctor(&network, "@0"), &["fail roster: the node lacks the roster's epoch"]);
    node.signal(Signal::HUP);
    eventually("the reload", || network.path("net/validator-0/data/900.epoch").exists());
    assert!(!doctor(&network, "@0").contains(" roster: the node"));
    network.edit_roster(|roster| roster.epochs[1].validators[0].stake += 1);
    assert_says(&doctor(&network, "@0"), &["fail roster: two validator sets conflict at slot 900"]);
    node.terminate();

    // The change is withdrawn, and the data directory remembers it.
    fs::write(&path, original).unwrap();
    let node = network.start(0..1).remove(0);
    assert_says(&doctor(&network, "@0"), &["warn roster: the node was given", "delete 900.epoch"]);
    assert_says(&node.terminate(), &["from the data directory"]);
    fs::remove_file(network.path("net/validator-0/data/900.epoch")).unwrap();
    let _node = network.start(0..1);
    assert!(!doctor(&network, "@0").contains(" roster: the node"));
}

#[test]
fn a_reload_does_not_claim_settings_that_only_a_start_reads() {
    let network = Network::init(1, "");
    let log = network.path("log");
    let node = Running::logging_to(&log, &mut network.command("run @0"));
    network.succeeds("status --wait-ready 60 @0");
    network.edit_roster(|roster| roster.max_block_bytes = 1000);
    node.signal(Signal::HUP);
    let logged = || fs::read_to_string(&log).unwrap();
    eventually("the reload", || logged().contains("reloaded"));
    eventually("its reason", || logged().contains("restart it"));
    assert_says(&doctor(&network, "@0"), &["fail roster: the node runs with another"]);
}

#[test]
fn settings_of_earlier_releases_are_accepted_and_reported() {
    let network = Network::init(4, "");
    let findings = doctor(&network, "--dispersal-margin 3 --archive-bytes 0 @0");
    assert_says(&findings, &["`dispersal_margin` no longer", "`archive_bytes` no longer"]);
    assert!(!findings.contains("fail config"));
    let log = network.path("log");
    let _node = Running::logging_to(&log, &mut network.command("run --dispersal-margin 3 @0"));
    eventually("a warning", || fs::read_to_string(&log).unwrap().contains("dispersal_margin"));
}

#[test]
fn an_epoch_that_no_node_could_take_is_refused() {
    let network = Network::init(4, "");
    for first_slot in 1000..1016 {
        network.succeeds(&format!("roster change net/roster.toml --at-slot {first_slot}"));
    }
    network.fails("roster change net/roster.toml --at-slot 2000", "16 future epochs at most");
}

#[test]
fn a_lone_validator_waits_for_nobody_when_it_stops() {
    let network = Network::init(1, "--slot-ms 3600000");
    let node = network.start(0..1).remove(0);
    fs::write(network.path("block"), block(0, 1000)).unwrap();
    network.succeeds("publish block @0");
    // It does wait for its own disk.
    eventually("the save", || network.status(0).swarm.blocks.iter().any(|b| b.custody_chunks > 0));
    let log = node.terminate();
    assert!(!log.contains("dispersed"), "{log}");
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let network = Network::init(1, "");
    let [by_env, by_flag, monitor] = [1, 2, 3].map(|offset| network.port + offset);
    for (flag, api) in [(String::new(), by_env), (format!("--api 127.0.0.1:{by_flag}"), by_flag)] {
        let mut command = network.command(&format!("run {flag} @0"));
        command.env("SWELL_API", format!("127.0.0.1:{by_env}"));
        let running = Running::spawn(command.env("SWELL_MONITOR", format!("127.0.0.1:{monitor}")));
        eventually("readiness", || http_status(api, "/readyz") == Some(200));
        assert_eq!(http_status(network.port, "/healthz"), None);
        assert_eq!(http_status(monitor, "/metrics"), Some(200));
        assert_eq!(http_status(monitor, "/v1/status"), Some(404));
        running.terminate();
    }
}

#[test]
fn a_ceiling_is_shown_everywhere_and_the_rates_outlast_a_restart() {
    let network = Network::init(4, "--slot-ms 3600000");
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
    // Rates are kept once neither is a guess. Even a busy host bears this one out.
    network.edit_roster(|roster| roster.epochs[0].validators[0].down_mbps = Some(1.0));
    network.fails("run --max-up-mbps 0 @0", "max_up_mbps is out of range");
    assert_says(
        &doctor(&network, "--max-down-mbps NaN @0"),
        &["fail config: the max_down_mbps is out of range"],
    );

    let limited = Running::spawn(&mut network.command("run --max-up-mbps 2 @0"));
    let others = network.start(1..4);
    network.succeeds("status --wait-ready 60 @0");
    fs::write(network.path("block"), block(0, 500_000)).unwrap();
    network.succeeds("publish block @0");
    // A busy host may lower the estimate for a while.
    eventually("the ceiling", || {
        network.succeeds("status @0").contains("2.0 Mbps up (its ceiling)")
    });
    let findings = ["ok link: ", "warn link: a recent block of 500.0 kB", "s on the uplink"];
    assert_says(&doctor(&network, "@0"), &findings);
    eventually("kept rates", || network.path("net/validator-0/data/rates").exists());
    limited.terminate();

    drop(others);
    let _alone = Running::spawn(&mut network.command("run @0"));
    eventually("a start", || network.output("status @0").status.success());
    let status = network.status(0).swarm;
    assert!(status.up_confidence == Confidence::Remembered && status.up_mbps < 2.5, "{status:?}");
}

#[test]
fn sigterm_lets_a_proposer_finish_its_block() {
    // At this rate the block takes over a second to leave, and the signal comes long before.
    let network = Network::init(4, "--slot-ms 3600000");
    network.set_ceilings(0..4, 8.0);
    network.edit_roster(|roster| roster.epochs[0].schedule = Some(vec![0]));
    let mut running = network.start(0..4);
    let block = block(0, 1_000_000);
    fs::write(network.path("block"), &block).unwrap();
    let root = network.succeeds("publish block @0");
    running.remove(0).terminate();
    for validator in 1..4 {
        assert!(
            network.output(&format!("get {root} --timeout-ms 30000 @{validator}")).stdout == block
        );
    }
}

#[test]
fn a_rolling_restart_under_load_loses_no_block() {
    const VALIDATORS: usize = 8;
    const BLOCK_BYTES: usize = 400_000;
    let network = Network::init(VALIDATORS, "--slot-ms 1000");
    network.set_ceilings(0..VALIDATORS, 20.0);
    network.edit_roster(|roster| roster.epochs[0].schedule = Some((0..VALIDATORS).collect()));
    let running = network.start(0..VALIDATORS);

    // Every validator publishes in each of its turns, and does not wait for dispersal.
    let (published, done) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let publish = |validator: usize| {
        let mut numbers = (validator..).step_by(VALIDATORS);
        let start = std::time::Instant::now();
        while !done.load(Ordering::Relaxed) && start.elapsed().as_secs() < 90 {
            let output = network.output(&format!("status --json @{validator}"));
            let turn = serde_json::from_slice::<swell_node::Status>(&output.stdout).ok();
            let Some(slot) = turn.and_then(|s| s.next_turn.filter(|&t| t == s.swarm.slot)) else {
                std::thread::sleep(std::time::Duration::from_millis(200));
                continue;
            };
            let number = numbers.next().unwrap();
            fs::write(network.path(format!("{number}")), block(number, BLOCK_BYTES)).unwrap();
            let output = network.output(&format!("publish {number} --slot {slot} @{validator}"));
            if output.status.success() {
                published.lock().unwrap().push((number, String::from_utf8(output.stdout).unwrap()));
            }
        }
    };
    let _running: Vec<_> = std::thread::scope(|scope| {
        (0..VALIDATORS).for_each(|validator| drop(scope.spawn(move || publish(validator))));
        let restart = |(validator, node): (usize, Running)| {
            let before = published.lock().unwrap().len();
            eventually("another block", || published.lock().unwrap().len() > before);
            node.terminate();
            network.start(validator..validator + 1)
        };
        let restarted = running.into_iter().enumerate().map(restart).collect();
        done.store(true, Ordering::Relaxed);
        restarted
    });

    for (number, root) in published.into_inner().unwrap() {
        for validator in 0..VALIDATORS {
            let got = network.output(&format!("get {root} --timeout-ms 30000 @{validator}"));
            assert!(got.stdout == block(number, BLOCK_BYTES), "{validator} lacks {root}");
        }
    }
}

/// In virtual time, so that the deadline can be asserted. The simulator fails if a promise is broken.
#[cfg(feature = "lab")]
#[test]
fn validators_behind_nat_get_every_block_on_time() {
    let network = Network::empty();
    let scenario = include_str!("../../../../scenarios/faults/behind-nat.toml");
    fs::write(network.path("nat.toml"), scenario).unwrap();
    let printed = network.succeeds("sim nat.toml --json");
    let summary: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    assert!(summary["max_s"].as_f64().is_some_and(|seconds| seconds <= 2.0), "{summary}");
}
