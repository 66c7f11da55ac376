//! What recipes and batches are made of: numbers, and columns of bytes that may be compressed.
//!
//! Like values go in one column, where they compress best. A column states its length, and a reader
//! checks that against what it expects before it unpacks anything.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

/// For real transactions at 100 Mbps, this gives the least time in all on one to four cores, or nearly.
const LEVEL: i32 = 2;

/// Whether a column compresses is judged from so many samples of this length.
const SAMPLES: usize = 4;
const SAMPLE_BYTES: usize = 4096;

/// Compressing takes as long as sending a few hundredths of the bytes does.
const MAX_USEFUL_RATIO: f64 = 0.95;

/// Each zstd block may ask for new tables, which take as long as unpacking some kB does. So a column
/// may have this many blocks, and one more for each so many bytes. zstd's own are 8 to 128 KiB long.
const FIRST_BLOCKS: usize = 2;
const BYTES_PER_BLOCK: usize = 4096;

/// What a zstd frame begins with (RFC 8878, 3.1.1).
const FRAME_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

thread_local! {
    // Making either costs as much as packing a small column.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A recipe or a batch that no honest proposer makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its proposer sent a malformed recipe or batch: {0}")]
pub struct Malformed(pub(crate) &'static str);

/// Appends a number in LEB128.
pub(crate) fn put_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Appends a column, compressed if that pays.
pub(crate) fn put_column(out: &mut Vec<u8>, bytes: &[u8]) {
    put_sampled_column(out, bytes, may_compress(bytes));
}

fn may_compress(bytes: &[u8]) -> bool {
    bytes.len() <= SAMPLES * SAMPLE_BYTES || ratio(bytes) < 1.0
}

/// The bytes as one zstd frame, if that pays.
pub(crate) fn compressed(bytes: &[u8]) -> Option<Vec<u8>> {
    may_compress(bytes).then(|| shorter_frame(bytes))?
}

fn shorter_frame(bytes: &[u8]) -> Option<Vec<u8>> {
    Some(compress(bytes))
        .filter(|it| it.len() < bytes.len() && check_frame(it, bytes.len()).is_ok())
}

/// Appends a column that has been [sampled](ratio) already.
pub(crate) fn put_sampled_column(out: &mut Vec<u8>, bytes: &[u8], may_compress: bool) {
    let packed = may_compress.then(|| shorter_frame(bytes)).flatten();
    let stored = packed.as_deref().unwrap_or(bytes);
    put_number(out, bytes.len());
    put_number(out, stored.len());
    out.extend_from_slice(stored);
}

/// About what share of `bytes` compressing would leave, or 1 if it is not worth the time.
pub(crate) fn ratio(bytes: &[u8]) -> f64 {
    let parts = bytes.chunks(bytes.len().div_ceil(SAMPLES).max(1));
    let samples = Vec::from_iter(parts.map(|part| &part[..part.len().min(SAMPLE_BYTES)])).concat();
    let ratio = compress(&samples).len() as f64 / samples.len().max(1) as f64;
    if ratio < MAX_USEFUL_RATIO { ratio } else { 1.0 }
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("any bytes can be compressed")
}

/// Checks that `stored` is one zstd frame, with few blocks for the `len` bytes that it unpacks to.
fn check_frame(stored: &[u8], len: usize) -> Result<(), Malformed> {
    let mut reader = Reader(stored);
    let (magic, [flags]) = (reader.array()?, reader.array()?);
    if magic != FRAME_MAGIC {
        return Err(Malformed("a column is not a zstd frame"));
    }
    let one_segment = usize::from(flags >> 5 & 1);
    let size_bytes = [one_segment, 2, 4, 8][usize::from(flags >> 6)];
    let dictionary_bytes = [0, 1, 2, 4][usize::from(flags & 3)];
    reader.bytes(1 - one_segment + dictionary_bytes + size_bytes)?;
    for _ in 0..FIRST_BLOCKS + len / BYTES_PER_BLOCK {
        let [low, middle, high] = reader.array()?;
        let head = u32::from_le_bytes([low, middle, high, 0]) as usize;
        let (is_last, is_one_byte_repeated) = (head & 1 == 1, head >> 1 & 3 == 1);
        reader.bytes(if is_one_byte_repeated { 1 } else { head >> 3 })?;
        if is_last {
            let checksum_bytes = if flags & 4 == 0 { 0 } else { 4 };
            reader.bytes(checksum_bytes)?;
            return reader.end();
        }
    }
    Err(Malformed("a column has too many zstd blocks"))
}

/// Lengths, as a column of their low bytes and one of the rest, which is mostly the same few values.
#[derive(Default)]
pub(crate) struct Lengths {
    low: Vec<u8>,
    high: Vec<u8>,
}

impl Lengths {
    pub fn push(&mut self, length: usize) {
        self.low.push(length as u8);
        put_number(&mut self.high, length >> 8);
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put_column(out, &self.low);
        put_column(out, &self.high);
    }
}

/// A column that has not been unpacked.
#[derive(Clone, Copy)]
pub(crate) struct Column<'a> {
    pub len: usize,
    pub stored: &'a [u8],
}

impl<'a> Column<'a> {
    pub fn unpack(self) -> Result<Cow<'a, [u8]>, Malformed> {
        if self.stored.len() == self.len {
            return Ok(self.stored.into());
        }
        let mut bytes = vec![0; self.len];
        self.unpack_into(&mut bytes)?;
        Ok(bytes.into())
    }

    /// Fills `out`, which has the column's length. Unpacking stops there, whatever a frame claims.
    pub fn unpack_into(self, out: &mut [u8]) -> Result<(), Malformed> {
        if self.stored.len() == self.len {
            out.copy_from_slice(self.stored);
            return Ok(());
        }
        check_frame(self.stored, self.len)?;
        match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(self.stored, out)) {
            Ok(len) if len == self.len => Ok(()),
            _ => Err(Malformed("a column does not unpack to its length")),
        }
    }
}

