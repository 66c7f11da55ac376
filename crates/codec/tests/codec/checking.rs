//! Nothing but the committed bytes, in their own place, passes a check.

use bytes::Bytes;
use proptest::prelude::*;
use swell_codec::{BadRoot, Commitment, Encoded, Hashed, Pieces, Rejected, Root, encode};

use crate::{all_chunks, awkward_len, flip_bit, random_block};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_changed_or_moved_proof_is_rejected(len in awkward_len(), at: u32, to: u32, bit: usize) {
        let sent = encode(random_block(len, 1)).unwrap();
        let (commitment, groups) = (sent.commitment(), sent.commitment().layout().groups());
        let group = at % groups;
        let bytes = sent.proof(group).bytes().clone();
        prop_assert_eq!(commitment.check_proof(group, bytes.clone()), Ok(sent.proof(group)));

        prop_assert_eq!(commitment.check_proof(group, flip_bit(&bytes, bit)), Err(Rejected::Hash));
        for wrong in [bytes.slice(1..), bytes.slice(32..), [&bytes[..], &[0; 32]].concat().into()] {
            prop_assert_eq!(commitment.check_proof(group, wrong), Err(Rejected::Length));
        }
        // A path uses only the low bits of the group's number.
        for beyond in [groups, group + groups.next_power_of_two(), u32::MAX] {
            prop_assert_eq!(commitment.check_proof(beyond, bytes.clone()), Err(Rejected::Index));
        }
        // Groups that are all padding can have the same proof.
        let fits = *sent.proof(to % groups).bytes() == bytes;
        prop_assert_eq!(commitment.check_proof(to % groups, bytes).is_ok(), fits);
    }

    #[test]
    fn a_changed_or_moved_chunk_is_rejected(len in awkward_len(), at: u32, bit: usize) {
        let sent = encode(random_block(len, 2)).unwrap();
        let layout = sent.commitment().layout();
        let index = at % layout.n();
        let (proof, bytes) = (sent.proof(layout.group_of(index)), sent.chunk(index).bytes().clone());
        prop_assert_eq!(proof.check_chunk(index, bytes.clone()), Ok(sent.chunk(index)));

        prop_assert_eq!(proof.check_chunk(index, flip_bit(&bytes, bit)), Err(Rejected::Hash));
        for wrong in [Bytes::new(), bytes.slice(1..), [&bytes[..], &[0]].concat().into()] {
            prop_assert_eq!(proof.check_chunk(index, wrong), Err(Rejected::Length));
        }
        let group = layout.chunks_of(proof.group());
        for outside in [group.start.wrapping_sub(1), group.end, index + layout.group_size()] {
            prop_assert_eq!(proof.check_chunk(outside, bytes.clone()), Err(Rejected::Index));
        }
        for neighbour in group.filter(|&other| *sent.chunk(other).bytes() != bytes) {
            prop_assert_eq!(proof.check_chunk(neighbour, bytes.clone()), Err(Rejected::Hash));
        }
    }

    #[test]
    fn a_run_passes_only_if_each_of_its_chunks_would(len in awkward_len(), at: u32, bit: usize) {
        let sent = encode(random_block(len, 4)).unwrap();
        let layout = sent.commitment().layout();
        let first = at % layout.n();
        let proof = sent.proof(layout.group_of(first));
        let chunks = Vec::from_iter((first..layout.chunks_of(proof.group()).end).map(|it| sent.chunk(it)));
        let check = |first, run: Vec<Bytes>| proof.check_run(first, Hashed::all(run).collect());
        let mut run = Vec::from_iter(chunks.iter().map(|chunk| chunk.bytes().clone()));
        prop_assert_eq!(check(first, run.clone()), Ok(chunks));

        for moved in [first + 1, first + layout.group_size(), u32::MAX] {
            prop_assert!(check(moved, run.clone()).is_err());
        }
        prop_assert_eq!(check(first, [&run[..], &run[..1]].concat()), Err(Rejected::Index));
        let changed = bit % run.len();
        run[changed] = flip_bit(&run[changed], bit);
        prop_assert_eq!(check(first, run), Err(Rejected::Hash));
    }
}

