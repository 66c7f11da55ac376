//! What [`Capacity`] itself decides: the rate to send at, the ceilings, and when the link is read.

use std::time::Duration;

use crate::capacity::controller::{ROUTINE_GAIN, State};
use crate::capacity::prober::{HELPER_RATE, MAX_HELPERS};
use crate::capacity::queries::{DRAINING_TIME, MIN_GAIN};
use crate::capacity::{Capacity, Contact, Direction, Sample, Tuning, View};
use crate::capacity::{LOCAL_RTT, MIN_PATHS, PERIOD, STALL, STANDING_QUEUE};
use crate::fixture::{ME, NANO, PROPOSER, World, assert_near, config, ms};
use crate::signal::Demand;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{Confidence, Config, Dropped, LinkRates, PeerId, Time};

const UP: f64 = 2e6;
const DOWN: f64 = 5e6;
const CONTACTS: std::ops::Range<u32> = 1..16;

fn tuning() -> Tuning {
    Tuning::default()
}

/// A node that remembers its rates, with its contacts, and what it is told of blocks.
struct Node {
    world: World,
    capacity: Capacity,
    /// The peers that it has picked.
    known: std::ops::Range<u32>,
    /// The peers whose paths carry traffic.
    contacts: Vec<PeerId>,
    sent_bytes: u64,
    view: View<'static>,
    are_pieces_useful: bool,
}

impl Node {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(change: impl FnOnce(&mut Config)) -> Self {
        let mut config = config(ME);
        config.remembered = Some(LinkRates { up: UP, down: DOWN });
        change(&mut config);
        let mut world = World::linked(16);
        Self {
            capacity: Capacity::new(&mut world.cx, &config, Default::default()),
            known: CONTACTS,
            contacts: CONTACTS.map(PeerId).collect(),
            world,
            sent_bytes: 0,
            view: View::default(),
            are_pieces_useful: true,
        }
    }

    /// A node whose first period of a block has just begun.
    fn in_block() -> Self {
        let mut node = Self::new();
        node.view.live_block_bytes = u64::MAX;
        node.begin();
        node
    }

    fn begin(&mut self) {
        self.tick(Duration::ZERO);
        self.carry(0.0, Duration::ZERO, 0);
    }

    fn tick(&mut self, after: Duration) {
        self.world.wait(after);
        let contact = |peer| Contact { peer: PeerId(peer), rtt: Some(ms(20 + u64::from(peer))) };
        let contacts: Vec<_> = self.known.clone().map(contact).collect();
        self.capacity.tick(&mut self.world.cx, &View { contacts: &contacts, ..self.view });
    }

    /// The link moves `bytes` each way, and each contact's path meets `queue` and loses `lost`
    /// packets of 100.
    fn carry(&mut self, bytes: f64, queue: Duration, lost: u32) {
        self.sent_bytes += bytes as u64;
        self.capacity.on_arrival(self.world.now(), bytes as usize);
        let sent_at = self.world.now();
        let sample = Sample {
            bytes: 1000,
            arrived: 100 - lost,
            lost: lost as i32,
            sent_at,
            queue,
            ..Sample::default()
        };
        for &peer in &self.contacts {
            let (link_bytes, has_pieces) = (self.sent_bytes, self.are_pieces_useful);
            self.capacity.on_delivered(peer, Sample { link_bytes, has_pieces, ..sample });
            self.capacity.on_received(peer, sample);
            if self.are_pieces_useful {
                self.capacity.on_useful_piece(peer, sample);
            }
        }
    }

    /// One period at this rate, and the tick that reads it.
    fn period(&mut self, rate: f64, queue: Duration, lost: u32) {
        self.tick(PERIOD / 2);
        self.world.wait(PERIOD / 2);
        self.carry(rate * PERIOD.as_secs_f64(), queue, lost);
        self.tick(Duration::ZERO);
    }

    /// Two periods at a rate far above both estimates, which is enough to move them.
    fn surge(&mut self) {
        for _ in 0..2 {
            self.period(2.0 * DOWN, Duration::ZERO, 0);
        }
    }

    fn gain_at(&mut self, queue: Duration) -> f64 {
        self.capacity.gauges[Direction::Up as usize].queue = queue;
        self.capacity.send_rate() / self.capacity.uplink()
    }

    fn grant(&self, peer: PeerId) -> f64 {
        self.capacity.intake(self.world.now(), peer).grant
    }

