//! Tips: a node's signed word on where the chain stands, for followers that no chain tells.
//!
//! A tip is signed in a domain of its own, and counts for nothing among validators. None is sent unasked.

use bytes::Bytes;

use super::signing::statement;
use super::{Control, List, wire_enum, wire_struct};
use crate::{ChainId, IndexSet, PublicKey, SecretKey, Signature, Slot};

/// The most keys whose tips one link carries.
pub const MAX_SIGNERS: usize = 64;
/// The most slots whose proposers one tip names.
pub const MAX_TURNS: usize = 8;
/// The most validator sets that one signer names.
pub const MAX_SETS: usize = 64;
/// The most tips in one message.
pub const MAX_TIPS: usize = 8;
/// A set is sent in parts of this length, and so many answer one request.
pub const PART_BYTES: usize = 4096;
/// See [`PART_BYTES`].
pub const PARTS_PER_FETCH: usize = 8;

wire_struct! {
    /// The proposers that a chain has named for one slot.
    pub struct Turn {
        /// The slot.
        pub slot: Slot,
        /// The first slot of its validator set.
        pub set: Slot,
        /// The proposers' positions in that set.
        pub positions: IndexSet,
    }
}

wire_struct! {
    /// Names one validator set.
    #[derive(Copy)]
    pub struct SetName {
        /// Where it begins.
        pub first_slot: Slot,
        /// The hash of all that nodes must agree on. It leaves out addresses, which may differ with the caller.
        pub fingerprint: [u8; 32],
        /// The BLAKE3 hash of the signer's own copy, in JSON.
        pub copy: [u8; 32],
        /// That copy's length.
        pub bytes: u32,
    }
}

wire_enum! {
    /// What a tip says.
    pub enum Saying {
        /// The slot that the signer's chain has told it, if any, and the latest proposers. `sets` is the `time_ms` of
        /// the signer's tip of sets that goes with this one.
        0 => Slots { slot: Option<Slot>, turns: List<Turn, MAX_TURNS>, sets: u64 },
        /// The signer's newest validator sets.
        1 => Sets { sets: List<SetName, MAX_SETS> },
    }
}

wire_struct! {
    /// A tip, whose signature is unchecked.
    pub struct Tip {
        /// What it says.
        pub saying: Saying,
        /// A validator or a follower.
        pub signer: PublicKey,
        /// The signer's wall clock. It only orders that signer's tips.
        pub time_ms: u64,
        /// Of the chain and all the fields above.
        pub signature: Signature,
    }
}

impl Tip {
    /// Signs a tip.
    pub fn sign(chain: &ChainId, key: &SecretKey, time_ms: u64, saying: Saying) -> Self {
        let signer = key.public();
        let signature = key.sign(&Self::statement(chain, signer, time_ms, &saying));
        Self { saying, signer, time_ms, signature }
    }

    /// True if the key that it names has signed it for this chain.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        let statement = Self::statement(chain, self.signer, self.time_ms, &self.saying);
        self.signer.signed(&statement, &self.signature)
    }

    fn statement(chain: &ChainId, signer: PublicKey, time_ms: u64, saying: &Saying) -> Vec<u8> {
        statement(b"swell tip", chain, &(saying.clone(), (signer, time_ms)))
    }
}

wire_enum! {
    /// A message about tips.
    pub enum Tips {
        /// Send me the tips of these keys from now on, and of no others.
        0 => Want { signers: List<PublicKey, MAX_SIGNERS> },
        /// Tips that were asked for.
        1 => Latest { tips: List<Tip, MAX_TIPS> },
        /// From a follower: send me your copy of this set, from this offset on.
        2 => Fetch { fingerprint: [u8; 32], offset: u32 },
        /// A part of a copy whose whole length is `total`. That is zero if the sender has none.
        3 => Part { fingerprint: [u8; 32], offset: u32, total: u32, bytes: Bytes },
        /// From a follower: which set did this slot have?
        4 => Which { slot: Slot },
        /// The answer, if the sender is sure of one. Its copy can then be fetched for a time.
        5 => InForce { slot: Slot, set: Option<SetName> },
    }
}

impl Tips {
    /// See [`Control::price`].
    pub fn price(&self) -> usize {
        match self {
            Self::Want { .. } => 4,
            Self::Latest { tips } => tips.0.len().div_ceil(4).max(1),
            Self::Fetch { .. } => PARTS_PER_FETCH,
            Self::Part { .. } | Self::Which { .. } | Self::InForce { .. } => 1,
        }
    }
}

impl From<Tips> for Control {
    fn from(message: Tips) -> Self {
        Self::Tips { message }
    }
}
