//! Whose directory this is, and in which format.
//!
//! Only an intact record that names another version, chain or key stops a node. A damaged one must
//! not, unless the guard or custody is plainly another's: they are sealed with the chain and the key. One that
//! cannot be read is neither, and the directory is [only read](crate::gate) until more is known.

use std::io;

use bytes::Buf;
use swell_protocol::{ChainId, PublicKey};

use crate::disk::{Disk, PAGE_BYTES};
use crate::error::OpenError;
use crate::format::FORMAT_VERSION;
pub(crate) use crate::format::IDENTITY as NAME;
use crate::format3;
use crate::frame::Seal;

const COPIES: [u64; 2] = [0, PAGE_BYTES as u64];

/// The state of a record that names no other owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Record {
    /// No copy is known to be damaged.
    Intact,
    /// One copy is, and the other gives the present format.
    Damaged,
    /// Both are, so the format is unknown.
    Lost,
    /// A copy gives this earlier format.
    Outdated(u32),
}

/// Refuses another's directory. It gives
/// [`OpenError::Io`] if no copy is intact, and one is unread.
pub(crate) fn check(
    disk: &dyn Disk,
    chain: &ChainId,
    key: &PublicKey,
) -> Result<Record, OpenError> {
    let file = disk.open(NAME)?;
    let copies = COPIES.map(|at| Seal::public().read(&*file, NAME, at));
    let (mut intact, mut oldest) = (0, FORMAT_VERSION);
    for payload in copies.iter().flatten().flatten() {
        let mut rest = &payload[..];
        let found = rest.try_get_u32_le().unwrap_or(0);
        oldest = oldest.min(found);
        match rest.as_chunks() {
            _ if !(format3::FORMAT_VERSION..=FORMAT_VERSION).contains(&found) => {
                return Err(OpenError::Version { found });
            }
            ([theirs, _], []) if *theirs != chain.0 => return Err(OpenError::OtherChain),
            ([_, theirs], []) if *theirs != key.0 => {
                return Err(OpenError::OtherKey(PublicKey(*theirs)));
            }
            ([_, _], []) => intact += 1,
            _ => {}
        }
    }
    match copies.into_iter().find_map(Result::err) {
        Some(error) if intact == 0 => Err(error.into()),
        _ if oldest < FORMAT_VERSION => Ok(Record::Outdated(oldest)),
        None if intact == 0 => Ok(Record::Lost),
        None if intact < COPIES.len() => Ok(Record::Damaged),
        _ => Ok(Record::Intact),
    }
}

/// Whether a copy, however damaged, still has most of our chain's id and of our key.
pub(crate) fn resembles(disk: &dyn Disk, chain: &ChainId, key: &PublicKey) -> bool {
    let Ok(file) = disk.open(NAME) else { return false };
    let has_most = |at, ours: &[u8; 32]| {
        let mut found = [0; 32];
        file.read_at(at, &mut found).is_ok()
            && found.iter().zip(ours).filter(|(found, ours)| found == ours).count() > 16
    };
    // The magic number, the length and the format come first.
    COPIES.iter().any(|at| has_most(at + 12, &chain.0) && has_most(at + 44, &key.0))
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
