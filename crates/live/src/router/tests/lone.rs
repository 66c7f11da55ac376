//! A node that alone has another's block is to keep its proposer's cap. These are ways in which it might not.

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Hop, Message};
use crate::{BlobHeader, BlockId, Content, IndexSet, PeerId};

const SIZE: u32 = 16;
const K: u32 = 768;

fn others() -> impl Iterator<Item = PeerId> {
    (2..SIZE).map(PeerId)
}

fn recipe_of(block: &Sample, recipe: &Sample) -> BlobHeader {
    let (signer, content) = (config(PROPOSER), Content::Recipe { block: block.header, parity: 20 });
    BlobHeader::sign(&signer.chain, &signer.key, SLOT, recipe.header.commitment, content)
}

/// All that the node has sent, as a share of the cap of a block of over 1 MB.
fn share_of_the_cap(seen: &Seen, block: &Sample) -> f64 {
    let bytes: usize = seen.packets.iter().map(|(_, packet)| packet.wire_bytes()).sum();
    bytes as f64 / (2.4 * block.layout().block_bytes() as f64)
}

fn want(node: &mut Scripted, peer: PeerId, block: BlockId, chunks: IndexSet) {
    node.say(peer, Message::Want { block, proofs: IndexSet::EMPTY, chunks });
}

/// The proposer seeds a block with a recipe, a few chunks after each `pause_ms`. After what happens `meanwhile`,
/// the others look for the block, and ask for what they are offered.
fn standing_in(mut node: Scripted, pause_ms: u64, meanwhile: impl FnOnce(&mut Scripted)) -> f64 {
    let block = Sample::new(SLOT, K as usize);
    let lane = node.lane_chunks(node.my_lane(), &block);
    let seen = node.during(ms(2000), |node| {
        node.announce(PROPOSER, &block);
        node.say(
            PROPOSER,
            Message::AnnounceBlob(999, recipe_of(&block, &Sample::new(7, 32)).into()),
        );
        others().for_each(|peer| node.say(peer, Message::More(block.id())));
        for chunks in Vec::from_iter(lane.iter()).chunks(8).take(12) {
            node.send_chunks(PROPOSER, &block, &chunks.iter().copied().collect(), Hop::Seed);
            node.run(ms(pause_ms));
        }
        node.send_chunks(PROPOSER, &block, &lane, Hop::Seed);
        node.send_chunks(PROPOSER, &block, &set(0..K), Hop::Seed);
        node.run(ms(1200));
        meanwhile(node);
        others().for_each(|peer| node.say(peer, Message::Watch(block.header.into())));
        node.run(ms(50));
        for peer in others() {
            let offers = pick!(node.seen.messages(peer), Message::Holding(_, part) => part.clone());
            want(node, peer, block.id(), offers.last().cloned().unwrap_or_default());
        }
    });
    assert!(seen.has(&block));
    share_of_the_cap(&seen, &block)
}

/// A node whose own trains have ended.
fn measured() -> Scripted {
    let mut node = Scripted::ready(SIZE, SLOT);
    node.run(ms(20_000));
    node
}

#[test]
fn a_lone_holder_sends_no_trains_before_it_stands_in() {
    let without = standing_in(measured(), 0, |_| ());
    assert!((0.6..=1.0).contains(&without), "{without}");
    let ask = Message::WantTrain { kb_per_s: 1000, wait_ms: 0, span_ms: 200 };
    let share = standing_in(measured(), 0, |node| {
        for peer in others().take(5) {
            node.say(peer, ask.clone());
            node.run(ms(200));
        }
    });
    assert!(share <= 1.0, "{share} of the cap with padding, and {without} without");
}

#[test]
fn a_lone_holder_that_is_seeded_slowly_does_not_relay_too_much() {
    let [fast, slow] = [0, 80].map(|pause_ms| {
        let mut node = measured();
        let (epoch, mates) = (node.epoch.first_slot(), node.members(node.my_lane()));
        for peer in others().filter(|peer| !mates.contains(peer)) {
            node.say(peer, Message::Subscribe { epoch, limit: u16::MAX });
        }
        standing_in(node, pause_ms, |_| ())
    });
    assert!(fast <= 1.0, "{fast}");
    assert!(slow <= 1.0, "{slow} of the cap if seeded slowly, and {fast} if not");
}

/// The proposer gives this node alone a recipe that is half as long as its block, and so many `fellows`,
/// each in another lane, give it one chunk. The others then ask for the recipe.
fn serving_a_rare_recipe(fellows: usize) -> f64 {
    let mut node = measured();
    let (block, recipe) = (Sample::new(SLOT, K as usize), Sample::new(7, K as usize / 2));
    let header = recipe_of(&block, &recipe);
    let mine = node.my_lane();
    let lanes = (0..node.epoch.lanes().count()).filter(|&lane| lane != mine);
    let seen = node.during(ms(4000), |node| {
        node.say(PROPOSER, Message::AnnounceBlob(ALIAS, header.clone().into()));
        for lane in lanes.take(fellows) {
            let provider = node.provider(lane);
            let fellow = node.members(lane).into_iter().find(|&it| Some(it) != provider).unwrap();
            let chunk = node.lane_chunks(lane, &recipe).iter().take(1).collect();
            node.say(fellow, Message::AnnounceBlob(ALIAS, header.clone().into()));
            node.send_chunks(fellow, &recipe, &chunk, Hop::Relay);
        }
        node.send_chunks(PROPOSER, &recipe, &set(0..K / 2), Hop::Seed);
        node.run(ms(500));
        others().for_each(|peer| want(node, peer, header.id(), set(0..K / 2)));
    });
    share_of_the_cap(&seen, &block)
}

#[test]
fn fellows_cannot_keep_a_lone_holder_from_rationing_its_recipe() {
    let [alone, helped] = [0, 2].map(serving_a_rare_recipe);
    assert!(alone <= 0.5, "{alone}");
    assert!(helped <= 1.0, "{helped} of the cap beside two fellows, and {alone} with none");
}
