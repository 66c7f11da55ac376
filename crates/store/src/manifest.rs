//! The manifest of a batch: its root, its chunks and the claims that it adds.

use bytes::Bytes;
use swell_codec::Commitment;
use swell_protocol::wire::{Field, List, Malformed, Sink};
use swell_protocol::{Claim, IndexSet};

use crate::ages::Stamp;

/// The first byte of a manifest. In format 3 that byte is zero.
const TAG: u8 = 4;
/// More claims than a root can have: 20,000 slots are retained at most.
pub(crate) const MAX_CLAIMS: usize = 1 << 17;

type Claims = List<(Claim, Stamp), MAX_CLAIMS>;

#[derive(Clone, Debug)]
pub(crate) struct Manifest {
    /// The batch's offset in its segment.
    pub start: u64,
    /// The segment was synced up to this offset when the batch was written.
    pub synced_bytes: u64,
    pub commitment: Commitment,
    pub chunks: IndexSet,
    /// Each claim, with the time at which it was first saved.
    pub claims: Vec<(Claim, Stamp)>,
}

impl Manifest {
    /// Reads a frame's payload, in which zeros may follow the manifest.
    pub fn from_padded(payload: &[u8]) -> Option<Self> {
        let mut input = Bytes::copy_from_slice(payload);
        Self::read(&mut input).ok().filter(|_| input.iter().all(|&byte| byte == 0))
    }
}

impl Field for Manifest {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&TAG).put(&self.start).put(&self.synced_bytes).put(&self.commitment);
        sink.put(&self.chunks).put::<Claims>(&List(self.claims.clone()));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        if u8::read(input)? != TAG {
            return Err(Malformed);
        }
        Ok(Self {
            start: Field::read(input)?,
            synced_bytes: Field::read(input)?,
            commitment: Field::read(input)?,
            chunks: Field::read(input)?,
            claims: Claims::read(input)?.0,
        })
    }
}
