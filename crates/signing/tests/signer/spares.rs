//! Spares with no shared guard. They get the key only by a handover or a promotion.

use swell_signing::REVOCATION;

use super::gaps::{started, unlink};
use super::takeovers::{displace, pair};
use super::twins::{hear, meet};
use super::*;

/// So many validators each meet a spare.
pub fn spares_of(net: &mut Net, count: usize) -> Vec<Node> {
    let start = |index| {
        let mut spare = net.process(index);
        meet(&mut net.nodes[index], &mut spare, net.now);
        spare
    };
    (0..count).map(start).collect()
}

/// Four validators that are all linked.
pub fn mesh() -> Net {
    let mut net = Net::new(4);
    (0..3).for_each(|index| net.link(index, index + 1..4));
    net.run(10.0);
    net
}

/// Links the first so many validators, and says whether node 0 signs after that time.
pub fn signs_among(net: &mut Net, count: usize, seconds: f64) -> bool {
    (0..count).for_each(|index| net.link(index, index + 1..count));
    net.run(seconds);
    net.begin(net.slot + 10);
    net.run(1.0);
    net.signs(net.slot)
}

/// The active processes crash, and their spares get the links.
fn fail_over(net: &mut Net, spares: Vec<Node>) {
    for (index, spare) in spares.into_iter().enumerate() {
        net.wipe(index);
        net.nodes[index] = spare;
    }
}

#[test]
fn after_a_crash_a_spare_waits_for_its_promotion_and_then_for_the_lease() {
    for (follows_clock, has_restarted) in [(true, false), (false, false), (false, true)] {
        let (mut net, spare) = pair(4, 4, follows_clock);
        displace(&mut net, spare, 1..4);
        if has_restarted {
            net.restart(0);
        }
        let mut early = Net {
            nodes: net.nodes.clone(),
            links: net.links.clone(),
            now: net.now,
            ..Net::with(4, 4, follows_clock)
        };
        assert!(!signs_among(&mut net, 4, 600.0));
        let refusal = PublishError::Hindered(Hindrance::AwaitsPromotion);
        assert_eq!(net.nodes[0].may_sign(net.now, net.slot), Err(refusal));
        assert_eq!(net.nodes[0].signer.role(net.now), SigningRole::Spare);
        net.promote(0);
        assert!(signs_among(&mut net, 4, 1.0), "the lease has long run out");

        early.promote(0);
        assert!(!signs_among(&mut early, 4, 10.0));
        assert_eq!(early.nodes[0].hindrance(early.now), Some(Hindrance::KeyIsHeld));
        assert!(signs_among(&mut early, 4, 5.0));
    }
}

#[test]
fn the_first_host_gets_its_links_and_its_slot_back_from_a_spare_that_has_waited() {
    let (mut net, spare) = pair(4, 4, false);
    let first = displace(&mut net, spare, 1..4);
    net.run(60.0);
    let mut spare = net.nodes[0].clone();
    net.nodes[0] = first;
    net.restart(0);
    meet(&mut net.nodes[0], &mut spare, net.now);
    assert!(spare.signer.is_standby(net.now));
    net.begin(10);
    net.link(0, 1..4);
    net.run(0.25);
    assert!(net.signs(10));
    assert!(net.nodes[0].missed.is_some(), "the spare has been the witness");
}

#[test]
fn a_promotion_beside_a_living_twin_changes_nothing() {
    let (mut net, mut spare) = pair(4, 4, false);
    spare.tell_guard(net.now, GuardNews::Promote);
    meet(&mut net.nodes[0], &mut spare, net.now);
    assert!(net.signs(10));
    displace(&mut net, spare, 1..4);
    assert!(!signs_among(&mut net, 4, 60.0));
}

/// The news comes in the last beacon, through the voters, or when the two next meet.
#[test]
fn a_clean_stop_hands_the_key_over_and_leaves_a_spare_behind() {
    for way in ["beacon", "voters", "meeting"] {
        let (mut net, mut spare) = pair(4, 4, false);
        net.nodes[0].begin_signing(net.now, 10);
        match way {
            "beacon" => net.stop_beside(0, &mut spare),
            _ => net.stop(0),
        }
        net.restart(0);
        if way == "meeting" {
            meet(&mut spare, &mut net.nodes[0], net.now);
            assert!(net.nodes[0].signer.is_standby(net.now));
        }
        let first = displace(&mut net, spare, 1..4);
        assert_eq!([net.signs(10), net.signs(11)], [false, true], "{way}");
        displace(&mut net, first, 1..4);
        assert!(!signs_among(&mut net, 4, 60.0), "{way}");
    }
}

