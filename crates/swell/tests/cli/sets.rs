//! Validator sets and settings, through starts, reloads and the doctor.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;
use swell_node::{ConfigFile, EpochFile, RosterFile, config};

use crate::common::{Network, Running, eventually};

fn roster(network: &Network) -> RosterFile {
    RosterFile::load(&network.path("net/roster.toml")).unwrap()
}

/// Sends validator 0 a request, whose answer can be read from what this gives.
fn post(network: &Network, path: &str, body: &[u8]) -> TcpStream {
    let file = ConfigFile::load(&network.path("net/validator-0/config.toml")).unwrap();
    let (token, bytes) = (config::read_token(&file.token_file).unwrap(), body.len());
    let mut stream = TcpStream::connect(file.api).unwrap();
    let head = format!("Authorization: Bearer {token}\r\nContent-Length: {bytes}\r\n\r\n");
    write!(
        stream,
        "POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n{head}"
    )
    .unwrap();
    stream.write_all(body).unwrap();
    stream
}

fn status_of(mut stream: TcpStream) -> u16 {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

fn give(network: &Network, epoch: &EpochFile) -> u16 {
    status_of(post(network, "/v1/epochs", &serde_json::to_vec(epoch).unwrap()))
}

pub fn make_pipe(path: &std::path::Path) {
    let made = std::process::Command::new("mkfifo").args(["-m", "600"]).arg(path).status();
    assert!(made.unwrap().success());
}

fn known(network: &Network) -> Vec<u64> {
    network.status(0).roster.epochs.iter().map(|epoch| epoch.first_slot).collect()
}

#[test]
fn the_rosters_sets_and_the_chains_are_merged_in_any_order() {
    let network = Network::init(1, "--told-slots");
    let first = roster(&network).epochs.remove(0);
    let set = |first_slot| EpochFile { first_slot, ..first.clone() };
    let node = network.start(0..1).remove(0);
    assert_eq!(give(&network, &set(11)), 204);
    node.terminate();
    network.edit_roster(|roster| roster.epochs.push(set(5000)));
    let node = network.start(0..1).remove(0);
    assert_eq!([30, 20].map(|slot| give(&network, &set(slot))), [204, 409]);
    network.edit_roster(|roster| roster.epochs.insert(1, set(25)));
    node.signal(Signal::HUP);
    eventually("the reload", || known(&network) == [0, 11, 25, 30, 5000]);
    assert_eq!(give(&network, &set(30)), 204);
    node.terminate();
    network.edit_roster(|roster| roster.epochs.truncate(1));
    let _node = network.start(0..1);
    assert_eq!(known(&network), [0, 11, 25, 30, 5000]);
}

#[test]
fn the_chain_can_give_a_set_before_one_of_the_rosters_that_has_begun() {
    let network = Network::init(1, "--told-slots");
    network.succeeds("roster change net/roster.toml --at-slot 20");
    let _node = network.start(0..1);
    assert_eq!(status_of(post(&network, "/v1/slots/25", b"")), 204);
    let set = EpochFile { first_slot: 10, ..roster(&network).epochs.remove(0) };
    assert_eq!((give(&network, &set), known(&network)), (204, vec![0, 10, 20]));
}

#[test]
fn a_roster_in_a_running_nodes_data_directory_can_be_changed() {
    let network = Network::init(1, "");
    let (_node, path) = (network.start(0..1), "net/validator-0/data/roster.toml");
    fs::copy(network.path("net/roster.toml"), network.path(path)).unwrap();
    let _change =
        Running::spawn(&mut network.command(&format!("roster change {path} --at-slot 900")));
    eventually("the change", || RosterFile::load(&network.path(path)).unwrap().epochs.len() == 2);
}

#[test]
fn a_reload_says_which_changes_it_has_not_taken() {
    let network = Network::init(1, "--told-slots --retained-slots 100");
    let log = network.path("log");
    let node = Running::logging_to(&log, &mut network.command("run @0"));
    network.succeeds("status --wait-ready 60 @0");
    // That is the default's number, but the default also has its ten minutes.
    network.edit_roster(|roster| roster.retained_slots = None);
    network.set_ceilings(0..1, 50.0);
    node.signal(Signal::HUP);
    let logged = || fs::read_to_string(&log).unwrap();
    eventually("the reload", || logged().contains("reloaded"));
    assert!(logged().contains("not reloaded") && logged().contains("the config has changed"));
    assert!(!network.output("doctor @0").status.success());
}

#[test]
fn a_reload_and_the_doctor_say_that_a_new_token_or_key_takes_a_restart() {
    for secret in ["token", "key"] {
        let network = Network::init(1, "");
        let log = network.path("log");
        let node = Running::logging_to(&log, &mut network.command("run @0"));
        network.succeeds("status --wait-ready 60 @0");
        fs::write(network.path(format!("net/validator-0/{secret}")), "ab".repeat(32)).unwrap();
        node.signal(Signal::HUP);
        let logged = || fs::read_to_string(&log).unwrap();
        eventually("the reload", || logged().contains("reloaded"));
        assert!(logged().contains(&format!("the {secret} has changed")), "{}", logged());
        let said = String::from_utf8(network.output("doctor @0").stdout).unwrap();
        assert!(said.contains(&format!("running with another {secret}")), "{said}");
    }
}

#[test]
fn the_fingerprints_of_an_earlier_release_match_a_retention_that_has_the_defaults_number() {
    let network = Network::init(1, "--told-slots");
    let _node = network.start(0..1);
    let status = network.output("status --json @0").stdout;
    let mut prints = serde_json::from_slice::<serde_json::Value>(&status).unwrap()["roster"].take();
    // Those releases print a retention by its number alone.
    prints.as_object_mut().unwrap().retain(|name, _| ["settings", "epochs"].contains(&&name[..]));
    let prints: swell_node::status::RosterPrints = serde_json::from_value(prints).unwrap();
    let with = |retained| RosterFile { retained_slots: Some(retained), ..roster(&network) };
    assert_eq!(prints.compare(&with(100)), Ok(()));
    assert!(prints.compare(&with(101)).is_err());
}

#[test]
fn a_reload_takes_new_epochs_beside_a_raised_limit_on_blocks() {
    let network = Network::init(1, "--told-slots");
    let node = network.start(0..1).remove(0);
    network.edit_roster(|roster| roster.max_block_bytes += 1000);
    network.succeeds("roster change net/roster.toml --at-slot 10");
    node.signal(Signal::HUP);
    eventually("the reload", || known(&network) == [0, 10]);
}

#[test]
fn the_doctor_fails_what_a_start_refuses() {
    let network = Network::init(1, "");
    let monitor = format!("--monitor 0.0.0.0:{}", network.port);
    for flags in ["--other-followers 300", "--coding-threads 2000", "--tick-us 2000000", &monitor] {
        assert!(!network.output(&format!("run {flags} @0")).status.success());
        assert!(!network.output(&format!("doctor {flags} @0")).status.success(), "{flags}");
    }
    network.succeeds("doctor @0");
}

#[test]
fn the_doctor_goes_by_the_sets_that_the_chain_has_given() {
    let network = Network::init(2, "--told-slots");
    let mut joined = roster(&network).epochs.remove(0);
    (joined.first_slot, _) = (3, joined.validators.pop());
    network.edit_roster(|roster| _ = roster.epochs[0].validators.remove(0));
    let node = Running::spawn(&mut network.command("run @0"));
    eventually("the start", || network.path("net/validator-0/data/0.epoch").exists());
    assert_eq!(give(&network, &joined), 204);
    assert_eq!(status_of(post(&network, "/v1/slots/3", b"")), 204);
    network.succeeds("status --wait-ready 60 @0");
    network.succeeds("doctor @0");
    node.terminate();
    network.succeeds("doctor @0");
}

#[test]
fn the_doctor_does_not_fail_a_peer_that_is_silent_for_as_long_as_its_cap_can_make_it() {
    let network = Network::init(2, "--told-slots");
    let other = Running::spawn(&mut network.command("run @1"));
    eventually("its start", || network.output("status @1").stdout.len() > 100);
    other.signal(Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(6));
            other.signal(Signal::CONT);
        });
        assert!(network.succeeds("doctor @0").contains("1 of 1 answer"));
    });
}

