//! Reading the manifests of format 4. All else in a segment is as in the present format.

use std::time::Duration;

use bytes::Bytes;
use swell_protocol::Claim;
use swell_protocol::wire::{Field, Malformed};

use crate::ages::Stamp;
use crate::retention::UNKNOWN;

/// The format that is read in place.
pub(crate) const FORMAT_VERSION: u32 = 4;

const PINNED: u8 = 1;
const COPIED: u8 = 4;

/// Reads one claim.
pub(crate) fn claim(input: &mut Bytes) -> Result<Claim, Malformed> {
    match input.first() {
        Some(&PINNED) => {
            let (_, slot): (u8, _) = Field::read(input)?;
            // The pin may have been live, and then it must not fill the room for old blocks.
            Ok(Claim::Pinned { slot, floor: 0, takes_room: false })
        }
        Some(&COPIED) => {
            let (_, (header, left_ms)): (u8, _) = Field::read(input)?;
            // It may rest on one liar's word.
            Ok(Claim::Copied { header, left_ms, is_accepted: false })
        }
        _ => Claim::read(input),
    }
}

/// Reads one stamp, which has no retention.
pub(crate) fn stamp(input: &mut Bytes) -> Result<Stamp, Malformed> {
    let (run, nanos) = Field::read(input)?;
    Ok(Stamp { run: u64::from_le_bytes(run), time: Duration::from_nanos(nanos), promise: UNKNOWN })
}
