//! A roster that is refused gives the node no epoch.

use std::fs;

use rustix::process::Signal;
use swell_node::{EpochFile, RosterFile};

use crate::common::{Network, Running, eventually};

/// A lone node with an epoch at `second`.
fn start(second: u64) -> (Network, Running) {
    let network = Network::init(1, "--told-slots --slot-ms 10 --retained-slots 100");
    network.succeeds(&format!("roster change net/roster.toml --at-slot {second}"));
    let running = Running::logging_to(&network.path("log"), &mut network.command("run @0"));
    eventually("the start", || network.output("status --json @0").stdout.starts_with(b"{"));
    assert_eq!(network.post(0, "/v1/slots/1", ""), 204);
    (network, running)
}

fn epochs(network: &Network) -> Vec<u64> {
    network.status(0).roster.epochs.iter().map(|it| it.first_slot).collect()
}

fn assert_refused(network: &Network, running: &Running, first_slot: u64) {
    let logged = || fs::read_to_string(network.path("log")).unwrap();
    running.signal(Signal::HUP);
    eventually("the reload", || logged().contains("reloaded"));
    assert!(logged().contains("not reloaded"), "{}", logged());
    assert!(!epochs(network).contains(&first_slot));
}

fn insert(roster: &mut RosterFile, at: usize, first_slot: u64) {
    roster.epochs.insert(at, EpochFile { first_slot, ..roster.epochs[0].clone() });
}

#[test]
fn a_new_epoch_does_not_hide_a_later_one_that_differs() {
    let (network, running) = start(50);
    network.edit_roster(|roster| {
        roster.epochs[1].seed = [7; 32];
        insert(roster, 1, 30);
    });
    assert_refused(&network, &running, 30);
}

#[test]
fn a_change_of_public_asks_for_a_restart_and_keeps_out_no_epoch() {
    let (network, running) = start(50);
    network.edit_roster(|roster| {
        roster.public = true;
        insert(roster, 2, 60);
    });
    let logged = || fs::read_to_string(network.path("log")).unwrap();
    running.signal(Signal::HUP);
    eventually("the reload", || logged().contains("reloaded"));
    assert!(logged().contains("or public than the roster's; restart it"), "{}", logged());
    assert!(epochs(&network).contains(&60) && !network.status(0).roster.public);
    let doctor = String::from_utf8(network.output("doctor @0").stdout).unwrap();
    assert!(doctor.contains("or public than the roster's"), "{doctor}");
}

#[test]
fn a_bad_entry_keeps_out_the_epochs_before_it() {
    let (network, running) = start(50);
    network.edit_roster(|roster| {
        insert(roster, 2, 60);
        insert(roster, 3, 70);
        roster.epochs[3].validators[0].address = Some("tcp://127.0.0.1:1".into());
    });
    assert_refused(&network, &running, 60);
}

#[test]
fn an_expired_epoch_still_shows_another_networks_roster() {
    let (network, running) = start(5);
    let mut slots = 2..;
    eventually("the first epoch expires", || {
        network.post(0, &format!("/v1/slots/{}", slots.next().unwrap()), "");
        epochs(&network) == [5]
    });
    network.edit_roster(|roster| {
        roster.epochs[0].seed = [7; 32];
        roster.epochs[1].first_slot = 9000;
    });
    assert_refused(&network, &running, 9000);
}

#[test]
fn no_cut_of_a_roster_changes_a_later_epoch_but_an_edit_may() {
    let network = Network::init(2, "--told-slots");
    let (path, cut) = (network.path("net/roster.toml"), network.path("cut.toml"));
    let first = fs::read(&path).unwrap().len();
    network.succeeds("roster change net/roster.toml --at-slot 20");
    let (whole, text) = (RosterFile::load(&path).unwrap(), fs::read_to_string(&path).unwrap());
    for end in first..text.len() {
        fs::write(&cut, &text[..end]).unwrap();
        assert!(RosterFile::load(&cut).ok().is_none_or(|it| whole.epochs.starts_with(&it.epochs)));
    }
    for text in [text, toml::to_string(&whole).unwrap()] {
        fs::write(&cut, text.replace("stake = 1\n", "stake = 5\n").replace('\n', "\r\n")).unwrap();
        assert_eq!(RosterFile::load(&cut).unwrap().epochs[1].validators[1].stake, 5);
    }
}

