//! What a process on standby has confirmed stays within reach.

use super::*;
use crate::Input;

const STANDBY: usize = 1;
const RELAY: usize = 2;

/// Leaves one node with no link, and with one connection that is set aside.
fn stand_by(net: &mut Net) {
    net.cut(STANDBY);
    [STANDBY, RELAY].into_iter().for_each(|node| net.nodes[node].aside = Some(Vec::new()));
}

/// Runs for 12 s, with so many round trips on that connection in each tick. One message in `loss` is lost.
fn run(net: &mut Net, round_trips: usize, loss: usize) {
    let mut count = 0usize;
    for _ in 0..48 {
        net.tick();
        for (from, to) in [(RELAY, STANDBY), (STANDBY, RELAY)].repeat(round_trips) {
            for message in net.nodes[from].aside.replace(Vec::new()).unwrap() {
                count += 1;
                if !count.is_multiple_of(loss) {
                    net.input(to, Input::Spare(PeerId(from as u32), Box::new(message)));
                }
            }
        }
    }
}

#[test]
fn a_standbys_supplies_come_within_twelve_seconds() {
    let never = usize::MAX;
    for (count, bytes, round_trips, loss) in [
        (4, 16_000_000, 100, never),
        (200, 100, 10, never),
        (1, 16_000_000, 1, never),
        (2, 1_000_000, 5, 50),
    ] {
        let mut net = Net::new(4, 0, by_default);
        let roots = Vec::from_iter((0..count).map(|_| net.block(bytes)));
        roots.iter().for_each(|&root| net.supply(STANDBY, root).unwrap());
        net.run(5);
        stand_by(&mut net);
        roots.iter().for_each(|&it| net.input(RELAY, Input::Fetch(it, swell_types::Time::NEVER)));
        run(&mut net, round_trips, loss);
        assert_eq!(roots.iter().filter(|&&root| net.hold([RELAY], root)).count(), count);
    }
}

#[test]
fn headers_that_only_a_standby_has_reach_every_validator_unasked() {
    let mut net = Net::new(4, 0, by_default);
    net.cut(STANDBY);
    let mut roots = Vec::new();
    for _ in 0..60 {
        roots.push(published(&mut net, [STANDBY]));
        net.advance(1);
    }
    stand_by(&mut net);
    run(&mut net, 5, 50);
    // The others hear of them in their routine comparisons with the relay.
    for (node, seconds) in [(RELAY, 0), (0, 20), (3, 0)] {
        net.run(seconds);
        assert!(roots.iter().all(|&root| matches!(net.header(node, root), Ok(Some(_)))), "{node}");
    }
}
