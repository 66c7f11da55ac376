use super::order::FREE_PIECES;
use super::quotas::QUOTA_PERIOD;
use super::*;
use crate::fixture::*;
use crate::transfers::verified::Verified;
use crate::wire::PieceId::{Chunk, Proof};

const A: PeerId = PeerId(2);
const B: PeerId = PeerId(3);

/// The feeds of a block with k = 32, all of which is held.
struct Rig {
    world: World,
    block: Sample,
    held: Verified,
    feeds: Feeds,
    /// The feeds that have woken, in the order of their turns.
    turns: Vec<PeerId>,
}

impl Rig {
    fn new() -> Self {
        let block = Sample::new(SLOT, 32);
        let mut held = Verified::new(block.header.commitment);
        held.complete(block.encoded.clone());
        let mut feeds = Feeds::new(Tuning::default());
        feeds.go_live(1000.0);
        Self { world: World::linked(6), block, held, feeds, turns: Vec::new() }
    }

    fn empty() -> Self {
        let rig = Self::new();
        Self { held: Verified::new(rig.block.header.commitment), ..rig }
    }

    fn add_to_lane(&mut self, chunks: std::ops::Range<u16>) {
        chunks.for_each(|index| self.feeds.add_to_lane(Chunk(index)));
    }

    fn want(&mut self, peer: PeerId, proofs: IndexSet, chunks: IndexSet) -> bool {
        self.feeds.want(self.world.now(), peer, self.block.layout(), &proofs, &chunks)
    }

    /// Serves the feeds of one rank by their levels, a piece at a time.
    fn next(&mut self, rank: Rank) -> Option<Pick> {
        self.turns.extend(std::iter::from_fn(|| self.feeds.take_woken()));
        loop {
            let standings = self.turns.iter().enumerate();
            let standings =
                standings.filter_map(|(at, &it)| Some((self.feeds.standing_of(it)?, at)));
            let (_, at) = standings.filter(|&((it, _), _)| it == rank).min()?;
            let pick = self.feeds.next(self.turns.remove(at), &self.held);
            self.feeds.check_invariants(&self.held, &self.world.peers.links);
            if let Some(pick) = pick {
                self.turns.push(pick.peer);
                return Some(pick);
            }
        }
    }

    fn picks(&mut self, rank: Rank) -> Vec<Pick> {
        std::iter::from_fn(|| self.next(rank)).take(999).collect()
    }

    fn ids(&mut self, rank: Rank) -> Vec<PieceId> {
        self.picks(rank).iter().map(|pick| pick.id).collect()
    }
}

#[test]
fn a_standing_feed_gets_each_piece_of_its_log_once_however_late_it_opens() {
    let mut rig = Rig::new();
    rig.add_to_lane(0..2);
    assert!(!rig.feeds.has_seeds() && rig.feeds.is_idle());
    assert!(rig.feeds.open_relay(A, 0) && rig.feeds.open_copy(B));
    assert!(!rig.feeds.open_copy(A));
    assert!(rig.feeds.has_news());
    assert_eq!(
        [rig.ids(Rank::Mate), rig.ids(Rank::Subscriber)],
        [vec![], vec![Chunk(0), Chunk(1)]]
    );
    assert!(rig.feeds.is_idle());

    rig.add_to_lane(1..3);
    rig.feeds.add_seed(Proof(9));
    rig.feeds.add_seed(Proof(9));
    let relayed = Pick { peer: A, id: Chunk(2), hop: Hop::Relay, purpose: Purpose::Relay };
    let copied = Pick { peer: B, id: Proof(9), hop: Hop::Copy, purpose: Purpose::Copy };
    assert_eq!([rig.picks(Rank::Subscriber), rig.picks(Rank::Mate)], [[relayed], [copied]]);
    assert!(rig.feeds.has_seeds());
}

