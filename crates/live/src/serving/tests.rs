use super::*;
use crate::agreement::ROSTERS;
use crate::catalog::UNSURE;
use crate::fixture::*;
use crate::router::STANDING;
use crate::wire::PieceId;
use crate::{Engine, Input, Live, PublishError};

const FOLLOWER: FollowerId = FollowerId(3);
const HALF: Stripe = Stripe { index: 1, count: 2 };
const QUARTER: Stripe = Stripe { index: 1, count: 4 };

fn holding(block: &Sample, chunks: std::ops::Range<u32>) -> Verified {
    let mut held = Verified::new(block.header.commitment);
    held.add(&block.pieces(&set(chunks)));
    held
}

fn drain(feed: &mut Feed, held: &Verified, is_whole: bool) -> Vec<PieceId> {
    std::iter::from_fn(|| Some(feed.next(held, is_whole)?.0)).take(1000).collect()
}

fn chunks(pieces: &[PieceId]) -> Vec<u16> {
    pick!(pieces, PieceId::Chunk(index) => *index)
}

#[test]
fn a_stripe_goes_as_it_comes_and_the_others_from_the_far_end_until_k() {
    let block = Sample::new(SLOT, 32);
    let mut feed = Feed::new(World::new(4).know(block.header), true, QUARTER);
    let first = drain(&mut feed, &holding(&block, 0..8), false);
    assert_eq!(first, [1, 5].map(|it| [PieceId::Proof(it), PieceId::Chunk(it)]).concat());
    let expected = (9..64).step_by(4).chain((0..64).rev().filter(|it| it % 4 != 1).take(16));
    let upcoming = feed.upcoming(&set(0..64), 99);
    let rest = chunks(&drain(&mut feed, &holding(&block, 0..64), true));
    assert_eq!(rest, Vec::from_iter(expected));
    assert_eq!(upcoming, rest.into_iter().map(u32::from).collect());
}

#[test]
fn what_is_lost_goes_again_even_after_the_last_chunk() {
    let block = Sample::new(SLOT, 64);
    let (mut feed, held) =
        (Feed::new(World::new(4).know(block.header), true, HALF), holding(&block, 0..128));
    drain(&mut feed, &held, true);
    feed.on_lost(PieceId::Chunk(7));
    feed.on_lost(PieceId::Proof(1));
    let again = [PieceId::Proof(1), PieceId::Chunk(2), PieceId::Chunk(3), PieceId::Chunk(7)];
    assert_eq!(drain(&mut feed, &held, true), again);
}

#[test]
fn chunks_whose_proof_was_lost_do_not_count_towards_k() {
    let block = Sample::new(SLOT, 64);
    let all = Stripe { index: 0, count: 1 };
    let mut feed = Feed::new(World::new(4).know(block.header), true, all);
    drain(&mut feed, &holding(&block, 100..102), false);
    feed.on_lost(PieceId::Proof(50));
    assert_eq!(chunks(&drain(&mut feed, &holding(&block, 0..128), true)), Vec::from_iter(0..64));
}

#[test]
fn a_feed_that_goes_on_from_another_repeats_no_chunk_until_all_have_gone_and_still_sends_k() {
    let (block, mut world) = (Sample::new(SLOT, 32), World::new(4));
    let (held, record) = (holding(&block, 0..64), world.know(block.header));
    let (mut feed, mut sent) = (Feed::new(record, true, Stripe::NONE), Vec::new());
    for _ in 0..20 {
        sent.extend(chunks(&Vec::from_iter((0..16).map(|_| feed.next(&held, true).unwrap().0))));
        let earlier = std::mem::replace(&mut feed, Feed::new(record, true, Stripe::NONE));
        feed.resume(&earlier);
    }
    assert_eq!(sorted(sent[..64].to_vec()), Vec::from_iter(0..64));
    assert!(IndexSet::from_iter(sent[64..].iter().map(|&it| u32::from(it))).len() >= 32);
    assert_eq!(chunks(&drain(&mut feed, &held, true)).len(), 32, "it may have lost them");
}