/// The bytes that have not been read yet.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn bytes(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(Malformed("it is cut short"))
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        Ok(self.bytes(N)?.try_into().expect("N bytes were taken"))
    }

    /// A number of up to five bytes, which may be `max` at most.
    pub fn number(&mut self, max: usize) -> Result<usize, Malformed> {
        let mut number = 0u64;
        for shift in [0, 7, 14, 21, 28] {
            let [byte] = self.array()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && number <= max as u64 {
                return Ok(number as usize);
            } else if byte < 0x80 {
                break;
            }
        }
        Err(Malformed("a number is too large"))
    }

    /// A column that unpacks to `max` bytes at most.
    pub fn column(&mut self, max: usize) -> Result<Column<'a>, Malformed> {
        let len = self.number(max)?;
        let stored_len = self.number(len)?;
        Ok(Column { len, stored: self.bytes(stored_len)? })
    }

    pub fn column_of(&mut self, len: usize) -> Result<Column<'a>, Malformed> {
        let column = self.column(len)?;
        if column.len == len { Ok(column) } else { Err(Malformed("a column is too short")) }
    }

    /// So many [`Lengths`], each of which is below 2^29.
    pub fn lengths(&mut self, count: usize) -> Result<Vec<u32>, Malformed> {
        let low = self.column_of(count)?.unpack()?;
        let high = self.column(3 * count)?.unpack()?;
        let mut high = Reader(&high);
        let mut lengths = Vec::with_capacity(count);
        for &low in low.iter() {
            lengths.push((high.number((1 << 21) - 1)? as u32) << 8 | u32::from(low));
        }
        high.end().map(|()| lengths)
    }

    pub fn end(self) -> Result<(), Malformed> {
        if self.0.is_empty() { Ok(()) } else { Err(Malformed("something follows its end")) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A frame of so many blocks, each of which is so many zeros.
    fn frame(blocks: usize, block_bytes: u32) -> Vec<u8> {
        let block = |n| (block_bytes << 3 | 1 << 1 | u32::from(n == blocks)).to_le_bytes();
        FRAME_MAGIC.into_iter().chain([0, 0x58]).chain((1..=blocks).flat_map(block)).collect()
    }

    #[test]
    fn a_column_of_many_short_blocks_or_frames_is_not_unpacked() {
        let unpacks = |stored: &[u8]| Column { len: 1 << 20, stored }.unpack().is_ok();
        assert!(unpacks(&frame(256, 4096)));
        assert!(!unpacks(&frame(512, 2048)));
        assert!(!unpacks(&frame(1, 2048).repeat(512)));
    }

    #[test]
    fn what_zstd_makes_of_changing_data_has_few_enough_blocks() {
        let mut noise = vec![0; 1 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        for run in [100, 4096, 8192, 30_000] {
            let bytes = Vec::from_iter((0..).zip(&noise).map(|(at, byte)| byte >> (at / run % 8)));
            for len in [0, 1, 300, 5000, 70_000, 1 << 20] {
                assert_eq!(check_frame(&compress(&bytes[..len]), len), Ok(()));
            }
        }
    }
}
