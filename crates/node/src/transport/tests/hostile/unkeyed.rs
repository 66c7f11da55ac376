//! What a host with no key can do with packets that it writes by hand.

use std::net::UdpSocket;
use std::time::Duration;

use quinn_proto::DatagramEvent;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use swell_protocol::ChainId;

use crate::Route;
use crate::transport::probe;
use crate::transport::tests::network::{Heard, Network, address};
use crate::transport::tests::{CHUNK_BYTES, chunk, connected_pair, ms};

/// The identifier that the host names in its Retry.
const ID: [u8; 8] = [7; 8];

/// The destination and source identifiers of a packet with a long header.
fn identifiers(packet: &[u8]) -> (&[u8], &[u8]) {
    let (destination, rest) = packet[6..].split_at(packet[5].into());
    (destination, &rest[1..][..rest[0].into()])
}

fn long_header(first: u8, to: &[u8]) -> Vec<u8> {
    [&[first, 0, 0, 0, 1, to.len() as u8][..], to, &[ID.len() as u8], &ID].concat()
}

/// A valid Retry for this first packet. Its key is public (RFC 9001, 5.8).
fn retry(dial: &[u8], token_bytes: usize) -> Vec<u8> {
    let (named, dialler) = identifiers(dial);
    let packet = [long_header(0xf0, dialler), vec![0; token_bytes]].concat();
    let key = hex::decode("be0c690b9f66575a1d766b54e368c84e").unwrap();
    let nonce = hex::decode("461599d35d632bf2239825bb").unwrap();
    let tag = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).unwrap())
        .seal_in_place_separate_tag(
            Nonce::try_assume_unique_for_key(&nonce).unwrap(),
            Aad::from([&[named.len() as u8][..], named, &packet].concat()),
            &mut [],
        );
    [&packet[..], tag.unwrap().as_ref()].concat()
}

/// An Initial packet that follows the Retry, and has only a PING.
fn ping(dial: &[u8], number: u32) -> Vec<u8> {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap();
    let keys = suite.keys(&ID, rustls::Side::Server, rustls::quic::Version::V1).local;
    let mut header = [long_header(0xc3, identifiers(dial).1), vec![0, 4 + 1 + 16]].concat();
    let number_at = header.len();
    header.extend(number.to_be_bytes());
    let mut frames = [1];
    let tag = keys.packet.encrypt_in_place(number.into(), &header, &mut frames).unwrap();
    let body = [&frames[..], tag.as_ref()].concat();
    let (start, number) = header.split_at_mut(number_at);
    keys.header.encrypt_in_place(&body[..16], &mut start[0], number).unwrap();
    [header, body].concat()
}

/// A Retry whose token leaves no room for an acknowledgement, and packets that need a long one.
fn trap(dial: &[u8]) -> [Vec<u8>; 2] {
    [retry(dial, 1400), (0..20).flat_map(|n| ping(dial, 100 * n)).collect()]
}

/// Node 0, which has dialled an address where no node runs, and its first packet.
fn dialling() -> (Network, Vec<u8>) {
    let mut network = Network::with_roster(1, 2);
    network.conditions().segments = 1;
    network.dial(0, 1);
    network.run(ms(30));
    let dial = network.take_arrived(address(1, false)).remove(0);
    (network, dial)
}

#[test]
fn a_retry_with_a_long_token_is_ignored_wherever_it_is_in_its_datagram() {
    for is_second in [false, true] {
        let (mut network, dial) = dialling();
        let [retry, pings] = trap(&dial);
        let unreadable = [long_header(0xd0, identifiers(&dial).1), vec![1, 0]].concat();
        let retry = [if is_second { unreadable } else { Vec::new() }, retry].concat();
        [retry, pings].into_iter().for_each(|bytes| network.inject(address(1, false), 0, bytes));
        network.run(ms(100));
        let dropped = network.counters(0).dropped;
        assert_eq!([dropped.stray, dropped.unaffordable], [1, 0]);
    }
}

#[test]
fn a_connection_on_which_quic_writes_without_end_is_cut_off() {
    let (mut network, dial) = dialling();
    let (now, route) = (network.now(), Route { remote: address(1, false), local_ip: None });
    let transport = network.transport(0);
    for bytes in trap(&dial) {
        let event = transport.endpoint.handle_any(now.real, route, bytes[..].into(), &mut vec![]);
        let Some(DatagramEvent::ConnectionEvent(handle, event)) = event else { panic!() };
        transport.sessions[handle.0].as_mut().unwrap().connection.handle_event(event);
        transport.service(now, handle);
    }
    network.run(ms(1));
    let dropped = network.counters(0).dropped;
    assert!(dropped.unaffordable < 100, "{dropped:?}");
    assert_eq!((dropped.cut_off, network.take_heard(0)), (1, vec![Heard::Disconnected(1)]));
}

#[test]
fn a_probe_sends_only_a_few_datagrams_however_many_it_is_asked_for() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let probing = std::thread::spawn(move || probe(&ChainId::named("test"), address));
    let mut dial = [0; 2048];
    let (_, prober) = socket.recv_from(&mut dial).unwrap();
    socket.send_to(&retry(&dial, 64), prober).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    let mut drawn = 0;
    while !probing.is_finished() {
        socket.send_to(&ping(&dial, drawn), prober).unwrap();
        drawn += u32::from(socket.recv(&mut [0; 2048]).is_ok());
        assert!(drawn < 40);
    }
}

