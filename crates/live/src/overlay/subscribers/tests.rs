use super::*;
use crate::fixture::*;
use crate::membership::Turn;
use crate::overlay::contacts::MIN_ROOM;
use crate::overlay::tests::Rig;

fn subscribe(rig: &mut Rig, peer: PeerId, limit: u16) -> bool {
    rig.world.overlays.on_subscribe(
        &mut rig.world.cx,
        peer,
        0,
        limit,
        &rig.world.peers.for_overlay(),
    );
    match rig.world.sent()[..] {
        [(_, Message::Load(_)), (_, Message::Subscribed { accepted, .. })] => accepted,
        _ => panic!("the answer comes after a fresh report"),
    }
}

fn load(rig: &Rig) -> Load {
    rig.overlay().subscribers.load(rig.contacts(), &rig.world.peers.for_overlay())
}

fn reports(rig: &mut Rig, wait: Duration, turn: Turn) -> usize {
    rig.world.wait(wait);
    pick!(rig.tend(turn).sent(), (_, Message::Load(_)) => ()).len()
}

fn order(rig: &Rig) -> Vec<(usize, PeerId)> {
    rig.overlay().subscribers_in_order(rig.world.now(), &rig.world.peers.for_overlay())
}

#[test]
fn a_flood_is_served_by_priority_but_those_who_came_before_it_have_time_to_move() {
    let mut rig = Rig::mesh(64);
    let lanes = rig.world.epoch.lanes().clone();
    let mut others = Vec::from_iter(
        (1..64).map(PeerId).filter(|&peer| lanes.lane_of(peer) != lanes.lane_of(ME)),
    );
    others.sort_by_key(|&peer| lanes.priority(peer, ME));
    let senior = others.pop().unwrap();
    subscribe(&mut rig, senior, INSIST);
    assert_eq!(order(&rig), [(0, senior)]);
    rig.world.wait(NOTICE + NANO);
    others.iter().for_each(|&peer| assert!(subscribe(&mut rig, peer, INSIST)));
    let mut expected = Vec::from_iter(others.iter().map(|&peer| (lanes.priority(peer, ME), peer)));
    rig.tend(Turn::Far);
    assert_eq!(order(&rig), [&[(0, senior)], &expected[..]].concat());

    // The others stay new by subscribing again.
    rig.world.wait(NOTICE);
    others.iter().for_each(|&peer| assert!(subscribe(&mut rig, peer, INSIST)));
    expected.push((lanes.priority(senior, ME), senior));
    assert_eq!(sorted(order(&rig)), sorted(expected));
}

#[test]
fn only_a_member_of_another_lane_can_subscribe_and_only_within_its_own_limit() {
    let mut rig = Rig::mesh(16);
    let [first, second, third, _] = rig.members[..] else { panic!() };
    let mate = rig.world.mates()[0];
    assert!(!subscribe(&mut rig, mate, INSIST) && !subscribe(&mut rig, PeerId(99), INSIST));
    assert!(subscribe(&mut rig, first, 0) && subscribe(&mut rig, first, 0));
    assert!(!subscribe(&mut rig, second, 0) && subscribe(&mut rig, second, 1));
    assert!(subscribe(&mut rig, third, 9));
    rig.world.overlays.on_unsubscribe(second, 0);
    assert_eq!(pick!(order(&rig), (_, peer) => *peer), [first, third]);
    rig.unlink(first);
    assert_eq!(pick!(order(&rig), (_, peer) => *peer), [third]);
}

#[test]
fn a_shortage_of_cpu_lowers_the_claim_and_not_the_room() {
    let mut rig = Rig::mesh(64);
    rig.world.peers.capacity.falsify(100.0, 100.0);
    (1..64).for_each(|peer| rig.report(PeerId(peer), |_| ()));
    rig.survey();
    let room = |rig: &Rig| rig.overlay().room(&rig.world.peers.for_overlay());
    let before = (load(&rig).uplink_kb_per_s, room(&rig));
    for _ in 0..20 {
        rig.world.wait(ms(100));
        let World { cx, peers, .. } = &mut rig.world;
        peers.capacity.on_arrival(cx.now, 600_000);
        peers.capacity.on_cpu_load(cx, 1.0, ms(100));
    }
    assert!(2 * load(&rig).uplink_kb_per_s < before.0);
    let full = (rig.contacts().cost().tuning.max_load * 8.0) as usize + MIN_ROOM;
    assert_eq!([before.1, room(&rig)], [full; 2]);
}

#[test]
fn the_room_is_a_few_times_a_fair_load_and_only_a_peer_that_insists_gets_in_beyond_it() {
    let mut rig = Rig::mesh(64);
    let max_load = rig.contacts().cost().tuning.max_load;
    let room = (max_load * 8.0) as usize + MIN_ROOM;
    let lanes = rig.world.epoch.lanes().clone();
    let others = (1..64).map(PeerId).filter(|&peer| lanes.lane_of(peer) != lanes.lane_of(ME));
    let refused: Vec<_> = others.filter(|&peer| !subscribe(&mut rig, peer, INSIST - 1)).collect();
    assert_eq!(rig.overlay().subscriber_count(), room);
    assert!(subscribe(&mut rig, refused[0], INSIST));

    (1..64).for_each(|peer| rig.report(PeerId(peer), |load| load.uplink_kb_per_s *= 2));
    rig.survey();
    let slow_room = rig.overlay().room(&rig.world.peers.for_overlay());
    assert_eq!(slow_room, (max_load * 4.0) as usize + MIN_ROOM, "a slow member has less");
}

