//! Shares, the level and the limits of thin paths, on a downlink that a test drives step by step.

use super::*;
use crate::capacity::Sample;
use crate::fixture::{NANO, START, assert_near, ms};

const RATE: f64 = 1e6;
const PEER: PeerId = PeerId(1);
const STRANGER: PeerId = PeerId(9);
/// This peer's share is so small that its grant always shows the level.
const SMALL: PeerId = PeerId(8);
const SMALL_SHARE: f64 = 0.01;

fn first_level() -> f64 {
    Tuning::default().first_level
}

fn target() -> Duration {
    millis(Tuning::default().down_queue_ms)
}

struct Downlink {
    grants: Grants,
    now: Time,
    bytes: u64,
    contacts: usize,
}

impl Downlink {
    fn new() -> Self {
        let mut grants = Grants::new(Tuning::default());
        grants.on_demand(START, SMALL, Demand::Request(SMALL_SHARE, Time::NEVER));
        Self { grants, now: START, bytes: 123_456, contacts: FEW_CONTACTS + 1 }
    }

    /// A downlink whose first step has met this queue.
    fn with_queue(queue: Duration) -> Self {
        let mut link = Self::new();
        link.step(1.2, queue);
        link
    }

    /// Lets `span` pass, in which `load` times the link's rate arrives, and returns the level.
    fn pass(&mut self, span: Duration, load: f64, is_dropping: bool) -> f64 {
        self.now += span;
        self.bytes += (load * RATE * span.as_secs_f64()).round() as u64;
        self.grants.tick(self.now, self.bytes, RATE, is_dropping, |peer| peer != STRANGER);
        self.grants.repay(self.now, SMALL, 1);
        self.share(SMALL) / SMALL_SHARE
    }

    fn step(&mut self, load: f64, queue: Duration) -> f64 {
        self.grants.on_piece(PEER, queue);
        self.pass(STEP, load, false)
    }

    fn hold(&mut self, load: f64, queue: Duration) -> f64 {
        (0..100).map(|_| self.step(load, queue)).fold(0.0, |_, level| level)
    }

    /// A peer's grant, in units of the link's rate.
    fn share(&self, peer: PeerId) -> f64 {
        self.grants.grant(self.now, peer, RATE) / RATE
    }

    /// Reviews a period in which [`PEER`] delivered `rate` and lost `lost` packets of 1,000, and
    /// two other paths lost `usual`.
    fn review(&mut self, rate: f64, lost: u32, usual: u32) {
        let mut meter = Meter::new();
        for (peer, lost) in [(PEER, lost), (PeerId(2), usual), (PeerId(3), usual)] {
            self.grants.on_demand(self.now, peer, Demand::Seeds);
            meter.observe(peer, Sample { arrived: 1, ..Sample::default() });
            let sent_at = Time::ZERO + ms(250);
            let bytes = (rate / 4.0) as usize;
            let arrived = 1000 - lost;
            meter.observe(
                peer,
                Sample { bytes, arrived, lost: lost as i32, sent_at, ..Sample::default() },
            );
        }
        self.grants.review_paths(self.now, &meter, self.contacts);
    }
}

#[test]
fn a_grant_is_the_peers_latest_share_of_the_level() {
    let mut link = Downlink::new();
    assert_eq!(link.share(PEER), 0.0, "nothing is wanted of it");
    link.grants.on_demand(link.now, PEER, Demand::Seeds);
    assert_near(link.share(PEER), PROPOSER_SHARE * first_level());
    for share in [0.25, 0.1] {
        link.grants.on_demand(link.now, PEER, Demand::Standing(share));
        assert_near(link.share(PEER), share * first_level());
    }
}

#[test]
fn a_request_holds_until_its_time() {
    let mut link = Downlink::new();
    link.grants.on_demand(link.now, PEER, Demand::Request(0.1, START + ms(100)));
    link.now += ms(100) - NANO;
    assert_near(link.share(PEER), 0.1 * first_level());
    link.now += NANO;
    assert_eq!(link.share(PEER), 0.0);
}