#[test]
fn the_doctor_does_not_fail_a_validator_that_leaves() {
    let network = Network::init(2, "--told-slots");
    let key = roster(&network).epochs[0].validators[0].key;
    network.succeeds(&format!("roster change net/roster.toml --remove {key} --at-slot 900"));
    let _other = Running::spawn(&mut network.command("run @1"));
    eventually("its start", || network.output("status @1").stdout.len() > 100);
    assert!(network.succeeds("doctor @0").contains("in no set from slot 900 on"));
}

#[test]
fn a_reload_takes_every_epoch_though_the_disk_takes_none() {
    let network = Network::init(1, "--told-slots");
    let node = network.start(0..1).remove(0);
    let file = |name: &str| network.path("net/validator-0/data").join(name);
    let names = ["10.epoch", "10.spare.epoch"];
    names.iter().for_each(|name| fs::create_dir(file(name)).unwrap());
    for slot in [10, 20] {
        network.succeeds(&format!("roster change net/roster.toml --at-slot {slot}"));
    }
    node.signal(Signal::HUP);
    eventually("the reload", || known(&network) == [0, 10, 20]);
    names.iter().for_each(|name| fs::remove_dir(file(name)).unwrap());
    eventually("the writes", || file("20.epoch").exists());
}

#[test]
fn changes_of_the_roster_at_once_all_count() {
    let network = Network::init(9, "");
    let remove = |validator: &swell_node::Validator| {
        let line = format!("roster change net/roster.toml --remove {}", validator.key);
        network.command(&line).stdout(std::process::Stdio::null()).spawn().unwrap()
    };
    let changes = Vec::from_iter(roster(&network).epochs[0].validators[1..].iter().map(remove));
    assert!(changes.into_iter().all(|mut change| change.wait().unwrap().success()));
    assert_eq!(roster(&network).epochs.last().unwrap().validators.len(), 1);
}

