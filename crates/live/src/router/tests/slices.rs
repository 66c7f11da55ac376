//! A node that is behind does not get a stream's bytes twice, as slices and as chunks of their block.

use std::sync::Arc;

use super::node::News;
use super::scripted::{ALIAS, Scripted};
use crate::fixture::*;
use crate::wire::{Hop, Message};
use crate::{BlobHeader, BlockId, Config, Content, Input, PeerId, Slice};

const K: u32 = 256;

/// A node that has the headers of a stream's only slice, of its block and of its recipe.
struct Receiver {
    node: Scripted,
    provider: PeerId,
    block: Sample,
    slice: BlockId,
    unsent: Vec<u32>,
}

impl Receiver {
    fn new() -> Self {
        let own = Config { slot_duration: ms(500), slots_follow_clock: false, ..config(ME) };
        let mut node = Scripted::with(own, epoch(validators(0..16)), SLOT).settled();
        let block = Sample::new(SLOT, K as usize);
        let (lane, config) = (node.far_lane(), config(proposer_of(SLOT)));
        let provider = node.provider(lane).unwrap();
        let sign = |blob: &Sample, content| {
            let commitment = blob.header.commitment;
            Arc::new(BlobHeader::sign(&config.chain, &config.key, SLOT, commitment, content))
        };
        let place = Slice { offset: 0, bytes: block.layout().block_bytes() as u32 };
        let slice = sign(&block, Content::Slice(place));
        let recipe = sign(&Sample::new(1, 32), Content::Recipe { block: block.header, parity: 0 });
        node.say(provider, Message::AnnounceBlob(ALIAS, slice.clone()));
        node.say(provider, Message::AnnounceBlob(ALIAS + 1, recipe));
        let unsent = node.lane_chunks(lane, &block).iter().collect();
        Self { node, provider, block, slice: slice.id(), unsent }
    }

    /// The slice gains 50 chunks a second for this long.
    fn receive_slowly(&mut self, millis: u64) {
        for _ in 0..millis / 20 {
            let index = self.unsent.pop().unwrap();
            self.node.send_chunks(self.provider, &self.block, &set(index..index + 1), Hop::Relay);
            self.node.run(ms(20));
        }
    }

    fn has_said(&self, message: Message) -> bool {
        !self.node.seen.told(|it| *it == message).is_empty()
    }
}

#[test]
fn parity_for_a_slice_is_asked_for_only_once_the_slice_has_stopped_coming() {
    let mut receiver = Receiver::new();
    let id = receiver.block.id();
    receiver.receive_slowly(300);
    receiver.node.handle(Input::Drafted(id, Some(K)));
    receiver.receive_slowly(1400);
    assert!(!receiver.has_said(Message::More(id)));
    receiver.node.run(ms(1000));
    assert!(receiver.has_said(Message::More(id)));
}

#[test]
fn slices_are_stopped_once_their_block_is_fetched_as_an_old_one() {
    let mut receiver = Receiver::new();
    receiver.receive_slowly(200);
    assert!(!receiver.has_said(Message::Stop(receiver.slice)));
    // The process is paused, and wakes as a long block comes.
    receiver.node.now += ms(1600);
    receiver.node.handle(News::Slot(SLOT + 1));
    let header = Sample::new(SLOT + 1, 32 * K as usize).header;
    receiver.node.say(receiver.provider, Message::Announce(ALIAS + 2, Box::new(header)));
    receiver.receive_slowly(600);
    assert!(receiver.has_said(Message::Stop(receiver.slice)));
}
