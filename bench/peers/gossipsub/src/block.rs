//! A block as messages. Each starts with the block's number and the piece's index.

use std::collections::VecDeque;

/// The header is also the message's identifier, which keeps IHAVE and IDONTWANT short.
pub const HEADER_BYTES: usize = 8;

pub fn split(block: u32, bytes: &[u8], piece_bytes: usize) -> VecDeque<Vec<u8>> {
    let message =
        |(piece, index)| [&block.to_le_bytes(), &u32::to_le_bytes(index)[..], piece].concat();
    bytes.chunks(piece_bytes).zip(0..).map(message).collect()
}

pub fn block_number(message: &[u8]) -> u32 {
    u32::from_le_bytes(message[..4].try_into().expect("four bytes"))
}

pub fn piece_index(message: &[u8]) -> usize {
    u32::from_le_bytes(message[4..HEADER_BYTES].try_into().expect("four bytes")) as usize
}

/// The pieces of one block, as they arrive.
pub struct Assembly {
    bytes: Vec<u8>,
    piece_bytes: usize,
    missing: Vec<bool>,
    missing_count: usize,
}

impl Assembly {
    pub fn new(size_bytes: usize, piece_bytes: usize) -> Self {
        let missing_count = size_bytes.div_ceil(piece_bytes);
        let (bytes, missing) = (vec![0; size_bytes], vec![true; missing_count]);
        Self { bytes, piece_bytes, missing, missing_count }
    }

    /// Takes in a message that the proposer signed, and says whether it was the last one needed.
    pub fn completed_by(&mut self, message: &[u8]) -> bool {
        let (index, piece) = (piece_index(message), &message[HEADER_BYTES..]);
        if !std::mem::take(&mut self.missing[index]) {
            return false;
        }
        self.bytes[index * self.piece_bytes..][..piece.len()].copy_from_slice(piece);
        self.missing_count -= 1;
        self.missing_count == 0
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}
