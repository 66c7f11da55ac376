use super::*;
use crate::fixture::*;

const PEER: PeerId = PeerId(3);

/// For how many whole seconds from the start this holds.
fn seconds(holds: impl Fn(Time) -> bool) -> u64 {
    (0..10_000).take_while(|&second| holds(START + ms(second * 1000))).count() as u64
}

fn avoided_after(services: &[Service]) -> u64 {
    let mut scores = Scores::default();
    services.iter().for_each(|&service| scores.observe(START, PEER, service));
    scores.check_invariants();
    assert!(!scores.is_avoided(START, PeerId(4)) && !scores.is_banned(START, PEER));
    seconds(|now| scores.is_avoided(now, PEER))
}

#[test]
fn each_strike_makes_a_peer_avoided_four_times_as_long_up_to_a_limit() {
    assert_eq!(avoided_after(&[Service::Late]), 4);
    assert_eq!(avoided_after(&[Service::Late; 2]), 16);
    assert_eq!(avoided_after(&[Service::Withheld]), 4u64.pow(WITHHOLDING_STRIKES));
    assert_eq!(avoided_after(&[Service::Withheld; 50]), 4u64.pow(MAX_STRIKES));
}

#[test]
fn a_delivery_takes_back_one_strike_and_cannot_be_saved_up() {
    assert_eq!(avoided_after(&[Service::Late, Service::Late, Service::Delivered]), 4);
    assert_eq!(avoided_after(&[Service::Late, Service::Delivered]), 0);
    assert_eq!(avoided_after(&[Service::Delivered, Service::Delivered, Service::Late]), 4);
}

#[test]
fn each_ban_lasts_twice_as_long_as_the_last_up_to_a_limit() {
    let mut scores = Scores::default();
    let mut now = START;
    for nth in 0..40 {
        assert!(scores.ban(now, PEER));
        assert!(!scores.ban(now, PEER), "one burst of offences earns one ban");
        assert_eq!(scores.strikes(now, PEER), MAX_STRIKES);
        now += FIRST_BAN * 2u32.pow(nth.min(MAX_BAN_DOUBLINGS));
        assert!(scores.is_banned(now.before(NANO), PEER) && !scores.is_banned(now, PEER));
    }
}

#[test]
fn while_withholders_are_about_a_peer_is_doubted_until_it_has_delivered() {
    let (mut scores, [good, new, liar]) = (Scores::default(), [4, 5, 6].map(PeerId));
    scores.observe(START, good, Service::Delivered);
    assert!(!scores.is_doubted(START, new));
    scores.observe(START, liar, Service::Withheld);
    assert_eq!([good, new].map(|peer| scores.is_doubted(START, peer)), [false, true]);
    assert!(!scores.is_doubted(START + WARY_FOR, new));
}

#[test]
fn deliveries_add_up_to_a_limit_fall_by_one_for_slowness_and_end_with_a_failure() {
    let (mut scores, peer) = (Scores::default(), PeerId(7));
    let mut after = |service, times| {
        (0..times).for_each(|_| scores.observe(Time::ZERO, peer, service));
        (scores.deliveries(peer), scores.is_avoided(Time::ZERO, peer))
    };
    assert_eq!(after(Service::Delivered, 100), (MAX_DELIVERIES, false));
    assert_eq!(after(Service::Slow, 2), (MAX_DELIVERIES - 2, false));
    assert_eq!(after(Service::Late, 1), (0, true));
}
