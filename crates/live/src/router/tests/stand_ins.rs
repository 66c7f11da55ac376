//! Stand-ins and twins hide nothing: no header, no verdict, and no block that a peer holds.

use super::chains::*;
use super::scripted::{ALIAS, Scripted, Seen};
use super::*;

fn verdicts(seen: &Seen) -> Vec<BlockId> {
    pick!(seen.outputs, Output::Event(Event::Available(id, _) | Event::Invalid(id)) => *id)
}

#[test]
fn a_verdict_under_a_stand_in_is_reported_once_when_the_proposers_header_comes() {
    let slot = HEIGHT + 1;
    for block in [Sample::new(slot, 32), Sample::new(slot + 1, 32), Sample::invalid(slot)] {
        for wait in [ms(0), ms(3000), ms(10_000)] {
            let mut node = with_rounds();
            node.handle(Input::Slot(slot));
            fetches_under(&mut node, block.header, &block);
            assert_eq!(verdicts(&node.watch(wait)), []);
            let seen = node.during(ms(5000), |node| {
                begin(node, block.header.slot, PROPOSER);
                // While the announcement is held, the header need not come again.
                if wait > ms(4000) {
                    node.say(PEER, Message::Headers(vec![block.header]));
                }
            });
            assert_eq!(verdicts(&seen), [block.id()], "{wait:?}");
            assert_eq!(node.swarm().header(block.id().root), Some(block.header));
        }
    }
}

#[test]
fn a_block_is_relayed_under_its_own_header_though_a_peers_stand_in_came_first() {
    let block = Sample::new(SLOT, 256);
    let (false_start, all) = (stand_in(PEER, SLOT, &block), set(0..block.layout().k()));
    for served in [IndexSet::EMPTY, all.clone()] {
        let mut node = Scripted::ready(16, SLOT);
        let subscriber = node.add_subscriber();
        let (early, lane) = (node.members(node.my_lane())[0], node.my_lane());
        ask_for(&mut node, &block);
        node.during(ms(50), |node| node.say(early, Message::Headers(vec![false_start])));
        node.during(ms(50), |node| node.say(early, Message::Holding(block.id(), all.clone())));
        node.during(ms(50), |node| {
            node.say(early, Message::Announce(ALIAS, Box::new(false_start)));
            node.send_chunks(early, &block, &served, Hop::Relay);
        });
        let seeds = node.lane_chunks(lane, &block).intersection(&all);
        let seen = node.during(ms(1000), |node| {
            node.announce(PROPOSER, &block);
            node.send_chunks(PROPOSER, &block, &seeds, Hop::Seed);
        });
        let announced = pick!(seen.messages(subscriber), Message::Announce(_, it) => **it);
        assert_eq!(announced, [block.header]);
        assert!(seeds.is_subset(&seen.chunks(subscriber)));
        assert_eq!(seen.has(&block), !served.is_empty());
    }
}

#[test]
fn a_node_that_is_behind_gets_a_block_that_its_peers_serve_under_a_later_slot() {
    let block = Sample::new(SLOT, 32);
    let later =
        Header::sign(&config(PEER).chain, &key(PROPOSER), SLOT + 9, block.header.commitment);
    for has_own_header in [false, true] {
        let mut node = Scripted::ready(4, SLOT);
        if has_own_header {
            node.handle(Input::Restored { header: block.header.into(), chunks: IndexSet::EMPTY });
        }
        let all = set(0..32);
        ask_for(&mut node, &block);
        node.during(ms(50), |node| node.say(PEER, Message::Headers(vec![later])));
        node.during(ms(50), |node| node.say(PEER, Message::Holding(later.id(), all.clone())));
        let seen = node.during(ms(50), |node| {
            node.say(PEER, Message::Announce(ALIAS, Box::new(later)));
            node.send_chunks(PEER, &block, &all, Hop::Relay);
        });
        let answers = pick!(seen.outputs, Output::Answer(root, Answer::Available(_)) => *root);
        assert_eq!(answers, [block.id().root], "{has_own_header}");
    }
}

fn wanted(seen: &Seen) -> Vec<Root> {
    pick!(seen.outputs, Output::Event(Event::Wanted(root)) => *root)
}

