//! What [`Capacity`] itself decides: the rate to send at, the ceilings, and when the link is read.

use std::time::Duration;

use crate::capacity::estimate::{Direction, STANDING_QUEUE};
use crate::capacity::prober::{HELPER_RATE, MAX_HELPERS};
use crate::capacity::{Capacity, Sample, Tuning, View};
use crate::capacity::{DRAINING_TIME, MIN_GAIN, MIN_OPENING, MIN_PATHS, STALL};
use crate::fixture::{ME, NANO, PROPOSER, World, assert_near, config, ms};
use crate::signal::Demand;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{Confidence, Config, Dropped, LinkRates, PeerId, Time};

const UP: f64 = 2e6;
const DOWN: f64 = 5e6;

fn tuning() -> Tuning {
    Tuning::default()
}

/// A node that remembers its rates, with its contacts, and what it is told of blocks.
struct Node {
    world: World,
    capacity: Capacity,
    contacts: Vec<PeerId>,
    sent_bytes: u64,
    is_block_flowing: bool,
    is_fetching: bool,
    is_capped: bool,
    is_next: bool,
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
        world.subscribe();
        Self {
            capacity: Capacity::new(&mut world.cx, &config),
            contacts: world
                .overlays
                .of(&world.epoch)
                .contacts()
                .all_live(&world.peers.links)
                .collect(),
            world,
            sent_bytes: 0,
            is_block_flowing: false,
            is_fetching: false,
            is_capped: false,
            is_next: false,
            are_pieces_useful: true,
        }
    }

    /// A node whose first period of a block has just begun.
    fn in_block() -> Self {
        let mut node = Self::new();
        node.is_block_flowing = true;
        node.begin();
        node
    }

    fn begin(&mut self) {
        self.tick(Duration::ZERO);
        self.carry(0.0, Duration::ZERO, 0);
    }

    fn tick(&mut self, after: Duration) {
        self.world.wait(after);
        let view = View {
            members: &self.world.peers.members,
            links: &self.world.peers.links,
            contacts: self.world.overlays.of(&self.world.epoch).contacts(),
            is_block_flowing: self.is_block_flowing,
            is_fetching: self.is_fetching,
            is_capped: self.is_capped,
            is_next: self.is_next,
        };
        self.capacity.tick(&mut self.world.cx, &view);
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
            link_bytes: 0,
        };
        for &peer in &self.contacts {
            self.capacity.on_delivered(peer, Sample { link_bytes: self.sent_bytes, ..sample });
            self.capacity.on_received(peer, sample);
            if self.are_pieces_useful {
                self.capacity.on_useful_piece(peer, sample);
            }
        }
    }

    /// One period at this rate, and the tick that reads it.
    fn period(&mut self, rate: f64, queue: Duration, lost: u32) {
        let period = millis(tuning().period_ms);
        self.tick(period / 2);
        self.world.wait(period / 2);
        self.carry(rate * period.as_secs_f64(), queue, lost);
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
        self.capacity.on_want_train(&mut self.world.cx, PROPOSER, train, &self.world.peers.links);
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
fn a_pressing_proposer_sends_faster_and_bears_a_longer_queue() {
    let mut node = Node::new();
    node.capacity.is_pressing = true;
    let aim = millis(tuning().press_queue_ms);
    assert_near(node.gain_at(Duration::ZERO), tuning().press_gain);
    assert_near(node.gain_at(aim - DRAINING_TIME / 10), 1.1);
    assert_near(node.gain_at(aim + DRAINING_TIME), MIN_GAIN);
}

#[test]
fn a_link_that_was_never_full_is_offered_twice_its_estimate_each_way() {
    let mut node = Node::with(|config| config.remembered = None);
    assert_near(node.gain_at(millis(tuning().up_queue_ms)), 2.0);
    node.capacity.on_demand(PROPOSER, Demand::Standing(0.1));
    assert_near(node.grant(PROPOSER), 2.0 * node.capacity.downlink() * 0.1 * tuning().first_level);
}

#[test]
fn a_proposer_with_only_a_guess_opens_by_the_size_of_its_block() {
    for (block_bytes, opening) in
        [(1000, MIN_OPENING), (10_000_000, tuning().opening_blocks_per_s * 1e7)]
    {
        let mut node = Node::with(|config| config.remembered = None);
        node.capacity.guess(Some(1e9), None);
        node.capacity.on_publishing(node.world.now(), block_bytes);
        node.gain_at(millis(tuning().up_queue_ms));
        assert_near(node.capacity.send_rate(), opening);
    }
}

#[test]
fn the_ceiling_on_the_uplink_holds_whatever_the_gain() {
    let mut node = Node::with(|config| config.max_up = Some(UP / 2.0));
    node.capacity.is_pressing = true;
    assert_near(node.capacity.send_rate(), UP / 2.0);
    assert_eq!(node.capacity.up_confidence(), Confidence::Ceiling);
    assert_eq!(node.capacity.down_confidence(), Confidence::Remembered);
}

#[test]
fn grants_are_shares_of_the_ceiling_and_stop_when_arrivals_run_far_ahead_of_it() {
    let mut node = Node::with(|config| config.max_down = Some(1e6));
    node.capacity.on_demand(PROPOSER, Demand::Standing(0.1));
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
fn a_link_that_goes_down_leaves_no_share_and_no_path() {
    let mut node = Node::in_block();
    let gone = node.contacts[0];
    let usual = node.grant(gone);
    node.capacity.on_demand(gone, Demand::Standing(0.01));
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
    let half = millis(tuning().period_ms) / 2;
    node.tick(half);
    node.carry(1e5, 2 * STANDING_QUEUE, 0);
    node.tick(half - NANO);
    assert!(!node.capacity.is_downlink_full());
    node.tick(NANO);
    assert!(node.capacity.is_downlink_full());
}

#[test]
fn a_live_block_is_read_both_ways_an_old_one_on_the_downlink_and_other_traffic_not_at_all() {
    let fast = 2.0 * DOWN;
    let cases = [(true, false, fast, fast), (false, true, UP, fast), (false, false, UP, DOWN)];
    for (is_block_flowing, is_fetching, up, down) in cases {
        let mut node = Node { is_block_flowing, is_fetching, ..Node::new() };
        node.begin();
        node.surge();
        node.assert_rates(up, down);
    }
}

#[test]
fn only_a_peer_that_sent_something_useful_in_the_period_has_a_say_on_the_downlink() {
    let mut node = Node::in_block();
    node.are_pieces_useful = false;
    node.surge();
    node.assert_rates(2.0 * DOWN, DOWN);
}

#[test]
fn peers_that_are_no_contacts_have_no_say() {
    let mut node = Node { is_block_flowing: true, ..Node::new() };
    node.contacts = (100..120).map(PeerId).collect();
    node.begin();
    node.surge();
    node.assert_rates(UP, DOWN);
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
fn a_reading_across_a_stall_of_the_host_is_thrown_away() {
    for (pause, is_read) in [(STALL, true), (STALL + NANO, false)] {
        for is_block_flowing in [true, false] {
            let mut node = Node { is_block_flowing, is_fetching: !is_block_flowing, ..Node::new() };
            node.begin();
            node.tick(millis(tuning().period_ms) / 2);
            node.carry(1e5, 2 * STANDING_QUEUE, 0);
            node.tick(pause);
            assert_eq!(node.capacity.is_downlink_full(), is_read);
        }
    }
}

#[test]
fn a_long_wait_before_a_block_is_no_stall() {
    let mut node = Node::new();
    node.begin();
    node.world.wait(STALL + millis(tuning().period_ms));
    node.carry(1e5, 2 * STANDING_QUEUE, 0);
    node.is_block_flowing = true;
    node.tick(Duration::ZERO);
    assert!(node.capacity.is_downlink_full());
}

#[test]
fn a_thin_path_is_held_back_only_during_a_live_block_with_no_stall() {
    let half = millis(tuning().period_ms) / 2;
    let cases = [(true, half, true), (false, half, false), (true, STALL + NANO, false)];
    for (is_block_flowing, pause, is_held) in cases {
        let mut node = Node { is_block_flowing, is_fetching: true, ..Node::new() };
        node.begin();
        node.tick(half);
        let thin = node.contacts.pop().unwrap();
        node.carry(1e5, Duration::ZERO, 0);
        let others = std::mem::replace(&mut node.contacts, vec![thin]);
        node.carry(0.0, Duration::ZERO, 90);
        node.tick(pause);
        assert_eq!(node.grant(thin) < node.grant(others[0]), is_held);
    }
}

#[test]
fn only_a_proposer_whose_queue_leaps_presses() {
    let leap = millis(tuning().press_from_ms);
    let cases = [(true, leap, false), (true, leap + ms(1), true), (false, leap + ms(1), false)];
    for (is_capped, growth, is_pressing) in cases {
        let mut node = Node { is_capped, ..Node::in_block() };
        node.period(UP, ms(5), 0);
        node.period(UP, ms(5) + growth, 0);
        assert_eq!(node.capacity.send_rate() > node.capacity.uplink(), is_pressing);
    }
}

#[test]
fn a_proposer_presses_until_its_block_is_out() {
    let mut node = Node { is_capped: true, ..Node::in_block() };
    let queue = millis(tuning().press_from_ms) + ms(1);
    for _ in 0..2 {
        node.period(UP, queue, 0);
        assert_near(node.capacity.send_rate(), tuning().press_gain * node.capacity.uplink());
    }
    node.is_capped = false;
    node.tick(NANO);
    assert!(node.capacity.send_rate() < node.capacity.uplink());
}

#[test]
fn an_idle_node_sends_the_train_that_a_peer_asks_for_until_it_publishes() {
    let mut node = Node::new();
    assert_eq!(node.capacity.tick_at(), Time::NEVER);
    node.ask_for_train();
    assert_eq!(node.capacity.padding_at(), node.world.now() + ms(10));
    node.tick(ms(10));
    assert_eq!(node.capacity.next_padding(&mut node.world.cx), Some((PROPOSER, false)));
    node.capacity.on_publishing(node.world.now(), 1000);
    assert_eq!(node.capacity.padding_at(), Time::NEVER);
}

#[test]
fn a_block_or_the_cap_ends_the_trains_that_are_running() {
    for is_capped in [false, true] {
        let mut node = Node { is_capped, is_block_flowing: !is_capped, ..Node::new() };
        node.ask_for_train();
        node.tick(NANO);
        assert_eq!(node.capacity.padding_at(), Time::NEVER);
    }
}

#[test]
fn trains_are_refused_during_a_block_under_the_cap_and_before_the_nodes_turn() {
    let nodes = [
        Node { is_block_flowing: true, ..Node::new() },
        Node { is_capped: true, ..Node::new() },
        Node { is_next: true, ..Node::new() },
    ];
    for mut node in nodes {
        node.tick(NANO);
        node.ask_for_train();
        assert_eq!(node.world.dropped(Dropped::Train), 1);
        let mut node = Node { is_block_flowing: false, is_capped: false, is_next: false, ..node };
        node.tick(NANO);
        node.ask_for_train();
        assert_eq!(node.capacity.padding_at(), node.world.now() + ms(10));
    }
}

#[test]
fn a_train_is_charged_as_a_share_of_the_ceiling_where_that_is_all_the_uplink() {
    let mut node = Node::with(|config| config.max_up = Some(HELPER_RATE / 10.0));
    (0..100).for_each(|_| node.ask_for_train());
    // The peer has saved about 625 ms of the uplink, and each train takes 100 ms.
    assert_eq!(100 - node.world.dropped(Dropped::Train), 7);
}
