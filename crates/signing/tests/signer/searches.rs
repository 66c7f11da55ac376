//! The sequences of actions that [the model](super::model) is checked for.

use swell_types::GuardMode::{Local, Peers};

use super::model::Action::{self, *};
use super::model::{Cast, check_among};
use super::shared::SHARED;

/// A lease and its revocation fit in this time.
const LONG: Action = Ticks(100);

fn check(prologue: &'static [Action], actions: &'static [Action], depth: u32) {
    check_among(Cast::Four, [Peers; 2], prologue, actions, depth);
}

#[test]
fn snapshots_crashes_and_replays() {
    let actions =
        &[Ticks(1), Ticks(16), Sign, Advance, Replay, Restore(0), Start(1), Crash(1), Crash(2)];
    check(&[Sign], actions, 4);
    // With so many signatures, the second is in the middle of a span.
    let many =
        &[Sign, Advance, Sign, Advance, Sign, Advance, Sign, Advance, Sign, Advance, Sign, Replay];
    check(many, actions, 3);
}

#[test]
fn a_spare_that_stands_by() {
    let actions = &[
        Ticks(3),
        Ticks(16),
        Sign,
        Pause(0),
        Cut(0),
        Mend(0),
        Crash(0),
        Restore(0),
        Cut(4),
        Mend(4),
        Promote(4),
    ];
    check(&[Start(4), Ticks(32)], actions, 3);
    // The spare has lost its lease, so only the witnesses hold it back.
    check(&[Start(4), Ticks(32), Cut(4), Ticks(16)], actions, 3);
}

#[test]
fn twins_that_have_met_and_that_a_partition_parts() {
    let actions =
        &[Ticks(4), Ticks(40), Sign, Advance, Split, Start(1), Start(2), Pause(0), Mend(0)];
    check(&[Start(4), Ticks(32), Split], actions, 3);
    // The spare has been promoted on its side.
    check(&[Start(4), Ticks(32), Split, Promote(4), LONG, Advance, Ticks(4)], actions, 3);
}

#[test]
fn twins_and_witnesses_that_start_in_any_order() {
    let actions =
        &[Ticks(1), Ticks(16), Sign, Advance, Start(0), Start(4), Start(2), Pause(0), Mend(0)];
    check(&[], actions, 3);
    check(&[Pause(0), Start(4), Ticks(8)], actions, 3);
    // Each host has some of the links.
    check(&[Pause(0), Start(4), Start(1), Ticks(1), Mend(0)], actions, 3);
}

#[test]
fn twins_that_have_never_met() {
    let actions = &[
        LONG,
        Ticks(16),
        Advance,
        Split,
        Part(1),
        Part(0b111),
        Start(0),
        Start(4),
        Start(2),
        Restore(4),
    ];
    check(&[Part(1), Start(4)], actions, 3);
    // The spare has taken over.
    check(&[Part(1), Start(4), LONG], actions, 3);
}

#[test]
fn twins_beside_a_liar_that_grants_the_key_to_both_while_the_set_changes() {
    let actions = &[
        LONG,
        Advance,
        Part(1),
        Part(0b111),
        Part(0b100_0011),
        Part(0b1100_0001),
        Start(0),
        Start(4),
    ];
    check_among(Cast::FiveWithDouble, [Peers; 2], &[Part(0b111), Start(4), Advance], actions, 3);
    check_among(Cast::FiveWithDouble, [Peers; 2], &[Start(4), Ticks(32), Advance], actions, 3);
}

#[test]
fn twins_beside_a_witness_that_loses_its_disk_while_the_set_changes() {
    let actions =
        &[LONG, Ticks(16), Advance, Restore(5), Part(0b10_0111), Part(0b111), Part(1), Start(4)];
    check_among(Cast::Five, [Peers; 2], &[Part(0b10_0111), Start(4), LONG, Advance], actions, 3);
}

#[test]
fn handovers_and_promotions() {
    let actions = &[
        Ticks(16),
        LONG,
        Sign,
        Stop(0),
        Stop(4),
        Start(0),
        Start(4),
        Promote(0),
        Promote(4),
        Cut(0),
    ];
    check(&[Start(4), Ticks(32)], actions, 3);
    check(&[Start(4), Ticks(32), Stop(0), Ticks(16), Start(0), Ticks(8)], actions, 3);
}

#[test]
fn handovers_by_hosts_that_go_on_running() {
    let actions = &[Ticks(16), LONG, Sign, Yield(0), Yield(4), Start(0), Cut(0), Mend(0)];
    check(&[Start(4), Ticks(32)], actions, 3);
    check(&[Start(4), Ticks(32), Sign, Yield(0), Ticks(16)], actions, 3);
}

#[test]
fn clones_and_frozen_machines() {
    let actions = &[Ticks(4), LONG, Sign, Advance, Duplicate, Start(4), Cut(0), Freeze(0), Mend(0)];
    check(&[], actions, 3);
    let actions =
        &[Ticks(1), Ticks(16), Sign, Advance, Mend(0), Split, Part(1), Crash(4), Start(1)];
    check(&[Freeze(0), Start(4), LONG, Advance, Ticks(4)], actions, 3);
    check(&[Freeze(0), Duplicate, LONG, Advance, Ticks(4)], actions, 3);
}

#[test]
fn twins_with_a_shared_guard() {
    let actions = &[
        Ticks(16),
        Sign,
        Advance,
        Duplicate,
        Restore(4),
        Freeze(0),
        Mend(0),
        Unplug(0),
        Unplug(4),
        Split,
    ];
    check_among(Cast::Four, [SHARED; 2], &[], actions, 3);
    check_among(Cast::Four, [SHARED; 2], &[Start(4), Ticks(32), Crash(2)], actions, 3);
}

#[test]
fn a_first_start_with_a_guard_beside_an_unguarded_process() {
    let actions =
        &[Ticks(16), LONG, Sign, Advance, Split, Part(1), Start(0), Restore(0), Restore(4)];
    check_among(Cast::Four, [Peers, SHARED], &[Part(1), Start(4)], actions, 3);
    check_among(Cast::Four, [Peers, SHARED], &[Part(1), Start(4), LONG, Advance], actions, 3);
}

#[test]
fn a_process_that_has_forgotten_its_guard() {
    let actions =
        &[Ticks(16), LONG, Sign, Advance, Part(1), Stop(0), Start(0), Start(4), Duplicate];
    check_among(Cast::Four, [SHARED, Peers], &[Start(4)], actions, 3);
}

#[test]
fn twins_with_local_guards() {
    let actions =
        &[Ticks(16), Sign, Advance, Restore(0), Start(4), Split, Part(1), Crash(1), Crash(2)];
    check_among(Cast::Four, [Local; 2], &[Sign], actions, 3);
}
