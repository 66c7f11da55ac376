use super::child::OLD_PART;
use super::session::MAX_SILENCE;
use super::*;
use crate::catalog::Record;
use crate::fixture::*;
use crate::seam::Command;
use crate::signal::Shipment;
use crate::wire::Hop;
use crate::wire::PieceId;
use crate::wire::relay::{Role, Share};
use crate::{Input, Live};

const FOLLOWER: FollowerId = FollowerId(3);
const HALF: Stripes = Stripes(0xAAAA);

/// A request for k chunks, and first for those of these stripes.
fn portion(stripes: Stripes) -> Box<Portion> {
    Box::new(Portion { stripes, ..*Portion::all() })
}

fn asked(block: &Sample, portion: &Portion) -> Feed {
    Feed::asked(START, (&block.header.into(), 0), Some(START), portion)
}

fn serving_one(id: FollowerId) -> (Serving, Cx) {
    let (mut serving, mut cx) = (Serving::new(START, &config(ME)), Cx::new(START, [0; 32]));
    serving.on_connected(&mut cx, id, PACKET_BYTES);
    (serving, cx)
}

fn follow(serving: &mut Serving, cx: &mut Cx, id: FollowerId, it: (&Record, bool), of: &Portion) {
    serving.on_follow(cx, id, (&it.0.label, it.0.alias), it.1.then_some(it.0.seen_at), of);
}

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
fn stripes_go_as_they_come_and_a_whole_block_makes_up_the_count_from_the_far_end() {
    let (block, quarter) = (Sample::new(SLOT, 32), Stripes::ALL.deal(1, 4));
    let (mut feed, own) = (asked(&block, &portion(quarter)), quarter.chunks(block.layout()));
    let first = drain(&mut feed, &holding(&block, 0..8), false);
    assert_eq!(first, [1, 5].map(|it| [PieceId::Proof(it), PieceId::Chunk(it)]).concat());
    let expected = own.iter().skip(2).chain((0..64).rev().filter(|&it| !own.contains(it)).take(16));
    let upcoming = feed.upcoming(&set(0..64), 99);
    let rest = chunks(&drain(&mut feed, &holding(&block, 0..64), true));
    assert_eq!(rest, Vec::from_iter(expected.map(|it| it as u16)));
    assert_eq!(upcoming, rest.into_iter().map(u32::from).collect());
}

#[test]
fn a_push_has_the_first_chunks_that_come_of_each_part_and_all_of_a_whole_stripe() {
    let (block, [a, b, c]) = (Sample::new(SLOT, 256), [2, 7, 9].map(Stripes::only));
    let (layout, share) = (block.layout(), Share { part: a | b, whole: c });
    let mut feed = Feed::pushed(START, (&block.header.into(), 0), share, false);
    let mut sent = chunks(&drain(&mut feed, &holding(&block, 400..512), false));
    sent.extend(chunks(&drain(&mut feed, &holding(&block, 0..512), true)));
    let sent = IndexSet::from_iter(sent.into_iter().map(u32::from));
    let counts = [a, b, c].map(|it| sent.intersection(&it.chunks(layout)).len());
    assert_eq!(counts, [a.first_parts(layout), b.first_parts(layout), c.chunks(layout).len()]);
    assert_eq!((sent.len(), feed.owed()), (counts.iter().sum(), 0));
    assert!(a.chunks(layout).intersection(&set(400..512)).is_subset(&sent));
}

#[test]
fn what_is_lost_goes_again_even_after_the_last_chunk() {
    let block = Sample::new(SLOT, 64);
    let (mut feed, held) = (asked(&block, &portion(HALF)), holding(&block, 0..128));
    drain(&mut feed, &held, true);
    feed.on_lost(PieceId::Chunk(7));
    feed.on_lost(PieceId::Proof(1));
    let again = [PieceId::Proof(1), PieceId::Chunk(2), PieceId::Chunk(3), PieceId::Chunk(7)];
    assert_eq!(drain(&mut feed, &held, true), again);
}

