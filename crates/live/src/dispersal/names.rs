//! Signers' word on the validator set that they go by, for receipts that pass through a collector.
//!
//! A proposer that lacks a later set must not count those who have it. Its links tell it so themselves. Any
//! other signer, or one for which that set has ended, *names* its set in a second statement, which a collector can drop but cannot change. The
//! receipt stays as it is, so certificates do too, and an earlier release skips the names.

use bytes::{Buf, BufMut, Bytes};
use swell_codec::Root;

use crate::wire::Message;
use crate::{BlockId, ChainId, Config, Epoch, PublicKey, Signature, Slot};

/// The tag of its optional message, which goes before the receipts that it is about.
pub(crate) const NAMES: u8 = 151;
const HEAD_BYTES: usize = 56;
const ENTRY_BYTES: usize = 96;

/// The first slot and the fingerprint of an epoch.
pub(crate) type SetName = (Slot, u64);

/// Some signers that all have one set for a block's slot.
#[derive(Clone, Debug)]
pub(crate) struct Names {
    pub block: BlockId,
    pub set: SetName,
    /// [`Message::MAX_BATCH`] at most.
    pub signatures: Vec<(PublicKey, Signature)>,
}

impl Names {
    pub fn sign(config: &Config, block: BlockId, epoch: &Epoch) -> Self {
        Self::sign_name(config, block, (epoch.first_slot(), epoch.fingerprint()))
    }

    pub fn sign_name(config: &Config, block: BlockId, set: SetName) -> Self {
        let signature = config.key.sign(&statement(&config.chain, block, set));
        Self { block, set, signatures: vec![(config.key.public(), signature)] }
    }

    pub fn is_valid(&self, chain: &ChainId, (signer, signature): &(PublicKey, Signature)) -> bool {
        signer.signed(&statement(chain, self.block, self.set), signature)
    }

    pub fn message(&self) -> Message {
        self.message_with_tag(NAMES)
    }

    pub fn message_with_tag(&self, tag: u8) -> Message {
        let mut bytes = self.block.slot.to_be_bytes().to_vec();
        bytes.put_slice(self.block.root.as_bytes());
        bytes.put_u64(self.set.0);
        bytes.put_u64(self.set.1);
        for (signer, signature) in &self.signatures {
            bytes.put_slice(&signer.0);
            bytes.put_slice(&signature.0);
        }
        Message::Optional(tag, bytes.into())
    }

    /// It checks no signature.
    pub fn read(mut bytes: Bytes) -> Option<Self> {
        let (block, count) = (Self::block_of(&bytes)?, Self::count(&bytes));
        bytes.advance(40);
        let set = (bytes.try_get_u64().ok()?, bytes.try_get_u64().ok()?);
        let entry = |entry: &[u8; ENTRY_BYTES]| {
            Some((PublicKey(*entry.first_chunk()?), Signature(*entry.last_chunk()?)))
        };
        let signatures = bytes.as_chunks().0.iter().take(count).filter_map(entry).collect();
        Some(Self { block, set, signatures })
    }

    pub fn block_of(bytes: &[u8]) -> Option<BlockId> {
        let (slot, rest) = bytes.split_first_chunk()?;
        Some(BlockId {
            slot: Slot::from_be_bytes(*slot),
            root: Root::from_bytes(*rest.first_chunk()?),
        })
    }

    /// How many signatures are read from a message.
    pub fn count(bytes: &[u8]) -> usize {
        (bytes.len().saturating_sub(HEAD_BYTES) / ENTRY_BYTES).min(Message::MAX_BATCH)
    }
}

fn statement(chain: &ChainId, block: BlockId, (first_slot, print): SetName) -> Vec<u8> {
    let set = [first_slot, print].map(u64::to_be_bytes);
    [&chain.statement(b"swell set", block), set.as_flattened()].concat()
}
