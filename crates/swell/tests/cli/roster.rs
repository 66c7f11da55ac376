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
        join(&network, name, address);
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
    assert_eq!(roster(&network).epochs[1].validators, validators[1..]);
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
