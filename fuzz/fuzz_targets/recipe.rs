//! An honest recipe gives its block, whatever the items are. Any other gives that block or nothing.
#![no_main]

use arbitrary::Arbitrary;
use swell_codec::{Encoded, Pieces};
use swell_fuzz::{Edit, edited};
use swell_recipe::{Batch, Cache, Item, Limits, Options, Recipe};

/// Small enough for items to be evicted and refused.
const LIMITS: Limits = Limits { known_bytes: 3000, ahead_bytes: 2000 };

/// An item, how often the block has it, and how it gets to each node.
#[derive(Arbitrary, Debug)]
struct Part {
    bytes: Vec<u8>,
    /// Added to it, since a fuzzer seldom makes long runs of bytes that do not compress.
    noise: (u8, u8),
    copies: u8,
    has_length: bool,
    is_known: [bool; 2],
    goes_ahead: bool,
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, Vec<Edit>, u8, Vec<Part>)| {
    let (recipe_edits, batch_edits, blob_bytes, parts) = input;
    let [mut proposer, mut receiver] = [1, 2].map(|seed| Cache::new(LIMITS, [seed; 32]));
    let mut block = Vec::new();
    for part in parts.iter().take(64) {
        let mut noise = vec![0; part.noise.1.into()];
        blake3::Hasher::new().update(&[part.noise.0]).finalize_xof().fill(&mut noise);
        let item = Item::new(&[&part.bytes[..], &noise].concat());
        for _ in 0..part.copies % 4 {
            let length = (item.bytes().len() as u32).to_be_bytes();
            block.extend([if part.has_length { &length[..] } else { &[] }, item.bytes()].concat());
        }
        for (cache, is_known) in [&mut proposer, &mut receiver].into_iter().zip(part.is_known) {
            cache.add_known(is_known.then(|| item.clone()));
        }
        if part.goes_ahead {
            proposer.queue_ahead(0, &[item]).ok();
        }
    }
    // The edits spoil the first batch.
    let mut edits = &batch_edits[..];
    while let Some(packed) = proposer.pack_ahead(0, 8 * usize::from(blob_bytes)) {
        match Batch::unpack(&edited(&packed.blob, edits), LIMITS.ahead_bytes) {
            Ok(batch) => {
                assert!(batch.space() <= LIMITS.ahead_bytes);
                receiver.add_batch(0, batch);
            }
            Err(error) => assert!(!edits.is_empty(), "{error}"),
        }
        edits = &[];
    }
    let usage = receiver.usage();
    assert!(usage.known_bytes <= LIMITS.known_bytes as u64);
    assert!(usage.ahead_bytes <= LIMITS.ahead_bytes as u64);

    let options = Options { link_bytes_per_s: 1.0, ..Options::new([3; 16]) };
    let Some(made) = proposer.make(0, &block, &options).recipe else { return };
    let sent = swell_codec::encode(block.into()).unwrap();
    assert!(assembles(&receiver, made.bytes.to_vec(), &sent));
    assembles(&receiver, edited(&made.bytes, &recipe_edits), &sent);
});

fn assembles(receiver: &Cache, recipe: Vec<u8>, sent: &Encoded) -> bool {
    let (commitment, layout) = (sent.commitment(), sent.commitment().layout());
    let recipe = Recipe::parse(recipe.into(), layout);
    let Ok(draft) = recipe.and_then(|recipe| receiver.look_up(0, &recipe).draft()) else {
        return false;
    };
    let parity: Pieces = (layout.n() - draft.need()..layout.n()).map(|i| sent.chunk(i)).collect();
    let block = draft.finish(&commitment, parity);
    block.inspect(|block| assert_eq!(block.block(), sent.block())).is_some()
}
