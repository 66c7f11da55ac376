//! Bursts that travel beside QUIC, and the helper threads that work on them.

use swell_protocol::PeerId;

use super::*;

fn burst(packets: u16, bytes: usize) -> Vec<Packet> {
    (0..packets).map(|number| chunk(number, bytes)).collect()
}

fn heard(from: usize, packets: &[Packet]) -> Vec<Heard> {
    packets.iter().map(|packet| Heard::Packet(from, packet.clone())).collect()
}

fn is_sealed(datagram: &[u8]) -> bool {
    datagram[0] < 0x40
}

/// Sends from node 0 to node 1, and gives the sealed datagrams that this has put on their way.
fn send(network: &mut Network, packets: &[Packet], ipv6: bool) -> Vec<Vec<u8>> {
    packets.iter().for_each(|packet| network.send(0, 1, packet));
    network.run(ms(1));
    network.flying_to(address(1, ipv6)).into_iter().filter(|it| is_sealed(it)).collect()
}

/// Two nodes, of which the first has had its bypass confirmed.
fn confirmed_pair(ipv6: bool) -> Network {
    confirm(connected_pair(Network::with_family(2, ipv6)), ipv6)
}

fn confirm(mut network: Network, ipv6: bool) -> Network {
    assert_eq!(send(&mut network, &burst(20, CHUNK_BYTES), ipv6).len(), 1, "the trial");
    network.run(ms(100));
    assert!(network.take_heard(1) == heard(0, &burst(20, CHUNK_BYTES)));
    network
}

#[test]
fn sealed_packets_of_every_length_arrive_in_order_and_every_byte_is_counted() {
    for ipv6 in [false, true] {
        let mut network = confirmed_pair(ipv6);
        let lengths = [0, 8, CHUNK_BYTES, 1472, 3968, 8192];
        let mut packets = Vec::from_iter(lengths.into_iter().flat_map(|bytes| burst(70, bytes)));
        packets.extend((1380..1480).map(|bytes| chunk(0, bytes)));
        assert!(send(&mut network, &packets, ipv6).len() > packets.len());
        network.run(ms(100));
        assert!(network.take_heard(1) == heard(0, &packets));
        let sent_bytes = network.counters(0).sent_bytes + network.counters(1).sent_bytes;
        assert!((sent_bytes..sent_bytes + 100).contains(&network.accounted_bytes));
    }
}

#[test]
fn a_short_blocks_proofs_do_not_break_up_its_bursts_on_a_fast_local_network() {
    let mut packets = burst(36, CHUNK_BYTES);
    for piece in packets.iter_mut().step_by(3).flat_map(|packet| &mut packet.piece) {
        (piece.id, piece.bytes) = (PieceId::Proof(0), piece.bytes.slice(..288));
    }
    for (is_local, bursts) in [(false, 13), (true, 2)] {
        let mut network = confirmed_pair(false);
        network.transport(0).is_fast_and_local = is_local;
        // Whatever QUIC has due goes now.
        send(&mut network, &burst(8, 8), false);
        let before = network.counters(0).sent_bursts;
        send(&mut network, &packets, false);
        assert_eq!(network.counters(0).sent_bursts - before, bursts);
        network.run(ms(100));
        assert!(network.take_heard(1)[8..] == heard(0, &packets));
    }
}

#[test]
fn a_sealed_datagram_that_is_replayed_changed_or_reflected_is_dropped() {
    let mut network = confirmed_pair(false);
    let (packets, [first, second]) = (burst(40, CHUNK_BYTES), [0, 1].map(|it| address(it, false)));
    let datagrams = send(&mut network, &packets, false);
    for (at, datagram) in datagrams.iter().enumerate() {
        let mut changed = datagram.clone();
        changed[at] ^= 1;
        network.inject(first, 1, changed);
        network.inject(first, 1, datagram.clone());
        network.inject(second, 0, datagram.clone());
    }
    network.run(ms(100));
    assert!(network.take_heard(1) == heard(0, &packets));
    assert_eq!(network.take_heard(0), []);
    assert_eq!([0, 1].map(|node| network.counters(node).dropped.stray), [40, 80]);

    // A new connection has new keys.
    network.restart(1, "test", 1);
    network.dial(1, 0);
    network.run(ms(1500));
    datagrams.into_iter().for_each(|datagram| network.inject(first, 1, datagram));
    network.run(ms(100));
    assert_eq!(network.take_heard(1), [Heard::Connected(0)]);
}

