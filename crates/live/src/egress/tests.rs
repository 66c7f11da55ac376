use swell_codec::Layout;

use super::control::{ACK_BYTES, PREPAID_LIFE};
use super::credit::BURST;
use super::restart::RESUMED_GAP;
use super::*;
use crate::Dropped;
use crate::fixture::*;
use crate::wire::{Hop, Packet, Piece, PieceId, Stamp};

/// A byte a microsecond.
const RATE: f64 = 1e6;
const FAST: f64 = 1e10;
const OWN: Alias = 1;
const OTHER: Alias = 2;
const PEER: PeerId = PeerId(2);
const PIECE_BYTES: usize = 1490;

/// What the guarantees allow a proposer in the 6 s from the start of publishing.
fn cap(block_bytes: u64) -> u64 {
    block_bytes * 12 / 5 + if block_bytes < 2_000_000 { 256_000 } else { 0 }
}

impl Egress {
    /// All the control that has not been prepaid.
    pub(crate) fn paced_bytes(&self) -> u64 {
        self.control.paced_bytes
    }
}

/// A packet whose messages name no block.
fn upkeep(peer: PeerId, bytes: usize) -> ControlPacket {
    ControlPacket { peer, bytes, subjects: Some(Vec::new()) }
}

struct Rig {
    world: World,
    egress: Egress,
    rate: f64,
}

impl Rig {
    fn new(rate: f64) -> Self {
        let world = World::with(config(ME), epoch(validators(0..2)), MY_SLOT);
        let mut egress = Egress::new(START, Tuning::default(), rate);
        egress.update(START, rate, false);
        Self { world, egress, rate }
    }

    fn publish(&mut self, block_bytes: u64) {
        self.egress.on_publish(self.world.now(), MY_SLOT, OWN, block_bytes, false);
    }

    /// A new process, which finds the header of a block of its own.
    fn restart(&mut self, slot: u64, block_bytes: u64) {
        let now = self.world.now();
        self.egress = Egress::new(now, Tuning::default(), self.rate);
        let id = self.world.know(header_by(ME, slot, block_bytes, 0)).id();
        let record = self.world.catalog.get(id).unwrap();
        assert_eq!(record.alias, OWN);
        self.egress.on_header(now, record, &self.world.peers.members);
    }

    fn wait(&mut self, span: Duration, is_flowing: bool) {
        self.world.wait(span);
        self.egress.update(self.world.now(), self.rate, is_flowing);
    }

    fn piece(&mut self, block: Alias, bytes: usize) {
        self.egress.charge_piece(&mut self.world.cx, PEER, block, Purpose::Seed, bytes);
    }

    fn control(&mut self, peer: PeerId, bytes: usize) {
        self.egress.charge_control(&mut self.world.cx, &upkeep(peer, bytes));
    }

    fn control_at(&self, peer: PeerId, is_needed: bool) -> Time {
        self.egress.control_allowed_at(self.world.now(), &upkeep(peer, 100), is_needed)
    }

    /// Sends messages about a block to twenty peers for as long as they may go, and returns their bytes.
    fn talk_about(&mut self, block: Alias) -> u64 {
        let (before, subjects) = (self.total(), Some(vec![Subject::Transfer(block)]));
        for peer in (100..120).map(PeerId) {
            let packet = ControlPacket { peer, bytes: 500, subjects: subjects.clone() };
            let now = self.world.now();
            while self.egress.control_allowed_at(now, &packet, true) <= now {
                self.egress.charge_control(&mut self.world.cx, &packet);
            }
        }
        self.total() - before
    }

    fn try_control(&mut self, peer: PeerId, is_needed: bool, bytes: usize) -> bool {
        let now = self.world.now();
        let is_allowed =
            self.egress.control_allowed_at(now, &upkeep(peer, bytes), is_needed) <= now;
        if is_allowed {
            self.control(peer, bytes);
        }
        is_allowed
    }

    /// Twenty peers take all the control that they may.
    fn be_greedy(&mut self) {
        for peer in (100..120).map(PeerId) {
            assert!((0..100).any(|_| !self.try_control(peer, peer.0 % 2 == 0, PIECE_BYTES)));
        }
    }