#[test]
fn a_lane_mate_with_a_limit_is_copied_only_the_seeds_below_it_in_whatever_order_they_come() {
    let mut rig = Rig::new();
    assert!(rig.feeds.open_copy(B));
    rig.feeds.limit_copies_to(B, 2);
    [Proof(0), Chunk(1), Chunk(2), Proof(9), Chunk(0)]
        .into_iter()
        .for_each(|id| rig.feeds.add_seed(id));
    assert_eq!(rig.ids(Rank::Mate), [Proof(0), Chunk(1), Chunk(0)]);
}

#[test]
fn with_two_lanes_copies_take_turns_with_relays() {
    let mut rig = Rig::new();
    rig.feeds.set_scarcity(1.0);
    rig.feeds.set_lanes(2);
    assert!(rig.feeds.open_copy(B) && rig.feeds.open_relay(A, 0));
    rig.add_to_lane(0..2);
    (0..2).for_each(|index| rig.feeds.add_seed(Chunk(index)));
    assert_eq!(rig.picks(Rank::Mate), []);
    let peers = Vec::from_iter(rig.picks(Rank::Subscriber).iter().map(|pick| pick.peer));
    assert_eq!(peers, [B, A, B, A]);
}

#[test]
fn bursts_are_shorter_where_uplink_is_scarce() {
    let longest = Tuning::default().max_burst as u32;
    for (scarcity, burst) in [(0.01, longest), (0.5, longest.min(4)), (1.0, 1)] {
        let mut rig = Rig::new();
        rig.feeds.set_scarcity(scarcity);
        assert_eq!(rig.feeds.burst, burst);
    }
}

#[test]
fn what_was_lost_goes_first_then_what_was_asked_for_with_proofs_ahead_then_the_log() {
    let mut rig = Rig::new();
    rig.add_to_lane(0..1);
    rig.feeds.open_relay(A, 0);
    rig.want(A, set(9..10), set(5..6));
    rig.feeds.on_lost(A, Chunk(7), Hop::Copy);
    let picks = pick!(rig.picks(Rank::Subscriber), pick => (pick.id, pick.hop, pick.purpose));
    let expected = [
        (Chunk(7), Hop::Copy, Purpose::Resend),
        (Proof(9), Hop::Relay, Purpose::Repair),
        (Chunk(5), Hop::Relay, Purpose::Repair),
        (Chunk(0), Hop::Relay, Purpose::Relay),
    ];
    assert_eq!(picks, expected);
}

#[test]
fn a_piece_that_was_lost_before_its_block_left_memory_and_came_back_is_not_picked() {
    let mut rig = Rig::empty();
    rig.feeds.open_relay(A, 0);
    rig.feeds.on_lost(A, Chunk(7), Hop::Relay);
    assert_eq!(rig.ids(Rank::Subscriber), []);
}

#[test]
fn an_asker_gets_what_it_wants_as_that_comes_to_be_held_and_again_if_it_is_lost() {
    for (proofs, chunks, id) in [(set(5..6), set(0..0), Proof(5)), (set(0..0), set(5..6), Chunk(5))]
    {
        let mut rig = Rig::empty();
        rig.want(A, proofs, chunks);
        assert_eq!(rig.ids(Rank::Asker), []);
        assert_eq!((rig.feeds.is_asking(A), rig.feeds.is_asking(B)), (id == Chunk(5), false));
        rig.held.add(&rig.block.pieces(&set(0..9)));
        rig.feeds.on_new_pieces();
        assert_eq!(rig.ids(Rank::Asker), [id]);
        rig.feeds.on_new_pieces();
        assert!(!rig.feeds.is_asking(A) && rig.feeds.is_idle());
        rig.feeds.on_lost(A, id, Hop::Relay);
        assert_eq!(rig.ids(Rank::Asker), [id]);
    }
}

