//! Numbers, sets and headers as bytes. Every read checks its bounds.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use swell_codec::{Commitment, Root};

use crate::{BlobHeader, BlockId, Content, Header, IndexSet, PublicKey, Signature};

/// Bytes that are not a packet, or not a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed bytes")]
pub struct Malformed;

/// Where encoded bytes go: a buffer, or just a count.
pub trait Sink {
    /// Appends bytes as they are.
    fn raw(&mut self, bytes: &[u8]);

    /// Appends a value's encoding.
    fn put<T: Field>(&mut self, value: &T) -> &mut Self
    where
        Self: Sized,
    {
        value.write(self);
        self
    }

    /// Appends the length of a value's encoding, and then that encoding.
    fn put_sized<T: Field>(&mut self, value: &T) -> &mut Self
    where
        Self: Sized,
    {
        self.put(&(Count(0).put(value).0 as u32)).put(value)
    }
}

pub struct Into<'a, B>(pub &'a mut B);

impl<B: BufMut> Sink for Into<'_, B> {
    fn raw(&mut self, bytes: &[u8]) {
        self.0.put_slice(bytes);
    }
}

pub struct Count(pub usize);

impl Sink for Count {
    fn raw(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn put_sized<T: Field>(&mut self, value: &T) -> &mut Self {
        let len = Self(0).put(value).0;
        self.0 += len;
        self.put(&(len as u32))
    }
}

/// A value with one encoding.
pub trait Field: Sized {
    /// Appends the encoding to `sink`.
    fn write(&self, sink: &mut impl Sink);
    /// Takes one value from the front of `input`.
    fn read(input: &mut Bytes) -> Result<Self, Malformed>;

    /// False if the bytes begin with a tag that this build does not know, be it the value's own or its first field's.
    fn is_known(_bytes: &[u8]) -> bool {
        true
    }

    /// Reads a value that has all of `bytes` to itself, and that a later release may have written. It gives `None` for
    /// a kind that this build does not [know](Self::is_known), and ignores what follows the fields that it does.
    fn read_or_skip(mut bytes: Bytes) -> Result<Option<Self>, Malformed> {
        Self::is_known(&bytes).then(|| get(&mut bytes)).transpose()
    }

    /// The value's bytes.
    fn encoded(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(&mut Into(&mut bytes));
        bytes
    }

    /// The reverse of [`encoded`](Self::encoded). Trailing bytes are an error.
    fn decoded(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Bytes::copy_from_slice(bytes);
        get(&mut input).ok().filter(|_| input.is_empty()).ok_or(Malformed)
    }
}

pub fn get<T: Field>(input: &mut Bytes) -> Result<T, Malformed> {
    T::read(input)
}

pub fn take(input: &mut Bytes, len: usize) -> Result<Bytes, Malformed> {
    if len <= input.len() { Ok(input.split_to(len)) } else { Err(Malformed) }
}

impl<const N: usize> Field for [u8; N] {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(self);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let array = *input.first_chunk().ok_or(Malformed)?;
        input.advance(N);
        Ok(array)
    }
}

impl Field for u8 {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(&[*self]);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get(input).map(Self::from_be_bytes)
    }
}

impl Field for u16 {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(&self.to_be_bytes());
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get(input).map(Self::from_be_bytes)
    }
}

impl Field for bool {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&u8::from(*self));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get::<u8>(input)?.try_into().map_err(|_| Malformed)
    }
}

/// LEB128: seven bits at a time, lowest first, in ten bytes at most.
struct Varint(u128);

impl Field for Varint {
    fn write(&self, sink: &mut impl Sink) {
        let mut rest = self.0;
        while rest >= 0x80 {
            sink.put(&(rest as u8 | 0x80));
            rest >>= 7;
        }
        sink.put(&(rest as u8));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte: u8 = get(input)?;
            value |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(Self(value));
            }
        }
        Err(Malformed)
    }
}

impl Field for u64 {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&Varint((*self).into()));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get::<Varint>(input)?.0.try_into().map_err(|_| Malformed)
    }
}

impl Field for u32 {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&u64::from(*self));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get::<u64>(input)?.try_into().map_err(|_| Malformed)
    }
}

impl<T: Field> Field for Box<T> {
    fn write(&self, sink: &mut impl Sink) {
        T::write(self, sink);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get(input).map(Self::new)
    }

    fn is_known(bytes: &[u8]) -> bool {
        T::is_known(bytes)
    }
}

impl Field for Root {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(self.as_bytes());
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get(input).map(Self::from_bytes)
    }
}

impl Field for Signature {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(&self.0);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get(input).map(Self)
    }
}

