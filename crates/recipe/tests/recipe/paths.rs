//! Honest proposers: what each path sends, and that the block comes out.

use std::collections::BTreeSet;

use proptest::prelude::*;
use rand::Rng;
use swell_codec::Layout;
use swell_recipe::{Batch, Item, Options, Recipe};

use crate::workload::*;
use crate::{deliver, look_up, make, options};

const BLOCK_BYTES: usize = 3_000_000;

fn bytes_of(items: &[Item]) -> usize {
    items.iter().map(|item| item.bytes().len()).filter(|&len| len >= 16).sum()
}

#[test]
fn an_item_that_went_ahead_costs_about_three_bytes_and_less_if_it_keeps_its_place() {
    let (items, mut proposer, mut receiver) = (items(1, BLOCK_BYTES), cache(1), cache(2));
    for batch in send_ahead(&mut proposer, &items, 200_000) {
        assert!(receiver.add_batch(SLOT, batch));
    }
    for (order, bytes_each) in [(shuffled(1, &items), 3.1), (items.clone(), 1.5)] {
        let block = join_items(&order);
        let made = make(&proposer, &block);
        assert!(
            (made.bytes.len() as f64) < bytes_each * items.len() as f64,
            "{}",
            made.bytes.len()
        );
        assert_eq!((made.ahead_bytes as usize, made.known_bytes), (bytes_of(&items), 0));
        assert_eq!((made.parity, deliver(&receiver, &made, &block)), (0, 0));
    }
}

#[test]
fn a_lost_batch_is_holes_until_it_comes() {
    let (items, mut proposer, mut receiver) = (items(1, BLOCK_BYTES), cache(1), cache(2));
    let mut batches = send_ahead(&mut proposer, &items, 200_000);
    let (late, block) = (batches.remove(3), join_items(shuffled(1, &items)));
    batches.into_iter().rev().for_each(|batch| assert!(receiver.add_batch(SLOT, batch)));
    let made = make(&proposer, &block);
    let need = deliver(&receiver, &made, &block);
    assert!((140..230).contains(&need), "{need}");

    receiver.add_batch(SLOT, late.clone());
    assert_eq!(deliver(&receiver, &made, &block), 0);
    assert_eq!(look_up(&receiver, &made, &block).need_with(|_| true, |id| id != late.id()), need);
}

#[test]
fn the_need_of_a_node_that_lacks_batches_can_be_told_from_the_recipe() {
    let (items, mut proposer, mut receiver) = (items(1, BLOCK_BYTES), cache(1), cache(2));
    let batches = send_ahead(&mut proposer, &items, 200_000);
    let timely = &batches[..batches.len() - 2];
    timely.iter().for_each(|batch| assert!(receiver.add_batch(SLOT, batch.clone())));
    let block = join_items(shuffled(1, &items));
    let made = proposer.make(SLOT, &block, &options()).recipe.unwrap();
    let need = deliver(&receiver, &made, &block);
    assert!(need > made.parity);

    let held = BTreeSet::from_iter(timely.iter().flat_map(Batch::items));
    let recipe = Recipe::parse(made.bytes, Layout::of(block.len() as u64).unwrap()).unwrap();
    assert_eq!(recipe.need_if(|place| held.contains(&block[place])), need);
}

#[test]
fn items_that_were_not_sent_are_literals_and_those_not_used_are_counted() {
    let (items, mut proposer, mut receiver) = (items(1, 400_000), cache(1), cache(2));
    let (sent, queued) = items.split_at(800);
    receiver.add_batch(SLOT, send_ahead(&mut proposer, sent, usize::MAX).remove(0));
    proposer.queue_ahead(SLOT, queued).unwrap();
    // One item is there twice.
    let block = join_items(items[100..].iter().chain([&items[100]]));
    let outcome = proposer.make(SLOT, &block, &options());
    assert_eq!(outcome.unused_bytes as usize, bytes_of(&items[..100]));
    assert_eq!(deliver(&receiver, &outcome.recipe.unwrap(), &block), 0);
    assert!(proposer.make(SLOT + 1, &block, &options()).recipe.is_none());
}

#[test]
fn the_predicted_parity_is_enough_for_nearly_all_and_not_much_more() {
    let (items, mut proposer) = (items(1, 4 * BLOCK_BYTES), cache(1));
    proposer.add_known(some(1, &items, 0.7));
    let block = join_items(&items);
    let made = make(&proposer, &block);
    assert!((made.bytes.len() as f64) < 0.32 * block.len() as f64);
    let all = look_up(&proposer, &made, &block);
    let mut needs = Vec::from_iter((0..200).map(|node| {
        let mut rng = rng(node);
        all.need_with(|_| !rng.random_bool(0.02), |_| true)
    }));
    needs.sort_unstable();
    assert!(
        needs[195] <= made.parity && made.parity < needs[100] * 3 / 2,
        "{} {needs:?}",
        made.parity
    );

    let mut receiver = cache(2);
    receiver.add_known(some(2, &some(1, &items, 0.7), 0.98));
    assert!((needs[0] / 2..2 * needs[199]).contains(&deliver(&receiver, &made, &block)));
}

