//! Items and recipes among a few swarms. The test is the driver, and says what each draft needs.

use std::ops::Range;

use bytes::Bytes;

use super::network::Network;
use crate::fixture::*;
use crate::wire::Message;
use crate::{AheadError, BlobHeader, Content, Dropped, Event, Incident, Input, Recipe, Slot};
use crate::{PeerId, Purpose};

const SIZE: usize = 16;
const RECEIVERS: Range<usize> = 2..SIZE;
/// The proposer's number among the nodes.
const P: usize = PROPOSER.0 as usize;
const K: usize = 512;

/// Bytes of this many chunks, which differ with the tag.
fn blob(tag: Slot, k: usize) -> Sample {
    Sample::new(tag, k)
}

fn send_ahead(network: &mut Network, slot: Slot, items: &Sample) {
    network.waiting = items.encoded.block();
    network.handle(P, Input::Waiting { slot, item_bytes: items.layout().block_bytes() });
}

fn publish_with_recipe(network: &mut Network, block: &Sample, parity: u32) {
    let recipe = Some(Recipe { blob: blob(7, 32).encoded, parity });
    let (slot, root) = (block.header.slot, block.id().root);
    network.handle(P, Input::Hint { slot, root, recipe, unused_bytes: 0 });
    network.publish(P, block);
}

/// A network in which every draft of `block` needs this much parity.
fn drafting(block: &Sample, need: u32) -> Network {
    let mut network = Network::ready(SIZE);
    network.drafts = vec![(Some(need), Some(block.encoded.clone())); SIZE];
    network
}

fn in_blocks(bytes: u64, block: &Sample) -> f64 {
    bytes as f64 / block.layout().block_bytes() as f64
}

fn asked_for_more(network: &Network, node: usize) -> u64 {
    network.swarm(node).counters().incidents.get(Incident::AskedForMore)
}

fn piece_bytes(network: &Network, node: usize) -> u64 {
    let purposes = [Purpose::Seed, Purpose::Copy, Purpose::Relay, Purpose::Surplus];
    purposes.map(|purpose| network.swarm(node).counters().received_bytes.get(purpose)).iter().sum()
}

fn sent_ahead(network: &Network) -> u64 {
    network.swarm(P).status().ahead.iter().map(|slot| slot.sent_bytes).sum()
}

#[test]
fn items_reach_everybody_once_with_no_verdict_and_no_custody() {
    let mut network = Network::ready(SIZE);
    let items = blob(1, 3 * K);
    send_ahead(&mut network, SLOT + 1, &items);
    network.run(ms(4000));
    assert!(network.waiting.is_empty() && network.items[2].len() > 2);
    for node in RECEIVERS {
        let (slots, mut blobs): (Vec<_>, Vec<_>) = network.items[node].iter().cloned().unzip();
        assert!(slots.iter().all(|&slot| slot == SLOT + 1));
        // A small blob may overtake a large one.
        let all = items.encoded.block();
        blobs.sort_by_cached_key(|blob| all.windows(32).position(|at| blob.starts_with(at)));
        assert!(blobs.concat() == all);
        assert!(network.events[node].is_empty() && network.disks[node].is_empty());
        assert!(network.swarm(node).status().blocks.is_empty());
    }
    assert!(in_blocks(sent_ahead(&network), &items) < 1.3, "it seeds no parity to spare");
}

#[test]
fn a_client_that_asks_for_a_blobs_name_gets_nothing() {
    let mut network = Network::ready(SIZE);
    let items = blob(1, K);
    send_ahead(&mut network, SLOT, &items);
    let has_come = (0..40).any(|_| {
        network.run(ms(100));
        !network.items[2].is_empty()
    });
    assert!(has_come);
    let (config, (_, bytes)) = (config(PROPOSER), network.items[2][0].clone());
    let commitment = swell_codec::encode(bytes).unwrap().commitment();
    let header = BlobHeader::sign(&config.chain, &config.key, SLOT, commitment, Content::Items);
    for root in [header.id().root, commitment.root()] {
        assert!(network.fetch_root(2, root).is_none());
    }
}

