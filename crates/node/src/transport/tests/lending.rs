//! Sessions that helper threads work on.

use super::*;

#[test]
fn helpers_deliver_each_peers_packets_in_order_and_count_every_byte() {
    for mtu in [1500, 1280] {
        let mut network = Network::new(6);
        network.conditions().mtu = mtu;
        network.conditions().mtu_is_known = true;
        network.transport(0).lending.set_cores(6);
        (1..6).for_each(|peer| network.dial(0, peer));
        network.run(ms(500));
        for peer in 1..6 {
            network.send(0, peer, &chunk(0, 8));
            network.send(peer, 0, &chunk(0, 8));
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
        assert_eq!(network.transport(0).lending.started_helpers(), 3);
        let sent_bytes: u64 = (0..6).map(|node| network.counters(node).sent_bytes).sum();
        assert!(sent_bytes <= network.accounted_bytes);
    }
}

#[test]
fn a_session_that_is_taken_back_from_its_helper_loses_and_reorders_nothing() {
    for closes in [false, true] {
        let mut network = connected_pair(Network::new(2));
        network.send(0, 1, &chunk(0, 8));
        network.run(ms(500));
        network.take_heard(1);
        network.transport(0).lending.set_cores(2);
        let packets = Vec::from_iter((0..600).map(|number| chunk(number, 1408)));
        packets[..400].iter().for_each(|packet| network.send(0, 1, packet));
        let now = network.now;
        network.transport(0).flush(now);
        assert!(network.transport(0).lending.is_active());
        assert_eq!(network.transport(0).connections().0, 1);
        packets[400..].iter().for_each(|packet| network.send(0, 1, packet));
        match closes {
            true => network.transport(0).close(now, swell_protocol::PeerId(1)),
            false => network.transport(0).recall(),
        }
        assert!(!network.transport(0).lending.is_active());
        network.run(ms(100));
        let expected = packets.into_iter().map(|packet| Heard::Packet(0, packet));
        assert!(expected.chain(closes.then_some(Heard::Disconnected(0))).eq(network.take_heard(1)));
    }
}