#[test]
fn the_predicted_parity_allows_for_a_few_large_items() {
    let large = (0..4).map(|seed| Item::new(&random_bytes(&mut rng(seed), 100_000)));
    let (items, mut proposer) = (Vec::from_iter(large.chain(items(1, 1_000_000))), cache(1));
    proposer.add_known(items.clone());
    let block = join_items(&items);
    let made = make(&proposer, &block);
    let (all, mut rng) = (look_up(&proposer, &made, &block), rng(1));
    let needs = (0..300).map(|_| all.need_with(|_| !rng.random_bool(0.02), |_| true));
    assert!(needs.filter(|&need| need > made.parity).count() <= 6);
}

#[test]
fn a_proposer_expects_others_to_lack_as_much_as_it_has_lately() {
    let (items, mut other, mut node) = (items(1, BLOCK_BYTES), cache(1), cache(2));
    other.add_known(items.clone());
    node.add_known(some(1, &items, 0.9));
    let block = join_items(&items);
    let (first, assembly) =
        (make(&node, &block).parity, look_up(&node, &make(&other, &block), &block));
    node.record(&assembly);
    assert_eq!(make(&node, &block).parity, first, "one recipe may be a lie");
    node.record(&assembly);
    assert!(make(&node, &block).parity > 3 * first);

    let (usage, held) = (node.usage(), some(1, &items, 0.9));
    assert_eq!(usage.known_saved_bytes as usize, 2 * bytes_of(&held));
    assert_eq!(usage.known_hits, 2 * usage.known_items);
    assert_eq!(usage.known_misses, 2 * other.usage().known_items - usage.known_hits);
}

#[test]
fn a_node_with_an_empty_cache_gets_little_more_than_the_plain_block() {
    for (item_bytes, share) in
        [(60, 0.5), (100, 0.8), (250, 0.3), (250, 0.7), (2000, 0.5), (99, 1.0)]
    {
        let rng = &mut rng(1);
        let items = Vec::from_iter(
            (0..1_000_000 / item_bytes).map(|_| Item::new(&random_bytes(rng, item_bytes))),
        );
        let (mut proposer, block) = (cache(1), join_items(&items));
        proposer.add_known(some(1, &items, share));
        let Some(made) = proposer.make(SLOT, &block, &options()).recipe else { continue };
        let bytes = made.bytes.len() + 1408 * deliver(&cache(2), &made, &block) as usize;
        assert!((bytes as f64) < 1.18 * block.len() as f64, "{item_bytes} {share}: {bytes}");
        assert!(deliver(&proposer, &made, &block) <= made.parity);
    }
}

#[test]
fn bytes_that_compress_need_no_cache_and_no_parity() {
    let mut block = compressible(1, BLOCK_BYTES);
    block.extend(random_bytes(&mut rng(1), 1_200_000));
    let made = cache(1).make(SLOT, &block, &Options::new([0; 16])).recipe.unwrap();
    assert!(made.bytes.len() < 1_200_000 + BLOCK_BYTES * 6 / 10);
    let mut receiver = cache(2);
    assert_eq!((made.parity, deliver(&receiver, &made, &block)), (0, 0));
    receiver.record(&look_up(&receiver, &made, &block));
    let saved = receiver.usage().compression_saved_bytes as usize;
    assert!((block.len()..block.len() + 100).contains(&(made.bytes.len() + saved)));
}

#[test]
fn a_block_is_sent_plainly_unless_a_recipe_is_faster() {
    let is_plain = |block: &[u8], link_bytes_per_s| {
        let mut proposer = cache(1);
        proposer.add_known(items(2, 100_000));
        let options = Options { link_bytes_per_s, ..options() };
        proposer.make(SLOT, block, &options).recipe.is_none()
    };
    assert!(is_plain(&random_bytes(&mut rng(1), BLOCK_BYTES), 1.0));
    assert!(is_plain(&[], 1.0) && is_plain(&[0; 20], 1.0));
    assert!(is_plain(&compressible(1, 20_000), 12.5e6), "it saves under a millisecond");
    assert!(is_plain(&compressible(1, BLOCK_BYTES), 1.25e9), "10 Gbps is faster than zstd");
    assert!(!is_plain(&compressible(1, BLOCK_BYTES), 62.5e6));
}

#[test]
fn items_are_found_however_alike_they_are_and_whatever_is_between_them() {
    let rng = &mut rng(1);
    let (head, tail) = (random_bytes(rng, 150), random_bytes(rng, 150));
    let alike = |n: u64| Item::new(&[&head[..], &[0; 64], &n.to_be_bytes(), &tail].concat());
    let mut items = Vec::from_iter((0..4000).map(alike));
    // The first is the start of the next, and the last crosses two seams between threads.
    let long = random_bytes(rng, 2_200_000);
    items.extend([&long[..40], &long[..900], &long[900..]].map(Item::new));
    let mut proposer = cache(1);
    proposer.add_known(items.clone());
    let mut block = Vec::new();
    for item in shuffled(1, &items) {
        let junk = rng.random_range(0..9);
        block.extend([&random_bytes(rng, junk), item.bytes()].concat());
    }
    let made = make(&proposer, &block);
    assert_eq!(made.known_bytes as usize, bytes_of(&items));
    assert_eq!(deliver(&proposer, &made, &block), 0);
}

