//! The manifest of a batch: its root, its chunks and the claims that it adds.

use std::io;

use bytes::Bytes;
use swell_codec::Commitment;
use swell_protocol::wire::{Field, Malformed, Sink};
use swell_protocol::{Claim, IndexSet};

use crate::ages::Stamp;
use crate::format::FORMAT_VERSION;
use crate::frame::MAX_PAYLOAD_BYTES;
use crate::{format4, format5};

/// More claims than a root can have: 20,000 slots are retained at most.
const MAX_CLAIMS: usize = 1 << 17;
/// The first byte of a payload that has the manifests of a pack, one after another.
const PACK: u8 = 0x80 + FORMAT_VERSION as u8;

/// Its first byte is its format. In format 3 that byte is zero.
#[derive(Clone, Debug)]
pub(crate) struct Manifest {
    /// The offset of the batch, or of its pack, in its segment.
    pub start: u64,
    /// The segment was synced up to this offset when the batch was written.
    pub synced_bytes: u64,
    /// No segment before this one had a claim on the root. Formats 3 and 4 did not say, so theirs is zero.
    pub claims_from: u64,
    pub commitment: Commitment,
    pub chunks: IndexSet,
    /// Each claim, with the time at which it was first saved.
    pub claims: Vec<(Claim, Stamp)>,
}

impl Manifest {
    /// True if a frame's payload is of the present format.
    pub fn is_current(payload: &[u8]) -> bool {
        payload.first().is_some_and(|first| [FORMAT_VERSION as u8, PACK].contains(first))
    }

    /// True if a frame at the offset `at` can have this manifest.
    pub fn fits(&self, at: u64) -> bool {
        self.start <= at && self.chunks.end() <= self.commitment.layout().n()
    }

    /// Gives the payload of these manifests back, unless a start would refuse to read it.
    pub fn within_limits<'a>(
        manifests: impl IntoIterator<Item = &'a Self>,
        payload: Vec<u8>,
    ) -> io::Result<Vec<u8>> {
        let fits = payload.len() <= MAX_PAYLOAD_BYTES
            && manifests.into_iter().all(|it| it.claims.len() <= MAX_CLAIMS);
        fits.then_some(payload).ok_or_else(|| io::Error::other("a manifest has too many claims"))
    }

    /// The payload of a pack's frame.
    pub fn pack(manifests: &[Self]) -> io::Result<Vec<u8>> {
        let payload = [PACK].into_iter().chain(manifests.iter().flat_map(Field::encoded));
        Self::within_limits(manifests, payload.collect())
    }

    /// Reads a frame's payload, if that is a pack's.
    pub fn from_pack(payload: &[u8]) -> Option<Vec<Self>> {
        let mut input = Bytes::copy_from_slice(payload.strip_prefix(&[PACK])?);
        std::iter::from_fn(|| (!input.is_empty()).then(|| Self::read(&mut input).ok())).collect()
    }

    /// Reads a frame's payload, in which zeros may follow the manifest.
    pub fn from_padded(payload: &[u8]) -> Option<Self> {
        let mut input = Bytes::copy_from_slice(payload);
        Self::read(&mut input).ok().filter(|_| input.iter().all(|&byte| byte == 0))
    }
}

impl Field for Manifest {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&(FORMAT_VERSION as u8)).put(&self.start).put(&self.synced_bytes);
        sink.put(&self.claims_from).put(&self.commitment).put(&self.chunks);
        sink.put(&(self.claims.len() as u32));
        self.claims.iter().for_each(|claim| claim.write(sink));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (format, (start, synced_bytes)): (u8, _) = Field::read(input)?;
        type Read<T> = fn(&mut Bytes) -> Result<T, Malformed>;
        let (claims_from, claim, stamp): (_, Read<_>, Read<_>) = match format.into() {
            FORMAT_VERSION => (Field::read(input)?, Claim::read, Stamp::read),
            format5::FORMAT_VERSION => (Field::read(input)?, Claim::read, format5::stamp),
            format4::FORMAT_VERSION => (0, format4::claim, format4::stamp),
            _ => return Err(Malformed),
        };
        let (commitment, (chunks, count)): (_, (_, u32)) = Field::read(input)?;
        if count as usize > MAX_CLAIMS {
            return Err(Malformed);
        }
        let claims = (0..count).map(|_| Ok((claim(input)?, stamp(input)?)));
        let claims = claims.collect::<Result<_, _>>()?;
        Ok(Self { start, synced_bytes, claims_from, commitment, chunks, claims })
    }
}
