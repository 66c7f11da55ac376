//! Evidence cannot be forged against a good block, and no file can crash its reader.

use bytes::Bytes;
use swell_codec::{BadEvidence, Encoded, Evidence, Verdict, encode, rebuild};

use crate::{all_chunks, flip_bit, random_block, receive};

/// The format, written out again from the specification, for any chunks at all.
fn write(sent: &Encoded, indexes: &[u32]) -> Bytes {
    let (commitment, layout) = (sent.commitment(), sent.commitment().layout());
    let mut out = b"swell evidence 1".to_vec();
    out.extend(layout.block_bytes().to_le_bytes());
    out.extend(commitment.tree());
    let mut last_group = None;
    for &index in indexes {
        out.extend(index.to_le_bytes());
        let group = layout.group_of(index);
        if last_group.replace(group) != Some(group) {
            out.extend(sent.proof(group).bytes());
        }
        out.extend(sent.chunk(index).bytes());
    }
    out.into()
}

fn lie(len: usize) -> Encoded {
    let mut chunks = all_chunks(&encode(random_block(len, 1)).unwrap());
    chunks[0] = flip_bit(&chunks[0], 0);
    Encoded::commit_unchecked(len as u64, chunks).unwrap()
}

#[test]
fn evidence_is_written_as_specified() {
    let lie = lie(200_000);
    let indexes = Vec::from_iter((0..lie.commitment().layout().n()).step_by(2));
    let verdict = rebuild(&lie.commitment(), receive(&lie, &indexes));
    let Ok(Verdict::Invalid(evidence)) = verdict else { panic!("{verdict:?}") };
    assert!(evidence.to_bytes() == write(&lie, &indexes));
}

#[test]
fn true_chunks_of_a_good_block_are_not_evidence() {
    let good = encode(random_block(2000, 2)).unwrap();
    let verify = |indexes: Vec<u32>| Evidence::verify(write(&good, &indexes));
    assert_eq!(verify((10..42).collect()), Err(BadEvidence::BlockIsValid));
    assert_eq!(verify((10..41).collect()), Err(BadEvidence::Malformed));
    assert_eq!(verify((10..43).collect()), Err(BadEvidence::Malformed));
    assert_eq!(verify((10..41).chain([40]).collect()), Err(BadEvidence::Malformed));
    assert_eq!(verify((10..42).rev().collect()), Err(BadEvidence::Malformed));
}

#[test]
fn no_damage_turns_a_good_block_into_evidence() {
    let good = encode(random_block(2048, 3)).unwrap();
    let file = write(&good, &Vec::from_iter(16..48));
    for bit in (0..8 * file.len()).filter(|bit| bit / 8 < 64 || bit % 7 == 0) {
        // Changing the length names another root, which may well be invalid. That slanders nobody.
        if let Ok(evidence) = Evidence::verify(flip_bit(&file, bit)) {
            assert_ne!(evidence.commitment().root(), good.commitment().root(), "bit {bit}");
        }
    }
}

#[test]
fn damaged_evidence_is_refused() {
    let file = write(&lie(2000), &Vec::from_iter(16..48));
    assert!(Evidence::verify(file.clone()).is_ok());
    for len in 0..file.len() {
        assert_eq!(Evidence::verify(file.slice(..len)), Err(BadEvidence::Malformed));
    }
    let last_chunk = Evidence::verify(flip_bit(&file, 8 * file.len() - 1));
    assert!(matches!(last_chunk, Err(BadEvidence::Forged { index: 47, .. })));
    let top_of_length = Evidence::verify(flip_bit(&file, 8 * 24 - 1));
    assert!(matches!(top_of_length, Err(BadEvidence::TooLarge(_))));
}
