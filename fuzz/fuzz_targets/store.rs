//! While any file shows its owner, the store opens, gives nothing wrong, and takes new custody.
#![no_main]

// The lab's own disk, without the minutes that it takes to instrument the rest of the lab.
#[path = "../../crates/lab/src/disk/memory.rs"]
#[expect(dead_code)]
mod memory;
#[path = "../../crates/lab/tests/storage/rig.rs"]
#[expect(dead_code)]
mod rig;

use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use memory::MemoryDisk;
use rig::Store;
use swell_fuzz::{BLOCKS, CHAIN, Edit, KEYS, edited};
use swell_protocol::custody::DiskJob;
use swell_protocol::{PinRecord, Term, ToSave};
use swell_store::{Disk, OpenError, Options};

#[derive(arbitrary::Arbitrary, Debug)]
enum Damage {
    Edit(Vec<Edit>),
    Remove,
    /// Another file's contents take its place.
    Replace(u8),
    /// Edits the payload of the frame on this page, and seals it again: damage that the checksum
    /// would hide from the parsers.
    Reseal(u8, Vec<Edit>),
}

static PRISTINE: LazyLock<MemoryDisk> = LazyLock::new(|| {
    let disk = MemoryDisk::default();
    for block in [&BLOCKS[0], &BLOCKS[2]] {
        let store = open(&disk);
        store.save(&block.header, block.pieces([0, 1, 5])).unwrap();
        store.save(&BLOCKS[1].header, BLOCKS[1].pieces([2, 3, 143])).unwrap();
        let whole = (0..block.header.commitment.layout().k()).into();
        store.save(&block.header, ToSave::FromBlock(block.encoded.clone(), whole)).unwrap();
        let term = Term { slot: Some(1), left_ms: 1 };
        let pin = PinRecord { commitment: block.header.commitment, tag: [0; 16], term };
        store.queue(DiskJob::Pins { records: vec![(KEYS[1].public(), pin)], is_all: false });
        store.witness(vec![[block.header; 2]]);
        store.note_told(block.header.slot);
        store.supply(block.header.slot, &block.encoded).unwrap();
        store.pass(1);
        store.guard().reserve(block.header.slot).unwrap();
        store.guard().record(block.header.slot, block.header.id().root).unwrap();
    }
    disk
});

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap()
}

fn open(disk: &MemoryDisk) -> Store {
    Store::open(Arc::new(disk.clone()), &CHAIN, &KEYS[0], Options::default()).unwrap()
}

fn contents(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let Ok(file) = disk.open(name) else { return Vec::new() };
    let mut bytes = vec![0; file.bytes().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

fn files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    disk.list().unwrap().into_iter().map(|name| (name.clone(), contents(disk, &name))).collect()
}

fn reseal(name: &str, bytes: &mut Vec<u8>, at: usize, edits: &[Edit]) -> Option<()> {
    let len = u32::from_le_bytes(*bytes.get(at + 4..)?.first_chunk()?) as usize;
    let payload = edited(bytes.get(at + 8..at + 8 + len)?, edits);
    // These two files are sealed under one name in format 3, and under another in format 4.
    let name = if ["ages", "slots"].contains(&name) && edits.len() % 2 == 0 {
        &format!("{name}.4")
    } else {
        name
    };
    let key = blake3::derive_key("swell 1 store", &[CHAIN.0, KEYS[0].to_bytes()].concat());
    let tag = blake3::keyed_hash(
        &key,
        &[name.as_bytes(), &[0], &(at as u64).to_le_bytes(), &payload].concat(),
    );
    let frame =
        [&b"swl1"[..], &(payload.len() as u32).to_le_bytes(), &payload, tag.as_bytes()].concat();
    bytes.splice(at..bytes.len().min(at + frame.len()), frame);
    Some(())
}

libfuzzer_sys::fuzz_target!(|damage: Vec<(u8, Damage)>| {
    let (disk, names) = (MemoryDisk::default(), PRISTINE.list().unwrap());
    for name in &names {
        disk.create(name).unwrap().write_at(0, &contents(&PRISTINE, name)).unwrap();
    }
    let name = |nth: &u8| &names[usize::from(*nth) % names.len()];
    for (nth, damage) in damage.iter().take(8) {
        let mut bytes = contents(&disk, name(nth));
        let _ = disk.remove(name(nth));
        match damage {
            Damage::Edit(edits) => bytes = edited(&bytes, edits),
            Damage::Remove => continue,
            Damage::Replace(other) => bytes = contents(&disk, name(other)),
            Damage::Reseal(page, edits) => {
                reseal(name(nth), &mut bytes, 4096 * usize::from(page % 8), edits);
            }
        }
        disk.create(name(nth)).unwrap().write_at(0, &bytes).unwrap();
    }

    let before = files(&disk);
    let store = match Store::open(Arc::new(disk.clone()), &CHAIN, &KEYS[0], Options::default()) {
        // A whole frame in the wrong place looks like another key's. One sound file that shows the owner outweighs it.
        Err(OpenError::OtherSeal) => {
            let shows_owner =
                |name: &str| ["identity", "guard"].contains(&name) || name.ends_with(".custody");
            assert!(!files(&PRISTINE).iter().any(|it| shows_owner(&it.0) && before.contains(it)));
            return assert!(files(&disk) == before, "a refused directory has changed");
        }
        opened => opened.unwrap(),
    };
    let ledger = store.heard().ledger.clone();
    for (root, held) in ledger {
        let first = held.chunks.iter().next().unwrap_or(0);
        let chunk = store.chunk(root, first).unwrap();
        let stored = store.load(root, &held.chunks).unwrap();
        let Some(block) = BLOCKS.iter().find(|block| block.header.id().root == root) else {
            continue;
        };
        for chunk in stored.chunks.iter().chain(&chunk) {
            assert_eq!(*chunk, block.encoded.chunk(chunk.index()));
        }
    }
    let new = &BLOCKS[7];
    let _ =
        store.guard().reserve(300).and_then(|()| store.guard().record(300, new.header.id().root));
    store.save(&new.header, new.pieces(0..3)).unwrap();
    store.prune(new.header.slot);
    store.pass(1);
    drop(store);
    assert_eq!(open(&disk).load(new.header.id().root, &(0..64).into()).unwrap(), new.pieces(0..3));
});
