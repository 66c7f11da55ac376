//! A follower gets every round of a height, wherever an absence has begun or ended.

use super::*;
use crate::{FollowerId, Roster, Told};

const ROUNDS: u64 = 1000;
const NONE: [Slot; 0] = [];

fn slot(height: u64, round: u64) -> Slot {
    height * ROUNDS + round
}

fn signed(slot: Slot) -> Header {
    header_by(PROPOSER, slot, 1000 + slot % ROUNDS, (slot / ROUNDS) as u8)
}

/// A follower of one upstream, where the chain tells the slots and names their proposers.
fn follower(number: u32) -> Rig {
    let rounds_per_height = ROUNDS.try_into().unwrap();
    let config = Config { slots_follow_clock: false, rounds_per_height, ..config(PeerId(number)) };
    let epoch = Epoch::first(0, Roster::new(validators(0..4)).unwrap(), [0; 32], Arc::new(Told));
    let mut rig = Rig::new();
    rig.follower = Follower::new(config, &[key(PeerId(2)).public()], epoch.into(), 0, rig.now);
    rig.links.truncate(1);
    rig.connect(0);
    rig
}

/// Two followers in a row. The test is the upstream of the first.
struct Row {
    upstream: Rig,
    rig: Rig,
    /// The first one's link to the second, which is cut while there is none.
    link: Option<Link>,
    /// Whether the test tells the first that it has listed all.
    is_listed: bool,
    slots: Vec<Slot>,
}

impl Row {
    fn new() -> Self {
        let (upstream, rig) = (follower(98), follower(99));
        let mut row = Self { upstream, rig, link: None, is_listed: true, slots: Vec::new() };
        hear(&mut row.upstream, 0, Standing::default());
        row.connect();
        row.run(ms(3000));
        row
    }

    fn connect(&mut self) {
        let peer = FollowerId(0).connection();
        let connected = Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 2 };
        self.upstream.follower.handle(self.upstream.now, connected);
        self.link = Some(Link::new(self.upstream.now, PACKET_BYTES));
        self.rig.connect(0);
    }

    fn cut(&mut self) {
        self.link = None;
        self.upstream.handle(Input::Disconnected(FollowerId(0).connection()));
        self.rig.handle(Input::Disconnected(PeerId(0)));
    }

    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() / 10 {
            let Self { upstream, rig, link, .. } = self;
            rig.run(ms(10));
            upstream.run(ms(10));
            for (_, message) in upstream.heard.drain(..).filter(|_| self.is_listed) {
                if let Message::Sync { first, .. } = message {
                    let word = Message::Optional(LISTED, first.to_le_bytes().to_vec().into());
                    upstream.links[0].send(word);
                }
            }
            let (asked, given) = (rig.heard.drain(..), upstream.served.drain(..));
            let Some(link) = link else { continue };
            asked
                .filter(|it| matches!(it.1, Message::Sync { .. }))
                .for_each(|it| _ = link.send(it.1));
            for packet in given {
                packet.ack.and_then(|ack| link.acknowledged(upstream.now, &ack, &mut Vec::new()));
                let taken =
                    packet.stamp.and_then(|it| link.receive(upstream.now, it, 0, packet.messages));
                taken.into_iter().flat_map(|it| it.1).for_each(|it| _ = rig.links[0].send(it));
            }
            let intake = Intake { grant: 0.0, own_queue: ms(0) };
            while let Some(packet) = link.poll(upstream.now, intake, &mut Vec::new()) {
                upstream
                    .follower
                    .handle(upstream.now, Input::Packet(FollowerId(0).connection(), packet));
            }
        }
    }

    /// Both are told that this slot has begun. The first is told whose it is, and perhaps the second.
    fn begin(&mut self, slot: Slot, is_named: bool) {
        self.slots.push(slot);
        self.upstream.handle(Input::Slot(slot));
        name(&mut self.upstream, slot);
        self.rig.handle(Input::Slot(slot));
        if is_named {
            name(&mut self.rig, slot);
        }
    }

    fn publish(&mut self, slot: Slot, is_named: bool) {
        self.begin(slot, is_named);
        self.upstream.announce(0, self.slots.len() as Alias, signed(slot));
        self.run(ms(50));
    }

    /// The slots whose headers the second lacks, once it says that it knows all.
    fn missing(&mut self) -> Vec<Slot> {
        self.run(ms(20_000));
        let swarm = self.rig.follower.swarm();
        assert!(swarm.knows_headers(), "it says to ask again");
        let is_missing = |&slot: &Slot| swarm.commitment(signed(slot).id().root).is_none();
        self.slots.iter().copied().filter(is_missing).collect()
    }
}

fn name(rig: &mut Rig, slot: Slot) {
    rig.handle(Input::Proposer(slot, key(PROPOSER).public()));
}

fn six_rounds_of(heights: std::ops::Range<u64>) -> impl Iterator<Item = Slot> {
    heights.flat_map(|height| (0..6).map(move |round| slot(height, round)))
}

#[test]
fn it_gets_the_rounds_that_it_has_missed_however_long_it_was_away() {
    for back in 7..18 {
        let mut row = Row::new();
        for it in six_rounds_of(0..back + 3) {
            if it == slot(6, 1) {
                row.cut();
            } else if it == slot(back, 1) {
                row.connect();
                row.run(ms(3000));
            }
            row.publish(it, true);
        }
        assert_eq!(row.missing(), NONE, "it is back at height {back}");
    }
}

