//! Cases at the edges of the rules for copies, drains and expiry.

use swell_types::{Roster, Told};

use super::expiry::{named_and_published, restart_in};
use super::*;

#[test]
fn replaced_disks_keep_a_block_whose_header_too_few_vouch_for() {
    let mut net = Net::new(3, 0, by_default);
    let mut validators = net.epoch.roster().validators().to_vec();
    validators.iter_mut().zip([30, 45, 25]).for_each(|(it, stake)| it.stake = stake);
    let set = Epoch::first(0, Roster::new(validators).unwrap(), [1; 32], Arc::new(Told));
    restart_in(&mut net, set);
    net.stop(2);
    let root = named_and_published(&mut net, 0..2);
    net.advance(12);
    for node in [1, 0, 1, 0] {
        net.wipe(node);
        net.wait_until_ready(node);
        assert!(net.hold([node], root), "node {node}");
    }
}
