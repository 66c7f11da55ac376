//! Signed promises of custody, and the proof that enough of them make the proposer needless.
//!
//! A receipt is only a validator's word, and up to a third of the stake may lie. So a certificate
//! needs more than a third of the stake, and counts only receipts for enough chunks to rebuild the
//! block alone. Then one signer is honest, and that one is enough. `docs/guarantees.md` has the proof.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::quorum::Weight;
use crate::wire::wire_enum;
use crate::{BlockId, ChainId, Epoch, Header, IndexSet, PeerId, PublicKey, SecretKey, Signature};

/// A validator's word that these chunks are synced to its disk, and will be served for the retention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// Who keeps them.
    pub signer: PublicKey,
    /// Their indexes.
    pub chunks: IndexSet,
    /// Over the version, the chain, the slot, the root and the indexes, and perhaps the [proposer](Binding).
    pub signature: Signature,
}

wire_enum! {
    /// What a receipt says of its block's proposer. The validator set of the block's slot decides.
    #[derive(Copy)]
    pub enum Binding {
        /// Nothing, since the slot has one proposer.
        0 => Slot,
        /// The proposer's key. Otherwise another proposer could sign the same root, and reuse the receipts.
        1 => Proposer,
    }
}

impl Binding {
    /// The binding of receipts in this validator set.
    pub fn of(epoch: &Epoch) -> Self {
        if epoch.has_several_proposers() { Self::Proposer } else { Self::Slot }
    }

    /// Signs a receipt.
    pub fn sign(
        self,
        chain: &ChainId,
        key: &SecretKey,
        block: BlockId,
        chunks: IndexSet,
    ) -> Receipt {
        let signature = key.sign(&self.statement(chain, block, &chunks));
        Receipt { signer: key.public(), chunks, signature }
    }

    /// True if the signer gave this receipt, for chunks that `header`'s block has.
    pub fn verifies(self, receipt: &Receipt, chain: &ChainId, header: &Header) -> bool {
        let Receipt { signer, chunks, signature } = receipt;
        chunks.end() <= header.commitment.layout().n()
            && signer.signed(&self.statement(chain, header.id(), chunks), signature)
    }

    fn statement(self, chain: &ChainId, block: BlockId, chunks: &IndexSet) -> Vec<u8> {
        let mut statement = match self {
            Self::Slot => chain.statement(b"swell receipt", block),
            Self::Proposer => {
                [&chain.statement(b"swell proposer's receipt", block)[..], &block.proposer.0]
                    .concat()
            }
        };
        for run in chunks.runs() {
            statement.extend([run.start.to_be_bytes(), run.end.to_be_bytes()].as_flattened());
        }
        statement
    }
}

impl Receipt {
    /// Signs a receipt for a slot that has one proposer. [`Binding::sign`] signs for any slot.
    pub fn sign(chain: &ChainId, key: &SecretKey, block: BlockId, chunks: IndexSet) -> Self {
        Binding::Slot.sign(chain, key, block, chunks)
    }

    /// Checks a receipt for a slot that has one proposer. [`Binding::verifies`] checks one for any slot.
    pub fn is_valid(&self, chain: &ChainId, header: &Header) -> bool {
        Binding::Slot.verifies(self, chain, header)
    }
}

/// Receipts that show that a block can be rebuilt without its proposer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    /// The block.
    pub header: Header,
    /// Any this many signers may fail or lie, because each one alone can rebuild the block.
    pub margin: u32,
    /// One for each signer, of k chunks or more. The proposer is not among them.
    pub receipts: Vec<Receipt>,
}

/// Why a [`Certificate`] proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCertificate {
    /// The header is forged, or is for another chain or roster.
    #[error("the header is not signed by its slot's proposer; is this the right chain and roster?")]
    Header,
    /// A receipt is forged, repeated, a stranger's or the proposer's own.
    #[error("the receipt of {0} is forged, repeated, or not from another validator of the roster")]
    Receipt(PublicKey),
    /// A receipt is for fewer than k chunks.
    #[error("the receipt of {0} covers too few chunks to rebuild the block")]
    TooFewChunks(PublicKey),
    /// All of the signers could be lying.
    #[error("the signers hold {signed} of the {total} stake, and more than a third is needed")]
    TooLittleStake {
        /// The signers' stake.
        signed: u128,
        /// The epoch's stake.
        total: u128,
    },
    /// An aggregate's signature is not that of its signers, for this block in this validator set.
    #[error("the aggregate is forged, or is for another block or validator set")]
    Aggregate,
    /// The margin is not less than the number of signers that have stake.
    #[error("the receipts do not give the stated margin")]
    Margin,
}

impl Certificate {
    /// The certificate that these receipts make. Leave out those of validators with no stake.
    pub fn new(header: Header, receipts: Vec<Receipt>) -> Self {
        Self { header, margin: receipts.len().saturating_sub(1) as u32, receipts }
    }

    /// The least stake that is more than a third of the epoch's.
    pub fn needed_stake(epoch: &Epoch) -> u128 {
        Weight::least_honest(epoch)
    }

    /// Whether the other validators have enough stake to certify a block of `proposer`.
    pub fn is_obtainable(epoch: &Epoch, proposer: PeerId) -> bool {
        let others = epoch.total_stake() - u128::from(epoch.stake(proposer));
        Weight::of_stake(epoch, others).includes_honest()
    }

    /// The stake of the signers. It means something only if the certificate verifies.
    pub fn signed_stake(&self, epoch: &Epoch) -> u128 {
        self.stakes(epoch).map(u128::from).sum()
    }

    /// Checks every signature, that the signers have enough stake, and the stated margin.
    pub fn verify(&self, chain: &ChainId, epoch: &Epoch) -> Result<(), BadCertificate> {
        self.check(chain, epoch, usize::MAX)
    }

    /// True if a certificate that has been verified also holds in `epoch`, which may have been given late.
    /// All its receipts have one binding, so it checks the signature of only one.
    pub fn still_holds(&self, chain: &ChainId, epoch: &Epoch) -> bool {
        self.check(chain, epoch, 1).is_ok()
    }

    fn check(
        &self,
        chain: &ChainId,
        epoch: &Epoch,
        signatures: usize,
    ) -> Result<(), BadCertificate> {
        if !self.header.is_in_turn(chain, epoch) {
            return Err(BadCertificate::Header);
        }
        let mut seen = BTreeSet::from([self.header.proposer]);
        for (nth, receipt) in self.receipts.iter().enumerate() {
            let counts = epoch.find(&receipt.signer).is_some() && seen.insert(receipt.signer);
            if !counts
                || (nth < signatures && !Binding::of(epoch).verifies(receipt, chain, &self.header))
            {
                return Err(BadCertificate::Receipt(receipt.signer));
            }
            if receipt.chunks.len() < self.header.commitment.layout().k() {
                return Err(BadCertificate::TooFewChunks(receipt.signer));
            }
        }
        let signed = self.signed_stake(epoch);
        if !Weight::of_stake(epoch, signed).includes_honest() {
            return Err(BadCertificate::TooLittleStake { signed, total: epoch.total_stake() });
        }
        let signers = self.stakes(epoch).filter(|&stake| stake > 0).count();
        if (self.margin as usize) < signers { Ok(()) } else { Err(BadCertificate::Margin) }
    }

    fn stakes(&self, epoch: &Epoch) -> impl Iterator<Item = u64> {
        let signers = self.receipts.iter().filter_map(|receipt| epoch.find(&receipt.signer));
        signers.map(|peer| epoch.stake(peer))
    }
}
