//! A block in commonware's sense that holds only bytes: all of the harness's block, or a slice.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, RangeCfg, Read, Write};
use commonware_consensus::types::Height;
use commonware_consensus::{Block, BoundedBlock, CertifiableBlock, Heightable};
use commonware_cryptography::{Blake3, Digest as _, Digested, Digestible, Hasher, blake3::Digest};

/// Room for the length before the bytes.
const PREFIX_BYTES: usize = 8;

#[derive(Clone, Debug)]
pub struct Slice(pub Bytes);

impl Slice {
    pub fn digested(bytes: Bytes) -> Digested<Self> {
        let slice = Self(bytes);
        let digest = slice.digest();
        Digested::precomputed(slice, digest)
    }
}

impl Write for Slice {
    fn write(&self, buf: &mut impl BufMut) {
        self.0.write(buf);
    }
}

impl Read for Slice {
    /// The most bytes that it may hold.
    type Cfg = usize;

    fn read_cfg(buf: &mut impl Buf, most: &usize) -> Result<Self, Error> {
        Bytes::read_cfg(buf, &RangeCfg::from(..=*most)).map(Self)
    }
}

impl EncodeSize for Slice {
    fn encode_size(&self) -> usize {
        self.0.encode_size()
    }
}

impl BoundedBlock for Slice {
    fn max_encode_size(most: &usize) -> usize {
        most + PREFIX_BYTES
    }
}

impl Digestible for Slice {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Blake3::hash(&[&self.0])
    }
}

impl Heightable for Slice {
    fn height(&self) -> Height {
        Height::zero()
    }
}

impl Block for Slice {
    fn parent(&self) -> Digest {
        Digest::EMPTY
    }
}

impl CertifiableBlock for Slice {
    type Context = u8;

    fn context(&self) -> u8 {
        0
    }
}
