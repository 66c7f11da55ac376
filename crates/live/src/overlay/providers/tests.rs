use super::*;
use crate::fixture::*;
use crate::overlay::tests::Rig;

/// A mesh in which the lane's members are so many milliseconds away, there and back.
fn at(rtts: [u64; 4]) -> Rig {
    let mut rig = Rig::mesh(16);
    for (peer, rtt) in rig.members.clone().into_iter().zip(rtts) {
        rig.world.measure(peer, ms(rtt));
    }
    rig
}

/// The position in the lane of the member that is asked, and the limit that it is given.
fn question(rig: &Rig, effects: &Effects) -> Option<(usize, u16)> {
    let (peer, limit) =
        pick!(effects.sent(), (peer, Message::Subscribe { limit, .. }) => (*peer, *limit)).pop()?;
    Some((rig.members.iter().position(|&member| member == peer)?, limit))
}

fn tend(rig: &mut Rig) -> Effects {
    let lane = rig.lane;
    rig.change(|overlay, cx, peers| overlay.providers.tend(cx, lane, &mut overlay.contacts, peers));
    rig.world.effects()
}

fn ask(rig: &mut Rig) -> Option<(usize, u16)> {
    let effects = tend(rig);
    question(rig, &effects)
}

/// Whom it asks within a minute or so, if anybody.
fn moves_to(rig: &mut Rig) -> Option<usize> {
    (0..300).find_map(|_| ask(rig)).map(|(nth, _)| nth)
}

fn answer(rig: &mut Rig, nth: usize, accepted: bool) -> Effects {
    let World { overlays, cx, peers, .. } = &mut rig.world;
    overlays.on_subscribed(cx, rig.members[nth], 0, accepted, &peers.for_overlay());
    rig.world.effects()
}

/// The same mesh, with the lane's first member as the provider.
fn subscribed(rtts: [u64; 4]) -> Rig {
    let mut rig = at(rtts);
    let (lane, peer) = (rig.lane, rig.members[0]);
    rig.change(|overlay, _, _| overlay.providers.lanes[lane].provider = Some(peer));
    rig
}

#[test]
fn the_cheapest_member_is_asked_once_and_only_its_answer_counts() {
    let mut rig = at([90, 20, 50, 70]);
    let ranked: Vec<_> = rig
        .overlay()
        .alternatives(rig.world.now(), rig.lane, &rig.world.peers.for_overlay())
        .collect();
    assert_eq!(ranked, [1, 2, 3, 0].map(|nth| rig.members[nth]));
    assert_eq!([(); 2].map(|()| ask(&mut rig).map(|(nth, _)| nth)), [Some(1), None]);
    assert!(answer(&mut rig, 2, true).is_empty());
    rig.unlink(rig.members[2]);
    answer(&mut rig, 1, true);
    assert_eq!(rig.overlay().provider(rig.lane), Some(rig.members[1]));
    assert_eq!(moves_to(&mut rig), None);
}

#[test]
fn a_member_is_passed_over_if_it_is_busy_or_proposing_or_suspect() {
    let changes: [fn(&mut Rig, PeerId); 5] = [
        |rig, peer| rig.report(peer, |load| load.subscribers = u16::MAX),
        |rig, peer| rig.report(peer, |load| load.subscribers = 8),
        |rig, peer| rig.report(peer, |load| load.uplink_kb_per_s = 0),
        |rig, peer| rig.world.distrust(peer),
        |rig, peer| rig.world.miss_probes(peer, 2),
    ];
    for change in changes {
        let mut rig = at([10, 50, 90, 90]);
        let nearest = rig.members[0];
        change(&mut rig, nearest);
        assert_eq!(moves_to(&mut rig), Some(1));
    }
}

#[test]
fn the_limit_is_the_load_at_which_the_next_best_member_would_be_cheaper() {
    for second_rtt in [12, 200, 900] {
        let mut rig = at([10, second_rtt, 990, 990]);
        let (_, limit) = ask(&mut rig).unwrap();
        let ms = |nth: usize, subscribers| {
            price(
                START,
                rig.lane,
                rig.members[nth],
                subscribers,
                rig.contacts(),
                &rig.world.peers.for_overlay(),
            )
            .ms
        };
        assert!(ms(0, limit + 1) <= ms(1, 1) && ms(0, limit + 2) > ms(1, 1));
    }
    let mut rig = at([10; 4]);
    (1..4).for_each(|nth| rig.world.distrust(rig.members[nth]));
    assert_eq!(ask(&mut rig), Some((0, INSIST)), "there is nowhere else to go");
}

#[test]
fn a_subscription_moves_only_for_a_clear_gain_and_the_old_one_ends_last() {
    let worth = (2.0 * crate::overlay::Tuning::default().worth_moving_ms) as u64;
    assert_eq!(moves_to(&mut subscribed([10 + worth - 2, 10, 900, 900])), None);
    let mut rig = subscribed([10 + worth + 2, 10, 900, 900]);
    let (nth, limit) = (0..300).find_map(|_| ask(&mut rig)).unwrap();
    assert!(nth == 1 && limit <= 2, "others must not all follow it");
    assert_eq!(rig.overlay().provider(rig.lane), Some(rig.members[0]));
    assert_eq!(answer(&mut rig, 1, false).sent(), []);
    moves_to(&mut rig);
    assert_eq!(answer(&mut rig, 1, true).sent(), [(rig.members[0], Message::Unsubscribe(0))]);
    assert_eq!(rig.world.incidents(Incident::ProviderChanged), 1);
}