    /// For this long, pieces, control and handshakes all go as soon as they may.
    fn send_all(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 50 {
            self.wait(ms(50), true);
            let now = self.world.now();
            let handshakes = self.egress.affordable_handshakes(now).expect("the cap is in force");
            self.egress.charge_transport(&mut self.world.cx, None, handshakes * 6500);
            self.be_greedy();
            self.talk_about(OWN);
            for _ in 0..2000 {
                if self.egress.allowed_at(self.world.now(), OWN) > now {
                    break;
                }
                self.piece(OWN, PIECE_BYTES);
                self.egress.charge_transport(&mut self.world.cx, Some(PEER), 90);
            }
        }
    }

    fn sent(&self, purpose: Purpose) -> u64 {
        self.world.cx.counters.sent_bytes.get(purpose)
    }

    fn total(&self) -> u64 {
        self.world.cx.counters.sent_bytes.iter().map(|(_, bytes)| bytes).sum()
    }

    /// The control that greedy peers get each second, once they have had the burst.
    fn greedy_rate(&mut self, is_flowing: bool) -> f64 {
        let mut run = |steps| {
            for _ in 0..steps {
                self.wait(ms(10), is_flowing);
                self.be_greedy();
            }
            self.total() as f64
        };
        let before = run(250);
        (run(300) - before) / 3.0
    }
}

#[test]
fn a_proposer_keeps_its_cap_and_can_use_most_of_it_however_greedy_its_peers_are() {
    for block_bytes in [0, 100_000, 1_999_999, 2_000_000, 16_000_000] {
        let mut rig = Rig::new(FAST);
        rig.publish(block_bytes);
        rig.send_all(ms(6000));
        let most = cap(block_bytes);
        assert!((most * 3 / 4..=most).contains(&rig.total()), "{} of {most}", rig.total());
        assert_eq!(rig.world.dropped(Dropped::OverAllowance), 1);
    }
}

#[test]
fn what_the_transport_has_sent_unasked_is_taken_from_the_allowance() {
    let mut rig = Rig::new(FAST);
    rig.publish(1_000_000);
    rig.egress.charge_transport(&mut rig.world.cx, None, 500_000);
    rig.send_all(ms(6000));
    assert!(rig.sent(Purpose::Seed) > 1_500_000 && rig.total() <= cap(1_000_000));
    rig.egress.check_invariants(|_| true);
}

/// What a proposer of 1 MB sends in the 6 s from a call that waits this long, and that 50 kB of upkeep follow at once.
fn sent_since_call(wait: Duration) -> u64 {
    let mut rig = Rig::new(FAST);
    rig.egress = Egress::new(START, Tuning::default(), FAST).with_call_delay(ms(250));
    rig.control(PEER, 1_000_000);
    rig.wait(ms(500), true);
    let before_call = rig.total();
    rig.control(PEER, 50_000);
    rig.wait(wait, true);
    rig.publish(1_000_000);
    rig.send_all(ms(6000) - wait);
    rig.total() - before_call
}

#[test]
fn upkeep_that_left_while_the_call_was_on_its_way_counts_against_the_cap() {
    let sent = sent_since_call(ms(200));
    assert!((2_340_000..=2_400_000).contains(&sent), "{sent}");
}

#[test]
#[should_panic(expected = "over the cap")]
fn known_issue_a_long_wait_of_the_call_is_not_paid_for() {
    assert!(sent_since_call(ms(500)) <= 2_400_000, "over the cap");
}

#[test]
fn a_block_that_has_spread_leaves_its_allowance_to_upkeep_and_still_keeps_the_cap() {
    let mut rig = Rig::new(FAST);
    rig.publish(2_000_000);
    rig.piece(OWN, 2_500_000);
    rig.egress.on_spread(START, OWN);
    for _ in 0..500 {
        rig.wait(ms(2), true);
        rig.be_greedy();
    }
    assert!(rig.sent(Purpose::Upkeep) > 2_000_000);
    rig.send_all(ms(5000));
    assert!(rig.total() <= cap(2_000_000), "{}", rig.total());
}

#[test]
fn control_about_one_block_spends_no_other_blocks_credit() {
    let (mut rig, later, stranger) = (Rig::new(FAST), OTHER, 9);
    rig.publish(0);
    rig.egress.on_publish(START, MY_SLOT + 1, later, 0, false);
    for (block, least, most) in [(OWN, 0.25, 1.0), (later, 0.25, 1.0), (stranger, 2.0, 20.0)] {
        let talk = |_| {
            rig.wait(ms(1), true);
            rig.talk_about(block)
        };
        let sent: u64 = (0..20).map(talk).sum();
        assert!((least..most).contains(&(sent as f64 / (0.9 * BURST))), "{sent} for {block}");
        assert_eq!(rig.egress.sent_bytes(block), sent);
    }
    assert!(rig.try_control(PEER, true, 100) && rig.sent(Purpose::Upkeep) == 100);
}

