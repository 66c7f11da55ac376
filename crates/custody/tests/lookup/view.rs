use swell_custody::{DiskNews, Input};
use swell_types::wire::lookup::Lookup;
use swell_types::{Absence, Config};

use crate::network::{Network, block, validators};

#[test]
fn a_node_catches_up_at_once_with_a_quorum_later_with_fewer_and_never_alone() {
    for (up, at_once, later) in [(3, true, true), (2, false, true), (1, false, false)] {
        let mut net = Network::of(4);
        net.stop(up..4);
        net.run(0.25);
        assert_eq!(net.is_caught_up(0), at_once, "{up} are up");
        net.run(4.0);
        assert_eq!(net.is_caught_up(0), later, "{up} are up");
        assert_eq!(net.view(0).poll.is_some(), at_once, "{up} are up");
        assert_eq!(net.view(0).is_partitioned, !at_once, "{up} are up");
    }
}

#[test]
fn over_a_third_of_the_stake_shows_a_node_that_it_is_behind_and_a_third_does_not() {
    for (count, public) in [(6, 6), (60, 60), (9, 2), (150, 150)] {
        let (mut net, last) = (Network::new(validators(count, public), &[], |_, _| {}), count - 1);
        net.run(4.0);
        net.advance(0..count / 3, 500);
        net.run(15.0);
        assert!(!net.is_behind(last) && net.view(last).proven == 0, "{count}");
        net.advance(0..2 * count / 3, 500);
        net.run(20.0);
        assert!(net.is_behind(last) && net.view(last).proven == 500, "{count}");
        assert_eq!(
            net.get(last, block(0).commitment().root(), None, 1.0),
            Err(Absence::CatchingUp)
        );
        net.advance(last..count, 500);
        assert!(net.is_caught_up(last), "{count}");
    }
}

#[test]
fn a_slow_clock_stays_behind_as_its_slots_begin() {
    let mut net = Network::new(validators(4, 4), &[], |_, config| config.slots_follow_clock = true);
    net.advance(0..3, 3);
    net.run(2.0);
    net.tamper = Box::new(|_, _, _| false);
    net.run(4.0);
    net.advance(3..4, 1);
    assert!(net.is_behind(3));
}

#[test]
fn the_smaller_side_is_outvoted_until_all_have_the_set() {
    // The last node lacks the set, and the first has it. With two addresses, most answers must be relayed.
    for (count, public) in [(10, 10), (10, 2), (150, 150)] {
        for (given, loser, winner) in [(6, count - 1, 2), (4, 2, count - 1)] {
            let mut net = Network::new(validators(count, public), &[], |_, _| {});
            net.run(4.0);
            net.give_set(0..count * given / 10, 1);
            net.advance(0..count, 1);
            net.run(5.0);
            // A node most of whose contacts agree with it asks one stranger a second.
            for _ in 0..if count > 128 { count } else { 0 } {
                if !net.view(loser).rosters.outvoted {
                    net.run(1.0);
                }
            }
            let case = format!("{given} tenths of {count}, {public} with addresses");
            assert!(net.view(loser).rosters.outvoted && !net.is_caught_up(loser), "{case}");
            assert!(!net.view(winner).rosters.outvoted && net.is_caught_up(winner), "{case}");
            net.give_set(count * given / 10..count, 1);
            net.run(5.0);
            assert!((0..count).all(|node| net.is_caught_up(node)), "{case}");
        }
    }
}

#[test]
fn over_a_third_of_the_stake_shows_a_later_set_and_a_third_does_not() {
    let mut net = Network::of(9);
    net.run(4.0);
    for (given, first_slot) in [(0..3, None), (3..4, Some(5)), (4..9, None)] {
        net.give_set(given, 5);
        net.run(1.0);
        assert_eq!(net.view(8).unknown_set_from, first_slot);
    }
}

#[test]
fn other_settings_outvote_a_node_unless_only_its_limit_is_higher() {
    for (limit, is_outvoted) in [(1_000_000, true), (64_000_000, false)] {
        let mut net = Network::new(validators(4, 4), &[], |node, config| {
            if node == 0 {
                config.max_block_bytes = limit;
            }
        });
        net.run(1.0);
        assert_eq!(net.view(0).rosters.outvoted_on_settings, is_outvoted);
        assert_eq!(net.view(0).rosters.other_settings, 3);
        assert!(net.is_caught_up(1));
    }
}

#[test]
fn a_pin_gets_a_fresh_poll_behind_nat_in_a_large_set_and_at_a_follower() {
    for (count, public, followers) in [(30, 30, 0), (12, 3, 0), (150, 150, 0), (150, 150, 1)] {
        let mut net = Network::new(validators(count, public), &[&[0][..]][..followers], |_, _| {});
        let node = count + followers - 1;
        net.advance(0..node + 1, 20);
        net.run(5.0);
        let supplied_at = net.now;
        net.supply(node, &block(0));
        net.run(20.0);
        let poll = net.view(node).poll.unwrap();
        assert!(poll.asked_at >= supplied_at && poll.reached == 20, "{count}");
    }
}

#[test]
fn a_relay_can_neither_change_an_answer_nor_replay_it() {
    for is_replay in [false, true] {
        let mut net = Network::new(validators(7, 1), &[], |_, _| {});
        net.tamper = Box::new(move |from, _, message| {
            match message {
                Lookup::PollFor { nonce, .. } if is_replay => *nonce ^= 1,
                Lookup::Signed { statement, .. } if from == 0 && is_replay => statement.nonce ^= 1,
                Lookup::Signed { statement, .. } if from == 0 => statement.state.slot = 500,
                _ => {}
            }
            true
        });
        net.supply(6, &block(0));
        net.run(20.0);
        assert!(net.view(6).poll.is_none() && !net.is_behind(6));
    }
}

