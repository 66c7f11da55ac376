//! Whose directory this is, and in which format.
//!
//! Only an intact record that names another version, chain or key stops a node. A damaged one must
//! not, and need not: every other frame is sealed with the chain and the key as well.

use std::io;

use bytes::Buf;
use swell_protocol::{ChainId, PublicKey};

use crate::OpenError;
use crate::disk::{Disk, PAGE_BYTES};
use crate::frame::Seal;

/// The version of the format that `docs/storage.md` describes.
pub const FORMAT_VERSION: u32 = 3;

pub(crate) const NAME: &str = "identity";
const COPIES: [u64; 2] = [0, PAGE_BYTES as u64];

/// Refuses another's directory. Otherwise it says whether every copy of the record is intact.
pub(crate) fn check(disk: &dyn Disk, chain: &ChainId, key: &PublicKey) -> Result<bool, OpenError> {
    let file = disk.open(NAME)?;
    let mut intact = 0;
    for payload in COPIES.iter().filter_map(|&at| Seal::public().read(&*file, NAME, at)) {
        let mut rest = &payload[..];
        let found = rest.try_get_u32_le().unwrap_or(0);
        match rest.as_chunks() {
            _ if found != FORMAT_VERSION => return Err(OpenError::Version { found }),
            ([theirs, _], []) if *theirs != chain.0 => return Err(OpenError::OtherChain),
            ([_, theirs], []) if *theirs != key.0 => {
                return Err(OpenError::OtherKey(PublicKey(*theirs)));
            }
            ([_, _], []) => intact += 1,
            _ => {}
        }
    }
    Ok(intact == COPIES.len())
}

/// Marks the directory as ours, durably.
pub(crate) fn write(disk: &dyn Disk, chain: &ChainId, key: &PublicKey) -> io::Result<()> {
    let payload = [&FORMAT_VERSION.to_le_bytes()[..], &chain.0, &key.0].concat();
    let file = disk.create(NAME)?;
    for at in COPIES {
        file.write_at(at, &Seal::public().frame(NAME, at, &payload))?;
    }
    file.sync()?;
    disk.sync_names()
}