#[test]
fn bursts_arrive_again_soon_after_the_mtu_falls_or_either_address_changes() {
    let faults: [fn(&mut Network); 4] = [
        |network| network.conditions().mtu = 1280,
        |network| {
            network.conditions().mtu = 1400;
            network.conditions().mtu_is_known = true;
        },
        |network| network.conditions().moved = Some((address(0, false), address(9, false))),
        |network| network.conditions().moved = Some((address(1, false), address(9, false))),
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        // QUIC lets only the dialler move.
        let (mut network, dialler) = (Network::new(2), usize::from(nth == 3));
        network.dial(dialler, 1 - dialler);
        network.run(ms(1500));
        network.take_heard(1);
        let (mut network, packets) = (confirm(network, false), burst(40, CHUNK_BYTES));
        fault(&mut network);
        let mut arrived = 0;
        for round in 0..100 {
            send(&mut network, &packets, false);
            // The protocol's probe, and its answer.
            network.send(0, 1, &Packet::default());
            network.send(1, 0, &chunk(round, 8));
            network.run(ms(49));
            let is_chunk = |it: &Heard| matches!(it, Heard::Packet(_, it) if it.piece.is_some());
            arrived += network.take_heard(1).into_iter().filter(is_chunk).count()
                * usize::from(round >= 20);
        }
        // Once the sender has moved, each of its trials is lost.
        let trials = if nth == 2 { 3 } else { 0 };
        assert!(arrived + trials >= 80 * packets.len(), "fault {nth}: {arrived}");
    }
}

#[test]
fn a_path_that_rations_sealed_datagrams_is_tried_ever_more_seldom() {
    for loss in [0.5, 0.9, 1.0] {
        let (mut network, packets) = (confirmed_pair(false), burst(40, 8));
        network.conditions().sealed_loss = Some(loss);
        for _ in 0..600 {
            send(&mut network, &packets, false);
            network.run(ms(49));
        }
        let arrived = network.take_heard(1).len() as f64 / (600 * packets.len()) as f64;
        assert!(arrived > 0.95, "{arrived} at a loss of {loss}");
    }
}

#[test]
fn a_bypass_that_works_stays_open_through_use_and_rest() {
    let (mut network, packets) = (confirmed_pair(false), burst(10, CHUNK_BYTES));
    for gap_ms in [30; 100].into_iter().chain([6000, 30, 190, 600, 30]) {
        assert_eq!(send(&mut network, &packets, false).len(), packets.len());
        network.run(ms(gap_ms));
    }
}

