//! The demonstration, judged afresh from the logs that its validators leave.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use serde_json::Value;

const VALIDATORS: usize = 16;

/// Each test takes all of a small machine.
static ALONE: Mutex<()> = Mutex::new(());

#[test]
fn every_validator_finalises_the_same_blocks_through_a_crash_and_never_a_crooked_one() {
    let _alone = ALONE.lock();
    let scratch = tempfile::tempdir().unwrap();
    let out = scratch.path().join("out");
    let run = Command::new(env!("CARGO_BIN_EXE_swell-chain")).arg("--out").arg(&out).output();
    let run = run.unwrap();
    let said = String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into_owned();
    assert!(run.status.success(), "{said}");
    assert!(said.contains("Killing") && said.contains("Restarting"), "{said}");

    let entries = |index: usize, kind: &str| -> Vec<Value> {
        let log = fs::read_to_string(out.join(format!("{index}/log.jsonl"))).unwrap();
        let entries = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        entries.filter(|entry| entry["type"] == kind).collect()
    };
    let bytes = |entry: &Value| entry["bytes"].as_u64().unwrap();
    let is_full = |block: &Value| bytes(block) >= 3_000_000;
    let chains: Vec<_> = (0..VALIDATORS).map(|index| entries(index, "finalised")).collect();
    let longest = chains.iter().max_by_key(|chain| chain.len()).unwrap();
    for (index, chain) in chains.iter().enumerate() {
        let full = chain.iter().filter(|block| is_full(block)).count();
        assert!(full >= 20, "validator {index} fell behind:\n{said}");
        assert!(longest.starts_with(chain), "validator {index} has other blocks");
    }
    assert!(longest.is_sorted_by(|a, b| a["view"].as_u64() < b["view"].as_u64()));
    // A block may be short only by the advice that its leader got.
    let advice = Vec::from_iter((0..VALIDATORS).flat_map(|index| entries(index, "advised")));
    for block in longest.iter().filter(|block| !is_full(block)) {
        let excuses = |it: &Value| it["view"] == block["view"] && bytes(it) <= bytes(block);
        assert!(advice.iter().any(excuses), "{block} is short");
    }

    let roots = |kind: &str| -> BTreeSet<String> {
        let all = (0..VALIDATORS).flat_map(|index| entries(index, kind));
        all.map(|entry| entry["root"].to_string()).collect()
    };
    let (poisoned, rejected) = (roots("poisoned"), roots("rejected"));
    assert!(!rejected.is_empty(), "no crooked block was put to the vote:\n{said}");
    assert!(rejected.is_subset(&poisoned), "an honest block was found invalid");
    assert!(roots("finalised").is_disjoint(&poisoned), "a crooked block was finalised");
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn finalised(out: &Path, index: usize) -> Vec<Value> {
    let log = fs::read_to_string(out.join(format!("{index}/log.jsonl"))).unwrap_or_default();
    let entries = log.lines().map_while(|line| serde_json::from_str::<Value>(line).ok());
    entries.filter(|entry| entry["type"] == "finalised").collect()
}

/// With Swell's data gone, every block is like one that was not saved in time, or that has expired.
#[test]
fn a_crash_of_everybody_loses_no_block_even_if_swell_has_none_of_them() {
    const COUNT: usize = 7;
    let _alone = ALONE.lock();
    let scratch = tempfile::tempdir().unwrap();
    let (out, network) = (scratch.path().join("out"), scratch.path().join("network.toml"));
    let scenario = format!(
        "validators = {{ count = {COUNT}, classes = [{{ name = 'all', mbps = 100 }}] }}
         node.slot_s = 0.5
         blocks.size_mb = 0.1"
    );
    fs::write(&network, scenario).unwrap();
    let program = || Command::new(env!("CARGO_BIN_EXE_swell-chain"));
    // The demonstration ends by killing every validator.
    let run = program().arg(&network).args(["--blocks", "10", "--out"]).arg(&out).output().unwrap();
    assert!(run.status.success(), "{run:?}");
    let before = (0..COUNT).map(|index| finalised(&out, index)).max_by_key(Vec::len).unwrap();

    for index in 0..COUNT {
        fs::remove_dir_all(out.join(format!("{index}/swell"))).unwrap();
    }
    // One has been away all along, and another has a torn entry.
    fs::remove_file(out.join("0/log.jsonl")).unwrap();
    fs::remove_dir_all(out.join("0/blocks")).ok();
    let mut log = fs::File::options().append(true).open(out.join("1/log.jsonl")).unwrap();
    log.write_all(b"{\"type\":\"fina").unwrap();
    // A third has lost its ledger, and a bit of its first block.
    fs::remove_file(out.join("2/log.jsonl")).unwrap();
    let first = out.join("2/blocks").join(before[0]["root"].as_str().unwrap());
    let mut block = fs::read(&first).unwrap();
    *block.last_mut().unwrap() ^= 1;
    fs::write(first, block).unwrap();

    let start = |index: usize| {
        let numbers = [index.to_string(), std::process::id().to_string()];
        Process(program().arg("validator").arg(&out).args(numbers).spawn().unwrap())
    };
    let _running = Vec::from_iter((0..COUNT).map(start));
    let give_up_at = Instant::now() + Duration::from_secs(180);
    for index in 0..COUNT {
        while finalised(&out, index).len() < before.len() + 2 {
            assert!(Instant::now() < give_up_at, "the ledger of validator {index} has stopped");
            std::thread::sleep(Duration::from_millis(100));
        }
        assert!(finalised(&out, index).starts_with(&before), "validator {index} has other blocks");
    }
}
