//! Evidence that a root is the root of no block.
//!
//! Evidence is not a claim to be believed. It is `k` chunks with their proofs, from which anyone can
//! reach the verdict again with no network, no keys and no trust in whoever wrote it down. It shows
//! that a *root* is invalid; the proposer's signature on that root shows who is to blame.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};

use crate::{Commitment, Pieces, Rejected, TooFew, TooLarge, Verdict, hash::HASH_BYTES, rebuild};

/// Opens the serialised form, and names its version.
const MAGIC: &[u8] = b"swell evidence 1";

/// Exactly `k` chunks of a root, which do not rebuild to that root.
#[derive(Clone, PartialEq, Eq)]
pub struct Evidence {
    commitment: Commitment,
    pieces: Pieces,
}

/// Why some bytes are not evidence against a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEvidence {
    /// The bytes do not follow the format.
    #[error("this is not Swell evidence, or it was cut short or added to: fetch it again")]
    Malformed,
    /// The commitment claims a length that no block may have.
    #[error("the evidence claims a block of {} bytes, which is over the limit", .0.bytes)]
    TooLarge(#[from] TooLarge),
    /// A chunk or its proof does not belong to the root.
    #[error("the evidence is forged or damaged at chunk {index}: {why}")]
    Forged {
        /// The chunk at fault.
        index: u32,
        /// What is wrong with it or with its proof.
        why: Rejected,
    },
    /// The chunks rebuild to a good block.
    #[error("the evidence shows nothing wrong: its chunks rebuild a valid block")]
    BlockIsValid,
}

impl Evidence {
    /// `pieces` must hold exactly `k` chunks, in order of index.
    pub(crate) fn new(commitment: Commitment, pieces: Pieces) -> Self {
        Self { commitment, pieces }
    }

    /// The commitment that is invalid.
    pub fn commitment(&self) -> Commitment {
        self.commitment
    }

    /// The `k` chunks and the proofs of their groups, both in ascending order.
    pub fn pieces(&self) -> &Pieces {
        &self.pieces
    }

    /// The evidence as a file, a few per cent longer than the block would have been.
    pub fn to_bytes(&self) -> Bytes {
        let layout = self.commitment.layout();
        let mut out = Vec::with_capacity(
            MAGIC.len()
                + size_of::<u64>()
                + HASH_BYTES
                + self.pieces.proofs.len() * layout.proof_bytes()
                + self.pieces.chunks.len() * (size_of::<u32>() + layout.chunk_bytes()),
        );
        out.put_slice(MAGIC);
        out.put_u64_le(layout.block_bytes());
        out.put_slice(&self.commitment.tree());
        for group in self.pieces.chunks.chunk_by(|a, b| a.proof().group() == b.proof().group()) {
            for (nth, chunk) in group.iter().enumerate() {
                out.put_u32_le(chunk.index());
                if nth == 0 {
                    out.put_slice(chunk.proof().bytes());
                }
                out.put_slice(chunk.bytes());
            }
        }
        out.into()
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote, checks every piece and reaches the verdict
    /// again. The caller should then compare the commitment's root with the one that it cares about.
    pub fn verify(bytes: impl Into<Bytes>) -> Result<Self, BadEvidence> {
        let (commitment, pieces) = parse(bytes.into())?;
        match rebuild(&commitment, pieces) {
            Ok(Verdict::Invalid(evidence)) => Ok(std::sync::Arc::unwrap_or_clone(evidence)),
            Ok(Verdict::Available(_)) => Err(BadEvidence::BlockIsValid),
            Err(TooFew { .. }) => Err(BadEvidence::Malformed),
        }
    }
}

impl fmt::Debug for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Evidence").field(&self.commitment).finish()
    }
}

fn parse(mut rest: Bytes) -> Result<(Commitment, Pieces), BadEvidence> {
    let mut take =
        |len| if rest.len() < len { Err(BadEvidence::Malformed) } else { Ok(rest.split_to(len)) };
    if take(MAGIC.len())? != MAGIC {
        return Err(BadEvidence::Malformed);
    }
    let len = take(size_of::<u64>())?.get_u64_le();
    let mut tree = [0; HASH_BYTES];
    take(HASH_BYTES)?.copy_to_slice(&mut tree);
    let commitment = Commitment::new(len, tree)?;
    let layout = commitment.layout();

    let mut pieces = Pieces::default();
    for _ in 0..layout.k() {
        let index = take(size_of::<u32>())?.get_u32_le();
        let forged = |why| BadEvidence::Forged { index, why };
        let group = layout.group_of(index);
        let proof = match pieces.chunks.last() {
            Some(last) if index <= last.index() => return Err(BadEvidence::Malformed),
            Some(last) if group == last.proof().group() => last.proof().clone(),
            _ => {
                let bytes = take(layout.proof_bytes_of(group))?;
                commitment.check_proof(group, bytes).map_err(forged)?
            }
        };
        pieces.chunks.push(proof.check_chunk(index, take(layout.chunk_bytes())?).map_err(forged)?);
    }
    if rest.is_empty() { Ok((commitment, pieces)) } else { Err(BadEvidence::Malformed) }
}
