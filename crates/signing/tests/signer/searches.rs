//! The sequences of actions that [the model](super::model) is checked for.

use super::model::Action::{self, *};
use super::model::{Cast, check_among};

/// A lease and its revocation fit in this time.
const LONG: Action = Ticks(100);

fn check(prologue: &'static [Action], actions: &'static [Action], depth: u32) {
    check_among(Cast::Four, prologue, actions, depth);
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
    // The spare has taken over on its side.
    check(&[Start(4), Ticks(32), Split, Ticks(40), Advance, Ticks(4)], actions, 3);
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
    check_among(Cast::FiveWithDouble, &[Part(0b111), Start(4), Advance], actions, 3);
    check_among(Cast::FiveWithDouble, &[Start(4), Ticks(32), Advance], actions, 3);
}

#[test]
fn twins_beside_a_witness_that_loses_its_disk_while_the_set_changes() {
    let actions =
        &[LONG, Ticks(16), Advance, Restore(5), Part(0b10_0111), Part(0b111), Part(1), Start(4)];
    check_among(Cast::Five, &[Part(0b10_0111), Start(4), LONG, Advance], actions, 3);
}