#[test]
fn a_peer_with_a_standing_share_and_a_request_gets_the_greater() {
    for (request, share) in [(0.1, 0.2), (0.3, 0.3)] {
        let mut link = Downlink::new();
        link.grants.on_demand(link.now, PEER, Demand::Standing(0.2));
        link.grants.on_demand(link.now, PEER, Demand::Request(request, Time::NEVER));
        assert_near(link.share(PEER), share * first_level());
    }
}

#[test]
fn no_one_peer_is_granted_more_than_the_first_level_or_the_present_one() {
    let mut link = Downlink::new();
    link.grants.on_demand(link.now, PEER, Demand::Request(2.0, Time::NEVER));
    link.hold(0.2, Duration::ZERO);
    assert_near(link.share(PEER), first_level());
    link.hold(2.0, 20 * target());
    assert_near(link.share(PEER), MIN_LEVEL);
}

#[test]
fn a_forgotten_peer_leaves_neither_a_share_nor_a_delay() {
    let mut link = Downlink::new();
    link.grants.on_demand(link.now, PEER, Demand::Standing(0.1));
    link.grants.on_piece(PEER, ms(40));
    link.grants.forget(PEER);
    link.pass(STEP, 1.0, false);
    assert_eq!(link.share(PEER), 0.0);
    assert_eq!(link.grants.own_queue(), Duration::ZERO);
}

#[test]
fn the_queue_is_the_median_of_the_picked_paths_latest_delays() {
    let mut link = Downlink::new();
    for (peer, delay_ms) in [(1, 5), (1, 90), (2, 10), (3, 30), (STRANGER.0, 1)] {
        link.grants.on_piece(PeerId(peer), ms(delay_ms));
    }
    link.pass(STEP, 1.0, false);
    assert_eq!(link.grants.own_queue(), ms(30));
}

#[test]
fn nothing_is_reconsidered_within_a_step() {
    let mut link = Downlink::with_queue(ms(10));
    link.grants.on_piece(PEER, ms(20));
    link.pass(STEP - NANO, 1.0, false);
    assert_eq!(link.grants.own_queue(), ms(10));
    link.pass(NANO, 1.0, false);
    assert_eq!(link.grants.own_queue(), ms(20));
}

#[test]
fn the_longer_the_queue_the_lower_the_level_as_far_as_its_least() {
    let excess = first_level() - 1.0;
    for (targets, level) in [(0, 1.0 + excess), (1, 1.0), (2, 1.0 - excess), (20, MIN_LEVEL)] {
        assert_near(Downlink::new().hold(1.2, targets * target()), level);
    }
}

#[test]
fn a_link_that_drops_packets_is_offered_less_and_gets_no_boost() {
    let mut link = Downlink::new();
    link.hold(1.2, Duration::ZERO);
    link.grants.on_piece(PEER, Duration::ZERO);
    assert_near(link.pass(STEP, 0.5, true), first_level().midpoint(1.0));
}

#[test]
fn while_lanes_are_dry_the_level_rises_by_steps_to_its_most() {
    let mut link = Downlink::new();
    link.hold(1.2, Duration::ZERO);
    assert_near(link.step(0.2, Duration::ZERO), BOOST_RISE * first_level());
    assert_near(link.hold(0.2, Duration::ZERO), MAX_BOOST * first_level());
}

#[test]
fn that_boost_goes_once_the_link_is_full_or_has_a_queue_or_pieces_end() {
    let cases = [(1.2, Some(Duration::ZERO)), (0.2, Some(target())), (0.0, None)];
    for ((load, queue), level) in cases.into_iter().zip([first_level(), 1.0, first_level()]) {
        let mut link = Downlink::new();
        link.hold(0.2, Duration::ZERO);
        for _ in 0..10 {
            queue.inspect(|&queue| link.grants.on_piece(PEER, queue));
            link.pass(STEP, load, false);
        }
        assert_near(link.share(SMALL), SMALL_SHARE * level);
    }
}