/// A validator that no other validator answers, and the far end of its link to a follower.
struct Rig {
    swarm: Live,
    now: Time,
    link: Link,
    heard: Vec<Message>,
    pieces: Vec<PieceId>,
    outputs: Vec<Output>,
}

impl Rig {
    fn new(size: u32, slot: u64) -> Self {
        let mut swarm = Live::new(config(ME), epoch(validators(0..size)), slot, START);
        let peer = FOLLOWER.connection();
        swarm.handle(START, Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 2 });
        let (heard, pieces, outputs) = Default::default();
        Self { swarm, now: START, link: Link::new(START, PACKET_BYTES), heard, pieces, outputs }
    }

    fn say(&mut self, message: Message, span: Duration) {
        self.link.send(message);
        let (end, intake) = (self.now + span, Intake { grant: 1e6, ..NO_INTAKE });
        while self.now < end {
            self.now += ms(2);
            while let Some(packet) = self.link.poll(self.now, intake, &mut Vec::new()) {
                self.swarm.handle(self.now, Input::Packet(FOLLOWER.connection(), packet));
            }
            while let Some((_, packet)) = self.swarm.poll_transmit(self.now) {
                packet.ack.and_then(|it| self.link.acknowledged(self.now, &it, &mut Vec::new()));
                self.pieces.extend(packet.piece.map(|piece| piece.id));
                let Some(stamp) = packet.stamp else { continue };
                let taken = self.link.receive(self.now, stamp, 0, packet.messages);
                self.heard.extend(taken.into_iter().flat_map(|it| it.1));
            }
            assert!(self.swarm.deadline() > self.now, "it never lets its driver sleep");
            self.outputs.extend(std::iter::from_fn(|| self.swarm.poll_output()));
        }
        self.swarm.check_invariants();
    }
}

#[test]
fn a_follower_is_no_peer_and_cannot_tell_a_node_that_it_may_sign() {
    let mut rig = Rig::new(2, MY_SLOT);
    rig.say(Message::Subscribe { epoch: 0, limit: 9 }, ms(500));
    rig.say(Message::Headers(vec![header(MY_SLOT - 1)]), ms(10));
    rig.say(Message::Synced { slot: MY_SLOT, has_blocks: true }, ms(500));
    let status = rig.swarm.status();
    assert_eq!((status.followers, status.peers.len(), status.subscribers), (1, 0, 0));
    assert!(rig.heard.iter().all(|it| matches!(it, Message::Optional(ROSTERS, _))));
    assert!(status.blocks.is_empty());
    assert_eq!(rig.swarm.may_publish(MY_SLOT, 1, None), Err(PublishError::CatchingUp));
    // It may have published, so it has not spoken yet.
    rig.say(Message::Synced { slot: MY_SLOT, has_blocks: true }, ms(10_000));
    rig.heard.retain(|it| !matches!(it, Message::Synced { slot: MY_SLOT, has_blocks: false }));
    let tags = pick!(rig.heard, Message::Optional(tag, _) => *tag);
    assert_eq!((tags, rig.heard.len()), (vec![ROSTERS, STANDING, UNSURE, STANDING], 4));
    assert_eq!(rig.swarm.may_publish(MY_SLOT, 1, None), Err(PublishError::CatchingUp));
}

/// What a follower hears, beside rosters and where the chain stands, while its upstream goes through 20 slots in 10 s and then stays.
fn told_of_slots() -> Vec<Message> {
    let mut rig = Rig::new(2, SLOT);
    for slot in SLOT + 1..=SLOT + 20 {
        rig.say(Message::Sync { first: SLOT, known: IndexSet::EMPTY, own: true }, ms(500));
        rig.swarm.handle(rig.now, Input::Slot(slot));
    }
    rig.say(Message::Keep(true), ms(10_000));
    rig.heard
        .into_iter()
        .filter(|it| !matches!(it, Message::Optional(ROSTERS | STANDING | UNSURE, _)))
        .collect()
}

