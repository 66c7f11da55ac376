//! What a new epoch changes, and what is forgotten as slots pass.

use crate::router::tests::node::News;
use std::time::Duration;

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Hop, Message};
use crate::{Config, RETAINED_SLOTS, Slot};

const MUCH_LATER: Slot = SLOT + RETAINED_SLOTS + 10;

/// The default retention's ten minutes, two slots of leeway, and the second between two reviews.
pub(super) const DEFAULT_LEASE: Duration = Duration::from_secs(600 + 12 + 1);

/// Runs a test on two nodes that trust their chain's slots, with what tells each a later one. The first
/// counts its retention in slots, and so deletes at once. The second has the default, and waits that out.
fn trusting(size: u32, test: impl Fn(Scripted, &dyn Fn(&mut Scripted, Slot))) {
    for (retained_slots, lease) in [(Some(100), None), (None, Some(DEFAULT_LEASE))] {
        let config = Config { slots_follow_clock: false, retained_slots, ..config(ME) };
        let node = Scripted::with(config, epoch(validators(0..size)), SLOT).settled();
        test(node, &|node, slot| {
            node.handle(News::Slot(slot));
            lease.into_iter().for_each(|lease| node.run(lease));
        });
    }
}

fn receive(node: &mut Scripted, block: &Sample) {
    let seen = node.during(ms(100), |node| {
        node.announce(PROPOSER, block);
        node.send_chunks(PROPOSER, block, &set(0..32), Hop::Seed);
    });
    assert!(seen.has(block));
}

#[test]
fn a_late_epoch_takes_a_slot_from_the_block_that_was_announced_for_it() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT + 1, 32));
    let blocks = |node: &Scripted| node.swarm().catalog.blocks_of(block.id()).count();
    node.announce(PROPOSER, &block);
    assert_eq!(blocks(&node), 1);
    node.add_epoch(SLOT + 1, 4, crate::PeerId(2));
    assert_eq!(blocks(&node), 0);
}

#[test]
fn what_was_sent_for_a_stored_block_stays_on_the_books_when_it_leaves_memory() {
    let config = Config { slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let block = Sample::new(SLOT, 32);
    receive(&mut node, &block);
    node.handle(News::Slot(SLOT + 9));
    node.run(ms(61_000));
    assert!(node.swarm().catalog.get(block.id()).is_none());
    assert!(node.swarm().egress.closed_bytes(block.id()) > 0);
}

/// An account shows from outside only when its alias is used again, 65,536 blocks later.
#[test]
fn the_account_of_a_deleted_block_is_closed() {
    trusting(4, |mut node, jump| {
        let block = Sample::new(SLOT, 32);
        receive(&mut node, &block);
        let alias = node.swarm().catalog.get(block.id()).unwrap().alias;
        assert!(node.swarm().egress.sent_bytes(alias) > 0);
        jump(&mut node, MUCH_LATER);
        node.run(ms(31_000));
        assert_eq!(node.swarm().egress.sent_bytes(alias), 0);
    });
}

#[test]
fn a_peer_can_use_the_alias_of_a_deleted_block_for_pieces_that_overtake_their_header() {
    trusting(4, |mut node, jump| {
        receive(&mut node, &Sample::new(SLOT, 32));
        jump(&mut node, MUCH_LATER);
        node.run(ms(31_000));
        let block = Sample::new(MUCH_LATER, 32);
        let seen = node.during(ms(100), |node| {
            node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
            node.announce(PROPOSER, &block);
        });
        assert!(seen.has(&block));
    });
}

#[test]
fn nobody_can_subscribe_for_an_epoch_that_has_been_deleted() {
    trusting(16, |mut node, jump| {
        let peer = node.members(node.far_lane())[0];
        node.add_epoch(SLOT + 1, 16, PROPOSER);
        for (slot, accepted) in [(SLOT + 1, true), (MUCH_LATER, false)] {
            jump(&mut node, slot);
            let seen = node.during(ms(100), |node| {
                node.say(peer, Message::Subscribe { epoch: 0, limit: u16::MAX })
            });
            assert!(seen.messages(peer).contains(&Message::Subscribed { epoch: 0, accepted }));
        }
    });
}

#[test]
fn an_unfinished_block_lets_go_of_its_epoch_when_that_is_forgotten() {
    trusting(16, |mut node, jump| {
        node.announce(PROPOSER, &Sample::new(SLOT + 1, 32));
        node.add_epoch(SLOT - 10, 16, PROPOSER);
        jump(&mut node, SLOT + RETAINED_SLOTS);
        assert!(!node.swarm().peers.members.has_epoch(0));
        node.run(ms(100));
        assert_eq!(node.swarm().transfers.arriving().count(), 0);
    });
}

#[test]
fn a_search_for_a_certificate_ends_with_its_validator_set() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    node.add_epoch(SLOT + 1, 4, PROPOSER);
    let wish = crate::Input::WantCertificate(Box::new(block.header), crate::Threshold::TwoThirds);
    node.handle(wish);
    // The process is paused, and a late answer comes before the next housekeeping.
    node.now += ms(2000);
    let now = node.now;
    node.swarm_mut().keep_sets(now, SLOT + 1, None);
    node.say(PROPOSER, Message::Receipts(block.id(), Default::default()));
    assert!(!node.swarm().members().has_epoch(0));
}
