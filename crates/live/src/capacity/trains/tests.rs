use super::*;
use crate::fixture::*;

/// A packet every millisecond.
const RATE: f64 = 1000.0 * PADDED_BYTES as f64;
const PEER: PeerId = PeerId(1);

struct Rig {
    cx: Cx,
    trains: Trains,
}

impl Rig {
    fn new() -> Self {
        Self { cx: Cx::new(START, [0; 32]), trains: Trains::new() }
    }

    fn start_own(&mut self, peers: u32, span: Duration) {
        self.trains.start_own(self.cx.now, (1..=peers).map(PeerId).collect(), RATE, span);
    }

    /// Whether a train is granted on an uplink of [`RATE`].
    fn ask(&mut self, peer: PeerId, train: (f64, Duration, Duration), weight: f64) -> bool {
        let refused = self.cx.counters.dropped.get(Dropped::Train);
        self.trains.start_asked(&mut self.cx, peer, train, RATE, weight);
        self.cx.counters.dropped.get(Dropped::Train) == refused
    }

    fn ask_most(&mut self, peer: PeerId) -> bool {
        self.ask(peer, (RATE, Duration::ZERO, LONGEST_TRAIN), 1.0)
    }

    /// Every packet that is left: when it goes, to whom, and whether it is urgent.
    fn run(&mut self) -> Vec<(Duration, PeerId, bool)> {
        let mut packets = Vec::new();
        for _ in 0..2000 {
            if self.trains.deadline() == Time::NEVER {
                return packets;
            }
            self.cx.now = self.cx.now.max(self.trains.deadline());
            let at = self.cx.now - START;
            packets.extend(self.trains.next(&mut self.cx).map(|(to, urgent)| (at, to, urgent)));
        }
        panic!("the train does not end");
    }
}

#[test]
fn each_packet_goes_at_a_random_time_within_its_own_gap() {
    let mut rig = Rig::new();
    rig.start_own(4, ms(100));
    let packets = rig.run();
    assert_eq!(pick!(packets, (at, ..) => at.as_millis()), Vec::from_iter(0..100));
    assert!(packets.iter().any(|(at, ..)| at.as_micros() % 1000 > 500));
}

#[test]
fn every_round_reaches_each_helper_once_in_a_new_order() {
    let mut rig = Rig::new();
    rig.start_own(4, ms(100));
    let peers = pick!(rig.run(), (_, peer, _) => peer.0);
    assert!(peers.chunks(4).all(|round| sorted(round.to_vec()) == [1, 2, 3, 4]));
    assert!(peers.chunks(4).any(|round| round != &peers[..4]));
}

#[test]
fn acknowledgements_are_asked_for_at_even_steps_and_in_the_last_two_rounds() {
    let mut rig = Rig::new();
    rig.start_own(4, ms(20) * ACKS_PER_TRAIN);
    let end = 20 * u128::from(ACKS_PER_TRAIN);
    let expected: Vec<_> = (0..end).filter(|at| at % 20 < 4 || *at >= end - 8).collect();
    assert_eq!(pick!(rig.run(), (at, _, true) => at.as_millis()), expected);
}

#[test]
fn a_stalled_train_skips_what_it_missed() {
    for (stall, left) in [(MAX_LAG, 100), (MAX_LAG + ms(60), 40), (MAX_LAG + ms(100), 0)] {
        let mut rig = Rig::new();
        rig.start_own(1, ms(100));
        rig.cx.now += stall;
        assert_eq!(rig.run().len(), left);
    }
}

#[test]
fn trains_that_peers_ask_for_wait_as_told_and_run_side_by_side() {
    let mut rig = Rig::new();
    assert!(rig.ask(PEER, (RATE / 4.0, ms(20), ms(40)), 1.0));
    assert!(rig.ask(PeerId(2), (RATE / 2.0, ms(10), ms(40)), 1.0));
    assert_eq!(rig.trains.next(&mut rig.cx), None);
    let packets = rig.run();
    assert_eq!(pick!(packets, (at, PEER, false) => at.as_millis() / 4), Vec::from_iter(5..15));
    assert_eq!(pick!(packets, (at, PeerId(2), false) => at.as_millis() / 2), Vec::from_iter(5..25));
}

#[test]
fn a_request_is_cut_to_the_uplink_and_to_the_longest_train() {
    let mut rig = Rig::new();
    assert!(rig.ask(PEER, (10.0 * RATE, ms(9000), ms(9000)), 1.0));
    let longest = LONGEST_TRAIN.as_millis();
    assert_eq!(pick!(rig.run(), (at, ..) => at.as_millis()), Vec::from_iter(longest..2 * longest));
}