#[test]
fn a_full_link_gets_no_boost_once_its_router_has_overflowed_with_less_than_the_wanted_queue() {
    let (mut link, queue) = (Downlink::new(), target().mul_f64(0.8));
    assert!(link.hold(1.0, queue) > MAX_BOOST);
    link.grants.on_piece(PEER, queue);
    link.pass(STEP, 1.0, true);
    assert!(link.hold(1.0, queue) < first_level());
    assert!(link.hold(0.5, queue) > MAX_BOOST, "lanes are dry");
}

#[test]
fn grants_aim_at_half_of_the_queue_that_a_shallow_router_holds() {
    let (mut link, depth) = (Downlink::new(), target().mul_f64(0.8));
    link.grants.on_piece(PEER, depth);
    link.pass(STEP, 1.0, true);
    assert_near(link.hold(1.0, depth / 2), 1.0);
    assert!(link.hold(1.0, depth) < 1.0);
}

#[test]
fn only_a_path_that_fares_much_worse_than_the_others_is_held_to_what_it_delivered() {
    let free = PROPOSER_SHARE * first_level();
    // The others deliver half of their packets.
    let edge = 1000 - (Tuning::default().thin_path * 500.0).round() as u32;
    for (lost, share) in [(edge - 1, free), (edge, free), (edge + 1, PATH_GAIN * 0.1)] {
        let mut link = Downlink::new();
        link.review(0.1 * RATE, lost, 500);
        assert_near(link.share(PEER), share);
        assert_near(link.share(PeerId(2)), free);
    }
}

#[test]
fn one_of_few_paths_is_never_held_to_less_than_it_needs_to_be_judged_again() {
    let mut link = Downlink { contacts: FEW_CONTACTS, ..Downlink::new() };
    (0..10).for_each(|_| link.review(0.001 * RATE, 900, 0));
    assert_near(link.share(PEER), LEAST_LIMIT / RATE);
}

#[test]
fn a_limit_grows_while_its_path_keeps_up_and_falls_only_when_it_does_not() {
    let mut link = Downlink::new();
    link.review(0.1 * RATE, 900, 0);
    // A path that is held at its true rate loses what the gain adds.
    link.review(0.2 * RATE, (1000.0 - 1000.0 / PATH_GAIN) as u32, 0);
    assert_near(link.share(PEER), PATH_GAIN * PATH_GAIN * 0.2);
    link.review(0.05 * RATE, 0, 0);
    assert_near(link.share(PEER), PATH_GAIN * PATH_GAIN * 0.2);
    link.review(0.2 * RATE, 0, 0);
    assert_near(link.share(PEER), STARTUP_GAIN * 0.2);
    link.review(0.05 * RATE, 900, 0);
    assert_near(link.share(PEER), PATH_GAIN * 0.05);
}

#[test]
fn one_bad_period_only_halves_a_grant() {
    let mut link = Downlink::new();
    link.step(1.2, Duration::ZERO);
    let free = PROPOSER_SHARE * first_level();
    link.review(0.001 * RATE, 900, 0);
    assert_near(link.share(PEER), MAX_CUT * free);
}

#[test]
fn a_limit_is_forgotten_without_a_new_reason() {
    let mut link = Downlink::new();
    link.review(0.1 * RATE, 900, 0);
    link.now += PATH_MEMORY - NANO;
    link.review(0.01 * RATE, 0, 0);
    assert_near(link.share(PEER), PATH_GAIN * 0.1);
    link.now += NANO;
    assert_near(link.share(PEER), PROPOSER_SHARE * first_level());
}

