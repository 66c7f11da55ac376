//! Every MTU from 1,280 to 1,500, in both families, with and without the kernel's help.

use super::network::{Heard, Network, address};
use super::{CHUNK_BYTES, chunk, connected_pair, ms};
use crate::transport::quic::header_bytes;

/// The UDP payload of a chunk, with a packet number of two bytes and no ACK frame.
const CHUNK_DATAGRAM_BYTES: usize = CHUNK_BYTES + 9 + 24;

/// The smallest MTU at which packets are not split.
fn full_mtu(ipv6: bool) -> usize {
    if ipv6 { 1500 } else { 1492 }
}

/// The ends of the range, common tunnels, and every MTU near the length of a chunk's datagram.
fn mtus() -> impl Iterator<Item = (bool, usize)> {
    let mtus = [1280, 1281, 1380, 1400, 1420, 1450].into_iter().chain(1464..=1500);
    mtus.flat_map(|mtu| [(false, mtu), (true, mtu)])
}

/// Sends four chunks each way every 4 ms, and a short packet every 20 ms if `with_short` is set, as
/// the protocol's acknowledgements are. Gives how many packets each node has received.
fn load(network: &mut Network, milliseconds: u16, with_short: bool) -> [usize; 2] {
    for round in 0..milliseconds / 4 {
        for (from, to) in [(0, 1), (1, 0)] {
            (0..4).for_each(|_| network.send(from, to, &chunk(round, CHUNK_BYTES)));
            if with_short && round % 5 == 0 {
                network.send(from, to, &chunk(round, 8));
            }
        }
        network.run(ms(4));
    }
    arrivals(network)
}

/// The packets that `load` sends each way in a second, short ones included.
const PER_SECOND: usize = 1050;

fn arrivals(network: &mut Network) -> [usize; 2] {
    [0, 1].map(|node| {
        let heard = network.take_heard(node);
        assert!(heard.iter().all(|it| matches!(it, Heard::Packet(..))), "the link went down");
        heard.len()
    })
}

fn narrow(network: &mut Network) -> [bool; 2] {
    [0, 1].map(|node| network.transport(node).connections().1 == 1)
}

#[test]
fn a_new_path_loses_no_chunk_at_any_mtu() {
    for (ipv6, mtu) in (1280..=1500).flat_map(|mtu| [(false, mtu), (true, mtu)]) {
        for is_known in [false, true] {
            let network = Network::with_family(2, ipv6);
            network.conditions().mtu = mtu;
            network.conditions().mtu_is_known = is_known;
            let mut network = connected_pair(network);
            network.send(0, 1, &chunk(0, 8));
            network.run(ms(200));
            arrivals(&mut network);
            let early = load(&mut network, 200, false);
            network.run(ms(25));
            let late = arrivals(&mut network);
            let case = format!("MTU {mtu}, IPv6 {ipv6}, known {is_known}");
            assert_eq!([0, 1].map(|node| early[node] + late[node]), [200; 2], "{case}");
            assert_eq!(narrow(&mut network), [mtu < full_mtu(ipv6); 2], "{case}");
        }
    }
}

#[test]
fn a_loaded_path_follows_an_mtu_that_silently_falls_and_rises() {
    for (ipv6, mtu) in mtus() {
        for one_way in [false, true] {
            let case = format!("MTU {mtu}, IPv6 {ipv6}, one way {one_way}");
            let mut network = connected_pair(Network::with_family(2, ipv6));
            load(&mut network, 500, true);
            network.conditions().mtu = mtu;
            network.conditions().mtu_only_from = one_way.then(|| address(0, ipv6));
            let [early, late] = [1000, 3000].map(|span| load(&mut network, span, true));
            let lost = [0, 1].map(|node| 4 * PER_SECOND - early[node] - late[node]);
            if mtu >= CHUNK_DATAGRAM_BYTES + usize::from(header_bytes(address(0, ipv6))) {
                // Only bursts with an ACK frame are too long, and the first may come at any time.
                assert!(lost.iter().all(|&lost| lost < PER_SECOND / 4), "{case}: {lost:?}");
            } else {
                assert_eq!(late, [3 * PER_SECOND; 2], "{case}");
            }
            assert!(!one_way || network.counters(1).split_packets == 0, "{case}");

            network.conditions().mtu = 1500;
            assert_eq!(load(&mut network, 3000, true), [3 * PER_SECOND; 2], "{case}");
            let splits = |network: &Network| [0, 1].map(|n| network.counters(n).split_packets);
            let before = splits(&network);
            load(&mut network, 100, true);
            assert_eq!((splits(&network), narrow(&mut network)), (before, [false; 2]), "{case}");
        }
    }
}