    fn ask_for_train(&mut self) {
        let train = (HELPER_RATE / 10.0, ms(10), ms(100));
        self.capacity.on_want_train(&mut self.world.cx, PROPOSER, train, 16);
    }

    #[track_caller]
    fn assert_rates(&self, up: f64, down: f64) {
        assert_near(self.capacity.rates().up, up);
        assert_near(self.capacity.rates().down, down);
    }
}

#[test]
fn the_rosters_rates_are_taken_only_where_there_is_nothing_better() {
    let mut node = Node::new();
    node.capacity.guess(Some(7e6), Some(8e6));
    node.assert_rates(UP, DOWN);
    assert_eq!(node.capacity.up_confidence(), Confidence::Remembered);
    let mut node = Node::with(|config| config.remembered = None);
    node.capacity.guess(Some(7e6), None);
    node.capacity.guess(None, Some(8e6));
    node.assert_rates(7e6, 8e6);
}

#[test]
fn a_bare_guess_is_no_faster_than_the_live_block_needs() {
    for (live_block_bytes, guess) in [(1, 12.5e6), (2_000_000, 5e6), (16_000_000, 12.5e6)] {
        let mut node = Node::with(|config| config.remembered = None);
        node.capacity.guess(Some(7e6), None);
        node.view.live_block_bytes = live_block_bytes;
        node.tick(NANO);
        node.assert_rates(7e6, guess);
    }
}

#[test]
fn a_bare_guess_is_higher_if_every_contact_is_near() {
    for (farthest, guess) in [(LOCAL_RTT / 2, 20e6), (LOCAL_RTT, 5e6)] {
        let mut node = Node::with(|config| config.remembered = None);
        let contacts = [(1, Duration::ZERO), (2, farthest)]
            .map(|(peer, rtt)| Contact { peer: PeerId(peer), rtt: Some(rtt) });
        let view = View { contacts: &contacts, live_block_bytes: 2_000_000, ..View::default() };
        node.capacity.tick(&mut node.world.cx, &view);
        node.assert_rates(guess, guess);
    }
}

#[test]
fn a_node_sends_a_little_above_its_estimate_and_slower_to_drain_a_queue() {
    let mut node = Node::new();
    let aim = millis(tuning().up_queue_ms);
    let room = aim.div_duration_f64(DRAINING_TIME);
    assert_near(node.gain_at(Duration::ZERO), 1.0 + room);
    assert_near(node.gain_at(aim), 1.0);
    assert_near(node.gain_at(aim + DRAINING_TIME / 10), 0.9);
    assert_near(node.gain_at(aim + DRAINING_TIME), MIN_GAIN);
}

#[test]
fn the_ceiling_on_the_uplink_holds_whatever_the_gain() {
    let node = Node::with(|config| config.max_up = Some(UP / 2.0));
    assert_near(node.capacity.send_rate(), UP / 2.0);
    assert_eq!(node.capacity.up_confidence(), Confidence::Ceiling);
    assert_eq!(node.capacity.down_confidence(), Confidence::Remembered);
}

#[test]
fn grants_are_shares_of_the_ceiling_and_stop_when_arrivals_run_far_ahead_of_it() {
    let mut node = Node::with(|config| config.max_down = Some(1e6));
    node.capacity.on_demand(node.world.cx.now, PROPOSER, Demand::Standing(0.1));
    assert_near(node.grant(PROPOSER), 1e6 * 0.1 * tuning().first_level);
    assert_eq!(node.capacity.down_confidence(), Confidence::Ceiling);
    node.capacity.on_arrival(node.world.now(), 1_000_000);
    assert_near(node.grant(PROPOSER), 0.0);
}

#[test]
fn only_a_node_with_a_ceiling_on_its_downlink_limits_each_peers_trains() {
    let ceiling = MAX_HELPERS as f64 * 50e3;
    let limit = (PROPOSER, Message::LimitTrains(50));
    for (max_down, sent) in [(None, vec![]), (Some(ceiling), vec![limit])] {
        let mut node = Node::with(|config| config.max_down = max_down);
        node.capacity.on_link_up(&mut node.world.cx, PROPOSER);
        assert_eq!(node.world.sent(), sent);
    }
}

#[test]
fn a_few_peers_have_all_of_that_ceiling_between_them() {
    for (others, kb_per_s) in [(0, 1200), (3, 400), (MAX_HELPERS, 37)] {
        let mut node = Node::with(|config| config.max_down = Some(1.2e6));
        node.capacity.set_others(&mut node.world.cx, others, &[]);
        node.capacity.on_link_up(&mut node.world.cx, PROPOSER);
        assert_eq!(node.world.sent(), [(PROPOSER, Message::LimitTrains(kb_per_s))]);
    }
}

