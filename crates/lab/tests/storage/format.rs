//! A directory that an earlier build wrote. Its files are in `format-3`, and must never be made anew.

use std::path::Path;

use swell_codec::Root;
use swell_lab::disk::MemoryDisk;
use swell_protocol::LinkRates;
use swell_store::{Disk, GuardError};

use crate::{Block, open};

fn earlier() -> MemoryDisk {
    let disk = MemoryDisk::default();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/storage/format-3");
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &std::fs::read(entry.path()).unwrap()).unwrap();
    }
    disk
}

#[test]
fn a_directory_of_commit_702784d_opens_with_all_that_it_held() {
    let disk = earlier();
    let (blocks, other) =
        ([1, 2, 30].map(|slot| Block::new(slot, 3_000)), Root::from_bytes([9; 32]));
    for next in [31, 32] {
        let store = open(&disk);
        assert_eq!((store.health(), store.inventory().len()), (Ok(()), blocks.len()));
        for (block, held) in blocks.iter().zip(store.inventory()) {
            assert_eq!((held.header, held.chunks), (block.header, (0..32).chain(40..44).collect()));
            assert_eq!(block.load(&store), block.pieces((0..32).chain(40..44)));
            let refusal = store.guard().record(block.header.slot, other);
            assert!(
                matches!(refusal, Err(GuardError::AlreadySigned(_, root)) if root == block.root())
            );
        }
        assert_eq!(store.epochs().list().unwrap(), [b"a validator set"]);
        assert_eq!(store.remembered(), Some(LinkRates { up: 1e6, down: 2e6 }));
        store.reserve(next).unwrap();
    }
}

#[test]
fn its_guard_goes_on_with_a_full_disk_and_a_lost_copy() {
    for (is_full, lost) in [(true, 0), (true, 4096), (false, 0), (false, 4096)] {
        let disk = earlier();
        disk.set_capacity(if is_full { disk.used_bytes() } else { u64::MAX });
        for slot in 31..35 {
            disk.open("guard").unwrap().write_at(lost, &[0xff; 100]).unwrap();
            let store = open(&disk);
            assert!(slot == 31 || store.reserve(slot - 1).is_err());
            store.reserve(slot).unwrap();
        }
    }
}

#[test]
fn pages_that_an_earlier_build_left_behind_do_not_stand_in_for_its_own() {
    // This build made the guard, and the earlier one then signed for slot 30.
    let (disk, first, mut stale) = (earlier(), MemoryDisk::default(), [0; 2 * 4096]);
    drop(open(&first));
    first.open("guard").unwrap().read_at(3 * 4096, &mut stale).unwrap();
    let guard = disk.open("guard").unwrap();
    guard.write_at(3 * 4096, &stale).unwrap();
    guard.write_at(0, &[0xff; 3 * 4096]).unwrap();
    assert!(open(&disk).reserve(30).is_err());
}
