//! How much of a directory's custody makes way for new blocks, for a check of the free space.

use swell_protocol::{ChainId, SecretKey};

use crate::disk::Disk;
use crate::format::segment_number;
use crate::frame::Seal;
use crate::manifest::Manifest;

/// The bytes of the segments that end within a retention of so many slot numbers. The others were saved under a longer one, or in
/// a format that stored none, or cannot be read. Each is judged by its first save. It takes no lock, so a node may be running.
pub fn turnover_bytes(disk: &dyn Disk, chain: &ChainId, key: &SecretKey, slots: u64) -> u64 {
    let seal = Seal::new(chain, key);
    let bytes = |name: &String| {
        let file = segment_number(name).and_then(|_| disk.open(name).ok())?;
        let payload = seal.read(&*file, name, 0).ok()??;
        let single = || Some(vec![Manifest::from_padded(&payload)?]);
        let manifests = Manifest::from_pack(&payload).or_else(single)?;
        let mut stamps = manifests.iter().flat_map(|it| &it.claims).map(|it| it.1);
        let ends = stamps
            .all(|it| it.has_retention() && !it.promise.may_be_longer && it.promise.slots <= slots);
        ends.then(|| file.bytes().ok())?
    };
    disk.list().unwrap_or_default().iter().filter_map(bytes).sum()
}
