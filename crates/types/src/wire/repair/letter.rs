//! What a node that drains and a validator that it cannot dial tell each other through a relay.

use swell_codec::{Commitment, Root};

use super::ROOTS_PER_MESSAGE;
use crate::wire::{Field, List, wire_enum, wire_struct};
use crate::{ChainId, IndexSet, PublicKey, Term};

wire_enum! {
    /// What a letter says. An offer or a confirmation of no block only shows that its sender is up.
    pub enum Body {
        /// As [`Repair::Offer`](super::Repair::Offer).
        0 => Offer { blocks: List<(Commitment, Term), ROOTS_PER_MESSAGE> },
        /// As [`Repair::Confirm`](super::Repair::Confirm). A restart or a loss at the sender changes `life`, which
        /// takes back all earlier confirmations.
        1 => Confirm { life: u64, blocks: List<(Root, Term), ROOTS_PER_MESSAGE> },
        /// As [`Repair::Challenge`](super::Repair::Challenge).
        2 => Challenge { root: Root, chunks: IndexSet },
        /// As [`Repair::Shown`](super::Repair::Shown).
        3 => Shown { root: Root, digest: [u8; 32] },
        /// As [`Repair::Part`](super::Repair::Part).
        4 => Part { root: Root, chunks: IndexSet },
    }
}

wire_struct! {
    /// A message of a drain, which its sender signs.
    pub struct Letter {
        /// The sender.
        pub from: PublicKey,
        /// The receiver.
        pub to: PublicKey,
        /// The drain's nonce.
        pub nonce: [u8; 16],
        /// The drainer's running time in nanoseconds. An answer repeats the last that has come.
        pub stamp: u64,
        /// What it says.
        pub body: Body,
    }
}

impl Letter {
    /// What the sender signs.
    pub fn signed_bytes(&self, chain: &ChainId) -> Vec<u8> {
        [&b"swell letter\x00\x01"[..], &chain.0, &self.encoded()].concat()
    }
}
