//! The proposer's signed statement that a root is its block for a slot.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use swell_codec::{Commitment, Root};

use crate::{Epoch, PublicKey, SecretKey, Signature};

/// The version that every signature binds. Signed statements are relayed and kept on disk, so they
/// outlive connections and upgrades, and this must not follow the wire's versions.
const STATEMENT_VERSION: u8 = 1;

/// A slot's number.
pub type Slot = u64;

/// The hash of a chain's name. Nothing signed for one chain is valid on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainId(pub [u8; 32]);

impl ChainId {
    /// The chain with this name.
    pub fn named(name: &str) -> Self {
        Self(blake3::derive_key("swell 1 chain", name.as_bytes()))
    }

    /// The start of every signed statement: its kind, the version, the chain, the slot and the root.
    pub fn statement(&self, kind: &[u8], block: BlockId) -> Vec<u8> {
        [kind, &[0, STATEMENT_VERSION], &self.0, &block.slot.to_be_bytes(), block.root.as_bytes()]
            .concat()
    }
}

/// One publication. The same bytes in two slots, or from two proposers, share a root but are two blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// When it was published.
    pub slot: Slot,
    /// Who published it. A block that has no header has a key of zeros.
    pub proposer: PublicKey,
    /// What was published.
    pub root: Root,
}

impl BlockId {
    /// The name of a root's chunks, whichever slots it was published for. Old blocks move under it.
    pub fn of_root(root: Root) -> Self {
        Self::unsigned(Slot::MAX, root)
    }

    /// The name of a root that is kept for `slot` without a proposer's header.
    pub fn unsigned(slot: Slot, root: Root) -> Self {
        Self { slot, proposer: PublicKey([0; 32]), root }
    }

    /// The range of the ids of all blocks in these slots.
    pub fn in_slots(slots: RangeInclusive<Slot>) -> RangeInclusive<Self> {
        let edge = |slot, byte| Self {
            slot,
            proposer: PublicKey([byte; 32]),
            root: Root::from_bytes([byte; 32]),
        };
        edge(*slots.start(), 0)..=edge(*slots.end(), u8::MAX)
    }

    /// The range of the ids that have this block's slot and proposer, whatever their roots.
    pub fn same_turn(self) -> RangeInclusive<Self> {
        let edge = |byte| Self { root: Root::from_bytes([byte; 32]), ..self };
        edge(0)..=edge(u8::MAX)
    }
}

/// A block's commitment, with a signature that has yet to be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Header {
    /// The slot that it claims.
    pub slot: Slot,
    /// The length and the Merkle root, from which the root follows.
    pub commitment: Commitment,
    /// The key that signed it. Whether that key has the slot depends on the schedule.
    pub proposer: PublicKey,
    /// By `proposer`, over the version, the chain, the slot and the root.
    pub signature: Signature,
}

const KIND: &[u8] = b"swell header";

impl Header {
    /// Signs a header. Signing two for one slot is equivocation.
    pub fn sign(chain: &ChainId, key: &SecretKey, slot: Slot, commitment: Commitment) -> Self {
        let id = BlockId { slot, proposer: key.public(), root: commitment.root() };
        let signature = key.sign(&chain.statement(KIND, id));
        Self { slot, commitment, proposer: id.proposer, signature }
    }

    /// Whether `proposer` signed this header for `chain`.
    pub fn is_signed_by(&self, chain: &ChainId, proposer: &PublicKey) -> bool {
        self.proposer == *proposer
            && proposer.signed(&chain.statement(KIND, self.id()), &self.signature)
    }

    /// True if the key that it names has signed it for `chain`, and may propose in its slot by `epoch`.
    pub fn is_in_turn(&self, chain: &ChainId, epoch: &Epoch) -> bool {
        epoch.may_propose(self.slot, &self.proposer) && self.is_signed_by(chain, &self.proposer)
    }

    /// The block that it announces.
    pub fn id(&self) -> BlockId {
        BlockId { slot: self.slot, proposer: self.proposer, root: self.commitment.root() }
    }
}

/// A header in JSON.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    slot: Slot,
    root: Root,
    block_bytes: u64,
    #[serde(with = "hex")]
    tree: [u8; 32],
    proposer: PublicKey,
    signature: Signature,
}

impl From<Header> for Written {
    fn from(Header { slot, commitment, proposer, signature }: Header) -> Self {
        let block_bytes = commitment.layout().block_bytes();
        Self {
            slot,
            root: commitment.root(),
            block_bytes,
            tree: commitment.tree(),
            proposer,
            signature,
        }
    }
}

impl TryFrom<Written> for Header {
    type Error = &'static str;

    fn try_from(written: Written) -> Result<Self, Self::Error> {
        Commitment::new(written.block_bytes, written.tree)
            .ok()
            .filter(|commitment| commitment.root() == written.root)
            .map(|commitment| Self {
                slot: written.slot,
                commitment,
                proposer: written.proposer,
                signature: written.signature,
            })
            .ok_or("the header's root does not follow from its length and tree")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Do not change these bytes for a new wire version. Nodes relay the headers that they stored
    /// before an upgrade, and would be banned for forgery.
    #[test]
    fn a_statement_has_version_1_whatever_the_wire_has() {
        let root = swell_codec::encode(vec![1].into()).unwrap().commitment().root();
        let statement = ChainId([7; 32]).statement(b"kind", BlockId::unsigned(2, root));
        let expected = [&b"kind\x00\x01"[..], &[7; 32], &2u64.to_be_bytes(), root.as_bytes()];
        assert_eq!(statement, expected.concat());
    }
}