#[test]
fn the_chain_is_asked_for_a_block_of_which_the_node_has_only_a_header_or_a_part() {
    let (block, follower) = (Sample::new(SLOT, 32), crate::FollowerId(0).connection());
    let root = block.id().root;
    for asker in [PEER, follower] {
        for (held, is_wanted) in [(0, true), (31, true), (32, false)] {
            let mut node = Scripted::ready(4, SLOT);
            node.handle(Input::Restored { header: block.header.into(), chunks: set(0..held) });
            node.during(ms(500), |node| node.connect(follower));
            let seen = node.during(ms(300), |node| node.say(asker, Message::Find(root)));
            assert_eq!(wanted(&seen), Vec::from_iter(is_wanted.then_some(root)), "{asker:?}");
        }
    }
}

#[test]
fn the_chain_hears_of_no_more_roots_for_naming_this_node_often() {
    let mut node = with_rounds();
    let seen = node.during(ms(0), |node| {
        for round in 0..50 {
            node.say(PEER, Message::Find(root(round)));
            node.handle(Input::Proposer(HEIGHT + round as Slot, key(ME).public()));
            node.run(ms(20));
        }
    });
    assert!((8..=16).contains(&wanted(&seen).len()), "{}", wanted(&seen).len());
}

/// A node whose chain has halted, and has used up the disk's room for supplied blocks.
fn without_room() -> Scripted {
    let config = Config { max_memory_bytes: std::num::NonZeroU64::new(16 << 20), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    for tag in 0.. {
        let Some(header) = node.swarm().stand_in(header_by(ME, 0, tag, 0).commitment) else {
            break;
        };
        node.handle(Input::Supplied(header.into(), IndexSet::EMPTY));
    }
    node
}

/// A peer asks for an old block, and the chain hands it over.
fn lend(node: &mut Scripted, asker: PeerId, block: &Sample) -> Seen {
    let seen = node.during(ms(500), |node| node.say(asker, Message::Find(block.id().root)));
    assert_eq!(wanted(&seen), [block.id().root]);
    assert!(node.swarm().stand_in(block.header.commitment).is_none());
    node.during(ms(10), |node| node.handle(Input::Lent(block.encoded.clone())))
}

fn want(block: &Sample, chunks: IndexSet) -> Message {
    Message::Want { block: block.id(), proofs: IndexSet::EMPTY, chunks }
}

#[test]
fn a_halted_chain_with_no_room_on_the_disk_lends_block_after_block_and_keeps_none() {
    let mut node = without_room();
    let kept = node.status().blocks.len();
    for block in (1..150).map(|slot| Sample::new(slot, 32)) {
        let lent = lend(&mut node, PEER, &block);
        assert_eq!(lent.told(|message| matches!(message, Message::Headers(_))), [PEER]);
        let seen = node.during(ms(500), |node| node.say(PEER, want(&block, set(0..4))));
        assert_eq!(seen.chunks(PEER), set(0..4));
        let mut outputs = lent.outputs.iter().chain(&seen.outputs);
        assert!(!outputs.any(|it| matches!(it, Output::Save(..) | Output::Event(_))));
    }
    node.run(ms(6000));
    assert_eq!(node.status().blocks.len(), kept);
}

#[test]
fn a_key_that_keeps_its_loans_busy_cannot_keep_out_anothers() {
    let mut node = without_room();
    let mut held = Vec::new();
    for block in (1..).map(|slot| Sample::new(slot, 1024)) {
        lend(&mut node, PROPOSER, &block);
        if node.swarm().commitment(block.id().root).is_none() {
            break;
        }
        held.push(block);
        held.iter().for_each(|block| node.say(PROPOSER, want(block, set(0..1))));
    }
    let block = Sample::new(900, 32);
    lend(&mut node, PEER, &block);
    for greedy in [901, 902].map(|slot| Sample::new(slot, 1024)) {
        held.iter().for_each(|block| node.say(PROPOSER, want(block, set(0..1))));
        lend(&mut node, PROPOSER, &greedy);
    }
    let seen = node.during(ms(2000), |node| node.say(PEER, want(&block, set(0..32))));
    assert_eq!(seen.chunks(PEER), set(0..32));
}

#[test]
fn a_loan_that_is_in_use_does_not_end_for_the_same_peers_next() {
    let mut node = without_room();
    let is_lent =
        |node: &Scripted, block: &Sample| node.swarm().commitment(block.id().root).is_some();
    let mut held = Vec::new();
    for block in (1..).map(|slot| Sample::new(slot, 1024)) {
        lend(&mut node, PROPOSER, &block);
        if !is_lent(&node, &block) {
            break;
        }
        held.push(block);
        held.iter().for_each(|block| node.say(PROPOSER, want(block, set(0..1))));
    }
    for chunk in 1..40 {
        held.iter().for_each(|block| node.say(PROPOSER, want(block, set(chunk..chunk + 1))));
        node.run(ms(500));
    }
    held.iter().for_each(|block| node.say(PROPOSER, want(block, set(50..51))));
    lend(&mut node, PROPOSER, &Sample::new(900, 1024));
    node.run(ms(300));
    assert!(held.iter().all(|block| is_lent(&node, block)));
}

#[test]
fn a_loan_is_kept_once_a_client_asks_for_it_or_its_proposers_header_comes() {
    let block = Sample::new(SLOT, 32);
    for is_asked in [false, true] {
        let mut node = without_room();
        lend(&mut node, PEER, &block);
        let seen = node.during(ms(8000), |node| match is_asked {
            true => ask_for(node, &block),
            false => node.announce(PROPOSER, &block),
        });
        assert_eq!(pick!(seen.outputs, Output::Save(header, _) => header.id()), [block.id()]);
        assert_eq!(seen.has(&block), !is_asked);
        assert!(node.swarm().has_verdict(block.id().root));
    }
}

#[test]
fn custody_that_is_read_while_its_block_is_on_loan_outlasts_the_loan() {
    let (mut node, block) = (without_room(), Sample::new(1, 32));
    lend(&mut node, PEER, &block);
    let header = stand_in(ME, SLOT, &block);
    node.handle(Input::Restored { header: header.into(), chunks: set(0..32) });
    node.run(ms(8000));
    assert!(node.swarm().is_promised(header.id()), "its record went with the loan");
    let seen = node.during(ms(50), |node| node.say(PEER, Message::Query(header.id())));
    assert_eq!(pick!(seen.messages(PEER), Message::Holding(_, it) => it.len()), [32]);
}

#[test]
fn a_header_that_is_read_late_takes_the_place_of_a_stand_in_and_is_shown_to_its_signer() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    node.handle(Input::Supplied(stand_in(ME, SLOT, &block).into(), set(0..32)));
    node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    let sync = Message::Sync { first: SLOT, known: IndexSet::EMPTY, own: true };
    let seen = node.during(ms(300), |node| node.say(PROPOSER, sync));
    let shown = pick!(seen.messages(PROPOSER), Message::Headers(it) => it.clone()).concat();
    assert_eq!(shown, [block.header]);
    node.handle(Input::Slot(SLOT + 500));
    assert!(node.swarm().is_promised(block.id()), "it is still owed as a supplied block");
}