#[test]
fn the_disk_is_read_a_little_ahead_of_each_asker_and_impossible_requests_are_dropped() {
    let mut rig = Rig::empty();
    rig.want(A, set(0..0), set(0..20));
    rig.want(B, set(0..0), set(12..30));
    assert_eq!(rig.feeds.next_wanted(&set(10..64), 3), set(10..15));
    assert_eq!(rig.feeds.drop_impossible(&set(10..64)), [A]);
    assert_eq!(rig.feeds.next_wanted(&set(0..64), 99), set(10..30));
}

#[test]
fn a_peer_that_said_stop_gets_nothing_more_until_it_asks() {
    let mut rig = Rig::new();
    rig.add_to_lane(0..9);
    rig.feeds.open_relay(A, 0);
    rig.want(A, set(0..9), set(0..9));
    rig.feeds.on_lost(A, Chunk(1), Hop::Relay);
    rig.feeds.stop(A);
    rig.feeds.on_lost(A, Chunk(2), Hop::Relay);
    rig.feeds.stop(B);
    assert!(!rig.feeds.open_relay(B, 0), "its stop came before the block did");
    assert_eq!(rig.ids(Rank::Asker), []);
    rig.want(A, set(0..0), set(4..5));
    assert_eq!(rig.ids(Rank::Subscriber), [Chunk(4)]);
}

#[test]
fn a_peer_is_sent_by_name_a_little_more_than_rebuilds_the_block_in_each_period() {
    let mut rig = Rig::new();
    for _ in 0..2 {
        assert!(rig.want(A, set(0..64), set(0..64)));
        assert_eq!(rig.picks(Rank::Asker).len(), 64 + 32 + 8);
        rig.world.wait(QUOTA_PERIOD - NANO);
        assert!(!rig.feeds.is_asking(A) && !rig.want(A, set(0..0), set(0..1)));
        rig.world.wait(NANO);
    }
}

#[test]
fn a_feed_falls_behind_with_each_portion_that_it_draws_and_in_the_end_gets_only_what_is_spare() {
    let Tuning { portion, with_losses, portion_levels, spare_level, .. } = Tuning::default();
    let of = |pieces: f64| pieces as usize + FREE_PIECES as usize;
    let (as_mate, as_subscriber) = (of(with_losses * 4.0), of(portion * 20.0));
    let unspared = as_subscriber * (spare_level / portion_levels).ceil() as usize;
    for (hop, mate) in [(Hop::Copy, as_mate), (Hop::Relay, 0)] {
        let mut rig = Rig::new();
        rig.feeds.go_live(20.0);
        (0..4).for_each(|index| rig.feeds.add_seed(Chunk(index)));
        rig.add_to_lane(0..64);
        assert!(if hop == Hop::Copy { rig.feeds.open_copy(A) } else { rig.feeds.open_relay(A, 0) });
        (0..300).for_each(|_| rig.feeds.on_lost(A, Chunk(0), hop));
        let later = if hop == Hop::Copy { Rank::Asker } else { Rank::Subscriber };
        assert_eq!([Rank::Mate, later].map(|rank| rig.picks(rank).len()), [mate, unspared - mate]);
        assert!(rig.picks(Rank::Spare).len() >= 300 - unspared);
    }
}

#[test]
fn a_feed_that_draws_ahead_of_the_lane_goes_behind_those_of_lower_priority() {
    let mut rig = Rig::new();
    rig.feeds.open_relay(A, 0);
    rig.feeds.open_relay(B, 1);
    rig.add_to_lane(0..10);
    rig.want(A, set(0..64), set(0..0));
    let ahead = rig.picks(Rank::Subscriber).iter().position(|pick| pick.peer == B);
    assert_eq!(ahead, Some((Tuning::default().with_losses * 10.0) as usize + FREE_PIECES as usize));
}