#[test]
fn an_idle_node_sends_one_poll_and_one_answer_in_one_and_a_half_seconds() {
    let mut net = Network::of(20);
    net.run(5.0);
    net.nodes.iter_mut().for_each(|node| node.sent = 0);
    net.run(15.0);
    assert_eq!(net.nodes.iter().map(|node| node.sent).sum::<usize>(), 20 * 2 * 10);
}

#[test]
fn a_ring_of_followers_does_not_back_itself() {
    let mut net = Network::new(validators(4, 4), &[&[0, 6], &[4], &[5]], |_, _| {});
    net.run(5.0);
    assert!((4..7).all(|node| net.is_caught_up(node)));
    net.advance(1..4, 500);
    net.run(5.0);
    assert!((4..7).all(|node| !net.is_caught_up(node)), "their validator is behind");
    net.stop(0..4);
    let stopped_at = net.now;
    net.run(20.0);
    assert!((4..7).all(|node| !net.is_caught_up(node)));
    assert!((4..7).all(|node| net.view(node).poll.is_none_or(|it| it.asked_at <= stopped_at)));
}

#[test]
fn the_slot_of_one_upstream_proves_nothing_to_a_follower() {
    let mut net = Network::new(validators(4, 4), &[&[0]], |_, _| {});
    net.advance(0..1, 500);
    net.run(5.0);
    assert!(net.is_behind(4) && net.view(4).proven == 0);
    net.advance(0..4, 500);
    net.run(8.0);
    assert_eq!(net.get(4, block(0).commitment().root(), Some(1), 0.0), Err(Absence::Expired));
}

#[test]
fn a_ring_that_has_lost_its_validator_has_not_caught_up() {
    let mut net = Network::new(validators(4, 4), &[&[0, 6], &[4], &[5]], |_, _| {});
    net.run(5.0);
    net.stop(0..1);
    net.run(2.0);
    assert!((4..7).all(|node| !net.is_caught_up(node)));
}

#[test]
fn a_node_in_a_set_that_has_left_goes_by_the_set_in_force() {
    for (founders, follows_clock) in [(1, true), (1, false), (3, true), (3, false)] {
        let edit = |_, config: &mut Config| config.slots_follow_clock = follows_clock;
        let mut net = Network::new(validators(7, 7), &[], edit);
        let mut later = validators(7, 7);
        later.drain(1..3);
        net.give_roster(0..7, 1, validators(founders, founders));
        net.give_roster(0..7, 50, later);
        net.advance(0..1, 1);
        net.advance(3..7, 90);
        net.stop(1..3);
        net.supply(0, &block(0));
        net.run(5.0);
        assert!(net.is_behind(0), "{founders}");
        assert_eq!(net.view(0).poll.map(|poll| poll.reached), Some(90), "{founders}");
    }
}

#[test]
fn a_poll_shows_how_far_the_chain_had_come_while_all_replay_it() {
    let mut net = Network::of(4);
    (1..4).for_each(|node| net.handle(node, Input::Disk(DiskNews::Reached(900))));
    net.advance(0..4, 5);
    net.run(3.0);
    assert_eq!(net.view(0).poll.map(|poll| poll.reached), Some(900));
}

#[test]
fn two_nodes_that_are_behind_do_not_complete_a_poll_with_the_first_that_is_not() {
    let mut net = Network::of(4);
    net.advance(2..4, 900);
    net.tamper = Box::new(|from, _, _| from != 3);
    let supplied_at = net.now;
    net.supply(0, &block(0));
    net.run(30.0);
    assert!(net.view(0).poll.is_none_or(|poll| poll.asked_at < supplied_at));
    net.tamper = Box::new(|_, _, _| true);
    net.run(2.0);
    assert!(net.view(0).poll.is_some_and(|it| it.asked_at >= supplied_at && it.reached == 900));
}

#[test]
fn a_node_with_two_thirds_of_the_stake_gives_the_others_time_to_answer_its_poll() {
    for are_others_back in [true, false] {
        let mut list = validators(3, 3);
        list[0].stake = 8;
        let mut net = Network::new(list, &[], |_, _| {});
        net.run(10.0);
        net.tamper = Box::new(|from, _, _| from == 0);
        net.advance(1..3, 900);
        let supplied_at = net.now;
        net.supply(0, &block(0));
        net.run(2.0);
        assert!(net.view(0).poll.is_none_or(|poll| poll.asked_at < supplied_at));
        net.tamper = Box::new(move |from, _, _| from == 0 || are_others_back);
        net.run(4.0);
        let poll = net.view(0).poll.filter(|poll| poll.asked_at >= supplied_at);
        assert_eq!(poll.map(|poll| poll.reached), Some(if are_others_back { 900 } else { 0 }));
    }
}

#[test]
fn a_follower_stops_waiting_for_an_upstream_whose_list_never_ends() {
    let mut upstreams = [&[0, 4][..]; 17];
    upstreams[0] = &[0];
    let mut net = Network::new(validators(4, 4), &upstreams, |_, _| {});
    net.repairs = true;
    net.handle(4, Input::Disk(DiskNews::Unread(true)));
    let refilling = |net: &Network| {
        net.nodes[5..].iter().filter(|it| it.custody.custodian().status().refilling).count()
    };
    net.run(4.0);
    assert_eq!(refilling(&net), 16);
    net.run(12.0);
    assert_eq!(refilling(&net), 0, "each comparison with the sound upstream renews the wait");
}
