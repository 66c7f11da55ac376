//! False recipes, bombs and collisions give the true block or nothing.

use std::sync::LazyLock;

use bytes::Bytes;
use proptest::prelude::*;
use swell_codec::{Encoded, Layout};
use swell_recipe::{Batch, Cache, Item, Options, Recipe};

use crate::workload::*;
use crate::{deliver, encode, finish, look_up, make, options};

/// A block whose recipe has some of everything, and a receiver that lacks a little of it.
struct Sample {
    sent: Encoded,
    recipe: Bytes,
    blob: Bytes,
    receiver: Cache,
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let (items, mut proposer, mut receiver) = (items(1, 120_000), cache(1), cache(2));
    proposer.add_known(items[..130].to_vec());
    receiver.add_known(items[5..].to_vec());
    proposer.queue_ahead(SLOT, &items[130..]).unwrap();
    let blob = proposer.pack_ahead(SLOT, usize::MAX).unwrap().blob;
    receiver.add_batch(SLOT, Batch::unpack(&blob, usize::MAX).unwrap());
    let block = [join_items(shuffled(1, &items)), compressible(1, 600)].concat();
    Sample { recipe: make(&proposer, &block).bytes, sent: encode(&block), blob, receiver }
});

/// Overwrites, inserts and removes bytes, among the first `reach`.
fn edited(bytes: &[u8], reach: usize, edits: &[(usize, u8, u8)]) -> Bytes {
    let mut bytes = bytes.to_vec();
    for &(at, byte, how) in edits {
        let at = at % bytes.len().min(reach);
        match how % 8 {
            0 => bytes.insert(at, byte),
            1 => _ = bytes.remove(at),
            _ => bytes[at] = byte,
        }
    }
    bytes.into()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_damaged_recipe_gives_the_true_block_or_nothing(edits in prop::collection::vec(any::<(usize, u8, u8)>(), 1..4)) {
        let Sample { sent, recipe, receiver, .. } = &*SAMPLE;
        let recipe = Recipe::parse(edited(recipe, usize::MAX, &edits), sent.commitment().layout());
        if let Ok(draft) = recipe.and_then(|recipe| receiver.look_up(SLOT, &recipe).draft()) {
            prop_assert!(finish(draft, sent).is_none_or(|block| block == sent.block()));
        }
    }

    #[test]
    fn a_recipe_for_another_length_is_refused_or_fits(len in 0..300_000u64) {
        if let Ok(recipe) = Recipe::parse(SAMPLE.recipe.clone(), Layout::of(len).unwrap()) {
            _ = SAMPLE.receiver.look_up(SLOT, &recipe).draft();
        }
    }

    #[test]
    fn a_damaged_batch_stays_within_its_limit(edits in prop::collection::vec(any::<(usize, u8, u8)>(), 1..4)) {
        if let Ok(batch) = Batch::unpack(&edited(&SAMPLE.blob, 400, &edits), 80_000) {
            prop_assert!(batch.space() <= 80_000 && batch.items().all(|item| item.len() >= 16));
        }
    }
}

#[test]
fn a_recipe_that_is_cut_short_or_has_more_is_refused() {
    let parse = |bytes| Recipe::parse(bytes, SAMPLE.sent.commitment().layout());
    assert!(parse(SAMPLE.recipe.clone()).is_ok());
    assert!((0..SAMPLE.recipe.len()).all(|len| parse(SAMPLE.recipe.slice(..len)).is_err()));
    assert!(parse([&SAMPLE.recipe[..], &[0]].concat().into()).is_err());
}

fn number(mut number: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    [bytes, vec![number as u8]].concat()
}

#[test]
fn unpacking_stops_at_the_length_in_the_header() {
    const LEN: usize = 100_000;
    let draft = |claimed: usize, unpacked: usize| {
        let frame = zstd::bulk::compress(&vec![7; unpacked], 1).unwrap();
        // A salt, a framing, the longest literal, and then no batches, no steps and five empty columns.
        let head = [vec![0; 17], number(LEN), vec![0; 12]].concat();
        let bytes = [head, number(claimed), number(frame.len()), frame].concat();
        let recipe = Recipe::parse(bytes.into(), Layout::of(LEN as u64).unwrap())?;
        cache(1).look_up(SLOT, &recipe).draft()
    };
    assert!(finish(draft(LEN, LEN).unwrap(), &encode(&[7; LEN])).is_some());
    for (claimed, unpacked) in
        [(LEN, LEN + 1), (LEN, LEN - 1), (LEN, 200 << 20), (200 << 20, 200 << 20)]
    {
        assert!(draft(claimed, unpacked).is_err(), "{claimed} and {unpacked}");
    }
}