#[test]
fn the_trains_that_peers_ask_for_add_up_to_no_more_than_the_uplink() {
    let mut rig = Rig::new();
    let train = (0.75 * RATE, ms(0), ms(100));
    assert_eq!([1, 2, 3].map(|peer| rig.ask(PeerId(peer), train, 1.0)), [true, true, false]);
    assert!(rig.run().len().abs_diff(100) <= 1);
}

#[test]
fn a_request_for_less_than_a_packet_a_second_is_refused() {
    let mut rig = Rig::new();
    assert!(!rig.ask(PEER, (PADDED_BYTES as f64 - 1.0, ms(0), ms(100)), 1.0));
    assert!(rig.ask(PEER, (PADDED_BYTES as f64, ms(0), ms(100)), 1.0));
}

#[test]
fn this_nodes_own_train_has_the_uplink_to_itself() {
    let mut rig = Rig::new();
    assert!(rig.ask_most(PeerId(2)));
    rig.start_own(1, ms(10));
    assert!(!rig.ask_most(PeerId(3)));
    assert_eq!(pick!(rig.run(), (_, peer, _) => *peer), [PEER; 10]);
    assert!(rig.ask_most(PeerId(3)));
    rig.trains.stop();
    assert!(rig.run().is_empty());
}

#[test]
fn a_peer_pays_for_its_share_of_the_uplink_by_its_weight() {
    let granted = |rate, weight| {
        let mut rig = Rig::new();
        (0..100).filter(|_| rig.ask(PEER, (rate, ms(0), ms(100)), weight)).count()
    };
    // It has saved 625 ms, and the last train may leave a debt.
    assert_eq!(granted(RATE, 1.0), 7);
    assert_eq!(granted(RATE / 2.0, 1.0), 13);
    assert_eq!(granted(RATE, 4.0), 25);
}

#[test]
fn a_peer_is_served_again_when_it_has_earned_its_debt() {
    let mut rig = Rig::new();
    assert!(rig.ask_most(PEER) && rig.ask_most(PEER));
    rig.cx.now += (2 * LONGEST_TRAIN).div_f64(PEER_SHARE) - SAVED_FOR - ms(100);
    assert!(!rig.ask_most(PEER));
    rig.cx.now += ms(200);
    assert!(rig.ask_most(PEER));
}

#[test]
fn all_peers_together_have_ten_seconds_of_the_uplink_from_the_start() {
    let mut rig = Rig::new();
    rig.cx.now = Time::ZERO;
    let mut ask_alone = |peer| {
        rig.trains.stop();
        rig.ask_most(PeerId(peer))
    };
    assert_eq!((1..100).filter(|&peer| ask_alone(peer)).count(), 21);
    rig.cx.now += LONGEST_TRAIN.div_f64(ALL_SHARE) - ms(1);
    assert!(!rig.ask_most(PeerId(99)));
    rig.cx.now += ms(2);
    assert!(rig.ask_most(PeerId(99)));
}

#[test]
fn no_shape_of_request_draws_more_than_the_allowance() {
    let slowest = PADDED_BYTES as f64;
    for (rate, span) in [(slowest, ms(1)), (RATE / 4.0, ms(5)), (RATE, LONGEST_TRAIN)] {
        let mut rig = Rig::new();
        let mut packets = 0;
        while packets < 10_000 && rig.ask(PEER, (rate, Duration::ZERO, span), 1.0) {
            packets += rig.run().len() as u32;
        }
        // A packet takes a millisecond of this uplink, and the last train may leave a debt.
        let allowed = (SAVED_FOR + (rig.cx.now - START)).mul_f64(PEER_SHARE) + span + ms(1);
        assert!(ms(1) * packets <= allowed, "{packets} packets, at {rate} for {span:?}");
    }
}

#[test]
fn an_own_train_that_was_wasted_leaves_the_peers_less_of_its_minute() {
    let mut rig = Rig::new();
    rig.trains.set_many_peers(START, true);
    rig.cx.now = START + FIRST_PROBES;
    let half_s = MINUTE_SHARE * MINUTE.as_secs_f64() / 2.0;
    let train = (RATE, Duration::ZERO, seconds(1.2 * half_s));
    rig.trains.on_wasted(rig.cx.now, half_s);
    assert!(!rig.ask(PEER, train, 1.0));
    rig.cx.now = rig.cx.now + MINUTE + 2 * SECOND;
    assert!(rig.ask(PEER, train, 1.0));
}
