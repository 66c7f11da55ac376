use super::*;
use crate::fixture::*;
use crate::seam::Command;
use crate::wire::PieceId;
use crate::{Input, Live};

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
        let mut swarm =
            Live::new(config(ME), Default::default(), epoch(validators(0..size)), slot, START);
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
            self.swarm.run_timers(self.now);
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
fn a_follower_is_no_peer_and_its_headers_are_ignored() {
    let mut rig = Rig::new(2, MY_SLOT);
    rig.say(Message::Subscribe { epoch: 0, limit: 9 }, ms(500));
    rig.say(Message::Headers(vec![header(MY_SLOT - 1)]), ms(10));
    let status = rig.swarm.status();
    assert_eq!((status.followers, status.peers.len(), status.subscribers), (1, 0, 0));
    assert_eq!(rig.heard, []);
    let mut reports = std::iter::from_fn(|| rig.swarm.poll_report());
    assert!(reports.all(|it| matches!(it, Report::LinkUp(_) | Report::Tick(_))));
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
fn an_old_block_is_read_from_the_disk_a_little_at_a_time() {
    let (mut rig, block) = (Rig::new(1, SLOT), Sample::new(SLOT - 10, 512));
    rig.swarm.obey(START, Command::Stored(block.header.commitment, set(0..512)));
    rig.say(Message::WatchRoot(block.id().root), ms(10));
    assert_eq!(pick!(rig.heard, Message::AnnounceRoot(_, it) => *it), [block.id().root]);
    rig.say(Message::Follow(BlockId::of_root(block.id().root), HALF), ms(100));
    for _ in 0..4 {
        let reports = Vec::from_iter(std::iter::from_fn(|| rig.swarm.poll_report()));
        for asked in pick!(reports, Report::Read(_, asked) => asked.clone()) {
            rig.swarm.obey(rig.now, Command::Read(block.id().root, Ok(block.pieces(&asked))));
        }
        rig.say(Message::Keep(true), ms(1500));
    }
    assert_eq!(sorted(chunks(&rig.pieces)), Vec::from_iter(0..512));
}

#[test]
fn a_live_block_that_has_left_memory_still_goes_before_later_ones_and_beside_an_old_one() {
    let blocks = [SLOT - 10, SLOT - 1, SLOT].map(|slot| Sample::new(slot, 256));
    let [old, late, new] = blocks.each_ref().map(|block| block.id());
    let (mut world, mut serving) = (World::new(4), Serving::default());
    let (held, cx) = (holding(&blocks[2], 0..512), &mut Cx::new(START, [0; 32]));
    serving.on_connected(cx, FOLLOWER, PACKET_BYTES);
    for block in &blocks {
        let record = (world.know(block.header), block.id() != old);
        serving.on_follow(cx, FOLLOWER, record, Stripe::NONE, false);
    }
    // The follower is behind, and the last pieces were of live blocks.
    serving.seats[0].live_run = OLD_PART;
    for _ in 0..400 {
        cx.now += ms(2000);
        let source = |_, id| if id == new { Source::Whole(&held) } else { Source::Disk };
        serving.next_piece(cx.now, true, source);
        for (id, chunks) in serving.next_reads(cx.now, |_| set(0..512)) {
            let block = blocks.iter().find(|block| block.id() == id).unwrap();
            serving.on_loaded(cx.now, id.root, Some(&block.pieces(&chunks)));
        }
    }
    assert_eq!(Vec::from_iter(serving.unfinished().map(|(_, id)| id)), [new, old], "{late:?}");
    let left = serving.seats[0].feeds[2].upcoming(&set(0..512), 256).len();
    assert!(left < 200, "the old block lacks {left} chunks");
}

#[test]
fn a_follower_may_have_only_so_many_blocks_open() {
    let (mut world, mut serving) = (World::new(4), Serving::default());
    let cx = &mut Cx::new(START, [0; 32]);
    serving.on_connected(cx, FOLLOWER, PACKET_BYTES);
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
    [FOLLOWER, SOLE]
        .into_iter()
        .for_each(|id| serving.on_connected(&mut Cx::new(earlier, [0; 32]), id, PACKET_BYTES));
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
        rig.swarm.run_timers(rig.now);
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
fn a_loss_goes_to_its_own_feed_and_a_follower_that_takes_no_messages_is_dropped() {
    let (block, mut world) = (Sample::new(SLOT, 32), World::new(4));
    let (held, record) = (holding(&block, 0..64), world.know(block.header));
    let (mut serving, cx) = (Serving::default(), &mut Cx::new(START, [0; 32]));
    serving.on_connected(cx, FOLLOWER, PACKET_BYTES);
    serving.on_follow(cx, FOLLOWER, (record, true), HALF, false);
    let seat = &mut serving.seats[0];
    drain(&mut seat.feeds[0], &held, true);
    let lost = |alias, index| Shipment { alias, id: PieceId::Chunk(index), hop: Hop::Relay };
    seat.on_lost(vec![lost(record.alias, 1), lost(record.alias + 1, 3)]);
    assert_eq!(drain(&mut seat.feeds[0], &held, true), [PieceId::Chunk(1)]);

    assert!(serving.tend(cx).is_empty());
    (0..10_000).for_each(|_| serving.send(FOLLOWER, Message::Keep(true)));
    assert_eq!(serving.tend(cx), [FOLLOWER]);
}

#[test]
fn a_loan_lasts_for_as_long_as_a_follower_takes_to_fetch_it() {
    let (mut rig, block) = (Rig::new(1, SLOT), Sample::new(SLOT, 8192));
    rig.say(Message::Keep(true), ms(300));
    rig.say(Message::WatchRoot(block.id().root), ms(600));
    rig.swarm.obey(rig.now, Command::Lend(block.encoded.clone(), vec![FOLLOWER.connection()]));
    rig.say(Message::WatchRoot(block.id().root), ms(100));
    rig.say(
        Message::Follow(BlockId::of_root(block.id().root), Stripe { index: 0, count: 1 }),
        ms(6000),
    );
    let sent = chunks(&rig.pieces).len();
    assert!((1..8192).contains(&sent), "{sent}");
    (0..20).for_each(|_| rig.say(Message::Keep(true), ms(1000)));
    assert_eq!(chunks(&rig.pieces).len(), 8192);
}