#[test]
fn no_receipt_rests_on_a_header_that_is_read_late_until_it_has_been_saved_again() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    node.handle(Input::Supplied(stand_in(ME, SLOT, &block).into(), set(0..32)));
    let signed_for = |seen: Seen| seen.told(|it| matches!(it, Message::Receipts(..)));
    // Its file may be one that could not be synced.
    let seen = node.during(ms(300), |node| {
        node.is_disk_full = true;
        node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    });
    assert_eq!(signed_for(seen), []);
    assert_eq!(signed_for(node.during(ms(2000), |node| node.is_disk_full = false)), [PROPOSER]);
}

/// Stand-ins, twins and loans in any order. The network checks every node's invariants after each step.
fn mix(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut network = Network::ready(8);
    let blocks = Vec::from_iter((0..4).map(|slot| Sample::new(SLOT + slot, 32)));
    for _ in 0..80 {
        let [node, other] = [0; 2].map(|_| rng.random_range(0..8));
        let block = &blocks[rng.random_range(0..blocks.len())];
        let (root, near) = (block.id().root, network.slot + rng.random_range(0..7) - 3);
        let theirs = stand_in(PeerId(other as u32), near, block);
        match rng.random_range(0..14) {
            0 => network.begin_slot(network.slot + 1),
            1 => network.handle(node, Input::Slot(near + rng.random_range(0..2) * 200)),
            2 => network.disk_errors = f64::from(rng.random_range(0..2)),
            3 => network.work_time = ms(rng.random_range(0..500)),
            4 | 5 => network.handle(node, Input::Fetch(root, network.now + ms(5000))),
            6 => network.handle(1, Input::Publish(near, block.encoded.clone())),
            _ if node == other => {}
            7 => network.say(other, node, Message::Headers(vec![theirs])),
            8 => network.say(other, node, Message::Watch(theirs.into())),
            9 => network.say(other, node, want(block, set(0..8))),
            _ => {
                network.say(other, node, Message::Find(root));
                network.run(ms(300));
                network.handle(node, Input::Lent(block.encoded.clone()));
            }
        }
        network.run(ms([0, 10, 100, 2000][rng.random_range(0..4)]));
    }
    for (node, events) in network.events.iter().enumerate() {
        let heard = pick!(events, Event::Available(id, _) => *id);
        let roots = pick!(events, Event::Verdict(root, _) | Event::Available(BlockId { root, .. }, _) => *root);
        for record in network.swarm(node).catalog.iter().filter(|it| it.outcome.is_some()) {
            let id = record.header.id();
            assert!(heard.contains(&id) || (record.is_stand_in && roots.contains(&id.root)));
        }
    }
}

