//! Keys with a shared guard, which the tests play, and keys whose chains guard them.

use swell_signing::{LEASE, REVOCATION};

use super::gaps::unlink;
use super::spares::signs_among;
use super::twins::meet;
use super::*;

pub const SHARED: GuardMode = GuardMode::Shared(GuardId { bytes: [1; 16] });

impl Node {
    /// The guard answers, with its enrolment and its lease.
    fn lease(&mut self, now: Time, enrolment: Option<Enrolment>, revision: Option<u64>) {
        enrolment.into_iter().for_each(|it| self.tell_guard(now, GuardNews::Enrolled(it)));
        let lease =
            revision.map_or(GuardLease::Elsewhere, |revision| GuardLease::Held { revision });
        self.tell_guard(now, GuardNews::Lease(lease));
    }
}

/// The key of that validator has been enrolled, among so many that are all linked.
fn guarded(index: usize, size: usize, follows_clock: bool) -> (Net, Option<Enrolment>) {
    let mut net = Net::with(size, size, follows_clock);
    net.modes.insert(index, SHARED);
    net.wipe(index);
    net.begin(10);
    net.nodes[index].lease(net.now, None, Some(1));
    (0..size).for_each(|one| net.link(one, one + 1..size));
    net.run(30.0);
    let enrolment = net.nodes[index].enrolment;
    assert!(enrolment.is_some() && net.nodes[index].is_ready(net.now));
    (net, enrolment)
}

#[test]
fn a_new_host_signs_every_unclaimed_slot_as_soon_as_it_has_the_lease_beside_30_percent_offline() {
    for (size, up, follows_clock) in [(4, 3, false), (4, 3, true), (10, 7, false), (10, 7, true)] {
        let (mut net, enrolment) = guarded(0, size, follows_clock);
        net.show(9, [1]);
        net.move_key();
        net.begin(10);
        net.nodes[0].lease(net.now, enrolment, None);
        assert!(!net.nodes[0].signer.wants_lease(net.now, &net.nodes[0].members));
        net.link(0, 1..up);
        net.deliver(0);
        assert!(net.nodes[0].signer.wants_lease(net.now, &net.nodes[0].members) && !net.signs(10));
        assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::LeaseElsewhere));
        net.nodes[0].lease(net.now, enrolment, Some(2));
        net.deliver(0);
        assert_eq!([9, 10, 11].map(|it| net.signs(it)), [false; 3], "the guard may be a backup");
        net.begin(12);
        assert!(net.signs(12), "{size} {follows_clock}");
        assert!(net.nodes[0].is_ready(net.now));
    }
}

#[test]
fn the_first_start_with_a_guard_waits_out_an_unguarded_process_and_stores_what_that_could_sign() {
    let mut net = grants::running();
    net.modes.insert(0, SHARED);
    net.move_key();
    net.nodes[0].lease(net.now, None, Some(1));
    net.begin(10);
    net.link(0, 1..4);
    net.run(REVOCATION.as_secs_f64() - 1.0);
    assert!(!net.signs(12) && net.nodes[0].enrolment.is_none());
    net.run(2.0);
    net.begin(12);
    net.stop(0);
    let enrolment = net.nodes[0].enrolment;
    net.move_key();
    net.nodes[0].lease(net.now, enrolment, Some(2));
    net.begin(12);
    net.link(0, 1..4);
    net.run(0.25);
    assert_eq!([11, 12].map(|slot| net.signs(slot)), [false, true]);
}

#[test]
fn a_guard_that_has_never_answered_binds_no_key() {
    let mut net = Net::new(4);
    net.modes.insert(0, SHARED);
    net.wipe(0);
    assert!(!signs_among(&mut net, 4, 30.0));
    assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::GuardUnreachable));
    net.modes.clear();
    net.restart(0);
    assert!(signs_among(&mut net, 4, 1.0));
}

#[test]
fn a_process_that_has_forgotten_its_guard_signs_nothing_until_it_is_promoted() {
    for (size, has_disk) in [(4, true), (4, false), (1, true)] {
        let (mut net, _) = guarded(0, size, true);
        net.stop(0);
        net.modes.clear();
        if has_disk {
            net.restart(0)
        } else {
            net.move_key()
        }
        assert!(!signs_among(&mut net, size, 100.0));
        assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::KeyIsGuarded));
        net.promote(0);
        assert!(signs_among(&mut net, size, 1.0));
        net.restart(0);
        assert!(signs_among(&mut net, size, 1.0));
    }
}

#[test]
fn a_voter_that_was_away_learns_that_the_key_has_left_its_guard() {
    let (mut net, _) = guarded(0, 4, true);
    net.modes.clear();
    net.restart(0);
    net.promote(0);
    assert!(signs_among(&mut net, 3, 4.0) && signs_among(&mut net, 4, 4.0));
    unlink(&mut net, [1]);
    net.run(60.0);
    assert!(net.signs(net.slot));
}

#[test]
fn an_old_enrolment_does_not_count_beside_a_process_that_has_left_the_guard() {
    let (mut net, enrolment) = guarded(0, 4, false);
    net.modes.clear();
    net.restart(0);
    net.promote(0);
    assert!(signs_among(&mut net, 4, 4.0));
    net.modes.insert(0, SHARED);
    net.move_key();
    net.begin(20);
    net.link(0, 1..4);
    for _ in 0..4 * 30 {
        net.nodes[0].lease(net.now, enrolment, Some(2));
        net.run(0.25);
        assert!(!net.signs(20) && !net.signs(21));
    }
    assert!(net.signs(22));
}

