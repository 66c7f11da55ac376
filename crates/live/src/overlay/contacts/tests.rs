use super::*;
use crate::fixture::*;
use crate::overlay::tests::{Rig, dialled};
use crate::repair::Repair;

/// Asks for so many contacts in the rig's lane, and returns who is dialled.
fn widen(rig: &mut Rig, count: usize) -> Vec<PeerId> {
    rig.world.overlays.widen(&mut rig.world.cx, 0, rig.lane, count, &rig.world.peers.for_overlay());
    dialled(&rig.world.effects())
}

fn keep(rig: &mut Rig, peer: PeerId) {
    rig.change(|overlay, cx, peers| overlay.contacts.keep(cx, peer, peers));
    rig.world.effects();
}

fn strangers(rig: &mut Rig) -> Vec<PeerId> {
    let lane = rig.lane;
    let draw = |_| rig.change(|overlay, cx, peers| overlay.contacts.stranger(cx, lane, peers));
    let mut drawn = sorted((0..100).filter_map(draw));
    drawn.dedup();
    drawn
}

#[test]
fn in_a_large_network_only_mates_are_contacts_from_the_start_and_dialling_in_gains_nothing() {
    let mut rig = Rig::large(validators(0..16));
    rig.world.link((1..16).map(PeerId));
    for peer in (0..17).map(PeerId) {
        let is_mate =
            peer != ME && rig.world.epoch.lanes().lane_of(peer) == rig.contacts().my_lane();
        assert_eq!(rig.contacts().contains(peer), is_mate);
    }
    let mesh = Rig::mesh(16);
    assert_eq!(
        sorted(mesh.contacts().all_live(&mesh.world.peers.links)),
        sorted((1..16).map(PeerId))
    );
}

#[test]
fn mates_are_contacts_only_if_one_of_them_is_in_the_core() {
    let mut list = validators(0..16);
    list[..8].iter_mut().for_each(|validator| validator.address = None);
    let rig = Rig::large(list);
    for mate in rig.world.epoch.lanes().members(rig.world.lane_of(ME)) {
        assert_eq!(
            [rig.contacts().contains(*mate), rig.contacts().is_core(*mate)],
            [mate.0 >= 8; 2]
        );
    }
}

#[test]
fn a_picked_contact_is_dropped_when_it_is_unused_or_its_link_is_gone() {
    let mut rig = Rig::large(validators(0..16));
    let [used, unused, dialling, gone] = rig.members[..] else { panic!() };
    rig.world.link([used, unused]);
    rig.world.peers.links.connect(&mut rig.world.cx, dialling, LINK_LINGER);
    [used, unused, dialling, gone].into_iter().for_each(|peer| keep(&mut rig, peer));
    rig.world.wait(LINK_LINGER - NANO);
    keep(&mut rig, used);
    rig.survey();
    assert_eq!(Vec::from_iter(rig.contacts().of_lane(rig.lane)), [used, unused, dialling]);
    rig.world.wait(NANO);
    rig.survey();
    assert_eq!(Vec::from_iter(rig.contacts().of_lane(rig.lane)), [used]);
}

#[test]
fn a_lane_is_widened_unless_enough_contacts_are_usable_or_coming() {
    let is_usable = |prepare: &dyn Fn(&mut Rig, PeerId)| {
        let mut rig = Rig::large(validators(0..16));
        let contact = widen(&mut rig, 1)[0];
        prepare(&mut rig, contact);
        rig.world.effects();
        widen(&mut rig, 1).is_empty()
    };
    let dial =
        |rig: &mut Rig, peer| rig.world.peers.links.connect(&mut rig.world.cx, peer, LINK_LINGER);
    assert!(is_usable(&dial) && is_usable(&|rig, peer| rig.world.link([peer])));
    assert!(!is_usable(&|rig, peer| {
        rig.unlink(peer);
        rig.world.wait(ms(9000));
        dial(rig, peer);
    }));
    assert!(!is_usable(&|rig, peer| {
        rig.world.link([peer]);
        rig.world.distrust(peer);
    }));
    assert!(!is_usable(&|rig, peer| {
        rig.world.link([peer]);
        rig.report(peer, |load| load.uplink_kb_per_s = 0);
    }));
}

#[test]
fn strangers_are_drawn_among_the_near_ones_that_have_not_failed() {
    let mut rig = Rig::large(validators(0..16));
    let [first, second, far, failed] = rig.members[..] else { panic!() };
    rig.world.link([first, second, far]);
    for (peer, rtt) in [(first, 10), (second, 20), (far, 400)] {
        rig.world.measure(peer, ms(rtt));
    }
    rig.unlink(failed);
    rig.world.wait(ms(9000));
    assert_eq!(strangers(&mut rig), sorted([first, second]));
    keep(&mut rig, first);
    rig.world.distrust(second);
    assert_eq!(strangers(&mut rig), [far]);
}