#[test]
fn items_that_nobody_confirms_leave_enough_of_the_cap_to_send_their_block() {
    let mut network = Network::ready(SIZE);
    network.loses_confirmations = true;
    network.sent_bytes.fill(0);
    send_ahead(&mut network, SLOT + 1, &blob(1, 8 * K));
    network.run(ms(6000));
    let block = Sample::new(SLOT + 1, 8 * K);
    assert!((0.1..0.35).contains(&in_blocks(sent_ahead(&network), &block)));
    network.begin_slot(SLOT + 1);
    network.publish(P, &block);
    network.run(ms(5900));
    assert!(RECEIVERS.into_iter().all(|node| network.has(node, &block)));
    assert!(in_blocks(network.sent_bytes[P], &block) <= 2.4);
}

#[test]
fn confirmed_items_are_not_sent_again_for_a_later_blob_having_failed() {
    let block = Sample::new(SLOT, 8 * K);
    let mut network = drafting(&block, 0);
    send_ahead(&mut network, SLOT, &blob(1, 6 * K));
    network.run(ms(3500));
    network.loses_confirmations = true;
    send_ahead(&mut network, SLOT, &blob(2, K));
    network.run(ms(2000));
    let before = network.sent_bytes[P];
    publish_with_recipe(&mut network, &block, 0);
    network.run(ms(2000));
    assert!(RECEIVERS.into_iter().all(|node| network.has(node, &block)));
    assert!(in_blocks(network.sent_bytes[P] - before, &block) < 0.6);
}

#[test]
fn a_recipe_that_is_on_its_way_outlasts_its_slot() {
    let block = Sample::new(SLOT, 8 * K);
    let mut network = drafting(&block, 0);
    let recipe = Some(Recipe { blob: blob(7, K).encoded, parity: 0 });
    network.handle(P, Input::Hint { slot: SLOT, root: block.id().root, recipe, unused_bytes: 0 });
    network.publish(P, &block);
    while RECEIVERS
        .into_iter()
        .any(|node| network.swarm(node).catalog.recipe_of(block.id()).is_none())
    {
        network.run(ms(5));
    }
    assert!(!RECEIVERS.into_iter().any(|node| network.has(node, &block)));
    network.begin_slot(SLOT + 5);
    network.run(ms(2000));
    for node in RECEIVERS {
        assert!(network.has(node, &block) && in_blocks(piece_bytes(&network, node), &block) < 0.5);
    }
    network.begin_slot(SLOT + 6);
    assert!(!network.swarm(2).keeps_blobs_of(SLOT));
}

#[test]
fn while_blobs_fail_little_is_risked_on_them_and_the_block_goes_without_its_recipe() {
    let block = Sample::new(SLOT, 8 * K);
    let mut network = drafting(&block, 0);
    network.loses_confirmations = true;
    send_ahead(&mut network, SLOT, &blob(1, 2 * K));
    network.run(ms(1500));
    let before = network.items[2].len();
    send_ahead(&mut network, SLOT, &blob(2, 16 * K));
    network.run(ms(2000));
    let probes = &network.items[2][before..];
    assert!((1..=2).contains(&probes.len()));
    assert!(probes.iter().all(|(_, blob)| blob.len() <= 64 << 10));
    publish_with_recipe(&mut network, &block, 0);
    network.run(ms(2000));
    assert!(RECEIVERS.into_iter().all(|node| network.has(node, &block)));
    assert!(network.swarm(P).catalog.recipe_of(block.id()).is_none());
}

