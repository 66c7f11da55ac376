//! An edited aggregate certificate verifies only if it says what the genuine one says. An edited roster
//! entry has a proven BLS key only if that is still the validator's own.
#![no_main]

use std::sync::{Arc, LazyLock};

use swell_fuzz::{BLOCKS, CHAIN, EPOCH, Edit, KEYS, VALIDATORS, edited};
use swell_protocol::{
    Aggregate, AggregateCertificate, AnyCertificate, Entries, Entry, Epoch, Listed,
};

static GENUINE: LazyLock<(Epoch, AnyCertificate, Entry)> = LazyLock::new(|| {
    let keys = KEYS.iter().map(|key| (key.public(), key.bls().public()));
    let roster = EPOCH.roster().clone().with_bls_keys(keys).unwrap();
    let entry = Vec::from(Entries::from(&roster)).remove(0);
    let epoch = Epoch::first(0, roster, [0; 32], Arc::new(Listed((0..VALIDATORS).collect())));
    let header = BLOCKS[0].header;
    let shares = Vec::from_iter(KEYS[1..5].iter().filter_map(|key| {
        Aggregate::sign(&CHAIN, &epoch, header.id(), epoch.find(&key.public())?, &key.bls())
    }));
    let aggregate = Aggregate::sum(shares.iter()).unwrap();
    (epoch, AnyCertificate::Aggregate(Arc::new(AggregateCertificate { header, aggregate })), entry)
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let (epoch, genuine, entry) = &*GENUINE;
    let binary = AnyCertificate::from_bytes(&edited(&genuine.to_bytes(), &edits));
    let json = serde_json::from_slice(&edited(&serde_json::to_vec(genuine).unwrap(), &edits));
    for read in binary.into_iter().chain(json) {
        assert_eq!(read.verify(&CHAIN, epoch).is_ok(), read == *genuine);
    }
    let json = edited(&serde_json::to_vec(entry).unwrap(), &edits);
    if let Ok(Entry { validator, bls: Some(bls) }) = serde_json::from_slice(&json) {
        let is_genuine = (validator.key, Some(bls)) == (entry.validator.key, entry.bls);
        assert_eq!(bls.is_proven(validator.key), is_genuine);
    }
});
