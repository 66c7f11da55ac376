//! The link's rates are a hint: they come back exactly, or not at all.

use swell_lab::disk::{MemoryDisk, flip_bit};
use swell_protocol::LinkRates;
use swell_store::Disk;

use crate::open;

const RATES: LinkRates = LinkRates { up: 1.25e6, down: 6e7 };

#[test]
fn the_last_rates_come_back_and_no_flipped_bit_or_cut_changes_them() {
    let disk = MemoryDisk::default();
    let store = open(&disk);
    assert_eq!(store.remembered(), None);
    store.remember(LinkRates { up: 1e9, down: 1e9 });
    store.write();
    store.remember(RATES);
    store.write();
    drop(store);

    let store = open(&disk);
    let file = disk.open("rates").unwrap();
    let bytes = file.bytes().unwrap();
    for bit in 0..8 * bytes {
        assert_eq!(store.remembered(), Some(RATES));
        flip_bit(&disk, "rates", bit).unwrap();
        assert_eq!(store.remembered(), None, "bit {bit}");
        flip_bit(&disk, "rates", bit).unwrap();
    }
    for left in (0..bytes).rev() {
        file.truncate(left).unwrap();
        assert!(store.remembered().is_none_or(|rates| rates == RATES));
    }
    store.remember(RATES);
    store.write();
    assert_eq!(store.remembered(), Some(RATES));
}

#[test]
fn rates_that_no_link_could_have_are_ignored() {
    let store = open(&MemoryDisk::default());
    for absurd in [0.0, -1e6, 1.0, 1e300, f64::INFINITY, f64::NAN] {
        for rates in [LinkRates { up: absurd, ..RATES }, LinkRates { down: absurd, ..RATES }] {
            store.remember(rates);
            store.write();
            assert_eq!(store.remembered(), None, "{rates:?}");
        }
    }
}