#[test]
fn no_mix_of_stand_ins_twins_and_loans_breaks_a_node_or_hides_a_verdict() {
    (0..2).for_each(mix);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn many_more_mixes_of_stand_ins_twins_and_loans() {
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| mix(seed)).is_err();
    assert_eq!(sorted((2..40).filter(has_failed).take(5)), [0; 0]);
}

#[test]
fn a_header_that_takes_the_place_of_a_saved_stand_in_is_saved_too_as_soon_as_the_disk_allows() {
    let (mut node, block) = (with_rounds(), Sample::new(HEIGHT + 1, 32));
    node.handle(Input::Slot(HEIGHT + 1));
    assert!(fetches_under(&mut node, block.header, &block));
    node.is_disk_full = true;
    node.during(ms(100), |node| begin(node, HEIGHT + 1, PROPOSER));
    let seen = node.during(ms(10_000), |node| node.is_disk_full = false);
    let saved = pick!(seen.outputs, Output::Save(header, it) => (**header, it.indexes().len()));
    assert_eq!(saved, [(block.header, 0)]);
}

#[test]
fn a_block_is_relayed_though_a_peer_offered_it_first_to_a_client_that_had_waited_long() {
    let block = Sample::new(SLOT, 256);
    let all = set(0..block.layout().k());
    for served in [IndexSet::EMPTY, all.clone()] {
        let mut node = Scripted::ready(16, SLOT);
        let subscriber = node.add_subscriber();
        let (early, lane) = (node.members(node.my_lane())[0], node.my_lane());
        node.during(ms(2500), |node| ask_for(node, &block));
        node.during(ms(50), |node| node.say(early, Message::Headers(vec![block.header])));
        node.during(ms(50), |node| node.say(early, Message::Holding(block.id(), all.clone())));
        let seen = node.during(ms(50), |node| {
            node.announce(early, &block);
            node.send_chunks(early, &block, &served, Hop::Relay);
            node.announce(early, &block);
        });
        let announced = |seen: &Seen| seen.told(|it| matches!(it, Message::Announce(..)));
        assert_eq!(announced(&seen), [], "an answer does not show that the block is flowing");
        let seeds = node.lane_chunks(lane, &block).intersection(&all);
        let seen = node.during(ms(1000), |node| {
            node.announce(PROPOSER, &block);
            node.send_chunks(PROPOSER, &block, &seeds, Hop::Seed);
        });
        assert!(seeds.is_subset(&seen.chunks(subscriber)), "{}", served.len());
    }
}

/// Says whether the chain's old block of this number finds room on the disk.
fn supply(node: &mut Scripted, number: u64) -> bool {
    let header = node.swarm().stand_in(header_by(ME, 0, number, 0).commitment);
    header.inspect(|&it| node.handle(Input::Supplied(it.into(), IndexSet::EMPTY))).is_some()
}

fn find(node: &mut Scripted, root: Root) {
    assert_eq!(wanted(&node.during(ms(250), |node| node.say(PEER, Message::Find(root)))), [root]);
}

