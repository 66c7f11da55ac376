//! Short blocks, which are stored twice without their proofs, and share pages with the saves beside them.

use std::sync::Arc;

use swell_lab::disk::{self, FaultyDisk, MemoryDisk, Unsynced};
use swell_protocol::{Claim, IndexSet, Slot, ToSave};
use swell_store::{Disk, Options};

use crate::failures::{Call, Failing};
use crate::rig::pin;
use crate::{Block, Store, chain, files, key, open};

const PAGE: u64 = 4096;

/// The block's own chunks, and a part of the parity.
fn kept(block: &Block) -> IndexSet {
    let layout = block.header.commitment.layout();
    (0..layout.n()).filter(|&index| index < layout.k() || index % 2 == 0).collect()
}

fn queue(store: &Store, block: &Block) -> u64 {
    let chunks = ToSave::FromBlock(block.encoded.clone(), kept(block));
    store.queue_save(block.header.commitment, Claim::Published { header: block.header }, chunks)
}

/// Saves these blocks with one sync, and gives those that were acknowledged.
fn save(store: &Store, blocks: &[Block]) -> Vec<Block> {
    let ids = Vec::from_iter(blocks.iter().map(|block| queue(store, block)));
    store.write();
    let saved = blocks.iter().zip(ids).filter(|(_, id)| store.heard().saved[id].is_ok());
    saved.map(|(block, _)| block.clone()).collect()
}

fn blocks(first: Slot, lengths: &[usize]) -> Vec<Block> {
    lengths.iter().zip(first..).map(|(&len, slot)| Block::new(slot, len)).collect()
}

fn is_kept(store: &Store, block: &Block) -> bool {
    let held = store.held(block.root());
    held.has_header(&block.header)
        && held.chunks == kept(block)
        && block.load(store) == block.pieces(kept(block).iter())
}

/// One lone save, and one pack of several pages.
fn fixture() -> (MemoryDisk, Vec<Block>, String) {
    let (disk, blocks) = (MemoryDisk::default(), blocks(1, &[2_000, 0, 1, 2_000, 7_000]));
    let store = open(&disk);
    save(&store, &blocks[..1]);
    save(&store, &blocks[1..]);
    let name = files(&disk, ".custody").remove(0);
    (disk, blocks, name)
}

#[test]
fn a_short_block_takes_two_copies_of_its_bytes_and_saves_that_wait_share_pages() {
    for (count, len, pages) in [(1, 2_000, 2), (1, 10_000, 6), (3, 2_000, 4), (12, 2_000, 14)] {
        let store = open(&MemoryDisk::default());
        assert_eq!(save(&store, &blocks(1, &vec![len; count])).len(), count);
        assert_eq!(store.usage().custody_bytes, pages * PAGE, "{count} of {len} bytes");
    }
}

#[test]
fn every_length_comes_back_with_just_its_chunks_and_takes_no_more_than_with_proofs() {
    let blocks =
        blocks(1, &[0, 1, 63, 2_048, 3_800, 20_000, 45_056, 65_536, 65_537, 5, 200_000, 9]);
    for block in &blocks {
        let [packed, chunked] = [(); 2].map(|()| open(&MemoryDisk::default()));
        save(&packed, std::slice::from_ref(block));
        chunked.save(&block.header, block.pieces(kept(block).iter())).unwrap();
        assert!(packed.usage().custody_bytes <= chunked.usage().custody_bytes);
    }
    let disk = MemoryDisk::default();
    save(&open(&disk), &blocks);
    let store = open(&disk);
    for block in &blocks {
        assert!(is_kept(&store, block), "slot {}", block.header.slot);
        let parity = block.header.commitment.layout().n() - 1;
        assert_eq!(store.chunk(block.root(), parity).unwrap(), None);
    }
}

#[test]
fn no_lost_page_or_flipped_bit_costs_anything() {
    let (pristine, blocks, name) = fixture();
    for at in (0..pristine.open(&name).unwrap().bytes().unwrap()).step_by(64) {
        let disk = disk::snapshot(&pristine).unwrap();
        match at % PAGE {
            0 => disk.open(&name).unwrap().write_at(at, &[0xff; PAGE as usize]).unwrap(),
            _ => disk::flip_bit(&disk, &name, 8 * at).unwrap(),
        }
        let store = open(&disk);
        assert!(blocks.iter().all(|block| is_kept(&store, block)), "damage at {at}");
    }
}

#[test]
fn a_block_whose_two_copies_are_damaged_is_reported_alone_and_can_be_saved_again() {
    let (disk, blocks, name) = fixture();
    let store = open(&disk);
    let copy_bytes = (store.usage().custody_bytes - 2 * PAGE) / 2;
    for copy in [0, copy_bytes] {
        disk::flip_bit(&disk, &name, 8 * (2 * PAGE + copy + 8_000)).unwrap();
    }
    let (damaged, others) = blocks.split_last().unwrap();
    assert_eq!(damaged.load(&store), damaged.pieces([]));
    assert_eq!(store.heard().lost, [(damaged.root(), kept(damaged))]);
    assert!(others.iter().all(|block| is_kept(&store, block)));
    save(&store, std::slice::from_ref(damaged));
    drop(store);
    assert!(is_kept(&open(&disk), damaged));
}

