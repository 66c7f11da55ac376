//! The validators' traces outlast a power cut in any write.

use std::sync::Arc;

use swell_lab::disk::{FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::Header;

use crate::{Block, open};

#[test]
fn a_power_cut_in_a_write_leaves_the_traces_before_it() {
    let header = Block::new(1, 1000).header;
    let spans = |from| Vec::from_iter((from..from + 40).map(|slot| [Header { slot, ..header }; 2]));
    let mut is_whole = false;
    for (changes, seed) in (0..8).flat_map(|changes| (0..4).map(move |seed| (changes, seed))) {
        let medium = MemoryDisk::default();
        let disk = FaultyDisk::new(Arc::new(medium.clone()), Unsynced::Torn(seed));
        let store = open(&disk);
        assert!(store.traces().is_empty());
        for from in [0, 1 << 50, 1 << 60] {
            if from == 1 << 60 {
                disk.cut_power_after(changes);
            }
            store.set_traces(spans(from));
            store.write_traces();
        }
        drop((store, disk));
        let found = open(&medium).traces();
        let has = |from| spans(from).iter().all(|span| found.contains(span));
        assert!(has(1 << 50), "{changes}");
        is_whole = has(1 << 60);
    }
    assert!(is_whole);
}
