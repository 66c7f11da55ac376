//! Bytes to chunks and back, the commitment that binds them, and the verdict on a block.

mod commitment;
mod encoded;
mod evidence;
mod hash;
mod layout;
mod rebuild;
mod root;
mod tree;

pub use commitment::{Chunk, Commitment, Pieces, Proof, Rejected};
pub use encoded::{Encoded, encode};
pub use evidence::{BadEvidence, Evidence};
pub use layout::{Layout, MAX_BLOCK_BYTES, PACKET_CHUNK_BYTES, TooLarge};
pub use rebuild::{TooFew, Verdict, rebuild};
pub use root::{BadRoot, Root};