#[test]
fn a_copy_that_cannot_be_read_is_not_taken_for_damaged() {
    let (below, blocks, name) = fixture();
    let (disk, block) = (Failing::over(&below), &blocks[0]);
    let store = open(&disk);
    disk.fail(&[Call::Read], ".custody", 0..1);
    assert!(is_kept(&store, block), "the second copy is not read");
    drop(store);

    disk.recover();
    disk::flip_bit(&below, &name, 8 * (PAGE + 1_000)).unwrap();
    let disk = Failing::over(&below);
    let store = open(&disk);
    disk.fail(&[Call::Read], ".custody", 0..1);
    assert!(store.chunk(block.root(), 0).is_err());
    assert_eq!(store.usage().damaged_chunks, 0);
    assert_eq!(block.load(&store), block.pieces(kept(block).iter()));
}

#[test]
fn the_later_of_two_claims_in_one_pack_is_the_one_that_counts() {
    let (disk, block) = (MemoryDisk::default(), Block::new(1, 2_000));
    let store = open(&disk);
    for slot in [7, 9, 8] {
        let chunks = ToSave::FromBlock(block.encoded.clone(), kept(&block));
        store.queue_save(block.header.commitment, pin(Some(slot)), chunks);
    }
    store.write();
    assert_eq!(store.usage().custody_bytes, 2 * PAGE, "the block is written again");
    drop(store);
    let claims = open(&disk).held(block.root()).claims.into_values().map(|it| it.0);
    assert_eq!(Vec::from_iter(claims), [pin(Some(8))]);
}

#[test]
fn packs_that_expire_in_order_are_not_copied_and_a_block_that_outlasts_its_pack_is_packed_again() {
    let (disk, pinned) = (MemoryDisk::default(), Block::new(10_000, 2_000));
    let store = open(&disk);
    for slot in (0..400).step_by(4) {
        let blocks = blocks(slot, &[300, 2_000, 9_000, 40]);
        blocks.iter().for_each(|block| _ = queue(&store, block));
        if slot == 0 {
            store
                .claim(
                    pinned.header.commitment,
                    pin(None),
                    ToSave::FromBlock(pinned.encoded.clone(), kept(&pinned)),
                )
                .unwrap();
        }
        store.write();
        let bytes = store.usage().custody_bytes;
        for block in blocks {
            // The rig must know each claim in order to delete it.
            let (claim, mut heard) = (Claim::Published { header: block.header }, store.heard());
            heard
                .ledger
                .entry(block.root())
                .or_default()
                .claims
                .insert(claim.key(), (claim, Default::default()));
        }
        store.prune(slot.saturating_sub(100));
        store.pass(6);
        assert!(store.usage().custody_bytes <= bytes + 2 * PAGE, "slot {slot}");
    }
    store.prune(1_000);
    store.pass(1);
    assert!(store.usage().custody_bytes <= 8 * PAGE, "{:?}", store.usage());
    drop(store);
    assert_eq!(pinned.load(&open(&disk)), pinned.pieces(kept(&pinned).iter()));
}

#[test]
fn no_power_cut_loses_an_acknowledged_pack_or_leaves_a_block_that_cannot_be_read() {
    let syncs =
        [blocks(1, &[2_000]), blocks(2, &[10, 9_000, 100_000, 2_000]), blocks(60, &[5_000, 0])];
    for changes in 0.. {
        let mut has_finished = false;
        let tears = (0..12).map(|seed| Unsynced::Torn(1_000 * seed + changes));
        for unsynced in tears.chain([Unsynced::Lost, Unsynced::Kept]) {
            let below = MemoryDisk::default();
            let disk = FaultyDisk::new(Arc::new(below.clone()), unsynced);
            disk.cut_power_after(changes);
            let store = Store::open(Arc::new(disk.clone()), &chain(), &key(), Options::default());
            let saved = store.iter().flat_map(|store| syncs.iter().flat_map(|it| save(store, it)));
            let saved = Vec::from_iter(saved);
            has_finished = disk.has_power();
            drop(store);

            let store = open(&below);
            assert!(
                saved.iter().all(|block| is_kept(&store, block)),
                "cut at {changes}, {unsynced:?}"
            );
            for block in syncs.iter().flatten() {
                let listed = store.held(block.root()).chunks;
                assert_eq!(block.load(&store), block.pieces(listed.iter()));
            }
            assert!(!has_finished || saved.len() == 7);
        }
        if has_finished {
            break;
        }
    }
}
