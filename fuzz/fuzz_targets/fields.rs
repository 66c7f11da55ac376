//! Any bytes are refused, or are a control message, twin frame, claim, pin record or file of grants that survives a round trip.
#![no_main]

use std::fmt::Debug;

use bytes::Bytes;
use swell_fuzz::bytes_of;
use swell_protocol::wire::grants::{Format5GrantFile, GrantFile};
use swell_protocol::wire::signing::TwinFrame;
use swell_protocol::wire::{Control, Field, Spare};
use swell_protocol::{AnyCertificate, Claim, PinRecord};

fn check<T: Field + Debug + PartialEq>(bytes: &Bytes) {
    let read = T::read(&mut bytes.clone());
    match T::read_or_skip(bytes.clone()) {
        Ok(None) => assert!(read.is_err(), "a known kind is skipped"),
        known => assert_eq!(known.transpose().unwrap(), read),
    }
    if let Ok(value) = read {
        let mut again = Bytes::from(bytes_of(&value));
        assert_eq!(T::read(&mut again), Ok(value));
        assert!(again.is_empty());
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let bytes = Bytes::copy_from_slice(bytes);
    check::<Control>(&bytes);
    check::<TwinFrame>(&bytes);
    check::<Spare>(&bytes);
    check::<Claim>(&bytes);
    check::<PinRecord>(&bytes);
    check::<GrantFile>(&bytes);
    check::<swell_protocol::wire::claims::MarkTable>(&bytes);
    check::<Format5GrantFile>(&bytes);
    Format5GrantFile::decoded(&bytes).map(GrantFile::from).ok();
    let outline = AnyCertificate::outline(bytes.clone());
    if let Ok(certificate) = AnyCertificate::read(&mut bytes.clone()) {
        let receipts = match &certificate {
            AnyCertificate::Receipts(it) => it.receipts.len(),
            AnyCertificate::Aggregate(_) => 0,
        };
        assert_eq!(outline, Ok((*certificate.header(), receipts)));
    }
});