#[test]
fn it_calls_no_header_missing_while_its_upstream_is_cut_off() {
    let mut row = Row::new();
    six_rounds_of(0..3).for_each(|it| row.publish(it, true));
    assert_eq!(row.missing(), NONE);
    row.upstream.links[0].send(Message::Optional(LISTED, Vec::new().into()));
    row.is_listed = false;
    (3..9).for_each(|height| row.begin(slot(height, 0), true));
    row.run(ms(5000));
    assert!(!row.rig.follower.swarm().knows_headers());
    row.is_listed = true;
    row.run(ms(10_000));
    assert!(row.rig.follower.swarm().knows_headers());
}

#[test]
fn nor_does_it_while_its_chain_waits_in_a_slot() {
    cut_while_waiting(6);
}

#[test]
#[should_panic(expected = "it never asks")]
fn known_issue_n_lock7_nor_while_that_is_one_of_the_first() {
    cut_while_waiting(1);
}

fn cut_while_waiting(heights: u64) {
    let mut row = Row::new();
    six_rounds_of(0..heights).for_each(|it| row.publish(it, true));
    row.run(ms(10_000));
    let rig = &mut row.upstream;
    assert!(rig.follower.swarm().knows_headers());
    for _ in 0..100 {
        rig.run(ms(100));
        if rig.heard.drain(..).any(|it| matches!(it.1, Message::Sync { .. })) {
            rig.links[0].send(Message::Optional(LISTED, Vec::new().into()));
        }
    }
    assert!(!rig.follower.swarm().knows_headers(), "it never asks");
}

#[test]
fn it_gets_all_of_a_height_that_is_longer_than_an_answer() {
    let mut row = Row::new();
    row.publish(0, true);
    row.cut();
    (1..300).for_each(|round| row.publish(round, true));
    row.connect();
    assert_eq!(row.missing(), NONE);
}

#[test]
fn it_gets_the_rounds_whose_proposers_are_named_late() {
    for is_away in [true, false] {
        let mut row = Row::new();
        if is_away {
            row.cut();
        }
        six_rounds_of(0..10).for_each(|it| row.publish(it, it % ROUNDS == 0));
        if is_away {
            row.connect();
        }
        row.run(ms(5000));
        six_rounds_of(0..10).for_each(|it| name(&mut row.rig, it));
        assert_eq!(row.missing(), NONE);
    }
}

/// It has been away for ten heights, and is named only the last.
fn back_with_no_names() -> Row {
    let mut row = Row::new();
    row.cut();
    (0..10).for_each(|height| row.publish(slot(height, 0), height == 9));
    row.connect();
    row.run(ms(5000));
    row
}

#[test]
fn it_calls_no_listed_header_missing_while_its_round_is_retained_and_has_no_name() {
    let mut row = back_with_no_names();
    let is_in_doubt =
        |row: &Row, it| row.rig.follower.swarm().is_header_in_doubt(signed(it).id().root);
    assert!(row.rig.follower.swarm().knows_headers());
    assert!(is_in_doubt(&row, slot(2, 0)) && !is_in_doubt(&row, slot(2, 1)));
    row.rig.handle(Input::Proposer(slot(2, 0), key(PeerId(0)).public()));
    assert!(!is_in_doubt(&row, slot(2, 0)), "the round was another's");
    assert!(is_in_doubt(&row, slot(3, 0)));
    row.begin(slot(500, 0), true);
    assert!(!is_in_doubt(&row, slot(3, 0)));
}

#[test]
#[should_panic(expected = "it lacks them")]
fn known_issue_n_gate4_it_gets_the_rounds_that_it_has_missed_with_no_names() {
    assert!(back_with_no_names().missing().is_empty(), "it lacks them");
}

#[test]
fn it_asks_again_for_what_its_upstream_had_only_half_of() {
    let mut row = Row::new();
    row.cut();
    row.is_listed = false;
    row.upstream.handle(Input::Disconnected(PeerId(0)));
    six_rounds_of(0..10).for_each(|it| row.begin(it, true));
    row.upstream.connect(0);
    hear(&mut row.upstream, slot(9, 5), Standing::default());
    row.connect();
    // The upstream is given the even rounds first.
    for part in [0, 1] {
        for it in six_rounds_of(0..10).filter(|it| it % 2 == part) {
            row.upstream.links[0].send(Message::Headers(vec![signed(it)]));
        }
        row.run(ms(5000));
    }
    row.is_listed = true;
    assert_eq!(row.missing(), NONE);
}

#[test]
fn it_does_not_know_all_until_it_has_the_heights_by_which_its_upstream_was_ahead() {
    let mut row = Row::new();
    row.cut();
    let slots = Vec::from_iter((0..100).map(|round| slot(1, round)));
    for (alias, &it) in (1..).zip(&slots) {
        row.upstream.handle(Input::Slot(it));
        name(&mut row.upstream, it);
        row.upstream.announce(0, alias, signed(it));
    }
    row.connect();
    assert_eq!(row.missing(), NONE);
    // Only the newest rounds were announced on the new link, and that height has yet to begin here.
    slots.iter().for_each(|&it| name(&mut row.rig, it));
    row.run(ms(3000));
    slots.iter().for_each(|&it| row.begin(it, true));
    assert_eq!(row.missing(), NONE);
}

#[test]
fn it_gets_the_rounds_that_its_upstream_has_heard_of_late() {
    let mut row = Row::new();
    let missed = [slot(6, 1), slot(6, 2)];
    for it in six_rounds_of(0..11) {
        if missed.contains(&it) { row.begin(it, true) } else { row.publish(it, true) }
    }
    row.run(ms(5000));
    row.upstream.links[0].send(Message::Headers(missed.map(signed).to_vec()));
    assert_eq!(row.missing(), NONE);
}