#[test]
fn a_process_that_yields_signs_nothing_more_and_leaves_its_spare_the_unsigned_slots() {
    let (mut net, mut spare) = pair(4, 4, false);
    net.nodes[0].begin_signing(net.now, 10);
    // The guard refuses this one.
    net.nodes[0].begin_signing(net.now, 11);
    net.nodes[0].tell_guard(net.now, GuardNews::Yield { last_sent: Some(10) });
    net.run(0.25);
    assert_eq!([net.signs(10), net.signs(11)], [false, false]);
    meet(&mut spare, &mut net.nodes[0], net.now);
    displace(&mut net, spare, 1..4);
    assert_eq!([net.signs(10), net.signs(11)], [false, true]);
}

#[test]
fn a_missed_handover_does_not_promote_a_spare_that_has_met_a_later_holder() {
    let (mut net, mut spare) = pair(4, 4, false);
    net.stop(0);
    net.wipe(0);
    net.begin(10);
    net.link(0, 1..4);
    net.run(1.0);
    meet(&mut spare, &mut net.nodes[0], net.now);
    displace(&mut net, spare, 1..4);
    assert!(!signs_among(&mut net, 4, 30.0));
}

#[test]
fn an_old_handover_does_not_promote_a_disk_that_is_a_spare_again() {
    let (mut net, mut spare) = pair(4, 4, false);
    net.stop_beside(0, &mut spare);
    let last_beacon = net.nodes[0].beacon;
    net.restart(0);
    let mut first = displace(&mut net, spare, 1..4);
    meet(&mut net.nodes[0], &mut first, net.now);
    net.stop_beside(0, &mut first);
    net.restart(0);
    let mut spare = displace(&mut net, first, 1..4);
    assert!(net.signs(10));
    hear(&mut spare, net.now, last_beacon);
    assert_eq!(spare.hindrance(net.now), Some(Hindrance::AwaitsPromotion));
}

#[test]
fn a_stop_hands_nothing_to_a_spare_that_has_stopped_or_is_silent() {
    for has_stopped in [true, false] {
        let (mut net, spare) = pair(4, 4, false);
        if has_stopped {
            let mut first = std::mem::replace(&mut net.nodes[0], spare);
            net.stop_beside(0, &mut first);
            net.nodes[0] = first;
        } else {
            net.run(2.0);
        }
        net.stop(0);
        net.restart(0);
        assert!(signs_among(&mut net, 4, 1.0), "{has_stopped}");
    }
}

#[test]
fn a_copy_of_a_spares_disk_is_a_spare() {
    let (mut net, spare) = pair(4, 4, true);
    let mut copy = net.configured(0, |it| it.origin = [1; 4]);
    copy.read_disk_of(&spare, net.now);
    displace(&mut net, copy, 1..4);
    assert!(!signs_among(&mut net, 4, 60.0));
}

#[test]
fn validators_that_all_have_spares_go_on_after_an_outage_or_a_restart_of_all() {
    for have_restarted in [false, true] {
        let mut net = started(4);
        let link_all = |net: &mut Net| (0..2).for_each(|index| net.link(index, index + 1..3));
        link_all(&mut net);
        net.run(10.0);
        let mut spares = spares_of(&mut net, 3);
        net.run(4.0);
        net.now += Duration::from_secs(30);
        (0..3).filter(|_| have_restarted).for_each(|index| net.restart(index));
        link_all(&mut net);
        net.begin(10);
        for index in (0..3).cycle().take(40) {
            net.run(0.25);
            meet(&mut net.nodes[index], &mut spares[index], net.now);
        }
        assert!(net.signs(10), "{have_restarted}");
    }
}

/// Of four validators one is down, and the active processes of two others end together.
#[test]
fn two_spares_take_over_together_after_clean_stops_and_never_after_crashes() {
    for (are_stops_clean, restarted) in [(true, 0), (true, 2), (false, 0), (false, 1), (false, 2)] {
        let mut net = Net::new(4);
        assert!(signs_among(&mut net, 3, 10.0));
        let mut spares = spares_of(&mut net, 2);
        net.run(2.0);
        for (index, spare) in spares.iter_mut().enumerate().filter(|_| are_stops_clean) {
            net.stop_beside(index, spare);
        }
        fail_over(&mut net, spares);
        net.run(2.0);
        (0..restarted).for_each(|index| net.restart(index));
        let seconds = if are_stops_clean { 12.0 } else { 600.0 };
        assert_eq!(signs_among(&mut net, 3, seconds), are_stops_clean, "{restarted}");
    }
}

