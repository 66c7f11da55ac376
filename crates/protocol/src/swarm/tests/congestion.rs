//! Live blocks' messages wait behind all others on a link, so one that is slow must be given few.

use super::scripted::Scripted;
use super::*;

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
#[should_panic(expected = "live blocks wait behind them")]
fn known_issue_n_core4_old_blocks_leave_a_capped_nodes_links_to_live_ones() {
    let mut node = Scripted::ready(16, MY_SLOT);
    node.publish(&Sample::new(MY_SLOT, 1));
    for tag in 0..250 {
        let header = header_by(PROPOSER, MY_SLOT - 9, 9, tag);
        node.handle(Input::Restored { header: header.into(), chunks: set(0..32) });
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
