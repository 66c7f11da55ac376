//! The address records that the node knows, so that the next process finds the peers that have moved.
//!
//! They are only hints, but a node whose peers have all moved cannot do without them. So there are two files of one
//! frame each, and the first is synced before the second is overwritten. A power cut leaves at least one.

use std::io;

use swell_protocol::wire::List;
use swell_protocol::wire::addresses::KnownRecord;
use swell_protocol::{ChainId, SecretKey};

use crate::disk::Disk;
use crate::frame::{Note, Seal};

const NOTES: [Note; 2] = [
    Note { name: "addresses", label: "addresses.6", copies: 1 },
    Note { name: "addresses.copy", label: "addresses.6", copies: 1 },
];

/// More keys than a node admits, in 16 MB at most.
const MAX_RECORDS: usize = 1 << 16;

type Records = List<KnownRecord, MAX_RECORDS>;

/// The records that a directory has. It takes no lock, so a node may be running.
pub fn known_addresses(disk: &dyn Disk, chain: &ChainId, key: &SecretKey) -> Vec<KnownRecord> {
    read(disk, &Seal::new(chain, key))
}

pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> Vec<KnownRecord> {
    NOTES.iter().find_map(|note| note.read::<Records>(disk, seal).ok()?).unwrap_or_default().0
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, mut records: Vec<KnownRecord>) -> io::Result<()> {
    records.truncate(MAX_RECORDS);
    let records: Records = List(records);
    for note in &NOTES {
        note.write(disk, seal, &records)?;
        disk.open(note.name)?.sync()?;
    }
    disk.sync_names()
}