#[test]
fn an_mtu_that_fell_while_the_path_was_idle_costs_one_round_trip() {
    for ipv6 in [false, true] {
        let mut network = connected_pair(Network::with_family(2, ipv6));
        load(&mut network, 500, true);
        network.run(ms(3000));
        arrivals(&mut network);
        network.conditions().mtu = 1280;
        // The round trip takes 40 ms, and the last 20 ms of chunks are still in flight.
        let arrived = load(&mut network, 1000, false);
        assert!(arrived.iter().all(|&chunks| chunks >= 930), "{arrived:?}");
    }
}

#[test]
fn a_refusal_by_the_kernel_costs_one_burst() {
    for (ipv6, mtu) in mtus() {
        let mut network = connected_pair(Network::with_family(2, ipv6));
        load(&mut network, 500, true);
        network.conditions().mtu = mtu;
        network.conditions().mtu_is_known = true;
        let arrived = load(&mut network, 3000, true);
        assert!(arrived.iter().all(|&it| it >= 3 * PER_SECOND - 5), "{mtu} {ipv6}: {arrived:?}");
    }
}

#[test]
fn a_black_hole_is_found_without_any_feedback_or_any_budget_for_probes() {
    for ipv6 in [false, true] {
        let mut network = connected_pair(Network::with_family(2, ipv6));
        load(&mut network, 500, false);
        (0..2).for_each(|node| network.transport(node).limit_handshakes(Some(0)));
        network.conditions().mtu = 1280;
        load(&mut network, 1000, false);
        assert_eq!(load(&mut network, 10_000, false), [10_000; 2]);
    }
}

#[test]
fn packets_of_every_length_cross_the_narrowest_path() {
    let network = Network::with_family(2, true);
    network.conditions().mtu = 1280;
    let mut network = connected_pair(network);
    load(&mut network, 500, true);
    network.run(ms(25));
    arrivals(&mut network);
    for bytes in (0..2100).chain([16_000]) {
        network.send(0, 1, &chunk(0, bytes));
        network.send(1, 0, &chunk(1, bytes));
        network.run(ms(21));
        assert_eq!(network.take_heard(1), [Heard::Packet(0, chunk(0, bytes))]);
        assert_eq!(network.take_heard(0), [Heard::Packet(1, chunk(1, bytes))]);
    }
}

#[test]
fn long_acknowledgements_do_not_push_fragments_over_the_smallest_mtu() {
    let mut network = connected_pair(Network::with_family(2, true));
    network.conditions().mtu = 1280;
    network.conditions().mtu_is_known = true;
    load(&mut network, 100, true);
    network.conditions().loss = 0.3;
    network.conditions().delay = ms(150);
    let refused = network.counters(0).dropped.send_error;
    load(&mut network, 1800, true);
    assert_eq!(network.counters(0).dropped.send_error, refused);
}

#[test]
fn an_outage_is_not_reported_as_a_narrow_path_and_splitting_ends_after_it() {
    let mut network = connected_pair(Network::new(2));
    load(&mut network, 500, true);
    network.conditions().loss = 1.0;
    load(&mut network, 2000, true);
    assert_eq!(narrow(&mut network), [false; 2]);
    network.conditions().loss = 0.0;
    load(&mut network, 2200, true);
    let splits = network.counters(0).split_packets;
    assert_eq!(load(&mut network, 1000, true), [PER_SECOND; 2]);
    assert_eq!(network.counters(0).split_packets, splits);
}

#[test]
fn a_loaded_connection_survives_a_new_address_on_a_narrow_path() {
    for mtu_before in [1280, 1500] {
        let mut network = connected_pair(Network::new(2));
        network.conditions().mtu = mtu_before;
        load(&mut network, 500, true);
        network.conditions().mtu = 1280;
        network.conditions().moved = Some((address(0, false), address(77, false)));
        load(&mut network, 1000, true);
        assert_eq!(load(&mut network, 1000, true), [PER_SECOND; 2], "{mtu_before}");
    }
}