impl Field for PublicKey {
    fn write(&self, sink: &mut impl Sink) {
        sink.raw(&self.0);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        get(input).map(Self)
    }
}

impl<A: Field, B: Field> Field for (A, B) {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.0).put(&self.1);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        Ok((get(input)?, get(input)?))
    }
}

/// A length, and then that many bytes.
impl Field for Bytes {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&(self.len() as u32)).raw(self);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let len: u32 = get(input)?;
        take(input, len as usize)
    }
}

/// The slot is written plus one. [`BlockId::of_root`] thus has a zero, which takes one byte, and no proposer follows.
impl Field for BlockId {
    fn write(&self, sink: &mut impl Sink) {
        match *self == Self::of_root(self.root) {
            true => sink.put(&Varint(0)).put(&self.root),
            false => {
                sink.put(&Varint(u128::from(self.slot) + 1)).put(&self.root).put(&self.proposer)
            }
        };
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (Varint(slot), root) = get(input)?;
        match slot.checked_sub(1) {
            Some(slot) => {
                Ok(Self { slot: slot.try_into().or(Err(Malformed))?, proposer: get(input)?, root })
            }
            None => Ok(Self::of_root(root)),
        }
    }
}

impl Field for Commitment {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.layout().block_bytes()).put(&self.tree());
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        Self::new(get(input)?, get(input)?).map_err(|_| Malformed)
    }
}

impl Field for Header {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.slot).put(&self.commitment).put(&self.proposer).put(&self.signature);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (slot, commitment) = get(input)?;
        Ok(Self { slot, commitment, proposer: get(input)?, signature: get(input)? })
    }
}

/// The fields of a block's header, and the kind of blob. For a recipe, what the block's own header
/// does not share with those follows. For a slice, its place does.
impl Field for BlobHeader {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.id().slot).put(&self.commitment());
        sink.put(&self.proposer()).put(&self.signature());
        match self.content() {
            Content::Items => sink.put(&0u8),
            Content::Recipe { block, parity } => {
                sink.put(&1u8).put(&block.commitment).put(&block.signature).put(parity)
            }
            Content::Slice(slice) => sink.put(&2u8).put(&slice.offset).put(&slice.bytes),
        };
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let Header { slot, commitment, proposer, signature } = get(input)?;
        let content = match u8::read(input)? {
            0 => Content::Items,
            1 => {
                let (commitment, signature) = get(input)?;
                let block = Header { slot, commitment, proposer, signature };
                Content::Recipe { block, parity: get(input)? }
            }
            2 => Content::Slice(crate::Slice { offset: get(input)?, bytes: get(input)? }),
            _ => return Err(Malformed),
        };
        Ok(Self::from_parts(slot, commitment, content, proposer, signature))
    }
}

impl Header {
    /// The header as it is on the wire.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write(&mut Into(&mut bytes));
        bytes
    }

    /// The reverse of [`to_bytes`](Self::to_bytes). It does not check the signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut input = Bytes::copy_from_slice(bytes);
        get(&mut input).ok().filter(|_| input.is_empty()).ok_or(Malformed)
    }
}

fn write_runs(runs: &[Range<u32>], sink: &mut impl Sink) {
    let mut end = 0;
    for run in runs {
        sink.put(&(run.start - end)).put(&(run.end - run.start));
        end = run.end;
    }
}

/// Either `2 x runs` and then a gap and a length for each run, or `2 x bytes + 1` and then a
/// bitmap, whichever is shorter.
impl Field for IndexSet {
    fn write(&self, sink: &mut impl Sink) {
        let bitmap_bytes = self.end().div_ceil(8);
        // A run takes two bytes at least, and any peer can ask for a set that has thousands.
        if 2 * self.run_count() <= bitmap_bytes {
            let (runs, mut as_runs) = (self.runs(), Count(0));
            write_runs(&runs, &mut as_runs);
            if as_runs.0 <= bitmap_bytes as usize {
                return write_runs(&runs, sink.put(&(2 * runs.len() as u32)));
            }
        }
        sink.put(&(2 * bitmap_bytes + 1)).raw(&self.to_bitmap());
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let form: u32 = get(input)?;
        let count = form / 2;
        if form % 2 == 1 {
            if count > Self::LIMIT / 8 {
                return Err(Malformed);
            }
            return Ok(Self::from_bitmap(&take(input, count as usize)?));
        }
        let (mut set, mut end) = (Self::default(), 0u32);
        for _ in 0..count {
            let start = end.saturating_add(get(input)?);
            end = start.saturating_add(get(input)?);
            if end > Self::LIMIT {
                return Err(Malformed);
            }
            set.insert_run(start..end);
        }
        Ok(set)
    }
}
