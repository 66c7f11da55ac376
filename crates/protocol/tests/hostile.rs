//! What fuzzing has found: inputs that once upset a swarm.

use std::sync::Arc;

use swell_protocol::wire::{Packet, Stamp};
use swell_protocol::{
    ChainId, Config, Engine, Epoch, Input, Listed, PeerId, Roster, SecretKey, Swarm, Time,
    Validator,
};

fn key(nth: u8) -> SecretKey {
    SecretKey::from_bytes([nth; 32])
}

fn roster(members: impl IntoIterator<Item = u8>) -> Roster {
    let validator = |nth| Validator {
        key: key(nth).public(),
        address: Some("host:1".into()),
        stake: 1,
        up_mbps: 100.0,
        down_mbps: 100.0,
        region: None,
    };
    Roster::new(members.into_iter().map(validator).collect()).unwrap()
}

fn first_epoch() -> Arc<Epoch> {
    Arc::new(Epoch::first(0, roster(0..8), [0; 32], Arc::new(Listed((0..8).collect()))))
}

/// Validator 0 of eight, in slot 0, linked to all the others.
fn swarm() -> Swarm {
    let config = Config::new(ChainId::named("test"), key(0), [0; 32]);
    let mut swarm = Swarm::new(config, first_epoch(), 0, Time::ZERO);
    (1..8).for_each(|peer| connect(&mut swarm, PeerId(peer)));
    swarm
}

fn connect(swarm: &mut Swarm, peer: PeerId) {
    swarm.handle(Time::ZERO, Input::Connected { peer, packet_bytes: 1_440 });
}

/// What it sends before it lets its driver sleep.
fn drain(swarm: &mut Swarm, now: Time) -> Vec<(PeerId, Packet)> {
    let sent: Vec<_> = std::iter::from_fn(|| swarm.poll_transmit(now)).take(1_000).collect();
    assert!(sent.len() < 1_000, "it sends without end");
    assert!(swarm.deadline() > now, "it never lets its driver sleep");
    sent
}

#[test]
fn a_first_packet_that_claims_to_be_late_is_not_answered_for_ever() {
    let mut swarm = swarm();
    let stamp = Some(Stamp { number: 0xabab, ticks: 0, urgent: true });
    swarm.handle(Time::ZERO, Input::Packet(PeerId(1), Packet { stamp, ..Packet::default() }));
    drain(&mut swarm, Time::ZERO);
}

#[test]
fn refusing_a_former_validator_ends_its_old_link_too() {
    let mut swarm = swarm();
    let next = first_epoch().next(4, roster(0..7), [0; 32], Arc::new(Listed((0..7).collect())));
    swarm.handle(Time::ZERO, Input::Epoch(Arc::new(next)));
    swarm.handle(Time::ZERO, Input::Slot(200));
    connect(&mut swarm, PeerId(7));
    assert!(drain(&mut swarm, Time::ZERO).iter().all(|(peer, _)| *peer != PeerId(7)));
}
