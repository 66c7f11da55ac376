//! Two processes with one key.

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use swell_types::wire::grants::{Role, TwinMark};
use swell_types::wire::signing::Beacon;

use super::*;

/// Gives a process a prompt or a beacon, and returns its reply.
pub fn hear(node: &mut Node, now: Time, beacon: Option<Beacon>) -> Option<Beacon> {
    node.signer.on_beacon(now, &node.members, PeerId(1), beacon.as_ref());
    let mut reply = None;
    while let Some(output) = node.signer.poll_output() {
        match output {
            Output::Beacon(_, beacon) => reply = Some(*beacon),
            Output::Grants(file) => node.save(now, file),
            Output::Missed(slot) => node.missed = Some(slot),
            _ => node.outbox.push_back(output),
        }
    }
    reply
}

/// Has each of two processes prompted twice, as their peers and their standby would.
pub fn meet(one: &mut Node, other: &mut Node, now: Time) {
    for _ in 0..2 {
        introduce(one, other, now);
        introduce(other, one, now);
    }
}

/// Prompts `one`, and relays between the two until they fall silent.
pub fn introduce<'a>(mut one: &'a mut Node, mut other: &'a mut Node, now: Time) {
    let mut beacon = hear(one, now, None);
    for _ in 0..5 {
        let Some(sent) = beacon else { return };
        beacon = hear(other, now, Some(sent));
        std::mem::swap(&mut one, &mut other);
    }
    panic!("the twins answer each other for ever");
}

fn with_spare() -> (Net, Node) {
    let mut net = Net::new(4);
    net.link(0, 1..4);
    net.run(0.25);
    let spare = net.process(0);
    (net, spare)
}

#[test]
fn the_active_process_wins_whatever_the_identifiers() {
    let (mut net, _) = with_spare();
    for _ in 0..16 {
        let mut spare = net.process(0);
        introduce(&mut net.nodes[0], &mut spare, net.now);
        assert_eq!(spare.may_sign(net.now, 10), Err(PublishError::Standby));
        assert!(net.signs(10) && !spare.is_ready(net.now));
    }
}

#[test]
fn of_two_that_start_together_exactly_one_yields() {
    let mut net = Net::new(4);
    for _ in 0..16 {
        let [mut one, mut other] = [0, 0].map(|index| net.process(index));
        introduce(&mut one, &mut other, net.now);
        assert_ne!(one.signer.is_standby(net.now), other.signer.is_standby(net.now));
    }
}

#[test]
fn a_replayed_beacon_neither_extends_a_lease_nor_starts_one() {
    let (mut net, mut spare) = with_spare();
    let probe = hear(&mut spare, net.now, None);
    let proof = hear(&mut net.nodes[0], net.now, probe);
    for tick in 1..20 {
        let now = net.now + Duration::from_millis(250 * tick);
        hear(&mut spare, now, proof);
        assert_eq!(spare.signer.is_standby(now), tick < 12);
    }
    let mut later = net.process(0);
    hear(&mut later, net.now, proof);
    assert!(!later.signer.is_standby(net.now));
}

#[test]
fn a_reflected_or_forged_beacon_takes_no_turn() {
    let (mut net, mut spare) = with_spare();
    let probe = hear(&mut spare, net.now, None);
    let proof = hear(&mut net.nodes[0], net.now, probe).unwrap();
    let forged = Beacon::sign(&spare.config.chain, &key(1), proof.presence);
    for beacon in [probe, Some(forged)] {
        assert_eq!(hear(&mut spare, net.now, beacon), None);
        assert!(!spare.signer.is_standby(net.now));
    }
}

#[test]
fn after_a_pause_a_process_learns_what_its_twin_has_signed_before_it_signs() {
    let (mut net, _) = with_spare();
    net.now += Duration::from_secs(1);
    net.show(11, [2]);
    assert!(!net.signs(10) && !net.signs(11));
    net.run(0.25);
    assert!(net.signs(10) && !net.signs(11));
}

#[test]
fn of_two_active_processes_that_meet_one_stops_signing() {
    let ((mut one, _), (mut other, _)) = (with_spare(), with_spare());
    other.stop(0);
    other.wipe(0);
    other.link(0, 1..4);
    [&mut one, &mut other].into_iter().for_each(|net| net.run(0.25));
    assert!(one.signs(10) && other.signs(10));
    introduce(&mut one.nodes[0], &mut other.nodes[0], one.now);
    assert!(!(one.signs(10) && other.signs(10)));
    [&mut one, &mut other].into_iter().for_each(|net| net.run(1.0));
    let standby = [&one, &other].map(|net| net.nodes[0].signer.is_standby(net.now));
    assert_eq!([other.signs(12), one.signs(12)], standby);
    assert_ne!(standby[0], standby[1]);
}

#[test]
fn a_process_that_starts_with_its_peers_waits_for_the_twin_whose_signature_they_show() {
    for witness in 1..4 {
        let mut net = Net::new(4);
        net.start_earlier();
        let span = [*net.header(0, 9); 2];
        let Node { signer, members, .. } = &mut net.nodes[witness];
        signer.on_read(members, &[span], false);
        net.link(0, 1..4);
        for _ in 0..27 {
            net.run(0.25);
            assert!(!net.signs(20) && !net.nodes[0].is_ready(net.now));
        }
        net.run(3.0);
        assert!(net.signs(10) && !net.signs(9));
    }
}

fn is_spare(node: &Node) -> bool {
    matches!(node.grants.as_ref().map(|it| it.role), Some(Role::Spare { .. }))
}

#[test]
fn no_replayed_beacon_makes_a_spare_or_marks_a_disk() {
    let (mut net, mut first) = with_spare();
    let mut recorded = Vec::new();
    for _ in 0..2 {
        let call = hear(&mut first, net.now, None);
        let echo = hear(&mut net.nodes[0], net.now, call);
        recorded.extend([call, echo, hear(&mut first, net.now, echo)]);
    }
    assert!(is_spare(&first));
    let mut later = net.process(0);
    for beacon in recorded.iter().cycle().take(12) {
        hear(&mut later, net.now, *beacon);
    }
    net.nodes[0] = later;
    net.run(0.25);
    let file = net.nodes[0].grants.as_ref().unwrap();
    assert_eq!((file.role, file.twin), (Role::New, TwinMark::None));
}

/// Beacons are delayed, repeated and lost, while each process pauses, and gains and loses its peers.
#[test]
fn two_processes_never_both_become_spares() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..300 {
        let mut rng = ChaCha12Rng::seed_from_u64(seed);
        let mut nets =
            [0, 100].map(|starts| Net { starts: starts + 200 * seed as u32, ..Net::new(4) });
        nets.iter_mut().for_each(|net| net.wipe(0));
        let mut mail = [Vec::new(), Vec::new()];
        for _ in 0..60 {
            let side = rng.random_range(0..2);
            let net = &mut nets[side];
            match rng.random_range(0..10) {
                0 => net.link(0, 1..4),
                1 => super::gaps::unlink(net, 1..4),
                2 => net.run(0.25),
                3 => net.run([1.0, 3.0, 25.0][rng.random_range(0..3)]),
                4 => net.now += Duration::from_secs(1),
                nth => {
                    let recent = mail[side].iter().rev().take(4).copied();
                    let beacon = recent.choose(&mut rng).filter(|_| nth > 5);
                    mail[1 - side].extend(hear(&mut net.nodes[0], net.now, beacon));
                }
            }
        }
        outcomes.insert(nets.map(|net| is_spare(&net.nodes[0])));
    }
    assert_eq!(Vec::from_iter(outcomes), [[false, false], [false, true], [true, false]]);
}
