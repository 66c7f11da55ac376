use swell_codec::{Hashed, Verdict};

use super::*;
use crate::fixture::*;
use crate::wire::Hop;
use crate::wire::PieceId::{Chunk, Proof};

/// It has 64 groups of two chunks.
fn block() -> (Sample, Verified) {
    let block = Sample::new(SLOT, 64);
    let held = Verified::new(block.header.commitment);
    (block, held)
}

#[test]
fn a_chunk_is_kept_only_once_its_proof_has_checked_it() {
    let (block, mut held) = block();
    let mut check = |id| held.check(&block.piece(id, Hop::Relay)).unwrap();
    assert_eq!(check(Chunk(7)), Checked::Uncheckable);
    assert_eq!([Proof(3), Chunk(7), Chunk(6)].map(&mut check), [Checked::New; 3]);
    assert_eq!([Proof(3), Chunk(7)].map(check), [Checked::Held; 2]);
    assert_eq!((held.proofs(), held.chunks()), (&set(3..4), &set(6..8)));
    assert_eq!((held.count(), held.bytes()), (2, 2 * block.layout().chunk_bytes() as u64));
    for id in [Proof(3), Chunk(6), Chunk(7)] {
        assert_eq!(held.get(id), Some(block.bytes(id)));
    }
    assert_eq!(
        [Proof(2), Chunk(8), Proof(999), Chunk(999)].map(|id| held.get(id)),
        [const { None }; 4]
    );
    assert!(held.verdict().is_none());
    held.check_invariants();
}

#[test]
fn wrong_bytes_and_impossible_numbers_are_offences_whatever_is_held() {
    let (block, mut held) = block();
    held.add(&block.pieces(&set(0..1)));
    let [proof, chunk] = [Proof(9), Chunk(9)].map(|id| block.piece(id, Hop::Relay));
    for _ in 0..2 {
        for group in [0, 1, 64, u16::MAX] {
            assert_eq!(
                held.check(&Piece { id: Proof(group), ..proof.clone() }),
                Err(Offence::BadProof)
            );
        }
        for index in [0, 1, 128, u16::MAX] {
            for hashed in [None, Hashed::all(vec![chunk.bytes.clone()]).next().map(Box::new)] {
                let piece = Piece { id: Chunk(index), hashed, ..chunk.clone() };
                assert_eq!(held.check(&piece), Err(Offence::BadChunk));
            }
        }
        held.complete(block.encoded.clone());
    }
    let groups = [Proof(63), Chunk(127), Proof(64), Chunk(128)].map(|id| held.group_of(id));
    assert_eq!(groups, [Some(63), Some(63), None, None]);
}

#[test]
fn pieces_from_the_disk_count_once_and_only_for_their_own_root() {
    let (block, mut held) = block();
    held.add(&Sample::new(SLOT + 1, 64).pieces(&set(0..4)));
    held.add(&block.pieces(&set(10..14)));
    held.add(&block.pieces(&set(8..12)));
    assert_eq!((held.count(), held.chunks()), (6, &set(8..14)));
    assert_eq!(crate::ToSave::from(held.pieces()).indexes(), set(8..14));
    assert_eq!(crate::ToSave::from(held.pieces_of(&set(9..11))).indexes(), set(9..11));
    let want = Message::Want { block: block.id(), proofs: set(7..9), chunks: set(13..17) };
    assert_eq!(held.want(block.id(), set(13..17)), want);
}

#[test]
fn an_available_block_has_every_piece_and_keeps_its_own_bytes() {
    let (block, mut held) = block();
    held.complete(block.encoded.clone());
    assert_eq!((held.count(), held.proofs()), (128, &set(0..64)));
    assert_eq!(held.get(Chunk(127)), Some(block.bytes(Chunk(127))));
    assert_eq!([Proof(64), Chunk(128)].map(|id| held.get(id)), [None, None]);
    assert!(
        matches!(held.verdict(), Some(Verdict::Available(b)) if b.block() == block.encoded.block())
    );
}

#[test]
fn an_invalid_block_keeps_the_chunks_that_show_it() {
    let block = Sample::invalid(SLOT);
    let Verdict::Invalid(evidence) = block.verdict() else { panic!() };
    let mut held = Verified::new(block.header.commitment);
    held.condemn(evidence);
    assert!(matches!(held.verdict(), Some(Verdict::Invalid(_))));
    assert_eq!(held.count(), 32);
}
