//! The same bytes in slot after slot, as an idle chain has them, cost no more and lack nothing.

use super::chains::{PEER, ask_for, seed};
use super::scripted::{ALIAS, Scripted, Seen};
use super::*;

fn twin_of(block: &Sample, slot: Slot) -> Sample {
    let header = Header::sign(&config(ME).chain, &key(PROPOSER), slot, block.header.commitment);
    Sample { header, ..block.clone() }
}

/// Begins the next slot that the proposer has, in which it publishes what `block` gives. The disk answers reads.
fn next_block(node: &mut Scripted, span: Duration, block: impl Fn(Slot) -> Sample) -> Seen {
    let slot = (node.swarm().slot() + 1..).find(|slot| slot % 100 != 0).unwrap();
    let block = block(slot);
    node.during(span, |node| {
        node.handle(Input::Slot(slot));
        seed(node, &block);
        node.run(ms(20));
        let loads = pick!(node.seen.outputs, Output::Load(id, chunks) => (*id, chunks.clone()));
        for (id, chunks) in loads {
            node.handle(Input::Loaded(id, Ok(block.pieces(&chunks))));
        }
    })
}

#[test]
fn twins_share_one_rebuilt_block_and_leave_memory_as_others_do() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    let mut rebuilds = 0;
    for _ in 0..40 {
        let seen = next_block(&mut node, ms(500), |slot| twin_of(&block, slot));
        assert!(seen.has(&twin_of(&block, node.swarm().slot())));
        rebuilds += pick!(seen.outputs, Output::Rebuild(..) => ()).len();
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

#[test]
fn small_blocks_that_the_disk_refuses_are_bounded_by_their_number_too() {
    let config = Config { max_memory_bytes: std::num::NonZeroU64::new(1 << 20), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    node.is_disk_full = true;
    let small = |slot: Slot| {
        Sample::of(slot, swell_codec::encode(slot.to_be_bytes().to_vec().into()).unwrap())
    };
    for _ in 0..60 {
        next_block(&mut node, ms(1000), small);
    }
    // That ceiling allows eight of each use: last copies, old blocks and live ones.
    assert!(node.swarm().transfers.ids().count() <= 24);
}
