//! The key's word that it has no block for a slot.

use swell_types::wire::repair::Slots;

use super::gaps::unlink;
use super::grants::running;
use super::takeovers::{pair, take_over};
use super::*;

/// The slots from `start` to `end` for which node 0 gives its word.
fn passes(net: &mut Net, start: Slot, end: Slot) -> Vec<Slot> {
    let Node { signer, members, passed, .. } = &mut net.nodes[0];
    passed.clear();
    (start..end).for_each(|slot| signer.pass(net.now, members, Slots::only(slot)));
    net.deliver(0);
    net.nodes[0].passed.clone()
}

fn go_to(net: &mut Net, slot: Slot) {
    for slot in net.slot + 1..=slot {
        net.begin(slot);
        net.run(1.0);
    }
}

#[test]
fn a_new_host_speaks_only_for_the_slots_after_its_grants() {
    let mut net = running();
    net.move_key();
    net.link(0, 1..4);
    go_to(&mut net, 20);
    assert_eq!(passes(&mut net, 10, 18), [0; 0]);
    go_to(&mut net, 40);
    assert_eq!(passes(&mut net, 10, 38), Vec::from_iter(34..38));
}

#[test]
fn a_wiped_node_does_not_speak_for_a_slot_whose_witness_may_be_away() {
    let mut net = running();
    net.wipe(0);
    net.link(0, 1..3);
    go_to(&mut net, 20);
    net.begin(30);
    net.run(1.0);
    let passed = passes(&mut net, 0, 28);
    assert!(passed[0] > 11 && passed.contains(&25), "{passed:?}");
}

#[test]
fn of_two_twins_each_speaks_only_for_its_own_slots() {
    let (mut net, spare) = pair(4, 4, false);
    go_to(&mut net, 12);
    let first = take_over(&mut net, spare, 1..4);
    go_to(&mut net, 20);
    assert_eq!(passes(&mut net, 10, 18), Vec::from_iter(13..18));
    unlink(&mut net, 1..4);
    net.nodes[0] = first;
    go_to(&mut net, 22);
    assert_eq!(passes(&mut net, 10, 18), [10, 11, 12]);
}

#[test]
fn a_slot_that_was_passed_is_never_signed() {
    let ends: [fn(&mut Net); 3] = [
        |net| net.tell(0, 15),
        |net| net.restart(0),
        |net| {
            net.stop(0);
            net.move_key();
        },
    ];
    for (nth, end) in ends.into_iter().enumerate() {
        let mut net = running();
        go_to(&mut net, 30);
        assert_eq!(passes(&mut net, 15, 16), [15]);
        end(&mut net);
        net.slot = 15;
        (1..4).for_each(|index| net.restart(index));
        net.begin(15);
        net.link(0, 1..4);
        net.run(12.0);
        assert_eq!([net.signs(15), net.signs(16)], [false, true], "{nth}");
    }
}

#[test]
fn the_word_waits_for_the_disk() {
    let mut net = running();
    go_to(&mut net, 20);
    net.nodes[0].is_stalled = true;
    assert_eq!(passes(&mut net, 15, 16), [0; 0]);
    let Node { signer, members, .. } = &mut net.nodes[0];
    signer.on_grant_news(net.now, members, &GrantNews::Saved);
    net.deliver(0);
    assert_eq!(net.nodes[0].passed, [15]);
}

#[test]
fn slots_that_were_passed_in_a_false_future_do_not_block_the_present() {
    let mut net = running();
    go_to(&mut net, 13);
    assert_eq!(passes(&mut net, 10, 11), [10]);
    net.begin(100_000);
    go_to(&mut net, 100_010);
    assert_eq!(passes(&mut net, 100_005, 100_006), [100_005]);
    net.slot = 11;
    (0..4).for_each(|index| net.restart(index));
    net.begin(11);
    net.link(0, 1..4);
    net.run(12.0);
    assert!(net.signs(11));
}

#[test]
#[should_panic(expected = "it breaks its word")]
fn known_issue_lost_word_a_slot_that_was_passed_is_not_signed_after_a_wipe_and_a_replay() {
    let mut net = running();
    go_to(&mut net, 30);
    assert_eq!(passes(&mut net, 15, 16), [15]);
    net.wipe(0);
    net.begin(15);
    net.link(0, 1..4);
    net.run(12.0);
    assert!(!net.signs(15), "it breaks its word");
}

#[test]
fn only_the_original_disk_speaks_for_a_stream_that_has_broken_off() {
    for is_copy in [false, true] {
        let mut net = running();
        for _ in 0..2 {
            let last = net.nodes[0].clone();
            net.wipe(0);
            net.nodes[0] = net.configured(0, |it| {
                (it.socket, it.unrecorded) = (last.config.socket, vec![10]);
                it.origin = if is_copy { [1; 4] } else { last.config.origin };
            });
            net.nodes[0].read_disk_of(&last, net.now);
            net.link(0, 1..3);
            let slot = net.slot + 8;
            go_to(&mut net, slot);
            assert_eq!(passes(&mut net, 10, 11).is_empty(), is_copy);
        }
    }
}
