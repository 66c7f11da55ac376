//! What bounds the things that all peers share, over all rounds and slots.

use crate::router::tests::node::{Job, News};
use std::num::NonZeroU64;

use swell_codec::Commitment;

use super::network::Network;
use super::scripted::{ALIAS, Scripted};
use super::*;
use crate::{BlobHeader, Content, Roster, Told};

const ROUNDS: Slot = 1000;
/// Round 0 of height 500.
const HEIGHT: Slot = 500 * ROUNDS;
const LIAR: PeerId = PeerId(2);

/// A node among four, on a chain that has rounds and names its proposers.
fn with_rounds() -> Scripted {
    with_rounds_among(4, config(ME))
}

fn with_rounds_among(size: u32, config: Config) -> Scripted {
    let rounds_per_height = NonZeroU64::new(ROUNDS).unwrap();
    let config = Config { rounds_per_height, slots_follow_clock: false, ..config };
    let roster = Roster::new(validators(0..size)).unwrap();
    Scripted::with(config, Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(Told))), HEIGHT)
        .settled()
}

fn begin(node: &mut Scripted, slot: Slot, proposer: PeerId) {
    node.handle(News::Slot(slot));
    node.handle(News::Proposer(slot, key(proposer).public()));
}

/// A message that has got past the link, whose rate limit would only make the test slow.
fn hear(node: &mut Scripted, peer: PeerId, message: Message) {
    node.swarm_mut().one_by_one(peer, [message], |swarm, it| swarm.on_message(peer, it));
}

fn junk(number: u64) -> Commitment {
    Commitment::new(100, *root(number as usize).as_bytes()).unwrap()
}

fn signed(signer: PeerId, slot: Slot, commitment: Commitment) -> Header {
    Header::sign(&config(signer).chain, &key(signer), slot, commitment)
}

fn items(signer: PeerId, slot: Slot, commitment: Commitment) -> Arc<BlobHeader> {
    BlobHeader::sign(&config(signer).chain, &key(signer), slot, commitment, Content::Items).into()
}

fn takes_a_live_block(node: &mut Scripted, slot: Slot) -> bool {
    let block = Sample::new(slot, 32);
    begin(node, slot, PROPOSER);
    let seen = node.during(ms(2), |node| {
        node.announce(PROPOSER, &block);
        node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
    });
    seen.has(&block)
}

#[test]
fn blobs_of_many_rounds_do_not_use_up_the_aliases() {
    let mut node = with_rounds();
    let rounds = (0..2).flat_map(|height| (0..630).map(move |r| HEIGHT + height * ROUNDS + r));
    rounds.clone().for_each(|slot| begin(&mut node, slot, PeerId(1 + (slot % 3) as u32)));
    let mut taken = 0;
    for nth in 0..160 {
        for slot in rounds.clone().filter(|slot| slot % 3 == 1) {
            let blob = items(LIAR, slot, junk(nth));
            taken += usize::from(node.swarm_mut().admit_blob(&blob).is_ok());
        }
        node.run(ms(50));
    }
    assert!((160..=5 * 160).contains(&taken), "only the last few rounds have blobs: {taken}");
    assert!(takes_a_live_block(&mut node, HEIGHT + 2 * ROUNDS + 1));
}

#[test]
fn blobs_leave_as_the_rounds_of_one_height_pass() {
    let mut node = with_rounds();
    let blobs = (1..100).map(|round| {
        begin(&mut node, HEIGHT + round, LIAR);
        let blob = items(LIAR, HEIGHT + round, junk(0));
        node.say(LIAR, Message::AnnounceBlob(round as u16, blob.clone()));
        node.run(ms(10));
        assert!(node.swarm().catalog.blob(blob.id()).is_some());
        blob.id()
    });
    let blobs = Vec::from_iter(blobs);
    let kept = blobs.iter().filter(|&&id| node.swarm().catalog.blob(id).is_some());
    assert!(kept.count() < 10);
}

#[test]
fn a_disk_with_more_blocks_than_aliases_is_restored_and_served_and_live_blocks_still_come() {
    let mut node = with_rounds();
    let first = Sample::new(HEIGHT - 99 * ROUNDS + 1, 32);
    node.handle(News::Restored { header: first.header.into(), chunks: set(0..64) });
    let slots = first.header.slot + 1..first.header.slot + 67_200;
    for slot in slots.clone() {
        let header = signed(PROPOSER, slot, junk(slot)).into();
        node.handle(News::Restored { header, chunks: set(0..64) });
    }
    assert!(takes_a_live_block(&mut node, HEIGHT + 1));

    let want = Message::Want { block: first.id(), proofs: IndexSet::EMPTY, chunks: set(0..4) };
    let is_read =
        |seen: scripted::Seen| pick!(seen.outputs, Job::Load(id, _) => *id).contains(&first.id());
    assert!(is_read(node.during(ms(400), |node| node.say(LIAR, want))));
    let loaded = News::Loaded(first.id(), Ok(first.pieces(&set(0..4))));
    // A train may be under way, and old blocks wait for that.
    assert_eq!(node.during(ms(900), |node| node.handle(loaded)).chunks(LIAR), set(0..4));
}