#[test]
fn control_that_anothers_block_has_prepaid_waits_for_no_limit() {
    let mut rig = Rig::new(RATE);
    rig.egress.set_may_have_published(START, true);
    rig.control(PeerId(9), BURST as usize);
    assert!(!rig.try_control(PEER, false, 200));
    (0..3).for_each(|_| rig.piece(OTHER, 1300));
    assert!(!rig.try_control(PEER, false, 400) && rig.try_control(PEER, false, 200));
}

#[test]
fn pieces_for_followers_leave_enough_for_the_last_handshake_in_line() {
    let mut rig = Rig::new(FAST);
    rig.publish(1 << 20);
    rig.piece(OWN, allowance_bytes(1 << 20));
    for _ in 0..100 {
        let now = rig.world.now();
        rig.wait(rig.egress.open_to_followers_at(now, OWN) - now, false);
        rig.piece(OWN, PIECE_BYTES);
        assert!(rig.egress.affordable_handshakes(rig.world.now()) >= Some(3));
    }
}

#[test]
fn items_keep_the_cap_and_cannot_starve_their_block_however_long_peers_flood() {
    let sizes = [(16, 60_000), (60_000, 60_000), (1_999_999, 1_999_999), (2_000_000, 2_000_000)];
    for (item_bytes, block_bytes) in sizes {
        for (greedy_steps, blobs_go) in [(0, false), (120, false), (180, false), (180, true)] {
            let mut rig = Rig::new(FAST);
            rig.egress.on_items(START, MY_SLOT, item_bytes, START + ms(18_000));
            rig.egress.on_blob(OTHER, MY_SLOT, None, true);
            while blobs_go && rig.egress.allowed_at(rig.world.now(), OTHER) <= rig.world.now() {
                rig.piece(OTHER, PIECE_BYTES);
            }
            for _ in 0..greedy_steps {
                rig.wait(ms(100), false);
                rig.be_greedy();
            }
            let blobs = rig.sent(Purpose::Seed);
            rig.publish(block_bytes);
            rig.egress.take_over_items(rig.world.now(), MY_SLOT, OWN, block_bytes);
            rig.send_all(ms(6000));
            let case = format!("{item_bytes} in {block_bytes}, {greedy_steps}, {blobs_go}");
            assert!(rig.total() <= cap(block_bytes), "{case}: {} in all", rig.total());
            let (seeds, least) = (rig.sent(Purpose::Seed) - blobs, 1.8 * block_bytes as f64);
            let least = if block_bytes < 1_000_000 { 2.0 * block_bytes as f64 } else { least };
            assert!(seeds as f64 >= least, "{case}: {seeds} of seeds");
        }
    }
}

#[test]
fn a_node_that_stands_in_for_a_proposer_has_its_cap_but_always_what_is_needed() {
    for (relayed, most) in [(500_000, cap(1_000_000)), (2_000_000, 3_500_000)] {
        let mut rig = Rig::new(FAST);
        let id = rig.world.know(header_by(PROPOSER, SLOT, 1_000_000, 0)).id();
        rig.piece(OWN, relayed);
        rig.egress.stand_in(START, rig.world.catalog.get(id).unwrap(), 1_200_000);
        rig.send_all(ms(6000));
        assert!((relayed as u64 + 1_200_000..=most).contains(&rig.total()), "{}", rig.total());
    }
}

#[test]
fn a_proposer_keeps_its_cap_however_often_it_is_restarted_and_publishes_again() {
    for life in [ms(200), ms(1000), ms(3000)] {
        let mut rig = Rig::new(FAST);
        for _ in 0..6000 / life.as_millis() {
            rig.publish(100_000);
            rig.send_all(life);
            rig.restart(MY_SLOT, 100_000);
        }
        assert!(rig.total() <= cap(100_000), "{} with lives of {life:?}", rig.total());
    }
}