#[test]
fn a_reload_while_a_start_reads_its_files_does_not_kill_the_node() {
    let network = Network::init(1, "");
    let (config, pipe) = (network.path("net/validator-0/config.toml"), network.path("pipe"));
    let real = ConfigFile::load(&config).unwrap().key_file;
    make_pipe(&pipe);
    let node = Running::spawn(&mut network.command("run --key-file pipe @0"));
    // It opens once the node has begun to read.
    let mut key = fs::OpenOptions::new().write(true).open(&pipe).unwrap();
    fs::remove_file(&pipe).unwrap();
    node.signal(Signal::HUP);
    key.write_all(&fs::read(real).unwrap()).unwrap();
    drop(key);
    network.succeeds("status --wait-ready 60 @0");
    node.terminate();
}

#[test]
fn the_api_answers_while_a_reload_reads_the_roster() {
    let network = Network::init(1, "--told-slots");
    let (node, path) = (network.start(0..1).remove(0), network.path("net/roster.toml"));
    fs::remove_file(&path).unwrap();
    make_pipe(&path);
    node.signal(Signal::HUP);
    let _reading = fs::OpenOptions::new().write(true).open(&path).unwrap();
    let answer = post(&network, "/v1/slots/3", b"");
    answer.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    assert_eq!(status_of(answer), 204);
    node.terminate();
}

#[test]
fn a_stop_waits_for_a_block_that_is_being_encoded() {
    let network = Network::init(1, "--told-slots");
    let node = network.start(0..1).remove(0);
    let guard = || fs::read(network.path("net/validator-0/data/guard")).unwrap();
    let (before, mut block) = (guard(), vec![0; 16_000_000]);
    blake3::Hasher::new().finalize_xof().fill(&mut block);
    let answer = post(&network, "/v1/slots/0/block", &block);
    // The slot is reserved as the encoding begins.
    while guard() == before {
        std::thread::yield_now();
    }
    node.terminate();
    assert_eq!(status_of(answer), 200);
}
