//! The messages with which a peer takes a block from a process on standby. That process has no link, so they travel
//! on a connection that is set aside, one in a datagram. Any of them may be lost.

use bytes::Bytes;
use swell_codec::{Commitment, Root};

use super::wire_enum;
use crate::{IndexSet, Term};

wire_enum! {
    /// A message between a process on standby and a peer.
    pub enum Spare {
        /// Asks if the process on standby has this block.
        0x70 => Ask { root: Root },
        /// The answer to `Ask`, if it is yes: it has the first k chunks, and owes them for this term.
        0x71 => Has { commitment: Commitment, term: Term },
        /// Asks for these chunks, and their proofs.
        0x72 => Want { root: Root, chunks: IndexSet },
        /// A proof of the block that was last wanted.
        0x73 => Proof { group: u32, bytes: Bytes },
        /// A chunk of that block.
        0x74 => Chunk { index: u32, bytes: Bytes },
    }
}