#[test]
fn chunks_whose_proof_was_lost_do_not_count_towards_k() {
    let block = Sample::new(SLOT, 64);
    let mut feed = asked(&block, &Portion::all());
    drain(&mut feed, &holding(&block, 100..102), false);
    feed.on_lost(PieceId::Proof(50));
    assert_eq!(chunks(&drain(&mut feed, &holding(&block, 0..128), true)), Vec::from_iter(0..64));
}

#[test]
fn a_follower_is_sent_nothing_that_it_holds_and_only_what_it_lacks_of_k() {
    let (block, held) = (Sample::new(SLOT, 64), IndexSet::from_iter((0..21).chain(500..600)));
    let mut feed = asked(&block, &Portion { held, ..*Portion::all() });
    let sent = drain(&mut feed, &holding(&block, 0..128), true);
    assert_eq!((sent[0], chunks(&sent)), (PieceId::Chunk(21), Vec::from_iter(21..64)));
}

#[test]
fn chunks_in_flight_count_towards_a_new_request_and_are_not_sent_twice() {
    let (block, chunks_of) = (Sample::new(SLOT, 64), |pieces: Vec<_>| chunks(&pieces));
    let (mut earlier, held) = (asked(&block, &Portion::all()), holding(&block, 0..128));
    drain(&mut earlier, &holding(&block, 0..30), false);
    let mut feed = asked(&block, &Portion { count: 15, held: set(0..20), ..*Portion::all() });
    feed.succeed(&earlier);
    assert_eq!(chunks_of(drain(&mut feed, &held, true)), Vec::from_iter(30..35));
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
        rig.link.send(subscription(Stripes::ALL));
        rig.say(Message::Follow(block.id(), portion(HALF)), ms(span_ms));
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
    rig.say(Message::Follow(BlockId::of_root(block.id().root), portion(HALF)), ms(100));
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
    let (mut world, held) = (World::new(4), holding(&blocks[2], 0..512));
    let (serving, cx) = &mut serving_one(FOLLOWER);
    for block in &blocks {
        let record = (world.know(block.header), block.id() != old);
        follow(serving, cx, FOLLOWER, record, &portion(Stripes::NONE));
    }
    // The follower is behind, and the last pieces were of live blocks.
    serving.children[0].live_run = OLD_PART;
    for _ in 0..400 {
        cx.now += ms(2000);
        let source = |_, id| if id == new { Source::Whole(&held) } else { Source::Disk };
        serving.next_piece(cx.now, true, source);
        for (id, chunks) in serving.next_reads(cx.now, |_| set(0..512)) {
            let block = blocks.iter().find(|block| block.id() == id).unwrap();
            serving.on_loaded(cx.now, id.root, Some(&block.pieces(&chunks)));
        }
    }
    assert_eq!(Vec::from_iter(serving.unfinished()), [new, old], "{late:?}");
    let left = serving.children[0].feeds[1].upcoming(&set(0..512), 256).len();
    assert!(left < 200, "the old block lacks {left} chunks");
}

#[test]
fn a_follower_may_have_only_so_many_blocks_open() {
    let (mut world, (serving, cx)) = (World::new(4), &mut serving_one(FOLLOWER));
    for slot in SLOT - 1 - MAX_FEEDS as u64..SLOT {
        follow(serving, cx, FOLLOWER, (world.know(header(slot)), slot % 2 == 0), &portion(HALF));
    }
    assert_eq!(cx.counters.dropped.get(Dropped::Request), 1);
    assert!(serving.children[0].feeds.is_sorted_by_key(|feed| (!feed.is_live(), feed.id)));
}