#[test]
fn a_follower_is_told_the_slot_as_it_connects_and_now_and_then_as_that_moves_but_not_for_asking() {
    let heard = told_of_slots();
    let slots = pick!(heard, Message::Synced { slot, has_blocks: false } => *slot - SLOT);
    assert_eq!((heard.len(), slots), (9, vec![0, 0, 3, 6, 9, 12, 15, 18, 20]));
}

#[test]
#[should_panic(expected = "a follower is told more")]
fn known_issue_w5_a_follower_is_told_only_of_blocks_and_rosters() {
    assert_eq!(told_of_slots(), [], "a follower is told more");
}

#[test]
fn a_proposer_sends_followers_nothing_of_its_block_until_that_is_certified_or_the_cap_ends() {
    let sent = |(size, span_ms)| {
        let (mut rig, block) = (Rig::new(size, MY_SLOT), Sample::new(MY_SLOT, 32));
        rig.swarm.handle(START, Input::Publish(MY_SLOT, block.encoded.clone()));
        rig.say(Message::Follow(block.id(), HALF), ms(span_ms));
        assert_eq!(pick!(rig.heard, Message::Announce(_, it) => it.id()), [block.id()]);
        chunks(&rig.pieces).len()
    };
    assert_eq!([(1, 5000), (4, 6000), (4, 6500)].map(sent), [32, 0, 32]);
}

#[test]
fn a_follower_is_told_again_what_its_upstream_goes_by_when_that_changes() {
    let (mut rig, first) = (Rig::new(2, SLOT), epoch(validators(0..2)));
    let roster = crate::Roster::new(validators(0..3)).unwrap();
    let next = first.next(SLOT + 9, roster, [1; 32], std::sync::Arc::new(crate::Told));
    rig.swarm.handle(START, Input::Epoch(next.into()));
    rig.say(Message::Keep(true), ms(500));
    assert_eq!(pick!(rig.heard, Message::Optional(ROSTERS, it) => it.len()), [24, 52]);
}

#[test]
fn an_old_block_is_read_from_the_disk_a_little_at_a_time() {
    let (mut rig, block) = (Rig::new(1, SLOT), Sample::new(SLOT - 10, 512));
    let restored = Input::Restored { header: Box::new(block.header), chunks: set(0..512) };
    rig.swarm.handle(START, restored);
    rig.say(Message::Find(block.id().root), ms(10));
    assert_eq!(pick!(rig.heard, Message::Announce(_, it) => it.id()), [block.id()]);
    rig.say(Message::Follow(block.id(), HALF), ms(100));
    for _ in 0..4 {
        let outputs = std::mem::take(&mut rig.outputs);
        for asked in pick!(outputs, Output::Load(_, asked) => asked.clone()) {
            rig.swarm.handle(rig.now, Input::Loaded(block.id(), Ok(block.pieces(&asked))));
        }
        rig.say(Message::Keep(true), ms(1500));
    }
    assert_eq!(sorted(chunks(&rig.pieces)), Vec::from_iter(0..512));
}

#[test]
fn a_follower_may_have_only_so_many_blocks_open() {
    let (mut world, mut serving) = (World::new(4), Serving::default());
    let cx = &mut Cx::new(START, [0; 32]);
    serving.on_connected(START, FOLLOWER, PACKET_BYTES);
    for slot in SLOT - 1 - MAX_FEEDS as u64..SLOT {
        serving.on_follow(cx, FOLLOWER, (world.know(header(slot)), slot % 2 == 0), HALF, false);
    }
    assert_eq!(cx.counters.dropped.get(Dropped::Request), 1);
    assert!(serving.seats[0].feeds.is_sorted_by_key(|feed| (!feed.is_live, feed.id)));
}