#[test]
fn once_blobs_work_again_one_that_was_never_confirmed_is_replaced_by_parity() {
    let block = Sample::new(SLOT, 8 * K);
    let mut network = drafting(&block, 300);
    network.loses_confirmations = true;
    send_ahead(&mut network, SLOT, &blob(1, 4 * K));
    network.run(ms(1500));
    network.loses_confirmations = false;
    send_ahead(&mut network, SLOT, &blob(2, 4 * K));
    network.run(ms(2000));
    publish_with_recipe(&mut network, &block, 0);
    assert!(network.swarm(P).catalog.recipe_of(block.id()).is_some());
    let asked = Vec::from_iter(RECEIVERS.map(|node| asked_for_more(&network, node)));
    network.run(ms(900));
    assert!(RECEIVERS.into_iter().all(|node| network.has(node, &block)));
    assert!(RECEIVERS.map(|node| asked_for_more(&network, node)).eq(asked));
}

#[test]
fn a_blob_is_not_late_for_having_waited_behind_another_slots_block() {
    let mut cx = World::new(SIZE as u32).cx;
    let mut ahead = crate::ahead::Ahead::new(ms(6000));
    let id = blob(SLOT, 1).id();
    ahead.on_taken(cx.now, SLOT, 1000, cx.now);
    ahead.on_sent(&mut cx, id, (1000, ms(0)), [PeerId(2)].into_iter());
    for _ in 0..4 {
        cx.now += ms(500);
        ahead.tick(&mut cx, |_| None);
    }
    assert!(!ahead.is_failing(cx.now + ms(500), SLOT));
    assert!(ahead.is_failing(cx.now + ms(1500), SLOT));
}

#[test]
fn items_that_could_not_pay_for_their_time_never_leave() {
    let mut network = Network::ready(SIZE);
    send_ahead(&mut network, SLOT + 2, &blob(1, 32));
    network.run(ms(3000));
    assert_eq!((sent_ahead(&network), network.items[2].len()), (0, 0));
    assert!(network.swarm(P).affordable_handshakes().is_some(), "the cap is in force all the same");
}

#[test]
fn unused_items_add_to_the_cap_of_a_block_that_shares_nothing_with_them() {
    let mut network = Network::ready(SIZE);
    send_ahead(&mut network, SLOT, &blob(1, 8 * K));
    network.run(ms(5000));
    assert!(network.waiting.is_empty());
    let block = Sample::new(SLOT, 4 * K);
    let unused_bytes = 8 * blob(0, K).layout().block_bytes();
    let (slot, root) = (SLOT, block.id().root);
    network.handle(P, Input::Hint { slot, root, recipe: None, unused_bytes });
    network.publish(P, &block);
    network.run(ms(2000));
    assert!(RECEIVERS.into_iter().all(|node| network.has(node, &block)));
}

#[test]
fn items_are_refused_out_of_turn_too_early_after_the_block_and_beyond_the_largest_block() {
    let mut network = Network::ready(4);
    let max = config(PROPOSER).max_block_bytes;
    let may =
        |network: &Network, node, slot, bytes| network.swarm(node).may_send_ahead(slot, bytes);
    assert_eq!(may(&network, P, SLOT + 2, max), Ok(()));
    assert_eq!(may(&network, 2, SLOT, 1), Err(AheadError::OutOfTurn(SLOT)));
    for slot in [SLOT - 1, SLOT + 3] {
        assert_eq!(may(&network, P, slot, 1), Err(AheadError::WrongTime { slot, current: SLOT }));
    }
    send_ahead(&mut network, SLOT, &blob(1, 32));
    assert_eq!(may(&network, P, SLOT, max), Err(AheadError::TooMuch { max }));
    network.publish(P, &Sample::new(SLOT, 32));
    assert_eq!(may(&network, P, SLOT, 1), Err(AheadError::Published(SLOT)));
}

#[test]
fn a_recipe_and_a_little_parity_make_a_block_that_is_kept_and_certified_as_any_other() {
    let block = Sample::new(SLOT, 4 * K);
    let mut network = drafting(&block, 100);
    publish_with_recipe(&mut network, &block, 100);
    network.run(ms(4000));
    for node in RECEIVERS {
        assert!(network.has(node, &block));
        assert!(in_blocks(piece_bytes(&network, node), &block) < 0.15);
        assert_eq!(asked_for_more(&network, node), 0);
        assert!(network.disks[node][&block.id()].1.len() >= 4 * K);
    }
    assert!(network.events[P].iter().any(|event| matches!(event, Event::Dispersed(_))));
    let sent = network.swarm(P).block_status(block.id()).sent_bytes;
    assert!(in_blocks(sent, &block) < 0.2 && sent > 140 * 1408, "the recipe counts with its block");
}