#[test]
fn a_lone_packet_is_sealed_only_while_a_confirmation_is_good() {
    let (mut network, packets) = (confirmed_pair(false), burst(1, CHUNK_BYTES));
    for sealed in [1, 0, 0] {
        assert_eq!(send(&mut network, &packets, false).len(), sealed);
        network.run(ms(200));
        assert!(network.take_heard(1) == heard(0, &packets));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn readers_keep_the_order_of_a_real_socket() {
    let mut network = Network::new(2);
    let addresses = [0, 1].map(|node| network.bind(node));
    network.transport(1).helpers.set_cores(8);
    network.transport(0).dial(PeerId(1), network::key(1).public(), addresses[1]);
    network.run(ms(500));
    assert_eq!(network.take_heard(1), [Heard::Connected(0)]);
    // A round fits the least buffer that kernels give. Its short bursts go through QUIC.
    let bursts = [burst(33, CHUNK_BYTES), burst(2, 8), burst(20, 3968), burst(3, CHUNK_BYTES)];
    for _ in 0..50 {
        let now = network.now;
        network.transport(1).helpers.note_load(now.time, usize::MAX);
        for burst in &bursts {
            burst.iter().for_each(|packet| network.send(0, 1, packet));
            network.transport(0).flush(now);
        }
        network.run(ms(5));
        assert!(network.take_heard(1) == heard(0, &bursts.concat()));
    }
    assert!(network.transport(1).helpers.started() > 0);
}

#[test]
fn helpers_deliver_each_peers_packets_in_order_and_count_every_byte() {
    for mtu in [1500, 1280] {
        let mut network = Network::new(6);
        network.conditions().mtu = mtu;
        network.conditions().mtu_is_known = true;
        network.transport(0).helpers.set_cores(6);
        (1..6).for_each(|peer| network.dial(0, peer));
        network.run(ms(500));
        for peer in 1..6 {
            burst(8, 8).iter().for_each(|packet| network.send(0, peer, packet));
            burst(8, 8).iter().for_each(|packet| network.send(peer, 0, packet));
        }
        network.run(ms(500));
        (0..6).for_each(|node| _ = network.take_heard(node));

        let packets = |peer: usize| (0..100 * peer as u16).map(|number| chunk(number, 1408));
        for peer in 1..6 {
            packets(peer).for_each(|packet| network.send(0, peer, &packet));
            packets(peer).for_each(|packet| network.send(peer, 0, &packet));
        }
        network.run(ms(100));
        let heard = network.take_heard(0);
        for peer in 1..6 {
            let expected = |from| Vec::from_iter(packets(peer).map(|it| Heard::Packet(from, it)));
            let from_peer =
                heard.iter().filter(|it| matches!(it, Heard::Packet(p, _) if *p == peer));
            assert!(from_peer.eq(&expected(peer)), "from {peer}, at an MTU of {mtu}");
            assert!(network.take_heard(peer) == expected(0), "to {peer}, at an MTU of {mtu}");
        }
        assert!(network.transport(0).helpers.started() > 0);
        let sent_bytes: u64 = (0..6).map(|node| network.counters(node).sent_bytes).sum();
        assert!(sent_bytes <= network.accounted_bytes);
    }
}

#[test]
fn on_crowded_cores_only_a_busy_network_thread_has_helpers() {
    for is_busy in [false, true] {
        let mut network = confirmed_pair(false);
        let helpers = &mut network.transport(0).helpers;
        helpers.set_cores(8);
        (helpers.are_cores_crowded, helpers.is_network_busy) = (true, is_busy);
        let packets = burst(600, CHUNK_BYTES);
        packets.iter().for_each(|packet| network.send(0, 1, packet));
        network.run(ms(100));
        assert!(network.take_heard(1) == heard(0, &packets));
        assert_eq!(network.transport(0).helpers.started() > 0, is_busy);
    }
}

#[test]
fn nothing_overtakes_the_packets_that_a_helper_has_yet_to_send() {
    for closes in [false, true] {
        let mut network = confirmed_pair(false);
        network.transport(0).helpers.set_cores(8);
        let (packets, now) = (burst(600, CHUNK_BYTES), network.now);
        for part in [0..400, 400..402, 402..500] {
            packets[part].iter().for_each(|packet| network.send(0, 1, packet));
            network.transport(0).flush(now);
        }
        assert!(network.transport(0).helpers.started() > 0);
        assert_eq!(network.transport(0).connections().0, 1);
        packets[500..].iter().for_each(|packet| network.send(0, 1, packet));
        if closes {
            network.transport(0).close(now, PeerId(1));
        }
        network.run(ms(100));
        let expected = heard(0, &packets).into_iter();
        assert!(expected.chain(closes.then_some(Heard::Disconnected(0))).eq(network.take_heard(1)));
    }
}

#[test]
fn a_sealed_datagram_is_taken_a_few_seconds_late_and_never_much_later() {
    // A datagram's header has the low byte of a count of seconds.
    for (seconds, is_taken) in [(3, true), (12, false), (200, false), (256, false)] {
        let mut network = confirmed_pair(false);
        let (packets, first) = (burst(20, CHUNK_BYTES), address(0, false));
        let held = send(&mut network, &packets, false);
        network.lose_flying();
        for _ in 0..seconds {
            // The link goes on through QUIC.
            network.run(ms(900));
            [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| network.send(from, to, &packets[0]));
            network.run(ms(100));
            assert_eq!(network.take_heard(1).len(), 1);
        }
        held.into_iter().for_each(|datagram| network.inject(first, 1, datagram));
        network.run(ms(100));
        let expected = if is_taken { heard(0, &packets) } else { Vec::new() };
        assert!(network.take_heard(1) == expected, "after {seconds} s");
        assert_eq!(send(&mut network, &packets, false).len(), 20);
        network.run(ms(100));
        assert!(network.take_heard(1) == heard(0, &packets), "fresh ones, after {seconds} s");
    }
}

/// Sends a burst and its answer, and lets a second pass. Gives how many packets were sealed, and how many arrived.
fn round(network: &mut Network, (from, to): (usize, usize), packets: u16) -> (usize, usize) {
    burst(packets, 8).iter().for_each(|packet| network.send(from, to, packet));
    network.send(to, from, &chunk(0, 8));
    network.run(ms(1));
    let sealed = network.flying_to(address(to, false)).iter().filter(|it| is_sealed(it)).count();
    network.run(ms(999));
    (sealed, network.take_heard(to).len())
}

#[test]
fn a_bypass_loses_nothing_while_either_clock_is_slewed_and_is_regained_after_a_leap() {
    for (way, packets) in [((0, 1), 20), ((1, 0), 20), ((0, 1), 1), ((1, 0), 1)] {
        let mut network = confirmed_pair(false);
        (0..2).for_each(|_| _ = round(&mut network, way, 20));
        // Chrony slews by a twelfth.
        for _ in 0..180 {
            network.lead += ms(1000 / 12);
            assert_eq!(round(&mut network, way, packets).1, usize::from(packets));
        }
        assert_eq!(round(&mut network, way, 20), (20, 20));
        network.lead += ms(20_000);
        (0..3).for_each(|_| _ = round(&mut network, way, 20));
        assert_eq!(round(&mut network, way, 20), (20, 20));
    }
}