#[test]
fn a_chain_can_name_a_proposer_however_many_rounds_are_retained() {
    let (mut node, liar) = (with_rounds(), key(LIAR).public());
    (HEIGHT - 66 * ROUNDS..HEIGHT).for_each(|slot| node.handle(News::Proposer(slot, liar)));
    assert_eq!(node.swarm().members().may_name(HEIGHT + 1, liar), Ok(()));
    assert!(takes_a_live_block(&mut node, HEIGHT + 1));
}

/// A node among `size` validators, with a link to each.
fn crowd(size: u32) -> Scripted {
    let mut node = Scripted::new(size, SLOT);
    (1..size).for_each(|peer| node.connect(PeerId(peer)));
    node.run(ms(8000));
    node
}

#[test]
fn signature_checks_that_come_to_nothing_have_one_bound_for_all_peers() {
    let mut node = crowd(40);
    let mut numbers = 0..;
    let mut batch = |slot| {
        Message::Headers(
            numbers.by_ref().take(7).map(|nth| signed(LIAR, slot, junk(nth))).collect(),
        )
    };
    let before = crate::catalog::CHECKS.get();
    let liars = || (2..40).map(PeerId);
    for round in 0..10 {
        for liar in liars() {
            if round == 5 {
                node.connect(liar);
            }
            [SLOT - 9, SLOT].into_iter().for_each(|slot| node.say(liar, batch(slot)));
        }
        node.run(ms(100));
    }
    let checked = crate::catalog::CHECKS.get() - before;
    assert!(checked < 800, "{checked} of 5,320 were checked in a second");

    liars().for_each(|liar| node.say(liar, batch(SLOT)));
    let block = Sample::new(SLOT, 32);
    let seen = node.during(ms(0), |node| {
        node.announce(PROPOSER, &block);
        node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
    });
    assert!(seen.has(&block), "an honest peer's header is checked at once");
}

#[test]
fn receipts_for_old_blocks_are_signed_within_the_same_bound() {
    let mut node = with_rounds();
    let headers = (1..=1000).map(|back| signed(PROPOSER, HEIGHT - 9 * ROUNDS - back, junk(back)));
    let headers = Vec::from_iter(headers);
    for &header in &headers {
        node.handle(News::Restored { header: header.into(), chunks: set(0..64) });
    }
    for header in &headers {
        hear(&mut node, LIAR, Message::WantReceipts { block: header.id(), lane: false });
    }
    assert!(node.swarm().counters().dropped.get(Dropped::Request) > 700);
    node.say(PROPOSER, Message::Headers(vec![headers[999]]));
    let want = Message::WantReceipts { block: headers[999].id(), lane: false };
    let seen = node.during(ms(0), |node| node.say(PROPOSER, want));
    assert!(seen.told(|message| matches!(message, Message::Receipts(..))).contains(&PROPOSER));
}

/// Each of these peers says something 100 times a second, while another's block is live and whole.
/// Gives the share of the uplink that the block prepays meanwhile.
fn share_paid_for_answers(askers: &[PeerId], ask: impl Fn(&mut Scripted, PeerId, &Sample)) -> f64 {
    let (mut node, block) = (crowd(20), Sample::new(SLOT, 32));
    askers.iter().for_each(|&asker| node.connect(asker));
    node.announce(PROPOSER, &block);
    node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
    let paid = |node: &Scripted| {
        let sent = &node.swarm().counters().sent_bytes;
        (sent.get(Purpose::Control) + sent.get(Purpose::Upkeep) - node.swarm().egress.paced_bytes())
            as f64
    };
    let mut before = 0.0;
    for step in 0..140 {
        before = if step == 40 { paid(&node) } else { before };
        askers.iter().for_each(|&asker| ask(&mut node, asker, &block));
        node.run(ms(10));
    }
    (paid(&node) - before) / (scripted::UPLINK_MBPS * BYTES_PER_MBIT)
}

