//! Bits flipped, pages lost and tails cut off, everywhere in every file.

use swell_codec::Root;
use swell_lab::disk::{self, MemoryDisk};
use swell_store::{Disk, GuardError};

use crate::{Block, files, open};

const SAVES: [[u32; 4]; 2] = [[0, 1, 2, 9], [3, 8, 100, 101]];

/// Two blocks, saved in two steps each; the first is signed for.
fn fixture() -> (MemoryDisk, [Block; 2]) {
    let disk = MemoryDisk::default();
    let blocks = [1, 2].map(|slot| Block::new(slot, 100_000));
    let store = open(&disk);
    for indexes in SAVES {
        for block in &blocks {
            store.save(&block.header, block.pieces(indexes)).unwrap();
        }
    }
    store.guard().reserve(1).unwrap();
    store.guard().record(1, blocks[0].root()).unwrap();
    (disk, blocks)
}

/// Opens a damaged disk, checks that nothing wrong comes of it, and counts the chunks lost.
fn lost_chunks(disk: &MemoryDisk, blocks: &[Block]) -> usize {
    let store = open(disk);
    let mut lost = 0;
    for block in blocks {
        let one_by_one =
            SAVES.as_flattened().iter().filter_map(|&i| store.chunk(block.root(), i).unwrap());
        let pieces = one_by_one.collect();
        assert_eq!(block.load(&store), pieces);
        assert_eq!(block.pieces(store.indexes(block.root()).iter()), pieces);
        lost += SAVES.as_flattened().len() - pieces.chunks.len();
    }
    let other = Root::from_bytes([9; 32]);
    let signed = store.guard().reserve(1).and_then(|()| store.guard().record(1, other));
    assert!(matches!(signed, Err(GuardError::AlreadySigned(..) | GuardError::MayHaveSigned(_))));
    store.guard().reserve(50).unwrap();
    lost
}

#[test]
fn a_flipped_bit_costs_one_chunk_at_most() {
    let (pristine, blocks) = fixture();
    let mut costly = 0;
    for name in files(&pristine, "") {
        for byte in 0..pristine.open(&name).unwrap().bytes().unwrap() {
            // Frames start on pages, and get every byte. No other field is under 32 bytes long.
            if byte % 4096 < 200 || byte % 31 == 0 {
                let disk = disk::snapshot(&pristine).unwrap();
                disk::flip_bit(&disk, &name, 8 * byte + byte % 8).unwrap();
                let lost = lost_chunks(&disk, &blocks);
                assert!(lost <= 1, "byte {byte} of {name} cost {lost} chunks");
                costly += lost;
            }
        }
    }
    assert!(costly > 0, "no flip hit a chunk");
}

#[test]
fn a_lost_page_costs_only_the_chunks_on_it() {
    let (pristine, blocks) = fixture();
    for name in files(&pristine, "") {
        for at in (0..pristine.open(&name).unwrap().bytes().unwrap()).step_by(4096) {
            let disk = disk::snapshot(&pristine).unwrap();
            disk.open(&name).unwrap().write_at(at, &[0xff; 4096]).unwrap();
            let lost = lost_chunks(&disk, &blocks);
            assert!(lost <= 3, "the page at {at} of {name} cost {lost} chunks");
        }
    }
}

#[test]
fn a_cut_tail_costs_only_what_was_cut() {
    let (pristine, blocks) = fixture();
    let name = &files(&pristine, ".custody")[0];
    let mut lost_before = 16;
    for bytes in (0..pristine.open(name).unwrap().bytes().unwrap()).step_by(97) {
        let disk = disk::snapshot(&pristine).unwrap();
        disk.open(name).unwrap().truncate(bytes).unwrap();
        let lost = lost_chunks(&disk, &blocks);
        assert!(lost == lost_before || lost + 1 == lost_before, "cut at {bytes}");
        lost_before = lost;
    }
    assert_eq!(lost_before, 0);
}

#[test]
fn heavy_damage_never_yields_a_bad_chunk() {
    let (pristine, blocks) = fixture();
    for seed in 0..500 {
        let disk = disk::snapshot(&pristine).unwrap();
        disk::flip_bits(&disk, seed, seed as usize).unwrap();
        lost_chunks(&disk, &blocks);
    }
}

#[test]
fn a_damaged_chunk_is_counted_and_can_be_saved_again() {
    let (disk, [block, _]) = fixture();
    let store = open(&disk);
    let claimed = store.indexes(block.root());
    disk::flip_bit(&disk, &files(&disk, ".custody")[0], 8 * 2_000).unwrap();
    block.load(&store);
    let damaged = claimed.difference(&store.indexes(block.root()));
    assert_eq!((damaged.len(), store.usage().damaged_chunks), (1, 1));
    store.save(&block.header, block.pieces(damaged.iter())).unwrap();
    drop(store);
    let store = open(&disk);
    assert!(claimed.iter().all(|index| store.chunk(block.root(), index).unwrap().is_some()));
}

#[test]
fn a_restart_finds_damage_before_any_reader_does() {
    let (disk, [block, _]) = fixture();
    disk::flip_bit(&disk, &files(&disk, ".custody")[0], 8 * 2_000).unwrap();
    let store = open(&disk);
    assert_eq!((store.indexes(block.root()).len(), store.usage().damaged_chunks), (7, 1));
}
