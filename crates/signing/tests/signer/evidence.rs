//! What a node with no record of its own may sign, on its peers' word.

use swell_types::seam::Standing;

use super::*;

#[test]
fn a_lone_validator_signs_at_once_and_after_a_pause() {
    for follows_clock in [true, false] {
        let mut net = Net::with(1, 1, follows_clock);
        assert!(net.signs(10));
        net.now += Duration::from_secs(60);
        assert!(net.signs(10));
    }
}

#[test]
fn a_new_chain_begins_at_once_with_everybody_and_after_a_wait_with_a_quorum() {
    let cases = [(true, 3, 0.0), (false, 3, 0.0), (true, 2, 3.0), (false, 2, 3.0)];
    for start in [0, 10] {
        for (follows_clock, peers, wait) in cases {
            let mut net = Net::with(4, 4, follows_clock);
            if start == 0 {
                net.begin(0);
                net.wipe(0);
            }
            // By the clock, a later start that has not heard everybody gives up two slots.
            let slot = if start > 0 && follows_clock && peers < 3 { start + 2 } else { start };
            net.link(0, 1..=peers);
            net.run(wait);
            assert!(!net.signs(slot), "{start}, {follows_clock}, {peers}");
            net.run(0.25);
            assert!(net.signs(slot), "{start}, {follows_clock}, {peers}");
            assert!((start..slot).all(|it| !net.signs(it)));
        }
    }
}

#[test]
fn with_no_answer_nothing_is_signed() {
    let mut net = Net::new(4);
    net.run(20.0);
    assert!(!net.signs(20) && !net.nodes[0].is_ready(net.now));
}

#[test]
fn one_witness_is_enough_and_takes_only_the_slots_that_it_shows() {
    let mut net = Net::new(4);
    net.start_earlier();
    net.show(11, [2]);
    net.link(0, 1..4);
    net.run(0.25);
    assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [true, false, true]);
    let (node, root) = (&net.nodes[0], net.header(0, 11).id().root);
    assert_eq!(node.signer.may_sign(net.now, &node.members, 11, Some(root)), Ok(()));
}

#[test]
fn a_minority_clears_only_the_slots_after_the_start_until_a_quorum_answers() {
    for follows_clock in [true, false] {
        let mut net = Net::with(8, 8, follows_clock);
        net.begin(10);
        net.show(3, [1]);
        net.link(0, 1..4);
        net.run(4.0);
        assert_eq!(
            [10, 11, 12].map(|slot| net.signs(slot)),
            [false; 3],
            "a twin may have the rest"
        );
        net.link(0, [4]);
        net.run(4.0);
        assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [false, false, true]);
        net.link(0, [5]);
        net.run(0.25);
        assert_eq!([10, 12].map(|slot| net.signs(slot)), [!follows_clock, true]);
    }
}

#[test]
fn with_told_slots_a_minority_clears_later_slots_only_if_it_has_seen_the_chain_run() {
    for has_run in [false, true] {
        let mut net = Net::with(8, 8, false);
        if has_run {
            net.report(1, Report::Header(net.header(2, 3).into()));
        }
        net.link(0, 1..5);
        net.run(4.0);
        [50, 51, 52].into_iter().for_each(|slot| net.begin(slot));
        assert_eq!([50, 51, 52].map(|slot| net.signs(slot)), [false, false, has_run]);
    }
}

#[test]
fn slots_that_were_signed_under_a_wrong_clock_outlast_the_witnesses_restarts() {
    let mut net = Net::new(4);
    net.start_earlier();
    let future = Vec::from_iter((0..200).map(|turn| 5000 + 4 * turn));
    (0..10).chain(future.clone()).for_each(|slot| net.show(slot, 1..4));
    net.run(1.25);
    for index in 1..4 {
        let disk = net.nodes[index].disk.clone();
        net.wipe(index);
        let Node { signer, members, .. } = &mut net.nodes[index];
        signer.on_read(members, &disk, false);
    }
    net.link(0, 1..4);
    for seconds in [0.25, 8.0] {
        net.run(seconds);
        assert!(future.iter().all(|&slot| !net.signs(slot)));
    }
    assert!((10..5000).all(|slot| net.signs(slot)));
}

#[test]
fn a_header_is_not_deleted_before_its_span_is_saved() {
    let mut net = Net::new(4);
    net.show(10, [1]);
    let (header, signer) = (*net.header(0, 10), &mut net.nodes[1].signer);
    let claims = [ClaimKey::Published(10, header.proposer)];
    assert_eq!(signer.before_delete(net.now, &claims), Some(vec![[header; 2]]));
    assert_eq!(signer.before_delete(net.now, &claims), None);
}

#[test]
fn a_liar_takes_no_turn_with_a_forgery_or_by_pairing_distant_headers() {
    for (signer, last) in [(1, 11), (0, 90_000)] {
        let mut net = Net::new(4);
        net.start_earlier();
        let span = ((*net.header(0, 1)).into(), (*net.header(signer, last)).into());
        net.tamper = Box::new(move |from, message| {
            if let (1, Signing::Answer { testimony }) = (from, message) {
                testimony.spans.0 = vec![Clone::clone(&span)];
            }
        });
        net.link(0, 1..4);
        net.run(3.25);
        assert!(net.signs(10) && net.signs(11));
    }
}