#[test]
fn a_report_counts_the_subscribers_that_will_take_a_block_and_the_mates_that_are_alive() {
    let mut rig = Rig::mesh(16);
    let [_, proposing, silent, _] = rig.members[..] else { panic!() };
    rig.members.clone().into_iter().for_each(|peer| rig.world.add_subscriber(peer));
    rig.report(proposing, |load| load.uplink_kb_per_s = 0);
    rig.world.silence(silent);
    rig.unlink(rig.world.mates()[0]);
    let usual = rig.usual_load();
    let downlink_kb_per_s = (rig.world.peers.capacity.downlink() / 1e3) as u32;
    let lane_kb_per_s = 3 * usual.uplink_kb_per_s;
    assert_eq!(load(&rig), Load { subscribers: 2, lane_kb_per_s, downlink_kb_per_s, ..usual });
}

#[test]
fn a_member_outside_the_core_reports_for_the_mates_that_it_cannot_see() {
    let mut list = validators(0..16);
    list[..8].iter_mut().for_each(|validator| validator.address = None);
    let mut rig = Rig::large(list);
    rig.world.link((8..16).map(PeerId));
    assert_near(load(&rig).lane_kb_per_s.into(), rig.usual_load().lane_kb_per_s.into());
}

#[test]
fn a_change_is_reported_to_those_that_have_a_use_for_the_link_but_not_too_often() {
    let mut rig = Rig::mesh(16);
    assert_eq!(reports(&mut rig, NANO, Turn::Far), 15);
    rig.world.add_subscriber(rig.members[0]);
    rig.world.peers.links.on_keep(rig.members[1], false);
    assert_eq!(reports(&mut rig, REPORT_GAP - NANO, Turn::Far), 0);
    assert_eq!(reports(&mut rig, NANO, Turn::Far), 14);
    assert_eq!(reports(&mut rig, REPORT_GAP, Turn::Far), 0);
}

#[test]
fn only_a_change_beyond_its_step_is_worth_a_report() {
    type Field = fn(&mut Load) -> &mut u32;
    let fields: [(Field, u64); 3] = [
        (|load| &mut load.uplink_kb_per_s, UPLINK_STEP),
        (|load| &mut load.downlink_kb_per_s, DOWNLINK_STEP),
        (|load| &mut load.lane_kb_per_s, LANE_STEP),
    ];
    for (field, step) in fields {
        for (percent, count) in [(step - 1, 0), (step + 1, 15)] {
            let mut rig = Rig::mesh(16);
            let mut old = load(&rig);
            *field(&mut old) = (u64::from(*field(&mut old)) * 100 / (100 + percent)) as u32;
            rig.change(|overlay, _, _| overlay.subscribers.reported = old);
            assert_eq!(reports(&mut rig, NANO, Turn::Far), count);
        }
    }
}

#[test]
fn a_node_that_proposes_next_says_at_once_that_it_offers_nothing_and_takes_no_new_subscribers() {
    let mut rig = Rig::mesh(16);
    let peer = rig.members[0];
    rig.tend(Turn::Far);
    rig.world.peers.links.on_keep(rig.members[1], false);
    assert_eq!([(); 2].map(|()| reports(&mut rig, NANO, Turn::Next)), [15, 0]);
    assert_eq!(load(&rig).uplink_kb_per_s, 0);
    assert!(!subscribe(&mut rig, peer, 9) && subscribe(&mut rig, peer, INSIST));
    assert_eq!(reports(&mut rig, REPORT_GAP, Turn::Next), 0, "its uplink is the block's");
    assert_eq!(reports(&mut rig, NANO, Turn::Far), 15);
    assert_eq!(load(&rig).uplink_kb_per_s, rig.usual_load().uplink_kb_per_s);
}

#[test]
fn on_full_cores_links_hear_of_changes_in_turn_and_of_a_reserved_uplink_at_once() {
    let mut rig = Rig::mesh(64);
    assert_eq!(reports(&mut rig, NANO, Turn::Far), 63);
    rig.world.fill_cores(Duration::ZERO);
    let mut told = Vec::new();
    for backlog_s in 1..=20 {
        rig.world.overlays.set_backlog(Duration::from_secs(backlog_s), false);
        rig.world.wait(REPORT_GAP);
        let round = pick!(rig.tend(Turn::Far).sent(), (peer, Message::Load(_)) => *peer);
        assert!(round.len() < 16, "{round:?}");
        told.extend(round);
    }
    assert_eq!(sorted(told.into_iter().take(63)), sorted((1..64).map(PeerId)));
    assert_eq!(reports(&mut rig, NANO, Turn::Next), 63);
}