/// Whether a handshake survives a datagram whose second packet is forged, and starts so.
fn connects_despite(start: [u8; 5], victim: usize) -> bool {
    let mut network = Network::new(2);
    network.dial(0, 1);
    network.run(ms(1 + 21 * victim as u64));
    let other = address(1 - victim, false);
    let packet = network.flying_to(other).remove(0);
    let id = identifiers(&packet).1;
    let unreadable = [long_header(0xd0, id), vec![1, 0]].concat();
    network.conditions().delay = ms(5);
    network.inject(other, victim, [&unreadable[..], &start, &[2], id, &[0], &[9; 40]].concat());
    network.run(ms(100));
    network.take_heard(victim) == [Heard::Connected(1 - victim)]
}

#[test]
fn a_version_negotiation_behind_another_packet_ends_no_dial() {
    assert!(connects_despite([0xc0, 0, 0, 0, 0], 0));
}

#[test]
fn a_retry_behind_another_packet_ends_no_handshake() {
    assert!(connects_despite([0xf0, 0, 0, 0, 1], 1));
}

#[test]
fn a_datagram_that_is_longer_than_any_of_ours_is_not_read() {
    let mut network = connected_pair(Network::new(2));
    network.send(0, 1, &chunk(1, CHUNK_BYTES));
    network.run(ms(1));
    let mut flying = network.flying_to(address(1, false)).into_iter();
    let real = flying.find(|datagram| datagram.len() > CHUNK_BYTES).unwrap();
    let padding = [long_header(0xd0, &real[1..3]), vec![0x7f, 0xff], vec![0; 0x3fff]].concat();
    network.conditions().delay = ms(1);
    network.inject(address(0, false), 1, [padding, real].concat());
    network.run(ms(5));
    assert_eq!(network.take_heard(1), []);
}

#[test]
fn a_short_piece_does_not_keep_its_datagram_in_memory() {
    let mut network = connected_pair(Network::new(2));
    network.send(0, 1, &chunk(1, 100));
    network.run(ms(100));
    let Some(Heard::Packet(_, packet)) = network.take_heard(1).pop() else { panic!() };
    let mut bytes = packet.piece.unwrap().bytes.try_into_mut().unwrap();
    bytes.clear();
    assert!(!bytes.try_reclaim(101));
}

/// What node 0 hears of node 1's dial, in a flood of 2,000 first packets a second from these addresses.
fn dial_in_a_flood(mut network: Network, host: impl Fn(usize) -> usize) -> Vec<Heard> {
    for round in 0..1500 {
        for number in [2 * round, 2 * round + 1] {
            network.inject(address(host(number), false), 0, network.first_packet());
        }
        if round == 500 {
            network.dial(1, 0);
        }
        network.run(ms(1));
    }
    network.take_heard(0)
}

#[test]
fn a_flood_from_many_hosts_does_not_shut_out_a_validator_behind_a_nat() {
    for is_capped in [false, true] {
        let mut network = Network::new(2);
        network.unlist_addresses(0);
        if is_capped {
            network.cap_upload();
        }
        assert_eq!(dial_in_a_flood(network, |number| 1000 + number), [Heard::Connected(1)]);
    }
}

#[test]
fn a_flood_from_many_hosts_does_not_shut_out_a_follower_that_is_named() {
    let mut network = Network::new(2);
    network.name_follower(0, 1);
    let seat = swell_protocol::FollowerId(0).connection().index();
    assert_eq!(dial_in_a_flood(network, |number| 1000 + number), [Heard::Connected(seat)]);
}

#[test]
fn a_flood_that_forges_a_validators_address_does_not_shut_it_out() {
    assert_eq!(dial_in_a_flood(Network::new(2), |_| 1), [Heard::Connected(1)]);
}

#[test]
fn a_forged_flood_does_not_shut_out_a_follower_that_is_not_named_while_the_uplink_is_idle() {
    let seat = swell_protocol::FollowerId(0).connection().index();
    for host in [|number| 1000 + number, |_| 1] {
        let mut network = Network::new(2);
        network.shorten_roster(0, 1);
        network.transport(0).set_idle_uplink(|| 25.0 * swell_protocol::BYTES_PER_MBIT);
        assert_eq!(dial_in_a_flood(network, host), [Heard::Connected(seat)]);
    }
}

/// The control of its other followers leaves a capped node one handshake.
#[test]
fn a_follower_that_is_not_named_gets_its_seat_at_a_node_that_always_proposes() {
    let seat = swell_protocol::FollowerId(0).connection().index();
    let mut network = Network::new(2);
    network.shorten_roster(0, 1);
    network.transport(0).set_idle_uplink(|| 0.0);
    network.dial(1, 0);
    for _ in 0..100 {
        network.transport(0).limit_handshakes(Some(1));
        network.run(ms(10));
    }
    assert_eq!(network.take_heard(0), [Heard::Connected(seat)]);
}

#[test]
fn retries_for_strangers_take_an_eighth_of_an_idle_uplink() {
    let sent_bytes = [0.0, 1e6].map(|rate| {
        let mut network = Network::new(2);
        network.shorten_roster(0, 1);
        network.transport(0).set_idle_uplink(|| rate);
        for number in 0..2000 {
            network.inject(address(1000 + number, false), 0, network.first_packet());
            network.run(ms(number as u64 % 2));
        }
        network.counters(0).sent_bytes
    });
    assert!((90_000..125_000).contains(&(sent_bytes[1] - sent_bytes[0])), "{sent_bytes:?}");
}

#[test]
#[should_panic(expected = "it is shut out")]
fn known_issue_n_edge5_with_no_idle_uplink_a_flood_shuts_out_a_follower_that_is_not_named() {
    let mut network = Network::new(2);
    network.shorten_roster(0, 1);
    assert!(!dial_in_a_flood(network, |number| 1000 + number).is_empty(), "it is shut out");
}