#[test]
fn every_piece_of_a_block_can_be_sent_once_within_its_allowance() {
    let wire_bytes = |bytes| {
        let bytes = vec![0; bytes].into();
        let piece =
            Piece { alias: OWN, id: PieceId::Chunk(0), hop: Hop::Seed, bytes, hashed: None };
        let stamp = Stamp { number: 0, ticks: 0, urgent: false };
        Packet { stamp: Some(stamp), piece: Some(piece), ..Packet::default() }.wire_bytes()
    };
    for block_bytes in [0, 2049, 45_056, 89_000, 350_000, 1_400_000, 2_000_000, 256 << 20] {
        let layout = Layout::of(block_bytes).unwrap();
        let mut rig = Rig::new(FAST);
        rig.publish(block_bytes);
        rig.piece(OWN, layout.n() as usize * wire_bytes(layout.chunk_bytes()));
        rig.piece(OWN, layout.groups() as usize * wire_bytes(layout.proof_bytes()));
        assert_eq!(rig.world.dropped(Dropped::OverAllowance), 0, "{block_bytes} bytes");
    }
}

#[test]
fn a_spent_allowance_binds_until_the_cap_ends_and_is_not_renewed_by_publishing_again() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.piece(OWN, allowance_bytes(0));
    rig.piece(OWN, 1);
    rig.publish(0);
    rig.piece(OTHER, 1 << 30);
    assert_eq!(
        rig.egress.allowed_at(rig.world.now(), OWN),
        Time::ZERO,
        "it may have the spare bytes that nobody needs"
    );
    rig.piece(OWN, BURST as usize / 5);
    assert!(
        rig.egress.allowed_at(rig.world.now(), OWN) > START
            && rig.try_control(PeerId(9), false, 100)
    );
    rig.piece(OWN, cap(0) as usize);
    assert_eq!(rig.egress.allowed_at(rig.world.now(), OWN), START + WINDOW);
    assert_eq!(rig.egress.allowed_at(rig.world.now(), OTHER), Time::ZERO);
    assert_eq!(rig.world.dropped(Dropped::OverAllowance), 1);
    rig.wait(WINDOW, false);
    rig.piece(OWN, 1 << 30);
    assert!(rig.egress.allowed_at(rig.world.now(), OWN) <= rig.world.now());
    assert!(rig.try_control(PeerId(9), false, 100));
}

#[test]
fn only_a_recent_block_of_its_last_life_makes_a_node_wait_and_no_peer_can_end_that() {
    let mut rig = Rig::new(FAST);
    rig.restart(MY_SLOT - 100, 0);
    let id = rig.world.know(header(MY_SLOT + 1)).id();
    rig.egress.on_header(START, rig.world.catalog.get(id).unwrap(), &rig.world.peers.members);
    assert_eq!(
        [OWN, OTHER].map(|block| rig.egress.allowed_at(rig.world.now(), block)),
        [Time::ZERO; 2]
    );
    assert_eq!(rig.egress.affordable_handshakes(START), None);

    let mut rig = Rig::new(FAST);
    rig.restart(MY_SLOT, 0);
    assert_eq!(rig.egress.allowed_at(rig.world.now(), OWN), START + WINDOW);
    rig.egress.set_may_have_published(START, false);
    assert_eq!(rig.egress.affordable_handshakes(START), Some(0));
    rig.wait(WINDOW, false);
    rig.egress.set_may_have_published(START + WINDOW, true);
    assert_eq!(rig.egress.affordable_handshakes(START + WINDOW), None);
}

#[test]
fn a_block_that_a_restart_held_back_has_the_live_pace_and_no_trains_beside_it_for_one_window() {
    let pace = |rig: &Rig, block| rig.egress.pace_of(rig.world.now(), block, Pace::Scavenger);
    let mut rig = Rig::new(FAST);
    rig.restart(MY_SLOT, 0);
    rig.wait(WINDOW, false);
    rig.egress.set_may_have_published(rig.world.now(), false);
    assert_eq!([pace(&rig, OWN), pace(&rig, OTHER)], [Pace::Live, Pace::Scavenger]);
    assert!(rig.egress.is_quiet(rig.world.now()));
    rig.wait(RESUMED_GAP, false);
    assert!(!rig.egress.is_quiet(rig.world.now()), "nobody has asked");
    rig.piece(OWN, PIECE_BYTES);
    assert!(rig.egress.is_quiet(rig.world.now()));
    assert_eq!(pace(&rig, OTHER), Pace::Live, "what goes before it would find no room");
    rig.wait(WINDOW - RESUMED_GAP, false);
    assert_eq!(pace(&rig, OTHER), Pace::Scavenger);
    rig.piece(OWN, PIECE_BYTES);
    assert!(pace(&rig, OWN) == Pace::Scavenger && !rig.egress.is_quiet(rig.world.now()));

    let mut rig = Rig::new(FAST);
    rig.restart(MY_SLOT - 100, 0);
    assert!(pace(&rig, OWN) == Pace::Scavenger && !rig.egress.is_quiet(rig.world.now()));
    rig.publish(0);
    rig.wait(WINDOW, false);
    assert_eq!(pace(&rig, OWN), Pace::Scavenger);
}

