//! What a cache takes, and what it lets go.

use swell_recipe::{Batch, Cache, Item, Limits, NoRoom};

use crate::workload::*;
use crate::{deliver, make, options};

const LIMITS: Limits = Limits { known_bytes: 500_000, ahead_bytes: 100_000 };

fn batch(seed: u64, bytes: usize) -> Batch {
    send_ahead(&mut cache(0), &items(seed, bytes), usize::MAX).remove(0)
}

#[test]
fn the_spaces_add_up_to_the_caches_size() {
    for (cache_bytes, max_block_bytes) in
        [(128_000_000, 32_000_000), (128_000_000, 1000), (0, u64::MAX)]
    {
        let limits = Limits::new(cache_bytes, max_block_bytes);
        assert_eq!(limits.known_bytes + 4 * limits.ahead_bytes, cache_bytes);
    }
    assert!(cache(0).limits().ahead_bytes > 18_000_000);
}

#[test]
fn the_oldest_known_items_make_way_and_the_rest_are_still_found() {
    let mut cache = Cache::new(LIMITS, [1; 32]);
    let mut added = cache.add_known((0..9000u128).map(|n| Item::new(&n.to_be_bytes())));
    for round in 0..30 {
        let items = items(round, 150_000);
        added += cache.add_known(items.clone());
        assert_eq!(cache.add_known(items), 0);
        assert!(cache.usage().known_bytes <= LIMITS.known_bytes as u64);
    }
    let usage = cache.usage();
    assert_eq!(usage.known_items + usage.evicted_items, added as u64);
    assert!(usage.known_bytes > 480_000);

    let block = join_items([items(28, 150_000), items(29, 150_000)].concat());
    let made = make(&cache, &block);
    assert!(made.bytes.len() < 6000 && deliver(&cache, &made, &block) == 0);
    assert!(cache.make(SLOT, &join_items(items(20, 150_000)), &options()).recipe.is_none());
    assert_eq!(cache.add_known([Item::new(&[1; 15]), Item::new(&vec![1; 500_000])]), 0);
}

#[test]
fn no_proposer_pushes_out_anothers_items_or_the_chains() {
    let (mut proposer, mut receiver) = (cache(1), Cache::new(LIMITS, [1; 32]));
    let (public, private) = (items(1, 300_000), items(2, 90_000));
    proposer.add_known(public.clone());
    receiver.add_known(public.clone());
    assert!(receiver.add_batch(SLOT, send_ahead(&mut proposer, &private, usize::MAX).remove(0)));
    for slot in [SLOT - 1, SLOT + 1, SLOT + 2] {
        let taken = (10..20).filter(|&seed| receiver.add_batch(slot, batch(seed, 30_000)));
        assert_eq!(taken.count(), 3);
    }
    assert!(!receiver.add_batch(SLOT - 2, batch(1, 1000)));
    assert_eq!(receiver.usage().refused_blobs, 3 * 7 + 1);
    assert!(receiver.usage().ahead_bytes <= 4 * LIMITS.ahead_bytes as u64);
    let block = join_items([public, private].concat());
    assert_eq!(deliver(&receiver, &make(&proposer, &block), &block), 0);

    assert!(receiver.add_batch(SLOT + 3, batch(1, 1000)), "the earliest slot gives way");
    assert_eq!(deliver(&receiver, &make(&proposer, &block), &block), 0);
    (SLOT..=SLOT + 3).for_each(|slot| receiver.forget(slot));
    assert_eq!(receiver.usage().ahead_bytes, 0);
}

#[test]
fn a_batch_is_taken_once_and_tiny_ones_cannot_grow_without_end() {
    let mut receiver = cache(1);
    assert!(receiver.add_batch(SLOT, batch(1, 5000)) && !receiver.add_batch(SLOT, batch(1, 5000)));
    let tiny = |n: u128| send_ahead(&mut cache(0), &[Item::new(&n.to_be_bytes())], 99).remove(0);
    assert_eq!((0..2000).filter(|&n| receiver.add_batch(SLOT, tiny(n))).count(), 1023);
}

#[test]
fn only_new_items_go_ahead_and_all_that_is_sent_has_room() {
    let [mut proposer, mut receiver] = [1, 2].map(|seed| Cache::new(LIMITS, [seed; 32]));
    let items = Vec::from_iter((0..101).map(|seed| Item::new(&random_bytes(&mut rng(seed), 996))));
    assert_eq!(proposer.queue_ahead(SLOT, &[&items[..60], &items[..10]].concat()), Ok(60));
    assert_eq!(proposer.new_bytes(SLOT, &items), 41 * 996);
    assert_eq!(proposer.queue_ahead(SLOT, &items), Err(NoRoom { max_bytes: 100_000 }));
    assert_eq!(proposer.queue_ahead(SLOT, &items[..100]), Ok(40));
    assert_eq!(proposer.queued_bytes(SLOT), 100 * 996);

    let mut arrived = Vec::new();
    while let Some(packed) = proposer.pack_ahead(SLOT, 30_000) {
        let batch = Batch::unpack(&packed.blob, LIMITS.ahead_bytes).unwrap();
        assert!(packed.blob.len() <= 30_000 && batch.id() == packed.id);
        assert_eq!(packed.item_bytes as usize, 996 * batch.items().len());
        arrived.extend(batch.items().map(<[u8]>::to_vec));
        assert!(receiver.add_batch(SLOT, batch));
    }
    assert!(arrived.iter().eq(items[..100].iter().map(Item::bytes)));
    assert_eq!(proposer.queued_bytes(SLOT), 0);
}

#[test]
fn a_batch_is_compressed_if_that_pays() {
    let mut proposer = cache(1);
    let items = Vec::from_iter(compressible(1, 400_000).chunks(400).map(Item::new));
    proposer.queue_ahead(SLOT, &items).unwrap();
    let packed = proposer.pack_ahead(SLOT, usize::MAX).unwrap();
    assert!(packed.blob.len() < 240_000);
    assert!(
        Batch::unpack(&packed.blob, 404_000).unwrap().items().eq(items.iter().map(Item::bytes))
    );
    assert!(Batch::unpack(&packed.blob, 403_999).is_err());
}