/// A short id, as `docs/recipes.md` defines it.
fn short_id(salt: &[u8; 16], item: &[u8]) -> u64 {
    let key = blake3::derive_key("swell 2 short ids", salt);
    let factor = |at: usize| u128::from_le_bytes(key[at..at + 16].try_into().unwrap());
    let hash = blake3::hash(item);
    let half =
        |at: usize| u128::from(u64::from_le_bytes(hash.as_bytes()[at..at + 8].try_into().unwrap()));
    (factor(0).wrapping_mul(half(0)).wrapping_add(factor(16).wrapping_mul(half(8))) >> 88) as u64
}

#[test]
fn colliding_ids_make_a_hole_or_a_draft_that_fails_and_another_salt_cures_them() {
    let numbered = |n: u32| n.to_be_bytes().repeat(6);
    let mut ids =
        Vec::from_iter((0..3_000_000).map(|n| (short_id(&options().salt, &numbered(n)), n)));
    ids.sort_unstable();
    let pair = ids.windows(2).find(|pair| pair[0].0 == pair[1].0).expect("some ids collide");
    let [used, twin] = [pair[0].1, pair[1].1].map(|n| Item::new(&numbered(n)));

    let (others, mut proposer, mut receiver) = (items(1, 50_000), cache(1), cache(2));
    let block = join_items(others.iter().chain([&used]));
    proposer.add_known(others.iter().chain([&used]).cloned());
    receiver.add_known(others.into_iter().chain([twin]));
    let made = make(&proposer, &block);
    assert!(finish(look_up(&receiver, &made, &block).draft().unwrap(), &encode(&block)).is_none());
    let salted = proposer.make(SLOT, &block, &Options { salt: [1; 16], ..options() });
    assert_eq!(deliver(&receiver, &salted.recipe.unwrap(), &block), 1);
    receiver.add_known([used]);
    assert_eq!(deliver(&receiver, &made, &block), 1);
}

/// A search that followed every lead here would compare ten terabytes, and the test would never end.
#[test]
fn items_that_nearly_match_everywhere_do_not_stop_the_finder() {
    let pattern = random_bytes(&mut rng(1), 24);
    let (honest, mut proposer) = (items(1, 3_000_000), cache(1));
    let mut block = join_items(&honest);
    for bait in [vec![0; 4_000_000], pattern.repeat(160_000)] {
        proposer.add_known((0..4).map(|shift| Item::new(&[&bait[shift..], &[1]].concat())));
        block.extend(bait.repeat(2));
    }
    proposer.add_known(honest);
    let made = make(&proposer, &block);
    assert!(made.known_bytes > 2_900_000);
    assert_eq!(deliver(&proposer, &made, &block), 0);
}

#[test]
fn short_items_that_are_words_of_others_hide_none_of_them() {
    let (mut rng, mut proposer) = (rng(1), cache(1));
    let words = Vec::from_iter((0..64).map(|_| random_bytes(&mut rng, 32)));
    let mut items = Vec::from_iter(words.iter().map(|word| Item::new(&word[..30])));
    items.extend((0..2000).map(|n| {
        Item::new(&[&words[n % 8][..], &words[n / 8 % 64], &random_bytes(&mut rng, 300)].concat())
    }));
    let items = shuffled(1, &items);
    send_ahead(&mut proposer, &items, usize::MAX);
    let outcome = proposer.make(SLOT, &join_items(&items), &options());
    assert_eq!(outcome.unused_bytes, 0);
    assert_eq!(outcome.recipe.unwrap().ahead_bytes, 64 * 30 + 2000 * 364);
}

#[test]
fn items_that_the_finder_has_skipped_do_not_count_as_unused() {
    let (mut rng, mut proposer) = (rng(1), cache(1));
    let bait = random_bytes(&mut rng, 24).repeat(200);
    let item = |shift| [&bait[shift..shift + 40], &random_bytes(&mut rng, 10_000)].concat();
    let items = Vec::from_iter((0..24).map(item));
    send_ahead(&mut proposer, &Vec::from_iter(items.iter().map(|it| Item::new(it))), usize::MAX);
    let baited =
        items.iter().enumerate().map(|(shift, item)| [&bait[..4776 + shift], item].concat());
    let outcome = proposer.make(SLOT, &Vec::from_iter(baited.flatten()), &options());
    assert!(outcome.recipe.is_none_or(|made| made.ahead_bytes < 200_000), "it skipped nothing");
    assert_eq!(outcome.unused_bytes, 0);
}
