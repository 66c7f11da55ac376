//! Two processes with one key.

use swell_types::wire::signing::Beacon;

use super::*;

/// Gives a process a prompt or a beacon, and returns its reply.
pub fn hear(node: &mut Node, now: Time, beacon: Option<Beacon>) -> Option<Beacon> {
    node.signer.on_beacon(now, &node.members, PeerId(1), beacon.as_ref());
    std::iter::from_fn(|| node.signer.poll_output()).find_map(|output| match output {
        Output::Beacon(_, beacon) => Some(*beacon),
        _ => None,
    })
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
    other.wipe(0);
    other.link(0, 1..4);
    [&mut one, &mut other].into_iter().for_each(|net| net.run(0.25));
    assert!(one.signs(10) && other.signs(10));
    for _ in 0..2 {
        introduce(&mut one.nodes[0], &mut other.nodes[0], one.now);
        assert!(!one.signs(10) && other.signs(10));
    }
    assert!(one.nodes[0].signer.is_standby(one.now));
}

#[test]
fn a_spare_takes_over_at_once_unless_its_peers_have_restarted_and_the_twin_has_yet_to_redial() {
    for have_restarted in [false, true] {
        let (mut net, _) = with_spare();
        net.run(10.0);
        let mut spare = net.process(0);
        introduce(&mut net.nodes[0], &mut spare, net.now);
        (0..if have_restarted { 4 } else { 1 }).for_each(|index| net.wipe(index));
        net.nodes[0] = spare;
        net.run(3.0);
        net.link(0, 1..4);
        net.run(if have_restarted { 6.75 } else { 0.25 });
        // No vote reaches ten slots ahead, so this asks for everything else.
        let node = &net.nodes[0];
        assert_eq!(node.signer.will_sign(net.now, &node.members, 20), !have_restarted);
        assert_eq!(node.signer.is_spare(), have_restarted);
        assert!(!net.signs(10));
        net.begin(20);
        // Votes are renewed every half second.
        net.run(if have_restarted { 3.0 } else { 0.5 });
        assert!(net.signs(20) && !net.signs(10), "{have_restarted}");
    }
}

#[test]
fn a_process_that_knows_of_a_twin_signs_only_while_a_peer_hears_it() {
    for has_twin in [false, true] {
        let (mut net, mut spare) = with_spare();
        if has_twin {
            introduce(&mut net.nodes[0], &mut spare, net.now);
        }
        net.run(10.0);
        assert!(net.signs(10));
        net.tamper = Box::new(|_, message| {
            if let Signing::Ask { nonce } = message {
                *nonce = [0; 16];
            }
        });
        net.run(2.0);
        assert_eq!(net.signs(10), !has_twin);
    }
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