#[test]
fn a_link_that_goes_down_leaves_no_share_and_no_path() {
    let mut node = Node::in_block();
    let gone = node.contacts[0];
    let usual = node.grant(gone);
    node.capacity.on_demand(node.world.cx.now, gone, Demand::Standing(0.01));
    node.capacity.on_link_down(gone);
    assert_near(node.grant(gone), usual);
    node.capacity.check_invariants(|peer| peer != gone);
}

#[test]
#[should_panic(expected = "a path without a link")]
fn a_path_without_a_link_breaks_an_invariant() {
    Node::in_block().capacity.check_invariants(|_| false);
}

#[test]
fn the_downlink_is_full_while_a_queue_stands_or_it_drops_packets() {
    let cases = [(STANDING_QUEUE, 0, false), (STANDING_QUEUE + ms(1), 0, true), (ms(0), 30, true)];
    for (queue, lost, is_full) in cases {
        let mut node = Node::in_block();
        node.period(UP, queue, lost);
        assert_eq!(node.capacity.is_downlink_full(), is_full);
        assert_eq!(node.capacity.intake(node.world.now(), PROPOSER).own_queue, queue);
        node.period(UP, Duration::ZERO, 0);
        assert!(!node.capacity.is_downlink_full());
    }
}

#[test]
fn the_link_is_read_once_in_a_period() {
    let mut node = Node::in_block();
    let half = PERIOD / 2;
    node.tick(half);
    node.carry(1e5, 2 * STANDING_QUEUE, 0);
    node.tick(half - NANO);
    assert!(!node.capacity.is_downlink_full());
    node.tick(NANO);
    assert!(node.capacity.is_downlink_full());
}

#[test]
fn only_a_path_that_carried_pieces_in_the_period_has_a_say() {
    let mut node = Node::in_block();
    node.are_pieces_useful = false;
    node.surge();
    node.assert_rates(UP, DOWN);
}

#[test]
fn peers_that_are_no_contacts_have_a_say_only_on_the_delay_that_background_work_yields_to() {
    let mut node = Node::new();
    node.contacts = (100..120).map(PeerId).collect();
    node.begin();
    node.surge();
    node.assert_rates(UP, DOWN);
    node.period(UP, ms(70), 0);
    assert_eq!(node.capacity.uplink_delay(), ms(70));
    assert!(node.capacity.send_rate() > UP);
    node.tick(ms(1000));
    assert_eq!(node.capacity.uplink_delay(), Duration::ZERO);
}

#[test]
fn a_reading_needs_enough_paths() {
    for (paths, up, down) in [(MIN_PATHS - 1, UP, DOWN), (MIN_PATHS, 2.0 * DOWN, 2.0 * DOWN)] {
        let mut node = Node::in_block();
        node.contacts.truncate(paths);
        node.surge();
        node.assert_rates(up, down);
    }
}

#[test]
fn one_of_three_contacts_cannot_prevent_a_reading_by_taking_no_pieces() {
    for (paths, rate) in [(1, DOWN), (2, 2.0 * DOWN)] {
        let mut node = Node::new();
        node.known = 1..4;
        node.contacts.truncate(paths);
        node.view.live_block_bytes = u64::MAX;
        node.begin();
        node.surge();
        assert_near(node.capacity.downlink(), rate);
    }
}

#[test]
fn an_idle_node_sends_the_train_that_a_peer_asks_for_until_it_publishes() {
    let mut node = Node::new();
    assert_eq!(node.capacity.tick_at(), Time::NEVER);
    node.ask_for_train();
    assert_eq!(node.capacity.padding_at(), node.world.now() + ms(10));
    node.tick(ms(10));
    assert_eq!(node.capacity.next_padding(&mut node.world.cx), Some((PROPOSER, false)));
    node.view.is_proposing = true;
    node.tick(NANO);
    assert_eq!(node.capacity.padding_at(), Time::NEVER);
}

#[test]
fn a_train_is_charged_as_a_share_of_the_ceiling_where_that_is_all_the_uplink() {
    let mut node = Node::with(|config| config.max_up = Some(HELPER_RATE / 10.0));
    (0..100).for_each(|_| node.ask_for_train());
    // The peer has saved about 625 ms of the uplink, and each train takes 100 ms.
    assert_eq!(100 - node.world.dropped(Dropped::Train), 7);
}

