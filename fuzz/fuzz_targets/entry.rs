//! Any text is refused, or is a key or a guard that survives a round trip, or an address that a dial can use.
#![no_main]

use std::net::SocketAddr;

use swell_guard::GuardSetting;
use swell_protocol::{PublicKey, SecretKey, check_address};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(key) = text.parse::<PublicKey>() {
        assert_eq!(key.to_string().parse(), Ok(key));
    }
    if let Ok(key) = text.parse::<SecretKey>() {
        assert!(key.public().is_well_formed());
    }
    if let Ok(guard) = text.parse::<GuardSetting>() {
        assert_eq!(guard.to_string().parse(), Ok(guard));
    }
    if check_address(text).is_ok() && text.parse::<SocketAddr>().is_err() {
        let (name, port) = text.split_once(':').unwrap();
        assert!(name.is_ascii() && port.parse::<u16>().unwrap() > 0);
    }
});
