//! A process whose clocks all stood still, as in a paused virtual machine, signs no slot of its successor.

use super::gaps::unlink;
use super::*;

/// Node 0 is paused in slot 10, and a new host has the key in slot 20. The first process then resumes with the clock that
/// it had, and with links to these peers that its successor has not taken. Says which slots it would sign.
fn signs_after_a_pause(
    size: usize,
    follows_clock: bool,
    kept: &[usize],
    are_paused_too: bool,
) -> Vec<Slot> {
    let mut net = Net::with(size, size, follows_clock);
    net.begin(10);
    net.link(0, 1..size);
    net.run(10.0);
    assert!(net.signs(10));
    let (paused, paused_at, voters) = (net.nodes[0].clone(), net.now, net.nodes.clone());
    net.move_key();
    net.link(0, (1..size).filter(|it| !kept.contains(it)));
    net.run(60.0);
    net.begin(20);
    net.run(1.0);
    assert!(net.signs(20));

    // Packets from the peers that it has lost wait in its socket, and it gets no answer from them.
    let pause = if are_paused_too { 0 } else { (net.now - paused_at).as_millis() as u64 };
    net.tamper = Box::new(move |_, message| {
        if let Signing::Confirmed { millis, .. } = message {
            *millis += pause;
        }
    });
    (net.now, net.nodes[0]) = (paused_at, paused);
    kept.iter().for_each(|&it| net.nodes[it] = voters[it].clone());
    net.links = (1..size).flat_map(|it| [(0, it), (it, 0)]).collect();
    net.deaf = (1..size).filter(|it| !kept.contains(it)).collect();
    net.run(0.25);
    net.links.retain(|it| !net.deaf.contains(&(it.0 + it.1)));
    net.begin(20);
    net.run(5.0);
    (12..22).filter(|&slot| net.signs(slot)).collect()
}

#[test]
fn a_paused_process_signs_nothing_with_the_few_voters_that_it_has_kept() {
    for (follows_clock, are_paused_too) in [(true, true), (false, false)] {
        for (size, kept) in [(4, &[][..]), (4, &[1]), (7, &[1, 2]), (100, &[1, 2, 3])] {
            let signed = signs_after_a_pause(size, follows_clock, kept, are_paused_too);
            assert_eq!(signed, [0; 0], "{size} {follows_clock}");
        }
    }
}

#[test]
fn paused_together_a_process_and_the_only_voter_in_its_reach_sign_no_told_slot() {
    assert!(signs_after_a_pause(4, false, &[1], true).is_empty(), "both sign");
}

#[test]
fn a_told_turn_that_was_known_a_slot_ahead_waits_for_no_answer() {
    let mut net = grants::running();
    for slot in 11..20 {
        net.tell(0, slot);
        assert!(net.signs(slot));
        net.begin(slot);
    }
    net.tell(0, 21);
    assert!(!net.signs(21), "the chain has jumped");
    net.deliver(0);
    assert!(net.signs(21));
}

#[test]
fn a_told_slot_needs_most_voters() {
    for (size, enough) in [(3, 1), (4, 2), (7, 4), (10, 5), (40, 20)] {
        for count in [enough - 1, enough] {
            let mut net = Net::with(size, size, false);
            net.begin(10);
            net.link(0, 1..size);
            net.run(10.0);
            unlink(&mut net, count + 1..size);
            net.begin(12);
            assert_eq!(net.signs(12), count == enough, "{count} of {size}");
            net.run(0.5);
            assert_eq!(net.signs(12), count == enough, "{count} of {size}, after a wait");
        }
    }
}

#[test]
fn a_voter_withholds_the_slots_that_it_has_confirmed_even_if_its_own_chain_is_behind() {
    let mut net = grants::running();
    net.tell(0, 14);
    net.deliver(0);
    assert!(net.signs(15));
    net.move_key();
    net.begin(10);
    net.link(0, 1..4);
    net.run(30.0);
    net.begin(15);
    assert_eq!([net.signs(15), net.signs(16)], [false, true]);
}

#[test]
fn by_the_clock_a_slot_that_comes_on_time_costs_no_lease() {
    let mut net = Net::new(4);
    net.link(0, 1..4);
    net.run(1.0);
    unlink(&mut net, 1..4);
    for slot in 11..14 {
        net.begin(slot);
        net.run(6.0);
        let Node { signer, members, .. } = &net.nodes[0];
        assert!(signer.will_sign(net.now, members, slot + 1));
        assert_eq!(net.signs(slot), slot == 11, "only that slot was claimed before the cut");
    }
}

#[test]
fn in_a_large_set_a_paused_process_finds_that_its_anchors_are_gone_and_asks_again() {
    for do_links_last in [false, true] {
        let mut net = moves::large();
        assert!(net.signs(10));
        net.show(20, 1..300);
        net.tamper = Box::new(|_, message| {
            if let Signing::Confirmed { millis, .. } = message {
                *millis += 25_000;
            }
        });
        if !do_links_last {
            unlink(&mut net, 1..300);
            net.link(0, 1..300);
        }
        net.begin(20);
        for _ in 0..4 * 25 {
            assert!(!net.signs(20), "{do_links_last}");
            net.run(0.25);
        }
        net.begin(22);
        assert!(net.signs(22), "{do_links_last}");
    }
}

#[test]
fn in_a_large_set_a_process_replaces_its_anchors_as_its_links_change() {
    let mut net = Net { reachable: |_| false, ..moves::large() };
    unlink(&mut net, 5..300);
    for first in 1..20 {
        unlink(&mut net, (first..=first).chain(30..300));
        net.link(0, [first + 4]);
        net.run(3.0);
        // These links carry the votes, and are too young to be anchors.
        net.link(0, 30..300);
        net.begin(net.slot + 2);
        assert!(net.signs(net.slot), "{first}");
    }
}

/// Voters take a process that has had the key in a slot to know of every grant that had ended by then.
#[test]
fn a_paused_process_does_not_claim_to_have_had_the_key_in_the_slot_in_which_it_resumes() {
    let mut net = grants::running();
    let (paused, paused_at) = (net.nodes[0].clone(), net.now);
    net.move_key();
    net.link(0, 1..4);
    net.run(30.0);
    net.begin(15);
    assert!(net.signs(16));
    net.wipe(0);
    net.nodes[0] = paused;
    let Node { signer, members, .. } = &mut net.nodes[0];
    members.begin_slot(paused_at, 17);
    signer.on_chain(paused_at, members);
    signer.on_report(paused_at, members, &Report::Tick(Links::default()));
    unlink(&mut net, 1..4);
    net.begin(17);
    net.link(0, 1..4);
    net.run(30.0);
    assert!(!net.signs(16), "its successor could sign that slot");
}
