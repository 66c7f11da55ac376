//! The usual ways to put an item's length in front of it.
//!
//! A recipe has each item's length anyway, so a prefix that only repeats it need not be sent. That is
//! a quarter of what a reference would cost. Any other bytes between items are literals.

use std::ops::Deref;

/// How a length is written. The numbers are those on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Framing {
    U32Big = 0,
    /// As in Borsh.
    U32Little = 1,
    /// As in bincode.
    U64Little = 2,
    /// As in Protocol Buffers and BCS.
    Leb128 = 3,
    /// The head of a string in Ethereum's RLP.
    Rlp = 4,
}

/// The bytes that a framing puts before one item.
pub(crate) struct Prefix {
    bytes: [u8; 8],
    len: usize,
}

impl Framing {
    pub const ALL: [Self; 5] =
        [Self::U32Big, Self::U32Little, Self::U64Little, Self::Leb128, Self::Rlp];

    pub fn prefix(self, length: u32) -> Prefix {
        let (little, bits) = (u64::from(length), (length | 1).ilog2() as usize + 1);
        let (word, len) = match self {
            Self::U32Big => (length.swap_bytes().into(), 4),
            Self::U32Little => (little, 4),
            Self::U64Little => (little, 8),
            Self::Leb128 => {
                let len = bits.div_ceil(7);
                let byte = |n| little >> (7 * n) & 0x7f | if n + 1 < len { 0x80 } else { 0 };
                ((0..len).map(|n| byte(n) << (8 * n)).sum(), len)
            }
            Self::Rlp if length < 56 => (0x80 + little, 1),
            Self::Rlp => {
                let len = bits.div_ceil(8);
                let big = u64::from(length.swap_bytes()) >> (8 * (4 - len));
                (big << 8 | (0xb7 + len as u64), 1 + len)
            }
        };
        Prefix { bytes: word.to_le_bytes(), len }
    }
}

impl Deref for Prefix {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

#[cfg(test)]
mod tests {
    use super::Framing::{self, *};

    #[test]
    fn prefixes_are_those_of_their_formats() {
        let cases: [(Framing, u32, &[u8]); 10] = [
            (U32Big, 300, &[0, 0, 1, 44]),
            (U32Little, 300, &[44, 1, 0, 0]),
            (U64Little, 300, &[44, 1, 0, 0, 0, 0, 0, 0]),
            (Leb128, 127, &[127]),
            (Leb128, 300, &[0xac, 2]),
            (Leb128, 1 << 21, &[0x80, 0x80, 0x80, 1]),
            (Rlp, 55, &[0xb7]),
            (Rlp, 56, &[0xb8, 56]),
            (Rlp, 1024, &[0xb9, 4, 0]),
            (Rlp, 0x01_02_03, &[0xba, 1, 2, 3]),
        ];
        for (framing, length, bytes) in cases {
            assert_eq!(&*framing.prefix(length), bytes, "{framing:?} of {length}");
        }
    }
}
