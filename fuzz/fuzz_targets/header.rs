//! A header, as bytes or as JSON, round-trips; and no other passes for a signed one.
#![no_main]

use swell_fuzz::{BLOCKS, CHAIN, Edit, KEYS, edited};
use swell_protocol::Header;

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Edit>)| {
    let (genuine, (as_json, edits)) = (BLOCKS[0].header, input);
    let header = if as_json {
        serde_json::from_slice(&edited(&serde_json::to_vec(&genuine).unwrap(), &edits)).ok()
    } else {
        Header::from_bytes(&edited(&genuine.to_bytes(), &edits)).ok()
    };
    let Some(header) = header else { return };
    assert_eq!(Header::from_bytes(&header.to_bytes()), Ok(header));
    assert_eq!(serde_json::from_slice(&serde_json::to_vec(&header).unwrap()).ok(), Some(header));
    assert_eq!(header.is_signed_by(&CHAIN, &KEYS[0].public()), header == genuine);
});