#[test]
fn witnesses_with_unread_disks_clear_nothing_and_are_asked_again() {
    let mut net = Net::new(4);
    net.start_earlier();
    (1..3).for_each(|index| net.nodes[index].signer.on_custody_unread(true));
    net.link(0, 1..4);
    net.run(5.0);
    assert!(!net.signs(10) && !net.signs(20));
    net.show(20, 1..3);
    (1..3).for_each(|index| net.nodes[index].signer.on_custody_unread(false));
    net.run(2.0);
    assert!(net.signs(10) && !net.signs(20));
}

#[test]
fn answers_are_relayed_past_nat_and_a_relay_cannot_change_them() {
    for is_honest in [true, false] {
        let mut net = Net::with(9, 2, false);
        net.begin(10);
        net.show(11, 2..9);
        net.tamper = Box::new(move |from, message| {
            if let (1, false, Signing::SignedAnswer { testimony, .. }) = (from, is_honest, message)
            {
                testimony.spans.0.clear();
            }
        });
        net.link(1, [0].into_iter().chain(2..9));
        net.run(4.0);
        assert_eq!([10, 11].map(|slot| net.signs(slot)), [is_honest, false]);
    }
}

#[test]
fn a_large_sets_sample_is_carried_by_two_thirds_and_never_by_one_third() {
    let cases: [(Reachable, bool); 2] = [(|it| it % 10 > 2, true), (|it| it % 3 == 0, false)];
    for (start, slot) in [(0, 0), (10, 12)] {
        for (reachable, signs) in cases {
            let mut net = Net { reachable, ..Net::new(600) };
            if start == 0 {
                net.begin(0);
                net.wipe(0);
            }
            for _ in 0..if signs { 6 } else { 32 } {
                // A sample does not clear the turns 10 and 11, so the node then asks on, until it has two thirds.
                let asks_on = signs && start < slot && net.signs(slot);
                net.run(0.25);
                assert!(asks_on || net.links.len() / 2 < 128, "{start}, {signs}");
            }
            assert_eq!(net.signs(start), signs && start == slot, "{start}");
            assert!(net.signs(slot) || !signs, "{start}");
        }
    }
}

#[test]
fn a_start_in_a_large_set_that_gives_up_no_turn_asks_only_its_sample() {
    let mut net = Net { reachable: |it| it % 10 > 2, ..Net::new(600) };
    let turns = Arc::new(Listed(vec![0, 1, 1]));
    net.epoch = Epoch::first(0, net.epoch.roster().clone(), [0; 32], turns).into();
    (0..600).for_each(|index| net.wipe(index));
    // A minority would clear the slot only after this wait.
    net.run(3.0);
    assert!(net.signs(12));
    net.run(8.0);
    assert!(net.links.len() / 2 < 128);
}

#[test]
fn nothing_is_signed_out_of_step_or_after_a_sets_last_slot() {
    let mut net = Net::new(1);
    let roster = net.epoch.roster().clone();
    let epoch = Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![0])));
    net.epoch = epoch.ending_with(10).into();
    net.wipe(0);
    assert!(net.signs(10) && !net.signs(11));
    for (is_behind, is_outvoted) in [(true, false), (false, true)] {
        net.nodes[0].signer.on_standing(Standing { is_behind, is_outvoted, ..Standing::default() });
        assert!(!net.signs(10));
    }
    net.nodes[0].signer.on_standing(Standing { is_clock_ahead: true, ..Standing::default() });
    assert!(!net.signs(10));
}

#[test]
fn a_sole_validator_that_has_had_peers_refuses_the_slots_that_it_could_have_signed() {
    for (founders, follows_clock, signs) in [(4, true, false), (1, true, true), (4, false, true)] {
        let mut net = Net::with(founders, founders, follows_clock);
        let alone = Roster::new(net.epoch.roster().validators()[..1].to_vec()).unwrap();
        let next = Arc::new(net.epoch.next(20, alone, [0; 32], Arc::new(Listed(vec![0]))));
        let Node { signer, members, config, .. } = &mut net.nodes[0];
        members.begin_slot(net.now, 5000);
        *signer = Signer::new(config.clone(), members, net.now);
        members.add_epoch(&next);
        signer.on_chain(net.now, members);
        net.run(5.0);
        assert_eq!([net.signs(5000), net.signs(5001)], [signs; 2], "{founders}, {follows_clock}");
        net.begin(5050);
        assert!(net.signs(5050));
    }
}

#[test]
fn the_span_of_a_block_that_is_still_on_its_way_is_saved_at_the_next_tick() {
    let mut net = Net::new(4);
    net.show(10, [1]);
    let header = *net.header(0, 10);
    net.report(1, Report::Tick(Links { arriving: vec![header.id().root], ..Links::default() }));
    net.deliver(1);
    assert_eq!(net.nodes[1].disk, [[header; 2]]);
}
