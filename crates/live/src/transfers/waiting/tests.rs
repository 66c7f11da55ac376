use super::*;
use crate::fixture::*;
use crate::wire::{Hop, PieceId};

const PEER: PeerId = PeerId(2);

fn piece(bytes: usize) -> Piece {
    Piece {
        alias: 0,
        id: PieceId::Chunk(0),
        hop: Hop::Relay,
        bytes: vec![0; bytes].into(),
        hashed: None,
    }
}

/// Adds pieces of this length while there is room, and says how many.
fn fill(waiting: &mut Waiting, peer: PeerId, bytes: usize) -> usize {
    let added = (0..9999).take_while(|_| {
        let has_room = waiting.has_room(peer);
        if has_room {
            waiting.add(START, Awaited::Header(peer, 0), peer, piece(bytes));
        }
        has_room
    });
    added.count()
}

#[test]
fn a_peer_has_limited_room_which_tiny_pieces_fill_as_fast_as_full_ones() {
    let mut waiting = Waiting::default();
    assert_eq!(fill(&mut waiting, PEER, 1), PEER_BYTES.div_ceil(PACKET_CHUNK_BYTES));
    assert!(waiting.release(Awaited::Header(PEER, 0)).len() > 32, "a group fits");
    assert!(waiting.is_empty() && waiting.peer_bytes.is_empty());
    assert_eq!(fill(&mut waiting, PEER, 4096), PEER_BYTES / 4096);
    waiting.check_invariants();
}

#[test]
fn a_crowd_cannot_take_the_room_of_one_more_peer() {
    let mut waiting = Waiting::default();
    for peer in 0..CROWDED_BYTES / PEER_BYTES {
        assert_eq!(fill(&mut waiting, PeerId(peer as u32), 4096), PEER_BYTES / 4096);
    }
    assert_eq!(fill(&mut waiting, PeerId(999), 4096), CROWDED_PEER_BYTES / 4096);
    assert!(fill(&mut waiting, PeerId(998), 1) >= 16, "half a group");
}

#[test]
fn pieces_leave_when_their_block_is_done_or_they_are_void_or_too_old() {
    let mut waiting = Waiting::default();
    let queues = [(1, 0), (1, u16::MAX), (2, 0), (3, 0), (3, 0)];
    for (alias, group) in queues {
        waiting.add(START, Awaited::Proof(alias, group), PEER, piece(9));
    }
    waiting.discard(1);
    waiting.check_invariants();
    assert_eq!(waiting.expire(START + EXPIRY, |awaited| awaited == Awaited::Proof(2, 0)), 1);
    assert!(!waiting.is_empty());
    assert_eq!(waiting.expire(START + EXPIRY + NANO, |_| false), 2);
    waiting.check_invariants();
}

#[test]
fn an_overdue_proof_is_asked_of_the_latest_sender_once_in_each_wait() {
    let mut waiting = Waiting::default();
    waiting.add(START, Awaited::Header(PEER, 0), PEER, piece(9));
    for peer in [PeerId(3), PEER] {
        waiting.add(START, Awaited::Proof(1, 5), peer, piece(9));
    }
    let overdue = [50, 51, 101, 102].map(|at| waiting.overdue_proofs(START + ms(at), |_| ms(50)));
    assert_eq!(overdue, [vec![], vec![(PEER, 1, 5)], vec![], vec![(PEER, 1, 5)]]);
}
