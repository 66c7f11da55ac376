//! Bytes to chunks and back, the commitment that binds them, and the verdict on a block.
//!
//! A block becomes `n = 2k` Reed-Solomon chunks under one Merkle tree. Its [`Root`] depends on its
//! bytes and nothing else. Whoever knows the root can check each chunk as it arrives, and any `k`
//! chunks give the same [`Verdict`]: the block, or [`Evidence`] that the root is that of no block.
//! `docs/commitment.md` specifies every byte. A node that already has most of a block's bytes needs
//! far fewer chunks: see [`Draft`].
//!
//! The crate is pure: no clock, no I/O and no randomness. [`encode`] and [`rebuild()`] take one to
//! three milliseconds a megabyte, spread over the rayon pool that they are called in. Checking or
//! serving a proof or a chunk takes a microsecond or two, and can be done on the network thread.
//!
//! ```
//! use swell_codec::{Commitment, Pieces, Verdict, encode, rebuild};
//!
//! // The proposer encodes, and announces the length and the top of the tree.
//! let sent = encode("a block".into())?;
//! let commitment = Commitment::new(7, sent.commitment().tree())?;
//! let layout = commitment.layout();
//!
//! // A receiver checks what arrives. Here that is the parity, and none of the block itself.
//! let mut pieces = Pieces::default();
//! for group in layout.groups() / 2..layout.groups() {
//!     let proof = commitment.check_proof(group, sent.proof(group).bytes().clone())?;
//!     for index in layout.chunks_of(group) {
//!         pieces.chunks.push(proof.check_chunk(index, sent.chunk(index).bytes().clone())?);
//!     }
//!     pieces.proofs.push(proof);
//! }
//!
//! match rebuild(&commitment, pieces)? {
//!     Verdict::Available(rebuilt) => assert_eq!(rebuilt.block(), "a block"),
//!     Verdict::Invalid(evidence) => panic!("the proposer lied: {evidence:?}"),
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod buffer;
mod cache;
mod code;
mod commitment;
mod draft;
mod early;
mod encoded;
mod encoder;
mod evidence;
mod hash;
mod hashed;
mod layout;
mod loan;
#[cfg(feature = "pinning")]
mod pinned;
mod rebuild;
mod rebuilder;
mod root;
mod tree;

pub use buffer::Buffer;
pub use cache::{PREFETCH_DISTANCE, prefetch};
pub use commitment::{Chunk, Commitment, Pieces, Proof, Rejected};
pub use draft::{Draft, Holes};
pub use early::Written;
pub use encoded::{Encoded, encode};
pub use encoder::Encoder;
pub use evidence::{BadEvidence, Evidence};
pub use hashed::Hashed;
pub use layout::{Layout, MAX_BLOCK_BYTES, PACKET_CHUNK_BYTES, TooLarge};
pub use rebuild::{
    Rebuilding, TooFew, Verdict, is_serial, needs_preparing, prepare, prepare_for_draft, rebuild,
    rebuild_from,
};
pub use rebuilder::Rebuilder;
pub use root::{BadRoot, Root};

/// The least data worth handing to another thread. Splitting a 2 MB block any finer saved a
/// millisecond of waiting and cost a third more processor time.
const MIN_TASK_BYTES: usize = 2 << 20;
