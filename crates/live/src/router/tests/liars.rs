//! A validator that misuses the optional messages. It has what a fuzzer cannot guess: salts, roots and signatures.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use bytes::Bytes;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::errands::{keep_asking, settled, supply, with_hidden};
use super::refill::{await_ready, wipe};
use super::scripted::Scripted;
use crate::PeerId;
use crate::fixture::*;
use crate::recovery::{CARRY, CARRYING, LIST, LIST_END, LIST_VIA, LISTED, LISTED_VIA, Via};
use crate::wire::{MAX_PACKET_BYTES, Message};

const LIAR: usize = 4;

/// Changes a byte, fills eight with an extreme, or cuts or lengthens the whole.
pub(super) fn garble(bytes: &[u8], rng: &mut impl Rng) -> Bytes {
    let (mut bytes, at) = (bytes.to_vec(), rng.random_range(0..=bytes.len()));
    match rng.random_range(0..6) {
        0 | 1 => bytes.iter_mut().skip(at).take(1).for_each(|it| *it = rng.random()),
        2 => bytes.iter_mut().skip(at).take(8).for_each(|it| *it = 0),
        3 => bytes.iter_mut().skip(at).take(8).for_each(|it| *it = u8::MAX),
        4 => bytes.truncate(at),
        _ => bytes.extend_from_within(at..),
    }
    bytes.into()
}

/// Validators 0 and 1 have no address. Disks are emptied in turn, while the liar also repeats what others have said,
/// garbled or under another tag. Gives the tags that it had to work with.
fn refill_beside_a_liar(seed: u64) -> BTreeSet<u8> {
    let (mut network, mut rng) = (settled(5, &[0, 1]), ChaCha8Rng::seed_from_u64(seed));
    if seed.is_multiple_of(2) {
        network.set_rounds(NonZeroU64::MIN, SLOT);
        network.run(ms(8000));
    }
    network.liar = Some(LIAR);
    let blocks = Vec::from_iter((1..=9).map(|it| Sample::new(it, 2)));
    for (block, holder) in blocks.iter().zip([1, 3, LIAR].into_iter().cycle()) {
        supply(&mut network, holder, block);
    }
    for emptied in [0, 1, 2, 3] {
        wipe(&mut network, emptied);
        for _ in 0..400 {
            network.run(ms(25));
            let tags = BTreeSet::from_iter(network.overheard.iter().map(|it| it.0));
            let Some(&tag) = tags.iter().choose(&mut rng) else { continue };
            let (_, bytes) = network.overheard.iter().rfind(|it| it.0 == tag).unwrap().clone();
            let other = network.overheard.choose(&mut rng).unwrap().0;
            let message = Message::Optional(if rng.random_bool(0.2) { other } else { tag }, bytes);
            network.say(LIAR, rng.random_range(0..LIAR), message);
        }
        await_ready(&mut network, emptied);
    }
    for (_, block) in blocks.iter().enumerate().filter(|(nth, _)| nth % 3 != 2) {
        assert!(keep_asking(&mut network, 0, block).is_some(), "a block is lost on seed {seed}");
    }
    network.overheard.iter().map(|it| it.0).collect()
}

#[test]
fn garbled_and_repeated_messages_lose_no_block_and_get_nobody_else_banned() {
    let tags = BTreeSet::from_iter((0..2).flat_map(refill_beside_a_liar));
    for tag in [LIST, LISTED, LIST_END, LIST_VIA, LISTED_VIA, CARRY, CARRYING] {
        assert!(tags.contains(&tag), "{tag} is never used");
    }
}

/// With an acknowledgement beside it, it would make a packet that is too long, and get its bearer banned.
#[test]
fn no_link_passes_on_more_than_a_list_can_take() {
    let (liar, hidden) = (PeerId(2), PeerId(3));
    for (tag, from, to) in [(LIST_VIA, liar, hidden), (LISTED_VIA, hidden, liar)] {
        let mut node = Scripted::with(config(ME), with_hidden(4, &[hidden.0]), SLOT).settled();
        let mut is_passed = |bytes| {
            let message = Via::To(key(to).public(), &vec![0; bytes]).message(tag);
            let seen = node.during(ms(1000), |node| node.say(from, message));
            !seen.told(|it| matches!(it, Message::Optional(it, _) if *it == tag)).is_empty()
        };
        assert!(is_passed(48) && !is_passed(MAX_PACKET_BYTES - 50));
    }
}
