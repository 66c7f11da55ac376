//! `swell roster` catches an operator's mistakes before they reach a validator.

use crate::common::Network;
use swell_node::RosterFile;

fn join(network: &Network, name: &str, address: &str) {
    network.succeeds(&format!("join --out {name} --address {address}"));
}

fn roster(network: &Network) -> RosterFile {
    RosterFile::load(&network.path("roster.toml")).unwrap()
}

/// A roster of the validators `a` and `b`.
fn two_validators() -> Network {
    let network = Network::empty();
    join(&network, "a", "192.0.2.1:7400");
    join(&network, "b", "[2001:db8::1]:7400");
    network.succeeds("roster new roster.toml a/entry.toml b/entry.toml");
    network
}

#[test]
fn an_address_that_is_taken_or_cannot_be_dialled_is_refused() {
    let network = two_validators();
    for (name, address, advice) in [
        ("c", "192.0.2.1:7400", "give each its own"),
        ("d", "[2001:db8:0::1]:7400", "give each its own"),
        ("e", "0.0.0.0:7400", "only for listening"),
        ("f", "[::]:7400", "only for listening"),
    ] {
        // `join` refuses some of these itself, so the entry is written by hand.
        network.succeeds(&format!("join --out {name} --behind-nat"));
        let entry = network.path(name).join("entry.toml");
        let text = std::fs::read_to_string(&entry).unwrap();
        std::fs::write(entry, format!("{text}address = '{address}'\n")).unwrap();
        let entries = format!("a/entry.toml b/entry.toml {name}/entry.toml");
        network.fails(&format!("roster new other.toml {entries}"), advice);
        network.fails(&format!("roster change roster.toml --add {name}/entry.toml"), advice);
    }
    // A validator may take over the address of one that leaves.
    let leaving = roster(&network).epochs[0].validators[0].key;
    network.succeeds(&format!("roster change roster.toml --remove {leaving} --add c/entry.toml"));
}

#[test]
fn a_validator_can_be_removed_by_the_short_key_that_doctor_prints() {
    let network = two_validators();
    let validators = roster(&network).epochs[0].validators.clone();
    let key = validators[0].key;
    network.fails(&format!("roster change roster.toml --remove {key:.3}"), "at least 8 digits");
    network.succeeds(&format!("roster change roster.toml --remove {key:.12}"));
    assert_eq!(roster(&network).epochs[1].validators[..], validators[1..]);
    network.fails(&format!("roster change roster.toml --remove {key:.12}"), "not in the newest");
}

#[test]
fn a_change_that_changes_nothing_adds_no_epoch() {
    let network = two_validators();
    for options in ["", "--add a/entry.toml", "--add a/entry.toml --at-slot 500"] {
        let said = network.succeeds(&format!("roster change roster.toml {options}"));
        assert!(said.contains("Nothing changes"), "{said}");
        assert_eq!(roster(&network).epochs.len(), 1);
    }
    network.succeeds("roster change roster.toml --at-slot 500");
    assert_eq!(roster(&network).epochs.len(), 2, "a slot alone asks for a new deal");
}

/// Runs a command that no write to a file can succeed for.
fn fails_to_write(network: &Network, line: &str) {
    let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {line}");
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_swell")]).current_dir(network.path(""));
    let output = shell.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write"), "{output:?}");
}

#[test]
fn a_write_that_fails_leaves_the_old_roster_and_no_empty_key() {
    let network = two_validators();
    fails_to_write(&network, "roster change roster.toml --at-slot 500");
    assert_eq!(roster(&network).epochs.len(), 1);
    fails_to_write(&network, "join --out c --behind-nat");
    assert_eq!(network.path("c").read_dir().unwrap().count(), 0);
}

#[test]
fn a_changed_roster_keeps_its_mode_and_the_link_to_it() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let (network, mode) = (two_validators(), std::fs::Permissions::from_mode(0o100_640));
    std::fs::set_permissions(network.path("roster.toml"), mode.clone()).unwrap();
    symlink("roster.toml", network.path("link.toml")).unwrap();
    network.succeeds("roster change link.toml --at-slot 500");
    assert_eq!(roster(&network).epochs.len(), 2);
    assert_eq!(network.path("roster.toml").metadata().unwrap().permissions(), mode);
}

fn newest(network: &Network) -> swell_node::EpochFile {
    roster(network).epochs.pop().unwrap()
}

#[test]
fn a_change_gives_notice_by_the_clock_and_says_when_it_begins() {
    for (slot_ms, options, least_ms) in
        [(50, "", 600_000), (60_000, "", 5_940_000), (400, "--in 24h", 86_400_000)]
    {
        let network = Network::empty();
        join(&network, "a", "192.0.2.1:7400");
        join(&network, "b", "192.0.2.2:7400");
        network.succeeds(&format!("roster new roster.toml a/entry.toml --slot-ms {slot_ms}"));
        let before = swell_node::unix_ms();
        let said =
            network.succeeds(&format!("roster change roster.toml --add b/entry.toml {options}"));
        let at_ms =
            roster(&network).genesis_unix_ms.unwrap() + newest(&network).first_slot * slot_ms;
        assert!((before..=swell_node::unix_ms() + slot_ms).contains(&(at_ms - least_ms)));
        let at = std::time::UNIX_EPOCH + std::time::Duration::from_millis(at_ms);
        assert!(said.contains(&humantime::format_rfc3339_seconds(at).to_string()), "{said}");
        network.fails("roster change roster.toml --in 24", "unit");
    }
    let told = Network::init(1, "--told-slots");
    told.fails("roster change net/roster.toml --in 1h", "give --at-slot");
}

