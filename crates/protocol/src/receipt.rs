//! Signed promises of custody, and the proof that enough of them make the proposer needless.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swell_codec::Layout;

use crate::{BlockId, ChainId, Epoch, Header, IndexSet, PeerId, PublicKey, SecretKey, Signature};

/// A validator's word that these chunks are synced to its disk, and will be served for 100 slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Who keeps them.
    pub signer: PublicKey,
    /// Their indexes.
    pub chunks: IndexSet,
    /// Over the version, the chain, the slot, the root and the indexes.
    pub signature: Signature,
}

impl Receipt {
    /// Signs a receipt.
    pub fn sign(chain: &ChainId, key: &SecretKey, block: BlockId, chunks: IndexSet) -> Self {
        let signature = key.sign(&statement(chain, block, &chunks));
        Self { signer: key.public(), chunks, signature }
    }

    /// Whether the signer gave this receipt, for chunks that `header`'s block has.
    pub fn is_valid(&self, chain: &ChainId, header: &Header) -> bool {
        self.chunks.end() <= header.commitment.layout().n()
            && self.signer.signed(&statement(chain, header.id(), &self.chunks), &self.signature)
    }
}

fn statement(chain: &ChainId, block: BlockId, chunks: &IndexSet) -> Vec<u8> {
    let mut statement = chain.statement(b"swell receipt", block);
    for run in chunks.runs() {
        statement.extend([run.start.to_be_bytes(), run.end.to_be_bytes()].as_flattened());
    }
    statement
}

/// Receipts that show that a block can be rebuilt without its proposer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The block.
    pub header: Header,
    /// Any this many signers may fail or lie, and the rest still hold k distinct chunks.
    pub margin: u32,
    /// One for each signer. The proposer is not among them.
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
    /// The receipts cover too little.
    #[error("the receipts do not give the stated margin")]
    Margin,
}

impl Certificate {
    /// Checks every signature, and the stated margin.
    pub fn verify(&self, chain: &ChainId, epoch: &Epoch) -> Result<(), BadCertificate> {
        let proposer = epoch
            .proposer(self.header.slot)
            .and_then(|peer| epoch.validator(peer))
            .filter(|proposer| self.header.is_signed_by(chain, &proposer.key))
            .ok_or(BadCertificate::Header)?;
        let mut seen = BTreeSet::from([proposer.key]);
        for receipt in &self.receipts {
            let counts = epoch.find(&receipt.signer).is_some() && seen.insert(receipt.signer);
            if !counts || !receipt.is_valid(chain, &self.header) {
                return Err(BadCertificate::Receipt(receipt.signer));
            }
        }
        let holdings: Vec<_> = self.receipts.iter().map(|receipt| &receipt.chunks).collect();
        let proven = margin(self.header.commitment.layout(), &holdings);
        if proven >= Some(self.margin) { Ok(()) } else { Err(BadCertificate::Margin) }
    }

    /// The margin that a block of `proposer` would have if every other validator signed for it.
    pub fn best_margin(epoch: &Epoch, proposer: PeerId, layout: Layout) -> Option<u32> {
        let lanes = epoch.lanes();
        let custody: Vec<_> = (0..lanes.count()).map(|lane| lanes.custody(lane, layout)).collect();
        let holdings = custody.iter().enumerate().flat_map(|(lane, chunks)| {
            lanes.members(lane).iter().filter(|&&peer| peer != proposer).map(move |_| chunks)
        });
        margin(layout, &holdings.collect::<Vec<_>>())
    }
}

/// How many of these holders can surely be lost with k distinct chunks left; `None` if they do not
/// have k between them.
///
/// The exact answer is a covering problem. This bound charges each of a chunk's `c` holders `1/c`
/// for it. A chunk is lost only with all its holders, so losing some holders loses no more chunks
/// than they were charged together, and the most heavily charged are the worst case.
pub(crate) fn margin(layout: Layout, holdings: &[&IndexSet]) -> Option<u32> {
    /// One chunk, in fixed point. Every small count divides it, so rounding up costs nothing.
    const WHOLE: u64 = 720_720;
    let mut holders = vec![0; layout.n() as usize];
    for index in holdings.iter().flat_map(|chunks| chunks.iter()) {
        holders[index as usize] += 1;
    }
    let distinct = holders.iter().filter(|&&count| count > 0).count() as u64;
    let mut spare = distinct.checked_sub(layout.k().into())? * WHOLE;
    let charge = |chunks: &&IndexSet| -> u64 {
        chunks.iter().map(|index| WHOLE.div_ceil(holders[index as usize])).sum()
    };
    let mut charges: Vec<u64> = holdings.iter().map(charge).collect();
    charges.sort_unstable();
    let mut lost = 0;
    while let Some(left) = charges.pop().and_then(|charge| spare.checked_sub(charge)) {
        (spare, lost) = (left, lost + 1);
    }
    Some(lost)
}
