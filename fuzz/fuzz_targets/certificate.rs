//! A certificate read from JSON verifies only if it has over a third of the stake, and each
//! signer alone holds enough chunks.
#![no_main]

use swell_fuzz::{BLOCKS, CHAIN, EPOCH, Edit, KEYS, edited};
use swell_protocol::{Certificate, Receipt};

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
    let k = header.commitment.layout().k();
    assert!(read.receipts.iter().all(|receipt| receipt.chunks.len() >= k));
    let validators = EPOCH.roster().validators();
    let proposer = EPOCH.validator(EPOCH.proposer(header.slot).unwrap()).unwrap();
    let signers = validators.iter().filter(|validator| {
        validator.key != proposer.key && read.receipts.iter().any(|r| r.signer == validator.key)
    });
    let stakes: Vec<u64> = signers.map(|signer| signer.stake).filter(|&stake| stake > 0).collect();
    assert!(3 * stakes.iter().sum::<u64>() > validators.iter().map(|v| v.stake).sum());
    assert!((read.margin as usize) < stakes.len());
});
