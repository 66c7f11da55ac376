//! Any k chunks give a block's one verdict, and no bytes are evidence against a good block.
#![no_main]

use swell_codec::{Evidence, Verdict};
use swell_fuzz::{BLOCKS, Edit, edited};

libfuzzer_sys::fuzz_target!(|input: (bool, u64, Vec<Edit>)| {
    let (consistent, chosen, edits) = input;
    let block = &BLOCKS[if consistent { 0 } else { 2 }];
    let commitment = block.header.commitment;
    let pieces = block.pieces((0..64).filter(|index| chosen >> index & 1 == 1));
    let Ok(verdict) = swell_codec::rebuild(&commitment, pieces.clone()) else { return };
    block.confirm(&verdict);

    // What a liar would write: the evidence's format around any block's chunks.
    let mut bytes = b"swell evidence 1".to_vec();
    bytes.extend(commitment.layout().block_bytes().to_le_bytes());
    bytes.extend(commitment.tree());
    for chunk in pieces.chunks.iter().take(32) {
        bytes.extend(
            [&chunk.index().to_le_bytes()[..], chunk.proof().bytes(), chunk.bytes()].concat(),
        );
    }
    if let Verdict::Invalid(evidence) = verdict {
        assert_eq!(evidence.to_bytes(), bytes);
    }
    let bytes = edited(&bytes, &edits);
    if let Ok(evidence) = Evidence::verify(bytes.clone()) {
        assert_ne!(evidence.commitment().root(), BLOCKS[0].header.commitment.root());
        assert_eq!(evidence.to_bytes(), bytes);
    }
});
