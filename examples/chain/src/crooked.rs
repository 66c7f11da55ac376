//! A validator that commits to chunks which encode no block.
//!
//! Only one parity chunk is wrong. The data chunks are a perfectly good block with the right
//! parent, so a node that decoded them and looked no further would vote for it.

use std::sync::Arc;

use bytes::Bytes;
use swell_codec::Encoded;
use swell_protocol::wire::Packet;
use swell_protocol::{Engine, Input, Output, PeerId, Swarm, Time};

/// What it sends in the place of a block.
pub fn encode(block: Bytes) -> Encoded {
    let honest = swell_codec::encode(block).expect("the node has taken this block");
    let layout = honest.commitment().layout();
    let mut chunks: Vec<_> = (0..layout.n()).map(|i| honest.chunk(i).bytes().clone()).collect();
    let parity = chunks.last_mut().expect("every block has chunks");
    *parity = parity.iter().map(|byte| !byte).collect();
    Encoded::commit_unchecked(layout.block_bytes(), chunks).expect("the layout is unchanged")
}

/// An honest swarm, whose blocks are swapped on their way in.
pub struct Crooked(pub Swarm);

impl Engine for Crooked {
    fn handle(&mut self, now: Time, input: Input) {
        let input = match input {
            Input::Publish(slot, honest) => Input::Publish(slot, Arc::new(encode(honest.block()))),
            input => input,
        };
        self.0.handle(now, input);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.0.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }

    fn deadline(&self) -> Time {
        self.0.deadline()
    }

    fn swarm(&self) -> &Swarm {
        &self.0
    }
}