#[test]
fn the_usual_length_prefixes_cost_nothing() {
    let (items, mut proposer) = (items(1, 500_000), cache(1));
    let items = Vec::from_iter(
        items.into_iter().filter(|item| (256..16_384).contains(&item.bytes().len())),
    );
    proposer.add_known(items.clone());
    let prefixes: [fn(usize) -> Vec<u8>; 6] = [
        |_| Vec::new(),
        |len| (len as u32).to_be_bytes().into(),
        |len| (len as u32).to_le_bytes().into(),
        |len| (len as u64).to_le_bytes().into(),
        |len| vec![0x0a, len as u8 | 0x80, (len >> 7) as u8],
        |len| vec![0xb9, (len >> 8) as u8, len as u8],
    ];
    let lengths = prefixes.map(|prefix| {
        let framed = |item: &Item| [&prefix(item.bytes().len()), item.bytes()].concat();
        let block = Vec::from_iter(items.iter().flat_map(framed));
        let made = make(&proposer, &block);
        assert_eq!(deliver(&proposer, &made, &block), 0);
        made.bytes.len()
    });
    assert!(lengths.iter().all(|&len| len < lengths[0] + 30), "{lengths:?}");
}

#[test]
fn a_recipe_does_not_depend_on_the_number_of_threads() {
    let (items, mut proposer) = (items(1, BLOCK_BYTES), cache(1));
    proposer.add_known(some(1, &items, 0.7));
    let [one, three] = [1, 3].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| make(&proposer, &join_items(&items)).bytes)
    });
    assert!(one == three);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_mix_of_paths_and_misses_gives_the_block(
        bytes in prop_oneof![0..60_000usize, 1_000_000..2_300_000usize],
        shares in prop::array::uniform4(prop_oneof![Just(0.0), Just(1.0), 0.0..1.0]),
        seed in 0..1000u64,
    ) {
        let [known, ahead, known_held, batches_held] = shares;
        let (items, mut proposer, mut receiver) = (items(seed, bytes), cache(1), cache(2));
        proposer.add_known(some(seed, &items, known));
        receiver.add_known(some(seed + 1, &items, known_held));
        let mut rng = rng(seed);
        for batch in send_ahead(&mut proposer, &some(seed + 2, &items, ahead), bytes / 7) {
            _ = rng.random_bool(batches_held) && receiver.add_batch(SLOT, batch);
        }
        let block = [join_items(shuffled(seed, &items)), compressible(seed, bytes % 5000)].concat();
        if let Some(made) = proposer.make(SLOT, &block, &options()).recipe {
            let k = Layout::of(block.len() as u64).unwrap().k();
            prop_assert!(made.bytes.len() < block.len() && made.parity < k);
            deliver(&receiver, &made, &block);
        }
    }
}

/// Transactions of one length that begin alike.
fn alike(count: usize, len: usize) -> Vec<Item> {
    let rng = &mut rng(1);
    let item = |_| Item::new(&[&[7; 12][..], &random_bytes(rng, len - 12)].concat());
    (0..count).map(item).collect()
}

#[test]
fn items_that_went_ahead_keep_their_recipe_whatever_stands_between_them() {
    for (len, trailer) in [(636, 64), (635, 65), (283, 65), (1100, 300), (150, 100)] {
        let (items, mut proposer, rng) = (alike(3000, len), cache(1), &mut rng(2));
        send_ahead(&mut proposer, &items, 200_000);
        let signed = |item: &Item| [item.bytes(), &random_bytes(rng, trailer)].concat();
        let made = make(&proposer, &join_items(items.iter().map(signed)));
        let sent = made.bytes.len() + 1408 * made.parity as usize;
        assert!(sent < 3000 * (trailer + 8 + len / 8), "{len} and {trailer}: {sent}");
    }
}

#[test]
fn no_other_item_hides_those_that_went_ahead() {
    let items = alike(3000, 400);
    let block = join_items(&items);
    let short = Item::new(&block[..16]);
    // Each begins in one transaction, and covers most of the next.
    let long = (0..2998).step_by(2).map(|nth| Item::new(&block[404 * nth + 300..][..480]));
    for (ahead, known) in
        [(vec![short.clone()], vec![]), (vec![], vec![short]), (vec![], long.collect())]
    {
        let mut proposer = cache(1);
        send_ahead(&mut proposer, &[ahead, items.clone()].concat(), 200_000);
        proposer.add_known(known);
        let outcome = proposer.make(SLOT, &block, &options());
        assert!(outcome.unused_bytes <= 16, "{}", outcome.unused_bytes);
        assert_eq!(outcome.recipe.unwrap().ahead_bytes, 3000 * 400);
    }
}