#[test]
fn an_expired_epoch_that_differs_refuses_no_roster_that_has_a_later_one_of_the_nodes() {
    let (network, running) = start(5);
    let mut slots = 2..;
    eventually("the first epoch expires", || {
        network.post(0, &format!("/v1/slots/{}", slots.next().unwrap()), "");
        epochs(&network) == [5]
    });
    network.edit_roster(|roster| roster.epochs[0].seed = [7; 32]);
    network.succeeds("roster change net/roster.toml --at-slot 9000");
    running.signal(Signal::HUP);
    let logged = || fs::read_to_string(network.path("log")).unwrap();
    eventually("the reload", || logged().contains("reloaded"));
    assert_eq!(epochs(&network), [5, 9000], "{}", logged());
}

#[test]
fn a_reload_ends_though_nobody_writes_to_the_rosters_pipe() {
    let (network, running) = start(50);
    let path = network.path("net/roster.toml");
    fs::remove_file(&path).unwrap();
    crate::sets::make_pipe(&path);
    assert_refused(&network, &running, 60);
}

#[test]
fn a_start_keeps_the_disks_first_epoch_if_the_rosters_is_cut_short() {
    let network = Network::init(3, "--told-slots");
    drop(network.start(0..3));
    let path = network.path("net/roster.toml");
    // It has no end marks, as if it had been typed.
    let whole = toml::to_string(&RosterFile::load(&path).unwrap()).unwrap();
    let (second, _) = whole.match_indices("[[epoch.validators]]").nth(1).unwrap();
    fs::write(&path, &whole[..second]).unwrap();
    let running = Running::spawn(&mut network.command("run @0"));
    eventually("the start", || network.output("status --json @0").stdout.starts_with(b"{"));
    let status = String::from_utf8(network.output("status --json @0").stdout).unwrap();
    assert!(status.contains("conflict at slot 0"), "{status}");
    assert_eq!(network.post(0, "/v1/slots/0/block", "a block"), 503);
    drop(running);

    fs::write(&path, whole).unwrap();
    network.start(0..3);
}

#[test]
fn a_reload_takes_every_future_epoch() {
    let (network, running) = start(50);
    network.edit_roster(|roster| (2..40).for_each(|at| insert(roster, at, 50 * at as u64)));
    running.signal(Signal::HUP);
    let logged = || fs::read_to_string(network.path("log")).unwrap();
    eventually("the reload", || logged().contains("reloaded"));
    assert_eq!(epochs(&network).len(), 40, "{}", logged());
}

#[test]
fn a_first_epoch_that_is_cut_short_is_refused_on_an_empty_disk() {
    let network = Network::init(3, "--told-slots");
    let path = network.path("net/roster.toml");
    let (roster, whole) = (RosterFile::load(&path).unwrap(), fs::read_to_string(&path).unwrap());
    let (first_key, end) = (whole.find("\nkey = ").unwrap(), whole.trim_end().len());
    for cut in 0..end {
        fs::write(&path, &whole[..cut]).unwrap();
        let refusal = RosterFile::load(&path).expect_err("it is taken").problem;
        assert!(cut < first_key || refusal.contains("cut short"), "{refusal}");
    }
    let start = network.output("run @0");
    assert!(String::from_utf8(start.stderr).unwrap().contains("roster.toml: it is cut short"));

    // As it was written before it had the comments, and with a list that a script has written.
    let (unmarked, list) = (toml::to_string(&roster).unwrap(), "[[epoch.validators]]");
    let (head, entries) = (whole.find(list).unwrap(), unmarked.find(list).unwrap());
    for text in [whole[..head].to_owned() + &unmarked[entries..], unmarked] {
        fs::write(&path, text).unwrap();
        assert_eq!(RosterFile::load(&path).unwrap(), roster);
    }
}

/// Four nodes take an epoch, and the old roster is put back. Some of them also have its file deleted.
fn epochs_after_withdrawal_at(nodes: std::ops::Range<usize>) -> Vec<u64> {
    let network = Network::init(4, "--told-slots");
    let roster = fs::read(network.path("net/roster.toml")).unwrap();
    network.succeeds("roster change net/roster.toml --at-slot 10");
    drop(network.start(0..4));
    fs::write(network.path("net/roster.toml"), roster).unwrap();
    let file = |node| network.path(format!("net/validator-{node}/data/10.epoch"));
    let is_withdrawn = nodes.len() > 1;
    nodes.for_each(|node| fs::remove_file(file(node)).unwrap());
    let _peers = network.start(1..4);
    // On a slow host the peers' word comes too late for the first start.
    let first = network.start(0..1);
    eventually("the peers' word", || file(0).exists() != is_withdrawn);
    drop(first);
    let _second = network.start(0..1);
    epochs(&network)
}

#[test]
fn an_old_disk_loses_an_epoch_that_over_a_third_have_withdrawn() {
    assert_eq!(epochs_after_withdrawal_at(2..4), [0]);
    assert_eq!(epochs_after_withdrawal_at(3..4), [0, 10]);
}