#[test]
fn a_node_that_may_have_published_starts_with_no_burst_until_its_peers_clear_it() {
    let mut rig = Rig::new(FAST);
    rig.egress.set_may_have_published(START, true);
    assert!(!rig.try_control(PEER, false, 100));
    let later = START + ms(3000);
    rig.egress.set_may_have_published(later, true);
    let handshakes = rig.egress.affordable_handshakes(later).unwrap();
    assert!(handshakes > 1);
    assert_eq!(rig.egress.affordable_dials(later), Some(handshakes - 1));
    rig.egress.set_may_have_published(later, false);
    assert_eq!(rig.egress.affordable_dials(later), None);

    rig.egress.on_publishing(later, MY_SLOT, 0, false);
    let beside_a_block = rig.egress.affordable_handshakes(later).unwrap();
    assert!((1..handshakes).contains(&beside_a_block), "a block's control comes first");
    rig.egress.on_publish(later, MY_SLOT, OWN, 0, true);
    let for_links = rig.egress.affordable_handshakes(later).unwrap();
    assert!(for_links > beside_a_block, "unless the block needs links");
}

#[test]
fn overhead_gets_a_share_of_the_uplink_but_under_the_cap_only_what_the_smallest_block_allows() {
    let rate = |uplink, published: &[u64], is_flowing| {
        let mut rig = Rig::new(uplink);
        for (block, &block_bytes) in (OWN..).zip(published) {
            rig.egress.on_publish(START, block.into(), block, block_bytes, false);
        }
        rig.greedy_rate(is_flowing)
    };
    let is_near = |rate: f64, expected: f64| (rate / expected - 1.0).abs() < 0.1;
    let busy = rate(3e6, &[], true);
    assert!(busy > 1.5 * release_rate(0) && busy < 0.05 * 3e6);
    assert!((4.0 * busy..0.5 * 3e6).contains(&rate(3e6, &[], false)));
    assert!(is_near(rate(1e4, &[], true), release_rate(0)));
    assert!(is_near(rate(FAST, &[16_000_000], true), release_rate(16_000_000)));
    assert!(is_near(rate(FAST, &[0, 16_000_000], false), release_rate(0)));
}

#[test]
fn the_cap_ends_a_window_after_the_last_call_to_publish() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.wait(ms(1000), true);
    rig.publish(0);
    rig.wait(WINDOW - NANO, true);
    assert!(rig.egress.affordable_handshakes(rig.world.now()).is_some());
    rig.wait(NANO, true);
    assert_eq!(rig.egress.affordable_handshakes(rig.world.now()), None);
}

#[test]
fn greedy_peers_never_hold_up_a_modest_one() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    for nth in 0..120 {
        rig.wait(ms(50), true);
        rig.be_greedy();
        assert!(rig.try_control(PeerId(200 + nth), true, 300), "a header for an entry");
        assert!(nth % 20 != 0 || rig.try_control(PEER, true, 100), "one acknowledgement a second");
    }
}

#[test]
fn strangers_leave_a_reserve_for_the_peers_that_this_node_chose() {
    let mut rig = Rig::new(FAST);
    let mut fresh = (100..999).map(PeerId);
    let mut take_all = |is_needed| {
        fresh.by_ref().take_while(|&peer| rig.try_control(peer, is_needed, 300)).count() as f64
    };
    assert!(take_all(false) * 300.0 > BURST / 3.0);
    assert!(take_all(true) * 300.0 > BURST / 3.0);
}

#[test]
fn of_two_peers_that_both_want_much_the_one_that_has_had_less_goes_first() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.control(PeerId(1), 30_000);
    rig.control(PeerId(2), 10_000);
    let allowed_at = |rig: &Rig, peer| rig.control_at(PeerId(peer), true);
    assert!(allowed_at(&rig, 2) < allowed_at(&rig, 1));
    assert!(allowed_at(&rig, 1) < START + ms(3000));

    rig.wait(WINDOW, false);
    rig.control(PeerId(3), 40_000);
    assert_eq!(allowed_at(&rig, 1), Time::ZERO, "its past is forgotten after a window");
}