#[test]
fn a_follower_with_no_other_upstream_goes_first_once_for_each_new_block() {
    const SOLE: FollowerId = FollowerId(4);
    let (block, mut world) = (Sample::new(SLOT, 256), World::new(4));
    let (held, record) = (holding(&block, 0..512), world.know(block.header));
    let (mut serving, cx) = (Serving::default(), &mut Cx::new(START, [0; 32]));
    let earlier = record.seen_at.before(NANO);
    [FOLLOWER, SOLE].into_iter().for_each(|id| serving.on_connected(earlier, id, PACKET_BYTES));
    let mut pieces_of_sole = || {
        for (id, stripe) in [(FOLLOWER, HALF), (SOLE, Stripe { index: 0, count: 1 })] {
            serving.on_stop(id, block.id().root);
            serving.on_follow(cx, id, (record, true), stripe, false);
        }
        let mut next = || {
            cx.now += ms(2000);
            serving.next_piece(cx.now, true, |_, _| Source::Whole(&held)).unwrap().0
        };
        (0..256 + RUN).filter(|_| next() == SOLE).count()
    };
    assert_eq!(pieces_of_sole(), 256);
    assert!(pieces_of_sole() <= 128 + RUN);
}

#[test]
fn a_follower_that_falls_silent_loses_its_seat() {
    let mut rig = Rig::new(1, MY_SLOT);
    rig.swarm.handle(START, Input::Publish(MY_SLOT, Sample::new(MY_SLOT, 32).encoded));
    while rig.now < START + 2 * MAX_SILENCE {
        rig.now += ms(50);
        while rig.swarm.poll_transmit(rig.now).is_some() {}
    }
    let outputs = Vec::from_iter(std::iter::from_fn(|| rig.swarm.poll_output()));
    assert_eq!(pick!(outputs, Output::Close(peer) => *peer), [FOLLOWER.connection()]);
    rig.swarm.check_invariants();
}

#[test]
fn a_follower_that_says_stop_gets_no_more_and_one_that_goes_leaves_nothing_behind() {
    let (mut rig, block) = (Rig::new(1, MY_SLOT), Sample::new(MY_SLOT, 1024));
    rig.swarm.handle(START, Input::Publish(MY_SLOT, block.encoded.clone()));
    rig.say(Message::Follow(block.id(), HALF), ms(10));
    assert!((0..200).any(|_| {
        rig.say(Message::Keep(true), ms(50));
        !rig.pieces.is_empty()
    }));
    rig.say(Message::Stop(block.id()), ms(3000));
    assert!(chunks(&rig.pieces).len() < 512);
    rig.swarm.handle(rig.now, Input::Disconnected(FOLLOWER.connection()));
    assert_eq!(rig.swarm.status().followers, 0);
    rig.swarm.check_invariants();
}

#[test]
fn the_chain_hears_what_a_follower_wants_and_that_takes_half_of_the_room_for_supplied_blocks_at_most()
 {
    let mut rig = Rig::new(1, SLOT);
    rig.say(Message::Keep(true), ms(300));
    for number in 0..200 {
        if number == 0 || number == 199 {
            rig.say(Message::Find(root(number)), ms(600));
        }
        let header = rig.swarm.stand_in(header_by(ME, 0, number as u64, 0).commitment).unwrap();
        rig.swarm.handle(rig.now, Input::Supplied(header.into(), IndexSet::EMPTY));
    }
    let [asked, other] = [200, 201].map(|number| header_by(ME, 0, number, 0).commitment);
    rig.say(Message::Find(asked.root()), ms(600));
    assert!(rig.swarm.stand_in(asked).is_none() && rig.swarm.stand_in(other).is_some());
    let wanted = pick!(rig.outputs, Output::Event(crate::Event::Wanted(root)) => *root);
    assert_eq!(wanted, [root(0), root(199), asked.root()]);
}