#[test]
fn a_members_distance_is_measured_or_else_that_of_its_region() {
    let mut list = validators(0..16);
    list[8..].iter_mut().for_each(|validator| validator.region = Some("far".into()));
    let mut rig = Rig::of(World::with(config(ME), epoch(list), SLOT));
    let distance =
        |rig: &Rig, peer| rig.contacts().one_way_ms(PeerId(peer), &rig.world.peers.links);
    assert_eq!([7, 15].map(|peer| distance(&rig, peer)), [0.0, UNKNOWN_REGION_MS]);
    for (peer, rtt) in [(8, 100), (9, 200), (10, 600)] {
        rig.world.link([PeerId(peer)]);
        rig.world.measure(PeerId(peer), ms(rtt));
    }
    rig.survey();
    assert_near(distance(&rig, 8), 50.0);
    assert_near(distance(&rig, 15), 150.0);
}

#[test]
fn a_lanes_share_follows_the_median_claim_of_its_members_within_bounds() {
    let relative_share = |ample_uplink: f64, claims: [f64; 4]| {
        let mut rig = Rig::mesh(16);
        rig.change(|overlay, _, _| overlay.contacts.cost.tuning.ample_uplink = ample_uplink);
        (1..16).for_each(|peer| rig.report(PeerId(peer), |_| {}));
        for (peer, claim) in rig.members.clone().into_iter().zip(claims) {
            rig.report(peer, |load| {
                load.lane_kb_per_s = (f64::from(load.lane_kb_per_s) * claim) as u32
            });
        }
        rig.survey();
        let contacts = rig.contacts();
        assert_near((0..4).map(|lane| contacts.share(lane)).sum(), 1.0);
        let relative = contacts.share(rig.lane) / contacts.share(rig.world.lane_of(ME));
        assert_near(contacts.live_members(rig.lane), 4.0 * relative.min(1.0));
        relative
    };
    let ample = Tuning::default().ample_uplink;
    assert_near(relative_share(ample, [0.5, 0.5, 0.5, 99.0]), 0.5);
    assert_near(relative_share(ample, [0.0; 4]), MIN_LANE);
    assert_near(relative_share(99.0, [99.0; 4]), MAX_LANE);
    // In a small network, uplink that no receiver needs wins nothing.
    assert_near(relative_share(ample, [99.0; 4]), ample);
}

#[test]
fn the_live_lanes_share_a_block_among_themselves() {
    let mut rig = Rig::mesh(16);
    assert_eq!(rig.contacts().share(0), 0.25);
    rig.members.clone().into_iter().for_each(|peer| rig.unlink(peer));
    rig.survey();
    assert_near(rig.contacts().share(rig.world.lane_of(ME)), 1.0 / 3.0);
}

#[test]
fn a_members_claim_of_uplink_is_believed_up_to_a_bound_and_only_while_it_is_linked() {
    let mut rig = Rig::mesh(16);
    let usual = rig.world.peers.capacity.uplink();
    rig.report(PeerId(2), |load| load.uplink_kb_per_s /= 2);
    rig.report(PeerId(3), |load| load.uplink_kb_per_s = u32::MAX);
    rig.report(PeerId(99), |load| load.subscribers = 5);
    assert_near(rig.contacts().uplink(PeerId(2)), usual / 2.0);
    assert_eq!(rig.contacts().uplink(PeerId(3)), rig.contacts().cost().max_uplink);
    assert_eq!(rig.contacts().subscribers(PeerId(99)), 0);
    rig.unlink(PeerId(2));
    assert_eq!(rig.contacts().uplink(PeerId(2)), usual);
}

#[test]
fn members_outside_the_core_are_drawn_too() {
    let mut list = validators(0..16);
    list[8..].iter_mut().for_each(|validator| validator.address = None);
    let mut rig = Rig::large(list);
    let members = rig.members.clone();
    assert!(members.iter().any(|&member| !rig.contacts().is_core(member)));
    rig.world.link(members.clone());
    assert_eq!(strangers(&mut rig), sorted(members));
}

#[test]
fn a_spent_budget_allows_a_dial_only_to_a_lane_that_has_no_contact() {
    let mut rig = Rig::large(validators(0..16));
    rig.world.fill_cores(Duration::ZERO);
    rig.world.exhaust(Repair::Dial);
    let first = widen(&mut rig, 3);
    assert_eq!(first.len(), 1);
    rig.world.link(first);
    assert_eq!(widen(&mut rig, 3), []);
    rig.world.wait(Duration::from_secs(1));
    assert_eq!(widen(&mut rig, 3).len(), 1);
    assert_eq!(widen(&mut rig, 3), []);
}

#[test]
fn a_spent_budget_lets_a_proposer_draw_its_sample_but_not_replace_members_that_fall_silent() {
    let mut rig = Rig::large(validators(0..36));
    let draw = |rig: &mut Rig| {
        rig.world.fill_cores(Duration::ZERO);
        rig.world.exhaust(Repair::Dial);
        let lane = rig.lane;
        rig.change(|overlay, cx, view| overlay.contacts.draw(cx, lane, 3, &mut 9, view));
        let drawn = dialled(&rig.world.effects());
        rig.world.link(drawn.clone());
        drawn
    };
    let sample = Vec::from_iter((0..5).flat_map(|_| draw(&mut rig)));
    assert_eq!(sample.len(), 3);
    rig.world.silence(sample[0]);
    assert_eq!(draw(&mut rig), []);
}
