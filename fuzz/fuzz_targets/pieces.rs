//! A proof or a chunk passes exactly if it is the genuine one for its place.
#![no_main]

use swell_codec::Commitment;
use swell_fuzz::{Edit, Which, edited};

#[derive(arbitrary::Arbitrary, Debug)]
struct Case {
    which: Which,
    index: u16,
    claimed_len: Option<u32>,
    claimed_group: Option<u32>,
    claimed_index: Option<u32>,
    proof_edits: Vec<Edit>,
    chunk_edits: Vec<Edit>,
}

libfuzzer_sys::fuzz_target!(|case: Case| {
    let encoded = &case.which.block().encoded;
    let (genuine, layout) = (encoded.commitment(), encoded.commitment().layout());
    let chunk = encoded.chunk(u32::from(case.index) % layout.n());

    let group = case.claimed_group.unwrap_or(chunk.proof().group());
    let bytes = edited(chunk.proof().bytes(), &case.proof_edits);
    if let Some(Ok(other)) = case.claimed_len.map(|len| Commitment::new(len.into(), genuine.tree()))
    {
        assert_eq!(other.root() == genuine.root(), other.layout() == layout);
        // The same tree under another length is another root's business, but must not panic.
        let _ = other.check_proof(group, bytes.clone().into());
    }
    let is_genuine = group < layout.groups() && encoded.proof(group).bytes() == &bytes;
    let proof = genuine.check_proof(group, bytes.into());
    assert_eq!(proof.is_ok(), is_genuine);
    let Ok(proof) = proof else { return };

    let index = case.claimed_index.unwrap_or(chunk.index());
    let bytes = edited(chunk.bytes(), &case.chunk_edits);
    let is_genuine =
        layout.chunks_of(group).contains(&index) && encoded.chunk(index).bytes() == &bytes;
    assert_eq!(proof.check_chunk(index, bytes.into()).is_ok(), is_genuine);
});
