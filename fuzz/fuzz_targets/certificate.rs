//! A certificate read from JSON verifies only if its margin is true.
#![no_main]

use swell_fuzz::{BLOCKS, CHAIN, EPOCH, Edit, KEYS, edited};
use swell_protocol::{Certificate, IndexSet, Receipt};

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, u64)>, Vec<Edit>)| {
    let ((margin, holdings, edits), header) = (input, BLOCKS[0].header);
    let receipt = |&(signer, bits): &(u8, u64)| {
        let chunks = (0..64).filter(|index| bits >> index & 1 == 1).collect();
        Receipt::sign(&CHAIN, &KEYS[usize::from(signer) % KEYS.len()], header.id(), chunks)
    };
    let receipts = holdings.iter().take(8).map(receipt).collect();
    let signed = Certificate { header, margin: margin.into(), receipts };
    let json = edited(&serde_json::to_vec(&signed).unwrap(), &edits);
    let Ok(read) = serde_json::from_slice::<Certificate>(&json) else { return };
    if read.verify(&CHAIN, &EPOCH).is_err() {
        return;
    }
    assert_eq!(read.header, header);
    assert!(read.receipts.iter().all(|receipt| signed.receipts.contains(receipt)));
    for lost in (0..1u32 << read.receipts.len()).filter(|lost| lost.count_ones() <= read.margin) {
        let mut left = IndexSet::default();
        let survivors = read.receipts.iter().enumerate().filter(|(nth, _)| lost >> nth & 1 == 0);
        survivors.for_each(|(_, receipt)| left.add_all(&receipt.chunks));
        assert!(left.len() >= header.commitment.layout().k());
    }
});
