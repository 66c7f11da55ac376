//! Streams: blocks that travel in slices while they are being written.
//!
//! A slice is a blob, as a batch of items is, and the finished block is a plain one. Its recipe says only that it
//! begins with the slices, so a receiver joins them, encodes the whole and compares roots.
//!
//! | module | its part |
//! |---|---|
//! | `outbound` | the bytes of this node's own streams, and which slots they have used |
//! | `inbound` | anybody's slices, for readers and until they make a block |

mod inbound;
mod outbound;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{Encoded, Holes, Layout, Pieces};
use swell_protocol::{
    BlobHeader, Config, Event, Header, Input, Output, Recipe, Slice, Slot, Swarm, live,
};
use swell_recipe::slice::{self, Slices};

pub use self::inbound::Inbound;
pub use self::outbound::{Outbound, Tape};
use super::Hint;
use super::stock::encode;

/// Something for a worker to do. None of it needs the cache.
#[derive(Debug)]
pub enum Work {
    /// Make the blob of a part of this node's own stream.
    Cut(Slot, Slice, Tape),
    /// Expand a compressed slice.
    Unpack(Arc<BlobHeader>, Bytes),
    /// Count the parity chunks that would fill the holes between these slices.
    Measure(Box<Header>, Slices),
    /// Join these slices, fill any holes from the parity chunks, and check the root.
    Join(Box<Header>, Slices, Pieces),
}

/// What came of some [`Work`].
#[derive(Debug)]
pub enum Done {
    /// The slice's blob.
    Cut(Slot, Slice, Arc<Encoded>),
    /// The slice's bytes, unless its blob was malformed.
    Unpacked(Arc<BlobHeader>, Option<Bytes>),
    /// The number of parity chunks.
    Measured(Box<Header>, u32),
    /// The block, if the slices gave its root.
    Joined(Box<Header>, Option<Arc<Encoded>>),
}

impl Work {
    /// Does the work, on the current rayon pool.
    pub fn run(self) -> Done {
        match self {
            Self::Cut(slot, place, tape) => Done::Cut(slot, place, encode(tape.pack(place))),
            Self::Unpack(header, blob) => {
                let len = header.content().slice().map_or(0, |place| place.bytes as usize);
                Done::Unpacked(header, slice::unpack(blob, len).ok())
            }
            Self::Measure(header, slices) => Done::Measured(header, slices.holes().need()),
            Self::Join(header, slices, parity) => {
                let block = slices.draft().finish(&header.commitment, parity);
                Done::Joined(header, block)
            }
        }
    }
}

/// The hint for a block whose first `streamed` bytes have gone as slices. The rest goes as parity.
pub fn ending(layout: Layout, streamed: u64) -> Hint {
    let mut holes = Holes::new(layout);
    holes.add(streamed as usize..layout.block_bytes() as usize);
    Hint::of(Recipe { blob: encode(slice::end(streamed)), parity: holes.need() })
}

/// All of one node's streams.
pub struct Streams {
    /// Its own.
    pub outbound: Outbound,
    /// Everybody's, as they have arrived.
    pub inbound: Inbound,
    work: VecDeque<Work>,
}

/// What [`Streams`] has made of an output of the engine.
pub(super) enum Taken {
    /// The output is for it alone, and may have an answer.
    Yes(Option<Input>),
    No,
}

impl Streams {
    pub(super) fn new(config: &Config) -> Self {
        let (outbound, inbound) = (Outbound::new(config), Inbound::new(config));
        Self { outbound, inbound, work: VecDeque::new() }
    }

    pub(super) fn on_output(&mut self, swarm: &Swarm, output: &Output) -> Taken {
        match output {
            Output::Live(live::Output::Cut(slot, place)) => {
                let tape = self.outbound.tape(*slot);
                self.work.extend(tape.map(|tape| Work::Cut(*slot, *place, tape)));
                Taken::Yes(None)
            }
            Output::Live(live::Output::Slice(header, blob)) => {
                let Some(place) = self.inbound.on_slice(swarm, header) else {
                    return Taken::Yes(None);
                };
                if blob.len() == place.bytes as usize {
                    return Taken::Yes(self.inbound.on_unpacked(swarm, header, blob.clone()));
                }
                self.work.push_back(Work::Unpack(header.clone(), blob.clone()));
                Taken::Yes(None)
            }
            Output::Live(live::Output::Recipe(header, recipe)) => match slice::parse_end(recipe) {
                Some(streamed) => Taken::Yes(self.inbound.on_end(swarm, header, streamed)),
                None => Taken::No,
            },
            Output::Live(live::Output::Mend(id, parity)) if self.inbound.on_parity(*id, parity) => {
                Taken::Yes(None)
            }
            Output::Event(Event::Announced(header, _)) => {
                self.outbound.on_header(swarm, header);
                self.inbound.on_header(swarm, header);
                Taken::No
            }
            Output::Event(Event::Available(id, _) | Event::Invalid(id)) => {
                self.inbound.on_verdict(*id);
                Taken::No
            }
            _ => Taken::No,
        }
    }

    pub(super) fn on_done(&mut self, swarm: &Swarm, done: Done) -> Option<Input> {
        match done {
            Done::Cut(slot, place, blob) => Some(live::Input::Slice(slot, place, blob).into()),
            Done::Unpacked(header, bytes) => self.inbound.on_unpacked(swarm, &header, bytes?),
            Done::Measured(header, need) => self.inbound.on_measured(&header, need),
            Done::Joined(header, block) => {
                self.inbound.on_joined(&header);
                Some(live::Input::Assembled(header.id(), block).into())
            }
        }
    }

    pub(super) fn poll(&mut self, swarm: &Swarm) -> Option<Work> {
        self.work.pop_front().or_else(|| self.inbound.poll(swarm))
    }
}
