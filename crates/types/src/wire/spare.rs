//! The messages with which a peer takes a block from a process on standby. That process has no link, so they travel
//! on a connection that is set aside, one in a datagram. Any of them may be lost.

use bytes::Bytes;
use swell_codec::{Commitment, Root};

use super::repair::{HEADERS_PER_PAGE, Ranges};
use super::{List, wire_enum};
use crate::{BlockId, Header, IndexSet, Term};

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
        /// Asks for the first headers in the ranges whose digests differ. `id` salts the digests.
        0x75 => Compare { id: u32, ranges: Ranges },
        /// The answer to the `Compare` that began `after` this item. A page that is not full is the last.
        0x76 => Page { after: Option<BlockId>, headers: List<(Header, u64), HEADERS_PER_PAGE> },
    }
}

impl Spare {
    /// True if the message goes to the process on standby.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Ask { .. } | Self::Want { .. } | Self::Compare { .. })
    }
}