#[test]
fn a_change_keeps_the_turns_of_those_who_stay() {
    let network = Network::empty();
    for (at, name) in ["a", "b", "c", "d"].into_iter().enumerate() {
        join(&network, name, &format!("192.0.2.{at}:7400"));
    }
    let turns = "--schedule 2,0,1,2 --slots-per-turn 4";
    network.succeeds(&format!(
        "roster new roster.toml a/entry.toml b/entry.toml c/entry.toml {turns}"
    ));
    let [a, b, c] = [0, 1, 2].map(|at| newest(&network).validators[at].key);
    let change = |options: &str| {
        network.succeeds(&format!("roster change roster.toml {options}"));
        (newest(&network).schedule, newest(&network).slots_per_turn.unwrap().get())
    };
    assert_eq!(change(&format!("--remove {a} --add d/entry.toml")), (Some(vec![1, 0, 1]), 4));
    network.fails(&format!("roster change roster.toml --remove {b} --remove {c}"), "--by-stake");
    assert_eq!(change("--schedule 2,0"), (Some(vec![2, 0]), 4));
    assert_eq!(change("--by-stake --slots-per-turn 2"), (None, 2));
}

#[test]
fn stakes_come_from_each_form_of_a_cometbft_list() {
    use serde_json::json;
    let network = Network::empty();
    let keys = ["AQ", "Ag", "Aw", "BA"].map(|start| format!("{start}{}=", "A".repeat(41)));
    for (name, id) in [("a", "alice"), ("b", "0xbb"), ("c", &keys[2])] {
        network.succeeds(&format!("join --out {name} --behind-nat --consensus {id}"));
    }
    let list = |power: &str, key: &str| {
        let members =
            [("alice", "AA"), ("", "BB"), ("", "CC"), ("dave", "DD")].into_iter().enumerate();
        Vec::from_iter(members.map(|(at, (name, address))| {
            let stake = (10 + at).to_string();
            json!({ "name": name, "address": address, "pub_key": { key: keys[at] }, power: stake })
        }))
    };
    let (genesis, rpc) = (list("power", "value"), list("voting_power", "value"));
    let write = |name, json: serde_json::Value| {
        std::fs::write(network.path(name), json.to_string()).unwrap()
    };
    let new = "roster new roster.toml c/entry.toml a/entry.toml b/entry.toml --stakes 1.json";
    let stakes = || Vec::from_iter(newest(&network).validators.iter().map(|it| it.stake));
    for form in [
        json!({ "validators": genesis }),
        json!({ "consensus": { "validators": genesis } }),
        json!({ "result": { "validators": rpc, "total": "4" } }),
        json!({ "validators": list("voting_power", "key"), "pagination": { "total": "4" } }),
    ] {
        write("1.json", form);
        let warning = String::from_utf8(network.output(new).stderr).unwrap();
        assert!(warning.contains("dave") && warning.contains("left out"), "{warning}");
        assert_eq!(stakes(), [12, 10, 11]);
        std::fs::remove_file(network.path("roster.toml")).unwrap();
    }
    write("1.json", json!({ "validators": genesis[1..] }));
    network.fails(new, "has no \"alice\"");
    write("1.json", json!({ "result": { "validators": rpc[..3], "total": "4" } }));
    write("2.json", json!({ "result": { "validators": rpc[3..], "total": "4" } }));
    network.fails(new, "3 of 4");
    network.succeeds(&format!("{new} --stakes 2.json"));

    let mut later = genesis;
    later[0]["power"] = 70.into();
    write("1.json", json!(later));
    let change = "roster change roster.toml --stakes 1.json --add a/entry.toml --add b/entry.toml";
    network.fails(change, "give its entry");
    network.succeeds(&format!("{change} --add c/entry.toml"));
    assert_eq!(stakes(), [12, 70, 11]);
}

#[test]
fn a_builder_with_no_stake_holds_several_slots_in_a_row() {
    let network = Network::init(3, "--told-slots --schedule 0,2 --slots-per-turn 3");
    network.edit_roster(|roster| roster.epochs[0].validators[2].stake = 0);
    let _running = network.start(0..3);
    for slot in 2..=6 {
        (0..3)
            .for_each(|node| assert_eq!(network.post(node, &format!("/v1/slots/{slot}"), ""), 204));
        std::fs::write(network.path("block"), vec![slot; 50_000]).unwrap();
        let publish = format!("publish block --slot {slot} --wait --timeout-ms 60000 @2");
        if (3..6).contains(&slot) {
            let root = network.succeeds(&publish);
            let got = network.output(&format!("get {root} --timeout-ms 60000 @1"));
            assert!(got.stdout == [slot; 50_000]);
        } else {
            network.fails(&publish, "is not this validator's");
        }
    }
}

#[test]
fn an_epoch_that_names_its_last_slot_is_added_and_followed_though_no_stake_changes() {
    let network = two_validators();
    let change = "roster change roster.toml --add a/entry.toml --add b/entry.toml";
    for options in ["--at-slot 500 --last-slot 509", "--last-slot 519", ""] {
        network.succeeds(&format!("{change} {options}"));
    }
    let slots = roster(&network).epochs.into_iter().map(|it| (it.first_slot, it.last_slot));
    assert!(slots.eq([(0, None), (500, Some(509)), (510, Some(519)), (520, None)]));
}