#[test]
fn promoted_spares_grant_each_other_their_keys_while_a_validator_is_down() {
    for count in 1..4 {
        let mut net = mesh();
        let spares = spares_of(&mut net, count);
        net.run(2.0);
        net.restart(3);
        fail_over(&mut net, spares);
        (0..count).for_each(|index| net.promote(index));
        assert!(signs_among(&mut net, 3, REVOCATION.as_secs_f64() + 1.0), "{count}");
    }
}

/// This is one side of a partition. On the other, promoted spares may have the fourth validator.
#[test]
fn hosts_that_lose_their_spares_and_their_quorums_grant_nothing_until_they_are_promoted() {
    let mut net = mesh();
    spares_of(&mut net, 3);
    net.run(2.0);
    (0..4).for_each(|index| net.restart(index));
    assert!(!signs_among(&mut net, 3, 100.0));
    assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::PeersInDoubt));
    (1..3).for_each(|index| net.promote(index));
    assert!(signs_among(&mut net, 3, 1.0));
}

#[test]
fn a_host_that_has_met_a_twin_ends_its_grants_when_it_loses_its_own_key() {
    for has_met_twin in [true, false] {
        let mut net = mesh();
        if has_met_twin {
            let mut spare = net.process(1);
            meet(&mut net.nodes[1], &mut spare, net.now);
        }
        // Validator 0 has validators 1 and 2, and validator 1 has nobody else.
        unlink(&mut net, [3]);
        [2, 3].into_iter().for_each(|peer| net.cut(1, peer));
        net.run(45.0);
        assert_eq!(net.signs(10), !has_met_twin);
    }
}

/// Validator 2 is down, and validator 3 starts only in the slot for which the chain waits.
#[test]
fn a_key_with_a_spare_keeps_the_told_slot_in_which_a_voter_starts() {
    for does_spare_stand_by in [true, false] {
        let mut net = started(4);
        net.link(0, 1..3);
        net.run(10.0);
        let mut spare = spares_of(&mut net, 1).remove(0);
        net.run(1.0);
        net.wipe(2);
        for slot in 10..14 {
            net.begin(slot);
            net.run(1.0);
            if does_spare_stand_by {
                meet(&mut spare, &mut net.nodes[0], net.now);
            }
        }
        net.link(0, [3]);
        net.run(1.0);
        assert!(net.signs(13), "{does_spare_stand_by}");
    }
}

#[test]
#[should_panic(expected = "it takes longer")]
fn known_issue_slow_takeover_a_spare_that_starts_after_the_crash_takes_over_within_twelve_seconds()
{
    let mut net = mesh();
    net.move_key();
    assert!(signs_among(&mut net, 4, 11.0), "it takes longer");
}

#[test]
fn by_the_clock_the_start_of_a_spare_costs_its_twin_no_turn() {
    let mut net = mesh();
    net.show(3, 1..4);
    let mut spare = net.process(0);
    // Its connections look like links to it, though its peers have set them aside.
    spare.signer.on_report(net.now, &spare.members, &Report::LinkUp(PeerId(1)));
    meet(&mut net.nodes[0], &mut spare, net.now);
    net.run(0.25);
    assert!(net.signs(10) && net.signs(11) && net.nodes[0].is_ready(net.now));
}

/// Validator 1 is absent, and has two thirds of the stake with the key: it is behind NAT among many, or is rich.
#[test]
fn a_promoted_spare_takes_over_although_its_twin_could_have_two_thirds_elsewhere() {
    let behind_nat: fn(&mut [Validator]) = |all| all[0].address = None;
    for (size, public, change) in [(10, 5, behind_nat), (4, 4, |all| all[0].stake = 3)] {
        let [mut old, mut new] = [(); 2].map(|()| grants::running_with(size, public, change));
        let [_, spare] = [&mut old, &mut new].map(|net| spares_of(net, 1).remove(0));
        unlink(&mut old, 2..public);
        old.run(30.0);
        super::takeovers::take_over(&mut new, spare, 2..public);
        for _ in 0..2 {
            new.begin(new.slot + 2);
            new.run(30.0);
            assert_eq!([old.signs(20), new.signs(20)], [false, true], "{size}");
        }
    }
}