/// A node for which one key has had as many old blocks supplied as it can.
fn with_room_filled_by_a_peer() -> Scripted {
    let config = Config { retained_slots: Some(100), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    for number in 0..410 {
        find(&mut node, header_by(ME, 0, number, 0).id().root);
        assert_eq!(supply(&mut node, number), number < 200);
    }
    node
}

#[test]
fn no_peer_can_fill_the_room_for_blocks_that_the_chain_supplies_unasked() {
    let mut node = with_room_filled_by_a_peer();
    assert!((1000..1200).all(|number| supply(&mut node, number)), "the chain is refused");
    assert!(!supply(&mut node, 1200));
}

#[test]
#[should_panic(expected = "half of the room is empty")]
fn known_issue_c7_blocks_that_peers_want_are_kept_until_the_room_is_full() {
    let mut node = with_room_filled_by_a_peer();
    find(&mut node, header_by(ME, 0, 500, 0).id().root);
    assert!(supply(&mut node, 500), "half of the room is empty");
}

#[test]
fn each_wanted_counts_one_supply_as_a_peers_however_late_the_chain_answers() {
    let (mut node, block) = (with_room_filled_by_a_peer(), Sample::new(1, 32));
    (0..3).for_each(|_| find(&mut node, block.id().root));
    (0..250).for_each(|tag| find(&mut node, root(tag)));
    (0..250).for_each(|tag| find(&mut node, root(tag)));
    for _ in 0..3 {
        assert!(node.swarm().stand_in(block.header.commitment).is_none());
        node.handle(Input::Lent(block.encoded.clone()));
    }
    assert!(node.swarm().stand_in(block.header.commitment).is_some());
}

#[test]
fn a_block_that_the_chain_had_to_fetch_is_its_own_though_a_peer_wanted_it() {
    let (mut node, block) = (with_room_filled_by_a_peer(), Sample::new(SLOT, 32));
    find(&mut node, block.id().root);
    ask_for(&mut node, &block);
    node.during(ms(50), |node| seed(node, &block));
    assert!(node.swarm().stand_in(block.header.commitment).is_some());
}

/// A node among 16 learns of a block when it has passed, and gets what it asks of a holder. Says
/// whether it signs for the block, if `asker` wants that so often.
fn signs_late(is_asked_by_proposer: bool, lag: Slot, times: u32) -> bool {
    let (mut node, block) = (Scripted::ready(16, SLOT + lag), Sample::new(SLOT, 256));
    let mates = node.members(node.my_lane());
    let asker = if is_asked_by_proposer { PROPOSER } else { mates[1] };
    let (holder, all) = (mates[0], set(0..block.layout().n()));
    node.say(holder, Message::Headers(vec![block.header]));
    (0..200).any(|step| {
        if step % 15 == 0 && step / 15 < times {
            node.say(asker, Message::WantReceipts { block: block.id(), lane: false });
        }
        let seen = node.watch(ms(50));
        for (id, chunks) in pick!(seen.outputs, Output::Load(id, chunks) => (*id, chunks.clone())) {
            node.handle(Input::Loaded(id, Ok(block.pieces(&chunks))));
        }
        for message in seen.messages(holder) {
            match message {
                Message::Watch(_) => node.say(holder, Message::Holding(block.id(), all.clone())),
                Message::Want { chunks, .. } => {
                    node.announce(holder, &block);
                    node.send_chunks(holder, &block, &chunks, Hop::Relay);
                }
                _ => {}
            }
        }
        seen.told(|message| matches!(message, Message::Receipts(..))).contains(&asker)
    })
}

#[test]
fn a_late_peer_fetches_more_than_its_lane_if_its_receipt_is_asked_for_again_and_again() {
    assert!(signs_late(true, 3, 10) && signs_late(false, 3, 10) && signs_late(true, 50, 10));
    assert!(!signs_late(true, 3, 1), "one request is usual");
    assert!(!signs_late(false, 50, 10), "only a proposer can have an old block fetched");
}

#[test]
fn headers_of_later_slots_get_a_liar_one_record_and_no_false_chunk_taken() {
    let (mut node, block, liar) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32), PeerId(3));
    let later = |slot| Header::sign(&config(liar).chain, &key(liar), slot, block.header.commitment);
    ask_for(&mut node, &block);
    for slot in SLOT + 9..SLOT + 40 {
        node.during(ms(10), |node| node.say(liar, Message::Headers(vec![later(slot)])));
    }
    assert_eq!(node.status().blocks.len(), 1);
    node.during(ms(50), |node| node.say(liar, Message::Holding(block.id(), set(0..32))));
    let seen = node.during(ms(50), |node| {
        node.say(liar, Message::Announce(ALIAS, Box::new(later(SLOT + 9))));
        node.send_chunks(liar, &Sample::new(SLOT + 1, 32), &set(0..1), Hop::Relay);
    });
    assert_eq!(seen.closed(), [liar]);
    assert!(node.during(ms(50), |node| seed(node, &block)).has(&block));
}

