//! `swell testnet`, as a user runs it: a few real processes, small blocks and a lax deadline.

#![cfg(all(feature = "lab", target_os = "linux"))]

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;

/// At 8 Mbps a block takes at least 0.2 s to come down a link.
const SCENARIO: &str = r#"
warm_up_s = 2

[validators]
count = 6
classes = [{ name = "home", mbps = 8 }]

[network]
regions = "world"
loss = { rate = 0.02 }

[blocks]
count = 2
size_mb = 0.2

[expect]
deadline_s = 10
"#;

/// A directory with a scenario in it, in which testnets keep their data and their results.
struct Bench(tempfile::TempDir);

impl Bench {
    fn new(events: &str) -> Self {
        let bench = Self(tempfile::tempdir().unwrap());
        fs::write(bench.path("small.toml"), format!("{SCENARIO}{events}")).unwrap();
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start(&self, more: &[&str]) -> Child {
        let mut command = swell(self.0.path());
        command.args(["testnet", "small.toml", "--json", "--out", "out", "--data", "data"]);
        command.args(more).spawn().unwrap()
    }

    /// The ids of the validators that are running.
    fn validators(&self) -> Vec<String> {
        let data = self.path("data").canonicalize().unwrap().display().to_string();
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let ours = processes.filter(|process| {
            fs::read_to_string(process.path().join("cmdline"))
                .is_ok_and(|line| line.contains(&data))
        });
        ours.map(|process| process.file_name().into_string().unwrap()).collect()
    }

    fn assert_nothing_is_left(&self) {
        assert_eq!(self.validators(), [""; 0]);
        assert_eq!(fs::read_dir(self.path("data")).unwrap().count(), 0);
    }
}

fn swell(dir: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_swell"));
    command.current_dir(dir).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Reads a harness's progress as far as a line that contains `text`.
fn await_line(harness: &mut Child, text: &str) {
    let mut lines = BufReader::new(harness.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(text)), "it never said {text:?}");
}

fn signal(name: &str, id: &str) {
    let sent = Command::new("sh").args(["-c", &format!("kill -{name} {id}")]).status();
    assert!(sent.unwrap().success());
}

fn printed(output: &Output) -> String {
    [&output.stderr, &output.stdout].map(|bytes| String::from_utf8_lossy(bytes)).concat()
}

/// The summary of a run in which every live validator had every block, no sooner than it could.
fn delivered(harness: Child) -> Value {
    let output = harness.wait_with_output().unwrap();
    let text = printed(&output);
    assert!(output.status.success(), "{text}");
    let summary: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!((&summary["undelivered"], &summary["violations"]), (&0.into(), &0.into()), "{text}");
    assert!(summary["p50_s"].as_f64().unwrap() > 0.2, "{text}");
    assert!(summary["download_mean"].as_f64().unwrap() > 1.0, "{text}");
    for promise in ["P1c", "P2a", "P4", "P5a"] {
        let tested = |name: &String| promise.starts_with(name.as_str());
        let promises = summary["promises"].as_object().unwrap();
        assert!(promises.iter().any(|(name, status)| tested(name) && status == "held"), "{text}");
    }
    summary
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn two_testnets_at_once_each_deliver_every_block_and_leave_nothing() {
    let benches = [Bench::new(""), Bench::new("")];
    let harnesses = [benches[0].start(&[]), benches[1].start(&["--stretch", "1.5"])];
    for (bench, harness) in benches.iter().zip(harnesses) {
        assert_eq!(delivered(harness)["pairs"], 10);
        bench.assert_nothing_is_left();
        assert!(bench.path("out/summary.json").exists());
    }
}

/// If each block were charged with its whole window, the mean would be over 4.5.
#[test]
#[ignore = "long: .ci/run runs it"]
fn a_harness_that_wakes_late_does_not_count_what_follows_a_window() {
    // With no declared rate, the proposer measures its link as soon as its cap has ended.
    let bench = Bench::new("");
    let scenario = SCENARIO.replace("mbps = 8", "mbps = 100, declared = false");
    fs::write(bench.path("small.toml"), format!("tail_s = 12{scenario}")).unwrap();
    let mut harness = bench.start(&["--blocks", "1"]);
    await_line(&mut harness, "answered at");
    signal("STOP", &harness.id().to_string());
    std::thread::sleep(Duration::from_secs(10));
    signal("CONT", &harness.id().to_string());
    let text = printed(&harness.wait_with_output().unwrap());
    let summary: Value = serde_json::from_str(text.lines().last().unwrap()).expect(&text);
    assert_eq!(summary["promises"]["P4"], "held", "{text}");
}

#[test]
fn short_slots_do_not_multiply_the_traffic_of_a_block() {
    let bench = Bench::new("[node]\nslot_s = 0.6");
    let text = printed(&bench.start(&["--blocks", "8"]).wait_with_output().unwrap());
    let summary: Value = serde_json::from_str(text.lines().last().unwrap()).expect(&text);
    assert!((1.0..3.0).contains(&summary["download_mean"].as_f64().unwrap()), "{text}");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn custody_survives_a_power_cut_and_a_cut_off_node_catches_up() {
    let bench = Bench::new(
        r#"
        [[events]]
        at_s = 4.5
        do = "power-loss"
        who = { list = [0] }
        for_s = 1

        [[events]]
        at_s = 5
        do = "partition"
        who = { list = [1] }
        for_s = 4
        "#,
    );
    delivered(bench.start(&[]));
    bench.assert_nothing_is_left();
    let history = fs::read_to_string(bench.path("out/history-0.jsonl")).unwrap();
    let records = history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let answers = records.filter(|r| r["node"] == 1 && r["answer"]["available"].is_object());
    let times: Vec<_> = answers.map(|record| record["t_s"].as_f64().unwrap()).collect();
    assert_eq!(times.len(), 2);
    assert!(times[1] > 6.0 + 9.0, "the second block came through the partition, at {}", times[1]);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn machines_share_a_run_and_check_merges_their_parts() {
    let bench = Bench::new("");
    let start_at = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6).to_string();
    // An address of this process's own, so that other copies of this test keep out of its way.
    let host = std::net::Ipv4Addr::from_bits(127 << 24 | 1 << 23 | std::process::id());
    let hosts = format!("{host},{host}");
    let machines = ["0", "1"]
        .map(|index| bench.start(&["--hosts", &hosts, "--index", index, "--start-at", &start_at]));
    for machine in machines {
        let output = machine.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", printed(&output));
    }
    let summary =
        delivered(swell(bench.0.path()).args(["check", "out", "--json"]).spawn().unwrap());
    assert_eq!(summary["pairs"], 10);
    assert!(summary["clock_error_s"].is_number());
    bench.assert_nothing_is_left();
}

#[test]
fn the_python_client_publishes_and_reads_back_on_a_kept_testnet() {
    let bench = Bench::new("");
    let mut harness = bench.start(&["--keep", "--blocks", "1"]);
    await_line(&mut harness, "still up");
    let client = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/client.py");
    let output = Command::new("python3").arg(client).arg(bench.path("out/nodes.json")).output();
    signal("INT", &harness.id().to_string());
    harness.wait().unwrap();
    let output = output.expect("this test needs python3");
    let text = printed(&output);
    assert!(output.status.success(), "{text}");
    for claim in ["is available", "all 6 validators returned the same", "is missing"] {
        assert!(text.contains(claim), "{text}");
    }
    bench.assert_nothing_is_left();
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn running_nodes_take_a_new_validator_set_and_remember_it() {
    let change = "[[epochs]]\nslot = 1\nnotice_s = 7\njoin = 1\nleave = { list = [0] }\n";
    let restart = "[[events]]\nat_s = 4.5\ndo = 'stop'\nwho = { list = [1] }\nfor_s = 0.5\n";
    let summary = delivered(Bench::new(&[change, restart].concat()).start(&[]));
    assert!(summary["pairs"].as_u64() >= Some(7));
}

#[test]
fn ctrl_c_leaves_nothing_and_is_not_a_pass() {
    let bench = Bench::new("");
    let mut harness = bench.start(&[]);
    await_line(&mut harness, "ready");
    assert_eq!(bench.validators().len(), 6);
    signal("INT", &harness.id().to_string());
    let output = harness.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", printed(&output));
    bench.assert_nothing_is_left();
}

#[test]
fn a_killed_harness_takes_even_frozen_validators_with_it() {
    let bench = Bench::new("");
    let mut harness = bench.start(&[]);
    await_line(&mut harness, "ready");
    signal("STOP", &bench.validators()[0]);
    harness.kill().unwrap();
    harness.wait().unwrap();
    let began = Instant::now();
    while !bench.validators().is_empty() {
        assert!(began.elapsed() < Duration::from_secs(60), "validators outlived their harness");
        std::thread::sleep(Duration::from_millis(20));
    }
    // The next run clears away its data, even one that cannot start.
    let taken = UdpSocket::bind("0.0.0.0:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    let output = bench.start(&["--port", &port]).wait_with_output().unwrap();
    assert!(printed(&output).contains("give another --port"), "{}", printed(&output));
    bench.assert_nothing_is_left();
}

#[test]
fn a_validator_that_dies_unasked_fails_the_run() {
    let bench = Bench::new("");
    let mut harness = bench.start(&["--blocks", "1"]);
    await_line(&mut harness, "ready");
    signal("KILL", &bench.validators()[0]);
    let output = harness.wait_with_output().unwrap();
    assert!(!output.status.success() && printed(&output).contains("crashed"));
}

#[test]
fn a_kept_testnet_serves_other_clients_until_ctrl_c() {
    let bench = Bench::new("");
    let mut harness = bench.start(&["--blocks", "1", "--keep"]);
    await_line(&mut harness, "still up");
    let nodes: Value =
        serde_json::from_slice(&fs::read(bench.path("out/nodes.json")).unwrap()).unwrap();
    let status = ["status", "--config", nodes[5]["config"].as_str().unwrap()];
    let output = swell(bench.0.path()).args(status).output().unwrap();
    signal("INT", &harness.id().to_string());
    assert!(output.status.success(), "{}", printed(&output));
    delivered(harness);
    bench.assert_nothing_is_left();
}

/// Which half of this runs depends on whether the machine has root, iproute2 and nftables.
#[test]
fn kernel_links_carry_blocks_or_say_what_they_need() {
    let bench = Bench::new("");
    let probe = "unshare --net sh -c 'ip link add type veth && nft add table ip t \
                 && tc qdisc add dev veth0 root tbf rate 1mbit burst 9000 limit 9000'";
    let possible = Command::new("sh").args(["-c", probe]).output().unwrap().status.success();
    let harness = bench.start(&["--links", "kernel", "--blocks", "1"]);
    if possible {
        let summary = delivered(harness);
        assert_eq!(summary["runner"], "kernel_testnet");
        // The block crosses the line five times, in over a hundred packets each.
        assert!(summary["delay_line"]["packets"].as_u64().unwrap() > 500, "{summary}");
    } else {
        let text = printed(&harness.wait_with_output().unwrap());
        assert!(text.contains("as root") || text.contains("iproute2 and nftables"), "{text}");
    }
    bench.assert_nothing_is_left();
}

#[test]
fn the_first_proposer_gets_no_memory_ready_on_a_guess_at_its_link() {
    let bench = Bench::new("");
    let unmeasured = SCENARIO.replace("mbps = 8 }", "mbps = 8, declared = false }");
    fs::write(bench.path("small.toml"), unmeasured).unwrap();
    let summary = delivered(bench.start(&[]));
    let usual_mb = summary["footprints"][0]["rss_mb"].as_f64().unwrap();
    assert!(summary["rss_mb_max"].as_f64().unwrap() < usual_mb + 20.0, "{summary}");
}