#[test]
fn a_follower_with_no_other_upstream_goes_first_once_for_each_new_block() {
    const SOLE: FollowerId = FollowerId(4);
    let (block, mut world) = (Sample::new(SLOT, 256), World::new(4));
    let (held, record) = (holding(&block, 0..512), world.know(block.header));
    let (mut serving, cx) = (Serving::new(START, &config(ME)), &mut Cx::new(START, [0; 32]));
    let earlier = record.seen_at.before(NANO);
    [FOLLOWER, SOLE]
        .into_iter()
        .for_each(|id| serving.on_connected(&mut Cx::new(earlier, [0; 32]), id, PACKET_BYTES));
    let mut pieces_of_sole = || {
        for (id, count) in [(FOLLOWER, 255), (SOLE, 256)] {
            serving.on_stop(id, block.id().root);
            follow(&mut serving, cx, id, (record, true), &Portion { count, ..*Portion::all() });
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
    rig.say(Message::Follow(block.id(), portion(HALF)), ms(10));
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
    let (serving, cx) = &mut serving_one(FOLLOWER);
    follow(serving, cx, FOLLOWER, (record, true), &portion(HALF));
    let seat = &mut serving.children[0];
    drain(&mut seat.feeds[0], &held, true);
    let lost = |alias, index| Shipment { alias, id: PieceId::Chunk(index), hop: Hop::Relay };
    seat.on_settled(vec![lost(record.alias, 1), lost(record.alias + 1, 3)]);
    assert_eq!(drain(&mut seat.feeds[0], &held, true), [PieceId::Chunk(1)]);

    assert!(serving.tend(cx, Supply::default()).is_empty());
    (0..10_000).for_each(|_| serving.send(FOLLOWER, Message::Keep(true)));
    assert_eq!(serving.tend(cx, Supply::default()), [FOLLOWER]);
}

#[test]
fn a_loan_lasts_for_as_long_as_a_follower_takes_to_fetch_it() {
    let (mut rig, block) = (Rig::new(1, SLOT), Sample::new(SLOT, 8192));
    rig.say(Message::Keep(true), ms(300));
    rig.say(Message::WatchRoot(block.id().root), ms(600));
    rig.swarm.obey(rig.now, Command::Lend(block.encoded.clone(), vec![FOLLOWER.connection()]));
    rig.say(Message::WatchRoot(block.id().root), ms(100));
    rig.say(Message::Follow(BlockId::of_root(block.id().root), Portion::all()), ms(6000));
    let sent = chunks(&rig.pieces).len();
    assert!((1..8192).contains(&sent), "{sent}");
    (0..20).for_each(|_| rig.say(Message::Keep(true), ms(1000)));
    assert_eq!(chunks(&rig.pieces).len(), 8192);
}

/// What a source of this `supply` grants to children that connect and subscribe in turn.
struct Bench {
    seats: Seats,
    now: Time,
}

impl Bench {
    fn new(stripes: Stripes, is_validator: bool) -> Self {
        let mut seats = Seats::new(START, ms(1000), None);
        seats.resupply(Supply { stripes, is_validator, uplink: 1e8, ..Supply::default() });
        Self { seats, now: START }
    }

    /// A child at this host asks for the first part of a stripe, or as its relay for all of it.
    fn join(&mut self, id: u16, (host, welcome): ([u8; 4], Welcome), stripe: u8, is_relay: bool) {
        self.now += ms(1);
        let newcomer =
            Newcomer { key: PublicKey([id as u8; 32]), address: (host, 1).into(), welcome };
        self.seats.add(self.now, FollowerId(id), Some(newcomer));
        let only = Stripes::only(stripe);
        let (seated, role) = match is_relay {
            true => (Share { whole: only, ..Share::default() }, Role::Relay { stripe }),
            false => (Share::part_of(only), Role::Leaf),
        };
        let subscription =
            Subscription { number: 1, seated, limit: u8::MAX, role, ..Default::default() };
        self.seats.subscribe(FollowerId(id), subscription);
        self.seats.check_invariants();
    }

    fn seated(&self) -> Vec<u16> {
        let ids = self.seats.claims().map(|(id, _)| id);
        ids.filter(|&id| self.seats.share(id, &PublicKey([0; 32])).0.seats() > 0)
            .map(|id| id.0)
            .collect()
    }
}

const STRANGER: ([u8; 4], Welcome) = ([10, 0, 0, 1], Welcome::Open);

#[test]
fn a_relay_displaces_the_newest_leaves_and_no_other_relay_and_a_listed_follower_any_stranger() {
    let mut bench = Bench::new(Stripes::only(3), false);
    (0..70).for_each(|id| bench.join(id, STRANGER, 3, false));
    assert_eq!(bench.seated(), Vec::from_iter(0..64));
    bench.join(70, STRANGER, 3, true);
    assert_eq!(bench.seated(), Vec::from_iter((0..62).chain([70])));
    (71..120).for_each(|id| bench.join(id, STRANGER, 3, true));
    assert_eq!(bench.seated(), Vec::from_iter(70..102));
    bench.join(120, ([10, 0, 0, 1], Welcome::Listed), 3, false);
    bench.join(121, ([10, 0, 0, 1], Welcome::Listed), 4, false);
    assert_eq!(bench.seated(), Vec::from_iter((70..101).chain([120])));
}

#[test]
fn a_validator_makes_room_for_a_relay_of_every_stripe() {
    let mut bench = Bench::new(Stripes::ALL, true);
    (0..20).for_each(|id| bench.join(id, STRANGER, 0, true));
    (1..16).for_each(|stripe| bench.join(20 + u16::from(stripe), STRANGER, stripe, true));
    assert_eq!(bench.seated(), Vec::from_iter([0].into_iter().chain(21..36)));
}

#[test]
fn strangers_of_one_public_subnet_have_one_claim() {
    let mut bench = Bench::new(Stripes::ALL, true);
    let hosts = [
        ([8, 8, 8, 1], Welcome::Open),
        ([8, 8, 8, 2], Welcome::Open),
        ([8, 8, 9, 1], Welcome::Open),
        ([8, 8, 8, 3], Welcome::Listed),
    ];
    (0..).zip(hosts).for_each(|(id, host)| bench.join(id, host, 0, false));
    assert_eq!(bench.seated(), [0, 2, 3]);
}

#[test]
fn seats_follow_the_load_and_the_newest_go_first() {
    let mut bench = Bench::new(Stripes::ALL, true);
    (0..32).for_each(|id| bench.join(id, STRANGER, 0, false));
    (0..4).for_each(|second| bench.seats.load.on_block(START + ms(1000 * second), 62_000_000));
    bench.seats.resupply(bench.seats.supply.clone());
    assert_eq!(bench.seated(), Vec::from_iter(0..10));
}

#[test]
fn a_brief_visitor_must_go_unless_it_has_found_a_seat() {
    let mut bench = Bench::new(Stripes::only(3), false);
    bench.join(0, STRANGER, 4, false);
    [(1, 4), (2, 3)]
        .into_iter()
        .for_each(|(id, stripe)| bench.join(id, ([10, 0, 0, 1], Welcome::Brief), stripe, false));
    assert_eq!(bench.seats.end_visit(START + ms(1000)), None);
    let gone = std::iter::from_fn(|| {
        bench.seats.end_visit(START + ms(3000)).inspect(|&id| bench.seats.remove(id))
    });
    assert_eq!(Vec::from_iter(gone), [1, 0].map(FollowerId));
}

#[test]
fn visits_are_shorter_while_many_wait() {
    let (mut bench, (many, visit)) = (Bench::new(Stripes::only(3), false), seats::RUSH);
    let visitor = ([10, 0, 0, 1], Welcome::Brief);
    (1..many as u16).for_each(|id| bench.join(id, visitor, 4, false));
    assert_eq!(bench.seats.end_visit(START + visit + ms(100)), None);
    bench.join(0, visitor, 4, false);
    assert_eq!(bench.seats.end_visit(START + visit), None);
    assert!(bench.seats.end_visit(START + visit + ms(100)).is_some());
}

#[test]
fn the_operators_ceiling_bounds_all_that_followers_get() {
    let (block, mut world) = (Sample::new(SLOT, 1024), World::new(4));
    let (held, record) = (holding(&block, 0..2048), world.know(block.header));
    let serving = &mut Serving::new(START, &Config { max_serve: Some(20e3), ..config(ME) });
    let (cx, mut bytes) = (&mut Cx::new(START, [0; 32]), 0);
    for id in (0..100).map(FollowerId) {
        serving.on_connected(cx, id, PACKET_BYTES);
        follow(serving, cx, id, (record, true), &Portion::all());
    }
    for now in (0..5000).map(|step| START + ms(step)) {
        while let Some((_, packet)) = serving.next_piece(now, true, |_, _| Source::Whole(&held)) {
            bytes += packet.wire_bytes();
        }
    }
    assert!((98_000..104_000).contains(&bytes), "{bytes}");
}