#[test]
fn a_share_that_is_not_renewed_ends() {
    for demand in [Demand::Standing(0.1), Demand::Seeds] {
        let mut link = Downlink::new();
        link.grants.on_demand(link.now, PEER, demand);
        link.now += STANDING_FOR - NANO;
        assert!(link.share(PEER) > 0.0);
        link.now += NANO;
        assert_eq!(link.share(PEER), 0.0);
    }
}

#[test]
fn only_a_peer_that_delivers_gains_from_dry_lanes() {
    let mut link = Downlink::new();
    link.grants.on_demand(link.now, PEER, Demand::Request(0.1, Time::NEVER));
    assert_near(link.hold(0.2, Duration::ZERO), MAX_BOOST * first_level());
    assert_near(link.share(PEER), 0.1 * first_level());
    link.grants.repay(link.now, PEER, 1);
    assert_near(link.share(PEER), 0.1 * MAX_BOOST * first_level());
}

/// The part of its grant that a peer has after so many rounds of useless pieces, and then of useful ones.
fn part_after(link: &mut Downlink, rounds: usize, useless: usize, useful: usize) -> f64 {
    link.grants.on_demand(link.now, PEER, Demand::Request(0.1, Time::NEVER));
    for _ in 0..rounds {
        (0..useless + useful).for_each(|_| link.grants.charge(PEER, 1));
        (0..useful).for_each(|_| link.grants.repay(link.now, PEER, 1));
    }
    link.share(PEER) / (0.1 * first_level())
}

#[test]
fn a_peer_loses_its_grant_if_over_a_third_of_its_pieces_are_useless_and_can_earn_it_back() {
    let (mut link, least) = (Downlink::new(), MAX_DEBT.powi(-DEBT_POWER));
    assert_near(part_after(&mut link, 1000, 1, 2), 1.0);
    assert_near(part_after(&mut link, 1, FREE_PIECES as usize, 0), 1.0);
    assert!(part_after(&mut link, 1000, 1, 1) < 2.0 * least);
    assert_near(part_after(&mut link, 1000, 1, 0), least);
    assert_near(part_after(&mut link, 2 * FREE_PIECES as usize, 0, 1), 1.0);
}

#[test]
fn a_debt_outlasts_the_link_and_fades_slowly_however_slowly_it_was_run_up() {
    let mut link = Downlink::new();
    for _ in 0..100 {
        link.grants.charge(PEER, 1);
        link.pass(STEP, 1.0, false);
    }
    link.grants.forget(PEER);
    assert!(part_after(&mut link, 0, 0, 0) < 0.1);
    link.pass(DEBT_HALF_LIFE, 0.0, false);
    assert_near(part_after(&mut link, 0, 0, 0), 1.0);
}

#[test]
fn a_link_that_would_make_a_block_late_is_offered_twice_what_it_brings_unless_it_is_full() {
    let mut link = Downlink::new();
    let late_bytes = (RATE * Tuning::default().late_block_ms / 1e3) as u64 + 1;
    let reach_after = |link: &mut Downlink, queue| {
        link.step(3.0, queue);
        link.grants.reach() / RATE
    };
    link.grants.on_block(late_bytes - 2, RATE);
    assert_eq!(reach_after(&mut link, ms(0)), 0.0);
    link.grants.on_block(late_bytes, RATE);
    assert_near(reach_after(&mut link, ms(0)), 3.0 * STARTUP_GAIN);
    assert_eq!(reach_after(&mut link, STANDING_QUEUE + NANO), 0.0);
    // The time that was lost is still to be made up when the estimate has risen.
    link.grants.on_block(late_bytes, 2.0 * RATE);
    assert_near(reach_after(&mut link, ms(0)), 3.0 * STARTUP_GAIN);
    link.grants.on_piece(PEER, ms(0));
    link.pass(STEP, 3.0, true);
    assert_eq!(link.grants.reach(), 0.0, "it drops packets");
    link.grants.on_block(0, RATE);
    assert_eq!(reach_after(&mut link, ms(0)), 0.0);
}