#[test]
fn a_loss_goes_to_its_own_feed_and_a_follower_that_takes_no_messages_is_dropped() {
    let (block, mut world) = (Sample::new(SLOT, 32), World::new(4));
    let (held, record) = (holding(&block, 0..64), world.know(block.header));
    let (mut serving, cx) = (Serving::default(), &mut Cx::new(START, [0; 32]));
    serving.on_connected(START, FOLLOWER, PACKET_BYTES);
    serving.on_follow(cx, FOLLOWER, (record, true), HALF, false);
    let seat = &mut serving.seats[0];
    drain(&mut seat.feeds[0], &held, true);
    let lost = |alias, index| Shipment { alias, id: PieceId::Chunk(index), hop: Hop::Relay };
    seat.on_lost(vec![lost(record.alias, 1), lost(record.alias + 1, 3)]);
    assert_eq!(drain(&mut seat.feeds[0], &held, true), [PieceId::Chunk(1)]);

    assert!(serving.tend(cx, |_| true).is_empty());
    (0..10_000).for_each(|_| serving.send(FOLLOWER, Message::Keep(true)));
    assert_eq!(serving.tend(cx, |_| true), [FOLLOWER]);
}

#[test]
fn searches_for_followers_are_few_and_a_root_rests_between_them() {
    let mut serving = Serving::default();
    serving.on_connected(START, FOLLOWER, PACKET_BYTES);
    let mut may = |after, number| {
        serving.may_search(START + SEARCH_GAP + after, FOLLOWER, root(number)).is_some()
    };
    assert_eq!([may(ms(0), 1), may(NANO, 2), may(SEARCH_GAP, 2)], [true, false, true]);
    assert_eq!([may(SEARCH_REST - NANO, 1), may(SEARCH_REST, 1)], [false, true]);
}

#[test]
fn a_loan_lasts_for_as_long_as_a_follower_takes_to_fetch_it() {
    let (mut rig, block) = (Rig::new(1, SLOT), Sample::new(SLOT, 8192));
    rig.say(Message::Keep(true), ms(300));
    rig.say(Message::Find(block.id().root), ms(600));
    rig.swarm.handle(rig.now, Input::Lent(block.encoded.clone()));
    rig.say(Message::Find(block.id().root), ms(100));
    rig.say(Message::Follow(block.id(), Stripe { index: 0, count: 1 }), ms(6000));
    let sent = chunks(&rig.pieces).len();
    assert!((1..8192).contains(&sent), "{sent}");
    (0..20).for_each(|_| rig.say(Message::Keep(true), ms(1000)));
    assert_eq!(chunks(&rig.pieces).len(), 8192);
    assert!(rig.swarm.status().blocks.is_empty());
}

#[test]
fn a_follower_is_told_whether_its_upstream_has_caught_up() {
    for (size, is_unsure) in [(2, 1), (1, 0)] {
        let mut rig = Rig::new(size, SLOT);
        rig.say(Message::Keep(true), ms(10_000));
        let said = pick!(rig.heard, Message::Optional(UNSURE, bytes) => bytes[0]);
        assert_eq!(said.last().unwrap_or(&0), &is_unsure);
    }
}

#[test]
fn followers_that_do_not_search_leave_their_turns_to_one_that_does() {
    let mut serving = Serving::default();
    (0..30).for_each(|id| serving.on_connected(START, FollowerId(id), PACKET_BYTES));
    for turn in 0..10 {
        let now = START + 2 * SEARCH_REST + turn * SEARCH_GAP;
        assert!(serving.may_search(now, FOLLOWER, root(turn as usize)).is_some());
    }
}

#[test]
fn late_headers_do_not_pile_up_on_a_link_that_takes_none() {
    let (mut world, mut serving) = (World::new(4), Serving::default());
    serving.on_connected(START, FOLLOWER, PACKET_BYTES);
    (0..800).for_each(|_| serving.on_late_header(&mut world.cx, header(SLOT).id()));
    for _ in 0..100 {
        for (id, _) in serving.take_late(world.now() + LATE_PAUSE) {
            serving.send(id, Message::Announce(1, Box::new(header(SLOT))));
        }
    }
    assert!((1..LATE_BACKLOG + MAX_LATE.0).contains(&serving.seats[0].session.link.backlog()));
}
