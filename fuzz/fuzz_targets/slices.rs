//! Any blob unpacks to its signed length or to nothing, and any slices give the signed block or nothing.
#![no_main]

use bytes::Bytes;
use swell_codec::Pieces;
use swell_fuzz::{Edit, edited};
use swell_recipe::slice::{Slices, pack, parse_end, unpack};

libfuzzer_sys::fuzz_target!(|input: (Vec<u8>, Vec<(u16, u16, Vec<Edit>)>)| {
    let (block, cuts) = (Bytes::from(input.0), input.1);
    parse_end(&block);
    let mut slices = Vec::new();
    for (offset, len, edits) in cuts.iter().take(16) {
        let start = block.len().min((*offset).into());
        let part = block.slice(start..block.len().min(start + usize::from(*len)));
        let blob = pack(part.clone(), true);
        assert_eq!(unpack(blob.clone(), part.len()), Ok(part.clone()));
        if let Ok(bytes) = unpack(edited(&blob, edits).into(), part.len()) {
            assert_eq!(bytes.len(), part.len());
            slices.push(((*offset).into(), bytes));
        }
    }
    let commitment = swell_codec::encode(block.clone()).unwrap().commitment();
    let draft = Slices::new(commitment.layout(), slices).draft();
    assert!(draft.finish(&commitment, Pieces::default()).is_none_or(|it| it.block() == block));
});
