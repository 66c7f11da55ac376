//! Reading the files of format 3. A batch has the same layout in both formats, so only its manifest is
//! [translated](manifest).

use std::collections::BTreeMap;
use std::io;

use bytes::Buf;
use swell_protocol::{ChainId, Claim, Header, IndexSet, PublicKey, Span};

use crate::ages::Stamp;
use crate::batch::Batch;
use crate::disk::Disk;
use crate::format::{segment_name, segment_number};
use crate::frame::{Seal, items};
use crate::manifest::Manifest;
use crate::retention::UNKNOWN;
use crate::{rounds, slots};

/// The format that is migrated.
pub(crate) const FORMAT_VERSION: u32 = 3;

/// The signed headers of the blocks that were kept under *stand-ins*: headers that the node made up for blocks
/// with no slot.
pub(crate) const ASIDE: &str = "aside";
pub(crate) const OBSOLETE_NAMES: [&str; 3] = ["aside.partial", "refilled", "stale.slots"];
/// The name of such an empty file had the first number that no segment had had.
const NEXT_SUFFIX: &str = ".next";
/// Each follows a number.
pub(crate) const OBSOLETE_SUFFIXES: [&str; 3] = [NEXT_SUFFIX, ".merged", ".unmarked"];

/// A manifest of format 3 with no claim yet, and its header.
fn parse(mut payload: &[u8]) -> Option<(Manifest, Header)> {
    let start = payload.try_get_u64_le().ok()?;
    let header_bytes = payload.try_get_u8().ok()?;
    let (header, mut runs) = payload.split_at_checked(header_bytes.into())?;
    let header = Header::from_bytes(header).ok()?;
    let mut chunks = IndexSet::default();
    while runs.has_remaining() {
        let (first, last) = (runs.try_get_u16_le().ok()?, runs.try_get_u16_le().ok()?);
        chunks.insert_run(first.into()..u32::from(last) + 1);
    }
    let (commitment, claims) = (header.commitment, Vec::new());
    Some((
        Manifest { start, synced_bytes: start, claims_from: 0, commitment, chunks, claims },
        header,
    ))
}

/// Translates a manifest of format 3, from the segment with this number and length.
pub(crate) fn manifest(
    payload: &[u8],
    (chain, key): &(ChainId, PublicKey),
    segment: u64,
    segment_bytes: u64,
) -> Option<Manifest> {
    let (manifest, header) = parse(payload)?;
    // Only the node's own key made stand-ins. A supply saved no parity, and a fetch did.
    let claim = if header.proposer != *key || header.is_signed_by(chain, key) {
        Claim::Published { header }
    } else if manifest.chunks.end() <= header.commitment.layout().k() {
        Claim::Pinned { slot: None, floor: header.slot, takes_room: true }
    } else {
        Claim::Fetched { header: None, slot: None }
    };
    let stamp = Stamp { run: clock(segment, segment_bytes), promise: UNKNOWN, ..Stamp::default() };
    Some(Manifest { claims: vec![(claim, stamp)], ..manifest })
}

/// Format 3 had an age for each segment, so each gets a clock of its own.
pub(crate) fn clock(segment: u64, bytes: u64) -> u64 {
    let hash = blake3::hash([segment, bytes].map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])
}

/// The sum over a segment's batches by which its age was tied to its contents, and the segment's length.
pub(crate) fn checksum(disk: &dyn Disk, seal: &Seal, segment: u64) -> io::Result<(u64, u64)> {
    let name = segment_name(segment);
    let file = disk.open(&name)?;
    let (bytes, mut slots) = (file.bytes()?, BTreeMap::new());
    let parse = |payload: &[u8]| {
        let (manifest, header) = parse(payload)?;
        slots.insert(manifest.start, header.slot);
        Some(manifest)
    };
    let (batches, scanned) =
        Batch::scan(seal, &*file, &name, &mut Vec::from_iter(Some(0..bytes)), parse);
    let term = |(batch, manifest): &(Batch, Manifest)| {
        let root = u64::from_le_bytes(batch.commitment().root().as_bytes().as_chunks().0[0]);
        root ^ slots[&manifest.start] ^ batch.end()
    };
    scanned.map(|()| (batches.iter().map(term).fold(0, u64::wrapping_add), bytes))
}

/// The payload of a file that is one frame of format 3.
fn read_frame(disk: &dyn Disk, seal: &Seal, name: &str) -> io::Result<Option<Vec<u8>>> {
    match disk.open(name).and_then(|file| seal.read(&*file, name, 0)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}"))),
    }
}

pub(crate) fn read_words(disk: &dyn Disk, seal: &Seal, name: &str) -> io::Result<Vec<u64>> {
    let payload = read_frame(disk, seal, name)?.unwrap_or_default();
    Ok(payload.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

/// Adds a span for each header in `aside`. Until it is deleted, that file is a part of the witness record.
pub(crate) fn read_aside(disk: &dyn Disk, seal: &Seal, spans: &mut Vec<Span>) -> io::Result<()> {
    let payload = read_frame(disk, seal, ASIDE)?.unwrap_or_default();
    let headers = items(&payload).filter_map(|item| Header::from_bytes(item).ok());
    spans.extend(headers.map(|header| [header; 2]));
    Ok(())
}

/// Deletes the record of rounds unless the last release of format 3, which alone kept it up, was the last to run.
/// This must come before the identity gives the new format.
pub(crate) fn delete_stale_rounds(disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
    let names = disk.list()?;
    let next = names.iter().filter_map(|name| name.strip_suffix(NEXT_SUFFIX)?.parse().ok()).max();
    let has_unmarked_segment =
        names.iter().filter_map(|it| segment_number(it)).any(|it| Some(it) >= next);
    // That release ended `slots` with one more word.
    // A record of rounds only allows more, so it goes if that is in doubt.
    let slots = read_words(disk, seal, slots::NOTE.name);
    let has_short_slots = slots.map_or(true, |words| words.len() % 4 == 2);
    if names.iter().any(|name| name == rounds::NAME) && (has_unmarked_segment || has_short_slots) {
        disk.remove(rounds::NAME)?;
        disk.sync_names()?;
    }
    Ok(())
}
