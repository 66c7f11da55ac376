//! Any k chunks give the same verdict.

use swell_codec::{Verdict, encode, rebuild};

#[test]
fn parity_rebuilds_the_block() {
    for len in [0, 1, 5000, 300_000] {
        let encoded = encode((0..len).map(|i| (i % 251) as u8).collect()).unwrap();
        let (commitment, layout) = (encoded.commitment(), encoded.commitment().layout());
        let pieces = (layout.k() - 3..layout.n()).map(|i| {
            let group = layout.group_of(i);
            let proof = commitment.check_proof(group, encoded.proof(group).bytes().clone());
            proof.unwrap().check_chunk(i, encoded.chunk(i).bytes().clone()).unwrap()
        });
        let Ok(Verdict::Available(again)) = rebuild(&commitment, pieces.collect()) else {
            panic!()
        };
        assert_eq!(again.block(), encoded.block());
    }
}