#[test]
fn a_node_with_an_empty_cache_gets_the_block_from_its_providers_at_once() {
    for size in [4, SIZE] {
        let block = Sample::new(SLOT, K);
        let mut network = Network::ready(size);
        network.drafts = vec![(Some(20), Some(block.encoded.clone())); size];
        network.drafts[2].0 = Some(K as u32);
        publish_with_recipe(&mut network, &block, 20);
        network.run(ms(900));
        assert!(network.has(2, &block));
        assert_eq!([2, 3].map(|node| asked_for_more(&network, node)), [1, 0]);
    }
}

#[test]
fn if_all_drafts_are_useless_or_false_the_proposer_seeds_the_block_at_once() {
    for need in [None, Some(0), Some(20)] {
        let block = Sample::new(SLOT, K);
        let mut network = Network::ready(SIZE);
        network.drafts = vec![(need, None); SIZE];
        publish_with_recipe(&mut network, &block, 20);
        network.run(ms(900));
        assert!(RECEIVERS.into_iter().all(|node| network.has(node, &block)), "{need:?}");
    }
}

#[test]
fn a_draft_that_gives_another_root_is_no_verdict() {
    let block = Sample::new(SLOT, K);
    let mut network = drafting(&blob(1, K), 0);
    publish_with_recipe(&mut network, &block, 0);
    network.run(ms(900));
    for node in RECEIVERS {
        assert!(network.has(node, &block));
        assert!(
            matches!(network.fetch(node, &block), Some(crate::Answer::Available(bytes)) if bytes == block.encoded.block())
        );
    }
}

#[test]
fn an_inconsistent_root_behind_a_recipe_is_invalid_everywhere() {
    let block = Sample::invalid(SLOT);
    let mut network = Network::ready(SIZE);
    network.drafts = vec![(Some(0), None); SIZE];
    let blob = std::sync::Arc::new(swell_codec::encode(Bytes::from_static(b"false")).unwrap());
    let recipe = Some(Recipe { blob, parity: 0 });
    network.handle(P, Input::Hint { slot: SLOT, root: block.id().root, recipe, unused_bytes: 0 });
    network.publish(P, &block);
    network.run(ms(2000));
    for node in RECEIVERS {
        assert_eq!(pick!(network.events[node], Event::Invalid(id) => *id), [block.id()]);
    }
}

#[test]
fn a_slot_has_room_for_one_recipe_and_for_only_its_own_proposers_items() {
    let mut network = Network::ready(4);
    let block = Sample::new(SLOT, K).header;
    let mut announce = |signer: PeerId, slot, tag: u8, content| {
        let (config, commitment) = (config(signer), header_by(signer, slot, 9, tag).commitment);
        let header = BlobHeader::sign(&config.chain, &config.key, slot, commitment, content);
        network.say(3, 2, Message::AnnounceBlob(tag.into(), header.into()));
        network.run(ms(300));
        let dropped = &network.swarm(2).counters().dropped;
        [Dropped::ExtraBlob, Dropped::FutureHeader].map(|kind| dropped.get(kind))
    };
    assert_eq!(announce(PROPOSER, SLOT, 1, Content::Recipe { block, parity: 0 }), [0, 0]);
    assert_eq!(announce(PROPOSER, SLOT, 2, Content::Recipe { block, parity: 0 }), [1, 0]);
    assert_eq!(announce(PROPOSER, SLOT + 2, 3, Content::Items), [1, 0]);
    assert_eq!(announce(PROPOSER, SLOT + 3, 4, Content::Items), [1, 1]);
    assert_eq!(announce(PeerId(3), SLOT + 1, 5, Content::Items), [1, 2]);
}
