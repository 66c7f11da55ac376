//! What no rule can tell apart, and the turns that the rule costs. `docs/known-issues.md` lists these.

use super::*;

#[test]
fn with_told_slots_a_wiped_node_refuses_a_slot_whose_only_witness_is_away() {
    let mut net = Net::with(4, 4, false);
    // The first process could sign only once it had asked.
    net.link(0, 2..4);
    net.run(4.0);
    assert!(net.signs(10));
    net.show(10, [3]);
    net.wipe(0);
    net.link(0, 1..3);
    net.run(4.0);
    assert!(!net.signs(10), "it would sign again");
}

/// Node 1 has an unread disk, and may have seen any slot.
fn signs_beside_an_unread_disk(size: usize, slot: Slot) -> bool {
    let mut net = Net::new(size);
    net.nodes[1].signer.on_custody_unread(true);
    net.link(0, 1..size);
    net.run(6.0);
    net.signs(slot)
}

#[test]
fn a_wiped_node_refuses_a_far_slot_that_it_could_sign_and_that_no_witness_shows() {
    let mut net = Net::new(4);
    net.link(0, 1..4);
    net.tell(0, 5000);
    net.run(6.0);
    assert!(net.signs(5000));
    net.wipe(0);
    net.nodes[1].signer.on_custody_unread(true);
    net.link(0, 1..4);
    net.run(6.0);
    net.begin(20);
    assert!(net.signs(20), "the present is free");
    net.begin(5000);
    net.run(30.0);
    assert!(!net.signs(5000), "it would sign again");
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_n_seal7_a_rich_validators_unread_disk_takes_no_turn_from_a_wiped_node() {
    assert!(signs_beside_an_unread_disk(2, 20), "it loses its turn");
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_n_audit11_a_node_signs_just_after_its_start_while_half_are_silent() {
    let mut net = Net::new(4);
    net.link(0, [1]);
    net.run(10.0);
    assert!(net.signs(11), "it loses its turn");
}

#[test]
#[should_panic(expected = "it loses a turn")]
fn known_issue_n_sign1_a_slot_between_two_that_were_signed_in_a_false_future_may_be_signed() {
    let mut net = Net::new(4);
    (0..8).for_each(|nth| net.show(200 + 4 * nth, 1..4));
    net.link(0, 1..4);
    net.run(1.0);
    assert!((0..7).all(|nth| net.signs(202 + 4 * nth)), "it loses a turn");
}

#[test]
fn twins_that_a_partition_keeps_apart_do_not_both_sign() {
    let sides = [1..2, 2..4].map(|peers| {
        let mut net = Net::new(4);
        net.link(0, peers);
        net.run(4.0);
        net.signs(20)
    });
    assert!(sides != [true; 2], "both would sign");
}

#[test]
fn a_flood_of_strangers_headers_takes_no_turn_from_a_validator() {
    let mut net = Net::new(4);
    for stranger in 100..4300 {
        let config = Config::new(ChainId::named("test"), key(stranger), [0; 32]);
        let header = Checked::sign(&config, 5000, Commitment::new(9, [1; 32]).unwrap());
        (1..4).for_each(|witness| net.report(witness, Report::Header(header.into())));
    }
    net.run(60.0);
    net.begin(9000);
    net.start_earlier();
    net.link(0, 1..4);
    net.run(0.25);
    assert!(net.signs(9000));
}

#[test]
#[should_panic(expected = "both would sign")]
fn known_issue_a_sole_validators_twin_does_not_sign_beside_it() {
    let mut net = Net::new(1);
    let twin = net.process(0);
    assert!(!(net.signs(10) && twin.may_sign(net.now, 10).is_ok()), "both would sign");
}

#[test]
#[should_panic(expected = "both would sign")]
fn known_issue_twins_do_not_both_sign_if_one_has_two_thirds_from_peers_behind_nat() {
    let sides = [1..3, 3..6].map(|peers| {
        let mut net = Net::with(6, 3, true);
        net.link(0, peers);
        net.run(30.0);
        net.begin(20);
        net.signs(20)
    });
    assert!(sides != [true; 2], "both would sign");
}

#[test]
fn a_first_host_with_one_peer_of_two_signs_at_a_launch_or_after_a_promotion_or_the_other_peer() {
    for remedy in ["launch", "promotion", "peer"] {
        let mut net = Net::with(3, 3, remedy != "launch");
        if remedy == "launch" {
            net.slot = 0;
            (0..3).for_each(|index| net.wipe(index));
            net.begin(1);
        }
        net.link(0, [1]);
        net.run(30.0);
        if remedy != "launch" {
            assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::KeyIsContested));
        }
        match remedy {
            "promotion" => net.promote(0),
            "peer" => net.link(0, [2]),
            _ => {}
        }
        net.run(5.0);
        net.restart(0);
        net.begin(net.slot);
        net.link(0, [1]);
        net.run(15.0);
        net.begin(net.slot + 3);
        net.run(1.0);
        assert!(net.signs(net.slot), "{remedy}");
    }
}