#[test]
fn the_transports_own_packets_hold_up_control_only_under_the_cap() {
    let mut rig = Rig::new(FAST);
    rig.egress.charge_transport(&mut rig.world.cx, None, 100_000);
    assert!(rig.try_control(PEER, true, 100));
    rig.publish(0);
    rig.egress.charge_transport(&mut rig.world.cx, None, 100_000);
    assert!(!rig.try_control(PEER, true, 100));
    assert_eq!(rig.sent(Purpose::Transport), 200_000);
}

#[test]
fn each_pace_has_room_below_its_own_queue_and_when_the_node_wakes_for_it() {
    let tuning = Tuning::default();
    let mut rig = Rig::new(RATE);
    rig.piece(OTHER, 20_000);
    let empty_at = START + ms(20);
    for (pace, most_ms) in [(Pace::Seed, tuning.seed_queue_ms), (Pace::Live, tuning.queue_ms)] {
        let has_room = |queue| rig.egress.has_room(empty_at.before(queue), pace);
        assert!(!has_room(millis(most_ms)) && has_room(millis(most_ms) - NANO));
        assert_eq!(empty_at - rig.egress.room_at(pace), millis(most_ms - tuning.queue_ms / 2.0));
    }
}

/// The share of the uplink that the scavenger gets in 4 s, beside live traffic of this share.
fn scavenged(rig: &mut Rig, live_share: f64) -> f64 {
    let mut sent = 0;
    for _ in 0..4000 {
        rig.wait(ms(1), false);
        rig.piece(OTHER, (live_share * RATE / 1e3) as usize);
        while rig.egress.has_room(rig.world.now(), Pace::Scavenger) {
            rig.piece(OTHER, 500);
            sent += 500;
        }
        assert!(rig.egress.room_at(Pace::Scavenger) > rig.world.now());
    }
    (f64::from(sent) / 4.0 / RATE * 100.0).round() / 100.0
}

#[test]
fn the_scavenger_fills_the_uplink_to_nine_tenths_and_is_back_at_once_after_a_block() {
    let mut rig = Rig::new(RATE);
    assert_eq!([0.0, 0.5, 1.0].map(|live| scavenged(&mut rig, live)), [0.9, 0.4, 0.0]);
    assert!(scavenged(&mut rig, 0.0) > 0.85);
}

#[test]
fn a_block_pays_for_its_messages_and_an_acknowledgement_of_each_and_no_more() {
    let mut rig = Rig::new(FAST);
    rig.egress.prepay(START, PEER, OTHER, 200);
    rig.piece(OTHER, 1000);
    assert!(rig.try_control(PeerId(3), true, 7) && rig.try_control(PEER, true, 200));
    assert!(rig.try_control(PEER, true, 2 * ACK_BYTES) && rig.try_control(PEER, true, 1));
    let control = 200 + 2 * ACK_BYTES as u64;
    assert_eq!([Purpose::Control, Purpose::Upkeep].map(|p| rig.sent(p)), [control, 8]);
    assert_eq!(rig.egress.sent_bytes(OTHER), 1000 + control);
    rig.egress.prune(&set(0..OTHER.into()));
    assert_ne!(rig.egress.sent_bytes(OTHER), 0);
    rig.egress.prune(&set(0..9));
    assert_eq!(rig.egress.sent_bytes(OTHER), 0);
}

#[test]
fn a_nodes_own_block_pays_for_one_header_to_each_entry_and_gives_the_bucket_nothing() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.control(PEER, 2 * BURST as usize);
    let free_at = rig.control_at(PeerId(3), true);
    rig.piece(OWN, PIECE_BYTES);
    assert!(rig.try_control(PEER, true, 240), "it does not wait for the bucket");
    assert_eq!(rig.egress.sent_bytes(OWN), PIECE_BYTES as u64 + 240);
    assert_eq!(rig.control_at(PeerId(3), true), free_at);
    rig.piece(OWN, PIECE_BYTES);
    assert!(!rig.try_control(PEER, true, 240));

    rig.egress.charge_piece(&mut rig.world.cx, PeerId(4), OWN, Purpose::Seed, cap(0) as usize);
    assert!(!rig.try_control(PeerId(4), true, 240), "a spent allowance pays for nothing");
}

