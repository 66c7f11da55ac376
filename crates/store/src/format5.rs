//! Reading the manifests of format 5. They differ from the present ones only in their stamps.

use bytes::Bytes;
use swell_protocol::custody::Promise;
use swell_protocol::wire::{Field, Malformed};

use crate::ages::Stamp;
use crate::format4;

/// The format that is read in place.
pub(crate) const FORMAT_VERSION: u32 = 5;

/// The file that kept every deleted root. It is deleted unread.
pub(crate) const OLD_TOMBSTONES: &str = "deleted.old";

/// Reads one stamp. It has a retention, and does not say whether an earlier format may have promised more.
pub(crate) fn stamp(input: &mut Bytes) -> Result<Stamp, Malformed> {
    let (stamp, ((slots, ms), is_timed)) = (format4::stamp(input)?, Field::read(input)?);
    let time = std::time::Duration::from_millis(ms);
    Ok(Stamp { promise: Promise { slots, time, is_timed, may_be_longer: false }, ..stamp })
}