#[test]
fn both_directions_are_read_with_no_live_block() {
    let mut node = Node::new();
    node.begin();
    node.surge();
    node.assert_rates(2.0 * DOWN, 2.0 * DOWN);
}

#[test]
fn a_reading_across_a_stall_of_the_host_is_thrown_away() {
    for (lateness, is_read) in [(STALL, true), (STALL + NANO, false)] {
        let mut node = Node::in_block();
        node.tick(PERIOD / 2);
        node.carry(1e5, 2 * STANDING_QUEUE, 0);
        node.view.lateness = lateness;
        node.tick(lateness);
        assert_eq!(node.capacity.is_downlink_full(), is_read);
    }
}

#[test]
fn a_thin_path_is_held_back_only_during_a_live_block() {
    for live_block_bytes in [0, 1] {
        let mut node = Node::new();
        node.view.live_block_bytes = live_block_bytes;
        node.begin();
        node.tick(PERIOD / 2);
        for &peer in &node.contacts {
            node.capacity.on_demand(node.world.cx.now, peer, Demand::Standing(0.5));
        }
        let thin = node.contacts.pop().unwrap();
        node.carry(1e5, Duration::ZERO, 0);
        let others = std::mem::replace(&mut node.contacts, vec![thin]);
        node.carry(0.0, Duration::ZERO, 90);
        node.tick(PERIOD / 2);
        assert_eq!(node.grant(thin) < node.grant(others[0]), live_block_bytes > 0);
    }
}

#[test]
fn trains_give_way_to_a_proposer_and_to_a_block_that_is_longer_than_they_are() {
    let train_bytes = (UP * tuning().train_ms / 1e3) as u64;
    let long_ms = crate::capacity::LONG_BLOCK_MS;
    let cases = [
        (true, 0, 0.0, true),
        (false, train_bytes + 1, 0.0, true),
        (false, train_bytes, long_ms + 1.0, true),
        (false, train_bytes, long_ms, false),
    ];
    for (is_proposing, live_block_bytes, live_block_ms, gives_way) in cases {
        let mut node = Node::new();
        node.ask_for_train();
        node.view = View { is_proposing, live_block_bytes, live_block_ms, ..node.view };
        node.tick(NANO);
        assert_eq!(node.capacity.padding_at() == Time::NEVER, gives_way);
        node.ask_for_train();
        assert_eq!(node.world.dropped(Dropped::Train) == 1, gives_way);
        node.view = View::default();
        node.tick(NANO);
        node.ask_for_train();
        assert_eq!(node.capacity.padding_at(), node.world.now() + ms(10));
    }
}

/// A node whose first train, of the uplink, has just begun.
fn probing(prepare: impl FnOnce(&mut Capacity)) -> Node {
    let mut node = Node::new();
    prepare(&mut node.capacity);
    node.tick(ms(1000) + millis(tuning().start_spread_ms));
    node
}

#[test]
fn a_few_peers_that_take_only_slow_trains_are_left_out_of_the_uplinks() {
    let mut node = probing(|node| (1..6).for_each(|peer| node.on_limit_trains(PeerId(peer), 1.0)));
    let mut helpers = std::collections::BTreeSet::new();
    while node.capacity.padding_at() != Time::NEVER {
        node.world.wait(ms(1));
        helpers.extend(node.capacity.next_padding(&mut node.world.cx).map(|(peer, _)| peer.0));
    }
    assert_eq!(Vec::from_iter(helpers), Vec::from_iter(6..CONTACTS.end));
}

#[test]
fn only_the_helpers_have_a_say_on_a_train() {
    for (peers, is_heard) in [(CONTACTS, true), (100..120, false)] {
        let mut node = probing(|_| {});
        node.contacts = peers.map(PeerId).collect();
        for _ in 0..2 {
            node.tick(ms(45));
            node.carry(0.045 * 2.0 * UP, Duration::ZERO, 0);
        }
        node.tick(node.capacity.tick_at() - node.world.now());
        assert_near(node.capacity.uplink(), if is_heard { 2.0 * UP } else { UP });
    }
}