#[test]
fn a_nodes_own_block_pays_for_its_fragments_but_for_no_further_control() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.piece(OWN, 100 * FRAGMENT_PART);
    assert!(rig.try_control(PEER, true, 0), "its header");
    rig.piece(OWN, 100 * FRAGMENT_PART);
    assert!(rig.try_control(PEER, true, 5));
    rig.egress.charge_transport(&mut rig.world.cx, Some(PEER), 200);
    rig.egress.charge_transport(&mut rig.world.cx, Some(PEER), 1);
    let sent = [Purpose::Upkeep, Purpose::Control, Purpose::Transport].map(|p| rig.sent(p));
    assert_eq!(sent, [5, 200, 1]);
}

#[test]
fn credit_lapses_and_cannot_be_saved_up_or_outlive_its_link() {
    let mut rig = Rig::new(FAST);
    rig.piece(OTHER, 100_000);
    rig.egress.prepay(START, PEER, OTHER, 1000);
    rig.wait(PREPAID_LIFE, false);
    assert!(rig.try_control(PEER, true, 10));
    rig.egress.prepay(rig.world.now(), PEER, OTHER, 0);
    rig.egress.charge_transport(&mut rig.world.cx, Some(PEER), ACK_BYTES + 1);
    rig.egress.on_link_down(PEER);
    rig.egress.check_invariants(|_| false);
    assert_eq!(rig.sent(Purpose::Control), 0);
}

#[test]
fn the_allowance_never_falls_as_the_block_grows_and_has_no_extra_from_a_megabyte_on() {
    let lengths = || (0..3_000_000).step_by(1000);
    assert!(lengths().map(allowance_bytes).is_sorted());
    for block_bytes in [1_000_000, 1_500_000] {
        let mut rig = Rig::new(FAST);
        rig.publish(block_bytes);
        rig.send_all(ms(6000));
        assert!(rig.total() <= block_bytes * 12 / 5, "{}", rig.total());
    }
}

#[test]
#[should_panic(expected = "over 2.4 times")]
fn known_issue_t5_a_small_block_has_more_than_its_share() {
    let mut rig = Rig::new(FAST);
    rig.publish(300_000);
    rig.send_all(ms(6000));
    assert!(rig.total() <= 720_000, "{} is over 2.4 times the block", rig.total());
}

/// The transport says only after a batch what splitting its chunks has added.
#[test]
fn a_last_batch_that_is_split_for_a_narrow_path_keeps_the_cap() {
    let mut rig = Rig::new(FAST);
    rig.publish(2_000_000);
    for _ in 0..599 {
        rig.wait(ms(10), true);
        let handshakes = rig.egress.affordable_handshakes(rig.world.now()).unwrap();
        rig.egress.charge_transport(&mut rig.world.cx, None, handshakes * 6500);
        rig.be_greedy();
    }
    for _ in 0..10 {
        let mut batch = 0;
        while batch < 1000 && rig.egress.open_at(rig.world.now(), OWN) <= rig.world.now() {
            rig.piece(OWN, PIECE_BYTES);
            batch += 1;
        }
        rig.egress.charge_transport(&mut rig.world.cx, Some(PEER), batch * 90);
        rig.wait(ms(1), true);
    }
    assert!((4_600_000..=4_800_000).contains(&rig.total()), "{}", rig.total());
}

#[test]
fn a_favoured_peer_goes_before_the_greedy_and_the_cap_still_holds() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.be_greedy();
    let is_sent = |_: &u64| {
        rig.egress.favour(PeerId(100), usize::MAX);
        rig.try_control(PeerId(100), true, 100)
    };
    assert!((0..10_000).take_while(is_sent).count() > 0);
    assert!(rig.total() as f64 <= BURST + 100.0);
}

#[test]
fn a_later_blocks_headers_take_no_messages_past_an_earlier_blocks_credit() {
    let mut rig = Rig::new(FAST);
    rig.publish(0);
    rig.egress.on_publish(START, MY_SLOT + 1, OTHER, 2_000_000, false);
    let is_sent = |&peer: &PeerId| {
        let subjects = Some(vec![Subject::Transfer(OWN), Subject::Transfer(OTHER)]);
        let packet = ControlPacket { peer, bytes: 1000, subjects };
        rig.egress.pay_for_header(START, peer, OTHER);
        let is_allowed = rig.egress.control_allowed_at(START, &packet, true) <= START;
        is_allowed.then(|| rig.egress.charge_control(&mut rig.world.cx, &packet)).is_some()
    };
    assert_eq!((100..200).map(PeerId).filter(is_sent).count(), BURST as usize / 1000 + 1);
}

