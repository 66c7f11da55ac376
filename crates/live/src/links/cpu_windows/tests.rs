use bytes::Bytes;

use super::*;
use crate::fixture::{World, header, ms};
use crate::links::MAX_BACKLOG;
use crate::wire::{Ack, Hop, Piece, PieceId, Stamp, ticks};

const PEER: PeerId = PeerId(2);
const PROVIDER: PeerId = PeerId(3);

/// A node whose peer has given it a window of so many packets, if any.
fn sender(packets: Option<u16>) -> World {
    let mut world = World::new(4);
    world.link([PEER]);
    packets.into_iter().for_each(|it| world.peers.links.on_cpu_window(&mut world.cx, PEER, it));
    world
}

/// Sends a piece, and gives its packet's number.
fn carry(world: &mut World) -> u16 {
    let bytes = Bytes::from(vec![0; PACKET_CHUNK_BYTES]);
    let piece = Piece { alias: 1, id: PieceId::Chunk(0), hop: Hop::Relay, bytes, hashed: None };
    world.carry(PEER, piece).stamp.unwrap().number
}

fn takes_pieces(world: &World) -> bool {
    world.peers.links.get(PEER).unwrap().ready_at().is_some()
}

/// Sends pieces until the window is full, and gives their packets' numbers.
fn fill(world: &mut World) -> Vec<u16> {
    Vec::from_iter(std::iter::from_fn(|| takes_pieces(world).then(|| carry(world))))
}

fn acknowledge(world: &mut World, newest: u16, earlier: u8) {
    let earlier = vec![earlier; Ack::MAX_EARLIER_BYTES];
    let ack = Ack { newest, earlier, grant_kb_per_s: 100_000, ..Ack::default() };
    world.peers.links.on_ack(&mut world.cx, PEER, &ack);
}

#[test]
fn a_window_has_a_floor_and_a_ceiling_and_ends_on_an_idle_link() {
    let cases = [
        (40, 0, 40),
        (0, 0, MIN_PACKETS),
        (u16::MAX, 0, DEFAULT_PACKETS),
        (40, 1, DEFAULT_PACKETS),
    ];
    for (named, lives, expected) in cases {
        let mut world = sender(Some(named));
        world.wait(lives * LIFE);
        assert_eq!(fill(&mut world).len(), expected);
    }
}

#[test]
fn a_path_holds_what_it_delivers_and_not_what_its_grant_allows() {
    let mut world = sender(Some(40));
    let flights = [(); 3].map(|()| {
        let numbers = fill(&mut world);
        world.wait(DELIVERY_SPAN);
        acknowledge(&mut world, *numbers.last().unwrap(), u8::MAX);
        numbers.len()
    });
    assert!(flights[0] == 40 && (80..130).contains(&flights[2]), "{flights:?}");
}

#[test]
fn the_window_of_a_small_buffer_outlasts_a_wider_one_for_the_cpu() {
    let mut world = sender(Some(500));
    world.peers.links.on_window(world.cx.now, PEER, 40);
    for _ in 0..2 {
        let number = carry(&mut world);
        acknowledge(&mut world, number, u8::MAX);
        assert_eq!(fill(&mut world).len(), 40);
        world.wait(LIFE);
        let number = carry(&mut world);
        acknowledge(&mut world, number, u8::MAX);
    }
}

#[test]
fn a_provider_has_a_larger_share_and_windows_are_renewed_and_lifted() {
    let mut world = sender(None);
    world.link([PeerId(1), PROVIDER]);
    for number in 0..48 {
        let stamp = Stamp { number, ticks: ticks(world.now()), urgent: false };
        world.peers.links.on_stamped(&mut world.cx, PEER, stamp, 100, Vec::new());
    }
    let mut told = |wait, packets: f64| {
        world.wait(wait);
        let bytes = packets * ((1 + PROVIDER_SHARES) * PACKET_CHUNK_BYTES) as f64;
        world.peers.links.share_cpu(&mut world.cx, bytes, &[PROVIDER]);
        let packets = world.poll_links();
        packets
            .iter()
            .filter(|it| it.1.stamp.is_some())
            .for_each(|it| world.acknowledge(it.0, &it.1));
        let said = packets
            .into_iter()
            .flat_map(|(to, it)| it.messages.into_iter().map(move |it| (to, it.1)));
        Vec::from_iter(said)
    };
    let windows = |packets: [usize; 2]| {
        Vec::from_iter(
            [PEER, PROVIDER].into_iter().zip(packets.map(|it| Message::CpuWindow(it as u16))),
        )
    };
    assert_eq!(told(ms(0), 40.0), windows([40, PROVIDER_SHARES * 40]));
    assert_eq!(told(ms(100), 45.0), []);
    assert_eq!(told(LIFE / 2, 45.0), windows([45, PROVIDER_SHARES * 45]));
    assert_eq!(told(ms(100), f64::INFINITY), windows([DEFAULT_PACKETS; 2]));
    assert_eq!(told(LIFE / 2, f64::INFINITY), []);
}

#[test]
fn no_piece_goes_to_full_cores_that_have_declined_a_header_until_they_take_it() {
    let mut world = sender(Some(40));
    world.peers.links.send(&mut world.cx, PEER, Message::Announce(1, header(0).into()));
    world.poll_links();
    world.wait(ms(100));
    let number = carry(&mut world);
    acknowledge(&mut world, number, 0);
    assert!(!takes_pieces(&world));
    world.poll_links().iter().for_each(|(peer, packet)| world.acknowledge(*peer, packet));
    assert!(takes_pieces(&world));
}

#[test]
fn a_backlog_for_full_cores_declines_only_the_messages_that_need_an_answer() {
    let mut world = sender(Some(40));
    for _ in 0..MAX_BACKLOG {
        world.peers.links.send(&mut world.cx, PEER, Message::Keep(true));
    }
    let are_taken = [Message::Query(header(0).id()), Message::Stop(header(0).id())].map(|it| {
        let stamp = Stamp { number: 0, ticks: ticks(world.now()), urgent: false };
        world.peers.links.on_stamped(&mut world.cx, PEER, stamp, 100, vec![(0, it)]).is_some()
    });
    assert_eq!(are_taken, [false, true]);
}

#[test]
fn a_wider_window_ends_the_wait_for_a_timeout_that_the_shortage_has_stretched() {
    let mut world = sender(Some(40));
    for round_trip in [ms(50), 5 * LIFE] {
        let number = carry(&mut world);
        world.wait(round_trip);
        acknowledge(&mut world, number, u8::MAX);
    }
    world.peers.links.send(&mut world.cx, PEER, Message::Keep(true));
    world.poll_links();
    world.peers.links.on_cpu_window(&mut world.cx, PEER, 400);
    world.wait(ms(400));
    assert_eq!(world.poll_links().len(), 1);
}

#[test]
fn a_peer_with_full_cores_is_not_silent_while_it_is_heard_from() {
    let is_silent = |is_heard: bool| {
        let mut world = sender(Some(40));
        let number = carry(&mut world);
        world.wait(ms(50));
        acknowledge(&mut world, number, u8::MAX);
        carry(&mut world);
        for _ in 0..40 {
            world.wait(ms(100));
            world.poll_links();
            if is_heard {
                acknowledge(&mut world, number, u8::MAX);
            }
        }
        !world.peers.links.is_live(PEER)
    };
    assert_eq!([true, false].map(is_silent), [false, true]);
}