#[test]
fn the_lease_decides_who_has_the_links_and_a_later_revision_wins() {
    let (mut net, enrolment) = guarded(0, 4, false);
    for revision in 2..10 {
        let mut next = net.process(0);
        next.lease(net.now, enrolment, None);
        meet(&mut net.nodes[0], &mut next, net.now);
        assert_eq!(next.signer.role(net.now), SigningRole::Spare);
        assert!(next.signer.wants_lease(net.now, &next.members));
        // The first has been paused, and has not heard that its lease is over.
        next.lease(net.now, enrolment, Some(revision));
        assert!(!next.signer.is_standby(net.now));
        meet(&mut net.nodes[0], &mut next, net.now);
        assert!(net.nodes[0].signer.is_standby(net.now));
        net.wipe(0);
        net.nodes[0] = next;
        net.link(0, 1..4);
        net.begin(net.slot + 2);
        net.run(0.25);
        assert!(net.signs(net.slot));
    }
}

#[test]
fn with_the_guard_out_of_reach_whoever_has_the_links_keeps_them() {
    let (mut net, _) = guarded(0, 4, false);
    net.nodes[0].tell_guard(net.now, GuardNews::Lease(GuardLease::Unreachable));
    for _ in 0..16 {
        let mut starting = net.process(0);
        meet(&mut starting, &mut net.nodes[0], net.now);
        assert!(starting.signer.is_standby(net.now) && !net.nodes[0].signer.is_standby(net.now));
        net.run(1.0);
    }
    assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::GuardUnreachable));
}

#[test]
fn a_new_host_has_the_lease_while_it_dials_a_quorum_but_not_for_long_without_one() {
    let (mut net, enrolment) = guarded(0, 10, true);
    net.move_key();
    net.link(0, 1..2);
    net.run(1.0);
    assert!(net.nodes[0].signer.wants_lease(net.now, &net.nodes[0].members));
    net.nodes[0].lease(net.now, enrolment, Some(2));
    net.begin(20);
    assert!(!net.signs(20), "one vote is too few");
    net.run(20.0);
    assert!(!net.nodes[0].signer.wants_lease(net.now, &net.nodes[0].members));
    net.link(0, 2..6);
    net.run(0.25);
    assert!(net.signs(20));
}

#[test]
fn a_process_that_hears_no_quorum_lets_its_lease_go_and_says_why() {
    for mode in [SHARED, GuardMode::Peers] {
        let mut net = if mode == SHARED { guarded(0, 4, true).0 } else { spares::mesh() };
        unlink(&mut net, 2..4);
        net.run(2.0);
        assert!(!net.nodes[0].signer.wants_lease(net.now, &net.nodes[0].members));
        net.nodes[0].lease(net.now, None, None);
        net.run(30.0);
        assert_eq!(net.nodes[0].hindrance(net.now), Some(Hindrance::NoQuorum));
        assert_eq!(net.nodes[0].signer.role(net.now), SigningRole::Active);
    }
    let (net, _) = guarded(0, 1, true);
    assert!(net.nodes[0].signer.wants_lease(net.now, &net.nodes[0].members));
}

#[test]
fn a_process_that_loses_its_lease_ends_the_grants_that_it_has_given() {
    let (mut net, enrolment) = guarded(1, 4, true);
    unlink(&mut net, [3]);
    net.nodes[1].tell_guard(net.now, GuardNews::Lease(GuardLease::Unreachable));
    net.run(LEASE.as_secs_f64() + 0.25);
    assert!(!net.signs(10));
    net.nodes[1].lease(net.now, enrolment, Some(2));
    net.run(1.0);
    assert!(net.signs(10), "no other disk has had its key");
}

/// Validator 1 fails over while validator 3 is down. So validator 0 needs the successor's grant.
#[test]
fn a_successor_renews_its_predecessors_grants_and_gives_no_other_for_22_seconds() {
    for has_lease in [true, false] {
        let (mut net, enrolment) = guarded(1, 4, true);
        unlink(&mut net, [3]);
        net.wipe(1);
        net.nodes[1] = net.process(1);
        net.nodes[1].lease(net.now, enrolment, Some(2));
        if !has_lease {
            net.restart(0);
        }
        (0..2).for_each(|index| net.link(index, index + 1..3));
        for second in 1..40 {
            net.run(1.0);
            assert_eq!(net.signs(20), has_lease || second > 21, "{second}");
        }
    }
}

#[test]
fn a_node_with_a_local_guard_signs_with_no_peer_and_refuses_what_it_has_seen() {
    for follows_clock in [true, false] {
        let mut net = Net::with(7, 7, follows_clock);
        net.modes.insert(0, GuardMode::Local);
        net.wipe(0);
        net.show(11, [0]);
        for _ in 0..2 {
            assert_eq!([net.signs(10), net.signs(11)], [true, false]);
            assert!(net.nodes[0].is_ready(net.now));
            net.link(0, 1..3);
            net.run(60.0);
        }
    }
}

#[test]
fn a_twin_with_a_local_guard_takes_over_once_the_other_is_silent() {
    let mut net = Net::new(4);
    net.modes.insert(0, GuardMode::Local);
    net.wipe(0);
    assert!(signs_among(&mut net, 4, 4.0));
    let spare = spares::spares_of(&mut net, 1).remove(0);
    assert_eq!(spare.may_sign(net.now, 20), Err(PublishError::Standby));
    takeovers::displace(&mut net, spare, 1..4);
    assert!(net.signs(20));
}
