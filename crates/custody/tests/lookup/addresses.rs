//! A holder is found although the roster's address does not lead to it.

use crate::network::*;

#[test]
fn an_address_in_a_coming_set_does_not_hide_a_validator_behind_nat() {
    let mut net = Network::new(validators(8, 3), &[], |_, _| {});
    net.deaf.insert(3);
    net.give_roster(0..8, 1000, validators(8, 4));
    net.run(1.0);
    let root = net.supply(3, &block(0));
    assert_eq!(net.get(7, root, None, 2.5), Ok(()));
}

#[test]
fn a_holder_that_does_not_answer_at_its_address_is_found_through_a_relay() {
    for (count, holder) in [(8, 2), (150, 7)] {
        let mut net = Network::of(count);
        net.deaf.insert(holder);
        net.unlink(holder, count - 1);
        net.run(1.0);
        let root = net.supply(holder, &block(0));
        assert_eq!(net.get(count - 1, root, None, 12.0), Ok(()), "among {count}");
    }
}
