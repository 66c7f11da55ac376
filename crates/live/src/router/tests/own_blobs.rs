//! When a proposer's blobs stop, who pays for them, and what is left of them.

use crate::router::tests::node::{Job, News};
use std::sync::Arc;

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Message, PieceId};
use crate::{BlobHeader, Content, IndexSet, Input, PeerId, Recipe};

const PEER: PeerId = PeerId(2);
const ITEM_BYTES: u64 = 8_000_000;

/// Has the node begin to send these bytes ahead, for which it has budget to spare.
fn send_ahead(node: &mut Scripted, items: &Sample) -> Arc<BlobHeader> {
    let (slot, blob) = (MY_SLOT, items.encoded.clone());
    node.handle(Input::Waiting { slot, item_bytes: ITEM_BYTES });
    node.handle(Input::Ahead { slot, blob, item_bytes: items.layout().block_bytes() });
    let commitment = items.header.commitment;
    BlobHeader::sign(&config(ME).chain, &key(ME), slot, commitment, Content::Items).into()
}

/// The pieces that the node sent of a blob.
fn pieces_of(node: &Scripted, seen: &Seen, blob: &BlobHeader) -> usize {
    let alias = node.swarm().catalog.blob(blob.id()).unwrap().alias;
    let pieces = seen.packets.iter().filter_map(|(_, packet)| packet.piece.as_ref());
    pieces.filter(|piece| piece.alias == alias).count()
}

#[test]
fn a_blob_is_given_up_when_its_block_goes_without_a_recipe() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let blob = send_ahead(&mut node, &Sample::new(1, 512));
    node.run(ms(20));
    let seen = node.during(ms(1000), |node| node.publish(&Sample::new(MY_SLOT, 32)));
    assert_eq!(pieces_of(&node, &seen, &blob), 0);
}

#[test]
fn a_blob_is_served_to_a_peer_that_asks_for_its_chunks_or_a_proof() {
    let mut node = Scripted::ready(4, SLOT);
    let (items, signer) = (Sample::new(1, 32), config(PROPOSER));
    let commitment = items.header.commitment;
    let blob = BlobHeader::sign(&signer.chain, &signer.key, SLOT, commitment, Content::Items);
    let block = blob.id();
    node.during(ms(500), |node| {
        node.say(PROPOSER, Message::AnnounceBlob(ALIAS, blob.into()));
        node.send_chunks(PROPOSER, &items, &set(0..32), crate::wire::Hop::Seed);
    });
    let seen = node.during(ms(100), |node| node.say(PEER, Message::NeedProof(block, 3)));
    assert_eq!(seen.pieces(PEER), [PieceId::Proof(3)]);
    let want = Message::Want { block, proofs: IndexSet::EMPTY, chunks: set(5..7) };
    assert_eq!(node.during(ms(100), |node| node.say(PEER, want)).chunks(PEER), set(5..7));
}

#[test]
fn headers_of_blobs_that_never_come_push_out_no_finished_blob_of_another_slot() {
    let (mut node, signer) = (Scripted::ready(4, SLOT), config(PROPOSER));
    let sign = |slot, items: &Sample| {
        BlobHeader::sign(&signer.chain, &signer.key, slot, items.header.commitment, Content::Items)
    };
    let announce = |node: &mut Scripted, tag: u16| {
        let blob = sign(SLOT + 1 + u64::from(tag % 2), &Sample::new(u64::from(tag) + 1, 1));
        node.say(PROPOSER, Message::AnnounceBlob(ALIAS + tag, blob.into()));
        node.run(ms(23));
    };
    let last = crate::MAX_ITEM_BLOBS as u16;
    (1..last).for_each(|tag| announce(&mut node, tag));
    let items = Sample::new(1, 32);
    let block = sign(SLOT, &items).id();
    node.during(ms(500), |node| {
        node.say(PROPOSER, Message::AnnounceBlob(ALIAS, sign(SLOT, &items).into()));
        node.send_chunks(PROPOSER, &items, &set(0..32), crate::wire::Hop::Seed);
    });
    announce(&mut node, last);
    let want = Message::Want { block, proofs: IndexSet::EMPTY, chunks: set(5..7) };
    assert_eq!(node.during(ms(100), |node| node.say(PEER, want)).chunks(PEER), set(5..7));
}

#[test]
fn items_pay_for_their_headers_although_peers_have_used_up_the_overhead() {
    let mut node = Scripted::ready(16, MY_SLOT);
    let seen = node.during(ms(0), |node| {
        send_ahead(node, &Sample::new(1, 32));
        node.handle(Input::Overhead { peer: None, wire_bytes: 100_000 });
    });
    let told = seen.told(|message| matches!(message, Message::AnnounceBlob(..)));
    let is_entry = |peer: &PeerId| !seen.pieces(*peer).is_empty();
    assert!(!told.iter().all(is_entry), "those who are only to confirm it are not told");
}

