//! The demonstration, judged afresh from the logs that its validators leave.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use serde_json::Value;

const VALIDATORS: usize = 16;

#[test]
fn every_validator_finalises_the_same_blocks_through_a_crash_and_never_a_crooked_one() {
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
    let chains: Vec<_> = (0..VALIDATORS).map(|index| entries(index, "finalised")).collect();
    let longest = chains.iter().max_by_key(|chain| chain.len()).unwrap();
    for (index, chain) in chains.iter().enumerate() {
        assert!(chain.len() >= 20, "validator {index} fell behind:\n{said}");
        assert!(longest.starts_with(chain), "validator {index} has other blocks");
    }
    assert!(longest.is_sorted_by(|a, b| a["view"].as_u64() < b["view"].as_u64()));
    assert!(longest.iter().all(|block| block["bytes"].as_u64() >= Some(3_000_000)));

    let roots = |kind: &str| -> BTreeSet<String> {
        let all = (0..VALIDATORS).flat_map(|index| entries(index, kind));
        all.map(|entry| entry["root"].to_string()).collect()
    };
    let (poisoned, rejected) = (roots("poisoned"), roots("rejected"));
    assert!(!rejected.is_empty(), "no crooked block was put to the vote:\n{said}");
    assert!(rejected.is_subset(&poisoned), "an honest block was found invalid");
    assert!(roots("finalised").is_disjoint(&poisoned), "a crooked block was finalised");
}