#[test]
fn a_block_pays_little_for_what_followers_provoke() {
    let followers = Vec::from_iter((0..18).map(|id| crate::FollowerId(id).connection()));
    let finds = share_paid_for_answers(&followers, |node, follower, block| {
        node.say(follower, Message::WatchRoot(block.id().root))
    });
    let dials = share_paid_for_answers(&followers, |node, follower, _| {
        node.connect(follower);
        node.say(follower, subscription(Default::default()));
    });
    assert!(finds < 0.05 && dials < 0.05, "{finds} and {dials}");
}

#[test]
fn a_block_pays_little_for_receipts_that_are_asked_for_again_and_again() {
    let share =
        share_paid_for_answers(&Vec::from_iter((2..20).map(PeerId)), |node, peer, block| {
            node.say(peer, Message::WantReceipts { block: block.id(), lane: false })
        });
    assert!(share < 0.05, "{share}");
}

#[test]
fn a_removed_validator_loses_its_link_when_its_last_epoch_expires() {
    let config = Config { slots_follow_clock: false, retained_slots: Some(100), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    node.add_epoch(SLOT + 1, 3, PROPOSER);
    let mut closed_at = |slot| node.during(ms(0), |node| node.handle(News::Slot(slot))).closed();
    assert_eq!(closed_at(SLOT + crate::RETAINED_SLOTS), []);
    assert_eq!(closed_at(SLOT + crate::RETAINED_SLOTS + 10), [PeerId(3)]);
}

#[test]
fn headers_for_a_liars_past_rounds_do_not_push_the_current_block_out_of_memory() {
    let mut node = with_rounds();
    (0..200).for_each(|round| begin(&mut node, HEIGHT + round, LIAR));
    let block = Sample::new(HEIGHT + 201, 32);
    begin(&mut node, block.header.slot, PROPOSER);
    node.announce(PROPOSER, &block);
    node.send_chunks(PROPOSER, &block, &set(0..16), Hop::Seed);
    node.run(ms(2));
    for slot in HEIGHT..HEIGHT + 200 {
        hear(
            &mut node,
            LIAR,
            Message::Announce(slot as u16, signed(LIAR, slot, junk(slot)).into()),
        );
    }
    assert!(
        node.during(ms(2), |n| n.send_chunks(PROPOSER, &block, &set(16..32), Hop::Seed))
            .has(&block)
    );
}

#[test]
fn headers_of_items_that_never_come_do_not_push_out_another_slots_finished_blob() {
    let mut node = with_rounds();
    let (bytes, next) = (Sample::new(HEIGHT, 32), HEIGHT + ROUNDS);
    node.handle(News::Proposer(next, key(PROPOSER).public()));
    (1..=6).for_each(|round| begin(&mut node, HEIGHT + round, LIAR));
    let honest = items(PROPOSER, next, bytes.header.commitment);
    node.say(PROPOSER, Message::AnnounceBlob(ALIAS, honest.clone()));
    node.send_chunks(PROPOSER, &bytes, &set(0..32), Hop::Seed);
    node.run(ms(2));
    for nth in 0..144 {
        let blob = items(LIAR, HEIGHT + 1 + nth % 6, junk(nth));
        hear(&mut node, LIAR, Message::AnnounceBlob(nth as u16, blob));
    }
    assert!(node.swarm().counters().dropped.get(Dropped::Transfer) > 0, "the room was full");
    assert!(node.swarm().transfers.chunks(honest.id()).is_some());
}

#[test]
fn headers_for_a_liars_past_rounds_do_not_clog_the_links_of_subscribers_and_followers() {
    let mut node = with_rounds_among(16, config(ME));
    let (subscriber, follower) = (node.add_subscriber(), crate::FollowerId(0).connection());
    node.connect(follower);
    node.say(follower, subscription(crate::wire::relay::Stripes::ALL));
    node.run(ms(100));
    (0..600).for_each(|round| begin(&mut node, HEIGHT + round, PROPOSER));
    let seen = node.during(ms(300), |node| {
        for slot in HEIGHT..HEIGHT + 600 {
            let header = signed(PROPOSER, slot, junk(slot));
            hear(node, PROPOSER, Message::Announce(slot as u16, header.into()));
        }
    });
    assert_eq!(seen.closed(), []);
    for peer in [subscriber, follower] {
        assert!((1..50).contains(&pick!(seen.messages(peer), Message::Announce(..) => ()).len()));
    }
}

#[test]
fn no_piece_overtakes_the_news_that_its_alias_has_passed_from_a_retained_block_to_its_own() {
    let mut node =
        with_rounds_among(4, Config { max_memory_bytes: NonZeroU64::new(1), ..config(ME) });
    let (old, new) = (Sample::new(HEIGHT - 9 * ROUNDS + 1, 32), Sample::new(HEIGHT + 1, 32));
    node.handle(News::Restored { header: old.header.into(), chunks: set(0..64) });
    let want = Message::Want { block: old.id(), proofs: IndexSet::EMPTY, chunks: set(0..1) };
    let said = node.during(ms(400), |node| node.say(LIAR, want)).messages(LIAR);
    let alias = pick!(said, Message::AnnounceRoot(alias, _) => *alias)[0];
    node.handle(News::Loaded(old.id(), Ok(old.pieces(&set(0..1)))));
    node.run(ms(5000));
    cycle_to(&mut node, alias);

    begin(&mut node, new.header.slot, PROPOSER);
    let seen = node.during(ms(10), |node| {
        node.announce(PROPOSER, &new);
        node.send_chunks(PROPOSER, &new, &set(0..16), Hop::Seed);
    });
    assert_eq!(pick!(seen.messages(LIAR), Message::Announce(alias, _) => *alias), [alias]);
    assert!(seen.chunks(LIAR).is_empty() && !seen.chunks(PeerId(3)).is_empty());
    assert_eq!(node.watch(ms(300)).chunks(LIAR), set(0..16));
}

#[test]
fn a_recipe_whose_block_has_a_false_signature_is_not_passed_on_though_the_checks_are_spent() {
    let (chain, block) = (config(ME).chain, header_by(PROPOSER, HEIGHT, 10_000, 0));
    let mut forged = block;
    forged.signature.0[0] ^= 1;
    for (shown, is_true) in [(block, true), (forged, false)] {
        let mut node = with_rounds();
        begin(&mut node, HEIGHT, PROPOSER);
        hear(&mut node, LIAR, Message::Headers(vec![block]));
        hear(
            &mut node,
            LIAR,
            Message::Headers((0..200).map(|nth| signed(LIAR, HEIGHT, junk(nth))).collect()),
        );
        let content = Content::Recipe { block: shown, parity: 0 };
        let recipe = Arc::new(BlobHeader::sign(&chain, &key(PROPOSER), HEIGHT, junk(0), content));
        hear(&mut node, LIAR, Message::AnnounceBlob(ALIAS, recipe.clone()));
        assert_eq!(node.swarm().catalog.blob(recipe.id()).is_some(), is_true);
        assert_eq!(node.watch(ms(10)).closed(), Vec::from_iter((!is_true).then_some(LIAR)));
    }
}

/// Has the aliases go round at once, as peers can by asking for old blocks, until this one is next.
fn cycle_to(node: &mut Scripted, alias: u16) {
    let live = &mut **node.swarm_mut();
    let label = |nth| crate::label::Label::of_root(junk(nth), None);
    for nth in 0.. {
        let is_last =
            live.catalog.add_root(&mut live.cx, label(nth)).alias == alias.wrapping_sub(1);
        live.route();
        if is_last {
            return;
        } else if !live.catalog.has_room() {
            live.prune_catalog();
        }
    }
}

#[test]
fn no_piece_overtakes_the_news_that_its_alias_has_passed_from_a_blob_to_its_own() {
    let mut node = with_rounds();
    let (bytes, new) = (Sample::new(HEIGHT, 32), Sample::new(HEIGHT + 30, 32));
    begin(&mut node, HEIGHT + 1, PROPOSER);
    let seen = node.during(ms(100), |node| {
        let blob = items(PROPOSER, HEIGHT + 1, bytes.header.commitment);
        node.say(PROPOSER, Message::AnnounceBlob(ALIAS, blob));
        node.send_chunks(PROPOSER, &bytes, &set(0..1), Hop::Seed);
    });
    let alias = pick!(seen.messages(LIAR), Message::AnnounceBlob(alias, _) => *alias)[0];
    (2..=30).for_each(|round| begin(&mut node, HEIGHT + round, PROPOSER));
    cycle_to(&mut node, alias);

    let seen = node.during(ms(10), |node| {
        node.announce(PROPOSER, &new);
        node.send_chunks(PROPOSER, &new, &set(0..16), Hop::Seed);
    });
    assert_eq!(pick!(seen.messages(LIAR), Message::Announce(alias, _) => *alias), [alias]);
    assert!(seen.chunks(LIAR).is_empty(), "a peer that is some rounds behind still has the blob");
    assert_eq!(node.watch(ms(300)).chunks(LIAR), set(0..16));
}

#[test]
fn true_headers_that_liars_have_saved_up_are_not_all_checked_at_once() {
    let mut node = with_rounds_among(16, config(ME));
    let mut slots = HEIGHT - 9 * ROUNDS..;
    let before = crate::catalog::CHECKS.get();
    for liar in (2..7).map(PeerId) {
        let slots = Vec::from_iter(slots.by_ref().take(350));
        slots.iter().for_each(|&slot| node.handle(News::Proposer(slot, key(liar).public())));
        for batch in slots.chunks(Message::MAX_BATCH) {
            let headers = batch.iter().map(|&slot| signed(liar, slot, junk(slot)));
            node.say(liar, Message::Headers(headers.collect()));
        }
    }
    let checked = crate::catalog::CHECKS.get() - before;
    assert!(checked < 1000, "{checked} headers of five liars were checked at one instant");
}

#[test]
fn followers_messages_have_one_bound_for_all_of_them() {
    let (mut node, mut sent) = (with_rounds(), 0);
    let now = node.now;
    for follower in (0..256).map(|id| crate::FollowerId(id).connection()) {
        for _ in 0..2 {
            node.connect(follower);
            for number in 1..=400 {
                let stamp = Some(crate::wire::Stamp { number, ticks: 0, urgent: false });
                let messages = vec![(number, Message::Keep(true))];
                let packet = Packet { stamp, messages, ..Packet::default() };
                node.swarm_mut().handle(now, Input::Packet(follower, packet));
                sent += 1;
            }
        }
    }
    let taken = sent - node.swarm().counters().dropped.get(Dropped::FloodMessage);
    assert!(taken < 70_000, "{taken} were taken");
}

/// How many of its 150 messages a second a validator has taken in 20 s, while five liars dial again and again.
fn taken_beside_a_flood(mut node: Scripted) -> u16 {
    let is_taken = |swarm: &mut Live, now, peer, number: u16| {
        let stamp = Some(Stamp { number, ticks: 0, urgent: false });
        let messages = vec![(number, Message::Keep(false))];
        let before = swarm.counters().dropped.get(Dropped::FloodMessage);
        swarm.handle(now, Input::Packet(peer, Packet { stamp, messages, ..Packet::default() }));
        swarm.counters().dropped.get(Dropped::FloodMessage) == before
    };
    node.connect(PROPOSER);
    let mut taken = 0;
    for _ in 0..200 {
        node.now += ms(100);
        let now = node.now;
        for liar in (2..7).map(PeerId) {
            node.connect(liar);
            (1..=400).for_each(|number| _ = is_taken(node.swarm_mut(), now, liar, number));
        }
        for _ in 0..15 {
            taken += u16::from(is_taken(node.swarm_mut(), now, PROPOSER, taken + 1));
        }
    }
    taken
}

#[test]
fn liars_take_nothing_of_a_validators_messages_in_a_small_network_and_its_part_follows_the_roster()
{
    assert_eq!(taken_beside_a_flood(Scripted::ready(16, SLOT)), 3000);
    let mut grown = Scripted::ready(16, SLOT);
    grown.add_epoch(SLOT + 1, 1000, PROPOSER);
    assert!((1000..2000).contains(&taken_beside_a_flood(grown)));
}

/// Two of 61 validators are up. The first has the headers of 1,000 rounds that had no block, which the
/// second cannot judge, and so never answers for. Their link is made anew, as by a restart.
fn beside_unfinished_blocks(are_requested: bool) -> Network {
    let roster = Roster::new(validators(0..61)).unwrap();
    let mut network = Network::with(2, Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(Told))));
    network.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
    for slot in HEIGHT - 1000..HEIGHT {
        let header = signed(LIAR, slot, junk(slot));
        network.handle(0, News::Proposer(slot, key(LIAR).public()));
        network.handle(0, News::Restored { header: header.into(), chunks: IndexSet::EMPTY });
        if are_requested {
            network.handle(0, News::Fetch(header.id().root, network.now + ms(60_000)));
        }
    }
    network.run(ms(5000));
    network.restart(1);
    network
}

#[test]
fn questions_about_unfinished_blocks_leave_room_on_a_link_in_both_directions() {
    for are_requested in [false, true] {
        let mut network = beside_unfinished_blocks(are_requested);
        let before = network.sent_bytes[0];
        network.run(ms(15_000));
        let dropped = |node, kind| network.swarm(node).counters().dropped.get(kind);
        let declined = [0, 1].map(|node| dropped(node, Dropped::FloodMessage));
        let closed = dropped(0, Dropped::ClogLink);
        assert_eq!((declined, closed), ([0, 0], 0), "requested: {are_requested}");
        assert!(network.sent_bytes[0] - before > 500 * 35, "the questions go on");
    }
}