#[test]
fn items_whose_block_is_long_awaited_do_not_silence_their_proposer() {
    for slot_ends_in in [ms(6000), ms(600_000)] {
        let (mut rig, mut before) = (Rig::new(FAST), 0);
        for step in 0..240 {
            rig.egress.on_items(rig.world.now(), MY_SLOT, 100, START + slot_ends_in);
            rig.wait(ms(500), false);
            rig.be_greedy();
            if step % 20 == 19 {
                let sent = rig.total() - std::mem::replace(&mut before, rig.total());
                assert!(step < 40 || sent > 150_000, "{sent} bytes in the 10 s to step {step}");
            }
        }
    }
}

#[test]
fn followers_that_ask_without_end_hold_up_no_validators_control() {
    let mut rig = Rig::new(RATE);
    rig.publish(2000);
    rig.control(PEER, 3000);
    assert!(rig.egress.spare_rate(rig.world.now()) > 0.0);
    let followers = (0..100).map(|id| crate::FollowerId(id).connection());
    assert!(followers.filter(|&follower| rig.try_control(follower, false, 100)).count() > 0);
    assert!(rig.egress.spare_rate(rig.world.now()) <= 0.25 * rig.egress.upkeep_rate());
    assert!(rig.control_at(PEER, true) <= rig.world.now());
}

#[test]
fn a_follower_keeps_a_share_beside_a_validator_that_takes_all_it_can() {
    let mut rig = Rig::new(RATE);
    rig.publish(2000);
    let (follower, mut sent) = (crate::FollowerId(0).connection(), [0, 0]);
    for _ in 0..500 {
        rig.wait(ms(10), true);
        for (at, peer) in [PEER, follower].into_iter().enumerate() {
            while rig.try_control(peer, at == 0, 100) {
                sent[at] += 100;
            }
        }
    }
    assert!(sent[1] > 20_000 && sent[0] > 2 * sent[1], "{sent:?}");
}

#[test]
fn a_driver_that_wakes_late_for_lack_of_cpu_still_fills_the_uplink() {
    let (mut rig, gap) = (Rig::new(RATE), ms(50));
    let mut used_share = |lateness| {
        let mut bytes = 0;
        for _ in 0..100 {
            rig.wait(gap, true);
            rig.egress.on_late_tick(lateness);
            while rig.egress.has_room(rig.world.now(), Pace::Live) {
                rig.piece(OTHER, PIECE_BYTES);
                bytes += PIECE_BYTES;
            }
        }
        bytes as f64 / RATE / (100 * gap).as_secs_f64()
    };
    assert!((0.95..1.02).contains(&used_share(gap / 2)));
    assert!(used_share(Duration::ZERO) < 0.3, "the longer queue must end with the shortage");
}

#[test]
fn seeds_fill_the_uplink_of_a_host_that_stalls_and_relays_keep_their_short_queue() {
    let (mut rig, stall) = (Rig::new(RATE), ms(40));
    rig.egress.expect_stalls(stall);
    let mut used_share = |pace| {
        let mut bytes = 0;
        for _ in 0..100 {
            rig.wait(stall, true);
            while rig.egress.has_room(rig.world.now(), pace) {
                rig.piece(OTHER, PIECE_BYTES);
                bytes += PIECE_BYTES;
            }
        }
        bytes as f64 / RATE / (100 * stall).as_secs_f64()
    };
    assert!((0.99..1.02).contains(&used_share(Pace::Seed)));
    assert!(used_share(Pace::Live) < 0.4);
}

#[test]
fn late_wake_ups_add_only_a_short_burst_on_a_fast_uplink() {
    let mut rig = Rig::new(12.5 * RATE);
    let room = |rig: &Rig| rig.egress.room_bytes(rig.world.now(), OTHER, Pace::Live) as f64;
    let usual = room(&rig);
    (0..100).for_each(|_| rig.egress.on_late_tick(ms(100)));
    assert!((0.99..=1.0).contains(&((room(&rig) - usual) / MAX_LATE_QUEUE.1)));
}
