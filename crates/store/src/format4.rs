//! Reading the manifests of format 4. All else in a segment is as in the present format.

use bytes::Bytes;
use swell_protocol::Claim;
use swell_protocol::wire::{Field, Malformed};

/// The format that is read in place.
pub(crate) const FORMAT_VERSION: u32 = 4;

const PINNED: u8 = 1;

/// Reads one claim.
pub(crate) fn claim(input: &mut Bytes) -> Result<Claim, Malformed> {
    if input.first() != Some(&PINNED) {
        return Claim::read(input);
    }
    let (_, slot): (u8, _) = Field::read(input)?;
    // The pin may have been live, and then it must not fill the room for old blocks.
    Ok(Claim::Pinned { slot, floor: 0, takes_room: false })
}
