//! Live blocks' messages wait behind all others on a link, so one that is slow must be given few.

use super::scripted::{Scripted, Seen};
use super::*;
use crate::BlockId;
use crate::router::tests::node::News;

fn backlog(node: &Scripted, peer: PeerId) -> usize {
    node.swarm().peers.links.get(peer).unwrap().backlog()
}

#[test]
fn a_proof_is_asked_for_once_while_that_question_has_yet_to_arrive() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    node.announce(PROPOSER, &block);
    (0..8).for_each(|it| node.send_piece(PROPOSER, block.piece(PieceId::Chunk(it), Hop::Seed)));
    node.unreachable.push(PROPOSER);
    node.run(ms(500));
    assert!((8..16).contains(&backlog(&node, PROPOSER)), "{} wait", backlog(&node, PROPOSER));
}

/// Each peer fetches 45 old blocks a second, which is within its limits, from a node that has just proposed.
#[test]
fn old_blocks_leave_a_capped_nodes_links_to_live_ones() {
    let mut node = Scripted::ready(16, MY_SLOT);
    node.publish(&Sample::new(MY_SLOT, 1));
    for tag in 0..250 {
        let header = header_by(PROPOSER, MY_SLOT - 9, 9, tag);
        node.handle(News::Restored { header: header.into(), chunks: set(0..32) });
        for peer in (1..16).map(PeerId) {
            let (block, proofs, chunks) = (header.id(), set(0..1), set(0..1));
            node.say(peer, Message::Watch(header.into()));
            node.say(peer, Message::Want { block, proofs, chunks });
        }
        node.run(ms(22));
        (1..16).for_each(|peer| node.say(PeerId(peer), Message::Stop(header.id())));
        let most = (1..16).map(|peer| backlog(&node, PeerId(peer))).max().unwrap();
        assert!(most < 64, "{most} messages are queued, and live blocks wait behind them");
    }
}

/// Every slot has a block of 30 kB, and the last node goes on publishing while it is cut off for 20 s. Gives the share of the
/// blocks that had a certificate within 5 s, for each 5 s after the cut.
fn certified_after_a_cut(
    size: usize,
    settings: fn(&mut Config),
    delay_ms: u64,
    loss: f64,
) -> Vec<f64> {
    let roster = crate::Roster::new(validators(0..size as u32)).unwrap();
    let schedule = Arc::new(crate::Listed((0..size).collect()));
    let mut network = Network::with(size, Arc::new(Epoch::first(0, roster, [0; 32], schedule)));
    (network.settings, network.delay, network.loss) = (settings, ms(delay_ms), loss);
    (0..size).for_each(|node| network.restart(node));
    let mut config = config(ME);
    settings(&mut config);
    let slots = |seconds: u64| seconds * 1000 / config.slot_duration.as_millis() as u64;
    let (first, cut, healed) = (SLOT + slots(7), SLOT + slots(10), SLOT + slots(30));
    let mut are_in_time = Vec::new();
    for slot in SLOT + 1..healed + slots(35) {
        network.begin_slot(slot);
        network.cut_off = (cut..healed).contains(&slot).then_some(size - 1);
        let proposer = |slot| slot as usize % size;
        if slot >= first {
            let mut block = Sample::new(slot, 21);
            let signer = key(PeerId(proposer(slot) as u32));
            block.header = Header::sign(&config.chain, &signer, slot, block.header.commitment);
            network.publish(proposer(slot), &block);
        }
        network.run(config.slot_duration);
        let due = slot - slots(5);
        if due >= healed {
            let certified =
                pick!(network.events[proposer(due)], Event::Dispersed(it) => it.header.slot);
            are_in_time.push(certified.contains(&due));
        }
    }
    let share = |it: &[bool]| it.iter().filter(|&&it| it).count() as f64 / it.len() as f64;
    are_in_time.chunks_exact(slots(5) as usize).map(share).collect()
}

#[test]
fn new_blocks_are_certified_in_time_once_a_cut_has_healed() {
    let shares = certified_after_a_cut(3, |it| it.slot_duration = ms(150), 150, 0.0);
    assert!(shares.iter().all(|&share| share == 1.0), "{shares:?}");
}

#[test]
fn pieces_of_blocks_that_are_over_bring_one_stop_for_each() {
    let mut node = Scripted::ready(4, SLOT);
    let blocks = [0, 1].map(|age| Sample::new(SLOT - age, 32));
    for (alias, block) in (0..).zip(&blocks) {
        node.say(PROPOSER, Message::Announce(alias, block.header.into()));
    }
    node.run(ms(20_000));
    let seen = node.during(ms(2), |node| {
        for index in 0..32 {
            for (alias, block) in (0..).zip(&blocks) {
                node.send_piece(
                    PROPOSER,
                    Piece { alias, ..block.piece(PieceId::Proof(index), Hop::Relay) },
                );
            }
        }
    });
    assert_eq!(pick!(seen.messages(PROPOSER), Message::Stop(_) => ()).len(), 2);
}

#[test]
fn nothing_of_an_old_block_is_asked_on_a_link_that_has_a_window_of_messages_waiting() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT - 9, 32));
    node.handle(News::Fetch(block.id().root, node.now + ms(9000)));
    node.say(PeerId(2), Message::Headers(vec![block.header]));
    let seen = node.during(ms(15), |node| {
        (0..32).for_each(|_| node.swarm_mut().cx.send(PeerId(2), Message::LimitTrains(1000)));
        node.say(PeerId(2), Message::Holding(block.id(), set(0..32)));
    });
    let asks = |seen: Seen| seen.told(|it| matches!(it, Message::Want { .. }));
    assert_eq!(asks(seen), []);
    assert!(!node.swarm().transfers.unfinished(block.id().root).is_empty());
    let link = node.swarm().peers.links.get(PeerId(2)).unwrap();
    assert!(
        !link.has_queued(
            &node
                .swarm()
                .transfers
                .held(block.id().root)
                .unwrap()
                .want(BlockId::of_root(block.id().root), set(0..32))
        )
    );
    assert_eq!(asks(node.watch(ms(200))), [PeerId(2)]);
}