#[test]
fn the_priority_of_a_peer_that_asks_counts_only_once_there_is_no_room() {
    const C: PeerId = PeerId(4);
    for (room, expected) in [(3, [C, A, C, A, B, B]), (2, [A, A, B, B, C, C])] {
        let mut rig = Rig::new();
        rig.feeds.set_scarcity(1.0);
        rig.feeds.set_room(room);
        assert!(rig.feeds.open_relay(A, 0) && rig.feeds.open_relay(B, 1));
        assert_eq!(rig.picks(Rank::Subscriber), []);
        rig.feeds.admit(C, 2, true);
        rig.want(C, set(0..0), set(0..2));
        rig.add_to_lane(0..2);
        assert_eq!(pick!(rig.picks(Rank::Subscriber), pick => pick.peer), expected);
    }
}

#[test]
fn beyond_the_room_a_subscriber_of_low_priority_is_sent_nothing_unless_it_asks() {
    let low = Tuning::default().spare_level as usize;
    let mut rig = Rig::new();
    rig.feeds.set_room(1);
    rig.add_to_lane(0..2);
    assert!(rig.feeds.open_relay(A, low) && rig.feeds.open_relay(PeerId(4), low - 1));
    assert!(!rig.feeds.open_relay(B, low));
    assert_eq!(pick!(rig.picks(Rank::Spare), pick => pick.peer), [A, A]);
    rig.feeds.admit(B, low, true);
    rig.want(B, set(0..0), set(0..1));
    assert_eq!(pick!(rig.picks(Rank::Spare), pick => pick.peer), [B]);
}

#[test]
fn an_old_block_is_sent_only_by_name_and_to_all_askers_alike() {
    let mut rig = Rig::new();
    rig.feeds.set_scarcity(1.0);
    rig.add_to_lane(0..9);
    for (peer, priority) in [(A, 0), (B, 5)] {
        rig.feeds.open_relay(peer, priority);
        rig.want(peer, set(0..0), set(20..22));
    }
    rig.feeds.retire();
    assert_eq!(pick!(rig.picks(Rank::Spare), pick => pick.peer), [A, B, A, B]);
}

#[test]
fn a_feed_goes_with_its_link_and_all_logs_go_with_their_pieces() {
    let mut rig = Rig::new();
    rig.add_to_lane(0..1);
    for peer in [A, B] {
        rig.feeds.open_relay(peer, 0);
    }
    rig.feeds.on_link_down(A);
    assert_eq!(pick!(rig.picks(Rank::Subscriber), pick => pick.peer), [B]);
    assert!(rig.feeds.open_relay(A, 0));
    rig.feeds.on_lost(B, Chunk(0), Hop::Relay);
    rig.feeds.end_standing();
    assert_eq!(rig.ids(Rank::Subscriber), []);
}

#[test]
fn requests_wait_out_a_ration_and_preferred_chunks_go_first() {
    let mut rig = Rig::new();
    rig.feeds.prefer(set(32..64));
    rig.want(A, set(0..0), set(30..34));
    rig.feeds.ration(A);
    assert_eq!(rig.ids(Rank::Asker), []);
    rig.feeds.end_ration();
    assert_eq!(rig.ids(Rank::Asker), [32, 33, 30, 31].map(Chunk));
}

#[test]
fn in_a_crowd_the_favour_for_unsent_chunks_is_not_spent_on_proofs() {
    let mut rig = Rig::new();
    rig.feeds.retire();
    rig.want(B, set(0..2), set(0..64));
    rig.want(A, IndexSet::EMPTY, set(0..32));
    let favoured =
        [false, true].map(|is_crowd| [A, B].map(rig.feeds.wants_unsent(&rig.held, is_crowd)));
    assert_eq!(favoured, [[true, true], [true, false]]);
}

#[test]
fn askers_of_a_live_block_get_different_chunks_first_and_those_are_read_first() {
    let mut rig = Rig::new();
    rig.want(A, IndexSet::EMPTY, set(0..2));
    assert_eq!(rig.ids(Rank::Asker), [0, 1].map(Chunk));
    rig.want(B, IndexSet::EMPTY, set(0..4));
    assert_eq!(rig.feeds.next_wanted(&set(0..32), 2), set(2..4));
    assert_eq!(rig.ids(Rank::Asker), [2, 3, 0, 1].map(Chunk));
}