#[test]
fn a_block_whose_own_header_never_comes_has_one_event_that_names_no_slot() {
    for (block, is_valid) in [(Sample::new(SLOT, 32), true), (Sample::invalid(SLOT), false)] {
        let mut node = Scripted::ready(4, SLOT);
        let (header, all) = (stand_in(PEER, SLOT, &block), set(0..32));
        let seen = node.during(ms(30_000), |node| {
            ask_for(node, &block);
            node.say(PEER, Message::Headers(vec![header]));
            node.run(ms(50));
            node.say(PEER, Message::Holding(header.id(), all.clone()));
            node.run(ms(50));
            node.say(PEER, Message::Announce(ALIAS, Box::new(header)));
            node.send_chunks(PEER, &block, &all, Hop::Relay);
        });
        assert_eq!(pick!(seen.outputs, Output::Answer(root, _) => *root), [block.id().root]);
        let heard = pick!(seen.outputs, Output::Event(Event::Verdict(root, it)) => (*root, *it));
        assert_eq!(heard, [(block.id().root, is_valid)], "only the get has heard");
        assert_eq!(verdicts(&seen), []);
    }
}

#[test]
fn a_block_that_reaches_the_disk_while_its_lanes_have_stalled_is_answered_and_never_missing() {
    let (block, all) = (Sample::new(SLOT, 32), set(0..32));
    let inputs = [
        Input::Supplied(block.header.into(), all.clone()),
        Input::Supplied(stand_in(ME, SLOT + 1, &block).into(), all.clone()),
        Input::Restored { header: block.header.into(), chunks: all.clone() },
    ];
    for input in inputs {
        let mut node = Scripted::ready(4, SLOT);
        node.during(ms(300), |node| {
            node.announce(PROPOSER, &block);
            node.send_chunks(PROPOSER, &block, &set(0..5), Hop::Seed);
        });
        let seen = node.during(ms(100), |node| node.handle(input));
        let loads = pick!(seen.outputs, Output::Load(id, chunks) => (*id, chunks.clone()));
        let seen = node.during(ms(20_000), |node| {
            for (id, chunks) in loads {
                node.handle(Input::Loaded(id, Ok(block.pieces(&chunks))));
            }
        });
        assert_eq!(pick!(seen.outputs, Output::Event(Event::Missing(id)) => *id), []);
        assert!(seen.has(&block));
    }
}

#[test]
fn supplied_blocks_take_four_for_each_retained_slot_whoever_wants_them() {
    for unasked_first in [0, 100, 300, 500] {
        let config = Config { retained_slots: Some(100), ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
        let is_kept = |&number: &u64| {
            if (unasked_first..unasked_first + 410).contains(&number) {
                find(&mut node, header_by(ME, 0, number, 0).id().root);
            }
            supply(&mut node, number)
        };
        assert_eq!((0..1400).filter(is_kept).count(), 400, "not four for each retained slot");
    }
}

#[test]
fn a_block_whose_header_came_before_its_first_save_is_saved_again_if_it_is_supplied_as_an_old_one()
{
    let (mut node, block) = (with_rounds(), Sample::new(HEIGHT + 1, 32));
    node.handle(Input::Slot(HEIGHT + 1));
    node.is_disk_full = true;
    fetches_under(&mut node, block.header, &block);
    node.during(ms(100), |node| begin(node, HEIGHT + 1, PROPOSER));
    node.during(ms(10_000), |node| node.is_disk_full = false);
    assert!(node.swarm().custody.has_first_k(block.id()));
    let supplying = node.swarm().supplying(block.header.commitment);
    assert!(matches!(supplying, crate::Supplying::Save(_)), "a restart would forget its lease");
}

#[test]
fn a_follower_that_asks_just_as_a_loan_makes_way_has_nothing_kept_in_the_chains_room() {
    let max_memory_bytes = std::num::NonZeroU64::new(1000);
    let config = Config { max_memory_bytes, retained_slots: Some(100), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    assert!((0..200).all(|number| supply(&mut node, 1000 + number)));
    let (follower, block) = (crate::FollowerId(0).connection(), Sample::new(1, 32));
    node.during(ms(500), |node| node.connect(follower));
    lend(&mut node, PEER, &block);
    let seen = node.during(ms(500), |node| {
        node.announce(PROPOSER, &Sample::new(SLOT, 32));
        node.say(follower, Message::Find(block.id().root));
    });
    assert_eq!(wanted(&seen), [block.id().root]);
    node.during(ms(10_000), |node| node.handle(Input::Lent(block.encoded.clone())));
    assert!((2000..2200).all(|number| supply(&mut node, number)), "the chain is refused");
}