#[test]
fn what_went_ahead_comes_off_the_allowance_of_its_block() {
    let block = Sample::new(MY_SLOT, 1024);
    let sent_after = |has_items| {
        let mut node = Scripted::ready(4, MY_SLOT);
        if has_items {
            let (slot, item_bytes) = (MY_SLOT, block.layout().block_bytes());
            node.handle(Input::Waiting { slot, item_bytes });
            node.handle(Input::Ahead { slot, blob: Sample::new(1, 128).encoded, item_bytes: 1 });
            node.run(ms(500));
        }
        // Every chunk is asked for again and again, until the allowance is spent.
        node.publish(&block);
        let (proofs, chunks) = (set(0..block.layout().groups()), set(0..block.layout().n()));
        let want = Message::Want { block: block.id(), proofs, chunks };
        let ask =
            |node: &mut Scripted| (1..4).for_each(|peer| node.say(PeerId(peer), want.clone()));
        (0..11).map(|_| node.during(ms(500), ask).piece_bytes()).sum::<usize>()
    };
    assert!(sent_after(true) + 128 * 1408 < sent_after(false));
}

#[test]
fn nothing_is_left_of_a_slots_items_when_it_has_expired() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let blob = send_ahead(&mut node, &Sample::new(1, 32));
    node.run(ms(20));
    node.handle(News::Slot(MY_SLOT + 105));
    let swarm = node.swarm();
    assert!(swarm.catalog.blob(blob.id()).is_none() && swarm.status().ahead.is_empty());
    assert_eq!(swarm.ahead.taken_bytes(MY_SLOT), 0);
}

#[test]
fn a_recipe_is_given_up_when_its_block_is_certified() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let (block, blob) = (Sample::new(MY_SLOT, 2048), Sample::new(1, 1024).encoded);
    let (root, recipe) = (block.id().root, Some(Recipe { blob, parity: 0 }));
    node.handle(Input::Hint { slot: MY_SLOT, root, recipe, unused_bytes: 0 });
    node.during(ms(20), |node| node.publish(&block));
    let recipe = node.swarm().catalog.recipe_of(header(MY_SLOT).id()).unwrap().clone();
    let seen = node.during(ms(1000), |node| {
        for peer in (1..4).map(PeerId) {
            node.sign(peer, &block);
        }
    });
    assert!(seen.outputs.iter().any(|it| matches!(it, Job::Event(crate::Event::Dispersed(_)))));
    assert_eq!(pieces_of(&node, &seen, &recipe), 0);
}

#[test]
fn a_slot_that_a_late_epoch_gives_to_another_key_has_room_for_that_keys_blobs() {
    let (mut node, slot) = (Scripted::ready(4, SLOT), SLOT + 1);
    let announce = |node: &mut Scripted, from, tag: u16| {
        let (signer, commitment) = (config(from), Sample::new(tag.into(), 1).header.commitment);
        let blob = BlobHeader::sign(&signer.chain, &signer.key, slot, commitment, Content::Items);
        let id = blob.id();
        node.say(from, Message::AnnounceBlob(ALIAS + tag, blob.into()));
        node.run(ms(45));
        node.swarm().catalog.blob(id).is_some()
    };
    let last = crate::MAX_ITEM_BLOBS as u16;
    assert!((1..=last).all(|tag| announce(&mut node, PROPOSER, tag)));
    node.add_epoch(slot, 4, PEER);
    assert!(announce(&mut node, PEER, last + 1));
}

#[test]
fn blobs_cannot_be_drawn_from_their_proposer_once_the_cap_has_ended() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let (block, blob) = (Sample::new(MY_SLOT, 256), Sample::new(1, 128));
    let items = send_ahead(&mut node, &blob);
    let recipe = Some(Recipe { blob: Sample::new(2, 128).encoded, parity: 0 });
    node.handle(Input::Hint { slot: MY_SLOT, root: block.id().root, recipe, unused_bytes: 0 });
    node.during(ms(7000), |node| node.publish(&block));
    let recipe = node.swarm().catalog.recipe_of(header(MY_SLOT).id()).unwrap().clone();
    let (proofs, chunks) = (set(0..blob.layout().groups()), set(0..blob.layout().n()));
    for it in [&*items, &recipe] {
        let want = Message::Want { block: it.id(), proofs: proofs.clone(), chunks: chunks.clone() };
        for ask in [want, Message::NeedProof(it.id(), 0), Message::More(it.id())] {
            let seen = node.during(ms(1000), |node| node.say(PEER, ask));
            assert_eq!(pieces_of(&node, &seen, it), 0);
        }
    }
}

#[test]
#[should_panic(expected = "bytes for a block of")]
fn known_issue_t5_items_that_the_block_does_not_use_are_sent_beyond_its_cap() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let block = Sample::new(MY_SLOT, 32);
    let seen = node.during(ms(2000), |node| {
        send_ahead(node, &Sample::new(1, 512));
        node.run(ms(2000));
        node.publish(&block);
    });
    let (sent, bytes) = (seen.piece_bytes() as u64, block.layout().block_bytes());
    assert!(sent < bytes * 12 / 5 + 256_000, "{sent} bytes for a block of {bytes}");
}
