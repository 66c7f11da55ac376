//! The same bytes in slot after slot, as an idle chain has them, cost no more and lack nothing.

use super::chains::{PEER, ask_for, seed};
use super::scripted::{ALIAS, Scripted, Seen};
use super::*;
use crate::router::tests::node::{Job, News};

fn twin_of(block: &Sample, slot: Slot) -> Sample {
    let header = Header::sign(&config(ME).chain, &key(PROPOSER), slot, block.header.commitment);
    Sample { header, ..block.clone() }
}

/// Begins the next slot that the proposer has, in which it publishes what `block` gives. The disk answers reads.
fn next_block(node: &mut Scripted, span: Duration, block: impl Fn(Slot) -> Sample) -> Seen {
    let slot = (node.swarm().members().slot() + 1..).find(|slot| slot % 100 != 0).unwrap();
    let block = block(slot);
    node.during(span, |node| {
        node.handle(News::Slot(slot));
        seed(node, &block);
        node.run(ms(20));
        let loads = pick!(node.seen.outputs, Job::Load(id, chunks) => (*id, chunks.clone()));
        for (id, chunks) in loads {
            node.handle(News::Loaded(id, Ok(block.pieces(&chunks))));
        }
    })
}

#[test]
fn twins_share_one_rebuilt_block_and_leave_memory_as_others_do() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    let mut rebuilds = 0;
    for _ in 0..40 {
        let seen = next_block(&mut node, ms(500), |slot| twin_of(&block, slot));
        assert!(seen.has(&twin_of(&block, node.swarm().members().slot())));
        rebuilds += pick!(seen.outputs, Job::Live(Output::Rebuild(..)) => ()).len();
        assert!(node.swarm().transfers.ids().count() < 12, "they keep each other in memory");
    }
    assert_eq!(rebuilds, 1);
}

#[test]
fn a_missed_slot_gets_its_receipt_while_the_same_bytes_keep_coming() {
    let (mut node, block) = (Scripted::ready(4, SLOT + 5), Sample::new(SLOT, 32));
    next_block(&mut node, ms(500), |slot| twin_of(&block, slot));
    node.say(PROPOSER, Message::Headers(vec![block.header]));
    let is_signed_for = |_| {
        node.say(PROPOSER, Message::WantReceipts { block: block.id(), lane: false });
        let seen = next_block(&mut node, ms(500), |slot| twin_of(&block, slot));
        pick!(seen.messages(PROPOSER), Message::Receipts(id, _) => *id).contains(&block.id())
    };
    assert!((0..4).any(is_signed_for));
}

#[test]
fn a_holder_that_announces_a_twin_is_still_understood_under_its_first_alias() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT - 9, 32));
    ask_for(&mut node, &block);
    node.during(ms(50), |node| node.say(PEER, Message::Headers(vec![block.header])));
    node.during(ms(50), |node| node.say(PEER, Message::Holding(block.id(), set(0..32))));
    let seen = node.during(ms(50), |node| {
        node.announce(PEER, &block);
        node.say(PEER, Message::Announce(ALIAS + 1, twin_of(&block, SLOT + 9).header.into()));
        node.send_chunks(PEER, &block, &set(0..32), Hop::Relay);
    });
    assert!(seen.has(&block));
}