#[test]
fn in_a_large_set_twins_do_not_both_sign_if_each_takes_half_for_a_quorum() {
    let sides: [Reachable; 2] = [|it| it % 2 == 0, |it| it % 2 == 1];
    let signs = sides.map(|reachable| {
        let mut net = Net { reachable, ..Net::new(300) };
        net.run(30.0);
        net.begin(20);
        net.run(5.0);
        net.signs(20)
    });
    assert!(signs != [true; 2], "both would sign");
}

#[test]
fn among_three_twins_that_begin_with_one_peer_each_do_not_both_sign() {
    let sides = [1, 2].map(|peer| {
        let mut net = Net::new(3);
        net.link(0, [peer]);
        net.run(30.0);
        net.begin(20);
        net.signs(20)
    });
    assert!(sides != [true; 2], "both would sign");
}

#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_a_snapshot_of_a_running_nodes_volume_refuses_a_slot_whose_witness_is_away() {
    let mut net = grants::running();
    net.show(10, [3]);
    // The process is the last one's heir, but its guard lacks the slot.
    net.restart(0);
    net.begin(10);
    net.link(0, 1..3);
    net.run(12.0);
    assert!(!net.signs(10), "it would sign again");
}

/// The three that are up have new disks, and see the same as at a launch with one of four down.
#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_voters_that_all_forget_their_marks_at_once_free_no_slot() {
    let mut net = grants::running();
    for index in 0..3 {
        net.wipe(index);
        let Node { signer, members, .. } = &mut net.nodes[index];
        signer.on_grant_news(net.now, members, &GrantNews::Read(None));
    }
    net.begin(10);
    (0..2).for_each(|index| net.link(index, index + 1..3));
    net.run(30.0);
    assert!(!net.signs(10), "it would sign again");
}

/// Half of those with addresses are a sixth of the validators.
#[test]
#[should_panic(expected = "the key stops")]
fn known_issue_a_large_sets_key_signs_with_the_votes_of_peers_behind_nat() {
    let mut net = Net { reachable: |it| it < 22, ..Net::with(132, 44, true) };
    net.link(0, 44..132);
    net.run(10.0);
    net.begin(20);
    net.run(2.0);
    assert!(net.signs(20), "the key stops");
}

#[test]
fn a_first_host_behind_nat_signs_while_one_of_two_peers_with_addresses_is_down() {
    for size in [4, 6] {
        let mut net = Net::new(size);
        net.change_set(|all| {
            let hidden = all.iter_mut().enumerate().filter(|it| !(1..3).contains(&it.0));
            hidden.for_each(|it| it.1.address = None)
        });
        net.link(1, (3..size).chain([0]));
        net.run(30.0);
        net.begin(20);
        net.run(1.0);
        assert!(net.signs(20), "{size}");
    }
}