/// The block's last group has 30 chunks, so its proof is long enough to be hashed as a full one.
#[test]
fn a_proof_that_was_hashed_beforehand_has_the_outcome_of_its_bytes() {
    let sent = encode(random_block(1039 * swell_codec::PACKET_CHUNK_BYTES, 5)).unwrap();
    let (commitment, groups) = (sent.commitment(), sent.commitment().layout().groups());
    for group in 0..groups {
        let bytes = sent.proof(group).bytes().clone();
        let longer = |by| Bytes::from([bytes.to_vec(), vec![0; by]].concat());
        let variants =
            [bytes.clone(), flip_bit(&bytes, 151 * group as usize), longer(1), longer(32)];
        let numbers = [group, group ^ 1, group + groups.next_power_of_two()];
        for bytes in variants {
            for hashed in numbers.map(|it| Hashed::proof(it as u16, bytes.clone()).unwrap()) {
                for number in numbers {
                    let outcome = commitment.check_hashed_proof(number, hashed.clone());
                    assert_eq!(outcome, commitment.check_proof(number, bytes.clone()));
                }
            }
        }
    }
    for length in [0, 1023, 4096] {
        assert_eq!(Hashed::proof(0, vec![0; length].into()), None);
    }
}

/// In a small block a chunk is 64 bytes, exactly as long as the two children of an inner node.
#[test]
fn an_inner_node_is_not_a_leaf() {
    let sent = encode(random_block(2048, 3)).unwrap();
    let step =
        |group, level: usize| sent.proof(group).bytes().slice(32 * (1 + level)..).split_to(32);
    let children = Bytes::from([step(1, 0), step(0, 0)].concat());
    let parent = step(2, 1);
    let inner = blake3::keyed_hash(b"swell commitment v1: inner node.", &children);
    assert_eq!(inner.as_bytes()[..], parent, "the test has picked out a parent and its children");

    // The parent as the leaf of the shorter path above it, and then with the path made up to length.
    let short = [parent.clone(), sent.proof(0).bytes().slice(64..)].concat();
    let padded = [&short[..], &[0; 32]].concat();
    assert_eq!(sent.commitment().check_proof(0, short.into()), Err(Rejected::Length));
    assert_eq!(sent.commitment().check_proof(0, padded.into()), Err(Rejected::Hash));

    // And the children, hashed as a chunk, do not give the parent.
    let mut chunks = all_chunks(&sent);
    chunks[0] = children;
    assert_ne!(Encoded::commit_unchecked(2048, chunks).unwrap().proof(0).bytes()[..32], parent);
}

#[test]
fn a_proof_belongs_to_the_root_that_checked_it() {
    let sent = encode(random_block(100, 4)).unwrap();
    let other = Commitment::new(101, sent.commitment().tree()).unwrap();
    let proof = other.check_proof(0, sent.proof(0).bytes().clone()).unwrap();
    assert_eq!(proof.root(), other.root());
    assert_ne!(proof.root(), sent.commitment().root());
}

#[test]
fn collected_pieces_have_each_chunk_and_proof_once() {
    let sent = encode(random_block(100_000, 5)).unwrap();
    let pieces = Pieces::from_iter([9, 0, 1, 9].map(|index| sent.chunk(index)));
    assert_eq!(pieces.chunks, [0, 1, 9].map(|index| sent.chunk(index)));
    assert_eq!(pieces.proofs, [0, 4].map(|group| sent.proof(group)));
}

#[test]
fn encoding_and_serving_do_not_copy_the_block() {
    let block = random_block(100_000, 6);
    let sent = encode(block.clone()).unwrap();
    assert_eq!(sent.block().as_ptr(), block.as_ptr());
    assert_eq!(sent.chunk(0).bytes().as_ptr(), block.as_ptr());
}

#[test]
fn a_root_is_written_and_read_as_hex() {
    let (root, text) = (Root::from_bytes([0xAB; 32]), "ab".repeat(32));
    assert_eq!(root.to_string(), text);
    assert_eq!(text.to_uppercase().parse(), Ok(root));
    assert_eq!(serde_json::to_value(root).unwrap(), text);
    assert_eq!(serde_json::from_value::<Root>(text.clone().into()).unwrap(), root);
    for bad in ["", &text[2..], &format!("{text}ab"), &format!("0x{text}"), &"é".repeat(32)] {
        assert_eq!(bad.parse::<Root>(), Err(BadRoot));
    }
}