#[test]
fn only_some_of_a_providers_subscribers_act_on_a_gain_and_more_on_a_large_one() {
    let share_moving = |rtt| {
        let mut rig = subscribed([rtt, 10, 990, 990]);
        let moves = (0..400).filter(|_| {
            let is_asked = ask(&mut rig).is_some();
            answer(&mut rig, 1, false);
            is_asked
        });
        moves.count() as f64 / 400.0
    };
    assert!((0.02..0.25).contains(&share_moving(40)) && (0.35..0.55).contains(&share_moving(980)));
}

#[test]
fn a_provider_that_is_gone_or_proposing_is_replaced_at_once() {
    let changes: [fn(&mut Rig, PeerId); 3] = [
        |rig, peer| rig.unlink(peer),
        |rig, peer| rig.world.silence(peer),
        |rig, peer| rig.report(peer, |load| load.uplink_kb_per_s = 0),
    ];
    for change in changes {
        let mut rig = subscribed([10, 500, 600, 600]);
        let provider = rig.members[0];
        change(&mut rig, provider);
        assert!(matches!(ask(&mut rig), Some((1, _))));
    }
}

#[test]
fn a_provider_that_has_failed_is_left_for_any_that_has_not_and_never_the_other_way_round() {
    let mut rig = subscribed([10, 500, 600, 600]);
    rig.world.distrust(rig.members[0]);
    assert!(matches!(ask(&mut rig), Some((1, _))));
    let mut rig = subscribed([10, 500, 600, 600]);
    rig.world.miss_probes(rig.members[0], 2);
    assert_eq!(moves_to(&mut rig), None, "a missed probe is not yet a failure");
    for (distrusted, rtt, expected) in [(1..4, 900, None), (0..4, 900, Some(1)), (0..4, 10, None)] {
        let mut rig = subscribed([rtt, 10, 20, 20]);
        distrusted.for_each(|nth| rig.world.distrust(rig.members[nth]));
        assert_eq!(moves_to(&mut rig), expected);
    }
}

#[test]
fn a_lane_that_is_refused_again_and_again_insists_and_then_tries_other_members() {
    let mut rig = at([10, 20, 30, 40]);
    ask(&mut rig);
    for refusals in 1..=MAX_REFUSALS + 1 {
        let effects = answer(&mut rig, 0, false);
        let insists = question(&rig, &effects).map(|(_, limit)| limit == INSIST);
        assert_eq!(insists, (refusals <= MAX_REFUSALS).then_some(refusals == MAX_REFUSALS));
    }
    let asked = (0..8).filter_map(|_| {
        let (nth, _) = ask(&mut rig)?;
        // A liar can make its refusal take a while.
        tend(&mut rig);
        answer(&mut rig, nth, false);
        Some(nth)
    });
    assert!(asked.max() > Some(0), "the cheapest member may refuse for ever");
    ask(&mut rig).map(|(nth, _)| answer(&mut rig, nth, true));
    let lane = rig.lane;
    assert_eq!(rig.change(|overlay, _, _| overlay.providers.lanes[lane].refusals), MAX_REFUSALS);
}

#[test]
fn a_member_that_does_not_answer_in_time_is_called_off_and_counts_as_late() {
    let mut rig = at([10, 20, 30, 40]);
    ask(&mut rig);
    rig.world.wait(ANSWER_TIMEOUT);
    assert_eq!(tend(&mut rig).sent(), []);
    rig.world.wait(NANO);
    let effects = tend(&mut rig);
    assert_eq!(effects.sent()[0], (rig.members[0], Message::Unsubscribe(0)));
    assert_eq!(effects.services(), [(rig.members[0], Service::Late)]);
    rig.unlink(rig.members[0]);
    assert!(matches!(ask(&mut rig), Some((1, _))), "a question ends with its link");
}

#[test]
fn in_a_flood_a_node_insists_on_the_member_where_its_priority_is_highest_whatever_others_claim() {
    for (own, takers, mates, theirs, is_flooded) in [
        (0, 0, 4, 0, false),
        (0, 0, 12, 0, true),
        (99, 0, 0, 0, true),
        (0, 99, 0, 0, true),
        (0, 0, 0, 1, false),
        (0, 0, 0, 2, true),
    ] {
        let mut rig = at([10; 4]);
        let order = rig.world.epoch.lanes().order(ME, rig.lane);
        order.iter().for_each(|&peer| rig.report(peer, |load| load.subscribers = 0));
        rig.report(order[0], |load| load.subscribers = 12);
        order[..theirs].iter().for_each(|&peer| rig.report(peer, |load| load.subscribers = 99));
        for mate in rig.world.mates() {
            rig.report(mate, |load| load.subscribers = mates);
        }
        rig.change(|overlay, cx, view| overlay.contacts.judge_flood(cx.now, own, takers, view));
        let (asked, limit) = ask(&mut rig).unwrap();
        assert_eq!([rig.members[asked] == order[0], limit == INSIST], [is_flooded; 2]);
    }
}