#[test]
fn helpers_are_asked_for_equal_parts_that_arrive_together() {
    let mut node = probing(|_| {});
    for _ in 0..2 {
        node.tick(node.capacity.tick_at() - node.world.now());
    }
    let asked = node.world.sent();
    assert_eq!(asked.len(), CONTACTS.len());
    for (peer, message) in asked {
        let kb_per_s = (ROUTINE_GAIN * DOWN / CONTACTS.len() as f64 / 1e3).ceil() as u32;
        let wait_ms = (CONTACTS.end - 1 - peer.0) as u16;
        assert_eq!(message, Message::WantTrain { kb_per_s, wait_ms, span_ms: 100 });
    }
}

#[test]
fn an_interrupted_train_is_sent_again() {
    let mut node = probing(|_| {});
    for is_proposing in [true, false] {
        node.view.is_proposing = is_proposing;
        node.tick(NANO);
        assert_eq!(node.capacity.padding_at() == Time::NEVER, is_proposing);
    }
}

#[test]
fn a_train_that_few_of_its_helpers_answer_shows_nothing() {
    let mut node = probing(|_| {});
    node.contacts.truncate(CONTACTS.len() / 2);
    for _ in 0..2 {
        node.tick(ms(45));
        node.carry(0.045 * 2.0 * UP, Duration::ZERO, 0);
    }
    node.tick(node.capacity.tick_at() - node.world.now());
    assert_near(node.capacity.uplink(), UP);
}

#[test]
fn a_proposer_or_a_receiver_whose_first_pieces_meet_a_queue_competes_until_they_end() {
    let queue = 2 * STANDING_QUEUE;
    let cases =
        [(true, queue, [true, true]), (false, queue, [false, true]), (true, ms(0), [false; 2])];
    for (is_proposing, first_queue, competes) in cases {
        let mut node = Node::new();
        node.view.is_proposing = is_proposing;
        let competing = |node: &Node| {
            node.capacity.gauges.each_ref().map(|gauge| gauge.controller.state() == State::Compete)
        };
        node.tick(Duration::ZERO);
        node.carry(0.0, first_queue, 0);
        for &peer in &node.contacts {
            let losses = Sample { lost: 1, has_pieces: true, queue, ..Sample::default() };
            node.capacity.on_delivered(peer, losses);
        }
        for _ in 0..2 {
            node.period(UP, queue, 0);
            assert_eq!(competing(&node), competes);
            assert_eq!(node.capacity.send_rate() > 1.4 * UP, competes[0]);
        }
        node.tick(PERIOD);
        assert_eq!(competing(&node), [false; 2]);
    }
}

#[test]
fn peers_are_not_told_a_guess_at_the_downlink() {
    assert_eq!(Node::new().capacity.advertised(), LinkRates { up: UP, down: DOWN });
    let mut node = Node::with(|config| config.remembered = None);
    node.capacity.guess(Some(UP), Some(DOWN));
    assert_eq!(node.capacity.advertised(), LinkRates { up: UP, down: 0.0 });
}

#[test]
fn a_proposer_opens_at_the_rate_that_it_is_given_unless_it_knows_a_higher_one() {
    for (rate, offered) in [(UP / 2.0, UP), (3.0 * UP, 3.0 * UP)] {
        let mut node = Node::new();
        node.capacity.open_at(node.world.now(), rate);
        node.gain_at(millis(tuning().up_queue_ms));
        assert_near(node.capacity.send_rate(), offered);
    }
}

#[test]
fn what_was_read_of_relaying_does_not_overturn_the_opening_of_a_block() {
    let mut node = Node::in_block();
    node.view.is_proposing = true;
    (0..8).for_each(|_| node.period(UP / 10.0, ms(250), 50));
    assert!(node.capacity.uplink() < UP / 10.0);
    node.tick(PERIOD / 2);
    node.carry(UP / 100.0, ms(250), 50);
    node.capacity.open_at(node.world.now(), UP);
    node.view.is_seeding = true;
    node.tick(PERIOD / 2);
    assert!(node.capacity.send_rate() >= UP);
}

#[test]
fn a_very_slow_link_does_not_compete_with_its_own_first_pieces() {
    const SLOW: f64 = 80e3;
    let mut node = Node::with(|it| it.remembered = Some(LinkRates { up: SLOW, down: SLOW }));
    node.view.is_proposing = true;
    node.tick(Duration::ZERO);
    // The third piece waits for two others.
    let queue = Duration::from_secs_f64(2.0 * super::super::PADDED_BYTES as f64 / SLOW);
    assert!(queue > STANDING_QUEUE);
    node.carry(0.0, queue, 0);
    node.period(SLOW, queue, 0);
    assert!(node.capacity.gauges.iter().all(|gauge| gauge.controller.state() != State::Compete));
}
